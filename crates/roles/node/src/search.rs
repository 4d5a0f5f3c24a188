//! When the node searches its listed folders for keys and for rules.

use std::{
    path::PathBuf,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use gridspan_io::tasks::blocking;
use gridspan_storage::{
    base::{Finds, Search},
    real_paths::real_path,
};
use tokio::time::{sleep, timeout};

use super::Context;

/// All of a site's nodes may search one shared disk, so each pauses this many times as long as it searched.
const PAUSE_FACTOR: u32 = 100;
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);

/// After this the operator is told why the node has not joined.
const LONG_SEARCH: Duration = Duration::from_secs(10);

/// So many stamps delay a job's start by a tenth of a second, or by seconds on a network's file system.
const MANY_UNWATCHED: usize = 20_000;

/// What the node's searches have learnt.
#[derive(Default)]
pub struct Searches {
    searcher: Mutex<Searcher>,
    finds: Mutex<Finds>,
}

#[derive(Default)]
struct Searcher {
    search: Search,
    /// When the last search began. It serves all who had asked by then.
    last_began: Option<Instant>,
    has_warned: bool,
}

impl Searches {
    pub fn finds(&self) -> Finds {
        self.finds.lock().unwrap().clone()
    }
}

impl Context {
    /// Rules and keys may have come to any folder since the last search. It blocks.
    pub fn search_for_a_sandbox(&self) {
        let asked = Instant::now();
        let mut searcher = self.searches.searcher.lock().unwrap();
        if searcher.last_began > Some(asked) {
            return;
        }
        searcher.last_began = Some(Instant::now());
        let finds = self.search(&mut searcher.search);
        *self.searches.finds.lock().unwrap() = finds;
        let folders = searcher.search.unwatched();
        if folders >= MANY_UNWATCHED && !std::mem::replace(&mut searcher.has_warned, true) {
            tracing::warn!(
                folders,
                "must look at these folders as each job starts, since they are on a network's file \
                 system or fs.inotify.max_user_watches is too low. Name those that hold no keys or \
                 rules in `unsearched` under [node]"
            );
        }
    }

    fn search(&self, search: &mut Search) -> Finds {
        let config = &self.home.config;
        let skipped = self.secrets().into_iter().chain(config.node.unsearched.clone());
        let skipped = Vec::from_iter(skipped.flat_map(real_path));
        let mut found = Finds::default();
        for top in config.exports.iter().chain(&config.node.readable) {
            let Finds { secrets, ruled } = search.run(top, &skipped);
            found.secrets.extend(secrets);
            found.ruled.extend(ruled);
        }
        // Rules that any job may have written must not close a folder to the others.
        let real = |paths: &[PathBuf]| Vec::from_iter(paths.iter().flat_map(real_path));
        let read_only = [real(&config.exports), real(&config.node.readable)].concat();
        let writable = real(&config.node.writable);
        found.ruled.retain(|folder| {
            let nearest =
                |tops: &[PathBuf]| tops.iter().filter(|top| folder.starts_with(top)).max().cloned();
            nearest(&read_only) > nearest(&writable)
        });
        for top in &config.node.writable {
            found.secrets.extend(search.run(top, &skipped).secrets);
        }
        found
    }
}

/// Returns once all has been searched, so that no job waits for that. It is then repeated for ever.
pub async fn begin(context: &Arc<Context>) {
    let mut first = std::pin::pin!(search_all(context.clone()));
    let mut took = match timeout(LONG_SEARCH, &mut first).await {
        Ok(took) => took,
        Err(_) => {
            tracing::warn!(
                "takes no work until it has searched its listed folders for keys. Name those that \
                 hold none in `unsearched` under [node]"
            );
            first.await
        }
    };
    let context = context.clone();
    tokio::spawn(async move {
        loop {
            sleep(SHORTEST_PAUSE.max(took * PAUSE_FACTOR)).await;
            took = search_all(context.clone()).await;
        }
    });
}

async fn search_all(context: Arc<Context>) -> Duration {
    blocking(move || {
        let began = Instant::now();
        context.search_for_a_sandbox();
        began.elapsed()
    })
    .await
}
