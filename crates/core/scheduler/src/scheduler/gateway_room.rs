//! The room that running jobs' files take on the sites' leaders.
//!
//! A job starts only if, beside all that run, its files fit where they begin and at one site that can
//! compute it. So the latest job can always end, and then the one before it. Two jobs could otherwise
//! each fill the site that the other needs.

use std::collections::BTreeMap;

use gridspan_catalog::files::WholeFiles;
use gridspan_model::{Site, job::Divisible};

use super::admission::Consortium;

/// What the jobs that have been considered so far take at each site.
pub struct GatewayRoom<'a> {
    consortium: Consortium<'a>,
    taken: BTreeMap<Site, u64>,
}

impl<'a> GatewayRoom<'a> {
    pub fn new<'w>(
        consortium: Consortium<'a>,
        running: impl Iterator<Item = &'w Divisible>,
    ) -> Self {
        let mut room = Self { consortium, taken: BTreeMap::new() };
        running.for_each(|work| room.take(&room.needs(work)));
        room
    }

    /// Reserves the job's room, or says what it waits for. It waits only for other jobs.
    pub fn reserve(&mut self, work: &Divisible) -> Result<(), String> {
        let needs = self.needs(work);
        let lack = |site: Site, needed: u64| {
            let taken = *self.taken.get(&site).filter(|_| needed > 0)?;
            let budget = self.consortium.disks[&site];
            (needed > budget.saturating_sub(taken)).then(|| {
                format!(
                    "its files need {needed} bytes at {site}, whose leading gateway has room for \
                     {budget}, and earlier jobs have reserved {taken}"
                )
            })
        };
        let computing = needs.iter().filter(|(site, _)| self.computes(*site, work));
        let everywhere = computing.map(|(site, files)| lack(*site, files.bytes()));
        let at_source = needs.iter().find_map(|(site, files)| lack(*site, files.own_bytes));
        if let Some(why) = at_source.or_else(|| everywhere.collect::<Option<Vec<_>>>()?.pop()) {
            return Err(why);
        }
        self.take(&needs);
        Ok(())
    }

    fn computes(&self, site: Site, work: &Divisible) -> bool {
        let has_cores = self.consortium.site_cores.get(&site).is_some_and(|&cores| cores > 0);
        has_cores && work.needs.allows_site(site)
    }

    /// Empty for a job whose files are all small.
    fn needs(&self, work: &Divisible) -> Vec<(Site, WholeFiles)> {
        let at = |&site: &Site| {
            let files = WholeFiles::at(site, work);
            let fetched_bytes = if self.computes(site, work) { files.fetched_bytes } else { 0 };
            (site, WholeFiles { fetched_bytes, ..files })
        };
        let are_large = WholeFiles::are_large(work);
        self.consortium.disks.keys().take_while(|_| are_large).map(at).collect()
    }

    /// Files that could never fit a site take nothing there.
    fn take(&mut self, needs: &[(Site, WholeFiles)]) {
        for (site, files) in needs {
            let mut sizes = [files.bytes(), files.own_bytes].into_iter();
            if let Some(bytes) =
                sizes.find(|bytes| (1..=self.consortium.disks[site]).contains(bytes))
            {
                let taken = self.taken.entry(*site).or_default();
                *taken = taken.saturating_add(bytes);
            }
        }
    }
}
