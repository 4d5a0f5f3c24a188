//! The log's file: preparing it, and the thread that writes it.

use std::{
    io,
    path::Path,
    sync::mpsc::{self as blocking_mpsc, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use gridspan_catalog::{Catalog, Command};
use gridspan_daemon::claims;
use gridspan_model::membership::majority_site;
use gridspan_scheduler::replica::{Durable, Readings, Write, WriteNumber};
use gridspan_transport::Home;
use gridspan_wal::{Found, LogFile};
use tokio::sync::{oneshot, watch};

const RENEW_MARK_EVERY: Duration = Duration::from_secs(1);

/// What the thread that writes the log is given.
pub struct Writes {
    /// Raft bounds what a leader leaves uncommitted, and so what can wait here. Each write comes with
    /// whether the replica vouches for it.
    pub log: blocking_mpsc::Sender<(WriteNumber, Write, bool)>,
    /// For the mark.
    pub readings: watch::Sender<Readings>,
    /// The last write that is synced.
    pub synced: watch::Receiver<WriteNumber>,
}

pub fn has_log(data: &Path) -> io::Result<bool> {
    LogFile::is_in(data)
}

/// Prepares the empty data folder of one of a new consortium's replicas.
pub fn found(home: &Home, data: &Path) -> anyhow::Result<()> {
    let me = home.credentials.peer();
    let founders: Vec<_> = match home.credentials.membership() {
        Some(membership) => membership.founders.clone(),
        None => home.config.replicas().collect(),
    };
    if let Some(site) = majority_site(&founders).filter(|_| home.config.sites.len() > 1) {
        bail!("{site} would hold a majority of the replicas");
    }
    let durable = Durable::found(me, founders).map(|it| it.starting_from(&Catalog::default()));
    let durable = durable.with_context(|| {
        format!("{me} is not one of the first replicas: start it without --found")
    })?;
    let (mut log, found) = open_file(data)?;
    if found != Found::Empty {
        bail!("{}: this replica has a log already", data.display());
    }
    Ok(log.write(&[Write::Replace(durable)])?)
}

/// Makes a stopped replica the only voter, after a majority has been lost for good.
pub fn refound(home: &Home, data: &Path) -> anyhow::Result<()> {
    let (mut log, durable) = open(data)?;
    let mut durable = durable.with_context(|| format!("{}: there is no log", data.display()))?;
    durable.refound(home.credentials.peer(), &Command::for_refounding(rand::random()));
    Ok(log.write(&[Write::Replace(durable)])?)
}

/// Claims all that a replica keeps in the folder, and not only its log.
fn open_file(data: &Path) -> anyhow::Result<(LogFile, Found)> {
    claims::claim(data, claims::REPLICA)?;
    let opened = LogFile::open(data).with_context(|| data.display().to_string())?;
    // A folder that was missing is there now.
    claims::claim(data, claims::REPLICA)?;
    Ok(opened)
}

pub fn open(data: &Path) -> anyhow::Result<(LogFile, Option<Durable>)> {
    let (log, found) = open_file(data)?;
    match found {
        Found::Sound(durable) => {
            let (term, index) = durable.end();
            tracing::info!(term, index, "read the log");
            return Ok((log, Some(*durable)));
        }
        Found::Empty => tracing::warn!("there is no log, so this replica will join as a new one"),
        Found::Damaged => {
            tracing::error!("the log is damaged, so this replica will join as a new one")
        }
    }
    Ok((log, None))
}

/// With another's log a replica would speak as that one, which would then distrust its own disk.
pub fn require_own(home: &Home, data: &Path, durable: Option<&Durable>) -> anyhow::Result<()> {
    let me = home.credentials.peer();
    match durable.and_then(Durable::owner).filter(|&owner| owner != me) {
        None => Ok(()),
        Some(owner) => bail!(
            "{} holds the log of {owner}, and this is {me}. Give it its own folder, or remove the \
             file `log` there: it then keeps the results, and joins as a new replica",
            data.display()
        ),
    }
}

/// A host that was cut off as it joined may have founded a log under the name of a replica that had
/// one already. It would then vote as that one, with none of its entries. To drop a log is always safe.
pub fn is_second_founding(home: &Home, durable: &Durable) -> bool {
    let (me, membership) = (home.credentials.peer(), home.credentials.membership());
    let is_second = durable.is_unused() && membership.is_some_and(|it| it.times_joined(me) > 1);
    if is_second {
        tracing::warn!("{me} has had another host, so this replica will join as a new one");
    }
    is_second
}

/// A sync that takes this long is logged. Nothing else says why a scheduler that still leads has not
/// answered.
const SLOW_SYNC: Duration = Duration::from_secs(2);

/// The thread syncs together all the writes that are waiting, and stops at the first error.
pub fn start(mut log: LogFile) -> (Writes, oneshot::Receiver<io::Error>) {
    let (writes, waiting) = blocking_mpsc::channel::<(WriteNumber, Write, bool)>();
    let (fail, failure) = oneshot::channel();
    let (readings, latest) = watch::channel(log.clocks().noted);
    let (tell_synced, synced) = watch::channel(WriteNumber::default());
    thread::spawn(move || {
        loop {
            let first = waiting.recv_timeout(RENEW_MARK_EVERY);
            log.note(&latest.borrow());
            let first = match first {
                Ok(first) => first,
                Err(RecvTimeoutError::Timeout) => {
                    log.renew_mark();
                    continue;
                }
                Err(RecvTimeoutError::Disconnected) => return,
            };
            let (numbers, writes, vouches): (Vec<_>, Vec<_>, Vec<_>) =
                [first].into_iter().chain(waiting.try_iter()).collect();
            let began = Instant::now();
            if let Err(error) = log.write_and_mark(&writes, vouches.last() == Some(&true)) {
                return drop(fail.send(error));
            }
            if began.elapsed() > SLOW_SYNC {
                let seconds = began.elapsed().as_secs_f64();
                tracing::warn!(seconds, "the log's disk was slow, and may have held up requests");
            }
            tell_synced.send_replace(numbers[numbers.len() - 1]);
        }
    });
    (Writes { log: writes, readings, synced }, failure)
}
