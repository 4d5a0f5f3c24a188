//! Control frames on thin links and past gateways that stand still, in virtual time.

use std::{
    task::{Poll, Waker},
    time::Duration,
};

use bytes::Bytes;
use gridspan_model::{Peer, Rate, Role, Time, Uplink};
use tokio::net::{TcpListener, TcpStream};

use super::{Arrival, Channel, Router, Session, control_queue::ControlQueue};
use crate::{
    frame::{Body, Feedback, Frame, Header, Incarnation, Report},
    socket::TcpMonitor,
};

pub const NOW: Time = Time(Duration::from_millis(30));

impl Router {
    /// Makes its only link seem fast and much used. Returns the session, once that is on lanes.
    pub fn feign_fast_link(&mut self) -> Option<Session> {
        let neighbour = self.neighbours.values_mut().next()?;
        neighbour.meter.raise(Rate::from_mbit(3000.0));
        neighbour.carried_bytes = 1 << 40;
        neighbour.send_queue.feign_use();
        if !neighbour.carrier.uses_lanes() {
            neighbour.carrier = <_>::default();
        }
        neighbour.carrier.uses_lanes().then_some(neighbour.session)
    }
}

pub fn session(member: usize) -> Session {
    Session { incarnation: Incarnation(member as u64), number: 0 }
}

/// Members that have found each other. Each one's incarnation is its index.
pub async fn connected(peers: &[Peer]) -> Vec<Router> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _dialled = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    // This end has had nothing acknowledged, so a router never takes it to be stuck.
    let (socket, _) = listener.accept().await.unwrap();
    let mut routers = Vec::new();
    for (index, &me) in peers.iter().enumerate() {
        let mut router = Router::new(me, session(index).incarnation, 1, <_>::default());
        for (other, &peer) in peers.iter().enumerate().filter(|(other, _)| *other != index) {
            if peer.site == me.site || [peer.role, me.role] == [Role::Gateway; 2] {
                let monitor = TcpMonitor::new(&socket).unwrap();
                router.begin_session(NOW, (peer, session(other)), true, monitor, <_>::default());
            }
        }
        router.advertise(NOW);
        routers.push(router);
    }
    exchange(&mut routers, None);
    routers
}

/// Moves frames until there are none left. Those for the `frozen` member stay where they are.
/// Returns how many it moved.
fn exchange(routers: &mut [Router], frozen: Option<usize>) -> usize {
    let mut moved = 0;
    let count = routers.len();
    let pairs = (0..count).flat_map(|from| (0..count).map(move |to| (from, to)));
    let mut has_moved = true;
    while std::mem::take(&mut has_moved) {
        for (from, to) in pairs.clone().filter(|&(_, to)| Some(to) != frozen) {
            let poll =
                routers[from].poll_outgoing(NOW, session(to), Channel::Control, Waker::noop());
            let Poll::Ready(batch) = poll else { continue };
            has_moved = true;
            moved += batch.frames.len();
            for frame in batch.frames {
                let mut bytes = [frame.head, frame.payload].concat()[..].into();
                let (header, frame) = Frame::take_from(&mut bytes).unwrap().unwrap();
                routers[to].receive(NOW, session(from), Channel::Control, header, frame);
            }
        }
    }
    moved
}

fn take_messages(router: &mut Router) -> Vec<Bytes> {
    let message =
        |arrival| if let Arrival::Message(_, bytes) = arrival { Some(bytes) } else { None };
    router.arrivals.drain(..).filter_map(message).collect()
}

#[tokio::test]
async fn vital_messages_arrive_once_and_in_order_whichever_gateway_stands_still() {
    let at_both = |(role, name): (Role, &str)| {
        ["a", "b"].map(|site| Peer {
            site: site.parse().unwrap(),
            role,
            name: name.parse().unwrap(),
        })
    };
    let members = [(Role::Replica, "r"), (Role::Gateway, "g0"), (Role::Gateway, "g1")];
    let mut routers = connected(members.map(at_both).as_flattened()).await;
    let target = routers[1].me;
    for frozen in 2..routers.len() {
        for text in ["first", "second"] {
            routers[0].send_vital(NOW, target, text.into());
        }
        exchange(&mut routers, Some(frozen));
        assert_eq!(take_messages(&mut routers[1]), ["first", "second"], "{frozen} is frozen");
        exchange(&mut routers, None);
        assert_eq!(take_messages(&mut routers[1]), [""; 0], "{frozen} has woken");
    }
}

#[tokio::test]
async fn a_storm_of_adverts_reaches_each_gateway_once_and_all_routes_follow_within_a_tick() {
    const SITES: usize = 24;
    let member = |index: usize| Peer {
        site: format!("s{}", index % SITES).parse().unwrap(),
        role: if index < SITES { Role::Gateway } else { Role::Replica },
        name: "m".parse().unwrap(),
    };
    let mut routers = connected(&Vec::from_iter((0..2 * SITES).map(member))).await;
    for (index, gateway) in routers[..SITES].iter_mut().enumerate() {
        gateway.end_session(NOW, session(index ^ 1));
    }
    // Each advert goes once to every other member, but from all the rest to the lost neighbour.
    let frames = exchange(&mut routers, None);
    assert_eq!(frames, SITES * (2 * (SITES - 2) + SITES));
    let edges = SITES * (SITES - 2) + 2 * SITES;
    for router in &mut routers {
        assert!(router.topology.edges.len() > edges, "it was built for every advert");
        router.catch_up_with_adverts(NOW);
        assert_eq!(router.topology.edges.len(), edges);
    }
}

#[tokio::test]
async fn a_report_to_all_takes_one_frame_for_each_member() {
    let member = |index: usize| Peer {
        site: format!("s{}", index / 3).parse().unwrap(),
        role: if index.is_multiple_of(3) { Role::Gateway } else { Role::Replica },
        name: format!("m{index}").parse().unwrap(),
    };
    let mut routers = connected(&Vec::from_iter((0..12).map(member))).await;
    let uplink = Uplink { inbound: Some(Rate::from_mbit(30.0)), ..Uplink::default() };
    routers[0].send_report(NOW, &Report { uplink: Some(uplink), ..Report::default() }, true);
    assert_eq!(exchange(&mut routers, None), routers.len() - 1);
    assert!(routers.iter().all(|router| router.view.uplink(member(0).site) == uplink));
}

/// Five gateways are each sent 8 kB every 100 ms, over a link that carries a sixth of that.
#[test]
fn a_link_too_thin_for_its_messages_delays_no_heartbeat_or_request_and_starves_nobody() {
    const BYTES_A_MS: i64 = 62;
    let feedback = Feedback { window_bytes: 0, acks: Vec::new(), resets: Vec::new() };
    let mut flows = vec![(Body::Message, 8000); 5];
    flows.extend([(Body::Feedback(feedback), 200), (Body::Vital(1), 200)]);
    let mut queue = ControlQueue::default();
    // When the latest frame that each flow has got through was sent, and its greatest age.
    let mut news_ms = vec![(0, 0); flows.len()];
    let mut room_bytes = 0;
    for now_ms in 0..60_000_u64 {
        for (index, (body, bytes)) in flows.iter().enumerate().filter(|_| now_ms % 100 == 0) {
            let mut payload = vec![index as u8; *bytes];
            payload.extend(now_ms.to_le_bytes());
            let ends = (Incarnation(99), Incarnation(index as u64));
            let frame = Frame::new(&Header::Padding, payload.into());
            queue.push(Time(Duration::from_millis(now_ms)), ends, body, frame);
        }
        room_bytes += BYTES_A_MS;
        if room_bytes > 0 {
            let frame = queue.pop().expect("the link is overloaded");
            room_bytes -= frame.bytes() as i64;
            let sent_ms = u64::from_le_bytes(*frame.payload.last_chunk().unwrap());
            news_ms[frame.payload[0] as usize].0 = sent_ms;
        }
        news_ms.iter_mut().for_each(|(sent, oldest)| *oldest = (now_ms - *sent).max(*oldest));
    }
    let oldest_ms: Vec<u64> = news_ms.iter().map(|(_, oldest)| *oldest).collect();
    let limits_ms = [3000, 3000, 3000, 3000, 3000, 1000, 250];
    assert!(oldest_ms.iter().zip(limits_ms).all(|(age, limit)| *age < limit), "{oldest_ms:?}");
    assert!(queue.bytes() < 500_000, "{}", queue.bytes());
}
