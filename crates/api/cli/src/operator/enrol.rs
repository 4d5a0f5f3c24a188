//! `init`, `join` and `renew`: the commands that write a home.

use std::{
    collections::BTreeSet,
    fs,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use gridspan_identity::{
    self as membership, Consortium, INVITATION_PREFIX, Invitation, Root, SiteSecret,
};
use gridspan_model::{
    Name, Peer, Role,
    config::{CacheDisk, Config},
    membership::MemberPattern,
    ports::Ports,
};
use gridspan_transport::{Authority, Credentials, Home, PublicKey, SignedMembership};

use super::{
    HomeOption, ROOT_FOLDER, TIMEOUT,
    diagnosis::users_admitted_by_root,
    host::{Daemon, HostFolder},
};

pub const INIT_EXAMPLE: &str = r#"Run it again whenever the file gains a host or a site. It needs no network.
A gateway is HOST:PORT as its own site reaches it, followed by the same for other sites if that
differs, or by `dial-out` if they cannot reach it. A site may also have any line of gridspan.toml.

Example of one site in the file:
  [[site]]
  name = "bergen"
  gateways = { g0 = "10.1.0.2:7400,gw.bergen.example:7400", g1 = "10.1.0.3:7400,dial-out" }
  replicas = { r0 = "10.1.0.4" }
  exports = ["/data/surveys"]"#;

/// The arguments of `gridspan init`.
#[derive(clap::Args)]
pub struct Init {
    /// The file that describes the consortium
    file: PathBuf,
    #[command(flatten)]
    at: HostFolder,
    /// The folder of the consortium's root key [default: `root` in the host's folder]
    #[arg(long, env = "GRIDSPAN_ROOT", value_name = "DIR")]
    root: Option<PathBuf>,
    /// Make a new root key for the consortium of this host's gateway, in place of one that is lost or stolen
    #[arg(long)]
    new_root: bool,
    /// Users whom the old root key let in, and whom you know: SITE/user/NAME,...
    #[arg(long, requires = "new_root", value_name = "USERS", value_delimiter = ',')]
    keep_users: Vec<MemberPattern>,
    /// Shut out the other members who have only the old root key's word. They must be invited again
    #[arg(long, requires = "new_root")]
    abandon_members: bool,
    /// For how long the secrets can be used
    #[arg(long, default_value = "7days", value_name = "TIME", value_parser = humantime::parse_duration)]
    expires: Duration,
    /// How long the certificates of a new consortium's nodes and users last
    #[arg(long, default_value = "365days", value_name = "TIME", value_parser = humantime::parse_duration)]
    certificate_life: Duration,
}

/// The arguments of `gridspan join`.
#[derive(clap::Args)]
pub struct Join {
    #[command(flatten)]
    at: HomeOption,
    /// What `gridspan invite` printed, or `-` to read that, or for a node its site's secret, from
    /// standard input
    invitation: String,
    /// A node's name [default: the host's]
    #[arg(long)]
    name: Option<Name>,
    /// Replace the key and certificate in a home that has them, and keep its settings
    #[arg(long)]
    again: bool,
    #[command(flatten)]
    settings: Settings,
}

/// What goes into gridspan.toml.
#[derive(clap::Args)]
pub struct Settings {
    /// A folder under which this gateway or node may read jobs' inputs; repeatable
    #[arg(long = "export", value_name = "DIR")]
    exports: Vec<PathBuf>,
    /// The address to bind [default: every address, and for a gateway the port of INSIDE]
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// Where a node and its ranks listen [default: 20000-29999]
    #[arg(long, value_name = "FIRST-LAST")]
    pub ports: Option<Ports>,
    /// What a gateway may keep in memory [default: 1024]
    #[arg(long, value_name = "MIB")]
    memory_mib: Option<u64>,
    /// A folder for the site's cache on this gateway or node, with its quota; repeatable, or `off`
    /// [default: for a gateway, a tenth of the room on its data disk]
    #[arg(long, value_name = "DIR[=MIB]")]
    cache: Vec<String>,
    /// Where to serve /metrics [default: 127.0.0.1:7490 for a gateway, 127.0.0.1:7491 for a replica]
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<String>,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let text = fs::read_to_string(&self.file).map_err(anyhow::Error::from);
        let consortium: Consortium =
            text.and_then(|text| text.parse()).with_context(|| self.file.display().to_string())?;
        let folder = self.at.claim()?;
        let home = Daemon::new(&folder, Role::Gateway).home;
        let gateway = Credentials::is_in(&home).then(|| Credentials::load(&home)).transpose()?;
        let root_folder = self.root.unwrap_or_else(|| folder.join(ROOT_FOLDER));
        let shown = root_folder.display();
        let is_new = !Authority::is_in(&root_folder);
        let mut root = match &gateway {
            Some(gateway) if self.new_root => {
                let known =
                    gateway.membership().context("this gateway's home has no membership")?;
                let kept = self.keep_users.iter().map(|whom| whom.peer());
                let kept: Vec<_> =
                    kept.collect::<Option<_>>().context("--keep-users takes SITE/user/NAME")?;
                check_none_is_stranded(&known, &kept, self.abandon_members)?;
                let root = Root::replace(&root_folder, gateway, &kept)?;
                name_the_old_roots_heirs(&root.known);
                root
            }
            None if self.new_root => {
                bail!("--new-root needs a gateway's home in {}", folder.display())
            }
            _ if !is_new => Root::open(&root_folder, gateway.as_ref())?,
            Some(_) => bail!(
                "this host has joined a consortium, and {shown} lacks its root key: see --root"
            ),
            None => consortium.found(&root_folder, self.certificate_life)?,
        };
        if is_new {
            println!(
                "The root key {} is in {shown}. No daemon needs it: move that folder off this host, and keep a second copy.",
                root.key().fingerprint()
            );
        }
        let secrets = folder.join("secrets");
        fs::create_dir_all(&secrets)?;
        for (site, secret) in consortium.secrets(&mut root, self.expires)? {
            let path = secrets.join(format!("{site}.secret"));
            let is_free = !path.exists() || SiteSecret::may_replace(&fs::read(&path)?);
            ensure!(is_free, "{} is no secret, and would be replaced: move it", path.display());
            let mut options = fs::File::options();
            options.create(true).write(true).truncate(true).mode(0o600);
            let mut file = options.open(path)?;
            write!(file, "{secret}")?;
            file.sync_all()?;
        }
        for made in [secrets.clone(), secrets.join("..")] {
            fs::File::open(made)?.sync_all()?;
        }
        let secrets = secrets.display();
        match self.new_root {
            true => println!(
                "Give each site its secret from {secrets}. On every gateway: `gridspan up SITE.secret --new-root {}`.",
                root.key().fingerprint()
            ),
            false => println!(
                "Give each site its secret from {secrets}. Then run `gridspan up SITE.secret` on every host."
            ),
        }
        Ok(())
    }
}

fn check_none_is_stranded(
    known: &SignedMembership,
    kept: &[Peer],
    may_abandon: bool,
) -> Result<()> {
    let list = |all: &BTreeSet<Peer>| Vec::from_iter(all.iter().map(Peer::to_string)).join(", ");
    let mut stranded = membership::on_first_roots_word(known);
    ensure!(
        may_abandon || stranded.is_empty(),
        "a new root would shut out these members, whose certificates the old one signed under release 0.3: {}. Have each run `gridspan renew`, or give --abandon-members and invite them again afterwards",
        list(&stranded)
    );
    let users = known.users_on_roots_word().map(|admission| admission.member.peer);
    stranded.extend(users.filter(|user| !kept.contains(user)));
    ensure!(
        may_abandon || stranded.is_empty(),
        "these users were let in on the old root key's word alone, as its thief's would be: {}. Give --keep-users those whom you know, and --abandon-members to revoke the rest",
        users_admitted_by_root(known).join(", ")
    );
    let names = list(&stranded);
    if !stranded.is_empty() {
        println!("Invite these again once the root is replaced, users with --existing: {names}.");
    }
    Ok(())
}

/// Those who stay valid, and whom a thief of the old key could have made.
fn name_the_old_roots_heirs(known: &SignedMembership) {
    let former = known
        .pins()
        .map(|pin| pin.gateway)
        .filter(|&gateway| known.retired_at(gateway).is_some() && !known.revokes(gateway));
    let former = former.map(|gateway| format!("a former {}", gateway.peer));
    let heirs = Vec::from_iter(users_admitted_by_root(known).into_iter().chain(former));
    if !heirs.is_empty() {
        eprintln!(
            "warning: these are members on the old root key's word, and stay so. If it was stolen, revoke any that its holder does not know: {}",
            heirs.join(", ")
        );
    }
}

impl Join {
    pub async fn run(self) -> Result<()> {
        let folder = &self.at.home;
        let text = match &*self.invitation {
            "-" => io::read_to_string(io::stdin())?,
            _ => self.invitation,
        };
        let is_invitation = text.trim().starts_with(INVITATION_PREFIX);
        let secret = (!is_invitation).then(|| text.parse::<SiteSecret>()).transpose()?;
        let invitation = secret.as_ref().map_or_else(|| text.parse(), SiteSecret::for_nodes)?;
        let is_free = self.again || !Credentials::is_in(folder);
        ensure!(is_free, "{} is a member's home already; see --again", folder.display());
        let mut config = settings_in(folder, &invitation)?;
        if let Some(secret) = secret {
            config = secret.configure(Role::Node, &config)?;
        }
        let name = self.name.map_or_else(host_name, Ok)?;
        // A mistake in the options must not waste the invitation.
        let config = self.settings.apply_to(config)?;
        let home = membership::join(folder, &invitation, name, config, TIMEOUT).await?;
        let peer = home.credentials.peer();
        Home { config: self.settings.apply_to(home.config.clone())?, ..home }
            .save_settings(folder)?;
        println!("{} is the home of {peer}.", folder.display());
        Daemon::stop_in(folder, peer.role).await
    }
}

/// The settings of a home that is about to join. Joining replaces its key, so a home that is
/// somebody else's is refused.
pub fn settings_in(folder: &Path, invitation: &Invitation) -> Result<Config> {
    if !Credentials::is_in(folder) {
        return Ok(Config::default());
    }
    let Home { config, credentials } = Home::load(folder)?;
    let (held, shown) = (credentials.peer(), folder.display());
    let invited = invitation.terms.peer(held.name);
    let is_same = credentials
        .membership()
        .is_some_and(|it| it.trust().is_of_the_same_consortium(&invitation.trust));
    ensure!(
        is_same || PublicKey::of(&credentials.root_pem())? == invitation.trust.root,
        "{shown} has the only key of {held} in another consortium: use another folder"
    );
    ensure!(
        invited == held,
        "{shown} has the only key of {held}, and the invitation is for {invited}: use another folder"
    );
    Ok(config)
}

pub async fn renew(home: &Home, through: Option<String>) -> Result<()> {
    let credentials = &home.credentials;
    if let Some(address) = through {
        membership::refresh_membership_through(credentials, &address).await?;
    }
    membership::renew(credentials, TIMEOUT).await?;
    let peer = credentials.peer();
    match peer.role {
        Role::Gateway | Role::Replica | Role::Store => {
            println!("The certificate of {peer} does not expire.")
        }
        Role::Node | Role::User => {
            let until = humantime::format_rfc3339_seconds(credentials.expires());
            println!("The certificate of {peer} is now good until {until}.");
        }
    }
    Ok(())
}

impl Settings {
    pub fn apply_to(&self, mut config: Config) -> Result<Config> {
        if !self.exports.is_empty() {
            config.exports =
                self.exports.iter().map(|path| absolute(path)).collect::<Result<_, _>>()?;
        }
        if !self.cache.is_empty() {
            let disks = self.cache.iter().filter(|text| *text != "off");
            config.cache = Some(disks.map(|text| cache_disk(text)).collect::<Result<_>>()?);
        }
        config.listen = self.listen.clone().or(config.listen);
        config.ports = self.ports.or(config.ports);
        config.metrics = self.metrics.clone().or(config.metrics);
        config.memory_mib = self.memory_mib.or(config.memory_mib);
        Ok(config)
    }
}

/// A shell leaves the `~` in `--export=~/data` as it is.
fn absolute(path: &Path) -> io::Result<PathBuf> {
    std::path::absolute(gridspan_model::typed::from_home(path, std::env::home_dir().as_deref()))
}

fn cache_disk(text: &str) -> Result<CacheDisk> {
    let (folder, quota) = text.rsplit_once('=').map_or((text, None), |(it, mib)| (it, Some(mib)));
    let quota_mib = quota.map(str::parse).transpose();
    let quota_mib = quota_mib.with_context(|| format!("--cache {text}: give the quota in MiB"))?;
    Ok(CacheDisk { folder: Some(absolute(folder.as_ref())?), quota_mib })
}

pub fn full_host_name() -> Result<String> {
    Ok(fs::read_to_string("/proc/sys/kernel/hostname")?.trim().into())
}

/// The first label of the host's name, cut to what a `Name` can hold.
pub fn host_name() -> Result<Name> {
    let full = full_host_name()?;
    let label = full.split('.').next().unwrap_or_default();
    let fitting = (1..=label.len()).rev().find_map(|end| label.get(..end)?.parse().ok());
    fitting.context("this host's name will not do: give --name")
}
