//! What a node provides to the rank launchers that it runs.

use std::{io, path::PathBuf, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use gridspan_daemon::calls;
use gridspan_executor::sandbox::{Policy, View};
use gridspan_gang::rank_launcher::{Doors, Node, Readers, Register, Services};
use gridspan_model::{Capacity, JobId, Priority, User, job::Kernel};
use gridspan_protocol::call::{Call, Machine};
use gridspan_software::Store;
use gridspan_transport::Stream;

use super::{
    Context, full_disk,
    rank_reads::RankReads,
    reads::{Reader, Watcher},
};

pub fn describe(context: Arc<Context>) -> Arc<Node> {
    Arc::new(Node {
        site: context.fabric.peer().site,
        hello: context.hello.clone(),
        ports: context.home.config.ports.unwrap_or_default(),
        interconnect: context.interconnect.clone(),
        isolation: context.isolation,
        slots: context.slots.clone(),
        data: context.options.data.clone(),
        host_data: context.options.host_data.clone(),
        scratch: context.scratch.clone(),
        kernel_environment: context.options.kernel_environment.clone(),
        services: context,
    })
}

impl Services for Context {
    fn call<'a>(&'a self, machine: Machine, call: &'a Call) -> BoxFuture<'a, io::Result<Stream>> {
        async move { calls::make(self.connections.dial(machine, Priority::Normal).await?, call).await }.boxed()
    }

    fn policy(&self, user: User, scratch: PathBuf, demand: Capacity) -> Policy {
        self.search_for_a_sandbox();
        self.exposures.watch_ranks(user, &self.covered_for(user));
        self.policy_for_ranks(user, scratch, demand)
    }

    fn traced_outside(&self, job: JobId, may_go_untraced: bool) -> Option<Vec<PathBuf>> {
        (!(may_go_untraced && self.disturbed.contains(job))).then(|| self.jobs_folders())
    }

    fn register(
        self: Arc<Self>,
        (job, owner): (JobId, User),
        kernel: Kernel,
        view: View,
        allows_site_builds: bool,
    ) -> Box<dyn Register> {
        let reader = Reader { job, owner, kernel, allows_site_builds, ranks_view: Some(view) };
        Box::new(RankReads { watcher: Watcher::new(&self, reader), context: self, job })
    }

    fn software(&self) -> Store {
        Context::software(self)
    }

    fn doors(&self) -> &Doors {
        &self.doors
    }

    fn readers(&self) -> &Readers {
        &self.folder_readers
    }

    fn charge(&self, user: User, held: Capacity) -> Box<dyn Send> {
        let run = self.meter.start(user, held);
        Box::new((run.stopwatch.start(), run))
    }

    fn stop_idle_kernels(&self) {
        self.warm.stop_waiting();
        self.make_way_for(|_| false);
    }

    fn is_disk_full<'a>(&'a self, error: Option<&'a anyhow::Error>) -> BoxFuture<'a, bool> {
        async move { error.is_some_and(full_disk::is_lack_of_room) || full_disk::is_full(self).await }.boxed()
    }

    fn cordon(&self) {
        self.is_cordoned.send_replace(true);
    }
}
