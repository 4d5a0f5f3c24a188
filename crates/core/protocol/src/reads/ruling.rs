//! What follows from a node's report. It depends only on the register and the report, so that every
//! replica decides alike.

use std::collections::BTreeSet;

use gridspan_model::{Digest, Site};

use super::{MOST_USES_A_SITE, Reads, Report, Rule, Source, State, Use, listings::Miss};

const REMEDY: &str = "Make it the same everywhere, or send it with --broadcast or --software. If \
                      the sites' own builds of a program are equivalent, give --site-builds";

/// Whether an attempt has failed because its node's files are not the job's.
pub fn is_exclusion(why: &str) -> bool {
    why.contains(REMEDY)
}

const REMEDY_FOR_RANKS: &str = "Make it the same everywhere, give the ranks yours with --share or \
                                --software, or choose --sites. If the sites' own builds of a \
                                program are equivalent, give --site-builds";

/// What the log does with a report.
#[derive(Clone, Debug, PartialEq)]
pub enum Ruling {
    /// The register has it all.
    Known,
    Add,
    /// It depends on what other nodes have now for these.
    Ask(Vec<Use>),
    /// The node's version has lost, to the one that is then `settled` if a conflict has decided it.
    Exclude {
        used: Use,
        why: String,
        settled: Option<(Digest, Source)>,
    },
    /// Work has been done with versions that lose to these, so the job starts again.
    Overrule(Vec<(Use, (Digest, Source))>),
    Fail(String),
}

/// One entry of a report.
#[derive(Clone, Copy)]
struct Claim<'a> {
    /// The submitter's.
    home: Site,
    site: Site,
    report: &'a Report,
    used: &'a Use,
    state: State,
}

impl Reads {
    /// `home` is the submitter's site, and `site` the node's.
    pub fn rule_on(&self, home: Site, site: Site, report: &Report) -> Ruling {
        let broken_pin = || crate::pins::objection(&self.pins, &report.pins);
        if let Some(why) = report.view_fault.clone().or_else(broken_pin) {
            return Ruling::Fail(why);
        }
        let mut failure = self.excess(site, report).map(|(_, why)| Ruling::Fail(why));
        let (mut questions, mut winners) = (Vec::new(), Vec::new());
        for (used, &(state, rule)) in &report.uses {
            let claim = Claim { home, site, report, used, state };
            let objection = match rule {
                Rule::Everywhere => self.conflict(claim).or_else(|| self.change(claim)),
                Rule::Unchanged => self.change(claim),
                Rule::Loose | Rule::Mark => None,
            };
            match objection {
                // A node that is left out anyway neither fails the job nor starts it again.
                Some(exclusion @ Ruling::Exclude { .. }) => return exclusion,
                Some(Ruling::Ask(uses)) => questions.extend(uses),
                Some(Ruling::Overrule(versions)) => winners.extend(versions),
                Some(other) => failure = failure.or(Some(other)),
                None => {}
            }
        }
        for miss in self.misses(report) {
            match miss {
                Miss::Here { searched, module, read_by } => {
                    let why = format!("{module} is missing there, and {read_by} has it. {REMEDY}");
                    return Ruling::Exclude { used: searched, why, settled: None };
                }
                Miss::Elsewhere { module, digest, .. } => {
                    winners.push((module, (digest, Source::Site(site))))
                }
            }
        }
        // Else a site with many old files would have the job start again for each of them.
        if report.is_closing && site == home && !winners.is_empty() {
            let own = self.sites.get(&home).into_iter().flat_map(|table| table.iter());
            winners.extend(own.filter_map(|(used, (states, rule))| {
                let is_open = *rule == Rule::Everywhere && !self.settled.contains_key(used);
                let digest = states.first()?.contents.filter(|_| is_open)?;
                Some((used.clone(), (digest, Source::Site(home))))
            }));
        }
        match failure {
            _ if !questions.is_empty() => Ruling::Ask(questions),
            Some(failure) => failure,
            None if !winners.is_empty() => Ruling::Overrule(winners),
            None if self.has(site, report) => Ruling::Known,
            None => Ruling::Add,
        }
    }

    /// For an MPI job. Its ranks depend on each other, so no version can win: a node whose ranks are
    /// excluded fails the job.
    pub fn rule_on_ranks(&self, site: Site, report: &Report) -> Ruling {
        let miss = || {
            let (used, module, lacks, has) = match self.misses(report).next()? {
                Miss::Here { searched, module, read_by } => (searched, module, site, read_by),
                Miss::Elsewhere { module, site: other, .. } => {
                    (module.clone(), module, other, Source::Site(site))
                }
            };
            Some((
                used,
                format!("{module} is missing at {lacks}, and {has} has it. {REMEDY_FOR_RANKS}"),
            ))
        };
        match self
            .objection_to_ranks(site, report)
            .or_else(miss)
            .or_else(|| self.excess(site, report))
        {
            Some((used, why)) => Ruling::Exclude { used, why, settled: None },
            None if self.has(site, report) => Ruling::Known,
            None => Ruling::Add,
        }
    }

    fn objection_to_ranks(&self, site: Site, report: &Report) -> Option<(Use, String)> {
        report.uses.iter().find_map(|(used, &(state, rule))| {
            let (path, host) = (used, &report.host);
            if !rule.is_loose() && report.changed.contains(used) {
                return Some((used.clone(), format!("{path} has changed at {site} under the job")));
            }
            let rival = self.version_of(used, site).filter(|_| rule == Rule::Everywhere);
            let difference = match rival.filter(|rival| rival.0 != state.contents)? {
                (_, source) if source == Source::Site(site) => format!(
                    "has changed at {site} under the job, or differs between {host} and other hosts there"
                ),
                (None, source) => format!("is missing at {source}, and {site} has it"),
                (_, source) if state.contents.is_none() => format!("is missing at {site}, and {source} has it"),
                (_, source) => format!("differs between {source} and {site}"),
            };
            Some((used.clone(), format!("{path} {difference}. {REMEDY_FOR_RANKS}")))
        })
    }

    /// An entry that must be compared and for which the site's table has no room, and what to do.
    fn excess(&self, site: Site, report: &Report) -> Option<(Use, String)> {
        let table = self.sites.get(&site);
        let mut length = table.map_or(0, |table| table.len());
        let mut news = report
            .uses
            .iter()
            .filter(|(used, _)| table.is_none_or(|table| !table.contains_key(used)));
        let (used, _) = news.find(|&(_, &(_, rule))| {
            let has_room = length < rule.most_uses();
            length += usize::from(has_room);
            !has_room && rule == Rule::Everywhere
        })?;
        let why = format!(
            "the job uses over {MOST_USES_A_SITE} paths outside itself at {site}, such as {}, and so \
             many cannot be compared between sites. Make them its input, send them with it, or have \
             the operator list their folder as `per_site`",
            used.path().display()
        );
        Some((used.clone(), why))
    }

    /// The version that holds for the job, and the weightiest source of it.
    fn version_of(&self, used: &Use, home: Site) -> Option<(Option<Digest>, Source)> {
        let settled = self.settled.get(used).map(|&(digest, source)| (Some(digest), source));
        let read = self.compared(used).max_by_key(|&(site, _)| site == home);
        let read = read.map(|(site, contents)| (contents, Source::Site(site)));
        match (settled, read) {
            (Some((_, Source::Site(_))), Some((_, Source::Site(site)))) if site == home => read,
            _ => settled.or(read),
        }
    }

    /// For a node whose version is not the job's. The first row that applies holds.
    ///
    /// | if | then |
    /// | --- | --- |
    /// | it has changed on a node of the submitter's site | fail |
    /// | the node has nothing there, or the client has given the job's version | leave the node out |
    /// | the job's version is nothing | the node's wins |
    /// | the submitter's site has one version | that wins |
    /// | it has none, or several | fail |
    ///
    /// A version that has taken another's place under the job never wins: the job fails instead,
    /// and keeps its work for when the file has been put back.
    fn conflict(&self, claim: Claim) -> Option<Ruling> {
        let Claim { home, site, report, used, state } = claim;
        let (version, source) = self.version_of(used, home).filter(|it| it.0 != state.contents)?;
        let is_change = report.changed.contains(used);
        let exclude = |source, settled| Ruling::Exclude {
            used: used.clone(),
            why: claim.difference(source),
            settled,
        };
        let overrule = |digest, site| match is_change {
            true => claim.change(),
            false => Ruling::Overrule(vec![(used.clone(), (digest, Source::Site(site)))]),
        };
        let tie = || match is_change {
            true => claim.change(),
            false => Ruling::Fail(claim.tie(source)),
        };
        let is_from_home = source == Source::Site(home);
        Some(match (version, state.contents) {
            _ if is_change && site == home => claim.change(),
            (_, None) => exclude(source, None),
            _ if source == Source::Client => exclude(source, None),
            (None, Some(found)) => overrule(found, site),
            _ if is_from_home && site == home => tie(),
            _ if is_from_home => exclude(source, None),
            (_, Some(found)) if site == home => overrule(found, home),
            (Some(version), Some(_)) => {
                let Some(answer) = report.answers.get(used) else { return Some(claim.ask()) };
                let at_home = BTreeSet::from_iter(answer.at_home.iter().flat_map(|it| it.contents));
                match Vec::from_iter(at_home)[..] {
                    [only] if only == version => {
                        exclude(Source::Site(home), Some((only, Source::Site(home))))
                    }
                    [only] => overrule(only, home),
                    _ => tie(),
                }
            }
        })
    }

    /// A site's nodes may have different versions side by side, but one may not take another's place.
    fn change(&self, claim: Claim) -> Option<Ruling> {
        let Claim { site, report, used, state, .. } = claim;
        if report.changed.contains(used) {
            return Some(claim.change());
        }
        let (earlier, rule) = self.sites.get(&site)?.get(used)?;
        if earlier.contains(&state) || rule.is_loose() {
            return None;
        }
        match report.answers.get(used) {
            None => Some(claim.ask()),
            Some(answer) => (!earlier.is_subset(&answer.beside)).then(|| claim.change()),
        }
    }
}

impl Claim<'_> {
    fn ask(self) -> Ruling {
        Ruling::Ask(vec![self.used.clone()])
    }

    fn change(self) -> Ruling {
        let path = self.used;
        Ruling::Fail(format!(
            "{path}, which the kernel uses, has changed at {} since the job began: put it back and \
             resume the job, or run the job again under another id",
            self.site
        ))
    }

    fn difference(self, source: Source) -> String {
        let (path, site) = (self.used, self.site);
        match self.state.contents {
            None => format!("{path} is missing there, and {source} has it. {REMEDY}"),
            Some(_) => format!("{path} differs between {source} and {site}. {REMEDY}"),
        }
    }

    fn tie(self, source: Source) -> String {
        let Self { home, site, .. } = self;
        let (path, host) = (self.used, &self.report.host);
        let sides = match source == Source::Site(site) {
            true => format!("{host} and other hosts of {site}"),
            false => format!("{source} and {site}"),
        };
        format!(
            "{path} differs between {sides}, and {home}, your own site, has no one version that \
             settles it. {REMEDY}"
        )
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::folder::RawPath;

    use super::*;
    use crate::reads::{Answer, Depth};

    const SITES: [&str; 3] = ["home", "east", "west"];

    /// What a job has come to, and the versions in its work.
    #[derive(Debug, PartialEq)]
    enum End {
        Used(BTreeSet<u8>),
        Failed,
    }

    fn state(version: u8) -> State {
        if version == 0 { State::default() } else { Digest([version; 32]).into() }
    }

    /// Each host has a site and a version, of which 0 is nothing. `order` are those that get chunks.
    /// They report in that order, and again after each restart.
    fn play(client: Option<u8>, hosts: &[(usize, u8)], order: &[usize]) -> End {
        let site = |number: usize| SITES[number].parse::<Site>().unwrap();
        let used = Use { path: RawPath::new("migrate"), depth: Depth::Named };
        let at = |number| hosts.iter().filter(|it| it.0 == number).map(|it| state(it.1)).collect();
        let mut reads = Reads::default();
        reads.begin(&client.iter().map(|&it| (used.path.clone(), Digest([it; 32]))).collect());
        'start: for _ in 0..3 {
            let mut versions = BTreeSet::new();
            for (number, version) in order.iter().map(|&host| hosts[host]) {
                let uses = [(used.clone(), (state(version), Rule::Everywhere))].into();
                let mut report = Report { uses, ..Report::default() };
                if let Ruling::Ask(_) = reads.rule_on(site(0), site(number), &report) {
                    report
                        .answers
                        .insert(used.clone(), Answer { beside: at(number), at_home: at(0) });
                }
                match reads.rule_on(site(0), site(number), &report) {
                    Ruling::Known | Ruling::Add => {
                        reads.add(site(number), report);
                        versions.insert(version);
                    }
                    Ruling::Exclude { settled, .. } => {
                        reads.settled.extend(settled.map(|it| (used.clone(), it)));
                    }
                    Ruling::Overrule(winners) => {
                        reads.sites.clear();
                        reads.settled.extend(winners);
                        continue 'start;
                    }
                    Ruling::Fail(_) => return End::Failed,
                    Ruling::Ask(_) => panic!("it asks what it has been told"),
                }
            }
            return End::Used(versions);
        }
        panic!("{hosts:?} in the order {order:?} start again and again");
    }

    /// Two hosts at home, two at east and one at west, with every mix of three versions and nothing,
    /// and every order of up to four of them: some 400,000 cases.
    #[test]
    fn only_paths_that_need_no_comparing_may_be_left_out_of_a_full_register() {
        let site: Site = "north".parse().unwrap();
        let report = |count, rule: Rule| {
            let path = |number| gridspan_model::folder::RawPath::new(format!("/{rule:?}/{number}"));
            let entry = |number| (Use::of_program(&path(number)), (State::default(), rule));
            Report { uses: (0..count).map(entry).collect(), ..Report::default() }
        };
        let room = MOST_USES_A_SITE - Rule::Unchanged.most_uses();
        let mut reads = Reads::default();
        for fitting in [report(MOST_USES_A_SITE, Rule::Unchanged), report(room, Rule::Everywhere)] {
            assert_eq!(reads.rule_on(site, site, &fitting), Ruling::Add);
            reads.add(site, fitting.clone());
            assert_eq!(reads.rule_on(site, site, &fitting), Ruling::Known);
        }
        let excess = report(room + 1, Rule::Everywhere);
        assert!(matches!(reads.rule_on(site, site, &excess), Ruling::Fail(_)));
        assert!(matches!(reads.rule_on_ranks(site, &excess), Ruling::Exclude { .. }));
    }

    #[test]
    fn no_order_of_reports_mixes_versions_and_the_submitters_wins_every_conflict() {
        let mut orders = vec![Vec::new()];
        for place in 0.. {
            let Some(order) = orders.get(place).filter(|it| it.len() < 4).cloned() else { break };
            let next = (0..5).filter(|host| !order.contains(host));
            orders.extend(Vec::from_iter(next.map(|host| [&order[..], &[host]].concat())));
        }
        for (mix, client) in (0..1024).flat_map(|mix| [(mix, None), (mix, Some(1))]) {
            let version = |host: usize| (mix >> (2 * host)) as u8 & 3;
            let hosts = [0, 1, 2, 3, 4].map(|host| (host / 2, version(host)));
            let at_home = BTreeSet::from_iter([0, 1].map(version).into_iter().filter(|&it| it > 0));
            for order in &orders {
                let met = BTreeSet::from_iter(order.iter().map(|&host| version(host)));
                let real = BTreeSet::from_iter(met.iter().copied().filter(|&it| it > 0));
                let only = |winner| End::Used(&real & &[winner].into());
                let end = play(client, &hosts, order);
                let is_right = match (client, at_home.first()) {
                    (Some(winner), _) => end == only(winner),
                    _ if met.len() <= 1 => end == End::Used(met),
                    _ if real.len() == 1 => end == End::Used(real),
                    (_, Some(&winner)) if at_home.len() == 1 => end == only(winner),
                    (_, None) => end == End::Failed,
                    // The first host at home may have settled it before the other's version is known.
                    _ => end == End::Failed || at_home.iter().any(|&winner| end == only(winner)),
                };
                assert!(is_right, "{client:?}, {hosts:?} in the order {order:?} gave {end:?}");
            }
        }
    }
}
