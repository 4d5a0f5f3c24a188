//! Kills a delivery at each of its steps, or edits the folder there, as an ordinary account.

use std::{cell::RefCell, collections::BTreeMap, panic};

use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
use walkdir::WalkDir;

use super::*;

type Action = Box<dyn FnOnce()>;

thread_local! {
    /// What happens after so many more steps.
    static PLANNED: RefCell<Option<(usize, Action)>> = const { RefCell::new(None) };
}

pub fn at_step() {
    match PLANNED.take() {
        Some((0, action)) => action(),
        planned => PLANNED.set(planned.map(|(steps, action)| (steps - 1, action))),
    }
}

/// Returns the delivery's conflicts, unless it was killed, and whether it came as far as that step.
fn deliver(
    scene: &Scene,
    step: usize,
    action: impl FnOnce() + 'static,
) -> (Option<Vec<String>>, bool) {
    PLANNED.set(Some((step, Box::new(action))));
    let outcome = panic::catch_unwind(panic::AssertUnwindSafe(|| scene.commit()));
    (outcome.inspect_err(|it| assert!(it.is::<Killed>())).ok(), PLANNED.take().is_none())
}

struct Killed;

fn kill() {
    panic::resume_unwind(Box::new(Killed))
}

/// Root ignores modes. This thread, and those that it starts, no longer do.
pub fn become_ordinary() {
    let mut sets = capabilities(None).unwrap();
    sets.effective = CapabilitySet::empty();
    set_capabilities(None, sets).unwrap();
}

/// The user's files, each of which holds its own name.
const FILES: [&str; 10] = [
    "a",
    "b",
    "archive/count",
    "folder/inner",
    "gone/removed",
    "input",
    "log",
    "rewritten",
    "to-folder",
    "unfollowed",
];

/// A job that has done a little of everything. It runs in memory, where syncs cost nothing.
fn scene() -> Scene {
    let mut scene = Scene(tempfile::tempdir_in("/dev/shm").unwrap(), Vec::new());
    for name in FILES {
        fs::create_dir_all(scene.at(name).parent().unwrap()).unwrap();
        fs::write(scene.at(name), name).unwrap();
    }
    scene.set_mode("archive", 0o555);
    for (from, to) in
        [("b", "a"), ("input", "archive/input"), ("a", "b"), ("folder/inner", "inner")]
    {
        scene.write(to, from);
        scene.began_as(from, true);
    }
    ["archive/count", "folder", "rewritten"].iter().for_each(|name| scene.write(name, "job"));
    ["folder/inner", "gone", "gone/removed", "input"]
        .iter()
        .for_each(|it| scene.change(it, None, ""));
    scene.write("log", "log one two");
    scene.change("to-folder", Some(Content::Directory), "");
    scene.last().now.as_mut().unwrap().mode = 0o500;
    scene.write("to-folder/new", "job");
    scene.change("twin", Some(Content::HardLink(RawPath::new("rewritten"))), "");
    scene.1.sort_by(|one, other| one.0.path.cmp(&other.0.path));
    for name in ["log", "unfollowed", "scratch"] {
        scene.follow(name, &[0o644], "log one").unwrap();
    }
    symlink("ada", scene.at("../marker")).unwrap();
    scene
}

/// Each path's mode and text.
fn contents(scene: &Scene) -> BTreeMap<PathBuf, (u32, String)> {
    let entries = WalkDir::new(scene.at("")).min_depth(1).into_iter().map(Result::unwrap);
    let describe = |entry: walkdir::DirEntry| {
        let name = entry.path().strip_prefix(scene.at("")).unwrap().to_owned();
        (
            name,
            (
                entry.metadata().unwrap().mode(),
                fs::read_to_string(entry.path()).unwrap_or_default(),
            ),
        )
    };
    entries.map(describe).collect()
}

fn has_text(scene: &Scene, text: &str) -> bool {
    contents(scene).values().any(|it| it.1 == text)
}

/// Opens the protected folders, which could not be emptied otherwise.
fn remove(scene: Scene) {
    for name in ["archive", "to-folder"] {
        let _ = fs::set_permissions(scene.at(name), Permissions::from_mode(0o700));
    }
}

#[test]
fn a_delivery_that_is_killed_at_any_step_has_lost_nothing_and_is_finished_by_the_next() {
    become_ordinary();
    let whole = scene();
    assert_eq!(whole.commit(), [""; 0]);
    let names =
        ["a", "b", "archive/count", "archive/input", "log", "unfollowed", "scratch", "twin"];
    let texts = ["b", "a", "job", "input", "log one two", "unfollowed", "-", "job"];
    assert_eq!(names.map(|it| whole.text(it)), texts);
    assert_eq!(["archive", "to-folder"].map(|it| whole.mode(it)), [0o555, 0o500]);
    for step in 0.. {
        let scene = scene();
        if !deliver(&scene, step, kill).1 {
            assert!(step > 50);
            remove(scene);
            break;
        }
        for moved in ["a", "b", "input", "folder/inner", "unfollowed"] {
            assert!(has_text(&scene, moved), "{moved} after step {step}");
        }
        let is_replaced = ["archive/count", "rewritten"].iter().all(|it| scene.text(it) == "job");
        assert!(is_replaced || FILES.iter().all(|it| has_text(&scene, it)), "step {step}");
        let conflicts = match scene.at("../marker").is_symlink() {
            true => scene.commit(),
            false => abandon(&scene.target(), "j").unwrap().0,
        };
        assert_eq!((conflicts, contents(&scene)), (vec![], contents(&whole)), "step {step}");
        remove(scene);
    }
    remove(whole);
}

#[test]
fn what_the_user_writes_at_any_step_is_kept() {
    become_ordinary();
    let edited =
        ["a", "rewritten", "gone/removed", "input", "log", "scratch", "folder/inner", "inner"];
    for (step, replaces) in (0..).flat_map(|step| [(step, false), (step, true)]) {
        let scene = scene();
        let (written, record) = std::sync::mpsc::channel();
        let (paths, new) = (edited.map(|name| (name, scene.at(name))), scene.at("../new"));
        let edit = move || {
            for (name, path) in paths {
                let row = format!("<row for {name}>");
                let outcome = match replaces {
                    true => fs::write(&new, &row).and_then(|()| fs::rename(&new, path)),
                    false => File::options()
                        .create(true)
                        .append(true)
                        .open(path)
                        .and_then(|mut it| it.write_all(row.as_bytes())),
                };
                let _ = outcome.map(|()| written.send(row));
            }
        };
        let is_reached = deliver(&scene, step, edit).1;
        let found = contents(&scene);
        assert!(found.keys().all(|it| !it.to_string_lossy().contains(".gridspan")), "{found:?}");
        for row in record.try_iter() {
            assert!(
                found.values().any(|it| it.1.contains(&row)),
                "{row} at step {step}: {found:?}"
            );
        }
        remove(scene);
        if !is_reached {
            break;
        }
    }
}

#[test]
fn a_kill_at_any_step_of_copying_a_log_is_no_conflict_unless_the_user_then_edits_it() {
    for (name, is_edited) in [("old", false), ("new", false), ("old", true), ("new", true)] {
        for step in 0.. {
            let mut scene = Scene::new(&["old"]);
            scene.write(name, "one two");
            symlink("ada", scene.at("../marker")).unwrap();
            PLANNED.set(Some((step, Box::new(kill))));
            let copy = panic::AssertUnwindSafe(|| scene.follow(name, &[0o644], "one").unwrap());
            let was_killed = panic::catch_unwind(copy).is_err();
            PLANNED.take();
            if is_edited {
                fs::write(scene.at(name), "mine").unwrap();
            }
            assert_eq!(scene.commit().is_empty(), !is_edited, "{name}, step {step}");
            let texts = [name, &format!("{name}.before-j")].map(|it| scene.text(it));
            assert_eq!(texts, ["one two", if is_edited { "mine" } else { "-" }], "step {step}");
            if !was_killed {
                break;
            }
        }
    }
}
