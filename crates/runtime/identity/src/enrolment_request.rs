//! What a gateway is asked about membership, and what it answers.

use std::time::Duration;

use gridspan_model::{Name, Peer, Site, membership::MemberPattern};
use serde::{Deserialize, Serialize};

use crate::{Invitation, invitation::JoinRequest};

/// A member's request to a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EnrolmentRequest {
    /// The new certificate is for the same key, so it is of use only to the old one's holder.
    Renew {
        certificate: String,
    },
    Amend(Amendment),
    /// A membership with something that the gateway lacks.
    Publish(String),
    /// Has the gateway ask that site's gateways for all that they have decided so far.
    CatchUp(Site),
}

/// What a caller without a certificate may ask.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Application {
    Join(Box<JoinRequest>),
    /// A charter that may be new, and the certificate of a gateway that is about to start, which is
    /// told whether it would be welcome. That gateway's record may follow the charter.
    Announce {
        charter: String,
        certificate: Option<String>,
    },
}

/// An operator's order. The site's own gateway carries it out if it may, and otherwise the root.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Amendment {
    Invite {
        site: Site,
        invitee: Invitee,
        valid_for: Duration,
    },
    /// Voids certificates. A gateway or a replica stays listed, and can be invited again.
    Revoke(MemberPattern),
    Drain {
        site: Site,
        draining: bool,
    },
    /// Stops a replica, a store host or a gateway's cache from counting. It keeps its
    /// certificate, so that the others can still copy from it.
    Retire(Peer),
    /// Takes a site, a gateway or a replica off the list.
    Dismiss(MemberPattern),
    /// Lets the retired gateways among these count again.
    Reinstate(MemberPattern),
    /// Says that the gateway's successor gets an invitation that lasts so long.
    ExpectSuccessor(Peer, Duration),
}

/// Who may redeem an invitation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Invitee {
    /// Without addresses, a gateway that is listed already.
    Gateway {
        name: Name,
        addresses: Option<(String, Option<String>)>,
    },
    Replica(Name),
    /// Any number of hosts, each of which says its own name.
    Nodes,
    /// `existing` vouches that whoever has had the name so far is the same person.
    User {
        name: Name,
        existing: bool,
    },
    Store(Name),
}

/// A gateway's answer to a request that it has accepted.
#[derive(Debug, Serialize, Deserialize)]
pub enum EnrolmentResponse {
    Certified {
        root: String,
        certificate: String,
        membership: String,
        /// The lines of the gateway's `gridspan.toml` that are meant for this member.
        settings: String,
    },
    Invited(Box<Invitation>),
    Amended {
        membership: String,
    },
    Noted,
    /// With those of the site's gateways that did not answer.
    CaughtUp(Vec<Peer>),
}

/// Why an enrolment request failed.
#[derive(Debug, Serialize, Deserialize)]
pub enum EnrolmentError {
    Refused(String),
    /// Nothing was decided, or the answer was lost. Asking again may help.
    Unavailable(String),
}

/// The reply to an [`EnrolmentRequest`].
pub type EnrolmentResult = Result<EnrolmentResponse, EnrolmentError>;

#[cfg(test)]
gridspan_schema::keep!(enrolment, Sent: EnrolmentRequest, Application, EnrolmentResult);
