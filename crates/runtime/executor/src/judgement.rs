//! Whether an attempt counts. That depends on the attempt alone, on a node and under `--local`.
//!
//! | it counts if | unless the user gives | found by |
//! | --- | --- | --- |
//! | it exits with 0, within its limits | | `process` |
//! | none of its processes crashed, or was killed from outside | | `sandbox::mishaps` |
//! | none failed where a pipeline hides it | | `sandbox::pipelines` |
//! | no solver failed in a script that cannot have noticed | | `sandbox::unheeded` |
//! | all of them could be watched | | `sandbox::mishaps`, `sandbox::trace` |
//! | none failed to start a program | `--allow-missing-programs` | `sandbox::mishaps` |
//! | it wrote something | `--allow-empty`, `--collect` or `--array` | [`Runner::accept`] |
//! | it did not leave all that it wrote in files that nobody collects | | [`Runner::accept`] |
//! | `--check` accepts the output | | [`Runner::accept`] |
//! | the output has the declared shape | | `gridspan_storage::partial`, as it makes the leaf |

use std::{
    fs::File,
    io,
    os::{fd::AsRawFd, unix::process::ExitStatusExt},
    process::ExitStatus,
    sync::atomic::Ordering::Relaxed,
};

use gridspan_model::{
    Capacity,
    job::{Allowances, Output},
};

use crate::{
    Error, Runner, Task,
    long_lived::STRAY_OUTPUT,
    sandbox::{Mishaps, Sandbox},
    start,
    tracing_mode::CUT_LISTING,
    with_stderr,
};

/// Why a kernel that has exited with 0 has failed all the same.
fn fault(mishaps: &Mishaps, is_empty: bool, allowed: Allowances) -> Option<String> {
    if mishaps.has_cut_listing {
        return Some(CUT_LISTING.into());
    }
    if mishaps.crash == Some(libc::SIGKILL) {
        return Some(
            "a process of the kernel was ended by SIGKILL, perhaps for want of memory".into(),
        );
    }
    if mishaps.crash == Some(libc::SIGXFSZ) {
        return Some(
            "a process of the kernel was ended by SIGXFSZ, for a file beyond its scratch space"
                .into(),
        );
    }
    if let Some(signal) = mishaps.crash {
        return Some(format!(
            "a process of the kernel crashed with {}",
            ExitStatus::from_raw(signal)
        ));
    }
    if let Some(path) = &mishaps.trespass {
        return Some(format!(
            "the kernel tried to use {}, which is not its own. This machine allows no user \
             namespaces, so kernels share its temporary folders: keep scratch files in $TMPDIR",
            path.display()
        ));
    }
    if let Some(name) = mishaps.missing_program.as_ref().filter(|_| !allowed.missing_programs) {
        let name = if name.is_empty() { "a program".into() } else { format!("`{name}`") };
        return Some(format!(
            "a process of the kernel could not find or start {name} (status 126 or 127). If the \
             kernel can do without it, give --allow-missing-programs"
        ));
    }
    // A missing program has its own allowance.
    if let Some(failure) =
        mishaps.hidden_failure.as_ref().filter(|failure| !matches!(failure.code, 126 | 127))
    {
        return Some(format!(
            "`{0}` exited with code {1}, and a pipeline hid that. If it may fail, write \
             `{{ {0} ... || true; }} | ...`",
            failure.program, failure.code
        ));
    }
    if let Some(failure) = &mishaps.unheeded_failure {
        return Some(format!(
            "`{0}` exited with code {1}, and its script went on. If it may fail, write `{0} ... || true`",
            failure.program, failure.code
        ));
    }
    let why = "the kernel wrote nothing. If that may be right, give --allow-empty";
    (is_empty && !allowed.empty).then(|| why.into())
}

impl Runner {
    /// For a kernel, or one of its ranks, that has just finished a chunk in this sandbox. `ran` has
    /// its standard error.
    pub(crate) fn judge_processes(
        &self,
        sandbox: &Sandbox,
        ran: Result<String, Error>,
    ) -> Result<String, Error> {
        let mishaps = sandbox.processes.take();
        let stderr = match ran {
            // That is why it has failed.
            Err(Error::Kernel(fault)) if mishaps.trespass.is_some() || mishaps.has_cut_listing => {
                fault
            }
            other => other?,
        };
        if let Some(why) = mishaps.oversight.clone().or_else(|| sandbox.trace.as_ref()?.oversight())
        {
            return Err(io::Error::other(format!("the kernel could not be watched: {why}")).into());
        }
        self.judge(&mishaps, false, stderr)
    }

    /// Why the attempt that runs in this sandbox will not count, if that is known already. A process may
    /// have died of the `excused` signal.
    pub(crate) fn mishap_so_far(&self, sandbox: &Sandbox, excused: Option<i32>) -> Option<String> {
        let mut mishaps = sandbox.processes.so_far();
        mishaps.crash.take_if(|signal| Some(*signal) == excused);
        let oversight = mishaps.oversight.clone().or_else(|| sandbox.trace.as_ref()?.oversight());
        oversight.or_else(|| fault(&mishaps, false, self.setup.acceptance.allowed))
    }

    /// The rest of the judgement, once all of a chunk's output is in `output`.
    pub async fn accept(
        &self,
        task: &Task,
        (shape, output): (&Output, &File),
        ran: Result<String, Error>,
    ) -> Result<String, Error> {
        let (stderr, written) = (ran?, output.metadata()?);
        let collects = self.setup.kernel.collecting.is_some();
        // Text can be a result only where any bytes can.
        let may_be_result = task.has_only_printed.swap(false, Relaxed) && *shape == Output::Concat;
        if may_be_result && !collects && !self.setup.acceptance.allowed.empty {
            let why = format!("{STRAY_OUTPUT}. If a chunk may have no output, give --allow-empty");
            return Err(Error::Kernel(with_stderr(why, &stderr)));
        }
        // No allowance would help a whole array that is missing, so its shape is what is wrong.
        let is_whole_array = shape.sections().is_some() && !shape.has_windows();
        let is_meant = self.setup.kernel.long_lived || gridspan_kernel::is_declared_empty(&written);
        // To declare or allow that a chunk has no windows or traces is an answer in itself.
        let is_dead_shot =
            *shape != Output::Concat && (is_meant || self.setup.acceptance.allowed.empty);
        if written.len() == 0 && !is_whole_array && !is_dead_shot {
            self.require_no_lost_files(task, &stderr)?;
        }
        let is_empty = written.len() == 0 && !is_meant && !is_whole_array && !collects;
        let stderr = self.judge(&Mishaps::default(), is_empty, stderr)?;
        let stderr = self.with_dropped_file(task, stderr);
        let Some(check) = &self.setup.acceptance.check else { return Ok(stderr) };
        match self.run_check(check, task, output).await {
            Err(Error::Kernel(why)) => Err(Error::Kernel(format!(
                "--check has refused the output: {}",
                why.replacen("the kernel", "it", 1)
            ))),
            outcome => outcome.map(|()| stderr),
        }
    }

    /// For a chunk with no output. A job that collects files learns of the others from its archive,
    /// so only there may `--allow-empty` excuse this.
    fn require_no_lost_files(&self, task: &Task, stderr: &str) -> Result<(), Error> {
        let is_excused =
            self.setup.kernel.collecting.is_some() && self.setup.acceptance.allowed.empty;
        let harvest = task.harvest.lock().unwrap();
        let lost = harvest.uncollected.as_ref().filter(|_| harvest.is_empty() && !is_excused);
        let Some(path) = lost else { return Ok(()) };
        let why = format!(
            "the kernel wrote no output, and left {path:?} in its working folder, where it would be \
             lost. Name such files with --collect, which takes no links, or keep scratch files in $TMPDIR"
        );
        Err(Error::Kernel(with_stderr(why, stderr)))
    }

    fn judge(&self, mishaps: &Mishaps, is_empty: bool, stderr: String) -> Result<String, Error> {
        match fault(mishaps, is_empty, self.setup.acceptance.allowed) {
            Some(fault) => Err(Error::Kernel(with_stderr(fault, &stderr))),
            None => Ok(stderr),
        }
    }

    /// It runs as the kernel does, but with no GPU, for which a long-lived kernel would be stopped.
    async fn run_check(&self, check: &str, task: &Task, output: &File) -> Result<(), Error> {
        let demand = Capacity { gpu_parts: 0, ..self.setup.demand };
        let mut prepared = self.prepare_command(task, demand, Some(check)).await?;
        let read_only = File::open(format!("/proc/self/fd/{}", output.as_raw_fd()))?;
        let sandbox = &prepared.sandbox;
        let mut process = start(sandbox, &prepared.command, read_only.into(), None, None).await?;
        process.printed = task.printed.clone();
        let ran = task.stopwatch.time(process.run_to_end(sandbox, self.setup.kernel.timeout)).await;
        if let Some(seen) = self.sightings(sandbox, &mut prepared.compiled).await {
            task.sightings.lock().unwrap().add(seen);
        }
        self.judge_processes(sandbox, ran)?;
        self.recycle(prepared.sandbox, prepared.compiled, &mut process, &task.sightings).await
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    #[test]
    fn each_allowance_excuses_only_its_own_fault_and_is_named_by_it() {
        for row in 0..64 {
            let [crashed, is_missing, is_empty, may_miss, empty, site_builds] =
                [0, 1, 2, 3, 4, 5].map(|bit| row >> bit & 1 == 1);
            let mishaps = Mishaps {
                missing_program: is_missing.then(String::new),
                crash: crashed.then_some(libc::SIGSEGV),
                ..Mishaps::default()
            };
            let allowed =
                Allowances { empty, missing_programs: may_miss, site_builds, site_files: true };
            let expected = [
                (crashed, "SIGSEGV"),
                (is_missing && !may_miss, "--allow-missing-programs"),
                (is_empty && !empty, "--allow-empty"),
            ];
            match (fault(&mishaps, is_empty, allowed), expected.iter().find(|case| case.0)) {
                (Some(why), Some((_, named))) => assert!(why.contains(named), "{row}: {why}"),
                (found, expected) => assert!(found.is_none() && expected.is_none(), "{row}"),
            }
        }
    }
}
