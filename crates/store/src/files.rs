//! The names of a node's stored files.

use std::io::ErrorKind;

use halocline_core::{Result, ShardId};

use crate::{Store, shards::folder};

impl Store {
    /// The path of every file that this node has of these shards. It may block.
    pub fn files(&self, shards: &[ShardId]) -> Result<Vec<String>> {
        let mut paths = Vec::new();
        for folder in shards.iter().copied().map(folder) {
            let names = match self.platform.disk.list(&folder) {
                Err(cause) if cause.kind() == ErrorKind::NotFound => continue,
                names => names?,
            };
            paths.extend(names.iter().map(|name| format!("{folder}/{name}")));
        }
        Ok(paths)
    }
}
