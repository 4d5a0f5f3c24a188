//! Links that lose packets, block UDP or nearly stop, and what an operator is told of them.

use std::{fs, thread};

use gridspan_lab::testing::{THREE_SITES, TestLab, site, wait_until};

use crate::{BINARY, world::said};

/// However the job is shared out, every byte must leave `north` to be saved.
fn copy(lab: &TestLab, bytes: u64) {
    let job = "gridspan run -i input --split bytes:500000 --reduce concat -o copy -- cat";
    lab.run("north", &format!("head -c {bytes} /dev/urandom >input; {job}; cmp input copy"));
}

/// Summed over the links and the gateways of `north`.
fn metric(lab: &TestLab, name: &str) -> f64 {
    let of = |gateway: &str| -> f64 {
        let mut curl = lab.exec_on(site("north"), gateway.parse().unwrap(), "curl");
        let page =
            said(&curl.args(["-s", "--noproxy", "*", "127.0.0.1:7490/metrics"]).output().unwrap());
        let lines = page.lines().filter(|line| line.starts_with(&format!("gridspan_{name}{{")));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    };
    of("gateway0") + of("gateway1")
}

#[test]
fn metrics_count_what_a_lossy_link_carries_and_loses() {
    let lossy = THREE_SITES.replace("rtt_ms", "loss_percent = 2, rtt_ms");
    let lab = TestLab::up_with(BINARY, &lossy, |options| options.mtu = 1500);
    copy(&lab, 20_000_000);
    // An unlucky handshake leaves a session on TCP for a second.
    wait_until("QUIC carries every link", || metric(&lab, "link_uses_tcp") == 0.0);
    let carried =
        || (lab.bytes_between("north", "east") + lab.bytes_between("north", "west")) as f64;
    wait_until("the count agrees with the emulator's, which includes headers", || {
        let arrived =
            metric(&lab, "link_sent_bytes_total") - metric(&lab, "link_resent_bytes_total");
        (0.85..1.0).contains(&(arrived / carried()))
    });
    assert!(metric(&lab, "link_resent_bytes_total") > 0.015 * carried());
}

#[test]
fn without_udp_jobs_run_over_tcp_and_the_doctor_says_what_to_open() {
    let lab = TestLab::up_with(BINARY, THREE_SITES, |options| {
        (options.block_udp, options.tcp) = (true, Some("cubic".into()));
    });
    copy(&lab, 5_000_000);
    assert!(metric(&lab, "link_sent_bytes_total") > 5e6);
    wait_until("all gateways have given up on UDP", || {
        let told = said(&lab.attempt("east", "gridspan doctor"));
        told.contains(
            "UDP does not get through from north/gateway/gateway0, north/gateway/gateway1 to east, \
             west, and TCP may not use BBR",
        )
    });
}

/// Has the gateways of `north` drop the UDP packets that meet nftables' `condition`, both ways.
fn drop_udp(lab: &TestLab, condition: &str) {
    let drop = format!("meta l4proto udp {condition} drop");
    let chains = ["input", "postrouting"]
        .map(|hook| format!("chain {hook} {{ type filter hook {hook} priority 0; {drop}; }}; "));
    for gateway in ["gateway0", "gateway1"] {
        let mut nft = lab.exec_on(site("north"), gateway.parse().unwrap(), "nft");
        let output = nft.arg(format!("table ip wall {{ {} }}", chains.concat())).output().unwrap();
        assert!(output.status.success(), "{}", said(&output));
    }
}

#[test]
fn a_site_whose_firewall_throttles_udp_sends_its_bulk_over_tcp() {
    let lab = TestLab::up(BINARY, THREE_SITES);
    drop_udp(&lab, "limit rate over 100 kbytes/second");
    // By UDP this would take ten minutes.
    copy(&lab, 60_000_000);
    assert!(metric(&lab, "link_uses_tcp") > 0.0);
}

#[test]
fn jobs_run_over_tcp_behind_a_firewall_that_drops_udp_after_the_handshake() {
    let lab = TestLab::up(BINARY, THREE_SITES);
    drop_udp(&lab, "ct packets > 30");
    wait_until("the gateways have fallen back", || {
        let logs = fs::read_dir(lab.folder().logs()).unwrap();
        let logs = logs.map(|log| fs::read_to_string(log.unwrap().path()).unwrap());
        logs.filter(|log| log.contains("UDP stops after the handshake")).count() == 6
    });
    wait_until("north has a scheduler", || {
        lab.attempt("north", "gridspan status").status.success()
    });
    copy(&lab, 5_000_000);
}

/// How often a daemon has logged that it lost its leader or a neighbour.
fn alarms(lab: &TestLab) -> usize {
    let logs = fs::read_dir(lab.folder().logs()).unwrap();
    let logs = logs.map(|log| fs::read_to_string(log.unwrap().path()).unwrap());
    let alarms = ["lost the leading replica", "a neighbour has gone silent"];
    logs.map(|log| alarms.iter().map(|it| log.matches(it).count()).sum::<usize>()).sum()
}

fn slow_all_links(lab: &TestLab, mbit: u32) {
    for pair in [r#""north", "east""#, r#""north", "west""#, r#""east", "west""#] {
        lab.event(&format!(r#"{{ do = "link", between = [{pair}], mbit = {mbit} }}"#));
    }
}

#[test]
fn links_full_at_4_mbit_cost_no_election_and_no_neighbour() {
    let lab = TestLab::up(BINARY, THREE_SITES);
    copy(&lab, 1000);
    let before = alarms(&lab);
    slow_all_links(&lab, 4);
    copy(&lab, 6_000_000);
    assert_eq!(alarms(&lab), before);
}

/// Each fall fills a buffer that takes 360 ms to drain, before any sender can know of it.
#[test]
fn busy_links_that_keep_falling_to_1_mbit_cost_no_election_and_no_neighbour() {
    let lab = TestLab::up(BINARY, THREE_SITES);
    copy(&lab, 1000);
    let before = alarms(&lab);
    let let_cross = |bytes: u64| {
        let crossed = || lab.bytes().unwrap().iter().map(|link| link.bytes).sum::<u64>();
        let start = crossed();
        wait_until("more bytes have crossed", || crossed() > start + bytes);
    };
    thread::scope(|scope| {
        let falls = scope.spawn(|| {
            for _ in 0..5 {
                let_cross(10_000_000);
                slow_all_links(&lab, 1);
                let_cross(1_000_000);
                lab.event(r#"{ do = "heal" }"#);
            }
        });
        while !falls.is_finished() {
            copy(&lab, 20_000_000);
        }
    });
    assert_eq!(alarms(&lab), before);
}

/// A job's status has its arguments, and these take about 11 s to cross.
#[test]
fn a_job_is_awaited_and_fetched_however_slowly_the_scheduler_s_answers_come() {
    let topology = r#"
site = [{ name = "north", nodes = 1, replicas = 1 }, { name = "east", nodes = 1, replicas = 1 },
        { name = "west", nodes = 1, replicas = 1 }, { name = "far", nodes = 1, replicas = 0 }]
link = [{ between = ["north", "east"], mbit = 100, rtt_ms = 4 },
        { between = ["north", "west"], mbit = 100, rtt_ms = 4 },
        { between = ["north", "far"], mbit = 100, rtt_ms = 20 }]
"#;
    let lab = TestLab::up_with(BINARY, topology, |options| options.mtu = 1500);
    let words = "$(head -c 700000 /dev/urandom | base64 -w 100000)";
    let job = "--id wordy --sites far --tasks 1 --reduce concat -- sh -c 'echo right'";
    lab.run("far", &format!("gridspan submit {job} {words} && gridspan wait wordy"));
    lab.event(r#"{ do = "link", between = ["north", "far"], mbit = 0.8 }"#);
    lab.run("far", "timeout 600 gridspan wait wordy && gridspan fetch wordy -o result");
    assert_eq!(lab.run("far", "cat result").trim(), "right");
}
