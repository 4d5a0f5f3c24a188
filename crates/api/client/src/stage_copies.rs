//! A named stage is made only once every holder has all of it.

use std::time::Duration;

use gridspan_protocol::{
    chain::NamedStage,
    client_api::ApiRequest,
    stage_copies::{StageCopies, loss_of},
};

use crate::{Client, Error, JobStatus};

/// Each look has every holder list its part.
const REST: Duration = Duration::from_secs(1);

impl Client {
    /// What its holders have now, if the job is a finished stage.
    pub async fn stage_copies(
        &self,
        id: &str,
        status: &JobStatus,
    ) -> Result<Option<StageCopies>, Error> {
        let stage = NamedStage::of(status.job, &status.spec, status.outcome.as_ref());
        if stage.is_none_or(|stage| !stage.is_made()) {
            return Ok(None);
        }
        let request = ApiRequest::StageCopies { job: id.into() };
        self.retry_from_start(|| self.gateways.call_in_bulk(&request)).await.map(Some)
    }

    /// Waits while a stage's holders copy what they lack, and has `explain` say so.
    pub async fn wait_for_copies(
        &self,
        id: &str,
        status: &JobStatus,
        mut explain: impl FnMut(String),
    ) -> Result<(), Error> {
        loop {
            match self.stage_copies(id, status).await {
                Ok(Some(copies)) if copies.is_lost => {
                    return Err(Error::Failed(loss_of(&copies.id)));
                }
                Ok(Some(copies)) if !copies.is_settled() => explain(copies.to_string()),
                Ok(Some(copies)) if !copies.is_whole() => {
                    return Err(Error::incomplete(copies.to_string()));
                }
                Ok(_) => return Ok(()),
                Err(error) if error.is_transient() => explain(error.to_string()),
                Err(error) => return Err(error),
            }
            tokio::time::sleep(REST).await;
        }
    }
}
