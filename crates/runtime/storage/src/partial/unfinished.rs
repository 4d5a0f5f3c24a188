//! The partials of a job that has no result yet: previewed, or handed to the job that resumes it.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Seek, Write},
    path::Path,
};

use gridspan_model::{ChunkSet, Digest, InputDigest, JobId, PartialId, job::Blob};

use super::{Error, Partials, Steps, finish, format::Partial, source::Source};

impl Partials {
    /// The partials whose indexes are sound, and what each was computed from.
    pub fn inventory(&self) -> io::Result<Vec<(PartialId, InputDigest)>> {
        let describe =
            |id| Some((id, self.open_file(id, self.source(id).ok()?).ok()?.contents().inputs));
        Ok(self.list_all()?.into_iter().filter_map(describe).collect())
    }

    /// With those on the replica's other hosts.
    fn list_all(&self) -> io::Result<Vec<PartialId>> {
        let others = self.elsewhere.iter().flat_map(|hosts| hosts.list(self.job));
        let all = BTreeSet::from_iter(others.filter(|&id| self.tree.has(id)).chain(self.list()?));
        Ok(all.into_iter().collect())
    }

    /// Moves here those of the `wanted` partials that an earlier job left in `folder`. One that is
    /// caught half way by a crash fails its check, and is computed again.
    pub fn inherit(&self, folder: &Path, job: JobId, wanted: &[(PartialId, InputDigest)]) {
        let take = |&(id, inputs): &(PartialId, InputDigest)| {
            let path = folder.join(id.to_string());
            let file = File::options().read(true).write(true).open(&path).ok()?;
            let partial =
                Partial::open(file, job, id).filter(|it| it.contents().inputs == inputs)?;
            fs::rename(&path, self.path(id)).and_then(|()| partial.reseal(self.job)).ok()
        };
        wanted.iter().filter(|(id, _)| self.tree.has(*id)).for_each(|it| _ = take(it));
    }

    /// As [`inherit`](Self::inherit), from a job that keeps its own. It copies only the partials that
    /// there is room for.
    pub fn inherit_copies(&self, folder: &Path, job: JobId, wanted: &[(PartialId, InputDigest)]) {
        let take = |&(id, inputs): &(PartialId, InputDigest)| {
            let mut original = File::open(folder.join(id.to_string())).ok()?;
            (!self.path(id).exists()).then_some(())?;
            let (mut copy, _claim) = self.scratch_for(original.metadata().ok()?.len()).ok()?;
            io::copy(&mut original, copy.as_file_mut()).ok()?;
            let partial = Partial::open(copy.reopen().ok()?, job, id);
            partial.filter(|it| it.contents().inputs == inputs)?.reseal(self.job).ok()?;
            copy.persist(self.path(id)).ok()
        };
        wanted.iter().filter(|(id, _)| self.tree.has(*id)).for_each(|it| _ = take(it));
    }

    /// Writes the result as it would be without the chunks that are not here, and returns those.
    pub fn preview(&self, mut result: &File) -> Result<ChunkSet, Error> {
        let claim = self.claim(result, self.result_bytes().unwrap_or(0))?;
        let begin =
            || result.set_len(0).and_then(|()| result.rewind()).map(|()| claim.writer(result));
        self.preview_into(&ChunkSet::default(), begin).map(|(missing, _)| missing)
    }

    /// The same into a writer from `begin`, which is asked for another if a partial proves damaged.
    /// It leaves out the partials that have any of the `unwanted` chunks.
    pub fn preview_into<W: Write>(
        &self,
        unwanted: &ChunkSet,
        mut begin: impl FnMut() -> io::Result<W>,
    ) -> Result<(ChunkSet, W), Error> {
        self.with_sound_parts(unwanted, |parts, steps, missing| {
            let mut result = begin()?;
            finish::write_result(self, parts, steps, &mut result)?;
            Ok((missing, result))
        })
    }

    /// For a disk that has no room for it, the preview is made twice from the same open parts: first to
    /// `announce` its digest and the chunks that it lacks, and then into the writer that this gives.
    pub fn preview_twice<W: Write>(
        &self,
        announce: impl FnOnce(Blob, ChunkSet) -> W,
    ) -> Result<(), Error> {
        let mut announce = Some(announce);
        self.with_sound_parts(&ChunkSet::default(), |parts, steps, missing| {
            let mut hasher = blake3::Hasher::new();
            let bytes = finish::write_result(self, parts, steps, &mut hasher)?;
            let blob = Blob { digest: Digest(hasher.finalize().into()), bytes };
            let result = announce.take().expect("nothing is tried again after it")(blob, missing);
            Ok(finish::write_result(self, parts, steps, result).map(drop))
        })?
    }

    /// Tries `make` again without each part that proves damaged.
    fn with_sound_parts<T>(
        &self,
        unwanted: &ChunkSet,
        mut make: impl FnMut(&[Partial], &Steps, ChunkSet) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut damaged = BTreeSet::new();
        loop {
            let parts = self.largest_parts(|id| {
                !damaged.contains(&id) && !unwanted.touches(&self.tree.span(id))
            })?;
            let held: ChunkSet = parts.iter().map(|&(id, _)| self.tree.span(id)).collect();
            let missing = ChunkSet::from(0..self.tree.chunks()).without(&held);
            let opened = self.open_parts(self.tree.root(), parts, &missing);
            match opened.and_then(|(parts, steps)| make(&parts, &steps, missing)) {
                Err(Error::Unreadable(id)) if damaged.insert(id) => {}
                other => return other,
            }
        }
    }

    /// Ascending and disjoint. They are open, so that it does no harm if they are combined
    /// meanwhile.
    fn largest_parts(
        &self,
        is_usable: impl Fn(PartialId) -> bool,
    ) -> io::Result<Vec<(PartialId, Source)>> {
        let mut ids = self.list_all()?;
        ids.sort_by_key(|id| (id.first_chunk(), u8::MAX - id.level));
        let (mut parts, mut next) = (Vec::new(), 0);
        for id in ids.into_iter().filter(|&id| is_usable(id)) {
            if id.first_chunk() >= next
                && let Ok(file) = self.source(id)
            {
                parts.push((id, file));
                next = self.tree.span(id).end;
            }
        }
        Ok(parts)
    }
}
