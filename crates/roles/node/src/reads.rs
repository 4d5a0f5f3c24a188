//! Keeps a job from mixing two versions of anything that its kernels read outside it.
//!
//! This is for what no [view](super::view) serves. The sandbox notes each such path that a program
//! uses, or else the node those that its command names, with its stamp. An output counts if no stamp has
//! moved while the kernel ran, and the log has admitted what is at each path. Only a path that is new,
//! or has another stamp than for the last chunk, is hashed and reported.

use std::{
    collections::HashMap,
    io::Read,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use gridspan_daemon::backoff::Backoff;
use gridspan_executor::{
    sandbox::{Found, Reach, Sight, Sighted, Sightings, View, is_systems},
    tracing_mode::{Mode, Tracing},
};
use gridspan_gang::rank_launcher::Misread;
use gridspan_io::tasks::blocking;
use gridspan_model::{Digest, JobId, Peer, User, job::Kernel};
use gridspan_protocol::{
    call::{Call, Machine},
    message::ChunkFault,
    reads::{
        Comparison, Differences, Expected, FEW_USES, Listing, MOST_REPORT_BYTES, Present, Report,
        Rule, State, UNTRACED_REMEDY, Use, Verdict,
    },
};
use tokio::sync::OnceCell;

use super::{
    Context,
    classes::{Class, Classes},
    scope::Scope,
    states,
    writable::Writings,
};

/// A file that is touched once costs the running attempts. If that happens so often in a row, the
/// attempts fail, or they would be repeated for ever.
const MOST_UPSETS: usize = 3;

/// Longer than a write to the log takes from the farthest site.
const HEAD_START: Duration = Duration::from_millis(500);

/// The programs whose reads are watched.
pub struct Reader {
    pub job: JobId,
    pub owner: User,
    pub kernel: Kernel,
    pub allows_site_builds: bool,
    /// For the ranks of an MPI job: what they see.
    pub ranks_view: Option<View>,
}

/// What one node knows of one job's reads.
pub struct Watcher {
    reader: Reader,
    /// As they were before any of the programs started.
    site_variables: State,
    /// Once tracing has disturbed a kernel, the others run without.
    pub tracing: Mutex<Tracing>,
    /// How many attempts in a row it has disturbed, in a job that may not run without.
    disturbances: AtomicUsize,
    /// What earlier jobs have worked out, if this one shares their warm kernels.
    pub classes: OnceCell<Arc<Classes>>,
    scope: OnceCell<Arc<Scope>>,
    /// What stands for the reads of an untraced kernel.
    named: OnceCell<Arc<[Sighted]>>,
    admitted: Mutex<Admitted>,
    writings: Writings,
    /// The stamps that have moved under attempts since one last counted.
    upsets: Mutex<Vec<Found>>,
    exclusion: Mutex<Option<Exclusion>>,
    /// Held while news is hashed and reported that other slots probably have too: much of it, or only
    /// what the command names.
    reporting: tokio::sync::Mutex<()>,
}

/// What the log has from this node.
#[derive(Default)]
struct Admitted {
    paths: HashMap<Sighted, (Found, State)>,
    has_reported: bool,
    is_partial: bool,
}

/// The node computes nothing for the job for as long as this is at this path.
#[derive(Clone)]
struct Exclusion {
    sighted: Sighted,
    found: Found,
    why: String,
}

/// A path whose stamp is not the admitted one.
struct News {
    sighted: Sighted,
    found: Found,
    state: State,
    rule: Rule,
    earlier: Option<State>,
    /// By its path, and by its names if the search paths lead to it.
    uses: Vec<(Use, State)>,
    listing: Option<Listing>,
}

/// What an attempt has used, beyond what is admitted.
struct Findings {
    news: Vec<News>,
    is_partial: bool,
}

impl Watcher {
    pub fn new(context: &Context, reader: Reader) -> Arc<Self> {
        Arc::new(Self {
            reader,
            site_variables: states::of_site_variables(context),
            tracing: Mutex::default(),
            disturbances: AtomicUsize::default(),
            classes: OnceCell::new(),
            scope: OnceCell::new(),
            named: OnceCell::new(),
            admitted: Mutex::default(),
            writings: Writings::from_now(),
            upsets: Mutex::default(),
            exclusion: Mutex::default(),
            reporting: tokio::sync::Mutex::default(),
        })
    }

    pub fn mode(&self) -> Mode {
        self.tracing.lock().unwrap().mode()
    }

    pub fn is_traced(&self) -> bool {
        self.mode() == Mode::Traced
    }

    /// The fault of an attempt that could not be traced, if the next must be traced too.
    pub fn disturb(&self) -> ChunkFault {
        if self.disturbances.fetch_add(1, Relaxed) < MOST_UPSETS {
            return ChunkFault::Input;
        }
        ChunkFault::Kernel(format!(
            "the kernel cannot be traced: it has a 32-bit program, or one that may be run and not read, \
             or a handler without SA_RESTART whose signal interrupts its calls. {UNTRACED_REMEDY}"
        ))
    }

    /// Fails if the node still has what it was left out for. One that has been mended takes part again.
    pub async fn require_included(&self) -> Result<(), ChunkFault> {
        let Some(exclusion) = self.exclusion.lock().unwrap().clone() else { return Ok(()) };
        let Exclusion { sighted, found, why } = exclusion;
        match blocking(move || sighted.find() == found).await {
            true => Err(ChunkFault::Kernel(why)),
            false => Ok(()),
        }
    }

    /// For a program that is about to run, and whose paths are not traced. `files` are its job's.
    pub async fn named(
        self: &Arc<Self>,
        context: &Arc<Context>,
        files: Vec<(String, PathBuf)>,
    ) -> Sightings {
        let (scope, own) = (self.scope(context).await, self.clone());
        let list = || blocking(move || scope.named_by(&own.reader.kernel, &files).into());
        let named = self.named.get_or_init(list).await.clone();
        let stamp = move || named.iter().map(|path| (path.clone(), path.find())).collect();
        Sightings::untraced(blocking(stamp).await)
    }

    /// It goes by the node's last search, and is made only once.
    pub async fn scope(self: &Arc<Self>, context: &Arc<Context>) -> Arc<Scope> {
        let (context, own) = (context.clone(), self.clone());
        let make = move || {
            let Reader { owner, kernel, allows_site_builds, ranks_view, .. } = &own.reader;
            let mut scope = Scope::new(&context, *owner, kernel, *allows_site_builds);
            scope.view = ranks_view.clone().unwrap_or(scope.view);
            Arc::new(scope)
        };
        self.scope.get_or_init(|| blocking(make)).await.clone()
    }

    /// Whether the output of a kernel that has used these, and has just ended, may count.
    pub async fn admit_attempt(
        self: &Arc<Self>,
        context: &Arc<Context>,
        sightings: Sightings,
    ) -> Result<(), ChunkFault> {
        self.admit(context, sightings).await.map_err(|misread| match misread {
            Misread::Unsteady(_) => ChunkFault::Input,
            Misread::Refused(why) => ChunkFault::Kernel(why),
        })
    }

    /// Whether work that has used these until now may count.
    pub async fn admit(
        self: &Arc<Self>,
        context: &Arc<Context>,
        mut sightings: Sightings,
    ) -> Result<(), Misread> {
        let (own, shared) = (self.clone(), context.clone());
        let sift = move || {
            own.writings.add(std::mem::take(&mut sightings.written));
            let doubtful = own.doubtful(std::mem::take(&mut sightings.paths));
            let are_steady = doubtful.iter().all(|(sighted, then)| sighted.find() == *then);
            (!sightings.are_outdated())
                .then(|| (doubtful, are_steady, sightings, states::of_site_variables(&shared)))
        };
        let replaced = || Misread::Unsteady("a folder that was in use has been replaced".into());
        let (mut doubtful, are_steady, sightings, variables) =
            blocking(sift).await.ok_or_else(replaced)?;
        // Ranks are given the variables only once.
        if variables != self.site_variables && self.reader.ranks_view.is_none() {
            return Err(self.report_other_variables(context, variables).await);
        }
        let _reporting = match doubtful.len() > FEW_USES || self.are_named(&doubtful) {
            true => Some(self.reporting.lock().await),
            false => None,
        };
        let has_told_all = {
            let admitted = self.admitted.lock().unwrap();
            // Another slot has probably reported the same meanwhile.
            let is_known = |(sighted, then): &(Sighted, Found)| {
                admitted.paths.get(sighted).is_some_and(|(found, _)| found == then)
            };
            doubtful.retain(|path| !(are_steady && is_known(path)));
            admitted.has_reported && (sightings.is_complete || admitted.is_partial)
        };
        if !(doubtful.is_empty() && has_told_all) {
            let scope = self.scope(context).await;
            let (own, shared) = (self.clone(), context.clone());
            let mut findings = blocking(move || own.examine(&shared, &scope, doubtful)).await?;
            findings.is_partial |= !sightings.is_complete;
            self.report(context, findings).await?;
        }
        let change = self.classes.get().and_then(|classes| classes.last_unstamped_change());
        if change.is_some_and(|change| sightings.are_outdated_by(change)) {
            return Err(Misread::Unsteady("a file has changed since the kernel read it".into()));
        }
        self.upsets.lock().unwrap().clear();
        self.disturbances.store(0, Relaxed);
        sightings.settle();
        Ok(())
    }

    /// For a report that is of no traced path.
    pub async fn tell_log(&self, context: &Context, report: Report) -> Verdict {
        ask(context, &self.reader, report).await
    }

    /// That fails the job.
    async fn report_other_variables(&self, context: &Context, variables: State) -> Misread {
        let used = Use::of_site_variables();
        let why = format!("{used} has changed");
        let uses = [(used.clone(), (variables, Rule::Unchanged))].into();
        ask(context, &self.reader, Report { uses, changed: [used].into(), ..Report::default() })
            .await;
        Misread::Unsteady(why)
    }

    /// Whether they stand for the reads of an untraced kernel, and so are the same in every slot.
    fn are_named(&self, paths: &[(Sighted, Found)]) -> bool {
        let named = self.named.get().filter(|_| !paths.is_empty());
        named.is_some_and(|named| paths.iter().all(|(path, _)| named.contains(path)))
    }

    /// Those that are new, or have moved. It blocks.
    fn doubtful(&self, mut paths: Vec<(Sighted, Found)>) -> Vec<(Sighted, Found)> {
        paths.retain(|(sighted, then)| {
            let (known, is_partial) = {
                let admitted = self.admitted.lock().unwrap();
                (admitted.paths.get(sighted).map(|&(found, _)| found), admitted.is_partial)
            };
            let is_moot = is_partial
                && sighted.reach == Reach::Writable
                && !self.may_be_input(sighted, *then);
            !is_moot && (known != Some(*then) || sighted.find() != *then)
        });
        paths
    }

    /// For a file in a `writable` folder. Ranks on other nodes write what this one's read.
    fn may_be_input(&self, sighted: &Sighted, found: Found) -> bool {
        let known = self.admitted.lock().unwrap().paths.get(sighted).map(|&(found, _)| found);
        let was_input = known.is_some_and(|found| sighted.is_unvouched(found));
        self.reader.ranks_view.is_none() && self.writings.may_be_input(sighted, found, was_input)
    }

    /// Such a file is a list to which a kernel on another node has added. It blocks.
    fn has_only_grown(&self, sighted: &Sighted, scope: &Scope) -> bool {
        let known = self.admitted.lock().unwrap().paths.get(sighted).copied();
        let Some((Found::File { bytes: bytes @ 1.., .. }, state)) = known else { return false };
        let start = || {
            let file = scope.view.open(&sighted.path).ok()?;
            (file.metadata().ok()?.len() > bytes).then_some(())?;
            Some(Digest(
                blake3::Hasher::new().update_reader(file.take(bytes)).ok()?.finalize().into(),
            ))
        };
        self.may_be_input(sighted, sighted.find())
            && start().is_some_and(|start| state.contents == Some(start))
    }

    /// It blocks.
    fn examine(
        &self,
        context: &Context,
        scope: &Scope,
        paths: Vec<(Sighted, Found)>,
    ) -> Result<Findings, Misread> {
        let mut findings = Findings { news: Vec::new(), is_partial: false };
        let paths = self.doubtful(paths);
        scope.note_programs(&paths);
        let classes = match self.classes.get() {
            Some(classes) => classes.of(scope, &paths),
            None => Vec::from_iter(paths.iter().map(|path| Class::of(scope, path))),
        };
        for ((sighted, then), Class { rule, uses }) in paths.into_iter().zip(classes) {
            if sighted.reach == Reach::Writable && self.has_only_grown(&sighted, scope) {
                self.writings.add(vec![sighted.path.clone()]);
            }
            let of_input =
                self.may_be_input(&sighted, then).then(|| self.writings.rule_for(&sighted, scope));
            let is_input = of_input.flatten().is_some();
            let rule = of_input.flatten().unwrap_or(rule);
            findings.is_partial |= is_input;
            if rule == Rule::Everywhere && states::is_sampled(&sighted, then, scope) {
                return Err(Misread::Refused(format!(
                    "{} has over 16 GiB, and every node would have to read it whole to compare it \
                     between sites. Make it the job's input, or send it with the job. To have it read \
                     whole, give its full path in the command or in a variable",
                    sighted.path.display()
                )));
            }
            let earlier = self.admitted.lock().unwrap().paths.get(&sighted).map(|known| known.1);
            // Profilers and backups give the system's libraries further names, which moves their
            // stamps. Their bytes are then held against the register.
            let is_only_linked = |now: &Found| {
                (is_input || earlier.is_some() && is_systems(&sighted.path))
                    && now.is_unwritten_since(then)
            };
            let then = Some(sighted.find()).filter(is_only_linked).unwrap_or(then);
            // That it is found to be as it was does not say that it was so all the while.
            let is_steady = || sighted.find() == then && (is_input || !sighted.is_unvouched(then));
            let state = is_steady().then(|| context.digests.read(&sighted, then, scope));
            let unread = |error| {
                Misread::Refused(format!(
                    "the node cannot read {}: {error}",
                    sighted.path.display()
                ))
            };
            let state = state.filter(|_| is_steady()).transpose().map_err(unread)?;
            if let Some((classes, state)) = self.classes.get().zip(state) {
                classes.note(&sighted, then, state);
            }
            let is_only_a_mark = || {
                rule == Rule::Mark
                    && ![then, sighted.find()].iter().any(|&found| sighted.is_unvouched(found))
            };
            let state = match state {
                None if !rule.is_loose() => return Err(self.upset(&sighted, then)),
                Some(state) if !rule.is_loose() || earlier.is_none_or(|it| it == state) => state,
                // A module may have gone.
                Some(state) if sighted.sight == Sight::Searched => {
                    findings.is_partial = true;
                    state
                }
                // It has come or gone under the job. No node will ever find this state.
                _ if is_only_a_mark() => State { changed_at: u64::MAX, ..State::default() },
                _ => {
                    findings.is_partial = true;
                    continue;
                }
            };
            let listing = scope.listing(&sighted);
            let entry = |used| {
                context.digests.as_entered(&used, &sighted, state, scope).map(|state| (used, state))
            };
            let uses = uses.into_iter().map(entry).collect::<Result<_, _>>().map_err(unread)?;
            findings.news.push(News { sighted, found: then, state, rule, earlier, uses, listing });
        }
        Ok(findings)
    }

    /// The fault of an attempt under which this path's stamp has moved.
    fn upset(&self, sighted: &Sighted, then: Found) -> Misread {
        let upsets = &mut *self.upsets.lock().unwrap();
        if upsets.len() < MOST_UPSETS && !upsets.contains(&then) {
            upsets.push(then);
        }
        if upsets.len() < MOST_UPSETS {
            let path = sighted.path.display();
            return Misread::Unsteady(format!("{path} was written or touched while it was in use"));
        }
        Misread::Refused(format!(
            "{} keeps being written or touched while kernels read it: leave it alone during the job, \
             or send a copy with --broadcast",
            sighted.path.display()
        ))
    }

    /// Has the log admit the findings.
    async fn report(
        &self,
        context: &Context,
        Findings { news, mut is_partial }: Findings,
    ) -> Result<(), Misread> {
        let (has_reported, was_partial, mut known) = {
            let admitted = self.admitted.lock().unwrap();
            (admitted.has_reported, admitted.is_partial, admitted.paths.len())
        };
        let blank = Report { host: context.hello.address.ip().to_string(), ..Report::default() };
        let (mut reports, mut bytes) = (vec![blank.clone()], 0);
        for entry in news.iter().filter(|entry| entry.earlier != Some(entry.state)) {
            if entry.earlier.is_none()
                && entry.rule != Rule::Everywhere
                && known >= entry.rule.most_uses()
            {
                is_partial = true;
                continue;
            }
            known += 1;
            bytes += entry.sighted.path.as_os_str().len() + size_of::<State>();
            if bytes > MOST_REPORT_BYTES {
                reports.push(blank.clone());
                bytes = 0;
            }
            let report = reports.last_mut().expect("there is one from the start");
            report
                .listings
                .extend(entry.listing.clone().map(|names| (entry.uses[0].0.clone(), names)));
            for (used, state) in &entry.uses {
                report.uses.insert(used.clone(), (*state, entry.rule));
                report.changed.extend(entry.earlier.map(|_| used.clone()));
            }
        }
        if !has_reported {
            reports[0]
                .uses
                .insert(Use::of_site_variables(), (self.site_variables, Rule::Unchanged));
        }
        reports[0].is_partial = is_partial && !was_partial;
        for report in reports.into_iter().filter(|report| !has_reported || *report != blank) {
            match ask(context, &self.reader, report).await {
                Verdict::Admitted => {}
                Verdict::Excluded(used, why) => {
                    let cause = news
                        .into_iter()
                        .find(|entry| entry.uses.iter().any(|(own, _)| *own == used));
                    let exclusion = |News { sighted, found, .. }| Exclusion {
                        sighted,
                        found,
                        why: why.clone(),
                    };
                    *self.exclusion.lock().unwrap() = cause.map(exclusion);
                    return Err(Misread::Refused(why));
                }
                Verdict::Ask(_) | Verdict::Void => {
                    return Err(Misread::Unsteady("the job has ended".into()));
                }
            }
        }
        let admitted = &mut *self.admitted.lock().unwrap();
        admitted.has_reported = true;
        admitted.is_partial |= is_partial;
        admitted.paths.extend(news.into_iter().map(|it| (it.sighted, (it.found, it.state))));
        Ok(())
    }
}

/// Asks for as long as the node has the job. A rank launcher drops the future when it ends.
async fn ask(context: &Context, reader: &Reader, report: Report) -> Verdict {
    let call = Call::Read(reader.job, report);
    let mut backoff = Backoff::default();
    while reader.ranks_view.is_some() || context.job(reader.job).is_some() {
        if let Some(verdict) = ask_gateways(context, &call).await {
            return verdict;
        }
        backoff.pause().await;
    }
    Verdict::Void
}

/// The first answer from all the site's gateways, since any may be frozen. Each that is asked costs
/// the log an entry, so the leader has a head start.
async fn ask_gateways(context: &Context, call: &Call) -> Option<Verdict> {
    let (site, config) = (context.fabric.peer().site, context.fabric.config());
    let gateways = config.gateways().map(|(peer, _)| peer).filter(|peer| peer.site == site);
    let leader = *context.leader.lock().unwrap();
    let ask = |gateway| {
        Box::pin(async move {
            if leader.is_some_and(|leader| leader != gateway) {
                tokio::time::sleep(HEAD_START).await;
            }
            let asking = context
                .connections
                .ask_patiently::<Option<Verdict>>(Machine::Gateway(gateway), call);
            asking.await.ok().flatten().ok_or(())
        })
    };
    Some(futures::future::select_ok(Vec::from_iter(gateways.map(ask))).await.ok()?.0)
}

/// What this user's kernel would find now.
pub async fn present(
    context: Arc<Context>,
    user: Peer,
    kernel: Kernel,
    uses: Vec<Use>,
) -> Option<Present> {
    blocking(move || {
        context.search_for_a_sandbox();
        let scope = Scope::new(&context, user.user(), &kernel, false);
        let state_of = |used: &Use| match *used == Use::of_site_variables() {
            true => Ok(states::of_site_variables(&context)),
            false => context.digests.state_of(used, &scope),
        };
        uses.iter().map(|used| state_of(used).ok()).collect()
    })
    .await
}

/// Where this user's kernel would now find something else than a job's work has.
pub async fn differences(context: Arc<Context>, comparison: Comparison) -> Option<Differences> {
    blocking(move || {
        let Comparison { user, kernel, allows_site_builds, expected } = comparison;
        context.search_for_a_sandbox();
        let scope = Scope::new(&context, user.user(), &kernel, allows_site_builds);
        // What is expected in a `writable` folder is an input.
        let is_compared = |sighted: Sighted| {
            matches!(scope.rule_for(&sighted, sighted.find()), Rule::Everywhere | Rule::Mark)
        };
        let mut differences = Differences::new();
        for Expected { used, contents, is_own } in expected {
            let state = context.digests.state_of(&used, &scope).ok()?;
            if state.contents == contents {
                continue;
            } else if states::sighted_by(&used, &scope).is_none_or(is_compared) {
                differences.insert(used, state);
            } else if !is_own && contents.is_some() {
                // A site cannot speak for others where it has a file of its own, any more than if it had none.
                differences.insert(used, State::default());
            }
        }
        Some(differences)
    })
    .await
}
