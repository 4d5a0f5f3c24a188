//! The few functions of libpmix that a launcher needs. It is loaded when the first Open MPI job
//! arrives, so that nodes which run none need not have it.

use std::ffi::{CStr, CString, c_char, c_int, c_void};

use anyhow::{Context, Result, ensure};

pub type Status = c_int;
pub type Opaque = *mut c_void;
pub type Done = Option<unsafe extern "C" fn(Status, Opaque)>;
pub type Release = unsafe extern "C" fn(Opaque);
pub type FenceDone = unsafe extern "C" fn(Status, *const u8, usize, Opaque, Release, Opaque);

pub const SUCCESS: Status = 0;
/// `PMIX_OPERATION_SUCCEEDED`: done already, so no callback will follow.
pub const DONE_AT_ONCE: Status = -157;
pub const NOT_SUPPORTED: Status = -47;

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

/// `pmix_data_array_t`.
#[repr(C)]
pub struct Array {
    kind: u16,
    pub length: usize,
    pub items: Opaque,
}

pub enum Value {
    Flag(bool),
    Text(String),
    Short(u16),
    Long(u32),
    Rank(u32),
    List(Vec<(&'static CStr, Value)>),
}

macro_rules! functions {
    ($($field:ident = $name:literal: fn($($argument:ty),*) $(-> $result:ty)?;)*) => {
        pub struct Library {
            $(pub $field: unsafe extern "C" fn($($argument),*) $(-> $result)?,)*
            _loaded: libloading::Library,
        }

        impl Library {
            pub fn load() -> Result<Self> {
                // SAFETY: the signatures are those of PMIx 4's headers.
                unsafe {
                    let loaded = libloading::Library::new("libpmix.so.2")
                        .context("Open MPI programs need libpmix 4.1 or later")?;
                    Ok(Self { $($field: *loaded.get($name.as_bytes())?,)* _loaded: loaded })
                }
            }
        }
    };
}

functions! {
    start = "PMIx_server_init": fn(*const Callbacks, Opaque, usize) -> Status;
    register = "PMIx_server_register_nspace":
        fn(*const c_char, c_int, Opaque, usize, Done, Opaque) -> Status;
    deregister = "PMIx_server_deregister_nspace": fn(*const c_char, Done, Opaque);
    expect = "PMIx_server_register_client": fn(&Process, u32, u32, Opaque, Done, Opaque) -> Status;
    environment = "PMIx_server_setup_fork": fn(&Process, &mut *mut *mut c_char) -> Status;
    list_start = "PMIx_Info_list_start": fn() -> Opaque;
    list_add = "PMIx_Info_list_add": fn(Opaque, *const c_char, *const c_void, u16) -> Status;
    list_convert = "PMIx_Info_list_convert": fn(Opaque, &mut Array) -> Status;
    list_release = "PMIx_Info_list_release": fn(Opaque);
    array_release = "PMIx_Data_array_destruct": fn(&mut Array);
}

impl Library {
    /// Lends `call` the entries as an array of `pmix_info_t`.
    pub fn with_info(
        &self,
        entries: &[(&CStr, Value)],
        call: impl FnOnce(&Array) -> Status,
    ) -> Result<()> {
        let mut array = Array { kind: 0, length: 0, items: std::ptr::null_mut() };
        // SAFETY: the list and the array are used between their making and their release.
        unsafe {
            let list = (self.list_start)();
            let filled = entries.iter().try_for_each(|(key, value)| self.add(list, key, value));
            let made = filled.and_then(|()| check((self.list_convert)(list, &mut array)));
            (self.list_release)(list);
            made?;
            let status = call(&array);
            (self.array_release)(&mut array);
            check(status)
        }
    }

    unsafe fn add(&self, list: Opaque, key: &CStr, value: &Value) -> Result<()> {
        // The numbers are those of `pmix_data_type_t`. The library copies each value.
        let add = |value: *const c_void, kind| unsafe {
            (self.list_add)(list, key.as_ptr(), value, kind)
        };
        match value {
            Value::Flag(flag) => check(add((flag as *const bool).cast(), 1)),
            Value::Text(text) => check(add(CString::new(&**text)?.as_ptr().cast(), 3)),
            Value::Short(number) => check(add((number as *const u16).cast(), 13)),
            Value::Long(number) => check(add((number as *const u32).cast(), 14)),
            Value::List(entries) => {
                self.with_info(entries, |a| add((a as *const Array).cast(), 39))
            }
            Value::Rank(rank) => check(add((rank as *const u32).cast(), 40)),
        }
    }
}

pub fn check(status: Status) -> Result<()> {
    ensure!(matches!(status, SUCCESS | DONE_AT_ONCE), "libpmix failed with status {status}");
    Ok(())
}
