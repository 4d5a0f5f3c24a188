//! What lies under an export, and still is not for every user.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use gridspan_model::export::FILE_NAME;
use gridspan_storage::{
    base::{Search, Secrets, find_secret},
    exports,
    hidden::{mark_private, memory_folder_name},
    input::FileSource,
};
use tempfile::TempDir;

fn export_with(names: &str) -> (TempDir, PathBuf) {
    let folder = TempDir::new().unwrap();
    let export = folder.path().canonicalize().unwrap();
    for path in names.split_whitespace().map(|name| export.join(name)) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "x").unwrap();
    }
    (folder, export)
}

fn source(exports: &[PathBuf], hidden: &[PathBuf]) -> FileSource {
    let site = "north".parse().unwrap();
    FileSource { site, exports: exports.into(), hidden: Some(hidden.into()) }
}

fn is_served(source: &FileSource, path: &Path) -> bool {
    let is_listed = source.find(path).is_ok();
    assert_eq!(source.describe(path.into()).is_ok(), is_listed, "{path:?}");
    is_listed
}

#[test]
fn what_a_host_hides_is_no_input_unless_it_is_exported_itself() {
    let (_folder, export) = export_with("plain licence keys/one keys/public/two");
    let at = |name: &str| export.join(name);
    symlink("keys/one", at("link")).unwrap();
    let source = source(&[at(""), at("keys/public")], &[at("licence"), at("keys")]);
    for name in ["licence", "keys/one", "link", "keys/public/../one", "keys/o*"] {
        assert!(!is_served(&source, &at(name)), "{name}");
    }
    assert!(is_served(&source, &at("plain")) && is_served(&source, &at("keys/public/two")));
}

#[test]
fn a_daemons_files_under_an_export_reach_no_job() {
    let (_folder, export) = export_with(
        "node.log data/blobs/result data/surveys/shot host/node/key.pem host/node/authority.pem \
         host/node/gridspan.toml host/node.log",
    );
    let at = |name: &str| export.join(name);
    mark_private(&at("data")).unwrap();
    let account = std::os::unix::fs::MetadataExt::uid(&export.metadata().unwrap());
    let model = format!("{}/model", memory_folder_name(account));
    fs::create_dir(at(&model).parent().unwrap()).and_then(|()| fs::write(at(&model), "x")).unwrap();
    let source = source(&[at(""), at("data/surveys")], &[]);
    for name in ["data/blobs/result", "host/node/gridspan.toml", "host/node.log", &model] {
        assert!(!is_served(&source, &at(name)), "{name}");
        assert!(Secrets::default().covers(&export, &at(name), None), "{name}");
        assert!(is_served(&FileSource::unrestricted(source.site), &at(name)), "{name}");
    }
    assert!(Search::default().run(&export, &[]).secrets.contains(&at("data")));
    assert!(is_served(&source, &at("node.log")) && is_served(&source, &at("data/surveys/shot")));
}

#[test]
fn the_rules_of_an_inner_export_hold_on_a_host_that_lists_only_the_outer_one() {
    let (_folder, export) = export_with("open/shot private/deep/shot");
    let at = |name: &str| export.join(name);
    symlink("private/deep/shot", at("latest")).unwrap();
    fs::write(at(FILE_NAME), "immutable = true").unwrap();
    fs::write(at("private").join(FILE_NAME), "users = ['ada']").unwrap();
    let source = source(&[at("")], &[]);
    let (eve, here) = ("eve@north".parse().unwrap(), source.site);
    for (name, admits) in [("open/shot", true), ("private/deep/shot", false), ("latest", false)] {
        let listed = source.list(&export, name.as_ref()).unwrap().rules;
        let file = exports::open(&source.exports, &at(name)).unwrap();
        let read = exports::rules_for(&source.exports, &file).unwrap();
        assert_eq!([listed.admits(eve, here), read.admits(eve, here)], [admits; 2], "{name}");
        assert!(read.immutable);
    }
    let of_folder = exports::rules_at(&source.exports, &at("private")).unwrap().unwrap();
    assert!(!of_folder.admits(eve, here));
    fs::write(at("private").join(FILE_NAME), "user = ['ada']").unwrap();
    assert!(source.list(&export, "lat*".as_ref()).is_err());
}

#[test]
fn a_key_is_found_behind_any_number_of_files_and_a_crowd_of_keys_hides_only_its_folder() {
    let folder = tempfile::tempdir().unwrap();
    let top = folder.path().canonicalize().unwrap();
    let key = top.join("old/ada/.ssh");
    fs::create_dir_all(&key).unwrap();
    (0..21_000).for_each(|shot| fs::write(top.join(format!("shot{shot}")), "").unwrap());
    assert_eq!(find_secret(&top), Some(key.clone()));

    let crowd = top.join("old/eve");
    fs::create_dir(&crowd).unwrap();
    (0..10_001)
        .for_each(|copy| fs::write(crowd.join(format!(".root-key.pem.{copy}")), "").unwrap());
    assert_eq!(Search::default().run(&top, &[]).secrets, [key, crowd].into());
}
