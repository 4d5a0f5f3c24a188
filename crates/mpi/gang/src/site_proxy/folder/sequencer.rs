//! The one place where an incarnation's changes get their order, and its locks are granted. It is
//! the site proxy of rank 0, which in most programs handles the most files. It need survive
//! nothing: to lose any site proxy restarts the job.

use std::{
    io,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

use gridspan_folder::{Arming, Change, InodeId, Joins, Lock, Locks, Logged, Refusal, Tree};
use gridspan_model::base;
use gridspan_transport::Stream;
use tokio::{
    sync::mpsc::{self, UnboundedReceiver, UnboundedSender},
    time::sleep,
};

use super::{Folder, mounts::description};
use crate::{
    folder_protocol::{Answer, FromSequencer, Reply, Submission, Ticket, exchange, nanoseconds},
    lock,
    site_proxy::{SiteProxy, cuts},
};

/// A request that waits for a lock is refused after this long, so that a signal can end the wait.
const LOCK_PATIENCE: Duration = Duration::from_secs(1);

/// Each site's gateway holds every extent, twice: this many take it about a gigabyte.
const MAX_EXTENTS: usize = 1 << 22;

/// The log's streams to the sites, and the job's locks.
pub struct Sequencer {
    order: Mutex<Order>,
    unopened: Mutex<Vec<Option<UnboundedReceiver<FromSequencer>>>>,
}

struct Order {
    /// By site. Unbounded, since a site that stays out of reach halts the job.
    streams: Vec<UnboundedSender<FromSequencer>>,
    locks: Locks,
    joins: Joins,
    /// The requests that wait for a lock, oldest first, each with its site and its ticket.
    queue: Vec<(u16, u64, Lock)>,
    /// How many stretches have been written since the extents were last counted.
    uncounted: usize,
    /// If the job has restart files.
    arming: Option<Arming>,
}

/// The sequencer, held for one step.
struct Turn<'a> {
    proxy: &'a Arc<SiteProxy>,
    folder: &'a Folder,
    order: std::sync::MutexGuard<'a, Order>,
}

impl Sequencer {
    pub fn new(sites: usize, arming: Option<Arming>) -> Self {
        let (streams, unopened): (_, Vec<_>) =
            (0..sites).map(|_| mpsc::unbounded_channel()).unzip();
        let order = Order {
            streams,
            locks: Locks::default(),
            joins: Joins::default(),
            queue: Vec::new(),
            uncounted: 0,
            arming,
        };
        Self {
            order: Mutex::new(order),
            unopened: Mutex::new(unopened.into_iter().map(Some).collect()),
        }
    }
}

/// Carries another site's tickets in, and the log out.
pub async fn serve(proxy: &Arc<SiteProxy>, site: u16, stream: Stream) -> io::Result<()> {
    let sequencer = proxy.shared_folder()?.sequencer.get();
    let log = sequencer.and_then(|it| lock(&it.unopened)[usize::from(site)].take());
    let log = log.ok_or(io::ErrorKind::PermissionDenied)?;
    exchange(stream, log, |ticket| async move { take(proxy, site, ticket) }).await
}

/// Deals with a site's next ticket.
pub fn take(proxy: &Arc<SiteProxy>, site: u16, Ticket { number, rank, time, submission }: Ticket) {
    let mut turn = Turn::take(proxy);
    let logged = |change| Some(Logged { rank, time, change });
    let answer = match submission {
        Submission::Record(change) => return turn.append(site, number, logged(change)),
        Submission::RecordHeld(change, _) => {
            // The writer's site may not have heard of a later write.
            let now = nanoseconds(SystemTime::now()).max(time);
            let date = |inode| turn.folder.state().date_after_write(inode, time, now);
            let time = change.touches().0.map_or(time, date);
            return turn.append(site, number, Some(Logged { rank, time, change }));
        }
        Submission::MayUnlock(inode, owner) => {
            turn.order.locks.note_close(inode, owner);
            return turn.append(site, number, None);
        }
        Submission::RecordJoined(change, read) => {
            if let Change::Write { inode, .. } = change {
                turn.judge_joins(|joins, tree| joins.admit(tree, inode, &read));
            }
            return turn.append(site, number, logged(change));
        }
        Submission::Skip(inode, range) => {
            turn.judge_joins(|joins, tree| joins.admit_skip(tree, inode, &range));
            return turn.append(site, number, None);
        }
        Submission::Lock { lock, .. } if lock.kind.is_none() => {
            turn.set_lock(&lock);
            return turn.append(site, number, None);
        }
        Submission::Lock { lock, waits } => match turn.set_lock(&lock) {
            true => Ok(Reply::Done),
            false if waits && turn.would_deadlock(&lock) => Err(Refusal::Deadlock),
            false if waits || turn.order.locks.may_soon_admit(&lock) => {
                turn.order.queue.push((site, number, lock));
                return proxy.spawn(end_wait(proxy.clone(), site, number));
            }
            false => Err(Refusal::Locked),
        },
        Submission::TestLock(lock) => {
            Ok(turn.order.locks.conflict(&lock).map_or(Reply::Done, Reply::Conflict))
        }
        Submission::List { folder, is_for_name } => {
            let own = proxy.clone();
            return answer_later(proxy, site, number, async move {
                list(&own, folder, is_for_name).await
            });
        }
        Submission::Announce(..) | Submission::End { .. } if turn.order.arming.is_none() => {
            Ok(Reply::Done)
        }
        Submission::Announce(role, intent) => {
            let own = proxy.clone();
            return answer_later(proxy, site, number, async move {
                cuts::announce(&own, rank, role, intent).await;
                Ok(Reply::Done)
            });
        }
        Submission::End { finished, calls } => {
            let own = proxy.clone();
            return answer_later(proxy, site, number, async move {
                cuts::end(&own, rank, finished, calls).await;
                Ok(Reply::Done)
            });
        }
        Submission::Operate(operation) => {
            // In a rank's copy Linux has checked the modes, as they were at the time.
            let is_copied =
                proxy.launch.work.folder.as_ref().is_some_and(|folder| folder.is_copied());
            let decide = if is_copied { Tree::decide } else { Tree::decide_for_rank };
            let decision = decide(turn.folder.state().mirror.head(), operation);
            decision.map(|(inode, change)| {
                change.into_iter().for_each(|it| turn.append(site, number, logged(it)));
                let state = turn.folder.state();
                let tree = state.mirror.head();
                tree.inode(inode).map_or(Reply::Done, |it| description(tree, inode, it, 0, 2))
            })
        }
        Submission::Packed { file_set, packed, is_last, has_strays } => {
            turn.folder.saving.collect(site, file_set, packed, is_last, has_strays);
            Ok(Reply::Done)
        }
    };
    turn.answer(site, number, answer);
}

fn answer_later(
    proxy: &Arc<SiteProxy>,
    site: u16,
    ticket: u64,
    answer: impl Future<Output = Answer> + Send + 'static,
) {
    let own = proxy.clone();
    proxy.spawn(async move {
        let answer = answer.await;
        Turn::take(&own).answer(site, ticket, answer);
    });
}

pub fn with_arming<T>(proxy: &Arc<SiteProxy>, act: impl FnOnce(&mut Arming, &Tree) -> T) -> T {
    let mut turn = Turn::take(proxy);
    let state = turn.folder.state();
    act(turn.order.arming.as_mut().expect("the job has restart files"), state.mirror.head())
}

/// Makes the log so far the next checkpoint, or names the file that spoils it. One that `is_called`
/// for by all ranks is a state of the program's, whatever they have done since their restart files.
pub fn cut(proxy: &Arc<SiteProxy>, is_called: bool) -> Result<(), PathBuf> {
    let mut turn = Turn::take(proxy);
    let concluded = turn.order.arming.as_mut().map(Arming::conclude);
    let grown = concluded.filter(|_| !is_called).transpose()?.unwrap_or_default();
    turn.append(0, 0, Some(Logged { rank: 0, time: 0, change: Change::Cut { grown } }));
    Ok(())
}

/// Puts the entries of one of the user's folders in the log, unless they are there.
pub async fn list(proxy: &Arc<SiteProxy>, id: InodeId, is_for_name: bool) -> Answer {
    let unlisted = {
        let state = Turn::take(proxy).folder.state();
        let tree = state.mirror.head();
        tree.found(id).filter(|_| tree.entries(id) == Err(Refusal::Unlisted(id))).cloned()
    };
    let Some(found) = unlisted else { return Ok(Reply::Done) };
    let entries = proxy.base.list(&found.path).await.map_err(|refusal| match refusal {
        base::Refusal::Unlistable(why) if is_for_name => {
            proxy.fail(why.clone());
            Refusal::Denied(why)
        }
        base::Refusal::Denied(why) | base::Refusal::Unlistable(why) => Refusal::Denied(why),
        _ => Refusal::Missing,
    })?;
    let mut turn = Turn::take(proxy);
    let changes = turn.folder.state().mirror.head().listing(id, &entries);
    changes
        .into_iter()
        .for_each(|change| turn.append(0, 0, Some(Logged { rank: 0, time: 0, change })));
    Ok(Reply::Done)
}

async fn end_wait(proxy: Arc<SiteProxy>, site: u16, ticket: u64) {
    sleep(LOCK_PATIENCE).await;
    let mut turn = Turn::take(&proxy);
    if turn.order.queue.extract_if(.., |it| (it.0, it.1) == (site, ticket)).count() > 0 {
        turn.answer(site, ticket, Err(Refusal::Locked));
    }
}

impl<'a> Turn<'a> {
    fn take(proxy: &'a Arc<SiteProxy>) -> Self {
        let folder = proxy.folder.as_ref().expect("only a shared folder has tickets");
        let sequencer = folder.sequencer.get().expect("tickets go to the sequencer");
        Self { proxy, folder, order: lock(&sequencer.order) }
    }

    fn send(&self, site: u16, message: FromSequencer) {
        match site == self.folder.site {
            true => self.folder.hear(self.proxy, message),
            false => _ = self.order.streams[usize::from(site)].send(message),
        }
    }

    fn answer(&self, site: u16, ticket: u64, answer: Answer) {
        self.send(site, FromSequencer::Answer(ticket, answer));
    }

    fn append(&mut self, site: u16, ticket: u64, logged: Option<Logged>) {
        self.order.uncounted += match logged.as_ref().map(|it| &it.change) {
            Some(Change::Write { stretches, .. }) => stretches.len(),
            Some(Change::Listed { entries, .. }) => entries.len(),
            _ => 1,
        };
        if let Some((arming, logged)) = self.order.arming.as_mut().zip(logged.as_ref()) {
            arming.observe(self.folder.state().mirror.head(), logged);
        }
        // This site's ranks may speak of it as soon as their mirror has it, so that comes last.
        for to in (0..self.order.streams.len() as u16).rev() {
            self.send(to, FromSequencer::Applied { site, ticket, logged: logged.clone() });
        }
        if self.order.uncounted > MAX_EXTENTS / 16 {
            self.order.uncounted = 0;
            self.bound_extents();
        }
    }

    fn judge_joins(&mut self, judge: impl FnOnce(&mut Joins, &Tree) -> Result<(), PathBuf>) {
        let verdict = judge(&mut self.order.joins, self.folder.state().mirror.head());
        if let Err(path) = verdict {
            self.proxy.fail(format!(
                "{} is not whole: ranks on several nodes have written between each other's bytes, \
                 through a mapping with more separate stores than can be kept apart. Give each \
                 rank a part of the file in one piece, or write it with MPI-IO",
                path.display()
            ));
        }
    }

    fn bound_extents(&self) {
        if self.folder.state().mirror.head().size() > MAX_EXTENTS {
            let message = format!(
                "the ranks' folder has over {MAX_EXTENTS} files and separate stretches of files: write \
                 fewer and larger ones, and use write() rather than a mapping for large files"
            );
            self.proxy.fail(message);
        }
    }

    fn would_deadlock(&self, wanted: &Lock) -> bool {
        let waiting = Vec::from_iter(self.order.queue.iter().map(|(.., lock)| lock));
        self.order.locks.would_deadlock(wanted, &waiting)
    }

    /// Also serves the queue, since even a lock that is taken or refused may free something.
    fn set_lock(&mut self, lock: &Lock) -> bool {
        let Order { locks, queue, .. } = &mut *self.order;
        let is_set = locks.set(lock);
        let granted = queue.extract_if(.., |(.., it)| it.inode == lock.inode && locks.set(it));
        for (site, ticket, _) in Vec::from_iter(granted) {
            self.answer(site, ticket, Ok(Reply::Done));
        }
        is_set
    }
}
