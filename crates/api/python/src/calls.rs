//! Runs the client's asynchronous calls for Python, and turns their errors into exceptions.

use std::time::Duration;

use gridspan_client::Error;
use pyo3::prelude::*;

/// How soon Ctrl-C is noticed.
const SIGNAL_CHECK: Duration = Duration::from_millis(100);

pyo3::import_exception!(gridspan._errors, JobFailed);
pyo3::import_exception!(gridspan._errors, InvalidJob);
pyo3::import_exception!(gridspan._errors, Refused);
pyo3::import_exception!(gridspan._errors, OutcomeUnknown);
pyo3::import_exception!(gridspan._errors, GridspanError);

pub fn block_on<T: Send>(
    py: Python,
    call: impl AsyncFnOnce() -> Result<T, Error> + Send,
) -> PyResult<T> {
    // Python handles signals on its main thread alone. Any other that waits for the interpreter as
    // it ends is unwound through this code, which crashes the program.
    let threading = py.import("threading")?;
    let is_main =
        threading.call_method0("current_thread")?.is(threading.call_method0("main_thread")?);
    let interrupted = async || loop {
        if !is_main {
            std::future::pending::<()>().await;
        }
        tokio::time::sleep(SIGNAL_CHECK).await;
        if let Some(Err(error)) = Python::try_attach(|py| py.check_signals()) {
            return error;
        }
    };
    py.detach(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let outcome = runtime.block_on(async {
            tokio::select! {
                outcome = call() => outcome.map_err(raise),
                error = interrupted() => Err(error),
            }
        });
        // SAFETY: this may be asked at any time, by any thread.
        while !is_main && unsafe { pyo3::ffi::Py_IsInitialized() } == 0 {
            std::thread::park();
        }
        outcome
    })
}

pub fn raise(error: Error) -> PyErr {
    match error {
        Error::Failed(why) => JobFailed::new_err(why),
        Error::Invalid(why) => InvalidJob::new_err(why),
        Error::Unavailable(why) | Error::Forbidden(why) => Refused::new_err(why),
        Error::Unknown(why) => OutcomeUnknown::new_err(why),
        Error::Incomplete { why, .. } => GridspanError::new_err(why),
    }
}
