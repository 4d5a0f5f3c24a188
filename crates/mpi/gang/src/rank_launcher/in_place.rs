//! `--in-place`: ranks work directly in the user's folders, in their site's own file system.

use std::{
    fs::{self, File},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::PathBuf,
};

use anyhow::{Context, Result, bail, ensure};
use gridspan_executor::sandbox::{Isolation, Pinned, Policy};
use gridspan_model::mpi::InPlace;
use gridspan_protocol::client_api::Marks;
use gridspan_storage::base::find_secret;

use super::{
    RankLauncher,
    colleagues::{Account, Excess, MOST_SEARCHED},
};
use crate::{pin, tasks::blocking};

/// Each takes a mount.
const MOST_WITHHELD: usize = 1000;

/// Opens to the ranks the folders that their user has marked, and so may write.
/// Returns the working directory.
pub async fn grant(launcher: &RankLauncher, terms: &InPlace, policy: &mut Policy) -> Result<File> {
    let name = terms.mark.as_ref().or(launcher.spec.work.mark.as_ref());
    let name = name.cloned().context("the job's folders are not marked")?;
    let folders = [&terms.writable[..], &terms.readable].concat();
    for folder in &folders {
        ensure!(
            policy.may_grant(folder),
            "ranks may not work in {}: it is missing here, all may write in it, or it holds or lies \
             in what the site hides, such as Gridspan's keys. Use a folder of its own",
            folder.display()
        );
    }
    let marks = Marks { folders: folders.clone(), name: name.clone(), user: launcher.spec.owner };
    let pinned = blocking(move || pin(&marks)).await;
    let (pinned, opened): (_, Vec<_>) =
        pinned.context("this node does not see the job's folders")?.into_iter().unzip();
    policy.pinned = pinned;
    let directory = opened.into_iter().next().filter(|_| !terms.writable.is_empty());
    let directory = directory.context("the job has no working directory")?;
    // The node's account may see keys that the user, who has looked too, does not.
    let writable = terms.writable.clone();
    if let Some(folder) =
        blocking(|| writable.into_iter().find(|it| find_secret(it).is_some())).await
    {
        bail!("ranks may not work in {}: it holds keys. Use a folder of its own", folder.display());
    }
    for folder in folders {
        let is_writable = terms.writable.contains(&folder);
        let (name, mut narrowed) = (name.clone(), policy.clone());
        *policy = blocking(move || {
            withhold(folder, &name, is_writable, &mut narrowed).map(|()| narrowed)
        })
        .await?;
    }
    policy.writable.extend(terms.writable.iter().cloned());
    policy.readable.extend(terms.readable.iter().cloned());
    Ok(directory)
}

/// Keeps from the ranks what the account that made the `mark` could not read or change itself.
fn withhold(folder: PathBuf, mark: &str, is_writable: bool, policy: &mut Policy) -> Result<()> {
    let (mark, nodes) =
        (folder.join(mark).symlink_metadata()?, rustix::process::geteuid().as_raw());
    if policy.isolation == Isolation::None || mark.uid() == 0 {
        return Ok(());
    }
    let listed =
        Vec::from_iter(policy.exports.iter().chain(&policy.common).flat_map(fs::canonicalize));
    let found = Account::of(&mark, &folder.metadata()?, nodes).excesses(
        &folder,
        is_writable,
        nodes,
        &listed,
        MOST_SEARCHED,
    );
    let found = found.with_context(|| {
        format!(
            "ranks may not work in {}: it holds over {MOST_SEARCHED} files and folders, too many to \
             search for other accounts' own. Use a folder of its own",
            folder.display()
        )
    })?;
    // Landlock would close the folder around it too.
    let can_withhold = policy.isolation == Isolation::Namespaces && found.len() <= MOST_WITHHELD;
    for (path, excess) in found {
        match excess {
            Excess::Writing | Excess::Regained if can_withhold => {
                let flags = libc::O_PATH | libc::O_NOFOLLOW;
                let opened = File::options().read(true).custom_flags(flags).open(&path)?;
                policy.pinned.push(Pinned::new(path.clone(), &opened)?);
                match excess {
                    Excess::Writing => policy.readable.push(path),
                    _ => policy.writable.push(path),
                }
            }
            // What is hidden seems empty, and the user may have a right that the node cannot see.
            _ => bail!(
                "ranks may not work in {}: {} is another account's, and more open to the nodes \
                 than to {}. Use a folder of its own, or leave --in-place out",
                folder.display(),
                path.display(),
                if mark.uid() == nodes { "everybody" } else { "you" }
            ),
        }
    }
    Ok(())
}
