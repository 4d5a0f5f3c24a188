//! One site's part in a call that runs on trees.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};

use super::{Trees, route::Action};

/// Names one value on its way: the step of a stripe's route that receives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label {
    stripe: usize,
    step: usize,
}

impl Label {
    pub fn stripe(self) -> usize {
        self.stripe
    }
}

/// What a reduction does with values.
pub trait Arithmetic {
    /// The value of two runs of sites together. `split` is the first site of the right one, or
    /// `None` if any order gives the same bits.
    fn merge(&self, stripe: usize, split: Option<usize>, left: Bytes, right: Bytes) -> Bytes;

    /// From the value of all sites to each taker's share.
    fn cut(&self, stripe: usize, whole: Bytes) -> impl FnMut(usize) -> Bytes;
}

/// The arithmetic of a broadcast, which has none.
pub struct Copying;

impl Arithmetic for Copying {
    fn merge(&self, _: usize, _: Option<usize>, _: Bytes, _: Bytes) -> Bytes {
        unreachable!("a broadcast's stripe has one value")
    }

    fn cut(&self, _: usize, whole: Bytes) -> impl FnMut(usize) -> Bytes {
        move |_| whole.clone()
    }
}

/// What a [`Carrier`] wants its driver to do.
#[derive(Debug)]
pub enum Effect {
    /// `is_own` says that the value is this site's alone, and so has waited for no other site.
    Send { to: usize, label: Label, bytes: Bytes, is_own: bool },
    /// This site's share of a stripe.
    Keep { stripe: usize, bytes: Bytes },
    /// This site is the first to have the value of all sites.
    Whole { stripe: usize },
}

/// The error for a value that the plan does not send, or that has come before.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("no such value is due")]
pub struct NotDue;

/// The state machine that takes one site's steps as their values come, in whatever order.
pub struct Carrier<'a> {
    trees: &'a Trees,
    me: usize,
    /// By stripe: this site's steps that have yet to be taken.
    due: Vec<FixedBitSet>,
    /// For the merges that have one of their values.
    halves: BTreeMap<Label, Bytes>,
    effects: VecDeque<Effect>,
}

impl<'a> Carrier<'a> {
    pub fn new(trees: &'a Trees, me: usize) -> Self {
        let mine = Vec::from_iter(trees.routes.iter().map(|route| {
            FixedBitSet::from_iter((0..route.steps.len()).filter(|&at| route.steps[at].site == me))
        }));
        let due = trees.route_of.iter().map(|&route| mine[route].clone()).collect();
        Self { trees, me, due, halves: BTreeMap::new(), effects: VecDeque::new() }
    }

    /// This site's own value for a stripe.
    pub fn bring(&mut self, stripe: usize, bytes: Bytes, arithmetic: &impl Arithmetic) {
        let steps = &self.trees.route(stripe).steps;
        let step = self.due[stripe].ones().find(|&step| steps[step].action == Action::Bring);
        self.take(
            Label { stripe, step: step.expect("a value is brought once") },
            bytes,
            arithmetic,
        );
    }

    pub fn arrived(
        &mut self,
        from: usize,
        label: Label,
        bytes: Bytes,
        arithmetic: &impl Arithmetic,
    ) -> Result<(), NotDue> {
        self.due.get(label.stripe).filter(|due| due.contains(label.step)).ok_or(NotDue)?;
        let steps = &self.trees.route(label.stripe).steps;
        match steps[label.step].action {
            Action::Receive { step, .. } if steps[step].site == from => {
                self.take(label, bytes, arithmetic);
                Ok(())
            }
            _ => Err(NotDue),
        }
    }

    /// Whether this site has done all its part for a stripe.
    pub fn is_done(&self, stripe: usize) -> bool {
        self.due[stripe].is_clear()
    }

    pub fn poll(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    /// A step has its value, and so perhaps have those that use it.
    fn take(&mut self, Label { stripe, step }: Label, bytes: Bytes, arithmetic: &impl Arithmetic) {
        let route = self.trees.route(stripe);
        let users = &route.steps[step].users;
        self.due[stripe].remove(step);
        if step == route.whole {
            self.effects.push_back(Effect::Whole { stripe });
        }
        let mut share_of = None;
        // The last user gets the value itself, so that it may merge in place.
        for (&user, bytes) in users.iter().zip(std::iter::repeat_n(bytes, users.len())) {
            let label = Label { stripe, step: user };
            let site = route.steps[user].site;
            match route.steps[user].action {
                Action::Bring => unreachable!("it takes no value"),
                Action::Receive { .. } => {
                    let is_own = route.steps[step].action == Action::Bring;
                    self.effects.push_back(Effect::Send { to: site, label, bytes, is_own });
                }
                Action::Merge { left, split, .. } => match self.halves.remove(&label) {
                    None => _ = self.halves.insert(label, bytes),
                    Some(other) => {
                        let (left, right) =
                            if step == left { (bytes, other) } else { (other, bytes) };
                        self.take(label, arithmetic.merge(stripe, split, left, right), arithmetic);
                    }
                },
                Action::Cut { taker, .. } => {
                    let share =
                        share_of.get_or_insert_with(|| arithmetic.cut(stripe, bytes))(taker);
                    self.take(label, share, arithmetic);
                }
                Action::Keep { .. } => {
                    assert_eq!(site, self.me);
                    self.due[stripe].remove(user);
                    self.effects.push_back(Effect::Keep { stripe, bytes });
                }
            }
        }
    }
}
