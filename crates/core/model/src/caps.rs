//! What a site's operator allows Gridspan on the site's links, and when.

use serde::{Deserialize, Serialize};

use crate::{Rate, Site};

const MINUTES_A_DAY: u16 = 24 * 60;

/// One `[[cap]]` of `gridspan.toml`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cap {
    /// The other end of the link. By default, each of this site's links.
    pub to: Option<Site>,
    /// The most that the site's gateways send over the link together.
    pub mbit: Option<f64>,
    /// Use only what other people's traffic leaves.
    #[serde(default, rename = "yield")]
    pub yields: bool,
    /// By default, all day.
    pub hours: Option<Hours>,
    /// The days on which those hours begin. By default, every day.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub days: Vec<Day>,
}

/// A day of the week.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Day {
    #[default]
    Mon,
    Tue,
    Wed,
    Thu,
    Fri,
    Sat,
    Sun,
}

/// A part of the day, written `08:00-18:00`. It may pass midnight.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Hours {
    first_minute: u16,
    end_minute: u16,
}

/// A minute of the week, by the gateway's local clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct LocalTime {
    pub days_since_monday: u8,
    pub minute: u16,
}

/// What all the caps that apply to one link come to.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkPolicy {
    pub cap: Option<Rate>,
    pub yields: bool,
}

impl LinkPolicy {
    pub fn of(caps: &[Cap], to: Site, time: LocalTime) -> Self {
        let in_force = || caps.iter().filter(|cap| cap.applies(to, time));
        Self {
            cap: in_force().filter_map(|cap| cap.mbit).reduce(f64::min).map(Rate::from_mbit),
            yields: in_force().any(|cap| cap.yields),
        }
    }
}

impl Cap {
    fn applies(&self, to: Site, time: LocalTime) -> bool {
        self.to.is_none_or(|site| site == to) && time.is_within(self.hours, &self.days)
    }
}

impl LocalTime {
    /// The times of the week at which a day or any of these hours begins or ends.
    pub fn changes(all: impl Iterator<Item = Hours>) -> impl Iterator<Item = Self> {
        let edges = all.flat_map(|hours| [hours.first_minute, hours.end_minute % MINUTES_A_DAY]);
        let minutes = std::collections::BTreeSet::from_iter(edges.chain([0]));
        minutes.into_iter().flat_map(|minute| {
            (0..7).map(move |days_since_monday| Self { days_since_monday, minute })
        })
    }

    /// Whether it lies in these hours, begun on one of these days. Without any, all count.
    pub fn is_within(self, hours: Option<Hours>, days: &[Day]) -> bool {
        let Hours { first_minute, end_minute } =
            hours.unwrap_or(Hours { first_minute: 0, end_minute: MINUTES_A_DAY });
        let passes_midnight = end_minute <= first_minute;
        let began_on = if self.minute >= first_minute {
            (passes_midnight || self.minute < end_minute).then_some(self.days_since_monday)
        } else {
            (passes_midnight && self.minute < end_minute)
                .then_some((self.days_since_monday + 6) % 7)
        };
        let is_listed = |day| days.is_empty() || days.iter().any(|it| *it as u8 == day);
        began_on.is_some_and(is_listed)
    }
}

impl TryFrom<String> for Hours {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let minute = |time: &str| {
            let (hours, minutes) = time.trim().split_once(':')?;
            let minutes = minutes.parse::<u16>().ok().filter(|minutes| *minutes < 60)?;
            Some(u16::from(hours.parse::<u8>().ok()?) * 60 + minutes)
                .filter(|m| *m <= MINUTES_A_DAY)
        };
        let hours = text.split_once('-').and_then(|(first, end)| {
            Some(Self { first_minute: minute(first)?, end_minute: minute(end)? })
        });
        hours.ok_or_else(|| format!("`{text}` is not a part of the day, such as \"08:00-18:00\""))
    }
}

impl From<Hours> for String {
    fn from(Hours { first_minute: first, end_minute: end }: Hours) -> Self {
        format!("{:02}:{:02}-{:02}:{:02}", first / 60, first % 60, end / 60, end % 60)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Config;

    #[test]
    fn the_strictest_of_the_caps_in_force_holds() {
        let timetable = r#"cap = [
            { to = "oslo", mbit = 500 },
            { mbit = 100, yield = true, hours = "08:00-18:00", days = ["mon", "tue"] },
            { to = "delft", mbit = 20, hours = "22:30-02:00", days = ["sun"] }]"#;
        let caps = toml::from_str::<Config>(timetable).unwrap().caps;
        let at = |to: &str, day: Day, hour: u16| {
            let time = LocalTime { days_since_monday: day as u8, minute: hour * 60 };
            let policy = LinkPolicy::of(&caps, to.parse().unwrap(), time);
            (policy.cap.map(Rate::mbit), policy.yields)
        };
        assert_eq!(at("oslo", Day::Mon, 8), (Some(100.0), true));
        assert_eq!(at("oslo", Day::Mon, 18), (Some(500.0), false));
        assert_eq!(at("delft", Day::Wed, 12), (None, false));
        assert_eq!(at("delft", Day::Sun, 23), (Some(20.0), false));
        assert_eq!(at("delft", Day::Mon, 1), (Some(20.0), false));
        assert_eq!(at("delft", Day::Sun, 1), (None, false));
        assert!(toml::from_str::<Config>(r#"cap = [{ hours = "8-25:00" }]"#).is_err());
    }
}
