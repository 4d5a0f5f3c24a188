//! A real gateway cannot be made to die at an exact byte, so here one follows a script, over real TLS.

mod fetches;
mod folders;
mod identities;
mod inspections;
mod orders;
mod outcomes;

use std::{io, net::TcpListener, sync::Arc, time::Duration};

use gridspan_client::Client;
use gridspan_model::{
    JobId, Peer, Role,
    config::{Config, GatewayConfig, SiteConfig},
    job::JobSpec,
};
use gridspan_protocol::{call::Call, request::JobStatus};
use gridspan_transport::{Authority, Fabric, Home, Stream, wire};

/// More than the client waits for a gateway that brings nothing.
const LONG: Duration = Duration::from_secs(9);

/// Makes a user's call, while `client_api` answers each of its requests in turn.
async fn with_gateway<T>(
    client_api: impl AsyncFn(Stream) -> io::Result<()>,
    call: impl AsyncFnOnce(Client) -> T,
) -> T {
    let (authority, folder) = (Authority::create().unwrap(), tempfile::tempdir().unwrap());
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let (_fabric, mut inbox) =
        Fabric::start(&home(&authority, Role::Gateway, &address)).await.unwrap();
    home(&authority, Role::User, &address).save(folder.path()).unwrap();
    let serve = async {
        while let Some((_, mut stream)) = inbox.streams.recv().await {
            if wire::read::<Call>(&mut stream).await.is_ok() {
                let _ = client_api(stream).await;
            }
        }
    };
    tokio::select! {
        outcome = call(Client::from_home(folder.path()).unwrap()) => outcome,
        () = serve => panic!("the gateway has stopped"),
    }
}

/// Of a job that has just been submitted.
fn new_status(spec: Arc<JobSpec>) -> JobStatus {
    JobStatus {
        carried: Default::default(),
        job: JobId(1),
        spec,
        outcome: None,
        is_salvaging: false,
        file_digests: Vec::new(),
        programs: Default::default(),
        named_files: Default::default(),
        has_reads: false,
        has_compared_reads: false,
        exclusions: Vec::new(),
        began_as: JobId(1),
        removed_sources: <_>::default(),
        sharings: 0,
        forerunners: Vec::new(),
        is_result_lost: false,
        reads: None,
        job_record: Default::default(),
    }
}

fn home(authority: &Authority, role: Role, gateway: &str) -> Home {
    let peer = Peer { site: "north".parse().unwrap(), role, name: "one".parse().unwrap() };
    let gateways = vec![GatewayConfig { name: peer.name, inside: gateway.into(), outside: None }];
    let sites = vec![SiteConfig { name: peer.site, gateways, replicas: Vec::new() }];
    let config = Config { listen: Some(gateway.into()), sites, ..Config::default() };
    Home { config, credentials: authority.issue(peer, Duration::from_secs(3600)).unwrap() }
}
