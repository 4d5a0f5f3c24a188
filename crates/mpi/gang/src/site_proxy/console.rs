//! The ranks' output, which is kept on disk for `mpirun` and saved with each checkpoint and with
//! the result.

use std::{
    fs::File,
    io::{self, Read, Seek},
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
    time::Duration,
};

use gridspan_model::{NodeId, job::Blob, mpi::Segment};
use gridspan_protocol::{
    client_api::ApiError,
    gang::{Console, Failure, Printed, Receipt, RecordKind},
};
use gridspan_transport::{Stream, heartbeat, wire};
use tempfile::{NamedTempFile, TempPath};
use tokio::{io::AsyncWriteExt, sync::watch};

use super::{SiteProxy, event::Event, input};
use crate::{
    identify, lock,
    protocol::{self, FromRankLauncher},
};

/// A program that prints without end must not fill the gateway's disk.
const MAX_OUTPUT_BYTES: u64 = 4 << 30;

/// The standard output, error and input of a site's ranks.
pub struct Terminal {
    spool: File,
    /// The stream so far, as it was last listed, each segment with a copy of its bytes.
    segments: std::sync::Mutex<Vec<(Segment, Arc<TempPath>)>>,
    /// Held while listing, which uses the position of `spool`.
    listing: std::sync::Mutex<()>,
    extent: watch::Sender<Extent>,
    /// The stream's latest mark.
    mark: std::sync::Mutex<u64>,
    pub(super) input: input::Input,
}

#[derive(Clone, Copy, Default)]
struct Extent {
    bytes: u64,
    is_closed: bool,
}

impl Terminal {
    pub fn new(folder: &Path) -> io::Result<Self> {
        let spool = tempfile::tempfile_in(folder)?;
        let (segments, listing, extent, mark, input) = Default::default();
        Ok(Self { spool, segments, listing, extent, mark, input })
    }

    fn append(&self, record: &[u8]) -> io::Result<()> {
        let mut outcome = Ok(());
        self.extent.send_modify(|extent| {
            outcome = match extent.bytes {
                MAX_OUTPUT_BYTES.. => Err(io::ErrorKind::FileTooLarge.into()),
                end => self.spool.write_all_at(record, end),
            };
            extent.bytes += if outcome.is_ok() { record.len() as u64 } else { 0 };
        });
        outcome
    }

    fn append_output(&self, mark: u64, bytes: &[u8]) -> io::Result<()> {
        let mut latest = lock(&self.mark);
        if *latest != mark {
            self.append(&Printed::encode(RecordKind::Mark, &mark.to_le_bytes()))?;
            *latest = mark;
        }
        self.append(&Printed::encode(RecordKind::Output, bytes))
    }

    /// Cuts all that has been printed into segments. The new one absorbs those before it that are
    /// not twice as long, so that many checkpoints leave few segments and save no byte many times.
    pub fn list(&self, folder: &Path) -> io::Result<Vec<Segment>> {
        let _permit = lock(&self.listing);
        let mut segments = lock(&self.segments).clone();
        let end = self.extent.borrow().bytes;
        let mut offset = segments.last().map_or(0, |(last, _)| last.end());
        if offset < end {
            while let Some((last, _)) =
                segments.pop_if(|(it, _)| it.blob.bytes < 2 * (end - offset))
            {
                offset = last.offset;
            }
            let (mut spool, mut copy) = (&self.spool, NamedTempFile::new_in(folder)?);
            spool.seek(io::SeekFrom::Start(offset))?;
            io::copy(&mut spool.take(end - offset), copy.as_file_mut())?;
            let segment = Segment { offset, blob: identify(copy.path())? };
            segments.push((segment, Arc::new(copy.into_temp_path())));
            lock(&self.segments).clone_from(&segments);
        }
        Ok(segments.into_iter().map(|(segment, _)| segment).collect())
    }

    /// The bytes of a segment that was listed.
    pub fn copy_of(&self, blob: Blob) -> Option<Arc<TempPath>> {
        lock(&self.segments).iter().find(|(it, _)| it.blob == blob).map(|(_, copy)| copy.clone())
    }

    pub fn close(&self) {
        self.extent.send_modify(|extent| extent.is_closed = true);
    }

    async fn read(&self, position: u64) -> Result<Option<Printed>, ApiError> {
        let mut extent = self.extent.subscribe();
        let news = extent.wait_for(|extent| extent.bytes > position || extent.is_closed).await;
        let end = news.map_or(0, |extent| extent.bytes);
        let read_at = |bytes: &mut [u8], at| self.spool.read_exact_at(bytes, at);
        let record = (position < end).then(|| Printed::decode(position, end, read_at)).transpose();
        record.map_err(|error| ApiError::Invalid(format!("the output cannot be read: {error}")))
    }
}

impl SiteProxy {
    /// Output is never dropped: too much of it fails the job, and a disk's fault restarts it.
    pub(super) fn print(&self, node: NodeId, stream: protocol::Stream, bytes: &[u8]) {
        let appended = match stream {
            protocol::Stream::Output(taken) => self.terminal.append_output(taken, bytes),
            protocol::Stream::Error => {
                self.terminal.append(&Printed::encode(RecordKind::Error, bytes))
            }
        };
        let Err(error) = appended else { return };
        if error.kind() != io::ErrorKind::FileTooLarge {
            return self.lose_output(&error);
        }
        let message = format!("the ranks at {} have printed over 4 GiB", self.me().site);
        let failure = Failure { at: Duration::ZERO, exit_code: 1, message };
        self.note(Event::Said(node, FromRankLauncher::Failed(failure)));
    }

    pub(super) fn note_input(&self, receipt: Receipt) -> io::Result<()> {
        let record = Printed::encode(RecordKind::Input, &receipt.encode());
        self.terminal.append(&record).inspect_err(|error| self.lose_output(error))
    }

    fn lose_output(&self, error: &io::Error) {
        self.note(Event::Lost(format!("{} cannot keep what the ranks print: {error}", self.me())));
    }
}

pub async fn serve(proxy: Option<&SiteProxy>, what: Console, user: &mut Stream) -> io::Result<()> {
    match (proxy, what) {
        (None, _) => {
            let unknown = ApiError::Invalid("you have no such ranks at this gateway".into());
            wire::write(user, &Some(Err::<(), _>(unknown))).await?;
        }
        (Some(proxy), Console::Output(mut position)) => loop {
            let printed = heartbeat::during(user, proxy.terminal.read(position)).await?;
            wire::write(user, &Some(&printed)).await?;
            let Ok(Some(printed)) = printed else { break };
            position = printed.next;
        },
        (Some(proxy), Console::Written) => super::folder::written::serve(proxy, user).await?,
        (Some(proxy), Console::Input { is_attached }) => {
            input::serve(proxy, is_attached, user).await?
        }
    }
    user.shutdown().await
}
