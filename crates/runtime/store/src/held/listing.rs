//! Lists the chunks in what other jobs have made. Headers are read at a site that holds them.

use std::{path::PathBuf, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use gridspan_daemon::calls;
use gridspan_model::{
    Digest, JobId, Needs, Site, User,
    export::Access,
    job::{ChunkLocation, Earlier, ListingWriter, MAX_CHUNK_BYTES, SiteFile, Split, Survey},
};
use gridspan_protocol::{
    call::{Call, Read},
    client_api::{ApiError, Divided, Inspected},
    stage_copies::loss_of,
};
use gridspan_storage::input::divide_by_size;
use gridspan_transport::Fabric;

use super::{Held, HeldFile, Place, any_gateway, files_of};

/// Hides the round trips to the sites that hold the files.
const FILES_AT_ONCE: usize = 32;

/// Why there is no listing.
pub struct Trouble {
    pub error: ApiError,
    /// An intermediate job, and a site at which one of its outputs cannot be read.
    pub lost: Option<(JobId, Site)>,
}

impl From<ApiError> for Trouble {
    fn from(error: ApiError) -> Self {
        Self { error, lost: None }
    }
}

/// What is asked of all the files of one earlier job.
#[derive(Clone, Copy)]
struct Question<'a> {
    fabric: &'a Fabric,
    user: User,
    earlier: &'a Earlier,
    split: &'a Split,
    hashes_chunks: bool,
}

pub async fn list(
    fabric: &Fabric,
    user: User,
    all: &[Earlier],
    split: &Split,
    hashes_chunks: bool,
    needs_midpoints: bool,
) -> Result<Inspected, Trouble> {
    let mut inspected = Inspected::default();
    let mut listing = ListingWriter::default();
    for (index, earlier) in all.iter().enumerate() {
        let invalid = |why: &str| Trouble::from(ApiError::Invalid(format!("{earlier}: {why}")));
        if let Some(keeping) = earlier.keeping() {
            let rules = keeping.present_rules();
            let needs =
                Needs { sites: rules.sites.clone().unwrap_or_default(), ..Needs::default() };
            if let Some(why) = keeping.refusal(&Access::new(user, &needs)) {
                return Err(ApiError::Forbidden(format!("{earlier}: {why}")).into());
            }
            inspected.rules = inspected.rules.and(rules);
        }
        let stage = earlier.keeping().and_then(|keeping| keeping.stage.as_ref());
        let is_divided = stage.is_some_and(|stage| stage.split == *split);
        // A stage's own gathers were checked as it was made, but not against another input's.
        let needs_keys = all.len() > 1 && matches!(split, Split::Gathers(..));
        let split =
            if is_divided && !needs_keys && !needs_midpoints { &Split::File } else { split };
        let question = Question { fabric, user, earlier, split, hashes_chunks };
        let files = files_of(fabric, earlier).await?;
        if let Some(keeping) = earlier.keeping().filter(|_| earlier.is_intermediate()) {
            inspected.lineage.insert((earlier.job.clone(), keeping.dataset), version_of(&files));
        }
        let last = files.iter().rposition(|file| file.bytes() > 0).unwrap_or(0);
        let empty = files[..last].iter().position(|file| file.bytes() == 0);
        if let Some(number) = empty.filter(|_| *split == Split::File) {
            return Err(invalid(&format!(
                "output {number} is empty, and no chunk can be, so the later ones would not have their \
                 outputs' numbers. To have a chunk of each that is not, use --split bytes:{MAX_CHUNK_BYTES}"
            )));
        }
        let files = named(index, files, Survey::MAX_STRETCHES / all.len());
        let mut is_empty = true;
        let divisions = files.into_iter().map(move |(file, held)| question.divide(file, held));
        let mut divisions = stream::iter(divisions).buffered(FILES_AT_ONCE).boxed();
        while let Some((divided, digests)) = divisions.try_next().await? {
            let Divided { input, keys, midpoints } = divided;
            if input.runs.is_empty() {
                continue;
            }
            is_empty = false;
            if let Some(keys) = keys {
                let name = name_of(earlier, &input.file);
                match inspected.keys.last_mut() {
                    Some((last, of_file)) if is_divided && *last == name => of_file.append(&keys),
                    _ => inspected.keys.push((name, keys)),
                }
            }
            listing.push(&input);
            inspected.midpoints.extend(midpoints);
            inspected.digests.extend(digests);
        }
        if is_empty {
            return Err(invalid("it is empty"));
        }
    }
    Ok(Inspected { listing: listing.finish(), ..inspected })
}

fn version_of(files: &[HeldFile]) -> Digest {
    let outputs = Vec::from_iter(files.iter().map(|file| &file.held));
    Digest(blake3::hash(&gridspan_model::codec::encode(&outputs)).into())
}

/// Gives each file that is not empty its entry in the listing. The entries' sites only steer the
/// plan. They divide the files evenly among several holders, and change at most `stretches` times.
fn named(earlier: usize, files: Vec<HeldFile>, stretches: usize) -> Vec<(SiteFile, HeldFile)> {
    let holder =
        |(number, file): (usize, &HeldFile)| file.sites[number * file.sites.len() / files.len()];
    let sites = Vec::from_iter(files.iter().enumerate().map(holder));
    let is_fine = sites.chunk_by(PartialEq::eq).count() <= stretches;
    let group = if is_fine { 1 } else { sites.len().div_ceil(stretches.max(1)) };
    let entry = |(file, held): (usize, HeldFile)| {
        let site = sites[file - file % group];
        let stamp = Place { earlier, file }.stamp();
        (SiteFile { site, path: held.path.clone().into(), bytes: held.bytes(), stamp }, held)
    };
    files.into_iter().enumerate().filter(|(_, held)| held.bytes() > 0).map(entry).collect()
}

/// What a user is told that a file is. The chunks of one staged file have one name.
fn name_of(earlier: &Earlier, file: &SiteFile) -> PathBuf {
    PathBuf::from(match earlier.keeping() {
        None => earlier.to_string(),
        Some(keeping) if keeping.stage.is_some() => format!("{} in {earlier}", file.path.display()),
        Some(_) => format!("output {} of {earlier}", Place::of_stamp(file.stamp).file),
    })
}

impl Question<'_> {
    async fn divide(
        self,
        file: SiteFile,
        held: HeldFile,
    ) -> Result<(Divided, Vec<Digest>), Trouble> {
        let Self { fabric, user, earlier, split, hashes_chunks } = self;
        match (divide_by_size(&file, split), &held.held) {
            (Some(input), _) if !hashes_chunks => {
                return Ok((input.into(), Vec::new()));
            }
            (Some(input), Held::Kept { output, .. }) if input.chunks() == 1 => {
                return Ok((input.into(), vec![output.digest]));
            }
            _ => {}
        }
        let access = Arc::new(Access {
            held: Some(held.held.clone()),
            ..Access::new(user, &Needs::default())
        });
        let chunk = ChunkLocation { range: 0..file.bytes, header_bytes: 0, file };
        let call =
            Call::DivideHeld { whole: Read { chunk, access }, split: split.clone(), hashes_chunks };
        let mut trouble = "no site that holds it is in reach".to_owned();
        for gateway in Vec::from_iter(held.sites.iter().flat_map(|&site| any_gateway(fabric, site)))
        {
            let asking = async { calls::ask_in_bulk(fabric, gateway, &call).await };
            match asking.await {
                Ok(Ok(divided)) => return Ok(divided),
                Ok(Err(ApiError::Unavailable(why))) => trouble = why,
                Ok(Err(ApiError::Invalid(why) | ApiError::Forbidden(why))) => {
                    return Err(ApiError::Invalid(format!("{earlier}: {why}")).into());
                }
                Err(error) => trouble = format!("{gateway}: {error}"),
            }
        }
        if let (Some(keeping), Held::Kept { output, .. }) = (earlier.keeping(), held.held)
            && super::is_lost(fabric, user, keeping, output).await
        {
            return Err(ApiError::Invalid(loss_of(&keeping.job)).into());
        }
        let made = earlier.made.as_ref().filter(|_| earlier.is_intermediate());
        let lost = made.map(|made| (made.number, held.sites[0]));
        Err(Trouble { error: ApiError::Unavailable(format!("{earlier}: {trouble}")), lost })
    }
}
