//! Serves this site's exported files to any gateway: from here, or through a machine that sees
//! them.

use std::{
    collections::HashMap,
    io,
    sync::Mutex,
    time::{Duration, Instant},
};

use futures::{
    StreamExt,
    future::{join_all, ready},
    stream,
};
use gridspan_daemon::get::{self, Answer, Refusal};
use gridspan_inputs::reading::{self, Hashed, OpenRange, fatal, out_of_reach};
use gridspan_io::transfer::{INTRA_SITE_STALL, within};
use gridspan_model::{Peer, Priority, Rate, Role, Site};
use gridspan_protocol::{
    cache::Version,
    call::{Call, Machine, Read},
    exports::ListedReaders,
    get::Get,
    recovery::TOUCHED,
};
use gridspan_site::gateway::SourceFault;
use gridspan_transport::{Stream, wire};
use tokio::time::{sleep, timeout};

use super::{Context, objects::copy_holder, readers::Reader};

/// A site of a thousand hosts is searched in a second or so.
const CONCURRENT_QUESTIONS: usize = 64;

/// Once one machine has been found to see a file, others have this long to say that they do too.
const GATHERING_TIME: Duration = Duration::from_millis(100);

/// The same for a file that is read only once. A question that is abandoned loses its connection.
const SETTLING_TIME: Duration = Duration::from_millis(10);

/// A frozen gateway delays a listing by no more than this.
const TELLING_TIME: Duration = Duration::from_millis(500);

/// A site's links count as full once the reads under way will take them this long.
const LONG_BACKLOG: Duration = Duration::from_millis(500);

/// When each site's links will have carried the reads that have begun here, at their full rate.
#[derive(Default)]
pub struct Backlogs(Mutex<HashMap<Site, Instant>>);

impl Backlogs {
    /// Returns how long the read waits. Only the recent past counts, as rates change.
    fn add(&self, now: Instant, to: Site, sending: Duration) -> Duration {
        let mut all = self.0.lock().unwrap();
        let wait = all.get(&to).map_or(Duration::ZERO, |free_at| *free_at - now);
        all.insert(to, now + (wait + sending).min(LONG_BACKLOG * 2));
        wait
    }
}

/// Answers a [`Get`] for an exported file.
pub async fn serve(
    context: &Context,
    caller: Peer,
    request: Read,
    mut is_packed: bool,
    stream: &mut Stream,
) -> io::Result<()> {
    if request.access.held.is_some() {
        let _permit = context.read_limiter.wait(caller, stream.priority()).await;
        return Box::pin(super::held::serve(context, request, stream)).await;
    }
    if is_searching(context, caller) {
        return reading::serve_here(&context.home, &request, is_packed, stream).await;
    }
    let _permit = context.read_limiter.wait(caller, stream.priority()).await;
    is_packed |= will_queue(context, caller.site, request.bytes());
    if let Some(holder) = copy_holder(context, &request.file).await
        && holder != context.fabric.peer()
        && let Ok(answer) =
            ask(context, Machine::Gateway(holder), Get { is_packed, ..request.clone().into() })
                .await
    {
        return answer.relay(stream).await;
    }
    let here = match OpenRange::open(&context.home, &request).await {
        Ok(opened) => {
            context.readers.remember_here(&request.file);
            return opened.serve(is_packed, stream).await;
        }
        Err(refusal) => refusal,
    };
    let get = Get { is_packed, ..request.clone().into() };
    match elsewhere(context, &request, here, |machine| ask(context, machine, get.clone())).await {
        Ok((_, answer)) => answer.relay(stream).await,
        Err(refusal) => get::refuse(stream, refusal).await,
    }
}

/// Answers [`Call::Hash`].
pub async fn hash(context: &Context, caller: Peer, request: Read, cached: Version) -> Hashed {
    let here = match OpenRange::hash(&context.home, &request, cached).await {
        Err(refusal) if !is_searching(context, caller) => refusal,
        Err(refusal) => return Err(refusal),
        Ok(hashed) => {
            context.readers.remember_here(&request.file);
            return Ok(hashed);
        }
    };
    let (request, call) = (&request, &Call::Hash(request.clone(), cached));
    let ask = |machine| async move {
        let _unanswered = context.readers.begin_read(machine);
        let _turn = context.readers.turn_to_hash(machine).await;
        let asking = context.connections.ask_patiently::<Hashed>(machine, call);
        asking.await.map_err(|error| out_of_reach(&request.file, error))?
    };
    elsewhere(context, request, here, ask).await.map(|(_, hashed)| hashed)
}

/// Another gateway of this site asks the nodes itself, if this one does not see the file.
fn is_searching(context: &Context, caller: Peer) -> bool {
    let me = context.fabric.peer();
    (caller.site, caller.role) == (me.site, Role::Gateway) && caller != me
}

/// Whether a read's bytes will wait for the links. Their measured use lags by half a second, in
/// which dozens of reads may begin, so those that have just begun count too.
fn will_queue(context: &Context, to: Site, bytes: u64) -> bool {
    let (here, network) = (context.fabric.peer().site, context.fabric.network());
    let rate = network.inbound(to).bytes_per_second.min(network.outbound(here).bytes_per_second);
    if to == here || rate <= 0.0 {
        return false;
    }
    let wait =
        context.backlogs.add(Instant::now(), to, Rate { bytes_per_second: rate }.time_for(bytes));
    wait >= LONG_BACKLOG || network.is_congested(here, to)
}

/// As [`find_reader`], without opening a file again that this gateway has read before. If it has
/// changed since, the node that is sent for it finds that out.
pub async fn reader_for_node(
    context: &Context,
    request: &Read,
) -> Result<Option<Machine>, SourceFault> {
    if let Some(holder) = copy_holder(context, &request.file).await {
        return Ok(Some(Machine::Gateway(holder)));
    }
    match context.readers.is_read_here(&request.file) {
        true => Ok(None),
        false => find_reader(context, request).await,
    }
}

/// Which of the site's other machines can read the file, unless this one can.
pub async fn find_reader(
    context: &Context,
    request: &Read,
) -> Result<Option<Machine>, SourceFault> {
    let nothing = request.with_range(0..0);
    let Err(here) = OpenRange::open(&context.home, &nothing).await else {
        context.readers.remember_here(&request.file);
        return Ok(None);
    };
    let get = Get::from(nothing);
    let found = elsewhere(context, request, here, |machine| ask(context, machine, get.clone()));
    found.await.map(|(machine, _)| Some(machine)).map_err(|refusal| refusal.into_fault(&get.name))
}

/// Hosts may have different files at one path, so this gateway's refusal is not final.
async fn elsewhere<T, F: Future<Output = Result<T, Refusal>>>(
    context: &Context,
    request: &Read,
    here: Refusal,
    ask: impl Fn(Machine) -> F,
) -> Result<(Machine, T), Refusal> {
    let mut known = context.readers.next_reader(&request.file);
    let mut refusal = here;
    while let Some(Reader::Other(machine)) = known {
        match ask(machine).await {
            Ok(answer) => return Ok((machine, answer)),
            Err(theirs) => refusal = theirs,
        }
        let Some(other) = context.readers.replace_failed(&request.file, machine) else { break };
        known = Some(Reader::Other(other));
    }
    match (search(context, request, known).await, refusal) {
        (Some(machine), _) => Ok((machine, ask(machine).await?)),
        (None, Refusal::Missing) if known.is_some() => {
            Err(fatal(&request.file, "it has been removed since the job was submitted").into())
        }
        (None, refusal) => Err(refusal),
    }
}

/// Prefers a machine that sees this version of the file to one that sees another.
async fn search(context: &Context, request: &Read, failed: Option<Reader>) -> Option<Machine> {
    let _alone = context.readers.turn_to_search(&request.file).await;
    if let known @ Some(Reader::Other(machine)) = context.readers.next_reader(&request.file)
        && known != failed
    {
        return Some(machine);
    }
    tracing::debug!(path = ?request.file.path, "searching the site for a file");
    let question = |machine| async move {
        let nothing = request.with_range(0..0);
        (machine, ask(context, machine, nothing.into()).await)
    };
    let partners = context.partners().into_iter().map(Machine::Gateway);
    let machines = partners.chain(context.hosts.delegates().into_iter().map(Machine::Node));
    let answers = stream::iter(machines).map(question);
    let (mut answers, mut refuser) = (answers.buffer_unordered(CONCURRENT_QUESTIONS), None);
    while let Some((machine, answer)) = answers.next().await {
        match answer {
            Ok(_) => {
                let is_read_again = request.file.bytes > request.bytes();
                let time = if is_read_again { GATHERING_TIME } else { SETTLING_TIME };
                let others = answers.take(CONCURRENT_QUESTIONS).take_until(sleep(time));
                let others = others.filter_map(|(other, answer)| ready(answer.ok().map(|_| other)));
                let readers = stream::iter([machine]).chain(others).collect().await;
                context.readers.remember_others(&request.file, readers);
                return Some(machine);
            }
            Err(Refusal::Fault(SourceFault::Fatal(_))) => refuser = Some(machine),
            Err(Refusal::Fault(SourceFault::OutOfReach(why))) if why.ends_with(TOUCHED) => {
                return Some(machine);
            }
            Err(_) => {}
        }
    }
    context.hosts.replace_delegates();
    refuser
}

/// Remembers who reads the files of a listing, and tells the site's other gateways, so that none has
/// to search for each file.
pub async fn share_readers(context: &Context, listed: Vec<ListedReaders>) {
    if listed.is_empty() {
        return;
    }
    context.readers.remember_listed(&listed);
    let call = &Call::Readers(listed);
    let tell = |partner| async move {
        let stream = context.call(Machine::Gateway(partner), Priority::Interactive, call);
        wire::read::<()>(&mut stream.await?).await
    };
    // One that has not been told searches.
    let _ = timeout(TELLING_TIME, join_all(context.partners().into_iter().map(tell))).await;
}

async fn ask(context: &Context, machine: Machine, get: Get) -> Result<Answer, Refusal> {
    let name = get.name.clone();
    let _unanswered = context.readers.begin_read(machine);
    let asking = context.connections.try_get(machine, Priority::Normal, get);
    within(INTRA_SITE_STALL, async { Ok(asking.await) })
        .await
        .map_err(|late| get::out_of_reach(&name, late))?
}
