//! What a kernel is given for one chunk besides its bytes: its number, variables and boxes.

use std::{
    fs::{self, File, Permissions},
    io::{self, BufRead, BufReader, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use gridspan_model::job::{Crop, Region};
use tempfile::{NamedTempFile, TempPath};

use crate::{Harvest, Observed, Printed, Stopwatch, sandbox::Sightings};

/// One chunk's part of a kernel's setup.
#[derive(Clone, Default)]
pub struct Task {
    /// As kernels know it.
    pub number: u64,
    pub variables: Vec<(String, String)>,
    pub printed: Printed,
    pub stopwatch: Stopwatch,
    /// Filled in when its kernel has finished it, or has failed, if it is traced.
    pub sightings: Arc<Mutex<Sightings>>,
    pub standing: Standing,
    pub observed: Arc<Observed>,
    /// Present if a node keeps its kernel's checkpoints.
    pub checkpoints: Option<Arc<crate::Checkpoints>>,
    /// Its long-lived kernel has printed text, and has not yet written any output.
    pub(crate) has_only_printed: Arc<AtomicBool>,
    /// What its kernel has left in its working folder.
    pub(crate) harvest: Arc<Mutex<Harvest>>,
    boxes: Vec<Arc<BoxFile>>,
    /// An earlier chunk's, which the next box is written over.
    spare_box: Option<Arc<BoxFile>>,
}

/// Whether later kernels may use what an attempt has left in its cache. They may once it has
/// succeeded, unless the runner's caller has more to judge.
#[derive(Clone, Default)]
pub struct Standing(Arc<AtomicBool>);

impl Standing {
    /// Holds it all back, until it is confirmed.
    pub fn doubt(&self) -> Self {
        self.0.store(true, Relaxed);
        self.clone()
    }

    pub fn confirm(self) {
        self.0.store(false, Relaxed);
    }

    pub(crate) fn is_doubted_by(&self, attempt: &Self) -> bool {
        self.0.load(Relaxed) && !Arc::ptr_eq(&self.0, &attempt.0)
    }
}

/// A file with one chunk's box of a cropped array.
struct BoxFile {
    name: String,
    path: TempPath,
    checksum: u32,
}

/// The file of a box that is no longer read. Filling its pages again takes under half the time that new
/// ones do.
pub struct SpareBox(BoxFile);

impl From<u64> for Task {
    fn from(number: u64) -> Self {
        Self { number, ..Self::default() }
    }
}

impl Task {
    /// For one more rank of the chunk on this node, which has the same boxes and is judged by itself.
    pub fn for_another_rank(&self) -> Self {
        Self {
            variables: self.variables.clone(),
            printed: self.printed.clone(),
            stopwatch: self.stopwatch.clone(),
            boxes: self.boxes.clone(),
            ..Self::from(self.number)
        }
    }

    /// Cuts a box out of the tiles that `tile` gives, into a file in the runner's
    /// [`box_folder`](crate::Setup::box_folder). It blocks.
    pub fn add_box<Tile: AsRef<[u8]>>(
        &mut self,
        crop: &Crop,
        region: &Region,
        folder: &Path,
        mut tile: impl FnMut(u64) -> io::Result<Tile>,
    ) -> io::Result<()> {
        let mut file = NamedTempFile::with_suffix_in(format!("-{}", crop.name), folder)?;
        // It takes the new name, in case a kernel remembers what it has read under the old one.
        if let Some(spare) = self.spare_box.take()
            && fs::rename(&spare.path, file.path()).is_ok()
        {
            *file.as_file_mut() = File::options().write(true).open(file.path())?;
            file.as_file().set_len(crop.tiling.bytes_of(region))?;
        }
        let mut checksum = crc32fast::Hasher::new();
        let mut bytes = Vec::new();
        for slab in crop.tiling.slabs(region) {
            bytes.resize(crop.tiling.bytes_of(&slab) as usize, 0);
            for number in crop.tiling.tiles_of(&slab).flatten() {
                crop.tiling.scatter(number, tile(number)?.as_ref(), &slab, &mut bytes);
            }
            checksum.update(&bytes);
            file.write_all(&bytes)?;
        }
        file.as_file().set_permissions(Permissions::from_mode(0o644))?;
        let (name, path) = (crop.name.clone(), file.into_temp_path());
        self.boxes.push(Arc::new(BoxFile { name, path, checksum: checksum.finalize() }));
        self.variables.extend(crop.variables(region));
        Ok(())
    }

    /// The files of its boxes, for other chunks. Its kernel must have exited.
    pub fn into_spare_boxes(self) -> impl Iterator<Item = SpareBox> {
        self.boxes.into_iter().filter_map(Arc::into_inner).map(SpareBox)
    }

    /// Has the next box written over this one.
    pub fn reuse(&mut self, SpareBox(spare): SpareBox) {
        self.spare_box = Some(Arc::new(spare));
    }

    /// Whether the boxes still read as they were written. It blocks.
    pub fn is_intact(&self) -> bool {
        self.boxes.iter().all(|file| checksum_of(&file.path).is_ok_and(|it| it == file.checksum))
    }

    /// Each box's name and path.
    pub fn files(&self) -> impl Iterator<Item = (String, PathBuf)> {
        self.boxes.iter().map(|file| (file.name.clone(), file.path.to_path_buf()))
    }
}

fn checksum_of(path: &Path) -> io::Result<u32> {
    let mut reader = BufReader::with_capacity(256 << 10, File::open(path)?);
    let mut checksum = crc32fast::Hasher::new();
    while let bytes @ [_, ..] = reader.fill_buf()? {
        checksum.update(bytes);
        let length = bytes.len();
        reader.consume(length);
    }
    Ok(checksum.finalize())
}
