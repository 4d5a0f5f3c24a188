//! The paths of inputs that are listed like files and are none.

use std::{
    ops::Range,
    path::{Path, PathBuf},
};

pub const OBJECT_SCHEME: &str = "s3://";

/// A Zarr array or group has one of these: the first in version 3, and another in version 2.
pub const ZARR_METADATA: [&str; 3] = ["zarr.json", ".zarray", ".zgroup"];

/// Why a path is refused that has none of them.
pub const NO_ARRAY: &str = "it is no Zarr array: it has no zarr.json or .zarray";

/// The parts of `s3://BUCKET/KEY`.
pub fn bucket_and_key(path: &Path) -> Option<(&str, &str)> {
    let rest = path.to_str()?.strip_prefix(OBJECT_SCHEME)?;
    Some(rest.split_once('/').unwrap_or((rest, "")))
}

/// Whether the path names something in an object store.
pub fn is_object(path: &Path) -> bool {
    bucket_and_key(path).is_some()
}

/// The cells of a Zarr array that are one stored block thick along one axis, and whole along the others.
#[derive(Clone, Debug, PartialEq)]
pub struct Slab {
    pub array: PathBuf,
    pub axis: usize,
    pub cells: Vec<Range<u64>>,
}

impl Slab {
    /// Such as `shots.zarr/zarr0[10:20,0:96]`.
    pub fn path(&self) -> PathBuf {
        self.array.join(format!("zarr{}[{}]", self.axis, self.place()))
    }

    /// The reverse of [`path`](Self::path).
    pub fn at(path: &Path) -> Option<Self> {
        let name = path.file_name()?.to_str()?.strip_prefix("zarr")?;
        let (axis, place) = name.strip_suffix(']')?.split_once('[')?;
        let range = |text: &str| {
            let (start, end) = text.split_once(':')?;
            Some(start.parse().ok()?..end.parse().ok()?).filter(|range| !range.is_empty())
        };
        let cells: Vec<_> = place.split(',').map(range).collect::<Option<_>>()?;
        let axis = axis.parse().ok().filter(|&axis| axis < cells.len())?;
        Some(Self { array: path.parent()?.into(), axis, cells })
    }

    /// A half-open range for each axis, such as `10:20,0:96`.
    pub fn place(&self) -> String {
        Vec::from_iter(self.cells.iter().map(|range| format!("{}:{}", range.start, range.end)))
            .join(",")
    }
}

/// Why the files inside an array are no input.
pub fn blocks_are_no_input(array: &Path) -> String {
    format!(
        "it matches files inside the Zarr array or group {0}. Their names are not in the order of the \
         cells, and blocks that are all fill have no file. Use --input {0} --split zarr:AXIS, such as zarr:0",
        array.display()
    )
}
