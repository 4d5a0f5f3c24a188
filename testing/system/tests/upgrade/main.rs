//! This release is replaced, while it works, by its own code under the next release's number.

mod consortium;

use std::fs;

use consortium::{Consortium, Release, Release::*};
use gridspan_lab::testing::{site, wait_until};
use gridspan_model::Role;
use serde_json::Value;

const SITES: [&str; 3] = ["north", "east", "west"];
const CHUNKS: usize = 2000;
const CELLS: usize = 1024;

/// A chunk takes a second until the file `dawn` exists, so the night outlasts the upgrade.
const NIGHT: &str = "--id night --input survey --split bytes:4096 --broadcast model=model \
    --reduce sum:f32 --cells 1024 -- sh -c 'test -e $0 || sleep 1; test $(cat $1) = salt && cat'";

/// Of very different sizes, so that any regrouping changes the sum.
fn survey() -> Vec<Vec<f32>> {
    let value = |index: usize| {
        f32::from_bits((index as u32).wrapping_mul(2_654_435_761) & 0x87ff_ffff | 0x3800_0000)
    };
    (0..CHUNKS).map(|chunk| (0..CELLS).map(|cell| value(chunk * CELLS + cell)).collect()).collect()
}

fn image(mut level: Vec<Vec<f32>>) -> Vec<f32> {
    let add =
        |left: Vec<f32>, right: Vec<f32>| left.iter().zip(right).map(|(a, b)| a + b).collect();
    while level.len() > 1 {
        level = level.chunks(2).filter_map(|two| two.iter().cloned().reduce(add)).collect();
    }
    level.remove(0)
}

fn bytes(cells: &[f32]) -> Vec<u8> {
    cells.iter().flat_map(|cell| cell.to_le_bytes()).collect()
}

/// The users of a consortium, who go on working whatever its operators do.
struct Users<'a> {
    consortium: &'a Consortium,
    /// Each of these jobs has its own name for a result.
    saved: Vec<String>,
}

impl Users<'_> {
    fn submit_night(&self, client: Release) {
        let dawn = self.consortium.lab.shared().join("dawn");
        let script = format!("gridspan submit {NIGHT} {} {{model}}", dawn.display());
        self.consortium.run("north", client, &script);
    }

    fn night_computed(&self) -> u64 {
        let status = self.consortium.lab.attempt("north", "gridspan status night --json");
        serde_json::from_slice::<Value>(&status.stdout).unwrap_or_default()["computed"]
            .as_u64()
            .unwrap_or(0)
    }

    /// The night goes on, both releases' clients can save a result, and no earlier one is lost.
    fn work(&mut self, at: &str) {
        let before = self.night_computed();
        wait_until("the night has gone on", || self.night_computed() > before);
        for client in [self.consortium.old, self.consortium.new] {
            let id = format!("job{}", self.saved.len());
            let job = format!("--id {id} -i {id} --split bytes:2 --reduce concat -o out -- cat");
            let script = format!("printf {id} >{id}; timeout 120 gridspan run {job} && cat out");
            assert_eq!(self.consortium.run(at, client, &script), id);
            self.saved.push(id);
            let fetch = "for id; do gridspan fetch $id -o out && cat out; done";
            let script = format!("set {}; {fetch}", self.saved.join(" "));
            assert_eq!(self.consortium.run(at, client, &script), self.saved.concat());
        }
    }

    /// One rank at each site. Its collectives cross between whatever releases the sites have.
    fn run_ranks(&self) {
        for client in [self.consortium.old, self.consortium.new] {
            let script = "timeout 120 gridspan mpirun -n 3 --map-by round-robin ./ring";
            assert_eq!(self.consortium.run("north", client, script), "2 3\n");
        }
    }
}

#[test]
fn every_site_is_upgraded_and_one_rolled_back_under_a_running_night() {
    let (old, new) = (Current, Next);
    assert_eq!(new.version(), old.version() + 1);
    let consortium = Consortium::found(old, new);
    let (lab, north) = (&consortium.lab, consortium.lab.dir(site("north")));
    fs::write(north.join("survey"), bytes(&survey().concat())).unwrap();
    fs::write(north.join("model"), "salt").unwrap();
    lab.run(
        "north",
        concat!("mpicxx.mpich -o ring ", env!("CARGO_MANIFEST_DIR"), "/tests/mpi/ring.cpp"),
    );
    let mut users = Users { consortium: &consortium, saved: Vec::new() };
    users.submit_night(old);
    users.work("north");

    // The files are replaced some time before the daemons are restarted.
    consortium.install("east", &[Role::Node], new);
    for at in SITES {
        let refusal = consortium.operate("north", "upgrade finish").unwrap_err();
        assert!(refusal.contains("older release") && refusal.contains(at), "{refusal}");
        consortium.replace(at, new);
        users.work(at);
        if at == "north" {
            users.run_ranks();
        }
    }
    // A retry by the new client is the same job.
    users.submit_night(new);

    // Only the new release has written the latest entries, and the old one reads them.
    consortium.replace("north", old);
    users.work("north");
    consortium.replace("north", new);
    assert!(lab.crashes().unwrap().is_empty(), "{:?}", lab.crashes());
    for at in SITES {
        let log = consortium.log(&consortium.member(at, Role::Replica));
        assert!(!log.contains("as a new one") && !log.contains("cannot be read"), "{log}");
    }

    raise_the_version(&consortium);
    users.work("east");
    assert!(users.night_computed() < CHUNKS as u64, "the night ended before the upgrade");
    fs::write(lab.shared().join("dawn"), "").unwrap();
    lab.run("west", "timeout 600 gridspan wait night && gridspan fetch night -o image");
    assert!(fs::read(lab.dir(site("west")).join("image")).unwrap() == bytes(&image(survey())));

    the_previous_release_is_shut_out(&consortium);
    consortium.run("west", new, "gridspan fetch job0 -o out");
}

fn raise_the_version(consortium: &Consortium) {
    wait_until("every host is known to be ready", || {
        let status = consortium.operate("east", "upgrade status").unwrap_or_default();
        status.contains("run `gridspan upgrade finish`")
    });
    assert!(consortium.operate("east", "upgrade finish").unwrap_err().contains("authority"));

    consortium.stop("west", "replica");
    let late = consortium.operate("north", "upgrade wait --timeout 1s");
    assert!(late.is_err(), "{late:?}");
    let refusal = consortium.operate("north", "upgrade finish").unwrap_err();
    assert!(refusal.contains("west/replica") && refusal.contains("do not answer"), "{refusal}");
    consortium.start_again();
    consortium.operate("north", "upgrade wait --timeout 2m").unwrap();

    consortium.operate("north", "upgrade finish").unwrap();
    let status = consortium.operate("west", "upgrade status").unwrap();
    assert!(status.contains(&format!("is at version {}.", consortium.new.version())), "{status}");
}

/// A replica stops and leaves its disk alone, and nodes are refused. Neither harms the others.
fn the_previous_release_is_shut_out(consortium: &Consortium) {
    let [replica, node] = [Role::Replica, Role::Node].map(|role| consortium.member("west", role));
    consortium.operate("west", "upgrade wait --timeout 2m").unwrap();
    consortium.stop("west", "replica");
    consortium.stop("west", "nodes");
    let is_dead = |it: &gridspan_lab::ProcessReport| {
        it.member != replica
            || it.state == gridspan_lab::State::Dead && it.resources.descriptors == 0
    };
    wait_until("the replica has gone", || consortium.lab.processes().unwrap().iter().all(is_dead));
    // The count is from the site's last report, which may be older than the nodes' deaths.
    wait_until("the stopped nodes no longer count", || {
        consortium.lab.status().is_ok_and(|status| status.nodes(site("west")) == 0)
    });
    let disk = consortium.disk(&replica);
    consortium.install("west", &[Role::Replica, Role::Node], consortium.old);
    consortium.start_again();
    wait_until("the replica says why it stops", || {
        consortium.log(&replica).contains("from a newer release")
    });
    wait_until("the node says why it waits", || consortium.log(&node).contains("upgrade it"));
    assert!(consortium.disk(&replica) == disk, "the old release has changed the disk");
    assert_eq!(consortium.lab.status().unwrap().nodes(site("west")), 0);

    consortium.install("west", &[Role::Replica, Role::Node], consortium.new);
    consortium.restart("west", "nodes");
    consortium.operate("west", "upgrade wait --timeout 2m").unwrap();
    assert!(consortium.lab.crashes().unwrap().iter().all(|crash| crash.member == replica));
}
