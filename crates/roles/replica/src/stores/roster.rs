//! Which store hosts a log host has in touch, which are leaving, and which are away.
//!
//! A host that is away is not one that is empty: until it is back or dismissed, nothing that it may
//! have is called lost.

use std::{fs::File, io, sync::Arc, time::Duration};

use futures::future::try_join_all;
use gridspan_catalog::copies::Report;
use gridspan_io::tasks::{blocking, ticks};
use gridspan_model::{Peer, job::Blob};
use gridspan_scheduler::replica::{Event, scrubber::Uncounted};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use super::{
    Context, State,
    link::{Request, ShareRequest},
};
use crate::Input;

/// Sessions tell of their own changes. This is for those of the routes and the membership.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Ample for a running host whose session has been ended.
const REJOINING_TIME: Duration = Duration::from_secs(2);

/// The site's store hosts, as one of its replicas sees them.
#[derive(Default)]
pub struct Roster {
    pub in_touch: Vec<Peer>,
    /// Those whose dismissal has begun, and that no longer count here.
    pub leaving: Vec<Peer>,
    /// Those that are not in touch, and are not known to serve another replica.
    pub absent: Vec<Peer>,
}

impl Roster {
    pub fn now(context: &Context) -> Self {
        context.stores.with(|state| Self::of(context, state))
    }

    fn of(context: &Context, state: &State) -> Self {
        let mut roster =
            Self { in_touch: state.sessions.keys().copied().collect(), ..Self::default() };
        let Some(membership) = context.fabric.credentials().membership() else { return roster };
        let network = context.fabric.network();
        let site = context.fabric.peer().site;
        for host in membership.store_hosts().into_iter().filter(|host| host.site == site) {
            let session = state.sessions.get(&host);
            if membership.is_leaving(host) && session.is_none_or(|session| session.is_leaving) {
                roster.leaving.push(host);
            }
            let serves_another = network.reachable.contains(&host) && !is_own(context, state, host);
            if session.is_none() && !serves_another {
                roster.absent.push(host);
            }
        }
        roster
    }

    /// Whether a host that is leaving can still be read here.
    pub fn is_handing_over(&self) -> bool {
        self.leaving.iter().any(|host| self.in_touch.contains(host))
    }
}

/// A store host of this replica that is out of reach, and is expected back.
pub fn awaited(context: &Context) -> Option<Peer> {
    let network = context.fabric.network();
    expected(context).into_iter().find(|host| !network.reachable.contains(host))
}

/// A host whose dismissal has just begun is back in a moment, and need not be done without.
pub async fn await_leaving_hosts(context: &Context) {
    let is_one_rejoining = || {
        let Roster { leaving, absent, .. } = Roster::now(context);
        let network = context.fabric.network();
        leaving.iter().any(|host| absent.contains(host) && network.reachable.contains(host))
    };
    let deadline = Instant::now() + REJOINING_TIME;
    while is_one_rejoining() && Instant::now() < deadline {
        sleep(REJOINING_TIME / 20).await;
    }
}

/// This replica's store hosts that are staying, and are not in touch.
pub fn expected(context: &Context) -> Vec<Peer> {
    context.stores.with(|state| {
        let Roster { mut absent, leaving, .. } = Roster::of(context, state);
        absent.retain(|&host| is_own(context, state, host) && !leaving.contains(&host));
        absent
    })
}

/// The membership does not say which of a site's replicas a store host serves.
fn is_own(context: &Context, state: &State, host: Peer) -> bool {
    let membership = context.fabric.credentials().membership();
    let site = membership.as_ref().and_then(|known| known.site(host.site));
    site.is_some_and(|site| site.replicas.len() == 1) || state.own_hosts.contains(&host)
}

/// An empty file in the log host's folder, which says that the host has joined this replica before.
fn note_of(context: &Context, host: Peer) -> std::path::PathBuf {
    context.data.entry(&format!(".gridspan-store-{}", host.name))
}

pub(super) fn remember(context: &Context, state: &mut State, host: Peer) {
    state.own_hosts.insert(host);
    let note = note_of(context, host);
    // Without it, a later process may copy for itself what this host has.
    tokio::task::spawn_blocking(move || File::create_new(note));
}

/// Keeps the scrubber told of what the store hosts may have besides the copies that count.
pub async fn follow(context: Arc<Context>) {
    let membership = context.fabric.credentials().membership();
    for host in membership.map(|known| known.store_hosts()).unwrap_or_default() {
        let note = note_of(&context, host);
        if host.site == context.fabric.peer().site && blocking(move || note.exists()).await {
            context.stores.with(|state| state.own_hosts.insert(host));
        }
    }
    let mut ticks = ticks(LOOK_EVERY);
    loop {
        ticks.tick().await;
        context.stores.with(|state| tell_uncounted(&context, state));
    }
}

pub(super) fn tell_uncounted(context: &Context, state: &mut State) {
    let are_hosts_away = !Roster::of(context, state).absent.is_empty();
    let uncounted = Uncounted { are_hosts_away, readable: state.shares.readable() };
    if state.uncounted != uncounted {
        state.uncounted = uncounted.clone();
        context.stores.tell(Event::Uncounted(uncounted));
    }
}

/// Has every store host show that it lives and still has its files, and then counts the copies.
pub async fn count(context: &Context) -> Option<(Report, Roster)> {
    let stores = &context.stores;
    stores.store_host.is_none().then_some(())?;
    let sessions = stores.with(|state| Vec::from_iter(state.staying().cloned()));
    let checks = sessions.iter().map(async |session| {
        let request = Request::Share(ShareRequest::Missing);
        let missing: Vec<Blob> = session.during(session.link.ask(&request)).await?;
        missing.into_iter().for_each(|file| stores.doubt(session.link.host, file));
        io::Result::Ok(())
    });
    try_join_all(Vec::from_iter(checks)).await.ok()?;
    let (answer, report) = oneshot::channel();
    // The count follows all the news of the hosts that the roster leaves out.
    let roster = stores.with(|state| {
        let _ = stores.news.send(Input::Count(answer));
        Roster::of(context, state)
    });
    Some((report.await.ok()??, roster))
}
