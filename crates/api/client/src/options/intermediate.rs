//! `--intermediate`, and the options that cannot go with it.

use gridspan_model::{
    export::Rules,
    job::{Keeping, Output},
};
use rand::{TryRngCore, rngs::OsRng};

use super::JobOptions;
use crate::Error;

/// How the job `id` keeps its outputs, if it does. Its exports' rules are not known yet.
pub(super) fn keeping(
    options: &JobOptions,
    id: &str,
    output: &Output,
) -> Result<Option<Keeping>, Error> {
    if !options.intermediate {
        return Ok(None);
    }
    let refusal = |why: &str| Err(Error::Invalid(format!("--intermediate: {why}")));
    let traces = match *output {
        Output::Concat => None,
        Output::ConcatTraces(format) => Some(format),
        _ => {
            return refusal(
                "outputs that are summed or sorted must meet, so leave it out, and the result is saved",
            );
        }
    };
    let conflicts = [
        (options.output.is_some(), "the outputs stay at the sites, so leave out --output"),
        (
            options.skip_failed.is_some_and(|most| most > 0),
            "no job reads a result that lacks chunks, so leave out --skip-failed",
        ),
        (
            options.verify.is_some(),
            "only outputs that are saved can be compared, so leave out --verify",
        ),
        (
            options.incremental.is_some(),
            "only outputs that are saved can be reused, so leave out --incremental",
        ),
    ];
    if let Some((_, why)) = conflicts.into_iter().find(|&(is_given, _)| is_given) {
        return refusal(why);
    }
    let dataset = OsRng.try_next_u64().expect("Linux has random numbers");
    Ok(Some(Keeping {
        dataset,
        job: id.into(),
        traces,
        rules: Rules::default(),
        heard: <_>::default(),
        split: None,
        stage: None,
        repair: None,
    }))
}
