//! The node: it runs kernels, combines their outputs, and feeds its neighbours.

use std::path::PathBuf;

use gridspan_fabric::Home;

pub struct Options {
    pub home: PathBuf,
    pub data: PathBuf,
    pub host_data: PathBuf,
    pub kernel_environment: Option<PathBuf>,
}

pub async fn run(home: Home, options: Options) -> anyhow::Result<()> {
    let _ = (home, options);
    Ok(())
}
