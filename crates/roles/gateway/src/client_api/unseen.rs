//! Whether a pattern could match files that nobody who answered can see.
//!
//! It goes by folders and not by the files once seen in them: files may have been put on a host
//! just before it died, or while only its node was down.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use gridspan_model::{Site, volume::MARKER};
use gridspan_protocol::exports::{Exports, HostFolder};
use gridspan_storage::input;

/// Enough to show whether it is one host or a rack.
const HOSTS_NAMED: usize = 8;

/// `found` is one of the pattern's matches so far, and `linked` has what it becomes behind the
/// links on its way. `seen` is what those who answered export.
pub fn places<'a>(
    pattern: &Path,
    found: Option<&Path>,
    linked: &BTreeSet<PathBuf>,
    registered: &'a Exports,
    seen: &Exports,
) -> Vec<&'a HostFolder> {
    let volumes: BTreeMap<_, _> = seen.values().map(|it| (it.identity, it)).collect();
    let is_exported = |path: &Path| seen.keys().any(|place| path.starts_with(&place.folder));
    // By way of a link from outside the exports, it could lead into any of them.
    let is_oblique = found.is_some_and(|path| !is_exported(path));
    let is_reached = |place: &HostFolder| {
        let leads_into = |pattern: &Path| {
            input::may_lead_into(pattern, &place.folder) && !is_covered(place, pattern, registered)
        };
        leads_into(pattern) || linked.iter().any(|behind| leads_into(behind))
    };
    let unseen = registered.iter().filter(|(place, volume)| {
        let has_answered = seen.get(place).is_some_and(|now| now.has_kept(**volume));
        let is_shared =
            volumes.get(&volume.identity).is_some_and(|now| !now.has_lost_files(**volume));
        !has_answered && !is_shared && (is_oblique || is_reached(place))
    });
    unseen.map(|(place, _)| place).collect()
}

/// Whether all that the pattern can match in the folder lies in another that is mounted inside it.
fn is_covered(place: &HostFolder, pattern: &Path, registered: &Exports) -> bool {
    let deeper = pattern.ancestors().take_while(|above| *above != place.folder);
    let deeper = deeper.filter(|above| above.starts_with(&place.folder));
    let mut deeper = deeper.map(|above| HostFolder { folder: above.into(), ..place.clone() });
    !input::climbs(pattern) && deeper.any(|inner| registered.contains_key(&inner))
}

/// Whether the folder is still there, and has none of the files that it had.
pub fn is_emptied(place: &HostFolder, registered: &Exports, seen: &Exports) -> bool {
    let known = registered[place];
    let same_disk = seen.values().find(|now| now.identity == known.identity);
    let now = seen.get(place).filter(|now| now.has_disk_of(known)).or(same_disk);
    now.is_some_and(|now| now.has_lost_files(known))
}

/// The refusal, with the ways out.
pub fn explain(
    site: Site,
    pattern: &Path,
    unseen: &[&HostFolder],
    registered: &Exports,
    seen: &Exports,
) -> Option<String> {
    let place @ HostFolder { host, folder, .. } = unseen.first()?;
    if is_emptied(place, registered, seen) {
        return Some(format!(
            "{site}:{}: {folder} on {host} has held files and is now empty, so part of the input \
             may be lost. If it was emptied on purpose, run `echo '#' >>{folder}/{MARKER}` on that host",
            pattern.display(),
            folder = folder.display(),
        ));
    }
    let others: BTreeSet<_> = unseen.iter().map(|it| &*it.host).filter(|it| it != host).collect();
    let names = others.iter().take(HOSTS_NAMED).copied().collect::<Vec<_>>().join(", ");
    let others = match others.len() {
        0 => String::new(),
        count => format!(" (nor do {count} more, such as {names})"),
    };
    Some(format!(
        "{site}:{}: input may lie in {} on {host}, a host that does not say which inputs it has \
         there, being down or without that disk{others}. Wait for it, name the files one by one, or give the full path of a folder that the hosts \
         share. If it is gone for good, an operator at {site} can run `gridspan forget {host}`",
        pattern.display(),
        folder.display(),
    ))
}

#[cfg(test)]
mod tests {
    use gridspan_model::{
        Digest,
        volume::{MountState, Volume},
    };

    use super::*;

    fn host(name: &str, folders: &[(&str, u8)]) -> Exports {
        let export = |&(folder, volume): &(&str, u8)| {
            let place =
                HostFolder { host: name.into(), address: name.into(), folder: folder.into() };
            (
                place,
                Volume {
                    identity: Digest([volume; 32]),
                    mount_state: MountState::Mounted,
                    has_files: true,
                    stamp: 0,
                    mount_depth: 0,
                },
            )
        };
        folders.iter().map(export).collect()
    }

    #[test]
    fn a_dead_host_matters_only_to_patterns_that_can_reach_storage_of_its_own() {
        let up = host("up", &[("/nfs", 1), ("/nfs/tmp", 2), ("/disk", 3), ("/disk/nfs", 4)]);
        let mut all = host("down", &[("/nfs", 1), ("/nfs/tmp", 5), ("/disk", 6), ("/disk/nfs", 4)]);
        all.extend(up.clone());
        let unseen = |pattern: &str, found: Option<&str>| {
            let unseen =
                places(Path::new(pattern), found.map(Path::new), &BTreeSet::new(), &all, &up);
            unseen.iter().map(|place| place.folder.to_str().unwrap()).collect::<Vec<_>>().join(" ")
        };
        for harmless in
            ["/nfs/a*", "/nfs/*", "/nfs/in/*/a", "/disk/nfs/a*", "/etc/*", "/diskette/*"]
        {
            assert_eq!(unseen(harmless, None), "", "{harmless}");
        }
        assert_eq!(unseen("/disk/a*", Some("/disk/a1")), "/disk");
        assert_eq!(unseen("/disk/a", None), "/disk");
        assert_eq!(unseen("/nfs/t*/a", None), "/nfs/tmp");
        assert_eq!(unseen("/nfs/**/a", None), "/nfs/tmp");
        for anywhere in ["a*", "/disk/nfs/../a*"] {
            assert_eq!(unseen(anywhere, None), "/disk /nfs/tmp", "{anywhere}");
        }
        assert_eq!(unseen("/link/a*", Some("/link/a1")), "/disk /nfs/tmp");
    }

    #[test]
    fn behind_a_link_it_matters_only_if_the_rest_of_the_pattern_can_reach_its_disk() {
        let scratch = tempfile::tempdir().unwrap();
        let root = scratch.path().canonicalize().unwrap();
        let own = root.join("[2027]/own");
        std::fs::create_dir_all(&own).unwrap();
        std::os::unix::fs::symlink("[2027]", root.join("line1")).unwrap();
        std::os::unix::fs::symlink("own", root.join("[2027]/alias")).unwrap();
        let up = host("up", &[(root.to_str().unwrap(), 1)]);
        let mut all = host("down", &[(own.to_str().unwrap(), 2)]);
        all.extend(up.clone());
        let matters = |rest: &str| {
            let pattern = root.join("line*").join(rest);
            let source = input::FileSource::unrestricted("north".parse().unwrap());
            let linked = BTreeSet::from_iter(source.list(Path::new("/"), &pattern).unwrap().linked);
            !places(&pattern, None, &linked, &all, &up).is_empty()
        };
        for rest in ["shots/shot*", "shot*", "s*/**/*"] {
            assert!(!matters(rest), "{rest}");
        }
        for rest in ["own/shot*", "*/shot", "[^s]*/a/b", "**/shot*", "alias/*"] {
            assert!(matters(rest), "{rest}");
        }
    }
}
