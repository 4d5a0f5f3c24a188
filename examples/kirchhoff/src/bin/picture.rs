//! Draws an image, and fails unless its reflectors are where the model put them.

use anyhow::{Context, Result, bail, ensure};
use kirchhoff::verify::{Fit, TOLERANCE_M};
use kirchhoff::{earth::REFLECTORS, grid::Grid, plot};
use std::{fs::File, path::PathBuf};

fn main() -> Result<()> {
    let arguments: Vec<PathBuf> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    let [model, image, picture] = &arguments[..] else {
        bail!("usage: picture VELOCITY.bin IMAGE.bin PICTURE.png");
    };
    let velocity = Grid::read_model(model)?;
    let image = velocity.read_image(image)?;
    let output = File::create(picture).with_context(|| format!("writing {}", picture.display()))?;
    plot::write_png(&velocity, &image, output)?;

    let mut misplaced = 0;
    for reflector in &REFLECTORS {
        let fit = Fit::measure(&image, reflector);
        let verdict = if fit.is_good() { "in place" } else { "WRONG" };
        println!(
            "{:18} {verdict}: off by {:.0} m at most, and {:.1} times the RMS amplitude at least",
            reflector.name, fit.error_m, fit.contrast
        );
        misplaced += usize::from(!fit.is_good());
    }
    ensure!(
        misplaced == 0,
        "{misplaced} reflectors are faint or over {TOLERANCE_M} m out of place"
    );
    Ok(())
}
