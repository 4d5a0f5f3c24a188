//! What a glob has matched, in a form that is small enough for the log.
//!
//! A survey usually only grows. A file that is gone may have been purged, and the image would then
//! lack its shots with nothing else to show for it. So each job's matches are compared with those
//! of its owner's last job on the same glob.

use std::{collections::BTreeMap, path::Path};

use serde::{Deserialize, Serialize};

use crate::Site;

/// One glob's summary has at most so many buckets, of about ten bytes each.
const MOST_BUCKETS: usize = 2048;

/// And all of one job's together, so that they take a small part of its description.
const MOST_BUCKETS_A_JOB: usize = 16_384;

/// Bounds a closer look at one bucket, and keeps a sum that fits by chance rare.
const MOST_CHOICES: u64 = 200_000;

/// A job's globs, and what to do if one has lost files.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Globs {
    pub all: Vec<Glob>,
    pub may_have_lost_files: bool,
    /// The client can [look closer](Glob::lost_among) if the summaries leave a doubt, and has yet to.
    #[serde(default)]
    pub may_look_closer: bool,
}

/// A pattern at a site, and what it has matched.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Glob {
    /// `SITE:PATTERN`.
    pub name: String,
    /// How many of the last bits of a path's hash are dropped to give its bucket. It is zero while
    /// there is room for a bucket a file.
    shift: u8,
    buckets: BTreeMap<u32, Bucket>,
}

/// How many paths fall into a bucket, and the sum of another hash of each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Bucket {
    files: u32,
    sum: u32,
}

impl Glob {
    /// The end of a [`refusal`](Self::refusal).
    pub const ADVICE: &str = "Put them back, or give --accept-lost-files to run on the rest";

    /// Why a job is not accepted before its client has looked closer.
    pub const DOUBT: &str = "a glob has gained so many files that it may have lost some unseen";

    /// `globs` is how many the job has in all.
    pub fn new<'a>(
        site: Site,
        pattern: &Path,
        paths: impl ExactSizeIterator<Item = &'a Path>,
        globs: usize,
    ) -> Self {
        let room = (MOST_BUCKETS_A_JOB / globs).clamp(1, MOST_BUCKETS);
        let shift = if paths.len() <= room { 0 } else { (u32::BITS - room.ilog2()) as u8 };
        let buckets = merge(paths.map(hashed), shift);
        Self { name: format!("{site}:{}", pattern.display()), shift, buckets }
    }

    /// How many of the `earlier` files are certainly gone. With more files than buckets, a lost one
    /// is overlooked if its bucket has gained more than it has lost.
    pub fn lost_since(&self, earlier: &Self) -> u64 {
        let shift = self.shift.max(earlier.shift);
        let coarse = |glob: &Self| {
            merge(glob.buckets.iter().map(|(&key, &bucket)| (key, bucket)), shift - glob.shift)
        };
        let now = coarse(self);
        let lost = coarse(earlier).into_iter().map(|(key, before)| {
            let after = now.get(&key).copied().unwrap_or_default();
            let has_swapped = before.files == after.files && before.sum != after.sum;
            u64::from(before.files.saturating_sub(after.files)) + u64::from(has_swapped)
        });
        lost.sum()
    }

    /// Whether [`lost_since`](Self::lost_since) may have overlooked a file.
    pub fn may_hide_a_loss(&self, earlier: &Self) -> bool {
        let files = |glob: &Self| glob.buckets.values().map(|it| u64::from(it.files)).sum::<u64>();
        self.shift.max(earlier.shift) > 0 && files(self) > files(earlier)
    }

    /// Whether it is the summary of just these.
    pub fn is_of<'a>(&self, paths: impl Iterator<Item = &'a Path>) -> bool {
        self.buckets == merge(paths.map(hashed), self.shift)
    }

    /// How many of its own files are certainly not among these. A bucket has lost none only if some
    /// choice of the paths that now fall into it gives its old count and sum. `None` if none is
    /// certainly lost, and a bucket has too many choices to tell.
    pub fn lost_among<'a>(&self, paths: impl Iterator<Item = &'a Path>) -> Option<u64> {
        let mut is_sure = true;
        let mut now = BTreeMap::<u32, Vec<u32>>::new();
        for (key, file) in paths.map(hashed) {
            now.entry(key.checked_shr(self.shift.into()).unwrap_or(0)).or_default().push(file.sum);
        }
        let lost = self.buckets.iter().map(|(key, before)| {
            let (sums, old) = (now.get(key).map_or(&[][..], |it| it), before.files as usize);
            let Some(new) = sums.len().checked_sub(old) else { return (old - sums.len()) as u64 };
            let all = sums.iter().fold(0, |all: u32, sum| all.wrapping_add(*sum));
            let (count, sum) = (old, before.sum).min((new, all.wrapping_sub(before.sum)));
            let choices = (0..count as u64).try_fold(1, |choices, chosen| {
                Some(choices * (sums.len() as u64 - chosen) / (chosen + 1))
                    .filter(|&it| it <= MOST_CHOICES)
            });
            is_sure &= choices.is_some();
            u64::from(choices.is_some() && !has_choice(sums, count, sum))
        });
        Some(lost.sum()).filter(|&lost| is_sure || lost > 0)
    }

    /// Roughly what it takes in a snapshot.
    pub fn bytes(&self) -> usize {
        self.name.len() + 10 * (self.buckets.len() + 1)
    }

    /// Why a job on it is refused. `files` says which or how many.
    pub fn refusal(name: &str, files: &str) -> String {
        format!("{name} has lost files since your last job on it: {files}. {}", Self::ADVICE)
    }
}

fn hashed(path: &Path) -> (u32, Bucket) {
    let hash = blake3::hash(path.as_os_str().as_encoded_bytes());
    let (words, _) = hash.as_bytes().as_chunks();
    (u32::from_le_bytes(words[0]), Bucket { files: 1, sum: u32::from_le_bytes(words[1]) })
}

/// Whether `count` of the numbers add up to `sum`.
fn has_choice(numbers: &[u32], count: usize, sum: u32) -> bool {
    let Some(more) = count.checked_sub(1) else { return sum == 0 };
    (0..numbers.len() - more)
        .any(|first| has_choice(&numbers[first + 1..], more, sum.wrapping_sub(numbers[first])))
}

fn merge(buckets: impl Iterator<Item = (u32, Bucket)>, shift: u8) -> BTreeMap<u32, Bucket> {
    let mut merged = BTreeMap::<u32, Bucket>::new();
    for (key, bucket) in buckets {
        let into = merged.entry(key.checked_shr(shift.into()).unwrap_or(0)).or_default();
        into.files = into.files.saturating_add(bucket.files);
        into.sum = into.sum.wrapping_add(bucket.sum);
    }
    merged
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use super::*;

    fn glob(shots: impl Iterator<Item = u32>) -> Glob {
        let paths = Vec::from_iter(shots.map(|shot| PathBuf::from(format!("/survey/{shot}"))));
        let site = "north".parse().unwrap();
        Glob::new(site, Path::new("/survey/*"), paths.iter().map(PathBuf::as_path), 1)
    }

    #[test]
    fn growth_is_never_taken_for_a_loss_and_a_loss_shows_beside_growth() {
        for (before, after) in [(10, 10), (10, 2000), (2000, 2100), (50_000, 50_000), (9000, 9050)]
        {
            let earlier = glob(0..before);
            assert!(earlier.buckets.len() <= MOST_BUCKETS);
            assert_eq!(glob(0..after).lost_since(&earlier), 0, "{before} to {after}");
            assert_eq!(glob(1..after + 1).lost_since(&earlier), 1, "{before} to {after}");
        }
        assert_eq!(glob(0..10).lost_since(&glob(0..9000)), 8990);
    }

    #[test]
    fn a_closer_look_finds_a_loss_among_thousands_of_new_files() {
        let path = |shot| PathBuf::from(format!("/survey/{shot}"));
        for (before, after) in [(2000, 50_000), (3000, 9000), (50_000, 51_000)] {
            let (earlier, now) = (glob(0..before), Vec::from_iter((0..after).map(path)));
            assert!(glob(1..after).may_hide_a_loss(&earlier));
            assert_eq!(earlier.lost_among(now.iter().map(PathBuf::as_path)), Some(0));
            assert_eq!(earlier.lost_among(now[3..].iter().map(PathBuf::as_path)), Some(3));
        }
        let doubled = Vec::from_iter((1..200_000).map(path));
        assert_eq!(glob(0..100_000).lost_among(doubled.iter().map(PathBuf::as_path)), None);
    }
}
