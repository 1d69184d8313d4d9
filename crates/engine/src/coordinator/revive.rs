//! Recording the job that brings one version back from a backup.

use halocline_catalog::{Input, Overwrite, Revival, Submission, Version};
use halocline_core::{ErrorKind, JobId, Op, Program, Result};

use super::Coordinator;
use crate::vault::SavedVersion;

impl Coordinator {
    /// Starts the job. The version keeps its layout, and goes on the nodes of the one `before` it,
    /// so that the two share their files as they did.
    pub(crate) async fn revive(
        &self,
        admin: &str,
        name: &str,
        version: &SavedVersion,
        (url, revival): (&str, Revival),
        before: Option<&Version>,
    ) -> Result<JobId> {
        let op = Op::Revive { url: url.into(), shards: version.shards };
        let program = Program::create(op, version.schema.clone());
        let lay_out =
            |base| self.lay_out(Some(version.layout.clone()), (admin, name), &program, base, true);
        let (layout, placement) = match lay_out(before).await {
            Err(cause) if cause.kind == ErrorKind::Gone => lay_out(None).await?,
            placed => placed?,
        };
        let submission = Submission {
            request_id: format!("restore-{:016x}", self.local.platform.host.random()),
            user: admin.into(),
            is_admin: true,
            output: name.into(),
            description: version.description.clone(),
            input: Input::Fresh(placement),
            program,
            layout,
            labels: version.labels.clone(),
            reuse: true,
            ttl: None,
            overwrite: Some(Overwrite::Never),
            replacing: None,
            precedent_key: None,
            batch: None,
            chosen: Vec::new(),
            lists: Vec::new(),
            protect: halocline_core::Protect::Copies,
            body: None,
            trust_checks_within: None,
            revival: Some(Box::new(revival)),
        };
        let job = self.local.catalog.submit(submission).await?;
        let id = job.id;
        self.take_up(job, None);
        Ok(id)
    }
}
