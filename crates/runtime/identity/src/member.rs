//! What a member does for itself: join, renew, and request amendments.

use std::{
    fs, io,
    path::Path,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, select_ok};
use gridspan_model::{
    Name, Peer, Role, Site,
    config::{Config, SiteConfig},
    membership::Member,
};
use gridspan_protocol::call::Call;
use gridspan_transport::{
    Chain, Credentials, Home, Key, PublicKey, SignedMembership, Stream, Subject, Trust, dial,
    dial_as_applicant, inquire, wire,
};
use tokio::time::{sleep, timeout};

use crate::{
    Amendment, Invitation, NO_MEMBERSHIP, admission,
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
    Home::claim(folder)?;
    let home = match invitation.ticket.as_ref().zip(invitation.charter.as_ref()) {
        Some((ticket, charter)) => {
            Home { config, credentials: become_gateway(invitation, ticket, charter).await? }
        }
        None => {
            let key = admission::key_for(folder, invitation)?;
            apply(invitation, host, key, &config, retry_for).await?
        }
    };
    home.save(folder)?;
    admission::forget_key(folder, invitation)?;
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
    let key = Key::generate()?;
    let certificate = certify_gateway(invitation, ticket, &key)?;
    let root = SignedMembership::open_own(charter, "")?.root_pem().into();
    let credentials = Credentials::new(root, certificate.clone(), key)?;
    credentials.adopt_membership(charter)?;
    match announce(trust, gateway_addresses, charter, Some(certificate)).await? {
        Some(doubt) => {
            bail!("this gateway has not joined, so try again when this is mended: {doubt}")
        }
        None => Ok(credentials),
    }
}

fn certify_gateway(invitation: &Invitation, ticket: &str, key: &Key) -> Result<String> {
    let peer = invitation.terms.peer(invitation.terms.site.0);
    let member = Member { peer, joined: invitation.terms.under };
    let subject = Subject { member, key: &key.public(), lifetime: Duration::MAX, sponsors: &[] };
    Ok(Key::from_der(&invitation.key)?.certify(Some(peer), subject)? + ticket)
}

/// For a gateway that has joined, and has a fresh invitation for its own place. Others that had not
/// heard from it before its first one expired believe it on the strength of this one.
pub async fn introduce(gateway: &Credentials, invitation: &Invitation) -> Result<()> {
    let (known, me) = (gateway.membership().context(NO_MEMBERSHIP)?, gateway.holder().member());
    let Some((ticket, text)) = invitation.ticket.as_ref().zip(known.introduction_of(me)) else {
        return Ok(());
    };
    let others = known.gateways().filter(|&(peer, _)| peer != me.peer);
    let addresses = Vec::from_iter(others.filter_map(|(peer, entry)| {
        if peer.site == me.peer.site { Some(entry.inside.clone()) } else { entry.outside.clone() }
    }));
    let certificate = certify_gateway(invitation, ticket, gateway.key())?;
    // Those that know it already object to a second certificate.
    let _ = announce(known.trust(), &addresses, &text, Some(certificate)).await;
    Ok(())
}

/// Tells those of the gateways that answer of a charter. Fails if one objects to the certificate.
/// If some have answered and none would take it yet, returns the reason of one.
pub async fn announce(
    trust: &Trust,
    addresses: &[String],
    charter: &str,
    certificate: Option<String>,
) -> Result<Option<String>> {
    let application = Application::Announce { charter: charter.into(), certificate };
    let tell = async |address: &String| {
        exchange(dial_as_applicant(trust, address).await?, &application).await
    };
    let mut is_taken = false;
    let mut doubt = None;
    for answer in join_all(addresses.iter().map(tell)).await.into_iter().flatten() {
        match answer {
            Ok(_) => is_taken = true,
            Err(EnrolmentError::Refused(why)) => bail!(why),
            Err(EnrolmentError::Unavailable(why)) => doubt = Some(why),
        }
    }
    Ok(doubt.filter(|_| !is_taken))
}

async fn apply(
    invitation: &Invitation,
    host: Name,
    key: Key,
    config: &Config,
    retry_for: Duration,
) -> Result<Home> {
    let Invitation { trust, gateway_addresses, .. } = invitation;
    ensure!(!gateway_addresses.is_empty(), "the invitation names no gateway that could be asked");
    let application = Application::Join(invitation.apply(host, key.public())?.into());
    let response = retry(retry_for, || async {
        if let Some(charter) = &invitation.charter {
            let announced = announce(trust, gateway_addresses, charter, None).await;
            announced.map_err(|why| io::Error::new(io::ErrorKind::PermissionDenied, why))?;
        }
        let gateway = race(gateway_addresses, |address| dial_as_applicant(trust, address)).await?;
        exchange(gateway, &application).await
    });
    let EnrolmentResponse::Certified { root, certificate, membership, settings } = response.await?
    else {
        bail!("the gateway sent no certificate");
    };
    // A gateway's invitation outlasts a change of root, and by now it has admitted the member.
    ensure!(
        PublicKey::of(&root)? == trust.root || invitation.terms.maker.is_some(),
        "the gateway has another root than the invitation"
    );
    let credentials = Credentials::new(root, certificate, key)?;
    credentials.adopt_membership(&membership)?;
    let mut settings = overlay(config, settings.parse()?)?;
    if matches!(credentials.peer().role, Role::Replica | Role::Store) {
        settings.ports = config.ports.or(settings.ports);
    }
    Ok(Home { config: settings, credentials })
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
    let holder = Chain::from_pem(&certificate)?.holder;
    if holder.expires < SystemTime::now() {
        bail!("the new certificate has expired already: the gateway's clock or this one is wrong");
    }
    // A gateway keeps a sponsor of whose dismissal it has not heard. No second renewal would follow,
    // and that sponsor's revocation would end this member.
    if let Some(known) = credentials.membership() {
        let theirs = SignedMembership::open_own(&membership, known.root_pem())?;
        for sponsor in holder.sponsors {
            let is_unheard =
                known.retired_at(sponsor).is_some() && theirs.retired_at(sponsor).is_none();
            ensure!(!is_unheard, "the gateway has not yet heard that {} has left", sponsor.peer);
        }
    }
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

/// Has the running gateway whose home this is hear all that a site has decided so far. Returns those
/// of that site's gateways that did not answer.
pub async fn catch_up(home: &Home, site: Site, retry_for: Duration) -> Result<Vec<Peer>> {
    match ask_own_gateway(home, EnrolmentRequest::CatchUp(site), retry_for).await? {
        EnrolmentResponse::CaughtUp(silent) => Ok(silent),
        other => bail!("the gateway answered with {other:?}"),
    }
}

async fn ask_own_gateway(
    home: &Home,
    request: EnrolmentRequest,
    retry_for: Duration,
) -> Result<EnrolmentResponse> {
    let (credentials, me) = (&home.credentials, home.credentials.peer());
    let Some(address) = home.config.address(me.site, me) else {
        bail!("this is the home of {me}, and orders are given from a gateway's");
    };
    let response = retry(retry_for, || async {
        exchange(call(credentials, address, &Call::Enrolment).await?, &request).await
    });
    response.await
}

async fn instruct(
    home: &Home,
    request: EnrolmentRequest,
    retry_for: Duration,
) -> Result<Option<Invitation>> {
    match ask_own_gateway(home, request, retry_for).await? {
        EnrolmentResponse::Invited(invitation) => Ok(Some(*invitation)),
        EnrolmentResponse::Amended { membership } => {
            Ok(home.credentials.adopt_membership(&membership).map(|()| None)?)
        }
        other => bail!("the gateway answered with {other:?}"),
    }
}

/// For commands, which do not run long enough to follow the membership.
pub async fn refresh_membership(credentials: &Credentials) -> Result<()> {
    adopt_from(credentials, call_gateway(credentials, &Call::Membership).await?).await
}

/// The same from the gateway at this address, for a member that knows only addresses that have gone.
pub async fn refresh_membership_through(credentials: &Credentials, address: &str) -> Result<()> {
    adopt_from(credentials, call(credentials, address, &Call::Membership).await?).await
}

async fn adopt_from(credentials: &Credentials, mut stream: Stream) -> Result<()> {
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

/// Dials a gateway, also if it or the root has been replaced while this member was out of touch.
pub async fn dial_gateway(credentials: &Credentials, address: &str) -> io::Result<(Peer, Stream)> {
    let dialled = dial(credentials, address).await;
    let is_refused = dialled.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::PermissionDenied);
    if is_refused
        && credentials.peer().role != Role::Gateway
        && Box::pin(inquire(credentials, address, &Call::Membership)).await.unwrap_or(false)
    {
        return dial(credentials, address).await;
    }
    dialled
}

pub(crate) async fn call(
    credentials: &Credentials,
    address: &str,
    what: &Call,
) -> io::Result<Stream> {
    let (peer, mut stream) = dial_gateway(credentials, address).await?;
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
