use std::fs;

use super::*;

/// 37 chunks, each adding to a third of 10,000 cells.
fn night() -> Night {
    let night = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/night.toml");
    let mut workload = crate::load(night).unwrap();
    (workload.survey.gb, workload.survey.chunk_mb, workload.model.gb) = (36_500e-9, 1e-3, 1e-6);
    (workload.image.gb, workload.image.aperture) = (40_000e-9, 0.33);
    Night { workload, seed: 5, run: 0 }
}

type Output = Vec<Option<f32>>;

fn outputs(night: &Night) -> Vec<Output> {
    let output = |chunk| {
        let window = night.workload.image_geometry().windows(chunk).span();
        let mut cells = vec![0.0; 10_000];
        fill(key(night, chunk), 0, &mut cells);
        (0..).zip(cells).map(|(cell, value)| window.contains(&cell).then_some(value)).collect()
    };
    (0..37).map(output).collect()
}

fn in_turn(outputs: &[Output]) -> Output {
    let sum = |cell: usize| outputs.iter().filter_map(|output| output[cell]).reduce(|a, b| a + b);
    (0..10_000).map(sum).collect()
}

fn level_by_level(mut level: Vec<Output>) -> Output {
    while level.len() > 1 {
        level = level.chunks(2).map(in_turn).collect();
    }
    level.remove(0)
}

fn judge(result: &Output, part: Part, tolerance: Tolerance) -> Verdict {
    let file = tempfile::NamedTempFile::new().unwrap();
    let cells: Vec<f32> = result.iter().map(|cell| cell.unwrap_or(0.0)).collect();
    fs::write(&file, bytemuck::cast_slice(&cells)).unwrap();
    check(&night(), file.path(), part, tolerance).unwrap()
}

#[test]
fn the_combine_order_passes_and_one_wrong_bit_does_not() {
    let mut result = level_by_level(outputs(&night()));
    assert!(judge(&result, Part::WHOLE, Tolerance::EveryBit).is_correct());
    result[7000] = result[7000].map(|value| f32::from_bits(value.to_bits() ^ 1));
    let halves =
        ["0/2", "1/2"].map(|part| judge(&result, part.parse().unwrap(), Tolerance::EveryBit));
    assert_eq!(halves[0], Verdict { cells: 5000, wrong_cells: 0, first_wrong_cell: None });
    assert_eq!(halves[1], Verdict { cells: 5000, wrong_cells: 1, first_wrong_cell: Some(7000) });
}

#[test]
fn another_order_changes_the_bits_of_many_cells() {
    let result = in_turn(&outputs(&night()));
    assert!(judge(&result, Part::WHOLE, Tolerance::EveryBit).wrong_cells > 3000);
    assert!(judge(&result, Part::WHOLE, Tolerance::AnyOrder).is_correct());
}

#[test]
fn a_missing_chunk_shows_in_any_order() {
    let mut outputs = outputs(&night());
    outputs.remove(20);
    assert_eq!(judge(&in_turn(&outputs), Part::WHOLE, Tolerance::AnyOrder).wrong_cells, 3300);
}
