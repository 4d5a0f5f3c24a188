//! A site governs its own nodes: by its policy, its operator's evictions, and the nodes that it asks for.
//!
//! The operator edits the file on any one gateway, and the others copy it from there.

mod allocations;
mod demand;
mod policy_file;

use std::{
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::future::join_all;
use gridspan_daemon::calls;
use gridspan_io::{
    tasks::{blocking, ticks},
    transfer::within,
};
use gridspan_model::{
    Peer, Role, Site,
    caps::LocalTime,
    membership::MemberPattern,
    policy::{Edition, Terms},
    software::{Feature, Platform},
};
use gridspan_protocol::{
    call::Call,
    site::{Decisions, SiteRequest, Standing},
};
use gridspan_site::gateway::Occupancy;
use gridspan_transport::{Fabric, Stream, heartbeat, wire};
use tokio::{sync::oneshot, time::Instant};

pub use self::allocations::NODES_SCRIPT;
use self::policy_file::PolicyFile;
use super::{Context, notification::Notification};

/// How often the file and the clock are looked at.
const INTERVAL: Duration = Duration::from_secs(1);

/// An editor may be halfway through writing the file, so an edit counts once it has stood this long.
const SETTLING_TIME: Duration = Duration::from_millis(200);

/// A gateway tells its partners of each edit. In case that was lost, they also ask this often.
const COPYING_INTERVAL: Duration = Duration::from_secs(30);

const NO_COPY: &str = "it has no copy of the site's policy as that was last edited, so nobody runs \
    while it leads. Start another of the site's gateways, or edit policy.toml in this one's home";

/// What a gateway knows of its site's policy.
pub struct Governor {
    fabric: Fabric,
    /// Nodes on demand are expected to run the same system as this host.
    platform: Platform,
    /// Held while the disk is waited for, so only by threads that may block.
    file: Mutex<PolicyFile>,
    standing: Mutex<Standing>,
    allocations: Mutex<Vec<gridspan_model::policy::Allocation>>,
    /// The policy's last edition, by the log's word.
    expected: Mutex<Option<Edition>>,
}

impl Governor {
    /// It blocks, so that the gateway never leads without its policy.
    pub fn open(fabric: &Fabric) -> io::Result<Arc<Self>> {
        let home = fabric.credentials().home().ok_or(io::ErrorKind::NotFound)?;
        let mut platform = gridspan_software::of_this_machine();
        let has_wrapper = !fabric.config().node.wrapper.is_empty();
        platform.features.extend(
            [Feature::Namespaces].into_iter().chain(has_wrapper.then_some(Feature::Wrapper)),
        );
        let governor = Self {
            fabric: fabric.clone(),
            platform,
            file: Mutex::new(PolicyFile::open(&std::path::absolute(home)?)),
            standing: Mutex::default(),
            allocations: Mutex::default(),
            expected: Mutex::default(),
        };
        governor.look_at_file();
        Ok(Arc::new(governor))
    }

    pub fn terms(&self) -> Arc<Terms> {
        self.standing.lock().unwrap().terms.clone()
    }

    pub fn expect_policy(&self, edition: Option<Edition>) {
        *self.expected.lock().unwrap() = edition;
    }

    fn expected(&self) -> Option<Edition> {
        *self.expected.lock().unwrap()
    }

    /// A site that has the name of a dismissed one is not held to that one's policy.
    fn edition_without_a_policy(&self) -> Option<Edition> {
        let membership = self.fabric.credentials().membership()?;
        let whole_site = MemberPattern { site: self.fabric.peer().site, role: None, name: None };
        // Its gateways were retired, and the name was given again only after a revocation.
        let revocations = membership.revocations.iter().filter(|record| record.whom == whole_site);
        let revoked = revocations.map(|record| record.before).max()?;
        let retirements = (membership.retirements.iter())
            .filter(|record| record.whom.site == whole_site.site && record.before <= revoked);
        let number = retirements.map(|record| record.before.0).max()?;
        Some(Edition::new(number, ""))
    }

    pub fn standing(&self) -> Standing {
        self.standing.lock().unwrap().clone()
    }

    /// Says whether it has put an edit in force. It blocks.
    fn look_at_file(&self) -> bool {
        let mut file = self.file.lock().unwrap();
        let edited = file.edited();
        if edited != Ok(None) {
            std::thread::sleep(SETTLING_TIME);
        }
        // The users of a site that has been dismissed may still have jobs.
        let membership = self.fabric.credentials().membership();
        let is_member = |site: Site| {
            self.fabric.config().site(site).is_some()
                || membership.as_ref().is_some_and(|known| known.has_dismissed(site))
        };
        let is_new = file.edited() == edited && file.adopt(edited, self.expected(), is_member);
        file.save_what_is_unsaved();
        self.publish(&file);
        is_new
    }

    /// It blocks.
    fn merge(&self, decisions: Decisions) -> io::Result<()> {
        let mut file = self.file.lock().unwrap();
        let merged = file.merge(decisions);
        self.publish(&file);
        merged
    }

    fn publish(&self, PolicyFile { policy, decisions, mistake, .. }: &PolicyFile) {
        let now = jiff::Zoned::now();
        let time = LocalTime {
            days_since_monday: now.weekday().to_monday_zero_offset() as u8,
            minute: now.hour() as u16 * 60 + now.minute() as u16,
        };
        let on_demand = policy.allocations.iter().filter(|kind| kind.max > 0).map(|kind| {
            let most = kind.max.saturating_mul(kind.nodes.get());
            (Arc::new(kind.resources(self.platform.clone())), most)
        });
        let edition = (decisions.policy.as_ref()).map(|(number, text)| Edition::new(*number, text));
        let terms = Terms {
            permits: policy.permits(self.fabric.peer().site, time),
            evicted: decisions.evicted.clone(),
            on_demand: on_demand.collect(),
            edition: edition.or_else(|| self.edition_without_a_policy()),
            are_outdated: false,
            timed: policy.timed_permits(self.fabric.peer().site),
        };
        let terms = Arc::new(terms).given_edition(self.expected());
        self.allocations.lock().unwrap().clone_from(&policy.allocations);
        let mut standing = self.standing.lock().unwrap();
        standing.mistake = mistake.clone().or_else(|| terms.are_outdated.then(|| NO_COPY.into()));
        if standing.terms != terms {
            standing.terms = terms;
        }
    }
}

pub async fn govern(context: Arc<Context>) {
    let reading = async {
        let mut ticks = ticks(INTERVAL);
        loop {
            ticks.tick().await;
            look_at_file(&context).await;
        }
    };
    let copying = async {
        let mut ticks = ticks(INTERVAL);
        let mut copied = (Vec::new(), Instant::now());
        loop {
            ticks.tick().await;
            let partners = context.partners();
            let is_due = context.governor.terms().are_outdated
                || partners != copied.0
                || copied.1.elapsed() > COPYING_INTERVAL;
            if is_due && copy_from_partners(&context).await {
                copied = (partners, Instant::now());
            }
        }
    };
    tokio::join!(reading, copying, allocations::follow_demand(&context));
}

async fn look_at_file(context: &Context) {
    let governor = context.governor.clone();
    if blocking(move || governor.look_at_file()).await {
        let tell = async |partner| {
            let mut stream = call_partner(context, partner, SiteRequest::Refresh).await?;
            heartbeat::listen::<Standing>(&mut stream).await
        };
        join_all(context.partners().into_iter().map(tell)).await;
    }
}

/// Says whether all have answered.
async fn copy_from_partners(context: &Context) -> bool {
    let copy = async |partner| {
        let mut stream = call_partner(context, partner, SiteRequest::Decisions).await?;
        let decisions = within(heartbeat::SILENCE, wire::read(&mut stream)).await?;
        let governor = context.governor.clone();
        blocking(move || governor.merge(decisions)).await
    };
    join_all(context.partners().into_iter().map(copy)).await.iter().all(Result::is_ok)
}

/// The site's other gateways that have joined, whether or not they are in reach.
pub fn all_partners(context: &Context) -> Vec<Peer> {
    let me = context.fabric.peer();
    let membership = context.fabric.credentials().membership();
    let is_partner = |&other: &Peer| {
        other.site == me.site
            && other != me
            && membership.as_ref().is_none_or(|known| known.member(other).is_some())
    };
    context.fabric.config().gateways().map(|(gateway, _)| gateway).filter(is_partner).collect()
}

/// A policy names commands that gateways run. So one is only ever fetched, from an address that the
/// charter lists, and never over the overlay, on which another site's gateway could pose as a partner.
pub async fn call_partner(
    context: &Context,
    partner: Peer,
    request: SiteRequest,
) -> io::Result<Stream> {
    let config = context.fabric.config();
    let address = config.address(partner.site, partner).ok_or(io::ErrorKind::NotFound)?;
    let stream = calls::dial_intra_site(&context.fabric, address, Role::Gateway).await?;
    calls::make(stream, &Call::Site(request)).await
}

pub async fn serve(context: &Context, request: SiteRequest, stream: Stream) -> io::Result<()> {
    stream.remote_address().ok_or(io::ErrorKind::PermissionDenied)?;
    let governor = context.governor.clone();
    match request {
        SiteRequest::Refresh => {
            let refreshing = async {
                look_at_file(context).await;
                copy_from_partners(context).await;
                governor.standing()
            };
            calls::reply_after(stream, refreshing).await
        }
        SiteRequest::Evict(evicted) => {
            tracing::info!(?evicted, "the operator has evicted jobs");
            let evict = move || governor.merge(Decisions { policy: None, evicted });
            let saving = blocking(move || evict().map_err(|error| error.to_string()));
            calls::reply_after(stream, saving).await
        }
        SiteRequest::Tenants => {
            let listing = async {
                let Occupancy { tenants, nodes, .. } = occupancy(context).await;
                (tenants, nodes.is_some())
            };
            calls::reply_after(stream, listing).await
        }
        SiteRequest::Decisions => {
            let decisions = blocking(move || governor.file.lock().unwrap().decisions.clone());
            calls::reply(stream, &decisions.await).await
        }
        SiteRequest::Accounts(checksums) => {
            let accounts = context.accounts.clone();
            let comparing = blocking(move || accounts.differing_from(&checksums));
            calls::reply_in_bulk(stream, comparing).await
        }
    }
}

async fn occupancy(context: &Context) -> Occupancy {
    let (sender, answer) = oneshot::channel();
    let _ = context.notifications.send(Notification::Occupancy(sender)).await;
    answer.await.unwrap_or_default()
}
