//! What a replica does after every start, because its disk may be old.
//!
//! It asks the others how far they have come, until so many have answered that every majority which
//! it may have been part of has another member among them. It takes up the latest of their logs and
//! the highest of their terms, and counts its vote in that term as spent. Until then it takes no
//! part in Raft. It does answer such questions itself, so that all can restart together.
//!
//! But the answer of a replica that is recovering too may come from a second old disk. So unless
//! enough of the answers are from replicas whose disks are beyond doubt, it waits until every voter
//! has answered.
//!
//! A replica whose mark says that its disk is current asks too, once its [witnesses](crate::witnesses)
//! have borne that out. But it soon goes on with their answers alone. One for which its
//! [site's gateways](crate::site_witnesses) vouch soon goes on with no answer at all.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_model::{Peer, Time};
use rand::Rng;

use crate::{
    clocks::ALL_STALE,
    durable::{Durable, Position, Write},
    members::{Identity, Members},
    message::{Answer, Body},
    node::Context,
    summary::Summary,
    witnesses::{Heard, Witnesses},
};

/// A question is a few bytes, and the first ones are lost while the fabric connects.
const QUERY_EVERY: Duration = Duration::from_millis(100);

/// A log may be megabytes, so it is asked for again only after this, then twice this, and so on.
const FIRST_LOG_WAIT: Duration = Duration::from_secs(1);
const LOG_WAIT_DOUBLINGS: u32 = 4;

/// How long a replica whose disk is current waits for answers, and for a later log that it has heard of.
const CURRENT_WAIT: Duration = Duration::from_secs(3);
const CURRENT_LOG_WAIT: Duration = Duration::from_secs(30);

/// The state of a replica that has started, and may not yet take part in Raft.
pub struct Recovery {
    pub durable: Durable,
    marked: Option<Marked>,
    /// When the site's gateways showed that the disk is current.
    proven_at: Option<Time>,
    /// Where the logs ended that have been damaged since. Each counts as a suspect's answer.
    damaged: BTreeMap<Identity, Position>,
    answers: BTreeMap<Identity, (Peer, Position)>,
    /// Those that have answered only while their own disks might have been old.
    suspects: BTreeSet<Identity>,
    next_query: Time,
    next_log_query: Time,
    log_queries: u32,
}

/// A start from a disk that the machine's mark shows to be current.
struct Marked {
    since: Time,
    witnesses: Witnesses,
    /// Until enough of them know of no later start.
    inquiry: Option<Inquiry>,
}

/// Held under the disk's own incarnation, which any later start outranks.
struct Inquiry {
    /// Tells the replies from those to an earlier start from the same snapshot.
    nonce: u64,
    wall_clock: Duration,
    heard: Heard,
    /// A witness has found that the last process ran a moment ago.
    is_fresh: bool,
    /// Then the witnesses that are silent may have been dismissed, or given up by a refounding.
    have_voters_changed: bool,
}

impl Recovery {
    pub fn new(mut durable: Durable, nonce: u64) -> Self {
        durable.header.incarnations.begin(durable.identity, nonce);
        Self::begin(durable, None)
    }

    pub fn of_current_disk(context: &mut Context, wall_clock: Duration, durable: Durable) -> Self {
        let inquiry = Inquiry {
            nonce: context.random.random(),
            wall_clock,
            heard: Heard::new(),
            is_fresh: false,
            have_voters_changed: false,
        };
        let witnesses = Witnesses::of(&durable, context.me);
        Self::begin(durable, Some(Marked { since: context.now, witnesses, inquiry: Some(inquiry) }))
    }

    fn begin(mut durable: Durable, marked: Option<Marked>) -> Self {
        durable.header.vote = Some(durable.identity);
        let never = Time::default();
        Self {
            durable,
            marked,
            proven_at: None,
            damaged: BTreeMap::new(),
            answers: BTreeMap::new(),
            suspects: BTreeSet::new(),
            next_query: never,
            next_log_query: never,
            log_queries: 0,
        }
    }

    /// Whether its disk may be old.
    pub fn is_suspect(&self) -> bool {
        self.marked.is_none() && self.proven_at.is_none()
    }

    /// The site's gateways know of no write that the disk lacks.
    pub fn take_proof(&mut self, context: &mut Context) {
        self.proven_at.get_or_insert(context.now);
        context.outbox.is_sound = true;
    }

    /// Meanwhile it has no incarnation of its own, so it neither asks about logs nor answers.
    pub fn is_inquiring(&self) -> bool {
        self.marked.as_ref().is_some_and(|marked| marked.inquiry.is_some())
    }

    /// Takes the word of a replica that knows of no later start.
    pub fn hear_testimony(
        &mut self,
        from: (Peer, Identity),
        nonce: u64,
        end: Position,
        voters: &[Identity],
        is_fresh: bool,
    ) {
        let inquiry = self.marked.as_mut().and_then(|marked| marked.inquiry.as_mut());
        if let Some(inquiry) = inquiry.filter(|inquiry| inquiry.nonce == nonce) {
            inquiry.heard.insert(from);
            inquiry.is_fresh |= is_fresh;
            inquiry.have_voters_changed |=
                end > self.durable.log.end() && voters != self.durable.voters();
        }
    }

    fn inquire(&mut self, context: &mut Context) {
        let Some(Marked { since, witnesses, inquiry }) = &mut self.marked else { return };
        let is_over = |inquiry: &mut Inquiry| {
            self.proven_at.is_some() || witnesses.are_enough(&inquiry.heard, inquiry.is_fresh)
        };
        if let Some(Inquiry { wall_clock, .. }) = inquiry.take_if(is_over) {
            self.durable.header.incarnations.resume(self.durable.identity, wall_clock);
            context.outbox.persist(context.now, Write::Replace(self.durable.clone()));
            self.next_query = context.now;
        } else if inquiry.as_ref().is_some_and(|open| open.have_voters_changed)
            && context.now - *since >= CURRENT_WAIT
        {
            // A full recovery takes up the later log, and asks its voters.
            *self = Self::new(self.durable.clone(), context.random.random());
        } else if let Some(Inquiry { nonce, .. }) = inquiry
            && context.now >= self.next_query
        {
            self.next_query = context.now + QUERY_EVERY;
            // Those that have replied are asked again, since the voters may change meanwhile.
            for peer in context.others(witnesses.peers()) {
                let reading = context.clocks.noted_of(peer);
                context.outbox.send(&self.durable, peer, Body::Inquiry { nonce: *nonce, reading });
            }
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        self.inquire(context);
        // Others must not hear of an incarnation that the disk lacks, or the next start would seem to
        // have gone back.
        let is_unwritten = self.marked.is_some() && context.outbox.unsynced_since().is_some();
        if self.is_inquiring() || is_unwritten {
            return;
        }
        if context.now >= self.next_query {
            self.next_query = context.now + QUERY_EVERY;
            let known = context.others(self.durable.memberships().iter().flat_map(Members::peers));
            for peer in known.into_iter().filter(|&peer| !self.has_heard(peer)) {
                context.outbox.send(&self.durable, peer, Body::Query { with_log: false });
            }
        }
        if context.now >= self.next_log_query {
            self.ask_for_log(context);
        }
    }

    /// Asks those that are ahead in turn, the furthest first.
    fn ask_for_log(&mut self, context: &mut Context) {
        let end = self.durable.log.end();
        let answers = self.answers.values().map(|&(peer, theirs)| (theirs, peer));
        let ahead: BTreeSet<_> = answers.filter(|&(theirs, _)| theirs > end).collect();
        if let Some(&(_, peer)) = ahead.iter().rev().cycle().nth(self.log_queries as usize) {
            context.outbox.send(&self.durable, peer, Body::Query { with_log: true });
            let wait = FIRST_LOG_WAIT * (1 << self.log_queries.min(LOG_WAIT_DOUBLINGS));
            self.next_log_query = context.now + wait;
            self.log_queries += 1;
        }
    }

    /// Takes an answer to this incarnation's question.
    pub fn hear(&mut self, from: Identity, peer: Peer, answer: Answer) {
        if answer.is_suspect && !self.answers.contains_key(&from) {
            self.suspects.insert(from);
        } else if !answer.is_suspect && self.suspects.remove(&from) {
            self.answers.remove(&from);
        } else if answer.is_suspect && !self.suspects.contains(&from) {
            // A late one, which the answer that is here has overtaken.
            return;
        }
        if let Some(Summary { identity, term, end }) = answer.damaged
            && self.durable.memberships().iter().any(|all| all.peer_of(identity) == Some(peer))
        {
            self.damaged.insert(identity, end);
            self.durable.header.term = self.durable.header.term.max(term);
        }
        let Durable { header, log, .. } = &mut self.durable;
        header.term = header.term.max(answer.term);
        let Some(theirs) = answer.log.filter(|theirs| theirs.is_whole()) else {
            // The first answer is fresh enough, and a busy log would outrun later ones.
            self.answers.entry(from).or_insert((peer, answer.end));
            return;
        };
        self.answers.insert(from, (peer, theirs.end()));
        (self.next_log_query, self.log_queries) = (Time::default(), 0);
        if theirs.end() > log.end() {
            let known = header.committed.max(answer.committed).max(theirs.snapshot.position.index);
            header.committed = known.min(theirs.end().index);
            *log = theirs;
        }
    }

    /// The peer has restarted since it answered, perhaps with less.
    pub fn forget(&mut self, identity: Identity) {
        self.answers.remove(&identity);
        self.suspects.remove(&identity);
    }

    pub fn is_complete(&self, now: Time) -> bool {
        let is_behind = self.answers.keys().any(|&other| !self.covers(other));
        let wait = if is_behind { CURRENT_LOG_WAIT } else { CURRENT_WAIT };
        let has_waited = |marked: &Marked| {
            let waited = now - marked.since;
            waited >= wait && marked.witnesses.are_enough(&self.heard(), waited >= ALL_STALE)
        };
        let has_heard_enough =
            || self.durable.memberships().iter().all(|members| self.lacking(members) == 0);
        let is_current = self.marked.as_ref().is_some_and(has_waited)
            || self.proven_at.is_some_and(|since| now - since >= wait);
        !self.is_inquiring() && (is_current || has_heard_enough())
    }

    fn heard(&self) -> Heard {
        self.answers.iter().map(|(&identity, &(peer, _))| (peer, identity)).collect()
    }

    pub fn why_waiting(&self) -> String {
        if self.proven_at.is_some() {
            return "it has just restarted".into();
        }
        if let Some(Marked { witnesses, inquiry, .. }) = &self.marked {
            let heard = inquiry.as_ref().map_or_else(|| self.heard(), |open| open.heard.clone());
            if witnesses.are_enough(&heard, inquiry.is_none()) {
                return "it has just restarted".into();
            }
            let silent = witnesses.silent(&heard);
            return format!(
                "it has just restarted, and needs to hear from more of {} that its machine has not gone \
                 back to a snapshot. If they are gone for good, and it has not, start it once with --trust-disk",
                Vec::from_iter(silent.map(|peer| peer.to_string())).join(", ")
            );
        }
        let memberships = self.durable.memberships();
        let members = memberships.iter().max_by_key(|members| self.lacking(members));
        let members = members.expect("there is always one");
        let silent = self.others(members).filter(|&other| !self.covers(other));
        let silent: Vec<_> = silent
            .filter_map(|other| members.peer_of(other))
            .map(|peer| peer.to_string())
            .collect();
        format!(
            "it has restarted, so its disk may be old, and it needs to hear from {} more of {}. If they \
             are gone for good, and this disk was not restored, start it once with --trust-disk",
            self.lacking(members),
            silent.join(", ")
        )
    }

    /// How many more answers it takes to meet every majority in some replica other than this one.
    fn lacking(&self, members: &Members) -> usize {
        let voters = members.voters().count();
        let needed = (voters - voters / 2).min(self.others(members).count());
        let covered = || self.others(members).filter(|&other| self.covers(other));
        let lacking = needed.saturating_sub(covered().count());
        // In a new consortium all are recovering, and none has anything to lose.
        let is_new = self.durable.log.end().index == 1;
        let is_sound =
            |other| !self.suspects.contains(&other) && !self.damaged.contains_key(&other);
        let running = covered().filter(|&other| is_new || is_sound(other));
        let silent = self.others(members).filter(|&other| self.is_silent(members, other));
        lacking.max(needed.saturating_sub(running.count()).min(silent.count()))
    }

    /// Whether it may yet show a later log. One that has answered under a new identity has none.
    fn is_silent(&self, members: &Members, other: Identity) -> bool {
        let is_at_its_place = |&(peer, _): &(Peer, Position)| members.peer_of(other) == Some(peer);
        match self.answers.contains_key(&other) {
            true => !self.covers(other),
            false => !self.answers.values().any(is_at_its_place),
        }
    }

    fn others(&self, members: &Members) -> impl Iterator<Item = Identity> {
        members.voters().filter(|&voter| voter != self.durable.identity)
    }

    /// Whether it has answered, with a log no later than the one here.
    fn covers(&self, other: Identity) -> bool {
        let answered = self.answers.get(&other).map(|(_, theirs)| theirs);
        answered
            .or(self.damaged.get(&other))
            .is_some_and(|&theirs| theirs <= self.durable.log.end())
    }

    /// Whether it has answered as a member. One that has answered as a stranger is asked again: it
    /// may since have been given a log which says more. So is a suspect.
    fn has_heard(&self, peer: Peer) -> bool {
        let memberships = self.durable.memberships();
        let mut identities = memberships.iter().filter_map(|members| members.identity_of(peer));
        identities.next_back().is_some_and(|identity| {
            self.answers.contains_key(&identity) && !self.suspects.contains(&identity)
        })
    }
}
