//! What a node does while it has a [`Hold`], because its folder is a copy, has moved or is sealed.
//!
//! One old disk must catch up with the others, but a restored backup must not, and neither may it
//! resume its jobs or accept its tokens. A node cannot tell the two apart by itself, so it waits
//! until it finds a leader that was elected without any copy, or until an operator decides. That
//! leader must have registered it, which shows that it has a quorum now and hears no twin.
//!
//! A sealed node that missed `halocline resume` may be a latecomer, or a machine that the cluster has
//! left. Only the resumed cluster's leader can tell, so the node asks it.

use halocline_core::{Error, ErrorKind, Result, error};
use tokio::time::{sleep, timeout};

use crate::{
    lineage::Hold,
    link::sealed_for_a_move,
    node::LocalNode,
    state::change::Register,
    timeouts,
    wire::{
        Greeting, LeaderRequest, Refusal,
        recovery::{Enrol, Inspect, Rejoin},
    },
};

impl LocalNode {
    /// Returns once this node has no hold, or with the reason why the cluster refuses it.
    pub(super) async fn wait_while_held(&self) -> Result<()> {
        let link = &self.link;
        let was_held = link.hold().is_some();
        while let Some(hold) = link.hold() {
            link.report(match hold {
                Hold::Copied => error!(
                    Unavailable,
                    "this node's folder is a copy, so it waits for a leader. If the folders came \
                     from a backup, run `halocline recover --restored`. To move a cluster, run \
                     `halocline seal` on the old machines, and only then copy the folders"
                ),
                Hold::Moved => error!(
                    Unavailable,
                    "this node has another address or machine than its folder had, so it may be a \
                     clone, and waits for a leader. If most voters have changed at once, make sure \
                     that no other copy of their folders can run. Then put an empty file named \
                     `moved` in each folder, and start its node again"
                ),
                Hold::Sealed { .. } => sealed_for_a_move(),
                Hold::Abandoned => error!(
                    Unavailable,
                    "this node has left a recovery that took no job, and waits to reach the \
                     cluster that is in use; keep its folder"
                ),
                Hold::Restored | Hold::Awaits(_) => error!(
                    Unavailable,
                    "this node waits for `halocline recover --restored`. If the cluster has been \
                     restored without it, put an empty file named `copied` in its folder, and \
                     start it again"
                ),
            });
            for greeting in link.greet_anyone(link.contacts()).await {
                if self.may_follow(hold, &greeting).await? {
                    link.change_standing(|own| {
                        if own.hold == Some(hold) {
                            own.clone_from(&greeting.standing);
                        }
                    });
                    break;
                }
            }
            if timeout(4 * link.retry_pause(), link.released()).await.is_err() {
                continue;
            }
            link.clear_trouble();
            // Voters that have moved must find each other before they can elect a leader.
            if matches!(hold, Hold::Sealed { .. }) && *link.seated.borrow() {
                link.greet_all(link.addresses()).await;
            }
        }
        // The node is about to count as a voter, and a power cut must not bring the hold back. A save
        // that fails is soon tried again.
        if was_held {
            link.save_standing().await.ok();
        }
        Ok(())
    }

    /// Returns once this node has abandoned its provisional branches, with the reason why it stops.
    pub(super) async fn yield_to_rival(&self) -> Error {
        let (link, mut rivals) = (&self.link, self.link.rival.subscribe());
        loop {
            rivals.changed().await.expect("the link holds the sender");
            let Some(rival) = rivals.borrow_and_update().clone() else { continue };
            let finding = timeout(timeouts::INSPECTION, self.call_peer(&rival, Inspect {})).await;
            if let Ok(Ok(finding)) = finding {
                link.change_standing(|own| {
                    if finding.has_leader && own.yields_to(&finding.standing) {
                        own.hold = Some(Hold::Abandoned);
                    }
                });
            }
            if link.hold() == Some(Hold::Abandoned) {
                return link.save_standing().await.err().unwrap_or(error!(
                    Unavailable,
                    "this node belongs to a recovery that was abandoned, and the node at {} to the \
                     one in use; start it again on the same folder, and it joins with its copies",
                    rival.addr
                ));
            }
            sleep(timeouts::INSPECTION_PAUSE).await;
        }
    }

    /// Whether this node may give up its hold, and join the catalog of the node that has greeted it.
    async fn may_follow(&self, hold: Hold, greeting: &Greeting) -> Result<bool> {
        let (theirs, own) = (&greeting.standing, self.link.standing());
        let is_candidate = greeting.cluster.as_ref() == self.link.cluster.get()
            && theirs.hold.is_none()
            && theirs.lineage.descends_from(&own.lineage)
            && (theirs.lineage != own.lineage || theirs.generation >= own.generation);
        let Some(leader) = greeting.leader.as_ref().filter(|_| is_candidate) else {
            return Ok(false);
        };
        let answer = async {
            match hold {
                Hold::Copied | Hold::Moved => {
                    let tenure = greeting.seen;
                    let register = Register { tenure, is_copy: true, ..self.new_registration() };
                    let answer = self.call_peer(&greeting.from, Enrol(register)).await;
                    if answer == Ok(Ok(true)) {
                        self.link.begin_tenure(tenure);
                    }
                    answer
                }
                Hold::Sealed { seal, .. } if theirs.lineage != own.lineage => self
                    .call_peer(&leader.peer, Rejoin { node: self.link.me.clone(), seal })
                    .await
                    .map(Ok),
                _ => Ok(Ok(false)),
            }
        };
        timeout(timeouts::INSPECTION, answer).await.ok().and_then(Result::ok).unwrap_or(Ok(false))
    }

    /// Answers an [`Enrol`].
    pub(super) async fn enrol(&self, Enrol(register): &Enrol) -> Result<bool> {
        let write = LeaderRequest::Write(register.clone().into());
        match self.link.forward(register.peer.clone(), write).await {
            Err(Refusal::Final(refusal)) if refusal.kind != ErrorKind::Unavailable => Err(refusal),
            answer => Ok(answer.is_ok()),
        }
    }

    /// Answers a [`Rejoin`]. A host's name may have moved with its folder, so the node that asks
    /// must also be the one that answers at its address.
    pub(super) async fn lets_rejoin(&self, Rejoin { node, seal }: &Rejoin) -> bool {
        let voter = self.seat.voter().filter(|_| self.steady_since().is_some());
        let has_place = voter.is_some_and(|it| it.metadata().state.has_place_for(node, *seal));
        let is_caller = |it: &Greeting| it.from == *node && it.standing.seal() == Some(*seal);
        has_place && self.link.look_at([node.addr.clone()].into()).await.iter().any(is_caller)
    }
}
