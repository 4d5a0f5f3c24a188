//! A job's result as a small grey picture, whether it is saved or still forming.

use std::{io, num::NonZeroU64};

use gridspan_client::{Client, Error, Output};
use gridspan_model::job::{Cell, TraceFormat, Work};
use gridspan_protocol::thumbnail::Grid;
use gridspan_seismic::{By, Format};
use serde_json::{Value, json};

/// The most pixels each way.
const SIDE: u64 = 320;

/// How many cells are looked at to find the length of a row, and the longest that can be found.
const EXCERPT_CELLS: u64 = 1 << 16;
const LONGEST_ROW: u64 = EXCERPT_CELLS / 4;

/// Traces have their headers among them, so they are fetched whole.
const MOST_TRACE_BYTES: usize = 64 << 20;

/// This part of the cells at each end is black or white, so that a spike hides nothing.
const CLIPPED: f64 = 0.002;

/// Which array to show, and how.
#[derive(Default, PartialEq, clap::Args, serde::Deserialize)]
pub struct Choice {
    /// Which of the job's named results to show [default: the largest]
    #[arg(long, value_name = "NAME")]
    result: Option<String>,
    /// The image's shape, such as 400x1000, the last axis fastest [default: guessed from its cells]
    #[arg(long, value_name = "NxM")]
    shape: Option<String>,
}

struct Array<'a> {
    client: &'a Client,
    id: &'a str,
    first_byte: u64,
    cell: Cell,
}

/// `Null` for a job whose result is no array.
pub async fn of(client: &Client, id: &str, choice: &Choice) -> Result<Value, Error> {
    let status = client.status(id).await?;
    let Work::Divisible(work) = &status.spec.work else { return Ok(Value::Null) };
    let (mut names, mut name) = (Vec::new(), None);
    let (first_byte, cell, own_shape) = match &work.output {
        Output::Concat | Output::ConcatTraces(_) | Output::SortedTraces(..) => {
            return Ok(Value::Null);
        }
        Output::Traces { format, .. } => return of_traces(client, id, *format).await,
        Output::Cells { cell, cells, .. } => (0, *cell, work.shape.clone().unwrap_or(vec![*cells])),
        Output::Named { results, .. } => {
            let is_chosen = |name: &String| choice.result.as_ref().is_none_or(|it| it == name);
            let chosen = results.iter().filter(|it| is_chosen(&it.name)).rev();
            names = results.iter().map(|it| it.name.clone()).collect();
            let unknown =
                || Error::Invalid(format!("--result: choose one of {}", names.join(", ")));
            let result = chosen.max_by_key(|it| it.cells()).ok_or_else(unknown)?;
            name = Some(&result.name);
            let bytes = gridspan_client::find_result(&status, &result.name)?;
            (bytes.start, result.cell, result.shape.clone())
        }
    };
    let (array, cells) = (Array { client, id, first_byte, cell }, own_shape.iter().product());
    let (shape, is_guessed) = match &choice.shape {
        Some(text) => (parse_shape(text, cells)?, false),
        None if own_shape.len() >= 2 => (own_shape, false),
        None => (array.guess_shape(cells).await?, true),
    };
    let (sides, values) = array.middle_slice(&shape).await?;
    let mut picture = paint(sides, &values);
    picture["shape"] = json!(shape);
    picture["is_guessed"] = json!(is_guessed);
    (picture["names"], picture["name"]) = (json!(names), json!(name));
    picture.sort_all_objects();
    Ok(picture)
}

fn parse_shape(text: &str, cells: u64) -> Result<Vec<u64>, Error> {
    let sizes: Option<Vec<u64>> = text.split(['x', ',']).map(|it| it.trim().parse().ok()).collect();
    let product = |sizes: &[u64]| sizes.iter().copied().try_fold(1, u64::checked_mul);
    let sound = sizes.filter(|sizes| sizes.len() >= 2 && product(sizes) == Some(cells));
    sound.ok_or(Error::Invalid(format!(
        "the shape {text}: give two or more sizes, such as 1x{cells}, whose product is {cells}"
    )))
}

impl Array<'_> {
    /// Of a volume, the slice halfway along its leading axes.
    async fn middle_slice(&self, shape: &[u64]) -> Result<([u64; 2], Vec<f32>), Error> {
        let (leading, &[height, width]) = shape.split_last_chunk().expect("it has two axes");
        let slice = leading.iter().fold(0, |slice, size| slice * size + size / 2);
        let (down, across) = (height.div_ceil(SIDE), width.div_ceil(SIDE));
        let sides = [height.div_ceil(down), width.div_ceil(across)];
        Ok((sides, self.cells(slice * height * width, sides, [down * width, across]).await?))
    }

    async fn guess_shape(&self, cells: u64) -> Result<Vec<u64>, Error> {
        let count = cells.min(EXCERPT_CELLS);
        let excerpt = self.cells((cells - count) / 2, [1, count], [count, 1]).await?;
        let width = likeliest_width(cells, &excerpt);
        Ok(vec![cells / width, width])
    }

    async fn cells(
        &self,
        first: u64,
        sides: [u64; 2],
        strides: [u64; 2],
    ) -> Result<Vec<f32>, Error> {
        let bytes = self.cell.bytes();
        let grid = Grid {
            first_byte: self.first_byte + first * bytes,
            cell_bytes: bytes as u8,
            rows: sides[0] as u16,
            columns: sides[1] as u32,
            row_stride_bytes: strides[0] * bytes,
            column_stride_bytes: strides[1] * bytes,
        };
        Ok(decode(self.cell, &self.client.thumbnail(self.id, grid).await?))
    }
}

/// In an image, a cell is more like the one below it than like that one's neighbours. Failing any
/// such distance, the squarest shape.
fn likeliest_width(cells: u64, excerpt: &[f32]) -> u64 {
    let difference = |lag: u64| {
        let pairs = excerpt.iter().zip(&excerpt[lag as usize..]);
        let each = pairs.map(|(a, b)| f64::from(a - b).abs()).filter(|it| it.is_finite());
        each.sum::<f64>() / (excerpt.len() as u64 - lag) as f64
    };
    let divisors = |most: u64| (1..=most).filter(|&width| cells.is_multiple_of(width));
    let widths = divisors(LONGEST_ROW.min(excerpt.len() as u64 / 4)).filter(|&width| width > 2);
    let dips = widths
        .map(|width| (width, difference(width)))
        .filter(|&(width, own)| own < difference(width - 1) && own < difference(width + 1));
    let best = dips.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(width, _)| width);
    best.unwrap_or_else(|| cells / divisors(cells.isqrt()).next_back().unwrap_or(1))
}

fn decode(cell: Cell, bytes: &[u8]) -> Vec<f32> {
    let (narrow, wide) = (bytes.as_chunks().0.iter(), bytes.as_chunks().0.iter());
    match cell {
        Cell::F32 => narrow.map(|&it| f32::from_le_bytes(it)).collect(),
        Cell::C64 | Cell::C128 => {
            let parts = decode(if cell == Cell::C64 { Cell::F32 } else { Cell::F64 }, bytes);
            parts.as_chunks().0.iter().map(|&[real, imaginary]| real.hypot(imaginary)).collect()
        }
        Cell::I32 => narrow.map(|&it| i32::from_le_bytes(it) as f32).collect(),
        Cell::U32 => narrow.map(|&it| u32::from_le_bytes(it) as f32).collect(),
        Cell::F64 => wide.map(|&it| f64::from_le_bytes(it) as f32).collect(),
        Cell::I64 => wide.map(|&it| i64::from_le_bytes(it) as f32).collect(),
        Cell::U64 => wide.map(|&it| u64::from_le_bytes(it) as f32).collect(),
    }
}

async fn of_traces(client: &Client, id: &str, format: TraceFormat) -> Result<Value, Error> {
    let mut room = io::Cursor::new(vec![0; MOST_TRACE_BYTES].into_boxed_slice());
    match client.fetch_partial(id, &mut room).await {
        Ok(_) | Err(Error::Incomplete { .. }) => {}
        Err(_) if room.position() == MOST_TRACE_BYTES as u64 => {
            return Err(Error::Invalid("traces of over 64 MiB are not shown: fetch them".into()));
        }
        Err(error) => return Err(error),
    }
    let file = || io::Cursor::new(&room.get_ref()[..room.position() as usize]);
    let format = if format == TraceFormat::Su { Format::Su } else { Format::Segy };
    let (mut bytes, unreadable) = (Vec::new(), |error| Error::Invalid(format!("{error}")));
    gridspan_seismic::separate(file(), format, &mut bytes).map_err(unreadable)?;
    let layout = gridspan_seismic::scan(file(), format, By::Traces(NonZeroU64::MIN));
    let traces: u64 = layout.map_err(unreadable)?.chunks.iter().map(|run| run.repeat).sum();
    let all = decode(Cell::F32, &bytes);
    let samples = all.len() as u64 / traces;
    let (down, across) = (traces.div_ceil(SIDE), samples.div_ceil(SIDE));
    let rows = all.chunks_exact(samples as usize).take(traces as usize).step_by(down as usize);
    let values = Vec::from_iter(rows.flat_map(|row| row.iter().step_by(across as usize).copied()));
    let mut picture = paint([traces.div_ceil(down), samples.div_ceil(across)], &values);
    (picture["shape"], picture["is_traces"]) = (json!([traces, samples]), json!(true));
    picture.sort_all_objects();
    Ok(picture)
}

/// Two hexadecimal digits a pixel. 255 marks a NaN or an infinity.
fn paint([rows, columns]: [u64; 2], values: &[f32]) -> Value {
    let mut sorted = Vec::from_iter(values.iter().copied().filter(|it| it.is_finite()));
    sorted.sort_by(f32::total_cmp);
    let at = |part: f64| {
        let index = (sorted.len().saturating_sub(1) as f64 * part).round() as usize;
        f64::from(sorted.get(index).copied().unwrap_or(0.0))
    };
    let clipped = if at(CLIPPED) < at(1.0 - CLIPPED) { CLIPPED } else { 0.0 };
    let (low, high) = (at(clipped), at(1.0 - clipped));
    let grey = |&value: &f32| match value.is_finite() {
        true => (254.0 * ((f64::from(value) - low) / (high - low)).clamp(0.0, 1.0)) as u8,
        false => 255,
    };
    let pixels = String::from_iter(values.iter().map(|value| format!("{:02x}", grey(value))));
    json!({ "rows": rows, "columns": columns, "low": low, "high": high, "pixels": pixels })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_length_of_a_row_is_found_in_dipping_layers_and_a_blank_image_is_square() {
        for (height, width) in [(100, 200), (240, 60), (97, 101)] {
            let layers = |cell| {
                let (across, depth) = ((cell / width) as f32, (cell % width) as f32);
                (0.3 * depth + (across / 20.0).sin()).sin() * (1.0 + depth / 50.0)
            };
            let image = Vec::from_iter((0..height * width).map(layers));
            assert_eq!(likeliest_width(height * width, &image), width);
        }
        assert_eq!(likeliest_width(400, &[0.0; 400]), 20);
        assert_eq!(likeliest_width(1, &[7.0]), 1);
    }
}
