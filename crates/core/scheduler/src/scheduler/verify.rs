//! The scheduler's side of `--verify`: it has each output that a site reports computed a second
//! time, and compares the two. There is no vote and no clock, and nothing here need outlive it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridspan_catalog::{View, tuning::LONG_WAIT};
use gridspan_model::{Chunk, ChunkSet, Digest, Resources, Site, Time};
use gridspan_protocol::message::{Comparisons, OutputDigest, TAINTED};

use super::{job::ScheduledJob, share::Share, sites::Sites};
use crate::gang::GangScheduler;

/// What has been compared in one job.
#[derive(Default)]
pub struct Verifier {
    /// For each unsaved chunk on which two have agreed: one of them.
    agreed: BTreeMap<Chunk, (Site, OutputDigest)>,
    /// The sites that have agreed with another site.
    verified: BTreeMap<Site, Proof>,
    /// Those of which two hosts have agreed. That will do while no other site can run the job.
    verified_alone: BTreeMap<Site, Proof>,
    /// The sites that cannot run the job just now, although they have nodes for it, may soon have
    /// again, or are out of touch.
    awaited: BTreeSet<Site>,
    /// The chunks that need a second output.
    open: ChunkSet,
    /// Those of them that only the site with the first can run.
    alone: BTreeMap<Site, ChunkSet>,
    /// Since when one of those has waited for a second host of which nobody has heard.
    hostless_since: Option<Time>,
}

/// What a site has shown by agreeing.
#[derive(Clone, Copy, PartialEq)]
enum Proof {
    /// That alone says little: a broken solver writes only a header, and so does a sound one for a dead shot.
    OneOutput(Digest),
    Several,
}

fn note_agreement(proofs: &mut BTreeMap<Site, Proof>, site: Site, digest: Digest) {
    let proof = proofs.entry(site).or_insert(Proof::OneOutput(digest));
    if *proof != Proof::OneOutput(digest) {
        *proof = Proof::Several;
    }
}

impl Share {
    fn can_verify(&self) -> bool {
        self.can_try() && self.report.site_fault.is_none()
    }
}

impl ScheduledJob {
    pub(super) fn compare_outputs(&mut self) {
        let mut reported: BTreeMap<Chunk, Vec<(Site, OutputDigest)>> = BTreeMap::new();
        for (site, share) in self.present() {
            for (&chunk, outputs) in share.report.unverified.range(..self.tree.chunks()) {
                outputs
                    .iter()
                    .for_each(|&one| reported.entry(chunk).or_default().push((site, one)));
            }
        }
        (self.verifier.open, self.verifier.alone) = Default::default();
        let mut asked = BTreeMap::new();
        for (chunk, outputs) in reported {
            let first = self.verifier.agreed.get(&chunk).copied().unwrap_or(outputs[0]);
            if let Some(&other) = outputs.iter().find(|other| other.1.digest != first.1.digest) {
                self.failure = Some(self.disagreement(chunk, first, other));
                self.verifier.open.insert(chunk..chunk + 1);
                continue;
            }
            if self.verifier.agreed.contains_key(&chunk) || self.ledger.is_kept(chunk) {
                continue;
            }
            let sites = BTreeSet::from_iter(outputs.iter().map(|&(site, _)| site));
            if sites.len() > 1 {
                self.keep_one_output(chunk, &sites);
                sites.iter().for_each(|&site| {
                    note_agreement(&mut self.verifier.verified, site, first.1.digest)
                });
            } else if self.ask_another_site(chunk, first.0, &mut asked)
                || self.awaits_another_site(first.0)
            {
                self.verifier.open.insert(chunk..chunk + 1);
                continue;
            } else if outputs.iter().any(|other| other.1.host != first.1.host) {
                note_agreement(&mut self.verifier.verified_alone, first.0, first.1.digest);
            } else {
                self.verifier.open.insert(chunk..chunk + 1);
                self.verifier.alone.entry(first.0).or_default().insert(chunk..chunk + 1);
                continue;
            }
            self.verifier.agreed.insert(chunk, first);
        }
        if !self.verifier.agreed.is_empty() {
            let saved = self.ledger.saved();
            self.verifier.agreed.retain(|&chunk, _| !saved.contains(chunk));
        }
    }

    /// The sites of the ranks that wait for this job, if it may in turn wait for other ranks to end.
    pub(super) fn sites_held_up(&self, view: View) -> Vec<Site> {
        let parts = self.running_lenders(view).flat_map(|(_, ranks)| &ranks.parts);
        let sites = Vec::from_iter(parts.map(|part| part.gateway.site));
        let may_wait = self.work.acceptance.verify.is_some()
            || !sites.iter().any(|&site| self.work.needs.allows_site(site));
        if may_wait { sites } else { Vec::new() }
    }

    /// `held_up` has all jobs' [`sites_held_up`](Self::sites_held_up).
    pub(super) fn note_awaited_verifiers(
        &mut self,
        now: Time,
        view: View,
        sites: &Sites,
        held_up: &BTreeSet<Site>,
        gangs: &GangScheduler,
    ) {
        if self.work.acceptance.verify.is_none() {
            return;
        }
        let needs = &self.work.needs;
        let limit_at = |site| {
            let terms = &gangs.availability(view.catalog.leadership(site)?.gateway)?.tenancy.terms;
            terms.limit(self.job(), self.spec.owner.user()).filter(|_| !terms.are_outdated)
        };
        let is_awaited = |&(site, share): &(Site, &Share)| {
            let fits = |kind: &Arc<Resources>| {
                let demand = needs.on(kind.capacity);
                kind.slots(needs) > 0
                    && limit_at(site).is_none_or(|limit| limit.fits(demand) >= needs.nodes.get())
            };
            // A site counts its nodes a moment before its cores, so it may report only the latter.
            let nodes = Some(sites.nodes(site)).filter(|&nodes| nodes > 0);
            let has_nodes = sites.cores(site) > 0
                && nodes.unwrap_or(sites.most_nodes(view, site)) >= needs.nodes.get().into()
                && sites.node_kinds(site).is_some_and(|kinds| kinds.iter().any(fits));
            // Those ranks may be waiting for this job, or for one that waits for this job's ranks.
            let may_deadlock = self.running_parent(view).is_some() && held_up.contains(&site);
            share.report.site_fault.is_none()
                && !share.can_verify()
                && needs.allows_site(site)
                && !view.draining.contains(&site)
                && (has_nodes && !may_deadlock
                    || sites.may_fit_soon(now, view, site, needs)
                    || sites.may_refill_soon(now, view, site, needs))
        };
        let is_absent = |site: &Site| self.shares.get(site).is_none_or(|share| !share.present);
        let absent = sites.able(view, needs).filter(is_absent);
        self.verifier.awaited =
            self.present().filter(is_awaited).map(|(site, _)| site).chain(absent).collect();
    }

    fn awaits_another_site(&self, first: Site) -> bool {
        self.verifier.awaited.iter().any(|&site| site != first)
    }

    /// A host that is away is awaited for as long as it takes. One that has never joined is not.
    pub(super) fn require_second_host(&mut self, now: Time, view: View, sites: &Sites) {
        let hostless = self.verifier.alone.keys().copied().find(|&site| {
            !self.shares[&site].report.has_second_host
                && sites.only_site_for(view, &self.work.needs) == Some(site)
        });
        let Some(site) = hostless else { return self.verifier.hostless_since = None };
        if now - *self.verifier.hostless_since.get_or_insert(now) > LONG_WAIT {
            self.failure.get_or_insert(format!(
                "--verify needs two hosts, and only one, at {site}, can run the job: add a node on \
                 another host, or leave --verify out"
            ));
        }
    }

    /// False if no other site can run the chunk. `asked` counts each site's second outputs so far.
    fn ask_another_site(
        &mut self,
        chunk: Chunk,
        first: Site,
        asked: &mut BTreeMap<Site, u64>,
    ) -> bool {
        let able = self.shares.iter().filter(|&(&site, share)| {
            site != first && share.can_verify() && !share.report.given_up.contains_key(&chunk)
        });
        let best = able.min_by_key(|&(&site, share)| {
            let rounds = asked.get(&site).unwrap_or(&0) / share.report.slots.max(1);
            (!self.ledger.is_in_share(chunk, site), rounds, share.report.pace.map(|pace| pace.mean))
        });
        let Some((&site, _)) = best else { return false };
        *asked.entry(site).or_default() += 1;
        self.ledger.add(chunk, site);
        true
    }

    /// The site that began the chunk has its neighbours too, so the others drop their outputs.
    fn keep_one_output(&mut self, chunk: Chunk, sites: &BTreeSet<Site>) {
        let keeper = sites.iter().min_by_key(|&&site| !self.ledger.has_started_first(chunk, site));
        for site in sites.iter().filter(|&site| Some(site) != keeper) {
            self.ledger.withdraw(&(chunk..chunk + 1).into(), *site);
        }
    }

    fn disagreement(
        &self,
        chunk: Chunk,
        (site, output): (Site, OutputDigest),
        (other_site, other): (Site, OutputDigest),
    ) -> String {
        format!(
            "--verify: {} at {site} and {} at {other_site} give different outputs for chunk {}. One \
             computes wrongly, or the kernel is not repeatable: {TAINTED}",
            output.address,
            other.address,
            self.work.survey.number_of(chunk)
        )
    }

    pub(super) fn comparisons_for(&self, site: Site) -> Comparisons {
        let Verifier { agreed, verified, verified_alone, open, alone, .. } = &self.verifier;
        let reported = self.shares.get(&site).into_iter().flat_map(|own| &own.report.unverified);
        let agreed = reported.filter_map(|(chunk, _)| Some((*chunk, agreed.get(chunk)?.1.digest)));
        let is_alone = || self.present().all(|(other, share)| other == site || !share.can_verify());
        let proof_alone =
            verified_alone.get(&site).filter(|_| is_alone() && !self.awaits_another_site(site));
        let proofs = [verified.get(&site), proof_alone];
        Comparisons {
            open: open.clone(),
            on_another_host: alone.get(&site).cloned().unwrap_or_default(),
            agreed: agreed.collect(),
            is_site_verified: proofs.contains(&Some(&Proof::Several)),
            only_output: proofs.into_iter().flatten().find_map(|proof| match proof {
                Proof::OneOutput(digest) => Some(*digest),
                Proof::Several => None,
            }),
        }
    }

    pub(super) fn awaited_comparison(&self) -> Option<String> {
        let chunk = self.verifier.open.ranges().next()?.start;
        let alone = self.verifier.alone.iter().find(|(_, chunks)| chunks.contains(chunk));
        let second_site = match self.verifier.awaited.first() {
            Some(site) => format!(
                "at a second site, such as {site}, which is away or busy. If it is gone for good, have it drained"
            ),
            None => "at a second site".into(),
        };
        let place = alone.map_or(second_site, |(site, _)| {
            format!("on a second host at {site}, since no other site can run it")
        });
        Some(format!("--verify needs chunk {} computed {place}", self.work.survey.number_of(chunk)))
    }
}
