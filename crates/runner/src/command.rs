//! A kernel's command line and environment.

use std::{
    env,
    ffi::OsString,
    fs, io,
    os::fd::{AsRawFd, OwnedFd},
    path::{Path, PathBuf},
    time::Duration,
};

use gridspan_model::job::Program;
use rustix::{
    fs::{Mode, OFlags},
    process::{Resource, Rlimit, getrlimit, setrlimit},
};
use tokio::{net::unix::pipe, process::Command};

use crate::{Error, Runner, Setup, fence, process::Process, warden};

/// A program that has just arrived is busy until children forked meanwhile have closed it.
const BUSY_RETRIES: u32 = 100;
const BUSY_PAUSE: Duration = Duration::from_millis(10);

impl Runner {
    /// `connect` gives the kernel its standard input, and perhaps its standard output.
    pub(crate) async fn start(
        &self,
        connect: impl FnOnce(&mut Command) -> io::Result<()>,
    ) -> Result<Process, Error> {
        let folder = tempfile::Builder::new().prefix("kernel-").tempdir_in(&self.setup.scratch)?;
        let (stderr, writer) = io::pipe()?;
        let mut command = self.setup.command(folder.path())?;
        command.stdout(writer.try_clone()?).stderr(writer);
        connect(&mut command)?;
        warden::guard(command.as_std_mut());
        confine(&mut command, self.fence.as_ref());
        let child = spawn(&mut command).await?;
        Ok(Process::new(child, pipe::Receiver::from_owned_fd(stderr.into())?, folder))
    }
}

impl Setup {
    fn command(&self, folder: &Path) -> Result<Command, Error> {
        let mut command = Command::new(match &self.kernel.program {
            Program::Installed(name) => Path::new(name),
            Program::Sent(name) => self.file(name).ok_or_else(|| {
                Error::Kernel(format!("the job has no file `{name}` to run as its kernel"))
            })?,
        });
        command.args(self.kernel.arguments.iter().map(|argument| self.substitute(argument)));
        command.current_dir(folder).env_clear();
        command.envs(env::var_os("PATH").map(|path| ("PATH", path)));
        command.env("HOME", folder).env("TMPDIR", folder);
        if let Some(file) = &self.environment_file {
            command.envs(fs::read_to_string(file)?.lines().filter_map(|line| line.split_once('=')));
        }
        command.envs(self.kernel.environment.iter().cloned());
        command.env("GRIDSPAN_CHUNKS", self.chunks.to_string());
        command.env("GRIDSPAN_SITE", self.site.to_string());
        Ok(command)
    }

    fn file(&self, name: &str) -> Option<&PathBuf> {
        self.files.iter().find(|(known, _)| known == name).map(|(_, path)| path)
    }

    /// Braces around anything but a file's name stay, as in an `awk` or shell program.
    fn substitute(&self, argument: &str) -> OsString {
        let mut pieces = argument.split('{');
        let mut result = OsString::from(pieces.next().unwrap_or_default());
        for piece in pieces {
            match piece.split_once('}').and_then(|(name, rest)| Some((self.file(name)?, rest))) {
                Some((path, rest)) => result.extend([path.as_os_str(), rest.as_ref()]),
                None => result.extend(["{", piece].map(OsString::from)),
            }
        }
        result
    }
}

/// No core files, no more data than the machine has memory, and first to go when that runs out.
fn confine(command: &mut Command, ruleset: Option<&OwnedFd>) {
    let ruleset = ruleset.map(AsRawFd::as_raw_fd);
    // SAFETY: `sysconf` only reads.
    let memory = unsafe { libc::sysconf(libc::_SC_PHYS_PAGES) * libc::sysconf(libc::_SC_PAGESIZE) };
    let limits = [(Resource::Core, 0), (Resource::Data, memory as u64)];
    // SAFETY: only system calls, on memory that the closure owns. The runner keeps the ruleset open.
    unsafe {
        command.pre_exec(move || {
            for (resource, most) in limits {
                let most = Some(most.min(getrlimit(resource).current.unwrap_or(u64::MAX)));
                let _ = setrlimit(resource, Rlimit { current: most, maximum: most });
            }
            let flags = OFlags::WRONLY | OFlags::CLOEXEC;
            if let Ok(score) = rustix::fs::open(c"/proc/self/oom_score_adj", flags, Mode::empty()) {
                let _ = rustix::io::write(score, b"500");
            }
            ruleset.map_or(Ok(()), fence::enter)
        });
    }
}

async fn spawn(command: &mut Command) -> Result<tokio::process::Child, Error> {
    let mut retries = 0..BUSY_RETRIES;
    loop {
        let error = match command.spawn() {
            Ok(child) => return Ok(child),
            Err(error) => error,
        };
        match error.raw_os_error() {
            Some(libc::ETXTBSY) if retries.next().is_some() => tokio::time::sleep(BUSY_PAUSE).await,
            Some(libc::EAGAIN | libc::ENOMEM | libc::EMFILE | libc::ENFILE) => Err(error)?,
            _ => {
                let program = command.as_std().get_program().display();
                return Err(Error::Kernel(format!("cannot start `{program}`: {error}")));
            }
        }
    }
}
