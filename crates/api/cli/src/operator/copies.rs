//! Asks the replicas for a [`Tally`] of their copies, again and again until it is good enough.

use std::time::Duration;

use anyhow::Result;
use gridspan_catalog::copies::tally::{Tallied, Tally};
use gridspan_model::{Peer, Role};
use gridspan_protocol::{
    call::Call,
    health::Health,
    request::{ClusterStatus, ReplicaStatus},
};
use gridspan_transport::Home;
use tokio::time::{Instant, sleep};

use super::{POLL_INTERVAL, cluster, query};
use crate::terminal;

/// While jobs keep ending, some replica always lacks the latest result. So a wait ends once the replicas
/// have all that was saved this long ago, and all that was saved before it began.
const RECENT: Duration = Duration::from_secs(10);

/// A wait is explained once it has lasted this long, and then ever more seldom.
const EXPLAIN_AFTER: Duration = Duration::from_secs(5);

/// Every host answers each look, and a copy can take hours.
const LONGEST_REST: Duration = Duration::from_secs(5);

/// One command's question: do the replicas have all that is saved?
#[derive(Default)]
pub struct Question {
    /// The log's last entry at the first look, and when that look ended.
    asked: Option<(u64, Instant)>,
}

/// What the scheduler and the members said at one look.
pub struct Look {
    /// One that has lost its disk may start, and leave the list, while the members are asked.
    pub replicas_before: Vec<ReplicaStatus>,
    pub members: Vec<Health>,
    pub cluster: ClusterStatus,
    pub tally: Tally,
}

impl Question {
    /// The scheduler is asked last too. For a moment after a replica stops, it still shows that one as
    /// voting; by the time that the new process has joined, it knows better. The inner error is why
    /// there is no scheduler.
    pub async fn look(&mut self, home: &Home) -> Result<Result<Look>> {
        let before = match cluster(home).await? {
            Ok(before) => before,
            Err(why) => return Ok(Err(why)),
        };
        let members: Vec<Health> = query(home, Call::ClusterHealth).await?;
        Ok(cluster(home).await?.map(|cluster| self.judge(before, members, cluster)))
    }

    /// The `members` were asked between the scheduler's two answers.
    pub fn judge(
        &mut self,
        before: ClusterStatus,
        mut members: Vec<Health>,
        cluster: ClusterStatus,
    ) -> Look {
        members.retain(|member| !is_left_over(member.peer, &cluster));
        let (entry, _) = self.asked.get_or_insert((before.last_entry, Instant::now()));
        // A new leader may have dropped entries that were never committed.
        *entry = before.last_entry.min(*entry);
        let tally = Tally::new(*entry, &cluster, &members);
        Look { replicas_before: before.replicas, members, cluster, tally }
    }

    /// Takes a good answer. If that was long in coming, more may have been saved since: then this
    /// returns `false`, and the next look asks anew.
    pub fn accept(&mut self) -> bool {
        self.asked.take().is_some_and(|(_, at)| at.elapsed() < RECENT)
    }
}

/// A store host whose site's replicas have all been dismissed holds nothing that counts.
pub fn is_left_over(peer: Peer, cluster: &ClusterStatus) -> bool {
    peer.role == Role::Store
        && cluster.replicas.iter().all(|replica| replica.peer.site != peer.site)
}

/// Returns once a tally that was taken after this call is good enough. Meanwhile it gives the `advice`,
/// and says what each replica lacks.
pub async fn wait_until(
    home: &Home,
    advice: &str,
    is_enough: impl Fn(&Tally) -> bool,
) -> Result<()> {
    let began = Instant::now();
    let mut explain_after = EXPLAIN_AFTER;
    let mut question = Question::default();
    loop {
        let look = question.look(home).await?;
        if look.as_ref().is_ok_and(|look| is_enough(&look.tally)) && question.accept() {
            return Ok(());
        }
        if began.elapsed() > explain_after {
            explain_after = 4 * began.elapsed();
            eprintln!("{advice}");
            match look {
                Ok(Look { tally, .. }) => {
                    for replica in tally.replicas.iter().filter(|replica| !tally.is_whole(replica))
                    {
                        eprintln!("  {} {}", replica.status.peer, debt(replica));
                    }
                }
                Err(why) => eprintln!("  {why}"),
            }
        }
        sleep((began.elapsed() / 20).clamp(POLL_INTERVAL, LONGEST_REST)).await;
    }
}

/// What a replica that is not whole has yet to do, and what keeps it from that.
pub fn debt(Tallied { status, copies, is_in_reach }: &Tallied) -> String {
    let Some(copies) = copies else {
        return if *is_in_reach { terminal::debt(status) } else { "is out of reach".into() };
    };
    let mut text =
        terminal::debt(&ReplicaStatus { lacking_bytes: copies.lacking_bytes, ..*status });
    if let Some(why) = &copies.obstacle {
        text += &format!(", and cannot: {why}");
    }
    for host in &copies.absent_hosts {
        text += &format!(". {host} is out of touch");
    }
    text
}
