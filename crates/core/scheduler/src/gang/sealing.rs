//! Whether the replicas still have the files that the sites have stored on them.
//!
//! Until a file set is sealed, a replica that comes back with a bad disk does not copy it again.
//! Its confirmations may be minutes old by the time that the slowest site has stored its part. So
//! if any replica has restarted meanwhile, the replicas' own word is awaited.

use gridspan_consensus::Index;
use gridspan_model::{Rate, Time, version::Requires};
use gridspan_protocol::gang::{FileSet, Record, Step};

use crate::{View, copies::DiskEpoch, tuning::LONG_WAIT};

/// Files that the replicas copy more slowly than this, in megabits a second, are taken to be lost.
const LEAST_MBIT: f64 = 4.0;

/// What one scheduler has seen of the saving of one incarnation's files.
#[derive(Default)]
pub struct Sealing {
    drafted: Option<(FileSet, DiskEpoch)>,
    /// By which entry the log had named the files, and when.
    replicating: Option<(FileSet, Index, Time)>,
}

impl Sealing {
    /// The step to take in place of one that the sites' reports call for.
    pub fn vet(&mut self, now: Time, view: View, record: &Record, step: Step) -> Option<Step> {
        let disks = view.copies.disks;
        match step {
            Step::Draft(file_set, _) => self.drafted = Some((file_set, disks)),
            Step::Seal(file_set) if self.drafted != Some((file_set, disks)) => {
                return self.replicate(now, view, record, file_set);
            }
            _ => {}
        }
        Some(step)
    }

    fn replicate(&mut self, now: Time, view: View, record: &Record, set: FileSet) -> Option<Step> {
        if !record.is_replicating() {
            return Some(Step::Replicate(Requires, set));
        }
        self.replicating.take_if(|(earlier, ..)| *earlier != set);
        let (_, entry, since) = *self.replicating.get_or_insert((set, view.copies.applied, now));
        if view.copies.are_saved_through(view.voters, entry) {
            return Some(Step::Seal(set));
        }
        let bytes = record.drafted().fold(0, |sum: u64, blob| sum.saturating_add(blob.bytes));
        let limit = LONG_WAIT.saturating_add(Rate::from_mbit(LEAST_MBIT).time_for(bytes));
        (now - since > limit)
            .then(|| Step::Halt("replicas lost files that were being saved".into()))
    }
}
