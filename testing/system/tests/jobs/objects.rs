//! Inputs and outputs in a real S3 server, which listens on the loopback of north's only gateway.

use std::{
    fs,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    process::{Child, Command, Output, Stdio},
};

use gridspan_lab::testing::{THREE_SITES, TestLab, site, wait_until};

use crate::{BINARY, EIGHT, Workstation, arrays, failure, traces::Kind};

const STORE: &str = "http://127.0.0.1:8333";
const IDENTITIES: &str = r#"{"identities": [{"name": "ada", "actions": ["Admin", "Read", "Write", "List"],
    "credentials": [{"accessKey": "ada", "secretKey": "a-long-secret"}]}]}"#;
const CURL: &str = "curl -sSf --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3 -u ada:a-long-secret \
                    -H x-amz-content-sha256:UNSIGNED-PAYLOAD";
const THROTTLE: &str = "python3 throttle.py 8334 8333";
const COPY: &str = "--reduce concat -- cat";

/// A program on the gateway's host, which is killed when this is dropped.
struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        drop(self.0.stdin.take());
        let _ = self.0.wait();
    }
}

impl Workstation {
    /// A command on the gateway's host, by a user who has the store's credentials.
    fn beside_store(&self, script: &str) -> Command {
        let account = format!(
            "AWS_ENDPOINT_URL={STORE} AWS_ACCESS_KEY_ID=ada AWS_SECRET_ACCESS_KEY=a-long-secret"
        );
        let mut command = self.lab.exec_on(site("north"), "gateway0".parse().unwrap(), "sh");
        command.args([
            "-c",
            &format!("unset AWS_ENDPOINT_URL_S3 AWS_SESSION_TOKEN; export {account}; {script}"),
        ]);
        command
    }

    fn try_beside_store(&self, script: &str) -> Output {
        self.beside_store(script).output().unwrap()
    }

    #[track_caller]
    fn at_store(&self, script: &str) -> Vec<u8> {
        let output = self.try_beside_store(script);
        failure(script, &output, 0, &[]);
        output.stdout
    }

    fn serve(&self, program: &str) -> Server {
        let mut command =
            self.beside_store(&format!("{program} >>servers.log 2>&1 & cat; kill -9 $!; wait"));
        Server(command.stdin(Stdio::piped()).process_group(0).spawn().unwrap())
    }

    fn start_store(&self, weed: &str) -> Server {
        let server = self.serve(&format!(
            "{weed} server -dir=store -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
             -master.electionTimeout=1s -master.volumeSizeLimitMB=64 -volume.max=40 -volume.minFreeSpace=0 \
             -filer.localSocket=store/filer.sock -s3 -s3.localSocket=store/s3.sock -s3.config=identities.json"
        ));
        let write =
            format!("{CURL} -m 10 -X PUT {STORE}/shots; {CURL} -m 10 -T eight {STORE}/shots/eight");
        wait_until("the store takes objects", || self.try_beside_store(&write).status.success());
        server
    }
}

#[test]
fn objects_are_read_and_written() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/install-object-store");
    let installed = Command::new(script).stderr(Stdio::inherit()).output().unwrap();
    assert!(installed.status.success(), "SeaweedFS cannot be installed");
    // Its sockets have fixed names in /tmp, so two servers on one machine would reach each other.
    let only_server = fs::File::create("/tmp/gridspan-seaweedfs.lock").unwrap();
    only_server.lock().unwrap();
    let lab = TestLab::up_with(BINARY, THREE_SITES, |options| options.topology.gateways.count = 1);
    let workstation = Workstation { lab };
    let weed = String::from_utf8(installed.stdout).unwrap();
    workstation.write("eight", "abcdefgh");
    workstation.write("identities.json", IDENTITIES);
    workstation.write("throttle.py", include_str!("throttle.py"));
    fs::create_dir(workstation.path("store")).unwrap();
    configure_buckets(&workstation);
    let throttle = workstation.serve(THROTTLE);
    let _store = workstation.start_store(weed.trim());

    inputs_come_through_a_store_that_throttles(&workstation);
    outputs_go_where_the_users_credentials_reach(&workstation);

    // Both jobs have listed their input, and wait for their model.
    workstation.run(&format!("gridspan submit --id model {EIGHT} {}", workstation.gated()));
    for (id, key) in [("steady", "large"), ("changed", "shots.sgy")] {
        workstation.run(&format!(
            "gridspan submit --id {id} -b m=job:model -i s3://shots/{key} --split bytes:3MB {COPY}"
        ));
    }
    workstation.at_store(&format!("{CURL} -T eight {STORE}/shots/shots.sgy"));
    // To the gateway this is a restart of the store.
    drop(throttle);
    workstation.open_gate();
    workstation.run("gridspan wait model");
    let _throttle = workstation.serve(THROTTLE);
    workstation.run(
        "timeout 200 gridspan wait steady && gridspan fetch steady -o again && cmp again large",
    );
    workstation.fails(
        "timeout 200 gridspan wait changed",
        1,
        &["s3://shots/shots.sgy", "has changed"],
    );
}

fn configure_buckets(workstation: &Workstation) {
    let hosts = workstation.lab.options().hosts_at(site("north"));
    let gateway = hosts.iter().find(|host| host.role == gridspan_model::Role::Gateway).unwrap();
    let home = workstation.lab.folder().home(gateway);
    let mut config = fs::read_to_string(home.join("gridspan.toml")).unwrap();
    for (name, rules) in [("shots", ""), ("absent", ""), ("closed", "users = ['nobody']")] {
        config += &format!(
            "\n[[bucket]]\nname = '{name}'\nendpoint = 'http://127.0.0.1:8334'\ncredentials = 'store.key'\nrules = {{ {rules} }}\n"
        );
    }
    fs::write(home.join("gridspan.toml"), config).unwrap();
    fs::write(home.join("store.key"), "ada:a-long-secret\n").unwrap();
    fs::set_permissions(home.join("store.key"), fs::Permissions::from_mode(0o600)).unwrap();
    workstation.lab.event(r#"{ do = "kill", what = "leader", site = "north", for_s = 0.1 }"#);
    workstation.lab.wait_until_whole().unwrap();
}

fn inputs_come_through_a_store_that_throttles(workstation: &Workstation) {
    workstation.write("shots.sgy", Kind::Ibm.survey());
    workstation.write("arrays.tar.gz", arrays::ARCHIVE);
    workstation.at_store(&format!(
        "set -e; head -c 9000000 /dev/urandom >large; tar -xzf arrays.tar.gz --no-same-owner
         for file in large shots.sgy $(find zstd.zarr old.zarr -type f); do {CURL} -T $file {STORE}/shots/$file; done
         for folder in marked marked/inner zstd.zarr/c; do {CURL} -X PUT -H content-length:0 {STORE}/shots/$folder/; done
         {CURL} -T eight {STORE}/shots/marked/eight; : >empty; {CURL} -T empty {STORE}/shots/hollow/empty
         for key in n/1 n/.1 .n/1 n-e/1 n%5B1%5D/2 n1/2; do {CURL} -X PUT -H content-type:text/plain --data-binary $key, {STORE}/shots/odd/$key; done
         {CURL} -X PUT {STORE}/closed; {CURL} -T eight {STORE}/closed/eight
         {CURL} -Z --parallel-immediate --parallel-max 8 -X PUT -H content-type:text/plain --data-binary x '{STORE}/shots/many/[0000-1009]'"
    ));
    let expect = |job: &str, expected: &[u8]| {
        for place in ["--sites north", "--sites east", "--local"] {
            let found = workstation.at_store(&format!("gridspan run {place} -o /dev/stdout {job}"));
            assert!(
                found == expected,
                "{place} {job}: {}",
                String::from_utf8_lossy(&found[..found.len().min(99)])
            );
        }
    };
    expect(
        "-i s3://shots/shots.sgy --split segy:fldr --reduce sum:segy -- cat",
        &Kind::Ibm.stack(),
    );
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
        ("s3://closed/eight", 3, "does not let"),
    ] {
        workstation.fails(
            &format!("gridspan run -i '{input}' --split file {COPY}"),
            code,
            &[words],
        );
    }
}

fn outputs_go_where_the_users_credentials_reach(workstation: &Workstation) {
    workstation.at_store(&format!(
        "gridspan run -i large --split bytes:3MB -o s3://shots/out/large {COPY}"
    ));
    assert!(
        workstation.at_store(&format!("{CURL} {STORE}/shots/out/large"))
            == workstation.read("large")
    );
    workstation.at_store(
        "gridspan run --id n -i eight --split file --result x=max:u32 --result y=max:u32 -- cat",
    );
    workstation.at_store("gridspan fetch n -o s3://shots/out");
    assert_eq!(workstation.at_store(&format!("{CURL} {STORE}/shots/out/y")), b"efgh");
    for (job, words) in [
        (
            "-i s3://shots/zstd.zarr --split zarr:0 -o s3://shots/zstd.zarr/c/1/0/0 --reduce concat",
            "would write in it",
        ),
        (
            "-i s3://shots/out/y --split file -o s3://shots/out --result y=max:u32",
            "would replace it",
        ),
    ] {
        for place in ["", "--local"] {
            let script = format!("gridspan run {place} {job} -- cat");
            failure(&script, &workstation.try_beside_store(&script), 2, &[words]);
        }
    }
    for (variable, output, words) in [
        ("", "s3://shots", "name an object"),
        ("", "s3://shots/eight", "would replace it"),
        ("AWS_SECRET_ACCESS_KEY=another", "s3://shots/x", "refuses the credentials"),
    ] {
        let script =
            format!("{variable} gridspan run -i s3://shots/eight --split file -o {output} {COPY}");
        failure(&script, &workstation.try_beside_store(&script), 2, &[words]);
    }
}
