//! Turns a job's paths into files that the sites can read: found where they lie, or sent.

use std::{collections::BTreeSet, io::Write};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use gridspan_model::{
    Needs,
    export::Rules,
    job::{
        Crop, Divisible, Hashing, Listing, NamedFile, Origin, SavedInput, SiteFile, Split, Survey,
        Work,
    },
};
use gridspan_protocol::client_api::{ApiRequest, Inspected, Inspection};
use gridspan_storage::input::FileSource;

use crate::{
    Client, Error, JobStatus, Location, Splitter, ValidJob, results,
    survey::{Listed, WantedInput, no_match},
};

/// Each inspection holds a connection, and a shell's glob can make thousands of `--input`s.
const INSPECTIONS_AT_ONCE: usize = 32;

/// A job's description, and what was learnt in making it.
pub(crate) struct Described {
    pub work: Divisible,
    /// Its listing is empty if the files are gone, and the job can only attach. Its rules are also
    /// those of the job's other files.
    pub input: Listed,
}

impl Client {
    /// What the scheduler would be told. Files that the site cannot see are uploaded.
    pub async fn describe(&self, job: &ValidJob) -> Result<Divisible, Error> {
        Ok(self.describe_with_input(job).await?.work)
    }

    pub(crate) async fn describe_with_input(&self, job: &ValidJob) -> Result<Described, Error> {
        let wanted = &job.wanted_input(self.site);
        job.spare_own_files(self.site)?;
        let job = job.clone();
        let (job, _archives) = &crate::blocking(|| job.with_users_environment()?.packed()).await?;
        let files = job.files.iter().map(|(name, location)| async move {
            let listed = job.crops.iter().find(|crop| Crop::boxes_file(&crop.name) == *name);
            let uploaded = |blob| (Origin::Uploaded(blob), Rules::default());
            let (origin, rules) = match listed {
                // The nodes get the very boxes that were checked here.
                Some(crop) => uploaded(self.upload_all(&crop.text).await?),
                None if job.is_archive(name) || job.temporary_files.contains(name) => {
                    uploaded(self.upload_path(&location.path).await?)
                }
                None => self.place(location).await?,
            };
            Ok((NamedFile { name: name.clone(), origin }, rules))
        });
        let ((survey, mut input), files) =
            tokio::try_join!(self.survey(wanted, Some(&job.id)), try_join_all(files))?;
        let (files, of_files): (Vec<_>, Vec<_>) = files.into_iter().unzip();
        let mut work = job.divisible(survey, files)?;
        input.rules = of_files.into_iter().fold(input.rules, Rules::and);
        input.rules.confine(&mut work.needs).map_err(Error::Forbidden)?;
        if work.survey.is_on_replicas && job.needs.sites.is_empty() {
            self.stay_beside_replicas(&job.id, &mut work.needs).await?;
        }
        Ok(Described { work, input })
    }

    /// Keeps a job that reads only saved results to the sites that have a replica, so that none of its
    /// input crosses a link. It may run anywhere if it fits on no node there.
    async fn stay_beside_replicas(&self, id: &str, needs: &mut Needs) -> Result<(), Error> {
        let (cluster, earlier) = tokio::try_join!(self.cluster(), self.find(id))?;
        let holders = cluster.replicas.iter().map(|replica| replica.peer.site);
        let holders = BTreeSet::from_iter(holders.filter(|&site| needs.allows_site(site)));
        match earlier.as_ref().and_then(|earlier| earlier.spec.work.divisible()) {
            // Nodes come and go, and a retry must be the same job.
            Some(earlier) => needs.sites.clone_from(&earlier.needs.sites),
            None if holders.iter().any(|&site| cluster.slots(site, needs) > 0) => {
                needs.sites = holders;
            }
            None => {}
        }
        Ok(())
    }

    /// Lists the input files and their chunks. A long list is saved on the replicas.
    pub(crate) async fn survey(
        &self,
        wanted: &WantedInput,
        id: Option<&str>,
    ) -> Result<(Survey, Listed), Error> {
        let listed = match (self.list(wanted, Hashing::Nothing).await?, id) {
            (Ok(listed), _) => listed,
            (Err(gone), Some(id)) => return self.earlier_survey(id, wanted).await?.ok_or(gone),
            (Err(gone), None) => return Err(gone),
        };
        Ok((self.save_survey(&listed.listing, wanted).await?, listed))
    }

    pub(crate) async fn save_survey(
        &self,
        listing: &Listing,
        wanted: &WantedInput,
    ) -> Result<Survey, Error> {
        let (survey, manifest) = wanted.summarise(listing)?;
        if survey.manifest.stored().is_some() {
            self.upload_all(&manifest).await?;
        }
        Ok(survey)
    }

    /// The survey of the existing job `id`, if it was selected by the same patterns. This lets a
    /// retry attach after the input files have been deleted.
    async fn earlier_survey(
        &self,
        id: &str,
        asked: &WantedInput,
    ) -> Result<Option<(Survey, Listed)>, Error> {
        let Some(earlier) = self.find(id).await? else { return Ok(None) };
        let Work::Divisible(work) = &earlier.spec.work else { return Ok(None) };
        let sites = Some(work.needs.sites.clone()).filter(|sites| !sites.is_empty());
        let rules = Rules { sites, relay: work.needs.may_relay, ..Rules::default() };
        let is_same = work.survey.manifest.selection == asked.selection.digest()
            && work.survey.subset.as_ref().map(|it| &it.chosen) == asked.chosen.as_ref();
        Ok(is_same.then(|| (work.survey.clone(), Listed { rules, ..Listed::default() })))
    }

    /// The whole input, and the digests of the job's own chunks. Every pattern must match. The inner
    /// error is for when none does.
    pub(crate) async fn list(
        &self,
        wanted: &WantedInput,
        hashing: Hashing,
    ) -> Result<Result<Listed, Error>, Error> {
        let each = wanted.selection.patterns.iter().map(|(site, pattern)| {
            let (pattern, split) = (pattern.clone(), wanted.selection.split.clone());
            let what =
                Inspection { hashing: hashing.clone(), ..Inspection::new(*site, pattern, split) };
            self.inspect_input(what, wanted)
        });
        let answers = stream::iter(Vec::from_iter(each)).buffered(INSPECTIONS_AT_ONCE);
        wanted.join(answers.try_collect().await?, self.site, hashing == Hashing::Chunks)
    }

    /// As [`inspect`](Self::inspect), and also for `job:ID`. That finds nothing if the job is gone.
    async fn inspect_input(
        &self,
        what: Inspection,
        wanted: &WantedInput,
    ) -> Result<Inspected, Error> {
        let location = Location { site: Some(what.site), path: what.pattern.clone() };
        let Some((id, name)) = location.job() else { return self.inspect(what).await };
        let (status, cluster) = tokio::try_join!(self.find(id), self.cluster())?;
        let kept = wanted.saved.iter().find(|path| path.iter().skip(1).eq(&what.pattern));
        let pattern = match (status, kept) {
            (Some(status), _) => saved_result(&status, name)?.path(&what.pattern),
            (None, Some(kept)) => kept.clone(),
            (None, None) => return Ok(Inspected::default()),
        };
        // Its site also fetches the job's uploads for the others. Beside files it is one of theirs,
        // which the job needs anyway, and otherwise one with a replica.
        let of_files = wanted.selection.patterns.iter().map(|&(site, _)| site);
        let holders = BTreeSet::from_iter(cluster.replicas.iter().map(|replica| replica.peer.site));
        let holder = holders.get(&self.site).or(holders.first()).copied();
        let site =
            of_files.into_iter().find(|&site| site != what.site).or(holder).unwrap_or(self.site);
        let inspected = self.inspect(Inspection { site, pattern: pattern.clone(), ..what }).await;
        inspected.map_err(|error| match error {
            Error::Invalid(why) => {
                let reason = why.rsplit(&*pattern.to_string_lossy()).next().unwrap_or_default();
                Error::Invalid(format!("job:{}{reason}", location.path.display()))
            }
            other => other,
        })
    }

    pub(crate) async fn copy_saved_result(
        &self,
        id: &str,
        name: Option<&str>,
        sink: &mut impl Write,
    ) -> Result<(), Error> {
        let SavedInput { blob, range } = saved_result(&self.status(id).await?, name)?;
        self.collect(id, blob, &mut Splitter::of(range, sink)).await
    }

    /// Makes one file available to every node: in place if its site exports it, and else by upload.
    async fn place(&self, location: &Location) -> Result<(Origin, Rules), Error> {
        let uploaded = |blob| (Origin::Uploaded(blob), Rules::default());
        let exported = |(file, rules)| (Origin::Exported(file), rules);
        match location.job() {
            Some((id, None)) => {
                return Ok(uploaded(saved_result(&self.status(id).await?, None)?.blob));
            }
            // One of several has no digest of its own, so it is sent like any other file.
            Some((id, name)) => {
                let copy = tempfile::NamedTempFile::with_prefix("gridspan-");
                let mut copy = copy.map_err(Error::in_scratch)?;
                self.copy_saved_result(id, name, &mut copy).await?;
                return self.upload_path(copy.path()).await.map(uploaded);
            }
            None => {}
        }
        if location.site.is_some() {
            return self.exported(location, false).await.map(exported);
        }
        let here = FileSource::unrestricted(self.site).describe(location.path.clone());
        // The same path may lead to another file on this machine, and then the user means this one.
        match (self.exported(location, here.is_ok()).await, here) {
            (Ok(there), Ok(here)) if there.0 == here => Ok(exported(there)),
            (Ok(there), Err(_)) => Ok(exported(there)),
            (Ok(_) | Err(Error::Invalid(_)), Ok(here)) => self.upload(here).await.map(uploaded),
            (Err(Error::Invalid(_)), Err(why)) => Err(Error::Invalid(why)),
            (Err(error), _) => Err(error),
        }
    }

    async fn exported(
        &self,
        location: &Location,
        is_optional: bool,
    ) -> Result<(SiteFile, Rules), Error> {
        let site = location.site.unwrap_or(self.site);
        let what = Inspection::new(site, location.path.clone(), Split::File);
        let what = Inspection { skips_silent_hosts: is_optional, ..what };
        let Inspected { listing, rules, .. } = self.inspect(what).await?;
        if listing.is_empty() {
            return Err(no_match(site, &location.path, self.site));
        }
        Ok((only(listing.segments().collect(), location)??.input.file, rules))
    }

    pub(crate) async fn inspect(&self, what: Inspection) -> Result<Inspected, Error> {
        self.ask(&ApiRequest::Inspect(what)).await
    }
}

/// What `job:ID` or `job:ID/NAME` means, given that job's status.
fn saved_result(status: &JobStatus, name: Option<&str>) -> Result<SavedInput, Error> {
    let id = &status.spec.name;
    let advise = |advice: String| Err(Error::Invalid(advice));
    let range = match (&status.spec.work, name, results::output_kind(status).named().first()) {
        (Work::Mpi(_), ..) => advise("the result of an MPI job is a folder: fetch it first".into()),
        (_, Some(name), _) => results::find_result(status, name).map(Some),
        (_, None, Some((first, _))) => {
            advise(format!("its results have names: choose one, as in job:{id}/{}", first.name))
        }
        (_, None, None) => Ok(None),
    };
    let found = range.and_then(|range| {
        let blob = Client::result_of(status)?;
        Ok(SavedInput { blob, range: range.unwrap_or(0..blob.bytes) })
    });
    found.map_err(|why| Error::Invalid(format!("job:{id}: {why}")))
}

pub(crate) fn only<T>(mut found: Vec<T>, location: &Location) -> Result<T, Error> {
    let many = Error::in_file(&location.path, format!("it names {} files, not one", found.len()));
    found.pop().filter(|_| found.is_empty()).ok_or(many)
}
