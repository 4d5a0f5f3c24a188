//! Starts a rank launcher's ranks, serves their fences, and says how each ended.

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    os::unix::process::ExitStatusExt,
    pin::pin,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, maybe_done},
    stream::FuturesUnordered,
};
use gridspan_executor::sandbox::{Descendant, Ending, Isolation};
use gridspan_launcher::{Launcher, Linkage, Process, Request};
use gridspan_model::mpi::{Rank, Trigger};
use gridspan_rank::protocol::SOCKET_VARIABLE;
use tokio::{
    sync::{mpsc::UnboundedReceiver, oneshot},
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use super::{RankLauncher, printing, program::Program, reads, service, workspace::Workspace};
use crate::{
    lock,
    protocol::{Contribution, FromRankLauncher, HEARTBEAT},
};

/// Signals that come from outside. Any other is the program's own crash.
const OUTSIDE_SIGNALS: [i32; 3] = [libc::SIGKILL, libc::SIGTERM, libc::SIGHUP];

/// One task for each running rank. Each yields its rank, and how that ended.
type RankTasks<'a> = FuturesUnordered<BoxFuture<'a, (Rank, Exit)>>;

#[derive(Clone, Copy, PartialEq)]
enum Exit {
    Success,
    /// With the code of `--rerun-on`.
    Rerun,
    /// The site proxy has been told why, unless the rank launcher itself has killed the rank.
    Failure,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Started,
    Joined,
    Finalized,
    Exited,
}

/// The state of this node's ranks, and of the fences that they wait at.
struct LocalRanks<'a> {
    launcher: &'a RankLauncher,
    stages: BTreeMap<Rank, Stage>,
    waiting: VecDeque<oneshot::Sender<Bytes>>,
    /// A rank anywhere that exited without calling `MPI_Init`.
    absent: Option<Rank>,
}

pub async fn run(
    launcher: &Arc<RankLauncher>,
    drained: impl Future,
    fences: UnboundedReceiver<Contribution>,
) -> Infallible {
    let (mut tasks, mut workspace) = (RankTasks::new(), None);
    if let Some(Err(error)) = launcher
        .stop
        .run_until_cancelled(run_ranks(launcher, drained, fences, &mut tasks, &mut workspace))
        .await
    {
        launcher.give_up_on_disk(error).await;
    }
    while tasks.next().await.is_some() {}
    launcher.stop.cancelled().await;
    reads::note_stop(launcher);
    launcher.publish_files().await;
    super::snapshots::list_strays(launcher).await;
    launcher.say(FromRankLauncher::Stopped).await;
    std::future::pending().await
}

async fn run_ranks<'a>(
    launcher: &'a Arc<RankLauncher>,
    drained: impl Future,
    mut fences: UnboundedReceiver<Contribution>,
    tasks: &mut RankTasks<'a>,
    workspace: &mut Option<Workspace>,
) -> Result<()> {
    ensure!(
        super::own_address(&launcher.node).is_some()
            || launcher.spec.ranks.len() == launcher.spec.work.ranks as usize,
        "ranks on several nodes need IPv4, and this node uses IPv6. Leave its site out with \
         --sites, or have its operator set `interconnect` to an interface with an IPv4 address"
    );
    let workspace = workspace.insert(Workspace::prepare(launcher).await?);
    let mut drained = pin!(maybe_done(drained));
    let (sandbox, work) = (&workspace.sandbox, &launcher.spec.work);
    // Even to find out its MPI runs the user's code.
    if !launcher.node.isolation.isolates_users() {
        drained.as_mut().await;
        launcher.node.services.stop_idle_kernels();
    }
    let mut linkages = BTreeMap::new();
    for (&program, Program { file, own_mpi, .. }) in &workspace.programs {
        let command = workspace.program_command(work, program);
        linkages.insert(
            program,
            Linkage::of(file, own_mpi.clone(), work.abi, sandbox, &command, |it| {
                launcher.readable(it)
            })
            .await?,
        );
    }
    let (mut mpi, mut requests) = Launcher::new(layout(launcher), linkages).await?;
    drained.await;
    first_fence(launcher, &mut mpi, &mut fences).await?;
    for _ in 0..launcher.spec.slots {
        workspace.slots.push(launcher.node.slots.take_for_rank(launcher.demand()).await);
    }
    reads::watch(launcher, sandbox, workspace.as_kernel()).await;
    let held = workspace.slots.iter().fold(<_>::default(), |sum, _| launcher.demand() + sum);
    let charge = launcher.node.services.charge(launcher.spec.owner.user(), held);
    for (&rank, slot) in launcher.spec.ranks.keys().zip(workspace.slots.iter().cycle()) {
        let (socket, name) = service::bind(launcher, rank)?;
        let mut command = workspace.command(launcher, rank);
        command.env(SOCKET_VARIABLE, name);
        slot.apply(&mut command);
        let mut process = mpi
            .start(rank, sandbox, command, work.trigger != Trigger::Call)
            .await
            .context("a rank could not be started")?;
        launcher.folder.get().inspect(|it| it.note_start(rank, process.child.inner_id()));
        let answering = service::answer_rank(launcher.clone(), rank, socket, process.tree());
        if let Some(input) = process.input.take() {
            let _ = launcher.input.set(Mutex::new(Some(input)));
        }
        tasks.push(supervise(launcher, rank, process));
        launcher.spawn(answering);
    }
    let stages = launcher.spec.ranks.keys().map(|&rank| (rank, Stage::Started)).collect();
    let mut ranks = LocalRanks { launcher, stages, waiting: VecDeque::new(), absent: None };
    let mut wants_rerun = false;
    while ranks.stages.values().any(|&stage| stage != Stage::Exited) {
        tokio::select! {
            // A rank's last request comes before its exit.
            biased;
            Some(request) = requests.recv() => ranks.serve(request).await,
            Some(combined) = fences.recv() => if let Err(error) = ranks.release(combined) {
                // Before the ranks lose their servers, and fail with a less useful message.
                launcher.give_up(error).await;
                std::future::pending().await
            },
            Some((rank, exit)) = tasks.next() => if exit != Exit::Failure {
                wants_rerun |= exit == Exit::Rerun;
                ranks.retire(rank).await
            },
            else => break,
        }
        ranks.check_all_called_init().await;
    }
    drop(charge);
    tokio::join!(launcher.publish_files(), reads::finish(launcher, sandbox));
    let waiting = lock(&launcher.waiting).values().copied().sum();
    let rerun_from = super::cuts::exit(launcher, wants_rerun).await;
    launcher
        .say(rerun_from.map_or(FromRankLauncher::Finished(waiting), FromRankLauncher::Rerun))
        .await;
    Ok(())
}

fn layout(launcher: &RankLauncher) -> gridspan_launcher::NodeLayout {
    gridspan_launcher::NodeLayout {
        // The PMIx server lets in anybody on the host who knows this.
        name: format!(
            "gridspan-{}-{}-{:x}",
            launcher.gang.job, launcher.gang.incarnation, launcher.spec.secret
        ),
        world_size: launcher.spec.work.ranks,
        ranks: launcher.spec.ranks.keys().copied().collect(),
        programs: launcher
            .spec
            .ranks
            .keys()
            .map(|&rank| (rank, launcher.spec.work.program_of(rank)))
            .collect(),
        address: launcher.address,
        ports: launcher.node.ports,
        interconnect: launcher.node.interconnect.clone(),
        scratch: launcher.scratch.mpi(),
        may_trace: launcher.node.isolation != Isolation::Landlock,
        spans_sites: launcher.spec.parts.len() > 1,
    }
}

/// The first fence: no rank starts until every rank launcher is ready.
async fn first_fence(
    launcher: &RankLauncher,
    mpi: &mut Launcher,
    fences: &mut UnboundedReceiver<Contribution>,
) -> Result<()> {
    let spec = &launcher.spec;
    let addresses = spec.ranks.keys().map(|&rank| (rank, launcher.address)).collect();
    launcher
        .say(FromRankLauncher::Fence(Contribution {
            addresses,
            data: mpi.introduction(),
            ..Contribution::default()
        }))
        .await;
    let combined = fences.recv().await.context("the gateway has gone")?;
    mpi.share_memory(&combined.data);
    lock(&launcher.directory).learn(&combined)
}

impl LocalRanks<'_> {
    async fn serve(&mut self, request: Request) {
        match request {
            // Its sums would have the vendor's order, and its checkpoints would lack its buffers.
            Request::Joined(rank) if !lock(&self.launcher.with_library).contains(&rank) => {
                let message = format!(
                    "{} has started MPI without Gridspan's library. Link it to the shared MPI, have it \
                     call MPI_Init first, and have its script add to LD_PRELOAD, as in \
                     LD_PRELOAD=\"LIBRARY $LD_PRELOAD\"",
                    self.launcher.name(rank)
                );
                self.launcher.fail(1, message).await;
                std::future::pending().await
            }
            Request::Joined(rank) => drop(self.stages.insert(rank, Stage::Joined)),
            Request::Finalized(rank) => {
                lock(&self.launcher.in_mpi).remove(&rank);
                self.stages.insert(rank, Stage::Finalized);
            }
            Request::Abort { rank, code } => {
                lock(&self.launcher.in_mpi).remove(&rank);
                let message =
                    format!("{} called MPI_Abort with code {code}", self.launcher.name(rank));
                self.launcher.blame_rank(code as u8, message).await;
            }
            Request::Fence { data, answer } => {
                self.waiting.push_back(answer);
                let contribution =
                    Contribution { data: data.into(), ..lock(&self.launcher.directory).announce() };
                self.launcher.say(FromRankLauncher::Fence(contribution)).await;
            }
        }
    }

    fn release(&mut self, combined: Contribution) -> Result<()> {
        lock(&self.launcher.directory).learn(&combined)?;
        self.absent = self.absent.or(combined.absent);
        if let Some(answer) = self.waiting.pop_front().filter(|_| self.absent.is_none()) {
            let _ = answer.send(combined.data.into());
        }
        Ok(())
    }

    async fn retire(&mut self, rank: Rank) {
        match self.stages[&rank] {
            Stage::Joined => {
                let message =
                    format!("{} exited without calling MPI_Finalize", self.launcher.name(rank));
                return self.launcher.fail(1, message).await;
            }
            Stage::Started if self.stages.values().all(|&stage| stage != Stage::Exited) => {
                self.launcher
                    .say(FromRankLauncher::Fence(Contribution {
                        absent: Some(rank),
                        ..Contribution::default()
                    }))
                    .await;
            }
            _ => {}
        }
        super::cuts::leave(self.launcher).await;
        self.stages.insert(rank, Stage::Exited);
    }

    async fn check_all_called_init(&mut self) {
        let is_waiting = self.stages.values().any(|&stage| stage == Stage::Joined);
        if let Some(rank) = self.absent.take_if(|_| is_waiting) {
            let message =
                format!("rank {rank} exited without calling MPI_Init, which others called");
            self.launcher.fail(1, message).await;
        }
    }
}

/// The rank's output is registered at once, since the rank may take a checkpoint before this is polled.
fn supervise(
    launcher: &RankLauncher,
    rank: Rank,
    mut process: Process,
) -> BoxFuture<'_, (Rank, Exit)> {
    let [stdout, stderr] = process.outputs.take().expect("a process is supervised once");
    let ended = CancellationToken::new();
    let stdout = printing::forward(launcher, stdout, Some(rank), ended.clone());
    let stderr = printing::forward(launcher, stderr, None, ended.clone());
    let ending = async move {
        let ending = wait(launcher, rank, &mut process).await;
        let hidden = behind_script(launcher, rank, &process);
        drop(process);
        ended.cancel();
        match ending {
            Some(ending) => report_ending(launcher, rank, ending, hidden).await,
            None => Exit::Failure,
        }
    };
    async move { (rank, tokio::join!(ending, stdout, stderr).0) }.boxed()
}

/// `None` if the rank launcher itself has killed the rank.
async fn wait(launcher: &RankLauncher, rank: Rank, process: &mut Process) -> Option<Ending> {
    let (limit, mut awake) = (launcher.spec.work.outage_limit, Instant::now());
    while !launcher.stop.is_cancelled() {
        // A kill that came with the script's own end is judged by that, which has a heartbeat to arrive.
        let was_killed = was_killed_behind_script(launcher, rank);
        tokio::select! {
            ending = process.child.wait() => {
                if let Err(error) = &ending {
                    launcher.say(FromRankLauncher::Lost(format!("{} has ended: {error}", launcher.name(rank)))).await;
                }
                return ending.ok();
            }
            () = launcher.stop.cancelled() => {}
            () = sleep(HEARTBEAT) => {}
        }
        if was_killed {
            let why = format!("{} was killed (SIGKILL)", launcher.name(rank));
            launcher.say(FromRankLauncher::Lost(why)).await;
            break;
        }
        if !process.is_paused(behind_script(launcher, rank, process)) {
            awake = Instant::now();
        } else if awake.elapsed() > limit + HEARTBEAT {
            launcher
                .say(FromRankLauncher::Lost(format!(
                    "{} was paused for over {limit:?}",
                    launcher.name(rank)
                )))
                .await;
            break;
        }
    }
    let has_ended = process.child.has_ended();
    process.child.kill();
    process.child.wait().await.ok().filter(|_| has_ended)
}

/// The rank's MPI process, if that is not the one which was started, and has not left MPI.
fn behind_script(launcher: &RankLauncher, rank: Rank, process: &Process) -> Option<u32> {
    lock(&launcher.in_mpi)
        .get(&rank)
        .map(|&(id, _)| id)
        .filter(|&id| id != process.child.inner_id() as u32)
}

/// Whether that process has been killed, whatever its script makes of that.
fn was_killed_behind_script(launcher: &RankLauncher, rank: Rank) -> bool {
    let in_mpi = lock(&launcher.in_mpi);
    in_mpi
        .get(&rank)
        .and_then(|(_, followed)| followed.as_ref())
        .is_some_and(Descendant::was_killed)
}

async fn report_ending(
    launcher: &RankLauncher,
    rank: Rank,
    ending: Ending,
    behind_script: Option<u32>,
) -> Exit {
    let (name, status) = (launcher.name(rank), ending.status());
    if let Some(excess) = ending.excess {
        launcher.blame_rank(1, format!("{name}, with the others on its node, {excess}")).await;
        return Exit::Failure;
    }
    // The program may have passed over the error, and gone on without its lock.
    if lock(&launcher.directory).firewall.has_refused_folder_lock() {
        let why = format!(
            "a program on the node of {name} called flock on a folder, which cannot hold on other \
             nodes for a program that is static or has dropped LD_PRELOAD: lock a file in that folder"
        );
        launcher.blame_rank(1, why).await;
        return Exit::Failure;
    }
    if behind_script.is_some_and(|id| !ending.has_cleared(id))
        && was_killed_behind_script(launcher, rank)
    {
        launcher.say(FromRankLauncher::Lost(format!("{name} was killed (SIGKILL)"))).await;
        return Exit::Failure;
    }
    match (status.code(), status.signal()) {
        (Some(0), _) => return Exit::Success,
        (Some(code), _) if launcher.spec.work.rerun_code.map(i32::from) == Some(code) => {
            return Exit::Rerun;
        }
        _ if lock(&launcher.directory).firewall.has_run_out_of_descriptors() => {
            let error = std::io::Error::from_raw_os_error(libc::EMFILE);
            service::fail_if_exhausted(launcher, Err(error)).await;
        }
        (_, Some(signal)) if OUTSIDE_SIGNALS.contains(&signal) => {
            launcher.say(FromRankLauncher::Lost(format!("{name} was killed ({status})"))).await;
        }
        // That is how a shell ends whose last command was killed.
        (Some(code), _) if behind_script.is_some() && OUTSIDE_SIGNALS.contains(&(code - 128)) => {
            let why = format!("{name} was killed (signal {}, says its script)", code - 128);
            launcher.say(FromRankLauncher::Lost(why)).await;
        }
        (_, Some(signal)) => {
            launcher.blame_rank(128 + signal as u8, format!("{name} crashed ({status})")).await
        }
        (code, None) => {
            let code = code.unwrap_or(1);
            let words = &launcher.spec.work.command;
            let advice = launcher.view.get().and_then(|view| view.explain(words, ""));
            let advice = advice.map(|it| format!(". {it}")).unwrap_or_default();
            launcher
                .blame_rank(code as u8, format!("{name} exited with code {code}{advice}"))
                .await;
        }
    }
    Exit::Failure
}

impl RankLauncher {
    pub(super) fn name(&self, rank: Rank) -> String {
        format!("rank {rank} at {}", self.site())
    }
}
