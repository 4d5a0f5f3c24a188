//! Which build of its programs this host has for a kernel, as far as can be told without running it.
//!
//! That gives all the job's chunks one digest, by which sites' outputs are compared. What each
//! kernel really uses is followed in [`reads`](super::reads).

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    io::Read,
    path::{Path, PathBuf},
    sync::Arc,
};

use gridspan_executor::sandbox::View;
use gridspan_model::{
    Digest,
    job::{Kernel, Program},
};
use gridspan_protocol::recovery::Installation;
use gridspan_storage::exports;
use lddtree::DependencyAnalyzer;

use super::pointers::{Pointers, is_executable, is_program};

/// Bounds the search for a kernel whose argument is a long script.
const MOST_WORDS: usize = 256;

/// Linux reads no more of a script's first line.
const SHEBANG_BYTES: u64 = 256;

/// Where a kernel looks for programs and libraries.
pub struct SearchPaths {
    pub programs: String,
    pub libraries: String,
}

/// Which files make up an [`Installation`], and their stamps at one moment.
#[derive(Clone, Default)]
pub struct Snapshot {
    /// The kernel's program, any that its arguments name, their interpreters and their libraries.
    build: BTreeSet<PathBuf>,
    /// Also of the places where such a file may yet turn up. `None` where there is nothing.
    stamps: BTreeMap<PathBuf, Option<u64>>,
    /// Files are read through it, since the kernel may have put a link in the place of one.
    view: Option<Arc<View>>,
}

impl Snapshot {
    /// Passes over what the kernel cannot see. It blocks.
    pub fn take(kernel: &Kernel, paths: &SearchPaths, view: &View) -> Self {
        let mut snapshot = Self { view: Some(Arc::new(view.clone())), ..Self::default() };
        // Software that the job brings may have any program.
        if kernel.software.is_some() {
            return snapshot;
        }
        let is_in_name = |it: char| it.is_alphanumeric() || "/._+-@~".contains(it);
        let words_of = |text| str::split(text, |it| !is_in_name(it)).filter(|it| !it.is_empty());
        let texts = kernel.arguments.iter().chain(kernel.environment.iter().map(|it| &it.1));
        let mut names = BTreeSet::from_iter(texts.flat_map(|text| words_of(text.as_str())));
        names.retain(|word| word.len() < libc::PATH_MAX as usize && !word.starts_with('/'));
        let is_shown = |path: &Path| {
            let is_live = ["/dev", "/sys"].iter().any(|it| path.starts_with(it));
            !is_live && view.resolve(path).is_ok_and(|found| !found.starts_with(view.temporary()))
        };
        let mut programs = Vec::from_iter(Pointers::named_by(kernel));
        programs.retain(|path| is_shown(path) && is_executable(path) && is_program(path, view));
        let folders = Vec::from_iter(env::split_paths(&paths.programs).filter(|it| is_shown(it)));
        folders.iter().for_each(|folder| snapshot.note(folder));
        let locate = |name: &str| {
            let mut places = folders.iter().map(|it| it.join(name)).chain([name.into()]);
            places.find(|it: &PathBuf| it.is_absolute() && is_executable(it) && is_shown(it))
        };
        programs.extend(names.into_iter().take(MOST_WORDS).filter_map(locate));
        if let Program::Installed(name) = &kernel.program {
            programs.extend(locate(name));
        }
        while let Some(program) = programs.pop() {
            if snapshot.build.insert(program.clone()) {
                snapshot.note(&program);
                programs.extend(shebang(&program, view).split_whitespace().filter_map(locate));
                for library in libraries(&program, &paths.libraries) {
                    if is_shown(&library) {
                        snapshot.note(&library);
                        snapshot.build.insert(library);
                    }
                }
            }
        }
        snapshot
    }

    fn note(&mut self, path: &Path) {
        self.stamps.entry(path.to_owned()).or_insert_with(|| stamp_of(path));
    }

    /// The paths whose stamps have moved since.
    pub fn moved(&self) -> impl Iterator<Item = &PathBuf> {
        self.stamps.iter().filter(|(path, stamp)| stamp_of(path) != **stamp).map(|(path, _)| path)
    }

    /// `None` if a file has moved on since the snapshot. The build's digest does not depend on where
    /// its files lie. It blocks.
    pub fn hash(&self) -> Option<Installation> {
        let hash = |path: &Path| hash(path, self.view.as_ref()?);
        let mut hasher = blake3::Hasher::new();
        for digest in BTreeSet::from_iter(self.build.iter().filter_map(|file| hash(file))) {
            hasher.update(&digest);
        }
        let build = (!self.build.is_empty()).then(|| Digest(hasher.finalize().into()));
        let found = Installation { build, ..Installation::default() };
        (!self.moved().any(|path| self.build.contains(path))).then_some(found)
    }
}

fn stamp_of(path: &Path) -> Option<u64> {
    path.metadata().ok().map(|about| exports::stamp(&about))
}

/// What follows a script's `#!`.
fn shebang(program: &Path, view: &View) -> String {
    let mut start = Vec::new();
    let _ = view.open(program).and_then(|it| it.take(SHEBANG_BYTES).read_to_end(&mut start));
    let line = start.strip_prefix(b"#!").and_then(|it| it.split(|&byte| byte == b'\n').next());
    String::from_utf8_lossy(line.unwrap_or_default()).into()
}

fn libraries(program: &Path, search_path: &str) -> Vec<PathBuf> {
    let folders = env::split_paths(search_path).filter(|it| it.is_absolute()).collect();
    let tree = DependencyAnalyzer::new("/".into()).library_paths(folders).analyze(program);
    let found = tree.into_iter().flat_map(|tree| tree.libraries.into_values());
    found.filter(|library| library.found()).map(|library| library.path).collect()
}

fn hash(path: &Path, view: &View) -> Option<[u8; 32]> {
    Some(blake3::Hasher::new().update_reader(view.open(path).ok()?).ok()?.finalize().into())
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_library_an_interpreter_and_a_program_in_a_pipeline_are_all_part_of_the_kernel() {
        let folder = tempfile::tempdir().unwrap();
        let run = |script: &str| {
            let mut shell = Command::new("sh");
            assert!(shell.args(["-ec", script]).current_dir(&folder).status().unwrap().success());
        };
        let library = |value: u8| {
            run(&format!("echo 'int f(void) {{ return {value}; }}' | cc -shared -o libf.so -xc -"));
        };
        library(1);
        run("echo 'int f(void); int main(void) { return f(); }' | cc -o solve -xc - -L. -lf
             echo '#!/usr/bin/env solve' >script; chmod +x script");
        let own = folder.path().display().to_string();
        let paths = SearchPaths { programs: format!("{own}:/usr/bin:/bin"), libraries: own };
        let kernels = [("solve", ""), ("script", ""), ("sh", "cat|solve"), ("sh", "cat")];
        let view = gridspan_executor::sandbox::Policy::default().view();
        let digest = |(program, word): (&str, &str)| {
            let kernel = Kernel { arguments: vec![word.into()], ..Kernel::installed(program) };
            Snapshot::take(&kernel, &paths, &view).hash().unwrap().build.unwrap()
        };
        let digests = || kernels.map(digest);
        let before = digests();
        library(2);
        let changed = Vec::from_iter(before.iter().zip(digests()).map(|(old, new)| *old != new));
        assert_eq!(changed, [true, true, true, false]);
    }
}
