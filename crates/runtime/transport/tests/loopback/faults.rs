//! Links are cut and members die in the middle of a transfer.

use std::sync::atomic::Ordering::SeqCst;

use gridspan_model::{Priority, Route};
use gridspan_transport::Stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::world::*;

/// Far more than a stream's window, so that most of it is still to be sent when the fault comes.
const TRANSFER_BYTES: usize = 100 << 20;
const READ_BEFORE_FAULT_BYTES: usize = 5 << 20;

async fn transfer_through(fault: impl Future<Output = ()>, (local, mut remote): (Stream, Stream)) {
    let bytes = random_bytes(TRANSFER_BYTES);
    send_all(local, &bytes);
    let mut received = vec![0; READ_BEFORE_FAULT_BYTES];
    soon(remote.read_exact(&mut received)).await.unwrap();
    fault.await;
    received.extend(drain(&mut remote).await.unwrap());
    assert!(received == bytes, "the bytes differ");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_goes_round_a_link_that_is_cut() {
    let world = World::new("abc", &["ab", "ac", "cb"]).await;
    let [a, mut b, _c] = world.start_all(["a/gateway/g0", "b/gateway/g0", "c/gateway/g0"]).await;
    until(|| a.fabric.network().links.len() == 6).await;
    let cut = async { world.wire("ab").cut.store(true, SeqCst) };
    transfer_through(cut, a.open_to(&mut b, Route::Direct).await).await;
    assert!(a.fabric.network().link(a.peer().site, b.peer().site).is_none());
    world.wire("ab").cut.store(false, SeqCst);
    until(|| a.fabric.network().links.len() == 6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_outlives_its_relay() {
    let world = World::new("abc", &["ab", "bc"]).await;
    let names = ["a/gateway/g0", "b/gateway/g0", "b/gateway/g1", "c/gateway/g0"];
    // Both carry bulk, since the other sites' only gateways are on both rails.
    let [a, carrier, _other, mut c] = world.start_all(names).await;
    until(|| a.fabric.network().measured).await;
    transfer_through(async { drop(carrier) }, a.open_to(&mut c, Route::Any).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_waits_out_a_partition() {
    let world = World::new("ab", &["ab"]).await;
    let [a, mut b] = world.start_all(["a/gateway/g0", "b/gateway/g0"]).await;
    let ends = a.open_to(&mut b, Route::Any).await;
    let outage = async {
        world.wire("ab").cut.store(true, SeqCst);
        until(|| !a.reaches(b.peer()) && !b.reaches(a.peer())).await;
        // Long enough for both sides to give up their connections.
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        world.wire("ab").cut.store(false, SeqCst);
    };
    transfer_through(outage, ends).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_partition_fails_a_stream_at_both_ends() {
    let world = World::new("ab", &["ab"]).await;
    let [a, mut b] = world.start_all(["a/gateway/g0", "b/gateway/g0"]).await;
    let (mut local, mut remote) = a.open_to(&mut b, Route::Any).await;
    world.wire("ab").cut.store(true, SeqCst);
    assert!(drain(&mut local).await.is_err() && drain(&mut remote).await.is_err());
    world.wire("ab").cut.store(false, SeqCst);
    until(|| a.reaches(b.peer()) && b.reaches(a.peer())).await;
    a.open_to(&mut b, Route::Any).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_death_fails_streams_and_a_restart_serves_new_ones() {
    let world = World::new("ab", &["ab"]).await;
    let [a, _gateway, mut replica] =
        world.start_all(["a/gateway/g0", "b/gateway/g0", "b/replica/r"]).await;
    let (mut local, _remote) = a.open_to(&mut replica, Route::Any).await;
    let dead = replica.peer();
    drop(replica);
    assert!(drain(&mut local).await.is_err());
    assert!(!a.reaches(dead));
    assert!(a.fabric.open(dead, Priority::Normal, Route::Any).is_err());

    let mut replica = world.start("b/replica/r").await;
    until(|| a.reaches(dead)).await;
    let (local, mut remote) = a.open_to(&mut replica, Route::Any).await;
    send_all(local, b"again");
    assert_eq!(drain(&mut remote).await.unwrap(), b"again");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_that_nobody_saw_fails_the_old_streams() {
    let world = World::new("ab", &["ab"]).await;
    let [a, mut b] = world.start_all(["a/gateway/g0", "b/gateway/g0"]).await;
    let (mut local, _remote) = a.open_to(&mut b, Route::Any).await;
    world.wire("ab").cut.store(true, SeqCst);
    drop(b);
    local.write_all(b"for the old process").await.unwrap();
    let mut b = world.start("b/gateway/g0").await;
    world.wire("ab").cut.store(false, SeqCst);
    assert!(drain(&mut local).await.is_err());
    let (local, mut remote) = a.open_to(&mut b, Route::Any).await;
    send_all(local, b"for the new one");
    assert_eq!(drain(&mut remote).await.unwrap(), b"for the new one");
}

/// As when a replica's old machine boots again beside its successor.
#[tokio::test(flavor = "multi_thread")]
async fn a_second_process_of_a_replicas_name_waits_until_the_first_ends() {
    let world = World::new("a", &[]).await;
    let [gateway, _other, mut first] =
        world.start_all(["a/gateway/g0", "a/gateway/g1", "a/replica/r"]).await;
    let (name, ends) = (first.peer(), gateway.open_to(&mut first, Route::Any).await);
    let process = gateway.fabric.process_of(name);
    let mut second = world.start("a/replica/r").await;
    // It dials several times meanwhile.
    transfer_through(tokio::time::sleep(std::time::Duration::from_secs(2)), ends).await;
    assert_eq!(gateway.fabric.process_of(name), process);

    drop(first);
    until(|| gateway.reaches(name) && gateway.fabric.process_of(name) != process).await;
    gateway.open_to(&mut second, Route::Any).await;
}
