//! Ranks have the rights of the nodes' account, and a mark proves only that their user may write at
//! the top of a folder. This finds what colleagues have opened to the nodes there, but not to that user.

use std::{
    collections::VecDeque,
    fs::{self, Metadata},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
};

use rustix::fs::{Access, access, lgetxattr};

/// A larger folder is refused, since each of a job's nodes searches all of it, on a shared disk.
pub const MOST_SEARCHED: usize = 1_000_000;

const READ: u32 = 4;
const WRITE: u32 = 2;
const ENTER: u32 = 1;

/// What the nodes may do with a file or folder, and the user may not.
#[derive(Debug, PartialEq)]
pub enum Excess {
    /// The user may not enter this folder.
    Entering,
    /// The user may not read this file.
    Reading,
    /// The user may neither change nor replace it.
    Writing,
    /// Nothing: the user may write in this folder, although not in the one around it.
    Regained,
}

/// The account that has marked a folder.
pub struct Account {
    id: u32,
    groups: Vec<u32>,
}

impl Account {
    /// Nodes need not know users' accounts, so the mark and its folder are evidence of groups too.
    pub fn of(mark: &Metadata, folder: &Metadata, nodes: u32) -> Self {
        let id = mark.uid();
        // Any user's rank may have made this mark, so it proves no right that everybody lacks.
        if id == nodes {
            return Self { id, groups: Vec::new() };
        }
        let listed = Command::new("id").args(["-G", &id.to_string()]).output();
        let listed = listed.map(|it| it.stdout).unwrap_or_default();
        let mut groups: Vec<u32> =
            String::from_utf8_lossy(&listed).split_whitespace().flat_map(str::parse).collect();
        if folder.mode() & 0o022 == 0o020 && (folder.uid() != id || groups.is_empty()) {
            groups.push(folder.gid());
        }
        groups.extend(Some(mark.gid()).filter(|it| *it != folder.gid()));
        Self { id, groups }
    }

    /// Its three permission bits for something, by the mode and the POSIX access list.
    fn rights(&self, path: &Path, about: &Metadata) -> u32 {
        const NAMED_USER: u8 = 2;
        const OWNING_GROUP: u8 = 4;
        const NAMED_GROUP: u8 = 8;
        if about.uid() == self.id {
            return READ | WRITE | ENTER;
        }
        // With a list, the group's bits are a mask.
        let (mask, others) = (about.mode() >> 3 & 7, about.mode() & 7);
        let mut list = [0; 8192];
        let length = lgetxattr(path, "system.posix_acl_access", &mut list[..]).unwrap_or(0);
        let Some(entries) = list.get(4..length) else {
            return if self.groups.contains(&about.gid()) { mask } else { others };
        };
        let mut of_groups = None;
        for &[tag, _, bits, _, id @ ..] in entries.as_chunks::<8>().0 {
            let id = if tag == OWNING_GROUP { about.gid() } else { u32::from_le_bytes(id) };
            match tag {
                NAMED_USER if id == self.id => return u32::from(bits) & mask,
                OWNING_GROUP | NAMED_GROUP if self.groups.contains(&id) => {
                    *of_groups.get_or_insert(0) |= u32::from(bits) & mask
                }
                _ => {}
            }
        }
        of_groups.unwrap_or(others)
    }

    /// Where this process may do more below `top` than the account, from the top down. What belongs
    /// to `nodes` may be any job's output, and the site has decided about what is `listed`.
    /// `None` if there are more entries than `room`.
    pub fn excesses(
        &self,
        top: &Path,
        is_writable: bool,
        nodes: u32,
        listed: &[PathBuf],
        mut room: usize,
    ) -> Option<Vec<(PathBuf, Excess)>> {
        const STICKY: u32 = 0o1000;
        let (mut found, is_top_writable) = (Vec::new(), is_writable);
        let mut folders = VecDeque::from([(top.to_owned(), is_writable, true)]);
        while let Some((folder, is_writable, may_replace)) = folders.pop_front() {
            // Only that account can have put a file there, so it is not one that a colleague has left.
            let is_private = self.id == nodes
                && folder.metadata().is_ok_and(|it| it.uid() == nodes && it.mode() & 0o022 == 0);
            for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
                room = room.checked_sub(1)?;
                let (path, Ok(about)) = (entry.path(), entry.metadata()) else { continue };
                let is_folder = about.is_dir();
                if !(is_folder || about.is_file()) || listed.contains(&path) {
                    continue;
                }
                let is_taken = is_private && !is_folder && about.nlink() == 1;
                let rights =
                    if about.uid() == nodes || is_taken { !0 } else { self.rights(&path, &about) };
                let exceeds = |bit, right| rights & bit == 0 && access(&path, right).is_ok();
                let excess = if is_folder && exceeds(ENTER, Access::EXEC_OK) {
                    Some(Excess::Entering)
                } else if !is_folder && exceeds(READ, Access::READ_OK) {
                    Some(Excess::Reading)
                } else if is_top_writable && !is_writable && is_folder && about.uid() == self.id {
                    Some(Excess::Regained)
                } else {
                    let matters = is_writable && (is_folder || !may_replace);
                    (matters && exceeds(WRITE, Access::WRITE_OK)).then_some(Excess::Writing)
                };
                if is_folder && excess != Some(Excess::Entering) {
                    let may_replace = rights & WRITE != 0 && about.mode() & STICKY == 0;
                    let is_writable =
                        excess.as_ref().map_or(is_writable, |excess| *excess == Excess::Regained);
                    folders.push_back((path.clone(), is_writable, may_replace));
                }
                found.extend(excess.map(|it| (path, it)));
            }
        }
        Some(found)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_mark_that_a_rank_could_have_made_gives_none_of_the_nodes_groups() {
        let top = tempfile::tempdir().unwrap();
        fs::set_permissions(&top, fs::Permissions::from_mode(0o770)).unwrap();
        let mark = top.path().metadata().unwrap();
        assert!(Account::of(&mark, &mark, mark.uid() + 1).groups.contains(&mark.gid()));
        assert!(Account::of(&mark, &mark, mark.uid()).groups.is_empty());
    }

    #[test]
    fn the_nodes_own_account_may_read_a_colleagues_file_that_only_it_can_have_put_there() {
        let top = tempfile::tempdir().unwrap();
        let (model, nodes) = (top.path().join("model"), top.path().metadata().unwrap().uid());
        fs::write(&model, "").unwrap();
        fs::set_permissions(&model, fs::Permissions::from_mode(0o640)).unwrap();
        // Only root can give a file away.
        if std::os::unix::fs::chown(&model, Some(nodes + 1), None).is_err() {
            return;
        }
        for (mode, count) in [(0o755, 0), (0o775, 1)] {
            fs::set_permissions(&top, fs::Permissions::from_mode(mode)).unwrap();
            let account = Account { id: nodes, groups: Vec::new() };
            assert_eq!(account.excesses(top.path(), true, nodes, &[], 8).unwrap().len(), count);
        }
    }

    #[test]
    fn what_a_colleague_has_opened_only_to_the_nodes_is_found() {
        let top = tempfile::tempdir().unwrap();
        let at = |name: &str| top.path().join(name);
        for (name, mode) in [
            ("closed/", 0o770),
            ("closed/image", 0o660),
            ("export/", 0o770),
            ("open/", 0o777),
            ("open/replaceable", 0o664),
            ("shown/", 0o775),
            ("shown/notes", 0o664),
            ("shown/private", 0o660),
        ] {
            if name.ends_with('/') { fs::create_dir(at(name)) } else { fs::write(at(name), "") }
                .unwrap();
            fs::set_permissions(at(name), fs::Permissions::from_mode(mode)).unwrap();
        }
        let about = at("closed").metadata().unwrap();
        let (colleague, user, nodes) = (about.uid(), about.uid() + 1, about.uid() + 2);
        let found = |id, groups, nodes| {
            let mut found = Account { id, groups }
                .excesses(top.path(), true, nodes, &[at("export")], 8)
                .unwrap();
            found.sort_by(|one, other| one.0.cmp(&other.0));
            found
        };
        let expected = [
            (at("closed"), Excess::Entering),
            (at("shown"), Excess::Writing),
            (at("shown/private"), Excess::Reading),
        ];
        assert_eq!(found(user, vec![], nodes), expected);
        assert_eq!(found(user, vec![about.gid()], nodes), []);
        assert_eq!(found(colleague, vec![], nodes), []);
        assert_eq!(found(user, vec![], colleague), []);
        assert_eq!(
            Account { id: colleague, groups: vec![] }.excesses(top.path(), true, nodes, &[], 7),
            None
        );
        // Only root can give a folder away.
        fs::create_dir(at("shown/own")).unwrap();
        if std::os::unix::fs::chown(at("shown/own"), Some(user), None).is_ok() {
            assert!(found(user, vec![], nodes).contains(&(at("shown/own"), Excess::Regained)));
        }
    }
}
