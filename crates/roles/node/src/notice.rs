//! A node's warning that it will be taken: `SIGUSR1` says so, and `SIGTERM` also has it leave.

use std::time::Duration;

use gridspan_executor::{Error, Task};
use gridspan_protocol::message::ChunkFault;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::watch,
    time::timeout,
};

use super::Context;

/// A batch system may signal a node's kernels before the node itself, but by less than this.
const SIGNALS_SPREAD: Duration = Duration::from_millis(500);

/// What a node has been told. It only ever rises.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Notice {
    None,
    /// It takes no more chunks, and hands over what it finishes.
    Given,
    /// It also leaves, once that is done or its grace is over.
    Stopping,
}

pub fn listen() -> watch::Receiver<Notice> {
    gridspan_executor::sandbox::pass_on_ignored_usr1();
    let mut warnings = signal(SignalKind::user_defined1()).expect("any process may catch SIGUSR1");
    let mut stops = signal(SignalKind::terminate()).expect("any process may catch SIGTERM");
    let (sender, notice) = watch::channel(Notice::None);
    tokio::spawn(async move {
        while *sender.borrow() < Notice::Stopping {
            let level = tokio::select! {
                _ = warnings.recv() => Notice::Given,
                _ = stops.recv() => Notice::Stopping,
            };
            if sender.send_replace(level) == Notice::None {
                tracing::info!(
                    "has been given notice, so it takes no more work and hands over its partials"
                );
            }
        }
        // Those who wait for a change must not take the sender's end for one.
        std::future::pending::<()>().await
    });
    notice
}

pub fn is_given(context: &Context) -> bool {
    *context.notice.borrow() > Notice::None
}

/// The signal that gives a node notice may reach its kernels too. An attempt is then not blamed for
/// failing, and does not count if it may have stopped early.
pub async fn require_undisturbed(
    context: &Context,
    task: &Task,
    ran: &Result<String, Error>,
) -> Result<(), ChunkFault> {
    let was_signalled = task.observed.was_signalled();
    if was_signalled {
        let mut notice = context.notice.clone();
        let _ = timeout(SIGNALS_SPREAD, notice.wait_for(|&level| level > Notice::None)).await;
    }
    match is_given(context) && (was_signalled || ran.is_err()) {
        true => Err(ChunkFault::Interrupted),
        false => Ok(()),
    }
}
