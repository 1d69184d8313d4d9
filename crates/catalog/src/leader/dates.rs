//! Ending Zarr URLs on time.
//!
//! The catalog's clock stands still while the cluster is down, and an election sets it back to the
//! last entry in the log. That suits things that must never be deleted early, but a URL must not
//! outlast the date that its user was told. So a URL also ends when most voters' dates say so.
//!
//! Either way, the end is written to the log before any caller is told of it. No later leader can
//! then take it back, whatever its clocks say.

mod clock;

use std::collections::BTreeMap;

pub(super) use clock::Clock;
use halocline_core::NodeId;

use super::service::Service;
use crate::{
    Share, ShareKey,
    state::{AccessChange, Change},
    timeouts,
    wire::Refusal,
};

const UNHEARD: &str = "its new leader has yet to hear from the voters";

/// How far each voter's date was ahead of the catalog's clock at that voter's last heartbeat.
#[derive(Default)]
pub(super) struct Dates(BTreeMap<NodeId, u64>);

/// Bounds on the date that a majority of the voters agree with. Even if two voters have wrong
/// dates, `earliest_ms` is not in the future, and `latest_ms` is not in the past.
struct Date {
    earliest_ms: u64,
    latest_ms: u64,
}

impl Service {
    pub fn hear_date(&self, node: NodeId, date_ms: u64) {
        let (metadata, mut dates) = (self.voter.metadata(), self.dates.lock());
        let voters = Vec::from_iter(metadata.membership.voter_ids().map(NodeId));
        self.clock.lock().hear(node, date_ms, &voters);
        dates.0.insert(node, date_ms.saturating_sub(self.clock_ms()));
        dates.0.retain(|node, _| voters.contains(node));
    }

    fn date(&self) -> Result<Option<Date>, Refusal> {
        let majority = self.voter.metadata().membership.voter_ids().count() / 2 + 1;
        let clock_ms = self.clock_ms();
        let mut dates = Vec::from_iter(self.dates.lock().0.values().map(|lead| clock_ms + lead));
        dates.sort_unstable();
        if dates.len() >= majority {
            let (earliest_ms, latest_ms) = (dates[dates.len() - majority], dates[majority - 1]);
            Ok(Some(Date { earliest_ms, latest_ms }))
        } else if self.time_as_leader() < timeouts::VOTERS_DATES {
            Err(Refusal::retry(UNHEARD))
        } else {
            Ok(None)
        }
    }

    /// Gives a new share the date on which it ends.
    pub fn date_share(&self, share: &mut Share) -> Result<(), Refusal> {
        let life_ms = share.key.expires_ms.saturating_sub(self.clock_ms());
        let date = self.date()?.ok_or_else(|| Refusal::retry(UNHEARD))?;
        share.end_date_ms = Some(date.latest_ms + life_ms);
        Ok(())
    }

    /// Removes all the expired shares, if the share with this key has expired. With no key, it does
    /// so if any share has.
    ///
    /// A share with no date is revoked, since it may have ended while the cluster was stopped.
    pub async fn expire_shares(&self, key: Option<ShareKey>) -> Result<(), Refusal> {
        let undated = self.voter.metadata().state.undated_shares(key);
        if !undated.is_empty() {
            self.write(Change::Access(AccessChange::RevokeShares(undated))).await?;
        }
        let date_ms = self.date()?.map_or(0, |date| date.earliest_ms);
        if self.voter.metadata().state.has_expired_share(key, self.clock_ms(), date_ms) {
            self.write(Change::Access(AccessChange::Expire { date_ms })).await?;
        }
        Ok(())
    }
}
