//! Which MPI a program uses, and where this machine has it.

use std::{
    env, fs,
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use elf::{ElfStream, abi, endian::AnyEndian};
use gridspan_executor::sandbox::{Command, Sandbox};
use gridspan_model::mpi::Abi;
use tokio::io::AsyncReadExt;

use crate::process::plain_pipe;

type Elf = ElfStream<AnyEndian, fs::File>;

/// The names by which programs in C and Fortran enter MPI.
const ENTRIES: [&str; 4] = ["MPI_Init", "MPI_Init_thread", "mpi_init_", "mpi_init_thread_"];

/// Room for thousands of libraries.
const LISTING_BYTES: u64 = 1 << 20;

/// The MPI that a program will load, and the library to preload for it.
#[derive(Clone, Debug)]
pub struct Linkage {
    pub abi: Abi,
    /// The MPI's path. A guess is only a name, which each program's loader then looks for.
    pub library: PathBuf,
    /// Gridspan's library for that MPI.
    pub preload: PathBuf,
    /// False for a script or an interpreter, which may yet start a program of the other MPI.
    pub certain: bool,
    /// The program itself is linked to it.
    pub is_linked: bool,
    /// The program itself calls `gridspan_checkpoint()`.
    pub takes_checkpoints: bool,
}

/// Finds a program as a shell would, and then in `directory`, as `mpirun` does.
pub fn locate(program: &str, search_path: &str, directory: &Path) -> Result<PathBuf> {
    let folders = env::split_paths(search_path).filter(|_| !program.contains('/'));
    let runnable = |path: &PathBuf| {
        path.metadata().is_ok_and(|file| file.is_file() && file.permissions().mode() & 0o111 != 0)
    };
    let mut paths = folders.chain([PathBuf::new()]).map(|f| directory.join(f).join(program));
    paths.find(runnable).with_context(|| format!("the program `{program}` was not found"))
}

impl Linkage {
    /// `None` for a program that uses no MPI, on a machine that has none. The program's loader is
    /// run, and that is the user's code too: it gets a rank's sandbox, folder and environment.
    /// `program` is where this process can read the template's program, and `readable` gives that
    /// place for a library, if ranks can see it.
    /// `own` is the MPI of the environment that the program is in.
    pub async fn of<F: Future<Output = Option<PathBuf>>>(
        program: &Path,
        own: Option<(Abi, PathBuf)>,
        asked: Option<Abi>,
        sandbox: &Sandbox,
        template: &Command,
        readable: impl Fn(PathBuf) -> F,
    ) -> Result<Option<Self>> {
        let takes_checkpoints = off_thread(program, takes_checkpoints).await?;
        let linkage = |(abi, library): (Abi, PathBuf), is_linked| {
            let certain = is_linked || asked.is_some();
            let is_plain = !library.to_string_lossy().contains([' ', ':']);
            ensure!(
                is_plain,
                "{} cannot be preloaded: its path has a space or a colon",
                library.display()
            );
            let preload = find_preload(abi)?;
            Ok(Some(Self { abi, library, preload, certain, is_linked, takes_checkpoints }))
        };
        if let Some(linked) = linked_mpi(program, sandbox, template, readable).await? {
            return linkage(linked, true);
        }
        let is_wanted = |abi| asked.is_none_or(|it| it == abi) && find_preload(abi).is_ok();
        if let Some(own) = own.filter(|&(abi, _)| is_wanted(abi)) {
            return linkage(own, false);
        }
        let own_program = own_program()?;
        for (abi, name) in Abi::libraries().filter(|&(abi, _)| is_wanted(abi)) {
            if loaded_by(&own_program, name.as_ref(), sandbox, template).await.is_ok() {
                return linkage((abi, name.into()), false);
            }
        }
        asked.map_or(Ok(None), |abi| bail!("{abi} is not installed"))
    }

    /// Refuses a program that has an MPI inside it, where no library can be put in between.
    pub fn refuse_static(program: &Path) -> Result<()> {
        let Some(mut elf) = open(program) else { return Ok(()) };
        let inside = match interpreter(program) {
            Some(_) => defines_mpi(&mut elf),
            None => memchr::memmem::find(&fs::read(program)?, b"MPI_Init").is_some(),
        };
        ensure!(
            !inside,
            "`{}` is statically linked to its MPI: link it to the shared Open MPI or MPICH",
            program.display()
        );
        Ok(())
    }
}

async fn linked_mpi<F: Future<Output = Option<PathBuf>>>(
    program: &Path,
    sandbox: &Sandbox,
    template: &Command,
    readable: impl Fn(PathBuf) -> F,
) -> Result<Option<(Abi, PathBuf)>> {
    if !off_thread(program, |it| Linkage::refuse_static(it).map(|()| interpreter(it).is_some()))
        .await??
    {
        return Ok(None);
    }
    let libraries = loaded_by(program, template.program.as_ref(), sandbox, template).await?;
    let mpi = libraries.iter().find_map(|(_, path)| Some((Abi::of_library(path)?, path.clone())));
    if mpi.is_some() {
        return Ok(mpi);
    }
    for (name, path) in libraries {
        // The loader is the user's, and may list anything.
        let Some(path) = readable(path).await else { continue };
        if !off_thread(&path, |it| open(it).is_some_and(|mut elf| defines_mpi(&mut elf))).await? {
            continue;
        }
        let known = Vec::from_iter(Abi::libraries().map(|(abi, name)| format!("{name} of {abi}")))
            .join(", ");
        bail!("`{}` uses an unknown MPI, {name}: Gridspan supports {known}", program.display());
    }
    Ok(None)
}

/// The name by which a library was asked for, and where it was found.
type Library = (String, PathBuf);

/// Asks the dynamic loader of `program` which libraries `object` would load.
async fn loaded_by(
    program: &Path,
    object: &Path,
    sandbox: &Sandbox,
    template: &Command,
) -> Result<Vec<Library>> {
    let program = off_thread(program, interpreter).await?.context("there is no dynamic loader")?;
    let arguments = vec![program.clone().into(), "--list".into(), object.into()];
    let command = Command { program: program.into(), arguments, ..template.clone() };
    let (output, to_output) = plain_pipe()?;
    let descriptors = [(1, to_output.try_clone()?), (2, to_output)];
    let loader = sandbox.spawn(&command, &descriptors).await;
    drop(descriptors);
    let mut loader = loader.context("the program is for another kind of machine")?;
    let mut listing = Vec::new();
    output.take(LISTING_BYTES).read_to_end(&mut listing).await?;
    let listing = String::from_utf8_lossy(&listing);
    ensure!(loader.wait().await?.status().success(), "{}", listing.trim());
    let library = |line: &str| {
        let (name, rest) = line.trim().split_once(" => ")?;
        Some((name.to_owned(), rest.rsplit_once(" (")?.0.into()))
    };
    Ok(listing.lines().filter_map(library).collect())
}

/// Where Gridspan is installed. Linux marks the path once an upgrade has replaced the file.
fn own_program() -> Result<PathBuf> {
    let path = env::current_exe()?;
    Ok(path
        .to_str()
        .and_then(|it| it.strip_suffix(" (deleted)"))
        .map_or(path.clone(), PathBuf::from))
}

fn find_preload(abi: Abi) -> Result<PathBuf> {
    let own_program = own_program()?;
    let places = [abi.preload().to_owned(), format!("../lib/{}", abi.preload())];
    let found = places.iter().find_map(|name| own_program.with_file_name(name).canonicalize().ok());
    found.with_context(|| {
        format!("{} is neither beside {} nor in ../lib", abi.preload(), own_program.display())
    })
}

/// A user's file may be large or slow, and the node has other users' work to do meanwhile.
async fn off_thread<T: Send + 'static>(path: &Path, read: fn(&Path) -> T) -> Result<T> {
    let path = path.to_owned();
    Ok(tokio::task::spawn_blocking(move || read(&path)).await?)
}

/// It does not wait for a pipe's writer.
fn open(path: &Path) -> Option<Elf> {
    let file = fs::File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path).ok()?;
    file.metadata().ok().filter(fs::Metadata::is_file)?;
    Elf::open_stream(file).ok()
}

fn interpreter(program: &Path) -> Option<PathBuf> {
    let mut elf = open(program)?;
    let section = *elf.section_header_by_name(".interp").ok()??;
    let name = std::ffi::CStr::from_bytes_until_nul(elf.section_data(&section).ok()?.0).ok()?;
    Some(name.to_str().ok()?.into())
}

fn takes_checkpoints(program: &Path) -> bool {
    let Some(mut elf) = open(program) else { return false };
    let Ok(Some((symbols, names))) = elf.dynamic_symbol_table() else { return false };
    let mut names = symbols.iter().flat_map(|symbol| names.get(symbol.st_name as usize));
    names.any(|name| name == "gridspan_checkpoint")
}

/// A profiling layer defines `MPI_Init` too, but leaves `PMPI_Init` undefined.
fn defines_mpi(elf: &mut Elf) -> bool {
    let (mut defines, mut forwards) = (false, false);
    for table in [Elf::dynamic_symbol_table, Elf::symbol_table] {
        let Ok(Some((symbols, names))) = table(elf) else { continue };
        for symbol in symbols.iter() {
            let name = names.get(symbol.st_name as usize).unwrap_or_default();
            match symbol.st_shndx {
                abi::SHN_UNDEF => forwards |= name.starts_with("PMPI_Init"),
                _ => defines |= ENTRIES.contains(&name),
            }
        }
    }
    defines && !forwards
}
