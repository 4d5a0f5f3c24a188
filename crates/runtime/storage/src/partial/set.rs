//! The partials that a node holds of one job: in memory while they fit there, and else as files.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, BufWriter, Write},
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Arc, Mutex},
    thread,
};

use gridspan_model::{Chunk, Digest, Extent, InputDigest, PartialId, job::Sections};

use super::{
    Error, Largest, Partials,
    cursor::Cursor,
    finish::thread_count,
    format::Partial,
    leaf,
    nan::spoils,
    output::{KernelOutput, Outputs},
    pool::MemoryBudget,
    resident::{Encoded, Filling, Layout, Resident},
};

/// An output with more windows than one for so many bytes stays a file, since the lists of its
/// windows would take memory that the budget does not count.
const BYTES_PER_WINDOW: u64 = 128;
const WINDOWS_ANYWAY: u64 = 64;

/// A save waits for its last output, so a huge one is taken in by a thread for each so many bytes.
const BYTES_PER_THREAD: u64 = 64 << 20;

/// The partials of one job on one node. Its methods block, for about as long as it takes to read
/// what they are given.
pub struct PartialSet {
    files: Partials,
    memory: MemoryBudget,
    resident: Mutex<HashMap<PartialId, Arc<Resident>>>,
    outputs: Outputs,
}

/// A partial from another node. A file is checked when it is combined.
pub enum Fetched {
    Memory(Resident),
    File(File),
}

/// A partial's bytes, to be sent.
pub enum Outgoing {
    Memory(Encoded),
    File(File),
}

impl Outgoing {
    /// Zero if the disk does not say.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Memory(encoded) => encoded.bytes(),
            Self::File(file) => file.metadata().map_or(0, |metadata| metadata.len()),
        }
    }
}

/// What one thread has read of a kernel's output.
struct Share {
    cells: Resident,
    largest: Largest,
    has_nan: bool,
}

/// One of a combine's parts.
enum Part {
    Resident(Arc<Resident>),
    Stored(Partial),
}

impl PartialSet {
    pub fn new(files: Partials, memory: MemoryBudget) -> Self {
        Self { files, memory, resident: Mutex::default(), outputs: Outputs::default() }
    }

    /// Has large outputs in memory written to the files that this makes, if it can.
    pub fn with_huge_files(mut self, create: fn() -> Option<File>) -> Self {
        self.outputs.new_huge_file = Some(create);
        self
    }

    /// See [`Outputs::create`].
    pub fn kernel_output(&self) -> io::Result<KernelOutput> {
        self.outputs.create(&self.files, &self.memory)
    }

    /// See [`Outputs::expect`].
    pub fn expect_output(&self, bytes: u64) {
        self.outputs.expect(bytes);
    }

    /// See [`Outputs::measure`].
    pub fn measure(&self, output: &KernelOutput) -> io::Result<Option<u64>> {
        self.outputs.measure(output)
    }

    /// Checks a kernel's output without reading its cells, and returns its extent, if the output
    /// can safely wait for [`Self::adopt_leaf`] while its slot runs the next kernel.
    pub fn check_leaf(
        &self,
        chunk: Chunk,
        input: Digest,
        output: &KernelOutput,
    ) -> Result<Option<Extent>, Error> {
        if self.files.cells().is_none() || !output.seal() {
            return Ok(None);
        }
        let contents = leaf::examine_cells(&self.files, output.file(), |_, _| {})?;
        let (bytes, cells) = (contents.data_bytes, contents.cells);
        Ok(Some(Extent {
            bytes,
            cells,
            inputs: InputDigest::of(chunk, input),
            ..Extent::default()
        }))
    }

    /// Checks a kernel's output, makes it the chunk's partial, and finds its `largest` cell.
    pub fn adopt_leaf(
        &self,
        chunk: Chunk,
        input: Digest,
        output: KernelOutput,
        largest: &mut Largest,
    ) -> Result<Extent, Error> {
        let (id, bytes) = (PartialId::leaf(chunk), output.file().metadata()?.len());
        if let Some(leaf) = self.read_leaf(chunk, input, output.file(), bytes, largest)? {
            return Ok(self.keep(id, leaf));
        }
        *largest = Largest::of_output(&self.files, output.file())?;
        let file = output.store(&self.files)?;
        self.resident.lock().unwrap().remove(&id);
        self.files.adopt_leaf(chunk, input, file)
    }

    /// A partial whose cells are yet to be filled in. `None` if there is no room in memory.
    pub fn make_room_for(&self, layout: Layout) -> Option<Resident> {
        let sections = self.files.cells()?;
        let (mut room, mut end) = (Filling::new(sections.clone(), &self.memory), 0);
        for window in layout.windows {
            let is_sound =
                end <= window.start && window.start < window.end && window.end <= sections.cells();
            end = window.end;
            (is_sound && room.append(window, |_, _| Ok(())).ok()?).then_some(())?;
        }
        Some(room.finish(layout.inputs, layout.first_nan))
    }

    /// Makes `target` from `parts`, which ascend, and are this set's own unless they were fetched.
    /// Those in memory are used up, unless a part is unreadable.
    pub fn combine(
        &self,
        target: PartialId,
        parts: Vec<(PartialId, Option<Fetched>)>,
    ) -> Result<Extent, Error> {
        let obtain = |(id, fetched): (PartialId, Option<Fetched>)| {
            let file = match (fetched, self.resident(id)) {
                (Some(Fetched::File(file)), _) => file,
                (Some(Fetched::Memory(it)), _) => return Ok((id, Part::Resident(it.into()))),
                (None, Some(resident)) => return Ok((id, Part::Resident(resident))),
                (None, None) => self.files.file(id)?,
            };
            let stored = self.files.open_file(id, file)?;
            Ok((
                id,
                self.load(&stored)?.map_or(Part::Stored(stored), |it| Part::Resident(it.into())),
            ))
        };
        let parts = parts.into_iter().map(obtain).collect::<Result<Vec<_>, Error>>()?;
        let ids = Vec::from_iter(parts.iter().map(|(id, _)| *id));
        let steps = self.files.steps(target, &ids, &Default::default())?;
        match self.take_all(parts) {
            Ok(parts) => {
                let mut parts: Vec<_> = parts.into_iter().map(Some).collect();
                for (left, right) in steps {
                    let pair = parts[left].take().zip(parts[right].take());
                    parts[left] = pair.map(|(left, right)| left.absorb(right, &self.memory));
                }
                Ok(self.keep(target, parts.swap_remove(0).expect("the steps lead to the first")))
            }
            Err(parts) => {
                let stored = parts.into_iter().map(|(id, part)| self.store(id, part));
                let stored = stored.collect::<Result<Vec<_>, _>>()?;
                self.resident.lock().unwrap().remove(&target);
                self.files.combine_parts(target, &stored, &steps)
            }
        }
    }

    pub fn outgoing(&self, id: PartialId) -> Option<Outgoing> {
        match self.resident(id) {
            Some(resident) => resident.encode(self.files.job, id).ok().map(Outgoing::Memory),
            None => self.files.file(id).ok().map(Outgoing::File),
        }
    }

    /// What an outgoing partial ends with, which lets its receiver read it while it arrives.
    pub fn index_of(&self, id: PartialId, outgoing: &Outgoing) -> Option<Vec<u8>> {
        match outgoing {
            Outgoing::Memory(encoded) => Some(encoded.index.clone()),
            Outgoing::File(file) => {
                self.files.open_file(id, file.try_clone().ok()?).ok()?.encoded_index().ok()
            }
        }
    }

    pub fn remove(&self, id: PartialId) {
        self.resident.lock().unwrap().remove(&id);
        self.files.remove(id);
    }

    /// It cannot be combined in place for as long as this is held.
    pub fn resident(&self, id: PartialId) -> Option<Arc<Resident>> {
        self.resident.lock().unwrap().get(&id).cloned()
    }

    fn keep(&self, id: PartialId, partial: Resident) -> Extent {
        let extent = partial.extent();
        self.resident.lock().unwrap().insert(id, partial.into());
        extent
    }

    /// `None` if it is not to be held in memory.
    fn read_leaf(
        &self,
        chunk: Chunk,
        input: Digest,
        file: &File,
        bytes: u64,
        largest: &mut Largest,
    ) -> Result<Option<Resident>, Error> {
        let Some(sections) = self.files.cells().filter(|_| self.memory.reserve(bytes).is_some())
        else {
            return Ok(None);
        };
        let (mut windows, most) = (Vec::new(), WINDOWS_ANYWAY + bytes / BYTES_PER_WINDOW);
        leaf::examine_cells(&self.files, file, |cells: Range<u64>, offset| {
            windows.extend((windows.len() as u64 <= most).then_some((cells, offset)))
        })?;
        if windows.len() as u64 > most {
            return Ok(None);
        }
        let threads = thread_count((bytes / BYTES_PER_THREAD).max(1) as usize) as u64;
        let share_bytes = bytes.div_ceil(threads);
        let read = |turn: u64| {
            self.read_share(file, sections, &windows, turn * share_bytes..(turn + 1) * share_bytes)
        };
        let shares = thread::scope(|scope| {
            let others = Vec::from_iter((1..threads).map(|turn| scope.spawn(move || read(turn))));
            let others = others.into_iter().map(|other| other.join().expect("it does not panic"));
            [read(0)].into_iter().chain(others).collect::<io::Result<Option<Vec<_>>>>()
        });
        let Some(shares) = shares? else { return Ok(None) };
        let has_nan = shares.iter().any(|share| share.has_nan);
        shares.iter().for_each(|share| largest.include(share.largest));
        let cells = shares.into_iter().map(|share| share.cells);
        let leaf = cells.reduce(|left, right| left.absorb(right, &self.memory));
        let mut leaf = leaf.expect("there is a share");
        leaf.inputs = InputDigest::of(chunk, input);
        leaf.first_nan = has_nan.then_some(chunk);
        Ok(Some(leaf))
    }

    /// Reads and searches the cells that begin within these `bytes` of an output. `windows` are all of
    /// its cells, and where they lie. `None` if memory has run out.
    fn read_share(
        &self,
        file: &File,
        sections: &Arc<Sections>,
        windows: &[(Range<u64>, u64)],
        bytes: Range<u64>,
    ) -> io::Result<Option<Share>> {
        let mut filling = Filling::new(sections.clone(), &self.memory);
        let mut largest = Largest::default();
        let mut has_nan = false;
        // Short windows are cut from this, and long ones are read straight into place.
        let mut buffer = Vec::new();
        let mut buffered = 0..0;
        for (window, start) in windows {
            let section = sections.at(window.start);
            let cell_at = |offset: u64| {
                let before = offset.saturating_sub(*start).div_ceil(section.cell.bytes());
                window.end.min(window.start + before)
            };
            let cells = cell_at(bytes.start)..cell_at(bytes.end);
            let mut offset = start + (cells.start - window.start) * section.cell.bytes();
            let fill = |_, stretch: &mut [u8]| {
                let end = offset + stretch.len() as u64;
                if stretch.len() >= leaf::READ_BYTES {
                    file.read_exact_at(stretch, offset)?;
                } else {
                    if end > buffered.end {
                        buffer.resize(leaf::READ_BYTES, 0);
                        buffered = offset..offset + file.read_at(&mut buffer, offset)? as u64;
                    }
                    let held = (offset - buffered.start) as usize
                        ..(buffered.end - buffered.start) as usize;
                    io::Read::read_exact(&mut &buffer[held], stretch)?;
                }
                offset = end;
                has_nan |= !largest.note(section.cell, stretch) && spoils(section, stretch);
                Ok(())
            };
            if !filling.append(cells, fill)? {
                return Ok(None);
            }
        }
        Ok(Some(Share { cells: filling.finish(InputDigest::default(), None), largest, has_nan }))
    }

    /// Reads a stored partial into memory. `None` if it is to stay a file.
    fn load(&self, stored: &Partial) -> Result<Option<Resident>, Error> {
        let contents = stored.contents();
        let has_room = |_: &_| self.memory.reserve(contents.data_bytes).is_some();
        let Some(sections) = self.files.cells().filter(has_room) else { return Ok(None) };
        let (mut resident, mut cursor) =
            (Filling::new(sections.clone(), &self.memory), Cursor::new(stored, sections));
        let mut rest = 0..sections.cells();
        let mut runs = 0..WINDOWS_ANYWAY + contents.data_bytes / BYTES_PER_WINDOW;
        while let Some(first) = cursor.seek(&rest)? {
            rest.start = cursor.run_end().min(rest.end);
            let mut cells: &[u8] = cursor.cells(rest.start - first)?;
            let fill = |_, stretch: &mut [u8]| io::Read::read_exact(&mut cells, stretch);
            if runs.next().is_none() || !resident.append(first..rest.start, fill)? {
                return Ok(None);
            }
        }
        Ok(Some(resident.finish(contents.inputs, contents.first_nan)))
    }

    /// Takes the parts for good, if all are in memory and none is being sent. Else returns them.
    fn take_all(
        &self,
        parts: Vec<(PartialId, Part)>,
    ) -> Result<Vec<Resident>, Vec<(PartialId, Part)>> {
        let mut held = self.resident.lock().unwrap();
        let is_held = |id: &_, part: &_| held.get(id).is_some_and(|it| Arc::ptr_eq(it, part));
        let is_free = |(id, part): &(PartialId, Part)| match part {
            Part::Resident(it) => Arc::strong_count(it) == 1 + usize::from(is_held(id, it)),
            Part::Stored(_) => false,
        };
        if !parts.iter().all(is_free) {
            return Err(parts);
        }
        let take = |(id, part)| {
            let Part::Resident(part) = part else { return None };
            if Arc::strong_count(&part) > 1 {
                held.remove(&id);
            }
            Arc::into_inner(part)
        };
        Ok(parts.into_iter().map(take).collect::<Option<_>>().expect("the lock keeps them free"))
    }

    fn store(&self, id: PartialId, part: Part) -> Result<Partial, Error> {
        let resident = match part {
            Part::Stored(stored) => return Ok(stored),
            Part::Resident(resident) => resident,
        };
        let mut file =
            BufWriter::with_capacity(leaf::READ_BYTES, tempfile::tempfile_in(&self.files.folder)?);
        resident
            .encode(self.files.job, id)?
            .pieces()
            .into_iter()
            .try_for_each(|it| file.write_all(it))?;
        self.files.open_file(id, file.into_inner().map_err(io::Error::from)?)
    }
}

impl Drop for PartialSet {
    fn drop(&mut self) {
        self.resident.lock().unwrap().clear();
        self.memory.pool.trim();
    }
}
