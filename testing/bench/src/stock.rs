//! The baseline: the same night as a plain master-worker program, under the stock Open MPI.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use gridspan_lab::{Lab, RankOrder};
use gridspan_model::{
    mpi::Abi,
    workload::{Action, Workload},
};
use gridspan_paced::SITE_PLACEHOLDER;

use crate::{
    Night,
    night::MODEL_FILE,
    progress::{NIGHT, records_file},
    run::{Observation, RESULT_FILE, observe},
};

const SOURCE: &str = include_str!("../../../examples/master-worker/night.c");

pub(crate) fn can_run(workload: &Workload) -> Result<()> {
    let sites = workload.topology.sites.len();
    ensure!(
        workload.topology.links.len() == sites * (sites - 1) / 2,
        "the stock MPI needs a link between every two sites"
    );
    let is_cropped = workload.model_geometry().is_cropped();
    ensure!(!is_cropped, "the stock MPI's program reads the whole model");
    ensure!(workload.survey.batch.is_none(), "the stock MPI's program computes the whole survey");
    let of_links =
        |action: &Action| matches!(action, Action::Link { .. } | Action::Partition { .. });
    ensure!(
        workload.events.iter().all(|event| of_links(&event.action)),
        "with the stock MPI only `link` and `partition` events are possible"
    );
    Ok(())
}

/// The clock runs from when all ranks have started, as Gridspan's nodes have, until the result is on
/// the submitter's disk alone.
pub(crate) fn run(lab: &Lab, night: &Night, timeout: Duration) -> Result<Observation> {
    let (workload, build) = (&night.workload, tempfile::tempdir()?);
    // A master for each share of the survey comes on top of the worker on each node.
    let (holders, workers) = (night.holders(), lab.options().ranks(RankOrder::Site));
    let root = workers.iter().position(|host| host.site == workload.model.at);
    let root = root.context("the stock MPI needs a node at the model's site")?;
    let masters = holders.iter().map(|&site| lab.options().nodes(site, 0..1)[0].host);
    let ranks: Vec<_> = masters.chain(workers).collect();
    let mut mpirun =
        lab.stock_mpirun(&ranks, &[], compile(build.path(), SOURCE, Abi::OpenMpi)?.as_os_str())?;
    let survey = &workload.survey;
    let numbers = [holders.len() as u64, root as u64, survey.chunks(), survey.chunk_bytes()];
    mpirun.arg(RESULT_FILE).args(numbers.map(|number| number.to_string()));
    let records = records_file(lab, NIGHT, SITE_PLACEHOLDER).display().to_string();
    mpirun.args(night.kernel_arguments(MODEL_FILE, Some(records)).to_words());
    let mut mpirun = mpirun.stdout(Stdio::piped()).spawn()?;

    let (sender, lines) = mpsc::channel();
    let output = BufReader::new(mpirun.stdout.take().expect("piped"));
    thread::spawn(move || output.lines().map_while(Result::ok).try_for_each(|it| sender.send(it)));
    let expect = |word: &str| {
        let line = lines.recv_timeout(timeout).with_context(|| format!("MPI never {word}"))?;
        ensure!(line == word, "MPI said `{line}`");
        Ok(())
    };
    let observation = expect("started").and_then(|()| observe(lab, workload, || expect("saved")));
    if observation.is_err() {
        mpirun.kill()?;
    }
    mpirun.wait()?;
    observation
}

pub(crate) fn compile(folder: &Path, text: &str, mpi: Abi) -> Result<PathBuf> {
    let (source, program) = (folder.join("program.c"), folder.join("program"));
    fs::write(&source, text)?;
    let (compiler, packages) = match mpi {
        Abi::OpenMpi => ("mpicc.openmpi", "openmpi-bin, libopenmpi-dev and libxxhash-dev"),
        Abi::Mpich => ("mpicc.mpich", "mpich and libmpich-dev"),
        Abi::Standard => ("mpicc_abi", "of an MPI 5"),
    };
    let mut compiler = Command::new(compiler);
    compiler.args(["-O3", "-march=native", "-o"]).args([&program, &source]).arg("-lm");
    let built = compiler.status().is_ok_and(|status| status.success());
    ensure!(built, "this needs the packages {packages}");
    Ok(program)
}
