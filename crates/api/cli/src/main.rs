//! The command line. Each family of commands has a module of its own.

mod daemons;
mod jobs;
mod operator;
mod terminal;
mod testing;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};

#[derive(Parser)]
#[command(version, about)]
enum Command {
    #[command(flatten)]
    Job(Box<jobs::Command>),
    /// Run an unchanged MPI program across the sites
    Mpirun(Box<jobs::mpirun::Command>),
    #[command(flatten)]
    Operator(operator::Command),
    #[command(flatten)]
    Daemon(daemons::Command),
    /// Emulate a consortium on this machine, in the folder $GRIDSPAN_LAB
    Lab(testing::Arguments),
    /// Run a workload on a lab, check the result, and compare the time with the floor
    Bench(testing::Arguments),
    /// Print a script with which a shell completes these commands
    #[command(after_help = "Example:\n  source <(gridspan completions bash)")]
    Completions { shell: clap_complete::Shell },
}

/// The command line, in which other MPI launchers' options have become `mpirun`'s own.
fn arguments() -> Vec<std::ffi::OsString> {
    let mut arguments: Vec<_> = std::env::args_os().collect();
    if arguments.get(1).is_some_and(|word| word == "mpirun") {
        let all = Command::command();
        let mpirun = all.find_subcommand("mpirun").expect("it is a command");
        match jobs::launcher_options::translate(arguments.split_off(2), mpirun) {
            Ok(words) => arguments.extend(words),
            Err(advice) => {
                eprintln!("gridspan: {advice}");
                std::process::exit(2)
            }
        }
    }
    arguments
}

fn main() -> ExitCode {
    let command = Command::parse_from(arguments());
    if matches!(command, Command::Job(_) | Command::Mpirun(_))
        && std::env::var_os("GRIDSPAN_LOG").is_some()
    {
        daemons::start_logging();
    }
    let outcome = match command {
        Command::Job(command) => command.run(),
        Command::Mpirun(command) => command.run(),
        Command::Completions { shell } => {
            clap_complete::generate(
                shell,
                &mut Command::command(),
                "gridspan",
                &mut std::io::stdout(),
            );
            Ok(ExitCode::SUCCESS)
        }
        Command::Daemon(command) => command.run().map(|()| ExitCode::SUCCESS),
        Command::Operator(command) => command.run(),
        Command::Lab(arguments) => arguments.exec("lab"),
        Command::Bench(arguments) => arguments.exec("bench"),
    };
    let outcome = match outcome {
        Ok(ExitCode::SUCCESS) => terminal::require_printed().map(|()| ExitCode::SUCCESS),
        other => other,
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("gridspan: {error:#}");
        ExitCode::FAILURE
    })
}
