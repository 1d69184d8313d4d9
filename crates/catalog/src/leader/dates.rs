//! Ending Zarr URLs on time.
//!
//! The catalog's clock stands still while the cluster is down, and an election sets it back to the
//! last entry in the log. That suits things that must never be deleted early, but a URL must not
//! outlast the date that its user was told. So a URL also ends when most voters' dates say so.
//!
//! Either way, the end is written to the log before any caller is told of it. No later leader can
//! then take it back, whatever its clocks say.

use std::collections::BTreeMap;

use halocline_core::NodeId;

use super::desk::Desk;
use crate::{
    Share, ShareKey,
    state::{AccessChange, Change},
    timeouts,
    wire::Refusal,
};

/// How far each voter's date was ahead of the catalog's clock at its last heartbeat.
#[derive(Default)]
pub(super) struct Dates(BTreeMap<NodeId, u64>);

/// What a majority of the voters agree on. No two wrong dates can put `earliest_ms` in the future,
/// or `latest_ms` in the past.
struct Date {
    earliest_ms: u64,
    latest_ms: u64,
}

impl Desk {
    pub fn hear_date(&self, node: NodeId, date_ms: u64) {
        let (replica, mut dates) = (self.voter.replica(), self.dates.lock());
        dates.0.insert(node, date_ms.saturating_sub(self.clock_ms()));
        dates.0.retain(|node, _| replica.membership.voter_ids().any(|voter| voter == node.0));
    }

    fn date(&self) -> Result<Option<Date>, Refusal> {
        let majority = self.voter.replica().membership.voter_ids().count() / 2 + 1;
        let clock_ms = self.clock_ms();
        let mut dates = Vec::from_iter(self.dates.lock().0.values().map(|lead| clock_ms + lead));
        dates.sort_unstable();
        if dates.len() >= majority {
            let (earliest_ms, latest_ms) = (dates[dates.len() - majority], dates[majority - 1]);
            Ok(Some(Date { earliest_ms, latest_ms }))
        } else if self.time_in_office() < timeouts::VOTERS_DATES {
            Err(Refusal::retry("its new leader has yet to hear from the voters"))
        } else {
            Ok(None)
        }
    }

    /// Gives a new share the date on which it ends.
    pub fn date_share(&self, share: &mut Share) -> Result<(), Refusal> {
        let life_ms = share.key.expires_ms.saturating_sub(self.clock_ms());
        share.end_date_ms = self.date()?.map(|date| date.latest_ms + life_ms);
        Ok(())
    }

    /// Removes the shares whose time is up, if this one is among them. With no key, any will do.
    pub async fn expire_shares(&self, key: Option<ShareKey>) -> Result<(), Refusal> {
        let date_ms = self.date()?.map_or(0, |date| date.earliest_ms);
        if self.voter.replica().state.has_expired_share(key, self.clock_ms(), date_ms) {
            self.write(Change::Access(AccessChange::Expire { date_ms })).await?;
        }
        Ok(())
    }
}
