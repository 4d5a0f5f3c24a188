//! Gives kernels every folder's names in the order of their bytes.
//!
//! Each file system has an order of its own, and on ext4 each disk. A kernel that takes the nth name of
//! a listing, or adds up files as they are listed, would otherwise compute something else on each host.

use std::{collections::BTreeMap, ffi::CString, fs, mem::MaybeUninit, os::fd::OwnedFd};

use rustix::{
    fs::{FileType, PROC_SUPER_MAGIC, RawDir, SeekFrom, fstat, fstatfs, seek},
    io::Errno,
};

use super::{
    ProcessWatch, View,
    mounts::path_of,
    seccomp::{Answer, Call},
};

/// Bounds the owner's memory. A program may go back in a listing that it has finished, or leave one
/// unfinished, and the owner does not see it closed. So finished ones go first, and then the oldest.
const MOST_FINISHED_NAMES: usize = 20_000;
const MOST_NAMES: usize = 2_000_000;

/// Every file system takes an offset below this for a folder.
const MOST_OFFSET: u64 = i32::MAX as u64;

/// What comes before the name in a `linux_dirent64`.
const HEADER_BYTES: usize = 19;

/// The listings that one sandbox's programs have begun. Each has a range of offsets to itself, so a
/// descriptor's offset says which listing it reads, and how far it has come.
#[derive(Default)]
pub(super) struct Listings {
    by_start: BTreeMap<u64, Listing>,
    last_offset: u64,
    names: usize,
}

struct Listing {
    /// The folder's device and inode.
    folder: (u64, u64),
    /// With each one's inode and type.
    names: Vec<(CString, u64, u8)>,
    is_finished: bool,
}

impl Listings {
    /// `None` unless the call lists a folder.
    pub(super) fn answer(
        &mut self,
        call: &Call,
        processes: &ProcessWatch,
        view: &View,
    ) -> Option<Result<Answer, Errno>> {
        (call.is_native && call.number == libc::SYS_getdents64).then_some(())?;
        Some(match call.descriptor().and_then(|folder| folder.copy()) {
            // A view's names are in order already, and the owner must never wait for its own mount.
            Ok(folder) if is_in_view(&folder, view) => Ok(Answer::Proceeds),
            Ok(folder) => self.list(call, &folder),
            // The call fails by itself, or the trace has found the program unreadable.
            Err(Errno::BADF | Errno::PERM) => Ok(Answer::Proceeds),
            Err(error) => {
                processes.note_oversight(error.into());
                Err(error)
            }
        })
    }

    fn list(&mut self, call: &Call, folder: &OwnedFd) -> Result<Answer, Errno> {
        let about = fstat(folder)?;
        // What `/proc` lists depends on who asks.
        if FileType::from_raw_mode(about.st_mode) != FileType::Directory
            || fstatfs(folder)?.f_type == PROC_SUPER_MAGIC
        {
            return Ok(Answer::Proceeds);
        }
        let id = (about.st_dev, about.st_ino);
        let mut offset = match seek(folder, SeekFrom::Current(0))? {
            0 => self.begin(Listing { folder: id, names: names_in(folder)?, is_finished: false }),
            offset => offset,
        };
        let found = self.by_start.range_mut(..=offset).next_back();
        let (&start, listing) =
            found.filter(|(_, known)| known.folder == id).ok_or(Errno::STALE)?;
        let rest = listing.names.get((offset - start) as usize..).ok_or(Errno::STALE)?;
        listing.is_finished = rest.is_empty();
        let mut records = Vec::new();
        for (name, inode, kind) in rest {
            let bytes = (HEADER_BYTES + name.as_bytes_with_nul().len()).next_multiple_of(8);
            let end = records.len() + bytes;
            if end > call.arguments[2] as u32 as usize {
                break;
            }
            offset += 1;
            records.extend(inode.to_ne_bytes().into_iter().chain(offset.to_ne_bytes()));
            records.extend((bytes as u16).to_ne_bytes().into_iter().chain([*kind]));
            records.extend(name.as_bytes());
            records.resize(end, 0);
        }
        if records.is_empty() && !rest.is_empty() {
            seek(folder, SeekFrom::Start(offset))?;
            return Err(Errno::INVAL);
        }
        call.write(call.arguments[1], &records)?;
        seek(folder, SeekFrom::Start(offset))?;
        Ok(Answer::Returns(records.len() as _))
    }

    /// Returns its first offset.
    fn begin(&mut self, listing: Listing) -> u64 {
        if self.names > MOST_FINISHED_NAMES {
            self.by_start.retain(|_, listing| !listing.is_finished);
            self.names = self.by_start.values().map(|listing| listing.names.len()).sum();
        }
        while self.names > MOST_NAMES
            && let Some((_, oldest)) = self.by_start.pop_first()
        {
            self.names -= oldest.names.len();
        }
        let count = listing.names.len() as u64;
        let start = if self.last_offset + count < MOST_OFFSET { self.last_offset + 1 } else { 1 };
        self.last_offset = start + count;
        for (_, overtaken) in self.by_start.extract_if(start..=self.last_offset, |_, _| true) {
            self.names -= overtaken.names.len();
        }
        self.names += listing.names.len();
        self.by_start.insert(start, listing);
        start
    }
}

fn is_in_view(folder: &OwnedFd, view: &View) -> bool {
    view.has_served_folders()
        && fs::read_link(path_of(folder)).is_ok_and(|path| view.is_served(&path))
}

fn names_in(folder: &OwnedFd) -> Result<Vec<(CString, u64, u8)>, Errno> {
    let mut buffer = [MaybeUninit::uninit(); 32 << 10];
    let mut entries = RawDir::new(folder, &mut buffer);
    let mut names = Vec::new();
    while let Some(entry) = entries.next().transpose()? {
        let kind = match entry.file_type() {
            FileType::Unknown => libc::DT_UNKNOWN,
            known => (known.as_raw_mode() >> 12) as u8,
        };
        names.push((entry.file_name().to_owned(), entry.ino(), kind));
    }
    // Some programs skip the first two unseen.
    let is_child = |name: &CString| !matches!(name.as_bytes(), b"." | b"..");
    names.sort_by(|one, other| (is_child(&one.0), &one.0).cmp(&(is_child(&other.0), &other.0)));
    Ok(names)
}
