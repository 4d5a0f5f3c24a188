//! Where a lab keeps what. All of it lies in one subfolder, `world`, which is the only thing that
//! the lab ever deletes.

use std::{
    env,
    fmt::Display,
    fs::{self, File, TryLockError},
    hash::{DefaultHasher, Hash, Hasher},
    io::ErrorKind,
    os::{fd::AsRawFd, unix::fs::DirBuilderExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use gridspan_model::Site;
use gridspan_model::UserName;
use nix::{
    sys::signal::{Signal, kill},
    unistd::{Pid, getuid},
};

use crate::{Host, Member, Options};

/// The folder of one lab, and the paths of everything in it.
#[derive(Clone, Debug)]
pub struct Folder {
    root: PathBuf,
}

impl Folder {
    pub const VARIABLE: &str = "GRIDSPAN_LAB";

    pub fn new(root: impl AsRef<Path>) -> Result<Self> {
        let root = root.as_ref();
        Ok(Self { root: root.canonicalize().or_else(|_| std::path::absolute(root))? })
    }

    /// The folder that `$GRIDSPAN_LAB` names, if it names one.
    pub fn chosen() -> Option<PathBuf> {
        env::var_os(Self::VARIABLE).filter(|root| !root.is_empty()).map(PathBuf::from)
    }

    pub fn from_environment() -> Result<Self> {
        let usual = || env::temp_dir().join(format!("gridspan-lab-{}", getuid()));
        Self::new(Self::chosen().unwrap_or_else(usual))
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub(crate) fn world(&self) -> PathBuf {
        self.root.join("world")
    }

    pub fn logs(&self) -> PathBuf {
        self.world().join("logs")
    }

    pub fn log(&self, member: &Member) -> PathBuf {
        self.logs().join(format!("{}-{}.log", member.peer.site, member.peer.name))
    }

    pub(crate) fn supervisor_log(&self) -> PathBuf {
        self.logs().join("lab.log")
    }

    /// A folder that every host sees and that users' programs can write to, for files that a test
    /// or a benchmark reads. No site exports it.
    pub fn shared(&self) -> PathBuf {
        self.world().join("shared")
    }

    /// The preloaded library and its control files, which every host sees.
    pub(crate) fn fault_injection(&self) -> PathBuf {
        self.world().join("fault-injection")
    }

    pub fn authority(&self) -> PathBuf {
        self.world().join("authority")
    }

    fn site(&self, site: impl Display) -> PathBuf {
        self.world().join("sites").join(site.to_string())
    }

    /// Seen by all of the site's hosts.
    pub fn export(&self, site: impl Display) -> PathBuf {
        self.site(site).join("export")
    }

    pub(crate) fn users(&self, site: Site) -> PathBuf {
        self.site(site).join("users")
    }

    pub fn user_home(&self, site: Site, user: UserName) -> PathBuf {
        self.users(site).join(String::from(user))
    }

    /// Seen by this host alone, as are all the folders below.
    pub fn disk(&self, host: &Host) -> PathBuf {
        self.site(host.site).join("hosts").join(host.name.as_str())
    }

    pub fn host_export(&self, host: &Host) -> PathBuf {
        self.disk(host).join("export")
    }

    pub fn home(&self, host: &Host) -> PathBuf {
        self.disk(host).join("home")
    }

    pub fn small_disk(&self, host: &Host) -> PathBuf {
        self.disk(host).join("small-disk")
    }

    pub fn host_data(&self, host: &Host) -> PathBuf {
        self.disk(host).join("host-data")
    }

    /// What all the hosts have as their file system in memory. It goes with the lab, whose nodes
    /// are given no time to tidy up.
    pub fn host_memory(&self) -> PathBuf {
        let mut hasher = DefaultHasher::new();
        self.root.hash(&mut hasher);
        format!("/dev/shm/gridspan-lab-{:x}", hasher.finish()).into()
    }

    pub fn data(&self, member: &Member) -> PathBuf {
        self.disk(&member.host).join(member.peer.name.as_str())
    }

    pub(crate) fn kernel_environment(&self, member: &Member) -> PathBuf {
        self.data(member).with_extension("env")
    }

    /// Where the earlier state of a data folder is kept.
    pub(crate) fn snapshot_of(&self, data: &Path) -> PathBuf {
        let relative = data.strip_prefix(self.world()).expect("data lies in the lab");
        self.world().join("snapshots").join(relative)
    }

    pub(crate) fn hostnames(&self) -> PathBuf {
        self.world().join("hostnames")
    }

    /// Holds the supervisor's process id, and is locked for as long as any process of the lab lives.
    pub(crate) fn lock(&self) -> PathBuf {
        self.world().join("lock")
    }

    fn options_file(&self) -> PathBuf {
        self.world().join("options.json")
    }

    /// Exists if the lab made the root too, and so should remove it.
    fn made_root_marker(&self) -> PathBuf {
        self.world().join("made-root")
    }

    /// Gives `action` a path to the control socket that is short enough for a socket address.
    pub(crate) fn with_socket<T>(
        &self,
        action: impl FnOnce(String) -> std::io::Result<T>,
    ) -> std::io::Result<T> {
        let world = File::open(self.world())?;
        action(format!("/proc/self/fd/{}/control", world.as_raw_fd()))
    }

    pub(crate) fn options(&self) -> Result<Options> {
        Ok(serde_json::from_slice(&fs::read(self.options_file())?)?)
    }

    /// Clears away what a crashed lab left, and refuses to disturb a running one.
    pub(crate) fn create(&self, options: &Options) -> Result<()> {
        let root = self.root.display();
        if self.is_running() {
            bail!("a lab is already up in {root}: run `gridspan lab down`, or set $GRIDSPAN_LAB");
        }
        self.remove()?;
        let made_root = !self.root.exists();
        fs::create_dir_all(&self.root)
            .and_then(|()| fs::DirBuilder::new().mode(0o700).create(self.world()))
            .with_context(|| format!("cannot make {}", self.world().display()))?;
        File::create(self.lock())?;
        if made_root {
            File::create(self.made_root_marker())?;
        }
        fs::create_dir(self.logs())?;
        fs::create_dir(self.shared())?;
        fs::create_dir(self.fault_injection())?;
        // Nodes can do without it.
        let _ = fs::DirBuilder::new().mode(0o700).create(self.host_memory());
        Ok(fs::write(self.options_file(), serde_json::to_vec(options)?)?)
    }

    pub(crate) fn is_running(&self) -> bool {
        let lock = File::open(self.lock());
        lock.is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    pub(crate) fn supervisor(&self) -> Result<Pid> {
        let id = fs::read_to_string(self.lock()).ok().and_then(|text| text.parse().ok());
        id.filter(|_| self.is_running()).map(Pid::from_raw).with_context(|| {
            format!("no lab is up in {}: start one with `gridspan lab up`", self.root.display())
        })
    }

    /// Ends every process of the lab, if it runs, and deletes its files.
    pub fn take_down(&self) -> Result<()> {
        if let (Ok(lock), Ok(supervisor)) = (File::open(self.lock()), self.supervisor()) {
            // It may have just ended by itself.
            let _ = kill(supervisor, Signal::SIGKILL);
            lock.lock_shared()?;
        }
        self.remove()
    }

    pub(crate) fn remove(&self) -> Result<()> {
        if !self.lock().exists() {
            return Ok(());
        }
        let made_root = self.made_root_marker().exists();
        // The large part goes first, so that an interrupted removal can be repeated.
        remove_tree(&self.world().join("sites"))?;
        remove_tree(&self.host_memory())?;
        remove_tree(&self.world())?;
        if made_root {
            // Stays if the user has put files of their own there.
            let _ = fs::remove_dir(&self.root);
        }
        Ok(())
    }
}

pub(crate) fn remove_tree(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(error).with_context(|| format!("cannot remove {}", path.display()))
        }
        _ => Ok(()),
    }
}
