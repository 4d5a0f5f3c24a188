//! Nodes under Debian's real Slurm, and the systemd units.

use std::fs;

use gridspan_lab::testing::wait_until;

use crate::{BINARY, ROOT, slurm::Slurm, world::*};

#[test]
fn nodes_come_with_an_allocation_and_leave_cleanly_when_it_is_cancelled_or_runs_out() {
    let world = World::whole("");
    let (slurm, invitation) = (Slurm::start(&world), world.invite("b/node"));
    world.begin_job("a");
    let cancelled = slurm.lend_nodes(&invitation);
    slurm.run(&format!("scancel {cancelled}"));
    slurm.assert_left_cleanly(&cancelled);
    let timed_out = slurm.lend_nodes(&invitation);
    slurm.run(&format!("scontrol update JobId={timed_out} EndTime=now+2"));
    slurm.assert_left_cleanly(&timed_out);
    world.finish_job();
}

#[test]
fn nodes_give_their_allocation_back_when_their_site_is_drained_or_they_have_been_idle() {
    let world = World::whole("");
    let (slurm, invitation) = (Slurm::start(&world), world.invite("b/node"));
    let assert_given_back = |number: &str, why: &str| {
        slurm.assert_left_cleanly(number);
        let log = fs::read_to_string(world.path(&format!("slurm-{number}.out"))).unwrap();
        assert_eq!(log.matches(why).count(), 2, "{log}");
    };
    world.begin_job("a");
    let drained = slurm.lend_nodes(&invitation);
    world.run("b/gateway/g0", "gridspan drain b");
    assert_given_back(&drained, "its site is drained");
    world.run("b/gateway/g0", "gridspan drain b --undo");
    world.finish_job();

    let idle = slurm.run(&format!(
        "GRIDSPAN_INVITATION={invitation} GRIDSPAN_NODE_OPTIONS=--idle-limit=2s sbatch --parsable \
         -N 2 -t 10 {ROOT}/packaging/services/gridspan-nodes.sbatch --listen 127.0.0.1:0"
    ));
    assert_given_back(idle.trim(), "it has been idle");
}

#[test]
fn a_site_asks_slurm_for_nodes_up_to_its_cap_and_says_why_it_cannot() {
    let world = World::whole("");
    let slurm = Slurm::start(&world);
    let operator = "b/gateway/g0";
    let set_policy = |partition: &str| {
        let policy = format!(
            r#"[[allow]]
            [[allocation]]
            name = "lent"
            submit = '''SLURM_CONF=$PWD/slurm.conf GRIDSPAN_SCRATCH=$PWD/scratch \
                GRIDSPAN_NODE_OPTIONS="$GRIDSPAN_NODE_OPTIONS --cores=2 --writable=$PWD/open" \
                sbatch -p {partition} -t 10 $GRIDSPAN_NODES_SCRIPT --listen 127.0.0.1:0'''
            list = "echo >>listings; SLURM_CONF=$PWD/slurm.conf squeue --noheader"
            cores = 2
            max = 1
            idle_limit_s = 5"#
        );
        fs::write(world.home(operator).join("policy.toml"), policy).unwrap();
        world.run(operator, "gridspan site policy");
    };
    set_policy("misspelt");
    let kernel = "sh -c 'touch $0/begun; until test -e $0/gate; do sleep 0.1; done; echo $GRIDSPAN_SITE' $PWD/open";
    let submit = format!("gridspan submit --id job --cpus 2 --tasks 4 --reduce concat -- {kernel}");
    wait_until("the scheduler knows of such nodes", || {
        world.shell(USER, &submit).status().unwrap().success()
    });
    wait_until("doctor shows Slurm's refusal", || {
        said(&world.shell(operator, "gridspan doctor").output().unwrap())
            .contains("invalid partition")
    });
    wait_until("the job says what it waits for", || {
        world.status("job").to_string().contains("b asks its batch system for nodes")
    });

    set_policy("all");
    wait_until("a chunk runs", || world.path("open/begun").exists());
    // Chunks are waiting, and Slurm has a second host. A second listing follows the first's decision.
    let listings = || fs::metadata(world.path("listings")).unwrap().len();
    let before = listings();
    wait_until("the leader has thought again", || listings() >= before + 2);
    assert_eq!(slurm.run("squeue --noheader | wc -l"), "1\n");
    world.run(USER, "touch open/gate; timeout 120 gridspan wait job; gridspan fetch job -o out");
    assert_eq!(world.run(USER, "cat out"), "b\n".repeat(4));
    wait_until("the allocation is given back", || slurm.run("squeue -h").is_empty());

    let ranks =
        "timeout 120 gridspan mpirun --mpi mpich --require lent -n 2 printenv GRIDSPAN_SITE";
    assert_eq!(world.run(USER, &format!("mkdir ranks; cd ranks; {ranks}")), "b\nb\n");
}

/// The script's nodes leave 50 s before the limit, and so have 70 s here.
#[test]
fn nodes_whose_allocation_ends_begin_no_chunk_in_vain_and_hand_over_all_that_they_computed() {
    let mut world = World::whole("");
    let (slurm, invitation) = (Slurm::start(&world), world.invite("b/node"));
    let sbatch =
        format!("sbatch --parsable -N 2 -t 2 {ROOT}/packaging/services/gridspan-nodes.sbatch");
    let options = "GRIDSPAN_NODE_OPTIONS=\"--cores 1 --tag lent --writable $PWD/notes\"";
    let number = slurm.run(&format!(
        "mkdir notes; {options} GRIDSPAN_INVITATION={invitation} {sbatch} --listen 127.0.0.1:0"
    ));
    world.wait_for_nodes(5);
    // Each output is as large as the result, so partials would rather stay and grow than be sent.
    let kernel = r#"sh -c 'echo $GRIDSPAN_CHUNK >>$0/begun; sleep 2; echo $GRIDSPAN_CHUNK >>$0/ended
                    printf "\1"; head -c 999999 /dev/zero' $PWD/notes"#;
    let job =
        "--id job --require lent --input a:input --split bytes:1 --reduce sum:u32 --cells 250000";
    world.run(
        USER,
        &format!("head -c 96 /dev/zero >export/input; gridspan submit {job} -- {kernel}"),
    );
    slurm.assert_left_cleanly(number.trim());
    drop(slurm);
    let count = |world: &World, name| {
        world.run("", &format!("wc -l <notes/{name}")).trim().parse::<u64>().unwrap()
    };
    let computed = count(&world, "ended");
    assert_eq!(count(&world, "begun"), computed, "a chunk was cut short");
    assert!((1..96).contains(&computed));
    assert_eq!(world.status("job")["saved"], computed, "partials were lost");

    world.join("c/node/n1", &world.invite("c/node"));
    let node =
        "exec gridspan node --data $GRIDSPAN_HOME.data --cores 96 --tag lent --writable $PWD/notes";
    let mut node = world.shell("c/node/n1", &format!("{node} 2>/dev/null")).spawn().unwrap();
    let ended =
        world.shell(USER, "timeout 120 gridspan wait job && gridspan fetch job -o sum").status();
    let _ = (node.kill(), node.wait());
    assert!(ended.unwrap().success());
    assert_eq!(fs::read(world.path("sum")).unwrap()[..4], 96u32.to_le_bytes());
    assert_eq!(count(&world, "begun"), 96, "a chunk was computed twice");
}

#[test]
fn the_installed_units_satisfy_systemd() {
    let world = World::empty();
    world.run("", &format!("{ROOT}/scripts/install-services $PWD; mkdir bin; ln -s {BINARY} bin"));
    let verify = "XDG_RUNTIME_DIR=$PWD systemd-analyze --user --man=no verify share/systemd/user/*";
    assert_eq!(world.run("", &format!("{verify} 2>&1")), "");
    world.fails("", &format!("rm bin/gridspan; {verify}"), "not executable");
}
