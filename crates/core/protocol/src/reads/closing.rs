//! The closing check. Reports are compared only where two have a path in common, so before a job is
//! saved, a site holds all that any chunk has read against what its nodes have.

use std::collections::BTreeMap;

use gridspan_model::{Digest, Peer, Site, job::Kernel};
use serde::{Deserialize, Serialize};

use super::{Reads, Report, Rule, Source, State, Use};

/// Keeps a message and an entry of the log small.
pub const MOST_REPORT_BYTES: usize = 512 << 10;

/// What a job's work has found at one path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expected {
    pub used: Use,
    pub contents: Option<Digest>,
    /// The site that is asked has read it itself.
    pub is_own: bool,
}

/// Asks a node at which of these a user's kernel would find something else. Answered with
/// [`Differences`], or with `None` if the node cannot tell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Comparison {
    pub user: Peer,
    pub kernel: Kernel,
    pub allows_site_builds: bool,
    pub expected: Vec<Expected>,
}

/// What a node has instead. Its site's own files count as missing, since they rightly differ.
pub type Differences = BTreeMap<Use, State>;

/// What a site has found, once the log has ruled on all that differs there.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Finding {
    HasAll,
    /// It cannot speak for what it lacks, so the sites that have read that are asked too.
    LacksSome,
    /// No node has answered, or the site has another version of what the submitter's site has read.
    CannotVouch,
}

impl Reads {
    /// All that must be the same everywhere, but for what the client has settled.
    pub fn expected_at(&self, site: Site) -> Vec<Expected> {
        let entry = |(used, contents): (&Use, _)| {
            let is_own = self.compared(used).any(|(reader, _)| reader == site);
            Expected { used: used.clone(), contents, is_own }
        };
        BTreeMap::from_iter(self.unsettled()).into_iter().map(entry).collect()
    }

    /// Whether work has found anything at the paths that are compared. If not, it has mixed nothing.
    pub fn has_found_any(&self) -> bool {
        self.unsettled().any(|(_, contents)| contents.is_some())
    }

    /// Whether the site has itself reported every path that is compared.
    pub fn is_all_read_at(&self, site: Site) -> bool {
        let table = self.sites.get(&site);
        self.unsettled().all(|(used, _)| table.is_some_and(|table| table.contains_key(used)))
    }

    fn unsettled(&self) -> impl Iterator<Item = (&Use, Option<Digest>)> {
        let entries = self.sites.values().flat_map(|table| table.iter());
        entries.filter_map(|(used, (states, rule))| {
            let is_clients = matches!(self.settled.get(used), Some((_, Source::Client)));
            (*rule == Rule::Everywhere && !is_clients).then_some((used, states.first()?.contents))
        })
    }
}

impl Report {
    /// What a site must tell the log of these, which none of its nodes has as the work found them.
    /// A warm kernel reports what it has read for earlier jobs too, and that `may_be_gone`.
    pub fn of_differences(expected: &[Expected], found: &Differences, may_be_gone: bool) -> Self {
        let (mut report, mut bytes) = (Self { is_closing: true, ..Self::default() }, 0);
        for Expected { used, is_own, .. } in expected {
            let state = found.get(used).copied().unwrap_or_default();
            if bytes > MOST_REPORT_BYTES || state.contents.is_none() && (may_be_gone || !is_own) {
                continue;
            }
            bytes += 2 * used.path().as_os_str().len() + size_of::<State>();
            // Under this rule a change fails the job. To leave the node out would undo nothing now.
            let rule = if *is_own { Rule::Unchanged } else { Rule::Everywhere };
            report.uses.insert(used.clone(), (state, rule));
            report.changed.extend(is_own.then(|| used.clone()));
        }
        report
    }
}
