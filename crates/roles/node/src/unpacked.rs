//! A job's files as kernels are given them on this host, with its software and folders unpacked.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use gridspan_executor::sandbox::Isolation;
use gridspan_io::tasks::{BackgroundDrop, blocking};
use gridspan_model::{
    codec,
    config::NodeConfig,
    software::{Feature, Platform},
};
use gridspan_software::{Contents, Seal, Store};
use gridspan_store::software::archive_of;
use tokio::sync::{Mutex, OnceCell};

use super::{Context, copy::JobFiles};

/// What kernels are given of one copy of the job's files.
pub struct Unpacked {
    pub copy: PathBuf,
    pub contents: BackgroundDrop<Contents>,
    /// Stands for the bytes of all the job's files.
    pub digest: blake3::Hash,
    copy_seal: BackgroundDrop<Seal>,
    /// Held during a check that blocks, so that chunks which end together take only one thread.
    checking: Mutex<()>,
    /// For a job whose kernels are kept warm.
    pub warm_key: OnceCell<blake3::Hash>,
}

/// The latest that this process has taken.
#[derive(Default)]
pub struct Latest(Mutex<Option<Arc<Unpacked>>>);

pub fn platform(config: &NodeConfig, isolation: Isolation) -> Platform {
    let mut platform = gridspan_software::of_this_machine();
    platform.features.extend((isolation == Isolation::Namespaces).then_some(Feature::Namespaces));
    platform.features.extend((!config.wrapper.is_empty()).then_some(Feature::Wrapper));
    platform
}

impl Latest {
    /// The first of a host's nodes to ask unpacks them, and the others check what it has made.
    pub async fn of(
        &self,
        context: &Context,
        files: &JobFiles,
        copy: &Path,
    ) -> io::Result<Arc<Unpacked>> {
        let mut latest = self.0.lock().await;
        if let Some(unpacked) = latest.as_ref().filter(|it| it.copy == copy) {
            return Ok(unpacked.clone());
        }
        let (work, folder) = (files.work.clone(), copy.to_owned());
        let mut files: Vec<_> =
            work.files.iter().map(|it| it.name.clone()).zip(files.paths_in(copy)).collect();
        let (host_data, wrapper) =
            (context.options.host_data.clone(), context.home.config.node.wrapper.clone());
        let has_archives = work.kernel.software.is_some() || !work.kernel.folders.is_empty();
        let memory_bytes = context.hello.resources.spare_memory_bytes(&work.needs);
        let memory = has_archives.then(|| context.host.for_unpacking(memory_bytes)).flatten();
        let archive = archive_of(&work).map(|(file, digest)| (digest, files.remove(file.0).1));
        let open_software = context.open_software.clone();
        let open = move || {
            let seal = Seal::open(&folder).inspect_err(|_| Seal::remove(&folder))?;
            let mut contents =
                Contents::unpack(&work.kernel, files, &host_data, memory.as_ref(), &wrapper)?;
            if let Some(((digest, path), kind)) = archive.zip(work.kernel.software) {
                let store = Store::for_software(&host_data, memory.as_ref());
                let installed = open_software.install(&store, digest, &path);
                // The copy was made without the archive, which is needed after all.
                if installed.is_err() && !path.exists() {
                    Seal::remove(&folder);
                }
                contents.add_software(kind, installed?);
            }
            // An exported file is described only by its stamp, which can miss a write.
            let digest =
                blake3::hash(&codec::encode(&(&work.files, seal.fingerprint().as_bytes())));
            io::Result::Ok((seal, contents, digest))
        };
        let (seal, contents, digest) = blocking(open).await?;
        let unpacked = Unpacked {
            copy: copy.into(),
            digest,
            contents: BackgroundDrop::new(contents),
            copy_seal: BackgroundDrop::new(seal),
            checking: Mutex::default(),
            warm_key: OnceCell::new(),
        };
        Ok(latest.insert(Arc::new(unpacked)).clone())
    }

    /// Whether kernels that have ended by now have read what was sealed. If not, the next chunk has
    /// the damaged part fetched or unpacked again.
    pub async fn has_stayed_intact(&self, unpacked: &Arc<Unpacked>) -> bool {
        if unpacked.seals().all(Seal::is_plainly_intact) {
            return true;
        }
        let (_turn, checked) = (unpacked.checking.lock().await, unpacked.clone());
        let check = move || {
            if !checked.copy_seal.is_intact() {
                Seal::remove(&checked.copy);
            }
            checked.seals().all(Seal::is_intact)
        };
        let is_intact = blocking(check).await;
        if !is_intact {
            drop(self.0.lock().await.take_if(|it| Arc::ptr_eq(it, unpacked)));
        }
        is_intact
    }
}

impl Unpacked {
    fn seals(&self) -> impl Iterator<Item = &Seal> {
        self.contents.seals().chain([&*self.copy_seal])
    }
}
