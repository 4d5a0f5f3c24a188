//! Reads one state of a file that this site exports and a job broadcasts.
//!
//! Every read demands a stamp. If the file is only touched, as by `chmod` or `ln`, all that has been
//! read of it is compared with the file again, and reading goes on under the new stamp.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{Mutex, OnceLock},
};

use bytes::Bytes;
use gridspan_model::{
    FileId,
    job::{ChunkLocation, Divisible, Origin, SiteFile, whole_digest},
};
use gridspan_protocol::{
    cache::Terms,
    call::Read,
    client_api::{ApiError, Inspection},
    recovery::CHANGED_UNSEEN,
    request::Request,
};
use gridspan_scheduler::gateway::SourceFault;
use gridspan_storage::stamp::Change;
use tokio::sync::RwLock;

use super::{Context, client_api::inspect_here, exports, job::GatewayJob, relay};
use crate::reading::{fatal, out_of_reach};

/// One of a job's files, as the leader of the site that exports it reads it.
pub struct ExportedFile {
    id: FileId,
    listed: SiteFile,
    /// With the stamp that reads demand. No read is under way while that is replaced.
    file: RwLock<SiteFile>,
    /// Of each range that has been read, here or by another gateway of the site.
    checksums: Mutex<HashMap<Range<u64>, u32>>,
}

impl ExportedFile {
    pub fn all_of(work: &Divisible) -> HashMap<FileId, Self> {
        let exported = |id| {
            let Origin::Exported(listed) = work.file(id).origin.clone() else { return None };
            let file = listed.clone().into();
            Some((id, Self { id, listed, file, checksums: Mutex::default() }))
        };
        work.file_ids().filter_map(exported).collect()
    }

    /// Also notes the export's `terms`.
    pub async fn read(
        &self,
        context: &Context,
        job: &GatewayJob,
        range: Range<u64>,
        terms: &OnceLock<Terms>,
    ) -> Result<Bytes, SourceFault> {
        loop {
            let file = self.file.read().await;
            let refusal = match read(context, job, &file, range.clone()).await {
                Ok((bytes, found)) => {
                    found.inspect(|found| _ = terms.get_or_init(|| found.clone()));
                    return self.note(range, crc32fast::hash(&bytes)).map(|()| bytes);
                }
                Err(refusal @ SourceFault::Fatal(_)) => refusal,
                Err(fault) => return Err(fault),
            };
            let refused_stamp = file.stamp;
            drop(file);
            let mut file = self.file.write().await;
            if file.stamp == refused_stamp {
                *file = self.if_only_touched(context, job, &file).await?.ok_or(refusal)?;
            }
        }
    }

    /// Fails if an earlier reading of the range found other bytes.
    pub fn note(&self, range: Range<u64>, checksum: u32) -> Result<(), SourceFault> {
        let first = *self.checksums.lock().unwrap().entry(range).or_insert(checksum);
        (first == checksum).then_some(()).ok_or_else(|| fatal(&self.listed, CHANGED_UNSEEN))
    }

    /// The file with its new stamp, if it has one and its bytes are the same.
    async fn if_only_touched(
        &self,
        context: &Context,
        job: &GatewayJob,
        file: &SiteFile,
    ) -> Result<Option<SiteFile>, SourceFault> {
        let inspected = match inspect_here(context, Inspection::hashing(file)).await {
            Ok(inspected) => inspected,
            Err(ApiError::Unavailable(why)) => return Err(out_of_reach(file, why)),
            Err(ApiError::Invalid(_) | ApiError::Forbidden(_)) => return Ok(None),
        };
        let now = inspected.listing.segments().flatten().next().map(|segment| segment.input.file);
        let Some(now) = now.filter(|now| Change::between(file.stamp, now.stamp) == Change::Touched)
        else {
            return Ok(None);
        };
        let ranges = Vec::from_iter(self.checksums.lock().unwrap().keys().cloned());
        for range in ranges {
            // It may have been touched once more, so this is tried again from the start.
            let again = read(context, job, &now, range.clone()).await;
            let (bytes, _) = again.map_err(|_| out_of_reach(file, "it keeps being touched"))?;
            self.note(range, crc32fast::hash(&bytes))?;
        }
        // An earlier leader may have read the file too. The job fails if the log has another digest.
        let touched = Request::FileTouched(job.id, self.id, whole_digest(&inspected.digests));
        Ok(relay::record(context, touched).await.then_some(now))
    }
}

async fn read(
    context: &Context,
    job: &GatewayJob,
    file: &SiteFile,
    range: Range<u64>,
) -> Result<(Bytes, Option<Terms>), SourceFault> {
    let chunk = ChunkLocation { file: file.clone(), header_bytes: 0, range };
    exports::read(context, &Read { chunk, access: job.manifest.access.clone() }).await
}
