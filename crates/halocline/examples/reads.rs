//! Times the Rust client's reads, for `benchmarks/reads.py`.
//!
//! Takes a cluster, an array's name, and boxes such as `0:10,5:8`. Prints each read's seconds.

use std::time::Instant;

use anyhow::{Result, bail};
use halocline::{client::Client, model::Ranges};
use halocline_core::Region;

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [cluster, name, boxes @ ..] = &arguments[..] else { bail!("give CLUSTER NAME BOX...") };
    let client = Client::connect(cluster)?;
    let array = client.array(name, None).await?;
    for text in boxes {
        let region = Region::from(&text.parse::<Ranges>()?);
        let start = Instant::now();
        let _cells = client.read(&array, &region).await?;
        println!("{}", start.elapsed().as_secs_f64());
    }
    Ok(())
}
