//! Brings home the result of a job that collects files: an archive, which is fetched whole and then unpacked.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use gridspan_collect::{Globs, Replaced, Staged, Uncollected};
use gridspan_model::job::{Collecting, Divisible, Output};

use crate::{Client, Error, JobStatus, OutputFile, ResultFiles, ValidJob, results::NewFolder};

/// Where a job's collected files and its kernels' standard outputs go.
#[derive(Clone, Debug)]
pub struct Destination {
    collecting: Collecting,
    allows_empty: bool,
    folder: PathBuf,
    /// The file that takes the standard outputs, if the user has named one.
    printed: Option<PathBuf>,
}

/// A job's archive on its way. Dropping it leaves the user's folder as it was.
pub struct CollectedFiles {
    /// Takes the job's result.
    pub archive: ResultFiles,
    printed: Option<OutputFile>,
    destination: Destination,
    /// Dropped after the drafts.
    _made: Option<NewFolder>,
}

/// What a user is told once a job's files are in their places.
#[derive(Clone, Debug)]
pub struct Delivered {
    pub files: u64,
    pub folder: PathBuf,
    pub warnings: Vec<String>,
    /// Set if the job cannot have done what it was meant to, since no file has come of it.
    pub shortfall: Option<Error>,
}

impl Destination {
    /// For a job that exists. `None` if it collects nothing. `own` is the user's folder.
    pub fn of(work: &Divisible, own: &Path, output: Option<&Path>) -> Option<Self> {
        let collecting = work.kernel.collecting.as_ref()?;
        Some(Self::new(collecting, work.acceptance.allowed.empty, own, output))
    }

    /// For a job that is about to be submitted.
    pub fn of_new(job: &ValidJob) -> Option<Self> {
        let collecting = job.kernel.collecting.as_ref()?;
        let output = job.output_path.as_deref();
        Some(Self::new(collecting, job.acceptance.allowed.empty, &job.folder, output))
    }

    /// `--output` names the folder if files are all that the job was asked for, and otherwise a file.
    fn new(collecting: &Collecting, allows_empty: bool, own: &Path, output: Option<&Path>) -> Self {
        let (folder, printed) = match output {
            Some(folder) if !collecting.is_reduced && !collecting.globs.is_empty() => {
                (folder, None)
            }
            printed => (own, printed.map(Path::to_owned)),
        };
        let folder = std::path::absolute(folder).unwrap_or_else(|_| folder.into());
        Self { collecting: collecting.clone(), allows_empty, folder, printed }
    }

    /// The file that takes the standard outputs.
    pub fn printed(&self) -> Option<&Path> {
        self.printed.as_deref()
    }

    /// Whether the standard outputs are messages that no file takes.
    pub fn shows_printed(&self) -> bool {
        self.printed.is_none() && !self.collecting.is_reduced
    }

    /// Whether the standard outputs are the result that `--reduce concat` has asked for.
    pub fn is_reduced(&self) -> bool {
        self.collecting.is_reduced
    }

    /// Refuses what is already known to be in the way, so it is also a test before the job runs.
    pub fn open(&self) -> Result<CollectedFiles, Error> {
        let folder = &self.folder;
        let make = || fs::create_dir(folder).map(|()| NewFolder(folder.clone()));
        let made = (!folder.is_dir()).then(make).transpose().map_err(|error| {
            let advice = "the job's files go to a folder. For what it prints, give --reduce concat";
            Error::in_file(folder, format!("{}: {advice}", error.kind()))
        })?;
        let named =
            self.collecting.globs.iter().flat_map(|glob| Path::new(glob).ancestors().skip(1));
        let named = named.filter(|path| !path.as_os_str().is_empty());
        if let Some(link) = named.map(|path| folder.join(path)).find(|path| path.is_symlink()) {
            let why = "it is a link, and a job's files are not written through one: give as \
                       --output the folder in which the real one lies";
            return Err(Error::in_file(&link, why));
        }
        // Only the draft is ever written. With no glob the folder may be read-only, so the draft is a
        // device's, which lies among the temporary files.
        let spool = match self.collecting.globs.is_empty() {
            true => "/dev/null".into(),
            false => folder.join(".gridspan-archive"),
        };
        Ok(CollectedFiles {
            archive: ResultFiles::create(&spool, &Output::Concat)?,
            printed: self.printed.as_deref().map(OutputFile::create).transpose()?,
            destination: self.clone(),
            _made: made,
        })
    }
}

impl Client {
    /// Fetches the saved archive of a job that collects files, outlasting any partition.
    pub async fn fetch_archive(
        &self,
        status: &JobStatus,
        destination: &Destination,
    ) -> Result<CollectedFiles, Error> {
        let result = Self::output_of(status)?;
        if let Some(path) = destination.printed() {
            self.check_output_path(status, path).await?;
        }
        let mut files = destination.open()?;
        self.collect_files(&status.spec.name, result, &mut files.archive).await?;
        Ok(files)
    }
}

impl CollectedFiles {
    pub fn destination(&self) -> &Destination {
        &self.destination
    }

    /// Whether the standard outputs go to a pipe, a device or a descriptor.
    pub fn is_special(&self) -> bool {
        self.printed.as_ref().is_some_and(OutputFile::is_special)
    }

    /// Reads the standard outputs once they are delivered, if a file takes them.
    pub fn printed_reader(&self) -> io::Result<Option<fs::File>> {
        self.printed.as_ref().map(OutputFile::reader).transpose()
    }

    /// Unpacks the archive. The standard outputs go to `shown`, unless a file takes them. It blocks.
    pub fn deliver(mut self, id: &str, shown: &mut dyn Write) -> Result<Delivered, Error> {
        let Destination { collecting, allows_empty, folder, printed } = &self.destination;
        let refusal = |error: gridspan_collect::Error| Error::Failed(error.to_string());
        let globs = Globs::new(&collecting.globs).map_err(Error::Failed)?;
        let archive = self.archive.into_unnamed().map_err(Error::unwritable)?;
        let sink = self.printed.as_mut().map_or(shown, |file| file);
        let place = if collecting.globs.is_empty() { &std::env::temp_dir() } else { folder };
        let staged = Staged::unpack(&archive, &globs, place, sink).map_err(refusal)?;
        drop(archive);
        let real_folder = folder.canonicalize().map_err(|error| Error::in_file(folder, error))?;
        let within =
            self.printed.as_ref().and_then(|file| file.path().strip_prefix(real_folder).ok());
        if let Some(path) = printed.as_ref().filter(|_| within.is_some_and(|path| staged.has(path)))
        {
            return Err(Error::Failed(format!(
                "a chunk has left {path:?}, which --output names too"
            )));
        }
        let files = staged.files;
        let uncollected = staged.uncollected.as_ref().map(describe_uncollected);
        let replaced = match collecting.globs.is_empty() {
            true => None,
            false => staged.place().map_err(refusal)?,
        };
        self.printed.map(OutputFile::keep).transpose()?;

        let expects_files = !collecting.globs.is_empty() && !allows_empty;
        let mut warnings = Vec::from_iter(replaced.as_ref().map(describe_replaced));
        let shortfall = match uncollected {
            Some(why) if files == 0 => Some(format!("job {id} has brought no file, but {why}")),
            None if files == 0 && expects_files => Some(format!(
                "job {id} has left no file that --collect matches. If that may be right, give --allow-empty"
            )),
            uncollected => {
                warnings.extend(uncollected);
                None
            }
        };
        let shortfall = shortfall.map(Error::incomplete);
        Ok(Delivered { files, folder: folder.clone(), warnings, shortfall })
    }
}

/// Writes to the archive.
impl Write for CollectedFiles {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.archive.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.archive.flush()
    }
}

fn describe_uncollected(Uncollected { chunks, first_chunk, first_path }: &Uncollected) -> String {
    let name = match first_path.as_os_str().is_empty() {
        true => "one".into(),
        false => format!("{first_path:?}"),
    };
    format!(
        "{chunks} of its chunks left files that were not collected, such as {name} in chunk \
         {first_chunk}. Name them with --collect, which takes no links, or keep scratch files in $TMPDIR"
    )
}

fn describe_replaced(Replaced { files, kept_in }: &Replaced) -> String {
    format!("the job's files have replaced {files} that differed, which are kept in {kept_in:?}")
}
