//! Night after night on one lab, with one fault in each, and what the daemons hold afterwards.

use std::{collections::BTreeSet, path::PathBuf, thread, time::Duration};

use anyhow::{Context, Result};
use gridspan_floor::floor;
use gridspan_lab::{Lab, Options, ProcessReport};
use gridspan_model::{Role, Site, workload::Event};
use gridspan_nemesis::{Choice, Fault, Generator, Lasting};
use gridspan_paced::now_s;
use walkdir::WalkDir;

use super::{MEGABYTE, Task, event, lab_for, require_no_crash};
use crate::Night;

/// `SITE` goes round the sites, apart from the home site: its gateways live through every night,
/// so that no restart hides what they leak.
const FAULTS: [&str; 7] = [
    r#"do = "kill", what = "leader", site = "SITE""#,
    r#"do = "kill", what = "nodes", site = "SITE", fraction = 0.2"#,
    r#"do = "kill", what = "scheduler""#,
    r#"do = "partition", sites = ["SITE"]"#,
    r#"do = "pause", what = "leader", site = "SITE""#,
    r#"do = "kill", what = "site", site = "SITE""#,
    r#"do = "pause", what = "scheduler""#,
];
/// As parts of the floor.
const FAULT_AT: f64 = 0.4;
const FAULT_FOR: f64 = 0.3;
/// For a fault that is drawn at random.
const BRIEFLY: &[Lasting] = &[Lasting::Exactly(3.0)];
/// How long it takes for every node to hear that a job has ended.
const SETTLING: Duration = Duration::from_secs(1);
/// Where a replica keeps results.
const BLOB_STORE_FOLDER: &str = "blob_store";
const ROLES: [Role; 3] = [Role::Replica, Role::Gateway, Role::Node];

/// The last night has the first one's fault, so that the two can be compared.
pub fn soak(night: Night, nights: usize, options: Options) -> Result<()> {
    let (lab, floor_s) = (lab_for(&night, options)?, floor(&night.workload)?.seconds);
    let home = night.workload.model.at;
    let away = Vec::from_iter(lab.options().sites().filter(|&site| site != home));
    let task = Task::prepare(&lab, night, "night".to_owned(), "user".to_owned())?;
    println!("In all: private memory and disk (results aside) in MB, and descriptors.\n");
    println!("{:14}{:^21}{:^21}{:^21}{:^21}", "", "replicas", "gateways", "nodes", "home gateways");
    println!("night  seconds{}  fault", " memory   disk  files".repeat(4));
    for number in 1..=nights {
        let turn = if number == nights { 0 } else { number - 1 };
        let site = away.get(turn % away.len().max(1)).unwrap_or(&home);
        let fault = FAULTS[turn % FAULTS.len()].replace("SITE", &site.to_string());
        let event = event(&lab, &format!("{fault}, for_s = {:?}", FAULT_FOR * floor_s))?;
        let delay = Duration::from_secs_f64(FAULT_AT * floor_s);
        let seconds = run_with_fault(&task, &format!("night{number}"), &event, delay)?;
        println!("{number:5} {seconds:8.2}{}  {fault}", resources(&lab, home)?);
    }
    require_no_crash(&lab)
}

/// Nights back to back, each with new data, and the named fault at a random place and time.
pub fn nights_with(fault: &str, night: Night, nights: usize, options: Options) -> Result<()> {
    let fault = Fault::named(fault).with_context(|| format!("no fault is named `{fault}`"))?;
    let sick_disks = matches!(fault, Fault::SlowPart(..) | Fault::HungPart(..));
    let lab = lab_for(&night, Options { sick_disks, ..options })?;
    let floor_s = floor(&night.workload)?.seconds;
    let mut generator = Generator::new(night.seed, &lab.options().topology);
    println!("night  seconds  floors  at (s)  fault");
    for number in 1..=nights as u64 {
        let night = Night { seed: night.seed.wrapping_add(number), ..night.clone() };
        let task = Task::prepare(&lab, night, "night".to_owned(), "user".to_owned())?;
        let injection = generator.draw(&[Choice::new(1, fault, BRIEFLY)]);
        let event = injection.events.first().context("that fault is not a workload's event")?;
        let delay = generator.time_within(Duration::from_secs_f64(floor_s));
        let seconds = run_with_fault(&task, &format!("night{number}"), event, delay)?;
        let floors = seconds / floor_s;
        println!("{number:5} {seconds:8.2} {floors:7.3} {:7.1}  {event}", delay.as_secs_f64());
    }
    require_no_crash(&lab)
}

fn run_with_fault(task: &Task, id: &str, fault: &Event, delay: Duration) -> Result<f64> {
    let (lab, start_s) = (task.lab, now_s());
    let end_s = thread::scope(|scope| {
        let run = scope.spawn(|| task.run(id));
        thread::sleep(delay);
        lab.apply(fault)?;
        run.join().expect("it does not panic")
    })?;
    task.check(id)?;
    lab.wait_until_whole()?;
    thread::sleep(SETTLING);
    Ok(end_s - start_s)
}

fn resources(lab: &Lab, home: Site) -> Result<String> {
    let processes = lab.processes()?;
    let with = |role| processes.iter().filter(move |process| process.member.peer.role == role);
    let at_home = with(Role::Gateway).filter(|process| process.member.peer.site == home);
    let groups = ROLES.map(|role| with(role).collect()).into_iter().chain([at_home.collect()]);
    Ok(groups.map(|group| total(lab, group)).collect())
}

fn total(lab: &Lab, group: Vec<&ProcessReport>) -> String {
    let memory_bytes: u64 = group.iter().map(|it| it.resources.private_memory_bytes).sum();
    let descriptors: u64 = group.iter().map(|it| it.resources.descriptors).sum();
    let folders = |it: &&ProcessReport| {
        [lab.folder().data(&it.member), lab.folder().host_data(&it.member.host)]
    };
    let folders = BTreeSet::from_iter(group.iter().flat_map(folders));
    let disk_bytes: u64 = folders.into_iter().map(bytes_beside_results).sum();
    let [memory, disk] = [memory_bytes, disk_bytes].map(|bytes| bytes as f64 / MEGABYTE);
    format!("{memory:7.1}{disk:7.1}{descriptors:7}")
}

fn bytes_beside_results(folder: PathBuf) -> u64 {
    let entries = WalkDir::new(folder)
        .into_iter()
        .filter_entry(|it| it.file_name() != BLOB_STORE_FOLDER && it.file_name() != "cache");
    let files = entries.flatten().flat_map(|entry| entry.metadata()).filter(|it| it.is_file());
    files.map(|file| file.len()).sum()
}
