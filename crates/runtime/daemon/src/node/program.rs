//! Keeps a job from mixing the outputs of different installations of its kernel.
//!
//! A node hashes what the kernel uses from outside the job, and has the log admit that before any
//! of its outputs counts. After each chunk it looks at those files' stamps, and hashes them again if
//! one has moved.

use std::{
    collections::BTreeSet,
    env, fs,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, UNIX_EPOCH},
};

use gridspan_model::{JobId, Peer, User, job::Kernel};
use gridspan_protocol::{call::Call, recovery::Installation};
use gridspan_transport::heartbeat;
use tokio::{
    sync::{Mutex, OnceCell},
    time::sleep,
};

use super::{
    Context, NodeJob,
    installation::{SearchPaths, Snapshot},
};
use crate::{backoff::Backoff, tasks::blocking};

/// A kernel that lacks a program or a library fails within this time. The log is not told of such an
/// installation, or its repair would count as a change.
const TIME_TO_START: Duration = Duration::from_millis(200);

/// What one node has found for one job.
#[derive(Default)]
pub struct Watcher(Mutex<State>);

#[derive(Default)]
struct State {
    latest: Option<Arc<Finding>>,
    /// Named files that kernels seem to write, such as a log. They are not the job's input.
    outputs: BTreeSet<PathBuf>,
}

/// One snapshot, and what has become known of it.
pub struct Finding {
    snapshot: Snapshot,
    /// Whether the node has had another for this job.
    is_change: bool,
    installation: OnceCell<Option<Installation>>,
    is_admitted: OnceCell<bool>,
    /// Whether a kernel has failed with it.
    pub has_failed: AtomicBool,
}

impl Watcher {
    /// What a kernel that starts now will find. The log is asked while that kernel runs.
    pub async fn before_chunk(&self, context: &Arc<Context>, job: &Arc<NodeJob>) -> Arc<Finding> {
        let mut state = self.0.lock().await;
        if let Some(latest) = &state.latest {
            return latest.clone();
        }
        let snapshot = take(context, job).await;
        let began = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(job.opened.elapsed());
        let is_older = |it: &PathBuf| {
            it.metadata().is_ok_and(|it| {
                (it.ctime(), it.ctime_nsec())
                    < (began.as_secs() as i64, began.subsec_nanos().into())
            })
        };
        state.outputs = snapshot.writable().iter().filter(|it| !is_older(it)).cloned().collect();
        let finding = Finding::new(snapshot.without(&state.outputs), false);
        // Only a chunk can show whether a writable file is an input.
        if finding.snapshot.writable().is_empty() {
            let (context, finding, job) = (context.clone(), finding.clone(), job.id);
            tokio::spawn(async move {
                tokio::join!(finding.installation(), sleep(TIME_TO_START));
                if !finding.has_failed.load(Relaxed) {
                    finding.is_admitted(&context, job).await;
                }
            });
        }
        state.latest.insert(finding).clone()
    }

    /// Whether the output of a kernel that started with `before`, and has now ended, may count.
    pub async fn after_chunk(
        &self,
        context: &Arc<Context>,
        job: &Arc<NodeJob>,
        before: &Arc<Finding>,
    ) -> bool {
        let moved = BTreeSet::from_iter(before.snapshot.moved().cloned());
        if moved.is_empty() {
            return before.is_admitted(context, job.id).await;
        }
        let mut state = self.0.lock().await;
        let was_input = |path: &PathBuf| before.is_admitted.initialized() && path.exists();
        let written = moved.intersection(before.snapshot.writable()).filter(|it| !was_input(it));
        state.outputs.extend(written.cloned());
        let now = match state.latest.clone().filter(|it| it.snapshot.moved().next().is_none()) {
            Some(latest) => latest,
            None => Finding::new(
                take(context, job).await.without(&state.outputs),
                before.is_admitted.initialized(),
            ),
        };
        state.latest = Some(now.clone());
        let outputs = state.outputs.clone();
        drop(state);
        let is_same = moved.is_subset(&outputs) || {
            let mut earlier = before.installation().await.cloned();
            earlier.iter_mut().for_each(|it| it.files.retain(|path, _| !outputs.contains(path)));
            earlier.is_some() && earlier.as_ref() == now.installation().await
        };
        now.is_admitted(context, job.id).await && is_same
    }
}

impl Finding {
    fn new(snapshot: Snapshot, is_change: bool) -> Arc<Self> {
        let (installation, is_admitted, has_failed) = Default::default();
        Arc::new(Self { snapshot, is_change, installation, is_admitted, has_failed })
    }

    /// Stands for the installed programs. Zero if the kernel uses none.
    pub async fn build(&self) -> u64 {
        let digest = self.installation().await.and_then(|it| it.build);
        digest.map_or(0, |it| u64::from_le_bytes(it.0.as_chunks().0[0]))
    }

    /// `None` if a file changed before it had been hashed.
    async fn installation(&self) -> Option<&Installation> {
        let hash = || {
            let snapshot = self.snapshot.clone();
            blocking(move || snapshot.hash())
        };
        self.installation.get_or_init(hash).await.as_ref()
    }

    async fn is_admitted(&self, context: &Context, job: JobId) -> bool {
        let ask = || async {
            match self.installation().await.cloned() {
                Some(found) if found == Installation::default() => true,
                Some(found) => ask(context, job, found, self.is_change).await,
                None => false,
            }
        };
        *self.is_admitted.get_or_init(ask).await
    }
}

/// Asks all the site's gateways, since any may be frozen, for as long as the node has the job.
async fn ask(context: &Context, job: JobId, found: Installation, is_change: bool) -> bool {
    let (site, call) = (context.fabric.peer().site, Call::Installed { job, found, is_change });
    let mut backoff = Backoff::default();
    while context.job(job).is_some() {
        let config = context.fabric.config();
        let gateways = config.gateways().map(|it| it.0).filter(|it| it.site == site);
        let call = &call;
        let ask = |gateway| {
            Box::pin(async move {
                let mut stream = context.call_gateway(gateway, call).await.map_err(drop)?;
                heartbeat::listen::<Option<bool>>(&mut stream).await.ok().flatten().ok_or(())
            })
        };
        if let Ok((is_admitted, _)) = futures::future::select_ok(gateways.map(ask)).await {
            return is_admitted;
        }
        backoff.pause().await;
    }
    false
}

async fn take(context: &Arc<Context>, job: &Arc<NodeJob>) -> Snapshot {
    let (context, job) = (context.clone(), job.clone());
    blocking(move || snapshot(&context, job.owner, &job.work.kernel)).await
}

/// What this user's kernel would find now.
pub async fn installed_for(
    context: Arc<Context>,
    user: Peer,
    kernel: Kernel,
) -> Option<Installation> {
    blocking(move || snapshot(&context, user.user(), &kernel).hash()).await
}

/// It blocks.
pub fn snapshot(context: &Context, user: User, kernel: &Kernel) -> Snapshot {
    let file = context.options.kernel_environment.as_ref();
    let text = file.and_then(|it| fs::read_to_string(it).ok()).unwrap_or_default();
    let variable = |wanted: &str| {
        let of_job = kernel.environment.iter().rfind(|(name, _)| name == wanted).map(|it| &*it.1);
        let of_site =
            text.lines().rev().find_map(|line| line.strip_prefix(wanted)?.strip_prefix('='));
        of_job.or(of_site).map(String::from)
    };
    let paths = SearchPaths {
        programs: variable("PATH").or_else(|| env::var("PATH").ok()).unwrap_or_default(),
        libraries: variable("LD_LIBRARY_PATH").unwrap_or_default(),
    };
    let view = context.policy(user, context.scratch.clone(), <_>::default()).view();
    Snapshot::take(kernel, &paths, &view)
}
