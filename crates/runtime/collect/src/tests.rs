use std::{
    ffi::OsStr,
    fs::{self, File},
    io::Write,
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, PermissionsExt, symlink},
    },
    path::{Path, PathBuf},
    process::Command,
};

use tempfile::{TempDir, tempdir, tempfile};

use super::*;

fn globs(texts: &[&str]) -> Globs {
    Globs::new(&Vec::from_iter(texts.iter().map(|text| Globs::normalised(text).unwrap()))).unwrap()
}

/// Runs each script as a chunk, and joins their pieces.
fn archive_of(globs: &Globs, scripts: &[&str]) -> File {
    let archive = tempfile().unwrap();
    for (number, script) in (0..).zip(scripts) {
        let scratch = tempdir().unwrap();
        let path = scratch.path().join("home");
        fs::create_dir(&path).unwrap();
        let printed = tempfile().unwrap();
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).current_dir(&path).stdout(printed.try_clone().unwrap());
        assert!(shell.status().unwrap().success());
        let folder = WorkingFolder { path, given: Vec::new(), since: Default::default() };
        let harvest = folder.harvest(globs, scratch.path()).unwrap();
        let most_bytes = archive.metadata().unwrap().len() + harvest.most_bytes(&printed).unwrap();
        harvest.write(number, &printed, &archive).unwrap();
        assert!(archive.metadata().unwrap().len() <= most_bytes);
    }
    archive
}

fn deliver(archive: &File, globs: &Globs, folder: &TempDir) -> Result<Option<Replaced>, Error> {
    Staged::unpack(archive, globs, folder.path(), &mut io::sink())?.place()
}

/// Every file, link and empty folder, sorted.
fn listing(folder: &Path) -> Vec<String> {
    let find = "find . -mindepth 1 ! -type d -o -mindepth 1 -empty | cut -c3- | LC_ALL=C sort";
    let found = Command::new("sh").args(["-c", find]).current_dir(folder).output().unwrap();
    String::from_utf8_lossy(&found.stdout).lines().map(String::from).collect()
}

#[test]
fn matching_files_come_home_and_the_first_of_the_others_is_named() {
    let globs = globs(&["./results/*", "**/*.png"]);
    let first = "mkdir -p results/a.zarr results/empty a/b .cache; echo 1 >results/a.zarr/.zarray
                 touch a/b/c.png .cache/x.png; chmod 555 results/a.zarr; echo first";
    let second =
        "mkdir results; echo 2 >results/run; chmod +x results/run; touch core; echo second";
    let archive = archive_of(&globs, &[first, second]);
    let folder = tempdir().unwrap();
    let mut printed = Vec::new();
    let staged = Staged::unpack(&archive, &globs, folder.path(), &mut printed).unwrap();
    assert_eq!(printed, b"first\nsecond\n");
    let left = Uncollected { chunks: 1, first_chunk: 1, first_path: "core".into() };
    assert_eq!(staged.uncollected, Some(left));
    assert_eq!(staged.place().unwrap(), None);
    let expected = ["a/b/c.png", "results/a.zarr/.zarray", "results/empty", "results/run"];
    assert_eq!(listing(folder.path()), expected);
    assert_ne!(folder.path().join("results/run").metadata().unwrap().mode() & 0o100, 0);
}

#[test]
fn a_piece_depends_on_no_date_order_or_right_to_write_and_tar_reads_the_joined_pieces() {
    let bytes = |script| {
        let archive = archive_of(&globs(&["*"]), &[script, "echo c >c"]);
        fs::read(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&archive))).unwrap()
    };
    let one = bytes("umask 022; echo a >a; echo b >b");
    assert_eq!(one, bytes("umask 002; echo b >b; echo a >a; touch -d 2001-01-01 a"));
    let folder = tempdir().unwrap();
    fs::write(folder.path().join("all.tar"), one).unwrap();
    let mut tar = Command::new("tar");
    let listed = tar.args(["tf", "all.tar"]).current_dir(folder.path()).output().unwrap();
    assert_eq!(listed.stdout, b".gridspan/0.out\na\nb\n.gridspan/1.out\nc\n");
    assert!(listed.status.success());
}

#[test]
fn what_a_kernel_has_made_private_comes_home_private() {
    let globs = globs(&["*"]);
    let script = "umask 022; touch open; umask 077; mkdir own; touch key run; chmod u+x run";
    let folder = tempdir().unwrap();
    deliver(&archive_of(&globs, &[script]), &globs, &folder).unwrap();
    fs::write(folder.path().join("usual"), "").unwrap();
    let mode = |name| folder.path().join(name).metadata().unwrap().mode() & 0o777;
    assert_eq!(["key", "run", "own", "open"].map(mode), [0o600, 0o700, 0o700, mode("usual")]);
}

#[test]
fn a_file_that_replaces_another_is_private_if_either_was() {
    let globs = globs(&["*"]);
    let cases = [
        (0o664, 0o600, 0o600),
        (0o775, 0o640, 0o770),
        (0o600, 0o644, 0o600),
        (0o666, 0o644, 0o666),
    ];
    for (old, left, expected) in cases {
        let folder = tempdir().unwrap();
        let key = folder.path().join("results/key");
        fs::create_dir(folder.path().join("results")).unwrap();
        fs::write(&key, "old").unwrap();
        fs::set_permissions(&key, fs::Permissions::from_mode(old)).unwrap();
        let script = format!("mkdir results; echo new >results/key; chmod {left:o} results/key");
        deliver(&archive_of(&globs, &[&script]), &globs, &folder).unwrap();
        assert_eq!(key.metadata().unwrap().mode() & 0o777, expected, "{left:o} over {old:o}");
    }
}

#[test]
fn a_file_that_only_its_dot_keeps_from_a_glob_is_named_and_a_cache_is_not() {
    let left_by = |texts: &[&str]| {
        let globs = globs(texts);
        let archive = archive_of(&globs, &["mkdir .cache; touch .cache/x .result a.out"]);
        let folder = tempdir().unwrap();
        let staged = Staged::unpack(&archive, &globs, folder.path(), &mut io::sink()).unwrap();
        staged.uncollected.clone().map(|left| left.first_path)
    };
    assert_eq!(left_by(&["*"]), Some(".result".into()));
    assert_eq!(left_by(&["*", ".result"]), None);
    assert_eq!(left_by(&["*.out"]), None);
}

#[test]
fn a_file_that_only_its_folders_dot_keeps_from_a_glob_is_named_last() {
    let left_by = |texts: &[&str]| {
        let globs = globs(texts);
        let script = "mkdir -p .cache .config/matplotlib .empty .gridspan-own .zarr/a
                      touch .cache/x.png .config/matplotlib/rc .gridspan-own/x .zarr/a/b.png a.out";
        let folder = tempdir().unwrap();
        let archive = archive_of(&globs, &[script]);
        let staged = Staged::unpack(&archive, &globs, folder.path(), &mut io::sink()).unwrap();
        staged.uncollected.clone().map(|left| left.first_path)
    };
    for texts in [&["*"][..], &["*", ".other"], &["*.out", "**/*.png"]] {
        assert_eq!(left_by(texts), Some(".zarr/a/b.png".into()), "{texts:?}");
    }
    assert_eq!(left_by(&["**/*.png"]), Some("a.out".into()));
    assert_eq!(left_by(&["*", ".zarr"]), None);
    assert_eq!(left_by(&["*.out"]), None);
}

#[test]
fn odd_and_long_names_keep_their_bytes() {
    let globs = globs(&["*"]);
    let long = "é".repeat(120);
    let script =
        format!(r#"echo 1 >"$(printf 'a\377\n -b')"; mkdir {long}; echo 2 >{long}/{long}"#);
    let folder = tempdir().unwrap();
    deliver(&archive_of(&globs, &[&script]), &globs, &folder).unwrap();
    assert_eq!(fs::read(folder.path().join(OsStr::from_bytes(b"a\xff\n -b"))).unwrap(), b"1\n");
    assert_eq!(fs::read(folder.path().join(&long).join(&long)).unwrap(), b"2\n");
}

#[test]
fn a_kernels_links_and_pipes_are_neither_followed_nor_collected() {
    let outside = tempdir().unwrap();
    fs::write(outside.path().join("other"), "not the kernel's").unwrap();
    let globs = globs(&["*", "folder/*"]);
    let script =
        format!("ln -s {0} folder; ln -s {0}/other file; mkfifo pipe", outside.path().display());
    let folder = tempdir().unwrap();
    let archive = archive_of(&globs, &[&script]);
    let staged = Staged::unpack(&archive, &globs, folder.path(), &mut io::sink()).unwrap();
    assert_eq!(staged.uncollected.as_ref().unwrap().first_path, Path::new("file"));
    staged.place().unwrap();
    assert!(listing(folder.path()).is_empty());
    assert_eq!(listing(outside.path()), ["other"]);
}

#[test]
fn two_chunks_that_leave_one_name_are_both_named_and_nothing_is_written() {
    let globs = globs(&["*"]);
    let file = "touch x";
    let within = "mkdir -p x/y; touch x/y/z";
    for (earlier, later) in [(file, file), (file, within), (within, file)] {
        let folder = tempdir().unwrap();
        let archive = archive_of(&globs, &["touch a", earlier, "touch b", later]);
        let why = deliver(&archive, &globs, &folder).unwrap_err().to_string();
        assert!(why.starts_with("chunks 1 and 3 have both left \"x\""), "{why}");
        assert!(listing(folder.path()).is_empty());
    }
}

#[test]
fn an_archive_with_a_name_that_was_not_asked_for_writes_nothing() {
    let globs = globs(&["results/*", ".*"]);
    let regular = ["../up", "results/a/../../../up", "other", ".gridspan-draft/x", ".gridspan/x"];
    let regular = regular.map(|name| (name, tar::EntryType::Regular));
    let special = [tar::EntryType::Symlink, tar::EntryType::Link].map(|kind| ("results/a", kind));
    for (name, kind) in regular.into_iter().chain(special) {
        let mut archive = archive_of(&globs, &["mkdir results; touch results/sound"]);
        let mut header = tar::Header::new_gnu();
        header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
        header.set_entry_type(kind);
        header.set_size(0);
        header.set_mode(0o644);
        header.set_cksum();
        archive.write_all(header.as_bytes()).unwrap();
        let parent = tempdir().unwrap();
        let folder = TempDir::new_in(&parent).unwrap();
        let why = deliver(&archive, &globs, &folder).unwrap_err().to_string();
        assert!(why.contains("which no chunk may leave"), "{name}: {why}");
        assert_eq!(listing(parent.path()), [folder.path().file_name().unwrap().to_str().unwrap()]);
    }
}

#[test]
fn an_archive_that_is_cut_short_writes_nothing() {
    let globs = globs(&["*"]);
    let archive = archive_of(&globs, &["touch a; seq 1000 >b"]);
    archive.set_len(2048).unwrap();
    let folder = tempdir().unwrap();
    assert!(deliver(&archive, &globs, &folder).is_err());
    assert!(listing(folder.path()).is_empty());
}

#[test]
fn whatever_is_in_the_way_stops_the_delivery_before_any_file_is_moved() {
    let globs = globs(&["*"]);
    let archive = archive_of(&globs, &["mkdir results; touch a results/b z"]);
    let outside = tempdir().unwrap();
    type Make<'a> = &'a dyn Fn(PathBuf) -> io::Result<()>;
    let obstacles: [(&str, Make); 3] = [
        ("results", &|path| symlink(outside.path(), path)),
        ("results", &|path| fs::write(path, "mine")),
        ("z", &fs::create_dir),
    ];
    for (name, make) in obstacles {
        let folder = tempdir().unwrap();
        make(folder.path().join(name)).unwrap();
        let why = deliver(&archive, &globs, &folder).unwrap_err().to_string();
        assert!(why.contains(&format!("{name}\" is ")), "{why}");
        assert_eq!(listing(folder.path()), [name]);
        assert!(listing(outside.path()).is_empty());
    }
}

#[test]
fn a_file_with_other_bytes_is_kept_aside_and_a_second_delivery_keeps_nothing() {
    let globs = globs(&["results/*"]);
    let script = "mkdir results; for n in $(seq 100); do echo new >results/$n; done";
    let archive = archive_of(&globs, &[script]);
    let outside = tempdir().unwrap();
    let folder = tempdir().unwrap();
    let results = folder.path().join("results");
    fs::create_dir(&results).unwrap();
    fs::write(results.join("1"), "new\nand more").unwrap();
    fs::set_permissions(results.join("1"), fs::Permissions::from_mode(0o600)).unwrap();
    fs::write(outside.path().join("linked"), "linked").unwrap();
    symlink(outside.path().join("linked"), results.join("2")).unwrap();
    fs::write(results.join("mine"), "mine").unwrap();

    let replaced = deliver(&archive, &globs, &folder).unwrap().unwrap();
    assert_eq!(replaced.files, 2);
    assert_eq!(fs::read(replaced.kept_in.join("results/1")).unwrap(), b"new\nand more");
    assert_eq!(fs::read(outside.path().join("linked")).unwrap(), b"linked");
    assert_eq!(deliver(&archive, &globs, &folder).unwrap(), None);
    assert_eq!(listing(&results).len(), 101);
    assert_eq!(fs::read(results.join("2")).unwrap(), b"new\n");
    assert_eq!(results.join("1").metadata().unwrap().mode() & 0o777, 0o600);
}

#[test]
fn a_glob_that_leaves_the_working_folder_or_would_match_nothing_is_refused() {
    for text in ["", ".", "/tmp/*", "~/x", "../*", "a/../../b", "a/*.{out,err}", "$ID.out", "a["] {
        assert!(Globs::normalised(text).is_err(), "{text}");
    }
    assert_eq!(Globs::normalised("./results//").unwrap(), "results");
}
