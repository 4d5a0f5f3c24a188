//! One machine's answers about the input files that it can see.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use futures::TryFutureExt;
use gridspan_daemon::health;
use gridspan_io::tasks::{blocking, in_background};
use gridspan_model::{
    Digest,
    base::{Query, Refusal, Reply},
    blocks::Blocks,
    config::NodeConfig,
    export::{ListedFolder, Rules, Source},
    job::{Segment, SiteFile, Split, Tiling, is_object},
};
use gridspan_protocol::{
    client_api::{ApiError, HostListing, HostQuery, Searched},
    exports::{Exports, FolderRules, HostFolder, Presence},
    gang::BaseReader,
    scans::{Scan, Scanned, Voucher},
};
use gridspan_sources::{DiskStore, Store, is_assembled};
use gridspan_storage::{
    base::{Secrets, Server, Working},
    exports,
    input::{FileSource, first_folder, may_lead_into},
    passing::is_passing,
    real_paths::RealFolders,
    volumes,
};
use gridspan_transport::{Fabric, Home, heartbeat};
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::{
    assembled::{buckets, sources},
    buckets::{NO_SUCH_BUCKET, as_folder},
    listed_rules,
    scanner::Scanner,
};

/// The service that finds, divides and hashes the files that this machine exports.
#[derive(Clone)]
pub struct FileLister {
    pub file_source: FileSource,
    scanner: Arc<Scanner>,
    server: Arc<Server>,
    /// The `readable` folders that are not `per_site`.
    readable: Vec<PathBuf>,
    /// As they were when a job first asked.
    volumes: Arc<tokio::sync::OnceCell<Exports>>,
    host: String,
    address: String,
}

impl FileLister {
    pub fn new(home: &Home, fabric: &Fabric) -> Self {
        let file_source = FileSource {
            site: fabric.peer().site,
            exports: home.config.exports.clone(),
            hidden: Some(home.config.node.hidden.clone()),
        };
        let listening = fabric.local_address();
        let address = listening.rsplit_once(':').map_or("", |(address, _port)| address).into();
        let NodeConfig { readable, per_site, .. } = &home.config.node;
        let real_per_site = RealFolders::new(per_site);
        let is_shared = |folder: &&PathBuf| !real_per_site.hold(folder);
        let readable = Vec::from_iter(readable.iter().filter(is_shared).cloned());
        let real_readable = RealFolders::new(&readable);
        let own = per_site.iter().filter(|path| real_readable.hold(path)).cloned();
        let exports = [&home.config.exports[..], &readable].concat();
        let roots =
            exports.iter().cloned().chain(exports.iter().flat_map(fs::canonicalize)).collect();
        let hidden =
            home.config.node.hidden.iter().cloned().chain(home.credentials.home().map(Into::into));
        let server = Arc::new(Server {
            roots,
            exports,
            site: file_source.site,
            secrets: Secrets::with(hidden.chain(own)),
        });
        let scanner = Arc::new(Scanner::new(file_source.clone()));
        Self {
            file_source,
            scanner,
            server,
            readable,
            volumes: Arc::default(),
            host: health::host_name(),
            address,
        }
    }

    /// As they are just now.
    pub async fn exports(&self) -> io::Result<Exports> {
        let Self { file_source, host, address, .. } = self.clone();
        let identify = move || {
            let volumes = volumes::identify(&host, &file_source.exports)?.into_iter();
            let place =
                |folder| HostFolder { host: host.clone(), address: address.clone(), folder };
            Ok(volumes.map(|(folder, volume)| (place(folder), volume)).collect())
        };
        tokio::task::spawn_blocking(identify).await?
    }

    /// The exports, and the `readable` folders that this host can serve to a view.
    pub async fn offered(&self) -> io::Result<Exports> {
        let (host, mut listed) = (self.host.clone(), self.readable.clone());
        let identify = move || {
            listed.retain(|folder| folder.is_dir());
            let real = Vec::from_iter(listed.iter().flat_map(fs::canonicalize));
            let mut volumes = volumes::identify(&host, &listed)?;
            volumes.retain(|folder, _| listed.contains(folder) || real.contains(folder));
            io::Result::Ok(volumes)
        };
        let readable = blocking(identify).await?.into_iter();
        let mut all = self.exports().await?;
        all.extend(readable.map(|(folder, volume)| (HostFolder::readable(folder), volume)));
        Ok(all)
    }

    pub async fn serve(
        &self,
        question: HostQuery,
        stream: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<()> {
        match question {
            HostQuery::Find(pattern, searched) => {
                heartbeat::answer_in_bulk(stream, self.find(pattern, searched)).await
            }
            HostQuery::Sees(marks) => {
                let looking = blocking(move || Ok::<_, ApiError>(gridspan_gang::are_here(&marks)));
                heartbeat::answer_in_bulk(stream, looking).await
            }
            HostQuery::Rules(folder) => heartbeat::answer_in_bulk(stream, self.rules(folder)).await,
            HostQuery::ListedRules(folders) => {
                let answering = async { Ok::<_, ApiError>(self.listed_rules(folders).await) };
                heartbeat::answer_in_bulk(stream, answering).await
            }
            HostQuery::Scan(scan, held) => {
                heartbeat::answer_in_bulk(stream, self.scan(scan, held)).await
            }
            HostQuery::HashChunks(segment) => {
                heartbeat::answer_in_bulk(stream, self.hash_chunks(segment)).await
            }
            HostQuery::HashBlocks(file, blocks) => {
                heartbeat::answer_in_bulk(stream, self.hash_blocks(file, blocks)).await
            }
            HostQuery::HashTiles(file, tiling) => {
                heartbeat::answer_in_bulk(stream, self.hash_tiles(file, tiling)).await
            }
            HostQuery::HashChunksInBackground(segment) => {
                heartbeat::answer_in_bulk(stream, self.hash_chunks_in_background(segment)).await
            }
            HostQuery::Base { reader, volume, query } => {
                let replying = async {
                    let own = self.volumes.get_or_try_init(|| self.offered()).await;
                    match own.is_ok_and(|all| all.values().any(|it| it.identity == volume)) {
                        true => Ok(self.base(reader, query).await),
                        false => Err(ApiError::Unavailable("it has other disks".into())),
                    }
                };
                heartbeat::answer_in_bulk(stream, replying).await
            }
            HostQuery::Exports => {
                let exports =
                    self.exports().map_err(|error| ApiError::Unavailable(error.to_string()));
                heartbeat::answer_in_bulk(stream, exports).await
            }
            HostQuery::Slabs(array, axis) => {
                heartbeat::answer_in_bulk(stream, self.slabs(array, axis)).await
            }
            HostQuery::HasCopy(file) => {
                heartbeat::answer_in_bulk(stream, async {
                    Ok::<_, ApiError>(sources().has_copy(&file))
                })
                .await
            }
            HostQuery::Hash(file) => heartbeat::answer_in_bulk(stream, self.hash(file)).await,
        }?;
        stream.shutdown().await
    }

    /// Passes over shared storage that another host has `searched`.
    pub async fn find(
        &self,
        pattern: PathBuf,
        searched: Searched,
    ) -> Result<HostListing, ApiError> {
        let exports = || self.exports().map_err(|error| ApiError::Unavailable(error.to_string()));
        let (file_source, before) = (self.file_source.clone(), exports().await?);
        let search = move || {
            let mut answer = HostListing::default();
            if !file_source.covers(&pattern) {
                return Ok(answer);
            }
            let files = answer.files.insert(Vec::new());
            for root in file_source.roots(&pattern) {
                let absolute = root.join(&pattern);
                let reached = before.iter().filter(|(it, _)| may_lead_into(&absolute, &it.folder));
                let volumes: Searched = reached.map(|(_, it)| (root.into(), it.identity)).collect();
                if volumes.is_empty() || !volumes.is_subset(&searched) {
                    let found = file_source.list(root, &pattern)?;
                    if let Some(folder) = first_folder(&pattern).map(|folder| root.join(folder))
                        && !found.listing.is_empty()
                    {
                        answer
                            .real_folders
                            .extend(folder.canonicalize().map(|real| (folder, real)));
                    }
                    files.push((root.to_owned(), found.listing));
                    answer.rules = answer.rules.and(found.rules);
                    answer.dead_links.extend(found.dead_links);
                    answer.linked.extend(found.linked);
                    answer.searched.extend(volumes.into_iter().filter(|_| found.spares_others));
                }
            }
            Ok(answer)
        };
        let answer = blocking(search).await.map_err(api_error)?;
        // A disk may have been lost during the search.
        Ok(HostListing { exports: exports().await?, ..answer })
    }

    /// The objects or slabs that a pattern names in a bucket, and what that bucket allows.
    pub async fn find_in_bucket(
        &self,
        pattern: PathBuf,
        split: &Split,
    ) -> Result<(Vec<SiteFile>, Rules), ApiError> {
        let unknown = || ApiError::Invalid(format!("{}: {NO_SUCH_BUCKET}", pattern.display()));
        let bucket = buckets().config_for(&pattern).ok_or_else(unknown)?;
        let mut rules = Rules { immutable: true, verify: false, ..bucket.rules.clone() };
        rules.add_folders(self.file_source.site, [as_folder(bucket)]);
        let files = match split {
            Split::Zarr(axis) => self.slabs(pattern, axis.clone()).await?,
            _ => blocking(move || sources().find(&pattern)).await.map_err(api_error)?,
        };
        Ok((files, rules))
    }

    pub async fn slabs(&self, array: PathBuf, axis: String) -> Result<Vec<SiteFile>, ApiError> {
        let file_source = self.file_source.clone();
        blocking(move || sources().slabs(&array, &axis, &disk(&file_source)))
            .await
            .map_err(api_error)
    }

    /// A directory with another inode than the user's only has the same path, and is not served.
    pub async fn base(&self, reader: BaseReader, query: Query) -> Reply {
        let server = self.server.clone();
        blocking(move || {
            let inode = reader.directory.metadata().ok().map(|it| it.ino());
            match query.path.starts_with(&reader.directory) && inode != Some(reader.folder.inode) {
                true => Err(Refusal::Missing),
                false => server.answer(
                    &reader.access,
                    &Working::of(&reader.directory, reader.mark.as_deref()),
                    &query,
                ),
            }
        })
        .await
    }

    pub async fn rules(&self, folder: PathBuf) -> Result<Option<Rules>, ApiError> {
        let exports = self.file_source.exports.clone();
        let site = self.file_source.site;
        let rules = blocking(move || {
            // Its disk may go while the rules are read, so it is identified afterwards.
            exports::rules_at(&exports, &folder).map(|rules| {
                let mut rules = rules?;
                rules.add_folders(site, [exports::listed_folder(folder)]);
                Some(rules)
            })
        });
        rules.await.map_err(|error| ApiError::Unavailable(error.to_string()))
    }

    /// `None` for each folder that this host does not export.
    pub async fn listed_rules(&self, folders: Vec<ListedFolder>) -> Vec<Option<FolderRules>> {
        let exports = self.file_source.exports.clone();
        let answer = move || {
            let on_disks = listed_rules::of_each(&exports, &folders).into_iter().zip(&folders);
            Vec::from_iter(on_disks.map(|(rules, folder)| rules.or_else(|| bucket_rules(folder))))
        };
        blocking(answer).await
    }

    pub async fn hash(&self, file: SiteFile) -> Result<Digest, ApiError> {
        let file_source = self.file_source.clone();
        let hash = move || match is_assembled(&file.path) {
            true => sources().hash(&file, &disk(&file_source)),
            false => file_source.hash(&file),
        };
        blocking(hash).await.map_err(api_error)
    }

    pub async fn hash_blocks(
        &self,
        file: SiteFile,
        blocks: Blocks,
    ) -> Result<Vec<Digest>, ApiError> {
        let file_source = self.file_source.clone();
        let hash = move || match is_object(&file.path) {
            true => sources().hash_blocks(&file, blocks),
            false => file_source.hash_blocks(&file, blocks),
        };
        blocking(hash).await.map_err(api_error)
    }

    pub async fn hash_chunks(&self, segment: Segment) -> Result<Vec<Digest>, ApiError> {
        let file_source = self.file_source.clone();
        blocking(move || hash_chunks(&file_source, &segment)).await.map_err(api_error)
    }

    pub async fn hash_tiles(
        &self,
        file: SiteFile,
        tiling: Tiling,
    ) -> Result<Vec<Digest>, ApiError> {
        let file_source = self.file_source.clone();
        let hash = move || match is_object(&file.path) {
            true => sources().hash_tiles(&file, &tiling),
            false => file_source.hash_tiles(&file, &tiling),
        };
        blocking(hash).await.map_err(api_error)
    }

    pub async fn hash_chunks_in_background(
        &self,
        segment: Segment,
    ) -> Result<Vec<Digest>, ApiError> {
        let file_source = self.file_source.clone();
        in_background(move || hash_chunks(&file_source, &segment)).await.map_err(api_error)
    }

    /// `held` came with the answer that the asker has already.
    pub async fn scan(&self, scan: Scan, held: Option<Voucher>) -> Result<Scanned, ApiError> {
        let scanner = self.scanner.clone();
        blocking(move || scanner.scan(&scan, held, SystemTime::now())).await.map_err(api_error)
    }
}

fn hash_chunks(file_source: &FileSource, segment: &Segment) -> Result<Vec<Digest>, String> {
    match is_assembled(&segment.input.file.path) {
        true => sources().hash_chunks(segment, &disk(file_source)),
        false => file_source.hash_chunks(segment),
    }
}

fn disk(file_source: &FileSource) -> impl Store {
    DiskStore(|path: &Path| file_source.open_exported(path))
}

fn bucket_rules(folder: &ListedFolder) -> Option<FolderRules> {
    let bucket = is_object(&folder.path).then(|| buckets().config_for(&folder.path))??;
    let sources = Vec::from_iter(Source::new(as_folder(bucket), true, bucket.rules.clone()));
    Some(FolderRules { sources, ..Presence::Same.into() })
}

fn api_error(why: String) -> ApiError {
    if is_passing(&why) { ApiError::Unavailable(why) } else { ApiError::Invalid(why) }
}
