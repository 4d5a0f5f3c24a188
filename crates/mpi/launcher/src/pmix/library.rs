//! The few functions of libpmix that a launcher needs. It is loaded when the first Open MPI job
//! arrives, so that nodes which run none need not have it.

use std::ffi::{CStr, c_char, c_int, c_void};

use anyhow::{Context, Result, ensure};

use super::info::Info;

/// `pmix_status_t`.
pub type Status = c_int;
/// A pointer that is only passed back to whoever gave it.
pub type Opaque = *mut c_void;
/// `pmix_op_cbfunc_t`: called when an operation has ended.
pub type Done = Option<unsafe extern "C" fn(Status, Opaque)>;
/// `pmix_release_cbfunc_t`: frees data that was lent to the library.
pub type Release = unsafe extern "C" fn(Opaque);
/// `pmix_modex_cbfunc_t`: gives the library all the nodes' data at the end of a fence.
pub type FenceDone = unsafe extern "C" fn(Status, *const u8, usize, Opaque, Release, Opaque);

pub const SUCCESS: Status = 0;
/// `PMIX_OPERATION_SUCCEEDED`: done already, so no callback will follow.
pub const DONE_AT_ONCE: Status = -157;

/// `pmix_proc_t`: one rank of one namespace.
#[repr(C)]
pub struct Process {
    pub namespace: [u8; 256],
    pub rank: u32,
}

impl Process {
    pub fn new(namespace: &CStr, rank: u32) -> Self {
        let mut process = Self { namespace: [0; 256], rank };
        process.namespace[..namespace.count_bytes()].copy_from_slice(namespace.to_bytes());
        process
    }
}

/// `pmix_server_module_t`.
#[repr(C)]
pub struct Callbacks {
    pub connected: unsafe extern "C" fn(&Process, Opaque, Done, Opaque) -> Status,
    pub finalized: unsafe extern "C" fn(&Process, Opaque, Done, Opaque) -> Status,
    pub abort: unsafe extern "C" fn(&Process, Opaque, c_int) -> Status,
    pub fence: unsafe extern "C" fn(
        &Process,
        usize,
        Opaque,
        usize,
        *const u8,
        usize,
        FenceDone,
        Opaque,
    ) -> Status,
    /// Nulls, with room for those that later versions add.
    pub unsupported: [usize; 60],
}

macro_rules! functions {
    ($($field:ident = $name:literal: fn($($argument:ty),*) $(-> $result:ty)?;)*) => {
        /// The loaded libpmix, and its functions.
        pub struct Library {
            $(pub $field: unsafe extern "C" fn($($argument),*) $(-> $result)?,)*
            _loaded: libloading::Library,
        }

        impl Library {
            pub fn load() -> Result<Self> {
                // SAFETY: the signatures are those of PMIx 4's headers.
                unsafe {
                    let loaded = libloading::Library::new("libpmix.so.2")
                        .context("Open MPI programs need libpmix 4 or later")?;
                    Ok(Self { $($field: *loaded.get($name.as_bytes())?,)* _loaded: loaded })
                }
            }
        }
    };
}

functions! {
    start = "PMIx_server_init": fn(*const Callbacks, *const Info, usize) -> Status;
    register = "PMIx_server_register_nspace":
        fn(*const c_char, c_int, *const Info, usize, Done, Opaque) -> Status;
    expect = "PMIx_server_register_client": fn(&Process, u32, u32, Opaque, Done, Opaque) -> Status;
    environment = "PMIx_server_setup_fork": fn(&Process, &mut *mut *mut c_char) -> Status;
}

pub fn check(status: Status) -> Result<()> {
    ensure!(matches!(status, SUCCESS | DONE_AT_ONCE), "libpmix failed with status {status}");
    Ok(())
}
