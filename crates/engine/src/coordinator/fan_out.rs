//! Reaching many nodes through a few.
//!
//! A coordinator is also a replica, and would finish last if it spoke to a thousand nodes itself.
//! So it keeps a few lines, each to a *squad* whose first node passes the orders on and brings the
//! reports back. In a small job every squad is one node. A relay remembers nothing, so any other
//! can take its place.

use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use halocline_core::{Counters, Peer, Result};
use halocline_platform::Account;
use tokio::time::{sleep, timeout};

use crate::{
    coordinator::Coordinator,
    local::errand,
    timeouts,
    wire::{Heard, Order, Relay, Release},
};

impl Coordinator {
    /// Divides nodes into squads. The same nodes give the same squads whoever asks, so a relay's
    /// connections are still open from the last job. A silent node is a squad of its own.
    pub(super) fn squads(&self, nodes: &[Peer], max_wait: Duration) -> Vec<Vec<Peer>> {
        let mut nodes = nodes.to_vec();
        nodes.sort();
        let mut squads = Vec::new();
        for squad in nodes.chunks(nodes.len().div_ceil(self.local.settings.lines).max(1)) {
            let (silent, heard): (Vec<_>, Vec<_>) =
                squad.iter().cloned().partition(|peer| self.local.peers.is_silent(peer, max_wait));
            squads.extend(silent.into_iter().map(|peer| vec![peer]));
            squads.extend((!heard.is_empty()).then_some(heard));
        }
        squads
    }

    /// Gives a squad its orders, and says what came of each.
    pub(super) async fn order_squad(&self, call: Relay, account: &Account) -> Vec<Heard> {
        let Relay { orders, max_wait, .. } = &call;
        if orders.len() == 1 {
            return self.pass_on(call, account).await;
        }
        let (relay, max_wait, count) = (orders[0].0.clone(), *max_wait, orders.len());
        let hold = orders.iter().map(|(_, order)| order.hold).max().unwrap_or_default();
        let of_relay = tokio::select! {
            biased;
            reply = self.local.peers.send(&relay, call, Some(account)) => match reply {
                Ok((heard, counts)) => {
                    account.merge(&counts);
                    return heard;
                }
                Err(_) => Heard::Down,
            },
            () = self.local.peers.silence(&relay, max_wait) => Heard::Down,
            () = sleep(hold + 4 * max_wait) => Heard::Nothing,
        };
        std::iter::once(of_relay).chain(std::iter::repeat_n(Heard::Nothing, count - 1)).collect()
    }

    pub(crate) async fn relay(&self, call: Relay) -> Result<(Vec<Heard>, Counters)> {
        let account = errand(0);
        Ok((self.pass_on(call, &account).await, account.take()))
    }

    async fn pass_on(&self, call: Relay, account: &Account) -> Vec<Heard> {
        let Relay { spec, orders, max_wait } = call;
        let pass = |(peer, order)| self.order_node(peer, order, spec.clone(), max_wait, account);
        join_all(orders.into_iter().map(pass)).await
    }

    async fn order_node(
        &self,
        peer: Peer,
        mut order: Order,
        spec: Bytes,
        max_wait: Duration,
        account: &Account,
    ) -> Heard {
        let hold = order.hold;
        if let Some(setup) = &mut order.setup {
            setup.spec = spec;
        }
        tokio::select! {
            biased;
            reply = self.local.peers.send(&peer, order, Some(account)) => match reply {
                Ok(Some(report)) => Heard::Report(report.into()),
                Ok(None) => Heard::Forgotten,
                Err(_) => Heard::Down,
            },
            () = sleep(hold).then(|()| self.local.peers.silence(&peer, max_wait)) => Heard::Down,
            () = sleep(hold + 3 * max_wait) => Heard::Nothing,
        }
    }

    /// Passes a release on to the other nodes of this one's squad.
    pub(crate) fn forward_release(&self, call: &Release) {
        call.pass_to.iter().for_each(|peer| self.release_squad(vec![peer.clone()], call));
    }

    /// Sends a release to a squad's first node, which passes it on.
    pub(crate) fn release_squad(&self, mut squad: Vec<Peer>, call: &Release) {
        let (first, peers) = (squad.remove(0), self.local.peers.clone());
        let call = Release { pass_to: squad, ..*call };
        tokio::spawn(
            async move { timeout(timeouts::RELEASE, peers.send(&first, call, None)).await },
        );
    }
}
