//! The membership: who belongs to the consortium.
//!
//! It has two kinds of source. The root key signs the **charter**, which lists the sites with their
//! gateways and replicas. Each gateway signs a **record** of what it has decided for its own site.
//! Every member keeps the latest of each that it has seen, and [merges](Membership::with_records) them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

pub use crate::ids::Version;
use crate::{
    Name, Peer, Role, Site,
    config::{GatewayConfig, SiteConfig},
};

/// The consortium's sites, members and revocations: a charter alone, or with the gateways' records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Membership {
    /// The charter's.
    pub version: Version,
    /// For how long a node's or a user's new certificate is valid.
    pub certificate_life_s: u64,
    /// Sites that get no new work.
    pub draining: BTreeSet<Site>,
    /// The gateway whose operator gives the orders that hold at every site, such as `queue allow`.
    pub authority: Peer,
    /// The first replicas, which alone may bootstrap the log.
    pub founders: Vec<Peer>,
    /// Replicas that are to leave the log's group. Their names are not used again.
    pub dismissed: BTreeSet<Peer>,
    #[serde(rename = "site")]
    pub sites: Vec<SiteConfig>,
    /// Every time that a gateway, a replica or a user has joined.
    #[serde(rename = "member")]
    pub members: Vec<Member>,
    #[serde(rename = "revocation")]
    pub revocations: Vec<Revocation>,
    /// The root's certificate. A charter of release 0.3 has none.
    #[serde(default)]
    pub root: Option<String>,
    /// The gateways' keys that the root knew. They stay valid when the root is replaced.
    #[serde(default, rename = "pin")]
    pub pins: Vec<GatewayPin>,
    /// Gateways that were dismissed in good standing.
    #[serde(default, rename = "retirement")]
    pub retirements: Vec<Revocation>,
    /// Every joining of a first replica that the root knew of. A new gateway has the charter before
    /// it has heard any record.
    #[serde(default, rename = "founder_joining")]
    pub founder_joinings: BTreeSet<Member>,
    /// Store hosts and gateways whose dismissal has begun. What they hold is read, but no longer counts.
    #[serde(default)]
    pub leaving: BTreeSet<Member>,
    /// `None` for a consortium's first root, and one that an earlier release made.
    #[serde(default)]
    pub succession: Option<Succession>,
    #[serde(default, rename = "replacement")]
    pub replacements: Vec<Replacement>,
}

/// A gateway whose successor has been invited, and may shut it out at any time before `until`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replacement {
    pub gateway: Member,
    /// Since 1970.
    pub until: Duration,
}

/// What a root that has replaced another makes of the users whom that one's word alone let in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Succession {
    /// The new root's fingerprint.
    pub root: String,
    /// The fingerprints of those who stay. The others may be a thief's.
    pub kept: BTreeSet<String>,
}

/// What one gateway has decided for its own site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteRecord {
    pub version: Version,
    /// The gateway's certificate, whose key signs the record.
    pub certificate: String,
    pub draining: Option<Order<bool>>,
    /// The certificate of the root that the site's operator has chosen in place of an earlier one.
    pub root: Option<Order<String>>,
    #[serde(rename = "member")]
    pub members: Vec<Member>,
    /// One that names another site's member counts only at this site.
    #[serde(rename = "revocation")]
    pub revocations: Vec<Revocation>,
    #[serde(default, rename = "root_admission")]
    pub root_admissions: Vec<RootAdmission>,
    /// The fingerprints of gateways that this one believes although their invitations have expired,
    /// for members that were out of touch until then.
    #[serde(default)]
    pub witnessed: BTreeSet<String>,
    /// Those of its users who were admitted as the first to have their names.
    #[serde(default, rename = "newcomer")]
    pub newcomers: BTreeSet<Member>,
    /// See [`Membership::leaving`].
    #[serde(default)]
    pub leaving: BTreeSet<Member>,
    #[serde(default, rename = "redemption")]
    pub redemptions: BTreeSet<Redemption>,
    /// The users whom another gateway admitted, and whose certificates this one has renewed.
    #[serde(default)]
    pub renewed: BTreeSet<Member>,
}

/// The invitation on which a gateway admitted a member. It may not have heard that this was revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Redemption {
    /// Names one of the same record's members.
    pub joined: Version,
    pub invited: Version,
    /// The gateway that made the invitation, if that was another one.
    pub maker: Option<Member>,
}

/// A key that a gateway has certified on the root's word alone. It outlasts that root, so it is
/// where a thief of the root key would hide.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RootAdmission {
    pub member: Member,
    pub fingerprint: String,
    pub at: Version,
    /// That root's fingerprint. Releases before 0.6 noted none.
    #[serde(default)]
    pub root: String,
}

/// A site's setting. If its gateways disagree, the latest order holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order<T> {
    pub version: Version,
    pub value: T,
}

/// A gateway, a replica or a user, and the version with which it joined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    pub peer: Peer,
    pub joined: Version,
}

/// What one daemon has heard of a user's name, by which it judges that user's certificates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NameHistory {
    /// When its first holder joined.
    pub first_joined: Option<Version>,
    /// Its certificates from before this are void.
    pub revoked_before: Version,
}

impl NameHistory {
    /// Whether it would let in a certificate that the other keeps out.
    pub fn lags_behind(self, other: Self) -> bool {
        self.revoked_before < other.revoked_before
            || self.first_joined.zip(other.first_joined).is_some_and(|(own, first)| first < own)
    }
}

/// The one certificate that a gateway may show.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GatewayPin {
    pub gateway: Member,
    pub fingerprint: String,
}

/// A record that voids the certificates and invitations that `whom` got before a version.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revocation {
    pub whom: MemberPattern,
    pub before: Version,
}

/// A site, all who have one role at a site, or one member.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberPattern {
    pub site: Site,
    pub role: Option<Role>,
    pub name: Option<Name>,
}

impl Version {
    /// The clock lets a gateway that has lost its disk exceed the versions that it has forgotten.
    pub fn next(self, wall_clock: Duration) -> Self {
        Self((self.0 + 1).max(wall_clock.as_millis() as u64))
    }
}

impl Revocation {
    /// It spares those who join later under the member's name.
    pub fn of(member: Member) -> Self {
        Self { whom: member.peer.into(), before: Version(member.joined.0 + 1) }
    }

    pub fn voids(&self, member: Member) -> bool {
        member.joined < self.before && self.whom.covers(member.peer)
    }

    fn is_among(&self, others: &[Self]) -> bool {
        others.iter().any(|other| other.whom == self.whom && other.before >= self.before)
    }

    /// Adds to `own` those of `others` that it lacks.
    pub fn take_over(own: &mut Vec<Self>, others: &[Self]) {
        let lacking = Vec::from_iter(others.iter().filter(|other| !other.is_among(own)));
        own.extend(lacking);
    }
}

impl SiteRecord {
    /// A gateway that comes back with an old disk may sign a later record that lacks something.
    pub fn includes(&self, other: &Self) -> bool {
        other.revocations.iter().all(|revocation| revocation.is_among(&self.revocations))
            && BTreeSet::from_iter(&other.members).is_subset(&BTreeSet::from_iter(&self.members))
            && other.leaving.is_subset(&self.leaving)
            && !Order::is_later(&other.draining, &self.draining)
            && !Order::is_later(&other.root, &self.root)
    }

    /// Takes over the members, revocations and orders that this lacks.
    pub fn include(&mut self, other: &Self) {
        Revocation::take_over(&mut self.revocations, &other.revocations);
        let lost = other.root_admissions.iter().filter(|it| !self.root_admissions.contains(it));
        self.root_admissions.extend(Vec::from_iter(lost.cloned()));
        self.members.extend(&other.members);
        self.newcomers.extend(&other.newcomers);
        self.leaving.extend(&other.leaving);
        self.redemptions.extend(&other.redemptions);
        self.renewed.extend(&other.renewed);
        self.members.sort();
        self.members.dedup();
        if Order::is_later(&other.draining, &self.draining) {
            self.draining.clone_from(&other.draining);
        }
        if Order::is_later(&other.root, &self.root) {
            self.root.clone_from(&other.root);
        }
    }
}

impl<T> Order<T> {
    fn is_later(one: &Option<Self>, other: &Option<Self>) -> bool {
        one.as_ref().map(|it| it.version) > other.as_ref().map(|it| it.version)
    }
}

impl Membership {
    /// This charter, with all that the gateways have decided. Each has a say over its own site alone,
    /// and none once that is dismissed: the charter then has what they had decided.
    pub fn with_records(mut self, records: &[(Member, &SiteRecord)]) -> Self {
        let admitted = |gateway: Member, record: &SiteRecord| {
            let is_own = |member: &&Member| {
                member.peer.site == gateway.peer.site && member.joined <= record.version
            };
            let members = record.members.iter().filter(is_own).copied();
            Vec::from_iter(members.filter(|member| member.peer.role != Role::Gateway))
        };
        for &(gateway, record) in records {
            self.members.push(gateway);
            if self.has_dismissed(gateway.peer.site) {
                continue;
            }
            self.members.extend(admitted(gateway, record));
            self.leaving
                .extend(record.leaving.iter().filter(|host| host.peer.site == gateway.peer.site));
            self.revocations.extend(record.revocations.iter().filter(|revocation| {
                revocation.whom.site == gateway.peer.site && revocation.before <= record.version
            }));
        }
        self.members.sort();
        self.members.dedup();
        // A gateway that has lost its records may give a name out again. The first holder keeps it.
        let newcomers = records.iter().flat_map(|(gateway, record)| {
            record.newcomers.iter().filter(|user| user.peer.site == gateway.peer.site)
        });
        let newcomers = BTreeSet::from_iter(newcomers.filter(|user| user.peer.role == Role::User));
        self.members.dedup_by(|later, first| later.peer == first.peer && newcomers.contains(later));
        let records_with_a_say = records.iter().filter(|(gateway, _)| {
            !self.has_dismissed(gateway.peer.site) || self.revokes(*gateway)
        });
        let unfounded =
            records_with_a_say.flat_map(|&(gateway, record)| self.unfounded(gateway, record));
        let unfounded = BTreeSet::from_iter(unfounded);
        self.revocations.extend(unfounded.into_iter().map(Revocation::of));
        for site in Vec::from_iter(self.sites.iter().map(|site| site.name)) {
            if self.has_drained_itself(records, site) {
                self.draining.insert(site);
            }
        }
        self
    }

    /// A drain that a gateway ordered before its revocation stands until another gateway undoes it.
    fn has_drained_itself(&self, records: &[(Member, &SiteRecord)], site: Site) -> bool {
        let of_site = records
            .iter()
            .filter(|(gateway, _)| gateway.peer.site == site && !self.is_of_a_namesake(*gateway));
        let orders = of_site.filter_map(|(gateway, record)| {
            let order = record.draining.as_ref().filter(|order| order.version <= record.version)?;
            let mut revocations = self.revocations.iter().filter(|it| it.voids(*gateway));
            revocations.all(|it| order.value && order.version < it.before).then_some(order)
        });
        orders.max_by_key(|order| order.version).is_some_and(|order| order.value)
    }

    /// Whether the gateway's site was dismissed and revoked, which frees its name for another.
    fn is_of_a_namesake(&self, gateway: Member) -> bool {
        let mut of_sites =
            self.revocations.iter().filter(|revocation| revocation.whom.role.is_none());
        of_sites.any(|revocation| revocation.voids(gateway))
            && self.retirements.iter().any(|retirement| retirement.voids(gateway))
    }

    /// Those whom a gateway has certified on a word that no longer holds: that of a revoked invitation
    /// or gateway, or of a root that has been replaced.
    fn unfounded(&self, gateway: Member, record: &SiteRecord) -> Vec<Member> {
        let invitations =
            BTreeMap::from_iter(record.redemptions.iter().map(|used| (used.joined, used)));
        let is_revoked = self.revokes(gateway);
        let is_void = |member: &Member| {
            is_revoked
                || invitations.get(&member.joined).is_some_and(|used| {
                    self.revokes(Member { joined: used.invited, ..*member })
                        || used.maker.is_some_and(|maker| self.revokes(maker))
                })
        };
        let admitted = record.members.iter().copied().filter(is_void);
        let renewed = record.renewed.iter().copied().filter(|_| is_revoked);
        let listed = admitted.chain(renewed).filter(|member| self.members.contains(member));
        let is_disowned = |admission: &&RootAdmission| {
            admission.member.peer.role == Role::User
                && self.succession.as_ref().is_some_and(|Succession { root, kept }| {
                    admission.root != *root && !kept.contains(&admission.fingerprint)
                })
        };
        let disowned = record.root_admissions.iter().filter(is_disowned);
        let all = listed.chain(disowned.map(|admission| admission.member));
        let is_own = |member: &Member| {
            member.peer.site == gateway.peer.site
                && member.peer.role != Role::Gateway
                && member.joined <= record.version
        };
        all.filter(|member| is_own(member) && !self.revokes(*member)).collect()
    }

    /// What the site's gateways have last ordered, leaving out those that are revoked.
    pub fn latest_order<'a, T>(
        &self,
        records: &[(Member, &'a SiteRecord)],
        site: Site,
        setting: impl Fn(&'a SiteRecord) -> &'a Option<Order<T>>,
    ) -> Option<&'a T> {
        let has_say = |gateway: Member| gateway.peer.site == site && !self.revokes(gateway);
        let orders =
            records.iter().filter(|(gateway, _)| has_say(*gateway)).filter_map(|&(_, record)| {
                setting(record).as_ref().filter(|order| order.version <= record.version)
            });
        orders.max_by_key(|order| order.version).map(|order| &order.value)
    }

    pub fn revokes(&self, member: Member) -> bool {
        self.revocations.iter().any(|revocation| revocation.voids(member))
    }

    /// Whether the member has been revoked, and has not joined again since.
    pub fn is_revoked(&self, peer: Peer) -> bool {
        self.revokes(Member { peer, joined: self.joinings(peer).max().unwrap_or_default() })
    }

    pub fn history_of(&self, user: Peer) -> NameHistory {
        let revocations = self.revocations.iter().filter(|revocation| revocation.whom.covers(user));
        let revoked_before = revocations.map(|revocation| revocation.before).max();
        NameHistory {
            first_joined: self.joinings(user).min(),
            revoked_before: revoked_before.unwrap_or_default(),
        }
    }

    /// Whether somebody had the user's name before, and this one is not listed as the same person.
    pub fn is_unlisted_namesake(&self, user: Member) -> bool {
        user.peer.role == Role::User
            && self.joinings(user.peer).any(|joined| joined < user.joined)
            && !self.members.contains(&user)
    }

    /// When a gateway was dismissed, or another host took a gateway's or a replica's name.
    pub fn retired_at(&self, member: Member) -> Option<Version> {
        let dismissals = self.retirements.iter().filter(|retirement| retirement.voids(member));
        let successors = self.joinings(member.peer).filter(|&joined| joined > member.joined);
        dismissals.map(|retirement| retirement.before).chain(successors).min()
    }

    /// Whether the site was listed once, and is not now.
    pub fn has_dismissed(&self, site: Site) -> bool {
        self.site(site).is_none() && self.retirements.iter().any(|it| it.whom.site == site)
    }

    /// The revocations that cover any of the site's nodes.
    pub fn revocations_of_nodes(&self, site: Site) -> impl Iterator<Item = &Revocation> {
        self.revocations.iter().filter(move |Revocation { whom, .. }| {
            whom.site == site && whom.role.is_none_or(|role| role == Role::Node)
        })
    }

    /// Whether the replica's dismissal is complete. Until then it is listed, and serves its copies.
    pub fn has_cut_off(&self, replica: Peer) -> bool {
        self.dismissed.contains(&replica)
            && self.site(replica.site).is_none_or(|site| !site.replicas.contains(&replica.name))
    }

    /// A root that is restored from an old copy may sign a later charter that lacks something.
    pub fn has_revocations_of(&self, other: &Self) -> bool {
        self.lacks_of(other).is_empty() && self.has_dismissals_of(other)
    }

    /// The other's revocations that this does not have.
    pub fn lacks_of(&self, other: &Self) -> Vec<Revocation> {
        other.revocations.iter().filter(|it| !it.is_among(&self.revocations)).copied().collect()
    }

    pub fn has_dismissals_of(&self, other: &Self) -> bool {
        other.retirements.iter().all(|retirement| retirement.is_among(&self.retirements))
            && self.dismissed.is_superset(&other.dismissed)
    }

    /// A gateway or replica that the other lists, and that this has neither listed nor dismissed.
    pub fn dropped_from(&self, other: &Self) -> Option<Peer> {
        let listed = |it: &Self| Vec::from_iter(it.gateways().map(|it| it.0).chain(it.replicas()));
        let kept = listed(self);
        let is_dismissed = |peer: &Peer| {
            let mut retirements = self.retirements.iter();
            self.dismissed.contains(peer)
                || retirements.any(|it| it.whom.covers(*peer) && !it.is_among(&other.retirements))
        };
        listed(other).into_iter().find(|peer| !kept.contains(peer) && !is_dismissed(peer))
    }

    /// Whether anybody has heard from the gateway.
    pub fn has_heard_of(&self, gateway: Member) -> bool {
        self.members.contains(&gateway) || self.pins.iter().any(|pin| pin.gateway == gateway)
    }

    /// Whether the root lists the gateway, or once did.
    pub fn has_listed(&self, gateway: Member) -> bool {
        self.gateways().any(|(peer, _)| peer == gateway.peer)
            || self.retirements.iter().any(|retirement| retirement.voids(gateway))
    }

    pub fn joinings(&self, peer: Peer) -> impl Iterator<Item = Version> {
        self.members.iter().filter(move |member| member.peer == peer).map(|member| member.joined)
    }

    /// Whether the replica is a first one, on its first host. Any later host has an empty disk in
    /// place of one that the log may have counted on.
    pub fn may_found(&self, replica: Peer) -> bool {
        self.founders.contains(&replica)
            && self.times_joined(replica) == 1
            && !self.revocations.iter().any(|revocation| revocation.whom.covers(replica))
    }

    /// How often a replica of this name is known to have joined.
    pub fn times_joined(&self, replica: Peer) -> usize {
        let earlier = self.founder_joinings.iter().filter(|member| member.peer == replica);
        let joinings = self.joinings(replica).chain(earlier.map(|member| member.joined));
        BTreeSet::from_iter(joinings).len()
    }

    /// Whoever has this name now, if anybody does.
    pub fn member(&self, peer: Peer) -> Option<Member> {
        let member = Member { peer, joined: self.joinings(peer).max()? };
        (!self.revokes(member) && self.retired_at(member).is_none()).then_some(member)
    }

    /// Whether a host has joined under this name and has not been dismissed, even if it is revoked.
    pub fn has_joined(&self, peer: Peer) -> bool {
        let pinned = self.pins.iter().map(|pin| pin.gateway).filter(|member| member.peer == peer);
        let latest = self.joinings(peer).chain(pinned.map(|member| member.joined)).max();
        latest.is_some_and(|joined| self.retired_at(Member { peer, joined }).is_none())
    }

    pub fn site(&self, site: Site) -> Option<&SiteConfig> {
        self.sites.iter().find(|entry| entry.name == site)
    }

    pub fn gateways(&self) -> impl Iterator<Item = (Peer, &GatewayConfig)> {
        self.sites.iter().flat_map(SiteConfig::gateway_peers)
    }

    pub fn store_hosts(&self) -> BTreeSet<Peer> {
        let peers = self.members.iter().map(|member| member.peer);
        peers.filter(|&peer| peer.role == Role::Store && self.member(peer).is_some()).collect()
    }

    /// Whether the host's dismissal has begun. One that has joined again since is staying.
    pub fn is_leaving(&self, host: Peer) -> bool {
        let latest = self.joinings(host).max();
        latest.is_some_and(|joined| self.leaving.contains(&Member { peer: host, joined }))
    }

    pub fn awaits_successor(&self, gateway: Peer, wall_clock: Duration) -> bool {
        let mut open =
            self.replacements.iter().filter(|replacement| wall_clock < replacement.until);
        open.any(|replacement| self.member(gateway) == Some(replacement.gateway))
    }

    /// Those that are listed and not on their way out.
    pub fn replicas(&self) -> Vec<Peer> {
        let listed = self.sites.iter().flat_map(SiteConfig::replica_peers);
        listed.filter(|replica| !self.dismissed.contains(replica)).collect()
    }
}

impl MemberPattern {
    pub fn covers(&self, peer: Peer) -> bool {
        self.site == peer.site
            && self.role.is_none_or(|role| role == peer.role)
            && self.name.is_none_or(|name| name == peer.name)
    }

    pub fn peer(&self) -> Option<Peer> {
        Some(Peer { site: self.site, role: self.role?, name: self.name? })
    }
}

impl From<Peer> for MemberPattern {
    fn from(peer: Peer) -> Self {
        Self { site: peer.site, role: Some(peer.role), name: Some(peer.name) }
    }
}

impl std::str::FromStr for MemberPattern {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut parts = text.splitn(3, '/');
        let name = |text: &str| text.parse::<Name>().map_err(|error| error.to_string());
        let role = |text: &str| {
            let known = Role::ALL.into_iter().find(|role| role.as_str() == text);
            known
                .ok_or(format!("`{text}` is not a role: use gateway, replica, store, node or user"))
        };
        Ok(Self {
            site: Site(name(parts.next().unwrap_or_default())?),
            role: parts.next().map(role).transpose()?,
            name: parts.next().map(name).transpose()?,
        })
    }
}

impl std::fmt::Display for MemberPattern {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{}", self.site)?;
        self.role.iter().try_for_each(|role| write!(f, "/{role}"))?;
        self.name.iter().try_for_each(|name| write!(f, "/{name}"))
    }
}

/// A site with half of the replicas or more: without it the rest are no majority.
pub fn site_with_half(replicas: &[Peer]) -> Option<Site> {
    site_with(replicas.len().div_ceil(2), replicas)
}

/// A site that could commit alone, and so take saved results with it.
pub fn majority_site(replicas: &[Peer]) -> Option<Site> {
    site_with(replicas.len() / 2 + 1, replicas)
}

fn site_with(least: usize, replicas: &[Peer]) -> Option<Site> {
    let count = |site| replicas.iter().filter(|peer| peer.site == site).count();
    replicas.iter().map(|peer| peer.site).find(|&site| count(site) >= least)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restored_gateway_takes_over_the_orders_that_it_has_lost() {
        let order = |version, value| Some(Order { version: Version(version), value });
        let lost = SiteRecord { draining: order(2, true), ..SiteRecord::default() };
        for (own, kept) in [(None, true), (order(1, false), true), (order(3, false), false)] {
            let mut restored = SiteRecord { draining: own, ..SiteRecord::default() };
            assert_eq!(restored.includes(&lost), !kept);
            restored.include(&lost);
            assert!(restored.includes(&lost));
            assert_eq!(restored.draining.unwrap().value, kept);
        }
    }
}

#[cfg(test)]
gridspan_schema::keep!(membership, Free: Membership, SiteRecord);
