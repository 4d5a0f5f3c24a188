use std::time::Duration;

use gridspan_model::{
    Role,
    config::{Config, GatewayConfig, SiteConfig},
    job::{Input, Kernel, Output, Run, SiteFile, Survey},
};
use gridspan_storage::blob_store::BlobStore;
use gridspan_transport::{Authority, Fabric, Home};
use tokio::time::{sleep, timeout};

use super::*;
use crate::{partials::folder_of, stores::Stores};

async fn context(data: &Path) -> Arc<Context> {
    let (site, name) = ("north".parse().unwrap(), "one".parse().unwrap());
    let gateways = vec![GatewayConfig { name, inside: "127.0.0.1:1".into(), outside: None }];
    let sites = vec![SiteConfig { name: site, gateways, replicas: Vec::new() }];
    let any_port = || Some("127.0.0.1:0".into());
    let config = Config { listen: any_port(), metrics: any_port(), sites, ..Config::default() };
    let me = Peer { site, role: Role::Replica, name };
    let credentials = Authority::create().unwrap().issue(me, Duration::MAX).unwrap();
    let (fabric, _) = Fabric::start(&Home { config, credentials }).await.unwrap();
    let data = gridspan_daemon::claims::ClaimedFolder::new(data, gridspan_daemon::claims::REPLICA)
        .unwrap();
    let blob_store = BlobStore::open(&data.entry("blob_store")).unwrap();
    Context::new(fabric, data, None, blob_store, Stores::new(me).0).0
}

fn collect(jobs: &[u64]) -> ReducerCommand {
    let file = SiteFile { site: "north".parse().unwrap(), path: "/in".into(), bytes: 1, stamp: 0 };
    let survey =
        Survey::of(&[Input { file, header_bytes: 0, runs: vec![Run { bytes: 1, repeat: 1 }] }]);
    let kernel = Kernel::installed("cat");
    let work = Arc::new(Divisible {
        costs: None,
        crops: Vec::new(),
        series: None,
        software_essence: Default::default(),
        chain: Default::default(),
        acceptance: Default::default(),
        survey,
        files: Vec::new(),
        kernel,
        output: Output::Concat,
        skip_failed: 0,
        max_failures: None,
        shape: None,
        needs: Default::default(),
    });
    let open = jobs.iter().map(|&job| (JobId(job), work.clone())).collect();
    ReducerCommand::Collect(Collection { open, stopped: Some([].into()), ..Collection::default() })
}

async fn until(condition: impl Fn() -> bool) {
    let waiting = async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(60), waiting).await.expect("it never happens");
}

/// A replica that finds its log stale closes every job, and opens them again once it has caught up.
#[tokio::test]
async fn a_job_that_is_opened_again_while_a_result_is_being_made_keeps_its_folder() {
    let data = tempfile::tempdir().unwrap();
    let context = context(data.path()).await;
    let folder = data.path().join("partials");
    let has_folder = |job| folder.join(JobId(job).to_string()).exists();
    context.finishing.send_replace(1);
    let commands = start(context.clone());
    for jobs in [&[1, 2][..], &[], &[1, 3]] {
        commands.send(collect(jobs)).unwrap();
    }
    until(|| has_folder(3)).await;
    assert!(has_folder(2), "its result may be the one that is being made");
    context.finishing.send_replace(0);
    until(|| fs::read_dir(&folder).unwrap().count() <= 2).await;
    assert_eq!([1, 2, 3].map(has_folder), [true, false, true]);
}

#[tokio::test]
async fn a_folder_that_the_disk_has_refused_is_tried_again() {
    let data = tempfile::tempdir().unwrap();
    let context = context(data.path()).await;
    let obstacle = folder_of(&context, JobId(1));
    fs::create_dir(data.path().join("partials")).unwrap();
    fs::write(&obstacle, "").unwrap();
    let commands = start(context.clone());
    commands.send(collect(&[1, 2])).unwrap();
    until(|| partials_of(&context, JobId(2)).is_ok()).await;
    assert!(partials_of(&context, JobId(1)).is_err());
    fs::remove_file(obstacle).unwrap();
    until(|| partials_of(&context, JobId(1)).is_ok()).await;
}
