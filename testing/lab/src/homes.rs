//! What an operator would put on each host: a certificate, a key, the membership and the settings.
//! They have names and addresses, and no rate, round trip or speed.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use gridspan_identity::first_charter;
use gridspan_model::{
    Peer, Role, Site, UserName,
    config::{CacheDisk, Config, GatewayConfig, NodeConfig, SiteConfig},
    membership::{Member, Membership},
};
use gridspan_transport::{Authority, Credentials, Home};

use crate::{Folder, Host, Options};

const CERTIFICATE_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);

pub(crate) fn install(folder: &Folder, options: &Options) -> Result<()> {
    let authority = Authority::create()?;
    let charter = authority.sign(charter(options)?)?;
    authority.save(&folder.authority())?;
    Authority::save_membership(&folder.authority(), &charter)?;
    let mut gateways = BTreeMap::new();
    for host in options.all_hosts().filter(|host| host.role == Role::Gateway) {
        let credentials = authority.issue(host.peer(), CERTIFICATE_LIFETIME)?;
        credentials.adopt_membership(charter.text())?;
        if !Credentials::is_in(&issuer(folder, host.site)) {
            credentials.save(&issuer(folder, host.site))?;
        }
        gateways.insert(host.peer(), credentials);
    }
    let mut hostnames = String::from("127.0.0.1 localhost\n");
    for host in options.all_hosts() {
        hostnames += &format!("{} {}\n", host.address, host.hostname());
        let mut exports = vec![folder.export(host.site), folder.host_export(&host)];
        exports.iter().try_for_each(fs::create_dir_all)?;
        if options.sites().next() == Some(host.site) {
            exports.extend(options.exports.iter().cloned());
        }
        fs::create_dir_all(folder.users(host.site))?;
        if host.role != Role::User {
            let (node, cache) = (node_config(folder, options, &host)?, cache(options, &host));
            let config = Config { exports, node, cache, ..consortium(options) };
            match gateways.remove(&host.peer()) {
                Some(credentials) => Home { config, credentials }.save(&folder.home(&host))?,
                None => issue(folder, host.peer(), config, &folder.home(&host))?,
            }
        }
    }
    Ok(fs::write(folder.hostnames(), hostnames)?)
}

/// A node has its site's slots for cores, whatever the machine has, so it cannot pin kernels to them.
fn node_config(folder: &Folder, options: &Options, host: &Host) -> Result<NodeConfig> {
    if host.role != Role::Node {
        return Ok(NodeConfig::default());
    }
    let mut config = options.node_configs.get(&host.site).cloned().unwrap_or_default();
    config.cores = config.cores.or(options.site(host.site)?.slots.try_into().ok());
    // A small disk is there to be filled.
    let beyond_disk = options.disk_mib.map(|mib| 2 * u64::from(mib));
    config.scratch_limit_mib = config.scratch_limit_mib.or(beyond_disk);
    config.pin.get_or_insert(false);
    // Unlike a real host, this one has several nodes' folders, and the keys of the site's users.
    config.hidden.extend([folder.disk(host), folder.users(host.site)]);
    config.readable.extend(options.readable.iter().cloned());
    config.per_site.extend(options.per_site.iter().cloned());
    config.writable.extend(config.wrapper.is_empty().then(|| folder.shared()));
    // It holds gates and counters, on which no reused work depends.
    config.per_site.extend((!options.traces_shared).then(|| folder.shared()));
    // All sites inherit the same search paths.
    let lists = ["PATH", "LD_LIBRARY_PATH", "PYTHONPATH"].into_iter().flat_map(std::env::var_os);
    let inherited = lists.flat_map(|list| Vec::from_iter(std::env::split_paths(&list)));
    config.per_site.extend(inherited.filter(|path| path.is_absolute()));
    // Whoever starts a lab has all its keys.
    config.users_log_in.get_or_insert(false);
    Ok(config)
}

fn cache(options: &Options, host: &Host) -> Option<Vec<CacheDisk>> {
    let role = if options.cache_on_nodes { Role::Node } else { Role::Gateway };
    let hosts = options.hosts_at(host.site).iter().filter(|it| it.role == role).count() as u64;
    let quota_mib = options.cache_mib.get(&host.site).map(|mib| mib.div_ceil(hosts.max(1)));
    let disk = (host.role == role).then_some(CacheDisk { folder: None, quota_mib });
    (options.cache_on_nodes || quota_mib.is_some()).then(|| Vec::from_iter(disk))
}

/// Gives the user a home at the site, unless they have one. A name without a site is one of the
/// first site's users, who can work at all.
pub(crate) fn admit(folder: &Folder, options: &Options, site: Site, name: UserName) -> Result<()> {
    let home = folder.user_home(site, name);
    if home.exists() {
        return Ok(());
    }
    let draft = tempfile::tempdir_in(folder.users(site))?;
    let config = Config { exports: vec![folder.export(site)], ..consortium(options) };
    let peer = name.written_at(options.sites().next().context("the topology has no site")?).peer();
    issue(folder, peer, config, draft.path())?;
    // Of two commands that start together, either may win.
    fs::rename(draft.path(), &home)
        .or_else(|error| if home.exists() { Ok(()) } else { Err(error) })?;
    Ok(())
}

/// A copy of the credentials of the site's first gateway, which no fault reaches.
fn issuer(folder: &Folder, site: Site) -> PathBuf {
    folder.authority().join(site.to_string())
}

fn issue(folder: &Folder, peer: Peer, config: Config, home: &Path) -> Result<()> {
    let gateway = Credentials::load(&issuer(folder, peer.site))?;
    let credentials = gateway.issue(peer, CERTIFICATE_LIFETIME)?;
    credentials.adopt_membership(gateway.membership().context("it was saved with one")?.text())?;
    Ok(Home { config, credentials }.save(home)?)
}

/// As if all the gateways, replicas and store hosts had joined.
fn charter(options: &Options) -> Result<Membership> {
    let config = consortium(options);
    let gateways: Vec<_> = config.gateways().map(|(peer, _)| peer).collect();
    let authority = *gateways.first().context("the topology has no site")?;
    let first = first_charter(authority, config.sites.clone(), CERTIFICATE_LIFETIME);
    let stores = options.all_hosts().filter(|host| host.role == Role::Store);
    let members =
        gateways.into_iter().chain(config.replicas()).chain(stores.map(|host| host.peer()));
    Ok(Membership {
        members: members.map(|peer| Member { peer, joined: first.version }).collect(),
        ..first
    })
}

fn consortium(options: &Options) -> Config {
    let gateway = |host: &Host| GatewayConfig {
        name: host.name,
        inside: host.gateway_address(),
        outside: Some(host.gateway_address()),
    };
    let site = |name| {
        let hosts = options.hosts_at(name);
        let with = |role| hosts.iter().filter(move |host| host.role == role);
        SiteConfig {
            name,
            gateways: with(Role::Gateway).map(gateway).collect(),
            replicas: with(Role::Replica).map(|host| host.name).collect(),
        }
    };
    Config {
        sites: options.sites().map(site).collect(),
        memory_mib: options.memory_mib,
        ..Config::default()
    }
}
