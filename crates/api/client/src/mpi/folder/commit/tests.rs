mod colleagues;
mod interrupted;

use std::{
    fs::{File, Permissions},
    io::Write,
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink},
};

use gridspan_model::folder::{Content, Entry, Origin, Share};
use gridspan_storage::base::{Secrets, digest_of_file, original};
use tempfile::TempDir;

pub use self::interrupted::at_step;
use super::{super::follow, *};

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
        let digest = digest_of_file(&self.at(name)).ok();
        self.1.push((Change { digest, ..Change::new(path, was, now) }, text));
    }

    fn last(&mut self) -> &mut Change {
        &mut self.1.last_mut().unwrap().0
    }

    /// The file of the last change began as `from`.
    fn began_as(&mut self, from: &str, is_intact: bool) {
        let original = original(&self.at(from)).unwrap().unwrap();
        let entry = self.last().now.as_mut().unwrap();
        (entry.mode, entry.modified) = (original.mode, original.modified);
        self.last().origin = Some(Origin { path: RawPath::new(from), original, is_intact });
    }

    fn follow(&self, name: &str, modes: &[u32], text: &str) -> io::Result<bool> {
        follow::write(&self.target(), (name.as_ref(), modes), 0, (&[], text.as_bytes()))
    }

    fn set_mode(&self, name: &str, mode: u32) {
        fs::set_permissions(self.at(name), Permissions::from_mode(mode)).unwrap();
    }

    fn mode(&self, name: &str) -> u32 {
        self.at(name).metadata().unwrap().mode() & 0o7777
    }

    fn append(&self, name: &str) -> File {
        File::options().append(true).open(self.at(name)).unwrap()
    }

    fn write(&mut self, name: &str, text: &'static str) {
        self.change(name, Some(Content::File { bytes: text.len() as u64, extents: vec![] }), text);
    }

    fn target(&self) -> Target {
        Target::new(self.at("x").parent().unwrap(), "j", Secrets::default())
    }

    fn commit(&self) -> Vec<String> {
        self.commit_to(self.target(), true).unwrap()
    }

    fn commit_to(&self, target: Target, is_own: bool) -> Result<Vec<String>, Error> {
        target.make_shelf().unwrap();
        target.remove_drafts();
        for (number, (_, text)) in self.1.iter().enumerate().filter(|it| !it.1.1.is_empty()) {
            fs::write(target.draft(number), text).unwrap();
        }
        let changes = ChangeSet {
            changes: self.1.iter().map(|it| it.0.clone()).collect(),
            ..ChangeSet::default()
        };
        commit(
            &target,
            (Some(&changes), Box::new(|_| Ok(()))),
            "j",
            is_own,
            Some(&self.at("../marker")),
        )
        .map(|it| it.0)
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
        target.make_shelf().and_then(|()| fs::write(target.draft(1), text)).unwrap();
        let changes = ChangeSet { changes, ..ChangeSet::default() };
        let outcome = commit(&target, (Some(&changes), Box::new(|_| Ok(()))), "j", true, None);
        assert!(outcome.is_err(), "{name}");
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
fn a_text_that_a_rank_has_written_again_as_it_was_is_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let (target, path) =
        (Target::new(folder.path(), "job", Default::default()), folder.path().join("list"));
    fs::write(&path, "old").unwrap();
    let before = gridspan_storage::base::original(&path).unwrap();
    assert!(follow::write(&target, ("list".as_ref(), &[0o644]), 0, (b"", b"old")).unwrap());
    assert_eq!(gridspan_storage::base::original(&path).unwrap(), before);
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

#[test]
fn a_file_that_is_open_for_writing_keeps_its_inode_or_is_kept_and_named() {
    let mut scene = Scene::new(&["log", "rewritten", "removed"]);
    scene.write("log", "old job");
    scene.began_as("log", false);
    scene.write("rewritten", "job");
    scene.change("removed", None, "");
    let open = ["log", "rewritten", "removed"].map(|name| scene.append(name));
    assert!(scene.follow("log", &[0o644], "old job").is_err());
    assert_eq!(scene.commit().len(), 2);
    open.iter().for_each(|mut file| file.write_all(b" later").unwrap());
    let texts = ["log", "rewritten", "rewritten.before-j", "removed"].map(|it| scene.text(it));
    assert_eq!(texts, ["old job later", "job", "old later", "old later"]);
}

#[test]
fn what_is_written_to_the_original_of_a_followed_log_is_kept() {
    let mut scene = Scene::new(&["log"]);
    scene.write("log", "old job");
    scene.follow("log", &[0o644], "old job").unwrap();
    let (kept, _) = Followed::load(&scene.target().state).before("log".as_ref()).flatten().unwrap();
    File::options().append(true).open(kept).unwrap().write_all(b" user").unwrap();
    assert_eq!(scene.commit().len(), 1);
    assert_eq!(["log", "log.before-j"].map(|it| scene.text(it)), ["old job", "old user"]);
}

#[test]
fn a_copy_that_could_be_neither_written_nor_recorded_is_no_conflict() {
    let mut scene = Scene::new(&["log"]);
    scene.write("log", "old job");
    let target = scene.target();
    Followed::load(&target.state).begin("log".as_ref(), &scene.at("log")).unwrap();
    // Both writes fail, as they do on a full disk.
    fs::create_dir(target.state.join("followed.draft")).unwrap();
    assert!(follow::write(&target, ("log".as_ref(), &[0o644]), 1 << 63, (b"", b"job")).is_err());
    assert_eq!(scene.text("log"), "");
    assert_eq!((scene.commit(), scene.text("log")), (vec![], "old job".into()));
}

#[test]
fn a_followed_copy_is_as_private_as_the_jobs_file() {
    let scene = Scene::new(&["input"]);
    scene.follow("private/token", &[0o700, 0o600], "secret").unwrap();
    scene.follow("open/log", &[0o755, 0o444], "step").unwrap();
    let modes = ["private", "private/token", "open", "open/log"].map(|it| scene.mode(it));
    assert_eq!(modes, [0o700, 0o600, 0o755, 0o644]);
}

#[test]
fn a_file_that_was_moved_to_a_refused_name_comes_back_under_a_harmless_one() {
    let mut scene = Scene::new(&["cluster"]);
    scene.write(".kube/config", "old");
    scene.change("cluster", None, "");
    assert_eq!(scene.commit().len(), 1);
    assert_eq!([".kube/config", "_.kube_config.from-j"].map(|it| scene.text(it)), ["-", "old"]);
}

#[test]
fn a_fetch_displaces_only_copies_of_the_originals_and_links_to_no_namesake() {
    let names = ["removed", "replaced", "removed-copy", "replaced-copy", "input"];
    let (mut scene, other) = (Scene::new(&names), Scene::new(&names));
    ["removed", "removed-copy"].iter().for_each(|name| scene.change(name, None, ""));
    ["replaced", "replaced-copy"].iter().for_each(|name| scene.write(name, "job"));
    scene.change("staged", Some(Content::HardLink(RawPath::new("input"))), "");
    for name in ["removed", "replaced"] {
        fs::write(other.at(name), "own").unwrap();
        other
            .append(name)
            .set_modified(scene.at(name).metadata().unwrap().modified().unwrap())
            .unwrap();
    }
    assert_eq!(scene.commit_to(other.target(), false).unwrap().len(), 3);
    let names = ["removed", "replaced.before-j", "removed-copy", "replaced-copy", "staged"];
    assert_eq!(names.map(|it| other.text(it)), ["own", "own", "-", "job", "-"]);
}

#[test]
fn the_jobs_mode_is_not_put_on_a_file_or_folder_that_the_user_has_put_there() {
    let mut scene = Scene::new(&["settings", "script"]);
    ["settings", "script"].iter().for_each(|it| scene.change(it, Some(Content::Unchanged), ""));
    scene.change("folder", Some(Content::Directory), "");
    fs::write(scene.at("settings"), "secret")
        .and_then(|()| fs::create_dir(scene.at("folder")))
        .unwrap();
    scene.set_mode("settings", 0o600);
    scene.set_mode("folder", 0o700);
    symlink("ada", scene.at("../marker")).unwrap();
    assert_eq!(scene.commit().len(), 2);
    assert_eq!(["settings", "folder", "script"].map(|it| scene.mode(it)), [0o600, 0o700, 0o755]);
}

#[test]
fn a_moved_file_keeps_its_inode_and_a_rewritten_one_its_holes() {
    let mut scene = Scene::new(&["old/one", "sparse"]);
    fs::hard_link(scene.at("old/one"), scene.at("old/two")).unwrap();
    scene.append("sparse").set_len(8 << 20).unwrap();
    let inode = scene.at("old/one").metadata().unwrap().ino();
    scene.change("new", Some(Content::Directory), "");
    for (from, to) in [("old/one", "new/one"), ("old/two", "new/two")] {
        scene.write(to, "old");
        scene.began_as(from, true);
    }
    ["old", "old/one", "old/two"].iter().for_each(|name| scene.change(name, None, ""));
    scene.write("sparse", format!("new{}end", "\0".repeat(8 << 20)).leak());
    scene.began_as("sparse", false);
    assert_eq!(scene.commit(), [""; 0]);
    assert_eq!(["new/one", "new/two"].map(|it| scene.at(it).metadata().unwrap().ino()), [inode; 2]);
    let (sparse, mut end) = (File::open(scene.at("sparse")).unwrap(), [0; 3]);
    sparse.read_exact_at(&mut end, 3 + (8 << 20)).unwrap();
    assert!(&end == b"end" && sparse.metadata().unwrap().blocks() < 1000);
}

#[test]
fn a_share_on_another_file_system_gets_its_links_and_moved_files() {
    let (mut scene, share) = (Scene::new(&["input"]), tempfile::tempdir_in("/dev/shm").unwrap());
    let share = share.path().canonicalize().unwrap();
    let [dump, last, input] =
        ["dump", "last", "input"].map(|it| share.join(it).display().to_string());
    scene.write(&dump, "job");
    scene.change(&last, Some(Content::HardLink(RawPath::new(&dump))), "");
    scene.write(&input, "old");
    scene.began_as("input", true);
    scene.change("input", None, "");
    let mut target = scene.target();
    target.shares.push(Share { path: share.clone(), is_file: false });
    assert_eq!(scene.commit_to(target, true).unwrap(), [""; 0]);
    assert_eq!([&last, &input, "input"].map(|it| scene.text(it)), ["job", "old", "-"]);
    assert_eq!(share.join("dump").metadata().unwrap().nlink(), 2);
    assert_eq!(fs::read_dir(&share).unwrap().count(), 3);
}

#[test]
fn a_delivery_that_cannot_be_finished_is_not_begun() {
    let mut scene = Scene::new(&["input", "out/table"]);
    scene.write("a-first", "job");
    scene.change("input", None, "");
    scene.write("out/input", "old");
    fs::rename(scene.at("out"), scene.at("elsewhere")).unwrap();
    symlink("elsewhere", scene.at("out")).unwrap();
    assert!(scene.commit_to(scene.target(), true).is_err());
    assert_eq!(["a-first", "input"].map(|it| scene.text(it)), ["-", "old"]);
}

#[test]
fn a_state_folder_that_is_abandoned_leaves_the_copies_and_gives_back_the_originals() {
    let scene = Scene::new(&["log"]);
    ["log", "restart"].iter().for_each(|it| _ = scene.follow(it, &[0o644], "job").unwrap());
    assert_eq!(abandon(&scene.target(), "j").unwrap().0.len(), 1);
    assert_eq!(["restart", "log", "log.before-j"].map(|it| scene.text(it)), ["job", "job", "old"]);
    assert!(!scene.target().has_state());
}

/// The folder is also a share, so each entry has two names, as on a file system that ignores case.
fn commit_with_two_names(scene: &Scene, folder: &Scene, is_own: bool) -> Vec<String> {
    let mut target = folder.target();
    target.shares.push(Share { path: target.root.clone(), is_file: false });
    if is_own {
        symlink("ada", scene.at("../marker")).unwrap();
    }
    scene.commit_to(target, is_own).unwrap()
}

/// The job has moved `from` to what is another name of the same entry in `folder`.
fn respell(scene: &mut Scene, from: &str, folder: &Path) {
    scene.write(folder.join(from).to_str().unwrap(), "old");
    scene.last().was = None;
    scene.began_as(from, true);
}

#[test]
fn a_file_or_folder_that_is_moved_to_another_spelling_of_its_name_stays() {
    let mut scene = Scene::new(&["poscar", "out/table", "out/scratch"]);
    let folder = scene.target().root;
    scene.change(folder.join("out").to_str().unwrap(), Some(Content::Directory), "");
    scene.last().was = None;
    ["out/table", "poscar"].iter().for_each(|name| respell(&mut scene, name, &folder));
    ["out", "out/scratch", "out/table", "poscar"].iter().for_each(|it| scene.change(it, None, ""));
    assert_eq!(commit_with_two_names(&scene, &scene, true), [""; 0]);
    assert_eq!(
        ["poscar", "out/table", "out/scratch"].map(|it| scene.text(it)),
        ["old", "old", "-"]
    );
}

#[test]
fn a_fetch_does_not_remove_its_own_file_under_another_spelling() {
    let (mut scene, other) = (Scene::new(&["poscar"]), Scene::new(&["input"]));
    respell(&mut scene, "poscar", &other.target().root);
    scene.change("poscar", None, "");
    assert_eq!(commit_with_two_names(&scene, &other, false), [""; 0]);
    assert_eq!(other.text("poscar"), "old");
}

#[test]
fn a_moved_file_is_kept_if_another_of_the_jobs_files_takes_its_entry() {
    let mut scene = Scene::new(&["poscar"]);
    let folder = scene.target().root;
    respell(&mut scene, "poscar", &folder);
    scene.write("poscar", "job");
    assert_eq!(commit_with_two_names(&scene, &scene, true).len(), 1);
    assert_eq!(["poscar", "poscar.before-j"].map(|it| scene.text(it)), ["job", "old"]);
}

#[test]
fn a_log_that_is_still_being_written_gets_the_jobs_mode_and_keeps_its_time() {
    let (names, mut scene) = (["log", "closed", "replaced"], Scene::new(&["input"]));
    for name in names {
        fs::write(scene.at(name), "old").unwrap();
        scene.change(name, Some(Content::Unchanged), "");
    }
    scene.set_mode("closed", 0o604);
    fs::rename(scene.at("input"), scene.at("replaced")).unwrap();
    let open = names.map(|name| scene.append(name));
    open.iter().for_each(|mut file| file.write_all(b" printed").unwrap());
    symlink("ada", scene.at("../marker")).unwrap();
    assert_eq!(scene.commit().len(), 2);
    assert_eq!(names.map(|it| scene.mode(it) == 0o755), [true, false, false]);
    assert_ne!(scene.at("log").metadata().unwrap().mtime(), 0);
}

#[test]
fn an_old_log_in_a_private_folder_is_followed_and_its_original_is_as_well_hidden() {
    let names = ["team/own/log", "team/own/input"];
    let mut scene = Scene::new(&names);
    names.iter().for_each(|name| scene.set_mode(name, 0o644));
    scene.set_mode("team", 0o750);
    scene.set_mode("team/own", 0o700);
    scene.write(names[0], "old job");
    for name in names {
        let found = original(&scene.at(name)).unwrap();
        assert!(scene.follow(name, &[0o750, 0o700, 0o644], "old job").unwrap());
        assert_eq!(scene.text(name), "old job");
        let followed = Followed::load(&scene.target().state);
        assert_eq!(followed.original(name.as_ref(), None), found);
        let (kept, _) = followed.before(name.as_ref()).flatten().unwrap();
        let modes = kept.ancestors().take(3).map(|it| scene.mode(it.to_str().unwrap()));
        assert_eq!(Vec::from_iter(modes), [0o644, 0o700, 0o750]);
    }
    assert_eq!(scene.commit(), [""; 0]);
    assert_eq!(names.map(|it| scene.text(it)), ["old job", "old"]);
    assert!(!scene.target().has_state());
}

#[test]
fn a_file_that_a_colleagues_job_displaces_is_kept_beside_it() {
    let mut scene = Scene::new(&["other"]);
    scene.write("table", "job");
    fs::write(scene.at("table"), "mine").unwrap();
    let id = "ada@north/j";
    let target = Target::new(&scene.target().root, id, Secrets::default());
    target.make_shelf().unwrap();
    fs::write(target.draft(0), "job").unwrap();
    let changes = ChangeSet { changes: vec![scene.last().clone()], ..ChangeSet::default() };
    commit(&target, (Some(&changes), Box::new(|_| Ok(()))), id, false, None).unwrap();
    assert_eq!(["table", "table.before-ada@north+j"].map(|name| scene.text(name)), ["job", "mine"]);
}
