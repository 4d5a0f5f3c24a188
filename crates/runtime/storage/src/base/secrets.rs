//! Keys that no job may read or write. This one list guards inputs, uploads, archives and the shared
//! folder. Folders that a sandbox is shown, as exports or with `--in-place`, are searched for them.

use std::{
    collections::HashSet,
    env,
    ffi::OsStr,
    fs::{File, Metadata},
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

/// Keys lie near the top of their folders, and caches further down.
const DEPTH: usize = 2;

/// Whether the file or folder at this path, which has no link on its way, is a secret by its name.
pub fn is_secret(real: &Path) -> bool {
    real.iter().any(|part| CREDENTIALS.iter().any(|name| part == *name))
        || test_for(real.file_name().unwrap_or_default()).is_some_and(|holds| holds(real))
}

/// What decides whether something of this name is a secret, if it may be one.
pub(super) fn test_for(name: &OsStr) -> Option<fn(&Path) -> bool> {
    let name = name.to_string_lossy();
    // A key is written as `.NAME.NUMBER` first, which a crash can leave behind.
    let is_named = |key: &str| {
        let after_key = name.strip_prefix('.').and_then(|rest| rest.strip_prefix(key));
        name == key || after_key.is_some_and(|rest| rest.starts_with('.'))
    };
    if CREDENTIALS.contains(&&*name) || ROOT_KEYS.into_iter().any(is_named) {
        Some(|_| true)
    } else if is_named(MEMBER_KEY) {
        Some(|real| real.with_file_name(ROOT_CERTIFICATE).exists())
    } else {
        name.ends_with(".secret").then_some(is_site_secret)
    }
}

fn is_site_secret(real: &Path) -> bool {
    let (mut start, flags) = ([0; SITE_SECRET_START.len()], libc::O_NONBLOCK | libc::O_NOFOLLOW);
    let file = File::options().read(true).custom_flags(flags).open(real);
    file.and_then(|mut it| it.read_exact(&mut start)).is_ok() && start == SITE_SECRET_START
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
