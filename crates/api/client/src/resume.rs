//! Carries on a job that has failed or was cancelled, from the partials that the replicas have kept.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    fmt::Display,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use gridspan_model::{
    Digest, FileId, InputDigest, Site,
    export::Rules,
    job::{
        Divisible, Earlier, JobSpec, Listing, Made, Manifest, NamedFile, OrderedBy, Origin,
        Selection, SiteFile, Split, Survey, Work,
    },
    status::Outcome,
};
use gridspan_protocol::{
    client_api::{ApiRequest, Inspected, Inspection, KeptWork},
    message::TAINTED,
    recovery::{Inheritance, Resumption},
    request::{JobStatus, Request},
};
use gridspan_storage::input::cut_gather;
use tokio::time::{Instant, sleep};

use crate::{
    Client, Error, ResumeOptions, Submitted,
    client::job_in,
    installations::{Comparison, OwnPrograms, Purpose, own_programs, unconfirmed},
    submit::again_if_files_are_wanted,
    survey::WantedInput,
    upload::is_as_sent,
};

/// How long to wait for a job that has just stopped to save its finished work on the replicas. Work
/// that takes longer is computed again.
const SALVAGE_TIMEOUT: Duration = Duration::from_secs(60);
const SALVAGE_POLL: Duration = Duration::from_millis(100);

impl Client {
    /// Returns once the job runs again. One that is running is attached to, so a retry is safe.
    /// So is one that is done, unless its input has changed.
    pub async fn resume(&self, id: &str, options: ResumeOptions) -> Result<Submitted, Error> {
        let resumed = again_if_files_are_wanted(|| self.resume_or_attach(id, options)).await?;
        self.identities.adopt(&resumed.status);
        Ok(resumed)
    }

    async fn resume_or_attach(&self, id: &str, options: ResumeOptions) -> Result<Submitted, Error> {
        let status = self.salvaged(id).await?;
        let Work::Divisible(earlier) = &status.spec.work else {
            return Err(Error::Invalid(format!("job {id} is an MPI program: run it again")));
        };
        let skip_failed = options.skip_failed.unwrap_or(earlier.skip_failed);
        let max_failures = options.max_failures.or(earlier.max_failures);
        let mut acceptance = earlier.acceptance.clone();
        acceptance.allowed = acceptance.allowed.with(options.allowed.allowances());
        match &status.outcome {
            Some(Outcome::Failed(why)) if why.ends_with(TAINTED) => {
                return Err(Error::Invalid(format!("job {id} may have kept wrong work: {why}")));
            }
            Some(Outcome::Failed(_) | Outcome::Cancelled) => {}
            Some(Outcome::Incomplete { .. }) => {
                return Err(Error::Invalid(format!(
                    "job {id} has saved its result without the skipped chunks, and a saved result \
                     never changes: run the job again under another id"
                )));
            }
            None if skip_failed != earlier.skip_failed => {
                let why = format!("job {id} is running: cancel it first, to change --skip-failed");
                return Err(Error::Invalid(why));
            }
            None if max_failures != earlier.max_failures => {
                let why = format!("job {id} is running: cancel it first, to change --max-failures");
                return Err(Error::Invalid(why));
            }
            None if acceptance != earlier.acceptance => {
                let why = format!("job {id} is running: cancel it first, to change what it allows");
                return Err(Error::Invalid(why));
            }
            None => return Ok(Submitted::new(status, true)),
            Some(Outcome::Saved(_)) => {
                self.require_current(&status, earlier).await?;
                return Ok(Submitted::new(status, true));
            }
        }
        // The outputs that were not lost may be of an input that has changed since.
        let was_repairing = earlier.chain.whole.is_some();
        let earlier = &mut Divisible::clone(earlier);
        earlier.abandon_repair();
        earlier.max_failures = max_failures;
        for kept in earlier.survey.earlier.iter_mut().filter(|job| job.keeping().is_some()) {
            kept.made = self.made_now(kept).await?;
        }
        let (files, rules, file_digests) = self.same_files(&status, earlier).await?;
        let wait_again = || {
            self.wait_again(
                &status,
                &rules,
                Divisible {
                    files: files.clone(),
                    skip_failed,
                    acceptance: acceptance.clone(),
                    ..earlier.clone()
                },
            )
        };
        if earlier.awaits_input() || earlier.survey.earlier.iter().any(|job| job.made.is_none()) {
            return wait_again().await;
        }
        let mut kept = match earlier.chain.is_waiting {
            true => KeptWork { job: status.job, partials: BTreeSet::new() },
            false => self.kept_work(id).await?,
        };
        if kept.job != status.job {
            return Ok(Submitted::new(self.status(id).await?, true));
        }
        if was_repairing {
            kept.partials.clear();
        }
        let programs = programs_now(&status, earlier).await;
        if !kept.partials.is_empty() {
            match self.compare_installations(&status, &programs, Purpose::Reuse).await? {
                Comparison::Same => {}
                // Computing that work again is better than waiting for its site.
                Comparison::Unknown(_) => kept.partials.clear(),
                Comparison::Changed(what) => return Err(changed(what.as_ref(), &status)),
            }
        }
        let (listing, selection) =
            self.retry_from_start(|| self.manifest(id, &earlier.survey.manifest)).await?;
        self.require_ranks_view_again(&status, &selection.patterns).await?;
        let wanted = WantedInput::of(earlier, selection);
        let mut now =
            match self.list(&wanted, !kept.partials.is_empty() && can_be_hashed(earlier)).await {
                // Only the leading replica can have lost outputs computed again.
                Err(Error::Unavailable(_)) if earlier.earlier().any(Earlier::is_intermediate) => {
                    return wait_again().await;
                }
                listed => listed??,
            };
        require_same_input(id, (&earlier.survey, &listing), &now.listing)?;
        let warning = require_no_new_cut(id, &wanted, &listing, &now)?;
        // What was accepted goes on as it began, even if it is older than a check.
        if warning.is_some()
            || earlier.survey.subset.is_none()
                && earlier.survey.part_of(&now.listing).as_ref() == Ok(&listing)
        {
            now.keys.clear();
        }
        let has_lines =
            !earlier.crops.is_empty() || earlier.survey.order.by == OrderedBy::GivenPlaces;
        if has_lines && now.listing.chunks()? != earlier.survey.input_chunks() {
            return Err(Error::Invalid(format!(
                "the input of job {id} now has another number of chunks, so its --crop or --place \
                 no longer fits: run the job again under another id"
            )));
        }
        let survey = self.save_survey(&now, &wanted).await?;
        let mut work =
            Divisible { survey, files, skip_failed, acceptance, ..Divisible::clone(earlier) };
        work.choose_view(self.site);
        let rules = rules.clone().and(now.rules);
        if work.chain.is_waiting {
            return self.wait_again(&status, &rules, work).await;
        }
        work.obey(&rules).map_err(Error::Forbidden)?;
        // Kernels are told how many chunks there are, so with another count all may differ.
        // A repair may also have moved a chunk on the map, and so in the tree.
        let order = &work.survey.order;
        let has_same_leaves =
            work.chunks() == earlier.chunks() && order.agrees_with(&earlier.survey.order);
        let digests = if has_same_leaves { order.arrange(now.digests) } else { Vec::new() };
        let digests = unless_moved(&digests, &listing, &now.listing, &work)?;
        let inheritance =
            Arc::new(Inheritance::new(status.job, kept.partials, work.tree(), &digests));
        let submitted_at = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let spec = JobSpec {
            submitted_at,
            programs,
            work: Work::Divisible(Arc::new(work)),
            ..JobSpec::clone(&status.spec)
        };
        self.confirm().await?;
        let resumption = Resumption { spec: Arc::new(spec), inheritance, file_digests };
        let status = job_in(self.change(Request::Resume(resumption)).await?, id)?;
        if status.spec.submitted_at == submitted_at {
            return Ok(Submitted {
                warnings: Vec::from_iter(warning),
                ..Submitted::new(status, false)
            });
        }
        Ok(Submitted::new(self.identities.require_same(status)?, false))
    }

    /// Resumes a job from nothing, as one that waits for others.
    async fn wait_again(
        &self,
        status: &JobStatus,
        rules: &Rules,
        mut work: Divisible,
    ) -> Result<Submitted, Error> {
        work.wait_again();
        work.choose_view(self.site);
        work.obey(rules).map_err(Error::Forbidden)?;
        for earlier in work.earlier().filter(|earlier| earlier.made.is_none()) {
            self.made_now(earlier).await?;
        }
        let submitted_at = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let work = Work::Divisible(Arc::new(work));
        let spec = Arc::new(JobSpec { submitted_at, work, ..JobSpec::clone(&status.spec) });
        let inheritance = Arc::new(Inheritance { from: status.job, partials: Vec::new() });
        self.confirm().await?;
        let resumed = self.change(Request::Resume(Resumption::new(spec, inheritance))).await?;
        Ok(Submitted::new(job_in(resumed, &status.spec.name)?, false))
    }

    /// `None` while that job runs, and an error if it is gone or has stopped.
    async fn made_now(&self, earlier: &Earlier) -> Result<Option<Made>, Error> {
        let now =
            self.find(&earlier.job).await?.ok_or_else(|| Error::Invalid(earlier.removed()))?;
        earlier.look_at(now.job, &now.spec, now.outcome.as_ref()).map_err(Error::Invalid)
    }

    /// Whether its id has passed to another job, which has not made the same bytes.
    async fn is_replaced(&self, earlier: &Earlier) -> Result<bool, Error> {
        let Some(now) = self.find(&earlier.job).await? else { return Ok(false) };
        let namesake = Earlier { submission: now.spec.submission, ..earlier.clone() };
        let made = namesake.look_at(now.job, &now.spec, now.outcome.as_ref()).unwrap_or_default();
        Ok(!earlier.is_same_as(&Earlier { made, ..namesake }))
    }

    /// Refuses unless a job that is done would read the same bytes if it ran now. Its user means
    /// to have the result of the files as they are.
    async fn require_current(&self, status: &JobStatus, work: &Divisible) -> Result<(), Error> {
        let id = &status.spec.name;
        let stale = |why: &dyn Display| {
            Error::Invalid(format!(
                "job {id} is done, and a saved result never changes, but {why}. Run the job again \
                 under another id"
            ))
        };
        self.same_files(status, work).await?;
        match self
            .compare_installations(status, &programs_now(status, work).await, Purpose::Attach)
            .await?
        {
            Comparison::Same => {}
            Comparison::Unknown(why) => return Err(unconfirmed(id, &why)),
            Comparison::Changed(what) => return Err(stale(&format_args!("{what} has changed"))),
        }
        for earlier in work.earlier() {
            if self.is_replaced(earlier).await? {
                return Err(stale(&format_args!(
                    "{earlier} has been removed and made again since"
                )));
            }
        }
        if !work.survey.is_exported() {
            return Ok(());
        }
        // Release 0.5 kept the figures of only those chunks that it had computed again.
        if work.chain.whole.is_some() {
            return Err(stale(&"whether its input has changed cannot be told"));
        }
        let (earlier, selection) =
            self.manifest(id, &work.survey.manifest).await.map_err(|error| {
                stale(&format_args!("whether its input has changed cannot be told: {error}"))
            })?;
        self.require_ranks_view_again(status, &selection.patterns).await?;
        let now = self.list(&WantedInput::of(work, selection), can_be_hashed(work)).await??;
        let is_same = match status.job_record.progress.inputs {
            Some(inputs) if !now.digests.is_empty() => {
                InputDigest::of_all(&work.survey.order.arrange(now.digests)) == inputs
            }
            _ => work.survey.part_of(&now.listing) == Ok(earlier),
        };
        if is_same { Ok(()) } else { Err(stale(&"its input has changed since")) }
    }

    pub(crate) async fn kept_work(&self, id: &str) -> Result<KeptWork, Error> {
        let request = ApiRequest::Kept { job: id.into() };
        self.retry_from_start(|| self.gateways.call_in_bulk(&request)).await
    }

    /// A long manifest of a job that is done is not copied to a replica that has lost it.
    pub(crate) async fn manifest(
        &self,
        id: &str,
        manifest: &Manifest,
    ) -> Result<(Listing, Selection), Error> {
        let request = ApiRequest::Manifest { job: id.into(), blob: manifest.blob };
        let bytes = match manifest.inline.clone() {
            Some(bytes) => bytes,
            None => self.gateways.call_in_bulk(&request).await?,
        };
        Ok(manifest.parse(&bytes)?)
    }

    /// The job's status, once a job that has stopped has had time to save what it had finished.
    pub(crate) async fn salvaged(&self, id: &str) -> Result<JobStatus, Error> {
        let deadline = Instant::now() + SALVAGE_TIMEOUT;
        loop {
            let status = self.status(id).await?;
            if !status.is_salvaging || Instant::now() > deadline {
                return Ok(status);
            }
            sleep(SALVAGE_POLL).await;
        }
    }

    /// The job's files as they are now, unless their bytes have changed, what their exports allow,
    /// and the digests of the exported ones.
    /// An upload is kept on the replicas, so its original need not be on this machine any more.
    async fn same_files(
        &self,
        status: &JobStatus,
        work: &Divisible,
    ) -> Result<(Vec<NamedFile>, Rules, BTreeSet<(FileId, Digest)>), Error> {
        let mut digests = BTreeSet::new();
        let (mut files, mut rules) = (work.files.clone(), Rules::default());
        for (id, NamedFile { name, origin, .. }) in work.file_ids().zip(&mut files) {
            let original = status.spec.uploaded_from.iter().find(|(known, _)| known == name);
            match (origin, original) {
                (Origin::Exported(file), _) => {
                    self.require_ranks_view_again(status, &[(file.site, file.path.clone())])
                        .await?;
                    let (now, digest, allowed) = self.inspect_again(file).await?;
                    let mut read = status.file_digests.iter().filter(|it| it.0 == id).peekable();
                    let is_same = match read.peek() {
                        Some(_) => read.all(|it| it.1 == digest),
                        None => now == *file,
                    };
                    is_same.then_some(()).ok_or_else(|| changed(&file.path, status))?;
                    (*file, rules) = (now, rules.and(allowed));
                    digests.insert((id, digest));
                }
                (Origin::Uploaded(blob), Some((_, path))) if path.exists() => {
                    if !is_as_sent(work, name, path, blob.digest, self.essence_of(blob)).await? {
                        return Err(changed(path, status));
                    }
                }
                (Origin::Uploaded(_), _) => {}
            }
        }
        Ok((files, rules, digests))
    }

    pub(crate) async fn inspect_again(
        &self,
        file: &SiteFile,
    ) -> Result<(SiteFile, Digest, Rules), Error> {
        let (site, pattern, split) = (file.site, file.path.clone(), Split::File);
        let what = Inspection {
            site,
            pattern,
            split,
            skips_silent_hosts: false,
            hashes_chunks: true,
            hashes_tiles: None,
            header_words: Vec::new(),
        };
        let Inspected { listing, digests, rules, .. } = self.inspect(what).await?;
        let now = listing
            .segments()
            .next()
            .ok_or_else(|| Error::in_file(&file.path, "no such file"))??;
        let of_nothing = Digest(blake3::hash(&[]).into());
        Ok((now.input.file, digests.first().copied().unwrap_or(of_nothing), rules))
    }
}

/// Those of the programs that the job began with, as this machine has them now.
async fn programs_now(status: &JobStatus, work: &Divisible) -> OwnPrograms {
    let mut programs = own_programs(work, &status.spec.uploaded_from).await;
    programs.retain(|path, _| status.spec.programs.contains_key(path));
    programs
}

/// A gateway's bound is for one pattern, and a job may have thousands.
pub(crate) fn can_be_hashed(work: &Divisible) -> bool {
    work.survey.has_no_input
        || work.survey.input_chunks() <= gridspan_protocol::client_api::MAX_HASHED_CHUNKS
}

/// The chunks' digests, but for those that now lie in a file of another name, which kernels are told.
fn unless_moved(
    digests: &[Digest],
    earlier: &Listing,
    now: &Listing,
    work: &Divisible,
) -> Result<Vec<Digest>, Error> {
    let names = |listing: &Listing| -> Result<Vec<_>, Error> {
        let mut names = Vec::new();
        for segment in listing.segments() {
            names.extend(segment?.chunks().map(|it| it.file.path.file_name().map(OsString::from)));
        }
        Ok(names)
    };
    let mut digests = digests.to_vec();
    if !(digests.is_empty() || work.survey.has_no_input) {
        let now = names(&work.survey.part_of(now)?)?;
        for (digest, (old, new)) in digests.iter_mut().zip(names(earlier)?.into_iter().zip(now)) {
            if old != new {
                *digest = Digest([0; 32]);
            }
        }
    }
    Ok(digests)
}

fn changed(path: &Path, status: &JobStatus) -> Error {
    let id = &status.spec.name;
    let why = format!(
        "it has changed since job {id} was submitted, so the work that was done no longer fits: put \
         it back, or run the job again under another id"
    );
    Error::in_file(path, why)
}

/// Refuses to resume if a repair has left a gather in two files. A job that was accepted with such
/// files, before they were looked for, goes on as it began: then this returns a warning.
fn require_no_new_cut(
    id: &str,
    wanted: &WantedInput,
    earlier: &Listing,
    now: &Inspected,
) -> Result<Option<String>, Error> {
    let Some(cut) = cut_gather(&wanted.selection.split, &now.keys) else { return Ok(None) };
    // The stamp's lower half is not changed by a `chmod`.
    let files = |listing: &Listing| -> Result<BTreeSet<_>, Error> {
        let files = listing.segments().map(|segment| Ok(segment?.input.file));
        files.map(|file| file.map(|it| (it.path, it.bytes, it.stamp as u32))).collect()
    };
    let (earlier, present) = (files(earlier)?, files(&now.listing)?);
    let unchanged = BTreeSet::from_iter(earlier.intersection(&present).map(|it| &it.0));
    let keys = Vec::from_iter(now.keys.iter().filter(|it| unchanged.contains(&it.0)).cloned());
    match cut_gather(&wanted.selection.split, &keys) {
        Some(cut) => Ok(Some(format!(
            "{cut}, and is a chunk in each, as when job {id} was submitted. If that is one gather, \
             put its traces into one file, and run the job again under another id"
        ))),
        None => Err(Error::Invalid(format!(
            "{cut}, and would be a chunk in each. If that is one gather, put its traces into one \
             file. If not, run the job again under another id, with `:unsorted` in --split"
        ))),
    }
}

/// Refuses to resume if a subset's numbers may now mean other chunks.
fn require_same_input(
    id: &str,
    (survey, earlier): (&Survey, &Listing),
    now: &Listing,
) -> Result<(), Error> {
    match &survey.subset {
        _ if survey.has_no_input => Ok(()),
        // An output that has been computed again may lie at another site.
        None if !survey.is_exported() => Ok(()),
        None => require_same_paths(id, earlier, now),
        Some(subset) => match now.only(&subset.chosen)? {
            (_, of) if of == subset.of && !survey.is_exported() => Ok(()),
            (chosen, of) if of == subset.of => require_same_paths(id, earlier, &chosen),
            (_, of) => Err(Error::Invalid(format!(
                "the input of job {id} had {} chunks and now has {of}, so --chunks may name others: \
                 run the job again under another id",
                subset.of
            ))),
        },
    }
}

/// Refuses to resume if the set of input files differs. A file's contents may be repaired, but a
/// file that is gone would be missing from a result that looks whole, and a new one may be only an
/// editor's backup.
pub(crate) fn require_same_paths(id: &str, earlier: &Listing, now: &Listing) -> Result<(), Error> {
    let paths = |listing: &Listing| -> Result<BTreeSet<(Site, PathBuf)>, Error> {
        let files = listing.segments().map(|segment| Ok(segment?.input.file));
        files.map(|file| file.map(|file| (file.site, file.path))).collect()
    };
    let (earlier, now) = (paths(earlier)?, paths(now)?);
    if let Some((_, path)) = earlier.difference(&now).next() {
        let why =
            format!("job {id} had this input, and it is gone: put it back, and use --skip-failed");
        return Err(Error::in_file(path, why));
    }
    let Some((_, path)) = now.difference(&earlier).next() else { return Ok(()) };
    Err(Error::in_file(
        path,
        format!("it matches --input now, and is no part of job {id}: move it away"),
    ))
}

#[cfg(test)]
mod tests {
    use gridspan_model::job::{GatherKeys, Input, Run, TraceFormat};

    use super::*;

    #[test]
    fn files_that_number_their_gathers_alike_are_refused_only_if_a_repair_has_made_them_so() {
        let listing = |stamps: [u64; 2]| -> Listing {
            let input = |(path, stamp): (&str, u64)| {
                let file =
                    SiteFile { site: "a".parse().unwrap(), path: path.into(), bytes: 1, stamp };
                Input { file, header_bytes: 0, runs: vec![Run { bytes: 1, repeat: 1 }] }
            };
            ["one", "two"].into_iter().zip(stamps).map(input).collect()
        };
        let split = Split::Gathers(TraceFormat::Su, "cdp".into());
        let wanted = WantedInput::whole(Selection { patterns: Vec::new(), split });
        let keys =
            ["one", "two"].map(|path| (path.into(), GatherKeys::of(&[vec![7]]).unwrap())).to_vec();
        let now = Inspected { listing: listing([1, 2]), keys, ..Inspected::default() };
        let warning = require_no_new_cut("night", &wanted, &listing([1, 2]), &now).unwrap();
        assert!(warning.unwrap().contains("cdp 7 is in both one and two"));
        assert!(require_no_new_cut("night", &wanted, &listing([1, 3]), &now).is_err());
    }
}
