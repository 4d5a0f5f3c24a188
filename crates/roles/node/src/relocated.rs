//! Makes a script or a setting the same under every prefix that its installer may have written into it.
//!
//! Only what is known to be a prefix is left out. Any other path may name another model, and a word
//! between slashes may be a pattern.

use std::{
    ffi::OsStr,
    io::{self, Read},
    ops::Range,
    os::unix::ffi::OsStrExt,
    path::Path,
};

use gridspan_executor::sandbox::View;
use gridspan_model::Digest;

/// What comes before one of these is some installation's prefix.
const OF_CODE: [&str; 5] = ["bin", "include", "lib", "lib64", "libexec"];

/// How the name of a variable ends that is given a prefix alone.
const VARIABLES: [&str; 4] = ["prefix", "root", "home", "env"];

/// No script or setting has so many.
pub const MOST_TEXT_BYTES: u64 = 1 << 20;

/// `None` for a file that is no script or setting, by its size or its bytes. It blocks.
pub fn text_at(path: &Path, view: &View) -> io::Result<Option<Vec<u8>>> {
    Ok(Some(start_at(path, view)?).filter(|start| is_text(start)))
}

/// All of a file, unless it is too long for a text. It blocks.
pub fn start_at(path: &Path, view: &View) -> io::Result<Vec<u8>> {
    let file = view.open(path)?;
    let mut start = Vec::with_capacity(file.metadata()?.len().min(MOST_TEXT_BYTES) as usize);
    file.take(MOST_TEXT_BYTES).read_to_end(&mut start)?;
    Ok(start)
}

pub fn is_text(start: &[u8]) -> bool {
    (start.len() as u64) < MOST_TEXT_BYTES && !start.contains(&0)
}

/// The absolute ones, in order.
pub fn paths_in(text: &[u8]) -> impl Iterator<Item = &Path> {
    words_with_paths(text).map(|word| option_and_path(&text[word]).1)
}

/// Whether the text names nothing that could be a prefix, so that it is the same under every one.
pub fn is_placeless(text: &[u8]) -> bool {
    !paths_in(text).any(may_have_prefix)
}

fn may_have_prefix(path: &Path) -> bool {
    path.iter().nth(2).is_some()
}

/// Where the words lie that are absolute paths, or options with one.
fn words_with_paths(text: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    let with_slashes = std::iter::from_fn(move || {
        let slash = end + memchr::memchr(b'/', &text[end..])?;
        let start = slash - text[..slash].iter().rev().take_while(|byte| is_in_word(byte)).count();
        end = slash + text[slash..].iter().take_while(|byte| is_in_word(byte)).count();
        Some(start..end)
    });
    with_slashes.filter(|word| option_and_path(&text[word.clone()]).1.is_absolute())
}

fn last_word_in(text: &[u8]) -> &[u8] {
    text.rsplit(|byte| !is_in_word(byte)).find(|word| !word.is_empty()).unwrap_or_default()
}

fn is_in_word(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii() || b"/._+-@~})".contains(byte)
}

fn option_and_path(word: &[u8]) -> (&[u8], &Path) {
    let (option, rest) = word.split_at(if matches!(word, [b'-', _, b'/', ..]) { 2 } else { 0 });
    (option, Path::new(OsStr::from_bytes(rest)))
}

/// `own` are the names of the prefix under which the text lies. It blocks.
pub fn without_prefixes(text: &[u8], own: &[&Path], exists: impl Fn(&Path) -> bool) -> Digest {
    let mut hasher = blake3::Hasher::new();
    let mut hashed = 0;
    for word in words_with_paths(text) {
        let (option, path) = option_and_path(&text[word.clone()]);
        if !may_have_prefix(path) {
            continue;
        }
        // A copy may still hold the original's prefix, which then leads nowhere.
        let name = String::from_utf8_lossy(last_word_in(&text[..word.start])).to_lowercase();
        let is_prefix = own.contains(&path)
            || VARIABLES.iter().any(|end| name.ends_with(end))
                && (own.iter().any(|prefix| prefix.starts_with(path)) || !exists(path));
        let tail = if is_prefix { Some(Path::new("")) } else { after_prefix(path, own, &exists) };
        if let Some(tail) = tail {
            hasher.update(&text[hashed..word.start]).update(option);
            hasher.update(b"\0").update(tail.as_os_str().as_bytes());
            hashed = word.end;
        }
    }
    Digest(hasher.update(&text[hashed..]).finalize().into())
}

/// For a script whose interpreter lies in one of its own `folders`, as pip writes one: its digest without
/// that folder. All other paths count, since a script in `bin` may choose a solver's release by one.
pub fn without_own_interpreter<'a>(
    text: &[u8],
    mut folders: impl Iterator<Item = &'a Path>,
) -> Option<Digest> {
    // The last is pip's way round the limit on a first line's length.
    const STARTS: [&[u8]; 3] = [b"#!", b"#! ", b"#!/bin/sh\n'''exec' "];
    let rest = folders.find_map(|folder| {
        let mut lines = STARTS.iter().filter_map(|start| text.strip_prefix(*start));
        lines.find_map(|line| line.strip_prefix(folder.as_os_str().as_bytes())?.strip_prefix(b"/"))
    })?;
    Some(Digest(blake3::Hasher::new().update(b"#!\0").update(rest).finalize().into()))
}

/// The end of a path that this installation has too, or else the place of another installation's code.
fn after_prefix<'a>(
    path: &'a Path,
    own: &[&Path],
    exists: impl Fn(&Path) -> bool,
) -> Option<&'a Path> {
    let mut tails = path.ancestors().skip(1).filter_map(|start| path.strip_prefix(start).ok());
    let is_own = |tail: &&Path| {
        own.iter().any(|prefix| {
            let here = prefix.join(tail);
            here == path || tail.iter().count() > 1 && exists(&here)
        })
    };
    // Much lies under `/var/lib` that is no code.
    let is_code = |tail: &&Path| {
        OF_CODE.iter().any(|folder| tail.starts_with(folder))
            && path != Path::new("/var").join(tail)
    };
    tails.clone().filter(is_own).last().or_else(|| tails.find(is_code))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_prefixes_are_left_out_of_a_digest_and_a_placeless_text_has_none() {
        for (text, hashed) in [
            ("a/b /c x=//\n", "a/b /c x=//\n"),
            ("/opt/su", "\0"),
            (
                "cc -I/sw/fftw/include x/y/lib /data/a/b;/opt/su/a.",
                "cc -I\0include x/y/lib /data/a/b;\0a.",
            ),
            ("A_HOME = '/gone/away' b /gone/away", "A_HOME = '\0' b /gone/away"),
        ] {
            let digest = without_prefixes(text.as_bytes(), &["/opt/su".as_ref()], |_| false);
            assert_eq!(blake3::hash(hashed.as_bytes()), digest.0, "{text}");
            assert_eq!(is_placeless(text.as_bytes()), text == hashed, "{text}");
        }
    }

    #[test]
    fn texts_are_the_same_only_if_they_differ_in_nothing_but_prefixes() {
        let digest = |text: &str, prefix: &str| {
            let exists = |path: &Path| {
                path.starts_with("/data") || Path::new(prefix).join("share/table").starts_with(path)
            };
            without_prefixes(text.as_bytes(), &[prefix.as_ref()], exists)
        };
        for (here, there, are_same) in [
            ("cd /opt/su", "cd /sw/b/su", true),
            ("cat /opt/su/share/table", "cat /sw/b/su/share/table", true),
            ("cat /opt/su/share/table", "cat /opt/su/share/table", true),
            ("CWPROOT='/opt/su'", "CWPROOT='/opt/su'", true),
            ("#!/opt/python/bin/python3", "#!/sw/b/python/bin/python3", true),
            ("cc -I/opt/fftw/include", "cc -I/sw/fftw/include", true),
            ("model=/data/new/vel", "model=/data/new/vel", true),
            ("model=/data/new/vel", "model=/data/old/vel", false),
            ("DATA_ROOT=/data/new", "DATA_ROOT=/data/old", false),
            ("cat /opt/su/share/new", "cat /sw/b/su/share/old", false),
            ("/opt/su/bin/new", "/sw/b/su/bin/old", false),
            ("cc -I/opt/fftw/include", "cc -L/opt/fftw/include", false),
            ("awk '/new/'", "awk '/old/'", false),
            ("sed /new/d", "sed /old/d", false),
        ] {
            assert_eq!(digest(here, "/opt/su") == digest(there, "/sw/b/su"), are_same, "{here}");
        }
    }
}
