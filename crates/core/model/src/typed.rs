//! What people put in the files that they type, or save from a spreadsheet.

use std::path::{Path, PathBuf};

/// What a spreadsheet puts between cells.
pub const SEPARATORS: [char; 3] = [',', ';', '\t'];

/// The lines that say something, each with its number from 1, and without the empty cells at its
/// end. One that begins with `#` is a comment.
pub fn lines(bytes: &[u8]) -> Result<impl Iterator<Item = (&str, u64)>, &'static str> {
    let text = str::from_utf8(bytes).map_err(|_| "it is not UTF-8 text: save it as that")?;
    let lines = text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r'));
    let is_padding = |letter: char| letter.is_whitespace() || SEPARATORS.contains(&letter);
    let trimmed = lines.map(move |line| line.trim_start().trim_end_matches(is_padding));
    Ok(trimmed.zip(1..).filter(|(line, _)| !line.is_empty() && !line.starts_with('#')))
}

/// Without the spaces and the quotes around it.
pub fn cell(text: &str) -> &str {
    let text = text.trim();
    text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(text)
}

/// The path with `home` in place of a leading `~`, as a shell would have it.
pub fn from_home(path: &Path, home: Option<&Path>) -> PathBuf {
    match (path.strip_prefix("~"), home) {
        (Ok(rest), Some(home)) => home.join(rest),
        _ => path.to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_keep_their_numbers_and_lose_what_editors_add() {
        for end in ["\n", "\r\n", "\r"] {
            let text = ["\u{feff}a, b,", "", " ;;", "# note", " c\t", ""].join(end);
            let found = Vec::from_iter(lines(text.as_bytes()).unwrap());
            assert_eq!(found, [("a, b", 1), ("c", 5)], "{end:?}");
        }
        assert!(lines(b"\xff\xfe1\0").is_err());
    }
}
