//! Tells how much room this site could ever have, and refuses a job whose files could fit nowhere.

use futures::{StreamExt, future::join_all, stream};
use gridspan_daemon::{calls, room, scratch};
use gridspan_io::tasks::blocking;
use gridspan_model::{Peer, job::Work};
use gridspan_protocol::{call::Call, request::Response};
use gridspan_transport::{heartbeat, wire};

use super::Context;

/// Files of this size take so long to send that a question to every gateway delays nothing.
const WORTH_ASKING_BYTES: u64 = 1 << 30;

/// Each costs a connection.
const HOSTS_AT_ONCE: usize = 64;

pub async fn refusal(context: &Context, work: &Work) -> Option<Response> {
    let Work::Divisible(work) = work else { return None };
    let sizes = work.files.iter().map(|file| file.origin.bytes());
    if sizes.fold(0, u64::saturating_add)
        <= context.store.disk.total_bytes().min(WORTH_ASKING_BYTES)
    {
        return None;
    }
    room::objection(&context.fabric, work).await.map(Response::Rejected)
}

/// The most that one of this site's compute hosts could hold. Zero without hosts.
pub async fn greatest_host(context: &Context) -> u64 {
    let ask = |address| async move {
        let mut stream = calls::call_node(&context.fabric, address, &Call::GreatestBudget).await?;
        wire::read::<u64>(&mut stream).await
    };
    let answers = stream::iter(context.hosts.addresses()).map(ask).buffer_unordered(HOSTS_AT_ONCE);
    let greatest = answers.fold(0, |most, room| async move { room.unwrap_or(u64::MAX).max(most) });
    tokio::time::timeout(heartbeat::SILENCE, greatest).await.unwrap_or(u64::MAX)
}

pub async fn greatest_budget(context: &Context) -> u64 {
    let config = context.home.config.clone();
    let data = context.data.clone();
    blocking(move || scratch::greatest_budget(&config, &data)).await
}

/// The greatest of these gateways' budgets. One that does not answer may have any room.
pub async fn greatest_budget_of(context: &Context, gateways: &[Peer]) -> u64 {
    let ask = |&gateway| room::ask(&context.fabric, gateway, &Call::GreatestBudget);
    let answers = join_all(gateways.iter().map(ask)).await;
    answers.into_iter().map(|room| room.unwrap_or(u64::MAX)).max().unwrap_or(0)
}
