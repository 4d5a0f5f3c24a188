//! What wakes the supervisor: a request, the end of an event, or the death of a daemon.

use std::{
    os::unix::net::{UnixListener, UnixStream},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use anyhow::Result;
use gridspan_model::{
    Peer,
    workload::{Action, Event},
};
use nix::sys::{
    signal::Signal,
    wait::{Id, WaitPidFlag, WaitStatus, waitid, waitpid},
};
use serde_json::{Value, json};

use super::{faults::FaultId, world::World};
use crate::protocol::{Answer, Request, receive, send};

/// A daemon that crashes is started again after this long, as a service manager would.
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// A starved daemon gets its share of the processor once in this time, as on a host that swaps.
const STARVING_PERIOD: Duration = Duration::from_millis(400);

type Shared = Arc<Mutex<World>>;

pub(super) fn serve(listener: &UnixListener, world: World) -> Result<()> {
    let world = Arc::new(Mutex::new(world));
    let reaped = world.clone();
    thread::spawn(move || reap(&reaped));
    loop {
        let (world, (stream, _)) = (world.clone(), listener.accept()?);
        // A caller that has gone needs no answer.
        thread::spawn(move || drop(handle_connection(&stream, &world)));
    }
}

fn handle_connection(stream: &UnixStream, world: &Shared) -> Result<()> {
    let answer: Answer<Value> =
        answer(receive(stream)?, world).map_err(|error| format!("{error:#}"));
    send(stream, &answer)
}

fn answer(request: Request, shared: &Shared) -> Result<Value> {
    let world = || shared.lock().unwrap();
    Ok(match request {
        Request::Apply { event, leader } => json!(apply(event, leader, shared)?),
        Request::Bytes => json!(world().wan.bytes()),
        Request::Lateness => json!(world().wan.lateness()),
        Request::Processes => json!(world().reports()),
        Request::Crashes => json!(world().crashes),
        Request::Snapshot => json!(world().snapshot()?),
        Request::Init(host) => json!(world().init_of(&host)?.as_raw()),
    })
}

fn apply(event: Event, leader: Option<Peer>, world: &Shared) -> Result<Option<Vec<Peer>>> {
    let lasts = event.for_s.map(Duration::try_from_secs_f64).transpose()?;
    let notice = match event.action {
        Action::Reclaim { notice_s, .. } => Some(Duration::try_from_secs_f64(notice_s)?),
        _ => None,
    };
    let Some((id, victims)) = world.lock().unwrap().apply(&event, leader)? else { return Ok(None) };
    if let Action::Sick { share: Some(share), .. } = event.action {
        let (world, victims) = (world.clone(), victims.clone());
        thread::spawn(move || starve(&world, id, &victims, share));
    }
    if let Some(notice) = notice {
        later(notice, world, move |world| world.end_notice(id));
    }
    if let Some(lasts) = lasts {
        later(lasts, world, move |world| {
            world.log(format_args!("{event} ends"));
            world.undo(id)
        });
    }
    Ok(Some(victims))
}

fn starve(world: &Shared, id: FaultId, victims: &[Peer], share: f64) {
    while world.lock().unwrap().is_in_force(id) {
        for (signal, part) in [(Signal::SIGSTOP, 1.0 - share), (Signal::SIGCONT, share)] {
            world.lock().unwrap().signal_running(victims, signal);
            thread::sleep(STARVING_PERIOD.mul_f64(part));
        }
    }
}

fn reap(shared: &Shared) {
    while let Ok(ended) = waitid(Id::All, WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT) {
        // An event waits for the tools that it runs while it holds the lock, and must find them.
        let mut world = shared.lock().unwrap();
        let (pid, how) = match waitpid(ended.pid(), Some(WaitPidFlag::WNOHANG)) {
            Ok(WaitStatus::Exited(pid, code)) => (pid, format!("exited with code {code}")),
            Ok(WaitStatus::Signaled(pid, signal, _)) => (pid, format!("died of {signal}")),
            _ => continue,
        };
        match world.reap(pid, how) {
            Ok(Some(crashed)) => later(RESTART_DELAY, shared, move |world| world.restart(crashed)),
            Ok(None) => {}
            Err(error) => world.log(format_args!("{error:#}")),
        }
    }
}

fn later(
    delay: Duration,
    world: &Shared,
    change: impl FnOnce(&mut World) -> Result<()> + Send + 'static,
) {
    let world = world.clone();
    thread::spawn(move || {
        thread::sleep(delay);
        let mut world = world.lock().unwrap();
        if let Err(error) = change(&mut world) {
            world.log(format_args!("{error:#}"));
        }
    });
}
