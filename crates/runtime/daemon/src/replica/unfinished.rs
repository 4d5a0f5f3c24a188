//! What a replica tells of the partials of a job that has no result, and thumbnails of any job.

use std::{fs::File, io, path::PathBuf};

use gridspan_model::{Digest, Tree, job::Blob};
use gridspan_protocol::{
    call::UnfinishedJob,
    client_api::{ApiError, Preview},
    thumbnail::{Grid, Sampler, Subject},
};
use gridspan_storage::partial::{self, Partials};
use gridspan_transport::{Stream, heartbeat, wire};
use tempfile::TempDir;

use super::Context;
use crate::{
    tasks::blocking,
    transfer::{INTER_SITE_STALL, send_range},
};

pub async fn inventory(
    context: &Context,
    job: UnfinishedJob,
    stream: &mut Stream,
) -> io::Result<()> {
    let data = context.data.clone();
    let listing = blocking(move || match open(data.clone(), job.clone()) {
        Err(_) if !data.join("partials").join(job.job.to_string()).try_exists()? => Ok(Vec::new()),
        opened => opened?.0.inventory(),
    });
    // A folder that cannot be read must not pass for an empty one.
    let inventory = heartbeat::during(stream, listing).await??;
    heartbeat::answer_in_bulk(stream, async { inventory }).await
}

pub async fn preview(context: &Context, job: UnfinishedJob, stream: &mut Stream) -> io::Result<()> {
    let (data, blob_store) = (context.data.clone(), context.blob_store.clone());
    let making = blocking(move || {
        let file = tempfile::tempfile_in(&data)?;
        let (partials, _stand_in) = open(data, job)?;
        let missing = partials.within(blob_store.room()).preview(&file)?;
        Ok::<_, partial::Error>((Preview { result: describe(&file)?, missing }, file))
    });
    let made = heartbeat::during(stream, making).await?.map_err(|error| match error {
        partial::Error::Mismatch(why) => ApiError::Invalid(why),
        other => ApiError::Unavailable(format!("{}: {other}", context.fabric.peer())),
    });
    wire::write(stream, &Some(made.as_ref().map(|(preview, _)| preview))).await?;
    let Ok((preview, file)) = made else { return Ok(()) };
    send_range(stream, &file, 0..preview.result.bytes, INTER_SITE_STALL).await
}

pub async fn thumbnail(
    context: &Context,
    subject: Subject,
    grid: Grid,
    stream: &mut Stream,
) -> io::Result<()> {
    let (data, blob_store) = (context.data.clone(), context.blob_store.clone());
    let begin = move || Sampler::new(grid).ok_or(io::Error::other("that is no thumbnail's grid"));
    let making = blocking(move || match subject {
        Subject::Unfinished(job) => {
            let (partials, _stand_in) = open(data, job)?;
            let partials = partials.within(blob_store.room());
            Ok(partials.preview_into(begin).map_err(io::Error::other)?.1.kept)
        }
        Subject::Saved(blob) => {
            let (reader, mut sampler) = (blob_store.reader(blob)?, begin()?);
            while let Some(offset) = sampler.wanted().filter(|&offset| offset < blob.bytes) {
                sampler.take(offset, &reader.read(offset..blob.bytes)?);
            }
            io::Result::Ok(sampler.kept)
        }
    });
    let explain = |error| ApiError::Unavailable(format!("{}: {error}", context.fabric.peer()));
    heartbeat::answer_in_bulk(stream, async { making.await.map_err(explain) }).await
}

/// An empty folder stands in for one that this replica never had.
fn open(data: PathBuf, job: UnfinishedJob) -> io::Result<(Partials, Option<TempDir>)> {
    let UnfinishedJob { job, chunks: chunks @ 1..=Tree::MAX_CHUNKS, output } = job else {
        return Err(io::ErrorKind::InvalidInput.into());
    };
    let folder = data.join("partials").join(job.to_string());
    let stand_in = (!folder.exists()).then(|| TempDir::new_in(&data)).transpose()?;
    let folder = stand_in.as_ref().map_or(folder, |it| it.path().into());
    Ok((Partials::new(folder, job, Tree::new(chunks), output)?, stand_in))
}

fn describe(mut file: &File) -> io::Result<Blob> {
    io::Seek::rewind(&mut file)?;
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(file)?;
    Ok(Blob { digest: Digest(hasher.finalize().into()), bytes: hasher.count() })
}
