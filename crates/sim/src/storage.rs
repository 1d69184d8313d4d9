//! The shared storage that backups go to, and each node's mount of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use halocline_core::{Result, error};
use halocline_engine::Depot;
use parking_lot::Mutex;

use crate::files::Files;

/// How long the storage takes over each call.
const DELAY: Duration = Duration::from_millis(10);

/// Files, by URL.
pub type Tree = Arc<Mutex<BTreeMap<String, Bytes>>>;

/// What a node has in place of a sound mount.
#[derive(Clone)]
pub enum Mount {
    /// Every call fails.
    Failing,
    /// No call returns.
    Hung,
    /// Every file is read with a wrong bit, if its URL has this in it.
    Garbling(&'static str),
    /// Other files are there: those beneath the mount point, or an old copy.
    Other(Tree),
}

/// What all the nodes of a cluster should have mounted.
#[derive(Default)]
pub struct Storage {
    /// The true files.
    pub files: Tree,
    /// The faulty mounts, by node.
    pub mounts: Mutex<BTreeMap<usize, Mount>>,
}

impl Storage {
    /// A copy of the files as they are now.
    pub fn copy(&self) -> Tree {
        Arc::new(Mutex::new(self.files.lock().clone()))
    }

    /// Gives these nodes a faulty mount, and all others a sound one.
    pub fn mount(&self, nodes: &[usize], mount: &Mount) {
        *self.mounts.lock() = nodes.iter().map(|&node| (node, mount.clone())).collect();
    }
}

impl Files {
    fn mount(&self) -> Option<Mount> {
        self.storage.mounts.lock().get(&self.node).cloned()
    }

    fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T + Send + 'static,
    ) -> BoxFuture<'static, Result<T>> {
        let (mount, files) = (self.mount(), self.storage.files.clone());
        Box::pin(async move {
            tokio::time::sleep(DELAY).await;
            match mount {
                Some(Mount::Failing) => Err(error!(Unavailable, "Input/output error").into_final()),
                Some(Mount::Hung) => std::future::pending().await,
                Some(Mount::Other(files)) => Ok(work(&mut files.lock())),
                Some(Mount::Garbling(_)) | None => Ok(work(&mut files.lock())),
            }
        })
    }
}

impl Depot for Files {
    fn size(&self, url: String) -> BoxFuture<'static, Result<Option<u64>>> {
        self.call(move |files| Some(files.get(&url)?.len() as u64))
    }

    fn read(&self, url: String, _: u64) -> BoxFuture<'static, Result<Option<Bytes>>> {
        let is_garbled = matches!(self.mount(), Some(Mount::Garbling(part)) if url.contains(part));
        self.call(move |files| {
            let mut bytes = files.get(&url)?.to_vec();
            bytes.iter_mut().take(1).for_each(|byte| *byte ^= u8::from(is_garbled));
            Some(bytes.into())
        })
    }

    fn add(&self, url: String, bytes: Bytes) -> BoxFuture<'static, Result<()>> {
        self.call(move |files| _ = files.entry(url).or_insert(bytes))
    }

    fn replace(&self, url: String, bytes: Bytes) -> BoxFuture<'static, Result<()>> {
        self.call(move |files| _ = files.insert(url, bytes))
    }

    fn names(&self, url: String) -> BoxFuture<'static, Result<Vec<String>>> {
        self.call(move |files| {
            let within = files.keys().filter_map(|it| it.strip_prefix(&url)?.strip_prefix('/'));
            let names = BTreeSet::from_iter(within.filter_map(|path| path.split('/').next()));
            names.into_iter().map(String::from).collect()
        })
    }
}
