//! Finds a listed folder that has been moved within the exports, so that its rules go on binding
//! what was made from its files. It blocks.

use std::{
    collections::{BTreeMap, VecDeque},
    fs,
    os::unix::fs::DirEntryExt,
    path::PathBuf,
    sync::Mutex,
    time::{Duration, Instant},
};

use gridspan_model::export::ListedFolder;

use crate::exports::listed_folder;

/// Whoever asks for rules waits three seconds for the best answer.
const SEARCHING_TIME: Duration = Duration::from_secs(2);

/// Most folders that have gone were removed, and each search reads a shared disk.
const SEARCH_INTERVAL: Duration = Duration::from_secs(600);

/// When each folder was last searched for, and where it was found.
static SEARCHES: Mutex<BTreeMap<ListedFolder, (Instant, Option<PathBuf>)>> =
    Mutex::new(BTreeMap::new());

/// For each folder that is no longer at its path: where in the exports it is now, if anywhere.
pub fn find(real_exports: &[PathBuf], folders: &[ListedFolder]) -> Vec<Option<PathBuf>> {
    let is_exported =
        |folder: &ListedFolder| real_exports.iter().any(|export| folder.path.starts_with(export));
    let mut places = vec![None; folders.len()];
    let mut wanted = BTreeMap::<u64, Vec<usize>>::new();
    for (index, folder) in folders.iter().enumerate() {
        let Some(inode) = folder.inode else { continue };
        if !is_exported(folder) || is_at(folder, folder.path.clone()) {
            continue;
        }
        let last = SEARCHES.lock().unwrap().get(folder).cloned();
        match last {
            Some((_, Some(path))) if is_at(folder, path.clone()) => places[index] = Some(path),
            Some((at, None)) if at.elapsed() < SEARCH_INTERVAL => {}
            _ => wanted.entry(inode).or_default().push(index),
        }
    }
    let searched = Vec::from_iter(wanted.values().flatten().copied());
    let began = Instant::now();
    let is_in_time = || began.elapsed() < SEARCHING_TIME;
    let mut unread = VecDeque::from(real_exports.to_vec());
    while !wanted.is_empty()
        && is_in_time()
        && let Some(above) = unread.pop_front()
    {
        for entry in
            fs::read_dir(above).into_iter().flatten().flatten().take_while(|_| is_in_time())
        {
            if !entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                continue;
            }
            if let Some(indexes) = wanted.get_mut(&entry.ino()) {
                for index in indexes.extract_if(.., |index| is_at(&folders[*index], entry.path())) {
                    places[index] = Some(entry.path());
                }
                wanted.retain(|_, indexes| !indexes.is_empty());
            }
            unread.push_back(entry.path());
        }
    }
    let mut searches = SEARCHES.lock().unwrap();
    searches.retain(|_, (at, _)| at.elapsed() < SEARCH_INTERVAL);
    searches.extend(
        searched.into_iter().map(|index| (folders[index].clone(), (began, places[index].clone()))),
    );
    places
}

/// By its inode and its time of birth.
fn is_at(folder: &ListedFolder, path: PathBuf) -> bool {
    folder.is_same_as(&ListedFolder { path: folder.path.clone(), ..listed_folder(path) })
}
