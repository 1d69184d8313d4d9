//! The file that says which version a place has been given to.
//!
//! It also shows that all the nodes mean the same place by a URL. A node that lacks a shared mount
//! would otherwise write its chunks into the empty folder beneath, where no reader finds them.

use std::{
    io,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use halocline_catalog::Version;
use halocline_core::{Digest, Error, Result, ensure, error};
use halocline_formats::files::{Files, Kind};
use serde::{Deserialize, Serialize};

use crate::{
    export::{failed, taken},
    places::Places,
};

/// It lies among the array's chunks, where no reader looks.
const NAME: &str = ".halocline-export";
/// How the name starts of a file that says who wants a place in a bucket.
const BID: &str = ".halocline-bid-";
/// A longer file is no mark, and no more than this is read of it.
const MOST_BYTES: u64 = 4 << 10;

/// A store's mark, as the node that runs the export found or made it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Mark {
    /// The store.
    pub url: PathBuf,
    /// The array's name.
    pub name: String,
    /// The version, and a random number. A mark that an earlier try left on some node's own disk has
    /// another number.
    text: Bytes,
}

impl Mark {
    /// Marks an empty place as this version's, unless it is so marked already.
    pub fn claim(places: &Places, url: &Path, version: &Version) -> Result<Self> {
        let Version { name, number, cells, created_ms, .. } = version;
        let (path, start) =
            (path(url, name), format!("{name}@{number} {} {created_ms} ", cells.job));
        let claim = || {
            places.check_writable(url)?;
            if is_empty(places, url, name)? && bid(places, &path, &start)? {
                places.put(&path, format!("{start}{:032x}\n", fastrand::u128(..)).into())?;
            }
            read(places, &path)
        };
        let text = claim().map_err(failed(url))?;
        if !text.starts_with(start.as_bytes()) {
            return Err(refusal(url, version, &text));
        }
        Ok(Self { url: url.to_owned(), name: name.clone(), text })
    }

    /// Refuses a place in which this node does not see the mark.
    pub fn check(&self, places: &Places) -> Result<()> {
        let found = read(places, &path(&self.url, &self.name)).map_err(failed(&self.url))?;
        ensure!(
            found == self.text,
            Invalid,
            "the nodes do not all see the same files at {}; check that every node has the storage \
             mounted and that nothing else writes there, and export again",
            self.url.display()
        );
        Ok(())
    }
}

/// The refusal of a place that has another mark, or none.
fn refusal(url: &Path, version: &Version, mark: &[u8]) -> Error {
    let mark = String::from_utf8_lossy(mark);
    match mark.split(' ').next().filter(|it| it.starts_with(&format!("{}@", version.name))) {
        Some(other) if other != format!("{}@{}", version.name, version.number) => error!(
            Conflict,
            "{}. It was given to {other}; if that export was interrupted, export {other} to finish it",
            taken(url)
        ),
        _ => error!(Conflict, "{}", taken(url)),
    }
}

/// Whether this version may write the mark. In a bucket that ignores the condition on a write, the
/// last of two marks would replace the first. There each version leaves a bid, and then looks for
/// any other, so that at most one goes on.
fn bid(places: &Places, mark: &Path, version: &str) -> io::Result<bool> {
    if !mark.starts_with("s3:") {
        return Ok(true);
    }
    let (name, text) =
        (format!("{BID}{}", Digest::of(version.as_bytes())), Bytes::from(version.to_owned()));
    let own = mark.with_file_name(&name);
    places.put(&own, text.clone())?;
    if places.refuses_again(&own, text)? {
        return Ok(true);
    }
    let found = places.list(mark.parent().unwrap_or(mark))?;
    Ok(found.iter().all(|it| it.name == Path::new(&name)))
}

fn path(url: &Path, name: &str) -> PathBuf {
    url.join(name).join(NAME)
}

/// The text of a mark, which is empty if there is none.
fn read(places: &Places, path: &Path) -> io::Result<Bytes> {
    Ok(places.get(path, MOST_BYTES)?.unwrap_or_default())
}

/// Whether a place holds nothing, or only what a node left that died as it made the mark.
fn is_empty(places: &Places, url: &Path, name: &str) -> io::Result<bool> {
    let (inner, outer) = (places.list(&url.join(name))?, places.list(url)?);
    Ok(places.open(url)?.is_none()
        && outer.iter().all(|it| it.kind == Kind::Folder && it.name == Path::new(name))
        && inner.iter().all(|it| {
            [".draft-", BID].iter().any(|own| it.name.to_string_lossy().starts_with(own))
        }))
}
