//! Groups by period, and steps that only relabel, give the reference's bits and labels.

use fastrand::Rng;
use halocline_core::DType;
use halocline_reference::{Calendar, Coordinate, Sources};
use serde_json::json;

use crate::{cases::Cases, jobs::SMALL_BRICKS, lab::Lab, plan_reruns::daily, plans::Scene};

/// A sea whose times are uneven, and now and then skip a season.
async fn scene(lab: &Lab, calendar: Calendar) -> Scene<'_> {
    let (mut sea, mut rng) =
        (Cases::new(1).sea(DType::Float32, [300, 8, 12], [7, 3, 5]), Rng::with_seed(1));
    let mut hour = 10_007;
    let hours = (0..300).map(|_| {
        hour += if rng.u8(..60) == 0 { 3000 } else { rng.u32(1..90) };
        f64::from(hour)
    });
    let time = Coordinate { values: hours.collect(), calendar: Some(calendar) };
    let lat = Coordinate { values: (0..8).map(f64::from).collect(), calendar: None };
    sea.coords = [("time".into(), time), ("lat".into(), lat)].into();
    let name = format!("{calendar:?}");
    let source = lab.put(&name, sea.clone()).await;
    Scene { lab, source, others: Sources::from([(name, sea)]) }
}

#[tokio::test]
async fn periods_match_the_reference() {
    let lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
    for calendar in [Calendar::Standard, Calendar::NoLeap, Calendar::Days360] {
        let scene = scene(&lab, calendar).await;
        for period in "YS 2YS-OCT YE-MAR QS-DEC QE MS 5MS ME D 10D 7h quarter".split(' ') {
            let by = format!("time.{period}");
            let mean = json!({"op": "mean", "by": by});
            let anomalies = json!([
                mean,
                {"op": "open", "source": scene.source.info.name},
                {"op": "subtract", "other": {"step": 0}, "by": by},
            ]);
            scene.check(&json!([mean])).await.unwrap();
            scene.check(&anomalies).await.unwrap();
        }
        scene.check(&json!([{"op": "cumsum", "dim": "time", "by": "time.MS"}])).await.unwrap();
    }
}

#[tokio::test]
async fn a_period_visits_only_the_bricks_that_have_its_members() {
    let lab = Lab::start("--nodes 5 --brick-bytes 1KiB").await;
    let (sea, others) = daily([1024, 4, 4], [4, 4, 4]);
    let scene = Scene::new(&lab, "sea", sea, others).await;
    let bricks = 1024 / scene.source.info.brick_shape[0];
    assert!(bricks >= 64);
    for by in ["time.D", "time.2D", "time.dayofyear"] {
        let sums = scene.check(&json!([{"op": "sum", "by": by}])).await.unwrap();
        let checks = sums.count("cross_checks");
        assert!(checks <= 16 * bricks, "{checks} checks for {bricks} bricks by {by}");
    }
}

#[tokio::test]
async fn later_steps_go_by_the_new_names() {
    let lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
    let scene = scene(&lab, Calendar::Standard).await;
    let rename = |names| json!({"op": "rename", "names": names});
    for steps in [
        json!([rename(json!({"time": "t"}))]),
        json!([rename(json!({"time": "t"})), {"op": "max", "by": "t.MS"}]),
        json!([rename(json!({"lat": "lon", "lon": "lat"})), {"op": "cumsum", "dim": "lat"}]),
        json!([{"op": "mean", "dims": ["time"]}, rename(json!({"lat": "time"})), {"op": "cummax", "dim": "time"}]),
        json!([
            {"op": "isel", "ranges": {"lat": {"start": 1}}},
            {"op": "drop_vars", "names": ["lat"]},
            {"op": "open", "source": "Standard"},
            {"op": "isel", "ranges": {"lat": {"stop": -1}}},
            {"op": "subtract", "other": {"step": 1}},
        ]),
    ] {
        scene.check(&steps).await.unwrap();
    }
}
