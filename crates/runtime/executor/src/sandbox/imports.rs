//! Tells Python's search for modules from a program's own use of a folder's names.
//!
//! Under `-c` or `-m`, Python looks for modules in its working folder first, and lists that to do so.
//! If the folder holds data, its other names mean nothing to the kernel.

use std::{
    collections::HashMap,
    fs,
    path::{Path, PathBuf},
    time::SystemTime,
};

use rustix::process::Pid;

/// Python asks whether the place is an archive, whether it is a folder, and when it was written.
const LOOKS_BEFORE_SEARCH: usize = 3;

/// Threads that have ended are not noticed. To forget one only makes its listing count as data.
const MOST_THREADS: usize = 4096;

/// What each of a sandbox's threads has done last.
#[derive(Default)]
pub(super) struct Imports(HashMap<Pid, Thread>);

#[derive(Default)]
struct Thread {
    /// The path of its latest calls, and how many in a row have only looked at it.
    path: PathBuf,
    looks: usize,
    /// When its working folder had last been written, as it searched that.
    searched: Option<SystemTime>,
}

impl Imports {
    pub(super) fn note_look(&mut self, thread: Pid, path: &Path) {
        if self.0.len() >= MOST_THREADS {
            self.0.clear();
        }
        let thread = self.0.entry(thread).or_default();
        if thread.path != path {
            (thread.path, thread.looks) = (path.into(), 0);
        }
        thread.looks += 1;
    }

    /// For a thread that opens this folder: whether that is Python's search.
    pub(super) fn is_search(&mut self, id: Pid, folder: &Path) -> bool {
        // A program's `.` has been joined to the working folder, and so is spelt otherwise.
        let is_same = |other: &Path| other.as_os_str() == folder.as_os_str();
        let Some(thread) = self.0.get_mut(&id).filter(|it| is_same(&it.path)) else { return false };
        let looks = std::mem::take(&mut thread.looks);
        let process = PathBuf::from(format!("/proc/{}", id.as_raw_nonzero()));
        let working = process.join("cwd");
        if looks < thread.searched.map_or(LOOKS_BEFORE_SEARCH, |_| 1)
            || !working.read_link().is_ok_and(|it| is_same(&it))
            || !is_python_without_script(&process)
        {
            return false;
        }
        // It lists the folder again only once that has been written.
        let written = working.metadata().and_then(|it| it.modified()).ok();
        std::mem::replace(&mut thread.searched, written) != written
    }
}

/// Whether Python is listing a folder from which it may import. It lists all those on its path.
pub(super) fn is_among_modules(thread: Pid, folder: &Path) -> bool {
    const MOST_ENTRIES: usize = 1000;
    let is_module = |path: PathBuf| {
        path.extension().is_some_and(|end| end == "py" || end == "so")
            || path.join("__init__.py").exists()
    };
    let entries = || folder.read_dir().into_iter().flatten().flatten().take(MOST_ENTRIES);
    is_python(format!("/proc/{}", thread.as_raw_nonzero()).as_ref())
        && entries().map(|entry| entry.path()).any(is_module)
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
