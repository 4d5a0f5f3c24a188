//! Copies that rot are mended, from whatever is sound.

use super::*;

fn spoil(file: &str, block: u32) -> String {
    format!("echo rot | dd of=$(ls {file} | head -1) bs=1M seek={block} conv=notrunc")
}

#[test]
fn copies_that_each_have_a_bad_block_are_mended_without_room_for_another() {
    let consortium = Consortium::with_a_result(0);
    let copy = "blob_store/*-6000000";
    let hash = |at| consortium.on(at, "replica0", &format!("sha256sum {copy}"));
    let sound = hash("north");
    for (at, block) in SITES.into_iter().zip(1..) {
        consortium.fill_disk(at);
        consortium.on(at, "replica0", &spoil(copy, block));
    }
    for at in SITES {
        consortium.fetch(at);
        wait_until(&format!("the copy at {at} is mended"), || hash(at) == sound);
    }
}

#[test]
fn a_preview_comes_from_a_replica_whose_partials_are_sound() {
    let consortium = Consortium::with(0, 1);
    let kept = consortium.stop_a_job();
    let hash = || consortium.on("north", "replica0", "sha256sum partials/*/0-0");
    let sound = hash();
    consortium.on("north", "replica0", &spoil("partials/*/0-0", 1));
    assert!(consortium.preview() == kept);
    wait_until("the partial is replaced", || hash() == sound);
}
