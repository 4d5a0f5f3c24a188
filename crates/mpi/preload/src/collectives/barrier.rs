//! Cost: one wide-area step, on the routes of least delay. The call's opening is the barrier.

use bytes::Bytes;
use gridspan_collective::descent::Descent;

use crate::call::Call;

pub fn barrier(call: &Call) {
    let descent = Descent::new(call.intra_site.size, 0);
    match &call.inter_site {
        Some(inter_site) => {
            inter_site.wait_for_all();
            call.intra_site.pass_down(descent, Bytes::new()).finish();
        }
        None => drop(call.intra_site.receive_down(descent)),
    }
}
