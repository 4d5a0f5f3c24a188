//! Which of a site's gateways reads an object.
//!
//! Any does. But one of them scans its trace headers, which takes all its bytes from the store, and
//! keeps a copy. Its chunks are then read there, so that the store sends each byte once.

use gridspan_inputs::assembled::sources;
use gridspan_model::{
    Peer,
    job::{SiteFile, Slab, is_object},
};
use gridspan_protocol::{call::Machine, client_api::HostQuery};

use super::{Context, peers::ask_host};

/// Gateways that reach each other choose the same one, and each is chosen for as many objects.
pub fn scanner_of(context: &Context, object: &SiteFile) -> Peer {
    let rank =
        |gateway: &Peer| *blake3::hash(format!("{gateway} {}", object.stamp).as_bytes()).as_bytes();
    let all = context.partners().into_iter().chain([context.fabric.peer()]);
    all.max_by_key(rank).expect("this gateway is one")
}

/// The gateway that has a copy, if the file is an object and one has.
pub async fn copy_holder(context: &Context, file: &SiteFile) -> Option<Peer> {
    let me = context.fabric.peer();
    if !is_object(&file.path) || Slab::at(&file.path).is_some() {
        return None;
    }
    if sources().has_copy(file) {
        return Some(me);
    }
    let scanner = Some(scanner_of(context, file)).filter(|&scanner| scanner != me)?;
    let asking = ask_host(context, Machine::Gateway(scanner), HostQuery::HasCopy(file.clone()));
    Box::pin(asking).await.unwrap_or(false).then_some(scanner)
}
