//! Floors that take minutes to find, kept in `workloads/floors.json`.
//!
//! Each is found by a digest of its workload, so that an edited workload never gets a stale floor.
//! The digest is the same at every shrink, thin and scale, which change a fluid's floor only by a
//! known factor.

use std::collections::BTreeMap;

use gridspan_model::workload::{Action, Workload};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{Error, Floor, schedule::has_equal_chunks};

/// The floor of one workload's first run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredFloor {
    digest: String,
    /// The size of the workload for which it was found. The floor is in proportion to it.
    node_seconds: f64,
    floor: Floor,
}

impl StoredFloor {
    /// Those that this program was built with, by the names of their workloads.
    pub fn all() -> BTreeMap<String, Self> {
        serde_json::from_str(include_str!("../../../workloads/floors.json"))
            .expect("`gridspan-simulator floors` wrote it")
    }

    /// Solves for it anew. `None` if the workload's floor cannot be stored.
    pub fn compute(workload: &Workload) -> Result<Option<Self>, Error> {
        let Some(digest) = digest(workload) else { return Ok(None) };
        let floor = crate::solve_floor(workload)?;
        Ok(Some(Self { digest, node_seconds: node_seconds(workload), floor }))
    }

    pub(crate) fn find(workload: &Workload) -> Option<Floor> {
        let digest = digest(workload)?;
        let stored = Self::all().into_values().find(|stored| stored.digest == digest)?;
        let seconds = stored.floor.seconds * node_seconds(workload) / stored.node_seconds;
        Some(Floor { seconds, ..stored.floor })
    }
}

fn node_seconds(workload: &Workload) -> f64 {
    workload.survey.gb * workload.compute.node_seconds_per_gb
}

/// `None` if the floor does not follow the knobs: whole chunks and added nodes feel thinning, and a
/// blip is never shrunk.
fn digest(workload: &Workload) -> Option<String> {
    let mut actions = workload.events.iter().map(|event| &event.action);
    if has_equal_chunks(workload)
        || actions.any(|action| matches!(action, Action::Add { .. } | Action::Blip { .. }))
    {
        return None;
    }
    let unit = workload.clone().shrink(node_seconds(workload)).thin(u32::MAX);
    let mut unit = unit.scale(workload.compute.node_seconds_per_gb.recip());
    unit.survey.chunk_mb = 0.0;
    let mut description = serde_json::to_value(unit).expect("a workload is plain data");
    tidy(&mut description);
    Some(blake3::hash(description.to_string().as_bytes()).to_string())
}

/// Drops the keys that are not set, and the digits that depend on the order of divisions.
fn tidy(value: &mut Value) {
    match value {
        Value::Number(number) => *value = number.as_f64().map(|real| format!("{real:.8e}")).into(),
        Value::Array(values) => values.iter_mut().for_each(tidy),
        Value::Object(table) => {
            table.retain(|_, value| !value.is_null());
            table.sort_keys();
            table.values_mut().for_each(tidy);
        }
        _ => {}
    }
}
