//! What a replica tells of the partials of a job that has no result, and thumbnails of any job.

use std::{fs::File, io, sync::Arc};

use gridspan_io::{
    tasks::blocking,
    transfer::{INTER_SITE_STALL, STEP_BYTES, send_range, within},
};
use gridspan_model::{Digest, Priority, Tree, job::Blob, tiles::BLOCK_BYTES};
use gridspan_protocol::{
    call::UnfinishedJob,
    client_api::{ApiError, PartialList, Preview},
    thumbnail::{Grid, Sampler, Subject},
};
use gridspan_scheduler::replica::Event;
use gridspan_storage::partial::{self, Partials};
use gridspan_store::blob_store::load_range;
use gridspan_transport::{Stream, heartbeat, wire};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::unix::pipe,
    sync::oneshot,
};

use super::{
    Context, Input, blobs, borrowing::with_borrowed, partials::folder_of, stores::roster::Roster,
};

pub async fn inventory(
    context: &Arc<Context>,
    job: UnfinishedJob,
    stream: &mut Stream,
) -> io::Result<()> {
    let shared = context.clone();
    // A host may come or go while the list is made.
    let before = Roster::now(context);
    let listing = blocking(move || match open(&shared, job.clone()) {
        Err(_) if !folder_of(&shared, job.job).try_exists()? => Ok(Vec::new()),
        opened => opened?.0.inventory(),
    });
    // A folder that cannot be read must not pass for an empty one.
    let partials = heartbeat::during(stream, listing).await??;
    let after = Roster::now(context);
    let is_handing_over = before.is_handing_over() || after.is_handing_over();
    let absent_hosts = [before.absent, after.absent].concat();
    let list = PartialList { partials, absent_hosts, is_handing_over };
    heartbeat::answer_in_bulk(stream, async { list }).await
}

pub async fn preview(
    context: &Arc<Context>,
    job: UnfinishedJob,
    stream: &mut Stream,
) -> io::Result<()> {
    let gathering = async {
        let (shared, unfinished) = (context.clone(), job.clone());
        let (own, stand_in) = blocking(move || open(&shared, unfinished)).await?;
        io::Result::Ok((with_borrowed(context, &job, own).await?, stand_in))
    };
    let gathered = heartbeat::during(stream, gathering).await?;
    let shared = context.clone();
    let (sender, made) = oneshot::channel();
    tokio::task::spawn_blocking(move || {
        let mut sender = Some(sender);
        let mut tell = |made| sender.take().map(|sender| sender.send(made));
        let making = gathered.map_err(partial::Error::from).and_then(|(partials, _stand_in)| {
            make_preview(&shared, job, &partials, |preview, bytes| drop(tell(Ok((preview, bytes)))))
        });
        if let Err(error) = making {
            tell(Err(error));
        }
    });
    let made = heartbeat::during(stream, made).await?.map_err(io::Error::other)?;
    let made = made.map_err(|error| match error {
        partial::Error::Mismatch(why) => ApiError::Invalid(why),
        other => ApiError::Unavailable(format!("{}: {other}", context.fabric.peer())),
    });
    wire::write(stream, &Some(made.as_ref().map(|(preview, _)| preview))).await?;
    match made {
        Ok((preview, PreviewBytes::Whole(file))) => {
            send_range(stream, &file, 0..preview.result.bytes, INTER_SITE_STALL).await
        }
        Ok((_, PreviewBytes::Coming(pipe))) => {
            let mut pipe = pipe::Receiver::from_owned_fd(pipe.into())?;
            let mut step = vec![0; STEP_BYTES as usize];
            while let bytes @ 1.. = pipe.read(&mut step).await? {
                within(INTER_SITE_STALL, stream.write_all(&step[..bytes])).await?;
            }
            Ok(())
        }
        Err(_) => Ok(()),
    }
}

enum PreviewBytes {
    Whole(File),
    /// The log host has no room for what its store hosts hold.
    Coming(io::PipeReader),
}

fn make_preview(
    context: &Context,
    job: UnfinishedJob,
    partials: &Partials,
    tell: impl FnOnce(Preview, PreviewBytes),
) -> Result<(), partial::Error> {
    let listed = partials.inventory()?;
    let tell = |preview: Preview, bytes| {
        if listed.iter().any(|&(id, _)| preview.missing.covers(&Tree::new(job.chunks).span(id))) {
            let _ = context.inputs.blocking_send(Input::Event(Event::PreviewDamaged(job.job)));
        }
        tell(preview, bytes)
    };
    let file = tempfile::tempfile_in(context.data.top())?;
    match partials.preview(&file) {
        Ok(missing) => {
            tell(Preview { result: describe(&file)?, missing }, PreviewBytes::Whole(file))
        }
        Err(partial::Error::Disk(error)) if error.kind() == io::ErrorKind::StorageFull => {
            drop(file);
            let (reader, writer) = io::pipe()?;
            partials.preview_twice(|result, missing| {
                tell(Preview { result, missing }, PreviewBytes::Coming(reader));
                writer
            })?
        }
        Err(error) => return Err(error),
    }
    Ok(())
}

pub async fn thumbnail(
    context: &Arc<Context>,
    subject: Subject,
    grid: Grid,
    stream: &mut Stream,
) -> io::Result<()> {
    let shared = context.clone();
    let begin = move || Sampler::new(grid).ok_or(io::Error::other("that is no thumbnail's grid"));
    let explain = |error| ApiError::Unavailable(format!("{}: {error}", context.fabric.peer()));
    if let Subject::Saved(blob) = subject
        && blobs::is_spread(context, blob).await
    {
        let making = async { sample_spread(context, blob, begin()?).await };
        return heartbeat::answer_in_bulk(stream, async { making.await.map_err(explain) }).await;
    }
    let making = blocking(move || match subject {
        Subject::Unfinished(job, unwanted) => {
            let (partials, _stand_in) = open(&shared, job)?;
            Ok(partials.preview_into(&unwanted, begin).map_err(io::Error::other)?.1.kept)
        }
        Subject::Saved(blob) => {
            let (reader, mut sampler) = (shared.blob_store.reader(blob)?, begin()?);
            while let Some(offset) = sampler.wanted().filter(|&offset| offset < blob.bytes) {
                sampler.take(offset, &reader.read(offset..blob.bytes)?);
            }
            io::Result::Ok(sampler.kept)
        }
    });
    heartbeat::answer_in_bulk(stream, async { making.await.map_err(explain) }).await
}

async fn sample_spread(context: &Context, blob: Blob, mut sampler: Sampler) -> io::Result<Vec<u8>> {
    let fabric = &context.fabric;
    while let Some(offset) = sampler.wanted().filter(|&offset| offset < blob.bytes) {
        let rest_of_block = offset..blob.bytes.min((offset + 1).next_multiple_of(BLOCK_BYTES));
        let mut bytes = Vec::new();
        let mut source =
            load_range(fabric, &[fabric.peer()], blob, rest_of_block, Priority::Normal);
        source.read_to_end(&mut bytes).await?;
        sampler.take(offset, &bytes);
    }
    Ok(sampler.kept)
}

/// An empty folder stands in for one that this replica never had.
fn open(context: &Context, job: UnfinishedJob) -> io::Result<(Partials, Option<TempDir>)> {
    let UnfinishedJob { job, chunks: chunks @ 1..=Tree::MAX_CHUNKS, output } = job else {
        return Err(io::ErrorKind::InvalidInput.into());
    };
    let folder = folder_of(context, job);
    let stand_in = (!folder.exists()).then(|| TempDir::new_in(context.data.top())).transpose()?;
    let folder = stand_in.as_ref().map_or(folder, |it| it.path().into());
    let partials = Partials::new(folder, job, Tree::new(chunks), output)?;
    Ok((partials.within(context.blob_store.room()).beside(&context.other_hosts), stand_in))
}

fn describe(mut file: &File) -> io::Result<Blob> {
    io::Seek::rewind(&mut file)?;
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(file)?;
    Ok(Blob { digest: Digest(hasher.finalize().into()), bytes: hasher.count() })
}
