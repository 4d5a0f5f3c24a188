//! A job's input: a summary in the job's description, and a manifest that lists the files.
//!
//! A manifest is the pages of a [`Listing`], then a table of the pages, then the [`Selection`]. A
//! small one rides in the description. A large one is a blob on the replicas, of which each site
//! reads the table and the pages of its own share.

use std::{borrow::Cow, ops::Range, path::PathBuf, sync::OnceLock};

use serde::{Deserialize, Serialize};

use super::{
    Blob, Earlier, Input, Lineage, Listing, Malformed, Order, Page, Source, Split, TraceFormat,
    runs::Runs,
};
use crate::{Chunk, ChunkSet, Digest, Site, cost::Costs};

/// A manifest this small, of about a hundred files, is put in the job's description. That saves
/// round trips to the replicas.
const MAX_INLINE_BYTES: usize = 2048;

/// Bounds a page and the table of pages. Real ones are a hundred times smaller.
const MAX_SECTION_BYTES: u64 = 8 << 20;

/// All that the scheduler and the site leaders know of a job's input. It does not grow with the
/// number of files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Survey {
    /// In the order of the combine tree's leaves, as the manifest is. Neighbours are at different sites.
    pub stretches: Vec<Stretch>,
    pub manifest: Manifest,
    /// If the job runs on only some of its input's chunks. The rest of the survey lists only those.
    #[serde(default)]
    pub subset: Option<Subset>,
    /// The chunks are numbered tasks, which are listed as [`Listing::of_tasks`] and never read.
    #[serde(default)]
    pub has_no_input: bool,
    /// The key of [`Split::Gathers`], so that a node can tell which gather a chunk is.
    #[serde(default)]
    pub gathers: Option<(TraceFormat, String)>,
    /// The jobs that have made the input, in order. The sites of its stretches are then only where
    /// the plan expects it to be read.
    #[serde(default)]
    pub earlier: Vec<Earlier>,
    /// Those of them that are intermediate.
    #[serde(default)]
    pub lineage: Lineage,
    #[serde(default)]
    pub order: Order,
    /// What its chunks would cost if that went by their sizes.
    #[serde(default)]
    pub sizes: Costs,
}

/// Chosen chunks of an input. The scheduler and the combine tree count them from 0, while kernels
/// and users know each by its number in the whole input.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subset {
    pub chosen: ChunkSet,
    /// How many chunks the whole input has.
    pub of: u64,
    /// `chosen` again, so that a chunk's number is found without counting from the first.
    #[serde(skip)]
    numbers: OnceLock<Runs>,
}

/// Consecutive chunks that one site holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stretch {
    pub site: Site,
    pub chunks: u64,
    /// Of those chunks, as the kernel gets them.
    pub bytes: u64,
}

/// Names the list of a job's input files. Its digest covers their paths, lengths and stamps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub blob: Blob,
    /// Where its [`PageTable`] is.
    pub table: Range<u64>,
    /// The [digest](Selection::digest) of the paths and the split that the user gave.
    pub selection: Digest,
    /// All its bytes, if they are few. Otherwise the replicas have them.
    #[serde(with = "serde_bytes")]
    pub inline: Option<Vec<u8>>,
}

/// What the user asked for, from which the input can be listed again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Selection {
    pub patterns: Vec<(Site, PathBuf)>,
    pub split: Split,
}

/// The index of a manifest's pages, by chunk.
pub struct PageTable(Vec<PageEntry>);

/// One page of a manifest: the chunks that it describes, and where it is.
#[derive(Clone, Debug, PartialEq)]
pub struct PageEntry {
    pub chunks: Range<Chunk>,
    pub bytes: Range<u64>,
}

impl Survey {
    /// A hundred times the largest night that is foreseen.
    pub const MAX_CHUNKS: u64 = 1 << 27;

    /// The most stretches that an input may have. Each run of its order may add one.
    pub const MAX_STRETCHES: usize = 1024;

    /// The survey, and its manifest's bytes, which must be saved unless they are inline.
    pub fn new(listing: &Listing, selection: &Selection) -> Result<(Self, Vec<u8>), Malformed> {
        let (mut stretches, mut sizes) = (Vec::<Stretch>::new(), Vec::new());
        let mut runs = Vec::new();
        for bytes in &listing.pages {
            let page = Page::decode(bytes)?;
            sizes.push((page.count(), bytes.len() as u64));
            for segment in page.segments() {
                let site = segment.input.file.site;
                if stretches.last().is_none_or(|last| last.site != site) {
                    stretches.push(Stretch { site, chunks: 0, bytes: 0 });
                }
                let last = stretches.last_mut().expect("one was just added");
                last.chunks = last.chunks.saturating_add(segment.input.chunks());
                last.bytes = last.bytes.saturating_add(segment.chunk_bytes());
                runs.extend(&segment.input.runs);
            }
        }
        let pages = Vec::from_iter(listing.pages.iter().map(|page| &page[..])).concat();
        let table_start = pages.len() as u64;
        let bytes = postcard::to_extend(&sizes, pages).map_err(|_| Malformed)?;
        let table = table_start..bytes.len() as u64;
        let bytes = postcard::to_extend(selection, bytes).map_err(|_| Malformed)?;
        let blob = Blob { digest: Digest(blake3::hash(&bytes).into()), bytes: bytes.len() as u64 };
        let inline = (bytes.len() <= MAX_INLINE_BYTES).then(|| bytes.clone());
        Ok((
            Self {
                stretches,
                manifest: Manifest { blob, table, selection: selection.digest(), inline },
                subset: None,
                has_no_input: false,
                earlier: Vec::new(),
                lineage: Lineage::new(),
                order: Order::default(),
                sizes: Costs::from_sizes(&runs),
                gathers: match &selection.split {
                    Split::Gathers(format, key) => Some((*format, key.clone())),
                    _ => None,
                },
            },
            bytes,
        ))
    }

    /// As [`new`](Self::new), for a job that may run on only some `chosen` chunks of the `listing`, and
    /// takes them in this `order`.
    pub fn choosing(
        listing: &Listing,
        selection: &Selection,
        chosen: Option<&ChunkSet>,
        order: Order,
    ) -> Result<(Self, Vec<u8>), String> {
        let malformed = |error: Malformed| error.to_string();
        let mut listing = Cow::Borrowed(listing);
        let mut subset = None;
        if let Some(chosen) = chosen {
            let (part, of) = listing.only(chosen).map_err(malformed)?;
            if let Some(beyond) = chosen.within(of..u64::MAX).next() {
                let last = of.saturating_sub(1);
                return Err(format!(
                    "--chunks: there is no chunk {}; choose from 0-{last}",
                    beyond.start
                ));
            }
            listing = Cow::Owned(part);
            subset = Some(Subset::new(chosen.clone(), of));
        }
        let listing = listing.in_order(&order).map_err(malformed)?;
        let (survey, manifest) = Self::new(&listing, selection).map_err(malformed)?;
        Ok((Self { subset, order, ..survey }, manifest))
    }

    /// What it would list of the whole input as that is now, if that has as many chunks as before.
    pub fn part_of(&self, whole: &Listing) -> Result<Listing, Malformed> {
        let chosen = self.subset.as_ref().map(|subset| whole.only(&subset.chosen)).transpose()?;
        let listing = chosen.as_ref().map_or(whole, |(listing, _)| listing);
        Ok(listing.in_order(&self.order)?.into_owned())
    }

    /// Holds the input to `--expect-chunks`.
    pub fn require_chunks(&self, expected: Option<u64>) -> Result<(), String> {
        Self::require_count(self.input_chunks(), expected)
    }

    /// The same for an input of so many `chunks`.
    pub fn require_count(chunks: u64, expected: Option<u64>) -> Result<(), String> {
        match expected.filter(|&expected| expected != chunks) {
            Some(expected) => Err(format!("--expect-chunks {expected}: the input has {chunks}")),
            None => Ok(()),
        }
    }

    /// Whether the input is files that only their own sites can read, and that may change.
    pub fn is_exported(&self) -> bool {
        !self.has_no_input && self.earlier.is_empty()
    }

    /// A survey of these files, named one by one, for tests and simulations.
    pub fn of(inputs: &[Input]) -> Self {
        let patterns = inputs.iter().map(|it| (it.file.site, it.file.path.clone())).collect();
        let selection = Selection { patterns, split: Split::File };
        Self::new(&inputs.iter().collect(), &selection).expect("the inputs are sound").0
    }

    pub fn chunks(&self) -> u64 {
        self.stretches.iter().map(|stretch| stretch.chunks).fold(0, u64::saturating_add)
    }

    pub fn bytes(&self) -> u64 {
        self.stretches.iter().map(|stretch| stretch.bytes).fold(0, u64::saturating_add)
    }

    /// The sites whose files are read. One may come several times.
    pub fn holders(&self) -> impl Iterator<Item = Site> {
        self.stretches.iter().filter(|_| self.is_exported()).map(|stretch| stretch.site)
    }

    /// The site of the stretch that has this chunk.
    pub fn site_of(&self, chunk: Chunk) -> Option<Site> {
        let mut end = 0;
        let reaches = |stretch: &&Stretch| {
            end += stretch.chunks;
            chunk < end
        };
        self.stretches.iter().find(reaches).map(|stretch| stretch.site)
    }

    /// The number by which kernels and users know a chunk of the job.
    pub fn number_of(&self, chunk: Chunk) -> u64 {
        let position = self.order.position_of(chunk);
        self.subset.as_ref().and_then(|subset| subset.numbers().get(position)).unwrap_or(position)
    }

    /// The job's chunk that users know by this number, if the job has it.
    pub fn chunk_numbered(&self, number: u64) -> Option<Chunk> {
        let position = match &self.subset {
            Some(subset) => subset.numbers().index_of(number),
            None => (number < self.chunks()).then_some(number),
        };
        position.map(|position| self.order.chunk_at(position))
    }

    /// As [`number_of`](Self::number_of), for several.
    pub fn numbers_of(&self, chunks: &ChunkSet) -> ChunkSet {
        let positions = self.order.positions_of(chunks);
        let Some(subset) = &self.subset else { return positions };
        positions.ranges().flat_map(|range| subset.numbers().at(range)).collect()
    }

    /// The number of each of the job's chunks, in the order of the leaves.
    pub fn leaf_numbers(&self) -> Vec<u64> {
        (0..self.chunks()).map(|chunk| self.number_of(chunk)).collect()
    }

    /// How many chunks the whole input has, which is what kernels are told.
    pub fn input_chunks(&self) -> u64 {
        self.subset.as_ref().map_or(self.chunks(), |subset| subset.of)
    }

    /// Where `site` gets its chunks. Tasks need nothing from another.
    pub fn sources_for(&self, site: Site) -> Vec<Source> {
        let own = || vec![Source { site, chunks: (0..self.chunks()).into() }];
        if self.has_no_input { own() } else { self.sources() }
    }

    pub fn sources(&self) -> Vec<Source> {
        let mut sources: Vec<Source> = Vec::new();
        let mut next = 0;
        for &Stretch { site, chunks, .. } in &self.stretches {
            let span = next..next + chunks;
            next = span.end;
            match sources.iter_mut().find(|source| source.site == site) {
                Some(source) => source.chunks.insert(span),
                None => sources.push(Source { site, chunks: span.into() }),
            }
        }
        sources
    }
}

impl Subset {
    pub fn new(chosen: ChunkSet, of: u64) -> Self {
        Self { chosen, of, numbers: OnceLock::new() }
    }

    fn numbers(&self) -> &Runs {
        self.numbers.get_or_init(|| self.chosen.ranges().collect())
    }
}

impl PartialEq for Subset {
    fn eq(&self, other: &Self) -> bool {
        self.chosen == other.chosen && self.of == other.of
    }
}

impl Selection {
    /// For an input that other jobs have made. It has no patterns, since its survey names those jobs.
    pub fn of_held(split: Split) -> Self {
        Self { patterns: Vec::new(), split }
    }

    /// `bytes` are those after a manifest's table.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(bytes).map_err(|_| Malformed)
    }

    pub fn digest(&self) -> Digest {
        let patterns = self.patterns.iter().map(|(site, path)| (site, path.as_os_str()));
        let bytes = postcard::to_stdvec(&(Vec::from_iter(patterns), &self.split));
        Digest(blake3::hash(&bytes.expect("names and bytes can be encoded")).into())
    }
}

impl Manifest {
    /// The blob that the replicas must keep, if there is one.
    pub fn stored(&self) -> Option<Blob> {
        self.inline.is_none().then_some(self.blob)
    }

    /// Whether its parts lie inside it.
    pub fn is_sound(&self) -> bool {
        let Self { blob, table, inline, .. } = self;
        let is_whole = |it: &Vec<u8>| it.len() <= MAX_INLINE_BYTES && it.len() as u64 == blob.bytes;
        table.start < table.end
            && table.end <= blob.bytes.min(table.start.saturating_add(MAX_SECTION_BYTES))
            && inline.as_ref().is_none_or(is_whole)
    }

    /// Reads the whole manifest back from its bytes.
    pub fn parse(&self, bytes: &[u8]) -> Result<(Listing, Selection), Malformed> {
        let part = |it: &Range<u64>| bytes.get(it.start as usize..it.end as usize).ok_or(Malformed);
        let table = PageTable::decode(self, part(&self.table)?)?;
        let pages =
            table.pages().iter().map(|page| part(&page.bytes).map(serde_bytes::ByteBuf::from));
        let selection = Selection::decode(part(&(self.table.end..self.blob.bytes))?)?;
        Ok((Listing { pages: pages.collect::<Result<_, _>>()? }, selection))
    }
}

impl PageTable {
    /// `bytes` are those at `manifest.table`.
    pub fn decode(manifest: &Manifest, bytes: &[u8]) -> Result<Self, Malformed> {
        let sizes: Vec<(u64, u64)> = postcard::from_bytes(bytes).map_err(|_| Malformed)?;
        let (mut pages, mut chunk, mut offset) = (Vec::new(), 0u64, 0);
        for (chunks, bytes) in sizes {
            if bytes > MAX_SECTION_BYTES || offset + bytes > manifest.table.start {
                return Err(Malformed);
            }
            let end = chunk.checked_add(chunks).ok_or(Malformed)?;
            pages.push(PageEntry { chunks: chunk..end, bytes: offset..offset + bytes });
            (chunk, offset) = (end, offset + bytes);
        }
        Ok(Self(pages))
    }

    pub fn pages(&self) -> &[PageEntry] {
        &self.0
    }

    pub fn page_of(&self, chunk: Chunk) -> Option<&PageEntry> {
        self.0.get(self.0.partition_point(|page| page.chunks.end <= chunk))
    }
}

#[cfg(test)]
gridspan_schema::keep!(manifest_selection, Fixed: Selection);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job::{ListingWriter, OrderedBy, Places, Run, SiteFile};

    fn input(site: &str, number: u64, runs: Vec<Run>) -> Input {
        let bytes = 7 + runs.iter().map(|run| run.bytes * run.repeat).sum::<u64>();
        let path = format!("/surveys/north-sea/shot-{number:07}.sgy").into();
        let file = SiteFile { site: site.parse().unwrap(), path, bytes, stamp: !number };
        Input { file, header_bytes: 7, runs }
    }

    fn selection() -> Selection {
        Selection { patterns: vec![("a".parse().unwrap(), "*".into())], split: Split::File }
    }

    /// A retry is told from a different job by these, also across an upgrade.
    #[test]
    fn the_digests_are_those_of_release_0_2_0() {
        let inputs = [0, 1].map(|number| input("a", number, vec![Run { bytes: 300, repeat: 2 }]));
        let manifest = Survey::new(&inputs.iter().collect(), &selection()).unwrap().0.manifest;
        assert_eq!(
            format!("{:?} {:?}", manifest.blob.digest, manifest.selection),
            "79e2152a8270 7c99e0aed309"
        );
    }

    #[test]
    fn every_chunk_is_found_from_the_table_and_its_own_page() {
        let uneven = (1..=3000).map(|bytes| Run { bytes, repeat: bytes % 3 + 1 }).collect();
        let mut inputs = vec![input("a", 0, uneven)];
        inputs.extend((1..2500).map(|n| input("b", n, vec![Run { bytes: n, repeat: 2 }])));
        let (survey, bytes) = Survey::new(&inputs.iter().collect(), &selection()).unwrap();
        let part = |range: &Range<u64>| &bytes[range.start as usize..range.end as usize];
        let table = PageTable::decode(&survey.manifest, part(&survey.manifest.table)).unwrap();
        let pages = table.pages().iter().map(|place| Page::decode(part(&place.bytes)).unwrap());
        let (pages, mut chunk): (Vec<_>, _) = (pages.collect(), 0);
        for input in &inputs {
            let mut start = input.header_bytes;
            for bytes in input.runs.iter().flat_map(|run| vec![run.bytes; run.repeat as usize]) {
                let place = table.page_of(chunk).unwrap();
                let page = &pages[table.pages().iter().position(|it| it == place).unwrap()];
                let found = page.locate(chunk - place.chunks.start).unwrap();
                assert_eq!((&found.file, found.range), (&input.file, start..start + bytes));
                (chunk, start) = (chunk + 1, start + bytes);
            }
        }
        assert_eq!((survey.chunks(), survey.stretches.len()), (chunk, 2));
        assert_eq!(table.page_of(chunk), None);

        let (listing, asked) = survey.manifest.parse(&bytes).unwrap();
        let mut copy = ListingWriter::default();
        listing.segments().for_each(|segment| copy.push_segment(&segment.unwrap()));
        assert_eq!(Survey::new(&copy.finish(), &asked).unwrap().0, survey);
    }

    #[test]
    fn a_subset_lists_the_chosen_chunks_where_they_lie_and_knows_their_numbers() {
        let runs = |n| vec![Run { bytes: 5, repeat: 4 }, Run { bytes: n, repeat: 3 }];
        let whole: Listing = (1..=3).map(|n| input("a", n, runs(n))).collect();
        let chunks = |listing: &Listing| {
            Vec::from_iter(listing.segments().flat_map(|it| Vec::from_iter(it.unwrap().chunks())))
        };
        let chosen = ChunkSet::from_iter([1..2, 3..6, 13..15, 20..21]);
        let (listing, of) = whole.only(&chosen).unwrap();
        let wanted = chosen.ranges().flatten().map(|it| chunks(&whole)[it as usize].clone());
        assert_eq!((chunks(&listing), of), (wanted.collect(), 21));

        let mut survey = Survey::new(&listing, &selection()).unwrap().0;
        survey.subset = Some(Subset::new(chosen, of));
        assert_eq!([0, 1, 4, 6].map(|chunk| survey.number_of(chunk)), [1, 3, 13, 20]);
        assert_eq!(survey.numbers_of(&(3..5).into()), ChunkSet::from_iter([5..6, 13..14]));
    }

    #[test]
    fn an_ordered_subset_lists_each_leaf_where_the_chunk_of_its_number_lies() {
        let runs = |n| vec![Run { bytes: 5, repeat: 4 }, Run { bytes: n, repeat: 3 }];
        let whole: Listing =
            (0..400).map(|n| input(["a", "b"][n / 200], n as u64, runs(9))).collect();
        let chunks = |listing: &Listing| {
            Vec::from_iter(
                listing.segments().flat_map(|part| Vec::from_iter(part.unwrap().chunks())),
            )
        };
        let text =
            String::from_iter((0..2800).map(|n| format!("{} {}\n", n % 50, n / 50 * 9 % 56)));
        let chosen = ChunkSet::from_iter((0..2800).step_by(10).map(|first| first..first + 7));
        let places = Places::parse(text.as_bytes()).unwrap();
        let order = Order::along(&places, Some(&chosen), OrderedBy::GivenPlaces);
        let (survey, bytes) = Survey::choosing(&whole, &selection(), Some(&chosen), order).unwrap();
        let survey: Survey = crate::codec::decode(&crate::codec::encode(&survey)).unwrap();
        assert!(!survey.order.is_plain() && survey.order.fits(1960) && !survey.order.fits(1961));

        let numbered = chunks(&whole);
        let leaves = chunks(&survey.manifest.parse(&bytes).unwrap().0);
        for (leaf, location) in (0..).zip(leaves) {
            let number = survey.number_of(leaf);
            assert_eq!(location, numbered[number as usize]);
            assert_eq!(survey.site_of(leaf), Some(location.file.site));
            assert_eq!(survey.chunk_numbered(number), Some(leaf));
        }
        let some = (100..300).map(|leaf| survey.number_of(leaf)).map(|number| number..number + 1);
        assert_eq!(survey.numbers_of(&(100..300).into()), some.collect());
        assert_eq!(survey.numbers_of(&(0..1960).into()), chosen);
        assert_eq!(survey.chunk_numbered(7), None);
    }

    #[test]
    fn a_description_does_not_grow_with_the_number_of_files() {
        let size = |files| {
            let inputs = (0..files).map(|n| input("a", n, vec![Run { bytes: 9, repeat: 1 }]));
            let (survey, manifest) = Survey::new(&inputs.collect(), &selection()).unwrap();
            assert!(survey.manifest.is_sound() && manifest.len() as u64 <= 100 + 25 * files);
            postcard::to_stdvec(&survey).unwrap().len()
        };
        assert!((0..200).all(|files| size(files) < MAX_INLINE_BYTES + 100));
        assert!(size(200_000) < 100);
    }

    #[test]
    fn chunks_that_are_empty_or_outside_their_file_are_malformed() {
        let changes: [fn(&mut Input); 4] = [
            |input| input.runs[0].repeat += 1,
            |input| input.runs[0].repeat = 0,
            |input| input.runs[0].bytes = 0,
            |input| input.header_bytes = u64::MAX / 2,
        ];
        for change in changes {
            let mut input = input("a", 0, vec![Run { bytes: 10, repeat: 10 }]);
            change(&mut input);
            assert_eq!(Survey::new(&[input].iter().collect(), &selection()), Err(Malformed));
        }
    }
}
