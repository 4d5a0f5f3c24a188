//! What a submission is busy with, for a user who waits for it.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use gridspan_model::transfer::Speedometer;

use crate::Client;

const LEAST_LOGGED_BYTES: u64 = 64 << 20;

/// The steps that a client's submissions have under way.
#[derive(Default)]
pub(crate) struct Preparation {
    steps: Mutex<BTreeMap<u64, Step>>,
    begun: AtomicU64,
}

enum Step {
    Plain(String),
    Sending {
        file: String,
        sent: Arc<AtomicU64>,
        of_bytes: u64,
        began: Instant,
        speedometer: Speedometer,
    },
}

/// The step lasts as long as this does.
pub(crate) struct Doing<'a>(&'a Preparation, u64);

impl Preparation {
    pub fn doing(&self, what: String) -> Doing<'_> {
        self.begin(Step::Plain(what))
    }

    /// The caller counts what it has sent of the job's file of this name.
    pub fn sending(&self, file: &str, of_bytes: u64) -> (Doing<'_>, Arc<AtomicU64>) {
        let sent = Arc::new(AtomicU64::new(0));
        let step = Step::Sending {
            file: file.into(),
            sent: sent.clone(),
            of_bytes,
            began: Instant::now(),
            speedometer: Speedometer::default(),
        };
        (self.begin(step), sent)
    }

    fn begin(&self, step: Step) -> Doing<'_> {
        let number = self.begun.fetch_add(1, Relaxed);
        self.steps.lock().unwrap().insert(number, step);
        Doing(self, number)
    }
}

impl Drop for Doing<'_> {
    fn drop(&mut self) {
        self.0.steps.lock().unwrap().remove(&self.1);
    }
}

impl Client {
    /// What [`submit`](Self::submit) has been busy with for longest, in words. A log is told
    /// only of large files, so that its lines do not depend on how busy the machines are.
    pub fn preparing(&self, is_for_log: bool) -> Option<String> {
        let is_told = |step: &&mut Step| {
            !is_for_log || matches!(step, Step::Sending { of_bytes: LEAST_LOGGED_BYTES.., .. })
        };
        Some(match self.preparation.steps.lock().unwrap().values_mut().find(is_told)? {
            Step::Plain(what) => what.clone(),
            Step::Sending { file, sent, of_bytes, began, speedometer } => {
                let transfer =
                    speedometer.look(began.elapsed(), file, sent.load(Relaxed), *of_bytes);
                match transfer.bytes < transfer.of_bytes {
                    true => format!("sending {}: {}", transfer.subject(), transfer.amounts()),
                    false => format!(
                        "{} has been sent, and is being saved at two sites",
                        transfer.subject()
                    ),
                }
            }
        })
    }
}
