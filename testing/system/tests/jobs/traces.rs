//! Seismic files, made here byte by byte. The filter is `cat`, so the result stacks the gathers.

use gridspan_lab::testing::THREE_SITES;

use crate::Workstation;

const GATHERS: u32 = 5;
const TRACES: u32 = 3;
const SAMPLES: u16 = 20;
const TRACE_BYTES: usize = 240 + 4 * SAMPLES as usize;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Su,
    Ieee,
    Ibm,
}

impl Kind {
    fn ordered<const N: usize>(self, mut big_endian: [u8; N]) -> [u8; N] {
        if self == Self::Su {
            big_endian.reverse();
        }
        big_endian
    }

    /// Whole numbers from 16 to 255, which both kinds of float hold exactly.
    fn sample(self, value: u32) -> [u8; 4] {
        assert!((16..256).contains(&value));
        let bits =
            if self == Self::Ibm { 0x42 << 24 | value << 16 } else { (value as f32).to_bits() };
        self.ordered(bits.to_be_bytes())
    }

    fn file(self, gathers: u32, value: impl Fn(u32, u32) -> u32) -> Vec<u8> {
        let mut file = Vec::new();
        if self != Self::Su {
            file = [vec![b'C'; 3200], vec![0; 400]].concat();
            file[3220..3222].copy_from_slice(&SAMPLES.to_be_bytes());
            file[3225] = if self == Self::Ibm { 1 } else { 5 };
        }
        for (gather, trace) in (0..gathers * TRACES).map(|it| (it / TRACES, it % TRACES)) {
            let mut header = [0; 240];
            header[8..12].copy_from_slice(&self.ordered((100 + gather).to_be_bytes()));
            header[114..116].copy_from_slice(&self.ordered(SAMPLES.to_be_bytes()));
            header[116..118].copy_from_slice(&self.ordered(4000u16.to_be_bytes()));
            file.extend(header);
            file.extend(
                (0..SAMPLES.into()).flat_map(|at: u32| self.sample(value(gather, trace + at))),
            );
        }
        file
    }

    pub fn survey(self) -> Vec<u8> {
        self.file(GATHERS, |gather, at| 16 + gather + at)
    }

    /// Each gather begins one cdp after the last, as a moving spread's do.
    fn moving_survey(self) -> Vec<u8> {
        let mut file = self.survey();
        let first = if self == Self::Su { 0 } else { 3600 };
        for (number, trace) in (0..).zip(file[first..].chunks_mut(TRACE_BYTES)) {
            let cdp: u32 = 1 + number / TRACES + number % TRACES;
            trace[20..24].copy_from_slice(&self.ordered(cdp.to_be_bytes()));
        }
        file
    }

    pub fn stack(self) -> Vec<u8> {
        self.file(1, |_, at| (0..GATHERS).map(|gather| 16 + gather + at).sum())
    }
}

#[test]
fn a_filter_that_writes_traces_has_its_samples_summed_under_the_first_headers() {
    let workstation = Workstation::new();
    for (kind, format) in [(Kind::Su, "su"), (Kind::Ieee, "segy"), (Kind::Ibm, "segy")] {
        workstation.write("survey", kind.survey());
        for split in [format!("{format}:fldr"), format!("traces:{TRACES}")] {
            workstation.expect(
                &format!("-i survey --split {split} --reduce sum:{format} -- cat"),
                &kind.stack(),
            );
        }
    }
}

#[test]
fn each_chunk_of_a_segy_file_is_a_whole_file_and_the_last_may_be_short() {
    let workstation = Workstation::new();
    workstation.write("survey", Kind::Ieee.survey());
    let sizes = [4, 4, 4, 3].map(|traces| format!("{}\n", 3600 + traces * (240 + 4 * SAMPLES)));
    workstation
        .expect("-i survey --split traces:4 --reduce concat -- wc -c", sizes.concat().as_bytes());
    let uneven = "gridspan run -i survey --split traces:4 --reduce sum:segy -- cat";
    workstation.fails(uneven, 1, &["samples"]);
    let even = "gridspan run --id even -i survey --split traces:5 --reduce sum:segy -o out -- cat";
    let report = workstation.run(&format!("{even}; gridspan report even; cat even.html"));
    assert!(report.contains(&format!(r#""rows":5,"shape":[5,{SAMPLES}]"#)), "it has no picture");

    // The holder divides the file again, and must find a subset's chunks among all of them.
    workstation.write("gridspan-export.toml", "verify = true");
    let subset = "-i survey --split traces:4 --chunks 0,3 --reduce concat -- wc -c";
    workstation.expect(subset, [&*sizes[0], &sizes[3]].concat().as_bytes());
}

#[test]
fn a_resumed_stack_keeps_its_gathers_and_a_skipped_first_one_leaves_the_next_its_headers() {
    let workstation = Workstation::on(&THREE_SITES.replace("nodes = 2", "nodes = 2, slots = 3"));
    workstation.write("survey", Kind::Ibm.survey());
    let (gate, runs) = (workstation.gate(), workstation.outside("runs"));
    let kernel = format!(
        "echo $GRIDSPAN_CHUNK >>{}; [ $GRIDSPAN_CHUNK != 0 ] || [ -e {} ] && cat",
        runs.display(),
        gate.display()
    );
    let job = format!("-i survey --split segy:fldr --reduce sum:segy -- sh -c '{kernel}'");
    for flag in ["", "--local"] {
        workstation.fails(
            &format!("gridspan run {flag} --skip-failed 1 -o out{flag} {job}"),
            5,
            &["1 of 5"],
        );
    }
    assert_eq!(workstation.read("out"), workstation.read("out--local"));
    assert_eq!(workstation.read("out")[3608..3612], 101u32.to_be_bytes());

    workstation.run(&format!(
        "gridspan submit --id stack {}",
        job.replace("] && cat", "] || sleep 600; cat")
    ));
    workstation.wait_until_computed("stack", 4);
    workstation.run("gridspan cancel stack; gridspan fetch stack --partial -o out; test $? = 5");
    workstation.lab.wait_until_nodes_have_no_job();
    std::fs::remove_file(&runs).unwrap();
    workstation.open_gate();
    workstation.run("gridspan resume stack && gridspan wait stack && gridspan fetch stack -o out");
    assert!(workstation.read("out") == Kind::Ibm.stack());
    let runs = std::fs::read_to_string(runs).unwrap();
    assert!(runs.lines().all(|chunk| chunk == "0"), "these ran again: {runs}");
}

#[test]
fn filtered_gathers_make_one_valid_file_even_if_some_are_dropped() {
    let workstation = Workstation::new();
    let gather_bytes = TRACES as usize * TRACE_BYTES;
    for (kind, format, header_bytes) in [(Kind::Su, "su", 0), (Kind::Ibm, "segy", 3600)] {
        let survey = kind.moving_survey();
        workstation.write("survey", &survey);
        let job = format!("-i survey --split {format}:fldr --reduce concat:{format} --");
        workstation.expect(&format!("{job} cat"), &survey);
        // The first gather leaves nothing at all, and the second only its file's headers.
        let filter =
            format!("case $GRIDSPAN_CHUNK in 0) ;; 1) head -c {header_bytes};; *) cat; esac");
        let rest = [&survey[..header_bytes], &survey[header_bytes + 2 * gather_bytes..]].concat();
        workstation.expect(&format!("--allow-empty {job} sh -c '{filter}'"), &rest);
        workstation.fails(&format!("gridspan run {job} head -c -1"), 1, &["truncated"]);
    }
    workstation.write("ieee", Kind::Ieee.survey());
    for flag in ["", "--local"] {
        let run = format!("gridspan run {flag} -o out --split segy:fldr -i survey");
        let mixed = format!("{run} ieee --reduce concat:segy -- cat");
        workstation.fails(&mixed, 1, &["in format 1", "in format 5"]);
        let plain = workstation.run(&format!("{run} --reduce concat -- cat 2>&1"));
        assert!(plain.contains("warning") && plain.contains("concat:segy"), "{plain}");
        assert!(!workstation.run(&format!("{run} --reduce concat -- wc 2>&1")).contains("concat:"));
    }
}

#[test]
fn traces_at_different_positions_are_not_summed_and_an_unsorted_key_is_refused() {
    let workstation = Workstation::new();
    workstation.write("line", Kind::Su.moving_survey());
    for flag in ["", "--local"] {
        let run = format!("gridspan run {flag} -o out -i line");
        let stack = format!("{run} --split su:fldr --reduce sum:su -- cat");
        workstation.fails(&stack, 1, &["at cdp", "the same traces"]);
        let by_cdp = format!("{run} --split su:cdp --reduce concat -- echo");
        workstation.fails(
            &by_cdp,
            2,
            &["line: ", "the value 2 comes back at trace 4", ":unsorted"],
        );
        assert!(!workstation.path("out").exists());
    }
    let allowed = "-i line --split su:cdp:unsorted --reduce concat -- echo";
    workstation.expect(allowed, &[b'\n'; (GATHERS * TRACES) as usize]);
}

#[test]
fn a_kernel_is_told_each_of_its_gathers_keys_and_all_must_be_set() {
    let workstation = Workstation::new();
    workstation.write("line", Kind::Ieee.moving_survey());
    let job = "-i line --reduce concat --split";
    let told = format!("{job} segy:fldr,cdp --chunks 2,3 -- printenv GRIDSPAN_KEY");
    workstation.expect(&told, b"100,3\n101,2\n");
    for flag in ["", "--local"] {
        let unset = format!("gridspan run {flag} {job} segy:fldr,ep -- echo");
        workstation.fails(&unset, 2, &["line: ep is never set"]);
    }
}

#[test]
fn a_gather_in_two_files_is_refused_but_shots_may_be_numbered_anew_in_each() {
    let workstation = Workstation::new();
    let line = Kind::Su.moving_survey();
    let shots: Vec<_> = line.chunks(TRACES as usize * TRACE_BYTES).collect();
    let (head, tail) = line.split_at((TRACES as usize + 1) * TRACE_BYTES);
    let files = [("shot0", shots[0]), ("shot1", shots[1]), ("twin", shots[0])];
    let lines = [("line", &line[..]), ("again", &line), ("head", head), ("tail", tail)];
    files.iter().chain(&lines).for_each(|(name, bytes)| workstation.write(name, bytes));
    for flag in ["", "--local"] {
        let job = |input: &str, key: &str| {
            format!(
                "gridspan run {flag} -o out --reduce concat -i {input} --split su:{key} -- echo"
            )
        };
        let words = ["cdp 2 is in both ", "/shot0 and ", "/shot1", "cdp:unsorted"];
        workstation.fails(&job("'shot*'", "cdp"), 2, &words);
        workstation.fails(&job("shot0 shot1", "cdp"), 2, &words);
        workstation.fails(&job("shot0 shot0", "cdp"), 2, &["names it twice"]);
        workstation.fails(&job("tail head", "fldr"), 2, &["fldr 101 is in both ", "/head and "]);
        workstation.run(&job("'shot*'", "cdp:unsorted"));
        workstation.run(&job("shot0 twin line again", "fldr"));
    }
}

#[test]
fn traces_are_regrouped_by_their_headers() {
    let workstation = Workstation::new();
    for (kind, format, first) in [(Kind::Su, "su", 0), (Kind::Ibm, "segy", 3600)] {
        let mut survey = kind.moving_survey();
        for (number, trace) in (0i32..).zip(survey[first..].chunks_mut(TRACE_BYTES)) {
            trace[36..40].copy_from_slice(&kind.ordered((100 - number / 5 * 100).to_be_bytes()));
        }
        let word = |trace: &[u8], at: usize| {
            i32::from_be_bytes(kind.ordered(*trace[at..].first_chunk().unwrap()))
        };
        let mut traces = Vec::from_iter(survey[first..].chunks(TRACE_BYTES));
        // The kernel drops the first gather.
        traces.drain(..TRACES as usize);
        traces.sort_by_key(|trace| (word(trace, 20), word(trace, 36)));
        workstation.write("shots", &survey);
        let job = format!(
            "--id {format} -i shots --split {format}:fldr --reduce concat:{format} --regroup cdp,offset \
             --allow-empty -- sh -c '[ $GRIDSPAN_CHUNK = 0 ] || cat'"
        );
        workstation.expect(&job, &[&survey[..first], &traces.concat()].concat());
        let gathers = format!(
            "-i job:{format} --split {format}:cdp --reduce concat -- sh -c 'printf $GRIDSPAN_KEY'"
        );
        workstation.expect(&gathers, b"234567");
    }
    for (options, code, words) in [
        ("--reduce concat:segy --regroup cdp,ofset", 2, "ofset"),
        ("--reduce concat --regroup cdp", 2, "use --reduce concat:segy"),
        ("--reduce concat:segy --regroup cdp --intermediate", 2, "must meet"),
        ("--reduce concat:segy --regroup 300:4 --local", 1, "header"),
    ] {
        workstation.fails(
            &format!("gridspan run -i shots --split file {options} -- cat"),
            code,
            &[words],
        );
    }
}
