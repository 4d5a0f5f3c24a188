//! Who may run on a site's nodes, when, and on how many cores.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Site, User, UserName,
    caps::{Day, Hours, LocalTime},
};

/// One `[[allow]]` of a gateway's `gridspan.toml`. With neither `users` nor `sites` it is for everybody.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Permit {
    pub users: Vec<UserName>,
    /// All the users of these sites.
    pub sites: Vec<Site>,
    /// By default, all day.
    pub hours: Option<Hours>,
    /// The days on which those hours begin. By default, every day.
    pub days: Vec<Day>,
    /// The most that all the jobs under this permit use together.
    pub cores: Option<u64>,
}

/// A site's permits, as its gateway publishes them. A site that has none lets everybody run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SitePolicy {
    /// Of the site's local time, in which the hours are meant.
    pub utc_offset_s: i64,
    pub permits: Vec<Permit>,
}

impl Permit {
    fn names(&self, user: User, here: Site) -> bool {
        (self.users.is_empty() && self.sites.is_empty())
            || self.sites.contains(&user.site)
            || self.users.iter().any(|name| name.written_at(here) == user)
    }
}

impl SitePolicy {
    /// The first permit that holds for the user just now, with its place in the list.
    pub fn permit(&self, user: User, here: Site, wall_clock: Duration) -> Option<(usize, &Permit)> {
        let minutes = wall_clock.as_secs().saturating_add_signed(self.utc_offset_s) / 60;
        // The Unix epoch was a Thursday.
        let days_since_monday = ((minutes / (24 * 60) + 3) % 7) as u8;
        let time = LocalTime { days_since_monday, minute: (minutes % (24 * 60)) as u16 };
        let mut permits = self.permits.iter().enumerate();
        permits.find(|(_, permit)| {
            permit.names(user, here) && time.is_within(permit.hours, &permit.days)
        })
    }

    /// The most cores that the user may have at any hour.
    pub fn most_cores(&self, user: User, here: Site) -> u64 {
        let mut most = 0;
        for permit in self.permits.iter().filter(|permit| permit.names(user, here)) {
            most = most.max(permit.cores.unwrap_or(u64::MAX));
            // One that always holds hides those after it.
            if permit.hours.is_none() && permit.days.is_empty() {
                break;
            }
        }
        most
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Config;

    #[test]
    fn the_first_permit_that_holds_by_the_sites_own_clock_counts() {
        let file = r#"allow = [
            { sites = ["oslo"] },
            { users = ["ada@perth"], hours = "22:00-06:00", days = ["fri"], cores = 8 },
            { sites = ["perth"], cores = 2 }]"#;
        let permits = toml::from_str::<Config>(file).unwrap().permits;
        let policy = SitePolicy { utc_offset_s: 2 * 3600, permits };
        let place = |user: &str, utc_hours: u64| {
            let friday = Duration::from_secs((24 + utc_hours) * 3600);
            let permit = policy.permit(user.parse().unwrap(), "oslo".parse().unwrap(), friday);
            permit.map(|(place, _)| place)
        };
        assert_eq!([place("bob@oslo", 0), place("ada@delft", 21)], [Some(0), None]);
        assert_eq!([19, 20, 27, 28].map(|hour| place("ada@perth", hour)), [2, 1, 1, 2].map(Some));
    }
}
