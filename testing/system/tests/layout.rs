//! The folders show the architecture only while the crates' dependencies keep to them.

use std::{collections::BTreeMap, path::Path, process::Command};

use serde_json::Value;

/// Each crate's folder, with the folders of the crates that it names, also for its tests.
/// One is left out: unit tests may use the schema checker, since it must see private types.
fn dependencies() -> BTreeMap<String, Vec<String>> {
    let arguments = ["metadata", "--format-version=1", "--no-deps", "--offline"];
    let output = Command::new(env!("CARGO")).args(arguments).output().unwrap();
    let metadata: Value = serde_json::from_slice(&output.stdout).unwrap();
    let root = metadata["workspace_root"].as_str().unwrap();
    let folder = |path: &Path| path.strip_prefix(root).unwrap().display().to_string();
    let one = |package: &Value| {
        let manifest = Path::new(package["manifest_path"].as_str().unwrap());
        let named = package["dependencies"].as_array().unwrap().iter();
        let named = named.filter(|it| it["kind"] != "dev" || it["name"] != "gridspan-schema");
        let paths = named.filter_map(|dependency| dependency["path"].as_str());
        (folder(manifest.parent().unwrap()), paths.map(|path| folder(path.as_ref())).collect())
    };
    metadata["packages"].as_array().unwrap().iter().map(one).collect()
}

/// All that the crates under `prefix` depend on, directly or not.
fn reached_from(prefix: &str) -> Vec<String> {
    let dependencies = dependencies();
    let mut reached: Vec<_> =
        dependencies.keys().filter(|folder| folder.starts_with(prefix)).cloned().collect();
    assert!(!reached.is_empty(), "no crate lies under {prefix}");
    let mut next = 0;
    while let Some(folder) = reached.get(next) {
        for named in &dependencies[folder] {
            if !reached.contains(named) {
                reached.push(named.clone());
            }
        }
        next += 1;
    }
    reached
}

#[test]
fn the_product_depends_on_nothing_under_testing() {
    let reached = reached_from("crates/");
    assert!(reached.iter().all(|folder| folder.starts_with("crates/")), "{reached:?}");
}

#[test]
fn the_decisions_depend_on_no_machinery() {
    let reached = reached_from("crates/core/");
    assert!(reached.iter().all(|folder| folder.starts_with("crates/core/")), "{reached:?}");
}

#[test]
fn clients_and_enrolment_do_without_the_scheduler_and_raft() {
    for folder in ["crates/api/client", "crates/runtime/identity"] {
        let reached = reached_from(folder);
        let barred = ["/catalog", "/scheduler", "/site", "/reduce", "/consensus"];
        let is_barred = |it: &String| barred.iter().any(|name| it.ends_with(name));
        assert!(!reached.iter().any(is_barred), "{folder} reaches {reached:?}");
    }
}

#[test]
fn every_public_type_of_the_product_has_a_comment() {
    let product = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates");
    let files = walkdir::WalkDir::new(product).into_iter().map(|entry| entry.unwrap().into_path());
    let (mut types, mut bare) = (0, Vec::new());
    for file in files.filter(|file| file.extension().is_some_and(|ending| ending == "rs")) {
        let mut is_commented = false;
        for line in std::fs::read_to_string(&file).unwrap().lines() {
            let mut words = line.split(' ');
            if let (Some("pub"), Some("struct" | "enum" | "trait" | "type")) =
                (words.next(), words.next())
            {
                types += 1;
                bare.extend((!is_commented).then(|| format!("{}: {line}", file.display())));
            }
            // Attributes, which may span lines, stand between a comment and its type.
            let is_attribute = ["#[", "    ", ")]"].iter().any(|start| line.starts_with(start));
            is_commented = line.starts_with("///") || (is_commented && is_attribute);
        }
    }
    assert!(types > 0 && bare.is_empty(), "{bare:#?}");
}
