//! The promises under random faults.

use gridspan_sim::{Campaign, Trace, Verdict};

#[test]
fn five_hundred_seeds_keep_the_promises_and_finish() {
    let campaign = Campaign::run(0..500, |failure| println!("{failure}"));
    assert!(campaign.failures.is_empty(), "{campaign}");
    assert!(campaign.saved_jobs > 500 && campaign.faults.len() > 40, "too tame:\n{campaign}");
}

#[test]
fn one_seed_gives_one_trace() {
    let hash = |seed| Verdict::of_seed(seed, Trace::Hash(Box::default())).hash;
    for seed in 0..10 {
        assert_eq!(hash(seed), hash(seed), "seed {seed}");
    }
    assert_ne!(hash(0), hash(1));
}
