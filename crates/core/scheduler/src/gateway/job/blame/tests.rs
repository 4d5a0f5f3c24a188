//! Retries and blame within one site.

use super::*;
use crate::gateway::node_table::tests::hello;
use crate::tuning::FIRST_BACKOFF;

/// Six nodes on three hosts.
#[derive(Default)]
struct Site {
    now: Time,
    attempts: Attempts,
    blame: Blame,
}

impl Site {
    fn circumstances(&self) -> Circumstances<'_> {
        let usable = UsableNodes { nodes: 6, hosts: 3 };
        Circumstances { now: self.now, attempts: &self.attempts, usable, retry_wait: DEFAULT_WAIT }
    }

    fn fail(&mut self, node: u64, chunk: Chunk) {
        self.blame.fail(self.now, &hello(node, true), chunk, "exit code 1".into());
    }

    fn allowed(&self, chunk: Chunk) -> Vec<u64> {
        (0..6)
            .filter(|&it| self.blame.allows(self.circumstances(), chunk, &hello(it, true)))
            .collect()
    }

    fn is_conclusive(&self, chunk: Chunk) -> bool {
        self.blame.given_up(self.circumstances())[&chunk].is_conclusive
    }
}

/// Every history of five events, each a failure of one chunk or a success of another on any node.
#[test]
fn in_every_short_history_a_chunk_is_either_tried_again_or_left_to_the_scheduler() {
    for history in 0..12_u64.pow(5) {
        let mut site = Site::default();
        site.fail(0, 9);
        for event in (0..5).map(|place| history / 12_u64.pow(place) % 12) {
            match event {
                0..6 => site.fail(event, 9),
                _ => _ = site.blame.succeed(site.now, &hello(event - 6, true)),
            }
        }
        let is_exhausted = site.blame.exhausted(site.circumstances()).contains(9);
        assert_eq!(site.allowed(9).is_empty(), is_exhausted, "history {history}");
        let is_reported = site.blame.given_up(site.circumstances()).contains_key(&9);
        assert!(is_reported || !is_exhausted, "history {history}");
        site.now = site.now + 2 * DEFAULT_WAIT;
        assert_eq!(site.allowed(9).len(), 6, "history {history}");
    }
}

#[test]
fn a_retry_waits_for_another_host_and_a_trusted_node_but_not_for_ever() {
    let mut site = Site::default();
    site.fail(0, 9);
    assert_eq!(site.allowed(9), [2, 3, 4, 5]);
    site.blame.health.succeed(&hello(4, true));
    assert_eq!(site.allowed(9), [4]);
    site.now = site.now + 2 * DEFAULT_WAIT;
    assert_eq!(site.allowed(9).len(), 6);
}

#[test]
fn failures_on_untried_nodes_say_nothing_of_a_chunk_while_another_node_may_succeed() {
    let mut site = Site::default();
    [0, 2, 4].into_iter().for_each(|node| site.fail(node, 9));
    site.blame.health.review([(NodeId(5), site.now)].into_iter());
    assert!(!site.is_conclusive(9) && site.allowed(9).is_empty());
    site.blame.health.succeed(&hello(5, true));
    assert_eq!(site.allowed(9), [5]);
    site.fail(5, 9);
    assert!(site.is_conclusive(9) && site.blame.exhausted(site.circumstances()) == (9..10).into());
}

#[test]
fn one_bad_chunk_blames_neither_node_nor_site_until_it_succeeds_elsewhere() {
    let mut site = Site::default();
    (0..3).for_each(|_| site.fail(0, 9));
    site.blame.health.review([].into_iter());
    assert!(
        site.blame.health.site_fault().is_none()
            && !site.blame.health.is_backed_off(site.now, NodeId(0))
    );
    assert!(site.blame.forget(9..10));
    site.blame.health.note_success_elsewhere();
    assert_eq!(site.blame.health.site_fault(), Some("exit code 1"));
    site.blame.health.succeed(&hello(0, true));
    assert!(site.blame.health.site_fault().is_none());
}

#[test]
fn a_bad_node_backs_off_twice_as_long_each_time() {
    let mut site = Site::default();
    site.blame.health.succeed(&hello(5, true));
    (0..2).for_each(|chunk| site.fail(0, chunk));
    for (chunk, backoff) in [(2, FIRST_BACKOFF), (3, 2 * FIRST_BACKOFF), (4, 4 * FIRST_BACKOFF)] {
        assert!(!site.blame.health.is_backed_off(site.now, NodeId(0)));
        site.fail(0, chunk);
        assert!(site.blame.health.is_backed_off(site.now + backoff.mul_f64(0.99), NodeId(0)));
        site.now = site.now + backoff;
    }
    assert!(site.blame.health.site_fault().is_none());
}
