//! A gateway's part: it hands out the membership, and answers its site's requests about it.

use std::{collections::BTreeSet, io, net::IpAddr, sync::Arc, time::Duration};

use anyhow::anyhow;
use futures::future::join_all;
use gridspan_model::{Peer, Priority, Role, Route, Site};
use gridspan_protocol::call::Call;
use gridspan_transport::{Chain, Credentials, Fabric, SignedMembership, Stream, charter_in, wire};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::{Mutex, OwnedMutexGuard, Semaphore, mpsc, watch},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{
    changes,
    enrolment_request::{
        Application, EnrolmentError, EnrolmentRequest, EnrolmentResponse, EnrolmentResult,
    },
    follow::{self, HEARTBEAT},
    issuer::Issuer,
    networks::Networks,
};

/// The largest application holds a charter.
const MAX_APPLICATION_BYTES: u64 = 256 << 10;

/// The time allowed for an enrolment request to arrive, and again for another gateway to answer.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Bounds what strangers can make a gateway hold.
const MAX_APPLICANTS: usize = 64;

/// How long a gateway that has just started waits to hear from the others.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

/// A gateway's service for enrolment requests and for followers of the membership.
pub struct EnrolmentService {
    fabric: Fabric,
    issuer: Arc<Mutex<Issuer>>,
    networks: Networks,
}

/// For a gateway, before it listens. Its disk may be from before a change of root, which only another
/// gateway can tell it. So it takes nothing new on the root's word until it has heard one that it
/// knows, or its operator has handed it that root's charter.
pub fn doubt_root(gateway: &Credentials) {
    let Some(known) = gateway.membership() else { return };
    let is_known = |other| known.member(other).is_some_and(|member| known.key_of(member).is_some());
    gateway.set_doubts_root(other_gateways(gateway).into_iter().any(is_known));
}

impl EnrolmentService {
    /// Also keeps the gateway's own membership up to date.
    pub async fn open(
        fabric: Fabric,
        applicants: mpsc::Receiver<Stream>,
    ) -> anyhow::Result<Arc<Self>> {
        let (credentials, config) = (fabric.credentials().clone(), fabric.config());
        let old_key = credentials.home().map(|home| home.join("authority-key.pem"));
        if let Some(path) = old_key.filter(|path| path.exists()) {
            tracing::warn!(
                "no daemon needs {}: keep it offline, as root/root-key.pem",
                path.display()
            );
        }
        let networks = Networks::of(&config, fabric.peer()).await;
        tracing::info!(?networks, "the site's hosts may join from these networks");
        let settings = toml::Table::try_from(&*config)?;
        let mut issuer = Issuer { credentials, settings };
        if issuer.credentials.membership().is_some() {
            issuer.begin()?;
        }
        let issuer = Arc::new(Mutex::new(issuer));
        // It is taken before any other task can hold it.
        let held = issuer.clone().lock_owned().await;
        let heard = follow::start(&fabric, Some(issuer.clone()));
        let others = other_gateways(&held.credentials);
        tokio::spawn(catch_up(held, others, heard));
        tokio::spawn(keep_witnessing(issuer.clone()));
        let enrolment = Arc::new(Self { fabric, issuer, networks });
        tokio::spawn(enrolment.clone().receive_applicants(applicants));
        Ok(enrolment)
    }

    /// Refuses a node that calls from outside the networks that the operator has listed.
    pub fn check_address(&self, caller: Peer, stream: &Stream) -> io::Result<()> {
        self.networks.check_connection(caller, stream.remote_address()).map_err(|why| {
            tracing::warn!(%caller, "turned away: {why}");
            io::Error::new(io::ErrorKind::PermissionDenied, why)
        })
    }

    /// Sends the membership now, abridged after each change, and `None` in between as a heartbeat.
    pub async fn serve_membership(&self, mut stream: Stream) -> io::Result<()> {
        let mut memberships = self.fabric.credentials().memberships();
        let mut changed = true;
        let mut sent: Option<Arc<SignedMembership>> = None;
        loop {
            let update = changed.then(|| memberships.borrow_and_update().clone()).flatten();
            let earlier = sent.as_ref().map_or("", |sent| sent.text());
            let text = update.as_ref().map(|update| changes::abridge(update.text(), earlier));
            wire::write(&mut stream, &text).await?;
            drop(text);
            sent = update.or(sent);
            changed = timeout(HEARTBEAT, memberships.changed()).await.is_ok();
        }
    }

    pub async fn serve_enrolment_request(
        &self,
        caller: Peer,
        mut stream: Stream,
    ) -> io::Result<()> {
        let limit = if caller.role == Role::Gateway { u64::MAX } else { MAX_APPLICATION_BYTES };
        let request = read(&mut stream, limit).await?;
        // Over the overlay another gateway could pose as this one.
        let is_operator = caller == self.fabric.peer() && stream.remote_address().is_some();
        let answer = match request {
            EnrolmentRequest::Renew { certificate } => self.renew(caller, certificate).await,
            EnrolmentRequest::Amend(amendment) if is_operator => {
                self.decide(|issuer| issuer.amend(amendment)).await
            }
            EnrolmentRequest::Publish(text) if caller.role == Role::Gateway => {
                self.decide(move |issuer| {
                    issuer.credentials.adopt_membership(&text)?;
                    issuer.recover(&text)?;
                    let known = issuer.credentials.membership().expect("it has just adopted one");
                    if is_operator && SignedMembership::open(&text, known.root_pem()).is_ok() {
                        issuer.credentials.set_doubts_root(false);
                    }
                    Ok(EnrolmentResponse::Amended { membership: known.text().into() })
                })
                .await
            }
            EnrolmentRequest::CatchUp(site) if is_operator => {
                Ok(EnrolmentResponse::CaughtUp(self.catch_up_with(site).await))
            }
            _ => Err(EnrolmentError::Refused(format!(
                "{caller} may not change the membership through {}",
                self.fabric.peer()
            ))),
        };
        reply(stream, answer).await
    }

    /// Returns those of the site's gateways that have not answered in time.
    async fn catch_up_with(&self, site: Site) -> Vec<Peer> {
        let (config, me) = (self.fabric.config(), self.fabric.peer());
        let gateways = config.gateways().map(|(peer, _)| peer);
        let ask = async |gateway| {
            let asking = async {
                while self.hear_from(gateway).await.is_err() {
                    sleep(ASK_AGAIN_AFTER).await;
                }
            };
            timeout(REQUEST_TIMEOUT, asking).await.err().map(|_| gateway)
        };
        let gateways = Vec::from_iter(gateways.filter(|&it| it.site == site && it != me));
        join_all(gateways.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    async fn hear_from(&self, gateway: Peer) -> anyhow::Result<()> {
        anyhow::ensure!(self.fabric.network().reachable.contains(&gateway), "it is out of reach");
        let mut stream = self.fabric.open(gateway, Priority::Interactive, Route::Any)?;
        wire::write(&mut stream, &Call::Membership).await?;
        let text: Option<String> = wire::read(&mut stream).await?;
        let credentials = self.fabric.credentials().clone();
        Ok(spawn_blocking(move || credentials.adopt_membership(&text.unwrap_or_default()))
            .await??)
    }

    async fn receive_applicants(self: Arc<Self>, mut applicants: mpsc::Receiver<Stream>) {
        let room = Arc::new(Semaphore::new(MAX_APPLICANTS));
        while let Ok(place) = room.clone().acquire_owned().await
            && let Some(mut stream) = applicants.recv().await
        {
            let enrolment = self.clone();
            tokio::spawn(async move {
                let _place = place;
                let application = read(&mut stream, MAX_APPLICATION_BYTES).await?;
                let answer = enrolment.consider(application, stream.remote_address()).await;
                reply(stream, answer).await
            });
        }
    }

    async fn consider(&self, application: Application, from: Option<IpAddr>) -> EnrolmentResult {
        let request = match application {
            Application::Join(request) => request,
            Application::Announce { charter, certificate } => {
                self.require_sure_root().await?;
                return self.hear(charter, certificate).await;
            }
        };
        let peer = request.terms.peer(request.host);
        let admit = async {
            self.networks.check_joining(peer, from).map_err(EnrolmentError::Refused)?;
            if request.terms.maker.is_none() {
                self.require_sure_root().await?;
            }
            self.decide(move |issuer| issuer.join(&request)).await
        };
        let answer = admit.await;
        let from = from.map(tracing::field::display);
        match &answer {
            Ok(_) => tracing::info!(%peer, from, "admitted"),
            Err(EnrolmentError::Refused(why) | EnrolmentError::Unavailable(why)) => {
                tracing::warn!(%peer, from, "refused to admit: {why}");
            }
        }
        answer
    }

    async fn require_sure_root(&self) -> Result<(), EnrolmentError> {
        let credentials = self.fabric.credentials();
        if credentials.doubts_root() {
            let _has_caught_up = self.issuer.lock().await;
        }
        match credentials.doubts_root() {
            true => Err(EnrolmentError::Unavailable(describe_doubt(self.fabric.peer()))),
            false => Ok(()),
        }
    }

    /// A stranger may bring the charter, and the record of a gateway whose certificate is welcome.
    /// Any other record could be that of a revoked gateway.
    async fn hear(&self, charter: String, certificate: Option<String>) -> EnrolmentResult {
        let credentials = self.fabric.credentials().clone();
        in_background(move || {
            credentials.adopt_membership(charter_in(&charter))?;
            credentials.membership().map_or(Ok(()), |known| known.check_succession(&charter))?;
            if let Some(certificate) = certificate {
                let chain = Chain::from_pem(&certificate)?;
                credentials.check_chain(&chain).map_err(|why| anyhow!(why))?;
                if let Some(record) = SignedMembership::introduction_in(&charter, &chain) {
                    credentials.adopt_membership(&record)?;
                }
            }
            Ok(EnrolmentResponse::Noted)
        })
        .await
    }

    /// The gateway that signed the old certificate is preferred, since revoking either would end a
    /// certificate that two have had a hand in. A user's request may come from any site.
    async fn renew(&self, caller: Peer, certificate: String) -> EnrolmentResult {
        let me = self.fabric.peer();
        let chain = Chain::from_pem(&certificate);
        let holder = chain.map_err(|error| EnrolmentError::Refused(error.to_string()))?.holder;
        let site = holder.peer.site;
        let signer = holder.signer.map(|gateway| gateway.peer);
        let network = self.fabric.network();
        let issuers = network.reachable.iter().copied().chain([me]);
        let issuers = issuers.filter(|peer| peer.role == Role::Gateway && peer.site == site);
        let issuer = issuers.max_by_key(|&peer| (Some(peer) == signer, peer == me));
        let unreachable =
            |why| EnrolmentError::Unavailable(format!("{me} cannot reach {site}: {why}"));
        match issuer.ok_or_else(|| unreachable("none of its gateways is in reach".into()))? {
            issuer if issuer == me || caller.role == Role::Gateway => {
                self.decide(move |issuer| issuer.renew(&certificate)).await
            }
            issuer => {
                let request = EnrolmentRequest::Renew { certificate };
                let answer = pass_on(&self.fabric, issuer, &request).await;
                answer.map_err(|error| unreachable(error.to_string()))?
            }
        }
    }

    async fn decide(
        &self,
        decision: impl FnOnce(&mut Issuer) -> anyhow::Result<EnrolmentResponse> + Send + 'static,
    ) -> EnrolmentResult {
        let mut issuer = self.issuer.clone().lock_owned().await;
        in_background(move || decision(&mut issuer)).await
    }
}

/// A decision may sync a file.
async fn in_background(
    decision: impl FnOnce() -> anyhow::Result<EnrolmentResponse> + Send + 'static,
) -> EnrolmentResult {
    let decided = spawn_blocking(decision).await;
    let decided =
        decided.map_err(|_| EnrolmentError::Unavailable("the gateway is stopping".into()))?;
    decided.map_err(|error| EnrolmentError::Refused(format!("{error:#}")))
}

pub(crate) async fn pass_on(
    fabric: &Fabric,
    gateway: Peer,
    request: &EnrolmentRequest,
) -> io::Result<EnrolmentResult> {
    let mut stream = fabric.open(gateway, Priority::Interactive, Route::Any)?;
    let exchange = async {
        wire::write(&mut stream, &Call::Enrolment).await?;
        wire::write(&mut stream, request).await?;
        wire::read(&mut stream).await
    };
    timeout(REQUEST_TIMEOUT, exchange).await?
}

/// The gateway's disk may be old, so it decides nothing until it has heard what its site's other
/// gateways have, and at least one gateway of any site.
async fn catch_up(
    issuer: OwnedMutexGuard<Issuer>,
    others: Vec<Peer>,
    mut heard: watch::Receiver<BTreeSet<Peer>>,
) {
    let me = issuer.credentials.peer();
    let is_enough = |heard: &BTreeSet<Peer>| {
        others
            .iter()
            .all(|peer| heard.contains(peer) || (peer.site != me.site && !heard.is_empty()))
    };
    let _ = timeout(CATCH_UP_TIMEOUT, heard.wait_for(is_enough)).await;
    if issuer.credentials.doubts_root() {
        tracing::warn!("{}", describe_doubt(me));
    }
}

fn describe_doubt(gateway: Peer) -> String {
    format!(
        "{gateway} has heard no other gateway since it started, so it cannot tell whether the root key \
         has been replaced, and admits nobody new on that key's word. Wait for another gateway, or get \
         an invitation from this one. If the others are lost, run `gridspan up` with the latest secret \
         on its host while it runs"
    )
}

fn other_gateways(gateway: &Credentials) -> Vec<Peer> {
    let (me, known) = (gateway.peer(), gateway.membership());
    let joined =
        known.iter().flat_map(|known| known.gateways().filter_map(|(peer, _)| known.member(peer)));
    joined.map(|gateway| gateway.peer).filter(|&peer| peer != me).collect()
}

async fn keep_witnessing(issuer: Arc<Mutex<Issuer>>) {
    loop {
        sleep(HEARTBEAT).await;
        let mut issuer = issuer.clone().lock_owned().await;
        if let Ok(Err(error)) = spawn_blocking(move || issuer.witness()).await {
            tracing::debug!("cannot vouch for other gateways: {error:#}");
        }
    }
}

async fn read<T: serde::de::DeserializeOwned>(stream: &mut Stream, limit: u64) -> io::Result<T> {
    timeout(REQUEST_TIMEOUT, wire::read(&mut stream.take(limit))).await?
}

async fn reply(mut stream: Stream, answer: EnrolmentResult) -> io::Result<()> {
    let send = async {
        wire::write(&mut stream, &answer).await?;
        stream.shutdown().await
    };
    timeout(REQUEST_TIMEOUT, send).await?
}
