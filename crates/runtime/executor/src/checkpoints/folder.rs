//! One attempt's `$GRIDSPAN_CHECKPOINT`.
//!
//! It is filled outside the sandbox and then moved in, and is afterwards reached only by its descriptor.
//! So a kernel cannot lead the node elsewhere by a link.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use gridspan_collect::State;
use gridspan_kernel::checkpoint::{DONE, NOTICE, STATE, VARIABLE};
use rustix::fs::{AtFlags, Mode, OFlags, openat, statat};

use super::declarations::{Declaration, Declarations};
use crate::ScratchFolder;

/// The folder, in a kernel's home. Dropping this takes it away.
pub(crate) struct Folder {
    path: PathBuf,
    opened: Arc<File>,
    declarations: io::Result<Declarations>,
    /// Beside the sandbox, on the same file system. `None` while this is dropped.
    outside: Option<ScratchFolder>,
}

impl Folder {
    /// With the state that is `restored`. It blocks.
    pub(super) fn create(scratch: &Path, home: &Path, restored: Option<&File>) -> io::Result<Self> {
        let outside = ScratchFolder::new("checkpoint-", scratch)?;
        let draft = outside.path().join("folder");
        fs::create_dir(&draft)?;
        restored.map(|archive| State::unpack(archive, &draft)).transpose()?;
        let opened = Arc::new(File::open(&draft)?);
        let declarations = Declarations::watch(opened.clone());
        // `--collect` takes no such name. A warm kernel may still be at an abandoned chunk's folder.
        let path = home.join(format!(".gridspan-checkpoint-{:08x}", rand::random::<u32>()));
        fs::rename(draft, &path)?;
        Ok(Self { path, opened, declarations, outside: Some(outside) })
    }

    pub(crate) fn variable(&self) -> (String, String) {
        (VARIABLE.into(), self.path.to_string_lossy().into())
    }

    /// For kernels that use Gridspan's library. It fails if the last notice is still there.
    pub(super) fn leave_notice(&self) {
        let flags = OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY | OFlags::CLOEXEC;
        let _ = openat(&self.opened, NOTICE, flags, Mode::RUSR | Mode::WUSR);
    }

    pub(super) fn is_done(&self) -> bool {
        statat(&self.opened, DONE, AtFlags::SYMLINK_NOFOLLOW).is_ok()
    }

    pub(super) fn declaration(&self) -> Option<Declaration> {
        self.declarations.as_ref().ok()?.standing()
    }

    pub(super) fn why_unwatched(&self) -> Option<&io::Error> {
        self.declarations.as_ref().err()
    }

    /// The archive of what was declared, unless the kernel has changed that since.
    pub(super) async fn pack(&self, declaration: Declaration) -> io::Result<Option<File>> {
        let state = State::open(&self.opened, STATE.as_ref());
        let about = state.as_ref().ok().map(State::metadata).transpose()?;
        if self.declaration() != Some(declaration) {
            return Ok(None);
        }
        let state = state?;
        let outside = self.outside.as_ref().expect("it is not being dropped").path().to_owned();
        let pack = move || {
            let archive = tempfile::tempfile_in(outside)?;
            io::Result::Ok((state.pack(&archive)?, archive))
        };
        let (changed, archive) = match tokio::task::spawn_blocking(pack).await? {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            packed => packed?,
        };
        // No event tells of a change inside a folder. The last such change must precede the rename, or
        // this could be what is left of a state that is being removed.
        let is_as_declared = |(changed, about): (_, fs::Metadata)| match declaration.at {
            _ if about.is_file() => changed == (about.mtime(), about.mtime_nsec()),
            Some(declared) => changed <= declared,
            None => changed < (about.ctime(), about.ctime_nsec()),
        };
        Ok(changed.zip(about).is_some_and(is_as_declared).then_some(archive))
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        let outside = self.outside.take().expect("it is dropped once");
        let _ = fs::rename(&self.path, outside.path().join("folder"));
        // Removing a large file takes long.
        let _ = thread::Builder::new().spawn(move || drop(outside));
    }
}

#[cfg(test)]
mod tests {
    use std::{process::Command, time::Duration};

    use super::*;

    /// What the next attempt finds after this script, as lines of `path:content`.
    async fn kept_after(script: &str, later: &str) -> Option<String> {
        let scratch = tempfile::tempdir().unwrap();
        let shell = |folder: &Folder, script: &str| {
            let output =
                Command::new("sh").args(["-ec", script]).current_dir(&folder.path).output();
            assert!(output.as_ref().unwrap().status.success(), "{script}");
            String::from_utf8(output.unwrap().stdout).unwrap()
        };
        let folder = Folder::create(scratch.path(), scratch.path(), None).unwrap();
        shell(&folder, script);
        folder.declaration();
        // Files' times come from a clock that ticks every few milliseconds.
        tokio::time::sleep(Duration::from_millis(30)).await;
        shell(&folder, later);
        let archive = folder.pack(folder.declaration()?).await.ok()??;
        let next = Folder::create(scratch.path(), scratch.path(), Some(&archive)).unwrap();
        assert!(next.declaration().is_none(), "a restored state is no new checkpoint");
        Some(shell(&next, "grep -rH . state | sort"))
    }

    #[tokio::test]
    async fn only_what_was_renamed_and_then_left_alone_is_a_checkpoint() {
        let file = "echo 1 >new; mv new state";
        let folder = "mkdir -p new/deep; echo 1 >new/a; echo 2 >new/deep/b; mv new state";
        let cases = [
            (file, "", Some("state:1\n")),
            (file, "echo half >new", Some("state:1\n")),
            (file, "echo 2 >new; mv new state", Some("state:2\n")),
            (folder, "mkdir new", Some("state/a:1\nstate/deep/b:2\n")),
            ("echo 1 >state", "", None),
            ("mkdir state; echo 1 >state/a", "", None),
            (file, "echo 2 >>state", None),
            (folder, "rm state/a", None),
            (folder, "mkdir new; rm state/deep/b", None),
            (folder, "echo 3 >>state/deep/b", None),
            ("echo 1 >real; ln -s real new; mv new state", "", None),
            ("mkdir new; ln -s /etc/passwd new/a; mv new state", "", None),
            ("mkfifo new; mv new state", "", None),
        ];
        for (script, later, expected) in cases {
            assert_eq!(kept_after(script, later).await.as_deref(), expected, "{script}; {later}");
        }
    }
}
