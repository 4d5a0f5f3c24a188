//! No type escapes the schema tests by being left out of them.

use std::{fs, path::PathBuf};

use gridspan_schema::{RELEASE, releases, schemas};
use walkdir::WalkDir;

/// Sources whose types never pass from one release to another in the codec.
const EXEMPT: &[&str] = &[
    // TOML that people write, and a web page's query.
    "/config.rs",
    "/caps.rs",
    "/policy.rs",
    // Signed TOML, which the upgrade tests read.
    "model/src/membership.rs",
    "/workload/",
    "/options/file.rs",
    "/dashboard/",
    // Between a process and its own fork.
    "/sandbox/",
    // Bulk bytes that are borrowed. Their own test keeps their bytes.
    "/exchange.rs",
    // Read only by a fuzz target.
    "/broadcast/mod.rs",
];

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

/// Only a release is checked. Between releases a new type has nothing to be compatible with.
#[test]
fn a_release_records_every_type_that_it_reads() {
    let recorded: String =
        records(RELEASE).iter().map(|it| fs::read_to_string(it).unwrap()).collect();
    let mut missing = Vec::new();
    for (path, text) in sources().iter().filter(|_| !recorded.is_empty()) {
        if EXEMPT.iter().any(|part| path.contains(part)) {
            continue;
        }
        let file = path.rsplit_once("/src").unwrap().1.trim_end_matches(".rs");
        let module = file.trim_end_matches("/mod").trim_end_matches("/lib").replace('/', "::");
        let product = text.split("mod tests {").next().unwrap();
        for after in product.split("Deserialize)]").skip(1) {
            let head = after
                .lines()
                .map(str::trim)
                .find(|it| !it.is_empty() && !it.starts_with(['#', '/']));
            let is_converted = after.trim_start().starts_with("#[serde(from");
            // A newtype has the layout of what is inside it.
            let Some(head) = head.filter(|_| !is_converted).and_then(|it| it.strip_suffix(" {"))
            else {
                continue;
            };
            let name = format!("{module}::{}", head.rsplit(' ').next().unwrap());
            if !recorded.contains(&format!("{name}\n")) {
                missing.push(format!("{name} in {path}"));
            }
        }
    }
    assert!(missing.is_empty(), "no `keep!` reaches these: {missing:#?}");
}
