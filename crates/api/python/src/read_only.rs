//! The guard of the imports that Gridspan repeats.

use std::{path::PathBuf, sync::Mutex};

use pyo3::prelude::*;

static SPARED: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// From now on this thread, and all that it starts, change files only in these folders.
#[pyfunction]
pub fn write_only_in(folders: Vec<PathBuf>) -> PyResult<()> {
    Ok(gridspan_client::local::write_only_in(folders, |path| {
        SPARED.lock().expect("no holder panics").push(path.into());
    })?)
}

/// The files that they would otherwise have overwritten or removed.
#[pyfunction]
pub fn spared_files() -> Vec<PathBuf> {
    SPARED.lock().expect("no holder panics").clone()
}
