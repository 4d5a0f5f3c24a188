//! Who may read kept outputs, and where they may lie: by the rules of their exports, as last heard.

use super::Keeping;
use crate::{
    Site,
    export::{Access, Rules},
};

impl Keeping {
    /// Of the exports at one site.
    pub fn rules_from(&self, exporter: Site) -> Rules {
        self.heard.get(&exporter).cloned().unwrap_or_else(|| self.binding_part(&self.rules))
    }

    /// What binds these outputs of an export's rules. Only a stage passes on the export's own bytes.
    pub fn binding_part(&self, rules: &Rules) -> Rules {
        Rules {
            users: rules.users.clone(),
            sites: rules.sites.clone(),
            keep: rules.keep,
            relay: rules.relay || self.stage.is_none(),
            ..Rules::default()
        }
    }

    /// What a job on these outputs must keep to. It names no users, whose names depend on their export's site.
    pub fn present_rules(&self) -> Rules {
        let Rules { sites, listed_in, .. } = self.rules.clone();
        let first =
            Rules { sites: sites.filter(|_| listed_in.is_empty()), listed_in, ..Rules::default() };
        let exporters = self.rules.listed_in.keys().chain(self.heard.keys());
        let each = exporters.map(|&exporter| self.rules_from(exporter));
        Rules { users: None, ..each.fold(first, Rules::and) }
    }

    /// Why this reader may not have them, if it may not.
    pub fn refusal(&self, reader: &Access) -> Option<String> {
        let access = Access { is_kept: true, may_relay: true, ..reader.clone() };
        let mut heard = self.heard.iter();
        let refusal = heard.find_map(|(&exporter, rules)| rules.refusal(&access, exporter));
        refusal.or_else(|| self.present_rules().refusal(&access, access.user.site))
    }

    /// The site that has the files themselves need not give up what was made of them.
    pub fn may_lie_at(&self, site: Site) -> bool {
        self.stage.as_ref().is_none_or(|stage| stage.sites().any(|other| other == site))
            && self
                .heard
                .iter()
                .all(|(&exporter, rules)| exporter == site || rules.lets_keep_at(site))
    }
}
