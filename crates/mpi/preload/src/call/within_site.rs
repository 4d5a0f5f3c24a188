//! Notices ranks that disagree on a call whose communicator lies within one site.
//!
//! To exchange claims would take as long as such a call itself. So each rank only notes its calls.
//! One that has made none for a while may be waiting for ever, and reports its latest to the site
//! proxy, which compares them. `MPI_Finalize` compares a checksum of all calls.

use std::{
    collections::VecDeque,
    ffi::c_int,
    mem::MaybeUninit,
    ops::Range,
    ptr::null_mut,
    sync::{Mutex, MutexGuard},
    thread,
    time::Duration,
};

use gridspan_interpose::waiting;
use gridspan_rank::protocol::{RECENT_CALLS, RecentCall, Request};

use super::{Kind, Signature};
use crate::{
    arguments::Arguments,
    communicator::{Communicator, CommunicatorId},
    process::{self, Process},
    vendor::*,
};

/// A rank reports once it has made no call for this long, and again as that time doubles.
const QUIET: Duration = Duration::from_secs(3);

/// How long the site proxy has to name the call, once the checksum has shown that there is one.
const NAMING_TIME: Duration = Duration::from_secs(10);

static NOTES: Mutex<Notes> = Mutex::new(Notes { count: 0, checksum: 0, recent: VecDeque::new() });

struct Notes {
    count: u64,
    /// All members of a communicator add a hash of each call, and its rank 0 takes off as many as
    /// there are members. So the site's checksums add up to 0 if all agree.
    checksum: u64,
    recent: VecDeque<(CommunicatorId, Range<u64>, (Signature, bool))>,
}

fn notes() -> MutexGuard<'static, Notes> {
    NOTES.lock().expect("a panic aborts")
}

fn is_checked(process: &Process) -> bool {
    process.site_ranks.len() > 1
}

/// Notes a call, unless its communicator spans sites. To the vendor, one that `blocks` never matches
/// one that does not.
pub fn note(on: &Communicator, kind: Kind, blocks: bool, arguments: &Arguments) {
    if on.spans_sites() || on.size() == 1 || !is_checked(on.process) {
        return;
    }
    let (signature, number) = (arguments.summary(kind, on), on.next_noted_call());
    let Signature { kind, root, bytes, .. } = signature;
    let words = [number, kind as u64, root.map_or(u64::MAX, u64::from), bytes.unwrap_or(u64::MAX)];
    let mix =
        |hash: u64, word: u64| (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    let hash = words.into_iter().fold(u64::from(on.in_world[0]) << 32, mix);
    let mut share =
        if on.me == 0 { hash.wrapping_mul(1u64.wrapping_sub(on.size() as u64)) } else { hash };
    // A block's sender adds what its receiver takes off.
    arguments.for_each_uneven_block(on, |from, to, bytes| {
        let term = (mix(mix(hash, from.into()), to.into()) | 1).wrapping_mul(bytes);
        share = if from == on.me { share.wrapping_add(term) } else { share.wrapping_sub(term) };
    });
    let mut notes = notes();
    notes.checksum = notes.checksum.wrapping_add(share);
    notes.count += 1;
    match (on.name.get(), notes.recent.back_mut()) {
        (Some(name), Some((last, numbers, same)))
            if (name, (signature, blocks), number) == (&*last, *same, numbers.end) =>
        {
            numbers.end += 1
        }
        (name, _) => {
            notes.recent.extend(name.map(|&name| (name, number..number + 1, (signature, blocks))))
        }
    }
    if notes.recent.len() > RECENT_CALLS {
        notes.recent.pop_front();
    }
    if notes.count == 1 {
        watch(on.process);
    }
}

/// Stops the job if the ranks at this site have disagreed on any call.
pub fn finish(world: &Communicator) {
    let process = world.process;
    if !is_checked(process) {
        return;
    }
    note(world, Kind::Finalize, true, &Arguments::Barrier);
    let own = notes().checksum;
    if sum(process, own) != 0 {
        report(process);
        thread::sleep(NAMING_TIME);
        process::stop(
            "ranks disagree on the kind, root or size of a collective call within this site",
        );
    }
}

/// Of one word from each rank at this site, wrapping.
pub fn sum(process: &Process, mut own: u64) -> u64 {
    let mut sum = 0;
    // SAFETY: this is the function's signature, and each buffer holds one word.
    must(waiting(|| unsafe {
        let reduce = original!("Allreduce", (*mut u64, *mut u64, c_int, Handle, Handle, Handle));
        reduce(&mut own, &mut sum, 1, MPI.word, MPI.sum, process.site)
    }));
    sum
}

fn report(process: &Process) {
    let recent = notes().recent.clone();
    let calls = recent.iter().map(|(communicator, numbers, (signature, blocks))| RecentCall {
        communicator: communicator.to_string(),
        numbers: numbers.clone(),
        what: format!("{signature}{}", if *blocks { "" } else { " without blocking" }),
    });
    let _ = process.node.ask::<()>(&Request::Calls(calls.collect()));
}

/// Starts the thread that reports. It takes none of the program's signals. Without it the checksum
/// still tells.
fn watch(process: &'static Process) {
    let watch = move || {
        let (mut seen, mut quiet_turns) = (0, 0u64);
        loop {
            thread::sleep(QUIET);
            let count = notes().count;
            quiet_turns = if count == seen { quiet_turns + 1 } else { 0 };
            seen = count;
            if quiet_turns.is_power_of_two() {
                report(process);
            }
        }
    };
    let [mut all, mut before] = [MaybeUninit::<libc::sigset_t>::uninit(); 2];
    // SAFETY: each set is filled in before it is read.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), before.as_mut_ptr());
        let _ = thread::Builder::new().name("gridspan-watch".to_owned()).spawn(watch);
        libc::pthread_sigmask(libc::SIG_SETMASK, before.as_ptr(), null_mut());
    }
}
