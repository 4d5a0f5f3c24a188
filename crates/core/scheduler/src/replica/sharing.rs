//! What an owner's colleagues may ask about a job that is shared with them, and what they are shown.

use std::{collections::BTreeSet, sync::Arc};

use gridspan_catalog::{Catalog, Command};
use gridspan_model::{JobId, Peer, User, job::Work};
use gridspan_protocol::request::{Request, Response};

use super::{operations::Next, responses::LeaderView};

/// Bounds what one job adds to a snapshot.
const MOST_READERS: usize = 256;

/// Answers [`Request::Share`].
pub fn share(
    known: &LeaderView,
    catalog: &Catalog,
    (owner, job, after): (Peer, JobId, u64),
    (users, may_read): (&BTreeSet<User>, bool),
) -> Next {
    let refuse = |why: String| Next::Respond(Response::Rejected(why));
    let Some(entry) = catalog.job(job) else { return Next::Respond(Response::NoSuchJob) };
    if !entry.belongs_to(owner) {
        return refuse("only a job's owner may share it".into());
    }
    let readers = catalog.readers(job);
    // An order that changes nothing is entered too, so that it stops an earlier one that is late.
    if users.is_empty() || entry.sharings != after {
        return Next::Respond(Response::Readers(readers));
    }
    // A name that nobody has yet could be given to anybody. Labs list no users at all.
    let is_unknown = |user: &&User| {
        let lists_users = known.membership.filter(|all| all.joinings(owner).next().is_some());
        lists_users.is_some_and(|all| all.joinings(user.peer()).next().is_none())
    };
    match users.iter().find(is_unknown) {
        Some(user) if may_read => refuse(format!("there is no user {user}")),
        _ if may_read && readers.union(users).count() > MOST_READERS => {
            refuse(format!("a job can be shared with {MOST_READERS} users at most"))
        }
        _ => Next::Propose(Command::Share {
            job,
            users: users.clone(),
            may_read,
            after: Some(after),
        }),
    }
}

/// The colleague's job that a request names, or the answer if it may not be made of it.
pub fn look_up(
    catalog: &Catalog,
    user: Peer,
    name: &str,
    request: &Request,
) -> Result<JobId, Box<Response>> {
    let job = catalog.shared_with(user, name).ok_or(Response::NoSuchJob)?;
    match request {
        Request::Status(_) | Request::JobRecord(_) | Request::ReadsAmong(..) => Ok(job),
        Request::Outputs(_) | Request::Printed(_) | Request::Changes(_) => Ok(job),
        // Whoever waits for ranks serves their folder, and takes their files into it.
        Request::Wait(_) if catalog.job(job).is_some_and(|entry| entry.divisible().is_some()) => {
            Ok(job)
        }
        _ => {
            Err(Response::Rejected(format!("job {name} is shared with you only for reading"))
                .into())
        }
    }
}

/// A colleague knows the job by its owner's name too, and is not shown its variables' values.
pub fn show_to(user: Peer, mut response: Response) -> Response {
    if let Response::Job(status) = &mut response
        && user.role == gridspan_model::Role::User
        && status.spec.owner != user
    {
        let spec = Arc::make_mut(&mut status.spec);
        spec.name = format!("{}/{}", spec.owner.user(), spec.name);
        let variables = match &mut spec.work {
            Work::Divisible(work) => &mut Arc::make_mut(work).kernel.environment,
            Work::Mpi(work) => {
                let work = Arc::make_mut(work);
                work.inherited.0.clear();
                &mut work.environment
            }
        };
        variables.iter_mut().for_each(|(_, value)| value.clear());
    }
    response
}
