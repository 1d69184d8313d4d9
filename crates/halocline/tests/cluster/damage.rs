//! Disks that change, lose or refuse bytes.

use std::{
    fs,
    path::{Path, PathBuf},
};

use halocline_core::{DType, ErrorKind};
use serde_json::{Value, json};

use crate::{
    cases::Cases,
    jobs::{SMALL_BRICKS, Stored, cumsum, sea, smooth},
    lab::{Lab, eventually},
    plan_reruns::{daily, forward_plans, heat},
    plans::{Scene, years_in_columns},
};

fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn cut_short(path: &Path) {
    let bytes = fs::read(path).unwrap();
    fs::write(path, &bytes[..bytes.len() / 2]).unwrap();
}

/// Damages every file of two nodes, in three ways. Returns what the files held.
fn damage(lab: &Lab) -> Vec<(PathBuf, Vec<u8>)> {
    let files = [1, 4].into_iter().flat_map(|node| lab.files(node));
    let originals: Vec<_> = files.map(|path| (path.clone(), fs::read(path).unwrap())).collect();
    assert!(originals.len() >= 3);
    for (turn, (path, _)) in originals.iter().enumerate() {
        match turn % 3 {
            0 => flip_a_bit(path),
            1 => cut_short(path),
            _ => fs::remove_file(path).unwrap(),
        }
    }
    originals
}

async fn wait_until_restored(originals: &[(PathBuf, Vec<u8>)]) {
    let is_restored = |(path, bytes): &(_, Vec<u8>)| fs::read(path).is_ok_and(|now| now == *bytes);
    eventually("the files are restored", async || originals.iter().all(is_restored)).await;
}

#[tokio::test]
async fn verify_finds_damage_and_has_it_repaired() {
    let lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
    let sea = lab.put("sea", sea(1)).await;
    let originals = damage(&lab);
    let found = lab.verify(&sea).await;
    assert!(found.copies_damaged > 0 && found.bricks_lost == 0, "{found:?}");
    assert_eq!(found.copies_good + found.copies_damaged, 3 * found.bricks);
    wait_until_restored(&originals).await;
    lab.check_copies(&sea).await;
}

#[tokio::test]
async fn the_scrub_finds_damage_that_nobody_reads() {
    let lab = Lab::start(&format!("--nodes 5 --scrub-interval 2s {SMALL_BRICKS}")).await;
    let sea = lab.put("sea", sea(1)).await;
    wait_until_restored(&damage(&lab)).await;
    lab.check_copies(&sea).await;
}

#[tokio::test]
async fn reads_and_jobs_go_round_damaged_copies() {
    for steps in [cumsum(), smooth(1)] {
        let lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
        let sea = lab.put("sea", sea(1)).await;
        damage(&lab);
        let output = lab.compute(&sea, &steps, "out").await;
        lab.check_copies(&output).await;
        sea.check_via(&lab.via(1)).await;
    }
}

#[tokio::test]
async fn plans_go_round_damaged_copies_of_all_their_sources() {
    let [_, heating_weeks, heat_waves, ..] = forward_plans();
    for steps in [heating_weeks, heat_waves, heat()] {
        let lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
        let (sea, others) = daily([400, 12, 12], [4, 2, 2]);
        let scene = Scene::new(&lab, "sea", sea, others).await;
        damage(&lab);
        lab.check_copies(&scene.check(&steps).await.unwrap()).await;
    }
}

#[tokio::test]
async fn a_climatology_goes_round_damaged_copies_of_its_columns() {
    let (lab, sea) = years_in_columns().await;
    let scene = Scene::new(&lab, "sea", sea, [].into()).await;
    damage(&lab);
    lab.check_copies(&scene.check(&heat()).await.unwrap()).await;
}

#[tokio::test]
async fn a_move_goes_round_damaged_tiles_that_other_nodes_send() {
    let lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
    let sea = lab.put("sea", sea(1)).await;
    for path in [1, 4].into_iter().flat_map(|node| lab.files(node)) {
        // A brick's name has three parts. Its first tile is damaged, and its index stays sound.
        if path.file_name().unwrap().to_str().unwrap().split('-').count() == 3 {
            let mut bytes = fs::read(&path).unwrap();
            bytes[9] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
    let steps = json!([{"op": "transpose", "dims": ["lon", "lat", "time"]}]);
    lab.check_copies(&lab.compute(&sea, &steps, "out").await).await;
}

/// Runs a job, and harms each file of its output on some nodes.
async fn spoil_output(lab: &Lab, sea: &Stored, steps: &Value, nodes: &[usize], harm: fn(&Path)) {
    let files = || Vec::from_iter(nodes.iter().flat_map(|&node| lab.files(node)));
    let source_files = files();
    lab.compute(sea, steps, "first").await;
    let mut files = files();
    files.retain(|file| !source_files.contains(file));
    assert!(!files.is_empty());
    files.iter().for_each(|file| harm(file));
}

#[tokio::test]
async fn reuse_never_commits_a_damaged_copy() {
    for harm in [flip_a_bit, cut_short] {
        let lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
        let sea = lab.put("sea", sea(1)).await;
        spoil_output(&lab, &sea, &cumsum(), &[1], harm).await;
        let second = lab.commit(&sea, &cumsum(), "second").await;
        lab.check_copies(&second).await;
        lab.check(&second).await;
    }
}

#[tokio::test]
async fn reuse_of_part_of_a_brick_never_commits_a_damaged_tile() {
    let lab = Lab::start("--nodes 5").await;
    let sea = lab.put("sea", Cases::new(1).sea(DType::Float64, [640, 4, 4], [1, 4, 4])).await;
    let until = |day: u64| json!([{"op": "isel", "ranges": {"time": {"stop": day}}}, cumsum()[0]]);
    spoil_output(&lab, &sea, &until(600), &[0, 1, 2, 3, 4], flip_a_bit).await;
    let second = lab.commit(&sea, &until(601), "second").await;
    lab.check_copies(&second).await;
    lab.check(&second).await;
    assert!(lab.compute(&sea, &until(602), "third").await.count("chunks_reused") > 500);
}

#[tokio::test]
async fn a_nightly_job_never_commits_a_damaged_copy() {
    for harm in [flip_a_bit, cut_short] {
        let lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
        let sea = lab.append(&lab.put("sea", sea(1)).await, &sea(2)).await;
        spoil_output(&lab, &sea, &cumsum(), &[1], harm).await;
        let second = lab.commit(&sea, &cumsum(), "second").await;
        lab.check_copies(&second).await;
        second.check_via(&lab.via(1)).await;
    }
}

/// Nobody has noticed the loss, and the rerun would share the tile in a layer.
#[tokio::test]
async fn a_rerun_computes_again_a_tile_that_is_lost() {
    let lab = Lab::start("--nodes 5").await;
    let days = |seed, days| Cases::new(seed).sea(DType::Float64, [days, 16, 16], [1, 16, 16]);
    let sea = lab.append(&lab.put("sea", days(1, 400)).await, &days(2, 1)).await;
    spoil_output(&lab, &sea, &cumsum(), &[0, 1, 2, 3, 4], flip_a_bit).await;
    let sea = lab.append(&sea, &days(3, 1)).await;
    let rerun = lab.commit(&sea, &cumsum(), "second").await;
    lab.check_copies(&rerun).await;
    lab.check(&rerun).await;
}

#[tokio::test]
async fn known_damage_is_not_reused_after_a_restart() {
    let mut lab = Lab::start("--nodes 5").await;
    let sea = lab.append(&lab.put("sea", sea(1)).await, &sea(2)).await;
    spoil_output(&lab, &sea, &cumsum(), &[0, 1, 2, 3, 4], flip_a_bit).await;
    let first = lab.client.array("first", None).await.unwrap();
    assert!(lab.client.verify(&first).await.unwrap().bricks_lost > 0);
    lab.kill(&[0, 1, 2, 3, 4]).await;
    lab.up("").await;
    lab.check_copies(&lab.commit(&sea, &cumsum(), "second").await).await;
}

#[tokio::test]
async fn with_every_copy_damaged_nothing_is_invented() {
    let lab = Lab::start("--nodes 5").await;
    let sea = lab.put("sea", sea(1)).await;
    (0..lab.size()).flat_map(|node| lab.files(node)).for_each(|file| flip_a_bit(&file));
    let kind = lab.client.read_all(&sea.info).await.unwrap_err().kind;
    assert!(matches!(kind, ErrorKind::Corrupt | ErrorKind::Unavailable));
    let job = lab.run(&sea.request(&cumsum(), "heat")).await;
    assert!(job.error.is_some() && !job.unfinished.is_empty());
    assert!(lab.verify(&sea).await.bricks_lost > 0);
}

#[tokio::test]
async fn voters_with_damaged_catalogs_catch_up() {
    let mut lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
    let heat = lab.compute(&lab.put("sea", sea(1)).await, &cumsum(), "heat").await;
    lab.kill(&[0, 1]).await;
    let log = |node: usize| lab.cluster.nodes[node].dir.join("catalog/log");
    let mut bytes = fs::read(log(0)).unwrap();
    // The log ends in spare room, which is all zeros.
    let middle = bytes.iter().rposition(|&byte| byte != 0).unwrap() / 2;
    bytes[middle] ^= 1;
    fs::write(log(0), bytes).unwrap();
    fs::remove_file(log(1)).unwrap();

    lab.up("").await;
    lab.settle().await;
    lab.erase(&[2, 3]).await;
    assert_eq!(lab.compute(&heat, &smooth(1), "heat").await.info.version, 2);
}

/// This is how a client asks again once it has been sent a damaged tile.
#[tokio::test]
async fn a_checked_read_has_damage_repaired_in_whichever_copy_it_is() {
    let lab = Lab::start("--nodes 5").await;
    lab.put("sea", sea(1)).await;
    let holders = Vec::from_iter((0..5).filter(|&node| !lab.files(node).is_empty()));
    let files = lab.files(holders[0]).into_iter();
    let originals = Vec::from_iter(files.map(|path| (path.clone(), fs::read(path).unwrap())));
    originals.iter().for_each(|(path, _)| flip_a_bit(path));
    let read = lab.bare_request(holders[1], "/v1/arrays/sea/cells?version=1&check=true");
    assert_eq!(read.bearer_auth(&lab.cluster.token).send().await.unwrap().status(), 200);
    wait_until_restored(&originals).await;
}
