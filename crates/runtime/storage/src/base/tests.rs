use std::os::unix::fs::symlink;

use super::*;

fn read(server: &Server, user: &str, path: &Path) -> Reply {
    ask(server, user, path, |stamp| Question::Block { stamp, block: 0 })
}

fn ask(server: &Server, user: &str, path: &Path, what: impl Fn(u64) -> Question) -> Reply {
    let access = Access {
        held: None,
        is_kept: false,
        user: format!("{user}@a").parse().unwrap(),
        sites: <_>::default(),
        may_relay: false,
        on_touch: <_>::default(),
    };
    let stamp = path.metadata().map_or(0, |it| exports::stamp(&it));
    server.answer(
        &access,
        &Working::of(&server.roots[0], None),
        &Query { path: RawPath::new(path), what: what(stamp) },
    )
}

#[test]
fn no_link_dot_or_other_name_gives_a_key_or_a_file_outside() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().canonicalize().unwrap().join(name);
    let files = "outside own/key.pem work/plain work/.ssh/id work/ada/key.pem work/ada/authority.pem \
                 work/authority-key.pem work/closed/shot work/.gridspan-job-x/draft";
    for name in files.split_whitespace() {
        fs::create_dir_all(at(name).parent().unwrap()).unwrap();
        fs::write(at(name), name).unwrap();
    }
    fs::write(at("work/closed/gridspan-export.toml"), "users = ['ada']").unwrap();
    symlink(at("outside"), at("work/outward")).unwrap();
    symlink(at(""), at("work/door")).unwrap();
    symlink(".ssh", at("work/alias")).unwrap();
    fs::hard_link(at("own/key.pem"), at("work/harmless")).unwrap();
    let (roots, exports) = (vec![at("work")], vec![at("work/closed")]);
    let server =
        Server { site: "a".parse().unwrap(), roots, exports, secrets: Secrets::with([at("own")]) };
    assert!(
        matches!(read(&server, "bob", &at("work/plain")), Ok(Answer::Block(it)) if it == "work/plain")
    );
    assert!(read(&server, "ada", &at("work/closed/shot")).is_ok());
    let refused = "../outside outward door/outside .ssh/id alias/id ada/key.pem authority-key.pem \
                   harmless closed/shot .gridspan-job-x/draft";
    for name in refused.split_whitespace() {
        assert!(read(&server, "bob", &at("work").join(name)).is_err(), "{name}");
    }
    assert!(read(&server, "bob", &at("outside")).is_err());
}

#[test]
fn a_file_in_a_folder_whose_name_is_not_utf8_is_served_and_not_cached() {
    use std::{ffi::OsStr, os::unix::ffi::OsStrExt};
    let folder = tempfile::tempdir().unwrap();
    let top = folder.path().canonicalize().unwrap();
    let (roots, exports) = (vec![top.clone()], vec![top.clone()]);
    let server = Server { site: "a".parse().unwrap(), roots, exports, secrets: Secrets::with([]) };
    for (name, is_cached) in [(&b"plain"[..], true), (b"bl\xe5", false)] {
        let path = top.join(OsStr::from_bytes(name)).join(OsStr::from_bytes(b"\xff"));
        fs::create_dir(path.parent().unwrap()).unwrap();
        fs::write(&path, "shot").unwrap();
        let what = |stamp| Question::Extent { stamp, extent: 0, wants_bytes: true };
        let reply = codec::decode(&codec::encode(&ask(&server, "ada", &path, what))).unwrap();
        let Reply::Ok(Answer::Extent(extent, Some(bytes))) = reply else { panic!("{reply:?}") };
        assert_eq!((&bytes[..], extent.may_keep), (&b"shot"[..], is_cached));
    }
}

#[test]
fn a_folder_that_may_only_be_entered_is_told_from_a_closed_one() {
    use std::os::unix::fs::PermissionsExt;
    let folder = tempfile::tempdir().unwrap();
    let top = folder.path().canonicalize().unwrap();
    let theirs = top.join("theirs");
    fs::create_dir(&theirs).unwrap();
    let set_mode =
        |path, mode| fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
    set_mode(&top, 0o755);
    let (roots, exports) = (vec![top.clone()], vec![top.clone()]);
    let server = Server { site: "a".parse().unwrap(), roots, exports, secrets: Secrets::with([]) };
    let [entered, closed, open] = [0o111, 0o000, 0o755].map(|mode| {
        set_mode(&theirs, mode);
        let list = || {
            // SAFETY: it takes a number, and changes only this thread. Root then obeys modes too.
            unsafe { libc::setfsuid(4242) };
            ask(&server, "ada", &theirs, |_| Question::List)
        };
        std::thread::scope(|scope| scope.spawn(list).join().unwrap())
    });
    assert!(matches!(entered, Err(Refusal::Unlistable(_))), "{entered:?}");
    assert!(matches!(closed, Err(Refusal::Denied(_))), "{closed:?}");
    assert!(open.is_ok(), "{open:?}");
}
