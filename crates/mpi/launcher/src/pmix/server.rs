//! The process in which libpmix serves one job's ranks, on threads of its own.

use std::{
    collections::BTreeMap,
    ffi::{CStr, CString, c_int},
    io::{self, Read, Write},
    os::unix::net::UnixStream,
    ptr::null_mut,
    sync::{Mutex, OnceLock, mpsc},
};

use anyhow::Result;
use bytes::Bytes;
use gridspan_model::mpi::Rank;

use super::{
    Answer, Event, PMIX_STORE, Started, Variables, encode,
    info::{Info, Value},
    library::{self, Callbacks, Done, FenceDone, Library, Opaque, Process, Status, check},
};
use crate::NodeLayout;

static CALLBACKS: Callbacks =
    Callbacks { connected, finalized, abort, fence, unsupported: [0; 60] };

/// The socket to the launcher, and word that the launcher has taken an event.
static LAUNCHER: OnceLock<Mutex<(UnixStream, mpsc::Receiver<()>)>> = OnceLock::new();

/// How to end each fence that is open, by the address of its context.
static FENCES: Mutex<BTreeMap<usize, FenceDone>> = Mutex::new(BTreeMap::new());

/// Returns when the launcher has gone.
pub fn serve(library: &Library, layout: &NodeLayout, mut socket: UnixStream) -> io::Result<()> {
    let (taken, waiting) = mpsc::channel();
    let _ = LAUNCHER.set(Mutex::new((socket.try_clone()?, waiting)));
    let started: Started = start(library, layout).map_err(|error| format!("{error:#}"));
    socket.write_all(&encode(&started))?;
    loop {
        let mut length = [0; 8];
        socket.read_exact(&mut length)?;
        let mut bytes = vec![0; u64::from_le_bytes(length) as usize];
        socket.read_exact(&mut bytes)?;
        match postcard::from_bytes(&bytes).map_err(io::Error::other)? {
            Answer::Taken => _ = taken.send(()),
            Answer::Fence { context, all_data } => end_fence(context, all_data),
        }
    }
}

fn start(library: &Library, layout: &NodeLayout) -> Result<BTreeMap<Rank, Variables>> {
    let (name, info) = (CString::new(&*layout.name)?, describe(layout));
    let (variable, store) = (CString::new(PMIX_STORE.0)?, CString::new(PMIX_STORE.1)?);
    let count = layout.ranks.len() as c_int;
    // SAFETY: the process has one thread while its environment is changed. The callbacks are
    // static. With no callback, `register` is finished with its arguments when it returns.
    unsafe {
        libc::setenv(variable.as_ptr(), store.as_ptr(), 1);
        // The server shares nothing of the hardware with its ranks, so it need not search for it.
        libc::setenv(c"HWLOC_SYNTHETIC".as_ptr(), c"pu:1".as_ptr(), 0);
        libc::setenv(c"HWLOC_PLUGINS_PATH".as_ptr(), c"/dev/null".as_ptr(), 1);
        check((library.start)(&CALLBACKS, std::ptr::null(), 0))?;
        check((library.register)(
            name.as_ptr(),
            count,
            info.as_ptr(),
            info.len(),
            None,
            null_mut(),
        ))?;
    }
    layout
        .ranks
        .iter()
        .map(|&rank| Ok((rank, admit(library, Process::new(&name, rank))?)))
        .collect()
}

/// Lets the rank connect, and returns the variables that tell it how.
fn admit(library: &Library, process: Process) -> Result<Variables> {
    let (mut list, mut variables) = (null_mut(), Vec::new());
    // SAFETY: the library allocates a null-ended list of C strings, which the caller frees.
    unsafe {
        let (user, group) = (libc::geteuid(), libc::getegid());
        check((library.expect)(&process, user, group, null_mut(), None, null_mut()))?;
        check((library.environment)(&process, &mut list))?;
        for entry in (0..).map(|index| *list.add(index)).take_while(|entry| !entry.is_null()) {
            let text = CStr::from_ptr(entry).to_string_lossy();
            variables.extend(text.split_once('=').map(|(k, v)| (k.to_owned(), v.to_owned())));
            libc::free(entry.cast());
        }
        libc::free(list.cast());
    }
    Ok(variables)
}

/// Only this node is described. A map of all nodes would cost each of them time and memory for
/// every other, and Open MPI treats the ranks that it is not told of as remote.
fn describe(layout: &NodeLayout) -> Vec<Info> {
    let local = layout.ranks.len() as u32;
    let peers = layout.ranks.iter().map(Rank::to_string).collect::<Vec<_>>().join(",");
    let job = [
        (c"pmix.jobid", Value::text(&layout.name)),
        (c"pmix.univ.size", Value::Long(layout.world_size)),
        (c"pmix.job.size", Value::Long(layout.world_size)),
        (c"pmix.max.size", Value::Long(layout.world_size)),
        (c"pmix.job.napps", Value::Long(1)),
        (c"pmix.local.size", Value::Long(local)),
        (c"pmix.node.size", Value::Long(local)),
        (c"pmix.lpeers", Value::text(peers)),
        (c"pmix.lldr", Value::Rank(layout.ranks[0])),
        (c"pmix.tmpdir", Value::text(layout.scratch.display())),
        (c"pmix.nsdir", Value::text(layout.scratch.display())),
        (c"pmix.tdir.rmclean", Value::Flag(true)),
    ];
    // PMIx 4.2 skips the ranks of which it knows nothing, but fails if the last is one of them.
    let last = Some(layout.world_size - 1).filter(|last| !layout.ranks.contains(last));
    let ranks = layout.ranks.iter().copied().chain(last).map(|rank| {
        let mut facts = vec![
            Info::new(c"pmix.rank", Value::Rank(rank)),
            Info::new(c"pmix.appnum", Value::Long(layout.program_of(rank) as u32)),
        ];
        if let Ok(index) = layout.ranks.binary_search(&rank) {
            facts.extend(
                [c"pmix.lrank", c"pmix.nrank"]
                    .map(|key| Info::new(key, Value::Short(index as u16))),
            );
        }
        (c"pmix.pdata", Value::List(facts))
    });
    job.into_iter().chain(ranks).map(|(key, value)| Info::new(key, value)).collect()
}

/// Returns once the launcher has the event, which it must have before it learns of the rank's exit.
fn forward(event: Event) {
    let mut launcher = LAUNCHER.wait().lock().expect("a panic ends the process");
    if launcher.0.write_all(&encode(&event)).is_ok() {
        let _ = launcher.1.recv();
    }
}

extern "C" fn connected(process: &Process, _: Opaque, _: Done, _: Opaque) -> Status {
    forward(Event::Joined(process.rank));
    library::DONE_AT_ONCE
}

extern "C" fn finalized(process: &Process, _: Opaque, _: Done, _: Opaque) -> Status {
    forward(Event::Finalized(process.rank));
    library::DONE_AT_ONCE
}

extern "C" fn abort(process: &Process, _: Opaque, code: c_int) -> Status {
    forward(Event::Abort { rank: process.rank, code });
    library::DONE_AT_ONCE
}

/// Open MPI fences only over the whole job.
///
/// # Safety
/// `data` holds `bytes` bytes, and `done` may be called once with `context`, from any thread.
unsafe extern "C" fn fence(
    _members: &Process,
    _count: usize,
    _info: Opaque,
    _entries: usize,
    data: *const u8,
    bytes: usize,
    done: FenceDone,
    context: Opaque,
) -> Status {
    let data = match bytes {
        0 => Bytes::new(),
        // SAFETY: the library lends these bytes for the length of the call.
        _ => Bytes::copy_from_slice(unsafe { std::slice::from_raw_parts(data, bytes) }),
    };
    let context = context as usize;
    FENCES.lock().expect("a panic ends the process").insert(context, done);
    forward(Event::Fence { context, data });
    library::SUCCESS
}

fn end_fence(context: usize, all_data: Bytes) {
    let done = FENCES.lock().expect("a panic ends the process").remove(&context);
    let Some(done) = done else { return };
    let start = if all_data.is_empty() { std::ptr::null() } else { all_data.as_ptr() };
    let (bytes, lent) = (all_data.len(), Box::into_raw(Box::new(all_data)));
    // SAFETY: the bytes live until the library hands them to `release`.
    unsafe { done(library::SUCCESS, start, bytes, context as Opaque, release, lent.cast()) };
}

/// # Safety
/// `lent` is the box that `end_fence` gave to the library, which releases it once.
unsafe extern "C" fn release(lent: Opaque) {
    // SAFETY: promised by the caller.
    drop(unsafe { Box::from_raw(lent.cast::<Bytes>()) });
}
