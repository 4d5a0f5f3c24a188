//! Finds a job's files and divides them, at whichever site and host can see them.

use std::{
    io,
    path::{Path, PathBuf},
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
use gridspan_store::input;
use rand::seq::IteratorRandom;
use serde::de::DeserializeOwned;

use super::{
    Context,
    canvass::{Canvass, Host, Sightings},
    unavailable, unseen,
};
use crate::{
    gateway::hosts::{self, Machine},
    transfer::within,
};

/// Each question holds a connection, and each scan reads a whole file's headers.
const HOSTS_AT_ONCE: usize = 64;
const SCANS_AT_ONCE: usize = 16;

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

/// Refuses if a host that is down or silent could have any of the files.
async fn find(context: &Context, what: &Inspection) -> Result<Sightings, Trouble> {
    let (pattern, is_glob) = (&what.pattern, input::is_glob(&what.pattern));
    // A plain path is usually found, and then the scheduler need not be asked.
    let early = async { if is_glob { Some(hosts::registered(context).await) } else { None } };
    let (canvass, early) = tokio::join!(canvass(context, pattern), early);
    let canvass = canvass?;
    if is_glob && let Some(why) = canvass.flaw(pattern) {
        return Err(Trouble::Invalid(why));
    }
    let Canvass { found, is_exported, seen, .. } = canvass;
    if (is_glob || found.is_empty()) && !what.skips_silent_hosts {
        let registered = match early {
            Some(registered) => registered?,
            None => hosts::registered(context).await?,
        };
        let first = found.keys().next().map(PathBuf::as_path);
        let unseen = unseen::places(pattern, first, &registered, &seen);
        if let Some(why) = unseen::explain(what.site, pattern, &unseen) {
            return Err(Trouble::Unavailable(why));
        }
    }
    match (found.is_empty(), is_exported) {
        (false, _) => Ok(found),
        (true, true) => Err(Trouble::Invalid(input::no_match(pattern))),
        (true, false) => Err(Trouble::Invalid(context.lookout.shelf.not_exported(pattern))),
    }
}

/// A glob is put to every host, since each may have files of its own. A plain path is not.
async fn canvass(context: &Context, pattern: &Path) -> Result<Canvass, Trouble> {
    let mut canvass = Canvass::default();
    let own = (None, context.lookout.find(pattern.into()).await);
    let questions = context.other_machines().into_iter().map(|host| {
        let question = Look::Find(pattern.into());
        async move { (Some(host), ask(context, host, question).await) }
    });
    let others = stream::iter(questions.collect::<Vec<_>>()).buffer_unordered(HOSTS_AT_ONCE);
    let mut answers = stream::iter([own]).chain(others);
    while let Some((host, answer)) = answers.next().await {
        match answer {
            Err(Trouble::Unavailable(_)) => continue,
            sight => canvass.note(host, sight?),
        }
        if !canvass.found.is_empty() && !input::is_glob(pattern) {
            break;
        }
    }
    Ok(canvass)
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
            None => context.lookout.divide(file.clone(), split.clone()).await,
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
    host: Machine,
    question: Look,
) -> Result<T, Trouble> {
    let asking = async {
        let call = Call::Look(question);
        let calling = context.call(host, Priority::Interactive, &call);
        heartbeat::listen(&mut within(heartbeat::SILENCE, calling).await?).await
    };
    asking.await.map_err(|error| unavailable("a host that has the input does not answer", error))?
}
