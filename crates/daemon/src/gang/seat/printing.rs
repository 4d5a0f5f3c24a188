//! Sends on what a rank prints, in whole lines so that ranks do not cut into each other's.

use std::time::Duration;

use bytes::BytesMut;
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use super::Seat;
use crate::gang::protocol::FromSeat;

/// The start of a line is sent by itself after this long, as for a prompt, or at this length.
const LINE_PATIENCE: Duration = Duration::from_millis(200);
const LONGEST_LINE_BYTES: usize = 64 << 10;

const READ_BYTES: usize = 8 << 10;

/// A process that a rank has left behind in another group is heard for this long, and for this many
/// bytes, which is more than a pipe holds.
const LAST_WORDS: Duration = Duration::from_secs(5);
const LAST_WORDS_BYTES: u64 = 2 << 20;

/// Returns once all that the rank printed before it `ended` is on its way, however slow the hub is.
pub async fn forward(
    seat: &Seat,
    mut source: impl AsyncRead + Unpin,
    is_error: bool,
    ended: &CancellationToken,
) {
    let mut pending = BytesMut::new();
    send_lines(seat, &mut source, &mut pending, is_error, ended).await;
    let mut rest = Vec::new();
    let _ = timeout(LAST_WORDS, source.take(LAST_WORDS_BYTES).read_to_end(&mut rest)).await;
    send_lines(seat, &rest[..], &mut pending, is_error, &CancellationToken::new()).await;
}

/// To the end of `source`, unless told to `stop`, which leaves the start of a line `pending`.
async fn send_lines(
    seat: &Seat,
    mut source: impl AsyncRead + Unpin,
    pending: &mut BytesMut,
    is_error: bool,
    stop: &CancellationToken,
) {
    let mut is_open = true;
    while is_open {
        pending.reserve(READ_BYTES);
        let patience = if pending.is_empty() { Duration::MAX } else { LINE_PATIENCE };
        let read = timeout(patience, source.read_buf(pending));
        let Some(read) = stop.run_until_cancelled(read).await else { return };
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
