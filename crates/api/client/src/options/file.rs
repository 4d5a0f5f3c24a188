//! A job as a TOML file. Its keys are the options' names, and its paths are relative to it.

use std::{
    collections::BTreeMap,
    num::{NonZeroU32, NonZeroU64},
    path::{Path, PathBuf},
};

use gridspan_model::typed::from_home;
use serde::Deserialize;
use toml::Spanned;

use super::{AllowanceOptions, JobOptions, NeedsOptions, values};
use crate::{Error, environment::NO_SOFTWARE};

#[derive(Deserialize)]
#[serde(untagged, expecting = "give a shape such as \"401x101\" or [401, 101]")]
enum Shape {
    Text(String),
    Sizes(Vec<u64>),
    Length(u64),
}

impl Shape {
    fn text(self) -> String {
        match self {
            Self::Text(text) => text,
            Self::Sizes(sizes) => Vec::from_iter(sizes.iter().map(u64::to_string)).join("x"),
            Self::Length(length) => length.to_string(),
        }
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
struct JobFile {
    input: Option<Words>,
    split: Option<String>,
    tasks: Option<u64>,
    array: Option<Chunks>,
    collect: Option<Words>,
    chunks: Option<Chunks>,
    broadcast: BTreeMap<String, String>,
    crop: BTreeMap<String, String>,
    incremental: Option<String>,
    software: Option<PathBuf>,
    nodes: Option<NonZeroU32>,
    ranks_per_node: Option<NonZeroU32>,
    reduce: Option<String>,
    regroup: Option<Words>,
    cells: Option<u64>,
    shape: Option<Shape>,
    boxes: bool,
    result: Option<Words>,
    windows: bool,
    place: Option<PathBuf>,
    order: Option<String>,
    intermediate: bool,
    output: Option<String>,
    id: Option<String>,
    chunk_timeout: Option<Time>,
    checkpoint_signal: Option<String>,
    checkpoint_every: Option<Time>,
    skip_failed: Option<u64>,
    max_failures: Option<NonZeroU64>,
    allow_empty: bool,
    allow_missing_programs: bool,
    site_builds: bool,
    site_files: bool,
    check: Option<String>,
    verify: Option<Percent>,
    expect_chunks: Option<u64>,
    #[serde(alias = "accept_lost_files")]
    accept_lost_files: bool,
    priority: Option<i8>,
    keep: Option<Time>,
    costs: Option<PathBuf>,
    env: BTreeMap<String, String>,
    long_lived: bool,
    warm: bool,
    cpus: Option<Amount>,
    gpus: Option<f64>,
    mem: Option<Amount>,
    sites: Option<Words>,
    require: Option<Words>,
    kernel: Vec<String>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a string, or a list of strings")]
enum Words {
    One(String),
    Many(Vec<String>),
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected seconds, or a time such as \"10m\"")]
enum Time {
    Seconds(f64),
    Text(String),
}

impl Time {
    fn into_text(self) -> String {
        match self {
            Self::Seconds(seconds) => seconds.to_string(),
            Self::Text(text) => text,
        }
    }
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a number, or a string such as \"all\" or \"8GB\"")]
enum Amount {
    Number(u64),
    Text(String),
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a list of numbers, or a string such as \"0-9,40\"")]
enum Chunks {
    Numbers(Vec<u64>),
    Text(String),
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a percentage, or \"all\"")]
enum Percent {
    Number(f64),
    Text(String),
}

impl Chunks {
    fn into_text(self) -> String {
        match self {
            Self::Numbers(all) => Vec::from_iter(all.iter().map(u64::to_string)).join(","),
            Self::Text(text) => text,
        }
    }
}

impl Words {
    fn list(words: Option<Self>) -> Vec<String> {
        match words {
            Some(Self::One(word)) => vec![word],
            Some(Self::Many(words)) => words,
            None => Vec::new(),
        }
    }
}

impl Amount {
    fn text(self) -> String {
        match self {
            Self::Number(number) => number.to_string(),
            Self::Text(text) => text,
        }
    }
}

impl JobOptions {
    pub fn from_file(path: &Path) -> Result<Self, Error> {
        if path.extension().is_none_or(|extension| !extension.eq_ignore_ascii_case("toml")) {
            return Err(Error::in_file(path, "not a .toml job file; a kernel goes after `--`"));
        }
        let text = std::fs::read_to_string(path).map_err(|error| Error::in_file(path, error))?;
        // A string of several lines would keep the file's line ends.
        let text = text.replace("\r\n", "\n");
        let refusal = |offset: usize, why: &str| {
            let line = text.get(..offset).unwrap_or_default().matches('\n').count() + 1;
            Error::Invalid(format!("{}:{line}: {why}", path.display()))
        };
        if let Some((offset, why)) = misplaced_key(&text) {
            return Err(refusal(offset, &why));
        }
        let file: JobFile = toml::from_str(&text)
            .map_err(|error| refusal(error.span().map_or(0, |span| span.start), error.message()))?;
        Ok(file.options(path.parent().unwrap_or(Path::new(""))))
    }
}

/// One of the job's own keys below a table's heading, where TOML makes it an entry of that table.
fn misplaced_key(text: &str) -> Option<(usize, String)> {
    #[derive(Deserialize)]
    struct Tables {
        broadcast: Option<Spanned<Entries>>,
        crop: Option<Spanned<Entries>>,
        env: Option<Spanned<Entries>>,
    }
    type Entries = BTreeMap<String, Spanned<toml::Value>>;

    let Tables { broadcast, crop, env } = toml::from_str(text).ok()?;
    [("broadcast", broadcast), ("crop", crop), ("env", env)].into_iter().find_map(|(name, table)| {
        let table = table.filter(|table| text[table.span().start..].starts_with('['))?;
        let (key, value) = table.into_inner().into_iter().find(|(key, value)| {
            let alone = toml::Table::from_iter([(key.clone(), value.get_ref().clone())]);
            alone.try_into::<JobFile>().is_ok()
        })?;
        let why = format!(
            "`{key}` is below [{name}], and so is one of its entries. If it is the job's, move it \
             above the first [heading]. If not, write {name} = {{ {key} = … }} there"
        );
        Some((value.span().start, why))
    })
}

impl JobFile {
    fn options(mut self, folder: &Path) -> JobOptions {
        let home = std::env::home_dir();
        let seems_a_site = values::site_prefix(&folder.to_string_lossy()).is_some();
        let folder = &Path::new(if seems_a_site { "." } else { "" }).join(folder);
        let place = |path: &Path| folder.join(from_home(path, home.as_deref()));
        let beside = |path: String| match values::site_prefix(&path) {
            Some(_) => path,
            None => place(path.as_ref()).to_string_lossy().into_owned(),
        };
        if let Some(program) = self.kernel.first_mut().filter(|program| program.contains('/')) {
            *program = beside(std::mem::take(program));
        }
        let input = Words::list(self.input);
        let broadcast =
            self.broadcast.into_iter().map(|(name, it)| format!("{name}={}", beside(it)));
        let crop = self.crop.into_iter().map(|(name, text)| match text.match_indices(':').nth(1) {
            Some((at, _)) => {
                format!("{name}={}:{}", &text[..at], place(text[at + 1..].as_ref()).display())
            }
            None => format!("{name}={text}"),
        });
        JobOptions {
            crop: crop.collect(),
            incremental: self.incremental,
            file: None,
            input: input.into_iter().map(beside).collect(),
            split: self.split,
            tasks: self.tasks,
            array: self.array.map(Chunks::into_text),
            collect: Words::list(self.collect),
            folder: folder.into(),
            chunks: self.chunks.map(Chunks::into_text),
            broadcast: broadcast.collect(),
            software: self
                .software
                .map(|path| if path == *NO_SOFTWARE { path } else { place(&path) }),
            nodes: self.nodes,
            ranks_per_node: self.ranks_per_node,
            reduce: self.reduce,
            regroup: self.regroup.map(|words| Words::list(Some(words)).join(",")),
            cells: self.cells,
            shape: self.shape.map(Shape::text),
            boxes: self.boxes,
            result: Words::list(self.result),
            windows: self.windows,
            intermediate: self.intermediate,
            output: self.output.map(|path| beside(path).into()),
            id: self.id,
            chunk_timeout: self.chunk_timeout.map(Time::into_text),
            checkpoint_signal: self.checkpoint_signal,
            checkpoint_every: self.checkpoint_every.map(Time::into_text),
            skip_failed: self.skip_failed,
            max_failures: self.max_failures,
            allowed: AllowanceOptions {
                allow_empty: self.allow_empty,
                allow_missing_programs: self.allow_missing_programs,
                site_builds: self.site_builds,
                site_files: self.site_files,
            },
            check: self.check,
            check_folder: folder.into(),
            verify: self.verify.map(|percent| match percent {
                Percent::Number(number) => number.to_string(),
                Percent::Text(text) => text,
            }),
            expect_chunks: self.expect_chunks,
            accept_lost_files: self.accept_lost_files,
            priority: self.priority,
            keep: self.keep.map(Time::into_text),
            place: self.place.map(|path| place(&path)),
            order: self.order,
            costs: self.costs.map(|path| place(&path)),
            env: self.env.into_iter().map(|(name, value)| format!("{name}={value}")).collect(),
            long_lived: self.long_lived,
            warm: self.warm,
            needs: NeedsOptions {
                cpus: self.cpus.map(Amount::text),
                gpus: self.gpus,
                mem: self.mem.map(Amount::text),
                sites: Words::list(self.sites),
                require: Words::list(self.require),
            },
            kernel: self.kernel,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_script_in_a_file_from_windows_has_no_returns() {
        let file = tempfile::NamedTempFile::with_suffix(".toml").unwrap();
        std::fs::write(&file, "kernel = ['sh', '-c', '''\r\ngrep -v dead\r\n''']\r\n").unwrap();
        assert_eq!(JobOptions::from_file(file.path()).unwrap().kernel[2], "grep -v dead\n");
    }

    #[test]
    fn a_folder_with_a_colon_is_not_taken_for_a_site() {
        let file: JobFile = toml::from_str("input = ['*.sgy', 'oslo:*.sgy']").unwrap();
        assert_eq!(file.options("at-22:00".as_ref()).input, ["./at-22:00/*.sgy", "oslo:*.sgy"]);
    }
}
