//! What one job's kernels on one node are told about the exports. Each answer is pinned before it is given.

use std::{
    collections::HashMap,
    ops::Range,
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use gridspan_model::{
    Digest,
    base::{BLOCK_BYTES, EXTENT_BLOCKS, Listing, Refusal, block_range},
    folder::{BYTECODE_FOLDER, Kind, Original, RawPath},
};
use gridspan_protocol::pins::{self, Aspect, MOST_PINS, Pin, Pins};

use crate::{
    Cache,
    facts::{self, Fact},
};

/// The pauses between attempts while the origin or the site's leader is out of reach.
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// One job's view on one node, which all its sandboxes there share.
pub struct View {
    cache: Arc<Cache>,
    served: Mutex<Served>,
}

#[derive(Default)]
struct Served {
    pins: HashMap<Pin, Digest>,
    /// Those of them that the log may lack.
    unsaved: Pins,
    fault: Option<String>,
    denial: Option<String>,
}

/// Why a kernel's call fails.
#[derive(Clone, Copy, Debug)]
pub enum Failure {
    /// The export's rules or the file's mode refuse it. That is pinned like any other answer.
    Denied,
    /// The view has a [fault](View::fault).
    Broken,
}

impl View {
    /// `cache` is the node's.
    pub fn new(cache: Arc<Cache>) -> Arc<Self> {
        Arc::new(Self { cache, served: Mutex::default() })
    }

    /// The pins that the log must have before an output that exists by now may count.
    pub fn unsaved_pins(&self) -> Pins {
        self.served.lock().unwrap().unsaved.clone()
    }

    /// The log has admitted these.
    pub fn note_saved(&self, pins: &Pins) {
        let unsaved = &mut self.served.lock().unwrap().unsaved;
        pins.keys().for_each(|pin| _ = unsaved.remove(pin));
    }

    /// Why the job must fail: a kernel could not be given what is pinned, and may have gone on without.
    pub fn fault(&self) -> Option<String> {
        self.served.lock().unwrap().fault.clone()
    }

    /// The reason for the latest refusal, of which a kernel hears only "Permission denied".
    pub fn denial(&self) -> Option<String> {
        self.served.lock().unwrap().denial.clone()
    }

    /// A kernel cannot be told the truth, so the job must fail.
    pub(crate) fn fail(&self, why: String) -> Failure {
        self.served.lock().unwrap().fail(why)
    }

    pub(crate) fn has_served(&self) -> bool {
        !self.served.lock().unwrap().pins.is_empty()
    }

    pub(crate) fn pins(&self) -> Pins {
        self.served.lock().unwrap().pins.clone().into_iter().collect()
    }

    /// Makes an earlier job's pins this job's too, if they all hold.
    pub(crate) async fn take_over(&self, earlier: Pins) -> bool {
        if facts::first_broken(&self.cache, &earlier).await != Ok(None) {
            return false;
        }
        let served = &mut *self.served.lock().unwrap();
        earlier.into_iter().all(|(pin, digest)| served.add(pin, digest).is_ok())
    }

    /// `None` if nothing has that name.
    pub(crate) async fn entry(&self, path: &Path) -> Result<Option<Original>, Failure> {
        let entry = until_answered(|| facts::entry(&self.cache, path)).await;
        let entry = self.pin(path, Aspect::Entry, entry)?;
        let is_dated =
            |entry: &&Original| entry.kind == Kind::Directory && !path.ends_with(BYTECODE_FOLDER);
        if let Some(folder) = entry.as_ref().filter(is_dated) {
            self.pin(path, Aspect::Date, Ok(folder.modified))?;
        }
        Ok(entry)
    }

    /// Only the names and kinds are pinned, so a kernel must be told nothing else from it.
    pub(crate) async fn names(&self, folder: &Path) -> Result<Arc<Listing>, Failure> {
        self.pin(folder, Aspect::Names, until_answered(|| facts::names(&self.cache, folder)).await)
    }

    /// Short at the end of the file, which is one that [`Self::entry`] has given.
    pub(crate) async fn read(
        &self,
        path: &Path,
        file: &Original,
        range: Range<u64>,
    ) -> Result<Vec<u8>, Failure> {
        let end = range.end.min(file.bytes);
        let mut position = range.start;
        let mut bytes = Vec::new();
        while position < end {
            let block = position / BLOCK_BYTES;
            let number = block / EXTENT_BLOCKS;
            let extent = until_answered(|| self.cache.extent(path, file.stamp, number)).await;
            let extent = self.pin(path, Aspect::Extent(number), extent)?;
            let whole = block_range(block, file.bytes);
            let fetched =
                until_answered(|| self.cache.block(path, file.stamp, &extent, block)).await;
            let part =
                (position - whole.start) as usize..(end.min(whole.end) - whole.start) as usize;
            match fetched.as_ref().map(|block| block.get(part)) {
                Ok(Some(part)) => bytes.extend_from_slice(part),
                Err(Refusal::Denied(why) | Refusal::Unreadable(why)) => {
                    return Err(self.served.lock().unwrap().fail(why.clone()));
                }
                _ => return Err(self.served.lock().unwrap().fail(pins::has_changed(path))),
            }
            position = whole.end;
        }
        Ok(bytes)
    }

    /// Passes the outcome on, unless this node has served another for the same pin.
    fn pin<T: Fact>(
        &self,
        path: &Path,
        aspect: Aspect,
        outcome: Result<T, Refusal>,
    ) -> Result<T, Failure> {
        let digest = facts::digest_of(&outcome);
        let served = &mut *self.served.lock().unwrap();
        let digest = digest.map_err(|refusal| match refusal {
            Refusal::Unreadable(why) | Refusal::Unlistable(why) => {
                served.fail(format!("your site cannot serve {why}"))
            }
            _ => served.fail(pins::has_changed(path)),
        })?;
        if let Err(Refusal::Denied(why)) = &outcome {
            served.denial = Some(why.clone());
        }
        served.add(Pin { path: RawPath::new(path), aspect }, digest)?;
        outcome.map_err(|_| Failure::Denied)
    }
}

impl Served {
    fn add(&mut self, pin: Pin, digest: Digest) -> Result<(), Failure> {
        match self.pins.get(&pin) {
            Some(&known) if known == digest => Ok(()),
            // Whether a date binds depends on all the job's pins, so the log decides that.
            Some(_) if pin.aspect != Aspect::Date => Err(self.fail(pins::has_changed(&pin.path))),
            None if self.pins.len() >= MOST_PINS => Err(self.fail(pins::too_many(&pin.path))),
            _ => {
                self.unsaved.insert(pin.clone(), digest);
                self.pins.insert(pin, digest);
                Ok(())
            }
        }
    }

    fn fail(&mut self, why: String) -> Failure {
        self.fault.get_or_insert(why);
        Failure::Broken
    }
}

/// A kernel waits for a site that is away. It could take an error for an answer.
async fn until_answered<T, F>(ask: impl Fn() -> F) -> Result<T, Refusal>
where
    F: Future<Output = Result<T, Refusal>>,
{
    let mut pause = FIRST_PAUSE;
    loop {
        match ask().await {
            Err(Refusal::Unavailable(_)) => {}
            outcome => return outcome,
        }
        tokio::time::sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}
