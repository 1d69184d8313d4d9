//! Keys must stay as they are until `halocline_kernels::VERSION` is raised, or stored work is lost.
//! The values here are for `generate --shape time=64,y=8,x=16 --chunks time=8 --seed 7` in bricks of
//! 16 KiB, and for jobs on that array. All are of brick 0.

use bytes::Bytes;
use halocline_core::{
    Action, BrickId, DType, Digest, Field, JobId, Layout, Op, Program, Reach, Region, Schema,
    StageId, Stencil, StencilKind,
};
use halocline_kernels::{Generator, tile};
use halocline_store::{Buffer, Contents, Entry};

use super::{BrickFingerprints, BrickInputs, Carry, Halo, Supplied, fingerprints::of_stored};
use crate::{
    wire::Partial,
    worker::{context::StoredBrick, fixture, plan::StagePlan},
};

const BRICK_BYTES: u64 = 16 << 10;

fn schema() -> Schema {
    fixture::schema(&[64, 8, 16], &[8, 8, 16])
}

/// The index of one of the generated array's two bricks.
fn source(brick: u64) -> Contents {
    let (schema, generator) = (schema(), Generator::new(7, &[64, 8, 16], 0));
    let layout = Layout::choose(&schema, BRICK_BYTES, 1);
    let tiling = layout.tiling(&layout.clip(BrickId(brick), &schema.region).unwrap());
    let hash = |region: Region| {
        let mut cells = Buffer::new(region.cells() as usize * 4);
        generator.fill(&region, &mut cells);
        tile::hash(&cells)
    };
    let tiles = tiling.positions().points().map(|it| hash(tiling.tile(&it))).collect();
    Contents { dtype: DType::Float32, tiling, tiles, total_hashes: Vec::new(), slabs: Vec::new() }
}

/// The inputs and slab keys of one operator over brick 0, if that has these contents.
fn keyed(source: &Contents, action: Action, supplied: Supplied) -> (BrickInputs, Vec<Digest>) {
    let plan = fixture::plan(&schema(), BRICK_BYTES, vec![action]);
    let (mut inputs, cells) = (BrickInputs::new(plan, BrickId(0)), &source.tiling.region);
    let shard = StageId { job: JobId(1), index: 0 }.shard(0);
    let entry = Entry { hash: source.hash(), ..Entry::default() };
    inputs.add(0, cells.clone(), Supplied::Stored(StoredBrick { shard, entry }));
    inputs.add(1, cells.clone(), supplied);
    let slab_keys = BrickFingerprints::new(&inputs, |_| source).unwrap().output_slab_keys(&inputs);
    (inputs, slab_keys)
}

fn cumsum(source: &Contents, axis: usize, carry: Carry) -> (BrickInputs, Vec<Digest>) {
    keyed(source, Action::Scan(fixture::cumsum(axis, false)), Supplied::Carry(carry))
}

fn smooth(source: &Contents, neighbour: &Contents) -> (BrickInputs, Vec<Digest>) {
    let reaches = [1, 2].map(|axis| Reach { axis, before: 1, after: 1, periodic: false }).into();
    let stencil = Stencil { kind: StencilKind::Smooth { center_weight: 1.0 }, reaches };
    let region = neighbour.tiling.region.with(2, 8..9);
    let fingerprints = of_stored(neighbour, &neighbour.tiling.region, 0);
    let halos = vec![Halo { region, fingerprints, cells: None }];
    keyed(source, Action::Stencil(stencil), Supplied::Halos(halos))
}

/// The brick's cache key, and the keys of its first and last slabs.
fn spelled((inputs, slab_keys): &(BrickInputs, Vec<Digest>)) -> [String; 3] {
    [inputs.output_key(), slab_keys[0], slab_keys[7]].map(|key| key.to_string())
}

fn changed_slabs(before: &[Digest], after: &[Digest]) -> Vec<usize> {
    (0..before.len()).filter(|&slab| before[slab] != after[slab]).collect()
}

#[test]
fn a_generated_brick_has_its_fixed_keys_in_the_first_epoch_only() {
    let op = Op::Generate { seed: 7, time_axis: 0, field: Field::Simple };
    let stage = Program::create(op, schema()).stages.remove(0);
    let (layout, lineage) = (Layout::choose(&schema(), BRICK_BYTES, 1), Digest::of_value(&"a"));
    let plan =
        |epoch| StagePlan::new(stage.clone(), layout.clone(), lineage.number() as u64, epoch);
    assert_eq!(plan(0).lineage_key(BrickId(0)), 0xecd9_d9f1_ef82_fbfc);
    assert_ne!(plan(1).generated_key(BrickId(0)), plan(0).generated_key(BrickId(0)));
    assert_eq!(plan(0).generated_key(BrickId(0)).to_string(), "0d123619451d5eca655ee41d20cce587");
}

#[test]
fn scans_and_stencils_have_their_fixed_keys() {
    assert_eq!(source(0).hash().to_string(), "5f671647393248c5911b65c19d7ce142");
    let along_time = [
        "8beec748c3e496b4df7cbb315663277d",
        "79eae28ee533f32b36ac9b29e5eabe65",
        "311aa28a4f35076e18969c97e660a889",
    ];
    assert_eq!(spelled(&cumsum(&source(0), 0, Carry::default())), along_time);

    let along_x = [
        "63059ed3852c0476a044ffea6fb2369f",
        "ce8d6c1fa4524406a4cabfc2c3215c48",
        "221ffbeca7b13144de53003f282d11f3",
    ];
    let scan = cumsum(&source(0), 2, Carry { dependants: 1, ..Carry::default() });
    assert_eq!(spelled(&scan), along_x);
    assert_eq!(scan.0.total_key(1).unwrap().to_string(), "1024ffcd04a5d9ac408627a019d2d770");

    let smoothed = [
        "97d02bb35241312299a4ad8f95815eaf",
        "a10e5945c090e571977ce8695b9861e1",
        "0664ba264a96c56293b7b27316934565",
    ];
    assert_eq!(spelled(&smooth(&source(0), &source(1))), smoothed);
}

#[test]
fn a_changed_tile_changes_the_keys_of_just_the_slabs_that_depend_on_it() {
    let changed = |brick| {
        let mut contents = source(brick);
        contents.tiles[5] = Digest::default();
        contents
    };
    let scanned = |source: Contents, axis| cumsum(&source, axis, Carry::default()).1;
    assert_eq!(changed_slabs(&scanned(source(0), 0), &scanned(changed(0), 0)), [5, 6, 7]);
    assert_eq!(changed_slabs(&scanned(source(0), 2), &scanned(changed(0), 2)), [5]);
    let smoothed = |neighbour: Contents| smooth(&source(0), &neighbour).1;
    assert_eq!(changed_slabs(&smoothed(source(1)), &smoothed(changed(1))), [5]);
}

#[test]
fn a_carry_changes_every_slab_but_not_the_key_of_the_total() {
    let with = |lane: &'static [u8]| {
        let carry = Some(Partial { lanes: vec![Bytes::from_static(lane)], ..Partial::default() });
        cumsum(&source(0), 0, Carry { carry, dependants: 1, ..Carry::default() })
    };
    let ((first, first_slabs), (second, second_slabs)) = (with(b"one"), with(b"two"));
    assert_ne!(first.output_key(), second.output_key());
    assert_eq!(changed_slabs(&first_slabs, &second_slabs).len(), 8);
    assert_eq!(first.total_key(1), second.total_key(1));
}

#[test]
fn a_slab_that_is_only_read_has_another_key_in_another_layout() {
    let source = source(0);
    let slab_keys = |steps| {
        let schema = fixture::schema(&[steps, 8, 8], &[steps, 8, 8]);
        let plan = fixture::plan(&schema, 4 * BRICK_BYTES, Vec::new());
        let (mut inputs, cells) =
            (BrickInputs::new(plan, BrickId(0)), source.tiling.region.clone());
        let shard = StageId { job: JobId(1), index: 0 }.shard(0);
        inputs.add(0, cells, Supplied::Stored(StoredBrick { shard, entry: Entry::default() }));
        BrickFingerprints::new(&inputs, |_| &source).unwrap().output_slab_keys(&inputs)
    };
    assert_ne!(slab_keys(64)[0], slab_keys(96)[0]);
}
