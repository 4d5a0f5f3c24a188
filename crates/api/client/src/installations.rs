//! Tells whether the sites still have what an earlier job's kernel used from outside that job.

use std::collections::BTreeSet;

use gridspan_model::job::{Kernel, Program};
use gridspan_protocol::{client_api::ApiRequest, recovery::Installations, request::JobStatus};

use crate::{Client, Error};

/// How the sites' installations compare with those that a job has used.
pub(crate) enum Comparison {
    Same,
    /// A site that does not answer ran a build that no other site has.
    Unknown,
    /// Names what differs, such as `migrate at north`.
    Changed(String),
}

impl Client {
    /// What each site that answers has for this kernel now.
    pub(crate) async fn installations(&self, kernel: &Kernel) -> Result<Installations, Error> {
        self.ask(&ApiRequest::Installations(kernel.clone())).await
    }

    pub(crate) async fn compare_installations(
        &self,
        earlier: &JobStatus,
    ) -> Result<Comparison, Error> {
        let has_used_any = !(earlier.programs.is_empty() && earlier.named_files.is_empty());
        let Some(work) = earlier.spec.work.divisible().filter(|_| has_used_any) else {
            return Ok(Comparison::Same);
        };
        let now = self.installations(&work.kernel).await?;
        for (path, (digest, site)) in &earlier.named_files {
            let mut found = now.get(site).into_iter().flatten().filter_map(|it| it.files.get(path));
            if found.any(|it| it != digest) {
                return Ok(Comparison::Changed(format!("{} at {site}", path.display())));
            }
        }
        let anywhere = BTreeSet::from_iter(now.values().flatten().filter_map(|it| it.build));
        let mut comparison = Comparison::Same;
        for (site, run) in &earlier.programs {
            let Some(there) = now.get(site) else {
                comparison =
                    if run.is_subset(&anywhere) { comparison } else { Comparison::Unknown };
                continue;
            };
            // A site's nodes may have different builds, and some of them may have left.
            let there = BTreeSet::from_iter(there.iter().filter_map(|it| it.build));
            if !run.is_subset(&there) && !there.is_subset(run) {
                let name = match &work.kernel.program {
                    Program::Installed(name) => name,
                    Program::Sent(_) => "a program that the arguments name",
                };
                return Ok(Comparison::Changed(format!("{name} at {site}")));
            }
        }
        Ok(comparison)
    }
}
