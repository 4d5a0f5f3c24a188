//! What a user can still get at by a forged request, or once she has lost her rights.

use std::{fs, sync::Arc};

use gridspan_client::{Client, JobOptions};
use gridspan_lab::testing::wait_until;
use gridspan_model::{
    Digest,
    job::{Origin, Work},
};
use gridspan_protocol::{
    call::Call,
    client_api::{ApiError, ApiRequest},
    request::{Request, Response},
};
use gridspan_transport::{dial, heartbeat, wire};

use crate::world::*;

const EVE: &str = "a/user/eve";

fn ask_as_eve(world: &mut World, request: Request) -> Response {
    let (credentials, address) = (world.credentials(EVE), world.address(AUTHORITY));
    block_on(async {
        let (_, mut stream) = dial(&credentials, &address).await.unwrap();
        wire::write(&mut stream, &Call::ClientApi).await.unwrap();
        wire::write(&mut stream, &ApiRequest::Scheduler(request)).await.unwrap();
        heartbeat::listen::<Result<Response, ApiError>>(&mut stream).await.unwrap().unwrap()
    })
}

#[test]
fn a_job_may_name_another_users_file_only_if_its_own_user_has_sent_the_bytes() {
    let mut world = World::whole("");
    world.join(EVE, &world.invite(EVE));
    let run = "timeout 120 gridspan run --tasks 1 --reduce concat";
    world.run(USER, &format!("{run} -o image -- echo image"));
    world.run(EVE, &format!("echo blank >blank; {run} --id own -b m=blank -o got -- cat {{m}}"));
    let Response::Job(own) = ask_as_eve(&mut world, Request::Status("own".into())) else {
        panic!("her job is missing");
    };
    let mut forged = Arc::unwrap_or_clone(own.spec);
    forged.name = "forged".into();
    let Work::Divisible(work) = &mut forged.work else { unreachable!() };
    let Origin::Uploaded(blob) = &mut Arc::make_mut(work).files[0].origin else { unreachable!() };
    blob.digest = Digest(blake3::hash(b"image\n").into());
    let answer = ask_as_eve(&mut world, Request::Submit(forged.into()));
    let is_refused =
        matches!(&answer, Response::Unavailable { why, .. } if why.contains("not yours"));
    assert!(is_refused, "{answer:?}");

    for (model, bytes) in [("image", "image\n"), ("job:own", "blank\n")] {
        world.run(EVE, &format!("{run} -b m={model} -o got -- cat {{m}}"));
        assert_eq!(fs::read_to_string(world.path("got")).unwrap(), bytes);
    }
}

#[test]
fn a_file_that_another_user_has_too_is_sent_again_if_the_gateway_has_restarted() {
    let mut world = World::whole("");
    world.join(EVE, &world.invite(EVE));
    let job =
        format!("--tasks 1 --reduce concat -b m={} -- cat {{m}}", world.path("table").display());
    world.run(USER, &format!("echo common >table; timeout 120 gridspan run -o his {job}"));
    let job = JobOptions::from_words(job.split(' ').map(String::from)).unwrap().check().unwrap();
    let home = world.home(EVE);
    let describe = async || {
        let work = Client::from_home(&home)?.describe(&job).await?;
        Ok(Work::Divisible(work.into()))
    };
    let sent_before = std::cell::Cell::new(Some(block_on(describe()).unwrap()));
    world.kill(AUTHORITY);
    world.start(AUTHORITY);
    wait_until("the gateway is back", || !world.status("").is_null());
    let work = || async {
        match sent_before.take() {
            Some(work) => Ok(work),
            None => describe().await,
        }
    };
    block_on(async { Client::from_home(&home)?.submit_work("hers", 0, work).await }).unwrap();
    world.run(EVE, "timeout 120 gridspan wait hers; gridspan fetch hers -o hers; cmp hers table");
}

/// It holds a lock for as long as it lives, and speaks the channel's protocol by hand.
const WARM_KERNEL: &str = r#"exec 9>>$0; flock 9
    while [ $(dd bs=8 count=1 2>/dev/null | wc -c) = 8 ]; do printf "\1" >&0; done"#;

#[test]
fn a_warm_kernel_stops_when_an_export_is_closed_to_its_user_or_she_is_revoked() {
    let mut world = World::whole("");
    world.join(EVE, &world.invite(EVE));
    let is_running = || fs::File::open(world.path("open/lock")).unwrap().try_lock().is_err();
    for order in
        ["echo 'users = [\"ada\"]' >export/gridspan-export.toml", "gridspan revoke a/user/eve"]
    {
        let job = "--warm --tasks 1 --sites a --reduce concat -o got";
        world.run(
            EVE,
            &format!("timeout 120 gridspan run {job} -- sh -c '{WARM_KERNEL}' $PWD/open/lock"),
        );
        assert!(is_running());
        world.run(AUTHORITY, order);
        wait_until("the kernel has stopped", || !is_running());
    }
}
