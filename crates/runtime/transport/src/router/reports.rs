//! When a member reports on its links, and how a report reaches the others.
//!
//! A report carries the tree of those who are still to get it, so it crosses each edge once. While
//! nothing changes it is repeated ever more rarely.

use std::time::Duration;

use bytes::Bytes;
use gridspan_model::{Role, Time};

use super::{Router, Timer, adverts::MAX_MEMBERS};
use crate::{
    frame::{Branch, Frame, Header, Incarnation, LinkReport, Report},
    measure::IDLE_RATE,
    wire,
};

/// A member whose segments this one relays gets a report every tick. This is how often everybody
/// else gets one. At rest the pause doubles, from the second up to the third.
pub const BUSY_REPORTS: Duration = Duration::from_millis(250);
const IDLE_REPORTS: Duration = Duration::from_secs(2);
const RAREST_REPORTS: Duration = Duration::from_secs(64);

/// Everybody gets one at once when the delay of control frames has grown by this factor.
const URGENT_GROWTH: f64 = 1.5;

/// Who is owed a report, and when.
#[derive(Default)]
pub struct ReportSchedule {
    timer: Timer,
    period: Duration,
    /// The last that went to all.
    last: Report,
}

impl ReportSchedule {
    pub fn report_soon(&mut self) {
        self.period = self.period.min(BUSY_REPORTS);
    }

    /// Reports follow bulk, and not all bytes, or they would keep each other going.
    fn is_due_to_all(&mut self, now: Time, report: &Report, has_bulk: bool) -> bool {
        let is_busy = (has_bulk && report.is_busy()) || !report.control_delay().is_zero();
        if is_busy || !report.has_findings_of(&self.last) {
            self.report_soon();
        } else if has_bulk {
            self.period = self.period.min(IDLE_REPORTS);
        }
        // News of a growing queue must arrive before the timeouts that it lengthens have passed.
        let is_urgent = report.control_delay() > self.last.control_delay().mul_f64(URGENT_GROWTH);
        let is_due = self.timer.fires(now, if is_urgent { Duration::ZERO } else { self.period });
        if is_due {
            self.period = (self.period * 2).clamp(IDLE_REPORTS, RAREST_REPORTS);
            self.last = report.clone();
        }
        if is_busy {
            // The end of the traffic is news too.
            self.report_soon();
        }
        is_due
    }
}

impl Report {
    fn is_busy(&self) -> bool {
        self.links.iter().any(|link| link.used > IDLE_RATE || !link.control_delay.is_zero())
    }

    fn has_findings_of(&self, other: &Self) -> bool {
        let findings = |link: &LinkReport| (link.to, link.capacity, link.available, link.probed);
        self.uplink == other.uplink
            && self.links.iter().map(findings).eq(other.links.iter().map(findings))
    }

    fn control_delay(&self) -> Duration {
        self.links.iter().map(|link| link.control_delay).max().unwrap_or_default()
    }
}

impl Router {
    /// Called every tick. A member without links to other sites has nothing to tell everybody.
    pub(super) fn send_report(&mut self, now: Time, report: &Report, has_links: bool) {
        self.view.receive_report(now, &self.topology, self.incarnation, report);
        let has_bulk = self
            .neighbours
            .values()
            .any(|neighbour| now < neighbour.busy_until || neighbour.send_queue.is_backlogged());
        let to_all = self.reports.is_due_to_all(now, report, has_bulk) && has_links;
        let is_busy = report.is_busy();
        let receivers = self.topology.reachable().filter(|member| {
            // The site's other gateways share the links, and must know at once how much of them is
            // taken.
            let shares = (member.peer.site, member.peer.role) == (self.me.site, Role::Gateway);
            to_all || (is_busy && shares) || self.sources.contains(member.incarnation)
        });
        let mut paths = Vec::from_iter(receivers.filter_map(|member| member.quickest.as_deref()));
        paths.sort_unstable();
        let mut tree = Vec::new();
        add_branches(&mut tree, &paths, 1);
        if !tree.is_empty() {
            self.pass_report_on(now, self.incarnation, &tree, wire::encode(report));
        }
    }

    pub(super) fn receive_report(
        &mut self,
        now: Time,
        source: Incarnation,
        tree: &[Branch],
        encoded: Bytes,
    ) {
        if tree.len() <= MAX_MEMBERS
            && let Ok(report) = wire::decode::<Report>(&encoded)
        {
            self.view.receive_report(now, &self.topology, source, &report);
            let own = report.credits.iter().find(|credit| credit.source == self.incarnation);
            if let Some(credit) = own.filter(|_| self.topology.living(source).is_some()) {
                self.credits.receive(now, source, credit);
            }
            self.pass_report_on(now, source, tree, encoded);
        }
    }

    /// Each neighbour gets a smaller tree than this, so no report can go round for ever.
    fn pass_report_on(
        &mut self,
        now: Time,
        source: Incarnation,
        mut tree: &[Branch],
        report: Bytes,
    ) {
        while let Some((&(next, beyond), rest)) = tree.split_first()
            && let Some((subtree, others)) = rest.split_at_checked(beyond as usize)
        {
            if let Some(neighbour) = self.neighbours.get_mut(&next)
                && !neighbour.suspected
                && neighbour.send_queue.takes_control()
            {
                let frame = Frame::new(&Header::Report(source, subtree.into()), report.clone());
                neighbour.send_queue.push_report(now, (source, next), beyond, frame);
            }
            tree = others;
        }
    }
}

/// The `paths` are sorted, and agree in their first `depth` members.
fn add_branches(tree: &mut Vec<Branch>, paths: &[&[Incarnation]], depth: usize) {
    for group in paths.chunk_by(|one, other| one.get(depth) == other.get(depth)) {
        let Some(&member) = group[0].get(depth) else { continue };
        let place = tree.len();
        tree.push((member, 0));
        add_branches(tree, group, depth + 1);
        tree[place].1 = (tree.len() - place - 1) as u32;
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::Rate;

    use super::*;

    /// The milliseconds at which all get a report, in three minutes of a link that carries 1 Mb/s.
    fn sent_at(has_bulk: impl Fn(u64) -> bool, capacity_mbit: impl Fn(u64) -> f64) -> Vec<u64> {
        let mut schedule = ReportSchedule::default();
        let is_due = |&now_ms: &u64| {
            let link = LinkReport {
                to: Incarnation(1),
                capacity: Some(Rate::from_mbit(capacity_mbit(now_ms))),
                available: None,
                sent: Rate::from_mbit(1.0),
                used: Rate::from_mbit(1.0),
                usage: <_>::default(),
                ahead_bytes: <_>::default(),
                probed: true,
                control_delay: Duration::ZERO,
            };
            let report = Report { links: vec![link], ..Report::default() };
            schedule.is_due_to_all(Time(Duration::from_millis(now_ms)), &report, has_bulk(now_ms))
        };
        (0..180_000).step_by(25).filter(is_due).collect()
    }

    #[test]
    fn reports_die_down_without_bulk_and_a_new_finding_goes_out_at_once() {
        let times = sent_at(|_| false, |now_ms| if now_ms < 150_000 { 100.0 } else { 50.0 });
        let seconds = [0, 2, 6, 14, 30, 62, 126, 150, 152, 156, 164];
        assert_eq!(times, seconds.map(|second| second * 1000));
    }

    #[test]
    fn bulk_is_reported_from_its_start_until_just_after_its_end() {
        let times = sent_at(|now_ms| (100_000..101_000).contains(&now_ms), |_| 100.0);
        assert_eq!(times[6..12], [100_000, 100_250, 100_500, 100_750, 101_000, 103_000]);
    }
}
