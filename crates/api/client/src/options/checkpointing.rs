//! The options that have kernels take checkpoints within their chunks.

use gridspan_model::job::Checkpointing;

use super::{JobOptions, job::one, values};
use crate::Error;

/// Those that a program may catch, and that neither a fault nor a child's end raises.
const SIGNALS: [(&str, i32); 9] = [
    ("USR1", libc::SIGUSR1),
    ("USR2", libc::SIGUSR2),
    ("TERM", libc::SIGTERM),
    ("INT", libc::SIGINT),
    ("HUP", libc::SIGHUP),
    ("QUIT", libc::SIGQUIT),
    ("ALRM", libc::SIGALRM),
    ("URG", libc::SIGURG),
    ("WINCH", libc::SIGWINCH),
];

pub(super) fn checkpointing(options: &JobOptions) -> Result<Option<Checkpointing>, Error> {
    let name = options.checkpoint_signal.as_deref();
    let every = options.checkpoint_every.as_deref();
    if name.is_none() && every.is_none() {
        return Ok(None);
    }
    if options.has_ranks() {
        let why = "--nodes: a kernel with several nodes or ranks cannot have --checkpoint-signal or --checkpoint-every";
        return Err(Error::Invalid(why.into()));
    }
    Ok(Some(Checkpointing {
        signal: one("--checkpoint-signal", name.unwrap_or("USR1"), signal)?,
        every: every.map(|time| one("--checkpoint-every", time, values::duration)).transpose()?,
    }))
}

fn signal(text: &str) -> Result<i32, String> {
    let text = text.to_ascii_uppercase();
    let wanted = text.strip_prefix("SIG").unwrap_or(&text);
    let found = SIGNALS.iter().find(|(name, _)| *name == wanted).map(|&(_, number)| number);
    found.ok_or_else(|| format!("use one of {}", SIGNALS.map(|(name, _)| name).join(", ")))
}
