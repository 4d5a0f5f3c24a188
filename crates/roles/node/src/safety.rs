//! The arrangements in which a node refuses to start, since a user could reach its key.

use anyhow::{Result, ensure};
use gridspan_executor::sandbox::Isolation;
use gridspan_model::config::NodeConfig;

pub fn require(config: &NodeConfig, isolation: Isolation) -> Result<()> {
    if config.uncontained == Some(true) {
        return Ok(());
    }
    ensure!(
        isolation.contains_programs(),
        "this host cannot contain users' programs, which could {}. It needs Linux 5.9 or later with \
         seccomp, and user namespaces or Landlock. To take work all the same, set \
         `uncontained = true` under [node]",
        isolation.gaps().join("; ")
    );
    // Without namespaces a wrapper can mount nothing, and has no more rights than any program.
    let may_mount = !config.wrapper.is_empty() && isolation == Isolation::Namespaces;
    require_no_way_out(config, may_mount, isolation.withstands_descriptors())
}

fn require_no_way_out(config: &NodeConfig, may_mount: bool, can_seal: bool) -> Result<()> {
    ensure!(
        !may_mount || config.writable.is_empty(),
        "[node] has both a `wrapper` and `writable` folders, so a job that brings an image could \
         leave a setuid program there, or uncover what is hidden. Remove one of the two"
    );
    let remedy =
        if may_mount { "remove `wrapper`" } else { "use Linux 5.19 or later with Landlock" };
    ensure!(
        can_seal && !may_mount || config.users_log_in == Some(false),
        "a user who is logged in on this host could lead a job out of its sandbox, to the node's \
         key. If no user can log in or run batch jobs here meanwhile, set `users_log_in = false` \
         under [node]. Otherwise {remedy}"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_starts_only_where_no_user_has_a_way_out() {
        for (may_mount, can_seal, is_writable, users_log_in, refusal) in [
            (false, true, true, None, None),
            (false, false, false, None, Some("Linux 5.19")),
            (false, false, false, Some(true), Some("Linux 5.19")),
            (false, false, true, Some(false), None),
            (true, true, false, None, Some("remove `wrapper`")),
            (true, true, false, Some(false), None),
            (true, true, true, Some(false), Some("one of the two")),
        ] {
            let writable = Vec::from_iter(is_writable.then(|| "/scratch".into()));
            let config = NodeConfig { writable, users_log_in, ..NodeConfig::default() };
            match (require_no_way_out(&config, may_mount, can_seal), refusal) {
                (Ok(()), None) => {}
                (Err(error), Some(words)) if error.to_string().contains(words) => {}
                outcome => panic!("{may_mount}, {can_seal}, {config:?}: {outcome:?}"),
            }
        }
    }
}
