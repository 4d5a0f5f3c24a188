//! The connections on a port whose callers have not yet shown a certificate. Anybody can open one
//! and say nothing, so when there is no room for more, the address that has the most loses its oldest.

use std::{
    collections::{HashMap, VecDeque},
    net::{IpAddr, Ipv6Addr},
    time::{Duration, Instant},
};

use tokio::task::{AbortHandle, JoinSet};

/// Bounds the memory and the descriptors that strangers can take.
const MAX_HANDSHAKES: usize = 2048;

/// An address is never cut below this many. When thousands of nodes reconnect at once, each has a
/// few, and it is quicker to let the rest wait than to make them begin again.
const KEPT_FOR_EACH_SOURCE: usize = 8;

/// A flood of connections must not become a flood of log lines.
const WARNING_PERIOD: Duration = Duration::from_secs(10);

/// The tasks that shake hands with callers.
#[derive(Default)]
pub struct Handshakes {
    tasks: JoinSet<IpAddr>,
    /// Oldest first.
    by_source: HashMap<IpAddr, VecDeque<AbortHandle>>,
    warned_at: Option<Instant>,
}

impl Handshakes {
    pub fn spawn(&mut self, from: IpAddr, handshake: impl Future<Output = ()> + Send + 'static) {
        let source = source_of(from);
        let task = self.tasks.spawn(async move {
            handshake.await;
            source
        });
        self.by_source.entry(source).or_default().push_back(task);
    }

    /// Returns once one more may be spawned.
    pub async fn make_room(&mut self) {
        while let Some(ended) = self.tasks.try_join_next() {
            self.forget_finished(ended.ok());
        }
        if self.tasks.len() >= MAX_HANDSHAKES {
            self.cut_largest_source();
            let ended = self.tasks.join_next().await;
            self.forget_finished(ended.and_then(Result::ok));
        }
    }

    /// `source` is None for a task that was cut, and so is forgotten already.
    fn forget_finished(&mut self, source: Option<IpAddr>) {
        let Some(source) = source else { return };
        let Some(tasks) = self.by_source.get_mut(&source) else { return };
        tasks.retain(|task| !task.is_finished());
        if tasks.is_empty() {
            self.by_source.remove(&source);
        }
    }

    fn cut_largest_source(&mut self) {
        let largest = self.by_source.iter_mut().max_by_key(|(_, tasks)| tasks.len());
        let Some((source, tasks)) = largest else { return };
        if self.warned_at.is_none_or(|at| at.elapsed() >= WARNING_PERIOD) {
            self.warned_at = Some(Instant::now());
            tracing::warn!(
                "{MAX_HANDSHAKES} connections have not finished their handshake, and {} of them \
                 are from {source}. An address with over {KEPT_FOR_EACH_SOURCE} loses its oldest",
                tasks.len()
            );
        }
        if tasks.len() > KEPT_FOR_EACH_SOURCE {
            tasks.pop_front().expect("it has several").abort();
        }
    }
}

/// One host may use any address of its IPv6 subnet, so the whole subnet counts as one source.
fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_flood_from_one_subnet_does_not_displace_an_older_caller_from_elsewhere() {
        let mut handshakes = Handshakes::default();
        let (finish, finished) = oneshot::channel::<()>();
        handshakes.spawn([10, 0, 0, 1].into(), async { finished.await.unwrap() });
        for host in 0..3 * MAX_HANDSHAKES as u16 {
            handshakes.make_room().await;
            handshakes.spawn([0xfd00, 0, 0, 0, 0, 0, 0, host].into(), pending());
            assert!(handshakes.tasks.len() <= MAX_HANDSHAKES);
        }
        finish.send(()).expect("the first caller is still being served");
    }
}
