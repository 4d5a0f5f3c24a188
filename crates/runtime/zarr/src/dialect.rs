//! Which arrays are read, and how their metadata is put so that the library takes it.

use std::io;

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::{Value, json};

use crate::invalid;

/// The library has others, but does not decode all of them as the `zarr` package does.
const CODECS: [&str; 9] = [
    "blosc",
    "bytes",
    "crc32c",
    "gzip",
    "sharding_indexed",
    "shuffle",
    "transpose",
    "zlib",
    "zstd",
];

const MOST_CELL_BYTES: u64 = 1 << 20;

/// Refuses or rewrites the metadata of an array of either version. Its cells keep their bytes.
pub fn translate(metadata: &mut Value) -> io::Result<()> {
    ["codecs", "filters", "compressor"].iter().try_for_each(|key| require_known(&metadata[key]))?;
    let is_old = metadata["zarr_format"] == 2;
    let key = if is_old { "dtype" } else { "data_type" };
    let (cell, fill) = (&metadata[key], &metadata["fill_value"]);
    let kind = cell.as_str().and_then(Letters::of).map(|letters| (letters.order, letters.kind));
    let is_opaque = cell.is_array()
        || matches!(kind, Some((_, 'S' | 'V')))
        || matches!(
            cell["name"].as_str(),
            Some("structured" | "raw_bytes" | "null_terminated_bytes")
        );
    (metadata[key], metadata["fill_value"]) = match kind {
        _ if is_opaque => {
            let bytes = opaque_bytes(cell).filter(|_| !is_big_endian(&metadata["codecs"]));
            let bytes = bytes.filter(|bytes| (1..=MOST_CELL_BYTES).contains(bytes)).ok_or_else(|| {
                invalid("its cells cannot be read: a record needs little-endian fields of fixed sizes, up to 1 MiB in all")
            })?;
            let name = if is_old { format!("|V{bytes}") } else { format!("r{}", 8 * bytes) };
            (name.into(), opaque_fill(fill, bytes as usize)?.into())
        }
        // Dates and durations are counts, of which the least means "not a time".
        Some((order, 'M' | 'm')) => {
            (format!("{order}i8").into(), fill.as_i64().unwrap_or(i64::MIN).into())
        }
        Some((_, 'c')) if fill.is_null() => (cell.clone(), json!([0.0, 0.0])),
        Some((_, 'U')) if fill.is_null() => (cell.clone(), "".into()),
        _ => return Ok(()),
    };
    Ok(())
}

/// `codecs` is a list of them, one, or null.
fn require_known(codecs: &Value) -> io::Result<()> {
    if let Some(list) = codecs.as_array() {
        return list.iter().try_for_each(require_known);
    }
    let Some(name) = [codecs, &codecs["id"], &codecs["name"]].into_iter().find_map(Value::as_str)
    else {
        return Ok(());
    };
    if !CODECS.contains(&name.trim_start_matches("numcodecs.")) {
        let known = CODECS.join(", ");
        return Err(invalid(format!("its codec {name} cannot be read: these can: {known}")));
    }
    ["codecs", "index_codecs"]
        .iter()
        .try_for_each(|key| require_known(&codecs["configuration"][key]))
}

fn is_big_endian(codecs: &Value) -> bool {
    let mut settings = codecs.as_array().into_iter().flatten().map(|codec| &codec["configuration"]);
    settings.any(|it| it["endian"] == "big" || is_big_endian(&it["codecs"]))
}

/// The size of a type whose stored bytes are already those that a kernel gets.
fn opaque_bytes(cell: &Value) -> Option<u64> {
    let settings = &cell["configuration"];
    if let Some(fields) = cell.as_array().or(settings["fields"].as_array()) {
        return fields.iter().try_fold(0u64, |sum, field| {
            let mut shape = field[2].as_array().into_iter().flatten();
            let one = opaque_bytes(&field[1])?;
            sum.checked_add(shape.try_fold(one, |bytes, size| bytes.checked_mul(size.as_u64()?))?)
        });
    }
    let name = cell.as_str().or(cell["name"].as_str())?;
    match (Letters::of(name), name) {
        (Some(Letters { order: '>', .. }), _) => None,
        (Some(Letters { kind: 'U', count, .. }), _) => count.checked_mul(4),
        (Some(Letters { count, .. }), _) => Some(count),
        (None, "bool") => Some(1),
        (None, "numpy.datetime64" | "numpy.timedelta64") => Some(8),
        (None, _) => settings["length_bytes"].as_u64().or_else(|| {
            let bits: u64 = name.trim_start_matches(char::is_alphabetic).parse().ok()?;
            bits.is_multiple_of(8).then_some(bits / 8)
        }),
    }
}

/// It is stored in Base64, and a text's without the zeros at its end.
fn opaque_fill(fill: &Value, bytes: usize) -> io::Result<Vec<u8>> {
    let text = if fill.is_null() || fill == 0 { Some("") } else { fill.as_str() };
    let cell =
        text.and_then(|text| BASE64_STANDARD.decode(text).ok()).filter(|it| it.len() <= bytes);
    let mut cell = cell.ok_or_else(|| invalid("its fill value is not a cell in Base64"))?;
    cell.resize(bytes, 0);
    Ok(cell)
}

/// A type as NumPy and version 2 write it, such as `<f4`, `|S12` or `<M8[s]`.
struct Letters {
    order: char,
    kind: char,
    count: u64,
}

impl Letters {
    fn of(name: &str) -> Option<Self> {
        let mut letters = name.split('[').next()?.chars();
        let order = letters.next().filter(|order| "<>|".contains(*order))?;
        Some(Self { order, kind: letters.next()?, count: letters.as_str().parse().ok()? })
    }
}
