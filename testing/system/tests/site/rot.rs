//! What a kernel reads changes on its node, and the file's length and times do not show it.

use std::{
    fs::{self, File},
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::{Path, PathBuf},
};

use gridspan_lab::testing::wait_until;

use crate::{ONE_BUSY_SITE, World, noise};

/// Says where its model is, and reads nothing until it is told to.
const KERNEL: &str = "echo {m} >> $OUTSIDE/models; \
                      until [ -e $OUTSIDE/go ]; do sleep 0.02; done; cat - {m} | cksum";
const CHUNK_BYTES: usize = 77_777;
const CHUNKS: usize = 12;

/// Runs a job whose first kernels wait while `damage` is done, and demands the right answer.
fn survive(world: &World, damage: impl FnOnce(&Path)) {
    fs::write(world.exported("model"), noise(1_000_000)).unwrap();
    fs::write(world.exported("survey"), noise(CHUNKS * CHUNK_BYTES)).unwrap();
    let job = format!("-i survey --split bytes:{CHUNK_BYTES} -b m=model --reduce concat");
    world.submit("job", &job, KERNEL);
    let said = || fs::read_to_string(world.outside("models")).unwrap_or_default();
    wait_until("a kernel runs", || said().ends_with('\n'));
    damage(Path::new(said().lines().next().unwrap()));
    fs::write(world.outside("go"), "").unwrap();
    let reference = format!("split -b {CHUNK_BYTES} --filter 'cat - model | cksum' survey");
    assert_eq!(String::from_utf8(world.result("job")).unwrap(), world.lab.run("north", &reference));
}

fn rot(path: &Path) {
    rot_file(&File::options().write(true).open(path).unwrap());
}

fn rot_file(file: &File) {
    let modified = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(b"rotten", 0).unwrap();
    file.set_modified(modified).unwrap();
}

#[test]
fn a_model_in_memory_cannot_be_changed_unnoticed() {
    let world = World::new(ONE_BUSY_SITE);
    survive(&world, |model| {
        assert!(model.starts_with("/dev/shm"), "{model:?} is not in memory");
        rot(model);
    });
}

#[test]
fn nothing_counts_that_was_made_from_a_model_that_rots_on_a_disk() {
    let world = World::without_host_memory(ONE_BUSY_SITE);
    survive(&world, rot);
}

#[test]
fn nothing_counts_that_was_made_from_a_chunk_that_rots_on_its_node() {
    rot_chunks(&World::without_host_memory(ONE_BUSY_SITE), false);
}

#[test]
fn a_chunk_in_memory_cannot_be_changed_unnoticed() {
    rot_chunks(&World::new(ONE_BUSY_SITE), true);
}

fn rot_chunks(world: &World, are_in_memory: bool) {
    survive(world, |_| {
        let chunks = chunks_on_nodes(world, are_in_memory);
        assert!(!chunks.is_empty());
        chunks.iter().for_each(rot_file);
    });
}

/// A chunk has no name, so it is reached through its node's descriptors. Each is opened at once, since
/// a node that is starting a kernel has a second descriptor for a moment.
fn chunks_on_nodes(world: &World, are_in_memory: bool) -> Vec<File> {
    let root = world.lab.folder().root();
    let place = if are_in_memory { "/memfd:chunk (deleted)".as_ref() } else { root };
    let is_chunk = |path: &PathBuf| {
        path.read_link().is_ok_and(|target| target.starts_with(place))
            && path.metadata().is_ok_and(|about| about.len() == CHUNK_BYTES as u64)
    };
    let is_node = |process: &PathBuf| {
        let words = fs::read_to_string(process.join("cmdline")).unwrap_or_default();
        words.contains(&format!("\0node\0--home\0{}/", root.display()))
    };
    let nodes = fs::read_dir("/proc").unwrap().flatten().map(|it| it.path()).filter(is_node);
    let open = nodes.flat_map(|process| fs::read_dir(process.join("fd"))).flatten();
    let chunks = open.flatten().map(|entry| entry.path()).filter(is_chunk);
    let opened = chunks.flat_map(|path| File::options().write(true).open(path));
    opened.filter(|file| is_chunk(&format!("/proc/self/fd/{}", file.as_raw_fd()).into())).collect()
}
