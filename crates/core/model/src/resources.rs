//! What a node offers, what a chunk needs, and how many chunks therefore fit on a node.

use std::{
    collections::BTreeSet,
    fmt,
    num::NonZeroU32,
    ops::{Add, Sub},
    str::FromStr,
};

use serde::{Deserialize, Serialize};

use crate::{Name, Site, software::Platform};

/// A GPU is counted in so many parts, which up to eight chunks, or sixteen, can share evenly.
pub const PARTS_OF_A_GPU: u32 = 1680;

/// A quantity of the things that a chunk holds while it runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Capacity {
    pub cores: u32,
    /// See [`PARTS_OF_A_GPU`].
    pub gpu_parts: u32,
    pub memory_bytes: u64,
}

/// What one node offers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resources {
    pub capacity: Capacity,
    pub scratch_bytes: u64,
    /// Given by the node's operator, and matched by `--require`.
    pub tags: BTreeSet<Name>,
    pub platform: Platform,
    /// Whether its host keeps users' kernels apart. If not, the host runs one user's work at a time.
    pub isolates_users: bool,
    /// Whether it can mount an MPI job's shared folder.
    #[serde(default)]
    pub has_fuse: bool,
}

/// How many cores a chunk takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cpus {
    Count(NonZeroU32),
    /// Every core of the node that it runs on.
    All,
}

/// What one chunk or one rank takes, and where it may run.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Needs {
    pub cpus: Cpus,
    pub gpus: u32,
    /// Zero if the job has not said.
    pub memory_bytes: u64,
    /// Empty for any site.
    pub sites: BTreeSet<Site>,
    /// Whether its input and files may reach a site by way of another, which an export can forbid.
    pub may_relay: bool,
    /// Whether its input and files must be hashed beside it, since their stamps may miss a write.
    pub verifies_input: bool,
    /// A node must have all of them.
    pub tags: BTreeSet<Name>,
    /// What its software asks of a node.
    pub platform: Platform,
    /// How many nodes of one site a chunk spans. It takes the amounts above on each.
    pub nodes: NonZeroU32,
    /// How many ranks go to each node, if not as many as fit. A node with room for fewer gets none.
    pub ranks_per_node: Option<NonZeroU32>,
    /// Whether its nodes mount a folder that its ranks share, or a view for its kernels.
    #[serde(default)]
    pub fuse: bool,
    /// If it takes only part of a GPU: how many such chunks fill one. `gpus` is then 1.
    #[serde(default)]
    pub chunks_per_gpu: Option<NonZeroU32>,
}

impl Default for Needs {
    fn default() -> Self {
        Self {
            may_relay: true,
            verifies_input: false,
            cpus: Cpus::Count(NonZeroU32::MIN),
            gpus: 0,
            chunks_per_gpu: None,
            memory_bytes: 0,
            sites: BTreeSet::new(),
            tags: BTreeSet::new(),
            platform: Platform::default(),
            nodes: NonZeroU32::MIN,
            ranks_per_node: None,
            fuse: false,
        }
    }
}

impl Needs {
    /// What a chunk takes of a node whose whole capacity is `node`.
    pub fn on(&self, node: Capacity) -> Capacity {
        let cores = match self.cpus {
            Cpus::Count(cores) => cores.get(),
            Cpus::All => node.cores.max(1),
        };
        let sharers = self.chunks_per_gpu.map_or(1, NonZeroU32::get);
        let gpu_parts = self.gpus.saturating_mul(PARTS_OF_A_GPU).div_ceil(sharers);
        Capacity { cores, gpu_parts, memory_bytes: self.memory_bytes }
    }

    pub fn allows_site(&self, site: Site) -> bool {
        self.sites.is_empty() || self.sites.contains(&site)
    }
}

impl Resources {
    /// A node that isolates users, and has these cores, 4 GiB for each, and no GPUs or tags.
    pub fn with_cores(cores: u32) -> Self {
        Self {
            capacity: Capacity { cores, gpu_parts: 0, memory_bytes: u64::from(cores) << 32 },
            scratch_bytes: 1 << 40,
            tags: BTreeSet::new(),
            platform: Platform::default(),
            isolates_users: true,
            has_fuse: true,
        }
    }

    /// What the node lacks for even one chunk with these needs, as in "a node …".
    pub fn shortfall(&self, needs: &Needs) -> Option<String> {
        let (has, wants) = (self.capacity, needs.on(self.capacity));
        let gigabytes = |bytes: u64| bytes as f64 / 1e9;
        let mut lacks = Vec::new();
        if has.cores < wants.cores {
            lacks.push(format!(
                "has {} of the {} cores that --cpus asks for",
                has.cores, wants.cores
            ));
        }
        if has.gpu_parts < wants.gpu_parts {
            lacks.push(format!(
                "has {} of the {} GPUs that --gpus asks for",
                has.gpus(),
                needs.gpus
            ));
        }
        if has.memory_bytes < wants.memory_bytes {
            let (has, wants) = (gigabytes(has.memory_bytes), gigabytes(wants.memory_bytes));
            lacks.push(format!("has {has:.1} of the {wants:.1} GB that --mem asks for"));
        }
        if let (Some(ranks), fit @ 1..) = (needs.ranks_per_node, has.fits(wants))
            && fit < ranks.get()
        {
            lacks.push(format!("has room for {fit} of the {ranks} ranks that -N asks for"));
        }
        if needs.fuse && !self.has_fuse {
            let advice = "`gridspan doctor` says why. Kernels do without under --site-files, and \
                          ranks under --no-shared-folder";
            lacks.push(format!("cannot mount your site's files ({advice})"));
        }
        let tags = needs.tags.difference(&self.tags);
        lacks.extend(tags.map(|tag| format!("lacks the tag {tag} that --require asks for")));
        lacks.extend(self.platform.lacks(&needs.platform));
        (!lacks.is_empty()).then(|| lacks.join(" and "))
    }

    /// Whether every chunk that fits on `other` fits here.
    pub fn can_stand_in_for(&self, other: &Self) -> bool {
        self.capacity.holds(other.capacity)
            && self.tags.is_superset(&other.tags)
            && self.has_fuse >= other.has_fuse
            && self.platform.lacks(&other.platform).is_none()
    }

    /// How many chunks with these needs the node can run at once.
    pub fn slots(&self, needs: &Needs) -> u32 {
        let is_equipped = needs.tags.is_subset(&self.tags) && (self.has_fuse || !needs.fuse);
        if is_equipped && self.platform.lacks(&needs.platform).is_none() {
            let fit = self.capacity.fits(needs.on(self.capacity));
            needs
                .ranks_per_node
                .map_or(fit, |ranks| if ranks.get() <= fit { ranks.get() } else { 0 })
        } else {
            0
        }
    }
}

impl Resources {
    /// The memory that is left for the node's own use while it runs as many such chunks as fit.
    pub fn spare_memory_bytes(&self, needs: &Needs) -> u64 {
        let for_chunks = needs.memory_bytes.saturating_mul(self.slots(needs).into());
        self.capacity.memory_bytes.saturating_sub(for_chunks)
    }
}

impl Capacity {
    pub fn gpus(self) -> f64 {
        f64::from(self.gpu_parts) / f64::from(PARTS_OF_A_GPU)
    }

    /// How many times `part` fits.
    pub fn fits(self, part: Self) -> u32 {
        let by_memory = self.memory_bytes.checked_div(part.memory_bytes);
        let by_memory = by_memory.map(|times| u32::try_from(times).unwrap_or(u32::MAX));
        let limits = [
            self.cores.checked_div(part.cores),
            self.gpu_parts.checked_div(part.gpu_parts),
            by_memory,
        ];
        limits.into_iter().flatten().min().unwrap_or(u32::MAX)
    }

    pub fn holds(self, part: Self) -> bool {
        self.cores >= part.cores
            && self.gpu_parts >= part.gpu_parts
            && self.memory_bytes >= part.memory_bytes
    }
}

impl Add for Capacity {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            cores: self.cores.saturating_add(other.cores),
            gpu_parts: self.gpu_parts.saturating_add(other.gpu_parts),
            memory_bytes: self.memory_bytes.saturating_add(other.memory_bytes),
        }
    }
}

/// Stops at zero.
impl Sub for Capacity {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            cores: self.cores.saturating_sub(other.cores),
            gpu_parts: self.gpu_parts.saturating_sub(other.gpu_parts),
            memory_bytes: self.memory_bytes.saturating_sub(other.memory_bytes),
        }
    }
}

impl FromStr for Cpus {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "all" => Ok(Self::All),
            _ => text.parse().map(Self::Count).map_err(|_| "expected 1 or more, or `all`".into()),
        }
    }
}

impl fmt::Display for Cpus {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Count(cores) => cores.fmt(f),
            Self::All => f.pad("all"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_scarcest_resource_sets_the_slots() {
        let node = Resources::with_cores(16);
        let slots = |needs: Needs| node.slots(&needs);
        assert_eq!(slots(Needs::default()), 16);
        assert_eq!(slots(Needs { cpus: "5".parse().unwrap(), ..Needs::default() }), 3);
        assert_eq!(slots(Needs { cpus: Cpus::All, ..Needs::default() }), 1);
        assert_eq!(slots(Needs { memory_bytes: 32 << 30, ..Needs::default() }), 2);
        assert_eq!(slots(Needs { gpus: 1, ..Needs::default() }), 0);
        assert_eq!(slots(Needs { tags: ["big".parse().unwrap()].into(), ..Needs::default() }), 0);
    }
}
