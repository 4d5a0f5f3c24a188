//! The overlay's frames, fed on into a router that has two neighbours.
#![no_main]

use std::{
    sync::{Arc, LazyLock},
    task::{Poll, Waker},
    time::Duration,
};

use bytes::{Bytes, BytesMut};
use gridspan_fuzz::{peer, values};
use gridspan_model::{Role, Time};
use gridspan_transport::fuzzing::*;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::{Builder, Runtime},
};

#[derive(serde::Serialize, serde::Deserialize)]
enum Step {
    Frame {
        second: bool,
        bulk: bool,
        header: Header,
        payload_bytes: u16,
    },
    /// From the first neighbour to this member, which spares the fuzzer finding a path.
    Direct {
        body: Body,
        payload_bytes: u16,
    },
    Write {
        second: bool,
        options: StreamOptions,
        bytes: u16,
    },
    Wait {
        milliseconds: u8,
    },
}

/// A router asks the kernel about each connection, so it needs a real one.
static SOCKET: LazyLock<(TcpStream, TcpListener, Runtime)> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_io().build().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let stream = runtime.block_on(TcpStream::connect(listener.local_addr().unwrap())).unwrap();
    (stream, listener, runtime)
});

fn session(number: u8) -> Session {
    Session { incarnation: Incarnation(number.into()), number: 0 }
}

fn receive(router: &mut Router, now: Time, from: u8, bulk: bool, header: Header, bytes: u16) {
    let frame = Frame::new(&header, Bytes::from(vec![0; bytes.into()]));
    let channel = if bulk { Channel::Bulk } else { Channel::Control };
    router.receive(now, session(from), channel, header, frame);
}

fn connected() -> Router {
    let (now, monitor) = (Time::default(), || TcpMonitor::new(&SOCKET.0).unwrap());
    let mut router = Router::new(peer(0, Role::Gateway), Incarnation(0), 1, <_>::default());
    for number in [1, 2] {
        let (peer, session) = (peer(number, Role::Gateway), session(number));
        router.begin_session(now, (peer, session), true, monitor(), <_>::default());
        let adjacency = |incarnation: u8| Adjacency {
            incarnation: Incarnation(incarnation.into()),
            round_trip: Duration::from_millis(10),
            generation: 1,
        };
        let (incarnation, neighbours) =
            (session.incarnation, [0, 3 - number].map(adjacency).into());
        let advert = Advert {
            peer,
            incarnation,
            version: 1,
            throughput: None,
            neighbours,
            dead: vec![],
            sick: vec![],
        };
        receive(&mut router, now, number, false, Header::Advert(Arc::new(advert)), 0);
    }
    router
}

fn drain(router: &mut Router, now: Time) {
    router.advance(now);
    for arrival in std::mem::take(&mut router.arrivals) {
        if let Arrival::Stream(_, handle, _) = arrival {
            while let Poll::Ready(Ok(Some(_))) = router.streams.poll_read(handle, Waker::noop()) {}
        }
    }
    for channel in [Channel::Control, Channel::Bulk] {
        let _ = router.poll_outgoing(now, session(1), channel, Waker::noop());
    }
}

libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    gridspan_fuzz::mutate_script::<Step>((data, size, max_size, seed), Vec::new)
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let read = futures::executor::block_on(Frame::read(&mut &*input)).ok();
    let taken = Frame::take_from(&mut BytesMut::from(input)).ok().flatten();
    assert_eq!(read.map(|(_, frame)| frame.payload), taken.map(|(_, frame)| frame.payload));
    let (mut router, mut now) = (connected(), Time(Duration::from_millis(30)));
    drain(&mut router, now);
    for step in values(input).chain([Step::Wait { milliseconds: 250 }]).take(64) {
        match step {
            Step::Frame { second, bulk, header, payload_bytes } => {
                receive(&mut router, now, 1 + u8::from(second), bulk, header, payload_bytes);
            }
            Step::Direct { body, payload_bytes } => {
                let header = Header::Routed([Incarnation(1), Incarnation(0)].into(), body);
                receive(&mut router, now, 1, true, header, payload_bytes);
            }
            Step::Write { second, options, bytes } => {
                let to = peer(1 + u8::from(second), Role::Gateway);
                if let Ok(handle) = router.streams.open(now, to, options) {
                    router.streams.write(handle, BytesMut::zeroed(1 + usize::from(bytes)));
                }
            }
            Step::Wait { milliseconds } => now = now + Duration::from_millis(milliseconds.into()),
        }
        drain(&mut router, now);
    }
});
