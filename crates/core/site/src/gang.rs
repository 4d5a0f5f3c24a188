//! A gateway's side of its gangs. It outlives the gateway's leadership, since the tunnels do.

use std::{collections::BTreeMap, sync::Arc};

use gridspan_model::{NodeId, Peer, Time, mpi::Mpi};

use gridspan_protocol::gang::{
    GangCommand, GangDirective, GangId, GangStatus, Launch, Leftovers, RECOVERY_TIME,
};

/// What a gateway's driver does for a gang.
#[derive(Clone, Debug)]
pub enum GangEffect {
    /// These nodes are about to join. Each is named once for each of its slots that the gang has.
    Begin(Arc<Launch>, Vec<NodeId>),
    Run(GangCommand),
    /// The job has been cancelled: wait no more for the submitter's files.
    Cancel,
    /// End the ranks and the tunnels.
    End,
}

/// Starts and stops one site's ranks as the scheduler directs.
#[derive(Default)]
pub struct SiteAgent {
    gangs: BTreeMap<GangId, Gang>,
    /// When a scheduler last sent directives. One without a majority soon stops sending them.
    directed_at: Time,
    /// This process has had directives, so it knows that a gang which they lacked has never run here.
    has_been_directed: bool,
}

#[derive(Default)]
struct Gang {
    /// How long the ranks may run without directives. `None` if they have no nodes here.
    lease: Option<std::time::Duration>,
    has_folder: bool,
    /// Why the ranks have been stopped. Their nodes keep what they wrote until the scheduler is heard
    /// again, since the job may have been cancelled meanwhile, and would then write nothing anew.
    held_for: Option<String>,
    command: Option<GangCommand>,
    is_cancelled: bool,
    status: GangStatus,
}

impl SiteAgent {
    /// `reserve` reserves so many slots for a gang, if the site has them.
    pub fn apply_directives(
        &mut self,
        now: Time,
        me: Peer,
        directives: &[GangDirective],
        mut reserve: impl FnMut(GangId, &Mpi, u32) -> Option<Vec<NodeId>>,
    ) -> Vec<(GangId, GangEffect)> {
        let mut effects = self.expire(now, me);
        self.directed_at = now;
        let knows_its_past = std::mem::replace(&mut self.has_been_directed, true);
        let over = self
            .gangs
            .extract_if(.., |&id, _| directives.iter().all(|directive| directive.gang != id));
        effects.extend(over.filter_map(|(id, gang)| gang.lease.map(|_| (id, GangEffect::End))));
        for directive in directives {
            let gang = self.gangs.entry(directive.gang).or_insert_with(|| {
                let may_launch = knows_its_past || !directive.is_inherited;
                let Some(launch) = directive.launch.as_ref().filter(|_| may_launch) else {
                    return Gang::lost(format!(
                        "{me} restarted, or was never told to start its ranks"
                    ));
                };
                let part = launch.parts.iter().find(|part| part.gateway == me);
                let Some(nodes) =
                    part.and_then(|part| reserve(directive.gang, &launch.work, part.slots))
                else {
                    return Gang::lost(format!(
                        "{} lost nodes before its ranks had started",
                        me.site
                    ));
                };
                effects.push((directive.gang, GangEffect::Begin(launch.clone(), nodes)));
                let lease = launch.work.outage_limit.saturating_add(RECOVERY_TIME);
                Gang {
                    lease: Some(lease),
                    has_folder: launch.work.folder.is_some(),
                    ..Gang::default()
                }
            });
            if directive.is_cancelled && !std::mem::replace(&mut gang.is_cancelled, true) {
                effects.extend(gang.lease.map(|_| (directive.gang, GangEffect::Cancel)));
            }
            if std::mem::replace(&mut gang.command, directive.command) != directive.command {
                effects.extend(
                    gang.lease
                        .and(directive.command)
                        .map(|it| (directive.gang, GangEffect::Run(it))),
                );
            }
        }
        effects
    }

    /// Stops the gangs that have gone without directives for too long.
    pub fn expire(&mut self, now: Time, me: Peer) -> Vec<(GangId, GangEffect)> {
        let silence = now - self.directed_at;
        let late = self.gangs.iter_mut().filter(|(_, gang)| {
            gang.held_for.is_none() && gang.lease.is_some_and(|lease| silence > lease)
        });
        let end = |(&id, gang): (&GangId, &mut Gang)| {
            let why = format!("{} was cut off from the scheduler's majority", me.site);
            if gang.has_folder {
                gang.held_for = Some(why);
                return (id, GangEffect::Run(GangCommand::Stop));
            }
            *gang = Gang::lost(why);
            (id, GangEffect::End)
        };
        late.map(end).collect()
    }

    /// The site itself ends the gang's ranks, and the scheduler will hear why.
    pub fn halt(&mut self, gang: GangId, why: String) {
        self.gangs.insert(gang, Gang::lost(why));
    }

    pub fn has_ranks(&self) -> bool {
        self.gangs.values().any(|gang| gang.lease.is_some())
    }

    pub fn note(&mut self, gang: GangId, status: GangStatus) {
        if let Some(gang) = self.gangs.get_mut(&gang).filter(|gang| gang.lease.is_some()) {
            gang.status = status;
        }
    }

    /// A list of files is long, so it goes only while it is asked for.
    pub fn report(&self) -> BTreeMap<GangId, GangStatus> {
        let status = |gang: &Gang| {
            let mut status = gang.status.clone();
            status.loss = gang.held_for.clone().or(status.loss);
            if gang.lease.is_none() {
                status.leftovers = status.loss.clone().map(Leftovers::Lost);
            }
            status.listed.take_if(|(file_set, _)| {
                gang.command.and_then(GangCommand::lists) != Some(*file_set)
            });
            status
        };
        self.gangs.iter().map(|(&id, gang)| (id, status(gang))).collect()
    }
}

impl Gang {
    fn lost(why: String) -> Self {
        Self { status: GangStatus { loss: Some(why), ..GangStatus::default() }, ..Self::default() }
    }
}
