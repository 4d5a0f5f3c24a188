//! A program that fails where a pipeline hides it fails its attempt, and a sound pipeline does not.

use std::process::{Command, Output};

use crate::{BINARY, failure};

const SOLVER: &str = "printf '#!/bin/sh\\necho half; exit 3' >solver; chmod +x solver";

fn run_locally(shell: &str, line: &str) -> Output {
    let mut command = Command::new(BINARY);
    command.args("run --local --tasks 1 --software none --reduce concat -o /dev/stdout".split(' '));
    command.args(["--", shell, "-c", &format!("{SOLVER}\n{line}\necho done")]).output().unwrap()
}

#[test]
fn a_failure_before_the_end_of_a_pipeline_fails_the_attempt() {
    for (line, words) in [
        ("./solver | cat", "`solver` exited with code 3"),
        ("./solver 2>&1 | tee log", "`solver` exited with code 3"),
        ("./solver 2>/dev/null | sort | cat", "`solver` exited with code 3"),
        ("{ echo header; ./solver; } | cat", "`solver` exited with code 3"),
        ("./solver | while read row; do echo $row; done", "`solver` exited with code 3"),
        ("misfit=$(./solver | tail -1)", "`solver` exited with code 3"),
        ("timeout 60 ./solver 2>/dev/null | cat", "`solver` exited with code 3"),
        ("./solver -v | head -n 100", "`solver` exited with code 3"),
        ("{ ./solver || exit 1; } | cat", "`solver` exited with code 3"),
        ("/usr/bin/python3 -Sc 'print(1); 1 / 0' 2>/dev/null | cat", "exited with code 1"),
        ("cat absent | wc -c", "`cat` exited with code 1"),
        (
            "set -e; for shot in 1 2; do ./solver >part; cat part; done | sort",
            "`solver` exited with code 3",
        ),
        (
            "set -e; for shot in 1 2; do row=$(./solver); echo $row; done | sort",
            "`solver` exited with code 3",
        ),
        (
            "echo '{ ./solver >part && cat part; } | sort' >step; sh step",
            "`solver` exited with code 3",
        ),
        ("timeout -s KILL .1 sleep 600 | cat", "`timeout` exited with code 124"),
        ("cat absent | wc -c || exit 1", "`cat` exited with code 1"),
        ("sort <absent | cat", "exited with code"),
        ("find solver -exec ./solver {} + | cat", "`solver` exited with code 3"),
        ("./solver | head -n -1", "`solver` exited with code 3"),
        ("./solver | grep -m 100 half", "`solver` exited with code 3"),
        ("cat absent | wc -c; cat solver | wc -c || true", "`cat` exited with code 1"),
        ("./solver | grep half || true", "`solver` exited with code 3"),
        ("seq 9999 | gzip | head -c 999 >cut; gzip -d <cut | wc -l", "`gzip` exited with code 1"),
        ("/usr/bin/python3 -Sc 'print(1); 1 / 0' | cat", "exited with code 1"),
    ] {
        for shell in ["sh", "bash"] {
            failure(line, &run_locally(shell, line), 1, &[words, "a pipeline hid that"]);
        }
    }
}

#[test]
fn a_solver_that_fails_in_a_script_that_cannot_notice_fails_the_attempt() {
    for line in [
        "./solver; rm -f scratch",
        "./solver -q --case test --fast true; gzip -q solver",
        "END=er\n./solv$END",
        "echo '[ -d . ] || exit 9\n./solver; echo' >inner; sh inner",
        "echo shot | ./solver >part 2>&1\ncat part; exit 0",
        "./solver >one & ./solver >two & wait; cat one two",
        "for part in 1 2; do ./solver; done",
        "echo 'raise SystemExit(3)' >solver; /usr/bin/python3 -S solver",
    ] {
        for shell in ["sh", "bash"] {
            let words = ["`solver` exited with code 3, and its script went on"];
            failure(line, &run_locally(shell, line), 1, &words);
        }
    }
}

#[test]
fn so_does_one_that_is_run_by_a_link() {
    let build = "echo 'int main(void) { return 3; }' | cc -xc -o $(echo wave)-2.1 -";
    let line = format!("{build}; ln -s wave-*.1 current\n./current");
    failure(&line, &run_locally("sh", &line), 1, &["`wave-2.1` exited with code 3"]);
}

#[test]
fn a_status_that_is_an_answer_or_that_the_script_has_seen_is_no_failure() {
    let everywhere = [
        "{ ./solver || true; } | cat",
        "row=$(./solver) || echo none",
        "grep absent solver | wc -l; grep -c absent solver | cat; zgrep absent solver | cat",
        "echo other | diff - solver | tail -1",
        "ls *.absent | wc -l; find absent | wc -l; which absent | cat",
        "echo solver | xargs grep absent | wc -l; timeout 60 grep absent solver | wc -l; tty | cat",
        "./solver | grep --quiet GPU; ./solver | grep -m1 half",
        "cat optional 2>/dev/null | wc -c",
        "cat optional | wc -c || true",
        "(echo row; rmdir absent >/dev/null 2>&1; exit) | cat",
        "trap '' PIPE; seq 200000 >picks; sort -n picks | head -n 3; cat picks | sed 2q",
        "for shot in 1 9; do awk -v n=$shot 'BEGIN { exit n > 5 }' && echo $shot; done | sort",
        "echo 'for n in 2 3; do { ./solver || echo none; }; [ $n = 2 ] && echo weak; done | sort' >step; sh step",
        "echo 'for n in 2 3; do ./solver >part && cat part; done | sort' >step; sh step",
        "echo \"set -o pipe\"\"fail; mkdir work; cd work; ../solver | sort || echo none\" >step; bash step",
        "./solver || echo none",
        "./solver; echo $?",
        "./solver; true",
        "./solver >log; grep -q half log",
        "./solver >log; /usr/bin/test -s log",
        "echo '{ ./solver >part && cat part || echo none; } | sort' >step; sh step",
        "echo '{ ./solver >/dev/null && echo fast; } | sort' >step; sh step",
        "./solver >image; test -s image",
        "./solver --title 'shot #1' || echo none",
        "sh -c -- './solver || echo none'",
        "echo './solver || echo none' >step; bash --norc step; BASH_ENV=$PWD/step bash -c echo",
        "bash -c 'one() { ./solver || echo none; }; export -f one; bash -c \"one; echo\"; echo'",
        "printf '\"$1\" || echo none\\necho solver' >step; sh step ./solver",
        "if ./solver\nthen echo all\nfi",
        "./solver >part; [ -s part ] || exit 1",
        "until [ -s part ]; do\n./solver >part\ndone",
        "set +e\n./solver",
        "./solver --version; rm absent; grep absent solver; (exit 1)",
        "./solver --version | tail -1; ./solver | grep -q GPU; ./solver | head -1",
        "/usr/bin/python3 -Sc 'while True: print(1)' | sed 1q",
        "seq 3 | while read row; do [ $row = 1 ] && echo $row; done | cat",
    ];
    let in_bash =
        ["set -o pipefail; ./solver | cat || echo again", "./solver | cat; echo ${PIPESTATUS[0]}"];
    let cases = everywhere.iter().flat_map(|line| [("sh", line), ("bash", line)]);
    for (shell, line) in cases.chain(in_bash.iter().map(|line| ("bash", line))) {
        let output = run_locally(shell, line);
        assert!(output.stdout.ends_with(b"done\n"), "{shell}: {line}: {output:?}");
    }
}
