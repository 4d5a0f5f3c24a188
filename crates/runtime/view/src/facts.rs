//! What goes into each kind of pin, and whether pins still hold.

use std::{ffi::OsStr, path::Path, sync::Arc};

use futures::{StreamExt, stream};
use gridspan_executor::sandbox::BYTECODE_FOLDER;
use gridspan_model::{
    Digest,
    base::{Extent, Listing, Refusal},
    codec,
    folder::{Kind, Modified, Original, RawPath},
};
use gridspan_protocol::pins::{Aspect, Pin, Pins, binds};

use crate::Cache;

/// Hides a round trip of 250 ms behind the hashing of extents.
const CHECKS_AT_ONCE: usize = 64;

/// Something that a kernel can learn.
pub trait Fact {
    /// All of it that is pinned.
    fn pinned_bytes(&self) -> Vec<u8>;
}

impl Fact for Option<Original> {
    fn pinned_bytes(&self) -> Vec<u8> {
        match self {
            // A folder's date and stamp move with every file that is made in it, used or not.
            Some(Original { kind: Kind::Directory, mode, .. }) => codec::encode(&("folder", mode)),
            other => codec::encode(&("entry", other)),
        }
    }
}

impl Fact for Modified {
    fn pinned_bytes(&self) -> Vec<u8> {
        codec::encode(self)
    }
}

impl Fact for Arc<Listing> {
    fn pinned_bytes(&self) -> Vec<u8> {
        let names = Vec::from_iter(self.iter().map(|(name, entry)| (name, &entry.kind)));
        // A kernel may take the newest folder, and the date of one that it goes into does not bind.
        let mut folders =
            Vec::from_iter(self.iter().filter(|(_, entry)| entry.kind == Kind::Directory));
        folders.retain(|(name, _)| name.as_os_str() != BYTECODE_FOLDER);
        folders.sort_by_key(|(_, entry)| entry.modified);
        codec::encode(&(names, Vec::from_iter(folders.iter().map(|(name, _)| name))))
    }
}

impl Fact for Arc<Extent> {
    fn pinned_bytes(&self) -> Vec<u8> {
        codec::encode(&self.digests)
    }
}

/// That a kernel is refused something is a fact too. Any other refusal is passed on.
pub fn digest_of(outcome: &Result<impl Fact, Refusal>) -> Result<Digest, Refusal> {
    match outcome {
        Ok(fact) => Ok(Digest(blake3::hash(&fact.pinned_bytes()).into())),
        Err(Refusal::Denied(_)) => Ok(Digest([0; 32])),
        Err(other) => Err(other.clone()),
    }
}

/// `None` if the folder has nothing of that name.
pub async fn entry(cache: &Cache, path: &Path) -> Result<Option<Original>, Refusal> {
    let listing = cache.listing(path.parent().unwrap_or(path)).await?;
    let wanted = RawPath::new(path.file_name().unwrap_or(OsStr::new("")));
    let place = listing.binary_search_by(|(name, _)| name.cmp(&wanted));
    Ok(place.ok().map(|place| listing[place].1.clone()))
}

/// What a kernel is told that lists the folder.
pub async fn names(cache: &Cache, folder: &Path) -> Result<Arc<Listing>, Refusal> {
    match cache.listing(folder).await {
        Err(Refusal::Unlistable(why)) => Err(Refusal::Denied(why)),
        outcome => outcome,
    }
}

/// The path of a pin for which the cache now gives something else. The error says who is out of reach.
pub async fn first_broken(cache: &Cache, pins: &Pins) -> Result<Option<RawPath>, String> {
    let check = async |(pin, &digest): (&Pin, &Digest)| match present(cache, pin).await {
        Err(Refusal::Unavailable(why)) => Err(why),
        now => Ok((now != Ok(digest)).then(|| pin.path.clone())),
    };
    let binding = pins.iter().filter(|(pin, _)| binds(pin, pins));
    let mut checks = stream::iter(Vec::from_iter(binding.map(check))).buffered(CHECKS_AT_ONCE);
    while let Some(outcome) = checks.next().await {
        if outcome != Ok(None) {
            return outcome;
        }
    }
    Ok(None)
}

async fn present(cache: &Cache, Pin { path, aspect }: &Pin) -> Result<Digest, Refusal> {
    match *aspect {
        Aspect::Entry => digest_of(&entry(cache, path).await),
        Aspect::Date => digest_of(&Ok(entry(cache, path).await?.ok_or(Refusal::Missing)?.modified)),
        Aspect::Names => digest_of(&names(cache, path).await),
        Aspect::Extent(number) => {
            let file = entry(cache, path).await?.ok_or(Refusal::Missing)?;
            digest_of(&cache.extent(path, file.stamp, number).await)
        }
    }
}
