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
        loop {
            let status = self.status(id).await?;
            let site = status.spec.owner.site;
            let users = BTreeSet::from_iter(users.iter().map(|user| user.written_at(site)));
            let order = Request::Share {
                job: status.job,
                users: users.clone(),
                may_read,
                after: status.sharings,
            };
            match self.change(order).await? {
                Response::Readers(readers)
                    if users.iter().all(|user| readers.contains(user) == may_read) =>
                {
                    return Ok(readers);
                }
                // Another order has come between, or the job has started again.
                Response::Readers(_) | Response::NoSuchJob => {}
                other => return Err(unexpected(other)),
            }
        }
    }
}
