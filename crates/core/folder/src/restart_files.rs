//! Which of a folder's files hold the state from which a program restarts.

use std::path::{Path, PathBuf};

use glob::{MatchOptions, Pattern, PatternError};
use gridspan_model::{folder::Kind, mpi::Trigger};
use serde::{Deserialize, Serialize};

use crate::{
    InodeId, Intent, Operation, Place, Refusal, STEP_MARK, Tree,
    steps::{BLANK, StepName, without_step_mark},
};

/// What a file is to a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// `--restart-files` names it. It must stay as it was when the restart file was finished.
    State,
    /// `--checkpoint-on` or `--checkpoint-each` names it.
    Restart,
}

/// The patterns of one job.
#[derive(Clone)]
pub struct RestartFiles {
    restart: Glob,
    /// The same with a [`BLANK`] for its [`STEP_MARK`], if it has one.
    marked: Option<Glob>,
    state: Vec<Glob>,
    /// Every rank writes a restart file, and has a `$GRIDSPAN_CHECKPOINT` of its own.
    pub(crate) is_for_each: bool,
}

#[derive(Clone)]
struct Glob {
    pattern: Pattern,
    /// It began with `./`, and so matches neither a bare name nor a whole path.
    is_anchored: bool,
}

impl Glob {
    fn new(text: &str) -> Result<Self, PatternError> {
        let pattern = Pattern::new(&without_step_mark(text.trim_start_matches("./")))?;
        Ok(Self { pattern, is_anchored: text.starts_with("./") })
    }

    /// `within` is relative to the working directory or to `$GRIDSPAN_CHECKPOINT`, if it lies there.
    fn matches(&self, whole: &Path, within: Option<&Path>) -> bool {
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let others = whole.file_name().map(Path::new).into_iter().chain([whole]);
        let mut forms = within.into_iter().chain(others.filter(|_| !self.is_anchored));
        forms.any(|form| self.pattern.matches_with(&form.to_string_lossy(), options))
    }
}

impl RestartFiles {
    /// `None` if only `gridspan_checkpoint()` takes checkpoints.
    pub fn new(trigger: &Trigger, state: &[String]) -> Result<Option<Self>, PatternError> {
        let (Trigger::On(restart) | Trigger::Each(restart)) = trigger else { return Ok(None) };
        Ok(Some(Self {
            restart: Glob::new(restart)?,
            marked: (restart.contains(STEP_MARK))
                .then(|| Glob::new(&restart.replacen(STEP_MARK, BLANK, 1)))
                .transpose()?,
            state: state.iter().map(|text| Glob::new(text)).collect::<Result<_, _>>()?,
            is_for_each: matches!(trigger, Trigger::Each(_)),
        }))
    }

    /// The highest role of the files and names that a rank is about to change.
    pub fn role_in(&self, tree: &Tree, intent: &Intent) -> Result<Option<Role>, Refusal> {
        let at = |place: &Place| tree.entries(place.folder).map(|_| self.role_at(tree, place));
        match intent {
            Intent::Operate(Operation::Make { at: place, kind, .. }) => {
                Ok(at(place)?.filter(|role| *role == Role::State || *kind != Kind::Directory))
            }
            Intent::Operate(Operation::Link { at: place, .. })
            | Intent::Operate(Operation::Remove { at: place, .. }) => at(place),
            Intent::Operate(Operation::Move { from, to, .. }) => Ok(at(from)?.max(at(to)?)),
            Intent::Write(inode, _) | Intent::Truncate(inode, _) | Intent::Continue(inode) => {
                Ok(self.role_of(tree, *inode))
            }
        }
    }

    pub(crate) fn role_of(&self, tree: &Tree, inode: InodeId) -> Option<Role> {
        self.role_at(tree, &tree.place_of(inode)?)
    }

    /// All that lies in a folder of the restart state belongs to that state.
    pub(crate) fn role_at(&self, tree: &Tree, place: &Place) -> Option<Role> {
        let (whole, top) = self.locate(tree, place).filter(|_| !is_of_mpi_io(&place.name))?;
        let matches = |glob: &Glob, path: &Path| glob.matches(path, path.strip_prefix(&top).ok());
        // `restart.{step}` is a glob that also matches a draft such as `restart.7.tmp`.
        let has_step = || self.step_at(tree, place).is_some_and(|name| name.is_known());
        if matches(&self.restart, &whole) && !(self.is_marked() && is_draft(&whole) && !has_step())
        {
            return Some(Role::Restart);
        }
        let mut paths = whole.ancestors().take_while(|path| !top.starts_with(path));
        paths.any(|path| self.state.iter().any(|glob| matches(glob, path))).then_some(Role::State)
    }

    pub(crate) fn is_marked(&self) -> bool {
        self.marked.is_some()
    }

    pub(crate) fn step_at(&self, tree: &Tree, place: &Place) -> Option<StepName> {
        let (whole, top) = self.locate(tree, place)?;
        let path = whole.strip_prefix(&top).unwrap_or(&whole).to_string_lossy().into_owned();
        let matches = |glob: &Glob, path: &Path| glob.matches(path, path.strip_prefix(&top).ok());
        Some(match &self.marked {
            Some(glob) => StepName::marked(path, |other| matches(glob, &top.join(other))),
            None => StepName::unmarked(path),
        })
    }

    /// The name by which a message calls it.
    pub(crate) fn name_of(&self, tree: &Tree, place: &Place) -> PathBuf {
        let Some((whole, top)) = self.locate(tree, place) else { return place.name.to_path_buf() };
        whole.strip_prefix(top).unwrap_or(&whole).into()
    }

    /// A place's whole path, and the folder within which patterns match it.
    fn locate(&self, tree: &Tree, place: &Place) -> Option<(PathBuf, PathBuf)> {
        let whole = tree.path_of(place.folder)?.join(&*place.name);
        let mut top = tree.path_of(Tree::OWN_FOLDERS)?;
        match whole.strip_prefix(&top) {
            Ok(_) if !self.is_for_each => {}
            Ok(inside) => top.push(inside.iter().next().filter(|rank| *rank != inside)?),
            Err(_) => top = tree.directory.to_path_buf(),
        }
        Some((whole, top))
    }
}

/// The MPIs keep such files beside one that is open, and under names that begin like its own.
pub(crate) fn is_of_mpi_io(name: &Path) -> bool {
    let name = name.to_string_lossy();
    let is_lock = name.strip_suffix(".lock").is_some_and(|stem| stem.ends_with(char::is_numeric));
    is_lock || name.contains(".locktest.") || name.contains(".shfp.")
}

fn is_draft(path: &Path) -> bool {
    let name = path.to_string_lossy();
    ["tmp", "temp", "new", "part", "partial", "~"].iter().any(|ending| name.ends_with(ending))
}
