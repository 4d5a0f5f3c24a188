//! Where a result is written. It is always a file, so that Python can map a large one.

use std::{
    fs::File,
    io::{self, Write},
    os::fd::{IntoRawFd, RawFd},
    path::Path,
};

use gridspan_client::{Blob, Client, Error, Output, Progress, ResultFiles, Splitter};

/// A result's file, which the caller must close; the type of its cells, if it has cells; and for a
/// named result its name and shape.
pub type ResultFile = (RawFd, Option<String>, Option<(String, Vec<u64>)>);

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
}

impl Sink {
    pub fn create(path: Option<&Path>, output: &Output) -> Result<Self, Error> {
        let temporary =
            || tempfile::tempfile().map_err(|it| Error::Invalid(no_room(it).to_string()));
        let files = match path {
            None => Files::Temporary(Splitter::new(output, |_| temporary())?),
            Some(path) => match ResultFiles::create(path, output)? {
                files if files.is_special() => {
                    let why = format!("output={}: name an ordinary file", path.display());
                    return Err(Error::Invalid(why));
                }
                files => Files::Named(files),
            },
        };
        Ok(Self { files, output: output.clone() })
    }

    pub async fn collect(&mut self, client: &Client, id: &str, result: Blob) -> Result<(), Error> {
        match &mut self.files {
            Files::Named(files) => client.collect_files(id, result, files).await,
            _ => client.collect(id, result, self).await,
        }
    }

    /// For a sink that has been given a whole result.
    pub fn overflow_warning(&self, progress: &Progress) -> Option<String> {
        match &self.files {
            Files::Named(files) => files.overflow_warning(&self.output, progress),
            Files::Temporary(files) => files.overflow_warning(&self.output, progress, |file| file),
        }
    }

    pub fn finish(self) -> Result<Vec<ResultFile>, Error> {
        let files = match self.files {
            Files::Temporary(files) => files.into_sinks().collect(),
            Files::Named(files) => files.keep_and_open()?,
        };
        let mut named = self.output.named().into_iter().map(|(result, _)| result);
        let describe = |file: File| {
            let result = named.next();
            let cell = cell_of(&self.output, result.map(|result| &*result.name));
            (file.into_raw_fd(), cell, result.map(|it| (it.name.clone(), it.shape.clone())))
        };
        Ok(files.into_iter().map(describe).collect())
    }
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.files {
            Files::Named(files) => files.write(bytes),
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
