//! The benchmark's kernel. It reads every byte of its chunk, derives its windows from those bytes and
//! from the model, and sleeps out the chunk's cost. To Gridspan it is an ordinary program.

mod arguments;
mod cells;
mod pace;
mod record;

use std::{
    env,
    error::Error,
    fs::File,
    io::{self, BufWriter, Read, Write},
    ops::Range,
    os::{fd::AsFd, unix::fs::FileExt},
    str::FromStr,
};

pub use arguments::Arguments;
pub use cells::{Cell, Key, fill, model_stretches};
use gridspan_model::workload::{Dtype, Geometry};
use pace::Pace;
pub use record::{Record, SITE_PLACEHOLDER, now_s};
use xxhash_rust::xxh3::Xxh3;

/// Stays in the cache between the system call and the arithmetic.
const BLOCK_BYTES: usize = 128 << 10;

/// Stands in for `GRIDSPAN_CHUNKS`, which an `--incremental` job lacks.
pub const CHUNKS_VARIABLE: &str = "PACED_CHUNKS";

pub fn run() -> Result<(), Box<dyn Error>> {
    let (pace, started_s) = (Pace::start()?, now_s());
    let arguments = Arguments::parse(env::args().skip(1))?;
    let chunk = variable("GRIDSPAN_CHUNK")?;
    let chunks = variable("GRIDSPAN_CHUNKS").or_else(|_| variable(CHUNKS_VARIABLE))?;
    let (key, draw, bytes) = read_inputs(&arguments.model, chunk, chunks)?;

    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let image = arguments.image.geometry(arguments.map, chunks);
    match arguments.image.dtype {
        Dtype::F32 => write_cells::<f32>(key, image, chunk, output),
        Dtype::F64 => write_cells::<f64>(key, image, chunk, output),
        Dtype::I32 => write_cells::<i32>(key, image, chunk, output),
        Dtype::I64 => write_cells::<i64>(key, image, chunk, output),
    }?;

    let speed = variable("GRIDSPAN_LAB_SPEED").unwrap_or(1.0);
    let cost_s = arguments.compute.seconds(chunk, chunks, bytes, draw) / speed;
    pace.sleep_out(cost_s)?;
    if let Some(file) = &arguments.records {
        let record = Record { chunk, started_s, ended_s: now_s(), cost_s };
        record.append(&file.replace(SITE_PLACEHOLDER, &variable::<String>("GRIDSPAN_SITE")?))?;
    }
    Ok(())
}

fn variable<T: FromStr>(name: &str) -> Result<T, String> {
    let value = env::var(name).ok().and_then(|text| text.parse().ok());
    value.ok_or_else(|| format!("${name} is missing or malformed; run this as a job's kernel"))
}

/// Returns the chunk's key, the draw of its cost, and its length. The cost stays when the model
/// changes.
fn read_inputs(model: &str, chunk: u64, chunks: u64) -> io::Result<(Key, f64, u64)> {
    let (mut hash, mut block, mut bytes) = (Xxh3::new(), vec![0; BLOCK_BYTES], 0);
    while let count @ 1.. = io::stdin().read(&mut block)? {
        hash.update(&block[..count]);
        bytes += count as u64;
    }
    let (draw, model) = (Key::new(hash.digest(), chunk).draw(), File::open(model)?);
    let is_cropped = env::var_os("GRIDSPAN_CROP_model").is_some();
    let stretches = model_stretches(chunk, chunks, model.metadata()?.len(), is_cropped);
    for part in stretches.flat_map(|stretch| blocks(stretch, BLOCK_BYTES)) {
        let block = &mut block[..(part.end - part.start) as usize];
        model.read_exact_at(block, part.start)?;
        hash.update(block);
    }
    Ok((Key::new(hash.digest(), chunk), draw, bytes))
}

fn write_cells<C: Cell>(key: Key, image: Geometry, chunk: u64, output: File) -> io::Result<()> {
    // Short windows share a system call, and whole blocks pass by the buffer.
    let mut output = BufWriter::with_capacity(BLOCK_BYTES, output);
    let mut block = vec![C::NOTHING; BLOCK_BYTES / size_of::<C>()];
    for window in image.windows(chunk).all() {
        if image.is_cropped() {
            let header = [window.start, window.end - window.start];
            output.write_all(header.map(u64::to_le_bytes).as_flattened())?;
        }
        for part in blocks(window, block.len()) {
            let block = &mut block[..(part.end - part.start) as usize];
            fill(key, part.start, block);
            output.write_all(bytemuck::cast_slice(block))?;
        }
    }
    output.flush()
}

/// Cuts `range` into parts of `size`, the last one shorter.
pub fn blocks(range: Range<u64>, size: usize) -> impl Iterator<Item = Range<u64>> {
    range.clone().step_by(size).map(move |start| start..range.end.min(start + size as u64))
}
