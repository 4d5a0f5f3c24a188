//! The handle through which commands, tests and the benchmark use a lab.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io::{Read, Write},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use gridspan_model::{
    Name, Peer, Site,
    workload::{Event, Victim},
};

use crate::{
    Crash, Folder, Lateness, LinkBytes, Options, ProcessReport, Status, homes,
    protocol::{Request, call},
};

/// Enough for thousands of processes to start on two busy cores.
const READY_WITHIN: Duration = Duration::from_secs(180);
/// Several elections' worth.
const LEADER_WITHIN: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const LOG_TAIL_LINES: usize = 15;

/// A handle on a running lab. A lab that this handle started goes down when the handle is dropped
/// or its process dies, unless it has been detached.
pub struct Lab {
    folder: Folder,
    options: Options,
    supervisor: Option<Child>,
}

impl Lab {
    /// Returns once a job can be submitted.
    pub fn up(folder: Folder, options: Options) -> Result<Self> {
        let lab = Self::start(folder, options)?;
        if !lab.options.bare {
            lab.wait_until_whole()?;
            lab.snapshot()?;
        }
        Ok(lab)
    }

    /// Returns once the hosts exist and the daemons have been started.
    pub fn start(folder: Folder, options: Options) -> Result<Self> {
        options.validate()?;
        folder.create(&options)?;
        let mut lab = Self { folder, options, supervisor: None };
        if let Err(error) = lab.start_supervisor() {
            lab.folder.take_down()?;
            return Err(error);
        }
        Ok(lab)
    }

    fn start_supervisor(&mut self) -> Result<()> {
        homes::install(&self.folder, &self.options)?;
        let log = self.folder.supervisor_log();
        let mut command = self.lab_command("supervise");
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(File::create(&log)?);
        let supervisor = self.supervisor.insert(command.spawn().context("cannot run gridspan")?);
        let started = supervisor.stdout.take().expect("piped").read(&mut [0])? > 0;
        ensure!(started, "cannot start the lab: {}", tail(&log));
        Ok(())
    }

    pub fn attach(folder: Folder) -> Result<Self> {
        folder.supervisor()?;
        Ok(Self { options: folder.options()?, folder, supervisor: None })
    }

    /// Leaves the lab running until `gridspan lab down`.
    pub fn detach(mut self) -> Result<()> {
        let pipe = self.supervisor.take().and_then(|supervisor| supervisor.stdin);
        Ok(pipe.map_or(Ok(()), |mut pipe| pipe.write_all(b"\n"))?)
    }

    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    pub fn options(&self) -> &Options {
        &self.options
    }

    /// A folder in which every host, kernel and rank may write.
    pub fn shared(&self) -> PathBuf {
        self.folder().shared()
    }

    /// The folder that the site exports.
    pub fn dir(&self, site: Site) -> PathBuf {
        self.folder.export(site)
    }

    /// A command that runs `program` at the site, in its folder, as a user who may submit.
    pub fn exec(&self, site: Site, program: impl AsRef<OsStr>) -> Command {
        let mut command = self.lab_command("exec");
        command.args([&site.to_string(), "--"]).arg(program);
        command
    }

    /// The ordinary client, at the site, as a user of this name.
    pub fn gridspan_as(&self, site: Site, user: &str) -> Command {
        let mut command = self.lab_command("exec");
        command.args([&site.to_string(), "--user", user, "--"]).arg(&self.options.binary);
        command
    }

    /// As [`Self::exec`], on one of the site's hosts.
    pub fn exec_on(&self, site: Site, host: Name, program: impl AsRef<OsStr>) -> Command {
        let mut command = self.lab_command("exec");
        command.args([&site.to_string(), "--host", host.as_str(), "--"]).arg(program);
        command
    }

    /// The ordinary client, at the site.
    pub fn gridspan(&self, site: Site) -> Command {
        self.exec(site, &self.options.binary)
    }

    pub(crate) fn lab_command(&self, name: &str) -> Command {
        let mut command = Command::new(&self.options.binary);
        command.env(Folder::VARIABLE, self.folder.root()).args(["lab", name]).stdin(Stdio::null());
        command
    }

    /// Applies the event now, whatever its `at_s` or `when`, and returns the processes that it hit.
    pub fn apply(&self, event: &Event) -> Result<Vec<Peer>> {
        self.apply_knowing(event, None)
    }

    /// As [`Self::apply`]. A recent `status` saves the time that it takes to ask who leads.
    pub fn apply_knowing(&self, event: &Event, status: Option<&Status>) -> Result<Vec<Peer>> {
        let hit = |leader| {
            call::<Option<_>>(&self.folder, &Request::Apply { event: event.clone(), leader })
        };
        let Some((what @ (Victim::Leader | Victim::Gateway | Victim::Scheduler), site, _)) =
            event.action.target()
        else {
            return hit(None)?.context("the lab refused the event");
        };
        ensure!(!self.options.bare, "a bare lab has no leaders");
        let (mut status, start) = (status.cloned(), Instant::now());
        while start.elapsed() < LEADER_WITHIN {
            let status = status.take().or_else(|| self.status().ok());
            if let Some(leader) = status.and_then(|status| status.leader_for(what, site))
                && let Some(victims) = hit(Some(leader))?
            {
                return Ok(victims);
            }
            thread::sleep(POLL_INTERVAL);
        }
        bail!("{event} found no live leader within {LEADER_WITHIN:?}")
    }

    pub fn bytes(&self) -> Result<Vec<LinkBytes>> {
        call(&self.folder, &Request::Bytes)
    }

    pub fn lateness(&self) -> Result<Lateness> {
        call(&self.folder, &Request::Lateness)
    }

    pub fn processes(&self) -> Result<Vec<ProcessReport>> {
        call(&self.folder, &Request::Processes)
    }

    pub fn crashes(&self) -> Result<Vec<Crash>> {
        call(&self.folder, &Request::Crashes)
    }

    /// Makes the disks as they are now the ones that `disk = "old"` brings back.
    pub fn snapshot(&self) -> Result<()> {
        call(&self.folder, &Request::Snapshot)
    }

    pub fn status_at(&self, site: Site) -> Result<Status> {
        read_status(self.gridspan(site))
    }

    /// Asks at every site, since some may be dead or cut off. The first to name a scheduler wins.
    pub fn status(&self) -> Result<Status> {
        let (sender, answers) = mpsc::channel();
        for site in self.options.sites() {
            let (sender, client) = (sender.clone(), self.gridspan(site));
            thread::spawn(move || drop(sender.send(read_status(client))));
        }
        drop(sender);
        let mut last = Err(anyhow!("no site answers"));
        for answer in answers {
            match answer {
                Ok(Status { scheduler: Some(_), .. }) => return answer,
                _ => last = answer,
            }
        }
        last
    }

    /// Waits until every replica votes, and every site has a leader and all of its nodes.
    pub fn wait_until_whole(&self) -> Result<()> {
        let (start, crashed) = (Instant::now(), self.crashes()?.len());
        let first = self.options.topology.sites[0].name;
        loop {
            let status = self.status_at(first).map(|status| status.missing(&self.options.topology));
            let Some(missing) = status.unwrap_or_else(|error| Some(format!("{error:#}"))) else {
                return Ok(());
            };
            if let Some(Crash { member, how }) = self.crashes()?.get(crashed) {
                bail!("{} {how}:\n{}", member.peer, tail(&self.folder.log(member)));
            }
            ensure!(start.elapsed() < READY_WITHIN, "not ready after {READY_WITHIN:?}: {missing}");
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Copies every process's log into `target`, where it outlives the lab.
    pub fn save_logs(&self, target: &Path) -> Result<()> {
        fs::create_dir_all(target)?;
        for log in fs::read_dir(self.folder.logs())? {
            let log = log?;
            fs::copy(log.path(), target.join(log.file_name()))?;
        }
        Ok(())
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        let Some(mut supervisor) = self.supervisor.take() else { return };
        if let Err(error) = self.folder.take_down() {
            eprintln!("cannot take the lab down: {error:#}");
        }
        let _ = supervisor.wait();
    }
}

fn read_status(mut client: Command) -> Result<Status> {
    let output = client.args(["status", "--json"]).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    serde_json::from_slice(&output.stdout).context("cannot read `gridspan status --json`")
}

fn tail(log: &Path) -> String {
    let text = String::from_utf8_lossy(&fs::read(log).unwrap_or_default()).into_owned();
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
}
