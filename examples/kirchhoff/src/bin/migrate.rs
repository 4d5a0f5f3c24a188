//! Migrates the SEG-Y shots on standard input, and writes the whole image to standard output.

use anyhow::{Context, Result};
use kirchhoff::{grid::Grid, migration};
use std::io::{Write, stdin, stdout};
use std::path::Path;

fn main() -> Result<()> {
    let argument = std::env::args().nth(1).unwrap_or_default();
    let model = argument.strip_prefix("vfile=");
    let model = model.context("usage: migrate vfile=VELOCITY.bin < SHOTS.sgy > IMAGE.bin")?;
    let image = migration::migrate(&Grid::read_model(Path::new(model))?, stdin().lock())?;
    stdout().write_all(&image.image_bytes())?;
    Ok(stdout().flush()?)
}
