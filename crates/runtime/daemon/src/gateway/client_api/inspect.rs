//! Finds a job's files and divides them, at whichever site and host can see them.

use std::{io, path::Path, sync::Mutex};

use futures::{StreamExt, TryStreamExt, stream};
use gridspan_model::{
    Digest, Peer, Priority, Route,
    export::Rules,
    job::{Examined, FileQuery, Hashing, SavedInput, SiteFile, whole_digest},
};
use gridspan_protocol::{
    call::{Call, Machine},
    client_api::{ApiError, HostQuery, Inspected, InspectedWriter, Inspection, Searched},
};
use gridspan_storage::input;
use gridspan_transport::{heartbeat, wire};
use tokio::{sync::OnceCell, task::coop::consume_budget};

use super::{
    Context,
    listing_merge::{Found, Host, ListingMerge},
    unavailable, unseen,
};
use crate::{
    gateway::{
        exports, hosts,
        peers::{ask_host, gateway_of, unless_hung},
        saved_input,
    },
    tasks::blocking,
    transfer::within,
};

/// Each question holds a connection, and each scan reads a whole file's headers.
const HOSTS_AT_ONCE: usize = 64;
const SCANS_AT_ONCE: usize = 16;

/// Enough that a question's own cost is nothing, and few enough that all hosts get a share.
const FILES_IN_A_BATCH: usize = 1024;
const BATCH_BYTES: u64 = 4 << 20;

pub async fn for_user(
    context: &Context,
    user: Peer,
    what: Inspection,
) -> Result<Inspected, ApiError> {
    let place = format!("{}:{}", what.site, what.pattern.display());
    let site = what.site;
    let inspected = anywhere(context, what).await?;
    if !inspected.rules.admits(user.user(), site) {
        let why =
            format!("{place}: its export does not let {} read it; ask its owner", user.user());
        return Err(ApiError::Forbidden(why));
    }
    Ok(inspected)
}

async fn anywhere(context: &Context, what: Inspection) -> Result<Inspected, ApiError> {
    // A saved result is read through for its gathers, which must not take it over the links.
    let site = match SavedInput::at(&what.pattern) {
        Some(saved) => saved_input::nearest_holder(context, saved.blob).await,
        None => what.site,
    };
    if site == context.fabric.peer().site {
        return here(context, what).await;
    }
    if context.fabric.config().site(site).is_none() {
        let path = what.pattern.display();
        return Err(ApiError::Invalid(format!("{site}:{path}: there is no site named {site}")));
    }
    let file = format!("{site}:{}", what.pattern.display());
    let asking = async {
        let gateway = gateway_of(context, site).ok_or(io::ErrorKind::NetworkUnreachable)?;
        let mut stream = context.fabric.open(gateway, Priority::Interactive, Route::Any)?;
        within(heartbeat::SILENCE, wire::write(&mut stream, &Call::Inspect(what))).await?;
        heartbeat::listen_in_bulk(&mut stream).await
    };
    match asking.await.map_err(|error| unavailable(format!("{file} is out of reach"), error))? {
        Err(ApiError::Invalid(why)) => Err(ApiError::Invalid(format!("{site}:{why}"))),
        other => other,
    }
}

pub async fn here(context: &Context, what: Inspection) -> Result<Inspected, ApiError> {
    let mut inspected = InspectedWriter::default();
    if let Some(saved) = SavedInput::at(&what.pattern) {
        let file = saved.file(what.site, what.pattern.clone());
        inspected.push(examine(context, vec![file], vec![None], &what).await?.remove(0));
        return Ok(inspected.finish(Rules::default()));
    }
    let listing_merge = find(context, &what).await?;
    let duplicates = stream::iter(listing_merge.duplicates()).boxed().map(Ok);
    duplicates.try_for_each_concurrent(SCANS_AT_ONCE, |it| require_copies(context, it)).await?;
    let rules = listing_merge.rules.clone();
    let files = blocking(|| listing_merge.into_files()).await;
    let divisions = batches(files).enumerate().map(|(turn, (files, mut hosts))| {
        let first = turn % hosts.len();
        hosts.rotate_left(first);
        examine(context, files, hosts, &what)
    });
    let mut answers = stream::iter(divisions).buffered(SCANS_AT_ONCE).boxed();
    while let Some(batch) = answers.try_next().await? {
        batch.into_iter().for_each(|examined| inspected.push(examined));
        // Division by size never waits, and the caller needs its heartbeats.
        consume_budget().await;
    }
    Ok(inspected.finish(rules))
}

/// Refuses if a host that is down or silent, or a folder that has lost its files, could have had
/// any.
async fn find(context: &Context, what: &Inspection) -> Result<ListingMerge, ApiError> {
    let (pattern, is_glob) = (&what.pattern, input::is_glob(&what.pattern));
    // A plain path is usually found, and then the scheduler need not be asked.
    let early = async { if is_glob { Some(hosts::registered(context).await) } else { None } };
    let (listing_merge, early) = tokio::join!(listing_merge(context, what), early);
    let listing_merge = listing_merge?;
    if is_glob && let Some(why) = listing_merge.flaw(pattern) {
        return Err(ApiError::Invalid(why));
    }
    let first = listing_merge.any_path();
    if (is_glob || first.is_none()) && !what.skips_silent_hosts {
        let registered = match early {
            Some(registered) => registered?,
            None => hosts::registered(context).await?,
        };
        context.hosts.record_filled(&registered, &listing_merge.seen).await?;
        let mut unseen =
            unseen::places(pattern, first.as_deref(), &registered, &listing_merge.seen);
        // If nothing matches at all, the user is told that, and not that a folder was emptied.
        unseen.retain(|place| {
            first.is_some() || !unseen::is_emptied(place, &registered, &listing_merge.seen)
        });
        if let Some(why) =
            unseen::explain(what.site, pattern, &unseen, &registered, &listing_merge.seen)
        {
            return Err(ApiError::Unavailable(why));
        }
        if let Some(link) = listing_merge.dead_link().filter(|_| first.is_some()) {
            let link = if pattern.is_absolute() { Path::new("/").join(link) } else { link.clone() };
            return Err(ApiError::Invalid(format!(
                "{}: it could match behind the link {}, which leads nowhere: mount its folder, or \
                 remove it",
                pattern.display(),
                link.display()
            )));
        }
    }
    match (first, listing_merge.is_exported) {
        (Some(_), _) | (None, true) => Ok(listing_merge),
        (None, false) => {
            Err(ApiError::Invalid(context.file_lister.file_source.not_exported(pattern)))
        }
    }
}

/// A glob is put to every host, since each may have files of its own. A plain path is put to them
/// until no host is left that could have another file there.
async fn listing_merge(context: &Context, what: &Inspection) -> Result<ListingMerge, ApiError> {
    let (pattern, is_glob) = (&what.pattern, input::is_glob(&what.pattern));
    let (mut listing_merge, node_exports) = (ListingMerge::new(what.site), context.hosts.exports());
    let mut unanswered: Vec<Host> = context.other_machines().into_iter().map(Some).collect();
    // Nodes first, since they are likelier than a gateway to mount the site's file system.
    unanswered.reverse();
    unanswered.insert(0, None);
    let searched = &Mutex::new(Searched::new());
    let questions = unanswered.iter().map(|&host| async move {
        let (pattern, searched) = (pattern.clone(), searched.lock().unwrap().clone());
        match host {
            None => {
                let me = Machine::Gateway(context.fabric.peer());
                (host, unless_hung(context, me, context.file_lister.find(pattern, searched)).await)
            }
            Some(other) => {
                (host, ask_host(context, other, HostQuery::Find(pattern, searched)).await)
            }
        }
    });
    let mut first: Vec<_> = questions.collect();
    // The first answers may settle a plain path, or spare the other hosts a long search.
    let others = first.split_off(first.len().min(1 + usize::from(is_glob)));
    let others = stream::iter(others).buffer_unordered(HOSTS_AT_ONCE);
    let mut answers = stream::iter(first).buffered(1).chain(others);
    while let Some((host, answer)) = answers.next().await {
        unanswered.retain(|&other| other != host);
        match answer {
            Err(ApiError::Unavailable(_)) => {}
            Err(trouble) => return Err(trouble),
            Ok(sight) => {
                searched.lock().unwrap().extend(sight.searched.iter().cloned());
                // A million files take seconds, and the caller needs its heartbeats.
                let noted =
                    blocking(move || listing_merge.note(host, sight).map(|()| listing_merge)).await;
                listing_merge =
                    noted.map_err(|error| unavailable("a host that has the input", error))?;
            }
        }
        let could_differ = |host: &Host| match host {
            Some(Machine::Node(address)) if let Some(exports) = node_exports.get(address) => {
                listing_merge.could_differ(pattern, exports)
            }
            _ => true,
        };
        let is_settled = || what.skips_silent_hosts || !unanswered.iter().any(could_differ);
        if !is_glob && listing_merge.any_path().is_some() && is_settled() {
            break;
        }
    }
    Ok(listing_merge)
}

/// Files of one name on different disks must have the same bytes.
async fn require_copies(
    context: &Context,
    (taken, duplicates): (Found, Vec<Found>),
) -> Result<(), ApiError> {
    let digest = OnceCell::new();
    for duplicate in duplicates.iter().filter(|(duplicate, _)| duplicate.stamp != taken.0.stamp) {
        if duplicate.0.bytes == taken.0.bytes {
            let own = digest.get_or_try_init(|| hash(context, &taken));
            let (&own, other) = tokio::try_join!(own, hash(context, duplicate))?;
            if own == other {
                continue;
            }
        }
        let (path, other) = (taken.0.path.display(), duplicate.0.path.display());
        return Err(ApiError::Invalid(match taken.0.path == duplicate.0.path {
            true => format!("{path}: two hosts have different files at this path: rename one"),
            false => {
                format!("{path}: {other} is a different file of the same name: give full paths")
            }
        }));
    }
    Ok(())
}

async fn hash(context: &Context, (file, hosts): &Found) -> Result<Digest, ApiError> {
    let examined = ask_any(context, hosts, vec![FileQuery::digest_of(file)]).await?;
    Ok(whole_digest(&examined[0].digests))
}

/// Puts together small files that the same hosts can see, since a question for each would take
/// longer than reading it.
fn batches(files: impl Iterator<Item = Found>) -> impl Iterator<Item = (Vec<SiteFile>, Vec<Host>)> {
    let mut files = files.peekable();
    std::iter::from_fn(move || {
        let (first, hosts) = files.next()?;
        let mut bytes = first.bytes;
        let mut batch = vec![first];
        while batch.len() < FILES_IN_A_BATCH
            && let Some((file, _)) =
                files.next_if(|(file, own)| *own == hosts && bytes + file.bytes <= BATCH_BYTES)
        {
            bytes += file.bytes;
            batch.push(file);
        }
        Some((batch, hosts))
    })
}

/// The files' chunks, and the digests that are asked for.
async fn examine(
    context: &Context,
    files: Vec<SiteFile>,
    hosts: Vec<Host>,
    Inspection { split, hashing, .. }: &Inspection,
) -> Result<Vec<Examined>, ApiError> {
    match files.iter().map(|file| input::divide_by_size(file, split)).collect() {
        Some(examined) if *hashing == Hashing::Nothing => Ok(examined),
        _ => {
            let query = |file| FileQuery::Divide(file, split.clone(), hashing.clone());
            Box::pin(ask_any(context, &hosts, files.into_iter().map(query).collect())).await
        }
    }
}

/// Asks each host in turn until one answers.
async fn ask_any(
    context: &Context,
    hosts: &[Host],
    queries: Vec<FileQuery>,
) -> Result<Vec<Examined>, ApiError> {
    let mut outcome = Err(unavailable("the input", "no host sees it"));
    for &host in hosts {
        outcome = exports::examine(context, host, queries.clone()).await;
        if !matches!(outcome, Err(ApiError::Unavailable(_))) {
            break;
        }
    }
    outcome
}
