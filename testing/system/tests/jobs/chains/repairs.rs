//! Lost outputs that are computed again never mix with what is left of other work.

use super::{UPPER, empty_caches, result};
use crate::{EIGHT, Workstation, reads::Sites};

/// Runs the intermediate job `a`, of which east and west each keep outputs.
fn keep_at_two_sites(sites: &Sites, filter: &str) {
    let workstation = &sites.workstation;
    workstation.write("eight", "oooooooo");
    sites.install("filter", &format!("#!/bin/sh\n{filter}"));
    // The first site to begin a chunk is the one to end it, until the gate opens.
    sites.kernel(
        "touch $shared/$GRIDSPAN_SITE; ln -sT $GRIDSPAN_SITE $shared/by$GRIDSPAN_CHUNK
         until [ -e $shared/gate ] || [ -e $shared/east -a -e $shared/west \
             -a $(readlink $shared/by$GRIDSPAN_CHUNK) = $GRIDSPAN_SITE ]; do sleep .05; done
         echo $GRIDSPAN_CHUNK $($apps/filter)",
    );
    workstation
        .run(&format!("gridspan run --id a --intermediate --sites east,west {EIGHT} -- ./kernel"));
    workstation.open_gate();
}

fn read_after_a_loss(workstation: &Workstation, version: &str) {
    empty_caches(workstation, &["east"]);
    workstation.run("gridspan submit --id b -i job:a --split file --reduce concat -- cat");
    let expected = String::from_iter((0..8).map(|chunk| format!("{chunk} {version}\n")));
    assert_eq!(result(workstation, "b"), expected);
}

#[test]
fn kept_outputs_never_mix_two_versions_of_their_program() {
    let sites = Sites::new();
    keep_at_two_sites(&sites, "echo old");
    sites.install("filter", "#!/bin/sh\necho new");
    read_after_a_loss(&sites.workstation, "new");
}

#[test]
fn a_repaired_job_is_still_a_job_on_all_its_input() {
    let sites = Sites::new();
    let workstation = &sites.workstation;
    keep_at_two_sites(&sites, "echo old");
    let before = workstation.json("gridspan status a --json");
    read_after_a_loss(workstation, "old");
    let after = workstation.json("gridspan status a --json");
    assert_ne!(after["number"], before["number"]);
    assert_eq!(after["chunks"], 8);
    assert!(workstation.run("gridspan status a").contains("outputs were lost"));
    assert_eq!(after["made_from"]["input"], before["made_from"]["input"]);
    workstation.run("gridspan debug a 0 -o first && gridspan debug a 7 -o last");
}

#[test]
fn a_repair_that_fails_leaves_its_job_as_it_was() {
    let workstation = Workstation::new();
    workstation.run(&format!("gridspan run --id a --intermediate --sites east {EIGHT} -- cat"));
    let before = workstation.json("gridspan status a --json");
    workstation.write("eight", "replaced");
    empty_caches(&workstation, &["east"]);
    let reader = format!("timeout 200 gridspan run -i job:a --split file {UPPER}");
    workstation.fails(&reader, 1, &["job:a", "cannot be computed again", "has changed"]);
    let after = workstation.json("gridspan status a --json");
    assert_eq!((&after["state"], &after["made_from"]), (&before["state"], &before["made_from"]));
}

#[test]
fn a_cancelled_repair_fails_no_later_reader_of_a_longer_chain() {
    let workstation = Workstation::new();
    let gate = workstation.gate().display().to_string();
    workstation.open_gate();
    workstation.run(&format!(
        "set -e; keep='gridspan run --intermediate --reduce concat'
         $keep --id clean --tasks 2 -- sh -c 'until [ -e {gate} ]; do sleep .05; done; echo $GRIDSPAN_CHUNK'
         $keep --id gain -i job:clean --split file -- sed s/^/g/; rm {gate}"
    ));
    empty_caches(&workstation, &["north", "east", "west"]);
    let read = "-i job:gain --split file --reduce concat -- cat";
    workstation.run(&format!("gridspan submit --id first {read}"));
    gridspan_lab::testing::wait_until("the first job is computed again", || {
        workstation.json("gridspan status clean --json")["state"] == "running"
    });
    workstation.fails("gridspan cancel clean; timeout 200 gridspan wait first", 1, &[]);
    workstation.open_gate();
    workstation.run(&format!("gridspan submit --id second {read}"));
    assert_eq!(result(&workstation, "second"), "g0\ng1\n");
}

#[test]
fn a_client_has_lost_outputs_computed_again_and_mixes_no_versions() {
    let workstation = Workstation::new();
    workstation.write("shots", crate::traces::Kind::Su.survey());
    workstation.write("costs", "1\n".repeat(5));
    workstation.run(
        "set -e; keep='gridspan run --intermediate --sites east'
         $keep --id traces -i shots --split su:fldr --reduce concat:su -- cat
         $keep --id dated --tasks 2 --reduce concat -- cat /proc/sys/kernel/random/uuid
         gridspan run --id copy -i job:dated --split file --reduce concat -- cat",
    );
    empty_caches(&workstation, &["east"]);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let both = format!("gridspan run --local -i job:dated job:copy --split file {UPPER}");
            workstation.fails(&both, 2, &["two versions of job:dated"]);
        });
        workstation.run("gridspan run -i job:traces --split su:fldr --costs costs --reduce concat -o out -- cat");
    });
    assert!(workstation.read("out") == workstation.read("shots"));
}

#[test]
fn kept_outputs_never_mix_two_states_of_an_input_with_one_date() {
    let sites = Sites::new();
    keep_at_two_sites(&sites, "cat");
    sites.workstation.run("touch -r eight date && printf nnnnnnnn >eight && touch -r date eight");
    read_after_a_loss(&sites.workstation, "n");
}

#[test]
fn all_outputs_are_computed_again_once_the_program_of_their_command_is_upgraded() {
    let sites = Sites::new();
    let filter = |version| format!("#!/bin/sh\necho $GRIDSPAN_CHUNK {version}");
    sites.install("filter", &filter("old"));
    let program = sites.path("filter").display().to_string();
    sites.workstation.run(&format!(
        "gridspan run --id a --intermediate --tasks 8 --reduce concat -- env {program}"
    ));
    sites.install("filter", &filter("new"));
    empty_caches(&sites.workstation, &["north", "west"]);
    read_after_a_loss(&sites.workstation, "new");
}

#[test]
fn the_outputs_of_a_site_that_their_export_drops_are_computed_at_the_others() {
    let sites = Sites::new();
    keep_at_two_sites(&sites, "echo old");
    sites.workstation.write("gridspan-export.toml", "sites = ['north', 'west']");
    read_after_a_loss(&sites.workstation, "old");
}

#[test]
fn a_repaired_job_has_each_chunks_own_messages_and_figures() {
    let sites = Sites::new();
    let workstation = &sites.workstation;
    keep_at_two_sites(&sites, "echo shot $GRIDSPAN_CHUNK >&2; echo old");
    read_after_a_loss(workstation, "old");
    for chunk in 0..8 {
        let logs = workstation.run(&format!("gridspan logs a --chunk {chunk}"));
        let mut shots = Vec::from_iter(logs.lines().filter(|line| line.starts_with("shot")));
        shots.dedup();
        assert_eq!(shots, [format!("shot {chunk}")], "{logs}");
    }
    // It exits with 5 if a chunk lacks its figures.
    workstation.run("gridspan chunks a");
}
