//! Leases, and their unsaved steps.

use std::{
    path::PathBuf,
    sync::{Arc, Mutex},
};

use gridspan_client::{Error, FixedSoftware};
use pyo3::prelude::*;
use tokio::sync::Notify;

use crate::{
    calls::{block_on, raise},
    jobs::{Client, Description, Output, Snapshot, hand_over, job, pass_on, shortfall, warn},
    sink::{Place, Sink},
};

/// Slots that stay the user's while `hold` runs.
#[pyclass(frozen)]
pub struct Lease {
    client: Py<Client>,
    lease: gridspan_client::Lease,
}

/// A job whose result comes straight to this process.
#[pyclass(frozen)]
pub struct Step {
    lease: Py<Lease>,
    /// It holds the step's files, which must not wait for Python to let go of the future.
    step: Mutex<Option<Arc<gridspan_client::Step>>>,
    #[pyo3(get)]
    id: String,
    ended: Mutex<Snapshot>,
    cancelled: Notify,
}

/// Software that a lease has packed once for all its jobs.
#[pyclass(frozen)]
pub struct Software {
    #[pyo3(get)]
    path: String,
    pub fixed: FixedSoftware,
}

#[pymethods]
impl Software {
    #[new]
    fn new(py: Python, path: String) -> PyResult<Self> {
        let fixed = py.detach(|| FixedSoftware::pack(&PathBuf::from(&path))).map_err(raise)?;
        Ok(Self { path, fixed })
    }
}

#[pymethods]
impl Lease {
    #[new]
    fn new(py: Python, options: Vec<String>, client: Py<Client>) -> PyResult<Self> {
        let job = job(options)?;
        let lease = block_on(py, async || client.get().client.lease(&job).await)?;
        Ok(Self { client, lease })
    }

    /// How many slots it has at each site.
    fn sites(&self) -> PyResult<Vec<(String, u64)>> {
        let grant = self.lease.grant().map_err(raise)?;
        Ok(grant.into_iter().map(|(site, slots)| (site.to_string(), slots)).collect())
    }

    /// Returns when the lease has ended, or its lab has.
    fn hold(&self, py: Python) {
        let client = self.client.get();
        let holding = async || {
            client.client.hold(&self.lease).await;
            Ok(())
        };
        let _ = block_on(py, async || client.unless_gone(holding()).await);
    }

    fn release(&self, py: Python) -> PyResult<()> {
        let client = self.client.get();
        block_on(py, async || client.unless_gone(client.client.release(&self.lease)).await)
    }
}

#[pymethods]
impl Step {
    #[new]
    fn new(py: Python, job: Description, lease: Py<Lease>) -> PyResult<Self> {
        let job = job.check(py)?;
        let Lease { client, lease: held } = lease.get();
        let step = block_on(py, async || client.get().client.prepare_step(held, &job).await)?;
        pass_on(py, step.warnings.clone())?;
        let step = Mutex::new(Some(Arc::new(step)));
        Ok(Self { lease, step, id: job.id, ended: Mutex::default(), cancelled: Notify::new() })
    }

    fn latest(&self) -> Snapshot {
        match self.step.lock().expect("no holder panics").as_ref().map(|step| step.progress()) {
            Some(progress) => (progress.computed, progress.chunks, progress.waiting_for),
            None => self.ended.lock().expect("no holder panics").clone(),
        }
    }

    /// Runs the step, once.
    fn run(&self, py: Python, place: Place) -> PyResult<Output> {
        let step = self.step.lock().expect("no holder panics").clone();
        let step = step.ok_or_else(|| raise(Error::Invalid("the step has run already".into())))?;
        let Lease { client: handle, lease } = self.lease.get();
        let client = &handle.get().client;
        let run = async || {
            let mut sink = Sink::create(&place, Some(step.work()))?;
            let lack = tokio::select! {
                outcome = client.run_step(lease, &step, &mut sink) => shortfall(outcome)?,
                () = self.cancelled.notified() => {
                    client.abandon_step(&step).await;
                    return Err(Error::Failed("cancelled".into()));
                }
            };
            Ok((sink, lack))
        };
        let outcome = block_on(py, async || handle.get().unless_gone(run()).await);
        *self.ended.lock().expect("no holder panics") = self.latest();
        self.step.lock().expect("no holder panics").take();
        warn(py, &self.id, step.progress().warning())?;
        hand_over(py, &self.id, outcome?, &step.progress())
    }

    /// Makes `run` stop the step and fail.
    fn cancel(&self) {
        self.cancelled.notify_one();
    }
}
