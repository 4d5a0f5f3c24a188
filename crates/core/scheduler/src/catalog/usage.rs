//! The accounts of what each job has used, by site and by hour. They outlive the jobs.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridspan_model::{ChunkSet, JobId, Peer, Role, Site, Tree, User};
use gridspan_protocol::usage::{Amounts, Batch, Line, Period, Query, Statement, Use};
use serde::{Deserialize, Serialize};

use super::{Catalog, Entry};

/// So many removed jobs keep accounts of their own. Older ones are added up by user.
const REMOVED_JOBS: usize = if cfg!(test) { 2 } else { 10_000 };

/// A meter is forgotten once this many others have reported since it last did, or up to twice as many.
const METERS: usize = 100_000;

/// Keeps a statement far below a frame's limit.
const JOBS_A_PAGE: usize = if cfg!(test) { 2 } else { 4096 };

/// Far beyond any true amount, and far below what could overflow a sum.
const LARGEST_AMOUNT: f64 = 1e18;

/// What one job has used, or one user's long removed jobs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Account {
    /// By hour, and then by site.
    rows: Vec<Row>,
    /// The chunks of which a run has succeeded.
    computed: ChunkSet,
}

/// The use that ended in one hour at one site. It is taken to be even over its period.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Row {
    site: Site,
    period: Period,
    amounts: Amounts,
    /// A removed job's bytes: added when it was submitted, and taken away when it was removed.
    stored_change: f64,
}

/// All of the accounts but those in the jobs' own entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Accounts {
    removed: BTreeMap<JobId, (User, String, Account)>,
    older: BTreeMap<User, Account>,
    totals: BTreeMap<(User, Site), Amounts>,
    /// The number of each meter's latest batch.
    meters: BTreeMap<(Site, u64), u64>,
    older_meters: BTreeMap<(Site, u64), u64>,
}

impl Account {
    fn book(&mut self, new: Row) {
        let place_of = |row: &Row| (row.period.end.as_secs() / 3600, row.site);
        match self.rows.binary_search_by_key(&place_of(&new), place_of) {
            Err(place) => self.rows.insert(place, new),
            Ok(place) => {
                let Row { period, amounts, stored_change, .. } = &mut self.rows[place];
                *period = period.start.min(new.period.start)..period.end.max(new.period.end);
                amounts.add(&new.amounts, 1.0);
                *stored_change += new.stored_change;
            }
        }
    }
}

impl Entry {
    /// With those of the jobs whose work it has resumed.
    pub(crate) fn core_seconds(&self) -> u64 {
        let own: f64 = self.usage.rows.iter().map(|row| row.amounts.core_seconds).sum();
        self.kept.earlier_core_seconds.saturating_add(own.round() as u64)
    }
}

impl Row {
    fn stored(site: Site, at: Duration, stored_change: f64) -> Self {
        Self { site, period: at..at, amounts: Amounts::default(), stored_change }
    }

    fn part_within(&self, period: &Period) -> f64 {
        let Period { start, end } = self.period;
        if end <= start {
            return f64::from(period.contains(&end));
        }
        end.min(period.end).saturating_sub(start.max(period.start)).div_duration_f64(end - start)
    }
}

impl Accounts {
    /// Takes over the account of a job that is removed `at` that time.
    pub fn keep(&mut self, job: JobId, entry: &Entry, at: Duration) {
        let (user, mut account) = (entry.spec.owner.user(), entry.usage.clone());
        let bytes = entry.stored_bytes() as f64;
        account.book(Row::stored(user.site, entry.spec.submitted_at.min(at), bytes));
        account.book(Row::stored(user.site, at, -bytes));
        self.removed.insert(job, (user, entry.spec.name.clone(), account));
        if self.removed.len() > REMOVED_JOBS
            && let Some((_, (user, _, oldest))) = self.removed.pop_first()
        {
            let older = self.older.entry(user).or_default();
            oldest.rows.into_iter().for_each(|row| older.book(row));
        }
    }

    /// Returns whether the batch is new.
    fn admit(&mut self, site: Site, batch: &Batch) -> bool {
        let meter = (site, batch.meter);
        if self.meters.get(&meter).or(self.older_meters.get(&meter)) >= Some(&batch.number) {
            return false;
        }
        if self.meters.len() >= METERS {
            self.older_meters = std::mem::take(&mut self.meters);
        }
        self.meters.insert(meter, batch.number);
        true
    }
}

impl Catalog {
    pub(super) fn record_usage(&mut self, site: Site, batch: Batch) {
        if !self.accounts.admit(site, &batch) {
            return;
        }
        for (job, Use { period, mut amounts, mut chunks }) in batch.jobs {
            let (user, account) =
                match (self.jobs.get_mut(&job), self.accounts.removed.get_mut(&job)) {
                    (Some(entry), _) => (entry.spec.owner.user(), &mut Arc::make_mut(entry).usage),
                    (_, Some((user, _, account))) => (*user, account),
                    _ => continue,
                };
            if !amounts.named().iter().all(|(_, amount)| (0.0..LARGEST_AMOUNT).contains(amount)) {
                continue;
            }
            chunks.remove(Tree::MAX_CHUNKS..u64::MAX);
            let again = chunks.shared_with(&account.computed).count();
            amounts.repeat(again as f64 / chunks.count().max(1) as f64);
            account.computed.extend(chunks.ranges());
            account.book(Row { site, period, amounts, stored_change: 0.0 });
            self.accounts.totals.entry((user, site)).or_default().add(&amounts, 1.0);
        }
    }

    /// All that each user has ever used at each site.
    pub fn usage_totals(&self) -> &BTreeMap<(User, Site), Amounts> {
        &self.accounts.totals
    }

    /// What the asker may see: a user their own, and a gateway all at its site and of its site's users.
    pub(crate) fn statement(
        &self,
        asker: Peer,
        Query { period, by_job_from }: &Query,
    ) -> Statement {
        let may_see = |user: User, site: Site| match asker.role {
            Role::Gateway => [user.site, site].contains(&asker.site),
            _ => user.peer() == asker,
        };
        // Each user's amounts and stored bytes at each site.
        type Sums = BTreeMap<(User, Site), (Amounts, f64)>;
        let add = |sums: &mut Sums, user: User, account: &Account, stored: Option<Row>| {
            for row in account.rows.iter().chain(&stored).filter(|row| may_see(user, row.site)) {
                let (amounts, stored_bytes) = sums.entry((user, row.site)).or_default();
                amounts.add(&row.amounts, row.part_within(period));
                *stored_bytes +=
                    if row.period.start < period.end { row.stored_change } else { 0.0 };
            }
        };
        let lines_of = |sums: Sums, job: Option<&String>| {
            let lines = sums.into_iter().filter(|(_, sum)| *sum != Default::default());
            Vec::from_iter(lines.map(|((user, site), (amounts, stored_bytes))| Line {
                user,
                site,
                job: job.cloned(),
                amounts,
                stored_bytes: stored_bytes as u64,
            }))
        };
        let first = by_job_from.unwrap_or(JobId(0));
        let mut statement = Statement::default();
        let mut by_user = Sums::new();
        for (&user, account) in self.accounts.older.iter().filter(|_| first == JobId(0)) {
            add(&mut by_user, user, account, None);
        }
        let kept = self.jobs.range(first..).map(|(&job, entry)| {
            let (spec, user) = (&entry.spec, entry.spec.owner.user());
            let stored = Row::stored(user.site, spec.submitted_at, entry.stored_bytes() as f64);
            (job, user, &spec.name, &entry.usage, Some(stored))
        });
        let removed = self.accounts.removed.range(first..);
        let removed =
            removed.map(|(&job, (user, name, account))| (job, *user, name, account, None));
        let most = if by_job_from.is_some() { JOBS_A_PAGE + 1 } else { usize::MAX };
        let mut jobs = Vec::from_iter(kept.take(most).chain(removed.take(most)));
        jobs.sort_by_key(|&(job, ..)| job);
        for (place, (job, user, name, account, stored)) in jobs.into_iter().enumerate() {
            if by_job_from.is_none() {
                add(&mut by_user, user, account, stored);
            } else if place < JOBS_A_PAGE {
                let mut own = Sums::new();
                add(&mut own, user, account, stored);
                statement.lines.extend(lines_of(own, Some(name)));
            } else {
                statement.next = Some(job);
                break;
            }
        }
        statement.lines.splice(..0, lines_of(by_user, None));
        statement
    }
}
