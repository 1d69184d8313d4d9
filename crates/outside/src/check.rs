//! Having a witness repeat what one node works out from an import's files, before there is a job.
//!
//! Reading a header parses attributes and unpacks coordinates, and joining headers converts times.
//! Each of the two has its own vote, so that a difference is blamed on the node that caused it. A
//! question names the state of its files, so that a file which changes makes no node a suspect.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use halocline_core::{Digest, Result, error};
use halocline_engine::Witnesses;
use halocline_formats::{Question, Wanted};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use crate::Gateway;

/// How long a witness that is alive may read before another is asked too. A silent one is passed
/// over sooner. Slow storage is slow for every node, and asking more of them only adds to its load.
const TIMEOUT: Duration = Duration::from_secs(120);

/// The checks that this node is doing for others, by their hashes.
pub(crate) type Underway = Mutex<BTreeMap<Digest, Weak<OnceCell<Result<Digest>>>>>;

/// A gateway's way to other nodes' gateways.
pub struct Checker {
    /// The engine's witnesses.
    pub witnesses: Witnesses,
    /// Wraps a check's bytes, so that the witness passes them to [`Gateway::repeat`].
    pub wrap: fn(Bytes) -> Result<Bytes>,
}

/// What a witness is asked to do.
#[derive(Serialize, Deserialize)]
pub(crate) enum Check {
    /// Reads the headers of files that have these fingerprints.
    Headers { question: Question, paths: Vec<PathBuf>, fingerprints: Vec<Digest> },
    /// Joins headers, which are compressed lists in the order of their files.
    Join { question: Question, headers: Vec<Bytes> },
    /// Lists the variables of files that are in these states.
    Contents { paths: Vec<PathBuf>, states: Vec<String>, wanted: Wanted },
}

impl Gateway {
    /// Sets how this gateway asks witnesses. Only the first call has any effect.
    pub fn check_with(&self, checker: Checker) {
        self.checker.get_or_init(|| checker);
    }

    /// Gives the value that `own` works out, once another node has found the hash that comes with it.
    pub(crate) async fn confirm<T>(
        &self,
        check: Check,
        own: impl Future<Output = Result<(T, Digest)>>,
    ) -> Result<T> {
        let starting = || error!(Unavailable, "the node is starting");
        let Checker { witnesses, wrap } = self.checker.get().ok_or_else(starting)?;
        let question = wrap(postcard::to_stdvec(&check)?.into())?;
        witnesses.confirm("an import's labels", question, TIMEOUT, own).await
    }

    /// Does a check as a witness. An error is no vote, since this node may not see the same files.
    ///
    /// A call that takes long is sent again, so equal checks share one reading of the files.
    pub async fn repeat(&self, check: &[u8]) -> Result<Digest> {
        let answer = {
            let mut underway = self.checks.lock();
            underway.retain(|_, answer| answer.strong_count() > 0);
            let known = underway.entry(Digest::of(check)).or_default();
            let answer = known.upgrade().unwrap_or_default();
            *known = Arc::downgrade(&answer);
            answer
        };
        answer.get_or_init(|| self.work_out(check)).await.clone()
    }

    async fn work_out(&self, check: &[u8]) -> Result<Digest> {
        match postcard::from_bytes(check)? {
            Check::Headers { question, paths, fingerprints } => {
                let headers = self.read_headers(&question, &paths).await?;
                for (header, earlier) in headers.iter().zip(fingerprints) {
                    header.check_files(earlier)?;
                }
                Ok(Digest::of_value(&headers))
            }
            Check::Contents { paths, states, wanted } => {
                Ok(self.read_contents(paths, states, wanted).await?.1)
            }
            Check::Join { question, headers } => Ok(self.join(question, headers).await?.1),
        }
    }
}
