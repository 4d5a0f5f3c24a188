//! Tells Python's search for modules from a program's own use of a folder's names.
//!
//! Python lists each folder on its path once, and the other names there mean nothing to the kernel.
//! Any further listing is the program's own, and so is one of a folder from which it takes no module.

use std::{
    collections::{HashMap, HashSet},
    fs,
    path::{Path, PathBuf},
    time::SystemTime,
};

use rustix::process::Pid;

/// Python asks whether the place is an archive, whether it is a folder, and when it was written.
const LOOKS_BEFORE_SEARCH: usize = 3;

/// Threads that have ended are not noticed. To forget one only makes its listing count as data.
const MOST_THREADS: usize = 4096;

/// Bounds the owner's memory. The listings of further folders count as data.
const MOST_FOLDERS: usize = 10_000;

/// What a sandbox's threads have done last, and where they have found modules.
#[derive(Default)]
pub(super) struct Imports {
    threads: HashMap<Pid, Thread>,
    /// The folders in or below which a module has been looked at, as they were spelt.
    sources: HashSet<PathBuf>,
    /// How each folder that was listed in the manner of a search was spelt, by its name in the notes.
    spellings: HashMap<PathBuf, PathBuf>,
}

#[derive(Default)]
struct Thread {
    /// The path of its latest calls, and how many in a row have only looked at it.
    path: PathBuf,
    looks: usize,
    /// When each folder had last been written, as it searched that.
    searched: HashMap<PathBuf, Option<SystemTime>>,
}

impl Imports {
    pub(super) fn note_look(&mut self, thread: Pid, path: &Path) {
        if self.threads.len() >= MOST_THREADS {
            self.threads.clear();
        }
        let thread = self.threads.entry(thread).or_default();
        if thread.path != path {
            (thread.path, thread.looks) = (path.into(), 0);
        }
        thread.looks += 1;
        if is_module(path) && !is_installed(path) && self.sources.len() < MOST_FOLDERS {
            self.sources.extend(path.ancestors().skip(1).map(PathBuf::from));
        }
    }

    /// For a thread that opens this folder: whether that may be Python's search.
    pub(super) fn is_search(&mut self, id: Pid, spelt: &Path, named: &Path) -> bool {
        let process = PathBuf::from(format!("/proc/{}", id.as_raw_nonzero()));
        if is_installed(spelt) {
            return is_python(&process) && holds_modules(named);
        }
        // A program's `.` has been joined to the working folder, and so is spelt otherwise.
        let is_same = |other: &Path| other.as_os_str() == spelt.as_os_str();
        let Some(thread) = self.threads.get_mut(&id).filter(|thread| is_same(&thread.path)) else {
            return false;
        };
        let looks = std::mem::take(&mut thread.looks);
        let is_first = !thread.searched.contains_key(spelt);
        if looks < if is_first { LOOKS_BEFORE_SEARCH } else { 1 }
            || !is_python(&process)
            || self.spellings.len() >= MOST_FOLDERS
        {
            return false;
        }
        // Under `-c` or `-m` it searches its working folder, whatever that holds.
        let is_working = process.join("cwd").read_link().is_ok_and(|working| is_same(&working));
        if !(is_working && is_python_without_script(&process)) {
            self.spellings.insert(named.into(), spelt.into());
        }
        // It lists the folder again only once that has been written.
        let written = named.metadata().and_then(|about| about.modified()).ok();
        thread.searched.insert(spelt.into(), written) != Some(written)
    }

    /// Whether no module has come of what seemed a search, so that the folder's names count as data.
    pub(super) fn was_fruitless(&self, named: &Path) -> bool {
        self.spellings.get(named).is_some_and(|spelt| !self.sources.contains(spelt))
    }
}

fn is_module(path: &Path) -> bool {
    path.extension().is_some_and(|end| end == "py" || end == "so")
}

/// Python lists an installation's folders many times, for its packages' versions and plug-ins.
fn is_installed(path: &Path) -> bool {
    path.ancestors().any(|folder| {
        let name = folder.file_name().unwrap_or_default().as_encoded_bytes();
        matches!(name, b"site-packages" | b"dist-packages")
            || name.starts_with(b"python3.")
                && folder.parent().is_some_and(|up| up.ends_with("lib"))
    })
}

fn holds_modules(folder: &Path) -> bool {
    const MOST_ENTRIES: usize = 1000;
    let entries = folder.read_dir().into_iter().flatten().flatten().take(MOST_ENTRIES);
    entries
        .map(|entry| entry.path())
        .any(|path| is_module(&path) || path.join("__init__.py").exists())
}

fn is_python(process: &Path) -> bool {
    let program = process.join("exe").read_link().unwrap_or_default();
    program.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"python"))
}

fn is_python_without_script(process: &Path) -> bool {
    let line = fs::read(process.join("cmdline")).unwrap_or_default();
    is_python(process)
        && !names_script(line.split(|&byte| byte == 0).skip(1).filter(|it| !it.is_empty()))
}

/// Python's own options end at its script, or at `-c` or `-m`. What follows is the program's.
fn names_script<'a>(mut arguments: impl Iterator<Item = &'a [u8]>) -> bool {
    while let Some(word) = arguments.next() {
        let letters = match word {
            b"-" => return false,
            b"--" => return arguments.next().is_some_and(|it| it != b"-"),
            b"--check-hash-based-pycs" => b"X",
            [b'-', b'-', ..] => continue,
            [b'-', letters @ ..] => letters,
            _ => return true,
        };
        // These take a value, which is the rest of the word or else the next.
        match letters.iter().position(|it| b"cmWX".contains(it)).map(|at| &letters[at..]) {
            Some([b'c' | b'm', ..]) => return false,
            Some([_]) => _ = arguments.next(),
            _ => {}
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scripts_own_options_are_not_taken_for_pythons() {
        let has_script = |line: &str| names_script(line.split_whitespace().map(str::as_bytes));
        for line in
            ["k.py --sum", "k.py -c conf", "-u k.py -", "-Xpycache_prefix=/m k.py", "-- k.py"]
        {
            assert!(has_script(line), "{line}");
        }
        for line in ["", "-", "-u", "-BSc pass", "-mk x.py", "-W ignore -m k", "-X utf8 - k.py"] {
            assert!(!has_script(line), "{line}");
        }
    }
}
