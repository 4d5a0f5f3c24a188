//! The replicated state: which jobs exist, how they ended, and who leads each site.
//!
//! Shares are not here. The combine tree makes any share safe, so a new scheduler takes them back
//! from the sites, and consensus stays off the path of chunks.

use std::{collections::BTreeMap, sync::Arc};

use gridspan_model::{
    Epoch, JobId, Peer, Site,
    job::JobSpec,
    status::{Outcome, Story},
};
use serde::{Deserialize, Serialize};

/// An entry of the log. Applying one twice changes nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    Submit(Arc<JobSpec>),
    Elect(Reign),
    End { job: JobId, ending: Ending },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reign {
    pub gateway: Peer,
    pub epoch: Epoch,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ending {
    pub outcome: Outcome,
    pub story: Arc<Story>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub spec: Arc<JobSpec>,
    pub ending: Option<Ending>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    jobs: BTreeMap<JobId, Entry>,
    reigns: BTreeMap<Site, Reign>,
}

impl Catalog {
    pub fn apply(&mut self, command: Command) {
        match command {
            Command::Submit(spec) => {
                if self.named(spec.owner, &spec.name).is_none() {
                    self.jobs.insert(self.next_job(), Entry { spec, ending: None });
                }
            }
            Command::Elect(reign) => {
                let site = reign.gateway.site;
                if self.reign(site).is_none_or(|old| old.epoch < reign.epoch) {
                    self.reigns.insert(site, reign);
                }
            }
            Command::End { job, ending } => {
                if let Some(entry) = self.jobs.get_mut(&job) {
                    entry.ending.get_or_insert(ending);
                }
            }
        }
    }

    pub fn job(&self, job: JobId) -> Option<&Entry> {
        self.jobs.get(&job)
    }

    pub fn named(&self, owner: Peer, name: &str) -> Option<JobId> {
        self.jobs().find(|(_, e)| e.spec.owner == owner && e.spec.name == name).map(|(id, _)| id)
    }

    pub fn jobs(&self) -> impl DoubleEndedIterator<Item = (JobId, &Entry)> {
        self.jobs.iter().map(|(&id, entry)| (id, entry))
    }

    /// The jobs that have not ended, oldest first.
    pub fn open_jobs(&self) -> impl Iterator<Item = (JobId, &Arc<JobSpec>)> {
        self.jobs().filter(|(_, entry)| entry.ending.is_none()).map(|(id, entry)| (id, &entry.spec))
    }

    pub fn next_job(&self) -> JobId {
        JobId(self.jobs.last_key_value().map_or(1, |(last, _)| last.0 + 1))
    }

    pub fn reign(&self, site: Site) -> Option<Reign> {
        self.reigns.get(&site).copied()
    }
}
