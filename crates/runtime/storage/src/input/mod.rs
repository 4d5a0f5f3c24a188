//! Finds a user's input files, and the chunks in them. An error is a message that names the file.

mod admission;
pub mod block_hashes;
mod bytes;
mod hashing;
mod headers;
mod keys;
mod label;
mod pattern;
pub mod vouchers;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File, Metadata},
    io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Mutex,
    thread::{self, ScopedJoinHandle},
};

use gridspan_model::{
    Digest, Site,
    blocks::Blocks,
    export::Rules,
    job::{
        Divided, Input, Listing, ListingWriter, Run, Segment, SiteFile, Split, Tiling,
        ZARR_METADATA, blocks_are_no_input,
    },
    volume::MARKER,
};

pub use self::admission::{Asked, cut_gather};
pub use self::bytes::{divide_bytes, hash_bytes};
pub use self::headers::headers_of_bytes;
pub use self::keys::KeyGlob;
pub use self::label::Label;
use self::pattern::expand;
pub use self::pattern::{climbs, first_folder, is_glob, may_lead_into, no_match};
use crate::{exports, hidden::Hidden};

/// Bounds a host's answer. One is enough to refuse a glob.
const MOST_DEAD_LINKS: usize = 1024;

/// Likewise for the links that lead somewhere.
const MOST_LINKS: usize = 16_384;

/// With fewer files than this, every host that sees them lists them, so that the hosts can share
/// the scans of their headers.
const MANY_FILES: usize = 10_000;

/// On a networked file system each `stat` of a file is a round trip, so threads share a long list.
const FILES_A_THREAD: usize = 1024;

/// A large file is hashed by several threads, as many as it takes to keep up with a fast file
/// system.
const BYTES_A_THREAD: u64 = 256 << 20;
const MAX_THREADS: usize = 8;

/// A file that is touched during each of so many readings counts as changed.
const MOST_READINGS: usize = 8;

/// A machine's view of the folders that its site exports.
#[derive(Clone, Debug)]
pub struct FileSource {
    pub site: Site,
    pub exports: Vec<PathBuf>,
    /// What the host's settings hide. `None` for a user's own files, of which none is hidden.
    pub hidden: Option<Vec<PathBuf>>,
}

/// What a pattern names under one folder.
pub struct Matches {
    pub listing: Listing,
    /// What the exports of all the files allow.
    pub rules: Rules,
    /// Whether the hosts that share this storage should be spared the same search.
    pub spares_others: bool,
    /// Links on the pattern's way that lead nowhere on this host, relative to the root.
    pub dead_links: Vec<PathBuf>,
    /// The folders that the other links on its way lead to.
    pub linked: Vec<PathBuf>,
}

/// Where a pattern's matches really lie.
struct Used {
    /// Each with how well its matches can be watched.
    exports: BTreeMap<PathBuf, Watch>,
    /// The folders between those and the matches.
    folders: BTreeSet<PathBuf>,
}

/// How far some files' stamps can be trusted.
#[derive(Clone, Copy)]
struct Watch {
    /// They will show every write.
    is_watched: bool,
    /// None is open for writing or lies in memory, which would outweigh its export's word.
    may_be_immutable: bool,
}

impl FileSource {
    /// The whole of this machine, for a job that runs nowhere else.
    pub fn unrestricted(site: Site) -> Self {
        Self { site, exports: vec!["/".into()], hidden: None }
    }

    /// Whether the part of the path that exists here leads under an export, or towards one that
    /// only other machines have. So no answer tells of what exists outside.
    pub fn covers(&self, path: &Path) -> bool {
        let real = path.ancestors().find_map(|above| above.canonicalize().ok());
        self.exports.iter().any(|export| match export.canonicalize() {
            _ if path.is_relative() => true,
            Ok(export) => real.iter().any(|real| real.starts_with(&export)),
            Err(_) => path.starts_with(export) && !climbs(path),
        })
    }

    /// The files that a path or a glob names here, in order. Folders that a glob matches are left
    /// out.
    pub fn find(&self, pattern: &Path) -> Result<Vec<SiteFile>, String> {
        let mut files = Vec::new();
        for root in self.roots(pattern) {
            self.find_under(root, pattern, |file| files.push(file))?;
        }
        Ok(files)
    }

    /// As [`find`](Self::find), under one of the [`roots`](Self::roots). No file is divided.
    pub fn list(&self, root: &Path, pattern: &Path) -> Result<Matches, String> {
        let (mut writer, mut count, mut rules) = (ListingWriter::default(), 0, Rules::default());
        let (used, walk) = self.find_under(root, pattern, |file| {
            writer.push(&Input { file, header_bytes: 0, runs: Vec::new() });
            count += 1;
        })?;
        for (export, Watch { is_watched, may_be_immutable }) in used.exports {
            let own = exports::rules_of(&export).map_err(|error| error.to_string())?;
            let own = own.unwrap_or_default();
            let is_trusted = is_watched || own.immutable && may_be_immutable;
            rules = rules.and(Rules { verify: own.verify || !is_trusted, ..own });
            rules.add_folders(self.site, [exports::listed_folder(export)]);
        }
        let folders = Vec::from_iter(used.folders);
        let limits_in = |it: &PathBuf| exports::limits_in(it).map_err(|error| error.to_string());
        let limits = map_on_threads(&folders, folders.len().div_ceil(FILES_A_THREAD), limits_in)?;
        rules = limits.into_iter().flatten().fold(rules, exports::limited_by);
        rules.add_folders(self.site, folders.into_iter().map(exports::listed_folder));
        Ok(Matches {
            listing: writer.finish(),
            rules,
            dead_links: walk
                .dead_links
                .iter()
                .filter(|it| self.covers(it))
                .flat_map(|it| it.strip_prefix(root))
                .take(MOST_DEAD_LINKS)
                .map(PathBuf::from)
                .collect(),
            linked: walk.linked.iter().take(MOST_LINKS).cloned().collect(),
            spares_others: walk.is_plain && count >= MANY_FILES,
        })
    }

    /// The folders that a pattern is relative to.
    pub fn roots(&self, pattern: &Path) -> Vec<&Path> {
        match pattern.is_absolute() {
            true => vec![Path::new("/")],
            false => self.exports.iter().map(PathBuf::as_path).collect(),
        }
    }

    /// Returns where the matches lie, and what else the search met.
    fn find_under(
        &self,
        root: &Path,
        pattern: &Path,
        mut add: impl FnMut(SiteFile),
    ) -> Result<(Used, pattern::Walk), String> {
        let admit =
            |path: &Path| self.covers(path).then_some(()).ok_or_else(|| self.not_exported(pattern));
        let absolute = root.join(pattern);
        admit(&absolute)?;
        let real: Vec<_> = self.exports.iter().flat_map(fs::canonicalize).collect();
        let (mut used, devices) = (BTreeMap::new(), Mutex::new(BTreeMap::new()));
        let hidden = self.hidden.as_ref().map(|listed| Hidden::new(&self.exports, listed));
        let mut folders = BTreeSet::new();
        let is_marker = |path: &Path| is_glob(pattern) && path.ends_with(MARKER);
        let describe = |path: &PathBuf| {
            let described = exports::open_under(&real, path).and_then(|(file, at)| {
                hidden.iter().try_for_each(|hidden| hidden.check(&at))?;
                if at.parent().is_some_and(|folder| folder.to_str().is_none()) {
                    return Err(std::io::Error::other(
                        "it lies in a folder whose name is not UTF-8",
                    ));
                }
                let (is_quiet, metadata) = (exports::watch_mappings(&file), file.metadata()?);
                exports::outlast_stamp(&metadata);
                // Asking a network file system what it is takes a round trip.
                let query = || (exports::times_show_writes(&file), exports::is_in_memory(&file));
                let (is_local, is_in_memory) =
                    *devices.lock().unwrap().entry(metadata.dev()).or_insert_with(query);
                let has_writer = !is_quiet && exports::has_writer(&file) == Some(true);
                let watch = Watch {
                    is_watched: is_quiet && is_local,
                    may_be_immutable: !has_writer && !is_in_memory,
                };
                Ok((self.site_file(path.clone(), &metadata), at, watch))
            });
            described.or_else(|error| admit(path).and(Err(format!("{}: {error}", path.display()))))
        };
        let mut walk = expand(&absolute)?;
        let paths: Vec<_> =
            std::mem::take(&mut walk.files).into_iter().filter(|path| !is_marker(path)).collect();
        for paths in paths.chunks(MAX_THREADS * FILES_A_THREAD) {
            for (file, at, watch) in
                map_on_threads(paths, paths.len().div_ceil(FILES_A_THREAD), describe)?
            {
                for export in real.iter().filter(|export| at.starts_with(export)) {
                    let all = used.entry(export).or_insert(watch);
                    all.is_watched &= watch.is_watched;
                    all.may_be_immutable &= watch.may_be_immutable;
                }
                for folder in exports::folders_within(&real, &at).skip(1) {
                    if !folders.insert(folder.to_owned()) {
                        break;
                    }
                }
                add(file);
            }
        }
        let around =
            Vec::from_iter(used.keys().copied().chain(&folders).filter(|_| is_glob(pattern)));
        let as_array = |folder: &&PathBuf| Ok(is_zarr(folder).then(|| folder.to_path_buf()));
        let arrays = map_on_threads(&around, around.len().div_ceil(FILES_A_THREAD), as_array)?;
        if let Some(array) = arrays.into_iter().flatten().next() {
            return Err(format!("{}: {}", pattern.display(), blocks_are_no_input(&array)));
        }
        let exports = used.into_iter().map(|(export, it)| (export.clone(), it)).collect();
        Ok((Used { exports, folders }, walk))
    }

    /// The digest of each chunk as a kernel gets it, with the file's headers in front.
    pub fn hash_chunks(&self, segment: &Segment) -> Result<Vec<Digest>, String> {
        self.read_steadily(&segment.input.file, |file| Self::hash_chunks_of(file, segment))
    }

    fn hash_chunks_of(file: &File, segment: &Segment) -> Result<Vec<Digest>, String> {
        let input = &segment.input;
        let failed =
            |error: &dyn std::fmt::Display| format!("{}: {error}", input.file.path.display());
        let headers = gridspan_seismic::ChunkHeaders::read(file, input.header_bytes);
        // The threads share the file's position.
        let headers = std::sync::Mutex::new(headers.map_err(|error| failed(&error))?);
        let hash = |range: &Range<u64>| {
            let mut hasher = blake3::Hasher::new();
            let own = headers.lock().expect("no holder panics").before(file, range.clone());
            hasher.update(&own.map_err(|error| failed(&error))?);
            hashing::update(&mut hasher, file, range.clone()).map_err(|it| failed(&it))?;
            Ok(Digest(hasher.finalize().into()))
        };
        let ranges: Vec<_> = segment.chunks().map(|chunk| chunk.range).collect();
        map_on_threads(&ranges, (segment.chunk_bytes() / BYTES_A_THREAD) as usize, hash)
    }

    /// The digest of each tile of the array that the file holds.
    pub fn hash_tiles(&self, file: &SiteFile, tiling: &Tiling) -> Result<Vec<Digest>, String> {
        let digests = hash_tiles_of(file, &self.open(file)?, tiling);
        self.open(file).and(digests)
    }

    /// As [`hash`](Self::hash), unless the file's stamp will show any write to it.
    pub fn hash_unless_watched(&self, file: &SiteFile) -> Result<Option<Digest>, String> {
        let opened = self.open(file)?;
        let is_watched = exports::times_show_writes(&opened) && exports::watch_mappings(&opened);
        (!is_watched).then(|| self.hash(file)).transpose()
    }

    /// The digest of the file's bytes.
    pub fn hash(&self, file: &SiteFile) -> Result<Digest, String> {
        self.read_steadily(file, |opened| {
            hashing::digest(opened, file.bytes)
                .map_err(|it| format!("{}: {it}", file.path.display()))
        })
    }

    /// The hash of each of the file's blocks.
    pub fn hash_blocks(&self, file: &SiteFile, blocks: Blocks) -> Result<Vec<Digest>, String> {
        self.read_steadily(file, |opened| {
            block_hashes::of_file(opened, blocks)
                .map_err(|error| format!("{}: {error}", file.path.display()))
        })
    }

    /// The file's chunks, and what its traces' headers say of them.
    pub fn divide(&self, file: SiteFile, split: &Split) -> Result<Divided, String> {
        if let Some(input) = divide_by_size(&file, split) {
            return Ok(input.into());
        }
        let failed = |why| format!("{}: {why}", file.path.display());
        self.read_steadily(&file, |opened| {
            divide_bytes(file.clone(), opened, split).map_err(failed)
        })
    }

    /// Reads one state of the file, again if it is touched meanwhile. That may be a later state than
    /// the one that was listed, if the file has been touched since.
    fn read_steadily<T>(
        &self,
        file: &SiteFile,
        read: impl Fn(&File) -> Result<T, String>,
    ) -> Result<T, String> {
        for _ in 0..MOST_READINGS {
            let (opened, before) = self.open_path(file.path.clone())?;
            if !opened.metadata().is_ok_and(|now| exports::is_only_touched(file, &now)) {
                break;
            }
            let outcome = read(&opened);
            if self.describe(file.path.clone())? == before {
                return outcome;
            }
        }
        Err(changed(file))
    }

    /// Fails unless the file is still as it was found.
    pub fn open(&self, file: &SiteFile) -> Result<File, String> {
        let (opened, now) = self.open_path(file.path.clone())?;
        if now != *file {
            return Err(changed(file));
        }
        Ok(opened)
    }

    /// As [`open`](Self::open), for a reader that will check the bytes of a file that has been touched.
    pub fn open_even_if_touched(&self, file: &SiteFile) -> Result<File, String> {
        let (opened, _) = self.open_path(file.path.clone())?;
        let is_same = opened.metadata().is_ok_and(|now| exports::is_only_touched(file, &now));
        is_same.then_some(opened).ok_or_else(|| changed(file))
    }

    pub fn describe(&self, path: PathBuf) -> Result<SiteFile, String> {
        Ok(self.open_path(path)?.1)
    }

    /// Whatever state the file is in.
    pub fn open_exported(&self, path: &Path) -> io::Result<File> {
        match &self.hidden {
            Some(hidden) => exports::open_input(&self.exports, hidden, path),
            None => exports::open(&self.exports, path),
        }
    }

    fn open_path(&self, path: PathBuf) -> Result<(File, SiteFile), String> {
        let failed = |error: io::Error| format!("{}: {error}", path.display());
        let opened = self.open_exported(&path).map_err(failed)?;
        let metadata = opened.metadata().map_err(failed)?;
        Ok((opened, self.site_file(path, &metadata)))
    }

    pub fn site_file(&self, path: PathBuf, metadata: &Metadata) -> SiteFile {
        SiteFile { site: self.site, path, bytes: metadata.len(), stamp: exports::stamp(metadata) }
    }

    pub fn not_exported(&self, path: &Path) -> String {
        let folders: Vec<_> = self.exports.iter().map(|it| it.display().to_string()).collect();
        let folders = if folders.is_empty() { "none".into() } else { folders.join(", ") };
        format!("{}: not under a folder that {} exports ({folders})", path.display(), self.site)
    }
}

/// Whether this folder is a Zarr array or group.
pub fn is_zarr(folder: &Path) -> bool {
    ZARR_METADATA.iter().any(|name| folder.join(name).is_file())
}

fn changed(file: &SiteFile) -> String {
    format!("{}: it has changed while it was being read", file.path.display())
}

/// As [`FileSource::hash_tiles`], where `opened` has the file's bytes.
pub fn hash_tiles_of(
    file: &SiteFile,
    opened: &File,
    tiling: &Tiling,
) -> Result<Vec<Digest>, String> {
    let failed = |why: &dyn std::fmt::Display| format!("{}: {why}", file.path.display());
    if !tiling.is_sound() || tiling.bytes() != file.bytes {
        return Err(failed(&"it does not have the shape of its --crop"));
    }
    let hash = |&tile: &u64| {
        let bytes = tiling.gather(tile, |buffer, at| opened.read_exact_at(buffer, at));
        Ok(Digest(blake3::hash(&bytes.map_err(|error| failed(&error))?).into()))
    };
    map_on_threads(&Vec::from_iter(0..tiling.tiles()), MAX_THREADS, hash)
}

/// Keeps the order, and reports the first error in it.
fn map_on_threads<T: Sync, U: Send>(
    items: &[T],
    threads: usize,
    map: impl Fn(&T) -> Result<U, String> + Copy + Send,
) -> Result<Vec<U>, String> {
    let shares = items.chunks(items.len().div_ceil(threads.clamp(1, MAX_THREADS)).max(1));
    thread::scope(|scope| {
        let threads = shares.map(|share| scope.spawn(move || share.iter().map(map).collect()));
        let threads: Vec<ScopedJoinHandle<Result<Vec<U>, String>>> = threads.collect();
        let mut all = Vec::new();
        for thread in threads {
            all.extend(thread.join().expect("no thread panics")?);
        }
        Ok(all)
    })
}

/// The file's chunks, if they follow from its size alone.
pub fn divide_by_size(file: &SiteFile, split: &Split) -> Option<Input> {
    let bytes = match split {
        Split::File | Split::Zarr(_) => file.bytes.max(1),
        Split::Bytes(bytes) => bytes.get(),
        Split::Gathers(..) | Split::Traces(_) => return None,
    };
    let runs =
        [Run { bytes, repeat: file.bytes / bytes }, Run { bytes: file.bytes % bytes, repeat: 1 }];
    let runs = runs.into_iter().filter(|run| run.bytes > 0 && run.repeat > 0).collect();
    Some(Input { file: file.clone(), header_bytes: 0, runs })
}
