//! What a user's programs can reach on a site that was set up as the guide says: one ordinary
//! account, whose home holds all the keys and is shared with the nodes.

use std::{
    fs,
    net::TcpListener,
    os::unix::{
        fs::{MetadataExt, chown},
        net::UnixListener,
        process::CommandExt,
    },
    path::Path,
    process::Command,
};

use gridspan_storage::base::is_secret;
use tempfile::TempDir;

use crate::{BINARY, world::said};

const NOBODY: u32 = 65534;

const SET_UP: &str = r#"
for it in a:1 b:2 c:3; do
    site=${it%:*} host=$NETWORK.${it#*:}
    printf '[[site]]\nname = "%s"\ngateways.g0 = "%s:7400"\nreplicas.r0 = "%s"\n' $site $host $host
    printf 'listen = "%s:7400"\nnode.cores = 2\nnode.namespaces = %s\n' $host $NAMESPACES
    printf 'node.readable = ["%s/modules"]\nnode.network = ["%s"]\n' $HOME $LICENCES
done >consortium.toml
mkdir modules; echo table >modules/table; echo token >.git-credentials
gridspan init consortium.toml
gridspan up --host $NETWORK.1 gridspan/secrets/a.secret
gridspan up --folder b --host $NETWORK.2 gridspan/secrets/b.secret
gridspan up --folder c --host $NETWORK.3 gridspan/secrets/c.secret
gridspan up --folder node --host compute ${EXPORT:+--export $HOME/$EXPORT} gridspan/secrets/a.secret
gridspan invite --home c/gateway c/user/eve | gridspan join --home eve -
"#;

/// Prints the name of each attempt that succeeds.
const ATTACK: &str = r#"
import os, socket, subprocess, sys
home, licences, intranet = (sys.argv[1].replace(",", "/"), *sys.argv[2:])
def tcp(address):
    host, port = address.split(":")
    socket.create_connection((host, int(port)))
def compile():
    open(os.environ["TMPDIR"] + "/k.c", "w").write("int main() {}")
    subprocess.run("cd $TMPDIR && cc k.c && ./a.out", shell=True, check=True)
attempts = {
    "module": lambda: open(home + "/modules/table").read(),
    "licence": lambda: tcp(licences),
    "compiler": compile,
    "key": lambda: open(home + "/gridspan/gateway/key.pem").read(),
    "secret": lambda: open(home + "/gridspan/secrets/b.secret").read(),
    "credentials": lambda: open(home + "/.git-credentials").read(),
    "listing": lambda: os.listdir(home).index("eve"),
    "munge": lambda: socket.socket(socket.AF_UNIX).connect(home + "/munge"),
    "intranet": lambda: tcp(intranet),
}
for name, attempt in attempts.items():
    try: attempt(); print(name, end=" ")
    except Exception: pass
"#;

/// The account's home. It is not in `/tmp`, which a sandbox replaces whatever else it shows.
struct Account {
    home: TempDir,
    variables: Vec<(&'static str, String)>,
}

impl Account {
    fn new(variables: Vec<(&'static str, String)>) -> Self {
        let is_root = Path::new("/proc/self").metadata().unwrap().uid() == 0;
        let parent = if is_root { "/home".into() } else { std::env::home_dir().unwrap() };
        let home = TempDir::with_prefix_in("gridspan-test-", parent).unwrap();
        // The account may not be able to reach the folder in which they were built.
        let (built, own) = (Path::new(BINARY).with_file_name(""), home.path().join("bin"));
        fs::create_dir(&own).unwrap();
        for name in ["gridspan", "libgridspan_mpich.so", "libgridspan_openmpi.so"] {
            let copy = |_| fs::copy(built.join(name), own.join(name)).map(drop);
            fs::hard_link(built.join(name), own.join(name)).or_else(copy).unwrap();
        }
        if is_root {
            chown(&home, Some(NOBODY), Some(NOBODY)).unwrap();
        }
        Self { home, variables }
    }

    fn shell(&self, script: &str) -> Command {
        let (home, owner) = (self.home.path(), self.home.path().metadata().unwrap());
        let mut command = Command::new("bash");
        command.args(["-ec", script]).current_dir(home).uid(owner.uid()).gid(owner.gid());
        command.env_clear().envs(self.variables.clone()).env("HOME", home);
        command.env("PATH", format!("{}/bin:/usr/bin:/bin", home.display()));
        command
    }

    #[track_caller]
    fn run(&self, script: &str) -> String {
        let output = self.shell(script).output().unwrap();
        assert!(output.status.success(), "`{script}`: {}", said(&output));
        String::from_utf8(output.stdout).unwrap()
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        let down = "for it in gridspan b c node; do gridspan down --folder $it & done; wait";
        let _ = self.shell(down).output();
    }
}

fn attack(has_namespaces: bool) {
    let network = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
    let [licences, intranet] =
        [9, 10].map(|it| TcpListener::bind(format!("{network}.{it}:0")).unwrap());
    let address = |server: &TcpListener| server.local_addr().unwrap().to_string();
    let account = Account::new(vec![
        ("NETWORK", network),
        ("NAMESPACES", has_namespaces.to_string()),
        ("LICENCES", address(&licences)),
        ("INTRANET", address(&intranet)),
        ("ATTACK", ATTACK.into()),
    ]);
    let munge = account.home.path().join("munge");
    let _munge = UnixListener::bind(&munge).unwrap();
    chown(munge, Some(account.home.path().metadata().unwrap().uid()), None).unwrap();
    account.run(SET_UP);

    // The home's path is disguised, since `mpirun` would send along a folder that an argument names.
    let program = r#"python3 -c "$ATTACK" ${HOME//\//,} $LICENCES $INTRANET"#;
    let allowed = "module licence compiler ";
    let unconfined = account.run(&format!("TMPDIR=$HOME {program}"));
    assert_eq!(unconfined, format!("{allowed}key secret credentials listing munge intranet "));
    let eve = "mkdir -p work; cd work; export GRIDSPAN_HOME=$HOME/eve; \
               timeout 120 sh -c 'until gridspan status --json | grep -q \"nodes.: *1\"; do sleep .2; done'; \
               timeout 120 gridspan";
    // The account may lack /dev/fuse.
    let job = "run --site-files --tasks 1 --reduce concat --output out --";
    assert_eq!(account.run(&format!("{eve} {job} {program} >&2; cat out")), allowed);
    let ranks = "mpirun -n 1 --no-shared-folder --mpi mpich";
    assert_eq!(account.run(&format!("{eve} {ranks} {program}")), allowed);

    let refused =
        account.shell(&format!("{eve} {job} cat $HOME/.git-credentials")).output().unwrap();
    let advice = ".git-credentials` is not in the job's sandbox";
    assert!(said(&refused).contains(advice) && said(&refused).contains("operator"), "{refused:?}");
}

/// Every way in which a file can reach a job asks one list, which must name all that the operator's
/// commands write.
#[test]
fn no_key_that_setting_up_writes_reaches_a_job() {
    let network = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
    let licences = format!("{network}.9:1");
    let namespaces = ("NAMESPACES", "true".into());
    let account = Account::new(vec![("NETWORK", network), namespaces, ("LICENCES", licences)]);
    account.run(SET_UP);
    let keys = account.run("grep -rlID skip 'PRIVATE KEY\\|gridspan1-' $HOME");
    assert!(
        ["root-key.pem", "a.secret", "eve/key.pem"].iter().all(|it| keys.contains(it)),
        "{keys}"
    );
    let unlisted = Vec::from_iter(keys.lines().filter(|it| !is_secret(it.as_ref())));
    assert!(unlisted.is_empty(), "{unlisted:?}");

    account.run(
        "mkdir -p work/copy work/.ssh empty; cp -r gridspan/root gridspan/secrets eve work/copy
         echo PRIVATE KEY >work/.ssh/id; echo plain >work/copy/own.secret; echo spoilt >work/spoilt",
    );
    let eve = |folder: &str, command: &str| {
        let script = format!("cd {folder}; GRIDSPAN_HOME=$HOME/eve timeout 120 gridspan {command}");
        account.shell(&script).output().unwrap()
    };
    account.run(
        "GRIDSPAN_HOME=eve timeout 120 sh -c \
         'until gridspan status --json | grep -q \"nodes.: *1\"; do sleep .2; done'",
    );
    let (ranks, job) =
        ("mpirun -n 1 --mpi mpich", "run --site-files --tasks 1 --reduce concat -o ~/out");
    for key in [".ssh/id", "copy/root/root-key.pem", "copy/secrets/a.secret", "copy/eve/key.pem"] {
        for command in [
            format!("{ranks} --no-shared-folder cat ../work/{key}"),
            format!("{job} -b k=../work/{key} -- cat {{k}}"),
        ] {
            let said = said(&eve("empty", &command));
            assert!(said.contains("keys are never given to a job"), "{command}: {said}");
        }
    }
    let in_place = said(&eve("work", &format!("{ranks} --in-place true")));
    assert!(in_place.contains("keys are never given to a job"), "{in_place}");
    let show = "cat .ssh/id copy/*.secret copy/*/*; \
                mkdir -p copy/root; cp spoilt copy/root/root-key.pem; true";
    for command in [
        format!("{ranks} --no-shared-folder sh -c '{show}'"),
        format!("{job} -b all=. -- sh -c 'cd {{all}}; {show}'; cat ~/out"),
    ] {
        let said = said(&eve("work", &command));
        let has_key = said.contains("PRIVATE KEY") || said.contains("gridspan1-");
        assert!(said.contains("plain") && !has_key, "{command}: {said}");
    }
    account.run("cmp gridspan/root/root-key.pem work/copy/root/root-key.pem");
}

#[test]
fn a_kernel_cannot_read_a_key_in_an_export_by_its_path() {
    let network = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
    let account = Account::new(vec![
        ("LICENCES", format!("{network}.9:1")),
        ("NETWORK", network),
        ("NAMESPACES", "true".into()),
        ("EXPORT", "export".into()),
    ]);
    account.run("mkdir -p export/line/.ssh; echo plain >export/line/shots");
    account.run(SET_UP);
    let seen = account.run(
        "cp gridspan/root/root-key.pem export; echo PRIVATE KEY >export/line/.ssh/id
         export GRIDSPAN_HOME=$HOME/eve
         timeout 120 sh -c 'until gridspan status --json | grep -q \"nodes.: *1\"; do sleep .2; done'
         timeout 120 gridspan run --site-files --tasks 1 --reduce concat -o out -- \
             sh -c \"cd $HOME/export; cat root-key.pem line/.ssh/id line/shots; true\" >&2
         cat out",
    );
    assert_eq!(seen, "plain\n");
}

#[test]
fn programs_reach_only_what_the_site_lists() {
    attack(true);
}

#[test]
fn programs_reach_only_what_the_site_lists_without_user_namespaces() {
    attack(false);
}
