//! Calls about the owners, expiry and space of names, and about the state of this node's disk.

use halocline_core::{BrickId, JobId, Result};

use super::Catalog;
use crate::{
    Act, Acted, NameUsage, Pruned, Pruning, Usage, UsageListing, User,
    state::{change, check_submitter},
    wire::read,
};

impl Catalog {
    /// Changes names or rules on a user's behalf. A repeat of the same request gets the first
    /// answer.
    pub async fn act(&self, request_id: &str, user: &User, mut act: Act) -> Result<Acted> {
        if let Act::Publish(publication) = &mut act {
            publication.silent = self.missing_storers(&publication.drafts).await?;
        }
        self.write(change::Act { request_id: request_id.into(), user: user.clone(), act }).await
    }

    /// See [`Act::Remove`].
    pub async fn remove(
        &self,
        request_id: &str,
        user: &User,
        name: &str,
        purge: bool,
    ) -> Result<()> {
        self.act(request_id, user, Act::Remove { name: name.into(), purge }).await.map(drop)
    }

    /// What [`Act::Prune`] would drop.
    pub async fn rehearse(&self, user: &User, pruning: Pruning) -> Result<Pruned> {
        self.read(read::Rehearse { user: user.clone(), pruning }).await
    }

    /// Counts a part of an upload against its user's quota. The error is `Full` if it does not fit.
    pub async fn count_part(&self, job: JobId, part: BrickId, bytes: u64) -> Result<()> {
        self.write(change::CountPart { job, part, bytes, linked: 0 }).await
    }

    /// The same for all that any other job has stored so far, which counts as one part that grows.
    /// What it has `linked` is never refused, and counts only against the work that it keeps.
    pub async fn count_stored(&self, job: JobId, bytes: u64, linked: u64) -> Result<()> {
        self.write(change::CountPart { job, part: BrickId(0), bytes, linked }).await
    }

    /// The cluster's space, and each user's.
    pub async fn usage(&self) -> Result<Usage> {
        self.read(read::Usage {}).await
    }

    /// One name's space.
    pub async fn usage_of(&self, name: &str) -> Result<NameUsage> {
        self.read(read::UsageOf { name: name.into() }).await
    }

    /// A page of the space of the names that sort after this one.
    pub async fn usage_by_name(
        &self,
        owner: Option<String>,
        after: String,
    ) -> Result<UsageListing> {
        self.read(read::UsageByName { owner, after }).await
    }

    /// Like [`Job::check_user`](crate::Job::check_user), but the leader is asked only once for each
    /// job.
    pub async fn check_user(&self, job: JobId, user: &User) -> Result<()> {
        if user.admin {
            return Ok(());
        }
        check_submitter(job, &self.view().submitter(job).await?, user)
    }
}
