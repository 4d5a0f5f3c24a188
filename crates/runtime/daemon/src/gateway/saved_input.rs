//! Reads one job's saved result as the input of another, from the nearest replica that has it.

use std::{
    io::{self, BufReader},
    ops::Range,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use gridspan_model::{
    Priority, Route, Site,
    job::{Blob, Examined, FileQuery, SavedInput},
};
use gridspan_protocol::{
    call::Read,
    client_api::ApiError,
    get::{BlobName, Form, Get},
};
use gridspan_storage::input::{self, ReadAt, Reader};
use gridspan_transport::{Fabric, Stream, heartbeat};
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    runtime::Handle,
    time::timeout,
};

use super::Context;
use crate::{
    blob_store,
    get::{self, Answer},
    reading::out_of_reach,
    tasks::blocking,
    transfer,
};

/// A scan that skips more than this asks anew, where it would otherwise read on.
const MOST_SKIPPED_BYTES: u64 = 4 << 20;

/// Headers are read in small pieces here and there. Asking for all that follows such a piece would
/// set far more on its way than is read.
const LEAST_STREAMED_BYTES: usize = 64 << 10;

type Load = Box<dyn AsyncRead + Send + Unpin>;

/// A saved result for code that blocks.
struct SavedReader {
    fabric: Fabric,
    saved: SavedInput,
    runtime: Handle,
    /// The load that is under way, and how far it has come.
    load: Mutex<Option<(Load, u64)>>,
    /// A read has failed, which says nothing of the bytes themselves.
    is_out_of_reach: AtomicBool,
}

/// The nearest site whose replica has the blob, or else this one.
pub async fn nearest_holder(context: &Context, blob: Blob) -> Site {
    let fabric = &context.fabric;
    for replica in blob_store::nearest_first(fabric, &Vec::from_iter(fabric.config().replicas())) {
        let stream = fabric.open(replica, Priority::Interactive, Route::Any);
        let asking = Answer::ask(stream, Get::new(BlobName::Saved(blob), 0..0));
        if let Ok(Ok(_)) = timeout(heartbeat::SILENCE, asking).await {
            return replica.site;
        }
    }
    fabric.peer().site
}

pub async fn examine(
    context: &Context,
    saved: SavedInput,
    query: FileQuery,
) -> Result<Examined, ApiError> {
    let reader = SavedReader::new(context, saved);
    blocking(move || {
        input::examine(&reader, &query).map_err(|why| match reader.is_out_of_reach.into_inner() {
            true => ApiError::Unavailable(why),
            false => ApiError::Invalid(why),
        })
    })
    .await
}

/// Answers a request for a chunk.
pub async fn serve(
    context: &Context,
    saved: SavedInput,
    request: Read,
    form: Form,
    stream: &mut Stream,
) -> io::Result<()> {
    let fault = |error: &dyn std::fmt::Display| out_of_reach(&request.file, error);
    if let Form::Digest(_) = form {
        return get::refuse(stream, fault(&"no cache has a copy of a saved result").into()).await;
    }
    let mut load = load(&context.fabric, &saved, request.range.clone());
    let (header_bytes, file_bytes) = (request.header_bytes, request.file.bytes);
    let reader = SavedReader::new(context, saved);
    let read_headers = move || {
        let file = BufReader::new(Reader::new(&reader, file_bytes));
        gridspan_seismic::chunk_headers(file, header_bytes)
    };
    let headers = if header_bytes > 0 { blocking(read_headers).await } else { Ok(Vec::new()) };
    let mut bytes = match headers {
        Ok(headers) => headers,
        Err(error) => return get::refuse(stream, fault(&error).into()).await,
    };
    get::accept(stream, request.bytes(), None).await?;
    get::send_step(stream, &bytes).await?;
    for step in transfer::steps(request.range.clone()) {
        bytes.resize((step.end - step.start) as usize, 0);
        match load.read_exact(&mut bytes).await {
            Ok(_) => get::send_step(stream, &bytes).await?,
            Err(error) => return get::send_fault(stream, &fault(&error)).await,
        }
    }
    Ok(())
}

/// `range` is counted from the input's start, and is cut off at its end.
fn load(fabric: &Fabric, saved: &SavedInput, range: Range<u64>) -> Load {
    let in_blob = |offset| saved.range.start.saturating_add(offset).min(saved.range.end);
    let range = in_blob(range.start)..in_blob(range.end);
    let replicas = Vec::from_iter(fabric.config().replicas());
    Box::new(blob_store::load_range(fabric, &replicas, saved.blob, range, Priority::Normal))
}

impl SavedReader {
    fn new(context: &Context, saved: SavedInput) -> Self {
        Self {
            fabric: context.fabric.clone(),
            saved,
            runtime: Handle::current(),
            load: Mutex::default(),
            is_out_of_reach: AtomicBool::new(false),
        }
    }
}

impl ReadAt for SavedReader {
    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let mut under_way = self.load.lock().unwrap();
        let end = offset + bytes.len() as u64;
        let is_small = bytes.len() < LEAST_STREAMED_BYTES;
        let near =
            under_way.take().filter(|&(_, at)| (at..at + MOST_SKIPPED_BYTES).contains(&offset));
        let is_kept = near.is_some() || !is_small;
        let asked = offset..if is_small { end } else { u64::MAX };
        let (mut load, at) =
            near.unwrap_or_else(|| (load(&self.fabric, &self.saved, asked), offset));
        let reading = async {
            tokio::io::copy(&mut (&mut load).take(offset - at), &mut tokio::io::sink()).await?;
            load.read_exact(bytes).await
        };
        self.runtime
            .block_on(reading)
            .inspect_err(|_| self.is_out_of_reach.store(true, Relaxed))?;
        *under_way = is_kept.then_some((load, end));
        Ok(())
    }

    fn is_a_stream(&self) -> bool {
        true
    }
}
