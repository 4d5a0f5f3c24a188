//! MPI-IO in the job's folder.
//!
//! The MPIs expect more of a file than NFS gives: they read and rewrite the holes between a rank's
//! pieces, and `MPI_File_sync` does nothing on a rank that wrote nothing. So whatever they open for
//! such a file gets `O_DSYNC`, with which the job's folder holds no write back and reads nothing stale.

use std::{
    cell::Cell,
    env,
    ffi::{CStr, CString, OsStr, c_char, c_int, c_uint},
    mem::MaybeUninit,
    os::unix::ffi::OsStrExt,
    path::Path,
};

use gridspan_model::mpi::Abi;
use gridspan_rank::protocol::{COPY_VARIABLE, FOLDER_VARIABLE};

use crate::{Word, abi, fail, waiting, world};

const STANDARD_WORLD: Word = 0x101;
const MPICH_WORLD: Word = 0x4400_0000;
/// With these a name chooses one of ROMIO's drivers.
const PREFIXES: [&[u8]; 2] = [b"ufs:", b"nfs:"];

thread_local!(static ADDED_FLAGS: Cell<c_int> = const { Cell::new(0) });

type Open = unsafe extern "C" fn(Word, *const c_char, c_int, Word, Word) -> c_int;

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn MPI_File_open(a: Word, b: *const c_char, c: c_int, d: Word, e: Word) -> c_int {
    // SAFETY: the arguments are the caller's, for the same call.
    unsafe { PMPI_File_open(a, b, c, d, e) }
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn PMPI_File_open(
    communicator: Word,
    name: *const c_char,
    mode: c_int,
    info: Word,
    file: Word,
) -> c_int {
    // SAFETY: MPI requires the name to be a C string.
    let bytes = unsafe { CStr::from_ptr(name) }.to_bytes();
    let bytes = PREFIXES.iter().find_map(|prefix| bytes.strip_prefix(*prefix)).unwrap_or(bytes);
    let path = Path::new(OsStr::from_bytes(bytes));
    let only_reads = mode & if abi::own() == Some(Abi::STANDARD) { 16 } else { 2 } != 0;
    let is_shared = is_in_job_folder(path);
    let is_everywhere = is_shared || (only_reads && path.exists());
    // SAFETY: MPI requires the communicator to be valid.
    if !is_everywhere && unsafe { spans_sites(communicator) } {
        fail(&format!(
            "MPI_File_open of `{}` spans sites, which share only the job's folder: \
             keep the file there, or open it on a communicator within one site",
            path.display()
        ));
    }
    // SAFETY: as above.
    if !only_reads && is_in_own_copy(path) && unsafe { world_ranks(communicator) }.len() > 1 {
        fail(&format!(
            "MPI_File_open of `{}` cannot work, since each rank has its own copy of that folder: \
             leave --no-shared-folder out, or open it on MPI_COMM_SELF",
            path.display()
        ));
    }
    // The ranks of one node share Linux's cache, and so see each other's writes at once.
    let is_one_node = env::var_os("OMPI_COMM_WORLD_LOCAL_SIZE") == env::var_os("GRIDSPAN_RANKS");
    ADDED_FLAGS.set(if is_shared && !is_one_node { libc::O_DSYNC } else { 0 });
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    let open = || unsafe { next!("PMPI_File_open", Open)(communicator, name, mode, info, file) };
    let code = waiting(open);
    ADDED_FLAGS.set(0);
    code
}

fn is_in_own_copy(path: &Path) -> bool {
    let Some(copy) = env::var_os(COPY_VARIABLE) else { return false };
    let nearest = Path::new(".").join(path).ancestors().find_map(|path| path.canonicalize().ok());
    nearest.is_some_and(|path| path.starts_with(copy))
}

/// Judged by the nearest path that exists, so that the MPI reports a missing file by itself.
fn is_in_job_folder(path: &Path) -> bool {
    let is_served = |path: &Path| {
        let name = CString::new(path.as_os_str().as_bytes()).ok()?;
        let mut found = MaybeUninit::<libc::statfs>::uninit();
        // SAFETY: the name is a C string, and the call fills `found` if it succeeds.
        unsafe {
            (libc::statfs(name.as_ptr(), found.as_mut_ptr()) == 0)
                .then(|| found.assume_init().f_type == libc::FUSE_SUPER_MAGIC)
        }
    };
    env::var_os(FOLDER_VARIABLE).is_some()
        && Path::new(".").join(path).ancestors().find_map(is_served) == Some(true)
}

macro_rules! add_flags {
    ($($name:ident)*) => {$(
        /// # Safety
        /// As for the C function of this name. Its optional argument comes in a register.
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(path: *const c_char, flags: c_int, mode: c_uint) -> c_int {
            type Call = unsafe extern "C" fn(*const c_char, c_int, ...) -> c_int;
            let flags = flags | ADDED_FLAGS.get();
            // SAFETY: the signature is the C function's, and the arguments are the caller's.
            unsafe { next!(stringify!($name), Call)(path, flags, mode) }
        }
    )*};
}

add_flags! { open open64 }

/// # Safety
/// The communicator is valid.
unsafe fn spans_sites(communicator: Word) -> bool {
    let Some(world) = world() else { return false };
    let here = world.site_of[world.rank as usize];
    // SAFETY: promised by the caller.
    let members = unsafe { world_ranks(communicator) };
    members.iter().any(|&rank| world.site_of.get(rank as usize).is_some_and(|&site| site != here))
}

/// `MPI_COMM_WORLD`.
pub fn world_communicator() -> Word {
    match abi::own() {
        Some(Abi::Mpich) => MPICH_WORLD,
        Some(Abi::Standard) => STANDARD_WORLD,
        // SAFETY: the name is a C string.
        _ => unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"ompi_mpi_comm_world".as_ptr()) as Word },
    }
}

/// The world's rank of each member. An MPICH handle fills the low half of a zeroed word, so
/// words serve for both ABIs.
///
/// # Safety
/// The communicator is valid.
unsafe fn world_ranks(communicator: Word) -> Vec<c_int> {
    type Query<T> = unsafe extern "C" fn(Word, *mut T) -> c_int;
    type Translate = unsafe extern "C" fn(Word, c_int, *const c_int, Word, *mut c_int) -> c_int;
    let (mut group, mut everyone, mut size) = (0, 0, 0);
    // SAFETY: both communicators are valid, and both arrays hold `size` ranks.
    unsafe {
        let whole = world_communicator();
        for (of, group) in [(communicator, &mut group), (whole, &mut everyone)] {
            next!("PMPI_Comm_group", Query<Word>)(of, group);
        }
        next!("PMPI_Group_size", Query<c_int>)(group, &mut size);
        let members: Vec<c_int> = (0..size).collect();
        let mut ranks = members.clone();
        let translate = next!("PMPI_Group_translate_ranks", Translate);
        translate(group, size, members.as_ptr(), everyone, ranks.as_mut_ptr());
        for group in [&mut group, &mut everyone] {
            next!("PMPI_Group_free", unsafe extern "C" fn(*mut Word) -> c_int)(group);
        }
        ranks
    }
}
