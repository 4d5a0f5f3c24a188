//! A range of an exported file, on a stream.
//!
//! The answer is a [`Verdict`], then steps: a `u32` length and that many bytes. A length of zero is
//! followed by a fault instead. A step is sent only if the file was still unchanged after it was
//! read, so no byte of a changed file ever leaves.

use std::{
    fs::File,
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use bytes::BytesMut;
use gridspan_fabric::{Stream, wire};
use gridspan_model::job::SiteFile;
use gridspan_schedule::{
    call::{Call, Read},
    gateway::SourceFault,
};
use gridspan_store::exports;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{
    tasks::blocking,
    transfer::{STEP_BYTES, within},
};

pub type Verdict = Result<(), Refusal>;

#[derive(Serialize, Deserialize)]
pub enum Refusal {
    /// The machine has looked, and has no such file. Another of its site may.
    Missing,
    Fault(SourceFault),
}

/// A read may wait behind a model for minutes. The leader drops those through a gateway that has
/// gone silent, and a gateway those through a frozen node.
pub const PATIENCE: Duration = Duration::from_secs(600);

const LENGTH_BYTES: usize = size_of::<u32>();

pub struct Opened {
    file: File,
    request: Read,
    headers: Vec<u8>,
}

pub fn out_of_reach(file: &SiteFile, why: impl std::fmt::Display) -> SourceFault {
    SourceFault::OutOfReach(format!("{}:{}: {why}", file.site, file.path.display()))
}

pub fn fatal(file: &SiteFile, why: impl std::fmt::Display) -> SourceFault {
    SourceFault::Fatal(format!("{}:{}: {why}", file.site, file.path.display()))
}

impl From<SourceFault> for Refusal {
    fn from(fault: SourceFault) -> Self {
        Self::Fault(fault)
    }
}

impl Opened {
    pub async fn open(exports: &[PathBuf], request: &Read) -> Result<Self, Refusal> {
        let (exports, request) = (exports.to_vec(), request.clone());
        blocking(move || Self::open_here(&exports, request)).await
    }

    fn open_here(exports: &[PathBuf], request: Read) -> Result<Self, Refusal> {
        let named = &request.file;
        let file = exports::open(exports, &named.path).map_err(|error| match error.kind() {
            ErrorKind::NotFound => Refusal::Missing,
            ErrorKind::PermissionDenied | ErrorKind::InvalidInput => fatal(named, error).into(),
            _ => out_of_reach(named, error).into(),
        })?;
        let headers = match request.header_bytes {
            0 => Ok(Vec::new()),
            bytes => gridspan_seismic::chunk_headers(&file, bytes),
        };
        require_unchanged(&file, named)?;
        Ok(Self { headers: headers.map_err(|error| fatal(named, error))?, file, request })
    }

    pub async fn serve(self, stream: &mut Stream) -> io::Result<()> {
        within(PATIENCE, wire::write(stream, &Verdict::Ok(()))).await?;
        for step in self.headers.chunks(STEP_BYTES as usize) {
            let length = (step.len() as u32).to_le_bytes();
            within(PATIENCE, stream.write_all(&[&length, step].concat())).await?;
        }
        let opened = Arc::new(self);
        let mut left = opened.request.range.clone();
        while !left.is_empty() {
            let room = (within(PATIENCE, stream.room()).await? - LENGTH_BYTES) as u64;
            let (opened, start) = (opened.clone(), left.start);
            let length = room.min(left.end - start);
            left.start += length;
            match blocking(move || opened.frame(start, length as u32)).await {
                Ok(frame) => within(PATIENCE, stream.put(frame)).await?,
                Err(fault) => {
                    within(PATIENCE, stream.write_u32_le(0)).await?;
                    within(PATIENCE, wire::write(stream, &fault)).await?;
                    break;
                }
            }
        }
        within(PATIENCE, stream.shutdown()).await
    }

    fn frame(&self, start: u64, length: u32) -> Result<BytesMut, SourceFault> {
        let mut frame = BytesMut::zeroed(LENGTH_BYTES + length as usize);
        frame[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        self.read_at(&mut frame[LENGTH_BYTES..], start).map(|()| frame)
    }

    pub fn read_at(&self, bytes: &mut [u8], start: u64) -> Result<(), SourceFault> {
        let read = self.file.read_exact_at(bytes, start);
        require_unchanged(&self.file, &self.request.file)?;
        read.map_err(|error| out_of_reach(&self.request.file, error))
    }
}

fn require_unchanged(file: &File, named: &SiteFile) -> Result<(), SourceFault> {
    let metadata = file.metadata().map_err(|error| out_of_reach(named, error))?;
    if (metadata.len(), exports::stamp(&metadata)) != (named.bytes, named.stamp) {
        return Err(fatal(named, "it has changed since the job was submitted"));
    }
    Ok(())
}

/// Answers from what this machine sees.
pub async fn serve_here(exports: &[PathBuf], request: &Read, mut stream: Stream) -> io::Result<()> {
    match Opened::open(exports, request).await {
        Ok(opened) => opened.serve(&mut stream).await,
        Err(refusal) => refuse(&mut stream, refusal).await,
    }
}

pub async fn refuse(stream: &mut Stream, refusal: Refusal) -> io::Result<()> {
    within(PATIENCE, wire::write(stream, &Verdict::Err(refusal))).await?;
    within(PATIENCE, stream.shutdown()).await
}

/// The asking side, once the verdict is in.
pub struct Answer {
    stream: Stream,
    file: SiteFile,
    left_in_step: usize,
}

impl Answer {
    pub async fn begin(stream: io::Result<Stream>, request: Read) -> Result<Self, SourceFault> {
        let file = request.file.clone();
        let exchange = async {
            let mut stream = stream?;
            wire::write(&mut stream, &Call::Read(request)).await?;
            let verdict: Verdict = wire::read(&mut stream).await?;
            Ok(verdict.map(|()| stream).map_err(|refusal| match refusal {
                Refusal::Missing => out_of_reach(&file, "no machine that sees it can be reached"),
                Refusal::Fault(fault) => fault,
            }))
        };
        let stream =
            within(PATIENCE, exchange).await.map_err(|error| out_of_reach(&file, error))??;
        Ok(Self { stream, file, left_in_step: 0 })
    }

    /// Appends exactly `count` bytes.
    pub async fn append(&mut self, bytes: &mut Vec<u8>, count: usize) -> Result<(), SourceFault> {
        let end = bytes.len() + count;
        bytes.reserve_exact(count);
        while bytes.len() < end {
            let read = within(PATIENCE, self.read_some(bytes, end)).await;
            read.map_err(|error| out_of_reach(&self.file, error))??;
        }
        Ok(())
    }

    async fn read_some(
        &mut self,
        bytes: &mut Vec<u8>,
        end: usize,
    ) -> io::Result<Result<(), SourceFault>> {
        if self.left_in_step == 0 {
            self.left_in_step = self.stream.read_u32_le().await? as usize;
        }
        if self.left_in_step == 0 {
            return wire::read(&mut self.stream).await.map(Err);
        }
        let most = self.left_in_step.min(end - bytes.len());
        match (&mut self.stream).take(most as u64).read_buf(bytes).await? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            read => self.left_in_step -= read,
        }
        Ok(Ok(()))
    }
}
