//! Stripes whose files have changed, and what must find that.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use halocline_catalog::{DesiredState, Version};
use halocline_core::{DType, TILE_CELLS};
use halocline_engine::{Engine, Striping};
use halocline_kernels::tile;
use halocline_platform::{Access, Channel, Handler, sim::Machine};
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup, decode_stripes, repaired, settled};
use serde_json::json;

use super::{boot_all, locate, striped, striping};
use crate::{
    SECOND, committed, derive, play,
    rot::{bricks, verify},
};

/// A node, and the one brick that it has of the first stripe.
type Place = (usize, String);

fn compressing(scrub_seconds: u32) -> Cluster {
    let mut setup = Setup { dead_after: 600 * SECOND, ..Setup::new(0) };
    (setup.settings.striping, setup.settings.brick_bytes) = (Striping::Always, Some(16 << 10));
    setup.settings.scrub_interval = scrub_seconds * SECOND;
    Cluster::new(setup)
}

/// A striped output whose tiles are packed, and the places of its first stripe.
async fn packed(client: &Client<'_>) -> (Version, Vec<Place>) {
    let cells = (0..512 * 60).flat_map(|cell: i64| (cell * cell % 5).to_le_bytes()).collect();
    let array = Array::from_bytes(&["time", "y"], "int64", &[512, 60], &[32, 60], cells).unwrap();
    let (source, _) = committed(client, client.upload("c", array).await).await;
    let (output, _, nodes) = striped(client, &source).await;
    let stripe = locate(client.cluster, &output).await.stripes.remove(0);
    let place = |(node, shard): (usize, u32)| {
        let mut paths = bricks(&client.cluster.machines[node], output.cells).into_iter();
        (node, paths.find(|path| path.contains(&format!(".{shard}/"))).unwrap())
    };
    let places = nodes.into_iter().zip(stripe.shards()).map(place).collect();
    (output, places)
}

fn read(machine: &Machine, path: &str) -> Vec<u8> {
    let file = machine.drive().mount().open(path, Access::Read).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(&mut bytes, 0).unwrap();
    bytes
}

/// Changes a file, and not its time.
fn change(cluster: &Cluster, (node, path): &Place, change: impl FnOnce(&mut [u8])) {
    let mut bytes = read(&cluster.machines[*node], path);
    change(&mut bytes);
    let file = cluster.machines[*node].drive().mount().open(path, Access::Write).unwrap();
    let time = file.stat().unwrap().modified_ms;
    file.write_at(&bytes, 0).and(file.set_modified(time)).and(file.sync_all()).unwrap();
}

/// Flips a bit of a brick's first tile that changes none of its cells.
fn rot_quietly(cluster: &Cluster, version: &Version, place: &Place) {
    let Version { layout, schema, .. } = version;
    let brick = layout.bricks(&schema.region).next().unwrap();
    let tiling = layout.tiling(&layout.clip(brick, &schema.region).unwrap());
    let region = tiling.tile(&tiling.positions().start());
    let decode = |encoded: &[u8]| {
        let mut cells = vec![0; 8 * region.cells() as usize];
        tile::decode(DType::Int64, &region.shape(), encoded, &mut cells).ok().map(|()| cells)
    };
    change(cluster, place, |file| {
        let len = (1..file.len()).find(|&len| decode(&file[..len]).is_some()).unwrap();
        let flipped = |bit: usize| {
            let mut tile = file[..len].to_vec();
            tile[bit / 8] ^= 1 << (bit % 8);
            tile
        };
        let twin = (0..8 * len).map(flipped).find(|it| decode(it) == decode(&file[..len]));
        file[..len].copy_from_slice(&twin.expect("the tile has a spare bit"));
    });
}

/// Makes a brick as releases before 0.4.0 wrote it, with no hashes of its tiles' bytes.
fn make_old(cluster: &Cluster, place: &Place) {
    change(cluster, place, |file| {
        let start = file.windows(4).position(|stamp| stamp == b"HLsh").unwrap();
        let index_bytes = u32::from_le_bytes(*file[file.len() - 20..].first_chunk().unwrap());
        let end = file.len() - 28 - index_bytes as usize;
        file[start..end].fill(0);
    });
}

/// Rots a holder's brick quietly, and checks that `find` leads to a whole stripe. If the brick has no
/// hashes, nothing in its file shows the change, as in one that another encoder wrote.
fn check_mending(scrub_seconds: u32, find: impl AsyncFn(&Client, &Version, &[Place])) {
    for has_hashes in [true, false] {
        let cluster = compressing(scrub_seconds);
        play(&cluster, async |client, _| {
            let (output, places) = packed(client).await;
            if !has_hashes {
                make_old(&cluster, &places[0]);
                assert_eq!(verify(&cluster, &output).await.copies_damaged, 0);
            }
            rot_quietly(&cluster, &output, &places[0]);
            find(client, &output, &places).await;
            cluster.sleep(20 * SECOND).await;
            assert!(decode_stripes(client).await > 0);
        });
    }
}

#[test]
#[should_panic(expected = "cannot do without places")]
fn the_second_decoder_sees_rot_that_changes_no_cell() {
    check_mending(1 << 20, async |client, output, _| {
        client.read(output, &output.schema.region).await;
    });
}

#[test]
fn the_scrub_finds_rot_that_changes_no_cell() {
    check_mending(60, async |client, _, _| client.cluster.sleep(60 * SECOND).await);
}

#[test]
fn verify_finds_rot_that_changes_no_cell() {
    check_mending(1 << 20, async |client, output, _| {
        let found = verify(client.cluster, output).await;
        assert!(found.copies_damaged > 0 && found.bricks_lost == 0, "{found:?}");
    });
}

#[test]
fn a_move_leaves_behind_rot_that_changes_no_cell() {
    check_mending(1 << 20, async |client, _, places| {
        assert!(client.set_desired_state(places[0].0, DesiredState::Drain).await);
        settled(client).await;
    });
}

#[test]
fn a_lost_parity_is_folded_again_despite_rot_that_changes_no_cell() {
    check_mending(1 << 20, async |client, _, places| {
        let keeper = &client.cluster.machines[places.last().unwrap().0];
        keeper.crash();
        keeper.drive().erase();
        boot_all(client.cluster);
    });
}

#[test]
fn the_scrub_mends_rot_in_any_two_places_of_a_row() {
    let cluster = compressing(20);
    play(&cluster, async |client, _| {
        let (output, places) = packed(client).await;
        let pairs = (0..places.len()).flat_map(|one| (0..one).map(move |other| [one, other]));
        for (pair, is_read) in pairs.zip([true, false].into_iter().cycle()) {
            pair.into_iter().for_each(|it| change(&cluster, &places[it], |file| file[1] ^= 0xff));
            if is_read {
                client.read(&output, &output.schema.region).await;
            }
            cluster.sleep(30 * SECOND).await;
            assert!(decode_stripes(client).await > 0);
        }
    });
}

#[test]
fn a_rerun_decodes_by_itself_after_a_purge_and_a_drain() {
    let cluster = striping();
    play(&cluster, async |client, mut source| {
        client.always_reuse();
        let (_, _, nodes) = striped(client, &source).await;
        for night in 64..67 {
            let edit = client.edit(&source, source.schema.region.with(0, night..night + 1)).await;
            (source, _) = committed(client, edit.unwrap()).await;
            let name = if night == 66 { "c" } else { "b" };
            let job = client.derive(&source, &crate::cumsum(), name).await.unwrap();
            assert!(committed(client, job).await.1.stats.counts["bricks_reused"] > 0);
            assert!(decode_stripes(client).await > 0);
        }
        for name in ["a", "b"] {
            client.remove(name, true).await;
        }
        cluster.sleep(10 * SECOND).await;
        let stripes = decode_stripes(client).await;
        assert!(stripes > 0 && client.set_desired_state(nodes[0], DesiredState::Drain).await);
        settled(client).await;
        assert_eq!(decode_stripes(client).await, stripes);
    });
}

#[test]
fn a_picture_is_the_same_without_two_holders() {
    let cluster = striping();
    play(&cluster, async |client, source| {
        let (output, _, nodes) = striped(client, &source).await;
        let picture = async || {
            let (output, picks) = (output.clone(), [(0..64).step_by(3).collect(), vec![1, 1, 6]]);
            cluster
                .ask(nodes[2], async move |it| it.reader().sample("me", &output, &picks).await)
                .await
        };
        let healthy = picture().await.unwrap();
        nodes[..2].iter().for_each(|&node| cluster.machines[node].crash());
        cluster.sleep(5 * SECOND).await;
        assert_eq!(picture().await, Ok(healthy));
        boot_all(&cluster);
        repaired(client).await;
    });
}

#[test]
fn damage_that_rebuilding_meets_is_mended() {
    for is_parity in [true, false] {
        let cluster = compressing(1 << 20);
        play(&cluster, async |client, _| {
            let (_, places) = packed(client).await;
            let rotten = &places[if is_parity { places.len() - 2 } else { 1 }];
            let sound = read(&cluster.machines[rotten.0], &rotten.1);
            change(&cluster, rotten, |file| file[20] ^= 0xff);
            // The second parity answers last, so the first is tried.
            let late = &cluster.machines[places.last().unwrap().0];
            late.set_stalled(true);
            cluster.machines[places[0].0].crash();
            cluster.machines[places[0].0].drive().erase();
            boot_all(&cluster);
            cluster.sleep(8 * SECOND).await;
            late.set_stalled(false);
            cluster.sleep(30 * SECOND).await;
            assert!(read(&cluster.machines[rotten.0], &rotten.1) == sound, "parity: {is_parity}");
        });
    }
}

#[test]
fn a_holder_is_repaired_although_each_parity_has_a_damaged_row() {
    let cluster = striping();
    play(&cluster, async |client, _| {
        let cells = (0..512 * 8).flat_map(|cell: i64| cell.to_le_bytes()).collect();
        let array = Array::from_bytes(&["time", "y"], "int64", &[512, 8], &[4, 8], cells).unwrap();
        let (source, _) = committed(client, client.upload("c", array).await).await;
        let (output, _, nodes) = striped(client, &source).await;
        let stripe = locate(&cluster, &output).await.stripes.remove(0);
        for (row, shard) in stripe.parities().into_iter().enumerate() {
            let keeper = nodes[stripe.place_of(shard).unwrap()];
            let mut rows = bricks(&cluster.machines[keeper], output.cells);
            rows.retain(|path| path.contains(&format!(".{shard}/")));
            change(&cluster, &(keeper, rows.remove(row)), |file| *file.last_mut().unwrap() ^= 0xff);
        }
        cluster.machines[nodes[0]].crash();
        cluster.machines[nodes[0]].drive().erase();
        boot_all(&cluster);
        repaired(client).await;
    });
}

/// A node that notes the size of its largest reply.
struct Gauged(Engine, Arc<AtomicUsize>);

impl Handler for Gauged {
    fn handle(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
        let largest = self.1.clone();
        let note = move |reply: &Bytes| _ = largest.fetch_max(reply.len(), Relaxed);
        self.0.handle(channel, request).inspect(note).boxed()
    }
}

#[test]
fn a_thin_brick_is_rebuilt_from_short_runs_of_the_wide_ones_in_its_row() {
    let (mut setup, largest) = (Setup::new(0), Arc::new(AtomicUsize::new(0)));
    (setup.settings.striping, setup.settings.compress) = (Striping::Always, false);
    setup.settings.brick_bytes = Some(2 << 20);
    let gauge = largest.clone();
    let cluster = Cluster::with_handler(setup, move |it| Arc::new(Gauged(it, gauge.clone())));
    play(&cluster, async |client, _| {
        let (shape, cells) = ([2048, 4 * 1024 + 1], vec![1; 2048 * (4 * 1024 + 1)]);
        let array =
            Array::from_bytes(&["time", "y"], "int8", &shape, &[2048, 1024], cells).unwrap();
        let (source, _) = committed(client, client.upload("c", array).await).await;
        let (output, _) = derive(client, &source, &json!([{"op": "abs"}])).await;
        client.remove("c", true).await;
        let located = locate(&cluster, &output).await;
        assert!(!located.stripes.is_empty());
        largest.store(0, Relaxed);
        for &member in located.stripes.iter().flat_map(|stripe| &stripe.members) {
            let holder = cluster.node_at(&located.placement.replicas(member)[0].addr);
            cluster.machines[holder].crash();
            cluster.machines[holder].drive().erase();
            boot_all(&cluster);
            repaired(client).await;
        }
        assert!(largest.load(Relaxed) < 17 * TILE_CELLS as usize, "{largest:?}");
    });
}

#[test]
fn verify_counts_damage_in_any_copy_of_a_tripled_place() {
    let mut setup = Setup { nodes: 8, ..Setup::new(0) };
    setup.settings.striping = Striping::Always;
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, source| {
        let (output, ..) = striped(client, &source).await;
        for machine in &cluster.machines[5..] {
            machine.crash();
            cluster.sleep(3 * cluster.setup.dead_after).await;
        }
        let located = locate(&cluster, &output).await;
        let mut shards = located.stripes.iter().flat_map(|stripe| stripe.shards());
        let shard = shards.find(|&it| located.placement.replicas(it).len() == 3).unwrap();
        let node = cluster.node_at(&located.placement.replicas(shard)[2].addr);
        let mut paths = bricks(&cluster.machines[node], output.cells).into_iter();
        let path = paths.find(|path| path.contains(&format!(".{shard}/"))).unwrap();
        change(&cluster, &(node, path), |file| file[9] ^= 0xff);
        assert!(verify(&cluster, &output).await.copies_damaged > 0);
        boot_all(&cluster);
    });
}
