//! What a leader does about a seal in the log. Since any leader does it, a seal or a resumption
//! that has begun is finished even if the node that began it is lost.

use halocline_core::{NodeId, Result, ensure};
use tokio::time::sleep;

use super::{service::Service, voters::has_room};
use crate::{state::change, timeouts};

impl Service {
    /// A voter with a full disk could record neither a seal nor a resumption, and a sealed cluster
    /// can delete nothing to make room.
    pub fn check_room_for_seal(&self) -> Result<()> {
        let (metadata, liveness) = (self.voter.metadata(), self.liveness.lock());
        for voter in metadata.membership.voter_ids().map(NodeId) {
            ensure!(
                liveness.live(voter).is_none_or(has_room),
                Full,
                "the disk of the node at {} is too full to record a seal; free some space first",
                metadata.state.peer(voter).addr
            );
        }
        Ok(())
    }

    /// Lifts a seal from which this leader's history was resumed. At any other seal the leader
    /// stops, and each node that greets it then stops too.
    pub async fn watch_for_seal(&self) {
        let lineage = self.link.standing().lineage;
        loop {
            let seal = self.voter.metadata().state.seal();
            match seal {
                Some(id) if lineage.resumes(id) => {
                    drop(self.write(change::Resume { id }.into()).await)
                }
                Some(id) => self.link.change_standing(|own| {
                    if own.lineage == lineage {
                        own.take_seal(id);
                    }
                }),
                None => {}
            }
            sleep(timeouts::TICK).await;
        }
    }
}
