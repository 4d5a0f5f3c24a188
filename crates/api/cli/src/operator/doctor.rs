//! `doctor`: gathers the evidence, and prints the diagnosis.

use std::{fs, os::unix::fs::PermissionsExt, path::PathBuf, process::ExitCode, time::Duration};

use anyhow::Result;
use gridspan_daemon::health;
use gridspan_executor::sandbox::{Isolation, why_none_is_served};
use gridspan_model::Role;
use gridspan_protocol::{
    call::Call,
    health::{Health, Overview},
};
use gridspan_transport::Home;
use tokio::time::{Instant, sleep};

use super::{
    HomeOption, cluster,
    copies::{Look, Question},
    diagnosis::{Diagnosis, Finding, Severity, unrecovered},
    query,
};
use crate::terminal;

/// After a restart or an election it takes a moment until the replicas have all reported.
const TIME_TO_REPORT: Duration = Duration::from_secs(2);

/// A job is done before the last replica has its result. A small one has followed by now.
const TIME_TO_COPY: Duration = Duration::from_secs(8);

/// The arguments of `gridspan doctor`.
#[derive(clap::Args)]
pub struct Doctor {
    #[command(flatten)]
    at: HomeOption,
    /// Also look at the disk of this data folder, for a daemon that is not running
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Doctor {
    /// Exits with 1 if there is a problem; warnings do not count.
    pub async fn run(self) -> Result<ExitCode> {
        let mut diagnosis = Diagnosis::default();
        let examined = self.examine(&mut diagnosis).await?;
        let findings = diagnosis.findings();
        if self.json {
            terminal::print(&format!("{}\n", serde_json::to_string(&findings)?));
        } else {
            for Finding { severity, trouble, remedy } in &findings {
                terminal::print(&format!("{severity}: {trouble}\n  remedy: {remedy}\n"));
            }
            let verdict = if findings.iter().all(|it| it.severity == Severity::Note) {
                ", and found nothing wrong"
            } else {
                ""
            };
            terminal::print(&format!(
                "Examined this home and {examined} running daemons{verdict}.\n"
            ));
        }
        let is_sound = findings.iter().all(|finding| finding.severity != Severity::Problem);
        Ok(if is_sound { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    async fn examine(&self, diagnosis: &mut Diagnosis) -> Result<usize> {
        // If no gateway answers, that is found and explained below.
        let _ = gridspan_identity::refresh_membership(&self.at.load()?.credentials).await;
        let home = self.at.load()?;
        self.examine_files(&home, diagnosis);
        diagnosis.placement(&home.config);
        if let Err(why) = home.credentials.check_holder(&home.credentials.holder()) {
            diagnosis.lapsed(home.credentials.peer(), why);
            return Ok(0);
        }
        if let Some(known) =
            home.credentials.membership().filter(|_| home.credentials.peer().role == Role::Gateway)
        {
            diagnosis.root_admissions(&known);
        }
        let data = self.data.as_ref().unwrap_or(&self.at.home);
        let (mut own, (before, others)) =
            tokio::join!(health::examine(&home.credentials, &home.config, data), async {
                (cluster(&home).await, query::<Vec<Health>>(&home, Call::ClusterHealth).await)
            },);
        // A sick member holds that up for long enough to be found meanwhile.
        let overview = query::<Overview>(&home, Call::Overview).await;
        let mut members = others.unwrap_or_default();
        if let Ok(Overview { cluster: Ok(after), .. }) = &overview {
            let before = before.flatten().unwrap_or_else(|_| after.clone());
            let mut question = Question::default();
            let look = question.judge(before, members.clone(), after.clone());
            examine_recovery(&home, question, &look, diagnosis).await;
            examine_stages(&home, diagnosis).await;
        }
        if own.peer.role == Role::Node {
            let may_use_namespaces = home.config.node.namespaces != Some(false);
            let isolation = Isolation::best(&std::env::temp_dir(), may_use_namespaces);
            own.unenforced = isolation.gaps().into_iter().map(String::from).collect();
            own.mount_failure = why_none_is_served(&std::env::temp_dir(), isolation);
        }
        let examined = members.len();
        members.push(own);
        diagnosis.members(&members);
        match overview {
            Ok(overview) => {
                diagnosis.limits(&members, &overview.network);
                let membership = home.credentials.membership();
                diagnosis.consortium(
                    &home.config,
                    membership.as_deref().map(|it| &**it),
                    &overview,
                );
            }
            Err(error) => diagnosis.problem(
                format!("none of this site's gateways answers, so no more can be seen: {error:#}"),
                "fix what else is named here, and run `gridspan doctor` on a gateway's host",
            ),
        }
        Ok(examined)
    }

    fn examine_files(&self, home: &Home, diagnosis: &mut Diagnosis) {
        for key in ["key.pem", "authority-key.pem"].map(|name| self.at.home.join(name)) {
            if fs::metadata(&key).is_ok_and(|file| file.permissions().mode() & 0o077 != 0) {
                let key = key.display();
                diagnosis.problem(format!("others can read {key}"), format!("chmod 600 {key}"));
            }
        }
        let reads_inputs = matches!(home.credentials.peer().role, Role::Gateway | Role::Node);
        for export in home.config.exports.iter().filter(|_| reads_inputs) {
            if let Err(error) = fs::read_dir(export) {
                diagnosis.warning(
                    format!("the export {} cannot be read here: {error}", export.display()),
                    "mount it, or take it out of `exports` in gridspan.toml",
                );
            }
        }
    }
}

async fn examine_stages(home: &Home, diagnosis: &mut Diagnosis) {
    let wait = "empty or replace no gateway until `gridspan upgrade wait` returns";
    match super::stages::short(home).await {
        Err(error) => diagnosis.problem(error.to_string(), wait),
        Ok(stages) => {
            stages.into_iter().for_each(|stage| match (stage.is_lost, stage.is_settled()) {
                (true, _) => diagnosis.problem(stage.to_string(), "tell its owner"),
                (_, true) => {
                    diagnosis.warning(stage.to_string(), "have its owner stage the survey again")
                }
                _ => diagnosis.problem(stage.to_string(), wait),
            })
        }
    }
}

/// Names the replicas that lacked something at the `first` look, and still do after a short wait.
async fn examine_recovery(
    home: &Home,
    mut question: Question,
    first: &Look,
    diagnosis: &mut Diagnosis,
) {
    let mut suspects = unrecovered(first);
    let has_all_reported = first.cluster.replicas.iter().all(|replica| replica.has_results);
    let deadline = Instant::now() + if has_all_reported { TIME_TO_COPY } else { TIME_TO_REPORT };
    while !suspects.is_empty() && Instant::now() < deadline {
        sleep(TIME_TO_REPORT).await;
        if let Ok(Ok(look)) = question.look(home).await {
            suspects = unrecovered(&look);
        }
    }
    for (peer, why) in suspects {
        let remedy = "restore or replace no other replica until `gridspan upgrade wait` returns";
        diagnosis.problem(format!("{peer} has not recovered: {why}"), remedy);
    }
}
