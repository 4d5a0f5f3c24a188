//! Keeps the public messages and answers compatible. Private ones have a test beside their types.

use gridspan_catalog::message::Message;
use gridspan_collective::broadcast::{Message as BroadcastMessage, Piece};
use gridspan_model::{
    ChunkSet, Network,
    base::{Answer, Refusal},
};
use gridspan_protocol::{
    cache::{
        Assignment, Change as CacheChange, DiskUsage, Offer, Room, SiteUsage, Staged, Staging,
    },
    call::{Arrival, Call, Carriage, Location},
    client_api::{ApiError, ApiRequest, HostListing, Inspected, KeptWork, Preview},
    gang::{BlockCall, InputBlock, Printed},
    health::{Health, Overview},
    message::{FromNode, ToNode},
    request::Response,
};
use gridspan_site::gateway::{SourceFault, UploadFault};

gridspan_schema::keep!(messages, Sent: Message, ToNode, FromNode, Call, ApiRequest, BroadcastMessage, InputBlock, BlockCall);

gridspan_schema::keep!(answers, Sent:
    gridspan_protocol::reads::Present,
    Response, ApiError, Inspected, KeptWork, Preview, HostListing, Location, Arrival, Carriage, SourceFault, UploadFault,
    Health, Overview, Printed, Network, ChunkSet, Piece, Room, SiteUsage, DiskUsage, Offer, Staging,
    Staged, Assignment, Answer, Refusal,
);

gridspan_schema::keep!(cache_index, Free: CacheChange);
