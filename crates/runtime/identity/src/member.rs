//! What a member does for itself: join, renew, and request amendments.

use std::{
    fs, io,
    path::Path,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, select_ok};
use gridspan_model::{
    Name, Role,
    config::{Config, SiteConfig},
    membership::Member,
};
use gridspan_protocol::call::Call;
use gridspan_transport::{
    Credentials, Home, Key, PublicKey, SignedMembership, Stream, Subject, Trust, dial_as_applicant,
    wire,
};
use tokio::time::{sleep, timeout};

use crate::{
    Amendment, Invitation, NO_MEMBERSHIP,
    consortium::overlay,
    enrolment::REQUEST_TIMEOUT,
    enrolment_request::{
        Application, EnrolmentError, EnrolmentRequest, EnrolmentResponse, EnrolmentResult,
    },
    local_site,
};

/// If a gateway has not finished its handshake after this long, the next is tried as well.
const HEAD_START: Duration = Duration::from_millis(500);

const RETRY_AFTER: Duration = Duration::from_millis(500);

/// Makes a key, has it certified, and writes the home, with the site's settings laid over `config`.
/// Retries for as long as `retry_for`.
pub async fn join(
    folder: &Path,
    invitation: &Invitation,
    host: Name,
    config: Config,
    retry_for: Duration,
) -> Result<Home> {
    // Check first that the folder is writable, since a later failure would waste the invitation.
    let trial = folder.join(format!(".trial-{:x}", rand::random::<u64>()));
    let writable = fs::create_dir_all(&trial).and_then(|()| fs::remove_dir(&trial));
    writable.with_context(|| format!("cannot write in {}", folder.display()))?;
    let home = match invitation.ticket.as_ref().zip(invitation.charter.as_ref()) {
        Some((ticket, charter)) => {
            Home { config, credentials: become_gateway(invitation, ticket, charter).await? }
        }
        None => apply(invitation, host, &config, retry_for).await?,
    };
    home.save(folder)?;
    Ok(home)
}

/// A gateway certifies itself with its ticket, so it needs no other to be running.
async fn become_gateway(
    invitation: &Invitation,
    ticket: &str,
    charter: &str,
) -> Result<Credentials> {
    let Invitation { terms, trust, gateway_addresses, .. } = invitation;
    ensure!(SystemTime::now() < terms.expires, "the invitation has expired: ask for a new one");
    let (key, peer) = (Key::generate()?, terms.peer(terms.site.0));
    let member = Member { peer, joined: terms.under };
    let subject = Subject { member, key: &key.public(), lifetime: Duration::MAX, sponsors: &[] };
    let certificate = Key::from_der(&invitation.key)?.certify(Some(peer), subject)? + ticket;
    let root = SignedMembership::open_own(charter, "")?.root_pem().into();
    let credentials = Credentials::new(root, certificate.clone(), key)?;
    credentials.adopt_membership(charter)?;
    announce(trust, gateway_addresses, charter, Some(certificate)).await?;
    Ok(credentials)
}

/// Tells those of the gateways that answer of a charter. Fails if one objects to the certificate.
pub async fn announce(
    trust: &Trust,
    addresses: &[String],
    charter: &str,
    certificate: Option<String>,
) -> Result<()> {
    let application = Application::Announce { charter: charter.into(), certificate };
    let tell = async |address: &String| {
        exchange(dial_as_applicant(trust, address).await?, &application).await
    };
    for answer in join_all(addresses.iter().map(tell)).await {
        if let Ok(Err(EnrolmentError::Refused(why))) = answer {
            bail!(why);
        }
    }
    Ok(())
}

async fn apply(
    invitation: &Invitation,
    host: Name,
    config: &Config,
    retry_for: Duration,
) -> Result<Home> {
    let Invitation { trust, gateway_addresses, .. } = invitation;
    ensure!(!gateway_addresses.is_empty(), "the invitation names no gateway that could be asked");
    let key = Key::generate()?;
    let application = Application::Join(invitation.apply(host, key.public())?.into());
    let response = retry(retry_for, || async {
        if let Some(charter) = &invitation.charter {
            announce(trust, gateway_addresses, charter, None).await.map_err(io::Error::other)?;
        }
        let gateway = race(gateway_addresses, |address| dial_as_applicant(trust, address)).await?;
        exchange(gateway, &application).await
    });
    let EnrolmentResponse::Certified { root, certificate, membership, settings } = response.await?
    else {
        bail!("the gateway sent no certificate");
    };
    ensure!(
        PublicKey::of(&root)? == trust.root,
        "the gateway has another root than the invitation"
    );
    let credentials = Credentials::new(root, certificate, key)?;
    credentials.adopt_membership(&membership)?;
    Ok(Home { config: overlay(config, settings.parse()?)?, credentials })
}

/// Gets a new certificate for the same key, and the latest membership.
pub async fn renew(credentials: &Credentials, retry_for: Duration) -> Result<()> {
    if credentials.peer().role == Role::Gateway {
        return refresh_membership(credentials).await;
    }
    let request = EnrolmentRequest::Renew { certificate: credentials.certificate_pem() };
    let response = retry(retry_for, || async {
        exchange(call_gateway(credentials, &Call::Enrolment).await?, &request).await
    });
    let EnrolmentResponse::Certified { certificate, membership, .. } = response.await? else {
        bail!("the gateway sent no certificate");
    };
    credentials.adopt_certificate(certificate)?;
    Ok(credentials.adopt_membership(&membership)?)
}

/// Has the running gateway whose home this is carry out an order.
pub async fn request_amendment(
    home: &Home,
    amendment: Amendment,
    retry_for: Duration,
) -> Result<Option<Invitation>> {
    instruct(home, EnrolmentRequest::Amend(amendment), retry_for).await
}

/// Hands what the root has signed to the running gateway whose home this is.
pub async fn publish(home: &Home, signed: &SignedMembership, retry_for: Duration) -> Result<()> {
    instruct(home, EnrolmentRequest::Publish(signed.text().into()), retry_for).await?;
    let is_adopted = home.credentials.membership().is_some_and(|known| {
        known.version >= signed.version && known.has_revocations_of(signed.charter())
    });
    ensure!(
        is_adopted,
        "the gateway trusts another root, or has heard more of this one than its folder has"
    );
    Ok(())
}

async fn instruct(
    home: &Home,
    request: EnrolmentRequest,
    retry_for: Duration,
) -> Result<Option<Invitation>> {
    let (credentials, me) = (&home.credentials, home.credentials.peer());
    let Some(address) = home.config.address(me.site, me) else {
        bail!("this is the home of {me}, and orders are given from a gateway's");
    };
    let response = retry(retry_for, || async {
        exchange(call(credentials, address, &Call::Enrolment).await?, &request).await
    });
    match response.await? {
        EnrolmentResponse::Invited(invitation) => Ok(Some(*invitation)),
        EnrolmentResponse::Amended { membership } => {
            Ok(credentials.adopt_membership(&membership).map(|()| None)?)
        }
        other => bail!("the gateway answered with {other:?}"),
    }
}

/// For commands, which do not run long enough to follow the membership.
pub async fn refresh_membership(credentials: &Credentials) -> Result<()> {
    let mut stream = call_gateway(credentials, &Call::Membership).await?;
    let text: Option<String> = timeout(REQUEST_TIMEOUT, wire::read(&mut stream)).await??;
    Ok(credentials.adopt_membership(&text.context(NO_MEMBERSHIP)?)?)
}

/// Makes the call on one of this site's gateways: any, but a gateway's own first.
pub async fn call_gateway(credentials: &Credentials, what: &Call) -> io::Result<Stream> {
    let (me, membership) = (credentials.peer(), credentials.membership());
    let sites = membership.as_ref().map_or(&[][..], |membership| &membership.sites);
    let here = local_site(credentials, sites).await?;
    let site = sites.iter().find(|site| site.name == here);
    let mut gateways: Vec<_> = site.into_iter().flat_map(SiteConfig::gateway_peers).collect();
    gateways.sort_by_cached_key(|(peer, _)| (*peer != me, rand::random::<u32>()));
    let addresses: Vec<_> = gateways.into_iter().map(|(_, entry)| entry.inside.clone()).collect();
    race(&addresses, |address| call(credentials, address, what)).await
}

pub(crate) async fn call(
    credentials: &Credentials,
    address: &str,
    what: &Call,
) -> io::Result<Stream> {
    let (peer, mut stream) = gridspan_transport::dial(credentials, address).await?;
    if peer.role != Role::Gateway {
        return Err(io::Error::other(format!("{peer} answered at {address}, not a gateway")));
    }
    wire::write(&mut stream, what).await?;
    Ok(stream)
}

/// The first connection that succeeds. If all fail, a refusal is reported in preference to other
/// errors.
async fn race<'a, F: Future<Output = io::Result<Stream>>>(
    addresses: &'a [String],
    connect: impl Fn(&'a str) -> F,
) -> io::Result<Stream> {
    if addresses.is_empty() {
        return Err(io::Error::other("the membership lists no gateway for this site"));
    }
    let refusal = std::sync::OnceLock::new();
    let attempts = addresses.iter().zip(0..).map(|(address, turn)| {
        let (attempt, refusal) = (connect(address), &refusal);
        Box::pin(async move {
            sleep(HEAD_START * turn).await;
            attempt.await.inspect_err(|error| {
                if error.kind() == io::ErrorKind::PermissionDenied {
                    refusal.get_or_init(|| error.to_string());
                }
            })
        })
    });
    let attempts: Vec<_> = attempts.collect();
    select_ok(attempts).await.map(|(stream, _)| stream).map_err(|last| match refusal.get() {
        Some(why) => io::Error::new(io::ErrorKind::PermissionDenied, why.clone()),
        None => last,
    })
}

async fn exchange(
    mut stream: Stream,
    question: &impl serde::Serialize,
) -> io::Result<EnrolmentResult> {
    wire::write(&mut stream, question).await?;
    timeout(2 * REQUEST_TIMEOUT, wire::read(&mut stream)).await?
}

/// Gateways that have only just been started take a moment to listen, and to find each other.
async fn retry<F: Future<Output = io::Result<EnrolmentResult>>>(
    retry_for: Duration,
    attempt: impl Fn() -> F,
) -> Result<EnrolmentResponse> {
    let began = Instant::now();
    loop {
        let reason = match attempt().await {
            Ok(Ok(response)) => return Ok(response),
            Ok(Err(EnrolmentError::Refused(why))) => bail!(why),
            Ok(Err(EnrolmentError::Unavailable(why))) => why,
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => bail!(error),
            Err(error) => format!("no gateway answers; is one running? {error}"),
        };
        ensure!(began.elapsed() < retry_for, reason);
        sleep(RETRY_AFTER).await;
    }
}
