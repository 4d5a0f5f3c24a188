//! Jobs that are drawn from seeds. `SEEDS=100..200` runs others than the usual ones.

mod deaths;
mod installations;

use std::{env, fmt::Debug, ops::Range};

use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

/// Tries every seed's case, and then fails with all that have gone wrong.
fn try_all<Case: Debug>(
    usual: Range<u64>,
    draw: impl Fn(&mut StdRng) -> Case,
    try_one: impl Fn(&str, &Case) -> Result<(), String>,
) {
    let seeds = env::var("SEEDS").map_or(usual, |range| {
        let (start, end) = range.split_once("..").expect("SEEDS is a range");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let failures = Vec::from_iter(seeds.filter_map(|seed| {
        let case = draw(&mut StdRng::seed_from_u64(seed));
        let replay = format!("SEEDS={seed}..{}: {case:?}", seed + 1);
        println!("{replay}");
        try_one(&format!("case{seed}"), &case).err().map(|why| format!("{replay}\n{why}"))
    }));
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

fn one_of<T: Copy>(random: &mut StdRng, choices: &[T]) -> T {
    *choices.choose(random).unwrap()
}
