//! Sums up a job's attempts at one site. The summary grows with the hosts, and not with the chunks.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use gridspan_protocol::{
    activity::{HostKernels, Kernels},
    usage::Attempt,
};

use crate::{quantile, sorted};

/// A little more than a job has samples.
const BINS: usize = 200;

/// How one attempt turned out.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Succeeded,
    /// It failed, was stopped, or was lost with its node.
    Unused,
    Running,
}

/// One attempt, in seconds since the period began.
struct Span<'a> {
    chunk: u64,
    host: &'a str,
    start_s: f64,
    end_s: f64,
    fate: Fate,
}

/// What a gateway knows of a job's attempts.
#[derive(Default)]
pub struct SiteAttempts {
    /// A node may have told of one twice.
    pub ended: Vec<Attempt>,
    /// As they were last heard of, on nodes that are still here.
    pub running: Vec<Attempt>,
    /// The same on nodes whose sessions then ended. Some may have come back, and ended after all.
    pub interrupted: Vec<Attempt>,
}

pub fn summarise(attempts: &SiteAttempts, period: &Range<Duration>) -> Kernels {
    let length_s = period.end.saturating_sub(period.start).as_secs_f64();
    let spans = distinct_spans(attempts, period);
    let mut kernels =
        Kernels { running_s: vec![0.0; BINS], repeated_s: vec![0.0; BINS], ..Kernels::default() };
    let mut hosts = BTreeMap::<&str, (HostKernels, Vec<f64>)>::new();
    for of_chunk in spans.chunk_by(|first, second| first.chunk == second.chunk) {
        // A chunk is run again after a success only if that output was lost.
        let last_of = |fate| of_chunk.iter().rposition(|span| span.fate == fate);
        let used = last_of(Fate::Succeeded).or(last_of(Fate::Running));
        for (place, span) in of_chunk.iter().enumerate() {
            let (host, times_s) = hosts.entry(span.host).or_default();
            let took_s = span.end_s - span.start_s;
            spread(&mut kernels.running_s, span, length_s);
            if used == Some(place) {
                host.useful_s += took_s;
            } else {
                spread(&mut kernels.repeated_s, span, length_s);
            }
            times_s.extend((span.fate == Fate::Succeeded).then_some(took_s));
            if host.attempts == 0 || span.start_s < host.first_start_s {
                host.first_start_s = span.start_s;
            }
            if used == Some(place) && span.end_s >= host.last_end_s {
                host.last_end_s = span.end_s.min(length_s);
                host.last_took_s = took_s;
                host.is_last_a_retry = place > 0;
            }
            host.attempts += 1;
        }
    }
    let times_s = sorted(hosts.values().flat_map(|(_, times_s)| times_s.iter().copied()));
    kernels.median_s = quantile(&times_s, 0.5).unwrap_or(0.0);
    kernels.slowest_percent_s = quantile(&times_s, 0.99).unwrap_or(0.0);
    let finish = |(name, (host, times_s)): (&str, (HostKernels, Vec<f64>))| HostKernels {
        host: name.to_owned(),
        median_s: quantile(&sorted(times_s), 0.5),
        ..host
    };
    kernels.hosts = hosts.into_iter().map(finish).collect();
    kernels
}

/// Each attempt that touches the period, once, by chunk and then by start.
fn distinct_spans<'a>(attempts: &'a SiteAttempts, period: &Range<Duration>) -> Vec<Span<'a>> {
    let span = |attempt: &'a Attempt, fate| {
        let end_s = attempt.ended.as_secs_f64() - period.start.as_secs_f64();
        let start_s = end_s - attempt.took.as_secs_f64();
        Span { chunk: attempt.chunk, host: &attempt.host, start_s, end_s, fate }
    };
    let mut seen = BTreeSet::new();
    let mut spans = Vec::new();
    for attempt in &attempts.ended {
        if seen.insert((attempt.chunk, attempt.host.as_str(), attempt.ended)) {
            let fate = if attempt.output_bytes.is_some() { Fate::Succeeded } else { Fate::Unused };
            spans.push(span(attempt, fate));
        }
    }
    let by_chunk = |first: &Span, second: &Span| {
        first.chunk.cmp(&second.chunk).then(first.start_s.total_cmp(&second.start_s))
    };
    for (unended, fate) in
        [(&attempts.running, Fate::Running), (&attempts.interrupted, Fate::Unused)]
    {
        spans.sort_by(by_chunk);
        // An attempt that was heard of later has the same host and chunk, and covers its middle.
        let is_news = |unended: &Span| {
            let middle_s = (unended.start_s + unended.end_s) / 2.0;
            let from = spans.partition_point(|known| known.chunk < unended.chunk);
            let mut same = spans[from..].iter().take_while(|known| known.chunk == unended.chunk);
            !same.any(|known| {
                known.host == unended.host && (known.start_s..=known.end_s).contains(&middle_s)
            })
        };
        let news = unended.iter().map(|attempt| span(attempt, fate)).filter(is_news);
        let news = Vec::from_iter(news);
        spans.extend(news);
    }
    let length_s = period.end.saturating_sub(period.start).as_secs_f64();
    spans.retain(|span| span.end_s > 0.0 && span.start_s < length_s);
    spans.sort_by(by_chunk);
    spans
}

/// Adds the attempt's time to the bins that it lies in.
fn spread(bins: &mut [f64], span: &Span, length_s: f64) {
    let width_s = length_s / bins.len() as f64;
    for (place, seconds) in overlaps(span.start_s..span.end_s, width_s, bins.len()) {
        bins[place] += seconds;
    }
}

/// How much of what the bins hold falls into this stretch of a period of `length_s`.
pub(crate) fn within(bins: &[f64], length_s: f64, stretch_s: Range<f64>) -> f64 {
    let width_s = length_s / bins.len() as f64;
    let parts = overlaps(stretch_s, width_s, bins.len());
    parts.map(|(place, seconds)| bins[place] * seconds / width_s).sum()
}

/// Each bin that the stretch touches, and for how long.
fn overlaps(
    stretch_s: Range<f64>,
    width_s: f64,
    bins: usize,
) -> impl Iterator<Item = (usize, f64)> {
    let first = (stretch_s.start / width_s) as usize;
    let end = ((stretch_s.end / width_s).ceil() as usize).min(bins);
    let overlap = move |place: usize| {
        let start_s = stretch_s.start.max(place as f64 * width_s);
        (place, stretch_s.end.min((place + 1) as f64 * width_s) - start_s)
    };
    (first..end).map(overlap).filter(|&(_, seconds)| seconds > 0.0)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    const START: Duration = Duration::from_secs(1000);

    pub fn period(length_s: f64) -> Range<Duration> {
        START..START + Duration::from_secs_f64(length_s)
    }

    pub fn success(chunk: u64, host: &str, span_s: Range<f64>) -> Attempt {
        Attempt {
            chunk,
            host: host.into(),
            ended: START + Duration::from_secs_f64(span_s.end),
            took: Duration::from_secs_f64(span_s.end - span_s.start),
            output_bytes: Some(1),
            ..Attempt::default()
        }
    }

    fn totals_s(attempts: &SiteAttempts) -> [f64; 2] {
        let kernels = summarise(attempts, &period(100.0));
        [kernels.running_s, kernels.repeated_s].map(|bins| bins.iter().sum::<f64>().round())
    }

    #[test]
    fn failures_and_outputs_that_were_made_again_are_repeated_work() {
        let failure = Attempt { output_bytes: None, ..success(0, "a", 0.0..3.0) };
        let ended = vec![
            failure,
            success(0, "b", 3.0..13.0),
            success(1, "a", 3.0..23.0),
            success(1, "b", 50.0..60.0),
            success(1, "b", 50.0..60.0),
        ];
        assert_eq!(totals_s(&SiteAttempts { ended, ..SiteAttempts::default() }), [43.0, 23.0]);
    }

    #[test]
    fn an_interrupted_attempt_is_lost_unless_its_node_comes_back_with_it() {
        let attempts = SiteAttempts {
            ended: vec![success(0, "a", 0.0..30.0), success(1, "a", 30.0..60.0)],
            running: vec![success(2, "c", 0.0..100.0)],
            interrupted: vec![
                success(0, "a", 0.0..22.0),
                success(1, "b", 0.0..22.0),
                success(2, "c", 0.0..22.0),
            ],
        };
        assert_eq!(totals_s(&attempts), [182.0, 22.0]);
    }
}
