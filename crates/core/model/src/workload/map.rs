//! Where a survey's shots lie on a map, and in which order its files hold them.

use std::{fmt, ops::Range};

use serde::{Deserialize, Serialize};

use super::invalid::{Invalid, from_toml, require, within};

/// A vessel cannot turn onto the next line, so it sails so many lines as one racetrack: out on the
/// first half of them, and back on the second.
const RACETRACK_LINES: u64 = 16;
/// Of each side, and of the lines and the offsets. It keeps their products within 64 bits.
const MOST_PLACES: u64 = 10_000;

/// A rectangle of square places, over which a survey was shot. Each chunk reads and writes the box
/// around its shot.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Map {
    pub rows: u64,
    pub columns: u64,
    /// The rows and columns of a box that no edge clips.
    #[serde(rename = "box")]
    pub box_sides: [u64; 2],
    /// The sail lines are evenly spaced, and run along the rows.
    pub lines: u64,
    /// The share of the lines that are sailed again at the end, to fill their gaps.
    #[serde(default)]
    pub infill: f64,
    pub order: ShotOrder,
    /// The survey is sorted into so many classes of offset. Each covers the whole map, and has a
    /// volume of its own in the image.
    #[serde(default = "one")]
    pub offsets: u64,
}

fn one() -> u64 {
    1
}

/// The order of the shots in a survey's files.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ShotOrder {
    /// Each line lies beside the one before it, and runs the other way.
    Lines,
    Racetrack,
    Shuffled,
}

impl Map {
    /// From an inline table, as [`Display`](fmt::Display) writes it.
    pub fn parse(text: &str) -> Result<Self, Invalid> {
        #[derive(Deserialize)]
        struct Document {
            map: Map,
        }
        let Document { map } = from_toml(&format!("map = {text}"))?;
        map.validate().map(|()| map)
    }

    /// A chunk's class of offset, and the rows and columns of its box.
    pub(super) fn locate(&self, chunk: u64, chunks: u64) -> (u64, [Range<u64>; 2]) {
        let shot = match self.order {
            ShotOrder::Shuffled => shuffled(chunk, chunks, 0),
            _ => chunk,
        };
        let passes = self.lines + self.infill_lines();
        let progress = (shot as f64 + 0.5) / chunks as f64 * (self.offsets * passes) as f64;
        let offset = progress as u64 / passes;
        let pass = progress as u64 % passes;
        let along = if pass.is_multiple_of(2) { progress.fract() } else { 1.0 - progress.fract() };
        let across = (self.line_of(pass) as f64 + 0.5) / self.lines as f64;
        let [box_rows, box_columns] = self.box_sides;
        (offset, [clipped(across, box_rows, self.rows), clipped(along, box_columns, self.columns)])
    }

    fn infill_lines(&self) -> u64 {
        (self.infill * self.lines as f64).round() as u64
    }

    fn line_of(&self, pass: u64) -> u64 {
        if pass >= self.lines {
            return shuffled(pass - self.lines, self.lines, 1);
        }
        if self.order != ShotOrder::Racetrack {
            return pass;
        }
        let turn = pass % RACETRACK_LINES;
        let first = pass - turn;
        let half = RACETRACK_LINES.min(self.lines - first).div_ceil(2);
        first + turn / 2 + half * (turn % 2)
    }

    /// The share of the map that the smallest possible box has, which is one in a corner.
    pub(super) fn corner_share(&self) -> f64 {
        let share = |side: u64, whole: u64| side.div_ceil(2).min(whole) as f64 / whole as f64;
        share(self.box_sides[0], self.rows) * share(self.box_sides[1], self.columns)
    }

    /// How much closer than on average the shots lie where they are closest: on a line that was
    /// sailed twice.
    pub fn peak_density(&self) -> f64 {
        match self.infill_lines() {
            0 => 1.0,
            again => 2.0 * self.lines as f64 / (self.lines + again) as f64,
        }
    }

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        let [box_rows, box_columns] = self.box_sides;
        for (key, count) in [
            ("rows", self.rows),
            ("columns", self.columns),
            ("box", box_rows),
            ("box", box_columns),
            ("lines", self.lines),
            ("offsets", self.offsets),
        ] {
            let is_sound = (1..=MOST_PLACES).contains(&count);
            require(is_sound, key, format_args!("{count} is not from 1 to {MOST_PLACES}"))?;
        }
        let are_close = box_rows * self.lines >= self.rows;
        require(are_close, "lines", "they lie further apart than a box is wide")?;
        within("infill", self.infill, 1.0)
    }
}

impl fmt::Display for Map {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        toml::Value::try_from(self).expect("a map is plain data").fmt(f)
    }
}

/// The `side` places around a position from 0 to 1, less those beyond the edges of the `whole`.
fn clipped(position: f64, side: u64, whole: u64) -> Range<u64> {
    let centre = ((position * whole as f64) as u64).min(whole - 1);
    centre.saturating_sub(side / 2)..whole.min(centre + side.div_ceil(2))
}

/// Where a random permutation of `0..count` takes `index`. A kernel needs only its own, so no list
/// is made.
pub(super) fn shuffled(mut index: u64, count: u64, seed: u64) -> u64 {
    const ROUNDS: u64 = 4;
    let bits = count.next_power_of_two().ilog2().max(1);
    let mask = u64::MAX >> (64 - bits);
    let key = seed.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    // Each step permutes the numbers of so many bits, so repeating them leads back below `count`.
    loop {
        for round in 0..ROUNDS {
            index = index.wrapping_add(key.rotate_left(16 * round as u32)) & mask;
            index = index.wrapping_mul(0xbf58_476d_1ce4_e5b9) & mask;
            index ^= index >> bits.div_ceil(2);
        }
        if index < count {
            return index;
        }
    }
}
