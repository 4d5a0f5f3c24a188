//! Asks the replicas which of some blobs they hold.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_model::{Peer, Time, job::Blob};
use gridspan_protocol::gang::GangId;
use serde::{Deserialize, Serialize};

use super::{are_at_two_sites, is_saved};
use crate::{Ticket, copies::Prospect, tuning::ANSWER_TIME};

/// A question about so many blobs is small enough for the control path.
pub const PAGE_BLOBS: usize = 500;

/// So many pages of one roll call are asked about at once.
const PAGES_AT_ONCE: usize = 4;

/// How long a replica keeps a blob that it has vouched for, by when the entry is in its log.
const PIN: Duration = Duration::from_secs(10);

/// One page of a roll call.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Question {
    /// Comes back in the answer.
    pub number: u64,
    pub blobs: Vec<Blob>,
    /// Those that the replica has are to stay this long, even if nothing names them.
    pub pin: Duration,
    /// The places in `blobs` of those that an entry waits for. A replica that lacks one copies it.
    pub wanted: BTreeSet<u16>,
}

/// What a replica has of each blob in a [`Question`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub number: u64,
    pub copies: Vec<CopyState>,
}

/// What one replica has of one blob.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum CopyState {
    /// Or damaged.
    Absent,
    /// It can be read, but does not count. It has not been read since its host started, or that is leaving.
    Unverified,
    /// Synced, and verified by this process.
    Sound,
    /// It may be on a store host that is away.
    Unknown,
}

impl CopyState {
    fn is_readable(self) -> bool {
        matches!(self, Self::Unverified | Self::Sound)
    }
}

/// What a roll call is held for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// The files of a job that is being submitted.
    Submission(Ticket),
    /// The files that an MPI job has drafted.
    Draft(GangId),
    /// Blobs that this replica lacks.
    Repairs,
    /// Blobs that the log carries.
    Carried,
}

/// What the answers so far show of a roll call's blobs, from the worst to the best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// Every replica has answered, and none has one of them.
    Lost,
    /// One of them is on none of the replicas that have answered.
    #[default]
    Unseen,
    /// One of them has too few verified copies.
    Short,
    Saved,
}

/// The replicas that are asked, and how their answers count.
#[derive(Default)]
pub struct Roll {
    pub voters: Vec<Peer>,
    /// With those that have no vote yet or any more, since they may have the only copy.
    pub replicas: BTreeSet<Peer>,
}

/// One replica's roll calls that are under way.
pub struct RollCalls {
    pub roll: Roll,
    calls: BTreeMap<Subject, RollCall>,
    next_number: u64,
}

/// The questions and answers about one list of blobs.
pub struct RollCall {
    pub began: Time,
    pages: Vec<Page>,
    /// These have been saved before, and are repaired like all that the log names. So it is enough
    /// that one is still there.
    named: BTreeSet<Blob>,
}

#[derive(Default)]
struct Page {
    question: Question,
    first_asked: Option<Time>,
    next_asking: Time,
    answers: BTreeMap<Peer, Vec<CopyState>>,
    standing: Standing,
}

impl RollCalls {
    /// The `first_number` must differ at every start, or a late answer could be taken for a new one.
    pub fn new(first_number: u64) -> Self {
        Self { roll: Roll::default(), calls: BTreeMap::new(), next_number: first_number }
    }

    pub fn get(&self, subject: Subject) -> Option<&RollCall> {
        self.calls.get(&subject)
    }

    pub fn begin(
        &mut self,
        now: Time,
        subject: Subject,
        blobs: BTreeSet<Blob>,
        named: BTreeSet<Blob>,
    ) -> &RollCall {
        let pin = if subject == Subject::Repairs { Duration::ZERO } else { PIN };
        let page = |blobs: &[Blob]| {
            self.next_number = self.next_number.wrapping_add(1);
            let (number, blobs) = (self.next_number, blobs.to_vec());
            Page { question: Question { number, blobs, pin, ..<_>::default() }, ..Page::default() }
        };
        let pages = Vec::from_iter(blobs).chunks(PAGE_BLOBS).map(page).collect();
        self.calls.insert(subject, RollCall { began: now, pages, named });
        &self.calls[&subject]
    }

    pub fn retain(&mut self, keeps: impl Fn(Subject) -> bool) {
        self.calls.retain(|&subject, _| keeps(subject));
    }

    /// Voids all answers, also those on their way, and asks again.
    pub fn start_over(&mut self) {
        for page in self.calls.values_mut().flat_map(|call| &mut call.pages) {
            self.next_number = self.next_number.wrapping_add(1);
            let number = self.next_number;
            let question = Question { number, wanted: <_>::default(), ..page.question.clone() };
            *page = Page { question, ..Page::default() };
        }
    }

    pub fn hear(&mut self, from: Peer, Answer { number, copies }: Answer) {
        for RollCall { pages, named, .. } in self.calls.values_mut() {
            let is_asked = |page: &&mut Page| {
                page.question.number == number && page.question.blobs.len() == copies.len()
            };
            if let Some(page) = pages.iter_mut().find(is_asked) {
                page.answers.insert(from, copies);
                page.standing = page.standings(&self.roll, named).min().unwrap_or_default();
                return;
            }
        }
    }

    /// The questions that are due. Each goes to every replica.
    pub fn questions(&mut self, now: Time) -> Vec<Question> {
        let mut questions = Vec::new();
        for (&subject, RollCall { pages, named, .. }) in &mut self.calls {
            let open = pages.iter_mut().filter(|page| page.standing != Standing::Saved);
            for page in open.take(PAGES_AT_ONCE).filter(|page| now >= page.next_asking) {
                page.next_asking = now + ANSWER_TIME;
                // Until then the blobs may be saved on replicas whose answers are on their way.
                let is_late = now - *page.first_asked.get_or_insert(now) >= ANSWER_TIME;
                if is_late && subject != Subject::Repairs {
                    let short = (0..).zip(page.standings(&self.roll, named));
                    let short = short.filter(|&(_, standing)| standing == Standing::Short);
                    page.question.wanted = short.map(|(place, _)| place).collect();
                }
                questions.push(page.question.clone());
            }
        }
        questions
    }
}

impl RollCall {
    pub fn standing(&self) -> Standing {
        self.pages.iter().map(|page| page.standing).min().unwrap_or(Standing::Saved)
    }

    pub fn saved(&self, roll: &Roll) -> BTreeSet<Blob> {
        let pages = self.pages.iter();
        let all = pages
            .flat_map(|page| page.question.blobs.iter().zip(page.standings(roll, &self.named)));
        all.filter(|&(_, standing)| standing == Standing::Saved).map(|(&blob, _)| blob).collect()
    }

    /// Each blob, with how safe it is on the replicas that have answered.
    pub fn prospects(&self, roll: &Roll) -> Vec<(Blob, Prospect)> {
        let blobs = self.pages.iter().flat_map(|page| {
            let places = page.question.blobs.iter().enumerate();
            places.map(move |(place, &blob)| (blob, page.prospect(roll, place)))
        });
        blobs.collect()
    }
}

impl Page {
    fn prospect(&self, roll: &Roll, place: usize) -> Prospect {
        let readable = self.copies(place).filter(|(_, copy)| copy.is_readable());
        let holders = Vec::from_iter(readable.map(|(replica, _)| replica));
        match holders.is_empty() {
            true if self.is_denied_by_all(roll, place) => Prospect::Lost,
            true => Prospect::Unseen,
            false if are_at_two_sites(holders) => Prospect::Safe,
            false => Prospect::AtRisk,
        }
    }

    fn is_denied_by_all(&self, roll: &Roll, place: usize) -> bool {
        roll.replicas.iter().all(|replica| self.answers.contains_key(replica))
            && self.copies(place).all(|(_, copy)| copy == CopyState::Absent)
    }

    fn copies(&self, place: usize) -> impl Iterator<Item = (Peer, CopyState)> {
        self.answers.iter().map(move |(&replica, copies)| (replica, copies[place]))
    }

    fn standings(&self, roll: &Roll, named: &BTreeSet<Blob>) -> impl Iterator<Item = Standing> {
        self.question.blobs.iter().enumerate().map(move |(place, blob)| {
            let copies = || self.copies(place);
            let counts = |it: &(Peer, CopyState)| it.1 == CopyState::Sound || named.contains(blob);
            if !copies().any(|(_, copy)| copy.is_readable()) {
                if self.is_denied_by_all(roll, place) { Standing::Lost } else { Standing::Unseen }
            } else if is_saved(copies().filter(counts).map(|(replica, _)| replica), &roll.voters) {
                Standing::Saved
            } else {
                Standing::Short
            }
        })
    }
}
