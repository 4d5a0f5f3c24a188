use gridspan_model::{ChunkSet, workload::GatewaySpec};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{floor, tests::workload};

fn limit_of(workload: &Workload, stores: u32) -> f64 {
    limit(workload, Run::First, stores, floor(workload).unwrap().seconds).unwrap()
}

fn assert_near(found: f64, expected: f64) {
    assert!((found / expected - 1.0).abs() < 0.01, "{found} is not near {expected}");
}

/// Only `a` computes, for 100 s. A majority is `a` and two replicas that lie behind one link.
fn behind_one_link(mbit: f64, image: &str) -> Workload {
    let site = |name, nodes| format!("{{ name = '{name}', nodes = {nodes}, replicas = 1 }}");
    let link = |ends, mbit| format!("{{ between = {ends}, mbit = {mbit} }}");
    let sites = [site("a", 100), site("b", 0), site("c", 0), site("d", 0)].join(",");
    let links = [link("['a','b']", mbit), link("['b','c']", 1e6), link("['b','d']", 1e6)].join(",");
    let topology = format!("gateways = {{ mbit = 1e6 }}\nsite = [{sites}]\nlink = [{links}]");
    let text = format!(
        "topology = 'sites'
         survey = {{ gb = 10, chunk_mb = 1, at = [{{ site = 'a', share = 1.0 }}] }}
         model = {{ gb = 0.001, at = 'a' }}
         image = {{ dtype = 'f32', {image} }}
         compute = {{ node_seconds_per_gb = 1000, spread = 0.01 }}"
    );
    Workload::parse("", &text, |_| Ok::<_, String>(topology.clone())).unwrap()
}

#[test]
fn a_result_crosses_a_link_once_for_all_the_replicas_beyond_it() {
    let night = behind_one_link(100.0, "gb = 10, aperture = 0.001");
    assert_near(floor(&night).unwrap().seconds, 100.8);
    assert_near(limit_of(&night, 0), 800.0);
}

#[test]
fn a_dense_output_crosses_after_the_last_chunk() {
    assert_near(limit_of(&behind_one_link(100.0, "gb = 10"), 0), 900.0);
}

#[test]
fn store_hosts_add_to_a_replicas_cable() {
    let night = behind_one_link(1e6, "gb = 1000, aperture = 0.001");
    assert_near(limit_of(&night, 0), 800.0);
    assert_near(limit_of(&night, 3), 200.0);
}

#[test]
fn gateways_bind_as_an_uplink_of_their_total_rate_does() {
    let (mut slow, mut capped) = (workload("quick"), workload("quick"));
    slow.topology.gateways = GatewaySpec { count: 2, mbit: Some(300.0) };
    capped.topology.sites.iter_mut().for_each(|site| site.uplink_mbit = Some(600.0));
    assert_near(floor(&slow).unwrap().seconds, 488.0);
    assert_near(limit_of(&slow, 2), floor(&capped).unwrap().seconds);
}

#[test]
fn a_small_batch_takes_as_long_as_its_costliest_chunk_at_the_fastest_site() {
    let dearest_s = 0.0015 * 2250.0 * 2.5 * 1.5 / 1.2;
    assert_near(limit_of(&workload("batches"), 2), dearest_s);
}

#[test]
fn a_later_run_pays_for_no_survey_and_no_event() {
    let mut night = workload("link-drop");
    night.compute.node_seconds_per_gb /= 4.0;
    let warm_s = crate::warm_floor(&night).unwrap().seconds;
    let later_s = limit(&night, Run::Later, 2, warm_s).unwrap();
    assert!((warm_s..1.1 * warm_s).contains(&later_s), "{later_s} against {warm_s}");
    assert!(limit_of(&night, 2) > 2.0 * later_s);
}

#[test]
fn any_chunks_touch_at_least_the_ground_that_they_own() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for name in ["racetrack", "seabed", "offsets", "dense"] {
        let night = workload(name).thin(200);
        let (geometry, chunks) = (night.image_geometry(), night.survey.chunks());
        let ground = Ground::of(&geometry, chunks);
        let all_places = (geometry.cells() / geometry.place_cells()) as f64;
        assert!(ground.least_owned * chunks as f64 > 0.1, "{name}");
        for _ in 0..20 {
            let first = random.random_range(0..chunks);
            let chosen = first..random.random_range(first..chunks) + 1;
            let boxes = chosen.clone().map(|chunk| geometry.places(chunk));
            let touched = boxes.fold(ChunkSet::default(), |all, places| all.with(&places));
            let owned = ground.least_owned * (chosen.end - chosen.start) as f64;
            let least = owned.max(ground.least_box) * (1.0 - 1e-9);
            assert!(touched.count() as f64 / all_places >= least, "{name}: {chosen:?}");
        }
    }
}
