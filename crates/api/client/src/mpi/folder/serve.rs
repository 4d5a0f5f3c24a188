//! Serves the working directory to a job's ranks, through every gateway of the user's site.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::future::join_all;
use gridspan_model::{
    base::{Query, Refusal},
    export::Access,
};
use gridspan_protocol::client_api::ApiRequest;
use gridspan_storage::base::{Server, Working};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{Client, Error, JobStatus};

/// Enough for six sites to keep their links full, in 32 MB.
const QUERIES_AT_ONCE: usize = 128;

/// The pause before a gateway is dialled again.
const PAUSE: Duration = Duration::from_millis(250);

impl Client {
    /// Does nothing for a job whose folder is not on this machine.
    pub(crate) async fn serve_folder(&self, job: &JobStatus) -> Infallible {
        if let Some((work, folder)) = self.own_folder(job) {
            let roots = [std::slice::from_ref(&work.directory), &folder.software].concat();
            let exports = folder.exports.clone();
            let server =
                &Arc::new(Server { roots, exports, site: self.site, secrets: self.secrets() });
            let working = &Arc::new(Working::of(&work.directory, work.mark.as_deref()));
            let through = async |gateway| loop {
                let _ = self.serve_through(gateway, job, server, working).await;
                sleep(PAUSE).await;
            };
            join_all((0..self.gateways.count()).map(through)).await;
        }
        std::future::pending().await
    }

    async fn serve_through(
        &self,
        gateway: usize,
        job: &JobStatus,
        server: &Arc<Server>,
        working: &Arc<Working>,
    ) -> Result<(), Error> {
        let mut connection = self.gateways.connect_to(gateway).await?;
        connection.send(&ApiRequest::ServeFolder(job.job)).await?;
        let answer = |(access, query): (Access, Query)| {
            let (server, working) = (server.clone(), working.clone());
            async move {
                let reply = spawn_blocking(move || server.answer(&access, &working, &query)).await;
                reply.unwrap_or_else(|error| Err(Refusal::Unavailable(error.to_string())))
            }
        };
        let served =
            gridspan_transport::rpc::serve(connection.into_stream(), QUERIES_AT_ONCE, answer);
        served.await.map_err(|error| Error::Unavailable(error.to_string()))
    }
}
