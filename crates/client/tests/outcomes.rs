//! When a submission is refused and when its outcome is unknown. A real gateway cannot be made to
//! die at an exact byte, so here one follows a script, over real TLS.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use gridspan_client::{Client, Error, JobOptions};
use gridspan_fabric::{Authority, Fabric, Home, Stream, heartbeat, wire};
use gridspan_model::{
    Peer, Role,
    config::{Config, GatewayConfig, SiteConfig},
    job::{Input, Run, SiteFile},
};
use gridspan_schedule::{
    call::Call,
    desk::{Ask, Trouble},
    request::{Request, Response},
};
use tokio::io::AsyncWriteExt;

/// Given how many submissions came before this request. `None` hangs up without a word.
type Script = fn(&Request, usize) -> Option<Response>;

fn no_majority() -> Option<Response> {
    Some(Response::Unavailable { leader: None, why: "no majority".into() })
}

#[tokio::test]
async fn without_a_confirmation_nothing_is_proposed() {
    let (error, submissions) = submit(|_, _| no_majority()).await;
    assert_eq!((error.exit_code(), submissions), (3, 0));
}

#[tokio::test]
async fn a_proposal_that_surely_did_not_leave_is_a_refusal() {
    let (error, submissions) = submit(|request, earlier| match (request, earlier) {
        (Request::Confirm, 0) => Some(Response::Confirmed),
        _ => no_majority(),
    })
    .await;
    assert_eq!((error.exit_code(), submissions), (3, 1));
}

#[tokio::test]
async fn no_refusal_follows_a_proposal_that_may_have_left() {
    let (error, submissions) = submit(|request, earlier| match (request, earlier) {
        (Request::Confirm, 0) => Some(Response::Confirmed),
        (Request::Submit(_), 0) => None,
        _ => no_majority(),
    })
    .await;
    assert_eq!(error.exit_code(), 4);
    assert!(error.to_string().contains("retry with --id job-"), "{error}");
    assert!(submissions > 1);
}

async fn submit(script: Script) -> (Error, usize) {
    let authority = Authority::create().unwrap();
    let address =
        std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let (_fabric, mut inbox) =
        Fabric::start(&home(&authority, Role::Gateway, &address)).await.unwrap();
    let folder = tempfile::tempdir().unwrap();
    home(&authority, Role::User, &address).save(folder.path()).unwrap();
    let submissions = Arc::new(Mutex::new(0));
    let count = submissions.clone();
    tokio::spawn(async move {
        while let Some((_, stream)) = inbox.streams.recv().await {
            let _ = answer(stream, script, &count).await;
        }
    });
    let words = "--input survey --split file --reduce concat -- cat".split(' ').map(String::from);
    let job = JobOptions::from_words(words).unwrap().check().unwrap();
    let error = Client::from_home(folder.path()).unwrap().submit(&job).await.unwrap_err();
    (error, *submissions.lock().unwrap())
}

async fn answer(
    mut stream: Stream,
    script: Script,
    submissions: &Mutex<usize>,
) -> std::io::Result<()> {
    wire::read::<Call>(&mut stream).await?;
    match wire::read(&mut stream).await? {
        Ask::Inspect(what) => {
            let file = SiteFile { site: what.site, path: what.pattern, bytes: 1, stamp: 0 };
            let input = Input { file, header_bytes: 0, runs: vec![Run { bytes: 1, repeat: 1 }] };
            heartbeat::answer(&mut stream, async { Ok::<_, Trouble>(vec![input]) }).await?;
        }
        Ask::Scheduler(request) => {
            let earlier = *submissions.lock().unwrap();
            *submissions.lock().unwrap() += usize::from(matches!(request, Request::Submit(_)));
            let Some(response) = script(&request, earlier) else { return Ok(()) };
            heartbeat::answer(&mut stream, async { Ok::<_, Trouble>(response) }).await?;
        }
        other => panic!("the client asked {other:?}"),
    }
    stream.shutdown().await
}

fn home(authority: &Authority, role: Role, gateway: &str) -> Home {
    let peer = Peer { site: "north".parse().unwrap(), role, name: "one".parse().unwrap() };
    let gateways = vec![GatewayConfig { name: peer.name, inside: gateway.into(), outside: None }];
    let sites = vec![SiteConfig { name: peer.site, gateways, replicas: Vec::new() }];
    let config = Config { listen: Some(gateway.into()), sites, ..Config::default() };
    Home { config, credentials: authority.issue(peer, Duration::from_secs(3600)).unwrap() }
}
