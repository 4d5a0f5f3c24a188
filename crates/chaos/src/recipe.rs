//! The two jobs whose results show any mistake, and the kernel that runs them.

use gridspan_check::{Cell, Job};
use serde::{Deserialize, Serialize};

/// All that is needed to make a job again, its reference included.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recipe {
    pub id: String,
    pub chunks: usize,
    /// With this many cells of floating point. Otherwise chunk `i` adds 1 to cell `i`.
    pub fragile: Option<usize>,
    /// A shell script that ends by copying its chunk to its output.
    pub kernel: String,
    /// A file in the user's folder, which the kernel finds as `{model}`.
    pub model: Option<String>,
}

impl Recipe {
    pub fn new(id: &str, chunks: usize, fragile: Option<usize>, chunk_s: f64) -> Self {
        let kernel = format!("sleep {chunk_s:.3}; exec cat");
        Self { id: id.into(), chunks, fragile, kernel, model: None }
    }

    pub fn job(&self) -> Job {
        match self.fragile {
            Some(cells) => Job::fragile(&self.id, self.chunks, cells),
            None => Job::counting(&self.id, self.chunks),
        }
    }

    pub fn input_file(&self) -> String {
        format!("{}.input", self.id)
    }

    pub fn submit_arguments(&self) -> Vec<String> {
        let Job { id, cell, cells, .. } = self.job();
        let (input, bytes) = (self.input_file(), 8 * cells);
        let cell = if cell == Cell::F64 { "f64" } else { "i64" };
        let model = self.model.iter().map(|file| format!("--broadcast model={file} "));
        let options = format!(
            "submit --json --id {id} --input {input} --split bytes:{bytes} --reduce sum:{cell} \
             --cells {cells} {}-- sh -c",
            model.collect::<String>()
        );
        options.split(' ').map(String::from).chain([self.kernel.clone()]).collect()
    }
}
