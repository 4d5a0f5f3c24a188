//! A site's `policy.toml`: who may run on its nodes, when and on how much, and how it gets more nodes.

use std::{collections::BTreeSet, num::NonZeroU32, sync::Arc};

use serde::{Deserialize, Serialize};
use toml::Spanned;

use crate::{
    Capacity, Digest, JobId, Name, Needs, PARTS_OF_A_GPU, Resources, Site, User, UserName,
    caps::{Day, Hours, LocalTime},
    software::Platform,
};

pub const FILE_NAME: &str = "policy.toml";

/// The rules in force go with each of the site's reports to the scheduler.
pub const MOST_BYTES: usize = 64 << 10;

/// The contents of `policy.toml`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// A file must have some, so that one which has been cut short does not open the site to all.
    #[serde(rename = "allow")]
    rules: Option<Vec<Rule>>,
    #[serde(default, rename = "allocation")]
    pub allocations: Vec<Allocation>,
}

/// One `[[allow]]`. With neither `users` nor `sites` it is for everybody.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Rule {
    users: Option<Vec<Spanned<UserName>>>,
    /// All the users of these sites.
    sites: Option<Vec<Spanned<Site>>>,
    hours: Option<Hours>,
    /// The days on which those hours begin.
    days: Option<Vec<Day>>,
    cores: Option<u32>,
    gpus: Option<u32>,
}

/// One `[[allocation]]`: how the site asks its batch system for one kind of node.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Allocation {
    /// Its nodes have this as a tag, by which they are counted.
    name: Spanned<Name>,
    /// A line of shell that asks for one allocation.
    pub submit: String,
    /// A line of shell that prints one line for each of them that is queued or running.
    pub list: String,
    /// The most that may be queued or running at once.
    pub max: u32,
    /// How many nodes one allocation brings.
    #[serde(default = "one")]
    pub nodes: NonZeroU32,
    /// With the next three fields, what each node has.
    cores: NonZeroU32,
    #[serde(default)]
    gpus: u32,
    memory_mib: Option<u64>,
    #[serde(default)]
    tags: BTreeSet<Name>,
    #[serde(default = "five_minutes")]
    pub idle_limit_s: u64,
}

fn one() -> NonZeroU32 {
    NonZeroU32::MIN
}

fn five_minutes() -> u64 {
    300
}

/// What a site's policy and its operator's evictions come to at one moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// The first that names a user is that user's.
    pub permits: Vec<Permit>,
    pub evicted: BTreeSet<JobId>,
    /// The kinds of node that the site can ask for, and the most of each.
    pub on_demand: Vec<(Arc<Resources>, u32)>,
    /// Of the policy that they come from, if there is one.
    pub edition: Option<Edition>,
    /// The site has a later policy, of which the gateway has no copy. So there are no permits.
    pub are_outdated: bool,
    /// As `permits`, for whether a user may run at any time at all. Empty if no rule depends on the time.
    pub timed: Vec<Permit>,
}

/// Tells one of a site's policies from the others. The log has each site's last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition {
    /// Each edit raises it.
    pub number: u64,
    pub text: Digest,
}

/// A rule whose hours have come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Permit {
    /// These users, and all of these sites. `None` for everybody.
    pub only: Option<(BTreeSet<User>, BTreeSet<Site>)>,
    /// With `gpus`, the most that all the jobs under it take together.
    pub cores: Option<u32>,
    pub gpus: Option<u32>,
}

/// A site without a file lets everybody run.
impl Default for Policy {
    fn default() -> Self {
        Self { rules: Some(vec![Rule::default()]), allocations: Vec::new() }
    }
}

impl Default for Terms {
    fn default() -> Self {
        Self {
            permits: vec![Permit::default()],
            evicted: BTreeSet::new(),
            on_demand: Vec::new(),
            edition: None,
            are_outdated: false,
            timed: Vec::new(),
        }
    }
}

impl Policy {
    /// The error names the line. A misspelt site would make a rule miss its users, so `is_member`
    /// must hold for each that is named.
    pub fn parse(text: &str, is_member: impl Fn(Site) -> bool) -> Result<Self, String> {
        if text.len() > MOST_BYTES {
            return Err(format!("it is longer than {MOST_BYTES} bytes"));
        }
        // The parser would leave carriage returns in a command of several lines.
        let text = &text.replace("\r\n", "\n");
        let at = |offset: usize, why: &str| {
            let line = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
            format!("line {line}: {why}")
        };
        let policy: Self = toml::from_str(text)
            .map_err(|error| at(error.span().unwrap_or_default().start, error.message()))?;
        let no_rules =
            "it has no [[allow]]. An empty one lets everybody run, and `allow = []` nobody";
        for rule in policy.rules.as_ref().ok_or_else(|| at(0, no_rules))? {
            let sites =
                rule.sites.iter().flatten().map(|site| (Some(*site.get_ref()), site.span()));
            let of_users =
                rule.users.iter().flatten().map(|user| (user.get_ref().site, user.span()));
            for (site, span) in sites.chain(of_users) {
                if let Some(site) = site.filter(|&site| !is_member(site)) {
                    return Err(at(span.start, &format!("there is no site {site}")));
                }
            }
        }
        let mut names = BTreeSet::new();
        match policy.allocations.iter().find(|allocation| !names.insert(allocation.name())) {
            Some(second) => Err(at(second.name.span().start, "another allocation has this name")),
            None => Ok(policy),
        }
    }

    /// The rules of the site `here` that hold at this time.
    pub fn permits(&self, here: Site, time: LocalTime) -> Vec<Permit> {
        let holding = self.rules.iter().flatten().filter(|rule| rule.holds_at(time));
        holding.map(|rule| rule.permit(here)).collect()
    }

    /// See [`Terms::timed`]. Users who are named come first, then sites that are, and then everybody else.
    pub fn timed_permits(&self, here: Site) -> Vec<Permit> {
        let rules =
            Vec::from_iter(self.rules.iter().flatten().map(|rule| (rule, rule.permit(here))));
        if rules.iter().all(|(rule, _)| rule.hours.is_none() && rule.days.is_none()) {
            return Vec::new();
        }
        let is_ever_admitted = |is_named: &dyn Fn(&Permit) -> bool| {
            let own = || rules.iter().filter(|(_, permit)| is_named(permit)).map(|&(rule, _)| rule);
            LocalTime::changes(own().filter_map(|rule| rule.hours)).any(|time| {
                own().find(|rule| rule.holds_at(time)).is_some_and(|rule| rule.cores != Some(0))
            })
        };
        let named = || rules.iter().filter_map(|(_, permit)| permit.only.as_ref());
        let users = BTreeSet::from_iter(named().flat_map(|(users, _)| users).copied());
        let users =
            users.into_iter().partition(|&user| is_ever_admitted(&|permit| permit.names(user)));
        let sites = BTreeSet::from_iter(named().flat_map(|(_, sites)| sites).copied());
        let sites = sites.into_iter().partition(|site| {
            is_ever_admitted(&|permit| permit.only.iter().all(|(_, sites)| sites.contains(site)))
        });
        let permit = |only, is_admitted: bool| Permit {
            only,
            cores: (!is_admitted).then_some(0),
            gpus: None,
        };
        vec![
            permit(Some((users.1, BTreeSet::new())), false),
            permit(Some((users.0, sites.0)), true),
            permit(Some((BTreeSet::new(), sites.1)), false),
            permit(None, is_ever_admitted(&|permit| permit.only.is_none())),
        ]
    }

    /// A line for each rule and each allocation, as they have been understood.
    pub fn describe(&self, here: Site) -> String {
        let rules = self.rules.iter().flatten().map(|rule| {
            let permit = rule.permit(here);
            let hours = rule.hours.map_or("all day".into(), String::from);
            let days = rule.days.as_ref().map_or("every day".into(), |days| format!("on {days:?}"));
            format!("{}: {}, {hours}, {days}\n", permit.holders(), permit.amounts())
        });
        let allocations = self.allocations.iter().map(|allocation| {
            let Allocation { max, nodes, cores, gpus, submit, .. } = allocation;
            let name = allocation.name();
            format!("{name}: up to {max} x {nodes} nodes of {cores} cores and {gpus} GPUs, by `{submit}`\n")
        });
        rules.chain(allocations).collect()
    }
}

impl Rule {
    fn holds_at(&self, time: LocalTime) -> bool {
        match self.days.as_deref() {
            Some([]) => false,
            days => time.is_within(self.hours, days.unwrap_or_default()),
        }
    }

    fn permit(&self, here: Site) -> Permit {
        let only = (self.users.is_some() || self.sites.is_some()).then(|| {
            let users = self.users.iter().flatten().map(|user| user.get_ref().written_at(here));
            (users.collect(), self.sites.iter().flatten().map(|site| *site.get_ref()).collect())
        });
        Permit { only, cores: self.cores, gpus: self.gpus }
    }
}

impl Allocation {
    pub fn name(&self) -> Name {
        *self.name.get_ref()
    }

    /// What one of its nodes is expected to offer.
    pub fn resources(&self, platform: Platform) -> Resources {
        let usual = Resources::with_cores(self.cores.get());
        let memory_bytes = self.memory_mib.map(|mib| mib.saturating_mul(1 << 20));
        let capacity = Capacity {
            cores: self.cores.get(),
            gpu_parts: self.gpus.saturating_mul(PARTS_OF_A_GPU),
            memory_bytes: memory_bytes.unwrap_or(usual.capacity.memory_bytes),
        };
        let tags = self.tags.iter().copied().chain([self.name()]).collect();
        Resources { capacity, tags, platform, ..usual }
    }
}

impl Edition {
    pub fn new(number: u64, text: &str) -> Self {
        Self { number, text: Digest(blake3::hash(text.as_bytes()).into()) }
    }
}

impl Terms {
    /// Whether they come from an earlier policy than that, with another text.
    pub fn lag_behind(&self, other: Option<Edition>) -> bool {
        let text = |edition: Option<Edition>| edition.map(|edition| edition.text);
        self.edition < other && text(self.edition) != text(other)
    }

    /// What they come to at a site whose policy is known to have reached the `last` edition. An
    /// earlier one may admit somebody whom that bars, so it admits nobody.
    pub fn given_edition(self: Arc<Self>, last: Option<Edition>) -> Arc<Self> {
        if !self.lag_behind(last) {
            return self;
        }
        Arc::new(Self {
            permits: Vec::new(),
            timed: Vec::new(),
            are_outdated: true,
            ..Self::clone(&self)
        })
    }

    fn permit_of(&self, user: User) -> Option<usize> {
        self.permits.iter().position(|permit| permit.names(user))
    }

    /// The most that the job and the others under its permit may take. `None` if there is no limit.
    pub fn limit(&self, job: JobId, user: User) -> Option<Capacity> {
        let Some(place) = self.permit_of(user).filter(|_| !self.evicted.contains(&job)) else {
            return Some(Capacity::default());
        };
        let Permit { cores, gpus, .. } = self.permits[place];
        (cores.is_some() || gpus.is_some()).then(|| Capacity {
            cores: cores.unwrap_or(u32::MAX),
            gpu_parts: gpus.unwrap_or(u32::MAX).saturating_mul(PARTS_OF_A_GPU),
            memory_bytes: u64::MAX,
        })
    }

    /// What those of the `holders` have between them who are under the same permit as the user.
    pub fn taken(&self, user: User, holders: impl Iterator<Item = (User, Capacity)>) -> Capacity {
        let permit = self.permit_of(user);
        let alike = holders.filter(|&(holder, _)| self.permit_of(holder) == permit);
        alike.fold(Capacity::default(), |sum, (_, held)| sum + held)
    }

    /// Whether the user may run anything at all.
    pub fn admits(&self, user: User) -> bool {
        self.permit_of(user).is_some_and(|place| self.permits[place].cores != Some(0))
    }

    /// Whether the user may run now, or has a rule for another time.
    pub fn ever_admits(&self, user: User) -> bool {
        let first = self.timed.iter().find(|permit| permit.names(user));
        self.admits(user) || first.is_some_and(|permit| permit.cores != Some(0))
    }

    /// What to tell a user whose job gets less of the site `here` than it needs.
    pub fn explain(&self, here: Site, job: JobId, user: User) -> String {
        match self.permit_of(user).filter(|_| self.admits(user)) {
            _ if self.evicted.contains(&job) => {
                format!("the operator of {here} has evicted the job")
            }
            Some(place) => {
                format!("the policy of {here} gives {user} {} now", self.permits[place].amounts())
            }
            None if self.are_outdated => {
                format!("the policy of {here} has not reached the gateway that leads there")
            }
            None => format!("the policy of {here} does not let {user} run there now"),
        }
    }

    /// Whether the site can ask for as many nodes as one chunk needs.
    pub fn can_get_nodes_for(&self, needs: &Needs) -> bool {
        self.on_demand
            .iter()
            .any(|(kind, most)| kind.slots(needs) > 0 && *most >= needs.nodes.get())
    }

    /// How many chunks or ranks would fit on all the nodes that the site can ask for.
    pub fn slots_on_demand(&self, needs: &Needs) -> u32 {
        let each =
            self.on_demand.iter().map(|(kind, most)| kind.slots(needs).saturating_mul(*most));
        each.fold(0, u32::saturating_add)
    }
}

impl Permit {
    fn names(&self, user: User) -> bool {
        self.only.iter().all(|(users, sites)| users.contains(&user) || sites.contains(&user.site))
    }

    /// As in "ada@oslo, all of perth".
    pub fn holders(&self) -> String {
        let Some((users, sites)) = &self.only else { return "everybody".into() };
        let sites = sites.iter().map(|site| format!("all of {site}"));
        let names = Vec::from_iter(users.iter().map(User::to_string).chain(sites));
        if names.is_empty() { "nobody".into() } else { names.join(", ") }
    }

    /// As in "at most 8 cores and 1 GPU".
    pub fn amounts(&self) -> String {
        let count = |(count, unit): (Option<u32>, &str)| {
            Some(format!("{} {unit}{}", count?, if count == Some(1) { "" } else { "s" }))
        };
        let limits = [(self.cores, "core"), (self.gpus, "GPU")].into_iter().filter_map(count);
        match Vec::from_iter(limits).join(" and ") {
            limits if limits.is_empty() => "no limit".into(),
            limits => format!("at most {limits}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Result<Policy, String> {
        Policy::parse(text, |site| ["oslo", "perth"].contains(&site.0.as_str()))
    }

    fn terms(text: &str, day: Day, hour: u16) -> Terms {
        let time = LocalTime { days_since_monday: day as u8, minute: hour * 60 };
        let permits = parse(text).unwrap().permits("oslo".parse().unwrap(), time);
        Terms { permits, ..Terms::default() }
    }

    fn cores(terms: &Terms, user: &str) -> Option<u32> {
        terms.limit(JobId(1), user.parse().unwrap()).map(|limit| limit.cores)
    }

    #[test]
    fn the_first_rule_that_names_a_user_and_holds_now_counts() {
        let file = r#"allow = [
            { users = ["eve"], cores = 0 },
            { sites = ["oslo"] },
            { users = ["ada@perth"], hours = "22:00-06:00", days = ["fri"], cores = 8 },
            { sites = ["perth"], cores = 2 }]"#;
        let times = [(Day::Fri, 21), (Day::Fri, 22), (Day::Sat, 5), (Day::Sat, 6), (Day::Sat, 23)];
        let of_ada = times.map(|(day, hour)| cores(&terms(file, day, hour), "ada@perth"));
        assert_eq!(of_ada, [2, 8, 8, 2, 2].map(Some));
        let mut now = terms(file, Day::Fri, 23);
        let others = ["eve@oslo", "bob@oslo", "eve@perth", "ada@delft"];
        assert_eq!(others.map(|user| cores(&now, user)), [Some(0), None, Some(2), Some(0)]);

        let one_core = Capacity { cores: 1, ..Capacity::default() };
        let holders = ["ada@perth", "bob@perth", "eve@perth", "bob@oslo"];
        let holders = holders.into_iter().map(|user| (user.parse().unwrap(), one_core));
        assert_eq!(now.taken("eve@perth".parse().unwrap(), holders).cores, 2);
        now.evicted.insert(JobId(1));
        assert_eq!(cores(&now, "bob@oslo"), Some(0));
    }

    #[test]
    fn a_user_is_barred_for_good_only_if_no_minute_of_the_week_admits_her() {
        let rules = [
            "{}",
            "{ cores = 0 }",
            "{ users = ['eve@perth'], cores = 0 }",
            "{ users = ['eve@perth'], days = ['sun'] }",
            "{ sites = ['perth'], hours = '08:00-17:00', cores = 0 }",
            "{ sites = ['perth'], hours = '17:00-08:00', cores = 0 }",
            "{ hours = '18:00-07:00', days = ['fri'] }",
        ];
        let here = "oslo".parse().unwrap();
        for choice in 0..rules.len().pow(3) {
            let chosen =
                [0, 1, 2].map(|place| rules[choice / rules.len().pow(place) % rules.len()]);
            let policy = parse(&format!("allow = [{}]", chosen.join(","))).unwrap();
            let week = Vec::from_iter((0..7 * 24).map(|hour| {
                let time =
                    LocalTime { days_since_monday: hour / 24, minute: u16::from(hour % 24) * 60 };
                Terms {
                    permits: policy.permits(here, time),
                    timed: policy.timed_permits(here),
                    ..Terms::default()
                }
            }));
            for user in ["eve@perth", "bob@perth", "ada@oslo"].map(|user| user.parse().unwrap()) {
                let expected = week.iter().any(|terms| terms.admits(user));
                assert!(
                    week.iter().all(|terms| terms.ever_admits(user) == expected),
                    "{user}: {chosen:?}"
                );
            }
        }
    }

    #[test]
    fn an_empty_list_is_nobody_and_never() {
        for file in ["allow = []", "[[allow]]\nusers = []", "[[allow]]\ndays = []"] {
            assert_eq!(cores(&terms(file, Day::Mon, 0), "ada@oslo"), Some(0), "{file}");
        }
        assert_eq!(terms("\u{feff}[[allow]]\r\n", Day::Mon, 0), Terms::default());
    }

    #[test]
    fn a_command_of_several_lines_has_no_carriage_returns() {
        let file = "[[allow]]\n[[allocation]]\nname = 'a'\nsubmit = '''one \\\ntwo'''\nlist = ''\nmax = 1\ncores = 1\n";
        let policy = parse(&file.replace('\n', "\r\n")).unwrap();
        assert_eq!(policy.allocations[0].submit, "one \\\ntwo");
    }

    #[test]
    fn a_mistake_names_its_line() {
        let allocation = "[[allocation]]\nname = 'a'\nsubmit = ''\nlist = ''\nmax = 1\ncores = 1\n";
        for (rest, expected) in [
            ("core = 2", "line 2: unknown field `core`"),
            ("\ncores = -1", "line 3: invalid value"),
            ("hours = '8-17'", "line 2: `8-17` is not a part of the day"),
            ("days = ['monday']", "line 2: unknown variant `monday`"),
            ("sites = [\n'oslo',\n'Perth']", "line 4: there is no site Perth"),
            ("users = ['ada@pert']", "line 2: there is no site pert"),
            ("[[alow]]", "line 2: unknown field `alow`"),
            (&allocation.repeat(2), "line 9: another allocation has this name"),
        ] {
            let error = parse(&format!("[[allow]]\n{rest}")).unwrap_err();
            assert!(error.starts_with(expected), "{rest}: {error}");
        }
        assert!(parse("").unwrap_err().contains("it has no [[allow]]"));
    }
}
