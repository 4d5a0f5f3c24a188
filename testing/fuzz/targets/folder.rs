//! What ranks do in a shared folder and what a user's client lists, fed to a site's copy of it.
#![no_main]

use std::{ops::Range, path::Path};

use gridspan_folder::*;
use gridspan_fuzz::values;
use gridspan_model::{
    Digest, codec,
    folder::{Kind, Original, RawPath},
    job::Blob,
};

const ROOT: InodeId = InodeId(2);

#[derive(serde::Serialize, serde::Deserialize)]
enum Step {
    List(InodeId, Vec<(RawPath, Original)>),
    Operate(bool, Operation),
    Write(bool, InodeId, Range<u32>),
    Append(bool, InodeId, u16),
    Truncate(bool, InodeId, u64),
    Cut,
    Save,
    Lock(Lock),
}

/// Linux passes on no other name, and a site proxy drops any other from a listing.
fn is_name(name: &RawPath) -> bool {
    name.file_name() == Some(name.as_os_str())
}

fn new_name(operation: &Operation) -> &RawPath {
    let (Operation::Make { at, .. }
    | Operation::Link { at, .. }
    | Operation::Remove { at, .. }
    | Operation::Move { to: at, .. }) = operation;
    &at.name
}

fn save(mut tree: Tree) {
    let (spans, mut packed) = ([tree.written(), tree.inherited()].concat(), Packed::default());
    // A site gives up on a file that it cannot read, long before a pack is this large.
    let spans = Vec::from_iter(spans.into_iter().filter(|(_, range)| range.end < 1 << 48));
    let bytes = spans.iter().map(|(_, range)| range.end - range.start).sum();
    packed.add(Blob { digest: Digest([0; 32]), bytes }, &spans);
    tree.relocate(&packed);
    let tree: Tree = codec::decode(&codec::encode(&tree)).expect("a checkpoint can be read");
    assert!(tree.change_set().0.changes.iter().all(|change| change.path.is_relative()));
}

fn examples() -> Vec<Step> {
    let at = |folder, name: &str| Place { folder: InodeId(folder), name: RawPath::new(name) };
    let make = |at, kind| Operation::Make { at, kind, mode: 0, is_exclusive: false };
    let original =
        |kind| Original { kind, mode: 0, bytes: 9, modified: 0, stamp: 0, is_linked: false };
    let entries = [("a", Kind::File), ("b", Kind::Directory)];
    let entries = Vec::from(entries.map(|(name, kind)| (RawPath::new(name), original(kind))));
    let operations = [
        make(at(2, "c"), Kind::File),
        make(at(2, "d"), Kind::Directory),
        Operation::Link { inode: InodeId(3), at: at(2, "c") },
        Operation::Remove { at: at(2, "a"), is_folder: false },
        Operation::Move { from: at(2, "b"), to: at(5, "a"), may_replace: true },
        Operation::Move { from: at(2, "d"), to: at(4, "a"), may_replace: true },
    ];
    let mut steps = Vec::from(operations.map(|it| Step::Operate(false, it)));
    steps.extend([Step::List(ROOT, entries), Step::List(InodeId(4), Vec::new())]);
    steps.push(Step::Write(true, InodeId(3), 2..20));
    steps
}

libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    gridspan_fuzz::mutate_script((data, size, max_size, seed), examples)
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut mirror = Mirror::new(Tree::new(Path::new("/work"), &[], Vec::new()), 0);
    let (mut locks, mut saved) = (Locks::default(), 0);
    for (step, number) in values(input).take(64).zip(0..) {
        let piece = |rank: bool| PieceId { rank: rank.into(), number };
        let is_file = |inode| mirror.head().inode(inode).is_none_or(|it| it.kind == Kind::File);
        let (rank, changes) = match step {
            Step::List(folder, mut entries) => {
                entries.retain(|(name, _)| is_name(name));
                (false, mirror.head().listing(folder, &entries))
            }
            Step::Operate(rank, operation) if is_name(new_name(&operation)) => {
                (rank, mirror.head().decide(operation).into_iter().flat_map(|it| it.1).collect())
            }
            Step::Write(rank, inode, Range { start, end }) if is_file(inode) => {
                let source = Source::new(Store::Piece(piece(rank)), start.into(), 0);
                let stretches = vec![(start.into()..end.into(), Some(source))];
                (rank, vec![Change::Write { inode, stretches }])
            }
            Step::Append(rank, inode, bytes) if is_file(inode) => {
                (rank, vec![Change::Append { inode, piece: piece(rank), bytes: bytes.into() }])
            }
            Step::Truncate(rank, inode, bytes) if is_file(inode) => {
                (rank, vec![Change::Set { inode, bytes: Some(bytes), mode: None, modified: None }])
            }
            Step::Cut => (false, vec![Change::Cut { grown: [].into() }]),
            Step::Save => {
                let Some(tree) = mirror.checkpoint(saved + 1) else { continue };
                save(tree);
                saved += 1;
                mirror.release(saved);
                continue;
            }
            Step::Lock(lock) if !lock.range.is_empty() => {
                locks.set(&lock);
                continue;
            }
            _ => continue,
        };
        for change in changes {
            mirror.apply(Logged { rank: rank.into(), time: 0, change });
        }
    }
    save(mirror.head().clone());
});
