//! The site's cache: what crosses the links again, and that no state of it changes an answer.

use std::{
    cell::Cell,
    collections::BTreeSet,
    fs::{self, File},
    path::{Path, PathBuf},
};

use gridspan_lab::testing::{site, wait_until};
use gridspan_model::Role;
use memmap2::MmapMut;
use serde_json::Value;

use crate::{World, noise};

/// `north` holds the files, and only `east` computes.
const ONE_FAR_SITE: &str = r#"
site = [
  { name = "north", nodes = 0, replicas = 1 },
  { name = "east",  nodes = 4, replicas = 1 },
  { name = "west",  nodes = 0, replicas = 1 },
]
link = [
  { between = ["north", "east"], mbit = 200, rtt_ms = 4 },
  { between = ["north", "west"], mbit = 200, rtt_ms = 4 },
  { between = ["east", "west"],  mbit = 200, rtt_ms = 4 },
]
"#;

const CHUNK_BYTES: usize = 512 << 10;
const CHUNKS: usize = 32;
const SPLIT: &str = "--split bytes:524288";
/// As many chunks.
const MODEL: usize = 16;

/// With this a kernel tells the test that it has started.
const NOTE_ATTEMPT: &str = "echo $GRIDSPAN_CHUNK >>$OUTSIDE/attempts";

struct Consortium {
    world: World,
    jobs: Cell<u32>,
}

impl Consortium {
    fn new(topology: &str, adjust: impl FnOnce(&mut gridspan_lab::Options)) -> Self {
        let world = World::with(topology, adjust);
        fs::write(world.exported("survey"), noise(CHUNKS * CHUNK_BYTES)).unwrap();
        fs::write(world.exported("model"), noise(MODEL * CHUNK_BYTES)).unwrap();
        Self { world, jobs: Cell::new(0) }
    }

    /// What `gridspan run` gives for a survey and, unless it is `/dev/null`, a model.
    fn output(&self, survey: &str, model: &str) -> String {
        let id = format!("job{}", self.jobs.replace(self.jobs.get() + 1));
        let (option, path) = match model {
            "/dev/null" => (String::new(), model),
            _ => (format!("-b m={model}"), "{m}"),
        };
        let options = format!("-i {survey} {SPLIT} {option} --reduce concat");
        self.world.submit(&id, &options, &format!("{NOTE_ATTEMPT}; cksum; cksum < {path}"));
        String::from_utf8(self.world.result(&id)).unwrap()
    }

    /// Runs a job, checks its result, and returns how many chunks' worth of different bytes crossed.
    #[track_caller]
    fn run(&self, survey: &str, model: &str) -> usize {
        let reference =
            format!("split -b {CHUNK_BYTES} --filter 'cksum; cksum < {model}' {survey}");
        self.different_chunks_crossing(|| {
            assert_eq!(self.output(survey, model), self.world.lab.run("north", &reference));
        })
    }

    #[track_caller]
    fn chunks_missed(&self, survey: &str) -> usize {
        let before = self.refetched();
        let missed = self.run(survey, "/dev/null");
        let again = self.refetched() - before;
        assert!(again <= CHUNKS / 8, "{again} chunks crossed again");
        missed
    }

    /// A chunk that is not in the cache, or not yet, may cross again: while an attempt at it runs
    /// late, or else once for each further kernel that gets it. The job's kernels must note their
    /// attempts.
    #[track_caller]
    fn different_chunks_crossing(&self, job: impl FnOnce()) -> usize {
        let refetches = || self.world.lab.logged("a chunk crosses again");
        let earlier = refetches();
        fs::write(self.world.outside("attempts"), "").unwrap();
        let (crossed, again) = self.crossings(job);
        let mut refetches = refetches();
        assert!(self.refetched() <= refetches.len(), "some have no reason: {refetches:?}");
        refetches.retain(|entry| !earlier.contains(entry) && entry["reason"] != "LateAttempt");
        let attempts = fs::read_to_string(self.world.outside("attempts")).unwrap();
        for chunk in refetches.iter().map(|entry| &entry["chunk"]) {
            let repeats = refetches.iter().filter(|entry| entry["chunk"] == *chunk).count();
            let kernels =
                attempts.lines().filter(|line| line.parse().ok() == chunk.as_u64()).count();
            assert!(repeats < kernels, "chunk {chunk} had {kernels} kernels: {refetches:?}");
        }
        crossed - again
    }

    /// How many chunks cross during the job, and how many of those had crossed before in it.
    fn crossings(&self, job: impl FnOnce()) -> (usize, usize) {
        // The two counts are read one after the other, and a last chunk may arrive in between.
        let counts = || loop {
            let (refetched, entered) = (self.refetched(), self.entered("east"));
            if refetched == self.refetched() {
                break (entered, refetched);
            }
        };
        let before = counts();
        job();
        let after = counts();
        ((after.0 - before.0) / CHUNK_BYTES, after.1 - before.1)
    }

    /// Runs a job whose first attempt at one chunk hangs, when half of the survey is cached. Each
    /// kernel runs `first` before anything else. Returns how many chunks crossed again.
    #[track_caller]
    fn hang_at_an_uncached_chunk(&self, survey: &str, first: &str) -> usize {
        let cached = Vec::from_iter(self.objects().iter().map(|object| fs::read(object).unwrap()));
        let bytes = fs::read(self.world.exported(survey)).unwrap();
        let missing = bytes.chunks(CHUNK_BYTES).find(|chunk| cached.iter().all(|it| it != chunk));
        fs::write(self.world.exported("missing"), missing.unwrap()).unwrap();
        let sum = self.world.lab.run("north", "cksum < missing");
        let kernel = format!(
            r#"{first}; [ "$(cksum)" = "{}" ] && mkdir $OUTSIDE/hung && sleep 600; echo"#,
            sum.trim()
        );
        let (crossed, again) = self.crossings(|| {
            self.world.submit("hangs", &format!("-i {survey} {SPLIT} --reduce concat"), &kernel);
            self.world.result("hangs");
        });
        assert_eq!(crossed - again, CHUNKS / 2, "{crossed} crossed, {again} of them again");
        again
    }

    fn refetched(&self) -> usize {
        self.world.lab.metric("east", "gridspan_refetched_bytes_total ") / CHUNK_BYTES
    }

    /// As the site's gateways count it, since the links also carry probes.
    fn entered(&self, at: &str) -> usize {
        self.world.lab.metric(at, "gridspan_imported_bytes_total ")
    }

    /// Once all of the site's hosts have answered in time.
    fn cache(&self, at: &str) -> Value {
        let mut cache = Value::Null;
        wait_until(&format!("all of {at}'s cache hosts answer"), || {
            let all: Value =
                serde_json::from_str(&self.world.lab.run("north", "gridspan cache --json"))
                    .unwrap();
            let mut sites = all["sites"].as_array().unwrap().iter();
            cache = sites.find(|site| site["site"] == at).unwrap().clone();
            cache["silent_hosts"] == 0
        });
        cache
    }

    #[track_caller]
    fn wait_for_bytes(&self, chunks: usize) {
        wait_until(&format!("east has cached {chunks} chunks' worth"), || {
            self.cache("east")["bytes"].as_u64() >= Some((chunks * CHUNK_BYTES) as u64)
        });
    }

    /// Waits until the cache's files hold so many of the survey's chunks, and all of each `model`.
    #[track_caller]
    fn wait_for_copies(&self, survey: &str, chunks: usize, models: &[&str]) {
        let read = |name| fs::read(self.world.exported(name)).unwrap();
        let (survey, models) = (read(survey), Vec::from_iter(models.iter().copied().map(read)));
        wait_until(&format!("east has {chunks} chunks on its disks"), || {
            let copies = BTreeSet::from_iter(self.objects().iter().flat_map(fs::read));
            let held = survey.chunks(CHUNK_BYTES).filter(|&chunk| copies.contains(chunk));
            held.count() == chunks && models.iter().all(|model| copies.contains(model))
        });
    }

    fn objects(&self) -> Vec<PathBuf> {
        let cache = self.cache("east");
        let folders =
            cache["disks"].as_array().unwrap().iter().map(|it| it["folder"].as_str().unwrap());
        let entries = folders.flat_map(|it| fs::read_dir(Path::new(it).join("objects")).unwrap());
        entries.map(|entry| entry.unwrap().path()).collect()
    }

    /// The names of the objects that have been written whole.
    fn digests(&self) -> BTreeSet<String> {
        let objects = self.objects();
        let names = objects.iter().filter_map(|object| object.file_name()?.to_str());
        names.filter(|name| !name.starts_with('.')).map(String::from).collect()
    }

    fn set_links(&self, mbit: f64) {
        for other in ["north", "west"] {
            let between = format!(r#"between = ["east", "{other}"]"#);
            self.world.lab.event(&format!(r#"{{ do = "link", {between}, mbit = {mbit} }}"#));
        }
    }

    fn restart_east(&self, disk: &str) {
        let disks = self.cache("east")["disks"].as_array().map(Vec::len);
        let victims = r#"what = "site", site = "east""#;
        self.world.lab.event(&format!(r#"{{ do = "kill", {victims}, for_s = 0.1{disk} }}"#));
        self.wait_for_disks(disks);
    }

    fn wait_for_disks(&self, disks: Option<usize>) {
        wait_until("east's cache hosts are back", || {
            self.cache("east")["disks"].as_array().map(Vec::len) == disks
        });
        self.world.lab.wait_until_whole().unwrap();
    }
}

/// A file that stays mapped, so that writes after the first to each page change none of its times.
struct Mapping(MmapMut);

impl Mapping {
    fn open(path: &Path) -> Self {
        let file = File::options().read(true).write(true).open(path).unwrap();
        // SAFETY: nobody else writes to the file, or changes its length.
        Self(unsafe { MmapMut::map_mut(&file) }.unwrap())
    }

    fn of(path: &Path) -> Self {
        let mut mapping = Self::open(path);
        (0..mapping.0.len() / CHUNK_BYTES).for_each(|chunk| mapping.change(chunk));
        mapping
    }

    fn change(&mut self, chunk: usize) {
        let byte = std::hint::black_box(&mut self.0[chunk * CHUNK_BYTES]);
        *byte = byte.wrapping_add(1);
    }
}

#[test]
fn only_what_has_changed_crosses_again_even_if_no_stamp_shows_it() {
    let it = Consortium::new(ONE_FAR_SITE, |options| options.in_memory = true);
    let [mut survey, mut model] =
        ["survey", "model"].map(|name| Mapping::of(&it.world.exported(name)));
    assert!(it.run("survey", "model") >= CHUNKS + MODEL);
    assert_eq!(it.entered("west"), 0, "the model went to a site with no use for it");
    wait_until("every chunk and the model are cached", || it.digests().len() == CHUNKS + 1);
    assert_eq!(it.run("survey", "model"), 0);

    let before = it.digests();
    [3, 17, 18].into_iter().for_each(|chunk| survey.change(chunk));
    assert_eq!(it.run("survey", "model"), 3);
    wait_until("the new versions are cached", || it.digests().difference(&before).count() == 3);
    model.change(1);
    let crossed = it.run("survey", "model");
    assert!((MODEL..MODEL + 2).contains(&crossed), "{crossed} chunks' worth");
    it.wait_for_copies("survey", CHUNKS, &["model"]);

    it.world.lab.run("north", "touch survey");
    it.restart_east("");
    assert_eq!(it.run("survey", "/dev/null"), 0);

    assert!(it.world.lab.run("east", "gridspan cache").contains("north:"));
    let mut stranger = it.world.lab.gridspan_as(site("east"), "eve");
    let seen =
        String::from_utf8(stranger.args(["cache", "--clear"]).output().unwrap().stdout).unwrap();
    assert!(seen.contains("another user's") && !seen.contains("north:"), "{seen}");
    it.world.lab.run("north", "gridspan cache --clear");
    assert_eq!(it.objects(), Vec::<PathBuf>::new());
}

#[test]
fn a_damaged_missing_or_old_cache_costs_only_time() {
    let it = Consortium::new(ONE_FAR_SITE, |_| {});
    let run_warm = || {
        it.wait_for_copies("survey", CHUNKS, &["model"]);
        assert_eq!(it.run("survey", "model"), 0);
    };
    it.run("survey", "model");
    run_warm();
    for (number, object) in it.objects().iter().enumerate() {
        let mut bytes = fs::read(object).unwrap();
        match number % 4 {
            _ if bytes.len() > CHUNK_BYTES => bytes[CHUNK_BYTES] ^= 1,
            0 => bytes[0] ^= 1,
            1 => bytes.truncate(1000),
            2 => bytes.clear(),
            _ => bytes.push(0),
        }
        fs::write(object, bytes).unwrap();
    }
    assert!(it.run("survey", "model") >= CHUNKS + MODEL);

    run_warm();
    let folders =
        it.objects().into_iter().map(|object| object.ancestors().nth(2).unwrap().to_owned());
    folders.for_each(|folder| drop(fs::remove_dir_all(folder)));
    assert!(it.run("survey", "model") >= CHUNKS + MODEL);
    run_warm();

    it.world.lab.snapshot().unwrap();
    Mapping::of(&it.world.exported("survey"));
    it.run("survey", "model");
    run_warm();
    it.restart_east(r#", disk = "old""#);
    assert!(it.run("survey", "model") >= CHUNKS);
    it.restart_east(r#", disk = "corrupt""#);
    assert!(it.run("survey", "model") >= CHUNKS + MODEL);
}

#[test]
#[ignore = "it shows an open bug, and runs from testing/known-bugs"]
fn a_cache_on_the_nodes_keeps_part_of_a_large_survey_outlasts_them_and_gives_way_to_the_next() {
    let it = Consortium::new(ONE_FAR_SITE, |options| {
        options.cache_on_nodes = true;
        options.cache_mib.insert(site("east"), (CHUNKS * CHUNK_BYTES / 2) as u64 >> 20);
    });
    fs::write(it.world.exported("other"), noise(CHUNKS * CHUNK_BYTES)).unwrap();
    // The bug is a fetch for a late attempt that ends before its successor starts.
    let chunks_missed = |survey| {
        let before = it.refetched();
        let missed = it.chunks_missed(survey);
        let again = it.refetched() - before;
        let attempts = fs::read_to_string(it.world.outside("attempts")).unwrap();
        let second_attempts = attempts.lines().count() - CHUNKS;
        assert!(again <= second_attempts, "{again} crossed again, for {second_attempts} attempts");
        missed
    };
    for survey in ["survey", "other"] {
        assert!(it.run(survey, "/dev/null") >= CHUNKS);
        it.wait_for_copies(survey, CHUNKS / 2, &[]);
        assert_eq!(chunks_missed(survey), CHUNKS / 2);
        it.restart_east("");
        assert_eq!(it.objects().len(), CHUNKS / 2);
        assert_eq!(chunks_missed(survey), CHUNKS / 2);
    }
    assert_eq!(it.cache("east")["disks"].as_array().unwrap().len(), 2);

    // The gateway still has the chunk if its first attempt had to wait on the node for a slot.
    it.hang_at_an_uncached_chunk("other", ":");

    let staging = it.world.lab.attempt("north", &format!("gridspan stage -i survey {SPLIT}"));
    assert_eq!(staging.status.code(), Some(5), "{staging:?}");
    assert!(String::from_utf8_lossy(&staging.stderr).contains("16 at east"), "{staging:?}");
}

#[test]
fn a_chunk_that_the_cache_has_no_room_for_crosses_again_for_a_second_attempt() {
    let a_slot_for_each = ONE_FAR_SITE.replace("nodes = 4,", "nodes = 4, slots = 8,");
    let it = Consortium::new(&a_slot_for_each, |options| {
        options.cache_on_nodes = true;
        options.cache_mib.insert(site("east"), (CHUNKS * CHUNK_BYTES / 2) as u64 >> 20);
    });
    it.run("survey", "/dev/null");
    it.wait_for_copies("survey", CHUNKS / 2, &[]);
    // No attempt waits for a slot, since all run at once.
    let await_all = format!(
        "touch $OUTSIDE/began-$GRIDSPAN_CHUNK; \
         until [ $(ls $OUTSIDE | grep -c began) = {CHUNKS} ]; do sleep .2; done"
    );
    assert!(it.hang_at_an_uncached_chunk("survey", &await_all) > 0);
}

#[test]
fn a_staged_survey_does_not_cross_for_its_job_and_staging_outlasts_a_leader() {
    let it = Consortium::new(ONE_FAR_SITE, |_| {});
    it.set_links(8.0);
    let stage = format!("gridspan stage -i survey {SPLIT}");
    let mut staging = it.world.lab.shell("north", &stage).spawn().unwrap();
    it.wait_for_bytes(2);
    it.world.lab.event(r#"{ do = "kill", what = "leader", site = "east", for_s = 0.5 }"#);
    assert_eq!(staging.try_wait().unwrap(), None, "the fault came too late");
    it.set_links(200.0);
    assert!(staging.wait().unwrap().success());
    it.wait_for_disks(Some(2));
    let cache = it.cache("east");
    assert!(cache["chunks"].as_u64() >= Some(CHUNKS as u64), "{cache}");
    assert_eq!(it.run("survey", "/dev/null"), 0);
    let again: Value =
        serde_json::from_str(&it.world.lab.run("north", &format!("{stage} --json"))).unwrap();
    assert_eq!([&again["sites"]["east"]["held"], &again["sites"]["east"]["fetched"]], [CHUNKS, 0]);
}

#[test]
fn staging_waits_for_caches_that_are_slow_to_list_what_they_have() {
    let it = Consortium::new(ONE_FAR_SITE, |_| {});
    let disks = it.cache("east")["disks"].as_array().unwrap().clone();
    // A folder whose lock is gone is opened again before it is listed, and its log is then read.
    let logs = Vec::from_iter(disks.iter().map(|disk| {
        let folder = Path::new(disk["folder"].as_str().unwrap());
        let log = folder.join("index");
        let draft = folder.join("pipe");
        assert!(std::process::Command::new("mkfifo").arg(&draft).status().unwrap().success());
        let pipe = File::options().read(true).write(true).open(&draft).unwrap();
        fs::rename(draft, &log).unwrap();
        fs::remove_file(folder.join("lock")).unwrap();
        (log, pipe)
    }));
    let stage = format!("gridspan stage -i survey {SPLIT}");
    let mut staging = it.world.lab.shell("north", &stage).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(8));
    logs.into_iter().for_each(|(log, _pipe)| fs::remove_file(log).unwrap());
    assert!(staging.wait().unwrap().success());
    assert_eq!(it.run("survey", "/dev/null"), 0);
}

#[test]
fn a_survey_that_was_rewritten_is_staged_again() {
    let it = Consortium::new(ONE_FAR_SITE, |_| {});
    for _ in 0..2 {
        fs::write(it.world.exported("survey"), noise(CHUNKS * CHUNK_BYTES)).unwrap();
        it.world.lab.run("north", &format!("gridspan stage -i survey {SPLIT}"));
    }
    assert_eq!(it.run("survey", "/dev/null"), 0);
}

#[test]
fn a_file_that_is_open_for_writing_is_not_taken_for_immutable() {
    let it = Consortium::new(ONE_FAR_SITE, |_| {});
    fs::write(it.world.exported(gridspan_model::export::FILE_NAME), "immutable = true").unwrap();
    let _writer = File::options().write(true).open(it.world.exported("survey")).unwrap();
    it.run("survey", "/dev/null");
    it.wait_for_bytes(CHUNKS);
    let before = it.read_at_north();
    assert_eq!(it.run("survey", "/dev/null"), 0);
    assert!(it.read_at_north() - before >= CHUNKS * CHUNK_BYTES, "it was taken at its stamp");
}

#[test]
fn a_survey_is_found_by_its_bytes_whether_it_was_renamed_or_copied() {
    let it = Consortium::new(ONE_FAR_SITE, |_| {});
    it.run("survey", "/dev/null");
    it.wait_for_bytes(CHUNKS);
    it.world.lab.run("north", "mv survey renamed; cp renamed copy");
    assert_eq!(it.run("renamed", "/dev/null"), 0);
    assert_eq!(it.run("copy", "/dev/null"), 0);
    assert_eq!(it.run("renamed", "/dev/null"), 0);
    assert_eq!(it.cache("east")["chunks"], CHUNKS);

    // In an immutable export too, a copy is taken on its digests and never on its original's word.
    fs::write(it.world.exported(gridspan_model::export::FILE_NAME), "immutable = true").unwrap();
    assert_eq!(it.run("copy", "/dev/null"), 0);
    it.world.lab.run("north", "cp copy edited");
    Mapping::open(&it.world.exported("edited")).change(5);
    assert_eq!(it.run("edited", "/dev/null"), 1);
    fs::write(it.world.exported("another"), noise(CHUNKS * CHUNK_BYTES)).unwrap();
    assert!(it.run("another", "/dev/null") >= CHUNKS);
}

#[test]
fn a_job_finds_what_has_been_cached_since_it_began() {
    let it = Consortium::new(ONE_FAR_SITE, |_| {});
    let options = format!("-i survey {SPLIT} --reduce concat");
    // A site reads ahead only half of its share.
    let kernel = "touch $OUTSIDE/begun; until [ -e $OUTSIDE/go ]; do sleep 0.02; done; cksum";
    it.world.submit("slow", &options, kernel);
    it.world.wait_for_word("begun");
    let stage = format!("gridspan stage -i survey {SPLIT}");
    it.world.lab.run("north", &stage);
    let before = it.entered("east");
    fs::write(it.world.outside("go"), "").unwrap();
    let reference = format!("split -b {CHUNK_BYTES} --filter cksum survey");
    assert_eq!(it.world.result("slow"), it.world.lab.run("north", &reference).as_bytes());
    let crossed = (it.entered("east") - before) / CHUNK_BYTES;
    assert!(crossed < CHUNKS / 8, "{crossed} chunks crossed after they were staged");
}

#[test]
fn jobs_side_by_side_on_a_cold_survey_bring_it_in_once() {
    let consortium = Consortium::new(&ONE_FAR_SITE.replace("200", "20"), |_| {});
    let world = &consortium.world;
    let reference =
        world.lab.run("north", &format!("split -b {CHUNK_BYTES} --filter cksum survey"));
    let (crossed, again) = consortium.crossings(|| {
        for id in ["first", "second"] {
            world.submit(id, &format!("-i survey {SPLIT} -x NAME={id} --reduce concat"), "cksum");
        }
        for id in ["first", "second"] {
            assert_eq!(world.result(id), reference.as_bytes());
        }
    });
    assert!(crossed - again < CHUNKS * 5 / 4, "{crossed} chunks crossed, {again} of them again");
}

#[test]
fn a_job_takes_no_chunk_that_another_brought_in_before_a_change_that_no_stamp_shows() {
    let consortium = Consortium::new(ONE_FAR_SITE, |options| options.in_memory = true);
    let world = &consortium.world;
    let mut survey = Mapping::of(&world.exported("survey"));
    let options = format!("-i survey {SPLIT} --reduce concat");
    world.submit("old", &options, "until [ -e $OUTSIDE/go ]; do sleep 0.02; done; cksum");
    // More than its slots have taken, so the others wait at the gateways.
    consortium.wait_for_bytes(CHUNKS / 4);
    (0..CHUNKS).for_each(|chunk| survey.change(chunk));
    let before = consortium.digests();
    world.submit("new", &options, "cksum");
    wait_until("new bytes have come", || consortium.digests().difference(&before).count() > 0);
    fs::write(world.outside("go"), "").unwrap();
    let reference = format!("split -b {CHUNK_BYTES} --filter cksum survey");
    assert_eq!(world.result("new"), world.lab.run("north", &reference).as_bytes());
}

/// The link is so thin that `north` computes most chunks, although `east` has most nodes.
#[test]
fn between_jobs_a_site_behind_thin_links_fetches_its_best_share_unless_its_cache_is_cleared() {
    let topology = ONE_FAR_SITE.replacen("nodes = 0", "nodes = 1", 1);
    let it = Consortium::new(&topology, |_| {});
    let chunks = || it.cache("east")["chunks"].as_u64().unwrap() as usize;
    let run = |id| {
        it.set_links(4.0);
        it.world.submit(id, &format!("-i survey {SPLIT} --reduce concat"), "sleep 0.3; cksum");
        let reference = format!("split -b {CHUNK_BYTES} --filter cksum survey");
        assert_eq!(it.world.result(id), it.world.lab.run("north", &reference).as_bytes());
    };
    run("first");
    let after_the_job = chunks();
    it.set_links(200.0);
    let status = it.world.lab.run("north", "gridspan status first --json");
    wait_until(&format!("east has more than the {after_the_job} chunks of {status}"), || {
        chunks() > after_the_job.max(CHUNKS / 2)
    });

    it.world.lab.run("north", "gridspan cache --clear");
    run("second");
    it.world.lab.run("north", "gridspan cache --clear");
    it.set_links(200.0);
    std::thread::sleep(std::time::Duration::from_secs(2));
    let left = chunks();
    assert!(left <= 2, "only what was being written may stay, and {left} chunks did");
}

#[test]
fn an_immutable_export_is_taken_at_its_stamp_and_one_that_forbids_copies_is_not_kept() {
    let it = Consortium::new(ONE_FAR_SITE, |_| {});
    let rules = it.world.exported(gridspan_model::export::FILE_NAME);
    fs::write(&rules, "keep = false").unwrap();
    assert!([(); 2].map(|()| it.run("survey", "model")).iter().all(|&it| it >= CHUNKS + MODEL));
    assert_eq!(it.cache("east")["bytes"], 0);

    fs::write(&rules, "immutable = true").unwrap();
    it.run("survey", "/dev/null");
    it.wait_for_bytes(CHUNKS);
    let before = it.read_at_north();
    assert_eq!(it.run("survey", "/dev/null"), 0);
    assert!(it.read_at_north() - before < CHUNKS * CHUNK_BYTES / 2, "it was hashed again");
    fs::write(it.world.exported("survey"), noise(CHUNKS * CHUNK_BYTES)).unwrap();
    assert!(it.run("survey", "/dev/null") >= CHUNKS);
}

#[test]
fn a_batch_reads_only_its_own_shots_until_the_survey_is_rewritten() {
    const SAMPLES: usize = (CHUNK_BYTES / 2 - 240) / 4;
    let all = Consortium::new(ONE_FAR_SITE, |_| {});
    let path = all.world.exported("shots.su");
    let write_shots = |traces_a_shot: usize| {
        let trace = |number: usize| {
            let mut trace = vec![0; CHUNK_BYTES / 2];
            trace[0] = number as u8 + 1;
            trace[8] = (number / traces_a_shot) as u8 + 1;
            trace[114..118].copy_from_slice(&[SAMPLES as u16, 4000].map(u16::to_le_bytes).concat());
            trace
        };
        fs::write(&path, Vec::from_iter((0..4 * CHUNKS).flat_map(trace))).unwrap();
    };
    let bytes_of_shot = |shot: usize| {
        let job =
            format!("gridspan run -i shots.su --split su:fldr --chunks {shot} --reduce concat");
        all.world.lab.run("north", &format!("{job} -o /dev/stdout -- wc -c")).trim().parse()
    };
    write_shots(2);
    let age = || path.metadata().unwrap().modified().unwrap().elapsed().unwrap_or_default();
    wait_until("the survey's stamp has settled", || age().as_secs() >= 3);
    assert_eq!(bytes_of_shot(3), Ok(CHUNK_BYTES));
    let before = all.read_at_north();
    assert_eq!(bytes_of_shot(40), Ok(CHUNK_BYTES));
    assert!(all.read_at_north() - before < CHUNKS * CHUNK_BYTES / 4, "it was scanned again");
    write_shots(4);
    assert_eq!(bytes_of_shot(3), Ok(2 * CHUNK_BYTES));
}

impl Consortium {
    /// The bytes that its gateways have read from files.
    fn read_at_north(&self) -> usize {
        let hosts = self.world.lab.options().hosts_at(site("north"));
        let counts = hosts.iter().filter(|host| host.role == Role::Gateway).map(|host| {
            let mut shell = self.world.lab.exec_on(host.site, host.name, "sh");
            let script =
                "for p in /proc/[0-9]*; do grep -qszx gateway $p/cmdline && grep rchar $p/io; done";
            let text =
                String::from_utf8(shell.args(["-c", script]).output().unwrap().stdout).unwrap();
            text.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap()
        });
        counts.sum()
    }
}

#[test]
fn software_enters_a_site_once_and_not_again_for_a_later_job() {
    let all = Consortium::new(ONE_FAR_SITE, |_| {});
    all.world.lab.run("north", "mkdir tool; cp model tool; echo > one");
    let run = || {
        let before = all.entered("east");
        all.world.lab.run("north", "gridspan run -i one --split file --reduce concat --software tool -o out -- cat {software}/model >&2; cmp out model");
        (all.entered("east") - before) / CHUNK_BYTES
    };
    assert_eq!(run(), MODEL);
    all.wait_for_bytes(MODEL);
    all.world.lab.run("north", "touch tool/model");
    assert_eq!(run(), 0);
}

#[test]
fn a_file_is_found_by_its_bytes_whether_it_was_renamed_uploaded_or_sent_to_ranks() {
    let it = Consortium::new(ONE_FAR_SITE, |_| {});
    let hits = || it.world.lab.metric("east", "gridspan_cache_hit_bytes_total ") / CHUNK_BYTES;
    let run = |script: &str| it.world.lab.run("north", script);
    let job = "gridspan run -i letters --split file --reduce concat -o out";
    let kernel = "-- sh -c 'cksum < {m}' >/dev/null && cat out";
    let expected = run("cksum < model");
    assert_eq!(run(&format!("{job} -b m=model {kernel}")), expected);
    it.wait_for_bytes(MODEL);
    // So slow that the model could not come in any other way.
    it.set_links(0.5);
    assert_eq!(run(&format!("mv model renamed && {job} -b m=renamed {kernel}")), expected);
    assert_eq!(hits(), MODEL);
    it.set_links(200.0);

    let own = it.world.outside("own");
    fs::write(&own, noise(CHUNK_BYTES * 4)).unwrap();
    let expected = run(&format!("cksum < {}", own.display()));
    let job = format!("{job} -b m={} {kernel}", own.display());
    let ranks = format!(
        "cp {} sent && cd $(mktemp -d) && \
         gridspan mpirun --no-shared-folder -n 1 sh -c 'cksum < $0' $OLDPWD/sent",
        own.display()
    );
    assert_eq!(run(&job), expected);
    it.wait_for_bytes(MODEL + 4);
    assert_eq!([run(&job), run(&ranks)], [expected.clone(), expected]);
    assert_eq!(hits(), MODEL + 8);
}

#[test]
fn a_survey_on_a_disk_that_is_written_to_through_a_mapping_in_mid_run_fails_its_job() {
    let it = Consortium::new(ONE_FAR_SITE, |_| {});
    let path = it.world.exported("long");
    File::create(&path).unwrap().set_len(CHUNK_BYTES as u64).unwrap();
    let mut survey = Mapping::of(&path);
    let kernel = "touch $OUTSIDE/begun; until [ -e $OUTSIDE/go ]; do sleep 0.02; done";
    // More chunks than a site reads ahead.
    it.world.submit("job", "-i long --split bytes:8 --reduce concat --allow-empty", kernel);
    it.world.wait_for_word("begun");
    survey.change(0);
    fs::write(it.world.outside("go"), "").unwrap();
    let failure = it.world.failure("job");
    assert!(failure.contains("it has changed"), "{failure}");
}

#[test]
fn a_survey_in_memory_that_is_written_to_through_a_mapping_in_mid_run_gives_no_mixture() {
    let it = Consortium::new(ONE_FAR_SITE, |options| options.in_memory = true);
    let path = it.world.exported("long");
    // More chunks than a site reads ahead.
    fs::write(&path, vec![0; 200 * CHUNK_BYTES]).unwrap();
    let mut survey = Mapping::of(&path);
    let kernel = "touch $OUTSIDE/begun; until [ -e $OUTSIDE/go ]; do sleep 0.02; done; od -N1 -An";
    let (begun, go) = (it.world.outside("begun"), it.world.outside("go"));
    let options = format!("-i long {SPLIT} --reduce concat");
    it.world.submit("job", &options, kernel);
    it.world.wait_for_word("begun");
    (0..200).for_each(|chunk| survey.change(chunk));
    fs::write(&go, "").unwrap();
    let failure = it.world.failure("job");
    assert!(failure.contains("/long: it has changed"), "{failure}");
    it.world.lab.run("north", "gridspan resume job");
    assert_eq!(String::from_utf8(it.world.result("job")).unwrap(), " 000002\n".repeat(200));

    [&begun, &go].into_iter().for_each(|word| fs::remove_file(word).unwrap());
    let outside = it.world.lab.shared().display().to_string();
    let local = format!(
        "gridspan run --local -j 2 -x OUTSIDE={outside} {options} -o out -- sh -c '{kernel}'"
    );
    let mut local = it.world.lab.shell("north", &local).spawn().unwrap();
    it.world.wait_for_word("begun");
    (0..200).for_each(|chunk| survey.change(chunk));
    fs::write(&go, "").unwrap();
    assert_eq!(local.wait().unwrap().code(), Some(1));
}

#[test]
fn a_job_that_skips_a_chunk_is_saved_only_if_the_others_are_of_one_survey() {
    let world = World::with(ONE_FAR_SITE, |options| options.in_memory = true);
    let path = world.exported("long");
    // More chunks than a site reads ahead.
    fs::write(&path, vec![0; 200 * CHUNK_BYTES]).unwrap();
    let mut survey = Mapping::of(&path);
    let options = format!("-i long {SPLIT} --reduce concat --skip-failed 1");
    let kernel = "[ $GRIDSPAN_CHUNK != 7 ] && od -N1 -An";
    let held =
        format!("touch $OUTSIDE/begun; until [ -e $OUTSIDE/go ]; do sleep 0.02; done; {kernel}");
    world.submit("changed", &options, &held);
    world.wait_for_word("begun");
    // Otherwise the two passes could differ, which fails the job whatever its kernels have read.
    wait_until("the survey has been hashed twice", || {
        let logs = fs::read_dir(world.lab.folder().logs()).unwrap().flatten();
        logs.flat_map(|log| fs::read_to_string(log.path())).any(|log| log.contains("hashed twice"))
    });
    (0..200).for_each(|chunk| survey.change(chunk));
    fs::write(world.outside("go"), "").unwrap();
    let failure = world.failure("changed");
    assert!(failure.contains("/long: it has changed"), "{failure}");

    world.submit("same", &options, kernel);
    let waited = world.lab.attempt("north", "timeout 120 gridspan wait same");
    assert_eq!(waited.status.code(), Some(5), "{waited:?}");
}

/// It is large enough for the passes to be paced, and to begin in the background on that host.
#[test]
fn a_large_survey_in_one_hosts_memory_is_verified_there_in_batches() {
    let world = World::with(crate::ONE_BUSY_SITE, |options| options.in_memory = true);
    let path = world.lab.folder().host_export(&world.host("host1")).join("large");
    File::create(&path).unwrap().set_len(40 * 8 * CHUNK_BYTES as u64).unwrap();
    let mut survey = Mapping::of(&path);
    let options =
        format!("-i {} --split bytes:{} --reduce concat", path.display(), 8 * CHUNK_BYTES);
    world.submit("same", &options, "od -N1 -An");
    assert_eq!(String::from_utf8(world.result("same")).unwrap(), " 000001\n".repeat(40));

    let kernel = "touch $OUTSIDE/begun; until [ -e $OUTSIDE/go ]; do sleep 0.02; done; od -N1 -An";
    world.submit("changed", &options, kernel);
    world.wait_for_word("begun");
    (0..40).for_each(|chunk| survey.change(8 * chunk));
    fs::write(world.outside("go"), "").unwrap();
    let failure = world.failure("changed");
    assert!(failure.contains("/large: it has changed"), "{failure}");
}

#[test]
fn subsets_and_the_whole_survey_find_each_others_chunks() {
    let consortium = Consortium::new(ONE_FAR_SITE, |_| {});
    let crossed = |chunks: &str| {
        let job = format!("-i survey {SPLIT} --chunks {chunks} --reduce concat");
        let id = format!("only{}", chunks.replace(',', "+"));
        consortium.different_chunks_crossing(|| {
            consortium.world.submit(&id, &job, &format!("{NOTE_ATTEMPT}; cksum"));
            consortium.world.result(&id);
        })
    };
    assert_eq!(crossed("1,4-6,30"), 5);
    consortium.wait_for_bytes(5);
    assert_eq!(crossed("0-1,5,30"), 1);
    consortium.wait_for_bytes(6);
    assert_eq!(consortium.chunks_missed("survey"), CHUNKS - 6);
    consortium.wait_for_bytes(CHUNKS);
    assert_eq!(crossed("2,9-12,31"), 0);
}
