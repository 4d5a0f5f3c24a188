//! Random nights whose work is uneven: long shots, fewer chunks than slots, nodes of different
//! sizes, costly stretches, large outputs, and the same survey again and again.

use gridspan_model::workload::{Hot, Workload};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    Error,
    random::{log_uniform, rounded},
    random_workload,
};

/// What sets an uneven night apart from the plain random night of the same number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unevenness {
    LongShots,
    FewerChunksThanSlots,
    MixedSlots,
    CostlyStretches,
    LargeOutputs,
    RepeatedRuns,
    /// Fewer shots than slots, of unequal cost, on slots of unequal speed; two runs.
    FewUnequalShots,
    /// The same with a few shots a slot, and perhaps a costly stretch.
    FewUnequalRounds,
}

impl Unevenness {
    /// From this seed on the shots are few and unequal. Tests name some of the earlier seeds.
    pub const FIRST_WITH_UNEQUAL_SHOTS: u64 = 100_000;

    /// The kinds take turns.
    pub fn of(seed: u64) -> Self {
        use Unevenness::*;
        if seed >= Self::FIRST_WITH_UNEQUAL_SHOTS {
            return [FewUnequalShots, FewUnequalRounds][seed as usize % 2];
        }
        let all = [
            LongShots,
            FewerChunksThanSlots,
            MixedSlots,
            CostlyStretches,
            LargeOutputs,
            RepeatedRuns,
        ];
        all[seed as usize % all.len()]
    }
}

/// At full size. One seed always gives the same one.
pub fn uneven_workload(seed: u64) -> Result<Workload, Error> {
    let random = &mut ChaCha8Rng::seed_from_u64(!seed);
    let mut workload = random_workload(seed)?;
    match Unevenness::of(seed) {
        Unevenness::LongShots => {
            lengthen_shots(&mut workload, random.random_range(1.2..4.0), random)
        }
        Unevenness::FewerChunksThanSlots => {
            lengthen_shots(&mut workload, random.random_range(0.3..1.0), random)
        }
        Unevenness::FewUnequalShots => {
            lengthen_shots(&mut workload, random.random_range(0.5..1.5), random);
            make_unequal(&mut workload, random);
        }
        Unevenness::FewUnequalRounds => {
            lengthen_shots(&mut workload, random.random_range(2.0..6.0), random);
            make_unequal(&mut workload, random);
            if random.random_bool(0.5) {
                let from = rounded(random.random_range(0.0..0.9));
                workload.compute.hot = vec![Hot { from, to: rounded(from + 0.1), factor: 2.0 }];
            }
        }
        Unevenness::MixedSlots => mix_slots(&mut workload, random),
        Unevenness::CostlyStretches => add_stretches(&mut workload, random),
        Unevenness::LargeOutputs => {
            workload.image.aperture = rounded(log_uniform(0.05..0.3, random));
            workload.survey.chunk_mb *= 2.0;
        }
        Unevenness::RepeatedRuns => {
            workload.runs = random.random_range(2..=3);
            workload.compute.node_seconds_per_gb /= random.random_range(1.0..3.0);
            workload.events.clear();
            if random.random_bool(0.5) {
                add_stretches(&mut workload, random);
            }
        }
    }
    Ok(workload)
}

/// All shots cost the same and nothing happens, since only then does the floor know whole chunks.
fn lengthen_shots(workload: &mut Workload, chunks_per_slot: f64, random: &mut impl Rng) {
    let slots: u64 = workload.topology.sites.iter().map(|site| site.total_slots()).sum();
    workload.survey.chunk_mb = workload.survey.gb * 1e3 / (chunks_per_slot * slots as f64);
    workload.compute.node_seconds_per_gb *= random.random_range(1.0..3.0);
    workload.image.aperture = rounded(log_uniform(0.02..0.5, random));
    (workload.compute.spread, workload.compute.hot, workload.events) = Default::default();
}

/// Shots differ up to fourfold in cost, and sites' slots up to sixfold in speed.
fn make_unequal(workload: &mut Workload, random: &mut impl Rng) {
    workload.runs = 2;
    workload.compute.spread = rounded(random.random_range(0.2..0.6));
    workload.compute.node_seconds_per_gb *= 3.0;
    for site in &mut workload.topology.sites {
        site.speed = rounded(log_uniform(0.5..3.0, random));
    }
}

/// Each site keeps about its power, on fewer nodes with more slots, which may be slower.
fn mix_slots(workload: &mut Workload, random: &mut impl Rng) {
    for site in &mut workload.topology.sites {
        site.slots = *[1, 2, 4, 8].choose(random).expect("not empty");
        let slowdown = *[1, 1, 2, 3].choose(random).expect("not empty");
        site.nodes = (site.nodes * slowdown).div_ceil(site.slots);
        site.speed /= f64::from(slowdown);
    }
}

/// One to three stretches, each in its own third of the survey. The mean cost stays.
fn add_stretches(workload: &mut Workload, random: &mut impl Rng) {
    let count = random.random_range(1..=3);
    let thirds: Vec<f64> = [0.0, 1.0, 2.0].choose_multiple(random, count).copied().collect();
    let stretch = |&third: &f64| {
        let width = rounded(random.random_range(0.01..0.06));
        let from = rounded(((third + random.random::<f64>()) / 3.0 - width).max(third / 3.0));
        Hot { from, to: rounded(from + width), factor: log_uniform(3.0..20.0, random).round() }
    };
    let hot: Vec<Hot> = thirds.iter().map(stretch).collect();
    let heat = 1.0 + hot.iter().map(|hot| (hot.to - hot.from) * (hot.factor - 1.0)).sum::<f64>();
    workload.compute.node_seconds_per_gb /= heat;
    workload.compute.hot = hot;
}
