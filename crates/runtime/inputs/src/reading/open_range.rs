//! The end of a read that has the file.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt, path::PathBuf, sync::Arc};

use bytes::{BufMut, BytesMut};
use gridspan_blob::append_from;
use gridspan_daemon::{
    get::{self, LENGTH_BYTES, PATIENCE, Refusal},
    packing, vitals,
};
use gridspan_io::{
    tasks::blocking,
    transfer::{self, STEP_BYTES, within},
};
use gridspan_model::{Digest, Site, export::OnTouch};
use gridspan_protocol::{
    cache::{Terms, Version},
    call::Read,
    recovery::TOUCHED,
};
use gridspan_site::gateway::SourceFault;
use gridspan_sources::is_assembled;
use gridspan_storage::exports;
use gridspan_transport::{Home, Stream};
use tokio::{io::AsyncWriteExt, sync::Semaphore};

use super::{
    Hashed,
    assembled_range::AssembledRange,
    exported_file::{open_file, terms},
    fatal, fault_of, out_of_reach,
};

/// Ranges that are hashed at once: several GB/s, with a thread left for a node's own work.
static HASHING: Semaphore = Semaphore::const_new(3);

/// Steps that are compressed at once, at 0.5 GB/s each. One that gets no permit goes as it is, so a
/// link never waits for the processor.
static PACKING: Semaphore = Semaphore::const_new(2);

/// Handing a step to a thread and back costs as much as reading it. So a few readers at a time take
/// this much at once, where their streams have room. More would not fit a gateway's memory.
static LONG_READS: Semaphore = Semaphore::const_new(8);
const LONG_READ_BYTES: u64 = 4 * STEP_BYTES;

/// A range of an exported file that has been opened, and may be read.
pub struct OpenRange {
    source: Source,
    request: Read,
    headers: Vec<u8>,
    pub terms: Terms,
}

enum Source {
    File(File),
    Assembled(AssembledRange),
}

impl OpenRange {
    pub async fn open(home: &Home, request: &Read) -> Result<Self, Refusal> {
        let exports = home.config.exports.clone();
        let hidden = home.config.node.hidden.clone();
        // A user wrote the site in the request, and the names in an export's rules depend on it.
        let here = home.credentials.peer().site;
        let request = request.clone();
        if is_assembled(&request.file.path) && request.access.held.is_none() {
            return blocking(move || {
                let (range, headers, terms) =
                    AssembledRange::open(exports, hidden, here, &request)?;
                Ok(Self { source: Source::Assembled(range), request, headers, terms })
            })
            .await;
        }
        blocking(move || Self::open_here(&exports, &hidden, here, request)).await
    }

    fn open_here(
        exports: &[PathBuf],
        hidden: &[PathBuf],
        here: Site,
        request: Read,
    ) -> Result<Self, Refusal> {
        let named = &request.file;
        let file = open_file(exports, hidden, &named.path, named)?;
        let terms = terms(exports, here, &file, &request)?;
        let headers = match request.header_bytes {
            0 => Ok(Vec::new()),
            bytes => gridspan_seismic::chunk_headers(&file, bytes, request.range.clone()),
        };
        require_unchanged(&file, &request)?;
        let headers = headers.map_err(|error| fault_of(named, error))?;
        Ok(Self { source: Source::File(file), request, headers, terms })
    }

    pub async fn serve(self, mut is_packed: bool, stream: &mut Stream) -> io::Result<()> {
        get::accept(stream, self.request.bytes(), Some(self.terms.clone())).await?;
        get::send_step(stream, &self.headers).await?;
        let opened = Arc::new(self);
        let mut left = opened.request.range.clone();
        while !left.is_empty() {
            let room = (within(PATIENCE, stream.room_for_several()).await? - LENGTH_BYTES) as u64;
            let permit = LONG_READS.try_acquire().ok();
            let most_bytes = if permit.is_some() { LONG_READ_BYTES } else { STEP_BYTES };
            let length = (most_bytes - opened.place_in_step(left.start)).min(room);
            let range = left.start..left.end.min(left.start.saturating_add(length));
            left.start = range.end;
            let opened = opened.clone();
            match blocking(move || opened.frames(range, is_packed)).await {
                Ok((frames, is_worth_packing)) => {
                    is_packed = is_worth_packing;
                    for frame in frames {
                        within(PATIENCE, stream.put(frame)).await?;
                    }
                }
                Err(fault) => return get::send_fault(stream, &fault).await,
            }
        }
        within(PATIENCE, stream.flush()).await
    }

    /// Answers [`Call::Hash`](gridspan_protocol::call::Call::Hash).
    pub async fn hash(home: &Home, request: &Read, cached: Version) -> Hashed {
        let opened = Self::open(home, request).await?;
        Ok((opened.terms.clone(), opened.digest(cached).await?))
    }

    async fn digest(self, cached: Version) -> Result<Digest, SourceFault> {
        if cached.is_confirmed_by_stamp(self.request.file.stamp, self.terms.is_immutable) {
            // Opening a file has checked its stamp.
            if let Source::Assembled(range) = self.source {
                blocking(move || range.require_unchanged()).await?;
            }
            return Ok(cached.digest);
        }
        let permit = HASHING.acquire().await;
        blocking(move || {
            let (_permit, mut hasher, mut step) = (permit, blake3::Hasher::new(), Vec::new());
            hasher.update(&self.headers);
            for range in transfer::steps(self.request.range.clone()) {
                step.resize((range.end - range.start) as usize, 0);
                self.read_at(&mut step, range.start)?;
                hasher.update(&step);
            }
            Ok(Digest(hasher.finalize().into()))
        })
        .await
    }

    /// Also says whether to compress the next step: once one has not shrunk, the rest are not tried.
    fn frames(
        &self,
        mut range: Range<u64>,
        mut is_packed: bool,
    ) -> Result<(Vec<BytesMut>, bool), SourceFault> {
        let mut frames = Vec::new();
        while !range.is_empty() {
            let length =
                (STEP_BYTES - self.place_in_step(range.start)).min(range.end - range.start);
            let mut frame = BytesMut::with_capacity(LENGTH_BYTES + length as usize);
            frame.put_u32_le(length as u32);
            if let Source::File(file) = &self.source {
                let read = append_from(file, range.start..range.start + length, &mut frame);
                self.check_read(file, read, range.start, length)?;
            } else {
                frame.resize(LENGTH_BYTES + length as usize, 0);
                self.read_at(&mut frame[LENGTH_BYTES..], range.start)?;
            }
            if is_packed && let Ok(_permit) = PACKING.try_acquire() {
                match packing::pack(&frame[LENGTH_BYTES..]) {
                    Some(packed) => frame = get::step_frame(&packed, Some(length as usize)),
                    None => is_packed = false,
                }
            }
            frames.push(frame);
            range.start += length;
        }
        Ok((frames, is_packed))
    }

    /// Steps end where the receiver's blocks do, so that it can keep them as they come.
    fn place_in_step(&self, place_in_file: u64) -> u64 {
        (place_in_file - self.request.range.start + self.headers.len() as u64) % STEP_BYTES
    }

    /// What comes before the range in a chunk.
    pub fn headers(&self) -> &[u8] {
        &self.headers
    }

    pub fn read_at(&self, bytes: &mut [u8], start: u64) -> Result<(), SourceFault> {
        match &self.source {
            Source::File(file) => {
                self.check_read(file, file.read_exact_at(bytes, start), start, bytes.len() as u64)
            }
            Source::Assembled(range) => range.read_at(bytes, start),
        }
    }

    fn check_read(
        &self,
        file: &File,
        read: io::Result<()>,
        start: u64,
        bytes: u64,
    ) -> Result<(), SourceFault> {
        vitals::note_export_read(&self.request.file.path, start, bytes);
        require_unchanged(file, &self.request)?;
        read.map_err(|error| out_of_reach(&self.request.file, error))
    }
}

fn require_unchanged(file: &File, request: &Read) -> Result<(), SourceFault> {
    let named = &request.file;
    let now = file.metadata().map_err(|error| out_of_reach(named, error))?;
    if (now.len(), exports::stamp(&now)) == (named.bytes, named.stamp) {
        return Ok(());
    }
    match (exports::is_only_touched(named, &now), request.access.on_touch) {
        (true, OnTouch::Read) => Ok(()),
        (true, OnTouch::Wait) => Err(out_of_reach(named, TOUCHED)),
        _ => Err(fatal(named, "it has changed since the job was submitted")),
    }
}

/// Answers from what this machine sees.
pub async fn serve_here(
    home: &Home,
    request: &Read,
    is_packed: bool,
    stream: &mut Stream,
) -> io::Result<()> {
    match OpenRange::open(home, request).await {
        Ok(opened) => opened.serve(is_packed, stream).await,
        Err(refusal) => get::refuse(stream, refusal).await,
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use gridspan_model::{
        Needs,
        export::Access,
        job::{ChunkLocation, SiteFile},
    };

    use super::*;

    #[test]
    fn a_file_in_memory_is_not_taken_for_immutable() {
        let export = tempfile::tempdir_in("/dev/shm").unwrap();
        let path = export.path().join("survey");
        fs::write(&path, "a").unwrap();
        fs::write(export.path().join(gridspan_model::export::FILE_NAME), "immutable = true")
            .unwrap();
        let site = "north".parse().unwrap();
        let opened = File::open(&path).unwrap();
        let chunk = ChunkLocation {
            file: SiteFile { site, path, bytes: 1, stamp: 0 },
            header_bytes: 0,
            range: 0..1,
        };
        let access = Arc::new(Access::new("ada@north".parse().unwrap(), &Needs::default()));
        assert!(
            !terms(&[export.path().into()], site, &opened, &Read { chunk, access })
                .unwrap()
                .is_immutable
        );
    }

    /// It runs in a process of its own, since it takes all the descriptors.
    #[test]
    fn no_lack_of_descriptors_is_fatal_to_a_read() {
        let name = std::thread::current().name().unwrap().to_owned();
        if std::env::var_os("IS_ALONE").is_none() {
            // To wait in the lock would shut out a test that already shares it, and needs it again.
            let _turn = loop {
                match crate::NO_CHILDREN.try_write() {
                    Ok(turn) => break turn,
                    Err(_) => std::thread::sleep(std::time::Duration::from_millis(10)),
                }
            };
            let mut alone = std::process::Command::new("prlimit");
            alone.arg("--nofile=64").arg(std::env::current_exe().unwrap());
            let output = alone.args(["--exact", &name]).env("IS_ALONE", "1").output().unwrap();
            let said = String::from_utf8_lossy(&output.stdout);
            return assert!(said.contains("ok. 1 passed"), "{said}");
        }
        let export = tempfile::tempdir().unwrap();
        let path = export.path().join("survey");
        fs::write(&path, "a").unwrap();
        fs::write(export.path().join(gridspan_model::export::FILE_NAME), "keep = true\n").unwrap();
        let site = "north".parse().unwrap();
        let stamp = exports::stamp(&path.metadata().unwrap());
        let file = SiteFile { site, path, bytes: 1, stamp };
        let chunk = ChunkLocation { file, header_bytes: 0, range: 0..1 };
        let access = Arc::new(Access::new("ada@north".parse().unwrap(), &Needs::default()));
        let read = Read { chunk, access };
        let mut taken = Vec::from_iter(std::iter::from_fn(|| File::open("/dev/null").ok()));
        while let Err(why) = OpenRange::open_here(&[export.path().into()], &[], site, read.clone())
        {
            assert!(matches!(why, Refusal::Fault(SourceFault::OutOfReach(_))));
            taken.pop().unwrap();
        }
    }

    #[test]
    fn a_host_has_no_say_about_a_file_that_it_sees_but_does_not_export() {
        let folder = tempfile::tempdir().unwrap();
        let at = |name: &str| folder.path().join(name);
        fs::create_dir(at("export")).unwrap();
        fs::write(at("survey"), "a").unwrap();
        fs::write(at("export/licence"), "a").unwrap();
        symlink(at("survey"), at("export/outward")).unwrap();
        let site = "north".parse().unwrap();
        let access = Arc::new(Access::new("ada@north".parse().unwrap(), &Needs::default()));
        let refusal = |name| {
            let file = SiteFile { site, path: at(name), bytes: 1, stamp: 0 };
            let chunk = ChunkLocation { file, header_bytes: 0, range: 0..1 };
            OpenRange::open_here(
                &[at("export")],
                &[at("export/licence")],
                site,
                Read { chunk, access: access.clone() },
            )
            .err()
        };
        assert!(matches!(refusal("survey"), Some(Refusal::Missing)));
        assert!(matches!(refusal("export/outward"), Some(Refusal::Fault(SourceFault::Fatal(_)))));
        let Some(Refusal::Fault(fault)) = refusal("export/licence") else { panic!("it is read") };
        assert!(format!("{fault:?}").contains("its host hides it"));
    }
}
