//! Stands in for the nodes, so that ranks started by a stock `mpirun` can reach each other.
//!
//! `loopback NAME a,a,b,c [reproducible]` serves rank `R` at `GRIDSPAN_RANK_SOCKET=NAME-R`.

use std::{
    io,
    net::{Ipv4Addr, Shutdown},
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixListener, UnixStream},
    },
    sync::{Mutex, mpsc},
    thread,
};

use gridspan_model::{JobId, Network, Site};
use gridspan_rank::{
    Arrival, Incarnation, World,
    protocol::{Request, read, write},
};

type Inbox = (mpsc::Sender<(Arrival, UnixStream)>, Mutex<mpsc::Receiver<(Arrival, UnixStream)>>);

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let placed: Vec<Site> = arguments[2].split(',').map(|site| site.parse().unwrap()).collect();
    let mut sites = placed.clone();
    sites.sort();
    sites.dedup();
    let world = World {
        job: JobId(1),
        incarnation: Incarnation(0),
        rank: 0,
        reproducible: arguments.len() > 3,
        site_of: placed.iter().map(|site| sites.binary_search(site).unwrap() as u16).collect(),
        addresses: vec![Ipv4Addr::LOCALHOST; placed.len()],
        sites,
    };
    let channels = placed.iter().map(|_| mpsc::channel());
    let inboxes = &*Vec::leak(channels.map(|(to, from)| (to, Mutex::new(from))).collect());
    thread::scope(|scope| {
        for rank in 0..placed.len() as u32 {
            let name = SocketAddr::from_abstract_name(format!("{}-{rank}", arguments[1])).unwrap();
            let (listener, world) = (UnixListener::bind_addr(&name).unwrap(), &world);
            scope.spawn(move || {
                for stream in listener.incoming().flatten() {
                    scope.spawn(move || serve(stream, World { rank, ..world.clone() }, inboxes));
                }
            });
        }
    });
}

fn serve(stream: UnixStream, world: World, inboxes: &[Inbox]) -> io::Result<()> {
    match read(&stream)? {
        Request::World => write(&stream, &world),
        Request::Network => write(&stream, &Network::default()),
        Request::Open { to, tag, .. } => {
            let arrival = Arrival { from: world.rank, tag };
            inboxes[to as usize].0.send((arrival, stream)).map_err(io::Error::other)
        }
        Request::Accept => {
            let (arrival, other) = inboxes[world.rank as usize].1.lock().unwrap().recv().unwrap();
            write(&stream, &arrival)?;
            let pump = |mut from: &UnixStream, mut to: &UnixStream| {
                let _ = io::copy(&mut from, &mut to);
                to.shutdown(Shutdown::Write)
            };
            thread::scope(|scope| {
                scope.spawn(|| pump(&stream, &other));
                pump(&other, &stream)
            })
        }
        Request::Connect(_) => write(&stream, &None::<()>),
        Request::Listening(_) | Request::Checkpoint(_) => write(&stream, &()),
        Request::Abort(_) | Request::Desk => Ok(()),
    }
}
