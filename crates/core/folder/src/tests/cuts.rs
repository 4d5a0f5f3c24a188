//! Every short log, against the contract of a restart.

use gridspan_model::mpi::Trigger;

use super::*;

/// A file, its length, and where its bytes are stored.
type Layout = (InodeId, u64, Vec<Stretch>);

/// Calls `check` with every sequence of this length.
fn sequences<T: Clone>(alphabet: &[T], length: u32, mut check: impl FnMut(&[T])) {
    for number in 0..alphabet.len().pow(length) {
        let letter = |place| alphabet[number / alphabet.len().pow(place) % alphabet.len()].clone();
        check(&Vec::from_iter((0..length).map(letter)));
    }
}

fn write(path: &str, offset: Option<u64>) -> Act {
    Act::Write(path.into(), offset, "new".into())
}

#[test]
fn the_restored_folder_is_the_live_folder_at_the_instant_of_its_cut() {
    let alphabet = [
        (0, Act::Cut),
        (0, write("0/a", Some(2))),
        (1, write("0/a", None)),
        (1, Act::Truncate("0/a".into(), 1)),
        (2, Act::Move("0/a".into(), "1/a".into())),
        (0, Act::Remove("1/a".into())),
        (1, Act::Remove("0".into())),
    ];
    sequences(&alphabet, 5, |log| {
        let (mut job, mut files, mut instants) = (Job::new(), submitted(), Vec::new());
        for (rank, act) in log {
            assert_eq!(job.perform(*rank, act).is_some(), model(&mut files, act), "{log:?}");
            instants.extend(matches!(act, Act::Cut).then(|| files.clone()));
        }
        for (number, instant) in (1..).zip(instants) {
            assert_eq!(job.save_checkpoint(number), Some(instant), "{log:?}");
        }
    });
}

impl Job {
    fn watching(trigger: Trigger, state: &[&str]) -> Self {
        let state = Vec::from_iter(state.iter().map(|pattern| pattern.to_string()));
        let files = RestartFiles::new(&trigger, &state).unwrap().unwrap();
        let mut job = Self::new();
        job.arming = Some(Arming::new(files, 2));
        job
    }

    /// Returns how the cut ended that this fired, if it fired one.
    fn announce(&mut self, rank: Rank, role: Role, intent: Intent) -> Option<Result<(), PathBuf>> {
        let arming = self.arming.as_mut().unwrap();
        let fires = arming.may_fire(self.mirror.head(), rank, role, &intent);
        arming.announce(self.mirror.head(), rank, role, &intent, fires);
        let concluded = fires.then(|| arming.conclude())?;
        Some(concluded.map(|grown| self.log(0, Change::Cut { grown })))
    }

    fn discard(&mut self, rank: Rank, path: &str) -> Option<Result<(), PathBuf>> {
        let removal = Operation::Remove { at: self.place(path).unwrap(), is_folder: false };
        let fired = self.announce(rank, Role::Restart, Intent::Operate(removal));
        self.perform(rank, &Act::Remove(path.into())).unwrap();
        self.arming.as_mut().unwrap().end(self.mirror.head(), rank, None, Calls::default());
        fired
    }

    /// Writes a restart file from its start, after so many collective calls, and closes it.
    fn save(&mut self, rank: Rank, path: &str, collective: u64) -> Option<Result<(), PathBuf>> {
        self.save_at(rank, path, 0, Calls { collective, messages: 0 })
    }

    fn save_at(
        &mut self,
        rank: Rank,
        path: &str,
        offset: u64,
        calls: Calls,
    ) -> Option<Result<(), PathBuf>> {
        let intent = match (self.find(path), self.place(path).unwrap()) {
            (Some((inode, _)), _) => Intent::Write(inode, offset..offset + 3),
            (None, at) => Intent::Operate(Operation::Make {
                at,
                kind: Kind::File,
                mode: 0,
                is_exclusive: true,
            }),
        };
        let fired = self.announce(rank, Role::Restart, intent);
        self.perform(rank, &write(path, Some(offset)));
        let finished = self.find(path).map(|(inode, _)| inode);
        let arming = self.arming.as_mut().unwrap();
        arming.end(self.mirror.head(), rank, finished, calls);
        if arming.awaits_others() {
            arming.arm();
        }
        fired
    }
}

/// `None` is rank 0's restart file. Every other act of a step is made by either rank.
#[test]
fn a_cut_is_saved_just_if_all_that_existed_at_the_last_restart_file_is_still_there() {
    let others = [
        write("1/a", Some(0)),
        write("1/a", None),
        write("frame", None),
        Act::Remove("frame".into()),
        Act::Truncate("frame".into(), 3),
        Act::Move("frame".into(), "kept".into()),
    ];
    let alphabet = Vec::from_iter(others.into_iter().map(Some).chain([None]));
    sequences(&alphabet, 5, |program| {
        let mut job = Job::watching(Trigger::On("restart".into()), &[]);
        job.find("1/a");
        // Each file's bytes are told apart by where they are stored.
        let layout = |job: &mut Job, path| {
            let id = job.find(path)?.0;
            let file = job.mirror.head().inode(id)?;
            Some((id, file.bytes, Vec::from_iter(file.stretches(0..file.bytes))))
        };
        let (mut armed, mut saved) = (None::<[_; 3]>, 0);
        for (turn, act) in program.iter().chain([&None]).enumerate() {
            if let Some(act) = act {
                job.perform(turn as Rank % 2, act);
                continue;
            }
            let live = job.files(job.mirror.head());
            let now = ["1/a", "frame", "kept"].map(|path| layout(&mut job, path));
            let is_kept = |(then, now): (&Option<Layout>, &Option<Layout>)| {
                let Some((id, bytes, stretches)) = then else { return true };
                let file = job
                    .mirror
                    .head()
                    .inode(*id)
                    .filter(|_| now.as_ref().is_some_and(|now| now.0 == *id));
                file.is_some_and(|file| {
                    file.bytes >= *bytes && file.stretches(0..*bytes).eq(stretches.clone())
                })
            };
            let is_sound = armed.as_ref().map(|armed| armed.iter().zip(&now).all(is_kept));
            let fired = job.save(0, "restart", 0);
            assert_eq!(fired.as_ref().map(Result::is_ok), is_sound, "{program:?}: {fired:?}");
            if is_sound == Some(true) {
                saved += 1;
                assert_eq!(job.save_checkpoint(saved), Some(live), "{program:?}");
            }
            armed = Some(now);
        }
    });
}

#[test]
fn only_a_file_that_grew_after_the_restart_file_and_is_appended_to_again_is_named() {
    let (append, rewrite) = (write("1/a", None), write("1/a", Some(GIVEN.len() as u64)));
    let cut_back = Act::Truncate("1/a".into(), GIVEN.len() as u64);
    let copy = |bytes| Act::Write("copy".into(), None, vec![1; bytes]);
    let replace = Act::Move("copy".into(), "1/a".into());
    for (has_grown, later, is_named) in [
        (true, vec![append.clone()], true),
        (false, vec![append.clone()], false),
        (true, vec![], false),
        (true, vec![append.clone(), Act::Remove("1/a".into())], true),
        (true, vec![copy(GIVEN.len() + 3), replace.clone(), append.clone()], true),
        (true, vec![copy(GIVEN.len()), replace, append.clone()], false),
        (true, vec![write("1/a", Some(0)), append.clone()], true),
        (true, vec![write("1/a", Some(0))], false),
        (true, vec![rewrite, append.clone()], false),
        (true, vec![cut_back, append.clone()], false),
    ] {
        let mut job = Job::watching(Trigger::On("restart".into()), &[]);
        job.save(0, "restart", 0);
        has_grown.then(|| job.perform(1, &append));
        assert_eq!(job.save(0, "restart", 0), Some(Ok(())));
        job.mirror = Mirror::new(job.mirror.checkpoint(1).unwrap(), 1);
        later.iter().for_each(|act| job.perform(1, act).unwrap());
        let named = Vec::from_iter(job.mirror.head().repeated());
        assert_eq!(named, Vec::from_iter(is_named.then(|| PathBuf::from("1/a"))), "{later:?}");
    }
}

/// Two ranks take four steps, in any order that a barrier before each step allows, or with no barrier.
/// With one, a rank may also have nothing to write at a step.
#[test]
fn ranks_own_restart_files_are_cut_only_at_one_step() {
    let mut cuts = 0;
    let mut check = |writes: &[(Rank, u64)], has_barriers: bool| {
        let (mut job, mut steps) = (Job::watching(Trigger::Each("own.*".into()), &[]), [0; 2]);
        for &(rank, step) in writes {
            if job.save(rank, &format!("own.{rank}"), step * u64::from(has_barriers)).is_some() {
                assert_eq!(steps[0], steps[1], "{writes:?}");
                cuts += 1;
            }
            steps[rank as usize] = step;
        }
    };
    sequences(&[&[0, 1][..], &[1, 0], &[0], &[1]], 5, |orders| {
        let steps =
            (1..).zip(orders).flat_map(|(step, ranks)| ranks.iter().map(move |&rank| (rank, step)));
        check(&Vec::from_iter(steps), true);
    });
    sequences(&[0, 1], 9, |ranks| {
        let mut steps = [0; 2];
        let next = |&rank: &Rank| {
            steps[rank as usize] += 1;
            (rank, steps[rank as usize])
        };
        check(&Vec::from_iter(ranks.iter().map(next)), false);
    });
    assert!(cuts > 1000, "{cuts}");
}

#[test]
fn a_rank_that_changes_the_restart_state_before_the_others_have_finished_takes_no_checkpoint() {
    let mut job = Job::watching(Trigger::Each("own.*".into()), &["1"]);
    let field = Intent::Continue(job.find("1/a").unwrap().0);
    job.save(0, "own.0", 1);
    assert_eq!(job.announce(0, Role::State, field.clone()), None);
    job.save(1, "own.1", 1);
    assert_eq!(job.announce(1, Role::State, field.clone()), None);
    assert_eq!([0, 1].map(|rank| job.save(rank, &format!("own.{rank}"), 2)), [None, None]);
    assert_eq!(job.announce(1, Role::State, field), Some(Ok(())));
}

/// Each list has the files of four steps, and a bar wherever a cut fires.
#[test]
fn a_step_of_several_restart_files_is_cut_before_its_first() {
    for trigger in [Trigger::On, Trigger::Each] {
        for steps in [
            "step field | step field | step field | step field",
            "part0 part1 | part0 part1 | part0 part1 | part0 part1",
            // Nothing says that the number is the step.
            "step1 field1 step2 field2 step3 field3 step4 field4",
            "state1 latest state2 latest state3 latest state4 latest",
        ] {
            let mut job = Job::watching(trigger("*".into()), &[]);
            let mut found = Vec::new();
            for name in steps.split(' ').filter(|&word| word != "|") {
                found.extend(job.save(0, &format!("a-{name}"), 0).map(|_| "|"));
                found.push(name);
                assert_eq!(job.save(1, &format!("b-{name}"), 0), None, "{steps}");
            }
            assert_eq!(found.join(" "), steps);
        }
    }
}

/// Each list has a bar wherever a cut fires. `R` is the rank, a name after a minus is removed,
/// and a plus changes the rest of the restart state.
#[test]
fn a_new_name_begins_a_step_only_if_the_pattern_says_which_number_is_the_step() {
    let (on, each): (fn(_) -> _, fn(_) -> _) = (Trigger::On, Trigger::Each);
    for (trigger, pattern, steps, is_explained) in [
        (on, "0/r.*", "r.1 r.2 -r.1 r.3 -r.2 r.4", true),
        (on, "0/r.{step}", "r.1 | r.2 -r.1 | r.3 | -r.3 r.4", false),
        (on, "0/r2d.{step}.h5", "r2d.1.h5 | r2d.2.h5", false),
        (on, "0/r.*", "r.1.1 r.1.2 r.2.1 r.2.2 r.3.1", true),
        (on, "0/r.*", "r.1.1 r.1.2 r.2.1 -r.1.1 r.2.2 -r.1.2 r.3.1 -r.2.1 r.3.2 -r.2.2", true),
        (on, "0/r.*", "r.7.0 r.7.1 | r.7.0 r.7.1 | r.7.0", true),
        (on, "0/r.{step}.[a-z]*", "r.1.h5 r.1.dat | r.2.h5 r.2.dat | r.3.h5", false),
        (on, "0/r.*", "r.1.f32 r.1.dat r.2.f32 r.2.dat r.3.f32 r.3.dat", true),
        (on, "0/r*", "r1a2 r1b r2a2 -r1a2 r2b -r1b r3a2 -r2a2 r3b -r2b r4a2 -r3a2 r4b", true),
        (on, "r.{step}.*", "r.1.1 r.1.2 | r.2.1 -r.1.1 r.2.2 -r.1.2 | r.3.1", false),
        (on, "r.*.{step}", "r.1.1 r.2.1 | r.1.2 r.2.2 | -r.1.2 -r.2.2 r.1.3", false),
        (on, "r.{step}*", "r.1 r.1.hdr | r.2 r.2.hdr | r.3", false),
        (on, "*{step}", "u100 v100 | v200 u200 | u300", false),
        (on, "r.{step}", "r.1 r.1 r.1 | r.2 r.2 | r.1 r.1", false),
        (on, "r.{step}", "r.0.5 | r.0.75 | r.1", false),
        (on, "r.{step}", "r.1e-05 | r.2.5E+01 | r.01-31T18 | r.2020m01d02", false),
        (on, "r.{step}", "r.1.u.h5 r.1.v.h5 r.2.u.h5 r.2.v.h5", true),
        (on, "r.{step}.*", "r.0.5.1 r.0.5.2 r.0.7.1 r.0.7.2 | r.1.1 r.1.2", false),
        (on, "d0?_{step}", "d01_01-31_18:00 d02_01-31_18:00 | d01_02-01_00:00", false),
        (on, "r.{step}.*", "+ r.1.u + r.1.v + r.2.u + r.2.v | + r.3.u + r.3.v | +", false),
        (on, "r.{step}.*", "r.1.t -r.1.t r.1.t r.1.u | r.2.t -r.2.t r.2.t r.2.u | r.3.t", false),
        (on, "r.{step}", "r.1 -r.1 r.2 | -r.2 r.3 | -r.3", false),
        (each, "r.?.{step}", "r.R.1 -r.R.1 r.R.2 | -r.R.2 r.R.3 | + r.R.4", false),
        (each, "0/r.{step}.*", "r.0.R | r.1.R | r.2.R", false),
        (each, "0/r.*", "r.R.1.1 r.R.1.2 r.R.2.1", true),
        (each, "r.?.{step}.?", "r.R.1.1 r.R.1.2 | r.R.2.1", false),
    ] {
        let trigger = trigger(pattern.into());
        let ranks = if matches!(trigger, Trigger::Each(_)) { 2 } else { 1 };
        let (mut job, mut found) = (Job::watching(trigger, &[]), Vec::new());
        for word in steps.split(' ').filter(|&word| word != "|") {
            for rank in 0..ranks {
                let name = word.replace('R', &rank.to_string());
                let fired = match name.strip_prefix('-') {
                    Some(name) => job.discard(rank, &format!("0/{name}")),
                    None if name == "+" => {
                        let field = Intent::Continue(job.find("1/a").unwrap().0);
                        job.announce(rank, Role::State, field)
                    }
                    None => job.save(rank, &format!("0/{name}"), 0),
                };
                found.extend(fired.map(|_| "|"));
            }
            found.push(word);
        }
        assert_eq!(found.join(" "), steps, "{pattern}");
        let unmarked = job.arming.as_mut().unwrap().take_unmarked();
        assert_eq!(unmarked.is_some(), is_explained, "{pattern}: {steps}");
    }
}

#[test]
fn a_draft_that_has_no_step_is_no_restart_file() {
    let files = RestartFiles::new(&Trigger::On("r.{step}".into()), &[]).unwrap().unwrap();
    let mut job = Job::new();
    for (name, role) in [
        ("r.7", Some(Role::Restart)),
        ("r.7.hdr", Some(Role::Restart)),
        ("r.7.tmp", None),
        ("r.7.part", None),
    ] {
        let place = job.place(name).unwrap();
        assert_eq!(files.role_at(job.mirror.head(), &place), role, "{name}");
    }
}

/// A step writes up to three records, each in an `open` of its own, and may first change a file of
/// the restart state.
#[test]
fn whatever_a_step_writes_it_is_cut_before_its_first_change_and_nowhere_else() {
    let records = [("state", 0), ("state", 3), ("state.bak", 0), ("state0", 0), ("state1", 0)];
    for (length, has_field) in
        [1, 2, 3].into_iter().flat_map(|length| [(length, false), (length, true)])
    {
        sequences(&records, length, |step| {
            if std::collections::BTreeSet::from_iter(step).len() < step.len() {
                return;
            }
            let mut job = Job::watching(Trigger::On("state*".into()), &["1"]);
            let field = Intent::Continue(job.find("1/a").unwrap().0);
            for number in 0..4 {
                let mut cuts =
                    Vec::from_iter(has_field.then(|| job.announce(0, Role::State, field.clone())));
                // The first step has nothing to back up.
                let is_made = |(path, _): &&(&str, u64)| {
                    number > 0 || !has_field || length == 1 || *path != "state.bak"
                };
                for &(path, offset) in step.iter().filter(is_made) {
                    cuts.push(job.save_at(0, path, offset, Calls::default()));
                }
                let places = Vec::from_iter((0..cuts.len()).filter(|&place| cuts[place].is_some()));
                assert_eq!(
                    places,
                    Vec::from_iter((number > 0).then_some(0)),
                    "{step:?} {has_field} {number}"
                );
            }
        });
    }
}

/// The ranks exchange a message at each step, and rank 1 has nothing to write at the second.
#[test]
fn a_rank_that_skips_a_step_is_not_paired_with_the_others_earlier_one() {
    for (pattern, expected) in [("own.?", vec![1]), ("own.?.{step}", vec![1, 3, 4])] {
        let mut job = Job::watching(Trigger::Each(pattern.into()), &[]);
        let mut saved = [0; 2];
        let mut cuts = Vec::new();
        let turns = (1..=5).flat_map(|step| [(1, step), (0, step)]);
        for (rank, step) in turns.filter(|&turn| turn != (1, 2)) {
            let name =
                pattern.replace('?', &format!("{rank}")).replace("{step}", &format!("{step}"));
            let calls = Calls { collective: 0, messages: step };
            cuts.extend(job.save_at(rank, &name, 0, calls).map(|_| saved));
            saved[rank as usize] = step;
        }
        assert_eq!(cuts, Vec::from_iter(expected.into_iter().map(|step| [step; 2])), "{pattern}");
    }
}

#[test]
fn files_of_one_marked_step_may_follow_different_collective_calls() {
    let mut job = Job::watching(Trigger::Each("r.{step}.*".into()), &[]);
    for (rank, name, calls) in [(0, "r.1.a", 1), (1, "r.1.b", 1), (0, "r.1.index", 2)] {
        assert_eq!(job.save(rank, name, calls), None);
    }
    assert_eq!(job.save(1, "r.2.b", 3), Some(Ok(())));
}

#[test]
fn ranks_that_rewrite_their_records_in_any_order_have_none_twice() {
    let end = GIVEN.len() as u64 + 3;
    let (next, last) = (write("1/a", Some(end)), write("1/a", Some(end - 3)));
    let whole = Act::Write("1/a".into(), Some(0), vec![1; end as usize + 3]);
    for (later, is_named) in [
        ([(0, &next), (1, &last)], false),
        ([(1, &last), (0, &next)], false),
        ([(0, &next), (0, &last)], true),
        ([(0, &next), (1, &whole)], true),
        ([(0, &next), (1, &write("1/a", Some(0)))], true),
    ] {
        let mut job = Job::watching(Trigger::On("restart".into()), &[]);
        job.save(0, "restart", 0);
        job.perform(1, &last);
        assert_eq!(job.save(0, "restart", 0), Some(Ok(())));
        job.mirror = Mirror::new(job.mirror.checkpoint(1).unwrap(), 1);
        later.iter().for_each(|(rank, act)| job.perform(*rank, act).unwrap());
        assert_eq!(job.mirror.head().repeated().count(), usize::from(is_named), "{later:?}");
    }
}

/// Each list has a bar wherever a cut fires. `new` makes or empties the restart file and writes it,
/// `all` and `head` write over all or some of it, and `A>B` renames.
#[test]
fn a_header_or_a_numbered_backup_is_not_taken_for_the_next_step() {
    for (is_there, steps) in [
        (false, "new head | new head | new head"),
        (true, "new head | new head | new head"),
        (false, "new | all | all"),
        (false, "new head | head | head"),
        (false, "new r>r.1 new | r>r.1 new | r>r.1 new"),
        (false, "new r>r.1 new r>r.2 new r>r.3 new"),
    ] {
        let (mut job, mut found) = (Job::watching(Trigger::On("r*".into()), &[]), Vec::new());
        is_there.then(|| job.perform(0, &write("r", None)));
        for word in steps.split(' ').filter(|&word| word != "|") {
            let inode = job.find("r").map(|(inode, _)| inode);
            let (intent, acts, name) = match (word.split_once('>'), inode) {
                (Some((old, new)), _) => {
                    let [from, to] = [old, new].map(|name| job.place(name).unwrap());
                    let intent = Intent::Operate(Operation::Move { from, to, may_replace: true });
                    (intent, vec![Act::Move(old.into(), new.into())], new)
                }
                (_, None) => {
                    found.extend(job.save(0, "r", 0).into_iter().flatten().map(|_| "|"));
                    found.push(word);
                    continue;
                }
                (_, Some(inode)) if word == "new" => {
                    let acts = vec![Act::Truncate("r".into(), 0), write("r", Some(0))];
                    (Intent::Truncate(inode, 0), acts, "r")
                }
                (_, Some(inode)) => {
                    let bytes = if word == "all" { 3 } else { 1 };
                    let act = Act::Write("r".into(), Some(0), vec![1; bytes]);
                    (Intent::Write(inode, 0..bytes as u64), vec![act], "r")
                }
            };
            let fired = job.announce(0, Role::Restart, intent);
            found.extend(fired.into_iter().flatten().map(|_| "|").chain([word]));
            acts.iter().for_each(|act| job.perform(0, act).unwrap());
            let finished = job.find(name).map(|(inode, _)| inode);
            job.arming.as_mut().unwrap().end(job.mirror.head(), 0, finished, Calls::default());
        }
        assert_eq!(found.join(" "), steps);
    }
}

/// Rank 0 writes its field and then the restart file. Rank 1's field comes anywhere in each step.
/// A new field is announced twice: when it is made, and when it is written.
#[test]
fn a_slower_ranks_field_is_never_saved_a_step_behind() {
    let ways = [(0, 1), (1, 1), (2, 1), (0, 2), (1, 2), (2, 2)];
    sequences(&ways, 5, |places| {
        let mut job = Job::watching(Trigger::On("restart".into()), &["a"]);
        let (mut steps, mut cuts) = ([0; 3], 0);
        for &(place, changes) in places {
            let mut order = vec![0, 2];
            order.insert(place, 1);
            for file in order {
                let fired = match ["0/a", "1/a"].get(file) {
                    Some(path) => {
                        let field = Intent::Continue(job.find(path).unwrap().0);
                        let change = |_| job.announce(file as Rank, Role::State, field.clone());
                        let mut fired = Vec::from_iter((0..changes).filter_map(change));
                        job.perform(file as Rank, &write(path, None));
                        fired.pop()
                    }
                    None => job.save(0, "restart", 0),
                };
                if fired == Some(Ok(())) {
                    assert_eq!(steps, [steps[0]; 3], "{places:?}");
                    cuts += 1;
                }
                steps[file] += 1;
            }
        }
        assert!(cuts == 4 || places.iter().any(|&(place, _)| place == 2), "{places:?}");
    });
}
