//! Retries, speculation and blame within one site.

use gridspan_catalog::tuning::{DEFAULT_WAIT, FIRST_BACKOFF};

use super::{attempts::UsableNodes, *};
use crate::gateway::node_table::tests::hello;

/// Six nodes on three hosts.
#[derive(Default)]
struct Site {
    now: Time,
    attempts: Attempts,
    health: Health,
}

impl Site {
    fn fail(&mut self, node: u64, chunk: Chunk) {
        let id = NodeId(node);
        self.attempts.begin(self.now, chunk, &hello(node, true));
        let (attempt, was_trusted) =
            (self.attempts.end(chunk, id).unwrap(), self.health.trusts(id));
        self.health.fail(self.now, id, chunk, "exit code 1");
        self.attempts.fail(self.now, chunk, attempt, was_trusted, "exit code 1".into());
        self.attempts.check();
    }

    fn allowed(&self, chunk: Chunk) -> Vec<u64> {
        let (wait, usable) = ((self.now, DEFAULT_WAIT), UsableNodes { nodes: 6, hosts: 3 });
        let allows =
            |&it: &u64| self.attempts.allows(wait, chunk, &hello(it, true), &self.health, usable);
        (0..6).filter(allows).collect()
    }

    fn is_conclusive(&self, chunk: Chunk) -> bool {
        self.attempts.given_up(&self.health)[&chunk].is_conclusive
    }
}

#[test]
fn a_retry_waits_for_another_host_and_a_trusted_node_but_not_for_ever() {
    let mut site = Site::default();
    site.fail(0, 9);
    assert_eq!(site.allowed(9), [2, 3, 4, 5]);
    site.health.succeed(&hello(4, true));
    assert_eq!(site.allowed(9), [4]);
    site.now = site.now + 2 * DEFAULT_WAIT;
    assert_eq!(site.allowed(9).len(), 6);
}

#[test]
fn failures_on_untried_nodes_say_nothing_of_a_chunk_while_another_node_may_succeed() {
    let mut site = Site::default();
    [0, 2, 4].into_iter().for_each(|node| site.fail(node, 9));
    site.health.review([(NodeId(5), site.now)].into_iter());
    assert!(!site.is_conclusive(9) && site.allowed(9).is_empty());
    site.health.succeed(&hello(5, true));
    assert_eq!(site.allowed(9), [5]);
    site.fail(5, 9);
    assert!(site.is_conclusive(9) && site.attempts.exhausted(site.now, &site.health).eq([9]));
}

#[test]
fn one_bad_chunk_blames_neither_node_nor_site_until_it_succeeds_elsewhere() {
    let mut site = Site::default();
    (0..3).for_each(|_| site.fail(0, 9));
    site.health.review([].into_iter());
    assert!(site.health.site_fault().is_none() && !site.health.is_backed_off(site.now, NodeId(0)));
    assert!(site.attempts.settle(9..10));
    site.health.note_success_elsewhere();
    assert_eq!(site.health.site_fault(), Some("exit code 1"));
    site.health.succeed(&hello(0, true));
    assert!(site.health.site_fault().is_none());
}

#[test]
fn a_bad_node_backs_off_twice_as_long_each_time() {
    let mut site = Site::default();
    site.health.succeed(&hello(5, true));
    (0..2).for_each(|chunk| site.fail(0, chunk));
    for (chunk, backoff) in [(2, FIRST_BACKOFF), (3, 2 * FIRST_BACKOFF), (4, 4 * FIRST_BACKOFF)] {
        assert!(!site.health.is_backed_off(site.now, NodeId(0)));
        site.fail(0, chunk);
        assert!(site.health.is_backed_off(site.now + backoff.mul_f64(0.99), NodeId(0)));
        site.now = site.now + backoff;
    }
    assert!(site.health.site_fault().is_none());
}

#[test]
fn a_straggler_gets_one_more_attempt_which_takes_over_if_the_first_is_lost() {
    let Site { now, mut attempts, .. } = Site::default();
    attempts.begin(now, 9, &hello(0, true));
    attempts.set_stragglers([9].into_iter());
    assert!(attempts.repeats().eq([9]));
    attempts.begin(now, 9, &hello(1, true));
    attempts.set_stragglers([9].into_iter());
    assert!(
        attempts.repeats().next().is_none() && attempts.get(9, NodeId(1)).unwrap().is_speculative
    );
    attempts.end(9, NodeId(0));
    assert!(!attempts.get(9, NodeId(1)).unwrap().is_speculative);
    assert_eq!((attempts.check(), attempts.live_count()), (1, 1));
}

#[test]
fn a_node_with_nothing_to_do_takes_the_later_half_of_a_run() {
    let (mut runs, now, [first, second]) = (Runs::default(), Time::default(), [0, 1].map(NodeId));
    runs.begin(now, first, 8..16, &ChunkSet::from(0..10));
    runs.take(now, first);
    assert_eq!(runs.to_give_away(), Some(9), "the later half has not arrived");
    assert_eq!(runs.arrive(12), Some(first));
    runs.split_for(now, second, runs.to_give_away().unwrap());
    assert_eq!([first, second].map(|node| runs.peek(node)), [Some(9), Some(12)]);
    assert!(runs.dissolve_within(&(13..14)));
    assert_eq!(runs.chunks(), &ChunkSet::from(9..12));
}
