//! Copies a running job's logs into the user's folder, so that `tail -f` works as on one cluster.
//!
//! A log is a text file that starts small and grows slowly. Its copy may lag or be wrong: the job's
//! saved changes replace it.

use std::{
    collections::HashMap,
    convert::Infallible,
    fs::{self, File},
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::Path,
    time::Duration,
};

use bytes::Bytes;
use gridspan_model::{Peer, folder::RawPath, mpi::Incarnation};
use gridspan_protocol::gang::{Console, GangId, Written, WrittenRange};
use gridspan_storage::base::{Followed, original};
use tokio::{sync::watch, time::sleep};

use super::Target;
use crate::{Client, Error, JobStatus, gateways::Connection};

const INTERVAL: Duration = Duration::from_secs(1);

/// A file that is further ahead of its copy is data, and need not leave its site before the end.
const MAX_LAG_BYTES: u64 = 1 << 20;

/// So many files are looked at, and as many again that have been seen to grow.
const MAX_FILES: usize = 32;

/// Read again with each addition, to notice a file that has been rewritten.
const OVERLAP_BYTES: u64 = 256;

/// The gateway of the job's first site, while it runs.
pub type Live = Option<(GangId, Peer)>;

pub fn live(job: &JobStatus) -> Live {
    let all = &job.job_record.progress.mpi.as_ref()?.incarnations;
    let gateway = all.last().filter(|it| it.halted.is_none())?.parts.first()?.gateway;
    Some((GangId { job: job.job, incarnation: Incarnation(all.len() as u32 - 1) }, gateway))
}

/// What is known of one incarnation's files.
#[derive(Default)]
struct Seen {
    /// Their lengths at the last look.
    bytes: HashMap<RawPath, u64>,
    /// The version and the length that have been copied. `None` for a file that is no log.
    copied: HashMap<RawPath, Option<(u64, u64)>>,
}

impl Client {
    pub(crate) async fn follow_logs(
        &self,
        job: &JobStatus,
        mut live: watch::Receiver<Live>,
    ) -> Infallible {
        let Some((work, _)) = self.own_folder(job) else { return std::future::pending().await };
        let mut target = Target::new(&work.directory, &job.spec.name, self.secrets());
        loop {
            let now = *live.borrow_and_update();
            let follow = async {
                let mut seen = Seen::default();
                loop {
                    sleep(INTERVAL).await;
                    if let Some((gang, gateway)) = now
                        && let Err(error) =
                            self.copy_logs(gang, gateway, &mut target, &mut seen).await
                    {
                        tracing::debug!(%error, "the ranks' logs were not copied");
                    }
                }
            };
            tokio::select! {
                () = follow => {}
                Ok(()) = live.changed() => {}
            }
        }
    }

    async fn copy_logs(
        &self,
        gang: GangId,
        gateway: Peer,
        target: &mut Target,
        seen: &mut Seen,
    ) -> Result<(), Error> {
        let mut connection = self.open_console(gang, gateway, Console::Written).await?;
        loop {
            connection.send(&None::<WrittenRange>).await?;
            for Written { path, bytes, version } in connection.answer::<Vec<Written>>().await? {
                let has_grown = seen.bytes.insert(path.clone(), bytes).is_some_and(|it| it < bytes);
                let has_room = seen.copied.len() < MAX_FILES << u8::from(has_grown);
                let copied = match seen.copied.get(&path) {
                    Some(&Some((known, copied))) if known != version => copied,
                    None if has_room && (1..=MAX_LAG_BYTES).contains(&bytes) => 0,
                    _ => continue,
                };
                target.lock().await?;
                let length = copy(&mut connection, target, &path, copied..bytes).await?;
                seen.copied.insert(path, length.map(|length| (version, length)));
            }
            sleep(INTERVAL).await;
        }
    }
}

/// Returns the copy's new length, or `None` if the file is not to be followed.
async fn copy(
    connection: &mut Connection,
    target: &Target,
    path: &RawPath,
    new: Range<u64>,
) -> Result<Option<u64>, Error> {
    let starts = [new.start.saturating_sub(OVERLAP_BYTES), 0];
    for start in
        starts.into_iter().skip(new.is_empty().into()).filter(|it| new.end - it <= MAX_LAG_BYTES)
    {
        connection.send(&Some(WrittenRange { path: path.clone(), range: start..new.end })).await?;
        let bytes: Bytes = connection.answer().await?;
        if bytes.contains(&0) {
            break;
        }
        let overlap = if start == 0 { 0 } else { bytes.len().min(OVERLAP_BYTES as usize) };
        match target.alone(|| write(target, path, start, bytes.split_at(overlap))).flatten() {
            Ok(true) => return Ok(Some(start + bytes.len() as u64)),
            Ok(false) => {}
            Err(_) => break,
        }
    }
    Ok(None)
}

/// Returns false, and writes nothing, unless the copy has `old` at `start`.
fn write(target: &Target, path: &Path, start: u64, (old, new): (&[u8], &[u8])) -> io::Result<bool> {
    let mut followed = Followed::load(&target.state);
    for above in Vec::from_iter(path.ancestors().skip(1)).into_iter().rev().skip(1) {
        let place = target.place(above)?;
        if place.path.symlink_metadata().is_err() {
            followed.begin(above, &place.path).and_then(|()| fs::create_dir(&place.path))?;
        }
    }
    let place = target.place(path)?;
    let found = place.path.symlink_metadata().ok();
    // Keeping a file changes its stamp, which would show under its other names.
    if followed.before(path).is_none()
        && found.as_ref().is_none_or(|it| it.is_file() && it.nlink() == 1)
    {
        followed.begin(path, &place.path)?;
    }
    if !followed.is_untouched(path, original(&place.path).ok().flatten().as_ref()) {
        return Err(ErrorKind::AlreadyExists.into());
    }
    if place.path.symlink_metadata().is_ok_and(|it| it.nlink() > 1) {
        fs::remove_file(&place.path)?;
    }
    let mut options = File::options();
    let file = options
        .read(true)
        .write(true)
        .create(true)
        .custom_flags(libc::O_NOFOLLOW)
        .open(&place.path);
    let outcome = file.and_then(|file| {
        found.map_or(Ok(()), |it| file.set_permissions(it.permissions()))?;
        let mut there = vec![0; old.len()];
        if file.read_exact_at(&mut there, start).is_err() || there != old {
            return Ok(false);
        }
        let at = start + old.len() as u64;
        file.write_all_at(new, at).and_then(|()| file.set_len(at + new.len() as u64))?;
        followed.sign(path, &file).map(|()| true)
    });
    followed.note_written(path, &place.path).and(outcome)
}
