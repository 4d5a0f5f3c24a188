//! Why one job took longer than another.

use std::{collections::BTreeMap, fmt};

use gridspan_model::Site;
use serde::Serialize;

use crate::{
    Table,
    sections::{Section, seconds},
    share,
    table::COMPUTING,
};

/// A cause whose cost differs by less than this part of the longer job's time is not shown.
const LEAST_SHOWN: f64 = 0.005;

/// Two jobs side by side. In each pair the job's own figure comes first, and then the other's.
#[derive(Debug, Serialize)]
pub struct Comparison {
    pub ids: [String; 2],
    pub elapsed_s: [f64; 2],
    pub chunks: [u64; 2],
    /// Those that explain the most of the difference come first. Their differences add up to it.
    pub causes: Vec<CauseAgainst>,
    pub sites: Vec<SiteAgainst>,
}

/// What one use of the slots' time took in both jobs.
#[derive(Debug, Serialize)]
pub struct CauseAgainst {
    pub cause: String,
    pub seconds: [f64; 2],
    pub difference_s: f64,
}

/// What one site offered to both jobs.
#[derive(Debug, Serialize)]
pub struct SiteAgainst {
    pub site: Site,
    pub slots: [u64; 2],
    pub chunks: [u64; 2],
    pub median_s: [Option<f64>; 2],
}

impl Comparison {
    pub fn new(ids: [&str; 2], tables: [&Table; 2]) -> Self {
        let mut costs = BTreeMap::<&str, [f64; 2]>::new();
        let mut sites = BTreeMap::new();
        for (side, table) in tables.into_iter().enumerate() {
            for used in &table.slots {
                costs.entry(&used.cause).or_default()[side] = used.seconds;
            }
            for own in &table.sites {
                let site = sites.entry(own.site).or_insert(SiteAgainst {
                    site: own.site,
                    slots: [0; 2],
                    chunks: [0; 2],
                    median_s: [None; 2],
                });
                site.slots[side] = own.slots;
                site.chunks[side] = own.chunks;
                let median_s = own.kernels.as_ref().map(|kernels| kernels.median_s);
                site.median_s[side] = median_s.filter(|&median_s| median_s > 0.0);
            }
        }
        let elapsed_s = tables.map(|table| table.elapsed_s);
        let mut causes = Vec::from_iter(costs.into_iter().map(|(cause, seconds)| CauseAgainst {
            cause: cause.to_owned(),
            seconds,
            difference_s: seconds[0] - seconds[1],
        }));
        let explained = |cause: &CauseAgainst| cause.difference_s * (elapsed_s[0] - elapsed_s[1]);
        causes.sort_by(|first, second| explained(second).total_cmp(&explained(first)));
        Self {
            ids: ids.map(String::from),
            elapsed_s,
            chunks: tables.map(|table| table.chunks),
            causes,
            sites: sites.into_values().collect(),
        }
    }

    /// Such as "tuesday took 11.2 s longer than monday. The largest cause is ...".
    pub fn verdict(&self) -> String {
        let [id, other] = &self.ids;
        let difference_s = self.elapsed_s[0] - self.elapsed_s[1];
        let way = if difference_s < 0.0 { "less" } else { "longer" };
        let took = format!("{id} took {} {way} than {other}.", seconds(difference_s.abs()));
        let Some(first) = self.causes.first() else { return took };
        let cost = seconds(first.difference_s.abs());
        let detail =
            if first.cause == COMPUTING { self.why_computing_differs() } else { String::new() };
        format!("{took} The largest part of that, {cost}, is {}{detail}.", first.cause)
    }

    fn why_computing_differs(&self) -> String {
        let both = |figure: &dyn Fn(&SiteAgainst, usize) -> f64| {
            [0, 1].map(|side| self.sites.iter().map(|site| figure(site, side)).sum::<f64>())
        };
        let slots = both(&|site, side| site.slots[side] as f64);
        let chunks = both(&|site, side| site.chunks[side] as f64);
        let kernels_s =
            both(&|site, side| site.chunks[side] as f64 * site.median_s[side].unwrap_or(0.0));
        let [chunk, other_chunk] = [0, 1].map(|side| seconds(share(kernels_s[side], chunks[side])));
        format!(
            ": {} chunks of {chunk} on {} slots, against {} of {other_chunk} on {}",
            chunks[0], slots[0], chunks[1], slots[1]
        )
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [id, other] = &self.ids;
        let least_s = LEAST_SHOWN * self.elapsed_s[0].max(self.elapsed_s[1]);
        let row = |cause: &str, [own_s, other_s]: [f64; 2]| {
            let sign = if own_s > other_s { "+" } else { "" };
            let difference = format!("{sign}{}", seconds(own_s - other_s));
            [cause.to_owned(), seconds(own_s), seconds(other_s), difference]
        };
        let shown = self.causes.iter().filter(|cause| cause.difference_s.abs() >= least_s);
        let causes = shown.map(|cause| row(&cause.cause, cause.seconds));
        let causes = causes.chain([row("in all", self.elapsed_s)]);
        let sites = self.sites.iter().map(|site| {
            let [slots, chunks] =
                [site.slots, site.chunks].map(|[own, other]| format!("{own} against {other}"));
            let [own, other] = site.median_s.map(|time_s| time_s.map_or("none".into(), seconds));
            [site.site.to_string(), slots, chunks, format!("{own} against {other}")]
        });
        writeln!(f, "{}\n", self.verdict())?;
        Section::new("The slots' time", ["spent on", id, other, "difference"], causes).fmt(f)?;
        Section::new("Sites", ["site", "slots", "chunks", "a typical chunk"], sites).fmt(f)
    }
}
