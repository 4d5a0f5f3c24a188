//! What keeps a job from finishing sooner, by name.

use std::{collections::BTreeSet, fmt};

use gridspan_model::{Link, Network, Rate, Site};
use serde::Serialize;

/// The limits that form a minimum cut: more of any one of them would shorten the job.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Bottleneck(pub BTreeSet<Limit>);

/// A resource that can limit a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Limit {
    Nodes(Site),
    Uplink(Site),
    /// The machines of the site's gateways, together.
    Gateways(Site),
    Link(Site, Site),
    /// The site's links out, which carry its partials beside any chunks.
    Return(Site),
}

/// Links that add up to this part of what a site's gateways can move are held back by those.
const GATEWAYS_FULL: f64 = 0.85;

impl Bottleneck {
    /// Links behind full gateways are measured at what those let through. So are the site's nodes,
    /// whose pace includes reading each chunk from a gateway. The limits then tie, and noise decides
    /// which of them binds in the plan. More gateways would help, so they are named.
    pub(crate) fn blaming_full_gateways(mut self, network: &Network) -> Self {
        let planned = self.0.clone();
        let binds = |link: &&Link| planned.contains(&Limit::Link(link.from, link.to));
        for (&site, caps) in &network.uplinks {
            for (gateways, is_inbound) in [(caps.gateways_in, true), (caps.gateways_out, false)] {
                let links = network
                    .links
                    .iter()
                    .filter(|it| site == if is_inbound { it.to } else { it.from });
                let binding = links.clone().filter(binds);
                let capacity: f64 = binding.clone().map(|it| it.capacity.bytes_per_second).sum();
                let used: f64 = links.map(|it| it.used.bytes_per_second).sum();
                let is_behind =
                    capacity > 0.0 || is_inbound && planned.contains(&Limit::Nodes(site));
                let is_full = |it: Rate| capacity.max(used) > GATEWAYS_FULL * it.bytes_per_second;
                if is_behind && gateways.is_some_and(is_full) {
                    binding.for_each(|it| _ = self.0.remove(&Limit::Link(it.from, it.to)));
                    self.0.insert(Limit::Gateways(site));
                }
            }
        }
        self
    }
}

impl fmt::Display for Bottleneck {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (mut nodes, mut uplinks, mut links) = (Vec::new(), Vec::new(), Vec::new());
        for limit in &self.0 {
            match *limit {
                Limit::Nodes(site) => nodes.push(site.to_string()),
                Limit::Uplink(site) => uplinks.push(format!("the uplink of {site}")),
                Limit::Gateways(site) => uplinks.push(format!("the gateways of {site}")),
                Limit::Return(site) => uplinks.push(format!("the results' way out of {site}")),
                Limit::Link(from, to) => links.push((from, to)),
            }
        }
        let mut phrases = uplinks;
        phrases.extend(name_links(links));
        phrases.extend((!nodes.is_empty()).then(|| format!("the nodes at {}", nodes.join(", "))));
        match phrases.is_empty() {
            true => f.write_str("the last chunks"),
            false => f.write_str(&phrases.join("; ")),
        }
    }
}

/// Names links by the site that most of them share, as long as two do.
fn name_links(mut links: Vec<(Site, Site)>) -> Vec<String> {
    let mut phrases = Vec::new();
    loop {
        let groups = links.iter().flat_map(|&(from, to)| [("out of", from), ("into", to)]);
        let is_in =
            |(way, site), &(from, to): &(Site, Site)| site == if way == "into" { to } else { from };
        let sized = groups.map(|group| (links.iter().filter(|l| is_in(group, l)).count(), group));
        let Some((count @ 2.., group @ (way, site))) = sized.max() else { break };
        phrases.push(format!("{count} links {way} {site}"));
        links.retain(|link| !is_in(group, link));
    }
    phrases.extend(links.iter().map(|(from, to)| format!("the link from {from} to {to}")));
    phrases
}
