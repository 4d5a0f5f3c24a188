//! Separates a job's named results, which are saved end to end.

use std::{
    fs,
    io::{self, Seek, SeekFrom, Write},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use gridspan_model::job::{Output, Work, is_object};
use gridspan_storage::create_synced_folder;

use crate::{
    Error, JobStatus, OutputFile, Progress,
    formats::{Format, Target},
    overflow::{Carry, Overflow},
};

/// Writes each stretch of a job's saved bytes to a sink of its own, and drops the rest.
pub struct Splitter<W> {
    /// Ascending.
    parts: Vec<(Range<u64>, W)>,
    offset: u64,
    overflow: Arc<Overflow>,
    carry: Carry,
}

/// What `--output PATH` writes: that file, or for named results a folder with a file for each.
pub struct ResultFiles {
    files: Splitter<Target>,
    /// That of named results.
    folder: Option<PathBuf>,
    /// Dropped after the files' drafts.
    _made: Option<NewFolder>,
}

type Drafts = Vec<(Range<u64>, fs::File)>;

/// A folder that is removed again unless something has been kept in it.
pub(crate) struct NewFolder(pub PathBuf);

impl<W> Splitter<W> {
    /// With a sink for each named result, or with one for a job that has none.
    pub fn new(
        output: &Output,
        mut sink: impl FnMut(Option<&str>) -> Result<W, Error>,
    ) -> Result<Self, Error> {
        let named = output.named();
        if named.is_empty() {
            return Ok(Self::of(0..u64::MAX, sink(None)?).searching(output));
        }
        let parts = named.into_iter().map(|(it, bytes)| Ok((bytes, sink(Some(&it.name))?)));
        Ok(Self::with_parts(parts.collect::<Result<_, Error>>()?).searching(output))
    }

    pub fn of(bytes: Range<u64>, sink: W) -> Self {
        Self::with_parts(vec![(bytes, sink)])
    }

    fn with_parts(parts: Vec<(Range<u64>, W)>) -> Self {
        Self { parts, offset: 0, overflow: Arc::default(), carry: Carry::default() }
    }

    fn searching(self, output: &Output) -> Self {
        Self { overflow: Arc::new(Overflow::new(output)), ..self }
    }

    pub fn into_sinks(self) -> impl Iterator<Item = W> {
        self.parts.into_iter().map(|(_, sink)| sink)
    }

    /// As [`overflow_warning`](crate::overflow_warning), once the whole result has been written.
    pub fn overflow_warning(&self, progress: &Progress) -> Option<String> {
        self.overflow.warning(progress)
    }
}

impl<W: Write> Write for Splitter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let offset = self.offset;
        let until = |end: u64| &bytes[..(end - offset).min(bytes.len() as u64) as usize];
        let taken = match self.parts.iter_mut().find(|(part, _)| offset < part.end) {
            Some((part, sink)) if part.start <= offset => sink.write(until(part.end))?,
            Some((part, _)) => until(part.start).len(),
            None => bytes.len(),
        };
        self.carry.search(&self.overflow, offset, &bytes[..taken]);
        self.offset += taken as u64;
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.parts.iter_mut().try_for_each(|(_, sink)| sink.flush())
    }
}

impl ResultFiles {
    /// For a result that has no `--shape`. A pipe, a device or standard output takes all the results, end to end.
    pub fn create(path: &Path, output: &Output) -> Result<Self, Error> {
        Self::with_shape(path, output, None)
    }

    /// The same for a result that may have one. The path's ending then chooses a format.
    pub fn with_shape(path: &Path, output: &Output, shape: Option<&[u64]>) -> Result<Self, Error> {
        let format = Format::of(path, output, shape);
        let is_one = output.named().is_empty() || OutputFile::is_stream(path);
        if is_one || !matches!(format, Format::Bare) {
            let files = Splitter::of(0..u64::MAX, Target::create(path, &format)?).searching(output);
            return Ok(Self { files, folder: None, _made: None });
        }
        let file =
            |name: Option<&str>| Target::create(&path.join(name.unwrap_or_default()), &format);
        if is_object(path) {
            return Ok(Self { files: Splitter::new(output, file)?, folder: None, _made: None });
        }
        OutputFile::require_here(path)?;
        let make = || fs::create_dir(path).map(|()| NewFolder(path.into()));
        let made = (!path.is_dir()).then(make).transpose().map_err(|error| {
            let advice = "the job writes a file for each of its results, so name a folder";
            Error::in_file(path, format!("{}: {advice}", error.kind()))
        })?;
        Ok(Self { files: Splitter::new(output, file)?, folder: Some(path.into()), _made: made })
    }

    pub fn is_special(&self) -> bool {
        self.files
            .parts
            .iter()
            .any(|(_, target)| matches!(target, Target::File(file, _) if file.is_special()))
    }

    /// Whether all are ordinary files of the result's bare bytes, which may then come in any order.
    pub(crate) fn takes_any_order(&self) -> bool {
        self.files
            .parts
            .iter()
            .all(|(_, target)| matches!(target, Target::File(file, 0) if !file.is_special()))
    }

    /// Says how many bytes will be written.
    pub(crate) fn expect(&mut self, bytes: u64) -> Result<(), Error> {
        self.files.parts.iter_mut().try_for_each(|(part, target)| {
            target.expect(part.end.min(bytes).saturating_sub(part.start))
        })
    }

    /// As [`overflow_warning`](crate::overflow_warning), once the whole result has been written.
    pub fn overflow_warning(&self, progress: &Progress) -> Option<String> {
        self.files.overflow_warning(progress)
    }

    /// For bytes that are written straight to the drafts.
    pub(crate) fn overflow(&self) -> Arc<Overflow> {
        self.files.overflow.clone()
    }

    /// From now on a pipe gets each byte as it is written, and no draft is kept.
    pub(crate) fn write_through(&mut self) -> Result<(), Error> {
        self.files.parts.iter_mut().try_for_each(|(_, target)| match target {
            Target::File(file, _) => file.write_through(),
            _ => Ok(()),
        })
    }

    /// The drafts, each with its part of the `wanted` bytes, and the first one's path.
    pub(crate) fn resumable_drafts(
        &mut self,
        wanted: &Range<u64>,
    ) -> io::Result<(PathBuf, Drafts)> {
        let mut drafts = Vec::new();
        let mut first_path = None;
        for (part, target) in &mut self.files.parts {
            let output = target.as_bare_file().expect("it takes any order");
            let [start, end] = [part.start, part.end].map(|at| wanted.start.saturating_add(at));
            output.make_resumable();
            first_path.get_or_insert_with(|| output.draft().path().to_owned());
            drafts.push((start..end.min(wanted.end), output.draft().as_file().try_clone()?));
        }
        Ok((first_path.expect("a result has a file"), drafts))
    }

    /// Syncs the files and gives them their names.
    pub fn keep(self) -> Result<(), Error> {
        Target::keep_together(self.files.into_sinks())?;
        // It may have been made just now, or by a command that was killed.
        self.folder.iter().try_for_each(|folder| {
            create_synced_folder(folder).map_err(|error| Error::in_file(folder, error))
        })
    }

    /// For a single result that is only to be read: opens it, and removes its draft's name.
    pub(crate) fn into_unnamed(self) -> io::Result<fs::File> {
        match self.files.into_sinks().next() {
            Some(Target::File(file, _)) => file.into_unnamed(),
            _ => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    /// As [`keep`](Self::keep). Returns these very files for reading, whatever takes their names next. Each
    /// stands at its first cell. There is none for a Zarr group or an object.
    pub fn keep_and_open(self) -> Result<Vec<fs::File>, Error> {
        let open = |(_, target): &(_, Target)| match target {
            Target::File(file, header_bytes) => Some(file.reader().and_then(|mut reader| {
                reader.seek(SeekFrom::Start(*header_bytes)).map(|_| reader)
            })),
            _ => None,
        };
        let readers = self.files.parts.iter().filter_map(open);
        let readers = readers.collect::<io::Result<_>>().map_err(Error::unwritable)?;
        self.keep().map(|()| readers)
    }
}

impl Write for ResultFiles {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.files.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.files.flush()
    }
}

impl Drop for NewFolder {
    fn drop(&mut self) {
        let _ = fs::remove_dir(&self.0);
    }
}

/// What the job's kernels write. An MPI job saves plain bytes.
pub fn output_kind(status: &JobStatus) -> &Output {
    match &status.spec.work {
        Work::Divisible(work) => &work.output,
        Work::Mpi(_) => &Output::Concat,
    }
}

/// That of the job's single result, if it was given one.
pub fn shape_of(status: &JobStatus) -> Option<&[u64]> {
    status.spec.work.divisible()?.shape.as_deref()
}

/// Where the result of this name is in what the job saves.
pub fn find_result(status: &JobStatus, name: &str) -> Result<Range<u64>, Error> {
    output_kind(status).find(&status.spec.name, name).map_err(Error::Invalid)
}

/// Where these bytes of the result of this name, or else of all that the job saves, are in that.
pub fn find_range(
    status: &JobStatus,
    name: Option<&str>,
    start: u64,
    end: Option<u64>,
) -> Result<Range<u64>, Error> {
    let id = &status.spec.name;
    if matches!(status.spec.work, Work::Mpi(_)) {
        return Err(Error::Invalid(format!("the result of job {id} is a folder: fetch all of it")));
    }
    let whole = match name {
        Some(name) => find_result(status, name)?,
        None => 0..crate::Client::output_of(status)?.bytes,
    };
    let length = whole.end - whole.start;
    match end.unwrap_or(length) {
        end if start <= end && end <= length => Ok(whole.start + start..whole.start + end),
        end => Err(Error::Invalid(format!(
            "the bytes {start}:{end} do not lie in that result of job {id}, which has {length}"
        ))),
    }
}
