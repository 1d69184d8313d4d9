//! A note of an import's request and of the parts that it has sent, so that after a crash the same
//! command goes on with that job, or learns that it has committed.
//!
//! The parts are only a hint, since the cluster checks every hash before it commits.

use std::{
    collections::BTreeMap,
    env,
    fs::{self, File},
    io::{Read, Write},
    path::PathBuf,
};

use halocline_core::{Digest, ErrorKind, Result, error};

use crate::{
    client::Client,
    model::{ArrayInfo, Job, JobState, Origin},
};

/// A file of lines: `request ID`, and then `JOB PART HASH` for each part.
pub struct Bookmark {
    path: PathBuf,
    file: File,
    text: String,
}

impl Bookmark {
    /// The bookmark of the import to a cluster with this hash, unless it has no place or is in use.
    pub fn open(client: &Client, import: Digest) -> Option<Self> {
        let import = Digest::of_value(&(client.fingerprint(), import));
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
        self.file.sync_data().ok();
    }

    /// The full stop shows that the line is whole.
    pub fn note_part(&self, job: &Job, part: u64, hash: &str) {
        self.note(&format!("{}{part} {hash} .", name(job)));
    }

    fn note(&self, line: &str) {
        (&self.file).write_all(format!("\n{line}").as_bytes()).ok();
    }

    /// Forgets an import that has ended.
    pub fn remove(&self) {
        fs::remove_file(&self.path).ok();
    }
}

/// The job that an earlier run's request led to, if it is running or if what it wrote is in place.
///
/// `found` is the answer to that request, sent again. `append_dim` is the dimension that it grows.
pub async fn standing(
    client: &Client,
    bookmark: &Bookmark,
    found: Result<Job>,
    append_dim: Option<&str>,
) -> Result<Option<Job>> {
    let job = match found {
        // The request may have committed, so another must not be made.
        Err(cause) if cause.kind == ErrorKind::Unavailable => return Err(cause),
        Err(_) => return Ok(None),
        Ok(job) => job,
    };
    let Some(made) = &job.result else {
        return Ok(Some(job).filter(|job| job.state == JobState::Running));
    };
    let Some(mut now) = open(client, &made.name, None).await? else { return Ok(None) };
    let [before, after] = [made, &now].map(|array| {
        let axis = array.schema.dims.iter().position(|dim| Some(&**dim) == append_dim)?;
        Some(array.schema.shape[axis])
    });
    if now.version != made.version && (before.is_none() || after < before) {
        return Ok(None);
    }
    // The appended cells are there if the current version has grown out of the job's.
    loop {
        if now.version <= made.version {
            return Ok((now.version == made.version).then_some(job));
        }
        let base = match (now.restored_from, &now.made_by) {
            (Some(version), _) | (None, &Origin::Edit { version, .. }) => Some(version),
            (None, Origin::Derive { .. }) => None,
            (None, _) => return Ok(None),
        };
        if base == Some(made.version) {
            return Ok(Some(job));
        }
        let earlier = match base {
            Some(_) => open(client, &made.name, base).await?,
            None => None,
        };
        let Some(earlier) = earlier else { break };
        now = earlier;
    }
    bookmark.remove();
    Err(error!(
        Conflict,
        "an earlier run of this command was cut short, and committed {}@{}. The array has changed \
         since; if it lacks those cells, run the command once more",
        made.name,
        made.version
    ))
}

/// A version, or the current one, unless it is gone.
async fn open(client: &Client, name: &str, version: Option<u64>) -> Result<Option<ArrayInfo>> {
    match client.array(name, version).await {
        Err(cause) if matches!(cause.kind, ErrorKind::NotFound | ErrorKind::Gone) => Ok(None),
        array => array.map(Some),
    }
}

/// A cluster that was restored may have a job of the same number.
fn name(job: &Job) -> String {
    format!("{}@{} ", job.id, job.submitted_ms)
}
