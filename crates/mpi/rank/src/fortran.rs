//! Flushes the units of gfortran's library.
//!
//! To flush a unit takes its lock, and a checkpoint is taken while the restart file's unit is locked
//! for its `close`. So another thread flushes, and is left behind where it has to wait.

use std::{
    ffi::{c_int, c_void},
    fs,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use crate::buffers::written_files;

/// The standard error and output. Other units are found by their files, since not all can be flushed:
/// one that reads a pipe would drop what it has read ahead, and an internal one would crash.
const STANDARD_UNITS: [c_int; 2] = [0, 6];

/// As the program ends, the library holds a lock that all units need.
const MOST_LOCKED: usize = 8;

const POLL: Duration = Duration::from_micros(100);

type Flush = unsafe extern "C" fn(*const c_int);

type Inquire = unsafe extern "C" fn(*mut Inquiry);

/// An `inquire` statement, as gfortran has passed it since release 8.
#[repr(C)]
struct Inquiry {
    flags: c_int,
    unit: c_int,
    before_number: [usize; 7],
    number: *mut c_int,
    before_file: [usize; 4],
    file: *const u8,
    file_bytes: usize,
    before_more: [usize; 32],
    more_flags: c_int,
    asynchronous: *mut u8,
    asynchronous_bytes: usize,
    rest: [usize; 32],
}

/// The flags of `inquire(file=..., number=..., asynchronous=...)`.
const FLAGS: [c_int; 2] = [1 << 31 | 1 << 14 | 1 << 9, 1];

enum Unit {
    Numbered(c_int),
    OfDescriptor(Inquire, c_int),
}

impl Unit {
    fn flush(&self, flush: Flush) {
        let (inquire, descriptor) = match *self {
            // SAFETY: the library passes over a unit that is not open.
            Self::Numbered(number) => return unsafe { flush(&number) },
            Self::OfDescriptor(inquire, descriptor) => (inquire, descriptor),
        };
        let file = format!("/proc/self/fd/{descriptor}");
        let mut number = -1;
        let mut asynchronous = [0; 3];
        let mut inquiry = Inquiry {
            flags: FLAGS[0],
            unit: 0,
            before_number: [0; _],
            number: &mut number,
            before_file: [0; _],
            file: file.as_ptr(),
            file_bytes: file.len(),
            before_more: [0; _],
            more_flags: FLAGS[1],
            asynchronous: asynchronous.as_mut_ptr(),
            asynchronous_bytes: asynchronous.len(),
            rest: [0; _],
        };
        // SAFETY: the library uses only the fields that the flags name.
        unsafe { inquire(&mut inquiry) };
        match number {
            -1 => {}
            _ if asynchronous == *b"YES" => flush_asynchronous(number),
            _ => Self::Numbered(number).flush(flush),
        }
    }
}

/// The library's own thread fills such a unit's buffer without the unit's lock. Unlike the
/// intrinsic, the statement `flush(unit, iostat=status)` waits for that thread.
fn flush_asynchronous(unit: c_int) {
    #[repr(C)]
    struct Statement {
        flags: c_int,
        unit: c_int,
        before_status: [usize; 4],
        status: *mut c_int,
    }
    const HAS_STATUS: c_int = 1 << 5;
    type Run = unsafe extern "C" fn(*mut Statement);
    // SAFETY: in this version the symbol is that statement, which uses only the fields that are set.
    unsafe {
        let name = c"_gfortran_st_flush".as_ptr();
        let found = libc::dlvsym(libc::RTLD_DEFAULT, name, c"GFORTRAN_8".as_ptr());
        if let Some(run) = std::mem::transmute::<*mut c_void, Option<Run>>(found) {
            run(&mut Statement { flags: HAS_STATUS, unit, before_status: [0; _], status: &mut 0 });
        }
    }
}

/// The units that may be open on the files that this process can write.
fn units_of_files() -> Vec<Unit> {
    let (name, version) = (c"_gfortran_st_inquire", c"GFORTRAN_8");
    // SAFETY: both are C strings.
    let found = unsafe { libc::dlvsym(libc::RTLD_DEFAULT, name.as_ptr(), version.as_ptr()) };
    if found.is_null() {
        return Vec::new();
    }
    // SAFETY: in this version the symbol is that statement.
    let inquire = unsafe { std::mem::transmute::<*mut c_void, Inquire>(found) };
    written_files().into_iter().map(|it| Unit::OfDescriptor(inquire, it)).collect()
}

pub fn flush_units() {
    // SAFETY: the name is a C string.
    let found = unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"_gfortran_flush_i4".as_ptr()) };
    if found.is_null() {
        return;
    }
    // SAFETY: the symbol is the `FLUSH` intrinsic, whose one argument points to the unit.
    let flush = unsafe { std::mem::transmute::<*mut c_void, Flush>(found) };
    let units = Arc::<[_]>::from_iter(
        STANDARD_UNITS.map(Unit::Numbered).into_iter().chain(units_of_files()),
    );
    let next = Arc::new(AtomicUsize::new(0));
    for _ in 0..MOST_LOCKED {
        if next.load(SeqCst) >= units.len()
            || flush_until_one_is_locked(flush, units.clone(), next.clone()).is_none()
        {
            break;
        }
    }
}

/// `None` if no thread can be started or watched.
fn flush_until_one_is_locked(
    flush: Flush,
    units: Arc<[Unit]>,
    next: Arc<AtomicUsize>,
) -> Option<()> {
    let id = Arc::new(OnceLock::new());
    let own_id = id.clone();
    let work = move || {
        // SAFETY: the set is filled before it is used. The program's handlers must not run here.
        unsafe {
            let mut all = std::mem::zeroed();
            libc::sigfillset(&mut all);
            libc::pthread_sigmask(libc::SIG_BLOCK, &all, std::ptr::null_mut());
        }
        // Not `gettid`, since `/proc` may show another namespace's ids.
        own_id.get_or_init(|| fs::read_link("/proc/thread-self").ok());
        while let Some(unit) = units.get(next.fetch_add(1, SeqCst)) {
            unit.flush(flush);
        }
    };
    let worker = thread::Builder::new().spawn(work).ok()?;
    while !worker.is_finished() {
        thread::sleep(POLL);
        let Some(id) = id.get() else { continue };
        let call = fs::read_to_string(format!("/proc/{}/syscall", id.as_ref()?.display())).ok()?;
        if call.split(' ').next().and_then(|it| it.parse().ok()) == Some(libc::SYS_futex) {
            break;
        }
    }
    Some(())
}
