//! Partials on a link that is far too thin for them.

use std::{fs, thread, time::Duration};

use gridspan_lab::testing::{TestLab, site, wait_until};

const FAR_SITE: &str = r#"
site = [
  { name = "north", nodes = 0, replicas = 1 },
  { name = "east",  nodes = 0, replicas = 1 },
  { name = "west",  nodes = 0, replicas = 1 },
  { name = "far",   nodes = 2, replicas = 0 },
]
link = [
  { between = ["north", "east"], mbit = 400, rtt_ms = 4 },
  { between = ["north", "west"], mbit = 400, rtt_ms = 4 },
  { between = ["east", "west"],  mbit = 400, rtt_ms = 4 },
  { between = ["far", "north"],  mbit = 4,   rtt_ms = 4 },
]
gateways = { count = 1, mbit = 10000 }
"#;

/// Longer than any other transfer may stand still, and than a connection's window may stay shut.
const BEHIND_FOR: Duration = Duration::from_secs(70);

/// More than the link carries in that time, and than all buffers on its way hold.
const PARTIAL_BYTES: usize = 40_000_000;

#[test]
fn a_partial_that_waits_behind_another_for_over_a_minute_is_sent_once() {
    let lab = TestLab::up(env!("GRIDSPAN_PROGRAM"), FAR_SITE);
    // The pieces of a series' concatenation are never combined, so there are two uploads.
    let job = "--incremental series --input in --split bytes:1 --reduce concat";
    let kernel = format!("tr \"\\0\" $(cat) </dev/zero | head -c {PARTIAL_BYTES}");
    lab.run("north", &format!("printf ab >in; gridspan submit --id two {job} -- sh -c '{kernel}'"));
    wait_until("the uploads are under way", || lab.bytes_between("far", "north") > 3_000_000);
    thread::sleep(BEHIND_FOR);
    lab.event(r#"{ do = "link", between = ["far", "north"], mbit = 400 }"#);
    lab.run("north", "gridspan wait two && gridspan fetch two -o out");

    let expected = [b'a', b'b'].map(|letter| vec![letter; PARTIAL_BYTES]).concat();
    assert!(fs::read(lab.dir(site("north")).join("out")).unwrap() == expected);
    let failed = lab.logged("cannot upload a partial");
    assert!(failed.is_empty(), "{failed:?}");
    let sent = lab.logged("sent a large partial");
    let is_slow = |line: &&serde_json::Value| line["took_s"].as_f64() > Some(60.0);
    assert!(sent.iter().filter(is_slow).count() >= 2, "{sent:?}");
}
