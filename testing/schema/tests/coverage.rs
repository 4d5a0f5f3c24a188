//! No record escapes the schema tests by being left out of them.

use std::{fs, path::PathBuf};

use gridspan_schema::{releases, schemas};
use walkdir::WalkDir;

/// The product's source files and their texts.
fn sources() -> Vec<(String, String)> {
    let files =
        WalkDir::new(schemas().join("../../crates").canonicalize().unwrap()).into_iter().flatten();
    let paths = files.map(|it| it.path().display().to_string());
    let paths = paths.filter(|it| it.contains("/src/") && it.ends_with(".rs"));
    paths.map(|path| (path.clone(), fs::read_to_string(path).unwrap())).collect()
}

fn records(release: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(schemas().join(release)).into_iter().flatten().flatten();
    files.map(|it| it.path()).filter(|it| it.extension().is_some_and(|it| it == "txt")).collect()
}

#[test]
fn every_record_still_has_its_test() {
    let (sources, releases) = (sources(), releases());
    assert!(!releases.is_empty());
    for record in releases.iter().flat_map(|release| records(release)) {
        let call = format!("keep!({},", record.file_stem().unwrap().display());
        assert!(sources.iter().any(|(_, text)| text.contains(&call)), "nothing has `{call}`");
    }
}
