//! Fences in two tiers: a site proxy collects its rank launchers' contributions, and sends them
//! together to every other site proxy. So a fence takes one wide-area step, and each contribution
//! crosses to each site once.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
};

use gridspan_model::{NodeId, Peer, Priority, Route};
use gridspan_protocol::{call::Call, gang::GangCall};
use gridspan_transport::{Stream, wire};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use super::{SiteProxy, event::Event};
use crate::{protocol::Contribution, pump::take_up};

/// The open fences of a gang, with the contributions that have reached this site.
pub struct Fences {
    me: Peer,
    launchers: Tier<NodeId>,
    sites: Tier<Peer>,
    others: Vec<UnboundedSender<Contribution>>,
}

/// Each member's contributions to the fences that are open, oldest first.
struct Tier<M>(BTreeMap<M, VecDeque<Contribution>>);

impl<M: Ord> Tier<M> {
    fn new(members: impl Iterator<Item = M>) -> Self {
        Self(members.map(|member| (member, VecDeque::new())).collect())
    }

    fn add(&mut self, member: M, contribution: Contribution) {
        self.0.entry(member).and_modify(|contributions| contributions.push_back(contribution));
    }

    fn complete(&mut self) -> Option<Contribution> {
        let is_complete = self.0.values().all(|contributions| !contributions.is_empty());
        is_complete.then(|| self.0.values_mut().filter_map(VecDeque::pop_front).collect())
    }
}

impl Fences {
    pub fn open(proxy: &Arc<SiteProxy>) -> Self {
        let gateways = || proxy.launch.parts.iter().map(|part| part.gateway);
        let connect = |gateway| {
            let (sender, contributions) = mpsc::unbounded_channel();
            let sending = proxy.clone();
            proxy.spawn(async move {
                sending.lose_path(gateway, send(&sending, gateway, contributions).await)
            });
            sender
        };
        let others = gateways().filter(|&gateway| gateway != proxy.me()).map(connect).collect();
        let (launchers, sites) =
            (Tier::new(proxy.launchers.keys().copied()), Tier::new(gateways()));
        Self { me: proxy.me(), launchers, sites, others }
    }

    pub fn add_launcher(&mut self, node: NodeId, contribution: Contribution) {
        self.launchers.add(node, contribution);
        if let Some(ours) = self.launchers.complete() {
            self.others.iter().for_each(|other| drop(other.send(ours.clone())));
            self.sites.add(self.me, ours);
        }
    }

    pub fn add_site(&mut self, gateway: Peer, contribution: Contribution) {
        self.sites.add(gateway, contribution);
    }

    pub fn complete(&mut self) -> Option<Contribution> {
        self.sites.complete()
    }
}

async fn send(
    proxy: &SiteProxy,
    to: Peer,
    mut contributions: UnboundedReceiver<Contribution>,
) -> io::Result<()> {
    let mut stream = proxy.services.fabric().open_lasting(to, Priority::Urgent, Route::Any)?;
    wire::write(&mut stream, &Call::Gang(proxy.gang, GangCall::Fences)).await?;
    while let Some(mut contribution) = contributions.recv().await {
        proxy.folder.iter().for_each(|it| contribution.clock.merge(&it.known.borrow()));
        wire::write(&mut stream, &contribution).await?;
    }
    Ok(())
}

/// The stream lasts as long as the other site proxy, so this is also how its death is noticed.
pub async fn receive(proxy: &SiteProxy, from: Peer, mut stream: Stream) -> io::Result<()> {
    if proxy.launch.parts.iter().all(|part| part.gateway != from) {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    loop {
        match wire::read::<Contribution>(&mut stream).await {
            Ok(contribution) => {
                proxy.folder.iter().for_each(|it| take_up(&it.known, &contribution.clock));
                proxy.note(Event::Shared(from, contribution))
            }
            Err(error) => break proxy.lose_path(from, Err(error)),
        }
    }
    Ok(())
}

impl SiteProxy {
    pub(super) fn lose_path(&self, gateway: Peer, outcome: io::Result<()>) {
        let is_needless = |place| self.launch.parts[usize::from(place)].gateway == gateway;
        if let Err(error) = outcome
            && !self.left_out().any(is_needless)
        {
            self.note(Event::Lost(format!("{} lost {gateway}: {error}", self.me().site)));
        }
    }
}
