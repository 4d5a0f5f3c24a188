//! The part of the preloaded library that is the same for every MPI: the tunnel's sockets, waiting
//! without burning a core, the checkpoint hooks, and errors for the calls that cannot work.
//!
//! Every exported function has the contract of the C function whose name it takes.

#![allow(non_snake_case)]

/// The next definition of a C function, which this library's own hides. It needs an `unsafe` block,
/// in which the caller vouches for the signature.
macro_rules! next {
    ($name:expr, $signature:ty) => {{
        static ADDRESS: $crate::NextSymbol = $crate::NextSymbol::new(concat!($name, "\0"));
        std::mem::transmute::<*mut std::ffi::c_void, $signature>(ADDRESS.get())
    }};
}

mod abi;
mod calls;
mod checkpoint;
pub mod errands;
mod files;
mod full_disk;
mod locks;
mod new_names;
mod pmi;
pub mod sessions;
mod sockets;
mod spinning;
mod streams;
mod ticks;
pub mod timing;
mod ucx;
mod unsupported;
mod waiting;
mod windows;

use std::{
    ffi::{c_char, c_int, c_void},
    sync::{
        OnceLock,
        atomic::{AtomicPtr, Ordering::Relaxed},
    },
};

use gridspan_rank::{Node, World};
pub use {
    abi::is,
    calls::{exchanging, yielding},
    checkpoint::{count_collective_call, uncounted},
    waiting::{waiting, without_sleeping},
};

/// An integer, a pointer or an MPI handle, as one register or stack slot holds it.
type Word = usize;

/// What the collectives do just after `MPI_Init`, and just before `MPI_Finalize`.
pub struct Hooks {
    pub started: fn(),
    pub finishing: fn(),
}

pub static HOOKS: OnceLock<Hooks> = OnceLock::new();

static NODE: OnceLock<Node> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: unsafe extern "C" fn(c_int, *const *const c_char) = on_load;

/// # Safety
/// Only the dynamic loader may call it, with `main`'s arguments.
unsafe extern "C" fn on_load(_count: c_int, arguments: *const *const c_char) {
    match Node::from_environment() {
        Some(node) => _ = NODE.get_or_init(|| node),
        // The ranks of a chunk stay within their site, and need nothing of their node.
        None if std::env::var_os("GRIDSPAN_RANKS").is_some() => {}
        None => return,
    }
    // SAFETY: the loader passes `main`'s arguments, before any thread has started.
    unsafe { abi::start_again_if_mistaken(arguments) };
    gridspan_rank::buffers::print_by_lines();
    checkpoint::initialize();
    locks::initialize();
    pmi::initialize();
    waiting::initialize();
}

fn world() -> Option<&'static World> {
    static WORLD: OnceLock<World> = OnceLock::new();
    let node = NODE.get()?;
    Some(WORLD.get_or_init(|| answer(node.world())))
}

/// Unwraps the node's reply, or ends the rank, which cannot go on safely without it.
fn answer<T>(reply: std::io::Result<T>) -> T {
    reply.unwrap_or_else(|error| die(&format!("this rank cannot reach its node: {error}")))
}

/// Fails the job.
fn fail(message: &str) -> ! {
    match NODE.get() {
        Some(node) => node.abort(message),
        None => die(message),
    }
}

/// Fails the job without needing a descriptor.
fn die(message: &str) -> ! {
    eprintln!("gridspan: {message}");
    // Exit handlers would call back into the MPI that has just failed.
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(1) }
}

/// The address of the next definition of a symbol, looked up on first use.
struct NextSymbol {
    name: &'static str,
    address: AtomicPtr<c_void>,
}

impl NextSymbol {
    const fn new(name: &'static str) -> Self {
        Self { name, address: AtomicPtr::new(std::ptr::null_mut()) }
    }

    fn get(&self) -> *mut c_void {
        let mut address = self.address.load(Relaxed);
        if address.is_null() {
            // SAFETY: `next!` ends the name with a zero.
            address = unsafe { libc::dlsym(libc::RTLD_NEXT, self.name.as_ptr().cast()) };
            if address.is_null() {
                die(&format!("no library defines {}", self.name.trim_end_matches('\0')));
            }
            self.address.store(address, Relaxed);
        }
        address
    }
}
