//! Finds out the present rules of folders, at the site that exports them.

use futures::{StreamExt, stream};
use gridspan_model::{Priority, Site, export::ListedFolder};
use gridspan_protocol::{
    call::Call,
    client_api::HostQuery,
    exports::{FolderRules, Presence},
};
use gridspan_transport::heartbeat;

use super::{Context, hosts, peers};
use crate::calls;

/// Bounds the connections that one question holds.
const HOSTS_AT_ONCE: usize = 8;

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
        let stream =
            calls::call_member(&context.fabric, gateway, Priority::Interactive, &call).await;
        answers.extend(heartbeat::listen_in_bulk::<Vec<_>>(&mut stream.ok()?).await.ok()?);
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
    let mut best = context.file_lister.listed_rules(folders.into()).await;
    let presence = |answer: &Option<FolderRules>| answer.as_ref().map(|rules| rules.presence);
    let is_settled = |answer: &Option<FolderRules>| presence(answer) == Some(Presence::Same);
    let open = Vec::from_iter((0..folders.len()).filter(|&index| !is_settled(&best[index])));
    let ask = |host| {
        let question = HostQuery::ListedRules(open.iter().map(|&at| folders[at].clone()).collect());
        peers::ask_host::<Vec<Option<FolderRules>>>(context, host, question)
    };
    let mut answers =
        stream::iter(context.other_machines()).map(ask).buffer_unordered(HOSTS_AT_ONCE).boxed();
    while !best.iter().all(is_settled)
        && let Some(of_host) = answers.next().await
    {
        for (&index, answer) in open.iter().zip(of_host.unwrap_or_default()) {
            if presence(&answer) > presence(&best[index]) {
                best[index] = answer;
            }
        }
    }
    best
}
