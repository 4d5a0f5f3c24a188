//! Takes checkpoints. The site proxy of rank 0 leads: it has all nodes publish what they hold, puts a
//! cut in the folder's log, and then tells them its number.

use std::{
    collections::BTreeSet,
    io,
    path::Path,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use futures::future::{join_all, try_join_all};
use gridspan_folder::{Calls, Clock, Doubt, InodeId, Intent, Role, STEP_MARK};
use gridspan_model::{Peer, Priority, Route, mpi::Rank};
use gridspan_protocol::{call::Call, gang::GangCall};
use gridspan_transport::{Stream, wire};
use tokio::{
    io::AsyncWriteExt,
    sync::{self, watch},
};

use super::{SiteProxy, folder::sequencer};
use crate::{
    lock,
    protocol::{ChannelToLauncher, CutAnswer, CutCall, Sweep},
};

/// One site's part in a gang's checkpoints.
pub struct Cuts {
    /// The number of the latest. It is locked while the leader deals with a restart file or a cut.
    latest: sync::Mutex<u64>,
    /// The ranks that are inside `gridspan_checkpoint()`.
    arrived: Mutex<BTreeSet<Rank>>,
    /// Why one of them must not be saved as it is.
    objection: Mutex<Option<String>>,
    /// Counts the calls that all ranks have made. `None` once a rank will make no more.
    meetings: watch::Sender<Option<u64>>,
    /// A rank of this site has said so.
    has_left: AtomicBool,
    has_explained: AtomicBool,
    exits: watch::Sender<Exits>,
    /// The checkpoint that is taken once all ranks have exited.
    rerun_from: sync::OnceCell<u64>,
}

/// The ranks that have exited, in a job that may be run again.
#[derive(Default)]
struct Exits {
    ranks: usize,
    wants_rerun: bool,
}

impl Cuts {
    pub fn new(checkpoint: u64) -> Self {
        let (arrived, objection, has_left, has_explained) = Default::default();
        let (latest, meetings) = (sync::Mutex::new(checkpoint), watch::Sender::new(Some(0)));
        let exits = watch::Sender::default();
        let rerun_from = sync::OnceCell::new();
        Self { latest, arrived, objection, meetings, has_left, has_explained, exits, rerun_from }
    }
}

/// Returns once the checkpoint for which this rank of the site has called is taken.
pub async fn arrive(proxy: &Arc<SiteProxy>, rank: Rank, objection: Option<String>) {
    require(proxy, leader(proxy), CutCall::Arrive(rank, objection, clock(proxy))).await;
}

/// Returns once all the job's ranks have exited. If one has asked to be run again, the folder as they
/// left it has been made a checkpoint, and this gives its number.
pub async fn exit(proxy: &Arc<SiteProxy>, ranks: usize, wants_rerun: bool) -> Option<u64> {
    let exit = CutCall::Exit { ranks, wants_rerun, clock: clock(proxy) };
    require(proxy, leader(proxy), exit).await.rerun_from
}

pub async fn leave(proxy: &Arc<SiteProxy>) {
    if !proxy.cuts.has_left.swap(true, Relaxed) {
        // The gang may be over by now. If not, a lost leader is noticed in other ways.
        let _ = ask(proxy, leader(proxy), CutCall::Leave).await;
    }
}

/// Returns once a rank may change a file of the restart state.
pub async fn announce(proxy: &Arc<SiteProxy>, rank: Rank, role: Role, intent: Intent) {
    let mut latest = proxy.cuts.latest.lock().await;
    let (may_fire, is_in_doubt) = sequencer::with_arming(proxy, |arming, tree| {
        (arming.may_fire(tree, rank, role, &intent), arming.is_in_doubt())
    });
    if is_in_doubt {
        let why = format!(
            "the ranks' restart files may be of different steps. Have all ranks make a collective \
             call in each step, or mark the step in the pattern, as in 'restart.{STEP_MARK}.*'"
        );
        explain(proxy, &why);
    }
    let objection = if may_fire { sweep(proxy, Sweep::Prepare).await } else { None };
    let fires = may_fire && objection.is_none();
    sequencer::with_arming(proxy, |arming, tree| arming.announce(tree, rank, role, &intent, fires));
    if let Some(why) = objection {
        explain(proxy, &why);
        sweep(proxy, Sweep::Skipped).await;
    }
    if !fires {
        return;
    }
    let doubt = sequencer::with_arming(proxy, |arming, _| arming.doubt());
    match sequencer::cut(proxy, false) {
        Ok(()) => count(proxy, &mut latest).await,
        Err(name) => {
            why_skipped(&name, doubt).inspect(|why| explain(proxy, why));
            sweep(proxy, Sweep::Skipped).await;
        }
    }
}

/// `None` if the user need change nothing, since the next step's checkpoint will be taken.
fn why_skipped(file: &Path, doubt: Option<Doubt>) -> Option<String> {
    let file = file.display();
    Some(match doubt {
        Some(Doubt::Header) => return None,
        Some(Doubt::Renamed) => format!(
            "{file} may be a backup, or a new restart file. Give a pattern that matches no backup \
             and no draft, as in 'restart' or 'restart.{STEP_MARK}'"
        ),
        Some(Doubt::LateRank(rank)) => format!(
            "rank {rank} changed {file} only after the restart file, so that may be of either \
             step. Have the ranks meet in a barrier before the restart file is written, or call \
             gridspan_checkpoint()"
        ),
        None => format!(
            "{file} was overwritten or removed after the restart file was finished, so a restart \
             would mix two steps. Name it with --restart-files, if each step changes it before \
             the restart file"
        ),
    })
}

/// Returns once whatever any rank does next comes after the end of a change to a restart file.
pub async fn end(proxy: &Arc<SiteProxy>, rank: Rank, finished: Option<InodeId>, calls: Calls) {
    let _turn = proxy.cuts.latest.lock().await;
    sequencer::with_arming(proxy, |arming, tree| arming.end(tree, rank, finished, calls));
    if let Some([first, second]) = sequencer::with_arming(proxy, |arming, _| arming.take_unmarked())
    {
        let why = format!(
            "{first} and {second} may be two steps, or parts of one. Mark the step in the pattern, \
             as in 'restart.{STEP_MARK}.*'"
        );
        explain(proxy, &why);
    }
    if sequencer::with_arming(proxy, |arming, _| arming.awaits_others()) {
        sweep(proxy, Sweep::Arm).await;
        sequencer::with_arming(proxy, |arming, _| arming.arm());
    }
}

/// Answers another site.
pub async fn serve(proxy: &Arc<SiteProxy>, from: Peer, mut stream: Stream) -> io::Result<()> {
    if proxy.launch.parts.iter().all(|part| part.gateway != from) {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    let answer = answer(proxy, wire::read(&mut stream).await?).await;
    wire::write(&mut stream, &answer).await?;
    stream.shutdown().await
}

async fn answer(proxy: &Arc<SiteProxy>, call: CutCall) -> CutAnswer {
    let mut answer = CutAnswer::default();
    match call {
        CutCall::Arrive(rank, objection, clock) => {
            catch_up(proxy, &clock).await;
            if objection.is_some() {
                *lock(&proxy.cuts.objection) = objection;
            }
            meet(proxy, rank).await;
        }
        CutCall::Leave => _ = proxy.cuts.meetings.send_replace(None),
        CutCall::Sweep(sweep) => answer.objection = sweep_site(proxy, sweep).await,
        CutCall::Exit { ranks, wants_rerun, clock } => {
            catch_up(proxy, &clock).await;
            answer.rerun_from = await_exits(proxy, ranks, wants_rerun).await;
        }
    }
    CutAnswer { clock: clock(proxy), ..answer }
}

async fn await_exits(proxy: &Arc<SiteProxy>, ranks: usize, wants_rerun: bool) -> Option<u64> {
    let Cuts { exits, rerun_from, .. } = &proxy.cuts;
    exits.send_modify(|exits| {
        exits.ranks += ranks;
        exits.wants_rerun |= wants_rerun;
    });
    let are_all = |exits: &Exits| exits.ranks == proxy.launch.work.ranks as usize;
    if !exits.subscribe().wait_for(are_all).await.ok()?.wants_rerun {
        return None;
    }
    Some(*rerun_from.get_or_init(|| take(proxy)).await)
}

async fn meet(proxy: &Arc<SiteProxy>, rank: Rank) {
    let Cuts { arrived, meetings, .. } = &proxy.cuts;
    let (mut news, earlier) = (meetings.subscribe(), *meetings.borrow());
    let is_last = earlier.is_some() && {
        let mut arrived = lock(arrived);
        arrived.insert(rank);
        (arrived.len() == proxy.launch.work.ranks as usize).then(|| arrived.clear()).is_some()
    };
    if is_last {
        let proxy = proxy.clone();
        proxy.clone().spawn(async move {
            let objection = lock(&proxy.cuts.objection).take();
            match objection {
                Some(why) => explain(&proxy, &why),
                None => _ = take(&proxy).await,
            }
            proxy.cuts.meetings.send_modify(|count| *count = count.map(|count| count + 1));
        });
    }
    let _ = news.wait_for(|count| count.is_none() || *count != earlier).await;
    // A rank may have left since, but only one that has passed this checkpoint.
    if earlier.is_none() || lock(arrived).contains(&rank) {
        explain(proxy, "not all ranks have called gridspan_checkpoint() equally often");
    }
}

/// Every rank has published its own files. Returns the checkpoint's number.
fn take(proxy: &Arc<SiteProxy>) -> futures::future::BoxFuture<'_, u64> {
    Box::pin(async move {
        let mut latest = proxy.cuts.latest.lock().await;
        if proxy.folder.is_some() {
            sequencer::cut(proxy, true).expect("no file spoils a checkpoint that ranks call for");
        }
        count(proxy, &mut latest).await;
        *latest
    })
}

async fn count(proxy: &Arc<SiteProxy>, latest: &mut u64) {
    *latest += 1;
    sweep(proxy, Sweep::Taken(*latest)).await;
}

/// Only the first is explained, since a program may do the same at every step.
fn explain(proxy: &SiteProxy, why: &str) {
    if !proxy.cuts.has_explained.swap(true, Relaxed) {
        proxy.print_note(&format!("a checkpoint is skipped, and later ones may be: {why}"));
    }
}

/// Returns once all nodes have obeyed, and the log has what they have published.
/// Gives the reason of any that objects to a cut.
async fn sweep(proxy: &Arc<SiteProxy>, sweep: Sweep) -> Option<String> {
    let sites = proxy.launch.parts.iter().map(|part| async move {
        let CutAnswer { clock, objection, .. } =
            require(proxy, part.gateway, CutCall::Sweep(sweep)).await;
        catch_up(proxy, &clock).await;
        objection
    });
    join_all(Vec::from_iter(sites)).await.into_iter().flatten().next()
}

async fn sweep_site(proxy: &SiteProxy, sweep: Sweep) -> Option<String> {
    let nodes = proxy.launchers.values().map(|launcher| async move {
        let mut node =
            proxy.mux_of(launcher.ranks[0])?.open(&ChannelToLauncher::Sweep(sweep)).await?;
        wire::read::<Option<String>>(&mut node).await
    });
    match try_join_all(Vec::from_iter(nodes)).await {
        Ok(answers) => answers.into_iter().flatten().next(),
        Err(error) => {
            // The node's own death is the better reason, if it is known by now.
            tokio::time::sleep(crate::protocol::HEARTBEAT).await;
            let why =
                format!("a node at {} took no part in a checkpoint: {error}", proxy.me().site);
            proxy.note(super::event::Event::Lost(why));
            std::future::pending().await
        }
    }
}

/// No checkpoint can be taken without the answer, so the job is halted if none comes.
async fn require(proxy: &Arc<SiteProxy>, gateway: Peer, call: CutCall) -> CutAnswer {
    match ask(proxy, gateway, call).await {
        Ok(answer) => answer,
        Err(error) => {
            proxy.lose_path(gateway, Err(error));
            std::future::pending().await
        }
    }
}

async fn ask(proxy: &Arc<SiteProxy>, gateway: Peer, call: CutCall) -> io::Result<CutAnswer> {
    if gateway == proxy.me() {
        return Ok(answer(proxy, call).await);
    }
    let mut site = proxy.services.fabric().open_lasting(gateway, Priority::Urgent, Route::Any)?;
    wire::write(&mut site, &Call::Gang(proxy.gang, GangCall::Cut)).await?;
    wire::write(&mut site, &call).await?;
    wire::read(&mut site).await
}

fn leader(proxy: &SiteProxy) -> Peer {
    proxy.launch.parts[0].gateway
}

/// Covers all that this site's nodes have published.
fn clock(proxy: &SiteProxy) -> Clock {
    proxy.folder.as_ref().map(|folder| folder.known.borrow().clone()).unwrap_or_default()
}

async fn catch_up(proxy: &SiteProxy, clock: &Clock) {
    if let Some(folder) = &proxy.folder {
        folder.wait_for(clock).await;
    }
}
