//! Which of the paths that a kernel uses must be the same at every site: all, but for those that
//! rightly differ.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    ffi::{OsStr, OsString},
    fs,
    io::{self, Read},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::Mutex,
};

use gridspan_executor::sandbox::{Found, Reach, Sight, Sighted, View, is_software, is_systems};
use gridspan_executor::site_variables;
use gridspan_model::{
    User,
    job::{Kernel, Program},
};
use gridspan_protocol::reads::{Listing, Rule};
use gridspan_storage::real_paths::real_path;
use lddtree::DependencyAnalyzer;

use super::{
    Context,
    referred::{self, Referrers},
    site_files::is_mpi_or_driver,
};

pub const ELF: &[u8; 4] = b"\x7fELF";

/// What an installation keeps under its prefix.
pub const INSTALLED: [&str; 10] = [
    "bin",
    "include",
    "lib",
    "lib64",
    "libexec",
    "share",
    "etc",
    "conda-meta",
    "pyvenv.cfg",
    "targets",
];

/// The variables that name folders of modules, and what comes before a module's name in the register.
const MODULE_PATHS: [&str; 4] = ["PYTHONPATH", "PERL5LIB", "R_LIBS", "JULIA_LOAD_PATH"];
const MODULES: &str = "modules";
const INSTALLERS_RECORDS: [&str; 4] = [".dist-info", ".egg-info", ".egg-link", ".pth"];

/// What comes before the name of a file that a program finds under its own prefix, or misses there.
const PREFIX: &str = "prefix";

/// Follows that with the name of a program that kernels have run from the prefix, by which every site
/// finds its own. Without one, it follows once for each earlier prefix that has a file of the same name.
const NAMESAKE: &str = "+";

/// Bounds the search for an untraced kernel whose argument is a long script.
const MOST_WORDS: usize = 256;

/// The same for the scripts that it runs.
const MOST_SCRIPT_WORDS: usize = 4096;
const MOST_SCRIPT_BYTES: u64 = 64 << 10;

/// Linux reads no more of a script's first line.
const SHEBANG_BYTES: u64 = 256;

/// The host's files as one job's kernels find them.
pub struct Scope {
    pub view: View,
    /// The absolute paths in the kernel's arguments and variables.
    pub named: BTreeSet<PathBuf>,
    program_folders: Vec<PathBuf>,
    library_folders: Vec<PathBuf>,
    /// Where interpreters look for modules, in order, apart from the system's folders.
    module_folders: Vec<PathBuf>,
    /// The installations whose programs are on the search path, in order, apart from the system.
    prefixes: Vec<PathBuf>,
    /// For each of those, the first program that the job's kernels were seen to run from it.
    programs: Mutex<BTreeMap<PathBuf, OsString>>,
    referrers: Referrers,
    /// What the operator has listed, and where that leads.
    per_site: Vec<PathBuf>,
    allows_site_builds: bool,
}

impl Scope {
    /// It blocks.
    pub fn new(context: &Context, user: User, kernel: &Kernel, allows_site_builds: bool) -> Self {
        let file = context.options.kernel_environment.as_ref();
        let of_site = file.and_then(|path| site_variables(path).ok()).unwrap_or_default();
        let variable = |wanted: &str| {
            let mut all = of_site.iter().chain(&kernel.environment);
            all.rfind(|(name, _)| name == wanted).map(|(_, value)| value.clone())
        };
        let folders = |list: Option<String>| -> Vec<PathBuf> {
            env::split_paths(&list.unwrap_or_default()).filter(|path| path.is_absolute()).collect()
        };
        let program_folders = folders(variable("PATH").or_else(|| env::var("PATH").ok()));
        let module_folders = MODULE_PATHS.into_iter().flat_map(|name| folders(variable(name)));
        let module_folders = module_folders.chain(
            program_folders
                .iter()
                .filter(|bin| !is_systems(bin))
                .flat_map(|bin| packages_beside(bin)),
        );
        let listed = &context.home.config.node.per_site;
        let mut policy = context.policy(user, context.scratch.clone(), <_>::default());
        if let Some(view) = &kernel.view {
            context.show_view(&view.folders, &mut policy);
        }
        Self {
            view: policy.view(),
            named: texts_of(kernel).flat_map(paths_in).collect(),
            module_folders: module_folders.filter(|folder| !is_systems(folder)).collect(),
            prefixes: prefixes_of(&program_folders),
            programs: Mutex::default(),
            referrers: Referrers::default(),
            program_folders,
            library_folders: folders(variable("LD_LIBRARY_PATH")),
            per_site: listed.iter().flat_map(real_path).chain(listed.clone()).collect(),
            allows_site_builds,
        }
    }

    /// How a kernel would come upon this path. It blocks.
    pub fn sighted(&self, path: &Path, sight: Sight) -> Sighted {
        if sight == Sight::Newer {
            let pair = Sighted { path: path.into(), sight, reach: Reach::Readable };
            let reaches = pair.rivals().map(|file| self.sighted(&file, Sight::Looked).reach);
            let reach = reaches.into_iter().find(|&reach| reach == Reach::Hidden);
            return Sighted { reach: reach.unwrap_or(pair.reach), ..pair };
        }
        if sight.is_of_link() && self.view.shows_link(path) {
            return Sighted { path: path.into(), sight, reach: Reach::of(path, &self.view) };
        }
        let shown = path.parent().filter(|_| sight.is_of_link()).unwrap_or(path);
        // The user chooses the path, and may learn nothing of the host's own /tmp.
        let real = self.view.resolve(shown).ok();
        let real = real.filter(|real| !real.starts_with(self.view.temporary()));
        let reach = real.map_or(Reach::Hidden, |real| Reach::of(&real, &self.view));
        Sighted { path: path.into(), sight, reach }
    }

    /// The program or library that the search paths give for a bare name, the module, or the
    /// installation's file or folder. It blocks.
    pub fn locate(&self, name: &Path) -> Option<PathBuf> {
        let below = |kind| name.strip_prefix(kind).ok().filter(|it| it.file_name().is_some());
        if let Some(parts) = below(PREFIX).and(referred::parse(name)) {
            return referred::locate(parts, self);
        } else if let Some(module) = below(MODULES) {
            let mut places = self.module_folders.iter().map(|folder| folder.join(module));
            return places.find(|path| self.view.open(path).is_ok());
        } else if let Some(rest) = below(PREFIX) {
            if let Some(program) = rest.iter().next().and_then(program_in) {
                let file = self.locate(program.as_ref())?;
                let place = self.prefix_of(&file)?.join(PathBuf::from_iter(rest.iter().skip(1)));
                return self.has(&place).then_some(place);
            }
            let namesakes = rest.iter().take_while(|&part| part == NAMESAKE).count();
            let rest = PathBuf::from_iter(rest.iter().skip(namesakes));
            let places = self.prefixes.iter().map(|prefix| prefix.join(&rest));
            return places.filter(|path| self.has(path)).nth(namesakes);
        }
        let mut places = self.folders_for(name).iter().map(|folder| folder.join(name));
        places
            .find(|path| self.view.open(path).is_ok() && (is_library(name) || is_executable(path)))
    }

    /// For the paths that kernels have just used, before they are named. It blocks.
    pub fn note_programs(&self, paths: &[(Sighted, Found)]) {
        let opened = paths.iter().filter(|(sighted, _)| sighted.sight == Sight::Opened);
        let files = opened.map(|(sighted, _)| &*sighted.path);
        let is_installed =
            |file: &&Path| self.prefixes.iter().any(|prefix| file.starts_with(prefix));
        files.clone().filter(is_installed).for_each(|file| self.referrers.note(file));
        for file in BTreeSet::from_iter(files.filter(|file| self.prefix_of(file).is_some())) {
            let Some((name, prefix)) = file.file_name().zip(self.prefix_of(file)) else { continue };
            if !is_mpi_or_driver(file) && self.locate(name.as_ref()).is_some_and(|it| it == file) {
                self.programs.lock().unwrap().entry(prefix.into()).or_insert_with(|| name.into());
            }
        }
    }

    fn prefix_of(&self, program: &Path) -> Option<&Path> {
        let prefix = program.parent().filter(|folder| folder.ends_with("bin"))?.parent()?;
        self.prefixes.iter().map(PathBuf::as_path).find(|&known| known == prefix)
    }

    /// Whether a kernel would find anything there. It blocks.
    pub fn has(&self, path: &Path) -> bool {
        self.view.resolve(path).is_ok_and(|real| real.exists())
    }

    /// The names for which [`Self::locate`] gives this file. It blocks.
    pub fn names_of(&self, path: &Path) -> Vec<PathBuf> {
        let searched = self.search_for(path).filter(|(_, place)| place == path);
        let leads_here = |name: &PathBuf| self.locate(name).is_some_and(|place| place == path);
        let placed =
            self.name_as_module(path).filter(leads_here).or_else(|| self.name_under_prefix(path));
        let names = Vec::from_iter(searched.map(|(name, _)| name.into()).into_iter().chain(placed));
        match names.is_empty() && !self.is_per_site(path) {
            true => self.referrers.names_of(path, self),
            false => names,
        }
    }

    /// For a path at which nothing is: its name, if that leads to nothing else. The loader
    /// tries to open each library in many places. It blocks.
    pub fn name_of_missing(&self, path: &Path, sight: Sight) -> Option<PathBuf> {
        let is_loaders = is_library(path) && sight == Sight::Opened;
        let name = self.name_under_prefix(path).filter(|_| !is_loaders)?;
        self.locate(&name).is_none().then_some(name)
    }

    fn name_as_module(&self, path: &Path) -> Option<PathBuf> {
        let module =
            self.module_folders.iter().find_map(|folder| path.strip_prefix(folder).ok())?;
        // An installer's own records hold the prefix.
        let first = module.iter().next()?.to_string_lossy();
        let is_record = first.starts_with("__editable__")
            || INSTALLERS_RECORDS.iter().any(|end| first.ends_with(end));
        (!is_record).then(|| Path::new(MODULES).join(module))
    }

    /// An installer's own records hold the prefix, and the top folders list other packages. It blocks.
    pub fn name_under_prefix(&self, path: &Path) -> Option<PathBuf> {
        let prefixes = self.prefixes.iter().enumerate();
        let rests =
            prefixes.filter_map(|(place, prefix)| Some((place, path.strip_prefix(prefix).ok()?)));
        let (place, rest) = rests.min_by_key(|(_, rest)| rest.iter().count())?;
        let is_record = rest.starts_with("conda-meta")
            || self.module_folders.iter().any(|folder| path.starts_with(folder))
                && !is_library(path);
        // The search path leads to what is in `bin`, whichever prefix that has.
        let program = self.programs.lock().unwrap().get(&self.prefixes[place]).cloned();
        let program = program.filter(|_| !rest.starts_with("bin"));
        // An MPI's own installation keeps its site's settings wherever it likes.
        let has = |name| self.has(&self.prefixes[place].join(name));
        let is_setting = rest.starts_with("etc")
            || program.is_none() && !INSTALLED.iter().any(|top| rest.starts_with(top));
        let holds_drop_ins = program.is_some()
            && ["etc", "share", "lib", "lib64", "libexec"].map(Path::new).contains(&rest);
        let is_sites = is_setting && has("bin/mpiexec") && !has("conda-meta") && !has("pyvenv.cfg");
        if is_record
            || is_sites
            || rest.file_name().is_none()
            || INSTALLED.map(Path::new).contains(&rest) && !holds_drop_ins
        {
            return None;
        }
        if let Some(program) = program {
            let marked = OsString::from_iter([NAMESAKE.as_ref(), &*program]);
            return Some(Path::new(PREFIX).join(marked).join(rest));
        }
        let namesakes = self.prefixes[..place].iter().filter(|prefix| self.has(&prefix.join(rest)));
        Some(PathBuf::from_iter([PREFIX].into_iter().chain(namesakes.map(|_| NAMESAKE))).join(rest))
    }

    fn folders_for(&self, name: &Path) -> &[PathBuf] {
        if is_library(name) { &self.library_folders } else { &self.program_folders }
    }

    /// For a path in a folder of the search paths: its name, and what they give for that. It blocks.
    fn search_for<'a>(&self, path: &'a Path) -> Option<(&'a Path, PathBuf)> {
        let name = Path::new(path.file_name()?);
        let is_searched = self.folders_for(name).iter().any(|folder| path.parent() == Some(folder));
        Some((name, is_searched.then(|| self.locate(name))??))
    }

    /// It blocks.
    pub fn rule_for(&self, sighted: &Sighted, found: Found) -> Rule {
        let path = &*sighted.path;
        let is_listing = matches!(found, Found::Folder(_)) && sighted.sight == Sight::Opened;
        // These change with any package that is installed.
        let is_index = path == Path::new("/etc/ld.so.cache")
            || is_listing && path.as_os_str().as_bytes().ends_with(b"-packages");
        // The entry for the name stands for the whole search.
        let is_found_later = || {
            let is_enough =
                |(_, place): (_, PathBuf)| self.allows_site_builds || !self.is_per_site(&place);
            found == Found::Nothing && self.search_for(path).is_some_and(is_enough)
        };
        let is_installed = |path: &Path| self.is_build(path) || self.is_per_site(path);
        match sighted.sight {
            Sight::Searched | Sight::Dated => Rule::Loose,
            // An installer gives its files their dates.
            Sight::Picked if is_installed(path) => Rule::Loose,
            Sight::Newer if sighted.rivals().iter().any(|file| is_installed(file)) => Rule::Loose,
            _ if sighted.reach == Reach::Writable => Rule::Mark,
            _ if is_index => Rule::Loose,
            // Links are how a site arranges its disks. What is read through them is compared.
            Sight::Followed => Rule::Unchanged,
            // The loader looks whether these are there.
            Sight::Looked if self.is_for_libraries(path) => Rule::Unchanged,
            _ if self.is_per_site(path) && is_listing => Rule::Loose,
            _ if self.is_per_site(path) || is_found_later() => Rule::Unchanged,
            _ => Rule::Everywhere,
        }
    }

    /// A program also names folders of its own, such as that of the MPI with which it was built.
    fn is_for_libraries(&self, path: &Path) -> bool {
        self.library_folders.iter().any(|folder| folder == path)
            || ["lib", "lib64"].iter().any(|name| path.ends_with(name))
    }

    fn is_per_site(&self, path: &Path) -> bool {
        let real = self.view.resolve(path).unwrap_or_else(|_| path.into());
        let is_listed = |path: &Path| self.per_site.iter().any(|listed| path.starts_with(listed));
        is_systems(&real)
            || path.starts_with("/etc")
            || [path, &real].into_iter().any(|path| is_listed(path) || is_mpi_or_driver(path))
            || self.allows_site_builds && self.is_build(&real)
    }

    /// Whether it is a program, a library, a module, or part of an installation, such as a virtual
    /// environment's `bin/activate`. What lies beside an installation's folders may be data.
    fn is_build(&self, real: &Path) -> bool {
        let is_part = |path: &&Path| INSTALLED.iter().any(|part| path.ends_with(part));
        let is_prefix = |prefix: &Path| {
            let has = |name| self.view.resolve(&prefix.join(name)).is_ok_and(|real| real.is_dir());
            !["/", "/var"].map(Path::new).contains(&prefix)
                && ["bin", "lib", "lib64"].into_iter().any(has)
        };
        let start = self.start_of(real);
        is_software(real)
            || start.starts_with(ELF)
            || start.starts_with(b"#!") && is_executable(real)
            || real.ancestors().filter(is_part).filter_map(Path::parent).any(is_prefix)
    }

    /// The host's files and programs that a kernel's command and its shell scripts name, with their
    /// interpreters and libraries. `own_files` are its job's. It blocks.
    pub fn named_by(&self, kernel: &Kernel, own_files: &[(String, PathBuf)]) -> Vec<Sighted> {
        let locate = |word: &str| match Path::new(word) {
            path if path.is_absolute() => Some(path.to_owned()),
            // Software that the job brings may have any program.
            _ if kernel.software.is_some() => None,
            name => self.locate(name),
        };
        let installed = match &kernel.program {
            Program::Installed(name) => Some(&**name),
            Program::Sent(_) => None,
        };
        let words = installed.into_iter().chain(texts_of(kernel).flat_map(words_in));
        let mut pending = Vec::from_iter(words.take(MOST_WORDS).filter_map(locate));
        pending.extend(self.named.iter().cloned());
        let programs_in = |script: io::Result<fs::File>| {
            let text = script.and_then(shell_script).unwrap_or_default();
            let words = BTreeSet::from_iter(words_in(&text).take(MOST_SCRIPT_WORDS));
            let is_program =
                |path: &PathBuf| !is_systems(path) && path.is_file() && is_executable(path);
            Vec::from_iter(words.into_iter().filter_map(locate).filter(is_program))
        };
        let is_run = |name: &String| {
            kernel.program == Program::Sent(name.clone())
                || kernel.arguments.contains(&format!("{{{name}}}"))
        };
        for (_, script) in own_files.iter().filter(|(name, _)| is_run(name)) {
            pending.extend(programs_in(fs::File::open(script)));
        }
        let mut files = BTreeSet::new();
        while let Some(path) = pending.pop() {
            let is_live = ["/dev", "/proc", "/sys"].iter().any(|folder| path.starts_with(folder));
            if is_live || path.is_dir() || !files.insert(path.clone()) {
                continue;
            }
            let start = self.start_of(&path);
            if let Some(line) = String::from_utf8_lossy(&start).strip_prefix("#!") {
                pending.extend(line.lines().take(1).flat_map(words_in).filter_map(locate));
                if !is_systems(&path) {
                    pending.extend(programs_in(self.view.open(&path)));
                }
            } else if start.starts_with(ELF)
                && !(is_systems(&path) && self.library_folders.is_empty())
            {
                let analyzer = DependencyAnalyzer::new("/".into());
                let tree = analyzer.library_paths(self.library_folders.clone()).analyze(&path);
                let libraries = tree.into_iter().flat_map(|tree| tree.libraries.into_values());
                files.extend(libraries.filter(|library| library.found()).map(|found| found.path));
            }
        }
        // The submitting machine may have a file that is hidden here, and the kernel would miss it.
        let is_withheld = |path: &Path| {
            self.named.contains(path)
                && self
                    .view
                    .resolve(path)
                    .is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied)
        };
        let sighted = files.iter().map(|path| self.sighted(path, Sight::Opened));
        sighted
            .filter(|sighted| sighted.reach == Reach::Readable || is_withheld(&sighted.path))
            .collect()
    }

    /// Whether it is a program, a library or a module. It blocks.
    pub fn is_code(&self, path: &Path) -> bool {
        is_software(path) || self.start_of(path).starts_with(ELF)
    }

    /// Whether it is a program that lacks the right to be run. It blocks.
    pub fn is_disabled_program(&self, path: &Path) -> bool {
        let is_program = |start: Vec<u8>| start.starts_with(ELF) || start.starts_with(b"#!");
        !is_library(path) && !is_executable(path) && is_program(self.start_of(path))
    }

    /// For a folder that Python may have searched, if its modules are compared between sites. One on the
    /// search paths stands for the same folder in all of them. It blocks.
    pub fn listing(&self, sighted: &Sighted) -> Option<Listing> {
        let path = &*sighted.path;
        if !matches!(sighted.sight, Sight::Searched | Sight::Opened)
            || sighted.reach != Reach::Readable
            || !path.is_dir()
            || self.allows_site_builds
            || self.is_per_site(path)
        {
            return None;
        }
        let tops = self.module_folders.iter();
        let (name, folders) = match tops.clone().find_map(|top| path.strip_prefix(top).ok()) {
            Some(rest) => (
                PathBuf::from_iter(Path::new(MODULES).iter().chain(rest)),
                Vec::from_iter(tops.map(|top| top.join(rest))),
            ),
            None => (path.into(), vec![path.into()]),
        };
        let shown = folders.iter().flat_map(|folder| self.view.resolve(folder));
        let entries = shown.flat_map(fs::read_dir).flatten().flatten();
        // A folder of modules may hold a survey too.
        let may_be_module = |entry: &fs::DirEntry| {
            entry.path().extension().is_some_and(|end| end == "py" || end == "so")
                || !entry.file_type().is_ok_and(|kind| kind.is_file()) && entry.path().is_dir()
        };
        let names = Vec::from_iter(entries.filter(may_be_module).map(|entry| entry.file_name()));
        Some(Listing::new(&name, names.iter().map(|name| &**name)))
    }

    fn start_of(&self, path: &Path) -> Vec<u8> {
        let mut start = Vec::new();
        let _ = self.view.open(path).and_then(|it| it.take(SHEBANG_BYTES).read_to_end(&mut start));
        start
    }
}

/// Whether a file that is known by this name, or by this path beside a link's target, may be a script
/// or a setting into which its installer has written its prefix.
pub fn may_hold_its_prefix(name: &Path) -> bool {
    name.starts_with(PREFIX) && !is_table(name) && !is_library(name)
        || name.iter().any(|part| part == "..")
}

/// Whether the name is that of a file in an installation's `share`.
pub fn is_table(name: &Path) -> bool {
    let mut rest = name.strip_prefix(PREFIX).into_iter().flatten();
    rest.find(|part| !is_mark(part)).is_some_and(|top| top == "share") && !is_library(name)
}

/// For such a name: how many folders lead up from the file to its prefix.
pub fn depth_below_prefix(name: &Path) -> usize {
    let parts = name.strip_prefix(PREFIX).unwrap_or(name).iter().rev();
    parts.take_while(|&part| part != ".." && !is_mark(part)).count()
}

fn is_mark(part: &OsStr) -> bool {
    part.as_bytes().starts_with(NAMESAKE.as_bytes())
}

fn program_in(mark: &OsStr) -> Option<&OsStr> {
    let name = mark.as_bytes().strip_prefix(NAMESAKE.as_bytes())?;
    (!name.is_empty()).then(|| OsStr::from_bytes(name))
}

fn prefixes_of(program_folders: &[PathBuf]) -> Vec<PathBuf> {
    let own =
        program_folders.iter().filter(|folder| folder.ends_with("bin") && !is_systems(folder));
    let mut known = BTreeSet::new();
    own.filter(|&folder| known.insert(folder))
        .filter_map(|folder| Some(folder.parent()?.into()))
        .collect()
}

/// The folders of packages of a Python environment that has this folder of programs.
fn packages_beside(programs: &Path) -> BTreeSet<PathBuf> {
    let versions = programs.with_file_name("lib").read_dir().into_iter().flatten().flatten();
    let versions = versions.filter(|entry| entry.file_name().as_bytes().starts_with(b"python"));
    versions.map(|entry| entry.path().join("site-packages")).collect()
}

/// Empty unless the file's first line names a shell.
fn shell_script(file: fs::File) -> io::Result<String> {
    let mut bytes = Vec::new();
    file.take(MOST_SCRIPT_BYTES).read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let first = text.strip_prefix("#!").and_then(|rest| rest.lines().next()).unwrap_or_default();
    Ok(if words_in(first).any(|word| word.ends_with("sh")) { text.into() } else { String::new() })
}

fn texts_of(kernel: &Kernel) -> impl Iterator<Item = &str> {
    let values = kernel.environment.iter().map(|(_, value)| value);
    kernel.arguments.iter().chain(values).map(String::as_str)
}

fn words_in(text: &str) -> impl Iterator<Item = &str> {
    let is_in_name = |letter: char| letter.is_alphanumeric() || "/._+-@~}".contains(letter);
    text.split(move |letter| !is_in_name(letter)).filter(|word| !word.is_empty())
}

/// A whole value may be a path with any characters in it, and one may be joined to an option.
fn paths_in(text: &str) -> impl Iterator<Item = PathBuf> {
    let words = words_in(text).map(|word| word.trim_end_matches('}'));
    words.chain(text.splitn(2, '=')).filter_map(|word| {
        let (before, path) = word.split_at(word.find('/')?);
        let is_joined = ["", "@"].contains(&before) || before.starts_with('-');
        let is_path = is_joined && !before.contains('}') && word.len() < libc::PATH_MAX as usize;
        let path = PathBuf::from_iter(Path::new(path).components());
        (is_path && path.parent().is_some()).then_some(path)
    })
}

fn is_library(name: &Path) -> bool {
    name.to_str().is_some_and(|name| name.ends_with(".so") || name.contains(".so."))
}

fn is_executable(path: &Path) -> bool {
    rustix::fs::access(path, rustix::fs::Access::EXEC_OK).is_ok()
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use gridspan_executor::sandbox::Policy;

    use super::*;

    fn scope(folder: &Path, allows_site_builds: bool) -> Scope {
        Scope {
            view: Policy::default().view(),
            named: BTreeSet::new(),
            program_folders: vec![folder.join("first"), folder.join("app/bin"), "/usr/bin".into()],
            library_folders: vec![folder.join("app/lib")],
            module_folders: Vec::new(),
            prefixes: vec![folder.join("app")],
            programs: Mutex::default(),
            referrers: Referrers::default(),
            per_site: vec![folder.join("licences")],
            allows_site_builds,
        }
    }

    fn installation() -> tempfile::TempDir {
        let folder = tempfile::tempdir().unwrap();
        let script = "mkdir -p app/bin app/lib/openmpi/bin app/lib/site-packages licences openmpi
            echo 'int f(void) { return 1; }' | cc -shared -o app/lib/libf.so -xc -
            echo 'int f(void); int main(void) { return f(); }' | cc -o app/bin/solve -xc - -Lapp/lib -lf
            echo '#!/usr/bin/env solve' >app/bin/script; chmod +x app/bin/script
            for name in app/model app/lib/table app/lib/libmpi.so.40 app/lib/openmpi/mca_btl.so \
                app/lib/openmpi/bin/lmp app/bin/mpirun openmpi/lmp licences/key; do echo 1 >$name; done
            ln -s /usr/bin/env app/bin/system";
        let mut shell = Command::new("sh");
        assert!(shell.args(["-ec", script]).current_dir(&folder).status().unwrap().success());
        folder
    }

    #[test]
    fn all_is_compared_between_sites_but_what_rightly_differs() {
        use {Rule::*, Sight::*};
        let folder = installation();
        // The rule by default, and with --site-builds.
        for (name, sight, expected) in [
            ("app/model", Opened, [Everywhere; 2]),
            ("app/model", Looked, [Everywhere; 2]),
            ("app/absent", Looked, [Everywhere; 2]),
            ("app", Opened, [Everywhere; 2]),
            ("app", Looked, [Everywhere; 2]),
            ("app/lib", Looked, [Unchanged; 2]),
            ("other-mpi/lib", Looked, [Unchanged; 2]),
            ("app", Searched, [Loose; 2]),
            ("app/bin/solve", Opened, [Everywhere, Unchanged]),
            ("app/lib/libf.so", Opened, [Everywhere, Unchanged]),
            ("app/lib/table", Opened, [Everywhere, Unchanged]),
            ("app/lib/site-packages", Opened, [Loose; 2]),
            ("app/lib/libmpi.so.40", Opened, [Unchanged; 2]),
            ("app/lib/libpsm2.so.2", Opened, [Unchanged; 2]),
            ("app/lib/libpsmig.so", Opened, [Everywhere, Unchanged]),
            ("/usr/local/data/velocity.bin", Opened, [Everywhere; 2]),
            ("app/lib/openmpi/mca_btl.so", Opened, [Unchanged; 2]),
            ("app/libexec/openmpi/solver", Opened, [Everywhere, Unchanged]),
            ("app/lib/openmpi/libwave.so", Opened, [Everywhere, Unchanged]),
            ("app/share/openmpi/help-mpi-api.txt", Opened, [Unchanged; 2]),
            ("app/bin/mpirun", Opened, [Unchanged; 2]),
            ("app/lib/openmpi/bin/lmp", Opened, [Everywhere, Unchanged]),
            ("openmpi/lmp", Opened, [Everywhere; 2]),
            ("app/bin/system", Opened, [Unchanged; 2]),
            ("licences/key", Opened, [Unchanged; 2]),
            ("first/solve", Looked, [Unchanged; 2]),
            ("first/env", Looked, [Everywhere, Unchanged]),
            ("/usr/bin/env", Opened, [Unchanged; 2]),
            ("/etc/absent", Opened, [Unchanged; 2]),
            ("/usr/local/bin/absent", Opened, [Everywhere, Unchanged]),
        ] {
            let path = folder.path().join(name).into();
            let sighted = Sighted { path, sight, reach: Reach::Readable };
            let rule = |allows| scope(folder.path(), allows).rule_for(&sighted, sighted.find());
            assert_eq!([false, true].map(rule), expected, "{name} {sight:?}");
        }
    }

    #[test]
    fn a_library_an_interpreter_and_a_program_in_a_pipeline_stand_for_an_untraced_kernel() {
        let folder = installation();
        let mut scope = scope(folder.path(), false);
        let readable = vec![folder.path().into()];
        let isolation = gridspan_executor::sandbox::Isolation::Namespaces;
        scope.view = Policy { readable, isolation, ..Policy::default() }.view();
        let has_library = |(program, word): (&str, &str)| {
            let kernel = Kernel { arguments: vec![word.into()], ..Kernel::installed(program) };
            scope.named_by(&kernel, &[]).iter().any(|sighted| sighted.path.ends_with("libf.so"))
        };
        let kernels = [("solve", ""), ("script", ""), ("sh", "cat|solve"), ("sh", "cat")];
        assert_eq!(kernels.map(has_library), [true, true, true, false]);
    }

    #[test]
    fn a_path_may_be_joined_to_an_option_and_one_in_the_software_is_not_the_hosts() {
        let text = "v -v/mnt/a @/mnt/b x=/mnt/c/ {software}/bin/d models/e ./f ${V:-/mnt/g} 1 / 2";
        let found = Vec::from_iter(paths_in(text).take(4));
        assert_eq!(found, ["/mnt/a", "/mnt/b", "/mnt/c", "/mnt/g"].map(PathBuf::from));
    }
}
