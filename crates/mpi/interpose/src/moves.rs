//! Under `--in-place`, a file that is moved to a folder which goes with the job first gets another
//! name in the user's folder. Programs try `rename` before they copy a file and remove it.

use std::{
    env,
    ffi::c_int,
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::OnceLock,
};

use gridspan_rank::protocol::{IN_PLACE_VARIABLE, KEPT_VARIABLE, SCRATCH_VARIABLE};

static FOLDERS: OnceLock<Folders> = OnceLock::new();

struct Folders {
    users: Vec<PathBuf>,
    scratch: Vec<PathBuf>,
    /// The name, in each of the user's folders, of the one that keeps the originals.
    kept: String,
}

/// A path, with the descriptor of the folder that it starts from.
pub type Name<'a> = (c_int, &'a Path);

pub fn initialize() {
    let Ok(kept) = env::var(KEPT_VARIABLE) else { return };
    let list = |name| env::var(name).unwrap_or_default().lines().map(PathBuf::from).collect();
    let (users, scratch) = (list(IN_PLACE_VARIABLE), list(SCRATCH_VARIABLE));
    FOLDERS.get_or_init(|| Folders { users, scratch, kept });
}

/// Comes before a `rename`, which must fail if this does.
pub fn keep_original(from: Name, to: Name) -> io::Result<()> {
    let is_within_a_folder = from.0 == to.0 && from.1.parent() == to.1.parent();
    let Some(folders) = FOLDERS.get().filter(|_| !is_within_a_folder) else { return Ok(()) };
    let (Some(from), Some(to)) = (real_path(from), real_path(to)) else { return Ok(()) };
    let (Some(top), Ok(about)) = (folders.enclosing(&from), from.symlink_metadata()) else {
        return Ok(());
    };
    let is_to_scratch = folders.scratch.iter().any(|folder| to.starts_with(folder))
        && folders.enclosing(&to).is_none();
    // `mv` begins by trying the name of the folder that it moves a file into.
    let is_first_try = to.is_dir() && !about.is_dir();
    let kept = top.join(&folders.kept);
    if !is_to_scratch || is_first_try || from.starts_with(&kept) {
        return Ok(());
    }
    let inside = from.strip_prefix(top).ok().filter(|inside| inside.file_name().is_some());
    let inside = inside.ok_or(io::Error::from_raw_os_error(libc::EBUSY))?;
    let keep_in = |set: PathBuf| {
        make_folder(&kept, 0o777)?;
        for above in Vec::from_iter(inside.ancestors().skip(1)).into_iter().rev() {
            make_folder(&set.join(above), top.join(above).metadata()?.mode())?;
        }
        let name = set.join(inside);
        link_all(&from, &name)?;
        name.parent().map_or(Ok(()), sync)
    };
    keep_in(kept.join("moved")).or_else(|error| match error.kind() {
        // Another file has been moved from the same place.
        io::ErrorKind::AlreadyExists | io::ErrorKind::NotADirectory => {
            keep_in(kept.join(format!("moved-{}", about.ino())))
        }
        _ => Err(error),
    })
}

impl Folders {
    fn enclosing(&self, path: &Path) -> Option<&PathBuf> {
        self.users.iter().filter(|folder| path.starts_with(folder)).max()
    }
}

/// Follows every link but the last part's.
fn real_path((folder, path): Name) -> Option<PathBuf> {
    let start =
        if folder == libc::AT_FDCWD { ".".into() } else { format!("/proc/self/fd/{folder}") };
    let path = Path::new(&start).join(path);
    Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
}

fn make_folder(path: &Path, mode: u32) -> io::Result<()> {
    match DirBuilder::new().mode(mode & 0o777 | 0o700).create(path) {
        Err(_) if path.symlink_metadata().is_ok_and(|there| there.is_dir()) => Ok(()),
        made => made.and_then(|()| path.parent().map_or(Ok(()), sync)),
    }
}

fn sync(folder: &Path) -> io::Result<()> {
    match File::open(folder)?.sync_all() {
        Err(error) if error.raw_os_error() == Some(libc::EINVAL) => Ok(()),
        outcome => outcome,
    }
}

/// A file that cannot be linked, such as another account's, is copied.
fn link_all(from: &Path, to: &Path) -> io::Result<()> {
    let about = from.symlink_metadata()?;
    if about.is_dir() {
        make_folder(to, about.mode())?;
        for entry in from.read_dir()? {
            let name = entry?.file_name();
            link_all(&from.join(&name), &to.join(name))?;
        }
        return sync(to);
    }
    match fs::hard_link(from, to) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            if to.symlink_metadata()?.ino() == about.ino() { Ok(()) } else { Err(error) }
        }
        Err(_) if about.is_file() => {
            fs::copy(from, to)?;
            let copy = File::open(to)?;
            copy.set_modified(about.modified()?)?;
            copy.sync_all()
        }
        Err(_) if about.is_symlink() => std::os::unix::fs::symlink(from.read_link()?, to),
        _ => Ok(()),
    }
}
