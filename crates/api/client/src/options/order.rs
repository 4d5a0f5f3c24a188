//! `--place FILE` and `--order place|survey`.

use std::{cmp::Reverse, fs};

use gridspan_model::{
    ChunkSet,
    job::{Order, OrderedBy, Output, Places, Split},
};

use super::{JobOptions, crop::WantedCrop, job::one};
use crate::Error;

/// The order of a job's leaves, as far as it is known before the input is listed.
#[derive(Clone, Debug, Default)]
pub struct WantedOrder {
    pub order: Order,
    /// The user gave neither option, so a job or a series of an earlier release keeps its own order.
    is_implied: bool,
    /// The file that has a line for each chunk, if the places are from one.
    lines: Option<Lines>,
}

#[derive(Clone, Debug)]
struct Lines {
    /// The option and the file, for the user.
    source: String,
    /// What each line is.
    things: &'static str,
    count: u64,
}

impl WantedOrder {
    /// For a survey that has been given this order before.
    pub fn recorded(order: Order) -> Self {
        Self { order, ..Self::default() }
    }

    /// `output` is `None` for a survey that is only staged.
    pub(super) fn new(
        options: &JobOptions,
        output: Option<&Output>,
        crops: &[WantedCrop],
        chosen: Option<&ChunkSet>,
    ) -> Result<Self, Error> {
        let asks_for_place = |word| match word {
            "place" => Ok(true),
            "survey" => Ok(false),
            _ => Err("use place or survey".into()),
        };
        let asked = options.order.as_deref();
        let asked = asked.map(|word| one("--order", word, |_| asks_for_place(word))).transpose()?;
        if asked == Some(true) && output.is_some_and(|output| output.sections().is_none()) {
            let why = "--order place: only cells are combined by place. Concatenations and traces keep the survey's order";
            return Err(Error::Invalid(why.into()));
        }
        let is_usual = match output {
            Some(output) => output.has_windows(),
            None if options.reduce.is_none() && options.result.is_empty() => {
                options.place.is_some() || !crops.is_empty()
            }
            None => options.windows || options.boxes,
        };
        let is_by_place = asked.unwrap_or(is_usual);
        let split = options.split.as_deref().and_then(|split| super::values::split(split).ok());
        // The split of a stage is known only later.
        let may_have_traces = match split {
            Some(split) => has_traces(&split),
            None => !options.input.is_empty(),
        };
        let given = given_places(options, if is_by_place { crops } else { &[] })?;
        let order = match &given {
            _ if !is_by_place => Order::plain(OrderedBy::Survey),
            Some((places, _)) => Order::along(places, chosen, OrderedBy::GivenPlaces),
            None if may_have_traces => Order::plain(OrderedBy::Midpoints),
            None if asked.is_some() => return Err(no_places()),
            None => Order::plain(OrderedBy::Survey),
        };
        let is_implied = asked.is_none() && options.place.is_none();
        Ok(Self { order, is_implied, lines: given.map(|(_, lines)| lines) })
    }

    /// For when the job has taken the split of the stage that it reads.
    pub(crate) fn fit_split(&mut self, split: &Split) -> Result<(), Error> {
        if self.order.by == OrderedBy::Midpoints && !has_traces(split) {
            self.is_implied.then_some(()).ok_or_else(no_places)?;
            self.order = Order::plain(OrderedBy::Survey);
        }
        Ok(())
    }

    /// The order to compare with that of an `existing` job, whose input can no longer be listed.
    pub(crate) fn beside(&self, existing: &Order) -> Order {
        let are_midpoints =
            [&self.order, existing].iter().all(|order| order.by == OrderedBy::Midpoints);
        if are_midpoints { existing } else { &self.order }.clone()
    }

    /// Whether it is by place only because that is the default.
    pub(crate) fn may_give_way(&self) -> bool {
        self.is_implied && self.order.by != OrderedBy::Survey
    }

    /// Whether it fits only an input of a certain number of chunks.
    pub(crate) fn has_lines(&self) -> bool {
        self.lines.is_some()
    }

    /// Refuses places that are not one for each of an input's `chunks`.
    pub(crate) fn require_lines(&self, chunks: u64) -> Result<(), Error> {
        match &self.lines {
            Some(Lines { source, things, count }) if *count != chunks => {
                Err(Error::Invalid(format!(
                    "{source}: it has {count} {things}, and the input has {chunks} chunks: give a line for each"
                )))
            }
            _ => Ok(()),
        }
    }
}

/// Those of `--place`, or else those of the largest of the cropped arrays.
fn given_places(
    options: &JobOptions,
    crops: &[WantedCrop],
) -> Result<Option<(Places, Lines)>, Error> {
    let largest = crops.iter().min_by_key(|crop| (Reverse(crop.tiling.bytes()), &crop.name));
    let (source, things, places) = match (&options.place, largest) {
        (Some(path), _) => {
            let text = fs::read(path).map_err(|error| error.to_string());
            let places = text.and_then(|text| Places::parse(&text));
            (format!("--place {}", path.display()), "places", places)
        }
        (None, Some(crop)) => (crop.source(), "boxes", crop.places()),
        (None, None) => return Ok(None),
    };
    let places = places.map_err(|why| Error::Invalid(format!("{source}: {why}")))?;
    let lines = Lines { source, things, count: places.count() };
    Ok(Some((places, lines)))
}

fn has_traces(split: &Split) -> bool {
    matches!(split, Split::Gathers(..) | Split::Traces(_))
}

fn no_places() -> Error {
    let why = "--order place: the chunks' places are not known: give --place or --crop, or split by traces";
    Error::Invalid(why.into())
}
