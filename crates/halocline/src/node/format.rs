//! The file that says which formats a data folder holds.
//!
//! Every stored file has a stamp too, but a node takes a brick or a log that it cannot read for a
//! damaged one, and replaces it. So an unknown format must be found before anything is opened.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

const FILE: &str = "format.json";
const RELEASE: &str = env!("CARGO_PKG_VERSION");
const FORMATS: [(&str, u32); 2] =
    [("catalog", halocline_catalog::FORMAT), ("store", halocline_store::FORMAT)];

/// Later releases may add fields, and must keep these.
#[derive(Serialize, Deserialize)]
struct Marks {
    /// The one that chose these formats.
    release: String,
    formats: BTreeMap<String, u32>,
}

/// Refuses a folder that this release cannot read, or that holds something else. Any other is
/// marked with this release's formats, so that earlier releases refuse it from now on. The caller
/// has locked it.
pub(super) fn check(dir: &Path) -> Result<()> {
    let path = dir.join(FILE);
    let name = path.display();
    let is_current = match fs::read(&path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => check_empty(dir).map(|()| false),
        read => check_marks(dir, &read.with_context(|| format!("cannot read {name}"))?),
    }?;
    if is_current { Ok(()) } else { mark(dir).with_context(|| format!("cannot write {name}")) }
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

/// Whether the marks are those that this release writes. Fails unless it can read their formats.
fn check_marks(dir: &Path, marks: &[u8]) -> Result<bool> {
    let Ok(Marks { release, formats }) = serde_json::from_slice(marks) else {
        bail!(
            "{} is damaged, or in an unknown format; copy it from a node of the same release",
            dir.join(FILE).display()
        );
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
    Ok(FORMATS.iter().all(|(part, number)| formats.get(*part) == Some(number)))
}

/// Writes the marks afresh in each scrub interval, so that a start does not find them rotten.
pub(super) async fn scrub(dir: PathBuf, interval: Duration) {
    loop {
        tokio::time::sleep(interval / 2).await;
        let dir = dir.clone();
        // A folder that has no marks is no longer this node's.
        let renew = move || fs::metadata(dir.join(FILE)).and_then(|_| mark(&dir));
        if let Ok(Err(cause)) = tokio::task::spawn_blocking(renew).await {
            tracing::warn!("the scrub could not write {FILE} afresh: {cause}");
        }
    }
}

fn mark(dir: &Path) -> io::Result<()> {
    let formats = FORMATS.map(|(part, number)| (part.to_owned(), number)).into();
    let text = serde_json::to_string(&Marks { release: RELEASE.into(), formats })? + "\n";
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

/// What `--version` prints after the program's name.
pub(crate) fn version() -> String {
    let formats = FORMATS.map(|(part, number)| format!("{part} format {number}")).join(", ");
    format!("{RELEASE} (protocol {}, {formats})", halocline_transport::PROTOCOL)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_mark_is_raised_without_a_new_file() {
        use std::os::unix::fs::MetadataExt;
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(FILE);
        fs::write(&path, r#"{"release":"0.2.0","formats":{"catalog":1,"store":1}}"#).unwrap();
        let inode = fs::metadata(&path).unwrap().ino();
        check(dir.path()).unwrap();
        assert!(check_marks(dir.path(), &fs::read(&path).unwrap()).unwrap());
        assert_eq!(fs::metadata(&path).unwrap().ino(), inode);
    }

    #[test]
    fn a_folder_that_holds_other_things_is_refused_and_left_alone() {
        let dir = tempfile::tempdir().unwrap();
        for name in ["lost+found", "catalog"] {
            fs::create_dir(dir.path().join(name)).unwrap();
        }
        let refusal = check(dir.path()).unwrap_err().to_string();
        assert!(refusal.contains("holds \"catalog\""), "{refusal}");
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2);

        fs::remove_dir(dir.path().join("catalog")).unwrap();
        check(dir.path()).unwrap();
        fs::create_dir(dir.path().join("catalog")).unwrap();
        check(dir.path()).unwrap();
    }
}
