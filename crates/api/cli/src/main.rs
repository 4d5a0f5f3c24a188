//! The command line. Each family of commands has a module of its own.

// These take the place of the standard library's, which abort the program if they cannot write. A
// full disk under a log, or a reader that has gone, must not keep a command from its work.
macro_rules! eprint {
    ($($words:tt)*) => {{
        let _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!($($words)*));
    }};
}
macro_rules! eprintln {
    ($($words:tt)*) => { eprint!("{}\n", format_args!($($words)*)) };
}
macro_rules! println {
    ($($words:tt)*) => { crate::terminal::print(&(format!($($words)*) + "\n")) };
}

mod daemons;
mod jobs;
mod operator;
mod rows;
mod terminal;
mod testing;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};

#[global_allocator]
static HEAP: gridspan_daemon::heap::Heap = gridspan_daemon::heap::Heap;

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
    let outcome = match Command::parse_from(arguments()) {
        Command::Job(command) => command.run(),
        Command::Mpirun(command) => command.run(),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "gridspan", &mut script);
            terminal::print(&String::from_utf8_lossy(&script));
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
