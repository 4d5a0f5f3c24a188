//! The calls that run on the nodes.

use std::{
    fs::File,
    os::fd::{AsRawFd, RawFd},
    path::PathBuf,
};

use gridspan_kernel::checkpoint::Checkpoints;
use pyo3::prelude::*;

/// Under `gridspan mpirun`, takes a checkpoint once all ranks have called it. Elsewhere it does nothing.
#[pyfunction]
pub fn checkpoint(py: Python) -> PyResult<()> {
    let node = gridspan_rank::Node::from_environment();
    Ok(py.detach(|| node.map_or(Ok(()), |node| node.checkpoint()))?)
}

type Taken = (u64, u64, RawFd, RawFd, Vec<(String, String)>);

/// The source of a kernel's chunks.
#[pyclass]
pub struct Chunks {
    source: gridspan_kernel::Chunks,
    files: Option<[File; 2]>,
}

#[pymethods]
impl Chunks {
    #[new]
    fn new() -> PyResult<Self> {
        Ok(Self { source: gridspan_kernel::Chunks::open()?, files: None })
    }

    /// The chunk's number, the job's count, two descriptors that last until the next call, and the
    /// chunk's own variables.
    fn take(&mut self, py: Python) -> PyResult<Option<Taken>> {
        self.files = None;
        let Some(chunk) = py.detach(|| self.source.take())? else { return Ok(None) };
        let [input, output] = self.files.insert([chunk.input, chunk.output]);
        Ok(Some((
            chunk.number,
            chunk.chunks,
            input.as_raw_fd(),
            output.as_raw_fd(),
            chunk.variables,
        )))
    }

    /// For a chunk whose kernel has written nothing on purpose.
    fn declare_empty(&self) {
        // If it cannot be said, the attempt may fail and ask for --allow-empty.
        self.files.iter().for_each(|[_, output]| _ = gridspan_kernel::declare_empty(output));
    }

    fn has_notice(&self) -> bool {
        self.source.checkpoints().is_some_and(Checkpoints::has_notice)
    }

    fn state(&self) -> Option<PathBuf> {
        self.source.checkpoints()?.state()
    }

    /// `None` if the job has not asked for checkpoints.
    fn draft(&self) -> Option<PathBuf> {
        self.source.checkpoints().map(Checkpoints::draft)
    }

    fn declare_draft(&self) -> PyResult<()> {
        Ok(self.source.checkpoints().map_or(Ok(()), Checkpoints::declare)?)
    }

    fn next_job(&mut self) -> bool {
        self.source.next_job()
    }
}
