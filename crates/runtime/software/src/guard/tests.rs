//! Each test changes what a guard stands for, and expects it to notice.

use std::{os::unix::fs::symlink, time::Duration};

use tempfile::TempDir;

use super::*;
use crate::tree::{self, Links, Tree};

/// A folder `env`, with a link to the folder `v1` by way of the link `current`.
fn software(parent: &Path) -> TempDir {
    let top = TempDir::new_in(parent).unwrap();
    for name in ["env/lib/grid.py", "v1/fft.py", "v2/fft.py"] {
        fs::create_dir_all(top.path().join(name).parent().unwrap()).unwrap();
        fs::write(top.path().join(name), "old").unwrap();
    }
    symlink("v1", top.path().join("current")).unwrap();
    symlink("../current", top.path().join("env/fft")).unwrap();
    symlink("../later", top.path().join("env/dangling")).unwrap();
    fs::hard_link(top.path().join("env/lib/grid.py"), top.path().join("cached.py")).unwrap();
    top
}

fn guard_over(top: &Path, most_watches: usize) -> Option<Guard> {
    let mut sources = Sources::default();
    let into = (&mut Tree::new(), &mut sources);
    tree::add(into, &top.join("env"), Path::new(""), Links::Follow, &|_| false).unwrap();
    let later = SystemTime::now() + Duration::from_secs(3600);
    Guard::with_watches(&sources, later, most_watches)?.follow_openings()
}

/// A child that another test starts has this program's descriptors for a moment, and so is a writer.
fn steady_guard(top: &Path, most_watches: usize) -> Guard {
    let holds = |mut guard: Guard| guard.holds().then_some(guard);
    let attempt = |_| {
        // Longer than a tick of the files' clock, which the guard was told has passed.
        thread::sleep(Duration::from_millis(20));
        guard_over(top, most_watches).and_then(holds)
    };
    (0..500).find_map(attempt).expect("the software can be guarded")
}

#[test]
fn every_change_to_what_an_archive_is_made_from_is_noticed_and_no_reading_is() {
    type Change = fn(&Path) -> std::io::Result<()>;
    let changes: [(&str, Change); 9] = [
        ("a write", |top| fs::write(top.join("env/lib/grid.py"), "new")),
        ("a write through another link", |top| fs::write(top.join("cached.py"), "new")),
        ("a write behind a link", |top| fs::write(top.join("v1/fft.py"), "new")),
        ("a new file", |top| fs::write(top.join("env/lib/new.py"), "")),
        ("a removal", |top| fs::remove_file(top.join("env/lib/grid.py"))),
        ("a mode", |top| {
            let mode = std::os::unix::fs::PermissionsExt::from_mode(0o755);
            fs::set_permissions(top.join("env/lib/grid.py"), mode)
        }),
        ("a link on the way", |top| {
            fs::remove_file(top.join("current")).and_then(|()| symlink("v2", top.join("current")))
        }),
        ("a link's missing target", |top| fs::write(top.join("later"), "")),
        ("another folder", |top| {
            fs::rename(top.join("env"), top.join("old"))?;
            fs::rename(top.join("v2"), top.join("env"))
        }),
    ];
    let disk = std::env::temp_dir();
    let has_stamps = times_show_writes(&File::open(&disk).unwrap());
    let places = [(Path::new("/dev/shm"), 100), (&disk, 100), (&disk, 0)];
    for &(parent, most_watches) in &places[..if has_stamps { 3 } else { 1 }] {
        for (what, change) in changes {
            let top = software(parent);
            let mut guard = steady_guard(top.path(), most_watches);
            fs::read(top.path().join("env/lib/grid.py")).unwrap();
            assert!(guard.holds() && guard.holds(), "a reading in {parent:?}");
            change(top.path()).unwrap();
            assert!(!guard.holds(), "{what} in {parent:?}, with {most_watches} watches");
        }
    }
}

/// Such a writer may have mapped the file, and its writes would then never be reported.
#[test]
fn a_file_that_is_open_for_writing_is_not_trusted() {
    let top = software(Path::new("/dev/shm"));
    let mut guard = steady_guard(top.path(), 100);
    let _writer = File::options().write(true).open(top.path().join("cached.py")).unwrap();
    assert!(!guard.holds());
    assert!(guard_over(top.path(), 100).is_none());
}

#[test]
fn a_file_in_memory_is_never_known_by_its_stamp() {
    assert!(guard_over(software(Path::new("/dev/shm")).path(), 0).is_none());
}
