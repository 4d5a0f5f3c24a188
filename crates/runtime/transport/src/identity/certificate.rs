//! What a chain of certificates says, and whether it is believed.
//!
//! The root signs a gateway's **ticket**, which travels in the site's secret. The gateway makes a
//! key of its own, and certifies it with the ticket. With that key it certifies its site's replicas,
//! nodes and users. So a chain is `[member, gateway, ticket]`, or `[gateway, ticket]`. In release 0.3
//! the root signed members and gateways directly, and those chains are still good.
//!
//! X.509's name constraints cannot keep a gateway to its own site, because the TLS library applies
//! them to host names only. So chains are checked here.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use gridspan_model::{
    Peer, Role, Site,
    membership::{Member, MemberPattern, Membership, Version},
};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde::{Deserialize, Serialize};
use x509_parser::{extensions::GeneralName, parse_x509_certificate};

use super::{
    IdentityError, PublicKey, SPONSOR_SCHEME, URI_SCHEME,
    key::{BACKDATING, LONGEST_LIFETIME},
};

const REVOKED: &str = "has been revoked";
const DISMISSED: &str = "is not among those that its site had when it was dismissed";

/// Whom a chain names, and when it is valid.
#[derive(Clone, Debug)]
pub struct Holder {
    pub peer: Peer,
    pub issued: SystemTime,
    /// Gateways and replicas are listed by name, and end only when they are revoked or replaced. So
    /// a consortium can start again however long it has been off.
    pub expires: SystemTime,
    /// The version with which it joined. A renewal keeps it.
    pub under: Version,
    /// The gateways on whose word it is a member, beginning with the one that signed.
    pub sponsors: Vec<Member>,
    /// The gateway that signed, unless the root did or this is a gateway.
    pub signer: Option<Member>,
}

/// A member's certificates, of the right shape. Only [`Trust::verify`] checks their signatures.
#[derive(Debug)]
pub struct Chain {
    pub holder: Holder,
    certificates: Vec<Certificate>,
}

#[derive(Debug)]
struct Certificate {
    der: CertificateDer<'static>,
    holder: Holder,
    key: PublicKey,
    is_ticket: bool,
    signed_part: Vec<u8>,
    signature: Vec<u8>,
}

/// The root's key, and the fingerprints of the gateways that are known.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trust {
    pub root: PublicKey,
    pub(super) gateways: BTreeMap<Member, String>,
    /// Whether a gateway that is not known is believed although its ticket has expired. Only a
    /// daemon that follows the membership can tell that the ticket was not used in time.
    pub(super) accepts_old_tickets: bool,
}

impl Holder {
    pub fn member(&self) -> Member {
        Member { peer: self.peer, joined: self.under }
    }

    pub fn check_validity(&self, membership: Option<&Membership>) -> Result<Peer, String> {
        if self.expires < SystemTime::now() {
            return Err(format!("the certificate of {} has expired", self.peer));
        }
        match membership.and_then(|membership| self.objection(membership)) {
            Some(why) => Err(format!("the certificate of {} {why}", self.peer)),
            None => Ok(self.peer),
        }
    }

    /// Whether this text, which another member has from [`Self::check_validity`], says that the
    /// holder has been revoked or dismissed. Expiry may be only that member's clock.
    pub fn is_shut_out_by(&self, refusal: &str) -> bool {
        let says = |why| refusal.contains(&format!("the certificate of {} {why}", self.peer));
        [REVOKED, DISMISSED].into_iter().any(says)
    }

    /// Why the membership has no place for this holder, if it has none.
    pub(super) fn objection(&self, membership: &Membership) -> Option<String> {
        if let Some(gateway) = self.sponsors.iter().find(|&&gateway| membership.revokes(gateway)) {
            return Some(format!("{REVOKED} with {}, which issued it", gateway.peer));
        }
        if membership.revokes(self.member()) {
            return Some(REVOKED.into());
        }
        if is_listed_by_name(self.peer) && membership.retired_at(self.member()).is_some() {
            return Some("has been replaced or dismissed".into());
        }
        let replicas = membership.site(self.peer.site).map_or(&[][..], |site| &site.replicas);
        if self.peer.role == Role::Replica && !replicas.contains(&self.peer.name) {
            return Some("names a replica that the root has not listed".into());
        }
        if membership.has_dismissed(self.peer.site)
            && membership.member(self.peer).is_none_or(|last| last.joined < self.under)
        {
            return Some(DISMISSED.into());
        }
        if membership.is_unlisted_namesake(self.member()) {
            let advice =
                "unless its site has only just invited the same person again, ask for another name";
            return Some(format!("is not listed, and somebody has had its name before: {advice}"));
        }
        // Those whom a retired gateway has certified get one lifetime in which to renew.
        let signer = self.signer?;
        let retired = Duration::from_millis(membership.retired_at(signer)?.0);
        // Its place went to another host first, so this is a spare invitation in other hands.
        if !membership.has_heard_of(signer) {
            return Some(format!("is from a host that never served as {}", signer.peer));
        }
        let deadline = retired.saturating_add(Duration::from_secs(membership.certificate_life_s));
        let is_late = SystemTime::UNIX_EPOCH.elapsed().is_ok_and(|now| now > deadline);
        is_late.then(|| "has expired with the gateway that issued it".into())
    }
}

impl Chain {
    pub fn from_pem(pem: &str) -> Result<Self, IdentityError> {
        let certificates = CertificateDer::pem_slice_iter(pem.as_bytes());
        let certificates = certificates.collect::<Result<Vec<_>, _>>().unwrap_or_default();
        Self::of(&certificates)
            .ok_or_else(|| IdentityError::invalid("a certificate", "it names no member"))
    }

    pub(crate) fn of(certificates: &[CertificateDer]) -> Option<Self> {
        let certificates =
            certificates.iter().map(Certificate::parse).collect::<Option<Vec<_>>>()?;
        let (first, rest) = certificates.split_first().filter(|(first, _)| !first.is_ticket)?;
        let mut holder = first.holder.clone();
        if holder.peer.role == Role::Gateway {
            holder.under = gateway_of(&certificates)?.joined;
            holder.sponsors.clear();
        } else if !rest.is_empty() {
            let signer = gateway_of(rest).filter(|signer| signer.peer.site == holder.peer.site)?;
            holder.sponsors.insert(0, signer);
            holder.signer = Some(signer);
        }
        if is_listed_by_name(holder.peer) {
            holder.expires = holder.issued.checked_add(LONGEST_LIFETIME)?;
        }
        Some(Self { holder, certificates })
    }

    pub fn key(&self) -> &PublicKey {
        &self.certificates[0].key
    }

    pub(super) fn to_der(&self) -> Vec<CertificateDer<'static>> {
        self.certificates.iter().map(|certificate| certificate.der.clone()).collect()
    }

    pub(super) fn fingerprint(&self) -> String {
        fingerprint(&self.certificates)
    }

    pub(super) fn has_expired_ticket(&self) -> bool {
        let last = self.certificates.last();
        last.is_some_and(|last| last.is_ticket && last.holder.expires < SystemTime::now())
    }
}

impl Trust {
    pub fn new(root: PublicKey) -> Self {
        Self { root, gateways: BTreeMap::new(), accepts_old_tickets: true }
    }

    /// Enough to recognise one site's gateways.
    pub fn of_site(&self, site: Site) -> Self {
        let mut trust = self.clone();
        trust.gateways.retain(|gateway, _| gateway.peer.site == site);
        trust
    }

    /// Whether both are of one consortium, though its root may have been replaced.
    pub fn is_of_the_same_consortium(&self, other: &Self) -> bool {
        self.root == other.root
            || self.gateways.iter().any(|(gateway, key)| other.gateways.get(gateway) == Some(key))
    }

    /// Whether the holder is a gateway that is known, or has its certificate from one. Such a
    /// certificate outlasts the root.
    pub(super) fn pins(&self, holder: &Holder) -> bool {
        self.gateways.contains_key(&holder.signer.unwrap_or(holder.member()))
    }

    /// Checks the signatures, and not whether the holder has expired or been revoked.
    pub fn verify(&self, chain: &Chain) -> Result<(), String> {
        let peer = chain.holder.peer;
        let foreign = || format!("this consortium did not make the certificate of {peer}");
        let (mut signers, mut unchecked) = (&chain.certificates[..], &chain.certificates[..]);
        if peer.role != Role::Gateway {
            signers = &signers[1..];
        }
        let pin =
            gateway_of(signers).and_then(|gateway| Some((gateway, self.gateways.get(&gateway)?)));
        let last = unchecked.last().expect("a chain is never empty");
        match pin {
            Some((_, known)) if *known == fingerprint(signers) => {
                unchecked = &unchecked[..unchecked.len() - signers.len() + 1];
            }
            Some((gateway, _)) => {
                return Err(format!(
                    "the invitation of {} has been used by another host",
                    gateway.peer
                ));
            }
            None if !last.is_signed_by(&self.root) => return Err(foreign()),
            None if !self.accepts_old_tickets && chain.has_expired_ticket() => {
                return Err(format!("the invitation of {} has expired", last.holder.peer));
            }
            None => {}
        }
        let is_linked = |[signed, signer]: &[Certificate; 2]| signed.is_signed_by(&signer.key);
        unchecked.array_windows().all(is_linked).then_some(()).ok_or_else(foreign)
    }
}

impl Certificate {
    fn parse(der: &CertificateDer) -> Option<Self> {
        let (_, parsed) = parse_x509_certificate(der).ok()?;
        let names = &parsed.subject_alternative_name().ok()??.value.general_names;
        let uris = |scheme| {
            names.iter().filter_map(move |name| match name {
                GeneralName::URI(uri) => uri.strip_prefix(scheme),
                _ => None,
            })
        };
        let peer = |text: &str| text.parse::<MemberPattern>().ok()?.peer();
        let sponsor = |text: &str| {
            let (gateway, joined) = text.split_once('#')?;
            Some(Member { peer: peer(gateway)?, joined: Version(joined.parse().ok()?) })
        };
        let time = |time: x509_parser::time::ASN1Time| {
            let seconds = u64::try_from(time.timestamp()).ok()?;
            SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(seconds))
        };
        let holder = Holder {
            peer: peer(uris(URI_SCHEME).next()?)?,
            issued: time(parsed.validity().not_before)?.checked_add(BACKDATING)?,
            expires: time(parsed.validity().not_after)?,
            under: Version(u64::from_be_bytes(*parsed.raw_serial().get(1..)?.first_chunk()?)),
            sponsors: uris(SPONSOR_SCHEME).map(sponsor).collect::<Option<_>>()?,
            signer: None,
        };
        Some(Self {
            der: der.clone().into_owned(),
            holder,
            key: PublicKey(parsed.public_key().subject_public_key.data.to_vec()),
            is_ticket: parsed.is_ca(),
            signed_part: parsed.tbs_certificate.as_ref().to_vec(),
            signature: parsed.signature_value.data.to_vec(),
        })
    }

    fn is_signed_by(&self, key: &PublicKey) -> bool {
        key.has_signed("", &self.signed_part, &self.signature)
    }
}

/// The gateway whose chain this is. Its version is the one that the root signed, since a ticket's
/// holder can write whatever it likes in the certificate beneath.
fn gateway_of(certificates: &[Certificate]) -> Option<Member> {
    let signed_by_root = match certificates {
        [own] if !own.is_ticket => own,
        [own, ticket] if !own.is_ticket && ticket.is_ticket => {
            Some(ticket).filter(|ticket| ticket.holder.peer == own.holder.peer)?
        }
        _ => return None,
    };
    Some(signed_by_root.holder.member()).filter(|member| member.peer.role == Role::Gateway)
}

fn fingerprint(certificates: &[Certificate]) -> String {
    let mut hasher = blake3::Hasher::new();
    certificates.iter().for_each(|certificate| _ = hasher.update(&certificate.der));
    hex::encode(&hasher.finalize().as_bytes()[..16])
}

fn is_listed_by_name(peer: Peer) -> bool {
    peer.role.is_on_overlay()
}
