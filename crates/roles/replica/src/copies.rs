//! Tells an operator what this replica has of the saved data, as it is after the question.

use std::time::{Duration, Instant};

use gridspan_protocol::health::CopiesHealth;
use tokio::time::timeout;

use super::{Context, stores::roster};

/// A replica that takes longer gives no count, so that the rest of its health is still heard.
const COUNTING_TIME: Duration = Duration::from_secs(4);

/// A repair that keeps failing is tried again well within this time.
const OBSTACLE_LASTS: Duration = Duration::from_secs(15);

/// `None` on a store host, and if the replica cannot say.
pub async fn count(context: &Context) -> Option<CopiesHealth> {
    let (report, roster) = timeout(COUNTING_TIME, roster::count(context)).await.ok()??;
    let obstacle = context.obstacle.lock().unwrap().clone();
    Some(CopiesHealth {
        stored_through: report.stored_through,
        lacking_bytes: report.lacking_bytes,
        obstacle: obstacle.filter(|(at, _)| at.elapsed() < OBSTACLE_LASTS).map(|(_, why)| why),
        hosts: roster.in_touch,
        leaving_hosts: roster.leaving,
        absent_hosts: roster.absent,
    })
}

/// For an operator who waits for the copy.
pub fn note_obstacle(context: &Context, why: impl ToString) {
    *context.obstacle.lock().unwrap() = Some((Instant::now(), why.to_string()));
}
