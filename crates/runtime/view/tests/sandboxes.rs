//! Programs in real sandboxes, reading one export through views.

use std::{
    fs,
    io::{self, Read},
    os::unix::fs::{PermissionsExt, symlink},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, UNIX_EPOCH},
};

use futures::{FutureExt, future::BoxFuture};
use gridspan_blob::Store;
use gridspan_executor::sandbox::{Command, Isolation, Policy, Sandbox};
use gridspan_model::{
    base::{BLOCK_BYTES, EXTENT_BLOCKS, Query, Refusal, Reply},
    export::{self, Access},
};
use gridspan_protocol::pins;
use gridspan_storage::base::{Secrets, Server, Working};
use gridspan_view::{Bounds, Cache, Mounts, Upstream, View};
use tempfile::TempDir;

/// An export, and the link to it.
#[derive(Clone)]
struct Origin(Arc<Shared>);

struct Shared {
    folder: TempDir,
    is_away: AtomicBool,
    questions: AtomicUsize,
}

impl Upstream for Origin {
    fn ask(&self, query: Query) -> BoxFuture<'_, Reply> {
        self.0.questions.fetch_add(1, SeqCst);
        let roots = vec![self.path("")];
        let site = "home".parse().unwrap();
        let server = Server { exports: roots.clone(), roots, site, secrets: Secrets::default() };
        let access = Access::new("ada@home".parse().unwrap(), &Default::default());
        let reply = match self.0.is_away.load(SeqCst) {
            true => Err(Refusal::Unavailable("away".into())),
            false => server.answer(&access, &Working::of("/nowhere".as_ref(), None), &query),
        };
        std::future::ready(reply).boxed()
    }
}

/// A site's cache, as its nodes ask it.
struct Site(Arc<Cache>);

impl Upstream for Site {
    fn ask(&self, query: Query) -> BoxFuture<'_, Reply> {
        self.0.clone().answer(query).boxed()
    }
}

struct Node {
    view: Arc<View>,
    sandbox: Sandbox,
    export: PathBuf,
}

impl Origin {
    fn with(files: &[(&str, &str)]) -> Self {
        let folder = TempDir::new().unwrap();
        let origin = Self(Arc::new(Shared { folder, is_away: false.into(), questions: 0.into() }));
        files.iter().for_each(|(name, text)| origin.write(name, text));
        origin
    }

    fn path(&self, name: &str) -> PathBuf {
        PathBuf::from_iter(self.0.folder.path().join("export").join(name).components())
    }

    /// Replaces the file, so that its stamp moves within one tick of the clock too.
    fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        let draft = self.0.folder.path().join("draft");
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(&draft, bytes).unwrap();
        fs::rename(draft, self.path(name)).unwrap();
    }

    fn site(&self) -> Arc<Cache> {
        Cache::new(self.clone(), &self.store())
    }

    fn store(&self) -> Store {
        Store::new(self.0.folder.path(), 0, 1 << 30).unwrap()
    }

    async fn node(&self, site: &Arc<Cache>) -> Node {
        let scratch = self.0.folder.path().to_owned();
        let view = View::new(Cache::new(Site(site.clone()), &self.store()));
        let policy = Policy {
            isolation: Isolation::Namespaces,
            scratch,
            served: vec![self.path("")],
            folder_server: Some(Mounts::new(
                view.clone(),
                Bounds { viewed: vec![self.path("")], host: Policy::default().view() },
            )),
            watches_processes: true,
            sorts_names: true,
            ..Policy::default()
        };
        Node { view, sandbox: Sandbox::start(&policy).await.unwrap(), export: self.path("") }
    }

    fn questions(&self) -> usize {
        self.0.questions.load(SeqCst)
    }

    async fn until_asked_again(&self) {
        let before = self.questions();
        while self.questions() < before + 2 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

impl Node {
    /// All that the script prints, to either stream.
    async fn run(&self, script: &str) -> String {
        let mut command = Command::new("/bin/sh", &self.export);
        command.env("PATH", "/usr/bin:/bin").arguments.extend(["-c".into(), script.into()]);
        let (mut printed, writer) = io::pipe().unwrap();
        let streams = [(1, writer.try_clone().unwrap().into()), (2, writer.into())];
        self.sandbox.spawn(&command, &streams).await.unwrap().wait().await.unwrap();
        drop(streams);
        let mut text = String::new();
        printed.read_to_string(&mut text).unwrap();
        text
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn programs_find_what_they_would_on_the_disk_and_can_change_nothing() {
    let origin =
        Origin::with(&[("b/table", "1 2 3\n"), ("a", ""), ("run", "#!/bin/sh\necho ran\n")]);
    let large = (0..(EXTENT_BLOCKS + 2) * BLOCK_BYTES / 8 + 1).flat_map(u64::to_le_bytes);
    origin.write("large", Vec::from_iter(large));
    (0..300).for_each(|number| origin.write(&format!("many/{number}"), ""));
    fs::set_permissions(origin.path("run"), fs::Permissions::from_mode(0o755)).unwrap();
    fs::copy("/bin/echo", origin.path("echo")).unwrap();
    symlink("b/table", origin.path("link")).unwrap();
    fs::hard_link(origin.path("b/table"), origin.path("many/table")).unwrap();
    let script = "test b/table -ef many/table && cat many/table; test a -ef many/1 || echo apart
        cat link b/../a; readlink link; ./run; ./echo mapped; ls . many; cksum large
        tail -c 300001 large | cksum; stat -c '%s %a %y' run b/table; stat -c '%a %y' b
        test -x a || echo plain; test -e b/none || echo absent; find . -type f | wc -l";
    let mut direct = std::process::Command::new("/bin/sh");
    direct.env_clear().env("PATH", "/usr/bin:/bin").current_dir(origin.path(""));
    let direct = String::from_utf8(direct.args(["-c", script]).output().unwrap().stdout).unwrap();
    let node = origin.node(&origin.site()).await;
    assert_eq!(node.run(script).await, direct);
    assert_eq!(
        node.run("ls -f . b").await,
        ".:\n.\n..\na\nb\necho\nlarge\nlink\nmany\nrun\n\nb:\n.\n..\ntable\n"
    );
    let changes = node.run("echo 1 >a; rm a; mkdir c; chmod 600 a").await;
    assert_eq!(changes.matches("Read-only").count(), 4, "{changes}");
    assert_eq!(node.view.fault(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_site_goes_on_with_what_it_has_while_the_origin_is_away_and_waits_for_the_rest() {
    let origin = Origin::with(&[("table", "old\n"), ("unread", "later\n")]);
    let site = origin.site();
    assert_eq!(origin.node(&site).await.run("cat table").await, "old\n");
    origin.0.is_away.store(true, SeqCst);
    origin.write("table", "new\n");
    origin.write("statics", "new\n");
    let questions = origin.questions();
    let other = origin.node(&site).await;
    assert_eq!(other.run("cat table; test -e statics; ls").await, "old\ntable\nunread\n");
    assert_eq!(origin.questions(), questions);
    let coming_back = async {
        origin.until_asked_again().await;
        origin.0.is_away.store(false, SeqCst);
    };
    assert_eq!(tokio::join!(other.run("cat unread"), coming_back).0, "later\n");
    assert_eq!(other.view.fault(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sandbox_whose_program_waits_for_the_origin_can_be_ended() {
    let origin = Origin::with(&[("table", "")]);
    let node = origin.node(&origin.site()).await;
    origin.0.is_away.store(true, SeqCst);
    let home = node.sandbox.home();
    tokio::select! {
        said = node.run("cat table") => panic!("it has not waited: {said}"),
        () = origin.until_asked_again() => {}
    }
    drop(node);
    // The folder is removed once the last process has ended.
    let removal = async {
        while home.exists() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), removal).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_changes_after_a_part_was_read_breaks_the_view_even_if_the_error_is_ignored() {
    let origin = Origin::with(&[]);
    let version =
        |byte: u8| Vec::from_iter((0..8).flat_map(|block| [byte + block; BLOCK_BYTES as usize]));
    origin.write("model", version(b'a'));
    let node = origin.node(&origin.site()).await;
    assert_eq!(node.run("head -c 1 model").await, "a");
    origin.write("model", version(b'A'));
    assert_eq!(node.run("tail -c 1 model 2>/dev/null; head -c 1 model").await, "a");
    assert_eq!(node.view.fault(), Some(pins::has_changed(&origin.path("model"))));
}

/// As after the origin's gateway has restarted, the two sites have lists of different times.
#[tokio::test(flavor = "multi_thread")]
async fn pins_conflict_exactly_if_two_sites_kernels_have_learnt_different_things() {
    for (script, changed, conflict) in [
        ("cat tables/a", "tables/a", Some("tables/a")),
        ("test -s tables/a", "tables/a", Some("tables/a")),
        ("test -e tables/new", "tables/new", Some("tables/new")),
        ("ls tables", "tables/new", Some("tables")),
        ("cat tables/a; test -e tables/b", "tables/new", None),
        ("ls tables", "tables/a", None),
    ] {
        let origin = Origin::with(&[("tables/a", "old\n")]);
        let pins_of_a_site = async || {
            let node = origin.node(&origin.site()).await;
            node.run(script).await;
            node.view.unsaved_pins()
        };
        let first = pins_of_a_site().await;
        origin.write(changed, "new\n");
        let expected = conflict.map(|name| pins::has_changed(&origin.path(name)));
        assert_eq!(pins::objection(&first, &pins_of_a_site().await), expected, "{script}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folders_date_binds_other_sites_and_later_jobs_if_a_kernel_has_looked_only_at_the_folder()
{
    for (script, binds) in [
        ("[ monday -nt monday.old ] && cat monday/table || cat monday.old/table", true),
        ("stat -c %Y monday", true),
        ("cd monday; cat table", false),
        ("ls monday", false),
    ] {
        let origin = Origin::with(&[("monday/table", ""), ("monday.old/table", "")]);
        let date = |seconds| {
            let folder = fs::File::open(origin.path("monday")).unwrap();
            folder.set_modified(UNIX_EPOCH + Duration::from_secs(seconds)).unwrap();
        };
        let pins_of_a_site = async || {
            let node = origin.node(&origin.site()).await;
            node.run(script).await;
            node.view.unsaved_pins()
        };
        date(1);
        let first = pins_of_a_site().await;
        date(2);
        let broken = gridspan_view::first_broken(&origin.site(), &first).await.unwrap();
        assert_eq!(broken.as_deref(), binds.then(|| origin.path("monday")).as_deref(), "{script}");
        assert_eq!(pins::objection(&first, &pins_of_a_site().await).is_some(), binds, "{script}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_in_a_folder_that_is_too_large_to_list_does_not_pass_for_absent() {
    let origin = Origin::with(&[("archive/gain", "2\n")]);
    // A listing has each link's text.
    for number in 0..4000 {
        symlink("x".repeat(4000), origin.path(&format!("archive/{number}"))).unwrap();
    }
    let node = origin.node(&origin.site()).await;
    node.run("test -e archive/gain").await;
    assert!(node.view.fault().unwrap().contains("archive: it has too many entries"));
}

#[tokio::test(flavor = "multi_thread")]
async fn rules_and_keys_are_respected_and_a_later_closing_is_noticed() {
    let rules = |folder| format!("{folder}/{}", export::FILE_NAME);
    let origin = Origin::with(&[("open/a", "1\n"), ("closed/a", "2\n"), (".ssh/id_rsa", "3\n")]);
    origin.write(&rules("closed"), "users = ['bob']");
    let site = origin.site();
    let node = origin.node(&site).await;
    assert_eq!(node.run("cat open/a .ssh/id_rsa closed/a 2>/dev/null").await, "1\n");
    assert!(node.view.denial().unwrap().contains("does not let ada@home read it"));
    assert_eq!((node.view.fault(), site.withdrawal().await), (None, None));
    origin.write(&rules("open"), "users = ['bob']");
    assert!(site.withdrawal().await.unwrap().contains("open: its export does not let"));
}
