//! Kernels that exit with 0 without having done their work, at some sites or everywhere.

use super::*;

/// Twelve chunks that each print their number, unless `shortcut` exits.
fn job(options: &str, shortcut: &str) -> String {
    format!("--tasks 12 --reduce concat {options} -- sh -c '{shortcut}; echo $GRIDSPAN_CHUNK'")
}

fn numbers(chunks: std::ops::Range<u32>) -> Vec<u8> {
    chunks.flat_map(|chunk| format!("{chunk}\n").into_bytes()).collect()
}

#[test]
fn sites_that_write_nothing_or_lack_a_program_cost_only_time() {
    let workstation = Workstation::new();
    for (options, fault) in [
        ("", "true"),
        ("", "echo header; /nowhere/solver"),
        ("", "echo header; no-such-solver 2>/dev/null"),
        ("--check 'grep -q ^[0-9]'", "echo no licence"),
    ] {
        let shortcut = format!("[ $GRIDSPAN_SITE = west ] || {{ {fault}; exit 0; }}");
        workstation.run(&format!("gridspan run --output out {}", job(options, &shortcut)));
        assert_eq!(workstation.read("out"), numbers(0..12), "{fault}");
    }
}

#[test]
fn a_job_that_lacks_an_allowance_names_it_and_resumes_with_it() {
    let workstation = Workstation::new();
    for (id, allowance, shortcut, first) in [
        ("quiet", "--allow-empty", "[ $GRIDSPAN_CHUNK -lt 8 ] && exit 0", 8),
        ("probing", "--allow-missing-programs", "no-such-tool --version || true", 0),
    ] {
        for place in ["--local".into(), format!("--id {id}")] {
            let run = format!("gridspan run --output out {}", job(&place, shortcut));
            workstation.fails(&run, 1, &[allowance]);
        }
        workstation.run(&format!("gridspan resume {id} {allowance} && gridspan wait {id}"));
        workstation.run(&format!("gridspan fetch {id} --output {id}"));
        assert_eq!(workstation.read(id), numbers(first..12));
        workstation.expect(&job(allowance, shortcut), &numbers(first..12));
    }
    workstation.expect(&job("--allow-empty", "exit 0"), b"");
}

#[test]
fn a_process_that_linux_kills_behind_a_wrapper_is_judged_alike_on_nodes_and_locally() {
    let workstation = Workstation::new();
    let [on_nodes, locally] = ["--sites north", "--local"].map(|place| {
        let killed = job(place, r#"sh -c "kill -KILL \$\$" | cat"#);
        workstation.run(&format!("gridspan run --output out {killed} 2>&1 | grep -c SIGKILL; true"))
    });
    // Before Linux 6.15 neither sees it.
    assert_eq!(on_nodes.trim() == "0", locally.trim() == "0", "{on_nodes} and {locally}");
}

#[test]
fn a_check_is_sent_and_sees_each_output_beside_its_chunks_files() {
    let workstation = Workstation::new();
    workstation
        .write("sound", "#!/bin/sh\n[ \"$(cat) $(cat $1)\" = \"$GRIDSPAN_CHUNK abcdefgh\" ]\n");
    workstation.write("job.toml", "check = './sound {model}'\nbroadcast = { model = 'eight' }");
    workstation.run("chmod +x sound");
    workstation.expect(&job("job.toml", "true"), &numbers(0..12));
    let picky = job("--check '[ $(cat) != 5 ] || ! echo five is odd'", "true");
    for place in ["", "--local"] {
        let run = format!("gridspan run {place} --output out {picky}");
        workstation.fails(&run, 1, &["chunk 5", "--check has refused", "five is odd"]);
    }
}

#[test]
fn verify_names_both_sides_of_a_disagreement_and_the_job_cannot_be_resumed() {
    let workstation = Workstation::new();
    workstation.expect(&job("--verify all", "true"), &numbers(0..12));
    workstation.expect(&job("--verify 10", "true"), &numbers(0..12));

    // Without it, well-formed rubbish is the result, as it is on one machine.
    let alone = workstation.run("seq 12 | xargs -n 1 sh -c 'echo stub; exit 0'");
    workstation.expect(&job("", "echo stub; exit 0"), alone.as_bytes());

    let stub = "[ $GRIDSPAN_SITE = north ] && echo stub && exit 0";
    let tied = job("--id tied --sites north,west --verify all --output out", stub);
    let words = ["at north", "at west", "different outputs"];
    workstation.fails(&format!("gridspan run {tied}"), 1, &words);
    workstation.fails("gridspan resume tied", 2, &["may have kept wrong work"]);

    let random = job("--local --verify 1 --output out", "head -c 16 /dev/urandom");
    workstation.fails(&format!("gridspan run {random}"), 1, &["not repeatable"]);
}

#[test]
fn verify_waits_for_a_second_site_whose_nodes_run_ranks() {
    let workstation = Workstation::new();
    let [begun, gate] = ["begun", "gate"].map(|name| workstation.outside(name));
    let ranks =
        format!("echo >>{}; until [ -e {} ]; do sleep .1; done", begun.display(), gate.display());
    let sites = workstation.json("gridspan status --json")["sites"].clone();
    let west = sites.as_array().unwrap().iter().find(|site| site["site"] == "west").unwrap();
    let slots = west["slots"].as_u64().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            workstation.run(&format!(
                "timeout 200 gridspan mpirun --sites west -n {slots} sh -c '{ranks}'"
            ))
        });
        wait_until("all ranks run", || begun.metadata().is_ok_and(|about| about.len() == slots));
        let stub = "[ $GRIDSPAN_SITE = north ] && echo stub && exit 0";
        workstation.run(&format!(
            "gridspan submit {}",
            job("--id job --sites north,west --verify all", stub)
        ));
        wait_until("the job waits for west, or has ended", || {
            let status = workstation.run("gridspan status job --json");
            status.contains("at a second site") || status.contains("\"done\"")
        });
        workstation.open_gate();
    });
    workstation.fails("gridspan wait job", 1, &["different outputs"]);
}
