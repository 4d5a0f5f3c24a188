//! Partials against a reference that keeps one optional value a cell and combines level by level.

use std::{
    fs,
    io::{Read, Write},
    sync::Arc,
};

use gridspan_model::{
    ChunkSet, Digest, InputDigest, JobId, PartialId, Tree,
    job::{Cell, NamedResult, Operator, Output, TraceFormat},
    tiles::{Ingredient, PartialVersion, Slice, TileName},
};
use gridspan_storage::{
    blob_store::BlobStore,
    partial::{
        Error, Fetched, KernelOutput, MemoryBudget, Outgoing, PartialSet, Partials, TiledResult,
    },
    room::Room,
};
use proptest::{collection::vec, prelude::*};
use tempfile::TempDir;

fn store(chunks: u64, output: Output) -> (TempDir, Partials) {
    let folder = TempDir::new().unwrap();
    let partials = Partials::new(folder.path().into(), JobId(1), Tree::new(chunks), output);
    (folder, partials.unwrap())
}

fn sums(cells: u64, windows: bool) -> Output {
    Output::Cells { operator: Operator::Sum, cell: Cell::F32, cells, windows }
}

fn leaf(partials: &Partials, chunk: u64, output: &[u8]) -> Result<PartialId, Error> {
    let mut file = partials.scratch()?;
    file.write_all(output)?;
    partials
        .adopt_leaf(chunk, Digest([output.len() as u8; 32]), file)
        .map(|_| PartialId::leaf(chunk))
}

fn window(first: u64, values: &[f32]) -> Vec<u8> {
    let header = [first, values.len() as u64].into_iter().flat_map(u64::to_le_bytes);
    header.chain(values.iter().flat_map(|value| value.to_le_bytes())).collect()
}

fn result(partials: &Partials, parts: &[PartialId]) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    assert_eq!(partials.finish(parts, &mut bytes)?, bytes.len() as u64);
    Ok(bytes)
}

/// Of very different sizes, so that any regrouping changes the sum; and now and then -0.
fn value(chunk: usize, cell: usize) -> f32 {
    let hash = (chunk as u32 * 7919 + cell as u32).wrapping_mul(2_654_435_761);
    if hash.is_multiple_of(11) { -0.0 } else { f32::from_bits(hash & 0x83ff_ffff | 0x3c00_0000) }
}

fn reference(mut level: Vec<Vec<Option<f32>>>) -> Vec<u8> {
    let add = |left: Vec<Option<f32>>, right: Vec<_>| {
        let pairs = left.into_iter().zip(right);
        pairs.map(|(a, b)| a.zip(b).map(|(a, b): (f32, f32)| a + b).or(a).or(b)).collect()
    };
    while level.len() > 1 {
        level = level.chunks(2).filter_map(|two| two.iter().cloned().reduce(add)).collect();
    }
    level[0].iter().flat_map(|cell| cell.unwrap_or(0.0).to_le_bytes()).collect()
}

/// Gaps and counts: tiny, about a block, and longer than a stripe.
fn length() -> impl Strategy<Value = usize> {
    prop_oneof![4 => 0..4usize, 3 => 16_370..16_390usize, 2 => 0..90_000usize, 1 => 0..600_000usize]
}

type Cells = Vec<Option<f32>>;

/// For each chunk's gaps and counts: the result's length, what kernels write, and the cells in it.
fn kernel_outputs(shapes: &[Vec<(usize, usize)>]) -> (u64, Vec<Vec<u8>>, Vec<Cells>) {
    let extent = |shape: &Vec<(usize, usize)>| shape.iter().map(|(gap, count)| gap + count).sum();
    let cells = shapes.iter().map(extent).max().unwrap_or(0usize) + 1;
    let (mut written, mut outputs) = (Vec::new(), vec![vec![None; cells]; shapes.len()]);
    for (chunk, shape) in shapes.iter().enumerate() {
        let (mut bytes, mut end) = (Vec::new(), 0);
        for (gap, count) in shape {
            let span = end + gap..end + gap + count;
            let values: Vec<_> = span.clone().map(|cell| value(chunk, cell)).collect();
            bytes.extend(window(span.start as u64, &values));
            end = span.end;
            span.for_each(|cell| outputs[chunk][cell] = Some(value(chunk, cell)));
        }
        written.push(bytes);
    }
    (cells as u64, written, outputs)
}

fn node(chunks: u64, output: Output, limit_bytes: u64) -> (TempDir, PartialSet) {
    let (folder, files) = store(chunks, output);
    (folder, PartialSet::new(files, MemoryBudget { pool: Default::default(), limit_bytes }))
}

fn compute(node: &PartialSet, chunk: u64, bytes: &[u8]) -> gridspan_model::Extent {
    let output = node.kernel_output().unwrap();
    output.file().write_all(bytes).unwrap();
    node.adopt_leaf(chunk, Digest([chunk as u8; 32]), output, &mut <_>::default()).unwrap()
}

fn sent(node: &PartialSet, id: PartialId) -> Vec<u8> {
    let mut bytes = Vec::new();
    match node.outgoing(id).unwrap() {
        Outgoing::Memory(encoded) => bytes = encoded.pieces().concat(),
        Outgoing::File(mut file) => drop(file.read_to_end(&mut bytes).unwrap()),
    }
    bytes
}

fn as_file(bytes: &[u8]) -> Option<Fetched> {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(bytes).unwrap();
    Some(Fetched::File(file))
}

fn fetch(node: &PartialSet, from: &PartialSet, id: PartialId) -> Option<Fetched> {
    let in_memory = from.resident(id).and_then(|source| {
        let mut room = node.make_room_for(source.layout()?)?;
        room.cells_mut()
            .into_iter()
            .zip(source.cells())
            .for_each(|(to, it)| to.copy_from_slice(it));
        Some(Fetched::Memory(room))
    });
    in_memory.or_else(|| as_file(&sent(from, id)))
}

/// Three narrow cells, and then wide ones that cross many blocks and pages, none of them aligned.
#[test]
fn named_results_are_combined_each_in_its_own_way_in_files_and_in_memory() {
    const WIDE: u64 = 300_001;
    let kinds = [(Operator::Min, Cell::F32, 3), (Operator::Sum, Cell::F64, WIDE)];
    let results = Vec::from_iter(kinds.into_iter().chain([(Operator::Max, Cell::U32, 1)]).map(
        |(operator, cell, cells)| NamedResult {
            name: "a".into(),
            operator,
            cell,
            shape: vec![cells],
        },
    ));
    let wide = |chunk: u64, cell: u64| f64::from(value(chunk as usize, cell as usize)) / 3.0;
    let arrays = |narrow: f32, wide: &dyn Fn(u64) -> f64, last: u32| {
        let wide = Vec::from_iter((0..WIDE).flat_map(|cell| wide(cell).to_le_bytes()));
        [narrow.to_le_bytes().repeat(3), wide, last.to_le_bytes().into()]
    };
    let expected = arrays(1.0, &|it| (wide(0, it) + wide(1, it)) + wide(2, it), u32::MAX).concat();
    for (windows, limit_bytes) in [(false, 0), (true, 0), (false, 1 << 30), (true, 1 << 30)] {
        let output = Output::Named { since: <_>::default(), results: results.clone(), windows };
        let encode = |arrays: [Vec<u8>; 3]| {
            let headers = [[0, 3], [3, WIDE], [3 + WIDE, 1]].map(|it| it.map(u64::to_le_bytes));
            let header = |place: usize| if windows { headers[place].concat() } else { Vec::new() };
            Vec::from_iter((0..3).flat_map(|place| [header(place), arrays[place].clone()].concat()))
        };
        let [(_a, here), (_b, there)] = [(); 2].map(|()| node(3, output.clone(), limit_bytes));
        for (chunk, node) in [(0, &here), (1, &there), (2, &here)] {
            // The last result has the bits of a NaN, and is an integer.
            let arrays = arrays(1.0 + chunk as f32, &|it| wide(chunk, it), u32::MAX - chunk as u32);
            assert_eq!(compute(node, chunk, &encode(arrays)).first_nan, None);
        }
        let (root, [a, b, c]) = (Tree::new(3).root(), [0, 1, 2].map(PartialId::leaf));
        here.combine(root, vec![(a, None), (b, fetch(&here, &there, b)), (c, None)]).unwrap();
        let (_folder, replica) = store(3, output);
        let mut file = replica.scratch().unwrap();
        file.write_all(&sent(&here, root)).unwrap();
        replica.adopt(root, file).unwrap();
        assert!(result(&replica, &[root]).unwrap() == expected);

        // This cell straddles the first two blocks.
        let straddler = ((64 << 10) - 12 - if windows { 32 } else { 0 }) / 8;
        let spoilt = arrays(0.0, &|it| if it == straddler { f64::NAN } else { 0.0 }, 0);
        assert_eq!(compute(&there, 0, &encode(spoilt)).first_nan, Some(0));
        let across = leaf(&replica, 0, &window(2, &[0.0; 2])).unwrap_err().to_string();
        assert!(!windows || across.contains("the next result begins at cell 3"), "{across}");
    }
}

#[test]
fn with_memory_to_spare_a_node_writes_no_file_and_a_damaged_part_costs_it_none_of_its_own() {
    let [(folder, here), (_other, there)] = [(); 2].map(|()| node(2, sums(3, true), 1 << 30));
    compute(&here, 0, &window(0, &[1.0, 2.0]));
    assert_eq!(compute(&there, 1, &window(1, &[3.0, f32::NAN])).first_nan, Some(1));
    let (root, [left, right]) = (Tree::new(2).root(), [0, 1].map(PartialId::leaf));
    let combine = |bytes: &[u8]| here.combine(root, vec![(left, None), (right, as_file(bytes))]);
    let mut damaged = sent(&there, right);
    damaged[17] ^= 1;
    assert!(matches!(combine(&damaged), Err(Error::Unreadable(id)) if id == right));
    let extent = combine(&sent(&there, right)).unwrap();
    assert_eq!((extent.cells, extent.first_nan), (0..3, Some(1)));
    assert!(sent(&here, root).starts_with(&window(0, &[1.0, 5.0, f32::NAN])));
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn any_windows_grouped_in_any_way_give_the_reference(
        shapes in vec(vec((length(), length()), 0..8), 1..12),
        cuts in vec(0..12u64, 0..3),
    ) {
        let (cells, written, outputs) = kernel_outputs(&shapes);
        let tree = Tree::new(shapes.len() as u64);
        let (_folder, partials) = store(tree.chunks(), sums(cells, true));
        for (chunk, bytes) in written.iter().enumerate() {
            leaf(&partials, chunk as u64, bytes)?;
        }
        let mut edges: Vec<_> = cuts.into_iter().map(|cut| cut % tree.chunks()).collect();
        edges.extend([0, tree.chunks()]);
        edges.sort();
        let parts: Vec<_> = edges.windows(2).flat_map(|two| tree.subtrees(&(two[0]..two[1]).into())).collect();
        for &part in &parts {
            let extent = partials.combine(part, &Vec::from_iter(tree.span(part).map(PartialId::leaf)))?;
            prop_assert_eq!(partials.check(part)?, extent);
        }
        prop_assert!(result(&partials, &parts)? == reference(outputs));
    }

    #[test]
    fn nodes_give_the_reference_however_little_memory_they_have(
        shapes in vec(vec((length(), length()), 0..8), 1..12),
        limits in vec(prop_oneof![Just(0), 0..8_000_000u64, Just(1 << 30)], 2),
        mut places: u64,
    ) {
        let (cells, written, outputs) = kernel_outputs(&shapes);
        let (tree, output) = (Tree::new(shapes.len() as u64), sums(cells, true));
        let nodes: Vec<_> = limits.iter().map(|&limit| node(tree.chunks(), output.clone(), limit)).collect();
        let mut draw = || {
            places = places.rotate_right(1);
            places as usize & 1
        };
        // What is held, and where. The last two are siblings whenever they can be.
        let mut held = Vec::new();
        for (chunk, bytes) in (0..).zip(&written) {
            held.push((PartialId::leaf(chunk), draw()));
            compute(&nodes[held.last().unwrap().1].1, chunk, bytes);
            while let [.., (left, _), (right, _)] = held[..]
                && let Some((_, parent)) = tree.sibling_and_parent(right).filter(|it| it.0 == left)
            {
                let (parts, at) = (held.split_off(held.len() - 2), draw());
                // A part that is being sent meanwhile must not change.
                let sending = nodes[parts[0].1].1.outgoing(left).filter(|_| draw() == 0);
                let obtain = |&(id, from): &(_, usize)| {
                    (id, (from != at).then(|| fetch(&nodes[at].1, &nodes[from].1, id)).flatten())
                };
                nodes[at].1.combine(parent, parts.iter().map(obtain).collect())?;
                drop(sending);
                parts.iter().for_each(|&(id, from)| nodes[from].1.remove(id));
                held.push((parent, at));
            }
        }
        let (_folder, reducer) = store(tree.chunks(), output);
        let mut file = reducer.scratch()?;
        file.write_all(&sent(&nodes[held[0].1].1, tree.root()))?;
        reducer.adopt(tree.root(), file)?;
        prop_assert!(result(&reducer, &[tree.root()])? == reference(outputs));
    }

    #[test]
    fn any_changed_bit_or_lost_end_is_found(place: prop::sample::Index, bit in 0..8u8, cut: bool) {
        let (_folder, partials) = store(1, sums(40, true));
        let id = leaf(&partials, 0, &window(3, &[1.0; 30]))?;
        let mut bytes = fs::read(partials.path(id))?;
        let place = place.index(bytes.len());
        if cut { bytes.truncate(place) } else { bytes[place] ^= 1u8 << bit }
        fs::write(partials.path(id), bytes)?;
        prop_assert!(matches!(partials.check(id), Err(Error::Unreadable(_))));
        prop_assert!(matches!(result(&partials, &[id]), Err(Error::Unreadable(_))));
    }
}

#[test]
fn a_partial_cannot_pass_for_another() {
    let (folder, partials) = store(2, sums(1, false));
    let (first, second) = (leaf(&partials, 0, &[0; 4]).unwrap(), PartialId::leaf(1));
    fs::copy(partials.path(first), partials.path(second)).unwrap();
    assert!(
        matches!(result(&partials, &[first, second]), Err(Error::Unreadable(id)) if id == second)
    );
    let other_job = Partials::new(folder.path().into(), JobId(2), Tree::new(2), sums(1, false));
    assert!(other_job.unwrap().check(first).is_err());
    assert!(matches!(result(&partials, &[first, first]), Err(Error::Mismatch(_))));
}

#[test]
fn malformed_output_is_explained() {
    let cases = [
        (false, vec![0; 39], "it has 39 bytes, and 10 cells of 4 bytes make 40"),
        (true, vec![0; 15], "ends inside its 16-byte header"),
        (true, window(9, &[0.0; 2]), "2 cells from cell 9, and the result has 10"),
        (true, window(u64::MAX, &[0.0; 2]), "the result has 10"),
        (true, window(0, &[0.0; 2])[..20].to_vec(), "only 4 bytes follow"),
        (true, [window(2, &[0.0; 2]), window(3, &[0.0])].concat(), "ascending and disjoint"),
    ];
    for (windows, output, expected) in cases {
        let (_folder, partials) = store(1, sums(10, windows));
        let message = leaf(&partials, 0, &output).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn concatenation_keeps_the_order_of_the_chunks() {
    let (_folder, partials) = store(3, Output::Concat);
    let outputs = [vec![1; 100_001], vec![], vec![3; 7]];
    let ids = [0, 1, 2].map(|chunk| leaf(&partials, chunk, &outputs[chunk as usize]).unwrap());
    let pair = PartialId { level: 1, index: 0 };
    assert_eq!(partials.combine(pair, &ids[..2]).unwrap().cells, 0..2);
    assert_eq!(result(&partials, &[pair, ids[2]]).unwrap(), outputs.concat());
}

#[test]
fn traces_are_summed_under_the_first_chunks_headers() {
    let trace = |number: u8, samples: &[f32]| {
        let mut bytes = vec![0; 240];
        (bytes[0], bytes[114], bytes[116]) = (number, samples.len() as u8, 1);
        bytes.extend(samples.iter().flat_map(|sample| sample.to_le_bytes()));
        bytes
    };
    let output = Output::Traces { operator: Operator::Sum, format: TraceFormat::Su };
    let (folder, partials) = store(3, output);
    let ids = [0, 1, 2].map(|n| leaf(&partials, n, &trace(n as u8 + 1, &[1.0, n as f32])).unwrap());
    let pair = PartialId { level: 1, index: 0 };
    partials.combine(pair, &ids[..2]).unwrap();
    assert_eq!(result(&partials, &[pair, ids[2]]).unwrap(), trace(1, &[3.0, 3.0]));

    /// Fails if the folder has a scratch file as the result is written.
    struct Watcher<'a>(&'a TempDir, Vec<u8>);
    impl Write for Watcher<'_> {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            let mut names = fs::read_dir(self.0)?.flatten().map(|entry| entry.file_name());
            assert!(!names.any(|name| name.to_string_lossy().starts_with(".tmp")));
            self.1.write(bytes)
        }
        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }
    let mut preview = Watcher(&folder, Vec::new());
    let whole = trace(1, &[3.0, 3.0]);
    let previewing = partials.preview_twice(|blob, missing| {
        assert!(missing.is_empty() && blake3::hash(&whole) == blob.digest.0 && blob.bytes == 248);
        &mut preview
    });
    previewing.unwrap();
    assert_eq!(preview.1, whole);

    leaf(&partials, 2, &trace(3, &[1.0; 3])).unwrap();
    let message = result(&partials, &[pair, ids[2]]).unwrap_err().to_string();
    assert!(message.contains("from 2 on wrote 1 traces with 3 samples"), "{message}");
}

#[test]
fn a_partial_names_its_first_chunk_with_a_nan_and_takes_no_header_for_one() {
    let like_a_nan = u64::from(f32::NAN.to_bits());
    let (_folder, partials) = store(4, sums(1 << 32, true));
    let mut late = vec![1.0; 40_000];
    late[39_000] = f32::NAN;
    let outputs = [
        [window(0, &[1.0; 20_000]), window(like_a_nan, &[f32::MAX])].concat(),
        [window(like_a_nan, &[1.0]), window(like_a_nan + 5, &late)].concat(),
        window(7, &[f32::NAN]),
        Vec::new(),
    ];
    let leaves = (0..).zip(&outputs).map(|(chunk, output)| leaf(&partials, chunk, output).unwrap());
    let leaves: Vec<_> = leaves.collect();
    let named: Vec<_> = leaves.iter().map(|&id| partials.check(id).unwrap().first_nan).collect();
    assert_eq!(named, [None, Some(1), Some(2), None]);
    assert_eq!(partials.combine(Tree::new(4).root(), &leaves).unwrap().first_nan, Some(1));
}

#[test]
fn an_infinity_counts_as_a_nan_unless_any_other_cell_outweighs_it() {
    let cases = [
        (Operator::Sum, [Some(0), Some(0)]),
        (Operator::Min, [Some(0), None]),
        (Operator::Max, [None, Some(0)]),
    ];
    for (operator, expected) in cases {
        let (_folder, partials) =
            store(1, Output::Cells { operator, cell: Cell::F64, cells: 1, windows: false });
        let found = [f64::NEG_INFINITY, f64::INFINITY].map(|cell| {
            partials.check(leaf(&partials, 0, &cell.to_le_bytes()).unwrap()).unwrap().first_nan
        });
        assert_eq!(found, expected, "{operator:?}");
    }
}

#[test]
fn a_summed_trace_is_live_if_any_chunk_has_it_live_however_the_parts_are_grouped() {
    let output = Output::Traces { operator: Operator::Sum, format: TraceFormat::Su };
    let (_folder, partials) = store(3, output);
    let image = |live: &[usize]| {
        let trace = |place| {
            let mut trace = vec![0; 240];
            trace[28] = if live.contains(&place) { 1 } else { 2 };
            trace[114] = 1;
            trace.extend(f32::from(live.contains(&place)).to_le_bytes());
            trace
        };
        Vec::from_iter((0..4).flat_map(trace))
    };
    let ids = [0, 1, 2].map(|chunk| leaf(&partials, chunk, &image(&[chunk as usize])).unwrap());
    let pair = PartialId { level: 1, index: 0 };
    partials.combine(pair, &ids[..2]).unwrap();
    for parts in [&ids[..], &[pair, ids[2]]] {
        assert_eq!(result(&partials, parts).unwrap(), image(&[0, 1, 2]), "{parts:?}");
    }
}

#[test]
fn a_preview_has_the_largest_sound_partials_and_names_the_other_chunks() {
    let (_folder, partials) = store(5, Output::Concat);
    let leaves = [0, 1, 3, 4].map(|chunk| leaf(&partials, chunk, &[b'a' + chunk as u8]).unwrap());
    partials.combine(PartialId { level: 1, index: 0 }, &leaves[..2]).unwrap();
    let mut rotten = std::fs::read(partials.path(leaves[3])).unwrap();
    rotten[0] ^= 1;
    std::fs::write(partials.path(leaves[3]), rotten).unwrap();
    let preview = partials.scratch().unwrap();
    assert_eq!(partials.preview(preview.as_file()).unwrap(), ChunkSet::from(vec![2..3, 4..5]));
    assert_eq!(std::fs::read(preview).unwrap(), b"abd");
}

#[test]
fn a_job_inherits_only_the_partials_that_were_made_from_the_input_that_it_names() {
    let (old_folder, old) = store(4, Output::Concat);
    let leaves = [0, 1, 2].map(|chunk| leaf(&old, chunk, b"x").unwrap());
    let pair = PartialId { level: 1, index: 0 };
    old.combine(pair, &leaves[..2]).unwrap();
    let input = |chunk, length| InputDigest::of(chunk, Digest([length; 32]));
    let new = Partials::new(old_folder.path().join("new"), JobId(2), Tree::new(4), Output::Concat);
    let (new, both) = (new.unwrap(), [input(0, 1), input(1, 1)].into_iter().sum());
    new.inherit(old_folder.path(), JobId(1), &[(pair, both), (leaves[2], input(2, 9))]);
    assert_eq!(new.inventory().unwrap(), [(pair, both)]);
    new.check(pair).unwrap();
}

#[test]
fn a_stopped_job_keeps_the_partials_that_the_next_of_its_series_inherits() {
    let (old_folder, old) = store(2, Output::Concat);
    let kept = [(leaf(&old, 0, b"x").unwrap(), InputDigest::of(0, Digest([1; 32])))];
    let new = Partials::new(old_folder.path().join("new"), JobId(2), Tree::new(2), Output::Concat);
    let new = new.unwrap();
    let no_room = Room::of("/proc".as_ref());
    new.clone().within(&no_room).inherit_copies(old_folder.path(), JobId(1), &kept);
    assert_eq!(new.inventory().unwrap(), []);
    new.inherit_copies(old_folder.path(), JobId(1), &kept);
    for partials in [old, new] {
        assert_eq!(partials.inventory().unwrap(), kept);
        partials.check(kept[0].0).unwrap();
    }
}

#[test]
fn neither_a_combine_nor_a_preview_takes_the_logs_reserve() {
    let (_folder, partials) = store(2, Output::Concat);
    let parts = [0, 1].map(|chunk| leaf(&partials, chunk, b"x").unwrap());
    let partials = partials.within(&Room::of("/proc".as_ref()));
    let combined = partials.combine(Tree::new(2).root(), &parts).map(drop);
    for outcome in [combined, partials.preview(&tempfile::tempfile().unwrap()).map(drop)] {
        let is_full = matches!(&outcome, Err(Error::Disk(it)) if it.kind() == std::io::ErrorKind::StorageFull);
        assert!(is_full, "{outcome:?}");
    }
}

#[test]
fn an_output_on_the_disk_is_believed_only_if_it_kept_to_room_that_was_reserved() {
    let (_folder, node) = node(1, Output::Concat, 0);
    let write = |bytes: usize, truncates: bool| {
        let output = node.kernel_output().unwrap();
        if truncates {
            output.file().set_len(0).unwrap();
        }
        output.file().write_all(&vec![7; bytes]).unwrap();
        node.measure(&output).unwrap()
    };
    // The first finds out whether this file system can reserve room at all.
    write(1000, false);
    let is_on_disk = matches!(node.kernel_output().unwrap(), KernelOutput::OnDisk { .. });
    assert_eq!(write(1200, false), Some(1200));
    for (bytes, truncates) in [(50_000, false), (10, true)] {
        assert_eq!(write(bytes, truncates).is_none(), is_on_disk);
        assert_eq!(write(bytes, truncates), Some(bytes as u64));
    }
}

#[test]
fn nor_is_it_believed_if_its_kernel_has_sought_beyond_the_room() {
    use std::io::{Seek, SeekFrom};

    let (_folder, node) = node(1, Output::Concat, 0);
    let output = node.kernel_output().unwrap();
    let is_on_disk = matches!(output, KernelOutput::OnDisk { .. });
    output.file().write_all(b"header").unwrap();
    // A write there that a full disk has refused leaves no other trace.
    output.file().seek(SeekFrom::Start(1 << 40)).unwrap();
    assert_eq!(node.measure(&output).unwrap().is_none(), is_on_disk);
    assert!(matches!(node.kernel_output().unwrap(), KernelOutput::InMemory(..)));
}

#[test]
fn nor_if_it_has_changed_behind_its_kernel_unless_every_output_does() {
    use std::os::unix::fs::FileExt;

    let (_folder, node) = node(1, Output::Concat, 0);
    let is_believed = |changed_at: u64| {
        let output = node.kernel_output().unwrap();
        output.file().write_all(&[7; 100_000]).unwrap();
        let KernelOutput::OnDisk { guard, .. } = &output else { return None };
        guard.catch_up().unwrap();
        output.file().write_all_at(b"x", changed_at).unwrap();
        Some(node.measure(&output).unwrap().is_some())
    };
    // A file system that cannot reserve room has outputs in memory from the second on.
    assert_ne!(is_believed(100), Some(true));
    for (changed_at, expected) in
        [(0, true), (50_000, false), (50_000, true), (0, true), (9000, false)]
    {
        assert_ne!(is_believed(changed_at), Some(!expected), "{changed_at}");
    }
}

#[test]
fn nor_if_a_part_has_changed_that_was_written_out_of_order() {
    use std::os::unix::fs::FileExt;

    let (_folder, node) = node(1, Output::Concat, 0);
    let is_believed = |rots_at: Option<u64>| {
        let output = node.kernel_output().unwrap();
        let KernelOutput::OnDisk { guard, .. } = &output else { return None };
        for start in [200_000, 0, 100_000] {
            output.file().write_all_at(&[7; 100_000], start).unwrap();
            (0..4).for_each(|_| guard.catch_up().unwrap());
        }
        rots_at.iter().for_each(|&start| output.file().write_all_at(b"x", start).unwrap());
        Some(node.measure(&output).unwrap().is_some())
    };
    // A file system that cannot reserve room has outputs in memory from the second on.
    is_believed(None);
    for rots_at in [None, Some(50_000), None, Some(150_000), None, Some(250_000)] {
        assert_ne!(is_believed(rots_at), Some(rots_at.is_some()), "{rots_at:?}");
    }
}

#[test]
fn nor_if_its_disk_was_full_for_a_while() {
    // The test starts itself again, with a small disk of its own.
    let disk = tempfile::tempdir().unwrap();
    if std::env::var_os("HAS_SMALL_DISK").is_none() {
        let script = "mount -t tmpfs -o size=80m small $TMPDIR && exec $0 nor_if_its_disk_was_full";
        let mut again = std::process::Command::new("unshare");
        again.args(["-rm", "sh", "-c", script]).arg(std::env::current_exe().unwrap());
        let ran = again.env("HAS_SMALL_DISK", "1").env("TMPDIR", disk.path()).output().unwrap();
        return assert!(ran.status.success(), "{ran:?}");
    }
    let (_folder, node) = node(1, Output::Concat, 0);
    for fills in [true, false, true, true] {
        let (output, other) = (node.kernel_output().unwrap(), disk.path().join("other"));
        let KernelOutput::OnDisk { guard, .. } = &output else { panic!("it is in memory") };
        if fills {
            std::fs::write(&other, vec![1; 80 << 20]).unwrap_err();
            guard.catch_up().unwrap();
            std::fs::remove_file(other).unwrap();
        }
        assert_eq!(node.measure(&output).unwrap().is_none(), fills);
    }
    assert!(matches!(node.kernel_output().unwrap(), KernelOutput::InMemory(..)));

    // The little room that is left at every look may be taken between two.
    let (_folder, node) = self::node(1, Output::Concat, 0);
    let output = node.kernel_output().unwrap();
    let room = nix::sys::statvfs::statvfs(disk.path()).unwrap();
    let most = vec![1; (room.blocks_available() * room.fragment_size()) as usize - (2 << 20)];
    std::fs::write(disk.path().join("other"), most).unwrap();
    assert_eq!(node.measure(&output).unwrap(), None);
}

#[test]
fn a_partial_of_release_0_2_0_is_read() {
    let (_folder, partials) = store(1, sums(4, true));
    let mut file = partials.scratch().unwrap();
    file.write_all(include_bytes!("0.2.0/partial")).unwrap();
    partials.adopt(PartialId::leaf(0), file).unwrap();
    let expected = [0.0, 1.5, 2.5, 0.0].map(f32::to_le_bytes).concat();
    assert_eq!(result(&partials, &[PartialId::leaf(0)]).unwrap(), expected);
}

#[test]
fn a_tile_that_has_changed_on_the_disk_is_not_saved() {
    let (_folder, home) = store(1, sums(4, true));
    leaf(&home, 0, &window(0, &[1.0])).unwrap();
    let (folder, _, owner) = tiled(1, sums(4, true));
    let names = make_tiles(&home, 1, &owner);
    let on_disk = std::fs::read_dir(folder.path().join("saved")).unwrap().next().unwrap().unwrap();
    std::fs::write(on_disk.path(), [7; 16]).unwrap();
    assert_eq!(owner.seal(&names).unwrap_err().kind(), std::io::ErrorKind::InvalidData);
}

#[test]
fn a_tile_is_made_from_a_partial_that_is_still_arriving_but_never_from_bytes_that_have_not() {
    const TILE_BYTES: usize = 1 << 20;
    let values = Vec::from_iter((0..3 * TILE_BYTES / 4).map(|cell| value(0, cell)));
    let output = sums(values.len() as u64, true);
    let (id, (_folder, node)) = (PartialId::leaf(0), node(1, output.clone(), 100 << 20));
    compute(&node, 0, &window(0, &values));
    let mut file = sent(&node, id);
    let index = node.index_of(id, &node.outgoing(id).unwrap()).unwrap();
    let (folder, partials) = store(1, output);
    let blob_store = BlobStore::open(&folder.path().join("saved")).unwrap();
    let result = Arc::new(TiledResult::new(&partials, &blob_store, folder.path()).unwrap());
    let mut scratch = partials.scratch().unwrap();
    let (arrival, extent) =
        partials.begin_arrival(id, scratch.as_file(), file.len() as u64, &index).unwrap();
    assert!(extent.tiles.tiles().eq(0..3));
    let ingredients = [Ingredient::Whole(PartialVersion { id, digest: extent.digest })];
    let make = |tile| result.writer(tile).unwrap().make(&ingredients);
    file[3 * TILE_BYTES / 2] ^= 1;
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| make(0));
        for step in file[..5 * TILE_BYTES / 2].chunks(100_000) {
            scratch.write_all(step).unwrap();
            arrival.advance(step.len() as u64);
        }
        waiting.join().unwrap().unwrap();
    });
    let name = [extent.digest].into_iter().sum();
    assert!(result.read_block(0, name, 0).unwrap() == window(0, &values)[16..][..TILE_BYTES]);
    assert!(matches!(make(1), Err(Error::Unreadable(_))), "it has arrived damaged");
    assert!(matches!(make(2), Err(Error::Unreadable(_))), "its sender has stalled");
    drop(arrival);
    assert!(matches!(make(0), Err(Error::Unreadable(_))));
}

/// A check speaks for one writing of a tile, and only until a reader finds otherwise.
#[test]
fn the_seal_reads_a_tile_unless_it_has_been_found_sound_as_it_is() {
    let is_sealed_after = |steps: &[&str]| {
        let (_folder, home) = store(1, sums(4, true));
        leaf(&home, 0, &window(0, &[1.0])).unwrap();
        let (folder, _, owner) = tiled(1, sums(4, true));
        let began = std::time::Instant::now();
        let names = make_tiles(&home, 1, &owner);
        let draft = std::fs::read_dir(folder.path().join("saved")).unwrap().next().unwrap();
        let draft = draft.unwrap().path();
        for &step in steps {
            match step {
                "check" => owner.check_tiles_written_before(std::time::Instant::now()),
                "check older tiles" => owner.check_tiles_written_before(began),
                "damage" => std::fs::write(&draft, [7; 16]).unwrap(),
                "write again" => drop(make_tiles(&home, 1, &owner)),
                "read" => drop(owner.read_block(0, names[0], 0)),
                other => panic!("{other}"),
            }
        }
        owner.seal(&names).is_ok()
    };
    assert!(is_sealed_after(&["check", "write again", "read"]));
    assert!(!is_sealed_after(&["damage", "check"]));
    assert!(!is_sealed_after(&["check older tiles", "damage"]));
    assert!(!is_sealed_after(&["check", "write again", "damage"]));
    assert!(!is_sealed_after(&["check", "damage", "read"]));
    // As with damage just after the seal, it is for readers and the scrub to find this.
    assert!(is_sealed_after(&["check", "damage"]));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    /// Each chunk comes in any order, and first as another attempt that wrote a neighbour's cells.
    #[test]
    fn tiles_that_are_made_again_only_when_their_names_change_have_the_bits_of_the_reference(
        shapes in vec(vec((length(), length()), 0..4), 1..7),
        order in Just(Vec::from_iter(0..7usize)).prop_shuffle(),
    ) {
        let (cells, written, outputs) = kernel_outputs(&shapes);
        let (folder, partials) = store(shapes.len() as u64, sums(cells, true));
        let blob_store = BlobStore::open(&folder.path().join("saved")).unwrap();
        let result = Arc::new(TiledResult::new(&partials, &blob_store, folder.path()).unwrap());
        let mut names = vec![None; result.layout().count()];
        let mut parts = std::collections::BTreeMap::new();
        let chunks = order.into_iter().filter(|&chunk| chunk < shapes.len());
        for (chunk, shape) in chunks.flat_map(|chunk| [(chunk, (chunk + 1) % shapes.len()), (chunk, chunk)]) {
            let id = leaf(&partials, chunk as u64, &written[shape]).unwrap();
            parts.insert(id, partials.check(id).unwrap());
            for (tile, held) in names.iter_mut().enumerate() {
                let touching = parts.iter().filter(|(_, extent)| extent.tiles.contains(tile));
                let versions = touching.map(|(&id, extent)| PartialVersion { id, digest: extent.digest });
                let name: TileName = versions.clone().map(|version| version.digest).sum();
                if held.replace(name) != Some(name) {
                    result.writer(tile).unwrap().make(&Vec::from_iter(versions.map(Ingredient::Whole))).unwrap();
                }
            }
        }
        let blob = result.seal(&Vec::from_iter(names.into_iter().flatten())).unwrap();
        let expected = reference(outputs);
        assert_eq!((blob.digest.0, blob.bytes), (blake3::hash(&expected).into(), expected.len() as u64));
        blob_store.verify(blob).unwrap();
    }
}

/// On a host with little memory, each slot once reserved the whole result on the disk.
#[test]
fn the_first_window_of_a_huge_result_needs_no_room_for_all_of_it() {
    let (_folder, node) = node(1, sums(1 << 38, true), 100 << 20);
    assert!(matches!(node.kernel_output().unwrap(), KernelOutput::InMemory(_, Some(_))));
}

#[test]
fn an_output_that_waits_to_be_taken_in_is_checked_and_can_no_longer_change() {
    let (_folder, node) = node(2, sums(10, true), 100 << 20);
    let check = |bytes: &[u8]| {
        let output = node.kernel_output().unwrap();
        output.file().write_all(bytes).unwrap();
        node.check_leaf(0, Digest([0; 32]), &output).map(|extent| (output, extent.unwrap()))
    };
    assert!(matches!(check(&window(9, &[1.0, 2.0])), Err(Error::Malformed(_))));
    let (output, extent) = check(&window(3, &[1.0, 2.0])).unwrap();
    assert!(output.file().set_len(0).is_err() && output.file().write_all(b"late").is_err());
    assert_eq!(node.adopt_leaf(0, Digest([0; 32]), output, &mut <_>::default()).unwrap(), extent);
}

/// Two threads share it, and their border lies within a page, a window and a cell.
#[test]
fn a_huge_output_is_taken_in_whole_and_searched_to_its_end() {
    const CELLS: usize = 33 << 20;
    let (_folder, node) = node(1, sums(CELLS as u64 + 9, true), 1 << 30);
    let long = Vec::from_iter((0..CELLS).map(|cell| value(0, cell)));
    let written = [window(0, &long), window(CELLS as u64 + 3, &[f32::NEG_INFINITY])].concat();
    assert_eq!(compute(&node, 0, &written).first_nan, Some(0));
    let held = node.resident(PartialId::leaf(0)).unwrap().cells().concat();
    assert!(held == [&written[16..][..4 * CELLS], &written[written.len() - 4..]].concat());
}

/// A replica that holds none of the partials.
fn tiled(chunks: u64, output: Output) -> (TempDir, BlobStore, Arc<TiledResult>) {
    let (folder, partials) = store(chunks, output);
    let blob_store = BlobStore::open(&folder.path().join("saved")).unwrap();
    let result = TiledResult::new(&partials, &blob_store, folder.path()).unwrap();
    (folder, blob_store, Arc::new(result))
}

/// Has `owner` make each tile from slices of the leaves at `home`, and returns the tiles' names.
fn make_tiles(home: &Partials, chunks: u64, owner: &Arc<TiledResult>) -> Vec<TileName> {
    let leaves = (0..chunks).map(PartialId::leaf);
    let leaves = Vec::from_iter(leaves.map(|id| (id, home.check(id).unwrap())));
    let make = |tile| {
        let mut ingredients = Vec::new();
        for (id, extent) in leaves.iter().filter(|(_, extent)| extent.tiles.contains(tile)) {
            let slice = Slice { partial: PartialVersion { id: *id, digest: extent.digest }, tile };
            let (mut file, _claim) = owner.begin_slice(0).unwrap();
            std::io::copy(&mut home.cut(slice).unwrap(), &mut file).unwrap();
            owner.adopt_slice(slice, file).unwrap();
            ingredients.push(Ingredient::Slice(slice));
        }
        owner.writer(tile).unwrap().make(&ingredients).unwrap();
        ingredients.iter().map(|ingredient| ingredient.partial().digest).sum()
    };
    (0..owner.layout().count()).map(make).collect()
}

/// One replica makes the tiles and seals them. Only then does another copy them.
fn assert_tiles_make(expected: &[u8], home: &Partials, chunks: u64, output: Output) {
    let (_folder, _, owner) = tiled(chunks, output.clone());
    let names = make_tiles(home, chunks, &owner);
    let blob = owner.seal(&names).unwrap();
    assert_eq!((blob.digest.0, blob.bytes), (blake3::hash(expected).into(), expected.len() as u64));
    let (_folder, blob_store, reducer) = tiled(chunks, output);
    for (tile, &name) in names.iter().enumerate().rev() {
        let mut writer = reducer.writer(tile).unwrap();
        for block in owner.blocks(tile) {
            writer.write_all(&owner.read_block(tile, name, block).unwrap()).unwrap();
        }
        writer.finish(name);
    }
    assert_eq!(reducer.seal(&names).unwrap(), blob);
    blob_store.verify(blob).unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn tiles_made_from_slices_have_the_bits_of_the_reference(
        shapes in vec(vec((length(), length()), 0..4), 1..7),
    ) {
        let (cells, written, outputs) = kernel_outputs(&shapes);
        let chunks = shapes.len() as u64;
        let (_folder, home) = store(chunks, sums(cells, true));
        (0..).zip(written).for_each(|(chunk, bytes)| _ = leaf(&home, chunk, &bytes).unwrap());
        assert_tiles_make(&reference(outputs), &home, chunks, sums(cells, true));
    }
}

/// The result is large enough for tiles of two blocks.
#[test]
fn wide_cells_may_straddle_tiles_and_a_misfit_at_the_end_touches_only_the_last() {
    const TILE_CELLS: u64 = 1 << 18;
    let kinds =
        [("odd", Cell::F32, 1), ("image", Cell::F64, 64 * TILE_CELLS), ("misfit", Cell::F64, 1)];
    let results = Vec::from(kinds.map(|(name, cell, cells)| NamedResult {
        name: name.into(),
        operator: Operator::Sum,
        cell,
        shape: vec![cells],
    }));
    let output = Output::Named { since: <_>::default(), results, windows: true };
    let (_folder, home) = store(2, output.clone());
    let mut touched = Vec::new();
    for (chunk, cells) in (0..).zip([1..TILE_CELLS + 1, TILE_CELLS..2 * TILE_CELLS + 1]) {
        let mut written = Vec::new();
        for cells in [cells, 64 * TILE_CELLS + 1..64 * TILE_CELLS + 2] {
            written.extend([cells.start, cells.end - cells.start].map(u64::to_le_bytes).concat());
            written.extend(cells.flat_map(|cell| (0.1 + cell as f64).to_le_bytes()));
        }
        let extent = home.check(leaf(&home, chunk, &written).unwrap()).unwrap();
        touched.push(extent.tiles.runs());
    }
    assert_eq!(touched, [[0..2, 64..65], [0..3, 64..65]]);
    assert_tiles_make(&result(&home, &[0, 1].map(PartialId::leaf)).unwrap(), &home, 2, output);
}

#[test]
fn another_attempts_bits_are_never_given_under_the_first_ones_name() {
    let (_folder, home) = store(1, sums(4, true));
    let (_folder, _, owner) = tiled(1, sums(4, true));
    let id = leaf(&home, 0, &window(0, &[1.0])).unwrap();
    let partial = PartialVersion { id, digest: home.check(id).unwrap().digest };
    let first = make_tiles(&home, 1, &owner);
    leaf(&home, 0, &window(0, &[2.0])).unwrap();
    assert!(matches!(home.cut(Slice { partial, tile: 0 }), Err(Error::Unreadable(_))));
    let second = make_tiles(&home, 1, &owner);
    assert!(owner.read_block(0, first[0], 0).is_err() && owner.seal(&first).is_err());
    owner.seal(&second).unwrap();
}

#[test]
fn damage_is_found_in_every_threads_share_of_a_large_partial() {
    use std::os::unix::fs::FileExt;
    const BYTES: u64 = 49 << 20;
    let (_folder, partials) = store(1, sums(BYTES / 4, false));
    let id = leaf(&partials, 0, &vec![0; BYTES as usize]).unwrap();
    let file = std::fs::File::options().write(true).open(partials.path(id)).unwrap();
    for offset in [0, BYTES / 2, BYTES - 1] {
        file.write_all_at(&[1], offset).unwrap();
        assert!(matches!(partials.check(id), Err(Error::Unreadable(_))), "at {offset}");
        file.write_all_at(&[0], offset).unwrap();
    }
    partials.check(id).unwrap();
}

#[test]
fn attempts_whose_records_end_with_their_own_checksums_have_different_digests() {
    let digests = [1, 2, 1].map(|number: u32| {
        let number = number.to_le_bytes();
        let (_folder, partials) = store(1, Output::Concat);
        let record = [number, crc32fast::hash(&number).to_le_bytes()].concat();
        partials.check(leaf(&partials, 0, &record).unwrap()).unwrap().digest
    });
    assert!(digests[0] != digests[1] && digests[0] == digests[2]);
}

#[test]
fn short_rows_take_memory_for_their_cells_and_not_for_their_gaps() {
    for stride in [300, 100_000] {
        let (folder, files) = store(2, sums(1000 * stride, true));
        let memory = MemoryBudget { pool: Default::default(), limit_bytes: 4 << 20 };
        let node = PartialSet::new(files, memory.clone());
        let rows = |row: &dyn Fn(u64) -> Vec<u8>| Vec::from_iter((0..1000).flat_map(row));
        compute(&node, 0, &rows(&|row| window(row * stride, &[1.0; 100])));
        compute(&node, 1, &rows(&|row| window(row * stride + 50, &[2.0; 100])));
        let root = Tree::new(2).root();
        node.combine(root, [0, 1].map(|chunk| (PartialId::leaf(chunk), None)).into()).unwrap();
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0, "rows {stride} apart");
        assert!(memory.pool.used_bytes() < 2 * 1000 * 150 * 4);

        let (_folder, reducer) = store(2, sums(1000 * stride, true));
        let mut file = reducer.scratch().unwrap();
        file.write_all(&sent(&node, root)).unwrap();
        assert_eq!(reducer.adopt(root, file).unwrap().cells, 0..999 * stride + 150);
        let row = [[1.0f32; 50], [3.0; 50], [2.0; 50]].concat();
        let cells = node.resident(root).unwrap().cells().concat();
        assert!(cells == window(0, &row)[16..].repeat(1000));
    }
}
