//! In release 0.5 nodes stated no totals, and a gateway booked their time in its own column.
//!
//! Today the site's time is the greater of that column and the nodes' totals. So the booked time becomes one
//! node's total. Otherwise work in the same quarter of an hour would not add to it.

use std::{collections::BTreeMap, fs, io, path::Path};

use gridspan_daemon::records;
use gridspan_model::{NodeId, User};
use gridspan_protocol::usage::{Amounts, Quarter, Tally};
use serde::{Deserialize, Serialize};

/// A day's file, as releases 0.5 and 0.6 wrote it.
#[derive(Serialize, Deserialize)]
struct Day {
    own: u64,
    columns: BTreeMap<u64, Tally>,
    /// Has entries only in a file of release 0.5.
    heard: BTreeMap<NodeId, u64>,
    #[serde(default)]
    by_node: BTreeMap<(Quarter, User), BTreeMap<NodeId, Amounts>>,
}

/// What cannot be read is left alone. The gateway sets it aside, or refuses a folder that is not its own.
pub fn add_totals(data: &Path) -> io::Result<()> {
    let entries = data.join("accounts").read_dir().into_iter().flatten().flatten();
    for entry in entries.filter(|entry| entry.file_name().as_encoded_bytes().starts_with(b"day-")) {
        let path = entry.path();
        let bytes = fs::read(&path).unwrap_or_default();
        let day = records::read::<Day>(&bytes).next();
        if let Some(day) = day.filter(|day| !day.heard.is_empty()) {
            records::replace(&path, &records::encode(&with_totals(day)))?;
        }
    }
    Ok(())
}

fn with_totals(mut day: Day) -> Day {
    day.heard.clear();
    for (&user, quarters) in day.columns.values().flatten() {
        for (&quarter, &booked) in quarters {
            let total =
                day.by_node.entry((quarter, user)).or_default().entry(NodeId(0)).or_default();
            *total = total.zip(Amounts { wide_area_bytes: 0, ..booked }, u64::max);
        }
    }
    day
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use gridspan_model::Role;

    use super::*;

    /// Unpacks a recording, and returns the bytes of the first gateway's only day before and after two starts.
    fn day_of(release: &str) -> [Vec<u8>; 3] {
        let folder = tempfile::tempdir().unwrap();
        let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
        let recording = format!("{root}/testing/system/recordings/{release}-log.tar.xz");
        let unpacked = Command::new("tar").args(["-xf", &recording]).current_dir(&folder).status();
        assert!(unpacked.unwrap().success());
        let data = folder.path().join("127.200.0.1/gateway-data");
        let mut files = data.join("accounts").read_dir().unwrap().flatten();
        let day =
            files.find(|file| file.file_name().to_string_lossy().starts_with("day-")).unwrap();
        [(); 3].map(|()| {
            let bytes = fs::read(day.path()).unwrap();
            crate::run(Role::Gateway, &data).unwrap();
            bytes
        })
    }

    #[test]
    fn the_time_that_0_5_has_booked_becomes_one_nodes_total_once() {
        let [recorded, migrated, again] = day_of("0.5.0");
        assert_eq!(migrated, again);
        let [old, new] =
            [recorded, migrated].map(|bytes| records::read::<Day>(&bytes).next().unwrap());
        let booked = old.columns.values().flat_map(Tally::values).flat_map(BTreeMap::values);
        let totals = new.by_node.values().flat_map(BTreeMap::values);
        let booked_time: u64 = booked.map(|amounts| amounts.core_microseconds).sum();
        assert!(booked_time > 0 && old.by_node.is_empty());
        assert_eq!(totals.clone().map(|total| total.core_microseconds).sum::<u64>(), booked_time);
        assert_eq!(totals.map(|total| total.wide_area_bytes).sum::<u64>(), 0);
        assert_eq!((new.own, new.columns), (old.own, old.columns));
    }

    #[test]
    fn a_day_of_0_6_is_left_alone() {
        let [recorded, migrated, _] = day_of("0.6.0");
        assert_eq!(recorded, migrated);
    }
}
