//! A job as a TOML file. Its keys are the options' names, and its paths are relative to it.
//!
//! The file is turned into the words of a command line, so [`JobOptions`] alone says which options
//! there are.

use std::{collections::BTreeMap, path::Path};

use toml::{Spanned, Table, Value};

use super::{JobOptions, values};
use crate::{Error, environment::NO_SOFTWARE};

/// The values of each option that is given, by its name. A flag has none.
type Settings = BTreeMap<String, Vec<String>>;

/// The values of these are `NAME=VALUE`. The command line replaces only those of the same names.
const NAMED: [&str; 3] = ["broadcast", "crop", "env"];

const KERNEL: &str = "kernel";

impl JobOptions {
    pub fn from_file(path: &Path) -> Result<Self, Error> {
        Self { file: Some(path.into()), ..Self::default() }.with_file()
    }

    /// Adds what the job's file says, wherever these options do not say otherwise.
    pub(super) fn with_file(self) -> Result<Self, Error> {
        let Some(path) = &self.file else { return Ok(self) };
        let mut settings = read(path)?;
        for (key, value) in Table::try_from(&self).map_err(|error| Error::in_file(path, error))? {
            let Some(given) = texts(&key, value).map_err(Error::Invalid)? else { continue };
            let name = |entry: &str| entry.split('=').next().map(str::to_owned);
            let is_named = NAMED.contains(&&*key);
            let own = settings.entry(key).or_default();
            own.retain(|old| is_named && given.iter().all(|new| name(new) != name(old)));
            own.extend(given);
        }
        Self::from_words(words(settings))
    }
}

fn read(path: &Path) -> Result<Settings, Error> {
    if path.extension().is_none_or(|extension| extension != "toml") {
        return Err(Error::in_file(path, "not a .toml job file; a kernel goes after `--`"));
    }
    let text = std::fs::read_to_string(path).map_err(|error| Error::in_file(path, error))?;
    let at = |offset: usize, why: &dyn std::fmt::Display| {
        let line = text.get(..offset).unwrap_or_default().matches('\n').count() + 1;
        Error::Invalid(format!("{}:{line}: {why}", path.display()))
    };
    let table: BTreeMap<Spanned<String>, Value> = toml::from_str(&text)
        .map_err(|error| at(error.span().unwrap_or_default().start, &error.message()))?;
    let command = JobOptions::command();
    let known =
        Vec::from_iter(command.get_arguments().filter_map(|it| it.get_long()).chain([KERNEL]));
    let mut settings = Settings::new();
    for (key, value) in table {
        let (offset, key) = (key.span().start, key.into_inner());
        if !known.contains(&&*key) {
            let why = format!("unknown field `{key}`, expected one of {}", known.join(", "));
            return Err(at(offset, &why));
        }
        let Some(values) = texts(&key, value).map_err(|why| at(offset, &why))? else { continue };
        let folder = path.parent().unwrap_or(Path::new(""));
        let values = (0..).zip(values).map(|(place, value)| beside(folder, &key, place, value));
        let setting = Settings::from([(key.clone(), values.collect())]);
        JobOptions::from_words(words(setting.clone())).map_err(|why| at(offset, &why))?;
        settings.extend(setting);
    }
    Ok(settings)
}

/// An option's values as they are written on a command line. `None` if it is not given.
fn texts(key: &str, value: Value) -> Result<Option<Vec<String>>, String> {
    let text = |value| match value {
        Value::String(text) => Ok(text),
        Value::Integer(_) | Value::Float(_) => Ok(value.to_string()),
        other => {
            Err(format!("{key}: expected a string or a number, not this {}", other.type_str()))
        }
    };
    let texts: Vec<_> = match value {
        Value::Boolean(is_on) => return Ok(is_on.then(Vec::new)),
        Value::Array(values) => values.into_iter().map(text).collect::<Result<_, _>>()?,
        _ if key == KERNEL => return Err("kernel: give a list of words".into()),
        Value::Table(table) if NAMED.contains(&key) => {
            let entries =
                table.into_iter().map(|(name, value)| Ok(format!("{name}={}", text(value)?)));
            entries.collect::<Result<_, String>>()?
        }
        value => vec![text(value)?],
    };
    Ok(if key == "chunks" {
        Some(vec![texts.join(",")])
    } else {
        Some(texts).filter(|it| !it.is_empty())
    })
}

/// Makes the path in a value relative to the file's `folder`. `place` counts the option's values.
fn beside(folder: &Path, key: &str, place: usize, value: String) -> String {
    let path_start = match key {
        "input" | "output" | "costs" => Some(0),
        "software" if value != NO_SOFTWARE => Some(0),
        "broadcast" => value.find('=').map(|at| at + 1),
        "crop" => value.match_indices(':').nth(1).map(|(at, _)| at + 1),
        KERNEL if place == 0 && value.contains('/') => Some(0),
        _ => None,
    };
    match path_start.map(|start| value.split_at(start)) {
        Some((before, path)) if values::site_prefix(path).is_none() => {
            format!("{before}{}", folder.join(path).display())
        }
        _ => value,
    }
}

fn words(mut settings: Settings) -> Vec<String> {
    let kernel = settings.remove(KERNEL).unwrap_or_default();
    let options = settings.into_iter().flat_map(|(key, values)| match values.is_empty() {
        true => vec![format!("--{key}")],
        false => values.iter().map(|value| format!("--{key}={value}")).collect(),
    });
    options.chain(["--".into()]).chain(kernel).collect()
}
