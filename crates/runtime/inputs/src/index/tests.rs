//! Each test changes what an entry stands for, and expects the file to be read again.

use std::{
    os::{fd::AsRawFd, unix::fs::FileExt},
    sync::RwLockReadGuard,
    time::Duration,
};

use gridspan_model::{
    export::FILE_NAME,
    job::{Split, TraceFormat},
};
use gridspan_protocol::client_api::Divided;
use gridspan_storage::{exports, input::FileSource};
use tempfile::TempDir;

use super::*;
use crate::scanner::Scanner;

const TRACE_BYTES: usize = 240 + 4 * 60_000;
const TRACES: usize = 20;
/// Where the last trace has its shot's number.
const LAST_SHOT_AT: usize = (TRACES - 1) * TRACE_BYTES + 8;

/// An export with an SU file of two shots, a host that sees it, and a gateway's index.
struct Site {
    folder: TempDir,
    file_source: FileSource,
    scanner: Scanner,
    index: SurveyIndex,
    /// So late that the file's stamp has settled, unless a test sets it back.
    now: SystemTime,
    _no_children: RwLockReadGuard<'static, ()>,
}

impl Site {
    fn in_memory() -> Self {
        Self::new(TempDir::new_in("/dev/shm").unwrap())
    }

    /// `None` if this machine's temporary folder is on no disk whose stamps can be trusted.
    fn on_disk() -> Option<Self> {
        let site = Self::new(TempDir::new().unwrap());
        exports::times_show_writes(&File::open(site.path()).unwrap()).then_some(site)
    }

    fn new(folder: TempDir) -> Self {
        let _no_children = crate::NO_CHILDREN.read().unwrap_or_else(|it| it.into_inner());
        let mut bytes = vec![0; TRACES * TRACE_BYTES];
        for (number, trace) in bytes.chunks_mut(TRACE_BYTES).enumerate() {
            trace[0] = number as u8 + 1;
            trace[8] = if number < TRACES / 2 { 1 } else { 2 };
            trace[114..118].copy_from_slice(&[60_000u16, 4000].map(u16::to_le_bytes).concat());
        }
        fs::write(folder.path().join("shots.su"), bytes).unwrap();
        let exports = vec![folder.path().into()];
        let file_source = FileSource { site: "a".parse().unwrap(), exports, hidden: None };
        Self {
            scanner: Scanner::new(file_source.clone()),
            index: SurveyIndex::open(folder.path().join("index")),
            now: SystemTime::now() + Duration::from_secs(3600),
            file_source,
            folder,
            _no_children,
        }
    }

    fn path(&self) -> PathBuf {
        self.folder.path().join("shots.su")
    }

    fn writer(&self) -> File {
        File::options().read(true).write(true).open(self.path()).unwrap()
    }

    fn restart_gateway(&mut self) {
        self.index = SurveyIndex::open(self.index.folder.clone());
    }

    /// How many shots the file is found to have, and whether it was read for that.
    async fn shots(&self) -> (u64, bool) {
        let file = self.file_source.describe(self.path()).unwrap();
        let scan = Scan::Chunks(file, Split::Gathers(TraceFormat::Su, "fldr".into()));
        let mut was_read = false;
        let ask = |held| {
            let scanned = self.scanner.scan(&scan, held, self.now);
            was_read = !matches!(scanned, Ok(Scanned::Unchanged));
            std::future::ready(scanned)
        };
        let divided: Divided = self.index.find(&scan, ask).await.unwrap().unwrap();
        (divided.input.chunks(), was_read)
    }

    async fn expect_one_scan_to_find(&self, shots: u64) {
        assert_eq!([self.shots().await, self.shots().await], [(shots, true), (shots, false)]);
    }
}

/// A shared mapping of the whole file, which outlasts its descriptor.
struct Mapping(*mut u8);

impl Mapping {
    fn of(file: File) -> Self {
        let access = libc::PROT_READ | libc::PROT_WRITE;
        let bytes = TRACES * TRACE_BYTES;
        // SAFETY: the system chooses the address, and the descriptor is open.
        let start = unsafe {
            libc::mmap(std::ptr::null_mut(), bytes, access, libc::MAP_SHARED, file.as_raw_fd(), 0)
        };
        assert_ne!(start, libc::MAP_FAILED);
        Self(start.cast())
    }

    /// It reads first, since a file system in memory then maps the page writable and dates no write.
    fn set_last_shot(&self, shot: u8) {
        // SAFETY: the place lies within the mapping.
        unsafe {
            self.0.add(LAST_SHOT_AT).read_volatile();
            self.0.add(LAST_SHOT_AT).write_volatile(shot);
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing refers to the mapping any more.
        unsafe { libc::munmap(self.0.cast(), TRACES * TRACE_BYTES) };
    }
}

#[tokio::test]
async fn a_file_is_scanned_again_after_a_write_that_hides_its_date() {
    for site in [Some(Site::in_memory()), Site::on_disk()].into_iter().flatten() {
        site.expect_one_scan_to_find(2).await;
        let listed = site.file_source.describe(site.path()).unwrap();
        let modified = site.path().metadata().unwrap().modified().unwrap();
        // The site's clock is set ahead, so the real tick must be waited for.
        while site.file_source.describe(site.path()).unwrap() == listed {
            site.writer().write_all_at(&[3], LAST_SHOT_AT as u64).unwrap();
            site.writer().set_modified(modified).unwrap();
        }
        site.expect_one_scan_to_find(3).await;
    }
}

#[tokio::test]
async fn a_write_through_a_mapping_that_moves_no_stamp_is_noticed() {
    let site = Site::in_memory();
    site.expect_one_scan_to_find(2).await;
    Mapping::of(site.writer()).set_last_shot(3);
    site.expect_one_scan_to_find(3).await;
}

#[tokio::test]
async fn nothing_is_remembered_while_the_file_has_a_writer() {
    for site in [Some(Site::in_memory()), Site::on_disk()].into_iter().flatten() {
        site.expect_one_scan_to_find(2).await;
        let mapping = Mapping::of(site.writer());
        for shot in [3, 2, 3] {
            mapping.set_last_shot(shot);
            assert_eq!(site.shots().await, (shot.into(), true));
        }
        drop(mapping);
        site.expect_one_scan_to_find(3).await;
    }
}

#[tokio::test]
async fn a_stamp_that_has_not_settled_or_that_the_owner_distrusts_vouches_for_nothing() {
    let Some(mut site) = Site::on_disk() else { return };
    let late = site.now;
    site.now = site.path().metadata().unwrap().modified().unwrap() + Duration::from_secs(1);
    assert_eq!([site.shots().await, site.shots().await], [(2, true); 2]);
    site.now = late;
    site.expect_one_scan_to_find(2).await;
    fs::write(site.folder.path().join(FILE_NAME), "verify = true\n").unwrap();
    assert_eq!([site.shots().await, site.shots().await], [(2, true); 2]);
}

#[tokio::test]
async fn an_entry_outlasts_a_restart_unless_it_is_damaged_or_its_watch_is_lost() {
    let mut site = Site::in_memory();
    site.expect_one_scan_to_find(2).await;
    site.restart_gateway();
    assert_eq!(site.shots().await, (2, false));

    let saved = fs::read_dir(&site.index.folder).unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(&saved).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(saved, bytes).unwrap();
    site.restart_gateway();
    site.expect_one_scan_to_find(2).await;

    site.scanner = Scanner::new(site.file_source.clone());
    Mapping::of(site.writer()).set_last_shot(3);
    site.expect_one_scan_to_find(3).await;
}

#[test]
fn the_folder_keeps_its_latest_entries() {
    let folder = TempDir::new().unwrap();
    for second in [3, 1, 4, 2] {
        let file = File::create(folder.path().join(second.to_string())).unwrap();
        file.write_all_at(b"entry", 0).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(second)).unwrap();
    }
    trim(folder.path(), 2 * BLOCK_BYTES).unwrap();
    let is_kept = |second: u64| folder.path().join(second.to_string()).exists();
    assert_eq!([1, 2, 3, 4].map(is_kept), [false, false, true, true]);
}
