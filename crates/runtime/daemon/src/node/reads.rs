//! Keeps a job from mixing two versions of anything that its kernels read outside it.
//!
//! The sandbox notes each path that a kernel uses, and what was there. An output counts if all of
//! them still hold the same, and the log has admitted that. Only a path that is new, or whose stamp
//! has moved, is hashed and reported.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ffi::OsString,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, UNIX_EPOCH},
};

use futures::future::join_all;
use gridspan_executor::sandbox::{Found, Sight, Sighted, Sightings, View, Writes, names_in};
use gridspan_model::{JobId, Peer, folder::RawPath, job::Kernel, software::Software};
use gridspan_protocol::{
    call::Call,
    reads::{Depth, FEW_USES, MOST_USES_A_SITE, Present, Rule, State, Use},
    recovery::Installation,
};
use gridspan_transport::heartbeat;
use tokio::{
    sync::OnceCell,
    time::{sleep, timeout},
};

use super::{Context, NodeJob, pointers::Pointers, program, states::Reading, unpacked::Unpacked};
use crate::{
    tasks::blocking,
    write_marks::{can_be_filled, mark},
};

/// Chunks that began before a file was touched still end with its earlier stamps.
const MOST_STAMPS: usize = 8;
const RESTLESS_STAMPS: usize = 4;

/// A file that is touched costs a chunk no more than [`RESTLESS_STAMPS`] attempts.
const MOST_REFUSALS: usize = 2 * RESTLESS_STAMPS;

/// Keeps a message and an entry of the log small.
const MOST_REPORT_BYTES: usize = 512 << 10;

/// The gateways hear of a job's first writes at once. Each call makes the pause before the next
/// longer, or kernels that write a file for each chunk would keep them busy.
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// Keeps a message small.
const MOST_MARKS: usize = 10_000;

/// What one node knows of one job's reads.
#[derive(Default)]
pub struct Watcher {
    pub writes: Arc<Writes>,
    /// Tracing has disturbed a kernel, so the others run without.
    pub is_untraced: AtomicBool,
    /// A kernel may have used or written more than is known.
    has_missed_some: AtomicBool,
    /// How often each chunk's output has not counted.
    refusals: Mutex<HashMap<u64, usize>>,
    setting: OnceCell<Arc<(Pointers, View)>>,
    admitted: Mutex<Admitted>,
    /// Held while much news is hashed and reported, since other slots usually have the same.
    reporting: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Admitted {
    paths: HashMap<Sighted, Known>,
    is_partial: bool,
    /// The writable folders of data that kernels have listed. They may add names of their own, so the
    /// log cannot hold the whole list to one state.
    listed: HashSet<Arc<Path>>,
}

#[derive(Clone)]
struct Known {
    state: State,
    /// Those with which it has had that state, the latest first.
    stamps: Vec<Found>,
    /// When its inode had last changed, as it was first found with that state.
    since: Option<(i64, i64)>,
    /// Nothing that happens to it matters any more.
    is_dropped: bool,
}

impl Known {
    fn absent() -> Self {
        Self { state: State::default(), stamps: Vec::new(), since: None, is_dropped: false }
    }

    /// For a path that has this state now: whether it had it with that stamp too. A stamp that
    /// nobody has hashed may be that of an edit which has been undone. But if the file is touched
    /// again and again, and is always found the same, no output would ever count.
    fn covers(&self, then: Found) -> bool {
        let is_later = |since| then.stamp().is_some_and(|it| it.changed_at > since);
        let is_restless =
            self.stamps.len() >= RESTLESS_STAMPS && then.is_as_large_as(self.stamps[0]);
        self.stamps.contains(&then) || (is_restless && self.since.is_some_and(is_later))
    }
}

/// A path whose state is not known to be admitted.
struct News {
    sighted: Sighted,
    used: Use,
    earlier: Option<Known>,
    now: Reading,
    rule: Rule,
    /// Whether the kernel found the state that it has now.
    is_as_seen: bool,
    /// The kernel has listed it, or would now.
    is_listing: bool,
    /// The same use by its real path, if kernels may write there. They may have done so by that.
    real: Option<Use>,
    /// A kernel on this node has written it, or has had it open for that.
    may_be_written: bool,
    /// It has changed, and nobody can tell whether the job's kernels have done that.
    is_disputed: bool,
    /// It is one for [`Admitted::listed`].
    is_data_folder: bool,
}

impl News {
    fn is_change(&self) -> bool {
        self.earlier.as_ref().is_some_and(|it| it.state != self.now.state)
    }

    fn spellings(&self) -> impl Iterator<Item = &Use> {
        self.real.iter().filter(|it| it.depth != Depth::Whole).chain([&self.used])
    }

    fn is_steady(&self) -> bool {
        self.is_as_seen && !self.is_change()
    }

    /// Whether this state or the one before it is older than the job, whose kernels cannot have made it.
    fn was_there_before(&self, job: &NodeJob) -> bool {
        let opened = job.opened_at.duration_since(UNIX_EPOCH).unwrap_or_default();
        let opened = (opened.as_secs() as i64, opened.subsec_nanos().into());
        let now = self.now.found.and_then(Found::stamp).map(|stamp| stamp.changed_at);
        let earlier = self.earlier.as_ref().and_then(|known| known.since);
        now.into_iter().chain(earlier).any(|changed_at| changed_at < opened)
    }
}

impl Watcher {
    /// The files that the command names. Where kernels are not traced, they must stand for what is used.
    pub async fn guess(
        &self,
        context: &Arc<Context>,
        job: &Arc<NodeJob>,
        sent: &Arc<Unpacked>,
    ) -> Sightings {
        let setting = self.setting(context, job, sent).await;
        if setting.0.named().next().is_none() {
            return Sightings::guessed(Vec::new());
        }
        let look = move || {
            let (pointers, view) = &*setting;
            let sight = |path: &PathBuf| {
                let real =
                    view.resolve(path).ok().filter(|it| !it.starts_with(view.temporary()))?;
                let is_writable = view.may_write(&real);
                let sighted =
                    Sighted { path: path.as_path().into(), sight: Sight::Opened, is_writable };
                let found = sighted.find();
                // Nobody can tell whether a kernel is about to make it.
                let is_input = match found {
                    Found::Nothing => !is_writable,
                    Found::Folder(_) | Found::Link(_) | Found::Order(_) => false,
                    Found::File { .. } => !path.starts_with("/sys"),
                };
                is_input.then_some((sighted, found))
            };
            pointers.named().filter_map(sight).collect()
        };
        Sightings::guessed(blocking(look).await)
    }

    async fn setting(
        &self,
        context: &Arc<Context>,
        job: &Arc<NodeJob>,
        sent: &Arc<Unpacked>,
    ) -> Arc<(Pointers, View)> {
        let make = || {
            tokio::spawn(tell_of_writes(context.clone(), job.id, self.writes.clone()));
            let (context, job, sent) = (context.clone(), job.clone(), sent.clone());
            blocking(move || {
                let view = program::view(&context, job.owner);
                Arc::new((Pointers::of(&job.work.kernel, &sent.contents, &view), view))
            })
        };
        self.setting.get_or_init(make).await.clone()
    }

    /// Whether the output of a kernel that has used these, and has just ended, may count.
    pub async fn admits(
        &self,
        context: &Arc<Context>,
        job: &Arc<NodeJob>,
        sent: &Arc<Unpacked>,
        named: Sightings,
        mut sightings: Sightings,
    ) -> bool {
        self.has_missed_some.fetch_or(!sightings.is_complete, Relaxed);
        let setting = self.setting(context, job, sent).await;
        let (own, own_setting) = (job.clone(), setting.clone());
        let sift = move || {
            if sightings.are_outdated() {
                return None;
            }
            sightings.add_named(named);
            own.reads.complete(&mut sightings, &own_setting.0);
            // The log is told that the kernel was traced, even if it has used nothing.
            if sightings.paths.is_empty() && own.work.kernel.software != Some(Software::Root) {
                let (path, sight) = (Path::new("/").into(), Sight::Followed);
                sightings.paths.push((Sighted { path, sight, is_writable: false }, Found::Nothing));
            }
            Some((own.reads.doubtful(std::mem::take(&mut sightings.paths)), sightings))
        };
        let Some((doubtful, sightings)) = blocking(sift).await else { return false };
        let has_told_all = sightings.is_complete || self.admitted.lock().unwrap().is_partial;
        if !(doubtful.is_empty() && has_told_all) {
            let _reporting = match doubtful.len() > FEW_USES {
                true => Some(self.reporting.lock().await),
                false => None,
            };
            let (own, shared) = (job.clone(), context.clone());
            let mut news = blocking(move || own.reads.examine(&shared, &setting, doubtful)).await;
            self.mark_written(context, job, &mut news, sightings.is_guess).await;
            // A new kernel will show whether this job needs what an earlier one has used.
            let is_outdated = |it: &News| {
                it.rule < Rule::Loose
                    && !it.is_steady()
                    && sightings.inherited.contains(&it.sighted)
            };
            if news.iter().any(is_outdated)
                || !self.report(context, job, news, !sightings.is_complete).await
            {
                return false;
            }
        }
        sightings.settle();
        true
    }

    /// Turns what the trace has noted into what is to be checked. It blocks.
    fn complete(&self, sightings: &mut Sightings, pointers: &Pointers) {
        sightings.allow_for_own_stamps();
        sightings.paths.retain(|(it, _)| it.sight != Sight::Dated || pointers.cover(&it.path));
        add_aliases(sightings, |sighted, found| pointers.as_spelt(sighted, found));
        add_aliases(sightings, |sighted, found| {
            let was_used_before = || self.admitted.lock().unwrap().paths.contains_key(sighted);
            pointers.as_large_file(sighted, found, was_used_before)
        });
        let is_listing = |(it, _): &&(Sighted, Found)| it.is_writable && it.sight == Sight::Opened;
        let listings = sightings.paths.iter().filter(is_listing);
        let gone = Vec::from_iter(listings.flat_map(|(it, _)| self.gone_from(&it.path)));
        sightings.paths.extend(gone.into_iter().map(|it| (it, Found::Nothing)));
    }

    /// What kernels found in a writable folder of data, if the output of one has counted.
    fn first_names(&self, folder: &Path) -> Option<Arc<HashSet<OsString>>> {
        let is_listed = self.admitted.lock().unwrap().listed.contains(folder);
        is_listed.then(|| self.writes.first_names(folder))?
    }

    /// Whether an earlier kernel has listed the file's folder without finding it.
    fn has_missed(&self, file: &Path) -> bool {
        let names = file.parent().and_then(|folder| self.first_names(folder));
        names.zip(file.file_name()).is_some_and(|(names, name)| !names.contains(name))
    }

    /// The files that earlier kernels have read in a writable folder of data, and that one which lists
    /// it now does not find. It blocks.
    fn gone_from(&self, folder: &Path) -> Vec<Sighted> {
        let Some(first) = self.first_names(folder) else { return Vec::new() };
        let Some(names) = names_in(folder) else { return Vec::new() };
        let admitted = self.admitted.lock().unwrap();
        let gone = first.difference(&names).map(|name| Sighted {
            path: folder.join(name).into(),
            sight: Sight::Opened,
            is_writable: true,
        });
        gone.filter(|it| admitted.paths.contains_key(it)).collect()
    }

    /// Those that are new, or have moved. It blocks.
    fn doubtful(&self, mut paths: Vec<(Sighted, Found)>) -> Vec<(Sighted, Found)> {
        paths.retain(|(sighted, then)| {
            let is_written = sighted.is_writable && self.writes.has(&sighted.path);
            let now = sighted.find();
            match self.admitted.lock().unwrap().paths.get(sighted) {
                None => !is_written,
                Some(known) if known.is_dropped => false,
                Some(known) => {
                    is_written || ![then, &now].iter().all(|it| known.stamps.contains(it))
                }
            }
        });
        paths
    }

    /// It blocks.
    fn examine(
        &self,
        context: &Context,
        (pointers, view): &(Pointers, View),
        paths: Vec<(Sighted, Found)>,
    ) -> Vec<News> {
        let examine = |(sighted, then): (Sighted, Found)| {
            let mut earlier = self.admitted.lock().unwrap().paths.get(&sighted).cloned();
            let used = pointers.use_of(&sighted);
            let now = context.digests.read(&sighted, used.depth, view);
            let is_as_seen = now.found == Some(then)
                || earlier.as_ref().is_some_and(|it| it.state == now.state && it.covers(then));
            let mut rule = pointers.rule_for(&sighted, now.found.unwrap_or(then), view);
            // A folder that was listed may be gone.
            if sighted.is_writable && matches!(then, Found::Folder(_)) {
                rule = rule.max(pointers.rule_for(&sighted, then, view));
            }
            let is_writable_use = sighted.is_writable && sighted.sight == Sight::Opened;
            let is_first = is_writable_use && earlier.is_none() && !self.is_blind();
            let is_data_folder =
                is_writable_use && matches!(then, Found::Folder(_)) && rule == Rule::Unchanged;
            let is_data_file = matches!(then, Found::File { .. }) && rule == Rule::Everywhere;
            if is_first && is_data_file && self.has_missed(&sighted.path) {
                earlier = Some(Known::absent());
            }
            let real = is_writable_use.then(|| view.resolve(&sighted.path).ok()).flatten();
            let real = real.map(|it| Use { path: RawPath::new(&it), depth: used.depth });
            let may_be_written = self.writes.may_have(&sighted.path);
            if may_be_written {
                rule = rule.max(Rule::Unchanged);
            }
            let is_listing =
                [now.found, Some(then)].iter().any(|it| matches!(it, Some(Found::Folder(_))));
            if is_listing && sighted.is_writable && self.writes.has_filled(&sighted.path) {
                rule = Rule::Loose;
            }
            News {
                sighted,
                used,
                earlier,
                now,
                rule,
                is_as_seen,
                is_listing,
                real,
                may_be_written,
                is_disputed: false,
                is_data_folder,
            }
        };
        self.doubtful(paths).into_iter().map(examine).collect()
    }

    /// What the job's own kernels write, on whichever node, is no input.
    async fn mark_written(
        &self,
        context: &Context,
        job: &NodeJob,
        news: &mut [News],
        is_guess: bool,
    ) {
        let mut unexplained = Vec::new();
        for it in news.iter_mut().filter(|it| it.sighted.is_writable) {
            let path = &it.sighted.path;
            // Fortran opens its input for writing too. A named file that has once outlasted a kernel
            // unchanged is an input, whoever may have changed it since.
            let is_input = it.used.depth == Depth::Whole && it.earlier.is_some();
            let may_have = !is_input && it.may_be_written || (is_guess && it.earlier.is_none());
            if self.writes.has(path) {
                it.rule = Rule::Written;
            } else if may_have && !it.is_steady() {
                let has_held_data = it.earlier.as_ref().is_some_and(|it| it.since.is_some());
                it.is_disputed = has_held_data && it.is_change();
                it.rule = Rule::Written;
            } else if !it.is_steady() && it.rule != Rule::Loose {
                unexplained.push(it);
            }
        }
        if !unexplained.is_empty() {
            let uses = unexplained.iter().flat_map(|it| it.spellings().cloned());
            let call = Call::Written(job.id, uses.collect());
            let written: BTreeSet<Use> =
                program::ask_gateways(context, &call).await.unwrap_or_default();
            unexplained.retain(|it| it.spellings().any(|used| written.contains(used)));
            for it in unexplained {
                // A folder that kernels fill may hold their input too.
                it.rule = if it.is_listing { Rule::Loose } else { Rule::Written };
            }
        }
    }

    /// Whether the log has admitted the news, and it is what the kernel saw.
    async fn report(
        &self,
        context: &Context,
        job: &NodeJob,
        news: Vec<News>,
        is_partial: bool,
    ) -> bool {
        let is_strict = |it: &&News| it.rule < Rule::Loose;
        let is_lost = |it: &News| it.rule == Rule::Loose && !it.is_steady();
        let (was_partial, known) = {
            let admitted = self.admitted.lock().unwrap();
            (admitted.is_partial, admitted.paths.len())
        };
        let mut room = MOST_USES_A_SITE.saturating_sub(known);
        let mut is_partial = is_partial || news.iter().any(|it| is_lost(it) || it.is_disputed);
        let (mut reports, mut bytes) = (vec![Installation::default()], 0);
        for it in &news {
            if it.earlier.is_none() && room == 0 {
                is_partial = true;
                continue;
            } else if it.earlier.is_some() && !it.is_change() && it.rule != Rule::Written {
                continue;
            }
            room = room.saturating_sub(1);
            bytes += it.used.path.as_os_str().len();
            if bytes > MOST_REPORT_BYTES {
                reports.push(Installation::default());
                bytes = 0;
            }
            let found = reports.last_mut().expect("there is one from the start");
            // A folder may have been both searched and listed.
            let noted = found.reads.uses.entry(it.used.clone()).or_insert((it.now.state, it.rule));
            *noted = std::cmp::min_by_key(*noted, (it.now.state, it.rule), |it| it.1);
            // Gateways and replicas of an earlier build drop all but these.
            let is_named = it.used.depth == Depth::Whole
                && it.sighted.sight == Sight::Opened
                && (!it.sighted.is_writable || it.was_there_before(job));
            let digest = it.now.digest.filter(|_| is_named && it.rule == Rule::Everywhere);
            found.files.extend(digest.map(|digest| (it.sighted.path.to_path_buf(), digest)));
        }
        reports[0].reads.is_partial = is_partial && !was_partial;
        let changed = BTreeSet::from_iter(
            news.iter().filter(is_strict).filter(|it| it.is_change()).map(|it| &it.used),
        );
        for mut found in reports.into_iter().filter(|it| it.reads != <_>::default()) {
            found.reads.changed = found.reads.uses.keys().find(|it| changed.contains(it)).cloned();
            let is_change = found.reads.changed.is_some();
            if !program::ask(context, job.id, found, is_change).await {
                return false;
            }
        }
        let is_as_seen = news.iter().filter(is_strict).all(|it| it.is_as_seen);
        let admitted = &mut *self.admitted.lock().unwrap();
        admitted.is_partial |= is_partial;
        for it in news {
            let is_dropped = it.rule == Rule::Written || is_lost(&it);
            if it.is_data_folder && is_as_seen {
                admitted.listed.insert(it.sighted.path.clone());
            }
            let earlier = it.earlier.filter(|known| known.state == it.now.state);
            let now = it.now.found.and_then(Found::stamp).map(|stamp| stamp.changed_at);
            let since = earlier.as_ref().and_then(|known| known.since).or(now);
            let stamps =
                it.now.found.into_iter().chain(earlier.into_iter().flat_map(|it| it.stamps));
            let stamps = stamps.take(MOST_STAMPS).collect();
            admitted
                .paths
                .insert(it.sighted, Known { state: it.now.state, stamps, since, is_dropped });
        }
        is_as_seen
    }

    fn has_written(&self, used: &Use) -> bool {
        let path = used.path();
        let sighted = Sighted { path: path.into(), sight: Sight::Opened, is_writable: true };
        let is_steady =
            || self.admitted.lock().unwrap().paths.get(&sighted).is_some_and(|it| !it.is_dropped);
        self.writes.has(path)
            || can_be_filled(used) && self.writes.has_filled(path)
            || self.writes.may_have(path) && !(used.depth == Depth::Whole && is_steady())
            || self.is_blind() && path.is_dir()
    }

    /// Whether kernels may have written more than is known.
    fn is_blind(&self) -> bool {
        !self.is_traced() || self.has_missed_some.load(Relaxed)
    }

    /// Notes that the chunk's output does not count. True if it never may, as when its kernel changes
    /// what it has used in a way that the trace does not show.
    pub fn is_hopeless(&self, chunk: u64) -> bool {
        let refusals = &mut *self.refusals.lock().unwrap();
        *refusals.entry(chunk).and_modify(|count| *count += 1).or_insert(1) >= MOST_REFUSALS
    }

    pub fn is_traced(&self) -> bool {
        !self.is_untraced.load(Relaxed)
    }
}

/// Has some of the paths checked in a second way too. It blocks.
fn add_aliases(sightings: &mut Sightings, alias_of: impl Fn(&Sighted, Found) -> Option<Sighted>) {
    let known = HashSet::<&Sighted>::from_iter(sightings.paths.iter().map(|it| &it.0));
    let mut aliases = Vec::new();
    for (sighted, found) in &sightings.paths {
        let Some(alias) = alias_of(sighted, *found).filter(|it| !known.contains(it)) else {
            continue;
        };
        if sightings.inherited.contains(sighted) {
            sightings.inherited.insert(alias.clone());
        }
        aliases.push((alias, *found));
    }
    sightings.paths.extend(aliases);
}

/// Tells the site's gateways what the job's kernels write, for as long as the node has the job.
async fn tell_of_writes(context: Arc<Context>, job: JobId, writes: Arc<Writes>) {
    let mut pause = FIRST_PAUSE;
    while context.job(job).is_some() {
        let Ok(news) = timeout(LONGEST_PAUSE, writes.news()).await else { continue };
        for part in news.chunks(MOST_MARKS) {
            let call = Call::Wrote(job, part.iter().map(|(how, path)| mark(*how, path)).collect());
            let tell = async |gateway| {
                heartbeat::listen::<()>(&mut context.call_gateway(gateway, &call).await?).await
            };
            let gateways = program::own_gateways(&context).into_iter();
            join_all(gateways.map(|it| timeout(heartbeat::SILENCE, tell(it)))).await;
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

/// Those of the paths that the job's kernels on this node have written to. It blocks.
pub fn written(context: &Context, job: JobId, mut uses: BTreeSet<Use>) -> BTreeSet<Use> {
    let job = context.job(job);
    uses.retain(|used| job.as_ref().is_some_and(|it| it.reads.has_written(used)));
    uses
}

/// What this user's kernel would find now. `None` if its program is just being replaced.
pub async fn present(
    context: Arc<Context>,
    user: Peer,
    kernel: Kernel,
    uses: Vec<Use>,
) -> Option<Present> {
    blocking(move || {
        let view = program::view(&context, user.user());
        let build = program::snapshot(&context, user.user(), &kernel).hash()?.build;
        let states = uses.iter().map(|used| context.digests.state_of(used, &view)).collect();
        Some(Present { build, states })
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_copied_again_and_again_is_not_believed_while_it_is_short() {
        let file = |bytes, second| {
            let mut stamp = gridspan_executor::sandbox::Stamp::default();
            stamp.changed_at = (second, 0);
            Found::File { bytes, stamp }
        };
        let stamps = (1..=RESTLESS_STAMPS as i64).map(|second| file(100, second)).collect();
        let known =
            Known { state: State::default(), stamps, since: Some((1, 0)), is_dropped: false };
        assert!(known.covers(file(100, 9)) && !known.covers(file(30, 9)));
    }
}
