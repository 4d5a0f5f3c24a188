//! Tells a retry from a different job under the same name.

use gridspan_model::{
    job::{Blob, Divisible, Earlier, OrderedBy, Origin, Stage, Work},
    mpi::{Mpi, SOFTWARE_PATH},
    software::FILE_NAME,
};

const ORDER_DIFFERS: &str = "its --order, or the order of its chunks' places, differs";

/// What differs, in a user's words, unless the two are the same job.
pub fn difference(earlier: &Work, now: &Work) -> Option<String> {
    match (earlier, now) {
        (Work::Divisible(earlier), Work::Divisible(now)) => match in_same_chain(earlier, now) {
            Ok(now) => of_divisible(earlier, &now),
            Err(difference) => Some(difference),
        },
        (Work::Mpi(earlier), Work::Mpi(now)) => of_mpi(earlier, now),
        _ => Some("only one of the two is an MPI program".into()),
    }
}

/// Gives `now` all that `earlier` has from other jobs, if both read the same ones. Either may have
/// been described before those jobs had ended.
fn in_same_chain(earlier: &Divisible, now: &Divisible) -> Result<Divisible, String> {
    let is_same = |(one, other): (&Earlier, &Earlier)| one.is_same_as(other);
    let mut now = now.clone();
    if !now.survey.earlier.is_empty() {
        let names =
            |work: &Divisible| Vec::from_iter(work.survey.earlier.iter().map(Earlier::to_string));
        let division =
            |work: &Divisible| work.chain.division.clone().map(|asked| (asked.split, asked.chosen));
        if (names(earlier), division(earlier)) != (names(&now), division(&now))
            || !earlier.survey.earlier.iter().zip(&now.survey.earlier).all(is_same)
        {
            return Err("its input, --split or --chunks differs".into());
        }
        // Midpoints give an order only once the input has been listed.
        let then = &earlier.survey.order;
        let asked = &now.survey.order;
        let is_same_order = match [then, asked].map(|order| order.by == OrderedBy::Midpoints) {
            [true, true] => true,
            [false, false] => then.agrees_with(asked),
            _ => false,
        };
        is_same_order.then_some(()).ok_or(ORDER_DIFFERS)?;
        match now.expected_chunks() {
            expected if expected.is_none() || expected == earlier.expected_chunks() => {}
            _ if earlier.awaits_input() => return Err("its --expect-chunks differs".into()),
            expected => earlier.survey.require_chunks(expected)?,
        }
        now.survey.clone_from(&earlier.survey);
    }
    now.chain.division.clone_from(&earlier.chain.division);
    for (file, known) in now.files.iter_mut().zip(&earlier.files) {
        let jobs = earlier.chain.files.get(&file.name).zip(now.chain.files.get(&file.name));
        if file.name == known.name && jobs.is_some_and(is_same) {
            file.clone_from(known);
        } else if file.origin == Origin::Uploaded(Blob::STAND_IN) {
            // All stand-ins are equal, whatever they stand for.
            return Err(format!("the file `{}` is new or has changed", file.name));
        }
    }
    // Exports' rules may have changed in between, or narrow only a description that is finished.
    if now.unconfined() == earlier.unconfined() {
        now.needs.sites.clone_from(&earlier.needs.sites);
        now.needs.may_relay = earlier.needs.may_relay;
    } else if !earlier.chain.is_waiting {
        for keeping in earlier.earlier().filter_map(Earlier::keeping) {
            keeping.present_rules().confine(&mut now.needs)?;
        }
    }
    now.chain.unconfined.clone_from(&earlier.chain.unconfined);
    if earlier.chain.whole.as_deref().is_some_and(|whole| {
        (&whole.manifest, &whole.subset) == (&now.survey.manifest, &now.survey.subset)
            || !now.survey.earlier.is_empty()
    }) {
        now.survey.clone_from(&earlier.survey);
        now.costs.clone_from(&earlier.costs);
        now.chain.whole.clone_from(&earlier.chain.whole);
    }
    now.chain.files.clone_from(&earlier.chain.files);
    now.chain.is_waiting = earlier.chain.is_waiting;
    // Release 0.5 did not note it.
    now.chain.is_swapped &= earlier.chain.is_swapped;
    if let Some((own, known)) = now.chain.keeping.as_mut().zip(earlier.chain.keeping.as_ref()) {
        own.dataset = known.dataset;
        own.split.clone_from(&known.split);
        // No user chooses what a stage allows, and an earlier release chose otherwise.
        if let Some(own) = &mut own.stage {
            now.acceptance.clone_from(&earlier.acceptance);
            if let Some(known) = known.stage.clone() {
                *own = Stage { holders: own.holders.clone(), split: own.split.clone(), ..known };
            }
        }
        own.repair.clone_from(&known.repair);
        own.rules.clone_from(&known.rules);
        own.heard.clone_from(&known.heard);
    }
    Ok(now)
}

fn of_divisible(earlier: &Divisible, now: &Divisible) -> Option<String> {
    if now.survey.has_no_input && earlier.survey.input_chunks() != now.survey.input_chunks() {
        return Some("its --tasks differs".into());
    }
    if earlier.survey.subset != now.survey.subset {
        return Some("its --chunks or its input differs".into());
    }
    // Another input has another order too, and is the likelier cause.
    let size = |work: &Divisible| (work.chunks(), work.survey.bytes());
    if size(earlier) == size(now) && !earlier.survey.order.agrees_with(&now.survey.order) {
        return Some(ORDER_DIFFERS.into());
    }
    // Tasks are the same from whichever site they are submitted.
    let are_tasks = earlier.survey.has_no_input && now.survey.has_no_input;
    if earlier.survey.manifest != now.survey.manifest && !are_tasks {
        return Some("its input or --split differs, or an input file has changed".into());
    }
    let mut now = Divisible { survey: earlier.survey.clone(), ..now.clone() };
    if now.software_essence.is_some() && now.software_essence == earlier.software_essence {
        let files = now.files.iter_mut().zip(&earlier.files);
        let archives =
            files.filter(|(now, earlier)| now.name == FILE_NAME && earlier.name == FILE_NAME);
        archives.for_each(|(now, earlier)| now.clone_from(earlier));
    }
    // An earlier build's job lacks it, and is known by its archive.
    now.software_essence = earlier.software_essence;
    if let Some(file) = now.files.iter().find(|file| !earlier.files.contains(file)) {
        return Some(format!("the file `{}` is new or has changed", file.name));
    }
    // It only steers the plan, and earlier releases have counted it otherwise.
    for (own, known) in now.crops.iter_mut().zip(&earlier.crops) {
        own.step_bytes = known.step_bytes;
    }
    // It depends on who has the files open just now.
    now.needs.verifies_input = earlier.needs.verifies_input;
    // The earlier job's own files may have brought folders that its user did not have.
    if let (Some(own), Some(known)) = (&mut now.kernel.collecting, &earlier.kernel.collecting) {
        own.folders.clone_from(&known.folders);
    }
    // Hosts come and go with their exports, and an earlier release's job has no view.
    now.take_view_of(earlier);
    (*earlier != now).then(|| "its kernel, arguments or options differ".into())
}

fn of_mpi(earlier: &Mpi, now: &Mpi) -> Option<String> {
    let mut now = now.clone();
    if now.software_essence.is_some() && now.software_essence == earlier.software_essence {
        let archive = earlier.files.get_key_value(std::path::Path::new(SOFTWARE_PATH));
        now.files.extend(archive.map(|(path, file)| (path.clone(), *file)));
    }
    now.software_essence = earlier.software_essence;
    // An argument that named no file then may name one of the job's own outputs now.
    now.files.retain(|path, _| {
        earlier.files.contains_key(path) || !earlier.command.iter().any(|word| path == word)
    });
    let changed = now.files.iter().find(|&(path, file)| earlier.files.get(path) != Some(file));
    if let Some((path, _)) = changed {
        return Some(format!("{} is new or has changed", path.display()));
    }
    let is_changed =
        |path: &std::path::Path, blob| earlier.pins.get(path).is_some_and(|it| it.blob != blob);
    if let Some((path, _)) = now.pins.iter().find(|(path, pin)| is_changed(path, pin.blob)) {
        return Some(format!("{} has changed", path.display()));
    }
    now.pins.clone_from(&earlier.pins);
    now.inherited.clone_from(&earlier.inherited);
    now.umask = earlier.umask;
    now.stack_bytes = earlier.stack_bytes;
    // An earlier build's job lacks it, though its command was the same.
    now.counts_restarts_anew = earlier.counts_restarts_anew;
    // Hosts come and go, and their exports with them.
    if let (Some(now), Some(earlier)) = (&mut now.folder, &earlier.folder) {
        now.exports.clone_from(&earlier.exports);
        now.software.clone_from(&earlier.software);
        now.home.clone_from(&earlier.home);
        if let (Some(now), Some(earlier)) = (&mut now.copied_without, &earlier.copied_without) {
            now.clone_from(earlier);
        }
    }
    if let (Some(now), Some(earlier)) = (&mut now.in_place, &earlier.in_place) {
        now.readable.clone_from(&earlier.readable);
        now.blind.clone_from(&earlier.blind);
        now.mark.clone_from(&earlier.mark);
        now.home.clone_from(&earlier.home);
    }
    (*earlier != now).then(|| "its program, arguments, folder or options differ".into())
}

#[cfg(test)]
mod tests {
    use gridspan_catalog::examples::spec;
    use gridspan_model::job::{Keeping, Order, Places, Split, Stage};

    use super::*;

    #[test]
    fn a_job_is_the_same_only_if_its_leaves_are_whatever_has_ordered_them() {
        let ordered = |order: Order| spec("night", |work| work.survey.order = order).work.clone();
        let by_place = |text: &str| {
            let places = Places::parse(text.as_bytes()).unwrap();
            ordered(Order::along(&places, None, OrderedBy::GivenPlaces))
        };
        let stored = ordered(Order::default());
        assert_eq!(difference(&stored, &ordered(Order::plain(OrderedBy::Survey))), None);
        assert_eq!(difference(&stored, &by_place("1\n2\n3")), None);
        assert_eq!(difference(&stored, &by_place("2\n1\n3")).as_deref(), Some(ORDER_DIFFERS));
        assert_eq!(difference(&by_place("5\n4\n6"), &by_place("2\n1\n3")), None);
    }

    #[test]
    fn a_stage_of_release_0_5_is_attached_to() {
        let stage = |is_new: bool| {
            let keeping = Keeping {
                dataset: is_new.into(),
                job: "stage:s".into(),
                traces: None,
                rules: <_>::default(),
                stage: Some(Stage::new([].into(), Vec::new(), Split::File)),
                repair: None,
                heard: <_>::default(),
                split: is_new.then_some(Split::File),
            };
            spec("stage:s", |work| {
                work.chain.keeping = Some(keeping);
                work.acceptance.allowed.site_files = is_new;
            })
        };
        assert_eq!(difference(&stage(false).work, &stage(true).work), None);
    }
}
