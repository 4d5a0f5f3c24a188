//! A node that is told to stop says which of its exports are empty, so that no glob waits for them.

use std::{io, path::Path, time::Duration};

use gridspan_inputs::file_lister::FileLister;
use gridspan_io::transfer::within;
use gridspan_model::volume::MARKER;
use gridspan_protocol::{call::Call, exports::Exports};
use gridspan_transport::Home;
use tokio::{io::AsyncWriteExt, task::spawn_blocking};
use walkdir::WalkDir;

/// Short, since Slurm kills a node that is slow to exit. If the message is lost, globs only wait
/// for this host when they need not.
const PATIENCE: Duration = Duration::from_secs(2);

pub async fn withdraw_empty(home: &Home, file_lister: FileLister) -> io::Result<()> {
    let telling = async {
        let empty = file_lister
            .exports()
            .await?
            .into_iter()
            .filter(|(place, _)| holds_no_file(&place.folder));
        let empty: Exports = spawn_blocking(|| empty.collect()).await?;
        if empty.is_empty() {
            return Ok(());
        }
        let call = Call::Withdraw(empty);
        let mut stream = gridspan_identity::call_gateway(&home.credentials, &call).await?;
        stream.flush().await?;
        gridspan_transport::wire::read(&mut stream).await
    };
    within(PATIENCE, telling).await
}

fn holds_no_file(folder: &Path) -> bool {
    let mut entries = WalkDir::new(folder).into_iter();
    matches!(folder.try_exists(), Ok(false))
        || entries.all(|entry| entry.is_ok_and(|entry| !is_input(&entry)))
}

/// The export itself may be a link, which is followed.
fn is_input(entry: &walkdir::DirEntry) -> bool {
    let is_link = entry.depth() > 0 && entry.path_is_symlink();
    is_link || !(entry.path().is_dir() || entry.file_name() == MARKER)
}
