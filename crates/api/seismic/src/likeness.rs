//! What two files must have in common before their traces are added, or put in one file.
//!
//! Each function describes a file in words. Two files fit together if the words are the same, and
//! otherwise the words tell the user what differs.

use std::io::{Read, Seek};
use std::ops::Range;

use crate::meaning::Meaning;
use crate::traces::{Sampling, Shape, Traces};
use crate::{Error, Format};

/// What may say where a trace lies, in the order in which they are asked.
const PLACES: [&str; 4] = ["bins", "receivers", "sources", "offsets"];

const UNLESS_STATED: &str = " samples unless they say otherwise";

/// What ends the words for a file whose binary header leaves a figure to the traces' own. It cannot
/// stand before traces that leave that figure to theirs, whose words end in one of [`NEEDED`].
const UNSTATED: [&str; 2] =
    [", with no length in the binary header", ", with no interval in the binary header"];

const NEEDED: [&str; 2] = [
    ", with the length only in the binary header",
    ", with the interval only in the binary header",
];

/// One of [`PLACES`], over a file's traces.
///
/// A migration leaves its shot's receiver, source and offset in the whole image, where they mean
/// nothing. So these count only if nothing earlier is set, or if they alone tell neighbours apart.
#[derive(Default)]
struct Place {
    hasher: blake3::Hasher,
    first: Vec<f64>,
    latest: Vec<f64>,
    is_set: bool,
    tells_apart: bool,
}

impl Place {
    /// Returns whether it has moved. Only the first `lateral` numbers place a trace by themselves.
    fn note(&mut self, numbers: &[f64], lateral: usize) -> bool {
        numbers.iter().for_each(|number| _ = self.hasher.update(&number.to_le_bytes()));
        if self.first.is_empty() {
            self.first = numbers.to_vec();
            self.latest = numbers.to_vec();
        }
        let has_moved = self.latest != numbers;
        self.latest.copy_from_slice(numbers);
        self.is_set |= has_moved || numbers[..lateral].iter().any(|number| *number != 0.0);
        has_moved
    }
}

/// Where a file's traces lie in space and time. Their samples can be added only if this agrees.
pub fn positions(file: impl Read + Seek, format: Format) -> Result<String, Error> {
    let mut traces = Traces::open(file, format)?;
    let shape = traces.shape;
    let mut all = blake3::Hasher::new();
    let mut places: [Place; PLACES.len()] = Default::default();
    let mut first_times = None;
    let mut has_su_spacing = false;
    let mut count = 0;
    let mut samples = 0;
    let mut lowest = i64::MAX;
    let mut highest = i64::MIN;
    while let Some(trace) = traces.next()? {
        let meaning = Meaning::new(&shape, trace.headers);
        let [interval, interval_of_file] = meaning.intervals();
        let times = [meaning.delay_ms(), interval, interval_of_file];
        first_times.get_or_insert((times, meaning.scale()));
        all.update(&trace.samples.to_le_bytes());
        all.update(times.map(f64::to_le_bytes).as_flattened());
        all.update(meaning.scale().map(i64::to_le_bytes).as_flattened());
        all.update(meaning.su_grid().map(i64::to_le_bytes).as_flattened());
        all.update([meaning.cdp(), meaning.coordinate_unit()].map(i64::to_le_bytes).as_flattened());
        let [x, y, inline, crossline] = meaning.bin();
        let moves = [
            places[0].note(&[meaning.cdp() as f64, x, y, inline, crossline], 5),
            places[1].note(&meaning.receiver(), 2),
            places[2].note(&meaning.source(), 2),
            places[3].note(&[meaning.offset()], 1),
        ];
        if let Some(first_to_move) = moves.iter().position(|has_moved| *has_moved) {
            places[first_to_move].tells_apart = true;
        }
        has_su_spacing |= matches!(meaning.su_grid(), [_, _, d2, _] if d2 != 0);
        lowest = lowest.min(meaning.cdp());
        highest = highest.max(meaning.cdp());
        count += 1;
        samples += trace.samples;
    }
    let ([delay, interval, interval_of_file], [weight, _]) = first_times.ok_or(Error::NoTraces)?;
    let mut words =
        format!("{count} traces with {samples} samples in all, {interval} microseconds apart");
    if interval_of_file != interval {
        words += &format!(" ({interval_of_file} by the binary header)");
    }
    words += &format!(" from {delay} ms");
    if weight != 0 {
        words += &format!(", with trwf {weight}");
    }
    words += &format!(", at cdp {lowest} to {highest}");
    let mut is_placed = false;
    for (name, place) in PLACES.iter().zip(&places) {
        if !is_placed || place.tells_apart {
            all.update(place.hasher.finalize().as_bytes());
            if place.is_set {
                words += &format!(", with {name} from {:?} to {:?}", place.first, place.latest);
            }
        }
        // SU's spacing places an image, though it does not excuse receivers that differ.
        is_placed |= place.is_set || has_su_spacing && *name == "receivers";
    }
    let checksum = &all.finalize().to_hex()[..16];
    Ok(format!("{words}, in {} (their positions have the checksum {checksum})", unit(&shape)))
}

/// Metres, unless the file says otherwise.
fn unit(shape: &Shape) -> &'static str {
    if shape.is_in_feet { "feet" } else { "metres" }
}

/// Where a file's traces are among its bytes, and how they are written.
pub struct Body {
    /// Its leading headers come before these, and its trailers after.
    pub traces: Range<u64>,
    /// Traces can share a file's leading headers only if this agrees. `None` if there are none.
    pub encoding: Option<String>,
}

/// Checks every trace. A file may have no traces, since a filter may drop a whole gather.
pub fn body(file: impl Read + Seek, format: Format) -> Result<Body, Error> {
    let mut traces = match Traces::open(file, format) {
        Err(Error::NoTraces) => return Ok(Body { traces: 0..0, encoding: None }),
        opened => opened?,
    };
    let shape = traces.shape;
    let mut body = Body { traces: shape.first_trace..shape.first_trace, encoding: None };
    // The least and the most of the traces' lengths, their intervals, and the file's interval.
    let mut spans = None;
    let mut needs_fixed_length = false;
    let mut needs = [false; NEEDED.len()];
    while let Some(trace) = match traces.next() {
        Err(Error::NoTraces) => None,
        next => next?,
    } {
        body.traces.end += trace.bytes;
        let [own, of_file] = Meaning::new(&shape, trace.headers).intervals();
        // In a file whose traces have junk for a length, their intervals are junk too.
        let Sampling { samples: stated, interval } = Sampling::of(shape.order, trace.headers);
        needs[0] |= stated == 0 && shape.samples != 0;
        needs[1] |= interval == 0 && shape.interval != 0.0;
        let is_belied = shape.fixed_length && ![0, trace.samples].contains(&stated);
        needs_fixed_length |= is_belied;
        let numbers = [trace.samples as f64, if is_belied { of_file } else { own }, of_file];
        let spans = spans.get_or_insert(numbers.map(|number| [number; 2]));
        for ([low, high], number) in spans.iter_mut().zip(numbers) {
            *low = low.min(number);
            *high = high.max(number);
        }
    }
    body.encoding = spans.map(|spans| {
        let [samples, interval, of_file] =
            spans.map(|[low, high]| if low == high { low.to_string() } else { "varying".into() });
        let mut words = format!(
            "{} traces of {samples} samples in format {}, {interval} microseconds apart",
            shape.order, shape.sample_format
        );
        if of_file != interval {
            words += &format!(" ({of_file} by the binary header)");
        }
        words +=
            &format!(", with {} additional headers, in {}", shape.additional_headers, unit(&shape));
        if needs_fixed_length {
            words += ", whose own headers state another length";
        } else if spans[0][0] != spans[0][1] && !shape.is_su() {
            words += &format!(", of {}{UNLESS_STATED}", shape.samples);
        }
        // The greatest interval is zero if no trace states one either.
        let lacks = [shape.samples == 0, shape.interval == 0.0 && spans[1][1] != 0.0];
        let endings = UNSTATED.into_iter().zip(lacks).chain(NEEDED.into_iter().zip(needs));
        words.extend(
            endings.filter(|&(_, holds)| holds && !shape.is_su()).map(|(ending, _)| ending),
        );
        words
    });
    Ok(body)
}

/// Whether the headers of the file that is described as `leading` can stand before the other's traces.
/// Descriptions that releases up to 0.5 stored have a word for the flag of a fixed length, which does
/// not keep traces apart.
pub fn are_alike(other: &str, leading: &str) -> bool {
    if UNSTATED
        .iter()
        .zip(NEEDED)
        .any(|(lack, need)| leading.contains(lack) && other.contains(need))
    {
        return false;
    }
    let [other, leading] = [other, leading].map(|words| {
        let endings = UNSTATED.iter().chain(&NEEDED);
        endings.fold(words.replace("exactly ", ""), |words, ending| words.replace(ending, ""))
    });
    other == leading || Some(other) == of_usual_traces(&leading)
}

/// The words for a file that has the `leading` one's headers, and the `other`'s traces too.
pub fn with_traces_of(leading: String, other: &str) -> String {
    let added = NEEDED.into_iter().filter(|need| other.contains(need) && !leading.contains(need));
    let added = String::from_iter(added);
    leading + &added
}

/// For a file whose traces vary in length, the words for some that all have its usual length.
fn of_usual_traces(words: &str) -> Option<String> {
    let (rest, samples) = words.strip_suffix(UNLESS_STATED)?.rsplit_once(", of ")?;
    Some(rest.replace("varying samples", &format!("{samples} samples")))
}

/// Whether the file begins with SEG-Y's textual and binary headers.
pub fn begins_as_segy(mut file: impl Read + Seek) -> bool {
    crate::segy::starts_with_text(&mut file) && Traces::open(file, Format::Segy).is_ok()
}
