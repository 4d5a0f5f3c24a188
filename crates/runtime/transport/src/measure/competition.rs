//! Keeps Gridspan's share of a link that somebody else's TCP is filling.
//!
//! A window that follows delay gives way to one that waits for loss, and ends up squeezed: below
//! the link's best, behind what looks like a queue. Two other things look the same, so a larger
//! window is tried for a moment:
//!
//! | delivers more | more delay | cause | what follows |
//! | --- | --- | --- | --- |
//! | no | | the link is slower | nothing |
//! | yes | no | the path is longer | the round trip is learnt again |
//! | yes | yes | a competitor | bytes that need not yield keep a second window |
//!
//! Noise can pass one trial. So each time that the second window has grown as much again, it must
//! pass another or go back, and cannot grow on into a queue that is its own.

use std::time::Duration;

/// A link is squeezed below this part of its best.
const SQUEEZED: f64 = 0.85;

/// The second window aims at this part of the link's best, and no higher.
pub const FAIR_PART: f64 = 0.45;
/// In a round it moves by this part of the window that fills the link, and that of itself at most.
const STEP: f64 = 0.02;
const LARGEST_STEP: f64 = 0.25;
/// On loss it backs off as CUBIC does, at most once in so many rounds.
const BACK_OFF: f64 = 0.7;
const BACK_OFF_ROUNDS: f64 = 2.0;

/// A trial comes after so many squeezed rounds, or so many after one that failed. A competitor that
/// is still growing can spoil a trial, so the next comes sooner if the link's rate has halved
/// again.
const SQUEEZED_ROUNDS: f64 = 6.0;
const RETRY_ROUNDS: f64 = 40.0;

/// A trial's window is this many times the usual, and larger by enough to show above the
/// heartbeats. It must deliver that many times as much.
const TRIAL_WINDOW: f64 = 1.5;
const TRIAL_BYTES: f64 = 12e3;
const TRIAL_GAIN: f64 = 1.15;
const TRIAL_ROUNDS: f64 = 5.0;

/// TCP does not keep causing this much loss. A second window that has no competitor does.
const MOST_LOSS: f64 = 0.04;

/// Taking this much more of a full link cannot go unnoticed in its delay.
const TELLING_GAIN: f64 = 0.15;

/// The second window rests for the last few rounds of each cycle. If the queue goes, it was ours.
const CYCLE_ROUNDS: f64 = 100.0;
const REST_ROUNDS: f64 = 4.0;

/// What the controller has seen in one tick.
#[derive(Clone, Copy)]
pub struct Observation {
    /// The tick's length, in rounds.
    pub rounds: f64,
    /// The round trip, with the queue.
    pub delay: Duration,
    pub has_queue: bool,
    /// The controller is holding back bytes that need not yield.
    pub wants_more: bool,
    pub lost: bool,
    /// The part of the bytes that has lately been lost, beyond the usual.
    pub excess_loss: f64,
    /// What the link delivers, as a part of its best.
    pub part_of_best: f64,
    /// One over the number of pairs of gateways on the link.
    pub equal_part: f64,
    /// The window that follows delay.
    pub window_bytes: f64,
    /// The window that fills the link at its best, divided among its pairs of gateways.
    pub best_window_bytes: f64,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Alone,
    Trial,
    Competing,
}

/// Whether there is a competitor, and the window that meets it.
#[derive(Default)]
pub struct Competition {
    phase: Phase,
    /// Since the trial began. While alone, how long the link has been squeezed.
    rounds: f64,
    backed_off_at: f64,
    window_bytes: f64,
    /// The window and `part_of_best` that the next trial is compared with.
    proven: (f64, f64),
    /// `part_of_best` when the first trial began.
    first_part: f64,
    /// The least and the greatest delay since then.
    delays: (Duration, Duration),
}

impl Competition {
    /// Zero unless one is in force.
    pub fn window_bytes(&self) -> f64 {
        let rests = self.rounds % CYCLE_ROUNDS >= CYCLE_ROUNDS - REST_ROUNDS;
        if self.phase == Phase::Alone || rests { 0.0 } else { self.window_bytes }
    }

    pub fn is_on_trial(&self) -> bool {
        self.phase == Phase::Trial
    }

    pub fn is_competing(&self) -> bool {
        self.phase == Phase::Competing
    }

    /// The path's new round trip, if the link has delivered far more at the same delay.
    pub fn longer_path(&self, part_of_best: f64) -> Option<Duration> {
        let (gain, (least, most)) = (part_of_best - self.first_part, self.delays);
        let telling = self.phase != Phase::Alone && gain >= TELLING_GAIN;
        (telling && most - least < least.mul_f64(gain.min(1.0) / 2.0)).then_some(least)
    }

    /// For when the queue has proved to be nobody else's. Returns the window that was in use.
    pub fn end(&mut self) -> f64 {
        std::mem::take(self).window_bytes
    }

    pub fn observe(&mut self, seen: Observation) {
        self.rounds += seen.rounds;
        self.delays = (self.delays.0.min(seen.delay), self.delays.1.max(seen.delay));
        match self.phase {
            Phase::Alone => self.watch(seen),
            _ if seen.excess_loss > MOST_LOSS => self.give_up(),
            Phase::Trial if self.rounds < TRIAL_ROUNDS => {}
            Phase::Trial if seen.part_of_best < self.first_part * TRIAL_GAIN => self.give_up(),
            Phase::Trial if seen.part_of_best < self.proven.1 * TRIAL_GAIN => {
                (self.phase, self.window_bytes) = (Phase::Competing, self.proven.0);
            }
            Phase::Trial => {
                self.phase = Phase::Competing;
                self.proven = (self.window_bytes, seen.part_of_best);
            }
            Phase::Competing if self.window_bytes > self.proven.0 * TRIAL_WINDOW => {
                (self.phase, self.rounds, self.backed_off_at) = (Phase::Trial, 0.0, 0.0);
            }
            Phase::Competing => self.compete(seen),
        }
    }

    fn watch(&mut self, seen: Observation) {
        if !(seen.part_of_best < SQUEEZED && seen.has_queue && seen.wants_more) {
            self.rounds = self.rounds.min(0.0);
        } else if self.rounds < 0.0 && seen.part_of_best < self.first_part / 2.0 {
            // Not at once: if the link has just fallen, its buffer is still full of our own bytes.
            self.rounds = 0.0;
        } else if self.rounds >= SQUEEZED_ROUNDS {
            *self = Self {
                phase: Phase::Trial,
                window_bytes: (seen.window_bytes * TRIAL_WINDOW)
                    .max(seen.window_bytes + TRIAL_BYTES * seen.equal_part),
                proven: (seen.window_bytes, seen.part_of_best),
                first_part: seen.part_of_best,
                delays: (seen.delay, seen.delay),
                ..Self::default()
            };
        }
    }

    fn compete(&mut self, seen: Observation) {
        if seen.lost && self.rounds - self.backed_off_at > BACK_OFF_ROUNDS {
            self.window_bytes *= BACK_OFF;
            self.backed_off_at = self.rounds;
        } else if seen.wants_more && !seen.lost && self.window_bytes() > 0.0 {
            let step = (seen.best_window_bytes * STEP).min(self.window_bytes * LARGEST_STEP);
            let step = if seen.part_of_best < FAIR_PART { step } else { -step };
            self.window_bytes = (self.window_bytes + seen.rounds * step).max(seen.window_bytes);
        }
    }

    fn give_up(&mut self) {
        (self.phase, self.rounds) = (Phase::Alone, SQUEEZED_ROUNDS - RETRY_ROUNDS);
    }
}
