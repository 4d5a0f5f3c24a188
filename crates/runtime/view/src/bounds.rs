//! Where a view ends. A kernel that looks beyond it could take a file for absent that its user has
//! meant, so that fails the job.

use std::{
    io::ErrorKind,
    path::{Component, Path, PathBuf},
};

use gridspan_executor::sandbox;

/// What lies around one job's view on one node.
pub struct Bounds {
    /// The folders of the submitter's site. Any other mount stands in for a folder of this site's.
    pub viewed: Vec<PathBuf>,
    /// The host as a sandbox would show it that had this site's own folders.
    pub host: sandbox::View,
}

impl Bounds {
    pub(crate) fn is_viewed(&self, path: &Path) -> bool {
        self.viewed.iter().any(|folder| path.starts_with(folder))
    }

    /// For a path in a folder of this site's: why the job fails, if anything is there. It blocks.
    pub(crate) fn objection_to_own(&self, path: &Path) -> Option<String> {
        self.host.resolve(path).is_ok_and(|real| real.exists()).then(|| {
            format!(
                "a kernel has looked for {}, which lies in a folder of its node's site and not in \
                 one of your site's. Send it with --broadcast or --software, or give --site-files \
                 to use each site's own",
                path.display()
            )
        })
    }

    /// Why the job fails, if no kernel could follow this link of the view. It blocks.
    pub(crate) fn objection_to_link(&self, link: &Path, target: &Path) -> Option<String> {
        let mut end = link.parent()?.to_owned();
        for part in target.components() {
            if part == Component::ParentDir { _ = end.pop() } else { end.push(part) }
        }
        let is_shown = || match self.host.resolve(&end) {
            _ if self.host.is_in_own_memory(&end) => false,
            Ok(real) => !real.starts_with(self.host.temporary()),
            Err(error) => error.kind() != ErrorKind::PermissionDenied || end.starts_with("/proc"),
        };
        (!self.is_viewed(&end) && !is_shown()).then(|| {
            format!(
                "{} is a link to {}, which lies outside your site's exports and `readable` \
                 folders. Copy that in the link's place, or send it with --broadcast",
                link.display(),
                end.display()
            )
        })
    }
}
