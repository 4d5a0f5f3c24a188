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

/// `env` also prints the bodies of a shell's functions.
fn parse(text: &str) -> Result<Vec<(String, String)>, &str> {
    let mut is_in_function = false;
    let lines = text.trim_start_matches('\u{feff}').lines().filter(|line| {
        let is_body = is_in_function && line.starts_with([' ', '\t']);
        is_in_function = is_body || line.starts_with("BASH_FUNC_");
        !is_body && !line.trim_start().starts_with('#')
    });
    let variables = lines.filter_map(|line| {
        let Some((name, value)) = line.split_once('=') else {
            return line.trim_start().starts_with("setenv ").then_some(Err(line));
        };
        let extends_itself =
            value.contains(&format!("${name}")) || value.contains(&format!("${{{name}"));
        let is_quoted = |mark| value.len() > 1 && value.starts_with(mark) && value.ends_with(mark);
        let is_for_shell = name.contains(char::is_whitespace)
            || ['"', '\''].into_iter().any(is_quoted)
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
        let sorted = parse("BASH_FUNC_ml%%=() {  local a;\nGAIN=2\n}\n").unwrap();
        assert_eq!(sorted[1], ("GAIN".into(), "2".into()));
        assert_eq!(parse("\u{feff}GAIN=2\r\n"), parse("GAIN=2"));
        for line in [
            "export GAIN=2",
            "GAIN = 2",
            "PATH=/opt/bin:$PATH",
            "declare -x GAIN=2",
            "  GAIN=2",
            "GAIN=\"2\"",
            "setenv GAIN 2",
        ] {
            assert_eq!(parse(line), Err(line));
        }
    }
}
