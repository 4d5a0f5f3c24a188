//! The rest of the calls by which another rank can learn how far this one has got. Like every replaced
//! call, each first syncs the rank's independent MPI-IO writes, and they do nothing else.
//!
//! No MPI call takes a floating-point argument, so a word stands for any argument in either ABI.

use std::ffi::c_int;

use crate::vendor::export;

macro_rules! pass_on {
    ($($name:literal($($argument:ident)*))*) => {$(
        export!($name, ($($argument: usize),*), |vendor| vendor());
    )*};
}

pass_on! {
    "Ineighbor_allgather"(a b c d e f g h) "Ineighbor_allgatherv"(a b c d e f g h i)
    "Ineighbor_alltoall"(a b c d e f g h) "Ineighbor_alltoallv"(a b c d e f g h i j)
    "Ineighbor_alltoallw"(a b c d e f g h i j) "Comm_idup"(a b c) "Comm_idup_with_info"(a b c d)
    "Comm_set_info"(a b) "Intercomm_create_from_groups"(a b c d e f g h) "Pready"(a b)
    "Pready_list"(a b c) "Pready_range"(a b c) "Bsend"(a b c d e f) "Ibsend"(a b c d e f g)
    "Imrecv"(a b c d e) "Irecv"(a b c d e f g) "Irsend"(a b c d e f g) "Isend"(a b c d e f g)
    "Isendrecv"(a b c d e f g h i j k l) "Isendrecv_replace"(a b c d e f g h i)
    "Issend"(a b c d e f g) "Accumulate"(a b c d e f g h i) "Compare_and_swap"(a b c d e f g)
    "Fetch_and_op"(a b c d e f g) "Get"(a b c d e f g h) "Get_accumulate"(a b c d e f g h i j k l)
    "Put"(a b c d e f g h) "Raccumulate"(a b c d e f g h i j) "Rget"(a b c d e f g h i)
    "Rget_accumulate"(a b c d e f g h i j k l m) "Rput"(a b c d e f g h i)
    "Win_allocate_shared"(a b c d e f) "Win_post"(a b c) "Win_set_info"(a b) "Win_sync"(a)
    "Comm_disconnect"(a) "File_close"(a) "File_set_size"(a b) "File_preallocate"(a b)
    "File_set_info"(a b) "File_set_view"(a b c d e f) "File_read_at_all"(a b c d e f)
    "File_write_at_all"(a b c d e f) "File_read_all"(a b c d e) "File_write_all"(a b c d e)
    "File_read_shared"(a b c d e) "File_write_shared"(a b c d e) "File_iread_shared"(a b c d e)
    "File_iwrite_shared"(a b c d e) "File_read_ordered"(a b c d e) "File_write_ordered"(a b c d e)
    "File_seek_shared"(a b c) "File_get_position_shared"(a b) "File_read_at_all_begin"(a b c d e)
    "File_read_at_all_end"(a b c) "File_write_at_all_begin"(a b c d e)
    "File_write_at_all_end"(a b c) "File_read_all_begin"(a b c d) "File_read_all_end"(a b c)
    "File_write_all_begin"(a b c d) "File_write_all_end"(a b c) "File_read_ordered_begin"(a b c d)
    "File_read_ordered_end"(a b c) "File_write_ordered_begin"(a b c d)
    "File_write_ordered_end"(a b c) "File_set_atomicity"(a b) "File_sync"(a)
    "File_iread_at_all"(a b c d e f) "File_iwrite_at_all"(a b c d e f) "File_iread_all"(a b c d e)
    "File_iwrite_all"(a b c d e)
}

#[cfg(large_counts)]
pass_on! {
    "Ineighbor_allgather_c"(a b c d e f g h) "Ineighbor_allgatherv_c"(a b c d e f g h i)
    "Ineighbor_alltoall_c"(a b c d e f g h) "Ineighbor_alltoallv_c"(a b c d e f g h i j)
    "Ineighbor_alltoallw_c"(a b c d e f g h i j) "Neighbor_allgather_c"(a b c d e f g)
    "Neighbor_allgatherv_c"(a b c d e f g h) "Neighbor_alltoall_c"(a b c d e f g)
    "Neighbor_alltoallv_c"(a b c d e f g h i) "Neighbor_alltoallw_c"(a b c d e f g h i)
    "Bsend_c"(a b c d e f) "Ibsend_c"(a b c d e f g) "Imrecv_c"(a b c d e) "Irecv_c"(a b c d e f g)
    "Irsend_c"(a b c d e f g) "Isend_c"(a b c d e f g) "Isendrecv_c"(a b c d e f g h i j k l)
    "Isendrecv_replace_c"(a b c d e f g h i) "Issend_c"(a b c d e f g) "Mrecv_c"(a b c d e)
    "Recv_c"(a b c d e f g) "Rsend_c"(a b c d e f) "Send_c"(a b c d e f)
    "Sendrecv_c"(a b c d e f g h i j k l) "Sendrecv_replace_c"(a b c d e f g h i)
    "Ssend_c"(a b c d e f) "Accumulate_c"(a b c d e f g h i) "Get_c"(a b c d e f g h)
    "Get_accumulate_c"(a b c d e f g h i j k l) "Put_c"(a b c d e f g h)
    "Raccumulate_c"(a b c d e f g h i j) "Rget_c"(a b c d e f g h i)
    "Rget_accumulate_c"(a b c d e f g h i j k l m) "Rput_c"(a b c d e f g h i)
    "Win_allocate_c"(a b c d e f) "Win_allocate_shared_c"(a b c d e f) "Win_create_c"(a b c d e f)
    "File_read_all_c"(a b c d e) "File_read_all_begin_c"(a b c d) "File_read_at_all_c"(a b c d e f)
    "File_read_at_all_begin_c"(a b c d e) "File_read_ordered_c"(a b c d e)
    "File_read_ordered_begin_c"(a b c d) "File_read_shared_c"(a b c d e)
    "File_write_all_c"(a b c d e) "File_write_all_begin_c"(a b c d)
    "File_write_at_all_c"(a b c d e f) "File_write_at_all_begin_c"(a b c d e)
    "File_write_ordered_c"(a b c d e) "File_write_ordered_begin_c"(a b c d)
    "File_write_shared_c"(a b c d e) "File_iread_all_c"(a b c d e)
    "File_iread_at_all_c"(a b c d e f) "File_iread_shared_c"(a b c d e)
    "File_iwrite_all_c"(a b c d e) "File_iwrite_at_all_c"(a b c d e f)
    "File_iwrite_shared_c"(a b c d e)
}

/// Not by `export!`, which would sync the write before.
macro_rules! independent {
    ($($name:literal($($argument:ident)*))*) => {$(
        independent!(@as "MPI_", $name, $($argument)*);
        independent!(@as "PMPI_", $name, $($argument)*);
    )*};
    (@as $prefix:literal, $name:literal, $($argument:ident)*) => {
        const _: () = {
            #[unsafe(export_name = concat!($prefix, $name))]
            unsafe extern "C" fn exported($($argument: usize),*) -> c_int {
                // SAFETY: the program's arguments go on unchanged.
                gridspan_interpose::independently(|| unsafe {
                    crate::vendor::original!($name, ($(word!($argument)),*))($($argument),*)
                })
            }
        };
    };
}

macro_rules! word {
    ($argument:ident) => {
        usize
    };
}

independent! { "File_write"(a b c d e) "File_write_at"(a b c d e f) }

#[cfg(large_counts)]
independent! { "File_write_c"(a b c d e) "File_write_at_c"(a b c d e f) }
