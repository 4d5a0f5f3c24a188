//! The cheapest route for one stripe, at given prices of the hops.

use std::ops::Range;

use super::{
    Flow, Hops, Traffic,
    route::{Action, Route},
};
use crate::reduce::split_of;

/// What one stripe costs on one hop.
#[derive(Clone, Copy)]
pub(super) struct Price {
    /// What its bytes add to the time of the whole call.
    pub toll_seconds: f64,
    pub sending_seconds: f64,
    pub delay_seconds: f64,
}

/// Tolls add up over all of a route's hops, but time only along its longest path.
#[derive(Clone, Copy, Default)]
struct Cost {
    toll_seconds: f64,
    seconds: f64,
}

impl Cost {
    const NEVER: Self = Self { toll_seconds: f64::INFINITY, seconds: 0.0 };

    fn over(self, price: Price, width: f64) -> Self {
        Self {
            toll_seconds: self.toll_seconds + width * price.toll_seconds,
            seconds: self.seconds + width * price.sending_seconds + price.delay_seconds,
        }
    }

    fn beside(self, other: Self) -> Self {
        Self {
            toll_seconds: self.toll_seconds + other.toll_seconds,
            seconds: self.seconds.max(other.seconds),
        }
    }
}

/// For each site, the cost of having a value there, and the last hop of the way.
struct Reach {
    costs: Vec<Cost>,
    last_hops: Vec<Option<usize>>,
}

/// The value of a run of sites in the combine order, wherever it may be wanted.
struct Placement {
    sites: Range<usize>,
    reach: Reach,
    halves: Option<Box<[Self; 2]>>,
}

/// Hops that join all sites to a root, nearest the root first.
struct Tree {
    hops: Vec<usize>,
    cost: Cost,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Outwards,
    Inwards,
}

pub(super) struct Search<'a> {
    pub hops: &'a Hops,
    pub traffic: &'a Traffic,
    /// By hop.
    pub prices: &'a [Price],
    /// What a second of this stripe's journey adds to the time of the whole call.
    pub haste: f64,
}

impl Search<'_> {
    pub fn route(&self, flow: &Flow) -> Route {
        let mut route = Route::default();
        let root = match *flow {
            Flow::From(origin) => {
                route.add(origin, Action::Bring, 1.0);
                origin
            }
            _ => self.reduce(&mut route, flow),
        };
        route.whole = route.steps.len() - 1;
        match flow {
            Flow::ToSome(takers) => self.deliver(&mut route, root, takers),
            _ => self.spread(&mut route, root, *flow == Flow::ToAll),
        }
        route
    }

    /// Brings all values together at the site where that and their way on cost least.
    fn reduce(&self, route: &mut Route, flow: &Flow) -> usize {
        let sites = 0..self.hops.members();
        let placement = self.traffic.is_ordered.then(|| self.place(sites.clone()));
        let root = match flow {
            Flow::ToSome(takers) if takers.len() == 1 => takers[0].0,
            _ => {
                let score = |root: usize| {
                    let inwards = match &placement {
                        Some(placement) => placement.reach.costs[root],
                        None => self.tree(root, Direction::Inwards).cost,
                    };
                    self.score(inwards) + self.score(self.onward_cost(root, flow))
                };
                least(sites.map(|root| (root, score(root)))).expect("a call has a site")
            }
        };
        match &placement {
            Some(placement) => _ = self.merge_in_order(route, placement, root),
            None => self.merge_on_a_tree(route, root),
        }
        root
    }

    fn onward_cost(&self, root: usize, flow: &Flow) -> Cost {
        let Flow::ToSome(takers) = flow else { return self.tree(root, Direction::Outwards).cost };
        let reach = self.reach_of_shares(root, takers);
        takers.iter().map(|&(taker, _)| reach.costs[taker]).fold(Cost::default(), Cost::beside)
    }

    /// Each node of the combine tree is placed by dynamic programming: its halves meet at any site,
    /// and their value then travels on.
    fn place(&self, sites: Range<usize>) -> Placement {
        let halves = split_of(&sites)
            .map(|split| Box::new([self.place(sites.start..split), self.place(split..sites.end)]));
        let made = match halves.as_deref() {
            None => self.only_at(sites.start),
            Some([left, right]) => {
                let both = left.reach.costs.iter().zip(&right.reach.costs);
                both.map(|(left, right)| left.beside(*right)).collect()
            }
        };
        Placement { reach: self.reach(made, self.traffic.width(&sites)), sites, halves }
    }

    fn merge_in_order(&self, route: &mut Route, placement: &Placement, at: usize) -> usize {
        let action = match (placement.reach.last_hops[at], placement.halves.as_deref()) {
            (Some(hop), _) => {
                let step = self.merge_in_order(route, placement, self.hops.all[hop].from);
                Action::Receive { step, hop }
            }
            (None, None) => Action::Bring,
            (None, Some([left, right])) => Action::Merge {
                split: Some(right.sites.start),
                left: self.merge_in_order(route, left, at),
                right: self.merge_in_order(route, right, at),
            },
        };
        route.add(at, action, self.traffic.width(&placement.sites))
    }

    /// Each site adds what comes from further out to its own value.
    fn merge_on_a_tree(&self, route: &mut Route, root: usize) {
        let bring = |site| route.add(site, Action::Bring, 1.0);
        let mut sums = Vec::from_iter((0..self.hops.members()).map(bring));
        for &hop in self.tree(root, Direction::Inwards).hops.iter().rev() {
            let (from, to) = (self.hops.all[hop].from, self.hops.all[hop].to);
            let right = route.add(to, Action::Receive { step: sums[from], hop }, 1.0);
            sums[to] = route.add(to, Action::Merge { left: sums[to], right, split: None }, 1.0);
        }
    }

    /// Copies the whole value to every site.
    fn spread(&self, route: &mut Route, root: usize, root_keeps: bool) {
        let mut copies = vec![route.whole; self.hops.members()];
        for hop in self.tree(root, Direction::Outwards).hops {
            let (from, to) = (self.hops.all[hop].from, self.hops.all[hop].to);
            copies[to] = route.add(to, Action::Receive { step: copies[from], hop }, 1.0);
        }
        // A site passes a value on before it keeps it, since other sites are waiting.
        for (site, step) in copies.into_iter().enumerate() {
            if site != root || root_keeps {
                route.add(site, Action::Keep { step }, 1.0);
            }
        }
    }

    /// Sends each taker its own share.
    fn deliver(&self, route: &mut Route, root: usize, takers: &[(usize, f64)]) {
        let reach = self.reach_of_shares(root, takers);
        for &(taker, width) in takers {
            let earlier = |&hop: &usize| reach.last_hops[self.hops.all[hop].from];
            let path = Vec::from_iter(std::iter::successors(reach.last_hops[taker], earlier));
            let mut step = route.add(root, Action::Cut { whole: route.whole, taker }, width);
            for hop in path.into_iter().rev() {
                step = route.add(self.hops.all[hop].to, Action::Receive { step, hop }, width);
            }
            route.add(taker, Action::Keep { step }, width);
        }
    }

    fn reach_of_shares(&self, root: usize, takers: &[(usize, f64)]) -> Reach {
        let widths: f64 = takers.iter().map(|(_, width)| width).sum();
        self.reach(self.only_at(root), widths / takers.len().max(1) as f64)
    }

    fn only_at(&self, site: usize) -> Vec<Cost> {
        let mut costs = vec![Cost::NEVER; self.hops.members()];
        costs[site] = Cost::default();
        costs
    }

    /// Dijkstra's algorithm, from all the sites where the value can be made at these costs.
    fn reach(&self, mut costs: Vec<Cost>, width: f64) -> Reach {
        let mut last_hops = vec![None; costs.len()];
        let mut frontier = Frontier::new(costs.iter().map(|&cost| self.score(cost)));
        while let Some(site) = frontier.take() {
            for &hop in &self.hops.leaving[site] {
                let to = self.hops.all[hop].to;
                let cost = costs[site].over(self.prices[hop], width);
                if frontier.improve(to, self.score(cost)) {
                    (costs[to], last_hops[to]) = (cost, Some(hop));
                }
            }
        }
        Reach { costs, last_hops }
    }

    /// Between Prim's algorithm and Dijkstra's: a site pays the toll of its own hop only, but waits
    /// for all the hops between it and the root.
    fn tree(&self, root: usize, direction: Direction) -> Tree {
        let mut costs = self.only_at(root);
        let mut own_hops = vec![None; costs.len()];
        let mut frontier = Frontier::new(costs.iter().map(|&cost| self.score(cost)));
        let mut tree = Tree { hops: Vec::with_capacity(costs.len()), cost: Cost::default() };
        while let Some(site) = frontier.take() {
            tree.hops.extend(own_hops[site]);
            tree.cost = tree.cost.beside(costs[site]);
            let here = Cost { toll_seconds: 0.0, ..costs[site] };
            let onward = match direction {
                Direction::Outwards => &self.hops.leaving[site],
                Direction::Inwards => &self.hops.entering[site],
            };
            for &hop in onward {
                let ends = &self.hops.all[hop];
                let other = if direction == Direction::Outwards { ends.to } else { ends.from };
                let cost = here.over(self.prices[hop], 1.0);
                if frontier.improve(other, self.score(cost)) {
                    (costs[other], own_hops[other]) = (cost, Some(hop));
                }
            }
        }
        tree
    }

    fn score(&self, cost: Cost) -> f64 {
        cost.toll_seconds + self.haste * cost.seconds
    }
}

/// The sites that a search has not settled, with their scores. They are too few for a heap.
pub(super) struct Frontier {
    scores: Vec<f64>,
    open: Vec<usize>,
}

impl Frontier {
    pub fn new(scores: impl Iterator<Item = f64>) -> Self {
        let scores = Vec::from_iter(scores);
        Self { open: (0..scores.len()).collect(), scores }
    }

    pub fn take(&mut self) -> Option<usize> {
        let place = least(self.open.iter().map(|&site| self.scores[site]).enumerate())?;
        let site = self.open.swap_remove(place);
        self.scores[site] = f64::NEG_INFINITY;
        Some(site)
    }

    /// Says whether the score is the site's best so far.
    pub fn improve(&mut self, site: usize, score: f64) -> bool {
        let is_better = score < self.scores[site];
        if is_better {
            self.scores[site] = score;
        }
        is_better
    }
}

/// The first with the least score.
fn least(scored: impl Iterator<Item = (usize, f64)>) -> Option<usize> {
    scored.reduce(|best, next| if next.1 < best.1 { next } else { best }).map(|(index, _)| index)
}
