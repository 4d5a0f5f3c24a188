//! How each path that a kernel has used goes into the register.
//!
//! Working that out follows links and searches folders, which for an interpreter's modules takes far
//! longer than a short job. So it is done once for a warm kernel, and not for each of its jobs. What
//! the paths hold is looked at in every job.

use std::{collections::HashMap, sync::Mutex};

use gridspan_executor::sandbox::{Found, Sight, Sighted};
use gridspan_model::folder::RawPath;
use gridspan_protocol::reads::{Depth, MOST_USES_A_SITE, Rule, Use};

use super::{scope::Scope, states};

/// How much a path may vary, and its entries: by its path, and by its name if the search paths lead to it.
#[derive(Clone)]
pub struct Class {
    pub rule: Rule,
    pub uses: Vec<Use>,
}

/// Those of the paths that some warm kernels have used.
#[derive(Default)]
pub struct Classes(Mutex<HashMap<(Sighted, Found), Class>>);

impl Class {
    /// It blocks.
    pub fn of(scope: &Scope, (sighted, found): &(Sighted, Found)) -> Self {
        let path = &*sighted.path;
        let name = (sighted.sight == Sight::Opened).then(|| scope.name_of(path)).flatten();
        let by_name = name.map(|name| Use { path: RawPath::new(name), depth: Depth::Named });
        let by_path = Use { path: RawPath::new(path), depth: states::depth_of(sighted.sight) };
        Self {
            rule: scope.rule_for(sighted, *found),
            uses: [by_path].into_iter().chain(by_name).collect(),
        }
    }
}

impl Classes {
    /// One path's class depends on what is at others, so all are worked out again if any is new. It blocks.
    pub fn of(&self, scope: &Scope, paths: &[(Sighted, Found)]) -> Vec<Class> {
        let recall = |path| self.0.lock().unwrap().get(path).cloned();
        paths.iter().map(recall).collect::<Option<_>>().unwrap_or_else(|| {
            let classes = Vec::from_iter(paths.iter().map(|path| Class::of(scope, path)));
            let mut known = self.0.lock().unwrap();
            if known.len() > MOST_USES_A_SITE {
                known.clear();
            }
            known.extend(paths.iter().cloned().zip(classes.clone()));
            classes
        })
    }
}
