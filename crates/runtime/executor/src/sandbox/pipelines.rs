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

use std::{
    collections::{HashMap, HashSet},
    fs,
    path::Path,
};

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
    /// The running programs whose complaints went nowhere as they started.
    silenced: HashSet<Pid>,
    /// Where each one's input came from.
    inputs: HashMap<Pid, u64>,
    /// The pipes that have been some process's standard input, and whether all of those have wanted
    /// the whole of it.
    read: HashMap<u64, bool>,
    /// The last failure of a child of each subshell, which that may pass on as its own status.
    inherited: HashMap<Pid, Inherited>,
    /// The programs that have complained after their reader had gone.
    unread: HashSet<Pid>,
    /// The subshells that have complained of a missing file, as after `<`.
    lacking: HashSet<Pid>,
    failures: Vec<(u64, Failure)>,
}

struct Inherited {
    failure: Failure,
    /// The child wrote to the subshell's own pipe. Otherwise only the same status shows that it is the cause.
    is_direct: bool,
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
        self.lacking.remove(&process);
        self.unread.remove(&process);
        self.outputs.remove(&process);
        self.silenced.remove(&process);
        self.silenced.extend(is_silenced(process).then_some(process));
        self.outputs.extend(Output::of(process).map(|output| (process, output)));
        if let Some(pipe) = pipe_at(process, 0) {
            self.inputs.insert(process, pipe);
            self.read.entry(pipe).or_insert(true);
        }
    }

    /// For a short message to a process's standard error. Many close their output before they exit.
    pub(super) fn note_complaint(&mut self, call: &Call, text: &str) {
        if self.outputs.contains_key(&call.thread) {
            let is_closed = || pipe_at(call.thread, 1).is_none();
            if has_no_reader(call) || text.contains("Broken pipe") && is_closed() {
                self.unread.insert(call.thread);
            }
        } else if text.contains("No such file")
            && Output::of(call.thread).is_some_and(|it| !it.is_silenced)
        {
            self.lacking.insert(call.thread);
        }
    }

    /// For a process that sends `SIGKILL`. That ends `timeout` too, which then never exits.
    pub(super) fn note_kill(&mut self, call: &Call, view: &View) {
        if self.outputs.contains_key(&call.thread)
            && Wording::of(call.thread, view).name() == "timeout"
        {
            self.note_failure(call, TIMED_OUT, view);
        }
    }

    /// For a call of `exit_group`.
    pub(super) fn note_exit(&mut self, call: &Call, view: &View) {
        if let Some(pipe) = self.inputs.remove(&call.thread).or_else(|| pipe_at(call.thread, 0)) {
            let only_tests = only_tests(&Wording::of(call.thread, view));
            *self.read.entry(pipe).or_insert(true) &= !only_tests;
        }
        let code = call.arguments[0] as u8;
        if code != 0 && !self.unread.contains(&call.thread) {
            self.note_failure(call, code, view);
        }
        self.outputs.remove(&call.thread);
        self.silenced.remove(&call.thread);
        self.inherited.remove(&call.thread);
        self.unread.remove(&call.thread);
        self.lacking.remove(&call.thread);
    }

    fn note_failure(&mut self, call: &Call, code: u8, view: &View) -> Option<()> {
        let (process, parent) = Status::family_of(call.thread)?;
        let started = self.outputs.remove(&process);
        let output = started.or_else(|| Output::of(call.thread));
        let (own, script) = (Wording::of(call.thread, view), Wording::of(parent, view));
        let inherited = self.inherited.remove(&process);
        // A subshell's own status is often that of its last test, and so is that of `which` or `zgrep`.
        let is_script = own.script_path.as_deref().is_some_and(|path| !is_systems(path));
        let is_program = match output {
            Some(_) => started.is_some() && !own.script_path.as_deref().is_some_and(is_systems),
            None => is_script && own.arguments != script.arguments,
        };
        let failure = if is_shell(&own.program) && !is_program
            || WRAPPERS.contains(&own.name()) && code != TIMED_OUT
            || own.name() == "find" && inherited.is_some()
        {
            let passed_on = inherited.filter(|it| it.is_direct || it.failure.code == code);
            let lacks_a_file = self.lacking.contains(&process);
            let own_failure = lacks_a_file.then(|| Failure { program: own.name().into(), code });
            passed_on.map(|it| it.failure).or(own_failure)?
        } else {
            let given = own.arguments.get(usize::from(own.script_path.is_some())..);
            let program = own.script_path.as_ref().unwrap_or(&own.program);
            let is_silenced = self.silenced.contains(&process) || is_silenced(call.thread);
            let is_expected = is_systems(program)
                && (matches!(given, Some([only]) if only == "-v")
                    || (is_silenced
                        || is_excused(&script, &own.called)
                        || is_followed_by(&script, &own.called, &["&&"]))
                        && code != TIMED_OUT
                        && !is_interpreter(&own.program)
                        && !DECODERS.contains(&own.name()));
            (!is_answer(&own, code) && !is_expected && !has_no_reader(call)).then_some(())?;
            Failure { program: program.file_name()?.to_string_lossy().into(), code }
        };
        let pipe = output.map(|output| output.pipe);
        let is_direct = pipe.is_some() && pipe == pipe_at(parent, 1);
        // With its output elsewhere, it may have been a test.
        let names = [&failure.program, &own.called];
        let is_needed = is_direct || names.iter().any(|name| hands_on_a_file(&script, name));
        let handlers: &[&str] = if is_needed { &["||"] } else { &["||", "&&"] };
        if !names.iter().any(|name| is_followed_by(&script, name, handlers)) {
            self.inherited.insert(parent, Inherited { failure: failure.clone(), is_direct });
        }
        let is_hidden = !is_direct
            && is_shell(&script.program)
            && !script.mentions(&["pipefail", "PIPESTATUS", "pipestatus"]);
        self.failures.extend(pipe.filter(|_| is_hidden).map(|pipe| (pipe, failure)));
        Some(())
    }

    /// The first failure that a pipeline has hidden. A pipe that nobody has as its input is the shell's
    /// own, as for `$(solver)`, whose status the script gets.
    pub(super) fn take(&mut self) -> Option<Failure> {
        let hidden = self.so_far();
        self.failures.clear();
        self.read.retain(|&pipe, _| self.outputs.values().any(|output| output.pipe == pipe));
        self.inherited.clear();
        hidden
    }

    pub(super) fn so_far(&self) -> Option<Failure> {
        let hidden = self.failures.iter().find(|(pipe, _)| self.read.get(pipe) == Some(&true));
        hidden.map(|(_, failure)| failure.clone())
    }
}

/// Whether the status only tells what the program has found, or it was only asked about itself.
pub(super) fn is_answer(program: &Wording, code: u8) -> bool {
    let given = program.arguments.get(usize::from(program.script_path.is_some())..);
    ANSWERS.iter().any(|&(name, most)| program.name() == name && code <= most)
        || matches!(given, Some([only]) if QUESTIONS.contains(&&**only))
}

/// Whether each of the script's pipelines that has this tool before its end is followed by `|| true`.
fn is_excused(script: &Wording, tool: &str) -> bool {
    let code = script.shell_code().join("\n").replace("\\\n", " ").replace("|\n", "| ");
    let commands = code.split(['\n', ';']).flat_map(|list| {
        let may_fail = |next: &str| matches!(first_word(next), Some("true" | ":"));
        list.split("||").zip(list.split("||").skip(1).map(may_fail).chain([false]))
    });
    let has_tool = |command: &str| {
        let mut words = command.rsplit_once('|').into_iter().flat_map(|(start, _)| words_in(start));
        words.any(|word| word.rsplit('/').next() == Some(tool))
    };
    let mut uses = commands.filter(|(command, _)| has_tool(command)).peekable();
    uses.peek().is_some() && uses.all(|(_, is_followed)| is_followed)
}

fn first_word(command: &str) -> Option<&str> {
    words_in(command).find(|word| !word.is_empty())
}

impl Output {
    fn of(process: Pid) -> Option<Self> {
        Some(Self { pipe: pipe_at(process, 1)?, is_silenced: is_silenced(process) })
    }
}

fn is_silenced(process: Pid) -> bool {
    let complaints = fs::read_link(format!("/proc/{}/fd/2", process.as_raw_nonzero()));
    complaints.is_ok_and(|path| path == Path::new("/dev/null"))
}

/// Whether this reader wants no more than a first line.
fn only_tests(reader: &Wording) -> bool {
    let options = reader.arguments.join(" ") + " ";
    match reader.name() {
        "grep" => {
            reader.has_option('q')
                || reader.mentions(&["--quiet", "--silent"])
                || ["m1 ", "m 1 "].iter().any(|once| options.contains(once))
        }
        "head" => ["-1 ", "-n1 ", "-n 1 ", "-c 1 "].iter().any(|one| options.starts_with(one)),
        _ => false,
    }
}

/// Whether the script names the program, and follows each command that does with one of these operators
/// and with something else than its own end.
fn is_followed_by(script: &Wording, program: &str, operators: &[&str]) -> bool {
    let code = script.shell_code().join("\n").replace("\\\n", " ");
    let names_it = |word: &str| word.rsplit('/').next() == Some(program);
    let mut uses = code.lines().filter(|line| words_in(line).any(names_it)).peekable();
    let is_followed = |line: &str| {
        let after = line.rsplit_once(program).map_or("", |(_, after)| after);
        let place = |operator: &&str| Some((after.find(operator)?, operator.len()));
        operators.iter().filter_map(place).min().is_some_and(|(place, length)| {
            let (command, next) = (&after[..place], &after[place + length..]);
            // A function such as `die` may end the script.
            let goes_on = after[place..].starts_with("&&")
                || matches!(first_word(next), Some("true" | ":" | "echo" | "printf" | "continue"));
            goes_on
                && !command.contains(['|', ';'])
                && !words_in(next).any(|word| ["exit", "return", "false"].contains(&word))
        })
    };
    uses.peek().is_some() && uses.all(is_followed)
}

/// As in `solver >image && cat image`. A loop that does so means to go on without the failed turns.
fn hands_on_a_file(script: &Wording, program: &str) -> bool {
    let is_file = |word: &&str| word.len() > 1 && !word.starts_with('-') && *word != "/dev/null";
    let hands_on = |line: &&str| {
        let after = line.rsplit_once(program).map_or("", |(_, after)| after);
        after.split_once("&&").is_some_and(|(command, rest)| {
            let next = rest.split([';', '|', '&']).next().unwrap_or_default();
            !matches!(first_word(next), Some("echo" | "printf"))
                && !rest.split(';').next().is_some_and(|list| list.contains("||"))
                && words_in(command)
                    .filter(is_file)
                    .any(|file| words_in(next).any(|word| word == file))
        })
    };
    !script.mentions(&["do"]) && script.shell_code().iter().any(hands_on)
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
