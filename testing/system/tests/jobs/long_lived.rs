//! What a long-lived kernel has of a cache and of its standard output.

use gridspan_lab::testing::THREE_SITES;

use crate::Workstation;

/// Runs a line of shell for each chunk, which finds the chunk's output in `$OUT`.
pub const KERNEL: &str = "import os, socket, subprocess, sys
channel = socket.socket(fileno=0)
while True:
    _, files, _, _ = socket.recv_fds(channel, 8, 3)
    if files:
        os.environ['OUT'] = f'/dev/fd/{files[1]}'
        subprocess.run(['sh', '-ec', *sys.argv[1:]], pass_fds=files, check=True)
    for file in files: os.close(file)
    channel.send(b'\\1')
";

fn workstation() -> Workstation {
    let workstation = Workstation::on(&THREE_SITES.replace("nodes = 2", "nodes = 1"));
    workstation.write("kernel.py", KERNEL);
    workstation.write("model", "old\n");
    workstation
}

fn job(options: &str, line: &str) -> String {
    format!(
        "{options} --software none -b k=kernel.py -b model=model --reduce concat -- \
         /usr/bin/python3 -BS {{k}} '{line}' {{model}}"
    )
}

#[test]
fn a_result_on_standard_output_fails_the_attempt_and_a_message_does_not() {
    let workstation = workstation();
    for line in ["echo result", "echo header >$OUT; head -c 9 /dev/zero"] {
        for place in ["--sites north", "--local"] {
            let run =
                format!("gridspan run {place} -o out {}", job("--long-lived --tasks 1", line));
            workstation.fails(&run, 1, &["wrote to its standard output"]);
        }
    }
    let talkative = "seq 100000; echo row >$OUT";
    workstation.expect(&job("--long-lived --tasks 2", talkative), b"row\nrow\n");
    workstation.expect(&job("--long-lived --tasks 2", "echo dead shot >&2"), b"");
    let windows = job("--long-lived --tasks 2 --cells 1 --windows", "echo dead shot");
    workstation.expect(&windows.replace("concat", "sum:f32"), &[0; 4]);
}

#[test]
fn its_cache_lasts_for_as_long_as_the_jobs_files_are_the_same() {
    let workstation = workstation();
    let line =
        "cd ${GRIDSPAN_CACHE:?}; exec >$OUT; [ -e table ] && echo kept || cat $0 >table; cat table";
    for options in ["--long-lived --sites north", "--warm --sites west"] {
        let run = || {
            workstation.lab.wait_until_nodes_have_no_job();
            workstation
                .run(&format!("gridspan run --tasks 1 -o /dev/stdout {}", job(options, line)))
        };
        workstation.write("model", "old\n");
        assert_eq!([run(), run()], ["old\n", "kept\nold\n"], "{options}");
        workstation.write("model", "new\n");
        assert_eq!(run(), "new\n", "{options}");
    }
}
