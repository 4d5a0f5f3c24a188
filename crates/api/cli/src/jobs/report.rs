//! `gridspan report`: where a job's time went, as a page, as a table, or beside another job's.

use std::{io::Write, path::PathBuf};

use gridspan_client::{Client, Error, JobStatus, OutputFile};
use gridspan_protocol::activity::Activity;
use gridspan_report::{Table, against::Comparison};
use serde_json::json;

use super::{
    JobArguments,
    dashboard::{self, Choice, excuse, picture},
};

/// The arguments of `gridspan report`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    job: JobArguments,
    /// Where to write the page [default: ID.html]
    #[arg(short, long, value_name = "PATH")]
    output: Option<PathBuf>,
    /// Print where the time went, and write no page
    #[arg(long, conflicts_with_all = ["output", "Choice"])]
    table: bool,
    /// Print why the job took longer or less than this one, and write no page
    #[arg(long, value_name = "ID", conflicts_with_all = ["output", "Choice", "table"])]
    against: Option<String>,
    #[command(flatten)]
    picture: Choice,
}

impl Arguments {
    pub async fn run(self) -> Result<(), Error> {
        let JobArguments { id, common } = &self.job;
        let client = common.client()?;
        if let Some(other) = &self.against {
            let own = table_of(&client, id).await?;
            let others = table_of(&client, other).await?;
            let comparison = Comparison::new([id, other], [&own, &others]);
            let mut json = json!(comparison);
            json["verdict"] = json!(comparison.verdict());
            common.report(json, || comparison.to_string());
        } else if self.table {
            let table = table_of(&client, id).await?;
            let json = json!({ "id": id, "limit_s": table.computing_limit_s, "where": table });
            common.report(json, || table.to_string());
        } else {
            self.write_page(&client).await?;
        }
        Ok(())
    }

    async fn write_page(&self, client: &Client) -> Result<(), Error> {
        let JobArguments { id, common } = &self.job;
        let status = client.job_record(id).await?;
        let (picture, caches, activity) = tokio::join!(
            picture::of(client, id, &self.picture),
            dashboard::caches(client),
            activity_of(client, id, &status)
        );
        let picture = match picture {
            Err(error @ Error::Invalid(_)) if self.picture != Choice::default() => {
                return Err(error);
            }
            picture => picture.unwrap_or_else(excuse),
        };
        let activity = activity?;
        let job = dashboard::describe(&status, &activity);
        let table = Table::new(&status.job_record, &activity);
        let state =
            json!({ "job": job, "picture": picture, "caches": caches, "tables": table.sections() });
        let named_after_job = || format!("{}.html", id.replace('/', "-")).into();
        let path = self.output.clone().unwrap_or_else(named_after_job);
        client.check_output_path(&client.status(id).await?, &path).await?;
        let mut file = OutputFile::create(&path)?;
        file.write_all(dashboard::page(&state).as_bytes())
            .map_err(|error| Error::Invalid(format!("{}: {error}", path.display())))?;
        let is_special = file.is_special();
        file.keep()?;
        // The path must not follow the page into standard output.
        let text = || if is_special { String::new() } else { format!("{}\n", path.display()) };
        let json = json!({
            "id": id, "path": path, "bottleneck": job["bottleneck"], "losses": job["losses"],
            "limit_s": table.computing_limit_s, "where": table,
        });
        common.report(json, text);
        Ok(())
    }
}

async fn table_of(client: &Client, id: &str) -> Result<Table, Error> {
    let status = client.job_record(id).await?;
    Ok(Table::new(&status.job_record, &activity_of(client, id, &status).await?))
}

/// For the same time as the record, which goes on growing while the job runs.
async fn activity_of(client: &Client, id: &str, status: &JobStatus) -> Result<Activity, Error> {
    client.activity(id, status.job_record.progress.elapsed_s).await
}
