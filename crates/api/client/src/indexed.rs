//! A survey in one state, whose trace headers give users their boxes and their batches.

use gridspan_model::{
    Digest, codec,
    job::{Divided, Headers, Input, Listing, ListingWriter, Split},
};
use gridspan_protocol::client_api::{Inspected, Inspection};
use gridspan_sources::Sources;
use gridspan_storage::input::FileSource;
use tempfile::TempDir;

use crate::{
    Client, Error, Location,
    local::{self, local_site},
    objects::own_sources,
    options::selection,
    survey::WantedInput,
};

/// The files of an input, as they were when they were divided.
///
/// Each method takes the client that reaches their sites, or `None` for this machine's own files.
#[derive(Clone, Debug)]
pub struct IndexedSurvey {
    inputs: Vec<Location>,
    split: Split,
    pub chunks: u64,
    /// Of the files' lengths, stamps and chunks.
    state: Digest,
    /// What its jobs take for its listing, if it has been [fixed](Self::fix).
    pub(crate) fixed: Option<Inspected>,
}

impl IndexedSurvey {
    /// Refuses what a job on the same input would refuse.
    pub async fn new(
        (inputs, split): (Vec<Location>, Split),
        client: Option<&Client>,
    ) -> Result<Self, Error> {
        let is_read =
            |input: &&Location| input.job().is_none() && (client.is_some() || input.site.is_none());
        if let Some(input) = inputs.iter().find(|input| !is_read(input)) {
            let why =
                "a survey is of files that a site exports, or with local=True of this machine's";
            return Err(Error::in_file(&input.path, why));
        }
        let site = client.map_or(local_site(), |client| client.site);
        let wanted = WantedInput::whole(selection(&inputs, &split, site));
        let (listing, keys) = match client {
            Some(client) => {
                client.list(&wanted, false).await?.map(|all| (all.listing, all.keys))?
            }
            None => {
                let divided = Own::new()?.divide(&inputs, &split)?;
                let keys = |Divided { input, keys, .. }: &Divided| {
                    Some((input.file.path.clone(), keys.clone()?))
                };
                let listing = divided.iter().map(|file| &file.input).collect();
                (listing, divided.iter().filter_map(keys).collect())
            }
        };
        let chunks = wanted.admit(&listing, &keys, &[])?.0.chunks();
        Ok(Self { inputs, split, chunks, state: state_of(&listing)?, fixed: None })
    }

    /// Lists the files once for all the jobs that are given the result. Such a job takes no notice of
    /// files that it does not read, and fails if one that it reads has changed.
    pub async fn fix(&self, client: &Client) -> Result<Self, Error> {
        let wanted = WantedInput::whole(selection(&self.inputs, &self.split, client.site));
        let listed = client.list(&wanted, false).await??;
        self.require_state(&listed.listing)?;
        Ok(Self { fixed: Some(listed), ..self.clone() })
    }

    /// What these words hold in each chunk. It is refused if the files have changed.
    pub async fn headers(
        &self,
        words: &[String],
        client: Option<&Client>,
    ) -> Result<Headers, Error> {
        Headers::require_room(self.chunks, words.len())
            .map_err(|why| Error::in_file(&self.inputs[0].path, why))?;
        let mut listing = ListingWriter::default();
        let mut headers = Headers::default();
        if let Some(client) = client {
            for (site, pattern) in selection(&self.inputs, &self.split, client.site).patterns {
                let inspection = Inspection {
                    site,
                    pattern,
                    split: self.split.clone(),
                    skips_silent_hosts: false,
                    hashes_chunks: false,
                    hashes_tiles: None,
                    header_words: words.into(),
                };
                let inspected = client.inspect(inspection).await?;
                for segment in inspected.listing.segments() {
                    listing.push_segment(&segment?);
                }
                headers.append(inspected.headers);
            }
        } else {
            let own = Own::new()?;
            for Divided { input, .. } in own.divide(&self.inputs, &self.split)? {
                headers.append(own.headers(&input, &self.split, words)?);
                listing.push(&input);
            }
        }
        self.require_state(&listing.finish()).map(|()| headers)
    }

    /// Chunks' numbers and boxes that were worked out from one state would mean other shots in another.
    pub(crate) fn require_state(&self, listing: &Listing) -> Result<(), Error> {
        let why = "the survey's files have changed since it was indexed, so its chunks and headers \
                   may be others now: make the `Survey` again";
        (state_of(listing)? == self.state).then_some(()).ok_or_else(|| Error::Invalid(why.into()))
    }
}

/// The files, objects and slabs that this machine reads by itself.
struct Own {
    files: FileSource,
    sources: Sources,
    _scratch: TempDir,
}

impl Own {
    fn new() -> Result<Self, Error> {
        let scratch = TempDir::with_prefix("gridspan-").map_err(Error::in_scratch)?;
        let sources = own_sources(local_site(), scratch.path());
        Ok(Self { files: FileSource::unrestricted(local_site()), sources, _scratch: scratch })
    }

    fn divide(&self, inputs: &[Location], split: &Split) -> Result<Vec<Divided>, Error> {
        let mut divided = Vec::new();
        for location in inputs {
            for file in local::find_input(&self.files, &self.sources, &location.path, split)? {
                divided.push(local::divide(&self.files, &self.sources, file, split)?);
            }
        }
        Ok(divided)
    }

    fn headers(&self, input: &Input, split: &Split, words: &[String]) -> Result<Headers, Error> {
        let headers = match local::is_assembled(&input.file) {
            true => self.sources.headers(input, split, words),
            false => self.files.headers(input, split, words),
        };
        headers.map_err(Error::Invalid)
    }
}

/// It leaves out the sites and the paths, so a local job finds the same state in the same files.
fn state_of(listing: &Listing) -> Result<Digest, Error> {
    let mut hasher = blake3::Hasher::new();
    for segment in listing.segments() {
        let segment = segment?;
        let Input { file, header_bytes, .. } = &segment.input;
        let mut offset = segment.offset;
        for run in &segment.input.runs {
            hasher.update(&codec::encode(&(file.bytes, file.stamp, header_bytes, offset, run)));
            offset += run.bytes * run.repeat;
        }
    }
    Ok(Digest(hasher.finalize().into()))
}
