//! The rate that delay alone cannot take from a pair of gateways.
//!
//! A window that follows delay cannot tell its own queue from a busy host, a queue on the way back,
//! or somebody else's TCP. It gives way to all of them, and the link then seems to be as slow as the
//! window has made it. So the pace keeps to the link's estimate until the link *refuses* that rate,
//! with loss or with a long queue that stands. Behind such a queue it still keeps nearly half of the
//! link, for as long as the link delivers that: the queue is then a competitor's.

use gridspan_model::Rate;

use super::{faster, scaled, slower};

/// This part of the estimate is guaranteed. The rest drains any queue of Gridspan's own.
pub const PART_OF_ESTIMATE: f64 = 0.97;

/// This part of the link's best rate is kept from a competitor.
pub const FAIR_PART: f64 = 0.45;

/// A link keeps up with a rate if it delivers this part of it.
const KEEPING_UP: f64 = 0.85;

/// Overdriving a link leaves this part of what it delivered, as a loss does in CUBIC.
const BACK_OFF: f64 = 0.7;

/// The growth in a round: back to the estimate or beyond it in a probe, and against a competitor.
const GROWTH: f64 = 1.3;
const CONTESTED_GROWTH: f64 = 1.03;

/// What the link has made of the present rate.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Answer {
    #[default]
    Carried,
    /// A queue stands that is too long to be jitter, or that overflows now and then.
    Queued,
    /// Far more than usual has been lost.
    Overflowed,
    /// The cut after such a loss has yet to show its effect.
    Pending,
}

/// Whether the link's estimate is being put to the test.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Probing {
    #[default]
    No,
    /// The delay may all be jitter.
    WithRoom,
    WithQueue,
}

/// What the controller has seen in one tick.
#[derive(Clone, Copy)]
pub struct Observation {
    /// The tick's length, in rounds.
    pub rounds: f64,
    pub answer: Answer,
    pub probing: Probing,
    /// By this pair in the last round.
    pub delivered: Rate,
    /// By all the link's pairs of gateways, in the last round and over several.
    pub link_delivered: Rate,
    pub link_sustained: Rate,
    /// What must be sent to fill the link, and the most that it has ever carried.
    pub estimate: Rate,
    pub best: Rate,
    /// This pair's part of the link.
    pub part: f64,
    /// While nothing waits: its part if all the pairs were to start at once.
    pub idle_part: Option<f64>,
}

/// One pair of gateways' guaranteed rate.
#[derive(Default)]
pub struct Guarantee {
    rate: Rate,
    /// What the link's pairs keep together, however long the queue.
    fair_share: Rate,
}

impl Guarantee {
    pub fn rate(&self) -> Rate {
        self.rate
    }

    pub fn observe(&mut self, seen: Observation) {
        match seen.answer {
            Answer::Carried if seen.probing == Probing::WithRoom => {
                // Caution is needed only near the rate at which the link was last full.
                let is_beyond = seen.link_delivered > scaled(seen.estimate, 1.0 / KEEPING_UP);
                let growth = if is_beyond { GROWTH * GROWTH } else { GROWTH };
                self.rate = faster(self.rate, scaled(seen.delivered, growth));
            }
            Answer::Carried if seen.probing == Probing::WithQueue => {
                self.rate = slower(self.rate, seen.delivered);
            }
            Answer::Carried => {
                let grown = match seen.idle_part {
                    Some(part) => scaled(seen.estimate, part),
                    None => scaled(self.rate, GROWTH.powf(seen.rounds)),
                };
                let grown = faster(grown, seen.delivered);
                self.rate = slower(grown, scaled(seen.estimate, PART_OF_ESTIMATE * seen.part));
                let proven = slower(seen.best, seen.link_delivered);
                self.fair_share = faster(self.fair_share, scaled(proven, FAIR_PART));
            }
            Answer::Queued => {
                self.rate = slower(self.rate, scaled(seen.delivered, KEEPING_UP));
                self.contest(seen);
            }
            Answer::Overflowed => {
                self.rate = slower(self.rate, scaled(seen.delivered, BACK_OFF));
                self.fair_share = slower(self.fair_share, scaled(seen.link_delivered, BACK_OFF));
            }
            Answer::Pending => {}
        }
        self.rate = faster(self.rate, scaled(self.fair_share, seen.part));
    }

    /// A link that has become slower delivers less than the share, and then, while its queue drains,
    /// more. One that delivers just what it is sent has room that somebody else is taking.
    fn contest(&mut self, seen: Observation) {
        if seen.link_sustained < scaled(self.fair_share, KEEPING_UP) {
            self.fair_share = scaled(seen.link_sustained, BACK_OFF);
        } else if self.fair_share > scaled(seen.link_sustained, KEEPING_UP) {
            let grown = scaled(self.fair_share, CONTESTED_GROWTH.powf(seen.rounds));
            self.fair_share = slower(grown, scaled(seen.best, FAIR_PART));
        }
    }
}
