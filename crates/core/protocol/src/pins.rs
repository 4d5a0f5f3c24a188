//! Pins: what a job's kernels have learnt through their view of the submitter's site's exports.
//!
//! No output counts before the log has the pins of all that its node has served. The first version of
//! each wins, and a second fails the job. So no result mixes two versions, whatever any cache forgets.

use std::{collections::BTreeMap, path::Path};

use gridspan_model::{Digest, folder::RawPath};
use serde::{Deserialize, Serialize};

/// Bounds a job's part of the log, at about 20 MB.
pub const MOST_PINS: usize = 200_000;

/// One thing that a kernel can learn about a path.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pin {
    pub path: RawPath,
    pub aspect: Aspect,
}

/// What a [`Pin`] covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Aspect {
    /// Whether anything has that name, its kind and its mode. For a file or a link, also its
    /// length, date, stamp and target.
    Entry,
    /// The names in a folder and their kinds, and the order of the dates of the folders among them.
    Names,
    /// The bytes of a file's extent of this number.
    Extent(u64),
    /// A folder's own date. It [binds] only while kernels have used nothing in the folder.
    Date,
}

/// The digest of what was served for each pin.
pub type Pins = BTreeMap<Pin, Digest>;

/// The files of which some bytes have been served. One may come several times.
pub fn files(pins: &Pins) -> impl Iterator<Item = &Path> {
    pins.keys().filter(|pin| matches!(pin.aspect, Aspect::Extent(_))).map(|pin| &*pin.path)
}

/// Whether work that has these `pins` depends on this one of them. Linux asks for a folder's date on
/// the way to any file in it, and the date moves with every output or log that is made there. But a
/// kernel that has used nothing in a folder has looked at the folder itself, as `[ a -nt b ]` does.
pub fn binds(pin: &Pin, pins: &Pins) -> bool {
    if pin.aspect != Aspect::Date {
        return true;
    }
    let first_within = Pin { path: RawPath::new(pin.path.join("")), aspect: Aspect::Entry };
    let next = pins.range(first_within..).next();
    !next.is_some_and(|(next, _)| next.path.starts_with(&*pin.path))
        && !pins.contains_key(&Pin { aspect: Aspect::Names, ..pin.clone() })
}

/// Why a job that holds some pins fails if it is told of the `new` ones.
pub fn objection(held: &Pins, new: &Pins) -> Option<String> {
    let is_broken = |&(pin, digest): &(&Pin, &Digest)| {
        held.get(pin).is_some_and(|was| was != digest) && binds(pin, held) && binds(pin, new)
    };
    if let Some((pin, _)) = new.iter().find(is_broken) {
        return Some(has_changed(&pin.path));
    }
    let mut unknown = new.keys().filter(|pin| !held.contains_key(pin));
    unknown.nth(MOST_PINS.saturating_sub(held.len())).map(|pin| too_many(&pin.path))
}

/// Why a job fails whose pinned version of this path is gone.
pub fn has_changed(path: &Path) -> String {
    format!(
        "{} has changed at your site since the job's kernels found it: leave it alone while the \
         job runs, or send a copy with --broadcast",
        path.display()
    )
}

/// Why a job fails that has no room for a pin of this path.
pub fn too_many(path: &Path) -> String {
    format!(
        "the job's kernels use over {MOST_PINS} names and parts of files in your site's exports, \
         such as {}. Make them the job's input, or send them with it",
        path.display()
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reads::{Reads, Report, Ruling};

    fn pins(versions: impl IntoIterator<Item = (u64, u8)>) -> Pins {
        let pin =
            |extent| Pin { path: RawPath::new("/data/table"), aspect: Aspect::Extent(extent) };
        versions.into_iter().map(|(extent, byte)| (pin(extent), Digest([byte; 32]))).collect()
    }

    #[test]
    fn the_first_version_wins_and_a_second_fails_the_job_from_any_site() {
        let [home, far] = ["home", "far"].map(|name| name.parse().unwrap());
        let report = |extent, byte| Report { pins: pins([(extent, byte)]), ..Report::default() };
        let mut reads = Reads::default();
        reads.add(far, report(0, 1));
        assert_eq!(reads.rule_on(home, far, &report(0, 1)), Ruling::Known);
        assert_eq!(reads.rule_on(home, far, &report(1, 2)), Ruling::Add);
        for site in [home, far] {
            let failure = Ruling::Fail(has_changed("/data/table".as_ref()));
            assert_eq!(reads.rule_on(home, site, &report(0, 2)), failure);
        }
    }

    #[test]
    fn a_pin_for_which_there_is_no_room_fails_the_job() {
        let most = MOST_PINS as u64;
        let held = pins((1..most).map(|extent| (extent, 1)));
        assert_eq!(objection(&held, &pins([(0, 1), (1, 1)])), None);
        assert!(objection(&held, &pins([(0, 1), (most, 1)])).is_some());
    }
}
