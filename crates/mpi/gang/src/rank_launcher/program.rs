//! Finds a job's program, which may be in the shared folder, and so not on this node's disk.

use std::{
    env,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use gridspan_model::mpi::Abi;
use gridspan_rank::libraries::{ENVIRONMENT_MARKS, library_of_environment};
use tempfile::{NamedTempFile, TempPath};

use super::{RankLauncher, folder::Resolved};

/// One of a job's programs.
pub struct Program {
    /// As its ranks name it.
    pub path: PathBuf,
    pub words: Vec<String>,
    /// Where the rank launcher can read it.
    pub file: PathBuf,
    /// The MPI of the Python environment that it is in.
    pub own_mpi: Option<(Abi, PathBuf)>,
}

impl Program {
    /// Finds it as a shell would, and then in the working directory, as `mpirun` does.
    pub async fn locate(
        launcher: &RankLauncher,
        words: Vec<String>,
        search_path: &str,
        directory: &Path,
    ) -> Result<Self> {
        let folders = env::split_paths(search_path).filter(|_| !words[0].contains('/'));
        for path in folders.chain([PathBuf::new()]).map(|it| directory.join(it).join(&words[0])) {
            let file = match launcher.resolve(&path).await {
                Resolved::Shared { is_program: true, .. } => {
                    let copy = launcher.copy_if_shared(&path, &launcher.scratch.copies()).await?;
                    copy.map(TempPath::keep).transpose()?
                }
                Resolved::Elsewhere(file) => {
                    // The user chooses the path, and it may lead to what their ranks cannot see.
                    let seen = launcher.view()?.resolve(&directory.join(file)).ok();
                    let locate = |file: PathBuf| {
                        gridspan_launcher::locate(&file.to_string_lossy(), "", directory).ok()
                    };
                    seen.and_then(locate)
                }
                Resolved::Shared { .. } | Resolved::Missing => None,
            };
            if let Some(file) = file {
                return Ok(Self { own_mpi: own_mpi(launcher, &path).await, path, words, file });
            }
        }
        bail!("the program `{}` was not found", words[0])
    }
}

async fn own_mpi(launcher: &RankLauncher, program: &Path) -> Option<(Abi, PathBuf)> {
    let (bin, preferred) = (program.parent()?, launcher.spec.work.abi);
    if let Resolved::Elsewhere(bin) = launcher.resolve(bin).await {
        return library_of_environment(&bin.join(program.file_name()?), preferred);
    }
    let is_shared =
        async |path: &Path| matches!(launcher.resolve(path).await, Resolved::Shared { .. });
    let (prefix, [first, second]) = (bin.parent()?, ENVIRONMENT_MARKS);
    (is_shared(&prefix.join(first)).await || is_shared(&prefix.join(second)).await).then_some(())?;
    let mut found = Vec::new();
    for (abi, name) in Vec::from_iter(Abi::libraries()) {
        let path = prefix.join("lib").join(name);
        found.extend(is_shared(&path).await.then_some((abi, path)));
    }
    found.into_iter().min_by_key(|&(abi, _)| Some(abi) != preferred)
}

impl RankLauncher {
    async fn resolve(&self, path: &Path) -> Resolved {
        match self.folder.get().filter(|folder| folder.is_mounted()) {
            Some(folder) => folder.resolve(&self.spec.work.directory.join(path)).await,
            None => Resolved::Elsewhere(path.into()),
        }
    }

    /// Where this process can read a library that the ranks have at this path.
    pub(super) async fn readable(&self, path: PathBuf) -> Option<PathBuf> {
        let copy = self.copy_if_shared(&path, &self.scratch.copies()).await;
        copy.ok()
            .flatten()
            .and_then(|it| it.keep().ok())
            .or_else(|| self.view().ok()?.resolve(&path).ok())
    }

    /// A copy in this folder of the node's, if the file is in the shared folder.
    pub(super) async fn copy_if_shared(
        &self,
        path: &Path,
        within: &Path,
    ) -> Result<Option<TempPath>> {
        let (Resolved::Shared { inode, .. }, Some(folder)) =
            (self.resolve(path).await, self.folder.get())
        else {
            return Ok(None);
        };
        let mut copy = NamedTempFile::new_in(within)?;
        folder.copy(inode, &mut copy).await.with_context(|| path.display().to_string())?;
        Ok(Some(copy.into_temp_path()))
    }
}
