//! Writes a blob from its start to its end, a piece at a time, to the store hosts.

use std::{
    collections::VecDeque,
    io::{self, Write},
    sync::Arc,
};

use gridspan_model::{job::Blob, stores::piece_bytes};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::{
    Context,
    link::ShareRequest,
    spread::{self, NewShare},
};

/// Each is held in memory until its host has synced it.
const MOST_PIECE_BYTES: u64 = 64 << 20;
const PIECES_UNDER_WAY: usize = 4;

/// A blob that is being written. It leaves nothing behind unless it is finished. Its methods block.
pub struct SpreadWriter {
    context: Arc<Context>,
    runtime: Handle,
    piece_bytes: usize,
    piece: Vec<u8>,
    sent_bytes: u64,
    under_way: VecDeque<AbortOnDropHandle<io::Result<NewShare>>>,
    written: Vec<NewShare>,
}

impl SpreadWriter {
    /// For a blob of about so many bytes.
    pub fn new(context: Arc<Context>, bytes: u64) -> Self {
        Self {
            context,
            runtime: Handle::current(),
            piece_bytes: piece_bytes(bytes).min(MOST_PIECE_BYTES) as usize,
            piece: Vec::new(),
            sent_bytes: 0,
            under_way: VecDeque::new(),
            written: Vec::new(),
        }
    }

    /// Returns once all pieces and labels are synced. `InvalidData` if it is not the one expected.
    pub fn finish(mut self, expected: Option<Blob>) -> io::Result<Blob> {
        if self.sent_bytes == 0 {
            let mut whole = self.context.blob_store.writer()?;
            return whole.write_all(&self.piece).and_then(|()| whole.finish(expected));
        }
        self.send()?;
        self.wait_for_all_but(0)?;
        self.runtime.block_on(spread::keep_all(
            &self.context,
            self.written,
            self.sent_bytes,
            expected,
        ))
    }

    fn send(&mut self) -> io::Result<()> {
        self.wait_for_all_but(PIECES_UNDER_WAY - 1)?;
        let piece = std::mem::take(&mut self.piece);
        let bytes = self.sent_bytes..self.sent_bytes + piece.len() as u64;
        self.sent_bytes = bytes.end;
        let session = spread::deal(&self.context, piece.len() as u64)?;
        let put = async move { NewShare::order(session, ShareRequest::Put(bytes), &piece).await };
        self.under_way.push_back(AbortOnDropHandle::new(self.runtime.spawn(put)));
        Ok(())
    }

    fn wait_for_all_but(&mut self, count: usize) -> io::Result<()> {
        for oldest in self.under_way.drain(..self.under_way.len().saturating_sub(count)) {
            self.written.push(self.runtime.block_on(oldest)??);
        }
        Ok(())
    }
}

impl Write for SpreadWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.piece.len() == self.piece_bytes && !bytes.is_empty() {
            self.send()?;
        }
        let room = self.piece_bytes - self.piece.len();
        self.piece.reserve_exact(room);
        self.piece.write(&bytes[..bytes.len().min(room)])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
