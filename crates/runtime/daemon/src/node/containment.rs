//! What users' programs may do on this node.

use std::{
    env, fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use gridspan_executor::sandbox::{Limits, Policy};
use gridspan_model::{Capacity, User, destination::Destination};
use gridspan_storage::{
    base::{CREDENTIALS, secrets_in_export},
    exports,
};
use tokio::time::sleep;

use super::Context;
use crate::{health, tasks::blocking};

/// How soon kernels that start obey a change of an export's rules.
const RULES_INTERVAL: Duration = Duration::from_secs(1);

/// Enough for a compiler, or for libraries that each start a thread for every core that they see.
const TASKS: u64 = 2048;
const TASKS_PER_CORE: u64 = 64;

/// Unless the operator says otherwise, one sandbox may fill this part of the disk's free space.
const PARTS_OF_SCRATCH: u64 = 2;

/// The devices in `/dev`, by the start of their names, that only a job which asks for GPUs has.
const GPU_DEVICES: [&str; 5] = ["nvidia", "dri", "kfd", "dxg", "gdrdrv"];
/// Those that only MPI ranks have: the site's fabric, and helpers for shared memory.
const FABRIC_DEVICES: [&str; 5] = ["infiniband", "hfi1", "cxi", "xpmem", "knem"];

/// What an installation keeps beside its `bin`.
const BESIDE_PROGRAMS: [&str; 8] =
    ["lib", "lib64", "libexec", "include", "share", "etc", "pyvenv.cfg", "conda-meta"];

impl Context {
    /// The same as [`Self::policy`], for MPI ranks.
    pub fn policy_for_ranks(&self, user: User, scratch: PathBuf, demand: Capacity) -> Policy {
        let mut policy = Policy { has_ranks: true, ..self.policy(user, scratch, demand) };
        policy.writable.extend(devices(&FABRIC_DEVICES));
        policy
    }

    /// For a user's programs that take `demand` of the node, and have their sandbox's folder in
    /// `scratch`.
    pub fn policy(&self, user: User, scratch: PathBuf, demand: Capacity) -> Policy {
        let (config, mut readable) = (&self.home.config.node, self.installed_software());
        let closed = self.exports_closed_to(user);
        let open = self.home.config.exports.iter().filter(|export| !closed.contains(export));
        let exports = Vec::from_iter(open.cloned());
        readable.extend(exports.iter().chain(&config.readable).cloned());
        let free_bytes = health::free_bytes(&self.scratch)
            .map(|now| now.max(self.hello.resources.scratch_bytes));
        let scratch_bytes = config.scratch_limit_mib.map(|mib| mib.saturating_mul(1 << 20));
        let mut writable = config.writable.clone();
        if demand.gpu_parts > 0 {
            writable.extend(devices(&GPU_DEVICES));
            readable.push("/run/nvidia-persistenced".into());
        }
        let mut destinations = config.network.clone();
        if !destinations.is_empty() {
            destinations.extend(name_servers());
        }
        Policy {
            isolation: self.isolation,
            scratch,
            hidden: self.secrets().into_iter().chain(closed).collect(),
            keys: exports.iter().flat_map(|export| secrets_in_export(export)).collect(),
            readable,
            exports,
            writable,
            writes_to_host: !config.writable.is_empty(),
            destinations,
            limits: Limits {
                memory_bytes: Some(demand.memory_bytes).filter(|&bytes| bytes > 0),
                tasks: config.task_limit.or(Some(TASKS + TASKS_PER_CORE * u64::from(demand.cores))),
                scratch_bytes: scratch_bytes.or(free_bytes.map(|bytes| bytes / PARTS_OF_SCRATCH)),
            },
            cgroups: self.cgroups.clone().ok(),
            ..Policy::default()
        }
    }

    /// The exports that the user may not read, by their own rules or those of any above. It blocks.
    pub fn exports_closed_to(&self, user: User) -> Vec<PathBuf> {
        let (all, here) = (&self.home.config.exports, self.home.credentials.peer().site);
        let admits = |export: &PathBuf| {
            let real = export.canonicalize().unwrap_or_else(|_| export.clone());
            exports::rules_at(all, &real).is_ok_and(|it| it.is_none_or(|it| it.admits(user, here)))
        };
        all.iter().filter(|export| !admits(export)).cloned().collect()
    }

    /// What stays hidden even within a folder that is shown: the node's key, and all jobs' files.
    pub fn secrets(&self) -> Vec<PathBuf> {
        let options = &self.options;
        let mut secrets =
            vec![options.home.clone(), options.data.clone(), options.host_data.clone()];
        secrets.extend(self.host.memory().map(PathBuf::from));
        secrets.extend(env::home_dir().iter().flat_map(|it| CREDENTIALS.map(|name| it.join(name))));
        secrets.extend(self.home.config.node.hidden.iter().cloned());
        secrets.extend(self.cache.folders().iter().cloned());
        secrets
    }

    /// Gridspan's own program and libraries, and the software on the paths that the operator has
    /// given the node.
    fn installed_software(&self) -> Vec<PathBuf> {
        let file = self.options.kernel_environment.as_ref();
        let text = file.and_then(|it| fs::read_to_string(it).ok()).unwrap_or_default();
        let folders_of = |name: &str| {
            let in_file = text.lines().filter_map(|it| it.strip_prefix(name)?.strip_prefix('='));
            let lists = in_file.map(Into::into).chain(env::var_os(name));
            Vec::from_iter(lists.flat_map(|list| Vec::from_iter(env::split_paths(&list))))
        };
        let mut found = Vec::from_iter(folders_of("PATH").iter().flat_map(|it| installation(it)));
        found.extend(["LD_LIBRARY_PATH", "PYTHONPATH"].into_iter().flat_map(folders_of));
        if let Ok(program) = env::current_exe() {
            let libraries = [program.with_file_name(""), program.with_file_name("../lib")];
            found.extend(libraries.iter().flat_map(|it| entries_named(it, &["libgridspan"])));
            found.push(program);
        }
        // A path may name a folder that holds far more than software.
        let homes = Vec::from_iter(env::home_dir().into_iter().chain([self.options.home.clone()]));
        let homes = Vec::from_iter(homes.iter().flat_map(fs::canonicalize));
        let holds_no_home = |real: PathBuf| !homes.iter().any(|home| home.starts_with(&real));
        found.retain(|path| path.is_absolute() && path.canonicalize().is_ok_and(holds_no_home));
        found.sort();
        found.dedup();
        found
    }

    /// Kernels of jobs that have ended may not wait beside other work. Where sandboxes do not keep
    /// users apart, neither may any long-lived kernel wait beside another user's programs.
    pub fn make_way_for(&self, is_welcome: impl Fn(&super::NodeJob) -> bool) {
        self.warm.make_way();
        if !self.isolation.isolates_users() {
            for job in self.jobs.lock().unwrap().values().filter(|job| !is_welcome(job)) {
                job.runner
                    .lock()
                    .unwrap()
                    .iter()
                    .for_each(|(_, _, runner)| runner.stop_idle_kernels());
            }
        }
    }
}

/// Gives up the sandboxes that were made under earlier rules of the exports, so that kernels which
/// start from now on see what the rules now allow. Chunks do not wait for it, since a disk may hang.
pub async fn follow_export_rules(context: Arc<Context>) {
    loop {
        sleep(RULES_INTERVAL).await;
        let mut users = context.warm.owners();
        users.extend(context.jobs.lock().unwrap().values().map(|job| job.owner));
        for user in users {
            let own = context.clone();
            let closed = blocking(move || own.exports_closed_to(user)).await;
            let mut jobs = Vec::from_iter(context.jobs.lock().unwrap().values().cloned());
            jobs.retain(|job| job.owner == user);
            for job in jobs {
                let outdated = job.runner.lock().unwrap().take_if(|(_, then, _)| *then != closed);
                outdated.inspect(|(_, _, runner)| runner.stop_idle_kernels());
            }
            context.warm.stop_outdated(user, &closed);
        }
    }
}

/// A folder of programs, and what they need from around it.
fn installation(programs: &Path) -> Vec<PathBuf> {
    let mut found = vec![programs.to_owned()];
    let Some(prefix) = programs.parent() else { return found };
    if programs.ends_with("shims") {
        // A version manager such as pyenv keeps the real programs beside these.
        found.push(prefix.to_owned());
    } else if programs.ends_with("bin") {
        // An account's own `share` and `etc` hold its data, and often its keys.
        let is_accounts =
            env::home_dir().is_some_and(|it| prefix == it) || prefix.ends_with(".local");
        let is_software = |name: &&str| !(is_accounts && ["share", "etc"].contains(name));
        found.extend(BESIDE_PROGRAMS.into_iter().filter(is_software).map(|name| prefix.join(name)));
        // A virtual environment's interpreter is a link to that of another installation.
        let settings = fs::read_to_string(prefix.join("pyvenv.cfg")).unwrap_or_default();
        let base = settings.lines().find_map(|line| line.strip_prefix("home = ")).map(Path::new);
        found.extend(base.into_iter().flat_map(|it| {
            [it.to_owned(), it.with_file_name("lib"), it.with_file_name("include")]
        }));
    }
    found
}

fn devices(starts: &[&str]) -> Vec<PathBuf> {
    entries_named("/dev".as_ref(), starts)
}

/// The entries of a folder whose names start in one of these ways.
fn entries_named(folder: &Path, starts: &[&str]) -> Vec<PathBuf> {
    let is_wanted = |entry: &fs::DirEntry| {
        starts.iter().any(|start| entry.file_name().to_string_lossy().starts_with(start))
    };
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter(is_wanted).map(|entry| entry.path()).collect()
}

/// A program that may reach a server must be able to look its name up.
fn name_servers() -> Vec<Destination> {
    let settings = fs::read_to_string("/etc/resolv.conf").unwrap_or_default();
    let hosts = settings.lines().filter_map(|line| line.strip_prefix("nameserver"));
    hosts.filter_map(|host| format!("[{}]:53", host.trim()).parse().ok()).collect()
}
