//! Tells whether an earlier job's work is what its kernel would compute now, as far as that depends
//! on anything outside the job. Attaching, resuming and a series all ask this.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    path::{Path, PathBuf},
    sync::Arc,
};

use gridspan_executor::sandbox::{is_software, is_systems};
use gridspan_model::{
    Digest, Site,
    folder::RawPath,
    job::{Divisible, Kernel, Program, Work},
    mpi::Mpi,
};
use gridspan_protocol::{
    client_api::ApiRequest,
    reads::{Present, PresentEverywhere, Reads, Rule, State, Use},
    request::{JobStatus, Request, Response},
};

use crate::{
    Client, Error,
    client::unexpected,
    environment::{SearchPath, parts},
};

/// The digests of programs on this machine, by name or by absolute path.
pub(crate) type OwnPrograms = BTreeMap<RawPath, Digest>;

const UNVOUCHED: &str = "its kernels have read from a writable folder or the network, or more than \
                         a node could tell, or your site has since listed a folder that they lacked";

/// How what the nodes have now compares with what a job has used. A later kind overrules an earlier.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Comparison {
    Same,
    /// Says why it cannot be confirmed. That is not the same.
    Unknown(String),
    /// Names what differs, such as `migrate at north`.
    Changed(String),
}

/// Why an earlier job's reads are compared.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    /// To give that very job's result.
    Attach,
    /// To take its work into a new result.
    Reuse,
}

impl Client {
    /// `programs` are those that the job would begin with now.
    pub(crate) async fn compare_installations(
        &self,
        earlier: &JobStatus,
        programs: &OwnPrograms,
        purpose: Purpose,
    ) -> Result<Comparison, Error> {
        if !earlier.has_reads {
            return Ok(Comparison::Unknown("there is no record of what its kernels read".into()));
        }
        let mut reads = match self.read(Request::Reads(earlier.spec.name.clone())).await? {
            Response::Reads(job, reads) if job == earlier.job => reads,
            Response::Reads(..) | Response::NoSuchJob => {
                return Ok(Comparison::Unknown("the job is gone".into()));
            }
            other => return Err(unexpected(other)),
        };
        if purpose == Purpose::Attach {
            for table in reads.sites.values_mut() {
                // The loader's index changes with any package that is installed.
                Arc::make_mut(table).retain(|used, (_, rule)| {
                    *rule != Rule::Mark && used.path() != Path::new("/etc/ld.so.cache")
                });
            }
        }
        let kernel = match &earlier.spec.work {
            Work::Divisible(work) => work.kernel.clone(),
            Work::Mpi(work) => {
                keep_what_nodes_can_answer(&mut reads, work);
                let (arguments, environment) = (work.command.clone(), work.environment.clone());
                Kernel { arguments, environment, ..Kernel::installed("env") }
            }
        };
        if let Some(doubt) = self.doubt_about_pins(earlier, &reads, purpose).await? {
            return Ok(doubt);
        }
        let now = match reads.sites.values().all(|table| table.is_empty()) {
            true => PresentEverywhere::new(),
            false => self.present(kernel, reads.inputs()).await?,
        };
        let comparison = compare_reads(&reads, programs, &now);
        if purpose == Purpose::Attach
            && comparison == Comparison::Same
            && let Some(used) = self.changed_here(&earlier.spec, reads).await
        {
            return Ok(Comparison::Changed(format!("{used} on this machine")));
        }
        Ok(comparison)
    }

    /// `None` if the job's view would serve all that it has served, or if it has none.
    async fn doubt_about_pins(
        &self,
        earlier: &JobStatus,
        reads: &Reads,
        purpose: Purpose,
    ) -> Result<Option<Comparison>, Error> {
        let work = earlier.spec.work.divisible().filter(|_| !reads.pins.is_empty());
        let Some((work, exports)) = work.and_then(|work| Some(work).zip(work.kernel.view.clone()))
        else {
            return Ok(None);
        };
        let request = ApiRequest::ConfirmPins(exports, work.needs.clone(), reads.pins.clone());
        let changed: Option<RawPath> = match self.gateways.call_in_bulk(&request).await {
            Err(error) if error.is_transient() => {
                return Ok(Some(Comparison::Unknown(error.to_string())));
            }
            answer => answer?,
        };
        // A pin covers a file's stamp, so nobody can put one back. The work is done again.
        Ok(changed.map(|path| match purpose {
            Purpose::Attach => Comparison::Changed(path.display().to_string()),
            Purpose::Reuse => Comparison::Unknown(format!("{} has changed", path.display())),
        }))
    }

    /// What this kernel would find on each site's nodes now.
    pub(crate) async fn present(
        &self,
        kernel: Kernel,
        uses: Vec<Use>,
    ) -> Result<PresentEverywhere, Error> {
        let request = ApiRequest::Present(kernel, uses);
        self.retry_from_start(|| self.gateways.call_in_bulk(&request)).await
    }
}

/// Nodes answer for what any of the user's programs would find. They know neither the search paths
/// that ranks had, nor the folders that were opened to them in place. A site's own files are left out
/// too, since attaching is how a user gets the job's files.
fn keep_what_nodes_can_answer(reads: &mut Reads, work: &Mpi) {
    let opened =
        || work.in_place.iter().flat_map(|terms| terms.readable.iter().chain(&terms.writable));
    for table in reads.sites.values_mut() {
        Arc::make_mut(table).retain(|used, (_, rule)| {
            *rule == Rule::Everywhere
                && used.path.is_absolute()
                && !opened().any(|folder| used.path.starts_with(folder))
        });
    }
}

/// The first entries of a job's register: the installed programs that its command and its scripts
/// name, and the files of data that its arguments name. `own_files` say where its uploads came from.
pub(crate) async fn own_programs(work: &Divisible, own_files: &[(String, PathBuf)]) -> OwnPrograms {
    let allows_site_builds = work.acceptance.allowed.site_builds;
    let path_of = |name: &str| own_files.iter().find(|file| file.0 == name).map(|file| &file.1);
    let program = match &work.kernel.program {
        Program::Installed(name) => name.into(),
        Program::Sent(name) => path_of(name).cloned().unwrap_or_default(),
    };
    // A script may be sent as a file, and be given to a shell.
    let is_given = |name: &&String| work.kernel.arguments.contains(&format!("{{{name}}}"));
    let given = own_files.iter().map(|file| &file.0).filter(is_given).filter_map(|it| path_of(it));
    let mut words = Vec::from_iter(given.map(|path| path.display().to_string()));
    words.extend(work.kernel.arguments.iter().cloned());
    let search_path = SearchPath::of_job(&work.kernel.environment);
    let named = work.kernel.arguments.iter().flat_map(|word| parts(word));
    let named = BTreeSet::from_iter(named.filter_map(as_nodes_name_it));
    let hash_all = move || {
        let programs = search_path.mentions(&program, words.iter().map(String::as_str)).programs;
        let is_key = |(word, _): &(PathBuf, PathBuf)| {
            !allows_site_builds && (word.is_absolute() || word.iter().count() == 1)
        };
        let hash = |(word, file): (PathBuf, PathBuf)| Some((RawPath::new(word), digest_of(&file)?));
        let data = named.iter().filter(|path| !allows_site_builds || !may_be_built(path));
        let data = data.filter_map(|path| Some((RawPath::new(path), digest_of_data(path)?)));
        programs.into_iter().filter(is_key).filter_map(hash).chain(data).collect()
    };
    tokio::task::spawn_blocking(hash_all).await.expect("hashing does not panic")
}

/// `None` unless the word is an absolute path, which may be joined to a short option.
fn as_nodes_name_it(word: &Path) -> Option<PathBuf> {
    let joined = word.to_str()?.strip_prefix('-').and_then(|rest| rest.get(1..));
    let path = Some(joined.map_or(word, Path::new)).filter(|path| path.is_absolute())?;
    Some(match path.ancestors().find(|part| part.ends_with("..")) {
        Some(climb) => climb.canonicalize().ok()?.join(path.strip_prefix(climb).ok()?),
        None => path.components().collect(),
    })
}

pub(crate) fn may_be_built(path: &Path) -> bool {
    is_software(path) || digest_of(path).is_some()
}

/// `None` for the system's programs, which are not compared, and for data that is marked as executable.
fn digest_of(program: &Path) -> Option<Digest> {
    let real = program.canonicalize().ok().filter(|real| !is_systems(real))?;
    let file = File::open(real).ok()?;
    let mut start = [0; 4];
    std::os::unix::fs::FileExt::read_exact_at(&file, &mut start, 0).ok()?;
    (start == *b"\x7fELF" || start.starts_with(b"#!")).then_some(())?;
    Some(Digest(blake3::Hasher::new().update_reader(file).ok()?.finalize().into()))
}

/// A larger file is probably a survey or an output, which would hold up every submission.
pub(crate) fn digest_of_data(path: &Path) -> Option<Digest> {
    const MOST_BYTES: u64 = 1 << 30;
    let is_live = |real: &Path| ["/proc", "/sys", "/dev"].iter().any(|top| real.starts_with(top));
    let real = path
        .canonicalize()
        .ok()
        .filter(|real| !(is_systems(real) || is_live(real) || is_live(path)))?;
    real.metadata().ok().filter(|about| about.is_file() && about.len() <= MOST_BYTES)?;
    Some(Digest(
        blake3::Hasher::new().update_reader(File::open(real).ok()?).ok()?.finalize().into(),
    ))
}

/// For a job that is done, and is asked for as if it ran now.
pub(crate) fn unconfirmed(id: &str, why: &str) -> Error {
    Error::Unavailable(format!(
        "job {id} is done, but whether it would give the same result now cannot be told: {why}. \
         `gridspan fetch {id}` gives that result as it is, and another id computes it again"
    ))
}

/// The site's own nodes, or if none answers, all others.
fn witnesses(site: Site, now: &PresentEverywhere) -> Vec<&Present> {
    let asked = now.iter().filter(|(other, _)| **other == site || !now.contains_key(&site));
    asked.flat_map(|(_, all)| all).collect()
}

/// Work is the same if each version that went into it is still there. A site's nodes may have had
/// several, and one that is gone may have been replaced, or have left with its node.
fn compare<T: Ord>(
    (what, site): (&str, Site),
    used: &BTreeSet<T>,
    there: &BTreeSet<T>,
    has_answered: bool,
) -> Comparison {
    if used.is_subset(there) {
        Comparison::Same
    } else if !has_answered {
        Comparison::Unknown(format!("no node at {site} answers, and no other has the same {what}"))
    } else if there.is_subset(used) {
        Comparison::Unknown(format!("no node at {site} has one of the versions of {what} any more"))
    } else {
        Comparison::Changed(format!("{what} at {site}"))
    }
}

fn compare_reads(reads: &Reads, programs: &OwnPrograms, now: &PresentEverywhere) -> Comparison {
    let places = BTreeMap::from_iter(reads.inputs().into_iter().zip(0..));
    let mut comparison = match reads.is_partial {
        true => Comparison::Unknown(UNVOUCHED.into()),
        false => Comparison::Same,
    };
    for (&site, table) in &reads.sites {
        let witnesses = witnesses(site, now);
        for (used, (states, rule)) in table.iter() {
            let there = witnesses.iter().filter_map(|present| present.get(places[used]));
            let there = BTreeSet::from_iter(there.copied());
            let path = used.path().display().to_string();
            let has_answered = now.contains_key(&site);
            // A host with another version would be left out if the client has the job's, or if the
            // host has none.
            let is_rival = |state: &State| {
                *rule == Rule::Everywhere
                    && state.contents.is_some()
                    && states.iter().all(|used| used.contents != state.contents)
                    && !programs.contains_key(&used.path)
            };
            match compare((&path, site), states, &there, has_answered) {
                Comparison::Changed(what) if rule.is_loose() => {
                    comparison = Comparison::Unknown(format!("{what} has other files now"));
                }
                changed @ Comparison::Changed(_) => return changed,
                Comparison::Same if there.iter().any(is_rival) => {
                    comparison = Comparison::Unknown(format!("nodes differ in {path}"));
                }
                other => comparison = comparison.max(other),
            }
        }
    }
    for (path, &digest) in programs {
        if reads.compared(&Use::of_program(path)).any(|(_, found)| found != Some(digest)) {
            return Comparison::Changed(format!("{} on this machine", path.display()));
        }
    }
    comparison
}

#[cfg(test)]
mod tests {
    use gridspan_protocol::reads::Report;

    use super::*;

    #[test]
    fn work_is_the_same_only_while_every_version_that_went_into_it_is_still_there() {
        use Rule::*;
        let site: Site = "north".parse().unwrap();
        let name = RawPath::new("migrate");
        let state = |&byte: &u8| State::from(Digest([byte; 32]));
        // What the work has used, what the nodes and the client have now, and how that compares.
        for (rule, run, there, own, expected) in [
            (Unchanged, &[1, 2][..], &[1, 2][..], None, "Same"),
            (Unchanged, &[1], &[1, 2], None, "Same"),
            (Unchanged, &[1, 2], &[2], None, "Unknown"),
            (Unchanged, &[1], &[2], None, "Changed"),
            (Everywhere, &[1], &[2], None, "Changed"),
            (Everywhere, &[1], &[1, 2], None, "Unknown"),
            (Everywhere, &[1], &[1, 2], Some(1), "Same"),
            (Everywhere, &[1], &[1], Some(2), "Changed"),
            (Loose, &[1], &[2], None, "Unknown"),
            (Mark, &[1], &[2], None, "Unknown"),
        ] {
            let mut reads = Reads::default();
            for version in run {
                let uses = [(Use::of_program(&name), (state(version), rule))].into();
                reads.add(site, Report { uses, ..Report::default() });
            }
            let now = [(site, there.iter().map(|version| vec![state(version)]).collect())].into();
            let programs = own.iter().map(|&byte| (name.clone(), Digest([byte; 32]))).collect();
            let found = format!("{:?}", compare_reads(&reads, &programs, &now));
            assert!(found.starts_with(expected), "{rule:?} {run:?} {there:?} {own:?}: {found}");
        }
    }
}
