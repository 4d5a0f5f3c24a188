//! Brings what was last heard of a kept job's folders up to date.
//!
//! Each limit is remembered with the folder that set it, and goes only when that folder says so. So a
//! disk that is away opens nothing, and a folder that has gone does not freeze the others' rules.

use std::{collections::BTreeSet, path::PathBuf};

use gridspan_model::{
    Site,
    export::{ListedFolder, Rules, Source},
    job::Keeping,
};
use gridspan_protocol::exports::{FolderRules, Presence};

use crate::{Context, export_rules};

/// What the exports at one site say of a kept job's folders.
pub struct Hearing {
    /// For the log. They may have the outputs cleared.
    pub rules: Rules,
    pub doubts: Doubts,
}

/// What binds readers for as long as it stands, but is too unsure to have anything cleared.
#[derive(Default)]
pub struct Doubts {
    pub limits: Rules,
    pub mistake: Option<String>,
}

pub async fn hear(
    context: &Context,
    keeping: &Keeping,
    exporter: Site,
    listed: &BTreeSet<ListedFolder>,
) -> Option<Hearing> {
    let last = last_sources(keeping, exporter);
    let remembered = BTreeSet::from_iter(last.iter().map(|source| &source.folder));
    let remembered = remembered.into_iter().filter(|folder| folder.inode.is_some());
    let asked = Vec::from_iter(listed.iter().chain(remembered).cloned());
    let answers = export_rules::ask(context, exporter, &asked).await?;
    let answers = Vec::from_iter(asked.iter().zip(&answers));
    let (of_listed, of_remembered) = answers.split_at(listed.len());

    let mut doubts = Doubts::default();
    let mut found = BTreeSet::new();
    for (_, answer) in of_listed {
        doubts.mistake = doubts.mistake.or_else(|| answer.mistake.clone());
        for source in &answer.sources {
            let mut rules = keeping.binding_part(&source.rules());
            if !source.is_certain {
                // Unlike the other rules, that on users destroys nothing.
                let users = rules.users.clone();
                let unsure = std::mem::replace(&mut rules, Rules { users, ..Rules::default() });
                doubts.limits = doubts.limits.and(unsure);
            }
            found.extend(Source::new(source.folder.clone(), source.is_certain, rules));
        }
    }
    let is_whole =
        of_listed.iter().all(|&(folder, answer)| is_read(folder, answer) && !answer.lacks_inner);
    let lasting = last.into_iter().filter(|_| !is_whole).filter_map(|source| {
        match of_remembered.iter().find(|(folder, _)| **folder == source.folder) {
            Some(&(folder, answer)) if is_read(folder, answer) => {
                read_anew(keeping, source, answer)
            }
            _ => handed_to_its_copy(source, &found),
        }
    });
    let sources = &BTreeSet::from_iter(lasting) | &found;
    let rules = sources.iter().map(Source::rules).fold(Rules::default(), Rules::and);
    Some(Hearing { rules: Rules { sources, ..rules }, doubts })
}

/// Before the first hearing, the job's own limits stand for all its folders together.
fn last_sources(keeping: &Keeping, exporter: Site) -> BTreeSet<Source> {
    if let Some(heard) = keeping.heard.get(&exporter) {
        return heard.sources.clone();
    }
    let first = Rules { users: None, ..keeping.rules_from(exporter) };
    Source::new(PathBuf::new().into(), true, first).into_iter().collect()
}

fn is_read(folder: &ListedFolder, answer: &FolderRules) -> bool {
    folder.inode.is_some() && answer.presence == Presence::Same && answer.mistake.is_none()
}

/// For a folder that is still there. The listed ones below it may have gone.
fn read_anew(keeping: &Keeping, last: Source, answer: &FolderRules) -> Option<Source> {
    let own = answer.sources.iter().filter(|source| last.folder.is_same_as(&source.folder));
    let rules = keeping.binding_part(&own.map(Source::rules).reduce(Rules::and)?);
    let rules =
        if last.is_certain { rules } else { Rules { users: rules.users, ..Rules::default() } };
    Source::new(last.folder, last.is_certain, rules)
}

/// A folder that has the path and the `users` of one that has gone speaks for it on users from now on.
fn handed_to_its_copy(last: Source, found: &BTreeSet<Source>) -> Option<Source> {
    let is_copy =
        |other: &Source| other.folder.path == last.folder.path && other.users == last.users;
    let users = last.users.clone().filter(|_| !found.iter().any(is_copy));
    Source::new(last.folder.clone(), last.is_certain, Rules { users, ..last.rules() })
}
