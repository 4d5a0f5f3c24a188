//! The broadcast's first tier: each of a job's files spreads among the site leaders, piece by
//! piece. The leaders decide who sends what, and the pieces themselves are striped over all their
//! gateways.

mod cached;
pub mod handle;
mod outbound;
mod partners;
mod source;
mod stripe;
mod swarm;

use std::{io, sync::Arc, time::Duration};

use gridspan_model::{
    FileId, JobId, Site,
    job::{Divisible, Origin},
};
use gridspan_scheduler::gateway::SourceFault;
use gridspan_transport::Stream;
use tempfile::NamedTempFile;
use tokio::{sync::mpsc, task::JoinSet, time::sleep};

pub use self::{
    cached::{digest_here, run},
    stripe::{Stripes, carry},
};
use self::{
    handle::{BroadcastHandle, SwarmEvent},
    swarm::Swarm,
};
use super::{Context, job::GatewayJob, notification::Notification};
use crate::{arriving::IncomingFile, get::PATIENCE};

/// The pause before a file is read again, or a full disk is tried again.
const RETRY: Duration = Duration::from_secs(1);

/// The swarm never waits, so this only evens out bursts.
const QUEUED_EVENTS: usize = 1024;

/// The site that starts the file's broadcast. Any site can read an uploaded file from the replicas,
/// so it is the survey's first, which the job needs anyway.
pub fn origin(work: &Divisible, file: FileId) -> Site {
    match &work.file(file).origin {
        Origin::Exported(exported) => exported.site,
        Origin::Uploaded(_) => work.survey.stretches[0].site,
    }
}

/// Takes part in the broadcast, with the copy that came from the cache if there is one.
async fn join(
    context: &Arc<Context>,
    job: &Arc<GatewayJob>,
    file_id: FileId,
    mut restored: Option<Arc<IncomingFile>>,
) -> SourceFault {
    loop {
        let fault = match restored.take().map_or_else(|| empty_copy(context, job, file_id), Ok) {
            Ok(file) => spread(context, job, file_id, file).await,
            Err(error) => no_room(context, job, file_id, error),
        };
        match fault {
            SourceFault::OutOfReach(_) => report_fault(context, job, fault),
            fatal => return fatal,
        }
        sleep(RETRY).await;
    }
}

fn empty_copy(
    context: &Context,
    job: &GatewayJob,
    file_id: FileId,
) -> io::Result<Arc<IncomingFile>> {
    let name = NamedTempFile::new_in(&context.data)?;
    IncomingFile::create(name.path(), job.work.file(file_id).origin.bytes()).map(Arc::new)
}

/// Lasts for as long as the copy is sound.
async fn spread(
    context: &Arc<Context>,
    job: &Arc<GatewayJob>,
    file_id: FileId,
    file: Arc<IncomingFile>,
) -> SourceFault {
    let (me, named) = (context.fabric.peer(), job.work.file(file_id));
    let (sender, events) = mpsc::channel(QUEUED_EVENTS);
    let handle = BroadcastHandle {
        reader: file.reader(),
        here: me,
        file: Arc::downgrade(&file),
        events: sender.clone(),
    };
    let (swarm, mut filling) = (Swarm::new(context, job, file_id, &handle), JoinSet::new());
    job.files.send_modify(|files| drop(files.insert(file_id, handle)));
    if !file.is_whole() {
        let (context, job, file) = (context.clone(), job.clone(), file.clone());
        filling.spawn(async move {
            match origin(&job.work, file_id) == me.site {
                true => source::fill(&context, &job, file_id, &file).await,
                false => source::stand_in(&context, &job, file_id, &file, sender).await,
            }
        });
    }
    tokio::select! {
        Some(Ok(Err(fault))) = filling.join_next() => fault,
        () = file.damaged() => {
            tracing::error!(job = %job.id, file = named.name, "a file is damaged on the disk");
            job.files.send_modify(|files| drop(files.remove(&file_id)));
            SourceFault::OutOfReach(format!("{me} has a damaged copy of `{}`", named.name))
        }
        never = swarm.run(events) => never,
    }
}

fn report_fault(context: &Context, job: &GatewayJob, fault: SourceFault) {
    // A full queue may drop this, since a fault is reported for as long as it lasts.
    let _ = context.notifications.try_send(Notification::BroadcastFailed(job.id, fault));
}

fn no_room(context: &Context, job: &GatewayJob, file_id: FileId, error: io::Error) -> SourceFault {
    let (me, name) = (context.fabric.peer(), &job.work.file(file_id).name);
    SourceFault::OutOfReach(format!("{me} has no room for `{name}`: {error}"))
}

/// Takes another site's pieces, as the leader or as the carrier of a stripe.
pub async fn take(
    context: &Context,
    (job, file): (JobId, FileId),
    from: Site,
    mut stream: Stream,
) -> io::Result<()> {
    tokio::select! {
        biased;
        handle = BroadcastHandle::find(context, job, file) => {
            handle?.receive((from, context.fabric.peer()), &mut stream, usize::MAX, PATIENCE).await
        }
        handle = context.stripes.find(job, file) => handle.take(from, stream).await,
    }
}
