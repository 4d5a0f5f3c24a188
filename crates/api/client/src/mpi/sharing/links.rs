//! Paths that lead through a link into the files that ranks can change.
//!
//! A node need not have the link. It would be sent a copy of the file, which goes stale when a rank
//! writes the real one.

use std::path::{Path, PathBuf};

use crate::environment::SEPARATORS;

/// The working folder and the shares, by their real paths.
pub struct RealNames(pub Vec<PathBuf>);

impl RealNames {
    /// Gives each such path in the word its real name, up to where it enters one of the folders.
    pub fn replace_in(&self, word: &mut String) {
        let mut result = String::new();
        let mut rest = &word[..];
        let mut is_start = true;
        while let Some(letter) = rest.chars().next() {
            let is_after_option = letter == '/' && result.starts_with('-') && !result.contains('/');
            if let Some((bytes, real)) =
                (is_start || is_after_option).then(|| self.entry(rest)).flatten()
            {
                result += &real;
                rest = &rest[bytes..];
                is_start = false;
            } else {
                result.push(letter);
                rest = &rest[letter.len_utf8()..];
                is_start = SEPARATORS.contains(letter);
            }
        }
        *word = result;
    }

    /// The length of the shortest start of the text that names something shared, and its real name.
    /// A separator may be part of a name, as a space is.
    fn entry(&self, text: &str) -> Option<(usize, String)> {
        // Any other relative path begins in the working folder, whose links the ranks see.
        if !text.starts_with('/') && !text.starts_with("../") {
            return None;
        }
        let ends = text.match_indices(|letter| letter == '/' || SEPARATORS.contains(letter));
        let ends = ends.map(|(end, _)| end).chain([text.len()]);
        for end in ends.filter(|&end| end > 0).take_while(|&end| end < libc::PATH_MAX as usize) {
            let spelt = Path::new(&text[..end]);
            if EACH_PROCESSES_OWN.iter().any(|own| spelt.starts_with(own)) {
                return None;
            } else if self.is_shared(spelt) && !spelt.iter().any(|part| part == "..") {
                continue;
            }
            match spelt.canonicalize() {
                Ok(real) if self.is_shared(&real) => {
                    let has_link = spelt.ancestors().any(Path::is_symlink);
                    return has_link.then_some((end, real.to_str()?.into()));
                }
                Err(_) if text[end..].starts_with('/') => return None,
                _ => {}
            }
        }
        None
    }

    fn is_shared(&self, path: &Path) -> bool {
        self.0.iter().any(|root| path.starts_with(root))
    }
}

/// Such as `/dev/stdout`, which may lead to a file of the user's here, and to a pipe in a rank.
const EACH_PROCESSES_OWN: [&str; 5] =
    ["/proc", "/dev/fd", "/dev/stdin", "/dev/stdout", "/dev/stderr"];

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use super::*;

    #[test]
    fn only_paths_that_lead_into_a_shared_folder_through_a_link_get_the_real_name() {
        let folder = tempfile::tempdir().unwrap();
        let top = folder.path().canonicalize().unwrap();
        fs::create_dir_all(top.join("disk/job/meshes")).unwrap();
        let links = [("home", "disk"), ("my job", "disk/job"), ("meshes", "disk/job/meshes")];
        for (link, target) in links.into_iter().chain([("disk/job/latest", "disk/job/meshes")]) {
            symlink(top.join(target), top.join(link)).unwrap();
        }
        for (spelt, real) in [
            ("T/home/job", "T/disk/job"),
            ("-IT/home/job/new", "-IT/disk/job/new"),
            ("T/my job/mesh", "T/disk/job/mesh"),
            ("cat T/meshes/a >T/home/job/b; ls", "cat T/disk/job/meshes/a >T/disk/job/b; ls"),
            ("x=T/home/job/latest/a:T/meshes", "x=T/disk/job/latest/a:T/disk/job/meshes"),
            ("T/home/jobs T/home T/disk/job/latest", "T/home/jobs T/home T/disk/job/latest"),
            ("T/disk/job/../../meshes/a", "T/disk/job/meshes/a"),
            ("T/disk/job T/meshes", "T/disk/job T/disk/job/meshes"),
            ("/nfsT/home/job", "/nfsT/home/job"),
        ] {
            let top_name = top.to_str().unwrap();
            let mut word = spelt.replace('T', top_name);
            RealNames(vec![top.join("disk/job")]).replace_in(&mut word);
            assert_eq!(word, real.replace('T', top_name));
        }
    }
}
