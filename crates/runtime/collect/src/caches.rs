//! The files in a kernel's or a rank's home that nobody misses.

use std::path::Path;

/// What libraries and tools leave in a home unasked, and make again when it is missing. So is all
/// that has `cache` in a name under a dot.
const CACHES: [&str; 24] = [
    ".bash_history",
    ".config/matplotlib",
    ".config/pulse",
    ".dbus",
    ".fontconfig",
    ".gridspan",
    ".java",
    ".julia/compiled",
    ".julia/logs",
    ".keras/keras.json",
    ".lesshst",
    ".matplotlib",
    ".numba",
    ".nv",
    ".openmpi",
    ".parallel",
    ".pki",
    ".pmix",
    ".pocl",
    ".python-eggs",
    ".python_history",
    ".theano",
    ".triton",
    ".wget-hsts",
];

/// Whether this path, from a home, is one of the well-known caches or lies in one.
pub fn is_cache(in_home: &Path) -> bool {
    let text = in_home.to_string_lossy();
    let says_so = text.starts_with('.') && text.to_lowercase().contains("cache");
    says_so || CACHES.iter().any(|cache| in_home.starts_with(cache))
}
