//! Times a kernel, without the making and clearing of its sandbox.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

/// Adds up the time during which any lap runs. It can be read while one runs.
#[derive(Clone, Default)]
pub struct Stopwatch(Arc<Mutex<Laps>>);

#[derive(Default)]
struct Laps {
    ended: Duration,
    running_since: Option<Instant>,
    running: usize,
}

/// Keeps a stopwatch running until it is dropped.
pub struct Lap(Stopwatch);

impl Stopwatch {
    pub fn start(&self) -> Lap {
        let laps = &mut *self.0.lock().unwrap();
        laps.running += 1;
        laps.running_since.get_or_insert_with(Instant::now);
        Lap(self.clone())
    }

    /// The time counts even if the work is abandoned.
    pub async fn time<T>(&self, work: impl Future<Output = T>) -> T {
        let _lap = self.start();
        work.await
    }

    pub fn elapsed(&self) -> Duration {
        self.0.lock().unwrap().total()
    }
}

impl Laps {
    fn total(&self) -> Duration {
        self.ended + self.running_since.map(|since| since.elapsed()).unwrap_or_default()
    }
}

impl Drop for Lap {
    fn drop(&mut self) {
        let mut laps = self.0.0.lock().unwrap();
        laps.running -= 1;
        if laps.running == 0 {
            *laps = Laps { ended: laps.total(), ..Laps::default() };
        }
    }
}
