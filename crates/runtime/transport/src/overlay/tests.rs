//! A real session on loopback, whose bulk moves between QUIC and lanes.

use std::{
    net::Ipv4Addr,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use gridspan_model::{
    Peer, Priority, Role, Route,
    config::{Config, GatewayConfig, SiteConfig},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};

use crate::{Authority, Fabric, Home, Inbox};

const BLOCK_BYTES: usize = 200_000;

async fn two_sites() -> Vec<(Fabric, Inbox)> {
    let network = [rand::random_range(1..255), rand::random()];
    let site = |name: char| {
        let inside = format!("{}:7400", Ipv4Addr::new(127, network[0], network[1], name as u8));
        let gateway =
            GatewayConfig { name: "g".parse().unwrap(), outside: Some(inside.clone()), inside };
        SiteConfig {
            name: name.to_string().parse().unwrap(),
            gateways: vec![gateway],
            replicas: vec![],
        }
    };
    let config = Config { sites: vec![site('a'), site('b')], ..Config::default() };
    let authority = Authority::create().unwrap();
    let mut fabrics = Vec::new();
    for site in &config.sites {
        let peer = Peer { site: site.name, role: Role::Gateway, name: site.gateways[0].name };
        let config = Config { listen: Some(site.gateways[0].inside.clone()), ..config.clone() };
        let credentials = authority.issue(peer, Duration::from_secs(86_400)).unwrap();
        fabrics.push(Fabric::start(&Home { config, credentials }).await.unwrap());
    }
    fabrics
}

fn block(number: u64) -> Vec<u8> {
    number.to_le_bytes().repeat(BLOCK_BYTES / 8)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_stream_is_unharmed_whichever_end_closes_the_lanes_beneath_it() {
    let mut ends = two_sites().await;
    let fabrics = [ends[0].0.clone(), ends[1].0.clone()];
    let mut sending = fabrics[0].open(fabrics[1].peer(), Priority::Normal, Route::Any).unwrap();
    tokio::spawn(async move {
        for number in 0.. {
            sending.write_all(&block(number)).await?;
        }
        std::io::Result::Ok(())
    });
    let received = AtomicU64::new(0);
    let checking = async {
        let (_, mut stream) = ends[1].1.streams.recv().await.unwrap();
        let mut bytes = vec![0; BLOCK_BYTES];
        loop {
            stream.read_exact(&mut bytes).await.unwrap();
            let number = received.fetch_add(1, SeqCst);
            assert!(bytes == block(number), "block {number} differs");
            tokio::task::yield_now().await;
        }
    };
    let more_has_come = async || {
        // More than the stream's window, so some of it was sent after this began.
        let goal = received.load(SeqCst) + 200;
        while received.load(SeqCst) < goal {
            sleep(Duration::from_millis(5)).await;
        }
    };
    let feign = |fabric: &Fabric| fabric.overlay().router.lock().feign_fast_link();
    let switching = async {
        for closer in [0, 1] {
            let sessions = loop {
                if let [Some(one), Some(other)] = fabrics.each_ref().map(feign) {
                    break [one, other];
                }
                sleep(Duration::from_millis(5)).await;
            };
            more_has_come().await;
            fabrics[closer].overlay().with(|router, now| router.lose_lanes(now, sessions[closer]));
            more_has_come().await;
        }
    };
    tokio::select! {
        () = checking => {}
        outcome = timeout(Duration::from_secs(300), switching) => outcome.expect("it hangs"),
    }
}
