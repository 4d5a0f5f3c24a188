//! How a site governs its own nodes: what its operator asks its gateways, and what they tell others.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridspan_model::{
    Capacity, JobId, Name, Needs, User,
    policy::{Edition, Terms},
};
use serde::{Deserialize, Serialize};

/// A request to a gateway, from its site's operator or from another of the site's gateways.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SiteRequest {
    /// Has the gateway look at its file and at the others' decisions. Answered with a [`Standing`].
    Refresh,
    /// Ends these jobs' work at the site for good. Answered with a `Result<(), String>`.
    Evict(BTreeSet<JobId>),
    /// Answered with a list of [`Tenant`]s, and with whether the gateway leads.
    Tenants,
    /// Answered with the gateway's [`Decisions`].
    Decisions,
    /// Asks for the accounts of each day whose checksum is not the one here. Answered in bulk.
    Accounts(BTreeMap<u32, u32>),
}

/// What a site's operator has decided. Each of the site's gateways keeps a copy in its home.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Decisions {
    /// The text of the policy in force, after a number that is higher for each later one.
    pub policy: Option<(u64, String)>,
    pub evicted: BTreeSet<JobId>,
}

/// How a gateway stands with its site's policy.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    pub terms: Arc<Terms>,
    /// Why its file is not in force.
    pub mistake: Option<String>,
    /// Only from the site's leader.
    pub allocations: BTreeMap<Name, AllocationState>,
}

/// How the site's leader fares in asking for one kind of node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AllocationState {
    /// How many allocations were queued or running when the batch system was last asked.
    pub listed: u32,
    pub nodes: u32,
    /// Since a node last came.
    pub failures: u32,
    /// The last of those, and the pause that followed it.
    pub last_failure: Option<(String, Duration)>,
}

/// A job that has started, and what its chunks or ranks hold at one site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tenant {
    pub job: JobId,
    /// Its first number, by which its eviction outlasts a new start.
    pub began_as: JobId,
    pub user: User,
    pub name: String,
    /// Cut short if it is long.
    pub command: String,
    pub is_mpi: bool,
    pub holds: Capacity,
    /// What a lease keeps free for its user.
    pub leased_cores: u32,
}

/// A site's terms, and what ranks have taken under them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tenancy {
    pub terms: Arc<Terms>,
    pub ranks: BTreeMap<JobId, (User, Capacity)>,
}

/// What a gateway needs from the scheduler to hold its site's policy and evictions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PolicyFacts {
    /// The policy's last edition, whether or not the gateway has a copy.
    pub edition: Option<Edition>,
    /// The first numbers of the jobs that have started again by themselves.
    pub began_as: BTreeMap<JobId, JobId>,
    /// The leases of the jobs that are steps.
    pub leases: BTreeMap<JobId, JobId>,
    /// For a leader: the ranks that run behind the site's other gateways.
    pub other_ranks: BTreeMap<JobId, (User, Capacity)>,
}

/// Work that has no slot at any site.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Backlog {
    pub job: JobId,
    pub user: User,
    pub needs: Needs,
    pub slots: u64,
    /// It can use no node until it has several.
    pub spans_nodes: bool,
}

impl Tenancy {
    /// What the ranks of other jobs than `spared` leave of the job's limit, if it has one.
    pub fn limit(&self, job: JobId, user: User, spared: Option<JobId>) -> Option<Capacity> {
        let limit = self.terms.limit(job, user)?;
        let others = self.ranks.iter().filter(|(other, _)| Some(**other) != spared);
        Some(limit - self.terms.taken(user, others.map(|(_, held)| *held)))
    }
}
