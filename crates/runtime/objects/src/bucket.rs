//! One bucket, and the threads on which its requests run.

use std::{
    io,
    ops::Range,
    path::PathBuf,
    sync::{Arc, mpsc},
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use gridspan_model::job::OBJECT_SCHEME;
use object_store::{
    GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, aws::AmazonS3, path::Path as Key,
};
use tokio::{runtime::Runtime, sync::Semaphore, task::AbortHandle};

use crate::{Account, Object, changed, explain, invalid, key_of};

/// One call has so many requests under way, since a store limits the rate of each.
const REQUESTS_A_CALL: usize = 16;

/// All calls together have no more reads under way, so that a site cannot flood its store.
const MOST_READS: usize = 128;

/// A thread decrypts about 8 Gb/s.
const MOST_THREADS: usize = 8;

/// One bucket of a store. Its objects are named by whole paths, as in `s3://BUCKET/KEY`.
pub struct Bucket {
    name: String,
    pub(crate) store: AmazonS3,
    reads: Arc<Semaphore>,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
}

/// A request that is under way. Dropping this gives it up.
pub(crate) struct Pending<T> {
    answer: mpsc::Receiver<object_store::Result<T>>,
    task: AbortHandle,
}

impl Bucket {
    /// Asks the store nothing yet.
    pub fn open(name: &str, account: &Account) -> io::Result<Arc<Self>> {
        let store = account.store(name)?;
        let threads = std::thread::available_parallelism()?.get().min(MOST_THREADS);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("store")
            .enable_all()
            .build()?;
        let reads = Arc::new(Semaphore::new(MOST_READS));
        Ok(Arc::new(Self { name: name.into(), store, reads, runtime: Some(runtime) }))
    }

    /// Each as it is now, or `None` if it does not exist.
    pub fn describe(&self, paths: &[PathBuf]) -> io::Result<Vec<Option<Object>>> {
        let head = |key: Key| {
            let store = self.store.clone();
            async move { store.head(&key).await }
        };
        let found = self.each(paths, head)?.into_iter();
        found.map(|about| about.map(|about| self.object(&about)).transpose()).collect()
    }

    /// The same, with all their bytes.
    pub fn read_whole(&self, paths: &[PathBuf]) -> io::Result<Vec<Option<(Object, Bytes)>>> {
        let found = self.each(paths, |key| self.get(key, None))?;
        let described = |(about, bytes)| Ok((self.object(&about)?, bytes));
        found.into_iter().map(|read| read.map(described).transpose()).collect()
    }

    /// Fails unless the object is still this version.
    pub fn require_unchanged(&self, object: &Object) -> io::Result<()> {
        match self.describe(std::slice::from_ref(&object.path))?.remove(0) {
            Some(now) if now == *object => Ok(()),
            Some(_) => Err(changed()),
            None => Err(invalid("it has been removed since the job was submitted")),
        }
    }

    /// The answer names the version that the bytes are of.
    pub(crate) fn get(
        &self,
        key: Key,
        range: Option<Range<u64>>,
    ) -> impl Future<Output = object_store::Result<(ObjectMeta, Bytes)>> + use<> {
        let (store, reads) = (self.store.clone(), self.reads.clone());
        async move {
            let _permit = reads.acquire().await;
            let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
            let answer = store.get_opts(&key, options).await?;
            Ok((answer.meta.clone(), answer.bytes().await?))
        }
    }

    fn each<T: Send + 'static, Asking>(
        &self,
        paths: &[PathBuf],
        ask: impl Fn(Key) -> Asking,
    ) -> io::Result<Vec<Option<T>>>
    where
        Asking: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let unless_missing = |request: Asking| async {
            match request.await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                answer => answer.map(Some),
            }
        };
        let requests = paths.iter().map(|path| Ok(unless_missing(ask(key_of(path)?))));
        let requests = requests.collect::<io::Result<Vec<_>>>()?;
        self.run(stream::iter(requests).buffered(REQUESTS_A_CALL).try_collect())
    }

    pub(crate) fn run<T: Send + 'static>(
        &self,
        request: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        self.begin(request).wait()
    }

    pub(crate) fn begin<T: Send + 'static>(
        &self,
        request: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> Pending<T> {
        let (sender, answer) = mpsc::channel();
        let runtime = self.runtime.as_ref().expect("it is not being dropped");
        let task = runtime.spawn(async move { drop(sender.send(request.await)) });
        Pending { answer, task: task.abort_handle() }
    }

    pub(crate) fn object(&self, about: &ObjectMeta) -> io::Result<Object> {
        let tag = about.e_tag.as_deref().map(|tag| tag.trim_matches('"'));
        let tag = tag.filter(|tag| !tag.is_empty());
        let tag =
            tag.ok_or_else(|| invalid("the store gives no ETag, so a change would go unseen"))?;
        let path = format!("{OBJECT_SCHEME}{}/{}", self.name, about.location);
        let hash = blake3::hash(format!("{path}\0{tag}").as_bytes());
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

impl<T> Pending<T> {
    pub(crate) fn wait(self) -> io::Result<T> {
        self.answer.recv().map_err(io::Error::other)?.map_err(explain)
    }
}

impl<T> Drop for Pending<T> {
    fn drop(&mut self) {
        self.task.abort();
    }
}
