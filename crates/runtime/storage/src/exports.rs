//! Users' files, which a site reads only under the folders that it exports.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
    path::{Path, PathBuf},
};

use gridspan_model::export::{self, Rules};

/// Opens a regular file that really lies under an export.
///
/// It takes a handle that cannot read, asks the system where that leads, and only then opens the
/// handle itself. So no link, even one that is swapped meanwhile, leads out.
pub fn open(exports: &[PathBuf], path: &Path) -> io::Result<File> {
    // Most exports are given by their real paths, and finding one costs more than reading a small file.
    let given = Vec::from_iter(exports.iter().filter(|export| export.is_absolute()).cloned());
    let real = || Vec::from_iter(exports.iter().flat_map(fs::canonicalize));
    Ok(open_under(&given, path).or_else(|_| open_under(&real(), path))?.0)
}

/// As [`open`], given the exports' real paths. Also returns the file's.
pub fn open_under(real_exports: &[PathBuf], path: &Path) -> io::Result<(File, PathBuf)> {
    let handle = File::options().read(true).custom_flags(libc::O_PATH).open(path)?;
    let real = fs::read_link(by_handle(&handle))?;
    if !real_exports.iter().any(|export| real.starts_with(export)) {
        let reason = "it is not under a folder that the site exports";
        return Err(io::Error::new(ErrorKind::PermissionDenied, reason));
    }
    if !handle.metadata()?.is_file() {
        return Err(io::Error::new(ErrorKind::InvalidInput, "it is not a regular file"));
    }
    Ok((File::open(by_handle(&handle))?, real))
}

/// A link to where the open file really lies, through which it can also be opened again.
pub(crate) fn by_handle(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

/// The rules of all the exports under which this open file really lies.
pub fn rules_for(exports: &[PathBuf], file: &File) -> io::Result<Rules> {
    let real = fs::read_link(by_handle(file))?;
    Ok(rules_at(exports, &real)?.unwrap_or_default())
}

/// The rules of all the exports above this real path. `None` if there is no such export.
pub fn rules_at(exports: &[PathBuf], real: &Path) -> io::Result<Option<Rules>> {
    let above = exports.iter().flat_map(fs::canonicalize).filter(|it| real.starts_with(it));
    let each: Vec<_> = above.map(|export| rules_of(&export)).collect::<Result<_, _>>()?;
    let is_exported = !each.is_empty();
    Ok(is_exported.then(|| each.into_iter().flatten().reduce(Rules::and).unwrap_or_default()))
}

/// The innermost export under which this open file really lies, by its real name.
pub fn export_of(exports: &[PathBuf], file: &File) -> io::Result<PathBuf> {
    let real = fs::read_link(by_handle(file))?;
    let above = exports.iter().flat_map(fs::canonicalize).filter(|it| real.starts_with(it));
    above.max().ok_or(ErrorKind::PermissionDenied.into())
}

/// Rules that cannot be read are an error, and so allow nothing.
pub fn rules_of(export: &Path) -> io::Result<Option<Rules>> {
    let path = export.join(export::FILE_NAME);
    let refusal =
        |why| io::Error::new(ErrorKind::PermissionDenied, format!("{}: {why}", path.display()));
    match fs::read_to_string(&path) {
        Ok(text) => {
            toml::from_str(&text).map_err(|error| refusal(error.message().to_owned())).map(Some)
        }
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(refusal(error.to_string())),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn no_link_or_dot_leads_out_of_an_export() {
        let folder = tempfile::tempdir().unwrap();
        let at = |name: &str| folder.path().join(name);
        for name in ["export", "export-not"] {
            fs::create_dir(at(name)).unwrap();
            fs::write(at(name).join("file"), name).unwrap();
        }
        symlink(at("export"), at("alias")).unwrap();
        symlink(at("export/file"), at("export/inward")).unwrap();
        symlink(at("export-not/file"), at("export/outward")).unwrap();
        symlink(at("export-not"), at("export/door")).unwrap();
        let try_open =
            |name| open(&[at("alias")], &at(name)).map(drop).map_err(|error| error.kind());
        for name in ["export/file", "alias/file", "export/inward"] {
            assert_eq!(try_open(name), Ok(()), "{name}");
        }
        for name in
            ["export-not/file", "export/outward", "export/door/file", "export/../export-not/file"]
        {
            assert_eq!(try_open(name), Err(ErrorKind::PermissionDenied), "{name}");
        }
        assert_eq!(try_open("export"), Err(ErrorKind::InvalidInput));
    }

    #[test]
    fn a_file_obeys_every_export_above_it_whatever_link_led_to_it() {
        let folder = tempfile::tempdir().unwrap();
        let at = |name: &str| folder.path().join(name);
        fs::create_dir(at("inner")).unwrap();
        fs::write(at("inner/file"), "").unwrap();
        symlink(at("inner/file"), at("link")).unwrap();
        fs::write(at(export::FILE_NAME), "users = ['ada', 'bob']").unwrap();
        let inner_rules = at("inner").join(export::FILE_NAME);
        fs::write(&inner_rules, "users = ['bob', 'eve']\nkeep = false").unwrap();
        let exports = [at(""), at("inner")];
        let rules = || rules_for(&exports, &open(&exports, &at("link")).unwrap());
        let users = Some(["bob".parse().unwrap()].into());
        assert_eq!(rules().unwrap(), Rules { users, keep: false, ..Rules::default() });
        fs::write(&inner_rules, "user = ['bob']").unwrap();
        assert_eq!(rules().unwrap_err().kind(), ErrorKind::PermissionDenied);
    }
}
