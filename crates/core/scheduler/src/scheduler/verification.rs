//! Whether a result is that of one state of the job's files and program.

use std::collections::BTreeSet;

use gridspan_model::{ChunkSet, InputDigest, Site, job::Divisible, planted::Bug};

use gridspan_protocol::{
    message::LeftOut,
    recovery::{CHANGED_UNSEEN, Record},
};

/// What the log says so far of a job's files.
#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Sound,
    /// This site has not finished hashing its input.
    Awaited(Site),
    Changed(String),
}

/// Adds to a result's digest those of the chunks that it lacks, so that it can be compared with
/// that of the whole input. It does not matter when they were hashed: the sums agree only if every
/// chunk does.
pub(super) fn complete<'a>(
    work: &Divisible,
    computed_from: InputDigest,
    left_out: &ChunkSet,
    answer_of: impl Fn(Site) -> Option<&'a LeftOut>,
) -> Result<InputDigest, Verdict> {
    let holders = work.survey.holders().filter(|_| !left_out.is_empty());
    let digests = BTreeSet::from_iter(holders).into_iter().map(|site| {
        let answer = answer_of(site).filter(|answer| answer.chunks == *left_out);
        answer.ok_or(Verdict::Awaited(site))?.inputs.clone().map_err(Verdict::Changed)
    });
    digests.chain([Ok(computed_from)]).sum()
}

/// `computed_from` is what [`complete`] makes of the result, if there is one.
pub(super) fn judge(
    work: &Divisible,
    kept: &Record,
    computed_from: Option<Result<InputDigest, Verdict>>,
) -> Verdict {
    let digests = || kept.file_digests.iter().map(|&(file, _)| file);
    if let Some((file, _)) = digests().zip(digests().skip(1)).find(|(one, next)| one == next) {
        return Verdict::Changed(format!("the file `{}`: {CHANGED_UNSEEN}", work.file(file).name));
    }
    if let Some(why) = kept.verified.values().find_map(|verdict| verdict.as_ref().err()) {
        return Verdict::Changed(why.clone());
    }
    if let Some(why) = &kept.misfit {
        return Verdict::Changed(why.clone());
    }
    if !kept.verifies_input(work) || !work.survey.is_exported() || Bug::StaleCache.is_planted() {
        return Verdict::Sound;
    }
    if let Some(site) = work.survey.holders().find(|site| !kept.verified.contains_key(site)) {
        return Verdict::Awaited(site);
    }
    let verified = || kept.verified.iter().filter_map(|(site, it)| Some((site, it.as_ref().ok()?)));
    match computed_from {
        Some(Ok(inputs)) if inputs != verified().map(|(_, it)| it.inputs).sum() => {}
        Some(Err(verdict)) => return verdict,
        _ => return Verdict::Sound,
    }
    let names = verified().map(|(site, it)| {
        let others = if it.has_more_files { " or a later input there" } else { "" };
        format!("{site}:{}{others}", it.first_file.display())
    });
    Verdict::Changed(format!("{}: {CHANGED_UNSEEN}", Vec::from_iter(names).join(", or ")))
}

#[cfg(test)]
mod tests {
    use gridspan_model::{
        Digest, FileId, Needs,
        job::{Input, Kernel, NamedFile, Origin, Output, Run, SiteFile, Survey},
    };

    use super::*;
    use gridspan_protocol::recovery::Verified;

    #[test]
    fn a_result_waits_for_every_holder_and_must_be_of_the_bytes_that_they_found() {
        let files = ["north", "east"].map(|site| SiteFile {
            site: site.parse().unwrap(),
            path: "/in".into(),
            bytes: 1,
            stamp: 0,
        });
        let input = |file| Input { file, header_bytes: 0, runs: vec![Run { bytes: 1, repeat: 1 }] };
        let work = Divisible {
            survey: Survey::of(&files.clone().map(input)),
            files: vec![NamedFile::new("model".into(), Origin::Exported(files[0].clone()))],
            kernel: Kernel::installed("cat"),
            output: Output::Concat,
            skip_failed: 0,
            max_failures: None,
            shape: None,
            needs: Needs { verifies_input: true, ..Needs::default() },
            costs: None,
            crops: Vec::new(),
            series: None,
            software_essence: Default::default(),
            chain: Default::default(),
            acceptance: Default::default(),
        };
        let of = |chunk, byte| InputDigest::of(chunk, Digest([byte; 32]));
        let [same, mixed] = [0, 1].map(|byte| [of(0, 0), of(1, byte)].into_iter().sum());
        let mut kept = Record::default();
        for (chunk, file) in (0..).zip(&files) {
            assert_eq!(judge(&work, &kept, Some(Ok(same))), Verdict::Awaited(file.site));
            let verified = Verified { inputs: of(chunk, 0), ..Verified::of_nothing_in(file) };
            kept.verified.insert(file.site, Ok(verified));
        }
        assert_eq!(judge(&work, &kept, Some(Ok(same))), Verdict::Sound);
        let names = |verdict, name| matches!(verdict, Verdict::Changed(why) if why.contains(name));
        assert!(names(judge(&work, &kept, Some(Ok(mixed))), "east:/in"));

        // Without chunk 1, which east holds.
        let left_out = ChunkSet::from(1..2);
        let answer = |chunks, inputs| LeftOut { chunks, inputs: Ok(inputs) };
        let north = answer(left_out.clone(), InputDigest::default());
        let judge_without = |byte, east: LeftOut| {
            let answer_of = |site| Some(if site == files[0].site { &north } else { &east });
            judge(&work, &kept, Some(complete(&work, of(0, byte), &left_out, answer_of)))
        };
        assert_eq!(judge_without(0, answer(left_out.clone(), of(1, 0))), Verdict::Sound);
        assert!(names(judge_without(1, answer(left_out.clone(), of(1, 0))), "north:/in"));
        let stale = answer((0..2).into(), of(1, 0));
        assert_eq!(judge_without(0, stale), Verdict::Awaited(files[1].site));

        kept.file_digests.extend([0, 1].map(|byte| (FileId(0), Digest([byte; 32]))));
        assert!(names(judge(&work, &kept, Some(Ok(same))), "`model`"));
    }
}
