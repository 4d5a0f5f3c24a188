//! `--crop NAME=TYPE:SHAPE:FILE`. The list of boxes travels as one more of the job's files.

use std::{fs, num::NonZeroU64, path::PathBuf};

use gridspan_model::job::{Boxes, Crop, NamedFile, Places, Survey, Tiling};

use super::{Location, job::one};
use crate::Error;

/// A `--crop` whose file of boxes has been read.
#[derive(Clone, Debug)]
pub struct WantedCrop {
    pub name: String,
    pub tiling: Tiling,
    path: PathBuf,
    pub text: Vec<u8>,
}

impl WantedCrop {
    /// Adds the list of boxes to `files`, which must have the array.
    pub(super) fn new(option: &str, files: &mut Vec<(String, Location)>) -> Result<Self, Error> {
        let name = one("--crop", option, |option| {
            let (name, ..) = parse(option)?;
            let has = |name: &str| files.iter().any(|(known, _)| known == name);
            match (has(name), has(&Crop::boxes_file(name))) {
                (false, _) => {
                    Err(format!("no file is named {name}: give it with --broadcast {name}=PATH"))
                }
                (_, true) => Err(format!("{name} is cropped twice")),
                _ => Ok(name.to_owned()),
            }
        })?;
        let crop = Self::read(option)?;
        files.push((Crop::boxes_file(&name), Location { site: None, path: crop.path.clone() }));
        Ok(crop)
    }

    /// Reads the boxes, and does not ask for the array.
    pub(super) fn read(option: &str) -> Result<Self, Error> {
        let (name, tiling, path) = one("--crop", option, |option| {
            let (name, tiling, path) = parse(option)?;
            let path = std::path::absolute(path).map_err(|error| error.to_string())?;
            Ok((name.to_owned(), tiling, path))
        })?;
        let text = fs::read(&path).map_err(|error| Error::in_file(&path, error))?;
        Ok(Self { name, tiling, path, text })
    }

    pub(crate) fn boxes(&self, survey: &Survey) -> Result<Boxes, Error> {
        Boxes::parse(&self.text, &self.tiling.shape, survey.input_chunks())
            .map_err(|why| Error::Invalid(format!("{}: {why}", self.source())))
    }

    /// The option and its file of boxes, for the user.
    pub(super) fn source(&self) -> String {
        format!("--crop {}: {}", self.name, self.path.display())
    }

    pub(super) fn places(&self) -> Result<Places, String> {
        Ok(Places::of_boxes(&Boxes::parse_any_number(&self.text, &self.tiling.shape)?))
    }

    /// Checks it against the job's input and files.
    pub(super) fn describe(&self, survey: &Survey, files: &[NamedFile]) -> Result<Crop, Error> {
        let Self { name, tiling, .. } = self;
        let array = files.iter().find(|file| file.name == *name);
        let bytes = array.map_or(0, |file| file.origin.bytes());
        if bytes != tiling.bytes() {
            return Err(Error::Invalid(format!(
                "--crop {name}: an array of that type and shape has {} bytes, and the file has {bytes}",
                tiling.bytes()
            )));
        }
        Ok(Crop::new(name.clone(), tiling.clone(), &self.boxes(survey)?, &survey.leaf_numbers()))
    }
}

fn parse(option: &str) -> Result<(&str, Tiling, &str), String> {
    const ADVICE: &str = "use NAME=TYPE:SHAPE:FILE, such as model=f32:800x800x400:boxes.txt";
    let (name, rest) = option.split_once('=').ok_or(ADVICE)?;
    let (kind, rest) = rest.split_once(':').ok_or(ADVICE)?;
    let (shape, path) = rest.split_once(':').ok_or(ADVICE)?;
    let cell_bytes = match kind {
        "i8" | "u8" => 1,
        "f16" | "i16" | "u16" => 2,
        "f32" | "i32" | "u32" => 4,
        "f64" | "i64" | "u64" | "c64" => 8,
        "c128" => 16,
        _ => {
            return Err(
                "the type must be f16, f32, f64, c64, c128, or i or u with 8, 16, 32 or 64".into(),
            );
        }
    };
    let sides = shape.split('x').map(|side| side.parse().map(NonZeroU64::get));
    let sides: Vec<u64> = sides
        .collect::<Result<_, _>>()
        .map_err(|_| "give the shape as sizes above zero, such as 800x800x400")?;
    let tiling = Tiling::new(cell_bytes, sides);
    let too_large =
        || format!("an array has at most {} axes, and under a petabyte", Tiling::MOST_AXES);
    tiling.is_sound().then_some((name, tiling, path)).ok_or_else(too_large)
}
