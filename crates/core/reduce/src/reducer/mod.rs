//! A replica's part in a running job: it collects partials and makes the result.
//!
//! A site sends a partial to one replica, where it stays. A large result is made tile by tile while the
//! job runs, each tile by one replica, and the reducers copy the tiles. Only for a result that is small,
//! or is not cells, do the reducers copy all the partials and each make it for itself.

mod interface;
mod nan;
mod partial_set;
mod pulls;
#[cfg(test)]
mod tests;
mod tiles;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use gridspan_catalog::{
    View,
    homes::Homes,
    message::Message,
    tuning::{ABSENCE, ANSWER_TIME},
};
use gridspan_model::{
    Chunk, ChunkSet, JobId, Network, Peer, Role, Time, Tree,
    job::{Blob, Growth},
    tiles::ResultTiles,
};
use gridspan_protocol::message::{Holding, Holdings, Reducers, is_dense};
pub use interface::*;
pub use nan::first_nan;
use partial_set::PartialSet;

/// A replica's holdings list only so many of the jobs of which no replica has anything. A long queue
/// would otherwise fill the links, ahead of the log's messages.
const MOST_EMPTY_HOLDINGS: usize = 64;

/// The holdings of so few jobs are always sent whole, so that each message makes up for a lost one.
const FEW_JOBS: usize = 4;

/// One replica's part in reducing: it collects jobs' partials, and makes their results.
pub struct Reducer {
    me: Peer,
    reducers: Reducers,
    partial_sets: BTreeMap<JobId, PartialSet>,
    /// What each replica last said, this one included.
    inventories: BTreeMap<Peer, (Time, BTreeMap<JobId, Inventory>)>,
    next_repeat: Time,
    /// An event has come since it last advanced.
    is_due: bool,
    outputs: VecDeque<Output>,
}

/// What one replica holds of one job.
pub struct Inventory {
    pub holding: Holding,
    pub chunks: ChunkSet,
}

/// What a partial set needs to know of the rest of the system.
#[derive(Clone, Copy)]
struct Context<'a> {
    now: Time,
    network: &'a Network,
    reducers: &'a Reducers,
    /// On the partial set's job.
    inventories: &'a [(Peer, &'a Inventory)],
}

impl Context<'_> {
    /// The size of the smallest partial that any replica has had.
    fn least_bytes(&self) -> Option<u64> {
        self.inventories.iter().filter_map(|(_, inventory)| inventory.holding.least_bytes).min()
    }

    fn is_dense(&self, result_bytes: u64) -> bool {
        self.least_bytes().is_some_and(|bytes| is_dense(bytes, Some(result_bytes)))
    }
}

impl Inventory {
    /// Nobody waits for a replica without room to copy anything.
    fn has_room(&self) -> bool {
        self.holding.disk_trouble.is_none()
    }

    /// A number that changes for as long as its save advances.
    pub fn progress(&self) -> u64 {
        self.chunks.count().wrapping_add(self.holding.tile_steps)
    }

    /// The chunks of those of its partials that have no other home.
    pub fn chunks_at_home(&self, tree: Tree, homes: Homes) -> impl Iterator<Item = Range<Chunk>> {
        let at_home =
            self.holding.described.iter().filter(move |partial| homes.takes(partial.bytes));
        at_home.map(move |partial| tree.span(partial.id))
    }

    fn new(tree: Tree, mut holding: Holding) -> Self {
        holding.partials.retain(|&id| tree.has(id));
        holding.described.retain(|partial| tree.has(partial.id));
        holding.arriving.retain(|partial| tree.has(partial.id));
        let spans = holding.partials.iter().map(|&id| tree.span(id));
        Self { chunks: spans.chain(holding.skipped.within(0..tree.chunks())).collect(), holding }
    }
}

impl Reducer {
    pub fn new(me: Peer) -> Self {
        Self {
            me,
            reducers: Reducers::default(),
            partial_sets: BTreeMap::new(),
            inventories: BTreeMap::new(),
            next_repeat: Time::default(),
            is_due: false,
            outputs: VecDeque::new(),
        }
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// The reducers that the scheduler last chose.
    pub fn reducers(&self) -> &Reducers {
        &self.reducers
    }

    /// What the replicas that are in touch hold of a job.
    pub fn inventories(&self, now: Time, view: View, job: JobId) -> Vec<(Peer, &Inventory)> {
        live_inventories(&self.inventories, now, view, job)
    }

    /// The copy here has turned out damaged, so it no longer counts and is made again.
    pub fn forget_result(&mut self, result: Blob) {
        self.partial_sets.values_mut().for_each(|partial_set| partial_set.forget_result(result));
    }

    /// Only takes note. [`advance`](Self::advance) acts on it.
    pub fn handle(&mut self, now: Time, view: View, event: Event) {
        self.is_due = true;
        let partial_sets = &mut self.partial_sets;
        match event {
            Event::Tick => self.follow_catalog(view),
            Event::Message { from, message } => self.handle_message(now, from, message),
            Event::Stored { job, partial, extent } => match partial_sets.get_mut(&job) {
                Some(partial_set) => partial_set.store(partial, extent),
                // The job has ended, and its folder is left alone or goes as a whole.
                None if job < view.catalog.next_job() => {}
                // The job's entry has yet to arrive. Its site sends the partial again.
                None => self.outputs.push_back(Output::Effect(Effect::Discard { job, partial })),
            },
            Event::Arriving { job, partial, extent } => {
                with(partial_sets, job, |set| set.note_arrival(partial, extent))
            }
            Event::PullFailed { job, partial } => {
                with(partial_sets, job, |s| s.pull_failed(now, partial))
            }
            Event::Refused { job, why, most_held_bytes } => {
                with(partial_sets, job, |s| s.refused(now, why, most_held_bytes))
            }
            Event::Damaged { job, partial } => with(partial_sets, job, |s| s.damaged(partial)),
            Event::Combined { job, target, outcome } => {
                with(partial_sets, job, |s| s.combined(now, target, outcome));
            }
            Event::Hosts { job, count } => with(partial_sets, job, |set| set.note_hosts(count)),
            Event::TilesLost { job, tiles } => {
                with(partial_sets, job, |set| set.lose_tiles(&tiles))
            }
            Event::Fetched { job, wanted, outcome } => {
                with(partial_sets, job, |set| set.fetched(now, wanted, outcome))
            }
            Event::Made { job, tile, outcome } => {
                with(partial_sets, job, |set| set.made(now, tile, outcome))
            }
            Event::Finished { job, outcome } => {
                with(partial_sets, job, |s| s.finished(now, outcome))
            }
        }
    }

    pub fn advance(&mut self, now: Time, view: View) {
        if !std::mem::take(&mut self.is_due) {
            return;
        }
        self.announce(now, view);
        let begun = self.begun_jobs();
        for (&job, partial_set) in self.partial_sets.iter_mut().filter(|it| begun.contains(it.0)) {
            let inventories = live_inventories(&self.inventories, now, view, job);
            if let Some(why) = jam(view.voters, &self.reducers, &inventories) {
                partial_set.fail(why);
            }
            let context = Context {
                now,
                network: view.network,
                reducers: &self.reducers,
                inventories: &inventories,
            };
            self.outputs.extend(partial_set.advance(context).into_iter().map(Output::Effect));
        }
    }

    /// The jobs with which some replica has something to do. The others may be a long queue.
    fn begun_jobs(&self) -> BTreeSet<JobId> {
        let listed = self.inventories.values().flat_map(|(_, jobs)| jobs);
        let listed = listed.filter(|(_, it)| it.holding != Holding::default()).map(|(&job, _)| job);
        let own = self.partial_sets.iter().filter(|(_, it)| it.has_begun()).map(|(&job, _)| job);
        listed.chain(own).collect()
    }

    fn follow_catalog(&mut self, view: View) {
        let open: BTreeMap<_, _> =
            view.catalog.collected_jobs().map(|(id, entry, work)| (id, (entry, work))).collect();
        self.partial_sets.retain(|job, _| open.contains_key(job));
        for (_, inventories) in self.inventories.values_mut() {
            inventories.retain(|job, _| open.contains_key(job));
        }
        for (job, (entry, work)) in open {
            let layout = || work.output.sections().map(ResultTiles::new);
            let new = || PartialSet::new(self.me, job, work.tree(), layout()).for_work(work);
            let partial_set = self.partial_sets.entry(job).or_insert_with(new);
            partial_set.growth = Growth::of(work);
            partial_set.follow(&entry.kept);
        }
    }

    fn handle_message(&mut self, now: Time, from: Peer, message: Message) {
        match message {
            _ if from.role != Role::Replica => {}
            Message::Reducers(reducers) => self.reducers = reducers,
            Message::Holdings(holdings) => self.note_holdings(now, from, holdings),
            Message::ChangedHoldings(holdings) => self.note_changes(from, holdings),
            _ => {}
        }
    }

    fn note_holdings(&mut self, now: Time, replica: Peer, holdings: Holdings) {
        let (heard, inventories) = self.inventories.entry(replica).or_default();
        *heard = now;
        inventories.retain(|job, _| holdings.contains_key(job));
        self.note_changes(replica, holdings);
    }

    /// Changes do not renew what else the replica has said, since some may have been lost.
    fn note_changes(&mut self, replica: Peer, holdings: Holdings) {
        let Some((_, inventories)) = self.inventories.get_mut(&replica) else { return };
        for (job, holding) in holdings {
            let Some(partial_set) = self.partial_sets.get_mut(&job) else { continue };
            if inventories.get(&job).is_none_or(|inventory| inventory.holding != holding) {
                partial_set.note_news();
                inventories.insert(job, Inventory::new(partial_set.tree(), holding));
            }
        }
    }

    /// Tells the other replicas what has changed at once, and all that it holds at intervals.
    fn announce(&mut self, now: Time, view: View) {
        let sets = self.partial_sets.iter_mut();
        let changed = sets.filter_map(|(&job, set)| set.take_change(now).then_some(job));
        let changed = BTreeSet::from_iter(changed);
        let is_due = now >= self.next_repeat;
        if self.partial_sets.is_empty() || changed.is_empty() && !is_due {
            return;
        }
        let is_whole = is_due || self.partial_sets.len() <= FEW_JOBS;
        let begun = self.begun_jobs();
        let sets = self.partial_sets.iter();
        let empty = sets.clone().filter(|it| !begun.contains(it.0)).take(MOST_EMPTY_HOLDINGS);
        let listed = sets.filter(|it| begun.contains(it.0)).chain(empty);
        let told = self.inventories.get(&self.me).map(|(_, told)| told);
        let is_news =
            |job| changed.contains(job) || told.is_none_or(|told| !told.contains_key(job));
        let listed = listed.filter(|(job, _)| is_whole || is_news(job));
        let holdings: Holdings = listed.map(|(&job, set)| (job, set.holding())).collect();
        let message = match is_whole {
            true => Message::Holdings(holdings),
            false if holdings.is_empty() => return,
            false => Message::ChangedHoldings(holdings),
        };
        if is_whole {
            self.next_repeat = now + ANSWER_TIME;
        }
        for &other in view.network.reachable.iter().filter(|p| p.role == Role::Replica) {
            if other != self.me {
                self.outputs.push_back(Output::Send(other, message.clone()));
            }
        }
        self.handle_message(now, self.me, message);
    }
}

/// Why the job can never be saved, if its own partials have filled every reducer. Waiting helps only
/// where something else could be removed.
fn jam(voters: &[Peer], reducers: &Reducers, inventories: &[(Peer, &Inventory)]) -> Option<String> {
    let holding =
        |replica: &Peer| Some(&inventories.iter().find(|(peer, _)| peer == replica)?.1.holding);
    // One that is away may have a larger disk, and be chosen again.
    voters.iter().all(|voter| holding(voter).is_some()).then_some(())?;
    let chosen = reducers.needed.iter().chain(&reducers.reserve);
    let bytes = chosen.map(|reducer| holding(reducer)?.jammed_bytes).min()??;
    Some(format!(
        "the replicas' disks are too small for this job: each holds {bytes} bytes or more of its \
         partial results, and has no room for the next. Use fewer --cells, or one site (--sites), \
         which sends fewer. With larger disks, `gridspan resume` goes on from here"
    ))
}

fn with(
    partial_sets: &mut BTreeMap<JobId, PartialSet>,
    job: JobId,
    act: impl FnOnce(&mut PartialSet),
) {
    partial_sets.get_mut(&job).map(act);
}

fn live_inventories<'a>(
    inventories: &'a BTreeMap<Peer, (Time, BTreeMap<JobId, Inventory>)>,
    now: Time,
    view: View,
    job: JobId,
) -> Vec<(Peer, &'a Inventory)> {
    let live = inventories.iter().filter(|(_, (at, _))| now - *at < ABSENCE);
    let all = live.filter_map(|(&peer, (_, jobs))| Some((peer, jobs.get(&job)?)));
    // What lies on a sick replica is not counted on, unless it is a result that has been synced.
    let counts = |&(peer, inventory): &(Peer, &Inventory)| {
        let has_result = inventory.holding.result.is_some();
        view.can_reduce(peer) || has_result && view.network.reachable.contains(&peer)
    };
    all.filter(counts).collect()
}
