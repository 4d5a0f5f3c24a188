//! Under `--view`, kernels see the submitter's site's exports in place of this site's folders.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use futures::{FutureExt, future::BoxFuture};
use gridspan_executor::sandbox::{Policy, TEMPORARY_FOLDERS};
use gridspan_gang::Redial;
use gridspan_model::{
    JobId,
    base::{Query, Refusal, Reply},
    job::ViewedExports,
};
use gridspan_protocol::{
    call::Call,
    message::ChunkFault,
    pins::{Pin, Pins},
    reads::{MOST_REPORT_BYTES, Report, Verdict},
};
use gridspan_view::{Cache, Mounts, Upstream, View};
use tokio::sync::OnceCell;

use super::{Context, job::NodeJob};

/// One job's view on this node.
pub struct JobView {
    view: Arc<View>,
    /// Those of all the job's sandboxes here, some of which may be an earlier job's.
    mounts: OnceCell<Arc<Mounts>>,
    /// Held while pins are reported, since the other slots wait for the same ones.
    saving: tokio::sync::Mutex<()>,
}

/// The site's leader, whoever that is.
struct Leader {
    context: Weak<Context>,
    job: JobId,
    stream: Redial<Query, Reply>,
}

impl Upstream for Leader {
    fn ask(&self, query: Query) -> BoxFuture<'_, Reply> {
        let context = self.context.clone();
        let call = Call::View(self.job);
        let opening = async move {
            let context = context.upgrade().ok_or(std::io::ErrorKind::NotFound)?;
            let leader = *context.leader.lock().unwrap();
            context.call_gateway(leader.ok_or(std::io::ErrorKind::NotFound)?, &call).await
        };
        async move {
            let reply = self.stream.caller(opening).call(query).await;
            reply.unwrap_or_else(|| Err(Refusal::Unavailable("the site has no leader".into())))
        }
        .boxed()
    }
}

impl NodeJob {
    /// `None` unless the job has one. Nothing is asked of anybody until a kernel looks into it.
    pub fn view(&self, context: &Arc<Context>) -> Option<&JobView> {
        self.work.kernel.view.as_ref()?;
        Some(self.view.get_or_init(|| {
            let context = Arc::downgrade(context);
            let leader = Leader { context, job: self.id, stream: Redial::default() };
            let view = View::new(Cache::new(leader, self.folder.path().into()));
            JobView { view, mounts: OnceCell::new(), saving: tokio::sync::Mutex::default() }
        }))
    }
}

impl Drop for JobView {
    fn drop(&mut self) {
        self.mounts.get().inspect(|mounts| mounts.suspend());
    }
}

impl JobView {
    /// Those of the kernels that wait under the `warm_key`, if what they were served still holds.
    pub async fn mounts(&self, context: &Context, warm_key: Option<blake3::Hash>) -> Arc<Mounts> {
        let find = || async {
            while let Some((mounts, served)) = warm_key.and_then(|key| context.warm.claim(key)) {
                if mounts.resume(served, self.view.clone()).await {
                    return mounts;
                }
                context.warm.stop_users_of(&mounts);
            }
            Mounts::new(self.view.clone())
        };
        self.mounts.get_or_init(find).await.clone()
    }

    /// Adds to a kernel's failure why the view has refused something, if it has.
    pub fn explain(&self, failure: String) -> String {
        match self.view.denial() {
            Some(why) => format!("{failure}\nYour site has refused {why}"),
            None => failure,
        }
    }

    /// For an attempt that has ended, well or not: returns once the log has all that it was served.
    pub async fn save_pins(&self, context: &Context, job: &NodeJob) -> Result<(), ChunkFault> {
        let _saving = self.saving.lock().await;
        let tell = async |report| match job.reads.tell_log(context, report).await {
            Verdict::Admitted => Ok(()),
            _ => Err(ChunkFault::Input),
        };
        if let view_fault @ Some(_) = self.view.fault() {
            return tell(Report { view_fault, ..Report::default() })
                .await
                .and(Err(ChunkFault::Input));
        }
        let mut unsaved = self.view.unsaved_pins().into_iter().peekable();
        while unsaved.peek().is_some() {
            let mut pins = Pins::new();
            let mut bytes = 0;
            while let Some((pin, digest)) = unsaved.next_if(|_| bytes < MOST_REPORT_BYTES) {
                bytes += pin.path.as_os_str().len() + size_of::<Pin>() + size_of_val(&digest);
                pins.insert(pin, digest);
            }
            tell(Report { pins: pins.clone(), ..Report::default() }).await?;
            self.view.note_saved(&pins);
        }
        Ok(())
    }
}

impl Context {
    /// Puts the submitter's site's `exports` in a sandbox, and takes this site's folders out. Nothing
    /// would compare those with other sites' copies. It blocks.
    pub fn show_only(&self, exports: &ViewedExports, policy: &mut Policy) {
        let config = &self.home.config;
        let is_in = |path: &Path, folders: &[PathBuf]| {
            let real = path.canonicalize().unwrap_or_else(|_| path.into());
            folders.iter().flat_map(fs::canonicalize).any(|folder| real.starts_with(folder))
        };
        let per_site = &config.node.per_site;
        let listed = config.exports.iter().chain(&config.node.readable);
        let listed = Vec::from_iter(listed.filter(|folder| !is_in(folder, per_site)).cloned());
        let shown = |path: &&PathBuf| {
            is_in(path, &policy.readable) && is_in(path, &listed) && !is_in(path, &policy.hidden)
        };
        let own = Vec::from_iter(per_site.iter().filter(shown).cloned());
        // A folder that is also on the operator's search paths is named twice, and stays.
        for folder in &listed {
            if let Some(place) = policy.readable.iter().position(|shown| shown == folder) {
                policy.readable.remove(place);
            }
        }
        policy.readable.extend(own);
        // Without its own rule, such a folder would be as writable as the one around it.
        policy
            .hidden
            .extend(listed.into_iter().filter(|folder| is_in(folder, &config.node.writable)));
        policy.served.clone_from(&exports.folders);
    }

    /// Whether a kernel with a view can read nothing else here but its job's files and the host's
    /// software. Only then do its pins stand for all that its work depends on.
    pub fn shows_nothing_unpinned(&self) -> bool {
        let config = &self.home.config.node;
        config.writable.is_empty() && config.network.is_empty()
    }

    /// Fails if a view of these `exports` would cover a folder that kernels need here. It blocks.
    pub fn require_room_for(&self, exports: &ViewedExports) -> Result<(), ChunkFault> {
        let needed = self.jobs_folders().into_iter().chain(self.home.config.node.writable.clone());
        let needed = needed.chain(TEMPORARY_FOLDERS.map(PathBuf::from));
        for folder in needed.flat_map(fs::canonicalize) {
            if let Some(export) = exports.folders.iter().find(|export| folder.starts_with(export)) {
                return Err(ChunkFault::Kernel(format!(
                    "your site's export {} would cover {}, which kernels need on this node. Leave \
                     --view out, or choose other --sites",
                    export.display(),
                    folder.display()
                )));
            }
        }
        Ok(())
    }
}
