//! What one sandbox finds in its mounts: the view, the way to what stays the host's, and nothing of
//! this site's own folders.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use gridspan_io::tasks::blocking;
use gridspan_model::{
    base::Listing,
    folder::{Kind, Original},
};

use crate::{Bounds, mounts::CurrentView, view::Failure};

/// For a folder that is in no listing, such as an export itself.
pub const BARE_FOLDER: Original = Original {
    kind: Kind::Directory,
    mode: 0o755,
    bytes: 0,
    modified: 0,
    stamp: 0,
    is_linked: false,
};

/// The names in one sandbox's mounts.
pub struct Tree {
    pub view: CurrentView,
    pub bounds: Arc<Bounds>,
    /// The sandbox mounts the host's own files here.
    pub kept: Vec<PathBuf>,
}

impl Tree {
    /// `None` if nothing has that name.
    pub async fn entry(&self, path: &Path) -> Result<Option<Original>, Failure> {
        if self.is_on_the_way(path) {
            let is_file = self.kept.iter().any(|kept| kept == path && !kept.is_dir());
            let kind = if is_file { Kind::File } else { Kind::Directory };
            return Ok(Some(Original { kind, ..BARE_FOLDER }));
        }
        if !self.bounds.is_viewed(path) {
            let path = path.to_owned();
            return self.require(move |bounds| bounds.objection_to_own(&path)).await.map(|()| None);
        }
        if !self.is_at_origin(path.parent().unwrap_or(path)).await? {
            return Ok(None);
        }
        self.view.ask(|view| async move { view.entry(path).await }).await
    }

    pub async fn names(&self, folder: &Path) -> Result<Arc<Listing>, Failure> {
        if !self.bounds.is_viewed(folder) {
            let folder = folder.to_owned();
            self.require(move |bounds| bounds.objection_to_own(&folder)).await?;
        } else if self.is_at_origin(folder).await? {
            return self.view.ask(|view| async move { view.names(folder).await }).await;
        }
        Ok(Arc::default())
    }

    /// For a link that a kernel is about to read or to follow.
    pub async fn require_way_on(&self, link: &Path, target: &Path) -> Result<(), Failure> {
        let link = link.to_owned();
        let target = target.to_owned();
        self.require(move |bounds| bounds.objection_to_link(&link, &target)).await
    }

    /// Such a path is there whatever the origin has, so that a sandbox starts without asking it.
    fn is_on_the_way(&self, path: &Path) -> bool {
        self.kept.iter().chain(&self.bounds.viewed).any(|end| end.starts_with(path))
    }

    /// For a folder of the view that a kernel has reached, perhaps only on its way to a kept path.
    async fn is_at_origin(&self, folder: &Path) -> Result<bool, Failure> {
        let is_unasked = |path: &&Path| {
            self.is_on_the_way(path)
                && path.parent().is_some_and(|outer| self.bounds.is_viewed(outer))
        };
        for path in Vec::from_iter(folder.ancestors().take_while(is_unasked)).into_iter().rev() {
            if self.view.ask(|view| async move { view.entry(path).await }).await?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn require(
        &self,
        objection: impl FnOnce(&Bounds) -> Option<String> + Send + 'static,
    ) -> Result<(), Failure> {
        let bounds = self.bounds.clone();
        let Some(why) = &blocking(move || objection(&bounds)).await else { return Ok(()) };
        Err(self.view.ask(|view| async move { view.fail(why.clone()) }).await)
    }
}
