//! Reads a held file at a site that has it.

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use gridspan_daemon::get;
use gridspan_inputs::reading::{fatal, out_of_reach, remote::RemoteFile};
use gridspan_io::tasks::blocking;
use gridspan_model::{
    Digest, Priority,
    job::{Blob, Held, Input, Segment, Split},
};
use gridspan_protocol::{
    call::Read,
    client_api::{ApiError, Divided, MAX_HASHED_CHUNKS},
};
use gridspan_site::gateway::SourceFault;
use gridspan_storage::input;
use gridspan_store::blob_store;
use gridspan_transport::{Fabric, Stream};
use tokio::{io::AsyncReadExt, runtime::Handle};

use crate::{Context, buffer, cache::kept};

/// A file is read in pieces of this size, each of which may cost a round trip.
const PIECE_BYTES: u64 = 4 << 20;

/// A file of which any range can be read.
#[derive(Clone)]
enum Opened {
    /// It begins at this offset of the blob.
    Saved(Fabric, Blob, u64),
    /// A cache checks an object only as a whole, so a kept output is copied before it is cut.
    Copied(Arc<gridspan_blob::Blob>),
}

/// Answers a `Get` for a chunk of a held file.
pub async fn serve(context: &Context, read: Read, stream: &mut Stream) -> io::Result<()> {
    if let Some(Held::Kept { dataset, output }) = read.access.held
        && (read.header_bytes, &read.range) == (0, &(0..output.bytes))
    {
        return match kept::open(context, read.access.user, dataset, output).await {
            Some(answer) => answer.relay(stream).await,
            None => get::refuse(stream, missing(&read).into()).await,
        };
    }
    let opening = async {
        let opened = Opened::open(context, &read).await?;
        Ok::<_, SourceFault>((opened.headers(&read).await?, opened))
    };
    let (headers, opened) = match opening.await {
        Ok(found) => found,
        Err(fault) => return get::refuse(stream, fault.into()).await,
    };
    get::accept(stream, read.bytes(), None).await?;
    get::send_step(stream, &headers).await?;
    for start in read.range.clone().step_by(PIECE_BYTES as usize) {
        match opened.read(start..read.range.end.min(start + PIECE_BYTES)).await {
            Ok(bytes) => get::send_step(stream, &bytes).await?,
            Err(error) => return get::send_fault(stream, &out_of_reach(&read.file, error)).await,
        }
    }
    Ok(())
}

/// Answers [`Call::DivideHeld`](gridspan_protocol::call::Call::DivideHeld).
pub async fn divide(
    context: &Context,
    whole: Read,
    split: Split,
    hashes_chunks: bool,
) -> Result<(Divided, Vec<Digest>), ApiError> {
    let opened = Opened::open(context, &whole).await;
    let opened =
        opened.map_err(|fault| ApiError::Unavailable(io::Error::from(fault).to_string()))?;
    let is_kept = matches!(whole.access.held, Some(Held::Kept { .. }));
    let mut file = opened.into_file(whole.file.bytes);
    blocking(move || {
        let divide = || {
            let divided = match input::divide_bytes(whole.file.clone(), &mut file, &split) {
                // A filter may leave nothing of a shot. That would add nothing to a saved result either.
                Err(why) if is_kept && why == gridspan_seismic::Error::NoTraces.to_string() => {
                    let nothing =
                        Input { file: whole.chunk.file, header_bytes: 0, runs: Vec::new() };
                    return Ok((nothing.into(), Vec::new()));
                }
                divided => divided?,
            };
            let all = Segment { offset: divided.input.header_bytes, input: divided.input };
            let digests = match hashes_chunks && all.input.chunks() <= MAX_HASHED_CHUNKS {
                true => input::hash_bytes(&all, &mut file).map_err(|error| error.to_string())?,
                false => Vec::new(),
            };
            Ok((Divided { input: all.input, ..divided }, digests))
        };
        let divided = divide().map_err(ApiError::Invalid);
        file.trouble.map_or(divided, |trouble| Err(ApiError::Unavailable(trouble)))
    })
    .await
}

fn missing(read: &Read) -> SourceFault {
    out_of_reach(&read.file, "no cache host in reach there has one of its outputs")
}

impl Opened {
    async fn open(context: &Context, read: &Read) -> Result<Self, SourceFault> {
        match read.access.held {
            Some(Held::Saved { blob, ref range }) => {
                Ok(Self::Saved(context.fabric.clone(), blob, range.start))
            }
            Some(Held::Kept { dataset, output }) => {
                let answer = kept::open(context, read.access.user, dataset, output).await;
                let mut answer = answer.ok_or_else(|| missing(read))?;
                Ok(Self::Copied(
                    buffer::fill(context, &read.file, output.bytes, &mut answer).await?,
                ))
            }
            None => Err(fatal(&read.file, "no job has made it")),
        }
    }

    async fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        match self.clone() {
            Self::Saved(fabric, blob, start) => {
                let range = start.saturating_add(range.start)..start.saturating_add(range.end);
                blob_store::load(&fabric, blob, range, Priority::Normal)
                    .read_exact(&mut bytes)
                    .await?;
                Ok(bytes.into())
            }
            Self::Copied(copy) => {
                bytes.clear();
                for block in copy.blocks().covering(&range).ok_or(io::ErrorKind::UnexpectedEof)? {
                    let part = get::overlap(&range, copy.blocks().range(block));
                    bytes.extend_from_slice(&copy.read(block).await?[part]);
                }
                Ok(bytes.into())
            }
        }
    }

    fn into_file(self, bytes: u64) -> RemoteFile<impl FnMut(Range<u64>) -> io::Result<Bytes>> {
        let runtime = Handle::current();
        RemoteFile::new(bytes, move |range| runtime.block_on(self.read(range)))
    }

    /// What comes before the range in a chunk.
    async fn headers(&self, read: &Read) -> Result<Vec<u8>, SourceFault> {
        if read.header_bytes == 0 {
            return Ok(Vec::new());
        }
        let mut file = self.clone().into_file(read.file.bytes);
        let read = read.clone();
        blocking(move || {
            let headers =
                gridspan_seismic::chunk_headers(&mut file, read.header_bytes, read.range.clone());
            match file.trouble {
                Some(trouble) => Err(out_of_reach(&read.file, trouble)),
                None => headers.map_err(|error| fatal(&read.file, error)),
            }
        })
        .await
    }
}
