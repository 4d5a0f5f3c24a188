//! Cuts a peer's figures down to what can be added and multiplied without overflow.
//!
//! They only steer the schedule, so a figure that is too large is capped and not refused: refusing
//! an honest report would stall its site.

use std::time::Duration;

use gridspan_model::{ChunkSet, Extent, Tree};

use crate::validate_divisible;
use gridspan_protocol::message::{Directive, FromNode, JobReport, Report};

/// Bounds a count of nodes or chunks: as many as the largest job has chunks.
const MAX_COUNT: u64 = 1 << 27;
/// Bounds the groups of busy slots in a report.
const MAX_GROUPS: usize = 64;
/// Bounds one partial's size.
const MAX_BYTES: u64 = 1 << 44;
/// Bounds every duration.
const LONGEST: Duration = Duration::from_secs(100 * 86_400);

/// A message whose figures can be capped.
pub trait Bounded {
    fn bound(&mut self);
}

fn cap<'a, T: Ord + Copy + 'a>(most: T, figures: impl IntoIterator<Item = &'a mut T>) {
    figures.into_iter().for_each(|figure| *figure = most.min(*figure));
}

fn cap_chunks<'a>(sets: impl IntoIterator<Item = &'a mut ChunkSet>) {
    sets.into_iter().for_each(|set| set.remove(Tree::MAX_CHUNKS..u64::MAX));
}

impl Bounded for Report {
    fn bound(&mut self) {
        cap(MAX_COUNT, [&mut self.nodes, &mut self.cores]);
        self.jobs.values_mut().for_each(JobReport::bound);
    }
}

impl Bounded for JobReport {
    fn bound(&mut self) {
        cap(
            MAX_COUNT,
            [&mut self.slots, &mut self.dispatched, &mut self.charge, &mut self.idle_slots],
        );
        cap(MAX_COUNT, self.given_up.values_mut().map(|given_up| &mut given_up.nodes));
        cap(MAX_COUNT, [&mut self.failed_attempts.count]);
        if let Some(round) = &mut self.failed_attempts.first_round {
            cap(MAX_COUNT, [&mut round.nodes]);
            cap_chunks([&mut round.chunks]);
        }
        self.busy.truncate(MAX_GROUPS);
        cap(LONGEST, self.busy.iter_mut().map(|(_, time)| time));
        cap(MAX_BYTES, [&mut self.output_bytes, &mut self.overlap_bytes]);
        self.compression_ratio.take_if(|part| !(*part > 0.0 && *part <= 1.0));
        cap(LONGEST, [&mut self.stalled, &mut self.running_for]);
        cap(LONGEST, &mut self.since_computed);
        cap(LONGEST, self.times.iter_mut().map(|(_, took)| took));
        cap(
            LONGEST,
            self.stragglers.iter_mut().flat_map(|it| it.left.iter_mut().chain([&mut it.age])),
        );
        cap(
            LONGEST,
            self.pace
                .iter_mut()
                .chain(&mut self.early_pace)
                .flat_map(|pace| [&mut pace.mean, &mut pace.slow]),
        );
        cap(Tree::MAX_CHUNKS, self.stragglers.iter_mut().map(|it| &mut it.chunk));
        cap_chunks([
            &mut self.cached,
            &mut self.share,
            &mut self.started,
            &mut self.buffered,
            &mut self.computed,
            &mut self.preempted.once,
            &mut self.preempted.twice,
        ]);
    }
}

impl Bounded for Directive {
    /// A job that no scheduler would have admitted is left out.
    fn bound(&mut self) {
        for directive in &mut self.jobs {
            directive.spec.take_if(|spec| {
                spec.work.divisible().is_none_or(|it| validate_divisible(it).is_err())
            });
            cap(LONGEST, [&mut directive.saving_interval]);
            cap_chunks(
                directive.share.iter_mut().chain([&mut directive.saved, &mut directive.computed]),
            );
            cap_chunks([
                &mut directive.condemned,
                &mut directive.to_cache,
                &mut directive.delivered,
                &mut directive.backups,
                &mut directive.finale,
                &mut directive.deferred,
                &mut directive.left_out,
                &mut directive.comparisons.open,
                &mut directive.comparisons.on_another_host,
                &mut directive.preempted.once,
                &mut directive.preempted.twice,
            ]);
        }
    }
}

impl Bounded for FromNode {
    fn bound(&mut self) {
        let bound = |extent: &mut Extent| cap(MAX_BYTES, [&mut extent.bytes]);
        match self {
            Self::Inventory(inventories, _) => {
                inventories
                    .values_mut()
                    .flat_map(|inventory| inventory.partials.values_mut())
                    .for_each(bound);
            }
            Self::Computed { outcome: Ok(computed), .. } => {
                bound(&mut computed.extent);
                cap(LONGEST, [&mut computed.took]);
            }
            Self::Combined { outcome: Ok(extent), .. } => bound(extent),
            _ => {}
        }
    }
}
