//! Lets colleagues read a job.

use std::collections::BTreeSet;

use gridspan_model::{User, UserName};
use gridspan_protocol::request::{Request, Response};

use crate::{Client, Error, client::unexpected};

impl Client {
    /// Lets these users read the job, or no longer. Returns all who may.
    pub async fn share(
        &self,
        id: &str,
        users: &[UserName],
        may_read: bool,
    ) -> Result<BTreeSet<User>, Error> {
        let status = self.status(id).await?;
        let users = users.iter().map(|user| user.written_at(status.spec.owner.site)).collect();
        match self.change(Request::Share { job: status.job, users, may_read }).await? {
            Response::Readers(readers) => Ok(readers),
            other => Err(unexpected(other)),
        }
    }
}
