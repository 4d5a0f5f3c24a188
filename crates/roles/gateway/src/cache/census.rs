//! Which of the site's hosts have a stage's outputs, and which of those count.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use futures::{StreamExt, future::join_all, stream};
use gridspan_io::transfer::INTER_SITE_STALL;
use gridspan_model::{
    Digest, Peer, User,
    job::{Blob, Keeping},
};
use gridspan_protocol::{
    cache::{Host, Request},
    stage_copies::Holding,
};
use gridspan_store::cache::receive_list;

use super::{Context, ask, ask_each, call, chunks::list, hosts, kept};

/// Keeps a disk busy, and leaves it time for jobs.
const READS_AT_ONCE: usize = 4;

/// What each host that answered has listed of one stage.
pub struct Census {
    user: User,
    dataset: u64,
    listed: BTreeMap<Host, BTreeSet<Digest>>,
    /// What the gateways that count could still take.
    room_bytes: u64,
}

/// Whether a stage's output is safe on the host. A node may leave for good at any time.
pub(super) fn counts(context: &Context, host: Host) -> bool {
    let known = context.fabric.credentials().membership();
    matches!(host, Host::Gateway(peer) if known.is_none_or(|known| !known.is_leaving(peer)))
}

/// The site's gateways that have joined, and are not among those `present`. One that is revoked may be
/// invited again with its disk.
pub(super) fn away(context: &Context, present: &[Host]) -> Vec<Peer> {
    let config = context.fabric.config();
    let known = context.fabric.credentials().membership();
    let own = config.site(context.fabric.peer().site);
    let listed = own.into_iter().flat_map(|site| site.gateway_peers()).map(|(peer, _)| peer);
    let has_joined = |peer| known.as_ref().is_none_or(|known| known.has_joined(peer));
    listed.filter(|&peer| has_joined(peer) && !present.contains(&Host::Gateway(peer))).collect()
}

/// Whether the site is sure not to have the output: no gateway is away, and no host is in doubt.
pub async fn lacks(context: &Context, user: User, dataset: u64, output: Blob) -> bool {
    let hosts = hosts(context);
    let key = kept::key(user, dataset, output);
    let checks =
        Vec::from_iter(hosts.iter().map(|&host| kept::examine(context, host, key, output)));
    away(context, &hosts).is_empty() && join_all(checks).await.iter().all(|&has| has == Some(false))
}

impl Census {
    pub async fn take(context: &Context, user: User, dataset: u64) -> Self {
        let ask = |host| list(context, host, Some(vec![kept::file_key(user, dataset)]));
        let answers = ask_each(hosts(context), INTER_SITE_STALL, ask).await;
        let rooms =
            answers.iter().filter(|(host, _)| counts(context, *host)).map(|(_, (room, _))| room);
        let room_bytes = rooms
            .map(|room| room.free_bytes.saturating_add(room.evictable_bytes))
            .fold(0, u64::saturating_add);
        let listed = answers.into_iter().map(|(host, (_, entries))| {
            (host, entries.into_iter().map(|(_, version)| version.digest).collect())
        });
        Self { user, dataset, listed: listed.collect(), room_bytes }
    }

    /// For a stage that has no receipts yet: also what the gateways have of it, in the order of the digests.
    pub async fn take_with_outputs(
        context: &Context,
        user: User,
        dataset: u64,
    ) -> io::Result<(Self, Vec<Blob>)> {
        let mut gateways = hosts(context);
        gateways.retain(|host| matches!(host, Host::Gateway(_)));
        let mut outputs = Vec::new();
        for &host in &gateways {
            let request = Request::Outputs(kept::file_key(user, dataset));
            outputs.extend(receive_list::<Blob>(&mut call(context, host, request).await?).await?);
        }
        outputs.sort_unstable_by_key(|output| output.digest);
        outputs.dedup();
        let mut census = Self::take(context, user, dataset).await;
        // One that has just come back was not asked, and so is still away.
        census.listed.retain(|host, _| gateways.contains(host));
        Ok((census, outputs))
    }

    /// Why a gateway cannot say whether it has an output that nobody has listed, if one cannot.
    pub async fn doubt(&self, context: &Context, outputs: &[Blob]) -> Option<String> {
        let hosts = Vec::from_iter(self.listed.keys().copied());
        let is_missing = |&&output: &&Blob| !hosts.iter().any(|&host| self.has(host, output));
        let key = kept::key(self.user, self.dataset, *outputs.iter().find(is_missing)?);
        let gateways = hosts.into_iter().filter(|host| matches!(host, Host::Gateway(_)));
        let checks =
            join_all(Vec::from_iter(gateways.map(|host| super::check(context, host, key))));
        checks.await.into_iter().find_map(Result::err).map(|error| error.to_string())
    }

    fn has(&self, host: Host, output: Blob) -> bool {
        self.listed.get(&host).is_some_and(|digests| digests.contains(&output.digest))
    }

    pub fn holding(&self, context: &Context, outputs: &[Blob]) -> Holding {
        let present = Vec::from_iter(self.listed.keys().copied());
        let counted = Vec::from_iter(present.iter().copied().filter(|&host| counts(context, host)));
        let on = |hosts: &[Host]| {
            let numbered = (0..).zip(outputs);
            let held =
                numbered.filter(|&(_, &output)| hosts.iter().any(|&host| self.has(host, output)));
            held.map(|(number, _)| number..number + 1).collect()
        };
        let peer = |host: &Host| if let &Host::Gateway(peer) = host { Some(peer) } else { None };
        Holding {
            safe: on(&counted),
            found: on(&present),
            counted: counted.iter().filter_map(peer).collect(),
            away: away(context, &present),
            obstacle: None,
            is_too_small: false,
        }
    }

    /// For a finished stage. Nobody has chosen a reserve, or looked at its room.
    pub fn holding_of(&self, context: &Context, keeping: &Keeping, outputs: &[Blob]) -> Holding {
        let mut holding = self.holding(context, outputs);
        let site = context.fabric.peer().site;
        let is_reserve = keeping.stage.as_ref().is_some_and(|stage| !stage.holders.contains(&site));
        let lacking = holding.safe.gaps(0..outputs.len() as u64).into_iter().flatten();
        let lacking_bytes: u64 = lacking.map(|number| outputs[number as usize].bytes).sum();
        if is_reserve && holding.away.is_empty() && lacking_bytes > self.room_bytes {
            holding.is_too_small = true;
            holding.obstacle =
                Some(format!("its gateways' caches lack room for {lacking_bytes} bytes"));
        }
        holding
    }

    /// Reads every copy of these outputs, and forgets those that do not read back sound.
    pub async fn read(&mut self, context: &Context, outputs: &[Blob]) {
        let Self { user, dataset, .. } = *self;
        let reads = self.listed.iter_mut().map(|(&host, digests)| async move {
            let listed = outputs.iter().copied().filter(|output| digests.contains(&output.digest));
            let read = |output| async move {
                (output, kept::has(context, host, kept::key(user, dataset, output), output).await)
            };
            let reads = stream::iter(Vec::from_iter(listed)).map(read);
            let mut reads = reads.buffer_unordered(READS_AT_ONCE).boxed();
            while let Some((output, is_sound)) = reads.next().await {
                if !is_sound {
                    digests.remove(&output.digest);
                }
            }
        });
        join_all(Vec::from_iter(reads)).await;
    }

    /// Frees the copies that are spare, as when a gateway is back. All gateways rank the hosts alike,
    /// so two that do this at once keep the same copy. One that is leaving keeps what it has.
    pub async fn drop_spares(&self, context: &Context, outputs: &[Blob]) {
        for &output in outputs {
            let mut holders = Vec::from_iter(self.listed.keys().copied());
            holders.retain(|&host| {
                self.has(host, output) && (matches!(host, Host::Node(_)) || counts(context, host))
            });
            kept::rank(&mut holders, output);
            kept::gateways_first(&mut holders);
            let key = kept::key(self.user, self.dataset, output);
            if let &[first, spare, ..] = &holders[..]
                && counts(context, first)
                && kept::has(context, first, key, output).await
                && counts(context, first)
            {
                // If this fails, the next look finds the copy again.
                _ = ask::<()>(context, spare, Request::Remove(vec![key])).await;
            }
        }
    }
}
