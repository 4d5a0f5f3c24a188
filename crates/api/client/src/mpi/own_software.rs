//! The user's own programs, libraries and environments that ranks may need. Ranks read those through
//! the shared folder, at the paths that they have here, and only as far as they use them.

use std::{
    collections::BTreeSet,
    env, fs,
    path::{Path, PathBuf},
};

use lddtree::DependencyAnalyzer;
use walkdir::WalkDir;

use crate::environment::{
    Mentions, SearchPath, environment_of, is_own, is_too_wide, user_packages,
};

/// A folder of programs with one of these names has what they need beside it.
const PROGRAM_FOLDERS: [&str; 3] = ["bin", "sbin", "shims"];

/// Only a user's shell and its helpers search these: for manuals, for completions, or for the hooks of
/// a version manager such as pyenv, whose programs are found through `PATH`.
const SHELLS_PATHS: [&str; 5] = ["MANPATH", "INFOPATH", "FPATH", "CDPATH", "ENV_HOOK_PATH"];

/// Whether the folders that a variable of this name lists are of no use to a rank.
pub fn is_for_the_shell(name: &str) -> bool {
    SHELLS_PATHS.iter().any(|it| name == *it || it.contains('_') && name.ends_with(it))
}

/// Of a larger environment, ranks read sooner what they use than all of it would arrive.
const MAX_SENT_BYTES: u64 = 1 << 30;

/// The folders to serve. One on the `PATH` is left out if the command does not mention its programs
/// and none has an installed program's name: a rank that wants one then fails to find it, and says so.
pub fn folders<'a>(
    search_path: &SearchPath,
    mentions: &[Mentions],
    variables: impl Iterator<Item = (&'a String, &'a String)>,
) -> BTreeSet<PathBuf> {
    let mut bins = BTreeSet::from_iter(search_path.overriding().cloned());
    let mut folders = BTreeSet::new();
    for word in mentions.iter().flat_map(|mentions| &mentions.words) {
        let Some(program) = search_path.find(word) else { continue };
        folders.extend(library_folders(&program));
        let Some(bin) = program.parent() else { continue };
        // A lone program that is named by its path is sent as a file.
        if word.components().count() == 1 || environment_of(bin).is_some() {
            bins.insert(without_dots(bin));
            bins.extend(program.canonicalize().ok().and_then(|real| Some(real.parent()?.into())));
        }
    }
    let interpreters = Vec::from_iter(bins.iter().flat_map(|bin| interpreters_folder(bin)));
    let bins = bins.into_iter().chain(interpreters).filter(|bin| is_own(bin));
    folders.extend(bins.map(with_its_prefix));
    for (name, value) in variables {
        if name.ends_with("PATH") && name != "PATH" || ["PERL5LIB", "PYTHONHOME"].contains(&&**name)
        {
            folders.extend(env::split_paths(value).filter(|folder| is_own(folder)));
        } else if name == "LD_PRELOAD" {
            let homes = value.split([':', ' ']).flat_map(|library| Path::new(library).parent());
            folders.extend(homes.filter(|folder| is_own(folder)).map(PathBuf::from));
        }
    }
    folders.extend(user_packages().into_iter().flat_map(|(_, folders)| folders));
    let absolute = folders.iter().flat_map(std::path::absolute);
    absolute.map(|folder| without_dots(&folder)).filter(|folder| !is_too_wide(folder)).collect()
}

/// The virtual environment that the program runs in, unless it is very large. Sent as one archive,
/// which sites keep, it spares a far site a round trip for each of thousands of small files.
pub fn environment_to_send(search_path: &SearchPath, program: &Path) -> Option<PathBuf> {
    let certain = search_path.mentions(program, std::iter::empty()).certain;
    let mut programs = certain.iter().filter_map(|word| search_path.find(word));
    let prefix =
        programs.find_map(|program| Some(environment_of(program.parent()?)?.to_owned()))?;
    let files = WalkDir::new(&prefix).into_iter().flatten().flat_map(|entry| entry.metadata());
    let is_small = || files.map(|file| file.len()).sum::<u64>() <= MAX_SENT_BYTES;
    (prefix.join("pyvenv.cfg").exists() && is_small()).then_some(prefix)
}

/// The user's own folders from which a program loads libraries, as by its rpath. Without them a node
/// would load the system's library of the same name. An MPI needs the rest of its installation too.
fn library_folders(program: &Path) -> Vec<PathBuf> {
    let Ok(tree) = DependencyAnalyzer::new("/".into()).analyze(program) else { return Vec::new() };
    let own_folder = |library: lddtree::Library| {
        let folder = without_dots(library.path.parent().filter(|folder| is_own(folder))?);
        let prefix =
            folder.parent().filter(|it| library.name.starts_with("libmpi") && is_narrow(it));
        Some(prefix.filter(|_| folder.ends_with("lib")).unwrap_or(&folder).to_owned())
    };
    tree.libraries.into_values().filter(|library| library.found()).filter_map(own_folder).collect()
}

/// Where the Python is that a virtual environment was made with.
fn interpreters_folder(bin: &Path) -> Option<PathBuf> {
    let config = fs::read_to_string(environment_of(bin)?.join("pyvenv.cfg")).ok()?;
    let mut settings = config.lines().filter_map(|line| line.split_once('='));
    Some(settings.find(|(name, _)| name.trim() == "home")?.1.trim().into())
}

fn with_its_prefix(bin: PathBuf) -> PathBuf {
    let has_prefix = PROGRAM_FOLDERS.iter().any(|name| bin.ends_with(name));
    bin.parent().filter(|prefix| has_prefix && is_narrow(prefix)).map_or(bin.clone(), PathBuf::from)
}

/// `~/.local` also holds the data of the user's desktop.
fn is_narrow(prefix: &Path) -> bool {
    !is_too_wide(prefix) && !prefix.ends_with(".local")
}

/// Links stay, since scripts and variables name the folder through them.
fn without_dots(folder: &Path) -> PathBuf {
    match folder.iter().any(|part| part == "..") {
        true => folder.canonicalize().unwrap_or_else(|_| folder.into()),
        false => folder.components().collect(),
    }
}
