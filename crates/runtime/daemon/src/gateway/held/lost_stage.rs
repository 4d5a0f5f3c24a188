//! A job's wait for a stage's output that every holder has lost.

use std::time::{Duration, Instant};

use futures::future::join_all;
use gridspan_model::{Priority, Site, User, job::Held};
use gridspan_protocol::call::Call;
use gridspan_scheduler::gateway::SourceFault;
use gridspan_transport::heartbeat;

use crate::{
    calls,
    gateway::{Context, peers::gateway_of},
    held::{HeldFile, LOST_AFTER},
};

/// A site does not know of a node with a cache disk while that is away. One that reboots is back
/// within this time.
const REBOOT_TIME: Duration = Duration::from_secs(300);

/// The one output whose holders are being asked, and what they have said.
#[derive(Default)]
pub struct Inquest(Option<Case>);

struct Case {
    file: usize,
    asked_at: Instant,
    /// Since when all have answered each time that they lack it.
    lost_since: Option<Instant>,
}

impl Inquest {
    /// The file about which to ask now, if any, given that this one cannot be fetched.
    pub fn next_question(&mut self, now: Instant, missed: usize) -> Option<usize> {
        if self.0.as_ref().is_some_and(|case| now - case.asked_at < LOST_AFTER) {
            return None;
        }
        self.0.take_if(|case| case.lost_since.is_none());
        let case = self.0.get_or_insert(Case { file: missed, asked_at: now, lost_since: None });
        case.asked_at = now;
        Some(case.file)
    }

    pub fn note_answer(&mut self, is_lost: bool) {
        if let Some(case) = &mut self.0 {
            case.lost_since = is_lost.then(|| case.lost_since.unwrap_or(case.asked_at));
        }
    }

    /// `None` unless all the holders lack an output.
    pub fn verdict(&self, stage: &str) -> Option<SourceFault> {
        let case = self.0.as_ref()?;
        let lost = format!("{stage}: every site that held it has lost some of it");
        Some(match case.asked_at - case.lost_since? < REBOOT_TIME {
            true => SourceFault::OutOfReach(format!(
                "{lost}. The job fails after {} minutes, unless a node comes back with a copy",
                REBOOT_TIME.as_secs() / 60
            )),
            false => SourceFault::Fatal(format!("{lost}: remove it, and stage it again")),
        })
    }
}

/// A holder that is out of reach may still have it. One that has left the consortium has not.
pub async fn is_lost_everywhere(context: &Context, user: User, file: &HeldFile) -> bool {
    let Held::Kept { dataset, output } = file.held else { return false };
    let call = Call::Lacks { user, dataset, output };
    let lacks = async |site: Site| {
        if context.fabric.config().site(site).is_none() {
            return Some(true);
        }
        let gateway = gateway_of(context, site)?;
        let calling = calls::call_member(&context.fabric, gateway, Priority::Interactive, &call);
        heartbeat::listen(&mut calling.await.ok()?).await.ok()
    };
    let answers = join_all(Vec::from_iter(file.sites.iter().map(|&site| lacks(site)))).await;
    answers.into_iter().all(|answer| answer == Some(true))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_fails_once_one_output_has_been_lost_everywhere_for_as_long_as_a_reboot_takes() {
        let (start, mut inquest) = (Instant::now(), Inquest::default());
        let mut miss = |second, file, is_lost| {
            let asked = inquest.next_question(start + Duration::from_secs(second), file);
            asked.inspect(|_| inquest.note_answer(is_lost));
            (asked, inquest.verdict("stage:s").map(|it| matches!(it, SourceFault::Fatal(_))))
        };
        assert_eq!(miss(0, 1, true), (Some(1), Some(false)));
        assert_eq!(miss(1, 2, false), (None, Some(false)));
        assert_eq!(miss(400, 2, false), (Some(1), None));
        assert_eq!(miss(500, 2, true), (Some(2), Some(false)));
        assert_eq!(miss(780, 3, true), (Some(2), Some(false)));
        assert_eq!(miss(800, 3, true), (Some(2), Some(true)));
    }
}
