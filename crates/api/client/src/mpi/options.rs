//! The options of `gridspan mpirun`, and the job that they describe.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    num::NonZeroU32,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures::future::try_join_all;
use gridspan_folder::RestartFiles;
use gridspan_launcher::Linkage;
use gridspan_model::{
    Site,
    job::Work,
    mpi::{Abi, File, Inherited, MapBy, Mpi, Pin, SOFTWARE_PATH, Trigger},
    software::Software,
};
use gridspan_software::Packed;
use gridspan_storage::{base::Working, input::FileSource};
use rustix::process::{Resource, getrlimit};

use super::{
    DirectoryMarker, named, own_software,
    programs::{Segment, exported},
    ranks::Ranks,
    sharing::{SharingOptions, seen_by_ranks},
    variables::Variables,
};
use crate::{
    Client, Error,
    environment::{self, NO_SOFTWARE, SearchPath},
    options::{NeedsOptions, software_error},
};

/// A file that an argument names is sent along if it is no larger: a script or a parameter file.
const SMALL_FILE_BYTES: u64 = 16 << 20;

const USUAL_RESTARTS: u32 = 5;

/// The options of `gridspan mpirun`, as the user wrote them.
#[derive(Clone, Debug, clap::Args)]
pub struct MpiOptions {
    /// How many ranks; each takes one slot, or what --cpus says. `auto` takes as many, at such sites, as
    /// should end the job soonest
    #[arg(short = 'n', long = "np", value_name = "N|auto")]
    ranks: Ranks,
    /// How many ranks go to each node [default: as many as fit]
    #[arg(short = 'N', value_name = "K")]
    ranks_per_node: Option<NonZeroU32>,
    /// Fill the sites one after another, assign ranks to the sites in turn, or go by the speeds at which
    /// they have run this program [default: one site if the job fits, yours first, and else the nearest set]
    #[arg(long, value_parser = PossibleValuesParser::new(["site", "round-robin", "speed"])
        .map(|order| match &*order { "site" => MapBy::Site, "speed" => MapBy::Speed, _ => MapBy::RoundRobin }))]
    map_by: Option<MapBy>,
    #[command(flatten)]
    needs: NeedsOptions,
    /// Make floating-point reductions independent of which ranks share a site
    #[arg(long)]
    reproducible: bool,
    /// Give the ranks this variable, with this value or with yours. They get yours anyway, unless
    /// it looks secret or describes this host
    #[arg(short = 'x', value_name = "VAR[=VALUE]")]
    export: Vec<String>,
    /// The same, for the first of several programs alone
    #[arg(long, value_name = "VAR[=VALUE]")]
    env: Vec<String>,
    #[command(flatten)]
    sharing: SharingOptions,
    /// A folder or an environment, or an archive of one, that the ranks need; its `bin` leads the PATH
    #[arg(long, value_name = "PATH")]
    software: Option<PathBuf>,
    /// The sites' own builds of the programs and libraries that the ranks use are equivalent
    #[arg(long)]
    site_builds: bool,
    /// The MPI that an interpreter will load, if that is not Open MPI
    #[arg(long, value_parser = PossibleValuesParser::new(["openmpi", "mpich", "standard"])
        .map(|name| match &*name { "openmpi" => Abi::OpenMpi, "mpich" => Abi::Mpich, _ => Abi::STANDARD }))]
    mpi: Option<Abi>,
    /// The restart file that every rank writes. A checkpoint is taken just before the next are begun
    #[arg(long, value_name = "GLOB", group = "trigger")]
    checkpoint_each: Option<String>,
    /// The program's restart file. A checkpoint is taken just before the next is begun
    #[arg(long, value_name = "GLOB", group = "trigger")]
    checkpoint_on: Option<String>,
    /// More files or folders that belong to the restart state, and that a step changes before its restart file
    #[arg(long, value_name = "GLOB", requires = "trigger")]
    restart_files: Vec<String>,
    /// If a rank exits with this code and none fails, save the folder as a checkpoint and run the program again
    #[arg(long, value_name = "CODE", value_parser = clap::value_parser!(u8).range(1..126),
        conflicts_with_all = ["trigger", "in_place", "no_shared_folder"])]
    rerun_on: Option<u8>,
    /// How often to restart after losing a rank, a node or a site [default: 5 since the last new checkpoint, or 0 with --in-place]
    #[arg(long, value_name = "N")]
    max_restarts: Option<u32>,
    /// For how long a site, a node or a rank may be silent before the job restarts without it
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    outage_limit: u32,
    /// The program and its arguments. One that lies outside your folder is sent to the nodes.
    /// `: -n N [-x VAR] PROGRAM` adds another program to the same world
    #[arg(value_name = "PROGRAM", required = true, trailing_var_arg = true)]
    command: Vec<String>,
}

impl Client {
    /// Uploads the program and its files.
    pub async fn describe_mpi(
        &self,
        id: &str,
        options: &MpiOptions,
        mark: &mut DirectoryMarker,
    ) -> Result<Work, Error> {
        let directory = env::current_dir().map_err(|error| Error::in_file(".".as_ref(), error))?;
        if directory.to_str().is_none() {
            return Err(Error::in_file(&directory, "the working folder's name is not UTF-8"));
        }
        let (mut segments, mut needs) = (options.segments(&directory)?, options.needs.check()?);
        let trigger = options.trigger()?;
        let map_by = options.ranks.map_by(options.map_by, segments.len())?;
        needs.ranks_per_node = options.ranks_per_node;
        let sharing = &options.sharing;
        needs.fuse = !sharing.in_place && !sharing.no_shared_folder;
        let mut sites = self.sites_for(&options.needs.sites_in_order()?)?;
        let mut environment = options.exported()?;
        let mut programs = segments.iter().map(Segment::program).collect::<Result<Vec<_>, _>>()?;
        if programs.len() == 1 {
            environment.extend(programs.remove(0).environment);
        }
        let mut inherited = Variables::of_user(&environment).inherited;
        if let Some((base, _)) = environment::user_packages() {
            inherited.0.insert("PYTHONUSERBASE".into(), base.display().to_string());
        }
        let own = own_software(options, &segments, &environment, &inherited);
        let names = sharing.real_names(&directory);
        // Software is shared under the name by which it is found, which its scripts hold too.
        let exported = programs.iter_mut().flat_map(|it| &mut it.environment);
        let variables = exported.chain(&mut environment).map(|(name, value)| (&*name, value));
        let variables = variables.chain(&mut inherited.0).filter(|it| !named::finds_software(it.0));
        let arguments = segments.iter_mut().flat_map(|it| &mut it.command[1..]);
        arguments.chain(variables.map(|it| it.1)).for_each(|word| names.replace_in(word));
        let mut paths =
            BTreeSet::from_iter(segments.iter().flat_map(|it| named_files(&it.command)));
        let mut software = None;
        let may_leave = !sharing.in_place && sites != [self.site];
        let unasked = || {
            let program = segments[0].command[0].as_ref();
            own_software::environment_to_send(&SearchPath::of_job(&environment), program)
        };
        let chosen = options
            .software
            .clone()
            .or_else(|| unasked().filter(|_| may_leave && segments.len() == 1));
        let mut software_essence = None;
        if let Some(path) = chosen.filter(|path| path != NO_SOFTWARE) {
            let packed = tokio::task::spawn_blocking(move || pack(&path));
            let packed = packed.await.expect("packing does not panic")?;
            for name in segments.iter_mut().map(|it| &mut it.command[0]) {
                if let Some(program) =
                    packed.program(&directory.join(&name)).filter(|_| name.contains('/'))
                {
                    paths.remove(Path::new(name));
                    *name = program;
                }
            }
            let archive = packed.archive.as_deref().expect("a folder is packed");
            let file = File { blob: self.upload_path(archive).await?, executable: false };
            software_essence = packed.essence;
            (software, needs.platform) = (Some((SOFTWARE_PATH.into(), file)), packed.needs);
        }
        let variables = environment.iter().chain(programs.iter().flat_map(|it| &it.environment));
        let arguments = segments.iter().flat_map(|it| &it.command[1..]);
        let words = Vec::from_iter(arguments.chain(variables.map(|(_, value)| value)).cloned());
        // What --software brings leads the PATH, and is what a user without a mount is told to give.
        let own =
            if sharing.no_shared_folder && software.is_some() { BTreeSet::new() } else { own };
        let folder = self.describe_folder(&directory, sharing, own).await?;
        let named = words.iter().flat_map(|word| environment::parts(word)).chain([&*directory]);
        self.confine(
            &folder,
            named.chain(folder.shares.iter().map(|it| &*it.path)),
            (&mut needs, &mut sites),
        )?;
        let roots = seen_by_ranks(&folder, &directory);
        let is_program = |path: &Path| segments.iter().any(|it| it.command[0] == *path);
        let shared = Vec::from_iter(paths.extract_if(.., |path| {
            named::is_shared(path, &roots)
                || is_program(path) && named::is_shared_program(path, &roots)
        }));
        let ranks = segments.iter().fold(0, |sum, it| it.ranks.saturating_add(sum));
        let mut in_place = None;
        if sharing.in_place {
            sites.retain(|&site| site == self.site);
            if sites.is_empty() {
                return Err(Error::Invalid(format!(
                    "--in-place runs only at your site, {}",
                    self.site
                )));
            }
            in_place =
                Some(self.describe_in_place(&folder, &directory, (ranks, &needs), mark).await?);
        }
        let (sent, working) = (paths.clone(), Working::of(&directory, mark.name.as_deref()));
        let all_words = segments.iter().map(|it| &it.command[0]).chain(&words);
        let all_words = Vec::from_iter(all_words.cloned());
        let (search_path, is_in_place) = (SearchPath::of_job(&environment), sharing.in_place);
        let pinning = move || {
            let mut pins = named::pin_files(&words, &sent, &roots);
            pins.extend(named::pin_shared(&shared, &working));
            let mut behind = named::words_behind(&all_words);
            let mut indirect = behind.clone();
            behind
                .extend(all_words.iter().flat_map(|it| environment::parts(it)).map(PathBuf::from));
            indirect.extend(named::put_together(&behind));
            let mut further = named::pin_indirect(&indirect, &roots);
            pins.extend(named::pin_programs(&behind, &search_path));
            // What a job has written in place is not recorded, so it would pass for the user's edit.
            let is_small = |it: &PathBuf| {
                it.metadata().is_ok_and(|it| it.is_file() && it.len() <= SMALL_FILE_BYTES)
            };
            behind.retain(|it| !is_in_place && is_small(it) && named::is_shared(it, &roots));
            let behind = Vec::from_iter(behind.into_iter().take(named::MOST_PINS));
            further.extend(named::pin_shared(&behind, &working));
            further.retain(|path, _| !pins.contains_key(path) && !sent.contains(path));
            (pins, further)
        };
        let (mut pins, further) =
            tokio::task::spawn_blocking(pinning).await.expect("hashing does not panic");
        pins.extend(self.without_outputs(id, further).await?);
        let files = try_join_all(paths.into_iter().map(|path| self.send_file(path))).await?;
        let mut work = Mpi {
            ranks,
            needs,
            sites,
            map_by,
            reproducible: options.reproducible,
            command: segments.into_iter().flat_map(|it| it.command).collect(),
            environment,
            directory,
            mark: mark.name.clone(),
            files: files.into_iter().chain(software).collect(),
            pins,
            abi: options.mpi,
            trigger,
            restart_files: options.restart_files.clone(),
            site_builds: options.site_builds,
            output_dir: None,
            max_restarts: options.max_restarts.unwrap_or(if sharing.in_place {
                0
            } else {
                USUAL_RESTARTS
            }),
            outage_limit: Duration::from_secs(options.outage_limit.into()),
            folder: (!sharing.in_place).then_some(folder),
            programs,
            inherited,
            in_place,
            counts_restarts_anew: options.max_restarts.is_none(),
            // In place the files belong to the nodes' account, and it could shut the user out.
            umask: umask().filter(|_| !sharing.in_place),
            stack_bytes: Some(getrlimit(Resource::Stack).current.unwrap_or(u64::MAX)),
            software_essence,
            rerun_code: options.rerun_on,
        };
        if options.ranks == Ranks::Auto {
            work.ranks = self.choose_ranks(id, &work).await?;
        }
        Ok(Work::Mpi(Arc::new(work)))
    }

    /// A word such as `out=image` may name a file that the job of this id has itself changed since it
    /// was submitted. That does not make this command another job.
    async fn without_outputs(
        &self,
        id: &str,
        mut pins: BTreeMap<PathBuf, Pin>,
    ) -> Result<BTreeMap<PathBuf, Pin>, Error> {
        let earlier = if pins.is_empty() { None } else { self.find(id).await? };
        let Some(earlier) = earlier else { return Ok(pins) };
        let Work::Mpi(work) = &earlier.spec.work else { return Ok(pins) };
        if earlier.outcome.is_none() {
            pins.retain(|_, pin| !pin.is_indirect);
        } else if pins
            .iter()
            .any(|(path, pin)| work.pins.get(path).is_some_and(|it| it.blob != pin.blob))
        {
            let changes = self.change_set(id).await?.unwrap_or_default().changes;
            changes.iter().for_each(|change| _ = pins.remove(&*change.path));
        }
        Ok(pins)
    }

    fn sites_for(&self, chosen: &[Site]) -> Result<Vec<Site>, Error> {
        match chosen.iter().find(|site| !self.sites.contains(site)) {
            Some(site) => Err(Error::Invalid(format!("--sites: there is no site {site}"))),
            None if chosen.is_empty() => Ok(self.sites.clone()),
            None => Ok(chosen.to_vec()),
        }
    }

    async fn send_file(&self, path: PathBuf) -> Result<(PathBuf, File), Error> {
        let found = path.metadata().map_err(|error| Error::in_file(&path, error))?;
        let file =
            FileSource::unrestricted(self.site).describe(path.clone()).map_err(Error::Invalid)?;
        let executable = found.permissions().mode() & 0o111 != 0;
        Ok((path, File { blob: self.upload(file).await?, executable }))
    }
}

/// The system call would tell it only by changing it for all threads.
fn umask() -> Option<u32> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let digits = status.lines().find_map(|line| line.strip_prefix("Umask:"))?;
    u32::from_str_radix(digits.trim(), 8).ok()
}

fn pack(path: &Path) -> Result<Packed, Error> {
    let packed = gridspan_software::pack(path).map_err(|error| software_error(path, error))?;
    let why = "ranks use their site's MPI, and so cannot run in a root file system or an image";
    Some(packed).filter(|it| it.kind == Software::Folder).ok_or_else(|| software_error(path, why))
}

impl MpiOptions {
    /// A program that is found only in the working directory is named by its path.
    fn segments(&self, directory: &Path) -> Result<Vec<Segment>, Error> {
        let whole = Segment {
            ranks: self.ranks.least(),
            export: self.env.clone(),
            command: self.command.clone(),
        };
        let (mut segments, invalid) =
            (whole.split()?, |error| Error::Invalid(format!("{error:#}")));
        let search_path = env::var("PATH").unwrap_or_default();
        for name in segments.iter_mut().map(|it| &mut it.command[0]) {
            match gridspan_launcher::locate(name, &search_path, directory) {
                Ok(program) if name.contains('/') => {
                    Linkage::refuse_static(&program).map_err(invalid)?
                }
                Ok(program) if program.parent() == Some(directory) => name.insert_str(0, "./"),
                Err(error) if name.contains('/') => return Err(invalid(error)),
                // The nodes may have programs that this machine has not.
                Ok(_) | Err(_) => {}
            }
        }
        Ok(segments)
    }

    fn trigger(&self) -> Result<Trigger, Error> {
        let on = self.checkpoint_on.clone().map(Trigger::On);
        let Some(trigger) = on.or(self.checkpoint_each.clone().map(Trigger::Each)) else {
            return Ok(Trigger::Call);
        };
        if self.sharing.in_place || self.sharing.no_shared_folder {
            return Err(Error::Invalid(
                "--checkpoint-on and --checkpoint-each need the shared folder, which alone sees when \
                 a restart file is written. Leave out --in-place and --no-shared-folder, or have all \
                 ranks call gridspan_checkpoint()"
                    .into(),
            ));
        }
        match RestartFiles::new(&trigger, &self.restart_files) {
            Ok(_) => Ok(trigger),
            Err(error) => {
                Err(Error::Invalid(format!("a pattern of restart files is invalid: {}", error.msg)))
            }
        }
    }

    fn exported(&self) -> Result<Vec<(String, String)>, Error> {
        self.export.iter().map(|entry| exported(entry)).collect()
    }

    /// The names of the user's variables that the ranks do not get, unless `-x` names them.
    pub fn withheld(&self) -> Vec<String> {
        Variables::of_user(&self.exported().unwrap_or_default()).withheld
    }
}

/// The user's own software that the ranks may need, and that neither they nor `--software` have.
fn own_software(
    options: &MpiOptions,
    segments: &[Segment],
    exported: &[(String, String)],
    inherited: &Inherited,
) -> BTreeSet<PathBuf> {
    if options.software.as_deref() == Some(NO_SOFTWARE.as_ref()) {
        return BTreeSet::new();
    }
    let search_path = SearchPath::of_job(exported);
    let mentions = |segment: &Segment| {
        let arguments = segment.command[1..].iter().map(String::as_str);
        search_path.mentions(segment.command[0].as_ref(), arguments)
    };
    let mentions = Vec::from_iter(segments.iter().map(mentions));
    // Without a mount, any such folder fails the job.
    let is_needless =
        |name: &str| options.sharing.no_shared_folder && own_software::is_for_the_shell(name);
    let inherited = inherited.0.iter().filter(|(name, _)| !is_needless(name));
    let variables = exported.iter().map(|(name, value)| (name, value)).chain(inherited);
    own_software::folders(&search_path, &mentions, variables)
}

/// The program if it is named by a path, and the small files that the arguments name.
fn named_files(command: &[String]) -> BTreeSet<PathBuf> {
    let is_small = |path: &PathBuf| {
        let size = path.metadata().ok().filter(|file| file.is_file()).map(|file| file.len());
        // What is under /proc and /dev is each process's own.
        let is_special = ["/proc", "/sys", "/dev/std", "/dev/fd"]
            .iter()
            .any(|it| path.to_string_lossy().starts_with(it));
        !is_special && size.is_some_and(|bytes| (1..=SMALL_FILE_BYTES).contains(&bytes))
    };
    let program = Some(&command[0]).filter(|name| name.contains('/')).map(PathBuf::from);
    let named = command[1..].iter().map(PathBuf::from).filter(is_small);
    program.into_iter().chain(named).collect()
}
