//! A virtual environment is only part of a Python: its interpreter and standard library lie
//! outside.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use gridspan_model::software::Version;

use crate::{
    platform::is_system_interpreter,
    relocation,
    tree::{self, Entry, Links, Sources, Tree},
};

/// Where an interpreter that travels with its environment is put.
const BASE: &str = ".python";

/// If `root` is a virtual environment, makes it whole. A Python that the user installed travels
/// with it. The system's own depends on the rest of the system, so its path is returned: nodes need
/// it.
pub fn complete_environment(
    (tree, sources): (&mut Tree, &mut Sources),
    root: &Path,
) -> Result<Option<PathBuf>> {
    let Ok(config) = fs::read_to_string(root.join("pyvenv.cfg")) else { return Ok(None) };
    let setting = |key: &str| {
        let mut pairs = config.lines().filter_map(|line| line.split_once('='));
        pairs.find(|(name, _)| name.trim() == key).map(|(_, value)| value.trim())
    };
    let version = setting("version").or(setting("version_info")).and_then(Version::parse);
    let (home, version) = setting("home").zip(version).context("its pyvenv.cfg is damaged")?;
    let name = format!("python{version}");
    let named = Path::new(home).join(&name);
    sources.ways.push(named.clone());
    let interpreter = named.canonicalize().unwrap_or(named);
    let is_system = is_system_interpreter(&interpreter);
    let (target, home) = if is_system {
        (interpreter.clone(), PathBuf::from("/usr/bin"))
    } else {
        let has_packages = setting("include-system-site-packages") == Some("true");
        add_interpreter((tree, sources), &interpreter, &name, has_packages).with_context(|| {
            format!("it was made with {}, which cannot be read", interpreter.display())
        })?;
        let bin = Path::new(BASE).join("bin");
        (Path::new("..").join(&bin).join(&name), relocation::prefix(root).join(bin))
    };
    for name in ["python", "python3", &name] {
        tree.insert(Path::new("bin").join(name), Entry::Link(target.clone()));
    }
    let others =
        config.lines().filter(|line| !line.starts_with("home") && !line.starts_with("base-"));
    let config = others.fold(format!("home = {}\n", home.display()), |text, it| text + it + "\n");
    tree.insert("pyvenv.cfg".into(), Entry::Bytes(config.into()));
    Ok(is_system.then_some(interpreter))
}

fn add_interpreter(
    (tree, sources): (&mut Tree, &mut Sources),
    interpreter: &Path,
    name: &str,
    has_packages: bool,
) -> Result<()> {
    interpreter.metadata()?;
    let (prefix, base) =
        (interpreter.ancestors().nth(2).context("it has no prefix")?, Path::new(BASE));
    for folder in [base.into(), base.join("bin"), base.join("lib"), base.join("lib").join(name)] {
        tree.insert(folder, Entry::Folder);
    }
    tree.insert(base.join("bin").join(name), Entry::File(interpreter.into()));
    sources.files.push(interpreter.into());
    sources.ways.push(prefix.join("conda-meta"));
    let is_unused = |it: &Path| {
        let text = it.to_string_lossy();
        text == "test"
            || (text == "site-packages" && !has_packages)
            || [".a", ".opt-1.pyc", ".opt-2.pyc"].iter().any(|end| text.ends_with(end))
    };
    let library = Path::new("lib").join(name);
    tree::add(
        (tree, sources),
        &prefix.join(&library),
        &base.join(&library),
        Links::Follow,
        &is_unused,
    )?;
    // Conda's Python finds its libraries beside itself. Any other finds `libpython` on the search
    // path.
    let is_conda = prefix.join("conda-meta").is_dir();
    let is_other = |it: &Path| {
        let text = it.to_string_lossy();
        !text.contains(".so") || !(is_conda || text.starts_with(&format!("lib{name}.")))
    };
    let at = if is_conda { base.join("lib") } else { "lib".into() };
    tree::add((tree, sources), &prefix.join("lib"), &at, Links::Follow, &is_other).map(drop)
}
