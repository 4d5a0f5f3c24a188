//! A rank's streams. They are served in the background, so that the wide area stays busy while
//! the rank works within its site, and a sender need not wait for its bytes to leave.
//!
//! No queue here has a bound of its own: each collective keeps to a window, and a site runs only a
//! few calls ahead of the others.

use std::{
    collections::HashMap,
    io,
    net::Ipv4Addr,
    os::unix::net::UnixStream,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use gridspan_rank::{Incarnation, Listener, Node, Rank, World};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, BufWriter},
    runtime,
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
};

use super::{
    direct::{self, DirectListener},
    frame::{Frame, Header, Lane},
    mailbox::Mailbox,
    nap,
};
use crate::{
    call::{CallId, Claim},
    process::{self, Process},
    requests::background,
    vendor,
};

type Message = (Header, Bytes);

/// A rank's streams to and from ranks at other sites, and in a non-blocking call those
/// to its neighbours at this site.
pub struct Transport {
    node: Node,
    runtime: runtime::Handle,
    pub inbox: Arc<Inbox>,
    outboxes: Mutex<HashMap<(Rank, Lane), UnboundedSender<Message>>>,
}

/// Where the frames of all streams arrive.
pub struct Inbox {
    incarnation: Incarnation,
    mailbox: Mutex<Mailbox>,
    /// A frame wakes only the threads whose calls share its call's place here.
    changed: [Condvar; 64],
}

impl Transport {
    pub fn start(node: Node, world: &World) -> io::Result<Self> {
        let (incarnation, address) = (world.incarnation, world.addresses[world.rank as usize]);
        let streams = runtime::Builder::new_current_thread().enable_all().build()?;
        let runtime = streams.handle().clone();
        let inbox = Arc::new(Inbox::new(incarnation));
        let (listener, handle, shared) = (node.listen()?, runtime.clone(), inbox.clone());
        let named = |name: &str| thread::Builder::new().name(name.to_owned());
        named("gridspan-wan").spawn(move || streams.block_on(std::future::pending::<()>()))?;
        named("gridspan-accept").spawn(move || accept(listener, address, &handle, &shared))?;
        Ok(Self { node, runtime, inbox, outboxes: Mutex::default() })
    }

    pub fn send(&self, to: Rank, lane: Lane, header: Header, body: Bytes) {
        let mut outboxes = self.outboxes.lock().expect("a panic aborts");
        let outbox = outboxes.entry((to, lane)).or_insert_with(|| self.connect(to, lane));
        // If that rank has gone, the job is about to be halted.
        let _ = outbox.send((header, body));
    }

    /// The first thing that `find` finds in the mailbox for `call`. MPI progresses meanwhile.
    pub fn wait<T>(
        &self,
        process: &Process,
        call: CallId,
        mut find: impl FnMut(&mut Mailbox) -> Option<T>,
    ) -> T {
        let start = Instant::now();
        loop {
            let timeout = if background::is_this_thread() { Duration::MAX } else { nap(start) };
            match self.inbox.watch(call, timeout, &mut find) {
                Some(found) => return found,
                None => vendor::progress(process),
            }
        }
    }

    fn connect(&self, to: Rank, lane: Lane) -> UnboundedSender<Message> {
        let (priority, route) = lane.service();
        let stream = (self.node.open(to, lane as u64, priority, route))
            .unwrap_or_else(|error| process::stop(&format!("no stream to rank {to}: {error}")));
        let (outbox, messages) = unbounded_channel();
        self.runtime.spawn(async move {
            let mut stream = asynchronous(stream)?;
            if lane == Lane::Local
                && let Some(direct) = direct::connect(&mut stream).await
            {
                drop(stream);
                return write(direct, messages).await;
            }
            write(stream, messages).await
        });
        outbox
    }
}

impl Inbox {
    fn new(incarnation: Incarnation) -> Self {
        Self { incarnation, mailbox: Mutex::default(), changed: [const { Condvar::new() }; 64] }
    }

    /// This site enters a call. It may be the last to do so, which a later call's thread waits for.
    pub fn open(&self, claim: Claim, others: usize) {
        self.mailbox().open(claim, others);
        self.changed(claim.call).notify_all();
    }

    /// The first thing that `find` finds in the mailbox for `call` within `timeout`.
    pub fn watch<T>(
        &self,
        call: CallId,
        timeout: Duration,
        mut find: impl FnMut(&mut Mailbox) -> Option<T>,
    ) -> Option<T> {
        let mut found = None;
        drop(self.changed(call).wait_timeout_while(self.mailbox(), timeout, |mailbox| {
            found = find(mailbox);
            found.is_none()
        }));
        found
    }

    fn changed(&self, call: CallId) -> &Condvar {
        &self.changed[(call.communicator.0 ^ call.number) as usize % self.changed.len()]
    }

    pub fn mailbox(&self) -> MutexGuard<'_, Mailbox> {
        self.mailbox.lock().expect("a panic aborts")
    }
}

fn accept(
    mut listener: Listener,
    address: Ipv4Addr,
    runtime: &runtime::Handle,
    inbox: &Arc<Inbox>,
) {
    let (_context, mut direct) = (runtime.enter(), None);
    loop {
        match listener.accept() {
            Ok((arrival, stream)) => {
                if arrival.tag == Lane::Local as u64 {
                    direct
                        .get_or_insert_with(|| DirectListener::open(address, inbox.clone()))
                        .tell(&stream);
                }
                let inbox = inbox.clone();
                runtime.spawn(async move { read(asynchronous(stream)?, inbox).await });
            }
            Err(error) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) => {
                process::stop(&format!("cannot accept a stream from another site: {error}"))
            }
            // The node has gone, which is no fault of the program's. The job will be halted.
            Err(_) => return,
        }
    }
}

pub async fn read(stream: impl AsyncRead + Unpin, inbox: Arc<Inbox>) -> io::Result<()> {
    let mut stream = BufReader::new(stream);
    #[cfg(feature = "planted")]
    let mut plant = super::planted::StaleMessage::from_environment();
    loop {
        let frame = match Frame::read(&mut stream).await {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                process::stop(&format!("another rank sent a garbled message: {error}"))
            }
            read => read?,
        };
        #[cfg(feature = "planted")]
        let frame = plant.swap(frame);
        let call = frame.header.claim.call;
        if call.incarnation == inbox.incarnation {
            inbox.mailbox().deliver(frame);
            inbox.changed(call).notify_all();
        }
    }
}

async fn write(
    stream: impl AsyncWrite + Unpin,
    mut messages: UnboundedReceiver<Message>,
) -> io::Result<()> {
    let mut stream = BufWriter::new(stream);
    while let Some((header, body)) = messages.recv().await {
        Frame::write(&mut stream, &header, &body).await?;
        if messages.is_empty() {
            stream.flush().await?;
        }
    }
    Ok(())
}

fn asynchronous(stream: UnixStream) -> io::Result<tokio::net::UnixStream> {
    stream.set_nonblocking(true)?;
    tokio::net::UnixStream::from_std(stream)
}

#[cfg(test)]
mod tests {
    use super::{super::Topic, *};
    use crate::{
        call::{Kind, Signature},
        communicator::CommunicatorId,
    };

    #[test]
    fn a_thread_that_waits_for_all_sites_wakes_when_its_own_is_the_last_to_enter() {
        let incarnation = Incarnation(0);
        let call = CallId { incarnation, communicator: CommunicatorId::WORLD, number: 0 };
        let signature = Signature { kind: Kind::Barrier, root: None, bytes: None, counts: 0 };
        let (inbox, claim) =
            (Arc::new(Inbox::new(incarnation)), Claim { call, rank: 0, signature });
        let header = Header { claim, site_index: 1, topic: Topic::Opening };
        inbox.mailbox().deliver(Frame { header, body: Vec::new() });
        let ((looked, looks), waiting) = (std::sync::mpsc::channel(), inbox.clone());
        thread::spawn(move || {
            waiting.watch(call, Duration::MAX, |mailbox| {
                looked.send(mailbox.all_entered(call)).unwrap();
                mailbox.all_entered(call).then_some(())
            })
        });
        assert_eq!(looks.recv(), Ok(false));
        inbox.open(claim, 1);
        while !looks.recv_timeout(Duration::from_secs(60)).expect("it was not woken") {}
    }
}
