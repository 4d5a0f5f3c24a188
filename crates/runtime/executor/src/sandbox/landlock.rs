//! The Landlock domains that guard a sandbox's files: the only guard without namespaces, and with
//! them one that no descriptor gets past.
//!
//! Landlock can only allow. So to hide something within a folder that is shown, it allows
//! everything beside the path that leads there. It does the same to keep something from being
//! changed or moved within a folder that is writable.

use std::{
    collections::BTreeSet,
    fs,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use landlock::{
    ABI, Access as _, AccessFs, BitFlags, CompatLevel, Compatible, PathBeneath, Ruleset,
    RulesetAttr, RulesetCreatedAttr, Scope, path_beneath_rules,
};

use super::{
    Isolation, Policy, View,
    mounts::{locate_exactly, path_of},
    view::Access,
};

/// The latest version of Landlock whose rights over files this code was written for.
const FILE_RIGHTS: ABI = ABI::V3;

pub(super) fn scopes_signals() -> bool {
    Ruleset::default().set_compatibility(CompatLevel::HardRequirement).scope(Scope::Signal).is_ok()
}

/// Before Linux 5.19, a domain that guards files forbids every move from one folder to another.
pub(super) fn can_seal() -> bool {
    let ruleset = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
    ruleset.handle_access(AccessFs::Refer).is_ok()
}

/// Lets the calling process and all that it starts open only what lies beneath its present root, and
/// mount nothing. Mounts hide only names, so a folder's descriptor from outside would lead past them.
pub(super) fn seal(streams: impl Iterator<Item = fs::File>) -> Result<()> {
    let all = AccessFs::from_all(FILE_RIGHTS);
    let mut ruleset = Ruleset::default().handle_access(all)?.create()?;
    (&mut ruleset).add_rule(PathBeneath::new(fs::File::open("/")?, all))?;
    for outside in streams.chain(fs::File::open("/dev/null")) {
        (&mut ruleset).add_rule(rule_for_streams(&outside))?;
    }
    ruleset.restrict_self()?;
    Ok(())
}

/// To open `/dev/stdin` is to open the owner's file by the owner's way to it.
fn rule_for_streams(place: &fs::File) -> PathBeneath<&fs::File> {
    PathBeneath::new(place, AccessFs::ReadFile | AccessFs::WriteFile | AccessFs::Truncate)
}

/// Keeps the calling process and all that it starts from sending to an abstract Unix socket that
/// is not theirs. A datagram needs no `connect`, so the firewall never sees it. Before Linux 6.12
/// this does nothing.
pub(super) fn scope_abstract_sockets(policy: &Policy) -> Result<()> {
    let ruleset = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
    let Ok(ruleset) = ruleset.scope(Scope::AbstractUnixSocket) else { return Ok(()) };
    // Beneath a domain that guards files, one that is silent about moving them may forbid it.
    let ruleset = match policy.isolation == Isolation::Landlock || policy.is_sealed() {
        true => (ruleset.handle_access(AccessFs::Refer)?.create()?)
            .add_rule(PathBeneath::new(fs::File::open("/")?, AccessFs::Refer))?,
        false => ruleset.create()?,
    };
    ruleset.restrict_self()?;
    Ok(())
}

pub(super) fn ruleset(
    policy: &Policy,
    view: &View,
    anchors: &BTreeSet<PathBuf>,
    huge_files: Option<&fs::File>,
) -> Result<OwnedFd> {
    let mut scopes = BitFlags::from(Scope::Signal);
    // Each rank has a domain of its own, and those on one node wake each other with datagrams.
    if !policy.has_ranks {
        scopes |= Scope::AbstractUnixSocket;
    }
    let all = AccessFs::from_all(FILE_RIGHTS);
    let mut ruleset = Ruleset::default().handle_access(all)?.scope(scopes)?.create()?;
    if let Some(root) = huge_files {
        (&mut ruleset).add_rule(rule_for_streams(root))?;
    }
    let with = |wanted| view.rules.iter().filter(move |it| it.1 == wanted).map(|it| it.0.as_path());
    let hidden = Vec::from_iter(with(Access::Hidden));
    let anchors = Vec::from_iter(anchors.iter().map(PathBuf::as_path));
    let read_only = with(Access::Readable).filter(|it| anchors.contains(it) && !view.may_write(it));
    let unchanged = Vec::from_iter(read_only.chain(with(Access::Hidden)));
    let beside = |paths: &[&Path], spared: &[&Path], anchors: &[&Path]| {
        let mut shown = Vec::new();
        paths.iter().for_each(|path| collect_beside(path, spared, anchors, &mut shown));
        shown
    };
    let writable = Vec::from_iter(with(Access::Writable));
    let readable = with(Access::Readable).chain(with(Access::Writable));
    let readable = Vec::from_iter(readable.chain([Path::new("/proc")]));
    let removing = AccessFs::RemoveDir | AccessFs::RemoveFile;
    // The right to list a folder holds for all below it, and names in a closed export are private too.
    let closed = Vec::from_iter(
        policy.hidden.iter().flat_map(fs::canonicalize).filter(|path| path.is_dir()),
    );
    let is_plain = |folder: &&Path| !closed.iter().any(|path| path.starts_with(folder));
    let listable =
        with(Access::Readable).filter(|it| it.is_dir()).filter(is_plain).map(PathBuf::from);
    let granted = [
        (Vec::from_iter(listable), AccessFs::ReadDir.into()),
        (beside(&readable, &hidden, &[]), AccessFs::from_read(FILE_RIGHTS)),
        (beside(&writable, &unchanged, &[]), all & !removing),
        (beside(&writable, &unchanged, &anchors), all),
    ];
    policy.pinned.iter().try_for_each(|pinned| pinned.confirm_rule(policy, view))?;
    for (mut paths, rights) in granted {
        for pinned in policy.pinned.iter().filter(|pinned| paths.contains(&pinned.path)) {
            let folder = fs::File::open(&pinned.path)?;
            pinned.confirm(&folder.metadata()?)?;
            (&mut ruleset).add_rule(PathBeneath::new(folder, rights))?;
        }
        paths.retain(|path| policy.pinned.iter().all(|pinned| pinned.path != *path));
        // An entry beside a key may be a user's, who can exchange it for a link at any time.
        for handle in paths.iter().filter_map(|path| locate_exactly(path).ok()?) {
            // A path that takes no rule, such as a socket's, only stays closed.
            let _ = (&mut ruleset).add_rules(path_beneath_rules([path_of(&handle)], rights));
        }
    }
    Option::from(ruleset).context("this Linux has no Landlock")
}

/// The outermost paths from `path` down that hold nothing which is `spared`, and enclose no anchor.
fn collect_beside(path: &Path, spared: &[&Path], anchors: &[&Path], shown: &mut Vec<PathBuf>) {
    let encloses_anchor = anchors.iter().any(|it| it.starts_with(path) && *it != path);
    if !encloses_anchor && !spared.iter().any(|it| it.starts_with(path)) {
        shown.push(path.to_owned());
    } else if !spared.contains(&path) {
        let entries = fs::read_dir(path).into_iter().flatten().flatten();
        for entry in entries.filter(|entry| entry.file_type().is_ok_and(|kind| !kind.is_symlink()))
        {
            collect_beside(&entry.path(), spared, anchors, shown);
        }
    }
}
