//! Finding the files of an import.
//!
//! A node that lacks a nested mount sees an empty folder, and would leave its files out without a
//! word. So three nodes expand each pattern, and a file counts if any of them finds it.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use futures::{TryStreamExt, try_join};
use halocline_core::{Digest, Result, ensure};
use halocline_engine::Engine;
use halocline_formats::{
    Contents, Question, Survey, Wanted,
    files::{Files, Listing, is_pattern},
};

use crate::{
    Gateway,
    check::Check,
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
        let paths = self.find(engine, user, sources).await?;
        let first = paths.first().cloned().unwrap_or_default();
        self.search(&first, move |files| Survey::of(files, paths, question)).await
    }

    /// The variables of the files that some URLs or patterns name.
    pub async fn contents(
        &self,
        engine: &Engine,
        user: &str,
        sources: &[String],
        wanted: Wanted,
    ) -> Result<Contents> {
        let (paths, states) = self.states(engine, user, sources, wanted.variables.clone()).await?;
        let own = self.read_contents(paths.clone(), states.clone(), wanted.clone());
        self.confirm(Check::Contents { paths, states, wanted }, own).await
    }

    /// The files that some sources name, and a hash of the state of each.
    pub async fn states(
        &self,
        engine: &Engine,
        user: &str,
        sources: &[String],
        variables: Vec<String>,
    ) -> Result<(Vec<PathBuf>, Vec<String>)> {
        let paths = self.find(engine, user, sources).await?;
        let (first, all) = (paths.first().cloned().unwrap_or_default(), paths.clone());
        let states = self.search(&first, move |files| Contents::states(files, &all, &variables));
        Ok((paths, states.await?))
    }

    /// The contents of files that are still in these states, and their hash.
    pub(crate) async fn read_contents(
        &self,
        paths: Vec<PathBuf>,
        states: Vec<String>,
        wanted: Wanted,
    ) -> Result<(Contents, Digest)> {
        let first = paths.first().cloned().unwrap_or_default();
        let reading = self.search(&first, move |files| {
            let found = Contents::of(files, paths, states, &wanted)?;
            Contents::check_states(files, &found.files, &wanted.variables, &found.states)?;
            let hash = Digest::of_value(&found);
            Ok((found, hash))
        });
        reading.await
    }

    /// Refuses a file that has changed since its [`contents`](Self::contents) were read.
    pub async fn check_states(
        &self,
        paths: Vec<PathBuf>,
        variables: Vec<String>,
        states: Vec<String>,
    ) -> Result<()> {
        let first = paths.first().cloned().unwrap_or_default();
        self.search(&first, move |files| Contents::check_states(files, &paths, &variables, &states))
            .await
    }

    /// What this node finds, and for a pattern what others do.
    async fn find(&self, engine: &Engine, user: &str, sources: &[String]) -> Result<Vec<PathBuf>> {
        let sources: Vec<PathBuf> = sources.iter().map(Into::into).collect();
        let others = if sources.iter().any(|source| is_pattern(source)) { OTHERS } else { 0 };
        let chores: Vec<_> = (0..others).map(|_| Work::List(sources.clone()).into()).collect();
        let others = engine.ingest().share_out_to_others(user, chores.into_iter());
        let (own, others) = try_join!(self.list(sources), others.try_collect::<Vec<_>>())?;
        let merging = self.blocking(move |_| {
            let listings = [own].into_iter().chain(others).map(|list| decompress(&list));
            Listing::merge(&listings.collect::<Result<Vec<_>>>()?)
        });
        merging.await
    }

    /// What this node finds, compressed.
    pub(crate) async fn list(&self, sources: Vec<PathBuf>) -> Result<Bytes> {
        let first = sources.first().cloned().unwrap_or_default();
        let listing = self.search(&first, move |files| {
            let found = Listing::of(&**files, &sources)?;
            let odd = found.paths().find(|path| path.to_str().is_none());
            ensure!(odd.is_none(), Invalid, "the name of {odd:?} is not UTF-8");
            Ok(compress(&found)?.into())
        });
        listing.await
    }

    /// Does work that may open any number of files. It stops at the next one once nobody waits.
    async fn search<T: Send + 'static>(
        &self,
        url: &Path,
        work: impl FnOnce(&Arc<dyn Files>) -> T + Send + 'static,
    ) -> T {
        let (places, _wanted) = self.places.while_wanted();
        self.blocking_at(url, move |_| work(&(Arc::new(places) as _))).await
    }
}
