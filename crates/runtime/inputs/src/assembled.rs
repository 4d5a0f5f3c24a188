//! A daemon's way to objects and slabs.

use std::{
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use gridspan_blob::Budget;
use gridspan_io::tasks::blocking;
use gridspan_sources::Sources;
use gridspan_transport::Home;

use crate::buckets::Buckets;

const SWEEPING_INTERVAL: Duration = Duration::from_secs(60);

/// A process is one member, and every read that it serves shares its connections and its copies.
static STARTED: OnceLock<(Arc<Buckets>, Sources)> = OnceLock::new();

/// A daemon calls this before it answers anybody.
pub fn start(home: &Home, scratch: &Path, disk: Budget) {
    let buckets = Arc::new(Buckets::of(home));
    let own = buckets.clone();
    let open = Box::new(move |path: &Path| own.open(path));
    let sources = Sources::new(home.credentials.peer().site, open, scratch, disk);
    if STARTED.set((buckets, sources)).is_ok() && self::buckets().are_read_here() {
        tokio::spawn(async {
            loop {
                tokio::time::sleep(SWEEPING_INTERVAL).await;
                blocking(|| self::sources().drop_idle_copies()).await;
            }
        });
    }
}

pub fn sources() -> &'static Sources {
    &STARTED.get().expect("the daemon has started").1
}

pub fn buckets() -> &'static Buckets {
    &STARTED.get().expect("the daemon has started").0
}
