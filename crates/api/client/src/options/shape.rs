//! `--shape` and `--boxes`.

use std::num::NonZeroU64;

use gridspan_model::job::{Boxed, Output, is_object};

use super::{JobOptions, job::one};
use crate::{Error, formats::Format};

/// From such as `401x101`. A single number has no axis.
pub fn sizes(text: &str) -> Result<Vec<u64>, String> {
    let size = |word: &str| word.trim().parse().map(NonZeroU64::get);
    let sizes =
        text.split('x').filter(|_| !text.is_empty()).map(size).collect::<Result<Vec<_>, _>>();
    let sizes = sizes.map_err(|_| "give the shape as sizes above zero, such as 401x101")?;
    match sizes.len() <= Boxed::MOST_AXES {
        true => Ok(sizes),
        false => Err(format!("give at most {} axes", Boxed::MOST_AXES)),
    }
}

/// Returns the shape, and puts the two in terms of `--cells` and `--windows`.
pub(super) fn take_shape(options: &mut JobOptions) -> Result<Option<Vec<u64>>, Error> {
    let refusal = |why: &str| Err(Error::Invalid(why.into()));
    let shape = options.shape.as_deref().map(|text| one("--shape", text, sizes)).transpose()?;
    if options.boxes && shape.as_ref().is_none_or(Vec::is_empty) {
        return refusal("--boxes needs the result's --shape");
    }
    let Some(shape) = shape else { return Ok(None) };
    if options.cells.is_some() || !options.result.is_empty() {
        return refusal(
            "--shape stands in place of --cells, and each --result has its own: give one of them",
        );
    }
    if options.boxes && options.windows {
        return refusal("a kernel writes either --boxes or --windows");
    }
    if options
        .reduce
        .as_ref()
        .is_some_and(|reduce| super::values::output(reduce, None, false).is_ok())
    {
        return refusal(
            "--shape is for a result of cells, as with --reduce sum:f32. Give --boxes too if each chunk has its own part",
        );
    }
    options.cells = Some(shape.iter().copied().fold(1, u64::saturating_mul));
    options.windows |= options.boxes;
    Ok(Some(shape))
}

/// What the kernel's boxes are of. It refuses an `--output` that the job could not write.
pub(super) fn boxes(
    options: &JobOptions,
    output: &Output,
    shape: Option<&[u64]>,
) -> Result<Option<Boxed>, Error> {
    if let Some(path) = options.output.as_ref().filter(|_| options.is_collecting())
        && (is_object(path) || !matches!(Format::of(path, output, shape), Format::Bare))
    {
        return Err(Error::in_file(
            path,
            "a job that collects files writes bare bytes, and only on a disk",
        ));
    }
    Ok(match (output, shape) {
        (&Output::Cells { cell, .. }, Some(shape)) if options.boxes => {
            Some(Boxed { cell, shape: shape.into() })
        }
        _ => None,
    })
}
