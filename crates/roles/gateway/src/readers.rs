//! Which of the site's machines can read each exported file.

use std::{collections::HashMap, net::IpAddr, path::PathBuf, sync::Mutex};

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
    /// Each call names the next of the file's readers.
    pub fn next_reader(&self, file: &SiteFile) -> Option<Reader> {
        Some(match self.files.lock().unwrap().get_mut(&key(file))? {
            Readers::Here => Reader::Here,
            Readers::Others { machines, turn } => {
                *turn = (*turn + 1) % machines.len();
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
    fn a_files_readers_take_turns_until_they_fail() {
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
        assert_eq!(cache.replace_failed(&file, first), Some(second));
        assert_eq!([first, second, third].map(turns_of), [0, 3, 3]);
        assert_eq!(cache.replace_failed(&file, second), Some(third));
        assert_eq!(cache.replace_failed(&file, third), None);
        assert_eq!(cache.next_reader(&SiteFile { stamp: 2, ..file }), None);
    }
}
