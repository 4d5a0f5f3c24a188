//! Deliveries among another account's files. Only root can give a file away, so under any other
//! account these tests end at once.

use std::os::unix::fs::chown;

use super::{interrupted::become_ordinary, *};

/// False if it cannot be done.
fn give_away(scene: &Scene, modes: &[(&str, u32)]) -> bool {
    modes.iter().all(|&(name, mode)| {
        scene.set_mode(name, mode);
        chown(scene.at(name), Some(4321), Some(4321)).is_ok()
    })
}

/// On a thread of its own, so that root can still clear up.
fn as_ordinary<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let work = || {
        become_ordinary();
        work()
    };
    std::thread::scope(|scope| scope.spawn(work).join().unwrap())
}

#[test]
fn a_file_that_the_user_may_not_write_is_left_alone_unless_the_job_only_replaced_it() {
    for was_copied in [false, true] {
        let names = ["written", "open", "replaced", "moved"];
        let mut scene = Scene::new(&names);
        let modes = names.map(|name| (name, if name == "open" { 0o666 } else { 0o644 }));
        if !give_away(&scene, &modes) {
            return;
        }
        scene.change("moved", None, "");
        scene.write("new", "job");
        scene.began_as("moved", false);
        for name in ["open", "replaced", "written"] {
            scene.write(name, "job");
            if name != "replaced" {
                scene.began_as(name, false);
            }
        }
        let deliver = || {
            assert!(scene.follow("written", &[0o644], "job").is_err());
            let mut target = scene.target();
            target.was_copied = was_copied;
            scene.commit_to(target, true).unwrap()
        };
        let conflicts = as_ordinary(deliver);
        assert_eq!(conflicts.len(), 2 + usize::from(was_copied), "{conflicts:?}");
        let replaced = if was_copied { "old" } else { "job" };
        assert_eq!(names.map(|it| scene.text(it)), ["old", "job", replaced, "old"]);
        assert_eq!(["written.from-j", "new"].map(|it| scene.text(it)), ["job"; 2]);
    }
}

#[test]
fn rows_are_added_to_a_colleagues_very_file_since_she_may_have_it_open() {
    let mut scene = Scene::new(&["table"]);
    if give_away(&scene, &[("table", 0o666)]) {
        let hers = fs::File::open(scene.at("table")).unwrap();
        scene.write("table", "old and new");
        scene.began_as("table", false);
        assert_eq!(as_ordinary(|| scene.commit()), [""; 0]);
        assert_eq!(io::read_to_string(hers).unwrap(), "old and new");
    }
}

#[test]
fn so_is_it_rewritten() {
    for text in ["ne", "newer"] {
        let mut scene = Scene::new(&["table"]);
        if give_away(&scene, &[("table", 0o666)]) {
            let hers = fs::File::open(scene.at("table")).unwrap();
            scene.write("table", text);
            scene.began_as("table", false);
            assert_eq!(as_ordinary(|| scene.commit()), [""; 0]);
            assert_eq!(io::read_to_string(hers).unwrap(), text);
        }
    }
}

#[test]
fn so_it_is_if_ranks_had_copies_whose_files_all_come_back_as_new_ones() {
    for text in ["old and new", "new"] {
        let mut scene = Scene::new(&["table"]);
        if give_away(&scene, &[("table", 0o666)]) {
            let hers = fs::File::open(scene.at("table")).unwrap();
            scene.write("table", text);
            let mut target = scene.target();
            target.was_copied = true;
            assert_eq!(as_ordinary(|| scene.commit_to(target, true)).unwrap(), [""; 0]);
            assert_eq!(io::read_to_string(hers).unwrap(), text);
        }
    }
}

#[test]
fn a_colleagues_file_keeps_its_holes() {
    let mut scene = Scene::new(&["volume"]);
    scene.append("volume").set_len(16 << 20).unwrap();
    if give_away(&scene, &[("volume", 0o666)]) {
        let text = &*format!("new{}end", "\0".repeat((16 << 20) - 6)).leak();
        scene.write("volume", text);
        scene.began_as("volume", false);
        assert_eq!(as_ordinary(|| scene.commit()), [""; 0]);
        let found = scene.at("volume").metadata().unwrap();
        assert!(scene.text("volume") == text && found.uid() == 4321);
        assert!(found.blocks() * 512 < 4 << 20, "{} blocks", found.blocks());
    }
}

#[test]
fn pythons_cache_is_left_out_of_a_colleagues_folder() {
    let mut scene = Scene::new(&["tools/grid.py"]);
    for folder in ["__pycache__", "tools/__pycache__"] {
        scene.change(folder, Some(Content::Directory), "");
        scene.write(&format!("{folder}/grid.pyc"), "job");
    }
    if give_away(&scene, &[("tools", 0o755)]) {
        assert_eq!(as_ordinary(|| scene.commit()), [""; 0]);
        let caches = ["__pycache__/grid.pyc", "tools/__pycache__/grid.pyc"];
        assert_eq!(caches.map(|it| scene.text(it)), ["job", "-"]);
    }
}

#[test]
fn a_colleagues_lock_can_be_taken() {
    let mut scene = Scene::new(&[".gridspan-job-+lock"]);
    scene.write("image", "job");
    if give_away(&scene, &[(".gridspan-job-+lock", 0o644)]) {
        assert_eq!((as_ordinary(|| scene.commit()), scene.text("image")), (vec![], "job".into()));
        assert_eq!(scene.target().alone(|| scene.mode(".gridspan-job-+lock")).unwrap(), 0o666);
    }
}

#[test]
fn a_share_gets_its_files_though_the_working_directory_is_a_colleagues() {
    let mut scene = Scene::new(&["survey", "../results/earlier"]);
    let results = scene.at("../results").canonicalize().unwrap();
    scene.write(results.join("image").to_str().unwrap(), "job");
    if give_away(&scene, &[("", 0o755)]) {
        let mut target = scene.target();
        target.shares.push(Share { path: results.clone(), is_file: false });
        as_ordinary(|| target.find_room_for_state());
        assert_eq!(as_ordinary(|| scene.commit_to(target, true)).unwrap(), [""; 0]);
        assert_eq!(scene.text("../results/image"), "job");
        assert_eq!(fs::read_dir(results).unwrap().count(), 2);
    }
}
