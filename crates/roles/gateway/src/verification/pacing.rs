//! Spreads the hashing of a job's input over the job, so that it delays neither its start nor its
//! end.
//!
//! It is a token bucket whose rate follows the scheduler's forecast. No rate can make a verdict
//! wrong: the passes may come at any time, so long as the second follows the first.

use std::time::Duration;

use gridspan_model::job::{Input, Run, Segment};

/// What one query hashes, unless a chunk is larger: some tens of milliseconds of a core.
const BATCH_BYTES: u64 = 32 << 20;

/// The rate is such as to finish in this part of the job's remaining time. It falls as the job
/// goes on, and a hundredth of the work is left for the job's last tenth.
const PART_OF_TIME_LEFT: f64 = 0.5;

/// The least rate, about a tenth of a core. Until a chunk has ended the forecast is only a guess,
/// and may be far too long.
const LEAST_BYTES_PER_SECOND: f64 = 200e6;

/// On a busy host a batch at the lowest priority takes seconds. So hashing has the normal priority
/// when it has fallen this far behind, when the job is this near its end, and for its last bytes.
const MOST_LAG: Duration = Duration::from_secs(1);
const LAST_TIME: Duration = Duration::from_secs(5);
const LAST_BYTES: u64 = 8 * BATCH_BYTES;

/// A wait is cut into parts of this length, since the forecast may change meanwhile.
const LONGEST_WAIT: Duration = Duration::from_millis(50);

/// The token bucket of one site's two passes.
pub struct Pacer {
    left_bytes: u64,
    /// Negative while the passes are ahead.
    credit_bytes: f64,
    credited_at: Duration,
}

/// What to do about the next batch.
#[derive(Debug, PartialEq)]
pub enum Step {
    /// Ask again after this long.
    Wait(Duration),
    /// Hash it now, perhaps at the lowest priority.
    Hash { in_background: bool },
}

impl Pacer {
    pub fn new(total_bytes: u64) -> Self {
        Self { left_bytes: total_bytes, credit_bytes: 0.0, credited_at: Duration::ZERO }
    }

    /// For a batch of `bytes`, when the passes began `elapsed` ago and the job has `time_left`.
    pub fn step(&mut self, elapsed: Duration, time_left: Duration, bytes: u64) -> Step {
        let seconds = time_left.max(LONGEST_WAIT).as_secs_f64() * PART_OF_TIME_LEFT;
        let rate = (self.left_bytes as f64 / seconds).max(LEAST_BYTES_PER_SECOND);
        let since = elapsed - std::mem::replace(&mut self.credited_at, elapsed);
        self.credit_bytes += rate * since.as_secs_f64();
        if self.credit_bytes < 0.0 && !time_left.is_zero() {
            let wait = Duration::from_secs_f64(-self.credit_bytes / rate);
            return Step::Wait(wait.clamp(Duration::from_millis(1), LONGEST_WAIT));
        }
        let in_background = self.credit_bytes < rate * MOST_LAG.as_secs_f64()
            && time_left > LAST_TIME
            && self.left_bytes > LAST_BYTES;
        self.credit_bytes -= bytes as f64;
        self.left_bytes = self.left_bytes.saturating_sub(bytes);
        Step::Hash { in_background }
    }
}

/// The segment's chunks in order, in parts of about [`BATCH_BYTES`].
pub fn batches(Segment { input, mut offset }: Segment) -> impl Iterator<Item = Segment> {
    let Input { file, header_bytes, mut runs } = input;
    runs.reverse();
    std::iter::from_fn(move || {
        let (start, mut room, mut taken) = (offset, BATCH_BYTES, Vec::new());
        while room > 0
            && let Some(Run { bytes, repeat: all }) = runs.pop()
        {
            let repeat = room.div_ceil(header_bytes + bytes).min(all);
            room = room.saturating_sub((header_bytes + bytes) * repeat);
            taken.push(Run { bytes, repeat });
            runs.extend((repeat < all).then_some(Run { bytes, repeat: all - repeat }));
            offset += bytes * repeat;
        }
        let input = Input { file: file.clone(), header_bytes, runs: taken };
        (offset > start).then_some(Segment { input, offset: start })
    })
}

#[cfg(test)]
mod tests {
    use gridspan_model::job::SiteFile;

    use super::*;

    const TOTAL_BYTES: u64 = 800_000_000_000;

    /// When each batch of a night's passes begins, and whether in the background. One that does
    /// takes `background_s`, and any other a millisecond.
    fn schedule(forecast_s: impl Fn(f64) -> f64, background_s: f64) -> Vec<(f64, bool)> {
        let (mut pacer, mut now, mut begun) = (Pacer::new(TOTAL_BYTES), 0.0, Vec::new());
        while pacer.left_bytes > 0 {
            let [elapsed, left] = [now, forecast_s(now).max(0.0)].map(Duration::from_secs_f64);
            now += match pacer.step(elapsed, left, BATCH_BYTES) {
                Step::Wait(wait) => wait.as_secs_f64(),
                Step::Hash { in_background } => {
                    begun.push((now, in_background));
                    if in_background { background_s } else { 0.001 }
                }
            };
        }
        begun
    }

    #[test]
    fn the_passes_are_spread_over_the_job_in_the_background_and_end_before_it() {
        let begun = schedule(|now| 1400.0 - now, 0.001);
        let early = begun.iter().filter(|&&(at, _)| at < 14.0).count();
        assert!(early < begun.len() / 40, "{early} batches in the first hundredth");
        assert!(begun.iter().filter(|it| !it.1).count() <= 8);
        assert!(begun.last().unwrap().0 < 1350.0);
    }

    #[test]
    fn a_host_that_starves_the_background_does_not_delay_the_end() {
        assert!(schedule(|now| 1400.0 - now, 3.0).last().unwrap().0 < 1380.0);
    }

    #[test]
    fn nothing_waits_once_the_job_does() {
        let begun = schedule(|now| if now < 10.0 { 1e6 } else { 0.0 }, 0.001);
        let late = Vec::from_iter(begun.iter().filter(|&&(at, _)| at >= 10.0));
        assert!(late.windows(2).all(|pair| pair[1].0 - pair[0].0 < 0.0011 && !pair[0].1));
        assert!(late[0].0 < 10.1);
    }

    #[test]
    fn batches_have_each_chunk_once_and_in_order() {
        let runs = [(5 << 20, 17), (100 << 20, 2), (1000, 40_000), (BATCH_BYTES, 1), (1, 1)];
        let runs = runs.map(|(bytes, repeat)| Run { bytes, repeat }).to_vec();
        let file = SiteFile {
            site: "north".parse().unwrap(),
            path: "/in".into(),
            bytes: 1 << 30,
            stamp: 0,
        };
        let whole = Segment { input: Input { file, header_bytes: 3600, runs }, offset: 9000 };
        let parts = Vec::from_iter(batches(whole.clone()));
        assert!(parts.iter().flat_map(Segment::chunks).eq(whole.chunks()));
        assert!(parts.iter().all(|it| it.chunk_bytes() < BATCH_BYTES + (101 << 20)));
        assert!(parts.len() >= 6);
    }
}
