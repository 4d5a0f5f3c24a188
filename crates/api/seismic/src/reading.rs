//! Chooses among the ways in which a SEG-Y file's headers say that it can be read.
//!
//! Writers leave junk in spare bytes, and editors change a trace's length in one header and not in
//! the other. So each reading is followed for a few traces. It is borne out if it leads from one
//! trace header to another like it, which samples do not do by chance.

use std::cmp::Reverse;
use std::io::{Read, Seek};

use crate::Error;
use crate::traces::{Sampling, Shape, TRACE_HEADER_BYTES, Traces};

/// Few enough that the choice can be made again for each chunk that is read.
const TRACES_FOLLOWED: u64 = 16;

/// Whether a reading's last trace ends where the file's traces do.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fit {
    No,
    /// The traces vary in length, and only the first have been followed.
    SoFar,
    Whole,
}

/// What was found by following one reading.
struct Trial {
    shape: Shape,
    fit: Fit,
    first: Option<Sampling>,
    /// Where the second trace begins, if there is one.
    second_offset: Option<u64>,
    /// Every header that was met is like the first.
    is_steady: bool,
}

impl Trial {
    fn follow(file: &mut (impl Read + Seek), shape: Shape) -> Result<Self, Error> {
        let mut trial =
            Self { shape, fit: Fit::SoFar, first: None, second_offset: None, is_steady: true };
        let mut traces = Traces::of_shape(file, shape, 2 * TRACE_HEADER_BYTES)?;
        let mut has_strayed = false;
        for _ in 0..TRACES_FOLLOWED {
            let trace = match traces.next() {
                Ok(Some(trace)) => trace,
                Err(Error::Io(error)) => return Err(error.into()),
                end => {
                    trial.fit = if end.is_ok() { Fit::Whole } else { Fit::No };
                    break;
                }
            };
            let own = Sampling::of(shape.order, trace.headers);
            let first = *trial.first.get_or_insert(own);
            let differs_in_length_only =
                own.interval == first.interval && own.interval != 0 && own.samples != 0;
            trial.is_steady &= own == first || !shape.fixed_length && differs_in_length_only;
            has_strayed |= !shape.recognises(own, first);
            if trace.number == 2 {
                trial.second_offset = Some(trace.offset);
            }
            if shape.fixed_length && !shape.uncounted_trailers {
                let divides = (shape.end - shape.first_trace).is_multiple_of(trace.bytes);
                trial.fit = if divides { Fit::Whole } else { Fit::No };
            }
        }
        // If the words are junk from the first trace on, they can show nothing about later ones.
        let is_telling =
            |first: &Sampling| trial.is_steady || shape.recognises(*first, Sampling::BLANK);
        trial.shape.first_sampling =
            trial.first.filter(|first| shape.fixed_length && is_telling(first));
        if has_strayed && trial.shape.first_sampling.is_some() {
            trial.fit = Fit::No;
        }
        Ok(trial)
    }

    fn is_borne_out(&self) -> bool {
        self.is_steady && self.second_offset.is_some() && self.first != Some(Sampling::BLANK)
    }

    /// Whether the first trace's header gives another length than the binary header does.
    fn is_disputed(&self) -> bool {
        self.first.is_some_and(|first| ![0, self.shape.samples].contains(&first.samples))
    }
}

/// `readings` begins with the one that the standard prescribes. `None` if the file fits none.
pub(crate) fn choose(
    file: &mut (impl Read + Seek),
    readings: &[Shape],
) -> Result<Option<Shape>, Error> {
    let standard = Trial::follow(file, readings[0])?;
    if standard.is_borne_out() && standard.fit != Fit::No && !standard.is_disputed() {
        return Ok(Some(standard.shape));
    }
    let mut trials = vec![standard];
    for &shape in &readings[1..] {
        trials.push(Trial::follow(file, shape)?);
    }
    // Of two readings that lead from header to header, the one with longer steps has skipped some.
    let borne_out = trials.iter().filter(|trial| trial.is_borne_out());
    let rank = |trial: &&Trial| (trial.second_offset, Reverse(trial.fit != Fit::No));
    if let Some(trial) = borne_out.min_by_key(rank) {
        return Ok(Some(trial.shape));
    }
    // The file has a single trace, or its trace headers say nothing. Only its size can tell.
    let (standard, others) = trials.split_first().expect("the standard's reading was followed");
    let mut fitting = others.iter().filter(|trial| trial.is_steady && trial.fit == Fit::Whole);
    let (chosen, rival) = if standard.fit == Fit::No {
        let Some(chosen) = fitting.next() else { return Ok(None) };
        (chosen, fitting.find(|other| other.second_offset != chosen.second_offset))
    } else {
        (standard, fitting.find(|other| other.shape.first_trace != standard.shape.first_trace))
    };
    match rival {
        None => Ok(Some(chosen.shape)),
        Some(rival) => Err(Error::TwoReadings(chosen.shape.to_string(), rival.shape.to_string())),
    }
}

/// The standard's reading of a file that fits none, so that a walk can say where it goes wrong.
pub(crate) fn despite_misfit(file: &mut (impl Read + Seek), shape: Shape) -> Result<Shape, Error> {
    Ok(Trial::follow(file, shape)?.shape)
}
