//! A site's side of the cross-check: it shows its outputs to `evidence`, and does what that orders.

use std::collections::BTreeSet;

use gridspan_model::{Chunk, Extent, HostId, PartialId, Time, status::NoteKind};
use gridspan_protocol::message::{Hello, Specimen, ToNode};

use super::{
    SiteJob,
    evidence::{Output, Situation},
};
use crate::gateway::{context::Context, pace::PaceMeter};

impl SiteJob {
    /// Shows an output to the evidence, whether or not the site will keep it.
    pub(super) fn witness(
        &mut self,
        cx: &mut Context,
        host: HostId,
        specimen: Specimen,
        began: Time,
    ) -> Output {
        // Costs that this job has learnt may come from a host that skips its work.
        let estimate = self.pace.estimate();
        let least_cost = if estimate.has_each_cost { 1e-6 } else { 1.0 };
        let cost = estimate.costs.of(specimen.chunk);
        let pace = specimen.took.div_f64(cost.max(1.0));
        let pace_by_cost = specimen.took.div_f64(cost.max(least_cost));
        let output = Output { host, specimen, pace, pace_by_cost, began, ended: cx.site.now };
        self.first_outputs.note(cx.site.now);
        cx.site.has_news |= self.evidence.note_output(&output);
        self.follow_evidence(cx);
        output
    }

    /// Enters a chunk's output, which is combined only once there is evidence for it.
    pub(super) fn hold_output(
        &mut self,
        cx: &mut Context,
        hello: &Hello,
        output: Output,
        extent: Extent,
    ) {
        let leaf = PartialId::leaf(output.specimen.chunk);
        if self.evidence.is_set_aside(hello.host) {
            self.is_stale = true;
            return cx.tell(hello.node, ToNode::Discard { job: cx.job, partial: leaf });
        }
        if self.hold(cx, hello.node, leaf, extent) {
            self.partials.withhold(output.specimen.chunk);
            self.evidence.admit(output);
            self.follow_evidence(cx);
        }
    }

    /// The hosts that are computing the chunk.
    pub(super) fn hosts_at(&self, chunk: Chunk) -> BTreeSet<HostId> {
        self.attempts.live_at(chunk).map(|it| it.host).collect()
    }

    pub(super) fn review_evidence(&mut self, cx: &mut Context) {
        self.evidence.forget(
            |chunk| self.partials.is_withheld(chunk),
            |chunk| self.partials.delivered.contains(chunk) || self.saved.contains(chunk),
            |chunk| {
                let is_done = self.partials.covered().contains(chunk) || self.saved.contains(chunk);
                self.share.contains(chunk) && !is_done
            },
            |host| cx.node_table.on_host(host).next().is_some(),
        );
        let is_dry = self.share.clone().without(&self.saved).without(&self.started).is_empty();
        let reference = self.evidence.reference_chunk();
        let holder = reference.and_then(|it| cx.node_table.get(self.partials.holder_of(it)?));
        self.evidence.review(&Situation {
            now: cx.site.now,
            is_dry,
            checking: reference.map(|it| self.hosts_at(it)).unwrap_or_default(),
            running: self.attempts.live_chunks(),
            holder: holder.map(|node| node.hello.host),
            has_one_node: self.counts.usable.nodes < 2,
        });
        self.review_first_outputs(cx.site.now);
        if self.is_stopped {
            self.evidence.stop();
            self.evidence.discard_withheld();
        }
        self.follow_evidence(cx);
    }

    /// A check that has found no slot takes that of a second attempt. Those of a chunk that hangs
    /// would otherwise keep it out for ever.
    pub(super) fn make_way_for_checks(&mut self, cx: &mut Context) {
        let is_ready = |chunk: &Chunk| self.repeats.contains(chunk);
        let Some(check) = self.evidence.chunk_to_check().filter(is_ready) else { return };
        let mut hosts = &self.evidence.overdue_hosts(cx.site.now) - &self.hosts_at(check);
        if hosts.is_empty() {
            return;
        }
        let others = self.attempts.live_within(..).filter(|&(chunk, _)| chunk != check);
        let others = others.map(|(chunk, it)| (chunk, it.node, it.host, it.is_expendable()));
        for (chunk, node, host, is_expendable) in Vec::from_iter(others) {
            if (is_expendable || self.attempts.live_at(chunk).count() > 1) && hosts.remove(&host) {
                self.recall(cx, node, chunk);
            }
        }
    }

    pub(super) fn follow_evidence(&mut self, cx: &mut Context) {
        let orders = self.evidence.take_orders();
        orders.release.into_iter().for_each(|chunk| self.partials.stop_withholding(chunk));
        for chunk in orders.discard {
            if self.partials.is_withheld(chunk) {
                self.partials.discard(cx, chunk);
                self.status.computed.remove(chunk..chunk + 1);
                self.is_stale = true;
            }
        }
        let Some(chunk) = self.evidence.reference_chunk() else { return };
        for host in orders.lapsed {
            let nodes = self.attempts.live_at(chunk).filter(|it| it.host == host);
            for node in Vec::from_iter(nodes.map(|it| it.node)) {
                self.recall(cx, node, chunk);
            }
        }
        for (host, fault) in orders.set_aside {
            self.set_host_aside(cx, host, chunk, fault);
        }
    }

    fn set_host_aside(&mut self, cx: &mut Context, host: HostId, chunk: Chunk, fault: &str) {
        let nodes = Vec::from_iter(cx.node_table.on_host(host).map(|it| it.hello.clone()));
        let name = nodes.first().map_or("a host".into(), |it| it.address.ip().to_string());
        let number = self.work.survey.number_of(chunk);
        let why = format!("the output of {name} for chunk {number} {fault}");
        let site = cx.site.me.site;
        let text = format!("a host of {site} is set aside, and its work is dropped: {why}");
        self.status.note(NoteKind::Fault, text);
        self.evidence.explain_setting_aside(why);
        let attempts = self.attempts.live_within(..).filter(|(_, it)| it.host == host);
        for (chunk, node) in Vec::from_iter(attempts.map(|(chunk, it)| (chunk, it.node))) {
            self.recall(cx, node, chunk);
        }
        nodes.iter().for_each(|it| self.health.lose(it.node));
        // Its times have made the site seem quick, and the sound hosts slow.
        self.pace = PaceMeter::new(self.work.chunks());
        (self.is_stale, cx.site.has_news) = (true, true);
    }
}
