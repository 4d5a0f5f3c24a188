//! Works out what an `--incremental` job can reuse. [`gridspan_protocol::series`] says how.

use std::{
    collections::{BTreeMap, BTreeSet},
    os::unix::ffi::OsStrExt,
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use gridspan_model::{
    Chunk, ChunkSet, Digest, InputDigest, Needs, codec,
    job::{
        Boxes, ChunkLocation, Divisible, Kernel, NamedFile, Origin, Region, SiteFile, Split, Tiling,
    },
};
use gridspan_protocol::{
    client_api::Inspection,
    recovery::Inheritance,
    request::{Request, Response},
    series::{Candidates, Earlier, Key, Keys, Reuse},
};
use gridspan_storage::input::{FileSource, is_glob};

use crate::{
    Client, Error, ValidJob,
    client::unexpected,
    describe::Described,
    installations::{Comparison, OwnPrograms, Purpose},
};

/// If more input files than this are in doubt, one pass over all of them is quicker than a request
/// for each.
const MOST_FILES_ONE_BY_ONE: usize = 256;
const FILES_AT_ONCE: usize = 16;

/// What one of a job's files holds.
struct Contents {
    /// Of all its bytes.
    digest: Digest,
    cropped: Option<Cropped>,
}

/// Tells what any box of an array holds, to the nearest small tile.
struct Cropped {
    boxes: Boxes,
    tiling: Tiling,
    /// For each tile, and for the end: the sum of the digests of all tiles before it.
    sums: Vec<u128>,
}

impl Client {
    /// `None` unless the job is a new one in a series.
    pub(crate) async fn reuse(
        &self,
        job: &ValidJob,
        described: &Described,
    ) -> Result<Option<Reuse>, Error> {
        let Described { work, listing, rules, programs, .. } = described;
        let Some(name) = &work.series else { return Ok(None) };
        if job.is_named && self.find(&job.id).await?.is_some() {
            return Ok(None);
        }
        if !rules.keep {
            return Ok(Some(Reuse {
                keys: None,
                inheritance: None,
                file_digests: BTreeSet::new(),
            }));
        }
        let (series, files) = tokio::try_join!(
            self.read(Request::Series(name.clone())),
            try_join_all(work.files.iter().map(|file| self.contents(job, work, file))),
        )?;
        let Response::Series(series) = series else { return Err(unexpected(series)) };
        let mut chunks = Vec::new();
        for segment in listing.segments() {
            chunks.extend(segment?.chunks());
        }
        let keys =
            keys(work, &chunks, &files, common_digest(job, work, &files, series.revocations));
        let trusts_stamps = !work.needs.verifies_input;
        let offers =
            series.jobs.iter().map(|earlier| self.offer(earlier, &keys, programs, trusts_stamps));
        let offers = try_join_all(offers).await?.into_iter().flatten().collect();
        let inheritance = self.settle(job, work, &chunks, offers).await?;
        let exported =
            work.file_ids().filter(|&id| matches!(work.file(id).origin, Origin::Exported(_)));
        Ok(Some(Reuse {
            keys: Some(Arc::new(Keys::of(&keys, trusts_stamps))),
            inheritance: inheritance.map(Arc::new),
            file_digests: exported.map(|id| (id, files[id.0].digest)).collect(),
        }))
    }

    /// Whether the job is in a series that an earlier release began, and says nothing of its order.
    pub(crate) async fn continues_unstated_order(&self, job: &ValidJob) -> Result<bool, Error> {
        let Some(name) = job.series.as_ref().filter(|_| job.order.may_give_way()) else {
            return Ok(false);
        };
        match self.read(Request::Series(name.clone())).await? {
            Response::Series(series) => Ok(series.has_unstated_order),
            other => Err(unexpected(other)),
        }
    }

    async fn contents(
        &self,
        job: &ValidJob,
        work: &Divisible,
        file: &NamedFile,
    ) -> Result<Contents, Error> {
        let crop = job.crops.iter().find(|crop| crop.name == file.name);
        // The whole file is hashed before its tiles. The job checks that it is still the same, and
        // so it was when the tiles were hashed.
        let digest = match &file.origin {
            Origin::Uploaded(blob) => blob.digest,
            Origin::Exported(file) => self.inspect_again(file).await?.1,
        };
        let Some(crop) = crop else { return Ok(Contents { digest, cropped: None }) };
        let tiling = crop.tiling.fine();
        let tiles = match &file.origin {
            Origin::Exported(file) => {
                self.digests_of(file, Split::File, Some(tiling.clone())).await?
            }
            Origin::Uploaded(blob) => {
                self.uploaded_tiles(job, &file.name, blob.digest, &tiling).await?
            }
        };
        if tiles.len() as u64 != tiling.tiles() {
            return Err(Error::Invalid(format!("--crop {}: it names no single file", file.name)));
        }
        let mut sums = vec![0u128];
        for (number, digest) in (0u64..).zip(tiles) {
            let own = blake3::keyed_hash(&digest.0, &number.to_le_bytes());
            let own = u128::from_le_bytes(own.as_bytes().as_chunks().0[0]);
            sums.push(sums[number as usize].wrapping_add(own));
        }
        Ok(Contents {
            digest,
            cropped: Some(Cropped { boxes: crop.boxes(&work.survey)?, tiling, sums }),
        })
    }

    /// A saved result is not on this machine, so each of its tiles counts as changed if any has.
    async fn uploaded_tiles(
        &self,
        job: &ValidJob,
        name: &str,
        digest: Digest,
        tiling: &Tiling,
    ) -> Result<Vec<Digest>, Error> {
        let Some((_, path)) = job.own_files().into_iter().find(|(own, _)| own == name) else {
            return Ok(vec![digest; tiling.tiles() as usize]);
        };
        let (source, tiling) = (FileSource::unrestricted(self.site), tiling.clone());
        let hash = move || {
            let file = source.describe(path)?;
            let tiles = source.hash_tiles(&file, &tiling)?;
            let changed =
                format!("{}: it has changed while it was being read", file.path.display());
            (source.hash(&file)? == digest).then_some(tiles).ok_or(changed)
        };
        tokio::task::spawn_blocking(hash)
            .await
            .expect("hashing does not panic")
            .map_err(Error::Invalid)
    }

    /// Those of the file's chunks, or of its tiles. It must still be as it was listed.
    async fn digests_of(
        &self,
        file: &SiteFile,
        split: Split,
        hashes_tiles: Option<Tiling>,
    ) -> Result<Vec<Digest>, Error> {
        let (site, pattern) = (file.site, file.path.clone());
        let what = Inspection {
            site,
            pattern,
            split,
            skips_silent_hosts: false,
            hashes_chunks: true,
            hashes_tiles,
            header_words: Vec::new(),
        };
        let inspected = self.inspect(what).await?;
        match inspected.listing.segments().next().transpose()? {
            Some(segment) if segment.input.file == *file => Ok(inspected.digests),
            _ => Err(Error::in_file(&file.path, "it has changed while it was being read")),
        }
    }

    /// `None` if the earlier job is gone, or what it used of the sites' installations may have changed.
    async fn offer(
        &self,
        earlier: &Earlier,
        keys: &[Key],
        programs: &OwnPrograms,
        trusts_stamps: bool,
    ) -> Result<Option<Candidates>, Error> {
        let asking = async {
            let status = self.salvaged(&earlier.name).await?;
            let comparing = self.compare_installations(&status, programs, Purpose::Reuse);
            let (kept, comparison) = tokio::try_join!(self.kept_work(&earlier.name), comparing)?;
            let is_usable = kept.job == earlier.job && matches!(comparison, Comparison::Same);
            Ok(is_usable.then_some(kept.partials))
        };
        match asking.await {
            Ok(kept) => Ok(kept.map(|kept| earlier.candidates(kept, keys, trusts_stamps))),
            Err(Error::Invalid(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Has the chunks that are in doubt hashed where they lie. `chunks` are the whole input's.
    async fn settle(
        &self,
        job: &ValidJob,
        work: &Divisible,
        chunks: &[ChunkLocation],
        offers: Vec<Candidates>,
    ) -> Result<Option<Inheritance>, Error> {
        let numbers = work.survey.leaf_numbers();
        let mut digests = BTreeMap::<u64, Digest>::new();
        let mut files = Vec::new();
        let in_doubt = offers.iter().fold(ChunkSet::default(), |all, it| all.with(&it.in_doubt));
        if in_doubt.is_empty() {
            return Ok(Candidates::best(offers, |_| None));
        }
        let (in_doubt, mut first) = (work.survey.numbers_of(&in_doubt), 0);
        for own in chunks.chunk_by(|one, next| one.file == next.file) {
            let end = first + own.len() as u64;
            files.extend(in_doubt.touches(&(first..end)).then_some((first, &own[0].file)));
            first = end;
        }
        let is_plain = |(_, file): &(u64, &SiteFile)| !is_glob(&file.path);
        if job.tasks.is_some() || files.len() > MOST_FILES_ONE_BY_ONE || !files.iter().all(is_plain)
        {
            let now = self.list(&job.wanted_input(self.site), true).await??;
            digests.extend(numbers.iter().copied().zip(work.survey.order.arrange(now.digests)));
        } else {
            let hash = async |(first, file)| {
                let digests = self.digests_of(file, job.split.clone(), None).await?;
                Ok::<_, Error>((first..).zip(digests))
            };
            let hashed = stream::iter(Vec::from_iter(files.into_iter().map(hash)))
                .buffer_unordered(FILES_AT_ONCE);
            digests.extend(hashed.try_collect::<Vec<_>>().await?.into_iter().flatten());
        }
        Ok(Candidates::best(offers, |chunk: Chunk| digests.get(&numbers[chunk as usize]).copied()))
    }
}

/// Stands for what all of the job's kernels see alike.
fn common_digest(
    job: &ValidJob,
    work: &Divisible,
    files: &[Contents],
    revocations: Digest,
) -> Digest {
    let kernel = Kernel { timeout: None, ..work.kernel.clone() };
    let needs = Needs { verifies_input: false, ..work.needs.clone() };
    let named =
        work.files.iter().map(|file| &file.name).zip(files.iter().map(|it| Some(it.digest)));
    let whole = BTreeMap::from_iter(named.filter(|(name, _)| work.is_given_whole(name)));
    let arrays = BTreeMap::from_iter(work.crops.iter().map(|crop| (&crop.name, &crop.tiling)));
    let names = work.files.iter().map(|file| (&file.name, file.given_as().as_bytes()));
    let names = BTreeMap::from_iter(names);
    let all = (
        kernel,
        needs,
        (&work.acceptance, &work.output, &job.split),
        whole,
        arrays,
        revocations,
        names,
    );
    Digest(blake3::hash(&codec::encode(&all)).into())
}

/// The key of each of the job's chunks. `chunks` are the whole input's.
fn keys(
    work: &Divisible,
    chunks: &[ChunkLocation],
    files: &[Contents],
    common: Digest,
) -> Vec<Key> {
    let key = |number: u64| {
        let ChunkLocation { file, header_bytes, range } = &chunks[number as usize];
        let mut setting = blake3::Hasher::new_keyed(&common.0);
        for (named, contents) in work.files.iter().zip(files) {
            if let Some(cropped) = &contents.cropped {
                let region = cropped.boxes.of(number);
                setting.update(&codec::encode(&(
                    &named.name,
                    region,
                    cropped.sum_over(region).to_le_bytes(),
                )));
            }
        }
        setting.update(file.path.file_name().unwrap_or_default().as_bytes());
        if let Some(slab) = gridspan_model::job::Slab::at(&file.path) {
            setting.update(slab.array.file_name().unwrap_or_default().as_bytes());
        }
        let stamp = blake3::hash(&codec::encode(&(file.site, file.stamp, header_bytes, range)));
        (setting.finalize(), stamp)
    };
    // A chunk has both its number and its place in the tree.
    let placed = (0..).zip(work.survey.leaf_numbers()).map(|(chunk, number)| {
        let (setting, stamp) = key(number);
        let setting = blake3::keyed_hash(setting.as_bytes(), &number.to_le_bytes());
        let [setting, stamp] =
            [setting, stamp].map(|hash| InputDigest::of(chunk, Digest(hash.into())));
        Key { setting, stamp }
    });
    placed.collect()
}

impl Cropped {
    fn sum_over(&self, region: &Region) -> u128 {
        let runs = self.tiling.tiles_of(region);
        let sums =
            runs.map(|run| self.sums[run.end as usize].wrapping_sub(self.sums[run.start as usize]));
        sums.fold(0, u128::wrapping_add)
    }
}
