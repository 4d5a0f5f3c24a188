//! What operators allow each user: a weight in the fair shares, a highest priority, and a quota.

use std::collections::BTreeMap;

use gridspan_model::{Name, User};
use serde::{Deserialize, Serialize};

/// Weights are kept within this factor of 1, so that sums of shares stay finite and above zero.
const WEIGHT_RANGE: f64 = 1e6;

/// What one user may claim of the consortium.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Allowance {
    /// A user of weight 2 gets twice the share of one of weight 1.
    pub weight: f64,
    /// A job of a higher priority runs at this one.
    pub max_priority: i8,
    /// What the user may keep on each replica. By default, as much as is left free there.
    pub quota_bytes: Option<u64>,
}

/// The parts of an allowance that an operator has set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub weight: Option<f64>,
    pub max_priority: Option<i8>,
    #[serde(default)]
    pub quota_bytes: Option<u64>,
}

/// An operator's change to one allowance.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum AllowanceChange {
    /// What is left out stays as it is.
    Set(Settings),
    Reset,
}

/// The default allowance, and those of the users who differ from it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Allowances {
    default: Settings,
    /// Those of release 0.3, whose names had no site. Empty once its log is taken over.
    users: BTreeMap<Name, Settings>,
    #[serde(default)]
    by_user: BTreeMap<User, Settings>,
}

impl Settings {
    fn or(self, other: Self) -> Self {
        Self {
            weight: self.weight.or(other.weight),
            max_priority: self.max_priority.or(other.max_priority),
            quota_bytes: self.quota_bytes.or(other.quota_bytes),
        }
    }
}

impl AllowanceChange {
    fn apply(self, settings: &mut Settings) {
        *settings = match self {
            Self::Set(new) => new.or(*settings),
            Self::Reset => Settings::default(),
        };
    }

    pub fn validate(self) -> Result<(), String> {
        match self {
            Self::Set(Settings { weight: Some(weight), .. })
                if !(1.0 / WEIGHT_RANGE..=WEIGHT_RANGE).contains(&weight) =>
            {
                Err(format!("a weight is from {} to {WEIGHT_RANGE}", 1.0 / WEIGHT_RANGE))
            }
            _ => Ok(()),
        }
    }
}

impl Allowances {
    /// A user's allowance, or the default.
    pub fn of(&self, user: Option<User>) -> Allowance {
        let own = user.and_then(|user| self.by_user.get(&user)).copied().unwrap_or_default();
        let Settings { weight, max_priority, quota_bytes } = own.or(self.default);
        Allowance {
            weight: weight.unwrap_or(1.0),
            max_priority: max_priority.unwrap_or(i8::MAX),
            quota_bytes,
        }
    }

    /// Those who have settings of their own.
    pub fn users(&self) -> impl Iterator<Item = User> {
        self.by_user.keys().copied()
    }

    pub fn change(&mut self, user: Option<User>, change: AllowanceChange) {
        change.apply(user.map_or(&mut self.default, |user| self.by_user.entry(user).or_default()));
        self.by_user.retain(|_, settings| *settings != Settings::default());
    }

    /// Replays an entry of release 0.3.
    pub fn change_by_name(&mut self, name: Option<Name>, change: AllowanceChange) {
        change.apply(name.map_or(&mut self.default, |name| self.users.entry(name).or_default()));
    }

    /// Gives the allowances of release 0.3 to the users who have those names.
    pub fn give_names_sites(&mut self, users: &[User]) {
        let by_name = std::mem::take(&mut self.users);
        for &user in users {
            let settings = by_name.get(&user.name).copied().unwrap_or_default();
            self.change(Some(user), AllowanceChange::Set(settings));
        }
    }
}
