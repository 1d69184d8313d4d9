//! Who reads the stretches of which this node is the referee.

use halocline_core::{NodeId, StageId};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::recent::Recent;
use crate::wire::{ClaimStretch, StretchName};

type Reader = watch::Sender<Option<NodeId>>;

pub struct Claims(Mutex<Recent<StretchName, Reader>>);

impl Claims {
    /// It remembers so many stretches.
    pub fn new(count: u64) -> Self {
        Self(Mutex::new(Recent::new(count)))
    }

    /// Answers a claim with the stretch's reader.
    pub fn settle(&self, ClaimStretch { name, claimant, failed }: ClaimStretch) -> NodeId {
        let mut reader = claimant;
        self.entry(name).send_modify(|known| {
            reader = *known.insert(known.filter(|&it| Some(it) != failed).unwrap_or(claimant));
        });
        reader
    }

    /// Waits until a stretch has a reader that has not `failed`. None if it is forgotten first.
    pub async fn reader(&self, name: StretchName, failed: Option<NodeId>) -> Option<NodeId> {
        let mut known = self.entry(name).subscribe();
        *known.wait_for(|&it| it.is_some() && it != failed).await.ok()?
    }

    pub fn forget(&self, stage: StageId) {
        self.0.lock().remove_where(|name| name.stage == stage);
    }

    fn entry(&self, name: StretchName) -> Reader {
        let mut all = self.0.lock();
        all.get(&name).cloned().unwrap_or_else(|| {
            let reader = Reader::default();
            all.insert(name, reader.clone(), 1);
            reader
        })
    }
}
