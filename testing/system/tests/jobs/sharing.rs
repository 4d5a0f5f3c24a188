//! Several jobs on one pool, and one job after another. Turns are counted, and nothing is timed.

use std::{fs, path::Path};

use gridspan_lab::testing::{THREE_SITES, site, wait_until};
use gridspan_model::Role;

use super::{EIGHT, Workstation};

/// More than any test here lets a job compute.
const ENDLESS_CHUNKS: usize = 20_000;
/// Turns are counted over this many chunks, once every job has had time to reach every site.
const COUNTED: usize = 900;
const WARMING: usize = 100;

impl Workstation {
    /// Each of its chunks adds `letter` to the file of turns as it starts.
    fn submit_endless(&self, letter: char, user: &str, priority: i8) {
        self.write(&format!("endless-{letter}"), [0; ENDLESS_CHUNKS]);
        let job = format!(
            "submit --id {letter} --priority {priority} -i endless-{letter} --split bytes:1 \
             --reduce concat --allow-empty -- sh -c"
        );
        let kernel = format!("printf {letter} >> {}; sleep 0.2", self.outside("turns").display());
        let mut client = self.lab.gridspan_as(site("north"), user);
        assert!(client.args(job.split_whitespace()).arg(kernel).status().unwrap().success());
    }

    fn turns(&self) -> String {
        fs::read_to_string(self.outside("turns")).unwrap_or_default()
    }

    /// The part of the turns that goes to `letter`, once it and `rival` are both under way.
    fn share(&self, letter: char, rival: char) -> f64 {
        let is_warm = |job| self.turns().matches(job).count() >= WARMING;
        wait_until("both jobs run", || is_warm(letter) && is_warm(rival));
        let first = self.turns().len();
        wait_until("enough chunks have run", || self.turns().len() >= first + COUNTED);
        self.turns()[first..first + COUNTED].matches(letter).count() as f64 / COUNTED as f64
    }
}

/// Shares are whole nodes of a site, so a site needs several.
fn larger_workstation() -> Workstation {
    let workstation = Workstation::new();
    for site in ["north", "east", "west"] {
        workstation.lab.event(&format!(r#"{{ do = "add", site = "{site}", nodes = 8 }}"#));
    }
    wait_until("the new nodes have joined", || {
        workstation
            .lab
            .status()
            .is_ok_and(|it| workstation.lab.options().sites().all(|at| it.nodes(at) == 10))
    });
    workstation
}

#[test]
fn users_share_equally_however_many_jobs_they_queue() {
    let workstation = larger_workstation();
    ['a', 'b', 'c', 'd']
        .into_iter()
        .for_each(|letter| workstation.submit_endless(letter, "greedy", 0));
    workstation.submit_endless('e', "modest", 0);
    let share = workstation.share('e', 'a');
    assert!((0.35..0.65).contains(&share), "the user with one job of five had {share}");

    // Nor does a small job wait for its user's large ones.
    let mut small = workstation.lab.gridspan_as(site("north"), "greedy");
    small.args(format!("run {EIGHT} -o small -- cat").split(' '));
    assert!(small.status().unwrap().success());
    assert_eq!(workstation.read("small"), b"abcdefgh");
    assert!(workstation.turns().matches('a').count() < ENDLESS_CHUNKS / 2);
}

#[test]
fn speculative_attempts_at_a_chunk_that_never_ends_make_way_for_another_job() {
    let only_north =
        THREE_SITES.replace("nodes = 2", "nodes = 0").replacen("nodes = 0", "nodes = 2", 1);
    let workstation = Workstation::on(&only_north);
    let marked = format!(
        "[ $GRIDSPAN_CHUNK != 7 ] || printf x >> {}; while",
        workstation.outside("turns").display()
    );
    workstation.run(&format!(
        "gridspan submit --id long {EIGHT} {}",
        workstation.gated().replace("while", &marked)
    ));
    let short_job_ends = |id: &str| {
        let runs = workstation.turns().len();
        workstation.run(&format!("gridspan submit --id {id} {EIGHT} -- cat"));
        let state = || workstation.json(&format!("gridspan status {id} --json"))["state"].take();
        wait_until("the short job is done", || state() == "done");
        wait_until("the speculative attempt is back", || workstation.turns().len() > runs);
    };
    wait_until("it has both nodes", || workstation.turns().len() >= 2);
    short_job_ends("first");
    // The next leader has timed none of the long job's chunks.
    workstation.lab.event(r#"{ do = "kill", what = "leader", site = "north", for_s = 0.5 }"#);
    workstation.lab.wait_until_whole().unwrap();
    short_job_ends("second");
    workstation.open_gate();
    for job in ["long", "first", "second"] {
        workstation.run(&format!("gridspan wait {job} && gridspan fetch {job} -o {job}"));
        assert_eq!(workstation.read(job), b"abcdefgh");
    }
}

#[test]
fn each_step_of_priority_doubles_a_share() {
    let workstation = larger_workstation();
    workstation.submit_endless('a', "patient", 0);
    workstation.submit_endless('b', "hurried", 2);
    let share = workstation.share('b', 'a');
    assert!((0.68..0.92).contains(&share), "the job with four parts of five had {share}");
}

#[test]
fn an_urgent_job_preempts_one_users_endless_jobs_which_then_end_too() {
    let workstation = Workstation::new();
    let (gate, turns) = (workstation.gate(), workstation.outside("turns"));
    let (gate, turns) = (gate.display(), turns.display());
    let kernel = format!("printf x >> {turns}; until [ -e {gate} ]; do sleep 0.1; done; cat");
    let as_ada = |words: String| {
        let mut client = workstation.lab.gridspan_as(site("north"), "ada");
        assert!(client.args(words.split('|')).status().unwrap().success());
    };
    let sweep = "--priority=-8|-i|eight|--split|file|--reduce|concat|--|sh|-c";
    (0..40).for_each(|it| as_ada(format!("submit|--id|sweep{it}|{sweep}|{kernel}")));
    wait_until("they have every slot", || workstation.turns().len() >= 6);

    workstation.run(&format!("gridspan run --priority 8 {EIGHT} -o out -- cat"));
    assert_eq!(workstation.read("out"), b"abcdefgh");
    workstation.open_gate();
    (0..40).for_each(|it| as_ada(format!("wait|sweep{it}")));
}

#[test]
fn jobs_with_faults_leave_no_descriptors_or_files_behind() {
    /// Connections that are kept for use again come and go.
    const SLACK_EACH: u64 = 1;
    let workstation = Workstation::new();
    let bytes_at_first = scratch_bytes(&workstation);
    workstation.write("model", vec![1; 1 << 20]);
    workstation.write("survey", [2; 48]);
    let gate = workstation.gate();
    let job = format!(
        "-i survey --split bytes:1 --broadcast m=model --reduce concat -- sh -c \
         'sleep 0.2; while [ $GRIDSPAN_CHUNK = 47 -a ! -e {} ]; do sleep .05; done; cat'",
        gate.display()
    );
    let night = |id: &str, fault: &str| {
        workstation.run(&format!("gridspan submit --id {id} {job}"));
        workstation.wait_until_computed(id, 4);
        workstation.lab.event(&format!(r#"{{ {fault}, site = "east", for_s = 0.5 }}"#));
        workstation.open_gate();
        workstation.run(&format!("gridspan wait {id} && gridspan fetch {id} -o {id}"));
        fs::remove_file(&gate).unwrap();
        assert_eq!(workstation.read(id), [2; 48]);
        workstation.lab.wait_until_whole().unwrap();
        wait_until("the job's files are gone", || scratch_bytes(&workstation) == bytes_at_first);
    };
    let processes = || workstation.lab.processes().unwrap();
    let descriptors = || processes().iter().map(|it| it.resources.descriptors).sum::<u64>();
    night("first", r#"do = "pause", what = "leader""#);
    let limit = descriptors() + SLACK_EACH * processes().len() as u64;
    for (number, what) in ["leader", "site", "replica"].into_iter().cycle().take(6).enumerate() {
        night(&format!("night{number}"), &format!(r#"do = "kill", what = "{what}""#));
    }
    wait_until("the descriptors are level", || descriptors() <= limit);
    // Only the accounts stay, at about 80 bytes an attempt.
    for member in processes().iter().map(|process| &process.member) {
        let files = fs::read_dir(workstation.lab.folder().data(member).join("accounts"));
        let files = files.into_iter().flatten().flatten();
        let bytes: u64 = files.map(|file| bytes_under(&file.path())).sum();
        assert!(bytes < 7 * 48 * 200, "{} has {bytes} bytes of accounts", member.peer);
    }
}

/// On the gateways and the nodes, which keep nothing of a job that has ended outside their caches.
fn scratch_bytes(workstation: &Workstation) -> u64 {
    let members = workstation.lab.processes().unwrap().into_iter().map(|process| process.member);
    let folder = workstation.lab.folder();
    let folders = members
        .filter(|member| member.peer.role != Role::Replica)
        .flat_map(|member| [folder.data(&member), folder.host_data(&member.host)]);
    folders.map(|folder| bytes_under(&folder)).sum()
}

fn bytes_under(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(_) if path.ends_with("cache") || path.ends_with("accounts") => 0,
        Ok(entries) => entries.flatten().map(|entry| bytes_under(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
    }
}

#[test]
fn a_wide_chunk_gets_its_turn_although_every_site_is_busy() {
    let workstation = Workstation::on(&THREE_SITES.replace("nodes = 2", "nodes = 2, slots = 8"));
    let night = "submit --id night --tasks 50000 --reduce concat -- sh -c".split(' ');
    let kernel = "sleep $((GRIDSPAN_CHUNK % 3 + 2)).$((GRIDSPAN_CHUNK % 7 + 3)); echo x";
    let mut other_user = workstation.lab.gridspan_as(site("north"), "bo");
    assert!(
        other_user
            .args(night)
            .arg(kernel)
            .stdout(std::process::Stdio::null())
            .status()
            .unwrap()
            .success()
    );
    wait_until("all slots are busy", || {
        let mut status = workstation.lab.gridspan_as(site("north"), "bo");
        let status = status.args(["status", "night", "--json"]).output().unwrap().stdout;
        serde_json::from_slice::<serde_json::Value>(&status).unwrap()["computed"].as_u64()
            >= Some(96)
    });
    for _ in 0..3 {
        workstation.run("timeout 150 gridspan run --tasks 1 --cpus all --reduce concat -o out -- sh -c 'sleep .5; echo x'");
    }
}
