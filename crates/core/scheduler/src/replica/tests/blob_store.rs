//! What the scrubber keeps, repairs and drops.

use gridspan_catalog::{Catalog, Command, Ending};
use gridspan_model::{
    Digest, JobId,
    job::{Blob, NamedFile, Origin},
    status::Outcome,
};

use super::*;
use crate::replica::scrubber::{self, Scrubber};

const RESULT: Blob = Blob { digest: Digest([1; 32]), bytes: 1000 };

/// The scrubber's effects over some seconds, without its scrubs, which all pass.
fn repairs(
    scrubber: &mut Scrubber,
    now: &mut Time,
    seconds: u64,
    in_touch: bool,
) -> Vec<scrubber::Effect> {
    let (end, mut repairs) = (*now + Duration::from_secs(seconds), Vec::new());
    while *now < end {
        *now = *now + TICK;
        scrubber.advance(*now, in_touch);
        while let Some(effect) = scrubber.poll() {
            match effect {
                scrubber::Effect::Scrub(blob) => {
                    scrubber.handle(*now, scrubber::Event::Scrubbed(blob))
                }
                other => repairs.push(other),
            }
        }
    }
    repairs
}

#[test]
fn a_result_is_kept_and_repaired_for_as_long_as_its_job_is() {
    let (mut scrubber, mut catalog, mut now) =
        (Scrubber::default(), Catalog::default(), Time::default());
    catalog.apply(Command::Submit(spec("night", |_| {})));
    scrubber.follow(now, &catalog, 1);
    scrubber.made(now, JobId(1), RESULT);
    assert_eq!(repairs(&mut scrubber, &mut now, 3600, true), []);

    let ending = Ending { outcome: Outcome::Saved(RESULT), job_record: Arc::default() };
    catalog.apply(Command::End { job: JobId(1), ending });
    scrubber.follow(now, &catalog, 2);
    assert_eq!(repairs(&mut scrubber, &mut now, 3600, true), []);

    scrubber.handle(now, scrubber::Event::Lost(RESULT));
    for sound in [false, true] {
        assert_eq!(scrubber.report().stored_through, 0);
        assert_eq!(repairs(&mut scrubber, &mut now, 10, true), [scrubber::Effect::Repair(RESULT)]);
        scrubber.handle(now, scrubber::Event::Repaired { blob: RESULT, sound });
    }

    assert_eq!(scrubber.report().stored_through, 2);

    catalog.apply(Command::Remove(JobId(1)));
    scrubber.follow(now, &catalog, 3);
    assert_eq!(repairs(&mut scrubber, &mut now, 3600, false), []);
    assert_eq!(repairs(&mut scrubber, &mut now, 10, true), [scrubber::Effect::Drop(RESULT)]);
}

#[test]
fn an_upload_outlasts_its_job_until_its_user_has_run_several_more() {
    let (mut scrubber, mut catalog, mut now) =
        (Scrubber::default(), Catalog::default(), Time::default());
    let software = Blob { digest: Digest([2; 32]), bytes: 1000 };
    let file = NamedFile::new("software".into(), Origin::Uploaded(software));
    catalog.apply(Command::Submit(spec("night", |work| work.files.push(file))));
    scrubber.handle(now, scrubber::Event::Leased(software, scrubber::UPLOAD_LEASE));
    let ending = Ending { outcome: Outcome::Saved(RESULT), job_record: Arc::default() };
    catalog.apply(Command::End { job: JobId(1), ending });
    scrubber.made(now, JobId(1), RESULT);
    for later in 1..=4 {
        scrubber.follow(now, &catalog, later);
        assert_eq!(repairs(&mut scrubber, &mut now, 3600, true), []);
        catalog.apply(Command::Submit(spec(&format!("later{later}"), |_| {})));
    }
    scrubber.follow(now, &catalog, 5);
    assert_eq!(repairs(&mut scrubber, &mut now, 10, true), [scrubber::Effect::Drop(software)]);
}

#[test]
fn the_list_of_a_jobs_inputs_is_spared_until_the_job_is_removed() {
    let (mut catalog, list) = (Catalog::default(), Blob { digest: Digest([2; 32]), bytes: 9000 });
    catalog.apply(Command::Submit(spec("night", |work| {
        (work.survey.manifest.blob, work.survey.manifest.inline) = (list, None);
    })));
    let ending = Ending { outcome: Outcome::Saved(RESULT), job_record: Arc::default() };
    catalog.apply(Command::End { job: JobId(1), ending });
    for later in 1..=9 {
        catalog.apply(Command::Submit(spec(&format!("later{later}"), |_| {})));
    }
    assert!(catalog.reusable_uploads().contains(&list));
    catalog.apply(Command::Remove(JobId(1)));
    assert!(!catalog.reusable_uploads().contains(&list));
}

#[test]
fn a_result_that_was_found_at_a_start_goes_with_its_job() {
    let mut scrubber = Scrubber::default();
    let mut catalog = Catalog::default();
    let mut now = Time::default();
    let upload = Blob { digest: Digest([2; 32]), bytes: 1000 };
    [RESULT, upload]
        .into_iter()
        .for_each(|blob| scrubber.handle(now, scrubber::Event::Found(blob)));
    catalog.apply(Command::Submit(spec("night", |_| {})));
    let ending = Ending { outcome: Outcome::Saved(RESULT), job_record: Arc::default() };
    catalog.apply(Command::End { job: JobId(1), ending });
    scrubber.follow(now, &catalog, 2);
    assert_eq!(repairs(&mut scrubber, &mut now, 10, true), []);
    catalog.apply(Command::Remove(JobId(1)));
    scrubber.follow(now, &catalog, 3);
    assert_eq!(repairs(&mut scrubber, &mut now, 10, true), [scrubber::Effect::Drop(RESULT)]);
}

/// The copies that a scrubber rereads in each minute, after it has been given these.
fn scrubs_by_minute(blobs: &[Blob], minutes: u64) -> Vec<Vec<Blob>> {
    let mut scrubber = Scrubber::default();
    let mut now = Time::default();
    blobs.iter().for_each(|&blob| scrubber.made(now, JobId(1), blob));
    let mut scrubs = Vec::new();
    for minute in 1..=minutes {
        let mut read = Vec::new();
        while now < Time::default() + Duration::from_secs(60 * minute) {
            now = now + TICK;
            scrubber.advance(now, true);
            while let Some(scrubber::Effect::Scrub(blob)) = scrubber.poll() {
                scrubber.handle(now, scrubber::Event::Scrubbed(blob));
                read.push(blob);
            }
        }
        scrubs.push(read);
    }
    scrubs
}

#[test]
fn new_copies_are_reread_every_minute_and_old_ones_at_the_rounds_rate() {
    let blobs = [1, 2, 3, 4, 5, 6].map(|n| Blob { digest: Digest([n; 32]), bytes: 64 << 20 });
    let scrubs = scrubs_by_minute(&blobs, 20);
    assert!(scrubs[..10].iter().all(|read| blobs.iter().all(|blob| read.contains(blob))));
    assert!(scrubs[10..].iter().all(|read| read.len() <= 2));
    assert!(blobs.iter().all(|blob| scrubs[10..].concat().contains(blob)));
}

#[test]
fn many_new_copies_or_a_large_one_do_not_keep_the_disk_busy() {
    let many = Vec::from_iter((0..100).map(|n| Blob { digest: Digest([n; 32]), bytes: 64 << 20 }));
    assert!(scrubs_by_minute(&many, 10).iter().all(|read| read.len() <= 17));
    let large = Blob { bytes: 2 << 30, ..RESULT };
    assert_eq!(scrubs_by_minute(&[large], 10).concat(), [large]);
}
