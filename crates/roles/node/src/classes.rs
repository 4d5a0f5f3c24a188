//! How each path that a program has used goes into the register.

use gridspan_executor::sandbox::{Found, Sight, Sighted};
use gridspan_model::folder::RawPath;
use gridspan_protocol::reads::{Depth, Rule, Use};

use super::{scope::Scope, states};

/// How much a path may vary, and its entries: by its path, and by its name if the search paths lead to it.
#[derive(Clone)]
pub struct Class {
    pub rule: Rule,
    pub uses: Vec<Use>,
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
