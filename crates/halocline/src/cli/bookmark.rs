//! A note of an import's request and of the parts that it has sent, so that after a crash the same
//! command goes on with that job, or learns that it has committed.
//!
//! An append's note outlasts it, since a process cannot know whether its caller has seen it succeed.
//! The parts are only a hint, since the cluster checks every hash before it commits.

use std::{
    collections::BTreeMap,
    env,
    fs::{self, File},
    io::{Read, Write},
    path::PathBuf,
    time::Duration,
};

use halocline_core::{Digest, ErrorKind, Result, error};
use serde::{Deserialize, Serialize};

use crate::{
    client::Client,
    model::{ArrayInfo, Job, JobState, Origin},
};

/// How long a bookmark is kept after its last use.
const KEPT: Duration = Duration::from_secs(30 * 24 * 3600);

/// A file of lines: `request ID`, then `JOB PART HASH` for each part, and after an append `ended JSON`.
pub struct Bookmark {
    path: PathBuf,
    file: File,
    text: String,
}

/// A version that an import made.
#[derive(Serialize, Deserialize)]
struct Made {
    name: String,
    version: u64,
    /// The dimension that grew, and its new length.
    grown: Option<(String, u64)>,
    /// The state of the files, where the bookmark's hash does not cover that.
    files: Option<String>,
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
        let id = self.text.lines().rev().find_map(|line| line.strip_prefix("request "));
        id.filter(|_| self.ending().is_none())
    }

    fn ending(&self) -> Option<Made> {
        serde_json::from_str(self.text.lines().next_back()?.strip_prefix("ended ")?).ok()
    }

    /// Refuses, once, to repeat an append that has ended, unless its cells have gone, its `files` have
    /// changed, or the cluster would see the repeat by itself.
    pub async fn check_is_new(&self, client: &Client, files: Option<&str>) -> Result<()> {
        let Some(made) = self.ending() else { return Ok(()) };
        let Made { name, version, grown, .. } = &made;
        let have_changed = made.files.as_deref().zip(files).is_some_and(|(then, now)| then != now);
        if !have_changed
            && let Some((now, (dim, _))) = open(client, name, None).await?.zip(grown.as_ref())
            && !refuses_repeats(client, &now, dim).await?
            && made.is_in(client, now).await? != Some(false)
        {
            self.remove();
            return Err(error!(
                Conflict,
                "an earlier run of this command has appended these files, as {name}@{version}, so \
                 nothing was added; to append them a second time, run the command once more, with \
                 --key none"
            ));
        }
        self.file.set_len(0).ok();
        Ok(())
    }

    /// Forgets an import that has ended, unless this run has `appended` to that array and dimension.
    pub fn end(&self, appended: Option<(&ArrayInfo, &str)>, files: Option<String>) {
        let Some((array, dim)) = appended else { return self.remove() };
        let made = Made { files, ..Made::of(array, Some(dim)) };
        self.note(&format!("ended {}", serde_json::json!(made)));
        let others = self.path.parent().and_then(|folder| fs::read_dir(folder).ok());
        for other in others.into_iter().flatten().flatten() {
            let age =
                other.metadata().and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
            if age > Some(KEPT) && other.file_name().to_string_lossy().starts_with("import-") {
                fs::remove_file(other.path()).ok();
            }
        }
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
    let Some(now) = open(client, &made.name, None).await? else { return Ok(None) };
    if let Some(is_there) = Made::of(made, append_dim).is_in(client, now).await? {
        return Ok(is_there.then_some(job));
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

impl Made {
    fn of(array: &ArrayInfo, append_dim: Option<&str>) -> Self {
        let grown = append_dim.and_then(|dim| Some((dim.into(), length(array, dim)?)));
        Self { name: array.name.clone(), version: array.version, grown, files: None }
    }

    /// Whether the current version is this one or has grown out of it, if that can be told.
    async fn is_in(&self, client: &Client, mut now: ArrayInfo) -> Result<Option<bool>> {
        let is_short =
            self.grown.as_ref().is_none_or(|(dim, then)| length(&now, dim) < Some(*then));
        if now.version != self.version && is_short {
            return Ok(Some(false));
        }
        while now.version > self.version {
            let base = match (now.restored_from, &now.made_by) {
                (Some(version), _) | (None, &Origin::Edit { version, .. }) => version,
                (None, Origin::Derive { .. }) => return Ok(None),
                (None, _) => return Ok(Some(false)),
            };
            if base == self.version {
                return Ok(Some(true));
            }
            let Some(earlier) = open(client, &self.name, Some(base)).await? else {
                return Ok(None);
            };
            now = earlier;
        }
        Ok(Some(now.version == self.version))
    }
}

fn length(array: &ArrayInfo, dim: &str) -> Option<u64> {
    Some(array.schema.shape[array.schema.dims.iter().position(|it| it == dim)?])
}

/// Whether a key or a coordinate keeps a step from being appended twice.
pub async fn refuses_repeats(client: &Client, array: &ArrayInfo, dim: &str) -> Result<bool> {
    Ok(match array.keys.0.get(dim) {
        Some(key) => !key.labels.is_empty(),
        None => client.labels(array).await?.coords.iter().any(|coord| coord.name == dim),
    })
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
