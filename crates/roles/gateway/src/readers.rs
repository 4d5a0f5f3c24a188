//! Which of the site's machines can read each exported file.

use std::{
    collections::{BTreeMap, HashMap},
    net::IpAddr,
    path::PathBuf,
    sync::Mutex,
};

use gridspan_model::job::SiteFile;
use gridspan_protocol::call::Machine;

/// Forgetting costs only another search.
const MAX_REMEMBERED_FILES: usize = 100_000;

/// A cache of who has read each version of a file.
#[derive(Default)]
pub struct ReaderCache {
    files: Mutex<HashMap<(PathBuf, u64), Readers>>,
    /// Hundreds of reads of a new file arrive at once, and one search serves them all.
    pub searching: tokio::sync::Mutex<()>,
    /// How many reads each machine has yet to answer. None is zero.
    unanswered: Mutex<BTreeMap<Machine, usize>>,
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
        machines: Vec<Machine>,
        turn: usize,
    },
}

/// Who is to be asked for a file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reader {
    Here,
    Other(Machine),
}

impl ReaderCache {
    pub fn begin_read(&self, machine: Machine) -> Unanswered<'_> {
        *self.unanswered.lock().unwrap().entry(machine).or_default() += 1;
        Unanswered(self, machine)
    }

    /// Each call names the next of those of the file's readers that have the fewest reads to answer. In
    /// strict turns, a site's whole window of fetches would come to wait at its slowest reader.
    pub fn next_reader(&self, file: &SiteFile) -> Option<Reader> {
        Some(match self.files.lock().unwrap().get_mut(&key(file))? {
            Readers::Here => Reader::Here,
            Readers::Others { machines, turn } => {
                let unanswered = self.unanswered.lock().unwrap();
                let places = (1..=machines.len()).map(|step| (*turn + step) % machines.len());
                *turn = places.min_by_key(|&place| unanswered.get(&machines[place]))?;
                Reader::Other(machines[*turn])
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
        self.remember(file, Readers::Here);
    }

    pub fn remember_others(&self, file: &SiteFile, machines: Vec<Machine>) {
        assert!(!machines.is_empty(), "a file that nobody reads is not remembered");
        self.remember(file, Readers::Others { machines, turn: 0 });
    }

    /// The machine has failed to read the file. Returns another that can, if one is known. The last
    /// stays until a search has replaced it, since it shows that the file was once there.
    pub fn replace_failed(&self, file: &SiteFile, failed: Machine) -> Option<Machine> {
        let mut files = self.files.lock().unwrap();
        let Readers::Others { machines, .. } = files.get_mut(&key(file))? else { return None };
        let other = machines.iter().copied().find(|&machine| machine != failed)?;
        machines.retain(|&machine| machine != failed);
        Some(other)
    }

    fn remember(&self, file: &SiteFile, readers: Readers) {
        let mut files = self.files.lock().unwrap();
        if files.len() >= MAX_REMEMBERED_FILES {
            files.clear();
        }
        files.insert(key(file), readers);
    }
}

fn key(file: &SiteFile) -> (PathBuf, u64) {
    (file.path.clone(), file.stamp)
}

#[cfg(test)]
mod tests {
    use super::*;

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
}
