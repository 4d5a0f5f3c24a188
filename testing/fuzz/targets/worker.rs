//! What gateways say, fed to a node's worker whose every effect succeeds.
#![no_main]

use std::time::Duration;

use gridspan_fuzz::{CHUNKS, peer, values, work};
use gridspan_model::{Epoch, Extent, JobId, Resources, Role};
use gridspan_protocol::message::{Computed, ToNode};
use gridspan_site::worker::{Effect, Event, Worker};

#[derive(serde::Serialize, serde::Deserialize)]
enum Step {
    Told(bool, ToNode),
    SessionEnded(bool),
    /// The effects so far come to their ends.
    Wait,
}

fn end_of(effect: Effect) -> Option<Event> {
    let extent = Extent::default();
    Some(match effect {
        Effect::Prepare { job, .. } => Event::Prepared { job, outcome: Ok(()) },
        Effect::Load { job, chunk, .. } => Event::Loaded { job, chunk, outcome: Ok(()) },
        Effect::Run { job, chunk, .. } => {
            let (stderr, digest) = Default::default();
            let computed = Computed { extent, took: Duration::ZERO, stderr, digest };
            Event::Ran { job, chunk, outcome: Ok(computed) }
        }
        Effect::Combine { job, target, .. } => Event::Combined { job, target, outcome: Ok(extent) },
        _ => return None,
    })
}

fn opening() -> Vec<Step> {
    let owner = peer(0, Role::User).user();
    let describe = ToNode::Describe { job: JobId(1), work: work(), chunks: CHUNKS, owner };
    [ToNode::Lead(Epoch(1)), describe].map(|told| Step::Told(false, told)).into()
}

libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    gridspan_fuzz::mutate_script::<Step>((data, size, max_size, seed), opening)
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut worker = Worker::new(&Resources::with_cores(2));
    let gateway = |second: bool| peer(second.into(), Role::Gateway);
    for step in opening().into_iter().chain(values(input)) {
        match step {
            Step::Told(from, told) => worker.handle(Event::Told(gateway(from), told)),
            Step::SessionEnded(with) => worker.handle(Event::SessionEnded(gateway(with))),
            Step::Wait => {
                let ends: Vec<_> =
                    std::iter::from_fn(|| worker.poll()).filter_map(end_of).collect();
                ends.into_iter().chain([Event::Tick]).for_each(|event| worker.handle(event));
            }
        }
    }
});
