//! One lab, its users, the faults that are injected, and the verdict.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
};

use anyhow::{Result, ensure};
use gridspan_checkers::{Answer, Outage, OutageKind, State};
use gridspan_lab::{FaultInjection, Folder, Lab, Options, Status};
use gridspan_model::{
    Peer, Role, Site,
    workload::{Action, Event, Victim},
};
use gridspan_nemesis::{Counts, Fault, partition_outage};
use tempfile::TempDir;
use walkdir::WalkDir;

use crate::{
    Record, Records, User,
    campaign::count_calls,
    job::TestJob,
    load::{self, Size},
    wait_until,
};

/// How many of the sites have a busy user. Together they keep every node at work.
const BUSY_USERS: usize = 3;

/// A lab with a user at each site, and the history of their calls and of its outages.
pub struct Trial {
    pub lab: Arc<Lab>,
    pub fault_injection: FaultInjection,
    /// Set by a script that breaks a disk, since a daemon whose disk fails is meant to stop.
    pub may_crash: AtomicBool,
    users: BTreeMap<String, User>,
    record: Arc<Record>,
    faults: Mutex<Vec<Outage>>,
    counts: Mutex<Counts>,
    serial: AtomicU64,
    root: TempDir,
}

impl Trial {
    pub fn up(mut options: Options) -> Result<Self> {
        let root = options.temporary_root("gridspan-faults-")?;
        let fault_injection = FaultInjection::install(root.path(), &mut options)?;
        let lab = Arc::new(Lab::up(Folder::new(root.path())?, options)?);
        let record = Arc::new(Record::append_to(&lab.folder().logs().join(RECORD), 0.0)?);
        let user = |site: Site| {
            let (lab, folder, record) = (lab.clone(), lab.dir(site), record.clone());
            let gridspan = Box::new(move || {
                let mut command = lab.gridspan(site);
                // A planted bug may be in the client.
                let variables = lab.options().environment.iter().cloned();
                command.envs(variables.filter(|(name, _)| name == "GRIDSPAN_PLANT"));
                command
            });
            (site.to_string(), User { site: site.to_string(), gridspan, folder, record })
        };
        let users = lab.options().sites().map(user).collect();
        let (faults, counts, serial, may_crash) = Default::default();
        Ok(Self { lab, fault_injection, may_crash, users, record, faults, counts, serial, root })
    }

    /// Runs the script under load, heals everything, and demands that every promise was kept.
    pub fn run(self, script: impl FnOnce(&Self) -> Result<()>) -> (Counts, Result<()>) {
        let outcome = self.under_load(script).and_then(|()| self.settle());
        let verdict = self.judge();
        let outcome = outcome.and(verdict).map_err(|error| match self.keep_evidence() {
            Ok(kept) => error.context(format!("the logs and the record are in {}", kept.display())),
            Err(_) => error,
        });
        let Self { lab, users, counts, root, .. } = self;
        drop((users, lab, root));
        (counts.into_inner().unwrap(), outcome)
    }

    fn under_load(&self, script: impl FnOnce(&Self) -> Result<()>) -> Result<()> {
        let (stop, seed) = (&AtomicBool::new(false), self.lab.options().seed);
        thread::scope(|scope| {
            let busy = self.users.values().rev().take(BUSY_USERS).zip(seed << 8..);
            let busy = Vec::from_iter(busy.map(|(user, seed)| {
                scope.spawn(move || load::work(user, &user.site, Size::SMALL, seed, stop))
            }));
            let outcome = script(self);
            let healed = self.heal();
            stop.store(true, Relaxed);
            let loads: Result<()> = busy.into_iter().try_for_each(|user| user.join().unwrap());
            outcome.and(healed).and(loads)
        })
    }

    pub fn user(&self, site: &str) -> &User {
        &self.users[site]
    }

    pub fn sites(&self) -> Vec<&str> {
        self.users.keys().map(String::as_str).collect()
    }

    pub fn hosts(&self, role: Role) -> Vec<Peer> {
        let hosts = self.lab.options().all_hosts().filter(|host| host.role == role);
        hosts.map(|host| host.peer()).collect()
    }

    pub fn new_id(&self, stem: &str) -> String {
        format!("{stem}-{}", self.serial.fetch_add(1, Relaxed))
    }

    /// A job that is ready to be submitted at the site.
    pub fn small_job(&self, site: &str) -> Result<TestJob> {
        let spec = TestJob::new(&self.new_id("small"), 12, Some(256), 0.02);
        self.user(site).prepare(&spec).map(|()| spec)
    }

    /// Applies the event whose keys are given, such as `do = 'kill', what = 'scheduler'`.
    pub fn inject(&self, keys: &str) -> Result<Vec<Peer>> {
        self.inject_knowing(keys, None)
    }

    /// As [`Self::inject`]. A recent status saves the time that it takes to ask who leads.
    pub fn inject_knowing(&self, keys: &str, leaders: Option<&Status>) -> Result<Vec<Peer>> {
        let event = Event::parse(&format!("{{ {keys} }}"), &self.lab.options().topology)?;
        let victims = self.apply(&event, leaders)?;
        self.counts().add_action(&event.action);
        Ok(victims)
    }

    /// Applies the event, and records the outages that it causes for the checkers.
    pub fn apply(&self, event: &Event, leaders: Option<&Status>) -> Result<Vec<Peer>> {
        let before_s = self.record.now_s();
        let victims = self.lab.apply_knowing(event, leaders)?;
        let (start_s, end_s) = (self.record.now_s(), event.for_s.map(|lasts| before_s + lasts));
        let mut kinds = self.outages(&event.action, &victims);
        kinds.push(OutageKind::Other(format!("{event} hit {victims:?}")));
        let mut faults = self.faults.lock().unwrap();
        // The checkers would take a replica that is hit twice for two replicas.
        let is_new = |kind: &OutageKind| {
            let lasts = |fault: &Outage| fault.end_s.is_none_or(|end_s| end_s > start_s);
            !matches!(kind, OutageKind::ReplicaDown(_))
                || !faults.iter().any(|fault| fault.kind == *kind && lasts(fault))
        };
        kinds.retain(is_new);
        faults.extend(kinds.into_iter().map(|kind| Outage { start_s, end_s, kind }));
        Ok(victims)
    }

    pub fn counts(&self) -> MutexGuard<'_, Counts> {
        self.counts.lock().unwrap()
    }

    /// Counts a fault that was not injected through [`Self::inject`].
    pub fn count(&self, fault: Fault) {
        self.mark_in_history(fault.to_string());
        self.counts().add(fault);
    }

    /// Counts something that is not a fault.
    pub fn note(&self, what: &str) {
        self.mark_in_history(what.into());
        self.counts().note(what, 1);
    }

    fn mark_in_history(&self, what: String) {
        let (start_s, kind) = (self.record.now_s(), OutageKind::Other(what));
        self.faults.lock().unwrap().push(Outage { start_s, end_s: Some(start_s), kind });
    }

    fn outages(&self, action: &Action, victims: &[Peer]) -> Vec<OutageKind> {
        let all = self.lab.options().sites();
        match action {
            Action::Partition { sites, one_way } => {
                vec![partition_outage(&self.lab.options().topology, sites, *one_way)]
            }
            Action::Kill { what: Victim::Site | Victim::All, .. }
            | Action::Pause { what: Victim::Site | Victim::All, .. } => {
                let hit = all.filter(|&site| victims.iter().any(|victim| victim.site == site));
                hit.map(|site| OutageKind::SiteDown(site.to_string())).collect()
            }
            _ => {
                let replicas = victims.iter().filter(|victim| victim.role == Role::Replica);
                replicas.map(|replica| OutageKind::ReplicaDown(replica.site.to_string())).collect()
            }
        }
    }

    /// Undoes every fault, and waits until every process is back in service.
    pub fn heal(&self) -> Result<()> {
        self.undo_all()?;
        let topology = &self.lab.options().topology;
        let mut missing = None;
        let whole = wait_until("the consortium is whole again", || {
            let status = self.lab.status_at(topology.sites[0].name);
            missing =
                status.map_or_else(|error| Some(error.to_string()), |it| it.missing(topology));
            Ok(missing.is_none())
        });
        whole.map_err(|error| error.context(missing.unwrap_or_default()))
    }

    fn undo_all(&self) -> Result<()> {
        let now_s = self.record.now_s();
        for fault in self.faults.lock().unwrap().iter_mut() {
            fault.end_s = Some(fault.end_s.map_or(now_s, |end_s| end_s.min(now_s)));
        }
        for role in [Role::Replica, Role::Gateway, Role::Node] {
            self.fault_injection.stop(&self.hosts(role))?;
            self.fault_injection.offset_clocks(&self.hosts(role), 0)?;
        }
        let heal = Event { at_s: None, when: None, action: Action::Heal {}, for_s: None };
        self.lab.apply(&heal).map(drop)
    }

    pub fn records(&self) -> Result<Records> {
        Records::read(&[self.lab.folder().logs().join(RECORD)])
    }

    fn settle(&self) -> Result<()> {
        let specs = self.records()?.specs;
        thread::scope(|scope| {
            let share = |(index, user): (usize, &'_ User)| -> Result<()> {
                let mut mine = specs.iter().skip(index).step_by(self.users.len());
                mine.try_for_each(|spec| user.settle(&spec.id))
            };
            let users = self.users.values().enumerate();
            let users = Vec::from_iter(users.map(|user| scope.spawn(move || share(user))));
            users.into_iter().try_for_each(|user| user.join().unwrap())
        })?;
        let mut left = None;
        let clean = wait_until("the scratch data is removed", || {
            left = self.leftover()?;
            Ok(left.is_none())
        });
        clean.map_err(|error| error.context(format!("{left:?} is left")))?;
        let crashes = self.lab.crashes()?;
        ensure!(crashes.is_empty() || self.may_crash.load(Relaxed), "crashed: {crashes:?}");
        Ok(())
    }

    /// The replicas keep the partials of a job that has failed or was cancelled, and those of the
    /// latest job of the trial's series, and nothing else.
    fn leftover(&self) -> Result<Option<PathBuf>> {
        let Records { specs, calls, .. } = self.records()?;
        let latest = specs.iter().rfind(|spec| spec.survey.as_ref().is_some_and(|it| it.is_series));
        let kept = calls.into_iter().filter_map(|call| match call.answer {
            Answer::Job { number, .. } if latest.is_some_and(|spec| spec.id == call.job) => number,
            Answer::Job { number, state: Some(State::Failed(_) | State::Cancelled) } => number,
            _ => None,
        });
        let kept: Vec<_> = kept.map(|number| format!("partials/{number}")).collect();
        let is_kept =
            |path: &Path| path.parent().is_some_and(|it| kept.iter().any(|k| it.ends_with(k)));
        let folder = self.lab.folder();
        let folders = self.lab.processes()?.into_iter().flat_map(|process| {
            let (data, shared) =
                (folder.data(&process.member), folder.host_data(&process.member.host));
            [data.join("scratch"), data.join("partials"), shared.join("jobs")]
        });
        let entries = folders.flat_map(WalkDir::new).flatten();
        let mut entries = entries.filter(|entry| !is_kept(entry.path()));
        Ok(entries.find(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()))
    }

    fn judge(&self) -> Result<()> {
        let (records, topology) = (self.records()?, &self.lab.options().topology);
        let replicas = self.hosts(Role::Replica).iter().map(|it| it.site.to_string()).collect();
        let links = topology.links.iter().map(|link| link.between.map(|site| site.to_string()));
        let faults = self.faults.lock().unwrap().clone();
        count_calls(&mut self.counts(), &records);
        let violations = records.judge(replicas, links.collect(), faults);
        ensure!(violations.is_empty(), "{}", violations.join("\n"));
        Ok(())
    }

    fn keep_evidence(&self) -> Result<PathBuf> {
        let kept = TempDir::with_prefix("gridspan-logs-")?.keep();
        self.lab.save_logs(&kept)?;
        write_faults(&kept.join("faults.jsonl"), &self.faults.lock().unwrap())?;
        Ok(kept)
    }
}

const RECORD: &str = "record.jsonl";

fn write_faults(path: &Path, faults: &[Outage]) -> Result<()> {
    let lines: Result<Vec<_>, _> = faults.iter().map(serde_json::to_string).collect();
    Ok(fs::write(path, lines?.join("\n"))?)
}
