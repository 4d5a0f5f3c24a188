//! Finds the parts of this host that are slow or hung, by giving each a little work.
//!
//! One quick probe clears a part, so a moment's load never makes it sick. So does the rest of its
//! work, if that flows well: a probe is also slow behind a healthy part's long queue.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use gridspan_io::transfer::{INTRA_SITE_STALL, within};
use gridspan_model::{HostPart, Rate, Role, SickHost, SickPart, config::Config};
use gridspan_protocol::health::{Examination, Pong};
use gridspan_transport::{Fabric, Stream, wire};
use rustix::{
    fs::{Advice, fadvise, major, minor},
    io::Errno,
    time::{ClockId, clock_gettime},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::{Semaphore, oneshot},
    time::sleep,
};

use crate::health;

/// What one probe or ping moves: enough that its time shows a rate.
pub const PROBE_BYTES: usize = 256 << 10;

/// A disk or a mount that moves less is slow. The oldest hard disk does five times as much.
const SLOW_STORAGE: Rate = Rate { bytes_per_second: 10e6 };
/// A sync, or opening a file on a mount, may take this long.
const SLOW_CALL: Duration = Duration::from_millis(200);
/// A thread that wakes this late was starved. Linux runs a waking thread first, so load alone
/// seldom does it.
const LATE_WAKE: Duration = Duration::from_millis(100);

/// A part is slow if none of its probes in this time is quick, and hung if none ends.
const TRIAL: Duration = Duration::from_secs(3);
/// The trial is counted in steps, so that a pause of the whole process counts as one.
const TRIAL_STEPS: u32 = 6;
/// A probe that has waited this long is behind no queue, however much its device does for others.
const LONGEST_QUEUE: Duration = Duration::from_secs(30);
/// From one examination of a gateway or a replica to the next.
const INTERVAL: Duration = Duration::from_secs(1);

/// The export that was read last, and where, until a probe has found it quick to read.
static LAST_READ: Mutex<Option<(PathBuf, u64)>> = Mutex::new(None);
static EXPORT_BYTES_READ: AtomicU64 = AtomicU64::new(0);

/// To be called for each read of an export.
pub fn note_export_read(path: &Path, start: u64, bytes: u64) {
    EXPORT_BYTES_READ.fetch_add(bytes, Ordering::Relaxed);
    LAST_READ.lock().unwrap().get_or_insert_with(|| (path.to_owned(), start));
}

fn export_bytes_read() -> u64 {
    EXPORT_BYTES_READ.load(Ordering::Relaxed)
}

/// Returns after the first second in which this process's exports deliver no more than a slow mount.
pub async fn until_exports_are_slow() {
    loop {
        let before = export_bytes_read();
        sleep(INTERVAL).await;
        if Rate::of(export_bytes_read() - before, INTERVAL) < SLOW_STORAGE {
            return;
        }
    }
}

/// The probes of one daemon's host.
pub struct Vitals(Vec<Probe>);

/// A little work for one part.
struct Probe {
    part: HostPart,
    /// Does it, and says whether it was quick.
    run: Arc<dyn Fn() -> io::Result<bool> + Send + Sync>,
    /// Counts the bytes that the part has moved for anybody.
    delivered: Box<dyn Fn() -> u64 + Send + Sync>,
    /// Held by the thread that probes, so that a hung part costs one thread.
    turn: Arc<Semaphore>,
    /// How many probes have ended. On a very slow part one may outlast the trial that began it.
    ended: Arc<AtomicU64>,
    /// When the first of the trials began in which no probe has ended.
    silent_since: Mutex<Option<Instant>>,
}

impl Vitals {
    pub fn new(data: &Path, config: &Config, role: Role) -> Arc<Self> {
        let caches = config.cache_disks(role).into_iter().filter_map(|disk| disk.folder);
        let exports = if role == Role::Replica { Vec::new() } else { config.exports.clone() };
        let others = [
            Probe::new(HostPart::Mount, move || probe_mount(&exports), export_bytes_read),
            Probe::new(HostPart::Processor, || Ok(probe_processor()), || 0),
        ];
        Arc::new(Self(
            caches
                .map(Probe::of_cache)
                .chain([Probe::of_disk(data.into())])
                .chain(others)
                .collect(),
        ))
    }

    /// The sick parts, and whether each is hung. It takes a `TRIAL` only if there is one.
    pub async fn examine(&self) -> Vec<(HostPart, bool)> {
        let verdicts = futures::future::join_all(self.0.iter().map(Probe::trial)).await;
        let mut sick: Vec<_> = verdicts.into_iter().flatten().collect();
        // On a starved processor everything is slow.
        if sick.iter().any(|&(part, _)| part == HostPart::Processor) {
            sick = vec![(HostPart::Processor, false)];
        }
        sick
    }

    /// Examines a gateway or a replica for ever, and advertises its sick parts with `others`.
    pub async fn watch(self: Arc<Self>, fabric: Fabric, others: impl Fn() -> Vec<SickPart>) {
        let own = Mutex::new(Vec::new());
        let examine = async {
            loop {
                let host = SickHost::Member(fabric.peer());
                let found = self.examine().await.into_iter();
                let found = found.map(|(part, is_hung)| SickPart {
                    host: host.clone(),
                    part,
                    is_hung,
                    is_faulty: false,
                });
                *own.lock().unwrap() = found.collect();
                sleep(INTERVAL).await;
            }
        };
        let advertise = async {
            let mut before = Vec::new();
            loop {
                let sick = [own.lock().unwrap().clone(), others()].concat();
                for part in sick.iter().filter(|part| !before.contains(*part)) {
                    tracing::warn!("{part}");
                }
                for part in before.iter().filter(|part| !sick.contains(part)) {
                    tracing::info!("it is no longer true that {part}");
                }
                fabric.set_sick_parts(sick.clone());
                before = sick;
                sleep(INTERVAL / 4).await;
            }
        };
        tokio::join!(examine, advertise);
    }
}

impl Probe {
    fn new(
        part: HostPart,
        run: impl Fn() -> io::Result<bool> + Send + Sync + 'static,
        delivered: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Self {
        let turn = Arc::new(Semaphore::new(1));
        Self {
            part,
            run: Arc::new(run),
            delivered: Box::new(delivered),
            turn,
            ended: Arc::default(),
            silent_since: Mutex::default(),
        }
    }

    /// Its file is made by the first probe that can, since the folder may be missing or full.
    fn of_cache(folder: PathBuf) -> Self {
        Self::of_disk(folder).dispensable()
    }

    /// Work goes on without a cache that has failed, though not beside one that hangs.
    fn dispensable(self) -> Self {
        let run = self.run.clone();
        Self { run: Arc::new(move || run().or(Ok(true))), ..self }
    }

    fn of_disk(folder: PathBuf) -> Self {
        let file_and_device = Arc::new(OnceLock::new());
        let opened = file_and_device.clone();
        let run = move || {
            if opened.get().is_none() {
                let file = tempfile::tempfile_in(&folder)?;
                let device = file.metadata()?.dev();
                opened.get_or_init(|| (file, device));
            }
            probe_disk(&opened.wait().0)
        };
        let delivered =
            move || file_and_device.get().map_or(0, |(_, device)| device_bytes(*device));
        Self::new(HostPart::Disk, run, delivered)
    }

    async fn trial(&self) -> Option<(HostPart, bool)> {
        let (began, delivered_before) = (Instant::now(), (self.delivered)());
        let ended_before = self.ended.load(Ordering::Relaxed);
        let mut has_failed = false;
        let until_quick = async {
            loop {
                let outcome = self.is_quick().await;
                has_failed = outcome.as_ref().is_err_and(|error| self.is_broken_by(error));
                if has_failed {
                    sleep(TRIAL / TRIAL_STEPS).await;
                } else if outcome.unwrap_or(true) {
                    return *self.silent_since.lock().unwrap() = None;
                }
            }
        };
        let until_over = async {
            for _ in 0..TRIAL_STEPS {
                sleep(TRIAL / TRIAL_STEPS).await;
            }
        };
        tokio::select! {
            biased;
            () = until_quick => return None,
            () = until_over => {}
        }
        let is_hung = self.ended.load(Ordering::Relaxed) == ended_before;
        let mut silent_since = self.silent_since.lock().unwrap();
        *silent_since = silent_since.or(Some(began)).filter(|_| is_hung);
        if has_failed || silent_since.is_some_and(|it| it.elapsed() > LONGEST_QUEUE) {
            return Some((self.part, true));
        }
        let delivered = (self.delivered)().saturating_sub(delivered_before);
        (Rate::of(delivered, began.elapsed()) < SLOW_STORAGE).then_some((self.part, is_hung))
    }

    /// A disk that has failed is as useless as a hung one. After any other error, such as that of a full
    /// disk, a probe counts as quick: the work that meets the same error reports it.
    fn is_broken_by(&self, error: &io::Error) -> bool {
        let failures = [Errno::IO, Errno::ROFS, Errno::UCLEAN, Errno::NXIO, Errno::NODEV];
        self.part == HostPart::Disk
            && Errno::from_io_error(error).is_some_and(|it| failures.contains(&it))
    }

    async fn is_quick(&self) -> io::Result<bool> {
        let turn = self.turn.clone().acquire_owned().await;
        let (run, ended) = (self.run.clone(), self.ended.clone());
        let (sender, outcome) = oneshot::channel();
        let probe = move || {
            drop(sender.send(run()));
            ended.fetch_add(1, Ordering::Relaxed);
            drop(turn);
        };
        let outcome = match thread::Builder::new().name("probe".into()).spawn(probe) {
            Ok(_) => outcome.await.expect("a panic ends the process"),
            Err(error) => Err(error),
        };
        let part = self.part;
        outcome.inspect_err(|error| tracing::debug!(?part, %error, "a probe failed"))
    }
}

fn takes_under<T>(limit: Duration, work: impl FnOnce() -> io::Result<T>) -> io::Result<bool> {
    let began = Instant::now();
    work().map(|_| began.elapsed() < limit)
}

/// Moves a probe's bytes in steps, and stops as soon as it is late. So it ends soon even on a very
/// slow part, which would otherwise be taken for hung.
fn moves_quickly<T>(step: impl Fn(&mut [u8], u64) -> io::Result<T>) -> io::Result<bool> {
    let deadline = Instant::now() + SLOW_STORAGE.time_for(PROBE_BYTES as u64);
    let mut bytes = vec![0; PROBE_BYTES / 8];
    for offset in (0..PROBE_BYTES as u64).step_by(bytes.len()) {
        step(&mut bytes, offset)?;
        if Instant::now() >= deadline {
            return Ok(false);
        }
    }
    Ok(true)
}

fn probe_disk(file: &File) -> io::Result<bool> {
    Ok(moves_quickly(|bytes, offset| file.write_all_at(bytes, offset))?
        && takes_under(SLOW_CALL, || file.sync_data())?)
}

/// Opens each export, and reads again what a job has lately read.
fn probe_mount(exports: &[PathBuf]) -> io::Result<bool> {
    // An export that is missing is for `doctor` to report.
    let open_all = || Ok(exports.iter().flat_map(fs::read_dir).count());
    let opens_quickly = takes_under(SLOW_CALL, open_all)?;
    let Some((path, start)) = LAST_READ.lock().unwrap().take() else { return Ok(opens_quickly) };
    let file = File::open(&path)?;
    fadvise(&file, start, (PROBE_BYTES as u64).try_into().ok(), Advice::DontNeed)?;
    let reads_quickly = moves_quickly(|bytes, offset| file.read_at(bytes, start + offset))?;
    if !reads_quickly {
        note_export_read(&path, start, 0);
    }
    Ok(opens_quickly && reads_quickly)
}

/// Takes several naps, since even a starved process may keep its processor for the length of one.
fn probe_processor() -> bool {
    (0..3).all(|_| {
        let (began, nap) = (Instant::now(), LATE_WAKE / 2);
        thread::sleep(nap);
        began.elapsed() < nap + LATE_WAKE
    })
}

/// What a block device has read and written. Zero for a file system that has none.
fn device_bytes(device: u64) -> u64 {
    const SECTOR_BYTES: u64 = 512;
    let path = format!("/sys/dev/block/{}:{}/stat", major(device), minor(device));
    let text = fs::read_to_string(path).unwrap_or_default();
    let sectors = |column| text.split_whitespace().nth(column)?.parse::<u64>().ok();
    SECTOR_BYTES * [2, 6].into_iter().filter_map(sectors).sum::<u64>()
}

/// Answers a gateway's `Examine`, and then each of its pings.
pub async fn answer(stream: &mut Stream, mut examination: Examination) -> io::Result<()> {
    examination.host_name = health::host_name();
    within(INTRA_SITE_STALL, wire::write(stream, &examination)).await?;
    let mut rest = vec![0; PROBE_BYTES - 1];
    // The gateway hangs up when it has seen enough.
    while within(INTRA_SITE_STALL, stream.read_u8()).await.is_ok() {
        let began = Instant::now();
        within(INTRA_SITE_STALL, stream.read_exact(&mut rest)).await?;
        let pong = pong(began.elapsed());
        within(INTRA_SITE_STALL, wire::write(stream, &pong)).await?;
    }
    within(INTRA_SITE_STALL, stream.shutdown()).await
}

/// This daemon's counters as they are now.
pub fn pong(spread: Duration) -> Pong {
    let processor_time = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
    Pong { spread, interface_bytes: health::interface_bytes(), processor_time }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_disk_that_has_failed_is_sick_and_a_full_one_is_not() {
        let failing = |error: Errno| Probe::new(HostPart::Disk, move || Err(error.into()), || 0);
        assert_eq!(failing(Errno::IO).trial().await, Some((HostPart::Disk, true)));
        assert_eq!(failing(Errno::NOSPC).trial().await, None);
        assert_eq!(failing(Errno::ROFS).dispensable().trial().await, None);
    }

    #[tokio::test]
    async fn a_folder_that_stays_silent_is_hung_however_busy_its_device_is() {
        let bytes = AtomicU64::new(0);
        let delivered = move || bytes.fetch_add(1 << 40, Ordering::Relaxed);
        let probe = Probe::new(HostPart::Disk, || Ok(true), delivered);
        let _hung = probe.turn.acquire().await;
        assert_eq!(probe.trial().await, None);
        probe.silent_since.lock().unwrap().iter_mut().for_each(|it| *it -= LONGEST_QUEUE);
        assert_eq!(probe.trial().await, Some((HostPart::Disk, true)));
    }
}
