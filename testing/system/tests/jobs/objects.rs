//! Inputs and outputs in a real S3 server. It listens on the loopback of north's host for users, and the
//! gateways reach it through `store_relay.py`, on the lab's own network.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    process::{Child, Command, Output, Stdio},
};

use gridspan_lab::testing::{site, wait_until};
use gridspan_model::Role;

use crate::{EIGHT, Workstation, arrays, failure, traces::Kind};

const GUIDE: &str = include_str!("../../../../docs/guide/object-stores.md");
const STORE: &str = "http://127.0.0.1:8333";
const IDENTITIES: &str = r#"{"identities": [{"name": "ada", "actions": ["Admin", "Read", "Write", "List"],
    "credentials": [{"accessKey": "ada", "secretKey": "a-long-secret"}]}]}"#;
/// A store may answer 500 to any request, and a client then asks again.
const CURL: &str = "curl -sSf --retry 5 --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3 -u ada:a-long-secret \
                    -H x-amz-content-sha256:UNSIGNED-PAYLOAD";
const COPY: &str = "--reduce concat -- cat";

/// A program on the users' host, which is killed when this is dropped.
struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        drop(self.0.stdin.take());
        let _ = self.0.wait();
    }
}

impl Workstation {
    /// A command by a user who has the store's credentials.
    fn beside_store(&self, script: &str) -> Command {
        let account = format!(
            "AWS_ENDPOINT_URL={STORE} AWS_ACCESS_KEY_ID=ada AWS_SECRET_ACCESS_KEY=a-long-secret"
        );
        let others = "AWS_ENDPOINT_URL_S3 AWS_SESSION_TOKEN AWS_REGION AWS_DEFAULT_REGION";
        self.lab.shell("north", &format!("unset {others}; export {account}; {script}"))
    }

    fn try_beside_store(&self, script: &str) -> Output {
        self.beside_store(script).output().unwrap()
    }

    #[track_caller]
    fn at_store(&self, script: &str) -> Vec<u8> {
        let output = self.try_beside_store(script);
        let log = String::from_utf8_lossy(&self.read("servers.log")).into_owned();
        let errors = Vec::from_iter(log.lines().filter(|line| line.starts_with(['E', 'W'])));
        assert!(output.status.success(), "`{script}`: {output:?}\nThe store's errors: {errors:#?}");
        output.stdout
    }

    fn serve(&self, program: &str) -> Server {
        let mut command =
            self.beside_store(&format!("{program} >>servers.log 2>&1 & cat; kill -9 $!; wait"));
        Server(command.stdin(Stdio::piped()).process_group(0).spawn().unwrap())
    }

    fn start_store(&self, weed: &str) -> Server {
        fs::create_dir(self.path("store")).unwrap();
        // It names sockets in /tmp after these ports, by which two servers would reach each other.
        let first_port = 10_000 + std::process::id() % 2000 * 4;
        let parts = ["master", "volume", "filer", "s3"].into_iter().zip(first_port..);
        let ports = String::from_iter(
            parts.clone().map(|(part, port)| format!(" -{part}.port.grpc={port}")),
        );
        let sockets = String::from_iter(
            parts.map(|(part, port)| format!(" /tmp/seaweedfs-{part}-grpc-{port}.sock")),
        );
        let program = format!(
            "{weed} server -dir=store -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false {ports} \
             -master.electionTimeout=1s -master.volumeSizeLimitMB=64 -volume.max=40 -volume.minFreeSpace=0 \
             -filer.localSocket=store/filer.sock -s3 -s3.localSocket=store/s3.sock -s3.config=identities.json"
        );
        let server = self.serve(&format!("trap 'rm -f {sockets}' EXIT; {program}"));
        let write =
            format!("{CURL} -m 10 -X PUT {STORE}/shots; {CURL} -m 10 -T eight {STORE}/shots/eight");
        wait_until("the store takes objects", || self.try_beside_store(&write).status.success());
        server
    }

    fn relay_address(&self) -> String {
        self.lab.options().host(site("north"), None).unwrap().address.to_string()
    }

    fn start_relay(&self) -> Server {
        self.serve(&format!("python3 store_relay.py {} 8334 8333", self.relay_address()))
    }

    /// How many bytes the gateways have read of the objects whose paths begin so, and how many gateways have.
    fn served(&self, prefix: &str) -> (usize, usize) {
        let log = String::from_utf8(self.read("served")).unwrap();
        let lines = log.lines().map(|line| Vec::from_iter(line.split(' ')));
        let answers = Vec::from_iter(lines.filter(|words| words[1].starts_with(prefix)));
        let bytes = answers.iter().map(|words| words[2].parse::<usize>().unwrap()).sum();
        (bytes, BTreeSet::from_iter(answers.iter().map(|words| words[0])).len())
    }
}

/// The guide's first block in this language.
fn from_guide(language: &str) -> &'static str {
    GUIDE.split_once(&format!("```{language}\n")).unwrap().1.split_once("```").unwrap().0
}

#[test]
fn objects_are_read_and_written() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/install-object-store");
    let installed = Command::new(script).stderr(Stdio::inherit()).output().unwrap();
    assert!(installed.status.success(), "SeaweedFS cannot be installed");
    let weed = String::from_utf8(installed.stdout).unwrap();
    let workstation = Workstation::new();
    workstation.write("identities.json", IDENTITIES);
    workstation.write("store_relay.py", include_str!("store_relay.py"));
    let relay = workstation.start_relay();
    let _store = workstation.start_store(weed.trim());
    configure_buckets(&workstation);
    fill_store(&workstation);

    the_guides_recipe_runs_and_each_byte_is_read_once(&workstation);
    inputs_come_through_a_store_that_throttles(&workstation);
    results_go_to_the_store_and_replace_nothing(&workstation);
    of_two_uploads_under_one_name_the_later_fails(&workstation);
    a_job_reads_one_version_and_outlasts_a_restart(&workstation, relay);
}

fn configure_buckets(workstation: &Workstation) {
    let endpoint = format!("http://{}:8334", workstation.relay_address());
    let table = from_guide("toml").replace("https://s3.example.org", &endpoint);
    let closed =
        table.replace("shots", "closed").replace("rules = {", "rules = { users = ['nobody'],");
    let tables = [table.replace("shots", "absent"), closed, table].join("\n");
    let hosts = workstation.lab.options().hosts_at(site("north"));
    for gateway in hosts.iter().filter(|host| host.role == Role::Gateway) {
        let home = workstation.lab.folder().home(gateway);
        let config = fs::read_to_string(home.join("gridspan.toml")).unwrap();
        fs::write(home.join("gridspan.toml"), format!("{config}\n{tables}")).unwrap();
        fs::write(home.join("store.key"), "ada:a-long-secret\n").unwrap();
        fs::set_permissions(home.join("store.key"), fs::Permissions::from_mode(0o600)).unwrap();
    }
    workstation.lab.event(r#"{ do = "kill", what = "site", site = "north", for_s = 0.1 }"#);
    workstation.lab.wait_until_whole().unwrap();
}

fn fill_store(workstation: &Workstation) {
    workstation.write("line-1.sgy", Kind::Ibm.survey());
    workstation.write("arrays.tar.gz", arrays::ARCHIVE);
    workstation.at_store(&format!(
        "set -e; head -c 9000000 /dev/urandom >large; tar -xzf arrays.tar.gz --no-same-owner
         for file in large line-1.sgy $(find zstd.zarr old.zarr cube.mdio -type f); do {CURL} -T $file {STORE}/shots/$file; done
         for folder in marked marked/inner zstd.zarr/c; do {CURL} -X PUT -H content-length:0 {STORE}/shots/$folder/; done
         {CURL} -T eight {STORE}/shots/marked/eight; : >empty; {CURL} -T empty {STORE}/shots/hollow/empty
         for key in n/1 n/.1 .n/1 n-e/1 n%5B1%5D/2 n1/2; do {CURL} -X PUT -H content-type:text/plain --data-binary $key, {STORE}/shots/odd/$key; done
         {CURL} -X PUT {STORE}/closed; {CURL} -T eight {STORE}/closed/eight
         {CURL} -Z --parallel-immediate --parallel-max 8 -X PUT -H content-type:text/plain --data-binary x '{STORE}/shots/many/[0000-1009]'"
    ));
}

fn the_guides_recipe_runs_and_each_byte_is_read_once(workstation: &Workstation) {
    workstation.run(&format!("set -e; {}", from_guide("sh")));
    assert!(workstation.read("stack.sgy") == Kind::Ibm.stack());
    assert_eq!(workstation.read("boxes.txt"), b"0:8,0:5,0:4\n8:16,0:5,0:4\n16:23,0:5,0:4\n");
    assert_eq!(workstation.served("/shots/line-1.sgy").0, Kind::Ibm.survey().len());

    workstation.run(&format!(
        "gridspan run --sites east -i s3://shots/large --split bytes:100kB -o copy {COPY}"
    ));
    assert!(workstation.read("copy") == workstation.read("large"));
    assert_eq!(workstation.served("/shots/large").1, 2, "both gateways read");
}

fn inputs_come_through_a_store_that_throttles(workstation: &Workstation) {
    let expect = |job: &str, expected: &[u8]| {
        for place in ["--sites east", "--local"] {
            let found = workstation.at_store(&format!("gridspan run {place} -o /dev/stdout {job}"));
            assert!(
                found == expected,
                "{place} {job}: {}",
                String::from_utf8_lossy(&found[..found.len().min(99)])
            );
        }
    };
    expect(&format!("-i s3://shots/zstd.zarr --split zarr:0 {COPY}"), &arrays::cells());
    expect(&format!("-i 's3://shots/marked/*' --split file {COPY}"), b"abcdefgh");
    expect(&format!("-i s3://shots/old.zarr --split zarr:0 {COPY}"), &arrays::cells());
    expect(&format!("-i 's3://shots/odd/*/*1' --split file {COPY}"), b"n/1,n-e/1,");
    for name in ["2", "*"] {
        expect(&format!("-i 's3://shots/odd/n[1]/{name}' --split file {COPY}"), b"n%5B1%5D/2,");
    }
    // A page of a listing has a thousand keys.
    let names = "-b m=s3://shots/eight --split file --reduce concat -- sh -c 'echo $GRIDSPAN_FILE $(cat - {m})'";
    expect(&format!("-i 's3://shots/many/?009' {names}"), b"0009 xabcdefgh\n1009 xabcdefgh\n");
    let from_afar = "gridspan run --sites north -i north:s3://shots/eight --split file --reduce concat -o /dev/stdout -- env";
    assert!(!workstation.lab.run("west", from_afar).contains("a-long-secret"));

    for (input, code, words) in [
        ("s3://absent/x", 2, "the store has no such bucket"),
        ("s3://unlisted/x", 2, "the site has no such bucket"),
        ("s3://shots/none", 2, "no such file"),
        ("s3://shots/*.su", 2, "no file matches"),
        ("s3://shots/hollow/*", 2, "it is empty"),
        ("s3://shots/zstd.zarr/c/*/0/0", 2, "--input s3://shots/zstd.zarr --split zarr:"),
        ("s3://closed/eight", 3, "does not let"),
    ] {
        workstation.fails(
            &format!("gridspan run -i '{input}' --split file {COPY}"),
            code,
            &[words],
        );
    }
}

fn a_job_reads_one_version_and_outlasts_a_restart(workstation: &Workstation, relay: Server) {
    // These jobs have listed their input, and wait for their model.
    workstation.run(&format!("gridspan submit --id model {EIGHT} {}", workstation.gated()));
    let inputs = [
        ("steady", "large --split bytes:3MB"),
        ("changed", "marked/eight --split file"),
        ("holed", "old.zarr --split zarr:0"),
    ];
    for (id, input) in inputs {
        workstation
            .run(&format!("gridspan submit --id {id} -b m=job:model -i s3://shots/{input} {COPY}"));
    }
    workstation.at_store(&format!(
        "set -e; printf ABCDEFGH >other; {CURL} -T other {STORE}/shots/marked/eight; {CURL} -X DELETE {STORE}/shots/old.zarr/4.1.0"
    ));
    // To the gateways this is a restart of the store.
    drop(relay);
    workstation.open_gate();
    workstation.run("gridspan wait model");
    let _relay = workstation.start_relay();
    workstation.run(
        "timeout 200 gridspan wait steady && gridspan fetch steady -o again && cmp again large",
    );
    for (id, path) in [("changed", "s3://shots/marked/eight"), ("holed", "s3://shots/old.zarr")] {
        workstation.fails(&format!("timeout 200 gridspan wait {id}"), 1, &[path, "has changed"]);
    }
}

fn results_go_to_the_store_and_replace_nothing(workstation: &Workstation) {
    // It has two parts as an object, and two blocks as an array.
    let job = "--id cells -i large --split file --reduce max:u32 --shape 9x250000";
    workstation.at_store(&format!(
        "set -e; gridspan run {job} -o s3://shots/out/a.npy -- cat; gridspan run {job} -o s3://shots/out/a.npy -- cat
         gridspan fetch cells -o a.npy; {CURL} {STORE}/shots/out/a.npy | cmp - a.npy; tail -c 9000000 a.npy | cmp - large
         for again in 1 2; do gridspan fetch cells -o s3://shots/out/a.zarr; done
         gridspan run -i s3://shots/out/a.zarr --split zarr:0 -o back {COPY}; cmp back large
         gridspan run --id two -i eight --split file --result x=max:u32 --result y=max:u32 -o s3://shots/out -- cat"
    ));
    assert_eq!(workstation.at_store(&format!("{CURL} {STORE}/shots/out/y")), b"efgh");
    let other = "gridspan run -i eight --split file --reduce max:u32 --shape 2";
    for (script, words) in [
        (format!("{other} -o s3://shots/out/a.npy -- cat"), "replaces nothing"),
        (format!("{other} -o s3://shots/out/a.zarr -- cat"), "replaces nothing"),
        (format!("{other} -o s3://shots -- cat"), "name an object"),
        (
            format!("AWS_SECRET_ACCESS_KEY=another {other} -o s3://shots/x -- cat"),
            "refuses the credentials",
        ),
        (format!("AWS_ACCESS_KEY_ID= {other} -o s3://shots/x -- cat"), "set AWS_ACCESS_KEY_ID"),
        ("gridspan fetch two --result x -o s3://shots/out/y".into(), "replaces nothing"),
        ("gridspan fetch two -o s3://shots/out/a.zarr".into(), "replaces nothing"),
        (
            format!(
                "gridspan run -i s3://shots/zstd.zarr --split zarr:0 -o s3://shots/zstd.zarr/c/1/0/0 {COPY}"
            ),
            "would write in it",
        ),
    ] {
        let ran = workstation.try_beside_store(&script);
        assert!(!ran.status.success(), "`{script}` has succeeded");
        failure(&script, &ran, ran.status.code().unwrap(), &[words]);
    }
    workstation.at_store(&format!("{CURL} {STORE}/shots/out/a.npy | cmp - a.npy"));
}

/// A local job opens its output before its kernel runs, and this kernel waits until the name has been taken.
fn of_two_uploads_under_one_name_the_later_fails(workstation: &Workstation) {
    let [started, taken] =
        ["started", "taken"].map(|name| workstation.outside(name).display().to_string());
    for input in ["eight", "large"] {
        let script = format!(
            "rm -f {started} {taken}; mkfifo {started} {taken}
             (cat {started}; {CURL} -T identities.json {STORE}/shots/raced/{input}; echo >{taken}) &
             gridspan run --local -i {input} --split file -o s3://shots/raced/{input} --reduce concat \
                 -- sh -c 'echo >{started}; read _ <{taken}; cat'"
        );
        let ran = workstation.try_beside_store(&script);
        assert!(
            !ran.status.success()
                && String::from_utf8_lossy(&ran.stderr).contains("replaces nothing"),
            "{ran:?}"
        );
        workstation
            .at_store(&format!("{CURL} {STORE}/shots/raced/{input} | cmp - identities.json"));
    }
    let unfinished = workstation.at_store(&format!("{CURL} '{STORE}/shots?uploads='"));
    assert!(!String::from_utf8_lossy(&unfinished).contains("<UploadId>"));
}
