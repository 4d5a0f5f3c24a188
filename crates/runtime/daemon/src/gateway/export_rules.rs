//! Finds out the present rules of folders, at the site that exports them.

use std::path::{Path, PathBuf};

use futures::{StreamExt, stream};
use gridspan_model::{Priority, Site, export::Rules};
use gridspan_protocol::{call::Call, client_api::HostQuery, exports::FolderRules};
use gridspan_transport::heartbeat;
use tokio::sync::OnceCell;

use super::{Context, hosts, peers};
use crate::calls;

/// Together they bound the connections that one question holds.
const FOLDERS_AT_ONCE: usize = 8;
const HOSTS_AT_ONCE: usize = 8;

/// Keeps a question far below the limit of a message.
const FOLDERS_A_CALL: usize = 1024;

/// One answer for each folder, or `None` if their site does not answer.
pub async fn ask(context: &Context, site: Site, folders: &[PathBuf]) -> Option<Vec<FolderRules>> {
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
pub async fn here(context: &Context, folders: Vec<PathBuf>) -> Vec<FolderRules> {
    let registered = &OnceCell::new();
    let look_up = |folder: PathBuf| async move {
        let rules = match context.file_lister.rules(folder.clone()).await {
            Err(_) => return FolderRules::Unknown,
            Ok(None) => of_other_hosts(context, &folder).await,
            Ok(rules) => rules,
        };
        if let Some(rules) = rules {
            return FolderRules::Known(rules);
        }
        match registered.get_or_init(|| hosts::registered(context)).await {
            Ok(exports) if !exports.keys().any(|export| folder.starts_with(&export.folder)) => {
                FolderRules::Withdrawn
            }
            _ => FolderRules::Unknown,
        }
    };
    stream::iter(folders).map(look_up).buffered(FOLDERS_AT_ONCE).collect().await
}

async fn of_other_hosts(context: &Context, folder: &Path) -> Option<Rules> {
    let ask =
        |host| peers::ask_host::<Option<Rules>>(context, host, HostQuery::Rules(folder.into()));
    let questions = Vec::from_iter(context.other_machines().into_iter().map(ask));
    let mut answers = stream::iter(questions).buffer_unordered(HOSTS_AT_ONCE);
    loop {
        if let Ok(Some(rules)) = answers.next().await? {
            return Some(rules);
        }
    }
}
