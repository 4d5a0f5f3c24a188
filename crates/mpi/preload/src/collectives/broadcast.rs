//! Cost: one message from the root to its leader, and then that of [`share`].

use super::share::{Part, Payload, Ring, share};
use crate::{buffer::Buffer, call::Call, intra_site::LEADER};

pub fn broadcast(call: &Call, buffer: Buffer) {
    let root = call.claim.signature.root.expect("a broadcast has a root");
    let position = call.communicator.positions[root as usize];
    let parts = [Part { site_index: position.site_index, range: 0..buffer.bytes() }];
    if call.communicator.me == root {
        let bytes = buffer.read();
        if position.index != LEADER {
            call.intra_site.send(LEADER, &bytes);
        }
        return share(call, Payload::Known(&bytes), &parts, Ring::default());
    }
    if call.inter_site.as_ref().is_some_and(|inter_site| inter_site.me == position.site_index) {
        let bytes = call.intra_site.receive(position.index);
        call.check_length(root, bytes.len() as u64, buffer.bytes());
        share(call, Payload::Known(&bytes), &parts, Ring::default());
        return buffer.write(&bytes);
    }
    let mut target = buffer.target();
    share(call, Payload::Growing(target.bytes()), &parts, Ring::default());
    target.finish();
}
