//! A note of the parts that an import has sent, so that the same command can go on after a crash.
//!
//! It is only a hint. The cluster checks every hash before it commits, and an import with no
//! bookmark merely starts from the beginning.

use std::{
    collections::BTreeMap,
    env,
    fs::{self, File},
    io::{Read, Write},
    path::PathBuf,
};

use halocline_core::Digest;

use crate::model::Job;

/// A file of lines: `request ID`, and then `JOB PART HASH` for each part.
pub struct Bookmark {
    path: PathBuf,
    file: File,
    text: String,
}

impl Bookmark {
    /// The bookmark of the import with this hash, unless it has no place or is in use.
    pub fn open(import: Digest) -> Option<Self> {
        let cache = env::var_os("XDG_CACHE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
        let folder = cache.or_else(|| Some(env::home_dir()?.join(".cache")))?.join("halocline");
        fs::create_dir_all(&folder).ok()?;
        let path = folder.join(format!("import-{import}"));
        let mut file = File::options().read(true).append(true).create(true).open(&path).ok()?;
        file.try_lock().ok()?;
        let mut text = String::new();
        file.read_to_string(&mut text).ok()?;
        Some(Self { path, file, text })
    }

    /// The id of the last request that was made.
    pub fn request_id(&self) -> Option<&str> {
        self.text.lines().rev().find_map(|line| line.strip_prefix("request "))
    }

    /// The hash of each part that this job has had.
    pub fn parts(&self, job: &Job) -> BTreeMap<u64, String> {
        let prefix = name(job);
        let part = |line: &str| {
            let (part, hash) = line.strip_prefix(&prefix)?.strip_suffix(" .")?.split_once(' ')?;
            Some((part.parse().ok()?, hash.to_owned()))
        };
        self.text.lines().filter_map(part).collect()
    }

    pub fn note_request(&self, id: &str) {
        self.note(&format!("request {id}"));
    }

    /// The full stop shows that the line is whole.
    pub fn note_part(&self, job: &Job, part: u64, hash: &str) {
        self.note(&format!("{}{part} {hash} .", name(job)));
    }

    fn note(&self, line: &str) {
        (&self.file).write_all(format!("\n{line}").as_bytes()).ok();
    }

    /// Forgets an import that has ended.
    pub fn remove(self) {
        fs::remove_file(self.path).ok();
    }
}

/// Another cluster may have a job of the same number.
fn name(job: &Job) -> String {
    format!("{}@{} ", job.id, job.submitted_ms)
}
