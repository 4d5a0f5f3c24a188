//! The policy's two files in a gateway's home: the operator's, and the copy that is in force. All blocks.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use gridspan_model::{
    Site,
    policy::{FILE_NAME, MOST_BYTES, Policy},
};
use gridspan_protocol::site::Decisions;

use crate::records;

const IN_FORCE: &str = "policy-in-force";

/// Jobs' numbers count up, so the lowest evictions are of jobs that are long over.
const MOST_EVICTIONS: usize = 4096;

/// The decisions that a gateway obeys, and what it has last read of its operator's file.
pub struct PolicyFile {
    home: PathBuf,
    pub decisions: Decisions,
    pub policy: Policy,
    pub mistake: Option<String>,
}

impl PolicyFile {
    pub fn open(home: &Path) -> Self {
        let saved = fs::read(home.join(IN_FORCE)).unwrap_or_default();
        let decisions: Decisions = records::read(&saved).next().unwrap_or_default();
        let policy = decisions.policy.as_ref().and_then(|(_, text)| accepted(text));
        Self { home: home.into(), decisions, policy: policy.unwrap_or_default(), mistake: None }
    }

    /// The text of the operator's file, if that is not the policy in force.
    pub fn edited(&self) -> Result<Option<String>, String> {
        let mut text = String::new();
        let read = File::open(self.home.join(FILE_NAME))
            .and_then(|file| file.take(2 * MOST_BYTES as u64).read_to_string(&mut text));
        let in_force = self.decisions.policy.as_ref().map(|(_, text)| text);
        match read {
            Ok(_) => Ok(Some(text).filter(|text| in_force != Some(text))),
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
        expected: Option<u64>,
        is_member: impl Fn(Site) -> bool,
    ) -> bool {
        let parse = |text: String| Policy::parse(&text, is_member).map(|policy| (policy, text));
        let parsed = edited.and_then(|text| text.map(parse).transpose());
        let path = self.home.join(FILE_NAME);
        let mistake = parsed.as_ref().err().map(|why| format!("{}: {why}", path.display()));
        if let Some(mistake) = mistake.as_ref().filter(|_| mistake != self.mistake) {
            tracing::error!(mistake, "the site's policy stays as it was");
        }
        self.mistake = mistake;
        let Ok(Some((policy, text))) = parsed else { return false };
        let after_last = (self.decisions.policy.as_ref().map(|last| last.0).max(expected))
            .map_or(0, |last| last.saturating_add(1));
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.decisions.policy = Some((now.max(after_last), text));
        self.policy = policy;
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
            // If the operator's file kept the earlier text, that would be taken for a new edit.
            self.overwrite(text)?;
            self.decisions.policy = other.policy;
            self.policy = policy;
            self.mistake = None;
        }
        if self.decisions == before { Ok(()) } else { self.save() }
    }

    fn overwrite(&self, text: &str) -> io::Result<()> {
        let path = self.home.join(FILE_NAME);
        if self.edited() != Ok(None) && path.exists() {
            fs::copy(&path, path.with_extension("toml.replaced"))?;
        }
        records::replace(&path, text.as_bytes())
    }

    fn save(&self) -> io::Result<()> {
        records::replace(&self.home.join(IN_FORCE), &records::encode(&self.decisions))
            .inspect_err(|error| tracing::error!(%error, "cannot save the policy that is in force"))
    }
}

/// A policy that has once been put in force stays good when a site that it names leaves.
fn accepted(text: &str) -> Option<Policy> {
    Policy::parse(text, |_| true).ok()
}

#[cfg(test)]
gridspan_schema::keep!(policy_in_force, Free: Decisions);
