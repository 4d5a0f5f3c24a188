//! The files on this host that a kernel uses from outside its job, as far as can be told without
//! running it.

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
    /// The other files that its arguments and its variables name.
    named: BTreeSet<PathBuf>,
    /// Also of the places where such a file may yet turn up. `None` where there is nothing.
    stamps: BTreeMap<PathBuf, Option<u64>>,
    /// Those of the places that kernels may write to.
    writable: BTreeSet<PathBuf>,
    /// Files are read through it, since the kernel may have put a link in the place of one.
    view: Option<Arc<View>>,
}

impl Snapshot {
    /// Passes over what the kernel cannot see. It blocks.
    pub fn take(kernel: &Kernel, paths: &SearchPaths, view: &View) -> Self {
        let mut snapshot = Self { view: Some(Arc::new(view.clone())), ..Self::default() };
        let is_in_name = |it: char| it.is_alphanumeric() || "/._+-@~".contains(it);
        let words_of = |text| str::split(text, |it| !is_in_name(it)).filter(|it| !it.is_empty());
        // A whole value may be a path with any characters in it.
        let whole = |text| str::splitn(text, 2, '=').chain([text]);
        let texts = kernel.arguments.iter().chain(kernel.environment.iter().map(|it| &it.1));
        let words = texts.flat_map(|text| words_of(text.as_str()).chain(whole(text.as_str())));
        let (paths_named, names): (BTreeSet<_>, BTreeSet<_>) = words
            .filter(|word| word.len() < libc::PATH_MAX as usize)
            .partition(|it| it.starts_with('/'));
        let is_shown = |path: &Path| {
            let is_live = ["/dev", "/sys"].iter().any(|it| path.starts_with(it));
            !is_live && view.resolve(path).is_ok_and(|found| !found.starts_with(view.temporary()))
        };
        let mut programs = Vec::new();
        for path in
            paths_named.into_iter().map(Path::new).filter(|it| is_shown(it)).take(MOST_WORDS)
        {
            if is_program(path, view) && kernel.software.is_none() {
                programs.push(path.to_owned());
            } else if !path.is_dir() {
                snapshot.note(path);
                snapshot.named.extend(path.is_file().then(|| path.to_owned()));
                let is_writable = view.resolve(path).is_ok_and(|found| view.may_write(&found));
                snapshot.writable.extend(is_writable.then(|| path.to_owned()));
            }
        }
        // Software that the job brings may have any program.
        if kernel.software.is_some() {
            return snapshot;
        }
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

    /// Those of the named paths that kernels may write to.
    pub fn writable(&self) -> &BTreeSet<PathBuf> {
        &self.writable
    }

    /// The same without these named paths.
    pub fn without(mut self, paths: &BTreeSet<PathBuf>) -> Self {
        self.named.retain(|path| !paths.contains(path));
        self.writable.retain(|path| !paths.contains(path));
        self.stamps.retain(|path, _| !paths.contains(path));
        self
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
        let files = self.named.iter().filter_map(|it| Some((it.clone(), Digest(hash(it)?))));
        let found = Installation { build, files: files.collect() };
        let is_hashed = |path: &PathBuf| self.build.contains(path) || self.named.contains(path);
        (!self.moved().any(is_hashed)).then_some(found)
    }
}

fn stamp_of(path: &Path) -> Option<u64> {
    path.metadata().ok().map(|about| exports::stamp(&about))
}

fn is_executable(path: &Path) -> bool {
    path.is_file() && rustix::fs::access(path, rustix::fs::Access::EXEC_OK).is_ok()
}

/// Data is often marked as executable too.
fn is_program(path: &Path, view: &View) -> bool {
    let mut start = [0; 4];
    is_executable(path)
        && view.open(path).and_then(|mut it| it.read_exact(&mut start)).is_ok()
        && (start == *b"\x7fELF" || start.starts_with(b"#!"))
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
