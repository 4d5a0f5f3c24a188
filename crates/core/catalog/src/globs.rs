//! What each user's globs matched in their latest jobs. It outlasts those jobs.

use gridspan_model::{
    User,
    job::{Glob, JobSpec},
};

use super::Catalog;

/// A user's oldest globs are forgotten beyond this, which bounds what one adds to every snapshot.
/// It is room for a dozen of the largest, or hundreds of small ones.
const BYTES_A_USER: usize = 256 << 10;

impl Catalog {
    /// Why a new job may not run on what its globs match now.
    pub fn objection_to_globs(&self, spec: &JobSpec) -> Option<String> {
        spec.globs.all.iter().filter(|_| !spec.globs.may_have_lost_files).find_map(|glob| {
            let earlier = self.last_glob(spec.owner.user(), &glob.name)?;
            match glob.lost_since(earlier) {
                0 => (spec.globs.may_look_closer && glob.may_hide_a_loss(earlier))
                    .then(|| Glob::DOUBT.into()),
                lost => Some(Glob::refusal(&glob.name, &format!("at least {lost}"))),
            }
        })
    }

    pub fn last_glob(&self, user: User, name: &str) -> Option<&Glob> {
        self.globs.get(&user)?.iter().find(|it| it.name == name)
    }

    /// Moves them out of the description, which every site is sent.
    pub(super) fn remember_globs(&mut self, spec: &mut JobSpec) {
        let known = self.globs.entry(spec.owner.user()).or_default();
        for glob in std::mem::take(&mut spec.globs).all {
            known.retain(|it| it.name != glob.name);
            known.push_back(glob);
        }
        let mut bytes: usize = known.iter().map(Glob::bytes).sum();
        while bytes > BYTES_A_USER {
            bytes -= known.pop_front().expect("they have bytes").bytes();
        }
    }
}
