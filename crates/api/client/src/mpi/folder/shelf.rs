//! A **shelf** is a private folder from which files can be renamed into the user's folders, and to
//! which the user's files are moved instead of being removed or overwritten.
//!
//! The name of a file that is held there says where it was, and what it must be in order to go. So
//! a command can decide that after any interruption, when nobody can open the file any more.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use gridspan_model::folder::Original;
use rustix::{
    fs::{CWD, RenameFlags},
    io::Errno,
};

use super::{
    files::{identity_at, rename_to_new},
    target::{DRAFT_PREFIX, Place, Target, make_private_folder, remove_drafts_in, step},
};

const HELD_PREFIX: &str = "held";

/// The shelf of one file system.
pub struct Shelf {
    pub path: PathBuf,
    _folder: Option<Place>,
}

/// A file's inode, time of writing and length. Unlike its whole stamp, a rename leaves them alone.
#[derive(Clone, Copy, PartialEq)]
pub struct Fingerprint(u32, u64);

impl Fingerprint {
    pub fn of(file: &Original) -> Self {
        Self(file.stamp as u32, file.bytes)
    }
}

/// A file or a link on a shelf.
pub struct Held {
    pub file: PathBuf,
    /// The [`key`] of the path where it was.
    pub key: String,
    /// What the job replaced or removed there.
    pub expected: Option<Fingerprint>,
    /// It is a draft, and an interruption came before its exchange with the user's file.
    pub is_draft: bool,
}

pub fn key(path: &Path) -> String {
    blake3::hash(path.as_os_str().as_encoded_bytes()).to_hex()[..32].into()
}

impl Shelf {
    /// The shelf in one of the user's folders. The working directory's is in the state folder.
    pub fn of(target: &Target, folder: &Path) -> io::Result<Self> {
        if folder.as_os_str().is_empty() {
            return Ok(Self { path: target.shelf(), _folder: None });
        }
        let mut name = target.state.file_name().unwrap_or_default().to_owned();
        name.push("+shelf");
        let folder = target.folder(folder)?;
        Ok(Self { path: folder.path.join(name), _folder: Some(folder) })
    }

    /// Makes the shelf, and proves that a file can be moved from it into `folder` and back. That
    /// fails on another mount, under another quota, and where the user may not write.
    pub fn reach(&self, target: &Target, folder: &Path) -> io::Result<()> {
        make_private_folder(&self.path)?;
        let mut name = target.state.file_name().unwrap_or_default().to_owned();
        name.push("+probe");
        let (probe, folder) = (self.draft("probe"), target.folder(folder)?);
        File::create(&probe)?;
        fs::rename(&probe, folder.path.join(&name))?;
        fs::rename(folder.path.join(&name), &probe)
    }

    pub fn draft(&self, name: impl std::fmt::Display) -> PathBuf {
        self.path.join(format!("{DRAFT_PREFIX}{name}"))
    }

    /// Moves here whatever is at `place`, which is where `path` leads.
    pub fn hold(
        &self,
        path: &Path,
        place: &Path,
        expected: Option<Fingerprint>,
    ) -> io::Result<PathBuf> {
        let held = self.new_name(path, expected, 0);
        step();
        fs::rename(place, &held).map(|()| held)
    }

    /// Puts a draft from this shelf at `place`, and holds whatever was there. Where the file system
    /// can exchange two names, the name is never missing.
    pub fn install(
        &self,
        draft: &Path,
        (path, place): (&Path, &Path),
        expected: Option<Fingerprint>,
    ) -> io::Result<()> {
        let mut draft = draft.to_owned();
        loop {
            step();
            match rename_to_new(&draft, place) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                outcome => return outcome,
            }
            let (_, inode) = identity_at(&draft).ok_or(ErrorKind::NotFound)?;
            let held = self.new_name(path, expected, inode);
            fs::rename(&draft, &held)?;
            draft = held;
            step();
            let outcome =
                match rustix::fs::renameat_with(CWD, &draft, CWD, place, RenameFlags::EXCHANGE) {
                    Ok(()) => return Ok(()),
                    Err(Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP) => {
                        self.hold(path, place, expected).map(drop)
                    }
                    Err(error) => Err(error.into()),
                };
            outcome
                .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) })?;
        }
    }

    pub fn held(&self) -> io::Result<Vec<Held>> {
        if !self.path.symlink_metadata().is_ok_and(|it| it.is_dir()) {
            return Ok(Vec::new());
        }
        let parse = |found: fs::DirEntry| {
            let name = found.file_name().into_string().ok()?;
            let [HELD_PREFIX, key, stamp, bytes, draft, _] = Vec::from_iter(name.split('.'))[..]
            else {
                return None;
            };
            let expected = stamp.parse().ok().zip(bytes.parse().ok());
            let (file, expected) = (found.path(), expected.map(|it| Fingerprint(it.0, it.1)));
            let is_draft = identity_at(&file)
                .is_some_and(|(_, inode)| inode != 0 && draft.parse() == Ok(inode));
            Some(Held { file, key: key.into(), expected, is_draft })
        };
        fs::read_dir(&self.path)?.filter_map(|it| it.map(parse).transpose()).collect()
    }

    /// Removes the drafts, and the shelf too if it holds nothing else.
    pub fn clear(&self) {
        if self.path.symlink_metadata().is_ok_and(|it| it.is_dir()) {
            remove_drafts_in(&self.path);
            let _ = fs::remove_dir(&self.path);
        }
    }

    fn new_name(&self, path: &Path, expected: Option<Fingerprint>, draft_inode: u64) -> PathBuf {
        let expected =
            expected.map_or(".".into(), |Fingerprint(stamp, bytes)| format!("{stamp}.{bytes}"));
        let unique: u64 = rand::random();
        self.path.join(format!("{HELD_PREFIX}.{}.{expected}.{draft_inode}.{unique:x}", key(path)))
    }
}
