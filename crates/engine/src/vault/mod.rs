//! A *vault*: the folder or bucket that holds a cluster's backups. `docs/backups.md` gives its format.
//!
//! Nearly every file is named by a hash of what it holds, and none is ever replaced. So any node may
//! write any file any number of times, backups share what they have in common, and one hash vouches
//! for all of a backup.

mod packs;
mod records;
mod register;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use halocline_core::{Digest, Error, Result, error};
use serde::{Serialize, de::DeserializeOwned};

pub use self::records::*;

/// Whole files outside the cluster, by URL, in the places that the node's operator allows.
pub trait Depot: Send + Sync + 'static {
    /// A file's size, if it is there.
    fn size(&self, url: String) -> BoxFuture<'static, Result<Option<u64>>>;

    /// A file's bytes, if it is there.
    fn read(&self, url: String) -> BoxFuture<'static, Result<Option<Bytes>>>;

    /// Makes a whole, durable file, unless there is one already.
    fn add(&self, url: String, bytes: Bytes) -> BoxFuture<'static, Result<()>>;

    /// The names in a folder.
    fn names(&self, url: String) -> BoxFuture<'static, Result<Vec<String>>>;
}

#[derive(Clone)]
pub struct Vault {
    depot: Arc<dyn Depot>,
    pub url: String,
}

impl Vault {
    pub fn new(depot: Arc<dyn Depot>, url: &str) -> Self {
        Self { depot, url: url.trim_end_matches('/').into() }
    }

    fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.url)
    }

    fn hashed(&self, folder: &str, hash: Digest) -> String {
        let name = hash.to_string();
        self.path(&format!("{folder}/{}/{name}", &name[..2]))
    }

    /// Sees that the vault has a sound record of these bytes, and gives their hash.
    pub async fn put_bytes(&self, bytes: Bytes) -> Result<Digest> {
        let hash = Digest::of(&bytes);
        let path = self.hashed("records", hash);
        match self.depot.read(path.clone()).await? {
            None => self.depot.add(path, bytes).await?,
            Some(found) if found != bytes => return Err(in_the_way(damaged(&path))),
            Some(_) => {}
        }
        Ok(hash)
    }

    pub async fn put(&self, record: &(impl Serialize + Sync)) -> Result<Digest> {
        let bytes = rmp_serde::to_vec_named(record).expect("plain data always serialises");
        self.put_bytes(bytes.into()).await
    }

    pub async fn get_bytes(&self, hash: Digest) -> Result<Bytes> {
        let path = self.hashed("records", hash);
        let bytes = self.needed(&path).await?;
        if Digest::of(&bytes) == hash { Ok(bytes) } else { Err(damaged(&path)) }
    }

    pub async fn get<T: DeserializeOwned>(&self, hash: Digest) -> Result<T> {
        let bytes = self.get_bytes(hash).await?;
        rmp_serde::from_slice(&bytes)
            .map_err(|cause| damaged(&self.hashed("records", hash)).caused_by(cause))
    }

    async fn needed(&self, path: &str) -> Result<Bytes> {
        self.depot.read(path.into()).await?.ok_or_else(|| {
            let advice = "if it is there, check that every node has the storage mounted";
            error!(Corrupt, "the backup is damaged: {path} is missing; {advice}").into_final()
        })
    }
}

fn damaged(path: &str) -> Error {
    error!(Corrupt, "the backup is damaged: {path} fails its checksum").into_final()
}

/// The error of a new backup that has met a damaged file.
fn in_the_way(damage: Error) -> Error {
    damage.reworded(|it| format!("{it}. Nodes replace nothing; delete it, and back up again"))
}
