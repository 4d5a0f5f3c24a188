//! Several results in one job, a subset of the chunks, and tasks with no input.

use std::fs;

use crate::Workstation;

/// An odd number of narrow cells comes first, so that the wide ones are not aligned.
const RESULTS: &str = "--result image=sum:f32:3x1 --result misfit=sum:f64 --result last=max:i64:2";

/// With `windows`, it leaves the first cell of `image` unwritten. It fails while `bad` exists.
const KERNEL: &str = r#"#!/usr/bin/env python3
import os, struct, sys
n, out = int(os.environ["GRIDSPAN_CHUNK"]), sys.stdout.buffer
if n == 5 and os.path.exists(sys.argv[2]): sys.exit("a bad shot")
byte = sum(sys.stdin.buffer.read())
image = struct.pack("<3f", 1, 0.1 * 7 ** n, byte)
misfit, last = struct.pack("<d", 1 / (n + 1)), struct.pack("<2q", n - 9, int(os.environ["GRIDSPAN_CHUNKS"]))
if sys.argv[1] == "whole": out.write(image + misfit + last)
else: out.write(b"".join(struct.pack("<2Q", *at) + it for at, it in [((1, 2), image[4:]), ((3, 1), misfit), ((4, 2), last)]))
"#;

fn fold<T: Copy>(mut level: Vec<T>, pair: fn(T, T) -> T) -> T {
    while level.len() > 1 {
        level = level.chunks(2).filter_map(|two| two.iter().copied().reduce(pair)).collect();
    }
    level[0]
}

/// The three results of these chunks of `eight`.
fn reference(chunks: &[u8], windows: bool) -> [Vec<u8>; 3] {
    let sum = |cell: fn(u8) -> f32| fold(chunks.iter().map(|&n| cell(n)).collect(), |a, b| a + b);
    let first = if windows { 0.0 } else { chunks.len() as f32 };
    let image = [first, sum(|n| (0.1 * 7f64.powi(n.into())) as f32), sum(|n| (b'a' + n).into())];
    let misfit = fold(chunks.iter().map(|&n| 1.0 / f64::from(n + 1)).collect(), |a, b| a + b);
    let last = [i64::from(*chunks.last().unwrap()) - 9, 8];
    [
        image.map(f32::to_le_bytes).concat(),
        misfit.to_le_bytes().into(),
        last.map(i64::to_le_bytes).concat(),
    ]
}

fn written(workstation: &Workstation, folder: &str) -> [Vec<u8>; 3] {
    let files = ["image", "misfit", "last"].map(|it| workstation.read(&format!("{folder}/{it}")));
    fs::remove_dir_all(workstation.path(folder)).unwrap();
    files
}

#[test]
fn named_results_subsets_and_tasks() {
    let workstation = Workstation::new();
    workstation.write("kernel", KERNEL);
    workstation.run("chmod +x kernel");
    results_keep_their_own_types_and_operators(&workstation);
    a_subset_keeps_its_numbers_through_a_failure_and_a_resume(&workstation);
    mistakes_are_refused_with_advice(&workstation);
    tasks_outlast_the_site_that_submitted_them(&workstation);
}

fn results_keep_their_own_types_and_operators(workstation: &Workstation) {
    let all = Vec::from_iter(0..8);
    for (style, flag) in [("whole", ""), ("windows", "--windows")] {
        for place in [format!("--id {style}"), "--local".into()] {
            let job = format!("-i eight --split bytes:1 {RESULTS} {flag} -- ./kernel {style} none");
            workstation.run(&format!("gridspan run {place} -o out {job}"));
            assert_eq!(written(workstation, "out"), reference(&all, style == "windows"), "{place}");
        }
    }
    let results = &workstation.json("gridspan status whole --json")["results"];
    assert_eq!(results[1]["bytes"], serde_json::json!({ "start": 12, "end": 20 }));
    workstation.write(
        "job.toml",
        "tasks = 3\nchunks = [2]\nbroadcast = { m = 'job:whole/misfit' }\n\
         result = ['copy=sum:f64']\nkernel = ['cat', '-', '{m}']",
    );
    for place in ["", "--local"] {
        workstation.run(&format!("gridspan run job.toml {place} -o next"));
        assert_eq!(workstation.read("next/copy"), reference(&all, false)[1]);
        fs::remove_dir_all(workstation.path("next")).unwrap();
    }
}

fn a_subset_keeps_its_numbers_through_a_failure_and_a_resume(workstation: &Workstation) {
    let bad = workstation.outside("bad");
    fs::write(&bad, "").unwrap();
    let job = format!(
        "-i eight --split bytes:1 --chunks 7,1-2,4-5 {RESULTS} -- ./kernel whole {}",
        bad.display()
    );
    for place in ["--id skips", "--local"] {
        let run = format!("gridspan run {place} --skip-failed 1 -o out {job}");
        workstation.fails(&run, 5, &["lacks 1 of 5 chunks", "skipped: 5"]);
        assert_eq!(written(workstation, "out")[2], reference(&[7], false)[2]);
    }
    assert_eq!(workstation.json("gridspan status skips --json")["skipped"][0], 5);

    workstation.fails(&format!("gridspan run --id batch -o out {job}"), 1, &["chunk 5 failed"]);
    assert!(!workstation.path("out").exists());
    let preview = workstation.json("gridspan fetch batch --partial -o out --json; test $? = 5");
    let has = |range: &serde_json::Value, n| {
        range["start"].as_u64() <= Some(n) && range["end"].as_u64() > Some(n)
    };
    let is_missing = |n| preview["missing"].as_array().unwrap().iter().any(|it| has(it, n));
    assert!(is_missing(5) && ![0, 3, 6].into_iter().any(is_missing), "{preview}");
    assert_eq!(written(workstation, "out").map(|it| it.len()), [12, 8, 16]);

    fs::remove_file(bad).unwrap();
    workstation.run("gridspan resume batch && gridspan wait batch && gridspan fetch batch -o out");
    assert_eq!(written(workstation, "out"), reference(&[1, 2, 4, 5, 7], false));
    workstation.run(&format!("gridspan submit --id batch {job}"));
    let other = format!("gridspan submit --id batch {}", job.replace("7,1-2", "6,1-2"));
    workstation.fails(&other, 2, &["--chunks"]);
}

fn mistakes_are_refused_with_advice(workstation: &Workstation) {
    for (options, advice) in [
        ("--tasks 0 --reduce concat", "use 1 to"),
        ("--tasks 2 -i eight --reduce concat", "leave out either"),
        ("--tasks 2 --chunks 2 --reduce concat", "choose from 0-1"),
        ("--tasks 9 --chunks 1-3,2 --reduce concat", "chunk 2 is named twice"),
        ("--tasks 9 --chunks 3-1 --reduce concat", "such as 0-9,40"),
        ("--tasks 1 --result a=concat", "NAME=OP:TYPE[:SHAPE]"),
        ("--tasks 1 --result a=sum:f32:4x0", "above zero"),
        ("--tasks 1 --result ../a=sum:f32", "letters, digits"),
        ("--tasks 1 --result a=sum:f32 --result a=sum:f64", "a name of its own"),
        ("--tasks 1 --result a=sum:f32 --cells 3", "leave out --reduce and --cells"),
        ("--tasks 1 --result a=sum:f32 -o eight", "name a folder"),
        ("--tasks 1 --reduce concat -b m=job:whole", "job:whole/image"),
        ("--tasks 1 --reduce concat -b m=job:whole/x", "one of image, misfit, last"),
    ] {
        workstation.fails(&format!("gridspan run {options} -- true"), 2, &[advice]);
    }
    let short = format!("gridspan run --local --tasks 1 {RESULTS} -- true");
    workstation.fails(&short, 1, &["3 cells of 4 bytes, then 1 cells of 8 bytes", "make 36"]);
}

/// The second job's model has had no time to spread.
fn tasks_outlast_the_site_that_submitted_them(workstation: &Workstation) {
    let gate = workstation.gate().display().to_string();
    let kernel = format!(
        "cat; while [ ! -e {gate} ]; do sleep .05; done; echo $GRIDSPAN_CHUNK/$GRIDSPAN_CHUNKS"
    );
    let first = format!("gridspan submit --id t --tasks 200 --reduce concat -- sh -c '{kernel}'");
    let model = workstation.outside("model").display().to_string();
    let checksum = workstation.run(&format!("head -c 20M /dev/urandom | tee {model} | cksum"));
    workstation.run(&format!(
        "{first} && gridspan submit --id m --tasks 1 --sites west -b m={model} --reduce concat -- \
         sh -c 'cksum <{{m}}'"
    ));
    workstation.lab.event(r#"{ do = "kill", what = "site", site = "north" }"#);
    workstation.open_gate();
    workstation.lab.run("east", &first);
    let result = |id| {
        let script =
            format!("timeout 120 gridspan wait {id} && gridspan fetch {id} -o /dev/stdout");
        workstation.lab.run("east", &script)
    };
    assert_eq!(result("t"), String::from_iter((0..200).map(|task| format!("{task}/200\n"))));
    assert_eq!(result("m"), checksum);
}

/// A narrow cell comes first, so that complex cells straddle the blocks of partials and of the result.
#[test]
fn complex_cells_are_summed() {
    const PARTS: u32 = 1_200_000;
    let workstation = Workstation::new();
    let narrow =
        |factor: f32| (0..5u8).flat_map(move |part| (factor * f32::from(part)).to_le_bytes());
    let wide =
        |factor: f64| (0..PARTS).flat_map(move |part| (factor * f64::from(part)).to_le_bytes());
    let output = Vec::from_iter(narrow(1.0).chain(wide(1.0)));
    workstation.write("output", output);
    let results =
        format!("--result a=sum:f32 --result b=sum:c64:2 --result c=sum:c128:{}", PARTS / 2);
    let expected = Vec::from_iter(narrow(3.0).chain(wide(3.0)));
    for place in ["", "--local"] {
        workstation.run(&format!(
            "gridspan run {place} --tasks 3 -b o=output {results} -o /dev/stdout -- cat {{o}} >sum"
        ));
        assert!(workstation.read("sum") == expected, "{place}");
    }
    workstation.fails(
        "gridspan run --tasks 1 --reduce max:c64 --cells 1 -- true",
        2,
        &["no order"],
    );
}

#[test]
fn one_job_makes_sums_and_a_concat() {
    let workstation = Workstation::new();
    let picks = r#"picks = str(n).encode() * (n % 3)
if picks and sys.argv[1] != "whole": out.write(struct.pack("<2Q", 6, len(picks)))
out.write(picks)
"#;
    workstation.write("kernel", format!("{KERNEL}{picks}"));
    workstation.run("chmod +x kernel");
    let job = format!("-i eight --split bytes:1 {RESULTS} --result picks=concat");
    for (id, windows) in [("whole", ""), ("windows", "--windows")] {
        for place in ["--local".into(), format!("--id {id}")] {
            workstation
                .run(&format!("gridspan run {place} {job} {windows} -o out -- ./kernel {id} none"));
            assert_eq!(workstation.read("out/picks"), b"1224557");
            assert_eq!(
                written(&workstation, "out"),
                reference(&Vec::from_iter(0..8), id != "whole")
            );
        }
    }
    assert_eq!(
        workstation.run("gridspan fetch whole --result picks --range 3: -o /dev/stdout"),
        "4557"
    );
    assert_eq!(workstation.json("gridspan status whole --json")["results"][3]["bytes"]["end"], 43);
    workstation.expect(
        "-i job:whole/picks -b m=job:windows/picks --split file --reduce concat -- cat - {m}",
        b"12245571224557",
    );
    for (results, words) in [
        ("a=concat", "only the last of several"),
        ("a=concat --result b=sum:f32", "only the last of several"),
        ("a=sum:f32 --result b=concat:su", "takes no type"),
        ("a=sum:f32 --result a=concat", "a name of its own"),
        ("a=sum:f32 --result ../b=concat", "1 to 64 letters"),
    ] {
        workstation.fails(
            &format!("gridspan run --tasks 1 --result {results} -- true"),
            2,
            &[words],
        );
    }
}
