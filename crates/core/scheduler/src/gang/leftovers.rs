//! Has each site save the [`Leftovers`] that the log awaits of it, whether or not its job has ended.

use std::collections::BTreeMap;

use gridspan_model::{Peer, Time};
use gridspan_protocol::gang::{GangCommand, GangDirective, GangId, Leftovers, Step};

use gridspan_catalog::{Catalog, Class, Command, tuning::SLOW_ROUND};

/// What sites have said of their leftovers, until the log has it.
#[derive(Default)]
pub struct LeftoverReports(BTreeMap<(GangId, Peer), Reported>);

struct Reported {
    leftovers: Leftovers,
    proposed_at: Option<Time>,
}

impl LeftoverReports {
    pub fn note(&mut self, gang: GangId, gateway: Peer, leftovers: Leftovers) {
        let known = self.0.get(&(gang, gateway));
        if known.is_none_or(|known| known.leftovers.stage() < leftovers.stage()) {
            self.0.insert((gang, gateway), Reported { leftovers, proposed_at: None });
        }
    }

    pub fn commands(&mut self, now: Time, catalog: &Catalog) -> Vec<Command> {
        let mut commands = Vec::new();
        self.0.retain(|&(gang, gateway), reported| {
            let record = catalog.job(gang.job).map(|entry| &entry.gang);
            let record = record
                .filter(|record| record.live().is_some_and(|(live, _)| live == gang.incarnation));
            let logged = record.and_then(|record| record.leftovers.get(&gateway));
            let is_news = logged.is_some_and(|logged| logged.stage() < reported.leftovers.stage());
            if is_news && reported.proposed_at.is_none_or(|at| now - at >= SLOW_ROUND) {
                reported.proposed_at = Some(now);
                let step = Step::Leftovers([(gateway, reported.leftovers.clone())].into());
                commands.push(Command::Gang(gang, step));
            }
            is_news
        });
        commands
    }
}

pub fn directives(catalog: &Catalog, gateway: Peer) -> impl Iterator<Item = GangDirective> {
    catalog.of_class(Class::AwaitsLeftovers).filter_map(move |(job, entry)| {
        let command = match entry.gang.leftovers.get(&gateway)? {
            Leftovers::Awaited => GangCommand::ListLeftovers(entry.gang.checkpoint.number),
            Leftovers::Drafted(_) => GangCommand::StoreLeftovers,
            Leftovers::Saved(_) | Leftovers::Lost(_) => return None,
        };
        Some(GangDirective {
            gang: GangId { job, incarnation: entry.gang.live()?.0 },
            launch: None,
            is_inherited: true,
            command: Some(command),
            is_cancelled: true,
        })
    })
}
