//! Reruns whose keepers revise last night's rows of parity.

use std::ops::Range;

use fastrand::Rng;
use halocline_catalog::Version;
use halocline_engine::Striping;
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup, decode_stripes, repaired};
use serde_json::{Value, json};

use super::{all_tiles, counted, nodes_of, tiles_of};
use crate::{
    SECOND, chain, committed, cumsum, derive, play,
    rot::{bricks, rot, verify},
    stripes::{boot_all, locate},
};

const DAYS: u64 = 700;

/// Its bricks are long in time, and its tiles have unlike lengths.
fn cluster() -> Cluster {
    let mut setup = Setup::new(0);
    (setup.settings.striping, setup.settings.brick_bytes) = (Striping::Always, Some(64 << 10));
    Cluster::new(setup)
}

/// The last column of its bricks is narrower than the rest.
async fn archive(client: &Client<'_>) -> Version {
    client.always_reuse();
    let mut rng = Rng::with_seed(4);
    let cells = (0..DAYS * 100).flat_map(|_| f64::from(rng.u8(..)).to_le_bytes()).collect();
    let array = Array::from_bytes(&["time", "y"], "float64", &[DAYS, 100], &[1, 8], cells);
    committed(client, client.upload("a", array.unwrap()).await).await.0
}

async fn write(client: &Client<'_>, source: &Version, days: Range<u64>) -> Version {
    let written = source.schema.region.with(0, days);
    committed(client, client.edit(source, written).await.unwrap()).await.0
}

/// The tiles of the slabs, and of the bricks, that have some days.
fn tiles_at(version: &Version, days: Range<u64>) -> [u64; 2] {
    let (layout, cells) = (&version.layout, version.schema.region.with(0, days));
    let slabs = layout.bricks(&cells).map(|it| layout.tiling(&layout.clip(it, &cells).unwrap()));
    [slabs.map(|it| it.positions().cells()).sum(), tiles_of(version, layout.bricks(&cells))]
}

async fn assert_whole(client: &Client<'_>, output: &Version) {
    repaired(client).await;
    assert!(!locate(client.cluster, output).await.stripes.is_empty());
    assert!(decode_stripes(client).await > 0);
    assert_eq!(verify(client.cluster, output).await.copies_damaged, 0);
}

fn across() -> Value {
    json!([{"op": "cumsum", "dim": "y"}])
}

#[test]
fn keepers_compute_only_the_slabs_that_an_append_changes() {
    for (steps, slabs_before) in [(cumsum(), 0), (across(), 0), (chain(), 1)] {
        play(&cluster(), async |client, _| {
            let mut source = archive(client).await;
            let (mut output, _) = derive(client, &source, &steps).await;
            for days in [DAYS..DAYS + 1, DAYS + 1..DAYS + 2, DAYS + 2..DAYS + 9] {
                source = write(client, &source, days.clone()).await;
                let tiles;
                (output, _, tiles) = counted(client, &source, &steps).await;
                let first = days.start - 1 - slabs_before * output.layout.cuts[0].tile;
                let [slabs, bricks] = tiles_at(&output, first..days.end);
                assert!(2 * slabs <= bricks && tiles <= 3 * slabs, "{tiles}, {slabs}, {bricks}");
            }
            assert_whole(client, &output).await;
        });
    }
}

#[test]
fn so_they_do_for_a_replaced_day_and_after_a_night_with_no_change() {
    play(&cluster(), async |client, _| {
        let source = archive(client).await;
        derive(client, &source, &across()).await;
        let source = write(client, &source, 5..6).await;
        let (output, _, tiles) = counted(client, &source, &across()).await;
        assert_eq!(tiles, 3 * tiles_at(&output, 5..6)[0]);

        committed(client, client.derive(&source, &across(), "c").await.unwrap()).await;
        client.remove("b", true).await;
        client.cluster.sleep(60 * SECOND).await;
        let source = write(client, &source, DAYS..DAYS + 1).await;
        let (output, _, tiles) = counted(client, &source, &across()).await;
        assert_eq!(tiles, 3 * tiles_at(&output, DAYS..DAYS + 1)[0]);
        assert_whole(client, &output).await;
    });
}

#[test]
fn repair_makes_a_revised_row_again_from_its_members() {
    let cluster = cluster();
    play(&cluster, async |client, _| {
        let source = archive(client).await;
        derive(client, &source, &cumsum()).await;
        let source = write(client, &source, DAYS..DAYS + 1).await;
        let (output, _) = derive(client, &source, &cumsum()).await;
        let located = locate(&cluster, &output).await;
        let keepers = located.stripes[0].parities().map(|it| nodes_of(&cluster, &located, it)[0]);
        for keeper in keepers {
            rot(&cluster.machines[keeper..=keeper], output.cells);
        }
        assert!(verify(&cluster, &output).await.copies_damaged > 0);
        cluster.sleep(30 * SECOND).await;
        assert_whole(client, &output).await;
    });
}

#[test]
fn a_row_is_folded_whole_if_a_replaced_tile_has_rotted_or_its_holder_is_down() {
    for is_down in [false, true] {
        let cluster = cluster();
        play(&cluster, async |client, _| {
            let source = archive(client).await;
            let (first, _) = derive(client, &source, &across()).await;
            let source = write(client, &source, 0..1).await;
            let located = locate(&cluster, &first).await;
            let shard = first.layout.shard_of(first.layout.brick_at(&[0, 0]));
            assert!(located.stripe_of(shard).is_some());
            let holder = nodes_of(&cluster, &located, shard)[0];
            assert!(!bricks(&cluster.machines[holder], first.cells).is_empty());
            match is_down {
                true => cluster.machines[holder].crash(),
                false => rot(&cluster.machines[holder..=holder], first.cells),
            }
            let (output, _, tiles) = counted(client, &source, &across()).await;
            assert!(tiles > 3 * tiles_at(&output, 0..1)[0] && tiles < 3 * all_tiles(&output));
            boot_all(&cluster);
            verify(&cluster, &first).await;
            cluster.sleep(30 * SECOND).await;
            assert_whole(client, &output).await;
        });
    }
}
