//! Jobs that can never end, because a site that they need has been dismissed. A site that is merely
//! out of reach may come back, and is awaited.

use gridspan_catalog::View;
use gridspan_model::Site;

use super::job::ScheduledJob;

/// Why a job that is confined to these sites can never run, if that is so. An empty list stands for all.
pub fn of_all<'a>(view: View, sites: impl IntoIterator<Item = &'a Site>) -> Option<String> {
    let each = sites.into_iter().map(|&site| view.is_dismissed(site).then_some(site));
    let site = each.collect::<Option<Vec<_>>>()?.pop()?;
    Some(format!(
        "no site that --sites allows is left: the last was {site}, which has been dismissed"
    ))
}

impl ScheduledJob {
    /// Why the job can never end, if a dismissal is the cause.
    pub(super) fn loss_by_dismissal(&self, view: View) -> Option<String> {
        // This is asked at every tick.
        view.membership.filter(|membership| !membership.retirements.is_empty())?;
        // The sites may have fetched all that is left, so the job first runs for as long as it can.
        let is_stuck = self.work.survey.is_exported() && self.stall.is_lasting;
        let exporters = self.sources.iter().filter(|_| is_stuck);
        let unread = exporters
            .filter(|source| !source.chunks.shared_with(&self.ledger.unstarted()).is_empty());
        let mut needed = unread.map(|source| source.site).chain(self.unverified);
        if let Some(site) = needed.find(|&site| view.is_dismissed(site)) {
            return Some(format!("its input is at {site}, which has been dismissed"));
        }
        if self.ledger.kept().count() == self.tree.chunks() {
            return None;
        }
        // A site that has the files can pass them on.
        let lacks_files = self.present().all(|(_, share)| !share.report.has_files);
        let mut origins = self.work.exported_files().map(|file| file.site);
        match origins.find(|&site| view.is_dismissed(site)) {
            Some(site) if lacks_files && self.stall.is_lasting => {
                Some(format!("one of its files is at {site}, which has been dismissed"))
            }
            _ => of_all(view, &self.work.needs.sites),
        }
    }
}
