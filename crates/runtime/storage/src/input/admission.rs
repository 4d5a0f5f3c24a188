//! Admits a listed input, by whichever way its job comes: as files or as what other jobs have made, for
//! a new job, a resumed one, a step, a stage or a local run.

use std::{
    collections::HashMap,
    fmt::Display,
    path::{Path, PathBuf},
};

use gridspan_model::{
    ChunkSet, Tree,
    job::{
        Earlier, GatherKeys, Input, Listing, MAX_CHUNK_BYTES, Midpoint, Order, OrderedBy, Places,
        Segment, Selection, Split, Survey,
    },
};
use gridspan_seismic::By;

/// What a user has asked of a job's input.
pub struct Asked<'a> {
    pub selection: &'a Selection,
    pub chosen: Option<&'a ChunkSet>,
    pub expected_chunks: Option<u64>,
    /// The jobs that have made it, in place of the selection's patterns.
    pub earlier: &'a [Earlier],
    /// If it goes by the traces' midpoints, it is worked out anew.
    pub order: &'a Order,
}

impl Asked<'_> {
    /// The survey and its manifest's bytes, or why the user cannot have meant this input. `listing` has
    /// all of it, `keys` has the gathers of each file, and `midpoints` has those of its chunks.
    pub fn admit(
        &self,
        listing: &Listing,
        keys: &[(PathBuf, GatherKeys)],
        midpoints: &[Midpoint],
    ) -> Result<(Survey, Vec<u8>), String> {
        // A file that is named twice has its gathers twice, and is refused here in plainer words.
        require_sound_files(listing)?;
        self.require_whole_gathers(keys)?;
        let chunks = listing.chunks().map_err(|error| error.to_string())?;
        // An order that is given fits only as many chunks as before, so this is said first.
        Survey::require_count(chunks, self.expected_chunks)?;
        let order = match self.order.by {
            by @ OrderedBy::Midpoints if midpoints.len() as u64 == chunks => {
                Order::along(&Places::of_midpoints(midpoints), self.chosen, by)
            }
            by @ OrderedBy::Midpoints => Order::plain(by),
            _ => self.order.clone(),
        };
        let (mut survey, manifest) = Survey::choosing(listing, self.selection, self.chosen, order)?;
        survey.earlier = self.earlier.into();
        match survey.chunks() {
            ..=Tree::MAX_CHUNKS => Ok((survey, manifest)),
            chunks => Err(format!("--split: {chunks} chunks are too many")),
        }
    }

    /// Whether each file is what one job has made of one shot, by the same key. Two neighbours with one
    /// value may be shots that its kernel has merged.
    fn are_shots_as_admitted(&self, files: &[(PathBuf, GatherKeys)]) -> bool {
        let (Split::Gathers(_, key), [job]) = (&self.selection.split, self.earlier) else {
            return false;
        };
        let its_split = job.keeping().and_then(|keeping| keeping.split.as_ref());
        matches!(its_split, Some(Split::Gathers(_, its_key)) if its_key == key)
            && matches!(By::key(key), Ok(By::Key(key)) if key.names_shots())
            && files.iter().all(|(_, keys)| keys.first == keys.last)
            && files.windows(2).all(|pair| pair[0].1.last != pair[1].1.first)
    }

    /// Refuses a key that tells no gathers apart, and a gather that has traces in two files, since no
    /// chunk would have all of it.
    fn require_whole_gathers(&self, files: &[(PathBuf, GatherKeys)]) -> Result<(), String> {
        let Split::Gathers(_, key) = &self.selection.split else { return Ok(()) };
        require_set(key, files)?;
        // A recorder may count its shots anew in each file, but a job may have spread one anywhere.
        let is_made = |job: &Earlier| job.keeping().is_none() || job.is_intermediate();
        let are_outputs = self.earlier.iter().any(is_made);
        let cut = match are_outputs {
            true if self.are_shots_as_admitted(files) => None,
            true => shared_value(files).map(|(value, paths)| in_both(key, &value, paths)),
            false => cut_gather(&self.selection.split, files),
        };
        let Some(cut) = cut else { return Ok(()) };
        let remedy = if are_outputs {
            "sort its traces with --regroup"
        } else {
            "put its traces into one file"
        };
        Err(format!(
            "{cut}, and would be a chunk in each. If that is one gather, {remedy}. If each file has \
             gathers of its own, write `{key}:unsorted` in --split"
        ))
    }
}

/// Names a gather that seems to have traces in two of the files.
pub fn cut_gather(split: &Split, files: &[(PathBuf, GatherKeys)]) -> Option<String> {
    let Split::Gathers(_, key) = split else { return None };
    let (value, paths) = match By::key(key) {
        Ok(By::Key(key)) if key.names_shots() => cut_shot(files),
        _ => shared_value(files),
    }?;
    Some(in_both(key, &value, paths))
}

fn in_both(key: &str, value: &[i64], [one, other]: [&PathBuf; 2]) -> String {
    let value = Vec::from_iter(value.iter().map(i64::to_string)).join(",");
    format!("{key} {value} is in both {} and {}", one.display(), other.display())
}

fn in_file(path: &Path, why: impl Display) -> String {
    format!("{}: {why}", path.display())
}

/// Refuses a key with a word that is 0 in the whole input, or one that is 0 in a whole file. The
/// exception is a survey of one gather a file, which is numbered from 0.
fn require_set(key: &str, files: &[(PathBuf, GatherKeys)]) -> Result<(), String> {
    let Some((first, _)) = files.first() else { return Ok(()) };
    let refuse = |path: &Path, word: &str, place| {
        let why = format!(
            "{word} is never set: it is 0 in every trace of {place}. Split by the key that tells \
             its gathers apart, or use --split file if each file is one gather. If 0 is a gather's \
             number, write `{key}:unsorted`"
        );
        Err(in_file(path, why))
    };
    let words = || key.split(',').enumerate();
    if let Some((_, word)) = words().find(|(at, _)| !files.iter().any(|(_, keys)| keys.sets(*at))) {
        return refuse(first, word.trim(), "the input");
    }
    let (set, unset): (Vec<_>, Vec<_>) =
        files.iter().partition(|(_, keys)| words().any(|(at, _)| keys.sets(at)));
    match unset.first() {
        Some((path, _)) if set.iter().any(|(_, keys)| keys.first != keys.last) => {
            refuse(path, key, "this file")
        }
        _ => Ok(()),
    }
}

/// A value that two of the files have, and those files.
fn shared_value(files: &[(PathBuf, GatherKeys)]) -> Option<(Vec<i64>, [&PathBuf; 2])> {
    let mut seen = files.first()?.1.clone();
    for (path, keys) in &files[1..] {
        if keys.shared_with(&seen).is_some() {
            let mut all = files.iter();
            return all.find_map(|(first, own)| Some((keys.shared_with(own)?, [first, path])));
        }
        seen.append(keys);
    }
    None
}

/// A shot with which a file of several shots ends, and another file begins. Any other value that
/// comes again is a new shot's, since many recorders begin to count anew in each file.
///
/// The files may be in any order: a glob puts `line-10` before `line-9`.
fn cut_shot(files: &[(PathBuf, GatherKeys)]) -> Option<(Vec<i64>, [&PathBuf; 2])> {
    let several = files.iter().filter(|(_, keys)| keys.first != keys.last);
    let ends: HashMap<_, _> = several.map(|(path, keys)| (&keys.last, path)).collect();
    files
        .iter()
        .find_map(|(path, keys)| Some((keys.first.clone(), [*ends.get(&keys.first)?, path])))
}

fn require_sound_files(listing: &Listing) -> Result<(), String> {
    let mut seen = HashMap::new();
    for segment in listing.segments() {
        let Segment { input: Input { file, header_bytes, runs }, offset } =
            segment.map_err(|error| error.to_string())?;
        // A stamp stands for an inode, so this also finds a file that a link names again.
        if let Some(first) = seen.insert((file.site, file.stamp, offset), file.path.clone()) {
            let alias = if first == file.path {
                String::new()
            } else {
                format!(" (also as {})", first.display())
            };
            let why =
                format!("--input names it twice{alias}, so it would count twice: name it once");
            return Err(in_file(&file.path, why));
        }
        let why = match runs.iter().map(|run| run.bytes).max() {
            None if file.bytes == 0 => "it is empty: repair it, or leave it out of --input",
            None => "it is empty but for its header: repair it, or leave it out of --input",
            Some(bytes) if header_bytes + bytes > MAX_CHUNK_BYTES => {
                "a chunk has more than 64 GiB: use a finer --split"
            }
            Some(_) => continue,
        };
        return Err(in_file(&file.path, why));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use gridspan_model::job::TraceFormat;

    use super::*;

    /// Each file is its gathers' values, such as `1,1 1,2`.
    fn refusal(key: &str, files: &[&str]) -> String {
        let split = Split::Gathers(TraceFormat::Segy, key.into());
        let selection = &Selection { patterns: Vec::new(), split };
        let order = &Order::default();
        let asked = Asked { selection, chosen: None, expected_chunks: None, earlier: &[], order };
        let value = |text: &str| text.split(',').map(|number| number.parse().unwrap()).collect();
        let keys =
            |file: &str| GatherKeys::of(&Vec::from_iter(file.split(' ').map(value))).unwrap();
        let files = files.iter().zip(1..).map(|(file, at)| (format!("f{at}").into(), keys(file)));
        asked.require_whole_gathers(&Vec::from_iter(files)).err().unwrap_or_default()
    }

    #[test]
    fn a_key_must_be_set_and_no_gather_may_lie_in_two_files() {
        let cases: [(_, &[_], _); 9] = [
            ("fldr", &["0"], "f1: fldr is never set"),
            ("cdp", &["0", "0"], "f1: cdp is never set"),
            ("fldr", &["1 2", "0"], "f2: fldr is never set"),
            ("iline,xline", &["1,0 2,0", "3,0"], "f1: xline is never set"),
            ("iline,xline", &["0,1 0,2"], "f1: iline is never set"),
            ("iline,xline", &["1,1 1,2", "2,1 1,2"], "iline,xline 1,2 is in both f1 and f2"),
            ("iline,xline", &["1,1 1,2", "2,1 2,2"], ""),
            ("fldr", &["0", "1", "2"], ""),
            ("sx,sy", &["0,0 25,0", "0,50 25,50"], ""),
        ];
        for (key, files, expected) in cases {
            let said = refusal(key, files);
            let is_right = said.starts_with(expected) && said.is_empty() == expected.is_empty();
            assert!(is_right, "{key} {files:?}: {said}");
        }
    }
}
