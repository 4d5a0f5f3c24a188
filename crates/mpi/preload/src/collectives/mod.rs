//! The collectives, each in its two tiers.

mod allgather;
mod barrier;
mod broadcast;
mod exchange;
mod plans;
mod reduce;
mod share;

pub use self::{
    allgather::Allgather,
    barrier::barrier,
    exchange::Exchange,
    plans::Plans,
    reduce::{Orders, Recipients, Reduction},
};
use crate::{buffer::Buffer, call::Call};

/// This rank's part in a collective call, with checked buffers.
#[derive(Clone)]
pub enum Task {
    Barrier,
    Broadcast(Buffer),
    Allgather(Allgather),
    Exchange(Exchange),
    Reduce(Reduction),
}

impl Task {
    pub fn run(&self, call: &Call) {
        match self {
            Self::Barrier => barrier(call),
            Self::Broadcast(buffer) => broadcast::broadcast(call, *buffer),
            Self::Allgather(allgather) => allgather.run(call),
            Self::Exchange(exchange) => exchange.run(call),
            Self::Reduce(reduction) => reduction.run(call),
        }
    }

    /// Those that it reads, and those that it writes. `is_root` says which a broadcast's is.
    pub fn buffers(&mut self, is_root: bool) -> [Vec<&mut Buffer>; 2] {
        match self {
            Self::Barrier => [vec![], vec![]],
            Self::Broadcast(buffer) => {
                if is_root {
                    [vec![buffer], vec![]]
                } else {
                    [vec![], vec![buffer]]
                }
            }
            Self::Allgather(Allgather { mine, blocks }) => [vec![mine], Vec::from_iter(blocks)],
            Self::Exchange(Exchange { sends, receives, .. }) => {
                [sends, receives].map(|row| row.iter_mut().map(|(_, block)| block).collect())
            }
            Self::Reduce(Reduction { input, output, .. }) => [vec![input], Vec::from_iter(output)],
        }
    }
}
