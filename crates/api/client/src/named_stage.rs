//! A named stage: a job that copies a survey's chunks, and whose outputs several sites keep.

use std::{cmp::Reverse, collections::BTreeSet, num::NonZeroUsize};

use gridspan_model::{
    Site,
    export::Rules,
    job::{STAGE_PREFIX, Split, Stage},
};

use crate::{
    AllowanceOptions, Client, Error, JobOptions, ValidJob,
    environment::NO_SOFTWARE,
    options::{one, selection, word},
    survey::WantedInput,
};

/// The fewest that outlast the loss of a site.
const USUAL_COPIES: usize = 2;

impl Client {
    /// The job that makes the stage `name`. It is held by `copies` of the sites in `asked`, or of all sites if
    /// none is named.
    pub async fn named_stage(
        &self,
        name: &str,
        asked: JobOptions,
        copies: Option<NonZeroUsize>,
    ) -> Result<ValidJob, Error> {
        let asked = asked.with_file()?;
        let (inputs, split) = asked.clone().check_inputs()?;
        let sites = asked.needs.check()?.sites;
        if inputs.iter().any(|input| input.job().is_some()) {
            return Err(Error::Invalid(
                "--input: only files are staged. Jobs read job:ID and stage:NAME where they lie"
                    .into(),
            ));
        }
        let options = JobOptions {
            id: Some(format!("{STAGE_PREFIX}{}", one("--name", name, word)?)),
            tasks: Some(1),
            expect_chunks: asked.expect_chunks,
            accept_lost_files: asked.accept_lost_files,
            reduce: Some("concat".into()),
            intermediate: true,
            software: Some(NO_SOFTWARE.into()),
            allowed: AllowanceOptions {
                site_builds: true,
                site_files: true,
                ..AllowanceOptions::default()
            },
            kernel: vec!["cat".into()],
            ..JobOptions::default()
        };
        let mut job = ValidJob { inputs, split, tasks: None, ..options.check()? };
        let exporters = job.inputs.iter().map(|input| input.site.unwrap_or(self.site)).collect();
        let copies = copies.map_or(USUAL_COPIES, NonZeroUsize::get);
        let (holders, reserves) = match self.stage_named(&job.id).await? {
            // A retry must not choose others because nodes have come or gone.
            Some(Stage { holders, reserves, .. })
                if holders.len() == copies && (sites.is_empty() || holders.is_subset(&sites)) =>
            {
                (holders, reserves)
            }
            _ => {
                let mut ranked = self.rank_holders(&job, &exporters, &sites, copies).await?;
                let reserves = ranked.split_off(copies);
                (BTreeSet::from_iter(ranked), reserves)
            }
        };
        // A chunk that another holder copied would cross the links back to its own site.
        job.needs.sites = if exporters.is_subset(&holders) { exporters } else { holders.clone() };
        let keeping = job.chain.keeping.as_mut().expect("it is intermediate");
        keeping.stage = Some(Stage::new(holders, reserves, job.split.clone()));
        Ok(job)
    }

    async fn stage_named(&self, id: &str) -> Result<Option<Stage>, Error> {
        let work = self.find(id).await?.and_then(|status| status.spec.work.divisible().cloned());
        Ok(work.and_then(|work| work.chain.keeping.clone()?.stage))
    }

    /// At least `copies` sites, by the width of their links, since the others will read from them. One that
    /// exports the survey has it already, and comes after those. Last are those that open only later.
    async fn rank_holders(
        &self,
        job: &ValidJob,
        exporters: &BTreeSet<Site>,
        named: &BTreeSet<Site>,
        copies: usize,
    ) -> Result<Vec<Site>, Error> {
        if let Some(unknown) = named.iter().find(|site| !self.sites.contains(site)) {
            return Err(Error::Invalid(format!("--sites: the consortium has no site {unknown}")));
        }
        let files = WantedInput::whole(selection(&job.inputs, &Split::File, self.site));
        let rules: Rules = self.list(&files, false).await??.rules;
        let cluster = self.cluster().await?;
        let is_any_away =
            cluster.sites.iter().any(|status| !cluster.network.reachable.contains(&status.leader));
        let refusal = if is_any_away && copies <= self.sites.len() {
            Error::Unavailable
        } else {
            Error::Invalid
        };
        let mut able = cluster.sites;
        able.retain(|status| {
            status.nodes > 0
                && status.opens
                && cluster.network.reachable.contains(&status.leader)
                && rules.computes_at(status.site)
                && (named.is_empty() || named.contains(&status.site))
        });
        if able.len() < copies {
            let names = Vec::from_iter(able.iter().map(|status| status.site.to_string()));
            return Err(refusal(format!(
                "--copies {copies}: only {} of the sites in reach have nodes, take your jobs and may hold the survey ({})",
                able.len(),
                names.join(", ")
            )));
        }
        able.sort_by_key(|status| {
            let width = cluster.network.outbound(status.site).bytes_per_second as u64;
            (!status.is_open, exporters.contains(&status.site), Reverse(width))
        });
        Ok(able.iter().map(|status| status.site).collect())
    }
}
