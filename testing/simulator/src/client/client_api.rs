//! Carries one request to whichever replica leads, as the client and a gateway's client API do together.

use std::time::Duration;

use gridspan_catalog::Ticket;
use gridspan_model::{Peer, Role};
use gridspan_protocol::request::{Request, Response};
use gridspan_scheduler::replica::Event;
use rand::seq::IndexedRandom;

use super::{Callback, user};
use crate::{
    process::Incarnation,
    world::{SiteIndex, World},
};

/// As the real ones: the client's patience in all, and the client API's with one replica.
const PATIENCE: Duration = Duration::from_secs(8);
const ANSWER_LIMIT: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(150);

/// One request, through all its attempts.
struct PendingRequest {
    site: SiteIndex,
    request: Request,
    deadline: Duration,
    may_have_left: bool,
    then: Callback<Response>,
}

/// One attempt.
pub struct Exchange {
    pending: PendingRequest,
    client_api: Incarnation,
    replica: Incarnation,
    heard: Duration,
}

fn unavailable() -> Response {
    Response::Unavailable { leader: None, why: "no majority answered".into() }
}

impl World {
    /// Retries until a leader answers. `Unknown` only if a change may have been proposed.
    pub fn ask(
        &mut self,
        site: SiteIndex,
        request: Request,
        then: impl FnOnce(&mut Self, Response) + 'static,
    ) {
        let deadline = self.now + PATIENCE;
        self.attempt(
            PendingRequest { site, request, deadline, may_have_left: false, then: Box::new(then) },
            None,
        );
    }

    pub(super) fn client_api(&mut self, site: SiteIndex) -> Option<Incarnation> {
        let mut gateways = self.at(site, Role::Gateway);
        gateways.retain(|&pid| self.processes[pid].is_running());
        gateways.choose(&mut self.random).map(|&pid| self.processes[pid].incarnation)
    }

    fn attempt(&mut self, pending: PendingRequest, hint: Option<Peer>) {
        if self.now >= pending.deadline {
            return (pending.then)(
                self,
                if pending.may_have_left { Response::Unknown } else { unavailable() },
            );
        }
        let Some(client_api) = self.client_api(pending.site) else {
            return self.retry(pending, None);
        };
        let in_view = self.replicas_in_view(client_api);
        let known = hint
            .or(self.gateway(client_api).gateway.scheduler())
            .filter(|peer| in_view.contains(peer));
        let Some(replica) = known.or(in_view.choose(&mut self.random).copied()) else {
            return self.retry(pending, None);
        };
        let (ticket, replica) =
            (Ticket(self.fresh_number()), self.processes[self.members[&replica]].incarnation);
        let job = match &pending.request {
            Request::Submit(spec) | Request::SubmitToSeries(spec, _) => spec.name.as_str(),
            Request::Resume(resumption) => resumption.spec.name.as_str(),
            Request::Status(job)
            | Request::Wait(job)
            | Request::Series(job)
            | Request::Cancel(job)
            | Request::CancelJob(job, _)
            | Request::JobRecord(job) => job,
            Request::Renew(_) => "ada.lease",
            _ => "",
        };
        let user = match pending.request {
            Request::Operate(_) => self.processes[self.authority()].peer,
            _ => user(self, job),
        };
        let event = Event::Request { ticket, user, request: pending.request.clone() };
        self.clients
            .exchanges
            .insert(ticket, Exchange { pending, client_api, replica, heard: self.now });
        self.call(client_api, replica.pid, move |world, callee| {
            if callee == Some(replica) {
                world.tell_replica(replica, event);
            }
        });
        self.watch(ticket);
    }

    fn retry(&mut self, pending: PendingRequest, hint: Option<Peer>) {
        self.after(RETRY, move |world| world.attempt(pending, hint));
    }

    /// Gives an attempt up once either end has died, or the replica has been silent for too long.
    fn watch(&mut self, ticket: Ticket) {
        let Some(Exchange { pending, client_api, replica, heard }) =
            self.clients.exchanges.get(&ticket)
        else {
            return;
        };
        let in_time = self.now < pending.deadline && self.now - *heard < ANSWER_LIMIT;
        if in_time && self.is_alive(*client_api) && self.is_alive(*replica) {
            return self.after(RETRY, move |world| world.watch(ticket));
        }
        let replica = *replica;
        self.after(RETRY, move |world| {
            world.within(replica, move |w| w.tell_replica(replica, Event::HungUp(ticket)))
        });
        self.hear_response(ticket, Response::Unknown, true);
    }

    pub fn respond(
        &mut self,
        replica: Incarnation,
        ticket: Ticket,
        response: Response,
        last: bool,
    ) {
        let Some(exchange) = self.clients.exchanges.get(&ticket) else { return };
        self.call(replica, exchange.client_api.pid, move |world, client_api| {
            if client_api.is_some() {
                world.hear_response(ticket, response, last);
            }
        });
    }

    fn hear_response(&mut self, ticket: Ticket, response: Response, last: bool) {
        let Some(mut exchange) = self.clients.exchanges.remove(&ticket) else { return };
        match response {
            Response::Job(status) if !last => {
                self.clients.job_record = status.job_record;
                (exchange.heard, exchange.pending.deadline) = (self.now, self.now + PATIENCE);
                self.clients.exchanges.insert(ticket, exchange);
            }
            Response::Unavailable { leader, .. } => self.retry(exchange.pending, leader),
            Response::Unknown => {
                let pending = &mut exchange.pending;
                pending.may_have_left |= matches!(
                    pending.request,
                    Request::Submit(_)
                        | Request::SubmitToSeries(..)
                        | Request::Resume(_)
                        | Request::Cancel(_)
                        | Request::CancelJob(..)
                );
                self.retry(exchange.pending, None);
            }
            response => (exchange.pending.then)(self, response),
        }
    }
}
