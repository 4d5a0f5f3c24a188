//! Draws faults from a seed. It never looks at the system under test, so a change to the system
//! leaves a seed's faults as they were.

use std::{ops::Range, time::Duration};

use gridspan_model::{
    HostPart, Site,
    workload::{Action, Direction, Event, Topology, Victim},
};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use crate::{
    Choice, Fault, Lasting, Phase, Profile,
    fault::{CHOKED_MBIT, SLOW_CABLE_MBIT, SLOW_DISK_MBIT, STALLED_FACTOR, STARVED_SHARE},
};

/// How many times a flapping partition is put in force.
const FLAPS: u32 = 6;
/// The share of kills that are power cuts.
const POWER_CUTS: f64 = 0.3;
/// A fault that waits for a phase comes up to this long after it has begun.
const MOST_LAG: Duration = Duration::from_millis(200);

/// One fault, with its place and duration.
#[derive(Clone, Debug, PartialEq)]
pub struct Injection {
    pub fault: Fault,
    /// Where it happens, if it happens at one site.
    pub site: Site,
    /// `None` is until all is healed.
    pub lasting: Option<Duration>,
    /// The fault as events of the workload format, whose `at_s` counts from the injection. Empty if
    /// that format cannot express it: the backend then acts on `fault`.
    pub events: Vec<Event>,
    /// Those that it kills also lose what they have not synced, on a backend that can do that.
    pub is_power_cut: bool,
    seed: u64,
}

impl Injection {
    /// For what is left to the backend, such as which rank is killed.
    pub fn random(&self) -> ChaCha8Rng {
        ChaCha8Rng::seed_from_u64(self.seed)
    }
}

/// When a step of a schedule is taken.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trigger {
    /// So long after the schedule has begun.
    At(Duration),
    /// So long after a job next reaches the phase.
    In(Phase, Duration),
}

/// One step of a schedule.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Inject(Injection),
    /// Copies the disks, for those that later come back old.
    BackUp,
}

/// The source of every random fault, for one seed and one topology.
pub struct Generator {
    random: ChaCha8Rng,
    topology: Topology,
}

/// Every order of magnitude within the range is equally likely.
pub fn log_uniform(range: Range<f64>, random: &mut impl Rng) -> f64 {
    random.random_range(range.start.ln()..range.end.ln()).exp()
}

impl Generator {
    pub fn new(seed: u64, topology: &Topology) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        // Backends seed their own generators with the same number, on stream 0.
        random.set_stream(1);
        Self { random, topology: topology.clone() }
    }

    /// Those steps that have a time lie within `window`, and are listed in order.
    pub fn schedule(&mut self, profile: &Profile, window: Duration) -> Vec<(Trigger, Step)> {
        let mut choices = profile.choices.to_vec();
        if let Some(kinds) = profile.swarm.clone() {
            choices.shuffle(&mut self.random);
            choices.truncate(self.random.random_range(kinds));
        }
        let mut steps = Vec::new();
        for _ in 0..self.random.random_range(profile.faults.clone()) {
            let trigger = match self.random.random_bool(profile.share_in_phases) {
                true => Trigger::In(self.phase(), self.time_within(MOST_LAG)),
                false => Trigger::At(self.time_within(window)),
            };
            steps.push((trigger, Step::Inject(self.draw(&choices))));
        }
        for _ in 0..profile.backups {
            steps.push((Trigger::At(self.time_within(window)), Step::BackUp));
        }
        steps.sort_by_key(|(trigger, _)| match *trigger {
            Trigger::At(time) => Some(time),
            Trigger::In(..) => None,
        });
        steps
    }

    pub fn phase(&mut self) -> Phase {
        self.one_of(&Phase::ALL)
    }

    pub fn time_within(&mut self, window: Duration) -> Duration {
        window.mul_f64(self.random.random())
    }

    /// One fault, for a test that decides by itself when to inject it.
    pub fn draw(&mut self, choices: &[Choice]) -> Injection {
        let choice = *choices.choose_weighted(&mut self.random, |it| it.weight).expect("not empty");
        let site = match choice.fault {
            Fault::SlowPart(Victim::Replica, _) | Fault::HungPart(Victim::Replica, _) => {
                self.site_with_a_replica()
            }
            _ => self.shuffled_sites()[0],
        };
        let for_s = match self.one_of(choice.lasting) {
            Lasting::Exactly(seconds) => Some(seconds),
            Lasting::Uniform(least, most) => Some(self.random.random_range(least..=most)),
            Lasting::LogUniform(least, most) => Some(log_uniform(least..most, &mut self.random)),
            Lasting::UntilHealed => None,
        };
        let actions = self.actions(&choice, site);
        let period_s = match choice.fault {
            Fault::FlappingPartition => 2.0 * for_s.expect("a partition that flaps must end"),
            _ => 0.0,
        };
        let event = |(turn, action)| {
            let at_s = Some(period_s * f64::from(turn));
            Event { at_s, when: None, action, for_s }
        };
        Injection {
            fault: choice.fault,
            site,
            lasting: for_s.map(Duration::from_secs_f64),
            events: (0u32..).zip(actions).map(event).collect(),
            is_power_cut: match choice.fault {
                Fault::Kill(_) => self.random.random_bool(POWER_CUTS),
                other => other == Fault::PowerCut,
            },
            seed: self.random.random(),
        }
    }

    fn actions(&mut self, choice: &Choice, site: Site) -> Vec<Action> {
        let (least, most) = choice.node_share;
        let (share, disk) = (self.random.random_range(least..=most), self.one_of(choice.disks));
        let target = |what, site| {
            let is_at_a_site = !matches!(what, Victim::Scheduler | Victim::All);
            (is_at_a_site.then_some(site), (what == Victim::Nodes).then_some(share))
        };
        let kill = |what, site| {
            let (site, fraction) = target(what, site);
            Action::Kill { what, site, fraction, disk }
        };
        let action = match choice.fault {
            Fault::Kill(what) => kill(what, site),
            Fault::PowerCut => kill(Victim::All, site),
            Fault::KillAllLeaders => {
                let leaders = self.topology.sites.iter().map(|it| kill(Victim::Leader, it.name));
                return leaders.chain([kill(Victim::Scheduler, site)]).collect();
            }
            Fault::Pause(what) => {
                let (site, fraction) = target(what, site);
                Action::Pause { what, site, fraction }
            }
            Fault::AddNodes => Action::Add { site, nodes: 2 },
            Fault::SlowNodes => {
                Action::Slow { site, fraction: share, factor: self.random.random_range(2.0..8.0) }
            }
            Fault::StallNodes => Action::Slow { site, fraction: share, factor: STALLED_FACTOR },
            Fault::Partition(one_way) => self.partition(one_way),
            Fault::IsolateSite(one_way) => Action::Partition { sites: vec![site], one_way },
            Fault::FlappingPartition => return vec![self.partition(None); FLAPS as usize],
            Fault::ThreeWayPartition => {
                let mut sites = self.shuffled_sites();
                let half = sites.len() / 2;
                let second = sites.split_off(self.random.random_range(1..=half));
                let sides = [sites, second[..half.min(second.len() - 1)].to_vec()];
                return sides.map(|sites| Action::Partition { sites, one_way: None }).into();
            }
            Fault::CutLink => self.link(|_| (0.0, None)),
            Fault::CutLinkOneWay => self.link(|mbit| (0.0, Some(mbit))),
            Fault::SlowLink => self.link(|mbit| (mbit / 10.0, None)),
            Fault::ChokeLink => self.link(|_| (CHOKED_MBIT, None)),
            Fault::Blip => {
                let link = self.topology.links.choose(&mut self.random).expect("there are links");
                Action::Blip { between: link.between }
            }
            Fault::SlowPart(what, part) | Fault::HungPart(what, part) => {
                let is_hung = matches!(choice.fault, Fault::HungPart(..));
                let mbit = match part {
                    HostPart::Disk | HostPart::Mount if is_hung => Some(0.0),
                    HostPart::Disk | HostPart::Mount => Some(SLOW_DISK_MBIT),
                    HostPart::Cable => Some(SLOW_CABLE_MBIT),
                    HostPart::Processor | HostPart::NodeNetwork => None,
                };
                let share = (part == HostPart::Processor).then_some(STARVED_SHARE);
                Action::Sick { what, site: target(what, site).0, part, mbit, share }
            }
            _ => return Vec::new(),
        };
        vec![action]
    }

    fn partition(&mut self, one_way: Option<Direction>) -> Action {
        let mut sites = self.shuffled_sites();
        sites.truncate(self.random.random_range(1..=sites.len() / 2));
        Action::Partition { sites, one_way }
    }

    /// `rates` maps a link's usual rate to its new ones, forth and back.
    fn link(&mut self, rates: fn(f64) -> (f64, Option<f64>)) -> Action {
        let link = self.topology.links.choose(&mut self.random).expect("there are links");
        let (mbit, mbit_back) = rates(link.mbit);
        Action::Link { between: link.between, mbit, mbit_back }
    }

    fn site_with_a_replica(&mut self) -> Site {
        let sites = self.topology.sites.iter().filter(|site| site.replicas > 0);
        sites.choose(&mut self.random).expect("there are replicas").name
    }

    fn shuffled_sites(&mut self) -> Vec<Site> {
        let mut sites: Vec<Site> = self.topology.sites.iter().map(|site| site.name).collect();
        sites.shuffle(&mut self.random);
        sites
    }

    /// One of these, each as likely as another.
    pub fn one_of<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.random).expect("not empty")
    }
}
