//! The changes that ranks made, put into the user's folder. Nothing outside it may change, nor a key.
#![no_main]

use std::fs;

use gridspan_client::fuzzing::{Target, commit};
use gridspan_fuzz::{Way, Yard, values};
use gridspan_model::folder::{Change, ChangeSet, Content, Entry, Origin, RawPath};
use gridspan_storage::base::{Secrets, original};

#[derive(serde::Serialize, serde::Deserialize)]
struct Step {
    path: Way,
    /// The job saw what is there now.
    is_known: bool,
    now: Option<(What, u32, i64)>,
    #[serde(default)]
    origin: Option<Way>,
}

#[derive(serde::Serialize, serde::Deserialize)]
enum What {
    Unchanged,
    Directory,
    File,
    Link(Way),
    HardLink(Way),
}

libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    gridspan_fuzz::mutate_script::<Step>((data, size, max_size, seed), Vec::new)
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let yard = Yard::default();
    let path = |way| RawPath::new(yard.path(way));
    let change = |step: Step| {
        let entry = |(what, mode, modified)| {
            let content = match what {
                What::Unchanged => Content::Unchanged,
                What::Directory => Content::Directory,
                What::File => Content::File { bytes: 5, extents: Vec::new() },
                What::Link(to) => Content::Link(path(to)),
                What::HardLink(first) => Content::HardLink(path(first)),
            };
            Entry { mode, modified, content }
        };
        let there = original(&yard.inside.join(&*path(step.path))).ok().flatten();
        let origin = step.origin.map(path).and_then(|path| {
            let original = original(&yard.inside.join(&*path)).ok()??;
            Some(Origin { path, original, is_intact: true })
        });
        let was = there.filter(|_| step.is_known);
        Change { origin, ..Change::new(path(step.path), was, step.now.map(entry)) }
    };
    let changes =
        ChangeSet { changes: values(input).take(6).map(change).collect(), ..ChangeSet::default() };
    // The second is a fetch into the folder that the first has left.
    for is_own in [true, false] {
        let target = Target::new(&yard.inside, "job", Secrets::default());
        target.make_shelf().unwrap();
        for (number, change) in changes.changes.iter().enumerate() {
            if let Some(Entry { content: Content::File { .. }, .. }) = change.now {
                fs::write(target.draft(number), "draft").unwrap();
            }
        }
        let _ = commit(&target, (Some(&changes), Box::new(|_| Ok(()))), "job", is_own, None);
        yard.assert_untouched();
    }
});
