//! Nodes that are given notice, by a real Slurm or by their operator.

use std::fs;

use gridspan_lab::testing::wait_until;

use crate::{ROOT, slurm::Slurm, world::*};

/// Each output is as large as the result, so partials would rather stay and grow than be sent.
const LARGE_SUM: &str = "--require lent --reduce sum:u32 --cells 250000";

/// Chunk 0 waits at the gate. Every other notes its end, and adds 1 to the first cell.
const COUNTING: &str = r#"sh -c 'until test $GRIDSPAN_CHUNK != 0 -o -e $0/gate; do sleep 0.1; done
    printf "\1"; head -c 999999 /dev/zero; echo $GRIDSPAN_CHUNK >>$0/ended' $PWD/open"#;

fn lend(world: &World, slurm: &Slurm, cores: u32) -> String {
    let invitation = world.invite("b/node");
    let options = format!("--cores {cores} --tag lent --writable $PWD/open");
    let number = slurm.run(&format!(
        "GRIDSPAN_NODE_OPTIONS=\"{options}\" GRIDSPAN_INVITATION={invitation} sbatch --parsable \
         -N 1 -t 10 {ROOT}/packaging/services/gridspan-nodes.sbatch --listen 127.0.0.1:0"
    ));
    world.wait_for_nodes(4);
    number.trim().into()
}

fn start_lent_node(world: &mut World, who: &str, options: &str) -> u32 {
    world.join(who, &world.invite("c/node"));
    let node = format!(
        "exec gridspan node --data $GRIDSPAN_HOME.data --cores 2 --tag lent --writable $PWD/open \
         {options} 2>$GRIDSPAN_HOME.log"
    );
    let node = world.shell(who, &node).spawn().unwrap();
    let id = node.id();
    world.adopt(who, node);
    id
}

fn lines(world: &World, name: &str) -> Vec<String> {
    let text = fs::read_to_string(world.path(name)).unwrap_or_default();
    text.lines().map(String::from).collect()
}

/// Returns once all but chunk 0 are computed, and chunk 1 is only on its node.
fn begin_counting(world: &World) {
    world.run(USER, &format!("gridspan submit --id job --tasks 8 {LARGE_SUM} -- {COUNTING}"));
    wait_until("seven chunks are computed", || world.status("job")["computed"] == 7);
}

fn assert_each_chunk_ended_once(world: &World) {
    world.run(USER, "timeout 120 gridspan wait job; gridspan fetch job -o sum");
    assert_eq!(fs::read(world.path("sum")).unwrap()[..4], 8u32.to_le_bytes());
    assert_eq!(lines(world, "open/ended").len(), 8, "finished work was computed again");
}

#[test]
fn notice_by_scancel_spares_kernels_and_the_nodes_folder_and_no_output_is_cut_short() {
    let mut world = World::whole("");
    let slurm = Slurm::start(&world);
    let number = lend(&world, &slurm, 2);
    // As some solvers do, chunk 1 takes the signal for a request to stop early.
    let kernel = r#"sh -c 'echo $GRIDSPAN_CHUNK >>$0/begun
        test $GRIDSPAN_CHUNK = 0 || exec perl -e "\$SIG{USR1} = sub { print qq(short\n); exit };
            open READY, qq(>$0/ready); select undef, undef, undef, 0.1 until -e qq($0/gate); print qq(whole\n)"
        until test -e $0/gate; do sleep 0.1; done; echo whole' $PWD/open"#;
    let job = "--id job --require lent --tasks 2 --reduce concat";
    world.run(USER, &format!("gridspan submit {job} -- {kernel}"));
    wait_until("both kernels run", || {
        lines(&world, "open/begun").len() == 2 && world.path("open/ready").exists()
    });

    slurm.run(&format!("scancel --signal=USR1 {number}"));
    let log = format!("slurm-{number}.out");
    wait_until("the node has notice", || lines(&world, &log).concat().contains("given notice"));
    world.run("", "touch open/gate");
    wait_until("a chunk is saved", || world.status("job")["saved"].as_u64() >= Some(1));
    assert_eq!(slurm.run("squeue -h -o %T; ls scratch/*/home/key.pem | wc -l"), "RUNNING\n1\n");
    drop(slurm);

    start_lent_node(&mut world, "c/node/n1", "");
    world.run(USER, "timeout 120 gridspan wait job; gridspan fetch job -o out");
    assert_eq!(lines(&world, "out"), ["whole", "whole"]);
    let mut begun = lines(&world, "open/begun");
    begun.sort();
    assert_eq!(begun, ["0", "1", "1"]);
    assert!(!world.run(USER, "gridspan logs job").contains("failed"));
}

#[test]
fn a_node_that_slurm_preempts_hands_over_its_finished_work_and_then_leaves() {
    let mut world = World::whole("");
    let slurm = Slurm::start(&world);
    let number = lend(&world, &slurm, 2);
    begin_counting(&world);
    slurm.run("sbatch -p owner -N 2 --exclusive -o /dev/null --wrap 'touch owner-ran'");
    wait_until("the owner has its hosts", || world.path("owner-ran").exists());
    assert_eq!(
        slurm.run("ls -A scratch"),
        "",
        "{:?}",
        lines(&world, &format!("slurm-{number}.out"))
    );
    assert_eq!(world.status("job")["saved"], 7);
    drop(slurm);

    world.run("", "touch open/gate");
    start_lent_node(&mut world, "c/node/n1", "");
    assert_each_chunk_ended_once(&world);
}

#[test]
fn a_node_that_is_stopped_finishes_its_chunk_and_hands_over_all_that_it_has() {
    let mut world = World::whole("");
    let node = start_lent_node(&mut world, "c/node/n1", "--grace 10m");
    world.wait_for_nodes(4);
    begin_counting(&world);
    world.run("", &format!("kill {node}"));
    wait_until("its finished work is saved", || world.status("job")["saved"] == 7);
    world.run("", &format!("kill {node}; touch open/gate"));
    assert_each_chunk_ended_once(&world);
    world.wait_for_nodes(3);
}

/// This Slurm signals every process of the node, so the kernel hears of it before its node can ask.
#[test]
fn a_kernel_that_saves_its_state_as_its_allocation_is_cancelled_goes_on_elsewhere() {
    let mut world = World::whole("");
    let slurm = Slurm::start(&world);
    let number = lend(&world, &slurm, 1);
    let kernel = r#"chdir $ENV{GRIDSPAN_CHECKPOINT};
        if (-e "state") { print "restored\n"; exit }
        $SIG{TERM} = sub { open NEW, ">new"; close NEW; rename "new", "state"; print "short\n"; exit };
        open READY, ">$ARGV[0]/ready"; sleep 600"#;
    let job = "--id job --require lent --tasks 1 --reduce concat --checkpoint-signal TERM";
    world.run(USER, &format!("gridspan submit {job} -- perl -e '{kernel}' $PWD/open"));
    wait_until("the kernel runs", || world.path("open/ready").exists());
    slurm.run(&format!("scancel {number}"));
    wait_until("the allocation ends", || slurm.run("squeue -h").is_empty());
    drop(slurm);

    start_lent_node(&mut world, "c/node/n1", "");
    world.run(USER, "timeout 120 gridspan wait job; gridspan fetch job -o out");
    assert_eq!(lines(&world, "out"), ["restored"]);
}
