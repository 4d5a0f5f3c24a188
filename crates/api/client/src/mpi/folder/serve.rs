//! Serves the working directory to a job's ranks, through every gateway of the user's site.

use std::{
    convert::Infallible,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use gridspan_model::{
    base::{Answer, Query, Refusal, Reply},
    export::Access,
};
use gridspan_protocol::client_api::ApiRequest;
use gridspan_storage::base::{Server, Working};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{Client, Error, JobStatus, mpi::sharing::seen_by_ranks};

/// Enough for six sites to keep their links full, in 32 MB.
const QUERIES_AT_ONCE: usize = 128;

/// The pause before a gateway is dialled again.
const PAUSE: Duration = Duration::from_millis(250);

/// A server that shows only these files and folders, and the folders that lead to them.
struct Shown {
    server: Server,
    shown: Vec<PathBuf>,
}

impl Shown {
    fn answer(&self, access: &Access, working: &Working, query: &Query) -> Reply {
        let is_shown =
            |path: &Path| self.shown.iter().any(|it| path.starts_with(it) || it.starts_with(path));
        if !is_shown(&query.path) || query.path.iter().any(|part| part == "..") {
            return Err(Refusal::Missing);
        }
        let mut answer = self.server.answer(access, working, query)?;
        let is_name_shown = |name: &Path| is_shown(&query.path.join(name));
        match &mut answer {
            Answer::Listing(listing) => listing.retain(|(name, _)| is_name_shown(name)),
            Answer::Digests(digests) => digests.retain(|(name, ..)| is_name_shown(name)),
            _ => {}
        }
        Ok(answer)
    }
}

impl Client {
    /// Does nothing for a job whose folder is not on this machine.
    pub(crate) async fn serve_folder(&self, job: &JobStatus) -> Infallible {
        if let Some((work, folder)) = self.own_folder(job) {
            let mut shown = seen_by_ranks(folder, &work.directory);
            shown.extend(folder.exports.iter().cloned());
            let mut roots = [std::slice::from_ref(&work.directory), &folder.software].concat();
            roots.extend(folder.shares.iter().map(|share| share.folder().into()));
            let server = Server {
                roots,
                exports: folder.exports.clone(),
                site: self.site,
                secrets: self.secrets(),
            };
            let server = &Arc::new(Shown { server, shown });
            let working = &Arc::new(Working::of(&work.directory, work.mark.as_deref()));
            let through = async |gateway| loop {
                if let Err(error) = self.serve_through(gateway, job, server, working).await {
                    tracing::debug!(gateway, %error, "the folder is not being served");
                }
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
        server: &Arc<Shown>,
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
