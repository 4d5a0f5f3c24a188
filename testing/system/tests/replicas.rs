//! Results and the log on real replicas, whose disks are lost, rolled back and damaged.

use std::{fs, os::unix::fs::FileExt, path::PathBuf, process::Command};

use gridspan_lab::testing::{THREE_SITES, TestLab, site, wait_until};
use gridspan_model::Role;
use serde_json::Value;

const BINARY: &str = env!("GRIDSPAN_PROGRAM");
const SITES: [&str; 5] = ["a", "b", "c", "d", "e"];

/// Several of the blob store's blocks, and a short last one.
const RESULT_BYTES: usize = 3_500_000;

struct Consortium {
    lab: TestLab,
    input: Vec<u8>,
}

impl Consortium {
    /// Five sites with a replica each, which have saved the job `night`, submitted at `a`.
    fn with_a_result() -> Self {
        let consortium = Self::placed([1; 5]);
        consortium.save();
        consortium
    }

    /// Five sites with so many replicas each.
    fn placed(replicas: [u32; 5]) -> Self {
        let entry = |(name, count)| format!("{{ name = '{name}', nodes = 1, replicas = {count} }}");
        let sites: Vec<String> = SITES.into_iter().zip(replicas).map(entry).collect();
        let pairs = SITES.iter().flat_map(|a| SITES.iter().map(move |b| (a, b)));
        let link = |(a, b)| format!("{{ between = ['{a}', '{b}'], mbit = 100, rtt_ms = 6 }}");
        let links: Vec<String> = pairs.filter(|(a, b)| a < b).map(link).collect();
        let topology = format!("site = [{}]\nlink = [{}]", sites.join(","), links.join(","));
        let lab = TestLab::up(BINARY, &topology);
        let input: Vec<u8> = std::iter::repeat_with(rand::random).take(RESULT_BYTES).collect();
        fs::write(lab.dir(site("a")).join("input"), &input).unwrap();
        lab.snapshot().unwrap();
        Self { lab, input }
    }

    fn save(&self) {
        // The argument makes the log's entry too large for the control path.
        let job = "--input input --split bytes:500000 --reduce concat";
        let kernel = "sh -c cat $(printf %0100000d 0)";
        self.lab.run(
            "a",
            &format!("gridspan submit --id night {job} -- {kernel} && gridspan wait night"),
        );
    }

    /// The operator of the site `by` dismisses the replica of the site `at`.
    fn dismiss(&self, by: &str, at: &str) -> Result<(), String> {
        let host = self.lab.options().host(site(by), "gateway0".parse().ok()).unwrap();
        let mut command = self.lab.exec_on(host.site, host.name, BINARY);
        if by == "a" {
            // The lab hides the root's folder from its hosts.
            let root = self.lab.folder().disk(&host).join("root");
            fs::create_dir_all(&root).unwrap();
            let key = "root-key.pem";
            fs::copy(self.lab.folder().authority().join(key), root.join(key)).unwrap();
            command.env("GRIDSPAN_ROOT", root);
        }
        command.args(["dismiss", &format!("{at}/replica/replica0"), "--home"]);
        let output = command.arg(self.lab.folder().home(&host)).output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8_lossy(&output.stderr).into())
    }

    fn wait_for_rollback(&self) {
        wait_until("users are told of the rollback", || {
            let said = self.lab.attempt("b", "gridspan status").stderr;
            String::from_utf8_lossy(&said).contains("the replicas have gone back in time")
        });
    }

    fn accept_rollback(&self, by: &str) -> Result<(), String> {
        let host = self.lab.options().host(site(by), "gateway0".parse().ok()).unwrap();
        let mut command = self.lab.exec_on(host.site, host.name, BINARY);
        command.args(["accept-rollback", "--home"]).arg(self.lab.folder().home(&host));
        let output = command.output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8_lossy(&output.stderr).into())
    }

    fn data(&self, at: &str) -> PathBuf {
        let members = self.lab.processes().unwrap().into_iter().map(|process| process.member);
        let mut replicas = members.filter(|member| member.peer.role == Role::Replica);
        self.lab.folder().data(&replicas.find(|member| member.peer.site == site(at)).unwrap())
    }

    fn files(&self, at: &str, folder: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.data(at).join(folder)).into_iter().flatten().flatten();
        entries.map(|entry| entry.path()).collect()
    }

    fn sound_copy(&self, at: &str) -> Option<PathBuf> {
        let is_sound =
            |path: &PathBuf| fs::read(path).is_ok_and(|file| file.starts_with(&self.input));
        self.files(at, "blob_store").into_iter().find(is_sound)
    }

    fn wait_for_copies(&self) {
        wait_until("every replica has the result", || {
            SITES.iter().all(|at| self.sound_copy(at).is_some())
        });
    }

    fn expect_result(&self, at: &str) {
        wait_until("the replicas have a leader", || self.voters(at) > 0);
        self.lab.run(at, "rm -f fetched && gridspan fetch night --output fetched");
        assert!(fs::read(self.lab.dir(site(at)).join("fetched")).unwrap() == self.input);
    }

    fn voters(&self, at: &str) -> usize {
        let status = self.lab.attempt(at, "gridspan status --json");
        let status: Value = serde_json::from_slice(&status.stdout).unwrap_or_default();
        let replicas = status["replicas"].as_array().into_iter().flatten();
        replicas.filter(|replica| replica["voting"] == true).count()
    }

    fn kill(&self, what: &str, at: &str, rest: &str) {
        self.lab.event(&format!("{{ do = 'kill', what = '{what}', site = '{at}' {rest} }}"));
    }
}

#[test]
fn a_result_outlives_its_submitter_s_site_and_a_restart_of_all_the_rest() {
    let consortium = Consortium::with_a_result();
    consortium.kill("site", "a", "");
    consortium.kill("site", "b", ", for_s = 1, disk = 'old'");
    SITES[2..].iter().for_each(|at| consortium.kill("site", at, ", for_s = 1"));
    consortium.expect_result("b");
}

#[test]
fn empty_old_and_corrupt_disks_get_the_log_and_the_result_back() {
    let consortium = Consortium::with_a_result();
    // In the end no original copy is left.
    for (at, disk) in SITES.iter().zip(["empty", "old", "corrupt", "empty", "old"]) {
        consortium.wait_for_copies();
        consortium.kill("replica", at, &format!(", for_s = 3600, disk = '{disk}'"));
        wait_until("the replica is missed", || consortium.voters(at) == 4);
        consortium.lab.event("{ do = 'heal' }");
        wait_until("it votes again", || consortium.voters(at) == 5);
    }
    consortium.wait_for_copies();
    consortium.expect_result("c");
    assert!(consortium.lab.crashes().unwrap().is_empty());
}

#[test]
fn a_job_gets_none_of_the_work_of_one_that_restored_replicas_have_forgotten() {
    let consortium = Consortium::placed([1, 1, 1, 0, 0]);
    let (lab, gate) = (&consortium.lab, consortium.lab.shared());
    let submit = "gridspan submit --tasks 5 --reduce concat --id";
    let kernel = format!(
        "cd {}; : >at$GRIDSPAN_CHUNK; until [ -e go ]; do sleep .1; done; echo old",
        gate.display()
    );
    lab.run("a", &format!("{submit} forgotten -- sh -c '{kernel}'"));
    let forgotten = lab.job_number("a", "forgotten");
    wait_until("it runs", || gate.join("at0").exists());
    SITES[..3].iter().for_each(|at| consortium.kill("replica", at, ", for_s = 3600, disk = 'old'"));
    lab.event("{ do = 'heal' }");
    consortium.wait_for_rollback();
    consortium.accept_rollback("a").unwrap();
    wait_until("all vote again", || consortium.voters("a") == 3);
    let next = format!("{submit} next -- echo new");
    wait_until("a job is accepted", || lab.attempt("a", &next).status.success());
    fs::write(gate.join("go"), "").unwrap();
    let rows = lab.run("a", "gridspan wait next >&2 && gridspan fetch next -o out >&2 && cat out");
    assert_eq!(rows, "new\n".repeat(5));
    assert!(lab.job_number("a", "next") > forgotten);
}

/// The gateways restart too, and the backups are from before an election.
#[test]
fn replicas_that_have_lost_a_done_job_answer_nobody_until_the_authority_accepts_that() {
    let consortium = Consortium::placed([1, 1, 1, 0, 0]);
    let lab = &consortium.lab;
    SITES[..3].iter().for_each(|at| consortium.kill("replica", at, ", for_s = 3600"));
    lab.event("{ do = 'heal' }");
    wait_until("all vote again", || consortium.voters("a") == 3);
    consortium.save();
    let gateways = lab.processes().unwrap().into_iter().map(|process| process.member);
    let gateway = gateways.into_iter().find(|member| member.peer.role == Role::Gateway).unwrap();
    let last_seen = lab.folder().data(&gateway).join(".gridspan-last-seen");
    let before = fs::read(&last_seen).unwrap();
    lab.run("a", "gridspan run --tasks 1 --reduce concat -o out -- echo");
    wait_until("a gateway has noted it", || fs::read(&last_seen).unwrap() != before);
    SITES[..3].iter().for_each(|at| consortium.kill("replica", at, ", for_s = 3600, disk = 'old'"));
    SITES[..4].iter().for_each(|at| consortium.kill("site", at, ", for_s = 3600"));
    lab.event("{ do = 'heal' }");
    consortium.wait_for_rollback();
    let fetch = lab.attempt("a", "gridspan fetch night --output fetched");
    let said = String::from_utf8_lossy(&fetch.stderr);
    assert!(!fetch.status.success() && said.contains("accept-rollback"), "{said}");
    assert!(consortium.accept_rollback("b").unwrap_err().contains("only the authority's"));
    consortium.accept_rollback("a").unwrap();
    // The last site's gateway has not restarted, and has obeyed a higher term than the present one.
    for at in ["a", "e"] {
        let job = format!("gridspan run --tasks 2 --sites {at} --reduce concat -o out -- echo new");
        wait_until("a job is done", || lab.attempt("a", &job).status.success());
        assert_eq!(lab.run("a", "cat out; rm out"), "new\nnew\n");
    }
}

#[test]
fn a_refounded_log_passes_over_the_numbers_of_the_jobs_that_it_may_have_lost() {
    let consortium = Consortium::with_a_result();
    let lab = &consortium.lab;
    consortium.wait_for_copies();
    let mut members = lab.processes().unwrap().into_iter().map(|process| process.member);
    let survivor = members.find(|it| it.peer.role == Role::Replica && it.peer.site == site("a"));
    let host = survivor.unwrap().host;
    let mut refound = lab.exec_on(host.site, host.name, BINARY);
    refound.args(["replica", "--refound", "--home"]).arg(lab.folder().home(&host));
    refound.arg("--data").arg(consortium.data("a"));
    SITES[1..]
        .iter()
        .for_each(|at| consortium.kill("replica", at, ", for_s = 3600, disk = 'empty'"));
    consortium.kill("replica", "a", ", for_s = 3600");
    wait_until("it is refounded", || refound.status().unwrap().success());
    lab.event("{ do = 'heal' }");
    wait_until("all vote again", || consortium.voters("a") == 5);
    let submit = "gridspan submit --id next --tasks 1 --reduce concat -- echo";
    wait_until("a job is accepted", || lab.attempt("a", submit).status.success());
    lab.run("a", "gridspan wait next");
    let skipped = lab.job_number("a", "next") - lab.job_number("a", "night");
    assert!(skipped > 1_000_000_000, "{skipped}");
    consortium.expect_result("b");
}

#[test]
fn a_replica_that_votes_without_its_results_is_not_shown_as_recovered() {
    let consortium = Consortium::with_a_result();
    consortium.wait_for_copies();
    // The last replica cannot write a copy until its folder is back.
    let folder = consortium.data("e").join("blob_store");
    let aside = folder.with_extension("aside");
    fs::rename(&folder, &aside).unwrap();
    fs::write(&folder, "").unwrap();
    let status = || String::from_utf8(consortium.lab.attempt("a", "gridspan status").stdout);
    wait_until("status names it", || status().unwrap().contains("recovering: e/replica/replica0"));
    let doctor = consortium.lab.attempt("a", "gridspan doctor");
    assert_eq!(doctor.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&doctor.stdout).contains("replica0 has not recovered"));
    assert!(!consortium.lab.attempt("a", "gridspan upgrade wait --timeout 1s").status.success());

    fs::remove_file(&folder).unwrap();
    fs::create_dir(&folder).unwrap();
    consortium.lab.run("a", "gridspan upgrade wait");
    assert!(consortium.sound_copy("e").is_some());
}

#[test]
fn a_fetch_pieces_the_result_together_from_damaged_copies_which_are_then_repaired() {
    fetch_from_damaged_copies(|_| ());
}

/// A replica meets its damage while its sound blocks are still on their way.
#[test]
fn damaged_copies_are_pieced_together_over_slow_links_too() {
    fetch_from_damaged_copies(|consortium| {
        for (a, b) in (0..5).flat_map(|a| SITES[a + 1..].iter().map(move |b| (SITES[a], b))) {
            let event = format!("{{ do = 'link', between = ['{a}', '{b}'], mbit = 10 }}");
            consortium.lab.event(&event);
        }
    });
}

fn fetch_from_damaged_copies(prepare: impl FnOnce(&Consortium)) {
    let consortium = Consortium::with_a_result();
    consortium.wait_for_copies();
    prepare(&consortium);
    for (at, block) in SITES.iter().zip([0, 1, 2, 3, 1]) {
        let copy = fs::OpenOptions::new().write(true).open(consortium.sound_copy(at).unwrap());
        copy.unwrap().write_all_at(&[0; 64], (block << 20) + 1000).unwrap();
    }
    consortium.expect_result("a");
    consortium.wait_for_copies();
}

#[test]
fn an_ended_job_leaves_only_its_result_and_a_removed_one_nothing() {
    let consortium = Consortium::with_a_result();
    let all_empty = |folder| SITES.iter().all(|at| consortium.files(at, folder).is_empty());
    wait_until("the partials are gone", || all_empty("partials"));
    consortium.wait_for_copies();
    consortium.lab.run("a", "gridspan remove night");
    wait_until("the result is gone", || all_empty("blob_store"));
}

#[test]
fn only_the_root_retires_a_replica_and_never_in_favour_of_one_site() {
    let consortium = Consortium::placed([2, 1, 1, 1, 0]);
    consortium.save();
    ["c", "d"].iter().for_each(|at| consortium.kill("replica", at, ", for_s = 3600"));
    wait_until("both are missed", || consortium.voters("a") == 3);
    assert!(consortium.dismiss("b", "c").unwrap_err().contains("only the holder of the root key"));
    consortium.dismiss("a", "c").unwrap();
    assert!(consortium.dismiss("a", "d").unwrap_err().contains("a would hold a majority"));
    consortium.lab.event("{ do = 'heal' }");
    wait_until("the one that was kept votes again", || consortium.voters("a") == 4);
    consortium.expect_result("b");
}

#[test]
fn a_replica_is_not_cut_off_until_the_others_have_its_results() {
    let consortium = Consortium::placed([1; 5]);
    ["d", "e"].iter().for_each(|at| consortium.kill("replica", at, ", for_s = 3600"));
    consortium.save();
    consortium.lab.event("{ do = 'heal' }");
    // The two that lack the result take seconds to copy it.
    for (a, b) in SITES[..3].iter().flat_map(|a| [(a, "d"), (a, "e")]) {
        consortium.lab.event(&format!("{{ do = 'link', between = ['{a}', '{b}'], mbit = 2 }}"));
    }
    wait_until("all vote again", || consortium.voters("a") == 5);
    consortium.dismiss("a", "b").unwrap();
    let copies = ["a", "c", "d", "e"].map(|at| consortium.sound_copy(at));
    assert!(copies.iter().flatten().count() >= 3, "{copies:?}");
}

#[test]
fn a_result_too_large_for_the_disks_is_refused_says_why_and_harms_nothing() {
    let consortium = Consortium::with_a_result();
    let job =
        "--input input --split bytes:500000 --reduce sum:f64 --cells 100000000000000 --windows";
    let refusal = consortium.lab.attempt("a", &format!("gridspan submit --id huge {job} -- true"));
    assert_eq!(refusal.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("no room for"));
    assert_eq!(consortium.lab.attempt("a", "gridspan status huge").status.code(), Some(2));
    consortium.expect_result("a");
    assert!(consortium.lab.crashes().unwrap().is_empty());
}

#[test]
fn a_result_that_outgrows_the_disks_after_it_was_accepted_waits_and_says_why() {
    let lab = TestLab::up_with(BINARY, THREE_SITES, |options| options.disk_mib = Some(128));
    let gates = lab.shared().display().to_string();
    lab.run("north", "echo > input");
    // Each result takes 80 MB, and is submitted while the disks are still empty.
    for (id, cells) in [("one", 10_000_000), ("two", 10_000_001)] {
        let job = format!(
            "-i input --split file --reduce sum:f64 --cells {cells} --windows --allow-empty"
        );
        let kernel = format!("sh -c 'until [ -e {gates}/{id} ]; do sleep .05; done'");
        lab.run("north", &format!("gridspan submit --id {id} {job} -- {kernel}"));
    }
    lab.run("north", &format!("touch {gates}/one && gridspan wait one && touch {gates}/two"));
    let status = || lab.attempt("north", "gridspan status two --json").stdout;
    wait_until("it says why", || String::from_utf8_lossy(&status()).contains("no room for"));
    lab.run("north", "gridspan remove one && timeout 120 gridspan wait two");
    assert!(lab.crashes().unwrap().is_empty());
}

#[test]
fn a_partial_that_the_replicas_have_no_room_for_waits_and_says_why() {
    let lab = TestLab::up_with(BINARY, THREE_SITES, |options| options.disk_mib = Some(128));
    let filler = "--tasks 1 --reduce sum:f64 --cells 13000000 --windows --allow-empty -- true";
    lab.run("north", &format!("gridspan submit --id one {filler} && gridspan wait one"));
    let job = "--tasks 1 --reduce concat -- head -c 30000000 /dev/zero";
    lab.run("north", &format!("gridspan submit --id two {job}"));
    let status = || lab.attempt("north", "gridspan status two --json").stdout;
    wait_until("it says why", || String::from_utf8_lossy(&status()).contains("no room for"));
    lab.run("north", "gridspan remove one && timeout 120 gridspan wait two");
    assert!(lab.crashes().unwrap().is_empty());
}

impl Consortium {
    /// Submits a sum of these outputs, of which the last is held back until [`Self::expect_sum`].
    fn begin_large_sum(&self, outputs: impl Iterator<Item = Vec<u8>>, options: &str) -> String {
        for (chunk, output) in outputs.enumerate() {
            fs::write(self.lab.dir(site("a")).join(format!("shot{chunk}")), output).unwrap();
        }
        let gate = self.lab.shared().join("gate").display().to_string();
        let job = format!(
            "-i 'shot*' --split file --reduce sum:f32 --cells {LARGE_CELLS} {options} -- sh -c \
             'while [ $GRIDSPAN_CHUNK = 6 -a ! -e {gate} ]; do sleep .05; done; cat'"
        );
        self.lab.run("a", &format!("gridspan submit --id sum {job}"));
        job
    }

    fn expect_sum(&self, job: &str) {
        fs::write(self.lab.shared().join("gate"), "").unwrap();
        self.lab.run("a", "gridspan wait sum && gridspan fetch sum -o cluster");
        self.lab.run("a", &format!("gridspan run --local -o local {job} && cmp cluster local"));
    }

    /// Kills a replica that has a file in this folder, once one has.
    fn kill_replica_with(&self, folder: &str) {
        let mut holder = None;
        wait_until(&format!("a replica has something in {folder}"), || {
            holder = SITES.into_iter().find(|at| !self.files(at, folder).is_empty());
            holder.is_some()
        });
        self.kill("replica", holder.unwrap(), "");
    }
}

#[test]
fn two_replicas_of_three_go_on_after_one_of_them_is_restarted() {
    let lab = TestLab::up(BINARY, THREE_SITES);
    lab.run("north", "gridspan run --id night --tasks 1 --reduce concat -o before -- echo image");
    lab.event("{ do = 'kill', what = 'replica', site = 'west' }");
    lab.event("{ do = 'kill', what = 'replica', site = 'east', for_s = 1 }");
    let fetch = "gridspan fetch night -o after && cmp before after";
    wait_until("the result is fetched", || lab.attempt("north", fetch).status.success());
}

#[test]
fn two_replicas_of_three_go_on_if_a_follower_restarts_as_the_leader_is_lost() {
    let lab = TestLab::up(BINARY, THREE_SITES);
    lab.run("north", "gridspan run --id night --tasks 1 --reduce concat -o before -- echo image");
    let status: Value = serde_json::from_str(&lab.run("north", "gridspan status --json")).unwrap();
    let leader = status["scheduler"]["site"].as_str().unwrap();
    let follower = if leader == "east" { "west" } else { "east" };
    lab.event(&format!("{{ do = 'kill', what = 'replica', site = '{leader}' }}"));
    lab.event(&format!("{{ do = 'kill', what = 'replica', site = '{follower}', for_s = 1 }}"));
    let fetch = "gridspan fetch night -o after && cmp before after";
    wait_until("the result is fetched", || lab.attempt("north", fetch).status.success());
}

#[test]
fn a_replica_that_cannot_read_its_disk_is_named_and_holds_up_no_job() {
    let folder = tempfile::tempdir().unwrap();
    let library = folder.path().join("misread.so").display().to_string();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/misread.c");
    let built = Command::new("cc").args(["-shared", "-fPIC", source, "-o", &library]).status();
    assert!(built.unwrap().success());
    let lab = TestLab::up_with(BINARY, THREE_SITES, |options| {
        options.environment.push(("LD_PRELOAD".into(), library));
    });
    let job = "--tasks 8 --sites north --reduce concat -o out -- sh -c 'echo $GRIDSPAN_CHUNK'";
    let run = || lab.run("north", &format!("timeout 120 gridspan run {job} && seq 0 7 | cmp out"));
    wait_until("status names it", || {
        run();
        let status = lab.attempt("north", "gridspan status").stdout;
        String::from_utf8_lossy(&status).contains("replica0 has a disk that does not give back")
    });
    run();
}

/// Three sites, whose replicas keep the first chunk of the cancelled job `night`. Its preview is far
/// larger than all the buffers on its way, and is in `north`'s file `before`.
fn with_kept_work() -> TestLab {
    let lab = TestLab::up(BINARY, THREE_SITES);
    let window = r"\0\0\0\0\0\0\0\0\1\0\0\0\0\0\0\0image...";
    let kernel = format!("sh -c '[ $GRIDSPAN_CHUNK = 0 ] || exec sleep 600; printf \"{window}\"'");
    let job = "--tasks 2 --reduce sum:u64 --cells 12000000 --windows";
    lab.run("north", &format!("gridspan submit --id night {job} -- {kernel}"));
    let status = |field: &str| {
        let status = lab.attempt("north", "gridspan status night --json").stdout;
        serde_json::from_slice::<Value>(&status).unwrap_or_default()[field].clone()
    };
    wait_until("a chunk is saved", || status("saved") == 1);
    lab.run("north", "gridspan cancel night");
    wait_until("it is salvaged", || status("is_salvaging") == false);
    lab.run(
        "north",
        "gridspan fetch night --partial -o before; [ $(head -c 8 before) = image... ]",
    );
    lab
}

/// The folder of each replica for the partials of the job `night`.
fn kept_works_folders(lab: &TestLab) -> Vec<(String, PathBuf)> {
    let folder = format!("partials/{}", lab.job_number("north", "night"));
    let members = lab.processes().unwrap().into_iter().map(|process| process.member);
    let replicas = members.filter(|member| member.peer.role == Role::Replica);
    replicas.map(|it| (it.peer.site.to_string(), lab.folder().data(&it).join(&folder))).collect()
}

const FETCH_AGAIN: &str =
    "timeout 100 gridspan fetch night --partial -o after; cmp before after && rm after";

#[test]
fn a_stopped_jobs_work_outlives_every_replicas_disk_and_a_hung_one_holds_up_nobody() {
    let lab = with_kept_work();
    let folders = kept_works_folders(&lab);
    for (at, folder) in &folders {
        let event = format!("do = 'kill', what = 'replica', site = '{at}', for_s = 3600");
        lab.event(&format!("{{ {event}, disk = 'empty' }}"));
        let is_whole =
            || lab.attempt("north", "gridspan upgrade wait --timeout 1s").status.success();
        wait_until("the replica is missed", || !is_whole());
        lab.event("{ do = 'heal' }");
        wait_until("it has recovered", is_whole);
        assert!(folder.join("0-0").exists(), "{at} is shown as recovered without the chunk");
    }
    lab.run("north", FETCH_AGAIN);

    // To open this never ends.
    assert!(Command::new("mkfifo").arg(folders[0].1.join("0-1")).status().unwrap().success());
    lab.run("north", FETCH_AGAIN);
}

#[test]
fn kept_work_leaves_room_for_results_and_a_replica_without_room_for_it_recovers() {
    let lab = TestLab::up_with(BINARY, THREE_SITES, |options| options.disk_mib = Some(128));
    let is_whole = || lab.attempt("north", "gridspan upgrade wait --timeout 1s").status.success();
    let stop_west = || {
        lab.event("{ do = 'kill', what = 'replica', site = 'west', for_s = 3600 }");
        wait_until("the replica is missed", || !is_whole());
    };
    let status = |field: &str| {
        let status = lab.attempt("north", "gridspan status night --json").stdout;
        serde_json::from_slice::<Value>(&status).unwrap_or_default()[field].clone()
    };
    wait_until("all have started", is_whole);
    stop_west();
    let kernel = "sh -c '[ $GRIDSPAN_CHUNK != 8 ] || exec sleep 600; head -c 9000000 /dev/zero'";
    lab.run("north", &format!("gridspan submit --id night --tasks 9 --reduce concat -- {kernel}"));
    wait_until("the chunks are computed", || status("computed") == 8);
    lab.run("north", "gridspan cancel night");
    wait_until("they are salvaged", || status("is_salvaging") == false);
    lab.event("{ do = 'heal' }");
    wait_until("it has recovered", is_whole);

    let mut members = lab.processes().unwrap().into_iter().map(|process| process.member);
    let west =
        members.find(|it| it.peer.role == Role::Replica && it.peer.site == site("west")).unwrap();
    let holds_at_west = |script: &str| {
        let mut shell = lab.exec_on(west.peer.site, west.peer.name, "sh");
        let script = format!("cd {} && {script}", lab.folder().data(&west).display());
        shell.args(["-c", &script]).status().unwrap().success()
    };
    assert!(holds_at_west("[ $(du -sm partials | cut -f1) -le 64 ]"), "it takes too much room");
    assert!(holds_at_west("rm -f partials/*/* && head -c 64M /dev/zero >filler"));
    stop_west();
    lab.event("{ do = 'heal' }");
    wait_until("it has recovered without room for the work", is_whole);
}

#[test]
fn a_preview_outlives_the_replica_that_sends_it() {
    let lab = with_kept_work();
    wait_until("all have the chunk", || {
        kept_works_folders(&lab).iter().all(|(_, folder)| folder.join("0-0").exists())
    });
    // So the preview comes from east, the nearer of the other two, and takes minutes.
    let own = kept_works_folders(&lab).into_iter().find(|(at, _)| at == "north").unwrap().1;
    fs::remove_file(own.join("0-0")).unwrap();
    let set_links = |mbit: u32| {
        for to in ["east", "west"] {
            lab.event(&format!("{{ do = 'link', between = ['north', '{to}'], mbit = {mbit} }}"));
        }
    };
    set_links(4);
    std::thread::scope(|scope| {
        scope.spawn(|| lab.run("north", FETCH_AGAIN));
        wait_until("the preview has begun", || {
            lab.attempt("north", "find . -name '.gridspan-*' -size +0 | grep -q .").status.success()
        });
        lab.event("{ do = 'kill', what = 'replica', site = 'east' }");
        set_links(200);
    });
}

/// Just enough for a result to count as large.
const LARGE_CELLS: u64 = 1_100_000;

/// Of such different sizes that any regrouping changes the bits of some sums.
fn rough_cells(count: u64) -> impl Iterator<Item = u8> {
    (0..count).flat_map(|_| (rand::random::<u32>() & 0x83ff_ffff | 0x3c00_0000).to_le_bytes())
}

#[test]
fn a_sparse_result_is_drafted_before_its_last_chunk_and_outlives_a_reducer() {
    let consortium = Consortium::placed([1; 5]);
    let window = |chunk: u64| {
        let header = [chunk * 130_000, 300_000].into_iter().flat_map(u64::to_le_bytes);
        header.chain(rough_cells(300_000)).collect()
    };
    let job = consortium.begin_large_sum((0..7).map(window), "--windows");
    consortium.kill_replica_with("blob_store");
    consortium.expect_sum(&job);
}

/// Writes shots at `a`, each of which is a window of so many cells and then a hole.
fn write_padded_windows(lab: &TestLab, shots: u64, cells: u64, shot_bytes: u64) {
    for chunk in 0..shots {
        let header = [chunk * 1000, cells].into_iter().flat_map(u64::to_le_bytes);
        let output = Vec::from_iter(header.chain(rough_cells(cells)));
        let shot = fs::File::create(lab.dir(site("a")).join(format!("shot{chunk}"))).unwrap();
        shot.write_all_at(&output, 0).unwrap();
        shot.set_len(shot_bytes).unwrap();
    }
}

/// The outputs are under a 32nd of the result, which is under a 16th of the survey.
#[test]
fn narrow_partials_outlive_their_only_home() {
    const WINDOW_CELLS: u64 = 270_000;
    let consortium = Consortium::placed([1; 5]);
    let lab = &consortium.lab;
    write_padded_windows(lab, 7, WINDOW_CELLS, 90_000_000);
    let gate = lab.shared().join("gate").display().to_string();
    let job = format!(
        "-i 'shot*' --split file --reduce sum:f32 --cells 9500000 --windows -- sh -c \
         'while [ $GRIDSPAN_CHUNK = 6 -a ! -e {gate} ]; do sleep .05; done; head -c {}'",
        16 + 4 * WINDOW_CELLS
    );
    lab.run("a", &format!("gridspan submit --id sum --sites a {job}"));
    consortium.kill_replica_with(&format!("partials/{}", lab.job_number("a", "sum")));
    consortium.expect_sum(&job);
}

/// No site is the home of its own partials, so no replica has them all.
#[test]
fn a_preview_has_the_saved_chunks_of_every_home() {
    const WINDOW_CELLS: u64 = 270_000;
    let topology = "site = [{ name = 'a', nodes = 1, slots = 1, replicas = 1 }, \
                            { name = 'b', nodes = 1, slots = 1, replicas = 1 }, \
                            { name = 'c', nodes = 1, slots = 1, replicas = 1 }]\n\
                    link = [{ between = ['a', 'b'], mbit = 400, rtt_ms = 6 }, \
                            { between = ['a', 'c'], mbit = 400, rtt_ms = 6 }, \
                            { between = ['b', 'c'], mbit = 400, rtt_ms = 6 }]";
    let lab = TestLab::up(BINARY, topology);
    write_padded_windows(&lab, 9, WINDOW_CELLS, 70_000_000);
    let job = format!(
        "--split file --reduce sum:f32 --cells 9500000 --windows -- sh -c \
         'sleep 1; while [ $GRIDSPAN_CHUNK = 8 ]; do sleep 1; done; head -c {}'",
        16 + 4 * WINDOW_CELLS
    );
    lab.run("a", &format!("gridspan submit --id sum -i 'shot*' {job}"));
    lab.run("a", &format!("gridspan run --local -o local -i 'shot[0-7]' {job}"));
    wait_until("all chunks but the last are saved", || {
        let status = lab.attempt("a", "gridspan status sum --json").stdout;
        serde_json::from_slice::<Value>(&status).is_ok_and(|status| status["saved"] == 8)
    });
    lab.run("a", "gridspan fetch sum --partial -o preview; test $? = 5 && cmp preview local");
    let script = r#"
import array, json, subprocess, urllib.request
server = subprocess.Popen(["gridspan", "dashboard", "--json"], stdout=subprocess.PIPE)
try:
    url = json.loads(server.stdout.readline())["url"] + "picture?job=sum&shape=100x95000"
    picture = json.load(urllib.request.urlopen(url))
finally:
    server.kill()
cells = array.array("f", open("local", "rb").read())
low, high = picture["low"], picture["high"]
assert low < high
for place, pixel in enumerate(bytes.fromhex(picture["pixels"])):
    row, column = divmod(place, picture["columns"])
    cell = cells[row * 95000 + column * 297]
    assert abs(pixel - 254 * min(1, max(0, (cell - low) / (high - low)))) < 1.1, place
"#;
    fs::write(lab.dir(site("a")).join("look.py"), script).unwrap();
    lab.run("a", "no_proxy='*' python3 look.py");
}

#[test]
fn a_dense_result_outlives_the_replica_that_collects_it() {
    let consortium = Consortium::placed([1; 5]);
    let job = consortium.begin_large_sum((0..7).map(|_| rough_cells(LARGE_CELLS).collect()), "");
    consortium.kill_replica_with(&format!("partials/{}", consortium.lab.job_number("a", "sum")));
    consortium.expect_sum(&job);
}

/// Each attempt adds a number of its own to every cell, so a result that mixed two would be uneven.
#[test]
fn a_tiled_job_is_cancelled_previewed_and_resumed_and_all_its_tiles_agree() {
    let lab = TestLab::up(BINARY, THREE_SITES);
    let gate = lab.shared().join("gate").display().to_string();
    let job = format!(
        "--tasks 7 --reduce sum:u32 --cells {LARGE_CELLS} -- sh -c \
         'while [ $GRIDSPAN_CHUNK = 6 -a ! -e {gate} ]; do sleep .05; done; \
         yes $(shuf -i 100-999 -n 1) | head -c {}'",
        4 * LARGE_CELLS
    );
    // Every output's cell ends in a newline, whose code is ten.
    let chunks_in = |file: &str| {
        let bytes = fs::read(lab.dir(site("north")).join(file)).unwrap();
        let cells: &[[u8; 4]] = bytes.as_chunks().0;
        assert_eq!(cells.len() as u64, LARGE_CELLS);
        assert_eq!(cells.iter().position(|cell| *cell != cells[0]), None, "{file} is uneven");
        cells[0][3] / 10
    };
    let preview =
        || lab.attempt("north", "gridspan fetch sum --partial -o preview").status.code() == Some(5);
    lab.run("north", &format!("gridspan submit --id sum {job}"));
    wait_until("a preview has some chunk", || preview() && chunks_in("preview") > 0);
    lab.run("north", &format!("gridspan cancel sum && touch {gate}"));
    lab.run("north", "gridspan resume sum && gridspan wait sum && gridspan fetch sum -o result");
    assert_eq!(chunks_in("result"), 7);
    let logs = fs::read_dir(lab.folder().logs()).unwrap().flatten();
    let mut logs = logs.filter_map(|log| fs::read_to_string(log.path()).ok());
    assert!(logs.any(|log| log.contains("made the result from tiles")));
}
