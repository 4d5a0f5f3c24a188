//! Sites, and the links between them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::invalid::{Invalid, from_toml, not_negative, positive, require, within};
use crate::{Rate, Site};

/// The sites and links of an emulated or simulated consortium.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    #[serde(rename = "site")]
    pub sites: Vec<SiteSpec>,
    #[serde(default, rename = "link")]
    pub links: Vec<LinkSpec>,
    #[serde(default)]
    pub gateways: GatewaySpec,
    /// Hosts move bytes at this part of their usual rates.
    #[serde(default = "reference_speed")]
    pub host_speed: f64,
}

/// The gateways of every site. The limit charges their cables, and the floor does not.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewaySpec {
    pub count: u32,
    /// Each gateway host's interface, each way, if it differs from the other hosts'.
    pub mbit: Option<f64>,
}

impl GatewaySpec {
    pub const MOST: u32 = 16;

    /// The same, but for what is given. Another count alone keeps the total of a stated rate.
    pub fn with(self, count: Option<u32>, mbit: Option<f64>) -> Self {
        let count = count.unwrap_or(self.count);
        let shared = self.mbit.map(|mbit| mbit * f64::from(self.count) / f64::from(count));
        Self { count, mbit: mbit.or(shared) }
    }
}

impl Default for GatewaySpec {
    fn default() -> Self {
        Self { count: 2, mbit: None }
    }
}

/// One site of a [`Topology`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteSpec {
    pub name: Site,
    pub nodes: u32,
    /// How many chunks a node runs at once.
    #[serde(default = "super::one")]
    pub slots: u32,
    /// Of one slot, against a reference node.
    #[serde(default = "reference_speed")]
    pub speed: f64,
    #[serde(default)]
    pub replicas: u32,
    /// Caps all of the site's wide-area traffic together, each way.
    pub uplink_mbit: Option<f64>,
}

impl SiteSpec {
    /// The slots of all its nodes.
    pub fn total_slots(&self) -> u64 {
        u64::from(self.nodes) * u64::from(self.slots)
    }
}

fn reference_speed() -> f64 {
    1.0
}

/// One link of a [`Topology`], in both directions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkSpec {
    pub between: [Site; 2],
    pub mbit: f64,
    pub mbit_back: Option<f64>,
    #[serde(default)]
    pub rtt_ms: f64,
    #[serde(default)]
    pub loss_percent: f64,
}

/// One direction of a link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DirectedLink {
    pub from: Site,
    pub to: Site,
    pub mbit: f64,
    pub rtt_ms: f64,
    pub loss_percent: f64,
}

impl Topology {
    pub fn parse(file: &str, text: &str) -> Result<Self, Invalid> {
        from_toml(text)
            .and_then(|topology: Self| topology.validate().map(|()| topology))
            .map_err(|error| error.in_file(file))
    }

    /// Divides each site's nodes by `factor`, and leaves the site as fast as it was.
    pub fn thin(mut self, factor: u32) -> Self {
        for site in self.sites.iter_mut().filter(|site| site.nodes > 0) {
            let nodes = site.nodes.div_ceil(factor);
            site.speed *= f64::from(site.nodes) / f64::from(nodes);
            site.nodes = nodes;
        }
        self
    }

    /// Divides every link's and every host's rate by `factor`.
    pub fn scale(mut self, factor: f64) -> Self {
        let links = self.links.iter_mut();
        let links = links.flat_map(|link| [Some(&mut link.mbit), link.mbit_back.as_mut()]);
        let uplinks = self.sites.iter_mut().map(|site| site.uplink_mbit.as_mut());
        let hosts = [self.gateways.mbit.as_mut(), Some(&mut self.host_speed)];
        links.chain(uplinks).chain(hosts).flatten().for_each(|rate| *rate /= factor);
        self
    }

    /// The rate of a host's cable, memory or disk, given its `usual` one.
    pub fn host_rate(&self, usual: Rate) -> Rate {
        Rate { bytes_per_second: usual.bytes_per_second * self.host_speed }
    }

    pub fn site(&self, name: Site) -> Option<&SiteSpec> {
        self.sites.iter().find(|site| site.name == name)
    }

    pub fn index_of(&self, name: Site) -> Option<usize> {
        self.sites.iter().position(|site| site.name == name)
    }

    pub(super) fn link(&self, one: Site, other: Site) -> Option<&LinkSpec> {
        self.links.iter().find(|link| link.between == [one, other] || link.between == [other, one])
    }

    pub fn directed_links(&self) -> impl Iterator<Item = DirectedLink> {
        self.links.iter().flat_map(|link| {
            let LinkSpec { between: [from, to], mbit, mbit_back, rtt_ms, loss_percent } = *link;
            let forth = DirectedLink { from, to, mbit, rtt_ms, loss_percent };
            [forth, DirectedLink { from: to, to: from, mbit: mbit_back.unwrap_or(mbit), ..forth }]
        })
    }

    pub fn validate(&self) -> Result<(), Invalid> {
        for (index, site) in self.sites.iter().enumerate() {
            self.validate_site(index, site).map_err(|e| e.under(format_args!("site[{index}]")))?;
        }
        for (index, link) in self.links.iter().enumerate() {
            self.validate_link(link).map_err(|e| e.under(format_args!("link[{index}]")))?;
        }
        require(self.sites.iter().any(|site| site.nodes > 0), "site.nodes", "no site has any")?;
        let GatewaySpec { count, mbit } = self.gateways;
        let most = GatewaySpec::MOST;
        require(
            (1..=most).contains(&count),
            "gateways.count",
            format_args!("is from 1 to {most}"),
        )?;
        mbit.map_or(Ok(()), |mbit| positive("gateways.mbit", mbit))?;
        positive("host_speed", self.host_speed)?;
        self.validate_placement()?;
        self.validate_routes()
    }

    pub(super) fn knows(&self, key: &str, name: Site) -> Result<(), Invalid> {
        require(self.site(name).is_some(), key, format_args!("there is no site `{name}`"))
    }

    fn validate_site(&self, index: usize, site: &SiteSpec) -> Result<(), Invalid> {
        let first = self.index_of(site.name) == Some(index);
        require(first, "name", format_args!("`{}` is listed twice", site.name))?;
        positive("slots", site.slots.into())?;
        positive("speed", site.speed)?;
        site.uplink_mbit.map_or(Ok(()), |mbit| positive("uplink_mbit", mbit))
    }

    fn validate_link(&self, link: &LinkSpec) -> Result<(), Invalid> {
        let [one, other] = link.between;
        self.knows("between", one)?;
        self.knows("between", other)?;
        require(one != other, "between", format_args!("`{one}` is at both ends"))?;
        let first = self.link(one, other).is_some_and(|first| std::ptr::eq(first, link));
        require(first, "between", format_args!("`{one}` and `{other}` are linked twice"))?;
        positive("mbit", link.mbit)?;
        positive("mbit_back", link.mbit_back.unwrap_or(link.mbit))?;
        not_negative("rtt_ms", link.rtt_ms)?;
        within("loss_percent", link.loss_percent, 100.0)
    }

    fn validate_placement(&self) -> Result<(), Invalid> {
        let all: u64 = self.sites.iter().map(|site| u64::from(site.replicas)).sum();
        require(all > 0, "site.replicas", "no site has any; place 3 or 5")?;
        match self.sites.iter().find(|site| 2 * u64::from(site.replicas) > all) {
            None => Ok(()),
            Some(SiteSpec { name, replicas, .. }) => Err(Invalid::at(
                "site.replicas",
                format_args!(
                    "`{name}` holds a majority of the replicas ({replicas} of {all}), so a saved \
                     result would not survive its loss"
                ),
            )),
        }
    }

    fn validate_routes(&self) -> Result<(), Invalid> {
        let start = self.sites[0].name;
        let mut reached = BTreeSet::from([start]);
        while let Some(lane) = self
            .directed_links()
            .find(|lane| reached.contains(&lane.from) && !reached.contains(&lane.to))
        {
            reached.insert(lane.to);
        }
        match self.sites.iter().find(|site| !reached.contains(&site.name)) {
            None => Ok(()),
            Some(SiteSpec { name, .. }) => {
                Err(Invalid::at("link", format_args!("no route joins `{start}` and `{name}`")))
            }
        }
    }
}
