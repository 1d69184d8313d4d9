//! A node's [`Holdings`] in pages, since a list of millions of shards would not fit in a message.
//!
//! Pages follow the shards' ids across all sets, so one snapshot judges each shard, even if it moves.
//! All else comes from the first page. That is safe as any old snapshot is: a job that has committed
//! since still counts as running, and a set that has changed since has another epoch.

use halocline_core::{Result, ShardId, ensure};

use super::Holdings;

/// The shards in a page. Each takes at most 120 bytes.
pub(crate) const PAGE_SHARDS: usize = 1 << 19;

impl Holdings {
    fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.sets.iter().flat_map(|set| &set.shards).map(|&(shard, _)| shard)
    }

    /// Keeps only the first `most` of the shards that follow `after`.
    pub(crate) fn page(mut self, after: Option<ShardId>, most: usize) -> Self {
        let mut later: Vec<_> = self.shards().filter(|&shard| Some(shard) > after).collect();
        let end = (later.len() > most).then(|| *later.select_nth_unstable(most).1);
        let is_kept = |shard| Some(shard) > after && end.is_none_or(|end| shard < end);
        for set in &mut self.sets {
            let all = set.shards.iter().copied().zip(set.sizes.iter().copied());
            (set.shards, set.sizes) = all.filter(|&((shard, _), _)| is_kept(shard)).unzip();
        }
        self
    }

    /// Joins the pages of `most` shards that `fetch` gives.
    pub(crate) async fn from_pages<F: Future<Output = Result<Self>>>(
        most: usize,
        mut fetch: impl FnMut(Option<ShardId>) -> F,
    ) -> Result<Self> {
        let last_if_full =
            |page: &Self| page.shards().max().filter(|_| page.shards().count() == most);
        let mut all = fetch(None).await?;
        let mut after = last_if_full(&all);
        while after.is_some() {
            let page = fetch(after).await?;
            after = last_if_full(&page);
            all.add(page)?;
        }
        Ok(all)
    }

    fn add(&mut self, page: Self) -> Result<()> {
        for set in page.sets.into_iter().filter(|set| !set.shards.is_empty()) {
            if let Some(known) = self.sets.iter_mut().find(|known| known.id == set.id) {
                known.shards.extend(set.shards);
                known.sizes.extend(set.sizes);
            } else {
                // A node settles in a set by a whole list, and this set's may lack earlier shards.
                ensure!(
                    self.only.is_some(),
                    Unavailable,
                    "this node joined a replica set while it fetched its list of shards"
                );
                self.sets.push(set);
            }
        }
        Ok(())
    }
}
