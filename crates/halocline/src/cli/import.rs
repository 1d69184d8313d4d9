//! `import`.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use halocline_core::{Labels, Region, Schema, check_name};
use halocline_formats::{LEFT_OUT, Source};
use tokio::sync::Mutex;

use super::{
    jobs, placing,
    values::{self, Length},
};
use crate::{
    client::{Client, Placing, committed},
    interrupt::Interrupt,
    model::Job,
    output::{Output, Unit, complain},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// Files, stores, or quoted patterns such as 'oisst/*.nc'
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// The name to commit to
    name: String,
    /// The variable. Needed if there are several
    #[arg(long)]
    variable: Option<String>,
    /// The dimension along which several files are joined, in the order of its coordinate
    /// [default: the one that is time]
    #[arg(long, value_name = "DIM")]
    concat_dim: Option<String>,
    /// Chunk lengths. A dimension that is left out keeps the file's
    #[arg(long, value_name = "DIM=N,...", value_delimiter = ',')]
    chunks: Vec<Length>,
    #[command(flatten)]
    placing: placing::Arguments,
}

impl Arguments {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        let Self { paths, name, variable, concat_dim, chunks, placing } = self;
        let placing = Placing::from(placing);
        let concat_dim = concat_dim.or_else(|| placing.append_dim.clone());
        check_name(&name)?;
        let bar = out.bar(Unit::Files, "reading headers".into(), 0);
        let seen = |files: usize| {
            bar.set_length(files as u64);
            bar.inc(1);
        };
        let source = Source::open_many(&paths, variable.as_deref(), concat_dim.as_deref(), seen)?;
        drop(bar);
        let schema = values::rechunked(&source.schema, &chunks)?;
        note_left_out(&source.labels);
        let (source, interrupt) = (Arc::new(source), Mutex::new(Interrupt::catch()?));
        let send = || async {
            let interrupt = &mut *interrupt.lock().await;
            upload(client, source.clone(), &schema, (&name, &placing), interrupt, out).await
        };
        jobs::conclude(&placing.until_unmoved(send).await?, out)
    }
}

fn note_left_out(labels: &Labels) {
    if let Some(names) = labels.attrs.get(LEFT_OUT) {
        complain(format_args!(
            "note: the coordinates {names} are too large to keep with the array; \
             import each as an array of its own, with --variable"
        ));
    }
}

async fn upload(
    client: &Client,
    source: Arc<Source>,
    schema: &Schema,
    (name, placing): (&str, &Placing),
    interrupt: &mut Interrupt,
    out: Output,
) -> Result<Job> {
    let started =
        interrupt.or(client.start_upload(name, placing, schema, source.labels.clone())).await;
    let upload = started??;
    let (id, bar) =
        (upload.job.id, out.bar(Unit::Bytes, format!("importing {name}"), schema.bytes()));
    let sent = |part: &Region| bar.inc(part.cells() * schema.dtype.size() as u64);
    let ended = interrupt.or(client.upload(upload, move |part| source.read(part), sent)).await;
    bar.finish_and_clear();
    match ended {
        Ok(job) => Ok(job?),
        Err(interrupted) => {
            let job = interrupt.or(client.cancel(id)).await??;
            // The signal may have come too late to stop the commit.
            if committed(&job).is_err() {
                return Err(interrupted).context(format!("the import, job {id}, was cancelled"));
            }
            Ok(job)
        }
    }
}
