//! Fills the sites' caches ahead of a job: by `gridspan stage`, or by warming between jobs.

use std::{collections::BTreeMap, rc::Rc, sync::Arc, time::Duration};

use gridspan_model::{Chunk, ChunkSet, Priority, Role, export::Access};
use gridspan_protocol::cache::{self, Assignment, Offer, Warming};
use gridspan_site::{cache::assign, gateway::Event};

use super::cache::{View, dataset, place};
use crate::{
    job::SimulatedJob,
    net::{INTRA_SITE_DELAY, StreamId},
    process::Incarnation,
    world::World,
};

/// As the daemon's.
const WINDOW_BYTES: u64 = 64 << 20;
const MOST_FETCHES: u64 = 256;

/// The chunks that a site leader is fetching into the cache.
pub struct Filling {
    job: Rc<SimulatedJob>,
    view: View,
    left: ChunkSet,
    streams: BTreeMap<Chunk, StreamId>,
    /// What the gateway is told at the end.
    then: Event,
}

impl World {
    pub(super) fn warm(&mut self, leader: Incarnation, warming: Option<Arc<Warming>>) {
        let streams = self.gateway(leader).filling.take().into_iter().flat_map(|it| it.streams);
        streams.for_each(|(_, stream)| _ = self.close_stream(stream));
        let Some(warming) = warming else { return };
        let job = self.jobs.iter().rfind(|job| job.work.survey == warming.survey);
        let job = job.expect("only a job's survey is warmed").clone();
        self.fill(leader, job, &warming.chunks, Event::Warmed);
    }

    /// As `gridspan stage` does, on a consortium with no faults. Returns how long it took.
    pub fn stage(&mut self, job: &Rc<SimulatedJob>) -> Duration {
        let (mut offers, mut leaders, began) = (BTreeMap::new(), BTreeMap::new(), self.now);
        for (site, spec) in self.topology.sites.clone().iter().enumerate() {
            let mut view = View::of(job);
            self.list(site, job, &mut view, &[dataset(job).id]);
            let room = view.directory.room_bytes() / cache::charge(job.work.mean_chunk_bytes());
            let offer = Offer { slots: spec.total_slots(), cached: view.directory.chunks(), room };
            offers.insert(spec.name, offer);
            for pid in self.at(site, Role::Gateway) {
                let incarnation = self.processes[pid].incarnation;
                leaders.extend(self.gateway(incarnation).epoch.map(|_| (spec.name, incarnation)));
            }
        }
        self.jobs = vec![job.clone()];
        let (survey, needs) = (&job.work.survey, &job.work.needs);
        for (site, it) in assign(survey, &self.net.view(0), needs.may_relay, &offers) {
            let (Assignment { now, deferred, .. }, user) = (it, dataset(job).user);
            let access = Access::new(user, needs);
            let later = Warming { survey: survey.clone(), access, chunks: deferred };
            self.fill(leaders[&site], job.clone(), &now, Event::Deferred(Arc::new(later)));
        }
        let is_staging = |it: &Filling| matches!(it.then, Event::Deferred(_));
        while leaders.values().any(|&it| self.gateway(it).filling.as_ref().is_some_and(is_staging))
        {
            self.run_for(Duration::from_millis(100));
        }
        self.now - began
    }

    fn fill(&mut self, leader: Incarnation, job: Rc<SimulatedJob>, chunks: &ChunkSet, then: Event) {
        let (mut view, process) = (View::of(&job), &self.processes[leader.pid]);
        let own = job.work.sources().into_iter().find(|it| it.site == process.peer.site);
        self.list(process.site, &job, &mut view, &[dataset(&job).id]);
        let held = view.directory.chunks().with(&own.map(|it| it.chunks).unwrap_or_default());
        let (left, streams) = (chunks.clone().without(&held), BTreeMap::new());
        self.gateway(leader).filling = Some(Filling { job, view, left, streams, then });
        self.later(leader, INTRA_SITE_DELAY, move |world| world.fetch_more(leader));
    }

    fn fetch_more(&mut self, leader: Incarnation) {
        let Some(mut filling) = self.gateway(leader).filling.take() else { return };
        let (job, local_gateway) = (filling.job.clone(), self.processes[leader.pid].peer);
        let (bytes, sources) = (job.work.mean_chunk_bytes(), job.work.sources());
        while (filling.streams.len() as u64) < (WINDOW_BYTES / bytes).clamp(2, MOST_FETCHES) {
            let Some(chunk) = filling.left.ranges().next().map(|it| it.start) else { break };
            filling.left.remove(chunk..chunk + 1);
            let source = sources.iter().find(|it| it.chunks.contains(chunk));
            let from = source.and_then(|it| self.gateway(leader).gateway.leader_of(it.site));
            let put = place(&job, &mut filling.view, chunk, local_gateway, vec![dataset(&job).id]);
            let Some((from, put)) = from.zip(put) else {
                filling.left = ChunkSet::default();
                break;
            };
            let job = job.clone();
            let read = move |world: &mut Self, source| {
                world.exports_can_be_read(source).then(|| (bytes, world.caches.digest(&job, chunk)))
            };
            let asking = (leader, self.members[&from], Priority::Background);
            let stream = self.download(asking, read, move |world, digest| {
                digest.into_iter().zip([put]).for_each(|(digest, put)| world.put(put, digest));
                let filling = world.gateway(leader).filling.as_mut();
                filling.expect("its streams are closed with it").streams.remove(&chunk);
                world.fetch_more(leader);
            });
            filling.streams.insert(chunk, stream);
        }
        match filling.streams.is_empty() {
            true => self.tell_gateway(leader, filling.then),
            false => self.gateway(leader).filling = Some(filling),
        }
    }
}
