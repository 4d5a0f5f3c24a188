//! Writes a survey and its velocity model, and prints the number of cells in the image.

use anyhow::{Context, Result, bail};
use kirchhoff::{earth, modelling};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::num::NonZeroUsize;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (survey, model, shot_step) = match &arguments[..] {
        [survey, model] => (survey, model, NonZeroUsize::MIN),
        [survey, model, step] => (survey, model, step.parse().context("SHOT_STEP")?),
        _ => bail!("usage: synthesize SURVEY.sgy VELOCITY.bin [SHOT_STEP]"),
    };
    let velocity = earth::velocity();
    fs::write(model, velocity.model_bytes()).with_context(|| format!("writing {model}"))?;
    let mut output =
        BufWriter::new(File::create(survey).with_context(|| format!("writing {survey}"))?);
    let shots = modelling::write_survey(&velocity, shot_step.get(), &mut output)?;
    output.flush()?;
    eprintln!("{shots} shots, {} MB", fs::metadata(survey)?.len() / 1_000_000);
    println!("{}", velocity.values.len());
    Ok(())
}
