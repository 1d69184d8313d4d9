//! The few files of a vault that have plain names: its mark, and the list of its backups.
//!
//! A backup's `.begun` file is its first, and its `.finished` file its last. Only the second names
//! the root record, so nothing of an unfinished backup can be taken for a whole one.

use bytes::Bytes;
use halocline_core::{Digest, Result, ensure, error};

use super::{Root, Vault, damaged};

/// Rises whenever an earlier release would misread a vault. Every earlier format can still be read.
const FORMAT: u32 = 1;
const MARK: &str = "halocline-backup";
const HEADING: &str = "Halocline backup, format ";

/// One backup in a vault. They sort in the order in which they began.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Listed {
    number: u64,
    /// Its number, and a tag that tells two apart which began at the same moment.
    id: String,
    is_finished: bool,
}

impl Listed {
    fn parse(file: &str) -> Option<Self> {
        let (id, ending @ ("begun" | "finished")) = file.split_once('.')? else { return None };
        let number = id.split_once('-')?.0.parse::<u32>().ok()?.into();
        Some(Self { number, id: id.into(), is_finished: ending == "finished" })
    }
}

impl Vault {
    /// Makes an empty place a vault, and gives the text of the mark. A mark that was left on the own
    /// disk of a node which lacks the mount has another random number.
    pub async fn claim(&self, random: u64) -> Result<Bytes> {
        let names = self.depot.names(self.url.clone()).await?;
        if !names.iter().any(|name| name == MARK) {
            ensure!(
                names.iter().all(|name| name.starts_with(".draft-") || name == "lost+found")
                    && self.depot.size(self.url.clone()).await?.is_none(),
                Conflict,
                "{} holds something other than backups; choose an empty place",
                self.url
            );
            let text = format!("{HEADING}{FORMAT}\n{random:016x}\n");
            self.depot.add(self.path(MARK), text.into()).await?;
        }
        self.mark().await
    }

    async fn mark(&self) -> Result<Bytes> {
        let (url, path) = (&self.url, self.path(MARK));
        let absent = || error!(NotFound, "there is no backup at {url}: it has no file {MARK}");
        let mark = self.depot.read(path.clone()).await?.ok_or_else(absent)?;
        let text = String::from_utf8_lossy(&mark);
        let format = text.lines().next().and_then(|it| it.strip_prefix(HEADING)?.parse().ok());
        let format: u32 = format.ok_or_else(|| damaged(&path))?;
        ensure!(
            format == FORMAT,
            Invalid,
            "the backups at {url} have format {format}, and this release reads {FORMAT}; upgrade it"
        );
        Ok(mark)
    }

    /// Refuses a place in which this node does not see the mark that another saw.
    pub async fn check_mark(&self, mark: &Bytes) -> Result<()> {
        ensure!(
            self.depot.read(self.path(MARK)).await?.as_ref() == Some(mark),
            Invalid,
            "the nodes do not all see the same files at {}; check that every node has the storage \
             mounted, and back up again",
            self.url
        );
        Ok(())
    }

    async fn list(&self) -> Result<Vec<Listed>> {
        let files = self.depot.names(self.path("backups")).await?;
        let mut all = Vec::from_iter(files.iter().filter_map(|file| Listed::parse(file)));
        all.sort();
        Ok(all)
    }

    /// Gives a request's backup an id, unless it has one, and says whether it has finished.
    pub async fn begin(&self, request: Digest) -> Result<(String, bool)> {
        let (all, tag) = (self.list().await?, format!("-{:.12}", request.to_string()));
        if let Some(own) = all.iter().rfind(|it| it.id.ends_with(&tag)) {
            return Ok((own.id.clone(), own.is_finished));
        }
        let id = format!("{}{tag}", 1 + all.last().map_or(0, |it| it.number));
        self.depot.add(self.path(&format!("backups/{id}.begun")), "begun\n".into()).await?;
        Ok((id, false))
    }

    pub async fn finish(&self, root: &Root) -> Result<()> {
        let text = format!("{}\n", self.put(root).await?);
        self.depot.add(self.path(&format!("backups/{}.finished", root.id)), text.into()).await
    }

    /// The root record of the backup with this id, or of the newest, and its hash.
    pub async fn open(&self, id: Option<&str>) -> Result<(Digest, Root)> {
        self.mark().await?;
        let (url, all) = (&self.url, self.list().await?);
        let advice = match all.iter().rfind(|it| it.is_finished) {
            Some(Listed { id, .. }) => format!("the newest that has finished is --backup {id}"),
            None => "none there has finished".into(),
        };
        let Some(chosen) = all.iter().rfind(|it| id.is_none_or(|id| it.id == id)) else {
            let named = id.map_or(String::new(), |id| format!(" {id:?}"));
            return Err(error!(NotFound, "there is no backup{named} at {url}; {advice}"));
        };
        let id = &chosen.id;
        ensure!(
            chosen.is_finished,
            Invalid,
            "backup {id} at {url} is unfinished: it was interrupted, or is still running; {advice}"
        );
        let path = self.path(&format!("backups/{id}.finished"));
        let text = self.needed(&path).await?;
        let digits = str::from_utf8(&text).ok().map(str::trim_end).filter(|it| it.len() == 32);
        let hash = digits.and_then(|it| it.parse().ok()).ok_or_else(|| damaged(&path))?;
        let root: Root = self.get(hash).await?;
        if root.id == *id { Ok((hash, root)) } else { Err(damaged(&path)) }
    }
}
