//! Shows the user's command the files that the ranks are writing, so that it can follow their logs.

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    path::Path,
};

use gridspan_folder::{InodeId, Place, Tree, mount_points};
use gridspan_model::folder::{Kind, RawPath};
use gridspan_protocol::{
    client_api::ApiError,
    gang::{Written, WrittenRange},
};
use gridspan_transport::{Stream, heartbeat, wire};

use super::saving::block_of;
use crate::{folder_protocol::blocks_of, site_proxy::SiteProxy};

/// The tree is locked while it is searched, every second.
const SEARCHED_ENTRIES: usize = 20_000;

const LISTED_FILES: usize = 256;

const MAX_RANGE_BYTES: u64 = 4 << 20;

pub async fn serve(proxy: &SiteProxy, user: &mut Stream) -> io::Result<()> {
    loop {
        match wire::read(user).await? {
            None => {
                let files = list(proxy, proxy.shared_folder()?.state().mirror.head());
                wire::write(user, &Some(Ok::<_, ApiError>(files))).await?
            }
            Some(range) => {
                let bytes = heartbeat::during(user, read(proxy, range)).await??;
                wire::write(user, &Some(Ok::<_, ApiError>(bytes::Bytes::from(bytes)))).await?
            }
        }
    }
}

/// Until the job's end, a copy lies in the folder that the user had at its path, and gets that one's
/// group. So where the job has another folder there, the copy is for the user alone.
fn list(proxy: &SiteProxy, tree: &Tree) -> Vec<Written> {
    let displaced = BTreeSet::from_iter(tree.displaced_folders());
    let top = find(proxy, tree, Path::new("")).map(|id| (RawPath::default(), Vec::new(), !0, id));
    let (mut folders, mut files, mut room) =
        (VecDeque::from_iter(top), Vec::new(), SEARCHED_ENTRIES);
    while let Some((folder, above, most, id)) = folders.pop_front() {
        for (name, &id) in tree.entries(id).into_iter().flatten().take(room) {
            let path = || RawPath::new(folder.join(&**name));
            let modes = |own: u32| [&above[..], &[own & most]].concat();
            room -= 1;
            match tree.inode(id) {
                Some(it) if it.kind == Kind::Directory => {
                    let is_another =
                        displaced.contains(&*proxy.launch.work.directory.join(&*path()));
                    folders.push_back((
                        path(),
                        modes(it.mode),
                        if is_another { 0o700 } else { most },
                        id,
                    ))
                }
                Some(it) if it.version > 0 && files.len() < LISTED_FILES => files.push(Written {
                    path: path(),
                    bytes: it.bytes,
                    version: it.version,
                    modes: modes(it.mode),
                }),
                _ => {}
            }
        }
    }
    files
}

/// Nothing of a file that is gone. Holes are zeros.
async fn read(
    proxy: &SiteProxy,
    WrittenRange { path, range }: WrittenRange,
) -> io::Result<Vec<u8>> {
    let stretches = {
        let state = proxy.shared_folder()?.state();
        let tree = state.mirror.head();
        let file = find(proxy, tree, &path).and_then(|id| tree.inode(id));
        let end = range.end.min(range.start.saturating_add(MAX_RANGE_BYTES));
        Vec::from_iter(file.into_iter().flat_map(|it| it.stretches(range.start..end.min(it.bytes))))
    };
    let mut bytes = Vec::new();
    for (range, source) in stretches {
        let Some(source) = source else {
            bytes.resize(bytes.len() + range.count(), 0);
            continue;
        };
        for (block, part) in blocks_of(source.locate(&range)) {
            let block = block_of(proxy, source.store, block).await?;
            bytes.extend(block.get(part).ok_or(io::ErrorKind::UnexpectedEof)?);
        }
    }
    Ok(bytes)
}

fn find(proxy: &SiteProxy, tree: &Tree, path: &Path) -> Option<InodeId> {
    let work = &proxy.launch.work;
    let mut mounts = mount_points(&work.directory, &work.folder.as_ref()?.others()).into_iter();
    let (below, top) =
        mounts.find_map(|(at, id)| Some((work.directory.strip_prefix(at).ok()?, id)))?;
    let step = |folder, name| tree.look_up(&Place { folder, name: RawPath::new(name) }).ok();
    below.iter().chain(path).try_fold(top, step)
}
