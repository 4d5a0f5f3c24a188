//! How members come and go.
//!
//! Each site governs itself. Its gateways are its **issuers**: they certify its replicas, nodes and
//! users, revoke them, and drain the site, with no other site's help. The consortium's **root** key
//! is kept offline, and says which sites, gateways and replicas there are. What either decides goes
//! into the signed [membership](gridspan_model::membership), which spreads from gateway to gateway
//! and on to replicas and nodes.
//!
//! | module | job |
//! | --- | --- |
//! | `invitation`, `enrolment_request` | what is handed over, asked and answered |
//! | `consortium` | the file that describes a consortium, and each site's secret |
//! | `root`, `issuer` | what the root and a gateway decide and sign; no network |
//! | `enrolment`, `networks` | a gateway's service, and where its callers may be |
//! | `member`, `follow`, `changes` | every member's side: joining, renewing and following changes |
//! | `admission` | what lets a replica's joining be interrupted, and given again |
//! | `locate` | at which site a user is working |

mod admission;
mod changes;
mod consortium;
mod enrolment;
mod enrolment_request;
mod follow;
mod invitation;
mod issuer;
mod locate;
mod member;
mod networks;
mod root;

pub use consortium::{Consortium, ListedMember, SiteSecret, parse_addresses};
pub use enrolment::{EnrolmentService, doubt_root};
pub use enrolment_request::{Amendment, Invitee};
#[cfg(feature = "fuzzing")]
pub use enrolment_request::{EnrolmentRequest, EnrolmentResult};
pub use follow::follow_membership;
pub use invitation::{Invitation, PREFIX as INVITATION_PREFIX};
pub use issuer::{check_root, choose_root, is_own_affair};
pub use locate::local_site;
pub use member::{
    announce, call_gateway, catch_up, dial_gateway, introduce, join, publish, refresh_membership,
    refresh_membership_through, renew, request_amendment,
};
pub use root::{Root, first_charter, on_first_roots_word};

const NO_MEMBERSHIP: &str = "this home has no membership.toml: `gridspan up` or `join` makes one";

fn wall_clock() -> std::time::Duration {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
