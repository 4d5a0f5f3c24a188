//! Validates a job's options, without reading its files.

use std::{
    collections::BTreeSet,
    num::{NonZeroU32, NonZeroU64},
    ops::RangeInclusive,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use gridspan_model::{
    ChunkSet, Digest, Needs, Site, SubmissionId,
    cost::Costs,
    job::{
        Acceptance, Chain, Divisible, Earlier, Kernel, NamedFile, NamedResult, Output, Program,
        Selection, Split, Survey, blocks_are_no_input, is_object,
    },
};
use gridspan_storage::input::{is_glob, is_zarr};
use rand::{TryRngCore, rngs::OsRng};

use super::{
    JobOptions, Location, WantedOrder, acceptance::acceptance, collecting::collecting,
    crop::WantedCrop, task_array::wanted_array, values,
};
use crate::{
    Error, FixedSoftware, IndexedSurvey, environment::NO_SOFTWARE, formats::require_room_in_store,
    replaced::Replaced, survey::WantedInput,
};

const PRIORITIES: RangeInclusive<i8> = -8..=8;

/// A divisible job whose options have been checked, but whose files have not been read yet.
#[derive(Clone, Debug)]
pub struct ValidJob {
    pub id: String,
    /// The user chose the id, so the job may exist already.
    pub is_named: bool,
    pub priority: i8,
    pub keep: Option<std::time::Duration>,
    /// Empty if the job has `tasks`.
    pub inputs: Vec<Location>,
    pub split: Split,
    pub tasks: Option<u64>,
    /// Unless the job runs on all its chunks.
    pub chosen: Option<ChunkSet>,
    /// The broadcast files, and the kernel if it is to be sent.
    pub files: Vec<(String, Location)>,
    /// The names of those files that are deleted after the submission. They are uploaded even from a
    /// folder that the site exports.
    pub temporary_files: Vec<String>,
    pub software: Option<PathBuf>,
    /// Known once the software is packed.
    pub software_essence: Option<Digest>,
    /// Of the software's archive, if packing has said.
    pub software_digest: Option<Digest>,
    /// Of the folders with Python's modules, by name. Known once they are packed.
    pub folder_essences: Vec<(String, Digest)>,
    pub crops: Vec<WantedCrop>,
    pub order: WantedOrder,
    pub series: Option<String>,
    pub kernel: Kernel,
    /// Its kernel is to see the exports of the site at which it is submitted.
    pub needs: Needs,
    pub output: Output,
    /// Of its single result.
    pub shape: Option<Vec<u64>>,
    pub skip_failed: u64,
    pub max_failures: Option<NonZeroU64>,
    pub acceptance: Acceptance,
    /// With any other number of chunks, the job is refused.
    pub expected_chunks: Option<u64>,
    /// The input, if it has been indexed. In any other state it is refused.
    pub indexed: Option<Arc<IndexedSurvey>>,
    /// The software, if it has been packed ahead. Its files are then not looked at.
    pub fixed_software: Option<FixedSoftware>,
    pub accepts_lost_files: bool,
    pub output_path: Option<PathBuf>,
    /// The user's own, where collected files go. It is absolute if the job collects any.
    pub folder: PathBuf,
    /// What the user expects each chunk to cost.
    pub costs: Option<Vec<f64>>,
    /// The job file and the files of costs and places, which have been read already.
    pub option_files: Vec<PathBuf>,
    /// False if it is to be split as its stage was.
    pub has_split: bool,
    /// The jobs that make its input. Known once they have been looked up.
    pub earlier: Vec<Earlier>,
    pub chain: Chain,
    /// The very jobs that some of the ids among its inputs and files stand for.
    pub meant: Vec<(String, Option<SubmissionId>)>,
    /// The job that has its id, whose chunks and files stand in for those of jobs that have been removed.
    pub as_before: Option<Arc<Divisible>>,
}

impl ValidJob {
    /// The user's `--id`, for any kind of job.
    pub fn checked_id(id: &str) -> Result<String, Error> {
        one("--id", id, values::word)
    }

    pub(super) fn new(mut options: JobOptions) -> Result<Self, Error> {
        let id = options.id.as_deref().map(Self::checked_id).transpose()?;
        let id = id.unwrap_or_else(Self::new_id);
        let chosen = options.chunks.as_deref().map(values::chunks).transpose();
        let mut chosen = chosen.map_err(|why| Error::Invalid(format!("--chunks: {why}")))?;
        let mut array = None;
        if let Some(wanted) = wanted_array(&options, chosen.as_ref(), &id)? {
            options.tasks = Some(wanted.tasks);
            options.expect_chunks = None;
            chosen = wanted.chosen;
            array = Some(wanted.array);
        }
        if options.is_collecting() {
            let folder = std::path::absolute(Path::new(".").join(&options.folder));
            let folder = folder.map_err(|error| Error::Invalid(format!("your folder: {error}")))?;
            options.folder = folder.components().collect();
        }
        let (inputs, split) = match options.tasks {
            None if options.input.is_empty() => {
                let why = "--input is missing: give it, or else --tasks or --array";
                return Err(Error::Invalid(why.into()));
            }
            None => inputs(&options)?,
            Some(tasks) => check_tasks(&options, tasks).map(|()| (Vec::new(), Split::File))?,
        };
        let shape = super::shape::take_shape(&mut options)?;
        let keep = options.keep.as_deref().map(values::duration).transpose();
        let output = match (output(&options)?, options.regroup.as_deref()) {
            (output, Some(key)) => one("--regroup", key, |key| values::regrouped(&output, key))?,
            (output, None) => output,
        };
        let priority = options.priority.unwrap_or_default();
        if !PRIORITIES.contains(&priority) {
            return Err(Error::Invalid(format!("--priority {priority}: use -8 to 8")));
        }
        let needs =
            Needs { nodes: options.nodes.unwrap_or(NonZeroU32::MIN), ..options.needs.check()? };
        let needs =
            super::needs::of_ranks(needs, options.ranks_per_node.unwrap_or(NonZeroU32::MIN))?;
        if options.has_ranks() && (options.long_lived || options.warm) {
            return Err(Error::Invalid(
                "--nodes: a kernel with several nodes or ranks cannot be --long-lived or --warm"
                    .into(),
            ));
        }
        let mut files = broadcasts(&options.broadcast)?;
        let crops = options.crop.iter().map(|option| WantedCrop::new(option, &mut files));
        let crops: Vec<_> = crops.collect::<Result<_, _>>()?;
        let series = options.incremental.as_deref();
        let mut kernel = Kernel { array, ..kernel(&options, &mut files)? };
        kernel.boxes = super::shape::boxes(&options, &output, shape.as_deref())?;
        kernel.collecting = collecting(&options, &options.folder, &files)?;
        let keeping = super::intermediate::keeping(&options, &id, &output)?;
        // All that such a job combines is its outputs' receipts.
        let output = if keeping.is_some() { Output::Concat } else { output };
        let order = WantedOrder::new(&options, Some(&output), &crops, chosen.as_ref())?;
        Ok(Self {
            id,
            order,
            has_split: options.split.is_some(),
            earlier: Vec::new(),
            chain: Chain { keeping, ..Chain::default() },
            meant: Vec::new(),
            as_before: None,
            is_named: options.id.is_some(),
            priority,
            keep: keep.map_err(|why| Error::Invalid(format!("--keep: {why}")))?,
            inputs,
            split,
            tasks: options.tasks,
            chosen,
            output,
            shape,
            kernel,
            acceptance: acceptance(&options, &mut files)?,
            expected_chunks: options.expect_chunks,
            indexed: None,
            fixed_software: None,
            files,
            crops,
            series: series.map(|name| one("--incremental", name, values::word)).transpose()?,
            temporary_files: Vec::new(),
            software: options.software,
            software_essence: None,
            software_digest: None,
            folder_essences: Vec::new(),
            needs,
            skip_failed: options.skip_failed.unwrap_or(0),
            max_failures: options.max_failures,
            accepts_lost_files: options.accept_lost_files || options.expect_chunks.is_some(),
            costs: options.costs.as_deref().map(costs).transpose()?,
            option_files: options
                .file
                .into_iter()
                .chain(options.costs)
                .chain(options.place)
                .collect(),
            output_path: options.output,
            folder: options.folder,
        })
    }

    /// An id of 48 random bits: no user has enough jobs for two to collide.
    pub fn new_id() -> String {
        // A generator in this process would give each of its forks the same numbers.
        let bits = OsRng.try_next_u64().expect("Linux has random numbers");
        format!("job-{:012x}", bits >> 16)
    }

    /// `site` is the user's own.
    pub(crate) fn wanted_input(&self, site: Site) -> WantedInput {
        let selection = match self.earlier.is_empty() {
            true => selection(&self.inputs, &self.split, site),
            false => Selection::of_held(self.split.clone()),
        };
        let replaced = self.replaced(site);
        WantedInput {
            tasks: self.tasks,
            chosen: self.chosen.clone(),
            earlier: self.earlier.clone(),
            indexed: self.indexed.clone(),
            replaced,
            order: self.order.clone(),
            ..WantedInput::whole(selection)
        }
    }

    fn replaced(&self, site: Site) -> Replaced {
        self.output_path
            .as_ref()
            .map(|path| Replaced::by(path, &self.output, site))
            .unwrap_or_default()
    }

    /// Refuses an `--output` that is among the files that the job takes from this machine.
    pub(crate) fn spare_own_files(&self, site: Site) -> Result<(), Error> {
        if let Some(path) = self.output_path.as_deref().filter(|path| is_object(path)) {
            require_room_in_store(path, (&self.output, self.shape.as_deref()), self.is_named)?;
        }
        let replaced = self.replaced(site);
        replaced.spare_named(&self.kernel, &self.acceptance)?;
        let own = self.own_files().into_iter().map(|(_, path)| path);
        own.chain(self.option_files.clone()).try_for_each(|path| replaced.spare_within(&path))
    }

    pub(crate) fn divisible(
        &self,
        survey: Survey,
        files: Vec<NamedFile>,
    ) -> Result<Divisible, Error> {
        let chunks = survey.input_chunks();
        if !self.chain.is_waiting || self.earlier.is_empty() || self.as_before.is_some() {
            survey.require_chunks(self.expected_chunks).map_err(Error::Invalid)?;
        }
        let mut chain = self.chain.clone();
        if self.needs_chunks() {
            // They would not fit an input that has been computed again, and has other chunks.
            chain.division.iter_mut().for_each(|division| division.expected_chunks = Some(chunks));
        }
        if let Some(numbers) = self.costs.as_ref().map(Vec::len).filter(|&it| it as u64 != chunks) {
            let why = format!("--costs: it has {numbers} numbers, and the job has {chunks} chunks");
            return Err(Error::Invalid(why));
        }
        let is_chosen = |&(number, _): &_| self.chosen.iter().all(|it| it.contains(number));
        let chosen = |all| Vec::from_iter((0..).zip(all).filter(is_chosen).map(|(_, it)| it));
        let crops = self.crops.iter().map(|crop| crop.describe(&survey, &files));
        let work = Divisible {
            chain,
            crops: crops.collect::<Result<_, _>>()?,
            series: self.series.clone(),
            costs: self
                .costs
                .clone()
                .map(|all| Costs::from_figures(&survey.order.arrange(chosen(all)))),
            survey,
            files,
            kernel: self.kernel.clone(),
            output: self.output.clone(),
            shape: self.shape.clone(),
            needs: self.needs.clone(),
            skip_failed: self.skip_failed,
            max_failures: self.max_failures,
            software_essence: self.software_essence,
            acceptance: self.acceptance.clone(),
        };
        self.check_program()?;
        Ok(work)
    }

    /// The paths of the files that are on the user's machine, by their names in the job.
    pub(crate) fn own_files(&self) -> Vec<(String, PathBuf)> {
        let own = self.files.iter().filter(|(_, location)| location.site.is_none());
        let software =
            self.software.iter().filter(|path| *path != NO_SOFTWARE).flat_map(std::path::absolute);
        let software = software.map(|path| (gridspan_model::software::FILE_NAME.into(), path));
        own.map(|(name, location)| (name.clone(), location.path.clone())).chain(software).collect()
    }

    fn check_program(&self) -> Result<(), Error> {
        let Program::Sent(program) = &self.kernel.program else { return Ok(()) };
        let paths = self.files.iter().filter(|(name, _)| name == program).map(|(_, it)| &it.path);
        for path in paths {
            if path.metadata().is_ok_and(|file| file.permissions().mode() & 0o111 == 0) {
                return Err(Error::in_file(path, "the kernel is not executable"));
            }
            super::script::check_first_line(path)?;
        }
        Ok(())
    }
}

pub(super) fn inputs(options: &JobOptions) -> Result<(Vec<Location>, Split), Error> {
    if options.input.is_empty() {
        return Err(missing("--input"));
    }
    let inputs = each("--input", &options.input, Location::parse)?;
    let is_staged = |input: &Location| input.site.is_some_and(|site| site.0.as_str() == "stage");
    let stand_in = inputs.iter().all(is_staged).then_some("file");
    let split = options.split.as_deref().or(stand_in).ok_or_else(|| missing("--split"))?;
    let split = one("--split", split, values::split)?;
    if matches!(split, Split::Zarr(_)) {
        let is_no_array = |input: &&Location| {
            input.job().is_some() && !is_staged(input)
                || is_glob(&input.path) && !input.path.is_dir()
        };
        if let Some(input) = inputs.iter().find(is_no_array) {
            return Err(Error::in_file(
                &input.path,
                "with --split zarr, name each array by its own path",
            ));
        }
    } else if inputs.len() > 1 {
        // A shell has expanded the glob, which the site would have refused.
        let own = inputs.iter().filter(|input| input.site.is_none() && input.path.is_absolute());
        let folders = BTreeSet::from_iter(own.flat_map(|input| input.path.ancestors().skip(1)));
        if let Some(array) = folders.into_iter().find(|folder| is_zarr(folder)) {
            return Err(Error::Invalid(format!("--input: {}", blocks_are_no_input(array))));
        }
    }
    Ok((inputs, split))
}

pub(crate) fn selection(inputs: &[Location], split: &Split, own: Site) -> Selection {
    let patterns = inputs.iter().map(|it| (it.site.unwrap_or(own), it.path.clone()));
    Selection { patterns: patterns.collect(), split: split.clone() }
}

fn check_tasks(options: &JobOptions, tasks: u64) -> Result<(), Error> {
    let why = match tasks {
        _ if !options.input.is_empty() || options.split.is_some() => {
            "tasks have no input, so leave out either --tasks or --input and --split".into()
        }
        1..=Survey::MAX_CHUNKS => return Ok(()),
        _ => format!("use 1 to {}", Survey::MAX_CHUNKS),
    };
    Err(Error::Invalid(format!("--tasks {tasks}: {why}")))
}

fn output(options: &JobOptions) -> Result<Output, Error> {
    let JobOptions { ref result, ref reduce, cells, windows, .. } = *options;
    if result.is_empty() {
        let reduce = reduce.as_deref().or(options.is_collecting().then_some("concat"));
        let reduce = reduce.ok_or_else(|| missing("--reduce"))?;
        return one("--reduce", reduce, |it| values::output(it, cells, windows));
    }
    let results = each("--result", result, values::named_result)?;
    let is_sound = NamedResult::are_sound(&results);
    let output = Output::Named { since: (), results, windows };
    let why = if reduce.is_some() || cells.is_some() {
        "each has its own operator and shape, so leave out --reduce and --cells".into()
    } else if !is_sound {
        format!("give each a name of its own, and give at most {}", NamedResult::MOST)
    } else if output.sections().is_some_and(|it| it.bytes() > i64::MAX as u64) {
        "no file holds so many cells: use smaller shapes".into()
    } else {
        return Ok(output);
    };
    Err(Error::Invalid(format!("--result: {why}")))
}

fn costs(path: &Path) -> Result<Vec<f64>, Error> {
    let bytes = std::fs::read(path).map_err(|error| Error::in_file(path, error))?;
    let lines = gridspan_model::typed::lines(&bytes).map_err(|why| Error::in_file(path, why))?;
    let words =
        lines.flat_map(|(line, number)| line.split_whitespace().map(move |word| (word, number)));
    let cost = |(word, line): (&str, u64)| {
        let cost = gridspan_model::typed::cell(word).parse().ok();
        let cost = cost.filter(|cost: &f64| cost.is_finite() && *cost >= 0.0);
        cost.ok_or_else(|| {
            Error::in_file(
                path,
                format!("line {line}: `{word}` is not a cost of 0 or more, such as 1250.5"),
            )
        })
    };
    words.map(cost).collect()
}

fn broadcasts(entries: &[String]) -> Result<Vec<(String, Location)>, Error> {
    let mut files: Vec<(String, Location)> = Vec::new();
    for entry in entries {
        files.push(one("--broadcast", entry, |entry| match entry.split_once('=') {
            Some((name, _)) if files.iter().any(|(known, _)| known == name) => {
                Err("that name is given twice".into())
            }
            Some((name, path)) => Ok((values::word(name)?, Location::parse(path)?)),
            None => Err("use NAME=PATH".into()),
        })?);
    }
    Ok(files)
}

fn kernel(options: &JobOptions, files: &mut Vec<(String, Location)>) -> Result<Kernel, Error> {
    let (program, arguments) = (options.kernel.split_first())
        .ok_or_else(|| Error::Invalid("no kernel is given: put its command after `--`".into()))?;
    let timeout = options.chunk_timeout.as_deref();
    Ok(Kernel {
        program: self::program(program, files)?,
        arguments: arguments.to_vec(),
        environment: each("--env", &options.env, values::variable)?,
        timeout: timeout.map(|time| one("--chunk-timeout", time, values::duration)).transpose()?,
        long_lived: options.long_lived || options.warm,
        warm: options.warm,
        software: None,
        folders: Vec::new(),
        expected: Vec::new(),
        array: None,
        collecting: None,
        boxes: None,
        ranks_per_node: options.ranks_per_node.filter(|ranks| ranks.get() > 1),
        view: None,
        checkpointing: super::checkpointing::checkpointing(options)?,
    })
}

fn program(text: &str, files: &mut Vec<(String, Location)>) -> Result<Program, Error> {
    if let Some((name, _)) = files.iter().find(|(name, _)| text == format!("{{{name}}}")) {
        return Ok(Program::Sent(name.clone()));
    }
    if !text.contains('/') {
        return Ok(Program::Installed(text.into()));
    }
    send("the kernel", text, files).map(Program::Sent)
}

/// Adds a program to the job's files. It keeps its name where it can, since some act on that name.
pub(super) fn send(
    what: &str,
    text: &str,
    files: &mut Vec<(String, Location)>,
) -> Result<String, Error> {
    let name = Path::new(text).file_name().and_then(|name| values::word(name.to_str()?).ok());
    let mut name = name.unwrap_or_else(|| "kernel".into());
    while files.iter().any(|(taken, _)| *taken == name) {
        name.push('_');
    }
    files.push((name.clone(), one(what, text, Location::parse)?));
    Ok(name)
}

pub(crate) fn one<T>(
    option: &str,
    text: &str,
    parse: impl FnOnce(&str) -> Result<T, String>,
) -> Result<T, Error> {
    parse(text).map_err(|why| Error::Invalid(format!("{option} {text}: {why}")))
}

pub(super) fn each<T>(
    option: &str,
    texts: &[String],
    parse: impl Fn(&str) -> Result<T, String>,
) -> Result<Vec<T>, Error> {
    texts.iter().map(|text| one(option, text, &parse)).collect()
}

fn missing(option: &str) -> Error {
    Error::Invalid(format!("{option} is missing; see `gridspan run --help`"))
}
