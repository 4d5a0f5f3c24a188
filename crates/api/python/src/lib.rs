//! Blocking calls for `gridspan/*.py`, typed in `_native.pyi`. Each releases the interpreter.

#![cfg(feature = "extension")]

mod calls;
mod jobs;
mod kernel;
mod lease;
mod read_only;
mod sink;
mod survey;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        jobs::{Client, LocalJob},
        kernel::{Chunks, checkpoint},
        lease::{Lease, Software, Step},
        read_only::{spared_files, write_only_in},
        survey::Survey,
    };
}
