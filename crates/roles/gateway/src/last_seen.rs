//! Keeps the latest state of the replicas' log that the gateway has seen, for its next start. An
//! older one, or none, only lets it notice less. So the file is never synced, and a damaged one is ignored.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use gridspan_io::tasks::blocking;
use gridspan_model::codec;
use gridspan_protocol::lineage::Position;
use tokio::{sync::watch, time::sleep};

/// The data folder may hold files of the user's, but none whose name begins like this.
const FILE_NAME: &str = ".gridspan-last-seen";

const WRITING_PAUSE: Duration = Duration::from_millis(500);

pub fn read(folder: &Path) -> Option<Position> {
    let bytes = fs::read(folder.join(FILE_NAME)).ok()?;
    let (checksum, encoded) = bytes.split_first_chunk()?;
    (blake3::hash(encoded) == *checksum).then(|| codec::decode(encoded).ok())?
}

pub async fn keep(folder: PathBuf, mut seen: watch::Receiver<Option<Position>>) {
    while seen.changed().await.is_ok() {
        let Some(position) = *seen.borrow_and_update() else { continue };
        let encoded = codec::encode(&position);
        let bytes = [blake3::hash(&encoded).as_bytes(), &encoded[..]].concat();
        let path = folder.join(FILE_NAME);
        let draft = path.with_extension("new");
        let _ =
            blocking(move || fs::write(&draft, bytes).and_then(|()| fs::rename(draft, path))).await;
        sleep(WRITING_PAUSE).await;
    }
}
