//! A job as its user writes it: on the command line, in a TOML file, or from C or Python.

mod acceptance;
mod checkpointing;
mod collecting;
mod crop;
mod file;
mod intermediate;
mod job;
mod needs;
mod order;
mod packing;
mod script;
mod shape;
mod task_array;
mod values;

use std::{
    num::{NonZeroU32, NonZeroU64},
    path::PathBuf,
};

use clap::Args;

pub use acceptance::{AllowanceOptions, ResumeOptions};
pub use job::ValidJob;
pub(crate) use job::{one, selection};
pub use needs::NeedsOptions;
pub use order::WantedOrder;
pub use packing::FixedSoftware;
pub(crate) use packing::software_error;
pub use values::Location;
pub(crate) use values::{site_prefix, variable, word};

use crate::Error;

/// The options of a divisible job, as the user wrote them. [`check`](Self::check) validates them.
#[derive(Args, Clone, Debug, Default)]
pub struct JobOptions {
    /// A TOML file with these same options; those given here take precedence
    #[arg(value_name = "JOB.toml")]
    pub file: Option<PathBuf>,
    /// Files to divide, in order; globs are expanded at the site, which is yours by default.
    /// Or s3://BUCKET/GLOB, in a store of that site. Or job:ID, job:ID/RESULT or stage:NAME, which is waited for and read where it lies
    #[arg(short, long, value_name = "[SITE:]PATH", num_args = 1..)]
    pub input: Vec<String>,
    /// Where chunks end: bytes:N, segy:KEY or su:KEY (one a gather; KEY,KEY for several), traces:N,
    /// zarr:AXIS (one for each stored block along that axis), or file
    #[arg(long, value_name = "HOW")]
    pub split: Option<String>,
    /// In place of --input and --split: run N chunks that are empty, and differ only in number
    #[arg(long, value_name = "N")]
    pub tasks: Option<u64>,
    /// In place of --input and --split: run a batch script's tasks, such as 0-999, 1,5,7 or 0-99:4.
    /// Each sees SLURM_ARRAY_TASK_ID. It needs no --reduce or --output
    #[arg(long, value_name = "FIRST-LAST")]
    pub array: Option<String>,
    /// Bring the files that chunks leave in their working folders to yours, such as 'results/*'.
    /// Two chunks may not leave one name. It needs no --reduce or --output
    #[arg(long, value_name = "GLOB")]
    pub collect: Vec<String>,
    /// The user's folder: that of the job file which names the array or the globs, or else the current one.
    #[arg(skip)]
    pub folder: PathBuf,
    /// Run only these chunks, such as 0-9,40,52. They keep their numbers
    #[arg(long, value_name = "LIST")]
    pub chunks: Option<String>,
    /// A file or a folder that every node gets, or job:ID or job:ID/RESULT for a saved result;
    /// {NAME} in the kernel's arguments becomes its path there
    #[arg(short, long, value_name = "NAME=[SITE:]PATH")]
    pub broadcast: Vec<String>,
    /// Give each chunk only a box of the row-major array in the broadcast file NAME, such as
    /// model=f32:800x800x400:boxes.txt. FILE has a line for each chunk, such as 0:80,120:200,0:400
    #[arg(long, value_name = "NAME=TYPE:SHAPE:FILE")]
    pub crop: Vec<String>,
    /// Reuse the work of your earlier jobs in this series, and compute only the chunks that differ
    #[arg(long, value_name = "SERIES")]
    pub incremental: Option<String>,
    /// A folder, an archive or an image file with the kernel's software; its `bin` leads the PATH.
    /// By default, your active environment if the kernel uses it; `none` for what each site has
    #[arg(long, value_name = "PATH")]
    pub software: Option<PathBuf>,
    /// Run each chunk as an MPI program, on K nodes of one site
    #[arg(long, value_name = "K")]
    pub nodes: Option<NonZeroU32>,
    /// The ranks of such a program on each node. Each takes --cpus, --gpus and --mem [default: 1]
    #[arg(long, value_name = "R")]
    pub ranks_per_node: Option<NonZeroU32>,
    /// sum, min or max of f32, f64, i32, i64, u32, u64, su or segy, such as sum:f32; sum of complex
    /// c64 or c128; or concat, or for seismic files concat:su or concat:segy
    #[arg(long, value_name = "OP:TYPE")]
    pub reduce: Option<String>,
    /// With concat:segy or concat:su: sort the traces by these header words, such as cdp,offset
    #[arg(long, value_name = "KEY[,KEY]")]
    pub regroup: Option<String>,
    /// The result's length
    #[arg(long, value_name = "N")]
    pub cells: Option<u64>,
    /// In place of --cells: the size of each axis, such as 401x101. An --output that ends in .npy or
    /// .zarr then has that format
    #[arg(long, value_name = "AxBxC")]
    pub shape: Option<String>,
    /// In place of --reduce and --cells: one of several results, such as image=sum:f32:401x101 or
    /// misfit=sum:f64. The kernel writes them end to end, in this order
    #[arg(long, value_name = "NAME=OP:TYPE[:SHAPE]")]
    pub result: Vec<String>,
    /// The kernel writes windows (u64 first cell, u64 count, the cells) instead of a whole array
    #[arg(long)]
    pub windows: bool,
    /// The kernel writes boxes of the --shape (u64 start and u64 end for each axis, the cells) instead
    /// of a whole array
    #[arg(long)]
    pub boxes: bool,
    /// A text file with a line for each chunk: its one to three coordinates on the map
    #[arg(long, value_name = "FILE")]
    pub place: Option<PathBuf>,
    /// The order in which outputs are combined. Neighbours on the map add up to fewer bytes [default:
    /// place with --windows, if --place, --crop or the traces' coordinates give the places]
    #[arg(long, value_name = "place|survey")]
    pub order: Option<String>,
    /// With concat: leave the outputs at the sites that made them, for jobs with --input job:ID
    #[arg(long)]
    pub intermediate: bool,
    /// Where to write the result, which may be s3://BUCKET/KEY; with --result, a folder that gets a file for each; with --collect
    /// and no --reduce, the folder for the files
    #[arg(short, long, value_name = "PATH")]
    pub output: Option<PathBuf>,
    /// The job's name. Submitting it again attaches to the same job, so a retry is safe
    #[arg(long, value_name = "NAME")]
    pub id: Option<String>,
    /// Kill a kernel that takes longer over one chunk, and try elsewhere: seconds, or such as 10m
    #[arg(long, value_name = "TIME")]
    pub chunk_timeout: Option<String>,
    /// Send kernels this signal, such as USR1, when their node has notice. One that then renames its state
    /// to $GRIDSPAN_CHECKPOINT/state finds it there on the next node. It must leave `done` beside it at its end
    #[arg(long, value_name = "NAME")]
    pub checkpoint_signal: Option<String>,
    /// Also send that signal, by default USR1, at these intervals: seconds, or such as 10m
    #[arg(long, value_name = "TIME")]
    pub checkpoint_every: Option<String>,
    /// Leave out up to N chunks that fail everywhere. If any is left out, the exit code is 5
    #[arg(long, value_name = "N")]
    pub skip_failed: Option<u64>,
    /// Fail once N attempts have failed. Finished chunks are kept, for `gridspan resume`
    #[arg(long, value_name = "N")]
    pub max_failures: Option<NonZeroU64>,
    #[command(flatten)]
    pub allowed: AllowanceOptions,
    /// A shell command that reads each attempt's output. If it fails, the attempt has failed
    #[arg(long, value_name = "COMMAND")]
    pub check: Option<String>,
    /// Where a relative path to the check's program starts.
    #[arg(skip)]
    pub check_folder: PathBuf,
    /// Compute this share of the chunks at two sites, and fail unless the outputs are the same
    #[arg(long, value_name = "PERCENT|all")]
    pub verify: Option<String>,
    /// Refuse the job unless its input has this many chunks
    #[arg(long, value_name = "N")]
    pub expect_chunks: Option<u64>,
    /// Run although a glob has lost files since your last job on it
    #[arg(long)]
    pub accept_lost_files: bool,
    /// From -8 to 8; each step up doubles the job's share of the nodes [default: 0]
    #[arg(long, value_name = "N", allow_negative_numbers = true)]
    pub priority: Option<i8>,
    /// Remove the job once it has had its result for this long, such as 2h or 30d [default: never]
    #[arg(long, value_name = "TIME")]
    pub keep: Option<String>,
    /// A text file with a number for each chunk, in any unit: the costly chunks then start first
    #[arg(long, value_name = "PATH")]
    pub costs: Option<PathBuf>,
    /// A variable for the kernel's environment; without a value it takes yours
    #[arg(short = 'x', long, value_name = "NAME[=VALUE]")]
    pub env: Vec<String>,
    /// The kernel stays alive between chunks, through Gridspan's C, Python or Rust library
    #[arg(long)]
    pub long_lived: bool,
    /// As --long-lived, and it then waits for your next job with the same program and software
    #[arg(long)]
    pub warm: bool,
    #[command(flatten)]
    pub needs: NeedsOptions,
    /// The program to run on each chunk. One named by a path is sent to the nodes
    #[arg(last = true, value_name = "KERNEL")]
    pub kernel: Vec<String>,
}

impl JobOptions {
    /// Whether each chunk is an MPI program.
    fn has_ranks(&self) -> bool {
        [self.nodes, self.ranks_per_node].into_iter().flatten().any(|count| count.get() > 1)
    }

    /// From the words that would follow `gridspan submit`.
    pub fn from_words(words: impl IntoIterator<Item = String>) -> Result<Self, Error> {
        from_words(words)
    }

    /// Checks all that can be checked without reading the job's files.
    pub fn check(self) -> Result<ValidJob, Error> {
        ValidJob::new(self.with_file()?)
    }

    /// The same for `--input` and `--split` alone.
    pub fn check_inputs(self) -> Result<(Vec<Location>, gridspan_model::job::Split), Error> {
        job::inputs(&self.with_file()?)
    }

    /// The order in which the job will take its chunks, so that a stage gives each site its own.
    pub fn check_order(self) -> Result<WantedOrder, Error> {
        let options = self.with_file()?;
        let crops = options.crop.iter().map(|option| crop::WantedCrop::read(option));
        WantedOrder::new(&options, None, &crops.collect::<Result<Vec<_>, _>>()?, None)
    }

    pub(crate) fn with_file(self) -> Result<Self, Error> {
        match &self.file {
            Some(path) => Ok(Self::from_file(path)?.overridden_by(self)),
            None => Ok(self),
        }
    }

    /// Whether the job's result is an archive of its chunks' files and of what they print.
    fn is_collecting(&self) -> bool {
        let is_reduced = self.reduce.is_some() || !self.result.is_empty();
        !self.collect.is_empty() || self.array.is_some() && !is_reduced
    }

    /// Drops what cannot go with the kind of input or of result that `other` chooses.
    fn give_way_to(&mut self, other: &Self) {
        if !other.input.is_empty() || other.tasks.is_some() || other.array.is_some() {
            self.tasks = None;
            self.array = None;
        }
        if other.tasks.is_some() || other.array.is_some() {
            self.input.clear();
            self.split = None;
        }
        if !other.result.is_empty() {
            self.reduce = None;
        }
        if !other.result.is_empty() || other.cells.is_some() || other.shape.is_some() {
            self.cells = None;
            self.shape = None;
        }
        if let Some(reduce) = &other.reduce {
            self.result.clear();
            if values::output(reduce, None, false).is_ok() {
                self.cells = None;
                self.shape = None;
                self.boxes = false;
                self.windows = false;
            }
        }
    }

    fn overridden_by(mut self, other: Self) -> Self {
        self.give_way_to(&other);
        let either =
            |own: Vec<String>, other: Vec<String>| if other.is_empty() { own } else { other };
        Self {
            file: other.file,
            input: either(self.input, other.input),
            split: other.split.or(self.split),
            tasks: other.tasks.or(self.tasks),
            folder: if self.collect.is_empty() && self.array.is_none() {
                other.folder
            } else {
                self.folder
            },
            array: other.array.or(self.array),
            collect: either(self.collect, other.collect),
            chunks: other.chunks.or(self.chunks),
            broadcast: merged(self.broadcast, other.broadcast),
            crop: merged(self.crop, other.crop),
            incremental: other.incremental.or(self.incremental),
            software: other.software.or(self.software),
            nodes: other.nodes.or(self.nodes),
            ranks_per_node: other.ranks_per_node.or(self.ranks_per_node),
            reduce: other.reduce.or(self.reduce),
            regroup: other.regroup.or(self.regroup),
            cells: other.cells.or(self.cells),
            shape: other.shape.or(self.shape),
            boxes: other.boxes || self.boxes,
            result: either(self.result, other.result),
            windows: other.windows || self.windows,
            place: other.place.or(self.place),
            order: other.order.or(self.order),
            intermediate: other.intermediate || self.intermediate,
            output: other.output.or(self.output),
            id: other.id.or(self.id),
            chunk_timeout: other.chunk_timeout.or(self.chunk_timeout),
            checkpoint_signal: other.checkpoint_signal.or(self.checkpoint_signal),
            checkpoint_every: other.checkpoint_every.or(self.checkpoint_every),
            skip_failed: other.skip_failed.or(self.skip_failed),
            max_failures: other.max_failures.or(self.max_failures),
            allowed: self.allowed.with(other.allowed),
            check_folder: if other.check.is_some() {
                other.check_folder
            } else {
                self.check_folder
            },
            check: other.check.or(self.check),
            verify: other.verify.or(self.verify),
            expect_chunks: other.expect_chunks.or(self.expect_chunks),
            accept_lost_files: other.accept_lost_files || self.accept_lost_files,
            priority: other.priority.or(self.priority),
            keep: other.keep.or(self.keep),
            costs: other.costs.or(self.costs),
            env: merged(self.env, other.env),
            long_lived: other.long_lived || self.long_lived,
            warm: other.warm || self.warm,
            needs: self.needs.overridden_by(other.needs),
            kernel: either(self.kernel, other.kernel),
        }
    }
}

fn from_words<T: Args>(words: impl IntoIterator<Item = String>) -> Result<T, Error> {
    let command = T::augment_args(clap::Command::new("job").no_binary_name(true));
    let parsed = command.try_get_matches_from(words).and_then(|found| T::from_arg_matches(&found));
    parsed.map_err(|error| {
        let text = error.to_string();
        Error::Invalid(text.lines().next().unwrap_or_default().replacen("error: ", "", 1))
    })
}

/// Lists of `NAME=VALUE`, in which the later list wins.
fn merged(mut earlier: Vec<String>, later: Vec<String>) -> Vec<String> {
    let name = |entry: &str| entry.split('=').next().map(str::to_owned);
    earlier.retain(|old| later.iter().all(|new| name(new) != name(old)));
    earlier.extend(later);
    earlier
}
