//! Tells what kind of software a path holds, and packs it.

use std::{
    fs::{self, File},
    io::BufWriter,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use gridspan_model::{
    Digest,
    software::{Feature, Platform, Software},
};
use tempfile::{NamedTempFile, TempDir, TempPath};

use crate::{
    archive,
    fingerprint::{Fingerprint, without_bytecode},
    kept::Kept,
    platform, python, relocation, remembered,
    tree::{self, Entry, Links, Sources, Tree},
};

/// A root file system has one of these, and an ordinary folder of programs has none.
const SIGNS_OF_A_ROOT: [&str; 5] =
    ["etc/os-release", "usr/lib/os-release", "bin/sh", "usr/bin/sh", "lib64/ld-linux-x86-64.so.2"];

/// What a running system mounts here is no part of its software.
const MOUNT_POINTS: [&str; 5] = ["dev", "proc", "run", "sys", "tmp"];

/// An archive with only one of these holds the software itself, and not a folder with the software.
const PARTS: [&str; 8] = ["bin", "etc", "include", "lib", "lib64", "libexec", "sbin", "share"];

/// Software as one file.
pub struct Packed {
    pub kind: Software,
    pub needs: Platform,
    /// `None` for an image file, which travels as it is.
    pub archive: Option<TempPath>,
    /// Of the archive, if that was kept from an earlier job.
    pub digest: Option<Digest>,
    /// Of a folder: the same for as long as it computes the same, although its archive may differ.
    pub essence: Option<Digest>,
    pub(crate) contents: Arc<Contents>,
}

/// What is known of some software besides its archive.
pub(crate) struct Contents {
    kind: Software,
    essence: Option<Digest>,
    tree: Tree,
    root: PathBuf,
}

/// Software that has just been packed, and what it takes to recognise it later.
pub(crate) struct Packing {
    pub packed: Packed,
    pub sources: Sources,
    /// Where the archive is kept for later jobs, if it is.
    pub kept: Option<Kept>,
}

impl Contents {
    pub fn packed(
        self: Arc<Self>,
        archive: TempPath,
        needs: Platform,
        digest: Option<Digest>,
    ) -> Packed {
        let Self { kind, essence, .. } = *self;
        Packed { kind, needs, archive: Some(archive), digest, essence, contents: self }
    }
}

/// Packs a folder or an archive of one, or recognises an image file.
pub fn pack(path: &Path) -> Result<Packed> {
    if path.metadata()?.is_dir() {
        let root = path.canonicalize()?;
        return remembered::or_pack(&root, || pack_software(&root, true));
    }
    if is_image(&File::open(path)?)? {
        let needs = Platform { features: [Feature::Wrapper].into(), ..Platform::default() };
        let kind = Software::Image;
        let contents =
            Arc::new(Contents { kind, essence: None, tree: Tree::new(), root: PathBuf::new() });
        return Ok(Packed { kind, needs, archive: None, digest: None, essence: None, contents });
    }
    // Only root can make the devices of a root file system, which are no part of its software.
    pack_archive(path, &[]).or_else(|error| {
        let without_devices = ["--anchored", "--exclude=dev/*", "--exclude=./dev/*"];
        match pack_archive(path, &without_devices)? {
            packed if packed.kind == Software::Root => Ok(packed),
            _ => Err(error),
        }
    })
}

fn pack_archive(archive: &Path, tar_options: &[&str]) -> Result<Packed> {
    let folder = TempDir::with_prefix("gridspan-")?;
    let packed = extract(archive, folder.path(), tar_options)
        .and_then(|()| pack_software(&top(folder.path())?, false));
    // An archive may have folders that their owner cannot write to, and so cannot empty.
    let _ = Command::new("chmod").args(["-R", "u+rwX"]).arg(folder.path()).output();
    Ok(packed?.packed)
}

/// Does `read`, and fails unless the files stay as they were throughout. Each alone may be read
/// whole, and yet some be of a folder that has since been replaced. `root` is the folder as it was
/// before it was listed.
fn in_one_state<T>(
    (folder, root): (&Path, fs::Metadata),
    tree: &Tree,
    read: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let stamp = |entry: &Entry| match entry {
        Entry::File(path) => {
            path.metadata().ok().map(|it| (it.ino(), it.len(), it.mtime(), it.mtime_nsec()))
        }
        _ => None,
    };
    let before = Vec::from_iter(tree.values().map(stamp));
    let outcome = read()?;
    let mut stamps = tree.iter().zip(before);
    if let Some(((name, _), _)) = stamps.find(|((_, entry), before)| stamp(entry) != *before) {
        bail!("{}: it changed while the folder was read", name.display());
    }
    ensure!(folder.metadata()?.ino() == root.ino(), "it was replaced while it was read");
    Ok(outcome)
}

/// A folder of data as one file.
pub struct PackedFolder {
    pub archive: TempPath,
    /// The names of the keys that were left out.
    pub keys: Vec<PathBuf>,
    /// Of a folder with Python's modules: the same after an import has written their bytecode.
    pub essence: Option<Digest>,
}

/// Packs a folder of data.
pub fn pack_folder(folder: &Path) -> Result<PackedFolder> {
    let (mut tree, listed) = (Tree::new(), (folder, folder.metadata()?));
    let into = (&mut tree, &mut Sources::default());
    let keys = tree::add(into, folder, Path::new(""), Links::Follow, &|_| false)?;
    for name in tree.iter().filter(|(_, it)| matches!(it, Entry::Link(_))).map(|(name, _)| name) {
        ensure!(folder.join(name).exists(), "the link {} leads nowhere", name.display());
    }
    let archive = in_one_state(listed, &tree, || write(&tree))?;
    let has_modules = tree.keys().any(|name| name.extension().is_some_and(|it| it == "py"));
    let essence = has_modules.then(|| without_bytecode(&tree, &archive)).transpose()?;
    Ok(PackedFolder { archive, keys, essence })
}

impl Packed {
    /// How nodes name a program that the user named by this path, if it is part of the software.
    pub fn program(&self, path: &Path) -> Option<String> {
        let Contents { tree, root, .. } = &*self.contents;
        let folder = path.parent().and_then(|parent| parent.canonicalize().ok());
        let inside = folder.as_ref().and_then(|it| it.strip_prefix(root).ok());
        let inside = inside.zip(path.file_name()).map(|(folder, name)| folder.join(name));
        let is_there = |name: &Path| {
            name.ancestors().any(|it| matches!(tree.get(it), Some(Entry::Link(_))))
                || tree.contains_key(name)
        };
        match (self.kind, path.strip_prefix("/"), inside) {
            (Software::Image, Ok(_), _) if !path.exists() => path.to_str().map(String::from),
            (Software::Image, ..) => None,
            (Software::Root, Ok(name), _) if is_there(name) => path.to_str().map(String::from),
            (Software::Root, _, Some(name)) => Some(format!("/{}", name.to_str()?)),
            (Software::Folder, _, Some(name)) => Some(format!("{{software}}/{}", name.to_str()?)),
            _ => None,
        }
    }
}

/// Whether a folder is a root file system, whose links lead to places within it.
pub fn is_root(folder: &Path) -> bool {
    let has = |name: &str| folder.join(name).symlink_metadata().is_ok();
    SIGNS_OF_A_ROOT.into_iter().any(has) && !has("conda-meta") && !has("pyvenv.cfg")
}

/// The archive of a folder that `lasts` is kept for the next job.
fn pack_software(folder: &Path, lasts: bool) -> Result<Packing> {
    let (root, mut tree) = (folder.canonicalize()?, Tree::new());
    let listed = (root.as_path(), root.metadata()?);
    let mut sources = Sources::default();
    let (kind, interpreter) = if is_root(&root) {
        let is_mounted =
            |name: &Path| MOUNT_POINTS.iter().any(|it| name.parent() == Some(Path::new(it)));
        tree::add((&mut tree, &mut sources), &root, Path::new(""), Links::Keep, &is_mounted)?;
        (Software::Root, None)
    } else {
        tree::add((&mut tree, &mut sources), &root, Path::new(""), Links::Follow, &|_| false)?;
        (Software::Folder, python::complete_environment((&mut tree, &mut sources), &root)?)
    };
    ensure!(!tree.is_empty(), "it is empty");
    let fingerprint = || lasts.then(|| Fingerprint::of(&tree, &root).ok()).flatten();
    let ((archive, needs, digest), state) = in_one_state(listed, &tree, || {
        let state = fingerprint();
        let kept = state.as_ref().and_then(Kept::of);
        if let Some((archive, needs, digest)) = kept.as_ref().and_then(|kept| kept.take().ok()) {
            return Ok(((archive, needs, Some(digest)), state));
        }
        let (archive, needs) = write_software(kind, tree.clone(), &root, interpreter)?;
        // If a file changed meanwhile, the archive is of neither state.
        let state = state.filter(|it| fingerprint().as_ref() == Some(it));
        // A full cache only costs the next job time.
        let _ = kept.filter(|_| state.is_some()).map(|it| it.keep(&archive, &needs));
        Ok(((archive, needs, None), state))
    })?;
    let kept = state.as_ref().and_then(Kept::of);
    let contents = Contents { kind, essence: state.map(|it| it.essence), tree, root };
    Ok(Packing { packed: Arc::new(contents).packed(archive, needs, digest), sources, kept })
}

fn write_software(
    kind: Software,
    mut tree: Tree,
    root: &Path,
    interpreter: Option<PathBuf>,
) -> Result<(TempPath, Platform)> {
    let mut needs = platform::needed_by(&tree);
    if kind == Software::Root {
        (needs.glibc, needs.features) = (None, [Feature::Namespaces].into());
    } else {
        relocation::record(&mut tree, root)?;
        needs.features.extend(interpreter.map(Feature::Interpreter));
    }
    Ok((write(&tree)?, needs))
}

fn write(tree: &Tree) -> Result<TempPath> {
    let file = NamedTempFile::with_prefix("gridspan-")?;
    archive::write(tree, BufWriter::new(file.as_file()))?;
    Ok(file.into_temp_path())
}

/// Apptainer's own format, or SquashFS. Both say in their first bytes how long they are.
fn is_image(file: &File) -> Result<bool> {
    let mut header = [0; 128];
    if file.read_exact_at(&mut header, 0).is_err() {
        return Ok(false);
    }
    let number = |at: usize| u64::from_le_bytes(header[at..].as_chunks().0[0]);
    let bytes = match &header {
        it if it.starts_with(b"hsqs") => number(40),
        it if it[32..].starts_with(b"SIF_MAGIC") => number(112).saturating_add(number(120)),
        _ => return Ok(false),
    };
    ensure!(bytes <= file.metadata()?.len(), "the image file is cut short");
    Ok(true)
}

/// With the system's own tools, which know every compression that the system has.
fn extract(archive: &Path, folder: &Path, tar_options: &[&str]) -> Result<()> {
    let (file, mut start) = (File::open(archive)?, [0; 262]);
    let _ = file.read_at(&mut start, 0)?;
    let is_zip = start.starts_with(b"PK");
    let (tool, options) = match is_zip {
        true => ("unzip", vec!["-q", "-d"]),
        false => ("tar", [&["-x", "--no-same-owner"], tar_options, &["-C"]].concat()),
    };
    let mut command = Command::new(tool);
    command.args(options).arg(folder).args((!is_zip).then_some("-f"));
    let output =
        command.arg(archive.canonicalize()?).env("LC_MESSAGES", "C").stdin(Stdio::null()).output();
    let output = output.with_context(|| format!("`{tool}` is needed to read it"))?;
    let said = String::from_utf8_lossy(&output.stderr);
    if !output.status.success() && !lacks_only_devices(&said) {
        let said = said.lines().find(|line| !line.trim().is_empty()).unwrap_or_default().trim();
        bail!("it is damaged, or is neither a folder, an archive nor an image file ({said})");
    }
    // `tar` takes an archive that is cut off between two members for a whole one.
    if start.ends_with(b"ustar") {
        let mut end = [1; 1024];
        file.read_exact_at(&mut end, file.metadata()?.len().saturating_sub(1024))?;
        ensure!(end == [0; 1024], "the archive is cut short");
    }
    Ok(())
}

/// Whether `tar` complains only of devices, which an ordinary account cannot make and which are never sent.
fn lacks_only_devices(said: &str) -> bool {
    let complaints = Vec::from_iter(said.lines().filter(|line| !line.contains("previous errors")));
    !complaints.is_empty() && complaints.iter().all(|line| line.contains(": Cannot mknod: "))
}

/// Most archives hold one folder, which holds the software.
fn top(folder: &Path) -> Result<PathBuf> {
    let is_part = |entry: &fs::DirEntry| PARTS.iter().any(|it| entry.file_name() == *it);
    Ok(match &fs::read_dir(folder)?.collect::<Result<Vec<_>, _>>()?[..] {
        [only] if only.file_type()?.is_dir() && !is_part(only) => only.path(),
        _ => folder.to_owned(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn folder_with(names: &[&str]) -> TempDir {
        let top = TempDir::new().unwrap();
        for path in names.iter().map(|name| top.path().join(name)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "x").unwrap();
        }
        top
    }

    #[test]
    fn an_archive_gives_the_same_files_as_its_folder() {
        for names in [&["bin/x", "dev/settings"][..], &["lib/libfft.so"]] {
            let (folder, archive) = (folder_with(names), NamedTempFile::new().unwrap());
            let mut tar = Command::new("tar");
            tar.arg("-cf").arg(archive.path()).arg(".").current_dir(folder.path());
            assert!(tar.status().unwrap().success());
            let names = |packed: Packed| Vec::from_iter(packed.contents.tree.keys().cloned());
            let of_folder = pack_software(folder.path(), false).unwrap().packed;
            assert_eq!(names(pack(archive.path()).unwrap()), names(of_folder));
        }
    }

    #[test]
    fn an_environment_keeps_its_essence_with_new_bytecode_and_on_a_node_but_not_if_it_is_edited() {
        let top = folder_with(&["env/bin/activate", "env/lib/grid.py"]);
        let (own, nodes) = (top.path().join("env"), top.path().join("unpacked"));
        fs::write(own.join("bin/activate"), format!("VIRTUAL_ENV={}\n", own.display())).unwrap();
        let first = pack(&own).unwrap();
        assert!(first.essence.is_some());
        archive::unpack(first.archive.as_ref().unwrap(), &nodes).unwrap();
        relocation::apply(&nodes).unwrap();
        assert_eq!(pack(&nodes).unwrap().essence, first.essence);
        fs::create_dir(own.join("lib/__pycache__")).unwrap();
        fs::write(own.join("lib/__pycache__/grid.pyc"), "x").unwrap();
        assert_eq!(pack(&own).unwrap().essence, first.essence);
        let unchecked = b"\xa7\r\r\n\x01\0\0\0";
        fs::write(own.join("lib/__pycache__/grid.pyc"), unchecked).unwrap();
        assert_ne!(pack(&own).unwrap().essence, first.essence);
        for name in ["lib/grid.py", "lib/other.pyc", "bin/activate"] {
            let before = pack(&own).unwrap().essence;
            let text = fs::read_to_string(own.join(name)).unwrap_or_default();
            fs::write(own.join(name), text + "y").unwrap();
            assert_ne!(pack(&own).unwrap().essence, before, "{name}");
        }
    }

    #[test]
    fn a_folder_keeps_its_essence_only_with_the_bytecode_that_an_import_writes() {
        let folder = folder_with(&["solver.py", "vp"]);
        let essence = || pack_folder(folder.path()).unwrap().essence.unwrap();
        let first = essence();
        fs::create_dir(folder.path().join("__pycache__")).unwrap();
        for bytecode in ["old", "new"] {
            fs::write(folder.path().join("__pycache__/solver.cpython-311.pyc"), bytecode).unwrap();
            assert_eq!(essence(), first);
        }
        for (name, bytes) in [
            ("__pycache__/solver.cpython-311.pyc", &b"\xa7\r\r\n\x01\0\0\0one"[..]),
            ("__pycache__/solver.cpython-311.pyc", b"\xa7\r\r\n\x01\0\0\0two"),
            ("__pycache__/sourceless.cpython-311.pyc", b"y"),
            ("__pycache__/solver.step-1.nbi", b"y"),
            ("solver.pyc", b"y"),
            ("solver.py", b"y"),
            ("vp", b"y"),
        ] {
            let before = essence();
            fs::write(folder.path().join(name), bytes).unwrap();
            assert_ne!(essence(), before, "{name}");
        }
    }

    #[test]
    fn compiled_code_beside_the_bytecode_is_part_of_an_environments_essence() {
        let folder = folder_with(&["solver.py"]);
        fs::create_dir(folder.path().join("__pycache__")).unwrap();
        let essences = ["old", "newer"].map(|code| {
            fs::write(folder.path().join("__pycache__/step.so"), code).unwrap();
            pack(folder.path()).unwrap().essence.unwrap()
        });
        assert_ne!(essences[0], essences[1]);
    }

    #[test]
    fn a_device_that_cannot_be_made_is_no_damage() {
        let device = "tar: ./dev/null: Cannot mknod: Operation not permitted\n";
        let end = "tar: Exiting with failure status due to previous errors\n";
        assert!(lacks_only_devices(&format!("{device}{end}")));
        assert!(!lacks_only_devices(&format!("{device}tar: Unexpected EOF in archive\n{end}")));
        assert!(!lacks_only_devices(""));
    }

    #[test]
    fn a_folder_of_which_a_part_is_replaced_while_it_is_read_is_refused() {
        for (old, new) in [("model", "new"), ("model/deep", "new/deep"), ("other", "new")] {
            let top = folder_with(&["model/deep/vp", "new/deep/vp", "other/vp"]);
            let (model, mut tree) = (top.path().join("model"), Tree::new());
            let listed = (model.as_path(), model.metadata().unwrap());
            let into = (&mut tree, &mut Sources::default());
            tree::add(into, &model, Path::new(""), Links::Follow, &|_| false).unwrap();
            let replace = || {
                fs::rename(top.path().join(old), top.path().join("aside"))?;
                Ok(fs::rename(top.path().join(new), top.path().join(old))?)
            };
            assert_eq!(in_one_state(listed, &tree, replace).is_ok(), old == "other", "{old}");
        }
    }
}
