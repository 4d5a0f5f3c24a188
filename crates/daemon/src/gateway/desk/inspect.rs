//! Finds a job's files and divides them, at whichever site and host can see them.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::SocketAddr,
    path::PathBuf,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use gridspan_fabric::{heartbeat, wire};
use gridspan_model::{
    Peer, Priority, Role, Route, Site,
    job::{Input, SiteFile, Split},
};
use gridspan_schedule::{
    call::Call,
    desk::{Inspection, Look, Trouble},
};
use gridspan_store::input::{self, Shelf};
use rand::seq::IteratorRandom;
use serde::de::DeserializeOwned;

use super::{Context, unavailable};
use crate::{look, transfer::within};

/// Each question holds a connection, and each scan reads a whole file's headers.
const HOSTS_AT_ONCE: usize = 64;
const SCANS_AT_ONCE: usize = 16;

/// A few are enough to spread the scans over, and to stand in for one that has died.
const HOSTS_A_FILE: usize = 8;

/// Until its nodes have had time to join, a new gateway would take their files for missing.
const REJOINING_TIME: Duration = Duration::from_secs(3);

/// A node's address, or `None` for this gateway's own machine.
type Host = Option<SocketAddr>;

/// Files in the order of their paths, and who sees each.
type Sightings = BTreeMap<PathBuf, (SiteFile, Vec<Host>)>;

pub async fn anywhere(context: &Context, what: Inspection) -> Result<Vec<Input>, Trouble> {
    let site = what.site;
    if site == context.fabric.peer().site {
        return here(context, what).await;
    }
    if context.fabric.config().site(site).is_none() {
        let path = what.pattern.display();
        return Err(Trouble::Invalid(format!("{site}:{path}: there is no site named {site}")));
    }
    let file = format!("{site}:{}", what.pattern.display());
    let asking = async {
        let gateway = gateway_of(context, site).ok_or(io::ErrorKind::NetworkUnreachable)?;
        let mut stream = context.fabric.open(gateway, Priority::Interactive, Route::Any)?;
        within(heartbeat::SILENCE, wire::write(&mut stream, &Call::Inspect(what))).await?;
        heartbeat::listen(&mut stream).await
    };
    match asking.await.map_err(|error| unavailable(format!("{file} is out of reach"), error))? {
        Err(Trouble::Invalid(why)) => Err(Trouble::Invalid(format!("{site}:{why}"))),
        other => other,
    }
}

fn gateway_of(context: &Context, site: Site) -> Option<Peer> {
    let network = context.fabric.network();
    let leader = context.leader_of(site).filter(|leader| network.reachable.contains(leader));
    let gateways =
        network.reachable.iter().filter(|it| it.site == site && it.role == Role::Gateway);
    leader.or_else(|| gateways.choose(&mut rand::rng()).copied())
}

pub async fn here(context: &Context, what: Inspection) -> Result<Vec<Input>, Trouble> {
    let found = find(context, &what).await?;
    let divisions = found.into_values().enumerate().map(|(turn, (file, mut hosts))| {
        let first = turn % hosts.len();
        hosts.rotate_left(first);
        divide(context, file, hosts, what.split.clone())
    });
    stream::iter(divisions.collect::<Vec<_>>()).buffered(SCANS_AT_ONCE).try_collect().await
}

/// A glob is put to every host, since each may have files of its own. A plain path is not.
async fn find(context: &Context, what: &Inspection) -> Result<Sightings, Trouble> {
    tokio::time::sleep_until(context.started + REJOINING_TIME).await;
    let pattern = &what.pattern;
    let (mut found, mut is_exported, mut silent) = (Sightings::new(), false, None);
    let mut counts = BTreeSet::new();
    let own = (None, look::find(shelf(context), pattern.clone()).await);
    let questions = context.hosts().into_iter().map(|host| {
        let question = Look::Find(pattern.clone());
        async move { (Some(host), ask(context, host, question).await) }
    });
    let others = stream::iter(questions.collect::<Vec<_>>()).buffer_unordered(HOSTS_AT_ONCE);
    let mut answers = stream::iter([own]).chain(others);
    while let Some((host, answer)) = answers.next().await {
        match answer {
            Ok(files) => {
                is_exported |= files.is_some();
                let files = files.unwrap_or_default();
                counts.insert(files.len());
                note(&mut found, host, files);
            }
            Err(Trouble::Invalid(why)) => return Err(Trouble::Invalid(why)),
            Err(trouble) => silent = Some(trouble).filter(|_| !what.skips_silent_hosts),
        }
        if !found.is_empty() && !input::is_glob(pattern) {
            return Ok(found);
        }
    }
    // A silent host may hold part of the survey, unless the others show that the folder is shared.
    let is_shared = !found.is_empty() && counts == [found.len()].into();
    match silent.filter(|_| !is_shared) {
        Some(trouble) => Err(trouble),
        None if !found.is_empty() => Ok(found),
        None if is_exported => Err(Trouble::Invalid(input::no_match(pattern))),
        None => Err(Trouble::Invalid(shelf(context).not_exported(pattern))),
    }
}

fn note(found: &mut Sightings, host: Host, files: Vec<SiteFile>) {
    for file in files {
        let (first, hosts) =
            found.entry(file.path.clone()).or_insert_with(|| (file.clone(), vec![]));
        if *first == file && hosts.len() < HOSTS_A_FILE {
            hosts.push(host);
        }
    }
}

async fn divide(
    context: &Context,
    file: SiteFile,
    hosts: Vec<Host>,
    split: Split,
) -> Result<Input, Trouble> {
    if let Some(input) = input::divide_by_size(&file, &split) {
        return Ok(input);
    }
    let mut outcome = Err(Trouble::Invalid(input::no_match(&file.path)));
    for host in hosts {
        outcome = match host {
            None => look::divide(shelf(context), file.clone(), split.clone()).await,
            Some(host) => ask(context, host, Look::Divide(file.clone(), split.clone())).await,
        };
        if !matches!(outcome, Err(Trouble::Unavailable(_))) {
            break;
        }
    }
    outcome
}

async fn ask<T: DeserializeOwned>(
    context: &Context,
    host: SocketAddr,
    question: Look,
) -> Result<T, Trouble> {
    let asking = async {
        let call = Call::Look(question);
        let mut stream = within(heartbeat::SILENCE, context.dial_node(host, &call)).await?;
        heartbeat::listen(&mut stream).await
    };
    let who = || format!("the host at {} does not say which inputs it has", host.ip());
    asking.await.map_err(|error| unavailable(who(), error))?
}

fn shelf(context: &Context) -> Shelf {
    Shelf { site: context.fabric.peer().site, exports: context.home.config.exports.clone() }
}
