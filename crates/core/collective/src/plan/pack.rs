//! Packs many routes onto the links, so that the busiest link ends soonest.
//!
//! A link's toll rises steeply as its load nears the busiest one's. Each route in turn takes the
//! cheapest way at the tolls that the others leave.

use std::collections::BTreeMap;

use super::{
    Hops, Traffic,
    route::Route,
    search::{Price, Search},
};

/// Stripes take turns on about this many routes. More would balance the links no better than they
/// are measured, and take longer to find.
const ROUTES: usize = 256;
/// The first pass sees only the routes before each one, and the second sees all.
const PASSES: usize = 2;
/// From a gateway to the site's leader, and back.
pub(super) const RELAY_SECONDS: f64 = 0.001;

/// A route for each of a call's stripes.
#[derive(Clone, Debug, PartialEq)]
pub struct Trees {
    pub(super) routes: Vec<Route>,
    /// By stripe.
    pub(super) route_of: Vec<usize>,
}

impl Trees {
    /// `haste` weighs a stripe's time on its way against the load that it puts on the links.
    pub fn pack(hops: &Hops, traffic: &Traffic, haste: f64) -> Self {
        let (route_of, users) = share_routes(traffic);
        let all_bytes: f64 = users.iter().map(|users| users.bytes).sum();
        let mut routes = vec![Route::default(); users.len()];
        let mut loads = Loads::new(hops);
        for _ in 0..PASSES {
            for (route, users) in routes.iter_mut().zip(&users) {
                let first = &traffic.stripes[users.first];
                loads.add(route, -users.bytes);
                let prices = &loads.prices(users.bytes, first.bytes as f64);
                let haste = haste * users.bytes / all_bytes;
                *route = Search { hops, traffic, prices, haste }.route(&first.flow);
                loads.add(route, users.bytes);
            }
        }
        Self { routes, route_of }
    }

    pub(super) fn route(&self, stripe: usize) -> &Route {
        &self.routes[self.route_of[stripe]]
    }
}

/// The stripes that take one route.
struct Users {
    first: usize,
    bytes: f64,
}

/// Stripes can share a route if they have the same ends. Returns each stripe's route, too.
fn share_routes(traffic: &Traffic) -> (Vec<usize>, Vec<Users>) {
    let mut alike = BTreeMap::<_, Vec<usize>>::new();
    for (index, stripe) in traffic.stripes.iter().enumerate() {
        alike.entry(stripe.flow.ends()).or_default().push(index);
    }
    let mut first_of: Vec<usize> = (0..traffic.stripes.len()).collect();
    for stripes in alike.values() {
        let routes = (ROUTES * stripes.len()).div_ceil(traffic.stripes.len()).max(ROUTES / 32);
        for (turn, &stripe) in stripes.iter().enumerate() {
            first_of[stripe] = stripes[turn % routes];
        }
    }
    let (mut route_of, mut users) = (Vec::new(), Vec::<Users>::new());
    for (stripe, first) in first_of.into_iter().enumerate() {
        if stripe == first {
            route_of.push(users.len());
            users.push(Users { first, bytes: 0.0 });
        } else {
            route_of.push(route_of[first]);
        }
        users[route_of[stripe]].bytes += traffic.stripes[stripe].bytes as f64;
    }
    (route_of, users)
}

/// How long each link and each leader is busy.
struct Loads<'a> {
    hops: &'a Hops,
    busy_seconds: Vec<f64>,
}

impl<'a> Loads<'a> {
    fn new(hops: &'a Hops) -> Self {
        Self { hops, busy_seconds: vec![0.0; hops.capacities.len()] }
    }

    fn add(&mut self, route: &Route, bytes: f64) {
        for (hop, width) in route.crossings() {
            for &resource in &self.hops.all[hop].resources {
                self.busy_seconds[resource] += width * bytes / self.hops.capacities[resource];
            }
        }
    }

    /// For a route that carries `bytes` in all.
    fn prices(&self, bytes: f64, stripe_bytes: f64) -> Vec<Price> {
        let busiest = self.busy_seconds.iter().copied().fold(f64::MIN_POSITIVE, f64::max);
        // Its slope is 1 at the busiest, and falls with the eighth power below. Only multiplying
        // gives the same bits on every machine, which a library's power function need not.
        let harm = |seconds: f64| {
            let part = (seconds / busiest).clamp(0.0, 1.0);
            let cube = part * part * part;
            busiest * cube * cube * cube / 9.0 + (seconds - busiest).max(0.0)
        };
        let toll = |(busy, capacity): (&f64, &f64)| harm(busy + bytes / capacity) - harm(*busy);
        let tolls = Vec::from_iter(self.busy_seconds.iter().zip(&self.hops.capacities).map(toll));
        let prices = self.hops.all.iter().map(|hop| Price {
            toll_seconds: hop.resources.iter().map(|&resource| tolls[resource]).sum(),
            sending_seconds: stripe_bytes / hop.bytes_per_second,
            delay_seconds: hop.delay_seconds + RELAY_SECONDS,
        });
        prices.collect()
    }
}
