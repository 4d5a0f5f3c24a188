//! Works out what the paths hold that kernels have used outside their jobs.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io,
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, MetadataExt},
    },
    path::Path,
    sync::Mutex,
    time::UNIX_EPOCH,
};

use gridspan_executor::sandbox::{
    BYTECODE_FOLDER, Found, Sight, Sighted, Stamp, View, is_owners_trouble,
};
use gridspan_model::Digest;
use gridspan_protocol::reads::{Depth, State, Use};

use super::{
    Context,
    relocated::{
        MOST_TEXT_BYTES, is_placeless, is_text, paths_in, start_at, text_at,
        without_own_interpreter, without_prefixes,
    },
    scope::{Scope, depth_below_prefix, is_table, may_hold_its_prefix},
};

/// A larger file is probably a survey, of which each kernel reads a little and which every node would
/// then read whole. Unless the command names it, it is known only by samples and by its stamp, which
/// is enough only if it may differ between sites.
const MOST_HASHED_BYTES: u64 = 16 << 30;
const SAMPLES: u64 = 1024;
const SAMPLE_BYTES: u64 = 64 << 10;

/// A file that is written twice within one tick of its disk's clock keeps its stamp.
const TICK_SECONDS: i64 = 2;

const MOST_REMEMBERED: usize = 50_000;

/// The digests of installed software, so that not every job reads it all again.
#[derive(Default)]
pub struct Digests {
    of_files: Mutex<HashMap<Found, Digest>>,
    /// Those of bytes that hold no prefix, as most of an interpreter's modules do not. A digest names
    /// its bytes, so none of these can become untrue.
    placeless: Mutex<HashSet<Digest>>,
}

const DEPTHS: [(Sight, Depth); 9] = [
    (Sight::Opened, Depth::Opened),
    (Sight::Looked, Depth::Looked),
    (Sight::Searched, Depth::Searched),
    (Sight::Followed, Depth::Followed),
    (Sight::Dated, Depth::Dated),
    (Sight::Quoted, Depth::Quoted),
    (Sight::Picked, Depth::Picked),
    (Sight::Mode, Depth::Mode),
    (Sight::Newer, Depth::Newer),
];

pub fn depth_of(sight: Sight) -> Depth {
    DEPTHS.iter().find(|pair| pair.0 == sight).expect("every sight has a depth").1
}

/// How a kernel here would come upon it. `None` for a name that leads to nothing. It blocks.
pub fn sighted_by(used: &Use, scope: &Scope) -> Option<Sighted> {
    let sight =
        DEPTHS.iter().find(|pair| pair.1 == used.depth).map_or(Sight::Opened, |pair| pair.0);
    match used.path().is_absolute() {
        true => Some(scope.sighted(used.path(), sight)),
        false => scope.locate(used.path()).map(|path| scope.sighted(&path, sight)),
    }
}

/// For [`Use::of_site_variables`]. Gridspan's own describe the node, and may change.
pub fn of_site_variables(context: &Context) -> State {
    let text = context.options.kernel_environment.as_ref().and_then(|file| fs::read(file).ok());
    let text = text.unwrap_or_default();
    let is_compared = |line: &&[u8]| line.contains(&b'=') && !line.starts_with(b"GRIDSPAN_");
    let lines = Vec::from_iter(text.split(|&byte| byte == b'\n').filter(is_compared));
    Digest(blake3::hash(&lines.join(&b'\n')).into()).into()
}

pub fn is_sampled(sighted: &Sighted, found: Found, scope: &Scope) -> bool {
    matches!(found, Found::File { bytes, .. } if bytes > MOST_HASHED_BYTES)
        && sighted.sight == Sight::Opened
        && !scope.named.iter().any(|named| scope.sighted(named, Sight::Opened).find() == found)
}

impl Digests {
    /// What a kernel would find now. It blocks.
    pub fn state_of(&self, used: &Use, scope: &Scope) -> io::Result<State> {
        let Some(sighted) = sighted_by(used, scope) else { return Ok(State::default()) };
        self.as_entered(used, &sighted, self.read(&sighted, sighted.find(), scope)?, scope)
    }

    /// For a path at which this has just been `found`. It blocks.
    pub fn read(&self, sighted: &Sighted, found: Found, scope: &Scope) -> io::Result<State> {
        let of = |text: &[u8]| State::from(Digest(blake3::hash(text).into()));
        let open = || scope.view.open(&sighted.path);
        let state = match (found, sighted.sight) {
            (Found::Nothing, _) => Ok(State::default()),
            (Found::Link(digest) | Found::Order(digest), _) => Ok(Digest(digest).into()),
            (Found::Folder(_), Sight::Looked) => Ok(of(b"a folder")),
            (Found::File { bytes, .. }, Sight::Looked)
                if scope.is_disabled_program(&sighted.path) =>
            {
                Ok(of(format!("{bytes} bytes that cannot be run").as_bytes()))
            }
            (Found::File { bytes, .. }, Sight::Looked) => Ok(of(&bytes.to_le_bytes())),
            (Found::Folder(_), _) => names_in(sighted, &scope.view).map(|names| of(&names)),
            (Found::File { bytes, stamp }, _) if is_sampled(sighted, found, scope) => {
                let digest = open().and_then(|file| samples(&file, bytes));
                digest.map(|digest| State { changed_at: changed_at(stamp), ..digest.into() })
            }
            (Found::File { .. }, _) => self.hash(sighted, found, scope).map(State::from),
        };
        let learnt = match (found, sighted.sight) {
            (Found::File { .. }, Sight::Looked) => 0o7777,
            (Found::File { .. }, _) => 0o111,
            _ => 0,
        };
        let about = (learnt != 0).then(|| sighted.path.metadata().ok()).flatten();
        let mode = about.map_or(0, |about| about.mode() & learnt);
        match state {
            Err(error) if is_owners_trouble(&error) => Err(error),
            Ok(state) => Ok(State { mode, ..state }),
            // A program that may only be run is known by what can be seen of it.
            Err(_) => Ok(match found {
                Found::File { bytes, stamp } => State {
                    mode,
                    changed_at: changed_at(stamp),
                    ..of(format!("{bytes} unreadable bytes").as_bytes())
                },
                _ => of(b"unreadable"),
            }),
        }
    }

    /// Data is always read, since a write through a mapping may leave its stamp as it was.
    fn hash(&self, sighted: &Sighted, found: Found, scope: &Scope) -> io::Result<Digest> {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
        let is_settled =
            matches!(found, Found::File { stamp, .. } if stamp.changed_at.0 < now - TICK_SECONDS);
        if let Some(&digest) = self.of_files.lock().unwrap().get(&found) {
            return Ok(digest);
        }
        let file = scope.view.open(&sighted.path)?;
        let digest = Digest(blake3::Hasher::new().update_reader(file)?.finalize().into());
        if is_settled && scope.is_code(&sighted.path) && sighted.find() == found {
            let mut known = self.of_files.lock().unwrap();
            if known.len() >= MOST_REMEMBERED {
                known.clear();
            }
            known.insert(found, digest);
        }
        Ok(digest)
    }

    /// The `state` of a path, as it goes into the register under one of its uses. It blocks.
    pub fn as_entered(
        &self,
        used: &Use,
        sighted: &Sighted,
        state: State,
        scope: &Scope,
    ) -> io::Result<State> {
        let is_under_prefix = used.path().is_relative() || may_hold_its_prefix(used.path());
        // A file's size may depend on the prefix that is written in it.
        if sighted.sight == Sight::Looked && is_under_prefix {
            let has_no_prefix = || match text_at(&sighted.path, &scope.view) {
                Err(error) if is_owners_trouble(&error) => Err(error),
                Ok(Some(text)) => Ok(paths_in(&text).all(|path| path.iter().count() < 3)),
                read => Ok(read.is_ok()),
            };
            let kind: &[u8] = match sighted.find() {
                Found::File { bytes: 0, .. } => b"an empty file",
                Found::File { .. } if is_table(used.path()) && has_no_prefix()? => {
                    return Ok(state);
                }
                Found::File { .. } if scope.is_disabled_program(&sighted.path) => {
                    b"a disabled program"
                }
                _ => b"something",
            };
            let contents = state.contents.map(|_| Digest(blake3::hash(kind).into()));
            return Ok(State { contents, ..state });
        }
        let is_program = used.path().parent() == Some(Path::new(""));
        let may_hold_prefix = is_program || may_hold_its_prefix(used.path());
        let contents = state.contents.filter(|_| sighted.sight == Sight::Opened && may_hold_prefix);
        let Some(contents) = contents else { return Ok(state) };
        if !is_program && self.placeless.lock().unwrap().contains(&contents)
            || matches!(sighted.find(), Found::File { bytes: MOST_TEXT_BYTES.., .. })
        {
            return Ok(state);
        }
        let text = match start_at(&sighted.path, &scope.view) {
            Err(error) if is_owners_trouble(&error) => return Err(error),
            Err(_) => return Ok(state),
            Ok(start) => start,
        };
        // The file may have changed since it was hashed.
        if (!is_text(&text) || is_placeless(&text)) && blake3::hash(&text) == contents.0 {
            let mut known = self.placeless.lock().unwrap();
            if known.len() >= MOST_REMEMBERED {
                known.clear();
            }
            known.insert(contents);
        }
        if !is_text(&text) {
            return Ok(state);
        }
        let places = [scope.view.resolve(&sighted.path)?, sighted.path.to_path_buf()];
        if is_program {
            let folders = places.iter().flat_map(|place| place.parent());
            let contents = without_own_interpreter(&text, folders).or(state.contents);
            return Ok(State { contents, ..state });
        }
        let below_prefix = depth_below_prefix(used.path());
        let mut own =
            Vec::from_iter(places.iter().flat_map(|place| place.ancestors().nth(below_prefix)));
        own.dedup();
        let exists = |path: &Path| scope.has(path);
        Ok(State { contents: Some(without_prefixes(&text, &own, exists)), ..state })
    }
}

fn names_in(folder: &Sighted, view: &View) -> io::Result<Vec<u8>> {
    let entries = fs::read_dir(view.resolve(&folder.path)?)?;
    let mut names = entries.map(|it| Ok(it?.file_name())).collect::<io::Result<Vec<_>>>()?;
    names.retain(|name| name != BYTECODE_FOLDER && !name.as_bytes().starts_with(b".gridspan"));
    names.sort();
    Ok(names.iter().flat_map(|name| name.as_bytes().iter().chain(b"/")).copied().collect())
}

fn changed_at(stamp: Stamp) -> u64 {
    let (seconds, nanoseconds) = stamp.changed_at;
    seconds.wrapping_mul(1_000_000_000).wrapping_add(nanoseconds) as u64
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
