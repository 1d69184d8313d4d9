//! A *vault*: the folder or bucket that holds a cluster's backups. `docs/backups.md` gives its format.
//!
//! Nearly every file is named by a hash of what it holds, and only a damaged one is replaced. So any
//! node may write any file any number of times, backups share what they have in common, and one hash
//! vouches for all of a backup.

mod packs;
mod records;
mod register;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use halocline_core::{Digest, Error, ErrorKind, Result, error};
use serde::de::DeserializeOwned;

pub use self::records::*;
use crate::{local::LocalNode, wire::VaultRef};

/// Whole files outside the cluster, by URL, in the places that the node's operator allows.
pub trait Depot: Send + Sync + 'static {
    /// A file's size, if it is there.
    fn size(&self, url: String) -> BoxFuture<'static, Result<Option<u64>>>;

    /// A file's bytes, or the first so many, if it is there.
    fn read(&self, url: String, most_bytes: u64) -> BoxFuture<'static, Result<Option<Bytes>>>;

    /// Makes a whole, durable file, unless there is one already.
    fn add(&self, url: String, bytes: Bytes) -> BoxFuture<'static, Result<()>>;

    /// Puts a whole, durable file in place of another, in one step.
    fn replace(&self, url: String, bytes: Bytes) -> BoxFuture<'static, Result<()>>;

    /// The names in a folder.
    fn names(&self, url: String) -> BoxFuture<'static, Result<Vec<String>>>;
}

/// Whether a read has found its file damaged.
pub fn is_damaged<T>(read: Result<T>) -> bool {
    read.is_err_and(|cause| cause.kind == ErrorKind::Corrupt)
}

#[derive(Clone)]
pub struct Vault {
    local: LocalNode,
    depot: Arc<dyn Depot>,
    pub at: VaultRef,
}

impl Vault {
    pub fn new(local: &LocalNode, depot: Arc<dyn Depot>, at: VaultRef) -> Self {
        Self { local: local.clone(), depot, at }
    }

    fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.at.url)
    }

    fn hashed(&self, folder: &str, hash: Digest) -> String {
        let name = hash.to_string();
        self.path(&format!("{folder}/{}/{name}", &name[..2]))
    }

    async fn has(&self, path: &str) -> Result<bool> {
        Ok(self.bound(0, self.depot.size(path.into())).await?.is_some())
    }

    /// Reads a file that is expected to be small.
    async fn read(&self, path: &str, most_bytes: u64) -> Result<Option<Bytes>> {
        self.bound(0, self.depot.read(path.into(), most_bytes)).await
    }

    async fn add(&self, path: String, bytes: Bytes) -> Result<()> {
        self.bound(bytes.len() as u64, self.depot.add(path, bytes)).await
    }

    async fn replace(&self, path: String, bytes: Bytes) -> Result<()> {
        let about = |it: &str| format!("{path} is damaged, and cannot be replaced: {it}");
        let replacing = self.bound(bytes.len() as u64, self.depot.replace(path.clone(), bytes));
        replacing.await.map_err(|cause| cause.reworded(about))?;
        tracing::warn!("a backup's file was damaged, and has been written again: {path}");
        Ok(())
    }

    async fn names(&self, path: String) -> Result<Vec<String>> {
        self.bound(0, self.depot.names(path)).await
    }

    async fn bound<T>(&self, bytes: u64, call: BoxFuture<'static, Result<T>>) -> Result<T> {
        self.local.deadlines.bound(&self.at.url, bytes, call).await
    }

    /// Writes a record unless it has a file, which may be damaged.
    pub async fn put(&self, Record { hash, bytes }: Record) -> Result<()> {
        let path = self.hashed("records", hash);
        if self.has(&path).await? { Ok(()) } else { self.add(path, bytes).await }
    }

    /// As [`Self::put`], but it reads the record's file, and replaces one that is damaged.
    pub async fn mend(&self, record: Record) -> Result<()> {
        match is_damaged(self.get_bytes(record.hash, RECORD_BYTES).await) {
            true => self.replace(self.hashed("records", record.hash), record.bytes).await,
            false => self.put(record).await,
        }
    }

    pub async fn get_bytes(&self, hash: Digest, most_bytes: u64) -> Result<Bytes> {
        let path = self.hashed("records", hash);
        let bytes = self.read(&path, most_bytes).await?.ok_or_else(|| self.missing(&path))?;
        if Digest::of(&bytes) == hash { Ok(bytes) } else { Err(self.damaged(&path)) }
    }

    pub async fn get<T: DeserializeOwned>(&self, hash: Digest) -> Result<T> {
        self.parse(hash, &self.get_bytes(hash, RECORD_BYTES).await?)
    }

    pub fn parse<T: DeserializeOwned>(&self, hash: Digest, bytes: &[u8]) -> Result<T> {
        rmp_serde::from_slice(bytes)
            .map_err(|cause| self.damaged(&self.hashed("records", hash)).caused_by(cause))
    }

    fn missing(&self, path: &str) -> Error {
        let advice = "check that every node has the storage mounted";
        match self.at.begun {
            Some(_) => error!(Unavailable, "{path} was written, and is not there; {advice}"),
            None => {
                error!(
                    Corrupt,
                    "the backup is damaged: {path} is missing; if it is there, {advice}"
                )
            }
        }
        .into_final()
    }

    fn damaged(&self, path: &str) -> Error {
        let advice = match self.at.begun {
            Some(_) => "; delete it, and back up again",
            None => "",
        };
        error!(Corrupt, "the backup is damaged: {path} fails its checksum{advice}").into_final()
    }
}
