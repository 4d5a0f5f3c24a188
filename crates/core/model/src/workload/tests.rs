use super::*;

const HALVARD: &str = include_str!("../../../../../workloads/halvard.toml");
const NIGHT: &str = include_str!("../../../../../workloads/leader-death.toml");

fn parse(workload: &str, topology: &str) -> Result<Workload, Invalid> {
    Workload::parse("night.toml", workload, |_| Ok::<_, String>(topology.to_owned()))
}

#[test]
fn shrinking_keeps_the_chunks_and_thinning_keeps_each_sites_power() {
    let night = parse(NIGHT, HALVARD).unwrap();
    assert_eq!(night.clone().shrink(7.0).survey.chunks(), 100_000);
    let small = night.clone().shrink(20.0).thin(40);
    assert_eq!((small.survey.chunks(), small.events[1].for_s), (2500, Some(10.0)));
    for (thin, full) in small.topology.sites.iter().zip(&night.topology.sites) {
        let power = |site: &SiteSpec| f64::from(site.nodes) * site.speed;
        assert!(thin.nodes == full.nodes.div_ceil(40) && (power(thin) - power(full)).abs() < 1e-9);
    }
}

#[test]
fn another_count_of_gateways_keeps_their_total_rate() {
    let eight = GatewaySpec { count: 8, mbit: Some(200.0) };
    assert_eq!(eight.with(Some(2), None), GatewaySpec { count: 2, mbit: Some(800.0) });
    assert_eq!(eight.with(Some(2), Some(50.0)), GatewaySpec { count: 2, mbit: Some(50.0) });
    assert_eq!(eight.with(None, None), eight);
}

#[test]
fn the_window_slides_from_the_first_cell_to_the_last() {
    let image = Image { gb: 4e-6, dtype: Dtype::F32, aperture: 0.1 };
    let windows = |chunk| Vec::from_iter(image.geometry(None, 7).windows(chunk).all());
    assert_eq!([windows(0), windows(6)].concat(), [0..100, 900..1000]);
}

#[test]
fn what_is_written_reads_back_the_same() {
    let night = parse(NIGHT, HALVARD).unwrap();
    let topology = toml::to_string(&night.topology).unwrap();
    let workload = toml::to_string(&night.clone().with_topology("sites.toml")).unwrap();
    assert_eq!(parse(&workload, &topology).unwrap(), night);
    for event in &night.events {
        assert_eq!(&Event::parse(&event.to_string(), &night.topology).unwrap(), event);
    }
}

#[test]
fn a_mistake_is_named_by_its_file_and_its_line_or_key() {
    for (right, wrong, message) in [
        ("chunk_mb", "chunk_kb", "night.toml: line 4: unknown field `chunk_kb`"),
        ("share = 1.0", "share = 0.5", "night.toml: survey.at: the shares add up to 0.5"),
        ("for_s = 200,", "for_z = 200,", "night.toml: line 11: unknown field `for_z`"),
        ("for_s = 200,", "", "night.toml: event[1].disk:"),
        ("site = \"oslo\"", "site = \"rome\"", "night.toml: event[0].site: there is no site"),
        ("mbit = 600", "mbit = -1", "halvard.toml: link[6].mbit: -1 is not above 0"),
        ("replicas = 0", "replicas = 6", "halvard.toml: site.replicas: `luanda` holds a majority"),
    ] {
        let error = parse(&NIGHT.replace(right, wrong), &HALVARD.replace(right, wrong));
        let error = error.unwrap_err().to_string();
        assert!(error.starts_with(message), "{error}");
    }
}

const RACETRACK: &str = include_str!("../../../../../workloads/racetrack.toml");

/// Ten lines of ten shots, one to a place.
fn small_map(rest: &str) -> Map {
    Map::parse(&format!("{{ rows = 10, columns = 10, box = [3, 5], lines = 10, {rest} }}")).unwrap()
}

/// The rows and columns of each shot's box.
fn boxes(map: Map, chunks: u64) -> Vec<[Range<u64>; 2]> {
    (0..chunks).map(|chunk| map.locate(chunk, chunks).1).collect()
}

#[test]
fn lines_run_to_and_fro_and_the_edges_clip_the_boxes() {
    let boxes = boxes(small_map("order = 'lines'"), 100);
    assert_eq!(boxes[0], [0..2, 0..3]);
    assert_eq!(boxes[9], [0..2, 7..10]);
    assert_eq!(boxes[10], [0..3, 7..10]);
    assert_eq!(boxes[44], [3..6, 2..7]);
    assert_eq!(boxes[99], [8..10, 0..3]);
}

#[test]
fn every_order_has_the_same_shots() {
    let sorted = |order: &str| {
        let mut boxes = boxes(small_map(&format!("order = '{order}'")), 100);
        boxes.sort_by_key(|[rows, columns]| (rows.start, rows.end, columns.start, columns.end));
        boxes
    };
    assert_eq!(sorted("racetrack"), sorted("lines"));
    assert_eq!(sorted("shuffled"), sorted("lines"));

    let last_rows =
        |map, chunks| Vec::from_iter(boxes(map, chunks).into_iter().map(|[rows, _]| rows.end - 1));
    let map = Map { box_sides: [1, 1], ..small_map("order = 'racetrack', infill = 0.2") };
    let lines = last_rows(map, 12);
    assert_eq!(lines[..10], [0, 5, 1, 6, 2, 7, 3, 8, 4, 9]);
    assert_ne!(lines[10], lines[11]);
    let rows = last_rows(Map { order: ShotOrder::Shuffled, ..map }, 1000);
    let neighbours = rows.windows(2).filter(|pair| pair[0] == pair[1]).count();
    assert!((70..150).contains(&neighbours), "{neighbours} of 999 share a line by chance");
}

#[test]
fn a_chunks_windows_region_and_places_are_the_same_cells() {
    let image = Image { gb: 240e-6, dtype: Dtype::F32, aperture: 1.0 };
    let geometry = image.geometry(Some(small_map("order = 'racetrack', offsets = 2")), 40);
    let [rows, columns, depth] = geometry.shape()[..] else { panic!("a map has three axes") };
    assert_eq!([rows, columns, depth, geometry.cells()], [40, 20, 75, 60_000]);
    for chunk in 0..40 {
        let [ys, xs, zs] = &geometry.region(chunk)[..] else { panic!("and so has a box") };
        assert_eq!((ys.start >= 20, ys.end > 20), (chunk >= 20, chunk >= 20), "its own volume");
        let is_inside = |cell: &u64| {
            ys.contains(&(cell / depth / columns))
                && xs.contains(&(cell / depth % columns))
                && zs.contains(&(cell % depth))
        };
        let cells = Vec::from_iter((0..geometry.cells()).filter(is_inside));
        let windows = geometry.windows(chunk);
        assert_eq!(Vec::from_iter(windows.all().flatten()), cells);
        assert_eq!(Vec::from_iter(windows.in_array(100..1700).flatten()), cells[100..1700]);
        let written = geometry.cells_of(&geometry.places(chunk), cells[7]..cells[1500]);
        assert_eq!(Vec::from_iter(written.into_iter().flatten()), cells[7..1500]);
        assert!(cells.len() as f64 / 60_000.0 >= geometry.least_aperture() - 1e-9);
    }
}

#[test]
fn each_run_draws_its_own_batch_from_the_whole_survey() {
    let survey = Survey { batch: Some(0.1), ..parse(NIGHT, HALVARD).unwrap().thin(10).survey };
    let [first, second] = [0, 1].map(|run| survey.draw_batch(7, run).unwrap());
    assert_eq!([first.count(), second.count()], [1000; 2]);
    assert!((60..140).contains(&first.shared_with(&second).count()));
    for tenth in (0..10_000).step_by(1000) {
        assert!((60..140).contains(&first.within(tenth..tenth + 1000).flatten().count()));
    }
}

#[test]
fn a_mistake_in_a_map_is_named() {
    let map = parse(RACETRACK, HALVARD).unwrap().map.unwrap();
    assert_eq!(Map::parse(&map.to_string()), Ok(map));
    for (right, wrong, message) in [
        ("rows = 100", "rows = 0", "map.rows: 0 is not from 1 to 10000"),
        ("[20, 35]", "[20, 99999]", "map.box: 99999 is not from 1"),
        ("[20, 35]", "[20]", "line 8: invalid length 1"),
        ("lines = 66", "lines = 4", "map.lines: they lie further apart"),
        ("infill = 0.1", "infill = nan", "map.infill: NaN is not from 0 to 1"),
        ("\"racetrack\"", "\"spiral\"", "line 8: unknown variant `spiral`"),
        ("\"f32\"", "\"f32\", aperture = 0.1", "image.aperture: leave it out"),
        ("gb = 8,", "gb = 8, edit = { from = 0, to = 1 },", "model.edit: a workload with a map"),
        ("staged = true", "batch = 0", "survey.batch: 0 is not above 0"),
    ] {
        let error = parse(&RACETRACK.replace(right, wrong), HALVARD).unwrap_err().to_string();
        assert!(error.starts_with(&format!("night.toml: {message}")), "{error}");
    }
}
