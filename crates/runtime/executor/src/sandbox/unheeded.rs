//! Notices a solver that fails in a script which then goes on, and exits with 0.
//!
//! The shell makes the same calls for `solver; tidy` as for `solver || true; tidy`, so only the script's
//! words tell. A failure counts here only if they leave the script no way to act on it.

use std::collections::HashMap;

use rustix::process::Pid;

use super::{
    View, is_systems,
    pipelines::{Failure, is_answer, pipe_at},
    seccomp::Call,
    signals::Status,
    wording::{Wording, is_shell, words_in},
};

/// With one of these anywhere, a script may look at a status, try again, or run lines that lie elsewhere.
const SIGNS_ANYWHERE: [&str; 7] = ["$?", "${?", "$!", "()", "+e", "errexit", "PIPESTATUS"];
const WORDS_ANYWHERE: [&str; 10] =
    ["while", "until", "break", "continue", "trap", "kill", "pkill", "function", "source", "eval"];

/// With one of these at or after a program, it may decide something, or says that it does not care.
const SIGNS_AFTER: [&str; 3] = ["||", "&&", "! "];
const WORDS_AFTER: [&str; 8] = ["[", "[[", "if", "then", "else", "fi", "esac", ":"];
/// The same for these, which are common arguments too.
const COMMANDS_AFTER: [&str; 2] = ["test", "true"];
/// And for these with `-q`.
const SEEKERS: [&str; 6] = ["grep", "egrep", "fgrep", "zgrep", "rg", "diff"];

/// Scripts let these fail, and an environment may have its own in place of the system's.
const CHORES: [&str; 10] =
    ["rm", "rmdir", "mkdir", "ln", "cp", "mv", "cat", "chmod", "touch", "which"];

/// The failures of one attempt that their scripts cannot have noticed.
#[derive(Default)]
pub(super) struct Unheeded {
    /// By the shells that are still running. One that fails too has hidden nothing.
    pending: HashMap<Pid, Failure>,
    hidden: Option<Failure>,
}

impl Unheeded {
    /// For a call of `exit_group`.
    pub(super) fn note_exit(&mut self, call: &Call, view: &View) {
        let pending = self.pending.remove(&call.thread);
        match call.arguments[0] as u8 {
            0 => self.hidden = self.hidden.take().or(pending),
            // A missing program has its own allowance.
            126 | 127 => {}
            code => _ = self.note_failure(call.thread, code, view),
        }
    }

    fn note_failure(&mut self, thread: Pid, code: u8, view: &View) -> Option<()> {
        let (_, parent) = Status::family_of(thread)?;
        // Pipelines have rules of their own.
        pipe_at(thread, 1).is_none_or(|pipe| pipe_at(parent, 1) == Some(pipe)).then_some(())?;
        let script = Some(Wording::of(parent, view)).filter(|it| is_shell(&it.program))?;
        let own = Wording::of(thread, view);
        let is_subshell = own.program == script.program && own.arguments == script.arguments;
        let program = own.script_path.as_ref().unwrap_or(&own.program);
        let is_solver = !is_systems(program) && !CHORES.contains(&own.name()) && !is_subshell;
        let program = String::from(program.file_name()?.to_string_lossy());
        let names = [&*program, own.script_path.as_ref().map_or(&own.called, |_| &program)];
        if is_solver && !is_answer(&own, code) && cannot_heed(&script.shell_code(), names) {
            self.pending.entry(parent).or_insert(Failure { program, code });
        }
        Some(())
    }

    pub(super) fn take(&mut self) -> Option<Failure> {
        self.hidden.take()
    }

    pub(super) fn so_far(&self) -> Option<Failure> {
        self.hidden.clone()
    }
}

/// `names` are those of the program's file, and of a link by which it may have been run. If no line has
/// one, lines that are not known may have run it.
fn cannot_heed(lines: &[&str], names: [&str; 2]) -> bool {
    let has = |lines: &[&str], signs: &[&str], words: &[&str]| {
        lines.iter().any(|line| {
            signs.iter().any(|sign| line.contains(sign))
                || words_in(line).any(|word| words.contains(&word))
        })
    };
    let is_its_name = |word: &str| match word.rsplit('/').next().unwrap_or(word).split_once('$') {
        // As in `solver-$RELEASE`.
        Some((start, _)) => start.len() > 2 && names.iter().any(|name| name.starts_with(start)),
        None => names.iter().any(|&name| !name.is_empty() && word.rsplit('/').next() == Some(name)),
    };
    let names_it = |line: &&str| words_in(line).any(is_its_name);
    let Some(named) = lines.iter().position(names_it) else { return false };
    let runs_a_variable = |line: &&str| {
        let mut commands = line.split([';', '&', '|', '(', '{']);
        commands.any(|command| command.trim_start_matches([' ', '\t', '"']).starts_with('$'))
    };
    let first = lines[..named].iter().position(runs_a_variable).unwrap_or(named);
    let mut commands = lines.iter().flat_map(|line| line.split([';', '&', '|']));
    !commands.any(|command| command.trim_start().starts_with(". "))
        && !has(lines, &SIGNS_ANYWHERE, &WORDS_ANYWHERE)
        && !has(&lines[first..], &SIGNS_AFTER, &WORDS_AFTER)
        && !lines[first..]
            .iter()
            .flat_map(|line| line.split([';', '&', '|', '(', '{', '`']))
            .any(may_decide)
}

fn may_decide(command: &str) -> bool {
    let words = Vec::from_iter(words_in(command).filter(|word| !word.is_empty()));
    let mut names = words.iter().flat_map(|word| word.rsplit('/').next());
    let first = names.clone().find(|word| !["do", "exec", "command", "builtin"].contains(word));
    first.is_some_and(|name| COMMANDS_AFTER.contains(&name))
        || words.contains(&"-q") && names.any(|name| SEEKERS.contains(&name))
}
