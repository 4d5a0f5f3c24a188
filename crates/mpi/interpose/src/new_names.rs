//! The calls that make a name in the job's folder. If another node has just moved a folder there,
//! Linux's first lookup of it can fail with ESTALE. It repeats other calls itself, but not these.

use std::{
    ffi::{c_char, c_int},
    io,
};

macro_rules! repeated_if_stale {
    ($($name:ident($($argument:ident: $kind:ty),*);)*) => {$(
        /// # Safety
        /// As for the C function of this name.
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $kind),*) -> c_int {
            // SAFETY: the signature is the C function's, and the arguments are the caller's.
            let call = || unsafe {
                next!(stringify!($name), unsafe extern "C" fn($($kind),*) -> c_int)($($argument),*)
            };
            match call() {
                -1 if io::Error::last_os_error().raw_os_error() == Some(libc::ESTALE) => call(),
                outcome => outcome,
            }
        }
    )*};
}

repeated_if_stale! {
    mkdir(path: *const c_char, mode: libc::mode_t);
    mkdirat(folder: c_int, path: *const c_char, mode: libc::mode_t);
    symlink(target: *const c_char, path: *const c_char);
    symlinkat(target: *const c_char, folder: c_int, path: *const c_char);
    link(from: *const c_char, to: *const c_char);
    linkat(from_folder: c_int, from: *const c_char, to_folder: c_int, to: *const c_char, flags: c_int);
}
