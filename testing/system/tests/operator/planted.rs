//! Notes every path that a command or a daemon writes, puts a user's file at each, and runs it again.
//! Each file survives. After a refusal the others are tried again, so that it hides no loss.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    mem::MaybeUninit,
    path::{Path, PathBuf},
};

use gridspan_lab::testing::wait_until;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

use crate::world::*;

const USERS: &str = "the only copy";

fn is_gridspans(path: impl AsRef<Path>) -> bool {
    path.as_ref().to_str().unwrap().contains(".gridspan-")
}

/// Every file in the folder, and a new one in each folder within it.
fn paths_in(folder: &Path) -> Vec<PathBuf> {
    let entries = folder.read_dir().into_iter().flatten().flatten();
    Vec::from_iter(entries.flat_map(|entry| {
        let is_folder = entry.file_type().is_ok_and(|kind| kind.is_dir());
        let name = PathBuf::from(entry.file_name());
        let mut inner = if is_folder { paths_in(&entry.path()) } else { return vec![name] };
        inner.push("notes".into());
        Vec::from_iter(inner.iter().map(|path| name.join(path)))
    }))
}

/// What the work leaves in a new folder, and the names that it uses there only for a while.
fn written_by(folder: &Path, work: impl FnOnce()) -> BTreeSet<PathBuf> {
    fs::create_dir(folder).unwrap();
    let watch = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(&watch, folder, WatchFlags::CREATE | WatchFlags::MOVED_TO).unwrap();
    work();
    let mut paths = BTreeSet::from_iter(paths_in(folder));
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let mut events = inotify::Reader::new(&watch, &mut buffer);
    while let Ok(event) = events.next() {
        let name = event.file_name().unwrap().to_str().unwrap();
        if !paths.iter().any(|path| path.starts_with(name)) {
            paths.insert(name.into());
        }
    }
    paths.retain(|path| !is_gridspans(path));
    assert!(!paths.is_empty(), "nothing was written in {}", folder.display());
    paths
}

/// `attempt` works in the folder that it is given, and returns the words of a refusal.
fn spares_users_files(
    base: &Path,
    asked_for: &[&str],
    mut attempt: impl FnMut(&Path) -> Result<(), String>,
) {
    let mut paths = written_by(base, || attempt(base).unwrap());
    paths.retain(|path| !asked_for.contains(&path.to_str().unwrap()));
    let mut pending = vec![Vec::from_iter(paths)];
    for round in 0.. {
        let Some(mut paths) = pending.pop() else { return };
        let folder = base.with_extension(round.to_string());
        fs::create_dir(&folder).unwrap();
        for path in paths.iter().map(|path| folder.join(path)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, USERS).unwrap();
        }
        let outcome = attempt(&folder);
        let is_lost = |path: &PathBuf| !fs::read(path).is_ok_and(|bytes| bytes == USERS.as_bytes());
        let lost = Vec::from_iter(paths.iter().map(|path| folder.join(path)).filter(is_lost));
        assert!(lost.is_empty(), "{lost:?} did not survive: {outcome:?}");
        let Err(refusal) = outcome else { continue };
        let is_named = |path: &Path| refusal.contains(folder.join(path).to_str().unwrap());
        let above = paths.iter().flat_map(|path| path.ancestors());
        let named = above.filter(|path| path.file_name().is_some() && is_named(path));
        if let Some(named) = named.max_by_key(|path| path.as_os_str().len()).map(Path::to_owned) {
            paths.retain(|path| !path.starts_with(&named));
            pending.push(paths);
        } else if paths.len() > 1 {
            pending.extend([paths.split_off(paths.len() / 2), paths]);
        }
    }
}

#[test]
fn no_command_destroys_a_file_that_lies_where_it_writes() {
    let mut world = World::whole("");
    let job = "--tasks 2 --result image=sum:u32:2 --result misfit=sum:u32 -- printf 0123456789ab";
    world.run(USER, &format!("gridspan run --id done --output done {job}"));
    let single = "--tasks 2 --reduce concat --output $HERE/out -- echo shot";
    let host = world.host(AUTHORITY);
    let join = "gridspan join --home $HERE $(gridspan invite a/user/u$$)";
    let found = "gridspan init --folder first$$ consortium.toml";
    let up =
        format!("gridspan up --folder $HERE --no-start --host {host} first$$/secrets/a.secret");
    let commands = [
        (USER, format!("gridspan run {single}")),
        (USER, format!("gridspan run --local {single}")),
        (USER, "gridspan fetch done --output $HERE".into()),
        (USER, "gridspan fetch done --result image --output $HERE/out".into()),
        (USER, "gridspan report done --output $HERE/out".into()),
        (USER, "gridspan debug done 0 --output $HERE/shot".into()),
        (AUTHORITY, join.into()),
        (USER, "gridspan init --folder $HERE consortium.toml".into()),
        (USER, format!("{found}; {up}")),
    ];
    for (number, (who, script)) in commands.iter().enumerate() {
        spares_users_files(
            &world.path(&format!("command{number}")),
            &["out", "image", "misfit"],
            |folder| {
                let output = world.shell(who, script).env("HERE", folder).output().unwrap();
                if output.status.success() {
                    Ok(())
                } else {
                    Err(format!("`{script}`: {}", said(&output)))
                }
            },
        );
    }
}

#[test]
fn no_daemon_destroys_a_file_that_lies_where_it_writes() {
    let mut world = World::whole("");
    let store = "c/store/s0";
    world.join(store, &world.run("c/gateway/g0", &format!("gridspan invite {store}")));
    world.start(store);
    world.run(USER, "seq 300000 >export/survey");
    let job = "exec gridspan run --sites c --input a:survey --split bytes:1MB --reduce concat \
               --broadcast model=$PWD/export/survey --output out -- cat";
    for who in ["c/gateway/g0", "c/node/n0", store, "c/replica/r0"] {
        let role = who.split('/').nth(1).unwrap();
        spares_users_files(&world.path(role), &[], |folder| {
            world.kill(who);
            let log = world.path("daemon.log");
            let mut command = world.shell(who, &format!("exec gridspan {role} --data $HERE"));
            command.env("HERE", folder).stderr(File::create(&log).unwrap());
            let daemon = command.spawn().unwrap();
            let state = format!("/proc/{}/stat", daemon.id());
            let is_refused = || fs::read_to_string(&state).unwrap().contains(") Z ");
            world.adopt(who, daemon);
            let mut work = world.shell(USER, job).spawn().unwrap();
            wait_until("the daemon is refused or serves a job", || {
                is_refused()
                    || paths_in(folder).iter().any(is_gridspans)
                        && work.try_wait().unwrap().is_some()
            });
            work.kill().unwrap();
            assert!(work.wait().unwrap().success() || is_refused());
            if is_refused() { Err(fs::read_to_string(log).unwrap()) } else { Ok(()) }
        });
    }
}
