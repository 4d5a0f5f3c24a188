//! Keeps a job from mixing the outputs of different builds of its kernel.
//!
//! A node hashes the installed programs that the command names, and has the log admit that before any
//! of its outputs counts. After each chunk it looks at those files' stamps, and hashes them again if
//! one has moved.

use std::{
    env, fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use gridspan_executor::sandbox::{Sight, Sighted, View};
use gridspan_model::{JobId, Peer, User, job::Kernel};
use gridspan_protocol::{call::Call, reads::Depth, recovery::Installation};
use gridspan_transport::heartbeat;
use serde::de::DeserializeOwned;
use tokio::{
    sync::{Mutex, OnceCell},
    time::sleep,
};

use super::{
    Context, NodeJob,
    installation::{SearchPaths, Snapshot},
    pointers::{Pointers, is_program},
};
use crate::{backoff::Backoff, tasks::blocking};

/// A kernel that lacks a program or a library fails within this time. The log is not told of such an
/// installation, or its repair would count as a change.
const TIME_TO_START: Duration = Duration::from_millis(200);

/// What one node has found for one job.
#[derive(Default)]
pub struct Watcher(Mutex<Option<Arc<Finding>>>);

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
        let mut latest = self.0.lock().await;
        if let Some(latest) = &*latest {
            return latest.clone();
        }
        let finding = Finding::new(take(context, job).await, false);
        let (context, first, job) = (context.clone(), finding.clone(), job.id);
        tokio::spawn(async move {
            tokio::join!(first.installation(), sleep(TIME_TO_START));
            if !first.has_failed.load(Relaxed) {
                first.is_admitted(&context, job).await;
            }
        });
        latest.insert(finding).clone()
    }

    /// Whether the output of a kernel that started with `before`, and has now ended, may count.
    pub async fn after_chunk(
        &self,
        context: &Arc<Context>,
        job: &Arc<NodeJob>,
        before: &Arc<Finding>,
    ) -> bool {
        if before.snapshot.moved().next().is_none() {
            return before.is_admitted(context, job.id).await;
        }
        let mut latest = self.0.lock().await;
        let now = match latest.clone().filter(|it| it.snapshot.moved().next().is_none()) {
            Some(latest) => latest,
            None => Finding::new(take(context, job).await, before.is_admitted.initialized()),
        };
        *latest = Some(now.clone());
        drop(latest);
        let earlier = before.installation().await;
        let is_same = earlier.is_some() && earlier == now.installation().await;
        now.is_admitted(context, job.id).await && is_same
    }
}

impl Finding {
    fn new(snapshot: Snapshot, is_change: bool) -> Arc<Self> {
        let (installation, is_admitted, has_failed) = Default::default();
        Arc::new(Self { snapshot, is_change, installation, is_admitted, has_failed })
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

/// Whether the log admits it. Asks for as long as the node has the job.
pub async fn ask(context: &Context, job: JobId, found: Installation, is_change: bool) -> bool {
    let call = Call::Installed { job, found, is_change };
    let mut backoff = Backoff::default();
    while context.job(job).is_some() {
        if let Some(is_admitted) = ask_gateways(context, &call).await {
            return is_admitted;
        }
        backoff.pause().await;
    }
    false
}

/// The first answer from all the site's gateways, since any may be frozen.
pub async fn ask_gateways<T: DeserializeOwned>(context: &Context, call: &Call) -> Option<T> {
    let gateways = own_gateways(context).into_iter();
    let ask = |gateway| {
        Box::pin(async move {
            let mut stream = context.call_gateway(gateway, call).await.map_err(drop)?;
            heartbeat::listen::<Option<T>>(&mut stream).await.ok().flatten().ok_or(())
        })
    };
    Some(futures::future::select_ok(gateways.map(ask)).await.ok()?.0)
}

pub fn own_gateways(context: &Context) -> Vec<Peer> {
    let (site, config) = (context.fabric.peer().site, context.fabric.config());
    config.gateways().map(|it| it.0).filter(|it| it.site == site).collect()
}

async fn take(context: &Arc<Context>, job: &Arc<NodeJob>) -> Snapshot {
    let (context, job) = (context.clone(), job.clone());
    blocking(move || snapshot(&context, job.owner, &job.work.kernel)).await
}

/// What this user's kernel would find now, for a job whose kernels were not traced.
pub async fn installed_for(
    context: Arc<Context>,
    user: Peer,
    kernel: Kernel,
) -> Option<Installation> {
    blocking(move || {
        let view = view(&context, user.user());
        let data = Pointers::named_by(&kernel)
            .into_iter()
            .filter(|it| it.is_file() && !is_program(it, &view));
        let hash = |path: std::path::PathBuf| {
            let sighted =
                Sighted { path: path.as_path().into(), sight: Sight::Opened, is_writable: false };
            Some((path, context.digests.read(&sighted, Depth::Whole, &view).digest?))
        };
        let files = data.filter_map(hash).collect();
        Some(Installation { files, ..snapshot(&context, user.user(), &kernel).hash()? })
    })
    .await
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
    Snapshot::take(kernel, &paths, &view(context, user))
}

/// The host's files as this user's kernels see them. It blocks.
pub fn view(context: &Context, user: User) -> View {
    context.policy(user, context.scratch.clone(), <_>::default()).view()
}
