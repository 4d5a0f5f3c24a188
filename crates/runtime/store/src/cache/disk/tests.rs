//! A kept output outlasts every fault that leaves its bytes alone.

use std::os::unix::fs::symlink;

use gridspan_protocol::cache::{Dataset, DatasetId, Filter, Host, Placement};

use super::*;

const OUTPUTS: u8 = 3;

fn open(folder: &Path) -> io::Result<Arc<Disk>> {
    Disk::open(folder, Some(1 << 20), 100).map(Arc::new)
}

fn put(number: u8) -> NewEntry {
    let user = "ada@a".parse().unwrap();
    let dataset =
        Dataset { id: DatasetId(1), kind: Kind::Kept, size: (0, 0), name: "stage:s".into(), user };
    let host = Host::Node("127.0.0.1:1".parse().unwrap());
    let placement = Placement { host, dataset: dataset.into(), chunk: 0, in_use: Vec::new() };
    let key = Key { file: FileKey([0; 24]), start: number.into(), end: 0 };
    NewEntry { key, bytes: 1, stamp: None, export: None, placement }
}

fn keep(disk: &Arc<Disk>, number: u8) -> io::Result<()> {
    let mut writer = disk.begin(&put(number)).unwrap();
    writer.append(&[number])?;
    writer.finish()
}

fn filled(folder: &Path) -> Arc<Disk> {
    let disk = open(folder).unwrap();
    (0..OUTPUTS).for_each(|number| keep(&disk, number).unwrap());
    disk
}

/// Other tests' children may have inherited the lock's descriptor.
fn close(disk: Arc<Disk>) {
    disk.lock.unlock().unwrap();
}

fn count_sound(disk: &Disk) -> u8 {
    (0..OUTPUTS).filter(|&number| matches!(disk.check(put(number).key), Ok(Some(_)))).count() as u8
}

/// A link to itself stands in the file's place meanwhile.
fn while_unreadable(path: &Path, act: impl FnOnce()) {
    let aside = path.with_extension("aside");
    fs::rename(path, &aside).unwrap();
    symlink(path, path).unwrap();
    act();
    fs::rename(&aside, path).unwrap();
}

#[test]
fn a_kept_output_that_cannot_be_read_stays_but_does_not_count() {
    let folder = tempfile::tempdir().unwrap();
    let disk = filled(folder.path());
    while_unreadable(&disk.path(Digest(blake3::hash(&[0]).into())), || {
        assert!(disk.check(put(0).key).is_err());
        assert_eq!(disk.list(None).len(), 2);
    });
    assert_eq!((count_sound(&disk), disk.list(None).len()), (OUTPUTS, 3));
}

#[test]
fn a_log_that_cannot_be_read_costs_no_kept_output() {
    let folder = tempfile::tempdir().unwrap();
    close(filled(folder.path()));
    for name in [LOG, KEPT_LOG] {
        while_unreadable(&folder.path().join(name), || assert!(open(folder.path()).is_err()));
    }
    assert_eq!(count_sound(&open(folder.path()).unwrap()), OUTPUTS);
}

#[test]
fn each_log_makes_good_the_damage_to_the_other() {
    let folder = tempfile::tempdir().unwrap();
    close(filled(folder.path()));
    let last = folder.path().join(LOG).metadata().unwrap().len() as usize - 1;
    for (in_log, in_kept_log) in [(0, 0), (30, 3), (last, 10), (last, 30)] {
        for (name, at) in [(LOG, in_log), (KEPT_LOG, in_kept_log)] {
            let mut bytes = fs::read(folder.path().join(name)).unwrap();
            bytes[at] ^= 1;
            fs::write(folder.path().join(name), bytes).unwrap();
        }
        let disk = open(folder.path()).unwrap();
        assert_eq!(count_sound(&disk), OUTPUTS, "{in_log} {in_kept_log}");
        close(disk);
    }
}

#[test]
fn a_folder_with_one_log_gets_the_other() {
    let folder = tempfile::tempdir().unwrap();
    close(filled(folder.path()));
    for name in [KEPT_LOG, LOG] {
        fs::remove_file(folder.path().join(name)).unwrap();
        let disk = open(folder.path()).unwrap();
        assert_eq!(count_sound(&disk), OUTPUTS);
        close(disk);
    }
}

#[test]
fn an_output_that_could_not_be_logged_is_not_found() {
    let folder = tempfile::tempdir().unwrap();
    let disk = open(folder.path()).unwrap();
    let path = folder.path().join(KEPT_LOG);
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    assert!(keep(&disk, 0).is_err());
    assert_eq!(count_sound(&disk), 0);
    fs::remove_dir(&path).unwrap();
    keep(&disk, 0).unwrap();
    assert_eq!(count_sound(&disk), 1);
}

#[test]
fn neither_a_second_offer_nor_clearing_the_copies_drops_a_kept_output() {
    let folder = tempfile::tempdir().unwrap();
    let disk = filled(folder.path());
    drop(disk.begin(&put(0)));
    disk.with(|index| index.clear(&Filter::All));
    assert_eq!(count_sound(&disk), OUTPUTS);
}
