//! The chunks that a site's leader has its gateways bring in, each once for all the jobs that want it.
//!
//! A job uses another's import only if that began after the job was opened. The bytes are then as
//! fresh as those of a read of its own, and the exporting site is asked only whether the job may have
//! them. An older import reaches the job through the cache, which confirms its digest.
//! See `journal/one-import-for-all-jobs.md`.

use std::{
    collections::BTreeMap,
    io,
    pin::pin,
    sync::{Arc, Mutex, OnceLock, Weak},
    time::Instant,
};

use gridspan_catalog::tuning::RETRY_DELAY;
use gridspan_inputs::reading::{ask_digest, out_of_reach};
use gridspan_io::transfer::{INTER_SITE_STALL, within};
use gridspan_model::{Chunk, Peer, Priority, Route, export::OnTouch};
use gridspan_protocol::{
    cache::{Host, Key, Version},
    call::{Arrival, Call, Hold, HoldId, Read},
};
use gridspan_site::gateway::SourceFault;
use gridspan_transport::{Stream, wire};
use tokio::{sync::watch, time::sleep};
use tokio_util::task::AbortOnDropHandle;

use super::{Context, holds, job::GatewayJob};

/// The imports that are under way, that some job still needs, or that are being cached.
#[derive(Default)]
pub struct Imports(Mutex<BTreeMap<Identity, (HoldId, Weak<Import>)>>);

/// Reads that agree in this get the same bytes over the same routes, or the same news of a change.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Identity {
    key: Key,
    file_bytes: u64,
    stamp: u64,
    reads_if_touched: bool,
    may_relay: bool,
}

/// One chunk on its way to a gateway, and then there. It stays for as long as this does.
pub struct Import {
    pub id: HoldId,
    pub holder: Peer,
    from: Peer,
    began: Instant,
    /// The highest that any job has asked for.
    priority: watch::Sender<Priority>,
    progress: watch::Sender<Progress>,
    /// What keeps it in the holder's store: a handle here, or a stream that stays open to another.
    pin: OnceLock<Box<dyn Send + Sync>>,
    listed: (Arc<Imports>, Identity),
    _task: AbortOnDropHandle<()>,
}

#[derive(Clone, Default)]
struct Progress {
    arrival: Option<Result<Arrival, SourceFault>>,
    /// It has been written to the cache, or never will be.
    is_settled: bool,
    cached_at: Option<Host>,
}

/// What a job needs to begin an import.
pub struct Order {
    pub job: Arc<GatewayJob>,
    pub chunk: Chunk,
    /// Its placement is still to be chosen.
    pub hold: Hold,
    pub holder: Peer,
    /// To the source if this gateway is the holder, and otherwise to the holder.
    pub stream: io::Result<Stream>,
    pub preferred_cache: Host,
}

impl Identity {
    fn of(read: &Read) -> Self {
        Self {
            key: Key::of(read),
            file_bytes: read.file.bytes,
            stamp: read.file.stamp,
            reads_if_touched: read.access.on_touch == OnTouch::Read,
            may_relay: read.access.may_relay,
        }
    }
}

impl Imports {
    /// The latest import of the chunk.
    pub fn find(&self, read: &Read) -> Option<Arc<Import>> {
        self.0.lock().unwrap().get(&Identity::of(read))?.1.upgrade()
    }

    /// Begins an import, unless the chunk's latest is one for which `is_usable` holds.
    pub fn begin(
        self: &Arc<Self>,
        context: &Arc<Context>,
        read: &Read,
        is_usable: impl Fn(HoldId) -> bool,
        order: impl FnOnce() -> Order,
    ) -> Option<Arc<Import>> {
        let identity = Identity::of(read);
        let mut all = self.0.lock().unwrap();
        if all
            .get(&identity)
            .is_some_and(|(id, import)| import.strong_count() > 0 && is_usable(*id))
        {
            return None;
        }
        let order = order();
        let (priority, raises) = watch::channel(order.hold.priority);
        let (born, birth) = tokio::sync::oneshot::channel();
        let context = context.clone();
        let import = Arc::new(Import {
            id: order.hold.id,
            holder: order.holder,
            from: order.hold.from,
            began: Instant::now(),
            priority,
            progress: watch::Sender::default(),
            pin: OnceLock::new(),
            listed: (self.clone(), identity),
            _task: AbortOnDropHandle::new(tokio::spawn(async move {
                if let Ok(import) = birth.await {
                    carry_out(context, import, order, raises).await;
                }
            })),
        });
        // It fails only as the gateway stops.
        let _ = born.send(Arc::downgrade(&import));
        all.insert(identity, (import.id, Arc::downgrade(&import)));
        Some(import)
    }
}

impl Drop for Import {
    fn drop(&mut self) {
        let (imports, identity) = &self.listed;
        let mut all = imports.0.lock().unwrap();
        if all.get(identity).is_some_and(|(_, latest)| latest.strong_count() == 0) {
            all.remove(identity);
        }
    }
}

impl Import {
    /// Waits for the chunk, for the job that began the import.
    pub async fn arrival(
        &self,
        raises: &mut watch::Receiver<Priority>,
    ) -> Result<Arrival, SourceFault> {
        let progress = self.wait_for(raises, |progress| progress.arrival.is_some()).await;
        progress.arrival.expect("it was awaited")
    }

    /// The same for any other job. `None` if that must look elsewhere: the first job's faults are not
    /// its own.
    pub async fn share(
        &self,
        context: &Context,
        job: &GatewayJob,
        (chunk, read): (Chunk, &Read),
        from: Peer,
        raises: &mut watch::Receiver<Priority>,
    ) -> Result<Option<Arrival>, SourceFault> {
        let is_fresh = self.began > job.opened;
        let is_over = |progress: &Progress| match is_fresh {
            true => progress.arrival.is_some(),
            false => progress.is_settled,
        };
        let waiting = async {
            tokio::select! {
                biased;
                () = self.until_cut_off(context) => Ok(Progress::default()),
                progress = self.wait_for(raises, is_over) => Ok(progress),
            }
        };
        let permission = async {
            if is_fresh {
                let stream = context.fabric.open(from, Priority::Interactive, Route::Any);
                ask_digest(stream, read.with_range(0..0), Version::UNKNOWN).await?;
            }
            Ok::<_, SourceFault>(())
        };
        let (progress, ()) = tokio::try_join!(waiting, permission)?;
        progress.cached_at.inspect(|&host| job.cache.note_at(chunk, host));
        Ok(progress.arrival.and_then(Result::ok).filter(|_| is_fresh))
    }

    /// Meanwhile it follows the priority at which one job wants the chunk.
    async fn wait_for(
        &self,
        raises: &mut watch::Receiver<Priority>,
        is_over: impl Fn(&Progress) -> bool,
    ) -> Progress {
        let mut progress = self.progress.subscribe();
        loop {
            let wanted = *raises.borrow_and_update();
            self.priority.send_if_modified(|present| {
                wanted < std::mem::replace(present, wanted.min(*present))
            });
            tokio::select! {
                Ok(progress) = progress.wait_for(&is_over) => return progress.clone(),
                Ok(()) = raises.changed() => {}
            }
        }
    }

    /// The leader's state machine watches the ends of a fetch only for the job that chose them.
    async fn until_cut_off(&self, context: &Context) {
        while [self.holder, self.from].iter().all(|&end| is_in_service(context, end)) {
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Whether a gateway can be counted on.
pub fn is_in_service(context: &Context, gateway: Peer) -> bool {
    gateway == context.fabric.peer() || context.fabric.network().is_in_service(gateway)
}

/// It is stopped if no job wants the chunk before that has arrived. After that it keeps the import
/// alive until the cache has the chunk, so that a later job finds it in one place or the other.
async fn carry_out(
    context: Arc<Context>,
    import: Weak<Import>,
    order: Order,
    raises: watch::Receiver<Priority>,
) {
    let Order { job, chunk, mut hold, holder, stream, preferred_cache } = order;
    let room = job.cache.reserve(chunk, &hold.read, preferred_cache);
    hold.placement = room.as_ref().map(|room| room.placement.clone());
    let id = hold.id;
    let announce = |arrival| {
        let import = import.upgrade()?;
        import.progress.send_modify(|progress| progress.arrival = Some(arrival));
        Some(import)
    };
    let outcome: Result<(_, Box<dyn Send + Sync>, _), _> = async {
        if holder == context.fabric.peer() {
            let (blob, arrival, caching) = holds::receive(&context, stream, hold, raises).await?;
            let pin = context.holds.keep(id, blob);
            Ok((announce(Ok(arrival)), Box::new(pin) as _, caching.await))
        } else {
            let (mut stream, arrival) = delegate(stream, hold, raises).await?;
            let import = announce(Ok(arrival));
            let is_cached = arrival.is_cached
                && within(INTER_SITE_STALL, wire::read(&mut stream)).await.unwrap_or(false);
            Ok((import, Box::new(stream) as _, is_cached))
        }
    }
    .await;
    let (import, is_cached) = match outcome {
        Ok((import, pin, is_cached)) => {
            (import.inspect(|import| _ = import.pin.set(pin)), is_cached)
        }
        Err(fault) => (announce(Err(fault)), false),
    };
    let cached_at = room.filter(|_| is_cached).map(|room| {
        let host = room.placement.host;
        room.fulfil(&context);
        host
    });
    if let Some(import) = import {
        import.progress.send_modify(|progress| {
            progress.is_settled = true;
            progress.cached_at = cached_at;
        });
    }
}

/// Waits without a limit, since the leader gives up on a gateway that is out of reach.
async fn delegate(
    stream: io::Result<Stream>,
    hold: Hold,
    mut raises: watch::Receiver<Priority>,
) -> Result<(Stream, Arrival), SourceFault> {
    let file = hold.read.file.clone();
    let exchange = async {
        let mut stream = stream?;
        wire::write(&mut stream, &Call::Hold(hold)).await?;
        let outcome = {
            let (mut from_gateway, mut to_gateway) = tokio::io::split(&mut stream);
            let mut answer = pin!(wire::read::<Result<Arrival, SourceFault>>(&mut from_gateway));
            loop {
                tokio::select! {
                    outcome = &mut answer => break outcome?,
                    Ok(()) = raises.changed() => {
                        let priority = *raises.borrow();
                        wire::write(&mut to_gateway, &priority).await?;
                    }
                }
            }
        };
        io::Result::Ok(outcome.map(|arrival| (stream, arrival)))
    };
    exchange.await.map_err(|error| out_of_reach(&file, error))?
}
