//! `demo`: the main job, from nothing to checked, on a throwaway cluster.

use std::{path::Path, time::Instant};

use anyhow::Result;
use halocline_core::{DType, Field, Schema};
use serde_json::json;

use crate::{
    bench::{Check, Coverage, Operation, generate},
    client::{Client, committed},
    interrupt::Interrupt,
    local,
    output::{Output, by_dim, size},
};

const NODES: usize = 5;

pub async fn run(out: Output) -> Result<()> {
    let mut interrupt = Interrupt::catch()?;
    let dir = tempfile::Builder::new().prefix("halocline-demo-").tempdir()?;
    let shown = interrupt.or(show(dir.path(), out)).await;
    let stopped = local::down(dir.path());
    shown??;
    stopped?;
    dir.close()?;
    out.say("Stopped the cluster and removed its folder. For one that stays: halocline up --nodes 5 --dir lab");
    Ok(())
}

async fn show(dir: &Path, out: Output) -> Result<()> {
    let (start, asked) = (Instant::now(), local::Up { nodes: Some(NODES), ..Default::default() });
    let client = Client::of(&local::up(&std::env::current_exe()?, dir, &asked).await?)?;
    out.say(format_args!(
        "Started {NODES} nodes, each its own process, in {:.1?}.",
        start.elapsed()
    ));

    let dims = ["time", "lat", "lon"].map(String::from).into();
    let schema = Schema::new(dims, DType::Float32, &[365, 180, 360], vec![8, 45, 90])?;
    let sea = generate(&client, "sea", &schema, Field::Simple, fastrand::u64(..1 << 32)).await?;
    out.say(format_args!(
        "Generated sea temperatures with land and gaps: {}, {} in {} chunks, three copies.",
        by_dim(&schema.dims, &sea.schema.shape),
        size(sea.bytes),
        schema.chunk_count()
    ));

    let mut results = Vec::new();
    for operation in Operation::MAIN {
        let (name, step, start) =
            (operation.to_string(), operation.step(&schema, true)?, Instant::now());
        let job = client.compute(&sea, vec![step.clone()], &name).await?;
        let (seconds, output) = (start.elapsed().as_secs_f64(), committed(&job)?);
        Check { source: &sea, window: &schema.region, step: &step, output }
            .run(&client, Coverage::All)
            .await?;
        let cells = schema.region.cells();
        out.say(format_args!(
            "  {name:6}  committed in {seconds:.2} s; all {cells} cells equal the reference, bit for bit"
        ));
        results.push(
            json!({"op": name, "seconds": seconds, "cells_checked": cells, "stats": job.stats}),
        );
    }
    out.show(&json!({"nodes": NODES, "source": sea, "jobs": results}), "");
    Ok(())
}
