//! The same command attaches to its job, whatever has become of the jobs that it read.

use crate::Workstation;

#[test]
fn a_retry_attaches_once_the_jobs_that_it_read_are_removed() {
    let workstation = Workstation::new();
    workstation.write("costs", "1\n2\n");
    workstation.write("other-costs", "2\n1\n");
    workstation.write("boxes", "0:1\n1:2\n");
    workstation.write("other-boxes", "1:2\n0:1\n");
    workstation.run(
        "gridspan run --id step -i eight --split file --result x=max:u32 --result y=max:u32 -- cat
         gridspan run --id whole -i eight --split file --reduce concat -- cat",
    );
    let jobs = [
        ("--id named --tasks 1 -b m=job:step/y", "cat {m}", "efgh"),
        ("--id costly -i job:whole --split bytes:4 --costs costs", "cat", "abcdefgh"),
        ("--id both --tasks 2 -b m=job:step/x --costs costs", "cat {m}", "abcdabcd"),
        ("--id cropped --tasks 2 -b m=job:whole --crop m=u32:2:boxes", "cat {m}", "abcdefgh"),
    ];
    let command = |options: &str, kernel: &str| {
        format!("gridspan run {options} --reduce concat -o /dev/stdout -- {kernel}")
    };
    let run_all = || {
        for (options, kernel, expected) in jobs {
            assert_eq!(workstation.run(&command(options, kernel)), expected, "{options}");
        }
    };
    run_all();
    workstation.run("gridspan remove step whole");
    run_all();
    for (job, from, to) in [
        (0, "step/y", "step/x"),
        (1, "--costs costs", "--costs other-costs"),
        (1, "bytes:4", "bytes:5"),
        (1, "bytes:4", "bytes:4 --chunks 1"),
        (3, ":boxes", ":other-boxes"),
    ] {
        let (options, kernel, _) = jobs[job];
        workstation.fails(&command(&options.replace(from, to), kernel), 2, &[]);
    }
}
