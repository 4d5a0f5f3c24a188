//! The way of a reduction's results from a site's speakers to the ranks that take them.

use bytes::Bytes;
use gridspan_collective::exchange::{BURST_BYTES, burst_bytes, takes_turns};

use super::{Recipients, Work, speaker::Speaker};
use crate::{call::Call, inter_site::Stripe};

impl Work<'_> {
    /// The way up in reverse. `held` begins with the stripes that this rank speaks for.
    pub(super) fn spread(
        &self,
        batch: &[Stripe],
        mut held: Vec<(Stripe, Bytes)>,
        speaker: &mut Speaker<Self>,
    ) {
        let (intra_site, ascent) = (&self.call.intra_site, self.own_ascent());
        let mut under_way = Vec::new();
        for [left, right] in ascent.levels(intra_site.me).rev() {
            let node = left.start..right.end;
            let [own_half, other_half] =
                if left.contains(&intra_site.me) { [left, right] } else { [right, left] };
            held.sort_by_key(|(stripe, _)| *stripe);
            under_way.extend(held.iter().map(|(stripe, result)| {
                let to = ascent.holder(other_half.clone(), stripe.0);
                intra_site.start_sending(to, result.clone())
            }));
            for &stripe in batch {
                let [from, to] = [&node, &own_half].map(|it| ascent.holder(it.clone(), stripe.0));
                if to == intra_site.me && from != to {
                    held.push((stripe, speaker.receive(from).into()));
                }
            }
        }
        held.iter().for_each(|(stripe, result)| self.keep(self.elements(*stripe), result));
        speaker.finish(under_way);
    }

    /// Each portion goes straight from its stripe's speaker, which `held` it, to its taker.
    pub(super) fn deliver(
        &self,
        batch: &[Stripe],
        held: Vec<(Stripe, Bytes)>,
        speaker: &mut Speaker<Self>,
    ) {
        let Call { intra_site, communicator, claim, .. } = self.call;
        let is_called_for = self.is_called_for();
        let mut under_way = Vec::new();
        for (stripe, mut share) in held {
            for (index, elements) in self.portions(stripe, communicator.position().site_index) {
                if share.len() < self.bytes(elements.len()) {
                    claim.garbled();
                }
                let portion = share.split_to(self.bytes(elements.len()));
                if index == intra_site.me {
                    self.keep(elements, &portion);
                    continue;
                }
                if is_called_for {
                    speaker.receive(index);
                }
                under_way.push(intra_site.start_sending(index, portion));
            }
        }
        let due = Vec::from_iter(batch.iter().filter_map(|&stripe| {
            let from = self.own_ascent().speaker(stripe.0);
            Some((from, self.overlap(stripe, communicator.me).filter(|_| from != intra_site.me)?))
        }));
        let mut calls = due.iter().filter(|_| is_called_for).map(|(from, _)| *from);
        let mut call_for =
            |stripes| calls.by_ref().take(stripes).for_each(|from| intra_site.send(from, &[]));
        call_for(BURST_BYTES / burst_bytes(self.stripes.bytes(Stripe(0))));
        for (from, elements) in &due {
            self.keep(elements.clone(), &speaker.receive(*from));
            call_for(1);
        }
        speaker.finish(under_way);
    }

    /// Whether a root calls for each stripe with an empty message. Its speakers are a gather's leaves.
    fn is_called_for(&self) -> bool {
        let speakers = self.own_ascent().speakers().len();
        matches!(self.task.recipients, Recipients::Root(_))
            && takes_turns(self.task.input.bytes() / speakers, speakers)
    }
}
