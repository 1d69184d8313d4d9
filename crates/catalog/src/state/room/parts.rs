//! Holding an open upload or a running job to its user's quota.
//!
//! Both are admitted on an estimate. So each part of an upload is counted before any node stores it,
//! and a job's stages as they are written. The leader logs nothing for a user who has no quota.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use halocline_core::{BrickId, JobId, Result, ensure};
use serde::{Deserialize, Serialize};

use super::with_slack;
use crate::state::{State, Write};

/// The sizes of the parts that an upload has been sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Parts {
    /// The largest try of each.
    bytes: BTreeMap<BrickId, u64>,
    total_bytes: u64,
}

/// Counts a part of an upload, whose reservation grows once its parts have passed the estimate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CountPart {
    pub job: JobId,
    pub part: BrickId,
    pub bytes: u64,
    /// All that a job has linked.
    #[serde(default)]
    pub linked: u64,
}

impl CountPart {
    /// What the upload takes with this part, unless there is nothing to record.
    pub fn new_total(&self, state: &State) -> Result<Option<u64>> {
        let Self { job, part, bytes, linked } = self;
        let Some(running) = state.running.get(job) else { return Ok(None) };
        let submission = &state.jobs[job].submission;
        let (user, counted) = (&submission.user, running.parts.bytes.get(part).unwrap_or(&0));
        let has_linked = *linked > running.reservation.linked.max(state.replaced_bytes(submission));
        let quota =
            state.quota(user).filter(|_| !submission.is_admin && (bytes > counted || has_linked));
        let Some(quota) = quota else { return Ok(None) };

        let total = running.parts.total_bytes + bytes.saturating_sub(*counted);
        let promised = running.reservation.bytes;
        if total <= promised && !submission.is_upload() && !has_linked {
            return Ok(None);
        }
        let what = if submission.is_upload() {
            format!("upload {job} compresses less")
        } else {
            format!("job {job} writes more")
        };
        let taken = state.account(user).bytes.saturating_add(state.reserved_by(user) - promised);
        ensure!(
            total <= promised
                || bytes <= counted
                || taken.saturating_add(total) <= with_slack(quota),
            Full,
            "{what} than expected: it takes {} so far, and {user:?} has {} \
             left for it of a quota of {}; {}",
            ByteSize(total),
            ByteSize(quota.saturating_sub(taken)),
            ByteSize(quota),
            state.advice(user)
        );
        Ok(Some(total))
    }
}

impl Write for CountPart {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        let Some(total) = self.new_total(state)? else { return Ok(()) };
        let running = state.running.get_mut(&self.job).expect("only a running job has a total");
        let counted = running.parts.bytes.entry(self.part).or_default();
        *counted = self.bytes.max(*counted);
        running.reservation.linked = running.reservation.linked.max(self.linked);
        running.parts.total_bytes = total;
        running.reservation.bytes = running.reservation.bytes.max(total);
        Ok(())
    }
}
