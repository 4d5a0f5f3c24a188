//! Three fixes for MPICH over UCX: it connects on first use instead of to every rank in `MPI_Init`,
//! it needs no route to another site, and it keeps answering its peers while `MPI_Finalize` waits
//! for the launcher.

use std::{
    ffi::{CStr, c_char, c_int},
    fs::File,
    path::Path,
    slice,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use elf::{ElfStream, endian::AnyEndian};
use gridspan_model::mpi::Abi;

use crate::{Word, abi, fail, sockets::is_at_another_site, waiting::ucp_worker_progress, world};

/// Marks a handle as a pointer to a [`LazyEndpoint`]. UCX's own are aligned.
const LAZY: Word = 1;
/// `UCP_EP_PARAM_FIELD_REMOTE_ADDRESS`.
const ONLY_AN_ADDRESS: u64 = 1;
/// Room for all of `ucp_ep_params_t`, of which UCX reads only the fields in the mask.
const PARAMETER_WORDS: usize = 32;

/// A lazy endpoint must copy an address, and UCX does not say how long a peer's is. So each begins with
/// this byte, as none of UCX's own does, and then its length.
const FRAMED: u8 = 0xff;
const FRAME_BYTES: usize = 1 + size_of::<u32>();

/// The calls that take no endpoint, by how their names begin.
const WITHOUT_ENDPOINT: [&str; 13] = [
    "ucp_am_recv_data_nbx",
    "ucp_cleanup",
    "ucp_config_",
    "ucp_dt_",
    "ucp_init_version",
    "ucp_mem_",
    "ucp_request_",
    "ucp_rkey_buffer_release",
    "ucp_rkey_destroy",
    "ucp_rkey_pack",
    "ucp_tag_msg_recv_",
    "ucp_tag_probe_",
    "ucp_tag_recv_",
];

/// MPICH's own worker, which is the first whose address is asked for in `MPI_Init`.
static WORKER: AtomicUsize = AtomicUsize::new(0);
static MAY_BE_LAZY: AtomicBool = AtomicBool::new(false);
static INITIALIZING: AtomicBool = AtomicBool::new(false);
static FINALIZING: AtomicBool = AtomicBool::new(false);

/// `ucp_ep_params_t`.
#[repr(C)]
struct Parameters {
    mask: u64,
    address: *const u8,
    rest: [Word; PARAMETER_WORDS],
}

/// What is needed to create an endpoint when it is first used.
struct LazyEndpoint {
    worker: Word,
    address: Box<[u8]>,
    endpoint: OnceLock<Word>,
}

type Create = unsafe extern "C" fn(Word, *const Parameters, *mut Word) -> i8;

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn ucp_worker_get_address(
    worker: Word,
    address: *mut *mut u8,
    bytes: *mut usize,
) -> i8 {
    type Get = unsafe extern "C" fn(Word, *mut *mut u8, *mut usize) -> i8;
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    let status = unsafe { next!("ucp_worker_get_address", Get)(worker, address, bytes) };
    let is_mpichs_own = status == 0
        && INITIALIZING.load(Relaxed)
        && abi::is(Abi::Mpich, "")
        && WORKER.compare_exchange(0, worker, Relaxed, Relaxed).is_ok();
    let (true, Some(_)) = (is_mpichs_own, world()) else { return status };
    let imports = abi::loaded().first().and_then(|(_, path)| imports_from_ucx(path));
    // If it imports nothing, it uses UCX through some other library.
    let Some(imports) = imports.filter(|names| !names.is_empty()) else { return status };
    MAY_BE_LAZY.store(imports.iter().all(|name| may_take_false_handles(name)), Relaxed);
    // SAFETY: UCX has just written an address and its length there. The frame is never freed.
    unsafe {
        let length = (*bytes as u32).to_le_bytes();
        let framed = [&[FRAMED], &length[..], slice::from_raw_parts(*address, *bytes)].concat();
        ucp_worker_release_address(worker, *address);
        (*bytes, *address) = (framed.len(), framed.leak().as_mut_ptr());
    }
    status
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn ucp_worker_release_address(worker: Word, address: *mut u8) {
    type Release = unsafe extern "C" fn(Word, *mut u8);
    // SAFETY: the address came from `ucp_worker_get_address`, and without a frame is UCX's own.
    unsafe {
        if address.is_null() || *address != FRAMED {
            next!("ucp_worker_release_address", Release)(worker, address)
        }
    }
}

/// A lazy endpoint's handle is false, so every call to which the MPI may pass it must be wrapped below.
fn may_take_false_handles(name: &str) -> bool {
    let is_wrapped = CONNECTING.contains(&name) || CLOSING.contains(&name);
    let takes_worker = name == "ucp_ep_create" || name.starts_with("ucp_worker_");
    is_wrapped || takes_worker || WITHOUT_ENDPOINT.iter().any(|start| name.starts_with(start))
}

fn imports_from_ucx(library: &Path) -> Option<Vec<String>> {
    let mut elf = ElfStream::<AnyEndian, _>::open_stream(File::open(library).ok()?).ok()?;
    let (symbols, names) = elf.dynamic_symbol_table().ok()??;
    let imports = symbols.iter().filter(|symbol| symbol.is_undefined());
    let names = imports.filter_map(|symbol| names.get(symbol.st_name as usize).ok());
    Some(names.filter(|name| name.starts_with("ucp_")).map(String::from).collect())
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn ucp_ep_create(
    worker: Word,
    parameters: *const Parameters,
    handle: *mut Word,
) -> i8 {
    // SAFETY: the caller passes valid parameters, which begin with the mask.
    if unsafe { (*parameters).mask } != ONLY_AN_ADDRESS {
        // SAFETY: the signature is the C function's, and the arguments are the caller's.
        return unsafe { next!("ucp_ep_create", Create)(worker, parameters, handle) };
    }
    // SAFETY: the mask says that the address is set, and a frame is as `ucp_worker_get_address` made it.
    let (address, bytes) = unsafe {
        match (*parameters).address {
            at if *at == FRAMED => {
                (at.add(FRAME_BYTES), u32::from_le_bytes(*at.add(1).cast()) as usize)
            }
            at => (at, 0),
        }
    };
    if bytes == 0 || worker != WORKER.load(Relaxed) || !MAY_BE_LAZY.load(Relaxed) {
        // SAFETY: the worker and the handle's place are the caller's, and the address is UCX's own.
        return unsafe { create(worker, address, handle) };
    }
    // SAFETY: the address is that long.
    let address = unsafe { slice::from_raw_parts(address, bytes) }.into();
    let lazy = Box::into_raw(Box::new(LazyEndpoint { worker, address, endpoint: OnceLock::new() }));
    // SAFETY: the caller passes a place for the handle.
    unsafe { *handle = lazy as Word | LAZY };
    0
}

/// # Safety
/// As for `ucp_ep_create` with nothing but this address.
unsafe fn create(worker: Word, address: *const u8, handle: *mut Word) -> i8 {
    let parameters = Parameters { mask: ONLY_AN_ADDRESS, address, rest: [0; PARAMETER_WORDS] };
    // SAFETY: promised by the caller.
    unsafe { next!("ucp_ep_create", Create)(worker, &parameters, handle) }
}

/// # Safety
/// The handle came from `ucp_ep_create`. Lazy endpoints are never freed.
unsafe fn lazy(handle: Word) -> Option<&'static LazyEndpoint> {
    // SAFETY: only `ucp_ep_create` above sets this bit, on a box that it leaks.
    (handle & LAZY != 0).then(|| unsafe { &*((handle & !LAZY) as *const LazyEndpoint) })
}

/// The real endpoint, which is created if need be.
///
/// # Safety
/// As for [`lazy`].
unsafe fn connected(handle: Word) -> Option<Word> {
    // SAFETY: promised by the caller.
    let Some(lazy) = (unsafe { lazy(handle) }) else { return Some(handle) };
    Some(*lazy.endpoint.get_or_init(|| {
        let mut endpoint = 0;
        // SAFETY: these are the parameters that MPICH gave, and MPICH uses no endpoint after it has
        // destroyed the worker.
        match unsafe { create(lazy.worker, lazy.address.as_ptr(), &mut endpoint) } {
            0 => endpoint,
            status => fail(&format!("UCX could not connect to another rank (status {status})")),
        }
    }))
}

/// The real endpoint, if it has been created.
///
/// # Safety
/// As for [`lazy`].
unsafe fn if_used(handle: Word) -> Option<Word> {
    // SAFETY: promised by the caller.
    unsafe { lazy(handle) }.map_or(Some(handle), |lazy| lazy.endpoint.get().copied())
}

/// Calls whose first argument is an endpoint. Zero is success, as a status and as a request.
macro_rules! on_endpoint {
    ($list:ident, $resolve:ident; $($name:ident($($argument:ident)*))*) => {
        const $list: &[&str] = &[$(stringify!($name)),*];
    $(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(handle: Word, $($argument: Word),*) -> Word {
            type Call = unsafe extern "C" fn(Word, $($argument: Word),*) -> Word;
            // SAFETY: the caller passes an endpoint from `ucp_ep_create`.
            let Some(endpoint) = (unsafe { $resolve(handle) }) else { return 0 };
            // SAFETY: the endpoint is UCX's own, and the other arguments are the caller's.
            unsafe { next!(stringify!($name), Call)(endpoint, $($argument),*) }
        }
    )*};
}

on_endpoint! { CONNECTING, connected;
    ucp_tag_send_nbx(a b c d) ucp_tag_send_sync_nbx(a b c d)
    ucp_am_send_nb(a b c d e f) ucp_am_send_nbx(a b c d e f) ucp_ep_rkey_unpack(a b)
    ucp_put(a b c d) ucp_put_nb(a b c d e) ucp_put_nbi(a b c d)
    ucp_get_nb(a b c d e) ucp_get_nbi(a b c d)
}

on_endpoint! { CLOSING, if_used;
    ucp_ep_flush() ucp_ep_flush_nb(a b) ucp_disconnect_nb() ucp_ep_close_nb(a) ucp_ep_close_nbx(a)
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn ucp_worker_destroy(worker: Word) {
    let _ = WORKER.compare_exchange(worker, 0, Relaxed, Relaxed);
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    unsafe { next!("ucp_worker_destroy", unsafe extern "C" fn(Word))(worker) }
}

/// UCX 1.18 and later refuse a peer to which the kernel has no route. The tunnel needs none.
macro_rules! routed {
    ($($name:ident)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(device: Word, peer: *const libc::sockaddr, rest: Word) -> c_int {
            type Call = unsafe extern "C" fn(Word, *const libc::sockaddr, Word) -> c_int;
            // SAFETY: the arguments are the caller's, and an unused third one does no harm.
            let has_route = unsafe { next!(stringify!($name), Call)(device, peer, rest) };
            // SAFETY: UCX passes an IPv4 or IPv6 address.
            if has_route == 0 && unsafe { is_at_another_site(peer) } { 1 } else { has_route }
        }
    )*};
}

routed! { ucs_netlink_route_exists ucs_netlink_is_best_route }

/// `None` if the MPI has not loaded UCX.
pub fn version() -> Option<String> {
    type Get = unsafe extern "C" fn() -> *const c_char;
    // SAFETY: the signature is the C function's, which returns a static C string.
    unsafe {
        let found = libc::dlsym(libc::RTLD_NEXT, c"ucp_get_version_string".as_ptr());
        let get = std::mem::transmute::<*mut libc::c_void, Option<Get>>(found)?;
        Some(CStr::from_ptr(get()).to_string_lossy().into_owned())
    }
}

pub fn initializing(call: impl FnOnce() -> c_int) -> c_int {
    INITIALIZING.store(true, Relaxed);
    let code = call();
    INITIALIZING.store(false, Relaxed);
    code
}

pub fn finalizing(call: impl FnOnce() -> c_int) -> c_int {
    FINALIZING.store(true, Relaxed);
    let code = call();
    FINALIZING.store(false, Relaxed);
    code
}

/// Keeps UCX answering its peers until the launcher replies. Returns at once outside `MPI_Finalize`.
pub fn progress_until_readable(launcher: c_int) {
    let mut launcher = libc::pollfd { fd: launcher, events: libc::POLLIN, revents: 0 };
    let has_peers = || FINALIZING.load(Relaxed) && WORKER.load(Relaxed) != 0;
    // Both steps sleep, for longer each time, since `MPI_Finalize` is a blocking call.
    // SAFETY: `launcher` is one valid `pollfd`.
    while has_peers() && unsafe { libc::poll(&mut launcher, 1, 0) } == 0 {
        // SAFETY: `WORKER` is cleared before the worker is destroyed, on this same thread.
        unsafe { ucp_worker_progress(WORKER.load(Relaxed)) };
    }
}
