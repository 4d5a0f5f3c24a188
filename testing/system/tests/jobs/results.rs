//! Results, against a sum that is worked out here. The kernel is `cat`, so a chunk is its own output.

use std::fs;

use gridspan_lab::testing::{site, wait_until};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{EIGHT, Workstation, traces::Kind};

/// Neither a power of two nor even, so that entries move up without a partner.
const CHUNKS: usize = 13;
const CELLS: usize = 50;

/// Level by level, as the interface words it. `None` is a cell that was not written.
fn combined<T: Copy + Default>(mut level: Vec<Vec<Option<T>>>, op: fn(T, T) -> T) -> Vec<T> {
    let cell = |(a, b): (Option<T>, Option<T>)| a.zip(b).map(|(a, b)| op(a, b)).or(a).or(b);
    let pair = |a: Vec<_>, b: Vec<_>| a.into_iter().zip(b).map(cell).collect();
    while level.len() > 1 {
        level = level.chunks(2).filter_map(|two| two.iter().cloned().reduce(pair)).collect();
    }
    level.remove(0).into_iter().map(Option::unwrap_or_default).collect()
}

/// Of such different sizes that any regrouping changes a sum's bits.
fn rough(random: &mut StdRng) -> f64 {
    random.random_range(-1.0..1.0) * 10f64.powi(random.random_range(-4..5))
}

macro_rules! check_type {
    ($workstation:expr, $type:ident, $draw:expr, $sum:expr) => {{
        let mut random = StdRng::seed_from_u64(1);
        let cells: Vec<$type> = (0..CHUNKS * CELLS).map(|_| $draw(&mut random) as $type).collect();
        let bytes =
            |cells: &[$type]| cells.iter().flat_map(|it| it.to_le_bytes()).collect::<Vec<_>>();
        $workstation.write("cells", bytes(&cells));
        let operators: [(_, fn($type, $type) -> $type); 3] =
            [("sum", $sum), ("min", $type::min), ("max", $type::max)];
        for (name, op) in operators {
            let chunks = cells.chunks(CELLS).map(|it| it.iter().copied().map(Some).collect());
            let (size, kind) = (CELLS * size_of::<$type>(), stringify!($type));
            let job = format!(
                "-i cells --split bytes:{size} --reduce {name}:{kind} --cells {CELLS} -- cat"
            );
            $workstation.expect(&job, &bytes(&combined(chunks.collect(), op)));
        }
    }};
}

#[test]
fn every_operator_on_floats_follows_the_combine_order() {
    let workstation = Workstation::new();
    check_type!(workstation, f32, rough, |a, b| a + b);
    check_type!(workstation, f64, rough, |a, b| a + b);
}

#[test]
fn every_operator_on_integers_is_exact_and_sums_wrap() {
    let workstation = Workstation::new();
    check_type!(workstation, i32, StdRng::random::<u128>, i32::wrapping_add);
    check_type!(workstation, i64, StdRng::random::<u128>, i64::wrapping_add);
    check_type!(workstation, u32, StdRng::random::<u128>, u32::wrapping_add);
    check_type!(workstation, u64, StdRng::random::<u128>, u64::wrapping_add);
}

#[test]
fn a_cell_that_one_window_wrote_moves_up_and_one_that_none_wrote_is_zero() {
    let workstation = Workstation::new();
    let mut random = StdRng::seed_from_u64(2);
    let mut chunks = vec![vec![None; CELLS]; CHUNKS];
    for (number, cells) in chunks.iter_mut().enumerate() {
        let mut file = Vec::new();
        for first in [number, 30 + number / 2] {
            file.extend([first as u64, 5].map(u64::to_le_bytes).as_flattened());
            for cell in &mut cells[first..first + 5] {
                file.extend(cell.insert(rough(&mut random).abs() as f32).to_le_bytes());
            }
        }
        workstation.write(&format!("window{number:02}"), file);
    }
    for (name, op) in [("sum", (|a, b| a + b) as fn(f32, f32) -> f32), ("min", f32::min)] {
        let expected: Vec<_> =
            combined(chunks.clone(), op).into_iter().flat_map(f32::to_le_bytes).collect();
        let job = format!(
            "-i 'window*' --split file --reduce {name}:f32 --cells {CELLS} --windows -- cat"
        );
        workstation.expect(&job, &expected);
    }
}

#[test]
fn inputs_keep_their_order_across_sites_and_no_chunk_spans_files() {
    let workstation = Workstation::new();
    let east = workstation.lab.dir(site("east"));
    fs::write(east.join("b.part"), "456").unwrap();
    fs::write(east.join("a.part"), "123").unwrap();
    fs::write(east.join("a.last"), "123").unwrap();
    let inputs = format!("-i 'east:*.part' -i eight -i east:{}/a.last", east.display());
    let kernel = r#"sh -c 'printf "$GRIDSPAN_CHUNK/$GRIDSPAN_CHUNKS="; cat; printf " "'"#;
    workstation
        .run(&format!("gridspan run {inputs} --split bytes:5 --reduce concat -o out -- {kernel}"));
    assert_eq!(workstation.read("out"), b"0/5=123 1/5=456 2/5=abcde 3/5=fgh 4/5=123 ");
}

/// With a node's usual data folder, a socket in the kernel's home may then have a name of 32 letters.
#[test]
fn a_kernels_home_has_a_short_path() {
    let workstation = Workstation::new();
    workstation.run("gridspan run --id job --tasks 1 --reduce concat -o out -- sh -c 'echo $HOME'");
    let home = String::from_utf8(workstation.read("out")).unwrap();
    let (_, within) = home.trim().rsplit_once("/scratch/").unwrap();
    assert!(within.len() <= 32, "{home}");
}

#[test]
fn a_kernel_and_files_from_outside_the_exports_are_sent() {
    let workstation = Workstation::new();
    let (kernel, large) = (workstation.outside("kernel"), workstation.outside("large"));
    fs::write(
        &kernel,
        "#!/bin/sh\ncat - \"$1\"; wc -c <\"${2#file=}\"; echo $GIVEN $TAKEN $OTHER\n",
    )
    .unwrap();
    fs::write(&large, vec![7; 3_000_001]).unwrap();
    workstation.write("small", "+");
    let (kernel, large) = (kernel.display(), large.display());
    let job =
        format!("{EIGHT} -b a=small -b b={large} -x GIVEN=1 -x TAKEN -- {kernel} {{a}} file={{b}}");
    workstation.run(&format!("chmod +x {kernel}; TAKEN=2 OTHER=3 gridspan run -o out {job}"));
    let expected: String = ('a'..='h').map(|letter| format!("{letter}+3000001\n1 2\n")).collect();
    assert_eq!(String::from_utf8(workstation.read("out")).unwrap(), expected);
}

#[test]
fn a_job_file_is_relative_to_its_folder_and_yields_to_the_command_line() {
    let workstation = Workstation::new();
    workstation.run(
        "mkdir job && cp eight job/survey && printf '#!/bin/sh\\ncat - $1; printf $END' >job/k",
    );
    workstation.run("chmod +x job/k && printf + >job/side");
    let job = r#"
        input = "survey"
        split = "bytes:4"
        reduce = "concat"
        broadcast = { side = "side" }
        env = { END = "." }
        chunk-timeout = "10m"
        kernel = ["./k", "{side}"]
    "#;
    workstation.write("job/night.toml", job);
    workstation.expect("job/night.toml", b"abcd+.efgh+.");
    workstation.expect("job/night.toml --split bytes:6 -x END=!", b"abcdef+!gh+!");
    workstation.expect("job/night.toml --allow-empty -- true", b"");
}

#[test]
fn files_that_only_one_host_can_see_are_found_and_read_there() {
    let workstation = Workstation::new();
    let export = |host: &str| {
        let host = workstation.lab.options().host(site("east"), host.parse().ok()).unwrap();
        workstation.lab.folder().host_export(&host)
    };
    let survey = Kind::Su.survey();
    fs::write(export("host0").join("b.su"), &survey).unwrap();
    fs::write(export("host1").join("a.su"), &survey[..survey.len() / 5]).unwrap();
    fs::write(export("host0").join("last"), &survey).unwrap();
    let inputs = format!("-i 'east:*.su' -i east:{}/last", export("host0").display());
    workstation
        .run(&format!("gridspan run {inputs} --split su:fldr --reduce concat -o out -- cat"));
    assert!(workstation.read("out") == [&survey, &survey[..survey.len() / 5], &survey].concat());

    // A frozen host may have matches of its own, but it cannot hold up a glob over a shared folder.
    fs::write(workstation.lab.dir(site("east")).join("shared"), "+").unwrap();
    workstation.lab.event(r#"{ do = "pause", what = "nodes", site = "east", fraction = 0.5 }"#);
    let job = "--split file --reduce concat -o out -- cat";
    for glob in ["*.su", "sh*"] {
        // An election is another true reason for a refusal. Nothing is a reason to accept the job.
        wait_until("the silent host is the reason for the refusal", || {
            let refusal =
                workstation.fails(&format!("gridspan run -i 'east:{glob}' {job}"), 3, &[]);
            refusal.contains("does not say which inputs")
        });
    }
    let shared = format!("'east:{}/sh*'", workstation.lab.dir(site("east")).display());
    assert_eq!(workstation.run(&format!("gridspan run --id plus -i {shared} {job}; cat out")), "+");
}

#[test]
fn the_first_chunk_that_wrote_a_nan_is_named() {
    let workstation = Workstation::new();
    let cell = |at| if [5, 11].contains(&at) { f32::NAN } else { 1.0 };
    workstation
        .write("cells", (0..CHUNKS).flat_map(|at| cell(at).to_le_bytes()).collect::<Vec<_>>());
    let job = "--input cells --split bytes:4 --reduce sum:f32 --cells 1 -- cat";
    for command in [
        &format!("run --local {job}"),
        &format!("run --id night {job}"),
        "wait night",
        "fetch night -o out",
    ] {
        workstation.fails(
            &format!("gridspan {command}"),
            0,
            &["chunk 5 is the first that wrote a NaN"],
        );
    }
    assert_eq!(workstation.json("gridspan status night --json")["first_nan"], 5);
    let as_integers = format!("gridspan run {}", job.replace("f32", "u32"));
    assert!(!workstation.fails(&as_integers, 0, &[]).contains("NaN"));
}

#[test]
fn a_sum_of_finite_cells_that_overflows_gets_a_warning() {
    let workstation = Workstation::new();
    workstation.write("cells", 3e38_f32.to_le_bytes().repeat(2));
    let job = "--input cells --split bytes:4 --reduce sum:f32 --cells 1 -o out -- cat";
    for command in
        [&format!("run --local {job}"), &format!("run --id night {job}"), "fetch night -o again"]
    {
        workstation.fails(&format!("gridspan {command}"), 0, &["seems to have overflowed"]);
    }
    let sound = format!(
        "gridspan run --local {}",
        job.replace("bytes:4", "bytes:8").replace("cells 1", "cells 2")
    );
    assert!(!workstation.fails(&sound, 0, &[]).contains("overflowed"));
}
