//! Where a result is written. It is always a file, so that Python can map a large one.

use std::{
    fs::File,
    io::{self, Seek, Write},
    os::fd::{IntoRawFd, RawFd},
    path::PathBuf,
};

use gridspan_client::{
    Blob, Client, CollectedFiles, Delivered, Destination, Divisible, Error, Output, Progress,
    ResultFiles, Splitter,
};
use pyo3::FromPyObject;

/// A result's file, which stands at its first cell, and which the caller must close; the type of its cells, if it has cells; and for a
/// named result its name and shape.
pub type ResultFile = (RawFd, Option<String>, Option<(String, Vec<u64>)>);

/// In place of a type of cells: what a job that reduces nothing has printed or returned.
const PLAIN_BYTES: &str = "bytes";

/// Where the user wants a job's results.
#[derive(FromPyObject)]
pub struct Place {
    pub output: Option<PathBuf>,
    /// The current folder when the future was made. A preview has none, and writes no file.
    folder: Option<PathBuf>,
}

/// The files that receive a job's results.
pub struct Sink {
    files: Files,
    output: Output,
}

enum Files {
    /// The user's `output=`.
    Named(ResultFiles),
    /// Files with no name, each of which lasts as long as its array.
    Temporary(Splitter<File>),
    /// The archive of a job that collects files.
    Collected(CollectedFiles),
}

impl Place {
    pub const OF_PREVIEW: Self = Self { output: None, folder: None };
}

impl Sink {
    /// An MPI job has no `work`.
    pub fn create(place: &Place, work: Option<&Divisible>) -> Result<Self, Error> {
        let path = place.output.as_deref();
        let output = work.map_or(&Output::Concat, |work| &work.output);
        let collected = work.filter(|work| work.kernel.collecting.is_some()).map(|work| {
            let why = "the job's result is files: `gridspan fetch ID --partial` brings those that are saved";
            let folder = place.folder.as_ref().ok_or_else(|| Error::Invalid(why.into()))?;
            Destination::of(work, folder, path).expect("it collects files").open()
        });
        let files = match (collected, path) {
            (Some(files), _) => Files::Collected(files?),
            (None, Some(path)) => {
                let shape = work.and_then(|work| work.shape.as_deref());
                Files::Named(ResultFiles::with_shape(path, output, shape)?)
            }
            (None, None) => Files::Temporary(Splitter::new(output, |_| temporary())?),
        };
        let is_special = match &files {
            Files::Named(files) => files.is_special(),
            Files::Collected(files) => files.is_special(),
            Files::Temporary(_) => false,
        };
        if let Some(path) = path.filter(|_| is_special) {
            return Err(Error::Invalid(format!(
                "output={}: name an ordinary file",
                path.display()
            )));
        }
        Ok(Self { files, output: output.clone() })
    }

    pub async fn collect(&mut self, client: &Client, id: &str, result: Blob) -> Result<(), Error> {
        match &mut self.files {
            Files::Named(files) => client.collect_files(id, result, files).await,
            Files::Collected(files) => client.collect_files(id, result, &mut files.archive).await,
            Files::Temporary(_) => client.collect(id, result, self).await,
        }
    }

    /// For a sink that has been given a whole result.
    pub fn overflow_warning(&self, progress: &Progress) -> Option<String> {
        match &self.files {
            Files::Named(files) => files.overflow_warning(progress),
            Files::Temporary(files) => files.overflow_warning(progress),
            Files::Collected(_) => None,
        }
    }

    /// Also returns what has become of the job's collected files.
    pub fn finish(self, id: &str) -> Result<(Vec<ResultFile>, Option<Delivered>), Error> {
        let files = match self.files {
            Files::Collected(files) => return deliver(files, id),
            Files::Temporary(files) => files.into_sinks().map(rewound).collect::<Result<_, _>>()?,
            Files::Named(files) => files.keep_and_open()?,
        };
        let mut named = self.output.named().into_iter().map(|(result, _)| result);
        let describe = |file: File| {
            let result = named.next();
            let cell = cell_of(&self.output, result.map(|result| &*result.name));
            (file.into_raw_fd(), cell, result.map(|it| (it.name.clone(), it.shape.clone())))
        };
        Ok((files.into_iter().map(describe).collect(), None))
    }
}

fn deliver(files: CollectedFiles, id: &str) -> Result<(Vec<ResultFile>, Option<Delivered>), Error> {
    let cell = (!files.destination().is_reduced()).then(|| PLAIN_BYTES.into());
    let named = files.printed_reader().map_err(|error| Error::Failed(error.to_string()))?;
    let mut unnamed = temporary()?;
    let delivered = files.deliver(id, &mut unnamed)?;
    Ok((vec![(rewound(named.unwrap_or(unnamed))?.into_raw_fd(), cell, None)], Some(delivered)))
}

fn rewound(mut file: File) -> Result<File, Error> {
    file.rewind().map(|()| file).map_err(|error| Error::Failed(error.to_string()))
}

fn temporary() -> Result<File, Error> {
    tempfile::tempfile().map_err(|error| Error::Invalid(no_room(error).to_string()))
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.files {
            Files::Named(files) => files.write(bytes),
            Files::Collected(files) => files.write(bytes),
            Files::Temporary(files) => files.write(bytes).map_err(no_room),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The type of the cells of the result of this name, or of the only one, such as `f32`.
pub fn cell_of(output: &Output, name: Option<&str>) -> Option<String> {
    let cell = match output {
        Output::Cells { cell, .. } => *cell,
        _ => output.named().into_iter().find(|(result, _)| Some(&*result.name) == name)?.0.cell,
    };
    Some(format!("{cell:?}").to_lowercase())
}

fn no_room(error: io::Error) -> io::Error {
    let folder = std::env::temp_dir();
    let advice = "name a file on another disk with output=, or set TMPDIR";
    let why = format!("the result cannot be written in {}: {error}; {advice}", folder.display());
    io::Error::new(error.kind(), why)
}
