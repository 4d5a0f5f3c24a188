//! What the targets share: a limit on allocations, scripts of steps, and a small consortium to
//! speak for.

mod yard;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::Arc,
    time::Duration,
};

use gridspan_model::{
    Link, Network, Peer, Rate, Role, Site,
    job::{Cell, Divisible, Input, JobSpec, Kernel, Operator, Output, Run, SiteFile, Survey, Work},
};
use serde::{Serialize, de::DeserializeOwned};
pub use yard::{Way, Yard};

/// Inputs have a few kilobytes, so an allocation this large was made on their word alone.
const MAX_ALLOCATION_BYTES: usize = 64 << 20;

pub const CHUNKS: u64 = 12;

#[global_allocator]
static ALLOCATOR: Bounded = Bounded;

struct Bounded;

// SAFETY: every call is passed on to the system's allocator as it is.
unsafe impl GlobalAlloc for Bounded {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > MAX_ALLOCATION_BYTES {
            return std::ptr::null_mut();
        }
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// The values that lie end to end in the input, as they would on the wire.
pub fn values<T: DeserializeOwned>(mut input: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let value;
        (value, input) = postcard::take_from_bytes(input).ok()?;
        Some(value)
    })
}

/// A mutator for a script of steps. Now and then it adds a well-formed step: one of the `examples`,
/// or one that is made up. Unlike a stored seed, those follow every change to the messages' types.
pub fn mutate_script<T: Serialize + DeserializeOwned>(
    (data, size, max_size, seed): (&mut [u8], usize, usize, u32),
    examples: impl FnOnce() -> Vec<T>,
) -> usize {
    let step = match seed % 8 {
        0 => gridspan_schema::random_value::<T>(seed.into()),
        1 => {
            let all = examples();
            let chosen = (seed as usize / 8).checked_rem(all.len());
            chosen.and_then(|it| all.into_iter().nth(it))
        }
        _ => None,
    };
    let Some(step) = step else { return libfuzzer_sys::fuzzer_mutate(data, size, max_size) };
    let steps = Vec::from_iter(values::<T>(&data[..size]).chain([step]));
    let script = Vec::from_iter(steps.iter().flat_map(postcard::to_stdvec).flatten());
    let size = script.len().min(max_size);
    data[..size].copy_from_slice(&script[..size]);
    size
}

/// `a`, `b` or `c`: names that the fuzzer soon finds.
pub fn site(number: u8) -> Site {
    ["a", "b", "c"][usize::from(number % 3)].parse().unwrap()
}

pub fn peer(number: u8, role: Role) -> Peer {
    Peer { site: site(number), role, name: "a".parse().unwrap() }
}

pub fn network() -> Arc<Network> {
    let pairs = (0..3).flat_map(|from| [(from, from + 1), (from, from + 2)]);
    let link = |(from, to)| Link {
        from: site(from),
        to: site(to),
        capacity: Rate::from_mbit(100.0),
        used: Rate::default(),
        round_trip: Duration::from_millis(10),
    };
    let members = (0..3).flat_map(|n| [peer(n, Role::Gateway), peer(n, Role::Replica)]);
    let (links, reachable) = (pairs.map(link).collect(), members.collect());
    Arc::new(Network { links, reachable, measured: true, ..Network::default() })
}

pub fn work() -> Arc<Divisible> {
    let file = SiteFile { site: site(0), path: "/in".into(), bytes: 1000 * CHUNKS, stamp: 0 };
    let runs = vec![Run { bytes: 1000, repeat: CHUNKS }];
    Arc::new(Divisible {
        costs: None,
        crops: Vec::new(),
        series: None,
        software_essence: Default::default(),
        chain: Default::default(),
        acceptance: Default::default(),
        needs: Default::default(),
        survey: Survey::of(&[Input { file, header_bytes: 0, runs }]),
        files: Vec::new(),
        skip_failed: 1,
        max_failures: None,
        shape: None,
        kernel: Kernel::installed("cat"),
        output: Output::Cells { operator: Operator::Sum, cell: Cell::U32, cells: 8, windows: true },
    })
}

pub fn spec(name: &str, work: Work) -> Arc<JobSpec> {
    let (name, owner) = (name.into(), peer(0, Role::User));
    Arc::new(JobSpec {
        name,
        owner,
        priority: 0,
        submitted_at: Duration::ZERO,
        parent: None,
        work,
        uploaded_from: Vec::new(),
        owner_revoked_before: <_>::default(),
        step_of: None,
        keep: None,
        is_lease: false,
        submission: Default::default(),
        globs: Default::default(),
        programs: Default::default(),
    })
}
