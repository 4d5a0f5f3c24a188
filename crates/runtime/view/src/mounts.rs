//! The sandboxes that show one view. Warm kernels keep theirs from job to job, with all that Linux
//! has cached, provided that the next job would be served the same.

use std::{
    fmt, io,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use gridspan_executor::sandbox::FolderServer;
use gridspan_protocol::pins::{MOST_PINS, Pins};
use tokio::{runtime, sync::watch};

use crate::{Bounds, View, fuse, tree::Tree};

/// Kernels that have used more start anew, so that earlier jobs' pins leave room for a job's own.
const MOST_PINS_HANDED_ON: usize = MOST_PINS / 10;

/// Mounts a view in any number of sandboxes.
pub struct Mounts {
    current: CurrentView,
    bounds: Arc<Bounds>,
    number: u64,
    /// Between two jobs: all that the sandboxes have been served.
    left: Mutex<Option<Pins>>,
    runtime: runtime::Handle,
}

/// The view that answers requests. Between two jobs there is none, and they wait.
#[derive(Clone)]
pub struct CurrentView(watch::Sender<Option<Arc<View>>>);

impl CurrentView {
    /// An answer is given only if its view is still the current one. That has pinned it by then, so
    /// the next view is told of every answer that an earlier one has given.
    pub async fn ask<F: Future>(&self, question: impl Fn(Arc<View>) -> F) -> F::Output {
        let mut current = self.0.subscribe();
        loop {
            let view = current.borrow_and_update().clone();
            let answering = async {
                match view {
                    Some(view) => question(view).await,
                    None => std::future::pending().await,
                }
            };
            let answer = tokio::select! {
                biased;
                answer = answering => answer,
                _ = current.changed() => continue,
            };
            if !current.borrow().has_changed() {
                return answer;
            }
        }
    }
}

impl Mounts {
    /// Requests that must wait do so on the caller's runtime.
    pub fn new(view: Arc<View>, bounds: Bounds) -> Arc<Self> {
        static MADE: AtomicU64 = AtomicU64::new(0);
        let current = CurrentView(watch::Sender::new(Some(view)));
        Arc::new(Self {
            current,
            bounds: Arc::new(bounds),
            number: MADE.fetch_add(1, Relaxed),
            left: Mutex::default(),
            runtime: runtime::Handle::current(),
        })
    }

    /// Their job has ended. Nothing more is served until another has resumed them.
    pub fn suspend(&self) {
        let view = self.current.0.send_replace(None).filter(|view| view.fault().is_none());
        let pins = view.map(|view| view.pins()).filter(|pins| pins.len() <= MOST_PINS_HANDED_ON);
        *self.left.lock().unwrap() = pins;
    }

    /// What suspended mounts have served. Only the first caller gets it, and may [resume](Self::resume) them.
    pub fn claim(&self) -> Option<Pins> {
        self.left.lock().unwrap().take()
    }

    /// False if `view` would not serve the same, or cannot tell. The sandboxes are then of no more use.
    /// With no pins, nobody is asked anything.
    pub async fn resume(&self, served: Pins, view: Arc<View>) -> bool {
        let is_same = view.take_over(served).await;
        if is_same {
            self.current.0.send_replace(Some(view));
        }
        is_same
    }
}

impl fmt::Debug for Mounts {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a view")
    }
}

impl FolderServer for Mounts {
    fn serve(
        &self,
        folder: &Path,
        kept: &[PathBuf],
        device: OwnedFd,
    ) -> io::Result<Box<dyn Send + Sync>> {
        let tree =
            Tree { view: self.current.clone(), bounds: self.bounds.clone(), kept: kept.into() };
        Ok(Box::new(fuse::serve(tree, folder, device, self.runtime.clone())?))
    }

    fn mark(&self) -> Option<u64> {
        self.current.0.borrow().as_ref().is_none_or(|view| view.has_served()).then_some(self.number)
    }
}
