//! Queries about an MPI job's base layer, which no path may lead out of.
#![no_main]

use std::{fs, os::unix::fs::symlink};

use gridspan_model::{
    base::{Answer, Query, Question},
    export::Access,
    folder::RawPath,
};
use gridspan_storage::{
    base::{Secrets, Server, Working},
    exports::stamp,
};

const PARTS: [&str; 8] = ["..", ".", "work", "secret", ".ssh", "link", "plain", "/"];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(((parts, what), _)) = postcard::take_from_bytes::<(Vec<u8>, Question)>(input) else {
        return;
    };
    let folder = tempfile::tempdir().unwrap();
    let work = folder.path().join("work");
    fs::create_dir_all(work.join(".ssh")).unwrap();
    for (name, text) in [("../secret", "secret"), (".ssh/secret", "secret"), ("plain", "plain")] {
        fs::write(work.join(name), text).unwrap();
    }
    symlink("..", work.join("link")).unwrap();
    let path = parts
        .iter()
        .fold(work.clone(), |path, &it| path.join(PARTS[usize::from(it) % PARTS.len()]));
    let server = Server {
        site: "a".parse().unwrap(),
        roots: vec![work.clone()],
        exports: Vec::new(),
        secrets: Secrets::default(),
    };
    let access = Access {
        user: "ada@a".parse().unwrap(),
        sites: <_>::default(),
        may_relay: false,
        on_touch: <_>::default(),
        held: None,
        is_kept: false,
    };
    let stamp = path.metadata().map_or(0, |it| stamp(&it));
    let with_stamp = match what {
        Question::Extent { extent, wants_bytes, .. } => {
            Question::Extent { stamp, extent, wants_bytes }
        }
        Question::Block { block, .. } => Question::Block { stamp, block },
        other => other,
    };
    let query = Query { path: RawPath::new(&path), what: with_stamp };
    if let Ok(Answer::Block(bytes) | Answer::Extent(_, Some(bytes))) =
        server.answer(&access, &Working::of(&work, None), &query)
    {
        assert!(bytes.is_empty() || bytes == "plain", "{path:?}");
    }
});
