//! What users' programs may do on this node.

use std::{
    env, fs,
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use gridspan_daemon::health;
use gridspan_executor::sandbox::{Limits, Policy};
use gridspan_model::{Capacity, User, destination::Destination, export};
use gridspan_storage::{base::CREDENTIALS, exports, real_paths::real_path};

use super::Context;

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

/// What stands above an export in a `writable` folder, in the place of rules that nobody has written.
const NO_RULES: &str = "# Rules in this file hold for the exports below this folder.\n\
    # Gridspan has made it so that no job can. You may edit or replace it.\n";

impl Context {
    /// The same as [`Self::policy`], for MPI ranks.
    pub fn policy_for_ranks(&self, user: User, scratch: PathBuf, demand: Capacity) -> Policy {
        let mut policy = Policy { has_ranks: true, ..self.policy(user, scratch, demand) };
        policy.writable.extend(devices(&FABRIC_DEVICES));
        policy
    }

    /// For a user's programs that take `demand` of the node, and have their sandbox's folder in
    /// `scratch`. It goes by the last [search](Self::search_for_a_sandbox), and blocks.
    pub fn policy(&self, user: User, scratch: PathBuf, demand: Capacity) -> Policy {
        let (config, mut readable) = (&self.home.config.node, self.installed_software());
        self.make_missing_exports();
        // Other hosts may keep keys or a cache on a shared disk, and not know that this node shows it.
        let finds = self.searches.finds();
        let closed = self.closed_to(user, &finds);
        let open = self.home.config.exports.iter().filter(|export| !closed.contains(export));
        let exports = Vec::from_iter(open.cloned());
        readable.extend(exports.iter().chain(&config.readable).cloned());
        readable.extend(self.rules_within_reach());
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
            keys: Vec::from_iter(finds.secrets),
            has_listed_folders: !config.readable.is_empty(),
            anchored: readable.iter().chain(&config.writable).cloned().collect(),
            readable,
            exports,
            writable,
            common: config.writable.clone(),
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

    /// The files of rules that lie above an export and in a `writable` folder. Those that are missing
    /// are made, since a sandbox can guard only a name that exists.
    fn rules_within_reach(&self) -> Vec<PathBuf> {
        let real = |paths: &[PathBuf]| Vec::from_iter(paths.iter().flat_map(real_path));
        let writable = real(&self.home.config.node.writable);
        if writable.is_empty() {
            return Vec::new();
        }
        let (exports, secrets) = (real(&self.home.config.exports), real(&self.secrets()));
        let is_in = |path: &Path, all: &[PathBuf]| all.iter().any(|it| path.starts_with(it));
        let folders = exports.iter().flat_map(|it| it.ancestors());
        let folders = folders
            .filter(|it| is_in(it, &writable) && !is_in(it, &exports) && !is_in(it, &secrets));
        let files = Vec::from_iter(folders.map(|it| it.join(export::FILE_NAME)));
        for file in files.iter().filter(|it| it.symlink_metadata().is_err()) {
            // Where the node cannot make it, its kernels cannot either.
            let _ = write_no_rules(file);
        }
        files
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

    /// Where the node keeps what belongs to jobs.
    pub fn jobs_folders(&self) -> Vec<PathBuf> {
        let mut folders = vec![self.scratch.clone(), self.options.host_data.clone()];
        folders.extend(self.host.memory().map(PathBuf::from));
        folders.extend(self.cache.folders().iter().cloned());
        folders
    }

    /// The folders of programs, of libraries and of Python's modules that the operator has given the node.
    pub fn search_paths(&self) -> [Vec<PathBuf>; 3] {
        let file = self.options.kernel_environment.as_ref();
        let text = file.and_then(|it| fs::read_to_string(it).ok()).unwrap_or_default();
        let folders_of = |name: &str| {
            let in_file = text.lines().filter_map(|it| it.strip_prefix(name)?.strip_prefix('='));
            let lists = in_file.map(Into::into).chain(env::var_os(name));
            Vec::from_iter(lists.flat_map(|list| Vec::from_iter(env::split_paths(&list))))
        };
        ["PATH", "LD_LIBRARY_PATH", "PYTHONPATH"].map(folders_of)
    }

    /// Gridspan's own program and libraries, and the software on the search paths.
    fn installed_software(&self) -> Vec<PathBuf> {
        let [programs, libraries, modules] = self.search_paths();
        let mut found = Vec::from_iter(programs.iter().flat_map(|it| installation(it)));
        for base in programs.iter().filter_map(|it| self.base_of_environment(it)) {
            found.extend([base.with_file_name("lib"), base.with_file_name("include"), base]);
        }
        found.extend(libraries.into_iter().chain(modules));
        if let Ok(program) = env::current_exe() {
            let libraries = [program.with_file_name(""), program.with_file_name("../lib")];
            found.extend(libraries.iter().flat_map(|it| entries_named(it, &["libgridspan"])));
            found.push(program);
        }
        // A path may name a folder that holds far more than software.
        let homes = Vec::from_iter(env::home_dir().into_iter().chain([self.options.home.clone()]));
        let homes = Vec::from_iter(homes.iter().flat_map(real_path));
        let holds_no_home = |real: PathBuf| !homes.iter().any(|home| home.starts_with(&real));
        found.retain(|path| path.is_absolute() && real_path(path).is_ok_and(holds_no_home));
        found.sort();
        found.dedup();
        found
    }

    /// A virtual environment's interpreter is a link to that of another installation. This is that
    /// one's folder of programs. Settings that a kernel could have written name nothing.
    fn base_of_environment(&self, programs: &Path) -> Option<PathBuf> {
        let file = programs.ends_with("bin").then(|| programs.with_file_name("pyvenv.cfg"))?;
        let is_trusted = !exports::names(&self.home.config.node.writable, &file);
        let settings = is_trusted.then(|| exports::read_settings(&file))?.ok()?;
        settings.lines().find_map(|line| line.strip_prefix("home = ")).map(PathBuf::from)
    }

    /// Kernels of jobs that have ended must leave room for other work. Where sandboxes do not keep
    /// users apart, neither may any long-lived kernel wait beside another user's programs.
    pub fn make_way_for(&self, is_welcome: impl Fn(&super::NodeJob) -> bool) {
        self.warm.make_way(self);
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
    }
    found
}

/// The file appears whole and readable, since rules that a host cannot read allow nothing.
fn write_no_rules(path: &Path) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
    file.write_all(NO_RULES.as_bytes())?;
    file.as_file().set_permissions(fs::Permissions::from_mode(0o644))?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    Ok(())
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
