#[derive(clap::Subcommand)]
pub enum Command { X }
impl Command { pub fn run(self, _: &std::path::Path) -> anyhow::Result<bool> { Ok(true) } }
