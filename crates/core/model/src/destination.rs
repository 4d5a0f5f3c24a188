//! What a site lets users' programs connect to, such as a licence server.

use std::{
    fmt,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    str::FromStr,
};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// A host's name, an address or a network such as `10.1.0.0/16`, and perhaps `:PORT`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Destination {
    hosts: String,
    /// Any, if none is given.
    port: Option<u16>,
}

impl Destination {
    /// It blocks, to look a name up.
    pub fn includes(&self, address: SocketAddr) -> bool {
        let is_among_hosts = || match self.hosts.parse::<IpNet>() {
            Ok(network) => network.contains(&address.ip()),
            Err(_) => {
                let mut found = (self.hosts.as_str(), 0).to_socket_addrs().into_iter().flatten();
                found.any(|host| host.ip() == address.ip())
            }
        };
        self.port.is_none_or(|port| port == address.port()) && is_among_hosts()
    }
}

impl FromStr for Destination {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_numeric = |it: &str| it.parse::<IpNet>().is_ok() || it.parse::<IpAddr>().is_ok();
        let is_in_name = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
        let parse = || {
            let (hosts, port) = match text.rsplit_once(':') {
                Some((hosts, port)) if !is_numeric(text) => (hosts, Some(port.parse().ok()?)),
                _ => (text, None),
            };
            let hosts = hosts.trim_matches(['[', ']']);
            let is_name = !hosts.is_empty() && hosts.chars().all(is_in_name);
            (is_name || is_numeric(hosts)).then(|| Self { hosts: hosts.into(), port })
        };
        parse().ok_or(format!(
            "`{text}` is not a host or a network, such as licences:27000 or 10.1.0.0/16"
        ))
    }
}

impl TryFrom<String> for Destination {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for Destination {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.port {
            None => write!(f, "{}", self.hosts),
            Some(port) if self.hosts.contains(':') => write!(f, "[{}]:{port}", self.hosts),
            Some(port) => write!(f, "{}:{port}", self.hosts),
        }
    }
}

impl From<Destination> for String {
    fn from(destination: Destination) -> Self {
        destination.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_destination_includes_only_its_hosts_and_its_port() {
        let cases = [
            ("10.1.0.0/16", "10.1.2.3:80", "10.2.0.1:80"),
            ("10.1.0.0/16:443", "10.1.2.3:443", "10.1.2.3:80"),
            ("localhost:27000", "127.0.0.1:27000", "127.0.0.2:27000"),
            ("[fd00::1]:22", "[fd00::1]:22", "[fd00::2]:22"),
            ("fd00::1", "[fd00::1]:22", "[fd00::2]:22"),
        ];
        for (text, inside, outside) in cases {
            let destination: Destination = text.parse().unwrap();
            assert_eq!(destination.to_string(), text);
            assert!(destination.includes(inside.parse().unwrap()), "{text}");
            assert!(!destination.includes(outside.parse().unwrap()), "{text}");
        }
        assert!("https://licences".parse::<Destination>().is_err());
    }
}
