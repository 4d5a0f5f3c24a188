//! Has the job's register admit what the ranks read outside their folder.
//!
//! A node reports neither a checkpoint nor its ranks' end before that, so nothing is saved that has
//! mixed two versions of a file. It also asks from time to time, so that such a job fails early.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use gridspan_executor::sandbox::{Found, Sandbox, Sighted, Sightings, Trace};
use gridspan_model::job::Kernel;
use gridspan_protocol::reads::UNTRACEABLE;
use tokio::{sync::Mutex, time::sleep};
use tokio_util::sync::CancellationToken;

use super::RankLauncher;
use crate::protocol::FromRankLauncher;

/// The pause between two checks doubles, since programs read most as they start.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// A node's way to one job's register of reads.
pub trait Register: Send + Sync {
    /// What stands for the reads of ranks that are about to start, and are not traced.
    fn named(&self) -> BoxFuture<'_, Sightings>;

    fn admit(&self, sightings: Sightings) -> BoxFuture<'_, Result<(), Misread>>;

    /// The job's later ranks on this node are not to be traced, if it may run without.
    fn stop_tracing(&self);
}

/// Why work does not count, for what it has read.
#[derive(Debug)]
pub enum Misread {
    /// It may count if it is done again.
    Unsteady(String),
    Refused(String),
}

/// What one node's ranks read.
pub struct Reads {
    /// Held during a check, and for ever after one that has failed.
    turn: Mutex<()>,
    register: Box<dyn Register>,
    pub trace: Option<Trace>,
    /// Stands in for the trace if there is none.
    named: Vec<(Sighted, Found)>,
    /// The ranks have ended, and all is admitted.
    finished: CancellationToken,
}

/// For ranks that are about to start in this sandbox.
pub async fn watch(launcher: &Arc<RankLauncher>, sandbox: &Sandbox, command: Kernel) {
    let job = (launcher.gang.job, launcher.spec.owner.user());
    let services = launcher.node.services.clone();
    let register =
        services.register(job, command, sandbox.view().clone(), launcher.spec.work.site_builds);
    let trace = sandbox.trace.clone();
    // The search for the ranks' MPI has run in the sandbox too.
    trace.iter().for_each(Trace::restart);
    let named = if trace.is_some() { Vec::new() } else { register.named().await.paths };
    launcher.reads.get_or_init(|| Reads {
        turn: Mutex::default(),
        register,
        trace,
        named,
        finished: CancellationToken::new(),
    });
    launcher.spawn(check_regularly(launcher.clone()));
}

async fn check_regularly(launcher: Arc<RankLauncher>) {
    let mut pause = FIRST_PAUSE;
    let checks = async {
        loop {
            sleep(pause).await;
            require_admitted(&launcher).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    };
    let reads = launcher.reads.get().expect("they are being watched");
    launcher.stop.run_until_cancelled(reads.finished.run_until_cancelled(checks)).await;
}

/// Returns only if all that the ranks have done so far may count. Otherwise the job fails, or
/// starts again.
pub async fn require_admitted(launcher: &RankLauncher) {
    let Some(reads) = launcher.reads.get() else { return };
    let _turn = reads.turn.lock().await;
    // A file may change once the ranks are done with it.
    if reads.finished.is_cancelled() {
        return;
    }
    let sightings = match &reads.trace {
        Some(trace) => trace.sightings(),
        None => Sightings::untraced(reads.named.clone()),
    };
    let verdict = match sightings.is_disturbed {
        true => Err(Misread::Unsteady(format!("a rank {UNTRACEABLE}"))),
        false => reads.register.admit(sightings).await,
    };
    match verdict {
        Ok(()) => return,
        Err(Misread::Refused(why)) => launcher.fail(1, why).await,
        Err(Misread::Unsteady(why)) => {
            launcher.say(FromRankLauncher::Lost(format!("at {}, {why}", launcher.site()))).await
        }
    }
    std::future::pending().await
}

/// As [`require_admitted`], once all the ranks in the sandbox have ended.
pub async fn finish(launcher: &RankLauncher, sandbox: &Sandbox) {
    sandbox.reveal_interruption().await;
    require_admitted(launcher).await;
    launcher.reads.get().inspect(|reads| reads.finished.cancel());
}

/// For a rank that has failed: why that may be the tracing's fault, if so.
pub fn excuse(launcher: &RankLauncher) -> Option<String> {
    let trace = launcher.reads.get()?.trace.as_ref()?;
    trace.sightings().is_disturbed.then(|| format!("at {}, a rank {UNTRACEABLE}", launcher.site()))
}

/// For when the ranks have been stopped. Each node that could be disturbed remembers it, so that one
/// restart is enough for all.
pub fn note_stop(launcher: &RankLauncher) {
    let Some(Reads { register, trace: Some(trace), .. }) = launcher.reads.get() else { return };
    if trace.is_interruptible() || trace.sightings().is_disturbed {
        register.stop_tracing();
    }
}
