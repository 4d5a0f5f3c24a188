//! Objects in an S3-compatible store. Every call blocks, and may be made inside a runtime or outside.
//!
//! The endpoint and the credentials are always given. None is looked for on the machine or its network.
//!
//! An error of the kind `Other` may pass. Asking again does not help with any other.

use std::{
    fs::File,
    io::{self, ErrorKind, Read},
    ops::Range,
    path::{Path, PathBuf},
    sync::mpsc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use gridspan_storage::input::{KeyGlob, is_glob};
use object_store::{
    ClientOptions, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig,
    WriteMultipart,
    aws::{AmazonS3, AmazonS3Builder},
    path::Path as Key,
};
use tokio::runtime::Runtime;

const SCHEME: &str = "s3://";

/// One call has so many requests under way, since a store limits the rate of each.
const REQUESTS_AT_ONCE: usize = 16;

/// A longer range is asked for in pieces of this size.
const PIECE_BYTES: u64 = 1 << 20;

/// An upload has at most 10,000 parts, none but the last under 5 MiB.
const MOST_PARTS: u64 = 10_000;
const LEAST_PART_BYTES: u64 = 8 << 20;
const PARTS_AT_ONCE: usize = 4;

/// A store that throttles or restarts is asked again for this long, before the caller hears of it.
const PATIENCE: Duration = Duration::from_secs(20);

/// Enough for a large part of an upload over a slow line.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);

/// As many files as one glob may match on a disk.
const MOST_MATCHES: usize = 4_000_000;

/// Where a store is, and who is asking.
#[derive(Clone, PartialEq)]
pub struct Account {
    pub endpoint: String,
    pub region: Option<String>,
    pub key_id: String,
    pub secret: String,
    pub token: Option<String>,
}

/// One bucket of a store. Its objects are named by whole paths, as in `s3://BUCKET/KEY`.
pub struct Bucket {
    name: String,
    store: AmazonS3,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
}

/// One version of an object.
#[derive(Clone, Debug, PartialEq)]
pub struct Object {
    pub path: PathBuf,
    pub bytes: u64,
    /// Stands for its key and its entity tag, which changes with its bytes.
    pub stamp: u64,
}

/// The bucket and the key in `s3://BUCKET/KEY`.
pub fn split(path: &Path) -> Option<(&str, &str)> {
    let rest = path.to_str()?.strip_prefix(SCHEME)?;
    Some(rest.split_once('/').unwrap_or((rest, "")))
}

pub fn is_object(path: &Path) -> bool {
    split(path).is_some()
}

impl Account {
    /// From the variables that other S3 tools read.
    pub fn from_environment() -> io::Result<Self> {
        let variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        let required =
            |name| variable(name).ok_or_else(|| invalid(format!("set {name} to reach the store")));
        Ok(Self {
            endpoint: variable("AWS_ENDPOINT_URL_S3")
                .map_or_else(|| required("AWS_ENDPOINT_URL"), Ok)?,
            region: variable("AWS_REGION").or_else(|| variable("AWS_DEFAULT_REGION")),
            key_id: required("AWS_ACCESS_KEY_ID")?,
            secret: required("AWS_SECRET_ACCESS_KEY")?,
            token: variable("AWS_SESSION_TOKEN"),
        })
    }

    /// The library panics at what cannot be put in a request.
    fn check(&self, bucket: &str) -> io::Result<()> {
        let is_plain = |text: &String| text.bytes().all(|byte| byte.is_ascii_graphic());
        let is_url =
            reqwest::Url::parse(&self.endpoint).is_ok_and(|url| url.scheme().starts_with("http"));
        let is_name = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        if !is_url || !is_plain(&self.endpoint) {
            Err(invalid("the store's endpoint must be a URL, such as https://s3.example.org"))
        } else if ![&self.key_id, &self.secret]
            .into_iter()
            .chain(&self.region)
            .chain(&self.token)
            .all(is_plain)
        {
            Err(invalid(
                "the store's region and credentials must have no blanks or special letters",
            ))
        } else if bucket.is_empty() || !bucket.bytes().all(is_name) {
            Err(invalid("use s3://BUCKET/KEY, with no wildcard in the bucket's name"))
        } else {
            Ok(())
        }
    }
}

impl Bucket {
    /// Asks the store nothing yet.
    pub fn open(name: &str, account: &Account) -> io::Result<Self> {
        account.check(name)?;
        // It fails if this process has chosen already.
        #[expect(deprecated, reason = "the fabric uses this provider too")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let options = ClientOptions::new().with_allow_http(true).with_timeout(REQUEST_TIMEOUT);
        let retries =
            RetryConfig { retry_timeout: PATIENCE, max_retries: 1000, ..RetryConfig::default() };
        let mut builder = AmazonS3Builder::new()
            .with_client_options(options)
            .with_retry(retries)
            .with_bucket_name(name)
            .with_endpoint(&account.endpoint)
            .with_region(account.region.as_deref().unwrap_or("us-east-1"))
            .with_access_key_id(&account.key_id)
            .with_secret_access_key(&account.secret);
        if let Some(token) = &account.token {
            builder = builder.with_token(token);
        }
        let store = builder.build().map_err(invalid)?;
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        Ok(Self { name: name.into(), store, runtime: Some(runtime) })
    }

    /// The objects that a path or a glob names, as it would on a disk, and in the same order. So
    /// whatever exists under its literal name is no pattern.
    pub fn find(&self, pattern: &Path) -> io::Result<Vec<Object>> {
        let key = key_of(pattern)?;
        if let Some(object) = self.describe(&[pattern.into()])?.remove(0) {
            return Ok(vec![object]);
        }
        if !is_glob(pattern) {
            // Only a listing tells a missing bucket from a missing object.
            return self.has_folder(key).map(|_| Vec::new());
        }
        let (text, mut literal) = (key.as_ref(), 0);
        for (slash, _) in text.rmatch_indices('/') {
            let folder = &text[..slash];
            if !is_glob(folder.as_ref()) || self.has_folder(Key::parse(folder).map_err(invalid)?)? {
                literal = slash + 1;
                break;
            }
        }
        let glob = KeyGlob::new(&text[literal..]).map_err(invalid)?;
        let is_wanted = move |key: &str| key.get(literal..).is_some_and(|rest| glob.matches(rest));
        self.list(Key::parse(&text[..literal]).map_err(invalid)?, is_wanted)
    }

    /// All the objects in a folder, at any depth and with hidden names too.
    pub fn all_in(&self, folder: &Path) -> io::Result<Vec<Object>> {
        let (_, text) = split(folder).ok_or(ErrorKind::InvalidInput)?;
        self.list(Key::parse(text).map_err(invalid)?, |_| true)
    }

    fn has_folder(&self, folder: Key) -> io::Result<bool> {
        let mut listing = self.store.list(Some(&folder));
        self.run(async move { Ok(listing.try_next().await?.is_some()) })
    }

    fn list(
        &self,
        folder: Key,
        is_wanted: impl Fn(&str) -> bool + Send + 'static,
    ) -> io::Result<Vec<Object>> {
        let mut listing = self.store.list(Some(&folder));
        let mut found = self.run(async move {
            let mut found = Vec::new();
            while found.len() <= MOST_MATCHES
                && let Some(object) = listing.try_next().await?
            {
                found.extend(is_wanted(object.location.as_ref()).then_some(object));
            }
            Ok(found)
        })?;
        if found.len() > MOST_MATCHES {
            return Err(invalid(format!("it matches more than {MOST_MATCHES} objects")));
        }
        found.sort_by(|one, other| one.location.parts().cmp(other.location.parts()));
        self.without_markers(found.iter().map(|it| self.object(it)).collect::<io::Result<_>>()?)
    }

    /// Consoles show a folder by an empty object whose key ends in a slash. The library drops that
    /// slash, so only asking for the key without it tells such a marker from an empty file.
    fn without_markers(&self, mut listed: Vec<Object>) -> io::Result<Vec<Object>> {
        let empty = listed.iter().filter(|it| it.bytes == 0).map(|it| it.path.clone());
        let mut described = self.describe(&Vec::from_iter(empty))?.into_iter();
        listed.retain(|it| {
            it.bytes > 0 || described.next().flatten().is_some_and(|it| it.bytes == 0)
        });
        Ok(listed)
    }

    /// Each as it is now, or `None` if it does not exist.
    pub fn describe(&self, paths: &[PathBuf]) -> io::Result<Vec<Option<Object>>> {
        let found = self.each(paths, |store, key| async move { store.head(&key).await })?;
        found
            .iter()
            .map(|object| object.as_ref().map(|object| self.object(object)).transpose())
            .collect()
    }

    /// The same, with all their bytes.
    pub fn read_whole(&self, paths: &[PathBuf]) -> io::Result<Vec<Option<(Object, Bytes)>>> {
        let found = self.each(paths, |store, key| get(store, key, None))?;
        let described = |(object, bytes)| Ok((self.object(&object)?, bytes));
        found.into_iter().map(|read| read.map(described).transpose()).collect()
    }

    /// Fails unless the object is still this version.
    pub fn read(&self, object: &Object, range: Range<u64>) -> io::Result<Bytes> {
        let changed = || invalid("it has changed since the job was submitted");
        if range.is_empty() {
            let now = self.describe(std::slice::from_ref(&object.path))?;
            return if now[0].as_ref() == Some(object) { Ok(Bytes::new()) } else { Err(changed()) };
        }
        let key = key_of(&object.path)?;
        let piece = |start| {
            get(self.store.clone(), key.clone(), Some(start..range.end.min(start + PIECE_BYTES)))
        };
        let pieces = self.run_all(range.clone().step_by(PIECE_BYTES as usize).map(piece).collect());
        // A range of an object that has shrunk is refused in words that do not say so.
        let pieces = pieces.map_err(|error| self.read(object, 0..0).err().unwrap_or(error))?;
        let mut all = Vec::with_capacity((range.end - range.start) as usize);
        for (version, bytes) in pieces {
            if self.object(&version)? != *object {
                return Err(changed());
            }
            all.extend_from_slice(&bytes);
        }
        match all.len() as u64 == range.end - range.start {
            true => Ok(all.into()),
            false => Err(io::Error::other("the store has sent another range than was asked for")),
        }
    }

    /// Fails unless the object could be written. It stays as it is.
    pub fn try_writing(&self, path: &Path) -> io::Result<()> {
        let key = key_of(path)?;
        let store = self.store.clone();
        self.run(async move { store.put_multipart(&key).await?.abort().await })
    }

    /// Writes the rest of the file. The object appears whole, or not at all.
    pub fn write(&self, path: &Path, mut file: File) -> io::Result<()> {
        let key = key_of(path)?;
        let store = self.store.clone();
        let bytes = file.metadata()?.len();
        if bytes <= LEAST_PART_BYTES {
            let mut all = Vec::new();
            file.read_to_end(&mut all)?;
            return self.run(async move { store.put(&key, all.into()).await.map(drop) });
        }
        let part_bytes = bytes.div_ceil(MOST_PARTS).max(LEAST_PART_BYTES);
        self.run(async move {
            let upload = store.put_multipart(&key).await?;
            let mut upload = WriteMultipart::new_with_chunk_size(upload, part_bytes as usize);
            for _ in 0..bytes.div_ceil(part_bytes) {
                let mut part = Vec::new();
                let room = upload.wait_for_capacity(PARTS_AT_ONCE).await.map_err(explain);
                if let Err(error) =
                    room.and_then(|()| (&file).take(part_bytes).read_to_end(&mut part))
                {
                    return upload.abort().await.map(|()| Err(error));
                }
                upload.put(part.into());
            }
            upload.finish().await.map(|_| Ok(()))
        })?
    }

    fn each<T: Send + 'static, F>(
        &self,
        paths: &[PathBuf],
        ask: impl Fn(AmazonS3, Key) -> F,
    ) -> io::Result<Vec<Option<T>>>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let unless_missing = |request: F| async {
            match request.await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                answer => answer.map(Some),
            }
        };
        let requests =
            paths.iter().map(|path| Ok(unless_missing(ask(self.store.clone(), key_of(path)?))));
        self.run_all(requests.collect::<io::Result<_>>()?)
    }

    fn run_all<T: Send + 'static>(
        &self,
        requests: Vec<impl Future<Output = object_store::Result<T>> + Send + 'static>,
    ) -> io::Result<Vec<T>> {
        self.run(stream::iter(requests).buffered(REQUESTS_AT_ONCE).try_collect())
    }

    fn run<T: Send + 'static>(
        &self,
        request: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let (sender, answer) = mpsc::channel();
        let runtime = self.runtime.as_ref().expect("it is not being dropped");
        runtime.spawn(async move { drop(sender.send(request.await)) });
        answer.recv().map_err(io::Error::other)?.map_err(explain)
    }

    fn object(&self, about: &ObjectMeta) -> io::Result<Object> {
        let tag = about
            .e_tag
            .as_ref()
            .ok_or_else(|| invalid("the store gives no ETag, so a change would go unseen"))?;
        let path = format!("{SCHEME}{}/{}", self.name, about.location);
        // Some stores quote a tag in one kind of answer, and not in another.
        let hash = blake3::hash(format!("{path}\0{}", tag.trim_matches('"')).as_bytes());
        Ok(Object {
            path: path.into(),
            bytes: about.size,
            stamp: u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]),
        })
    }
}

impl Drop for Bucket {
    fn drop(&mut self) {
        // Waiting for its threads is not allowed inside another runtime.
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

async fn get(
    store: AmazonS3,
    key: Key,
    range: Option<Range<u64>>,
) -> object_store::Result<(ObjectMeta, Bytes)> {
    let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
    let answer = store.get_opts(&key, options).await?;
    Ok((answer.meta.clone(), answer.bytes().await?))
}

fn key_of(path: &Path) -> io::Result<Key> {
    let key = split(path).map(|(_, key)| key).filter(|key| !key.is_empty() && !key.ends_with('/'));
    Key::parse(key.ok_or_else(|| invalid("name an object, as in s3://BUCKET/KEY"))?)
        .map_err(invalid)
}

fn invalid(why: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why.to_string())
}

/// The library gives all failures of a listing one kind, so the store's own codes are read too.
fn explain(error: object_store::Error) -> io::Error {
    use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
    let text = error.to_string();
    if text.contains("NoSuchBucket") {
        invalid("the store has no such bucket")
    } else if matches!(error, PermissionDenied { .. } | Unauthenticated { .. })
        || text.contains("403 Forbidden")
    {
        invalid("the store refuses the credentials")
    } else if matches!(error, NotFound { .. }) {
        invalid("the store has no such bucket or object")
    } else {
        io::Error::other(text)
    }
}
