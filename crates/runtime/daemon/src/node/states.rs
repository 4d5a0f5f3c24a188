//! Works out what the paths hold that kernels have used outside their jobs.

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    os::unix::{ffi::OsStrExt, fs::FileExt},
    sync::Mutex,
    time::UNIX_EPOCH,
};

use gridspan_executor::sandbox::{BYTECODE_FOLDER, Found, Sight, Sighted, View, is_software};
use gridspan_model::Digest;
use gridspan_protocol::reads::{Depth, State, Use};

/// A kernel may read only a part of a larger file, which every node would then read whole.
pub const MOST_HASHED_BYTES: u64 = 1 << 30;
const SAMPLES: u64 = 1024;
const SAMPLE_BYTES: u64 = 64 << 10;

/// A file that is written twice within one tick of its disk's clock keeps its stamp.
const TICK_SECONDS: i64 = 2;

const MOST_REMEMBERED: usize = 50_000;

/// The digests of installed software, so that not every job reads it all again.
#[derive(Default)]
pub struct Digests(Mutex<HashMap<Found, Digest>>);

/// What is at a path now.
#[derive(Clone, Copy)]
pub struct Reading {
    /// `None` if it changed while it was being read.
    pub found: Option<Found>,
    pub state: State,
    /// If it is a file, and all its bytes were read.
    pub digest: Option<Digest>,
}

impl Digests {
    /// What a kernel with this view would find. It blocks.
    pub fn state_of(&self, used: &Use, view: &View) -> State {
        let sight = match used.depth {
            Depth::Looked => Sight::Looked,
            Depth::Opened | Depth::Whole => Sight::Opened,
            Depth::Followed => Sight::Followed,
            Depth::Dated => Sight::Dated,
        };
        let shown =
            used.path().parent().filter(|_| sight == Sight::Followed).unwrap_or(used.path());
        // The user chooses the path, and may learn nothing of the host's own /tmp.
        let real = view.resolve(shown).ok().filter(|it| !it.starts_with(view.temporary()));
        let Some(real) = real else { return State::default() };
        let is_writable = view.may_write(&real);
        self.read(&Sighted { path: used.path().into(), sight, is_writable }, used.depth, view).state
    }

    /// It blocks.
    pub fn read(&self, sighted: &Sighted, depth: Depth, view: &View) -> Reading {
        let found = sighted.find();
        let of = |text: &[u8]| State::from(Digest(blake3::hash(text).into()));
        let open = || view.open(&sighted.path);
        let mut digest = None;
        let state = match (found, depth) {
            (Found::Nothing, _) => Ok(State::default()),
            (Found::Link(digest) | Found::Order(digest), _) => Ok(Digest(digest).into()),
            (Found::File { stamp, .. }, Depth::Dated) => {
                let (seconds, nanoseconds) = stamp.changed_at;
                Ok(of([seconds, nanoseconds].map(i64::to_le_bytes).as_flattened()))
            }
            (Found::Folder(_), Depth::Looked) => Ok(of(b"a folder")),
            (Found::File { bytes, .. }, Depth::Looked) => Ok(of(&bytes.to_le_bytes())),
            (Found::Folder(_), _) => names_in(sighted, view).map(|names| of(&names)),
            (Found::File { bytes, stamp }, Depth::Opened) if bytes > MOST_HASHED_BYTES => {
                let (seconds, nanoseconds) = stamp.written_at;
                let written_at =
                    seconds.wrapping_mul(1_000_000_000).wrapping_add(nanoseconds) as u64;
                open()
                    .and_then(|it| samples(&it, bytes))
                    .map(|it| State { written_at, ..it.into() })
            }
            (Found::File { .. }, _) => open()
                .and_then(|file| self.hash(file, sighted, found))
                .map(|it| State::from(*digest.insert(it))),
        };
        let state = state.unwrap_or_else(|_| of(b"unreadable"));
        Reading { found: Some(found).filter(|it| *it == sighted.find()), state, digest }
    }

    /// Data is always read, since a write through a mapping may leave its stamp as it was.
    fn hash(&self, file: File, sighted: &Sighted, found: Found) -> io::Result<Digest> {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
        let is_settled =
            matches!(found, Found::File { stamp, .. } if stamp.changed_at.0 < now - TICK_SECONDS);
        let is_remembered = is_settled && is_software(&sighted.path);
        if let Some(&digest) = self.0.lock().unwrap().get(&found).filter(|_| is_remembered) {
            return Ok(digest);
        }
        let digest = Digest(blake3::Hasher::new().update_reader(file)?.finalize().into());
        if is_remembered && sighted.find() == found {
            let mut known = self.0.lock().unwrap();
            if known.len() >= MOST_REMEMBERED {
                known.clear();
            }
            known.insert(found, digest);
        }
        Ok(digest)
    }
}

fn names_in(folder: &Sighted, view: &View) -> io::Result<Vec<u8>> {
    let entries = fs::read_dir(view.resolve(&folder.path)?)?;
    let mut names = entries.map(|it| Ok(it?.file_name())).collect::<io::Result<Vec<_>>>()?;
    names.retain(|name| name != BYTECODE_FOLDER && !name.as_bytes().starts_with(b".gridspan"));
    names.sort();
    Ok(names.iter().flat_map(|name| name.as_bytes().iter().chain(b"/")).copied().collect())
}

fn samples(file: &File, bytes: u64) -> io::Result<Digest> {
    let (mut hasher, mut sample) = (blake3::Hasher::new(), vec![0; SAMPLE_BYTES as usize]);
    hasher.update(&bytes.to_le_bytes());
    for number in 0..=SAMPLES {
        file.read_exact_at(&mut sample, (bytes - SAMPLE_BYTES) / SAMPLES * number)?;
        hasher.update(&sample);
    }
    Ok(Digest(hasher.finalize().into()))
}
