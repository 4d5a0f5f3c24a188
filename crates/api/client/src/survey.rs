//! Checks a job's listed input, and sums it up for the job's description.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
};

use gridspan_model::{
    ChunkSet, Digest, Site, Tree,
    export::Rules,
    job::{
        GatherKeys, Input, Listing, ListingWriter, MAX_CHUNK_BYTES, Malformed, SavedInput, Segment,
        Selection, Split, Subset, Survey, whole_digest,
    },
};
use gridspan_protocol::client_api::Inspected;
use gridspan_seismic::By;
use gridspan_storage::input;

use crate::{Error, Location, globs::Matched, results::Replaced};

/// A job's input as its user asks for it.
pub struct WantedInput {
    /// It has no patterns if the job has `tasks`.
    pub selection: Selection,
    pub tasks: Option<u64>,
    pub chosen: Option<ChunkSet>,
    /// What the job's output will replace, and which must therefore not be an input.
    pub replaced: Replaced,
    /// The paths of the saved results that an existing job reads. It keeps them even if their own
    /// jobs are removed.
    pub saved: Vec<PathBuf>,
}

/// A job's input as it is now.
#[derive(Default)]
pub struct Listed {
    /// The whole input, whichever chunks are chosen.
    pub listing: Listing,
    /// Of the job's own chunks, if they were asked for.
    pub digests: Vec<Digest>,
    /// What the exports of all the files allow.
    pub rules: Rules,
    pub globs: Vec<Matched>,
    /// A warning, if two files number a shot alike.
    pub repeated_shot: Option<String>,
}

impl Listed {
    /// What a new job's user should hear. Each glob's files are noted in `home` for the next job.
    pub fn warnings(&self, home: Option<&Path>) -> Vec<String> {
        let lost = self.globs.iter().filter_map(|glob| glob.record(home));
        lost.chain(self.repeated_shot.clone()).collect()
    }
}

impl WantedInput {
    pub fn whole(selection: Selection) -> Self {
        Self {
            selection,
            tasks: None,
            chosen: None,
            replaced: Replaced::default(),
            saved: Vec::new(),
        }
    }

    /// Joins what was found for each pattern, all of which must match. The inner error is for when
    /// none does. `here` is the user's site.
    pub fn join(
        &self,
        answers: Vec<Inspected>,
        here: Site,
        has_digests: bool,
    ) -> Result<Result<Listed, Error>, Error> {
        let patterns = &self.selection.patterns;
        let (mut whole, mut listed) = (ListingWriter::default(), Listed::default());
        let (mut keys, mut unmatched) = (Vec::new(), Vec::new());
        for ((site, pattern), answer) in patterns.iter().zip(answers) {
            let listing = answer.listing;
            listed.digests.extend(answer.digests);
            listed.rules = listed.rules.and(answer.rules);
            unmatched.extend(listing.is_empty().then(|| no_match(*site, pattern, here)));
            let mut own_keys = answer.keys.into_iter();
            for segment in listing.segments() {
                let segment = segment?;
                whole.push_segment(&segment);
                if segment.offset == segment.input.header_bytes {
                    keys.extend(own_keys.next().map(|own| (segment.input.file.path, own)));
                }
            }
            if input::is_glob(pattern) && !listing.is_empty() {
                listed.globs.push(Matched { name: named(*site, pattern, here), listing });
            }
        }
        match unmatched.first().cloned() {
            Some(error) if unmatched.len() == patterns.len() => return Ok(Err(error)),
            Some(error) => return Err(error),
            None => {}
        }
        listed.listing = self.tasks.map_or(whole.finish(), |count| Listing::of_tasks(here, count));
        if has_digests {
            listed.digests = self.chosen_digests(listed.digests);
        }
        // A file that is named twice has its keys twice, and is refused in plainer words.
        if let Err(repeated) = self.require_whole_gathers(&keys, &mut listed.repeated_shot) {
            require_sound_files(&listed.listing, &self.replaced)?;
            return Err(repeated);
        }
        Ok(Ok(listed))
    }

    /// Refuses a gather that has traces in two files, since no chunk would have all of it. Shots that
    /// are numbered alike may well be different shots, so for those it only leaves a `warning`.
    fn require_whole_gathers(
        &self,
        files: &[(PathBuf, GatherKeys)],
        warning: &mut Option<String>,
    ) -> Result<(), Error> {
        let Split::Gathers(_, key) = &self.selection.split else { return Ok(()) };
        let mut seen = GatherKeys::default();
        for (path, keys) in files.iter().filter(|_| !key.ends_with(":per-file")) {
            if keys.shared_with(&seen).is_none() {
                seen.extend(keys);
                continue;
            }
            let shared =
                files.iter().find_map(|(first, own)| Some((first, keys.shared_with(own)?)));
            let (first, value) = shared.expect("an earlier file has one of its keys");
            let why = format!(
                "{key} {value} is in both {} and {}, and becomes a chunk in each. If those are one \
                 gather, sort the files into one. If each file has gathers of its own, write \
                 `{key}:per-file` in --split",
                first.display(),
                path.display(),
            );
            if !matches!(By::key(key), Ok(By::Key(key)) if key.numbers_shots()) {
                return Err(Error::Invalid(why));
            }
            *warning = Some(why);
            break;
        }
        Ok(())
    }

    /// What an existing job asked for.
    pub fn of(survey: &Survey, listing: &Listing, selection: Selection) -> Self {
        let paths = listing.segments().flatten().map(|segment| segment.input.file.path);
        let saved = paths.filter(|path| SavedInput::at(path).is_some()).collect();
        let tasks = survey.has_no_input.then(|| survey.input_chunks());
        let chosen = survey.subset.as_ref().map(|subset| subset.chosen.clone());
        Self { tasks, chosen, saved, ..Self::whole(selection) }
    }

    /// The survey and its manifest's bytes, unless a file would contribute nothing or too much.
    /// `listing` has the whole input.
    pub fn summarise(&self, listing: &Listing) -> Result<(Survey, Vec<u8>), Error> {
        require_sound_files(listing, &self.replaced)?;
        let (mut survey, manifest) = match self.chosen.clone() {
            None => Survey::new(listing, &self.selection)?,
            Some(chosen) => {
                let (listing, of) = listing.only(&chosen)?;
                if let Some(beyond) = chosen.within(of..u64::MAX).next() {
                    let (number, last) = (beyond.start, of.saturating_sub(1));
                    let why = format!("--chunks: there is no chunk {number}; choose from 0-{last}");
                    return Err(Error::Invalid(why));
                }
                let (mut survey, manifest) = Survey::new(&listing, &self.selection)?;
                *survey.subset = Some(Subset { chosen, of });
                (survey, manifest)
            }
        };
        *survey.has_no_input = self.tasks.is_some();
        match survey.chunks() {
            ..=Tree::MAX_CHUNKS => Ok((survey, manifest)),
            chunks => Err(Error::Invalid(format!("--split: {chunks} chunks are too many"))),
        }
    }

    /// The digests of the job's chunks, given those of the whole input.
    fn chosen_digests(&self, mut all: Vec<Digest>) -> Vec<Digest> {
        all.resize(self.tasks.map_or(all.len(), |count| count as usize), whole_digest(&[]));
        let is_chosen = |number| self.chosen.iter().all(|chosen| chosen.contains(number));
        (0..).zip(all).filter(|&(number, _)| is_chosen(number)).map(|(_, it)| it).collect()
    }
}

/// The error for a pattern that names nothing. `here` is the user's site.
pub fn no_match(site: Site, pattern: &Path, here: Site) -> Error {
    Error::Invalid(match (Location { site: Some(site), path: pattern.into() }).job() {
        Some((id, _)) => format!("job:{id}: you have no job with the id {id}"),
        None => input::no_match(&named(site, pattern, here)),
    })
}

/// A pattern as its user would write it.
fn named(site: Site, pattern: &Path, here: Site) -> PathBuf {
    if site == here { pattern.into() } else { format!("{site}:{}", pattern.display()).into() }
}

fn require_sound_files(listing: &Listing, replaced: &Replaced) -> Result<(), Error> {
    let mut seen = HashMap::new();
    for segment in listing.segments() {
        let Segment { input: Input { file, header_bytes, runs }, offset } = segment?;
        replaced.spare(&file)?;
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
