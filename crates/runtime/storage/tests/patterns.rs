//! A glob names every file that it should, once, or is refused.

use std::{
    ffi::OsStr,
    fs,
    os::unix::{
        ffi::OsStrExt,
        fs::{PermissionsExt, symlink},
    },
    path::Path,
};

use gridspan_storage::input::FileSource;
use tempfile::TempDir;

fn export_with(names: &[&[u8]]) -> TempDir {
    let export = TempDir::new().unwrap();
    for name in names {
        let path = export.path().join(OsStr::from_bytes(name));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "x").unwrap();
    }
    export
}

fn find(export: &TempDir, pattern: &str) -> Result<String, String> {
    let file_source = FileSource {
        site: "north".parse().unwrap(),
        exports: vec![export.path().into()],
        hidden: Some(Vec::new()),
    };
    let name = |path: &Path| path.strip_prefix(export).unwrap().display().to_string();
    let names: Vec<_> =
        file_source.find(Path::new(pattern))?.iter().map(|it| name(&it.path)).collect();
    Ok(names.join(" "))
}

#[test]
fn a_glob_is_expanded_as_a_shell_would() {
    let export = export_with(&[b"a1", b"a2", b".a3", b"a4/a5", b"b/c/a6", b".d/a7", b"e[1]/a8"]);
    for (pattern, expected) in [
        ("*", "a1 a2"),
        (".a?", ".a3"),
        ("a[!1]", "a2"),
        ("a[^1]", "a2"),
        ("[^b][1^]", "a1"),
        ("e[[^]1]/*", "e[1]/a8"),
        ("*/a5", "a4/a5"),
        ("*/*", "a4/a5 e[1]/a8"),
        ("**/a*", "a1 a2 a4/a5 b/c/a6 e[1]/a8"),
        ("**/**/a6", "b/c/a6"),
        ("e[1]/*", "e[1]/a8"),
        ("b/*/../../a1", "b/c/../../a1"),
        ("absent/*", ""),
        ("absent", ""),
    ] {
        assert_eq!(find(&export, pattern).as_deref(), Ok(expected), "{pattern}");
    }
    assert!(find(&export, "absent/a[").is_err());
}

#[test]
fn a_name_that_is_not_text_is_refused_if_it_matches_and_else_does_no_harm() {
    let export = export_with(&[b"shot-1", b"shot-\xe9", b"notes", b"\xe9/part"]);
    assert_eq!(find(&export, "n*").unwrap(), "notes");
    for pattern in ["shot-*", "*/part", "**/part"] {
        assert!(find(&export, pattern).unwrap_err().contains("UTF-8"), "{pattern}");
    }
}

#[test]
fn a_link_back_to_a_folder_above_doubles_no_file() {
    let export = export_with(&[b"in/shot", b"other/shot"]);
    symlink(export.path().join("in"), export.path().join("in/again")).unwrap();
    symlink(export.path().join("other"), export.path().join("in/more")).unwrap();
    assert_eq!(find(&export, "in/**/shot").unwrap(), "in/more/shot in/shot");
}

#[test]
fn a_long_search_spares_other_hosts_unless_it_met_a_link_that_may_lead_elsewhere_for_them() {
    let export = export_with(&[b"in/shot"]);
    let root = export.path().canonicalize().unwrap();
    let file_source = FileSource {
        site: "north".parse().unwrap(),
        exports: vec![root.clone()],
        hidden: Some(Vec::new()),
    };
    let spares_others = || file_source.list(&root, Path::new("*/*")).unwrap().spares_others;
    assert!(!spares_others());
    (0..10_000)
        .for_each(|it| fs::hard_link(root.join("in/shot"), root.join(format!("in/{it}"))).unwrap());
    assert!(spares_others());
    symlink("/a-disk-of-another-host", root.join("more")).unwrap();
    assert!(!spares_others());
}

/// Makes this thread obey files' modes, even as root.
fn drop_capabilities() {
    const VERSION_3: u32 = 0x2008_0522;
    let (header, none) = ([VERSION_3, 0], [0u32; 6]);
    // SAFETY: the arrays have the layouts of the call's header and its two sets, and outlive it.
    assert_eq!(unsafe { libc::syscall(libc::SYS_capset, header.as_ptr(), none.as_ptr()) }, 0);
}

#[test]
fn a_glob_that_could_match_in_a_closed_folder_is_refused() {
    let export = export_with(&[b"in/a/day/shot", b"in/b/day/shot", b"linked/a/shot"]);
    let closed = export.path().join("in/b");
    symlink(closed.join("day"), export.path().join("linked/b")).unwrap();
    let patterns = ["in/*/day/shot", "in/*/day/*", "in/*/*/shot", "in/**/shot", "linked/*/shot"];
    drop_capabilities();
    for pattern in patterns {
        assert_eq!(find(&export, pattern).unwrap().split(' ').count(), 2, "{pattern}");
    }

    fs::set_permissions(&closed, fs::Permissions::from_mode(0o000)).unwrap();
    let found = patterns.map(|pattern| (pattern, find(&export, pattern)));
    let (beside, plain) = (find(&export, "in/a/*/shot"), find(&export, "in/b/day/shot"));
    fs::set_permissions(&closed, fs::Permissions::from_mode(0o700)).unwrap();
    for (pattern, found) in found {
        assert!(found.as_ref().is_err_and(|why| why.contains("denied")), "{pattern}: {found:?}");
    }
    assert_eq!([beside.unwrap(), plain.unwrap()], ["in/a/day/shot", ""]);
}

#[test]
fn a_glob_that_leads_through_the_same_folders_in_countless_ways_is_refused() {
    let export = tempfile::tempdir().unwrap();
    for line in 0..100 {
        std::fs::create_dir(export.path().join(line.to_string())).unwrap();
    }
    std::fs::write(export.path().join("shots"), "").unwrap();
    let source = FileSource {
        site: "a".parse().unwrap(),
        exports: vec![export.path().into()],
        hidden: Some(Vec::new()),
    };
    let find = |levels| source.find(&export.path().join("*/../".repeat(levels) + "shots"));
    assert_eq!(find(1).unwrap().len(), 100);
    assert!(find(3).is_err_and(|why| why.contains("the same folders too often")));
    // Steps that list nothing count too.
    let tail = export.path().join("*/../".to_owned() + &"0/../".repeat(300) + "shots");
    assert!(source.find(&tail).is_err_and(|why| why.contains("the same folders too often")));
}

#[test]
fn a_glob_too_deep_for_the_stack_is_refused() {
    let export = export_with(&[b"shot"]);
    assert_eq!(find(&export, &("**/".repeat(100) + "shot")).as_deref(), Ok("shot"));
    let refusal = find(&export, &("**/".repeat(30_000) + "shot")).unwrap_err();
    assert!(refusal.ends_with("more than 200 wildcards or nested folders"), "{refusal}");
}

#[test]
fn a_link_into_a_folder_whose_name_is_not_utf8_is_refused() {
    let export = export_with(&[b"bl\xe5/shot"]);
    symlink(OsStr::from_bytes(b"bl\xe5"), export.path().join("link")).unwrap();
    assert!(find(&export, "link/shot").unwrap_err().contains("not UTF-8"));
}
