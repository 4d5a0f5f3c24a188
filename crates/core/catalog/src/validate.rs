//! Checks a job before it enters the log, where a bad one would stop every replica at every start.

use std::{collections::BTreeSet, time::Duration};

use gridspan_model::{
    Peer,
    job::{
        Crop, Divisible, JobSpec, Malformed, NamedFile, NamedResult, Output, Program, Survey, Work,
    },
    mpi::{AppContext, Mpi},
};
use gridspan_protocol::{recovery::Inheritance, series::Reuse};

const MAX_NAME_BYTES: usize = 128;

/// A job's description rides in one frame with the others that a site has not seen. Only its
/// arguments, its environment and the paths of its broadcast files can make it large.
const MAX_SPEC_BYTES: usize = 1 << 20;

const MAX_CHUNKS: u64 = Survey::MAX_CHUNKS;

/// A petabyte: the inputs together, the files together, and the result. It leaves sums and rates
/// far from overflow.
const MAX_BYTES: u64 = 1 << 50;

const MAX_FILES: usize = 1024;

/// A PMIx fence's data, at a few hundred bytes a rank, must fit one frame.
const MAX_RANKS: u32 = 30_000;

const MAX_OUTAGE: Duration = Duration::from_secs(24 * 3600);

pub fn validate(spec: &JobSpec, user: Peer) -> Result<(), String> {
    require(spec.owner == user, "a job's owner must be the user who submits it")?;
    let name_fits = (1..=MAX_NAME_BYTES).contains(&spec.name.len());
    require(name_fits, &format!("--id must have 1 to {MAX_NAME_BYTES} bytes"))?;
    require(!spec.name.contains(char::is_control), "--id must not have control characters")?;
    let bytes = gridspan_model::codec::encode(spec).len();
    require(
        bytes <= MAX_SPEC_BYTES,
        "the arguments and environment are too long: put them in a file",
    )?;
    match &spec.work {
        Work::Divisible(work) => {
            let is_repair = work.chain.whole.is_some()
                || work.chain.keeping.iter().any(|keeping| keeping.repair.is_some());
            require(!is_repair, "only the log can have lost outputs computed again")?;
            let has_cores = matches!(work.needs.cpus, gridspan_model::Cpus::Count(cores) if cores.get() >= work.ranks_per_node());
            require(
                work.ranks_per_node() == 1 || has_cores && work.ranks() <= MAX_RANKS,
                &format!("--ranks-per-node: a chunk may have {MAX_RANKS} ranks, each with a core"),
            )?;
            validate_divisible(work)
        }
        Work::Mpi(work) => validate_mpi(work),
    }
}

pub fn validate_reuse(spec: &JobSpec, reuse: &Reuse) -> Result<(), String> {
    let work = spec.work.divisible().filter(|work| work.series.is_some());
    let is_sound = work.is_some_and(|work| {
        reuse.keys.iter().all(|keys| keys.are_for(work.chunks()))
            && reuse.inheritance.iter().all(|it| it.partials.len() <= Inheritance::MAX_PARTIALS)
            && reuse.file_digests.len() <= work.files.len()
            && reuse.file_digests.iter().all(|(file, _)| file.0 < work.files.len())
    });
    require(is_sound, "what the job is to reuse does not fit it")
}

fn validate_mpi(work: &Mpi) -> Result<(), String> {
    require((1..=MAX_RANKS).contains(&work.ranks), &format!("-n must be from 1 to {MAX_RANKS}"))?;
    require(work.command.first().is_some_and(|name| !name.is_empty()), "the program has no name")?;
    let adds_up = |part: fn(&AppContext) -> u32, whole: u64| {
        let parts = work.programs.iter().map(|it| u64::from(part(it)));
        work.programs.is_empty() || (parts.clone().all(|it| it > 0) && parts.sum::<u64>() == whole)
    };
    require(
        adds_up(|it| it.ranks, work.ranks.into())
            && adds_up(|it| it.words, work.command.len() as u64),
        "each program needs a name, and an -n of at least 1",
    )?;
    require(work.files.len() <= MAX_FILES, &format!("a job may have at most {MAX_FILES} files"))?;
    let sites: BTreeSet<_> = work.sites.iter().collect();
    require(sites.len() == work.sites.len(), "--sites names a site twice")?;
    require(work.outage_limit <= MAX_OUTAGE, "--outage-limit must be at most a day")
}

pub fn validate_divisible(work: &Divisible) -> Result<(), String> {
    validate_survey(&work.survey)?;
    work.lineage()?;
    if let Output::Named { results, .. } = &work.output {
        require(
            NamedResult::are_sound(results),
            "each --result needs a name and cells of its own",
        )?;
    }
    if let Some(sections) = work.output.sections() {
        let fits = (1..=MAX_BYTES).contains(&sections.bytes());
        require(fits, "--cells must be at least 1, and make a result of under a petabyte")?;
    }
    validate_files(work)
}

/// The manifest's pages are checked by the gateways that read them.
pub fn validate_survey(survey: &Survey) -> Result<(), String> {
    let (chunks, most) = (survey.chunks(), Survey::MAX_STRETCHES);
    require(chunks > 0, "the inputs have no chunks")?;
    require(chunks <= MAX_CHUNKS, &format!("a job may have at most {MAX_CHUNKS} chunks"))?;
    require(survey.bytes() <= MAX_BYTES, "the inputs are too large")?;
    let few = survey.stretches.len() <= most + survey.order.runs().len();
    require(few, &format!("--input changes site more than {most} times: group files by site"))?;
    let filled = survey.stretches.iter().all(|it| it.chunks > 0 && it.bytes >= it.chunks);
    let is_chosen = survey.subset.iter().all(|it| it.chosen.count() == chunks);
    require(
        filled && is_chosen && survey.order.fits(chunks) && survey.manifest.is_sound(),
        &Malformed.to_string(),
    )
}

fn validate_files(work: &Divisible) -> Result<(), String> {
    require(work.files.len() <= MAX_FILES, &format!("a job may have at most {MAX_FILES} files"))?;
    let bytes = work.files.iter().map(|file| file.origin.bytes()).fold(0, u64::saturating_add);
    require(bytes <= MAX_BYTES, "the broadcast files are too large")?;
    let mut names = BTreeSet::new();
    for name in work.files.iter().map(|file| file.name.as_str()) {
        // It may become part of a path on the nodes.
        let plain = !matches!(name, "" | "." | "..") && !name.contains(['/', '\0']);
        require(plain && name.len() <= MAX_NAME_BYTES, &format!("{name:?} cannot name a file"))?;
        require(names.insert(name), &format!("two files are named {name}"))?;
    }
    for crop in &work.crops {
        let is_it =
            |file: &NamedFile| file.name == crop.name && file.origin.bytes() == crop.tiling.bytes();
        let has_boxes = names.contains(Crop::boxes_file(&crop.name).as_str());
        let fits = crop.tiling.is_sound() && has_boxes && work.files.iter().any(is_it);
        let is_plausible = crop.box_bytes.max(crop.step_bytes) <= 2 * MAX_BYTES;
        require(fits && is_plausible, &format!("--crop {} does not fit its file", crop.name))?;
    }
    match &work.kernel.program {
        Program::Sent(name) => require(names.contains(name.as_str()), "the kernel was not sent"),
        Program::Installed(name) => require(!name.is_empty(), "the kernel has no name"),
    }
}

fn require(holds: bool, otherwise: &str) -> Result<(), String> {
    holds.then_some(()).ok_or_else(|| otherwise.to_owned())
}
