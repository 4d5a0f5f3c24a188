//! `--place` and `--order`: outputs are combined along the map, and chunks keep their numbers.

use std::fs;

use gridspan_lab::testing::site;

use crate::Workstation;

const SHOTS: usize = 24;
const CELLS: usize = 16;
/// One window, with its first cell and its count.
const OUTPUT_BYTES: usize = 16 + 4 * CELLS;
const SUM: &str = "--reduce sum:f32 --cells 16 --windows -b all=outputs";
/// Each chunk of this input is its own output.
const INPUT: &str = "-i outputs --split bytes:80";

/// The shots lie on one line, so their order by place is that of this coordinate.
fn place(shot: usize) -> usize {
    shot * 7 % SHOTS
}

fn by_place(shots: impl IntoIterator<Item = usize>) -> Vec<usize> {
    let mut shots = Vec::from_iter(shots);
    shots.sort_by_key(|&shot| place(shot));
    shots
}

/// Floats whose sum shows the order in which they were added.
fn cells(shot: usize) -> [f32; CELLS] {
    std::array::from_fn(|cell| 1.1 * (-1.7f32).powi(((shot * CELLS + cell) * 5 % 31) as i32))
}

/// The result that these leaves give. Those of `left_out` keep their places in the tree.
fn sum(leaves: &[usize], left_out: &[usize]) -> Vec<u8> {
    let leaf = |shot: &usize| (!left_out.contains(shot)).then(|| cells(*shot));
    let add = |left: [f32; CELLS], right: [f32; CELLS]| {
        std::array::from_fn(|cell| left[cell] + right[cell])
    };
    let mut level = Vec::from_iter(leaves.iter().map(leaf));
    while level.len() > 1 {
        level = level.chunks(2).map(|pair| pair.iter().flatten().copied().reduce(add)).collect();
    }
    level[0].unwrap().iter().flat_map(|cell| cell.to_le_bytes()).collect()
}

fn workstation() -> Workstation {
    let workstation = Workstation::new();
    let output = |shot| {
        let header = [0, CELLS as u64].into_iter().flat_map(u64::to_le_bytes);
        header.chain(cells(shot).into_iter().flat_map(f32::to_le_bytes))
    };
    workstation.write("outputs", Vec::from_iter((0..SHOTS).flat_map(output)));
    let places = (0..SHOTS).map(|shot| format!("{}, 0.5\n", place(shot)));
    workstation.write("places", String::from_iter(places));
    assert_ne!(sum(&by_place(0..SHOTS), &[]), sum(&Vec::from_iter(0..SHOTS), &[]));
    workstation
}

/// Writes the output that belongs to its number, once `check` has passed.
fn kernel(check: &str) -> String {
    format!(
        "-- sh -c 'dd if={{all}} of=$TMPDIR/own bs={OUTPUT_BYTES} skip=$GRIDSPAN_CHUNK count=1 \
         status=none && {check} && cat $TMPDIR/own'"
    )
}

/// Fails unless it was given the chunk of its number.
fn strict_kernel() -> String {
    kernel("cmp -s - $TMPDIR/own")
}

#[test]
fn places_boxes_subsets_and_several_holders_give_the_bits_of_the_order_by_place() {
    let workstation = workstation();
    let kernel = strict_kernel();
    let expect = |options: &str, leaves: &[usize]| {
        workstation.expect(&format!("{options} {SUM} {kernel}"), &sum(leaves, &[]));
    };
    let placed = by_place(0..SHOTS);
    workstation.write("job.toml", "place = 'places'");
    expect(&format!("job.toml {INPUT} --id placed"), &placed);
    expect(&format!("job.toml {INPUT} --order survey"), &Vec::from_iter(0..SHOTS));
    expect(&format!("job.toml {INPUT} --chunks 1,4-20"), &by_place([1].into_iter().chain(4..21)));
    let boxes = (0..SHOTS).map(|shot| format!("{}:{}\n", place(shot), place(shot) + 3));
    workstation.write("boxes", String::from_iter(boxes));
    expect(&format!("{INPUT} -b m=outputs --crop m=u8:1920:boxes"), &placed);

    let retry = format!("gridspan submit job.toml {INPUT} {SUM} --id placed");
    workstation.run(&format!("{retry} {kernel} && gridspan resume placed"));
    workstation.fails(&format!("{retry} --order survey {kernel}"), 2, &["--order"]);

    let outputs = workstation.read("outputs");
    let (first, second) = outputs.split_at(11 * OUTPUT_BYTES);
    workstation.write("first", first);
    fs::write(workstation.lab.dir(site("east")).join("second"), second).unwrap();
    let job = format!("job.toml -i first -i east:second --split bytes:80 {SUM} {kernel}");
    workstation.run(&format!("gridspan run -o out {job}"));
    assert_eq!(workstation.read("out"), sum(&placed, &[]));
    workstation.expect(&format!("job.toml {INPUT} --reduce concat -- cat"), &outputs);
}

#[test]
fn traces_are_placed_by_their_midpoints_in_a_file_a_stage_or_another_jobs_outputs() {
    let workstation = workstation();
    let mut survey = Vec::new();
    for (shot, offset) in (0..SHOTS).flat_map(|shot| [(shot, -50), (shot, 50)]) {
        // The sources alone would give another order, and so would the numbers without their scalar.
        let scalar = 1 + shot as i32 % 2;
        let source = 2 * shot as i32;
        let receiver = 200 * place(shot) as i32 - source + offset;
        let mut trace = [0; 244];
        trace[8..12].copy_from_slice(&(1 + shot as i32).to_le_bytes());
        trace[70..72].copy_from_slice(&(scalar as i16).to_le_bytes());
        trace[76..80].copy_from_slice(&(source / scalar).to_le_bytes());
        trace[84..88].copy_from_slice(&(receiver / scalar).to_le_bytes());
        trace[114..116].copy_from_slice(&1u16.to_le_bytes());
        trace[116..118].copy_from_slice(&4000u16.to_le_bytes());
        survey.extend(trace);
    }
    workstation.write("survey.su", survey);
    let traces = "-i survey.su --split su:fldr";
    workstation.run(&format!(
        "gridspan stage --name s {traces} && \
         gridspan submit --id kept {traces} --reduce concat:su --intermediate -- cat"
    ));
    let kernel = kernel("[ $(od -An -j8 -N4 -td4) = $((GRIDSPAN_CHUNK + 1)) ]");
    for input in [traces, "-i stage:s", "-i job:kept --split su:fldr"] {
        workstation.expect(&format!("{input} {SUM} {kernel}"), &sum(&by_place(0..SHOTS), &[]));
    }
}

#[test]
fn a_bad_chunk_is_named_skipped_and_resumed_by_its_own_number() {
    const BAD: usize = 10;
    let workstation = workstation();
    let sound = workstation.read("outputs");
    let mut damaged = sound.clone();
    damaged[BAD * OUTPUT_BYTES] ^= 1;
    workstation.write("survey", damaged);
    // The bad chunk fails only once the others are done, so that there is work to keep.
    let gate = workstation.gate().display().to_string();
    let kernel = kernel(&format!(
        "(cmp -s - $TMPDIR/own || (until [ -e {gate} ]; do sleep .05; done; false))"
    ));
    let job = format!("-i survey --split bytes:80 --place places {SUM}");
    let placed = by_place(0..SHOTS);
    workstation.run(&format!("gridspan submit --id night {job} {kernel}"));
    workstation.wait_until_computed("night", SHOTS as u64 - 1);
    workstation.open_gate();
    workstation.fails("gridspan wait night", 1, &[&format!("chunk {BAD}")]);
    for flag in ["", "--local"] {
        let skipping = format!("gridspan run {flag} --skip-failed 1 -o out {job} {kernel}");
        workstation.fails(&skipping, 5, &[&BAD.to_string()]);
        assert_eq!(workstation.read("out"), sum(&placed, &[BAD]), "{flag}");
    }

    workstation.write("survey", sound);
    workstation.run("gridspan resume night && gridspan wait night && gridspan fetch night -o out");
    assert_eq!(workstation.read("out"), sum(&placed, &[]));
    assert!(workstation.json("gridspan status night --json")["reused"].as_u64() > Some(0));
}

#[test]
fn a_series_reuses_work_only_for_the_same_chunks_at_the_same_leaves() {
    let workstation = workstation();
    // All chunks have the same bytes, so only their numbers tell them apart.
    workstation.write("survey", [0; SHOTS]);
    let reused = |options: &str, leaves: &[usize]| {
        let job = format!("-i survey --split bytes:1 --incremental s {SUM} {}", kernel("true"));
        let status = workstation.json(&format!("gridspan run --json -o out {options} {job}"));
        assert_eq!(workstation.read("out"), sum(leaves, &[]), "{options}");
        status["reused"].as_u64().unwrap() as usize
    };
    let placed = by_place(0..SHOTS);
    assert_eq!(reused("--place places", &placed), 0);
    let mut survey = [0; SHOTS];
    survey[5] = 1;
    workstation.write("survey", survey);
    assert_eq!(reused("--place places", &placed), SHOTS - 1);
    let unmoved = (0..SHOTS).filter(|&shot| place(shot) == shot).count();
    assert_eq!(reused("--order survey", &Vec::from_iter(0..SHOTS)), unmoved);
}

#[test]
fn places_that_do_not_fit_the_job_are_refused() {
    let workstation = workstation();
    workstation.write("short", "3 1\n1 2\n");
    workstation.write("ragged", "3 1\n1\n");
    for (options, words) in [
        ("--place short", "--place short: it has 2 places, and the input has 24 chunks"),
        ("--place short --chunks 0-1", "it has 2 places"),
        ("--place ragged", "line 2: `1` has 1 coordinates"),
        ("--place gone", "--place gone: "),
        ("--order place", "places are not known"),
        ("--order map", "use place or survey"),
    ] {
        for flag in ["", "--local"] {
            let job = format!("gridspan run {flag} -o out {INPUT} {SUM} {options} -- cat");
            workstation.fails(&job, 2, &[words]);
        }
    }
    let job = format!("gridspan run {INPUT} --reduce concat --place places --order place -- cat");
    workstation.fails(&job, 2, &["only cells"]);
}
