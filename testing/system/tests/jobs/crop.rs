//! `--crop`: each chunk gets one box of a broadcast array, and a site fetches little else.

use std::ops::Range;

use gridspan_lab::testing::THREE_SITES;

use crate::{EIGHT, Workstation};

const SHAPE: [u32; 3] = [60, 50, 70];

type Region = [Range<u32>; 3];

/// Each cell holds a number that stands for its place, and that does not compress.
fn cells(shape: [u32; 3], [slow, middle, fast]: Region) -> Vec<u8> {
    let rows = slow.flat_map(|x| middle.clone().map(move |y| (x * shape[1] + y) * shape[2]));
    let places = rows.flat_map(|row| fast.clone().map(move |z| row + z));
    places.flat_map(|place| (place.wrapping_mul(0x9e37_79b9) ^ place << 13).to_le_bytes()).collect()
}

fn line(region: &Region) -> String {
    region.clone().map(|range| format!("{}:{}", range.start, range.end)).join(",") + "\n"
}

fn write_array(workstation: &Workstation, shape: [u32; 3], boxes: &[Region]) -> String {
    workstation.write("model", cells(shape, shape.map(|side| 0..side)));
    workstation.write("boxes", String::from_iter(boxes.iter().map(line)));
    format!("u32:{}:boxes", shape.map(|side| side.to_string()).join("x"))
}

#[test]
fn each_chunk_gets_its_own_box_and_its_line_wherever_the_array_comes_from() {
    let workstation = Workstation::new();
    let mut boxes =
        Vec::from_iter((0..5).map(|n| [9 * n..9 * n + 24, 40 - 8 * n..49, n..70 - 5 * n]));
    boxes.extend([[0..60, 0..50, 0..70], [59..60, 49..50, 69..70], [3..3, 0..50, 0..70]]);
    let crop = write_array(&workstation, SHAPE, &boxes);
    let outputs =
        Vec::from_iter(boxes.iter().map(|it| [line(it).into(), cells(SHAPE, it.clone())].concat()));
    let kernel = "-- sh -c 'echo $GRIDSPAN_CROP_model; cat {model}'";
    let own = workstation.outside("own").display().to_string();
    workstation.run(&format!(
        "cp model {own}; gridspan run --id saved -i model --split file --reduce concat -- cat"
    ));
    for array in ["model", &own, "job:saved"] {
        let job = format!("{EIGHT} -b model={array} --crop model={crop} {kernel}");
        workstation.expect(&job, &outputs.concat());
    }
    let subset = format!("{EIGHT} --chunks 1,6 -b model=model --crop model={crop} {kernel}");
    workstation.expect(&subset, &[&outputs[1][..], &outputs[6]].concat());
    workstation.write("job.toml", format!("broadcast.model = 'model'\ncrop.model = '{crop}'"));
    workstation.expect(&format!("job.toml {EIGHT} {kernel}"), &outputs.concat());
}

#[test]
fn boxes_that_do_not_fit_the_array_or_the_input_are_refused() {
    let workstation = Workstation::new();
    workstation.write("model", [0; 4 * 6 * 5]);
    for (crop, last_line, words) in [
        ("model=f32:6x5:boxes", "0:7,0:5", "line 8: `0:7,0:5` is outside the array"),
        ("model=f32:6x5:boxes", "4:3,0:5", "line 8: `4:3,0:5` is outside the array"),
        ("model=f32:6x5:boxes", "0:6", "line 8: `0:6` is not a box"),
        ("model=f32:6x5:boxes", "", "it has 7 boxes, and the input has 8 chunks"),
        ("model=f32:6x5:boxes", "0:1,0:1\n0:1,0:1", "it has 9 boxes"),
        ("model=f64:6x5:boxes", "0:1,0:1", "has 240 bytes, and the file has 120"),
        ("model=f32:6x5:gone", "0:1,0:1", "gone: "),
        ("other=f32:6x5:boxes", "0:1,0:1", "no file is named other"),
    ] {
        workstation.write("boxes", "0:6,0:5\n".repeat(7) + last_line);
        for flag in ["", "--local"] {
            let job = format!("gridspan run {flag} {EIGHT} -b model=model --crop {crop} -- cat");
            workstation.fails(&job, 2, &[words]);
        }
    }
}

#[test]
fn a_site_fetches_little_more_of_a_cube_than_its_chunks_read() {
    const CUBE: [u32; 3] = [256, 256, 128];
    let workstation = Workstation::new();
    // The shots of one corner: a sixteenth of the cube.
    let boxes = Vec::from_iter((0..8).map(|n| [4 + 4 * n..36 + 4 * n, 5..60, 0..128]));
    let crop = write_array(&workstation, CUBE, &boxes);
    let job = format!("{EIGHT} --sites east -b m=model --crop m={crop} -- sh -c 'cksum <{{m}}'");
    let local = workstation.run(&format!("gridspan run --local -o out {job} >&2; cat out"));
    assert_eq!(workstation.run(&format!("gridspan run -o out {job} >&2; cat out")), local);
    let imported = workstation.lab.metric("east", "gridspan_imported_bytes_total ");
    let cube_bytes = 4 * CUBE.iter().product::<u32>() as usize;
    assert!(
        (cube_bytes / 20..cube_bytes / 10).contains(&imported),
        "{imported} of {cube_bytes} bytes"
    );
}

#[test]
fn a_model_that_changes_under_a_job_gives_the_boxes_of_one_version_or_fails_it() {
    let workstation = Workstation::on(&THREE_SITES.replace("nodes = 2", "nodes = 1"));
    let boxes = Vec::from_iter((0..200).map(|n| [n..n + 1, 0..64, 0..256]));
    let crop = write_array(&workstation, [200, 64, 256], &boxes);
    let (begun, gate) = (workstation.outside("begun"), workstation.gate());
    let kernel = format!(
        "touch {}; until [ -e {} ]; do sleep .05; done; cat {{m}}",
        begun.display(),
        gate.display()
    );
    let job = format!("--tasks 200 --reduce concat -b m=model --crop m={crop} -- sh -c '{kernel}'");
    let before = workstation.read("model");
    workstation.run(&format!(
        "gridspan submit --id job {job}; until [ -e {} ]; do sleep .05; done",
        begun.display()
    ));
    workstation.run("head -c 13107200 /dev/zero | dd of=model conv=notrunc bs=1M status=none");
    workstation.open_gate();
    let outcome =
        workstation.lab.attempt("north", "gridspan wait job && gridspan fetch job -o out");
    match outcome.status.success() {
        true => assert!(workstation.read("out") == before),
        false => _ = crate::failure("wait", &outcome, 1, &["model", "changed"]),
    }
}
