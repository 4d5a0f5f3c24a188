use gridspan_collective::reduce::{GroupedTree, Grouping, Prefixes, Segments, Stage};
use gridspan_model::{ChunkSet, PartialId, Tree};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[test]
fn leaves_in_any_placement_are_combined_in_the_tree_s_order() {
    // Neither associative nor commutative.
    let operator = |left: Vec<u8>, right: Vec<u8>| blend(&left, &right);
    let value = |leaf: u64| leaf.to_le_bytes().to_vec();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for leaves in 1..100 {
        let tree = Tree::new(leaves);
        let mut placed = vec![Vec::new(); 3];
        (0..leaves).for_each(|leaf| placed[random.random_range(0..3)].push(leaf));
        let set = |leaves: &[u64]| leaves.iter().map(|&leaf| leaf..leaf + 1).collect::<ChunkSet>();
        let within = |leaves: &Vec<u64>| {
            let stage = Stage::new(tree, &leaves.chunks(1).map(set).collect::<Vec<_>>());
            stage.combine(leaves.iter().copied().map(value).collect(), 8, operator).unwrap()
        };
        let across = Stage::new(tree, &placed.iter().map(|site| set(site)).collect::<Vec<_>>());
        let found = across.combine(placed.iter().map(within).collect(), 8, operator);
        let all = (0..leaves).map(|leaf| (PartialId::leaf(leaf), value(leaf)));
        assert_eq!(found.ok(), tree.fold(tree.root(), all, operator));
    }
}

/// The combine order, level by level.
fn in_combine_order(mut level: Vec<Vec<u8>>) -> Vec<u8> {
    while level.len() > 1 {
        level = level.chunks(2).filter_map(|two| from_the_left(two.to_vec())).collect();
    }
    level.remove(0)
}

fn from_the_left(values: Vec<Vec<u8>>) -> Option<Vec<u8>> {
    values.into_iter().reduce(|left, right| blend(&left, &right))
}

#[test]
fn ranks_that_have_moved_are_combined_by_the_sites_that_they_first_had() {
    let operator = |left: Vec<u8>, right: Vec<u8>| blend(&left, &right);
    let value = |&rank: &usize| rank.to_le_bytes().to_vec();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for ranks in 1..100 {
        let mut place = |sites| Vec::from_iter((0..ranks).map(|_| random.random_range(0..sites)));
        let members = |site_of: &[u16]| {
            let of = |site| Vec::from_iter((0..ranks).filter(|&rank| site_of[rank] == site));
            let mut sites = Vec::from_iter((0..5).map(of).filter(|it| !it.is_empty()));
            sites.sort();
            sites
        };
        let (first, moved) = (place(5), place(3));
        let GroupedTree { tree, gaps, leaves } = GroupedTree::new(&first);
        let set = |ranks: &[usize]| ranks.iter().map(|&it| leaves[it]..leaves[it] + 1).collect();
        let stage = |sets: Vec<ChunkSet>| Stage::with_gaps(tree, &sets, &gaps);
        let at_first = |site: &Vec<usize>| in_combine_order(site.iter().map(value).collect());
        let expected = in_combine_order(members(&first).iter().map(at_first).collect());
        for now in [&first, &moved] {
            let within = |site: &Vec<usize>| {
                let stage = stage(site.chunks(1).map(set).collect());
                stage.combine(site.iter().map(value).collect(), 8, operator).unwrap()
            };
            let across = stage(members(now).iter().map(|site| set(site)).collect());
            assert!(*now != first || across.widths().all(|width| width == 1));
            let found = across.combine(members(now).iter().map(within).collect(), 8, operator);
            assert_eq!(found.unwrap(), expected);
        }
    }
}

#[test]
fn a_scan_by_trees_gives_the_same_prefixes_wherever_its_ranks_are() {
    let operator = |left: Vec<u8>, right: Vec<u8>| blend(&left, &right);
    let value = |rank: u64| rank.to_le_bytes().to_vec();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for ranks in 1..100 {
        let cuts = Vec::from_iter((1..ranks).filter(|_| random.random_ratio(1, 8)));
        let grouping = Grouping::ByTrees(cuts.clone().into());
        let (mut placed, mut site) = (vec![Vec::new(); 3], 0);
        for rank in 0..ranks {
            site = if random.random_ratio(1, 4) { random.random_range(0..3) } else { site };
            placed[site].push(rank);
        }
        let mut across = Prefixes::new(grouping.clone());
        let mut sites = Vec::from_iter(placed.iter().map(|site| {
            let set = site.iter().map(|&rank| rank..rank + 1).collect();
            let (segments, mut known) =
                (Segments::of(&set, ranks, &grouping), Prefixes::new(grouping.clone()));
            site.iter().for_each(|&rank| known.insert(rank..rank + 1, value(rank)));
            for range in &segments.brings {
                across.insert(range.clone(), known.value(range.clone(), &operator).unwrap());
            }
            (site, segments, known)
        }));
        for (site, segments, known) in &mut sites {
            for range in &segments.takes {
                known.insert(range.clone(), across.value(range.clone(), &operator).unwrap());
            }
            for end in site.iter().flat_map(|&rank| [rank, rank + 1]).filter(|&end| end > 0) {
                let all = Vec::from_iter(0..end);
                let stretches = all.chunk_by(|_, next| !cuts.contains(next));
                let stretches =
                    stretches.map(|it| in_combine_order(it.iter().copied().map(value).collect()));
                assert_eq!(known.value(0..end, &operator), from_the_left(stretches.collect()));
            }
        }
    }
}

fn blend(left: &[u8], right: &[u8]) -> Vec<u8> {
    let [left, right] = [left, right].map(|bytes| u64::from_le_bytes(bytes.try_into().unwrap()));
    (left.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(7) ^ right).to_le_bytes().to_vec()
}

#[test]
fn a_scan_by_runs_brings_one_value_into_a_site_whatever_else_is_known() {
    let groups =
        [0..3, 3..4, 4..9, 9..11].map(|run| Segments::of(&run.into(), 11, &Grouping::ByRuns));
    assert_eq!(
        groups.each_ref().map(|it| (it.brings.len(), it.takes.len())),
        [(1, 0), (1, 1), (1, 1), (0, 1)]
    );
    for asked in [&groups[1..], &groups[3..]] {
        let mut known = Prefixes::new(Grouping::ByRuns);
        for ranks in groups.iter().flat_map(|group| &group.brings) {
            known.insert(ranks.clone(), format!("{ranks:?}"));
        }
        let operator = |left, right| format!("({left} {right})");
        let prefixes =
            Vec::from_iter(asked.iter().map(|it| known.value(it.takes[0].clone(), &operator)));
        assert_eq!(prefixes.last().unwrap().as_deref(), Some("((0..3 3..4) 4..9)"));
    }
}
