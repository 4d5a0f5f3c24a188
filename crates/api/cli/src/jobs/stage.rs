//! `gridspan stage`: fills the sites' caches ahead of a job.

use std::{num::NonZeroUsize, path::PathBuf};

use gridspan_client::{Error, JobOptions};
use gridspan_model::Site;
use gridspan_protocol::cache::{Staged, Staging};
use indicatif::ProgressBar;
use serde_json::json;

use super::CommonOptions;
use crate::terminal;

pub const EXAMPLES: &str = "\
It uses only what the links have to spare. If it is interrupted, what it has staged stays, and the
same command carries on. It exits with 5 if the caches have no room for all of the survey.

With --name it makes a snapshot instead, of which two sites each hold all. A job with
`--input stage:NAME` does not need the exporting site. `gridspan remove stage:NAME` frees it.

Examples:
  gridspan stage --input 'bergen:survey/*.sgy' --split segy:fldr
  gridspan stage night.toml
  gridspan stage --name survey night.toml";

/// The arguments of `gridspan stage`. Only a job that splits the survey in the same way finds the
/// staged chunks.
#[derive(clap::Args)]
pub struct Stage {
    /// A job's file, whose input, split and order are used. A snapshot also keeps to its sites and its count of chunks
    #[arg(value_name = "JOB.toml")]
    file: Option<PathBuf>,
    /// Files to divide, as the job will name them
    #[arg(short, long, value_name = "[SITE:]PATH", num_args = 1..)]
    input: Vec<String>,
    /// Where chunks end, as in the job
    #[arg(long, value_name = "HOW")]
    split: Option<String>,
    /// The chunks' places, as in the job. Each site then gets a patch of the map
    #[arg(long, value_name = "FILE", conflicts_with = "name")]
    place: Option<PathBuf>,
    /// The chunks' boxes, as in the job, which give their places too
    #[arg(long, value_name = "NAME=TYPE:SHAPE:FILE", conflicts_with = "name")]
    crop: Vec<String>,
    /// The order in which the job combines its chunks [default: as the job's file says, or place with --place or --crop]
    #[arg(long, value_name = "place|survey", conflicts_with = "name")]
    order: Option<String>,
    /// Make a snapshot, which jobs read as `--input stage:NAME`
    #[arg(long)]
    name: Option<String>,
    /// How many sites hold the snapshot [default: 2]
    #[arg(long, value_name = "N", requires = "name")]
    copies: Option<NonZeroUsize>,
    /// Make the snapshot although a glob has lost files since your last job on it
    #[arg(long, requires = "name")]
    accept_lost_files: bool,
    /// Only these sites will compute it, or may hold the snapshot
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    sites: Vec<Site>,
    #[command(flatten)]
    common: CommonOptions,
}

pub async fn run(stage: Stage) -> Result<(), Error> {
    let Stage { name, copies, sites, common, .. } = stage;
    let mut options = JobOptions {
        file: stage.file,
        input: stage.input,
        split: stage.split,
        place: stage.place,
        crop: stage.crop,
        order: stage.order,
        accept_lost_files: stage.accept_lost_files,
        ..JobOptions::default()
    };
    if let Some(name) = name {
        options.needs.sites = sites.iter().map(Site::to_string).collect();
        let job = common.client()?.named_stage(&name, options, copies).await?;
        return super::run::run(job, &common).await;
    }
    let inputs = options.clone().check_inputs()?;
    let order = options.check_order()?;
    let bar = ProgressBar::new(0);
    let show = |staging: &Staging| {
        let sum = |figure: fn(&Staged) -> u64| staging.sites.values().map(figure).sum::<u64>();
        bar.set_length(sum(|it| it.fetched + it.left));
        bar.set_position(sum(|it| it.fetched));
    };
    let staging = common.client()?.stage(&inputs, order, sites.into_iter().collect(), show).await;
    bar.finish_and_clear();
    let sites = staging?.sites;
    let row = |(site, it): (&Site, &Staged)| {
        let counts = [it.held, it.fetched, it.deferred, it.without_room];
        let [held, fetched, deferred, without_room] = counts.map(|count| count.to_string());
        [site.to_string(), held, fetched, deferred, without_room]
    };
    let header = ["site", "chunks held", "fetched", "to follow", "without room"];
    common.report(json!({ "sites": sites }), || terminal::table(header, sites.iter().map(row)));
    let short = sites.iter().filter(|(_, it)| it.without_room > 0);
    let short = Vec::from_iter(short.map(|(site, it)| format!("{} at {site}", it.without_room)));
    if short.is_empty() {
        return Ok(());
    }
    let short = short.join(", ");
    let why = format!("the caches have no room for some chunks: {short}");
    Err(Error::Incomplete { why, missing: Default::default() })
}
