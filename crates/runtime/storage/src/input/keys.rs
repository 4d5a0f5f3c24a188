//! Globs over names that are listed and not walked, as an object store's are.

use glob::{Pattern, PatternError};

use super::pattern::{ANY_DEPTH, AS_A_SHELL, compile};

/// It matches just the relative paths that the same glob finds on a disk.
pub struct KeyGlob(Vec<Pattern>);

impl KeyGlob {
    pub fn new(text: &str) -> Result<Self, PatternError> {
        text.split('/').map(compile).collect::<Result<_, _>>().map(Self)
    }

    pub fn matches(&self, key: &str) -> bool {
        let names = Vec::from_iter(key.split('/'));
        // For each count of names, whether the parts so far can have matched so many.
        let mut reached = Vec::from_iter((0..=names.len()).map(|count| count == 0));
        for part in &self.0 {
            if part.as_str() == ANY_DEPTH {
                for (at, folder) in names[..names.len() - 1].iter().enumerate() {
                    reached[at + 1] |= reached[at] && !folder.starts_with('.');
                }
                reached[names.len()] = false;
            } else {
                for (at, name) in names.iter().enumerate().rev() {
                    reached[at + 1] = reached[at] && part.matches_with(name, AS_A_SHELL);
                }
                reached[0] = false;
            }
        }
        reached[names.len()]
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::input::pattern::expand;

    #[test]
    fn it_matches_what_the_same_glob_finds_on_a_disk() {
        let folder = tempfile::tempdir().unwrap();
        let keys = ["a.su", ".a.su", "^.su", "n/a.su", "n/.a.su", ".n/a.su", "n/n/b", "n/.n/a.su"];
        for path in keys.map(|key| folder.path().join(key)) {
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, "x")).unwrap();
        }
        let parts = ["", "*", "**", ".*", "n", "?.su", "[^a].su"];
        for number in 1..parts.len().pow(3) {
            let three = [0, 1, 2].map(|place| parts[number / parts.len().pow(place) % parts.len()]);
            let text = Vec::from_iter(three.into_iter().filter(|part| !part.is_empty())).join("/");
            let found = expand(&folder.path().join(&text)).unwrap().files;
            for key in keys {
                let is_found = found.contains(&folder.path().join(key));
                assert_eq!(KeyGlob::new(&text).unwrap().matches(key), is_found, "{text} on {key}");
            }
        }
    }
}
