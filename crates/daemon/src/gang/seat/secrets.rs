//! A node saves files for its ranks, but not those that it keeps from them.

use std::{
    fs, io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
};

use super::Seat;

pub struct Secrets {
    hidden: Vec<PathBuf>,
    /// The ranks' own folders, which may lie within a hidden one.
    scratch: PathBuf,
}

impl Secrets {
    pub fn of(seat: &Seat) -> Self {
        let homes = seat.node.secrets().into_iter().flat_map(fs::canonicalize);
        // The node would find its own environment and memory there.
        let hidden = homes.chain(["/proc".into()]).collect();
        Self { hidden, scratch: seat.scratch.root().to_owned() }
    }

    /// Judges the file that was opened, since a rank can bend a link at any time.
    pub fn open_other(&self, path: &Path) -> io::Result<fs::File> {
        let file = fs::File::open(path)?;
        let found = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        let is_hidden = self.hidden.iter().any(|folder| found.starts_with(folder));
        if is_hidden && !found.starts_with(&self.scratch) {
            return Err(io::Error::other("the file is the node's own"));
        }
        Ok(file)
    }
}
