//! PMIx, through which Open MPI finds its peers.
//!
//! libpmix believes whatever name a caller gives, lets it reach every namespace that it serves, and
//! can be hung by a bad message. So each job has a server of its own, in a process of its own, and
//! only that job's firewall is opened to it.

mod info;
mod library;
mod server;

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddrV4,
    sync::{Arc, Mutex, OnceLock},
};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use gridspan_executor::sandbox::{Firewall, Helper};
use gridspan_model::mpi::Rank;
use library::Library;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader},
    net::UnixStream,
    sync::oneshot,
    task::JoinSet,
};

use crate::{NodeLayout, Request, Requests};

/// The variable that selects PMIx's in-memory store, for servers and ranks alike. The other stores
/// map files in /tmp, which a killed node would leave behind. Only the environment can disable them.
pub const PMIX_STORE: (&str, &str) = ("PMIX_MCA_gds", "hash");

/// What tells a rank how to reach the server.
type Variables = Vec<(String, String)>;

/// The server's first message. It is a fork of this process, so the two never differ in release.
type Started = Result<BTreeMap<Rank, Variables>, String>;

/// A [`Request`], on its way from the server.
#[derive(Serialize, Deserialize)]
enum Event {
    Joined(Rank),
    Finalized(Rank),
    Abort { rank: Rank, code: i32 },
    Fence { context: usize, data: Bytes },
}

/// What the launcher tells the server.
#[derive(Serialize, Deserialize)]
enum Answer {
    /// The latest event has been passed on.
    Taken,
    Fence {
        context: usize,
        all_data: Bytes,
    },
}

/// The server of one incarnation of a job on this node. Dropping it ends the server.
pub struct Server {
    variables: BTreeMap<Rank, Variables>,
    openings: Arc<Openings>,
    _relay: JoinSet<()>,
    _process: Helper,
}

/// The firewalls that are open to a server. `None` once it has ended, since another job's server may
/// then get its port.
struct Openings(Mutex<Option<Vec<(Firewall, SocketAddrV4)>>>);

impl Server {
    pub async fn start(layout: &NodeLayout, requests: Requests) -> Result<Self> {
        static LIBRARY: OnceLock<Result<Library>> = OnceLock::new();
        let library = LIBRARY.get_or_init(Library::load).as_ref();
        let library = library.map_err(|error| anyhow!("{error:#}"))?;
        // SAFETY: no thread of this process runs libpmix or takes the server's locks.
        let (process, socket) =
            unsafe { Helper::fork(|socket| _ = server::serve(library, layout, socket)) }?;
        socket.set_nonblocking(true)?;
        let mut socket = BufReader::new(UnixStream::from_std(socket)?);
        let started: Started = read(&mut socket).await.context("the PMIx server has ended")?;
        let variables = started.map_err(anyhow::Error::msg)?;
        let openings = Arc::new(Openings(Mutex::new(Some(Vec::new()))));
        let (mut tasks, opened) = (JoinSet::new(), openings.clone());
        tasks.spawn(async move {
            // The ranks notice by themselves that their server has gone.
            let _ = relay(socket, requests).await;
            opened.close();
        });
        Ok(Self { variables, openings, _relay: tasks, _process: process })
    }

    /// Lets the rank connect, and returns the variables that tell it how.
    pub fn admit(&mut self, rank: Rank, firewall: &Firewall) -> Variables {
        let variables = self.variables.remove(&rank).expect("a rank of this node starts once");
        let address = variables.iter().find_map(|(_, it)| it.split_once("tcp4://")?.1.parse().ok());
        if let (Some(address), Some(openings)) = (address, &mut *self.openings.0.lock().unwrap()) {
            firewall.allow(address);
            openings.push((firewall.clone(), address));
        }
        variables
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.openings.close();
    }
}

impl Openings {
    fn close(&self) {
        for (firewall, address) in self.0.lock().unwrap().take().into_iter().flatten() {
            firewall.forbid(address);
        }
    }
}

/// Passes on the server's events, and brings it the ends of its fences.
async fn relay(mut socket: BufReader<UnixStream>, requests: Requests) -> io::Result<()> {
    let mut fences = FuturesUnordered::new();
    loop {
        let answer = tokio::select! {
            Some((context, ended)) = fences.next() => {
                let Ok(all_data) = ended else { continue };
                Answer::Fence { context, all_data }
            }
            _ = socket.fill_buf() => {
                let _ = requests.send(match read(&mut socket).await? {
                    Event::Joined(rank) => Request::Joined(rank),
                    Event::Finalized(rank) => Request::Finalized(rank),
                    Event::Abort { rank, code } => Request::Abort { rank, code },
                    Event::Fence { context, data } => {
                        let (answer, all_data) = oneshot::channel();
                        fences.push(async move { (context, all_data.await) });
                        Request::Fence { data, answer }
                    }
                });
                Answer::Taken
            }
        };
        socket.write_all(&encode(&answer)).await?;
    }
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    let mut frame = postcard::to_extend(message, vec![0; 8]).expect("a vector takes any value");
    let length = frame.len() as u64 - 8;
    frame[..8].copy_from_slice(&length.to_le_bytes());
    frame
}

async fn read<T: DeserializeOwned>(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let (length, mut bytes) = (socket.read_u64_le().await?, Vec::new());
    socket.take(length).read_to_end(&mut bytes).await?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
