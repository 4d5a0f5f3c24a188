//! Large results on their way from the nodes to the replicas.

use std::fs;

use gridspan_lab::testing::{TestLab, wait_until};

use super::noise;

/// Only `isle` computes, and all that it makes must cross its one thin link.
const THIN_ISLE: &str = r#"
site = [
  { name = "north", nodes = 0, replicas = 1 },
  { name = "east",  nodes = 0, replicas = 1 },
  { name = "west",  nodes = 0, replicas = 1 },
  { name = "isle",  nodes = 1, replicas = 0 },
]
link = [
  { between = ["north", "east"], mbit = 200, rtt_ms = 4 },
  { between = ["north", "west"], mbit = 200, rtt_ms = 4 },
  { between = ["north", "isle"], mbit = 20,  rtt_ms = 20 },
]
"#;

#[test]
fn replicas_pass_a_partial_on_while_it_arrives_and_outlast_the_loss_of_its_upload() {
    const OUTPUT_BYTES: u64 = 16 << 20;
    let lab = TestLab::up(env!("GRIDSPAN_PROGRAM"), THIN_ISLE);
    let (folder, output) = (lab.dir("isle".parse().unwrap()), noise(OUTPUT_BYTES as usize));
    fs::write(folder.join("output"), &output).unwrap();
    let links = [("north", "east"), ("north", "west"), ("isle", "north")];
    let before = links.map(|(from, to)| lab.bytes_between(from, to));
    lab.run("isle", "gridspan submit --id job -i output --split file --reduce concat -- cat");
    let mut crossed = [0; 3];
    wait_until("both other replicas have a quarter of the partial", || {
        crossed = [0, 1, 2].map(|at| lab.bytes_between(links[at].0, links[at].1) - before[at]);
        crossed[0].min(crossed[1]) > OUTPUT_BYTES / 4
    });
    assert!(crossed[2] < OUTPUT_BYTES, "they waited for the whole upload: {crossed:?}");
    lab.event("{ do = 'kill', what = 'leader', site = 'isle' }");
    lab.run("north", "timeout 300 gridspan wait job && gridspan fetch job -o fetched");
    assert!(fs::read(lab.dir("north".parse().unwrap()).join("fetched")).unwrap() == output);
}

const TWO_FAST_SITES: &str = r#"
site = [
  { name = "north", nodes = 2, replicas = 1 },
  { name = "east",  nodes = 1, replicas = 1 },
  { name = "west",  nodes = 0, replicas = 1 },
]
link = [
  { between = ["north", "east"], mbit = 2000, rtt_ms = 2 },
  { between = ["north", "west"], mbit = 2000, rtt_ms = 2 },
]
"#;

/// Each chunk writes the same megabytes: as the next stretch of a file, or as a window of its own.
#[test]
fn no_host_needs_memory_for_a_whole_result() {
    const MEMORY_MIB: u64 = 128;
    const OUTPUT_BYTES: usize = 8 << 20;
    const CHUNKS: usize = 32;
    let lab = TestLab::up_with(env!("GRIDSPAN_PROGRAM"), TWO_FAST_SITES, |options| {
        options.memory_mib = Some(MEMORY_MIB);
        options.environment.push(("SLURM_MEM_PER_NODE".into(), MEMORY_MIB.to_string()));
    });
    let (folder, output) = (lab.dir("north".parse().unwrap()), noise(OUTPUT_BYTES));
    fs::write(folder.join("output"), &output).unwrap();
    let cells = OUTPUT_BYTES / 4;
    let headers = (0..CHUNKS).flat_map(|chunk| [chunk * cells, cells].map(usize::to_le_bytes));
    fs::write(folder.join("headers"), Vec::from_iter(headers).concat()).unwrap();
    let expected = output.repeat(CHUNKS);
    for reduce in [
        "concat -- cat {output}".to_owned(),
        format!("sum:i32 --cells {} --windows -- cat - {{output}}", CHUNKS * cells),
    ] {
        // The client has the same bound as the daemons.
        let job =
            format!("-i headers --split bytes:16 -b output=output -o result --reduce {reduce}");
        lab.run("north", &format!("ulimit -d {}; gridspan run {job}", MEMORY_MIB << 10));
        assert!(fs::read(folder.join("result")).unwrap() == expected);
    }
    for process in lab.processes().unwrap() {
        let (peer, peak_mib) = (process.member.peer, process.usage.peak_memory_bytes >> 20);
        assert!(peak_mib < MEMORY_MIB, "{peer} took {peak_mib} MiB");
    }
}
