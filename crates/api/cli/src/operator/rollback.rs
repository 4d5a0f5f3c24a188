//! `accept-rollback`: goes on from replicas that have gone back in time.

use anyhow::{Result, bail, ensure};
use gridspan_protocol::{
    call::Call,
    request::{Operation, Response},
};
use gridspan_transport::Home;
use tokio::time::{Instant, sleep};

use super::{POLL_INTERVAL, TIMEOUT, query};
use crate::terminal;

pub async fn accept(home: &Home) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let why = match query(home, Call::Operate(Operation::AcceptRollback)).await? {
            Response::Confirmed => break,
            Response::Rejected(why) => bail!(why),
            Response::Unavailable { why, .. } => why,
            _ => "the scheduler did not answer, and may or may not have done it".into(),
        };
        ensure!(Instant::now() < deadline, why);
        sleep(POLL_INTERVAL).await;
    }
    terminal::print(
        "The consortium goes on from what its replicas have now. Tell the users that later jobs, \
         results and stages may be gone.\n",
    );
    Ok(())
}
