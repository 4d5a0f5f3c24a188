//! The register: what a job's programs have used outside the job. For kernels that is the
//! [pins](crate::pins) of their view, and the host's files that their command names. Where programs are
//! traced, as MPI ranks are, it is all that they were seen to read, or to look for in vain.
//!
//! No output counts before the log has all that. So a job cannot mix two versions of a file, and its
//! work is the same as a new job's if all is still as the log says.

mod closing;
mod listings;
mod ruling;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::Path,
    sync::Arc,
};

use gridspan_model::{Digest, Site, folder::RawPath};
use serde::{Deserialize, Serialize};

use crate::pins::Pins;

pub use closing::{Comparison, Differences, Expected, Finding, MOST_REPORT_BYTES};
pub use listings::{Listing, Listings, Modules};
pub use ruling::{Ruling, is_exclusion};

/// Bounds a job's part of the log. Python with its scientific packages uses about 3,000 paths.
/// A job that goes beyond it fails, unless the further paths may differ between sites anyway.
pub const MOST_USES_A_SITE: usize = 50_000;

/// A longer report is probably of software, which all slots and nodes are about to report too. So
/// such reports take turns, and shorter ones do not wait.
pub const FEW_USES: usize = 8;

/// Follows the name of a rank that the tracing has disturbed.
pub const UNTRACEABLE: &str = "cannot be traced, so what it reads cannot be compared between sites: \
    it is a 32-bit program, or a signal has interrupted its call. Give its handlers SA_RESTART, or \
    choose one site with --sites. If all sites have the same programs and data, give --site-builds";

/// Follows the reason why a job's kernel cannot be traced.
pub const UNTRACED_REMEDY: &str = "Nobody can then tell whether what it reads in its host's search paths \
    and writable folders differs or changes. If you know that it does not, give --site-builds";

/// A site has about one version of its system for each kind of node.
const MOST_STATES: usize = 8;

/// Each status of a job lists its exclusions, and each named host costs an entry of the log.
const MOST_EXCLUSIONS_A_SITE: usize = 4;
const MOST_HOSTS_NAMED: usize = 8;

/// A path on a node, and how much a kernel has learnt of it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Use {
    pub path: RawPath,
    pub depth: Depth,
}

/// What goes into a [`State`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Depth {
    /// The bytes of the program or library that the node's search paths give for this bare name.
    /// Sites keep one program in different folders. A module's name is its path below `modules/`.
    Named,
    /// A folder's names, or a file's bytes.
    Opened,
    /// Whether it is a file or a folder, and a file's size.
    Looked,
    /// The names in a folder where Python has only looked for modules.
    Searched,
    /// Where a link leads.
    Followed,
    /// The order in which a folder's entries were written, or a file's date.
    Dated,
    /// What a link says, through which nothing has been used.
    Quoted,
    /// The same as `Dated`, for a folder from which a kernel may have taken the newest.
    Picked,
    /// A file's permissions, which a kernel has asked for.
    Mode,
    /// Which of two files is the newer. The path leads to the first, and from there by `..` to the second.
    Newer,
}

/// What is at a path. The default is nothing.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct State {
    pub contents: Option<Digest>,
    /// In nanoseconds since 1970, if `contents` is of samples. Copies at other sites have their own.
    pub changed_at: u64,
    /// The bits of its mode that a kernel has learnt. Copies at other sites may have their own.
    #[serde(default)]
    pub mode: u32,
}

impl From<Digest> for State {
    fn from(digest: Digest) -> Self {
        Self { contents: Some(digest), ..Self::default() }
    }
}

/// How much a path may vary. Of two rules for one path the later one here holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rule {
    /// It must be the same on every node.
    Everywhere,
    /// It rightly differs between sites and between kinds of node, but none may change.
    Unchanged,
    /// Such as the list of a site's packages: a change only keeps the work from being reused.
    Loose,
    /// Whether a lock or a signal is there, where kernels may write. It is as loose, and does not
    /// keep a retry from attaching either.
    Mark,
}

impl Rule {
    /// Whether a job goes on if the path changes under it.
    pub fn is_loose(self) -> bool {
        self >= Self::Loose
    }
}

impl Rule {
    /// A site's table takes no new entry with this rule once it has so many, so that what need not be
    /// compared leaves room for what must.
    pub fn most_uses(self) -> usize {
        if self == Self::Everywhere { MOST_USES_A_SITE } else { MOST_USES_A_SITE * 2 / 5 }
    }
}

/// What a node's kernels have newly used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub host: String,
    pub uses: BTreeMap<Use, (State, Rule)>,
    /// They have used more than the register can vouch for.
    pub is_partial: bool,
    /// Those of the uses for which this very node has had another state.
    pub changed: BTreeSet<Use>,
    /// What the node's gateway has found out, after a [`Verdict::Ask`].
    pub answers: BTreeMap<Use, Answer>,
    /// For those of the uses that are searches for modules.
    #[serde(default)]
    pub listings: BTreeMap<Use, Listing>,
    /// It is the finding of a closing check.
    #[serde(default)]
    pub is_closing: bool,
    /// What the node has newly served through the job's view.
    #[serde(default)]
    pub pins: Pins,
    /// Why the view can no longer give what is pinned. That fails the job.
    #[serde(default)]
    pub view_fault: Option<String>,
}

/// The states that nodes have now for one use.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// At the reporting node's site.
    pub beside: BTreeSet<State>,
    /// At the submitter's.
    pub at_home: BTreeSet<State>,
}

/// The log's answer to a [`Report`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    Admitted,
    /// The gateway is to repeat the report with [`Answer`]s for these.
    Ask(Vec<Use>),
    /// The node has another version of this than the job, and so may compute nothing. Says why.
    Excluded(Use, String),
    /// The job has failed, ended or started again.
    Void,
}

/// What the nodes of one site have reported.
pub type Table = BTreeMap<Use, (BTreeSet<State>, Rule)>;

/// Who has given the version of a file that holds for a job.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    Client,
    Site(Site),
}

/// Some hosts of a site that compute nothing for a job, since they have another version of a file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exclusion {
    pub site: Site,
    pub path: RawPath,
    pub why: String,
    pub hosts: BTreeSet<String>,
}

/// All that a job has used, and the jobs whose work it has taken over.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reads {
    /// Invariant: the entries that have [`Rule::Everywhere`] agree with each other and with `settled`.
    pub sites: BTreeMap<Site, Arc<Table>>,
    /// Some of the work may depend on more than this, and so is never reused.
    pub is_partial: bool,
    /// The client's programs, and the versions that have won a conflict. They outlast a restart.
    pub settled: BTreeMap<Use, (Digest, Source)>,
    pub exclusions: Vec<Exclusion>,
    /// Invariant: they lead to every module that is compared between sites.
    #[serde(default)]
    pub listings: Listings,
    /// What any site has been served through the job's view.
    #[serde(default)]
    pub pins: Pins,
}

/// What one node has now, for each of the uses that it was asked about.
pub type Present = Vec<State>;

/// The different answers of each site's nodes. A site is left out if none has answered.
pub type PresentEverywhere = BTreeMap<Site, BTreeSet<Present>>;

impl Use {
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Every shell, loader, compiler and interpreter tries some places that hold no data.
    pub fn may_be_data(&self) -> bool {
        let path = self.path();
        let is_searched =
            ["bin", "sbin"].iter().any(|name| path.with_file_name("").ends_with(name))
                || ["/usr/local/lib", "/usr/local/include"].iter().any(|top| path.starts_with(top))
                || path.ends_with("pyvenv.cfg");
        matches!(self.depth, Depth::Opened | Depth::Looked)
            && path.is_absolute()
            && path.iter().all(|part| part != "..")
            && !is_searched
    }

    /// For the variables that a node's operator gives all kernels. No host has this path.
    pub fn of_site_variables() -> Self {
        Self { path: RawPath::new("/proc/gridspan/kernel-env"), depth: Depth::Opened }
    }

    /// For running the program of this name, or at this absolute path.
    pub fn of_program(path: &RawPath) -> Self {
        let depth = if path.is_absolute() { Depth::Opened } else { Depth::Named };
        Self { path: path.clone(), depth }
    }
}

impl Reads {
    /// What a job's register begins with, besides the entries of any work that it takes over.
    pub fn begin(&mut self, programs: &BTreeMap<RawPath, Digest>) {
        let entry = |(path, &digest)| (Use::of_program(path), (digest, Source::Client));
        self.settled = programs.iter().map(entry).collect();
        self.exclusions.clear();
    }

    /// Every use that the work depends on, in order.
    pub fn inputs(&self) -> Vec<Use> {
        let all = BTreeSet::from_iter(self.sites.values().flat_map(|table| table.keys()));
        all.into_iter().cloned().collect()
    }

    /// Whether the work has found nothing at this path, and it may be one of data.
    pub fn has_missed(&self, used: &Use) -> bool {
        used.may_be_data() && self.compared(used).any(|(_, contents)| contents.is_none())
    }

    /// The files and folders that the work has opened, and the programs that it has run.
    pub fn opened(&self) -> impl Iterator<Item = &Path> {
        let uses = self.sites.values().flat_map(|table| table.iter());
        let opened = uses.filter(|(used, (states, _))| {
            matches!(used.depth, Depth::Opened | Depth::Named)
                && used.path.is_absolute()
                && states.iter().any(|state| *state != State::default())
        });
        opened.map(|(used, _)| used.path()).chain(crate::pins::files(&self.pins))
    }

    /// The sites whose work has used this on condition that it is the same everywhere, with what
    /// they found.
    pub fn compared(&self, used: &Use) -> impl Iterator<Item = (Site, Option<Digest>)> {
        self.sites.iter().filter_map(move |(&site, table)| match table.get(used)? {
            (states, Rule::Everywhere) => Some((site, states.first()?.contents)),
            _ => None,
        })
    }

    pub(crate) fn differing_builds(&self) -> Vec<Vec<Site>> {
        // Most names sort after all absolute paths, which are too many to look through each round.
        let first_name = Use { path: RawPath::new("0"), depth: Depth::Named };
        let mut programs = BTreeMap::<&Use, BTreeMap<State, Vec<Site>>>::new();
        for (&site, table) in &self.sites {
            for (used, (states, _)) in table.range(&first_name..) {
                let builds = programs.entry(used).or_default();
                states.iter().for_each(|&state| builds.entry(state).or_default().push(site));
            }
        }
        let differing = programs.into_values().find(|builds| builds.len() > 1);
        differing.unwrap_or_default().into_values().collect()
    }

    /// Whether [`Self::add`] would change nothing.
    fn has(&self, site: Site, report: &Report) -> bool {
        let Some(table) = self.sites.get(&site) else { return false };
        let has = |(used, &(ref state, rule)): (&Use, &(State, Rule))| match table.get(used) {
            Some((states, _)) => {
                states.contains(state) || self.is_partial && states.len() >= MOST_STATES
            }
            None => self.is_partial && table.len() >= rule.most_uses(),
        };
        (self.is_partial || !report.is_partial)
            && report.uses.iter().all(has)
            && report.pins.keys().all(|pin| self.pins.contains_key(pin))
            && self.narrowing(report).next().is_none()
    }

    /// For a report that fits.
    pub fn add(&mut self, site: Site, report: Report) {
        self.is_partial |= report.is_partial;
        self.pins.extend(report.pins);
        report.listings.into_values().for_each(|listing| self.add_listing(site, listing));
        let table = Arc::make_mut(self.sites.entry(site).or_default());
        for (used, (state, rule)) in report.uses {
            if table.len() >= rule.most_uses() && !table.contains_key(&used) {
                self.is_partial = true;
                continue;
            }
            let (states, known_rule) = table.entry(used).or_insert((BTreeSet::new(), rule));
            // A looser entry for the same bytes must not spare others the comparison.
            if states.contains(&state) {
                continue;
            }
            *known_rule = rule.max(*known_rule);
            if states.len() < MOST_STATES {
                states.insert(state);
            } else {
                self.is_partial = true;
            }
        }
    }

    /// Whether [`Self::exclude`] would change nothing.
    pub fn has_excluded(&self, site: Site, used: &Use, host: &str) -> bool {
        let of_site = || self.exclusions.iter().filter(|exclusion| exclusion.site == site);
        match of_site().find(|exclusion| exclusion.path == used.path) {
            Some(Exclusion { hosts, .. }) => {
                hosts.contains(host) || hosts.len() >= MOST_HOSTS_NAMED
            }
            None => of_site().count() >= MOST_EXCLUSIONS_A_SITE,
        }
    }

    pub fn exclude(&mut self, site: Site, used: Use, host: String, why: String) {
        if self.has_excluded(site, &used, &host) {
            return;
        }
        let is_same = |known: &&mut Exclusion| known.site == site && known.path == used.path;
        match self.exclusions.iter_mut().find(is_same) {
            Some(known) => _ = known.hosts.insert(host),
            None => {
                self.exclusions.push(Exclusion { site, path: used.path, why, hosts: [host].into() })
            }
        }
    }
}

impl fmt::Display for Use {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if *self == Self::of_site_variables() {
            return f.write_str("the nodes' --kernel-env");
        }
        let part = match self.depth {
            Depth::Picked | Depth::Newer => "the dating of ",
            Depth::Mode => "the mode of ",
            _ => "",
        };
        write!(f, "{part}{}", self.path.display())
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Client => f.write_str("the submitting machine"),
            Self::Site(site) => site.fmt(f),
        }
    }
}

impl fmt::Display for Exclusion {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let hosts = Vec::from_iter(self.hosts.iter().map(String::as_str)).join(", ");
        let more = if self.hosts.len() >= MOST_HOSTS_NAMED { " and perhaps others" } else { "" };
        write!(f, "left out at {}: {hosts}{more}, since {}", self.site, self.why)
    }
}
