//! The file that says which formats a data folder holds.
//!
//! Every stored file has a stamp too, but a node takes a brick or a log that it cannot read for a
//! damaged one, and replaces it. So an unknown format must be found before anything is opened.
//!
//! The marks rise only once the node's cluster has accepted it. Until then, the release that the
//! cluster runs can have the folder back.

use std::{
    collections::BTreeMap,
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use halocline_catalog::FormatMark;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const FILE: &str = "format.json";
const RELEASE: &str = env!("CARGO_PKG_VERSION");
const CATALOG: &str = "catalog";
const FORMATS: [(&str, u32); 2] =
    [(CATALOG, halocline_catalog::FORMAT), ("store", halocline_store::FORMAT)];

/// Later releases may add fields, and must keep these.
#[derive(Debug, Serialize, Deserialize)]
struct Marks {
    /// The one that chose these formats.
    release: String,
    formats: BTreeMap<String, u32>,
}

impl Marks {
    fn new(formats: [(&str, u32); 2]) -> Self {
        let formats = formats.map(|(part, number)| (part.to_owned(), number)).into();
        Self { release: RELEASE.into(), formats }
    }

    fn write(&self, dir: &Path) -> io::Result<()> {
        let text = serde_json::to_string(self)? + "\n";
        // A full disk has no room for a new file, and an old mark is less than one sector.
        if let Ok(mut old) = File::options().write(true).open(dir.join(FILE)) {
            old.write_all(text.as_bytes())?;
            old.set_len(text.len() as u64)?;
            return old.sync_all();
        }
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(dir.join(FILE))?;
        File::open(dir)?.sync_all()
    }
}

/// A node's folder, whose formats this release can read.
#[derive(Debug)]
pub(super) struct MarkedFolder {
    dir: PathBuf,
    /// Its marks when the node started.
    found: Marks,
    is_raised: AtomicBool,
    /// Held while the marks are written.
    writing: Mutex<()>,
    /// The file of marks, once it is [locked](Self::lock).
    lock: Option<File>,
}

impl MarkedFolder {
    /// Refuses a folder that this release cannot read, or that holds something else. An empty one
    /// is marked with the first formats, which every release reads. The caller has locked it.
    pub fn open(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE);
        let name = path.display();
        let found = match fs::read(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => {
                check_empty(dir)?;
                let first = Marks::new(FORMATS.map(|(part, _)| (part, 1)));
                first.write(dir).with_context(|| format!("cannot write {name}"))?;
                first
            }
            read => check_marks(dir, &read.with_context(|| format!("cannot read {name}"))?)?,
        };
        let is_raised = (found.formats == Marks::new(FORMATS).formats).into();
        Ok(Self { dir: dir.into(), found, is_raised, writing: Mutex::default(), lock: None })
    }

    /// Keeps out nodes on other machines. NFS passes a file's lock to its server, and not a folder's.
    /// The marks are only ever written in place, so their file lasts as long as the folder.
    pub fn lock(&mut self) -> Result<()> {
        self.lock = File::options().write(true).open(self.dir.join(FILE)).ok();
        ensure!(
            !matches!(self.lock.as_ref().map(File::try_lock), Some(Err(TryLockError::WouldBlock))),
            "another node is using the data folder {}, perhaps from another machine; stop it, or \
             choose another folder",
            self.dir.display()
        );
        Ok(())
    }

    fn renew(&self) -> io::Result<()> {
        let _turn = self.writing.lock();
        // A folder that has no marks is no longer this node's.
        fs::metadata(self.dir.join(FILE))?;
        let raised = Marks::new(FORMATS);
        let marks = if self.is_raised() { &raised } else { &self.found };
        marks.write(&self.dir)
    }
}

/// All of a node's folders.
#[derive(Debug, Default)]
pub(super) struct MarkedFolders(Vec<MarkedFolder>);

impl MarkedFolders {
    pub fn add(&mut self, folder: MarkedFolder) {
        self.0.push(folder);
    }

    /// Gives a folder that was added the marks of the others, since it has a copy of their catalog.
    pub fn level(self) -> io::Result<Self> {
        if self.is_raised() && !self.0.iter().all(MarkedFolder::is_raised) {
            self.raise()?;
        }
        Ok(self)
    }

    /// Writes the marks afresh in each scrub interval, so that a start does not find them rotten.
    pub async fn scrub(self: Arc<Self>, interval: Duration) {
        loop {
            tokio::time::sleep(interval / 2).await;
            let folders = self.clone();
            let renew = move || folders.on_all(MarkedFolder::renew);
            if let Ok(Err(cause)) = tokio::task::spawn_blocking(renew).await {
                tracing::warn!("the scrub could not write {FILE} afresh: {cause}");
            }
        }
    }

    /// It is enough that one succeeds, since the others may be on disks that have failed.
    fn on_all(&self, write: fn(&MarkedFolder) -> io::Result<()>) -> io::Result<()> {
        self.0.iter().map(write).reduce(io::Result::or).unwrap_or(Ok(()))
    }
}

impl FormatMark for MarkedFolders {
    fn catalog_format(&self) -> u32 {
        self.0.iter().map(MarkedFolder::catalog_format).max().unwrap_or(1)
    }

    fn is_raised(&self) -> bool {
        self.0.iter().any(MarkedFolder::is_raised)
    }

    fn raise(&self) -> io::Result<()> {
        self.on_all(MarkedFolder::raise)
    }
}

impl FormatMark for MarkedFolder {
    fn catalog_format(&self) -> u32 {
        let found = self.found.formats.get(CATALOG).copied().unwrap_or(1);
        if self.is_raised() { halocline_catalog::FORMAT } else { found }
    }

    fn is_raised(&self) -> bool {
        self.is_raised.load(SeqCst)
    }

    fn raise(&self) -> io::Result<()> {
        let _turn = self.writing.lock();
        Marks::new(FORMATS).write(&self.dir)?;
        self.is_raised.store(true, SeqCst);
        Ok(())
    }
}

/// A node deletes whatever it finds in its folder and has no use for, so it starts only in a folder
/// that is marked or empty.
fn check_empty(dir: &Path) -> Result<()> {
    for entry in fs::read_dir(dir).with_context(|| format!("cannot list {}", dir.display()))? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        // A new file system has the first. Hidden names include the draft of an interrupted mark.
        ensure!(
            name == "lost+found" || name.starts_with('.'),
            "{} holds {name:?} and no {FILE}, so it is not a node's folder; give --dir an empty \
             one, or if it is a node's, copy {FILE} from a node of the same release",
            dir.display()
        );
    }
    Ok(())
}

/// Fails unless this release can read the formats that the marks name.
fn check_marks(dir: &Path, marks: &[u8]) -> Result<Marks> {
    let Ok(Marks { release, formats }) = serde_json::from_slice(marks) else {
        // As an I/O error, it costs a node that has other disks only this one.
        bail!(io::Error::other(format!(
            "{} is damaged, or in an unknown format; copy it from a node of the same release",
            dir.join(FILE).display()
        )));
    };
    for (part, found) in &formats {
        let known = FORMATS.iter().find(|(name, _)| name == part).map(|&(_, number)| number);
        ensure!(
            known.is_some_and(|newest| (1..=newest).contains(found)),
            "{} holds {part} format {found}, from halocline {release}, and halocline {RELEASE} {}; \
             run {release} or later",
            dir.display(),
            known.map_or("does not know that".into(), |number| format!("reads format {number}")),
        );
    }
    Ok(Marks { release, formats })
}

/// What `--version` prints after the program's name.
pub(crate) fn version() -> String {
    let formats = FORMATS.map(|(part, number)| format!("{part} format {number}")).join(", ");
    format!("{RELEASE} (protocol {}, {formats})", halocline_transport::PROTOCOL)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_mark_stays_until_it_is_raised_which_needs_no_new_file() {
        use std::os::unix::fs::MetadataExt;
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(FILE);
        let old = "{\"release\":\"0.3.0\",\"formats\":{\"catalog\":2,\"store\":1}}\n";
        fs::write(&path, old).unwrap();
        let inode = fs::metadata(&path).unwrap().ino();
        let folder = MarkedFolder::open(dir.path()).unwrap();
        folder.renew().unwrap();
        assert_eq!((folder.catalog_format(), &*fs::read_to_string(&path).unwrap()), (2, old));

        folder.raise().unwrap();
        folder.renew().unwrap();
        assert_eq!(folder.catalog_format(), halocline_catalog::FORMAT);
        assert!(MarkedFolder::open(dir.path()).unwrap().is_raised());
        assert_eq!(fs::metadata(&path).unwrap().ino(), inode);
    }

    /// On NFS, that lock is all that a node on another machine can see.
    #[test]
    fn a_folder_whose_marks_are_locked_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let first = crate::node::prepare(dir.path()).unwrap();
        first.raise().unwrap();
        let refusal = crate::node::prepare(dir.path()).unwrap_err().to_string();
        assert!(refusal.contains("another node is using"), "{refusal}");
    }

    #[test]
    fn a_folder_that_holds_other_things_is_refused_and_left_alone() {
        let dir = tempfile::tempdir().unwrap();
        for name in ["lost+found", "catalog"] {
            fs::create_dir(dir.path().join(name)).unwrap();
        }
        let refusal = MarkedFolder::open(dir.path()).unwrap_err().to_string();
        assert!(refusal.contains("holds \"catalog\""), "{refusal}");
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2);

        fs::remove_dir(dir.path().join("catalog")).unwrap();
        MarkedFolder::open(dir.path()).unwrap();
        fs::create_dir(dir.path().join("catalog")).unwrap();
        MarkedFolder::open(dir.path()).unwrap();
    }
}
