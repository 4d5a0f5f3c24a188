//! `gridspan dashboard`, whose page `gridspan report` also writes as a file.
//!
//! Both run as the user, with the user's certificate, so they show nobody else's jobs.

pub mod picture;

use std::{net::SocketAddr, sync::Arc};

use axum::{
    Json, Router,
    extract::{Query, State},
    http::{StatusCode, header},
    response::Html,
    routing::get,
};
use gridspan_client::{Client, Error, JobStatus};
use gridspan_model::job::Work;
use gridspan_protocol::activity::Activity;
use gridspan_report::losses::{self, Cause};
use serde_json::{Value, json};
use tokio::net::TcpListener;

pub use self::picture::Choice;
use super::{CommonOptions, json};
use crate::operator::cache;

/// Whatever a kernel has written into the notes, the page can load nothing from anywhere else.
const POLICY: &str =
    "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; connect-src 'self'";

/// The arguments of `gridspan dashboard`.
#[derive(clap::Args)]
pub struct DashboardArguments {
    /// Where to serve. Only this machine can connect, unless you name another address
    #[arg(long, default_value = "127.0.0.1:7480", value_name = "ADDRESS:PORT")]
    listen: SocketAddr,
    #[command(flatten)]
    common: CommonOptions,
}

#[derive(serde::Deserialize)]
struct StateQuery {
    job: Option<String>,
}

pub async fn serve(DashboardArguments { listen, common }: DashboardArguments) -> Result<(), Error> {
    let unusable = |error| Error::Invalid(format!("--listen {listen}: {error}"));
    let client = Arc::new(common.client()?.by_name());
    let listener = TcpListener::bind(listen).await.map_err(unusable)?;
    // The machine's other users, and pages in the user's browser, can reach the port too.
    let secret = format!("{:032x}", rand::random::<u128>());
    let url = format!("http://{}/{secret}/", listener.local_addr().map_err(unusable)?);
    common.report(json!({ "url": url }), || format!("The dashboard is at {url}\n"));
    let live = async || ([(header::REFERRER_POLICY, "no-referrer")], Html(page(&Value::Null)));
    let routes = Router::new()
        .route(&format!("/{secret}/"), get(live))
        .route(&format!("/{secret}/state"), get(state))
        .route(
            &format!("/{secret}/caches"),
            get(async |State(client): State<Arc<Client>>| Json(caches(&client).await)),
        )
        .route(&format!("/{secret}/picture"), get(live_picture));
    axum::serve(listener, routes.with_state(client)).await.map_err(unusable)
}

async fn state(
    State(client): State<Arc<Client>>,
    Query(choice): Query<StateQuery>,
) -> Result<Json<Value>, (StatusCode, String)> {
    let state = async {
        let cluster = client.cluster().await?;
        let running = cluster.jobs.iter().find(|job| job.outcome.is_none());
        let job = match choice.job.or(running.or(cluster.jobs.last()).map(|job| job.name.clone())) {
            Some(id) => describe(&client.job_record(&id).await?, &Activity::default()),
            None => Value::Null,
        };
        Ok(Json(json!({ "cluster": json::cluster(&cluster), "job": job })))
    };
    state.await.map_err(|error: Error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))
}

async fn live_picture(
    State(client): State<Arc<Client>>,
    Query(StateQuery { job }): Query<StateQuery>,
    Query(choice): Query<Choice>,
) -> Json<Value> {
    Json(picture::of(&client, &job.unwrap_or_default(), &choice).await.unwrap_or_else(excuse))
}

pub async fn caches(client: &Client) -> Value {
    let Some(credentials) = client.credentials() else { return Value::Null };
    cache::ask(credentials, None).await.map_or_else(excuse, |sites| cache::to_json(&sites))
}

/// One panel's trouble is shown in that panel, and spares the rest of the page.
pub fn excuse(error: impl ToString) -> Value {
    json!({ "error": error.to_string() })
}

/// What the page knows of a job. Without its `activity`, a slot that has a chunk counts as computing.
pub fn describe(status: &JobStatus, activity: &Activity) -> Value {
    let mut job = json::job(status);
    job["samples"] = json!(status.job_record.samples);
    job["notes"] = json!(status.job_record.notes);
    let losses = losses::of(&status.job_record, &activity.kernels);
    let entry =
        |(cause, seconds): &(Cause, f64)| json!({ "cause": cause.to_string(), "seconds": seconds });
    job["losses"] = losses.iter().map(entry).collect();
    // The plan's bottleneck is that of the moment, which at a job's end is always its last chunks.
    if status.outcome.is_some() {
        let worst = losses.iter().find(|(cause, _)| *cause != Cause::Unrecorded);
        job["bottleneck"] = json!(worst.map(|(cause, _)| cause.to_string()));
        job["bottleneck_s"] = json!(worst.map(|(_, seconds)| seconds));
    }
    // A job on a subset of its input counts its chunks otherwise than its user does.
    let number = |chunk| match &status.spec.work {
        Work::Divisible(work) => work.survey.number_of(chunk),
        Work::Mpi(_) => chunk,
    };
    let slowest = status.job_record.slowest.iter().flat_map(|(site, chunks)| {
        chunks.iter().map(move |(it, ended_s)| {
            let (chunk, host, took_s) = (number(it.chunk), it.node.ip(), it.took.as_secs_f64());
            json!({ "site": site, "chunk": chunk, "host": host, "took_s": took_s, "ended_s": ended_s })
        })
    });
    job["slowest"] = slowest.collect();
    let lagging = status.job_record.lagging.iter().flat_map(|(site, chunks)| {
        chunks.iter().map(move |&chunk| json!({ "site": site, "chunk": number(chunk) }))
    });
    job["lagging"] = lagging.collect();
    job
}

/// With no `frozen` state, the page asks its server for one every second.
pub fn page(frozen: &Value) -> String {
    format!(
        include_str!("page.html"),
        policy = POLICY,
        style = include_str!("page.css"),
        frozen = frozen.to_string().replace('<', "\\u003c"),
        script =
            concat!(include_str!("charts.js"), include_str!("picture.js"), include_str!("page.js")),
    )
}
