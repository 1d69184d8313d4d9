//! Uploading this machine's files, in a way that outlasts a crash and ends cleanly on an interrupt.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use anyhow::{Context, Result};
use halocline_core::Region;
use halocline_formats::Source;
use tokio::sync::Mutex;

use crate::{
    cli::bookmark::{Bookmark, standing},
    client::{Client, committed, request_id},
    interrupt::Interrupt,
    model::{Job, JobState, NewUpload, Part, Upload},
    output::{Output, Unit, counted},
};

/// This machine's files, on their way to the cluster.
pub struct Sending<'a> {
    pub client: &'a Client,
    pub source: Arc<Source>,
    pub bookmark: Option<Bookmark>,
    /// Whether an earlier run was found to have committed them.
    pub was_done: AtomicBool,
    pub interrupt: Mutex<Interrupt>,
    pub out: Output,
}

impl Sending<'_> {
    /// The upload that a crash left open or unreported, or else a new one.
    async fn open(&self, mut request: NewUpload) -> Result<Upload> {
        if let Some(note) = &self.bookmark
            && let Some(id) = note.request_id()
        {
            request.request_id = id.into();
            let earlier = self.client.open_upload(&request).await;
            let job = earlier.as_ref().map(|it| it.job.clone()).map_err(Clone::clone);
            if standing(self.client, note, job, request.append_dim.as_deref()).await?.is_some() {
                return Ok(earlier?);
            }
        }
        request.request_id = request_id();
        self.bookmark.iter().for_each(|bookmark| bookmark.note_request(&request.request_id));
        Ok(self.client.open_upload(&request).await?)
    }

    pub async fn send(&self, request: NewUpload) -> Result<Job> {
        let Self { client, source, bookmark, out, .. } = self;
        let interrupt = &mut *self.interrupt.lock().await;
        let upload = interrupt.or(self.open(request)).await??;
        let (job, schema) = (upload.job.clone(), &source.schema);
        if job.state == JobState::Committed {
            out.say(format_args!("An earlier run of this command has done this import."));
            self.was_done.store(true, Ordering::Relaxed);
            return Ok(job);
        }
        let known = bookmark.as_ref().map(|bookmark| bookmark.parts(&job)).unwrap_or_default();
        if !known.is_empty() {
            out.say(format_args!(
                "Going on with job {}, which has {} already.",
                job.id,
                counted(known.len(), "part")
            ));
        }
        let bar = out.bar(Unit::Bytes, format!("importing {}", job.output), schema.bytes());
        let sent = |part: &Part, hash: &str| {
            bookmark.iter().for_each(|bookmark| bookmark.note_part(&job, part.id, hash));
            bar.inc(Region::from(&part.ranges).cells() * schema.dtype.size() as u64);
        };
        let sending = client.upload_rest(upload, &known, source.clone(), sent);
        let ended = interrupt.or(sending).await;
        bar.finish_and_clear();
        match ended {
            Ok(job) => Ok(job?),
            Err(interrupted) => {
                let job = interrupt.or(client.cancel(job.id)).await??;
                // The signal may have come too late to stop the commit.
                if committed(&job).is_err() {
                    return Err(interrupted)
                        .context(format!("the import, job {}, was cancelled", job.id));
                }
                Ok(job)
            }
        }
    }
}
