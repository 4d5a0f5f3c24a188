//! Serves this site's exported files to any gateway: from here, or through a machine that sees them.

use std::{collections::HashMap, io, net::SocketAddr, path::PathBuf, sync::Mutex};

use futures::{StreamExt, stream};
use gridspan_fabric::{Stream, wire};
use gridspan_model::{Peer, Priority, Role, Route};
use gridspan_schedule::{
    call::{Call, Read},
    gateway::SourceFault,
};
use tokio::io::AsyncWriteExt;

use super::Context;
use crate::{
    reading::{self, Opened, PATIENCE, Verdict, fatal, out_of_reach},
    transfer::{self, NEAR_STALL, within},
};

/// A site of a thousand hosts is searched in a second or so.
const CONCURRENT_QUESTIONS: usize = 64;

/// Forgetting costs only another search.
const MAX_REMEMBERED_FILES: usize = 100_000;

#[derive(Default)]
pub struct Finder {
    /// Who last read each version of a file.
    readers: Mutex<HashMap<(PathBuf, u64), Reader>>,
    /// Hundreds of reads of a new file arrive at once, and one search serves them all.
    searching: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy, PartialEq)]
enum Reader {
    Here,
    Gateway(Peer),
    Node(SocketAddr),
}

impl Finder {
    fn recall(&self, request: &Read) -> Option<Reader> {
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

pub async fn serve(
    context: &Context,
    caller: Peer,
    request: Read,
    mut stream: Stream,
) -> io::Result<()> {
    let (me, exports) = (context.fabric.peer(), &context.home.config.exports);
    if caller.site == me.site && caller != me {
        // The other gateway is searching, and asks the nodes itself.
        return reading::serve_here(exports, &request, stream).await;
    }
    let found = match Opened::open(exports, &request).await {
        Ok(opened) => {
            context.finder.remember(&request, Reader::Here);
            return opened.serve(&mut stream).await;
        }
        Err(SourceFault::OutOfReach(_)) => elsewhere(context, &request).await,
        Err(fatal) => Err(fatal),
    };
    match found {
        Ok(mut source) => {
            within(PATIENCE, wire::write(&mut stream, &Verdict::Ok(()))).await?;
            transfer::relay((&mut source, NEAR_STALL), (&mut stream, PATIENCE)).await?;
            within(PATIENCE, stream.shutdown()).await
        }
        Err(fault) => reading::refuse(&mut stream, fault).await,
    }
}

async fn elsewhere(context: &Context, request: &Read) -> Result<Stream, SourceFault> {
    let known = context.finder.recall(request);
    let answer = match known {
        Some(reader) => ask(context, reader, request.clone()).await.ok(),
        None => None,
    };
    if let Some(answer @ (Ok(_) | Err(SourceFault::Fatal(_)))) = answer {
        return answer;
    }
    let reader = search(context, request, known).await.ok_or_else(|| match answer {
        Some(Err(SourceFault::OutOfReach(why))) if why.ends_with(reading::MISSING) => {
            fatal(&request.file, "it has been removed since the job was submitted")
        }
        _ => out_of_reach(&request.file, "no machine that sees it can be reached"),
    })?;
    ask(context, reader, request.clone())
        .await
        .map_err(|error| out_of_reach(&request.file, error))?
}

/// Prefers a machine that sees this version of the file to one that sees another.
async fn search(context: &Context, request: &Read, failed: Option<Reader>) -> Option<Reader> {
    let _alone = context.finder.searching.lock().await;
    if let Some(found) = context.finder.recall(request).filter(|&found| Some(found) != failed) {
        return Some(found);
    }
    let (me, network) = (context.fabric.peer(), context.fabric.network());
    let is_partner =
        |peer: &Peer| (peer.site, peer.role) == (me.site, Role::Gateway) && *peer != me;
    let partners = network.reachable.iter().copied().filter(is_partner).map(Reader::Gateway);
    let readers: Vec<_> = partners.chain(context.hosts().into_iter().map(Reader::Node)).collect();
    let question = |reader| async move {
        let nothing = Read { header_bytes: 0, range: 0..0, ..request.clone() };
        (reader, ask(context, reader, nothing).await)
    };
    let mut answers = stream::iter(readers).map(question).buffer_unordered(CONCURRENT_QUESTIONS);
    let mut objector = None;
    while let Some((reader, answer)) = answers.next().await {
        match answer {
            Ok(Ok(_)) => {
                context.finder.remember(request, reader);
                return Some(reader);
            }
            Ok(Err(SourceFault::Fatal(_))) => objector = Some(reader),
            _ => {}
        }
    }
    objector
}

async fn ask(
    context: &Context,
    reader: Reader,
    request: Read,
) -> io::Result<Result<Stream, SourceFault>> {
    let open = |gateway| context.fabric.open(gateway, Priority::Feed, Route::Any);
    let mut stream = match reader {
        Reader::Here => {
            let again = Opened::open(&context.home.config.exports, &request).await;
            return again.err().map(Err).ok_or(io::ErrorKind::Interrupted.into());
        }
        Reader::Node(address) => context.dial_node(address, &Call::Read(request)).await?,
        Reader::Gateway(gateway) => {
            let mut stream = open(gateway)?;
            within(NEAR_STALL, wire::write(&mut stream, &Call::Read(request))).await?;
            stream
        }
    };
    let verdict: Verdict = within(NEAR_STALL, wire::read(&mut stream)).await?;
    Ok(verdict.map(|()| stream))
}
