//! Whether a program that looks at a file wants its mode or its date.
//!
//! `stat` gives both to every caller, and copies at other sites usually have other dates and often
//! other modes. So they are compared only for a program that is seen to ask for them.

use super::wording::Wording;

const OF_DATES: [&str; 9] = [
    "-nt",
    "-ot",
    "-newer",
    "mtime",
    "getmtime",
    "st_mtime",
    "st_mtime_ns",
    "getctime",
    "st_ctime",
];
const OF_MODES: [&str; 4] = ["-perm", "st_mode", "S_IMODE", "filemode"];

/// What one process asks for.
#[derive(Clone, Copy)]
pub(super) struct Interests {
    pub(super) has_dates: bool,
    pub(super) has_modes: bool,
}

impl Interests {
    pub(super) fn of(process: &Wording) -> Self {
        let prints = |formats: &[&str]| process.name() == "stat" && process.mentions(formats);
        Self {
            has_dates: process.mentions(&OF_DATES)
                || prints(&["%Y", "%y", "%Z", "%z"])
                || process.name() == "date" && process.has_option('r')
                || process.name() == "ls" && process.has_option('t'),
            has_modes: process.mentions(&OF_MODES) || prints(&["%a", "%A", "%f"]),
        }
    }
}
