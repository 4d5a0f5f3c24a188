//! Keeps the calling thread, and all that it starts, from changing files outside some folders.
//!
//! Unlike Landlock, this also tells what was refused. It guards against accidents, and not against a
//! program that means harm.

use std::{
    io,
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
};

use rustix::io::Errno;

use super::{
    Isolation,
    seccomp::{self, Answer, Call, Filter},
    spared::{Change, Target, real_path, targets},
};

/// `writable` are real paths. `note` is given each file whose bytes a refused call could have
/// destroyed, or the folder of such files. Fails if this host cannot pass calls on, or if a sandbox has them already.
pub fn write_only_in(
    writable: Vec<PathBuf>,
    note: impl Fn(&Path) + Send + 'static,
) -> io::Result<()> {
    if !seccomp::is_available(Isolation::None) {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let (sender, receiver) = mpsc::channel();
    // It starts before the filter is installed, which therefore does not bind it.
    thread::Builder::new().name("read-only".into()).spawn(move || {
        let Ok(calls) = receiver.recv() else { return };
        while let Some(call) = Call::receive(&calls) {
            let judged = targets(&call).try_for_each(|target| judge(target, &writable, &note));
            call.answer(judged.map(|()| Answer::Proceeds));
        }
    })?;
    let calls = seccomp::install(Filter { spares: true, ..Filter::default() });
    sender.send(calls.map_err(io::Error::other)?).map_err(io::Error::other)
}

fn judge(target: Target, writable: &[PathBuf], note: impl Fn(&Path)) -> Result<(), Errno> {
    let path = match &target.path {
        Err(Errno::NOENT | Errno::FAULT) => None,
        Err(error) => return Err(*error),
        Ok(path) => real_path(path, target.change),
    };
    let Some(path) = path else { return Ok(()) };
    let there = path.symlink_metadata().ok();
    if writable.iter().any(|folder| path.starts_with(folder))
        || there.as_ref().is_some_and(|about| target.change.cannot_harm(about))
    {
        return Ok(());
    }
    if target.change != Change::Makes && !target.appends() {
        note(&path);
    } else if target.flags & libc::O_EXCL != 0 {
        // It may be a draft, which would have been renamed over any file beside it.
        path.parent().into_iter().for_each(note);
    }
    Err(if there.is_none() && target.change == Change::Removes {
        Errno::NOENT
    } else {
        Errno::ACCESS
    })
}
