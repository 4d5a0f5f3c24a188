//! Notices a program that fails before the end of a shell's pipeline. A shell tells its script only the
//! last status, so nobody can have decided that this failure is harmless.
//!
//! | it is no failure if | as in |
//! | --- | --- |
//! | the script has asked for the status | `set -o pipefail`, `{ solver \|\| true; } \| filter` |
//! | the status is an answer | `grep x log \| wc -l` |
//! | the program is only asked about itself | `solver --version \| tail -1`, `solver \| grep -q GPU` |
//! | it is one of the system's small tools, and is expected to fail | `cat optional 2>/dev/null \| filter`, `cat optional \| filter \|\| true` |
//! | its reader has had enough | `solver \| head -1` |

use std::{collections::HashMap, fs, path::Path};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    process::Pid,
};

use super::{
    View, is_systems,
    seccomp::Call,
    signals::Status,
    wording::{Wording, is_interpreter, is_shell, words_in},
};

/// The programs whose status says whether they have found something, and the highest that does.
const ANSWERS: [(&str, u8); 19] = [
    ("grep", 1),
    ("diff", 1),
    ("cmp", 1),
    ("expr", 1),
    ("find", 1),
    ("du", 1),
    ("df", 1),
    ("ps", 1),
    ("pgrep", 1),
    ("printenv", 1),
    ("tty", 1),
    ("ldd", 1),
    ("id", 1),
    ("hostname", 1),
    ("git", 128),
    ("getent", 2),
    ("ls", 2),
    ("nvidia-smi", u8::MAX),
    ("rocminfo", u8::MAX),
];

const QUESTIONS: [&str; 6] = ["--version", "-version", "-V", "--help", "-help", "-h"];

/// The status of one of these only tells of the program that it has run, unless `timeout` has ended that.
const WRAPPERS: [&str; 4] = ["xargs", "timeout", "time", "flock"];
const TIMED_OUT: u8 = 124;

/// These fail half way through their data, and not only for a file that is absent.
const DECODERS: [&str; 7] = ["gzip", "pigz", "bzip2", "bzcat", "bunzip2", "xz", "zstd"];

/// What one attempt's processes have done with pipes, which are known by their inodes.
#[derive(Default)]
pub(super) struct Pipelines {
    /// Where each running program's output went as it started. Many close it before they exit.
    outputs: HashMap<Pid, Output>,
    /// The same for its input.
    inputs: HashMap<Pid, u64>,
    /// The pipes that have been some process's standard input, and whether all of those have wanted
    /// the whole of it.
    read: HashMap<u64, bool>,
    /// The last failure of a child of each subshell, which that may pass on as its own status.
    inherited: HashMap<Pid, Failure>,
    failures: Vec<(u64, Failure)>,
}

#[derive(Clone, Copy)]
struct Output {
    pipe: u64,
    is_silenced: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Failure {
    pub(crate) program: String,
    pub(crate) code: u8,
}

impl Pipelines {
    /// The process is about to run a program.
    pub(super) fn note_start(&mut self, process: Pid) {
        self.inputs.remove(&process);
        self.outputs.remove(&process);
        self.outputs.extend(Output::of(process).map(|output| (process, output)));
        if let Some(pipe) = pipe_at(process, 0) {
            self.inputs.insert(process, pipe);
            self.read.entry(pipe).or_insert(true);
        }
    }

    /// For a call of `exit_group`.
    pub(super) fn note_exit(&mut self, call: &Call, view: &View) {
        if let Some(pipe) = self.inputs.remove(&call.thread).or_else(|| pipe_at(call.thread, 0)) {
            let reader = Wording::of(call.thread, view);
            let only_tests = match reader.name() {
                "grep" => {
                    reader.has_option('q')
                        || reader.has_option('m')
                        || reader.mentions(&["--quiet", "--silent"])
                }
                "head" => reader.mentions(&["1", "-1", "-n1"]),
                _ => false,
            };
            *self.read.entry(pipe).or_insert(true) &= !only_tests;
        }
        match call.arguments[0] as u8 {
            0 => _ = (self.outputs.remove(&call.thread), self.inherited.remove(&call.thread)),
            code => _ = self.note_failure(call, code, view),
        }
    }

    fn note_failure(&mut self, call: &Call, code: u8, view: &View) -> Option<()> {
        let (process, parent) = Status::family_of(call.thread)?;
        let started = self.outputs.remove(&process);
        let output = started.or_else(|| Output::of(call.thread))?;
        let own = Wording::of(call.thread, view);
        // A subshell's own status is often that of its last test, and so is that of `which` or `zgrep`.
        let is_program = started.is_some() && !own.script_path.as_deref().is_some_and(is_systems);
        let failure = if is_shell(&own.program) && !is_program
            || WRAPPERS.contains(&own.name()) && code != TIMED_OUT
        {
            self.inherited.remove(&process)?
        } else {
            let given = own.arguments.get(usize::from(own.script_path.is_some())..);
            let program = own.script_path.as_ref().unwrap_or(&own.program);
            let is_expected = is_systems(program)
                && (matches!(given, Some([only]) if only == "-v")
                    || (output.is_silenced || is_excused(&Wording::of(parent, view), own.name()))
                        && code != TIMED_OUT
                        && !is_interpreter(&own.program)
                        && !DECODERS.contains(&own.name()));
            (!is_answer(&own, code) && !is_expected && !has_no_reader(call)).then_some(())?;
            Failure { program: program.file_name()?.to_string_lossy().into(), code }
        };
        self.pass_on(failure, output.pipe, parent, view);
        Some(())
    }

    fn pass_on(&mut self, failure: Failure, pipe: u64, parent: Pid, view: &View) {
        if pipe_at(parent, 1) == Some(pipe) {
            self.inherited.insert(parent, failure);
            return;
        }
        let script = Wording::of(parent, view);
        if is_shell(&script.program) && !script.mentions(&["pipefail", "PIPESTATUS", "pipestatus"])
        {
            self.failures.push((pipe, failure));
        }
    }

    /// The first failure that a pipeline has hidden. A pipe that nobody has as its input is the shell's
    /// own, as for `$(solver)`, whose status the script gets.
    pub(super) fn take(&mut self) -> Option<Failure> {
        let is_hidden = |(pipe, _): &(u64, Failure)| self.read.get(pipe) == Some(&true);
        let hidden = self.failures.drain(..).find(is_hidden);
        self.read.retain(|&pipe, _| self.outputs.values().any(|output| output.pipe == pipe));
        self.inherited.clear();
        hidden.map(|(_, failure)| failure)
    }
}

/// Whether the status only tells what the program has found, or it was only asked about itself.
pub(super) fn is_answer(program: &Wording, code: u8) -> bool {
    let given = program.arguments.get(usize::from(program.script_path.is_some())..);
    ANSWERS.iter().any(|&(name, most)| program.name() == name && code <= most)
        || matches!(given, Some([only]) if QUESTIONS.contains(&&**only))
}

/// Whether each of the script's pipelines that has this tool before its end is followed by `||`.
fn is_excused(script: &Wording, tool: &str) -> bool {
    let code = script.shell_code().join("\n").replace("\\\n", " ").replace("|\n", "| ");
    let commands = code.split(['\n', ';']).flat_map(|list| {
        let alternatives = list.matches("||").count();
        list.split("||").enumerate().map(move |(place, command)| (command, place < alternatives))
    });
    let has_tool = |command: &str| {
        let mut words = command.rsplit_once('|').into_iter().flat_map(|(start, _)| words_in(start));
        words.any(|word| word.rsplit('/').next() == Some(tool))
    };
    let mut uses = commands.filter(|(command, _)| has_tool(command)).peekable();
    uses.peek().is_some() && uses.all(|(_, is_followed)| is_followed)
}

impl Output {
    fn of(process: Pid) -> Option<Self> {
        let pipe = pipe_at(process, 1)?;
        let complaints = fs::read_link(format!("/proc/{}/fd/2", process.as_raw_nonzero()));
        Some(Self {
            pipe,
            is_silenced: complaints.is_ok_and(|path| path == Path::new("/dev/null")),
        })
    }
}

pub(super) fn pipe_at(process: Pid, descriptor: u8) -> Option<u64> {
    let link = fs::read_link(format!("/proc/{}/fd/{descriptor}", process.as_raw_nonzero())).ok()?;
    link.to_str()?.strip_prefix("pipe:[")?.strip_suffix(']')?.parse().ok()
}

/// Python exits with 1 where others die of `SIGPIPE`.
fn has_no_reader(call: &Call) -> bool {
    call.descriptor_numbered(1).and_then(|output| output.copy()).is_ok_and(|output| {
        let mut watched = [PollFd::new(&output, PollFlags::OUT)];
        poll(&mut watched, Some(&Timespec::default())).is_ok()
            && watched[0].revents().contains(PollFlags::ERR)
    })
}
