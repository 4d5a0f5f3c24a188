//! `invite`, `revoke`, `drain`, `dismiss` and `forget`: the commands that change who takes part.
//! They are run in a running gateway's home. Whatever is not that site's own affair also takes the
//! root key.

use std::{fs::File, path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use gridspan_identity::{self as membership, Amendment, Invitation, Invitee, Root};
use gridspan_model::{Role, Site, membership::MemberPattern};
use gridspan_protocol::{call::Call, client_api::ApiError, health::Health};
use gridspan_transport::{Authority, Home};
use tokio::time::sleep;

use super::{
    HomeOption, MemberArgument, POLL_INTERVAL, ROOT_FOLDER, TIMEOUT, cluster, query, retire,
};

/// A drained site must be seen idle so many times in a row, which takes longer than a new scheduler
/// needs to learn the shares.
const IDLE_POLLS: u32 = 10;

/// Without a scheduler the site's own leader is asked. Its word counts for so many polls, since it
/// has nothing to learn, and each question waits for the sites that do not answer.
const POLLS_OF_A_SITES_WORD: u32 = 4;

pub const INVITE_EXAMPLES: &str = "\
An invitation is a secret. One for nodes serves any number of hosts, and the others serve once.

Examples:
  gridspan invite oslo/user/alice
  gridspan invite oslo/node --expires 7days
  gridspan invite oslo/gateway/g2=gw2.oslo.example:7400";

/// Who gives an order: a gateway's operator, who may have the root key at hand.
#[derive(clap::Args)]
pub struct Operator {
    #[command(flatten)]
    at: HomeOption,
    /// The folder of the consortium's root key, for an order about another site or about the list of
    /// gateways and replicas [default: `root` beside the home]
    #[arg(long, env = "GRIDSPAN_ROOT", value_name = "DIR")]
    root: Option<PathBuf>,
}

/// The arguments of `gridspan invite`.
#[derive(clap::Args)]
pub struct Invite {
    #[command(flatten)]
    at: Operator,
    /// SITE/gateway/NAME, SITE/replica/NAME, SITE/store/NAME, SITE/node or SITE/user/NAME
    whom: MemberArgument,
    /// How long it can be used
    #[arg(long, default_value = "1day", value_parser = humantime::parse_duration)]
    expires: Duration,
    /// The user has had this name before, as with a lost key, and gets its jobs
    #[arg(long)]
    existing: bool,
    /// Replace a gateway even if it may have a named stage's last copy, which is lost unless its cache
    /// goes to the new host
    #[arg(long)]
    risk_stages: bool,
}

/// The arguments of `gridspan revoke`.
#[derive(clap::Args)]
pub struct Revoke {
    #[command(flatten)]
    at: Operator,
    /// SITE/ROLE/NAME, or all of SITE/ROLE
    whom: MemberPattern,
}

/// The arguments of `gridspan drain`.
#[derive(clap::Args)]
pub struct Drain {
    #[command(flatten)]
    at: Operator,
    site: Site,
    /// Give the site work again
    #[arg(long)]
    undo: bool,
    /// Return at once, instead of when the site's work is saved and its ranks have ended
    #[arg(long)]
    no_wait: bool,
}

/// The arguments of `gridspan dismiss`.
#[derive(clap::Args)]
pub struct Dismiss {
    #[command(flatten)]
    at: Operator,
    /// SITE, SITE/gateway/NAME, SITE/replica/NAME or SITE/store/NAME
    whom: MemberPattern,
    /// Cut it off even if the others lack results or named stages, which may then be lost
    #[arg(long)]
    abandon_results: bool,
}

/// The arguments of `gridspan forget`.
#[derive(clap::Args)]
pub struct Forget {
    #[command(flatten)]
    at: HomeOption,
    /// The host's name, as it appears in the message that refused a job
    #[arg(required = true)]
    hosts: Vec<String>,
}

impl Operator {
    pub fn load(&self) -> Result<Home> {
        let home = self.at.load()?;
        let me = home.credentials.peer();
        ensure!(
            me.role == Role::Gateway,
            "this is the home of {me}, and orders are given from a gateway's"
        );
        Ok(home)
    }

    fn root_folder(&self) -> PathBuf {
        self.root.clone().unwrap_or_else(|| self.at.home.join("..").join(ROOT_FOLDER))
    }

    pub fn root(&self, home: &Home) -> Result<Root> {
        let folder = self.root_folder();
        ensure!(
            Authority::is_in(&folder),
            "only the holder of the root key may do that, since it is not {}'s own affair: give --root",
            home.credentials.peer().site
        );
        Root::open(&folder, Some(&home.credentials))
    }

    pub async fn order(&self, amendment: Amendment) -> Result<Option<Invitation>> {
        let home = self.load()?;
        let me = home.credentials.peer();
        if let Amendment::Revoke(whom) | Amendment::Dismiss(whom) = &amendment {
            ensure!(
                !whom.covers(me),
                "that would shut out {me}, from which you give orders: do it from another gateway"
            );
        }
        let known = home.credentials.membership();
        if known.is_none_or(|known| membership::is_own_affair(&amendment, me.site, known.charter()))
        {
            return membership::request_amendment(&home, amendment, TIMEOUT).await;
        }
        // Two orders must not each amend the same charter. On a disk without locks, the gateway
        // refuses the second.
        let _turn = File::open(self.root_folder()).inspect(|folder| _ = folder.lock());
        let mut root = self.root(&home)?;
        let invitation = root.carry_out(amendment)?;
        if invitation.is_none() {
            let unheard =
                "the root has signed it, but the consortium has not heard: run this again";
            membership::publish(&home, &root.known, TIMEOUT).await.context(unheard)?;
        }
        Ok(invitation)
    }
}

impl Forget {
    pub async fn run(self) -> Result<()> {
        let home = self.at.load_gateway()?;
        for host in self.hosts {
            let outcome: Result<(), ApiError> =
                query(&home, Call::ForgetHost(host.clone())).await?;
            outcome.map_err(
                |(ApiError::Invalid(why)
                 | ApiError::Forbidden(why)
                 | ApiError::Unavailable(why))| { anyhow!(why) },
            )?;
            println!("Globs now go ahead without the files of {host}, until it joins again.");
        }
        Ok(())
    }
}

impl Invite {
    pub async fn run(self) -> Result<()> {
        let MemberArgument { whom, addresses } = self.whom;
        let invitee = match (whom.role, whom.name, addresses) {
            (Some(Role::Gateway), Some(name), addresses) => Invitee::Gateway { name, addresses },
            (Some(Role::Replica), Some(name), None) => Invitee::Replica(name),
            (Some(Role::Store), Some(name), None) => Invitee::Store(name),
            (Some(Role::Node), None, None) => Invitee::Nodes,
            (Some(Role::User), Some(name), None) => Invitee::User { name, existing: self.existing },
            _ => bail!(
                "write SITE/gateway/NAME, SITE/replica/NAME, SITE/store/NAME, SITE/node or SITE/user/NAME"
            ),
        };
        if let Some(gateway) = whom.peer().filter(|peer| peer.role == Role::Gateway)
            && !self.risk_stages
        {
            let home = self.at.load()?;
            self.at.root(&home)?;
            super::stages::prepare_replacement(&self.at, &home, gateway, self.expires).await?;
        }
        let order = Amendment::Invite { site: whom.site, invitee, valid_for: self.expires };
        let invitation = self.at.order(order).await?;
        println!("{}", invitation.context("the gateway sent no invitation")?);
        Ok(())
    }
}

impl Revoke {
    pub async fn run(self) -> Result<()> {
        let home = self.at.load()?;
        let before = home.credentials.membership();
        self.at.order(Amendment::Revoke(self.whom)).await?;
        println!("Revoked the certificates and invitations of {}.", self.whom);
        if self.whom.role == Some(Role::Gateway) {
            println!(
                "The replicas, nodes and users that it had admitted are revoked too: invite them again."
            );
        }
        // It is no error, since a user who has only an invitation is not listed either.
        if let Some(user) = self.whom.peer().filter(|peer| peer.role == Role::User)
            && before.is_some_and(|it| it.member(user).is_none())
        {
            eprintln!(
                "warning: this gateway knew of no member {user}. Unless that user has not joined \
                 yet, or was revoked before, check the site and the name"
            );
        }
        Ok(())
    }
}

impl Drain {
    pub async fn run(self) -> Result<()> {
        let (Self { site, undo, no_wait, .. }, home) = (&self, self.at.load()?);
        self.at.order(Amendment::Drain { site: *site, draining: !undo }).await?;
        println!("{site} {}.", if *undo { "gets work again" } else { "gets no more work" });
        if !undo && !no_wait {
            wait_until_idle(&home, *site).await?;
            println!("All that {site} had started is saved.");
        }
        Ok(())
    }
}

async fn wait_until_idle(home: &Home, site: Site) -> Result<()> {
    let mut idle_polls = 0;
    let mut is_explained = false;
    while idle_polls < IDLE_POLLS {
        sleep(POLL_INTERVAL).await;
        idle_polls = match cluster(home).await? {
            Ok(cluster) if cluster.sites.iter().any(|it| it.site == site && it.busy) => 0,
            Ok(_) => idle_polls + 1,
            Err(_) if says_that_it_is_idle(home, site).await => idle_polls + POLLS_OF_A_SITES_WORD,
            Err(why) => {
                if !std::mem::replace(&mut is_explained, true) {
                    eprintln!(
                        "{site} may have work that is not saved, and {why}. Waiting for one."
                    );
                }
                0
            }
        };
    }
    Ok(())
}

/// A gateway that has been deposed may not know it, so all that claim to lead must agree.
async fn says_that_it_is_idle(home: &Home, site: Site) -> bool {
    let answers: Vec<Health> = query(home, Call::ClusterHealth).await.unwrap_or_default();
    let own = answers.iter().filter(|it| (it.peer.site, it.peer.role) == (site, Role::Gateway));
    own.filter_map(|it| it.is_site_busy).max() == Some(false)
}

impl Dismiss {
    pub async fn run(self) -> Result<()> {
        let home = self.at.load()?;
        if let Some(store) = self.whom.peer().filter(|peer| peer.role == Role::Store) {
            return retire::dismiss_store(&self.at, &home, store, self.abandon_results).await;
        }
        if let Some(replica) = self.whom.peer().filter(|peer| peer.role == Role::Replica) {
            retire::retire(&self.at, &home, replica).await?;
            if !self.abandon_results {
                retire::wait_for_copies(&home, replica).await?;
            }
            retire::revoke_stores_of(&self.at, &home, replica).await?;
        }
        if let Some(gateway) = self.whom.peer().filter(|peer| peer.role == Role::Gateway) {
            retire::wait_for_replicas(&home, gateway).await?;
            retire::wait_for_nodes(&home, gateway).await?;
            super::usage::have_accounts_copied(&home).await;
        }
        if let MemberPattern { site, role: None, .. } = self.whom {
            // The site keeps only the users that the root knows of as it signs.
            let root = self.at.root(&home)?;
            // This gateway can ask only those of which it has heard.
            if home.credentials.membership().is_none_or(|known| known.site(site).is_none()) {
                membership::publish(&home, &root.known, TIMEOUT).await?;
            }
            drop(root);
            for gateway in membership::catch_up(&home, site, TIMEOUT).await? {
                eprintln!(
                    "warning: {gateway} does not answer. Users whom it has admitted since it was last \
                     heard will be shut out."
                );
            }
        }
        if self.whom.role.is_none_or(|role| role == Role::Gateway)
            && !self.whom.covers(home.credentials.peer())
            && !self.abandon_results
        {
            super::stages::release(&self.at, &home, self.whom).await?;
        }
        self.at.order(Amendment::Dismiss(self.whom)).await?;
        println!("Dismissed {}.", self.whom);
        if self.whom.role.is_none() {
            println!(
                "Its users keep their jobs and results at the other sites, until their certificates \
                 expire. Destroy its gateways' keys, or shut out the users too with `gridspan revoke {}`.",
                self.whom
            );
        }
        if self.whom.role == Some(Role::Gateway) {
            println!(
                "Its members stay valid while they renew, but its invitations are void: replace any that \
                 allocations use. Destroy its key, or revoke it."
            );
        }
        Ok(())
    }
}
