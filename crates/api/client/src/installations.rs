//! Tells whether an earlier job's work is what its kernel would compute now, as far as that depends
//! on anything outside the job. Attaching, resuming and a series all ask this.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridspan_model::{
    Site,
    folder::RawPath,
    job::{Kernel, Program},
    software::Software,
};
use gridspan_protocol::{
    client_api::ApiRequest,
    reads::{Depth, Present, PresentEverywhere, Reads, Rule, State, Use},
    recovery::{Installation, Installations, Programs},
    request::{JobStatus, Request, Response},
};

use crate::{Client, Error, client::unexpected};

/// How what the nodes have now compares with what a job has used. A later kind overrules an earlier.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Comparison {
    Same,
    /// Says why it cannot be confirmed. That is not the same.
    Unknown(String),
    /// Names what differs, such as `migrate at north`.
    Changed(String),
}

impl Client {
    pub(crate) async fn compare_installations(
        &self,
        earlier: &JobStatus,
    ) -> Result<Comparison, Error> {
        let Some(work) = earlier.spec.work.divisible() else { return Ok(Comparison::Same) };
        let (reads, now) = if earlier.has_reads {
            let reads = match self.read(Request::Reads(earlier.spec.name.clone())).await? {
                Response::Reads(job, reads) if job == earlier.job => reads,
                Response::Reads(..) | Response::NoSuchJob => {
                    return Ok(Comparison::Unknown("the job is gone".into()));
                }
                other => return Err(unexpected(other)),
            };
            let request = ApiRequest::Present(work.kernel.clone(), reads.inputs());
            (reads, self.retry_from_start(|| self.gateways.call_in_bulk(&request)).await?)
        } else if earlier.programs.is_empty() && earlier.named_files.is_empty() {
            return Ok(Comparison::Same);
        } else {
            self.named_files_now(earlier, &work.kernel).await?
        };
        let builds = compare_builds(&earlier.programs, &work.kernel, &now);
        // A program is better known by its name than by one of its libraries.
        Ok(match builds {
            Comparison::Changed(_) => builds,
            _ => builds.max(compare_reads(&reads, &now)),
        })
    }

    /// For a job whose nodes have reported only the files that its command names, as they did before
    /// they traced kernels.
    async fn named_files_now(
        &self,
        earlier: &JobStatus,
        kernel: &Kernel,
    ) -> Result<(Reads, PresentEverywhere), Error> {
        let mut reads = Reads::default();
        for (path, &(digest, site)) in &earlier.named_files {
            let used = Use { path: RawPath::new(path), depth: Depth::Whole };
            let table = Arc::make_mut(reads.sites.entry(site).or_default());
            table.insert(used, ([digest.into()].into(), Rule::Everywhere));
        }
        let request = ApiRequest::Installations(kernel.clone());
        let now: Installations =
            self.retry_from_start(|| self.gateways.call_in_bulk(&request)).await?;
        let uses = reads.inputs();
        let present = |Installation { build, files, .. }| {
            let state = |used: &Use| files.get(used.path()).copied().map(State::from);
            Present { build, states: uses.iter().map(|it| state(it).unwrap_or_default()).collect() }
        };
        let now = now.into_iter().map(|(site, all)| (site, all.into_iter().map(present).collect()));
        Ok((reads, now.collect()))
    }
}

/// Whether the log knows what the job's kernels have read. An earlier build has not recorded that.
/// In a root of the job's own, they may have read nothing else.
pub(crate) fn is_recorded(job: &JobStatus) -> bool {
    let work = job.spec.work.divisible();
    job.has_reads || work.is_some_and(|it| it.kernel.software == Some(Software::Root))
}

/// For a job that is done, and is asked for as if it ran now.
pub(crate) fn unconfirmed(id: &str, why: &str) -> Error {
    Error::Unavailable(format!(
        "job {id} is done, but whether it would give the same result now cannot be told: {why}. \
         `gridspan fetch {id}` gives that result as it is, and another id computes it again"
    ))
}

/// The site's own nodes, or if none answers, all others.
fn witnesses(site: Site, now: &PresentEverywhere) -> Vec<(Site, &Present)> {
    let asked = now.iter().filter(|(other, _)| **other == site || !now.contains_key(&site));
    asked.flat_map(|(&site, all)| all.iter().map(move |it| (site, it))).collect()
}

/// Work is the same if each version that went into it is still there. A site's nodes may have had
/// several, and one that is gone may have been replaced, or have left with its node.
fn compare<T: Ord>(
    (what, site): (&str, Site),
    used: &BTreeSet<T>,
    there: &BTreeSet<T>,
    has_answered: bool,
) -> Comparison {
    if used.is_subset(there) {
        Comparison::Same
    } else if !has_answered {
        Comparison::Unknown(format!("no node at {site} answers, and no other has the same {what}"))
    } else if there.is_subset(used) {
        Comparison::Unknown(format!("no node at {site} has one of the versions of {what} any more"))
    } else {
        Comparison::Changed(format!("{what} at {site}"))
    }
}

fn compare_builds(programs: &Programs, kernel: &Kernel, now: &PresentEverywhere) -> Comparison {
    let name = match &kernel.program {
        Program::Installed(name) => name,
        Program::Sent(_) => "a program that the arguments name",
    };
    let of_site = |(&site, run)| {
        let there = witnesses(site, now).iter().filter_map(|(_, it)| it.build).collect();
        compare((name, site), run, &there, now.contains_key(&site))
    };
    programs.iter().map(of_site).max().unwrap_or(Comparison::Same)
}

fn compare_reads(reads: &Reads, now: &PresentEverywhere) -> Comparison {
    let places = BTreeMap::from_iter(reads.inputs().into_iter().zip(0..));
    let mut comparison = match reads.is_partial {
        true => Comparison::Unknown("a node could not tell all that the kernel read".into()),
        false => Comparison::Same,
    };
    for (&site, table) in &reads.sites {
        let witnesses = witnesses(site, now);
        for (used, (states, rule)) in table.iter() {
            let Some(&place) = places.get(used) else { continue };
            let found = witnesses.iter().filter_map(|it| Some((it.0, *it.1.states.get(place)?)));
            let path = used.path().display().to_string();
            // Another site may rightly lack the data, if it is never given a chunk.
            let has_other_data = |(other, state): &(Site, State)| {
                *rule == Rule::Everywhere
                    && states.iter().all(|it| it.contents != state.contents)
                    && (*other == site || *state != State::default())
            };
            if let Some((other, _)) = found.clone().find(has_other_data) {
                return Comparison::Changed(format!("{path} at {other}"));
            }
            let there = found.map(|(_, state)| state).collect();
            match compare((&path, site), states, &there, now.contains_key(&site)) {
                Comparison::Changed(what) if *rule == Rule::Loose => {
                    comparison = Comparison::Unknown(format!("{what} has other files now"));
                }
                changed @ Comparison::Changed(_) => return changed,
                other => comparison = comparison.max(other),
            }
        }
    }
    comparison
}

#[cfg(test)]
mod tests {
    use gridspan_model::Digest;

    use super::*;

    #[test]
    fn work_is_the_same_only_while_every_build_that_went_into_it_is_still_there() {
        let site: Site = "north".parse().unwrap();
        let build = |&byte: &u8| Digest([byte; 32]);
        let compare = |run: &[u8], there: &[u8]| {
            let there = there.iter().map(|it| Present { build: Some(build(it)), states: vec![] });
            let programs = [(site, run.iter().map(build).collect())].into();
            compare_builds(
                &programs,
                &Kernel::installed("migrate"),
                &[(site, there.collect())].into(),
            )
        };
        assert_eq!(compare(&[1, 2], &[1, 2]), Comparison::Same);
        assert!(matches!(compare(&[1, 2], &[2]), Comparison::Unknown(_)));
        assert!(matches!(compare(&[1], &[2]), Comparison::Changed(_)));
    }
}
