//! Checks a job's listed input, and sums it up for the job's description.

use std::{collections::HashMap, path::PathBuf, sync::Mutex};

use gridspan_model::{
    ChunkSet, Digest, Tree,
    job::{
        Earlier, GatherKeys, Input, Listing, MAX_CHUNK_BYTES, Malformed, Segment, Selection, Split,
        Survey,
    },
};
use gridspan_seismic::By;

use crate::{Error, globs::Matched, replaced::Replaced};

/// A job's input as its user asks for it.
pub struct WantedInput {
    /// It has no patterns if the job has `tasks`.
    pub selection: Selection,
    pub tasks: Option<u64>,
    pub chosen: Option<ChunkSet>,
    /// What the job's output will replace, and which must therefore not be an input.
    pub replaced: Replaced,
    /// Filled in as the input is listed.
    pub globs: Mutex<Vec<Matched>>,
    /// It is that of an existing job, which may be older than the check for gathers in two files.
    pub was_accepted: bool,
    /// The jobs that have made it, in place of patterns.
    pub earlier: Vec<Earlier>,
}

impl WantedInput {
    pub fn whole(selection: Selection) -> Self {
        Self {
            selection,
            tasks: None,
            chosen: None,
            replaced: Replaced::default(),
            globs: Mutex::default(),
            was_accepted: false,
            earlier: Vec::new(),
        }
    }

    /// What an existing job asked for.
    pub fn of(survey: &Survey, selection: Selection) -> Self {
        let tasks = survey.has_no_input.then(|| survey.input_chunks());
        let chosen = survey.subset.as_ref().map(|subset| subset.chosen.clone());
        Self {
            tasks,
            chosen,
            was_accepted: true,
            earlier: survey.earlier.clone(),
            ..Self::whole(selection)
        }
    }

    /// The survey and its manifest's bytes, unless a file would contribute nothing or too much.
    /// `listing` has the whole input.
    pub fn summarise(&self, listing: &Listing) -> Result<(Survey, Vec<u8>), Error> {
        if self.earlier.is_empty() {
            require_sound_files(listing, &self.replaced)?;
            self.replaced.spare_arrays(&self.selection, listing)?;
        }
        let summary = Survey::choosing(listing, &self.selection, self.chosen.as_ref());
        let (mut survey, manifest) = summary.map_err(Error::Invalid)?;
        survey.earlier.clone_from(&self.earlier);
        survey.has_no_input = self.tasks.is_some();
        match survey.chunks() {
            ..=Tree::MAX_CHUNKS => Ok((survey, manifest)),
            chunks => Err(Error::Invalid(format!("--split: {chunks} chunks are too many"))),
        }
    }

    /// Refuses a key that tells no gathers apart, and a gather that has traces in two files, since no
    /// chunk would have all of it.
    pub fn require_whole_gathers(
        &self,
        listing: &Listing,
        files: &[(PathBuf, GatherKeys)],
    ) -> Result<(), Error> {
        let Split::Gathers(_, key) = &self.selection.split else { return Ok(()) };
        require_set(key, files)?;
        let Some(cut) = self.cut_gather(files) else { return Ok(()) };
        // A file that is named twice has its values twice, and is refused in plainer words.
        require_sound_files(listing, &self.replaced)?;
        Err(Error::Invalid(format!(
            "{cut}, and would be a chunk in each. If that is one gather, put its traces into one \
             file. If each file has gathers of its own, write `{key}:unsorted` in --split"
        )))
    }

    /// Names a gather that seems to have traces in two of the files.
    pub fn cut_gather(&self, files: &[(PathBuf, GatherKeys)]) -> Option<String> {
        let Split::Gathers(_, key) = &self.selection.split else { return None };
        let (value, [one, other]) = match By::key(key) {
            Ok(By::Key(key)) if key.names_shots() => cut_shot(files),
            _ => shared_value(files),
        }?;
        let value = Vec::from_iter(value.iter().map(i64::to_string)).join(",");
        Some(format!("{key} {value} is in both {} and {}", one.display(), other.display()))
    }

    /// The digests of the job's chunks, given those of the whole input.
    pub fn digests(&self, mut all: Vec<Digest>) -> Vec<Digest> {
        all.resize(
            self.tasks.map_or(all.len(), |it| it as usize),
            Digest(blake3::hash(&[]).into()),
        );
        let is_chosen = |number| self.chosen.iter().all(|chosen| chosen.contains(number));
        (0..).zip(all).filter(|&(number, _)| is_chosen(number)).map(|(_, it)| it).collect()
    }
}

/// Refuses a key with a word that is 0 in the whole input, or one that is 0 in a whole file. The
/// exception is a survey of one gather a file, which is numbered from 0.
fn require_set(key: &str, files: &[(PathBuf, GatherKeys)]) -> Result<(), Error> {
    let Some((first, _)) = files.first() else { return Ok(()) };
    let refuse = |path, word: &str, place| {
        let why = format!(
            "{word} is never set: it is 0 in every trace of {place}. Split by the key that tells \
             its gathers apart, or use --split file if each file is one gather. If 0 is a gather's \
             number, write `{key}:unsorted`"
        );
        Err(Error::in_file(path, why))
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

fn require_sound_files(listing: &Listing, replaced: &Replaced) -> Result<(), Error> {
    let mut seen = HashMap::new();
    for segment in listing.segments() {
        let Segment { input: Input { file, header_bytes, runs }, offset } = segment?;
        replaced.spare_listed(&file)?;
        // A stamp stands for an inode, so this also finds a file that a link names again.
        if let Some(first) = seen.insert((file.site, file.stamp, offset), file.path.clone()) {
            let alias = if first == file.path {
                String::new()
            } else {
                format!(" (also as {})", first.display())
            };
            let why =
                format!("--input names it twice{alias}, so it would count twice: name it once");
            return Err(Error::in_file(&file.path, why));
        }
        let why = match runs.iter().map(|run| run.bytes).max() {
            None if file.bytes == 0 => "it is empty: repair it, or leave it out of --input",
            None => "it is empty but for its header: repair it, or leave it out of --input",
            Some(bytes) if header_bytes + bytes > MAX_CHUNK_BYTES => {
                "a chunk has more than 64 GiB: use a finer --split"
            }
            Some(_) => continue,
        };
        return Err(Error::in_file(&file.path, why));
    }
    Ok(())
}

impl From<Malformed> for Error {
    fn from(error: Malformed) -> Self {
        Self::Invalid(error.to_string())
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::job::TraceFormat;

    use super::*;

    /// Each file is its gathers' values, such as `1,1 1,2`.
    fn refusal(key: &str, files: &[&str]) -> String {
        let split = Split::Gathers(TraceFormat::Segy, key.into());
        let wanted = WantedInput::whole(Selection { patterns: Vec::new(), split });
        let value = |text: &str| text.split(',').map(|number| number.parse().unwrap()).collect();
        let keys =
            |file: &str| GatherKeys::of(&Vec::from_iter(file.split(' ').map(value))).unwrap();
        let files = files.iter().zip(1..).map(|(file, at)| (format!("f{at}").into(), keys(file)));
        let checked = wanted.require_whole_gathers(&Listing::default(), &Vec::from_iter(files));
        checked.err().map(|error| error.to_string()).unwrap_or_default()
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
