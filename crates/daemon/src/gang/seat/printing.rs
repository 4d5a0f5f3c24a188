//! Sends on what a rank prints, in whole lines so that ranks do not cut into each other's.

use std::time::Duration;

use bytes::BytesMut;
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    time::timeout,
};

use super::Seat;
use crate::gang::protocol::FromSeat;

/// The start of a line is sent by itself after this long, as for a prompt, or at this length.
const LINE_PATIENCE: Duration = Duration::from_millis(200);
const LONGEST_LINE_BYTES: usize = 64 << 10;

const READ_BYTES: usize = 8 << 10;

pub async fn forward(seat: &Seat, mut source: impl AsyncRead + Unpin, is_error: bool) {
    let (mut pending, mut is_open) = (BytesMut::new(), true);
    while is_open {
        pending.reserve(READ_BYTES);
        let patience = if pending.is_empty() { Duration::MAX } else { LINE_PATIENCE };
        let read = timeout(patience, source.read_buf(&mut pending)).await;
        // A terminal ends with an error where a pipe ends with nothing.
        is_open = !matches!(read, Ok(Ok(0) | Err(_)));
        let whole_lines = pending.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
        let may_grow = is_open && read.is_ok() && pending.len() - whole_lines < LONGEST_LINE_BYTES;
        let bytes = pending.split_to(if may_grow { whole_lines } else { pending.len() }).freeze();
        if !bytes.is_empty() {
            seat.say(FromSeat::Printed { is_error, bytes }).await;
        }
    }
}
