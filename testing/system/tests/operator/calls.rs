//! Every call, by every role, on every role.

use std::time::Duration;

use gridspan_identity::Invitation;
use gridspan_model::{
    Digest, FileId, HostId, JobId, NodeId, PartialId, Peer, Priority, Route,
    job::{Blob, SiteFile, Split},
    mpi::Incarnation,
    tiles::{PartialVersion, Slice},
};
use gridspan_protocol::{
    allowance::AllowanceChange,
    cache::{self, Filter, Version},
    call::{Call, Hold, HoldId, HostPlace, Read, ReaderKey, UnfinishedJob},
    checkpoint,
    client_api::{HostQuery, Inspection},
    gang::{Console, GangCall, GangId},
    get::{BlobName, Get},
    message::{Hello, SessionRequest},
    put::Put,
    request::{Operation, Request, Response},
    site::SiteRequest,
    thumbnail::{Grid, Subject},
    usage::{Quarter, Query},
};
use gridspan_transport::{Credentials, dial, dial_as_applicant, wire};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::world::*;

/// Each call, and all who may make it: `CALLER>CALLEE` by their roles' initials, with `*` if the
/// caller may be at another site.
fn calls(user: Peer) -> Vec<(Call, &'static str)> {
    let (job, site, partial) = (JobId(77), user.site, PartialId::leaf(0));
    let blob = Blob { digest: Digest([0; 32]), bytes: 1 };
    let gang = |call| Call::Gang(GangId { job, incarnation: Incarnation(0) }, call);
    let hello = Hello {
        node: NodeId(1),
        host: HostId(1),
        address: "127.0.0.1:1".parse().unwrap(),
        resources: gridspan_model::Resources::with_cores(1).into(),
    };
    let file = SiteFile { site, path: "input".into(), bytes: 1, stamp: 0 };
    let chunk = gridspan_model::job::ChunkLocation { file, header_bytes: 0, range: 0..1 };
    let access = gridspan_model::export::Access::new(user.user(), &Default::default());
    let read = Read { chunk, access: access.into() };
    let split = Split::File;
    let inspection = Inspection {
        site,
        pattern: "*".into(),
        split,
        skips_silent_hosts: true,
        hashes_chunks: false,
        hashes_tiles: None,
        header_words: Vec::new(),
    };
    let unfinished = UnfinishedJob { job, chunks: 1, output: gridspan_model::job::Output::Concat };
    let host = HostPlace { address: hello.address, place: 0 };
    let tiles = gridspan_protocol::tiles::TileList { job, file: FileId(0), tiles: vec![0] };
    let file = |from| BlobName::File { job, file: FileId(0), from };
    let name = checkpoint::Name { job, chunk: 0, work: blob.digest };
    let checkpoint = checkpoint::Checkpoint { name, archive: blob, worked: Duration::ZERO };
    let held = Box::new(checkpoint::Held { holder: user, checkpoint });
    let dataset = cache::Dataset {
        id: cache::DatasetId(0),
        kind: cache::Kind::File,
        size: (1, 1),
        name: "file".into(),
        user: user.user(),
    };
    let placement = cache::Placement {
        host: cache::Host::Gateway(user),
        dataset: dataset.into(),
        chunk: 0,
        in_use: Vec::new(),
    };
    let key = cache::Key::of_blob(blob);
    let entry = cache::NewEntry { key, bytes: 1, stamp: None, export: None, placement };
    vec![
        (Call::Put(Put::Entry(entry)), "g>g g>n"),
        (Call::Put(Put::Output { job, chunk: 0, output: blob }), "n>g"),
        (Call::Put(Put::Checkpoint { checkpoint, sites: [].into() }), "n>g"),
        (Call::Get(Get::new(BlobName::Checkpoint(held, Route::Any), 0..1)), "*g>g n>g"),
        (
            Call::Session(SessionRequest {
                hello,
                exports: [].into(),
                is_cordoned: false,
                has_cache: false,
            }),
            "n>g",
        ),
        (Call::Withdraw([].into()), "n>g"),
        (Call::ForgetHost("host".into()), "g>g"),
        (Call::Operate(Operation::List(None)), "g>g"),
        (Call::Rules(vec![std::path::PathBuf::from("/data").into()]), "*g>g"),
        (Call::ClientApi, "*u>g"),
        (Call::Inspect(inspection), "*g>g"),
        (Call::HostQuery(HostQuery::Find("*".into(), [].into())), "g>n g>g"),
        (Call::Holdings { job, file: FileId(0), host: Some(host) }, "n>g n>n"),
        (Call::Holdings { job, file: FileId(0), host: None }, "*g>g"),
        (Call::Get(Get::new(file(None), 0..1)), "*g>g g>n n>g n>n"),
        (Call::Get(Get::new(file(Some(user)), 0..1)), "g>g"),
        (Call::Get(read.clone().into()), "*g>g g>n n>g n>n"),
        (
            Call::Hold(Hold {
                is_again: false,
                id: HoldId(1),
                attempt: 0,
                read: read.clone(),
                from: user,
                priority: Priority::Normal,
                placement: None,
            }),
            "g>g",
        ),
        (Call::Get(Get::new(BlobName::Chunk(HoldId(1)), 0..1)), "n>g"),
        (Call::Get(Get::new(BlobName::Tiles(tiles.clone()), 0..1)), "g>g n>g n>n"),
        (Call::ReadBlock { job, file: FileId(0), block: 0 }, "g>g"),
        (Call::HoldTiles(tiles), "n>n"),
        (Call::View(job), "n>g"),
        (Call::TileSources { job, host: HostId(1) }, "n>g"),
        (Call::PlaceOutput(blob), "n>g"),
        (Call::KeepingOrder { job, chunk: 0 }, "g>g"),
        (Call::Carry { job, file: FileId(0) }, "g>g"),
        (
            Call::Upload {
                user: user.user(),
                job,
                partial,
                from: "127.0.0.1:1".parse().unwrap(),
                to: user,
                bytes: 0,
                priority: Priority::Normal,
            },
            "g>g",
        ),
        (Call::SentBy(user.user(), Vec::new()), "g>g"),
        (Call::Readers(Vec::new()), "g>g"),
        (Call::Sent(user.user(), blob.digest), "g>g"),
        (Call::Echo, "g>n g>g"),
        (Call::Hash(read, Version { digest: blob.digest, stamp: None }), "*g>g g>n"),
        (Call::FileDigest { job, file: FileId(0) }, "*g>g"),
        (Call::Get(Get::new(BlobName::Cached(blob.digest), 0..1)), "g>g g>n n>g n>n"),
        (Call::Cache(cache::Request::Usage { clear: None }), "g>g g>n"),
        (Call::SiteCache { clear: None }, "*g>g"),
        (Call::SiteCache { clear: Some(Filter::All) }, "g>g"),
        (Call::Caches { clear: None }, "g>g r>g n>g *u>g"),
        (Call::Caches { clear: Some(Filter::All) }, "g>g"),
        (Call::Caches { clear: Some(Filter::User("other@a".parse().unwrap())) }, "g>g"),
        (
            Call::Slice {
                job,
                slice: Slice {
                    partial: PartialVersion { id: partial, digest: <_>::default() },
                    tile: 0,
                },
            },
            "*r>r",
        ),
        (Call::Tile { job, tile: 0, name: <_>::default() }, "*r>r"),
        (Call::Partial { job, partial }, "g>n n>n *r>r"),
        (Call::FolderBlocks(ReaderKey(1)), "n>n"),
        (Call::ListPartials(unfinished.clone()), "*g>r *r>r"),
        (Call::Preview(unfinished), "*g>r"),
        (Call::Thumbnail(Subject::Saved(blob), Grid::default()), "*g>r"),
        (Call::Store { job, partial }, "*g>r"),
        (Call::Get(Get::new(BlobName::Saved(blob), 0..1)), "*g>r *r>r"),
        (Call::Save { blob, lease: Duration::ZERO }, "*g>r *r>r"),
        (Call::LargeMessage { bytes: 1 }, "*g>r *r>r"),
        (gang(GangCall::Join(NodeId(1))), "n>g"),
        (gang(GangCall::Fences), "*g>g"),
        (gang(GangCall::Cut), "*g>g"),
        (gang(GangCall::Console(user, Console::Input { is_attached: false })), "*g>g"),
        (Call::Request { history: <_>::default(), user, request: Request::Cluster }, "*g>r *r>r"),
        (Call::Membership, "*g>g *r>g n>g *u>g"),
        (Call::Enrolment, "*g>g r>g n>g *u>g"),
        (Call::Health, "*g>g *g>r g>n"),
        (Call::Overview, "g>g r>g n>g *u>g"),
        (Call::Site(SiteRequest::Decisions), "g>g"),
        (Call::Usage(Quarter(0)..Quarter(1)), "g>g *u>g"),
        (Call::SiteUsage(Query { period: Quarter(0)..Quarter(1), user: None }), "*g>g"),
        (Call::Attempts(vec![job]), "*g>g"),
        (Call::GreatestBudget, "*g>g *r>g g>n"),
        (Call::GreatestHost, "*g>g *r>g"),
        (Call::PlacePartial { job, bytes: 1 }, "*g>r"),
        (Call::Address, "s>r"),
        (Call::StoreSession, "s>r"),
        (Call::StoreRequests, "s>r r>s s>s"),
        (Call::SiteHealth, "*g>g"),
        (Call::ClusterHealth, "g>g r>g n>g *u>g"),
    ]
}

/// All that comes back, or `None` if there is not even a connection.
async fn answer(caller: &Credentials, address: &str, call: &Call) -> Option<Vec<u8>> {
    let (_, mut stream) = dial(caller, address).await.ok()?;
    wire::write(&mut stream, call).await.unwrap();
    let (mut answer, _) = (Vec::new(), stream.shutdown().await);
    let _ = stream.read_to_end(&mut answer).await;
    Some(answer)
}

#[test]
fn a_call_that_a_role_may_not_make_gets_nothing() {
    let mut world = World::whole("");
    world.join("b/user/bob", &world.invite("b/user/bob"));
    let members = ["gateway/g0", "replica/r0", "node/n0"];
    let callers = ["a", "b"].into_iter().flat_map(|site| members.map(|it| format!("{site}/{it}")));
    let callers = callers.chain([USER.into(), "b/user/bob".into()]);
    let callers: Vec<_> = callers.map(|who| world.credentials(&who)).collect();
    let calls = calls(world.credentials(USER).peer());
    for who in members.map(|member| format!("a/{member}")) {
        let (callee, address) = (world.credentials(&who).peer(), world.address(&who));
        let mut refusals = 0;
        for (caller, (call, allowed)) in
            callers.iter().flat_map(|c| calls.iter().map(move |k| (c, k)))
        {
            let from = caller.peer();
            let far = if from.site == callee.site { "" } else { "*" };
            let pair = format!("{far}{:.1}>{:.1}", from.role, callee.role);
            if allowed.contains(&pair) {
                assert!(call.is_allowed(from, callee), "{from} on {callee}: {call:?}");
            } else if let Some(answer) = block_on(answer(caller, &address, call)) {
                assert!(answer.is_empty(), "{from} on {callee}: {call:?}");
                // Silence alone could be a call that was carried out.
                refusals += 1;
                let logged = world.log(&who).matches("refused a call").count();
                assert_eq!(logged, refusals, "{from} on {callee}: {call:?}");
            }
        }
        assert!(refusals > 50);
    }

    // A gateway may speak for users, but not for the authority.
    let (gateway, user) = (world.credentials("b/gateway/g0"), world.credentials(AUTHORITY).peer());
    let change = AllowanceChange::Reset;
    let request = Request::Operate(Operation::Allow { user: None, change, after: 0 });
    for site in SITES {
        let address = world.address(&format!("{site}/replica/r0"));
        for user in [user, gateway.peer()] {
            let call = Call::Request { history: <_>::default(), user, request: request.clone() };
            let answer = block_on(answer(&gateway, &address, &call)).unwrap_or_default();
            let response = answer.get(4..).map(|body| wire::decode(body).unwrap());
            assert!(!matches!(response, Some(Response::Queue(_))), "a gateway set an allowance");
        }
    }
}

#[test]
fn the_door_for_invitations_serves_no_call() {
    let world = World::founded("");
    let invitation: Invitation = world.invite("a/node").parse().unwrap();
    for (call, _) in calls(world.credentials(AUTHORITY).peer()) {
        block_on(async {
            let mut stream = dial_as_applicant(&invitation.trust, &invitation.gateway_addresses[0])
                .await
                .unwrap();
            wire::write(&mut stream, &call).await.unwrap();
            assert!(stream.read_u8().await.is_err(), "{call:?}");
        });
    }
}
