//! What a node does while it has a [`Hold`], because its folder is a copy.
//!
//! One old disk must catch up with the others, but a restored backup must not, and neither may it
//! resume its jobs or accept its tokens. A node cannot tell the two apart by itself, so it waits
//! until it finds a leader that was elected without any copy, or until an operator decides.

use halocline_core::error;
use tokio::time::{sleep, timeout};

use crate::{
    lineage::Hold,
    node::LocalNode,
    timeouts,
    wire::{Greeting, recovery::Inspect},
};

impl LocalNode {
    /// Returns once this node has no hold.
    pub(super) async fn wait_while_held(&self) {
        let link = &self.link;
        while let Some(hold) = link.hold() {
            link.report(match hold {
                Hold::Copied => error!(
                    Unavailable,
                    "this node's folder is a copy, so it waits for a leader. If the folders came \
                     from a backup, run `halocline recover --restored`. If they were only moved, \
                     put an empty file named `moved` in each, and start the nodes again"
                ),
                Hold::Restored | Hold::Awaits(_) => error!(
                    Unavailable,
                    "this node waits for `halocline recover --restored`. If the cluster has been \
                     restored without it, put an empty file named `copied` in its folder, and \
                     start it again"
                ),
            });
            for greeting in link.greet_anyone(link.contacts()).await {
                if hold == Hold::Copied && self.has_leader_to_offer(&greeting).await {
                    link.change_standing(|own| {
                        if own.hold == Some(Hold::Copied) {
                            own.clone_from(&greeting.standing);
                        }
                    });
                    break;
                }
            }
            match link.hold() {
                Some(_) => sleep(4 * link.retry_pause()).await,
                None => link.clear_trouble(),
            }
        }
    }

    async fn has_leader_to_offer(&self, greeting: &Greeting) -> bool {
        let (theirs, own) = (&greeting.standing, self.link.standing());
        let is_candidate = greeting.cluster.as_ref() == self.link.cluster.get()
            && greeting.leader.is_some()
            && theirs.hold.is_none()
            && theirs.lineage.descends_from(&own.lineage)
            && (theirs.lineage != own.lineage || theirs.generation >= own.generation);
        // A greeting may name a leader that was lost long ago.
        let inspect = || timeout(timeouts::INSPECTION, self.call_peer(&greeting.from, Inspect {}));
        is_candidate && matches!(inspect().await, Ok(Ok(finding)) if finding.has_leader)
    }
}
