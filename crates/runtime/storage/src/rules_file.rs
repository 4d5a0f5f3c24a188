//! Reads one folder's file of rules, so that a save that is under way, or has failed, opens nothing.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Mutex,
    time::{Duration, Instant},
};

use gridspan_model::export::{self, Rules};

use crate::{exports::read_settings, passing::is_passing};

/// An editor empties the file or moves it aside, and has written the new one within this time.
const SAVING_TIME: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// For each file that this process has come upon, whether it was sound the last time.
static WAS_SOUND: Mutex<BTreeMap<PathBuf, bool>> = Mutex::new(BTreeMap::new());

/// Why a file of rules that is there cannot be read. Other errors are those of its folder or its disk.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Mistake(String);

/// Rules that cannot be read are an error, and so allow nothing. A file that has just broken or gone
/// is waited for, since an ordinary save would otherwise fail sound jobs, or let others in.
pub fn rules_in(folder: &Path) -> io::Result<Option<Rules>> {
    let path = folder.join(export::FILE_NAME);
    let was_sound = WAS_SOUND.lock().unwrap().get(&path).copied();
    let began = Instant::now();
    loop {
        let rules = read(&path).transpose();
        let is_sound = rules.as_ref().map(Result::is_ok);
        let says_nothing = matches!(&rules, Some(Err(why)) if is_passing(why));
        if is_sound != was_sound && !says_nothing {
            if is_sound != Some(true) && began.elapsed() < SAVING_TIME {
                std::thread::sleep(POLL_INTERVAL);
                continue;
            }
            match is_sound {
                Some(is_sound) => WAS_SOUND.lock().unwrap().insert(path.clone(), is_sound),
                None => WAS_SOUND.lock().unwrap().remove(&path),
            };
        }
        return rules.transpose().map_err(|why| {
            let why = format!("{}: {why}", path.display());
            match !says_nothing && path.symlink_metadata().is_ok() {
                true => io::Error::new(ErrorKind::PermissionDenied, Mistake(why)),
                false => io::Error::new(ErrorKind::PermissionDenied, why),
            }
        });
    }
}

fn read(path: &Path) -> Result<Option<Rules>, String> {
    let text = match read_settings(path) {
        // A link that leads nowhere may be to rules on a disk that is not mounted.
        Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => return Ok(None),
        read => read.map_err(|error| error.to_string())?,
    };
    let is_blank = text.trim_start_matches('\u{feff}').trim().is_empty();
    let has_no_rule = || text.parse::<toml::Table>().is_ok_and(|rules| rules.is_empty());
    if is_blank || !text.ends_with('\n') && has_no_rule() {
        return Err("it is empty or cut short, as after a save that has failed. To allow \
            everything, give it one whole line of comment"
            .into());
    }
    toml::from_str(&text).map(Some).map_err(|error| error.message().to_owned())
}
