//! A gateway's visits to the rest of its site, which find what no host can see in itself.
//!
//! A cable is slow if pings to it are, and the site's other cables carry far more. A gateway cannot
//! reach its nodes if another reaches far more of them. So a site's gateways judge each other.

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use gridspan_daemon::{
    calls,
    vitals::{self, PROBE_BYTES},
};
use gridspan_io::transfer::{INTRA_SITE_STALL, within};
use gridspan_model::{HostId, HostPart, Peer, Priority, Rate, Role, SickHost, SickPart};
use gridspan_protocol::{
    call::Call,
    health::{Examination, Pong},
};
use gridspan_transport::{Stream, wire};
use tokio::{io::AsyncWriteExt, time::sleep};

use super::Context;

/// From one visit of a host to the next, unless that would be more than `MOST_VISITS_A_SECOND`.
const PERIOD: Duration = Duration::from_millis(1500);
/// A few percent of a core.
const MOST_VISITS_A_SECOND: u32 = 20;
/// Of the visits to hosts that are under no suspicion, about one in this time has pings: 0.5 MB/s.
/// The same holds for members.
const PINGING_INTERVAL: Duration = Duration::from_millis(500);
/// A host that has not accepted a connection by then is out of reach.
const DIAL_TIME: Duration = Duration::from_secs(2);
/// After so many failed visits in a row, a site's leader gives a host no more work, whose outputs it
/// could not fetch. A leader that is itself cut off has given way to another gateway by then.
const MOST_FAILED_VISITS: u32 = 10;

/// A cable that carries this much is never slow: a quarter of a gigabit.
const QUICK_CABLE: Rate = Rate { bytes_per_second: 31e6 };
/// Nor is one that carries this part of what is usual at its site.
const PART_OF_USUAL: f64 = 1.0 / 3.0;
/// One quick round trip clears a cable. On a busy processor there may be none, so a few of these
/// pings that arrive all at once clear it too. A single one may only have been read late.
const PINGS: usize = 16;
const TIGHT_PINGS: usize = 3;
/// So does the traffic at either end, once so many pings have spanned enough time to show it. Pings
/// are slow on a busy cable, and all sixteen would add 4 MB to its load at every visit.
const PINGS_TO_SEE_TRAFFIC: usize = 4;
/// A daemon that uses this much of a core reads and writes its pings between other work.
const BUSY_CORES: f64 = 0.5;
/// A member with a slow cable loses its rails and its lead, which costs more than a few seconds of
/// slowness do. So that suspicion must last for this long.
const MEMBERS_TRIAL: Duration = Duration::from_secs(4);
const PING_INTERVAL: Duration = Duration::from_millis(50);
/// If every ping is slow, this gateway's own cable is. Pings then take one part in so many of it.
const REST_PER_PING: u32 = 50;

/// Somebody who is visited.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Neighbour {
    Member(Peer),
    Host(HostId),
}

/// What the visits to one neighbour have found.
#[derive(Default)]
struct Record {
    is_being_visited: bool,
    /// How many visits in a row have failed.
    failures: u32,
    /// From its latest answer, or else its address.
    host_name: Option<String>,
    sick: Vec<(HostPart, bool)>,
    /// The most that a ping to it has ever shown, in bytes a second.
    best_ping: u64,
    /// A suspicion must last for a second visit. This is when each began.
    suspected: BTreeMap<HostPart, Instant>,
}

/// What one end of a visit did during its pings.
struct Load {
    /// In the busier direction of its interface.
    carried: Rate,
    /// Its daemon's.
    cores: f64,
}

/// What this gateway knows of its site's health.
#[derive(Default)]
pub struct Checkups(Mutex<State>);

#[derive(Default)]
struct State {
    records: BTreeMap<Neighbour, Record>,
    /// By its round trip, which alone proves that this gateway's own cable is quick.
    last_quick_ping: Option<Instant>,
    no_ping_before: Option<Instant>,
}

impl State {
    fn hosts(&self) -> impl Iterator<Item = &Record> {
        let hosts = self.records.iter().filter(|(who, _)| matches!(who, Neighbour::Host(_)));
        hosts.map(|(_, record)| record)
    }

    fn hosts_in_reach(&self) -> usize {
        self.hosts().filter(|host| host.failures == 0).count()
    }

    fn suspects_cable(&self, neighbour: Neighbour) -> bool {
        let record = self.records.get(&neighbour);
        record.is_some_and(|record| record.suspected.contains_key(&HostPart::Cable))
    }

    fn note_ping(&mut self, neighbour: Neighbour, took: Duration) {
        let rate = Rate::of(PROBE_BYTES as u64, took).bytes_per_second as u64;
        self.records.entry(neighbour).and_modify(|it| it.best_ping = it.best_ping.max(rate));
    }

    /// Judges a visit whose pings were all slow, by the best of them and by what the two ends
    /// did meanwhile. Pings are slow whenever a cable at either end is full, or a daemon is busy.
    fn blames_cable(&self, ping: Rate, here: Load, there: Load) -> bool {
        let known = self.records.values().map(|record| record.best_ping).filter(|rate| *rate > 0);
        let mut known = Vec::from_iter(known);
        known.sort_unstable();
        let usual = known.get(known.len() / 2).copied().unwrap_or(0) as f64;
        there.carried < QUICK_CABLE
            && here.cores.max(there.cores) < BUSY_CORES
            && [ping, here.carried, there.carried]
                .iter()
                .all(|rate| rate.bytes_per_second < PART_OF_USUAL * usual)
    }
}

impl Checkups {
    pub fn hosts_in_reach(&self) -> usize {
        self.0.lock().unwrap().hosts_in_reach()
    }

    pub fn sick_parts(&self, me: Peer, is_leader: bool) -> Vec<SickPart> {
        let state = self.0.lock().unwrap();
        // Otherwise the fault is likelier to be this gateway's.
        let reaches_most = 2 * state.hosts_in_reach() >= state.hosts().count();
        let mut parts = Vec::new();
        for (&neighbour, record) in &state.records {
            let (host, silent_part) = match (neighbour, record.host_name.clone()) {
                (Neighbour::Member(peer), _) => (SickHost::Member(peer), None),
                (Neighbour::Host(id), Some(name)) => {
                    let host = SickHost::Compute { site: me.site, id, name };
                    match is_leader && record.failures >= MOST_FAILED_VISITS {
                        true => (host, Some(HostPart::NodeNetwork)),
                        false => (
                            host,
                            (record.failures > 1 && reaches_most).then_some(HostPart::Processor),
                        ),
                    }
                }
                (Neighbour::Host(_), None) => continue,
            };
            let sick = record.sick.iter().copied();
            let sick = sick.chain(silent_part.map(|part| (part, true)));
            parts.extend(sick.map(|(part, is_hung)| SickPart {
                host: host.clone(),
                part,
                is_hung,
                is_faulty: false,
            }));
        }
        parts
    }
}

/// Runs for ever.
pub async fn visit_all(context: Arc<Context>) {
    let visit_members = visit_in_turn(
        &context,
        || {
            let (me, network) = (context.fabric.peer(), context.fabric.network());
            let members =
                network.reachable.iter().filter(|peer| peer.site == me.site && **peer != me);
            members.map(|&peer| (Neighbour::Member(peer), None)).collect()
        },
        |neighbour| matches!(neighbour, Neighbour::Member(_)),
    );
    let visit_hosts = visit_in_turn(
        &context,
        || {
            let hosts = context.hosts.one_node_each().into_iter();
            hosts.map(|(host, address)| (Neighbour::Host(host), Some(address))).collect()
        },
        |neighbour| matches!(neighbour, Neighbour::Host(_)),
    );
    tokio::join!(visit_members, visit_hosts);
}

/// `list` gives the present neighbours of one kind, and for a host the address of one of its nodes.
async fn visit_in_turn(
    context: &Arc<Context>,
    list: impl Fn() -> BTreeMap<Neighbour, Option<SocketAddr>>,
    is_of_kind: fn(&Neighbour) -> bool,
) {
    let state = || context.checkups.0.lock().unwrap();
    for round in 0.. {
        let neighbours = list();
        state().records.retain(|known, _| !is_of_kind(known) || neighbours.contains_key(known));
        neighbours.keys().for_each(|&neighbour| _ = state().records.entry(neighbour).or_default());
        let pause = PERIOD / (neighbours.len() as u32 + 1);
        let pause = pause.max(Duration::from_secs(1) / MOST_VISITS_A_SECOND);
        for (place, (neighbour, address)) in neighbours.into_iter().enumerate() {
            let is_due = is_due_for_pings(round, place, pause);
            let begin =
                |record: &mut Record| !std::mem::replace(&mut record.is_being_visited, true);
            if state().records.get_mut(&neighbour).is_some_and(begin) {
                tokio::spawn(visit(context.clone(), neighbour, address, is_due));
            }
            sleep(pause).await;
        }
        sleep(pause).await;
    }
}

/// The turns are spread over each round, since a slow ping counts only beside a recent quick one.
fn is_due_for_pings(round: usize, place: usize, pause: Duration) -> bool {
    (round + place).is_multiple_of((PINGING_INTERVAL.div_duration_f64(pause) as usize).max(1))
}

async fn visit(
    context: Arc<Context>,
    neighbour: Neighbour,
    address: Option<SocketAddr>,
    is_due_for_pings: bool,
) {
    let has_pings =
        is_due_for_pings || context.checkups.0.lock().unwrap().suspects_cable(neighbour);
    let outcome = examine(&context, neighbour, address, has_pings).await;
    let mut state = context.checkups.0.lock().unwrap();
    let (last_quick_ping, hosts_in_reach) = (state.last_quick_ping, state.hosts_in_reach());
    let Some(record) = state.records.get_mut(&neighbour) else { return };
    record.is_being_visited = false;
    record.failures = if outcome.is_ok() { 0 } else { record.failures.saturating_add(1) };
    let (examination, has_slow_cable) = match outcome {
        Ok(findings) => findings,
        Err(error) => {
            tracing::debug!(?address, %error, "a visit failed");
            record.host_name = record.host_name.take().or(address.map(|it| it.ip().to_string()));
            record.sick.retain(|&(part, _)| matches!(part, HostPart::Disk | HostPart::Mount));
            return record.suspected.clear();
        }
    };
    (record.host_name, record.sick) = (Some(examination.host_name), examination.sick);
    let is_cut_off = examination.hosts_in_reach.is_some_and(|theirs| 2 * theirs < hosts_in_reach);
    if record.confirm(HostPart::NodeNetwork, is_cut_off).is_some() {
        record.sick.push((HostPart::NodeNetwork, true));
    }
    let slow_since = record.confirm(HostPart::Cable, has_slow_cable);
    if slow_since.is_some_and(|since| is_convicted(neighbour, since, last_quick_ping)) {
        record.sick.push((HostPart::Cable, false));
    }
}

/// A quick ping to somebody else since the suspicion began shows that this end is not the slow one.
fn is_convicted(neighbour: Neighbour, since: Instant, last_quick_ping: Option<Instant>) -> bool {
    last_quick_ping > Some(since)
        && (matches!(neighbour, Neighbour::Host(_)) || since.elapsed() >= MEMBERS_TRIAL)
}

impl Record {
    /// Since when the part has been suspected, if the visit before this one suspected it too.
    fn confirm(&mut self, part: HostPart, is_suspected: bool) -> Option<Instant> {
        let earlier = self.suspected.remove(&part).filter(|_| is_suspected);
        self.suspected.extend(is_suspected.then(|| (part, earlier.unwrap_or_else(Instant::now))));
        earlier
    }
}

/// Returns the neighbour's answer, and whether the way to it is slow.
async fn examine(
    context: &Context,
    neighbour: Neighbour,
    address: Option<SocketAddr>,
    has_pings: bool,
) -> io::Result<(Examination, bool)> {
    let fabric = &context.fabric;
    let call = async {
        match (neighbour, address) {
            (Neighbour::Member(peer), _) => match fabric.config().address(peer.site, peer) {
                Some(address) => {
                    let stream = calls::dial_intra_site(fabric, address, Role::Gateway).await?;
                    calls::make(stream, &Call::Examine).await
                }
                // A replica listens nowhere.
                None => {
                    calls::call_member(fabric, peer, Priority::Interactive, &Call::Examine).await
                }
            },
            (_, Some(address)) => calls::call_node(fabric, address, &Call::Examine).await,
            (_, None) => unreachable!("a host is listed with an address"),
        }
    };
    let mut stream = within(DIAL_TIME, call).await?;
    let examination: Examination = within(2 * INTRA_SITE_STALL, wire::read(&mut stream)).await?;
    let is_starved = examination.sick.iter().any(|&(part, _)| part == HostPart::Processor);
    let is_slow =
        has_pings && !is_starved && is_slow(&context.checkups, neighbour, &mut stream).await?;
    within(INTRA_SITE_STALL, stream.shutdown()).await?;
    Ok((examination, is_slow))
}

/// Whether every ping is slow, and not because a cable is busy, or because all are thin.
async fn is_slow(
    checkups: &Checkups,
    neighbour: Neighbour,
    stream: &mut Stream,
) -> io::Result<bool> {
    let state = || checkups.0.lock().unwrap();
    if state().no_ping_before.is_some_and(|time| Instant::now() < time) {
        return Ok(false);
    }
    let (ping, limit) = (vec![0; PROBE_BYTES], QUICK_CABLE.time_for(PROBE_BYTES as u64));
    let (mut pongs, mut quickest) = (Vec::new(), Duration::MAX);
    let mut own_counters = None;
    for _ in 0..PINGS {
        let began = Instant::now();
        within(INTRA_SITE_STALL, stream.write_all(&ping)).await?;
        within(INTRA_SITE_STALL, stream.flush()).await?;
        let pong: Pong = within(INTRA_SITE_STALL, wire::read(stream)).await?;
        let now = Instant::now();
        pongs.push((now, pong));
        quickest = quickest.min(now - began);
        state().note_ping(neighbour, quickest);
        if now - began < limit {
            state().last_quick_ping = Some(now);
            return Ok(false);
        }
        if state().last_quick_ping.is_none_or(|time| now - time > 2 * PERIOD) {
            let rest = INTRA_SITE_STALL.min(pong.spread.saturating_mul(REST_PER_PING));
            state().no_ping_before = Some(now + rest);
            return Ok(false);
        }
        if pongs.iter().filter(|(_, pong)| pong.spread < limit).count() == TIGHT_PINGS {
            return Ok(false);
        }
        let first_own = *own_counters.get_or_insert_with(|| vitals::pong(Duration::ZERO));
        if pongs.len() >= PINGS_TO_SEE_TRAFFIC {
            let (began, first) = pongs[0];
            let here = Load::between(first_own, vitals::pong(Duration::ZERO), now - began);
            let there = Load::between(first, pong, now - began);
            if !state().blames_cable(Rate::of(PROBE_BYTES as u64, quickest), here, there) {
                return Ok(false);
            }
        }
        sleep(PING_INTERVAL).await;
    }
    Ok(true)
}

impl Load {
    fn between(first: Pong, last: Pong, elapsed: Duration) -> Self {
        let bytes =
            |way: usize| last.interface_bytes[way].saturating_sub(first.interface_bytes[way]);
        Self {
            carried: Rate::of(bytes(0).max(bytes(1)), elapsed),
            cores: last
                .processor_time
                .saturating_sub(first.processor_time)
                .div_duration_f64(elapsed),
        }
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::SickParts;

    use super::*;

    #[test]
    fn a_cable_is_judged_against_the_others_of_its_site() {
        let is_blamed_at = |cores: f64, cables_mbit: [f64; 4], seen_mbit: [f64; 3]| {
            let mut state = State::default();
            for (mbit, id) in cables_mbit.into_iter().zip(0..) {
                let host = Neighbour::Host(HostId(id));
                state.records.insert(host, Record::default());
                state.note_ping(host, Rate::from_mbit(mbit).time_for(PROBE_BYTES as u64));
            }
            let [ping, here, there] = seen_mbit.map(Rate::from_mbit);
            state.blames_cable(
                ping,
                Load { carried: here, cores: 0.1 },
                Load { carried: there, cores },
            )
        };
        let is_blamed = |cables_mbit, seen_mbit| is_blamed_at(0.1, cables_mbit, seen_mbit);
        // One neighbour at the thin site is on the gateway's own machine.
        let (thick, thin) = ([900.0, 900.0, 900.0, 90.0], [200.0, 200.0, 200.0, 9000.0]);
        assert!(is_blamed(thick, [90.0, 100.0, 100.0]));
        assert!(!is_blamed(thick, [90.0, 100.0, 260.0]));
        assert!(!is_blamed(thin, [200.0, 30.0, 30.0]));
        assert!(!is_blamed(thin, [40.0, 190.0, 30.0]));
        assert!(!is_blamed(thin, [40.0, 30.0, 190.0]));
        assert!(is_blamed(thin, [10.0, 30.0, 10.0]));
        assert!(!is_blamed_at(0.75, thick, [90.0, 100.0, 100.0]), "its daemon is busy");
    }

    #[test]
    fn a_members_cable_is_not_condemned_for_a_bad_moment() {
        let (site, name) = ("north".parse().unwrap(), "g0".parse().unwrap());
        let member = Neighbour::Member(Peer { site, role: Role::Gateway, name });
        let now = Instant::now();
        assert!(!is_convicted(member, now - PERIOD, Some(now)));
        assert!(is_convicted(member, now - MEMBERS_TRIAL, Some(now)));
        assert!(is_convicted(Neighbour::Host(HostId(1)), now - PERIOD, Some(now)));
    }

    #[test]
    fn every_host_gets_pings_in_its_turn_and_few_do_in_one_round() {
        let (hosts, pause) = (30, Duration::from_millis(50));
        for round in 0..10 {
            assert_eq!((0..hosts).filter(|&host| is_due_for_pings(round, host, pause)).count(), 3);
        }
        assert!((0..hosts).all(|host| (0..10).any(|round| is_due_for_pings(round, host, pause))));
    }

    #[test]
    fn a_host_that_its_sites_leader_has_long_failed_to_call_gets_no_work() {
        let (site, name) = ("north".parse().unwrap(), "g0".parse().unwrap());
        let me = Peer { site, role: Role::Gateway, name };
        let is_left_out = |failures, is_leader| {
            let checkups = Checkups::default();
            let record = Record { failures, host_name: Some("host0".into()), ..Record::default() };
            checkups.0.lock().unwrap().records.insert(Neighbour::Host(HostId(1)), record);
            let sick = SickParts(checkups.sick_parts(me, is_leader).into_iter().collect());
            sick.hung_hosts().count() == 1
        };
        assert!(is_left_out(MOST_FAILED_VISITS, true));
        assert!(!is_left_out(MOST_FAILED_VISITS, false));
        assert!(!is_left_out(2, true));
    }
}
