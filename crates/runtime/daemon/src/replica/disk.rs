//! The log's file: preparing it, and the thread that writes it.

use std::{io, path::Path, sync::mpsc as blocking_mpsc, thread};

use anyhow::{Context, bail};
use gridspan_model::membership::majority_site;
use gridspan_scheduler::{
    catalog::{Catalog, Command},
    replica::{Durable, Event, Write, WriteNumber},
};
use gridspan_transport::Home;
use gridspan_wal::{Found, LogFile};
use tokio::sync::{mpsc, oneshot};

use super::Input;

/// The queue of the thread that writes the log. Raft bounds what a leader leaves uncommitted, and
/// so what can wait here.
pub type Writes = blocking_mpsc::Sender<(WriteNumber, Write)>;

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
    let (mut log, found) = LogFile::open(data).with_context(|| data.display().to_string())?;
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

pub fn open(data: &Path) -> anyhow::Result<(LogFile, Option<Durable>)> {
    let (log, found) = LogFile::open(data).with_context(|| data.display().to_string())?;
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

/// The thread syncs together all the writes that are waiting, and stops at the first error.
pub fn start(
    mut log: LogFile,
    inputs: mpsc::Sender<Input>,
) -> (Writes, oneshot::Receiver<io::Error>) {
    let (writes, waiting) = blocking_mpsc::channel::<(WriteNumber, Write)>();
    let (fail, failure) = oneshot::channel();
    thread::spawn(move || {
        while let Ok(first) = waiting.recv() {
            let (numbers, writes): (Vec<_>, Vec<_>) =
                [first].into_iter().chain(waiting.try_iter()).unzip();
            if let Err(error) = log.write(&writes) {
                return drop(fail.send(error));
            }
            let _ =
                inputs.blocking_send(Input::Event(Event::Persisted(numbers[numbers.len() - 1])));
        }
    });
    (writes, failure)
}
