//! Requests that are sent to a node whose arithmetic is wrong, and that it parses and plans.

use std::time::Duration;

use halocline::{
    client::{Client, Placing, committed},
    model::{Job, Plan, Submit, Suspicion},
};
use halocline_core::{Coord, CoordValues, DType, Labels, Region, Schema};
use serde_json::{Value, json};

use crate::{
    cases::Cases,
    jobs::{Stored, sea},
    lab::{HANG, Lab},
};

/// The node that rounds upwards.
const ODD: usize = 0;

impl Lab {
    /// Asserts that the odd node alone has been named, before any job was recorded, and clears it.
    async fn check_named_for_request(&self) {
        assert_eq!(self.suspects().await, [(ODD, Suspicion { job: None, set_aside: true })]);
        self.clear(ODD).await;
    }

    async fn check_bits(&self, job: Job, source: &Stored, steps: &Value) {
        self.check(&Stored::new(self.end(job).await, source.cells.apply(steps).unwrap())).await;
    }
}

fn times(factor: f64) -> Value {
    json!([{"op": "multiply", "other": factor}])
}

#[tokio::test]
async fn a_node_that_plans_wrongly_does_not_submit_its_plan() {
    let mut lab = Lab::start("--nodes 5").await;
    let double = lab.put("double", sea(1)).await;
    let single = lab.put("single", Cases::new(1).sea(DType::Float32, [8, 16, 16], [4, 2, 2])).await;
    lab.spoil(ODD).await;
    let cases = [
        // It parses this number wrongly.
        (&double, times(0.3)),
        // It parses this one rightly, and casts it to float32 wrongly.
        (&single, times(16_777_217.0)),
        (&double, json!([{"op": "smooth", "dims": ["lat", "lon"], "center_weight": 0.3}])),
    ];
    for (source, steps) in cases {
        let request = Submit { reuse: false, ..source.request(&steps, "out") };
        let job = lab.via(ODD).submit(&request, Duration::ZERO).await.unwrap();
        lab.check_bits(job, source, &steps).await;
        lab.check_named_for_request().await;
    }
}

#[tokio::test]
async fn a_job_that_is_run_again_is_planned_rightly_again() {
    let mut lab = Lab::start("--nodes 5").await;
    let sea = lab.put("sea", Cases::new(1).sea(DType::Float32, [8, 16, 16], [4, 2, 2])).await;
    // The stored digits are read rightly on any node, but the odd one casts them wrongly.
    let steps = times(16_777_217.0);
    let first = lab.compute(&sea, &steps, "out").await;
    lab.spoil(ODD).await;
    let job = lab.via(ODD).run_again(first.job.id, false, Duration::ZERO).await.unwrap();
    lab.check_bits(job, &sea, &steps).await;
    lab.check_named_for_request().await;
}

/// Uploads one cell for each of these times, with an attribute that is no binary fraction.
async fn upload_times(client: &Client, placing: &Placing, unit: &str, times: &[f64]) {
    let (dims, shape) = (vec!["time".to_owned()], [times.len() as u64]);
    let bytes = times.iter().flat_map(|time| time.to_le_bytes()).collect();
    let time = Coord {
        name: "time".into(),
        dims: dims.clone(),
        values: CoordValues::Numbers(DType::Float64, bytes),
        attrs: [("units".to_owned(), json!(format!("{unit} since 2000-01-01")))]
            .into_iter()
            .collect(),
    };
    let mut labels = Labels { coords: vec![time], ..Labels::default() };
    if placing.append_dim.is_none() {
        labels.attrs.insert("accuracy".into(), json!(0.3));
    }
    let schema = Schema::new(dims, DType::Float64, &shape, shape.into()).unwrap();
    let upload = client.start_upload("series", placing, &schema, labels).await.unwrap();
    let zeros = |part: &Region| Ok(vec![0; 8 * part.cells() as usize]);
    committed(&client.upload(upload, zeros, |_| {}).await.unwrap()).unwrap();
}

#[tokio::test]
async fn labels_that_one_node_works_out_are_checked() {
    let mut lab = Lab::start("--nodes 5").await;
    let schema = Schema::new(vec!["lat".into()], DType::Float32, &[77], vec![77]).unwrap();
    let generate = async |lab: &Lab, client: Client| {
        let job = client.generate(&Client::generation("made", &schema, 1), HANG).await.unwrap();
        lab.via(1).labels(committed(&lab.end(job).await).unwrap()).await.unwrap()
    };
    let expected = generate(&lab, lab.via(1)).await;

    // An append converts its times, and these lie just short of halfway between two microseconds.
    let hour = |i: u32| ((f64::from(i) * 1e7 + 0.5) / 3_600e6).next_down();
    let hours = Vec::from_iter((1..200).map(hour));
    let append = Placing { append_dim: Some("time".into()), region: None };
    upload_times(&lab.client, &Placing::default(), "days", &[0.0]).await;
    upload_times(&lab.client, &append, "hours", &hours).await;
    let series = lab.client.array("series", None).await.unwrap();
    let appended = lab.client.labels(&series).await.unwrap();
    assert_eq!(appended.attrs["accuracy"], json!(0.3));
    lab.client.remove("series", false).await.unwrap();

    lab.spoil(ODD).await;
    assert_eq!(generate(&lab, lab.via(ODD)).await, expected);
    lab.check_named_for_request().await;

    let stored = async || {
        let sound = lab.via(1).with_given_nodes_only();
        sound.labels(&sound.array("series", None).await.unwrap()).await.unwrap()
    };
    upload_times(&lab.via(ODD), &Placing::default(), "days", &[0.0]).await;
    assert_eq!(stored().await.attrs["accuracy"], json!(0.3));
    lab.check_named_for_request().await;

    upload_times(&lab.via(ODD), &append, "hours", &hours).await;
    assert_eq!(stored().await, appended);
    lab.check_named_for_request().await;
}

#[tokio::test]
async fn the_answer_to_a_plan_is_checked_with_two_nodes_down() {
    let mut lab = Lab::start("--nodes 6").await;
    lab.put("sea", sea(1)).await;
    lab.spoil(ODD).await;
    lab.kill(&[1, 2]).await;
    let steps = serde_json::from_value(json!([{"op": "assign_attrs", "attrs": {"depth": 0.3}}]));
    let plan = Plan { source: "sea".into(), version: None, steps: steps.unwrap() };
    let json = serde_json::to_vec(&plan).unwrap();
    for node in [ODD, 3, 4] {
        let client = lab.via(node);
        let answer =
            client.request_raw("POST", "/v1/plan?labels=true", Some(json.clone().into()), HANG);
        let planned: Value = serde_json::from_slice(&answer.await.unwrap()).unwrap();
        assert_eq!(planned["labels"]["attrs"]["depth"], json!(0.3));
        assert_eq!(lab.suspects().await, [(ODD, Suspicion { job: None, set_aside: true })]);
    }
}

#[tokio::test]
async fn two_sound_nodes_of_five_answer_no_plan_on_which_the_third_errs() {
    let mut lab = Lab::start("--nodes 5").await;
    lab.put("sea", sea(1)).await;
    lab.spoil(ODD).await;
    lab.kill(&[1, 2]).await;
    let steps = serde_json::from_value(json!([{"op": "assign_attrs", "attrs": {"depth": 0.3}}]));
    let plan = Plan { source: "sea".into(), version: None, steps: steps.unwrap() };
    let json = serde_json::to_vec(&plan).unwrap();
    let refuse = async |node| {
        let client = lab.via(node).with_given_nodes_only();
        client.array("sea", None).await.unwrap();
        let answer =
            client.request_raw("POST", "/v1/plan?labels=true", Some(json.clone().into()), HANG);
        let refusal = answer.await.unwrap_err();
        assert!(refusal.message.contains("no majority"), "{refusal}");
    };
    futures::future::join_all([ODD, 3, 4].map(refuse)).await;
}

#[tokio::test]
async fn nothing_may_be_given_twice() {
    let lab = Lab::start("--nodes 5").await;
    lab.put("sea", sea(1)).await;
    let fields = r#""source": "sea", "steps": [{"op": "isel", "ranges": {"time": 1, "time": 2}}]"#;
    let submit = format!(r#"{{"request_id": "a", "output": "out", {fields}}}"#);
    for (path, json) in [("/v1/plan", format!("{{{fields}}}")), ("/v1/jobs", submit)] {
        let refusal =
            lab.client.request_raw("POST", path, Some(json.into()), HANG).await.unwrap_err();
        assert!(refusal.message.contains(r#""time" is given twice"#), "{refusal}");
    }

    let saved = tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    std::fs::write(&saved, format!("{{{fields}}}")).unwrap();
    let run = format!("run {} out", saved.path().display());
    for line in [&run, "import file:///sea.nc out --chunks time=1,time=2"] {
        let complaint = lab.command(line).await.unwrap_err();
        assert!(complaint.contains(r#""time" is given twice"#), "{complaint}");
    }
}

#[tokio::test]
async fn a_request_that_can_be_read_in_two_ways_makes_no_node_a_suspect() {
    let lab = Lab::start("--nodes 5").await;
    lab.put("sea", sea(1)).await;
    upload_times(&lab.client, &Placing::default(), "days", &[0.0]).await;
    let by_position = json!(["a", "sea", null, times(2.0), "out", true, null, false]);
    // The JSON library takes this key for one of its own, in some places and not in others.
    let attrs = json!({"$serde_json::private::RawValue": "{}", "units": "days since 2000-01-01"});
    let time =
        json!({"name": "time", "dims": ["time"], "dtype": "int8", "data": "AQ==", "attrs": attrs});
    let append = json!({
        "request_id": "b", "output": "series", "append_dim": "time", "labels": {"coords": [time]},
        "dims": ["time"], "shape": [1], "dtype": "float64",
    });
    for (path, json) in [("/v1/uploads", append), ("/v1/jobs", by_position)] {
        let answer =
            lab.client.request_raw("POST", path, Some(json.to_string().into()), HANG).await;
        assert_eq!(lab.suspects().await, [], "{answer:?}");
        assert_eq!(answer.unwrap_err().kind, halocline_core::ErrorKind::Invalid);
    }
}
