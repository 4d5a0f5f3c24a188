//! The submitter's site's end of an MPI job's base layer. The working directory is served by the
//! user's own command, with the user's own permissions. Exports are served by the hosts that see them.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::future::join_all;
use gridspan_model::{
    Digest, JobId, Peer, User,
    base::{Answer, Query, Question, Refusal, Reply},
    export::Access,
};
use gridspan_protocol::{
    call::Machine,
    client_api::{ApiError, HostQuery},
    exports::{Exports, HostFolder, outermost},
    gang::BaseReader,
};
use gridspan_transport::{
    Stream,
    rpc::{self, Caller},
};
use rand::seq::SliceRandom;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{OnceCell, watch},
    time::timeout,
};

use super::{Context, hosts, peers::ask_host};

/// Of one site: enough to fill 1 Gb/s at 250 ms.
const QUERIES_AT_ONCE: usize = 128;

/// A client learns its job's number at about the time at which the ranks start.
const ATTACHING_TIME: Duration = Duration::from_millis(500);

type Client = Caller<(Access, Query), Reply>;

/// The commands that serve their jobs' directories through this gateway.
#[derive(Default)]
pub struct Clients(watch::Sender<HashMap<(JobId, User), Vec<Client>>>);

/// One site's stream of queries.
pub struct Session {
    context: Arc<Context>,
    reader: BaseReader,
    registered: OnceCell<Exports>,
    /// The copy that is served of each `readable` folder. Another has other stamps.
    chosen: Mutex<BTreeMap<HostFolder, Digest>>,
}

pub async fn exports(context: &Context) -> Result<Vec<PathBuf>, ApiError> {
    Ok(outermost(hosts::registered(context).await?.into_keys().map(|place| place.folder)))
}

/// A job is served only by its owner: another user's offer is filed under a name that nobody asks for.
pub async fn attach(
    context: &Context,
    job: JobId,
    user: Peer,
    stream: impl AsyncRead + AsyncWrite,
) -> io::Result<()> {
    let ((client, carry), all) = (rpc::connect(async { Ok(stream) }), &context.folder_clients.0);
    all.send_modify(|all| all.entry((job, user.user())).or_default().push(client));
    let outcome = carry.await;
    all.send_modify(|all| {
        all.values_mut().for_each(|clients| clients.retain(|it| !it.is_closed()));
        all.retain(|_, clients| !clients.is_empty());
    });
    outcome
}

pub async fn serve(context: Arc<Context>, reader: BaseReader, stream: Stream) -> io::Result<()> {
    let session = Session::new(context, reader);
    rpc::serve(stream, QUERIES_AT_ONCE, |query| session.clone().answer(query)).await
}

impl Session {
    pub fn new(context: Arc<Context>, reader: BaseReader) -> Arc<Self> {
        Arc::new(Self { context, reader, registered: OnceCell::new(), chosen: Mutex::default() })
    }

    async fn answer(self: Arc<Self>, query: Query) -> Reply {
        let BaseReader { job, access, directory, folder, .. } = &self.reader;
        let is_exported = folder.exports.iter().any(|export| query.path.starts_with(export));
        let mut own = folder.shares.iter().map(|share| &share.path).chain([directory]);
        if is_exported && !own.any(|root| query.path.starts_with(root)) {
            return self.ask_hosts(&query).await.unwrap_or(Err(Refusal::Missing));
        }
        let (mut clients, key) = (self.context.folder_clients.0.subscribe(), (*job, access.user));
        let is_attached = clients.borrow().contains_key(&key);
        // With no client attached, a directory in an export can still be read through a host. But a
        // host's refusal is not final: it may have other permissions, or another directory there.
        if !is_attached && let Some(reply @ Ok(_)) = self.ask_hosts(&query).await {
            return reply;
        }
        let attached = timeout(ATTACHING_TIME, clients.wait_for(|all| all.contains_key(&key)));
        let client = attached.await.ok().and_then(|all| all.ok()?[&key].last().cloned());
        let reply = async { client?.call((access.clone(), query)).await }.await;
        let advice =
            "no command serves the job's folder: run `gridspan wait` where it was submitted";
        reply.unwrap_or_else(|| Err(Refusal::Unavailable(advice.into())))
    }

    /// Hosts may have different disks at one path. Each is asked, and their listings are merged.
    /// `None` if the path is not exported.
    pub async fn ask_hosts(&self, query: &Query) -> Option<Reply> {
        self.reader.folder.exports.iter().find(|it| query.path.starts_with(it))?;
        let Ok(registered) = self
            .registered
            .get_or_try_init(|| hosts::registered_with_readable(&self.context))
            .await
        else {
            return Some(Err(Refusal::Unavailable(
                "no majority says which hosts have exports".into(),
            )));
        };
        let mut volumes = Vec::from_iter(volumes(registered, &query.path));
        let is_readable = volumes.is_empty();
        if is_readable {
            let above = |place: &&HostFolder| query.path.starts_with(&place.folder);
            match self.copy_of(registered.keys().filter(above))? {
                Ok(volume) => volumes.push(volume),
                Err(refusal) => return Some(Err(refusal)),
            }
        }
        let asking = volumes.into_iter().map(|volume| self.ask_volume(volume, query, is_readable));
        let mut replies = join_all(asking).await;
        replies.sort_by_key(|reply| match reply {
            Err(Refusal::Unavailable(_) | Refusal::Unreadable(_) | Refusal::Unlistable(_))
                if matches!(query.what, Question::List) =>
            {
                0
            }
            Ok(_) => 1,
            Err(Refusal::Unavailable(_)) => 2,
            Err(Refusal::Denied(_) | Refusal::Unreadable(_) | Refusal::Unlistable(_)) => 3,
            Err(Refusal::Changed | Refusal::Missing) => 4,
        });
        replies.into_iter().reduce(|first, other| match (first, other) {
            (Ok(Answer::Listing(first)), Ok(Answer::Listing(other))) => {
                let merged = BTreeMap::from_iter(other.into_iter().chain(first));
                Ok(Answer::Listing(merged.into_iter().collect()))
            }
            (first, _) => first,
        })
    }

    /// The storage that serves the outermost of these `readable` folders that any running host lists.
    fn copy_of<'a>(
        &self,
        places: impl Iterator<Item = &'a HostFolder>,
    ) -> Option<Result<Digest, Refusal>> {
        let (offers, mut places) = (self.context.hosts.offers(), places.peekable());
        let folder = places.peek()?.folder.display();
        let why = format!("no running node of {} lists {folder}", self.reader.folder.site);
        let chosen = &mut *self.chosen.lock().unwrap();
        let choose = |place: &HostFolder| {
            let copies =
                offers.iter().filter_map(|(_, offered)| Some(offered.get(place)?.identity));
            let kept = chosen.get(place).filter(|&&kept| copies.clone().any(|copy| copy == kept));
            let volume = kept.copied().or(copies.min())?;
            chosen.insert(place.clone(), volume);
            Some(volume)
        };
        Some(places.find_map(choose).ok_or(Refusal::Unavailable(why)))
    }

    async fn ask_volume(&self, volume: Digest, query: &Query, is_readable: bool) -> Reply {
        let (context, reader) = (&*self.context, &self.reader);
        let mut machines = Vec::new();
        let mut offers = context.hosts.offers();
        offers.sort_by_key(|(node, _)| *node);
        for (node, offered) in offers {
            match node {
                _ if offered.values().all(|known| known.identity != volume) => {}
                None => return context.file_lister.base(reader.clone(), query.clone()).await,
                Some(address) => machines.push(Machine::Node(address)),
            }
        }
        // Hosts that share a `readable` folder may each have mounted their own within it.
        if !is_readable {
            machines.shuffle(&mut rand::rng());
        }
        for machine in
            machines.into_iter().chain(context.partners().into_iter().map(Machine::Gateway))
        {
            let question = HostQuery::Base { reader: reader.clone(), volume, query: query.clone() };
            if let Ok(reply) = ask_host(context, machine, question).await {
                return reply;
            }
        }
        Err(Refusal::Unavailable(format!(
            "a host of {} that exports it is down",
            reader.folder.site
        )))
    }
}

/// On each host, the storage of the innermost folder that holds `path`.
fn volumes(registered: &Exports, path: &Path) -> impl Iterator<Item = Digest> + use<> {
    let above = registered
        .iter()
        .filter(|(place, _)| !place.is_readable() && path.starts_with(&place.folder));
    let by_host =
        BTreeMap::from_iter(above.map(|(it, volume)| ((&it.host, &it.address), volume.identity)));
    std::collections::BTreeSet::from_iter(by_host.into_values()).into_iter()
}
