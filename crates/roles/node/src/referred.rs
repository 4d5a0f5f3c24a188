//! Names a program by the script or setting that says where it lies.
//!
//! Such a text is compared without its paths' prefixes, which may differ between sites. But they also
//! say which release of a solver is run. So that solver is compared too, under the text's name, a
//! mark with the path's number within the text, and its own place, as in `prefix/etc/tool/+=0/bin/solver`.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Mutex,
};

use super::{
    relocated::{paths_in, text_at},
    scope::{Scope, may_hold_its_prefix},
};

const MARK: &str = "+=";
const OF_PROGRAMS: [&str; 2] = ["bin", "libexec"];

/// The files under installations' prefixes that a job's kernels have opened.
#[derive(Default)]
pub struct Referrers(Mutex<BTreeSet<PathBuf>>);

impl Referrers {
    pub fn note(&self, file: &Path) {
        self.0.lock().unwrap().insert(file.into());
    }

    /// For a program that has no other name. It blocks.
    pub fn names_of(&self, program: &Path, scope: &Scope) -> Vec<PathBuf> {
        let Some((prefix, place)) = split(program) else { return Vec::new() };
        let name_by = |file: &PathBuf| {
            let name = scope.name_under_prefix(file).filter(|name| may_hold_its_prefix(name))?;
            let text = text_at(file, &scope.view).ok()??;
            let number = paths_in(&text)
                .position(|path| split(path).is_some_and(|(named, _)| named == prefix))?;
            Some(name.join(format!("{MARK}{number}")).join(place))
        };
        let files = self.0.lock().unwrap().clone();
        files.iter().filter_map(name_by).collect()
    }
}

/// The parts of such a name: the text's name, the path's number, and the program's place.
pub fn parse(name: &Path) -> Option<(&Path, usize, &Path)> {
    name.ancestors().find_map(|marked| {
        let number = marked.file_name()?.to_str()?.strip_prefix(MARK)?.parse().ok()?;
        Some((marked.parent()?, number, name.strip_prefix(marked).ok()?))
    })
}

/// Where they lead at this site. It blocks.
pub fn locate((name, number, place): (&Path, usize, &Path), scope: &Scope) -> Option<PathBuf> {
    let text = text_at(&scope.locate(name)?, &scope.view).ok()??;
    let program = split(paths_in(&text).nth(number)?)?.0.join(place);
    scope.has(&program).then_some(program)
}

/// For a folder of programs, or a path within one: the prefix, and the rest.
fn split(path: &Path) -> Option<(&Path, &Path)> {
    let folder =
        path.ancestors().find(|part| OF_PROGRAMS.iter().any(|name| part.ends_with(name)))?;
    let prefix = folder.parent()?;
    Some((prefix, path.strip_prefix(prefix).ok()?))
}
