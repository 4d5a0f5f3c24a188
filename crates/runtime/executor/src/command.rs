//! A kernel's command line and environment.

use std::{
    env,
    ffi::{OsStr, OsString},
    fs, io,
    path::{Path, PathBuf},
};

use gridspan_model::{job::Program, software};

use crate::{
    Error, Setup, Slot,
    sandbox::{Command, Sandbox},
    site_variables,
};

/// An image's wrapper shows a kernel no other place to write than its working folder. `--collect` takes no
/// such name there, and nothing in it gets a warning.
const TEMPORARY_IN_IMAGE: &str = ".gridspan-tmp";

type Files = [(String, PathBuf)];

/// A program and its arguments.
type Words = (OsString, Vec<OsString>);

impl Setup {
    pub(crate) fn kernel_words(&self, files: &Files) -> Result<Words, Error> {
        let program = match &self.kernel.program {
            Program::Installed(name) => self.substitute(files, name),
            Program::Sent(name) => self
                .file(files, name)
                .ok_or_else(|| {
                    Error::Kernel(format!("the job has no file `{name}` to run as its kernel"))
                })?
                .into(),
        };
        Ok((
            program,
            self.kernel.arguments.iter().map(|word| self.substitute(files, word)).collect(),
        ))
    }

    pub(crate) fn shell_words(&self, files: &Files, line: &str) -> Words {
        ("sh".into(), vec!["-c".into(), self.substitute(files, line)])
    }

    /// Builds a command with the kernel's environment. Where a variable is set twice, the later value wins.
    /// `files` are the job's, where this kernel finds them. Those in `links` may be replaced.
    pub(crate) fn command(
        &self,
        (program, arguments): Words,
        sandbox: &Sandbox,
        slot: &Slot,
        files: &Files,
        links: Option<&Path>,
    ) -> Result<Command, Error> {
        let folder = &*sandbox.home();
        let mut command = Command::new(program, folder);
        command.arguments.extend(arguments);
        command.takes_usr1 = self.takes_usr1();
        // Who may read a collected file is part of the result, so it must not depend on the node.
        command.umask = self.kernel.collecting.as_ref().map(|_| 0o022);
        command.envs(env::var_os("PATH").map(|path| ("PATH", path)));
        let mut temporary = sandbox.temporary();
        if self.kernel.software == Some(software::Software::Image) {
            temporary = folder.join(TEMPORARY_IN_IMAGE);
            fs::create_dir_all(&temporary)?;
        }
        command.env("HOME", folder).env("TMPDIR", temporary);
        if let Some(file) = &self.environment_file {
            command.envs(site_variables(file).map_err(|error| match error.kind() {
                // To try this node again would not help.
                io::ErrorKind::InvalidData => Error::Kernel(error.to_string()),
                _ => error.into(),
            })?);
        }
        self.require_expected(&command)?;
        command.envs(self.kernel.environment.iter().cloned());
        command.envs(self.chunks.map(|chunks| ("GRIDSPAN_CHUNKS", chunks.to_string())));
        command.env("GRIDSPAN_SITE", self.site.to_string());
        slot.apply(&mut command);
        if let Some(software) = &self.software {
            software.amend(&mut command.environment);
            // A bind of a file would keep showing it after it had been replaced.
            let paths = files.iter().map(|(_, path)| &**path);
            let lasting = paths.filter(|path| links.is_none_or(|it| !path.starts_with(it)));
            let binds: Vec<_> = lasting.chain(links).chain([folder]).collect();
            command.arguments.splice(..0, software.launcher(&binds));
            command.program = command.arguments[0].clone();
        }
        Ok(command)
    }

    pub(crate) fn takes_usr1(&self) -> bool {
        self.kernel.checkpointing.is_some_and(|asked| asked.signal == libc::SIGUSR1)
    }

    /// `command` has the node's own `PATH`.
    fn require_expected(&self, command: &Command) -> Result<(), Error> {
        let search_path = command.environment.get(OsStr::new("PATH")).cloned().unwrap_or_default();
        let is_here = |program: &PathBuf| {
            env::split_paths(&search_path).any(|folder| program.parent() == Some(&folder))
                && program.exists()
        };
        let Some(program) = self.kernel.expected.iter().find(|it| !is_here(it)) else {
            return Ok(());
        };
        Err(Error::Kernel(format!(
            "your shell would run {}, which {} has not installed. Name it by its path, send it with \
             --software, or give `--software none` to run the site's program of that name",
            program.display(),
            self.site
        )))
    }

    fn file<'a>(&'a self, files: &'a Files, name: &str) -> Option<&'a Path> {
        let software = self.software.as_ref().filter(|_| name == software::FILE_NAME);
        let file = || files.iter().find(|(known, _)| known == name).map(|(_, path)| &**path);
        software.map(|it| it.seen_at()).or_else(file)
    }

    /// Replaces `{name}` with the path of the job's file of that name. Other braces stay, as in an
    /// `awk` program, and so does a shell's `${name}`.
    fn substitute(&self, files: &Files, argument: &str) -> OsString {
        let mut pieces = argument.split('{');
        let mut result = OsString::from(pieces.next().unwrap_or_default());
        for piece in pieces {
            match piece
                .split_once('}')
                .filter(|_| !result.as_encoded_bytes().ends_with(b"$"))
                .and_then(|(name, rest)| Some((self.file(files, name)?, rest)))
            {
                Some((path, rest)) => result.extend([path.as_os_str(), rest.as_ref()]),
                None => result.extend(["{", piece].map(OsString::from)),
            }
        }
        result
    }
}
