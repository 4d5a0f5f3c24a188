//! Tells the data that a user points a kernel to, which must be the same at every site, from the
//! software that each site has built for itself. It matters only for what a kernel really uses.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::Read,
    path::{Path, PathBuf},
    sync::Mutex,
};

use gridspan_executor::sandbox::{Found, Sight, Sighted, View, is_software};
use gridspan_model::{folder::RawPath, job::Kernel};
use gridspan_protocol::reads::{Depth, Rule, Use};
use gridspan_software::Contents;

use super::states::MOST_HASHED_BYTES;

/// A larger file is probably a survey, of which each kernel reads a little.
const MOST_MODEL_BYTES: u64 = 16 << 30;

/// Scripts and parameter files are smaller.
const MOST_TEXT_BYTES: u64 = 1 << 20;

/// A parameter file may name others, but a list of shots names too many to look into.
const MOST_TEXTS: usize = 64;

/// Bounds the wait before a job's first chunk, if it sends a list of shots.
const MOST_RESOLVED: usize = 4096;

/// These list folders of software.
const SEARCH_PATHS: [&str; 7] = [
    "PATH",
    "LD_LIBRARY_PATH",
    "LIBRARY_PATH",
    "CPATH",
    "PYTHONPATH",
    "JULIA_DEPOT_PATH",
    "MODULEPATH",
];

/// The absolute paths that a job spells out.
#[derive(Default)]
pub struct Pointers {
    /// In its arguments and its variables.
    named: BTreeSet<PathBuf>,
    /// In the small files that it sends or names.
    mentioned: BTreeSet<PathBuf>,
    /// Those of either kind that have a link or `..` in them, by where they lead.
    resolved: BTreeMap<PathBuf, PathBuf>,
    /// The sizes of the large files in those folders that are taken for models.
    models: Mutex<BTreeMap<PathBuf, u64>>,
}

impl Pointers {
    /// `sent` are the job's own files. It blocks.
    pub fn of(kernel: &Kernel, sent: &Contents, view: &View) -> Self {
        let mut pointers = Self { named: Self::named_by(kernel), ..Self::default() };
        let mut texts =
            Vec::from_iter(sent.files.iter().filter_map(|it| text_of(fs::File::open(&it.1))));
        texts.extend(scripts_of(kernel, sent, view));
        let mut unread = Vec::from_iter(pointers.named.iter().cloned());
        for _ in 0..MOST_TEXTS {
            for path in texts.drain(..).flat_map(|text| Vec::from_iter(paths_in(&text))) {
                if pointers.mentioned.insert(path.clone()) {
                    unread.push(path);
                }
            }
            let Some(path) = unread.pop() else { break };
            if !is_software(&path) && !is_program(&path, view) {
                texts.extend(text_of(view.open(&path)));
            }
        }
        for spelt in pointers.named.iter().chain(&pointers.mentioned).take(MOST_RESOLVED) {
            if let Some(real) = view.resolve(spelt).ok().filter(|it| it != spelt) {
                pointers.resolved.entry(real).or_insert_with(|| spelt.clone());
            }
        }
        pointers
    }

    pub fn named_by(kernel: &Kernel) -> BTreeSet<PathBuf> {
        let variables =
            kernel.environment.iter().filter(|(name, _)| !SEARCH_PATHS.contains(&&**name));
        let mut named = BTreeSet::new();
        for text in kernel.arguments.iter().chain(variables.map(|(_, value)| value)) {
            // A whole value may be a path with any characters in it.
            let whole = text.splitn(2, '=').chain([&**text]).filter_map(path_in);
            named.extend(paths_in(text).chain(whole));
        }
        named
    }

    pub fn named(&self) -> impl Iterator<Item = &PathBuf> {
        self.named.iter()
    }

    /// Whether the job spells out this path, or a folder around it.
    pub fn cover(&self, path: &Path) -> bool {
        path.ancestors().any(|it| {
            self.named.contains(it) || self.mentioned.contains(it) || self.resolved.contains_key(it)
        })
    }

    /// A second check, for a file of which only samples would be compared. A model is read whole: a
    /// script or a parameter file spells out its very path, or several chunks use it. Of any other
    /// the inode's time is kept, which nobody can put back.
    pub fn as_large_file(
        &self,
        sighted: &Sighted,
        found: Found,
        was_used_before: impl Fn() -> bool,
    ) -> Option<Sighted> {
        let (Found::File { bytes, .. }, path) = (found, &*sighted.path) else { return None };
        if bytes <= MOST_HASHED_BYTES || sighted.sight != Sight::Opened || self.named.contains(path)
        {
            return None;
        }
        let is_shared = || {
            let models = &mut *self.models.lock().unwrap();
            if models.values().sum::<u64>() + bytes <= MOST_MODEL_BYTES {
                models.insert(path.into(), bytes);
            }
            models.contains_key(path)
        };
        let is_model = !sighted.is_writable
            && bytes <= MOST_MODEL_BYTES
            && (self.mentioned.contains(path)
                || !is_software(path) && self.cover(path) && was_used_before() && is_shared());
        let sight = if is_model { Sight::OpenedWhole } else { Sight::Dated };
        (is_model || !is_software(path)).then(|| Sighted { sight, ..sighted.clone() })
    }

    /// For data that a kernel has reached by its real path, as after `cd`: the same, by the path that
    /// the job spells out. Only that is the same at every site. It blocks.
    pub fn as_spelt(&self, sighted: &Sighted, found: Found) -> Option<Sighted> {
        let path = &*sighted.path;
        let is_compared = matches!(sighted.sight, Sight::Looked | Sight::Opened);
        if sighted.is_writable || !is_compared || is_software(path) {
            return None;
        }
        let (real, spelt) = path.ancestors().find_map(|it| self.resolved.get_key_value(it))?;
        let path = PathBuf::from_iter(spelt.iter().chain(path.strip_prefix(real).ok()?));
        Some(Sighted { path: path.into(), ..sighted.clone() }).filter(|it| it.find() == found)
    }

    pub fn use_of(&self, sighted: &Sighted) -> Use {
        let depth = match sighted.sight {
            Sight::Opened if self.named.contains(&*sighted.path) => Depth::Whole,
            Sight::OpenedWhole => Depth::Whole,
            Sight::Opened | Sight::Searched => Depth::Opened,
            Sight::Looked => Depth::Looked,
            Sight::Followed => Depth::Followed,
            Sight::Dated => Depth::Dated,
        };
        Use { path: RawPath::new(&*sighted.path), depth }
    }

    /// It blocks.
    pub fn rule_for(&self, sighted: &Sighted, found: Found, view: &View) -> Rule {
        let path = &*sighted.path;
        let is_listing = matches!(found, Found::Folder(_)) && sighted.sight == Sight::Opened;
        let is_cache = || path.to_string_lossy().to_lowercase().contains("cache");
        // Other jobs' kernels may fill these.
        if sighted.is_writable && is_cache() && (is_listing || !self.named.contains(path)) {
            return Rule::Loose;
        }
        if matches!(sighted.sight, Sight::Searched | Sight::Dated) {
            return Rule::Loose;
        }
        // It changes with any package, but may then lead to another library.
        if path == Path::new("/etc/ld.so.cache") {
            return Rule::Loose;
        }
        let is_below = |pointers: &BTreeSet<PathBuf>| {
            let is_pointer = |it: &&Path| {
                let spelt = self.resolved.get(*it).filter(|_| sighted.is_writable);
                pointers.contains(*it) || spelt.is_some_and(|it| pointers.contains(it))
            };
            let Some(folder) = path.ancestors().find(is_pointer) else { return false };
            // A project may keep its data in `share`, and beside its code.
            let is_picked = self.named.contains(folder)
                && folder.ancestors().skip(1).any(|it| it.ends_with("share"));
            let is_for_modules =
                |it: &Path| match it == folder && Some(it) != path.parent() && it != path {
                    true => has_name_ending(it, &[".dist-info", ".egg-info"], view),
                    false => holds_modules(it, view),
                };
            let mut between = path.ancestors().take_while(|it| it.starts_with(folder));
            !is_software(path)
                && (is_picked || !is_in_installation(path, view))
                && !between.any(is_for_modules)
        };
        let is_data = match found {
            Found::Link(_) | Found::Order(_) => false,
            // A script may try several places, of which each site has one.
            Found::Nothing => self.named.contains(path) || is_below(&self.named),
            // Python lists each folder in which it looks for modules.
            Found::Folder(_) => {
                is_listing
                    && (is_below(&self.named) || is_below(&self.mentioned))
                    && !has_name_ending(path, &[".py"], view)
            }
            Found::File { .. } => {
                (self.named.contains(path) || is_below(&self.named) || is_below(&self.mentioned))
                    && !is_program(path, view)
            }
        };
        match (is_data, is_listing) {
            // Each site's may hold what other jobs have left there.
            (true, true) if sighted.is_writable => Rule::Unchanged,
            (true, _) => Rule::Everywhere,
            (false, true) => Rule::Loose,
            (false, false) => Rule::Unchanged,
        }
    }
}

/// The texts of the files in the job's own folders that its arguments name, and of the scripts on the
/// node that are whole arguments. An installation's scripts are the site's, and so is what they name.
fn scripts_of(kernel: &Kernel, sent: &Contents, view: &View) -> Vec<String> {
    let software = sent.software.iter().map(|it| ("software", &it.path));
    let folders =
        Vec::from_iter(sent.files.iter().map(|(name, path)| (&**name, path)).chain(software));
    let in_own_folder = |word: &str| {
        let (name, rest) = word.split_once('{')?.1.split_once("}/")?;
        let folder = folders.iter().find(|it| it.0 == name)?.1.canonicalize().ok()?;
        // A link in it is the user's, and must not lead the node elsewhere.
        let file = folder.join(rest).canonicalize().ok().filter(|it| it.starts_with(&folder));
        text_of(fs::File::open(file.filter(|it| it.is_file())?))
    };
    let on_node = |word: &String| {
        let path = Path::new(word);
        let is_users = path.is_absolute()
            && !is_software(&path.with_extension(""))
            && !is_in_installation(path, view);
        is_users.then(|| text_of(view.open(path)))?
    };
    let words = kernel.arguments.iter().flat_map(|it| it.split([' ', '\n', ';', '|', '"', '\'']));
    let texts = words.filter_map(in_own_folder).chain(kernel.arguments.iter().filter_map(on_node));
    texts.take(MOST_TEXTS).collect()
}

fn paths_in(text: &str) -> impl Iterator<Item = PathBuf> {
    let is_in_name = |it: char| it.is_alphanumeric() || "/._+-@~}".contains(it);
    text.split(move |it| !is_in_name(it)).filter_map(|word| path_in(word.trim_end_matches('}')))
}

/// A path may be joined to an option, to `@`, or in a pickle to the byte that gives its length.
fn path_in(word: &str) -> Option<PathBuf> {
    let (before, path) = word.split_at(word.find('/')?);
    let is_joined =
        before.starts_with('-') || (before.len() <= 1 && !before.starts_with(['.', '~']));
    let is_path = is_joined && !before.contains('}') && word.len() < libc::PATH_MAX as usize;
    Some(Path::new(path).components().collect())
        .filter(|it: &PathBuf| is_path && it.parent().is_some())
}

fn text_of(file: std::io::Result<fs::File>) -> Option<String> {
    let is_small = |it: &fs::File| it.metadata().is_ok_and(|it| it.len() <= MOST_TEXT_BYTES);
    let mut bytes = Vec::new();
    file.ok().filter(is_small)?.take(MOST_TEXT_BYTES).read_to_end(&mut bytes).ok()?;
    (!bytes.starts_with(ELF)).then(|| String::from_utf8_lossy(&bytes).into())
}

pub const ELF: &[u8; 4] = b"\x7fELF";

/// Data is often marked as executable too.
pub fn is_program(path: &Path, view: &View) -> bool {
    let mut start = [0; 4];
    view.open(path).and_then(|mut it| it.read_exact(&mut start)).is_ok()
        && (start == *ELF || (start.starts_with(b"#!") && is_executable(path)))
}

pub fn is_executable(path: &Path) -> bool {
    path.is_file() && rustix::fs::access(path, rustix::fs::Access::EXEC_OK).is_ok()
}

/// Such as a virtual environment's `bin/activate`, or a library's header. What lies beside an
/// installation's folders may be a project's data.
fn is_in_installation(path: &Path, view: &View) -> bool {
    const PARTS: [&str; 10] = [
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
    let is_part = |folder: &&Path| PARTS.iter().any(|part| folder.ends_with(part));
    let is_prefix = |prefix: &Path| {
        let has_folder = |name: &&str| view.resolve(&prefix.join(name)).is_ok_and(|it| it.is_dir());
        !["/", "/var"].map(Path::new).contains(&prefix)
            && ["bin", "lib", "lib64"].iter().any(has_folder)
    };
    // `bin/../models` does not lie in `bin`.
    let direct = path.iter().any(|part| part == "..").then(|| view.resolve(path).ok()).flatten();
    let path = direct.as_deref().unwrap_or(path);
    is_prefix(path) || path.ancestors().filter(is_part).filter_map(Path::parent).any(is_prefix)
}

/// Whether the folder is a place for modules or libraries.
fn holds_modules(folder: &Path, view: &View) -> bool {
    has_name_ending(folder, &[".dist-info", ".egg-info", ".so", "__init__.py"], view)
}

fn has_name_ending(folder: &Path, ends: &[&str], view: &View) -> bool {
    const MOST_NAMES: usize = 1000;
    let entries = view.resolve(folder).and_then(fs::read_dir).into_iter().flatten().flatten();
    let mut names = entries.take(MOST_NAMES).map(|entry| entry.file_name());
    names.any(|name| ends.iter().any(|end| name.as_encoded_bytes().ends_with(end.as_bytes())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_may_be_joined_to_an_option_and_one_in_the_software_is_not_the_hosts() {
        let text = "-v/mnt/a @/mnt/b x=/mnt/c/ {software}/bin/d models/e ./f ${V:-/mnt/g} 1 / 2";
        let expected = ["/mnt/a", "/mnt/b", "/mnt/c", "/mnt/g"].map(PathBuf::from);
        assert_eq!(Vec::from_iter(paths_in(text)), expected);
    }
}
