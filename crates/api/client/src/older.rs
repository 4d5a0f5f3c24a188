//! Recognises a job that an earlier release has done. Its files' stamps were made in another way, so
//! the scheduler takes them for changed, and only their bytes can tell.

use gridspan_model::{
    InputDigest,
    job::{Divisible, Listing, Origin},
    status::Outcome,
};

use crate::{
    Client, Error, ValidJob,
    resume::{can_be_hashed, require_same_paths},
};

/// What is known of the job that has an id already.
pub(crate) enum Older {
    /// This release has submitted it, or there is none.
    No,
    /// It has read the same input. This is the new job with that job's stamps.
    Restamped(Box<Divisible>),
    Unconfirmed,
}

impl Client {
    /// The bytes of the job's exported files are left to be compared once it is attached to.
    pub(crate) async fn older_job(&self, job: &ValidJob, now: &Divisible) -> Result<Older, Error> {
        let status = self.find(&job.id).await?.filter(|it| it.spec.submission.is_none());
        let Some((status, earlier)) =
            status.as_ref().and_then(|it| Some((it, it.spec.work.divisible()?)))
        else {
            return Ok(Older::No);
        };
        let mut now = now.clone();
        let is_asked_alike = now.survey.manifest.selection == earlier.survey.manifest.selection
            && now.survey.subset == earlier.survey.subset
            && now.survey.chunks() == earlier.survey.chunks();
        if !is_asked_alike {
            return Ok(Older::No);
        }
        if !matches!(status.outcome, Some(Outcome::Saved(_))) {
            return Ok(Older::Unconfirmed);
        }
        if job.tasks.is_none() {
            let wanted = job.wanted_input(self.site);
            let listed = self.list(&wanted, can_be_hashed(earlier)).await??;
            let inputs = status.job_record.progress.inputs;
            let manifest = self.manifest(&job.id, earlier).await;
            let (Some(inputs), Ok((was, _)), true) =
                (inputs, manifest, listed.digests.len() as u64 == earlier.chunks())
            else {
                return Ok(Older::Unconfirmed);
            };
            let chosen = wanted.chosen.as_ref().map(|it| listed.listing.only(it)).transpose()?;
            let listing: &Listing = chosen.as_ref().map_or(&listed.listing, |it| &it.0);
            if InputDigest::of_all(&listed.digests) != inputs
                || require_same_paths(&job.id, &was, listing).is_err()
            {
                return Ok(Older::No);
            }
            now.survey = earlier.survey.clone();
        }
        for ((id, was), file) in earlier.file_ids().zip(&earlier.files).zip(&mut now.files) {
            if let (Origin::Exported(was), Origin::Exported(file)) = (&was.origin, &mut file.origin)
            {
                if !status.file_digests.iter().any(|it| it.0 == id) {
                    return Ok(Older::Unconfirmed);
                }
                file.stamp = was.stamp;
            }
        }
        Ok(Older::Restamped(Box::new(now)))
    }
}
