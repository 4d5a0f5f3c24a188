//! Checks that what earlier releases have stored can still be read.
//!
//! `packaging/schemas/RELEASE/GROUP.txt` has the layout that a group of types had in a release, and
//! bytes that it wrote of each variant. [`keep!`] makes a test that compares today's types with them.
//! `docs/design/changing-the-protocol.md` has the rules.

mod compare;
mod record;
mod trace;

use std::{
    any::type_name,
    env, fs,
    path::{Path, PathBuf},
};

pub use compare::Growth;
pub use record::Record;
use serde::de::DeserializeOwned;
use trace::Tracer;
pub use trace::random_value;

pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// Makes the tests write this release's records.
const RECORD_VARIABLE: &str = "GRIDSPAN_RECORD_SCHEMAS";

/// How many values of each type are made up at random, to find a field that is sometimes left out.
const RANDOM_VALUES: u64 = 200;

/// Makes a test of a group of types, in a module of the group's name. The types are those that are encoded as a whole; all that they
/// contain is included. The second word is a [`Growth`].
///
/// ```text
/// gridspan_schema::keep!(catalog, Free: Command, Catalog);
/// ```
#[macro_export]
macro_rules! keep {
    ($group:ident, $growth:ident: $($root:ty),+ $(,)?) => {
        mod $group {
            #[allow(unused_imports)]
            use {super::*, gridspan_model::codec};

            #[test]
            fn schema_is_compatible_with_earlier_releases() {
                $crate::group!($growth: $($root),+).check_releases(stringify!($group));
            }
        }
    };
}

/// A [`Group`] of these types, encoded by the model's `codec`, which must be in scope.
#[macro_export]
macro_rules! group {
    ($growth:ident: $($root:ty),+) => {{
        let mut group = $crate::Group::new($crate::Growth::$growth);
        $(group.add::<$root>(
            stringify!($root),
            |value| codec::encode(value),
            |bytes| codec::decode(bytes).map_err(|error| error.to_string()),
        );)+
        group
    }};
}

/// Decodes bytes, and encodes the value again.
type Transcode = Box<dyn Fn(&[u8]) -> Result<Vec<u8>, String>>;

/// Types as they are today.
pub struct Group {
    growth: Growth,
    tracer: Tracer,
    record: Record,
    readers: Vec<(String, Transcode)>,
}

impl Group {
    pub fn new(growth: Growth) -> Self {
        Self { growth, tracer: Tracer::default(), record: Record::default(), readers: Vec::new() }
    }

    pub fn add<T: DeserializeOwned + 'static>(
        &mut self,
        label: &str,
        encode: fn(&T) -> Vec<u8>,
        decode: fn(&[u8]) -> Result<T, String>,
    ) {
        let label = label.split_whitespace().collect::<String>();
        let (shape, values) = self.tracer.explore::<T>();
        let transcode = move |bytes: &[u8]| decode(bytes).map(|value| encode(&value));
        let random = (0..RANDOM_VALUES).filter_map(random_value::<T>);
        for bytes in random.map(|value| encode(&value)) {
            // A value of a version that does not exist yet is rightly refused.
            if bytes.first().is_none_or(|&version| version <= version_of(RELEASE)) {
                assert_eq!(
                    transcode(&bytes),
                    Ok(bytes),
                    "{} does not read what it writes. Fields are found by their places, so none \
                     may have `skip_serializing_if`, `flatten` or `untagged`",
                    type_name::<T>()
                );
            }
        }
        self.record.samples.extend(values.iter().map(|value| (label.clone(), encode(value))));
        self.record.roots.insert(label.clone(), shape);
        self.record.types = self.tracer.types().clone();
        self.readers.push((label, Box::new(transcode)));
    }

    pub fn record(&self) -> &Record {
        &self.record
    }

    /// All that keeps these types from reading what an earlier release wrote.
    pub fn objections(&self, old: &Record) -> Vec<String> {
        let comparison = compare::compare(old, &self.record, self.growth);
        let mut objections = comparison.objections;
        for (label, bytes) in &old.samples {
            let Some((_, transcode)) = self.readers.iter().find(|it| it.0 == *label) else {
                continue;
            };
            match transcode(bytes) {
                Err(error) => objections.push(format!(
                    "{label}: its bytes cannot be read: {error}. Does a new field lack \
                     `#[serde(default)]`?"
                )),
                Ok(again) if !comparison.has_new_fields && again[1..] != bytes[1..] => {
                    objections.push(format!("{label}: the same value now has other bytes"));
                }
                Ok(_) => {}
            }
        }
        objections.dedup();
        objections
    }

    pub fn check_releases(&self, group: &str) {
        let file = |release: &Path| release.join(group).with_extension("txt");
        if self.growth != Growth::Sent && env::var_os(RECORD_VARIABLE).is_some() {
            fs::create_dir_all(schemas().join(RELEASE)).unwrap();
            fs::write(file(&schemas().join(RELEASE)), self.record.to_string()).unwrap();
        }
        for release in releases() {
            // A group that a release lacks came later.
            let Ok(text) = fs::read_to_string(file(&schemas().join(&release))) else { continue };
            assert!(
                release != RELEASE || text == self.record.to_string(),
                "`{group}` has changed since release {release} was recorded: raise the version"
            );
            let objections = self.objections(&text.parse().unwrap()).join("\n  ");
            assert!(
                objections.is_empty(),
                "`{group}` breaks release {release}; see docs/design/changing-the-protocol.md\n  {objections}"
            );
        }
    }
}

/// The folder of all releases' records.
pub fn schemas() -> PathBuf {
    let above = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors();
    above.map(|it| it.join("packaging/schemas")).find(|it| it.is_dir()).expect("it is checked in")
}

pub fn releases() -> Vec<String> {
    let folders = fs::read_dir(schemas()).unwrap().flatten().filter(|it| it.path().is_dir());
    folders.map(|it| it.file_name().into_string().unwrap()).collect()
}

fn version_of(release: &str) -> u8 {
    release.split('.').nth(1).and_then(|minor| minor.parse().ok()).expect("a release is 0.N.x")
}
