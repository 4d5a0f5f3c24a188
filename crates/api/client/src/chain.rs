//! Looks up the jobs whose results or kept outputs a new job reads.

use std::{fs, path::Path};

use futures::{StreamExt, TryStreamExt, stream};
use gridspan_model::{
    SubmissionId,
    job::{Division, Earlier, Lineage, Output, STAGE_PREFIX, Selection, Split, TraceFormat},
};
use gridspan_protocol::{
    chain::COMPUTED_AGAIN,
    client_api::{ApiRequest, Inspected},
    stage_copies::loss_of,
};

use crate::{
    Client, Error, JobStatus, Location, OutputFile, Splitter, ValidJob, identities::taken_id,
    survey::WantedInput,
};

/// Each holds a connection.
const LOOKUPS_AT_ONCE: usize = 32;

impl Client {
    /// The job, with all that is known so far of the jobs that it reads.
    pub(crate) async fn linked(&self, job: &ValidJob) -> Result<ValidJob, Error> {
        self.spare_earlier_jobs(job).await?;
        match self.linked_now(job).await {
            Err(refusal @ Error::Invalid(_)) if job.is_named => {
                self.linked_as_before(job).await?.ok_or(refusal)
            }
            outcome => outcome,
        }
    }

    /// The job with the links of the one that has its id, if some of those have been removed since. This
    /// lets a retry attach.
    async fn linked_as_before(&self, job: &ValidJob) -> Result<Option<ValidJob>, Error> {
        let own = self.find(&job.id).await?;
        let Some(work) = own.as_ref().and_then(|own| own.spec.work.divisible()) else {
            return Ok(None);
        };
        let names = |location: &Location, earlier: &Earlier| {
            location.job() == Some((earlier.job.clone(), earlier.result.as_deref()))
        };
        let inputs = Vec::from_iter(
            job.inputs
                .iter()
                .filter(|input| !work.survey.earlier.is_empty() || input.job().is_some()),
        );
        let files =
            Vec::from_iter(job.files.iter().filter(|(_, location)| location.job().is_some()));
        let is_same = (inputs.len(), files.len())
            == (work.survey.earlier.len(), work.chain.files.len())
            && inputs
                .iter()
                .zip(&work.survey.earlier)
                .all(|(input, earlier)| names(input, earlier))
            && files.iter().all(|(name, file)| {
                work.chain.files.get(name).is_some_and(|earlier| names(file, earlier))
            });
        let mut is_any_removed = false;
        for earlier in Vec::from_iter(work.earlier().filter(|_| is_same)) {
            if !job.may_mean(&earlier.job, earlier.submission) {
                return Ok(None);
            }
            match self.find(&earlier.job).await? {
                None => is_any_removed = true,
                Some(now) if now.spec.submission == earlier.submission => {}
                Some(_) => return Ok(None),
            }
        }
        let mut job = job.clone();
        if let Some(division) = work.chain.division.as_ref().filter(|_| !job.has_split) {
            job.split = division.split.clone();
        }
        job.order.fit_split(&job.split)?;
        job.earlier.clone_from(&work.survey.earlier);
        job.chain.files.clone_from(&work.chain.files);
        job.chain.division = job.division();
        // The replicas may have dropped what the files were cut from.
        job.chain.files.values_mut().for_each(|earlier| earlier.made = None);
        job.chain.is_waiting = true;
        job.as_before = Some(work.clone()).filter(|_| job.needs_chunks());
        Ok(is_any_removed.then_some(job))
    }

    /// Repeats the attempt while it finds that a site has lost outputs, which are then computed again.
    pub(crate) async fn again_after_repairs<T, F: Future<Output = Result<T, Error>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T, Error> {
        let mut repairs = 1..self.sites.len().max(2);
        loop {
            match Box::pin(attempt()).await {
                Err(Error::Unavailable(why))
                    if why.ends_with(COMPUTED_AGAIN) && repairs.next().is_some() => {}
                outcome => return outcome,
            }
        }
    }

    async fn linked_now(&self, job: &ValidJob) -> Result<ValidJob, Error> {
        let mut job = job.clone();
        let made = job.inputs.iter().filter(|input| input.job().is_some()).count();
        if made != 0 && made != job.inputs.len() {
            let why = "--input: a job reads either files, or what other jobs and stages hold";
            return Err(Error::Invalid(format!(
                "{why}: stage the files with `gridspan stage --name`"
            )));
        }
        if made != 0 && job.series.is_some() {
            let why =
                "--incremental compares files, so it cannot go with --input job:ID or stage:NAME";
            return Err(Error::Invalid(why.into()));
        }
        let needs_chunks = job.needs_chunks() || job.series.is_some();
        let inputs =
            job.inputs[..made].iter().map(|input| self.earlier(&job.id, input, needs_chunks));
        let found: Vec<_> =
            stream::iter(Vec::from_iter(inputs)).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        for (earlier, status) in found {
            let refusal = |why| Error::Invalid(format!("--input {earlier}: {why}"));
            require_new(&earlier, &job.earlier)?;
            job.fit_split(&status).map_err(refusal)?;
            job.earlier.push(earlier);
        }
        for (name, location) in job.files.iter().filter(|(_, location)| location.job().is_some()) {
            let (earlier, status) = self.earlier(&job.id, location, needs_chunks).await?;
            require_saved(&earlier, &status)?;
            job.chain.files.insert(name.clone(), earlier);
        }
        job.order.fit_split(&job.split)?;
        job.require_meant(job.earlier.iter().chain(job.chain.files.values()))?;
        job.chain.division = job.division();
        job.chain.is_waiting = !needs_chunks && job.is_left_to_the_replicas();
        Ok(job)
    }

    /// The job that `location` names, for the job `reader`.
    async fn earlier(
        &self,
        reader: &str,
        location: &Location,
        waits: bool,
    ) -> Result<(Earlier, JobStatus), Error> {
        let (id, result) = location.job().expect("it names a job");
        if id == reader {
            return Err(Error::Invalid(format!(
                "job:{id}: a job cannot read its own result: that is a cycle"
            )));
        }
        let mut status = self.status(&id).await.map_err(|error| {
            match (error, id.strip_prefix(STAGE_PREFIX)) {
                (Error::Invalid(_), Some(name)) => Error::Invalid(format!(
                    "{id}: you have no such stage: make it with `gridspan stage --name {name}`"
                )),
                (error, _) => error,
            }
        })?;
        if waits && status.outcome.is_none() {
            status = self.watch(&id, |_| {}).await?;
        }
        if status.is_result_lost && id.starts_with(STAGE_PREFIX) {
            return Err(Error::Invalid(loss_of(&id)));
        }
        if status.spec.work.divisible().is_some_and(|work| work.kernel.collecting.is_some()) {
            let why = "its result is files, which no job reads where they lie: fetch them, and name those";
            return Err(Error::Invalid(format!("job:{id}: {why}")));
        }
        let submission = status.spec.submission;
        let mut earlier =
            Earlier { job: id, result: result.map(Into::into), submission, made: None };
        let made = earlier.look_at(status.job, &status.spec, status.outcome.as_ref());
        earlier.made = made.map_err(Error::Invalid)?;
        Ok((earlier, status))
    }

    pub(crate) async fn list_held(
        &self,
        earlier: &[Earlier],
        split: &Split,
        hashes_chunks: bool,
        needs_midpoints: bool,
    ) -> Result<Inspected, Error> {
        let request = ApiRequest::ListHeld {
            earlier: earlier.into(),
            split: split.clone(),
            hashes_chunks,
            needs_midpoints,
        };
        self.retry_from_start(|| self.gateways.call_in_bulk(&request))
            .await
            .map_err(passing_if_lost)
    }

    /// Writes the saved result of a job that has ended to a file on this machine.
    pub(crate) async fn copy_saved(&self, earlier: &Earlier, path: &Path) -> Result<(), Error> {
        let made = earlier.made.as_ref().expect("it has ended");
        let mut output = OutputFile::create(path)?;
        self.collect(&earlier.job, made.blob, &mut Splitter::of(made.range.clone(), &mut output))
            .await?;
        output.keep()
    }

    /// Brings all that a local job reads of other jobs into `folder`, once those have ended.
    pub(crate) async fn bring_earlier(
        &self,
        job: &mut ValidJob,
        folder: &Path,
    ) -> Result<(), Error> {
        self.spare_earlier_jobs(job).await?;
        *job = self.again_after_repairs(|| self.with_copies(job.clone(), folder)).await?;
        Ok(())
    }

    async fn with_copies(&self, mut job: ValidJob, folder: &Path) -> Result<ValidJob, Error> {
        let mut files = Vec::new();
        let mut inputs = Vec::new();
        let mut lineage = Lineage::new();
        let mut count = 0;
        // Kernels are told the last part of an input's path.
        let mut place = |name: &Path| {
            count += 1;
            let own = folder.join(count.to_string());
            fs::create_dir_all(&own).map_err(Error::in_scratch)?;
            Ok::<_, Error>(Location {
                site: None,
                path: own.join(name.file_name().unwrap_or("file".as_ref())),
            })
        };
        for (name, location) in
            job.files.iter_mut().filter(|(_, location)| location.job().is_some())
        {
            let (earlier, status) = self.earlier("", location, true).await?;
            require_saved(&earlier, &status)?;
            *location = place(name.as_ref())?;
            self.copy_saved(&earlier, &location.path).await?;
            files.push(earlier);
        }
        for input in std::mem::take(&mut job.inputs) {
            if input.job().is_none() {
                job.inputs.push(input);
                continue;
            }
            let (earlier, status) = self.earlier("", &input, true).await?;
            require_new(&earlier, &inputs)?;
            inputs.push(earlier.clone());
            job.fit_split(&status)
                .map_err(|why| Error::Invalid(format!("--input {earlier}: {why}")))?;
            if earlier.keeping().is_none() {
                let copy = place(&input.path)?;
                self.copy_saved(&earlier, &copy.path).await?;
                job.inputs.push(copy);
                continue;
            }
            let listed =
                self.list_held(std::slice::from_ref(&earlier), &job.split, false, false).await?;
            lineage.extend(listed.lineage);
            let outputs = listed.listing.segments().map(|segment| Ok(segment?.input.file));
            let mut outputs = outputs.collect::<Result<Vec<_>, Error>>()?;
            outputs.dedup();
            for file in outputs {
                let copy = place(&file.path)?;
                let sink = fs::File::create(&copy.path).map_err(Error::in_scratch)?;
                self.copy(&ApiRequest::Held(earlier.clone().into(), file), &sink, 0)
                    .await
                    .map_err(passing_if_lost)?;
                job.inputs.push(copy);
            }
        }
        job.order.fit_split(&job.split)?;
        // The copies no longer show which file each gather came from.
        if matches!(job.split, Split::Gathers(..)) && !inputs.is_empty() {
            let selection = Selection::of_held(job.split.clone());
            let wanted = WantedInput { earlier: inputs.clone(), ..WantedInput::whole(selection) };
            let listed = self.list_held(&inputs, &job.split, false, false).await?;
            wanted.admit(&listed.listing, &listed.keys, &[])?;
        }
        job.require_meant(inputs.iter().chain(&files))?;
        Earlier::lineage(inputs.iter().chain(&files), lineage).map_err(Error::Invalid)?;
        Ok(job)
    }
}

impl ValidJob {
    /// Boxes, costs and places are worked out by the client, chunk by chunk, as a series' keys are.
    pub(crate) fn needs_chunks(&self) -> bool {
        !self.crops.is_empty() || self.costs.is_some() || self.order.has_lines()
    }

    fn may_mean(&self, id: &str, found: Option<SubmissionId>) -> bool {
        self.meant.iter().all(|(named, submission)| named != id || *submission == found)
    }

    fn require_meant<'a>(&self, found: impl IntoIterator<Item = &'a Earlier>) -> Result<(), Error> {
        match found.into_iter().find(|earlier| !self.may_mean(&earlier.job, earlier.submission)) {
            Some(later) => Err(Error::Invalid(taken_id(&later.job))),
            None => Ok(()),
        }
    }

    fn division(&self) -> Option<Division> {
        (!self.earlier.is_empty() || self.expected_chunks.is_some()).then(|| Division {
            split: self.split.clone(),
            chosen: self.chosen.clone(),
            expected_chunks: self.expected_chunks,
        })
    }

    /// Whether the leading replica finishes its description. It waits for jobs that have not ended,
    /// cuts out one of several results where they lie, and has lost outputs computed again before
    /// their headers are read.
    fn is_left_to_the_replicas(&self) -> bool {
        let reads_headers = matches!(self.split, Split::Gathers(..) | Split::Traces(_));
        self.earlier
            .iter()
            .any(|earlier| earlier.made.is_none() || earlier.is_intermediate() && reads_headers)
            || self
                .chain
                .files
                .values()
                .any(|earlier| earlier.made.is_none() || earlier.result.is_some())
    }

    /// Takes a stage's split if the user gave none, and refuses one that cannot fit the earlier job.
    fn fit_split(&mut self, earlier: &JobStatus) -> Result<(), String> {
        let work = earlier.spec.work.divisible().expect("it has been looked at");
        let keeping = work.chain.keeping.as_ref();
        if let Some(stage) = keeping.and_then(|keeping| keeping.stage.as_ref()) {
            if !std::mem::replace(&mut self.has_split, true) {
                self.split = stage.split.clone();
            }
            if ![&self.split, &Split::File].contains(&&stage.split) {
                return Err(
                    "it was staged with another --split: leave --split out, or stage it again"
                        .into(),
                );
            }
        }
        let written = match work.output {
            Output::Traces { format, .. }
            | Output::ConcatTraces(format)
            | Output::SortedTraces(format, _) => Some(format),
            _ => keeping.and_then(|keeping| keeping.traces),
        };
        match (&self.split, written) {
            (Split::Gathers(..) | Split::Traces(_), _) if work.output.sections().is_some() => {
                Err("it is an array of cells, and has no traces: use --split bytes:N".into())
            }
            (Split::Gathers(TraceFormat::Su, key), Some(TraceFormat::Segy)) => {
                Err(format!("it is SEG-Y: use --split segy:{key}"))
            }
            (Split::Gathers(TraceFormat::Segy, key), Some(TraceFormat::Su)) => {
                Err(format!("it is SU: use --split su:{key}"))
            }
            _ => Ok(()),
        }
    }
}

/// The gateway makes this refusal a final one, since the same request would be in vain.
fn passing_if_lost(error: Error) -> Error {
    match error {
        Error::Invalid(why) if why.ends_with(COMPUTED_AGAIN) => Error::Unavailable(why),
        other => other,
    }
}

fn require_new(input: &Earlier, before: &[Earlier]) -> Result<(), Error> {
    if before.iter().any(|other| (&other.job, &other.result) == (&input.job, &input.result)) {
        let why = "it is named twice, so it would count twice: name it once";
        return Err(Error::Invalid(format!("--input {input}: {why}")));
    }
    Ok(())
}

fn require_saved(earlier: &Earlier, status: &JobStatus) -> Result<(), Error> {
    Client::require_result(status)
        .map_err(|why| Error::Invalid(format!("--broadcast {earlier}: {why}")))
}
