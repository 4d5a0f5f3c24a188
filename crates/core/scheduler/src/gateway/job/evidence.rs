//! Which of a site's outputs may be combined, and which of its hosts must be checked first.
//!
//! Every output is *withheld* until there is evidence for it, and time alone is never evidence.
//!
//! - An *ordinary* output is full, took the usual time, and comes from a build that has been
//!   compared. It is released.
//! - Any other waits until its host is *vouched* for: by an ordinary output that began later, or by
//!   a *check*, in which the host computes the chunk of the scheduler's reference.
//! - The host may have been mended meanwhile. So if such outputs are also short, one of them is
//!   computed again, and they are released only if it is no longer this time.
//!
//! A host that fails its check is set aside. What cannot be checked is dropped, and computed again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_model::{Chunk, HostId, Time};
use gridspan_protocol::message::{
    Answer, Check, Clearance, Findings, JobReport, Outputs, Reference, Ruling, Specimen,
};

use crate::tuning::{
    FAR_SOONER, LONG_WAIT, MAX_FAILURES, SLICE, SLOW_ROUND, is_far_sooner, least_usual,
};

/// After each check that a host passes, this many times as many of its outputs may wait for an
/// ordinary one before it is checked again. So a kernel that is often rightly empty costs few checks.
const CHECK_BACKOFF: usize = 4;

/// Bounds the work of one event, when a large site's first outputs all become due at once.
const RELEASES_A_REVIEW: usize = SLICE / 4;

/// One job's outputs at one site, as evidence.
#[derive(Default)]
pub struct Evidence {
    clearance: Clearance,
    reference: Option<Reference>,
    /// The least usual time here, if a check has shown this site to be rightly quicker than others.
    own_least: Option<Duration>,
    /// The builds that have been compared with the reference's.
    builds: BTreeSet<u64>,
    hosts: BTreeMap<HostId, Host>,
    withheld: BTreeMap<Chunk, Withheld>,
    /// The short outputs that are being computed again, with their lengths.
    samples: BTreeMap<Chunk, u64>,
    /// A short output has been found to be right.
    is_rightly_short: bool,
    /// The sum of the hosts' mean times for a full output, and how many hosts have one.
    means: (Duration, u32),
    specimen: Option<(HostId, Specimen, Duration)>,
    is_released: bool,
    findings: Findings,
    /// The hosts that are to compute the reference's chunk.
    checked: BTreeMap<HostId, Trial>,
    /// The scheduler's own question, which any host that is not doubted may answer.
    check: Option<Check>,
    /// How often the kernel has failed on that.
    failures: usize,
    answer: Option<Answer>,
    orders: Orders,
}

/// What one host's outputs have shown.
#[derive(Default)]
struct Host {
    build: u64,
    /// The number of its full outputs, and their mean and longest times.
    count: u32,
    mean: Duration,
    longest: Option<Duration>,
    /// It computed rightly at this time, which speaks for the outputs that had ended by then.
    vouched_at: Option<Time>,
    has_released: bool,
    passes: u32,
    /// How many of its checks have come to nothing.
    lapses: u32,
    /// Its output for the reference's chunk, until the scheduler has ruled on that.
    dissent: Option<Output>,
    is_odd: bool,
}

struct Trial {
    since: Time,
    failures: usize,
}

/// An output that a host has just given.
#[derive(Clone)]
pub struct Output {
    pub host: HostId,
    pub specimen: Specimen,
    /// Its time over its chunk's cost.
    pub pace: Duration,
    /// It began no earlier than this, however late the leader has heard of it.
    pub began: Time,
    pub ended: Time,
}

struct Withheld {
    output: Output,
    /// Its host has been vouched for, and it waits for this sample to be computed again.
    sample: Option<Chunk>,
}

/// What the site's leader is to do.
#[derive(Default)]
pub struct Orders {
    pub release: Vec<Chunk>,
    /// These outputs are to be computed again.
    pub discard: Vec<Chunk>,
    /// These hosts' checks have come to nothing.
    pub lapsed: Vec<HostId>,
    pub set_aside: Vec<(HostId, &'static str)>,
}

impl Evidence {
    pub fn apply_directive(
        &mut self,
        clearance: Clearance,
        reference: Option<Reference>,
        check: Option<Check>,
    ) {
        if std::mem::replace(&mut self.check, check) != check {
            (self.failures, self.answer) = (0, None);
        }
        self.clearance = clearance;
        // A new scheduler has none at first.
        let Some(new) = reference else { return };
        if let Some(old) = self.reference.as_ref().filter(|old| old.number != new.number) {
            let is_discredited = old.specimen.build != new.specimen.build
                || is_far_sooner(old.specimen.took, new.specimen.took);
            for host in self.hosts.values_mut() {
                host.dissent = None;
                if is_discredited {
                    (host.passes, host.vouched_at) = (0, None);
                }
            }
            if is_discredited {
                (self.own_least, self.builds) = Default::default();
            }
            self.checked.clear();
            self.findings.has_passed = false;
        }
        self.reference = Some(new);
    }

    /// The job has stopped, and no more evidence will come. Only what has it is kept for a resume.
    pub fn stop(&mut self) {
        self.check = None;
        self.checked.clear();
    }

    pub fn must_discard(&self) -> bool {
        self.clearance == Clearance::Discard
    }

    pub fn is_set_aside(&self, host: HostId) -> bool {
        self.hosts.get(&host).is_some_and(|it| it.is_odd)
    }

    pub fn has_heard(&self, host: HostId) -> bool {
        self.hosts.contains_key(&host)
    }

    pub fn hosts_heard(&self) -> usize {
        self.hosts.len()
    }

    /// Whether the site has given outputs, and all are empty.
    pub fn are_all_empty(&self) -> bool {
        self.specimen.as_ref().is_some_and(|(_, it, _)| it.fingerprint.is_empty())
    }

    /// The chunk that some host has yet to compute for a comparison.
    pub fn chunk_to_check(&self) -> Option<Chunk> {
        let of_hosts = self.reference.as_ref().filter(|_| !self.checked.is_empty());
        self.question().map(|it| it.chunk).or(of_hosts.map(|it| it.specimen.chunk))
    }

    pub fn reference_chunk(&self) -> Option<Chunk> {
        self.reference.as_ref().map(|it| it.specimen.chunk)
    }

    fn question(&self) -> Option<Check> {
        self.check.filter(|_| self.answer.is_none())
    }

    /// Whether the host should start that chunk, while the `busy` hosts are computing it.
    pub fn wants_check_on(&self, host: HostId, busy: &BTreeSet<HostId>) -> bool {
        match self.checked.contains_key(&host) {
            true => !busy.contains(&host),
            false => self.wants_answer(busy) && self.may_answer(host),
        }
    }

    /// The hosts that have had time to finish an ordinary chunk since their checks were ordered.
    pub fn overdue_hosts(&self, now: Time) -> BTreeSet<HostId> {
        let Some(reference) = &self.reference else { return BTreeSet::new() };
        let time = SLOW_ROUND.saturating_add(reference.specimen.took);
        self.checked.iter().filter(|(_, it)| now - it.since > time).map(|(&id, _)| id).collect()
    }

    /// Whether any host should.
    pub fn wants_check(&self, busy: &BTreeSet<HostId>) -> bool {
        self.checked.keys().any(|host| !busy.contains(host)) || self.wants_answer(busy)
    }

    fn wants_answer(&self, busy: &BTreeSet<HostId>) -> bool {
        self.question().is_some() && busy.is_empty()
    }

    /// Only a host of the reference's build can show whether the kernel repeats itself.
    fn may_answer(&self, host: HostId) -> bool {
        let Some(reference) = &self.reference else { return true };
        let build = reference.specimen.build;
        let is_own = self.specimen.as_ref().is_some_and(|(_, it, _)| *it == reference.specimen);
        self.hosts
            .get(&host)
            .is_none_or(|it| !it.is_odd && it.dissent.is_none() && (it.build == build || !is_own))
    }

    fn least(&self) -> Option<Duration> {
        let least = match (self.clearance, &self.reference) {
            (Clearance::IfSlowerThan(least), _) => least,
            (_, reference) => reference.as_ref()?.least,
        };
        Some(self.own_least.map_or(least, |own| own.min(least)))
    }

    fn is_compared(&self, build: u64) -> bool {
        // An earlier build's node does not name its kernel's.
        let is_like = |it: &Reference| [0, build].contains(&it.specimen.build) || build == 0;
        self.reference.as_ref().is_none_or(is_like) || self.builds.contains(&build)
    }

    fn is_ordinary(&self, output: &Output) -> bool {
        !output.specimen.fingerprint.is_empty()
            && self.least().is_some_and(|least| output.pace >= least)
            && self.is_compared(output.specimen.build)
    }

    fn may_release(&self) -> bool {
        matches!(self.clearance, Clearance::IfSlowerThan(_) | Clearance::Released)
    }

    /// Whether the host's work was released before anything better was known, and nothing that it has
    /// done would be released today.
    fn was_released_blindly(&self, host: &Host) -> bool {
        let is_usual = host.longest.is_some_and(|it| Some(it) >= self.least());
        host.has_released
            && host.passes == 0
            && self.reference.is_some()
            && !(is_usual && self.is_compared(host.build))
    }

    /// Takes note of every output, whether or not it is kept. Returns whether the scheduler should
    /// hear of it at once.
    pub fn note_output(&mut self, output: &Output) -> bool {
        if self.is_set_aside(output.host) {
            return false;
        }
        let is_asked = self.chunk_to_check() == Some(output.specimen.chunk);
        if is_asked && self.checked.remove(&output.host).is_some() {
            self.judge(output.clone());
        }
        if is_asked && self.question().is_some() && self.may_answer(output.host) {
            let specimen = Some(output.specimen.clone());
            self.answer = self.check.map(|check| Answer { check, specimen });
        }
        !self.is_set_aside(output.host) && self.count(output) || is_asked
    }

    /// Returns whether it has become the site's specimen.
    fn count(&mut self, output: &Output) -> bool {
        let is_full = !output.specimen.fingerprint.is_empty();
        let host = self.hosts.entry(output.host).or_default();
        host.build = output.specimen.build;
        if is_full {
            let earlier = host.mean;
            self.means.1 += u32::from(host.count == 0);
            host.count = host.count.saturating_add(1);
            host.mean = earlier - earlier / host.count + output.pace / host.count;
            host.longest = host.longest.max(Some(output.pace));
            self.means.0 = self.means.0 - earlier + host.mean;
        }
        let is_better = self.specimen.as_ref().is_none_or(|(_, old, pace)| {
            let is_unusual = is_far_sooner(*pace, self.mean()) && output.pace >= self.mean();
            is_full && (old.fingerprint.is_empty() || is_unusual)
        });
        if is_better {
            self.specimen = Some((output.host, output.specimen.clone(), output.pace));
        }
        is_better
    }

    fn mean(&self) -> Duration {
        self.means.0 / self.means.1.max(1)
    }

    /// Judges a host by its output for the reference's chunk.
    fn judge(&mut self, output: Output) {
        let Some(Reference { specimen: right, ruling, .. }) = &self.reference else { return };
        let fingerprint = &output.specimen.fingerprint;
        let is_quick = is_far_sooner(output.specimen.took, right.took);
        let agrees = fingerprint.agrees_with(&right.fingerprint)
            || !fingerprint.is_comparable_with(&right.fingerprint);
        let fault = match *ruling {
            _ if fingerprint.is_empty() => Some("is empty, and another host's is not"),
            _ if agrees => None,
            // A host's name may be in it, and nothing else speaks against the host.
            _ if !is_quick && self.is_compared(output.specimen.build) => None,
            Ruling::Random { length } => {
                let is_short = fingerprint.length() < if is_quick { length } else { length / 2 };
                is_short.then_some("is shorter than another host's")
            }
            Ruling::Upheld => Some("differs from most sites'"),
            Ruling::Open => {
                let host = output.host;
                self.hosts.entry(host).or_default().dissent = Some(output);
                return;
            }
        };
        if let Some(fault) = fault {
            return self.set_aside(output.host, fault);
        }
        self.builds.insert(output.specimen.build);
        self.own_least = self.own_least.into_iter().chain([least_usual(output.pace)]).min();
        self.findings.has_passed = true;
        self.vouch(&output);
        let host = self.hosts.entry(output.host).or_default();
        host.passes = host.passes.saturating_add(1);
    }

    fn vouch(&mut self, output: &Output) {
        let host = self.hosts.entry(output.host).or_default();
        host.vouched_at = host.vouched_at.max(Some(output.began));
    }

    fn set_aside(&mut self, id: HostId, fault: &'static str) {
        let host = self.hosts.remove(&id).unwrap_or_default();
        self.findings.is_tainted |= self.was_released_blindly(&host);
        self.means = (self.means.0 - host.mean, self.means.1 - u32::from(host.count > 0));
        self.specimen.take_if(|(of, ..)| *of == id);
        self.hosts.insert(id, Host { is_odd: true, ..Host::default() });
        self.discard_where(|it| it.output.host == id);
        self.orders.set_aside.push((id, fault));
    }

    /// Says why, in the site's reports.
    pub fn explain_setting_aside(&mut self, why: String) {
        self.findings.set_aside = Some(why);
    }

    /// The kernel has failed on the chunk to check.
    pub fn note_failure(&mut self, host: HostId) {
        let Some(trial) = self.checked.get_mut(&host) else {
            self.failures += 1;
            if self.failures >= MAX_FAILURES && self.answer.is_none() {
                self.answer = self.check.map(|check| Answer { check, specimen: None });
            }
            return;
        };
        trial.failures += 1;
        if trial.failures >= MAX_FAILURES && self.lapse(host) >= MAX_FAILURES as u32 {
            self.set_aside(host, "cannot be had, since the kernel keeps failing");
        }
    }

    /// The host's check has come to nothing. Returns how many have.
    fn lapse(&mut self, id: HostId) -> u32 {
        self.checked.remove(&id);
        self.discard_where(|it| it.output.host == id && it.sample.is_none());
        self.orders.lapsed.push(id);
        let host = self.hosts.entry(id).or_default();
        host.lapses = host.lapses.saturating_add(1);
        host.lapses
    }

    /// Takes an output that the site keeps. It is withheld until the [`Orders`] say otherwise.
    pub fn admit(&mut self, output: Output) {
        let chunk = output.specimen.chunk;
        self.withheld.remove(&chunk);
        let is_ordinary = self.is_ordinary(&output);
        let is_known = self.hosts.get(&output.host).is_some_and(|it| it.vouched_at.is_some());
        let is_repeated = (is_ordinary || is_known) && self.compare_with_sample(&output);
        if is_ordinary {
            self.vouch(&output);
        }
        let is_free = self.is_released && self.clearance == Clearance::Released;
        if is_free || self.may_release() && (is_ordinary || is_repeated) {
            self.release(&output);
        } else {
            self.withheld.insert(chunk, Withheld { output, sample: None });
        }
    }

    /// If the output is a sample's second, settles those that waited for it. Returns whether it
    /// bears the first out.
    fn compare_with_sample(&mut self, output: &Output) -> bool {
        let chunk = output.specimen.chunk;
        let Some(length) = self.samples.remove(&chunk) else { return false };
        let is_alike = output.specimen.fingerprint.length() <= length;
        self.is_rightly_short |= is_alike;
        if is_alike && self.may_release() {
            self.release_where(|it| it.sample == Some(chunk));
        } else {
            self.discard_where(|it| it.sample == Some(chunk));
        }
        is_alike
    }

    fn release(&mut self, output: &Output) {
        self.is_released = true;
        self.hosts.entry(output.host).or_default().has_released = true;
        self.orders.release.push(output.specimen.chunk);
    }

    fn release_where(&mut self, holds: impl Fn(&Withheld) -> bool) {
        let chosen = Vec::from_iter(self.withheld.extract_if(.., |_, it| holds(it)));
        chosen.iter().for_each(|(_, it)| self.release(&it.output));
    }

    fn discard_where(&mut self, holds: impl Fn(&Withheld) -> bool) {
        let chosen = self.withheld.extract_if(.., |_, it| holds(it));
        self.orders.discard.extend(chosen.map(|(chunk, _)| chunk));
    }

    /// Forgets the outputs that the site no longer `has`, the samples that it `expects` no longer,
    /// and the doubts about hosts that are no longer here.
    pub fn forget(
        &mut self,
        has: impl Fn(Chunk) -> bool,
        expects: impl Fn(Chunk) -> bool,
        is_here: impl Fn(HostId) -> bool,
    ) {
        self.withheld.retain(|&chunk, _| has(chunk));
        self.samples.retain(|&chunk, _| expects(chunk));
        for withheld in self.withheld.values_mut() {
            withheld.sample.take_if(|sample| !self.samples.contains_key(sample));
        }
        for (id, _) in self.checked.extract_if(.., |&id, _| !is_here(id)) {
            // It was released when there was nothing to compare it with, and now never will be.
            self.hosts.entry(id).or_default().has_released = false;
        }
    }

    /// Judges the withheld outputs by what is known now, and begins the checks that they need.
    /// `is_dry`: no chunk waits, so no host will give an ordinary output unasked.
    /// `awaits_hosts`: hosts that are still at their first chunks may do better than empty outputs.
    pub fn review(&mut self, now: Time, is_dry: bool, awaits_hosts: bool) {
        if self.must_discard() {
            return self.discard_where(|_| true);
        }
        if self.clearance == Clearance::Released && !awaits_hosts {
            self.release_where(|_| true);
        }
        if self.least().is_none() {
            return;
        }
        self.follow_ruling();
        if self.release_ordinary() == RELEASES_A_REVIEW {
            return;
        }
        let mut doubted = BTreeMap::<HostId, Vec<Output>>::new();
        for Withheld { output, sample } in self.withheld.values() {
            if sample.is_none() && !self.is_ordinary(output) {
                doubted.entry(output.host).or_default().push(output.clone());
            }
        }
        let blind = self.hosts.iter().filter(|(_, host)| self.was_released_blindly(host));
        let blind = BTreeSet::from_iter(blind.map(|(&id, _)| id));
        blind.iter().for_each(|&id| _ = doubted.entry(id).or_default());
        let mut open = BTreeMap::new();
        for (id, outputs) in doubted {
            let vouched_at = self.hosts.get(&id).and_then(|host| host.vouched_at);
            let (vouched, others): (Vec<_>, Vec<_>) = outputs.into_iter().partition(|it| {
                Some(it.ended) <= vouched_at && self.is_compared(it.specimen.build)
            });
            self.settle(vouched);
            if !others.is_empty() || blind.contains(&id) {
                open.insert(id, others.len());
            }
        }
        self.findings.doubts_released = !blind.is_empty();
        self.findings.has_doubts = !(open.is_empty() && self.samples.is_empty());
        self.order_checks(now, is_dry, &open);
        self.findings.reference = self.reference.as_ref().map(|it| it.number);
    }

    /// Releases some of the outputs that came before it was known what is usual. Returns how many.
    fn release_ordinary(&mut self) -> usize {
        let due = self.withheld.values().map(|it| &it.output).filter(|it| self.is_due(it));
        let due = Vec::from_iter(due.take(RELEASES_A_REVIEW).cloned());
        let count = due.len();
        due.into_iter().for_each(|output| self.admit(output));
        count
    }

    fn is_due(&self, output: &Output) -> bool {
        self.may_release() && self.is_ordinary(output)
    }

    fn follow_ruling(&mut self) {
        if self.reference.as_ref().is_some_and(|it| it.ruling != Ruling::Open) {
            let dissents = self.hosts.values_mut().filter_map(|host| host.dissent.take());
            Vec::from_iter(dissents).into_iter().for_each(|output| self.judge(output));
        }
        let mut dissents = self.hosts.values().filter_map(|host| host.dissent.as_ref());
        self.findings.dissent = dissents.next().map(|it| it.specimen.clone());
    }

    /// Releases the doubted outputs of a host that has been vouched for, or has a sample of them
    /// computed again.
    fn settle(&mut self, outputs: Vec<Output>) {
        let Some(usual) = self.reference.as_ref().map(|it| it.specimen.fingerprint.length()) else {
            return;
        };
        if !self.may_release() {
            return;
        }
        let mut short = Vec::new();
        for output in outputs {
            let Some(withheld) = self.withheld.remove(&output.specimen.chunk) else { continue };
            if output.specimen.fingerprint.length() >= usual || self.compare_with_sample(&output) {
                self.release(&output);
            } else {
                short.push(withheld);
            }
        }
        if self.is_rightly_short && short.len() < MAX_FAILURES {
            return short.iter().for_each(|it| self.release(&it.output));
        }
        short.sort_by_key(|it| it.output.ended);
        let Some(Withheld { output: Output { specimen, .. }, .. }) = short.pop() else { return };
        self.samples.insert(specimen.chunk, specimen.fingerprint.length());
        self.orders.discard.push(specimen.chunk);
        for Withheld { output, .. } in short {
            let sample = Some(specimen.chunk);
            self.withheld.insert(output.specimen.chunk, Withheld { output, sample });
        }
    }

    /// `open` has the hosts that need evidence, and how many of their outputs wait for it.
    fn order_checks(&mut self, now: Time, is_dry: bool, open: &BTreeMap<HostId, usize>) {
        let Some(reference) = &self.reference else { return };
        // The host may have to finish a chunk before it has a slot for this one.
        let limit = LONG_WAIT + reference.specimen.took.saturating_mul(FAR_SOONER);
        self.checked.retain(|id, _| open.contains_key(id));
        for (&id, &waiting) in open {
            let host = &self.hosts[&id];
            let most_waiting =
                CHECK_BACKOFF.saturating_pow(host.passes).saturating_mul(MAX_FAILURES);
            let is_due = is_dry || waiting >= most_waiting || !self.is_compared(host.build);
            // One check may show that the whole site is rightly quick, or that its build is right.
            let has_turn = self.findings.has_passed
                || self.findings.set_aside.is_some()
                || self.checked.is_empty() && self.findings.dissent.is_none();
            match self.checked.get(&id) {
                Some(trial) if now - trial.since > limit.saturating_mul(1 + host.lapses) => {
                    self.lapse(id);
                }
                None if is_due && has_turn && host.dissent.is_none() => {
                    self.checked.insert(id, Trial { since: now, failures: 0 });
                }
                _ => {}
            }
        }
    }

    /// Gives up the outputs that still lack evidence.
    pub fn discard_withheld(&mut self) {
        let lacking = self.withheld.iter().filter(|(_, it)| !self.is_due(&it.output));
        for chunk in Vec::from_iter(lacking.map(|(&chunk, _)| chunk)) {
            self.withheld.remove(&chunk);
            self.orders.discard.push(chunk);
        }
    }

    pub fn take_orders(&mut self) -> Orders {
        std::mem::take(&mut self.orders)
    }

    /// Its part of a report.
    pub fn report(&self, report: &mut JobReport) {
        report.outputs = self.specimen.as_ref().map(|(_, specimen, _)| Outputs {
            mean: self.mean(),
            are_empty: specimen.fingerprint.is_empty(),
            specimen: specimen.clone(),
        });
        report.is_released = self.is_released;
        report.answer = self.answer.clone();
        report.findings =
            Findings { withheld: self.withheld.len() as u64, ..self.findings.clone() };
    }
}
