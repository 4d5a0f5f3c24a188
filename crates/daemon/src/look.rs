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
        Look::Find(pattern) => heartbeat::answer(stream, find_if_covered(shelf, pattern)).await,
        Look::Divide(file, split) => heartbeat::answer(stream, divide(shelf, file, split)).await,
    }?;
    stream.shutdown().await
}

pub async fn find(shelf: Shelf, pattern: PathBuf) -> Result<Vec<SiteFile>, Trouble> {
    blocking(move || shelf.find(&pattern)).await
}

/// A link that leads into an export on one machine need not exist on another.
async fn find_if_covered(shelf: Shelf, pattern: PathBuf) -> Result<Vec<SiteFile>, Trouble> {
    blocking(move || if shelf.covers(&pattern) { shelf.find(&pattern) } else { Ok(vec![]) }).await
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
