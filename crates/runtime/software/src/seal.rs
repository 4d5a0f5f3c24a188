//! How a host knows that files which it has put in place for kernels are still as it left them.
//!
//! Two things can change them. A program can write to them, which inotify reports, or else their
//! stamps show. And a disk can rot, which matters only when a page is read from it again. So the
//! seal keeps every page mapped after checking it. Linux unmaps a page when it evicts it, and nobody
//! else's read maps it here again: only the blocks that have lost a page need to be read once more.

use std::{
    fs::{self, File, Metadata},
    io,
    ops::Range,
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    sync::Mutex,
    time::{Duration, Instant},
};

use gridspan_model::codec;
use gridspan_storage::exports::has_writer;
use serde::{Deserialize, Serialize};

use crate::{pages::Pages, shared_folder::is_in_memory, watch::Watch};

/// The part of a file that is read again when one of its pages has been evicted.
const BLOCK_BYTES: u64 = 8 << 20;
const STEP_BYTES: usize = 256 << 10;

/// A store through a mapping shows only once its file is closed, so Linux is asked which files are open
/// for writing. That takes some microseconds a file, and is therefore done no more often than this for each.
const SEARCH_PAUSE_A_FILE: Duration = Duration::from_micros(500);

/// A folder whose contents were right when this was made, and the means to tell if they still are.
pub struct Seal {
    root: PathBuf,
    /// Drawn when the folder was sealed.
    pub id: u64,
    /// Without one, because the account has no watches left, every check looks at every stamp.
    watch: Option<Watch>,
    state: Mutex<State>,
}

struct State {
    entries: Vec<Entry>,
    /// Only on a disk.
    pages: Option<Pages>,
    is_broken: bool,
    /// When writers are next looked for.
    search_due: Instant,
}

/// A file, a folder or a link.
#[derive(Serialize, Deserialize)]
struct Entry {
    name: Vec<u8>,
    mode: u32,
    bytes: u64,
    modified: (i64, i64),
    /// When its inode last changed, which a new hard link does too.
    changed: (i64, i64),
    /// Of each block of a file, of a folder's names, or of a link's target.
    checksums: Vec<u32>,
}

impl Seal {
    /// Reads all that is in the folder, and records it beside the folder for the host's other nodes.
    /// Every `expected` path must be there, since a cleaner may have come before the folder was
    /// watched. `is_right` is asked about the CRC-32 of each file.
    pub fn create(
        root: &Path,
        expected: &[PathBuf],
        is_right: impl Fn(&Path, u32) -> bool,
    ) -> io::Result<Self> {
        let watch = Watch::over(root).ok();
        let mut entries = Vec::new();
        for found in walkdir::WalkDir::new(root) {
            let found = found?;
            let name = found.path().strip_prefix(root).map_err(io::Error::other)?;
            entries.push(Entry::new(name, &found.metadata()?));
        }
        if expected.iter().any(|path| path.symlink_metadata().is_err()) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "some have been removed"));
        }
        let pages = map(root, &entries);
        for (place, entry) in entries.iter_mut().enumerate() {
            let blocks = 0..entry.blocks();
            entry.checksums = entry.read(root, blocks, pages.as_ref().map(|it| (it, place)))?;
            if entry.is_file() && !is_right(&entry.path(root), entry.whole_checksum()) {
                return Err(damaged());
            }
        }
        let id = rand::random();
        let draft = root.with_extension("draft");
        fs::write(&draft, codec::encode(&(id, &entries)))?;
        fs::rename(draft, record_of(root))?;
        let state =
            Mutex::new(State { entries, pages, is_broken: false, search_due: Instant::now() });
        Ok(Self { root: root.into(), id, watch, state })
    }

    /// Fails unless the folder has been sealed, and is still as it was then.
    pub fn open(root: &Path) -> io::Result<Self> {
        let watch = Watch::over(root).ok();
        let (id, entries): (u64, Vec<Entry>) = codec::decode(&fs::read(record_of(root))?)?;
        let mut state = State {
            pages: map(root, &entries),
            entries,
            is_broken: false,
            search_due: Instant::now(),
        };
        state.check_stamps(root)?;
        state.check_evicted(root)?;
        Ok(Self { root: root.into(), id, watch, state: Mutex::new(state) })
    }

    /// Whether the folder has been sealed, and not removed since.
    pub fn exists(root: &Path) -> bool {
        record_of(root).exists() && root.exists()
    }

    /// Removes the folder and its record, as far as it can.
    pub fn remove(root: &Path) {
        let _ = (fs::remove_file(record_of(root)), fs::remove_dir_all(root));
    }

    /// The same for folders with the same names and checksums.
    pub fn fingerprint(&self) -> blake3::Hash {
        let state = self.state.lock().unwrap();
        let entries =
            state.entries.iter().map(|entry| (&entry.name, entry.bytes, &entry.checksums));
        blake3::hash(&codec::encode(&std::collections::BTreeSet::from_iter(entries)))
    }

    /// Whether it is known to be intact without touching the disk.
    pub fn is_plainly_intact(&self) -> bool {
        let Ok(state) = self.state.try_lock() else { return false };
        !state.is_broken
            && Instant::now() < state.search_due
            && self.watch.as_ref().is_some_and(Watch::has_seen_nothing)
            && state.pages.as_ref().is_none_or(Pages::are_surely_kept)
    }

    /// Whether every read of the folder until now has found what was sealed. It blocks.
    pub fn is_intact(&self) -> bool {
        let mut state = self.state.lock().unwrap();
        let is_unwritten = match &self.watch {
            Some(watch) if watch.has_seen_nothing() => true,
            Some(watch) => {
                let is_same =
                    |it: &Entry| it.require_same(&self.root, 0..it.blocks(), None).is_ok();
                !watch.take_changes() && state.entries.iter().all(is_same)
            }
            None => state.check_stamps(&self.root).is_ok(),
        };
        state.is_broken = state.is_broken
            || !is_unwritten
            || state.check_evicted(&self.root).is_err()
            || state.check_open_files(&self.root).is_err();
        !state.is_broken
    }
}

impl State {
    fn check_stamps(&mut self, root: &Path) -> io::Result<()> {
        for entry in &mut self.entries {
            let now = Entry::new("".as_ref(), &entry.path(root).symlink_metadata()?);
            if (now.mode, now.bytes, now.modified) != (entry.mode, entry.bytes, entry.modified) {
                return Err(damaged());
            }
            if now.changed != entry.changed {
                entry.require_same(root, 0..entry.blocks(), None)?;
                entry.changed = now.changed;
            }
        }
        Ok(())
    }

    fn check_open_files(&mut self, root: &Path) -> io::Result<()> {
        if Instant::now() < self.search_due {
            return Ok(());
        }
        let is_open = |entry: &&Entry| {
            entry.is_file()
                && File::open(entry.path(root)).is_ok_and(|file| has_writer(&file) == Some(true))
        };
        let open = Vec::from_iter(self.entries.iter().filter(is_open));
        if open.is_empty() {
            self.search_due = Instant::now() + SEARCH_PAUSE_A_FILE * self.entries.len() as u32;
        }
        open.iter().try_for_each(|entry| entry.require_same(root, 0..entry.blocks(), None))
    }

    fn check_evicted(&mut self, root: &Path) -> io::Result<()> {
        let Some(pages) = self.pages.as_mut().filter(|it| !it.are_surely_kept()) else {
            return Ok(());
        };
        for (place, block) in pages.evicted(BLOCK_BYTES) {
            self.entries[place].require_same(root, block..block + 1, Some((pages, place)))?;
        }
        Ok(())
    }
}

impl Entry {
    fn new(name: &Path, about: &Metadata) -> Self {
        Self {
            name: name.as_os_str().as_bytes().into(),
            mode: about.mode(),
            bytes: about.len(),
            modified: (about.mtime(), about.mtime_nsec()),
            changed: (about.ctime(), about.ctime_nsec()),
            checksums: Vec::new(),
        }
    }

    fn path(&self, root: &Path) -> PathBuf {
        root.join(std::ffi::OsStr::from_bytes(&self.name))
    }

    fn is_file(&self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFREG
    }

    fn blocks(&self) -> u64 {
        if self.is_file() { self.bytes.div_ceil(BLOCK_BYTES) } else { 1 }
    }

    fn block(&self, block: u64) -> Range<u64> {
        block * BLOCK_BYTES..self.bytes.min((block + 1) * BLOCK_BYTES)
    }

    fn whole_checksum(&self) -> u32 {
        let mut whole = crc32fast::Hasher::new();
        for (range, &checksum) in (0..).map(|block| self.block(block)).zip(&self.checksums) {
            whole.combine(&crc32fast::Hasher::new_with_initial_len(
                checksum,
                range.end - range.start,
            ));
        }
        whole.finalize()
    }

    fn require_same(
        &self,
        root: &Path,
        blocks: Range<u64>,
        pages: Option<(&Pages, usize)>,
    ) -> io::Result<()> {
        let sealed = self.checksums.get(blocks.start as usize..blocks.end as usize);
        (sealed == Some(&self.read(root, blocks, pages)?)).then_some(()).ok_or_else(damaged)
    }

    /// The checksums of these blocks now. Each is mapped in `pages` before it is read.
    fn read(
        &self,
        root: &Path,
        blocks: Range<u64>,
        pages: Option<(&Pages, usize)>,
    ) -> io::Result<Vec<u32>> {
        let path = self.path(root);
        if self.mode & libc::S_IFMT == libc::S_IFLNK {
            return Ok(vec![crc32fast::hash(path.read_link()?.as_os_str().as_bytes())]);
        }
        if !self.is_file() {
            let names =
                path.read_dir()?.flatten().map(|it| crc32fast::hash(it.file_name().as_bytes()));
            return Ok(vec![names.fold(0, u32::wrapping_add)]);
        }
        let file = File::open(path)?;
        let mut buffer = vec![0; STEP_BYTES.min(self.bytes as usize)];
        let checksum_of = |range: Range<u64>| {
            pages.inspect(|(pages, place)| pages.load(*place, range.clone()));
            let mut checksum = crc32fast::Hasher::new();
            for start in range.clone().step_by(STEP_BYTES) {
                let step = &mut buffer[..STEP_BYTES.min((range.end - start) as usize)];
                file.read_exact_at(step, start)?;
                checksum.update(step);
            }
            Ok(checksum.finalize())
        };
        blocks.map(|block| self.block(block)).map(checksum_of).collect()
    }
}

fn map(root: &Path, entries: &[Entry]) -> Option<Pages> {
    let file = |it: &Entry| (it.path(root), if it.is_file() { it.bytes } else { 0 });
    (!is_in_memory(root)).then(|| Pages::map(entries.iter().map(file).collect()))
}

fn record_of(root: &Path) -> PathBuf {
    root.with_extension("seal")
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "they are damaged on the disk")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A sealed folder on a disk, with a file of three blocks.
    fn sealed() -> (tempfile::TempDir, PathBuf, Seal) {
        let folder = tempfile::tempdir_in("/var/tmp").unwrap();
        let root = folder.path().join("tree");
        fs::create_dir(&root).unwrap();
        let bytes = vec![7; 2 * BLOCK_BYTES as usize + 5];
        let right = crc32fast::hash(&bytes);
        let create = |bytes: &[u8]| {
            fs::write(root.join("model"), bytes).unwrap();
            Seal::create(&root, &[], |_, checksum| checksum == right)
        };
        for offset in [0, BLOCK_BYTES as usize, bytes.len() - 1] {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1;
            assert!(create(&damaged).is_err() && !Seal::exists(&root), "{offset}");
        }
        let seal = create(&bytes).unwrap();
        (folder, root.join("model"), seal)
    }

    #[test]
    fn a_folder_that_has_lost_a_file_is_not_sealed() {
        use crate::{archive, tree};
        let folder = tempfile::tempdir().unwrap();
        let [packed, root] = ["archive", "tree"].map(|name| folder.path().join(name));
        let files = ["a", "b"].map(|name| (name.into(), tree::Entry::Bytes(Vec::new())));
        archive::write(&files.into(), File::create(&packed).unwrap()).unwrap();
        let made = archive::unpack(&packed, &root).unwrap();
        assert!(Seal::create(&root, &made, |_, _| true).is_ok());
        fs::remove_file(root.join("a")).unwrap();
        assert!(Seal::create(&root, &made, |_, _| true).is_err());
    }

    #[test]
    fn a_write_shows_even_if_the_date_is_put_back_and_a_new_link_is_no_write() {
        for has_watch in [true, false] {
            let (folder, model, mut seal) = sealed();
            seal.watch = seal.watch.filter(|_| has_watch);
            fs::hard_link(&model, folder.path().join("link")).unwrap();
            drop(File::options().write(true).open(&model));
            assert!(seal.is_intact() && Seal::open(&seal.root).is_ok());
            // Stamps are only as fine as the clock's tick.
            std::thread::sleep(std::time::Duration::from_millis(20));
            let modified = model.metadata().unwrap().modified().unwrap();
            let file = File::options().write(true).open(folder.path().join("link")).unwrap();
            file.write_all_at(b"rot", BLOCK_BYTES).unwrap();
            file.set_modified(modified).unwrap();
            assert!(!seal.is_intact() && Seal::open(&seal.root).is_err(), "{has_watch}");
        }
    }

    #[test]
    fn a_store_through_a_mapping_shows_while_its_file_is_still_open() {
        use std::os::fd::AsRawFd;
        let (_folder, model, seal) = sealed();
        let file = File::options().read(true).write(true).open(model).unwrap();
        // SAFETY: it maps new addresses.
        let first = unsafe {
            libc::mmap(
                std::ptr::null_mut(),
                1,
                libc::PROT_WRITE,
                libc::MAP_SHARED,
                file.as_raw_fd(),
                0,
            )
        };
        assert!(first != libc::MAP_FAILED && seal.is_intact());
        // SAFETY: the byte is mapped, and nothing else refers to it.
        unsafe { first.cast::<u8>().write_volatile(8) };
        assert!(!seal.is_plainly_intact() && !seal.is_intact());
    }

    #[test]
    fn a_block_is_read_again_once_a_page_of_it_has_been_evicted() {
        let (_folder, _, seal) = sealed();
        let evict = |block: u64| {
            let mut state = seal.state.lock().unwrap();
            state.pages.as_mut().expect("it is on a disk").evict(1, block * BLOCK_BYTES);
        };
        evict(0);
        assert!(seal.is_intact());
        // To the seal, this is as if the disk now held other bytes in the second block.
        seal.state.lock().unwrap().entries[1].checksums[1] ^= 1;
        evict(1);
        assert!(!seal.is_plainly_intact() && !seal.is_intact());
    }
}
