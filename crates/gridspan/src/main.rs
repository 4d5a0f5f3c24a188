//! The command line. Each family of commands has a module of its own.

mod daemons;
mod lab;

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
#[command(version, about)]
enum Command {
    #[command(flatten)]
    Daemon(daemons::Command),
    /// Emulates a consortium on this machine, in the folder $GRIDSPAN_LAB
    #[command(subcommand)]
    Lab(lab::Command),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Daemon(command) => command.run().map(|()| ExitCode::SUCCESS),
        Command::Lab(command) => command.run(),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("gridspan: {error:#}");
        ExitCode::FAILURE
    })
}
