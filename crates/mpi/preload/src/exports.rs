//! The replaced collectives, each in its blocking, non-blocking and persistent form.

use std::ffi::c_int;

use gridspan_interpose::{exchanging, waiting};

use crate::{
    arguments::{Arguments, Blocks, Even, Numbers, ResultCounts},
    call::{Kind, balance::note_neighbours},
    dispatch::{dispatch, dispatch_request},
    requests::Form,
    vendor::{Handle, export},
};

type Address = *mut u8;

/// The communicator and what follows it are left out of the parameters.
macro_rules! replace {
    ($name:literal $non_blocking:literal $suffix:literal, $kind:ident,
     ($($parameter:ident: $type:ty),*) => $arguments:expr) => {
        export!(concat!($name, $suffix), ($($parameter: $type,)* on: Handle), |vendor| {
            dispatch(Kind::$kind, on, $arguments, || waiting(vendor))
        });
        export!(concat!($non_blocking, $suffix),
            ($($parameter: $type,)* on: Handle, request: *mut Handle), |vendor| {
            dispatch_request(Kind::$kind, on, $arguments, Form::NonBlocking, request, vendor)
        });
        // Open MPI 4 has these as an extension.
        export!(["MPI_" "MPIX_"] concat!($name, "_init", $suffix),
            ($($parameter: $type,)* on: Handle, info: Handle, request: *mut Handle), |vendor| {
            dispatch_request(Kind::$kind, on, $arguments, Form::Persistent(info), request, vendor)
        });
    };
}

/// A neighbourhood collective is the vendor's, and only has its counts noted.
macro_rules! count {
    ($name:literal $non_blocking:literal $suffix:literal,
     ($($parameter:ident: $type:ty),*) => $sent:expr, $expected:expr) => {
        export!(concat!($name, $suffix), ($($parameter: $type,)* on: Handle), |vendor| {
            note_neighbours(exchanging(vendor), on, $sent, $expected)
        });
        export!(concat!($non_blocking, $suffix),
            ($($parameter: $type,)* on: Handle, request: *mut Handle), |vendor| {
            note_neighbours(vendor(), on, $sent, $expected)
        });
        export!(["MPI_" "MPIX_"] concat!($name, "_init", $suffix),
            ($($parameter: $type,)* on: Handle, info: Handle, request: *mut Handle), |vendor| {
            note_neighbours(vendor(), on, $sent, $expected)
        });
    };
}

/// All the functions that take counts, for one width of count.
macro_rules! replace_counted {
    ($suffix:literal, $count:ty, $numbers:path) => {
        replace!("Bcast" "Ibcast" $suffix, Bcast,
            (at: Address, count: $count, datatype: Handle, root: c_int)
            => Arguments::Broadcast(one(at, count, datatype), root));
        replace!("Scatter" "Iscatter" $suffix, Scatter,
            (from: Address, sent: $count, sent_as: Handle,
             to: Address, taken: $count, taken_as: Handle, root: c_int)
            => Arguments::Scatter(row(from, sent, sent_as), one(to, taken, taken_as), root));
        replace!("Scatterv" "Iscatterv" $suffix, Scatterv,
            (from: Address, sent: *const $count, sent_at: *const $count, sent_as: Handle,
             to: Address, taken: $count, taken_as: Handle, root: c_int)
            => Arguments::Scatter(
                Blocks::Uneven(from, $numbers(sent), $numbers(sent_at), sent_as),
                one(to, taken, taken_as), root));
        replace!("Gather" "Igather" $suffix, Gather,
            (from: Address, sent: $count, sent_as: Handle,
             to: Address, taken: $count, taken_as: Handle, root: c_int)
            => Arguments::Gather(one(from, sent, sent_as), row(to, taken, taken_as), root));
        replace!("Gatherv" "Igatherv" $suffix, Gatherv,
            (from: Address, sent: $count, sent_as: Handle,
             to: Address, taken: *const $count, taken_at: *const $count, taken_as: Handle,
             root: c_int)
            => Arguments::Gather(one(from, sent, sent_as),
                Blocks::Uneven(to, $numbers(taken), $numbers(taken_at), taken_as), root));
        replace!("Allgather" "Iallgather" $suffix, Allgather,
            (from: Address, sent: $count, sent_as: Handle,
             to: Address, taken: $count, taken_as: Handle)
            => Arguments::Allgather(one(from, sent, sent_as), row(to, taken, taken_as)));
        replace!("Allgatherv" "Iallgatherv" $suffix, Allgatherv,
            (from: Address, sent: $count, sent_as: Handle,
             to: Address, taken: *const $count, taken_at: *const $count, taken_as: Handle)
            => Arguments::Allgather(one(from, sent, sent_as),
                Blocks::Uneven(to, $numbers(taken), $numbers(taken_at), taken_as)));
        replace!("Alltoall" "Ialltoall" $suffix, Alltoall,
            (from: Address, sent: $count, sent_as: Handle,
             to: Address, taken: $count, taken_as: Handle)
            => Arguments::Alltoall(row(from, sent, sent_as), row(to, taken, taken_as)));
        replace!("Alltoallv" "Ialltoallv" $suffix, Alltoallv,
            (from: Address, sent: *const $count, sent_at: *const $count, sent_as: Handle,
             to: Address, taken: *const $count, taken_at: *const $count, taken_as: Handle)
            => Arguments::Alltoall(
                Blocks::Uneven(from, $numbers(sent), $numbers(sent_at), sent_as),
                Blocks::Uneven(to, $numbers(taken), $numbers(taken_at), taken_as)));
        replace!("Alltoallw" "Ialltoallw" $suffix, Alltoallw,
            (from: Address, sent: *const $count, sent_at: *const $count, sent_as: *const Handle,
             to: Address, taken: *const $count, taken_at: *const $count, taken_as: *const Handle)
            => Arguments::Alltoall(
                Blocks::Mixed(from, $numbers(sent), $numbers(sent_at), sent_as),
                Blocks::Mixed(to, $numbers(taken), $numbers(taken_at), taken_as)));
        count!("Neighbor_allgather" "Ineighbor_allgather" $suffix,
            (from: Address, sent: $count, sent_as: Handle,
             to: Address, taken: $count, taken_as: Handle)
            => row(from, sent, sent_as), row(to, taken, taken_as));
        count!("Neighbor_allgatherv" "Ineighbor_allgatherv" $suffix,
            (from: Address, sent: $count, sent_as: Handle,
             to: Address, taken: *const $count, taken_at: *const $count, taken_as: Handle)
            => row(from, sent, sent_as),
                Blocks::Uneven(to, $numbers(taken), $numbers(taken_at), taken_as));
        count!("Neighbor_alltoall" "Ineighbor_alltoall" $suffix,
            (from: Address, sent: $count, sent_as: Handle,
             to: Address, taken: $count, taken_as: Handle)
            => row(from, sent, sent_as), row(to, taken, taken_as));
        count!("Neighbor_alltoallv" "Ineighbor_alltoallv" $suffix,
            (from: Address, sent: *const $count, sent_at: *const $count, sent_as: Handle,
             to: Address, taken: *const $count, taken_at: *const $count, taken_as: Handle)
            => Blocks::Uneven(from, $numbers(sent), $numbers(sent_at), sent_as),
                Blocks::Uneven(to, $numbers(taken), $numbers(taken_at), taken_as));
        // Its offsets are of another type, and are never read here.
        count!("Neighbor_alltoallw" "Ineighbor_alltoallw" $suffix,
            (from: Address, sent: *const $count, sent_at: *const $count, sent_as: *const Handle,
             to: Address, taken: *const $count, taken_at: *const $count, taken_as: *const Handle)
            => Blocks::Mixed(from, $numbers(sent), $numbers(sent_at), sent_as),
                Blocks::Mixed(to, $numbers(taken), $numbers(taken_at), taken_as));
        replace!("Scan" "Iscan" $suffix, Scan,
            (from: Address, to: Address, count: $count, datatype: Handle, operator: Handle)
            => reduce(from, to, datatype, operator,
                ResultCounts::Prefixes { count: count.into(), inclusive: true }));
        replace!("Exscan" "Iexscan" $suffix, Exscan,
            (from: Address, to: Address, count: $count, datatype: Handle, operator: Handle)
            => reduce(from, to, datatype, operator,
                ResultCounts::Prefixes { count: count.into(), inclusive: false }));
        replace!("Reduce" "Ireduce" $suffix, Reduce,
            (from: Address, to: Address, count: $count, datatype: Handle, operator: Handle,
             root: c_int)
            => reduce(from, to, datatype, operator, ResultCounts::Root(count.into(), root)));
        replace!("Allreduce" "Iallreduce" $suffix, Allreduce,
            (from: Address, to: Address, count: $count, datatype: Handle, operator: Handle)
            => reduce(from, to, datatype, operator, ResultCounts::All(count.into())));
        replace!("Reduce_scatter" "Ireduce_scatter" $suffix, ReduceScatter,
            (from: Address, to: Address, counts: *const $count, datatype: Handle, operator: Handle)
            => reduce(from, to, datatype, operator, ResultCounts::Uneven($numbers(counts))));
        replace!("Reduce_scatter_block" "Ireduce_scatter_block" $suffix, ReduceScatterBlock,
            (from: Address, to: Address, count: $count, datatype: Handle, operator: Handle)
            => reduce(from, to, datatype, operator, ResultCounts::Even(count.into())));
    };
}

replace!("Barrier" "Ibarrier" "", Barrier, () => Arguments::Barrier);
replace_counted!("", c_int, Numbers::Narrow);
#[cfg(large_counts)]
replace_counted!("_c", i64, Numbers::Wide);

/// Blocking calls with wide counts go to the vendor, and meanwhile run the user's operators, as
/// those with narrow ones do. A word stands for each argument.
#[cfg(large_counts)]
macro_rules! forward {
    ($($name:literal($($argument:ident)*))*) => {$(
        export!($name, ($($argument: usize),*), |vendor| waiting(vendor));
    )*};
}

#[cfg(large_counts)]
forward! {
    "Send_c"(a b c d e f) "Ssend_c"(a b c d e f) "Rsend_c"(a b c d e f) "Recv_c"(a b c d e f g)
    "Mrecv_c"(a b c d e) "Sendrecv_c"(a b c d e f g h i j k l) "Sendrecv_replace_c"(a b c d e f g h i)
}

fn one(address: Address, count: impl Into<i64>, datatype: Handle) -> Even {
    Even(address, count.into(), datatype)
}

fn row(address: Address, count: impl Into<i64>, datatype: Handle) -> Blocks {
    Blocks::Even(one(address, count, datatype))
}

fn reduce(
    from: Address,
    to: Address,
    datatype: Handle,
    operator: Handle,
    result_counts: ResultCounts,
) -> Arguments {
    Arguments::Reduce { from, to, datatype, operator, result_counts }
}
