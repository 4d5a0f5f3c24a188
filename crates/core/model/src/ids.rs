//! Names and numbers, each with a type of its own.

use std::{cmp::Ordering, fmt, str::FromStr};

use serde::{Deserialize, Serialize, Serializer};

/// Long enough for a host or user name, and short enough to copy freely.
const NAME_BYTES: usize = 32;

/// A word that is safe in a path, a certificate and a metric's label.
///
/// Names are the keys of most maps. So they are padded with zeros, and compare as integers.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct Name([u8; NAME_BYTES]);

/// A text that is not a valid [`Name`].
#[derive(Debug, thiserror::Error)]
#[error("`{0}` is not a name: use 1 to {NAME_BYTES} letters, digits, `-` or `_`")]
pub struct BadName(String);

impl Name {
    pub fn as_str(&self) -> &str {
        let length = self.0.iter().position(|&byte| byte == 0).unwrap_or(NAME_BYTES);
        str::from_utf8(&self.0[..length]).expect("a name is ASCII")
    }
}

impl Ord for Name {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        for (&own, &others) in self.0.as_chunks().0.iter().zip(other.0.as_chunks().0) {
            if own != others {
                return u64::from_be_bytes(own).cmp(&u64::from_be_bytes(others));
            }
        }
        Ordering::Equal
    }
}

impl PartialOrd for Name {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_newtype_struct("Name", self.as_str())
    }
}

impl FromStr for Name {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let plain = |c: char| c.is_ascii_alphanumeric() || c == '-' || c == '_';
        if !(1..=NAME_BYTES).contains(&text.len()) || !text.chars().all(plain) {
            return Err(BadName(text.to_owned()));
        }
        let mut bytes = [0; NAME_BYTES];
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        Ok(Self(bytes))
    }
}

impl TryFrom<String> for Name {
    type Error = BadName;

    fn try_from(text: String) -> Result<Self, BadName> {
        text.parse()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.as_str())
    }
}

macro_rules! id {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        $(#[$attribute])*
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(&self.0, f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(&self.0, f)
            }
        }

        impl FromStr for $name {
            type Err = <$inner as FromStr>::Err;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

id! {
    /// One cluster of the consortium.
    Site(Name)
}
id! {
    /// A job's place in the order of submission. Never used twice, even by a log that is restored or refounded.
    #[derive(Default)]
    JobId(u64)
}
id! {
    /// One submission of a job, drawn at random by its client. All attempts at it have the same, and
    /// so has the job once it is resumed.
    SubmissionId(u64)
}
id! {
    /// A file's place in its job's list.
    FileId(usize)
}
id! {
    /// One incarnation of a node process: drawn at random at each start.
    NodeId(u64)
}
id! {
    /// A machine. Its nodes share one copy of each broadcast file.
    HostId(u64)
}
id! {
    /// One gateway's leadership over its site. A higher epoch fences all lower ones.
    #[derive(Default)]
    Epoch(u64)
}

/// What a member of the consortium is, as its certificate says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Replica,
    Gateway,
    Node,
    User,
    /// A host that lends its disk, cores and interface to a replica of its site.
    Store,
}

impl Role {
    pub const ALL: [Self; 5] = [Self::Replica, Self::Gateway, Self::Node, Self::User, Self::Store];

    /// Such members are reached by name from every site, and their certificates do not expire.
    pub fn is_on_overlay(self) -> bool {
        matches!(self, Self::Gateway | Self::Replica | Self::Store)
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Replica => "replica",
            Self::Gateway => "gateway",
            Self::Node => "node",
            Self::User => "user",
            Self::Store => "store",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.as_str())
    }
}

/// The member that a certificate names. For gateways and replicas this is also their address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub site: Site,
    pub role: Role,
    pub name: Name,
}

impl Peer {
    pub fn user(self) -> User {
        User { site: self.site, name: self.name }
    }
}

/// A user, as in `ada@bergen`. Each site gives out its own names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct User {
    pub site: Site,
    pub name: Name,
}

impl User {
    pub fn peer(self) -> Peer {
        Peer { site: self.site, role: Role::User, name: self.name }
    }
}

impl FromStr for User {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let UserName { name, site } = text.parse()?;
        Ok(Self { site: site.ok_or_else(|| BadName(text.into()))?, name })
    }
}

impl fmt::Display for User {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&format!("{}@{}", self.name, self.site))
    }
}

impl fmt::Debug for User {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A user as people write one: `ada@bergen`, or `ada` for one of the writer's own site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct UserName {
    pub name: Name,
    pub site: Option<Site>,
}

impl UserName {
    pub fn written_at(self, here: Site) -> User {
        User { site: self.site.unwrap_or(here), name: self.name }
    }
}

impl FromStr for UserName {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let (name, site) =
            text.split_once('@').map_or((text, None), |(name, site)| (name, Some(site)));
        Ok(Self { name: name.parse()?, site: site.map(str::parse).transpose()? })
    }
}

impl TryFrom<String> for UserName {
    type Error = BadName;

    fn try_from(text: String) -> Result<Self, BadName> {
        text.parse()
    }
}

impl From<UserName> for String {
    fn from(user: UserName) -> Self {
        user.site.map_or_else(|| user.name.to_string(), |site| format!("{}@{site}", user.name))
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}/{}", self.site, self.role, self.name)
    }
}

impl fmt::Debug for Peer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A BLAKE3 hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&hex::encode(&self.0[..6]))
    }
}

impl FromStr for Digest {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// Bytes in the replicas' blob store, named by their hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Blob {
    pub digest: Digest,
    pub bytes: u64,
}

impl Blob {
    /// Takes the place of a file that another job has yet to make.
    pub const STAND_IN: Self = Self { digest: Digest([0; 32]), bytes: 0 };
}

/// The version of a membership. It rises with every change. Certificates and invitations bear the
/// version under which they were made, so no clock decides whether one came before a revocation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Version(pub u64);
