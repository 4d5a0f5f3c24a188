//! The files as a sandbox's programs see them. The mounts are made from this, and an owner that
//! reads files for those programs asks it, so that the two cannot disagree.

use std::{
    collections::BTreeSet,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Component, Path, PathBuf},
    sync::OnceLock,
};

use gridspan_storage::real_paths::{real_path, without_links};
use rustix::fs::{Access as Right, FileType, Mode, OFlags, fstat, open};

use super::{Folder, Isolation, Policy, mounts::path_of};

/// A sandbox with namespaces has its own of each, and finds nothing that the host keeps there.
pub const TEMPORARY_FOLDERS: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];

/// The system's programs, libraries and settings, for which a root of the user's own stands in.
pub(super) const SYSTEM: [&str; 9] =
    ["/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/libx32", "/etc", "/nix/store"];

/// What programs need to learn about the hardware, and to look up hosts and users.
const HOST_FACTS: [&str; 6] = [
    "/sys",
    "/etc/hosts",
    "/etc/resolv.conf",
    "/run/nscd",
    "/var/lib/sss/mc",
    "/var/lib/sss/pipes/nss",
];

/// The devices that every program has.
const DEVICES: [&str; 6] =
    ["/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom", "/dev/tty"];

/// Parts of the lines in which programs say that they cannot get at something.
const COMPLAINTS: [&str; 9] = [
    "such file",
    "denied",
    "not found",
    "not open",
    "n't open",
    "not exist",
    "unreachable",
    "resol",
    "not start",
];

const OPEN_A_FOLDER: &str = "send it along (--broadcast, --software, or for mpirun --share), or \
    ask the site's operator to add its folder to `readable`";

/// As many as Linux follows in one path.
pub(super) const MAX_LINKS: usize = 40;

/// What programs find at a path and below it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Access {
    /// A symbolic link on the way to something that they may use.
    Link,
    Readable,
    Writable,
    /// The sandbox's own folder for temporary files, in place of the host's.
    Temporary,
    /// Memory that only the sandbox can see.
    SharedMemory,
    Hidden,
    /// What the owner serves, and the host does not have.
    Served,
}

/// Which of the host's files a sandbox's programs find at which paths. What no rule names is hidden.
#[derive(Clone)]
pub struct View {
    /// Shorter paths first, and of two that are the same, the one that decides last.
    pub(super) rules: Vec<(PathBuf, Access)>,
    pub(super) isolation: Isolation,
    /// Its served folders are a [`FolderServer`](super::FolderServer)'s, and so never change.
    pub(super) has_server: bool,
    temporary: PathBuf,
    /// The real paths of the policy's `common` folders.
    common: Vec<PathBuf>,
}

impl View {
    pub(super) fn new(policy: &Policy, folder: &Folder) -> Self {
        let mut view = Self {
            rules: Vec::new(),
            isolation: policy.isolation,
            has_server: policy.folder_server.is_some(),
            temporary: folder.temporary(),
            common: policy.common.iter().flat_map(real_path).collect(),
        };
        let is_as_listed = |(_, links): &(_, Vec<PathBuf>)| !view.has_common_link(links);
        let common = policy.common.iter().filter_map(|it| way_to(it)).filter(is_as_listed);
        view.common = common.map(|(found, _)| found).collect();
        let system = SYSTEM.iter().filter(|_| policy.root.is_none());
        view.add(system.chain(&HOST_FACTS), Access::Readable);
        view.add_listed(policy, &policy.readable, Access::Readable);
        // A root of the user's own does without what the site lists, but must not leave it writable.
        let listed = policy.anchored.iter().filter(|_| policy.root.is_some());
        for real in listed.flat_map(real_path) {
            if view.is_shown_anyway(policy, &real) {
                view.rules.push((real, Access::Readable));
            }
        }
        // The host's /tmp is never shown whole.
        view.rules.retain(|(path, _)| !TEMPORARY_FOLDERS.iter().any(|it| path == Path::new(it)));
        let [on_disk @ .., in_memory] = TEMPORARY_FOLDERS;
        match policy.isolation {
            Isolation::Namespaces => {
                view.add(on_disk, Access::Temporary);
                view.add([in_memory], Access::SharedMemory);
                // A program could serve itself a setuid file, and have an overlay copy it out.
                if policy.has_wrapper || !policy.writes_to_host() {
                    view.add(["/dev/fuse"], Access::Writable);
                }
            }
            // Semaphores and MPI cannot do without it.
            Isolation::Landlock => {
                view.add([in_memory.into(), folder.temporary()], Access::Writable)
            }
            Isolation::None => {
                view.add(["/"], Access::Readable);
                view.add(TEMPORARY_FOLDERS, Access::Writable);
            }
        }
        view.add(DEVICES, Access::Writable);
        view.add_listed(policy, &policy.writable, Access::Writable);
        view.rules.push((folder.home(), Access::Writable));
        let private = private_settings().iter().filter(|_| policy.root.is_none());
        view.rules.extend(private.map(|path| (path.clone(), Access::Hidden)));
        let hidden = policy.hidden.iter().flat_map(real_path);
        view.rules.extend(hidden.map(|path| (path, Access::Hidden)));
        // A link that a user puts in a key's place must not hide what it leads to from other jobs.
        let keys = policy.keys.iter().filter(|key| real_path(key).is_ok_and(|it| it == **key));
        view.rules.extend(keys.map(|key| (key.clone(), Access::Hidden)));
        view.rules.extend(policy.served.iter().map(|path| (path.clone(), Access::Served)));
        view.rules.iter_mut().for_each(|(path, _)| *path = path.components().collect());
        view.rules.sort_by_key(|(path, _)| path.components().count());
        view
    }

    /// What programs could rename or replace, to change what later sandboxes show or hide: all that
    /// lies in a common folder and on the way to a path that is hidden or anchored.
    pub(super) fn anchors(&self, policy: &Policy) -> BTreeSet<PathBuf> {
        let common = &self.common;
        if common.is_empty() || self.isolation == Isolation::None {
            return BTreeSet::new();
        }
        let mut ends = Vec::new();
        for path in policy.hidden.iter().chain(&policy.anchored).flat_map(std::path::absolute) {
            if let Some(Ok(plain)) = without_links(&path) {
                ends.push(plain);
                continue;
            }
            let (mut found, mut links) = (PathBuf::new(), Vec::new());
            let _ = follow(&path, &mut found, &mut links, &|it| it.read_link(), &|_| true);
            ends.extend(links.into_iter().chain([found]));
        }
        let hidden = Vec::from_iter(policy.hidden.iter().flat_map(real_path));
        let is_within_reach = |path: &&Path| {
            let mut above = path.ancestors().skip(1).map(Path::to_owned);
            let nearest = above.find(|it| common.contains(it) || hidden.contains(it));
            nearest.is_some_and(|it| !hidden.contains(&it)) && path.symlink_metadata().is_ok()
        };
        let ways = BTreeSet::from_iter(ends.iter().flat_map(|end| end.ancestors()));
        ways.into_iter().filter(is_within_reach).map(Into::into).collect()
    }

    /// Adds a rule for each path that exists, and for each link on the way to it.
    fn add(&mut self, paths: impl IntoIterator<Item: AsRef<Path>>, access: Access) {
        for (found, links) in paths.into_iter().filter_map(|it| way_to(it.as_ref())) {
            self.add_found(found, links, access);
        }
    }

    /// The same, but a link in a common folder gives no new right, since any user's program may have
    /// made it, on any node. An export is shown wherever it leads, as its files are served from there.
    fn add_listed(&mut self, policy: &Policy, paths: &[PathBuf], access: Access) {
        for path in paths {
            let Some((found, links)) = way_to(path) else { continue };
            if !self.has_common_link(&links)
                || policy.exports.contains(path)
                || access == Access::Readable && self.is_shown_anyway(policy, &found)
            {
                self.add_found(found, links, access);
            }
        }
    }

    fn add_found(&mut self, found: PathBuf, links: Vec<PathBuf>, access: Access) {
        self.rules.extend(links.into_iter().map(|link| (link, Access::Link)));
        self.rules.push((found, access));
    }

    fn is_shown_anyway(&self, policy: &Policy, real: &Path) -> bool {
        let mut hidden = policy.hidden.iter().flat_map(real_path);
        self.is_common(real) && !hidden.any(|it| real.starts_with(it))
    }

    fn is_common(&self, real: &Path) -> bool {
        self.common.iter().any(|folder| real.starts_with(folder))
    }

    fn has_common_link(&self, links: &[PathBuf]) -> bool {
        links.iter().any(|link| self.is_common(link))
    }

    /// Advice for the user of a program that has failed, if its arguments or its last messages name
    /// something that the sandbox keeps from it.
    pub fn explain(&self, arguments: &[String], messages: &str) -> Option<String> {
        let is_complaint = |line: &&str| COMPLAINTS.iter().any(|it| line.contains(it));
        let texts =
            arguments.iter().map(String::as_str).chain(messages.lines().filter(is_complaint));
        let words = Vec::from_iter(texts).join("\n");
        let is_in_path = |it: char| it.is_alphanumeric() || "/._+-~@".contains(it);
        let mut paths = words.split(|it| !is_in_path(it)).map(Path::new);
        // Whether the path itself exists is not for the user to learn.
        let is_withheld = |path: &&Path| {
            let top = PathBuf::from_iter(path.components().take(2));
            path.is_absolute()
                && top != **path
                && top.is_dir()
                && !["/proc", "/dev"].iter().any(|own| path.starts_with(own))
                && self.resolve(path).is_err_and(|it| it.kind() == io::ErrorKind::PermissionDenied)
        };
        let says = |signs: &[&str]| signs.iter().any(|sign| words.contains(sign));
        let (what, remedy) = match paths.rfind(is_withheld) {
            _ if self.isolation == Isolation::None => return None,
            _ if says(&["etwork is unreachable", "name resolution", "not resolve host"]) => {
                ("The network".into(), "the site's operator can add a server to `network`")
            }
            Some(path) => (format!("`{}`", path.display()), OPEN_A_FOLDER),
            None if says(&["cannot open shared object"]) => {
                ("A library outside the system's folders".into(), OPEN_A_FOLDER)
            }
            None => return None,
        };
        Some(format!(
            "{what} is not in the job's sandbox. If the job needs it, {remedy} under [node] in the \
             site's settings"
        ))
    }

    /// Whether the path lies in the sandbox's own `/dev/shm`, which has nothing of the host's.
    pub fn is_in_own_memory(&self, path: &Path) -> bool {
        self.rule(path).1 == Access::SharedMemory
    }

    /// Where the host has what programs find at an absolute path, with all links followed. It need
    /// not exist. Fails with `PermissionDenied` if it is hidden from them.
    pub fn resolve(&self, path: &Path) -> io::Result<PathBuf> {
        self.resolve_through(path, &mut Vec::new())
    }

    /// The same, and notes the `links` on the way.
    pub(super) fn resolve_through(
        &self,
        path: &Path,
        links: &mut Vec<PathBuf>,
    ) -> io::Result<PathBuf> {
        let mut found = PathBuf::new();
        // What is hidden may be a link, from which `..` leads elsewhere than its name suggests.
        let may_leave = |it: &Path| {
            self.rule(it).1 != Access::Hidden
                || self.rules.iter().any(|rule| rule.0.starts_with(it))
        };
        follow(path, &mut found, links, &|it| self.on_host(it)?.read_link(), &may_leave)?;
        self.on_host(&found)
    }

    /// Whether programs find the host's link at this path. The folder that it lies in may be hidden.
    pub fn shows_link(&self, path: &Path) -> bool {
        let mut links = Vec::new();
        let _ = self.resolve_through(path, &mut links);
        links.iter().any(|link| link == path) && !self.is_temporary(path)
    }

    /// Where the links that programs can see lead this path, even if that is hidden.
    pub(super) fn end_of(&self, path: &Path) -> Option<PathBuf> {
        let (mut found, read_link) =
            (PathBuf::new(), |part: &Path| self.on_host(part)?.read_link());
        follow(path, &mut found, &mut Vec::new(), &read_link, &|_| true).ok().map(|()| found)
    }

    /// Opens a regular file. It checks where a handle leads before it reads, since a program can
    /// change a link at any time, and a pipe or a device would hold the owner for ever.
    pub fn open(&self, path: &Path) -> io::Result<fs::File> {
        let handle = open(self.resolve(path)?, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let found = fs::read_link(path_of(&handle))?;
        if self.on_host(&found)? != found {
            return Err(hidden());
        }
        match FileType::from_raw_mode(fstat(&handle)?.st_mode) {
            FileType::RegularFile => fs::File::open(path_of(&handle)),
            _ => Err(io::Error::new(io::ErrorKind::InvalidInput, "it is not a regular file")),
        }
    }

    /// Whether programs may write at a path that [`Self::resolve`] has returned.
    pub fn may_write(&self, path: &Path) -> bool {
        self.rule(path).1 == Access::Writable
    }

    /// Whether what programs write at this real path is anybody's to read afterwards. `scratch` are
    /// the folders that go with the sandbox or its job.
    pub(super) fn outlasts_sandbox(&self, path: &Path, scratch: &[PathBuf]) -> bool {
        let is_device = ["/dev", "/sys"].iter().any(|folder| path.starts_with(folder));
        let (rest, access) = self.rule(path);
        match access {
            Access::Served => true,
            // As on a node, unless a longer rule has shown a folder there.
            _ if TEMPORARY_FOLDERS.iter().any(|folder| path.strip_prefix(folder) == Ok(rest)) => {
                false
            }
            Access::Readable | Access::Writable => {
                !is_device && !scratch.iter().any(|folder| path.starts_with(folder))
            }
            _ => false,
        }
    }

    /// Whether the path begins in a folder that stands in for one of the host's.
    pub(super) fn is_temporary(&self, path: &Path) -> bool {
        self.rule(path).1 == Access::Temporary
    }

    /// The path in a served folder that this one is, or to which the host's links lead it.
    pub(super) fn served_path(&self, path: &Path) -> Option<PathBuf> {
        if self.is_served(path) && path.iter().all(|part| part != "..") {
            return Some(path.into());
        }
        let (mut found, mut links) = (PathBuf::new(), Vec::new());
        follow(path, &mut found, &mut links, &|part| self.on_host(part)?.read_link(), &|_| true)
            .ok()?;
        // Only the server knows where `..` leads after one of its own links.
        self.is_served(&found).then(|| if links.is_empty() { path.into() } else { found })
    }

    /// For a path with no link on its way.
    pub(super) fn is_served(&self, path: &Path) -> bool {
        self.rule(path).1 == Access::Served
    }

    pub(super) fn is_above_served(&self, path: &Path) -> bool {
        self.rules.iter().any(|(root, access)| *access == Access::Served && root.starts_with(path))
    }

    pub(super) fn has_served_folders(&self) -> bool {
        self.rules.iter().any(|(_, access)| *access == Access::Served)
    }

    /// The host's folder that appears as `/tmp`, if the sandbox has its own.
    pub fn temporary(&self) -> &Path {
        &self.temporary
    }

    fn on_host(&self, path: &Path) -> io::Result<PathBuf> {
        match self.rule(path) {
            (_, Access::Link | Access::Readable | Access::Writable) => Ok(path.to_owned()),
            (rest, Access::Temporary) => Ok(self.temporary.join(rest)),
            (_, Access::SharedMemory) => Err(io::Error::other("it is in the programs' /dev/shm")),
            (_, Access::Served) => Err(io::Error::new(
                io::ErrorKind::CrossesDevices,
                "it is in the job's shared folder",
            )),
            (_, Access::Hidden) => Err(hidden()),
        }
    }

    /// The rule that decides, with what follows its path.
    fn rule<'a>(&self, path: &'a Path) -> (&'a Path, Access) {
        // The owner would find its own environment and memory in /proc.
        let own = [(Path::new("/proc"), Access::Hidden), (&self.temporary, Access::Writable)];
        // This runs for each part of each traced path, and comparing by components is slow. The rules'
        // paths are spelt plainly too, so their bytes rule out nearly all.
        let plain = PathBuf::from_iter(path.components());
        let bytes = plain.as_os_str().as_encoded_bytes();
        let rules = self.rules.iter().rev().map(|(folder, access)| (folder.as_path(), *access));
        let rules =
            rules.filter(|(folder, _)| bytes.starts_with(folder.as_os_str().as_encoded_bytes()));
        let applies = |(folder, access)| Some((path.strip_prefix(folder).ok()?, access));
        own.into_iter().chain(rules).find_map(applies).unwrap_or((path, Access::Hidden))
    }
}

/// The real path of what exists at `path` on the host, and the links on the way.
fn way_to(path: &Path) -> Option<(PathBuf, Vec<PathBuf>)> {
    let (mut found, mut links) = (PathBuf::new(), Vec::new());
    let path = std::path::absolute(path).ok()?;
    if let Some(plain) = without_links(&path) {
        return Some((plain.ok()?, links));
    }
    follow(&path, &mut found, &mut links, &|it| it.read_link(), &|_| true).ok()?;
    found.exists().then_some((found, links))
}

/// Walks `path` from `found`, as Linux would, and notes the `links` that it passes.
fn follow(
    path: &Path,
    found: &mut PathBuf,
    links: &mut Vec<PathBuf>,
    read_link: &dyn Fn(&Path) -> io::Result<PathBuf>,
    may_leave: &dyn Fn(&Path) -> bool,
) -> io::Result<()> {
    for part in path.components() {
        match part {
            Component::CurDir => continue,
            Component::ParentDir if !may_leave(found) => return Err(hidden()),
            Component::ParentDir => _ = found.pop(),
            part => found.push(part),
        }
        if let Ok(target) = read_link(found) {
            links.push(found.clone());
            if links.len() > MAX_LINKS {
                return Err(io::Error::from_raw_os_error(libc::ELOOP));
            }
            found.pop();
            follow(&target, found, links, read_link, may_leave)?;
        }
    }
    Ok(())
}

/// What the owner's account can read in `/etc` and other accounts cannot, such as a key.
fn private_settings() -> &'static [PathBuf] {
    static FOUND: OnceLock<Vec<PathBuf>> = OnceLock::new();
    FOUND.get_or_init(|| {
        let (mut private, mut folders) = (Vec::new(), vec![PathBuf::from("/etc")]);
        while let Some(folder) = folders.pop() {
            for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
                let Ok(about) = entry.metadata() else { continue };
                let needed = if about.is_dir() { libc::S_IXOTH } else { libc::S_IROTH };
                match about.mode() & needed {
                    0 => private.push(entry.path()),
                    _ => folders.extend(about.is_dir().then(|| entry.path())),
                }
            }
        }
        let can = |path: &Path, right| rustix::fs::access(path, right).is_ok();
        private.retain(|it| [Right::READ_OK, Right::EXEC_OK].iter().any(|&right| can(it, right)));
        private
    })
}

fn hidden() -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, "the node hides it from users' programs")
}
