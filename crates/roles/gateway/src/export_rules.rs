//! Finds out the present rules of folders, at the site that exports them.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use gridspan_daemon::calls;
use gridspan_model::{Site, export::ListedFolder};
use gridspan_protocol::{
    call::{Call, Machine},
    client_api::HostQuery,
    exports::{Exports, FolderRules, Presence},
};
use tokio::time::{Instant, sleep_until};

use super::{Context, hosts, peers};

/// Bounds the connections that one question holds.
const HOSTS_AT_ONCE: usize = 8;

/// Once every folder has some answer, a better one is awaited only this long. Whoever asks has little
/// more patience, and would then obey none of them.
const SEARCHING_TIME: Duration = Duration::from_secs(3);

/// Keeps a question far below the limit of a message.
pub const FOLDERS_A_CALL: usize = 1024;

/// One answer for each folder, or `None` if their site does not answer.
pub async fn ask(
    context: &Context,
    site: Site,
    folders: &[ListedFolder],
) -> Option<Vec<FolderRules>> {
    if context.fabric.config().site(site).is_none() {
        return Some(vec![Presence::Withdrawn.into(); folders.len()]);
    }
    let gateway = peers::gateway_of(context, site)?;
    let mut answers = Vec::new();
    for some in folders.chunks(FOLDERS_A_CALL) {
        let call = Call::Rules(some.into());
        answers.extend(calls::ask_in_bulk::<Vec<_>>(&context.fabric, gateway, &call).await.ok()?);
    }
    (answers.len() == folders.len()).then_some(answers)
}

/// Answers [`Call::Rules`]. An export whose hosts are merely down has not been withdrawn.
pub async fn here(context: &Context, folders: Vec<ListedFolder>) -> Vec<FolderRules> {
    let answers = of_hosts(context, &folders).await;
    let registered = match answers.iter().any(Option::is_none) {
        true => hosts::registered(context).await.ok(),
        false => None,
    };
    let unanswered = |folder: &ListedFolder| match &registered {
        Some(exports) if !exports.keys().any(|export| folder.path.starts_with(&export.folder)) => {
            Presence::Withdrawn
        }
        _ => Presence::Unknown,
    };
    let each = answers.into_iter().zip(&folders);
    each.map(|(answer, folder)| answer.unwrap_or_else(|| unanswered(folder).into())).collect()
}

/// `None` for a path that no host in reach exports. Several may, each on a disk of its own.
async fn of_hosts(context: &Context, folders: &[ListedFolder]) -> Vec<Option<FolderRules>> {
    let deadline = Instant::now() + SEARCHING_TIME;
    let mut best = context.file_lister.listed_rules(folders.into()).await;
    let is_settled = |best: &[Option<FolderRules>], index: usize| {
        folders[index].inode.is_some()
            && best[index].as_ref().is_some_and(|answer| answer.presence == Presence::Same)
    };
    let open = &Vec::from_iter((0..folders.len()).filter(|&index| !is_settled(&best, index)));
    let exports = context.hosts.exports();
    let disks = |exports: &Exports| {
        BTreeSet::from_iter(exports.iter().map(|(place, it)| (place.folder.clone(), it.identity)))
    };
    // A partner's are not known.
    let disks_of = |host| match host {
        Machine::Node(node) => exports.get(&node).map(disks),
        Machine::Gateway(_) => None,
    };
    let ask = |host| async move {
        let question = HostQuery::ListedRules(open.iter().map(|&at| folders[at].clone()).collect());
        (host, peers::ask_host::<Vec<Option<FolderRules>>>(context, host, question).await)
    };
    let has_failed = |answer: &FolderRules| answer.presence == Presence::Unknown;
    let mut heard = disks(context.hosts.own());
    heard.retain(|_| !best.iter().flatten().any(has_failed));
    let (mut unasked, mut asked) = (context.other_machines().into_iter(), FuturesUnordered::new());
    while !open.iter().all(|&index| is_settled(&best, index)) {
        let is_new = |&host: &Machine| disks_of(host).is_none_or(|disks| !disks.is_subset(&heard));
        let room = HOSTS_AT_ONCE - asked.len();
        asked.extend(unasked.by_ref().filter(is_new).take(room).map(ask));
        let next = tokio::select! {
            next = asked.next() => next,
            () = sleep_until(deadline), if best.iter().all(Option::is_some) => None,
        };
        let Some((host, answers)) = next else { break };
        let Ok(answers) = answers else { continue };
        if !answers.iter().flatten().any(has_failed) {
            heard.extend(disks_of(host).unwrap_or_default());
        }
        for (&index, answer) in open.iter().zip(answers) {
            let both = best[index].take().into_iter().chain(answer);
            best[index] = both.reduce(|one, other| combined(&folders[index], one, other));
        }
    }
    best
}

/// If only the folder's path is known, it may be that of any host, and the limits of all count.
fn combined(folder: &ListedFolder, one: FolderRules, other: FolderRules) -> FolderRules {
    let (mut better, worse) =
        if other.presence > one.presence { (other, one) } else { (one, other) };
    if folder.inode.is_none() {
        let more = worse.sources.into_iter().filter(|source| !better.sources.contains(source));
        better.sources.extend(Vec::from_iter(more));
    }
    if folder.inode.is_none() || better.presence == Presence::Unknown {
        better.mistake = better.mistake.or(worse.mistake);
    }
    better
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use gridspan_model::export::{Rules, Source};

    use super::*;

    #[test]
    fn any_hosts_limits_count_for_a_path_and_only_the_right_hosts_for_a_known_folder() {
        let path = ListedFolder::from(PathBuf::from("/surveys"));
        let withdrawal =
            Source::new(path.clone(), false, Rules { keep: false, ..Rules::default() });
        let nodes =
            FolderRules { sources: Vec::from_iter(withdrawal), ..Presence::Namesake.into() };
        let limits = |folder| combined(folder, Presence::Same.into(), nodes.clone()).sources.len();
        assert_eq!([&path, &ListedFolder { inode: Some(7), ..path.clone() }].map(limits), [1, 0]);
    }
}
