//! Copies a running job's logs into the user's folder, so that `tail -f` works as on one cluster.
//!
//! A log is a text file that starts small and grows slowly. Its copy may lag or be wrong: the job's
//! saved changes replace it.

use std::{
    collections::HashMap,
    convert::Infallible,
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::Path,
    time::Duration,
};

use bytes::Bytes;
use gridspan_model::{Peer, folder::RawPath, mpi::Incarnation};
use gridspan_protocol::gang::{Console, GangId, Written, WrittenRange};
use gridspan_storage::{
    base::{Followed, original},
    exports,
};
use tokio::{sync::watch, time::sleep};

use super::{
    Target, claim,
    files::{Heritage, Writers, identity, identity_at, is_protected, rename_to_new},
    inherit::DefaultList,
    shelf::{Fingerprint, Shelf},
    target::{make_private_folder, step},
};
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
    /// The modes along their paths at the last look.
    modes: HashMap<RawPath, Vec<u32>>,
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
                    if let Some((gang, gateway)) = now {
                        let _ = self.copy_logs(job, (gang, gateway), &mut target, &mut seen).await;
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
        job: &JobStatus,
        (gang, gateway): (GangId, Peer),
        target: &mut Target,
        seen: &mut Seen,
    ) -> Result<(), Error> {
        let mut connection = self.open_console(gang, gateway, Console::Written).await?;
        loop {
            connection.send(&None::<WrittenRange>).await?;
            let listing = connection.answer::<Vec<Written>>().await?;
            for written in listing {
                let Written { path, bytes, version, modes } = written;
                let has_new_modes =
                    seen.modes.insert(path.clone(), modes.clone()).as_ref() != Some(&modes);
                let has_grown = seen.bytes.insert(path.clone(), bytes).is_some_and(|it| it < bytes);
                let has_room = seen.copied.len() < MAX_FILES << u8::from(has_grown);
                let copied = match seen.copied.get(&path) {
                    Some(&Some((known, copied))) if known != version || has_new_modes => copied,
                    None if has_room && (1..=MAX_LAG_BYTES).contains(&bytes) => 0,
                    _ => continue,
                };
                claim(target, job).await?;
                let length = copy(&mut connection, target, (&path, &modes), copied..bytes).await?;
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
    (path, modes): (&RawPath, &[u32]),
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
        match target
            .alone(|| write(target, (path, modes), start, bytes.split_at(overlap)))
            .flatten()
        {
            Ok(true) => return Ok(Some(start + bytes.len() as u64)),
            Ok(false) => {}
            Err(_) => break,
        }
    }
    Ok(None)
}

/// Returns false, and writes nothing, unless the copy has `old` at `start`. `modes` are those of the
/// parts of `path` in the job. Where they are not known, only the user may read the copy.
pub(super) fn write(
    target: &Target,
    (path, modes): (&Path, &[u32]),
    start: u64,
    (old, new): (&[u8], &[u8]),
) -> io::Result<bool> {
    let mut followed = Followed::load(&target.state);
    let mode_of = |part: &Path| {
        let most = DefaultList::above(target, part).map_or(0o777, |list| list.mode());
        modes.get(part.iter().count() - 1).map_or(0, |it| it & most)
    };
    // The folders on the way that may be all that hides the file from others.
    let mut closed = Vec::new();
    for above in target.folders_above(path).into_iter().skip(1) {
        let place = target.place(above)?;
        if place.path.symlink_metadata().is_err() {
            followed.begin(above, &place.path).and_then(|()| make_private_folder(&place.path))?;
        }
        let folder = target.folder(above)?;
        let mode = folder.path.metadata()?.mode();
        if followed.before(above) == Some(None) {
            let mode = mode & libc::S_ISGID | mode_of(above) | 0o700;
            fs::set_permissions(&folder.path, Permissions::from_mode(mode))?;
        }
        closed.extend((mode & 0o011 != 0o011).then_some(folder));
    }
    let place = target.place(path)?;
    let found = place.path.symlink_metadata().ok();
    // A job that a rank has submitted may be reading the file, and would fail if it were replaced.
    let is_as_long = |it: &fs::Metadata| it.is_file() && it.len() == new.len() as u64;
    if start == 0
        && followed.before(path).is_none()
        && found.as_ref().is_some_and(is_as_long)
        && fs::read(&place.path).is_ok_and(|it| it == new)
    {
        return Ok(true);
    }
    // What that process writes would be lost, or be taken for part of the copy.
    if Writers::default().may_have(&place.path) {
        return Err(ErrorKind::ResourceBusy.into());
    }
    if is_protected(&place.path) {
        return Err(ErrorKind::PermissionDenied.into());
    }
    // Keeping a file changes its stamp, which would show under its other names.
    let may_keep = |it: &fs::Metadata| it.is_file() && it.nlink() == 1;
    if followed.before(path).is_none() && found.as_ref().is_none_or(may_keep) {
        closed.retain(|_| found.as_ref().is_some_and(|it| it.mode() & 0o044 != 0));
        // A site that tells no modes runs an earlier release, which would not find a hidden file.
        if modes.is_empty() && !closed.is_empty() {
            return Err(ErrorKind::Unsupported.into());
        }
        fs::create_dir_all(&target.state)?;
        let makers = closed.iter().map(|like| |at: &Path| make_as_closed(at, &like.path));
        File::create(target.sign_of_copying(path))?;
        followed.begin_hidden(path, &place.path, makers)?;
    }
    if !followed.is_untouched(path, original(&place.path).ok().flatten().as_ref()) {
        return Err(ErrorKind::AlreadyExists.into());
    }
    // A full disk must not keep the copy from being signed.
    let _ = File::create(target.sign_of_copying(path));
    let kept = followed.before(path).flatten().map(|(kept, _)| kept);
    let is_new = match place.path.symlink_metadata() {
        Ok(found) if found.nlink() == 1 => false,
        Ok(found) if kept.as_deref().and_then(identity_at) == Some(identity(&found)) => {
            vacate(target, (path, &place.path), &found).map(|()| true)?
        }
        Ok(_) => return Err(ErrorKind::AlreadyExists.into()),
        Err(_) => true,
    };
    let mut options = File::options();
    options.read(true).write(true).create_new(is_new).mode(0o600).custom_flags(libc::O_NOFOLLOW);
    let file = options.open(&place.path)?;
    let write = || {
        if let Some(heritage) = kept.as_deref().filter(|_| is_new).and_then(Heritage::of) {
            heritage.pass_to(&place.path);
        }
        file.set_permissions(Permissions::from_mode(mode_of(path) | 0o600))?;
        let mut there = vec![0; old.len()];
        if file.read_exact_at(&mut there, start).is_err() || there != old {
            return Ok(false);
        }
        let at = start + old.len() as u64;
        file.write_all_at(new, at).and_then(|()| file.set_len(at + new.len() as u64))?;
        // After a power cut, only its bytes may show that it is no edit of the user's.
        file.sync_data().map(|()| true)
    };
    step();
    let outcome = write();
    step();
    // Also after an error. On a full disk the signature is all that marks the copy as no edit.
    let signed = followed.sign(path, &file);
    let noted = followed.note_written(path, &place.path);
    let _ = fs::remove_file(target.sign_of_copying(path));
    noted.and(signed).and(outcome)
}

/// Makes a folder that admits those whom the folder `like` admits, such as the site's hosts.
fn make_as_closed(folder: &Path, like: &Path) -> io::Result<()> {
    let like = like.join(".");
    let found = like.metadata()?;
    make_private_folder(folder)?;
    Heritage::of(&like).inspect(|it| it.pass_to(folder));
    if folder.metadata()?.gid() != found.gid() && found.mode() & 0o011 != 0 {
        return Err(ErrorKind::PermissionDenied.into());
    }
    fs::set_permissions(folder, Permissions::from_mode(found.mode() & 0o055 | 0o700))
}

/// Takes away the name of a file that is kept, but not that of one which has just replaced it.
fn vacate(target: &Target, (path, place): (&Path, &Path), kept: &fs::Metadata) -> io::Result<()> {
    target.make_shelf()?;
    // If the command is killed, this name may go, as the file is kept under another.
    let expected = original(place)?.filter(|it| it.stamp == exports::stamp(kept));
    let expected = expected.as_ref().map(Fingerprint::of);
    let held = Shelf::of(target, "".as_ref())?.hold(path, place, expected)?;
    step();
    if identity_at(&held) == Some(identity(kept)) {
        return fs::remove_file(held);
    }
    rename_to_new(&held, place).and(Err(ErrorKind::AlreadyExists.into()))
}
