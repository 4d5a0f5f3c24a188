//! Environments have their own path written into some files. Packing lists those, and unpacking
//! writes the new path in its place.

use std::{
    collections::{BTreeMap, HashMap},
    fs, io,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use memchr::memmem;
use serde::{Deserialize, Serialize};

use crate::{
    refusal::refusal,
    tree::{Entry, Tree},
};

/// The list's name in an archive.
pub const LIST: &str = ".gridspan-relocations";

/// No script is longer, and a large program need not be read to learn that it is none.
const MAX_SCRIPT_BYTES: u64 = 1 << 20;

/// The list is a user's, and the node carries it out in its own memory. A real environment names a
/// file once or twice, and all its files together grow by a few megabytes.
const MAX_REWRITES_OF_A_FILE: u8 = 8;
const MAX_GROWTH_BYTES: usize = 256 << 20;

/// A file that holds a path which stands for the software's own.
#[derive(Serialize, Deserialize)]
struct Relocation {
    file: PathBuf,
    prefix: String,
    /// Its strings end with a zero, and must keep their places.
    is_binary: bool,
}

/// The path that the software's files name. An environment may have been moved or archived since.
pub fn prefix(root: &Path) -> PathBuf {
    let script = fs::read_to_string(root.join("bin/activate")).unwrap_or_default();
    let values = script.lines().filter_map(|line| Some(line.split_once("VIRTUAL_ENV=")?.1));
    let mut paths = values.map(|value| value.trim().trim_matches(['"', '\'']));
    paths.find(|path| path.starts_with('/')).map_or(root.into(), PathBuf::from)
}

/// Adds the list to the tree.
pub fn record(tree: &mut Tree, root: &Path) -> Result<()> {
    let list = match fs::read_to_string(root.join("bin/conda-unpack")) {
        Ok(script) => of_conda_pack(&script).context("its bin/conda-unpack is not understood")?,
        Err(_) => of_scripts(tree, &prefix(root).to_string_lossy()),
    };
    if !list.is_empty() {
        tree.insert(LIST.into(), Entry::Bytes(postcard::to_stdvec(&list)?));
    }
    Ok(())
}

/// The scripts that name the software's own path, each with a zero byte in place of that.
pub fn placeless(tree: &Tree, root: &Path) -> io::Result<BTreeMap<PathBuf, Vec<u8>>> {
    let rewrite = |script: Relocation| {
        let bytes = match &tree[&script.file] {
            Entry::File(path) => fs::read(path)?,
            Entry::Bytes(bytes) => bytes.clone(),
            Entry::Folder | Entry::Link(_) => Vec::new(),
        };
        Ok((script.file.clone(), script.replace(&bytes, &[0])))
    };
    of_scripts(tree, &prefix(root).to_string_lossy()).into_iter().map(rewrite).collect()
}

/// conda-pack writes a line such as `('bin/tool', '/old/prefix', 'text'),` for each file.
fn of_conda_pack(script: &str) -> Option<Vec<Relocation>> {
    let records = script.split_once("_prefix_records = [")?.1.lines().map(str::trim);
    let parse = |line: &str| {
        let line = line.strip_prefix('(')?.trim_end_matches([',', ')']);
        let mut fields = line.rsplitn(3, ", ").map(|it| it.get(1..it.len().checked_sub(1)?));
        let (mode, prefix, file) = (fields.next()??, fields.next()??, fields.next()??);
        Some(Relocation { file: file.into(), prefix: prefix.into(), is_binary: mode == "binary" })
    };
    records.take_while(|line| *line != "]").filter(|line| !line.is_empty()).map(parse).collect()
}

fn of_scripts(tree: &Tree, prefix: &str) -> Vec<Relocation> {
    let may_name_it = |name: &Path| {
        name.parent() == Some("bin".as_ref())
            || name == Path::new("pyvenv.cfg")
            || name.extension().is_some_and(|it| it == "pth")
    };
    let names_it = |bytes: &[u8]| !bytes.contains(&0) && !places(bytes, prefix).is_empty();
    let is_relocated = |entry: &Entry| match entry {
        Entry::Bytes(bytes) => names_it(bytes),
        Entry::File(path) if path.metadata().is_ok_and(|it| it.len() <= MAX_SCRIPT_BYTES) => {
            fs::read(path).is_ok_and(|bytes| names_it(&bytes))
        }
        _ => false,
    };
    let files = tree.iter().filter(|(name, entry)| may_name_it(name) && is_relocated(entry));
    let relocation =
        |file: &PathBuf| Relocation { file: file.clone(), prefix: prefix.into(), is_binary: false };
    files.map(|(name, _)| relocation(name)).collect()
}

/// Where `prefix` occurs, other than as the start of a longer name.
fn places(bytes: &[u8], prefix: &str) -> Vec<usize> {
    let goes_on = |byte: &u8| byte.is_ascii_alphanumeric() || b"_-.".contains(byte);
    let found = memmem::find_iter(bytes, prefix);
    found.filter(|at| !bytes.get(at + prefix.len()).is_some_and(goes_on)).collect()
}

/// Gives the software in `folder` that path as its own.
pub fn apply(folder: &Path) -> io::Result<()> {
    let folder = folder.canonicalize()?;
    // The list and the links are a user's, and must not lead the node elsewhere.
    let inside = |name: &Path| {
        folder.join(name).canonicalize().ok().filter(|it| it.starts_with(&folder) && it.is_file())
    };
    let Some(list) = inside(LIST.as_ref()) else { return Ok(()) };
    let list: Vec<Relocation> = postcard::from_bytes(&fs::read(list)?).map_err(refusal)?;
    let (mut rewrites, mut room_bytes) = (HashMap::new(), MAX_GROWTH_BYTES);
    let new_path = folder.as_os_str().as_bytes();
    for relocation in list.iter().filter(|it| !it.prefix.is_empty()) {
        let Some(path) = inside(&relocation.file) else { continue };
        let modified = path.metadata()?.modified()?;
        let (bytes, count) = (fs::read(&path)?, rewrites.entry(path.clone()).or_insert(0));
        *count += 1;
        // A place takes memory even if the new path is no longer than the old.
        let each_bytes =
            new_path.len().saturating_sub(relocation.prefix.len()).max(size_of::<usize>());
        let growth_bytes =
            memmem::find_iter(&bytes, &relocation.prefix).count().saturating_mul(each_bytes);
        if *count > MAX_REWRITES_OF_A_FILE || growth_bytes > room_bytes {
            let file = relocation.file.display();
            return Err(refusal(format!("its own path is to be put into {file} too often")));
        }
        room_bytes -= growth_bytes;
        fs::write(&path, relocation.rewrite(&bytes, new_path)?)?;
        // Bytecode that holds the old path must not pass for this module's.
        if path.extension().is_none_or(|it| it != "py") {
            fs::File::open(&path)?.set_modified(modified)?;
        }
    }
    Ok(())
}

impl Relocation {
    fn rewrite(&self, bytes: &[u8], folder: &[u8]) -> io::Result<Vec<u8>> {
        if !self.is_binary {
            return Ok(self.replace(bytes, folder));
        }
        let mut all = Vec::with_capacity(bytes.len());
        for string in bytes.split_inclusive(|&byte| byte == 0) {
            let end = all.len() + string.len();
            match string.len() < self.prefix.len() {
                true => all.extend(string),
                false => all.extend(self.replace(string, folder)),
            }
            if all.len() > end {
                let why = format!("{} has no room for the node's longer path", self.file.display());
                return Err(refusal(why));
            }
            all.resize(end, 0);
        }
        Ok(all)
    }

    fn replace(&self, bytes: &[u8], folder: &[u8]) -> Vec<u8> {
        let (mut new, mut done) = (Vec::new(), 0);
        for at in places(bytes, &self.prefix) {
            new.extend([&bytes[done..at], folder].concat());
            done = at + self.prefix.len();
        }
        new.extend(&bytes[done..]);
        new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_that_would_make_a_file_grow_without_bound_is_refused() {
        let is_carried_out = |text: &str, lines: usize| {
            let folder = tempfile::tempdir().unwrap();
            let line = || Relocation { file: "note".into(), prefix: "/".into(), is_binary: false };
            let list = Vec::from_iter(std::iter::repeat_with(line).take(lines));
            fs::write(folder.path().join(LIST), postcard::to_stdvec(&list).unwrap()).unwrap();
            fs::write(folder.path().join("note"), text).unwrap();
            apply(folder.path()).is_ok()
        };
        assert!(is_carried_out("/", 2));
        assert!(!is_carried_out("/", 60));
        assert!(!is_carried_out(&"/".repeat(MAX_GROWTH_BYTES / 8 + 1), 1));
    }

    #[test]
    fn a_binary_without_room_for_the_nodes_path_is_refused() {
        let library = Relocation { file: "lib.so".into(), prefix: "/env".into(), is_binary: true };
        let error = library.rewrite(b"/env/lib\0", b"/a/longer/path").unwrap_err();
        assert!(crate::is_refusal(&error), "{error}");
    }
}

#[cfg(test)]
gridspan_schema::keep!(relocations, Fixed: Relocation);
