//! A site's accounts: who has used its nodes and links, and every attempt at a chunk.
//!
//! They stay at the site, on each of its gateways. No job waits for them, and they need no majority.

mod day;
mod files;
mod metrics;
pub mod queries;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    path::Path,
    sync::{Arc, Mutex},
    time::{Duration, UNIX_EPOCH},
};

use gridspan_model::{JobId, NodeId, User};
use gridspan_protocol::{
    site::SiteRequest,
    usage::{Amounts, Attempt, Quarter, Statement},
};
use gridspan_transport::heartbeat;
use tokio::time::sleep;

pub use self::metrics::UsageMetrics;
use self::{
    day::{Columns, Day},
    files::Files,
};
use super::{Context, site};
use crate::tasks::blocking;

/// A gateway that dies loses its count of this long's bytes. Nodes send their statements again.
const SAVING_INTERVAL: Duration = Duration::from_secs(2);

/// A gateway that loses its disk loses its count of this long's bytes.
const COPYING_INTERVAL: Duration = Duration::from_secs(60);

/// Bounds the memory that attempts take while the disk hangs.
const MOST_UNSAVED_ATTEMPTS: usize = 500_000;

/// One gateway's copy of its site's accounts.
pub struct Accounts {
    books: Mutex<Books>,
    /// Held while the disk is waited for, so only by threads that may block.
    files: Mutex<Files>,
}

#[derive(Default)]
struct Books {
    /// Each is shared, so that it can be read or saved without the lock.
    days: BTreeMap<u32, Arc<Day>>,
    unsaved: Unsaved,
    /// Each node's last statement that is on disk, until the node has been told.
    saved: BTreeMap<NodeId, u64>,
}

#[derive(Default)]
struct Unsaved {
    days: BTreeSet<u32>,
    statements: BTreeMap<NodeId, u64>,
    attempts: Vec<(JobId, Attempt)>,
}

impl Books {
    fn amend(&mut self, day: u32) -> &mut Day {
        self.unsaved.days.insert(day);
        Arc::make_mut(self.days.entry(day).or_default())
    }
}

impl Accounts {
    /// In a gateway's data folder. It blocks.
    pub fn open(data: &Path) -> io::Result<Arc<Self>> {
        let files = Files::open(data)?;
        let books = Books { days: files.days(), ..Books::default() };
        Ok(Arc::new(Self { books: Mutex::new(books), files: Mutex::new(files) }))
    }

    /// Returns the number of an earlier statement of the node's, if one has been saved since its last.
    pub fn enter(&self, node: NodeId, statement: Statement) -> Option<u64> {
        let Statement { number, used, attempts } = statement;
        let mut books = self.books.lock().unwrap();
        for day in BTreeSet::from_iter(day::cells(&used).map(|(_, quarter, _)| quarter.day())) {
            let of_day = day::cells(&used).filter(|(_, quarter, _)| quarter.day() == day);
            books.amend(day).enter((node, number), of_day);
        }
        if books.unsaved.attempts.len() < MOST_UNSAVED_ATTEMPTS {
            books.unsaved.attempts.extend(attempts);
        }
        books.unsaved.statements.insert(node, number);
        books.saved.remove(&node)
    }

    pub fn forget(&self, node: NodeId) {
        let mut books = self.books.lock().unwrap();
        books.saved.remove(&node);
        books.unsaved.statements.remove(&node);
    }

    /// Books bytes that this gateway has moved between sites for the user.
    pub fn count_wide_area(&self, user: User, wide_area_bytes: u64) {
        let now = Quarter::at(UNIX_EPOCH.elapsed().unwrap_or_default());
        let amounts = Amounts { wide_area_bytes, ..Amounts::default() };
        self.books.lock().unwrap().amend(now.day()).add((user, now, amounts));
    }

    fn days(&self) -> BTreeMap<u32, Arc<Day>> {
        self.books.lock().unwrap().days.clone()
    }

    fn totals(&self, period: &Range<Quarter>) -> BTreeMap<User, Amounts> {
        let mut totals = BTreeMap::new();
        self.days().values().for_each(|day| day.add_to(&mut totals, period));
        totals
    }

    /// Answers [`SiteRequest::Accounts`].
    pub fn differing_from(&self, checksums: &BTreeMap<u32, u32>) -> BTreeMap<u32, Columns> {
        let mut days = self.days();
        days.retain(|number, day| checksums.get(number) != Some(&day.checksum()));
        days.into_iter().map(|(number, day)| (number, day.columns.clone())).collect()
    }

    /// It blocks. Days that cannot be saved are tried again the next time.
    fn save(&self) -> io::Result<()> {
        let mut files = self.files.lock().unwrap();
        let unsaved = std::mem::take(&mut self.books.lock().unwrap().unsaved);
        let saved = unsaved.days.iter().try_for_each(|number| {
            let day = self.books.lock().unwrap().days[number].clone();
            files.save_day(*number, &day)
        });
        match saved {
            Ok(()) => self.books.lock().unwrap().saved.extend(unsaved.statements),
            Err(_) => self.books.lock().unwrap().unsaved.days.extend(unsaved.days),
        }
        let mut by_job = BTreeMap::<_, Vec<_>>::new();
        for (job, attempt) in unsaved.attempts {
            by_job.entry(job).or_default().push(attempt);
        }
        files.drop_oldest_attempts();
        saved.and(by_job.iter().try_for_each(|(&job, attempts)| files.add_attempts(job, attempts)))
    }
}

pub async fn keep(context: Arc<Context>) {
    let saving = async {
        let mut has_failed = false;
        loop {
            sleep(SAVING_INTERVAL).await;
            let accounts = context.accounts.clone();
            let saved = blocking(move || accounts.save()).await;
            if let (false, Err(error)) = (std::mem::replace(&mut has_failed, saved.is_err()), saved)
            {
                tracing::warn!(%error, "cannot save the site's accounts, and will keep trying");
            }
        }
    };
    let copying = async {
        loop {
            sleep(COPYING_INTERVAL).await;
            copy_from_partners(&context).await;
        }
    };
    tokio::join!(saving, copying);
}

async fn copy_from_partners(context: &Context) {
    let copy = async |partner| {
        let days = context.accounts.days();
        let sum_up = move || days.iter().map(|(&number, day)| (number, day.checksum())).collect();
        let request = SiteRequest::Accounts(blocking(sum_up).await);
        let mut stream = site::call_partner(context, partner, request).await?;
        let days: BTreeMap<u32, Columns> = heartbeat::listen_in_bulk(&mut stream).await?;
        for (day, columns) in days {
            context.accounts.books.lock().unwrap().amend(day).merge(&columns);
        }
        io::Result::Ok(())
    };
    futures::future::join_all(context.partners().into_iter().map(copy)).await;
}
