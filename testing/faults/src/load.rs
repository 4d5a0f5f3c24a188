//! What a busy user does: submits job after job, retries, gives up, dies, cancels and fetches.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use anyhow::Result;
use gridspan_checkers::{Answer, State};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{User, job::TestJob, pause};

/// Enough that any regrouping changes some cell's bits.
const FRAGILE_CELLS: usize = 256;
/// A user starts another job if one takes longer, so that a side with no majority is asked anew.
const WAIT_S: f64 = 4.0;
/// It then cancels that job, if so many earlier ones may be running and the oldest surely is. The
/// nodes are full long before that, and a slow machine would otherwise fall ever further behind.
const MOST_OPEN_JOBS: usize = 3;

/// How large the jobs of a busy user are.
#[derive(Clone, Copy, clap::Args)]
pub struct Size {
    /// The most chunks of a job
    #[arg(long, default_value_t = Size::SMALL.chunks)]
    pub chunks: usize,
    /// The longest that a kernel sleeps
    #[arg(long, default_value_t = Size::SMALL.chunk_s)]
    pub chunk_s: f64,
}

impl Size {
    pub const SMALL: Self = Self { chunks: 40, chunk_s: 0.2 };
}

/// The jobs' ids begin with `name`.
pub fn work(user: &User, name: &str, size: Size, seed: u64, stop: &AtomicBool) -> Result<()> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut accepted = VecDeque::<String>::new();
    for number in (0..).take_while(|_| !stop.load(Relaxed)) {
        let chunks = random.random_range(size.chunks.div_ceil(4)..=size.chunks);
        let fragile = random.random_bool(0.5).then_some(FRAGILE_CELLS);
        let chunk_s = size.chunk_s * random.random_range(0.25..1.0);
        let spec = TestJob::new(&format!("{name}-{number}"), chunks, fragile, chunk_s);
        user.prepare(&spec)?;
        if submit(user, &spec, &mut random, stop)? {
            follow(user, &spec, &mut random)?;
            accepted.push_back(spec.id);
        }
        if accepted.len() > MOST_OPEN_JOBS {
            if let Answer::Job { state: Some(State::Running), .. } = user.status(&accepted[0])? {
                user.cancel(&accepted[MOST_OPEN_JOBS])?;
                accepted.pop_back();
            } else {
                accepted.pop_front();
            }
        }
    }
    Ok(())
}

/// A job that is given up after refusals alone must never appear.
fn submit(user: &User, spec: &TestJob, random: &mut impl Rng, stop: &AtomicBool) -> Result<bool> {
    loop {
        match user.submit(spec)? {
            Answer::Job { .. } => return Ok(true),
            _ if stop.load(Relaxed) => return Ok(false),
            Answer::Refused if random.random_bool(0.5) => return Ok(false),
            _ => pause(0.1),
        }
    }
}

fn follow(user: &User, spec: &TestJob, random: &mut impl Rng) -> Result<()> {
    match random.random_range(0..10) {
        0 => {
            pause(random.random_range(0.0..1.0));
            user.cancel(&spec.id)?
        }
        1 | 2 => user.submit(spec)?,
        _ => user.status(&spec.id)?,
    };
    if let Answer::Job { state: Some(State::Done(_)), .. } = user.wait(&spec.id, WAIT_S)? {
        user.fetch(&spec.id)?;
    }
    Ok(())
}
