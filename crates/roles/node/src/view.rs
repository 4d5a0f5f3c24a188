//! Kernels see the submitter's site's exports and `readable` folders in place of this site's.

use std::{
    path::PathBuf,
    sync::{Arc, Weak},
};

use futures::{FutureExt, future::BoxFuture};
use gridspan_executor::sandbox::{Policy, is_systems};
use gridspan_gang::Redial;
use gridspan_model::{
    JobId,
    base::{Query, Refusal, Reply},
};
use gridspan_protocol::{
    call::Call,
    exports::outermost,
    message::ChunkFault,
    pins::{Pin, Pins},
    reads::{MOST_REPORT_BYTES, Report, Verdict},
};
use gridspan_storage::real_paths::{RealFolders, real_or_named, real_path};
use gridspan_view::{Bounds, Cache, Mounts, Upstream, View};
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
    /// `None` for kernels that see this site's own files. Nothing is asked of anybody until a kernel looks into it.
    pub fn view(&self, context: &Arc<Context>) -> Option<&JobView> {
        (!self.work.acceptance.allowed.site_files).then_some(())?;
        Some(self.view.get_or_init(|| {
            let leader = Leader {
                context: Arc::downgrade(context),
                job: self.id,
                stream: Redial::default(),
            };
            let view = View::new(Cache::new(leader, &context.store));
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
    pub async fn mounts(
        &self,
        context: &Context,
        warm_key: Option<blake3::Hash>,
        bounds: Bounds,
    ) -> Arc<Mounts> {
        let find = || async {
            while let Some((mounts, served)) = warm_key.and_then(|key| context.warm.claim(key)) {
                if mounts.resume(served, self.view.clone()).await {
                    return mounts;
                }
                context.warm.stop_users_of(&mounts);
            }
            Mounts::new(self.view.clone(), bounds)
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
    /// Puts the `viewed` folders of the submitter's site in a sandbox, and takes this site's out, since
    /// nothing would compare those with other sites' copies. It blocks.
    pub fn show_view(&self, viewed: &[PathBuf], policy: &mut Policy) -> Bounds {
        let host = policy.view();
        let config = &self.home.config;
        let per_site = &config.node.per_site;
        let real_per_site = RealFolders::new(per_site);
        let writable = Vec::from_iter(config.node.writable.iter().map(|own| real_or_named(own)));
        let is_own = |folder: &PathBuf| {
            real_per_site.hold(folder) || writable.contains(&real_or_named(folder))
        };
        let viewed = Vec::from_iter(viewed.iter().filter(|folder| !is_own(folder)).cloned());
        let listed = config.exports.iter().chain(&config.node.readable);
        let listed = Vec::from_iter(listed.filter(|path| path.is_dir() && !is_own(path)).cloned());
        let real_listed = RealFolders::new(&listed);
        let is_shown = |path: &&PathBuf| real_listed.hold(path) && host.resolve(path).is_ok();
        let own = Vec::from_iter(per_site.iter().filter(is_shown).cloned());
        let mut covered = Vec::new();
        for folder in &listed {
            if let Some(place) = policy.readable.iter().position(|shown| shown == folder) {
                policy.readable.remove(place);
            }
            // One that is also on the operator's search paths is named twice, and stays.
            if !policy.readable.contains(folder) {
                covered.extend([folder.clone(), real_or_named(folder)]);
            }
        }
        policy.readable.extend(own);
        policy.served = outermost(viewed.iter().cloned().chain(covered));
        Bounds { viewed, host }
    }

    /// Whether this job's kernels can read here what is neither in their view, nor their job's, nor
    /// rightly the host's own. All their paths must then be traced. It blocks.
    pub fn shows_unpinned(&self, job: &NodeJob) -> bool {
        let config = &self.home.config.node;
        let is_installed = |folder: &PathBuf| {
            real_path(folder).is_ok_and(|real| !is_systems(&real) && !real.starts_with("/usr"))
        };
        *job.shows_unpinned.get_or_init(|| {
            let per_site = RealFolders::new(&config.per_site);
            let is_unpinned = |folder: &PathBuf| !per_site.hold(folder);
            job.work.acceptance.allowed.site_files
                || config.writable.iter().any(is_unpinned)
                // A view has only folders.
                || config.readable.iter().any(|path| path.is_file() && is_unpinned(path))
                || self
                    .search_paths()
                    .concat()
                    .into_iter()
                    .filter(is_installed)
                    .any(|folder| is_unpinned(&folder))
        })
    }
}
