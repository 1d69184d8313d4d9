//! Dropping versions, work, uploads, labels and pins once they have been kept for long enough.

use halocline_core::{Digest, JobId, NodeId, error};
use serde::{Deserialize, Serialize};

use super::{State, jobs::Purpose};
use crate::timeouts;

/// The periods that an operator chooses.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Retention {
    pub version_ms: u64,
    pub work_ms: u64,
}

enum Kept {
    Reservation(NodeId),
    Work(JobId),
    LostWork,
    Upload(JobId),
    Labels(Digest),
    Pin(Digest),
    Restore(Digest),
}

impl State {
    /// Everything other than versions that is kept for a period, each with the time at which its
    /// period ends.
    fn deadlines(&self, retention: Retention) -> impl Iterator<Item = (u64, Kept)> {
        let work = self.reusable.iter().map(move |(&job, work)| {
            let period_ms = match work.purpose {
                Purpose::Resubmit => retention.work_ms,
                Purpose::Variant => retention.work_ms.min(timeouts::VARIANT_WORK_MS),
                Purpose::Nightly => retention.work_ms.saturating_mul(2),
                Purpose::Unnamed => retention.work_ms.min(timeouts::UNNAMED_RESULT_MS),
            };
            (work.since_ms.saturating_add(period_ms), Kept::Work(job))
        });
        let uploads = self.running.iter().filter(|(job, _)| self.jobs[job].submission.is_upload());
        let uploads = uploads
            .map(|(&job, running)| (running.since_ms + timeouts::UPLOAD_MS, Kept::Upload(job)));
        let labels = self.labels.unused.iter();
        let period_ms =
            if self.rules == 0 { timeouts::HOUR_MS } else { timeouts::UNUSED_LABELS_MS };
        let labels =
            labels.map(move |(&hash, since_ms)| (since_ms + period_ms, Kept::Labels(hash)));
        let lost = self.recovered.lost_jobs.iter();
        let lost =
            lost.map(move |it| (it.since_ms.saturating_add(retention.work_ms), Kept::LostWork));
        let reserved = self.reservations.iter().map(|(&id, &at_ms)| (at_ms, Kept::Reservation(id)));
        let pins = self.pins.iter().map(|(&id, pin)| (pin.until_ms, Kept::Pin(id)));
        let restores = self.restores.running.iter().map(|(&id, it)| (it.1, Kept::Restore(id)));
        work.chain(reserved).chain(lost).chain(uploads).chain(labels).chain(pins).chain(restores)
    }

    /// When there will next be something to let go of.
    pub fn next_deadline_ms(&self, retention: Retention) -> Option<u64> {
        let version = self.oldest_superseded(retention).map(|(deadline_ms, ..)| deadline_ms);
        let name = self.expiring.first().map(|&(deadline_ms, _)| deadline_ms);
        let others = self.deadlines(retention).map(|(deadline_ms, _)| deadline_ms);
        others.chain(version).chain(name).min()
    }

    /// When the next retention ends, with its version's name and number.
    fn oldest_superseded(&self, retention: Retention) -> Option<(u64, String, u64)> {
        let (since_ms, name, number) = self.superseded.first()?.clone();
        Some((since_ms.saturating_add(retention.version_ms), name, number))
    }

    pub(super) fn tidy(&mut self, retention: Retention, wall_ms: u64) {
        while let Some((deadline_ms, name)) = self.expiring.first().cloned()
            && deadline_ms <= self.clock_ms
        {
            if !self.reprieve_draft(&name) {
                self.lapse(&name);
            }
        }
        while let Some((deadline_ms, name, number)) = self.oldest_superseded(retention)
            && deadline_ms <= self.clock_ms
        {
            self.expire(&name, number);
        }
        let due =
            self.deadlines(retention).filter(|(deadline_ms, _)| *deadline_ms <= self.clock_ms);
        for (_, kept) in due.collect::<Vec<_>>() {
            match kept {
                Kept::Reservation(node) => self.end_reservation(node),
                Kept::Work(job) => {
                    self.reusable.remove(&job);
                    self.holdings_clock += 1;
                }
                Kept::LostWork => {
                    self.recovered.lost_jobs = None;
                    self.holdings_clock += 1;
                }
                Kept::Upload(job) => {
                    let hours = timeouts::UPLOAD_MS / timeouts::HOUR_MS;
                    let late =
                        error!(Unavailable, "the upload took over {hours} hours; start it again");
                    self.fail(job, late, wall_ms);
                }
                Kept::Labels(hash) => self.labels.discard(hash),
                Kept::Pin(id) => self.end_pin(id),
                Kept::Restore(id) => self.abandon_restore(id, wall_ms),
            }
        }
        self.forget_spent_tries();
        self.forget_spent_precedents();
    }
}
