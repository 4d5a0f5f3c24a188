//! Keeps a user from naming another's file in a job. The replicas know files only by their digests,
//! and a digest is no secret: `run` prints it.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Mutex,
    time::{Duration, Instant},
};

use futures::future::join_all;
use gridspan_io::transfer::within;
use gridspan_model::{Digest, Peer, Priority, User, job::Work};
use gridspan_protocol::{
    call::{Call, Machine},
    carried::Carried,
    request::{Request, Response},
};
use gridspan_scheduler::replica::scrubber::UPLOAD_LEASE;
use gridspan_transport::{heartbeat, wire};
use serde::de::DeserializeOwned;

use super::{Context, relay};

/// Several times the files that one job may have.
const REMEMBERED_UPLOADS: usize = 4096;

/// A gateway that has just frozen holds up an upload for no longer.
const VOUCHING_TIME: Duration = Duration::from_millis(250);

/// The latest files of which each user has sent a gateway of this site every byte.
#[derive(Default)]
pub struct Uploads(Mutex<BTreeMap<User, VecDeque<Sent>>>);

struct Sent {
    file: Digest,
    /// When a majority had it. `None` once that is in doubt.
    saved_at: Option<Instant>,
}

impl Uploads {
    pub fn record(&self, user: User, file: Digest) {
        let mut all = self.0.lock().unwrap();
        let own = all.entry(user).or_default();
        own.retain(|known| known.file != file);
        own.push_front(Sent { file, saved_at: Some(Instant::now()) });
        own.truncate(REMEMBERED_UPLOADS);
    }

    /// Whether the replicas should still have the user's file. The scheduler asks them all the same.
    pub fn is_leased(&self, user: User, file: Digest) -> bool {
        let all = self.0.lock().unwrap();
        let sent = all.get(&user).and_then(|own| own.iter().find(|sent| sent.file == file));
        sent.and_then(|sent| sent.saved_at).is_some_and(|at| at.elapsed() < UPLOAD_LEASE / 2)
    }

    /// For when a job has been refused, perhaps for want of its files.
    pub fn doubt(&self, user: User) {
        let mut all = self.0.lock().unwrap();
        all.get_mut(&user).into_iter().flatten().for_each(|sent| sent.saved_at = None);
    }

    /// Those of the files that the user has sent.
    pub fn sent_by(&self, user: User, files: &[Digest]) -> Vec<Digest> {
        let all = self.0.lock().unwrap();
        let is_sent = |file: &&Digest| {
            all.get(&user).is_some_and(|own| own.iter().any(|sent| sent.file == **file))
        };
        files.iter().filter(is_sent).copied().collect()
    }
}

/// Has all the site's gateways remember an upload, since this one may be lost before the file's job comes.
pub async fn vouch(context: &Context, user: User, file: Digest) {
    context.uploads.record(user, file);
    ask_partners::<()>(context, &Call::Sent(user, file), VOUCHING_TIME).await;
}

async fn ask_partners<T: DeserializeOwned>(
    context: &Context,
    call: &Call,
    patience: Duration,
) -> Vec<T> {
    let ask = async |gateway| {
        let mut stream =
            context.call(Machine::Gateway(gateway), Priority::Interactive, call).await?;
        wire::read(&mut stream).await
    };
    let asking = context.partners().into_iter().map(|gateway| within(patience, ask(gateway)));
    join_all(asking).await.into_iter().flatten().collect()
}

/// The answer to a submission that may not go on. Most jobs name only what has just been sent
/// through this gateway, and then nobody is asked.
pub async fn refusal(
    context: &Context,
    user: Peer,
    work: &Work,
    carried: &Carried,
) -> Option<Response> {
    let uploaded = work.uploads().into_iter().filter(|blob| !carried.has(blob));
    let mut unproven = Vec::from_iter(uploaded.map(|blob| blob.digest));
    let sent = context.uploads.sent_by(user.user(), &unproven);
    unproven.retain(|file| !sent.contains(file));
    let first = ask_scheduler(context, user, &unproven).await?;
    if !matches!(first, Response::Rejected(_)) {
        return Some(first);
    }
    let call = &Call::SentBy(user.user(), unproven.clone());
    let sent = ask_partners::<Vec<Digest>>(context, call, heartbeat::SILENCE).await.concat();
    unproven.retain(|file| !sent.contains(file));
    match ask_scheduler(context, user, &unproven).await? {
        // The gateway that took the file may only be out of reach.
        Response::Rejected(why) => Some(Response::Unavailable { leader: None, why }),
        other => Some(other),
    }
}

/// `None` if the user may name these files.
async fn ask_scheduler(context: &Context, user: Peer, files: &[Digest]) -> Option<Response> {
    if files.is_empty() {
        return None;
    }
    match relay::ask(context, user, Request::MayName(files.into())).await {
        Response::Confirmed => None,
        Response::Unknown => {
            Some(Response::Unavailable { leader: None, why: "the scheduler did not answer".into() })
        }
        other => Some(other),
    }
}
