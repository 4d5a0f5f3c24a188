//! Bounds the connections that users hold open, so that waiting commands leave descriptors for the
//! running jobs, and for other users. A command that is turned away tries again, as in an outage.

use std::{collections::HashMap, io, sync::Mutex};

use gridspan_model::Peer;
use rustix::process::{Resource, getrlimit};

/// All users together may have one part in so many of the descriptors.
const PARTS_OF_DESCRIPTORS: u64 = 2;

/// One user may have this many times what she leaves of that.
const TIMES_WHAT_IS_LEFT: u64 = 7;

/// How many connections each user has.
#[derive(Default)]
pub struct Callers(Mutex<HashMap<Peer, u64>>);

/// One connection's place among them.
pub struct Place<'a>(&'a Callers, Peer);

impl Callers {
    pub fn admit(&self, user: Peer) -> io::Result<Place<'_>> {
        self.admit_within(user, getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX))
    }

    fn admit_within(&self, user: Peer, descriptors: u64) -> io::Result<Place<'_>> {
        let mut counts = self.0.lock().unwrap();
        let left = (descriptors / PARTS_OF_DESCRIPTORS).saturating_sub(counts.values().sum());
        let own = counts.get(&user).copied().unwrap_or(0);
        if own >= left.saturating_mul(TIMES_WHAT_IS_LEFT) {
            return Err(io::Error::other(format!("{user} has {own} connections open already")));
        }
        counts.insert(user, own + 1);
        Ok(Place(self, user))
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.0.lock().unwrap();
        match counts[&self.1] {
            1 => counts.remove(&self.1),
            own => counts.insert(self.1, own - 1),
        };
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::membership::MemberPattern;

    use super::*;

    #[test]
    fn one_user_leaves_connections_to_another_and_both_leave_half_of_the_descriptors() {
        let callers = Callers::default();
        let take_all = |name: &str| {
            let user = name.parse::<MemberPattern>().unwrap().peer().unwrap();
            Vec::from_iter(std::iter::from_fn(|| callers.admit_within(user, 1024).ok()))
        };
        let first = take_all("a/user/ada");
        let second = take_all("a/user/bob");
        assert_eq!([first.len(), second.len()], [448, 56]);
        drop((first, second));
        assert!(callers.0.lock().unwrap().is_empty());
    }
}
