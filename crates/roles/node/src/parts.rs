//! A partial on its way from this node, or to it.
//!
//! It travels as its file. But a node is first offered a resident partial's layout, and if it has
//! room takes the bare cells, straight into place. A gateway is first sent a large one's index.

use std::{io, sync::Arc};

use gridspan_catalog::tuning::PASSED_ON_BYTES;
use gridspan_io::{
    tasks::blocking,
    transfer::{self, INTER_SITE_STALL, INTRA_SITE_STALL, TransferError, receive_length, within},
};
use gridspan_model::{HostPart, JobId, PartialId, Role};
use gridspan_recorder::{Purpose, count_written};
use gridspan_storage::partial::{Fetched, Layout, Outgoing};
use gridspan_store::partial_files;
use gridspan_transport::{Stream, wire};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter};

use super::{Context, job::NodeJob};

/// Smaller pieces are sent together, since a box is thousands of short rows.
const GATHERED_BYTES: usize = 64 << 10;

pub async fn send(
    context: &Context,
    stream: &mut Stream,
    to: Role,
    job: JobId,
    id: PartialId,
) -> io::Result<()> {
    let job = context.job(job);
    let adopted = || async {
        if let Some(job) = &job {
            job.adopted(id).await;
        }
    };
    if to == Role::Node {
        transfer::get_ready(stream, adopted(), until_disk_hangs(context)).await?;
        let resident = job.as_ref().and_then(|job| job.partials.resident(id));
        let layout = resident.as_ref().and_then(|it| it.layout());
        within(INTRA_SITE_STALL, wire::write(stream, &layout)).await?;
        if let Some((resident, _)) = resident.zip(layout)
            && within(INTER_SITE_STALL, wire::read(stream)).await?
        {
            return send_pieces(stream, resident.cells()).await;
        }
    }
    let encoding = async {
        adopted().await;
        let job = job.clone();
        blocking(move || {
            let job = job?;
            let partials = &job.partials;
            let outgoing = partials.outgoing(id)?;
            let is_passed_on = to == Role::Gateway && (PASSED_ON_BYTES.contains(&outgoing.bytes()) || std::env::var_os("GRIDSPAN_TRY_PASSING").is_some() && outgoing.bytes() >= 4 << 20);
            Some((is_passed_on.then(|| partials.index_of(id, &outgoing)).flatten(), outgoing))
        })
        .await
    };
    let (index, outgoing) =
        transfer::get_ready(stream, encoding, until_disk_hangs(context)).await?.unzip();
    if to == Role::Gateway {
        stream.outlast_pauses()?;
        within(INTER_SITE_STALL, wire::write(stream, &index.flatten().unwrap_or_default())).await?;
    }
    match outgoing {
        Some(Outgoing::Memory(encoded)) => {
            within(INTER_SITE_STALL, wire::write(stream, &Some(encoded.bytes()))).await?;
            send_pieces(stream, encoded.pieces()).await
        }
        Some(Outgoing::File(file)) => partial_files::send(stream, Some(file)).await,
        None => partial_files::send(stream, None).await,
    }
}

async fn until_disk_hangs(context: &Context) {
    loop {
        tokio::time::sleep(INTRA_SITE_STALL).await;
        if context.vitals.examine().await.contains(&(HostPart::Disk, true)) {
            return;
        }
    }
}

/// It has no limit, since a gateway reads only as fast as it can send on.
async fn send_pieces(stream: &mut Stream, pieces: Vec<&[u8]>) -> io::Result<()> {
    let mut stream = BufWriter::with_capacity(GATHERED_BYTES, stream);
    for piece in pieces {
        stream.write_all(piece).await?;
    }
    stream.flush().await
}

pub async fn receive(stream: &mut Stream, job: &Arc<NodeJob>) -> Result<Fetched, TransferError> {
    transfer::wait_until_ready(stream, INTRA_SITE_STALL).await.map_err(TransferError::Source)?;
    let layout: Option<Layout> =
        within(INTRA_SITE_STALL, wire::read(stream)).await.map_err(TransferError::Source)?;
    if let Some(layout) = layout {
        let job = job.clone();
        let room = blocking(move || job.partials.make_room_for(layout)).await;
        within(INTRA_SITE_STALL, wire::write(stream, &room.is_some()))
            .await
            .map_err(TransferError::Source)?;
        if let Some(mut room) = room {
            for cells in room.cells_mut() {
                within(INTRA_SITE_STALL, stream.read_exact(cells))
                    .await
                    .map_err(TransferError::Source)?;
            }
            return Ok(Fetched::Memory(room));
        }
    }
    transfer::wait_until_ready(stream, INTRA_SITE_STALL).await.map_err(TransferError::Source)?;
    let bytes = receive_length(stream, INTRA_SITE_STALL).await.map_err(TransferError::Source)?;
    let folder = job.folder.path().to_owned();
    let file = blocking(|| tempfile::tempfile_in(folder)).await.map_err(TransferError::Sink)?;
    count_written(Purpose::Partials, bytes);
    partial_files::receive_into(stream, file, bytes, INTRA_SITE_STALL).await.map(Fetched::File)
}
