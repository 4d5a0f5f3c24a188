//! Lays a job's results out as a Zarr group of version 3, which xarray and MDIO open.
//!
//! Each block is one stretch of its array's row-major cells, so a stream needs only one in memory. Every
//! block is stored, also one of zeros, and none is compressed, so equal results have equal files.

use gridspan_model::job::{Cell, NamedResult, ZARR_METADATA};
use serde_json::{Map, Value, json};

/// Large enough to outweigh a request to a store, and small enough for a reader of one slice.
const MOST_BLOCK_BYTES: u64 = 8 << 20;

/// Marks a group as a result, which a later one may replace.
const WRITER: &str = "gridspan";

/// One file of an array.
#[derive(Debug, PartialEq)]
pub struct Block {
    /// Its path within the group.
    pub key: String,
    /// How much of the stream it takes.
    pub cell_bytes: u64,
    /// A block at an array's edge is filled up to this with zeros.
    pub stored_bytes: u64,
}

/// All blocks of these arrays, in the order in which their cells come.
pub fn blocks(arrays: Vec<NamedResult>) -> impl Iterator<Item = Block> + Send {
    arrays.into_iter().flat_map(|array| {
        let block = block_shape(&array);
        let grid =
            Vec::from_iter(array.shape.iter().zip(&block).map(|(all, each)| all.div_ceil(*each)));
        (0..grid.iter().product()).map(move |mut number: u64| {
            let mut key = String::new();
            let mut cell_bytes = array.cell.bytes();
            for axis in (0..grid.len()).rev() {
                let place = number % grid[axis];
                number /= grid[axis];
                key.insert_str(0, &format!("/{place}"));
                cell_bytes *= block[axis].min(array.shape[axis] - place * block[axis]);
            }
            let stored_bytes = block.iter().product::<u64>() * array.cell.bytes();
            Block { key: format!("{}/c{key}", array.name), cell_bytes, stored_bytes }
        })
    })
}

/// Each file of metadata, by its path within the group. The group's own is the last: written last, it makes the whole appear.
pub fn metadata(arrays: &[NamedResult]) -> Vec<(String, Vec<u8>)> {
    let each = Map::from_iter(arrays.iter().map(|array| (array.name.clone(), of_array(array))));
    let group = json!({
        "zarr_format": 3,
        "node_type": "group",
        "attributes": { "writer": WRITER, "attributes": { "defaultVariableName": arrays[0].name } },
        "consolidated_metadata": { "kind": "inline", "must_understand": false, "metadata": each },
    });
    let own = ZARR_METADATA[0];
    let files = each.iter().map(|(name, array)| (format!("{name}/{own}"), array));
    files
        .chain([(own.into(), &group)])
        .map(|(key, json)| (key, format!("{json:#}\n").into()))
        .collect()
}

/// The arrays of a group that has this metadata, if it is just as a result's was written.
pub fn arrays_of_result(group: &[u8]) -> Option<Vec<String>> {
    let group: Value = serde_json::from_slice(group).ok()?;
    let arrays = group["consolidated_metadata"]["metadata"].as_object()?;
    let is_untouched = arrays.values().all(|array| array["attributes"]["writer"] == WRITER);
    (group["attributes"]["writer"] == WRITER && is_untouched)
        .then(|| arrays.keys().cloned().collect())
}

/// Whole along the last axes, cut evenly along one, and one cell thick along those before it.
fn block_shape(array: &NamedResult) -> Vec<u64> {
    let mut room = MOST_BLOCK_BYTES / array.cell.bytes();
    let mut block = array.shape.clone();
    for size in block.iter_mut().rev() {
        let whole = *size;
        *size = whole.div_ceil(whole.div_ceil(room));
        room = (room / whole).max(1);
    }
    block
}

fn of_array(array: &NamedResult) -> Value {
    let (data_type, fill) = match array.cell {
        Cell::F32 => ("float32", json!(0.0)),
        Cell::F64 => ("float64", json!(0.0)),
        Cell::I32 => ("int32", json!(0)),
        Cell::I64 => ("int64", json!(0)),
        Cell::U32 => ("uint32", json!(0)),
        Cell::U64 => ("uint64", json!(0)),
        Cell::C64 => ("complex64", json!([0.0, 0.0])),
        Cell::C128 => ("complex128", json!([0.0, 0.0])),
    };
    // To xarray, axes of one name must be of one size.
    let axes = Vec::from_iter((0..array.shape.len()).map(|axis| format!("{}-{axis}", array.name)));
    json!({
        "zarr_format": 3,
        "node_type": "array",
        "shape": array.shape,
        "data_type": data_type,
        "chunk_grid": { "name": "regular", "configuration": { "chunk_shape": block_shape(array) } },
        "chunk_key_encoding": { "name": "default", "configuration": { "separator": "/" } },
        "fill_value": fill,
        "codecs": [{ "name": "bytes", "configuration": { "endian": "little" } }],
        "attributes": { "writer": WRITER },
        "dimension_names": axes,
    })
}
