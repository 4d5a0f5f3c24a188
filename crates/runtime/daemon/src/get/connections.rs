//! Reaches the other machines of a site. Connections are used again, since a handshake costs more
//! than a small blob.

use std::{
    io,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use bytes::Bytes;
use gridspan_io::transfer::{INTRA_SITE_STALL, within};
use gridspan_model::{Priority, Role, Route};
use gridspan_protocol::{
    call::{Call, Machine},
    get::Get,
    put::Put,
};
use gridspan_site::gateway::SourceFault;
use gridspan_transport::{Fabric, Stream, heartbeat, wire};
use serde::de::DeserializeOwned;

use super::{
    Answer, Refusal, out_of_reach,
    put::{self, Source},
};
use crate::calls;

/// A few to each gateway, and to each of the hosts from which bytes have lately come.
const MOST_IDLE: usize = 128;

/// A gateway reads through up to 64 hosts in turn, and asks each for eight hashes at once.
const MOST_IDLE_AT_A_GATEWAY: usize = 512;

/// A further connection to one machine is closed if it has not been needed for so long. So a gateway
/// keeps one for each of its nodes, and not as many as each needed in its first burst.
const SPARE_TIME: Duration = Duration::from_secs(5);

/// A daemon's idle connections inside its site.
#[derive(Clone)]
pub struct Connections {
    fabric: Fabric,
    /// The latest used last.
    idle: Arc<Mutex<Vec<Idle>>>,
}

struct Idle {
    machine: Machine,
    stream: Stream,
    since: Instant,
}

impl Connections {
    pub fn new(fabric: &Fabric) -> Self {
        Self { fabric: fabric.clone(), idle: Arc::default() }
    }

    /// A new stream. One gateway reaches another on the overlay, where the priority counts.
    pub async fn dial(&self, machine: Machine, priority: Priority) -> io::Result<Stream> {
        let (me, config) = (self.fabric.peer(), self.fabric.config());
        match machine {
            Machine::Node(address) => calls::dial_node(&self.fabric, address).await,
            Machine::Gateway(gateway) if me.role == Role::Node => {
                let address = config.address(me.site, gateway).ok_or(io::ErrorKind::NotFound)?;
                calls::dial_intra_site(&self.fabric, address, Role::Gateway).await
            }
            Machine::Gateway(gateway) => self.fabric.open(gateway, priority, Route::Any),
        }
    }

    pub async fn get(
        &self,
        machine: Machine,
        priority: Priority,
        get: Get,
    ) -> Result<Answer, SourceFault> {
        let name = get.name.clone();
        self.try_get(machine, priority, get).await.map_err(|refusal| refusal.into_fault(&name))
    }

    /// The whole range, in memory.
    pub async fn get_all(
        &self,
        machine: Machine,
        priority: Priority,
        get: Get,
    ) -> Result<Bytes, SourceFault> {
        let length = get.range.end - get.range.start;
        self.get(machine, priority, get).await?.take(length).await
    }

    /// As [`Self::get`], for a caller that may ask another machine next.
    pub async fn try_get(
        &self,
        machine: Machine,
        priority: Priority,
        get: Get,
    ) -> Result<Answer, Refusal> {
        let ask = |stream| {
            let all = self.clone();
            Answer::try_ask(
                stream,
                get.clone(),
                Some(Box::new(move |used| all.keep(machine, used))),
            )
        };
        let response = self.exchange(machine, priority, ask).await;
        response.map_err(|error| out_of_reach(&get.name, error))?
    }

    /// Hands bytes to a machine, as [`put::send`] does.
    pub async fn put<T: DeserializeOwned>(
        &self,
        machine: Machine,
        put: &Put,
        source: &Source,
        stall: Duration,
    ) -> io::Result<Result<T, SourceFault>> {
        let send = |mut stream| async move {
            let verdict = put::send(&mut stream, put, source, stall).await?;
            self.keep(machine, stream);
            Ok(verdict)
        };
        self.exchange(machine, Priority::Normal, send).await
    }

    /// Makes a call that has one short answer, and after which the connection takes another.
    pub async fn ask<T: DeserializeOwned>(&self, machine: Machine, call: &Call) -> io::Result<T> {
        let ask = |stream| async {
            let mut stream = calls::make(stream, call).await?;
            let answer = within(INTRA_SITE_STALL, wire::read(&mut stream)).await?;
            self.keep(machine, stream);
            Ok(answer)
        };
        self.exchange(machine, Priority::Interactive, ask).await
    }

    /// The same for an answer that heartbeats precede.
    pub async fn ask_patiently<T: DeserializeOwned>(
        &self,
        machine: Machine,
        call: &Call,
    ) -> io::Result<T> {
        let ask = |stream| async {
            let mut stream = calls::make(stream, call).await?;
            let answer = heartbeat::listen(&mut stream).await?;
            self.keep(machine, stream);
            Ok(answer)
        };
        self.exchange(machine, Priority::Normal, ask).await
    }

    async fn exchange<T, F: Future<Output = io::Result<T>>>(
        &self,
        machine: Machine,
        priority: Priority,
        ask: impl Fn(Stream) -> F,
    ) -> io::Result<T> {
        if let Some(stream) = self.take(machine) {
            match ask(stream).await {
                // The machine has closed a connection that was idle.
                Err(error) if error.kind() != io::ErrorKind::TimedOut => {}
                outcome => return outcome,
            }
        }
        ask(self.dial(machine, priority).await?).await
    }

    fn take(&self, machine: Machine) -> Option<Stream> {
        let mut idle = self.idle.lock().unwrap();
        let place = idle.iter().rposition(|connection| connection.machine == machine)?;
        Some(idle.remove(place).stream)
    }

    /// A stream on the overlay is not kept: it costs nothing to open, and has its own priority.
    fn keep(&self, machine: Machine, stream: Stream) {
        if stream.priority().is_none() {
            let mut idle = self.idle.lock().unwrap();
            idle.retain(|other| other.machine != machine || other.since.elapsed() < SPARE_TIME);
            idle.push(Idle { machine, stream, since: Instant::now() });
            let is_gateway = self.fabric.peer().role == Role::Gateway;
            let most = if is_gateway { MOST_IDLE_AT_A_GATEWAY } else { MOST_IDLE };
            let excess = idle.len().saturating_sub(most);
            idle.drain(..excess);
        }
    }
}
