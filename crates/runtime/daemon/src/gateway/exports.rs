//! Serves this site's exported files to any gateway: from here, or through a machine that sees
//! them.

use std::{
    collections::HashMap,
    io,
    path::PathBuf,
    sync::Mutex,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{StreamExt, stream};
use gridspan_model::{
    Peer, Priority, Rate, Role, Site,
    job::{Examined, FileQuery, SavedInput},
};
use gridspan_protocol::{
    cache::Terms,
    call::{Machine, Read},
    client_api::{ApiError, HostQuery},
    get::{Form, Get},
    recovery::TOUCHED,
};
use gridspan_scheduler::gateway::SourceFault;
use gridspan_transport::Stream;
use tokio::time::timeout;

use super::{Context, peers::ask_host, saved_input};
use crate::{
    get::{self, Answer, Refusal},
    reading::{self, OpenRange, fatal},
    tasks::blocking,
    transfer::INTRA_SITE_STALL,
};

/// A site of a thousand hosts is searched in a second or so.
const CONCURRENT_QUESTIONS: usize = 64;

/// Forgetting costs only another search.
const MAX_REMEMBERED_FILES: usize = 100_000;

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

/// A cache of which machine of this site can read each exported file.
#[derive(Default)]
pub struct ReaderCache {
    /// Who last read each version of a file.
    readers: Mutex<HashMap<(PathBuf, u64), Reader>>,
    /// Hundreds of reads of a new file arrive at once, and one search serves them all.
    searching: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy, PartialEq)]
enum Reader {
    Here,
    Other(Machine),
}

/// A read that has been accepted.
enum Opened {
    Here(OpenRange),
    Elsewhere(Machine, Answer),
}

impl ReaderCache {
    fn known_reader(&self, request: &Read) -> Option<Reader> {
        self.readers.lock().unwrap().get(&(request.file.path.clone(), request.file.stamp)).copied()
    }

    fn remember(&self, request: &Read, reader: Reader) {
        let mut readers = self.readers.lock().unwrap();
        if readers.len() >= MAX_REMEMBERED_FILES {
            readers.clear();
        }
        readers.insert((request.file.path.clone(), request.file.stamp), reader);
    }
}

/// Answers a [`Get`] for an exported file.
pub async fn serve(
    context: &Context,
    caller: Peer,
    request: Read,
    mut form: Form,
    stream: &mut Stream,
) -> io::Result<()> {
    if let Some(saved) = SavedInput::at(&request.file.path) {
        return saved_input::serve(context, saved, request, form, stream).await;
    }
    if is_searching(context, caller) {
        return reading::serve_here(&context.home, &request, form, stream).await;
    }
    // A digest takes no room on the links, and its hosts limit their own hashing.
    let mut _permit = None;
    if !matches!(form, Form::Digest(_)) {
        _permit = Some(context.read_limiter.wait(caller, stream.priority()).await);
        if will_queue(context, caller.site, request.bytes()) {
            form = Form::Packed;
        }
    }
    match open(context, &request, form).await {
        Ok(Opened::Here(opened)) => opened.serve(form, stream).await,
        Ok(Opened::Elsewhere(_, answer)) => answer.relay(stream).await,
        Err(refusal) => get::refuse(stream, refusal).await,
    }
}

/// Reads a range that has no headers, for this gateway itself.
pub async fn read(
    context: &Context,
    request: &Read,
) -> Result<(Bytes, Option<Terms>), SourceFault> {
    let (start, length) = (request.range.start, request.bytes());
    match open(context, request, Form::Plain).await.map_err(|it| as_fault(it, request))? {
        Opened::Here(opened) => {
            blocking(move || {
                let mut bytes = vec![0; length as usize];
                opened.read_at(&mut bytes, start)?;
                Ok((bytes.into(), Some(opened.terms)))
            })
            .await
        }
        Opened::Elsewhere(_, mut answer) => {
            Ok((answer.take(length).await?, answer.terms().cloned()))
        }
    }
}

/// Which of the site's other machines can read the file, unless this one can.
pub async fn find_reader(
    context: &Context,
    request: &Read,
) -> Result<Option<Machine>, SourceFault> {
    if SavedInput::at(&request.file.path).is_some() {
        return Ok(None);
    }
    match open(context, &request.with_range(0..0), Form::Plain).await {
        Ok(Opened::Here(_)) => Ok(None),
        Ok(Opened::Elsewhere(machine, _)) => Ok(Some(machine)),
        Err(refusal) => Err(as_fault(refusal, request)),
    }
}

fn as_fault(refusal: Refusal, request: &Read) -> SourceFault {
    refusal.into_fault(&Get::from(request.clone()).name)
}

/// Puts the queries to a machine that can read their files, which by default is this one. It gives
/// an answer for each. A saved result is asked about by itself.
pub async fn examine(
    context: &Context,
    reader: Option<Machine>,
    queries: Vec<FileQuery>,
) -> Result<Vec<Examined>, ApiError> {
    let count = queries.len();
    let answers: Vec<_> = match (reader, &queries[..]) {
        (_, [query]) if let Some(saved) = SavedInput::at(&query.file().path) => {
            vec![saved_input::examine(context, saved, query.clone()).await?]
        }
        (Some(host), _) => ask_host(context, host, HostQuery::Files(queries)).await?,
        (None, _) => context.file_lister.examine(queries).await?,
    };
    let short = || ApiError::Unavailable("a host has left out some of the input".into());
    (answers.len() == count).then_some(answers).ok_or_else(short)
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

/// Hosts may have different files at one path, so this gateway's refusal is not final.
async fn open(context: &Context, request: &Read, form: Form) -> Result<Opened, Refusal> {
    let here = match OpenRange::open(&context.home, request).await {
        Ok(opened) => {
            context.readers.remember(request, Reader::Here);
            return Ok(Opened::Here(opened));
        }
        Err(refusal) => refusal,
    };
    let ask = |machine| async move {
        let answer = ask(context, machine, Get { form, ..request.clone().into() }).await?;
        Ok(Opened::Elsewhere(machine, answer))
    };
    let known = context.readers.known_reader(request);
    let refusal = match known {
        None | Some(Reader::Here) => here,
        Some(Reader::Other(machine)) => match ask(machine).await {
            Ok(opened) => return Ok(opened),
            Err(refusal) => refusal,
        },
    };
    match (search(context, request, known).await, refusal) {
        (Some(machine), _) => ask(machine).await,
        (None, Refusal::Missing) if known.is_some() => {
            Err(fatal(&request.file, "it has been removed since the job was submitted").into())
        }
        (None, refusal) => Err(refusal),
    }
}

/// Prefers a machine that sees this version of the file to one that sees another.
async fn search(context: &Context, request: &Read, failed: Option<Reader>) -> Option<Machine> {
    let _alone = context.readers.searching.lock().await;
    if let known @ Some(Reader::Other(machine)) = context.readers.known_reader(request)
        && known != failed
    {
        return Some(machine);
    }
    let question = |machine| async move {
        let nothing = request.with_range(0..0);
        (machine, ask(context, machine, nothing.into()).await)
    };
    let answers = stream::iter(context.other_machines()).map(question);
    let (mut answers, mut refuser) = (answers.buffer_unordered(CONCURRENT_QUESTIONS), None);
    while let Some((machine, answer)) = answers.next().await {
        match answer {
            Ok(_) => {
                context.readers.remember(request, Reader::Other(machine));
                return Some(machine);
            }
            Err(Refusal::Fault(SourceFault::Fatal(_))) => refuser = Some(machine),
            Err(Refusal::Fault(SourceFault::OutOfReach(why))) if why.ends_with(TOUCHED) => {
                return Some(machine);
            }
            Err(_) => {}
        }
    }
    refuser
}

async fn ask(context: &Context, machine: Machine, get: Get) -> Result<Answer, Refusal> {
    let name = get.name.clone();
    let asking = context.connections.try_get(machine, Priority::Normal, get);
    timeout(INTRA_SITE_STALL, asking).await.map_err(|late| get::out_of_reach(&name, late))?
}
