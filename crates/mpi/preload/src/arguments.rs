//! From MPI's arguments to a [`Task`]. An argument that MPI calls insignificant at this rank is
//! never looked at, since it may be anything.

use std::{
    ffi::c_int,
    hash::{Hash, Hasher},
    slice,
};

use gridspan_rank::Rank;
use siphasher::sip::SipHasher13;

use crate::{
    buffer::{Buffer, Datatype},
    call::{Kind, Signature},
    collectives::{Allgather, Exchange, Recipients, Reduction, Task},
    communicator::Communicator,
    operator::{Operator, order_matters},
    vendor::{Handle, MPI},
};

/// An array with one entry for each rank.
#[derive(Clone, Copy)]
pub enum Numbers {
    Narrow(*const c_int),
    #[cfg(large_counts)]
    Wide(*const i64),
}

/// An address, a count and a datatype: one block, or a row of equal ones.
#[derive(Clone, Copy)]
pub struct Even(pub *mut u8, pub i64, pub Handle);

/// A buffer with one block for each rank.
#[derive(Clone, Copy)]
pub enum Blocks {
    Even(Even),
    /// With counts and then offsets.
    Uneven(*mut u8, Numbers, Numbers, Handle),
    /// With counts, offsets in bytes, and a datatype for each block.
    Mixed(*mut u8, Numbers, Numbers, *const Handle),
}

/// Which ranks receive a reduction's result, and how many elements, as the program gave it.
#[derive(Clone, Copy)]
pub enum ResultCounts {
    All(i64),
    Root(i64, c_int),
    Even(i64),
    Uneven(Numbers),
    Prefixes { count: i64, inclusive: bool },
}

/// The unchecked arguments of a collective call. The send buffer comes before the receive buffer.
#[derive(Clone, Copy)]
pub enum Arguments {
    Barrier,
    Broadcast(Even, c_int),
    Scatter(Blocks, Even, c_int),
    Gather(Even, Blocks, c_int),
    Allgather(Even, Blocks),
    Alltoall(Blocks, Blocks),
    Reduce {
        from: *mut u8,
        to: *mut u8,
        datatype: Handle,
        operator: Handle,
        result_counts: ResultCounts,
    },
}

impl Even {
    fn bytes(self) -> Option<u64> {
        match self {
            Self(_, 0, _) => Some(0),
            Self(_, count, datatype) => {
                u64::try_from(count).ok()?.checked_mul(Datatype::bytes_of(datatype)? as u64)
            }
        }
    }
}

impl Blocks {
    /// The length of one rank's block.
    pub fn bytes(self, rank: Rank) -> Option<u64> {
        fn entry<T: Copy>(array: *const T, rank: Rank) -> Option<T> {
            // SAFETY: MPI demands an entry for each rank.
            (!array.is_null()).then(|| unsafe { *array.add(rank as usize) })
        }
        let (address, counts, datatype) = match self {
            Self::Even(block) => return block.bytes(),
            Self::Uneven(address, counts, _, datatype) => (address, counts, datatype),
            Self::Mixed(address, counts, _, datatypes) => {
                (address, counts, entry(datatypes, rank)?)
            }
        };
        let count = match counts {
            Numbers::Narrow(array) => entry(array, rank)?.into(),
            #[cfg(large_counts)]
            Numbers::Wide(array) => entry(array, rank)?,
        };
        Even(address, count, datatype).bytes()
    }

    fn is_in_place(self) -> bool {
        let (Self::Even(Even(address, ..)) | Self::Uneven(address, ..) | Self::Mixed(address, ..)) =
            self;
        address == MPI.in_place
    }
}

impl Arguments {
    pub fn order_matters(&self) -> bool {
        matches!(*self, Self::Reduce { datatype, operator, .. }
            if order_matters(operator, datatype))
    }

    /// As much of the signature as costs next to nothing, for a call that the vendor may run.
    pub fn summary(&self, kind: Kind, on: &Communicator) -> Signature {
        let (root, block) = match *self {
            Self::Broadcast(block, root) => (Some(root), Some(block)),
            Self::Scatter(Blocks::Even(all), mine, root)
            | Self::Gather(mine, Blocks::Even(all), root) => {
                (Some(root), Some(if root == on.me as c_int { all } else { mine }))
            }
            Self::Scatter(.., root) | Self::Gather(.., root) => (Some(root), None),
            Self::Allgather(_, Blocks::Even(block)) | Self::Alltoall(_, Blocks::Even(block)) => {
                (None, Some(block))
            }
            Self::Reduce { to, datatype, result_counts, .. } => match result_counts {
                ResultCounts::Root(count, root) => (Some(root), Some(Even(to, count, datatype))),
                ResultCounts::All(count)
                | ResultCounts::Even(count)
                | ResultCounts::Prefixes { count, .. } => (None, Some(Even(to, count, datatype))),
                ResultCounts::Uneven(_) => (None, None),
            },
            Self::Barrier | Self::Allgather(..) | Self::Alltoall(..) => (None, None),
        };
        Signature {
            kind,
            root: root.map(|root| root as Rank),
            bytes: block.and_then(Even::bytes),
            counts: 0,
        }
    }

    /// Shows the sender, the receiver and the length of each block between this rank and another,
    /// in a call whose [`summary`](Self::summary) cannot hold those.
    pub fn for_each_uneven_block(&self, on: &Communicator, mut show: impl FnMut(Rank, Rank, u64)) {
        let me = on.me;
        let others = (0..on.size() as Rank).filter(|&rank| rank != me);
        let mut show = |from, to, bytes: Option<u64>| show(from, to, bytes.unwrap_or(0));
        match *self {
            Self::Scatter(Blocks::Even(_), ..)
            | Self::Gather(_, Blocks::Even(_), _)
            | Self::Allgather(_, Blocks::Even(_))
            | Self::Alltoall(_, Blocks::Even(_))
            | Self::Barrier
            | Self::Broadcast(..)
            | Self::Reduce { .. } => {}
            Self::Scatter(_, mine, root) if root as Rank != me => {
                show(root as Rank, me, mine.bytes())
            }
            Self::Gather(mine, _, root) if root as Rank != me => {
                show(me, root as Rank, mine.bytes())
            }
            Self::Scatter(all, ..) => others.for_each(|rank| show(me, rank, all.bytes(rank))),
            Self::Gather(_, all, _) => others.for_each(|rank| show(rank, me, all.bytes(rank))),
            Self::Allgather(mine, all) => {
                let sent = if mine.0 == MPI.in_place { all.bytes(me) } else { mine.bytes() };
                for rank in others {
                    show(me, rank, sent);
                    show(rank, me, all.bytes(rank));
                }
            }
            Self::Alltoall(from, to) => {
                let from = if from.is_in_place() { to } else { from };
                for rank in others {
                    show(me, rank, from.bytes(rank));
                    show(rank, me, to.bytes(rank));
                }
            }
        }
    }

    /// `None` if they are invalid.
    ///
    /// # Safety
    /// The addresses must be as MPI demands, for as long as the task lives.
    pub unsafe fn describe(self, kind: Kind, on: &Communicator) -> Option<(Signature, Task)> {
        let signature = Signature { kind, root: None, bytes: None, counts: 0 };
        let is_compared = on.spans_sites();
        let mut reader = Reader { me: on.me, ranks: on.size(), is_compared, signature };
        let task = match self {
            Self::Barrier => Task::Barrier,
            Self::Broadcast(buffer, root) => Task::Broadcast(reader.broadcast(buffer, root)?),
            Self::Scatter(all, mine, root) => {
                let (sends, receives) = reader.rooted(all, mine, root)?;
                Task::Exchange(Exchange { sends, receives, overwrites: false })
            }
            Self::Gather(mine, all, root) => {
                let (receives, sends) = reader.rooted(all, mine, root)?;
                Task::Exchange(Exchange { sends, receives, overwrites: false })
            }
            Self::Allgather(mine, all) => Task::Allgather(reader.allgather(mine, all)?),
            Self::Alltoall(from, to) => Task::Exchange(reader.alltoall(from, to)?),
            Self::Reduce { from, to, datatype, operator, result_counts } => Task::Reduce(
                reader.reduce([from, to], Datatype::of(datatype)?, operator, result_counts)?,
            ),
        };
        Some((reader.signature, task))
    }
}

type Addressed = Vec<(Rank, Buffer)>;

/// Checks a call's arguments and builds its signature. Made only by [`Arguments::describe`], whose
/// caller vouches for every address read here.
struct Reader {
    me: Rank,
    ranks: usize,
    /// Whether the ranks will compare their counts.
    is_compared: bool,
    signature: Signature,
}

impl Reader {
    fn broadcast(&mut self, buffer: Even, root: c_int) -> Option<Buffer> {
        self.root(root)?;
        self.one(buffer).inspect(|buffer| self.sized(buffer))
    }

    /// The root's blocks, if this is the root, and this rank's own, if it moves.
    fn rooted(&mut self, all: Blocks, mine: Even, root: c_int) -> Option<(Addressed, Addressed)> {
        let root = self.root(root)?;
        let mut row = if root == self.me { addressed(self.row(all)?) } else { Vec::new() };
        let in_place = root == self.me && mine.0 == MPI.in_place;
        let own = if in_place { row.remove(root as usize).1 } else { self.one(mine)? };
        if matches!(all, Blocks::Even(_)) {
            self.sized(&own);
        }
        Some((row, if in_place { Vec::new() } else { vec![(root, own)] }))
    }

    fn allgather(&mut self, mine: Even, all: Blocks) -> Option<Allgather> {
        let blocks = self.row(all)?;
        let sizes: Vec<usize> = blocks.iter().map(Buffer::bytes).collect();
        self.signature.bytes = Some(sizes.iter().sum::<usize>() as u64);
        self.divided(sizes);
        let mine = if mine.0 == MPI.in_place { blocks[self.me as usize] } else { self.one(mine)? };
        Some(Allgather { mine, blocks })
    }

    fn alltoall(&mut self, from: Blocks, to: Blocks) -> Option<Exchange> {
        let (overwrites, receives) = (from.is_in_place(), addressed(self.row(to)?));
        if matches!(to, Blocks::Even(_)) {
            self.sized(&receives[0].1);
        }
        let sends = if overwrites { receives.clone() } else { addressed(self.row(from)?) };
        Some(Exchange { sends, receives, overwrites })
    }

    fn reduce(
        &mut self,
        [from, to]: [*mut u8; 2],
        datatype: Datatype,
        operator: Handle,
        result_counts: ResultCounts,
    ) -> Option<Reduction> {
        let (count, taken, recipients) = match result_counts {
            ResultCounts::All(count) => (count, Some(count), Recipients::All),
            ResultCounts::Root(count, root) => {
                let root = self.root(root)?;
                (count, (root == self.me).then_some(count), Recipients::Root(root))
            }
            ResultCounts::Even(each) => self.scattered(vec![each; self.ranks])?,
            ResultCounts::Uneven(counts) => self.scattered(self.numbers(counts)?)?,
            ResultCounts::Prefixes { count, inclusive } => {
                let taken = (inclusive || self.me > 0).then_some(count);
                (count, taken, Recipients::Prefixes { inclusive })
            }
        };
        let may_be_in_place = taken.is_some() || !matches!(recipients, Recipients::Root(_));
        let from = if from == MPI.in_place && may_be_in_place { to } else { from };
        let input = self.buffer(from, count, datatype)?;
        let output = match taken {
            Some(count) => Some(self.buffer(to, count, datatype)?),
            None => None,
        };
        self.sized(&input);
        self.divided((self.signature.counts, input.bytes().min(input.count)));
        Some(Reduction { input, output, operator: Operator::of(operator, datatype)?, recipients })
    }

    fn scattered(&mut self, counts: Vec<i64>) -> Option<(i64, Option<i64>, Recipients)> {
        let mut bounds = Vec::with_capacity(counts.len() + 1);
        bounds.push(0usize);
        for &count in &counts {
            bounds.push(bounds.last()?.checked_add(count.try_into().ok()?)?);
        }
        self.divided(&counts);
        let total = (*bounds.last()?).try_into().ok()?;
        Some((total, Some(counts[self.me as usize]), Recipients::Blocks(bounds)))
    }

    fn root(&mut self, root: c_int) -> Option<Rank> {
        self.signature.root =
            Rank::try_from(root).ok().filter(|&root| (root as usize) < self.ranks);
        self.signature.root
    }

    fn sized(&mut self, buffer: &Buffer) {
        self.signature.bytes = Some(buffer.bytes() as u64);
    }

    fn divided(&mut self, counts: impl Hash) {
        if self.is_compared {
            self.signature.counts = digest(counts);
        }
    }

    fn one(&self, Even(address, count, datatype): Even) -> Option<Buffer> {
        self.buffer(address, count, self.datatype(datatype, count == 0)?)
    }

    fn row(&self, blocks: Blocks) -> Option<Vec<Buffer>> {
        let (address, counts, offsets, datatype) = match blocks {
            Blocks::Even(Even(address, count, datatype)) => {
                let offsets = (0..self.ranks as i64).map(|rank| rank.wrapping_mul(count));
                (address, vec![count; self.ranks], offsets.collect(), datatype)
            }
            Blocks::Uneven(address, counts, offsets, datatype) => {
                (address, self.numbers(counts)?, self.numbers(offsets)?, datatype)
            }
            Blocks::Mixed(address, counts, offsets, datatypes) => {
                let places = self.numbers(counts)?.into_iter().zip(self.numbers(offsets)?);
                let block = |((count, offset), &datatype)| {
                    self.one(Even(address.wrapping_offset(offset as isize), count, datatype))
                };
                return places.zip(self.array(datatypes)?).map(block).collect();
            }
        };
        let datatype = self.datatype(datatype, counts.iter().all(|&count| count == 0))?;
        let block = |(count, offset): (i64, i64)| {
            let offset = (offset as isize).wrapping_mul(datatype.extent);
            self.buffer(address.wrapping_offset(offset), count, datatype)
        };
        counts.into_iter().zip(offsets).map(block).collect()
    }

    /// Some programs give no datatype for an empty buffer, and MPICH lets them.
    fn datatype(&self, handle: Handle, empty: bool) -> Option<Datatype> {
        Datatype::of(if empty { MPI.byte } else { handle })
    }

    fn buffer(&self, address: *mut u8, count: i64, datatype: Datatype) -> Option<Buffer> {
        // SAFETY: the caller of `describe` vouches for the program's addresses.
        unsafe { Buffer::new(address, count, datatype) }
    }

    fn numbers(&self, numbers: Numbers) -> Option<Vec<i64>> {
        match numbers {
            Numbers::Narrow(array) => self.widened(array),
            #[cfg(large_counts)]
            Numbers::Wide(array) => self.widened(array),
        }
    }

    fn widened<T: Copy + Into<i64>>(&self, array: *const T) -> Option<Vec<i64>> {
        Some(self.array(array)?.iter().map(|&number| number.into()).collect())
    }

    fn array<T>(&self, array: *const T) -> Option<&[T]> {
        // SAFETY: the caller of `describe` vouches for the program's addresses.
        (!array.is_null()).then(|| unsafe { slice::from_raw_parts(array, self.ranks) })
    }
}

fn addressed(row: Vec<Buffer>) -> Addressed {
    (0..).zip(row).collect()
}

/// Sites compare this, and may run different builds. So it names its algorithm, which Rust's default
/// hasher does not. Release 0.2.0 gives the same values.
fn digest(counts: impl Hash) -> u64 {
    let mut hasher = SipHasher13::new();
    counts.hash(&mut hasher);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::digest;

    #[test]
    fn counts_have_the_digests_that_release_0_2_0_gave_them() {
        assert_eq!(digest(vec![4usize, 0, 12]), 0x7b7b21c8da2f08f3);
        assert_eq!(digest(vec![1i64, 2, 3]), 0x15ac7b8464e84e67);
        assert_eq!(digest((7u64, 9usize)), 0x2a14c8b24e26fd21);
    }
}
