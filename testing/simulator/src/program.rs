//! A simulated MPI program: every rank computes, joins in one Allreduce, and now and then takes a
//! checkpoint. Each value depends on every earlier one, so any divergence reaches the outputs.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use gridspan_checkers::ranks::{Collective, Incarnation, MpiRun, RankLog, Snapshot};
use gridspan_model::{Digest, InputDigest, job::Blob, mpi::Rank};

use crate::job::Partial;

/// What an MPI job's ranks do.
pub struct RankProgram {
    pub name: String,
    pub ranks: u32,
    pub checkpoints: u64,
    pub steps_a_checkpoint: u64,
    pub step_time: Duration,
    /// Of each rank's restart file, and of its output.
    pub file_bytes: u64,
    /// A rank exits with 3 at this step, in every incarnation.
    pub fails_at: Option<(Rank, u64)>,
}

fn hash(words: &[u64]) -> u64 {
    let bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
    u64::from_le_bytes(blake3::hash(&bytes).as_bytes().as_chunks().0[0])
}

impl RankProgram {
    pub fn steps(&self) -> u64 {
        self.checkpoints * self.steps_a_checkpoint
    }

    pub fn beginning(&self, rank: Rank) -> Snapshot {
        let seed: Vec<u64> = self.name.bytes().map(u64::from).chain([rank.into()]).collect();
        Snapshot { checkpoint: 0, state: hash(&seed), writer: 0 }
    }

    /// Ends a rank's step, given the Allreduce's result. Returns the checkpoint that it takes, if any.
    pub fn step(&self, rank: &mut RankState, log: &mut RankLog, sum: u64) -> Option<Snapshot> {
        log.collectives.push(Collective {
            communicator: 0,
            members: self.ranks as usize,
            call: rank.calls,
            kind: "Allreduce".into(),
            root: None,
            sent: rank.state,
            received: sum,
        });
        (rank.state, rank.calls, rank.step) =
            (hash(&[rank.state, sum]), rank.calls + 1, rank.step + 1);
        let checkpoint = rank.step / self.steps_a_checkpoint;
        let taken = Snapshot { checkpoint, state: rank.state, writer: rank.incarnation };
        rank.step.is_multiple_of(self.steps_a_checkpoint).then(|| log.written.push(taken))?;
        Some(taken)
    }

    pub fn resume(&self, from: Snapshot, incarnation: usize) -> RankState {
        let step = from.checkpoint * self.steps_a_checkpoint;
        RankState { state: from.state, step, calls: 0, incarnation }
    }

    /// A file that holds these words.
    pub fn file(&self, words: &[u64]) -> (Blob, Partial) {
        let values: Rc<[u8]> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
        let blob = Blob { digest: Digest(blake3::hash(&values).into()), bytes: self.file_bytes };
        (
            blob,
            Partial {
                cells: 0..0,
                places: None,
                values,
                sound: true,
                inputs: InputDigest::default(),
            },
        )
    }

    /// Its history on one machine, with no faults.
    pub fn undisturbed(&self) -> MpiRun {
        let resume = |rank| (self.resume(self.beginning(rank), 0), RankLog::default());
        let mut ranks: Vec<_> = (0..self.ranks).map(resume).collect();
        for _ in 0..self.steps() {
            let sum = ranks.iter().map(|(rank, _)| rank.state).fold(0, u64::wrapping_add);
            ranks.iter_mut().for_each(|(rank, log)| _ = self.step(rank, log, sum));
        }
        let output = |(rank, (it, _)): (Rank, &(RankState, _))| {
            (rank.to_string(), it.state.to_le_bytes().to_vec())
        };
        let outputs: BTreeMap<_, _> = (0..).zip(&ranks).map(output).collect();
        let ranks = ranks.into_iter().map(|(_, log)| log).collect();
        let incarnations = vec![Incarnation { ranks, ..Incarnation::default() }];
        MpiRun { job: self.name.clone(), incarnations, outputs: Some(outputs) }
    }
}

/// One rank's memory.
pub struct RankState {
    pub state: u64,
    pub step: u64,
    /// In this incarnation.
    pub calls: u64,
    incarnation: usize,
}
