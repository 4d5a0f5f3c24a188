//! The buckets that a gateway's operator has configured. Their credentials stay in its home.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use gridspan_model::config::BucketConfig;
use gridspan_objects::{Account, Bucket};
use gridspan_transport::Home;

/// Each is opened once, so that its connections are used again, and anew if its credentials change.
static OPEN: Mutex<BTreeMap<String, (Account, Arc<Bucket>)>> = Mutex::new(BTreeMap::new());

/// The buckets in one member's settings.
#[derive(Clone)]
pub struct Buckets {
    configured: Vec<BucketConfig>,
    home: PathBuf,
}

/// A bucket as a place where arrays lie.
pub struct BucketStore(pub Arc<Bucket>);

impl Buckets {
    pub fn of(home: &Home) -> Self {
        let folder = home.credentials.home().map(PathBuf::from).unwrap_or_default();
        Self { configured: home.config.buckets.clone(), home: folder }
    }

    /// The bucket that a path names, if it is one of these.
    pub fn config_for(&self, path: &Path) -> Option<&BucketConfig> {
        let (name, _) = gridspan_objects::split(path)?;
        self.configured.iter().find(|bucket| bucket.name == name)
    }

    /// It blocks.
    pub fn open(&self, path: &Path) -> io::Result<Arc<Bucket>> {
        let refusal = |why: String| io::Error::new(ErrorKind::InvalidData, why);
        let unknown =
            "the site has no such bucket: its operator adds one to each gateway's gridspan.toml";
        let config = self.config_for(path).ok_or_else(|| refusal(unknown.into()))?;
        let account = self.account(config).map_err(|why| {
            refusal(format!(
                "the gateway cannot use its credentials in {}: {why}",
                config.credentials
            ))
        })?;
        let mut open = OPEN.lock().unwrap();
        if open.get(&config.name).is_none_or(|(known, _)| *known != account) {
            let bucket = Arc::new(Bucket::open(&config.name, &account)?);
            open.insert(config.name.clone(), (account, bucket));
        }
        Ok(open[&config.name].1.clone())
    }

    /// No kernel and no export can see into a home, so the file may lie nowhere else.
    fn account(&self, config: &BucketConfig) -> io::Result<Account> {
        let path = self.home.join(&config.credentials);
        let metadata = path.symlink_metadata()?;
        if config.credentials.contains('/') || !metadata.is_file() || metadata.mode() & 0o077 != 0 {
            return Err(io::Error::other(
                "it must be a file in the gateway's home, with the mode 600",
            ));
        }
        let text = fs::read_to_string(path)?;
        let pair = text.trim_start_matches('\u{feff}').trim().split_once(':');
        let (key_id, secret) =
            pair.ok_or_else(|| io::Error::other("it must hold KEY_ID:SECRET"))?;
        Ok(Account {
            endpoint: config.endpoint.clone(),
            region: config.region.clone(),
            key_id: key_id.into(),
            secret: secret.into(),
            token: None,
        })
    }
}

impl gridspan_zarr::Store for BucketStore {
    fn stamps(&self, paths: &[PathBuf]) -> io::Result<Vec<Option<u64>>> {
        Ok(self.0.describe(paths)?.into_iter().map(|object| Some(object?.stamp)).collect())
    }

    fn read(&self, paths: &[PathBuf]) -> io::Result<Vec<Option<(u64, Bytes)>>> {
        let found = self.0.read_whole(paths)?.into_iter();
        Ok(found.map(|read| read.map(|(object, bytes)| (object.stamp, bytes))).collect())
    }
}
