//! Whether there is work for one more allocation. No I/O.

use gridspan_model::{
    Capacity, Resources, User,
    policy::{Allocation, Terms},
};
use gridspan_protocol::site::Backlog;
use gridspan_site::gateway::NodeCount;

/// How many more nodes of this `kind` the waiting work could use, within the site's terms. The
/// `holders` run at the site now.
pub fn nodes_wanted(
    backlog: &[Backlog],
    (kind, present): (&Resources, NodeCount),
    terms: &Terms,
    mut holders: Vec<(User, Capacity)>,
) -> u32 {
    let mut nodes = 0.0;
    // Chunks that leave a node idle are waiting for something else, such as their input.
    for work in backlog.iter().filter(|work| work.spans_nodes || present.idle == 0) {
        let each @ 1.. = kind.slots(&work.needs) else { continue };
        let demand = work.needs.on(kind.capacity);
        let mut slots = u32::try_from(work.slots).unwrap_or(u32::MAX);
        if let Some(limit) = terms.limit(work.job, work.user) {
            let room = limit - terms.taken(work.user, holders.iter().copied());
            slots = slots.min(room.fits(demand));
            let cores = demand.cores.saturating_mul(slots);
            let gpu_parts = demand.gpu_parts.saturating_mul(slots);
            holders.push((work.user, Capacity { cores, gpu_parts, memory_bytes: 0 }));
        }
        nodes += match work.needs.nodes.get() {
            1 => f64::from(slots) / f64::from(each),
            set => f64::from((slots / set).div_ceil(each)) * f64::from(set),
        };
    }
    (nodes.ceil() as u32).saturating_sub(present.idle)
}

/// Whether the `listed` allocations leave room for another, and bring fewer nodes than are `wanted`.
pub fn needs_another(
    allocation: &Allocation,
    listed: u32,
    present: NodeCount,
    wanted: u32,
) -> bool {
    let coming = listed.saturating_mul(allocation.nodes.get()).saturating_sub(present.all);
    listed < allocation.max && coming < wanted
}

#[cfg(test)]
mod tests {
    use gridspan_model::{JobId, Needs, policy::Permit};

    use super::*;

    #[test]
    fn nodes_are_wanted_for_work_that_fits_them_and_may_run() {
        let user = "ada@oslo".parse().unwrap();
        let chunks = |slots| Backlog {
            job: JobId(1),
            user,
            needs: Needs::default(),
            slots,
            spans_nodes: false,
        };
        let wanted = |backlog: &[Backlog], idle, cores| {
            let permits = vec![Permit { cores, ..Permit::default() }];
            let holders = vec![(user, Capacity { cores: 4, ..Capacity::default() })];
            let nodes = (&Resources::with_cores(4), NodeCount { all: 5, idle });
            nodes_wanted(backlog, nodes, &Terms { permits, ..Terms::default() }, holders)
        };
        assert_eq!(wanted(&[chunks(9)], 0, None), 3);
        assert_eq!(wanted(&[chunks(1), chunks(1)], 0, None), 1);
        assert_eq!(wanted(&[chunks(99)], 1, None), 0);
        assert_eq!(wanted(&[chunks(99), chunks(99)], 0, Some(12)), 2);
        assert_eq!(wanted(&[chunks(99)], 0, Some(0)), 0);
        assert_eq!(wanted(&[Backlog { spans_nodes: true, ..chunks(12) }], 1, None), 2);
        let needs = Needs { gpus: 1, ..Needs::default() };
        assert_eq!(wanted(&[Backlog { needs, ..chunks(9) }], 0, None), 0);
        let needs = Needs { nodes: 3.try_into().unwrap(), ..Needs::default() };
        assert_eq!(wanted(&[Backlog { needs, spans_nodes: true, ..chunks(3) }], 0, None), 3);
    }
}
