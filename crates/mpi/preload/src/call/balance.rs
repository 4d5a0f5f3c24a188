//! Notices ranks that disagree on the counts of a neighbourhood collective, or of a collective on an
//! intercommunicator. The vendor runs those, and lets a block be shorter than its receiver expects.
//!
//! Each rank adds up the bytes that it sends, less those that it expects. `MPI_Finalize` sums that
//! over the world. A block that is too long is the vendor's error, so no two faults cancel out.

use std::{
    ffi::c_int,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use gridspan_rank::Rank;

use super::{Call, Kind};
use crate::{
    arguments::{Arguments, Blocks, Even, ResultCounts},
    communicator::Communicator,
    process::{self, Process},
    vendor::*,
};

static BALANCE: AtomicU64 = AtomicU64::new(0);

/// Counts the blocks at these places of a buffer.
fn sum(blocks: Blocks, places: impl Iterator<Item = Rank>) -> u64 {
    places.fold(0, |sum: u64, place| sum.wrapping_add(blocks.bytes(place).unwrap_or(0)))
}

/// Notes a neighbourhood collective that has returned `code`, and returns that.
pub fn note_neighbours(code: c_int, on: Handle, sent: Blocks, expected: Blocks) -> c_int {
    // The edges of a grid have `MPI_PROC_NULL` for a neighbour.
    let real = |ranks: Vec<c_int>| (0..).zip(ranks).filter(|it| it.1 >= 0).map(|it| it.0);
    if code == SUCCESS && Process::get().is_some() {
        // SAFETY: the vendor has just accepted the communicator.
        let [sources, destinations] = unsafe { neighbours(on) };
        let (sent, expected) = (sum(sent, real(destinations)), sum(expected, real(sources)));
        BALANCE.fetch_add(sent.wrapping_sub(expected), Relaxed);
    }
    code
}

/// The sources and the destinations, in the order of their blocks.
///
/// # Safety
/// The communicator is valid.
unsafe fn neighbours(on: Handle) -> [Vec<c_int>; 2] {
    let room = |count: c_int| vec![0; count as usize];
    // SAFETY: promised by the caller, and each array is as long as MPI has asked for.
    unsafe {
        let kind = output(|kind| PMPI_Topo_test(on, kind));
        let mut both = Vec::new();
        if kind == MPI.grid {
            for dimension in 0..output(|count| PMPI_Cartdim_get(on, count)) {
                let [mut before, mut after] = [0; 2];
                must(PMPI_Cart_shift(on, dimension, 1, &mut before, &mut after));
                both.extend([before, after]);
            }
        } else if kind == MPI.graph {
            let me = output(|rank| PMPI_Comm_rank(on, rank));
            let count = output(|count| PMPI_Graph_neighbors_count(on, me, count));
            both = room(count);
            must(PMPI_Graph_neighbors(on, me, count, both.as_mut_ptr()));
        } else if kind != MPI.undefined {
            let [mut ins, mut outs, mut is_weighted] = [0; 3];
            must(PMPI_Dist_graph_neighbors_count(on, &mut ins, &mut outs, &mut is_weighted));
            let mut lists = [ins, ins, outs, outs].map(room);
            let [from, from_weights, to, to_weights] = lists.each_mut().map(|it| it.as_mut_ptr());
            must(PMPI_Dist_graph_neighbors(on, ins, from, from_weights, outs, to, to_weights));
            let [sources, _, destinations, _] = lists;
            return [sources, destinations];
        }
        [both.clone(), both]
    }
}

/// Notes a collective that has returned `code`, if it was on an intercommunicator, and returns that.
pub fn note_groups(code: c_int, on: Handle, arguments: &Arguments) -> c_int {
    // SAFETY: the vendor has just accepted the communicator.
    let others = unsafe {
        if code != SUCCESS || output(|inter| PMPI_Comm_test_inter(on, inter)) == 0 {
            return code;
        }
        output(|size| PMPI_Comm_remote_size(on, size)) as Rank
    };
    let all = |blocks| sum(blocks, 0..others);
    // What flows from the root to the other group. The rest of the root's group takes no part.
    let from_root = |row, mine, root: c_int| match root {
        _ if root == MPI.root => all(row),
        0.. => sum(Blocks::Even(mine), 0..1).wrapping_neg(),
        _ => 0,
    };
    let balance = match *arguments {
        Arguments::Broadcast(block, root) => from_root(Blocks::Even(block), block, root),
        Arguments::Scatter(row, mine, root) => from_root(row, mine, root),
        Arguments::Gather(mine, row, root) => from_root(row, mine, root).wrapping_neg(),
        Arguments::Allgather(mine, row) => all(Blocks::Even(mine)).wrapping_sub(all(row)),
        Arguments::Alltoall(from, to) => all(from).wrapping_sub(all(to)),
        Arguments::Reduce {
            to, datatype, result_counts: ResultCounts::Root(count, root), ..
        } => {
            let block = Even(to, count, datatype);
            from_root(Blocks::Even(block), block, root).wrapping_neg()
        }
        // In the other reductions each rank gives one count for both ways.
        Arguments::Reduce { .. } | Arguments::Barrier => 0,
    };
    BALANCE.fetch_add(balance, Relaxed);
    code
}

/// Stops the job unless all that ranks expected was sent.
pub fn finish(world: &Communicator) {
    let (mut own, mut total) = (BALANCE.load(Relaxed), 0u64);
    let [from, to] = [&raw mut own, &raw mut total].map(<*mut u64>::cast);
    let (datatype, operator, result_counts) = (MPI.word, MPI.sum, ResultCounts::All(1));
    // SAFETY: each buffer holds one word, and outlives the call.
    unsafe {
        if world.spans_sites() {
            let arguments = Arguments::Reduce { from, to, datatype, operator, result_counts };
            let (signature, task) = arguments.describe(Kind::Finalize, world).expect("it is valid");
            task.run(&Call::open(world, world.next_own_call(), signature));
        } else {
            total = super::within_site::sum(world.process, own);
        }
    }
    if total != 0 {
        process::stop(&format!(
            "ranks disagree on the counts of a neighbourhood collective, or of a collective on an \
             intercommunicator: they expected {} bytes more than were sent",
            total.wrapping_neg() as i64
        ));
    }
}
