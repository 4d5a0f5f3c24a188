//! The three programs, run one after another as a user would.

use kirchhoff::{earth, grid::Grid};
use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

/// Migrates the survey with this velocity, and returns whether `picture` accepts the image.
fn is_imaged(folder: &Path, velocity: &Grid) -> bool {
    fs::write(folder.join("trial.bin"), velocity.model_bytes()).unwrap();
    let mut migrate = Command::new(env!("CARGO_BIN_EXE_migrate"));
    migrate.current_dir(folder).arg("vfile=trial.bin");
    migrate.stdin(File::open(folder.join("survey.sgy")).unwrap());
    migrate.stdout(File::create(folder.join("image.bin")).unwrap());
    assert!(migrate.status().unwrap().success());
    let mut picture = Command::new(env!("CARGO_BIN_EXE_picture"));
    picture.current_dir(folder).args(["velocity.bin", "image.bin", "image.png"]);
    picture.status().unwrap().success()
}

#[test]
fn the_right_velocity_puts_the_reflectors_in_place_and_a_nearly_right_one_does_not() {
    let folder = tempfile::tempdir().unwrap();
    let mut synthesize = Command::new(env!("CARGO_BIN_EXE_synthesize"));
    synthesize.current_dir(&folder).args(["survey.sgy", "velocity.bin", "8"]);
    assert!(synthesize.status().unwrap().success());
    let truth = earth::velocity();
    assert!(is_imaged(folder.path(), &truth));
    assert!(!is_imaged(folder.path(), &truth.like(|x, z| 1.01 * truth.at(x, z))));
}
