//! `--in-place`: ranks work directly in the user's folders, in their site's own file system.

use anyhow::{Context, Result, bail, ensure};
use gridspan_executor::sandbox::Policy;
use gridspan_model::mpi::InPlace;
use gridspan_protocol::client_api::Marks;
use gridspan_storage::base::find_secret;

use super::RankLauncher;
use crate::{pin, tasks::blocking};

/// Opens to the ranks the folders that their user has marked, and so may write.
pub async fn grant(launcher: &RankLauncher, terms: &InPlace, policy: &mut Policy) -> Result<()> {
    let name = launcher.spec.work.mark.clone().context("the job's folders are not marked")?;
    let folders = [&terms.writable[..], &terms.readable].concat();
    for folder in &folders {
        ensure!(
            policy.may_grant(folder),
            "ranks may not work in {}: it is missing here, all may write in it, or it holds or lies \
             in what the site hides, such as Gridspan's keys. Use a folder of its own",
            folder.display()
        );
    }
    let marks = Marks { folders, name, user: launcher.spec.owner };
    let pinned = blocking(move || pin(&marks)).await;
    policy.pinned = pinned.context("this node does not see the job's folders")?;
    // The node's account may see keys that the user, who has looked too, does not.
    let writable = terms.writable.clone();
    if let Some(folder) =
        blocking(|| writable.into_iter().find(|it| find_secret(it).is_some())).await
    {
        bail!("ranks may not work in {}: it holds keys. Use a folder of its own", folder.display());
    }
    policy.writable.extend(terms.writable.iter().cloned());
    policy.readable.extend(terms.readable.iter().cloned());
    Ok(())
}
