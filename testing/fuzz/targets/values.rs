//! Every kind of value that is read from a stream. An input is a type's name, a space and the
//! bytes, so the samples in `packaging/schemas` serve as seeds.
#![no_main]

#[allow(dead_code)]
#[path = "../../../crates/mpi/gang/src/folder_protocol.rs"]
mod folder_protocol;
#[allow(dead_code)]
#[path = "../../../crates/mpi/gang/src/protocol.rs"]
mod gang;

use std::fmt::Debug;

use gridspan_catalog::{Catalog, Command, message::Message};
use gridspan_collective::broadcast::Piece;
use gridspan_identity::{EnrolmentRequest, EnrolmentResult, Invitation};
use gridspan_model::{ChunkSet, Network, base, codec, folder::*, membership::Membership};
use gridspan_protocol::{
    cache,
    call::{self, Call},
    client_api::{ApiError, ApiRequest, HostListing, Inspected, KeptWork, Preview},
    gang::{BlockCall, InputBlock, Printed, Receipt, Written, WrittenRange},
    health::{Health, Overview},
    message::{FromNode, ToNode},
    request::Response,
    thumbnail::{Grid, Sampler},
};
use gridspan_rank::protocol as rank;
use gridspan_site::gateway::{SourceFault, UploadFault};
use gridspan_transport::wire;
use serde::{Serialize, de::DeserializeOwned};

/// What was read may be logged and passed on.
fn read<T: DeserializeOwned + Serialize + Debug>(input: &[u8]) {
    let _ = futures::executor::block_on(wire::read::<T>(&mut &*input));
    let _ = rank::read::<T>(input);
    if let Ok(value) = wire::decode::<T>(input) {
        drop(format!("{value:?}"));
        // A command to raise the version is written so that only that version can read it.
        if let Err(codec::Error::Malformed(why)) = codec::decode::<T>(&codec::encode(&value)) {
            panic!("what was read cannot be read again: {why}");
        }
    }
}

fn thumbnail(input: &[u8]) {
    if let Some(mut sampler) = wire::decode::<Grid>(input).ok().and_then(Sampler::new) {
        while let Some(offset) = sampler.wanted().filter(|_| sampler.kept.len() < 256) {
            sampler.take(offset, &[0]);
        }
    }
}

/// A file of what ranks printed, from a position that the user chooses.
fn printed(input: &[u8]) {
    let Ok((position, file)) = postcard::take_from_bytes::<u64>(input) else { return };
    let read_at = |buffer: &mut [u8], at: u64| {
        let bytes = file.get(at as usize..).and_then(|it| it.get(..buffer.len()));
        bytes.map(|it| buffer.copy_from_slice(it)).ok_or(())
    };
    let _ =
        Printed::decode(position, file.len() as u64, read_at).map(|it| Receipt::decode(&it.bytes));
}

macro_rules! kinds {
    ($($kind:ty),+ $(,)?) => {
        &[("thumbnail", thumbnail), ("printed", printed), $((stringify!($kind), read::<$kind>)),+]
    };
}

type Reader = fn(&[u8]);

#[rustfmt::skip]
const KINDS: &[(&str, Reader)] = kinds![
    Message, Call, ToNode, FromNode, ApiRequest, Response, ApiError, Command, Catalog, Network,
    ChunkSet, Piece, Inspected, KeptWork, Preview, HostListing, Health, Overview, SourceFault,
    UploadFault, call::Arrival, call::Location,
    cache::Room, cache::SiteUsage, cache::DiskUsage, cache::Offer, cache::Staging, cache::Staged,
    cache::Assignment,
    Membership, EnrolmentRequest, EnrolmentResult, Invitation,
    gang::ChannelToProxy, gang::ChannelToLauncher, gang::LaunchSpec, gang::ToRankLauncher,
    gang::FromRankLauncher, gang::Contribution, gang::BlockRead, BlockCall, InputBlock, Printed,
    rank::Request, rank::Arrival, gridspan_rank::World,
    folder_protocol::Request, folder_protocol::ToMount, folder_protocol::FolderCall,
    folder_protocol::Ticket, folder_protocol::FromSequencer, gridspan_folder::Tree,
    base::Query, base::Answer, base::Refusal, ChangeSet, SavedChanges, Written, WrittenRange,
];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut parts = input.splitn(2, |&byte| byte == b' ');
    let (Some(name), Some(bytes)) = (parts.next(), parts.next()) else { return };
    // The empty name stands for all.
    let named = KINDS.iter().filter(|(kind, _)| kind.as_bytes().ends_with(name));
    named.for_each(|(_, read)| read(bytes));
});
