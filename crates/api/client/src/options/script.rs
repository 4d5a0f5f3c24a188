//! Refuses a script that an editor has saved so that Linux cannot start it.

use std::{fs::File, io::Read, path::Path};

use crate::Error;

/// As much of a `#!` line as Linux reads.
const LINE_BYTES: u64 = 256;

/// Otherwise every attempt would fail, saying only that some file does not exist.
pub(super) fn check_first_line(path: &Path) -> Result<(), Error> {
    let mut start = Vec::new();
    if path.is_file() {
        // A file that cannot be read is refused when it is to be sent.
        let _ = File::open(path).and_then(|file| file.take(LINE_BYTES).read_to_end(&mut start));
    }
    let line = start.split(|byte| *byte == b'\n').next().unwrap_or_default();
    let why = if line.starts_with(b"\xef\xbb\xbf#!") {
        "a byte-order mark hides its #! line: save it as UTF-8 without one"
    } else if line.starts_with(b"#!") && spoils_interpreter(line) {
        "it has Windows line ends, which become part of its interpreter's name: run dos2unix on it"
    } else {
        return Ok(());
    };
    Err(Error::in_file(path, why))
}

/// A carriage return after an option is the interpreter's own affair, and Perl accepts it.
fn spoils_interpreter(line: &[u8]) -> bool {
    let Some(end) = line.iter().position(|byte| *byte == b'\r') else { return false };
    !line[..end].windows(2).any(|pair| pair == b" -")
}
