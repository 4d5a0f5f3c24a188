//! `--split zarr`, on arrays that the `zarr` and MDIO packages have written. See `arrays/make.py`.

use crate::Workstation;

pub const ARCHIVE: &[u8] = include_bytes!("arrays/arrays.tar.gz");

/// The cells of those arrays, in which the blocks of rows 2 to 5 are absent.
pub fn cells() -> Vec<u8> {
    let cell = |number: u16| if (40..120).contains(&number) { -1.0 } else { f32::from(number) };
    (0..460).map(cell).flat_map(f32::to_le_bytes).collect()
}

fn with_arrays() -> Workstation {
    let workstation = Workstation::new();
    workstation.write("arrays.tar.gz", ARCHIVE);
    workstation.run("tar -xzf arrays.tar.gz --no-same-owner");
    workstation
}

#[test]
fn arrays_are_read_in_slabs() {
    let workstation = with_arrays();
    let copy = "--reduce concat -- cat";
    let all = "-i zstd.zarr old.zarr shards.zarr --split zarr:0";
    for site in ["north", "east"] {
        workstation.expect(&format!("--sites {site} {all} {copy}"), &cells().repeat(3));
    }
    let cube = Vec::from_iter((0..460u16).map(f32::from).flat_map(f32::to_le_bytes));
    workstation.expect(&format!("-i cube.mdio --split zarr:inline {copy}"), &cube);
    let last = Vec::from_iter(cube.chunks(80).flat_map(|row| &row[64..]).copied());
    workstation.expect(&format!("-i cube.mdio --split zarr:crossline --chunks 1 {copy}"), &last);
    let tell = "--reduce concat -- sh -c 'echo $GRIDSPAN_FILE $GRIDSPAN_KEY $GRIDSPAN_BOX'";
    let told = b"zstd.zarr 4 4:6,0:5,0:4\nzstd.zarr 22 22:23,0:5,0:4\n";
    workstation.expect(&format!("-i zstd.zarr --split zarr:0 --chunks 2,11 {tell}"), told);
    workstation.run("gridspan stage --name z -i zstd.zarr --split zarr:0");
    let staged =
        workstation.run(&format!("gridspan run -i stage:z --chunks 2,11 -o /dev/stdout {tell}"));
    assert_eq!(staged.as_bytes(), told);

    for (options, words) in [
        ("-i lzma.zarr --split zarr:0", "lzma"),
        ("-i cube.mdio --split zarr:depth", "inline, crossline, time"),
        ("-i zstd.zarr --split zarr:3", "no axis 3"),
        ("-i none.zarr --split zarr:0", "no Zarr array"),
        ("-i '*.zarr' --split zarr:0", "name each array"),
        ("-i 'zstd.zarr/c/*/0/0' --split file", "zstd.zarr --split zarr:"),
        ("-i old.zarr/*.0.0 --split file", "old.zarr --split zarr:"),
    ] {
        for place in ["", "--local"] {
            workstation.fails(&format!("gridspan run {place} {options} {copy}"), 2, &[words]);
        }
    }

    // A block that appears under a job is a change too. The job waits for its model meanwhile.
    workstation.run(&format!(
        "gridspan submit --id model {} {}",
        crate::EIGHT,
        workstation.gated()
    ));
    workstation.run(&format!(
        "gridspan submit --id late -b m=job:model -i zstd.zarr --split zarr:0 {copy}"
    ));
    workstation.run("cp -r zstd.zarr/c/0 zstd.zarr/c/1");
    workstation.open_gate();
    workstation.fails("timeout 200 gridspan wait late", 1, &["zstd.zarr", "has changed"]);
}

#[test]
fn no_output_changes_an_array_that_its_job_reads() {
    let workstation = with_arrays();
    workstation.run(
        "set -e; ln -s zstd.zarr alias; ln -s zstd.zarr/c/0/0/0 inward; ln -s old.zarr/1.0.0 absent
         mv zstd.zarr/c/3 outer; ln -s ../../outer zstd.zarr/c/3",
    );
    let sums = "find -L zstd.zarr old.zarr cube.mdio -type f | sort | xargs md5sum";
    let before = workstation.run(sums);
    let job = "-i zstd.zarr old.zarr cube.mdio --split zarr:0 --chunks 0 --reduce concat -- cat";
    workstation.run(&format!("gridspan run --id done -o zstd.zarr/../beside {job}"));
    for (output, words) in [
        ("zstd.zarr/c/0/0/0", "would write in it"),
        ("zstd.zarr/zarr.json", "would write in it"),
        ("zstd.zarr/c/3/new", "would write in it"),
        ("alias/c/0/0/0", "would write in it"),
        ("inward", "would write in it"),
        ("old.zarr/1.0.0", "would write in it"),
        ("absent", "would write in it"),
        ("cube.mdio/zarr.json", "would write in it"),
        ("outer/0/0", "would replace it"),
    ] {
        for command in [format!("run {job}"), format!("run --local {job}"), "fetch done".into()] {
            let command = command.replacen(' ', &format!(" -o {output} "), 1);
            workstation.fails(&format!("gridspan {command}"), 2, &[words]);
        }
    }
    assert_eq!(workstation.run(sums), before);
    workstation.run("gridspan fetch done -o shards.zarr/other && cmp shards.zarr/other beside");
}

#[test]
fn a_block_out_of_reach_is_not_taken_for_an_absent_one() {
    let workstation = with_arrays();
    for (damage, words) in [
        ("ln -sf gone c/0/0/0", "c/0/0/0 leads nowhere"),
        ("ln -s gone c/1", "c/1 leads nowhere"),
        ("rm -r c && ln -s gone c", "c leads nowhere"),
        ("mkdir -p c/1/0/0", "not a regular file"),
        ("touch c/1", "Not a directory"),
    ] {
        workstation
            .run(&format!("rm -rf a.zarr && cp -r zstd.zarr a.zarr && cd a.zarr && {damage}"));
        for place in ["", "--local"] {
            let run =
                format!("gridspan run {place} -i a.zarr --split zarr:0 --reduce concat -- cat");
            workstation.fails(&run, 2, &[words]);
        }
    }
}

#[test]
fn cells_are_what_the_zarr_package_reads_or_are_refused() {
    let workstation = with_arrays();
    let copy = "--split zarr:0 --reduce concat -- cat";
    for array in workstation.run("ls -d kinds/*.zarr").lines() {
        let cells = array.replace(".zarr", ".cells");
        workstation
            .run(&format!("gridspan run --local -i {array} -o out {copy} && cmp out {cells} >&2"));
    }
    workstation.run(&format!("gridspan run -i cube.mdio/headers -o headers {copy}"));
    assert_eq!(workstation.read("headers").len(), 23 * 5 * 232);
    // These blocks reach past the edge.
    workstation.run("printf x 1<>kinds/checked.zarr/c/2/0; printf x >>kinds/plain.zarr/c/2/0");
    for (array, words) in [
        ("checked.zarr", "checksum"),
        ("plain.zarr", "c/2/0 cannot be decoded"),
        ("scaled", "codec fixedscaleoffset"),
        ("big", "little-endian fields"),
    ] {
        let code = if array.ends_with(".zarr") { 1 } else { 2 };
        workstation.fails(&format!("gridspan run -i kinds/{array} {copy}"), code, &[words]);
    }
}

#[test]
fn copies_of_an_array_on_two_disks_must_have_the_same_cells() {
    let workstation = with_arrays();
    workstation.run("mkdir disk own && cp -r zstd.zarr disk && cp -r zstd.zarr own");
    workstation.lab.mount_on_nodes("north", &workstation.path("own"), &workstation.path("disk"));
    let job = "-i disk/zstd.zarr --split zarr:0 --reduce concat -- cat";
    workstation.run("rm own/zstd.zarr/c/4/0/0");
    workstation.fails(&format!("gridspan run {job}"), 2, &["two hosts have different"]);
}
