//! One part of one host is slow or hung for good. It is named, and jobs go round it.

use std::fs;

use gridspan_lab::testing::{THREE_SITES, site, wait_until};
use gridspan_model::Peer;

use super::{ONE_BUSY_SITE, World, noise};

/// It can spare any two of its replicas.
const FIVE_REPLICAS: &str = r#"
site = [
  { name = "north", nodes = 2, replicas = 2 },
  { name = "east",  nodes = 2, replicas = 2 },
  { name = "west",  nodes = 0, replicas = 1 },
]
link = [
  { between = ["north", "east"], mbit = 200, rtt_ms = 4 },
  { between = ["north", "west"], mbit = 200, rtt_ms = 4 },
  { between = ["east", "west"],  mbit = 200, rtt_ms = 4 },
]
"#;

/// A lab on which a job is under way. It lies in memory, since a disk that other tests keep busy
/// would never be called slow. The last chunk waits, so that no fault comes after the job.
fn with_a_job(topology: &str) -> World {
    let world = World::with(topology, |options| {
        (options.sick_disks, options.in_memory) = (true, true);
    });
    fs::write(world.exported("survey"), noise(64 << 18)).unwrap();
    let kernel = "touch $OUTSIDE/begun; sleep 0.5; \
                  while [ $GRIDSPAN_CHUNK = 63 -a ! -e $OUTSIDE/go ]; do sleep .1; done; cat";
    world.submit("job", "-i survey --split bytes:262144 --reduce concat", kernel);
    world.wait_for_word("begun");
    world
}

impl World {
    /// Returns the first daemon that it hits, once `status` and `doctor` both say `symptom` of it.
    fn make_sick(&self, fields: &str, symptom: &str) -> Peer {
        let victim = self.lab.event(&format!("{{ do = 'sick', {fields} }}"))[0];
        let processes = self.lab.processes().unwrap();
        let host = processes.iter().find(|it| it.member.peer == victim).unwrap().member.host;
        let sentence = match host.peer() == victim {
            true => format!("{victim} {symptom}"),
            false => format!("{}/node on {} {symptom}", host.site, host.hostname()),
        };
        for command in ["status", "doctor"] {
            wait_until(&format!("`{command}` says: {sentence}"), || {
                let output = self.lab.attempt("north", &format!("gridspan {command}"));
                String::from_utf8_lossy(&output.stdout).contains(&sentence)
            });
        }
        victim
    }

    fn leader_gives_way(&self, leader: Peer) {
        wait_until("the other gateway leads, and has the site's nodes", || {
            self.lab.status().is_ok_and(|status| {
                status.leader(leader.site) != Some(leader) && status.nodes(leader.site) == 2
            })
        });
    }

    fn job_ends_right(&self) {
        fs::write(self.outside("go"), "").unwrap();
        assert!(self.result("job") == fs::read(self.exported("survey")).unwrap());
    }
}

#[test]
fn a_leader_that_cannot_reach_its_nodes_gives_way_and_is_cleared_when_it_can() {
    let world = with_a_job(THREE_SITES);
    let fault = "what = 'leader', site = 'east', part = 'node-network'";
    world.leader_gives_way(world.make_sick(fault, "cannot reach its site's nodes"));
    world.job_ends_right();
    world.lab.event("{ do = 'heal' }");
    wait_until("it is cleared", || !world.lab.run("north", "gridspan status").contains("sick"));
}

#[test]
fn a_leader_whose_mount_hangs_gives_way() {
    let world = with_a_job(THREE_SITES);
    let fault = "what = 'leader', site = 'north', part = 'mount', mbit = 0";
    world.leader_gives_way(world.make_sick(fault, "has a hung mount"));
    world.job_ends_right();
}

#[test]
fn leaders_with_a_slow_cable_or_a_starved_processor_give_way() {
    let world = with_a_job(THREE_SITES);
    let fault = "what = 'leader', site = 'east', part = 'cable', mbit = 50";
    world.leader_gives_way(world.make_sick(fault, "has a slow network cable"));
    let fault = "what = 'leader', site = 'west', part = 'processor', share = 0.05";
    world.leader_gives_way(world.make_sick(fault, "is starved of processor time"));
    world.job_ends_right();
}

#[test]
fn a_result_is_saved_without_the_replicas_whose_disks_are_hung_or_slow() {
    let world = with_a_job(FIVE_REPLICAS);
    let scheduler =
        world.make_sick("what = 'scheduler', part = 'disk', mbit = 0", "has a hung disk");
    let other = if scheduler.site == site("east") { "north" } else { "east" };
    let fault = format!("what = 'replica', site = '{other}', part = 'disk', mbit = 1");
    world.make_sick(&fault, "has a slow disk");
    world.job_ends_right();
    assert_ne!(world.lab.status().unwrap().scheduler, Some(scheduler));
}

#[test]
fn compute_hosts_with_a_hung_disk_or_a_slow_cable_are_named() {
    let world = with_a_job(THREE_SITES);
    world.make_sick("what = 'host', site = 'east', part = 'disk', mbit = 0", "has a hung disk");
    let fault = "what = 'host', site = 'west', part = 'cable', mbit = 50";
    world.make_sick(fault, "has a slow network cable");
    world.job_ends_right();
}

#[test]
fn a_job_does_without_a_host_whose_mount_hangs() {
    let world = with_a_job(&ONE_BUSY_SITE.replace("nodes = 4", "nodes = 2, slots = 4"));
    world.make_sick("what = 'host', site = 'north', part = 'mount', mbit = 0", "has a hung mount");
    world.job_ends_right();
}

#[test]
fn a_series_goes_on_while_one_hosts_disk_hangs() {
    let world = World::with(THREE_SITES, |options| {
        (options.sick_disks, options.in_memory) = (true, true);
    });
    let night = "timeout 100 gridspan run --incremental series --tasks 4 --reduce concat -o out -- \
                 sh -c 'echo $GRIDSPAN_CHUNK'";
    world.lab.run("north", night);
    world.make_sick("what = 'host', site = 'east', part = 'disk', mbit = 0", "has a hung disk");
    world.lab.run("north", night);
}

#[test]
fn a_job_is_submitted_while_one_hosts_mount_hangs() {
    let world = World::with(THREE_SITES, |options| {
        (options.sick_disks, options.in_memory) = (true, true);
    });
    world.make_sick("what = 'host', site = 'north', part = 'mount', mbit = 0", "has a hung mount");
    let submit =
        "timeout 100 gridspan submit --id job -i 'lett*' --split file --reduce concat -- cat";
    world.lab.run("north", submit);
    assert_eq!(world.result("job"), b"abcdefghijklmnop");
}

#[test]
fn a_leader_with_ranks_gives_way_if_its_hung_disk_holds_up_other_jobs() {
    let world = World::with(THREE_SITES, |options| {
        (options.sick_disks, options.in_memory) = (true, true);
    });
    let rank = format!("sh -c 'touch {}; sleep 600'", world.outside("up").display());
    let ranks = format!("gridspan mpirun --no-shared-folder -n 1 --sites east {rank}");
    world.lab.run("north", &format!("timeout 300 {ranks} >/dev/null 2>&1 &"));
    world.wait_for_word("up");
    let fault = "what = 'leader', site = 'east', part = 'disk', mbit = 0";
    let leader = world.make_sick(fault, "has a hung disk");
    world.submit("job", "--tasks 1 --reduce concat --sites east", "sleep 600");
    world.leader_gives_way(leader);
}

/// Through its own mount the survey would take longer than the test waits.
#[test]
fn a_node_whose_mount_is_slow_takes_its_sites_chunks_from_a_gateway() {
    let world = with_a_job(&ONE_BUSY_SITE.replace("nodes = 4", "nodes = 1, slots = 8"));
    world.lab.event("{ do = 'sick', what = 'host', site = 'north', part = 'mount', mbit = 0.5 }");
    world.job_ends_right();
}

#[test]
fn a_second_run_does_without_a_cache_whose_disk_hangs() {
    let world = with_a_job(THREE_SITES);
    world.job_ends_right();
    world.make_sick("what = 'gateway', site = 'east', part = 'disk', mbit = 0", "has a hung disk");
    world.submit("again", "-i survey --split bytes:262144 --reduce concat --sites east", "cat");
    assert!(world.result("again") == fs::read(world.exported("survey")).unwrap());
}
