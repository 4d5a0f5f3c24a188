//! The files outside a job that its command names, and that ranks therefore read on their own node.
//!
//! One that the user has must have the user's bytes. Of any other the log admits one version for
//! the whole job, as it does for a divisible job's kernels. No checkpoint or result is listed before
//! that, or without a look at the files' stamps.

use std::{
    collections::BTreeMap,
    fs::{File, Metadata},
    io::Read,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use gridspan_executor::sandbox::View;
use gridspan_model::Digest;
use gridspan_protocol::recovery::Installation;
use gridspan_storage::stamp;
use tokio::sync::Mutex;

use super::RankLauncher;
use crate::{identify, tasks::blocking};

/// What one rank launcher has seen of the files, by the paths that the command gives.
#[derive(Default)]
pub struct Named(Mutex<BTreeMap<PathBuf, Seen>>);

struct Seen {
    stamp: u64,
    is_checked: bool,
}

/// How far a job has come.
#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    /// Only the user's own files are checked, since ranks wait meanwhile.
    Starting,
    Running,
    /// Only now is it known which of the files that ranks may write were their inputs.
    Ended,
}

/// A file may be missing here, which a program notices. It may not be another file.
pub async fn check(launcher: &RankLauncher, stage: Stage) -> Result<()> {
    let (work, view) = (&launcher.spec.work, launcher.view()?);
    let mut known = launcher.named.0.lock().await;
    for path in &work.named {
        let Some((place, metadata)) = find(view, path) else { continue };
        let (stamp, may_write) = (stamp::of(&metadata), view.may_write(&place));
        if stage == Stage::Starting {
            known.insert(path.clone(), Seen { stamp, is_checked: false });
        }
        let unmoved = known.get(path).filter(|seen| seen.stamp == stamp);
        let is_output = may_write && unmoved.is_none();
        if is_output || unmoved.is_some_and(|seen| seen.is_checked) {
            continue;
        }
        if let Some(pin) = work.pins.get(path) {
            // Ranks on other nodes may be writing to it already.
            let is_at_home = work.origin().is_none_or(|site| site == launcher.site());
            let is_users_own =
                metadata.ino() == pin.inode && (stamp == pin.stamp || is_at_home && may_write);
            ensure!(
                is_users_own || digest(place).await.ok() == Some(pin.blob.digest),
                "{} is another file at {} than yours was when you submitted the job: make it the \
                 same, or leave that site out with --sites",
                path.display(),
                launcher.site()
            );
        } else if stage == Stage::Starting || may_write && stage != Stage::Ended {
            continue;
        } else if !is_program(&place, &metadata)
            && let Ok(digest) = digest(place).await
        {
            let found = Installation { build: None, files: [(path.clone(), digest)].into() };
            ensure!(
                launcher.node.services.admit(launcher.gang.job, found).await,
                "{} differs between the job's nodes, or has changed since the job began: make it \
                 the same everywhere, or put it in your folder",
                path.display()
            );
        }
        known.insert(path.clone(), Seen { stamp, is_checked: true });
    }
    Ok(())
}

/// Where the file is on this host, if ranks can see it and it is not their own scratch.
fn find(view: &View, path: &Path) -> Option<(PathBuf, Metadata)> {
    let place = view.resolve(path).ok().filter(|place| !place.starts_with(view.temporary()))?;
    let metadata = place.metadata().ok().filter(Metadata::is_file)?;
    Some((place, metadata))
}

/// Each site may have its own build of a program. Data is often marked as executable too.
fn is_program(path: &Path, metadata: &Metadata) -> bool {
    let mut start = [0; 4];
    metadata.mode() & 0o111 != 0
        && File::open(path).and_then(|mut file| file.read_exact(&mut start)).is_ok()
        && (start == *b"\x7fELF" || start.starts_with(b"#!"))
}

async fn digest(path: PathBuf) -> Result<Digest> {
    blocking(move || Ok(identify(&path)?.digest)).await
}
