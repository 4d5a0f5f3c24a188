//! One machine's answers about the input files that it can see.

use std::{io, path::PathBuf};

use gridspan_fabric::heartbeat;
use gridspan_model::job::{Input, SiteFile, Split};
use gridspan_schedule::desk::{Look, Trouble};
use gridspan_store::input::Shelf;
use tokio::io::{AsyncWrite, AsyncWriteExt};

pub async fn serve(
    shelf: Shelf,
    question: Look,
    stream: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    match question {
        Look::Find(pattern) => heartbeat::answer(stream, find(shelf, pattern)).await,
        Look::Divide(file, split) => heartbeat::answer(stream, divide(shelf, file, split)).await,
    }?;
    stream.shutdown().await
}

pub async fn find(shelf: Shelf, pattern: PathBuf) -> Result<Option<Vec<SiteFile>>, Trouble> {
    blocking(move || shelf.covers(&pattern).then(|| shelf.find(&pattern)).transpose()).await
}

pub async fn divide(shelf: Shelf, file: SiteFile, split: Split) -> Result<Input, Trouble> {
    blocking(move || shelf.divide(file, &split)).await
}

async fn blocking<T: Send + 'static>(
    step: impl FnOnce() -> Result<T, String> + Send + 'static,
) -> Result<T, Trouble> {
    let outcome = tokio::task::spawn_blocking(step).await;
    outcome.map_err(|error| Trouble::Unavailable(error.to_string()))?.map_err(Trouble::Invalid)
}
