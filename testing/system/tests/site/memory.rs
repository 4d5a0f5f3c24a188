//! A gateway's budgets for memory and disk, when far more is asked of it than fits.

use std::fs;

use gridspan_lab::testing::{TestLab, site};
use gridspan_model::Role;

use super::{ONE_BUSY_SITE, World, noise};

const MEMORY_MIB: u64 = 96;

/// `north` holds the survey, and the others ask for much of it at once.
const FAST_SITES: &str = r#"
site = [
  { name = "north", nodes = 2, replicas = 1 },
  { name = "east",  nodes = 8, replicas = 1 },
  { name = "west",  nodes = 8, replicas = 1 },
  { name = "south", nodes = 8, replicas = 0 },
  { name = "isle",  nodes = 8, replicas = 0 },
]
link = [
  { between = ["north", "east"],  mbit = 200, rtt_ms = 4 },
  { between = ["north", "west"],  mbit = 100, rtt_ms = 20 },
  { between = ["north", "south"], mbit = 100, rtt_ms = 40 },
  { between = ["east", "west"],   mbit = 100, rtt_ms = 10 },
  { between = ["east", "isle"],   mbit = 100, rtt_ms = 10 },
]
"#;

/// One job's file is seen by the gateways, and the other's by one host alone.
#[test]
fn a_gateway_that_serves_many_sites_stays_within_its_bound() {
    let lab = TestLab::up_with(env!("GRIDSPAN_PROGRAM"), FAST_SITES, |options| {
        options.memory_mib = Some(MEMORY_MIB);
    });
    let host = lab.options().host(site("north"), Some("host1".parse().unwrap())).unwrap();
    let folders = [lab.dir(site("north")), lab.folder().host_export(&host)];
    let survey = noise(1_000_003).repeat(300);
    for (id, folder) in folders.iter().enumerate() {
        fs::write(folder.join("survey"), &survey).unwrap();
        let input = format!("-i {}/survey --split bytes:1000000", folder.display());
        lab.run("north", &format!("gridspan submit --id j{id} {input} --reduce concat -- cksum"));
    }
    let expected = lab.run("north", "split -b 1000000 --filter cksum survey");
    for id in ["j0", "j1"] {
        lab.run("north", &format!("timeout 300 gridspan wait {id} && gridspan fetch {id} -o {id}"));
        assert!(fs::read_to_string(folders[0].join(id)).unwrap() == expected);
    }
    for process in lab.processes().unwrap() {
        let (peer, peak_mib) = (process.member.peer, process.usage.peak_memory_bytes >> 20);
        assert!(peer.role != Role::Gateway || peak_mib < MEMORY_MIB, "{peer} took {peak_mib} MiB");
    }
}

#[test]
fn an_upload_that_exceeds_the_gateways_disk_budget_is_refused_before_it_is_sent() {
    let world = World::with_disks(ONE_BUSY_SITE, Some(64));
    let model = world.outside("model");
    fs::File::create(&model).unwrap().set_len(40 << 20).unwrap();
    let job = format!(
        "--tasks 1 --broadcast model={} --reduce concat --allow-empty -- true",
        model.display()
    );
    let output = world.lab.attempt("north", &format!("gridspan submit {job}"));
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("too large to send"), "{said}");
}
