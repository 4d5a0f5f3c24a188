//! A site's accounts: who has used its nodes and links, and every attempt at a chunk.
//!
//! They stay at the site, on each of its gateways. No job waits for them, and they need no majority.

mod day;
mod files;
mod metrics;
pub mod queries;
mod unended;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    path::Path,
    sync::{Arc, Mutex},
    time::{Duration, UNIX_EPOCH},
};

use gridspan_io::tasks::blocking;
use gridspan_model::{JobId, NodeId, Peer, User};
use gridspan_protocol::{
    site::SiteRequest,
    usage::{Amounts, Attempt, Quarter, Statement},
};
use gridspan_transport::heartbeat;
use tokio::time::sleep;

pub use self::metrics::UsageMetrics;
use self::{day::Day, files::Files, unended::Unended};
use super::{Context, site};

/// A gateway that dies loses its count of this long's bytes. Nodes send their statements again.
const SAVING_INTERVAL: Duration = Duration::from_secs(2);

/// A gateway that loses its disk loses its count of this long's bytes.
const COPYING_INTERVAL: Duration = Duration::from_secs(5);

/// No node keeps a statement for so many quarters of an hour.
const QUARTERS_TO_SETTLE: u32 = 4;

/// For a partner that is away. Each quarter takes about 20 bytes for every node, in every save.
const QUARTERS_TO_WAIT: u32 = 24 * 4;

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
    unended: Unended,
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
        let books = Books { days: files.days()?, ..Books::default() };
        Ok(Arc::new(Self { books: Mutex::new(books), files: Mutex::new(files) }))
    }

    /// Returns the number of an earlier statement of the node's, if one has been saved since its last.
    pub fn enter(&self, node: NodeId, statement: Statement) -> Option<u64> {
        let Statement { number, used, attempts, running } = statement;
        let mut books = self.books.lock().unwrap();
        books.unended.note_running(node, running);
        for (user, quarter, total) in day::cells(&used) {
            books.amend(quarter.day()).enter((quarter, user), &[(node, total)].into());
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
        books.unended.note_left(node);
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
    pub fn differing_from(&self, checksums: &BTreeMap<u32, u32>) -> BTreeMap<u32, Arc<Day>> {
        let mut days = self.days();
        days.retain(|number, day| checksums.get(number) != Some(&day.checksum()));
        days
    }

    /// Takes in what can now be read of the files that were set aside. Fails if one in the period
    /// still cannot. It blocks.
    fn recover(&self, period: &Range<Quarter>) -> io::Result<()> {
        let mut outcome = Ok(());
        let days = period.start.day()..=Quarter(period.end.0.saturating_sub(1)).day();
        for (number, read) in self.files.lock().unwrap().set_aside()? {
            match read {
                Ok(day) => self.books.lock().unwrap().amend(number).merge(&day),
                Err(path) if days.contains(&number) => {
                    outcome = Err(io::Error::other(format!(
                        "{} cannot be read. Restore it, or remove it",
                        path.display()
                    )))
                }
                Err(_) => {}
            }
        }
        outcome
    }

    /// Drops the nodes' own figures, but for the last so many quarters of an hour.
    fn settle(&self, quarters: u32) {
        let now = Quarter::at(UNIX_EPOCH.elapsed().unwrap_or_default());
        let end = Quarter(now.0.saturating_sub(quarters));
        for (number, _) in
            self.days().into_iter().filter(|(_, day)| day.has_nodes_figures_before(end))
        {
            self.books.lock().unwrap().amend(number).settle_before(end);
        }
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
            let has_all = copy_from_partners(&context).await.is_empty();
            context.accounts.settle(if has_all { QUARTERS_TO_SETTLE } else { QUARTERS_TO_WAIT });
            sleep(COPYING_INTERVAL).await;
        }
    };
    tokio::join!(saving, copying);
}

/// Returns those that have not answered.
async fn copy_from_partners(context: &Context) -> Vec<Peer> {
    let copy = async |partner| {
        let days = context.accounts.days();
        let sum_up = move || days.iter().map(|(&number, day)| (number, day.checksum())).collect();
        let request = SiteRequest::Accounts(blocking(sum_up).await);
        let mut stream = site::call_partner(context, partner, request).await?;
        let days: BTreeMap<u32, Day> = heartbeat::listen_in_bulk(&mut stream).await?;
        for (number, day) in days {
            context.accounts.books.lock().unwrap().amend(number).merge(&day);
        }
        io::Result::Ok(())
    };
    let partners = context.partners();
    let copied = futures::future::join_all(partners.clone().into_iter().map(copy)).await;
    let has_answered = |gateway: &Peer| {
        partners.iter().zip(&copied).any(|(partner, copied)| partner == gateway && copied.is_ok())
    };
    site::all_partners(context).into_iter().filter(|gateway| !has_answered(gateway)).collect()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_day_that_cannot_be_read_is_a_gap_until_it_can() {
        let data = tempfile::tempdir().unwrap();
        let user = "ada@oslo".parse().unwrap();
        let ever = Quarter(0)..Quarter(u32::MAX);
        let start_and_count = |bytes| {
            let accounts = Accounts::open(data.path()).unwrap();
            accounts.count_wide_area(user, bytes);
            accounts.save().map(|()| accounts).unwrap()
        };
        let files =
            || data.path().join("accounts").read_dir().unwrap().map(|file| file.unwrap().path());
        start_and_count(100);
        let path = files().next().unwrap();
        let sound = fs::read(&path).unwrap();
        fs::write(path, "").unwrap();
        let accounts = start_and_count(20);
        assert!(accounts.recover(&ever).is_err());
        assert!(accounts.recover(&(Quarter(0)..Quarter(1))).is_ok());

        fs::write(files().find(|path| path.extension().is_some()).unwrap(), sound).unwrap();
        for _ in 0..2 {
            accounts.recover(&ever).unwrap();
            assert_eq!(accounts.totals(&ever)[&user].wide_area_bytes, 120);
        }
    }
}
