//! What the holder of the root key decides: which sites, gateways and replicas there are. It needs no
//! network, so the key can stay on a machine that has none.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use gridspan_model::{
    Peer, Role, Site,
    config::{GatewayConfig, SiteConfig},
    membership::{
        Member, MemberPattern, Membership, Revocation, RootAdmission, Succession, Version,
        majority_site,
    },
};
use gridspan_transport::{Authority, Credentials, Key, PublicKey, SignedMembership};

use crate::{
    Amendment, Invitation, Invitee, NO_MEMBERSHIP,
    invitation::InvitationTerms,
    issuer::{check_listed, revoke},
    wall_clock,
};

/// The root's folder: its key, and the membership as it last knew it.
pub struct Root {
    authority: Authority,
    folder: PathBuf,
    pub known: SignedMembership,
}

pub fn first_charter(authority: Peer, sites: Vec<SiteConfig>, lifetime: Duration) -> Membership {
    Membership {
        version: Version::default(),
        certificate_life_s: lifetime.as_secs(),
        draining: Default::default(),
        dismissed: Default::default(),
        authority,
        founders: sites.iter().flat_map(SiteConfig::replica_peers).collect(),
        sites,
        members: Vec::new(),
        revocations: Vec::new(),
        root: None,
        pins: Vec::new(),
        retirements: Vec::new(),
        founder_joinings: Default::default(),
        leaving: Default::default(),
        succession: None,
        replacements: Vec::new(),
    }
}

impl Root {
    pub(crate) fn found(folder: &Path, charter: Membership) -> Result<Self> {
        Authority::claim(folder)?;
        check_placement(&charter)?;
        Self::create(folder, charter, "")
    }

    /// `member` is a home on this host, which may know more than the folder does.
    pub fn open(folder: &Path, member: Option<&Credentials>) -> Result<Self> {
        let authority = Authority::load(folder)?;
        let heard = member.and_then(Credentials::membership);
        let heard = heard.as_ref().map(|heard| heard.text());
        let saved = Authority::load_membership(folder)?;
        let text = saved.as_ref().map(SignedMembership::text).or(heard).context(NO_MEMBERSHIP)?;
        let known = SignedMembership::open(text, authority.certificate_pem())?;
        let known = known.merge(heard.unwrap_or_default());
        let mut root = Self { authority, folder: folder.into(), known };
        let heard = heard.map(|text| SignedMembership::open(text, root.known.root_pem()));
        if let Some(Ok(heard)) = heard {
            root.reconcile(&heard)?;
        }
        Ok(root)
    }

    /// Two copies of the root's folder may each have signed what the other lacks. Then nobody who
    /// has one charter takes the other, so this signs one that all will take.
    fn reconcile(&mut self, heard: &SignedMembership) -> Result<()> {
        let own = draft(&self.known);
        let has_all =
            own.has_revocations_of(heard.charter()) && own.dropped_from(heard.charter()).is_none();
        if self.known.version >= heard.version && has_all {
            return Ok(());
        }
        let mut charter = draft(heard);
        charter.version = charter.version.max(own.version);
        Revocation::take_over(&mut charter.revocations, &own.revocations);
        Revocation::take_over(&mut charter.retirements, &own.retirements);
        charter.dismissed.extend(own.dismissed);
        charter.founder_joinings.extend(own.founder_joinings);
        charter.pins.extend(own.pins.into_iter().filter(|pin| !heard.has_heard_of(pin.gateway)));
        self.sign(charter)
    }

    /// Makes a new root for the consortium of a member's home. The old key is not needed.
    /// Of the users whom that alone let in, only the `kept` stay: the others may be its thief's.
    pub fn replace(folder: &Path, member: &Credentials, kept: &[Peer]) -> Result<Self> {
        ensure!(!Authority::is_in(folder), "move the old key out of {} first", folder.display());
        let known = member.membership().context(NO_MEMBERSHIP)?;
        let mut charter = draft(&known);
        // Only a thief of the old key can have made a gateway that was never listed.
        charter.pins.retain(|pin| known.has_listed(pin.gateway));
        let key_of = |user: &Peer| {
            let admissions =
                known.users_on_roots_word().filter(|admission| admission.member.peer == *user);
            let mut keys =
                BTreeSet::from_iter(admissions.map(|admission| admission.fingerprint.clone()));
            ensure!(
                keys.len() < 2,
                "the old root let {user} in with several keys, so it cannot be kept: invite it again"
            );
            keys.pop_first().with_context(|| format!("{user} is no user on the old root's word"))
        };
        let kept: BTreeSet<_> = kept.iter().map(key_of).collect::<Result<_>>()?;
        // The records of a dismissed site have no say, so only the charter can shut out its users.
        for RootAdmission { member, fingerprint, .. } in known.users_on_roots_word() {
            if known.has_dismissed(member.peer.site) && !kept.contains(fingerprint) {
                charter.revocations.push(Revocation::of(*member));
            }
        }
        charter.succession = Some(Succession { root: String::new(), kept });
        Self::create(folder, charter, known.text())
    }

    fn create(folder: &Path, mut charter: Membership, records: &str) -> Result<Self> {
        let authority = Authority::create()?;
        if let Some(succession) = &mut charter.succession {
            succession.root = authority.key().public().fingerprint();
        }
        let known = authority.sign(charter)?.merge(records);
        Authority::save_membership(folder, &known)?;
        authority.save(folder)?;
        Ok(Self { authority, folder: folder.into(), known })
    }

    pub fn key(&self) -> &PublicKey {
        &self.known.trust().root
    }

    /// The consortium hears of it once [`Self::known`] is published, or the invitation is redeemed.
    pub fn carry_out(&mut self, amendment: Amendment) -> Result<Option<Invitation>> {
        let mut charter = draft(&self.known);
        let before = charter.version;
        match amendment {
            Amendment::Invite { site, invitee, valid_for } => {
                match &invitee {
                    Invitee::Gateway { name, addresses } => {
                        let peer = Peer { site, role: Role::Gateway, name: *name };
                        list_gateway(&mut charter, peer, addresses.clone())?;
                    }
                    &Invitee::Replica(name) => {
                        list_replica(&mut charter, Peer { site, role: Role::Replica, name })?;
                    }
                    Invitee::Nodes | Invitee::Store(_) | Invitee::User { .. } => {}
                }
                // A new gateway may have nothing but the charter to tell it who has joined.
                let is_gateway = matches!(invitee, Invitee::Gateway { .. });
                let has_news = charter.founder_joinings != self.known.founder_joinings
                    || charter.pins != self.known.pins;
                if charter.sites != self.known.sites || is_gateway && has_news {
                    self.sign(charter)?;
                }
                // A gateway keeps its invitation's version, which must exceed its predecessor's.
                let under = if is_gateway { before } else { self.known.latest(None) };
                return self.invite(site, invitee, under, valid_for).map(Some);
            }
            Amendment::Revoke(whom) => {
                check_listed(&charter, whom)?;
                revoke(&mut charter.revocations, Revocation { whom, before });
            }
            Amendment::Drain { site, draining } => {
                site_entry(&mut charter, site)?;
                let was_drained = charter.draining.remove(&site);
                let is_own_doing = !was_drained && self.known.draining.contains(&site);
                ensure!(
                    draining || !is_own_doing,
                    "{site} has drained itself: only it can undo that"
                );
                charter.draining.extend(draining.then_some(site));
            }
            Amendment::Retire(host) if matches!(host.role, Role::Store | Role::Gateway) => {
                let member = self.known.member(host);
                charter.leaving.insert(member.with_context(|| format!("there is no {host}"))?);
            }
            Amendment::Retire(replica) => {
                check_listed(&charter, replica.into())?;
                charter.dismissed.insert(replica);
                check_placement(&charter)?;
            }
            Amendment::Dismiss(whom) => dismiss(&mut charter, &self.known, whom)?,
            Amendment::ExpectSuccessor(gateway, valid_for) => {
                let until =
                    InvitationTerms::expiry(valid_for)?.duration_since(std::time::UNIX_EPOCH)?;
                let replacement =
                    |gateway| gridspan_model::membership::Replacement { gateway, until };
                charter.replacements.retain(|earlier| earlier.until > wall_clock());
                charter.replacements.extend(self.known.member(gateway).map(replacement));
            }
            Amendment::Reinstate(whom) => {
                charter
                    .leaving
                    .retain(|host| host.peer.role != Role::Gateway || !whom.covers(host.peer));
            }
        }
        self.sign(charter).map(|()| None)
    }

    /// Fails as the dismissal would, and changes nothing.
    pub fn check_dismissal(&self, whom: MemberPattern) -> Result<()> {
        dismiss(&mut draft(&self.known), &self.known, whom)
    }

    /// Lists the gateways and replicas that the file describes.
    pub(crate) fn list(&mut self, sites: &[SiteConfig], authority: Peer) -> Result<()> {
        let members = |site: &SiteConfig| -> Vec<Peer> {
            site.gateway_peers().map(|(peer, _)| peer).chain(site.replica_peers()).collect()
        };
        let described = Vec::from_iter(sites.iter().flat_map(members));
        for peer in self.known.sites.iter().flat_map(members) {
            ensure!(
                described.contains(&peer),
                "{peer} is a member, but is not in the file: add it, or `gridspan dismiss` it"
            );
        }
        sites.iter().try_for_each(|site| check_name_is_free(&self.known, site.name))?;
        let charter = Membership { sites: sites.into(), authority, ..draft(&self.known) };
        if let Some(gone) = described.iter().find(|peer| charter.dismissed.contains(peer)) {
            bail!("{gone} was dismissed: take it out of the file, or choose a new name");
        }
        if charter.replicas() != self.known.replicas() {
            check_placement(&charter)?;
        }
        self.sign(charter)
    }

    pub(crate) fn invite(
        &self,
        site: Site,
        invitee: Invitee,
        under: Version,
        valid_for: Duration,
    ) -> Result<Invitation> {
        let expires = InvitationTerms::expiry(valid_for)?;
        let terms = InvitationTerms { site, invitee, expires, under, maker: None };
        let peer = terms.peer(site.0);
        let mut invitation = Invitation::new(terms, self.authority.key(), &self.known)?;
        if matches!(peer.role, Role::Gateway | Role::Replica) {
            invitation.charter = Some(self.known.charter_text().into());
        }
        if peer.role == Role::Gateway {
            let key = Key::from_der(&invitation.key)?;
            let gateway = Member { peer, joined: under };
            invitation.ticket = Some(self.authority.ticket(gateway, &key, valid_for)?);
        }
        Ok(invitation)
    }

    fn sign(&mut self, charter: Membership) -> Result<()> {
        self.known = self.authority.sign(charter)?.merge(self.known.text());
        Ok(Authority::save_membership(&self.folder, &self.known)?)
    }
}

/// The users and replicas from release 0.3 that are not known to have renewed since. The root itself
/// signed their certificates, so under another root nobody can tell those from a thief's.
pub fn on_first_roots_word(known: &SignedMembership) -> BTreeSet<Peer> {
    let is_waiting = |member: &&Member| {
        member.peer.role != Role::Gateway
            && known.site(member.peer.site).is_some()
            && known.member(member.peer) == Some(**member)
            && known.root_admissions().all(|admission| admission.member.peer != member.peer)
    };
    known.charter().members.iter().filter(is_waiting).map(|member| member.peer).collect()
}

/// The charter with its next version, the keys of the gateways that have joined, and the first
/// replicas that have.
fn draft(known: &SignedMembership) -> Membership {
    let founders = known.members.iter().filter(|member| known.founders.contains(&member.peer));
    Membership {
        founder_joinings: founders.chain(&known.founder_joinings).copied().collect(),
        version: known.latest(None).next(wall_clock()),
        pins: known.pins().collect(),
        ..known.charter().clone()
    }
}

/// A gateway is only retired, so that those whom it has certified have time to renew elsewhere.
/// So are a whole site's, whose users keep their jobs and results. The charter takes over who those
/// are from what is `known`, since the gateways' records stop counting.
fn dismiss(charter: &mut Membership, known: &Membership, whom: MemberPattern) -> Result<()> {
    check_listed(charter, whom)?;
    let record = Revocation { whom, before: charter.version };
    let entry = site_entry(charter, whom.site)?;
    match (whom.role, whom.name) {
        (None, _) => {
            if let Some(replica) = entry.replica_peers().next() {
                bail!("dismiss {replica} first");
            }
            for gateway in Vec::from_iter(entry.gateway_peers().map(|(peer, _)| peer)) {
                revoke(&mut charter.retirements, Revocation { whom: gateway.into(), ..record });
            }
            charter.members.retain(|member| !whom.covers(member.peer));
            charter.members.extend(known.members.iter().filter(|member| whom.covers(member.peer)));
            charter.revocations.retain(|it| it.whom.site != whom.site);
            charter
                .revocations
                .extend(known.revocations.iter().filter(|it| it.whom.site == whom.site));
            charter.sites.retain(|entry| entry.name != whom.site);
            charter.draining.remove(&whom.site);
            let nodes = MemberPattern { role: Some(Role::Node), ..whom };
            revoke(&mut charter.revocations, Revocation { whom: nodes, ..record });
        }
        (Some(Role::Gateway), Some(name)) => {
            entry.gateways.retain(|gateway| gateway.name != name);
            let is_left = !entry.gateways.is_empty();
            ensure!(is_left, "that is the site's last gateway: dismiss the site");
            revoke(&mut charter.retirements, record);
        }
        (Some(Role::Replica), Some(name)) => {
            entry.replicas.retain(|replica| *replica != name);
            let replica = Peer { site: whom.site, role: Role::Replica, name };
            ensure!(charter.dismissed.contains(&replica), "{replica} has not been retired yet");
            revoke(&mut charter.revocations, record);
        }
        _ => bail!("name a site, or one gateway or replica; nodes and users are revoked"),
    }
    if whom.covers(charter.authority) {
        let first = charter.gateways().map(|(peer, _)| peer).next();
        charter.authority = first.context("no site is left")?;
    }
    Ok(())
}

/// Refuses a placement that gives one site a majority of the replicas, unless it is the only site.
fn check_placement(charter: &Membership) -> Result<()> {
    let replicas = charter.replicas();
    ensure!(!replicas.is_empty(), "that leaves no replica: have five, or three");
    match majority_site(&replicas).filter(|_| charter.sites.len() > 1) {
        Some(site) => bail!(
            "{site} would hold a majority of the replicas, and its loss could take saved results with it: spread five, or three, over three sites or more"
        ),
        None => Ok(()),
    }
}

/// Jobs and exports' rules go by names, so a dismissed site's keys would pass for those of a new
/// site of its name.
fn check_name_is_free(known: &Membership, site: Site) -> Result<()> {
    let whole = MemberPattern { site, role: None, name: None };
    let latest = |records: &[Revocation], is_meant: &dyn Fn(MemberPattern) -> bool| {
        records.iter().filter(|record| is_meant(record.whom)).map(|record| record.before).max()
    };
    let dismissed = latest(&known.retirements, &|whom| whom.site == site);
    let revoked = latest(&known.revocations, &|whom| whom == whole);
    ensure!(
        !known.has_dismissed(site) || revoked >= dismissed,
        "{site} was dismissed, and its keys are still valid: leave it out, choose a new name, or first shut out its old users with `gridspan revoke {site}`"
    );
    Ok(())
}

fn list_gateway(
    charter: &mut Membership,
    peer: Peer,
    addresses: Option<(String, Option<String>)>,
) -> Result<()> {
    let Some((inside, outside)) = addresses else {
        let is_listed = charter.gateways().any(|(listed, _)| listed == peer);
        ensure!(is_listed, "{peer} is new: write {peer}=HOST:PORT");
        return Ok(());
    };
    if charter.site(peer.site).is_none() {
        check_name_is_free(charter, peer.site)?;
        charter.sites.push(SiteConfig { name: peer.site, gateways: vec![], replicas: vec![] });
    }
    let gateways = &mut site_entry(charter, peer.site)?.gateways;
    gateways.retain(|gateway| gateway.name != peer.name);
    gateways.push(GatewayConfig { name: peer.name, inside, outside });
    Ok(())
}

fn list_replica(charter: &mut Membership, peer: Peer) -> Result<()> {
    ensure!(!charter.dismissed.contains(&peer), "{peer} was dismissed: choose a new name");
    let Peer { site, name, .. } = peer;
    let was_safe = check_placement(charter).is_ok();
    let replicas = &mut site_entry(charter, site)?.replicas;
    if !replicas.contains(&name) {
        replicas.push(name);
    }
    // A single site that has been joined by others gets safe one replica at a time.
    let is_remedy = !was_safe && majority_site(&charter.replicas()) != Some(site);
    if is_remedy { Ok(()) } else { check_placement(charter) }
}

fn site_entry(charter: &mut Membership, site: Site) -> Result<&mut SiteConfig> {
    let entry = charter.sites.iter_mut().find(|entry| entry.name == site);
    entry.with_context(|| format!("there is no site {site}: a site begins with a gateway"))
}
