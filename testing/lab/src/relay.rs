//! Lets a program outside the lab act as a user of its first site. A program with several threads,
//! such as a notebook's, cannot join the lab's namespaces, so ports of this machine's loopback
//! address are forwarded to the site's gateways. Those still demand the user's certificate.

use std::{
    io,
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    path::PathBuf,
    thread,
};

use anyhow::{Context, Result};
use gridspan_model::UserName;
use gridspan_model::{Role, Site};
use serde::Serialize;

use crate::{EntryMode, Lab, enter::join, homes};

/// What a client outside the lab needs.
#[derive(Serialize)]
pub struct Relay {
    /// The user's home.
    pub home: PathBuf,
    /// One forwarded port for each of the first site's gateways.
    pub gateways: Vec<SocketAddr>,
    /// In the topology's order.
    pub sites: Vec<Site>,
}

/// Forwards the ports for as long as this process lives. It moves to the network of the site's login
/// host for good, and must have a single thread.
pub fn relay(lab: &Lab, user: UserName) -> Result<Relay> {
    let sites = Vec::from_iter(lab.options().sites());
    let site = *sites.first().context("the topology has no site")?;
    homes::admit(lab.folder(), lab.options(), site, user)?;
    // A socket stays in the network in which it was made, so these listen outside the lab.
    let (mut ports, mut gateways) = (Vec::new(), Vec::new());
    for host in lab.options().hosts_at(site).iter().filter(|host| host.role == Role::Gateway) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        gateways.push(listener.local_addr()?);
        ports.push((listener, host.gateway_address()));
    }
    join(lab, lab.options().host(site, None)?, EntryMode::NetworkOnly)?;
    for (listener, gateway) in ports {
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let gateway = gateway.clone();
                // A client whose connection fails tries another gateway.
                thread::spawn(move || drop(forward(&client, &gateway)));
            }
        });
    }
    Ok(Relay { home: lab.folder().user_home(site, user), gateways, sites })
}

fn forward(client: &TcpStream, gateway: &str) -> io::Result<()> {
    let gateway = TcpStream::connect(gateway)?;
    client.set_nodelay(true)?;
    gateway.set_nodelay(true)?;
    let copy = |mut from: &TcpStream, mut to: &TcpStream| {
        let how = io::copy(&mut from, &mut to).map_or(Shutdown::Both, |_| Shutdown::Write);
        let _ = to.shutdown(how);
    };
    thread::scope(|scope| {
        scope.spawn(|| copy(client, &gateway));
        copy(&gateway, client);
    });
    Ok(())
}
