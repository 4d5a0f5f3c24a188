//! Spreads a site's transfers over its gateways.
//!
//! Each transfer goes to the rail that has the fewest under way. A faster gateway finishes sooner
//! and so is given more, in proportion to what it can carry, and no rate needs to be known.

use std::{collections::BTreeMap, net::SocketAddr};

use gridspan_model::{Chunk, ChunkSet, JobId, Network, PartialId, Peer, Priority, Site};

use super::{Effect, context::SiteContext};

/// The transfers that the leader has given to the site's gateways, itself included.
#[derive(Default)]
pub struct Stripes {
    fetches: BTreeMap<(JobId, Chunk), Transfer>,
    /// The chunks that wait at another gateway for a node.
    kept: BTreeMap<Peer, BTreeMap<JobId, ChunkSet>>,
    uploads: BTreeMap<(JobId, PartialId), (Transfer, Upload)>,
    under_way: BTreeMap<(Flow, Ends), u64>,
    /// Breaks ties, so that light traffic is spread too.
    turn: usize,
}

/// Transfers to or from one site at one priority, which wait behind each other on a rail.
type Flow = (Site, Priority);

/// The gateway here, and the gateway or replica at the other end.
type Ends = (Peer, Peer);

#[derive(Clone, Copy)]
struct Transfer {
    flow: Flow,
    ends: Ends,
}

/// Where a partial lies, and what its place in a queue depends on.
#[derive(Clone, Copy)]
pub struct Upload {
    pub from: SocketAddr,
    pub bytes: u64,
    pub priority: Priority,
}

impl SiteContext {
    /// Brings a chunk to the site. `from` is any gateway of the site that holds it.
    pub fn fetch(&mut self, job: JobId, chunk: Chunk, from: Peer, priority: Priority) {
        self.stripes.release(job, chunk);
        let rails = |site| self.network.rails.get(&site);
        let pairs =
            rails(self.me.site).zip(rails(from.site)).map(|(ours, theirs)| ours.pairs(theirs));
        let transfer = self.stripes.begin((from.site, priority), pairs, (self.me, from));
        self.stripes.fetches.insert((job, chunk), transfer);
        let (via, from) = transfer.ends;
        self.emit(Effect::Fetch { job, chunk, via, from, priority });
    }

    /// Raises the priority of a chunk's fetch, which stays on its rail.
    pub fn raise(&mut self, job: JobId, chunk: Chunk, priority: Priority) {
        let Some(&earlier) = self.stripes.fetches.get(&(job, chunk)) else { return };
        self.stripes.end(earlier);
        let transfer = self.stripes.begin((earlier.flow.0, priority), None, earlier.ends);
        self.stripes.fetches.insert((job, chunk), transfer);
        self.emit(Effect::Raise { job, chunk, priority });
    }

    /// Sends a partial from a node to a replica.
    pub fn upload(&mut self, job: JobId, partial: PartialId, upload: Upload, to: Peer) {
        let Upload { from, bytes, priority } = upload;
        self.stripes.uploaded(job, partial);
        let ours = self.network.rails.get(&self.me.site);
        let pairs =
            ours.map(|ours| ours.pairs(ours).into_iter().map(|(via, _)| (via, to)).collect());
        let transfer = self.stripes.begin((to.site, Priority::Urgent), pairs, (self.me, to));
        self.stripes.uploads.insert((job, partial), (transfer, upload));
        self.emit(Effect::Upload { job, partial, via: transfer.ends.0, from, to, bytes, priority });
    }

    /// Gives the uploads of gateways that are out of reach to others, and returns the chunks that
    /// those gateways were carrying or keeping.
    pub fn recover_transfers(&mut self) -> Vec<(JobId, Chunk)> {
        let (me, network) = (self.me, self.network.clone());
        let uploads = self.stripes.uploads.iter();
        let stranded = uploads.filter(|(_, (transfer, _))| is_gone(transfer.ends.0, me, &network));
        for ((job, partial), (transfer, upload)) in
            stranded.map(|(&key, &upload)| (key, upload)).collect::<Vec<_>>()
        {
            self.upload(job, partial, upload, transfer.ends.1);
        }
        self.stripes.lost_chunks(|gateway| is_gone(gateway, me, &network))
    }
}

fn is_gone(gateway: Peer, me: Peer, network: &Network) -> bool {
    gateway != me && !network.is_in_service(gateway)
}

impl Stripes {
    pub fn fetched(&mut self, job: JobId, chunk: Chunk, is_kept: bool) {
        let Some(transfer) = self.fetches.remove(&(job, chunk)) else { return };
        self.end(transfer);
        let (via, from) = transfer.ends;
        // A chunk of this site's own stays in its file.
        if is_kept && via.site != from.site {
            self.kept.entry(via).or_default().entry(job).or_default().insert(chunk..chunk + 1);
        }
    }

    pub fn uploaded(&mut self, job: JobId, partial: PartialId) {
        if let Some((transfer, _)) = self.uploads.remove(&(job, partial)) {
            self.end(transfer);
        }
    }

    pub fn release(&mut self, job: JobId, chunk: Chunk) {
        self.fetched(job, chunk, false);
        let sets = self.kept.values_mut().filter_map(|jobs| jobs.get_mut(&job));
        sets.for_each(|chunks| chunks.remove(chunk..chunk + 1));
    }

    pub fn close(&mut self, job: JobId) {
        let fetches = self.fetches.extract_if(.., |key, _| key.0 == job).map(|(_, it)| it);
        let uploads = self.uploads.extract_if(.., |key, _| key.0 == job).map(|(_, it)| it.0);
        fetches.chain(uploads).collect::<Vec<_>>().into_iter().for_each(|it| self.end(it));
        self.kept.values_mut().for_each(|jobs| drop(jobs.remove(&job)));
    }

    fn begin(&mut self, flow: Flow, pairs: Option<Vec<Ends>>, otherwise: Ends) -> Transfer {
        let mut pairs = pairs.unwrap_or_default();
        let first = self.turn.checked_rem(pairs.len()).unwrap_or(0);
        pairs.rotate_left(first);
        self.turn = self.turn.wrapping_add(1);
        let queue = |ends: &Ends| self.under_way.get(&(flow, *ends)).copied().unwrap_or(0);
        let ends = pairs.into_iter().min_by_key(queue).unwrap_or(otherwise);
        *self.under_way.entry((flow, ends)).or_default() += 1;
        Transfer { flow, ends }
    }

    fn end(&mut self, Transfer { flow, ends }: Transfer) {
        let count = self.under_way.get_mut(&(flow, ends)).expect("every transfer is counted");
        *count -= 1;
        if *count == 0 {
            self.under_way.remove(&(flow, ends));
        }
    }

    fn lost_chunks(&mut self, is_gone: impl Fn(Peer) -> bool) -> Vec<(JobId, Chunk)> {
        let is_broken = |(via, from): Ends| is_gone(via) || is_gone(from);
        let mut lost = Vec::new();
        if self.under_way.keys().any(|&(_, ends)| is_broken(ends)) {
            lost.extend(
                self.fetches.iter().filter(|(_, it)| is_broken(it.ends)).map(|(&key, _)| key),
            );
        }
        for (job, chunks) in self.kept.extract_if(.., |&via, _| is_gone(via)).flat_map(|it| it.1) {
            lost.extend(chunks.ranges().flatten().map(|chunk| (job, chunk)));
        }
        lost.iter().for_each(|&(job, chunk)| self.release(job, chunk));
        lost
    }
}
