//! PMI-1, through which MPICH finds its peers: lines of text on an inherited socket.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use gridspan_model::mpi::Rank;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::UnixStream,
    sync::{Barrier, oneshot},
};

use crate::{Request, Requests};

/// Four times the limits on names and values that the server announces.
const MAX_LINE_BYTES: u64 = 4 << 10;

/// One for the ranks of a node.
pub struct Server {
    world_size: u32,
    requests: Requests,
    local_ranks: Barrier,
    store: Mutex<Store>,
}

#[derive(Default)]
struct Store {
    /// Lines of `key value`, put since the last barrier.
    fresh: String,
    /// Slices of the fences' data.
    values: HashMap<Bytes, Bytes>,
}

impl Server {
    pub fn new(world_size: u32, local_ranks: usize, requests: Requests) -> Arc<Self> {
        let mut store = Store::default();
        // Each rank is told that it has a node to itself: a wait for shared memory cannot sleep.
        store.learn(format!("PMI_process_mapping (vector,(0,{world_size},1))").into());
        let local_ranks = Barrier::new(local_ranks);
        Arc::new(Self { world_size, requests, local_ranks, store: Mutex::new(store) })
    }

    pub async fn serve(self: Arc<Self>, rank: Rank, socket: UnixStream) -> io::Result<()> {
        let (mut socket, mut line) = (BufReader::new(socket), String::new());
        while (&mut socket).take(MAX_LINE_BYTES).read_line(&mut line).await? > 0 {
            if let Some(answer) = self.answer(rank, &line).await {
                socket.write_all(format!("cmd={answer}\n").as_bytes()).await?;
            }
            line.clear();
        }
        Ok(())
    }

    async fn answer(&self, rank: Rank, line: &str) -> Option<String> {
        let field = |name: &str| {
            let mut fields = line.split_ascii_whitespace().filter_map(|word| word.split_once('='));
            fields.find(|&(key, _)| key == name).map_or("", |(_, value)| value)
        };
        Some(match field("cmd") {
            "get" => match self.store().values.get(field("key").as_bytes()) {
                Some(value) => format!("get_result rc=0 value={}", String::from_utf8_lossy(value)),
                None => "get_result rc=-1 msg=not_found".into(),
            },
            "put" => {
                self.store().fresh += &format!("{} {}\n", field("key"), field("value"));
                "put_result rc=0".into()
            }
            "barrier_in" => self.barrier().await.map(|()| "barrier_out".into())?,
            "init" => {
                self.requests.send(Request::Joined(rank)).ok()?;
                "response_to_init pmi_version=1 pmi_subversion=1 rc=0".into()
            }
            "get_maxes" => "maxes kvsname_max=256 keylen_max=64 vallen_max=1024".into(),
            "get_appnum" => "appnum appnum=0".into(),
            "get_my_kvsname" => "my_kvsname kvsname=gridspan".into(),
            "get_universe_size" => format!("universe_size size={}", self.world_size),
            "finalize" => {
                self.requests.send(Request::Finalized(rank)).ok()?;
                "finalize_ack".into()
            }
            "abort" => {
                let code = field("exitcode").parse().unwrap_or(1);
                return self.requests.send(Request::Abort { rank, code }).ok().and(None);
            }
            other => format!("{other}_result rc=-1 msg=not_supported"),
        })
    }

    async fn barrier(&self) -> Option<()> {
        if self.local_ranks.wait().await.is_leader() {
            let (answer, everyones) = oneshot::channel();
            let data = std::mem::take(&mut self.store().fresh).into();
            self.requests.send(Request::Fence { data, answer }).ok()?;
            let everyones = everyones.await.ok()?;
            self.store().learn(everyones);
        }
        self.local_ranks.wait().await;
        Some(())
    }

    fn store(&self) -> std::sync::MutexGuard<'_, Store> {
        self.store.lock().expect("a panic ends the process")
    }
}

impl Store {
    fn learn(&mut self, lines: Bytes) {
        for line in lines.split(|&byte| byte == b'\n') {
            if let Some(space) = memchr::memchr(b' ', line) {
                let (key, value) = (&line[..space], &line[space + 1..]);
                self.values.insert(lines.slice_ref(key), lines.slice_ref(value));
            }
        }
    }
}
