//! The messages that wait for a replica's loop. However slow that is, they take bounded room, and
//! Raft's wait behind no others.

use std::collections::{BTreeMap, VecDeque};

use gridspan_catalog::message::Message;
use gridspan_model::Peer;
use gridspan_protocol::message::Report;

use super::Event;

/// Of each queue: several seconds of a busy consortium's messages. A loop that is further behind has
/// lost its lead, and the protocols repeat what matters.
const MOST_WAITING: usize = 8192;

/// Of the notes, timings and times that one report takes over from those that it replaces.
const MOST_CARRIED_OVER: usize = 1024;

/// A replica's unhandled messages.
#[derive(Default)]
pub struct Inbox {
    of_log: VecDeque<(Peer, Message)>,
    others: VecDeque<(Peer, Message)>,
    /// One report of each gateway, and one list of each replica's holdings, stands for all that came.
    latest: BTreeMap<Peer, Message>,
}

/// A message has been dropped, since too many of its kind are waiting.
#[derive(Debug)]
pub struct Overflow;

impl Inbox {
    pub fn push(&mut self, from: Peer, mut message: Message) -> Result<(), Overflow> {
        let queue = match &mut message {
            Message::Consensus(_) | Message::Receipt(_) => &mut self.of_log,
            Message::Report(report) => {
                if let Some(Message::Report(waiting)) = self.latest.remove(&from) {
                    replace(report, waiting);
                }
                self.latest.insert(from, message);
                return Ok(());
            }
            Message::Holdings(_) => {
                self.latest.insert(from, message);
                return Ok(());
            }
            Message::ChangedHoldings(changes) => {
                match self.latest.get_mut(&from) {
                    Some(Message::Holdings(waiting) | Message::ChangedHoldings(waiting)) => {
                        waiting.append(changes)
                    }
                    _ => _ = self.latest.insert(from, message),
                }
                return Ok(());
            }
            _ => &mut self.others,
        };
        (queue.len() < MOST_WAITING).then(|| queue.push_back((from, message))).ok_or(Overflow)
    }

    pub fn take_raft(&mut self) -> Vec<Event> {
        self.of_log.drain(..).map(event).collect()
    }

    /// A small result is offered before the holdings that name it, and so it is taken first.
    pub fn take_others(&mut self) -> Vec<Event> {
        self.others.drain(..).chain(std::mem::take(&mut self.latest)).map(event).collect()
    }
}

fn event((from, message): (Peer, Message)) -> Event {
    Event::Message { from, message }
}

/// Leaves the later of the two in `report`, with what the earlier has said only once.
fn replace(report: &mut Report, mut earlier: Report) {
    if earlier.serial > report.serial {
        std::mem::swap(report, &mut earlier);
    }
    let is_partial = report.is_partial;
    report.is_partial &= earlier.is_partial;
    for (job, earlier) in earlier.jobs {
        let Some(later) = report.jobs.get_mut(&job) else {
            report.jobs.extend(is_partial.then_some((job, earlier)));
            continue;
        };
        prepend(&mut later.notes, earlier.notes);
        prepend(&mut later.timings, earlier.timings);
        prepend(&mut later.times, earlier.times);
        later.failure = earlier.failure.or(later.failure.take());
        later.computed.extend(earlier.computed.ranges());
    }
}

fn prepend<T>(later: &mut Vec<T>, earlier: Vec<T>) {
    later.splice(..0, earlier.into_iter().take(MOST_CARRIED_OVER));
}

#[cfg(test)]
mod tests {
    use gridspan_model::{JobId, Role, status::NoteKind};
    use gridspan_protocol::message::{JobReport, Serial};

    use super::*;

    fn gateway() -> Peer {
        Peer { site: "a".parse().unwrap(), role: Role::Gateway, name: "g".parse().unwrap() }
    }

    fn report(count: u64) -> Message {
        let notes = vec![(NoteKind::Output, count.to_string())];
        let jobs = [(JobId(1), JobReport { notes, slots: count, ..JobReport::default() })].into();
        Message::Report(Report { serial: Serial { term: 1, count }, jobs, ..Report::default() })
    }

    #[test]
    fn only_a_sites_latest_report_waits_and_it_has_the_notes_of_all() {
        let mut inbox = Inbox::default();
        for count in [2, 3, 1] {
            inbox.push(gateway(), report(count)).unwrap();
        }
        let events = inbox.take_others();
        let [Event::Message { message: Message::Report(report), .. }] = &events[..] else {
            panic!("{events:?}")
        };
        let job = &report.jobs[&JobId(1)];
        assert_eq!(job.slots, 3);
        assert_eq!(Vec::from_iter(job.notes.iter().map(|(_, text)| text)), ["1", "2", "3"]);
    }

    #[test]
    fn a_partial_report_adds_to_the_whole_one_that_waits() {
        let mut inbox = Inbox::default();
        inbox.push(gateway(), report(1)).unwrap();
        let serial = Serial { term: 1, count: 1 };
        let jobs = [(JobId(2), JobReport::default())].into();
        let partial = Report { serial, jobs, is_partial: true, ..Report::default() };
        inbox.push(gateway(), Message::Report(partial)).unwrap();
        let events = inbox.take_others();
        let [Event::Message { message: Message::Report(report), .. }] = &events[..] else {
            panic!("{events:?}")
        };
        assert!(!report.is_partial && report.jobs.len() == 2);
    }

    #[test]
    fn a_full_queue_says_so_and_keeps_out_no_report() {
        let mut inbox = Inbox::default();
        (0..MOST_WAITING).for_each(|_| inbox.push(gateway(), Message::Room(0)).unwrap());
        assert!(inbox.push(gateway(), Message::Room(0)).is_err());
        inbox.push(gateway(), report(1)).unwrap();
        assert_eq!(inbox.take_others().len(), MOST_WAITING + 1);
    }
}
