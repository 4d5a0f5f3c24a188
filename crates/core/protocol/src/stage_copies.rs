//! What the holders of a named stage have of it, and what follows from that.
//!
//! `stage`, `status`, `dismiss`, `upgrade wait` and `doctor` all judge by one [`StageCopies`].

use std::{collections::BTreeMap, fmt};

use gridspan_model::{ChunkSet, Peer, Site, User, membership::MemberPattern};
use serde::{Deserialize, Serialize};

/// How closely a site looks at what it holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scrutiny {
    /// Its hosts' indexes.
    Listed,
    /// Every byte, which finds rot.
    Read,
}

/// One site's part of a stage. Outputs are numbered in the order of their digests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holding {
    /// The gateways that answered and are not being dismissed.
    pub counted: Vec<Peer>,
    /// The outputs that those have.
    pub safe: ChunkSet,
    /// The outputs that any host has, if only a node or a gateway that is leaving.
    pub found: ChunkSet,
    /// The gateways that did not answer, and so may have anything.
    pub away: Vec<Peer>,
    /// Why the site last failed to keep a copy of what it lacks.
    pub obstacle: Option<String>,
    /// The site is only a reserve, and has no room for what it lacks. Nobody waits for it.
    pub is_too_small: bool,
}

/// What is known of a site that was chosen to hold a stage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Holder {
    Answered(Holding),
    /// None of its gateways is in reach.
    Silent,
    /// It is in reach, and could not count for this reason.
    Failed(String),
    Dismissed,
}

/// A count of a stage's copies, all of it made after it was asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageCopies {
    /// `None`, and with no `id`, for somebody who may not know whose it is.
    pub user: Option<User>,
    pub id: String,
    /// Until it is, each holder numbers the outputs that it has so far, and has `found` them all.
    pub is_made: bool,
    pub outputs: u64,
    pub holders: BTreeMap<Site, Holder>,
    /// Every holder has said for certain that it lacks one and the same output.
    pub is_lost: bool,
    /// No host in reach has one of the outputs, but release 0.5 may have left it on a node.
    pub may_be_on_nodes: bool,
}

/// What to tell the user of a stage that can never be read whole again.
pub fn loss_of(id: &str) -> String {
    format!("no site has all of {id} any more: `gridspan remove {id}`, and stage the survey again")
}

impl Holder {
    pub fn holding(&self) -> Option<&Holding> {
        if let Self::Answered(holding) = self { Some(holding) } else { None }
    }
}

impl StageCopies {
    fn has_all(&self, holder: &Holder) -> bool {
        holder.holding().is_some_and(|holding| holding.safe.count() == self.outputs)
    }

    pub fn whole_copies(&self) -> usize {
        self.holders.values().filter(|holder| self.has_all(holder)).count()
    }

    pub fn is_whole(&self) -> bool {
        self.whole_copies() == self.holders.len()
    }

    /// Leaves out the reserves that have no room, if others have their places and they have nothing unique.
    pub fn leave_out_replaced(&mut self, wanted_copies: usize) {
        let stays = |holder: &Holder| holder.holding().is_none_or(|holding| !holding.is_too_small);
        let staying = self.holders.values().filter(|holder| stays(holder)).count();
        if staying >= wanted_copies && self.whole_copies() > 0 {
            self.holders.retain(|_, holder| stays(holder));
        }
    }

    /// Whether no wait would make another copy whole.
    pub fn is_settled(&self) -> bool {
        let is_settled = |holder: &Holder| {
            self.has_all(holder)
                || matches!(
                    holder,
                    Holder::Dismissed | Holder::Answered(Holding { is_too_small: true, .. })
                )
        };
        self.is_lost || self.holders.values().all(is_settled)
    }

    /// Whether the operator of this site should wait before taking a host down. One whose site holds none
    /// of it can do it no harm, and waits only for copies that are being made.
    pub fn holds_up(&self, site: Site) -> bool {
        let holdings = self.holders.values().filter_map(Holder::holding);
        let found = ChunkSet::from_iter(holdings.flat_map(|holding| holding.found.ranges()));
        let is_copying = |holder: &Holder| match holder {
            Holder::Answered(Holding { counted, obstacle: None, .. }) => {
                !self.has_all(holder) && !counted.is_empty() && found.count() == self.outputs
            }
            other => matches!(other, Holder::Failed(_)),
        };
        !self.is_settled()
            && (self.holders.contains_key(&site) || self.holders.values().any(is_copying))
    }

    /// Whether it needs the site, and all its other holders have left or are leaving too.
    pub fn is_left_to(&self, site: Site) -> bool {
        let is_leaving = |holder: &Holder| match holder {
            Holder::Answered(holding) => holding.counted.is_empty() && holding.away.is_empty(),
            other => matches!(other, Holder::Dismissed),
        };
        !self.can_spare(MemberPattern { site, role: None, name: None })
            && self.holders.iter().all(|(&other, holder)| other == site || is_leaving(holder))
    }

    /// A gateway can go once its site has a whole copy without it, and a site once another has one. Of a
    /// stage that is lost, what is left must be safe. One that is not made yet fails without a holder,
    /// and its survey is still at its export.
    pub fn can_spare(&self, whom: MemberPattern) -> bool {
        let Some(own) = self.holders.get(&whom.site).map(Holder::holding) else { return true };
        let needed = match own.filter(|_| self.is_lost || !self.is_made) {
            Some(own) => own.found.clone(),
            None => (0..self.outputs).into(),
        };
        let suffices = |holding: &Holding| needed.clone().without(&holding.safe).is_empty();
        let others = self.holders.iter().filter(|&(&site, _)| site != whom.site);
        let mut others = others.filter_map(|(_, holder)| holder.holding());
        match whom.peer() {
            Some(gateway) => own.is_some_and(|own| {
                // With no receipts, only the hosts themselves know what they have.
                let is_all_known = self.is_made
                    || !own.away.contains(&gateway)
                    || others.any(|other| other.away.is_empty());
                is_all_known && suffices(own) && !own.counted.contains(&gateway)
            }),
            None => !self.is_made || needed.is_empty() || others.any(suffices),
        }
    }
}

impl fmt::Display for StageCopies {
    fn fmt(&self, text: &mut fmt::Formatter) -> fmt::Result {
        let Self { user, id, is_made, outputs, holders, is_lost, may_be_on_nodes } = self;
        match user {
            Some(user) if *is_lost => return write!(text, "{user}: {}", loss_of(id)),
            Some(user) => write!(text, "{id} of {user}")?,
            None => write!(text, "a user's stage")?,
        }
        match is_made {
            true => write!(text, " has {} of {} copies", self.whole_copies(), holders.len())?,
            false => write!(text, " is not finished")?,
        }
        for (site, holder) in holders.iter().filter(|(_, holder)| !is_made || !self.has_all(holder))
        {
            match holder {
                Holder::Silent => write!(text, ". {site} is out of reach")?,
                Holder::Failed(why) => write!(text, ". {site} cannot count its chunks: {why}")?,
                Holder::Dismissed => write!(text, ". {site} has been dismissed")?,
                Holder::Answered(Holding { safe, found, away, obstacle, .. }) => {
                    let outputs = if *is_made { *outputs } else { found.count() };
                    write!(
                        text,
                        ". {site} has {} chunks to copy",
                        outputs.saturating_sub(safe.count())
                    )?;
                    obstacle.iter().try_for_each(|why| write!(text, ", and cannot: {why}"))?;
                    away.iter().try_for_each(|peer| write!(text, ". {peer} is out of touch"))?;
                }
            }
        }
        if *may_be_on_nodes {
            write!(
                text,
                ". Release 0.5 may have left chunks on the holders' nodes: start those, or stage the survey anew if they are gone"
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_waits_for_a_reserve_that_has_no_room() {
        let [holder, reserve] = ["e", "a"].map(|name| name.parse::<Site>().unwrap());
        for is_too_small in [false, true] {
            let whole = Holding { safe: (0..4).into(), ..Holding::default() };
            let empty = Holding { is_too_small, ..Holding::default() };
            let copies = StageCopies {
                user: None,
                id: String::new(),
                is_made: true,
                outputs: 4,
                holders: [(holder, Holder::Answered(whole)), (reserve, Holder::Answered(empty))]
                    .into(),
                is_lost: false,
                may_be_on_nodes: false,
            };
            assert_eq!(copies.holds_up(holder), !is_too_small);
            assert!(!copies.can_spare(MemberPattern { site: holder, role: None, name: None }));
        }
    }
}
