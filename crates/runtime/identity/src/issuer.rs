//! What a gateway decides for its own site: it admits, renews and revokes members, and keeps its record.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use gridspan_model::{
    Peer, Role, Site,
    membership::{Member, MemberPattern, Membership, Order, Revocation, SiteRecord},
};
use gridspan_transport::{Chain, Credentials, PublicKey, SignedMembership, Subject};

use crate::{
    Amendment, Invitation, Invitee, NO_MEMBERSHIP,
    enrolment_request::EnrolmentResponse,
    invitation::{InvitationTerms, JoinRequest},
    wall_clock,
};

/// A gateway as its site's issuer.
pub struct Issuer {
    pub credentials: Credentials,
    /// The site's settings for its nodes, as TOML.
    pub node_settings: String,
}

/// Whether a gateway of `site` can carry the order out. Any other takes the root key.
pub fn is_own_affair(amendment: &Amendment, site: Site, charter: &Membership) -> bool {
    match amendment {
        Amendment::Invite { invitee: Invitee::Gateway { .. }, .. } => false,
        Amendment::Invite { site: at, invitee: Invitee::Replica(name), .. } => {
            *at == site && charter.site(site).is_some_and(|entry| entry.replicas.contains(name))
        }
        Amendment::Invite { site: at, .. } => *at == site,
        Amendment::Revoke(whom) => whom.site == site && whom.role.is_some(),
        Amendment::Drain { site: at, .. } => *at == site && !charter.draining.contains(at),
        Amendment::Retire(_) | Amendment::Dismiss(_) => false,
    }
}

/// Makes a stopped gateway trust another root, and tells its site's members to do the same.
pub fn choose_root(credentials: &Credentials, charter: &str) -> Result<()> {
    let successor = SignedMembership::open_own(charter, "")?;
    let chain = Chain::from_pem(&credentials.certificate_pem())?;
    successor.trust().verify(&chain).map_err(|_| {
        anyhow!("the new root does not know {}: this is another consortium", credentials.peer())
    })?;
    credentials.replace_root(&successor)?;
    amend_record(credentials, |record| {
        record.root = Some(Order { version: record.version, value: successor.root_pem().into() });
    })
}

impl Issuer {
    /// A gateway's first record tells everybody its key, which spends its invitation.
    pub fn begin(&mut self) -> Result<()> {
        match self.known()?.record(self.credentials.holder().member()) {
            Some(_) => Ok(()),
            None => amend_record(&self.credentials, |_| {}),
        }
    }

    /// Puts back what this gateway once signed and has lost with its disk.
    pub fn recover(&mut self, membership: &str) -> Result<()> {
        let earlier = SignedMembership::record_in(membership, &self.credentials.key().public());
        let known = self.known()?;
        let own = known.record(self.credentials.holder().member());
        let Some(earlier) = earlier.filter(|earlier| !own.is_some_and(|own| own.includes(earlier)))
        else {
            return Ok(());
        };
        tracing::warn!("another gateway has decisions of this one's that it had lost");
        amend_record(&self.credentials, |record| {
            record.version = record.version.max(earlier.version.next(wall_clock()));
            record.include(&earlier);
        })
    }

    pub fn amend(&mut self, amendment: Amendment) -> Result<EnrolmentResponse> {
        let known = self.known()?;
        let me = self.credentials.holder().member();
        let is_allowed = is_own_affair(&amendment, me.peer.site, known.charter());
        ensure!(is_allowed, "only the holder of the root key may do that");
        ensure!(known.member(me.peer) == Some(me), "{} has been revoked or replaced", me.peer);
        tracing::info!(?amendment, "the operator has given an order");
        match amendment {
            Amendment::Invite { site, invitee, valid_for } => {
                let terms = InvitationTerms {
                    site,
                    invitee,
                    expires: InvitationTerms::expiry(valid_for)?,
                    under: known.latest(Some(site)),
                    maker: Some(me),
                };
                let invitation = Invitation::new(terms, self.credentials.key(), &known)?;
                return Ok(EnrolmentResponse::Invited(invitation.into()));
            }
            Amendment::Revoke(whom) => {
                check_listed(&known, whom)?;
                amend_record(&self.credentials, |record| {
                    revoke(&mut record.revocations, Revocation { whom, before: record.version });
                })?;
            }
            Amendment::Drain { draining, .. } => amend_record(&self.credentials, |record| {
                record.draining = Some(Order { version: record.version, value: draining });
            })?,
            Amendment::Retire(_) | Amendment::Dismiss(_) => unreachable!("these take the root key"),
        }
        Ok(EnrolmentResponse::Amended { membership: self.known()?.text().into() })
    }

    pub fn join(&mut self, request: &JoinRequest) -> Result<EnrolmentResponse> {
        let JoinRequest { terms, host, key, .. } = request;
        let (known, peer) = (self.known()?, terms.peer(*host));
        let me = self.credentials.peer();
        let forged = "this consortium did not make that invitation, or it has been changed";
        ensure!(request.is_genuine(&known), forged);
        ensure!(peer.site == me.site && peer.role != Role::Gateway, "{me} cannot admit {peer}");
        ensure!(SystemTime::now() < terms.expires, "the invitation has expired: ask for a new one");
        terms.check(&known, peer)?;
        let mut member = Member { peer, joined: terms.under };
        // Nodes are too many to list.
        if peer.role != Role::Node {
            amend_record(&self.credentials, |record| {
                record.version = record.version.max(terms.under.next(wall_clock()));
                member.joined = record.version;
                record.members.push(member);
            })?;
        }
        self.certify(member, key, Vec::from_iter(terms.maker))
    }

    /// The new certificate names the old one's sponsors. Otherwise a thief could have a certificate
    /// from a stolen gateway renewed by another, and so outlast the revocation.
    pub fn renew(&mut self, certificate: &str) -> Result<EnrolmentResponse> {
        let chain = Chain::from_pem(certificate)?;
        let peer = self.credentials.check_chain(&chain).map_err(|why| anyhow!(why))?;
        let me = self.credentials.peer();
        ensure!(peer.site == me.site && peer.role != Role::Gateway, "{me} cannot certify {peer}");
        let (known, mut sponsors) = (self.known()?, chain.holder.sponsors.clone());
        sponsors.retain(|&gateway| known.retired_at(gateway).is_none());
        self.certify(chain.holder.member(), chain.key(), sponsors)
    }

    fn certify(
        &self,
        member: Member,
        key: &PublicKey,
        mut sponsors: Vec<Member>,
    ) -> Result<EnrolmentResponse> {
        let known = self.known()?;
        sponsors.retain(|&gateway| gateway != self.credentials.holder().member());
        let lifetime = match member.peer.role {
            Role::Replica => Duration::MAX,
            _ => Duration::from_secs(known.certificate_life_s),
        };
        let is_node = member.peer.role == Role::Node;
        Ok(EnrolmentResponse::Certified {
            root: known.root_pem().into(),
            certificate: self.credentials.certify(Subject {
                member,
                key,
                lifetime,
                sponsors: &sponsors,
            })?,
            membership: known.text().into(),
            settings: if is_node { self.node_settings.clone() } else { String::new() },
        })
    }

    fn known(&self) -> Result<std::sync::Arc<SignedMembership>> {
        self.credentials.membership().context(NO_MEMBERSHIP)
    }
}

/// `change` is given the gateway's record with its new version.
fn amend_record(credentials: &Credentials, change: impl FnOnce(&mut SiteRecord)) -> Result<()> {
    let known = credentials.membership().context(NO_MEMBERSHIP)?;
    let me = credentials.holder().member();
    let mut record = known.record(me).cloned().unwrap_or_default();
    record.version = known.latest(Some(me.peer.site)).next(wall_clock());
    change(&mut record);
    Ok(credentials.publish(record)?)
}

pub(crate) fn revoke(revocations: &mut Vec<Revocation>, new: Revocation) {
    revocations.retain(|earlier| earlier.whom != new.whom);
    revocations.push(new);
}

/// Catches a misspelt site, gateway or replica. Nodes are not listed, and a user may so far have
/// only an invitation.
pub(crate) fn check_listed(known: &Membership, whom: MemberPattern) -> Result<()> {
    let site = known.site(whom.site);
    ensure!(site.is_some() || known.has_dismissed(whom.site), "there is no site {}", whom.site);
    let gateways = site.iter().flat_map(|site| site.gateway_peers()).map(|(peer, _)| peer);
    let dismissed = known.retirements.iter().filter_map(|retirement| retirement.whom.peer());
    let mut listed = gateways.chain(dismissed).chain(site.iter().flat_map(|it| it.replica_peers()));
    match whom.peer() {
        Some(peer @ Peer { role: Role::Gateway | Role::Replica, .. })
            if !listed.any(|listed| listed == peer) =>
        {
            bail!("there is no {peer}")
        }
        _ => Ok(()),
    }
}
