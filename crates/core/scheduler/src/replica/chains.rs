//! Answers the daemons that move chains on.

use gridspan_catalog::{Catalog, Class, Command, validate_divisible};
use gridspan_model::{JobId, Peer, Role};
use gridspan_protocol::{
    chain::{ChainRequest, ChainStep},
    request::Response,
};

use super::{operations::Next, responses::LeaderView};

/// `None` while there is nothing to answer.
pub(super) fn advance(
    view: &LeaderView,
    catalog: &Catalog,
    caller: Peer,
    request: &ChainRequest,
) -> Option<Next> {
    let found = |job: Option<JobId>| {
        Some(Next::Respond(job.map_or(Response::NoSuchJob, |job| view.job(catalog, job, false))))
    };
    let step = match (request, caller.role) {
        (ChainRequest::NextDue(taken), Role::Replica) => {
            let (job, _) = catalog.of_class(Class::Due).find(|(job, _)| !taken.contains(job))?;
            return Some(Next::Respond(view.job(catalog, job, false)));
        }
        (ChainRequest::Find(user, id), Role::Gateway) => {
            return found(catalog.named(user.peer(), id));
        }
        (ChainRequest::NextStage { holder, known }, Role::Gateway) => {
            let mut stages = catalog.of_class(Class::Stage(*holder));
            // Without its receipts nobody can count or read it. It is reported as a lost file.
            let next = stages.find(|(job, entry)| {
                let receipts = entry.ending.as_ref().and_then(|ending| ending.outcome.result());
                let has_nothing = entry.resumable().is_some()
                    && !entry.kept.is_salvaging
                    && entry.salvaged_chunks() == 0;
                !has_nothing
                    && !known.contains(job)
                    && !receipts.is_some_and(|blob| view.scrubber.is_lost(&blob))
            });
            return found(next.map(|(job, _)| job));
        }
        (ChainRequest::Take(ChainStep::Describe(job, described)), Role::Replica) => {
            let checked =
                described.clone().and_then(|work| validate_divisible(&work).map(|()| work));
            ChainStep::Describe(*job, checked)
        }
        (
            ChainRequest::Take(
                step @ (ChainStep::Repair { .. }
                | ChainStep::StartAgain(_)
                | ChainStep::Hear { .. }
                | ChainStep::LeaveNodes { .. }
                | ChainStep::PassOver { .. }),
            ),
            Role::Replica | Role::Gateway,
        ) => step.clone(),
        _ => return Some(Next::Respond(Response::Rejected("only a daemon may ask that".into()))),
    };
    Some(match catalog.needs_step(&step) {
        true => Next::Propose(Command::Chain(step)),
        false => Next::Respond(Response::Confirmed),
    })
}
