//! Who makes a job's closing check: the submitter's site, and for whatever that lacks or if it is
//! away, the sites that have computed. The log rules on all that they find to differ, before they
//! answer. A new scheduler simply asks again.

use std::collections::BTreeMap;

use gridspan_catalog::{View, tuning::REPORT_TIMEOUT};
use gridspan_model::{Site, Time};
use gridspan_protocol::reads::{Finding, Reads};

use super::{job::ScheduledJob, sites::Sites};

/// One job's closing check.
#[derive(Default)]
pub struct Closing {
    /// How many entries the register had when it began. One more, and it begins again.
    entries: Option<usize>,
    /// The site that is being asked, and the question's number.
    asked: Option<(Site, u64)>,
    findings: BTreeMap<Site, Finding>,
    has_passed: bool,
}

fn entries_of(reads: &Reads) -> Option<usize> {
    Some(reads.sites.values().map(|table| table.len()).sum())
}

impl Closing {
    pub fn has_passed(&self, reads: &Reads) -> bool {
        self.has_passed && self.entries == entries_of(reads)
    }

    pub fn question_for(&self, site: Site) -> Option<u64> {
        self.asked.filter(|&(asked, _)| asked == site).map(|(_, number)| number)
    }

    pub fn hear(&mut self, site: Site, number: u64, finding: Finding) {
        if self.asked.take_if(|asked| *asked == (site, number)).is_some() {
            self.findings.insert(site, finding);
        }
    }

    pub fn waiting_for(&self) -> Option<String> {
        let is_waiting = self.entries.is_some() && !self.has_passed && self.asked.is_none();
        is_waiting
            .then(|| "no node is there to confirm that what the kernels read is unchanged".into())
    }
}

impl ScheduledJob {
    /// For a job whose chunks have all been computed. Returns whether a site is to be told at once.
    pub(super) fn check_reads(&mut self, now: Time, view: View, sites: &Sites) -> bool {
        let Some(reads) = view.catalog.job(self.job()).map(|entry| &entry.kept.reads) else {
            return false;
        };
        let home = Some(self.spec.owner.site).filter(|&home| self.work.needs.allows_site(home));
        let closing = &mut self.closing;
        if closing.entries != entries_of(reads) {
            // A node has looked at all that one attempt read, as that ended.
            let is_one_state =
                self.tree.chunks() == 1 && reads.sites.len() == 1 || !reads.has_found_any();
            let has_passed = is_one_state && home.is_none_or(|home| reads.is_all_read_at(home));
            *closing = Closing { entries: entries_of(reads), has_passed, ..Closing::default() };
        }
        if closing.has_passed {
            return false;
        }
        let in_touch = sites.site_cores(now, view);
        let can_answer = |site: &Site| in_touch.contains_key(site) && sites.nodes(*site) > 0;
        if closing.asked.is_some_and(|(site, _)| can_answer(&site)) {
            return false;
        }
        let has_found = |finding| closing.findings.values().any(|&found| found == finding);
        let witnesses = home.into_iter().chain(reads.sites.keys().copied());
        let unasked = Vec::from_iter(witnesses.filter(|site| !closing.findings.contains_key(site)));
        // A new scheduler has yet to hear of the sites' nodes, and those may be restarting.
        let may_answer_soon = |&site: &Site| {
            sites.node_kinds(site).is_none() && sites.age(now) < REPORT_TIMEOUT
                || in_touch.contains_key(&site)
                    && reads.has_found_any()
                    && sites.may_fit_soon(now, view, site, &self.work.needs)
        };
        let next = unasked.into_iter().find(|site| can_answer(site) || may_answer_soon(site));
        closing.has_passed = has_found(Finding::HasAll)
            || next.is_none() && (has_found(Finding::LacksSome) || !reads.has_found_any());
        if next.is_none() {
            closing.findings.clear();
        }
        let next = next.filter(|site| !closing.has_passed && can_answer(site));
        closing.asked = next.map(|site| (site, now.0.as_nanos() as u64));
        closing.asked.is_some()
    }
}
