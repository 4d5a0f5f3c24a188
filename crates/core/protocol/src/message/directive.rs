//! What the scheduler tells gateways.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use gridspan_model::{Chunk, ChunkSet, Epoch, JobId, Peer, Site, job::JobSpec};
use serde::{Deserialize, Serialize};

use super::{Comparisons, Reducers};
pub use crate::lineage::Serial;
use crate::{estimate::Estimate, gang};

/// The scheduler's instructions to one gateway, for all jobs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Directive {
    pub serial: Serial,
    /// Who leads the gateway's site.
    pub leadership: Option<Leadership>,
    /// Who leads every site, and so who serves its files.
    pub leaders: BTreeMap<Site, Peer>,
    pub reducers: Reducers,
    /// Every job before this one that is not in `open` has ended.
    pub next_job: JobId,
    pub open: Vec<JobId>,
    /// Those of them that the site is to close for now, since another job needs their files' room.
    pub withdrawn: Vec<JobId>,
    /// A small job is left out while its part is as the gateway has confirmed it.
    pub jobs: Vec<JobDirective>,
    pub gangs: Vec<gang::GangDirective>,
    /// The replicas on which a file must be saved.
    pub voters: Vec<Peer>,
    pub policy_facts: crate::site::PolicyFacts,
    /// Where the log's latest tenures have ended, and last where it stands.
    pub lineage: Vec<crate::lineage::Position>,
}

/// The gateway that leads a site, and the epoch in which it was appointed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leadership {
    pub gateway: Peer,
    pub epoch: Epoch,
}

/// A site's part in one job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobDirective {
    pub job: JobId,
    /// The job has ended without a result: stop its kernels, and upload what is finished.
    pub is_stopped: bool,
    /// An input has been touched: read it all the same, and verify it.
    pub is_input_touched: bool,
    /// The job's description. It is sent only until the site has reported on the job.
    pub spec: Option<Arc<JobSpec>>,
    /// For a lease: how many slots the site is to keep for its user.
    pub leased_slots: Option<u64>,
    /// The job's claim on slots, against the other jobs'.
    pub entitlement: Entitlement,
    /// What the site must get onto the replicas, lowest first. `None` from
    /// a new scheduler that has yet to learn the shares: carry on.
    pub share: Option<ChunkSet>,
    /// The estimate's version, and the estimate of the chunks' costs. It is sent until the site
    /// reports that version.
    pub estimate: Option<(u64, Arc<Estimate>)>,
    /// How much of the site's computing time a partial should hold before it is uploaded early.
    pub saving_interval: Duration,
    /// The fewest chunks that such a partial holds, since an overloaded site's times mislead.
    pub least_early_chunks: u64,
    /// The block of its share that the site is to run last.
    pub finale: ChunkSet,
    /// The chunks that an absent site may be computing. Any in its share wait behind its own.
    pub deferred: ChunkSet,
    /// How long the plan gives the whole job.
    pub finish_in: Duration,
    pub saved: ChunkSet,
    /// What the site has computed so far, for a new leader to carry forward.
    pub computed: ChunkSet,
    /// The chunks that have been preempted at any site.
    pub preempted: Preempted,
    /// The chunks that have been found to be at fault themselves.
    pub condemned: ChunkSet,
    /// What the site should have cached for the survey's next job. Empty until this one nears its end.
    pub to_cache: ChunkSet,
    /// The chunks of its share that a replica has, from which the other reducers are copying them.
    pub delivered: ChunkSet,
    /// The chunks that another site started first. Attempts at them are speculative.
    #[serde(default)]
    pub backups: ChunkSet,
    /// Empty without `--verify`.
    pub comparisons: Comparisons,
    /// The chunks that the result lacks, in a job that verifies its input. The site hashes those
    /// that it holds.
    #[serde(default)]
    pub left_out: ChunkSet,
    /// The MPI job whose nodes it may use now, which need not be the one in its description.
    #[serde(default)]
    pub parent: Option<JobId>,
    /// The site is to make the job's closing check, and to answer with this number.
    #[serde(default)]
    pub closing_check: Option<u64>,
}

/// The weights and the priority that decide a job's fair share.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entitlement {
    /// Its user's weight among the users.
    pub user_weight: f64,
    /// Each step doubles the job's share among its user's jobs, and its user's among the users.
    pub priority: i8,
    /// Its weight among its user's jobs of the same priority.
    pub weight: f64,
}

impl Default for Entitlement {
    fn default() -> Self {
        Self { user_weight: 1.0, priority: 0, weight: 1.0 }
    }
}

/// The unsaved chunks that have been preempted, by how often.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Preempted {
    pub once: ChunkSet,
    /// These are not preempted again.
    pub twice: ChunkSet,
}

impl Preempted {
    pub fn count(&mut self, chunk: Chunk) {
        let set = if self.once.contains(chunk) { &mut self.twice } else { &mut self.once };
        set.insert(chunk..chunk + 1);
    }

    pub fn merge(&mut self, other: &Self) {
        self.once.extend(other.once.ranges());
        self.twice.extend(other.twice.ranges());
    }

    pub fn forget(&mut self, chunks: Range<Chunk>) {
        self.once.remove(chunks.clone());
        self.twice.remove(chunks);
    }
}
