use std::os::unix::fs::symlink;

use super::*;

fn read(server: &Server, user: &str, path: &Path) -> Reply {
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
        &Query { path: RawPath::new(path), what: Question::Block { stamp, block: 0 } },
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
