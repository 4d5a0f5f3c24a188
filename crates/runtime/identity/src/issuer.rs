//! What a gateway decides for its own site: it admits, renews and revokes members, and keeps its record.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use gridspan_model::{
    Peer, Role, Site,
    membership::{
        Member, MemberPattern, Membership, Order, Redemption, Revocation, RootAdmission,
        SiteRecord, Version,
    },
};
use gridspan_transport::{Chain, Credentials, PublicKey, SignedMembership, Subject};

use crate::{
    Amendment, Invitation, Invitee, NO_MEMBERSHIP, admission,
    consortium::settings_for,
    enrolment_request::EnrolmentResponse,
    invitation::{InvitationTerms, JoinRequest},
    wall_clock,
};

/// A gateway as its site's issuer.
pub struct Issuer {
    pub credentials: Credentials,
    /// The gateway's own, of which members get their parts.
    pub settings: toml::Table,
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
        Amendment::Retire(whom) => whom.site == site && whom.role == Role::Store,
        Amendment::Dismiss(_) | Amendment::Reinstate(_) | Amendment::ExpectSuccessor(..) => false,
    }
}

/// Refuses a new root that would undo what has been done with the old one since it was made. A thief
/// of the old one could keep doing things, so the operator may `abandon_changes`.
pub fn check_root(credentials: &Credentials, charter: &str, abandon_changes: bool) -> Result<()> {
    let successor = SignedMembership::open_own(charter, "")?;
    let chain = Chain::from_pem(&credentials.certificate_pem())?;
    successor.trust().verify(&chain).map_err(|_| {
        anyhow!("the new root does not know {}: this is another consortium", credentials.peer())
    })?;
    let known = credentials.membership().context(NO_MEMBERSHIP)?;
    let added =
        successor.dropped_from(known.charter()).filter(|_| known.version > successor.version);
    let mut serving = successor.gateways().filter_map(|(peer, _)| known.member(peer));
    let joined = serving.find(|&it| !successor.has_heard_of(it) && !successor.revokes(it));
    let change = match added.or(joined.map(|it| it.peer)) {
        _ if abandon_changes => return Ok(()),
        _ if !successor.has_dismissals_of(known.charter()) => {
            "a member has been dismissed since this root key was made, and would come back".into()
        }
        Some(peer) => {
            format!("{peer} has come since this root key was made, and would be shut out")
        }
        None => return Ok(()),
    };
    Err(anyhow!(
        "{change}: make another on this host, and give every gateway that one. If a thief of the old key did that, give --abandon-changes"
    ))
}

/// Makes a gateway trust another root, after [`check_root`], and tells its site's members to do the
/// same. Whom the old root has revoked since the new one was made stays revoked, by the gateway's own
/// record.
pub fn choose_root(credentials: &Credentials, charter: &str) -> Result<()> {
    let successor = SignedMembership::open_own(charter, "")?;
    let known = credentials.membership().context(NO_MEMBERSHIP)?;
    let missed = successor.lacks_of(known.charter());
    // The order comes first, since the gateway follows it even if this is interrupted.
    amend_record(credentials, |record| {
        Revocation::take_over(&mut record.revocations, &missed);
        record.root = Some(Order { version: record.version, value: successor.root_pem().into() });
    })?;
    Ok(credentials.replace_root(&successor)?)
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
        })?;
        // One of them may be the choice of this text's root.
        Ok(self.credentials.adopt_membership(membership)?)
    }

    /// Vouches for the gateways that it has heard from, once their invitations have expired.
    pub fn witness(&mut self) -> Result<()> {
        let (known, me) = (self.known()?, self.credentials.holder().member());
        let witnessed = known.in_need_of_witness().collect();
        if known.record(me).is_none_or(|own| own.witnessed.is_superset(&witnessed)) {
            return Ok(());
        }
        amend_record(&self.credentials, |record| {
            // Nobody has ordered this, so a wrong clock must leave no trace.
            record.version = Version(known.latest(Some(me.peer.site)).0 + 1);
            record.witnessed = witnessed;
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
            Amendment::Retire(host) => {
                let host = known.member(host).with_context(|| format!("there is no {host}"))?;
                amend_record(&self.credentials, |record| _ = record.leaving.insert(host))?;
            }
            Amendment::Dismiss(_) | Amendment::Reinstate(_) | Amendment::ExpectSuccessor(..) => {
                unreachable!("that takes the root key")
            }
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
        let is_noted = |&it: &Member| admission::is_noted(&self.credentials, it, key);
        if let Some(member) =
            known.member(peer).filter(|it| terms.under < it.joined).filter(is_noted)
        {
            return self.certify(member, key, Vec::from_iter(terms.maker));
        }
        terms.check(&known, peer)?;
        let mut member = Member { peer, joined: terms.under };
        // Nodes are too many to list.
        if peer.role != Role::Node {
            amend_record(&self.credentials, |record| {
                record.version = record.version.max(terms.under.next(wall_clock()));
                member.joined = record.version;
                // If this admission proves void, the next invitation must still be later.
                record.version.0 += 1;
                let maker =
                    terms.maker.filter(|&maker| maker != self.credentials.holder().member());
                record.redemptions.insert(Redemption {
                    joined: member.joined,
                    invited: terms.under,
                    maker,
                });
                if peer.role == Role::Replica
                    && let Err(error) = admission::note(&self.credentials, member, key)
                {
                    tracing::warn!(%peer, %error, "cannot note the admission");
                }
                record.members.push(member);
                if let Invitee::User { existing: false, .. } = terms.invitee {
                    record.newcomers.insert(member);
                }
                if peer.role == Role::User && terms.maker.is_none() {
                    note_root_admission(record, &known, member, key);
                }
            })?;
        } else if terms.under > known.latest(Some(me.site)) {
            // A later revocation must exceed this version, although the root's clock may be fast.
            amend_record(&self.credentials, |record| {
                record.version = record.version.max(terms.under);
            })?;
        }
        self.certify(member, key, Vec::from_iter(terms.maker))
    }

    /// The new certificate names the old one's sponsors. Otherwise a thief could have a certificate
    /// from a stolen gateway renewed by another, and so outlast the revocation. Only a node that was
    /// here before its sponsor retired is freed of it, since no later thief can have made that.
    pub fn renew(&mut self, certificate: &str) -> Result<EnrolmentResponse> {
        let chain = Chain::from_pem(certificate)?;
        let peer = self.credentials.check_chain(&chain).map_err(|why| anyhow!(why))?;
        let me = self.credentials.peer();
        ensure!(peer.site == me.site && peer.role != Role::Gateway, "{me} cannot certify {peer}");
        let (known, mut sponsors) = (self.known()?, chain.holder.sponsors.clone());
        let (member, key) = (chain.holder.member(), chain.key());
        if self.credentials.has_long_known(key) {
            sponsors.retain(|&gateway| known.retired_at(gateway).is_none());
        }
        let is_sponsored =
            chain.holder.signer.is_some_and(|it| known.has_heard_of(it) && known.has_listed(it));
        // No revocation could void a version from the future.
        let is_past = member.joined <= known.latest(Some(me.site));
        ensure!(is_sponsored || is_past, "{me} has not heard that {peer} has joined");
        let noted = Vec::from_iter(known.root_admissions().filter(|it| it.member.peer == peer));
        let is_from_0_3 = known.charter().joinings(peer).next().is_some();
        if peer.role != Role::Node
            && (!is_sponsored || is_from_0_3 && noted.is_empty())
            && noted.iter().all(|it| it.fingerprint != key.fingerprint())
        {
            amend_record(&self.credentials, |record| {
                note_root_admission(record, &known, member, key)
            })?;
        }
        let known = self.known()?;
        let own = known.record(self.credentials.holder().member());
        if peer.role == Role::User
            && own
                .is_some_and(|own| !own.members.contains(&member) && !own.renewed.contains(&member))
        {
            amend_record(&self.credentials, |record| {
                // Nobody has ordered this, so a wrong clock must leave no trace.
                record.version = Version(known.latest(Some(me.site)).0 + 1);
                record.renewed.insert(member);
            })?;
        }
        self.certify(member, key, sponsors)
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
            Role::Replica | Role::Store => Duration::MAX,
            _ => Duration::from_secs(known.certificate_life_s),
        };
        let settings = match member.peer.role {
            Role::User => String::new(),
            role => settings_for(role, self.settings.clone()).to_string(),
        };
        Ok(EnrolmentResponse::Certified {
            root: known.root_pem().into(),
            certificate: self.credentials.certify(Subject {
                member,
                key,
                lifetime,
                sponsors: &sponsors,
            })?,
            membership: known.text().into(),
            settings,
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

fn note_root_admission(
    record: &mut SiteRecord,
    known: &SignedMembership,
    member: Member,
    key: &PublicKey,
) {
    let (fingerprint, at) = (key.fingerprint(), record.version);
    let root = known.trust().root.fingerprint();
    record.root_admissions.push(RootAdmission { member, fingerprint, at, root });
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
