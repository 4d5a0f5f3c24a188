//! Finds a job's files and divides them, at whichever site and host can see them.

use std::{
    io,
    path::Path,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use futures::{StreamExt, TryStreamExt, stream};
use gridspan_inputs::index::words_to_scan;
use gridspan_io::{tasks::blocking, transfer::within};
use gridspan_model::{
    Digest, HostPart, Peer, Priority, Route,
    export::Rules,
    job::{Divided, Headers, Input, ListingWriter, Segment, SiteFile, Split},
};
use gridspan_protocol::{
    call::{Call, Machine},
    client_api::{ApiError, HostQuery, Inspected, Inspection, MAX_HASHED_CHUNKS, Searched},
    scans::{Scan, Voucher},
};
use gridspan_storage::input;
use gridspan_transport::{heartbeat, wire};
use serde::de::DeserializeOwned;
use tokio::{sync::OnceCell, task::coop::consume_budget};

use super::{
    Context,
    listing_merge::{Found, Host, ListingMerge},
    unavailable, unseen,
};
use crate::{
    exports, hosts,
    peers::{ask_host, gateway_of, unless_hung},
};

/// Each question holds a connection, and each scan reads a whole file's headers.
const HOSTS_AT_ONCE: usize = 64;
const SCANS_AT_ONCE: usize = 16;

pub async fn for_user(
    context: &Context,
    user: Peer,
    what: Inspection,
) -> Result<Inspected, ApiError> {
    let place = format!("{}:{}", what.site, what.pattern.display());
    let site = what.site;
    let plain = Inspection {
        split: Split::File,
        hashes_chunks: false,
        hashes_tiles: None,
        header_words: Vec::new(),
        ..what.clone()
    };
    let reads_files = what.split != Split::File
        || what.hashes_chunks
        || what.hashes_tiles.is_some()
        || !what.header_words.is_empty();
    let inspected = anywhere(context, what).await;
    let is_admitted = match &inspected {
        Ok(inspected) => inspected.rules.admits(user.user(), site),
        // Why a file cannot be divided tells of its contents, such as the values in its headers.
        Err(ApiError::Invalid(_)) if reads_files => {
            anywhere(context, plain).await?.rules.admits(user.user(), site)
        }
        Err(_) => return inspected,
    };
    if !is_admitted {
        let why =
            format!("{place}: its export does not let {} read it; ask its owner", user.user());
        return Err(ApiError::Forbidden(why));
    }
    inspected
}

async fn anywhere(context: &Context, what: Inspection) -> Result<Inspected, ApiError> {
    let site = what.site;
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
    let listing_merge = find(context, &what).await?;
    let duplicates = stream::iter(listing_merge.duplicates()).boxed().map(Ok);
    duplicates.try_for_each_concurrent(SCANS_AT_ONCE, |it| require_copies(context, it)).await?;
    let mut rules = listing_merge.rules.clone();
    let real_folder = listing_merge.real_folder();
    let (readers, outer_exports, files) = blocking(|| {
        (listing_merge.readers(), listing_merge.outer_exports(), listing_merge.into_files())
    })
    .await;
    // A search finds a single file as soon, and also the readers that a plain path was not put to.
    if input::is_glob(&what.pattern) {
        exports::share_readers(context, readers).await;
    }
    for (folder, host) in outer_exports {
        let (question, own) = (HostQuery::Rules(folder.clone()), context.file_lister.rules(folder));
        let outer = Box::pin(ask_any(context, &[host], question, own)).await?;
        rules = outer.into_iter().fold(rules, Rules::and);
    }
    let chunks = &AtomicU64::new(0);
    let are_too_many = || what.hashes_tiles.is_none() && chunks.load(Relaxed) > MAX_HASHED_CHUNKS;
    let divisions = files.enumerate().map(|(turn, (file, mut hosts))| {
        let first = turn % hosts.len();
        hosts.rotate_left(first);
        let what = &what;
        async move {
            let divided = divide(context, file, &hosts, &what.split).await?;
            let input = &divided.input;
            chunks.fetch_add(input.chunks().min(MAX_HASHED_CHUNKS + 1), Relaxed);
            let digests = match are_too_many() {
                true => Vec::new(),
                false => hash_parts(context, input, &hosts, what).await?,
            };
            Headers::require_room(chunks.load(Relaxed), what.header_words.len())
                .map_err(|why| ApiError::Invalid(format!("{}: {why}", what.pattern.display())))?;
            let headers = sum_up_headers(context, input, &hosts, what).await?;
            Ok::<_, ApiError>((divided, digests, headers))
        }
    });
    let mut inputs = stream::iter(divisions).buffered(SCANS_AT_ONCE).boxed();
    let (mut listing, mut digests) = (ListingWriter::default(), Vec::new());
    let mut keys = Vec::new();
    let mut midpoints = Vec::new();
    let mut headers = Headers::default();
    while let Some((divided, of_chunks, own_headers)) = inputs.try_next().await? {
        listing.push(&divided.input);
        keys.extend(divided.keys.map(|of_file| (divided.input.file.path, of_file)));
        midpoints.extend(divided.midpoints);
        headers.append(own_headers);
        digests.extend(of_chunks);
        // Division by size never waits, and the caller needs its heartbeats.
        consume_budget().await;
    }
    // Those of only some files would be taken for other chunks'.
    let digests = if are_too_many() { Vec::new() } else { digests };
    Ok(Inspected {
        listing: listing.finish(),
        digests,
        rules,
        keys,
        midpoints,
        real_folder,
        headers,
        ..Inspected::default()
    })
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
        let mut unseen = unseen::places(
            pattern,
            first.as_deref(),
            &listing_merge.linked,
            &registered,
            &listing_merge.seen,
        );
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
                (
                    host,
                    unless_hung(
                        context,
                        me,
                        &[HostPart::Mount],
                        context.file_lister.find(pattern, searched),
                    )
                    .await,
                )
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
    ask_any(context, hosts, HostQuery::Hash(file.clone()), context.file_lister.hash(file.clone()))
        .await
}

/// The digests of the file's chunks or tiles, if those are asked for.
async fn hash_parts(
    context: &Context,
    input: &Input,
    hosts: &[Host],
    what: &Inspection,
) -> Result<Vec<Digest>, ApiError> {
    if let Some(tiling) = &what.hashes_tiles {
        let question = HostQuery::HashTiles(input.file.clone(), tiling.clone());
        let own = context.file_lister.hash_tiles(input.file.clone(), tiling.clone());
        return Box::pin(ask_any(context, hosts, question, own)).await;
    }
    if !what.hashes_chunks {
        return Ok(Vec::new());
    }
    let whole = Segment { offset: input.header_bytes, input: input.clone() };
    let (question, own) =
        (HostQuery::HashChunks(whole.clone()), context.file_lister.hash_chunks(whole));
    Box::pin(ask_any(context, hosts, question, own)).await
}

async fn divide(
    context: &Context,
    file: SiteFile,
    hosts: &[Host],
    split: &Split,
) -> Result<Divided, ApiError> {
    if let Some(input) = input::divide_by_size(&file, split) {
        return Ok(input.into());
    }
    scan(context, Scan::Chunks(file, split.clone()), hosts).await
}

/// What the words that are asked for hold in the file's chunks.
async fn sum_up_headers(
    context: &Context,
    input: &Input,
    hosts: &[Host],
    Inspection { split, header_words: wanted, .. }: &Inspection,
) -> Result<Headers, ApiError> {
    if wanted.is_empty() {
        return Ok(Headers::default());
    }
    let words = words_to_scan(wanted, input.chunks());
    let question = Scan::Headers(input.clone(), split.clone(), words);
    let mut headers: Headers = scan(context, question, hosts).await?;
    headers.words.retain(|word, _| wanted.contains(word));
    Ok(headers)
}

async fn scan<T: DeserializeOwned>(
    context: &Context,
    scan: Scan,
    hosts: &[Host],
) -> Result<T, ApiError> {
    let ask = |held: Option<Voucher>| {
        // This gateway can vouch for a file that it sees without a round trip.
        let hosts = if held.is_some() && hosts.contains(&None) { &[None] } else { hosts };
        let own = context.file_lister.scan(scan.clone(), held);
        Box::pin(ask_any(context, hosts, HostQuery::Scan(scan.clone(), held), own))
    };
    context.survey_index.find(&scan, ask).await?.map_err(|why| unavailable("the input", why))
}

/// Asks each host in turn until one answers. `own` is this gateway's answer.
async fn ask_any<T: DeserializeOwned>(
    context: &Context,
    hosts: &[Host],
    question: HostQuery,
    own: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let mut outcome = Err(unavailable("the input", "no host sees it"));
    for host in hosts {
        let &Some(host) = host else { return own.await };
        outcome = ask_host(context, host, question.clone()).await;
        if !matches!(outcome, Err(ApiError::Unavailable(_))) {
            break;
        }
    }
    outcome
}
