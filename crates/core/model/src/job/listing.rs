//! A list of input files and their chunks, in compact pages that can be read one at a time.

use std::{borrow::Cow, ffi::OsStr, ops::Range, os::unix::ffi::OsStrExt};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{Input, Order, Run, SiteFile};
use crate::{ChunkSet, Site};

/// A page of about 25 kB: enough that a site seldom waits for one, and quick on the thinnest link.
const RUNS_A_PAGE: usize = 1024;

/// A gateway holds a chunk whole, and a node writes it to its scratch disk.
pub const MAX_CHUNK_BYTES: u64 = 1 << 36;

/// The system's own limit.
const MAX_PATH_BYTES: usize = 4096;

/// Input files in order, at about 25 bytes each.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub(super) pages: Vec<ByteBuf>,
}

/// Makes a [`Listing`]. The same files give the same bytes, however they were handed over.
#[derive(Default)]
pub struct ListingWriter {
    listing: Listing,
    page: Vec<u8>,
    runs_in_page: usize,
    previous_site: Option<Site>,
    previous_path: Vec<u8>,
}

/// One decoded page of a listing.
#[derive(Debug, Default)]
pub struct Page {
    segments: Vec<Segment>,
    /// For each segment, how many of the page's chunks come before its end.
    ends: Vec<u64>,
}

/// A file's chunks, or as many of them as one page has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    pub input: Input,
    /// Where in the file the first of them begins.
    pub offset: u64,
}

/// Where one chunk's bytes are.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChunkLocation {
    pub file: SiteFile,
    /// The file's first bytes, which are put in front of the range.
    pub header_bytes: u64,
    pub range: Range<u64>,
}

/// The error for bytes that are not a valid list of inputs.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("the list of the job's input files is malformed")]
pub struct Malformed;

/// A segment as it is stored: only what differs from the one before it in the page.
#[derive(Serialize, Deserialize)]
struct Entry {
    site: Option<Site>,
    shared_path_bytes: usize,
    rest_of_path: Vec<u8>,
    bytes: u64,
    stamp: [u8; 8],
    header_bytes: u64,
    offset: u64,
    runs: Vec<Run>,
}

impl ListingWriter {
    pub fn push(&mut self, input: &Input) {
        self.push_runs(input, input.header_bytes);
    }

    pub fn push_segment(&mut self, segment: &Segment) {
        self.push_runs(&segment.input, segment.offset);
    }

    fn push_runs(&mut self, input: &Input, mut offset: u64) {
        if input.runs.is_empty() {
            return self.push_entry(input, offset, &[]);
        }
        for runs in input.runs.chunks(RUNS_A_PAGE) {
            self.push_entry(input, offset, runs);
            offset += runs.iter().map(|run| run.bytes * run.repeat).sum::<u64>();
        }
    }

    fn push_entry(&mut self, input: &Input, offset: u64, runs: &[Run]) {
        if self.runs_in_page + runs.len().max(1) > RUNS_A_PAGE {
            self.end_page();
        }
        let SiteFile { site, ref path, bytes, stamp } = input.file;
        let path = path.as_os_str().as_bytes();
        let shared = path.iter().zip(&self.previous_path).take_while(|(a, b)| a == b).count();
        let entry = Entry {
            site: Some(site).filter(|&site| self.previous_site != Some(site)),
            shared_path_bytes: shared,
            rest_of_path: path[shared..].to_vec(),
            bytes,
            stamp: stamp.to_le_bytes(),
            header_bytes: input.header_bytes,
            offset,
            runs: runs.to_vec(),
        };
        let page = postcard::to_extend(&entry, std::mem::take(&mut self.page));
        self.page = page.expect("an entry can be encoded");
        self.runs_in_page += runs.len().max(1);
        (self.previous_site, self.previous_path) = (Some(site), path.to_vec());
    }

    fn end_page(&mut self) {
        let Self { mut listing, page, .. } = std::mem::take(self);
        listing.pages.extend(Some(page.into()).filter(|page: &ByteBuf| !page.is_empty()));
        self.listing = listing;
    }

    pub fn finish(mut self) -> Listing {
        self.end_page();
        self.listing
    }
}

impl Listing {
    /// Stands for tasks that have no input: one byte each, of a file with no name.
    pub fn of_tasks(site: Site, count: u64) -> Self {
        let file = SiteFile { site, path: Default::default(), bytes: count, stamp: 0 };
        let runs = vec![Run { bytes: 1, repeat: count }];
        Self::from_iter([Input { file, header_bytes: 0, runs }])
    }

    /// A listing of the `chosen` chunks alone, and how many chunks this one has.
    pub fn only(&self, chosen: &ChunkSet) -> Result<(Self, u64), Malformed> {
        let (mut writer, mut first) = (ListingWriter::default(), 0u64);
        for segment in self.segments() {
            let segment = segment?;
            let end = first.checked_add(segment.input.chunks()).ok_or(Malformed)?;
            for part in chosen.within(first..end) {
                writer.push_segment(&segment.part(part.start - first..part.end - first));
            }
            first = end;
        }
        Ok((writer.finish(), first))
    }

    /// The same chunks, as the leaves of a job with this order. It fails unless that fits them.
    pub(super) fn in_order(&self, order: &Order) -> Result<Cow<'_, Self>, Malformed> {
        if order.is_plain() {
            return Ok(Cow::Borrowed(self));
        }
        // Each segment, with the positions of its chunks.
        let mut segments = Vec::new();
        let mut chunks = 0u64;
        for segment in self.segments() {
            let segment = segment?;
            let end = chunks.checked_add(segment.input.chunks()).ok_or(Malformed)?;
            segments.push((chunks..end, segment));
            chunks = end;
        }
        order.fits(chunks).then_some(()).ok_or(Malformed)?;
        let mut writer = ListingWriter::default();
        for run in order.runs() {
            let first = segments.partition_point(|(own, _)| own.end <= run.start);
            for (own, segment) in
                segments[first..].iter().take_while(|(own, _)| own.start < run.end)
            {
                let places = run.start.saturating_sub(own.start)..run.end - own.start;
                writer.push_segment(&segment.part(places));
            }
        }
        Ok(Cow::Owned(writer.finish()))
    }

    /// How many it lists.
    pub fn chunks(&self) -> Result<u64, Malformed> {
        let add =
            |chunks: u64, page: &ByteBuf| Ok(chunks.saturating_add(Page::decode(page)?.count()));
        self.pages.iter().try_fold(0, add)
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// The files in order. One with very many chunks of different sizes comes in several segments.
    pub fn segments(&self) -> impl Iterator<Item = Result<Segment, Malformed>> {
        self.pages.iter().flat_map(|page| match Page::decode(page) {
            Ok(page) => page.segments.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    }
}

impl<T: std::borrow::Borrow<Input>> FromIterator<T> for Listing {
    fn from_iter<I: IntoIterator<Item = T>>(inputs: I) -> Self {
        let mut writer = ListingWriter::default();
        inputs.into_iter().for_each(|input| writer.push(input.borrow()));
        writer.finish()
    }
}

impl Page {
    /// Every chunk of a page that decodes lies inside its file.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, Malformed> {
        let (mut page, mut site, mut path) = (Self::default(), None, Vec::new());
        while !bytes.is_empty() {
            let entry: Entry;
            (entry, bytes) = postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
            path.truncate(entry.shared_path_bytes);
            path.extend(&entry.rest_of_path);
            site = entry.site.or(site);
            let file = SiteFile {
                site: site.ok_or(Malformed)?,
                path: OsStr::from_bytes(&path).into(),
                bytes: entry.bytes,
                stamp: u64::from_le_bytes(entry.stamp),
            };
            let input = Input { file, header_bytes: entry.header_bytes, runs: entry.runs };
            let segment = Segment { input, offset: entry.offset };
            if !segment.is_sound() || page.segments.len() == RUNS_A_PAGE {
                return Err(Malformed);
            }
            page.ends.push(page.count().saturating_add(segment.input.chunks()));
            page.segments.push(segment);
        }
        Ok(page)
    }

    /// How many chunks it has.
    pub fn count(&self) -> u64 {
        self.ends.last().copied().unwrap_or(0)
    }

    pub fn segments(&self) -> &[Segment] {
        &self.segments
    }

    /// Its chunks, in order.
    pub fn chunks(&self) -> impl Iterator<Item = ChunkLocation> {
        self.segments.iter().flat_map(Segment::chunks)
    }

    /// The chunk that has this many before it in the page.
    pub fn locate(&self, position: u64) -> Option<ChunkLocation> {
        let index = self.ends.partition_point(|&end| end <= position);
        let segment = self.segments.get(index)?;
        let mut skip = position - index.checked_sub(1).map_or(0, |before| self.ends[before]);
        for (offset, run) in segment.placed_runs() {
            if skip < run.repeat {
                return Some(segment.chunk_at(offset + skip * run.bytes, run.bytes));
            }
            skip -= run.repeat;
        }
        None
    }
}

impl ChunkLocation {
    /// As the kernel gets it.
    pub fn bytes(&self) -> u64 {
        self.header_bytes + (self.range.end - self.range.start)
    }
}

impl Segment {
    pub fn chunks(&self) -> impl Iterator<Item = ChunkLocation> {
        self.placed_runs().flat_map(move |(offset, run)| {
            (0..run.repeat).map(move |number| self.chunk_at(offset + number * run.bytes, run.bytes))
        })
    }

    /// Of all its chunks, each with the header in front.
    pub fn chunk_bytes(&self) -> u64 {
        let Input { header_bytes, ref runs, .. } = self.input;
        let each = runs.iter().map(|run| (header_bytes + run.bytes).saturating_mul(run.repeat));
        each.fold(0, u64::saturating_add)
    }

    /// Some of its chunks, by their places in it.
    fn part(&self, places: Range<u64>) -> Self {
        let (mut offset, mut runs, mut first) = (self.offset, Vec::new(), 0);
        for &Run { bytes, repeat } in &self.input.runs {
            let [start, end] =
                [places.start, places.end].map(|it| it.saturating_sub(first).min(repeat));
            offset += start * bytes;
            runs.extend((start < end).then(|| Run { bytes, repeat: end - start }));
            first += repeat;
        }
        let Input { ref file, header_bytes, .. } = self.input;
        Self { input: Input { file: file.clone(), header_bytes, runs }, offset }
    }

    fn placed_runs(&self) -> impl Iterator<Item = (u64, Run)> {
        self.input.runs.iter().scan(self.offset, |next, &run| {
            Some((std::mem::replace(next, *next + run.bytes * run.repeat), run))
        })
    }

    fn chunk_at(&self, start: u64, bytes: u64) -> ChunkLocation {
        let Input { ref file, header_bytes, .. } = self.input;
        ChunkLocation { file: file.clone(), header_bytes, range: start..start + bytes }
    }

    fn is_sound(&self) -> bool {
        let Input { ref file, header_bytes, ref runs } = self.input;
        let end = runs.iter().try_fold(self.offset, |offset, run| {
            let fits = run.bytes > 0 && run.repeat > 0;
            let end = offset.checked_add(run.bytes.checked_mul(run.repeat)?);
            end.filter(|_| fits)
        });
        runs.len() <= RUNS_A_PAGE
            && file.path.as_os_str().len() <= MAX_PATH_BYTES
            && file.path.to_str().is_some()
            && header_bytes <= self.offset
            && end.is_some_and(|end| end <= file.bytes)
    }
}

#[cfg(test)]
gridspan_schema::keep!(manifest_page, Fixed: Entry);
