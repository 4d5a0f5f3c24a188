//! Which copies count: for a new job, for an MPI job's seal, and for a replica's recovery.

use gridspan_catalog::Command;
use gridspan_model::{
    Digest, JobId,
    config::SiteConfig,
    job::{Blob, NamedFile, Origin},
    membership::{Member, Membership},
    mpi::{File, Incarnation},
};
use gridspan_protocol::{
    gang::{Contents, FileGroup, FileSet, GangId, Step},
    request::{ClusterStatus, STILL_COPYING},
};

use super::*;
use crate::replica::{
    Restocked, Stock,
    scrubber::{
        Effect::{Drop, Repair, Rescue, Scrub},
        Event::{Found, Leased, Lost, Repaired, Scrubbed},
        UPLOAD_LEASE,
    },
};

const BLOB: Blob = Blob { digest: Digest([1; 32]), bytes: 1000 };
const GANG: GangId = GangId { job: JobId(1), incarnation: Incarnation(0) };
const A_WHILE: Duration = Duration::from_secs(5);

impl Cluster {
    fn followers(&self) -> [usize; 2] {
        [1, 2].map(|step| (self.leader + step) % 3)
    }

    fn tell(&mut self, at: usize, event: scrubber::Event) {
        self.handle(at, Event::BlobStore(event));
    }

    fn upload(&mut self, to: impl IntoIterator<Item = usize>) {
        to.into_iter().for_each(|at| self.tell(at, Leased(BLOB, UPLOAD_LEASE)));
    }

    fn submit_with_the_blob(&mut self) -> Ticket {
        let file = NamedFile::new("model".into(), Origin::Uploaded(BLOB));
        self.send("ada", Request::Submit(spec("night", |work| work.files.push(file))))
    }

    fn with_a_job_whose_file_is_everywhere() -> Self {
        let mut cluster = Self::new();
        cluster.upload(0..3);
        let ticket = cluster.submit_with_the_blob();
        assert!(matches!(cluster.latest(ticket), Response::Job(_)));
        cluster
    }

    fn dismiss(&mut self, gone: Peer, sites: Vec<SiteConfig>) {
        let membership = Arc::new(Membership {
            dismissed: [gone].into(),
            sites,
            members: vec![Member { peer: gone, joined: Default::default() }],
            ..empty_membership()
        });
        (0..3).for_each(|at| self.handle(at, Event::Membership(membership.clone())));
        self.run(A_WHILE);
    }

    fn stop_a_job_with_kept_work(&mut self) -> JobId {
        let job = JobId(1);
        self.call("ada", Request::Submit(spec("night", |_| {})));
        let cancel = Command::Cancel { jobs: [(job, <_>::default())].into(), why: String::new() };
        for command in [cancel, Command::Salvaged { job, chunks: 1 }] {
            self.replicas[self.leader].log.propose(&command).unwrap();
        }
        job
    }

    fn was_told(&self, at: usize, effect: scrubber::Effect) -> bool {
        self.blob_store.contains(&(at, effect))
    }

    /// It gets the log from the others, and finds these in its blob store.
    fn restart_without_log(&mut self, at: usize, found: &[Blob]) {
        let (me, listed, seed) = (self.peers[at], self.peers.into(), 100 + at as u64);
        self.replicas[at] = Replica::new(
            self.now,
            Start {
                me,
                listed,
                disk: None,
                trust_disk: false,
                damaged: None,
                site: None,
                disk_current_at: None,
                clocks: <_>::default(),
                seed,
            },
        );
        found.iter().for_each(|&blob| self.tell(at, Found(blob)));
        self.run(2 * A_WHILE);
        assert!(self.status().replicas.iter().filter(|it| it.voting).count() == 3);
    }

    fn status(&mut self) -> ClusterStatus {
        let Response::Cluster(status) = self.call("ada", Request::Cluster) else { panic!() };
        *status
    }

    fn has_recovered(&mut self, at: usize) -> bool {
        self.run(A_WHILE);
        let shown = self.status().replicas[at].has_results;
        assert_eq!(shown, self.replicas[at].has_recovered());
        shown
    }

    /// As the scheduler does, once every site has said that it has stored its files.
    fn ask_for_a_seal(&mut self) {
        self.call("ada", Request::Submit(spec("ranks", |_| {})));
        let folder = [("image".into(), File { blob: BLOB, executable: false })].into();
        let folders = [(FileGroup::Rank(0), folder)].into();
        let contents = Arc::new(Contents { folders, ..Contents::default() });
        for step in [Step::Start(Vec::new()), Step::Draft(FileSet::Checkpoint(1), contents)] {
            self.replicas[self.leader].log.propose(&Command::Gang(GANG, step)).unwrap();
        }
        self.run(TICK);
        let Replica { lead, log, roll_calls, .. } = &mut self.replicas[self.leader];
        let (seals, catalog) = (&mut lead.as_mut().unwrap().seals, log.state().unwrap().0);
        seals.hold(self.now, catalog, roll_calls, GANG, FileSet::Checkpoint(1));
        self.run(A_WHILE);
    }

    /// The saved checkpoint's number, and whether the ranks may go on.
    fn gang(&self) -> (u64, bool) {
        let gang = &self.replicas[self.leader].catalog().unwrap().job(GANG.job).unwrap().gang;
        (gang.checkpoint.number, gang.live().is_some())
    }
}

#[test]
fn a_job_is_refused_if_the_replicas_have_dropped_one_of_its_files() {
    let mut cluster = Cluster::new();
    let ticket = cluster.submit_with_the_blob();
    assert!(matches!(cluster.latest(ticket), Response::Rejected(why) if why.contains("no longer")));
    assert_eq!(cluster.status().open_jobs, 0);
}

#[test]
fn a_job_waits_until_a_majority_has_its_files_which_the_replicas_then_copy_at_once() {
    let mut cluster = Cluster::new();
    let [holder, other] = cluster.followers();
    cluster.upload([holder]);
    let ticket = cluster.submit_with_the_blob();
    cluster.run(A_WHILE);
    let response = cluster.latest(ticket);
    assert!(matches!(response, Response::Unavailable { why, .. } if why == STILL_COPYING));
    assert!(cluster.was_told(other, Rescue(BLOB)));
    cluster.tell(other, Repaired { blob: BLOB, sound: true });
    let ticket = cluster.submit_with_the_blob();
    assert!(matches!(cluster.latest(ticket), Response::Job(_)));
}

#[test]
fn an_upload_is_kept_for_as_long_as_its_client_renews_it() {
    let mut cluster = Cluster::new();
    cluster.upload(0..3);
    for _ in 0..2 {
        cluster.run(UPLOAD_LEASE - A_WHILE);
        assert!((0..3).all(|at| !cluster.was_told(at, Drop(BLOB))));
        cluster.call("ada", Request::KeepUploads(vec![BLOB]));
    }
    cluster.run(UPLOAD_LEASE + A_WHILE);
    assert!((0..3).all(|at| cluster.was_told(at, Drop(BLOB))));
}

#[test]
fn a_seal_does_not_count_a_copy_that_has_not_been_read_since_a_restart() {
    let mut cluster = Cluster::new();
    let [restarted, other] = cluster.followers();
    cluster.upload([cluster.leader]);
    cluster.tell(restarted, Found(BLOB));
    cluster.ask_for_a_seal();
    assert_eq!(cluster.gang(), (0, true));
    cluster.tell(restarted, Lost(BLOB));
    cluster.tell(restarted, Scrubbed(BLOB));
    cluster.run(A_WHILE);
    assert_eq!(cluster.gang(), (0, true));
    cluster.tell(other, Repaired { blob: BLOB, sound: true });
    cluster.run(A_WHILE);
    assert_eq!(cluster.gang(), (1, true));
}

#[test]
fn a_seal_does_not_count_a_replica_that_has_lost_its_vote() {
    let mut cluster = Cluster::new();
    let [dismissed, other] = cluster.followers();
    cluster.upload([cluster.leader, dismissed]);
    cluster.replicas[cluster.leader].log.retire(cluster.peers[dismissed]).unwrap();
    cluster.run(A_WHILE);
    cluster.ask_for_a_seal();
    assert_eq!(cluster.gang(), (0, true));
    assert!(cluster.was_told(other, Rescue(BLOB)));
    cluster.tell(other, Repaired { blob: BLOB, sound: true });
    cluster.run(A_WHILE);
    assert_eq!(cluster.gang(), (1, true));
}

#[test]
fn ranks_are_halted_if_their_draft_names_a_file_that_no_replica_has() {
    let mut cluster = Cluster::new();
    cluster.ask_for_a_seal();
    assert_eq!(cluster.gang(), (0, false));
}

#[test]
fn a_replica_that_votes_has_recovered_only_once_it_has_verified_what_it_owes() {
    let mut cluster = Cluster::with_a_job_whose_file_is_everywhere();
    let [emptied, restarted] = cluster.followers();
    cluster.restart_without_log(emptied, &[]);
    assert!(!cluster.has_recovered(emptied) && cluster.has_recovered(restarted));
    assert_eq!(cluster.status().replicas[emptied].lacking_bytes, BLOB.bytes);
    cluster.tell(emptied, Repaired { blob: BLOB, sound: true });
    assert!(cluster.has_recovered(emptied));

    cluster.restart_without_log(restarted, &[BLOB]);
    assert!(!cluster.has_recovered(restarted) && cluster.was_told(restarted, Scrub(BLOB)));
    cluster.tell(restarted, Scrubbed(BLOB));
    assert!(cluster.has_recovered(restarted));
}

#[test]
fn a_repair_is_urgent_once_the_loss_of_one_site_would_destroy_the_blob() {
    let mut cluster = Cluster::with_a_job_whose_file_is_everywhere();
    let [first, second] = cluster.followers();
    cluster.restart_without_log(first, &[]);
    assert!(cluster.was_told(first, Repair(BLOB)) && !cluster.was_told(first, Rescue(BLOB)));
    cluster.tell(second, Lost(BLOB));
    cluster.run(A_WHILE);
    assert!(cluster.was_told(first, Rescue(BLOB)));
}

#[test]
fn a_blob_is_lost_only_once_no_replica_has_it_and_then_holds_up_no_recovery() {
    let mut cluster = Cluster::with_a_job_whose_file_is_everywhere();
    let [first, last] = cluster.followers();
    for (at, is_lost) in [(cluster.leader, false), (first, false), (last, true)] {
        cluster.tell(at, Lost(BLOB));
        cluster.tell(at, Repaired { blob: BLOB, sound: false });
        assert_eq!(cluster.has_recovered(at), is_lost);
        let status = cluster.status();
        assert_eq!((status.lost_files, status.jobs[0].has_lost_files), (is_lost.into(), is_lost));
    }
}

#[test]
fn a_dismissed_replica_is_waited_for_only_until_it_is_cut_off() {
    let mut cluster = Cluster::with_a_job_whose_file_is_everywhere();
    let gone = peer("d", Role::Replica, "r");
    let its_site = SiteConfig { name: gone.site, gateways: Vec::new(), replicas: vec![gone.name] };
    for (sites, lost_files) in [(vec![its_site], 0), (Vec::new(), 1)] {
        cluster.dismiss(gone, sites);
        for at in 0..3 {
            cluster.tell(at, Lost(BLOB));
            cluster.tell(at, Repaired { blob: BLOB, sound: false });
        }
        assert_eq!(cluster.has_recovered(cluster.leader), lost_files > 0);
        assert_eq!(cluster.status().lost_files, lost_files);
    }
}

#[test]
fn a_replica_has_recovered_only_once_it_has_all_the_kept_work_that_is_left() {
    for (stock, has_recovered) in [
        (Stock::Short, false),
        (Stock::Exhausted, true),
        (Stock::Crowded, true),
        (Stock::Whole, true),
    ] {
        let mut cluster = Cluster::new();
        let job = cluster.stop_a_job_with_kept_work();
        let [emptied, _] = cluster.followers();
        cluster.restart_without_log(emptied, &[]);
        assert!(!cluster.has_recovered(emptied));
        cluster.handle(emptied, Event::Restocked(Restocked { job, held: None, stock }));
        assert_eq!(cluster.has_recovered(emptied), has_recovered);
    }
}

#[test]
fn a_dismissed_replica_that_is_out_of_reach_is_not_waited_for_to_give_kept_work() {
    let (mut cluster, gone) = (Cluster::new(), peer("d", Role::Replica, "r"));
    let its_site = SiteConfig { name: gone.site, gateways: Vec::new(), replicas: vec![gone.name] };
    cluster.dismiss(gone, vec![its_site]);
    let (job, at) = (cluster.stop_a_job_with_kept_work(), cluster.leader);
    cluster.run(A_WHILE);
    let owed = cluster.replicas[at].kept_work.stocked_through();
    cluster.handle(at, Event::Restocked(Restocked { job, held: None, stock: Stock::Exhausted }));
    assert!(cluster.replicas[at].kept_work.stocked_through() > owed);
}

#[test]
fn kept_work_is_counted_again_when_a_store_host_leaves_even_during_the_count() {
    let mut cluster = Cluster::new();
    let job = cluster.stop_a_job_with_kept_work();
    let [at, _] = cluster.followers();
    cluster.run(A_WHILE);
    let counted = || Event::Restocked(Restocked { job, held: None, stock: Stock::Whole });
    let steps = [
        (counted(), true),
        (Event::StoreHostsChanged, false),
        (Event::StoreHostsChanged, false),
        (counted(), false),
        (counted(), true),
    ];
    for (step, (event, has_recovered)) in steps.into_iter().enumerate() {
        cluster.handle(at, event);
        assert_eq!(cluster.has_recovered(at), has_recovered, "step {step}");
    }
}

#[test]
fn nothing_is_lost_while_a_store_host_that_may_have_it_is_away_or_has_yet_to_read_it() {
    let large = Blob { bytes: 1 << 30, ..BLOB };
    let away = scrubber::Uncounted { are_hosts_away: true, ..<_>::default() };
    let unread = scrubber::Uncounted { readable: [large].into(), ..<_>::default() };
    let mut cluster = Cluster::new();
    (0..3).for_each(|at| cluster.tell(at, Leased(large, UPLOAD_LEASE)));
    let file = NamedFile::new("model".into(), Origin::Uploaded(large));
    cluster.call("ada", Request::Submit(spec("night", |work| work.files.push(file))));
    let [holder, _] = cluster.followers();
    for (uncounted, is_lost) in [(away, false), (unread, false), (<_>::default(), true)] {
        cluster.handle(holder, Event::Uncounted(uncounted));
        for at in 0..3 {
            cluster.tell(at, Lost(large));
            cluster.tell(at, Repaired { blob: large, sound: false });
        }
        assert_eq!(cluster.has_recovered(cluster.leader), is_lost);
        assert_eq!(cluster.status().lost_files, u64::from(is_lost));
    }
}

#[test]
fn a_replica_that_has_recovered_still_tells_an_operator_of_a_later_file_that_it_lacks() {
    let mut cluster = Cluster::new();
    cluster.run(A_WHILE);
    let [near, far] = cluster.followers();
    cluster.upload([cluster.leader, near]);
    cluster.submit_with_the_blob();
    assert!(cluster.has_recovered(far));
    let entry = cluster.status().last_entry;
    let has_all = [near, far]
        .map(|at| cluster.replicas[at].count_copies(cluster.now).unwrap().stored_through >= entry);
    assert_eq!(has_all, [true, false]);
}
