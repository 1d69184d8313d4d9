//! The few files of a vault that have plain names: its mark, and the list of its backups.
//!
//! A backup's `.begun` file is its first, and its `.finished` file its last. Only the second names
//! the root record, so nothing of an unfinished backup can be taken for a whole one.

use halocline_core::{Digest, ErrorKind, Result, ensure, error};

use super::{FORMAT, Root, Vault};
use crate::wire::Begun;

/// No more is read of any of these files.
const FILE_BYTES: u64 = 4 << 10;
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
    /// Makes an empty place a vault, or mends its mark. Gives the format of its first backup.
    async fn claim(&self) -> Result<u32> {
        let (url, path) = (&self.at.url, self.path(MARK));
        // Another backup that claims the place meanwhile writes its mark before any other file.
        let (names, backups) = (self.names(url.clone()).await?, self.list().await?);
        if let Some(format) = self.marked_format().await? {
            return Ok(format);
        }
        let mark = |format| format!("{HEADING}{format}\n").into();
        if let Some(format) = self.first_sound_format(&backups).await? {
            return self.replace(path, mark(format)).await.map(|()| format);
        }
        ensure!(
            names.iter().all(|name| name.starts_with(".draft-") || name == "lost+found")
                && !self.has(url).await?,
            Conflict,
            "{url} holds something other than backups; choose an empty place"
        );
        self.add(path.clone(), mark(FORMAT)).await?;
        self.marked_format().await?.ok_or_else(|| self.missing(&path))
    }

    /// The format that the mark names, unless it is missing or damaged.
    async fn marked_format(&self) -> Result<Option<u32>> {
        let mark = self.read(&self.path(MARK), FILE_BYTES).await?.unwrap_or_default();
        let text = String::from_utf8_lossy(&mark);
        let format = text.lines().next().and_then(|it| it.strip_prefix(HEADING)?.parse().ok());
        let advice = |it: &str| format!("{it}. If no later release wrote there, delete {MARK}");
        let checked = format.filter(|&it| it > 0).map(|it| self.check_format(it)).transpose();
        checked.map_err(|cause| cause.reworded(advice))
    }

    /// What the mark said, if a backup's own record shows it. Nothing else proves that this is a vault.
    async fn first_sound_format(&self, backups: &[Listed]) -> Result<Option<u32>> {
        for Listed { id, .. } in backups.iter().filter(|it| it.is_finished) {
            match self.root(id).await {
                Err(cause) if cause.kind == ErrorKind::Corrupt => {}
                read => return read.map(|(_, root)| Some(root.format)),
            }
        }
        Ok(None)
    }

    fn check_format(&self, format: u32) -> Result<u32> {
        ensure!(
            format <= FORMAT,
            Invalid,
            "the backups at {} have format {format}, and this release reads up to {FORMAT}; upgrade it",
            self.at.url
        );
        Ok(format)
    }

    fn begun_path(&self, id: &str) -> String {
        self.path(&format!("backups/{id}.begun"))
    }

    /// Refuses a place in which this node does not see the first file of the backup that is being made.
    pub async fn check_begun(&self) -> Result<()> {
        let Some(Begun { id, text, .. }) = &self.at.begun else { return Ok(()) };
        if self.read(&self.begun_path(id), FILE_BYTES).await?.as_ref() == Some(text) {
            return Ok(());
        }
        let (url, advice) = (&self.at.url, "check that every node has the storage mounted");
        Err(error!(Unavailable, "the nodes do not all see the same files at {url}; {advice}")
            .into_final())
    }

    /// Does some work, which counts only if this node sees the true place both before and after.
    pub async fn while_shared<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.check_begun().await?;
        let outcome = work.await;
        self.check_begun().await.and(outcome)
    }

    async fn list(&self) -> Result<Vec<Listed>> {
        let files = self.names(self.path("backups")).await?;
        let mut all = Vec::from_iter(files.iter().filter_map(|file| Listed::parse(file)));
        all.sort();
        Ok(all)
    }

    /// Begins a request's backup unless it has begun, and says whether it has finished.
    pub async fn begin(&self, request: Digest) -> Result<(Begun, bool)> {
        let oldest_format = self.claim().await?;
        let (all, tag) = (self.list().await?, format!("-{:.12}", request.to_string()));
        let own = all.iter().rfind(|it| it.id.ends_with(&tag));
        let next = || format!("{}{tag}", 1 + all.last().map_or(0, |it| it.number));
        let id = own.map_or_else(next, |it| it.id.clone());
        // A file that another node has left in an old copy of the place has another number.
        let (path, random) = (self.begun_path(&id), self.local.platform.host.random());
        self.add(path.clone(), format!("{random:016x}\n").into()).await?;
        let text = self.read(&path, FILE_BYTES).await?.ok_or_else(|| self.missing(&path))?;
        Ok((Begun { id, text, oldest_format }, own.is_some_and(|it| it.is_finished)))
    }

    pub async fn finish(&self, id: &str, root: Digest) -> Result<()> {
        self.add(self.path(&format!("backups/{id}.finished")), format!("{root}\n").into()).await
    }

    /// The root record of the backup with this id, or of the newest, and its hash.
    pub async fn open(&self, id: Option<&str>) -> Result<(Digest, Root)> {
        self.marked_format().await?;
        let (url, all) = (&self.at.url, self.list().await?);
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
        self.root(id).await
    }

    async fn root(&self, id: &str) -> Result<(Digest, Root)> {
        let path = self.path(&format!("backups/{id}.finished"));
        let text = self.read(&path, FILE_BYTES).await?.ok_or_else(|| self.missing(&path))?;
        let digits = str::from_utf8(&text).ok().map(str::trim_end).filter(|it| it.len() == 32);
        let hash = digits.and_then(|it| it.parse().ok()).ok_or_else(|| self.damaged(&path))?;
        let root: Root = self.get(hash).await?;
        self.check_format(root.format)?;
        if root.id == id { Ok((hash, root)) } else { Err(self.damaged(&path)) }
    }
}
