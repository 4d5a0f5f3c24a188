//! `gridspan plan`: what the scheduler would do with a job, without running it.

use std::{collections::BTreeMap, path::Path, time::Duration};

use gridspan_client::{Client, Error, JobOptions};
use gridspan_model::{
    ChunkSet, Link, Network, Rate, Site, Uplink,
    cost::{Costs, Measurements, Pace},
    job::{Divisible, Source},
    status::Outcome,
    workload::Workload,
};
use gridspan_planner::{Footprint, InitialState, Plan, open_links};
use gridspan_protocol::request::JobSummary;
use serde_json::json;

use super::CommonOptions;
use crate::terminal::{table, time};

pub const EXAMPLES: &str = "\
Examples:
  On the measured links, for chunks that take about 40 s each:
    gridspan plan night.toml --chunk-seconds 40
  With no cluster: what would a faster link buy? Edit the topology, and ask again:
    gridspan plan workloads/night.toml";

/// The arguments of `gridspan plan`.
#[derive(clap::Args)]
pub struct PlanArguments {
    #[command(flatten)]
    options: JobOptions,
    /// How long a node takes over one chunk [default: as in your last job on this survey, or
    /// else your latest]
    #[arg(long, value_name = "SECONDS")]
    chunk_seconds: Option<f64>,
    #[command(flatten)]
    common: CommonOptions,
}

/// How many of the user's latest jobs are searched for one on the same survey.
const JOBS_SEARCHED: usize = 16;

pub async fn run(arguments: PlanArguments) -> Result<(), Error> {
    let PlanArguments { options, chunk_seconds, common } = arguments;
    let state = match options.file.as_deref().filter(|file| is_workload(file)) {
        Some(file) => state_of_workload(&read_workload(file)?),
        None => state_of_cluster(&common.client()?, options, chunk_seconds).await?,
    };
    let plan = state.plan();
    let shares: BTreeMap<Site, u64> = state.sites.keys().map(|&s| (s, plan.share(s))).collect();
    let json = json!({
        "forecast_s": plan.finish_s,
        "bottleneck": plan.bottleneck.to_string(),
        "shares": shares,
        "routes": plan.flows,
    });
    common.report(json, || describe(&state, &plan));
    Ok(())
}

fn read_workload(file: &Path) -> Result<Workload, Error> {
    let name = file.to_string_lossy();
    let text = std::fs::read_to_string(file)
        .map_err(|error| Error::Invalid(format!("cannot read {name}: {error}")))?;
    let beside = |topology: &str| std::fs::read_to_string(file.with_file_name(topology));
    Workload::parse(&name, &text, beside).map_err(|error| Error::Invalid(error.to_string()))
}

fn is_workload(file: &Path) -> bool {
    let keys = std::fs::read_to_string(file).ok().and_then(|text| text.parse::<toml::Table>().ok());
    keys.is_some_and(|keys| keys.contains_key("topology"))
}

/// The state at the start of a workload. The plan cannot know of the workload's later events.
fn state_of_workload(workload: &Workload) -> InitialState {
    let workload = &Workload { survey: workload.survey.part_of_a_run(), ..workload.clone() };
    let Workload { topology, survey, model, image, compute, .. } = workload;
    let links = topology.directed_links().map(|lane| Link {
        from: lane.from,
        to: lane.to,
        capacity: Rate::from_mbit(lane.mbit),
        used: Rate::default(),
        round_trip: Duration::from_secs_f64(lane.rtt_ms / 1e3),
    });
    let uplinks = topology.sites.iter().map(|site| {
        let rate = site.uplink_mbit.map(Rate::from_mbit);
        let gateways = topology.gateways.mbit.map(|mbit| mbit * f64::from(topology.gateways.count));
        let [gateways_in, gateways_out] = [gateways.map(Rate::from_mbit); 2];
        (site.name, Uplink { inbound: rate, outbound: rate, gateways_in, gateways_out })
    });
    let chunk_s = compute.node_seconds_per_gb * survey.chunk_mb / 1e3;
    let slots = topology.sites.iter().map(|site| {
        let mean = Duration::from_secs_f64(chunk_s / site.speed);
        (
            site.name,
            (site.total_slots(), Pace { mean, slow: mean.mul_f64(1.0 + 0.8 * compute.spread) }),
        )
    });
    let chunks = survey.chunks();
    let heat = |chunk| (chunk + 1, compute.heat((chunk as f64 + 0.5) / chunks as f64));
    let mut sources: BTreeMap<Site, ChunkSet> = BTreeMap::new();
    workload
        .holdings()
        .into_iter()
        .for_each(|(site, it)| sources.entry(site).or_default().insert(it));
    InitialState {
        network: Network {
            links: links.collect(),
            uplinks: uplinks.collect(),
            ..Network::default()
        },
        chunk_bytes: survey.chunk_bytes(),
        output_bytes: workload.image_geometry().mean_box_cells() * image.dtype.bytes(),
        returned_bytes: (image.gb * 1e9) as u64 / chunks,
        sources: sources.into_iter().map(|(site, chunks)| Source { site, chunks }).collect(),
        costs: Costs::from_steps((0..chunks).map(heat)),
        files: (model.at, model.bytes()),
        sites: slots.collect(),
        cached: BTreeMap::new(),
        overhead_s: 0.0,
    }
}

async fn state_of_cluster(
    client: &Client,
    options: JobOptions,
    chunk_seconds: Option<f64>,
) -> Result<InitialState, Error> {
    let job = options.check()?;
    let (cluster, work) = tokio::try_join!(client.cluster(), client.describe(&job))?;
    let earlier = measurements(client, &cluster.jobs, &work).await?;
    let timed = |site: Option<Site>| {
        let sites = cluster.jobs.iter().rev().flat_map(|job| &job.progress.sites);
        sites.filter(|it| site.is_none_or(|site| it.site == site)).find_map(|it| it.chunk_s)
    };
    let pace = |site| -> Result<Pace, Error> {
        let last = earlier.as_ref().and_then(|earlier| earlier.paces.get(&site));
        if let Some(&pace) = last.filter(|_| chunk_seconds.is_none()) {
            return Ok(pace);
        }
        let why = "--chunk-seconds: needed, since no job of yours has timed a chunk yet";
        let seconds = chunk_seconds.or_else(|| timed(Some(site))).or_else(|| timed(None));
        let seconds = seconds.ok_or_else(|| Error::Invalid(why.into()))?;
        let mean = Duration::try_from_secs_f64(seconds)
            .map_err(|_| Error::Invalid(format!("--chunk-seconds: {seconds} is not a time")))?;
        Ok(Pace { mean, slow: mean })
    };
    let slots = cluster.sites.iter().map(|it| (it.site, cluster.slots(it.site, &work.needs)));
    let mut sites = slots.filter(|&(_, slots)| slots > 0).peekable();
    if sites.peek().is_none() {
        return Err(Error::Invalid("the job fits on no node that is up".into()));
    }
    let sites = sites.map(|(site, slots)| Ok((site, (slots, pace(site)?))));
    let output_bytes = earlier.as_ref().map_or(0, |earlier| earlier.output_bytes);
    Ok(InitialState {
        sites: sites.collect::<Result<_, Error>>()?,
        network: open_links(&cluster.network, &work.sources(), work.needs.may_relay).into_owned(),
        chunk_bytes: work.mean_chunk_bytes(),
        output_bytes,
        returned_bytes: Footprint::of(&work, output_bytes).returned_bytes(),
        sources: work.sources(),
        costs: work.first_costs(earlier.as_ref()).clone(),
        files: (work.files_at().unwrap_or(client.site()), work.file_bytes()),
        overhead_s: earlier.as_ref().map_or(0.0, |earlier| earlier.overhead_s),
        cached: earlier.map(|earlier| earlier.cached).unwrap_or_default(),
    })
}

/// The measurements of the user's latest saved job on the same survey.
async fn measurements(
    client: &Client,
    jobs: &[JobSummary],
    work: &Divisible,
) -> Result<Option<Measurements>, Error> {
    let alike = jobs.iter().rev().filter(|job| {
        matches!(job.outcome, Some(Outcome::Saved(_))) && job.progress.chunks == work.chunks()
    });
    for job in alike.take(JOBS_SEARCHED) {
        let found = client.job_record(&job.name).await?.job_record.measurements;
        if let Some(found) = found.filter(|it| it.is_about(work)) {
            return Ok(Some(found.for_job(work)));
        }
    }
    Ok(None)
}

fn describe(state: &InitialState, plan: &Plan) -> String {
    let all = state.sources.iter().map(|source| source.chunks.count()).sum::<u64>() as f64;
    let shares = state.sites.iter().map(|(&site, (slots, _))| {
        let chunks = plan.share(site);
        let share = format!("{:.1}%", 100.0 * chunks as f64 / all);
        [site.to_string(), slots.to_string(), chunks.to_string(), share]
    });
    let routes = plan.flows.iter().filter(|flow| flow.from != flow.to).map(|flow| {
        let sites = [flow.from].into_iter().chain(flow.via.iter().copied()).chain([flow.to]);
        let rate =
            Rate { bytes_per_second: (flow.chunks * state.chunk_bytes) as f64 / plan.finish_s };
        let route = sites.map(|site| site.to_string()).collect::<Vec<_>>().join(" > ");
        [route, flow.chunks.to_string(), rate.to_string()]
    });
    let stranded =
        plan.stranded.iter().map(|site| format!("no node can reach the input at {site}\n"));
    format!(
        "{}\n{}\nforecast: {}\nbottleneck: {}\n{}",
        table(["site", "slots", "chunks", "share"], shares),
        table(["route", "chunks", "rate"], routes),
        time(plan.finish_s),
        plan.bottleneck,
        stranded.collect::<String>(),
    )
}
