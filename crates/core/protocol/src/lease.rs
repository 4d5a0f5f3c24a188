//! A lease keeps slots for its user's loop. Its unsaved steps go from the client to the sites' leaders,
//! and their partials come straight back, so the log hears nothing of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridspan_model::{
    ChunkSet, Digest, FileId, JobId, PartialId, Site, codec,
    folder::RawPath,
    job::{Chain, Divisible, JobSpec},
};
use serde::{Deserialize, Serialize};

use crate::{
    pins::{self, Pins},
    reads::{Depth, Modules, Reads, Use},
};

/// A lease ends once it has not been renewed for this long, which outlasts a change of every leader.
/// A site takes no step for one that the scheduler has not named in this time.
pub const LEASE_TIME: Duration = Duration::from_secs(15);

/// The most that a step's own files may come to. Others go by the replicas, whose copies sites cache.
pub const MOST_STEP_BYTES: u64 = 32 << 20;

/// The log's jobs never have this bit.
const STEP_BIT: u64 = 1 << 62;

/// How many slots a lease has at each site, the nearest first.
pub type Grant = Vec<(Site, u64)>;

/// One site's part in a step. The bytes of the `carried` files follow it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub lease: JobId,
    /// Drawn at random for each step.
    pub nonce: u64,
    pub spec: Arc<JobSpec>,
    /// Empty at a site that only serves input or files.
    pub share: ChunkSet,
    pub carried: Vec<FileId>,
}

/// What a site's leader tells the client, with heartbeats in between.
#[derive(Debug, Serialize, Deserialize)]
pub enum News {
    /// So many bytes of this partial follow. No chunk is in two.
    Partial(PartialId, u64),
    /// All of the share has been sent.
    Done(Compared),
}

/// What a site's kernels have read that must be the same at all sites.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Compared {
    /// A hash of each use, and one of what was there.
    uses: BTreeMap<u128, u128>,
    modules: Modules,
    /// Those of the uses that are files of data, and that only one of the sites has read.
    lone: BTreeSet<u128>,
    /// Every file of data, for the client to hold against its own.
    pub data: BTreeMap<RawPath, Digest>,
    /// All that the view has served, for the same.
    pub pins: Pins,
}

pub fn is_step(job: JobId) -> bool {
    job.0 & STEP_BIT != 0
}

/// Whether sites can compute it with no help from the scheduler or the log.
pub fn can_be_step(work: &Divisible) -> bool {
    work.crops.is_empty()
        && work.series.is_none()
        && work.chain == Chain::default()
        && work.survey.earlier.is_empty()
        && work.acceptance.verify.is_none()
        && !work.needs.verifies_input
        && work.needs.may_relay
        && work.ranks() == 1
}

impl Part {
    /// The step's number at all sites. No user can choose that of another's step.
    pub fn job(&self) -> JobId {
        JobId(STEP_BIT | (short_hash(&(self.lease, self.nonce)) as u64 % STEP_BIT))
    }
}

impl Compared {
    /// For the register of one site.
    pub fn of(reads: &Reads) -> Self {
        let uses = reads.sites.values().flat_map(|table| table.keys());
        let entry = |used| Some((short_hash(used), short_hash(&reads.compared(used).next()?.1)));
        // Software is known by its name too, and every site reads much the same of it.
        let is_data = |used: &&Use| {
            used.depth == Depth::Opened
                && !used.path().extension().is_some_and(|end| end == "py" || end == "so")
                && reads.compared(used).any(|(_, contents)| contents.is_some())
        };
        let lone = uses.clone().filter(is_data).map(short_hash).collect();
        let version = |used: &Use| Some((used.path.clone(), reads.compared(used).next()?.1?));
        let data = uses.clone().filter(is_data).filter_map(version).collect();
        let uses = uses.filter_map(entry).collect();
        Self { uses, modules: Modules::of(reads), lone, data, pins: reads.pins.clone() }
    }

    /// What no second site has confirmed, as hashes of each use and of what was there.
    pub fn unconfirmed(&self) -> impl Iterator<Item = (u128, u128)> {
        self.lone.iter().filter_map(|used| Some((*used, *self.uses.get(used)?)))
    }

    /// Whether it has something else for one of those.
    pub fn contradicts(&self, (used, found): (u128, u128)) -> bool {
        self.uses.get(&used).is_some_and(|&own| own != found)
    }

    /// Whether a kernel has read the file at this path.
    pub fn has_opened(&self, path: &std::path::Path) -> bool {
        let used = Use { path: RawPath::new(path), depth: Depth::Opened };
        self.uses.contains_key(&short_hash(&used))
            || pins::files(&self.pins).any(|file| file == path)
    }

    /// Adds another site's. Returns whether the two agree.
    pub fn merge(&mut self, other: Self) -> bool {
        if pins::objection(&self.pins, &other.pins).is_some() {
            return false;
        }
        self.pins.extend(other.pins);
        self.data.extend(other.data);
        self.lone.retain(|used| !other.uses.contains_key(used));
        self.lone.extend(other.lone.iter().filter(|used| !self.uses.contains_key(used)));
        other.uses.into_iter().all(|(used, found)| *self.uses.entry(used).or_insert(found) == found)
            && self.modules.merge(other.modules)
    }
}

fn short_hash(value: &impl Serialize) -> u128 {
    u128::from_le_bytes(blake3::hash(&codec::encode(value)).as_bytes().as_chunks().0[0])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reads::{Listing, Report, Rule};

    /// For a site whose kernels have read every module in `/apps`.
    fn having(names: &[&str]) -> Compared {
        let used = |path: &str, depth| Use { path: RawPath::new(path), depth };
        let found = (Digest([1; 32]).into(), Rule::Everywhere);
        let uses = names.iter().map(|name| (used(&format!("/apps/{name}"), Depth::Opened), found));
        let listing = Listing::new("/apps".as_ref(), names.iter().map(|name| name.as_ref()));
        let listings = [(used("/apps", Depth::Searched), listing)].into();
        let mut reads = Reads::default();
        reads.add(
            "a".parse().unwrap(),
            Report { uses: uses.collect(), listings, ..Report::default() },
        );
        Compared::of(&reads)
    }

    #[test]
    fn sites_disagree_if_one_has_read_a_module_that_another_lacks() {
        let (both, one) = (&["fast.py", "slow.py"], &["slow.py"]);
        assert!(having(both).merge(having(both)));
        assert!(!having(both).merge(having(one)) && !having(one).merge(having(both)));
    }
}
