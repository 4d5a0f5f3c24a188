//! The replicas' room: which jobs are refused for want of it, and which must wait.
//!
//! A job reserves room for its result and partials when it starts, so the jobs that run can all end.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::{
    Peer,
    job::{Divisible, JobSpec, Work},
};
use gridspan_protocol::message::LARGE_BYTES;

use crate::Catalog;

/// How many bytes each replica last said that it has for open jobs, with what they take already.
pub type Rooms = BTreeMap<Peer, u64>;

/// A user's results may take this many times the room that they leave. So the first user can fill
/// nine tenths, the next nine tenths of the rest, and nobody need know how many users there are.
const TIMES_THE_ROOM_LEFT: u64 = 9;

/// A user who has less than this is not the one who has filled the replicas.
const ALWAYS_FAIR_BYTES: u64 = 256 << 20;

/// A job that needs less than one part in so many of the room reserves none, so that it neither
/// waits for large jobs nor keeps them waiting.
const NEGLIGIBLE_PARTS: u64 = 1000;

/// The room that a majority of the replicas has. One that has not said is taken to have any.
pub fn of_majority(voters: &[Peer], rooms: &Rooms) -> u64 {
    let room = |voter| rooms.get(voter).copied().unwrap_or(u64::MAX);
    let is_of_majority = |&bytes: &u64| {
        voters.iter().filter(|voter| room(voter) >= bytes).count() > voters.len() / 2
    };
    voters.iter().map(room).filter(is_of_majority).max().unwrap_or(u64::MAX)
}

/// What the jobs that have been considered so far take of the room.
pub struct Reservations {
    room_bytes: u64,
    running_bytes: u64,
    /// Kept for the first job that waits, or smaller ones could pass it for ever.
    awaited_bytes: Option<u64>,
}

impl Reservations {
    pub fn new<'a>(room_bytes: u64, running: impl Iterator<Item = &'a JobSpec>) -> Self {
        let running_bytes =
            running.map(|spec| reserved_bytes(spec, room_bytes)).fold(0, u64::saturating_add);
        Self { room_bytes, running_bytes, awaited_bytes: None }
    }

    /// Reserves the job's room, or says what it waits for. A job that would run alone need not fit,
    /// since it was accepted and its need is only a guess.
    pub fn reserve(
        &mut self,
        catalog: &Catalog,
        spec: &JobSpec,
        reserve_elsewhere: impl FnOnce() -> Result<(), String>,
    ) -> Result<(), String> {
        require_fair_share(catalog, spec.owner, &spec.work, self.room_bytes)?;
        let Self { room_bytes, running_bytes, awaited_bytes } = *self;
        let needed = reserved_bytes(spec, room_bytes);
        let taken = running_bytes.saturating_add(awaited_bytes.unwrap_or(0));
        if running_bytes > 0 && needed > room_bytes.saturating_sub(taken) {
            self.awaited_bytes.get_or_insert(needed);
            return Err(format!(
                "it needs {needed} bytes on the replicas, which have {room_bytes}, and earlier jobs \
                 have reserved {taken}"
            ));
        }
        reserve_elsewhere()?;
        self.running_bytes = running_bytes.saturating_add(needed);
        Ok(())
    }
}

fn result_bytes(work: &Work) -> u64 {
    let sections = work.divisible().and_then(|work| work.output.sections());
    sections.map_or(0, |sections| sections.bytes())
}

/// Windows' partials are taken to cover the result once.
pub fn needed_bytes(work: &Divisible) -> u64 {
    let result_bytes = work.output.sections().map_or(0, |sections| sections.bytes());
    result_bytes.saturating_mul(1 + least_partials(work).max(1))
}

fn reserved_bytes(spec: &JobSpec, room_bytes: u64) -> u64 {
    let bytes = spec.work.divisible().map_or(0, |work| needed_bytes(work));
    if bytes > LARGE_BYTES.max(room_bytes / NEGLIGIBLE_PARTS) { bytes } else { 0 }
}

/// The result is made from partials on the same replica, and without windows each is as large.
/// Sites do not combine each other's, so two must fit if two sites may share the chunks.
fn least_partials(work: &Divisible) -> u64 {
    match work.chunks() == 1 || work.needs.sites.len() == 1 {
        _ if work.output.has_windows() => 0,
        true => 1,
        false => 2,
    }
}

pub fn require_fair_share(
    catalog: &Catalog,
    owner: Peer,
    work: &Work,
    room_bytes: u64,
) -> Result<(), String> {
    let saved = catalog.saved_bytes(owner);
    let more = result_bytes(work);
    let allowed = room_bytes.saturating_sub(more).saturating_mul(TIMES_THE_ROOM_LEFT);
    if saved.saturating_add(more) <= allowed.max(ALWAYS_FAIR_BYTES) {
        return Ok(());
    }
    Err(format!(
        "the results of {} take {saved} bytes, and this one {more} more, of the {room_bytes} that the \
         replicas have left. One user must leave a ninth as much for the others: `gridspan remove` \
         old jobs, or have operators add store hosts",
        owner.user()
    ))
}

pub fn require_two_sites(voters: &[Peer]) -> Result<(), String> {
    match voters {
        [first, others @ ..] if others.iter().all(|other| other.site == first.site) => {
            Err(format!(
                "a result is saved only once it is at two sites, and all replicas are at {}: have the \
             operator add replicas at two more sites (`gridspan invite`), or use --local",
                first.site
            ))
        }
        _ => Ok(()),
    }
}

/// A result is saved on a majority, at two sites. A replica that has not said is taken to have
/// room. A resumed job that `has_partials` on the disks is not charged for them again.
pub fn require_room(
    work: &Work,
    has_partials: bool,
    voters: &[Peer],
    rooms: &Rooms,
) -> Result<(), String> {
    let Work::Divisible(work) = work else { return Ok(()) };
    let Some(sections) = work.output.sections() else { return Ok(()) };
    let partials = if has_partials { 0 } else { least_partials(work) };
    let needed = sections.bytes().saturating_mul(1 + partials);
    let (full, roomy): (Vec<Peer>, Vec<Peer>) =
        voters.iter().partition(|voter| rooms.get(voter).is_some_and(|&room| room < needed));
    let sites: BTreeSet<_> = roomy.iter().map(|replica| replica.site).collect();
    if full.is_empty() || (roomy.len() > voters.len() / 2 && sites.len() >= 2) {
        return Ok(());
    }
    let full: Vec<_> = full.iter().map(|it| format!("{it} has {}", rooms[it])).collect();
    Err(format!(
        "the replicas have no room for the result, which needs {needed} bytes on each of a \
         majority: {}. Use fewer --cells, or `gridspan remove` old jobs. An operator can \
         remove other users' with `gridspan queue remove`",
        full.join(", ")
    ))
}

/// A partial lies whole on one host of the replica that collects it, and without windows it is as large as the result.
pub fn require_a_host(work: &Work, voters: &[Peer], host_rooms: &Rooms) -> Result<(), String> {
    let is_dense = work.divisible().is_some_and(|work| !work.output.has_windows());
    let rooms = voters.iter().map(|voter| host_rooms.get(voter).copied().unwrap_or(u64::MAX));
    let (needed, room) = (result_bytes(work), rooms.max().unwrap_or(u64::MAX));
    if !is_dense || needed <= room {
        return Ok(());
    }
    Err(format!(
        "without --windows each partial takes {needed} bytes on one host, and none of the replicas' \
         hosts has room for more than {room}. Use --windows or fewer --cells, or have an operator add \
         a larger store host"
    ))
}
