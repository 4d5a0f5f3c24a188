//! The sandbox, the environment and the command line with which a rank launcher's ranks start.

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use gridspan_executor::{
    Slot,
    sandbox::{Command, Sandbox},
};
use gridspan_folder::Tree;
use gridspan_folder::without_step_mark;
use gridspan_model::{
    Capacity,
    folder::SharedFolder,
    job::Kernel,
    mpi::{Mpi, Rank, SOFTWARE_PATH, Trigger, stays_inside},
    software::Software,
};
use gridspan_rank::protocol::{
    CHECKPOINT_VARIABLE, COPY_VARIABLE, EACH_VARIABLE, FOLDER_SITE_VARIABLE, FOLDER_VARIABLE,
    ON_VARIABLE,
};
use gridspan_software::Installed;
use tokio::task::spawn_blocking;

use super::{
    RankLauncher,
    fetched::{fetch_files, link, require_users_files, restore_checkpoint},
    folder::Folder,
    in_place,
    originals::Originals,
    private::PrivateFolders,
    program::Program,
    rescue::{LastRescue, Rescue},
};
use crate::{lock, tasks::BackgroundDrop};

/// What ranks keep of the node's own environment.
const INHERITED: [&str; 5] = ["PATH", "LD_LIBRARY_PATH", "USER", "LANG", "HWLOC_SYNTHETIC"];

/// By this the lab tells a program how fast its node is meant to be.
const LAB_SPEED: &str = "GRIDSPAN_LAB_SPEED";

/// The program, environment, working directory and sandbox that a node's ranks share.
pub struct Workspace {
    /// Each program that has ranks here, by its place in the job.
    pub programs: BTreeMap<usize, Program>,
    environment: Vec<(String, String)>,
    directory: PathBuf,
    _rescue: Option<LastRescue>,
    pub sandbox: Arc<Sandbox>,
    /// The cores and GPUs of the ranks, once the chunks that had them have ended.
    pub slots: Vec<Slot>,
}

impl Workspace {
    pub async fn prepare(launcher: &Arc<RankLauncher>) -> Result<Self> {
        let work = &launcher.spec.work;
        let demand =
            launcher.spec.ranks.keys().fold(Capacity::default(), |sum, _| sum + launcher.demand());
        let mut policy = launcher.node.services.policy(
            launcher.spec.owner.user(),
            launcher.scratch.private().into(),
            demand,
        );
        let may_go_untraced = launcher.spec.work.site_builds || launcher.spec.parts.len() == 1;
        policy.traced_outside =
            launcher.node.services.traced_outside(launcher.gang.job, may_go_untraced);
        launcher.snapshots.limit_to(policy.limits.scratch_bytes);
        let software = unpack_software(launcher).await?;
        policy.readable.extend(software.iter().map(|it| it.path.clone()));
        policy.counted.push(launcher.scratch.root().into());
        policy.writable.push(launcher.scratch.root().into());
        let mut in_place = None;
        let sandbox = match (&work.folder, &work.in_place) {
            (Some(folder), _) if folder.is_copied() => {
                Folder::copy_for_ranks(launcher, &mut policy).await?;
                Sandbox::start(&policy).await?
            }
            (Some(folder), _) => {
                let sandbox = Folder::mount(launcher, &mut policy).await?;
                let shared = [folder.shared_paths(), vec![work.directory.clone()]].concat();
                link_from_home(folder.home.as_deref(), shared, &sandbox.home())?;
                sandbox
            }
            (None, terms) => {
                let terms = terms.as_ref().context("the job has no folder")?;
                let directory = in_place::grant(launcher, terms, &mut policy).await?;
                in_place = Some((directory, Originals::watch(terms, &mut policy).await));
                let sandbox = Sandbox::start(&policy).await?;
                link_from_home(terms.home.as_deref(), terms.writable.clone(), &sandbox.home())?;
                sandbox
            }
        };
        let _ = launcher.view.set(sandbox.view().clone());
        lock(&launcher.directory).firewall = sandbox.firewall().clone();
        let private =
            launcher.private.get_or_init(|| PrivateFolders::new(launcher, &sandbox).into());
        let first = *launcher.spec.ranks.keys().next().context("a rank launcher has no ranks")?;
        let directory = directory_of(launcher, first);
        let (mut words, fetched) = fetch_files(launcher, &directory).await?;
        require_users_files(launcher).await?;
        restore_checkpoint(launcher).await?;
        let mut environment = environment(launcher)?;
        if let Some(folder) = work.folder.as_ref().filter(|folder| !folder.is_copied()) {
            environment.push((FOLDER_SITE_VARIABLE.into(), folder.site.to_string()));
            environment.push((FOLDER_VARIABLE.into(), directory.display().to_string()));
        }
        for text in words.iter_mut().chain(environment.iter_mut().map(|(_, value)| value)) {
            *text = moved(text, &work.directory, &directory);
        }
        let _ = launcher.fetched.set(fetched);
        let mut prefix = Vec::new();
        if let Some(software) = &software {
            let mut variables =
                environment.drain(..).map(|(name, it)| (name.into(), it.into())).collect();
            software.amend(&mut variables);
            let text = |it: &std::ffi::OsString| it.to_string_lossy().into_owned();
            environment.extend(variables.iter().map(|(name, it)| (text(name), text(it))));
            let path = software.path.to_string_lossy();
            words.iter_mut().for_each(|word| *word = word.replace("{software}", &path));
            prefix.extend(software.launcher(&[]).iter().map(text));
        }
        let search_path =
            environment.iter().rfind(|(name, _)| name == "PATH").map_or("", |(_, path)| path);
        let mut programs = BTreeMap::new();
        for program in
            BTreeSet::from_iter(launcher.spec.ranks.keys().map(|&it| work.program_of(it)))
        {
            let words = [&prefix, &words[work.words_of(program)]].concat();
            programs
                .insert(program, Program::locate(launcher, words, search_path, &directory).await?);
        }
        let sandbox = Arc::new(sandbox);
        let mut _rescue = None;
        if let Some((directory, originals)) = in_place {
            let rescue = Rescue::new(launcher, directory, originals, private.clone(), &sandbox);
            let rescue = launcher.rescue.get_or_init(|| rescue.into());
            _rescue = Some(LastRescue(rescue.clone(), sandbox.clone()));
        }
        Ok(Self { programs, environment, directory, _rescue, sandbox, slots: Vec::new() })
    }

    /// All the programs' words, and the variables that they share.
    pub fn as_kernel(&self) -> Kernel {
        let arguments = self.programs.values().flat_map(|program| program.words.clone()).collect();
        Kernel { arguments, environment: self.environment.clone(), ..Kernel::installed("env") }
    }

    /// A program with its words and its variables, for any of its ranks.
    pub fn program_command(&self, work: &Mpi, program: usize) -> Command {
        let (mut command, Program { path, words, .. }) =
            (self.base_command(), &self.programs[&program]);
        command.program = path.clone().into();
        // The node reads what ranks write as its owner.
        command.umask = work.umask.map(|mask| mask & 0o077);
        command.stack_bytes = work.stack_bytes;
        command.arguments = words.iter().map(Into::into).collect();
        command.envs(work.programs.get(program).into_iter().flat_map(|it| it.environment.clone()));
        command
    }

    pub fn command(&self, launcher: &RankLauncher, rank: Rank) -> Command {
        let work = &launcher.spec.work;
        let mut command = self.program_command(work, work.program_of(rank));
        let directory = directory_of(launcher, rank);
        if directory != self.directory {
            let words = command.arguments.iter_mut().chain([&mut command.program]);
            for word in words.chain(command.environment.values_mut()) {
                *word = moved(&word.to_string_lossy(), &self.directory, &directory).into();
            }
            command.directory = directory.into();
        }
        if work.environment.iter().all(|(name, _)| name != "PWD") {
            command.env("PWD", directory_of(launcher, rank));
        }
        if work.folder.as_ref().is_some_and(SharedFolder::is_copied) {
            command.env(COPY_VARIABLE, directory_of(launcher, rank));
        }
        command.env("GRIDSPAN_RANK", rank.to_string());
        // A program that sleeps in place of computing would otherwise share a core for nothing.
        if let Some(speed) = self.lab_speed() {
            command.env(LAB_SPEED, (speed / f64::from(launcher.spec.sharers(rank))).to_string());
        }
        // Only the shared folder sees when a restart file is finished.
        let in_folder = work.directory.join(Tree::OWN_FOLDERS_NAME);
        match &work.trigger {
            Trigger::Each(pattern) => command
                .env(EACH_VARIABLE, without_step_mark(pattern))
                .env(CHECKPOINT_VARIABLE, in_folder.join(rank.to_string())),
            Trigger::On(pattern) => command
                .env(ON_VARIABLE, without_step_mark(pattern))
                .env(CHECKPOINT_VARIABLE, in_folder),
            Trigger::Call => command.env(CHECKPOINT_VARIABLE, launcher.scratch.checkpoint(rank)),
        };
        command
    }

    fn lab_speed(&self) -> Option<f64> {
        self.environment.iter().rfind(|(name, _)| name == LAB_SPEED)?.1.parse().ok()
    }

    /// The folder and the environment in which any of the user's code runs.
    fn base_command(&self) -> Command {
        let mut command = Command::new("", &self.directory);
        command.env("HOME", self.sandbox.home()).envs(self.environment.iter().cloned());
        command
    }
}

fn directory_of(launcher: &RankLauncher, rank: Rank) -> PathBuf {
    let work = &launcher.spec.work;
    let is_copied = work.folder.as_ref().is_some_and(SharedFolder::is_copied);
    if is_copied { launcher.scratch.directory(rank) } else { work.directory.clone() }
}

/// The text with each path in one folder replaced by the same path in another.
fn moved(text: &str, from: &Path, to: &Path) -> String {
    let (from, to) = (from.to_string_lossy(), to.to_string_lossy());
    let is_in_name = |letter: char| letter.is_alphanumeric() || "._-".contains(letter);
    let mut pieces = text.split(&*from);
    let mut result = String::from(pieces.next().unwrap_or_default());
    for piece in pieces {
        let is_other = result.ends_with(is_in_name) && !result.starts_with('-')
            || piece.starts_with(is_in_name);
        result.extend([if is_other { &*from } else { &*to }, piece]);
    }
    result
}

/// Lets `~/NAME` lead to whatever the user shares from their own home.
fn link_from_home(users: Option<&Path>, mut shared: Vec<PathBuf>, home: &Path) -> Result<()> {
    let Some(users) = users else { return Ok(()) };
    shared.retain(|path| path.iter().all(|part| part != ".."));
    shared.sort();
    // Nothing may be made by way of an earlier link, which leads to this host's own files.
    shared.dedup_by(|inner, outer| inner.starts_with(outer));
    for path in &shared {
        let inside =
            path.strip_prefix(users).ok().filter(|it| stays_inside(it) && it.file_name().is_some());
        if let Some(link) = inside.map(|name| home.join(name)) {
            fs::create_dir_all(link.parent().unwrap_or(home))?;
            std::os::unix::fs::symlink(path, link)?;
        }
    }
    Ok(())
}

async fn unpack_software(launcher: &RankLauncher) -> Result<Option<Installed>> {
    let Some(&file) = launcher.spec.work.files.get(Path::new(SOFTWARE_PATH)) else {
        return Ok(None);
    };
    let (archive, store) =
        (launcher.scratch.copies().join("software"), launcher.node.services.software());
    link(launcher, file, &archive).await?;
    let unpacked = spawn_blocking(move || store.install(&archive))
        .await?
        .context("the software cannot be unpacked")?;
    let path = launcher.software.get_or_init(|| BackgroundDrop::new(unpacked)).path();
    Ok(Some(Installed { kind: Software::Folder, path, wrapper: Vec::new() }))
}

/// Later entries win.
fn environment(launcher: &RankLauncher) -> Result<Vec<(String, String)>> {
    let inherited =
        INHERITED.iter().filter_map(|&name| Some((name.to_owned(), env::var(name).ok()?)));
    let mut environment: Vec<_> = inherited.collect();
    environment.push(("TMPDIR".into(), launcher.scratch.temporary().display().to_string()));
    if let Some(file) = &launcher.node.kernel_environment {
        environment.extend(gridspan_executor::site_variables(file)?);
    }
    for (name, users) in &launcher.spec.work.inherited.0 {
        let nodes = environment.iter().rfind(|(known, _)| known == name).map(|(_, value)| value);
        let merged = nodes.filter(|_| name.ends_with("PATH")).map(|nodes| merge(users, nodes));
        environment.push((name.clone(), merged.unwrap_or_else(|| users.clone())));
    }
    environment.extend(launcher.spec.work.environment.iter().cloned());
    environment.extend([
        ("GRIDSPAN_SITE".into(), launcher.site().to_string()),
        ("GRIDSPAN_RANKS".into(), launcher.spec.work.ranks.to_string()),
        ("GRIDSPAN_RESTARTS".into(), launcher.gang.incarnation.to_string()),
    ]);
    Ok(environment)
}

/// One search path from the user's and the node's. The node's folders go just before the system's,
/// so that the user's own programs come first, and then the site's builds of installed ones.
fn merge(users: &str, nodes: &str) -> String {
    let is_system =
        |folder: &&str| ["/usr/", "/bin", "/sbin"].iter().any(|it| folder.starts_with(it));
    let mut folders = Vec::from_iter(users.split(':').filter(|_| !users.is_empty()));
    let place = folders.iter().position(is_system).unwrap_or(folders.len());
    folders.splice(place..place, nodes.split(':').filter(|folder| !folder.is_empty()));
    let mut seen = BTreeSet::new();
    folders.retain(|folder| seen.insert(*folder));
    folders.join(":")
}
