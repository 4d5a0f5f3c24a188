//! Finds out the present rules of folders, at the site that exports them.

use futures::{StreamExt, stream};
use gridspan_model::{
    Priority, Site,
    export::{ListedFolder, Rules},
};
use gridspan_protocol::{call::Call, client_api::HostQuery, exports::FolderRules};
use gridspan_transport::heartbeat;
use tokio::sync::OnceCell;

use super::{Context, hosts, peers};
use crate::calls;

/// Together they bound the connections that one question holds.
const FOLDERS_AT_ONCE: usize = 8;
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
        return Some(vec![FolderRules::Withdrawn; folders.len()]);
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
    let registered = &OnceCell::new();
    let look_up = |folder: ListedFolder| async move {
        if let Some(answer) = of_hosts(context, &folder).await {
            return answer;
        }
        match registered.get_or_init(|| hosts::registered(context)).await {
            Ok(exports)
                if !exports.keys().any(|export| folder.path.starts_with(&export.folder)) =>
            {
                FolderRules::Withdrawn
            }
            _ => FolderRules::Unknown,
        }
    };
    stream::iter(folders).map(look_up).buffered(FOLDERS_AT_ONCE).collect().await
}

/// `None` if no host in reach exports that path. Several may, each on a disk of its own.
async fn of_hosts(context: &Context, folder: &ListedFolder) -> Option<FolderRules> {
    let Ok(mut answer) = context.file_lister.rules(folder.path.clone()).await else {
        return Some(FolderRules::Unknown);
    };
    let ask = |host| {
        peers::ask_host::<Option<Rules>>(context, host, HostQuery::Rules(folder.path.clone()))
    };
    let questions = Vec::from_iter(context.other_machines().into_iter().map(ask));
    let mut answers = stream::iter(questions).buffer_unordered(HOSTS_AT_ONCE);
    let mut namesake = None;
    loop {
        if let Some(rules) = answer {
            if rules.listed_in.values().flatten().any(|found| folder.is_same_as(found)) {
                return Some(FolderRules::Known(rules));
            }
            namesake.get_or_insert(FolderRules::OfNamesake(rules));
        }
        let Some(next) = answers.next().await else { return namesake };
        answer = next.unwrap_or_default();
    }
}
