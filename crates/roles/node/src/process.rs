//! The node's process.

use std::cell::Cell;

use gridspan_daemon::process::{keep_freed_memory, one_thread, until_stopped_unless};
use gridspan_inputs::file_lister::FileLister;
use gridspan_transport::Home;

use crate::{Options, leave::withdraw_empty};

/// The free memory that a node's heap keeps.
const KEEPS_BYTES: u64 = 8 << 20;

/// Runs the node until a signal stops it. It blocks, so that the role is compiled in this crate.
pub fn main(home: Home, options: Options) -> anyhow::Result<()> {
    keep_freed_memory(KEEPS_BYTES);
    let mut file_lister = None;
    let mut runtime = one_thread();
    runtime.max_blocking_threads(crate::blocking_threads(&home.config.node));
    let takes_work = Cell::new(false);
    let node = crate::run(home.clone(), options, &mut file_lister, &takes_work);
    until_stopped_unless(runtime, node, || takes_work.get())?;
    file_lister.map_or(Ok(()), |file_lister| withdraw(&home, file_lister))
}

/// Tells the gateways which of this node's exports are empty, as it leaves. Further signals are
/// ignored, because Slurm sends several.
fn withdraw(home: &Home, file_lister: FileLister) -> anyhow::Result<()> {
    let runtime = one_thread().enable_all().build()?;
    if let Err(error) = runtime.block_on(withdraw_empty(home, file_lister)) {
        tracing::warn!(%error, "no gateway has heard which exports are empty");
    }
    runtime.shutdown_background();
    Ok(())
}
