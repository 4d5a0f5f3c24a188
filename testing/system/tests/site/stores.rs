//! Results that are larger than any host's disk, on store hosts that fail.

mod operators;
mod rot;
mod sealing;

use std::fs;

use gridspan_lab::testing::{TestLab, site, wait_until};

use crate::noise;

const SITES: [&str; 3] = ["north", "east", "west"];

const TOPOLOGY: &str = r#"
site = [
  { name = "north", nodes = 2, replicas = 1 },
  { name = "east",  nodes = 2, replicas = 1 },
  { name = "west",  nodes = 2, replicas = 1 },
]
link = [
  { between = ["north", "east"], mbit = 400, rtt_ms = 4 },
  { between = ["north", "west"], mbit = 400, rtt_ms = 4 },
  { between = ["east", "west"],  mbit = 400, rtt_ms = 4 },
]
"#;

const DISK_MIB: u32 = 64;
const STORES: usize = 4;
const CHUNKS: usize = 23;
const CHUNK_BYTES: usize = 3_000_000;

struct Consortium {
    lab: TestLab,
    result: Vec<u8>,
}

impl Consortium {
    /// `north` exports the result as `plain`, and as `windows` with one for each chunk.
    fn new() -> Self {
        const { assert!(CHUNKS * CHUNK_BYTES > (DISK_MIB as usize) << 20) };
        Self::with(STORES, CHUNKS)
    }

    /// With so many store hosts at each site, all of whose replicas have the small result `night`.
    fn with_a_result(stores: usize) -> Self {
        let consortium = Self::with(stores, 2);
        consortium.submit(&format!("--input plain --split bytes:{CHUNK_BYTES} --reduce concat"), 2);
        consortium.wait();
        consortium.operate("north", "upgrade wait");
        consortium
    }

    fn with(stores: usize, chunks: usize) -> Self {
        Self::on_topology(TOPOLOGY, stores, chunks)
    }

    fn on_topology(topology: &str, stores: usize, chunks: usize) -> Self {
        Self::adjusted(topology, stores, chunks, |_| {})
    }

    fn adjusted(
        topology: &str,
        stores: usize,
        chunks: usize,
        adjust: impl FnOnce(&mut gridspan_lab::Options),
    ) -> Self {
        let lab = TestLab::up_with(env!("GRIDSPAN_PROGRAM"), topology, |options| {
            options.disk_mib = Some(DISK_MIB);
            options.stores = Some(stores as u32);
            adjust(options);
        });
        let result = noise(chunks * CHUNK_BYTES);
        let cells = CHUNK_BYTES as u64 / 4;
        let window = |(chunk, number): (&[u8], u64)| {
            [&(number * cells).to_le_bytes(), &cells.to_le_bytes(), chunk].concat()
        };
        let windows = Vec::from_iter(result.chunks(CHUNK_BYTES).zip(0..).map(window));
        fs::write(lab.dir(site("north")).join("windows"), windows.concat()).unwrap();
        fs::write(lab.dir(site("north")).join("plain"), &result).unwrap();
        let joined = || lab.logged("a store host has joined").len();
        wait_until("the store hosts have joined", || joined() >= SITES.len() * stores);
        Self { lab, result }
    }

    fn submit_cells(&self) {
        let input = format!("--input windows --split bytes:{}", CHUNK_BYTES + 16);
        self.submit(
            &format!("{input} --reduce sum:u32 --windows --cells {}", self.result.len() / 4),
            CHUNKS - 1,
        );
    }

    /// The chunks from `held` on wait for the gate.
    fn submit(&self, job: &str, held: usize) {
        let gate = self.lab.shared().join("gate").display().to_string();
        let wait = format!("until [ $GRIDSPAN_CHUNK -lt {held} -o -e {gate} ]; do sleep .1; done");
        self.lab.run("north", &format!("gridspan submit --id night {job} -- sh -c '{wait}; cat'"));
    }

    /// Cancels the job `stopped` with one of its two chunks saved on every replica, and returns its preview.
    fn stop_a_job(&self) -> Vec<u8> {
        let kernel =
            "while [ $GRIDSPAN_CHUNK = 1 ]; do sleep .1; done; head -c 6000000 /dev/urandom";
        let job = "--tasks 2 --reduce sum:u64 --cells 750000";
        self.lab.run("north", &format!("gridspan submit --id stopped {job} -- sh -c '{kernel}'"));
        let count = |field: &str| {
            let status = self.lab.attempt("north", "gridspan status stopped --json").stdout;
            serde_json::from_slice::<serde_json::Value>(&status).unwrap()[field].as_u64()
        };
        wait_until("a chunk is computed", || count("computed") == Some(1));
        self.lab.run("north", "gridspan cancel stopped");
        wait_until("the chunk is kept", || self.preview().iter().any(|&byte| byte != 0));
        self.operate("north", "upgrade wait");
        self.preview()
    }

    fn preview(&self) -> Vec<u8> {
        self.lab.attempt("north", "rm -f kept; gridspan fetch stopped --partial -o kept");
        fs::read(self.lab.dir(site("north")).join("kept")).unwrap_or_default()
    }

    fn open_gate(&self) {
        fs::write(self.lab.shared().join("gate"), "").unwrap();
    }

    /// Waits until some store host has a file of over a megabyte in this folder.
    fn host_with(&self, folder: &str) -> (&'static str, String) {
        let find = format!("find {folder} -type f -size +1M; true");
        let mut found = None;
        wait_until(&format!("a store host has {folder}"), || {
            let mut hosts =
                SITES.iter().flat_map(|&at| (0..STORES).map(move |n| (at, format!("store{n}"))));
            found = hosts.find(|(at, host)| !self.on(at, host, &find).is_empty());
            found.is_some()
        });
        found.unwrap()
    }

    fn wait(&self) {
        self.lab.run("north", "timeout 300 gridspan wait night || ! gridspan status night");
    }

    #[track_caller]
    fn fetch(&self, at: &str) {
        self.lab.run(at, "gridspan fetch night -o fetched");
        let path = self.lab.dir(site(at)).join("fetched");
        assert!(fs::read(&path).unwrap() == self.result, "other bytes came to {at}");
        fs::remove_file(path).unwrap();
    }

    /// Runs a script on the host, in its daemon's data folder. `$daemon` is that one's process.
    fn on(&self, at: &str, host: &str, script: &str) -> String {
        let host = self.lab.options().host(site(at), host.parse().ok()).unwrap();
        let data = self.lab.folder().disk(&host).join(host.name.as_str());
        let daemon = "daemon=$(grep -lx gridspan /proc/[0-9]*/comm | cut -d/ -f3)";
        let mut shell = self.lab.exec_on(host.site, host.name, "sh");
        shell.args(["-c", &format!("cd $0 || exit; {daemon}; {script}")]).arg(data);
        let output = shell.output().unwrap();
        assert!(output.status.success(), "`{script}`: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Runs a command of the site's operator.
    fn operate(&self, at: &str, command: &str) -> String {
        let gateway = self.lab.options().host(site(at), "gateway0".parse().ok()).unwrap();
        let home = self.lab.folder().home(&gateway);
        self.on(at, "gateway0", &format!("GRIDSPAN_HOME={} gridspan {command}", home.display()))
    }

    /// The lab starts the daemon again.
    fn lose_disk(&self, at: &str, host: &str) {
        self.on(at, host, "kill -STOP $daemon; until rm -rf ./*; do :; done; kill -KILL $daemon");
    }

    /// Leaves the site's log host room for its log, but for no result.
    fn fill_disk(&self, at: &str) {
        let bytes = "$(($(df -B1 --output=avail . | tail -1) - 3000000))";
        self.on(at, "replica0", &format!("fallocate -l {bytes} filler"));
    }

    fn freeze_stores(&self, at: &str) {
        for number in 0..STORES {
            self.on(at, &format!("store{number}"), "kill -STOP $daemon");
        }
    }

    /// How many bytes each of the site's store hosts has in shares that are labelled.
    fn shares(&self, at: &str) -> Vec<usize> {
        let count = "cd shares && ls ../labels | xargs -r stat -c %b; true";
        let bytes = |number| {
            let blocks = self.on(at, &format!("store{number}"), count);
            blocks.lines().map(|blocks| 512 * blocks.parse::<usize>().unwrap()).sum()
        };
        (0..self.lab.options().stores.unwrap()).map(bytes).collect()
    }

    fn wait_until_all_have_it(&self) {
        for at in SITES {
            let has_it = || self.shares(at).iter().sum::<usize>() >= self.result.len();
            wait_until(&format!("the store hosts of {at} have the result"), has_it);
        }
        wait_until("every replica says so", || {
            let status = self.lab.attempt("north", "gridspan status --json").stdout;
            let status: serde_json::Value = serde_json::from_slice(&status).unwrap_or_default();
            let replicas = status["replicas"].as_array().into_iter().flatten();
            let whole =
                replicas.filter(|one| one["has_results"] == true && one["lacking_bytes"] == 0);
            whole.count() == SITES.len()
        });
    }
}

#[test]
fn a_result_that_fits_no_host_is_saved_fetched_whole_or_in_part_and_removed() {
    let consortium = Consortium::new();
    let Consortium { lab, result } = &consortium;
    consortium
        .submit(&format!("--input plain --split bytes:{CHUNK_BYTES} --reduce concat"), CHUNKS);
    consortium.wait();
    consortium.fetch("west");
    let fetched = |options: &str| {
        lab.run("east", &format!("gridspan fetch {options} -o part"));
        fs::read(lab.dir(site("east")).join("part")).unwrap()
    };
    let ranges =
        [("7:7", 7..7), ("1048570:9000001", 1048570..9000001), ("12345:", 12345..result.len())];
    for (text, bytes) in ranges {
        assert!(fetched(&format!("night --range {text}")) == result[bytes], "{text}");
    }
    for wrong in ["--range 5:4", "--range 0:69000001", "--range 5", "--result image"] {
        let refused = lab.attempt("east", &format!("gridspan fetch night {wrong} -o part"));
        assert_eq!(refused.status.code(), Some(2), "{wrong}: {refused:?}");
    }

    let results = "--result a=sum:u32:1 --result b=sum:u32:2";
    lab.run(
        "east",
        &format!("gridspan submit --id two --tasks 1 {results} -- printf abcdefghijkl"),
    );
    lab.run("east", "gridspan wait two");
    assert_eq!(fetched("two --result b"), b"efghijkl");
    assert_eq!(fetched("two --result b --range 1:3"), b"fg");

    consortium.wait_until_all_have_it();
    lab.run("north", "gridspan remove night");
    for at in SITES {
        wait_until(&format!("{at} has removed it"), || consortium.shares(at) == [0; STORES]);
    }
    assert!(lab.crashes().unwrap().is_empty());
}

#[test]
fn a_preview_that_fits_no_host_is_fetched() {
    let mut consortium = Consortium::new();
    consortium.submit_cells();
    let count = |field: &str| {
        let status = consortium.lab.attempt("north", "gridspan status night --json").stdout;
        serde_json::from_slice::<serde_json::Value>(&status).unwrap_or_default()[field].as_u64()
    };
    wait_until("all but one are computed", || count("computed") == Some(CHUNKS as u64 - 1));
    consortium.lab.run("north", "gridspan cancel night");
    wait_until("they are kept", || count("saved") == Some(CHUNKS as u64 - 1));
    let fetched = consortium.lab.attempt("north", "gridspan fetch night --partial -o kept");
    assert_eq!(fetched.status.code(), Some(5), "{fetched:?}");
    consortium.result[(CHUNKS - 1) * CHUNK_BYTES..].fill(0);
    assert!(fs::read(consortium.lab.dir(site("north")).join("kept")).unwrap() == consortium.result);
}

#[test]
fn store_hosts_that_lose_their_disks_before_and_after_the_save_lose_no_result() {
    let consortium = Consortium::new();
    consortium.submit_cells();
    // A file of shares that has no label yet holds tiles.
    let (at, host) = consortium.host_with("shares");
    println!("{host} of {at} loses its disk");
    consortium.lose_disk(at, &host);
    consortium.open_gate();
    consortium.wait();
    consortium.fetch("north");
    consortium.wait_until_all_have_it();

    consortium.lose_disk("east", "store0");
    consortium.wait_until_all_have_it();
    consortium.operate("east", "dismiss east/store/store3");
    consortium.on("east", "store3", "rm -f labels/* shares/*");
    consortium.wait_until_all_have_it();
    // Only the copy that has just been repaired is left.
    consortium.freeze_stores("north");
    consortium.freeze_stores("west");
    consortium.fetch("west");

    let lab = &consortium.lab;
    // The client is killed as it is about to give the file its true length, with all stripes in it.
    let source = "int ftruncate64(int file, long bytes) { return raise(9); }";
    lab.run(
        "east",
        &format!("echo '{source}' | cc -shared -fPIC -include signal.h -x c -o kill.so -"),
    );
    lab.run("east", "! LD_PRELOAD=./kill.so gridspan fetch night -o fetched && [ ! -e fetched ]");
    let draft = lab.dir(site("east")).join("fetched.gridspan-part");
    // Now that no host has the result, only the draft can give it.
    consortium.freeze_stores("east");
    consortium.fetch("east");
    assert!(!draft.exists());
}
