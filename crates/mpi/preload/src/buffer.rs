//! The program's typed memory, seen as packed bytes. Every site runs the same MPI build, so packed
//! bytes mean the same everywhere.

use std::{borrow::Cow, ffi::c_int, ops::Range, ptr, sync::Mutex};

use crate::{
    process::{self, Process},
    requests::background,
    vendor::*,
};

/// MPI counts bytes in an `int`, so larger buffers go in batches of this size.
pub const MAX_MESSAGE_BYTES: usize = 1 << 30;

/// An MPI datatype, with its size and layout.
#[derive(Clone, Copy)]
pub struct Datatype {
    pub handle: Handle,
    /// Of one element, packed.
    pub bytes: usize,
    pub extent: isize,
    /// Whether its memory is its own packed form.
    pub dense: bool,
}

impl Datatype {
    /// `None` if the handle is invalid.
    pub fn of(handle: Handle) -> Option<Self> {
        // Asking takes a third as long as a small reduction on one node.
        if handle == MPI.double {
            return Some(Self { handle, bytes: 8, extent: 8, dense: true });
        }
        let (bytes, mut lower, mut extent) = (Self::bytes_of(handle)?, 0, 0);
        // SAFETY: the handle has just been used.
        unsafe {
            must(PMPI_Type_get_extent_x(handle, &mut lower, &mut extent));
            let dense = gridspan_is_dense(handle);
            Some(Self { handle, bytes, extent: extent as isize, dense })
        }
    }

    /// The size of one element, packed. `None` if the handle is invalid.
    pub fn bytes_of(handle: Handle) -> Option<usize> {
        if handle == MPI.double {
            return Some(8);
        }
        (handle != MPI.no_datatype && handle != Handle::default()).then_some(())?;
        let mut bytes = 0;
        // SAFETY: the handle is not null, and MPI requires the program to pass a valid one.
        (unsafe { PMPI_Type_size_x(handle, &mut bytes) } == SUCCESS).then_some(())?;
        bytes.try_into().ok()
    }

    /// The offsets that an operator may touch in so many elements. They begin aligned.
    fn span(&self, count: usize) -> Range<isize> {
        /// Suits every basic type.
        const ALIGNMENT: isize = 16;
        if self.dense {
            return 0..(count * self.bytes) as isize;
        }
        let (mut lower, mut span) = (0, 0);
        // SAFETY: the datatype is valid.
        must(unsafe { PMPI_Type_get_true_extent_x(self.handle, &mut lower, &mut span) });
        // An operator may copy whole structures, with padding that the datatype leaves out.
        let padding = self.extent.abs().min(1 << 20);
        let last = (count as isize - 1) * self.extent;
        let start = (lower as isize + last.min(0) - padding).div_euclid(ALIGNMENT) * ALIGNMENT;
        start..(lower + span) as isize + last.max(0) + padding
    }
}

/// A number of elements of one datatype in the program's memory.
#[derive(Clone, Copy)]
pub struct Buffer {
    address: *mut u8,
    pub count: usize,
    pub datatype: Datatype,
}

impl Buffer {
    /// `None` for what no correct program passes.
    ///
    /// # Safety
    /// The memory must be as described for as long as the buffer is used, and be writable if it is
    /// written. Bytes that were read must not be in use while the same memory is written.
    pub unsafe fn new(address: *mut u8, count: i64, datatype: Datatype) -> Option<Self> {
        let count = usize::try_from(count).ok()?;
        let empty = count.checked_mul(datatype.bytes)? == 0;
        let missing = address == MPI.in_place || (address.is_null() && datatype.dense);
        (empty || !missing).then_some(Self { address, count, datatype })
    }

    /// Elements laid out as their datatype says, in the spare capacity of `memory`.
    ///
    /// # Safety
    /// `memory` must be left alone while the buffer is used.
    pub unsafe fn within(memory: &mut Vec<u8>, count: usize, datatype: Datatype) -> Self {
        let span = datatype.span(count);
        memory.reserve(span.len());
        Self { address: memory.as_mut_ptr().wrapping_offset(-span.start), count, datatype }
    }

    /// The two must be the same memory, or not overlap.
    pub fn copy_from(&self, other: Self) {
        if self.address != other.address {
            self.write(&other.read());
        }
    }

    pub fn bytes(&self) -> usize {
        self.count * self.datatype.bytes
    }

    /// As many elements of the same size, packed into `memory`.
    ///
    /// # Safety
    /// As for [`Self::new`].
    pub unsafe fn packed_in(&self, memory: &mut [u8]) -> Self {
        assert_eq!(memory.len(), self.bytes());
        let datatype =
            Datatype { extent: self.datatype.bytes as isize, dense: true, ..self.datatype };
        Self { address: memory.as_mut_ptr(), count: self.count, datatype }
    }

    pub fn slice(&self, elements: Range<usize>) -> Self {
        assert!(elements.start <= elements.end && elements.end <= self.count);
        let address = self.address.wrapping_offset(elements.start as isize * self.datatype.extent);
        Self { address, count: elements.len(), ..*self }
    }

    pub fn read<'a>(&self) -> Cow<'a, [u8]> {
        if let Some(memory) = self.memory() {
            // SAFETY: the caller of `new` promised that the memory is valid and not being written.
            return Cow::Borrowed(unsafe { &*memory });
        }
        let mut packed = vec![0; self.bytes()];
        for (batch, range) in self.batches() {
            batch.pack(&mut packed[range]);
        }
        Cow::Owned(packed)
    }

    pub fn write(&self, packed: &[u8]) {
        assert_eq!(packed.len(), self.bytes());
        match self.memory() {
            // SAFETY: the caller of `new` promised that the memory is writable and not in use.
            Some(memory) => unsafe { &mut *memory }.copy_from_slice(packed),
            None => self.batches().for_each(|(batch, range)| batch.unpack(&packed[range])),
        }
    }

    /// For writing piece by piece.
    pub fn target(self) -> Target {
        let staged = if self.memory().is_some() { Vec::new() } else { vec![0; self.bytes()] };
        Target { buffer: self, staged }
    }

    fn memory(&self) -> Option<*mut [u8]> {
        match self.bytes() {
            0 => Some(&mut []),
            bytes if self.datatype.dense => {
                Some(ptr::slice_from_raw_parts_mut(self.address, bytes))
            }
            _ => None,
        }
    }

    fn batches(&self) -> impl Iterator<Item = (Self, Range<usize>)> {
        let each = self.datatype.bytes;
        let step = (MAX_MESSAGE_BYTES / each).max(1);
        (0..self.count).step_by(step).map(move |start| {
            let end = self.count.min(start + step);
            (self.slice(start..end), start * each..end * each)
        })
    }

    pub fn typed(&self) -> Typed {
        (self.address, self.count as c_int, self.datatype.handle)
    }

    /// `MPI_Pack` cannot take one element of over 2 GiB, nor everywhere `MPI_BOTTOM`.
    fn can_pack(&self) -> bool {
        self.bytes() <= MAX_MESSAGE_BYTES && !self.address.is_null()
    }

    fn pack(&self, packed: &mut [u8]) {
        let ((address, count, datatype), bytes) = (self.typed(), packed.len());
        let packed = packed.as_mut_ptr();
        if !self.can_pack() {
            return as_one_element(packed, bytes, |packed| send_to_self(self.typed(), packed));
        }
        // SAFETY: both sides hold `bytes`.
        must(unsafe { PMPI_Pack(address, count, datatype, packed, bytes as _, &mut 0, MPI.alone) });
    }

    fn unpack(&self, packed: &[u8]) {
        let ((address, count, datatype), bytes) = (self.typed(), packed.len());
        let packed = packed.as_ptr().cast_mut();
        if !self.can_pack() {
            return as_one_element(packed, bytes, |packed| send_to_self(packed, self.typed()));
        }
        // SAFETY: both sides hold `bytes`.
        must(unsafe {
            PMPI_Unpack(packed, bytes as _, &mut 0, address, count, datatype, MPI.alone)
        });
    }
}

/// A buffer's packed bytes, which reach the buffer by [`Target::finish`] at the latest.
pub struct Target {
    buffer: Buffer,
    staged: Vec<u8>,
}

impl Target {
    pub fn bytes(&mut self) -> &mut [u8] {
        // SAFETY: the caller of `Buffer::new` promised that the memory is writable and not in use.
        self.buffer.memory().map_or(&mut self.staged, |memory| unsafe { &mut *memory })
    }

    pub fn finish(self) {
        if !self.staged.is_empty() {
            self.buffer.write(&self.staged);
        }
    }
}

/// An address, a count and a datatype.
type Typed = (*mut u8, c_int, Handle);

fn as_one_element(packed: *mut u8, bytes: usize, action: impl FnOnce(Typed)) {
    let (batches, rest) = (bytes / MAX_MESSAGE_BYTES, bytes % MAX_MESSAGE_BYTES);
    let (counts, offsets) = ([batches as c_int, rest as c_int], [0, (bytes - rest) as isize]);
    // SAFETY: each array holds two entries.
    unsafe {
        let mut batch =
            output(|new| PMPI_Type_contiguous(MAX_MESSAGE_BYTES as c_int, MPI.packed, new));
        let types = [batch, MPI.packed];
        let mut whole = output(|new| {
            PMPI_Type_create_struct(2, counts.as_ptr(), offsets.as_ptr(), types.as_ptr(), new)
        });
        must(PMPI_Type_commit(&mut whole));
        action((packed, 1, whole));
        must(PMPI_Type_free(&mut whole));
        must(PMPI_Type_free(&mut batch));
    }
}

fn send_to_self(from: Typed, to: Typed) {
    /// Threads share the one tag that is set aside for this.
    static TURN: Mutex<()> = Mutex::new(());
    if background::is_this_thread() {
        process::stop("a non-blocking reduction cannot take a derived datatype of over 1 GiB");
    }
    let _turn = TURN.lock();
    let process = Process::get().expect("buffers are used after MPI_Init");
    let (site, tag) = (process.site, process.tag_bound);
    // SAFETY: both sides describe valid memory.
    unsafe {
        let me = output(|rank| PMPI_Comm_rank(site, rank));
        let mut request = output(|request| PMPI_Irecv(to.0, to.1, to.2, me, tag, site, request));
        must(PMPI_Send(from.0, from.1, from.2, me, tag, site));
        must(PMPI_Wait(&mut request, MPI.no_status));
    }
}
