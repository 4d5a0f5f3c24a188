//! Keys that no job may read or write. This one list guards inputs, uploads, archives and the shared
//! folder. Folders that a sandbox is shown, as exports or with `--in-place`, are only searched in part.

use std::{
    collections::{HashSet, VecDeque},
    env,
    fs::{self, File, Metadata},
    io::Read,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use walkdir::WalkDir;

use crate::hidden::{is_daemons_log, is_private};

/// What an account keeps in its home with which a program could act as that account.
pub const CREDENTIALS: [&str; 6] = [".ssh", ".gridspan", ".gnupg", ".netrc", ".aws", ".kube"];

/// A member's key. Other programs use the name too, so it counts only beside the root's certificate.
const MEMBER_KEY: &str = "key.pem";
const ROOT_CERTIFICATE: &str = "authority.pem";

/// The root key, under its name and under that of release 0.3.
const ROOT_KEYS: [&str; 2] = ["root-key.pem", "authority-key.pem"];

/// How a site's secret begins, which `init` writes to `SITE.secret`.
const SITE_SECRET_START: &[u8] = b"# Keep this secret.";

/// Bounds the search for keys in a folder, which each of a job's nodes makes on a shared disk.
const MOST_SEARCHED: usize = 20_000;

/// Lower, since every job's start waits for the search of each export, which is usually large.
const MOST_SEARCHED_IN_AN_EXPORT: usize = 2_000;

/// Keys lie near the top of their folders, and caches further down.
const DEPTH: usize = 2;

/// Whether the file or folder at this path, which has no link on its way, is a secret by its name.
pub fn is_secret(real: &Path) -> bool {
    let name = real.file_name().unwrap_or_default().to_string_lossy();
    // A key is written as `.NAME.NUMBER` first, which a crash can leave behind.
    let is_named = |key: &str| name == key || name.starts_with(&format!(".{key}."));
    real.iter().any(|part| CREDENTIALS.iter().any(|name| part == *name))
        || ROOT_KEYS.into_iter().any(is_named)
        || is_named(MEMBER_KEY) && real.with_file_name(ROOT_CERTIFICATE).exists()
        || name.ends_with(".secret") && is_site_secret(real)
}

fn is_site_secret(real: &Path) -> bool {
    let (mut start, flags) = ([0; SITE_SECRET_START.len()], libc::O_NONBLOCK | libc::O_NOFOLLOW);
    let file = File::options().read(true).custom_flags(flags).open(real);
    file.and_then(|mut it| it.read_exact(&mut start)).is_ok() && start == SITE_SECRET_START
}

/// A secret that this folder holds or lies in. Of a large folder only the upper levels are searched.
pub fn find_secret(folder: &Path) -> Option<PathBuf> {
    search(folder, MOST_SEARCHED).next()
}

/// The secrets in an export's upper levels, which a sandbox that is shown the export must hide.
pub fn secrets_in_export(export: &Path) -> impl Iterator<Item = PathBuf> {
    search(export, MOST_SEARCHED_IN_AN_EXPORT)
}

/// Looks at `room` entries at most, from the top down, and not into a folder that is a secret.
fn search(folder: &Path, mut room: usize) -> impl Iterator<Item = PathBuf> + use<> {
    let mut paths = VecDeque::from_iter(folder.canonicalize().map(|top| (top, true)));
    std::iter::from_fn(move || {
        while let Some((path, is_folder)) = paths.pop_front() {
            if is_secret(&path) || is_folder && is_private(&path) {
                return Some(path);
            }
            let entries = (is_folder && room > 0).then(|| fs::read_dir(path).ok()).flatten();
            for entry in entries.into_iter().flatten().flatten().take(room) {
                paths.push_back((entry.path(), entry.file_type().is_ok_and(|it| it.is_dir())));
                room -= 1;
            }
        }
        None
    })
}

/// Whether it is some member's Gridspan home, or the root's folder.
pub(crate) fn is_home(folder: &Path) -> bool {
    let has = |name: &str| folder.join(name).exists();
    has(ROOT_CERTIFICATE) && (has(MEMBER_KEY) || ROOT_KEYS.into_iter().any(has))
}

/// Secrets are known by name wherever they lie. This account's own are known by inode too, so
/// neither a hard link nor a mount gives them another name.
#[derive(Clone, Default)]
pub struct Secrets {
    places: Vec<PathBuf>,
    inodes: HashSet<(u64, u64)>,
}

impl Secrets {
    /// This account's credentials, and these files and folders.
    pub fn with(named: impl IntoIterator<Item = PathBuf>) -> Self {
        let own = env::home_dir().into_iter().flat_map(|it| CREDENTIALS.map(|name| it.join(name)));
        // One that is missing may come later.
        let real = |path: PathBuf| path.canonicalize().unwrap_or(path);
        let places: Vec<_> = own.chain(named).map(real).collect();
        let walk = |place| WalkDir::new(place).max_depth(DEPTH).follow_links(true);
        let found = places.iter().flat_map(walk).flatten().flat_map(|it| it.metadata());
        let inodes = found.filter(Metadata::is_file).map(|it| (it.dev(), it.ino())).collect();
        Self { places, inodes }
    }

    /// `real` has no link on its way. A secret folder does not cover a `root` that is shared from
    /// inside it, but its keys stay secret.
    pub fn covers(&self, root: &Path, real: &Path, found: Option<&Metadata>) -> bool {
        is_secret(real)
            || self.places.iter().any(|it| real.starts_with(it) && !root.starts_with(it))
            || real.ancestors().take_while(|it| *it != root).any(is_home)
            || real.ancestors().take_while(|it| it.starts_with(root)).any(is_private)
            || is_daemons_log(real)
            || found.is_some_and(|it| self.inodes.contains(&(it.dev(), it.ino())))
    }
}
