//! Frames on QUIC's streams. Control frames share a connection's first stream, and keep their
//! order. Each bulk frame has a stream of its own, so a lost packet holds up that frame alone.

use std::{collections::VecDeque, io};

use bytes::{Bytes, BytesMut};
use foldhash::HashMap;
use quinn_proto::{Connection, Dir, ReadError, StreamId, WriteError};

use crate::{
    frame::{Frame, Header},
    measure::MOST_WINDOW_BYTES,
    router::Channel,
};

/// Bounds what a peer can make us hold with frames that it never finishes.
const MOST_UNFINISHED_BYTES: usize = 4 * MOST_WINDOW_BYTES as usize;

/// The bytes that wait to be written to one stream.
pub struct Writer {
    stream: StreamId,
    parts: VecDeque<Bytes>,
}

impl Writer {
    /// None while the peer allows no more streams.
    pub fn open(connection: &mut Connection) -> Option<Self> {
        let stream = connection.streams().open(Dir::Uni)?;
        Some(Self { stream, parts: VecDeque::new() })
    }

    pub fn push(&mut self, frame: Frame) {
        self.parts.extend([frame.head, frame.payload].into_iter().filter(|part| !part.is_empty()));
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Returns how many bytes the stream took.
    pub fn write(&mut self, connection: &mut Connection, most_bytes: usize) -> io::Result<usize> {
        let mut bytes = 0;
        while let Some(part) = self.parts.front_mut().filter(|_| bytes < most_bytes) {
            let piece = part.slice(..part.len().min(most_bytes - bytes));
            let taken = match connection.send_stream(self.stream).write_chunks(&mut [piece]) {
                Ok(written) => written.bytes,
                Err(WriteError::Blocked) => break,
                Err(error) => return Err(io::Error::other(error)),
            };
            bytes::Buf::advance(part, taken);
            self.parts.pop_front_if(|part| part.is_empty());
            bytes += taken;
        }
        Ok(bytes)
    }

    pub fn finish(self, connection: &mut Connection) -> io::Result<()> {
        connection.send_stream(self.stream).finish().map_err(io::Error::other)
    }
}

/// Puts frames together from the peer's streams.
#[derive(Default)]
pub struct Reader {
    unfinished: HashMap<StreamId, BytesMut>,
    unfinished_bytes: usize,
    pub frames: Vec<(Channel, Header, Frame)>,
}

impl Reader {
    pub fn read(&mut self, connection: &mut Connection, id: StreamId) -> io::Result<()> {
        let channel = if id.index() == 0 { Channel::Control } else { Channel::Bulk };
        let mut stream = connection.recv_stream(id);
        // A stream that has been read to its end is gone.
        let Ok(mut chunks) = stream.read(true) else { return Ok(()) };
        let mut buffer = self.unfinished.remove(&id).unwrap_or_default();
        self.unfinished_bytes -= buffer.capacity();
        loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => buffer.extend_from_slice(&chunk.bytes),
                Ok(None) => return Ok(()),
                Err(ReadError::Blocked) => break,
                Err(error) => return Err(io::Error::other(error)),
            }
            while let Some((header, frame)) = Frame::take_from(&mut buffer)? {
                self.frames.push((channel, header, frame));
            }
        }
        self.unfinished_bytes += buffer.capacity();
        self.unfinished.insert(id, buffer);
        if self.unfinished_bytes > MOST_UNFINISHED_BYTES {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "too many unfinished frames"));
        }
        Ok(())
    }
}
