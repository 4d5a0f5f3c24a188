//! Holds what a view has served against this machine's files of the same paths. A user who has edited
//! a copy on a laptop must hear that the kernels have read the site's.

use std::{fs::File, os::unix::fs::FileExt, path::Path, sync::Arc};

use gridspan_model::{
    Digest,
    base::{EXTENT_BLOCKS, Extent, block_range},
    folder::Original,
};
use gridspan_protocol::pins::{Aspect, Pin, Pins};

use crate::facts::digest_of;

/// The first served file of which this machine has other bytes. `own` describes this machine's file,
/// if it has one that counts. One that is the very file that was served is not read. It blocks.
pub fn first_that_differs_here(
    pins: &Pins,
    own: impl Fn(&Path) -> Option<Original>,
) -> Option<&Path> {
    let differs = |(pin, &served): (&Pin, &Digest)| {
        let Aspect::Extent(number) = pin.aspect else { return None };
        let file = own(&pin.path)?;
        let bytes = file.bytes;
        let entry = pins.get(&Pin { aspect: Aspect::Entry, ..pin.clone() })?;
        (digest_of(&Ok(Some(file))).ok()? != *entry).then_some(())?;
        Some(digest_of(&Ok(extent_of(&pin.path, bytes, number)?)).ok()? != served)
    };
    pins.iter().find(|&pinned| differs(pinned) == Some(true)).map(|(pin, _)| &*pin.path)
}

/// The names that kernels have looked for in vain, each in a folder that the view has.
pub fn absent(pins: &Pins) -> impl Iterator<Item = &Path> {
    let nothing = digest_of(&Ok(None::<Original>)).ok();
    pins.iter().filter(move |&(_, &served)| Some(served) == nothing).map(|(pin, _)| &*pin.path)
}

fn extent_of(path: &Path, file_bytes: u64, number: u64) -> Option<Arc<Extent>> {
    let file = File::open(path).ok()?;
    let first = number.checked_mul(EXTENT_BLOCKS)?;
    let ranges =
        (first..first.checked_add(EXTENT_BLOCKS)?).map(|block| block_range(block, file_bytes));
    let hash = |range: std::ops::Range<u64>| {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut bytes, range.start).ok()?;
        Some(Digest(blake3::hash(&bytes).into()))
    };
    let digests = ranges.take_while(|range| !range.is_empty()).map(hash).collect::<Option<_>>()?;
    Some(Arc::new(Extent { digests, export: None, may_keep: true, may_relay: true }))
}
