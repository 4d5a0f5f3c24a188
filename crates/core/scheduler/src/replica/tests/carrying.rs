//! Small files and results that the log holds itself.

use gridspan_catalog::Catalog;
use gridspan_model::{
    Extent, JobId, PartialId, codec,
    job::{Blob, NamedFile, Origin},
    status::Outcome,
};
use gridspan_protocol::carried::{Carried, MOST_CARRIED_BYTES};
use gridspan_reduce::reducer;

use super::*;

pub(super) fn small(bytes: &[u8]) -> (Blob, Carried) {
    let mut carried = Carried::default();
    (carried.insert(bytes.to_vec().into()), carried)
}

fn submission(name: &str, named: Blob, files: Carried) -> Request {
    let file = NamedFile { name: "task".into(), origin: Origin::Uploaded(named), file_name: None };
    Request::SubmitWithFiles(spec(name, |work| work.files.push(file)), files)
}

impl Cluster {
    /// How many replicas would have the blob after a restart from a snapshot.
    fn carriers(&self, blob: Blob) -> usize {
        let snapshots = self.replicas.iter().filter_map(Replica::catalog).map(codec::encode);
        snapshots
            .filter(|bytes| codec::decode::<Catalog>(bytes).unwrap().carried().has(&blob))
            .count()
    }

    fn make(&mut self, at: usize, result: Blob, offer: Carried) {
        self.make_for(JobId(1), at, result, offer);
    }

    /// One replica alone makes the job's result.
    pub(super) fn make_for(&mut self, job: JobId, at: usize, result: Blob, offer: Carried) {
        for partial in (0..10).map(PartialId::leaf) {
            let stored = reducer::Event::Stored { job, partial, extent: Extent::default() };
            self.handle(at, Event::Reducer(stored));
        }
        self.handle(at, Event::Made(offer));
        let outcome = Ok((result, Default::default()));
        self.handle(at, Event::Reducer(reducer::Event::Finished { job, outcome }));
    }

    fn outcome(&self, ticket: Ticket) -> Option<(Outcome, Carried)> {
        let Response::Job(status) = self.latest(ticket) else { return None };
        Some((status.outcome?, status.carried))
    }
}

#[test]
fn the_log_carries_a_file_until_a_majority_of_stores_have_verified_it() {
    let mut cluster = Cluster::new();
    let (blob, files) = small(b"task");
    let response = cluster.call("ada", submission("step", blob, files));
    assert!(matches!(response, Response::Job(_)), "{response:?}");
    let stored = scrubber::Event::Leased(blob, Duration::ZERO);
    for (at, event, carriers) in
        [(0, stored, 3), (1, scrubber::Event::Found(blob), 3), (2, stored, 0)]
    {
        cluster.handle(at, Event::BlobStore(event));
        cluster.run(Duration::from_secs(3));
        assert_eq!(cluster.carriers(blob), carriers, "{event:?} at {at}");
    }
}

#[test]
fn other_bytes_do_not_stand_in_for_a_file_and_large_ones_are_refused() {
    let mut cluster = Cluster::new();
    let (large, too_much) = small(&[0; MOST_CARRIED_BYTES as usize + 1]);
    let (other, others) = small(b"else");
    for (blob, files) in [(small(b"task").0, others), (large, too_much)] {
        let response = cluster.call("ada", submission("step", blob, files));
        assert!(matches!(response, Response::Rejected(_)), "{response:?}");
    }
    assert_eq!(cluster.carriers(large) + cluster.carriers(other), 0);
}

#[test]
fn one_replicas_result_ends_a_job_only_if_a_majoritys_logs_then_hold_its_bytes() {
    for (is_offered, is_cut_off, maker) in
        [(true, false, 0), (true, false, 1), (false, false, 0), (true, true, 0)]
    {
        let mut cluster = Cluster::new();
        cluster.call("ada", Request::Submit(spec("step", |_| {})));
        let waiting = cluster.send("ada", Request::Wait("step".into()));
        let (result, bytes) = small(b"misfit");
        cluster.leader_cut_off = is_cut_off;
        let offer = if is_offered { bytes.clone() } else { small(b"rotten").1 };
        cluster.make((cluster.leader + maker) % 3, result, offer);
        let is_saved = is_offered && !is_cut_off;
        assert_eq!(cluster.outcome(waiting), is_saved.then_some((Outcome::Saved(result), bytes)));
        cluster.run(Duration::from_secs(3));
        assert_eq!(cluster.carriers(result), if is_saved { 3 } else { 0 });
        if is_saved {
            cluster.call("ada", Request::Remove("step".into()));
            cluster.run(Duration::from_secs(2));
            assert_eq!(cluster.carriers(result), 0);
        }
    }
}
