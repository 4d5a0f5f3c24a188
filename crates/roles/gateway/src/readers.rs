//! Which of the site's machines can read each exported file.

use std::{
    collections::{BTreeMap, HashMap},
    net::IpAddr,
    os::unix::ffi::OsStrExt,
    sync::{Arc, Mutex},
    time::Duration,
};

use gridspan_model::job::SiteFile;
use gridspan_protocol::{call::Machine, exports::ListedReaders};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// They take 20 MB. Forgetting costs only another search.
pub const MAX_REMEMBERED_FILES: usize = 450_000;

/// Each search has a connection to many hosts, and a gateway keeps only so many when they are idle.
const SEARCHES_AT_ONCE: usize = 4;

/// Each question under way has a connection, and a handshake costs far more than an answer.
const HASHES_AT_ONCE: usize = 8;

/// After so long a question is asked out of turn, since those before it may wait for a hung mount.
const LONGEST_TURN: Duration = Duration::from_secs(1);

/// A cache of who has read each version of a file.
#[derive(Default)]
pub struct ReaderCache {
    files: Mutex<HashMap<u64, Readers>>,
    searching: [tokio::sync::Mutex<()>; SEARCHES_AT_ONCE],
    /// How many reads each machine has yet to answer. None is zero.
    unanswered: Mutex<BTreeMap<Machine, usize>>,
    hashing: Mutex<BTreeMap<Machine, Arc<Semaphore>>>,
}

/// Counts a read as unanswered for as long as this lasts.
pub struct Unanswered<'a>(&'a ReaderCache, Machine);

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.unanswered.lock().unwrap();
        let settled = counts.extract_if(self.1..=self.1, |_, count| {
            *count -= 1;
            *count == 0
        });
        settled.for_each(drop);
    }
}

enum Readers {
    Here,
    /// Never empty. They are asked in turn.
    Others {
        machines: Arc<[Machine]>,
        /// So many of the first have been seen to have the file, and at least one.
        proven: u16,
        turn: u16,
    },
}

/// Who is to be asked for a file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reader {
    Here,
    Other(Machine),
}

impl ReaderCache {
    /// Hundreds of reads of a new file arrive at once, and one search serves them all.
    pub async fn turn_to_search(&self, file: &SiteFile) -> tokio::sync::MutexGuard<'_, ()> {
        self.searching[key(file) as usize % SEARCHES_AT_ONCE].lock().await
    }

    /// The sites confirm their cached chunks in the survey's order, so hundreds of questions come for
    /// one host at once, and then for the next.
    pub async fn turn_to_hash(&self, machine: Machine) -> Option<OwnedSemaphorePermit> {
        let turns = {
            let mut all = self.hashing.lock().unwrap();
            if !all.contains_key(&machine) {
                all.retain(|_, turns| Arc::strong_count(turns) > 1);
            }
            all.entry(machine).or_insert_with(|| Semaphore::new(HASHES_AT_ONCE).into()).clone()
        };
        tokio::time::timeout(LONGEST_TURN, turns.acquire_owned()).await.ok()?.ok()
    }

    pub fn begin_read(&self, machine: Machine) -> Unanswered<'_> {
        *self.unanswered.lock().unwrap().entry(machine).or_default() += 1;
        Unanswered(self, machine)
    }

    /// Each call names the next of those of the file's readers that have the fewest reads to answer. In
    /// strict turns, a site's whole window of fetches would come to wait at its slowest reader.
    pub fn next_reader(&self, file: &SiteFile) -> Option<Reader> {
        Some(match self.files.lock().unwrap().get_mut(&key(file))? {
            Readers::Here => Reader::Here,
            Readers::Others { machines, turn, .. } => {
                let unanswered = self.unanswered.lock().unwrap();
                let places =
                    (1..=machines.len()).map(|step| (*turn as usize + step) % machines.len());
                let place = places.min_by_key(|&place| unanswered.get(&machines[place]))?;
                *turn = place as u16;
                Reader::Other(machines[place])
            }
        })
    }

    pub fn is_read_here(&self, file: &SiteFile) -> bool {
        matches!(self.files.lock().unwrap().get(&key(file)), Some(Readers::Here))
    }

    /// `None` unless just one machine is known to read the file, and that is a node's host.
    pub fn host_that_reads(&self, file: &SiteFile) -> Option<IpAddr> {
        match self.files.lock().unwrap().get(&key(file))? {
            Readers::Others { machines, .. } if let [Machine::Node(address)] = machines[..] => {
                Some(address.ip())
            }
            _ => None,
        }
    }

    pub fn remember_here(&self, file: &SiteFile) {
        self.remember(key(file), Readers::Here);
    }

    pub fn remember_others(&self, file: &SiteFile, machines: Vec<Machine>) {
        assert!(!machines.is_empty(), "a file that nobody reads is not remembered");
        let proven = machines.len() as u16;
        self.remember(key(file), Readers::Others { machines: machines.into(), proven, turn: 0 });
    }

    /// What a listing has found replaces what was known, since it is newer.
    pub fn remember_listed(&self, listed: &[ListedReaders]) {
        for ListedReaders { finders, sharers, files } in listed {
            let machines: Arc<[Machine]> = finders.iter().chain(sharers).copied().collect();
            let Ok(proven @ 1..) = u16::try_from(finders.len()) else { continue };
            for &file in files {
                // Each file begins with another reader.
                let turn = file as u16;
                self.remember(file, Readers::Others { machines: machines.clone(), proven, turn });
            }
        }
    }

    /// The machine has failed to read the file. Returns another that can, if one is known. The last
    /// proven one stays until a search has replaced it, since it shows that the file was once there.
    pub fn replace_failed(&self, file: &SiteFile, failed: Machine) -> Option<Machine> {
        let mut files = self.files.lock().unwrap();
        let Readers::Others { machines, proven, .. } = files.get_mut(&key(file))? else {
            return None;
        };
        let are_proven = &machines[..*proven as usize];
        let other = are_proven.iter().copied().find(|&machine| machine != failed)?;
        *proven = are_proven.iter().filter(|&&machine| machine != failed).count() as u16;
        *machines = machines.iter().copied().filter(|&machine| machine != failed).collect();
        Some(other)
    }

    fn remember(&self, file: u64, readers: Readers) {
        let mut files = self.files.lock().unwrap();
        if files.len() >= MAX_REMEMBERED_FILES {
            files.clear();
        }
        files.insert(file, readers);
    }
}

/// Stands for one version of a file. Should two have the same key, a reader is asked in vain.
pub fn key(file: &SiteFile) -> u64 {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&file.stamp.to_le_bytes()).update(file.path.as_os_str().as_bytes());
    u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("it has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};

    use super::*;

    #[tokio::test]
    async fn a_host_is_asked_for_a_few_hashes_at_a_time_unless_those_hang() {
        let [busy, other] = [1, 2].map(|host| Machine::Node(([10, 0, 0, host], 1).into()));
        let cache = ReaderCache::default();
        let mut under_way = join_all([busy; HASHES_AT_ONCE].map(|it| cache.turn_to_hash(it))).await;
        assert!(cache.turn_to_hash(other).await.is_some());
        assert!(cache.turn_to_hash(busy).now_or_never().is_none());
        assert!(cache.turn_to_hash(busy).await.is_none(), "it is asked out of turn");
        under_way.pop();
        assert!(cache.turn_to_hash(busy).await.is_some());
    }

    #[test]
    fn a_files_readers_take_turns_unless_they_are_behind_or_fail() {
        let site = "north".parse().unwrap();
        let file = SiteFile { site, path: "/survey".into(), bytes: 9, stamp: 1 };
        let [first, second, third] =
            [1, 2, 3].map(|host| Machine::Node(([10, 0, 0, host], 1).into()));
        let cache = ReaderCache::default();
        let next_six = || [(); 6].map(|()| cache.next_reader(&file).unwrap());
        let turns_of =
            |machine| next_six().iter().filter(|&&next| next == Reader::Other(machine)).count();
        cache.remember_others(&file, vec![first, second, third]);
        assert_eq!([first, second, third].map(turns_of), [2, 2, 2]);
        let late = cache.begin_read(second);
        assert_eq!([first, second, third].map(turns_of), [3, 0, 3]);
        drop(late);
        assert_eq!([first, second, third].map(turns_of), [2, 2, 2]);
        assert_eq!(cache.replace_failed(&file, first), Some(second));
        assert_eq!([first, second, third].map(turns_of), [0, 3, 3]);
        assert_eq!(cache.replace_failed(&file, second), Some(third));
        assert_eq!(cache.replace_failed(&file, third), None);
        assert_eq!(cache.next_reader(&SiteFile { stamp: 2, ..file }), None);
    }

    #[test]
    fn a_host_that_only_shares_the_storage_never_replaces_the_one_that_listed_the_file() {
        let site = "north".parse().unwrap();
        let file = SiteFile { site, path: "/survey".into(), bytes: 9, stamp: 1 };
        let [finder, sharer] = [1, 2].map(|host| Machine::Node(([10, 0, 0, host], 1).into()));
        let cache = ReaderCache::default();
        let files = vec![key(&file)];
        cache.remember_listed(&[ListedReaders {
            finders: vec![finder],
            sharers: vec![sharer],
            files,
        }]);
        assert_ne!(cache.next_reader(&file), cache.next_reader(&file));
        assert_eq!(cache.replace_failed(&file, finder), None);
        assert_eq!(cache.replace_failed(&file, sharer), Some(finder));
        assert_eq!([(); 2].map(|()| cache.next_reader(&file)), [Some(Reader::Other(finder)); 2]);
    }
}
