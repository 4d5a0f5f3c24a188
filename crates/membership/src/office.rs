//! A gateway's part: it hands out the charter, and answers petitions or passes them on.

use std::{
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use gridspan_fabric::{Authority, Fabric, Stream, wire};
use gridspan_model::{Peer, Priority, Role, Route};
use gridspan_schedule::call::Call;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::{Semaphore, mpsc},
    time::timeout,
};

use crate::{
    follow::HEARTBEAT,
    invitation::Application,
    petition::{Answer, Denial, Petition},
    registrar::{NO_CHARTER, Registrar},
};

/// A petition has a certificate at most.
const MAX_PETITION_BYTES: u64 = 8 << 10;

/// For a petition to arrive, and again for the registrar to answer.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);

/// Bounds what strangers can make a gateway hold, and send on to the registrar.
const MAX_APPLICANTS: usize = 64;

pub struct Office {
    fabric: Fabric,
    registrar: Option<Mutex<Registrar>>,
}

impl Office {
    pub fn open(fabric: Fabric, applicants: mpsc::Receiver<Stream>) -> anyhow::Result<Arc<Self>> {
        let credentials = fabric.credentials().clone();
        let mut registrar = None;
        if let Some(home) = credentials.home().filter(|home| Authority::is_in(home)) {
            let mut holder = Registrar { authority: Authority::load(home)?, credentials };
            holder.take_office()?;
            registrar = Some(Mutex::new(holder));
        }
        let office = Arc::new(Self { fabric, registrar });
        tokio::spawn(office.clone().receive_applicants(applicants));
        Ok(office)
    }

    /// Sends the charter now and after each change, and `None` in between to show life.
    pub async fn serve_charter(&self, mut stream: Stream) -> io::Result<()> {
        let mut charters = self.fabric.credentials().charters();
        let mut changed = true;
        loop {
            let news = changed.then(|| charters.borrow_and_update().clone()).flatten();
            wire::write(&mut stream, &news.as_ref().map(|charter| charter.text())).await?;
            changed = timeout(HEARTBEAT, charters.changed()).await.is_ok();
        }
    }

    pub async fn serve_petition(
        self: &Arc<Self>,
        caller: Peer,
        mut stream: Stream,
    ) -> io::Result<()> {
        let petition = read(&mut stream).await?;
        let answer = self.answer(caller, petition).await;
        reply(stream, answer).await
    }

    async fn receive_applicants(self: Arc<Self>, mut applicants: mpsc::Receiver<Stream>) {
        let room = Arc::new(Semaphore::new(MAX_APPLICANTS));
        while let Ok(place) = room.clone().acquire_owned().await
            && let Some(mut stream) = applicants.recv().await
        {
            let office = self.clone();
            tokio::spawn(async move {
                let _place = place;
                let application: Application = read(&mut stream).await?;
                let answer = office.answer(office.fabric.peer(), Petition::Join(application)).await;
                reply(stream, answer).await
            });
        }
    }

    async fn answer(self: &Arc<Self>, caller: Peer, petition: Petition) -> Answer {
        let me = self.fabric.peer();
        let charter = self.fabric.credentials().charter();
        let registrar = charter.ok_or(Denial::Refused(NO_CHARTER.into()))?.registrar;
        // What is passed on goes in this gateway's name.
        let may_order = caller == me || (registrar == me && caller.role == Role::Gateway);
        if matches!(petition, Petition::Order(_)) && !may_order {
            return Err(Denial::Refused(format!("{caller} may give no orders through {me}")));
        }
        if registrar == me {
            return self.clone().decide(caller, petition).await;
        }
        let passed = timeout(PATIENCE, self.pass_on(registrar, &petition)).await;
        passed.unwrap_or_else(|late| Err(late.into())).map_err(|error| {
            Denial::Unavailable(format!("{me} cannot reach the registrar, {registrar}: {error}"))
        })?
    }

    async fn decide(self: Arc<Self>, caller: Peer, petition: Petition) -> Answer {
        let decide = move || {
            let keyless = "the registrar was started without authority-key.pem in its home";
            let registrar = self.registrar.as_ref().ok_or(Denial::Refused(keyless.into()))?;
            let decision = registrar.lock().unwrap().decide(caller, petition);
            decision.map_err(|error| Denial::Refused(format!("{error:#}")))
        };
        let decided = tokio::task::spawn_blocking(decide).await;
        decided.map_err(|_| Denial::Unavailable("the registrar is stopping".into()))?
    }

    async fn pass_on(&self, registrar: Peer, petition: &Petition) -> io::Result<Answer> {
        let mut stream = self.fabric.open(registrar, Priority::Interactive, Route::Any)?;
        wire::write(&mut stream, &Call::Registry).await?;
        wire::write(&mut stream, petition).await?;
        wire::read(&mut stream).await
    }
}

async fn read<T: serde::de::DeserializeOwned>(stream: &mut Stream) -> io::Result<T> {
    timeout(PATIENCE, wire::read(&mut stream.take(MAX_PETITION_BYTES))).await?
}

async fn reply(mut stream: Stream, answer: Answer) -> io::Result<()> {
    let send = async {
        wire::write(&mut stream, &answer).await?;
        stream.shutdown().await
    };
    timeout(PATIENCE, send).await?
}
