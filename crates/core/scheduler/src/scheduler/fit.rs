//! Whether a job's chunks fit on any node, and if not, why.

use std::{collections::BTreeMap, sync::Arc};

use gridspan_model::{Needs, Resources, Site};

/// Why a job cannot be accepted.
pub struct Refusal {
    pub why: String,
    /// A site whose nodes may be restarting, and would then fit the job.
    pub restarting: Option<Site>,
}

/// Why a job with these needs fits nowhere, if that is certain. `sites` has each site's kinds of
/// node, if they are known. A job waits if no site has any node yet.
pub fn refusal(
    needs: &Needs,
    sites: &BTreeMap<Site, Option<&[Arc<Resources>]>>,
    nodes_at: impl Fn(Site) -> u64,
) -> Option<String> {
    if let Some(unknown) = needs.sites.iter().find(|site| !sites.contains_key(site)) {
        let names: Vec<_> = sites.keys().map(Site::to_string).collect();
        return Some(format!(
            "--sites: there is no site {unknown}; there are {}",
            names.join(", ")
        ));
    }
    let mut reasons = Vec::new();
    for (site, kinds) in sites.iter().filter(|(site, _)| needs.allows_site(**site)) {
        if let (nodes @ 1.., node_set) = (nodes_at(*site), u64::from(needs.nodes.get()))
            && kinds.is_some()
            && nodes < node_set
        {
            reasons
                .push(format!("{site} has {nodes} of the {node_set} nodes that --nodes asks for"));
            continue;
        }
        let shortfalls = (*kinds)?.iter().map(|kind| kind.shortfall(needs));
        let nearest =
            shortfalls.collect::<Option<Vec<String>>>()?.into_iter().min_by_key(String::len);
        reasons.extend(nearest.map(|why| format!("at {site} a node {why}")));
    }
    (!reasons.is_empty()).then(|| format!("the job fits on no node: {}", reasons.join("; ")))
}
