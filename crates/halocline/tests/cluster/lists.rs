//! Lists that are longer than one answer.

use std::time::Duration;

use futures::{StreamExt, stream};
use halocline::client::Client;
use halocline_core::{DType, Schema};

use crate::lab::Lab;

const MORE_THAN_A_PAGE: u64 = 1003;

#[tokio::test]
async fn arrays_and_versions_are_listed_whole_and_in_order() {
    let lab = Lab::start("--nodes 1 --copies 1").await;
    let schema = Schema::new(vec!["x".into()], DType::Float32, &[1], vec![1]).unwrap();
    let mut names: Vec<_> = (0..MORE_THAN_A_PAGE).map(|number| format!("a &{number}")).collect();
    let outputs = names.iter().flat_map(|name| [name.as_str(), "often"]);
    let generate = async |output| {
        let request = Client::generation(output, &schema, 0);
        lab.end(lab.client.generate(&request, Duration::from_secs(30)).await.unwrap()).await;
    };
    stream::iter(outputs).for_each_concurrent(64, generate).await;

    names.push("often".into());
    names.sort();
    let arrays = lab.client.arrays().await.unwrap();
    assert!(arrays.into_iter().map(|array| array.name).eq(names));
    let versions = lab.client.versions("often").await.unwrap();
    assert!(versions.iter().map(|array| array.version).eq(1..=MORE_THAN_A_PAGE));
}
