//! The policy's files in a gateway's home: the operator's, and the copy that is in force. All blocks.

use std::{
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use gridspan_daemon::records;
use gridspan_model::{
    Site,
    policy::{Edition, FILE_NAME, MOST_BYTES, Policy},
};
use gridspan_protocol::site::Decisions;

/// A site's only gateway has its evictions nowhere else, so it keeps two copies.
const IN_FORCE: [&str; 2] = ["policy-in-force", "policy-in-force.copy"];

/// Jobs' numbers count up, so the lowest evictions are of jobs that are long over.
const MOST_EVICTIONS: usize = 4096;

/// The edition of a policy whose record is damaged. Every other is later.
const UNDATED: u64 = 0;

/// The decisions that a gateway obeys, and what it has last read of its operator's file.
pub struct PolicyFile {
    home: PathBuf,
    pub decisions: Decisions,
    pub policy: Policy,
    pub mistake: Option<String>,
    superseded: Option<Superseded>,
    is_unsaved: bool,
    /// When the operator's file was last changed before the start, until the first look at it.
    changed_before_start: Option<u64>,
}

/// The operator's file as it was when a partner's policy came, until that has been written over it.
struct Superseded {
    text: Option<String>,
    was_edited: bool,
}

impl PolicyFile {
    pub fn open(home: &Path) -> Self {
        let paths = IN_FORCE.map(|name| home.join(name));
        let was_saved = paths.iter().any(|path| path.try_exists().unwrap_or(true));
        let copies = paths.map(|path| records::read::<Decisions>(&fs::read(path).ok()?).next());
        let saved =
            copies.iter().flatten().next().cloned().or((!was_saved).then(Decisions::default));
        let decisions = saved.unwrap_or_else(|| {
            tracing::error!("the record of the policy that was in force cannot be read");
            // The operator's file may be of any age, and must not pass for a new edit.
            let policy = operators_text(home).ok().filter(|text| accepted(text).is_some());
            Decisions { policy: policy.map(|text| (UNDATED, text)), ..Decisions::default() }
        });
        let policy = decisions.policy.as_ref().and_then(|(_, text)| accepted(text));
        Self {
            home: home.into(),
            decisions,
            policy: policy.unwrap_or_default(),
            mistake: None,
            superseded: None,
            is_unsaved: was_saved && copies[0] != copies[1],
            changed_before_start: (home.join(FILE_NAME).metadata().ok())
                .map(|about| (about.ctime() * 1000 + about.ctime_nsec() / 1_000_000) as u64),
        }
    }

    /// The text of the operator's file, if that is not the policy in force.
    pub fn edited(&self) -> Result<Option<String>, String> {
        let read = operators_text(&self.home);
        if self.superseded.as_ref().is_some_and(|old| old.text.as_ref() == read.as_ref().ok()) {
            return Ok(None);
        }
        let in_force = self.decisions.policy.as_ref().map(|(_, text)| text);
        match read {
            Ok(text) => Ok(Some(text).filter(|text| in_force != Some(text))),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.to_string()),
            Err(_) if in_force.is_none() => Ok(None),
            Err(_) => Err("it has gone. To let everybody run, write [[allow]] in it".into()),
        }
    }

    /// Puts what was [`edited`](Self::edited) in force, unless it has a mistake. Says whether it has.
    /// It supersedes the `expected` edition too, whatever the clocks say.
    pub fn adopt(
        &mut self,
        edited: Result<Option<String>, String>,
        expected: Option<Edition>,
        is_member: impl Fn(Site) -> bool,
    ) -> bool {
        // An edit that could not be recorded may have been overtaken by a partner's since.
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let edited_at = self.changed_before_start.take().map_or(now, |then| then.min(now));
        let parse = |text: String| Policy::parse(&text, is_member).map(|policy| (policy, text));
        let parsed = edited.and_then(|text| text.map(parse).transpose());
        let path = self.home.join(FILE_NAME);
        let mistake = parsed.as_ref().err().map(|why| format!("{}: {why}", path.display()));
        if let Some(mistake) = mistake.as_ref().filter(|_| mistake != self.mistake) {
            tracing::error!(mistake, "the site's policy stays as it was");
        }
        self.mistake = mistake;
        let Ok(Some((policy, text))) = parsed else { return false };
        let own = self.decisions.policy.as_ref().map(|(number, _)| *number);
        let last = own.max(expected.map(|edition| edition.number));
        let after_last = last.map_or(0, |last| last.saturating_add(1));
        self.decisions.policy = Some((edited_at.max(after_last), text));
        self.policy = policy;
        self.superseded = None;
        tracing::info!("the site has a new policy");
        let _ = self.save();
        true
    }

    /// Takes over the evictions, and the policy if it is the later one. They are obeyed even if they
    /// cannot be saved.
    pub fn merge(&mut self, other: Decisions) -> io::Result<()> {
        let before = self.decisions.clone();
        self.decisions.evicted.extend(other.evicted);
        while self.decisions.evicted.len() > MOST_EVICTIONS {
            self.decisions.evicted.pop_first();
        }
        if let Some((_, text)) = other.policy.as_ref().filter(|_| other.policy > before.policy)
            && let Some(policy) = accepted(text)
        {
            let was_edited = self.edited() != Ok(None)
                || self.superseded.as_ref().is_some_and(|old| old.was_edited);
            self.superseded =
                Some(Superseded { text: operators_text(&self.home).ok(), was_edited });
            self.decisions.policy = other.policy;
            self.policy = policy;
            self.mistake = None;
        }
        if self.decisions == before { Ok(()) } else { self.save() }
    }

    pub fn save_what_is_unsaved(&mut self) {
        if self.is_unsaved {
            let _ = self.save();
        }
    }

    fn save(&mut self) -> io::Result<()> {
        let written = self.write_both_files();
        if let Some(error) = written.as_ref().err().filter(|_| !self.is_unsaved) {
            tracing::error!(%error, "cannot save the policy that is in force");
        }
        self.is_unsaved = written.is_err();
        written
    }

    /// The operator's file reaches the disk first. If it were older than the record after a restart,
    /// it would be taken for a new edit.
    fn write_both_files(&mut self) -> io::Result<()> {
        let path = self.home.join(FILE_NAME);
        if let Some((old, (_, text))) = self.superseded.as_ref().zip(self.decisions.policy.as_ref())
        {
            if (old.was_edited || self.edited() != Ok(None)) && path.exists() {
                fs::copy(&path, path.with_extension("toml.replaced"))?;
            }
            records::replace(&path, text.as_bytes())?;
            self.superseded = None;
        } else if let Ok(file) = File::open(&path) {
            file.sync_all()?;
            File::open(&self.home)?.sync_all()?;
        }
        let record = records::encode(&self.decisions);
        IN_FORCE.iter().try_for_each(|name| records::replace(&self.home.join(name), &record))
    }
}

fn operators_text(home: &Path) -> io::Result<String> {
    io::read_to_string(File::open(home.join(FILE_NAME))?.take(2 * MOST_BYTES as u64))
}

/// A policy that has once been put in force stays good when a site that it names leaves.
fn accepted(text: &str) -> Option<Policy> {
    Policy::parse(text, |_| true).ok()
}

#[cfg(test)]
gridspan_schema::keep!(policy_in_force, Free: Decisions);

#[cfg(test)]
mod tests {
    use super::*;

    const OPEN: &str = "[[allow]]\n";
    const CLOSED: &str = "[[allow]]\ncores = 0\n";

    /// A gateway that starts in this home, and looks at its file once.
    fn started(home: &Path) -> PolicyFile {
        let mut file = PolicyFile::open(home);
        file.adopt(file.edited(), None, |_| true);
        file
    }

    fn edition(number: u64, text: &str) -> Decisions {
        Decisions { policy: Some((number, text.into())), ..Decisions::default() }
    }

    #[test]
    fn a_damaged_record_does_not_make_an_old_policy_the_latest() {
        let home = tempfile::tempdir().unwrap();
        started(home.path()).merge(edition(1, OPEN)).unwrap();
        IN_FORCE.iter().for_each(|name| fs::write(home.path().join(name), "damaged").unwrap());
        started(home.path()).merge(edition(2, CLOSED)).unwrap();
        assert_eq!(started(home.path()).decisions, edition(2, CLOSED));
    }

    #[test]
    fn an_edit_that_was_never_recorded_does_not_overtake_a_later_one_at_a_restart() {
        let [home, partners] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        fs::write(home.path().join(FILE_NAME), OPEN).unwrap();
        let mut partner = started(partners.path());
        // Editions count milliseconds.
        let pause = || std::thread::sleep(std::time::Duration::from_millis(2));
        pause();
        partner.adopt(Ok(Some(CLOSED.into())), None, |_| true);
        pause();
        let mut restarted = started(home.path());
        restarted.merge(partner.decisions.clone()).unwrap();
        assert_eq!(restarted.decisions, partner.decisions);
    }

    #[test]
    fn an_eviction_outlasts_damage_to_each_record_in_turn() {
        let home = tempfile::tempdir().unwrap();
        let eviction = Decisions { evicted: [gridspan_model::JobId(7)].into(), policy: None };
        started(home.path()).merge(eviction.clone()).unwrap();
        for name in IN_FORCE {
            fs::write(home.path().join(name), "damaged").unwrap();
            let mut file = started(home.path());
            assert_eq!(file.decisions, eviction);
            file.save_what_is_unsaved();
        }
    }

    #[test]
    fn a_partners_policy_is_obeyed_while_it_cannot_be_written_and_is_saved_later() {
        let home = tempfile::tempdir().unwrap();
        let mut file = started(home.path());
        file.merge(edition(1, OPEN)).unwrap();
        let obstacle = home.path().join(FILE_NAME).with_extension("draft");
        fs::create_dir(&obstacle).unwrap();
        file.merge(edition(2, CLOSED)).unwrap_err();
        assert_eq!((&file.decisions, file.edited()), (&edition(2, CLOSED), Ok(None)));
        assert_eq!(started(home.path()).decisions, edition(1, OPEN));

        fs::remove_dir(obstacle).unwrap();
        file.save_what_is_unsaved();
        assert_eq!(started(home.path()).decisions, edition(2, CLOSED));
    }
}
