//! What the owner of an exported folder allows.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use crate::listed_folder::ListedFolder;
use crate::{
    Needs, Route, Site, User, UserName,
    job::{Divisible, Held},
    listed_folder,
};

/// The rules lie in the export itself, so that all the hosts that share it obey the same ones.
pub const FILE_NAME: &str = "gridspan-export.toml";

/// The rules of one export, or of several together. The default allows everything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rules {
    /// Who may read it. A name without a site is one of the export's own. `None` is every user.
    pub users: Option<BTreeSet<UserName>>,
    /// Where it may be computed on. `None` is every site.
    pub sites: Option<BTreeSet<Site>>,
    /// Whether other sites may keep it in their caches.
    pub keep: bool,
    /// Whether it may reach a site by way of another. If not, it takes only direct links.
    pub relay: bool,
    /// Its files never change in place, so a file's stamp is enough to trust a cached copy.
    pub immutable: bool,
    /// Its files' stamps may miss a write, so they are hashed beside every job. A listing also sets
    /// this for files that it cannot watch, unless they are immutable.
    pub verify: bool,
    /// Set by a listing: the real folders of its files at each site, by which the rules can be looked up again.
    pub listed_in: BTreeMap<Site, BTreeSet<ListedFolder>>,
    /// Set in what was last heard for a kept job: the folders that its limits come from.
    pub sources: BTreeSet<Source>,
}

/// The limits that one folder's file of rules sets. They outlast the folder, and no other folder's do.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Source {
    pub folder: ListedFolder,
    /// The job's very files lie under it, and not only others of their paths.
    pub is_certain: bool,
    pub users: Option<BTreeSet<UserName>>,
    pub sites: Option<BTreeSet<Site>>,
    pub keep: bool,
    pub relay: bool,
}

impl Source {
    /// `None` if the rules limit nothing.
    pub fn new(folder: ListedFolder, is_certain: bool, rules: Rules) -> Option<Self> {
        let is_limit = rules.users.is_some() || rules.confines();
        let Rules { users, sites, keep, relay, .. } = rules;
        is_limit.then_some(Self { folder, is_certain, users, sites, keep, relay })
    }

    pub fn rules(&self) -> Rules {
        let Self { users, sites, keep, relay, .. } = self.clone();
        Rules { users, sites, keep, relay, ..Rules::default() }
    }
}

/// On whose behalf an export is read, and the limits to which that reader keeps.
///
/// A gateway makes it from the job's description, which the scheduler and the fabric obey. So the
/// export's host need only check that those limits are within its rules.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    pub user: User,
    /// Empty for any site.
    pub sites: BTreeSet<Site>,
    pub may_relay: bool,
    pub on_touch: OnTouch,
    /// The file is in no export: it is this one, which the user's own job has made.
    pub held: Option<Held>,
    /// The bytes, or outputs that are made of them, are to be kept for later jobs.
    pub is_kept: bool,
}

/// What becomes of a read of a file that has been touched: its inode has changed since it was listed,
/// but not its length or its time of modification. `chmod` and `ln` do that, and so does a write whose
/// time has been put back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnTouch {
    #[default]
    Fail,
    /// It is refused for now, so that the job can begin to verify its input.
    Wait,
    /// It goes ahead, since the job verifies its input.
    Read,
}

impl Access {
    pub fn new(user: User, needs: &Needs) -> Self {
        let on_touch = if needs.verifies_input { OnTouch::Read } else { OnTouch::Fail };
        Self {
            user,
            sites: needs.sites.clone(),
            may_relay: needs.may_relay,
            on_touch,
            held: None,
            is_kept: false,
        }
    }

    /// A stage's chunks go to all its holders, which pass them on.
    pub fn of_job(user: User, work: &Divisible) -> Self {
        let keeping = work.chain.keeping.as_ref();
        let mut access = Self { is_kept: keeping.is_some(), ..Self::new(user, &work.needs) };
        if let Some(stage) = keeping.and_then(|keeping| keeping.stage.as_ref())
            && !access.sites.is_empty()
        {
            access.sites.extend(&stage.holders);
        }
        access
    }

    /// `route`, unless the bytes may not be relayed.
    pub fn route(&self, route: Route) -> Route {
        if self.may_relay { route } else { Route::Unrelayed }
    }
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            users: None,
            sites: None,
            keep: true,
            relay: true,
            immutable: false,
            verify: false,
            listed_in: BTreeMap::new(),
            sources: BTreeSet::new(),
        }
    }
}

impl Rules {
    /// Whether they limit where the files may go.
    pub fn confines(&self) -> bool {
        self.sites.is_some() || !self.keep || !self.relay
    }

    /// Notes that files in these folders are among those that the rules are for.
    pub fn add_folders(&mut self, site: Site, more: impl IntoIterator<Item = ListedFolder>) {
        let known = self.listed_in.remove(&site).unwrap_or_default();
        let folders = listed_folder::bounded(known.into_iter().chain(more));
        self.listed_in.extend((!folders.is_empty()).then_some((site, folders)));
    }

    /// Allows only what both allow.
    pub fn and(mut self, other: Self) -> Self {
        other.listed_in.into_iter().for_each(|(site, folders)| self.add_folders(site, folders));
        Self {
            users: common(self.users, other.users),
            sites: common(self.sites, other.sites),
            keep: self.keep && other.keep,
            relay: self.relay && other.relay,
            immutable: self.immutable && other.immutable,
            verify: self.verify || other.verify,
            listed_in: self.listed_in,
            sources: BTreeSet::new(),
        }
    }

    /// `here` is the export's site.
    pub fn admits(&self, user: User, here: Site) -> bool {
        self.users
            .as_ref()
            .is_none_or(|users| users.iter().any(|name| name.written_at(here) == user))
    }

    pub fn computes_at(&self, site: Site) -> bool {
        self.sites.as_ref().is_none_or(|sites| sites.contains(&site))
    }

    pub fn lets_keep_at(&self, site: Site) -> bool {
        self.keep && self.computes_at(site)
    }

    /// Narrows a job to what these rules allow.
    pub fn confine(&self, needs: &mut Needs) -> Result<(), String> {
        needs.may_relay &= self.relay;
        needs.verifies_input |= self.verify;
        let Some(allowed) = &self.sites else { return Ok(()) };
        needs.sites = if needs.sites.is_empty() { allowed.clone() } else { &needs.sites & allowed };
        if needs.sites.is_empty() {
            return Err(format!("the exports of the job's files allow only the sites {allowed:?}"));
        }
        Ok(())
    }

    /// Why this reader may not have the bytes, if it may not.
    pub fn refusal(
        &self,
        Access { user, sites, may_relay, is_kept, .. }: &Access,
        here: Site,
    ) -> Option<String> {
        let is_within = |allowed: &BTreeSet<Site>| !sites.is_empty() && sites.is_subset(allowed);
        match &self.sites {
            _ if !self.admits(*user, here) => {
                Some(format!("its export does not let {user} read it"))
            }
            Some(allowed) if !is_within(allowed) => {
                Some(format!("its export allows only the sites {allowed:?}"))
            }
            _ if *is_kept && !self.keep => Some("its export lets nothing be kept of it".into()),
            _ => (*may_relay && !self.relay).then(|| "its export forbids relaying it".into()),
        }
    }
}

fn common<T: Ord + Clone>(a: Option<BTreeSet<T>>, b: Option<BTreeSet<T>>) -> Option<BTreeSet<T>> {
    match (a, b) {
        (Some(a), Some(b)) => Some(&a & &b),
        (a, b) => a.or(b),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_job_that_keeps_to_the_rules_may_read() {
        let sites = |names: &str| names.split(' ').map(|it| it.parse().unwrap()).collect();
        let here = "a".parse().unwrap();
        let user = |text: &str| text.parse::<UserName>().unwrap().written_at(here);
        let ada = user("ada");
        let users = Some(["ada", "bob@b"].map(|name| name.parse().unwrap()).into());
        let allowed = Some(sites("a b"));
        let rules = Rules { users, sites: allowed, relay: false, ..Rules::default() };
        let mut needs = Needs { sites: sites("b c"), ..Needs::default() };
        rules.confine(&mut needs).unwrap();
        assert_eq!(rules.refusal(&Access::new(ada, &needs), here), None);
        assert!(rules.admits(user("bob@b"), here));
        let confined = Access::new(ada, &needs);
        for forged in [
            Access { user: user("bob"), ..confined.clone() },
            Access { user: user("ada@b"), ..confined.clone() },
            Access { sites: BTreeSet::new(), ..confined.clone() },
            Access { sites: sites("b c"), ..confined.clone() },
            Access { may_relay: true, ..confined },
        ] {
            assert!(rules.refusal(&forged, here).is_some(), "{forged:?}");
        }
        assert!(rules.confine(&mut Needs { sites: sites("c"), ..Needs::default() }).is_err());
    }
}
