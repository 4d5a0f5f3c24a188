//! Hashes of all the files of some software, by which it is recognised later.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read},
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    thread,
    time::SystemTime,
};

use gridspan_model::Digest;

use crate::{
    digests::Digests,
    kept, relocation,
    tree::{Entry, Tree},
};

const MOST_THREADS: usize = 8;

/// Python writes here whenever it first imports a module. Other tools keep compiled code here.
const BYTECODE_FOLDER: &str = "__pycache__";

/// One state of one folder.
#[derive(PartialEq)]
pub struct Fingerprint {
    /// A name for all that the archive depends on.
    pub exact: String,
    /// Leaves out what changes nothing that the software computes: Python's bytecode, the files'
    /// dates, and where the folder lies.
    pub essence: Digest,
    /// The length of the files.
    pub bytes: u64,
}

/// What each of the two hashes takes from one member, and the member's length.
type Lines = (String, String, u64);

impl Fingerprint {
    pub fn of(tree: &Tree, root: &Path) -> io::Result<Self> {
        let placeless = relocation::placeless(tree, root)?;
        let entries = Vec::from_iter(tree);
        let digests = Digests::load(kept::digests_of(root), SystemTime::now());
        let share = |turn| {
            let own = entries.iter().skip(turn).step_by(MOST_THREADS);
            Vec::from_iter(
                own.map(|(name, entry)| Ok((*name, describe(name, entry, &placeless, &digests)?))),
            )
        };
        let members: io::Result<BTreeMap<_, _>> = thread::scope(|scope| {
            let threads =
                Vec::from_iter((0..MOST_THREADS).map(|turn| scope.spawn(move || share(turn))));
            threads.into_iter().flat_map(|it| it.join().expect("hashing does not panic")).collect()
        });
        let mut exact = blake3::Hasher::new_derive_key(env!("CARGO_PKG_VERSION"));
        exact.update(root.as_os_str().as_bytes());
        let (mut essence, mut total) = (blake3::Hasher::new(), 0);
        for (name, (exact_line, essential_line, bytes)) in members? {
            exact.update(format!("{name:?} {exact_line}\n").as_bytes());
            let is_cached = name.iter().any(|part| part == BYTECODE_FOLDER)
                && match &tree[name] {
                    Entry::File(path) => is_checked_bytecode(path),
                    _ => name.ends_with(BYTECODE_FOLDER),
                };
            if !is_cached && name != relocation::LIST {
                essence.update(format!("{name:?} {essential_line}\n").as_bytes());
            }
            total += bytes;
        }
        if total >= kept::LEAST_BYTES {
            let _ = digests.save();
        }
        let essence = Digest(essence.finalize().into());
        Ok(Self { exact: exact.finalize().to_string(), essence, bytes: total })
    }
}

/// Whether Python looks at its source before it runs it, as with all that an import writes.
fn is_checked_bytecode(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "pyc") && !File::open(path).is_ok_and(is_unchecked)
}

fn is_unchecked(mut bytecode: impl Read) -> bool {
    let mut header = [0; 8];
    bytecode.read_exact(&mut header).is_ok() && header[2..] == *b"\r\n\x01\0\0\0"
}

/// A hash of all in the `archive` of `tree` but the bytecode that an import writes. It is taken from
/// the archive, since the files may have changed again.
pub fn without_bytecode(tree: &Tree, archive: &Path) -> io::Result<Digest> {
    let has_source = |name: &Path| {
        let folder = name.parent().filter(|it| it.ends_with(BYTECODE_FOLDER))?;
        let (module, _) = name.file_name()?.to_str()?.strip_suffix(".pyc")?.split_once('.')?;
        tree.get(&folder.with_file_name(format!("{module}.py")))
    };
    let mut essence = blake3::Hasher::new();
    for member in tar::Archive::new(zstd::Decoder::new(File::open(archive)?)?).entries()? {
        let mut member = member?;
        let (name, header) = (member.path()?.into_owned(), member.header());
        if header.entry_type().is_dir() && name.ends_with(BYTECODE_FOLDER) {
            continue;
        }
        let is_bytecode = header.entry_type().is_file() && has_source(&name).is_some();
        let about = (header.entry_type().as_byte(), header.mode()?, header.mtime()?);
        let line = format!("{name:?} {about:?} {:?}", member.link_name()?);
        if !is_bytecode || is_unchecked(&mut member) {
            let whole = blake3::Hasher::new().update_reader(member)?.finalize();
            essence.update(format!("{line} {whole}\n").as_bytes());
        }
    }
    Ok(Digest(essence.finalize().into()))
}

fn describe(
    name: &Path,
    entry: &Entry,
    placeless: &BTreeMap<PathBuf, Vec<u8>>,
    digests: &Digests,
) -> io::Result<Lines> {
    let essential = |is_program: bool, whole| {
        format!("file {is_program} {}", placeless.get(name).map_or(whole, |it| blake3::hash(it)))
    };
    Ok(match entry {
        Entry::Folder => ("folder".into(), "folder".into(), 0),
        Entry::Link(target) => (format!("link {target:?}"), format!("link {target:?}"), 0),
        Entry::Bytes(bytes) => {
            (format!("bytes {bytes:?}"), essential(true, blake3::hash(bytes)), 0)
        }
        Entry::File(path) => {
            let (about, whole) = (path.metadata()?, digests.hash(path)?);
            let exact = format!("file {} {} {whole}", about.mode(), about.mtime());
            (exact, essential(about.mode() & 0o111 != 0, whole), about.len())
        }
    })
}

pub fn hash(path: &Path) -> io::Result<blake3::Hash> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize())
}
