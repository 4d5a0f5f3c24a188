//! What the parts of a gateway see, and act through.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use gridspan_model::{ChunkSet, JobId, Network, NodeId, Peer, Role, Site, Time};

use super::{Effect, losses::Losses, node_table::NodeTable, stripes::Stripes};
use gridspan_protocol::message::{Reducers, ToNode};

/// What every part of a gateway can see, and where it puts its effects.
pub struct SiteContext {
    pub me: Peer,
    pub now: Time,
    pub buffer_bytes: u64,
    pub disk_bytes: Option<u64>,
    pub network: Arc<Network>,
    pub leaders: BTreeMap<Site, Peer>,
    pub reducers: Reducers,
    /// For each open job, once the site's cache has been asked.
    pub cached: BTreeMap<JobId, ChunkSet>,
    /// Those of them that no longer need their own site.
    pub confirmed: BTreeMap<JobId, ChunkSet>,
    /// Since the last report, the last chunk of some job's share has started, or chunks have been
    /// taken from it.
    pub has_news: bool,
    pub stripes: Stripes,
    pub tenancy: Arc<gridspan_protocol::site::Tenancy>,
    pub losses: Losses,
    pub effects: VecDeque<Effect>,
}

impl SiteContext {
    pub fn new(me: Peer, buffer_bytes: u64) -> Self {
        Self {
            me,
            now: Time::default(),
            buffer_bytes,
            disk_bytes: None,
            network: Arc::default(),
            leaders: BTreeMap::new(),
            reducers: Reducers::default(),
            cached: BTreeMap::new(),
            confirmed: BTreeMap::new(),
            has_news: false,
            stripes: Stripes::default(),
            tenancy: Arc::default(),
            losses: Losses::new(Time::default()),
            effects: VecDeque::new(),
        }
    }

    pub fn emit(&mut self, effect: Effect) {
        match effect {
            Effect::Release { job, chunk } => self.stripes.release(job, chunk),
            Effect::Close(job) => {
                self.cached.remove(&job);
                self.confirmed.remove(&job);
                self.stripes.close(job);
            }
            _ => {}
        }
        self.effects.push_back(effect);
    }

    /// A gateway through which a site's files can be read just now: its leader, or failing that
    /// any.
    pub fn gateway_of(&self, site: Site) -> Option<Peer> {
        if site == self.me.site {
            return Some(self.me);
        }
        let reachable = &self.network.reachable;
        let leader = self.leaders.get(&site).filter(|&&leader| self.network.is_in_service(leader));
        leader
            .or_else(|| {
                reachable
                    .iter()
                    .filter(|p| p.site == site && p.role == Role::Gateway)
                    .find(|&&gateway| self.network.is_in_service(gateway))
            })
            .copied()
    }
}

/// What the parts of one job can see and change: the site's context and the leader's nodes.
pub struct Context<'a> {
    pub job: JobId,
    pub site: &'a mut SiteContext,
    pub node_table: &'a mut NodeTable,
}

impl Context<'_> {
    pub fn tell(&mut self, node: NodeId, message: ToNode) {
        self.site.emit(Effect::Tell(node, message));
    }
}
