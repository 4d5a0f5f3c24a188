use std::{fs, path::Path};

use gridspan_consensus::{Consensus, Durable, Effect, Event, Machine, Start, Summary, Write};
use gridspan_model::{Peer, Role, Time, version::ProtocolVersion};
use gridspan_wal::{Found, LogFile};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
struct Sum(u64);

impl Machine for Sum {
    type Command = u64;

    fn apply(&mut self, command: u64) {
        self.0 += command;
    }
}

/// What a lone replica writes as it commits a few commands.
fn writes() -> Vec<Write> {
    let me = Peer { site: "a".parse().unwrap(), role: Role::Replica, name: "r".parse().unwrap() };
    let start = Start {
        me,
        listed: vec![me],
        disk: Durable::found(me, [me]),
        trust_disk: false,
        damaged: None,
        site: None,
        disk_current_at: None,
        clocks: <_>::default(),
        seed: 0,
    };
    let mut log = Consensus::<Sum>::new(Time::default(), start);
    let mut writes = Vec::new();
    for second in 1..6 {
        let now = Time(std::time::Duration::from_secs(second));
        log.handle(now, Event::Tick(Default::default()));
        log.propose(&second);
        while let Some(effect) = log.poll() {
            if let Effect::Persist(number, write) = effect {
                writes.push(write);
                log.handle(now, Event::Persisted(number));
            }
        }
    }
    assert!(writes.len() > 3);
    writes
}

fn after(writes: &[Write]) -> Found {
    let mut disk = None;
    writes.iter().cloned().for_each(|write| write.apply_to(&mut disk));
    Found::Sound(Box::new(disk.unwrap()))
}

/// The file after each write.
fn files(folder: &Path, writes: &[Write]) -> Vec<Vec<u8>> {
    let (mut log, found) = LogFile::open(folder).unwrap();
    assert_eq!(found, Found::Empty);
    let write = |write| {
        log.write(std::slice::from_ref(write)).unwrap();
        fs::read(folder.join("log")).unwrap()
    };
    writes.iter().map(write).collect()
}

fn read(folder: &Path, file: &[u8]) -> Found {
    fs::write(folder.join("log"), file).unwrap();
    LogFile::open(folder).unwrap().1
}

#[test]
fn every_write_is_read_back() {
    let (folder, writes) = (tempfile::tempdir().unwrap(), writes());
    for (count, file) in (1..).zip(files(folder.path(), &writes)) {
        assert_eq!(read(folder.path(), &file), after(&writes[..count]));
    }
}

#[test]
fn a_torn_append_is_ignored() {
    let (folder, writes) = (tempfile::tempdir().unwrap(), writes());
    let [.., before, last] = &files(folder.path(), &writes)[..] else { unreachable!() };
    for length in before.len()..=last.len() {
        let torn = [before, &last[before.len()..length]].concat();
        assert_eq!(read(folder.path(), &torn), after(&writes[..writes.len() - 1]));
    }
}

#[test]
fn a_flipped_bit_or_a_lost_tail_is_damage_and_never_an_older_log() {
    let (folder, writes) = (tempfile::tempdir().unwrap(), writes());
    let file = files(folder.path(), &writes).pop().unwrap();
    let (seal, records) = (0..20, 4096..file.len());
    for at in seal.chain(records) {
        let mut flipped = file.clone();
        flipped[at] ^= 1 << (at % 8);
        assert_eq!(read(folder.path(), &flipped), Found::Damaged);
        assert_eq!(read(folder.path(), &file[..at]), Found::Damaged);
    }
    assert_eq!(LogFile::open(folder.path()).unwrap().1, Found::Empty);
}

#[test]
fn a_damaged_log_still_says_where_it_ended_and_never_says_it_wrongly() {
    let (folder, writes) = (tempfile::tempdir().unwrap(), writes());
    let mut file = files(folder.path(), &writes).pop().unwrap();
    let summary = writes.iter().fold(None, Summary::after);
    let left_of = |file: &[u8]| {
        fs::write(folder.path().join("log"), file).unwrap();
        LogFile::open(folder.path()).unwrap().0.damaged()
    };
    *file.last_mut().unwrap() ^= 1;
    assert!(summary.is_some() && left_of(&file) == summary);
    for at in 0..128 {
        let mut flipped = file.clone();
        flipped[at] ^= 1 << (at % 8);
        assert!([summary, None].contains(&left_of(&flipped)), "at {at}");
    }
}

#[test]
fn a_damaged_digit_in_the_header_is_damage_and_not_another_release() {
    let folder = tempfile::tempdir().unwrap();
    let mut file = files(folder.path(), &writes()).pop().unwrap();
    for digit in (0..=u8::MAX).filter(|&digit| digit != b'2') {
        file[7] = digit;
        assert_eq!(read(folder.path(), &file), Found::Damaged, "{digit}");
    }
}

#[test]
fn the_log_of_release_0_2_0_is_read() {
    let folder = tempfile::tempdir().unwrap();
    let Found::Sound(disk) = read(folder.path(), include_bytes!("0.2.0/log")) else { panic!() };
    let me = Peer { site: "a".parse().unwrap(), role: Role::Replica, name: "r".parse().unwrap() };
    let start = Start {
        me,
        listed: vec![me],
        disk: Some(*disk),
        trust_disk: true,
        damaged: None,
        site: None,
        disk_current_at: None,
        clocks: <_>::default(),
        seed: 0,
    };
    let mut log = Consensus::<Sum>::new(Time::default(), start);
    for second in 1..6 {
        let now = Time(std::time::Duration::from_secs(second));
        log.handle(now, Event::Tick(Default::default()));
        while let Some(effect) = log.poll() {
            if let Effect::Persist(number, _) = effect {
                log.handle(now, Event::Persisted(number));
            }
        }
    }
    assert_eq!(log.state().unwrap().0.0, 3 + 4 + 5, "the commands that it took as leader");
}

#[test]
fn the_log_of_another_release_is_refused_and_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let sound = files(folder.path(), &writes()).pop().unwrap();
    let vouched = crc32fast::hash(b"gridlog3").to_le_bytes();
    let newer_layout = [b"gridlog3", &sound[8..20], &vouched, &sound[24..]].concat();
    let mut newer_record = sound.clone();
    newer_record[4096] = ProtocolVersion::NEWEST.0 + 1;
    let checksum = crc32fast::hash(&newer_record[4096..]);
    newer_record[16..20].copy_from_slice(&checksum.to_le_bytes());
    // Release 0.1.0 had the same seal, and records that later ones cannot read.
    let older = [b"gridlog1", &newer_record[8..]].concat();
    for (file, words) in [(older, "0.1.0"), (newer_layout, "newer"), (newer_record, "newer")] {
        fs::write(folder.path().join("log"), &file).unwrap();
        let error = LogFile::open(folder.path()).err().unwrap().to_string();
        assert!(error.contains(words), "{error}");
        assert_eq!(fs::read(folder.path().join("log")).unwrap(), file);
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}

#[test]
fn two_processes_cannot_share_a_folder() {
    let folder = tempfile::tempdir().unwrap();
    let _first = LogFile::open(folder.path()).unwrap();
    assert!(LogFile::open(folder.path()).is_err());
}

#[test]
fn only_the_file_that_was_last_vouched_for_is_current() {
    let (folder, writes) = (tempfile::tempdir().unwrap(), writes());
    let path = folder.path().join("log");
    let is_current = || LogFile::open(folder.path()).unwrap().0.is_current();
    let (mut log, _) = LogFile::open(folder.path()).unwrap();
    let [older, latest] = [&writes[..2], &writes[2..]].map(|writes| {
        log.write_and_mark(writes, true).unwrap();
        fs::read(&path).unwrap()
    });
    drop(log);
    assert!(is_current());
    fs::write(&path, older).unwrap();
    assert!(!is_current());
    fs::write(&path, latest).unwrap();
    assert!(is_current());
    LogFile::open(folder.path()).unwrap().0.write_and_mark(&writes, false).unwrap();
    assert!(!is_current());
}

#[test]
fn the_machines_clock_goes_on_from_one_process_to_the_next() {
    let folder = tempfile::tempdir().unwrap();
    let [first, second] =
        [(); 2].map(|()| LogFile::open(folder.path()).unwrap().0.clocks().own.unwrap());
    assert_eq!(first.boot, second.boot);
    assert!(first.since_boot < second.since_boot);
}

#[test]
fn a_mark_that_is_removed_under_its_replica_is_made_again() {
    let folder = tempfile::tempdir().unwrap();
    let (mut log, _) = LogFile::open(folder.path()).unwrap();
    log.write_and_mark(&writes(), true).unwrap();
    let mut hasher = std::hash::DefaultHasher::new();
    std::hash::Hash::hash(&folder.path().canonicalize().unwrap(), &mut hasher);
    let end = format!("-{:016x}", std::hash::Hasher::finish(&hasher));
    let mut marks = fs::read_dir("/dev/shm").unwrap().flatten().map(|entry| entry.path());
    fs::remove_file(marks.find(|path| path.to_string_lossy().ends_with(&end)).unwrap()).unwrap();
    log.renew_mark();
    drop(log);
    assert!(LogFile::open(folder.path()).unwrap().0.is_current());
}
