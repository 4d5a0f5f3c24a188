//! The two jobs whose results show any mistake, and the kernel that runs them.

use gridspan_checkers::{Cell, CheckedJob};
use serde::{Deserialize, Serialize};

/// All that is needed to make a job again, its reference included.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TestJob {
    pub id: String,
    pub chunks: usize,
    /// With this many cells of floating point. Otherwise chunk `i` adds 1 to cell `i`.
    pub fragile: Option<usize>,
    /// A shell script that ends by copying its chunk to its output.
    pub kernel: String,
    /// A file in the user's folder, which the kernel finds as `{model}`.
    pub model: Option<String>,
    /// A fragile job's input, if it is not a file of the job's own.
    #[serde(default)]
    pub survey: Option<Survey>,
}

/// A file that several jobs run on. Each rewrite changes every fourth chunk, from the next one on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub name: String,
    pub rewrites: usize,
    /// The jobs are one `--incremental` series. Their odd chunks are in the cropped model instead.
    #[serde(default)]
    pub is_series: bool,
}

impl TestJob {
    pub fn new(id: &str, chunks: usize, fragile: Option<usize>, chunk_s: f64) -> Self {
        let kernel = format!("sleep {chunk_s:.3}; exec cat");
        Self { id: id.into(), chunks, fragile, kernel, model: None, survey: None }
    }

    pub fn job(&self) -> CheckedJob {
        match (self.fragile, &self.survey) {
            (Some(cells), Some(Survey { name, rewrites, .. })) => {
                let window = |chunk: usize| {
                    let version = format!("{name}-{chunk}-{}", (rewrites + chunk) / 4);
                    CheckedJob::fragile(&version, 1, cells).outputs.remove(0)
                };
                CheckedJob {
                    outputs: (0..self.chunks).map(window).collect(),
                    ..CheckedJob::fragile(&self.id, 0, cells)
                }
            }
            (Some(cells), None) => CheckedJob::fragile(&self.id, self.chunks, cells),
            (None, _) => CheckedJob::counting(&self.id, self.chunks),
        }
    }

    pub fn input_file(&self) -> String {
        self.survey.as_ref().map_or_else(|| format!("{}.input", self.id), |it| it.name.clone())
    }

    /// `input` names the input file as the submitter sees it.
    pub fn submit_arguments(&self, input: &str) -> Vec<String> {
        let CheckedJob { id, cell, cells, .. } = self.job();
        let bytes = 8 * cells;
        let cell = if cell == Cell::F64 { "f64" } else { "i64" };
        let model = self.model.iter().map(|file| format!("--broadcast model={file} "));
        let series =
            self.survey.iter().filter(|survey| survey.is_series).map(|Survey { name, .. }| {
                format!(
                    "--incremental {name} --crop model=f64:{}x{cells}:{name}.boxes ",
                    self.chunks
                )
            });
        let options = format!(
            "submit --json --id {id} --input {input} --split bytes:{bytes} --reduce sum:{cell} \
             --cells {cells} {}-- sh -c",
            model.chain(series).collect::<String>()
        );
        options.split(' ').map(String::from).chain([self.kernel.clone()]).collect()
    }
}
