//! One survey is run again and again, while it is rewritten through a mapping and the caches fail.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    sync::atomic::Ordering::Relaxed,
};

use anyhow::{Context, Result, ensure};
use gridspan_model::{Role, workload::Disk};
use gridspan_nemesis::Fault;
use memmap2::MmapMut;

use super::disks;
use crate::{
    job::{Survey, TestJob},
    phase::HOME,
    trial::Trial,
    wait_until,
};

const CHUNKS: usize = 96;
/// The smallest chunks that are cached.
const CELLS: usize = 512;

/// A file that stays mapped, so that writing to it need not change its stamp.
struct Series<'a> {
    trial: &'a Trial,
    survey: Survey,
    mapping: MmapMut,
}

impl<'a> Series<'a> {
    fn new(trial: &'a Trial) -> Result<Self> {
        let survey = Survey { name: trial.new_id("survey"), rewrites: 0, is_series: false };
        let file = File::create_new(trial.user(HOME).folder.join(&survey.name))?;
        file.set_len((CHUNKS * CELLS * 8) as u64)?;
        // SAFETY: nobody else writes to the file, or changes its length.
        Ok(Self { trial, survey, mapping: unsafe { MmapMut::map_mut(&file) }? })
    }

    fn warm_up(&mut self) -> Result<()> {
        wait_until("a site has cached some chunks", || {
            self.run(|| Ok(()))?;
            Ok(!objects(self.trial)?.is_empty())
        })
    }

    /// Rewrites a quarter of the chunks, and runs a job with a fault in its course.
    fn run(&mut self, fault: impl FnOnce() -> Result<()>) -> Result<()> {
        self.survey.rewrites += 1;
        let plain = TestJob::new(&self.trial.new_id("again"), CHUNKS, Some(CELLS), 0.1);
        let (spec, user) =
            (TestJob { survey: Some(self.survey.clone()), ..plain }, self.trial.user(HOME));
        self.mapping.copy_from_slice(&spec.job().input_for_cat());
        self.trial.count(Fault::RewriteSurvey);
        user.announce(&spec)?;
        user.submit_until_accepted(&spec)?;
        fault()?;
        user.settle(&spec.id)
    }
}

fn objects(trial: &Trial) -> Result<Vec<PathBuf>> {
    let report = trial.user(HOME).report(&["cache"])?;
    let sites = report["sites"].as_array().context("`gridspan cache` lists no sites")?;
    let holders = sites.iter().filter(|site| site["chunks"].as_u64() > Some(0));
    let disks = holders.flat_map(|site| site["disks"].as_array()).flatten();
    let folders =
        disks.flat_map(|disk| disk["folder"].as_str()).map(|it| Path::new(it).join("objects"));
    let files = folders.flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path());
    Ok(files.collect())
}

pub fn caches_rot_vanish_and_come_back_old(trial: &Trial) -> Result<()> {
    let mut series = Series::new(trial)?;
    series.warm_up()?;
    series.run(|| Ok(()))?;
    type Damage = fn(&Path) -> std::io::Result<()>;
    let damages: [(Fault, Damage); 2] = [
        (Fault::RotCache, |object| fs::write(object, [7; CELLS * 8])),
        (Fault::BadCache(Disk::Empty), |object| fs::remove_file(object)),
    ];
    for (fault, damage) in damages {
        series.warm_up()?;
        let victims = objects(trial)?;
        ensure!(victims.iter().step_by(2).filter(|it| damage(it).is_ok()).count() > 0, "it missed");
        trial.count(fault);
        series.run(|| {
            // One that the job has just replaced needs no damage.
            victims.iter().for_each(|object| drop(damage(object)));
            Ok(())
        })?;
    }
    for disk in ["old", "corrupt", "empty"] {
        trial.lab.snapshot()?;
        series.warm_up()?;
        series.run(|| {
            ["what = 'gateway', site = 'b'", "what = 'leader', site = 'c'"].iter().try_for_each(
                |whom| {
                    trial
                        .inject(&format!("do = 'kill', {whom}, for_s = 0.2, disk = '{disk}'"))
                        .map(drop)
                },
            )
        })?;
        trial.heal()?;
    }
    series.run(|| Ok(()))
}

pub fn full_disks_empty_the_caches_and_change_no_answer(trial: &Trial) -> Result<()> {
    trial.may_crash.store(true, Relaxed);
    let used = || {
        let report = trial.user(HOME).report(&["cache"])?;
        let sites = report["sites"].as_array().context("`gridspan cache` lists no sites")?;
        anyhow::Ok(sites.iter().flat_map(|site| site["bytes"].as_u64()).sum::<u64>())
    };
    let (mut series, gateways) = (Series::new(trial)?, trial.hosts(Role::Gateway));
    wait_until("some chunks are cached", || series.run(|| Ok(())).and_then(|()| Ok(used()? > 0)))?;
    series.run(|| disks::fill(trial, &gateways))?;
    wait_until("the caches have given way", || Ok(used()? == 0))?;
    disks::fill(trial, &gateways)?;
    series.run(|| Ok(()))?;
    disks::make_room(trial, &gateways)?;
    wait_until("chunks are cached again", || series.run(|| Ok(())).and_then(|()| Ok(used()? > 0)))
}
