//! An `--incremental` series whose survey and cropped model change, while its kept blocks are
//! damaged and lost.

use std::fs;

use anyhow::{Result, ensure};

use crate::{
    job::{Survey, TestJob},
    phase::HOME,
    trial::Trial,
};

const CHUNKS: usize = 48;
const CELLS: usize = 512;

/// Changes a quarter of the chunks, and runs a job with a fault in its course. Returns how many
/// chunks it reused.
fn run(trial: &Trial, survey: &mut Survey, fault: &str) -> Result<u64> {
    survey.rewrites += 1;
    let (user, model) = (trial.user(HOME), format!("{}.model", survey.name));
    let spec = TestJob {
        kernel: "sleep 0.1; [ $((GRIDSPAN_CHUNK % 2)) = 0 ] && exec cat; exec cat {model}".into(),
        model: Some(model.clone()),
        survey: Some(survey.clone()),
        ..TestJob::new(&trial.new_id("series"), CHUNKS, Some(CELLS), 0.0)
    };
    for (file, unread) in [(&survey.name, 1), (&model, 0)] {
        let mut bytes = spec.job().input_for_cat();
        bytes.chunks_mut(8 * CELLS).skip(unread).step_by(2).for_each(|chunk| chunk.fill(0));
        fs::write(user.folder.join(file), bytes)?;
    }
    user.announce(&spec)?;
    user.submit_until_accepted(&spec)?;
    if !fault.is_empty() {
        trial.inject(&format!("do = 'kill', {fault}, for_s = 0.2"))?;
    }
    user.settle(&spec.id)?;
    trial.heal()?;
    Ok(user.report(&["status", &spec.id])?["reused"].as_u64().unwrap_or(0))
}

pub fn a_series_reuses_only_what_is_unchanged_whatever_is_lost(trial: &Trial) -> Result<()> {
    let mut survey = Survey { name: trial.new_id("line"), rewrites: 0, is_series: true };
    let boxes = (0..CHUNKS).map(|chunk| format!("{chunk}:{},0:{CELLS}\n", chunk + 1));
    fs::write(
        trial.user(HOME).folder.join(format!("{}.boxes", survey.name)),
        String::from_iter(boxes),
    )?;
    run(trial, &mut survey, "")?;
    trial.lab.snapshot()?;
    let mut reused = 0;
    for fault in [
        "",
        "what = 'leader', site = 'a'",
        "what = 'replica', site = 'b', disk = 'old'",
        "what = 'replica', site = 'c', disk = 'corrupt'",
        "what = 'scheduler'",
    ] {
        reused += run(trial, &mut survey, fault)?;
    }
    ensure!(reused > 0, "nothing was reused");
    Ok(())
}
