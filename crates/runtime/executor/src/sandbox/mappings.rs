//! Makes a store through another process's mapping show in the stamp of a file of data.
//!
//! Only the first store to a clean page moves a file's times, and a page in memory is never cleaned.

use std::{
    fs::File,
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
    path::Path,
};

use gridspan_storage::exports::watch_mappings;
use rustix::fs::fstatfs;

/// Call it after taking the file's times, and before the file is read. Returns the digest of one whose
/// times would still show nothing. It blocks.
pub(super) fn watch(path: &Path) -> Option<u64> {
    let flags = libc::O_NONBLOCK | libc::O_NOCTTY;
    let file = File::options().read(true).custom_flags(flags).open(path).ok()?;
    file.metadata().ok().filter(|about| about.is_file())?;
    match fstatfs(&file).ok()?.f_type {
        // No lesser call reaches the file below.
        libc::OVERLAYFS_SUPER_MAGIC if is_on_a_disk(&file) => _ = file.sync_data(),
        libc::TMPFS_MAGIC | libc::OVERLAYFS_SUPER_MAGIC => {
            let digest = blake3::Hasher::new().update_reader(file).ok()?.finalize();
            return Some(u64::from_le_bytes(digest.as_bytes().as_chunks().0[0]));
        }
        _ => _ = watch_mappings(&file),
    }
    None
}

/// An overlay hides what its layers are, but passes on the question of how many extents a file has.
fn is_on_a_disk(file: &File) -> bool {
    const FS_IOC_FIEMAP: u32 = 0xC020_660B;
    // Of the first byte, with no flags and no room for the extents themselves.
    let mut request: [u64; 4] = [0, 1, 0, 0];
    // SAFETY: the request has the layout of `struct fiemap`, and nothing is written beyond it.
    unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP as _, &mut request) == 0 }
}

#[cfg(test)]
mod tests {
    use std::{
        fs,
        io::Read,
        process::{Command, Stdio},
    };

    use super::*;

    #[test]
    fn a_file_of_an_overlay_in_memory_is_known_by_its_bytes() {
        let folder = tempfile::tempdir().unwrap();
        let script = "mount -t tmpfs none $0; cd $0; mkdir lower upper work
            mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work none $0; echo; cat";
        let mut holder = Command::new("unshare");
        holder.args(["-Urm", "sh", "-ec", script]).arg(folder.path());
        let mut holder = holder.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        holder.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let table = format!("/proc/{}/root{}/table", holder.id(), folder.path().display());
        let [old, new] = ["old", "new"].map(|text| {
            fs::write(&table, text).unwrap();
            watch(table.as_ref())
        });
        holder.wait().unwrap();
        assert_ne!(old, new);
    }
}
