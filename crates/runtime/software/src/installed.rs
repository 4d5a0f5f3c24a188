//! How a kernel or a rank is started so that it finds its job's software.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    path::{Path, PathBuf},
};

use gridspan_model::software::Software;

/// The `PATH` in a user's root file system, where the node's own would mean nothing.
const STANDARD_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

/// What `conda activate` does besides setting variables: packages add scripts that set their own.
const ACTIVATE_CONDA: &str =
    r#"for it in "$CONDA_PREFIX"/etc/conda/activate.d/*.sh; do . "$it" >&2; done; exec "$@""#;

/// A job's software on this machine.
#[derive(Clone, Debug)]
pub struct Installed {
    pub kind: Software,
    /// The unpacked folder, or the image file.
    pub path: PathBuf,
    /// The site's command for entering an image file. `{image}` in it stands for the file, and
    /// `{binds}` for the paths that the kernel must see, with commas between them.
    pub wrapper: Vec<String>,
}

/// Vendors name theirs as in `libmpi.so`, `libmpi_cray.so` and `libmpich.so`.
fn may_be_mpi(library: &str) -> bool {
    let rest = library.strip_prefix("libmpi");
    rest.is_some_and(|rest| rest.starts_with("ch") || !rest.starts_with(char::is_alphabetic))
}

impl Installed {
    /// Its path as the kernel sees it.
    pub fn seen_at(&self) -> &Path {
        if self.kind == Software::Root { Path::new("/") } else { &self.path }
    }

    /// Whether a kernel may load another MPI than the host's.
    pub fn may_hold_mpi(&self) -> bool {
        let mut libraries = ["lib", "lib64"]
            .iter()
            .flat_map(|it| self.path.join(it).read_dir())
            .flatten()
            .flatten();
        self.kind != Software::Folder
            || libraries.any(|it| may_be_mpi(&it.file_name().to_string_lossy()))
    }

    pub fn amend(&self, environment: &mut BTreeMap<OsString, OsString>) {
        environment.insert("GRIDSPAN_SOFTWARE".into(), self.seen_at().into());
        match self.kind {
            Software::Image => {}
            Software::Root => drop(environment.insert("PATH".into(), STANDARD_PATH.into())),
            Software::Folder => self.amend_for_folder(environment),
        }
    }

    fn amend_for_folder(&self, environment: &mut BTreeMap<OsString, OsString>) {
        let is_conda = self.path.join("conda-meta").is_dir();
        // Conda's programs find their own libraries, and those would break the system's programs.
        let libraries = ["lib64", "lib"].into_iter().filter(|_| !is_conda);
        for (name, folder) in libraries.map(|it| ("LD_LIBRARY_PATH", it)).chain([("PATH", "bin")]) {
            let mut list = OsString::from(self.path.join(folder));
            if let Some(rest) = environment.get(&OsString::from(name)).filter(|it| !it.is_empty()) {
                list.extend([":".as_ref(), rest.as_os_str()]);
            }
            if self.path.join(folder).is_dir() {
                environment.insert(name.into(), list);
            }
        }
        let is_virtual = self.path.join("pyvenv.cfg").is_file();
        for (name, _) in
            [("CONDA_PREFIX", is_conda), ("VIRTUAL_ENV", is_virtual)].iter().filter(|it| it.1)
        {
            environment.insert(name.into(), self.path.clone().into());
        }
    }

    /// The words that go before the kernel's own.
    pub fn launcher(&self, binds: &[&Path]) -> Vec<OsString> {
        let has_scripts = || {
            let scripts = self.path.join("etc/conda/activate.d").read_dir().into_iter().flatten();
            scripts.flatten().any(|it| it.path().extension().is_some_and(|end| end == "sh"))
        };
        match self.kind {
            Software::Image => {
                let binds: Vec<_> = binds.iter().map(|path| path.to_string_lossy()).collect();
                let fill = |word: &String| {
                    let word = word.replace("{image}", &self.path.to_string_lossy());
                    word.replace("{binds}", &binds.join(",")).into()
                };
                self.wrapper.iter().map(fill).collect()
            }
            Software::Folder if has_scripts() => {
                ["bash", "-c", ACTIVATE_CONDA, "activate"].map(OsString::from).into()
            }
            Software::Folder | Software::Root => Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::may_be_mpi;

    #[test]
    fn a_library_whose_name_only_begins_like_an_mpis_is_none() {
        assert!(["libmpi.so.40", "libmpich.so.12", "libmpi_cray.so"].into_iter().all(may_be_mpi));
        assert!(!["libmpiutils.so", "libmpir.so"].into_iter().any(may_be_mpi));
    }
}
