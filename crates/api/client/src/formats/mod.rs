//! Where one stream of a job's result goes, and in which format: bare bytes, NumPy's or Zarr's, on a
//! disk or in a store.

mod npy;
mod zarr;
mod zarr_folder;

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};

use gridspan_model::job::{NamedResult, Output, ZARR_METADATA, is_object};
use gridspan_objects::Upload;

use self::zarr::ZarrWriter;
use crate::{Error, OutputFile, objects::bucket_of};

/// What the array of a job with a single result is called in a Zarr group.
const ONLY_ARRAY: &str = "data";

/// What an output's name asks for, of a job whose result has that to give.
pub(crate) enum Format {
    Bare,
    Npy(NamedResult),
    Zarr(Vec<NamedResult>),
}

pub(crate) enum Target {
    /// The cells follow a header of so many bytes.
    File(OutputFile, u64),
    Object(PathBuf, Upload),
    Zarr(PathBuf, ZarrWriter),
}

impl Format {
    /// `shape` is that of a single result.
    pub fn of(path: &Path, output: &Output, shape: Option<&[u64]>) -> Self {
        let only = match (output, shape) {
            (&Output::Cells { operator, cell, .. }, Some(shape)) => {
                Some(NamedResult { name: ONLY_ARRAY.into(), operator, cell, shape: shape.into() })
            }
            _ => None,
        };
        match (path.extension().and_then(|ending| ending.to_str()), only, output) {
            (Some("npy"), Some(array), _) => Self::Npy(array),
            (Some("zarr"), Some(array), _) => Self::Zarr(vec![array]),
            (Some("zarr"), _, Output::Named { results, .. }) => Self::Zarr(results.clone()),
            _ => Self::Bare,
        }
    }
}

impl Target {
    pub fn create(path: &Path, format: &Format) -> Result<Self, Error> {
        let failed = |error| Error::in_file(path, error);
        let mut target = match format {
            Format::Zarr(arrays) => {
                if !is_object(path) {
                    OutputFile::require_here(path)?;
                }
                Self::Zarr(path.into(), ZarrWriter::create(path, arrays).map_err(failed)?)
            }
            _ if is_object(path) => {
                let upload = bucket_of(path).and_then(|bucket| Upload::begin(bucket, path));
                Self::Object(path.into(), upload.map_err(failed)?)
            }
            _ => Self::File(OutputFile::create(path)?, 0),
        };
        if let Format::Npy(array) = format {
            let header = npy::header(array);
            target.write_all(&header).map_err(Error::unwritable)?;
            if let Self::File(_, header_bytes) = &mut target {
                *header_bytes = header.len() as u64;
            }
        }
        Ok(target)
    }

    /// Unless it has a header, or is no file.
    pub fn as_bare_file(&mut self) -> Option<&mut OutputFile> {
        if let Self::File(file, 0) = self { Some(file) } else { None }
    }

    /// Says how many bytes of the result it will get.
    pub fn expect(&mut self, bytes: u64) -> Result<(), Error> {
        let Self::Object(path, upload) = self else { return Ok(()) };
        upload.expect(bytes).map_err(|error| Error::in_file(path, error))
    }

    /// Makes them appear.
    pub fn keep_together(targets: impl Iterator<Item = Self>) -> Result<(), Error> {
        let mut files = Vec::new();
        for target in targets {
            let (path, outcome) = match target {
                Self::File(file, _) => {
                    files.push(file);
                    continue;
                }
                Self::Object(path, upload) => (path, upload.finish()),
                Self::Zarr(path, writer) => (path, writer.finish()),
            };
            outcome.map_err(|error| Error::in_file(&path, error))?;
        }
        OutputFile::keep_together(files)
    }
}

impl Write for Target {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (path, written) = match self {
            Self::File(file, _) => return file.write(bytes),
            Self::Object(path, upload) => (path, upload.write(bytes)),
            Self::Zarr(path, writer) => (path, writer.write(bytes)),
        };
        written
            .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Refuses a new job whose result could not be written to this place in a store. A job that has an
/// id may have written it before.
pub(crate) fn require_room_in_store(
    path: &Path,
    (output, shape): (&Output, Option<&[u64]>),
    may_exist: bool,
) -> Result<(), Error> {
    let named = output.named();
    let paths = match Format::of(path, output, shape) {
        Format::Zarr(_) => ZARR_METADATA.map(|name| path.join(name)).into(),
        _ if named.is_empty() => vec![path.to_owned()],
        _ => Vec::from_iter(named.iter().map(|(result, _)| path.join(&result.name))),
    };
    let look = || {
        let bucket = bucket_of(path)?;
        bucket.try_writing(&paths[0])?;
        io::Result::Ok(bucket.describe(&paths)?.iter().any(Option::is_some))
    };
    match look().map_err(|error| Error::in_file(path, error))? {
        true if !may_exist => Err(Error::in_file(
            path,
            "it exists, and a result replaces nothing in a store: name another, or remove it first",
        )),
        _ => Ok(()),
    }
}
