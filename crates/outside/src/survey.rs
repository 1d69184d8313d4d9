//! Finding the files of an import.
//!
//! A node that lacks a nested mount sees an empty folder, and would leave its files out without a
//! word. So three nodes expand each pattern, and a file counts if any of them finds it.

use std::path::PathBuf;

use bytes::Bytes;
use futures::{StreamExt, join};
use halocline_core::{Result, ensure};
use halocline_engine::Engine;
use halocline_formats::{
    Contents, Question, Survey, Wanted,
    files::{Listing, is_pattern},
};

use crate::{
    Gateway,
    gateway::Work,
    import::{compress, decompress},
};

/// The other nodes that look. With this one, they outnumber the two that may be at fault.
const OTHERS: usize = 2;

impl Gateway {
    /// The files that some URLs or patterns name.
    pub(crate) async fn find_files(
        &self,
        engine: &Engine,
        user: &str,
        sources: &[String],
        question: Question,
    ) -> Result<Survey> {
        let lists = self.lists(engine, user, sources).await;
        self.blocking(move |gateway| Survey::of(&gateway.files(), merge(lists)?, question)).await
    }

    /// The variables of the files that some URLs or patterns name.
    pub async fn contents(
        &self,
        engine: &Engine,
        user: &str,
        sources: &[String],
        wanted: Wanted,
    ) -> Result<Contents> {
        let lists = self.lists(engine, user, sources).await;
        self.blocking(move |gateway| Contents::of(&gateway.files(), merge(lists)?, wanted)).await
    }

    /// What this node finds, and for a pattern what others do.
    async fn lists(&self, engine: &Engine, user: &str, sources: &[String]) -> Vec<Result<Bytes>> {
        let sources: Vec<PathBuf> = sources.iter().map(Into::into).collect();
        let others = if sources.iter().any(|source| is_pattern(source)) { OTHERS } else { 0 };
        let chores: Vec<_> = (0..others).map(|_| Work::List(sources.clone()).into()).collect();
        let others = engine.ingest().share_out_to_others(user, chores.into_iter());
        let (own, others) = join!(self.list(sources), others.collect::<Vec<_>>());
        [own].into_iter().chain(others).collect()
    }

    /// What this node finds, compressed.
    pub(crate) async fn list(&self, sources: Vec<PathBuf>) -> Result<Bytes> {
        let listing = self.blocking(move |gateway| {
            let found = Listing::of(&*gateway.files(), &sources)?;
            let odd = found.paths.iter().find(|path| path.to_str().is_none());
            ensure!(odd.is_none(), Invalid, "the name of {odd:?} is not UTF-8");
            Ok(compress(&found)?.into())
        });
        listing.await
    }
}

/// Every path of any list. If no node has one, it gives the first node's reason.
fn merge(lists: Vec<Result<Bytes>>) -> Result<Vec<PathBuf>> {
    if let Some(Err(cause)) = lists.first().filter(|_| lists.iter().all(Result::is_err)) {
        return Err(cause.clone());
    }
    let listings = lists.iter().flatten().map(|list| decompress(list));
    Listing::merge(&listings.collect::<Result<Vec<_>>>()?)
}
