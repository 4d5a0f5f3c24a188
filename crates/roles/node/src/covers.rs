//! What sandboxes cover up can change while they run. This ends those that show too much.

use std::{
    collections::BTreeSet,
    env, fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, Weak},
    time::{Duration, SystemTime},
};

use gridspan_io::tasks::blocking;
use gridspan_model::{User, export::Rules};
use gridspan_storage::{
    base::{CREDENTIALS, Finds},
    exports,
    real_paths::real_or_named,
};
use tokio::{sync::Notify, time::sleep};

use super::Context;

/// How soon programs obey a change of an export's rules.
const RULES_INTERVAL: Duration = Duration::from_secs(1);

/// As many as Linux follows in one path.
const MOST_LINKS: usize = 40;

/// What a user's sandboxes cover up, of all that can change while a node runs.
///
/// A cover stays on the file or folder that was there when the sandbox was made. So each path comes
/// with the device, inode and time of birth of what it names, if anything.
#[derive(Clone, PartialEq)]
pub struct Covered {
    /// Programs that lack one of these are stopped.
    exports: BTreeSet<Cover>,
    /// Closed folders that the node does not list. Kernels that lack one are stopped, but not ranks:
    /// anybody may make such a folder, and an MPI job may have no restart to spend.
    inner: BTreeSet<Cover>,
    /// Programs that lack one of these get no further chunk. Any job can make a key in a `writable`
    /// folder, and must not end all others by that.
    secrets: BTreeSet<Cover>,
}

type Cover = (PathBuf, Option<(u64, u64, Option<SystemTime>)>);

/// Tells the attempts of one job, or one start of ranks, that their sandboxes show too much.
#[derive(Default)]
pub struct Alarm(Arc<Notify>);

/// The sandboxes that may be running.
#[derive(Default)]
pub struct Exposures {
    watched: Mutex<Vec<Exposure>>,
    /// A node has the ranks of one job at a time.
    of_ranks: Mutex<Weak<Alarm>>,
}

struct Exposure {
    user: User,
    exports: BTreeSet<Cover>,
    /// `None` for ranks.
    inner: Option<BTreeSet<Cover>>,
    alarm: Weak<Alarm>,
}

impl Alarm {
    /// Ready once it has rung since this call.
    pub fn rung(self: Arc<Self>) -> impl Future<Output = ()> {
        let ringing = self.0.clone().notified_owned();
        async move {
            let _stays_watched = self;
            ringing.await
        }
    }

    /// `None` if it has rung, and the work has been dropped.
    pub async fn guard<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.0.notified() => None,
            outcome = work => Some(outcome),
        }
    }
}

impl Exposures {
    pub fn watch(&self, user: User, covered: &Covered, alarm: Weak<Alarm>) {
        let inner = Some(covered.inner.clone());
        self.add(Exposure { user, exports: covered.exports.clone(), inner, alarm });
    }

    fn add(&self, new: Exposure) {
        let is_same = |old: &Exposure| {
            old.alarm.ptr_eq(&new.alarm) && old.exports == new.exports && old.inner == new.inner
        };
        let mut watched = self.watched.lock().unwrap();
        if !watched.iter().any(is_same) {
            watched.push(new);
        }
    }

    pub fn alarm_for_new_ranks(&self) -> Arc<Alarm> {
        let alarm = Arc::default();
        *self.of_ranks.lock().unwrap() = Arc::downgrade(&alarm);
        alarm
    }

    pub fn watch_ranks(&self, user: User, covered: &Covered) {
        let alarm = self.of_ranks.lock().unwrap().clone();
        self.add(Exposure { user, exports: covered.exports.clone(), inner: None, alarm });
    }

    fn users(&self) -> Vec<User> {
        let mut watched = self.watched.lock().unwrap();
        watched.retain(|exposure| exposure.alarm.strong_count() > 0);
        watched.iter().map(|exposure| exposure.user).collect()
    }

    fn take_exposed(&self, user: User, covered: &Covered) -> Vec<Arc<Alarm>> {
        let mut watched = self.watched.lock().unwrap();
        let exposed = watched.extract_if(.., |then| {
            let lacks_inner =
                then.inner.as_ref().is_some_and(|had| !had.is_superset(&covered.inner));
            then.user == user && (lacks_inner || !then.exports.is_superset(&covered.exports))
        });
        exposed.filter_map(|exposure| exposure.alarm.upgrade()).collect()
    }
}

impl Context {
    /// As it is just now, by the last search. It must be asked before a sandbox's policy is made, so
    /// that a change between the two is not missed. It blocks.
    pub fn covered_for(&self, user: User) -> Covered {
        self.make_missing_exports();
        let config = &self.home.config;
        let finds = self.searches.finds();
        let shown = [&config.exports[..], &config.node.readable, &config.node.writable].concat();
        let own = env::home_dir().filter(|home| exports::names(&shown, home));
        let own = own.iter().flat_map(|home| CREDENTIALS.map(|name| home.join(name)));
        let identify = |path: PathBuf| {
            let about = path.metadata().ok();
            (path, about.map(|about| (about.dev(), about.ino(), about.created().ok())))
        };
        // One that lies in nothing else needs no cover, whatever takes its place.
        let closed = self.closed_to(user, &finds).into_iter();
        let closed =
            closed.map(|path| if lies_in(&shown, &path) { identify(path) } else { (path, None) });
        let (listed, inner): (BTreeSet<_>, _) =
            closed.partition(|(path, _)| config.exports.contains(path));
        // A closed export must differ from one that is only kept read-only.
        let read_only =
            self.exports_within_reach().map(|path| (PathBuf::new(), identify(path.clone()).1));
        let secrets = finds.secrets.into_iter().chain(config.node.hidden.clone()).chain(own);
        Covered {
            exports: listed.into_iter().chain(read_only).collect(),
            inner,
            secrets: secrets.map(identify).collect(),
        }
    }

    /// The exports that the user may not read, by their own rules or those of any above, and the
    /// folders within what is shown whose rules say the same. It blocks.
    pub fn closed_to(&self, user: User, finds: &Finds) -> Vec<PathBuf> {
        let listed = &self.home.config.exports;
        let here = self.home.credentials.peer().site;
        let admit = |rules: Option<Rules>| rules.is_none_or(|rules| rules.admits(user, here));
        let real = |export: &PathBuf| real_or_named(export);
        let is_closed =
            |export: &&PathBuf| !exports::rules_at(listed, &real(export)).is_ok_and(admit);
        let mut closed = Vec::from_iter(listed.iter().filter(is_closed).cloned());
        let mut covered = Vec::from_iter(closed.iter().map(real));
        for folder in &finds.ruled {
            if !covered.iter().any(|outer| folder.starts_with(outer))
                && !exports::limits_in(folder).is_ok_and(admit)
            {
                covered.push(folder.clone());
                closed.push(folder.clone());
            }
        }
        closed
    }

    /// Those that programs could write to, or supply, if they were not mounted read-only.
    fn exports_within_reach(&self) -> impl Iterator<Item = &PathBuf> {
        let config = &self.home.config;
        let writable = &config.node.writable;
        config.exports.iter().filter(|export| !writable.is_empty() && lies_in(writable, export))
    }

    /// A sandbox can guard only a name that exists. It blocks.
    pub fn make_missing_exports(&self) {
        for export in self.exports_within_reach().filter(|export| !export.exists()) {
            let place = end_of(export);
            // Where the node cannot make it, its kernels cannot either.
            if exports::names(&self.home.config.node.writable, &place)
                && fs::create_dir_all(&place).is_ok()
            {
                tracing::warn!(?export, "has made a missing export, so that no job can supply it");
            }
        }
    }
}

/// Whether the path, or where it leads, is below one of the folders.
fn lies_in(folders: &[PathBuf], path: &Path) -> bool {
    let places = [path.to_owned(), end_of(path)];
    places.iter().filter_map(|place| place.parent()).any(|parent| exports::names(folders, parent))
}

/// Where the path's links lead, even if nothing is there.
fn end_of(path: &Path) -> PathBuf {
    let step = |path: &PathBuf| {
        path.ancestors().find_map(|link| {
            let target = link.with_file_name("").join(link.read_link().ok()?);
            Some(target.iter().chain(path.strip_prefix(link).ok()?).collect())
        })
    };
    let places = std::iter::successors(Some(path.to_owned()), step);
    places.take(MOST_LINKS).last().expect("it begins with the path")
}

/// Gives up the sandboxes that were made under earlier rules of the exports, or before something that
/// they hide came or was replaced. Chunks do not wait for it, since a disk may hang.
pub async fn follow(context: Arc<Context>) {
    loop {
        sleep(RULES_INTERVAL).await;
        let mut users = context.warm.owners();
        users.extend(context.exposures.users());
        for user in users {
            let own = context.clone();
            let covered = blocking(move || own.covered_for(user)).await;
            // In this order, so that the next attempts cannot get a runner that is watched no longer.
            let alarms = context.exposures.take_exposed(user, &covered);
            let mut jobs = Vec::from_iter(context.jobs.lock().unwrap().values().cloned());
            jobs.retain(|job| job.owner == user);
            for job in jobs {
                let outdated = job.runner.lock().unwrap().take_if(|(_, then, _)| *then != covered);
                outdated.inspect(|(_, _, runner)| runner.stop_idle_kernels());
            }
            context.warm.stop_outdated(user, &covered);
            for alarm in alarms {
                tracing::warn!(%user, "stops programs that began before an export was closed or replaced");
                alarm.0.notify_waiters();
            }
        }
    }
}
