use gridspan_model::folder::RawPath;
use gridspan_storage::base::Secrets;
use tempfile::TempDir;

use super::*;

/// A user's folder `work`, and the changes of a job that has seen it as it is when each is added.
struct Scene(TempDir, Vec<(Change, &'static str)>);

impl Scene {
    fn new(files: &[&str]) -> Self {
        let scene = Self(tempfile::tempdir().unwrap(), Vec::new());
        for name in files {
            fs::create_dir_all(scene.at(name).parent().unwrap()).unwrap();
            fs::write(scene.at(name), "old").unwrap();
        }
        scene
    }

    fn at(&self, name: &str) -> PathBuf {
        self.0.path().canonicalize().unwrap().join("work").join(name)
    }

    fn text(&self, name: &str) -> String {
        fs::read_to_string(self.at(name)).unwrap_or("-".into())
    }

    fn change(&mut self, name: &str, content: Option<Content>, text: &'static str) {
        let (path, was) = (RawPath::new(name), original(&self.at(name)).ok().flatten());
        let now = content.map(|content| Entry { mode: 0o4755, modified: 1, content });
        self.1.push((Change { path, was, now }, text));
    }

    fn write(&mut self, name: &str, text: &'static str) {
        self.change(name, Some(Content::File { bytes: text.len() as u64, extents: vec![] }), text);
    }

    fn target(&self) -> Target {
        Target::new(self.at("x").parent().unwrap(), "j", Secrets::default())
    }

    fn commit(&self) -> Vec<String> {
        let target = self.target();
        fs::create_dir_all(&target.state).unwrap();
        for (number, (_, text)) in self.1.iter().enumerate().filter(|it| !it.1.1.is_empty()) {
            fs::write(target.draft(number), text).unwrap();
        }
        let changes = ChangeSet { changes: self.1.iter().map(|it| it.0.clone()).collect() };
        commit(target, Some(&changes), "j", true, Some(&self.at("../marker"))).unwrap().0
    }
}

#[test]
fn what_the_user_changed_meanwhile_is_kept_and_a_second_run_changes_nothing() {
    let mut scene = Scene::new(&["plain", "edited", "gone/file", "wanted", "becomes-folder"]);
    ["plain", "edited", "both"].iter().for_each(|name| scene.write(name, "job"));
    ["gone", "gone/file", "wanted"].iter().for_each(|name| scene.change(name, None, ""));
    scene.change("becomes-folder", Some(Content::Directory), "");
    scene.write("becomes-folder/file", "job");
    scene.change("twin", Some(Content::HardLink(RawPath::new("plain"))), "");
    for name in ["edited", "wanted", "both"] {
        fs::write(scene.at("new"), "user")
            .and_then(|()| fs::rename(scene.at("new"), scene.at(name)))
            .unwrap();
    }
    for conflicts in [3, 1] {
        assert_eq!(scene.commit().len(), conflicts);
        let names = ["plain", "edited", "both", "becomes-folder/file", "twin"];
        assert_eq!(names.map(|it| scene.text(it)), ["job"; 5]);
        let kept = ["edited.before-j", "both.before-j", "wanted"];
        assert_eq!(kept.map(|it| scene.text(it)), ["user"; 3]);
        assert_eq!(fs::read_dir(scene.at("")).unwrap().count(), 8);
    }
    assert_eq!(scene.at("plain").metadata().unwrap().mode() & 0o7777, 0o755);
}

#[test]
fn a_hostile_change_set_touches_nothing_outside_and_no_key() {
    let mut scene = Scene::new(&["../outside/file", ".ssh/authorized_keys"]);
    symlink("../outside", scene.at("users-link")).unwrap();
    let absolute = scene.at("../outside/file").canonicalize().unwrap();
    for name in ["../outside/file", absolute.to_str().unwrap(), ".ssh/authorized_keys"] {
        scene.write(name, "evil");
    }
    scene.change("users-link/file", None, "");
    scene.change("users-link", Some(Content::Unchanged), "");
    assert_eq!(scene.commit().len(), 3);
    let through_links = [
        ("jobs-link/file", Content::File { bytes: 4, extents: vec![] }, "evil"),
        ("stolen", Content::HardLink(RawPath::new("users-link/file")), ""),
        ("stolen", Content::HardLink(RawPath::new(".ssh/authorized_keys")), ""),
    ];
    for (name, content, text) in through_links {
        scene.1.clear();
        scene.change("jobs-link", Some(Content::Link(RawPath::new("../outside"))), "");
        scene.change(name, Some(content), text);
        let (target, changes) = (scene.target(), scene.1.iter().map(|it| it.0.clone()).collect());
        fs::create_dir_all(&target.state).and_then(|()| fs::write(target.draft(1), text)).unwrap();
        assert!(commit(target, Some(&ChangeSet { changes }), "j", true, None).is_err(), "{name}");
    }
    assert_eq!([scene.text("../outside/file"), scene.text(".ssh/authorized_keys")], ["old"; 2]);
    assert_ne!(scene.at("../outside").metadata().unwrap().mtime(), 0);
}

#[test]
fn a_followed_log_is_completed_in_place_and_one_that_the_job_did_not_leave_is_undone() {
    let mut scene = Scene::new(&["log", "input"]);
    scene.write("log", "one two");
    let mut followed = Followed::load(&scene.target().state);
    for name in ["log", "input", "scratch"] {
        followed.begin(name.as_ref(), &scene.at(name)).unwrap();
        let _ = fs::remove_file(scene.at(name));
        fs::write(scene.at(name), "one").unwrap();
        followed.note_written(name.as_ref(), &scene.at(name)).unwrap();
    }
    let reader = File::open(scene.at("log")).unwrap();
    assert_eq!(scene.commit(), [""; 0]);
    assert_eq!(io::read_to_string(reader).unwrap(), "one two");
    assert_eq!(["input", "scratch"].map(|it| scene.text(it)), ["old", "-"]);
}

#[test]
fn a_copy_whose_record_a_crash_prevented_is_no_conflict_unless_the_user_edits_it() {
    let mut scene = Scene::new(&["input"]);
    let mut followed = Followed::load(&scene.target().state);
    ["log", "edited"].iter().for_each(|name| scene.write(name, "one two"));
    for name in ["log", "edited", "scratch"] {
        followed.begin(name.as_ref(), &scene.at(name)).unwrap();
        fs::write(scene.at(name), "\0\0\0").unwrap();
        followed.sign(name.as_ref(), &File::open(scene.at(name)).unwrap()).unwrap();
    }
    fs::write(scene.at("edited"), "user").unwrap();
    assert_eq!(scene.commit().len(), 1);
    let names = ["log", "edited.before-j", "scratch"];
    assert_eq!(names.map(|it| scene.text(it)), ["one two", "user", "-"]);
}

#[test]
fn the_same_change_by_another_job_is_a_conflict_but_only_at_the_first_delivery() {
    let mut scene = Scene::new(&["table", "task"]);
    scene.change("lock", Some(Content::Directory), "");
    scene.change("owner", Some(Content::Link(RawPath::new("me"))), "");
    scene.write("table", "old row");
    scene.change("task", None, "");
    assert_eq!(scene.commit(), [""; 0]);
    symlink("ada", scene.at("../marker")).unwrap();
    assert_eq!(scene.commit().len(), 4);
    assert_eq!([scene.text("table"), scene.text("table.before-j")], ["old row"; 2]);
    assert_eq!(scene.commit(), [""; 0]);
}

#[test]
fn a_folder_that_was_made_for_a_followed_log_is_no_conflict() {
    let mut scene = Scene::new(&["input"]);
    scene.change("logs", Some(Content::Directory), "");
    symlink("ada", scene.at("../marker")).unwrap();
    Followed::load(&scene.target().state).begin("logs".as_ref(), &scene.at("logs")).unwrap();
    fs::create_dir(scene.at("logs")).unwrap();
    assert_eq!(scene.commit(), [""; 0]);
}
