//! How each path that a kernel has used goes into the register.
//!
//! Working that out follows links and searches folders, which for an interpreter's modules takes far
//! longer than a short job. So it is done once for a warm kernel, and not for each of its jobs. What
//! the paths hold is looked at in every job.

use std::{collections::HashMap, sync::Mutex, time::Instant};

use gridspan_executor::sandbox::{Found, Sight, Sighted};
use gridspan_model::folder::RawPath;
use gridspan_protocol::reads::{Depth, MOST_USES_A_SITE, Rule, State, Use};

use super::{scope::Scope, states};

/// How much a path may vary, and its entries: by its path, and by its name if the search paths lead to it.
#[derive(Clone)]
pub struct Class {
    pub rule: Rule,
    pub uses: Vec<Use>,
}

/// What is known of the paths that some warm kernels have used.
#[derive(Default)]
pub struct Classes {
    of_paths: Mutex<HashMap<(Sighted, Found), Class>>,
    contents: Mutex<Contents>,
}

/// A store through a mapping may leave a file's stamp as it was, so only its bytes show the change.
#[derive(Default)]
struct Contents {
    of_files: HashMap<Sighted, (Found, State)>,
    changed_unstamped: Option<Instant>,
}

impl Class {
    /// It blocks.
    pub fn of(scope: &Scope, (sighted, found): &(Sighted, Found)) -> Self {
        let path = &*sighted.path;
        let rule = scope.rule_for(sighted, *found);
        let (names, depths): (_, &[_]) = match (sighted.sight, found) {
            (Sight::Opened, Found::File { .. }) => (scope.names_of(path), &[Depth::Named]),
            _ if rule != Rule::Everywhere => (Vec::new(), &[]),
            (Sight::Opened | Sight::Looked, Found::Nothing) => (
                Vec::from_iter(scope.name_of_missing(path, sighted.sight)),
                &[Depth::Named, Depth::Looked],
            ),
            (Sight::Opened, _) => (Vec::from_iter(scope.name_under_prefix(path)), &[Depth::Named]),
            (Sight::Looked, _) => (Vec::from_iter(scope.name_under_prefix(path)), &[Depth::Looked]),
            _ => (Vec::new(), &[]),
        };
        let by_name = names.iter().flat_map(|name| {
            depths.iter().map(move |&depth| Use { path: RawPath::new(name), depth })
        });
        let by_path = Use { path: RawPath::new(path), depth: states::depth_of(sighted.sight) };
        Self { rule, uses: [by_path].into_iter().chain(by_name).collect() }
    }
}

impl Classes {
    pub fn note(&self, sighted: &Sighted, found: Found, state: State) {
        if !matches!(found, Found::File { .. }) {
            return;
        }
        let Contents { of_files, changed_unstamped } = &mut *self.contents.lock().unwrap();
        let is_full = of_files.len() > 4 * MOST_USES_A_SITE;
        if is_full {
            of_files.clear();
        }
        let before = of_files.insert(sighted.clone(), (found, state));
        if is_full || before.is_some_and(|before| before.0 == found && before.1 != state) {
            *changed_unstamped = Some(Instant::now());
        }
    }

    /// Kernels that began before this may hold bytes that a file no longer has.
    pub fn last_unstamped_change(&self) -> Option<Instant> {
        self.contents.lock().unwrap().changed_unstamped
    }

    /// One path's class depends on what is at others, so all are worked out again if any is new. It blocks.
    pub fn of(&self, scope: &Scope, paths: &[(Sighted, Found)]) -> Vec<Class> {
        let recall = |path| self.of_paths.lock().unwrap().get(path).cloned();
        paths.iter().map(recall).collect::<Option<_>>().unwrap_or_else(|| {
            let classes = Vec::from_iter(paths.iter().map(|path| Class::of(scope, path)));
            let mut known = self.of_paths.lock().unwrap();
            if known.len() > MOST_USES_A_SITE {
                known.clear();
            }
            known.extend(paths.iter().cloned().zip(classes.clone()));
            classes
        })
    }
}
