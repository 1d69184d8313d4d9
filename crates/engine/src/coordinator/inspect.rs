//! Looking inside a job: its bricks by phase, and where its time goes.

use halocline_catalog::{Job, JobState};
use halocline_core::{JobId, Result};
use tokio::time::{sleep, timeout};

use super::watch::not_here;
use crate::{
    chart::Chart,
    coordinator::Coordinator,
    timeouts,
    wire::{Inspect, Inspection, Progress},
};

impl Coordinator {
    /// A job's record, and its insides: from its coordinator while it runs, or else from the record.
    /// The flag says whether the stage is known, which the record shows only for a committed job.
    pub async fn inspect(&self, id: JobId, wants_chart: bool) -> Result<(Job, Inspection, bool)> {
        let mut job = self.local.catalog.job(id).await?;
        if let (JobState::Running, Some(peer)) = (&job.state, &job.coordinator) {
            let asking = self.local.peers.send(peer, Inspect { job: id, wants_chart }, None);
            if let Ok(Ok(inspection)) = timeout(timeouts::INSPECTION, asking).await {
                return Ok((job, inspection, true));
            }
            job = self.local.catalog.job(id).await?;
        }
        let (layout, program) = (&job.submission.layout, &job.submission.program);
        let (stages, bricks) =
            (program.stages.len() as u32, layout.positions(&program.output.region));
        let is_done = matches!(job.state, JobState::Committed(_));
        let (bricks_total, bricks_done) = (bricks.cells(), bricks.cells() * u64::from(is_done));
        // A running job that says nothing is not known to have passed any stage.
        let stage = if job.state == JobState::Running { 0 } else { stages - 1 };
        let progress = Progress { stage, stages, bricks_done, bricks_total, position: 0 };
        let charting =
            self.local.workers().io(move || (wants_chart.then(|| Chart::of_record(&job)), job));
        let (chart, job) = charting.await;
        Ok((job.clone(), Inspection { progress, stats: job.stats, chart }, is_done))
    }

    pub(crate) async fn inspect_here(&self, call: Inspect) -> Result<Inspection> {
        let Inspect { job, wants_chart } = call;
        let handle = self.handle(job)?;
        loop {
            let inspection = handle.look(wants_chart).await.ok_or_else(|| not_here(job))?;
            if inspection.chart.is_some() == wants_chart {
                return Ok(inspection);
            }
            // The open assignments must be answered first, and then new ones that ask for the bricks.
            sleep(2 * timeouts::REPORT_HOLD + timeouts::REPORT_HOLD / 4).await;
        }
    }
}
