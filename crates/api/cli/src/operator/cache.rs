//! `cache`: shows what each site's cache holds, and clears it.

use std::{collections::BTreeMap, io, path::PathBuf, process::ExitCode};

use anyhow::Result;
use gridspan_model::{Role, Site};
use gridspan_protocol::{
    cache::{DatasetUsage, DiskUsage, Export, Filter, Kind, SiteUsage},
    call::Call,
};
use gridspan_transport::{Credentials, heartbeat};
use indicatif::DecimalBytes;
use serde_json::{Value, json};

use super::HomeOption;
use crate::terminal;

pub const EXAMPLES: &str = "\
Examples:
  gridspan cache
  gridspan cache --clear
  gridspan cache --clear --export /data/surveys --home ~/gridspan/gateway";

/// The options of `gridspan cache`.
#[derive(clap::Args)]
pub struct Cache {
    #[command(flatten)]
    at: HomeOption,
    /// For a user: drop what your jobs used last, at every site. In a gateway's home: empty this
    /// site's cache. Named stages and kept outputs stay until their jobs are removed
    #[arg(long)]
    clear: bool,
    /// In a gateway's home: drop only what came from this export of your site, and at every site
    #[arg(long, value_name = "DIR", requires = "clear")]
    export: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Cache {
    /// Exits with 5 if some host did not answer, and so was not cleared.
    pub async fn run(self) -> Result<ExitCode> {
        let home = self.at.load()?;
        let me = home.credentials.peer();
        let filter = match (me.role, self.export) {
            (Role::User, None) => Some(Filter::User(me.user())),
            (Role::Gateway, None) => Some(Filter::All),
            (Role::Gateway, Some(folder)) => {
                let folder = folder.canonicalize().or_else(|_| std::path::absolute(folder))?;
                Some(Filter::Export(Export { site: me.site, folder }))
            }
            _ => None,
        };
        let clear = filter.filter(|_| self.clear);
        if self.clear && clear.is_none() {
            eprintln!(
                "gridspan: to clear that, give --home the home of one of the site's gateways"
            );
            return Ok(ExitCode::from(2));
        }
        let sites = ask(&home.credentials, clear.clone()).await?;
        terminal::print(&match self.json {
            true => format!("{}\n", to_json(&sites)),
            false => tables(&sites),
        });
        let mut code = ExitCode::SUCCESS;
        for (&site, usage) in &sites {
            let who = match usage.as_ref().map(|usage| usage.silent_hosts) {
                Some(0) => continue,
                Some(hosts) => format!("{hosts} of the cache hosts at {site}"),
                None => site.to_string(),
            };
            let missed = clear.as_ref().is_some_and(|it| *it != Filter::All || site == me.site);
            eprintln!(
                "gridspan: no answer from {who}{}",
                if missed { "; clear again later" } else { "" }
            );
            code = if missed { ExitCode::from(5) } else { code };
        }
        Ok(code)
    }
}

/// What each site's cache holds, after clearing. `None` for a site that does not answer.
pub async fn ask(
    credentials: &Credentials,
    clear: Option<Filter>,
) -> io::Result<BTreeMap<Site, Option<SiteUsage>>> {
    let mut stream = gridspan_identity::call_gateway(credentials, &Call::Caches { clear }).await?;
    heartbeat::listen(&mut stream).await
}

pub fn to_json(sites: &BTreeMap<Site, Option<SiteUsage>>) -> Value {
    json!({ "sites": Vec::from_iter(sites.iter().map(site_json)) })
}

/// A site's datasets, each summed over its disks.
fn datasets(usage: &SiteUsage) -> Vec<DatasetUsage> {
    let mut all: Vec<DatasetUsage> = Vec::new();
    for part in usage.disks.iter().flat_map(|disk| &disk.datasets) {
        match all.iter_mut().find(|it| it.dataset.id == part.dataset.id) {
            Some(sum) => {
                (sum.entries, sum.bytes) = (sum.entries + part.entries, sum.bytes + part.bytes)
            }
            None => all.push(part.clone()),
        }
    }
    all
}

fn kind(usage: &DatasetUsage) -> &'static str {
    match usage.dataset.kind {
        Kind::Survey => "survey",
        Kind::File => "file",
        Kind::Kept => "kept",
    }
}

fn site_json((site, usage): (&Site, &Option<SiteUsage>)) -> Value {
    let Some(usage) = usage else { return json!({ "site": site, "answered": false }) };
    let sum = |figure: fn(&DiskUsage) -> u64| usage.disks.iter().map(figure).sum::<u64>();
    let disk = |it: &DiskUsage| json!({ "host": it.host, "folder": it.folder, "bytes": it.used_bytes, "quota_bytes": it.quota_bytes });
    let dataset = |it: &DatasetUsage| {
        let name = Some(&it.dataset.name).filter(|name| !name.is_empty());
        json!({ "kind": kind(it), "name": name, "user": it.dataset.user.to_string(), "entries": it.entries, "bytes": it.bytes })
    };
    let datasets = datasets(usage);
    let surveys = datasets.iter().filter(|it| it.dataset.kind == Kind::Survey);
    json!({
        "site": site,
        "answered": true,
        "bytes": sum(|it| it.used_bytes),
        "quota_bytes": sum(|it| it.quota_bytes),
        "chunks": surveys.map(|it| it.entries).sum::<u64>(),
        "silent_hosts": usage.silent_hosts,
        "disks": Vec::from_iter(usage.disks.iter().map(disk)),
        "datasets": Vec::from_iter(datasets.iter().map(dataset)),
    })
}

fn tables(sites: &BTreeMap<Site, Option<SiteUsage>>) -> String {
    let answers = || sites.iter().filter_map(|(site, usage)| Some((site, usage.as_ref()?)));
    let size = |bytes| DecimalBytes(bytes).to_string();
    let disks = answers().flat_map(|(site, usage)| {
        usage.disks.iter().map(move |it| {
            let place = format!("{}:{}", it.host, it.folder.display());
            [site.to_string(), size(it.used_bytes), size(it.quota_bytes), place]
        })
    });
    let held = answers().flat_map(|(site, usage)| {
        datasets(usage).into_iter().map(move |it| {
            let name =
                if it.dataset.name.is_empty() { "(another user's)" } else { &it.dataset.name };
            let (entries, user) = (it.entries.to_string(), it.dataset.user.to_string());
            [site.to_string(), kind(&it).into(), entries, size(it.bytes), user, name.into()]
        })
    });
    let disks = terminal::table(["site", "used", "quota", "disk"], disks);
    let held = terminal::table(["site", "kind", "entries", "size", "last user", "name"], held);
    format!("{disks}\n{}", if held.is_empty() { "The caches are empty.\n" } else { &held })
}
