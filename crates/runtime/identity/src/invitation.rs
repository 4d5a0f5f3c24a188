//! An invitation is a key, and terms for that key's holder that a gateway or the root has signed. The
//! invitee shows the terms and proves that it has the key, which itself never travels again. So any
//! of the site's gateways can honour it, and none learns enough to use it.

use std::{
    fmt,
    str::FromStr,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use gridspan_model::{
    Name, Peer, Role, Site,
    membership::{Member, MemberPattern, Membership, Version},
};
use gridspan_transport::{Key, PublicKey, SignedMembership, Trust, wire};
use serde::{Deserialize, Serialize};

use crate::Invitee;

pub const PREFIX: &str = "gridspan1-";

const TERMS_PURPOSE: &str = "Gridspan invitation\n";
const PROOF_PURPOSE: &str = "Gridspan join\n";

/// Catches an invitation that was copied wrongly. Tampering is caught by the gateway.
const CHECKSUM_BYTES: usize = 4;

/// An invitation is as good as a certificate until it expires.
const LONGEST_INVITATION: Duration = Duration::from_secs(90 * 24 * 3600);

/// Keeps an invitation short enough to paste.
const MAX_GATEWAY_ADDRESSES: usize = 8;

/// The token with which a new member joins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invitation {
    pub terms: InvitationTerms,
    signature: Vec<u8>,
    pub(crate) key: Vec<u8>,
    /// By which the invitee knows its gateways.
    pub trust: Trust,
    /// The addresses of gateways at which it can be redeemed, the likeliest first.
    pub gateway_addresses: Vec<String>,
    /// For a gateway or a replica that the root has only just listed.
    pub(crate) charter: Option<String>,
    /// For a gateway: the root's certificate for the invitation's key.
    pub(crate) ticket: Option<String>,
}

/// What an invitation allows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InvitationTerms {
    pub site: Site,
    pub invitee: Invitee,
    pub expires: SystemTime,
    /// A revocation or a joining of a later version voids it.
    pub under: Version,
    /// The gateway that made it, or else the root did.
    pub maker: Option<Member>,
}

/// An invitee's request for a certificate, with proof that it has the invitation's key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinRequest {
    pub terms: InvitationTerms,
    invitation_key: PublicKey,
    signature: Vec<u8>,
    /// The invitee's own name, which is used only for nodes.
    pub host: Name,
    pub key: PublicKey,
    /// Covers the key, so that a gateway cannot put in its own and take the proof to another.
    proof: Vec<u8>,
}

impl Invitation {
    /// A refusal that can be foreseen goes to the operator here, and not to the invitee later.
    pub(crate) fn new(
        terms: InvitationTerms,
        maker: &Key,
        known: &SignedMembership,
    ) -> Result<Self> {
        terms.check(known, terms.peer(terms.site.0))?;
        let key = Key::generate()?;
        Ok(Self {
            signature: maker.sign(TERMS_PURPOSE, &wire::encode(&(&terms, key.public())))?,
            key: key.to_der(),
            trust: match terms.invitee {
                Invitee::Gateway { .. } => known.trust().clone(),
                _ => known.trust().of_site(terms.site),
            },
            gateway_addresses: terms.gateway_addresses(known),
            charter: None,
            ticket: None,
            terms,
        })
    }

    pub(crate) fn apply(&self, host: Name, key: PublicKey) -> Result<JoinRequest> {
        let own = Key::from_der(&self.key)?;
        Ok(JoinRequest {
            terms: self.terms.clone(),
            invitation_key: own.public(),
            signature: self.signature.clone(),
            proof: own.sign(PROOF_PURPOSE, &wire::encode(&(host, &key)))?,
            host,
            key,
        })
    }
}

impl InvitationTerms {
    pub(crate) fn expiry(valid_for: Duration) -> Result<SystemTime> {
        ensure!(valid_for <= LONGEST_INVITATION, "an invitation lasts 90 days at most");
        Ok(SystemTime::now() + valid_for)
    }

    /// Whom it admits, if a host of that name redeems it.
    pub fn peer(&self, host: Name) -> Peer {
        let (role, name) = match self.invitee {
            Invitee::Gateway { name, .. } => (Role::Gateway, name),
            Invitee::Replica(name) => (Role::Replica, name),
            Invitee::Store(name) => (Role::Store, name),
            Invitee::Nodes => (Role::Node, host),
            Invitee::User { name, .. } => (Role::User, name),
        };
        Peer { site: self.site, role, name }
    }

    /// Whether these terms still admit `peer`.
    pub(crate) fn check(&self, known: &Membership, peer: Peer) -> Result<()> {
        let site =
            known.site(peer.site).with_context(|| format!("there is no site {}", peer.site))?;
        // A revoked host may still have the invitation, and could come back under another name.
        let covers = |whom: MemberPattern| match peer.role {
            Role::Node => MemberPattern { name: None, ..whom }.covers(peer),
            _ => whom.covers(peer),
        };
        let mut revocations = known.revocations.iter();
        let is_void = revocations.any(|record| self.under < record.before && covers(record.whom))
            || self.maker.is_some_and(|maker| known.revokes(maker));
        ensure!(!is_void, "a revocation has voided this invitation: ask for a new one");
        if let Some(maker) = self.maker.filter(|&maker| known.member(maker.peer) != Some(maker)) {
            bail!(
                "{} has left or been replaced, which has voided this invitation: ask for a new one",
                maker.peer
            );
        }
        let is_spent = known.joinings(peer).any(|joined| self.under < joined);
        ensure!(!is_spent, "this invitation has been used: ask for a new one");
        match self.invitee {
            Invitee::Replica(name) => {
                ensure!(
                    !known.dismissed.contains(&peer),
                    "{peer} was dismissed: choose a new name"
                );
                ensure!(site.replicas.contains(&name), "the root has not listed {peer}");
            }
            Invitee::User { name, existing: false } => {
                let mut revocations = known.revocations.iter();
                let is_taken = known.joinings(peer).next().is_some()
                    || revocations.any(|record| record.whom.peer() == Some(peer));
                ensure!(
                    !is_taken,
                    "the name {name}@{} is taken, and jobs belong to names: choose another, or, for the same person after a lost key, add --existing",
                    peer.site
                );
            }
            _ => {}
        }
        Ok(())
    }

    /// The maker's comes first, so that a member depends on one gateway rather than two. A new
    /// gateway may be its site's first, so it is also told of other sites.
    fn gateway_addresses(&self, known: &Membership) -> Vec<String> {
        let mut gateways = Vec::from_iter(known.gateways());
        gateways.sort_by_key(|&(peer, _)| {
            let is_maker = self.maker.is_some_and(|maker| maker.peer == peer);
            (!is_maker, known.member(peer).is_none(), peer.site != self.site)
        });
        let addresses = gateways.into_iter().filter_map(|(peer, entry)| match self.invitee {
            _ if peer == self.peer(self.site.0) => None,
            _ if peer.site == self.site => Some(entry.inside.clone()),
            Invitee::Gateway { .. } => entry.outside.clone(),
            _ => None,
        });
        addresses.take(MAX_GATEWAY_ADDRESSES).collect()
    }
}

impl JoinRequest {
    pub(crate) fn is_genuine(&self, known: &SignedMembership) -> bool {
        let maker = match self.terms.maker {
            None => Some(&known.trust().root),
            Some(gateway) => known.key_of(gateway).filter(|_| gateway.peer.site == self.terms.site),
        };
        let terms = wire::encode(&(&self.terms, &self.invitation_key));
        let request = wire::encode(&(self.host, &self.key));
        maker.is_some_and(|maker| maker.has_signed(TERMS_PURPOSE, &terms, &self.signature))
            && self.invitation_key.has_signed(PROOF_PURPOSE, &request, &self.proof)
    }
}

fn checksum(body: &[u8]) -> Vec<u8> {
    blake3::hash(body).as_bytes()[..CHECKSUM_BYTES].to_vec()
}

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let body = wire::encode(self);
        write!(f, "{PREFIX}{}", URL_SAFE_NO_PAD.encode([&checksum(&body), &body[..]].concat()))
    }
}

impl FromStr for Invitation {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let parse = || {
            let bytes = URL_SAFE_NO_PAD.decode(text.trim().strip_prefix(PREFIX)?).ok()?;
            let (sum, body) = bytes.split_at_checked(CHECKSUM_BYTES)?;
            (checksum(body) == sum).then(|| wire::decode(body))
        };
        let whole = parse().context("that is not a whole invitation: copy it again")?;
        whole.context("that invitation is from another release of Gridspan")
    }
}

#[cfg(test)]
gridspan_schema::keep!(invitation, Free: Invitation);

#[cfg(test)]
gridspan_schema::keep!(invitation_secret, Fixed: InvitationTerms, PublicKey);
