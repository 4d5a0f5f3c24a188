//! What a process has been told to do, as far as its command line and its script say. Some calls look
//! the same whatever they are for, and then only those words tell.

use std::{
    ffi::OsStr,
    fs,
    io::Read,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use rustix::process::Pid;

use super::View;

const SHELLS: [&str; 9] = ["sh", "ash", "dash", "bash", "ksh", "zsh", "busybox", "mksh", "ksh93"];
const INTERPRETERS: [&str; 6] = ["python", "perl", "ruby", "julia", "tcsh", "csh"];
const MOST_SCRIPT_BYTES: u64 = 256 << 10;

/// A process's program, its arguments, and the script that they name if it is an interpreter.
pub(super) struct Wording {
    pub(super) program: PathBuf,
    /// The name by which it was started, which may be that of a link.
    pub(super) called: String,
    pub(super) arguments: Vec<String>,
    pub(super) script_path: Option<PathBuf>,
    script: String,
}

impl Wording {
    /// What cannot be read is empty. It blocks.
    pub(super) fn of(process: Pid, view: &View) -> Self {
        let own = PathBuf::from(format!("/proc/{}", process.as_raw_nonzero()));
        let program = own.join("exe").read_link().unwrap_or_default();
        let line = fs::read(own.join("cmdline")).unwrap_or_default();
        let words = line.split(|&byte| byte == 0).skip(1).filter(|word| !word.is_empty());
        let mut script = Vec::new();
        let mut script_path = None;
        if is_interpreter(&program) {
            // It may have left the folder in which it began.
            let variables = fs::read(own.join("environ")).unwrap_or_default();
            let first = variables.split(|&byte| byte == 0).find_map(|it| it.strip_prefix(b"PWD="));
            let first = first.map(|folder| PathBuf::from(OsStr::from_bytes(folder)));
            let folders = Vec::from_iter(own.join("cwd").read_link().into_iter().chain(first));
            let before_inline_code = words.clone().take_while(|word| !introduces_code(word));
            let mut paths = before_inline_code
                .flat_map(|word| folders.iter().map(|folder| folder.join(OsStr::from_bytes(word))));
            let read = |path: &Path| match view.open(path) {
                Ok(file) => {
                    let mut bytes = Vec::new();
                    let _ = file.take(MOST_SCRIPT_BYTES).read_to_end(&mut bytes);
                    Some(bytes)
                }
                Err(error)
                    if error.kind() == std::io::ErrorKind::CrossesDevices && view.has_server =>
                {
                    super::served::read_as(process, path.into(), MOST_SCRIPT_BYTES)
                }
                Err(_) => None,
            };
            if let Some((bytes, path)) = paths.find_map(|path| Some((read(&path)?, path))) {
                script_path = Some(path);
                script = bytes;
            }
        }
        let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        let first = line.split(|&byte| byte == 0).next().unwrap_or_default();
        let called = name_of(OsStr::from_bytes(first).as_ref()).into();
        Self {
            called,
            arguments: words.map(text).collect(),
            script: text(&script),
            script_path,
            program,
        }
    }

    /// Whether one of the terms is there as a whole word, outside the script's comments.
    pub(super) fn mentions(&self, terms: &[&str]) -> bool {
        let code = code_in(&self.script);
        let is_between = |letter: char| !letter.is_alphanumeric() && !"-_%".contains(letter);
        let lines = self.arguments.iter().map(String::as_str).chain(code);
        lines.flat_map(|line| line.split(is_between)).any(|word| terms.contains(&word))
    }

    /// For a shell: the lines that it runs. There are none if they are not all known.
    pub(super) fn shell_code(&self) -> Vec<&str> {
        let rest = self.arguments.iter().skip_while(|word| !introduces_code(word.as_bytes()));
        let inline = rest.skip(1).find(|word| !word.starts_with('-'));
        let is_whole =
            (self.script.len() as u64) < MOST_SCRIPT_BYTES && !self.script.contains('\0');
        let text = match self.script_path {
            Some(_) => Some(&self.script).filter(|_| is_whole),
            None => inline,
        };
        text.into_iter().flat_map(|text| code_in(text)).collect()
    }

    pub(super) fn name(&self) -> &str {
        name_of(&self.program)
    }

    /// Whether this letter is among its short options.
    pub(super) fn has_option(&self, letter: char) -> bool {
        let mut options = self.arguments.iter().filter_map(|word| word.strip_prefix('-'));
        options.any(|letters| !letters.starts_with('-') && letters.contains(letter))
    }
}

/// Its lines, without their comments.
fn code_in(script: &str) -> impl Iterator<Item = &str> {
    let code = script.lines().filter(|line| !line.trim_start().starts_with('#'));
    code.map(|line| {
        let is_quoted = |end: usize| {
            ['"', '\''].iter().any(|&quote| line[..end].matches(quote).count() % 2 == 1)
        };
        let comment = line.match_indices(" #").find(|&(place, _)| !is_quoted(place));
        &line[..comment.map_or(line.len(), |(place, _)| place)]
    })
}

fn introduces_code(option: &[u8]) -> bool {
    matches!(option, [b'-', .., b'c']) && !option.starts_with(b"--")
}

/// Those of a line of shell.
pub(super) fn words_in(line: &str) -> impl Iterator<Item = &str> {
    line.split(|letter: char| letter.is_whitespace() || ";&|(){}<>='\"`".contains(letter))
}

pub(super) fn is_interpreter(program: &Path) -> bool {
    is_shell(program) || INTERPRETERS.iter().any(|known| name_of(program).starts_with(known))
}

fn name_of(program: &Path) -> &str {
    program.file_name().and_then(OsStr::to_str).unwrap_or_default()
}

pub(super) fn is_shell(program: &Path) -> bool {
    SHELLS.contains(&name_of(program))
}
