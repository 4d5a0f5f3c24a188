//! A reduction's operator, applied to packed values by the vendor's own arithmetic.

use std::{
    ffi::c_int,
    sync::{LazyLock, Mutex},
};

use gridspan_interpose::{errands, without_sleeping};

use crate::{
    buffer::{Buffer, Datatype},
    requests::{self, background},
    vendor::*,
};

/// `MPI_Reduce_local`, with one more argument that it ignores.
type Reduce = unsafe extern "C" fn(*const u8, *mut u8, c_int, Handle, Handle, usize) -> c_int;

/// The vendor's arithmetic, which changes none of its state, so that any thread may call it. Open
/// MPI's public function counts references without a lock, and then calls this inner one.
static REDUCE: LazyLock<Reduce> = LazyLock::new(|| {
    let inner = symbol("mca_coll_base_reduce_local").filter(|_| is_open_mpi_4_or_5());
    // SAFETY: both functions begin with these parameters.
    unsafe { std::mem::transmute(inner.unwrap_or_else(|| next("Reduce_local"))) }
});

/// Whether the order in which values are combined can change the result.
pub fn order_matters(operator: Handle, datatype: Handle) -> bool {
    !gridspan_is_built_in(operator) || !gridspan_is_exact(datatype)
}

/// An MPI operator, with the datatype to which it is applied.
#[derive(Clone, Copy)]
pub struct Operator {
    pub handle: Handle,
    pub datatype: Datatype,
}

impl Operator {
    /// `None` if MPI does not define this operator on this type.
    pub fn of(handle: Handle, datatype: Datatype) -> Option<Self> {
        (handle != MPI.no_operator && handle != Handle::default()).then_some(())?;
        let [mut left, mut right] = [[0u8; 1]; 2];
        let defined = gridspan_is_on_reals(handle, datatype.handle)
            || !gridspan_is_built_in(handle)
            || SUCCESS
                // SAFETY: the count is 0, so no element is touched.
                == unsafe {
                    PMPI_Reduce_local(
                        left.as_mut_ptr(),
                        right.as_mut_ptr(),
                        0,
                        datatype.handle,
                        handle,
                    )
                };
        defined.then_some(Self { handle, datatype })
    }

    /// Whether it is built-in arithmetic on real numbers.
    pub fn is_on_reals(self) -> bool {
        gridspan_is_on_reals(self.handle, self.datatype.handle)
    }

    pub fn commutes(self) -> bool {
        // SAFETY: the handle is not null, and is alive: a request holds it, or the program is in the call.
        output(|commutes| unsafe { PMPI_Op_commutative(self.handle, commutes) }) != 0
    }

    pub fn apply(self, left: Vec<u8>, mut right: Vec<u8>) -> Vec<u8> {
        assert_eq!(left.len(), right.len());
        let count = right.len() / self.datatype.bytes;
        if self.datatype.dense {
            self.apply_at(left.as_ptr(), right.as_mut_ptr(), count);
            return right;
        }
        let mut memory = [Vec::new(), Vec::new()];
        // SAFETY: the memory outlives the buffers.
        let [one, other] =
            memory.each_mut().map(|it| unsafe { Buffer::within(it, count, self.datatype) });
        one.write(&left);
        other.write(&right);
        self.apply_in_place(one, other);
        other.read().into_owned()
    }

    /// Leaves the result in `right`.
    pub fn apply_in_place(self, left: Buffer, right: Buffer) {
        let (count, left, right) = (right.count, left.typed().0, right.typed().0);
        // A call of the vendor's takes twenty times as long as one addition.
        if count == 1 && self.handle == MPI.sum && self.datatype.handle == MPI.double {
            let (left, right) = (left.cast::<f64>(), right.cast::<f64>());
            // SAFETY: each holds one double.
            return unsafe {
                right.write_unaligned(left.read_unaligned() + right.read_unaligned())
            };
        }
        self.apply_at(left, right, count);
    }

    fn apply_at(self, left: *const u8, right: *mut u8, count: usize) {
        let count = c_int::try_from(count).expect("stripes are short");
        let (reduce, datatype, handle) = (*REDUCE, self.datatype.handle, self.handle);
        let [left, right] = [left, right.cast_const()].map(|it| it.expose_provenance());
        // SAFETY: both hold `count` elements until this returns, and `malloc` aligns them for any
        // basic type.
        let apply =
            move || must(unsafe { reduce(left as _, right as _, count, datatype, handle, 0) });
        /// A program that has one thread does not expect its operator to run twice at once.
        static TURN: Mutex<()> = Mutex::new(());
        let apply_in_turn = move || {
            let _turn = TURN.lock();
            apply()
        };
        if self.is_built_in() {
            apply()
        } else if background::is_this_thread() {
            errands::ask(apply_in_turn, requests::wake)
        } else {
            // An errand in one of the operator's own polls would wait for the turn for ever.
            without_sleeping(apply_in_turn)
        }
    }

    pub fn is_built_in(self) -> bool {
        gridspan_is_built_in(self.handle)
    }
}
