//! What cables and cores cost a step whose outputs are far larger than its input.

use std::path::Path;

use gridspan_model::workload::Workload;
use gridspan_simulator::{Caching, Hardware, Night, Trace, load_workload};

fn step(hardware: Hardware) -> Night {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/inversion.toml");
    let mut workload = Workload { runs: 1, ..load_workload(&file).unwrap() }.shrink(5.0).thin(25);
    workload.survey.gb /= 10.0;
    workload.survey.chunk_mb /= 10.0;
    workload.compute.node_seconds_per_gb *= 10.0;
    let runs = Night::simulate_on(hardware, &workload, 0, Trace::Off, false, Caching::default());
    runs.unwrap().remove(0)
}

#[test]
fn nodes_that_share_a_machine_wait_for_its_cores() {
    let slow = Hardware { cores: 1, core_speed: 0.15, ..Hardware::default() };
    let alone = step(slow);
    let crowded = step(Hardware { nodes_per_machine: 30, ..slow });
    assert!(crowded.makespan_s > 1.5 * alone.makespan_s, "{alone}\n{crowded}");
}
