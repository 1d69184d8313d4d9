//! What a node's tasks wait for on account of other nodes' tasks at the same shards.
//!
//! A task that is *set aside* waits until the node has finished its others. One that *follows* starts
//! a brick only once a leader has made it, so a brick that kills its nodes never reaches a follower.
//! The leaders hurry with a shard once they are asked about it.

use std::collections::{BTreeMap, BTreeSet};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use halocline_core::{BrickId, Peer};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use crate::{
    local::Peers,
    timeouts,
    wire::{HasMade, RunId, Standing},
};

#[derive(Default)]
pub struct Standings {
    tasks: watch::Sender<Tasks>,
    /// The shards at which other nodes follow this one.
    followed: watch::Sender<BTreeSet<u32>>,
    brick_made: Notify,
}

#[derive(Default)]
struct Tasks {
    /// Those whose source is on this node. A borrowed one leaves the disk and the cores mostly idle.
    open: BTreeSet<u32>,
    standings: BTreeMap<u32, Standing>,
}

impl Tasks {
    fn must_wait(&self, shard: u32) -> bool {
        let is_aside = |shard: &u32| self.standings.get(shard) == Some(&Standing::Aside);
        is_aside(&shard) && !self.open.iter().all(is_aside)
    }

    fn leaders(&self, shard: u32) -> Option<&[Peer]> {
        match self.standings.get(&shard)? {
            Standing::Follows(leaders) => Some(leaders),
            Standing::Aside | Standing::Plain => None,
        }
    }
}

/// A task is open until this is dropped.
struct Open<'a>(&'a Standings, u32);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.tasks.send_modify(|tasks| _ = tasks.open.remove(&self.1));
    }
}

impl Standings {
    /// Any other task keeps its standing, since a new coordinator may not know of it.
    pub fn update(&self, standings: BTreeMap<u32, Standing>) {
        self.tasks.send_if_modified(|tasks| {
            let is_news = standings.iter().any(|(at, it)| tasks.standings.get(at) != Some(it));
            tasks.standings.extend(standings);
            is_news
        });
    }

    /// Does a shard's task. A try is dropped if the task must wait, and another is made afterwards.
    pub async fn in_turn<F: Future>(
        &self,
        shard: u32,
        is_borrowed: bool,
        try_once: impl Fn() -> F,
    ) -> F::Output {
        self.tasks.send_modify(|tasks| tasks.open.extend((!is_borrowed).then_some(shard)));
        let (_open, mut tasks) = (Open(self, shard), self.tasks.subscribe());
        loop {
            drop(tasks.wait_for(|tasks| !tasks.must_wait(shard)).await);
            tokio::select! {
                biased;
                done = try_once() => return done,
                _ = tasks.wait_for(|tasks| tasks.must_wait(shard)) => {}
            }
        }
    }

    /// Waits until a leader has made a brick, for as long as this node follows any at its shard.
    pub async fn follow(&self, peers: &Peers, run: RunId, shard: u32, brick: BrickId) {
        let ask = |leader: Peer| async move {
            loop {
                match peers.call(&leader, &HasMade { run, brick }, None).await {
                    Ok(true) => return,
                    Ok(false) => {}
                    Err(_) => sleep(timeouts::REPORT_HOLD).await,
                }
            }
        };
        loop {
            let Some(leaders) = self.tasks.borrow().leaders(shard).map(<[_]>::to_vec) else {
                return;
            };
            let mut answers = FuturesUnordered::from_iter(leaders.iter().cloned().map(ask));
            let mut tasks = self.tasks.subscribe();
            tokio::select! {
                biased;
                () = tasks.wait_for(|it| it.leaders(shard) != Some(&leaders)).map(drop) => {}
                Some(()) = answers.next() => return,
            }
        }
    }

    /// Answers [`HasMade`] for a brick of this shard.
    pub async fn lead(&self, shard: u32, is_made: impl Fn() -> bool) -> bool {
        self.followed.send_if_modified(|followed| followed.insert(shard));
        let making = async {
            loop {
                let news = self.brick_made.notified();
                if is_made() {
                    return;
                }
                news.await;
            }
        };
        timeout(timeouts::REPORT_HOLD, making).await.is_ok()
    }

    pub fn note_made(&self) {
        self.brick_made.notify_waiters();
    }

    /// Ends once another node follows this one at a shard.
    pub async fn followed(&self, shard: u32) {
        drop(self.followed.subscribe().wait_for(|followed| followed.contains(&shard)).await);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::{join, join_all};
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_task_that_is_set_aside_starts_again_once_the_nodes_own_have_ended() {
        let (standings, start) = (Standings::default(), Instant::now());
        let task = async |shard, seconds| {
            standings.in_turn(shard, shard == 3, || sleep(Duration::from_secs(seconds))).await;
            start.elapsed().as_secs()
        };
        let relieve = async {
            sleep(Duration::from_secs(1)).await;
            standings.update([(1, Standing::Aside)].into());
        };
        let (ends, ()) =
            join(join_all([task(0, 5), task(1, 2), task(2, 3), task(3, 9)]), relieve).await;
        assert_eq!(ends, [5, 7, 3, 9]);
    }
}
