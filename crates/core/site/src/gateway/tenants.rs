//! Who runs at the site: the list that its operator sees, and the ranks that its policy binds.

use std::{collections::BTreeMap, sync::Arc};

use gridspan_model::{
    Capacity, JobId, Name, NodeId, User,
    job::{JobSpec, Kernel, Program},
    policy::{Edition, Terms},
};
use gridspan_protocol::{
    gang::{GangId, Launch},
    site::{PolicyFacts, Tenancy, Tenant},
};

use super::{Effect, Gateway};
use crate::gang::GangEffect;

/// Enough to tell what a job is.
const MOST_COMMAND_CHARACTERS: usize = 200;

/// How a site's nodes are being used, as far as one gateway knows.
#[derive(Default)]
pub struct Occupancy {
    pub tenants: Vec<Tenant>,
    /// By tag. `None` unless the gateway leads, and has heard from its nodes.
    pub nodes: Option<BTreeMap<Name, NodeCount>>,
    /// Whether it leads, and no gateway has led the site before.
    pub is_first_leader: bool,
}

/// How many nodes there are, and how many of them have neither chunks nor ranks.
#[derive(Clone, Copy, Default)]
pub struct NodeCount {
    pub all: u32,
    pub idle: u32,
}

/// A divisible job that holds nothing yet.
pub(super) fn of_chunks(job: JobId, spec: &JobSpec, kernel: &Kernel) -> Tenant {
    let (Program::Installed(program) | Program::Sent(program)) = &kernel.program;
    tenant(job, spec.owner.user(), &spec.name, [program].into_iter().chain(&kernel.arguments))
}

fn tenant<'a>(
    job: JobId,
    user: User,
    name: &str,
    words: impl Iterator<Item = &'a String>,
) -> Tenant {
    let line = words.flat_map(|word| [' '].into_iter().chain(word.chars())).skip(1);
    let command = line.take(MOST_COMMAND_CHARACTERS).collect();
    Tenant {
        job,
        began_as: job,
        user,
        name: name.into(),
        command,
        is_mpi: false,
        holds: Capacity::default(),
        leased_cores: 0,
    }
}

impl Gateway {
    /// The site's terms from now on. They need no scheduler to take effect. Says whether they are new.
    pub fn set_terms(&mut self, terms: &Arc<Terms>) -> bool {
        let are_new = !Arc::ptr_eq(&self.own_terms, terms);
        if are_new {
            self.own_terms = terms.clone();
            self.bind_ranks();
        }
        are_new
    }

    /// The last edition of the site's policy, by the log's word.
    pub fn policy_edition(&self) -> Option<Edition> {
        self.policy_facts.edition
    }

    /// It must come before the rest of the directive, which may start work.
    pub(super) fn note_policy_facts(&mut self, facts: &PolicyFacts) {
        if self.policy_facts != *facts {
            self.policy_facts.clone_from(facts);
            self.bind_ranks();
        }
    }

    /// An eviction also binds the job when it starts again by itself, and a lease's steps.
    fn terms_in_force(&self) -> Arc<Terms> {
        let PolicyFacts { edition, began_as, leases, .. } = &self.policy_facts;
        let mut terms = self.own_terms.clone().given_edition(*edition);
        for (&job, origin) in began_as.iter().chain(leases) {
            if terms.evicted.contains(origin) {
                Arc::make_mut(&mut terms).evicted.insert(job);
            }
        }
        terms
    }

    pub fn occupancy(&self) -> Occupancy {
        let mut found = self.leader.as_ref().map(|leader| leader.occupancy()).unwrap_or_default();
        found.tenants.extend(self.ranks.iter().map(|(_, tenant)| tenant.clone()));
        for tenant in &mut found.tenants {
            tenant.began_as = *self.policy_facts.began_as.get(&tenant.job).unwrap_or(&tenant.job);
        }
        found
    }

    /// Passes on the site agent's effects, and keeps count of the ranks that they start and end.
    pub(super) fn emit_for_gangs(&mut self, effects: Vec<(GangId, GangEffect)>) {
        if effects.is_empty() {
            return;
        }
        for (gang, effect) in effects {
            match &effect {
                GangEffect::Begin(launch, slots) => self.note_ranks(gang, launch, slots),
                GangEffect::End => self.ranks.retain(|(other, _)| *other != gang),
                _ => {}
            }
            self.site.emit(Effect::Gang(gang, effect));
        }
        self.bind_ranks();
    }

    fn note_ranks(&mut self, gang: GangId, launch: &Launch, slots: &[NodeId]) {
        let nodes = slots.iter().filter_map(|node| self.sessions.get(node));
        let demands = nodes.map(|hello| launch.work.needs.on(hello.resources.capacity));
        let holds = demands.fold(Capacity::default(), |sum, demand| sum + demand);
        let job = tenant(gang.job, launch.owner.user(), &launch.name, launch.work.command.iter());
        self.ranks.push((gang, Tenant { holds, is_mpi: true, ..job }));
    }

    /// Halts the gangs that the terms leave no room for. The oldest keep theirs.
    fn bind_ranks(&mut self) {
        let terms = self.terms_in_force();
        let mut tenancy = Tenancy { terms, ranks: self.policy_facts.other_ranks.clone() };
        self.ranks.retain(|&(gang, Tenant { job, user, holds, .. })| {
            let fits = tenancy.limit(job, user, None).is_none_or(|limit| limit.holds(holds));
            if fits {
                tenancy.ranks.insert(job, (user, holds));
            } else {
                self.site_agent.halt(gang, tenancy.terms.explain(self.site.me.site, job, user));
                self.site.emit(Effect::Gang(gang, GangEffect::End));
            }
            fits
        });
        self.site.tenancy = Arc::new(tenancy);
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::{membership::MemberPattern, policy::Permit};

    use super::*;

    #[test]
    fn a_cap_counts_other_gateways_ranks_and_an_eviction_outlasts_a_new_start() {
        let me = "b/gateway/g1".parse::<MemberPattern>().unwrap().peer().unwrap();
        let user = "ada@a".parse().unwrap();
        let mut gateway = Gateway::new(me, 0);
        let permits = vec![Permit { cores: Some(4), ..Permit::default() }];
        gateway
            .set_terms(&Terms { permits, evicted: [JobId(2)].into(), ..Terms::default() }.into());
        gateway.note_policy_facts(&PolicyFacts {
            other_ranks: [(JobId(1), (user, Capacity { cores: 3, ..Capacity::default() }))].into(),
            began_as: [(JobId(4), JobId(2)), (JobId(5), JobId(3))].into(),
            ..PolicyFacts::default()
        });
        let cores = |job| gateway.site.tenancy.limit(JobId(job), user, None).unwrap().cores;
        assert_eq!([4, 5].map(cores), [0, 1]);
    }
}
