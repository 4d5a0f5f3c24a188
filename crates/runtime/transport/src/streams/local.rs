//! What a stream's owner does with it.

use std::{
    io,
    task::{Poll, Waker},
};

use bytes::{Bytes, BytesMut};
use gridspan_model::{Peer, Time};

use super::{Failure, Handle, Streams};
use crate::frame::{StreamId, StreamOptions};

/// A stream dropped without a shutdown still delivers this much before it is reset, so that a last
/// message, such as the reason for a refusal, is not lost.
const FINAL_FLUSH_BYTES: u64 = 64 << 10;

/// However short memory is, the stream whose turn it is may write this far ahead, so that it can
/// fill its links alone and finish first.
const NEXT_UNSENT_BYTES: u64 = 2 << 20;

impl Streams {
    pub fn open(
        &mut self,
        now: Time,
        peer: Peer,
        options: StreamOptions,
    ) -> Result<Handle, Failure> {
        let peer_streams = self.peer_streams(peer);
        if peer_streams.dead {
            return Err(Failure::Died(peer));
        }
        if peer_streams.absence.is_lost() && !options.is_lasting {
            return Err(Failure::Lost(peer));
        }
        let id = StreamId { number: peer_streams.next_number, opened_here: true };
        peer_streams.next_number += 1;
        Ok(self.insert(now, peer, id, options))
    }

    /// None at the stream's end.
    pub fn poll_read(
        &mut self,
        handle: Handle,
        waker: &Waker,
    ) -> Poll<Result<Option<Bytes>, Failure>> {
        let poll = self.update(handle, |entry| match (entry.receiving.read(), entry.failure) {
            (Some(bytes), _) => Poll::Ready(Ok(Some(bytes))),
            (None, _) if entry.receiving.complete => Poll::Ready(Ok(None)),
            (None, Some(failure)) => Poll::Ready(Err(failure)),
            (None, None) => {
                entry.reader = Some(waker.clone());
                Poll::Pending
            }
        });
        if let Poll::Ready(Ok(Some(bytes))) = &poll {
            self.unreported_bytes += bytes.len() as u64;
            self.owe_ack(handle);
        }
        poll
    }

    /// How large a block may be written now.
    pub fn poll_room(&mut self, handle: Handle, waker: &Waker) -> Poll<io::Result<u64>> {
        let least_bytes = if self.is_next_in_flow(handle) { NEXT_UNSENT_BYTES } else { 0 };
        let limit_bytes = self.unsent_limit_bytes().max(least_bytes);
        self.update(handle, |entry| match entry.failure {
            Some(failure) => Poll::Ready(Err(failure.into())),
            None if entry.sending.is_finished() => {
                Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()))
            }
            None if entry.sending.unsent_bytes() < limit_bytes => Poll::Ready(Ok(limit_bytes)),
            None => {
                entry.writer = Some(waker.clone());
                Poll::Pending
            }
        })
    }

    pub fn write(&mut self, handle: Handle, block: BytesMut) {
        self.update(handle, |entry| entry.sending.write(block));
    }

    pub fn finish(&mut self, handle: Handle) -> Result<(), Failure> {
        self.update(handle, |entry| {
            entry.sending.finish();
            // An end that has said all it had to say may leave without waiting for ours.
            entry.failure.filter(|_| !entry.receiving.complete).map_or(Ok(()), Err)
        })
    }

    pub fn release(&mut self, now: Time, handle: Handle) {
        self.update(handle, |entry| {
            (entry.dropped, entry.progress_at) = (true, now);
            if !entry.sending.is_finished() && entry.sending.held_bytes() > FINAL_FLUSH_BYTES {
                entry.failure = Some(Failure::Abandoned);
            }
        });
    }

    /// Fails every stream, as the process's fabric stops.
    pub fn abandon_all(&mut self) {
        self.peers.values_mut().for_each(|peer_streams| peer_streams.dead = true);
        self.handles().into_iter().for_each(|handle| self.fail(handle, Failure::Abandoned));
    }
}
