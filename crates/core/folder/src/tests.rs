//! Random histories, against a model that keeps each file's bytes by its path.

mod cuts;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use gridspan_model::{
    Digest, codec,
    folder::{Content, Kind, Original, RawPath},
    job::Blob,
    mpi::Rank,
};
use proptest::prelude::*;

use crate::*;

const RANKS: Rank = 3;
const ROOT: InodeId = InodeId(2);
const GIVEN: &[u8] = b"as submitted";

/// A folder has no bytes.
type Files = BTreeMap<String, Option<Vec<u8>>>;

#[derive(Clone, Debug)]
enum Act {
    MakeFolder(String),
    /// Makes the file if need be. With no offset it appends.
    Write(String, Option<u64>, Vec<u8>),
    Truncate(String, u64),
    Remove(String),
    Move(String, String),
    Cut,
}

/// A sequencer and its mirror, with nodes that drop every byte as soon as they are told to.
struct Job {
    mirror: Mirror,
    arming: Option<Arming>,
    stores: BTreeMap<Store, Vec<Option<u8>>>,
}

/// Rank `n` has the folder `n`, with a file `a` in it.
fn submitted() -> Files {
    let both = |rank| [(format!("{rank}"), None), (format!("{rank}/a"), Some(GIVEN.to_vec()))];
    (0..RANKS).flat_map(both).collect()
}

fn within<'a>(files: &'a Files, folder: &'a str) -> impl Iterator<Item = &'a String> {
    files.keys().filter(move |it| it.strip_prefix(folder).is_some_and(|it| it.starts_with('/')))
}

/// False if one machine would refuse it.
fn model(files: &mut Files, act: &Act) -> bool {
    let has_parent =
        |path: &str| path.rsplit_once('/').is_none_or(|it| files.get(it.0) == Some(&None));
    match act.clone() {
        Act::MakeFolder(path) if has_parent(&path) && !files.contains_key(&path) => {
            _ = files.insert(path, None)
        }
        Act::Write(path, offset, bytes) if has_parent(&path) => {
            let Some(file) = files.entry(path).or_insert(Some(Vec::new())) else { return false };
            let start = offset.map_or(file.len(), |it| it as usize);
            file.resize(file.len().max(start + bytes.len()), 0);
            file[start..][..bytes.len()].copy_from_slice(&bytes);
        }
        Act::Truncate(path, bytes) => {
            let Some(Some(file)) = files.get_mut(&path) else { return false };
            file.resize(bytes as usize, 0);
        }
        Act::Remove(path) if within(files, &path).next().is_none() => {
            return files.remove(&path).is_some();
        }
        Act::Move(from, to) if from == to => return files.contains_key(&from),
        Act::Move(from, to) if has_parent(&to) && within(files, &to).next().is_none() => {
            let Some(moved) = files.get(&from) else { return false };
            if files.get(&to).is_some_and(|it| it.is_some() != moved.is_some())
                || to.starts_with(&format!("{from}/"))
            {
                return false;
            }
            for old in Vec::from_iter(within(files, &from).chain([&from]).cloned()) {
                let content = files.remove(&old).unwrap();
                files.insert(old.replacen(&from, &to, 1), content);
            }
        }
        Act::Cut => {}
        _ => return false,
    }
    true
}

impl Job {
    fn new() -> Self {
        let mirror = Mirror::new(Tree::new(Path::new("/work"), &[], Vec::new()), 0);
        let mut job = Self { mirror, arming: None, stores: BTreeMap::new() };
        job.list(ROOT);
        job
    }

    fn list(&mut self, id: InodeId) {
        let entry = |name: String, kind, bytes| {
            (
                RawPath::new(name),
                Original { kind, mode: 0o700, bytes, modified: 0, stamp: 0, is_linked: false },
            )
        };
        let entries = match id {
            ROOT => (0..RANKS).map(|rank| entry(rank.to_string(), Kind::Directory, 0)).collect(),
            _ => vec![entry("a".into(), Kind::File, GIVEN.len() as u64)],
        };
        self.mirror.head().listing(id, &entries).into_iter().for_each(|it| self.log(0, it));
    }

    fn log(&mut self, rank: Rank, change: Change) {
        let logged = Logged { rank, time: 1, change };
        self.arming.iter_mut().for_each(|arming| arming.observe(self.mirror.head(), &logged));
        let freed = self.mirror.apply(logged);
        self.free(freed);
    }

    fn free(&mut self, freed: Vec<Freed>) {
        for Freed { piece, range, .. } in freed {
            let bytes = self.stores.get_mut(&Store::Piece(piece)).unwrap();
            range.for_each(|at| assert!(bytes[at as usize].take().is_some(), "freed twice"));
        }
    }

    fn ask<T>(&mut self, question: impl Fn(&Tree) -> Result<T, Refusal>) -> Option<T> {
        loop {
            match question(self.mirror.head()) {
                Err(Refusal::Unlisted(id)) => self.list(id),
                answer => return answer.ok(),
            }
        }
    }

    fn place(&mut self, path: &str) -> Option<Place> {
        let (folder, name) = match path.rsplit_once('/') {
            Some((folder, name)) => (self.find(folder)?.0, name),
            None => (ROOT, path),
        };
        Some(Place { folder, name: RawPath::new(name) })
    }

    /// With whether it is a folder.
    fn find(&mut self, path: &str) -> Option<(InodeId, bool)> {
        let at = self.place(path)?;
        let id = self.ask(|tree| tree.look_up(&at))?;
        Some((id, self.mirror.head().inode(id)?.kind == Kind::Directory))
    }

    fn operate(&mut self, rank: Rank, operation: Operation) -> Option<InodeId> {
        let (id, change) = self.ask(|tree| tree.decide(operation.clone()))?;
        change.into_iter().for_each(|it| self.log(rank, it));
        Some(id)
    }

    fn perform(&mut self, rank: Rank, act: &Act) -> Option<()> {
        let make = |at, kind: Kind| Operation::Make {
            at,
            is_exclusive: kind != Kind::File,
            kind,
            mode: 0o700,
        };
        let operation = match act {
            Act::MakeFolder(path) => make(self.place(path)?, Kind::Directory),
            Act::Remove(path) => {
                Operation::Remove { is_folder: self.find(path)?.1, at: self.place(path)? }
            }
            Act::Move(from, to) => {
                Operation::Move { from: self.place(from)?, to: self.place(to)?, may_replace: true }
            }
            Act::Write(path, offset, bytes) => {
                let at = self.place(path)?;
                let inode = self.operate(rank, make(at, Kind::File))?;
                let piece = PieceId { rank, number: self.stores.len() as u64 };
                self.stores.insert(Store::Piece(piece), bytes.iter().copied().map(Some).collect());
                let bytes = bytes.len() as u64;
                let write = offset.map(|at| {
                    let stretch = (at..at + bytes, Some(Source::new(Store::Piece(piece), at, 0)));
                    Change::Write { inode, stretches: vec![stretch] }
                });
                self.log(rank, write.unwrap_or(Change::Append { inode, piece, bytes }));
                return Some(());
            }
            Act::Truncate(path, bytes) => {
                let (inode, _) = self.find(path).filter(|it| !it.1)?;
                self.log(
                    rank,
                    Change::Set { inode, bytes: Some(*bytes), mode: None, modified: None },
                );
                return Some(());
            }
            Act::Cut => {
                self.log(rank, Change::Cut { grown: [].into() });
                return Some(());
            }
        };
        self.operate(rank, operation).map(drop)
    }

    fn bytes(&self, (store, range): Span) -> Vec<u8> {
        let byte = |at: usize| match store {
            Store::Original(_) => GIVEN[at],
            _ => self.stores[&store][at].expect("it was freed too soon"),
        };
        range.map(|at| byte(at as usize)).collect()
    }

    fn files(&self, tree: &Tree) -> Files {
        let (mut files, mut folders) = (Files::new(), vec![(String::new(), ROOT)]);
        while let Some((prefix, id)) = folders.pop() {
            let Ok(entries) = tree.entries(id) else {
                files.insert(format!("{prefix}a"), Some(GIVEN.to_vec()));
                continue;
            };
            for (name, &id) in entries {
                let (path, inode) =
                    (format!("{prefix}{}", name.display()), tree.inode(id).unwrap());
                let bytes =
                    inode.stretches(0..inode.bytes).flat_map(|(range, source)| match source {
                        Some(it) => self.bytes((it.store, it.locate(&range))),
                        None => range.map(|_| 0).collect(),
                    });
                folders.extend((inode.kind != Kind::File).then(|| (format!("{path}/"), id)));
                files.insert(path, (inode.kind == Kind::File).then(|| bytes.collect()));
            }
        }
        files
    }

    fn pack(&mut self, tree: &mut Tree, spans: Vec<Span>) {
        let bytes = Vec::from_iter(spans.iter().flat_map(|it| self.bytes(it.clone())).map(Some));
        let pack =
            Blob { digest: Digest([self.stores.len() as u8; 32]), bytes: bytes.len() as u64 };
        let mut packed = Packed::default();
        packed.add(pack, &spans);
        self.stores.insert(Store::Pack(pack), bytes);
        tree.relocate(&packed.of(&spans));
    }

    /// Saves it, and returns what a restart would find. `None` if it is not taken yet.
    fn save_checkpoint(&mut self, number: u64) -> Option<Files> {
        let mut tree = self.mirror.checkpoint(number)?;
        let spans = tree.written();
        self.pack(&mut tree, spans);
        let freed = self.mirror.release(number);
        self.free(freed);
        let restored: Tree = codec::decode(&codec::encode(&tree)).unwrap();
        assert_eq!(restored.written(), []);
        Some(self.files(&restored))
    }

    /// The user's folder once the result has been delivered.
    fn deliver(&mut self) -> Files {
        self.mirror.head().moved_unlisted().into_iter().for_each(|id| self.list(id));
        let (mut tree, mut files) = (self.mirror.head().clone(), submitted());
        let spans = [tree.written(), tree.inherited()].concat();
        self.pack(&mut tree, spans);
        let (set, left_out) = tree.change_set();
        assert_eq!(left_out, []);
        for change in set.changes {
            let path = change.path.display().to_string();
            assert_eq!(change.was.is_some(), submitted().contains_key(&path));
            match change.now.map(|it| it.content) {
                None => _ = files.remove(&path),
                Some(Content::Directory) => _ = files.insert(path, None),
                Some(Content::File { bytes, extents }) => {
                    let mut file = vec![0; bytes as usize];
                    for it in extents {
                        let bytes = self.bytes((
                            Store::Pack(it.pack),
                            it.pack_offset..it.pack_offset + it.bytes,
                        ));
                        file[it.offset as usize..][..bytes.len()].copy_from_slice(&bytes);
                    }
                    files.insert(path, Some(file));
                }
                other => panic!("{other:?}"),
            }
        }
        files
    }
}

/// Each step says whether a checkpoint is then saved.
fn history() -> impl Strategy<Value = Vec<(Rank, Act, bool)>> {
    let step = (0..RANKS).prop_flat_map(move |rank| {
        let path = || proptest::string::string_regex("[01](/[ab]){0,2}").unwrap();
        let bytes = proptest::collection::vec(1..=255u8, 1..8);
        let act = prop_oneof![
            1 => path().prop_map(Act::MakeFolder),
            3 => (path(), proptest::option::of(0..16u64), bytes).prop_map(|it| Act::Write(it.0, it.1, it.2)),
            1 => (path(), 0..16u64).prop_map(|it| Act::Truncate(it.0, it.1)),
            1 => path().prop_map(Act::Remove),
            2 => (path(), path()).prop_map(|it| Act::Move(it.0, it.1)),
            2 => Just(Act::Cut),
        ];
        (Just(rank), act, any::<bool>())
    });
    proptest::collection::vec(step, 0..60)
}

proptest! {
    /// Checkpoints are saved meanwhile. None may need a byte that has been freed.
    #[test]
    fn the_folder_and_its_result_are_those_of_one_machine(history in history()) {
        let (mut job, mut files, mut saved) = (Job::new(), submitted(), 0);
        let mut instants = std::collections::VecDeque::new();
        for (rank, act, saves) in history {
            prop_assert_eq!(job.perform(rank, &act).is_some(), model(&mut files, &act), "{:?}", act);
            instants.extend(matches!(act, Act::Cut).then(|| files.clone()));
            if saves && job.mirror.checkpoint(saved + 1).is_some() {
                saved += 1;
                prop_assert_eq!(job.save_checkpoint(saved), instants.pop_front());
            }
            prop_assert_eq!(&job.files(job.mirror.head()), &files);
        }
        prop_assert_eq!(job.deliver(), files);
        // Nothing is kept that no file has.
        let freed = job.mirror.release(u64::MAX);
        job.free(freed);
        let pieces = job.stores.iter().filter(|it| matches!(it.0, Store::Piece(_)));
        let used: u64 = job.mirror.head().written().iter().map(|it| it.1.end - it.1.start).sum();
        prop_assert_eq!(pieces.flat_map(|it| it.1).flatten().count() as u64, used);
    }
}

#[test]
fn a_folder_that_has_moved_and_cannot_be_listed_is_not_saved_as_an_empty_one() {
    let mut job = Job::new();
    job.perform(0, &Act::Move("0".into(), "moved".into())).unwrap();
    let (set, left_out) = job.mirror.head().change_set();
    assert_eq!(left_out, [RawPath::new("moved")]);
    // A delivery keeps and names what it was not told to expect.
    let [change] = &set.changes[..] else { panic!("{set:?}") };
    assert_eq!((&change.path, &change.was, &change.now), (&RawPath::new("0"), &None, &None));
}

#[test]
fn a_file_that_cannot_be_saved_does_not_cost_the_removal_of_another() {
    let mut job = Job::new();
    job.perform(0, &Act::Remove("0/a".into())).unwrap();
    job.perform(0, &Act::Move("1/a".into(), "1/b".into())).unwrap();
    let (set, _) = job.mirror.head().change_set();
    let removal = set.changes.iter().find(|it| it.path == RawPath::new("0/a"));
    assert!(removal.is_some_and(|it| it.was.is_some() && it.now.is_none()), "{set:?}");
}

#[test]
fn the_only_copy_of_a_file_whose_new_name_cannot_be_saved_is_not_given_up_for_replacing() {
    let mut job = Job::new();
    job.perform(0, &Act::Move("0/a".into(), "0/a.old".into())).unwrap();
    job.perform(0, &Act::Write("0/a".into(), None, "new".into())).unwrap();
    let mut tree = job.mirror.head().clone();
    let spans = tree.written();
    job.pack(&mut tree, spans);
    let (set, left_out) = tree.change_set();
    assert_eq!(left_out, [RawPath::new("0/a.old")]);
    let [change] = &set.changes[..] else { panic!("{set:?}") };
    assert_eq!((&change.path, &change.was), (&RawPath::new("0/a"), &None));
}

#[test]
fn locks_exclude_by_range_and_family_and_a_failed_conversion_of_an_flock_lets_go() {
    let lock = |node, is_flock, range, kind| Lock {
        inode: ROOT,
        owner: LockOwner { node, id: 7, is_flock },
        range,
        kind,
    };
    let (mut locks, shared, exclusive) =
        (Locks::default(), Some(LockKind::Shared), Some(LockKind::Exclusive));
    let steps = [
        (lock(0, false, 0..10, exclusive), true),
        (lock(1, false, 9..20, shared), false),
        (lock(1, false, 10..20, exclusive), true),
        (lock(0, false, 5..10, None), true),
        (lock(1, false, 5..20, shared), true),
        (lock(0, false, 0..6, exclusive), false),
        (lock(2, false, 0..1, shared), false),
        (lock(0, true, 0..u64::MAX, shared), true),
        (lock(1, true, 0..u64::MAX, shared), true),
        (lock(0, true, 0..u64::MAX, exclusive), false),
        (lock(1, true, 0..u64::MAX, exclusive), true),
    ];
    steps
        .iter()
        .for_each(|(lock, is_granted)| assert_eq!(locks.set(lock), *is_granted, "{lock:?}"));
}

#[test]
fn checkpoints_of_a_growing_log_and_a_rewritten_state_hold_on_to_few_packs() {
    let span = |number, bytes| (Store::Piece(PieceId { rank: 0, number }), 0..bytes);
    for state_bytes in [1, 5000] {
        let (mut packed, mut log) = (Packed::default(), Vec::new());
        for number in 0..100 {
            log.push(span(2 * number, 10));
            let live = [&log[..], &[span(2 * number + 1, state_bytes)]].concat();
            packed = packed.of(&live);
            packed.compact(2000);
            let lacking = Vec::from_iter(live.iter().flat_map(|it| packed.lacking(it)));
            let bytes = lacking.iter().map(|it| it.1.end - it.1.start).sum();
            packed.add(Blob { digest: Digest([number as u8; 32]), bytes }, &lacking);
        }
        let stored: u64 = packed.packs().iter().map(|it| it.bytes).sum();
        assert!(packed.packs().len() < 20 && stored < 2 * (1000 + state_bytes), "{stored}");
    }
}

#[test]
fn no_path_grows_longer_than_could_be_delivered_by_making_or_by_moving_folders() {
    let mut job = Job::new();
    let nested = |top: char, depth| vec![top.to_string().repeat(255); depth].join("/");
    let mut is_done = |act| job.perform(0, &act).is_some();
    assert!((1..=16).all(|depth| is_done(Act::MakeFolder(nested('a', depth)))));
    assert!(!is_done(Act::MakeFolder(nested('a', 17))));
    assert!(!is_done(Act::Write(nested('a', 16) + "/file", None, vec![1])));
    assert!((1..=8).all(|depth| is_done(Act::MakeFolder(nested('b', depth)))));
    let below = |depth| Act::Move(nested('b', 1), nested('a', depth) + "/" + &nested('b', 1));
    assert!(!is_done(below(9)) && is_done(below(8)));
    assert!((1..=100).all(|depth| is_done(Act::MakeFolder(vec!["c"; depth].join("/")))));
}
