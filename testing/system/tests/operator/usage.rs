//! `gridspan usage` against the kernels' own records, and its metrics and alerts in a real Prometheus.

use std::{fs, process::Child};

use gridspan_lab::testing::wait_until;
use serde_json::Value;

use crate::world::*;

const BOB: &str = "b/user/bob";
const RULES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/prometheus");

/// Keeps a record of its own time up to date, so that a run which is stopped has one too.
const KERNEL: &str = r#"#!/bin/bash
began=${EPOCHREALTIME/./} record=$1/$GRIDSPAN_SITE-$GRIDSPAN_CHUNK-$RANDOM$RANDOM
mkfifo never && exec 3<>never
while ((took = ${EPOCHREALTIME/./} - began, took < 6000000)); do echo $took >>$record; read -t 0.02 -u 3; done
echo $took >>$record
mkdir $1/../failed 2>/dev/null && exit 1
exit 0
"#;

struct Prometheus(Child, String);

impl Prometheus {
    fn start(world: &mut World) -> Self {
        let daemons = SITES
            .iter()
            .flat_map(|site| ["gateway/g0", "replica/r0"].map(|who| format!("{site}/{who}")));
        let targets = Vec::from_iter(daemons.map(|who| format!("{}:7490", world.host(&who))));
        let settings = format!(
            "global: {{ scrape_interval: 1s, evaluation_interval: 1s }}\nrule_files: [{RULES}/alerts.yml]\n\
             scrape_configs: [{{ job_name: gridspan, static_configs: [{{ targets: {targets:?} }}] }}]"
        );
        fs::write(world.path("prometheus.yml"), settings).unwrap();
        let address = format!("{}:9090", world.host("prometheus"));
        let files = "--config.file prometheus.yml --storage.tsdb.path series 2>prometheus.log";
        let script = format!("exec prometheus --web.listen-address {address} {files}");
        Self(world.shell("", &script).spawn().unwrap(), address)
    }

    /// The first value that the query gives.
    fn value(&self, world: &World, query: &str) -> Option<f64> {
        let script = format!(
            "curl --silent --noproxy '*' {}/api/v1/query --data-urlencode 'query={query}'",
            self.1
        );
        let answer: Value =
            serde_json::from_slice(&world.shell("", &script).output().ok()?.stdout).ok()?;
        answer["data"]["result"][0]["value"][1].as_str()?.parse().ok()
    }

    fn has_alert(&self, world: &World, name: &str) -> bool {
        self.value(world, &format!("ALERTS{{alertname=\"Gridspan{name}\"}}")).is_some()
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

fn usage(world: &World, who: &str, options: &str) -> Vec<Value> {
    serde_json::from_str(&world.run(who, &format!("gridspan usage --json {options}"))).unwrap()
}

fn sum(lines: &[Value], name: &str) -> f64 {
    lines.iter().map(|line| line[name].as_f64().unwrap()).sum()
}

fn records(world: &World) -> impl Iterator<Item = fs::DirEntry> {
    fs::read_dir(world.path("open/records")).unwrap().flatten()
}

#[test]
fn usage_agrees_with_the_kernels_own_records_though_leaders_and_replicas_die() {
    let mut world = World::whole("");
    world.join(BOB, &world.invite(BOB));
    let prometheus = Prometheus::start(&mut world);
    fs::write(world.path("kernel"), KERNEL).unwrap();
    let job = "--input a:input --split bytes:1000000 --reduce concat -- ./kernel $PWD/open/records";
    let prepare = "chmod +x kernel; mkdir open/records; head -c 8000000 /dev/urandom >export/input";
    world.run(USER, &format!("{prepare}; gridspan submit --id night {job}"));
    for (runs, victims) in
        [(3, ["b/gateway/g0", "a/replica/r0"]), (6, ["c/gateway/g0", "b/replica/r0"])]
    {
        wait_until("more chunks have begun", || records(&world).count() > runs);
        victims.iter().for_each(|who| world.kill(who));
        victims.iter().for_each(|who| world.start(who));
    }
    world.run(USER, "timeout 180 gridspan wait night");
    world.run(BOB, "gridspan run --id small --sites c --tasks 1 --windows --reduce sum:u32 --cells 250000 -o out -- true");
    let replicas = SITES.map(|site| format!("{site}/replica/r0"));
    world.run(USER, "gridspan remove night");
    replicas.iter().for_each(|who| world.kill(who));
    replicas.iter().for_each(|who| world.start(who));
    world.wait_for_nodes(3);

    let lines = usage(&world, USER, "--by-job");
    assert!(
        lines.iter().all(|line| line["user"] == "ada@a" && line["job"] == "night"),
        "{lines:?}"
    );
    let own_seconds = |record: fs::DirEntry| {
        let text = fs::read_to_string(record.path()).unwrap();
        text.lines().last().map_or(0.0, |took| took.parse::<f64>().unwrap() / 1e6)
    };
    let own: f64 = records(&world).map(own_seconds).sum();
    let [useful, repeated] =
        ["core_seconds", "repeated_core_seconds"].map(|name| sum(&lines, name));
    assert!(((useful + repeated) / own - 1.0).abs() < 0.02, "{useful} + {repeated} against {own}");
    assert!((useful / 48.0 - 1.0).abs() < 0.02 && repeated >= 6.0, "{useful} and {repeated}");
    assert!(sum(&lines, "wide_area_bytes") >= 2e6, "{lines:?}");
    assert_eq!(usage(&world, USER, "--until 1day"), [] as [Value; 0]);

    // An operator sees what was used at their site, and what their users have used anywhere.
    let seen = usage(&world, "b/gateway/g0", "");
    let seen = Vec::from_iter(
        seen.iter().map(|line| format!("{} {}", line["user"], line["site"]).replace('"', "")),
    );
    assert_eq!(seen, ["ada@a b", "bob@b b", "bob@b c"]);
    assert_eq!(sum(&usage(&world, BOB, ""), "stored_bytes"), 1e6);

    let query = "sum(max by (site) (gridspan_core_seconds_total{user=\"ada@a\"}))";
    wait_until("Prometheus has the same", || {
        prometheus.value(&world, query).is_some_and(|total| (total - useful).abs() < 1e-3)
    });
    raises_alerts(&mut world, &prometheus);
}

fn raises_alerts(world: &mut World, prometheus: &Prometheus) {
    world.run("", &format!("promtool test rules {RULES}/alerts-test.yml"));
    for metric in world.run("", &format!("grep -o 'gridspan_[a-z_]*' {RULES}/alerts.yml")).lines() {
        wait_until(&format!("a daemon has {metric}"), || prometheus.value(world, metric).is_some());
    }
    let names = ["QuotaNearlyUsed", "DaemonDown", "NoScheduler", "MembersOutOfReach"];
    wait_until("all is well", || names.iter().all(|name| !prometheus.has_alert(world, name)));
    world.run(AUTHORITY, "gridspan queue allow bob --quota-gb 0.00105");
    wait_until("the quota's alert is raised", || prometheus.has_alert(world, names[0]));
    ["a/replica/r0", "b/replica/r0"].iter().for_each(|who| world.kill(who));
    wait_until("all are raised", || names.iter().all(|name| prometheus.has_alert(world, name)));
}
