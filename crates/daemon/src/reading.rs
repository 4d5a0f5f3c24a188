//! A range of an exported file, on a stream.
//!
//! The answer is a [`Verdict`], then steps: a `u32` length and that many bytes. A length of zero is
//! followed by a fault instead. A step is sent only if the file was still unchanged after it was
//! read, so no byte of a changed file ever leaves.

use std::{
    fs::File,
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use gridspan_fabric::{Stream, wire};
use gridspan_model::job::SiteFile;
use gridspan_schedule::{
    call::{Call, Read},
    gateway::SourceFault,
};
use gridspan_store::exports;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{
    tasks::blocking,
    transfer::{self, STEP_BYTES, within},
};

/// `OutOfReach` from a single machine means that it does not see the file.
pub type Verdict = Result<(), SourceFault>;

/// Reading ahead may wait for a link for minutes, and whoever asked decides when to give up.
pub const PATIENCE: Duration = Duration::from_secs(600);

/// Ends the fault of a machine that has looked, and found no such file.
pub const MISSING: &str = "there is no such file";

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

impl Opened {
    pub async fn open(exports: &[PathBuf], request: &Read) -> Result<Self, SourceFault> {
        let (exports, request) = (exports.to_vec(), request.clone());
        blocking(move || Self::open_here(&exports, request)).await
    }

    fn open_here(exports: &[PathBuf], request: Read) -> Result<Self, SourceFault> {
        let named = &request.file;
        let file = exports::open(exports, &named.path).map_err(|error| match error.kind() {
            ErrorKind::PermissionDenied | ErrorKind::InvalidInput => fatal(named, error),
            ErrorKind::NotFound => out_of_reach(named, MISSING),
            _ => out_of_reach(named, error),
        })?;
        let headers = match request.header_bytes {
            0 => Ok(Vec::new()),
            bytes => gridspan_seismic::chunk_headers(&file, bytes),
        };
        require_unchanged(&file, named)?;
        Ok(Self { headers: headers.map_err(|error| fatal(named, error))?, file, request })
    }

    pub async fn serve(self, stream: &mut Stream) -> io::Result<()> {
        let mut frame = Vec::new();
        within(PATIENCE, wire::write(stream, &Verdict::Ok(()))).await?;
        for step in self.headers.chunks(STEP_BYTES as usize) {
            let length = (step.len() as u32).to_le_bytes();
            within(PATIENCE, stream.write_all(&[&length, step].concat())).await?;
        }
        let opened = Arc::new(self);
        for step in transfer::steps(opened.request.range.clone()) {
            let opened = opened.clone();
            match blocking(move || opened.read(step, frame)).await {
                Ok(read) => frame = read,
                Err(fault) => {
                    within(PATIENCE, stream.write_u32_le(0)).await?;
                    within(PATIENCE, wire::write(stream, &fault)).await?;
                    break;
                }
            }
            within(PATIENCE, stream.write_all(&frame)).await?;
        }
        within(PATIENCE, stream.shutdown()).await
    }

    fn read(&self, step: Range<u64>, mut frame: Vec<u8>) -> Result<Vec<u8>, SourceFault> {
        let length = (step.end - step.start) as u32;
        frame.resize(LENGTH_BYTES + length as usize, 0);
        frame[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        let read = self.file.read_exact_at(&mut frame[LENGTH_BYTES..], step.start);
        require_unchanged(&self.file, &self.request.file)?;
        read.map(|()| frame).map_err(|error| out_of_reach(&self.request.file, error))
    }
}

fn require_unchanged(file: &File, named: &SiteFile) -> Verdict {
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
        Err(fault) => refuse(&mut stream, fault).await,
    }
}

pub async fn refuse(stream: &mut Stream, fault: SourceFault) -> io::Result<()> {
    within(PATIENCE, wire::write(stream, &Verdict::Err(fault))).await?;
    within(PATIENCE, stream.shutdown()).await
}

/// The asking side, once the verdict is in.
pub struct Answer {
    stream: Stream,
    file: SiteFile,
    stall: Duration,
    left_in_step: usize,
}

impl Answer {
    pub async fn begin(
        stream: io::Result<Stream>,
        request: Read,
        stall: Duration,
    ) -> Result<Self, SourceFault> {
        let file = request.file.clone();
        let exchange = async {
            let mut stream = stream?;
            wire::write(&mut stream, &Call::Read(request)).await?;
            let verdict: Verdict = wire::read(&mut stream).await?;
            Ok(verdict.map(|()| stream))
        };
        let stream =
            within(stall, exchange).await.map_err(|error| out_of_reach(&file, error))??;
        Ok(Self { stream, file, stall, left_in_step: 0 })
    }

    /// Appends exactly `count` bytes.
    pub async fn append(&mut self, bytes: &mut Vec<u8>, count: usize) -> Verdict {
        let end = bytes.len() + count;
        bytes.reserve_exact(count);
        while bytes.len() < end {
            let read = within(self.stall, self.read_some(bytes, end)).await;
            read.map_err(|error| out_of_reach(&self.file, error))??;
        }
        Ok(())
    }

    async fn read_some(&mut self, bytes: &mut Vec<u8>, end: usize) -> io::Result<Verdict> {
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
