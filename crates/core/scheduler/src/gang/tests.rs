//! The scheduler's and the gateways' sides together, with the test in the place of the ranks.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc, time::Duration};

use gridspan_catalog::{Catalog, Command, View};
use gridspan_model::{
    Digest, Epoch, JobId, Needs, Network, Peer, Resources, Role, Time,
    folder::{SavedChanges, SharedFolder},
    job::{Blob, JobSpec, Work},
    mpi::{File, Folder, Incarnation, LeftoversStatus, MapBy, Mpi, Part, Rank, Trigger},
    status::Outcome,
};
use gridspan_protocol::{gang::*, message::Leadership};
use gridspan_site::gang::{GangEffect, SiteAgent};

use super::{placement::place, *};

const JOB: JobId = JobId(1);
const ROUND: Duration = Duration::from_millis(150);
const LIMIT: Duration = Duration::from_secs(30);
const SITES: [&str; 2] = ["a", "b"];

pub fn gateway(site: &str) -> Peer {
    Peer { site: site.parse().unwrap(), role: Role::Gateway, name: "g".parse().unwrap() }
}

fn folders(group: FileGroup, content: u8) -> Arc<Contents> {
    let file = File { blob: Blob { digest: Digest([content; 32]), bytes: 1 }, executable: false };
    let folders = [(group, [(PathBuf::from("file"), file)].into())].into();
    Arc::new(Contents { folders, ..Contents::default() })
}

pub fn work(folder: Option<SharedFolder>) -> Mpi {
    Mpi {
        ranks: 4,
        needs: Needs::default(),
        sites: Vec::new(),
        map_by: MapBy::Site,
        reproducible: false,
        command: vec!["program".into()],
        environment: Vec::new(),
        directory: PathBuf::new(),
        files: Folder::new(),
        abi: None,
        trigger: Trigger::Call,
        restart_files: Vec::new(),
        site_builds: false,
        mark: None,
        pins: Default::default(),
        output_dir: Some("out".into()),
        max_restarts: 5,
        outage_limit: LIMIT,
        folder,
        programs: Default::default(),
        inherited: Default::default(),
        in_place: None,
        counts_restarts_anew: true,
        rerun_code: None,
        umask: Default::default(),
        stack_bytes: Default::default(),
        software_essence: Default::default(),
    }
}

/// Two sites of two nodes, and a job of four ranks.
#[derive(Default)]
struct Consortium {
    now: Time,
    catalog: Catalog,
    gang_scheduler: GangScheduler,
    site_agents: [SiteAgent; 2],
    effects: [Vec<(GangId, GangEffect)>; 2],
    cut_off: BTreeSet<usize>,
    /// Another job has every node.
    is_full: bool,
    draining: BTreeSet<gridspan_model::Site>,
    tenancy: Arc<gridspan_protocol::site::Tenancy>,
}

impl Consortium {
    fn new() -> Self {
        Self::sharing(None)
    }

    fn sharing(folder: Option<SharedFolder>) -> Self {
        let mut this = Self::default();
        let work = Work::Mpi(Arc::new(work(folder)));
        let (name, owner, submitted_at) = ("job".into(), gateway("a"), Duration::ZERO);
        let spec = JobSpec {
            name,
            owner,
            priority: 0,
            submitted_at,
            parent: None,
            uploaded_from: Vec::new(),
            owner_revoked_before: <_>::default(),
            step_of: None,
            keep: None,
            is_lease: false,
            submission: Default::default(),
            globs: Default::default(),
            programs: Default::default(),
            work,
        };
        // The job is submitted to a scheduler that is running already.
        let view = View {
            rooms: &Default::default(),
            members: &[],
            membership: None,
            catalog: &this.catalog,
            network: &Network::default(),
            voters: &[],
            draining: &Default::default(),
            wall_clock: Duration::ZERO,
        };
        this.gang_scheduler.advance(this.now, view, |_| false);
        this.catalog.apply(Command::Submit(Arc::new(spec)));
        for site in SITES {
            this.catalog
                .apply(Command::Elect(Leadership { gateway: gateway(site), epoch: Epoch(1) }));
        }
        this
    }

    fn running() -> Self {
        let mut this = Self::new();
        this.pass(1);
        this
    }

    fn pass(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.now = self.now + ROUND;
            self.round();
        }
    }

    fn round(&mut self) {
        let reachable = (0..2).filter(|site| !self.cut_off.contains(site));
        let network = &Network {
            reachable: reachable.map(|site| gateway(SITES[site])).collect(),
            ..Network::default()
        };
        let replica = Peer { role: Role::Replica, ..gateway("a") };
        let view = View {
            rooms: &Default::default(),
            members: &[],
            membership: None,
            catalog: &self.catalog,
            network,
            voters: &[replica],
            draining: &self.draining,
            wall_clock: self.now.0,
        };
        let commands = self.gang_scheduler.advance(self.now, view, |_| false);
        for (site, site_agent) in self.site_agents.iter_mut().enumerate() {
            let me = gateway(SITES[site]);
            self.effects[site].extend(site_agent.expire(self.now, me));
            if !self.cut_off.contains(&site) {
                let directives = self.gang_scheduler.directives(&self.catalog, me);
                self.effects[site].extend(site_agent.apply_directives(
                    self.now,
                    me,
                    &directives,
                    |_, _, _| Some(Vec::new()),
                ));
                let (resources, held_by) =
                    (Resources::with_cores(1).into(), self.is_full.then_some(JobId(9)));
                let availability = Some(Availability {
                    groups: vec![NodeGroup { resources, held_by, nodes: 2 }],
                    tenancy: self.tenancy.clone(),
                });
                self.gang_scheduler.handle_report(
                    self.now,
                    me,
                    Report { availability, gangs: site_agent.report() },
                );
            }
        }
        commands.into_iter().for_each(|command| self.catalog.apply(command));
    }

    /// Changes the status of the site's ranks in the latest incarnation, and lets a second pass.
    fn set_status(&mut self, site: usize, change: impl FnOnce(&mut GangStatus)) {
        let gang = GangId { job: JOB, incarnation: Incarnation(self.record().next().0 - 1) };
        let mut status =
            GangStatus { started: true, ..self.site_agents[site].report()[&gang].clone() };
        change(&mut status);
        self.site_agents[site].note(gang, status);
        self.pass(1);
    }

    fn record(&self) -> &Record {
        &self.catalog.job(JOB).unwrap().gang
    }

    fn outcome(&self) -> Option<Outcome> {
        Some(self.catalog.job(JOB)?.ending.clone()?.outcome)
    }

    fn launches(&self, site: usize) -> Vec<(u32, u64)> {
        let launch = |(gang, effect): &(GangId, GangEffect)| match effect {
            GangEffect::Begin(launch, _) => Some((gang.incarnation.0, launch.checkpoint.number)),
            _ => None,
        };
        self.effects[site].iter().filter_map(launch).collect()
    }

    fn save(&mut self, number: u64) {
        (0..2).for_each(|site| self.set_status(site, |it| it.taken = Some(number)));
        self.list(FileSet::Checkpoint(number));
        for site in 0..2 {
            self.set_status(site, |it| it.stored = Some(FileSet::Checkpoint(number)));
        }
        assert_eq!(self.record().checkpoint.number, number);
    }

    fn list(&mut self, file_set: FileSet) {
        for site in 0..2 {
            self.set_status(site, |it| {
                it.listed = Some((file_set, folders(FileGroup::Rank(site as Rank), 1)))
            });
        }
    }
}

fn failure(at_s: u64, message: &str) -> Option<Failure> {
    Some(Failure { at: Duration::from_secs(at_s), exit_code: 1, message: message.into() })
}

#[test]
fn ranks_fill_sites_or_are_dealt_out_and_share_nodes_only_when_they_must() {
    let offers =
        [("a", 3), ("b", 0), ("c", 1), ("d", 2)].map(|(site, nodes)| (gateway(site), nodes));
    let shape = |ranks, map_by: MapBy| {
        let parts = place(ranks, map_by, &offers);
        let sites = map_by
            .assign(&parts)
            .into_iter()
            .map(|it| parts[usize::from(it)].gateway.site.to_string());
        (sites.collect::<String>(), parts.iter().map(|part| part.slots).sum::<u32>())
    };
    assert_eq!(shape(4, MapBy::Site), ("aaac".into(), 4));
    assert_eq!(shape(4, MapBy::RoundRobin), ("acda".into(), 4));
    assert_eq!(shape(6, MapBy::RoundRobin), ("acdada".into(), 6));
    assert_eq!(shape(13, MapBy::Site), ("aaaaaaaccdddd".into(), 6));
}

#[test]
fn a_checkpoint_counts_only_once_every_site_has_stored_the_one_that_all_have_taken() {
    let mut all = Consortium::running();
    all.set_status(0, |it| it.taken = Some(7));
    all.set_status(1, |it| it.taken = Some(3));
    all.list(FileSet::Checkpoint(3));
    all.set_status(0, |it| it.stored = Some(FileSet::Checkpoint(3)));
    assert_eq!((all.record().checkpoint.number, all.record().drafted().count()), (0, 2));
    all.gang_scheduler = GangScheduler::default();
    all.set_status(1, |it| it.stored = Some(FileSet::Checkpoint(3)));
    assert_eq!((all.record().checkpoint.number, all.record().saved().count()), (3, 2));

    all.set_status(1, |it| it.taken = Some(7));
    all.list(FileSet::Checkpoint(7));
    all.set_status(0, |it| it.stored = Some(FileSet::Checkpoint(7)));
    all.set_status(1, |it| it.loss = Some("a node died".into()));
    all.pass(3);
    assert_eq!(all.launches(0), [(0, 0), (1, 3)]);
}

#[test]
fn only_the_restarts_since_the_last_new_checkpoint_count_against_the_usual_limit() {
    let mut all = Consortium::running();
    let halt = |all: &mut Consortium| {
        all.set_status(0, |it| it.loss = Some("a node died".into()));
        all.pass(3);
    };
    for number in 1..=8 {
        all.save(number);
        halt(&mut all);
    }
    for _ in 0..5 {
        assert_eq!(all.outcome(), None);
        halt(&mut all);
    }
    assert!(matches!(all.outcome(), Some(Outcome::Failed(why)) if why.contains("allows no more")));
}

#[test]
fn a_closed_export_spends_no_restart() {
    let mut all = Consortium::running();
    for _ in 0..8 {
        all.set_status(0, |it| it.loss = Some(gridspan_protocol::gang::EXPORT_CLOSED.into()));
        all.pass(3);
    }
    assert_eq!((all.outcome(), all.launches(0).len()), (None, 9));
}

#[test]
fn ranks_are_run_again_only_once_their_folder_is_saved_and_that_spends_no_restart() {
    let mut all = Consortium::running();
    for number in 1..=120 {
        (0..2).for_each(|site| all.set_status(site, |it| it.rerun_from = Some(number)));
        assert_eq!(all.launches(0).len() as u64, number);
        all.save(number);
        assert_eq!(all.launches(0).last(), Some(&(number as u32, number)));
    }
    all.set_status(0, |it| it.loss = Some("a node died".into()));
    all.pass(3);
    assert_eq!((all.outcome(), all.launches(0).last()), (None, Some(&(121, 120))));
}

#[test]
fn a_halted_incarnation_can_commit_nothing() {
    let (mut record, file_set) = (Record::default(), FileSet::Checkpoint(1));
    let [old, new] = [0, 1].map(Incarnation);
    let draft = |content| Step::Draft(file_set, folders(FileGroup::Rank(0), content));
    record.apply(old, Step::Start(Vec::new()));
    record.apply(old, draft(1));
    record.apply(new, Step::Start(Vec::new()));
    assert_eq!(record.next(), new);
    record.apply(old, Step::Halt("lost".into()));
    record.apply(new, Step::Start(Vec::new()));
    record.apply(new, draft(2));
    let before = record.clone();
    for late in
        [Step::Start(Vec::new()), draft(1), Step::Seal(file_set), Step::Halt("again".into())]
    {
        record.apply(old, late);
    }
    assert_eq!(record, before);
}

#[test]
fn a_failure_is_the_programs_own_only_if_nothing_was_lost() {
    for loss in [None, Some("rank 3 was killed".to_owned())] {
        let mut all = Consortium::running();
        all.set_status(0, |it| (it.failure, it.stopped) = (failure(9, "second"), true));
        assert_eq!(all.outcome(), None);
        all.set_status(1, |it| {
            (it.failure, it.stopped, it.loss) = (failure(8, "first"), true, loss.clone())
        });
        if loss.is_none() {
            all.list(FileSet::Printed);
            (0..2).for_each(|site| all.set_status(site, |it| it.stored = Some(FileSet::Printed)));
        }
        assert_eq!(all.outcome(), loss.is_none().then(|| Outcome::Failed("first".into())));
        assert_eq!(all.record().incarnations[0].halted, loss);
    }
}

#[test]
fn an_outage_costs_only_time_up_to_the_limit_and_then_both_sides_stop() {
    let mut all = Consortium::running();
    all.cut_off.insert(1);
    all.pass(LIMIT.as_secs());
    all.cut_off.clear();
    all.pass(1);
    assert!(all.record().live().is_some() && all.effects[1].len() == 1);

    all.cut_off.insert(1);
    all.pass(LIMIT.as_secs() + 5);
    assert!(all.effects.iter().all(|effects| matches!(effects[1], (_, GangEffect::End))));
    all.pass(3);
    assert_eq!(
        all.record().incarnations[1].parts,
        [Part { gateway: gateway("a"), slots: 2, ranks: 4 }]
    );
}

#[test]
fn a_gateway_that_restarts_never_starts_an_incarnation_again() {
    for scheduler_too in [false, true] {
        let mut all = Consortium::running();
        all.site_agents[0] = SiteAgent::default();
        if scheduler_too {
            all.gang_scheduler = GangScheduler::default();
        }
        all.pass(4);
        assert_eq!(all.launches(0), [(0, 0), (1, 0)]);
    }
}

#[test]
fn a_queued_job_waits_for_a_site_that_is_out_of_reach() {
    for has_new_scheduler in [false, true] {
        let mut all = Consortium { is_full: true, ..Consortium::new() };
        all.pass(1);
        (all.cut_off, all.is_full) = ([1].into(), false);
        if has_new_scheduler {
            all.gang_scheduler = GangScheduler::default();
        }
        all.pass(LIMIT.as_secs() - 1);
        all.cut_off.clear();
        all.pass(1);
        assert_eq!((all.outcome(), all.launches(1)), (None, vec![(0, 0)]));
    }
}

#[test]
fn a_queued_job_does_without_a_site_after_its_outage_limit_if_it_has_ever_fitted() {
    for has_fitted in [true, false] {
        let mut all = Consortium { is_full: true, ..Consortium::new() };
        all.pass(has_fitted.into());
        (all.cut_off, all.is_full) = ([1].into(), false);
        all.pass(LIMIT.as_secs() + 3);
        match all.outcome() {
            None => assert!(has_fitted && all.record().incarnations[0].parts[0].ranks == 4),
            Some(Outcome::Failed(why)) => assert!(!has_fitted && why.contains("--outage-limit")),
            other => panic!("{other:?}"),
        }
    }
}

/// Each site has had three nodes, and has two.
#[test]
fn a_job_waits_aside_for_nodes_that_are_away_unless_even_they_are_too_few() {
    for (ranks, fits) in [(6, true), (7, false)] {
        let mut all = Consortium::new();
        let counts = SITES.map(|site| (gateway(site).site, 3)).into();
        all.catalog.apply(Command::CountNodes(counts));
        let mut large = JobSpec::clone(&all.catalog.job(JOB).unwrap().spec);
        let Work::Mpi(work) = &mut large.work else { unreachable!() };
        (Arc::make_mut(work).ranks, large.name, large.priority) = (ranks, "large".into(), 1);
        all.catalog.apply(Command::Submit(Arc::new(large)));
        all.pass(1);
        assert_eq!(all.launches(0), []);
        all.pass(10);
        let outcome = all.catalog.job(JobId(2)).unwrap().ending.clone().map(|it| it.outcome);
        let why = "too many ranks: 7 were asked for, and there are 6 slots";
        assert_eq!(outcome, (!fits).then(|| Outcome::Failed(why.into())));
        assert!(all.record().live().is_some());
    }
}

#[test]
fn a_queued_job_does_without_absent_nodes_under_a_new_scheduler_too() {
    let mut all = Consortium { is_full: true, ..Consortium::new() };
    all.pass(5);
    all.cut_off.insert(1);
    (all.gang_scheduler, all.is_full) = (GangScheduler::default(), false);
    all.pass(LIMIT.as_secs() + 10);
    assert_eq!((all.outcome(), all.launches(0)), (None, vec![(0, 0)]));
}

#[test]
fn a_job_leaves_a_gateway_whose_disk_stays_full() {
    let mut all = Consortium::running();
    for sites_left in [2, 1] {
        all.set_status(1, |it| (it.loss, it.is_gateway_full) = (Some("no room".into()), true));
        all.pass(5);
        assert_eq!(all.record().live().unwrap().1.parts.len(), sites_left);
    }
}

#[test]
fn a_job_that_was_accepted_but_fits_on_no_node_fails_as_it_would_have_been_refused() {
    let mut all = Consortium::new();
    let mut unfit = JobSpec::clone(&all.catalog.job(JOB).unwrap().spec);
    let Work::Mpi(work) = &mut unfit.work else { unreachable!() };
    Arc::make_mut(work).needs.tags.insert("big".parse().unwrap());
    unfit.name = "unfit".into();
    all.catalog.apply(Command::Submit(Arc::new(unfit)));
    all.pass(10);
    let ending = all.catalog.job(JobId(2)).unwrap().ending.clone().unwrap();
    let Outcome::Failed(why) = &ending.outcome else { panic!("{:?}", ending.outcome) };
    assert!(why.contains("at a a node lacks the tag big"), "{why}");
    assert_eq!(ending.job_record.progress.mpi.as_ref().unwrap().exit_code, Some(2));
}

#[test]
fn a_job_that_has_queued_for_long_outlasts_a_sites_brief_absence() {
    let mut all = Consortium { is_full: true, ..Consortium::new() };
    all.pass(60);
    all.cut_off.insert(1);
    all.pass(4);
    (all.cut_off, all.is_full) = (BTreeSet::new(), false);
    all.pass(1);
    assert_eq!((all.outcome(), all.launches(1)), (None, vec![(0, 0)]));
}

#[test]
fn a_job_is_done_only_once_its_outputs_are_stored_and_new_files_win_over_leftovers() {
    let mut all = Consortium::running();
    for (site, group) in
        [FileGroup::Leftover(0), FileGroup::Written(2, FolderId(0))].into_iter().enumerate()
    {
        all.set_status(site, |it| it.finished = true);
        all.set_status(site, |it| it.listed = Some((FileSet::Outputs, folders(group, site as u8))));
    }
    all.set_status(0, |it| it.stored = Some(FileSet::Outputs));
    assert_eq!(all.outcome(), None);
    all.set_status(1, |it| it.stored = Some(FileSet::Outputs));
    assert!(matches!(all.outcome(), Some(Outcome::Saved(_))));
    assert_eq!(Vec::from_iter(all.catalog.blobs()), [Blob { digest: Digest([1; 32]), bytes: 1 }]);
}

#[test]
fn a_cancelled_job_takes_as_long_to_list_its_files_as_the_links_need() {
    let mut all = Consortium::running();
    let gang = GangId { job: JOB, incarnation: Incarnation(0) };
    all.catalog.apply(Command::Gang(gang, Step::Cancel));
    (0..2).for_each(|site| all.set_status(site, |it| it.stopped = true));
    all.pass(600);
    all.cut_off.insert(1);
    all.pass(10);
    all.cut_off.clear();
    assert_eq!(all.outcome(), None);
    all.list(FileSet::Printed);
    (0..2).for_each(|site| all.set_status(site, |it| it.stored = Some(FileSet::Printed)));
    all.pass(1);
    assert_eq!(
        (all.outcome(), all.record().failed),
        (Some(Outcome::Cancelled), Some(Incarnation(0)))
    );
}

#[test]
fn a_cancel_waits_while_stores_still_arrive() {
    let mut all = Consortium::running();
    let gang = GangId { job: JOB, incarnation: Incarnation(0) };
    all.catalog.apply(Command::Gang(gang, Step::Cancel));
    for _ in 0..5 {
        all.pass(30);
        assert_eq!(all.outcome(), None);
        all.set_status(1, |status| status.stopping_progress += 1);
    }
    all.pass(70);
    assert_eq!(all.outcome(), Some(Outcome::Cancelled));
}

#[test]
fn a_cancelled_job_that_cannot_be_saved_as_a_whole_gets_each_sites_files_when_it_can() {
    let folder = SharedFolder {
        exports: Vec::new(),
        site: gateway("a").site,
        inode: 0,
        software: Vec::new(),
        shares: Vec::new(),
        home: None,
        copied_without: None,
    };
    let mut all = Consortium::sharing(Some(folder));
    all.pass(1);
    all.cut_off.insert(1);
    let gang = GangId { job: JOB, incarnation: Incarnation(0) };
    all.catalog.apply(Command::Gang(gang, Step::Cancel));
    all.pass(LIMIT.as_secs() + 10);
    let has_ended = |all: &Consortium, site: usize| {
        all.effects[site].iter().any(|(_, effect)| matches!(effect, GangEffect::End))
    };
    let list = Blob { digest: Digest([1; 32]), bytes: 1 };
    let save = |all: &mut Consortium, site: usize| {
        let saved = SavedChanges { manifest: Some(list), ..SavedChanges::default() };
        for (command, answer) in [
            (GangCommand::ListLeftovers(0), Leftovers::Drafted(saved.clone())),
            (GangCommand::StoreLeftovers, Leftovers::Saved(saved)),
        ] {
            let last = &all.effects[site].last().unwrap().1;
            assert!(matches!(last, GangEffect::Run(run) if *run == command), "{last:?}");
            all.set_status(site, |status| status.leftovers = Some(answer));
        }
        all.pass(1);
        assert!(has_ended(all, site));
    };
    let progress = |all: &Consortium| {
        let ending = all.catalog.job(JOB).unwrap().ending.as_ref().unwrap();
        ending.job_record.progress.mpi.clone().unwrap()
    };
    assert_eq!(all.outcome(), None);
    save(&mut all, 0);
    assert_eq!(
        progress(&all).shortfall.as_deref(),
        Some("its files could not be saved as a whole: b was out of reach for over 30s")
    );
    assert_eq!(progress(&all).leftovers[&gateway("b").site], LeftoversStatus::Awaited);
    // The absent site has stopped its ranks, and keeps their files for another scheduler too.
    all.pass(3600);
    assert!(matches!(all.effects[1].last(), Some((_, GangEffect::Run(GangCommand::Stop)))));
    all.gang_scheduler = GangScheduler::default();
    all.cut_off.clear();
    all.pass(1);
    save(&mut all, 1);
    assert_eq!(progress(&all).leftovers[&gateway("b").site], LeftoversStatus::Saved(list));
    assert!(all.record().saved().any(|blob| blob == list));
}

#[test]
fn a_cancelled_job_saves_its_files_first_even_if_a_site_is_away_for_a_while() {
    for is_cut_off in [false, true] {
        let (mut all, gang) =
            (Consortium::running(), GangId { job: JOB, incarnation: Incarnation(0) });
        all.cut_off.extend(is_cut_off.then_some(1));
        all.catalog.apply(Command::Gang(gang, Step::Cancel));
        all.pass(LIMIT.as_secs() - 5);
        all.cut_off.clear();
        (0..2).for_each(|site| all.set_status(site, |it| it.stopped = true));
        all.list(FileSet::Printed);
        assert_eq!(all.outcome(), None);
        (0..2).for_each(|site| all.set_status(site, |it| it.stored = Some(FileSet::Printed)));
        all.pass(1);
        assert_eq!(all.outcome(), Some(Outcome::Cancelled));
        assert!(all.record().failed.is_some());
    }
}

#[test]
fn a_job_waits_for_its_sites_hours_through_a_change_of_their_leaders() {
    let mut consortium = Consortium::new();
    Arc::make_mut(&mut Arc::make_mut(&mut consortium.tenancy).terms).permits.clear();
    consortium.pass(3 * LIMIT.as_secs());
    consortium.cut_off.insert(1);
    consortium.pass(5);
    consortium.cut_off.clear();
    consortium.pass(5);
    assert_eq!((consortium.outcome(), consortium.launches(0)), (None, vec![]));
    consortium.tenancy = Arc::default();
    consortium.pass(1);
    assert_eq!(consortium.launches(0), [(0, 0)]);
}

#[test]
fn a_job_for_a_site_that_is_lost_or_drained_lets_others_start_and_waits_for_it() {
    for is_drained in [false, true] {
        let mut all = Consortium::running();
        let submit = |all: &mut Consortium, site: &str| {
            let mut spec = JobSpec::clone(&all.catalog.job(JOB).unwrap().spec);
            let Work::Mpi(work) = &mut spec.work else { unreachable!() };
            let work = Arc::make_mut(work);
            (work.ranks, work.sites, spec.name) = (2, vec![gateway(site).site], site.into());
            all.catalog.apply(Command::Submit(Arc::new(spec)));
            all.pass(2);
        };
        let runs = |all: &Consortium| {
            [2, 3].map(|job| all.catalog.job(JobId(job)).unwrap().gang.live().is_some())
        };
        all.draining.extend(is_drained.then(|| gateway("b").site));
        submit(&mut all, "b");
        all.cut_off.extend((!is_drained).then_some(1));
        all.pass(2 * LIMIT.as_secs());
        submit(&mut all, "a");
        assert_eq!(runs(&all), [false, true], "{is_drained}");
        (all.cut_off, all.draining) = Default::default();
        all.pass(2);
        assert_eq!(runs(&all), [true, true], "{is_drained}");
    }
}
