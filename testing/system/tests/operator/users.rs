//! What a user can still get at by a forged request, or once she has lost her rights.

use std::{fs, num::NonZeroU64, sync::Arc};

use gridspan_client::{Client, JobOptions};
use gridspan_lab::testing::wait_until;
use gridspan_model::{
    Digest,
    job::{Origin, Split, Work},
};
use gridspan_protocol::{
    call::Call,
    client_api::{ApiError, ApiRequest, Inspected, Inspection, MAX_HASHED_CHUNKS},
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
fn what_the_daemons_keep_of_jobs_is_closed_to_other_accounts_and_marked_as_no_input() {
    let world = World::whole("");
    world.run(USER, "timeout 120 gridspan run --tasks 1 --reduce concat -o image -- echo image");
    let of_replica = "a-replica-r0.data/{log,blob_store,partials}";
    let of_node = "a-node-n0.data/{scratch,host/{jobs,software,folders}}";
    let marks = "a-{replica-r0.data,gateway-g0.data{,/cache},node-n0.data{,/host}}";
    let check = format!(
        "open=$(find {of_replica} {of_node} -prune -perm /077); test -z \"$open\"; \
         ls {marks}/.gridspan-private"
    );
    wait_until("all is closed", || world.shell("", &check).output().unwrap().status.success());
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

#[test]
fn a_kernel_in_a_writable_folder_changes_neither_an_exports_rules_nor_what_the_next_one_sees() {
    let mut world = World::whole("");
    let node = "a/node/n0";
    world.kill(node);
    let folders = "mkdir -p open/north open/env/bin open/cache private/{bin,lib}; touch private/bin/python3 open/cache/.gridspan-private; \
                   echo secret >open/cache/chunk; echo secret >private/lib/notes";
    world.run(node, &format!("{folders}; rmdir export; ln -s open/north export"));
    let start = "PATH=$PATH:$PWD/open/env/bin; exec gridspan node --data $GRIDSPAN_HOME.data";
    let daemon = world.shell(node, &format!("{start} --cores 1 --writable open")).spawn().unwrap();
    world.adopt(node, daemon);
    let run = |kernel: &str| {
        let job = "--tasks 1 --sites a --software none --reduce concat -o got";
        let kernel = format!("sh -c 'cd $0/open; {kernel}; echo tried' $PWD");
        world.run(USER, &format!("timeout 120 gridspan run {job} -- {kernel} >&2; cat got"))
    };
    run("echo keep = false >gridspan-export.toml; ln -s $0/private env/libexec; \
         echo home = $0/private/bin >env/pyvenv.cfg");
    assert_eq!(
        run("cat $0/private/lib/notes cache/chunk; grep keep gridspan-export.toml"),
        "tried\n"
    );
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

#[test]
fn a_client_turns_to_a_gateway_that_its_home_has_heard_of_since_it_began() {
    let mut world = World::whole("");
    let client = Client::from_home(&world.home(USER)).unwrap();
    let successor = "a/gateway/g1";
    world.add(successor);
    wait_until("her home knows the successor", || {
        world.run(USER, "gridspan renew");
        world.credentials(USER).membership().unwrap().member(peer(successor)).is_some()
    });
    world.kill(AUTHORITY);
    wait_until("she is answered", || block_on(client.cluster()).is_ok());
}

#[test]
fn a_gateway_hashes_the_chunks_of_all_files_or_of_none_and_so_never_too_many() {
    let mut world = World::whole("");
    world
        .run("", &format!("cd export; truncate -s 9 part1; truncate -s {MAX_HASHED_CHUNKS} part2"));
    let (credentials, address) = (world.credentials(USER), world.address(AUTHORITY));
    let digests = |pattern: &str| {
        let request = ApiRequest::Inspect(Inspection {
            site: peer(USER).site,
            pattern: pattern.into(),
            split: Split::Bytes(NonZeroU64::MIN),
            skips_silent_hosts: true,
            hashes_chunks: true,
            hashes_tiles: None,
            header_words: Vec::new(),
        });
        block_on(async {
            let (_, mut stream) = dial(&credentials, &address).await.unwrap();
            wire::write(&mut stream, &Call::ClientApi).await.unwrap();
            wire::write(&mut stream, &request).await.unwrap();
            let answer: Result<Inspected, ApiError> =
                heartbeat::listen_in_bulk(&mut stream).await.unwrap();
            answer.unwrap().digests.len()
        })
    };
    assert_eq!([digests("part1"), digests("part*")], [9, 0]);
}

#[test]
fn a_daemon_refuses_a_folder_in_which_it_would_clear_what_it_did_not_make() {
    let world = World::whole("");
    for (member, role, file) in [
        ("a/node/n0", "node", "scratch/ada/survey"),
        ("a/node/n0", "node", "host/jobs/12/survey"),
        ("a/gateway/g0", "gateway", "cache/index"),
        ("a/replica/r0", "replica", "blob_store/survey"),
    ] {
        let disk = world.path(&file.replace('/', "-"));
        fs::create_dir_all(disk.join(file).parent().unwrap()).unwrap();
        fs::write(disk.join(file), "the only copy").unwrap();
        let start = format!("timeout 120 gridspan {role} --data {}", disk.display());
        world.fails(member, &start, "holds what Gridspan did not put there");
        assert_eq!(fs::read_to_string(disk.join(file)).unwrap(), "the only copy");
    }
}
