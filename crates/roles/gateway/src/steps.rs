//! A lease's unsaved steps. The user's gateway passes each part on to a site's leader, which sends
//! its partials back on the same stream. The step ends there when that stream does.

use std::{
    collections::{HashMap, hash_map::Entry},
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
};

use gridspan_blob::{Blob, Medium};
use gridspan_catalog::validate;
use gridspan_io::transfer::{INTER_SITE_STALL, STEP_BYTES, within};
use gridspan_model::{
    ChunkSet, FileId, JobId, PartialId, Peer, Route, Site,
    blocks::Blocks,
    job::{Divisible, Origin, Work},
    software::FILE_NAME,
};
use gridspan_protocol::{
    call::Call,
    carried::Carried,
    client_api::ApiError,
    lease::{Compared, MOST_STEP_BYTES, News, Part},
    message::priority_of_partial,
    reads::{Reads, Report, Ruling, Verdict},
};
use gridspan_transport::{Stream, heartbeat, wire};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    sync::mpsc,
};

use super::{Context, client_api::ownership, notification::Notification, upload};

/// The steps that are open at this gateway.
#[derive(Default)]
pub struct Steps(Mutex<HashMap<JobId, Arc<Step>>>);

/// One step at a site's leader.
pub struct Step {
    pub carried: HashMap<FileId, Arc<Blob>>,
    /// The submitter's site.
    home: Site,
    /// Stands in for the log's register.
    reads: Mutex<Reads>,
    outputs: mpsc::UnboundedSender<Output>,
}

/// A partial and the node that has it, or why no more will come.
type Output = Result<(PartialId, SocketAddr), String>;

impl Steps {
    pub fn get(&self, job: JobId) -> Option<Arc<Step>> {
        self.0.lock().unwrap().get(&job).cloned()
    }

    pub fn tell(&self, job: JobId, output: Output) {
        self.get(job).map(|step| step.outputs.send(output));
    }

    /// Any conflict ends the step. The log settles it, once the step has become a job.
    pub fn admit(&self, job: JobId, site: Site, report: Report) -> Option<Verdict> {
        let step = self.get(job)?;
        let mut reads = step.reads.lock().unwrap();
        if !matches!(reads.rule_on(step.home, site, &report), Ruling::Known | Ruling::Add) {
            self.tell(job, Err("its kernels have read different versions of a file".into()));
            return Some(Verdict::Void);
        }
        reads.add(site, report);
        Some(Verdict::Admitted)
    }
}

/// The side of the user's gateway.
pub async fn forward(
    context: &Context,
    user: Peer,
    (site, mut part): (Site, Part),
    client: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<()> {
    let spec = Arc::make_mut(&mut part.spec);
    spec.owner = user;
    spec.parent = None;
    let work = checked(&part)?;
    let mut uploaded = Divisible::clone(work);
    let mut ids = work.file_ids();
    uploaded.files.retain(|_| ids.next().is_some_and(|id| !part.carried.contains(&id)));
    let carried_bytes = work.file_bytes() - uploaded.file_bytes();
    let uploaded = Work::Divisible(uploaded.into());
    let none = Carried::default();
    let checking = ownership::refusal(context, user, &uploaded, &none);
    if heartbeat::during(client, checking).await?.is_some() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    let leader = context.leader_of(site).ok_or(io::ErrorKind::NotFound)?;
    let bytes = work.output.sections().map_or(u64::MAX, |cells| cells.bytes()).max(carried_bytes);
    let route = match bytes {
        u64::MAX => Route::Any,
        _ => gridspan_catalog::ways::route_for(
            &context.fabric.network(),
            context.fabric.peer().site,
            site,
            bytes,
        ),
    };
    let mut stream = context.fabric.open(leader, priority_of_partial(bytes), route)?;
    within(INTER_SITE_STALL, wire::write(&mut stream, &Call::Step(part))).await?;
    let step = STEP_BYTES as usize;
    tokio::io::copy_bidirectional_with_sizes(client, &mut stream, step, step).await.map(drop)
}

/// Hosts know software by its digest, which nobody checks for a carried file.
fn checked(part: &Part) -> io::Result<&Arc<Divisible>> {
    validate(&part.spec, part.spec.owner).map_err(io::Error::other)?;
    let work = part.spec.work.divisible().ok_or(io::ErrorKind::InvalidInput)?;
    let bytes_of = |id: &FileId| {
        let file = work.files.get(id.0).filter(|file| file.name != FILE_NAME)?;
        matches!(file.origin, Origin::Uploaded(_)).then(|| u128::from(file.origin.bytes()))
    };
    let bytes: Option<u128> = part.carried.iter().map(bytes_of).sum();
    let fits = bytes.is_some_and(|bytes| bytes <= MOST_STEP_BYTES.into())
        && part.carried.len() <= work.files.len()
        && gridspan_protocol::lease::can_be_step(work);
    fits.then_some(work).ok_or(io::ErrorKind::InvalidInput.into())
}

/// The leader's side.
pub async fn serve(context: &Context, part: Part, mut stream: Stream) -> io::Result<()> {
    let job = part.job();
    let work = checked(&part)?;
    let (mut from_client, mut to_client) = tokio::io::split(&mut stream);
    let receiving = receive_files(context, work, &part.carried, &mut from_client);
    let carried = heartbeat::during(&mut to_client, receiving).await??;
    let mut reads = Reads::default();
    reads.begin(&part.spec.programs);
    let (sender, mut outputs) = mpsc::unbounded_channel();
    let home = part.spec.owner.site;
    let step = Arc::new(Step { carried, home, reads: reads.into(), outputs: sender });
    match context.steps.0.lock().unwrap().entry(job) {
        Entry::Vacant(place) => _ = place.insert(step.clone()),
        Entry::Occupied(_) => return Err(io::ErrorKind::AlreadyExists.into()),
    }
    let _ = context.notifications.send(Notification::Step(part.clone())).await;
    let sending = async {
        let sent = send_partials(context, (&part, work), &mut outputs, &mut to_client).await?;
        let is_done = sent.is_ok();
        let last = sent.map(|()| News::Done(Compared::of(&step.reads.lock().unwrap())));
        wire::write(&mut to_client, &Some(last.map_err(ApiError::Unavailable))).await?;
        // Other sites may still need this one's files. The client hangs up when all are done.
        while is_done
            && matches!(heartbeat::during(&mut to_client, outputs.recv()).await?, Some(Ok(_)))
        {
        }
        to_client.shutdown().await
    };
    let outcome = tokio::select! {
        outcome = sending => outcome,
        _ = from_client.read_u8() => Ok(()),
    };
    let _ = context.notifications.send(Notification::StepEnded(job)).await;
    context.steps.0.lock().unwrap().remove(&job);
    outcome
}

async fn receive_files(
    context: &Context,
    work: &Divisible,
    carried: &[FileId],
    client: &mut (impl AsyncRead + Unpin),
) -> io::Result<HashMap<FileId, Arc<Blob>>> {
    let mut files = HashMap::new();
    for &file in carried {
        let blocks = Blocks::of(work.file(file).origin.bytes());
        let blob = context.store.create(blocks, Medium::Any).await?;
        for block in blocks.all() {
            let range = blocks.range(block);
            let mut bytes = vec![0; (range.end - range.start) as usize];
            within(INTER_SITE_STALL, client.read_exact(&mut bytes)).await?;
            blob.write(block, bytes.into()).await?;
        }
        files.insert(file, blob);
    }
    Ok(files)
}

/// Sends the whole share, or finds why it cannot.
async fn send_partials(
    context: &Context,
    (part, work): (&Part, &Divisible),
    outputs: &mut mpsc::UnboundedReceiver<Output>,
    client: &mut (impl AsyncWrite + Unpin),
) -> io::Result<Result<(), String>> {
    let mut unsent: ChunkSet = part.share.within(0..work.chunks()).collect();
    while !unsent.is_empty() {
        let output = heartbeat::during(client, outputs.recv()).await?;
        let (partial, node) = match output.expect("the step holds the sender") {
            Ok(output) => output,
            Err(why) => return Ok(Err(why)),
        };
        // A node that is lost has its chunks computed again, even if they have been sent.
        let span = work.tree().span(partial);
        if !unsent.touches(&span) {
            continue;
        } else if !unsent.covers(&span) {
            return Ok(Err("a node has been lost".into()));
        }
        let opening = upload::open_partial(context, node, part.job(), partial);
        let (node, bytes, _) = heartbeat::during(client, opening).await??;
        wire::write(client, &Some(Ok::<_, ApiError>(News::Partial(partial, bytes)))).await?;
        // If this stalls, the client hangs up.
        let mut node = BufReader::with_capacity(STEP_BYTES.min(bytes) as usize, node.take(bytes));
        if tokio::io::copy_buf(&mut node, client).await? != bytes {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        unsent.remove(span);
    }
    Ok(Ok(()))
}
