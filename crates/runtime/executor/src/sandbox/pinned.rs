//! Folders that a user names, and could exchange for others between their check and their mount.

use std::{
    fs::{File, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::PathBuf,
};

use anyhow::{Result, ensure};

use super::{Policy, View, view::Access};

/// One of a policy's `readable` or `writable`. The sandbox starts only if it gets this very folder.
#[derive(Clone, Debug)]
pub struct Pinned {
    pub(super) path: PathBuf,
    identity: (u64, u64),
}

impl Pinned {
    /// `checked` is the folder at `path`, which has no links in it.
    pub fn new(path: PathBuf, checked: &File) -> io::Result<Self> {
        let about = checked.metadata()?;
        Ok(Self { path, identity: (about.dev(), about.ino()) })
    }

    /// Fails if the view has followed a link to somewhere else.
    pub(super) fn confirm_rule(&self, policy: &Policy, view: &View) -> Result<()> {
        let is_writable = policy.writable.contains(&self.path);
        let access = if is_writable { Access::Writable } else { Access::Readable };
        self.expect(view.rules.contains(&(self.path.clone(), access)))
    }

    /// `granted` describes what programs have been given.
    pub(super) fn confirm(&self, granted: &Metadata) -> Result<()> {
        self.expect((granted.dev(), granted.ino()) == self.identity)
    }

    fn expect(&self, is_same: bool) -> Result<()> {
        ensure!(is_same, "{} was replaced while the job started", self.path.display());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use super::*;

    #[test]
    fn a_folder_that_is_exchanged_for_a_link_or_another_folder_is_noticed() {
        let top = tempfile::tempdir().unwrap();
        let [mine, aside, theirs] =
            ["mine", "aside", "theirs"].map(|name| top.path().canonicalize().unwrap().join(name));
        [&mine, &theirs].into_iter().try_for_each(fs::create_dir).unwrap();
        let pinned = Pinned::new(mine.clone(), &File::open(&mine).unwrap()).unwrap();
        let policy = Policy { writable: vec![mine.clone()], ..Policy::default() };
        let checks = || {
            let rule = pinned.confirm_rule(&policy, &policy.view());
            (rule.is_ok(), pinned.confirm(&mine.metadata().unwrap()).is_ok())
        };
        assert_eq!(checks(), (true, true));
        fs::rename(&mine, aside).unwrap();
        symlink(&theirs, &mine).unwrap();
        assert_eq!(checks(), (false, false));
        fs::remove_file(&mine).and_then(|()| fs::rename(theirs, &mine)).unwrap();
        assert_eq!(checks(), (true, false));
    }
}
