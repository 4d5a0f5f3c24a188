//! The folders that a rank launcher has on its node's disk.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use gridspan_executor::ScratchFolder;
use gridspan_model::mpi::Rank;
use gridspan_protocol::gang::GangId;

use super::Node;

/// A rank launcher's own files, which go when it does.
pub struct Scratch {
    /// The ranks may write here.
    root: ScratchFolder,
    /// The ranks may not write here.
    private: ScratchFolder,
    /// The user's files, fetched once for all the rank launchers of this host.
    shared: PathBuf,
}

impl Scratch {
    pub fn new(node: &Node, gang: GangId) -> io::Result<Self> {
        let root = ScratchFolder::new("launcher-", &node.scratch.canonicalize()?)?;
        let shared = node.host_data.join(format!("gang-{}-{}", gang.job, gang.incarnation));
        let private = ScratchFolder::new("launcher-private-", &node.scratch)?;
        let scratch = Self { root, private, shared };
        for folder in [scratch.temporary(), scratch.mpi(), scratch.copies()] {
            fs::create_dir(folder)?;
        }
        Ok(scratch)
    }

    pub fn root(&self) -> &Path {
        self.root.path()
    }

    /// It lies beside the working directory, and `../tmp` is a name that programs give to outputs.
    pub fn temporary(&self) -> PathBuf {
        self.root.path().join(".tmp")
    }

    /// The MPI's own files, such as its shared memory. They are apart, since no user wants them back.
    pub fn mpi(&self) -> PathBuf {
        self.root.path().join(".mpi")
    }

    pub fn private(&self) -> &Path {
        self.private.path()
    }

    pub fn shared(&self) -> &Path {
        &self.shared
    }

    pub fn copies(&self) -> PathBuf {
        self.private.path().join("copies")
    }

    /// What the ranks have written to the shared folder.
    pub fn pieces(&self) -> PathBuf {
        self.private.path().join("pieces")
    }

    pub fn checkpoint(&self, rank: Rank) -> PathBuf {
        self.root.path().join(format!("checkpoint-{rank}"))
    }

    /// Where a rank works if it has a copy of the user's folder.
    pub fn directory(&self, rank: Rank) -> PathBuf {
        self.root.path().join(format!("work-{rank}"))
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.shared);
    }
}
