//! Checks a job before it enters the log, where a bad one would stop every replica at every start.

use std::{collections::BTreeSet, time::Duration};

use gridspan_model::{
    Peer,
    job::{Divisible, Input, JobSpec, Output, Program, Work},
    mpi::Mpi,
};

const MAX_NAME_BYTES: usize = 128;

/// A job's description rides in one frame with the others that a site has not seen. This is about a
/// million gathers of uneven size.
const MAX_SPEC_BYTES: usize = 6 << 20;

/// A hundred times the largest night that is foreseen.
const MAX_CHUNKS: u64 = 1 << 27;

/// A petabyte: the inputs together, the files together, and the result. It leaves sums and rates
/// far from overflow.
const MAX_BYTES: u64 = 1 << 50;

/// A gateway holds a chunk whole, and a node writes it to its scratch disk.
const MAX_CHUNK_BYTES: u64 = 1 << 36;

const MAX_FILES: usize = 1024;

/// A fence's data, at a few hundred bytes a rank, must fit one frame.
const MAX_RANKS: u32 = 30_000;

const MAX_OUTAGE: Duration = Duration::from_secs(24 * 3600);

pub fn validate(spec: &JobSpec, user: Peer) -> Result<(), String> {
    require(spec.owner == user, "a job's owner must be the user who submits it")?;
    let name_fits = (1..=MAX_NAME_BYTES).contains(&spec.name.len());
    require(name_fits, &format!("--id must have 1 to {MAX_NAME_BYTES} bytes"))?;
    require(!spec.name.contains(char::is_control), "--id must not have control characters")?;
    let bytes = postcard::to_stdvec(spec).map_or(usize::MAX, |bytes| bytes.len());
    require(bytes <= MAX_SPEC_BYTES, "the job's description is too large: use fewer chunks")?;
    match &spec.work {
        Work::Divisible(work) => validate_divisible(work),
        Work::Mpi(work) => validate_mpi(work),
    }
}

fn validate_mpi(work: &Mpi) -> Result<(), String> {
    require((1..=MAX_RANKS).contains(&work.ranks), &format!("-n must be from 1 to {MAX_RANKS}"))?;
    require(work.command.first().is_some_and(|name| !name.is_empty()), "the program has no name")?;
    require(work.files.len() <= MAX_FILES, &format!("a job may have at most {MAX_FILES} files"))?;
    let sites: BTreeSet<_> = work.sites.iter().collect();
    require(sites.len() == work.sites.len(), "--sites names a site twice")?;
    require(work.outage_limit <= MAX_OUTAGE, "--outage-limit must be at most a day")
}

pub fn validate_divisible(work: &Divisible) -> Result<(), String> {
    work.inputs.iter().try_for_each(validate_input)?;
    let runs = work.inputs.iter().flat_map(|input| &input.runs);
    let chunks = total(runs.map(|run| run.repeat));
    require(chunks > 0, "the inputs have no chunks")?;
    require(chunks <= MAX_CHUNKS, &format!("a job may have at most {MAX_CHUNKS} chunks"))?;
    let input_bytes = total(work.inputs.iter().map(|input| input.file.bytes));
    require(input_bytes <= MAX_BYTES, "the inputs are too large")?;
    if let Output::Cells { cell, cells, .. } = work.output {
        let fits = (1..=MAX_BYTES / cell.bytes()).contains(&cells);
        require(fits, "--cells must be at least 1, and make a result of under a petabyte")?;
    }
    validate_files(work)
}

fn validate_input(input: &Input) -> Result<(), String> {
    let path = input.file.path.display();
    let sound = input.runs.iter().all(|run| run.repeat > 0 && run.bytes > 0);
    require(sound, &format!("{path}: a chunk is empty"))?;
    let largest = input.runs.iter().map(|run| run.bytes).max().unwrap_or(0);
    let fits = input.header_bytes.saturating_add(largest) <= MAX_CHUNK_BYTES;
    require(fits, &format!("{path}: a chunk has more than {MAX_CHUNK_BYTES} bytes"))?;
    let bytes = total(input.runs.iter().map(|run| run.bytes.saturating_mul(run.repeat)));
    let end = input.header_bytes.saturating_add(bytes);
    require(end <= input.file.bytes, &format!("{path}: the chunks run past the end of the file"))
}

fn validate_files(work: &Divisible) -> Result<(), String> {
    require(work.files.len() <= MAX_FILES, &format!("a job may have at most {MAX_FILES} files"))?;
    let bytes = total(work.files.iter().map(|file| file.origin.bytes()));
    require(bytes <= MAX_BYTES, "the broadcast files are too large")?;
    let mut names = BTreeSet::new();
    for name in work.files.iter().map(|file| file.name.as_str()) {
        // It may become part of a path on the nodes.
        let plain = !matches!(name, "" | "." | "..") && !name.contains(['/', '\0']);
        require(plain && name.len() <= MAX_NAME_BYTES, &format!("{name:?} cannot name a file"))?;
        require(names.insert(name), &format!("two files are named {name}"))?;
    }
    match &work.kernel.program {
        Program::Sent(name) => require(names.contains(name.as_str()), "the kernel was not sent"),
        Program::Installed(name) => require(!name.is_empty(), "the kernel has no name"),
    }
}

fn total(numbers: impl Iterator<Item = u64>) -> u64 {
    numbers.fold(0, u64::saturating_add)
}

fn require(holds: bool, otherwise: &str) -> Result<(), String> {
    holds.then_some(()).ok_or_else(|| otherwise.to_owned())
}
