//! Inputs that are listed like files and are none: objects in a bucket, and the slabs of a Zarr array.
//!
//! A manifest gives each a path, a length and a stamp, and a read fails unless the bytes are of that
//! stamp. So caches, stages and `resume` need not know them from files. Everything here blocks.

mod copies;
mod slabs;
mod stores;

use std::{
    collections::{BTreeSet, HashMap},
    fs::File,
    io::{self, ErrorKind, Read, Seek, SeekFrom},
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use gridspan_blob::Budget;
use gridspan_model::{
    Digest, Site,
    blocks::Blocks,
    job::{
        ChunkLocation, Divided, Headers, Input, Segment, SiteFile, Slab, Split, Tiling,
        ZARR_METADATA, blocks_are_no_input, is_object,
    },
};
use gridspan_objects::{Bucket, Object, Reader};
use gridspan_seismic::ChunkHeaders;
use gridspan_storage::input::{self, block_hashes, is_glob};
pub use gridspan_zarr::Store;

pub use self::stores::DiskStore;
use self::{
    copies::Copies,
    stores::{BucketStore, ListedStore},
};

/// Forgetting an object's leading headers costs only another look at them.
const MOST_REMEMBERED_HEADERS: usize = 1024;

/// So many folders of a glob's matches are asked at once whether they are arrays.
const FOLDERS_AT_ONCE: usize = 64;

/// Gives the bucket that a path names, or says why there is none.
pub type Buckets = Box<dyn Fn(&Path) -> io::Result<Arc<Bucket>> + Send + Sync>;

/// An object or a slab that has been opened.
pub trait Source: Read + Seek + Send {}

impl<T: Read + Seek + Send> Source for T {}

/// One process's way to objects and slabs. Where a method takes `disk`, that has the arrays that are in no bucket.
pub struct Sources {
    site: Site,
    buckets: Buckets,
    scratch: PathBuf,
    copies: Copies,
    /// By their objects' stamps and their own lengths.
    headers: Mutex<HashMap<(u64, u64), Arc<ChunkHeaders>>>,
}

/// Whether the path is that of an object or a slab.
pub fn is_assembled(path: &Path) -> bool {
    is_object(path) || Slab::at(path).is_some()
}

/// Whether trying again cannot help.
pub fn is_lasting(error: &io::Error) -> bool {
    use ErrorKind::{InvalidData, InvalidInput, NotADirectory, PermissionDenied};
    matches!(error.kind(), InvalidData | InvalidInput | NotADirectory | PermissionDenied)
}

impl Sources {
    /// Copies of objects go to `scratch`, and take a part of the `disk` budget.
    pub fn new(site: Site, buckets: Buckets, scratch: &Path, disk: Budget) -> Self {
        let copies = Copies::new(scratch, disk);
        Self { site, buckets, scratch: scratch.into(), copies, headers: Mutex::default() }
    }

    /// The objects that a path or a glob names, in order.
    pub fn find(&self, pattern: &Path) -> Result<Vec<SiteFile>, String> {
        let find = || {
            let bucket = (self.buckets)(pattern)?;
            let found = bucket.find(pattern)?;
            if is_glob(pattern) {
                require_no_blocks(&bucket, &found)?;
            }
            let file =
                |Object { path, bytes, stamp }| SiteFile { site: self.site, path, bytes, stamp };
            io::Result::Ok(found.into_iter().map(file).collect())
        };
        find().map_err(in_file(pattern))
    }

    /// The slabs of an array, or of an MDIO file's main variable, in order.
    pub fn slabs(
        &self,
        array: &Path,
        axis: &str,
        disk: &dyn Store,
    ) -> Result<Vec<SiteFile>, String> {
        let listed = match is_object(array) {
            true => (self.buckets)(array)
                .and_then(|bucket| gridspan_zarr::list(&ListedStore::new(&bucket), array, axis)),
            false => gridspan_zarr::list(disk, array, axis),
        };
        let file = |gridspan_zarr::Listed { path, bytes, stamp }| SiteFile {
            site: self.site,
            path,
            bytes,
            stamp,
        };
        Ok(listed.map_err(in_file(array))?.into_iter().map(file).collect())
    }

    /// Fails unless it is still as it was listed. No cell or byte of it is read.
    pub fn require_unchanged(&self, file: &SiteFile, disk: &dyn Store) -> io::Result<()> {
        match Slab::at(&file.path) {
            Some(slab) => self.in_store(&slab, disk, |store| {
                gridspan_zarr::require_stamp(store, &slab, file.stamp)
            }),
            None => (self.buckets)(&file.path)?.require_unchanged(&object(file)),
        }
    }

    /// `planned` is what the caller means to read, and where the reader stands.
    pub fn open(
        &self,
        file: &SiteFile,
        planned: Range<u64>,
        disk: &dyn Store,
    ) -> io::Result<Box<dyn Source>> {
        let mut source: Box<dyn Source> = match Slab::at(&file.path) {
            Some(slab) => {
                self.in_store(&slab, disk, |store| slabs::open(store, &slab, file, &self.scratch))?
            }
            None if let Some(copy) = self.copies.take(file) => Box::new(copy),
            None => Box::new(self.reader(file, planned.clone())?),
        };
        source.seek(SeekFrom::Start(planned.start))?;
        Ok(source)
    }

    /// The headers that come before a chunk, and a reader that stands at its range.
    pub fn open_chunk(
        &self,
        ChunkLocation { file, header_bytes, range }: &ChunkLocation,
        disk: &dyn Store,
    ) -> io::Result<(Vec<u8>, Box<dyn Source>)> {
        let mut source = self.open(file, range.clone(), disk)?;
        if *header_bytes == 0 {
            return Ok((Vec::new(), source));
        }
        let key = (file.stamp, *header_bytes);
        let known = self.headers.lock().unwrap().get(&key).cloned();
        let common = match known {
            Some(common) => common,
            None => Arc::new(ChunkHeaders::read(&mut source, *header_bytes).map_err(plain)?),
        };
        let mut remembered = self.headers.lock().unwrap();
        if remembered.len() >= MOST_REMEMBERED_HEADERS {
            remembered.clear();
        }
        remembered.insert(key, common.clone());
        drop(remembered);
        let headers = common.before(&mut source, range.clone()).map_err(plain)?;
        source.seek(SeekFrom::Start(range.start))?;
        Ok((headers, source))
    }

    /// The object's chunks, and what its traces' headers say of them.
    pub fn divide(&self, file: SiteFile, split: &Split) -> Result<Divided, String> {
        if let Some(input) = input::divide_by_size(&file, split) {
            return Ok(input.into());
        }
        let bytes = self.open_to_scan(&file)?;
        input::divide_bytes(file.clone(), bytes, split).map_err(in_file(&file.path))
    }

    /// What these words hold in each chunk of an object that was divided by `split`.
    pub fn headers(
        &self,
        input: &Input,
        split: &Split,
        words: &[String],
    ) -> Result<Headers, String> {
        if Slab::at(&input.file.path).is_some() {
            return Err(in_file(&input.file.path)("an array has no trace headers"));
        }
        input::headers_of_bytes(input, self.open_to_scan(&input.file)?, split, words)
    }

    /// The digest of all its bytes.
    pub fn hash(&self, file: &SiteFile, disk: &dyn Store) -> Result<Digest, String> {
        let hash = || {
            let source = self.open(file, 0..file.bytes, disk)?;
            io::Result::Ok(Digest(blake3::Hasher::new().update_reader(source)?.finalize().into()))
        };
        hash().map_err(in_file(&file.path))
    }

    /// The digest of each chunk as a kernel gets it.
    pub fn hash_chunks(&self, segment: &Segment, disk: &dyn Store) -> Result<Vec<Digest>, String> {
        let file = &segment.input.file;
        let planned = segment.offset..segment.chunks().last().map_or(0, |chunk| chunk.range.end);
        let source = self.open(file, planned, disk).map_err(in_file(&file.path))?;
        input::hash_bytes(segment, source).map_err(in_file(&file.path))
    }

    /// The hash of each block of an object that is to be broadcast.
    pub fn hash_blocks(&self, file: &SiteFile, blocks: Blocks) -> Result<Vec<Digest>, String> {
        self.on_disk(file, |copy| block_hashes::of_file(copy, blocks).map_err(in_file(&file.path)))
    }

    /// The digest of each tile of the array that an object holds.
    pub fn hash_tiles(&self, file: &SiteFile, tiling: &Tiling) -> Result<Vec<Digest>, String> {
        self.on_disk(file, |copy| input::hash_tiles_of(file, copy, tiling))
    }

    /// Whether reading this object would take nothing from its store.
    pub fn has_copy(&self, file: &SiteFile) -> bool {
        self.copies.has(file)
    }

    /// Frees the disk of the copies that nobody has read for some minutes.
    pub fn drop_idle_copies(&self) {
        self.copies.drop_idle();
    }

    /// A scan of trace headers takes nearly every byte from the store, so those are kept for the chunks if there is room.
    fn open_to_scan(&self, file: &SiteFile) -> Result<Box<dyn Source>, String> {
        let open = || -> io::Result<Box<dyn Source>> {
            let mut reader = self.reader(file, 0..file.bytes)?;
            Ok(match self.copies.make(file, &mut reader)? {
                Some(copy) => Box::new(copy),
                None => Box::new(reader),
            })
        };
        open().map_err(in_file(&file.path))
    }

    fn on_disk<T>(
        &self,
        file: &SiteFile,
        read: impl FnOnce(&File) -> Result<T, String>,
    ) -> Result<T, String> {
        let copy = self.reader(file, 0..file.bytes);
        let copy = copy.and_then(|mut reader| self.copies.make(file, &mut reader));
        let no_room =
            "the gateway's disk has no room to broadcast it from the store: copy it to an export";
        let copy =
            copy.map_err(in_file(&file.path))?.ok_or(no_room).map_err(in_file(&file.path))?;
        read(&copy.file)
    }

    fn reader(&self, file: &SiteFile, planned: Range<u64>) -> io::Result<Reader> {
        Ok(Reader::new((self.buckets)(&file.path)?, object(file), planned))
    }

    fn in_store<T>(
        &self,
        slab: &Slab,
        disk: &dyn Store,
        read: impl FnOnce(&dyn Store) -> io::Result<T>,
    ) -> io::Result<T> {
        match is_object(&slab.array) {
            true => read(&BucketStore(&*(self.buckets)(&slab.array)?)),
            false => read(disk),
        }
    }
}

/// Refuses objects that are an array's blocks. Only those whose names could be are looked into.
fn require_no_blocks(bucket: &Bucket, found: &[Object]) -> io::Result<()> {
    let could_be_block = |path: &&Path| {
        let name = path.file_name().unwrap_or_default().as_encoded_bytes();
        name.iter().all(|byte| byte.is_ascii_digit() || b"c.".contains(byte))
    };
    let blocks = found.iter().map(|object| &*object.path).filter(could_be_block);
    let folders =
        blocks.flat_map(|path| path.ancestors().skip(1).take_while(|above| is_object(above)));
    for folders in Vec::from_iter(BTreeSet::from_iter(folders)).chunks(FOLDERS_AT_ONCE) {
        let paths = folders.iter().flat_map(|folder| ZARR_METADATA.map(|name| folder.join(name)));
        if let Some(metadata) =
            bucket.describe(&Vec::from_iter(paths))?.into_iter().flatten().next()
        {
            let array = metadata.path.parent().expect("it is in a folder");
            return Err(io::Error::new(ErrorKind::InvalidData, blocks_are_no_input(array)));
        }
    }
    Ok(())
}

fn object(file: &SiteFile) -> Object {
    Object { path: file.path.clone(), bytes: file.bytes, stamp: file.stamp }
}

fn in_file<Why: std::fmt::Display>(path: &Path) -> impl Fn(Why) -> String {
    move |why| format!("{}: {why}", path.display())
}

fn plain(error: gridspan_seismic::Error) -> io::Error {
    match error {
        gridspan_seismic::Error::Io(error) => error,
        other => io::Error::new(ErrorKind::InvalidData, other),
    }
}
