//! The files for which ranks held rows, in buffers that only the program can empty, when their
//! restart state was whole. No checkpoint is taken while those rows are in no file.

use std::{collections::BTreeMap, sync::Mutex};

use gridspan_folder::InodeId;
use gridspan_model::{folder::Modified, mpi::Rank};
use gridspan_rank::protocol::UnflushedFile;

use super::{RankLauncher, folder::Folder};
use crate::lock;

/// A rank's word, and when its file had last been written then. `None` if that is outside the folder.
type Report = (UnflushedFile, Option<Modified>);

/// What each rank of a node has last reported.
#[derive(Default)]
pub struct Unflushed(Mutex<BTreeMap<Rank, Vec<Report>>>);

pub async fn note(launcher: &RankLauncher, rank: Rank, files: Vec<UnflushedFile>) {
    let mut reports = Vec::new();
    for file in files {
        let written = match launcher.folder.get() {
            // That is the one which the rank is about to close.
            Some(folder) if folder.is_restart_file(InodeId(file.inode)).await => continue,
            Some(folder) => folder.last_write(InodeId(file.inode), rank).await,
            None => None,
        };
        reports.push((file, written));
    }
    lock(&launcher.unflushed.0).insert(rank, reports);
}

impl Unflushed {
    /// For a rank that has just reported, and waits for the checkpoint.
    pub fn take_objection(&self, rank: Rank) -> Option<String> {
        Some(objection(&lock(&self.0).remove(&rank)?.first()?.0))
    }

    /// For ranks that have gone on since, and may have flushed or closed the files.
    pub async fn lasting_objection(&self, folder: &Folder) -> Option<String> {
        let all = lock(&self.0).clone();
        for (rank, reports) in all {
            for (file, then) in reports {
                let now = folder.last_write(InodeId(file.inode), rank).await;
                if now.is_some() && (file.is_compressed || now == then) {
                    return Some(objection(&file));
                }
            }
        }
        None
    }
}

fn objection(UnflushedFile { name, is_compressed, .. }: &UnflushedFile) -> String {
    let (fault, remedy) = match is_compressed {
        true => ("is packed, and cannot be read until it is closed", "Close"),
        false => ("has rows in a C++ stream's buffer, which a restart would lose", "Flush"),
    };
    format!("{name} {fault}. {remedy} it before each checkpoint or restart file")
}
