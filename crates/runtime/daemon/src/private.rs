//! Keeps the folders that hold users' data from other users and other accounts.
//!
//! A failure to mark or close one is only logged, since a daemon must start on a full disk too.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use gridspan_model::{Role, config::Config};
use gridspan_storage::hidden::mark_private;

/// Fails if sandboxes would be shown a folder above the daemon's `own` folders or its caches. Its own
/// node could cover those up, but the nodes of other hosts that mount the same disk know nothing of them.
pub fn require_unshown(config: &Config, role: Role, own: &[&Path]) -> anyhow::Result<()> {
    let exports = if role == Role::Node { &config.exports[..] } else { &[] };
    let lists = [
        ("exports", exports),
        ("readable", &config.node.readable),
        ("writable", &config.node.writable),
    ];
    let caches = config.cache_disks(role).into_iter().filter_map(|disk| disk.folder);
    for folder in own.iter().map(PathBuf::from).chain(caches) {
        // It may have yet to be made.
        let real =
            std::path::absolute(&folder)?.ancestors().find_map(|part| part.canonicalize().ok());
        let is_above = |shown: &&PathBuf| {
            shown.canonicalize().is_ok_and(|shown| real.iter().any(|real| real.starts_with(&shown)))
        };
        for (name, list) in lists {
            if let Some(shown) = list.iter().find(is_above) {
                anyhow::bail!(
                    "`{name}` would show {} to users' programs, and Gridspan keeps keys or users' \
                     data in {}, which lies within it. List folders that do not hold it, or move it",
                    shown.display(),
                    folder.display()
                );
            }
        }
    }
    Ok(())
}

/// Keeps any host from serving the folder as part of an export.
pub fn keep_from_jobs(folder: &Path) {
    if let Err(error) = mark_private(folder) {
        tracing::warn!(%error, "cannot mark {} as private", folder.display());
    }
}

/// Makes the folder if it is missing, and closes it to other accounts. This is not for a folder that
/// the operator has named, in which others may have files.
pub fn keep_from_accounts(folder: &Path) {
    let close = |it: fs::Metadata| Permissions::from_mode(it.permissions().mode() & !0o077);
    let made = fs::create_dir_all(folder).and_then(|()| folder.metadata());
    if let Err(error) = made.and_then(|it| fs::set_permissions(folder, close(it))) {
        tracing::warn!(%error, "cannot close {} to other accounts", folder.display());
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::config::CacheDisk;

    use super::*;

    #[test]
    fn a_daemon_refuses_to_have_a_folder_above_its_own_shown() {
        let top = tempfile::tempdir().unwrap();
        let at = |name: &str| top.path().join(name);
        fs::create_dir_all(at("disk/open")).unwrap();
        std::os::unix::fs::symlink("disk", at("link")).unwrap();
        let allows = |role, own: &str, adjust: &dyn Fn(&mut Config)| {
            let mut config = Config::default();
            adjust(&mut config);
            require_unshown(&config, role, &[&at(own)]).is_ok()
        };
        assert!(!allows(Role::Node, "disk/new/data", &|config| config.exports.push(at("link"))));
        assert!(!allows(Role::Node, "link/data", &|config| config.node.readable.push(at("disk"))));
        assert!(allows(Role::Node, "disk", &|config| config.node.writable.push(at("disk/open"))));
        assert!(allows(Role::Node, "disk/new", &|config| config
            .node
            .writable
            .push(at("disk/open"))));
        assert!(allows(Role::Gateway, "disk/data", &|config| config.exports.push(at("disk"))));
        assert!(!allows(Role::Gateway, "data", &|config| {
            config.node.writable.push(at("disk"));
            config.cache =
                Some(vec![CacheDisk { folder: Some(at("disk/cache")), quota_mib: None }]);
        }));
    }
}
