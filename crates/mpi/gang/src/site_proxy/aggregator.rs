//! Passes commands down to the rank launchers, and sums up what they say as the site's status.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use gridspan_model::{NodeId, mpi::Trigger};
use gridspan_protocol::gang::{
    Contents, FileSet, GangCommand, GangStatus, Leftovers, PartSet, Waiting,
};
use gridspan_transport::wire;
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender},
    time::{Instant, timeout_at},
};
use tokio_util::sync::CancellationToken;

use super::{
    SiteProxy,
    event::Event,
    fences::Fences,
    files,
    folder::{self, Folder},
};
use crate::protocol::{FromRankLauncher, ToRankLauncher};

/// A node that was told to start its rank launcher and has not done so by now is dead or frozen.
const JOINING_TIME: Duration = Duration::from_secs(15);

/// At the end the rank launchers are given this long to kill their ranks and send their last
/// output.
const SHUTDOWN_TIME: Duration = Duration::from_secs(2);

/// Leftovers are listed without a node that comes no nearer to stopping its ranks for this long.
const STOPPING_TIME: Duration = Duration::from_secs(40);

struct Aggregator<'a> {
    proxy: &'a Arc<SiteProxy>,
    status: GangStatus,
    fences: Fences,
    launchers: BTreeMap<NodeId, UnboundedSender<Bytes>>,
    taken: BTreeMap<NodeId, u64>,
    finished: BTreeMap<NodeId, Waiting>,
    /// The rank launchers that have stopped. `Some` once all are to stop, or one is lost.
    stopped: Option<BTreeSet<NodeId>>,
    /// The latest file set that the scheduler has asked to have listed.
    asked: Option<FileSet>,
    /// Ends the listing of that file set, when another is asked for.
    superseded: CancellationToken,
    /// The file set being listed, the rank launchers that have yet to answer, and the answers so
    /// far.
    listing: Option<(FileSet, BTreeSet<NodeId>, Contents)>,
    /// What a rank launcher that has stopped had in folders that go with the job. One's list will
    /// do, since it only decides whether the user's originals are kept.
    strays: Contents,
    /// The saved checkpoint, while leftovers are to be listed and the rank launchers have yet to stop.
    leftovers_since: Option<u64>,
    is_alone: bool,
}

/// Returns when the gang is over.
pub async fn run(proxy: &Arc<SiteProxy>, mut events: UnboundedReceiver<Event>) {
    let mut aggregator = Aggregator::new(proxy);
    let mut reported = GangStatus::default();
    let joining_ends = Instant::now() + JOINING_TIME;
    loop {
        let is_awaited =
            aggregator.launchers.len() < proxy.launchers.len() && aggregator.status.loss.is_none();
        let late = || {
            Event::Lost(format!("a node at {} did not start its rank launcher", proxy.me().site))
        };
        let event = match is_awaited {
            true => timeout_at(joining_ends, events.recv()).await.unwrap_or_else(|_| Some(late())),
            false => events.recv().await,
        };
        match event {
            None | Some(Event::End) => break,
            Some(event) => aggregator.handle(event),
        }
        if aggregator.status != reported {
            reported = aggregator.status.clone();
            proxy.services.report(proxy.gang, reported.clone()).await;
        }
    }
    aggregator.stop();
    let shutdown_ends = Instant::now() + SHUTDOWN_TIME;
    while !aggregator.status.stopped
        && let Ok(Some(event)) = timeout_at(shutdown_ends, events.recv()).await
    {
        aggregator.handle(event);
    }
}

/// For a loss that the gateway has met itself, and no rank launcher has told it of.
pub fn note_own_loss(status: &mut GangStatus, why: String) {
    let says = |code| why.contains(&std::io::Error::from_raw_os_error(code).to_string());
    status.is_gateway_full |= says(libc::ENOSPC) || says(libc::EDQUOT);
    status.loss.get_or_insert(why);
}

impl<'a> Aggregator<'a> {
    fn new(proxy: &'a Arc<SiteProxy>) -> Self {
        let taken = BTreeMap::from_iter(proxy.launchers.keys().map(|&node| (node, 0)));
        Self {
            proxy,
            status: GangStatus { taken: taken.values().copied().min(), ..GangStatus::default() },
            fences: Fences::open(proxy),
            launchers: BTreeMap::new(),
            taken,
            finished: BTreeMap::new(),
            stopped: None,
            asked: None,
            superseded: CancellationToken::new(),
            listing: None,
            strays: Contents::default(),
            leftovers_since: None,
            is_alone: false,
        }
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Joined(node, launcher) => {
                self.launchers.insert(node, launcher);
                if self.stopped.is_some() {
                    self.tell(&ToRankLauncher::Stop, [&node]);
                }
            }
            Event::Said(node, message) => self.hear(node, message),
            Event::Shared(gateway, contribution) => self.fences.add_site(gateway, contribution),
            Event::Command(GangCommand::List(file_set)) => self.list(file_set),
            Event::Command(GangCommand::ListWithout(sites)) => self.list_without(sites),
            Event::Command(GangCommand::Store(file_set)) => self.store(file_set),
            Event::Command(GangCommand::ListLeftovers(checkpoint)) => self.go_alone(checkpoint),
            Event::Command(GangCommand::StoreLeftovers) => {
                if let Some(Leftovers::Drafted(listed)) = self.status.leftovers.clone() {
                    self.proxy.spawn(folder::leftovers::store(self.proxy.clone(), listed));
                }
            }
            Event::StoppingIsLate(progress) if progress < self.status.stopping_progress => {
                self.await_stop();
            }
            Event::StoppingIsLate(_) => self.list_leftovers(),
            Event::Leftovers(leftovers) => self.status.leftovers = Some(leftovers),
            Event::Command(GangCommand::Stop) | Event::End => self.stop(),
            Event::Stored(file_set) if self.has_listed(file_set) => {
                self.status.stored = Some(file_set);
            }
            Event::NotStored(file_set, why) if self.has_listed(file_set) => {
                self.handle(Event::Lost(why))
            }
            Event::Listed(file_set, listing) if self.asked == Some(file_set) => {
                self.status.listed = Some((file_set, Arc::new(listing)));
            }
            Event::Listed(..) | Event::Stored(_) | Event::NotStored(..) => {}
            Event::Lost(why) => note_own_loss(&mut self.status, why),
        }
        if self.status.stopped {
            self.list_leftovers();
        }
        while let Some(combined) = self.fences.complete() {
            self.status.started = true;
            self.tell(&ToRankLauncher::Fence(combined), self.launchers.keys());
        }
    }

    fn hear(&mut self, node: NodeId, message: FromRankLauncher) {
        match message {
            FromRankLauncher::Heartbeat | FromRankLauncher::Printed(..) => {}
            FromRankLauncher::Fence(contribution) => self.fences.add_launcher(node, contribution),
            FromRankLauncher::Taken(number) => {
                self.taken.entry(node).and_modify(|taken| *taken = number.max(*taken));
                self.status.taken = self.taken.values().copied().min();
            }
            FromRankLauncher::Listed(FileSet::Printed, strays) => {
                self.strays.scratch_sizes.extend(strays.scratch_sizes);
                // One node's are enough for the log.
                if !strays.lost.is_empty() {
                    self.strays.lost = strays.lost;
                }
            }
            FromRankLauncher::Listed(file_set, folders) => {
                if let Some((_, awaited, all)) =
                    self.listing.as_mut().filter(|(c, ..)| *c == file_set)
                {
                    awaited.remove(&node);
                    all.extend(folders);
                }
                self.finish_listing();
            }
            FromRankLauncher::Finished(waiting) => {
                self.finished.insert(node, waiting);
                self.status.waiting = self.finished.values().copied().sum();
                self.status.finished = self.finished.len() == self.proxy.launchers.len();
                if self.status.finished {
                    self.say_if_none_was_taken();
                    self.end_output();
                }
            }
            FromRankLauncher::Rerun(checkpoint) => self.status.rerun_from = Some(checkpoint),
            FromRankLauncher::Failed(failure) => {
                self.status.failure = self.status.failure.take().into_iter().chain([failure]).min();
            }
            FromRankLauncher::Lost(why) => drop(self.status.loss.get_or_insert(why)),
            FromRankLauncher::Storing => self.status.stopping_progress += 1,
            FromRankLauncher::Stopped => {
                let stopped = self.stopped.get_or_insert_default();
                stopped.insert(node);
                self.status.stopped = stopped.len() == self.proxy.launchers.len();
                if self.status.stopped {
                    self.end_output();
                }
            }
        }
    }

    /// The ranks will print and write nothing more.
    fn end_output(&self) {
        self.proxy.terminal.close();
        self.proxy.folder.iter().for_each(Folder::end);
    }

    fn say_if_none_was_taken(&self) {
        let launch = &self.proxy.launch;
        if let Trigger::Each(pattern) | Trigger::On(pattern) = &launch.work.trigger
            && (launch.checkpoint.number, self.status.taken) == (0, Some(0))
            && launch.parts[0].gateway == self.proxy.me()
        {
            self.proxy.print_note(&format!(
                "the job took no checkpoint: one is taken when a finished file that matches \
                 `{pattern}` is about to be rewritten, or followed by another"
            ));
        }
    }

    fn has_listed(&self, file_set: FileSet) -> bool {
        self.status.listed.as_ref().is_some_and(|(listed, _)| *listed == file_set)
    }

    fn list(&mut self, file_set: FileSet) {
        if self.asked.replace(file_set) == Some(file_set) {
            return;
        }
        std::mem::take(&mut self.superseded).cancel();
        if let FileSet::Checkpoint(number) = file_set {
            folder::pass_over(self.proxy, number);
        }
        let (asked, known) = match file_set {
            FileSet::Checkpoint(_) | FileSet::Outputs => {
                (self.proxy.launchers.keys().copied().collect(), Contents::default())
            }
            // Every rank launcher has stopped, and has sent its last output.
            FileSet::Printed => (BTreeSet::new(), self.strays.clone()),
        };
        self.tell(&ToRankLauncher::List(file_set), &asked);
        (self.status.listed, self.listing) = (None, Some((file_set, asked, known)));
        self.finish_listing();
    }

    /// A listing that an earlier scheduler has asked for may rest on other sites' packs.
    fn list_without(&mut self, sites: PartSet) {
        if self.asked != Some(FileSet::Printed) {
            let _ = self.proxy.left_out.set(sites);
            self.proxy.folder.iter().for_each(|folder| folder.end_for(sites));
        }
        match self.proxy.left_out.get() == Some(&sites) {
            true => self.list(FileSet::Printed),
            false => self.handle(Event::Lost("a site was lost while the files were saved".into())),
        }
    }

    /// From now on the site waits for no other.
    fn go_alone(&mut self, checkpoint: u64) {
        if std::mem::replace(&mut self.is_alone, true) {
            return;
        }
        // What was being listed or stored for all sites will never be sealed.
        self.asked = None;
        self.status.listed = None;
        std::mem::take(&mut self.superseded).cancel();
        self.proxy.shared_saves.cancel();
        self.proxy.folder.iter().for_each(Folder::go_alone);
        self.leftovers_since = Some(checkpoint);
        self.stop();
        self.await_stop();
    }

    fn await_stop(&self) {
        let proxy = self.proxy.clone();
        let progress = self.status.stopping_progress;
        self.proxy.spawn(async move {
            tokio::time::sleep(STOPPING_TIME).await;
            proxy.note(Event::StoppingIsLate(progress));
        });
    }

    fn list_leftovers(&mut self) {
        if let Some(checkpoint) = self.leftovers_since.take() {
            self.proxy.spawn(folder::leftovers::list(self.proxy.clone(), checkpoint));
        }
    }

    fn finish_listing(&mut self) {
        if let Some((file_set, _, all)) = self.listing.take_if(|(_, awaited, _)| awaited.is_empty())
        {
            let listing = files::list(self.proxy.clone(), file_set, all);
            self.proxy.spawn(self.superseded.clone().run_until_cancelled_owned(listing));
        }
    }

    fn store(&mut self, file_set: FileSet) {
        match self.status.listed.clone().filter(|(listed, _)| *listed == file_set) {
            Some((_, folders)) => {
                let storing = files::store(self.proxy.clone(), file_set, folders);
                self.proxy.spawn(self.proxy.shared_saves.clone().run_until_cancelled_owned(storing))
            }
            None => {
                self.handle(Event::Lost(format!("{} no longer has {file_set:?}", self.proxy.me())))
            }
        }
    }

    fn stop(&mut self) {
        self.stopped.get_or_insert_default();
        self.tell(&ToRankLauncher::Stop, self.launchers.keys());
    }

    /// Encoded once, since a fence is large and rank launchers are many.
    fn tell<'n>(&self, message: &ToRankLauncher, nodes: impl IntoIterator<Item = &'n NodeId>) {
        let encoded = wire::encode(message);
        for launcher in nodes.into_iter().filter_map(|node| self.launchers.get(node)) {
            let _ = launcher.send(encoded.clone());
        }
    }
}
