//! Which programs the user's shell would run for a command, and which of those are the user's own.
//!
//! An **installed** program is part of the system, or somebody else has put it there, and each site
//! may have its own build of it. Any other must reach the nodes, or the job must be refused: a node
//! would otherwise run its own program of the same name without a word.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    fs::{self, File},
    io::Read,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
};

use gridspan_executor::sandbox::TEMPORARY_FOLDERS;

/// As `--software`, this leaves every program to what each site has installed.
pub const NO_SOFTWARE: &str = "none";

const SYSTEM_FOLDERS: [&str; 11] =
    ["/usr", "/bin", "/sbin", "/lib", "/lib64", "/etc", "/opt", "/snap", "/nix", "/proc", "/sys"];

/// The scripts of these name the programs that they start in plain words.
const SHELLS: [&str; 7] = ["sh", "bash", "dash", "zsh", "ksh", "csh", "tcsh"];

/// What ends a path in `key=path`, in a list or in a line of shell.
pub const SEPARATORS: &str = " \t\n=,:;|&<>()'\"`@";

/// Only so much of a script is read.
const SCRIPT_BYTES: u64 = 256 << 10;

/// The folders in which the user's shell looks for programs.
pub struct SearchPath(Vec<PathBuf>);

/// What a command line says, and what the scripts say that it starts.
#[derive(Default)]
pub struct Mentions {
    /// The program, and the interpreters in the first lines of scripts. These certainly run.
    pub certain: BTreeSet<PathBuf>,
    /// Those, and every other word. Any may be the name of a program.
    pub words: BTreeSet<PathBuf>,
    /// The file that the shell would run, for each word that has one.
    pub programs: BTreeMap<PathBuf, PathBuf>,
}

impl SearchPath {
    /// The user's `PATH`, unless the job's `-x` gives another. That one describes the nodes.
    pub fn of_job(exported: &[(String, String)]) -> Self {
        let own = env::var("PATH").unwrap_or_default();
        let is_replaced = exported.iter().any(|(name, value)| name == "PATH" && *value != own);
        Self(
            env::split_paths(&own).filter(|_| !is_replaced).flat_map(std::path::absolute).collect(),
        )
    }

    /// The file that the shell would run for this word.
    pub fn find(&self, word: &Path) -> Option<PathBuf> {
        match word.as_os_str().as_encoded_bytes().contains(&b'/') {
            true => std::path::absolute(word).ok().filter(|path| is_program(path)),
            false => self.0.iter().map(|folder| folder.join(word)).find(|path| is_program(path)),
        }
    }

    /// Whether an installed program has this name, so that a node would run that one instead.
    pub fn has_installed(&self, name: &Path) -> bool {
        self.0.iter().any(|folder| is_program(&folder.join(name)) && !is_own(folder))
    }

    /// The user's own folders that have a program of the same name as an installed one.
    pub fn overriding(&self) -> impl Iterator<Item = &PathBuf> {
        self.0.iter().filter(|folder| is_own(folder)).filter(|folder| {
            let mut entries = fs::read_dir(folder).into_iter().flatten().flatten();
            entries.any(|entry| self.has_installed(entry.file_name().as_ref()))
        })
    }

    pub fn mentions<'a>(
        &self,
        program: &Path,
        arguments: impl Iterator<Item = &'a str>,
    ) -> Mentions {
        let mut found = Mentions { certain: [program.into()].into(), ..Mentions::default() };
        let mut pending = Vec::from_iter(arguments.flat_map(parts).map(PathBuf::from));
        pending.push(program.into());
        while let Some(word) = pending.pop() {
            if word.as_os_str().is_empty() || !found.words.insert(word.clone()) {
                continue;
            }
            found.programs.extend(self.find(&word).map(|file| (word.clone(), file)));
            // A shell is often given its script as an argument.
            let file = found.programs.get(&word).unwrap_or(&word);
            let Some(script) = read_script(file) else { continue };
            let interpreter = interpreter_of(&script);
            if interpreter.is_none_or(|name| SHELLS.iter().any(|shell| name.ends_with(shell))) {
                let code = script.lines().filter(|line| !line.trim_start().starts_with('#'));
                pending.extend(code.flat_map(parts).map(PathBuf::from));
            }
            if found.certain.contains(&word) {
                found.certain.extend(interpreter.map(PathBuf::from));
            }
            pending.extend(interpreter.map(PathBuf::from));
        }
        found
    }
}

/// All that may be a path in a word. A whole value may have any characters, and follow its option.
pub fn parts(word: &str) -> impl Iterator<Item = &Path> {
    let value = word.split_once('=').map(|(_, value)| value);
    let joined = word.get(2..).filter(|rest| word.starts_with('-') && rest.starts_with('/'));
    let whole = [Some(word), value, joined].into_iter().flatten();
    word.split(|letter| SEPARATORS.contains(letter)).chain(whole).map(Path::new)
}

/// The virtual or Conda environment whose `bin` this is. Conda's base is an installation: it holds
/// every other environment, and all the packages that were ever fetched.
pub fn environment_of(bin: &Path) -> Option<&Path> {
    let prefix = bin.parent().filter(|_| bin.ends_with("bin"))?;
    let has = |name| prefix.join(name).exists();
    (has("pyvenv.cfg") || has("conda-meta") && !has("condabin")).then_some(prefix)
}

/// Whether the programs or libraries in this folder are the user's own, and not installed.
pub fn is_own(folder: &Path) -> bool {
    let Ok(real) = folder.canonicalize() else { return false };
    if environment_of(folder).is_some() {
        return true;
    }
    // SAFETY: it touches no memory.
    let user = unsafe { libc::geteuid() };
    let is_gridspans = env::current_exe().is_ok_and(|own| own.parent() == Some(&real));
    real.metadata().is_ok_and(|found| found.is_dir() && found.uid() == user)
        && !is_gridspans
        && !is_system(&real)
}

pub fn is_system(real: &Path) -> bool {
    SYSTEM_FOLDERS.iter().any(|system| real.starts_with(system))
}

/// Whether a folder holds too much else to be given to a job unasked, as the user's home does.
pub fn is_too_wide(folder: &Path) -> bool {
    let wide = env::home_dir().into_iter().chain(TEMPORARY_FOLDERS.map(PathBuf::from));
    let real = folder.canonicalize().unwrap_or_default();
    wide.flat_map(fs::canonicalize).any(|path| path.starts_with(&real))
}

/// Where `pip install --user` has put packages, if it has and Python looks there.
pub fn user_packages() -> Option<(PathBuf, Vec<PathBuf>)> {
    let usual = || Some(env::home_dir()?.join(".local"));
    let base = env::var_os("PYTHONUSERBASE").map(PathBuf::from).or_else(usual)?;
    let versions = fs::read_dir(base.join("lib")).ok()?.flatten();
    let folders = versions.map(|version| version.path().join("site-packages"));
    let folders = Vec::from_iter(folders.filter(|folder| folder.is_dir()));
    (!folders.is_empty() && env::var_os("PYTHONNOUSERSITE").is_none()).then_some((base, folders))
}

fn is_program(path: &Path) -> bool {
    path.metadata().is_ok_and(|file| file.is_file() && file.permissions().mode() & 0o111 != 0)
}

/// `None` for anything but a script of the user's own.
fn read_script(path: &Path) -> Option<String> {
    let real = path.canonicalize().ok().filter(|real| real.is_file())?;
    let mut file = File::open(&real).ok().filter(|_| !is_system(&real))?;
    let mut bytes = vec![0; 2];
    file.read_exact(&mut bytes).ok()?;
    (bytes == b"#!" || path.extension().is_some_and(|end| end == "sh")).then_some(())?;
    file.take(SCRIPT_BYTES).read_to_end(&mut bytes).ok()?;
    Some(String::from_utf8_lossy(&bytes).into_owned())
}

fn interpreter_of(script: &str) -> Option<&Path> {
    let mut words = script.lines().next()?.strip_prefix("#!")?.split_whitespace();
    let is_name =
        |word: &&str| !word.ends_with("/env") && !word.starts_with('-') && !word.contains('=');
    words.find(is_name).map(Path::new)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_with_a_space_is_found_after_a_key_or_an_option() {
        for word in ["vfile=/North Sea/vp", "-v/North Sea/vp"] {
            assert!(parts(word).any(|path| path == "/North Sea/vp"), "{word}");
        }
    }
}
