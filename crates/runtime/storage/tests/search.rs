//! A search that remembers must find what a new one finds, straight after any change.

use std::{
    fs,
    path::{Path, PathBuf},
};

use gridspan_model::export::FILE_NAME;
use gridspan_storage::{base::Search, hidden::mark_private};
use proptest::{prelude::*, test_runner::RngSeed};
use tempfile::TempDir;

/// Enough for the tree to be watched.
const SHOTS: usize = 300;

/// An export of many folders in `above/export`, beside a folder `outside`.
fn archive() -> (TempDir, PathBuf) {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let export = folder.path().join("above/export");
    for shot in 0..SHOTS {
        fs::create_dir_all(export.join(format!("archive/line{}/shot{shot}", shot / 100))).unwrap();
    }
    fs::create_dir(folder.path().join("outside")).unwrap();
    (folder, export)
}

#[track_caller]
fn assert_is_current(search: &mut Search, export: &Path) {
    assert_eq!(search.run(export, &[]), Search::default().run(export, &[]));
}

#[test]
fn a_large_export_costs_no_look_until_it_changes_and_then_one() {
    let (_folder, export) = archive();
    let mut search = Search::default();
    search.run(&export, &[]);
    let before = search.looks();
    let shot = export.join("archive/line2/shot299");
    fs::write(shot.join("traces"), "").unwrap();
    assert!(search.run(&export, &[]).ruled.is_empty());
    assert_eq!(search.looks(), before);

    fs::write(shot.join(FILE_NAME), "users = ['ada']").unwrap();
    assert_eq!(search.run(&export, &[]).ruled, [shot].into());
    assert_eq!(search.looks(), before + 1);
}

#[test]
fn a_key_is_found_after_more_changes_than_linux_reports() {
    let (_folder, export) = archive();
    let mut search = Search::default();
    search.run(&export, &[]);
    let most = fs::read_to_string("/proc/sys/fs/inotify/max_queued_events").unwrap();
    let file = export.join("busy");
    for _ in 0..most.trim().parse().unwrap() {
        fs::write(&file, "").and_then(|()| fs::remove_file(&file)).unwrap();
    }
    let key = export.join("archive/line1/shot100/.netrc");
    fs::write(&key, "").unwrap();
    assert_eq!(search.run(&export, &[]).secrets, [key].into());
}

#[test]
fn a_key_is_found_after_a_folder_above_the_export_has_been_replaced() {
    let (folder, export) = archive();
    let mut search = Search::default();
    search.run(&export, &[]);
    fs::rename(folder.path().join("above"), folder.path().join("old")).unwrap();
    let key = export.join("archive/line0/shot0/.ssh");
    fs::create_dir_all(&key).unwrap();
    assert_eq!(search.run(&export, &[]).secrets, [key].into());
}

#[test]
fn a_file_that_becomes_a_secret_by_its_contents_is_found() {
    let (_folder, export) = archive();
    let mut search = Search::default();
    let file = export.join("archive/north.secret");
    fs::write(&file, "").unwrap();
    assert!(search.run(&export, &[]).secrets.is_empty());
    fs::write(&file, "# Keep this secret.").unwrap();
    assert_eq!(search.run(&export, &[]).secrets, [file].into());
}

/// Few names, so that changes often meet.
fn place() -> impl Strategy<Value = PathBuf> {
    let top = prop::sample::select(&["above/export", "above/export", "outside"][..]);
    let names = prop::collection::vec(prop::sample::select(&["a", "b"][..]), 1..4);
    (top, names).prop_map(|(top, names)| [top].into_iter().chain(names).collect())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, rng_seed: RngSeed::Fixed(1), ..<_>::default() })]

    #[test]
    fn no_series_of_changes_leaves_a_search_out_of_date(
        changes in prop::collection::vec((0..9, place(), place(), any::<bool>()), 80)
    ) {
        let (folder, export) = archive();
        let mut search = Search::default();
        search.run(&export, &[]);
        for (kind, one, other, is_searched) in changes {
            let one = folder.path().join(one);
            // Many of these fail, for want of a folder.
            let _ = match kind {
                0 | 1 => fs::create_dir_all(one),
                2 => fs::write(one.join(FILE_NAME), ""),
                3 => fs::write(one.join(".netrc"), ""),
                4 => mark_private(&one),
                5 => fs::remove_file(one.join(FILE_NAME)),
                6 => fs::remove_dir_all(one),
                _ => fs::rename(one, folder.path().join(other)),
            };
            if is_searched {
                assert_is_current(&mut search, &export);
            }
        }
        assert_is_current(&mut search, &export);
    }
}
