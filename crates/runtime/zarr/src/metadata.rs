//! Finds the array that a path means, and reads what it says of itself.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use gridspan_model::job::{NO_ARRAY, ZARR_METADATA};
use serde_json::Value;
use zarrs::{array::Array, storage::store::MemoryStore};

use crate::{Store, dialect, invalid};

/// Where MDIO kept its samples before its version 1.
const OLD_MDIO_ARRAY: &str = "data/chunked_012";

/// An array whose metadata has been read.
pub struct Opened {
    pub path: PathBuf,
    /// Of its metadata.
    pub stamp: u64,
    /// It reads only from `blocks`, so that all that it decodes has had its stamp checked.
    pub array: Array<MemoryStore>,
    pub blocks: Arc<MemoryStore>,
    /// Its axes' names, if it has any.
    names: Value,
}

enum Node {
    Array(Opened),
    /// With its attributes.
    Group(Value),
    Nothing,
}

impl Opened {
    pub fn find(store: &dyn Store, path: &Path) -> io::Result<Self> {
        let attributes = match Node::read(store, path)? {
            Node::Array(opened) => return Ok(opened),
            Node::Group(attributes) => attributes,
            Node::Nothing => return Err(invalid(NO_ARRAY)),
        };
        let main = attributes["attributes"]["defaultVariableName"].as_str();
        let main = main.filter(|name| !name.contains('/') && *name != "..");
        match Node::read(store, &path.join(main.unwrap_or(OLD_MDIO_ARRAY)))? {
            Node::Array(opened) => Ok(opened),
            _ => Err(invalid("it is a Zarr group: name one of the arrays in it")),
        }
    }

    pub fn axis(&self, text: &str) -> io::Result<usize> {
        let axes = self.array.shape().len();
        let names = Vec::from_iter(self.names.as_array().into_iter().flatten().map(Value::as_str));
        let axis = text.parse().ok().or_else(|| names.iter().position(|&name| name == Some(text)));
        axis.filter(|&axis| axis < axes).ok_or_else(|| {
            let names = String::from_iter(names.iter().flatten().map(|name| format!(", {name}")));
            invalid(format!("it has no axis {text}: it has {axes}, which count from 0{names}"))
        })
    }
}

impl Node {
    fn read(store: &dyn Store, path: &Path) -> io::Result<Self> {
        let read = |name: &str| {
            let Some((stamp, bytes)) = store.read(&[path.join(name)])?.remove(0) else {
                return Ok(None);
            };
            let json = serde_json::from_slice::<Value>(&bytes);
            json.map(|json| Some((stamp, json)))
                .map_err(|error| invalid(format!("{name}: {error}")))
        };
        let attributes = || io::Result::Ok(read(".zattrs")?.unwrap_or_default().1);
        let [version_3, array_2, group_2] = ZARR_METADATA;
        let (stamp, names, mut metadata) = if let Some((stamp, metadata)) = read(version_3)? {
            if metadata["node_type"] == "group" {
                return Ok(Self::Group(metadata["attributes"].clone()));
            }
            (stamp, metadata["dimension_names"].clone(), metadata)
        } else if let Some((stamp, metadata)) = read(array_2)? {
            (stamp, attributes()?["_ARRAY_DIMENSIONS"].clone(), metadata)
        } else if read(group_2)?.is_some() {
            return Ok(Self::Group(attributes()?));
        } else {
            return Ok(Self::Nothing);
        };
        dialect::translate(&mut metadata)?;
        let unreadable =
            |why: &dyn std::fmt::Display| invalid(format!("the array cannot be read: {why}"));
        let metadata =
            serde_json::from_str(&metadata.to_string()).map_err(|error| unreadable(&error))?;
        let blocks = Arc::new(MemoryStore::new());
        let array = Array::new_with_metadata(blocks.clone(), "/", metadata)
            .map_err(|error| unreadable(&error))?;
        Ok(Self::Array(Opened { path: path.into(), stamp, array, blocks, names }))
    }
}
