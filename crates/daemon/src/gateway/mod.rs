//! The gateway: a site's door to the wide area, and perhaps its leader.

use std::{path::PathBuf, sync::Arc};

use gridspan_fabric::Home;

pub async fn run(home: Home, data: PathBuf) -> anyhow::Result<()> {
    let _ = (Arc::new(home), data);
    Ok(())
}
