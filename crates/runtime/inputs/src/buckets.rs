//! The buckets that a gateway's operator has configured. Their credentials stay in its home.

use std::{
    collections::HashMap,
    fs,
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use gridspan_model::{
    Role,
    config::BucketConfig,
    export::ListedFolder,
    job::{OBJECT_SCHEME, bucket_and_key},
};
use gridspan_objects::{Account, Bucket};
use gridspan_transport::Home;

pub const NO_SUCH_BUCKET: &str =
    "the site has no such bucket: its operator adds a [[bucket]] to each gateway's gridspan.toml";

/// The buckets in one member's settings.
pub struct Buckets {
    /// `None` on a host that runs users' programs, which holds no keys.
    configured: Option<Vec<BucketConfig>>,
    home: PathBuf,
    /// Each is opened once, so that its connections are used again, and anew if its credentials change.
    open: Mutex<HashMap<String, (Account, Arc<Bucket>)>>,
}

impl Buckets {
    pub fn of(home: &Home) -> Self {
        let is_gateway = home.credentials.peer().role == Role::Gateway;
        Self {
            configured: is_gateway.then(|| home.config.buckets.clone()),
            home: home.credentials.home().map(PathBuf::from).unwrap_or_default(),
            open: Mutex::default(),
        }
    }

    pub fn are_read_here(&self) -> bool {
        self.configured.is_some()
    }

    /// The bucket that a path names, if it is one of these.
    pub fn config_for(&self, path: &Path) -> Option<&BucketConfig> {
        let (name, _) = bucket_and_key(path)?;
        self.configured.iter().flatten().find(|bucket| bucket.name == name)
    }

    /// It blocks.
    pub fn open(&self, path: &Path) -> io::Result<Arc<Bucket>> {
        let refusal = |why: String| io::Error::new(ErrorKind::InvalidData, why);
        let config = self.config_for(path).ok_or_else(|| refusal(NO_SUCH_BUCKET.into()))?;
        let account = self.account(config).map_err(|why| {
            let file = &config.credentials;
            refusal(format!("the gateway cannot use its credentials in {file}: {why}"))
        })?;
        let mut open = self.open.lock().unwrap();
        if open.get(&config.name).is_none_or(|(known, _)| *known != account) {
            let bucket = Bucket::open(&config.name, &account)?;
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
            key_id: key_id.trim().into(),
            secret: secret.trim().into(),
            token: None,
        })
    }
}

/// Stands for the bucket wherever rules are looked up again by their folder. It can be no other's namesake.
pub fn as_folder(bucket: &BucketConfig) -> ListedFolder {
    let path = PathBuf::from(format!("{OBJECT_SCHEME}{}", bucket.name));
    ListedFolder { inode: Some(0), ..path.into() }
}
