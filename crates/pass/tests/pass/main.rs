//! Passes over bricks in memory, compared bit for bit with the sequential reference.

mod fixture;

use fixture::{Source, cumsum, smooth};
use halocline_core::{Action, Gather, Index, Region, Scan, ScanKind, Stored};
use halocline_pass::{Goal, Halo, Input, ScanStart};
use serde_json::json;

const ONE_BRICK: u64 = 1 << 20;
const MANY_BRICKS: u64 = 32 << 10;

fn scan(scan: Scan, start: ScanStart) -> (Action, Input) {
    (Action::Scan(scan), Input::Scan(start))
}

fn tiles(source: &Source, cells: &Region) -> u64 {
    source.layout.tiling(cells).positions().cells()
}

#[test]
fn a_chain_gives_the_bits_of_the_reference_and_reads_each_tile_once() {
    let source = Source::new(ONE_BRICK);
    let all = &source.region;
    let fill = Scan { kind: ScanKind::Fill { limit: None }, axis: 0, reverse: false };
    let chain = vec![
        scan(fill, ScanStart::default()),
        (Action::Stencil(smooth()), Input::Halos(Vec::new())),
        scan(cumsum(2, true), ScanStart::default()),
    ];
    let outcome = source.run(all, chain, Goal::cells(all));
    let steps = json!([
        {"op": "ffill", "dim": "time"},
        {"op": "smooth", "dims": ["y", "x"]},
        {"op": "cumsum", "dim": "x", "reverse": true},
    ]);
    source.assert_matches(steps, &outcome, all);
    assert!(tiles(&source, all) > 4);
    assert_eq!(source.take_reads(), tiles(&source, all));
}

#[test]
fn the_total_of_one_brick_is_the_carry_of_the_next() {
    let source = Source::new(MANY_BRICKS);
    let bricks = source.bricks();
    let first = &bricks[0];
    let second = bricks.iter().find(|it| it.0[0].start == first.0[0].end).unwrap();
    let start = || vec![scan(cumsum(0, false), ScanStart::default())];
    let mut summary = source.run(first, start(), Goal::Total);
    assert!(summary.delivered.is_empty());
    // A pass that makes the cells finds the same total as one that only adds them up.
    assert_eq!(source.run(first, start(), Goal::cells(first)).scans, summary.scans);

    let start = ScanStart { carry: Some(summary.scans.remove(0).total), ..ScanStart::default() };
    let outcome = source.run(second, vec![scan(cumsum(0, false), start)], Goal::cells(second));
    source.assert_matches(json!([{"op": "cumsum", "dim": "time"}]), &outcome, second);
}

#[test]
fn a_scan_goes_past_the_wanted_cells_only_for_its_total() {
    let source = Source::new(ONE_BRICK);
    let (all, early) = (&source.region, source.region.with(0, 3..5));
    for wants_total in [false, true] {
        let start = ScanStart { wants_total, ..ScanStart::default() };
        let outcome = source.run(all, vec![scan(cumsum(0, false), start)], Goal::cells(&early));
        source.assert_matches(json!([{"op": "cumsum", "dim": "time"}]), &outcome, &early);
        assert_eq!(outcome.scans.len(), usize::from(wants_total));
        assert_eq!(source.take_reads(), tiles(&source, if wants_total { all } else { &early }));
    }
}

#[test]
fn a_scan_that_resumes_from_a_checkpoint_reads_only_the_slabs_after_it() {
    let source = Source::new(ONE_BRICK);
    let all = &source.region;
    let tiling = source.layout.tiling(all);
    let last_slab = tiling.positions().len(0) - 1;
    let start = ScanStart { save_after: vec![last_slab], ..ScanStart::default() };
    let mut whole = source.run(all, vec![scan(cumsum(0, false), start)], Goal::cells(all));
    source.take_reads();

    let late = all.with(0, tiling.span(0, last_slab));
    let start = ScanStart { resume: whole.scans[0].checkpoints.remove(0), ..ScanStart::default() };
    let resumed = source.run(all, vec![scan(cumsum(0, false), start)], Goal::cells(&late));
    source.assert_matches(json!([{"op": "cumsum", "dim": "time"}]), &resumed, &late);
    assert_eq!(resumed.scans[0].total, whole.scans[0].total);
    assert_eq!(source.take_reads(), tiles(&source, &late));
    assert!(last_slab > 0);
}

#[test]
fn a_stencil_takes_the_cells_of_other_bricks_from_its_halos() {
    let source = Source::new(MANY_BRICKS);
    let bricks = source.bricks();
    for (brick, is_sliced) in bricks[..4].iter().flat_map(|it| [(it, false), (it, true)]) {
        let window = smooth().window(&source.region, brick).outer;
        let shares = bricks.iter().filter(|&it| it != brick).filter_map(|it| it.intersect(&window));
        let halo = |share: Region| {
            if is_sliced {
                let tiling = source.layout.tiling(&share);
                let slices = tiling.positions().points().map(|it| source.part(&tiling.tile(&it)));
                let slices = Vec::from_iter(slices);
                return Halo::in_slices(tiling, move |place, cells| {
                    cells.reset(slices[place].len()).copy_from_slice(&slices[place]);
                    Ok(())
                });
            }
            let cells = source.part(&share);
            Halo::new(share, move || Ok(cells))
        };
        let halos: Vec<_> = shares.map(halo).collect();
        assert!(!halos.is_empty());
        let chain = vec![(Action::Stencil(smooth()), Input::Halos(halos))];
        let outcome = source.run(brick, chain, Goal::cells(brick));
        source.assert_matches(json!([{"op": "smooth", "dims": ["y", "x"]}]), &outcome, brick);
    }
}

#[test]
fn many_passes_are_made_in_sheets_from_one_reading_of_each_tile() {
    let mut source = Source::new(ONE_BRICK);
    let cuts = &mut std::sync::Arc::make_mut(&mut source.layout).cuts;
    (cuts[0].tile, cuts[1].tile, cuts[2].tile) = (256, 4, 8);
    let all = &source.region;
    for passes in [2, 15] {
        let mut stencil = smooth();
        stencil.reaches.iter_mut().for_each(|it| (it.before, it.after) = (passes, passes));
        let chain = vec![(Action::Stencil(stencil), Input::Halos(Vec::new()))];
        let outcome = source.run(all, chain, Goal::cells(all));
        let steps = json!([{"op": "smooth", "dims": ["y", "x"], "passes": passes}]);
        source.assert_matches(steps, &outcome, all);
        assert_eq!(source.take_reads(), tiles(&source, all));
    }
}

#[test]
fn tiles_come_in_the_order_that_the_goal_asks_for_even_from_a_reverse_scan() {
    let source = Source::new(ONE_BRICK);
    let all = &source.region;
    let lane = source.layout.tiling(all).tile(&[0, 0, 0]).with(0, all.0[0].clone());
    let goal = Goal::Tiles { boxes: vec![lane.clone()], bounds: all.clone(), ascending: Some(0) };
    let outcome = source.run(all, vec![scan(cumsum(0, true), ScanStart::default())], goal);
    source.assert_matches(
        json!([{"op": "cumsum", "dim": "time", "reverse": true}]),
        &outcome,
        &lane,
    );
    assert!(outcome.delivered.len() > 1);
    assert!(outcome.delivered.is_sorted_by_key(|tile| tile.0[0].start));
}

#[test]
fn a_table_is_spread_over_the_brick_and_each_of_its_tiles_is_read_once() {
    let source = Source::new(ONE_BRICK);
    let (all, day) = (&source.region, source.region.with(0, 9..10));
    let along = |axis| Index::Along { axis, offset: 0 };
    let gather = Gather {
        table: halocline_core::Table::Stored(Stored::Source(0)),
        indices: vec![Index::Fixed(9), along(1), along(2)],
    };
    let chain = vec![(Action::Gather(gather), Input::Table((*source.layout).clone(), all.clone()))];
    let outcome = source.run_alone(all, chain, Goal::cells(all));
    assert!(outcome.cells == source.part(&day).repeat(all.len(0) as usize));
    assert_eq!(source.take_reads(), tiles(&source, &day));
    assert_eq!(outcome.left_open, 0, "a pass closes its tables' bricks as it ends");
}
