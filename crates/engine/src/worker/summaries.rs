//! Passes whose results other bricks wait for, and the store of totals that spares them.

use bytes::Bytes;
use halocline_core::{Counter, Digest, Region, Result};
use tokio::time::Instant;

use super::{
    claims::Claim,
    pass::{Pass, Tile},
    run::Run,
};
use crate::{Phase, crosscheck::Role};

/// A larger total costs more to store than to make again.
const STORED_TOTAL_BYTES: usize = 4 << 20;

impl Run {
    /// Waits for a turn at summarising. Witnesses queue apart, since an author is waiting for them.
    pub async fn summary_turn(&self, role: Role) -> impl Send {
        match role {
            Role::Author => self.summary_turns.acquire().await,
            Role::Witness => self.witness_turns.acquire().await,
        }
    }

    /// Takes a pass to its end, a turn on a core at a time. Each tile that it delivers is cut to
    /// `wanted` and folded into a state.
    pub async fn summarise<S: Send + 'static>(
        &self,
        role: Role,
        pass: Pass,
        start: impl FnOnce() -> S,
        wanted: Region,
        fold: impl Fn(&mut S, &[u64], &Tile) + Send + 'static,
    ) -> Result<(Pass, S)> {
        let _turn = self.summary_turn(role).await;
        let _phase =
            self.layout.bricks(&wanted).next().map(|it| self.enter(it, Phase::Summarising));
        let (started, bytes) = (Instant::now(), pass.memory_bytes());
        let work = (pass, start(), wanted, fold);
        let working = self.local.in_steps(&self.exchange, bytes, work, |work| {
            let (pass, state, wanted, fold) = work;
            pass.advance(wanted, |position, tile| fold(state, position, tile))
        });
        let (pass, state, ..) = working.await?;
        self.exchange.add(Counter::SummariseMicros, started.elapsed().as_micros() as u64);
        Ok((pass, state))
    }

    /// A brick's total: from this node's stored totals, or else made and stored.
    pub async fn total(
        &self,
        key: Digest,
        make: impl Future<Output = Result<Vec<Bytes>>>,
    ) -> Result<Vec<Bytes>> {
        let claim = self.claim(key).await;
        let lanes = match self.reused_total(key).await {
            Some(lanes) => lanes,
            None => make.await?,
        };
        self.store_total(key, lanes.clone(), claim);
        Ok(lanes)
    }

    /// As [`Run::stored_total`], for one that the job's stats count.
    pub async fn reused_total(&self, key: Digest) -> Option<Vec<Bytes>> {
        self.stored_total(key).await.inspect(|_| self.exchange.add(Counter::TotalsReused, 1))
    }

    pub async fn stored_total(&self, key: Digest) -> Option<Vec<Bytes>> {
        let local = self.reuse.then(|| self.local.clone())?;
        self.local.workers().io(move || postcard::from_bytes(&local.totals.get(key)?).ok()).await
    }

    /// Stores a total in the background. One that was reused is stored again, to outlive its first job.
    pub fn store_total(&self, key: Digest, lanes: Vec<Bytes>, claim: Option<Claim>) {
        if lanes.iter().map(Bytes::len).sum::<usize>() <= STORED_TOTAL_BYTES {
            let (local, job, account) =
                (self.local.clone(), self.id.stage.job, self.exchange.clone());
            self.local.workers().spawn_io(Box::new(move || {
                let bytes = postcard::to_stdvec(&lanes).expect("plain data always serialises");
                drop((local.totals.put(job, key, &bytes, &account), claim));
            }));
        }
    }
}
