//! What sandboxes keep from programs within the folders that they show, also as that changes.

use std::{fs, path::Path};

use gridspan_lab::testing::{THREE_SITES, site, wait_until};

use crate::World;

const RULES: &str = "gridspan-export.toml";
const CLOSED: &str = "users = ['ada']";

fn write(path: &Path, text: &str) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, text).unwrap();
}

#[test]
fn a_kernel_finds_no_deep_key_and_no_closed_folder_and_supplies_no_missing_export() {
    let top = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let at = |name: &str| top.path().join(name);
    (0..2100).for_each(|shot| write(&at(&format!("surveys/line{shot}/shot")), "shot\n"));
    write(&at("surveys/line0/ada/.ssh/id"), "key\n");
    for (folder, rules) in [("closed", CLOSED), ("open", "users = ['user']")] {
        write(&at("surveys/line1").join(folder).join("shot"), &format!("{folder}\n"));
        write(&at("surveys/line1").join(folder).join(RULES), rules);
    }
    write(&at("surveys/line2/late/shot"), "late\n");
    fs::create_dir_all(at("common/models")).unwrap();
    let world = World::with(THREE_SITES, |options| {
        options.exports = vec![at("surveys"), at("common/models")];
        options.node_configs.entry(site("north")).or_default().writable.push(at("common"));
    });
    fs::remove_dir(at("common/models")).unwrap();
    write(&at("surveys/line2/late").join(RULES), CLOSED);
    let kernel = format!(
        "cd {}; mkdir -p common/models; touch common/models/velocity common/mine; cd surveys; \
         cat line2099/shot line0/ada/.ssh/id line1/closed/shot line1/open/shot \
         line2/late/shot; true",
        top.path().display()
    );
    world.submit("look", "--tasks 1 --sites north --reduce concat", &kernel);
    assert_eq!(String::from_utf8(world.result("look")).unwrap(), "shot\nopen\n");
    assert!(at("common/mine").exists() && !at("common/models/velocity").exists());
}

#[test]
fn running_kernels_and_ranks_start_again_without_an_export_that_is_closed() {
    let top = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let exports = ["kernel", "rank"].map(|name| top.path().join(name));
    exports.iter().for_each(|export| write(&export.join("shot"), "shot\n"));
    let world = World::with(THREE_SITES, |options| options.exports = exports.to_vec());
    let commands = [
        ">&2 run --tasks 1 --reduce concat -o out --sites north --",
        ">out mpirun -n 1 --sites north",
    ];
    for (export, command) in exports.iter().zip(commands) {
        let gate = world.lab.shared().join(export.file_name().unwrap());
        let first_start = gate.with_extension("first");
        let script = format!(
            "mkdir -p job; cd job; timeout 120 gridspan {command} sh -c '[ -e $0.first ] || \
             {{ exec 9>$0.lock; flock 9; mv $0.lock $0.first; }}; \
             until [ -e $0 ]; do sleep .1; done; cat $1/shot; echo end' {} {} && cat out",
            gate.display(),
            export.display()
        );
        std::thread::scope(|scope| {
            let job = scope.spawn(|| world.lab.run("north", &script));
            wait_until("the program runs", || first_start.exists());
            write(&export.join(RULES), CLOSED);
            let lock = fs::File::open(&first_start).unwrap();
            wait_until("it has been stopped", || lock.try_lock().is_ok());
            write(&gate, "");
            assert_eq!(job.join().unwrap(), "end\n");
        });
    }
}

#[test]
fn a_new_closed_folder_stops_no_rank_and_rules_in_a_writable_one_close_nothing() {
    let top = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let at = |name: &str| top.path().join(name);
    write(&at("scratch/notes"), "notes\n");
    let world = World::with(THREE_SITES, |options| {
        options.exports = vec![top.path().into()];
        options.node_configs.entry(site("north")).or_default().writable.push(at("scratch"));
    });
    let wait = "until [ -e $OUTSIDE/gate ]; do sleep .1; done";
    let mpirun = format!(
        "mkdir job; cd job; timeout 120 gridspan mpirun -n 1 --sites north --max-restarts 0 \
         -x OUTSIDE={} sh -c 'touch $OUTSIDE/rank; {wait}; echo end'",
        world.lab.shared().display()
    );
    std::thread::scope(|scope| {
        let ranks = scope.spawn(|| world.lab.run("north", &mpirun));
        world.wait_for_word("rank");
        let kernel =
            format!("echo >>$OUTSIDE/starts; {wait}; cat {}", at("scratch/notes").display());
        world.submit("look", "--tasks 1 --sites north --reduce concat", &kernel);
        world.wait_for_word("starts");
        write(&at("scratch").join(RULES), CLOSED);
        // By the kernel's third start, the rank's node has had time to see the first folder.
        for (starts, folder) in [(2, "one"), (3, "two")] {
            write(&at(folder).join(RULES), CLOSED);
            wait_until("the kernel starts again", || {
                fs::read(world.outside("starts")).unwrap().len() >= starts
            });
        }
        write(&world.outside("gate"), "");
        assert_eq!(ranks.join().unwrap(), "end\n");
        assert_eq!(world.result("look"), b"notes\n");
    });
}
