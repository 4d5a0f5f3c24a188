//! `up` and `down`: the one command that makes a host a member, and its opposite.
//!
//! A host's folder has, for each of its roles, a home `ROLE`, `ROLE-data`, `ROLE.log` and `ROLE.pid`.

use std::{
    env,
    fs::{self, File},
    io::{self, Write},
    net::{ToSocketAddrs, UdpSocket},
    os::unix::{
        fs::{DirBuilderExt, OpenOptionsExt},
        process::CommandExt,
    },
    path::{Path, PathBuf},
    process::{Child, Command},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use gridspan_daemon::records;
use gridspan_identity::{self as membership, Invitation, ListedMember, SiteSecret};
use gridspan_model::{Role, config::Config};
use gridspan_replica as replica;
use gridspan_transport::{Credentials, Home, SignedMembership};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use super::enrol::{self, Settings};

/// In a daemon's home: the names of the settings that its last secret gave it.
const SETTINGS_OF_THE_SECRET: &str = "settings-of-the-secret";

/// In the order in which they join, since the others join through a gateway.
const ROLES: [Role; 4] = [Role::Gateway, Role::Replica, Role::Store, Role::Node];

/// A daemon that cannot bind its port or open its folder has ended by now.
const START_TIME: Duration = Duration::from_secs(1);

/// In which a gateway tells its site's members of its new address, while they can still hear it.
const TIME_TO_PASS_ON: Duration = Duration::from_secs(2);

const STOP_POLL: Duration = Duration::from_millis(50);

pub const UP_EXAMPLES: &str = "\
A host that the consortium's file lists runs that gateway or replica, and any other is a compute node.
Hosts may be started in any order. Running it again starts only what is not running.

Examples:
  gridspan up oslo.secret
  gridspan up oslo.secret --export /local/surveys
  gridspan up                                      # after a reboot";

/// The `--folder` option.
#[derive(clap::Args)]
pub struct HostFolder {
    /// Where this host keeps its keys, data and logs, on a local disk [default: ~/gridspan]
    #[arg(long, env = "GRIDSPAN_FOLDER", value_name = "DIR")]
    folder: Option<PathBuf>,
}

/// The arguments of `gridspan up`.
#[derive(clap::Args)]
pub struct Up {
    /// The site's secret, as `gridspan init` wrote it, or `-` for standard input. Needed only once
    secret: Option<PathBuf>,
    #[command(flatten)]
    at: HostFolder,
    /// This host as the consortium's file names it [default: the one that has an address here]
    #[arg(long, value_name = "HOST")]
    host: Option<String>,
    /// Run a compute node too, on a gateway's, a replica's or a store host
    #[arg(long)]
    node: bool,
    /// Have this host's gateway trust the secret's root key, which has this fingerprint, in place of its present one
    #[arg(long, value_name = "FINGERPRINT")]
    new_root: Option<String>,
    /// Undo what has been added or dismissed with the old root key since the new one was made
    #[arg(long, requires = "new_root")]
    abandon_changes: bool,
    /// Only join, and leave the starting to systemd
    #[arg(long)]
    no_start: bool,
    /// How long to wait for the gateways through which this host joins
    #[arg(long, default_value = "10min", value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    settings: Settings,
}

/// One role's files in a host's folder.
pub struct Daemon {
    role: Role,
    pub home: PathBuf,
}

impl HostFolder {
    /// Makes the folder if need be. Hosts often share home directories, but cannot share this.
    pub fn claim(&self) -> Result<PathBuf> {
        let default = || env::home_dir().map(|home| home.join("gridspan"));
        let folder = self.folder.clone().or_else(default).context("give --folder")?;
        let (folder, me) = (std::path::absolute(folder)?, enrol::full_host_name()?);
        let (marker, shown) = (folder.join("hostname"), folder.display());
        let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder);
        made.with_context(|| format!("cannot make {shown}: give another --folder"))?;
        let owner = claim_marker(&marker, &me).with_context(|| format!("{shown}"))?;
        ensure!(
            owner == me,
            "{shown} belongs to the host {owner}: give --folder on a local disk, or remove {} if this host was renamed",
            marker.display()
        );
        Ok(folder)
    }

    pub async fn down(&self) -> Result<()> {
        let folder = self.claim()?;
        for role in ROLES.into_iter().rev() {
            Daemon::new(&folder, role).stop().await?;
        }
        Ok(())
    }
}

impl Up {
    pub async fn run(self) -> Result<()> {
        let folder = self.at.claim()?;
        let secret = self.secret.as_deref().map(read_secret).transpose()?;
        let listed = secret.as_ref().map(|it| self.listed_here(it)).transpose()?;
        // The host's other roles may have to join through its own gateway.
        let has_others = listed.as_ref().is_some_and(|listed| self.node || listed.len() > 1);
        let gateway = Daemon::new(&folder, Role::Gateway);
        let borrows_gateway =
            self.no_start && has_others && gateway.process()?.is_none() && !gateway.answers().await;
        let mut has_role = false;
        for daemon in ROLES.map(|role| Daemon::new(&folder, role)) {
            match secret.as_ref().zip(listed.as_ref()) {
                Some((secret, listed)) => self.enrol(&daemon, secret, listed).await?,
                None => self.configure(&daemon, None)?,
            }
            if Credentials::is_in(&daemon.home) {
                has_role = true;
                if !self.no_start || (borrows_gateway && daemon.role == Role::Gateway) {
                    daemon.start().await?;
                }
            }
        }
        if borrows_gateway {
            gateway.stop().await?;
        }
        ensure!(has_role, "this host has not joined yet: give its site's secret");
        Ok(())
    }

    fn listed_here<'a>(&self, secret: &'a SiteSecret) -> Result<Vec<&'a ListedMember>> {
        let is_here =
            |host: &str| self.host.as_ref().map_or_else(|| is_local(host), |it| it == host);
        let listed = Vec::from_iter(secret.members.iter().filter(|member| is_here(&member.host)));
        if let Some([one, other]) = listed.array_windows().find(|[a, b]| a.peer.role == b.peer.role)
        {
            let (one, other) = (one.peer, other.peer);
            bail!(
                "this host could be {one} or {other}: give each a host name, and say which with --host"
            );
        }
        Ok(listed)
    }

    async fn enrol(
        &self,
        daemon: &Daemon,
        secret: &SiteSecret,
        listed: &[&ListedMember],
    ) -> Result<()> {
        daemon.finish_joining()?;
        let held = Credentials::is_in(&daemon.home).then(|| Credentials::load(&daemon.home));
        let held = held.transpose()?;
        let place = listed.iter().find(|member| member.peer.role == daemon.role);
        match &held {
            Some(gateway) if daemon.role == Role::Gateway => {
                self.hear_charter(daemon, gateway, &secret.charter).await?;
                if let Some(invitation) = place.map(|it| it.invitation()).transpose()?.flatten()
                    && invitation.terms.under == gateway.holder().under
                {
                    membership::introduce(gateway, &invitation).await?;
                }
            }
            // It may have missed its gateways' new addresses.
            Some(member) => member.adopt_membership(&secret.charter)?,
            None => {}
        }
        let is_valid = held.as_ref().is_some_and(|held| held.check_holder(&held.holder()).is_ok());
        let held = held.map(|credentials| credentials.holder());
        let invitation = match place {
            Some(member @ ListedMember { peer, .. }) => {
                let invitation = member.invitation()?;
                ensure!(
                    invitation.is_some() || held.is_some(),
                    "{peer} has joined before. To move it to this host, `gridspan invite {peer}`. If its key is lost, `gridspan revoke {peer}`, and run `gridspan init` again for a new secret"
                );
                // Only a place that has been vacated since has an invitation of a later version.
                invitation.filter(|new| held.is_none_or(|held| held.under < new.terms.under))
            }
            None if daemon.role == Role::Node
                && (self.node
                    || listed.is_empty() && (held.is_some() || !daemon.is_on_a_store_host())) =>
            {
                Some(secret.for_nodes()?)
                    .filter(|new| !is_valid || held.is_none_or(|held| held.under < new.terms.under))
            }
            None => None,
        };
        if let Some(invitation) = invitation {
            self.join(daemon, &invitation).await?;
        }
        self.configure(daemon, Some(secret))
    }

    /// Brings a gateway that has joined the secret's news: other members, an address, or a root.
    async fn hear_charter(
        &self,
        daemon: &Daemon,
        gateway: &Credentials,
        charter: &str,
    ) -> Result<()> {
        let me = gateway.peer();
        let known = gateway.membership().context("this gateway's home has no membership")?;
        let new = SignedMembership::open_own(charter, "")?;
        if new.trust().root != known.trust().root {
            let fingerprint = new.trust().root.fingerprint();
            ensure!(
                self.new_root.as_ref() == Some(&fingerprint),
                "this secret is from the root key {fingerprint}, which {me} does not trust. If the root has been replaced, have its holder confirm that number, and give it to --new-root"
            );
            membership::check_root(gateway, charter, self.abandon_changes)?;
            daemon.stop().await?;
            let home = Home::load(&daemon.home)?;
            membership::choose_root(&home.credentials, charter)?;
            // It may still be running, under systemd.
            let chosen = home.credentials.membership().expect("it has just chosen one");
            let _ = membership::publish(&home, &chosen, Duration::ZERO).await;
            return Ok(());
        }
        known.check_succession(charter)?;
        let entry = |known: &SignedMembership| {
            known.gateways().find(|&(peer, _)| peer == me).map(|(_, entry)| entry.clone())
        };
        if let Some(present) = entry(&known) {
            let has_moved = new.version > known.version && entry(&new).as_ref() != Some(&present);
            // It has heard of its new address from another host, and is still at the old one.
            let is_astray = is_closed(&present.inside).await;
            if !is_astray {
                // A gateway that has started alone takes a charter only from its operator.
                let _ = membership::publish(&Home::load(&daemon.home)?, &new, Duration::ZERO).await;
            }
            if !is_astray && (has_moved || daemon.process()?.is_some()) {
                membership::announce(known.trust(), &[present.inside], charter, None).await?;
            }
            if has_moved && !is_astray {
                sleep(TIME_TO_PASS_ON).await;
            }
            if has_moved && daemon.process()?.is_none() {
                println!("{me} has a new address. If systemd runs it, restart it.");
            }
            if has_moved || is_astray {
                daemon.stop().await?;
            }
        }
        match daemon.process()? {
            Some(_) => Ok(()),
            None => Ok(gateway.adopt_membership(charter)?),
        }
    }

    async fn join(&self, daemon: &Daemon, invitation: &Invitation) -> Result<()> {
        let (role, site) = (daemon.role, invitation.terms.site);
        match role {
            Role::Gateway => println!("Joining as a gateway of {site}."),
            _ => println!(
                "Joining as a {role} of {site}, through {}.",
                invitation.gateway_addresses.join(" or ")
            ),
        }
        let is_new = !Credentials::is_in(&daemon.home);
        let home = if is_new { daemon.draft() } else { daemon.home.clone() };
        let config = enrol::settings_in(&home, invitation)?;
        membership::join(&home, invitation, enrol::host_name()?, config, self.timeout).await?;
        daemon.stop().await?;
        daemon.finish_joining()
    }

    fn configure(&self, daemon: &Daemon, secret: Option<&SiteSecret>) -> Result<()> {
        if !Credentials::is_in(&daemon.home) {
            return Ok(());
        }
        let home = Home::load(&daemon.home)?;
        let applied = daemon.home.join(SETTINGS_OF_THE_SECRET);
        let earlier = secret.map(|_| read_names(&applied)).transpose()?.unwrap_or_default();
        let names = secret.map(|secret| secret.names_of_settings(daemon.role));
        let names = names.filter(|names| *names != earlier);
        let mut config = match secret {
            Some(secret) => secret.reconfigure(daemon.role, &home.config, &earlier)?,
            None => home.config.clone(),
        };
        match daemon.role {
            Role::Replica | Role::Store => config.ports = self.settings.ports.or(config.ports),
            _ => config = self.settings.apply_to(config)?,
        }
        if daemon.role == Role::Node {
            self.hide_secrets(daemon, &home.config, &mut config)?;
            daemon.leave_cache_to_gateway(&mut config)?;
        }
        if let Some(names) = &names {
            // Whichever settings a crash leaves, the file names them.
            records::replace(&applied, format!("{earlier}{names}").as_bytes())?;
        }
        if config != home.config {
            Home { config, ..home }.save_settings(&daemon.home)?;
            if daemon.process()?.is_some() {
                println!("The {}'s new settings take effect after `down` and `up`.", daemon.role);
            }
        }
        match names.as_deref() {
            Some("") => fs::remove_file(applied)?,
            Some(names) => records::replace(&applied, names.as_bytes())?,
            None => {}
        }
        Ok(())
    }

    /// Users' programs run under the node's account, which can read the secret and the other homes.
    fn hide_secrets(&self, node: &Daemon, before: &Config, config: &mut Config) -> Result<()> {
        let secret = self.secret.iter().filter(|path| path.is_file());
        let secret = secret.map(fs::canonicalize).collect::<io::Result<Vec<_>>>()?;
        let folder = node.home.parent().map(PathBuf::from);
        for path in before.node.hidden.iter().cloned().chain(folder).chain(secret) {
            if !config.node.hidden.contains(&path) {
                config.node.hidden.push(path);
            }
        }
        config.node.hidden.sort();
        Ok(())
    }
}

impl Daemon {
    pub fn new(folder: &Path, role: Role) -> Self {
        Self { role, home: folder.join(role.as_str()) }
    }

    /// Stops the daemon that `up` has started in this home, if there is one.
    pub async fn stop_in(home: &Path, role: Role) -> Result<()> {
        let daemon = Self { role, home: std::path::absolute(home)?.components().collect() };
        let is_of_up =
            daemon.home.ends_with(role.as_str()) && daemon.home.with_extension("pid").exists();
        if is_of_up && daemon.process()?.is_some() {
            daemon.stop().await?;
            println!("`gridspan up` starts it with its new key.");
        }
        Ok(())
    }

    /// One daemon has a cache folder at a time, and only a gateway can hold a stage in it.
    fn leave_cache_to_gateway(&self, config: &mut Config) -> Result<()> {
        let gateway = self.home.with_file_name(Role::Gateway.as_str());
        if let Some(own) = config.cache.as_mut().filter(|_| Credentials::is_in(&gateway)) {
            let taken = Home::load(&gateway)?.config.cache_disks(Role::Gateway);
            let is_taken = |folder| taken.iter().any(|disk| disk.folder.as_ref() == Some(&folder));
            own.retain(|disk| !disk.folder.clone().is_some_and(is_taken));
        }
        Ok(())
    }

    fn is_on_a_store_host(&self) -> bool {
        Credentials::is_in(&self.home.with_file_name(Role::Store.as_str()))
    }

    fn data(&self) -> PathBuf {
        self.home.with_file_name(format!("{}-data", self.role))
    }

    fn draft(&self) -> PathBuf {
        self.home.with_extension("joining")
    }

    /// A first replica founds the log between its first join and its home's appearing. The gateways'
    /// records and the charter show whether the name has joined before, so an empty disk never founds
    /// a second log.
    fn finish_joining(&self) -> Result<()> {
        if !Credentials::is_in(&self.draft()) {
            return Ok(());
        }
        let home = Home::load(&self.draft())?;
        let (me, membership) = (home.credentials.peer(), home.credentials.membership());
        let is_founder = membership.is_some_and(|it| it.may_found(me));
        if is_founder && !replica::has_log(&self.data())? {
            replica::found(&home, &self.data())?;
        }
        fs::rename(self.draft(), &self.home).with_context(|| self.home.display().to_string())?;
        Ok(File::open(self.home.with_file_name(""))?.sync_all()?)
    }

    /// The daemon has this file as its standard input, and so holds its lock for as long as it lives.
    fn pid_file(&self) -> io::Result<File> {
        File::options().create(true).append(true).read(true).open(self.home.with_extension("pid"))
    }

    /// False if the daemon is running, since it then holds the lock.
    fn try_lock(&self, pid_file: &File) -> Result<bool> {
        match pid_file.try_lock() {
            Ok(()) => Ok(true),
            Err(fs::TryLockError::WouldBlock) => Ok(false),
            Err(fs::TryLockError::Error(error)) => bail!(
                "{}: its file system cannot lock files with flock ({error}): use a local disk",
                self.home.display()
            ),
        }
    }

    fn process(&self) -> Result<Option<i32>> {
        if !self.home.exists() || self.try_lock(&self.pid_file()?)? {
            return Ok(None);
        }
        Ok(Some(io::read_to_string(self.pid_file()?)?.parse()?))
    }

    /// Whether a gateway is at its address, as one that systemd runs may be.
    async fn answers(&self) -> bool {
        let Ok(Home { config, credentials }) = Home::load(&self.home) else { return false };
        let me = credentials.peer();
        let Some(address) = config.address(me.site, me) else { return false };
        matches!(timeout(START_TIME, TcpStream::connect(address)).await, Ok(Ok(_)))
    }

    async fn start(&self) -> Result<()> {
        let (peer, log) = (Credentials::load(&self.home)?.peer(), self.home.with_extension("log"));
        let mut pid_file = self.pid_file()?;
        if self.try_lock(&pid_file)? {
            let mut child = self.spawn(pid_file.try_clone()?, &log)?;
            pid_file.set_len(0)?;
            write!(pid_file, "{}", child.id())?;
            sleep(START_TIME).await;
            if child.try_wait()?.is_some() {
                let said = fs::read_to_string(&log)?;
                bail!("{peer} has stopped: {}", said.lines().last().unwrap_or_default());
            }
        }
        println!("{peer} is running. Its log is {}.", log.display());
        Ok(())
    }

    fn spawn(&self, lock: File, log: &Path) -> io::Result<Child> {
        let log = File::options().create(true).append(true).mode(0o600).open(log)?;
        let mut command = Command::new(env::current_exe()?);
        command
            .arg(self.role.as_str())
            .arg("--home")
            .arg(&self.home)
            .arg("--data")
            .arg(self.data());
        command.stdin(lock).stdout(log.try_clone()?).stderr(log);
        // SAFETY: `setsid` may be called between fork and exec. It cannot fail in a new child.
        unsafe { command.pre_exec(|| Ok(_ = libc::setsid())) }.spawn()
    }

    async fn stop(&self) -> Result<()> {
        let Some(process) = self.process()? else { return Ok(()) };
        // SAFETY: it only sends a signal.
        unsafe { libc::kill(process, libc::SIGTERM) };
        while self.process()?.is_some() {
            sleep(STOP_POLL).await;
        }
        println!("The {} has stopped.", self.role);
        Ok(())
    }
}

/// Returns the host that the marker names. A power cut can leave it empty, which names nobody.
fn claim_marker(marker: &Path, me: &str) -> io::Result<String> {
    let mut file = File::options().create(true).append(true).read(true).open(marker)?;
    file.lock()?;
    let owner = io::read_to_string(&file)?;
    if !owner.is_empty() {
        return Ok(owner);
    }
    file.write_all(me.as_bytes())?;
    file.sync_all().map(|()| me.to_owned())
}

/// Without the names, a setting that has been deleted from the consortium's file would stay in force.
fn read_names(path: &Path) -> Result<String> {
    let names = match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(String::new()),
        read => read.with_context(|| path.display().to_string())?,
    };
    ensure!(
        names.ends_with('\n'),
        "{} is damaged. Delete from gridspan.toml beside it the settings that the consortium's file no longer has, and then remove it",
        path.display()
    );
    Ok(names)
}

fn read_secret(path: &Path) -> Result<SiteSecret> {
    let text = if path == "-" { io::read_to_string(io::stdin()) } else { fs::read_to_string(path) };
    text.map_err(anyhow::Error::from)
        .and_then(|it| it.parse())
        .with_context(|| path.display().to_string())
}

async fn is_closed(address: &str) -> bool {
    let connected = timeout(START_TIME, TcpStream::connect(address)).await;
    connected
        .is_ok_and(|it| it.is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused))
}

/// Whether the name has one of this host's addresses.
fn is_local(host: &str) -> bool {
    let addresses = format!("{host}:0").to_socket_addrs().into_iter().flatten();
    addresses.into_iter().any(|address| UdpSocket::bind(address).is_ok())
}
