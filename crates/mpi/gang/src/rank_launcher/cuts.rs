//! A node's part in taking a checkpoint.

use std::{io, sync::atomic::Ordering::Relaxed};

use anyhow::{Context, Result};
use gridspan_model::mpi::{Rank, Trigger};
use gridspan_transport::wire;
use tokio::io::AsyncWriteExt;

use super::{RankLauncher, reads, snapshots};
use crate::protocol::{ChannelToProxy, FromRankLauncher, Sweep};

/// Serves `gridspan_checkpoint()`. Returns once all ranks have called it, or one never will.
pub async fn join(launcher: &RankLauncher, rank: Rank) {
    if let Err(error) = hand_in(launcher, rank).await {
        return give_up(launcher, error).await;
    }
    let arrival = ChannelToProxy::Arrive(rank, launcher.unflushed.take_objection(rank));
    let meet = async { wire::read(&mut launcher.mux.open(&arrival).await?).await };
    // Without its site proxy, the rank is about to be killed.
    let Ok(()) = meet.await else { return std::future::pending().await };
}

/// For when all the ranks here have exited and their files are published. Returns the checkpoint from
/// which the job is to be run again, if a rank anywhere has asked for that.
pub async fn exit(launcher: &RankLauncher, wants_rerun: bool) -> Option<u64> {
    launcher.spec.work.rerun_code?;
    for &rank in launcher.spec.ranks.keys() {
        if let Err(error) = snapshots::take(launcher, rank).await {
            give_up(launcher, error).await;
        }
    }
    let exit = ChannelToProxy::Exit { wants_rerun };
    let meet = async { wire::read(&mut launcher.mux.open(&exit).await?).await };
    // Without its site proxy, the rank launcher is about to end.
    let Ok(rerun_from) = meet.await else { return std::future::pending().await };
    rerun_from
}

async fn hand_in(launcher: &RankLauncher, rank: Rank) -> Result<()> {
    require_room(launcher).await?;
    if launcher.spec.work.trigger == Trigger::Call {
        snapshots::take(launcher, rank).await?;
    }
    if let Some(folder) = launcher.folder.get() {
        folder.return_copy(rank, false).await?;
        folder.publish_for(Some(rank)).await;
    }
    launcher.flushes.mark_restart_point(Some(rank)).await;
    Ok(())
}

/// A rank here will call `gridspan_checkpoint()` no more, so no other may wait for it.
pub async fn leave(launcher: &RankLauncher) {
    if !launcher.has_left.swap(true, Relaxed)
        && let Ok(mut proxy) = launcher.mux.open(&ChannelToProxy::Leave).await
    {
        let _ = proxy.shutdown().await;
    }
}

/// Why the restart files that seem finished must not make a checkpoint now.
pub async fn objection(launcher: &RankLauncher) -> Option<String> {
    let folder = launcher.folder.get()?;
    if folder.keeps_restart_file_open().await {
        let why = "a restart file was still open when the next was begun, and may not be whole";
        return Some(format!("{why}. Close it first"));
    }
    launcher.unflushed.lasting_objection(folder).await
}

pub async fn obey(launcher: &RankLauncher, sweep: Sweep) {
    if let Some(folder) = launcher.folder.get() {
        folder.write_through(sweep == Sweep::Prepare);
        if sweep == Sweep::Arm {
            folder.withdraw_permits(None);
            launcher.flushes.mark_restart_point(None).await;
        }
        if matches!(sweep, Sweep::Arm | Sweep::Prepare) {
            folder.publish_for(None).await;
        }
    }
    let Sweep::Taken(number) = sweep else { return };
    let outputs = launcher.flushes.mark_checkpoint(number).await;
    let file = async {
        require_room(launcher).await?;
        snapshots::file(launcher, number, outputs).await
    };
    if let Err(error) = file.await {
        return give_up(launcher, error).await;
    }
    reads::require_admitted(launcher).await;
    launcher.say(FromRankLauncher::Taken(number)).await;
    snapshots::wait_for_room(launcher).await;
}

/// A write that failed for lack of room leaves a file that is cut short, and closes well.
async fn require_room(launcher: &RankLauncher) -> Result<()> {
    if launcher.may_have_lacked_room().await {
        // The error itself must tell, since the disk may have room again when it is judged.
        return Err(io::Error::from_raw_os_error(libc::ENOSPC)).context("the node's disk is full");
    }
    Ok(())
}

/// Never returns.
async fn give_up(launcher: &RankLauncher, error: anyhow::Error) {
    launcher.give_up_on_disk(error.context("a checkpoint could not be taken")).await;
    std::future::pending().await
}
