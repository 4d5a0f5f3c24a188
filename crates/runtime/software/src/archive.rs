//! The one format that travels: a tar archive, sorted by name and compressed with Zstandard.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Component, Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tar::{Builder, EntryType, Header};

use crate::{
    refusal::refusal,
    tree::{Entry, Tree},
};

/// About 300 MB/s on one core, which is more than the links carry.
const COMPRESSION_LEVEL: i32 = 3;

/// The time of every member, so that equal files make equal archives: the start of 2000.
const FIXED_TIME: u64 = 946_684_800;

pub fn write(tree: &Tree, sink: impl Write) -> Result<()> {
    let mut encoder = zstd::Encoder::new(sink, COMPRESSION_LEVEL)?;
    encoder.include_checksum(true)?;
    let mut builder = Builder::new(encoder);
    for (name, entry) in tree {
        append(&mut builder, name, entry).with_context(|| name.display().to_string())?;
    }
    Ok(builder.into_inner()?.finish()?.flush()?)
}

fn append(builder: &mut Builder<impl Write>, name: &Path, entry: &Entry) -> Result<()> {
    let mut header = Header::new_gnu();
    header.set_mtime(FIXED_TIME);
    header.set_mode(0o755);
    header.set_size(0);
    match entry {
        Entry::Folder => {
            header.set_entry_type(EntryType::Directory);
            builder.append_data(&mut header, name, io::empty())?;
        }
        Entry::Link(target) => {
            header.set_entry_type(EntryType::Symlink);
            builder.append_link(&mut header, name, target)?;
        }
        Entry::Bytes(bytes) => {
            header.set_size(bytes.len() as u64);
            builder.append_data(&mut header, name, &bytes[..])?;
        }
        Entry::File(path) => {
            let file = File::open(path)?;
            let before = file.metadata()?;
            header.set_size(before.len());
            header.set_mode(if before.permissions().mode() & 0o111 == 0 { 0o644 } else { 0o755 });
            // Python ignores a module's bytecode if the module has another time, and a kernel
            // cannot write new bytecode. Every start would compile every module again.
            if name.extension().is_some_and(|it| it == "py") {
                header.set_mtime(before.mtime().max(0) as u64);
            }
            builder.append_data(&mut header, name, (&file).take(before.len()))?;
            let stamp = |it: &fs::Metadata| (it.len(), it.mtime(), it.mtime_nsec());
            ensure!(stamp(&file.metadata()?) == stamp(&before), "it changed while it was read");
        }
    }
    Ok(())
}

/// Whether it would take no more than so much of a file system in memory.
pub fn fits_in(archive: &Path, mut room_bytes: u64) -> io::Result<bool> {
    const PAGE_BYTES: u64 = 4096;
    for entry in tar::Archive::new(zstd::Decoder::new(File::open(archive)?)?).entries()? {
        match room_bytes.checked_sub(entry?.size().saturating_add(PAGE_BYTES)) {
            Some(left) => room_bytes = left,
            None => return Ok(false),
        }
    }
    Ok(true)
}

/// Unpacks into a new folder. The archive is a user's: nothing is written outside the folder, and
/// no owner, device or special permission is made. Returns the paths that it has made.
pub fn unpack(archive: &Path, folder: &Path) -> io::Result<Vec<PathBuf>> {
    fs::create_dir(folder)?;
    let mut made = Vec::new();
    let mut archive = tar::Archive::new(zstd::Decoder::new(File::open(archive)?)?);
    for entry in archive.entries()? {
        let mut entry = entry?;
        match entry.header().entry_type() {
            EntryType::Regular | EntryType::Symlink => {}
            EntryType::Directory if entry.header().mode()? == 0o755 => {}
            _ => return Err(refusal("the archive was not packed by Gridspan")),
        }
        let is_made = entry.unpack_in(folder).map_err(|error| match error.kind() {
            io::ErrorKind::InvalidFilename => refusal("one of its paths is too long"),
            _ => error,
        })?;
        if is_made {
            let name = entry.path()?;
            let parts = name.components().filter(|part| matches!(part, Component::Normal(_)));
            made.push(folder.components().chain(parts).collect());
        }
    }
    // The checksum follows the last member.
    io::copy(&mut archive.into_inner(), &mut io::sink())?;
    Ok(made)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_that_is_too_long_for_the_node_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let archive = folder.path().join("archive");
        let tree = Tree::from([("n".repeat(300).into(), Entry::Bytes(Vec::new()))]);
        write(&tree, File::create(&archive).unwrap()).unwrap();
        let error = unpack(&archive, &folder.path().join("tree")).unwrap_err();
        assert!(crate::is_refusal(&error), "{error}");
    }
}
