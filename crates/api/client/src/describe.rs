//! Turns a job's paths into files that the sites can read: found where they lie, or sent.

use std::path::Path;

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use gridspan_model::{
    Site,
    export::Rules,
    job::{
        Blob, Crop, Divisible, Earlier, Listing, ListingWriter, NamedFile, OrderedBy, Origin,
        Selection, SiteFile, Split, Survey, Work,
    },
    software,
};
use gridspan_protocol::client_api::{ApiRequest, Inspected, Inspection};
use gridspan_storage::input::{self, FileSource};

use crate::{
    Client, Error, Location, ValidJob,
    environment::NO_SOFTWARE,
    globs::Matched,
    installations::{OwnPrograms, own_programs},
    survey::WantedInput,
    upload::carrying_small_files,
};

/// Each inspection holds a connection, and a shell's glob can make thousands of `--input`s.
const INSPECTIONS_AT_ONCE: usize = 32;

/// Lists a job file or a file of costs or places among a job's own files, so that no later output replaces it.
/// No file that is sent can have this name.
const OPTION_FILE: &str = "=options";

/// A job's description, and what was learnt in making it.
pub(crate) struct Described {
    pub work: Divisible,
    /// The whole input. It is empty if the files are gone, and the job can only attach.
    pub listing: Listing,
    /// What the exports of its input and its files allow.
    pub rules: Rules,
    /// For the user to read.
    pub warnings: Vec<String>,
    /// Where its uploads came from, with an environment that is sent unasked, and the files
    /// of its options.
    pub own_files: Vec<(String, std::path::PathBuf)>,
    pub programs: OwnPrograms,
}

impl Client {
    /// What the scheduler would be told. Files that the site cannot see are uploaded.
    pub async fn describe(&self, job: &ValidJob) -> Result<Divisible, Error> {
        let mut job = self.linked(job).await?;
        if let Some(running) = job
            .earlier
            .iter()
            .chain(job.chain.files.values())
            .find(|earlier| earlier.made.is_none())
        {
            return Err(Error::Invalid(format!(
                "{running} has not ended, so its size is not known"
            )));
        }
        job.chain.is_waiting = false;
        let job = &job;
        Ok(self.describe_with(job, &job.wanted_input(self.site)).await?.work)
    }

    pub(crate) async fn describe_with(
        &self,
        job: &ValidJob,
        wanted: &WantedInput,
    ) -> Result<Described, Error> {
        job.spare_own_files(self.site)?;
        self.require_ranks_view(&job.inputs).await?;
        let means_sites_programs = job.software.as_deref() == Some(Path::new(NO_SOFTWARE));
        let job = job.clone();
        let packing = tokio::task::spawn_blocking(|| {
            let job = job.with_users_environment()?;
            Ok::<_, Error>((job.own_files(), job.packed()?))
        });
        let (own_files, (job, _archives, warnings)) =
            &packing.await.expect("packing does not panic")?;
        let files = job.files.iter().map(|(name, location)| async move {
            let listed = job.crops.iter().find(|crop| Crop::boxes_file(&crop.name) == *name);
            let uploaded = |blob| (Origin::Uploaded(blob), Rules::default());
            let (origin, rules) = match listed {
                // The nodes get the very boxes that were checked here.
                Some(crop) => uploaded(self.upload_all(&crop.text).await?),
                None if job.is_archive(name) && name == software::FILE_NAME => {
                    // Hosts keep it, so it is not carried with every job.
                    let upload = self.upload_known(&location.path, job.software_digest);
                    uploaded(carrying_small_files(0, upload).await.0?)
                }
                None if job.is_archive(name) || job.temporary_files.contains(name) => {
                    uploaded(self.upload_path(&location.path).await?)
                }
                None if let Some(earlier) = job.chain.files.get(name) => {
                    let before = job
                        .as_before
                        .as_ref()
                        .and_then(|own| Some(own.file(own.file_named(name)?)));
                    match before {
                        Some(file) => (file.origin.clone(), Rules::default()),
                        None => uploaded(self.place_result(earlier, job.chain.is_waiting).await?),
                    }
                }
                None => self.place(location).await?,
            };
            if let Origin::Exported(file) = &origin {
                wanted.replaced.spare_exported(file)?;
            }
            let is_upload = matches!(origin, Origin::Uploaded(_));
            let file_name = job.file_name(name, location).filter(|_| is_upload);
            Ok((NamedFile { name: name.clone(), origin, file_name }, rules))
        });
        let survey = async {
            if !job.chain.is_waiting || job.earlier.is_empty() {
                return self.survey(wanted, Some(&job.id)).await;
            }
            if let Some(own) = &job.as_before {
                let mut survey = own.whole_survey().clone();
                survey.order = job.order.beside(&survey.order);
                job.order.require_lines(survey.input_chunks())?;
                return Ok((survey, Inspected::default()));
            }
            let (stand_in, _) = Survey::new(&Listing::of_tasks(self.site, 1), &wanted.selection)?;
            let order = job.order.order.clone();
            Ok((Survey { earlier: job.earlier.clone(), order, ..stand_in }, Inspected::default()))
        };
        let ((survey, Inspected { listing, rules, .. }), files) =
            tokio::try_join!(survey, try_join_all(files))?;
        let (files, of_files): (Vec<_>, Vec<_>) = files.into_iter().unzip();
        self.record_essences(job, &files, own_files);
        let mut work = job.divisible(survey, files)?;
        work.chain.keeping.iter_mut().for_each(|keeping| keeping.split = Some(job.split.clone()));
        work.choose_view(self.site);
        let rules = of_files.into_iter().fold(rules, Rules::and);
        work.obey(&rules).map_err(Error::Forbidden)?;
        // `--software none` is the user's word that the nodes' programs are meant, and not their own.
        let programs = match means_sites_programs {
            true => OwnPrograms::new(),
            false => own_programs(&work, own_files).await,
        };
        let options = job.option_files.iter().flat_map(|path| path.canonicalize());
        let options = options.map(|path| (OPTION_FILE.into(), path));
        Ok(Described {
            programs,
            work,
            listing,
            rules,
            warnings: warnings.clone(),
            own_files: own_files.iter().cloned().chain(options).collect(),
        })
    }

    /// Lists the input files and their chunks. A long list is saved on the replicas.
    pub(crate) async fn survey(
        &self,
        wanted: &WantedInput,
        id: Option<&str>,
    ) -> Result<(Survey, Inspected), Error> {
        let inspected = match (self.list(wanted, false).await?, id) {
            (Ok(inspected), _) => inspected,
            (Err(gone), Some(id)) => return self.earlier_survey(id, wanted).await?.ok_or(gone),
            (Err(gone), None) => return Err(gone),
        };
        Ok((self.save_survey(&inspected, wanted).await?, inspected))
    }

    pub(crate) async fn save_survey(
        &self,
        listed: &Inspected,
        wanted: &WantedInput,
    ) -> Result<Survey, Error> {
        let (mut survey, manifest) =
            wanted.admit(&listed.listing, &listed.keys, &listed.midpoints)?;
        survey.lineage.clone_from(&listed.lineage);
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
    ) -> Result<Option<(Survey, Inspected)>, Error> {
        let Some(earlier) = self.find(id).await? else { return Ok(None) };
        let Work::Divisible(work) = &earlier.spec.work else { return Ok(None) };
        let sites = Some(work.needs.sites.clone()).filter(|sites| !sites.is_empty());
        let rules = Rules { sites, relay: work.needs.may_relay, ..Rules::default() };
        let rules = work.chain.keeping.as_ref().map_or(rules, |keeping| keeping.rules.clone());
        let is_same = work.survey.manifest.selection == asked.selection.digest()
            && work.survey.subset.as_ref().map(|it| &it.chosen) == asked.chosen.as_ref();
        let order = asked.order.beside(&work.survey.order);
        Ok(is_same.then(|| {
            (Survey { order, ..work.survey.clone() }, Inspected { rules, ..Inspected::default() })
        }))
    }

    /// The whole input, and the digests of the job's own chunks in the survey's order. Every pattern must match. The inner
    /// error is for when none does.
    pub(crate) async fn list(
        &self,
        wanted: &WantedInput,
        hashes_chunks: bool,
    ) -> Result<Result<Inspected, Error>, Error> {
        let Selection { patterns, split } = &wanted.selection;
        if !wanted.earlier.is_empty() {
            let needs_midpoints = wanted.order.order.by == OrderedBy::Midpoints;
            let held =
                self.list_held(&wanted.earlier, split, hashes_chunks, needs_midpoints).await?;
            return Ok(Ok(Inspected { digests: wanted.digests(held.digests), ..held }));
        }
        let fixed = wanted.indexed.as_ref().and_then(|indexed| indexed.fixed.as_ref());
        if let Some(listed) = fixed.filter(|_| !hashes_chunks) {
            return Ok(Ok(listed.clone()));
        }
        let each = patterns.iter().map(|&(site, ref pattern)| {
            let (pattern, split) = (pattern.clone(), split.clone());
            self.inspect(Inspection {
                site,
                pattern,
                split,
                skips_silent_hosts: false,
                hashes_chunks,
                hashes_tiles: None,
                header_words: Vec::new(),
            })
        });
        let mut listings = stream::iter(Vec::from_iter(each)).buffered(INSPECTIONS_AT_ONCE);
        let (mut whole, mut digests, mut unmatched) =
            (ListingWriter::default(), Vec::new(), Vec::new());
        let mut rules = Rules::default();
        let (mut keys, mut chunks) = (Vec::new(), 0u64);
        let mut midpoints = Vec::new();
        for (site, pattern) in patterns {
            let answer = listings.try_next().await?.expect("each pattern has its answer");
            let listing = answer.listing;
            digests.extend(answer.digests);
            keys.extend(answer.keys);
            midpoints.extend(answer.midpoints);
            rules = rules.and(answer.rules);
            unmatched.extend(listing.is_empty().then(|| self.no_match(*site, pattern)));
            for segment in listing.segments() {
                let segment = segment?;
                chunks = chunks.saturating_add(segment.input.chunks());
                whole.push_segment(&segment);
            }
            if input::is_glob(pattern) && !listing.is_empty() {
                let matched = Matched { site: *site, pattern: pattern.clone(), listing };
                let plain = matched.spelt_plainly(answer.real_folder);
                wanted.globs.lock().unwrap().extend([matched].into_iter().chain(plain));
            }
        }
        match unmatched.first().cloned() {
            None => {
                let tasks = wanted.tasks.map(|count| Listing::of_tasks(self.site, count));
                // If some files were not hashed, the others' digests would be taken for theirs.
                let is_hashed = hashes_chunks && digests.len() as u64 == chunks;
                let digests = if is_hashed { wanted.digests(digests) } else { Vec::new() };
                let listing = tasks.unwrap_or(whole.finish());
                Ok(Ok(Inspected {
                    listing,
                    digests,
                    rules,
                    keys,
                    midpoints,
                    ..Inspected::default()
                }))
            }
            Some(error) if unmatched.len() == patterns.len() => Ok(Err(error)),
            Some(error) => Err(error),
        }
    }

    fn no_match(&self, site: Site, pattern: &Path) -> Error {
        let elsewhere = if site == self.site { String::new() } else { format!("{site}:") };
        Error::Invalid(elsewhere + &input::no_match(pattern))
    }

    /// The blob that the nodes get of another job's result.
    async fn place_result(&self, earlier: &Earlier, is_waiting: bool) -> Result<Blob, Error> {
        match &earlier.made {
            _ if is_waiting => Ok(Blob::STAND_IN),
            Some(made) if earlier.result.is_none() => Ok(made.blob),
            // A job that is described here needs the digest of one of several results now.
            _ => {
                let folder =
                    tempfile::TempDir::with_prefix("gridspan-").map_err(Error::in_scratch)?;
                let copy = folder.path().join("result");
                self.copy_saved(earlier, &copy).await?;
                self.upload_path(&copy).await
            }
        }
    }

    /// Makes one file available to every node: in place if its site exports it, and else by upload.
    async fn place(&self, location: &Location) -> Result<(Origin, Rules), Error> {
        let uploaded = |blob| (Origin::Uploaded(blob), Rules::default());
        let exported = |(file, rules)| (Origin::Exported(file), rules);
        if location.site.is_some() {
            return self.exported(location, false).await.map(exported);
        }
        let here = FileSource::unrestricted(self.site).describe(location.path.clone());
        // The rules of a rank's file are known only to the site from which its job's folder comes.
        if let Ok(here) = &here
            && let Some(site) = self.distant_origin(&here.path)
        {
            match self.exported(&Location { site: Some(site), ..location.clone() }, true).await {
                Ok(there) if there.1.confines() && self.has_same_bytes(here, &there.0).await? => {
                    return Ok(exported(there));
                }
                Ok(_) | Err(Error::Invalid(_)) => {}
                Err(error) => return Err(error),
            }
        }
        // The same path may lead to another file on this machine, and then the user means this one.
        match (self.exported(location, here.is_ok()).await, here) {
            (Ok(there), Ok(here)) if there.0 == here => Ok(exported(there)),
            (Ok(there), Err(_)) if !self.is_in_rank() => Ok(exported(there)),
            // The site's disks still have what ranks have removed.
            (Ok(there), Err(_)) => match self.difference(self.site, &location.path).await? {
                Some((path, how)) => Err(Error::in_file(&path, how)),
                None => Ok(exported(there)),
            },
            // Through a rank's mount every file has another stamp, and an upload would escape its
            // export's rules. Other files are uploaded, so that a rank at any site names the same job.
            (Ok(there), Ok(here))
                if self.is_in_rank()
                    && there.1.confines()
                    && self.has_same_bytes(&here, &there.0).await? =>
            {
                Ok(exported(there))
            }
            (Ok(_) | Err(Error::Invalid(_)), Ok(here)) => self.upload(here).await.map(uploaded),
            (Err(Error::Invalid(_)), Err(why)) => Err(Error::Invalid(why)),
            (Err(error), _) => Err(error),
        }
    }

    pub(crate) async fn exported(
        &self,
        location: &Location,
        is_optional: bool,
    ) -> Result<(SiteFile, Rules), Error> {
        let site = location.site.unwrap_or(self.site);
        let (pattern, split) = (location.path.clone(), Split::File);
        let what = Inspection {
            site,
            pattern,
            split,
            skips_silent_hosts: is_optional,
            hashes_chunks: false,
            hashes_tiles: None,
            header_words: Vec::new(),
        };
        let Inspected { listing, rules, .. } = self.inspect(what).await?;
        if listing.is_empty() {
            return Err(self.no_match(site, &location.path));
        }
        Ok((only(listing.segments().collect(), location)??.input.file, rules))
    }

    pub(crate) async fn inspect(&self, what: Inspection) -> Result<Inspected, Error> {
        let (site, pattern) = (what.site, what.pattern.clone());
        let request = ApiRequest::Inspect(what);
        let found: Inspected =
            self.retry_from_start(|| self.gateways.call_in_bulk(&request)).await?;
        self.note_consulted(site, pattern, &found.listing).await?;
        Ok(found)
    }
}

impl ValidJob {
    /// What the user calls one of the job's files, if kernels get that very file and its name in
    /// the job is another.
    fn file_name(&self, name: &String, location: &Location) -> Option<String> {
        let is_made = self.is_archive(name)
            || self.temporary_files.contains(name)
            || location.job().is_some()
            || self
                .crops
                .iter()
                .any(|crop| [&crop.name, &Crop::boxes_file(&crop.name)].contains(&name));
        let own = location.path.file_name()?.to_string_lossy();
        (!is_made && own != **name).then(|| own.into())
    }
}

pub(crate) fn only<T>(mut found: Vec<T>, location: &Location) -> Result<T, Error> {
    let many = Error::in_file(&location.path, format!("it names {} files, not one", found.len()));
    found.pop().filter(|_| found.is_empty()).ok_or(many)
}
