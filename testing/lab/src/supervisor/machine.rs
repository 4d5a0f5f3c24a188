//! One emulated host. It is a thread of the supervisor with its own network, mounts, hostname and
//! process table, and whatever that thread starts inherits them.

use std::{
    env,
    ffi::OsString,
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::process::CommandExt},
    path::Path,
    process::{Command, Stdio},
    sync::{Arc, mpsc},
    thread,
};

use anyhow::{Context, Result};
use gridspan_model::Role;
use nix::{
    mount::{MsFlags, mount},
    sched::{CloneFlags, unshare},
    sys::signal::{SigHandler, Signal, signal},
    unistd::{Pid, sethostname},
};

use super::{
    isolation::{Capability, drop_capabilities, mount_fresh},
    network::Router,
};
use crate::{Folder, Host, Options};

/// With this many nodes for each core, a thread may wait a tenth of a second for its turn.
const CROWDED_NODES_PER_CORE: usize = 32;
const LOWEST_PRIORITY: libc::c_int = 19;

type Task = Box<dyn FnOnce() + Send>;

pub(super) struct Machine {
    tasks: mpsc::Sender<Task>,
}

impl Machine {
    pub(super) fn new() -> Self {
        let (tasks, queue) = mpsc::channel::<Task>();
        thread::spawn(move || queue.into_iter().for_each(|task| task()));
        Self { tasks }
    }

    /// Does `work` on the host, and returns a way to wait for it.
    fn begin<T: Send + 'static, W: FnOnce() -> T + Send + 'static>(
        &self,
        work: W,
    ) -> impl FnOnce() -> T + use<T, W> {
        let (sender, outcome) = mpsc::channel();
        self.tasks
            .send(Box::new(move || drop(sender.send(work()))))
            .expect("the thread never ends");
        move || outcome.recv().expect("the thread never ends")
    }

    /// The outcome is the host's first process.
    pub(super) fn boot(
        &self,
        host: Host,
        router: Arc<Router>,
        folder: Folder,
        options: Arc<Options>,
    ) -> impl FnOnce() -> Result<Pid> + use<> {
        self.begin(move || {
            router.plug_in(&host, &options)?;
            unshare(CloneFlags::CLONE_NEWNS | CloneFlags::CLONE_NEWUTS | CloneFlags::CLONE_NEWIPC)?;
            sethostname(host.hostname())?;
            lower_priority_if_crowded(&host, &options);
            hide_other_hosts(&host, &folder).context("cannot mount a host's folders")?;
            if let Some(mib) = options.disk_mib {
                mount_small_disk(&host, &folder, &options, mib)?;
            }
            let init = start_init().context("cannot give a host its own process table")?;
            use Capability::*;
            drop_capabilities(&[SystemAdministration, NetworkAdministration, Priority])?;
            Ok(init)
        })
    }

    pub(super) fn spawn(&self, mut command: Command) -> io::Result<Pid> {
        self.begin(move || command.spawn().map(|child| Pid::from_raw(child.id() as i32)))()
    }

    pub(super) fn run(&self, mut command: Command) -> io::Result<std::process::ExitStatus> {
        self.begin(move || command.status())()
    }
}

/// Whether the lab has so many nodes that gateways and replicas need a higher priority. Real ones
/// have machines of their own; among thousands of busy ranks they would wait seconds for a core,
/// and be taken for dead. Among a few nodes, that priority would starve the nodes and the users.
pub(super) fn is_congested(options: &Options) -> bool {
    let nodes: usize = options.topology.sites.iter().map(|site| site.nodes as usize).sum();
    nodes >= CROWDED_NODES_PER_CORE * thread::available_parallelism().map_or(1, usize::from)
}

fn lower_priority_if_crowded(host: &Host, options: &Options) {
    if host.role == Role::Node && is_congested(options) {
        // SAFETY: touches no memory. On Linux it applies to this thread, and to what it starts.
        unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, LOWEST_PRIORITY) };
    }
}

/// Covers the lab's folder, and shows the host's own parts of it again at their old paths.
fn hide_other_hosts(host: &Host, folder: &Folder) -> Result<()> {
    bind(&folder.hostnames(), Path::new("/etc/hosts"))?;
    // Some programs look for network devices here. Where that is refused they see the machine's.
    let _ = mount_fresh("sysfs", "/sys");
    let visible = [
        folder.export(host.site),
        folder.users(host.site),
        folder.disk(host),
        folder.shared(),
        folder.fault_injection(),
    ];
    let handles = visible.iter().map(File::open).collect::<io::Result<Vec<_>>>()?;
    mount_fresh("tmpfs", &folder.world())?;
    for (path, handle) in visible.iter().zip(handles) {
        fs::create_dir_all(path)?;
        bind(Path::new(&format!("/proc/self/fd/{}", handle.as_raw_fd())), path)?;
    }
    Ok(())
}

fn mount_small_disk(host: &Host, folder: &Folder, options: &Options, mib: u32) -> Result<()> {
    let (disk, size) = (folder.small_disk(host), format!("size={mib}m"));
    fs::create_dir_all(&disk)?;
    mount(Some("tmpfs"), &disk, Some("tmpfs"), MsFlags::empty(), Some(size.as_str()))?;
    let members = options.members().into_iter().filter(|member| member.host == *host);
    let folders = members.map(|member| folder.data(&member)).chain([folder.host_data(host)]);
    for (number, target) in folders.enumerate() {
        let source = disk.join(number.to_string());
        [&source, &target].into_iter().try_for_each(fs::create_dir_all)?;
        bind(&source, &target)?;
    }
    Ok(())
}

fn bind(source: &Path, target: &Path) -> nix::Result<()> {
    mount(Some(source), target, None::<&str>, MsFlags::MS_BIND, None::<&str>)
}

/// Starts the host's first process, which only has to exist, and to reap orphans by ignoring
/// SIGCHLD.
fn start_init() -> Result<Pid> {
    unshare(CloneFlags::CLONE_NEWPID)?;
    let mut init = Command::new("sleep");
    init.arg("infinity").stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    // SAFETY: two system calls, which neither allocate nor lock.
    unsafe {
        init.pre_exec(|| {
            signal(Signal::SIGCHLD, SigHandler::SigIgn)?;
            Ok(mount_fresh("proc", "/proc")?)
        })
    };
    let init = Pid::from_raw(init.spawn()?.id() as i32);
    scatter_process_ids()?;
    Ok(init)
}

/// Hosts share `/tmp` and `/dev/shm`, where programs name files after their process ids, so each host
/// starts counting at a place of its own. A kernel that does not allow it leaves them at 2.
fn scatter_process_ids() -> Result<()> {
    let script = "cd /proc/sys/kernel && echo $(($0 % $(cat pid_max))) >ns_last_pid";
    let mut shell = Command::new("sh");
    shell
        .args(["-c", script, &rand::random::<u32>().to_string()])
        .stderr(Stdio::null())
        .status()?;
    Ok(())
}

/// `$PATH`, with the folder of `program` in front.
pub(crate) fn search_path(program: &Path) -> Result<OsString> {
    let inherited = env::var_os("PATH").unwrap_or_else(|| "/usr/bin:/bin".into());
    let first = program.parent().map(Path::to_path_buf);
    Ok(env::join_paths(first.into_iter().chain(env::split_paths(&inherited)))?)
}
