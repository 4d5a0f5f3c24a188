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
}

/// What is known of a site that was chosen to hold a stage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Holder {
    Answered(Holding),
    Silent,
    Dismissed,
}

/// A count of a stage's copies, all of it made after it was asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageCopies {
    pub user: User,
    pub id: String,
    pub outputs: u64,
    pub holders: BTreeMap<Site, Holder>,
    /// Every holder has said for certain that it lacks one and the same output.
    pub is_lost: bool,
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

    /// Whether no wait would make another copy whole.
    pub fn is_settled(&self) -> bool {
        let is_settled = |holder| self.has_all(holder) || matches!(holder, Holder::Dismissed);
        self.is_lost || self.holders.values().all(is_settled)
    }

    /// A gateway can go once its site has a whole copy without it, and a site once another has one. Of a
    /// stage that is lost, what is left must be safe.
    pub fn can_spare(&self, whom: MemberPattern) -> bool {
        let Some(own) = self.holders.get(&whom.site).map(Holder::holding) else { return true };
        let needed = match own.filter(|_| self.is_lost) {
            Some(own) => own.found.clone(),
            None => (0..self.outputs).into(),
        };
        let suffices = |holding: &Holding| needed.clone().without(&holding.safe).is_empty();
        let others = self.holders.iter().filter(|&(&site, _)| site != whom.site);
        match whom.peer() {
            Some(gateway) => {
                own.is_some_and(|own| suffices(own) && !own.counted.contains(&gateway))
            }
            None => {
                needed.is_empty() || others.filter_map(|(_, holder)| holder.holding()).any(suffices)
            }
        }
    }
}

impl fmt::Display for StageCopies {
    fn fmt(&self, text: &mut fmt::Formatter) -> fmt::Result {
        let Self { user, id, outputs, holders, is_lost } = self;
        if *is_lost {
            return write!(text, "{user}: {}", loss_of(id));
        }
        write!(text, "{id} of {user} has {} of {} copies", self.whole_copies(), holders.len())?;
        for (site, holder) in holders.iter().filter(|(_, holder)| !self.has_all(holder)) {
            match holder {
                Holder::Silent => write!(text, ". {site} is out of reach")?,
                Holder::Dismissed => write!(text, ". {site} has been dismissed")?,
                Holder::Answered(Holding { safe, away, obstacle, .. }) => {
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
        Ok(())
    }
}
