//! What the hosts that answer know of a pattern, and whether that adds up to one input.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ffi::OsString,
    path::{Path, PathBuf},
};

use gridspan_model::{
    Digest, Site,
    export::Rules,
    job::{Malformed, SiteFile},
};
use gridspan_protocol::{
    call::Machine,
    client_api::HostListing,
    exports::{Exports, ListedReaders},
};
use gridspan_storage::input;

use super::unseen;
use crate::readers::{self, MAX_REMEMBERED_FILES};

/// A few are enough to spread the scans over, and to stand in for one that has died.
const HOSTS_A_FILE: usize = 8;

/// A gateway keeps idle connections to twice as many.
const MOST_SHARERS: usize = 64;

/// `None` for this gateway's own machine.
pub type Host = Option<Machine>;

/// A file, and some hosts that see it.
pub type Found = (SiteFile, Vec<Host>);

/// The hosts' answers, merged by the name that the pattern gives each file.
pub struct ListingMerge {
    site: Site,
    /// Of several copies, the first in the order of [`FileEntry::rank`], so that a retry finds the
    /// same.
    found: BTreeMap<OsString, FileEntry>,
    /// Other files with the same names as those found. They are copies only if their bytes agree.
    duplicates: BTreeMap<OsString, Vec<FileEntry>>,
    /// Each host that searched, once for each folder that the pattern was relative to there.
    searches: Vec<(Host, PathBuf)>,
    /// The folders that each host that answered exports, and the storage behind each.
    exporters: Vec<(Host, BTreeMap<PathBuf, Digest>)>,
    /// The exports of all who answered.
    pub seen: Exports,
    /// Those of the hosts that searched. The others found that the pattern begins outside theirs.
    searched: Exports,
    /// Links on the pattern's way that lead nowhere on some host.
    dead_links: BTreeSet<PathBuf>,
    /// What it becomes behind the other links on its way.
    pub linked: BTreeSet<PathBuf>,
    real_folders: BTreeSet<(PathBuf, PathBuf)>,
    pub is_exported: bool,
    /// What all the exports with a match allow.
    pub rules: Rules,
}

/// One file. There may be millions, so it refers to the searches that found it by their numbers.
struct FileEntry {
    bytes: u64,
    stamp: u64,
    searches: Vec<u32>,
}

impl FileEntry {
    fn root<'a>(&self, searches: &'a [(Host, PathBuf)]) -> &'a Path {
        &searches[self.searches[0] as usize].1
    }

    fn rank<'a>(&self, searches: &'a [(Host, PathBuf)]) -> (&'a Path, u64, u64) {
        (self.root(searches), self.stamp, self.bytes)
    }
}

impl ListingMerge {
    pub fn new(site: Site) -> Self {
        let (found, duplicates, searches, seen, searched, rules, dead_links) = Default::default();
        Self {
            site,
            found,
            duplicates,
            searches,
            seen,
            searched,
            rules,
            dead_links,
            exporters: Vec::new(),
            linked: BTreeSet::new(),
            real_folders: BTreeSet::new(),
            is_exported: false,
        }
    }

    pub fn note(
        &mut self,
        host: Host,
        HostListing { files, rules, exports, dead_links, linked, real_folders, .. }: HostListing,
    ) -> Result<(), Malformed> {
        self.rules = std::mem::take(&mut self.rules).and(rules);
        self.dead_links.extend(dead_links);
        self.linked.extend(linked);
        self.real_folders.extend(real_folders);
        if files.is_some() {
            self.is_exported = true;
            self.searched.extend(exports.clone());
        }
        let volumes = exports.iter().map(|(place, volume)| (place.folder.clone(), volume.identity));
        self.exporters.push((host, volumes.collect()));
        self.seen.extend(exports);
        for (root, listing) in files.into_iter().flatten() {
            let search = self.searches.len() as u32;
            self.searches.push((host, root.clone()));
            for segment in listing.segments() {
                let SiteFile { path, bytes, stamp, .. } = segment?.input.file;
                let name = path.strip_prefix(&root).map_err(|_| Malformed)?;
                self.note_file(name.into(), FileEntry { bytes, stamp, searches: vec![search] });
            }
        }
        Ok(())
    }

    fn note_file(&mut self, name: OsString, mut new: FileEntry) {
        let mut known = match self.found.entry(name) {
            Entry::Vacant(vacant) => {
                vacant.insert(new);
                return;
            }
            Entry::Occupied(known) => known,
        };
        let [rank, known_rank] = [&new, known.get()].map(|it| it.rank(&self.searches));
        if rank == known_rank {
            let searches = &mut known.get_mut().searches;
            return searches.extend(new.searches.pop().filter(|_| searches.len() < HOSTS_A_FILE));
        }
        if rank < known_rank {
            std::mem::swap(known.get_mut(), &mut new);
        }
        let duplicates = self.duplicates.entry(known.key().clone()).or_default();
        if duplicates.iter().all(|it| it.rank(&self.searches) != new.rank(&self.searches)) {
            duplicates.push(new);
        }
    }

    fn describe(&self, name: &OsString, entry: &FileEntry) -> Found {
        let FileEntry { bytes, stamp, ref searches } = *entry;
        let path = entry.root(&self.searches).join(name);
        let hosts = searches.iter().map(|&search| self.searches[search as usize].0).collect();
        (SiteFile { site: self.site, path, bytes, stamp }, hosts)
    }

    /// The exports above a match whose rules its finder may not know, since it has only a folder
    /// within them. Each comes with a host that exports it.
    pub fn outer_exports(&self) -> BTreeMap<PathBuf, Host> {
        let mut all = BTreeMap::new();
        for (host, folders) in self.exporters.iter().rev() {
            all.extend(folders.keys().map(|folder| (folder.clone(), *host)));
        }
        all.retain(|outer, _| {
            let lack_it = self.exporters.iter().filter(|(_, own)| !own.contains_key(outer));
            let inner = lack_it.flat_map(|(_, own)| own.keys()).filter(|it| it.starts_with(outer));
            BTreeSet::from_iter(inner).into_iter().any(|inner| {
                let mut paths =
                    self.found.iter().map(|(name, it)| it.root(&self.searches).join(name));
                paths.any(|path| path.starts_with(inner))
            })
        });
        all
    }

    /// Who reads the files that this gateway does not see.
    pub fn readers(&self) -> Vec<ListedReaders> {
        let volumes: BTreeMap<Host, _> =
            self.exporters.iter().map(|(host, own)| (*host, own)).collect();
        let mut groups = BTreeMap::<_, Vec<u64>>::new();
        let is_elsewhere = |entry: &FileEntry| {
            entry.searches.iter().all(|&search| self.searches[search as usize].0.is_some())
        };
        let elsewhere = self.found.iter().filter(|(_, entry)| is_elsewhere(entry));
        for (name, entry) in elsewhere.take(MAX_REMEMBERED_FILES / 2) {
            let (file, finders) = self.describe(name, entry);
            let volume =
                volumes[&finders[0]].iter().rfind(|(folder, _)| file.path.starts_with(folder));
            groups.entry((finders, volume)).or_default().push(readers::key(&file));
        }
        let listed = groups.into_iter().map(|((finders, volume), files)| {
            let sharers = self.exporters.iter().filter(|(host, own)| {
                volume.is_some_and(|(folder, identity)| own.get(folder) == Some(identity))
                    && !finders.contains(host)
            });
            let sharers = sharers.filter_map(|&(host, _)| host).take(MOST_SHARERS).collect();
            ListedReaders { finders: finders.into_iter().flatten().collect(), sharers, files }
        });
        listed.collect()
    }

    /// `None` if the matches lie under several exports. Where hosts' links differ, the first counts.
    pub fn real_folder(&self) -> Option<(PathBuf, PathBuf)> {
        let first = self.real_folders.first()?;
        self.real_folders.iter().all(|(named, _)| *named == first.0).then(|| first.clone())
    }

    /// One of the matches so far.
    pub fn any_path(&self) -> Option<PathBuf> {
        self.found.first_key_value().map(|(name, it)| self.describe(name, it).0.path)
    }

    /// The files, each once, in the order of their paths.
    pub fn into_files(mut self) -> impl Iterator<Item = Found> {
        let mut files: Vec<_> = std::mem::take(&mut self.found).into_iter().collect();
        let path = |(name, it): &(OsString, FileEntry)| it.root(&self.searches).join(name);
        files.sort_by(|a, b| match [a, b].map(|(_, it)| it.root(&self.searches).as_os_str()) {
            [one, other] if one == other => Path::new(&a.0).cmp(Path::new(&b.0)),
            _ => path(a).cmp(&path(b)),
        });
        // Exports may be nested.
        files.dedup_by(|a, b| a.1.stamp == b.1.stamp && path(a) == path(b));
        files.into_iter().map(move |(name, entry)| self.describe(&name, &entry))
    }

    /// Each file that is taken, with the duplicates of its name.
    pub fn duplicates(&self) -> impl Iterator<Item = (Found, Vec<Found>)> {
        self.duplicates.iter().map(|(name, duplicates)| {
            let duplicates = duplicates.iter().map(|duplicate| self.describe(name, duplicate));
            (self.describe(name, &self.found[name]), duplicates.collect())
        })
    }

    /// Whether a host with these exports could see another file at a plain path than those who
    /// have answered.
    pub fn could_differ(&self, path: &Path, exports: &Exports) -> bool {
        let is_new = |identity| self.seen.values().all(|volume| volume.identity != identity);
        let mut reached = exports.iter().filter(|(it, _)| input::may_lead_into(path, &it.folder));
        reached.any(|(_, volume)| is_new(volume.identity))
    }

    /// A link behind which no host has found a match, and one has found nothing at all.
    pub fn dead_link(&self) -> Option<&PathBuf> {
        self.dead_links.iter().find(|link| {
            let prefix = link.join("").into_os_string();
            let next = self.found.range::<OsString, _>(&prefix..).next();
            next.is_none_or(|(name, _)| !Path::new(name).starts_with(link))
        })
    }

    /// Why the files that a glob has found are not all that it names.
    pub fn flaw(&self, glob: &Path) -> Option<String> {
        if self.found.is_empty() {
            return None;
        }
        let linked = BTreeSet::from_iter(self.linked.iter().map(|real| without_climbs(real)));
        // Only a host that has followed a `..` knows where it leads.
        let plain = if input::climbs(glob) { linked.first()? } else { glob };
        let unsearched = unseen::places(plain, None, &linked, &self.seen, &self.searched);
        let place = unsearched.into_iter().find(|it| self.seen[it].has_files)?;
        Some(format!(
            "{}: it could match in {} on {}, which searches only within what it exports. Give each \
             folder an --input of its own, by a path without links",
            glob.display(),
            place.folder.display(),
            place.host,
        ))
    }
}

/// For a pattern that passes no links. It matches at least what that does.
fn without_climbs(pattern: &Path) -> PathBuf {
    let mut plain = PathBuf::new();
    for part in pattern {
        match part == ".." {
            false => plain.push(part),
            true if plain.ends_with("**") => {
                plain = plain.ancestors().nth(2).unwrap_or("/".as_ref()).join("**")
            }
            true => _ = plain.pop(),
        }
    }
    plain
}

#[cfg(test)]
mod tests {
    use gridspan_model::{
        job::Input,
        volume::{MountState, Volume},
    };
    use gridspan_protocol::exports::HostFolder;

    use super::*;

    /// A host's one export, on a disk of its own, and the paths and stamps that it found.
    type Answer<'a> = (&'a str, Option<&'a [(&'a str, u64)]>);

    /// The exception: all who export this folder have the same storage there.
    const SHARED: &str = "/shared";

    fn machine(number: u8) -> Machine {
        Machine::Node(([10, 0, 0, number], 1).into())
    }

    fn listing_merge(hosts: &[Answer]) -> ListingMerge {
        let site = "north".parse().unwrap();
        let mut listing_merge = ListingMerge::new(site);
        for (&(folder, files), number) in hosts.iter().zip(0..) {
            let disk = if folder == SHARED { u8::MAX } else { number };
            let host = format!("host{number}");
            let input = |&(path, stamp): &(&str, u64)| {
                let file = SiteFile { site, path: path.into(), bytes: 1, stamp };
                Input { file, header_bytes: 0, runs: Vec::new() }
            };
            let place = HostFolder { address: host.clone(), host, folder: folder.into() };
            let identity = Digest([disk; 32]);
            let volume = Volume {
                identity,
                mount_state: MountState::Plain,
                has_files: true,
                stamp: 0,
                mount_depth: 0,
            };
            let exports = [(place, volume)].into();
            let files = files.map(|files| vec![("/".into(), files.iter().map(input).collect())]);
            listing_merge
                .note(
                    Some(machine(number)),
                    HostListing { files, exports, ..HostListing::default() },
                )
                .unwrap();
        }
        listing_merge
    }

    fn flaw(glob: &str, hosts: &[Answer]) -> Option<String> {
        listing_merge(hosts).flaw(Path::new(glob))
    }

    #[test]
    fn a_file_is_read_by_its_finder_and_by_those_who_were_spared_searching_the_same_storage() {
        let merge = listing_merge(&[
            (SHARED, Some(&[("/shared/a", 1), ("/shared/b", 1)])),
            (SHARED, Some(&[])),
            ("/d", Some(&[("/d/c", 1)])),
            ("/d", Some(&[])),
        ]);
        let readers = merge.readers();
        let keys = Vec::from_iter(merge.into_files().map(|(file, _)| readers::key(&file)));
        let shared = ListedReaders {
            finders: vec![machine(0)],
            sharers: vec![machine(1)],
            files: keys[1..].into(),
        };
        let own =
            ListedReaders { finders: vec![machine(2)], sharers: vec![], files: keys[..1].into() };
        assert_eq!(readers, [shared, own]);
    }

    #[test]
    fn a_match_is_under_an_export_that_only_another_host_has() {
        let outer_exports = |inner: &str| {
            let shot = format!("{inner}/shot");
            let hosts = [("/surveys", None), (inner, Some(&[(shot.as_str(), 1)][..]))];
            Vec::from_iter(listing_merge(&hosts).outer_exports().into_keys())
        };
        assert_eq!(outer_exports("/surveys/north"), [Path::new("/surveys")]);
        assert!(outer_exports("/surveys").is_empty() && outer_exports("/models").is_empty());
    }

    #[test]
    fn the_same_copy_is_taken_whoever_answers_first_and_the_others_are_its_rivals() {
        for stamps in [[1, 2, 2], [2, 1, 2], [2, 2, 1]] {
            let files = stamps.map(|stamp| [("/d/a", stamp), ("/d/b", 7)]);
            let listing_merge =
                listing_merge(&files.each_ref().map(|files| ("/d", Some(&files[..]))));
            let duplicates = listing_merge.duplicates().flat_map(|(_, duplicates)| duplicates);
            assert_eq!(Vec::from_iter(duplicates.map(|(file, _)| file.stamp)), [2]);
            assert_eq!(
                Vec::from_iter(listing_merge.into_files().map(|(file, _)| file.stamp)),
                [1, 7]
            );
        }
    }

    #[test]
    fn a_glob_may_not_pass_over_a_host_that_lacks_the_link_to_its_export() {
        for (folder, is_refused) in [("/disk", true), ("/elsewhere", false)] {
            let mut merge = listing_merge(&[("/disk", Some(&[("/link/a", 1)])), (folder, None)]);
            merge.linked.insert("/disk/*".into());
            merge.linked.insert("/disk/shots*/../*".into());
            for glob in ["/link/*", "/home/../link/*"] {
                assert_eq!(merge.flaw(glob.as_ref()).is_some(), is_refused, "{glob}");
            }
            merge.seen.values_mut().for_each(|volume| volume.has_files = false);
            assert_eq!(merge.flaw("/link/*".as_ref()), None);
        }
    }

    #[test]
    fn a_glob_may_not_pass_over_an_export_that_it_could_reach_from_above() {
        let beside = |folder| flaw("/d/*/a", &[("/d", Some(&[("/d/one/a", 1)])), (folder, None)]);
        assert_eq!(beside("/elsewhere"), None);
        assert!(beside("/d/two").unwrap().contains("/d/two on host1"));
    }
}
