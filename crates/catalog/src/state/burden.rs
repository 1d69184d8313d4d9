//! What a change would ask of the catalog's memory and disks, as the leader judges before it logs it.

use halocline_core::Result;

use super::{AccessChange, Applied, Change, State, acts, change, jobs, pins::BackupChange};
use crate::{Act, JobState, Revocation, User, Version};

pub(crate) enum Burden {
    /// It repeats a request, or asks for what is so already. This is its answer.
    Answered(Result<Applied>),
    /// It frees space, or the cluster needs it to keep its data. It may use the logs' reserves.
    Needed,
    /// It is small, and may save an array or let a user in. A few are taken even on full disks.
    Urgent,
    /// It lets somebody read. A few are taken even on full disks, and crowd out no urgent change.
    Reading,
    /// It can wait until there is room.
    Optional,
    /// The same, and the catalog then holds its bytes, and `more`, for this user.
    Growth { user: User, more: u64 },
}

impl State {
    pub fn burden(&self, change: &Change) -> Burden {
        match change {
            Change::Submit(change::Submit { submission, .. }) => {
                match self.outcome(submission.request()) {
                    Some(first) => Burden::Answered(first.map(Into::into)),
                    None => Burden::Growth { user: submission.by(), more: 0 },
                }
            }
            Change::Refuse(change::Refuse { user, request_id, .. }) => {
                let first = self.outcome(jobs::request(user, request_id));
                first.map_or(Burden::Optional, |first| Burden::Answered(first.map(Into::into)))
            }
            Change::PutLabels(put) if self.labels.will_keep(&put.piece, self.clock_ms) => {
                Burden::Answered(Ok(Applied::Done))
            }
            Change::PutLabels(change::PutLabels { user, .. }) => Burden::Growth {
                user: User { name: user.clone(), admin: self.is_admin(user) },
                more: 0,
            },
            Change::Cancel(change::Cancel { job, user }) => match self.cancellable(*job, user) {
                Ok(job) if job.state == JobState::Running => Burden::Needed,
                outcome => Burden::Answered(outcome.map(|job| job.clone().into())),
            },
            Change::CountPart(part) => match part.new_total(self) {
                Ok(Some(_)) => Burden::Optional,
                outcome => Burden::Answered(outcome.map(|_| Applied::Done)),
            },
            Change::SetPrecedent(_) => Burden::Optional,
            Change::Act(act) => self.burden_of_act(act),
            Change::Access(access) if self.access.revokes(access) => Burden::Needed,
            Change::Access(AccessChange::Share(_)) => Burden::Reading,
            Change::PickRevoked(pick) if pick.picked != Revocation::default() => Burden::Needed,
            Change::Access(_) | Change::PickRevoked(_) => Burden::Urgent,
            Change::Backup(
                BackupChange::Pin(_) | BackupChange::TakeRestore(..) | BackupChange::ReviveUndo(_),
            ) => Burden::Urgent,
            Change::Register(_)
            | Change::Backup(_)
            | Change::Retire(_)
            | Change::SetDesiredState(_)
            | Change::Dismiss(_)
            | Change::Reserve(_)
            | Change::ChangeReplicas(_)
            | Change::Filled(_)
            | Change::Damaged(_)
            | Change::Assign(_)
            | Change::Rescue(_)
            | Change::NoteWaiting(_)
            | Change::RecordAttempts(_)
            | Change::Finish(_)
            | Change::Dispute(_)
            | Change::NameSuspects(_)
            | Change::Tidy(_)
            | Change::Inventory(_)
            | Change::Restored(_)
            | Change::Recover(_)
            | Change::Seal(_)
            | Change::Resume(_) => Burden::Needed,
        }
    }

    fn burden_of_act(&self, change::Act { request_id, user, act }: &change::Act) -> Burden {
        if let Some(first) = self.acts.get(acts::request(user, request_id, act)) {
            return Burden::Answered(first.clone().map(Into::into));
        }
        match act {
            Act::Remove { name, purge } if self.removable(user, name, *purge).is_ok() => {
                Burden::Needed
            }
            Act::Prune(pruning) if self.rehearse(user, pruning).is_ok_and(|it| it.versions > 0) => {
                Burden::Needed
            }
            Act::Abandon { batch } if self.is_open_batch(*batch) => Burden::Needed,
            // It ends jobs that have been admitted, as a commit does.
            Act::Publish(it)
                if self.is_open_batch(it.batch) && self.check_publication(user, it).is_ok() =>
            {
                Burden::Needed
            }
            // A restore copies its version's record, which matters only if that is large.
            Act::Restore { name, number, .. } => {
                let kept = self.versions(name, number.map_or(0, |number| number.saturating_sub(1)));
                let weights =
                    kept.take(if number.is_some() { 1 } else { usize::MAX }).map(Version::weight);
                match weights.max().filter(|&weight| weight > 64 << 10) {
                    Some(more) => Burden::Growth { user: user.clone(), more },
                    None => Burden::Urgent,
                }
            }
            _ => Burden::Urgent,
        }
    }
}
