//! Which of a site's outputs may be combined, and which of its hosts must be checked first.
//!
//! Every output is *withheld* until there is evidence for it, and time alone is never evidence.
//!
//! - An *ordinary* output is full, took the usual time, and comes from a build that has been
//!   compared. It is released.
//! - Any other waits until its host is *vouched* for: by an ordinary output that began later, or by
//!   a *check*, in which the host computes the chunk of the scheduler's reference.
//! - The host may have been mended meanwhile. So such an output is computed again, as a *sample*, and
//!   is released only if it is no better this time. Those that took long share one sample.
//! - A kernel that does nothing can be held up, above all at its first start. So one time well under
//!   the usual one is weak evidence, which counts only if the host's other runs do not belie it.
//!
//! A host that fails its check is set aside. What cannot be checked is dropped, and computed again.
//! A kernel may be random, or may refuse to repeat a chunk, so one poor answer convicts nobody.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_model::{Chunk, ChunkSet, HostId, Time};
use gridspan_protocol::message::{
    Answer, Check, Clearance, Findings, JobReport, Outputs, Reference, Ruling, Specimen,
};

use crate::tuning::{
    FAR_SOONER, LONG_WAIT, MAX_FAILURES, OUTLIER, SLICE, SLOW_ROUND, is_far_sooner, least_usual,
};

/// After each check that a host passes, this many times as many of its outputs may wait for an
/// ordinary one before it is checked again. So a kernel that is often rightly empty costs few checks.
const CHECK_BACKOFF: usize = 4;

/// A check whose output is cut short is made up to so many times, if that is cheap or the kernel is
/// known to vary. One that writes in full once in four times then nearly always passes.
const MOST_TRIES: usize = 16;

/// So many times the least usual time are three quarters of the usual one.
const NEARLY_USUAL: u32 = FAR_SOONER * 3 / 4;

/// Bounds the work of one event, when a large site's first outputs all become due at once.
const RELEASES_A_REVIEW: usize = SLICE / 4;

/// Bounds the samples at a time. Beyond as many withheld outputs, a repeat does not cause a review.
const MOST_SAMPLES: usize = SLICE / 4;

/// The host may have to finish a chunk before it has a slot for one that `took` so long elsewhere.
fn time_for_check(took: Duration) -> Duration {
    LONG_WAIT.saturating_add(took.saturating_mul(FAR_SOONER))
}

/// One job's outputs at one site, as evidence.
#[derive(Default)]
pub struct Evidence {
    /// The scheduler is of an earlier build. It gives no reference, and releases a whole site.
    pub is_judged_whole: bool,
    clearance: Clearance,
    reference: Option<Reference>,
    /// The least usual time here, if a check has shown this site to be rightly quicker than others.
    own_least: Option<Duration>,
    /// The builds that have been compared with the reference's.
    builds: BTreeSet<u64>,
    hosts: BTreeMap<HostId, Host>,
    withheld: BTreeMap<Chunk, Withheld>,
    /// Withheld outputs that need no judging while a replica has another copy.
    spare: BTreeSet<Chunk>,
    samples: BTreeMap<Chunk, Sample>,
    /// The latest output has borne out a sample that the site no longer has, and takes its place.
    is_replacement: bool,
    /// Samples that were full, have been dropped, and were empty when they were computed again.
    emptied: BTreeSet<Chunk>,
    /// For each length, the time of the quickest shared sample that has been borne out.
    borne_out: BTreeMap<Length, Duration>,
    /// When a sample's repeat last ended.
    repeated_at: Time,
    /// A host has given an ordinary output after a short one.
    is_mixed: bool,
    repeats: Repeats,
    /// The sum of the hosts' mean times for a full output, and how many hosts have one.
    means: (Duration, u32),
    specimen: Option<(HostId, Specimen, Duration)>,
    /// How many outputs there have been, and how many of the latest were all empty.
    outputs: usize,
    empty_run: usize,
    is_released: bool,
    findings: Findings,
    /// The hosts that are to compute the reference's chunk.
    checked: BTreeMap<HostId, Trial>,
    /// The site is to give the reference's chunk, and has no output for it.
    lacks_reference: bool,
    /// The scheduler's own question, which any host that is not doubted may answer.
    check: Option<Check>,
    tries: Tries,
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
    first_ended: Option<Time>,
    /// The time and the length of its quickest full output.
    quickest: Option<(Duration, u64)>,
    /// It has had time to follow its first outputs with quick ones, or has nothing more to compute.
    has_had_time: bool,
    /// A check has shown that its first outputs did not come from a kernel that always skips its work.
    has_started_well: bool,
    /// When it last gave an output that was too quick for its chunk's cost.
    hurried_at: Option<Time>,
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

/// What the kernel has done when it was given the reference's chunk again.
#[derive(Clone, Copy, Default, PartialEq)]
enum Repeats {
    #[default]
    Untried,
    /// It has done the work, so a host that does not is at fault.
    InFull,
    /// It has only failed, as one does that will not overwrite its files.
    Fail,
    /// It had skipped the work on this host by this time, or else the host has broken.
    Unclear(HostId, Time),
    /// It has only skipped the work, on a host that computed rightly both before and afterwards.
    Skipped,
}

/// An output's length beside the reference's. A sample speaks only for outputs like itself.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Length {
    Empty,
    Short,
    Usual,
}

/// How often a check has come to nothing.
#[derive(Default)]
struct Tries {
    failed: usize,
    cut_short: usize,
    /// The latest so many in a row may have been held up.
    held_up: usize,
}

/// One host's check.
struct Trial {
    since: Time,
    tries: Tries,
    /// No output waits for it. It is to show whether the kernel can repeat a chunk.
    is_early: bool,
    /// Its answers are slow, and keep lacking the work. The host does nothing else until one has it.
    is_suspended: bool,
}

impl Trial {
    fn new(since: Time, is_early: bool) -> Self {
        Self { since, tries: Tries::default(), is_early, is_suspended: false }
    }
}

/// A doubted output that is computed again. It is kept meanwhile, if another node can do that.
struct Sample {
    first: Specimen,
    since: Time,
    failures: usize,
    /// Its host has been vouched for.
    is_vouched: bool,
    /// It may speak for other outputs.
    is_shared: bool,
}

/// What the site is doing with the job.
pub struct Situation<'a> {
    pub now: Time,
    /// No chunk waits, so no host will give an ordinary output unasked.
    pub is_dry: bool,
    /// The hosts that are computing the reference's chunk.
    pub checking: BTreeSet<HostId>,
    pub running: &'a ChunkSet,
    /// The host that has the reference's output, and might lose it by a check.
    pub holder: Option<HostId>,
    pub has_one_node: bool,
}

/// An output that a host has just given.
#[derive(Clone)]
pub struct Output {
    pub host: HostId,
    pub specimen: Specimen,
    /// Its time, over its chunk's cost if that is above the ordinary.
    pub pace: Duration,
    /// Its time over its chunk's cost, however small, if each chunk's is known.
    pub pace_by_cost: Duration,
    /// It began no earlier than this, however late the leader has heard of it.
    pub began: Time,
    pub ended: Time,
}

struct Withheld {
    output: Output,
    /// When its host began to show that it computes rightly.
    vouched_at: Option<Time>,
    /// The sample that it waits for.
    sample: Option<Chunk>,
    /// When the repeat began that bore its sample out. One from before `vouched_at` may have met the
    /// same fault.
    borne_out_at: Option<Time>,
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
            (self.tries, self.answer) = Default::default();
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
                    (host.passes, host.vouched_at, host.has_started_well) = (0, None, false);
                }
            }
            if is_discredited {
                (self.own_least, self.builds, self.repeats) = Default::default();
                self.withheld.values_mut().for_each(|it| it.vouched_at = None);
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
        self.samples.clear();
    }

    pub fn must_discard(&self) -> bool {
        self.clearance == Clearance::Discard
    }

    pub fn is_set_aside(&self, host: HostId) -> bool {
        self.hosts.get(&host).is_some_and(|it| it.is_odd)
    }

    pub fn is_suspended(&self, host: HostId) -> bool {
        self.checked.get(&host).is_some_and(|it| it.is_suspended)
    }

    pub fn is_cheap_to_review(&self) -> bool {
        self.withheld.len() <= MOST_SAMPLES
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

    /// Whether the chunk is computed only for a comparison.
    pub fn is_to_repeat(&self, chunk: Chunk) -> bool {
        self.chunk_to_check() == Some(chunk) || self.is_kept_sample(chunk)
    }

    fn is_kept_sample(&self, chunk: Chunk) -> bool {
        self.samples.contains_key(&chunk)
            && self.withheld.get(&chunk).is_some_and(|it| it.sample == Some(chunk))
    }

    /// Those of such chunks that need a slot.
    pub fn wanted_repeats(&self, hosts_at: impl Fn(Chunk) -> BTreeSet<HostId>) -> Vec<Chunk> {
        let samples = self.samples.keys().copied();
        let samples = samples.filter(|&it| self.is_kept_sample(it) && hosts_at(it).is_empty());
        samples.chain(self.chunk_to_check().filter(|&it| self.wants_check(&hosts_at(it)))).collect()
    }

    /// Whether a node of the host should start one, while the `busy` hosts are computing it.
    /// `is_holder`: the node has its output.
    pub fn wants_repeat_on(
        &self,
        chunk: Chunk,
        host: HostId,
        is_holder: bool,
        busy: &BTreeSet<HostId>,
    ) -> bool {
        let may_repeat = !is_holder && self.is_known(host) && !self.is_suspended(host);
        self.chunk_to_check() == Some(chunk) && self.wants_check_on(host, busy)
            || self.is_kept_sample(chunk) && busy.is_empty() && may_repeat
    }

    /// Whether the host has ever computed rightly.
    fn is_known(&self, host: HostId) -> bool {
        self.hosts.get(&host).is_some_and(|it| it.vouched_at.is_some())
    }

    fn wants_check_on(&self, host: HostId, busy: &BTreeSet<HostId>) -> bool {
        match self.checked.contains_key(&host) {
            true => !busy.contains(&host),
            false => self.wants_answer(busy) && self.may_answer(host),
        }
    }

    /// The hosts that have had time to finish an ordinary chunk since their checks were ordered.
    pub fn overdue_hosts(&self, now: Time) -> BTreeSet<HostId> {
        let Some(reference) = &self.reference else { return BTreeSet::new() };
        let time = SLOW_ROUND.saturating_add(reference.specimen.took);
        let overdue = self.checked.iter().filter(|(_, it)| !it.is_early && now - it.since > time);
        overdue.map(|(&id, _)| id).collect()
    }

    fn wants_check(&self, busy: &BTreeSet<HostId>) -> bool {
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
        self.looks_ordinary(output) && !self.may_be_held_up(output)
    }

    fn looks_ordinary(&self, output: &Output) -> bool {
        !output.specimen.fingerprint.is_empty()
            && self.least().is_some_and(|least| output.pace >= least)
            && self.is_compared(output.specimen.build)
    }

    /// Whether it is quick as its chunk's cost foretold, on a host that nothing speaks against. Costs
    /// may be another program's, so such an output speaks for no other.
    fn is_rightly_cheap(&self, output: &Output) -> bool {
        let is_sound =
            |host: &Host| host.vouched_at.is_some() && host.vouched_at >= host.hurried_at;
        let is_cheap = |least| output.pace < least && output.pace_by_cost >= least;
        !output.specimen.fingerprint.is_empty()
            && self.least().is_some_and(is_cheap)
            && self.is_compared(output.specimen.build)
            && self.hosts.get(&output.host).is_some_and(is_sound)
    }

    fn is_weak(&self, output: &Output) -> bool {
        self.least().is_some_and(|least| output.pace < least.saturating_mul(NEARLY_USUAL))
    }

    /// Whether the host has written as much in far too short a time.
    fn has_quick_twin(&self, output: &Output) -> bool {
        let quickest = self.hosts.get(&output.host).and_then(|it| it.quickest);
        quickest.is_some_and(|(pace, length)| {
            Some(pace) < self.least() && length >= output.specimen.fingerprint.length()
        })
    }

    /// Whether a weak time is belied. A host's first chunks also have to start a sandbox and load
    /// their programs, so for those it is enough that the output is short.
    fn may_be_held_up(&self, output: &Output) -> bool {
        let Some(host) = self.hosts.get(&output.host) else { return false };
        let is_first = host.first_ended.is_some_and(|at| output.began < at || output.ended == at);
        let is_short = self.length_of(&output.specimen) != Length::Usual;
        !host.has_started_well
            && self.is_weak(output)
            && (is_first || host.vouched_at.is_none())
            && (is_first && is_short || self.has_quick_twin(output))
    }

    /// Whether it has a weak time, and is from a new host whose next outputs may yet belie that.
    fn is_on_probation(&self, output: &Output) -> bool {
        let is_new = |host: &Host| host.vouched_at.is_none() && !host.has_had_time;
        self.is_weak(output) && self.hosts.get(&output.host).is_some_and(is_new)
    }

    fn end_probations(&mut self, situation: &Situation, least: Duration) {
        let is_idle = situation.is_dry && situation.running.is_empty();
        let time = least.saturating_add(SLOW_ROUND);
        for host in self.hosts.values_mut() {
            host.has_had_time |=
                host.first_ended.is_some_and(|at| is_idle || situation.now - at > time);
        }
    }

    /// Whether it is an answer that differs from the reference, and would pass only by a time for
    /// which there are two reasons for doubt. Such an answer must come several times in a row.
    fn is_weak_answer(&self, output: &Output) -> bool {
        let Some(Reference { specimen: right, .. }) = &self.reference else { return false };
        let Specimen { chunk, took, fingerprint, build } = &output.specimen;
        let doubts = [
            *took < least_usual(right.took).saturating_mul(NEARLY_USUAL),
            fingerprint.length() < right.fingerprint.length(),
            self.has_quick_twin(output),
        ];
        *chunk == right.chunk
            && !fingerprint.is_empty()
            && fingerprint.is_comparable_with(&right.fingerprint)
            && !fingerprint.agrees_with(&right.fingerprint)
            && !is_far_sooner(*took, right.took)
            && self.is_compared(*build)
            && doubts.into_iter().filter(|&it| it).count() > 1
    }

    /// The host's check has failed or was empty. A kernel that always skips its work would have
    /// written as at first, so outputs need no more evidence if they are doubted only as slow starts.
    /// Returns whether all of the host's are such.
    fn excuse_slow_start(&mut self, id: HostId) -> bool {
        let outputs = || self.withheld.values().map(|it| &it.output).filter(|it| it.host == id);
        let is_excused = self.repeats != Repeats::InFull
            && outputs().any(|it| self.may_be_held_up(it))
            && outputs().all(|it| self.looks_ordinary(it) && !self.has_quick_twin(it));
        self.hosts.entry(id).or_default().has_started_well |= is_excused;
        is_excused
    }

    fn may_release(&self) -> bool {
        matches!(self.clearance, Clearance::IfSlowerThan(_) | Clearance::Released)
    }

    /// Whether no site does better than to write nothing, as far as this one can tell.
    fn is_nothing_right(&self) -> bool {
        self.clearance == Clearance::Released && self.are_all_empty()
    }

    fn is_released_whole(&self) -> bool {
        self.is_judged_whole && self.clearance == Clearance::Released
    }

    /// Whether it is an output for the reference's chunk, and lacks the work.
    fn is_cut_short(&self, output: &Specimen) -> bool {
        let right = self.reference.as_ref().map(|it| &it.specimen);
        right.filter(|it| it.chunk == output.chunk).is_some_and(|right| {
            let is_shorter = output.fingerprint.length() < right.fingerprint.length();
            output.fingerprint.is_empty() || is_shorter && is_far_sooner(output.took, right.took)
        })
    }

    /// How often a check may be made that gives this output.
    fn tries_for(&self, output: &Output) -> usize {
        let is_quick = |it: &Reference| is_far_sooner(output.specimen.took, it.specimen.took);
        match self.is_cut_short(&output.specimen) && self.repeats != Repeats::Skipped {
            // Nothing is lost with a site that has only empty outputs, and none in a result.
            true if self.are_all_empty() && !self.is_released => 1,
            true if self.is_mixed || self.reference.as_ref().is_some_and(is_quick) => MOST_TRIES,
            true => MAX_FAILURES,
            false => 1,
        }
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
        let most_tries = self.tries_for(output);
        let is_last = |tries: &mut Tries| {
            tries.cut_short += 1;
            tries.cut_short >= most_tries
        };
        self.is_replacement = self.compare_with_sample(output);
        let is_weak = self.is_weak_answer(output);
        let is_slow = self.least().is_some_and(|least| output.pace >= least);
        if is_asked && let Some(trial) = self.checked.get_mut(&output.host) {
            trial.since = output.ended;
            trial.tries.held_up = if is_weak { trial.tries.held_up + 1 } else { 0 };
            let is_decisive = match is_weak {
                true => trial.tries.held_up >= MAX_FAILURES,
                false => is_last(&mut trial.tries),
            };
            if !is_decisive {
                // The job need not wait for the other tries.
                if is_slow
                    && !is_weak
                    && !trial.is_early
                    && trial.tries.cut_short >= MAX_FAILURES - 1
                    && most_tries == MOST_TRIES
                {
                    trial.is_suspended = true;
                    self.discard_unvouched(output.host);
                }
                return false;
            }
            let is_early = self.checked.remove(&output.host).is_some_and(|it| it.is_early);
            if is_early && self.repeats != Repeats::InFull && self.is_cut_short(&output.specimen) {
                self.repeats = Repeats::Unclear(output.host, output.ended);
            } else {
                self.judge(output.clone());
            }
        }
        if is_asked && self.question().is_some() && self.may_answer(output.host) {
            if !is_last(&mut self.tries) {
                return false;
            }
            let specimen = Some(output.specimen.clone());
            self.answer = self.check.map(|check| Answer { check, specimen });
        }
        !self.is_set_aside(output.host) && self.count(output) || is_asked
    }

    /// Returns whether it has become the site's specimen.
    fn count(&mut self, output: &Output) -> bool {
        let is_full = !output.specimen.fingerprint.is_empty();
        let is_hurried = !is_full || Some(output.pace_by_cost) < self.least();
        self.outputs += 1;
        self.empty_run = if is_full { 0 } else { self.empty_run + 1 };
        let host = self.hosts.entry(output.host).or_default();
        host.hurried_at = host.hurried_at.max(is_hurried.then_some(output.began));
        host.build = output.specimen.build;
        host.first_ended.get_or_insert(output.ended);
        if is_full {
            let own = (output.pace, output.specimen.fingerprint.length());
            host.quickest = Some(host.quickest.map_or(own, |it| it.min(own)));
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

    pub fn mean(&self) -> Duration {
        self.means.0 / self.means.1.max(1)
    }

    /// Judges a host by its output for the reference's chunk.
    fn judge(&mut self, output: Output) {
        if output.specimen.fingerprint.is_empty() && self.excuse_slow_start(output.host) {
            return;
        }
        let Some(Reference { specimen: right, ruling, .. }) = &self.reference else { return };
        let fingerprint = &output.specimen.fingerprint;
        let is_quick = is_far_sooner(output.specimen.took, right.took);
        let agrees = fingerprint.agrees_with(&right.fingerprint)
            || !fingerprint.is_comparable_with(&right.fingerprint);
        let may_skip =
            self.repeats == Repeats::Skipped && *ruling == Ruling::Open && self.emptied.is_empty();
        if may_skip && self.is_known(output.host) && self.is_cut_short(&output.specimen) {
            return self.vouch(&output);
        }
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
        (self.findings.has_passed, self.repeats) = (true, Repeats::InFull);
        self.vouch(&output);
        let host = self.hosts.entry(output.host).or_default();
        host.passes = host.passes.saturating_add(1);
        host.has_started_well = true;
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

    /// The kernel has failed on a chunk that [is to be repeated](Self::is_to_repeat).
    pub fn note_failure(&mut self, host: HostId, chunk: Chunk) {
        if self.chunk_to_check() != Some(chunk) {
            return self.note_failed_sample(chunk);
        }
        let Some(trial) = self.checked.get_mut(&host) else {
            self.tries.failed += 1;
            if self.tries.failed >= MAX_FAILURES && self.answer.is_none() {
                self.answer = self.check.map(|check| Answer { check, specimen: None });
            }
            return;
        };
        trial.tries.failed += 1;
        if trial.tries.failed < MAX_FAILURES {
            return;
        }
        if self.excuse_slow_start(host) {
            self.repeats = Repeats::Fail;
            self.checked.remove(&host);
            return;
        }
        if self.is_known(host) && self.repeats != Repeats::InFull {
            self.repeats = Repeats::Fail;
            self.release_unrepeatable(|it| it.output.host == host);
            if !self.withheld.values().any(|it| it.output.host == host && it.vouched_at.is_none()) {
                self.checked.remove(&host);
                return;
            }
        }
        if self.lapse(host) >= MAX_FAILURES as u32 {
            self.set_aside(host, "cannot be had, since the kernel keeps failing");
        }
    }

    fn note_failed_sample(&mut self, chunk: Chunk) {
        let Some(sample) = self.samples.get_mut(&chunk) else { return };
        sample.failures += 1;
        if sample.failures >= MAX_FAILURES && self.samples.remove(&chunk).is_some() {
            if self.repeats != Repeats::InFull {
                self.release_unrepeatable(|it| it.sample == Some(chunk));
            }
            self.discard_where(|it| it.sample == Some(chunk));
        }
    }

    /// A kernel that fails on every repeat can give no more evidence. So those of the `chosen` outputs
    /// are kept that took the usual time on a host that has computed rightly, and those that are of
    /// the usual length and were followed by an ordinary one.
    fn release_unrepeatable(&mut self, is_chosen: impl Fn(&Withheld) -> bool) {
        let Some(least) = self.least() else { return };
        let is_likely = |Withheld { output, vouched_at, .. }: &Withheld| {
            let is_whole =
                vouched_at.is_some() && self.length_of(&output.specimen) == Length::Usual;
            (output.pace >= least || is_whole)
                && self.is_known(output.host)
                && self.is_compared(output.specimen.build)
                && self.may_release()
        };
        let chosen = self.withheld.iter().filter(|(_, it)| is_chosen(it) && is_likely(it));
        let chosen = BTreeSet::from_iter(chosen.map(|(&chunk, _)| chunk));
        self.release_where(|it| chosen.contains(&it.output.specimen.chunk));
    }

    fn length_of(&self, output: &Specimen) -> Length {
        let usual = self.reference.as_ref().map(|it| it.specimen.fingerprint.length());
        match output.fingerprint.length() {
            _ if output.fingerprint.is_empty() => Length::Empty,
            length if Some(length) < usual => Length::Short,
            _ => Length::Usual,
        }
    }

    /// The host's check has come to nothing. Returns how many have.
    fn lapse(&mut self, id: HostId) -> u32 {
        self.checked.remove(&id);
        self.discard_unvouched(id);
        self.orders.lapsed.push(id);
        let host = self.hosts.entry(id).or_default();
        host.lapses = host.lapses.saturating_add(1);
        host.lapses
    }

    fn discard_unvouched(&mut self, host: HostId) {
        self.discard_where(|it| it.output.host == host && it.vouched_at.is_none());
    }

    /// Takes the output that was last noted, if the site keeps it. It is withheld until the
    /// [`Orders`] say otherwise.
    pub fn admit(&mut self, output: Output) {
        let chunk = output.specimen.chunk;
        self.withheld.remove(&chunk);
        let is_ordinary = self.is_ordinary(&output) && !self.is_on_probation(&output);
        if is_ordinary {
            self.vouch(&output);
            if let Repeats::Unclear(host, since) = self.repeats
                && host == output.host
                && output.began >= since
            {
                self.repeats = Repeats::Skipped;
            }
        }
        let is_replacement = std::mem::take(&mut self.is_replacement);
        let is_free = self.is_released && (self.is_nothing_right() || self.is_released_whole());
        let has_evidence = is_ordinary || is_replacement || self.is_rightly_cheap(&output);
        if is_free || self.may_release() && has_evidence {
            self.release(&output);
        } else {
            let withheld = Withheld { output, vouched_at: None, sample: None, borne_out_at: None };
            self.withheld.insert(chunk, withheld);
        }
    }

    /// If the output is a sample's second, settles those that waited for it. Returns whether it
    /// bears out a first for which its host is vouched.
    fn compare_with_sample(&mut self, output: &Output) -> bool {
        let (chunk, second) = (output.specimen.chunk, &output.specimen);
        let may_speak = self.is_known(output.host) || self.is_ordinary(output);
        let is_repeat = |_: &Chunk, it: &mut Sample| may_speak && output.began >= it.since;
        let Some((_, sample)) = self.samples.extract_if(chunk..=chunk, is_repeat).next() else {
            return false;
        };
        self.repeated_at = output.ended;
        let first = &sample.first;
        let is_emptied = second.fingerprint.is_empty() && !first.fingerprint.is_empty();
        if is_emptied && !self.withheld.contains_key(&chunk) {
            self.emptied.insert(chunk);
        }
        let is_alike = second.fingerprint.agrees_with(&first.fingerprint)
            || second.fingerprint.is_empty() && first.fingerprint.is_empty()
            || second.fingerprint.length() <= first.fingerprint.length()
                && !is_far_sooner(first.took, second.took);
        if !is_alike {
            self.discard_refuted(chunk, output.host);
            return false;
        }
        let chunks = if sample.is_shared { 0..=Chunk::MAX } else { chunk..=chunk };
        let outputs = self.withheld.range_mut(chunks).map(|(_, it)| it);
        for withheld in outputs.filter(|it| it.sample == Some(chunk)) {
            (withheld.sample, withheld.borne_out_at) = (None, Some(output.began));
        }
        if sample.is_vouched && sample.is_shared {
            self.note_borne_out(first);
        }
        sample.is_vouched && !self.may_have_lost(second)
    }

    /// Whether the output may be empty only because the kernel skips what it has done. It needs a
    /// check that shows otherwise.
    fn may_have_lost(&self, output: &Specimen) -> bool {
        self.repeats != Repeats::InFull
            && output.fingerprint.is_empty()
            && self.emptied.contains(&output.chunk)
    }

    /// The host's other doubted outputs are probably wrong too, and any site may compute their chunks.
    fn discard_refuted(&mut self, chunk: Chunk, repeater: HostId) {
        let host = self.withheld.get(&chunk).map_or(repeater, |it| it.output.host);
        let is_alike = |it: &Withheld| it.output.host == host && it.sample.is_some();
        self.discard_where(|it| it.sample == Some(chunk) || is_alike(it));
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
        is_delivered: impl Fn(Chunk) -> bool,
        expects: impl Fn(Chunk) -> bool,
        is_here: impl Fn(HostId) -> bool,
    ) {
        let needless = self.withheld.extract_if(.., |&chunk, _| !has(chunk) || is_delivered(chunk));
        self.spare.extend(needless.map(|(chunk, _)| chunk));
        self.spare.retain(|&chunk| has(chunk) && !self.withheld.contains_key(&chunk));
        // The other copy has been lost, and this one would be withheld for ever.
        self.orders.discard.extend(self.spare.extract_if(.., |&chunk| !is_delivered(chunk)));
        self.samples.retain(|&chunk, sample| match self.withheld.get(&chunk) {
            Some(first) => first.sample == Some(chunk),
            None => sample.is_vouched && expects(chunk),
        });
        for withheld in self.withheld.values_mut() {
            withheld.sample.take_if(|sample| !self.samples.contains_key(sample));
        }
        self.lacks_reference = self.reference_chunk().is_some_and(&expects);
        for (id, _) in self.checked.extract_if(.., |&id, _| !is_here(id)) {
            // It was released when there was nothing to compare it with, and now never will be.
            self.hosts.entry(id).or_default().has_released = false;
        }
    }

    /// Judges the withheld outputs by what is known now, and begins the checks that they need.
    pub fn review(&mut self, situation: &Situation) {
        if self.must_discard() {
            return self.discard_where(|_| true);
        }
        if self.is_nothing_right() || self.is_released_whole() {
            self.release_where(|_| true);
        }
        let Some(least) = self.least() else { return };
        self.end_probations(situation, least);
        self.follow_ruling();
        if self.release_ordinary() == RELEASES_A_REVIEW {
            return;
        }
        let doubted = self.withheld.values().map(|it| &it.output).filter(|it| self.is_doubted(it));
        let mut by_host = BTreeMap::<HostId, Vec<Chunk>>::new();
        doubted.for_each(|it| by_host.entry(it.host).or_default().push(it.specimen.chunk));
        let blind = self.hosts.iter().filter(|(_, host)| self.was_released_blindly(host));
        let mut open = BTreeMap::from_iter(blind.map(|(&id, _)| (id, 0)));
        self.findings.doubts_released = !open.is_empty();
        for (id, chunks) in by_host {
            let (vouched, others): (Vec<_>, Vec<_>) =
                chunks.into_iter().partition(|&chunk| self.note_if_vouched(chunk));
            self.settle(situation.now, vouched);
            open.extend((!others.is_empty()).then_some((id, others.len())));
            // At the job's end, the sample would otherwise wait for the check to finish.
            let is_checked = self.checked.contains_key(&id) && situation.checking.contains(&id);
            if is_checked && situation.is_dry && !situation.has_one_node {
                self.take_early_samples(situation.now, others);
            }
        }
        // A check writes over its node's output for that chunk, and is still needed for the new one.
        for id in situation.checking.iter().filter(|_| self.lacks_reference) {
            if self.checked.get(id).is_some_and(|it| !it.is_early) {
                open.entry(*id).or_default();
            }
        }
        self.give_up_late_samples(situation);
        self.findings.has_doubts = !(open.is_empty() && self.samples.is_empty());
        self.order_checks(situation, &open);
        self.order_early_check(situation);
        self.findings.reference = self.reference.as_ref().map(|it| it.number);
    }

    /// Releases some of the outputs that came before it was known what is usual. Returns how many.
    fn release_ordinary(&mut self) -> usize {
        let due = self.withheld.values().map(|it| &it.output).filter(|it| self.is_due(it));
        let due = Vec::from_iter(due.take(RELEASES_A_REVIEW).cloned());
        let count = due.len();
        self.is_replacement = false;
        due.into_iter().for_each(|output| self.admit(output));
        count
    }

    fn is_doubted(&self, output: &Output) -> bool {
        !self.is_ordinary(output) && !self.is_rightly_cheap(output)
    }

    fn is_due(&self, output: &Output) -> bool {
        self.may_release() && !self.is_doubted(output) && !self.is_on_probation(output)
    }

    fn follow_ruling(&mut self) {
        if self.reference.as_ref().is_some_and(|it| it.ruling != Ruling::Open) {
            let dissents = self.hosts.values_mut().filter_map(|host| host.dissent.take());
            Vec::from_iter(dissents).into_iter().for_each(|output| self.judge(output));
        }
        let mut dissents = self.hosts.values().filter_map(|host| host.dissent.as_ref());
        self.findings.dissent = dissents.next().map(|it| it.specimen.clone());
    }

    /// Whether the output's host has computed rightly since.
    fn note_if_vouched(&mut self, chunk: Chunk) -> bool {
        let output = &self.withheld[&chunk].output;
        let since = self.hosts.get(&output.host).and_then(|host| host.vouched_at);
        if Some(output.ended) > since
            || !self.is_compared(output.specimen.build)
            || self.may_have_lost(&output.specimen)
        {
            return false;
        }
        self.is_mixed |= self.length_of(&output.specimen) != Length::Usual;
        self.withheld.entry(chunk).and_modify(|it| it.vouched_at = it.vouched_at.or(since));
        self.samples.entry(chunk).and_modify(|it| it.is_vouched = true);
        true
    }

    /// Releases the doubted outputs of a host that has been vouched for, or has a sample of them
    /// computed again.
    fn settle(&mut self, now: Time, mut chunks: Vec<Chunk>) {
        if !self.may_release() || self.reference.is_none() {
            return;
        }
        chunks.retain(|chunk| self.withheld[chunk].sample.is_none());
        let (mut right, lacking): (Vec<_>, Vec<_>) = chunks.into_iter().partition(|chunk| {
            self.withheld[chunk].borne_out_at >= self.withheld[chunk].vouched_at
        });
        for chunks in self.by_sample(lacking) {
            match self.needs_sample(&chunks) {
                true => self.take_sample(now, &chunks),
                false => right.extend(chunks),
            }
        }
        for chunk in right {
            let withheld = self.withheld.remove(&chunk).expect("it was just looked at");
            self.release(&withheld.output);
        }
    }

    /// A quick output that is right says nothing of another, which an outage may have emptied, and a
    /// repeat costs little. But an outage seldom leaves one of just the reference's length.
    fn may_share_sample(&self, output: &Specimen) -> bool {
        self.reference.as_ref().is_some_and(|Reference { specimen: right, .. }| {
            !is_far_sooner(output.took, right.took)
                || output.fingerprint.length() == right.fingerprint.length()
        })
    }

    /// Groups the outputs that one sample can speak for.
    fn by_sample(&self, chunks: Vec<Chunk>) -> Vec<Vec<Chunk>> {
        let mut groups = BTreeMap::<(Length, Option<Chunk>), Vec<Chunk>>::new();
        for chunk in chunks {
            let output = &self.withheld[&chunk].output.specimen;
            let own = Some(chunk).filter(|_| !self.may_share_sample(output));
            groups.entry((self.length_of(output), own)).or_default().push(chunk);
        }
        groups.into_values().collect()
    }

    fn note_borne_out(&mut self, output: &Specimen) {
        let quickest = self.borne_out.entry(self.length_of(output)).or_insert(output.took);
        *quickest = output.took.min(*quickest);
    }

    /// Outputs need none if they are like one that has been borne out, and are few or of the usual
    /// length. Nor do those of that length which are quick only beside their chunks' costs.
    fn needs_sample(&self, chunks: &[Chunk]) -> bool {
        let is_new = |chunk: &Chunk| {
            let output = &self.withheld[chunk].output.specimen;
            let right = self
                .borne_out
                .get(&self.length_of(output))
                .filter(|_| self.may_share_sample(output));
            right.is_none_or(|&right| is_far_sooner(output.took, right))
                && (self.length_of(output) != Length::Usual || Some(output.took) < self.least())
        };
        let is_short =
            |it: &Chunk| self.length_of(&self.withheld[it].output.specimen) != Length::Usual;
        chunks.len() >= MAX_FAILURES && chunks.iter().any(is_short) || chunks.iter().any(is_new)
    }

    fn take_early_samples(&mut self, now: Time, chunks: Vec<Chunk>) {
        for chunks in self.by_sample(chunks) {
            let is_untouched = chunks.iter().map(|it| &self.withheld[it]).all(|it| {
                it.sample.is_none()
                    && it.borne_out_at.is_none()
                    && self.is_compared(it.output.specimen.build)
            });
            if is_untouched && self.needs_sample(&chunks) && self.repeats != Repeats::Fail {
                self.take_sample(now, &chunks);
            }
        }
    }

    /// Has the quickest of these outputs computed again, for all of them.
    fn take_sample(&mut self, now: Time, chunks: &[Chunk]) {
        if self.samples.len() >= MOST_SAMPLES {
            return;
        }
        let outputs = chunks.iter().map(|it| &self.withheld[it]);
        let quickest = outputs.min_by_key(|it| it.output.specimen.took);
        let Some(Withheld { output, vouched_at, .. }) = quickest else { return };
        let (first, is_vouched) = (output.specimen.clone(), vouched_at.is_some());
        let sample = first.chunk;
        let is_shared = self.may_share_sample(&first);
        self.samples
            .insert(sample, Sample { first, since: now, failures: 0, is_vouched, is_shared });
        for &chunk in chunks {
            self.withheld.entry(chunk).and_modify(|it| it.sample = Some(sample));
        }
    }

    /// A sample that no other node repeats in time is dropped, and computed like any other chunk.
    fn give_up_late_samples(&mut self, situation: &Situation) {
        let Some(took) = self.reference.as_ref().map(|it| it.specimen.took) else { return };
        let is_late = |&(&chunk, sample): &(&Chunk, &Sample)| {
            let limit = match situation.running.contains(chunk) {
                true => time_for_check(took),
                false => SLOW_ROUND.saturating_add(took.saturating_mul(OUTLIER)),
            };
            // It may only be waiting behind other samples.
            let since = sample.since.max(self.repeated_at);
            sample.is_vouched
                && self.is_kept_sample(chunk)
                && (situation.has_one_node || situation.now - since > limit)
        };
        for chunk in Vec::from_iter(self.samples.iter().filter(is_late).map(|it| *it.0)) {
            self.withheld.remove(&chunk);
            self.orders.discard.push(chunk);
        }
    }

    /// `open` has the hosts that need evidence, and how many of their outputs wait for it.
    fn order_checks(&mut self, situation: &Situation, open: &BTreeMap<HostId, usize>) {
        let Some(reference) = &self.reference else { return };
        let (now, limit) = (situation.now, time_for_check(reference.specimen.took));
        self.checked.retain(|id, it| it.is_early || it.is_suspended || open.contains_key(id));
        let late = self.checked.iter().filter(|(_, it)| it.is_suspended && now - it.since > limit);
        for id in Vec::from_iter(late.map(|(&id, _)| id)) {
            self.lapse(id);
        }
        for (&id, &waiting) in open {
            let host = &self.hosts[&id];
            let most_waiting =
                CHECK_BACKOFF.saturating_pow(host.passes).saturating_mul(MAX_FAILURES);
            let is_due =
                situation.is_dry || waiting >= most_waiting || !self.is_compared(host.build);
            // One check may show that the whole site is rightly quick, or that its build is right.
            let has_turn = self.repeats != Repeats::Untried
                || self.findings.set_aside.is_some()
                || self.checked.values().all(|it| it.is_early) && self.findings.dissent.is_none();
            match self.checked.get_mut(&id) {
                Some(trial) if trial.is_early => trial.is_early = !is_due,
                Some(trial) if now - trial.since > limit.saturating_mul(1 + host.lapses) => {
                    self.lapse(id);
                }
                None if is_due && has_turn && host.dissent.is_none() => {
                    self.checked.insert(id, Trial::new(now, false));
                }
                _ => {}
            }
        }
    }

    /// A kernel that is sometimes rightly short may be one that skips what it has done. That is
    /// found out while a host is known to be sound, since later a fault would look the same.
    fn order_early_check(&mut self, situation: &Situation) {
        let is_open = self.reference.as_ref().is_some_and(|it| it.ruling == Ruling::Open);
        let is_unknown = self.is_mixed && self.repeats == Repeats::Untried && is_open;
        if !is_unknown
            || situation.is_dry
            || !self.checked.is_empty()
            || self.findings.dissent.is_some()
        {
            return;
        }
        let hosts = self.hosts.iter().filter(|(id, _)| Some(**id) != situation.holder);
        if let Some((_, id)) = hosts.filter_map(|(&id, it)| Some((it.vouched_at?, id))).max() {
            self.checked.insert(id, Trial::new(situation.now, true));
        }
    }

    /// Gives up the outputs that still lack evidence.
    pub fn discard_withheld(&mut self) {
        let is_lacking = |it: &Withheld| !self.may_release() || self.is_doubted(&it.output);
        let lacking = self.withheld.iter().filter(|(_, it)| is_lacking(it));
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
        // An earlier build's scheduler has every output released, and checks a site only on this word.
        let has_run_empty =
            self.is_judged_whole && self.empty_run >= self.outputs.min(MAX_FAILURES);
        report.outputs = self.specimen.as_ref().map(|(_, specimen, _)| Outputs {
            mean: self.mean(),
            are_empty: specimen.fingerprint.is_empty() || has_run_empty,
            specimen: specimen.clone(),
        });
        report.is_released = self.is_released;
        report.answer = self.answer.clone();
        report.findings = Findings {
            withheld: self.withheld.len() as u64,
            is_given: true,
            ..self.findings.clone()
        };
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::Fingerprint;

    use super::*;

    const HOST: HostId = HostId(1);
    const USUAL: Duration = Duration::from_secs(8);
    const WEAK: Duration = Duration::from_secs(2);
    const QUICK: Duration = Duration::from_millis(10);

    /// A site with one slot. The reference is another site's "shot row", for chunk 0.
    struct Site {
        evidence: Evidence,
        now: Time,
        /// That of the next chunks.
        cost: f64,
        has_one_node: bool,
    }

    fn specimen(chunk: Chunk, took: Duration, text: &str) -> Specimen {
        Specimen { chunk, took, fingerprint: Fingerprint::of(None, text.as_bytes()), build: 0 }
    }

    impl Site {
        fn new(ruling: Ruling) -> Self {
            let (mut evidence, least) = (Evidence::default(), least_usual(USUAL));
            let specimen = specimen(0, USUAL, "shot row");
            let reference = Reference { number: 1, specimen, least, ruling };
            evidence.apply_directive(Clearance::IfSlowerThan(least), Some(reference), None);
            Self { evidence, now: Time::default(), cost: 1.0, has_one_node: false }
        }

        fn compute(&mut self, chunk: Chunk, took: Duration, text: &str) {
            let (specimen, began) = (specimen(chunk, took, text), self.now);
            self.now = began + took;
            let pace_by_cost = took.div_f64(self.cost);
            let output =
                Output { host: HOST, specimen, pace: took, pace_by_cost, began, ended: self.now };
            self.evidence.note_output(&output);
            if chunk != 0 {
                self.evidence.admit(output);
            }
        }

        fn review(&mut self, is_dry: bool) {
            self.evidence.review(&Situation {
                now: self.now,
                is_dry,
                checking: BTreeSet::new(),
                running: &ChunkSet::default(),
                holder: None,
                has_one_node: self.has_one_node,
            });
        }

        /// Has a check ordered, and answers it at once with this text.
        fn answer_check(&mut self, is_dry: bool, text: &str) {
            self.review(is_dry);
            assert_eq!(self.evidence.chunk_to_check(), Some(0));
            while self.evidence.chunk_to_check().is_some() {
                self.compute(0, QUICK, text);
            }
        }
    }

    #[test]
    fn one_check_that_is_held_up_does_not_pass_for_work() {
        for (text, tries_held_up) in [("shot", 1), ("shot", 2), ("error: no licence", 1)] {
            let mut site = Site::new(Ruling::Upheld);
            site.compute(1, QUICK, text);
            site.review(true);
            (0..tries_held_up).for_each(|_| site.compute(0, WEAK, text));
            site.answer_check(true, text);
            assert!(site.evidence.is_set_aside(HOST));
        }
    }

    #[test]
    fn a_fast_host_passes_whose_outputs_have_its_name() {
        let mut site = Site::new(Ruling::Open);
        site.compute(1, QUICK, "shot here");
        site.review(true);
        (0..MAX_FAILURES).for_each(|_| site.compute(0, WEAK, "shot here"));
        assert!(site.evidence.findings.has_passed);
    }

    #[test]
    fn no_slow_start_is_released_on_any_slot_whatever_its_length() {
        for text in ["shot", "error: no licence"] {
            let mut site = Site::new(Ruling::Open);
            for slot in 1..3 {
                site.now = Time(QUICK * slot);
                site.compute(slot.into(), WEAK, text);
                site.review(false);
            }
            site.compute(3, QUICK, text);
            site.compute(4, WEAK, text);
            site.now = site.now + USUAL;
            site.review(false);
            assert_eq!(site.evidence.take_orders().release, [0; 0], "{text}");
        }
    }

    #[test]
    fn a_fast_hosts_first_output_needs_no_check_even_if_no_other_follows() {
        for is_dry in [false, true] {
            let mut site = Site::new(Ruling::Open);
            site.compute(1, WEAK, "shot row");
            site.now = site.now + if is_dry { Duration::ZERO } else { USUAL / 2 };
            site.review(is_dry);
            assert_eq!(site.evidence.take_orders().release, [1]);
        }
    }

    #[test]
    fn a_short_first_output_is_kept_if_the_kernel_skips_or_refuses_its_check() {
        for is_refused in [false, true] {
            let mut site = Site::new(Ruling::Open);
            site.compute(1, WEAK, "shot");
            site.review(true);
            match is_refused {
                true => (0..MAX_FAILURES).for_each(|_| site.evidence.note_failure(HOST, 0)),
                false => site.answer_check(true, ""),
            }
            site.review(true);
            assert_eq!(site.evidence.take_orders().release, [1]);
        }
    }

    #[test]
    fn a_small_cost_excuses_a_quick_output_only_on_a_host_that_last_computed_rightly() {
        for (times, released) in [(&[][..], &[][..]), (&[USUAL], &[1, 9]), (&[USUAL, QUICK], &[1])]
        {
            let mut site = Site::new(Ruling::Open);
            (1..).zip(times).for_each(|(chunk, &took)| site.compute(chunk, took, "shot row"));
            site.cost = 0.001;
            site.compute(9, QUICK, "shot row");
            site.review(true);
            assert_eq!(site.evidence.take_orders().release, released);
        }
    }

    #[test]
    fn an_earlier_builds_scheduler_is_told_of_a_run_of_empty_outputs() {
        let evidence = Evidence { is_judged_whole: true, ..Evidence::default() };
        let mut site = Site { evidence, ..Site::new(Ruling::Open) };
        site.evidence.apply_directive(Clearance::Released, None, None);
        let texts = ["shot row", "", "", "", "shot row"];
        let are_empty = (1..).zip(texts).map(|(chunk, text)| {
            site.compute(chunk, USUAL, text);
            let mut report = JobReport::default();
            site.evidence.report(&mut report);
            report.outputs.unwrap().are_empty
        });
        assert_eq!(Vec::from_iter(are_empty), [false, false, false, true, false]);
    }

    #[test]
    fn an_empty_repeat_replaces_a_dropped_row_only_if_the_kernel_repeats_its_work() {
        for (answer, released) in [("", &[3][..]), ("shot row", &[3, 1])] {
            let mut site = Site { has_one_node: true, ..Site::new(Ruling::Open) };
            site.compute(1, QUICK, "shot");
            site.compute(2, USUAL, "shot row");
            site.review(false);
            assert_eq!(site.evidence.take_orders().discard, [1]);
            site.compute(1, QUICK, "");
            site.compute(3, USUAL, "shot row");
            site.answer_check(true, answer);
            site.review(true);
            if !site.evidence.is_set_aside(HOST) {
                site.compute(1, QUICK, "");
            }
            assert_eq!(site.evidence.take_orders().release, released);
        }
    }

    #[test]
    fn a_kernel_is_taken_to_skip_repeats_only_if_the_host_computes_afterwards() {
        for is_broken in [false, true] {
            let mut site = Site::new(Ruling::Open);
            site.compute(1, QUICK, "");
            site.compute(2, USUAL, "shot row");
            site.answer_check(false, "");
            if !is_broken {
                site.compute(3, USUAL, "shot row");
            }
            site.compute(4, QUICK, "");
            site.answer_check(true, "");
            assert_eq!(site.evidence.is_set_aside(HOST), is_broken);
        }
    }
}
