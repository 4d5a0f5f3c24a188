//! Reads the file that a node's `--kernel-env` names.

use std::{fs, io, path::Path};

/// Its `NAME=VALUE` lines, in order. A line that only a shell would understand is an error, since
/// kernels would otherwise lack that variable without a word. It blocks.
pub fn site_variables(file: &Path) -> io::Result<Vec<(String, String)>> {
    parse(&fs::read_to_string(file)?).map_err(|line| {
        io::Error::new(io::ErrorKind::InvalidData, format!(
            "--kernel-env {} has `{line}`, and no shell reads it: write NAME=VALUE, as `env` prints it",
            file.display()
        ))
    })
}

/// `env` also prints the bodies of a shell's functions, whose lines are indented.
fn parse(text: &str) -> Result<Vec<(String, String)>, &str> {
    let lines = text.lines().filter(|line| !line.starts_with([' ', '\t', '#']));
    let variables = lines.filter_map(|line| {
        let (name, value) = line.split_once('=')?;
        let extends_itself =
            value.contains(&format!("${name}")) || value.contains(&format!("${{{name}"));
        let is_for_shell = name.starts_with("export ")
            || name.ends_with(' ')
            || name.ends_with("PATH") && extends_itself;
        Some(if is_for_shell { Err(line) } else { Ok((name.into(), value.into())) })
    });
    variables.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_env_prints_is_read_and_what_needs_a_shell_is_refused() {
        let printed = "# GAIN=1\nGAIN=a=$b\nBASH_FUNC_ml%%=() {  local a;\n export b=2\n}\n";
        let names = Vec::from_iter(parse(printed).unwrap().into_iter().map(|(name, _)| name));
        assert_eq!(names, ["GAIN", "BASH_FUNC_ml%%"]);
        for line in ["export GAIN=2", "GAIN = 2", "PATH=/opt/bin:$PATH"] {
            assert_eq!(parse(line), Err(line));
        }
    }
}
