//! Under `--in-place`, lists where ranks move the user's files, so that the node can bring back those
//! that are left in `$TMPDIR`. Programs try `rename` before they copy a file and remove it.

use std::{
    env,
    ffi::c_int,
    fs::File,
    io::{self, Write},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use gridspan_rank::protocol::{IN_PLACE_VARIABLE, MOVES_VARIABLE};

static FOLDERS: OnceLock<Folders> = OnceLock::new();

struct Folders {
    users: Vec<PathBuf>,
    /// Its path is that of `$TMPDIR`, with an extension.
    list: PathBuf,
}

/// A path, with the descriptor of the folder that it starts from.
pub type Name<'a> = (c_int, &'a Path);

pub fn initialize() {
    let Some(list) = env::var_os(MOVES_VARIABLE) else { return };
    let users =
        env::var(IN_PLACE_VARIABLE).unwrap_or_default().lines().map(PathBuf::from).collect();
    FOLDERS.get_or_init(|| Folders { users, list: list.into() });
}

/// Comes before a `rename`, which must fail if this does.
pub fn note(from: Name, to: Name) -> io::Result<()> {
    let is_within_a_folder = from.0 == to.0 && from.1.parent() == to.1.parent();
    let Some(folders) = FOLDERS.get().filter(|_| !is_within_a_folder) else { return Ok(()) };
    let (Some(from), Some(to)) = (real_path(from), real_path(to)) else { return Ok(()) };
    let is_users = folders.users.iter().any(|folder| from.starts_with(folder));
    let temporary = folders.list.with_extension("");
    let is_to_scratch = to.ancestors().skip(1).any(|above| above == temporary);
    // `mv` begins by trying the name of the folder that it moves a file into.
    if is_users && is_to_scratch && (from.is_dir() || !to.is_dir()) {
        let mut list = File::options().append(true).create(true).open(&folders.list)?;
        list.write_all(&[to.as_os_str().as_bytes(), b"\0"].concat())?;
    }
    Ok(())
}

/// Follows every link but the last part's.
fn real_path((folder, path): Name) -> Option<PathBuf> {
    let start =
        if folder == libc::AT_FDCWD { ".".into() } else { format!("/proc/self/fd/{folder}") };
    let path = Path::new(&start).join(path);
    Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
}
