//! Jobs that read what other jobs have made.
//!
//! A saved result lies on the replicas. The outputs of an `--intermediate` job, and the chunks of a
//! named stage, are **kept** at sites instead, and all that such a job saves is a [`Receipt`] for
//! each. Either kind of input is **held** by Gridspan itself, under its digest, so it cannot change.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Range,
};

use serde::{Deserialize, Serialize};

use super::{Blob, Divisible, JobSpec, Malformed, Origin, Split, Survey, TraceFormat};
use crate::{ChunkSet, Digest, JobId, Site, SubmissionId, export::Rules, status::Outcome};

/// A named stage is a job, whose id is its name after this.
pub const STAGE_PREFIX: &str = "stage:";

/// For each intermediate job that has gone into something, by its id and its dataset: a digest of all
/// the outputs that it had then. They may differ once they have been computed again.
pub type Lineage = BTreeMap<(String, u64), Digest>;

/// A job's place among other jobs. Those whose results are its input are in its `Survey`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Chain {
    /// Those of its files that other jobs make, by their names in this one.
    pub files: BTreeMap<String, Earlier>,
    /// How its input is divided, if other jobs make it or if the user expects a number of chunks.
    pub division: Option<Division>,
    /// Its description is not finished: stand-ins take the place of all that other jobs make.
    pub is_waiting: bool,
    /// `None` if its result is saved.
    pub keeping: Option<Keeping>,
    /// The survey that it had before a [`Repair`].
    pub whole: Option<Box<Survey>>,
    /// The sites that its user allowed, and whether it could be relayed, if exports' rules have narrowed that.
    #[serde(default)]
    pub unconfined: Option<(BTreeSet<Site>, bool)>,
    /// Its user takes its cells for big-endian, and they are saved little-endian like all reduced cells.
    #[serde(default)]
    pub is_swapped: bool,
}

/// What the user has asked of an input that may be listed later.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Division {
    pub split: Split,
    pub chosen: Option<ChunkSet>,
    pub expected_chunks: Option<u64>,
}

/// A job of the same user, whose result or kept outputs a later job reads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Earlier {
    pub job: String,
    /// One of its named results.
    pub result: Option<String>,
    /// Tells it from a later job that has taken its id.
    pub submission: Option<SubmissionId>,
    /// `None` until it has ended.
    pub made: Option<Made>,
}

/// What an [`Earlier`] job has left on the replicas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Made {
    /// A job gets another each time that its kept outputs are computed again.
    pub number: JobId,
    pub blob: Blob,
    /// The part of the blob that is meant.
    pub range: Range<u64>,
    /// If the blob is a list of receipts.
    pub keeping: Option<Keeping>,
    pub lineage: Lineage,
}

/// How a job's outputs are kept at sites, in place of being combined and saved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keeping {
    /// Names the outputs in the sites' caches. Drawn at random.
    pub dataset: u64,
    /// The job's id, by which a site finds out that it has been removed.
    pub job: String,
    /// Each output must be a file of this format.
    pub traces: Option<TraceFormat>,
    /// Where the job's files lie, and the sites that their exports allowed as it was described.
    pub rules: Rules,
    pub stage: Option<Stage>,
    /// Set once outputs have been lost.
    pub repair: Option<Repair>,
    /// What the exports at each site allowed when they were last asked, if that has changed since.
    /// It also has those of the job's folders that release 0.5 did not note.
    #[serde(default)]
    pub heard: BTreeMap<Site, Rules>,
    /// How the job's own input was divided.
    #[serde(default)]
    pub split: Option<Split>,
}

/// The state of a job that computes again, or has computed again, the outputs that one site had.
/// Meanwhile its survey is the subset of those chunks. Its result has only their receipts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Repair {
    pub lost_at: Site,
    /// The job's earlier results, oldest first. A chunk's latest receipt is the one that counts.
    pub receipts: Vec<Blob>,
}

/// Kept outputs that are copies of a survey's chunks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stage {
    /// Each has all the chunks.
    pub holders: BTreeSet<Site>,
    pub split: Split,
    /// The other sites that could have been chosen. They take the places of holders that have gone, in this order.
    #[serde(default)]
    pub reserves: Vec<Site>,
    /// How many holders it began with. Release 0.5 did not note that.
    #[serde(default)]
    pub copies: usize,
    /// The holders that are known to need no node for it. Release 0.5 kept chunks on nodes too.
    #[serde(default)]
    pub on_gateways: BTreeSet<Site>,
    /// The reserves that lacked the room when their turn came.
    #[serde(default)]
    pub passed_over: BTreeSet<Site>,
}

impl Stage {
    pub fn new(holders: BTreeSet<Site>, reserves: Vec<Site>, split: Split) -> Self {
        Self {
            copies: holders.len(),
            on_gateways: holders.clone(),
            passed_over: BTreeSet::new(),
            holders,
            split,
            reserves,
        }
    }

    pub fn wanted_copies(&self) -> usize {
        self.copies.max(self.holders.len())
    }

    /// Release 0.5 noted neither reserves nor the sites that the user allowed. A site that exports the
    /// whole survey has its bytes already, so it can be one.
    pub fn give_reserve_if_of_0_5(&mut self, exporters: BTreeSet<Site>) {
        if self.copies == 0 {
            self.copies = self.holders.len();
            if exporters.len() == 1 {
                self.reserves.extend(exporters.difference(&self.holders));
            }
        }
    }

    /// All that hold it, or may come to.
    pub fn sites(&self) -> impl Iterator<Item = Site> {
        self.holders.iter().chain(&self.reserves).copied()
    }

    /// Those that should have it now, once it is made. A dismissed one is listed only if no reserve is left.
    /// One that `may_be_namesake` of a dismissed site holds it too, but puts no reserve out of its place.
    /// Nor does one that was passed over, which may have chunks.
    pub fn present_holders(
        &self,
        is_dismissed: impl Fn(Site) -> bool,
        may_be_namesake: impl Fn(Site) -> bool,
    ) -> BTreeSet<Site> {
        let copies = self.wanted_copies();
        let fills_place = |site: Site| !may_be_namesake(site) && !self.passed_over.contains(&site);
        let (dismissed, members): (Vec<_>, Vec<_>) =
            self.sites().partition(|&site| is_dismissed(site));
        let mut present = BTreeSet::new();
        for site in members {
            if present.iter().filter(|&&site| fills_place(site)).count() < copies {
                present.insert(site);
            }
        }
        let lacking = copies.saturating_sub(present.len());
        present.extend(dismissed.into_iter().take(lacking));
        present
    }

    /// Nobody knows which nodes those would be, so the site cannot be sure that it lacks a chunk.
    pub fn may_be_on_nodes_at(&self, site: Site) -> bool {
        self.holders.contains(&site) && !self.on_gateways.contains(&site)
    }
}

/// Stands for one kept output in its job's result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    /// The number by which kernels know the chunk.
    pub number: u64,
    pub output: Blob,
    /// Where it was made.
    pub site: Site,
    /// The path that later kernels are told.
    pub path: String,
}

/// Names a held file to a gateway that is to read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Held {
    Saved { blob: Blob, range: Range<u64> },
    Kept { dataset: u64, output: Blob },
}

impl Earlier {
    /// What the job with this description and outcome has made. `None` while it runs, and an error
    /// if it will never make what is meant.
    pub fn look_at(
        &self,
        number: JobId,
        spec: &JobSpec,
        outcome: Option<&Outcome>,
    ) -> Result<Option<Made>, String> {
        if spec.submission != self.submission {
            return Err(self.removed());
        }
        let Some(work) = spec.work.divisible() else {
            return Err(format!("{self}: the result of an MPI job is a folder: fetch it first"));
        };
        work.require_users_byte_order().map_err(|why| format!("{self}: {why}"))?;
        let range = self.range_in(work).map_err(|why| format!("{self}: {why}"))?;
        let why = match outcome {
            None => return Ok(None),
            Some(&Outcome::Saved(blob)) => {
                let range = range.unwrap_or(0..blob.bytes);
                return Ok(Some(Made {
                    number,
                    blob,
                    range,
                    keeping: work.chain.keeping.clone(),
                    lineage: work.lineage()?,
                }));
            }
            Some(Outcome::Incomplete { skipped, .. }) => {
                format!(
                    "its result lacks {} of {} chunks, which were skipped",
                    skipped.count(),
                    work.chunks()
                )
            }
            // The first cause is passed down a long chain as it is.
            Some(Outcome::Failed(why)) if work.chain.is_waiting => return Err(why.clone()),
            Some(Outcome::Failed(why)) => format!("that job failed: {why}"),
            Some(Outcome::Cancelled) => "that job was cancelled".into(),
        };
        Err(format!("{self}: {why}"))
    }

    /// What has gone into these jobs, besides `all`. Two versions of one job are refused, since no run
    /// without a loss could give their mixture.
    pub fn lineage<'a>(
        jobs: impl IntoIterator<Item = &'a Self>,
        mut all: Lineage,
    ) -> Result<Lineage, String> {
        for earlier in jobs {
            for (source, version) in earlier.made.iter().flat_map(|made| &made.lineage) {
                if all.entry(source.clone()).or_insert(*version) != version {
                    return Err(format!(
                        "{earlier} and another of the job's inputs come from two versions of job:{}, \
                         whose lost outputs came out different when they were computed again: run the \
                         jobs between that one and this one again",
                        source.0
                    ));
                }
            }
        }
        Ok(all)
    }

    /// Whether both are one job's, or are saved results with the same bytes.
    pub fn is_same_as(&self, other: &Self) -> bool {
        let bytes = |job: &Self| job.made.as_ref().map(|made| (made.blob, made.range.clone()));
        (&self.job, &self.result, self.submission) == (&other.job, &other.result, other.submission)
            || self.keeping().is_none() && bytes(self).is_some() && bytes(self) == bytes(other)
    }

    pub fn removed(&self) -> String {
        format!("{self}: it has been removed")
    }

    /// `None` for all of the result.
    fn range_in(&self, work: &Divisible) -> Result<Option<Range<u64>>, String> {
        let named = work.output.named();
        match (&self.result, named.first()) {
            (None, None) => Ok(None),
            (None, Some((first, _))) => {
                Err(format!("its results have names: choose one, as in {self}/{}", first.name))
            }
            (Some(name), _) => work.output.find(&self.job, name).map(Some),
        }
    }

    pub fn keeping(&self) -> Option<&Keeping> {
        self.made.as_ref()?.keeping.as_ref()
    }

    /// Whether its outputs are computed again if they are lost. A stage's are not, since its survey
    /// may have changed or gone, and its holders may come back.
    pub fn is_intermediate(&self) -> bool {
        self.keeping().is_some_and(|keeping| keeping.stage.is_none())
    }
}

/// As the user wrote it.
impl fmt::Display for Earlier {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let kind = if self.job.starts_with(STAGE_PREFIX) { "" } else { "job:" };
        write!(formatter, "{kind}{}", self.job)?;
        self.result.iter().try_for_each(|name| write!(formatter, "/{name}"))
    }
}

impl Receipt {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a receipt can be encoded")
    }

    /// From receipts that lie end to end.
    pub fn decode_all(mut bytes: &[u8]) -> Result<Vec<Self>, Malformed> {
        let mut all = Vec::new();
        while !bytes.is_empty() {
            let (receipt, rest) = postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
            all.push(receipt);
            bytes = rest;
        }
        Ok(all)
    }
}

impl Divisible {
    /// Its input as the user asked for it.
    pub fn whole_survey(&self) -> &Survey {
        self.chain.whole.as_deref().unwrap_or(&self.survey)
    }

    pub fn expected_chunks(&self) -> Option<u64> {
        self.chain.division.as_ref()?.expected_chunks
    }

    /// For a result that is to be passed on as bare bytes.
    pub fn require_users_byte_order(&self) -> Result<(), &'static str> {
        let why = "its dtype is big-endian, and reduced cells are saved little-endian: take them as an \
                   array with `gridspan.attach`, or give that job a little-endian dtype";
        if self.chain.is_swapped { Err(why) } else { Ok(()) }
    }

    /// Whether its survey only stands in for an input that has yet to be listed.
    pub fn awaits_input(&self) -> bool {
        self.chain.is_waiting && self.chain.whole.is_none() && !self.survey.earlier.is_empty()
    }

    /// See [`Chain::unconfined`].
    pub fn unconfined(&self) -> (BTreeSet<Site>, bool) {
        let as_it_is = || (self.needs.sites.clone(), self.needs.may_relay);
        self.chain.unconfined.clone().unwrap_or_else(as_it_is)
    }

    /// Narrows it to what the exports of its files allow, or says why it cannot obey them.
    pub fn obey(&mut self, rules: &Rules) -> Result<(), String> {
        let asked = self.unconfined();
        rules.confine(&mut self.needs)?;
        let is_narrowed = (&asked.0, asked.1) != (&self.needs.sites, self.needs.may_relay);
        self.chain.unconfined = is_narrowed.then_some(asked);
        let Some(keeping) = &mut self.chain.keeping else { return Ok(()) };
        if !rules.keep {
            let why = "an export of the job's files lets nothing be kept of them, as a stage or by --intermediate";
            return Err(why.into());
        }
        if let Some(stage) = &mut keeping.stage {
            stage.reserves.retain(|&site| rules.computes_at(site));
            if !rules.relay {
                let why =
                    "its export forbids relaying the survey, which the holders of a stage would do";
                return Err(why.into());
            }
            if let Some(site) = stage.holders.iter().find(|&&site| !rules.computes_at(site)) {
                return Err(format!(
                    "its export does not let {site} hold the survey: remove the stage, and make it again"
                ));
            }
        }
        let Rules { sites, listed_in, .. } = rules.clone();
        keeping.rules = keeping.rules.clone().and(Rules { sites, listed_in, ..Rules::default() });
        keeping.heard.clear();
        Ok(())
    }

    /// What has gone into all that it reads.
    pub fn lineage(&self) -> Result<Lineage, String> {
        Earlier::lineage(self.earlier(), self.survey.lineage.clone())
    }

    /// Makes it a job on all its input again, if it was computing only lost outputs.
    pub fn abandon_repair(&mut self) {
        self.chain.keeping.iter_mut().for_each(|keeping| keeping.repair = None);
        if let Some(whole) = self.chain.whole.take() {
            self.survey = *whole;
        }
    }

    /// Makes it wait for the latest outputs of the intermediate jobs that it reads.
    pub fn wait_again(&mut self) {
        self.abandon_repair();
        self.chain.is_waiting = true;
        self.survey.lineage.clear();
        let kept = self.earlier_mut().filter(|earlier| earlier.is_intermediate());
        kept.for_each(|earlier| earlier.made = None);
    }

    /// What the replicas must keep of other jobs' results, and of its own earlier ones.
    pub(super) fn chained_blobs(&self) -> impl Iterator<Item = Blob> {
        // Once a file has been cut out of another job's results, the rest of those may go.
        let uncut =
            self.files.iter().filter(|file| file.origin == Origin::Uploaded(Blob::STAND_IN));
        let files = uncut.filter_map(|file| self.chain.files.get(&file.name));
        let made = self.survey.earlier.iter().chain(files).flat_map(|earlier| &earlier.made);
        let keepings = made.clone().flat_map(|made| &made.keeping).chain(&self.chain.keeping);
        let receipts =
            keepings.flat_map(|keeping| &keeping.repair).flat_map(|repair| repair.receipts.clone());
        let manifest = self.chain.whole.as_ref().and_then(|whole| whole.manifest.stored());
        made.map(|made| made.blob).chain(receipts).chain(manifest)
    }

    /// All the jobs that it reads, as input or as files.
    pub fn earlier(&self) -> impl Iterator<Item = &Earlier> {
        self.survey.earlier.iter().chain(self.chain.files.values())
    }

    pub fn earlier_mut(&mut self) -> impl Iterator<Item = &mut Earlier> {
        self.survey.earlier.iter_mut().chain(self.chain.files.values_mut())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserve_takes_a_dismissed_holders_place_and_keeps_it_if_the_name_is_used_again() {
        let sites = |names: &str| {
            Vec::from_iter(names.chars().map(|name| name.to_string().parse::<Site>().unwrap()))
        };
        let stage = Stage::new(BTreeSet::from_iter(sites("de")), sites("ba"), Split::File);
        for (dismissed, again, holders) in [
            ("", "", "de"),
            ("d", "", "be"),
            ("deb", "", "ad"),
            ("", "d", "bde"),
            ("", "de", "abde"),
        ] {
            let present = stage.present_holders(
                |site| sites(dismissed).contains(&site),
                |site| sites(again).contains(&site),
            );
            assert_eq!(present, BTreeSet::from_iter(sites(holders)), "{dismissed}, {again}");
        }
    }
}
