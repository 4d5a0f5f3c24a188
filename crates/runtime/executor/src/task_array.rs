//! The variables by which a batch script knows its place in an array.

use gridspan_model::job::TaskArray;

use crate::{Setup, Task, sandbox::Sandbox};

impl Setup {
    /// The task's own variables, and under `--array` those that Slurm would give it.
    ///
    /// Slurm's variables for steps, tasks and nodes are left out: an MPI that finds them would try to
    /// reach Slurm.
    pub(crate) fn variables_of(&self, task: &Task, sandbox: &Sandbox) -> Vec<(String, String)> {
        let mut variables = task.variables.clone();
        let Some(TaskArray { first, last, step, count, job_number }) = self.kernel.array else {
            return variables;
        };
        let numbers = [
            ("SLURM_ARRAY_TASK_ID", task.number),
            ("SLURM_ARRAY_TASK_MIN", first),
            ("SLURM_ARRAY_TASK_MAX", last),
            ("SLURM_ARRAY_TASK_STEP", step),
            ("SLURM_ARRAY_TASK_COUNT", count),
            ("SLURM_ARRAY_JOB_ID", job_number),
            ("SLURM_JOB_ID", job_number.wrapping_add(task.number)),
            ("SLURM_CPUS_PER_TASK", self.demand.cores.into()),
        ];
        variables.extend(numbers.map(|(name, number)| (name.into(), number.to_string())));
        variables.push(("SLURM_SUBMIT_DIR".into(), sandbox.home().to_string_lossy().into()));
        variables
    }
}
