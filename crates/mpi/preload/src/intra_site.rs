//! The fast tier: messages of any length among a communicator's ranks at one site, through the
//! vendor's MPI. Ranks are named by their index in the site communicator, and 0 leads.
//!
//! A background thread may not send through the vendor, and uses `streams` instead.

mod blocks;
mod streams;
mod typed;

use std::{ffi::c_int, ops::Range, time::Duration};

use bytes::Bytes;
use gridspan_collective::descent::Descent;

pub use self::blocks::{Block, Blocks, Role};
use self::streams::Streams;
use crate::{buffer::MAX_MESSAGE_BYTES, call::Claim, communicator::Communicator, vendor::*};

pub const LEADER: usize = 0;
/// The vendor moves a message only while it is being called.
pub const POLL_WHILE_SENDING: Duration = Duration::from_micros(200);

/// This rank's messages to and from a communicator's other ranks at its site.
#[derive(Clone, Copy)]
pub struct IntraSite<'a> {
    communicator: &'a Communicator,
    /// It is even. The next is for blocks that go from rank to rank.
    tag: c_int,
    streams: Option<Streams<'a>>,
    pub me: usize,
    pub size: usize,
}

impl<'a> IntraSite<'a> {
    pub fn new(communicator: &'a Communicator) -> Self {
        Self {
            communicator,
            tag: (communicator.id().0 % (communicator.process.tag_bound as u64 / 2)) as c_int * 2,
            streams: None,
            me: communicator.position().index,
            size: communicator.site_communicator().ranks.len(),
        }
    }

    pub fn in_background(communicator: &'a Communicator, claim: Claim) -> Self {
        Self { streams: Some(Streams { communicator, claim }), ..Self::new(communicator) }
    }

    /// The parent on the way up, which is the combine tree's: a binomial tree.
    pub fn parent(&self) -> Option<usize> {
        (self.me != LEADER).then(|| self.me & (self.me - 1))
    }

    /// The ranks under each child on the way up. The child is the first of them.
    pub fn subtrees(&self) -> impl Iterator<Item = Range<usize>> {
        (0..self.me.trailing_zeros().min(usize::BITS - 2))
            .map(|level| self.me + (1 << level)..self.size.min(self.me + (2 << level)))
            .take_while(|ranks| !ranks.is_empty())
    }

    /// A message of any length is a run of full batches and then a shorter one.
    pub fn send(&self, to: usize, bytes: &[u8]) {
        if self.streams.is_some() {
            return self.start_sending(to, Bytes::copy_from_slice(bytes)).finish();
        }
        let (to, site) = (self.in_site(to), self.communicator.process.site);
        for batch in batches(bytes) {
            // SAFETY: the slice is valid, and its length fits.
            must(unsafe {
                PMPI_Send(batch.as_ptr(), batch.len() as _, MPI.byte, to, self.tag, site)
            });
        }
    }

    /// Returns at once.
    pub fn start_sending(&self, to: usize, bytes: Bytes) -> Sending<'a> {
        self.start([to].into_iter(), bytes)
    }

    pub fn receive(&self, from: usize) -> Vec<u8> {
        if let Some(streams) = self.streams {
            return streams.receive(from);
        }
        let (from, site) = (self.in_site(from), self.communicator.process.site);
        let mut bytes = Vec::new();
        loop {
            // SAFETY: only this thread uses the tag, so the message probed is the one received.
            unsafe {
                let length = length_in(&output(|status| PMPI_Probe(from, self.tag, site, status)));
                bytes.reserve(length);
                let end = bytes.spare_capacity_mut().as_mut_ptr().cast();
                must(PMPI_Recv(end, length as _, MPI.byte, from, self.tag, site, MPI.no_status));
                bytes.set_len(bytes.len() + length);
                if length < MAX_MESSAGE_BYTES {
                    return bytes;
                }
            }
        }
    }

    /// Whether a message has begun to come. It does not wait.
    pub fn has_message(&self, from: usize) -> bool {
        if let Some(streams) = self.streams {
            return streams.has_message(from);
        }
        // SAFETY: the site's communicator lasts as long as the process.
        unsafe { probe(self.in_site(from), self.tag, self.communicator.process.site) }
    }

    /// Starts a message from the leader on its way to all, or passes one on.
    pub fn pass_down(&self, descent: Descent, bytes: Bytes) -> Sending<'a> {
        self.start(descent.children(self.me, self.size), bytes)
    }

    /// The next message from the leader to all, once it has been passed on.
    pub fn receive_down(&self, descent: Descent) -> Bytes {
        let bytes = Bytes::from(self.receive(descent.parent(self.me)));
        self.pass_down(descent, bytes.clone()).finish();
        bytes
    }

    /// Sends `outgoing` to the leader while it takes messages from it, each of `most_bytes` at most,
    /// for as long as `incoming` is there and says that more will come.
    pub fn exchange_with_leader(
        &self,
        mut outgoing: impl Iterator<Item = Vec<u8>>,
        most_bytes: usize,
        mut incoming: Option<impl FnMut(&[u8]) -> bool>,
    ) {
        if let Some(streams) = self.streams {
            return streams.exchange_with_leader(outgoing, incoming);
        }
        let (leader, site) = (self.in_site(LEADER), self.communicator.process.site);
        let mut inbox = Vec::<u8>::with_capacity(if incoming.is_some() { most_bytes } else { 0 });
        let (mut requests, mut leaving) = ([MPI.no_request; 2], Vec::new());
        // SAFETY: neither `inbox` nor `leaving` changes while its request is under way.
        unsafe {
            loop {
                if requests[0] == MPI.no_request && incoming.is_some() {
                    let (room, most) = (inbox.as_mut_ptr(), most_bytes as c_int);
                    must(PMPI_Irecv(
                        room,
                        most,
                        MPI.byte,
                        leader,
                        self.tag,
                        site,
                        &mut requests[0],
                    ));
                }
                if requests[1] == MPI.no_request
                    && let Some(next) = outgoing.next()
                {
                    drop(std::mem::replace(&mut leaving, next));
                    requests[1] = self.start_batch(LEADER, &leaving);
                }
                let mut status = Status::default();
                match output(|done| PMPI_Waitany(2, requests.as_mut_ptr(), done, &mut status)) {
                    0 => {
                        let bytes = std::slice::from_raw_parts(inbox.as_ptr(), length_in(&status));
                        incoming.take_if(|take| !take(bytes));
                    }
                    1 => {}
                    _ => return,
                }
            }
        }
    }

    fn start(&self, receivers: impl Iterator<Item = usize>, bytes: Bytes) -> Sending<'a> {
        if let Some(streams) = self.streams {
            let untaken = receivers
                .filter(|&to| streams.send(to, bytes.clone()))
                .map(|to| (streams, to))
                .collect();
            return Sending { _bytes: bytes, requests: Vec::new(), untaken };
        }
        let sends = receivers.flat_map(|to| batches(&bytes).map(move |batch| (to, batch)));
        // SAFETY: `Sending` keeps the bytes.
        let requests = sends.map(|(to, batch)| unsafe { self.start_batch(to, batch) }).collect();
        Sending { _bytes: bytes, requests, untaken: Vec::new() }
    }

    /// # Safety
    /// The bytes must outlive the request.
    unsafe fn start_batch(&self, to: usize, batch: &[u8]) -> Handle {
        let (to, site) = (self.in_site(to), self.communicator.process.site);
        // SAFETY: the caller keeps the bytes, and a batch's length fits in an `int`.
        output(|request| unsafe {
            PMPI_Isend(batch.as_ptr(), batch.len() as _, MPI.byte, to, self.tag, site, request)
        })
    }

    fn in_site(&self, index: usize) -> c_int {
        let rank =
            self.communicator.in_world[self.communicator.site_communicator().ranks[index] as usize];
        let found = self.communicator.process.site_ranks.binary_search(&rank);
        found.expect("a site communicator is at one site") as c_int
    }
}

/// A message on its way. Dropping it waits for the end.
#[must_use]
pub struct Sending<'a> {
    _bytes: Bytes,
    requests: Vec<Handle>,
    /// In the background: the ranks that have yet to say that they have it.
    untaken: Vec<(Streams<'a>, usize)>,
}

impl Sending<'_> {
    pub fn is_finished(&mut self) -> bool {
        // SAFETY: the requests are this library's own.
        self.requests.retain_mut(|request| !unsafe { test(request) });
        self.untaken.retain(|(streams, to)| !streams.is_taken(*to));
        self.requests.is_empty() && self.untaken.is_empty()
    }

    pub fn finish(self) {}
}

impl Drop for Sending<'_> {
    fn drop(&mut self) {
        self.untaken.iter().for_each(|(streams, to)| streams.wait_until_taken(*to));
        for request in &mut self.requests {
            // SAFETY: the requests are this library's own.
            must(unsafe { PMPI_Wait(request, MPI.no_status) });
        }
    }
}

fn batches(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes
        .chunks(MAX_MESSAGE_BYTES)
        .chain(bytes.len().is_multiple_of(MAX_MESSAGE_BYTES).then_some(&bytes[..0]))
}

fn length_in(status: &Status) -> usize {
    // SAFETY: MPI filled the status in.
    output(|count| unsafe { PMPI_Get_count(status, MPI.byte, count) }) as usize
}
