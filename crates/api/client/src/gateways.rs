//! Reaches the client API of whichever of the site's gateways is answering.

use std::{
    fmt::Display,
    io,
    sync::Arc,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant, SystemTime},
};

use futures::future::select_ok;
use gridspan_model::{Role, Site, job::Blob};
use gridspan_protocol::{
    call::Call,
    client_api::{ApiError, ApiRequest},
};
use gridspan_transport::{Credentials, Holder, Home, heartbeat, wire};
use serde::de::DeserializeOwned;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::UnixStream,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::Error;

/// A gateway in the same site that has not shaken hands by now is raced against the next one.
const HEAD_START: Duration = Duration::from_millis(100);

/// Long enough for the gateway to notice a dead replica and turn to another.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);
/// The most of a file's bytes that are sent or received under one time limit.
pub const STEP_BYTES: usize = 256 << 10;

/// A certificate is renewed once it is this old, or has had a tenth of its life. The membership comes
/// with it, so a user also hears of gateways that have moved.
const RENEWAL_AGE: Duration = Duration::from_secs(24 * 3600);

/// All that an authority which is out of reach can cost a command.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);

trait Duplex: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Duplex for T {}

/// The way in which a client reaches its site's gateways.
pub enum Gateways {
    /// A user dials them with a certificate.
    Dialled {
        credentials: Box<Credentials>,
        /// It only grows.
        addresses: Mutex<Vec<String>>,
        /// Whose gateways those are, unless the user has named the addresses.
        site: Option<Site>,
        preferred: AtomicUsize,
        renewal_tried: Arc<Mutex<Option<Instant>>>,
    },
    /// A rank's node relays, and vouches that the rank acts for its job's owner.
    Relayed(gridspan_rank::Node),
}

/// A stream to a gateway, which carries one request and its answer.
pub struct Connection {
    stream: Box<dyn Duplex>,
    gateway: String,
    /// A wait on one connection may outlast the certificate.
    _renewing: Option<AbortOnDropHandle<()>>,
}

impl Gateways {
    /// Sends a request on a new connection.
    pub async fn open(&self, request: &ApiRequest) -> Result<Connection, Error> {
        let mut connection = self.connect().await?;
        connection.send(request).await?;
        Ok(connection)
    }

    /// Makes one request that is followed by no bulk bytes.
    pub async fn call<T: DeserializeOwned>(&self, request: &ApiRequest) -> Result<T, Error> {
        self.open(request).await?.answer().await
    }

    /// The same, for an answer of any size.
    pub async fn call_in_bulk<T: DeserializeOwned>(
        &self,
        request: &ApiRequest,
    ) -> Result<T, Error> {
        let mut connection = self.open(request).await?;
        let heard = heartbeat::listen_in_bulk(&mut connection.stream).await;
        connection.decode(heard)
    }

    async fn connect(&self) -> Result<Connection, Error> {
        let (credentials, addresses, preferred, tried) = match self {
            Self::Dialled { credentials, addresses, preferred, renewal_tried, .. } => {
                renew_if_due(credentials, renewal_tried).await;
                (credentials, &addresses.lock().unwrap().clone(), preferred, renewal_tried)
            }
            Self::Relayed(node) => {
                let stream = node.client_api().and_then(|stream| {
                    stream.set_nonblocking(true)?;
                    UnixStream::from_std(stream)
                });
                let stream = stream.map_err(|error| unreachable("this rank's node", error))?;
                return Ok(Connection {
                    stream: Box::new(stream),
                    gateway: "this rank's node".into(),

                    _renewing: None,
                });
            }
        };
        let first = preferred.load(Relaxed);
        let attempts = (0..addresses.len()).map(|turn| {
            Box::pin(async move {
                let index = (first + turn) % addresses.len();
                if turn > 0 {
                    sleep(HEAD_START * turn as u32).await;
                }
                dial(credentials, &addresses[index]).await.map(|connection| (index, connection))
            })
        });
        let ((index, connection), _) =
            select_ok(attempts).await.inspect_err(|_| self.look_for_successors())?;
        preferred.store(index, Relaxed);
        let renewing = tokio::spawn(keep_renewed(Credentials::clone(credentials), tried.clone()));
        Ok(Connection { _renewing: Some(AbortOnDropHandle::new(renewing)), ..connection })
    }

    /// Takes up the gateways that the home has heard of since this client began.
    fn look_for_successors(&self) {
        let Self::Dialled { credentials, addresses, site: Some(site), .. } = self else { return };
        let Some(home) = credentials.home().and_then(|home| Home::load(home).ok()) else { return };
        if let Some(membership) = home.credentials.membership() {
            let _ = credentials.adopt_membership(membership.text());
        }
        let mut known = addresses.lock().unwrap();
        for gateway in home.config.site(*site).into_iter().flat_map(|site| &site.gateways) {
            if !known.contains(&gateway.inside) {
                known.push(gateway.inside.clone());
            }
        }
    }

    pub fn count(&self) -> usize {
        if let Self::Dialled { addresses, .. } = self { addresses.lock().unwrap().len() } else { 1 }
    }

    /// Reaches that one of [`count`](Self::count) gateways, and no other.
    pub async fn connect_to(&self, index: usize) -> Result<Connection, Error> {
        match self {
            Self::Dialled { credentials, addresses, .. } => {
                let address = addresses.lock().unwrap()[index].clone();
                dial(credentials, &address).await
            }
            Self::Relayed(_) => self.connect().await,
        }
    }

    /// Prefers the next gateway. One may accept connections and yet be cut off from the other
    /// sites, so each retry starts at a different one.
    pub fn rotate(&self) {
        if let Self::Dialled { preferred, .. } = self {
            preferred.fetch_add(1, Relaxed);
        }
    }
}

impl Connection {
    pub fn into_stream(self) -> impl AsyncRead + AsyncWrite + Send {
        self.stream
    }

    pub async fn send(&mut self, request: &impl serde::Serialize) -> Result<(), Error> {
        let sent = within(heartbeat::SILENCE, wire::write(&mut self.stream, request)).await;
        sent.map_err(|error| self.broken(error))
    }

    pub async fn send_bytes(&mut self, step: &[u8]) -> Result<(), Error> {
        let sending = async {
            self.stream.write_all(step).await?;
            self.stream.flush().await
        };
        within(heartbeat::SILENCE, sending).await.map_err(|error| self.broken(error))
    }

    /// Hands `take` the next `left` bytes, a step at a time.
    pub async fn receive_bytes(
        &mut self,
        mut left: u64,
        mut take: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut buffer = vec![0; STEP_BYTES];
        while left > 0 {
            let step = &mut buffer[..left.min(STEP_BYTES as u64) as usize];
            let read = within(STALL_TIMEOUT, self.stream.read_exact(step)).await;
            left -= read.map_err(|error| self.broken(error))? as u64;
            take(step)?;
        }
        Ok(())
    }

    /// Hands `take` the blob that comes next, a step at a time, each with its offset. What it was
    /// given counts only if this succeeds. `what` names the blob in an error.
    pub async fn receive_blob(
        &mut self,
        blob: Blob,
        what: impl Display,
        mut take: impl FnMut(u64, &[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut hasher = blake3::Hasher::new();
        let step = |step: &[u8]| take(hasher.count(), step).map(|()| _ = hasher.update(step));
        self.receive_bytes(blob.bytes, step).await?;
        require_sound(&hasher, blob, what)
    }

    pub async fn answer<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        let heard = heartbeat::listen(&mut self.stream).await;
        self.decode(heard)
    }

    fn decode<T>(&self, heard: io::Result<Result<T, ApiError>>) -> Result<T, Error> {
        match heard.map_err(|error| self.broken(error))? {
            Ok(answer) => Ok(answer),
            Err(ApiError::Unavailable(why)) => Err(Error::Unavailable(why)),
            Err(ApiError::Invalid(why)) => Err(Error::Invalid(why)),
            Err(ApiError::Forbidden(why)) => Err(Error::Forbidden(why)),
        }
    }

    /// The error for a connection that broke. The gateway may have acted on the request, so the
    /// outcome is unknown.
    fn broken(&self, error: io::Error) -> Error {
        match unreachable(&self.gateway, error) {
            Error::Unavailable(why) => Error::Unknown(why),
            refusal => refusal,
        }
    }
}

pub fn require_sound(
    received: &blake3::Hasher,
    blob: Blob,
    what: impl Display,
) -> Result<(), Error> {
    let damaged = || Error::Unknown(format!("{what} arrived damaged; fetch it again"));
    (received.finalize() == blob.digest.0).then_some(()).ok_or_else(damaged)
}

fn renewal_age(Holder { issued, expires, .. }: &Holder) -> Duration {
    RENEWAL_AGE.min(expires.duration_since(*issued).unwrap_or_default() / 10)
}

async fn keep_renewed(credentials: Credentials, tried: Arc<Mutex<Option<Instant>>>) {
    loop {
        sleep(renewal_age(&credentials.holder()).max(RENEWAL_TIMEOUT)).await;
        renew_if_due(&credentials, &tried).await;
    }
}

/// After a failure a later command tries again, since most of the certificate's life is left.
async fn renew_if_due(credentials: &Credentials, tried: &Mutex<Option<Instant>>) {
    let holder = credentials.holder();
    let age = renewal_age(&holder);
    {
        let mut tried = tried.lock().unwrap();
        let is_due = SystemTime::now() >= holder.issued + age || credentials.has_lost_its_issuer();
        if !is_due || tried.is_some_and(|at| at.elapsed() < age) {
            return;
        }
        *tried = Some(Instant::now());
    }
    let _ = timeout(RENEWAL_TIMEOUT, gridspan_identity::renew(credentials, Duration::ZERO)).await;
}

async fn dial(credentials: &Credentials, address: &str) -> Result<Connection, Error> {
    let gateway = format!("the gateway at {address}");
    if credentials.expires() < SystemTime::now() {
        // It may have been renewed during a long wait. If not, the gateway will say so.
        let _ = credentials.reload_certificate();
    }
    let opening = async {
        let (peer, mut stream) = gridspan_identity::dial_gateway(credentials, address).await?;
        if peer.role != Role::Gateway {
            return Err(io::Error::other(format!("it is {peer}")));
        }
        wire::write(&mut stream, &Call::ClientApi).await?;
        Ok(stream)
    };
    match within(heartbeat::SILENCE, opening).await {
        Ok(stream) => Ok(Connection { stream: Box::new(stream), gateway, _renewing: None }),
        // A gateway that hung up was reached, so the user is not at the wrong site.
        Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {
            Err(Error::Unavailable(error.to_string()))
        }
        Err(error) => Err(match unreachable(&gateway, error) {
            Error::Unavailable(why) => {
                Error::Unavailable(format!("{why} (if you are at another site, set GRIDSPAN_SITE)"))
            }
            refusal => refusal,
        }),
    }
}

async fn within<T>(limit: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(limit, work).await?
}

fn unreachable(gateway: &str, error: io::Error) -> Error {
    if error.kind() == io::ErrorKind::Unsupported {
        return Error::Unavailable(format!("{gateway} runs another release of Gridspan: {error}"));
    }
    if error.kind() == io::ErrorKind::PermissionDenied {
        return Error::Forbidden(format!("{gateway} and this certificate do not agree: {error}"));
    }
    Error::Unavailable(format!("{gateway} does not answer: {error}"))
}
