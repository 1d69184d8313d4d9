//! Reaching a silent node through other nodes, its *go-betweens*.
//!
//! A node's own failure to reach another proves nothing, since it may be the one that is cut off. So
//! it gives that node up only if the catalog's leader has missed it too, or a probe fails.

use futures::{StreamExt, stream::FuturesUnordered};
use halocline_catalog::Catalog;
use halocline_core::{Peer, Result};
use halocline_platform::Account;

use crate::{
    local::Peers,
    wire::{Call, ForwardQuestion, Opinion, Ping},
};

/// With the prober, this many that cannot reach a node are more than the two that may fail.
const CONFIRMATIONS: usize = 2;
/// Enough go-betweens for those, even if two have failed.
const GO_BETWEENS: usize = CONFIRMATIONS + 2;

/// What came of a probe.
pub enum Reach<T> {
    /// A go-between got this answer from the node.
    Answer(T),
    /// Enough go-betweens cannot reach it either.
    Unreachable,
    /// Too few of them could say.
    Unknown,
}

/// Has the live members that follow this one pass a call on to `node`.
pub async fn probe<T>(
    catalog: &Catalog,
    peers: &Peers,
    node: &Peer,
    call: &impl Call<Reply = Option<T>>,
    account: Option<&Account>,
) -> Reach<T> {
    let (members, me) = (catalog.members(), catalog.me());
    let (before, after) = members.split_at(members.partition_point(|it| it.peer.id < me.id));
    let live = after.iter().chain(before).filter(|it| it.alive).map(|member| &member.peer);
    let go_betweens = live.filter(|&peer| peer != me && peer != node).take(GO_BETWEENS);
    let mut answers =
        FuturesUnordered::from_iter(go_betweens.map(|peer| peers.call(peer, call, account)));
    let mut confirmations = 0;
    while confirmations < CONFIRMATIONS {
        match answers.next().await {
            Some(Ok(Some(answer))) => return Reach::Answer(answer),
            Some(Ok(None)) => confirmations += 1,
            Some(Err(_)) => {}
            None => return Reach::Unknown,
        }
    }
    Reach::Unreachable
}

/// Acts as a go-between. None means that the node does not answer a ping from here.
pub async fn forward_ping(peers: &Peers, node: Peer) -> Option<()> {
    peers.call(&node, &Ping {}, None).await.ok()
}

/// The same for a question to a witness.
pub async fn forward_question(peers: &Peers, call: ForwardQuestion) -> Result<Option<Opinion>> {
    let ForwardQuestion { question, witness } = call;
    match forward_ping(peers, witness.clone()).await {
        Some(()) => peers.call(&witness, &question, None).await.map(Some),
        None => Ok(None),
    }
}
