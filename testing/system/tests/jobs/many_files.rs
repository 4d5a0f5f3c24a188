//! Surveys whose list of files is too long to ride in the job's description.

use std::fs;

use gridspan_lab::testing::wait_until;

use crate::Workstation;

impl Workstation {
    /// Each holds its number. Returns all their bytes, in order.
    fn write_shots(&self, folder: &str, count: usize) -> String {
        fs::create_dir(self.path(folder)).unwrap();
        let shots = (0..count).map(|number| format!("{number:06}"));
        shots.inspect(|shot| self.write(&format!("{folder}/shot-{shot}.sgy"), shot)).collect()
    }
}

#[test]
fn several_pages_of_files_give_the_right_result_though_everything_restarts() {
    let workstation = Workstation::new();
    let expected = workstation.write_shots("survey", 2200);
    let job = "-i 'survey/*' --split file --reduce concat";
    let gated = workstation.gated().replace("= 7", "= 2199");
    workstation.run(&format!("gridspan submit --id many {job} {gated}"));
    workstation.lab.event(r#"{ do = "kill", what = "all", for_s = 0.1 }"#);
    workstation.lab.wait_until_whole().unwrap();
    workstation.lab.event(r#"{ do = "kill", what = "replica", site = "north" }"#);
    workstation.open_gate();
    workstation.run("gridspan wait many && gridspan fetch many -o out");
    assert!(workstation.read("out") == expected.as_bytes());
    workstation.run(&format!("gridspan run --local -o out {job} -- cat"));
    assert!(workstation.read("out") == expected.as_bytes());
}

/// Each of these lists of files once took 10 MB of every directive.
#[test]
fn long_lists_of_files_start_at_every_site() {
    let workstation = Workstation::new();
    let folder = "x".repeat(200);
    workstation.write_shots(&folder, 40_000);
    for id in ["one", "two"] {
        let job = format!("-i '{folder}/*' --split file --reduce concat -- sh -c 'sleep .1; cat'");
        workstation.run(&format!("gridspan submit --id {id} {job}"));
    }
    wait_until("every site computes for the second job", || {
        let sites = workstation.json("gridspan status two --json")["sites"].clone();
        sites.as_array().unwrap().iter().filter(|it| it["chunks"].as_u64() > Some(0)).count() == 3
    });
}

#[test]
fn nodes_that_may_open_only_1024_files_take_a_job_with_as_many_broadcast_files() {
    let workstation = Workstation::new();
    for node in workstation.lab.node_processes("north") {
        let mut limit = std::process::Command::new("prlimit");
        assert!(limit.args(["--nofile=1024", "--pid", &node]).status().unwrap().success());
    }
    workstation.run("for n in $(seq 1020); do echo $n >t$n; done");
    let job = |files: u32| {
        format!(
            "timeout 100 gridspan run --sites north --tasks 1 --reduce concat -o /dev/stdout \
             $(seq {files} | sed 's/.*/-b t&=t&/') -- cat {{t{files}}}"
        )
    };
    assert_eq!(workstation.run(&job(1020)), "1020\n");
    assert_eq!(workstation.run(&job(1)), "1\n");
}
