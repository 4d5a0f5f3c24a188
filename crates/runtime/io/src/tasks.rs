//! What the drivers need of the runtime: tasks by name, ticks, and threads for work that blocks.

use std::{collections::HashMap, hash::Hash, io, ops::Deref, thread::JoinHandle, time::Duration};

use tokio::{
    runtime::{Builder, Handle, RuntimeFlavor},
    sync::oneshot,
    task::{AbortHandle, Id, JoinSet},
    time::{Interval, MissedTickBehavior, interval},
};

/// Up to this size, work on a file takes less time than handing it to another thread.
pub const SMALL_BYTES: u64 = 1 << 20;

/// The highest nice value.
const LOWEST_PRIORITY: i32 = 19;

/// A set of named tasks. Only the latest task of a name yields an outcome, and none does after it
/// has been stopped.
pub struct Tasks<Name, Outcome> {
    running: JoinSet<(Name, Outcome)>,
    latest: HashMap<Name, AbortHandle>,
}

impl<Name, Outcome> Default for Tasks<Name, Outcome> {
    fn default() -> Self {
        Self { running: JoinSet::new(), latest: HashMap::new() }
    }
}

impl<Name: Copy + Eq + Hash + Send + 'static, Outcome: Send + 'static> Tasks<Name, Outcome> {
    pub fn start(&mut self, name: Name, task: impl Future<Output = Outcome> + Send + 'static) {
        self.stop(name);
        self.latest.insert(name, self.running.spawn(async move { (name, task.await) }));
    }

    pub fn stop(&mut self, name: Name) {
        self.latest.remove(&name).inspect(|task| task.abort());
    }

    pub fn stop_all(&mut self, unwanted: impl Fn(&Name) -> bool) {
        self.latest.extract_if(|name, _| unwanted(name)).for_each(|(_, task)| task.abort());
    }

    /// How many have yet to yield their outcome.
    pub fn count(&self) -> usize {
        self.latest.len()
    }

    /// `None` at once if nothing runs. Cancel safe.
    pub async fn next(&mut self) -> Option<Outcome> {
        loop {
            let ended = self.running.join_next_with_id().await?;
            if let Some(outcome) = ended.ok().and_then(|ended| self.outcome_if_latest(ended)) {
                return Some(outcome);
            }
        }
    }

    /// The outcome of one that has already ended.
    pub fn try_next(&mut self) -> Option<Outcome> {
        loop {
            let ended = self.running.try_join_next_with_id()?;
            if let Some(outcome) = ended.ok().and_then(|ended| self.outcome_if_latest(ended)) {
                return Some(outcome);
            }
        }
    }

    fn outcome_if_latest(
        &mut self,
        (id, (name, outcome)): (Id, (Name, Outcome)),
    ) -> Option<Outcome> {
        self.latest.get(&name).filter(|task| task.id() == id)?;
        self.latest.remove(&name);
        Some(outcome)
    }
}

/// A thread for the tasks that carry heartbeats, which therefore never touch a disk. Dropping it
/// drops them.
pub struct ControlThread {
    pub runtime: Handle,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl ControlThread {
    pub fn start() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let run = move || {
            // Nothing is ever sent: the sender is dropped.
            let _ = runtime.block_on(stopped);
            runtime.shutdown_background();
        };
        let thread = std::thread::Builder::new().name("control".into()).spawn(run)?;
        Ok(Self { runtime: handle, running: Some((stop, thread)) })
    }
}

impl Drop for ControlThread {
    fn drop(&mut self) {
        let (stop, thread) = self.running.take().expect("present until dropped");
        drop(stop);
        thread.join().expect("it runs only tasks, whose panics the runtime catches");
    }
}

/// Ticks that a paused process has missed are not made up for.
pub fn ticks(period: Duration) -> Interval {
    let mut ticks = interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(outcome) => outcome,
        // Panics abort, so the runtime is shutting down.
        Err(_) => std::future::pending().await,
    }
}

/// Runs a future that is mostly computing on a thread for blocking work, so that a runtime with one
/// thread can use several cores. It is dropped when this is.
pub async fn on_another_core<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> T {
    let (_wanted, unwanted) = oneshot::channel::<()>();
    let until_unwanted = async {
        tokio::select! {
            // A runtime that stops drops its tasks before its timers, which may not be polled then.
            biased;
            _ = unwanted => None,
            outcome = work => Some(outcome),
        }
    };
    blocking(|| Handle::current().block_on(until_unwanted)).await.expect("it is still wanted")
}

/// Runs `work`, which may wait for a disk, on this thread. A gateway's or a replica's other tasks,
/// which carry its heartbeats, first move to another. A node's heartbeats have a thread of their own.
pub fn in_place<T>(work: impl FnOnce() -> T) -> T {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::MultiThread => tokio::task::block_in_place(work),
        _ => work(),
    }
}

/// Runs `work` on a thread of its own, which yields the processor and the disk to all others.
pub async fn in_background<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (sender, outcome) = oneshot::channel();
    std::thread::spawn(move || {
        // On Linux this is the thread's alone. Its children and its I/O priority follow it.
        let _ = rustix::process::nice(LOWEST_PRIORITY);
        drop(sender.send(work()));
    });
    outcome.await.expect("a panic ends the process")
}

/// A value that is dropped on another thread, since freeing a large file's pages would hold up
/// every other task.
pub struct BackgroundDrop<T: Send + 'static>(Option<T>);

impl<T: Send> BackgroundDrop<T> {
    pub fn new(value: T) -> Self {
        Self(Some(value))
    }
}

impl<T: Send> Deref for BackgroundDrop<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_ref().expect("present until dropped")
    }
}

impl<T: Send> Drop for BackgroundDrop<T> {
    fn drop(&mut self) {
        if let (Some(value), Ok(runtime)) = (self.0.take(), Handle::try_current()) {
            runtime.spawn_blocking(move || drop(value));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_background_thread_loses_its_priority() {
        let nice = || rustix::process::getpriority_process(None).unwrap();
        let before = nice();
        assert_eq!(in_background(nice).await, LOWEST_PRIORITY);
        assert_eq!([nice(), blocking(nice).await], [before; 2]);
    }
}
