//! Whether a program that looks at a file wants its mode or its date.
//!
//! `stat` gives both to every caller, and copies at other sites usually have other dates and often
//! other modes. So they are compared only for a program that is seen to ask for them.

use super::wording::Wording;

const OF_DATES: &[&str] = &[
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
/// The beginnings of `find`'s tests and formats.
const OF_DATES_IN_FIND: [&str; 9] =
    ["-newer", "-cnewer", "-mtime", "-ctime", "-mmin", "-cmin", "-ls", "-fls", "-used"];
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
        let finds = |tests: &[&str], formats: &[&str]| {
            let asks = |word: &String| {
                tests.iter().any(|test| word.starts_with(test))
                    || formats.iter().any(|format| word.contains(format))
            };
            process.name() == "find" && process.arguments.iter().any(asks)
        };
        Self {
            has_dates: process.mentions(OF_DATES)
                || finds(&OF_DATES_IN_FIND, &["%T", "%t", "%C", "%c"])
                || prints(&["%Y", "%y", "%Z", "%z"])
                || process.name() == "date" && process.has_option('r')
                || process.name() == "ls" && process.has_option('t'),
            has_modes: process.mentions(&OF_MODES)
                || prints(&["%a", "%A", "%f"])
                || finds(&[], &["%m", "%M"]),
        }
    }
}
