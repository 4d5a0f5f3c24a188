//! Two members' streams, with segments carried by hand.

use std::task::Poll;

use bytes::{Bytes, BytesMut};
use gridspan_model::{Priority, Role, Route};

use super::*;
use crate::frame::Segment;

use crate::frame::PRIORITIES;

const NOW: Time = Time(Duration::ZERO);
const OPTIONS: StreamOptions = StreamOptions {
    priority: Priority::Normal,
    route: Route::Any,
    message: false,
    is_lasting: false,
};

/// What each of the two calls the other.
fn other() -> Peer {
    Peer { site: "north".parse().unwrap(), role: Role::Gateway, name: "one".parse().unwrap() }
}

fn acquainted() -> Streams {
    let mut streams = Streams::default();
    streams.note_incarnation(other(), Incarnation(2), false);
    streams
}

/// An advert of the other's former incarnation arrives late. It wins if the other's clock was set
/// back in between, until the other hears of it and raises its version. The other notices no
/// change.
fn mistake_for_former_incarnation(streams: &mut Streams) {
    streams.note_incarnation(other(), Incarnation(1), false);
    streams.note_incarnation(other(), Incarnation(2), false);
}

fn open(streams: &mut Streams) -> Handle {
    streams.open(NOW, other(), OPTIONS).unwrap()
}

fn say(streams: &mut Streams, handle: Handle, text: &str) -> (Segment, Bytes) {
    streams.write(handle, BytesMut::from(text));
    streams.take(NOW, handle, u64::MAX, [].into())
}

fn hear(streams: &mut Streams, (segment, payload): (Segment, Bytes)) -> Option<Handle> {
    streams.receive(NOW, other(), segment, payload)
}

fn read(streams: &mut Streams, handle: Handle) -> String {
    let mut text = String::new();
    while let Poll::Ready(Ok(Some(bytes))) = streams.poll_read(handle, Waker::noop()) {
        text += str::from_utf8(&bytes).unwrap();
    }
    text
}

#[test]
fn a_new_stream_never_continues_an_old_one_after_an_incarnation_was_mistaken() {
    let (mut local, mut remote) = (acquainted(), acquainted());
    let old = open(&mut local);
    let old = hear(&mut remote, say(&mut local, old, "old")).unwrap();
    mistake_for_former_incarnation(&mut local);
    let new = open(&mut local);
    let opened = hear(&mut remote, say(&mut local, new, "ne"));
    hear(&mut remote, say(&mut local, new, "w"));
    assert_eq!(read(&mut remote, old), "old");
    assert_eq!(read(&mut remote, opened.unwrap()), "new");
}

#[test]
fn a_stream_never_arrives_twice_after_an_incarnation_was_mistaken() {
    let (mut local, mut remote) = (acquainted(), acquainted());
    let handle = open(&mut local);
    let segment = say(&mut local, handle, "once");
    assert!(hear(&mut remote, segment.clone()).is_some());
    mistake_for_former_incarnation(&mut remote);
    assert_eq!(hear(&mut remote, segment), None);
}

#[test]
fn a_restarted_peer_may_use_the_same_numbers_again() {
    let mut remote = acquainted();
    for incarnation in 3..100 {
        let mut local = acquainted();
        let handle = open(&mut local);
        assert!(hear(&mut remote, say(&mut local, handle, "first")).is_some());
        remote.note_incarnation(other(), Incarnation(incarnation), false);
    }
}

/// The priorities at which bytes wait, with how many.
fn waiting(streams: &mut Streams) -> Vec<(Priority, u64)> {
    while streams.admit_fresh(NOW).is_some() {}
    let backlogs = PRIORITIES.into_iter().flat_map(|priority| streams.backlogs(NOW, priority));
    backlogs.map(|backlog| (backlog.key.priority, backlog.waiting_bytes)).collect()
}

#[test]
fn a_raised_stream_goes_on_where_it_was_and_resends_only_what_has_starved() {
    for first_part_starves in [false, true] {
        let (mut reader, mut source) = (acquainted(), acquainted());
        let background = StreamOptions { priority: Priority::Background, ..OPTIONS };
        let reading = reader.open(NOW, other(), background).unwrap();
        let serving = hear(&mut source, say(&mut reader, reading, "give")).unwrap();
        let first_part = say(&mut source, serving, "first");
        source.write(serving, BytesMut::from(" second"));
        assert_eq!(waiting(&mut source), [(Priority::Background, 7)]);

        reader.raise_priority(reading, Priority::Normal);
        assert_eq!(waiting(&mut reader), [(Priority::Normal, 0)]);
        hear(&mut source, reader.take(NOW, reading, u64::MAX, [].into()));
        source.resend_starved(NOW);
        assert_eq!(waiting(&mut source), [(Priority::Normal, 7)]);
        hear(&mut reader, source.take(NOW, serving, u64::MAX, [].into()));

        if !first_part_starves {
            hear(&mut reader, first_part);
        }
        for (_, feedback) in reader.take_feedback(|_| true) {
            source.receive_feedback(NOW, other(), feedback);
        }
        source.resend_starved(NOW + Duration::from_secs(1));
        if first_part_starves {
            assert_eq!(waiting(&mut source), [(Priority::Normal, 5)]);
            hear(&mut reader, source.take(NOW, serving, u64::MAX, [].into()));
        }
        assert_eq!(waiting(&mut source), []);
        assert_eq!(read(&mut reader, reading), "first second");
    }
}

#[test]
fn a_window_covers_a_long_path_until_unread_bytes_fill_the_pool() {
    const MIB: u64 = 1 << 20;
    let with_memory = || {
        let mut streams = Streams::new(Memory { bytes: 256 * MIB });
        streams.note_incarnation(other(), Incarnation(2), false);
        streams
    };
    // How much a source gets to a reader that reads nothing, in each of a few round trips.
    let sent_mib = |path_bytes| {
        let (mut source, mut reader) = (with_memory(), with_memory());
        reader.note_path(other(), path_bytes);
        let handle = open(&mut source);
        hear(&mut reader, say(&mut source, handle, ""));
        source.write(handle, BytesMut::zeroed(100 << 20));
        [(); 2].map(|()| {
            for (_, feedback) in reader.take_feedback(|_| true) {
                source.receive_feedback(NOW, other(), feedback);
            }
            let bytes = waiting(&mut source).first().map_or(0, |(_, bytes)| *bytes);
            if bytes > 0 {
                hear(&mut reader, source.take(NOW, handle, u64::MAX, [].into()));
            }
            assert!(source.entries[&handle].failure.is_none());
            bytes / MIB
        })
    };
    assert_eq!(sent_mib(0), [2, 0]);
    assert_eq!(sent_mib(20 * MIB), [40, 0]);
    assert_eq!(sent_mib(1000 * MIB), [53, 0]);
}

#[test]
fn streams_fail_once_their_peer_is_lost_and_it_is_told_when_it_returns() {
    for (reach, seconds) in [(Reach::Silent, 2), (Reach::SiteAbsent, 10)] {
        let (mut local, mut remote) = (acquainted(), acquainted());
        let plain = open(&mut local);
        let lasting = local.open(NOW, other(), StreamOptions { is_lasting: true, ..OPTIONS });
        let ends = [plain, lasting.unwrap()];
        let far_ends = ends.map(|end| hear(&mut remote, say(&mut local, end, "")).unwrap());
        let failed = |streams: &Streams, ends: [Handle; 2]| {
            ends.map(|end| streams.entries[&end].failure.is_some())
        };
        // Absences that are each short do not add up.
        for _ in 0..2 {
            local.note_reach(other(), Reach::Present);
            local.note_reach(other(), reach);
            local.count_absences(Duration::from_secs(seconds));
        }
        assert_eq!(failed(&local, ends), [false, false]);
        local.count_absences(Duration::from_millis(200));
        assert_eq!(failed(&local, ends), [true, false]);
        assert_eq!(local.has_gone_silent(other()), reach == Reach::Silent);
        assert!(local.open(NOW, other(), OPTIONS).is_err());

        local.note_reach(other(), Reach::Present);
        for (_, feedback) in local.take_feedback(|_| true) {
            remote.receive_feedback(NOW, other(), feedback);
        }
        assert_eq!(failed(&remote, far_ends), [true, false]);
        assert!(local.open(NOW, other(), OPTIONS).is_ok());
    }
}
