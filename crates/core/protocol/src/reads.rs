//! What a job's kernels have read outside the job, or have looked for and not found.
//!
//! No output counts before the log has all that its kernel used. So a job cannot mix two versions
//! of a file, and its work is the same as a new job's if the nodes still have what the log says.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
};

use gridspan_model::{Digest, Site, folder::RawPath};
use serde::{Deserialize, Serialize};

/// Bounds a job's part of the log. Python with its scientific packages uses about 3,000 paths.
/// Beyond it only each node's own check is left, and the job's work is not reused.
pub const MOST_USES_A_SITE: usize = 20_000;

/// A longer report is probably of software, which all slots and nodes are about to report too. So
/// such reports take turns, and shorter ones do not wait.
pub const FEW_USES: usize = 8;

/// A site has about one version of its software for each kind of node.
const MOST_STATES: usize = 8;

const SEND_IT: &str = "make it the same everywhere, or send one with --broadcast";

/// A path on a node, and how much a kernel has learnt of it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Use {
    pub path: RawPath,
    pub depth: Depth,
}

/// What goes into a [`State`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Depth {
    /// Whether it is a file or a folder, and a file's size.
    Looked,
    /// A folder's names, or a file's bytes. Of a huge file only samples, and when it was written.
    Opened,
    /// All of a file's bytes, since the command names it.
    Whole,
    /// Where a link leads.
    Followed,
    /// The order in which a folder's entries were written, or when a file's inode last changed.
    Dated,
}

/// What is at a path. The default is nothing.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct State {
    /// The start of a digest.
    pub contents: [u8; 8],
    /// In nanoseconds since 1970, if `contents` is of samples. Copies at other sites have their own.
    pub written_at: u64,
}

impl From<Digest> for State {
    fn from(digest: Digest) -> Self {
        Self { contents: digest.0.as_chunks().0[0], written_at: 0 }
    }
}

/// How much a path may vary. Of two rules for one path the later one here holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rule {
    /// Data that the user points to: it must be the same on every node.
    Everywhere,
    /// A site's own software: its nodes may differ, but none may change.
    Unchanged,
    /// Such as the list of a site's packages: a change only keeps the work from being reused.
    Loose,
    /// The job's own kernels write it, so it is no input.
    Written,
}

/// What a node's kernels have newly used.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Report {
    pub uses: BTreeMap<Use, (State, Rule)>,
    /// The node cannot tell all that they have used.
    pub is_partial: bool,
    /// One of the uses for which this very node has had another state.
    pub changed: Option<Use>,
    /// Once a gateway has asked: the other states that the site's nodes have for these uses now.
    pub beside: Option<BTreeMap<Use, BTreeSet<State>>>,
}

/// What the nodes of one site have reported.
pub type Table = BTreeMap<Use, (BTreeSet<State>, Rule)>;

/// All that a job has used, and the jobs whose work it has taken over.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reads {
    pub sites: BTreeMap<Site, Arc<Table>>,
    /// Some of the work may depend on more than this, and so is never reused.
    pub is_partial: bool,
}

/// What one node has now.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Present {
    /// As in an [`Installation`](crate::recovery::Installation).
    pub build: Option<Digest>,
    /// For each of the uses that it was asked about.
    pub states: Vec<State>,
}

/// The different answers of each site's nodes. A site is left out if none has answered.
pub type PresentEverywhere = BTreeMap<Site, BTreeSet<Present>>;

impl Use {
    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Reads {
    fn noted(&self, used: &Use) -> impl Iterator<Item = (Site, &BTreeSet<State>, Rule)> {
        self.sites.iter().filter_map(move |(&site, table)| {
            table.get(used).map(|(states, rule)| (site, states, *rule))
        })
    }

    fn is_written(&self, used: &Use) -> bool {
        self.noted(used).any(|(.., rule)| rule == Rule::Written)
    }

    /// Whether the job's kernels write this file, which its command names.
    pub(crate) fn is_output(&self, named: &Path) -> bool {
        self.is_written(&Use { path: RawPath::new(named), depth: Depth::Whole })
    }

    /// Every use that the work depends on, in order.
    pub fn inputs(&self) -> Vec<Use> {
        let all = BTreeSet::from_iter(self.sites.values().flat_map(|table| table.keys()));
        all.into_iter().filter(|used| !self.is_written(used)).cloned().collect()
    }

    /// Whether the job may use what was computed from these, with nothing more in the log.
    pub fn has_admitted(&self, site: Site, report: &Report) -> bool {
        let is_full = self.sites.get(&site).is_some_and(|it| it.len() >= MOST_USES_A_SITE);
        let has = |(used, &(state, rule)): (&Use, &(State, Rule))| {
            self.is_written(used)
                || match self.noted(used).find(|it| it.0 == site) {
                    _ if rule == Rule::Written => is_full && self.is_partial,
                    Some((_, states, _)) if states.contains(&state) => true,
                    Some((_, states, _)) => self.is_partial && states.len() >= MOST_STATES,
                    None => self.is_partial && is_full && self.clash(used, state, rule).is_none(),
                }
        };
        (self.is_partial || !report.is_partial)
            && self.change_in(report).is_none()
            && report.uses.iter().all(has)
    }

    fn change_in<'a>(&self, report: &'a Report) -> Option<&'a Use> {
        report.changed.as_ref().filter(|used| !self.is_written(used))
    }

    /// The site that has read other bytes, of data that must be the same everywhere.
    fn clash(&self, used: &Use, state: State, rule: Rule) -> Option<Site> {
        let mut strict = self.noted(used).filter(|it| [it.2, rule] == [Rule::Everywhere; 2]);
        let found = strict.find(|it| it.1.iter().any(|other| other.contents != state.contents));
        found.map(|(site, ..)| site)
    }

    /// Why the report does not fit. A site's nodes may have different software side by side, but
    /// one version may not take another's place.
    pub fn misfit(&self, site: Site, report: &Report) -> Option<String> {
        report.uses.iter().find_map(|(used, &(state, rule))| {
            if rule >= Rule::Loose || self.is_written(used) {
                return None;
            }
            let path = used.path().display();
            if let Some(first) = self.clash(used, state, rule) {
                return Some(differs(used.path(), first, site));
            }
            let beside = report.beside.as_ref().and_then(|all| all.get(used));
            let mut noted = self.noted(used).filter(|it| it.0 == site);
            let fits = self.change_in(report) != Some(used)
                && noted.all(|(_, earlier, known_rule)| {
                    earlier.contains(&state)
                        || known_rule == Rule::Loose
                        || beside.is_some_and(|now| earlier.is_subset(now))
                });
            (!fits).then(|| {
                format!(
                    "{path}, which the kernel uses, has changed at {site} since the job began: put \
                     it back and resume the job, or run the job again under another id"
                )
            })
        })
    }

    /// For a report that fits.
    pub fn add(&mut self, site: Site, report: Report) {
        self.is_partial |= report.is_partial;
        for (used, (state, rule)) in report.uses {
            let table = Arc::make_mut(self.sites.entry(site).or_default());
            if table.len() >= MOST_USES_A_SITE && !table.contains_key(&used) {
                self.is_partial = true;
                continue;
            }
            let (states, known_rule) = table.entry(used).or_insert((BTreeSet::new(), rule));
            *known_rule = rule.max(*known_rule);
            if states.len() < MOST_STATES {
                states.insert(state);
            } else {
                self.is_partial |= !states.contains(&state);
            }
        }
    }
}

/// For data of which `site` has other bytes than `first` has read.
pub(crate) fn differs(path: &Path, first: Site, site: Site) -> String {
    let path = path.display();
    if first == site {
        format!("{path} has changed at {site}, or differs between its nodes: {SEND_IT}")
    } else {
        format!("{path} differs between {first} and {site}: {SEND_IT}")
    }
}
