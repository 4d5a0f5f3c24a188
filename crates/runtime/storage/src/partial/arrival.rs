//! A partial that is read while it arrives, so that its tiles cross the links as it crosses the site.
//!
//! Its index comes first. So it has its digest from the start, and each block is checked as usual.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::{Arc, Condvar, Mutex, Weak},
    time::Duration,
};

use gridspan_model::{Extent, PartialId, job::Sections, tiles::ResultTiles};

use super::{
    Partials,
    source::{RemoteFile, Source},
};

/// A reader gives up when nothing has come for so long. The tiles then wait for the whole partial.
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) type Arrivals = Arc<Mutex<BTreeMap<PartialId, Weak<Progress>>>>;

/// The receiver's side. When it is dropped, reads of what has yet to come fail.
pub struct Arrival(Arc<Progress>);

#[derive(Debug)]
pub(super) struct Progress {
    file: File,
    bytes: u64,
    index_offset: u64,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Debug, Default)]
struct State {
    arrived_bytes: u64,
    is_over: bool,
}

impl Partials {
    /// Lets tiles be made from a partial of so many `bytes` while it is written to `file`. `index` is
    /// what it will end with. `None` if that is unsound, or does not tell which tiles it touches.
    pub fn begin_arrival(
        &self,
        id: PartialId,
        file: &File,
        bytes: u64,
        index: &[u8],
    ) -> Option<(Arrival, Extent)> {
        let sections = self.cells().filter(|_| !index.is_empty())?;
        let index_offset = bytes.checked_sub(index.len() as u64)?;
        file.write_all_at(index, index_offset).ok()?;
        let partial = self.open_file(id, file.try_clone().ok()?).ok()?;
        let cells = &partial.contents().cells;
        (cells.start < cells.end && cells.end <= sections.cells()).then_some(())?;
        let spanned_bytes = sections.offset_of(cells.end) - sections.offset_of(cells.start);
        (partial.data().end >= spanned_bytes).then_some(())?;
        let tiles = ResultTiles::new(Sections::clone(sections)).touched_by(cells).collect();
        let progress = Arc::new(Progress {
            file: file.try_clone().ok()?,
            bytes,
            index_offset,
            state: Mutex::default(),
            changed: Condvar::new(),
        });
        let mut arrivals = self.arrivals.lock().unwrap();
        arrivals.retain(|_, other| other.strong_count() > 0);
        arrivals.insert(id, Arc::downgrade(&progress));
        Some((Arrival(progress), Extent { tiles, ..partial.extent() }))
    }

    /// The partial, if it is arriving on this host. A read waits for its bytes.
    pub fn arriving(&self, id: PartialId) -> Option<Box<dyn RemoteFile>> {
        let progress = self.arrivals.lock().unwrap().get(&id)?.upgrade()?;
        let is_over = progress.state.lock().unwrap().is_over;
        (!is_over).then(|| Box::new(progress) as _)
    }

    pub(super) fn arriving_source(&self, id: PartialId) -> Option<Source> {
        self.arriving(id).map(Source::Remote)
    }
}

impl Arrival {
    /// So many more bytes are in the file.
    pub fn advance(&self, bytes: u64) {
        self.0.state.lock().unwrap().arrived_bytes += bytes;
        self.0.changed.notify_all();
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.0.state.lock().unwrap().is_over = true;
        self.0.changed.notify_all();
    }
}

impl RemoteFile for Arc<Progress> {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut state = self.state.lock().unwrap();
        while offset < self.index_offset && state.arrived_bytes < offset + buffer.len() as u64 {
            if state.is_over {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let waited;
            (state, waited) = self.changed.wait_timeout(state, PATIENCE).unwrap();
            if waited.timed_out() {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
        drop(state);
        self.file.read_exact_at(buffer, offset)
    }
}
