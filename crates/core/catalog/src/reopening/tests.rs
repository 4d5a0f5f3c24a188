use gridspan_model::{
    InputDigest,
    job::{Earlier, Keeping, OrderedBy},
    version::ProtocolVersion,
};
use gridspan_protocol::{
    chain::ChainStep,
    recovery::{Inheritance, Resumption},
    series::{Key, Keys, Reuse},
};

use super::*;
use crate::{Command, examples::spec};

const SAVED: Outcome = Outcome::Saved(Blob { digest: Digest([1; 32]), bytes: 1 });

fn end(catalog: &mut Catalog, job: u64, outcome: Outcome) {
    catalog.apply(Command::End {
        job: JobId(job),
        ending: Ending { outcome, job_record: Arc::default() },
    });
}

fn resume(catalog: &mut Catalog, job: u64, spec: Arc<JobSpec>) {
    let inheritance = Arc::new(Inheritance { from: JobId(job), partials: Vec::new() });
    catalog.apply(Command::Resume(Resumption::new(spec, inheritance)));
}

fn outcome(catalog: &Catalog, job: u64) -> Option<Outcome> {
    catalog.jobs[&JobId(job)].ending.clone().map(|ending| ending.outcome)
}

fn kept_job() -> Arc<JobSpec> {
    let (job, rules) = ("kept".into(), <_>::default());
    let keeping = Keeping {
        dataset: 1,
        job,
        traces: None,
        rules,
        stage: None,
        repair: None,
        split: None,
        heard: <_>::default(),
    };
    spec("kept", |work| work.chain.keeping = Some(keeping))
}

/// Job 1 is kept, and job 2 is open.
fn with_a_reader() -> Catalog {
    let mut catalog = Catalog::default();
    catalog.apply(Command::Submit(kept_job()));
    end(&mut catalog, 1, SAVED);
    catalog.apply(Command::Submit(spec("reader", |_| {})));
    catalog
}

#[test]
fn a_failed_repair_fails_its_readers_and_is_tried_again_for_later_ones() {
    let mut catalog = with_a_reader();
    let repair = |lost, reader| {
        Command::Chain(ChainStep::Repair {
            lost: JobId(lost),
            site: "b".parse().unwrap(),
            reader: Some(JobId(reader)),
        })
    };
    catalog.apply(repair(1, 2));
    end(&mut catalog, 3, Outcome::Failed("no input".into()));
    assert_eq!((outcome(&catalog, 3), &catalog.jobs[&JobId(3)].spec), (Some(SAVED), &kept_job()));
    catalog.apply(repair(3, 2));
    assert!(
        matches!(outcome(&catalog, 2), Some(Outcome::Failed(why)) if why.ends_with("no input"))
    );
    catalog.apply(Command::Submit(spec("later", |_| {})));
    catalog.apply(repair(3, 4));
    assert_eq!(outcome(&catalog, 5), None);
}

#[test]
fn a_repair_that_starts_afresh_keeps_the_users_program_unless_her_site_has_replaced_it() {
    use gridspan_model::folder::RawPath;
    use gridspan_protocol::reads::{Report, Rule};

    let (program, table) = (RawPath::new("/apps/filter"), RawPath::new("/apps/speeds"));
    let report = |path, version| {
        let uses = [(Use::of_program(path), (Digest([version; 32]).into(), Rule::Everywhere))];
        Report { uses: uses.into(), ..Report::default() }
    };
    for replaced in [&table, &program] {
        let programs = [(program.clone(), Digest([1; 32]))].into();
        let job = JobSpec { programs, ..JobSpec::clone(&kept_job()) };
        let (home, other) = (job.owner.site, "other".parse().unwrap());
        let mut catalog = Catalog::default();
        catalog.apply(Command::Submit(job.into()));
        catalog.enter_reads(JobId(1), home, report(&table, 1));
        catalog.jobs.reindex();
        end(&mut catalog, 1, SAVED);
        catalog.apply(Command::Chain(ChainStep::Repair {
            lost: JobId(1),
            site: home,
            reader: None,
        }));
        catalog.enter_reads(JobId(2), home, report(replaced, 2));
        catalog.jobs.reindex();
        end(&mut catalog, 2, Outcome::Failed("it has changed".into()));
        catalog.enter_reads(JobId(3), other, report(&program, 2));
        let is_left_out = !catalog.jobs[&JobId(3)].kept.reads.exclusions.is_empty();
        assert_eq!(is_left_out, *replaced == table);
    }
}

#[test]
fn a_log_of_release_0_5_gives_its_jobs_the_numbers_that_they_had() {
    let mut catalog = with_a_reader();
    let step =
        ChainStep::ComputeAgain { lost: JobId(1), site: "b".parse().unwrap(), reader: JobId(2) };
    catalog.apply(Command::Chain(step));
    end(&mut catalog, 3, Outcome::Cancelled);
    resume(&mut catalog, 3, kept_job());
    assert_eq!(catalog.next_job(), JobId(5));
}

#[test]
fn the_exporting_site_becomes_the_reserve_of_a_stage_of_release_0_5() {
    use gridspan_model::job::{Split, Stage};

    let [staying, leaving] = ["stays", "leaves"].map(|name| name.parse().unwrap());
    let stage = Stage::new([staying, leaving].into(), Vec::new(), Split::File);
    let mut spec = kept_job();
    let work = crate::chains::work_of(&mut spec);
    let exporter = work.survey.holders().next().unwrap();
    work.chain.keeping.as_mut().unwrap().stage =
        Some(Stage { copies: 0, on_gateways: [].into(), ..stage });
    let mut catalog = Catalog::default();
    catalog.apply(Command::Submit(spec));
    end(&mut catalog, 1, SAVED);
    for site in [staying, leaving] {
        catalog.apply(Command::Chain(ChainStep::LeaveNodes { job: JobId(1), site }));
    }
    let stage = catalog.jobs[&JobId(1)].stage().unwrap();
    assert_eq!(stage.present_holders(|_| false, |_| false), [staying, leaving].into());
    assert_eq!(
        stage.present_holders(|site| site == leaving, |_| false),
        [staying, exporter].into()
    );
}

#[test]
fn a_series_has_an_earlier_releases_order_until_one_of_its_jobs_states_another() {
    let mut catalog = Catalog::default();
    for (job, by) in [(1, OrderedBy::Unstated), (2, OrderedBy::Survey)] {
        let spec = spec(&job.to_string(), |work| {
            work.series = Some("night".into());
            work.survey.order.by = by;
        });
        let keys = Some(Arc::new(Keys { chunks: 10, blocks: Vec::new(), trusts_stamps: true }));
        let reuse = Reuse { keys, inheritance: None, file_digests: <_>::default() };
        catalog.apply(Command::SubmitToSeries(spec.clone(), reuse));
        end(&mut catalog, job, SAVED);
        catalog.apply(Command::TakeOverAt(ProtocolVersion::NEWEST, Vec::new()));
        assert_eq!(catalog.has_unstated_order(spec.owner, "night"), job == 1);
        assert!(!catalog.has_unstated_order(spec.owner, "another"));
    }
}

#[test]
fn a_series_keeps_its_keys_only_while_its_job_allows_no_more() {
    for allows_more in [false, true] {
        let mut catalog = Catalog::default();
        let job = |site_builds| {
            spec("monday", |work| {
                work.series = Some("night".into());
                work.acceptance.allowed.site_builds = site_builds;
            })
        };
        let setting = InputDigest::of_all(&[Digest([1; 32])]);
        let keys = Arc::new(Keys::of(&[Key { setting, stamp: setting }; 10], false));
        let reuse =
            Reuse { keys: Some(keys.clone()), inheritance: None, file_digests: <_>::default() };
        catalog.apply(Command::SubmitToSeries(job(false), reuse));
        end(&mut catalog, 1, Outcome::Cancelled);
        resume(&mut catalog, 1, job(allows_more));
        end(&mut catalog, 2, SAVED);
        let offered = catalog.series(job(false).owner, "night");
        assert_eq!(offered.iter().any(|earlier| earlier.keys == keys), !allows_more);
    }
}

#[test]
fn a_waiting_job_fails_before_it_outgrows_a_message() {
    for (sources, fails) in [(1000, false), (100_000, true)] {
        let mut catalog = Catalog::default();
        let source = |dataset| (("x".repeat(128), dataset), Digest([0; 32]));
        catalog.apply(Command::Submit(spec("wide", |work| {
            work.survey.lineage = (0..sources).map(source).collect()
        })));
        catalog.apply(Command::Submit(spec("reader", |work| {
            work.survey.earlier =
                vec![Earlier { job: "wide".into(), result: None, submission: None, made: None }];
            work.chain.is_waiting = true;
        })));
        end(&mut catalog, 1, SAVED);
        assert_eq!(outcome(&catalog, 2).is_some(), fails);
    }
}

#[test]
fn work_is_resumed_with_the_digest_of_a_model_that_was_read_only_in_part() {
    let mut catalog = with_a_reader();
    end(&mut catalog, 2, Outcome::Cancelled);
    let partials = vec![(gridspan_model::PartialId::leaf(0), InputDigest::default())];
    let resumption = Resumption {
        spec: spec("reader", |_| {}),
        inheritance: Arc::new(Inheritance { from: JobId(2), partials }),
        file_digests: [(gridspan_model::FileId(0), Digest([1; 32]))].into(),
    };
    catalog.apply(Command::Resume(resumption.clone()));
    assert_eq!(catalog.jobs[&JobId(3)].kept.file_digests, resumption.file_digests);
}

fn inherit_one_chunk(catalog: &mut Catalog, from: u64) {
    let partials = vec![(gridspan_model::PartialId::leaf(0), InputDigest::default())];
    let inheritance = Arc::new(Inheritance { from: JobId(from), partials });
    catalog.apply(Command::Resume(Resumption::new(spec("reader", |_| {}), inheritance)));
}

fn inherited(catalog: &Catalog, job: u64) -> usize {
    catalog.jobs[&JobId(job)]
        .kept
        .inheritance
        .as_ref()
        .map_or(0, |inheritance| inheritance.partials.len())
}

#[test]
fn a_job_that_stops_at_once_keeps_its_inheritance_until_it_is_salvaged() {
    let mut catalog = with_a_reader();
    end(&mut catalog, 2, Outcome::Cancelled);
    inherit_one_chunk(&mut catalog, 2);
    end(&mut catalog, 3, Outcome::Cancelled);
    assert_eq!(inherited(&catalog, 3), 1);
    catalog.apply(Command::Salvaged { job: JobId(3), chunks: 1 });
    assert_eq!(inherited(&catalog, 3), 0);
}

#[test]
fn no_work_of_release_0_5_is_taken_over() {
    use gridspan_model::version::ProtocolVersion;

    let mut catalog = with_a_reader();
    catalog.last_break = Some(ProtocolVersion(5));
    end(&mut catalog, 2, Outcome::Cancelled);
    catalog.apply(Command::TakeOverAt(ProtocolVersion(6), Vec::new()));
    inherit_one_chunk(&mut catalog, 2);
    assert_eq!(inherited(&catalog, 3), 0);
    let repair = ChainStep::Repair { lost: JobId(1), site: "b".parse().unwrap(), reader: None };
    catalog.apply(Command::Chain(repair));
    assert_eq!(catalog.jobs[&JobId(5)].spec, kept_job());
}

#[test]
fn a_step_that_has_become_a_job_ends_with_its_lease() {
    let mut catalog = Catalog::default();
    for (name, step_of) in [("lease", None), ("step", Some(JobId(1))), ("other", None)] {
        let job =
            JobSpec { is_lease: name == "lease", step_of, ..JobSpec::clone(&spec(name, |_| {})) };
        catalog.apply(Command::Submit(job.into()));
    }
    end(&mut catalog, 1, Outcome::Cancelled);
    assert_eq!([2, 3].map(|job| outcome(&catalog, job)), [Some(Outcome::Cancelled), None]);
}

#[test]
fn a_job_that_waits_again_needs_only_its_own_part_of_another_jobs_results() {
    use gridspan_model::job::{Made, NamedFile, Origin};
    let [whole, part] =
        [8, 4].map(|bytes| Blob { digest: Digest([bytes; 32]), bytes: bytes.into() });
    for (file, is_needed) in [(Blob::STAND_IN, true), (part, false)] {
        let reader = spec("reader", |work| {
            let (number, lineage) = (JobId(1), <_>::default());
            let made = Some(Made { number, blob: whole, range: 0..4, keeping: None, lineage });
            let result = Some("gradient".into());
            let step = Earlier { job: "step".into(), result, submission: None, made };
            work.chain.files.insert("model".into(), step);
            work.files.push(NamedFile::new("model".into(), Origin::Uploaded(file)));
            work.wait_again();
        });
        assert_eq!(reader.work.uploads().contains(&whole), is_needed);
    }
}
