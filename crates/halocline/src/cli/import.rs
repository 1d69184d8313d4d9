//! `import`.

mod sending;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use halocline_core::{Digest, ErrorKind, Key, check_name};
use halocline_formats::{ExportedGrid, INCOMPLETE, LEFT_OUT, Question, Source};
use tokio::sync::Mutex;

use self::sending::Sending;
use super::{
    bookmark::{Bookmark, refuses_repeats, standing},
    datasets, jobs, placing,
    space::Life,
    values::{self, Length},
};
use crate::{
    client::{Client, Placing, committed, request_id},
    interrupt::Interrupt,
    model::{FilesRequest, Job, NewImport, NewUpload, Origin},
    output::{Output, Unit, complain, counted},
};

#[derive(Clone, clap::Args)]
pub struct Arguments {
    /// Files, stores, or quoted patterns such as 'oisst/*.nc'. The nodes read file:// and s3:// URLs
    #[arg(required = true, value_name = "PATH")]
    pub(super) paths: Vec<PathBuf>,
    /// The name to commit to
    pub(super) name: String,
    /// The variable. Needed if there are several
    #[arg(long)]
    pub(super) variable: Option<String>,
    /// Take every variable, each as the array NAME.VARIABLE, with the bounds and global attributes
    #[arg(long, conflicts_with = "variable")]
    pub(super) dataset: bool,
    /// As --dataset, but take only these variables
    #[arg(long, value_name = "VARIABLE,...", value_delimiter = ',', conflicts_with = "variable")]
    pub(super) variables: Vec<String>,
    /// The dimension along which several files are joined, in the order of its coordinate
    /// [default: the one that is time]
    #[arg(long, value_name = "DIM")]
    pub(super) concat_dim: Option<String>,
    /// Chunk lengths. A dimension that is left out keeps the file's
    #[arg(long, value_name = "DIM=N,...", value_delimiter = ',')]
    pub(super) chunks: Vec<Length>,
    /// Keep the cells outside valid_range, valid_min and valid_max, which otherwise become NaN
    #[arg(long)]
    pub(super) no_valid_range: bool,
    /// Join files, or write to an array, although their variables' names, units or levels differ,
    /// or some lack units or coordinates. Nothing is converted
    #[arg(long)]
    pub(super) assume_same: bool,
    /// The coordinates in which no two steps may all agree, or none. The array remembers them
    /// [default: the only time along the dimension]
    #[arg(long, value_name = "LABEL,...|none", value_delimiter = ',')]
    pub(super) key: Option<Vec<String>>,
    /// Take files whose last steps were never written, though their writer may not have finished
    #[arg(long)]
    pub(super) allow_unwritten: bool,
    /// Restore an export that has no hashes, though it may be a mix of several
    #[arg(long)]
    pub(super) unverified: bool,
    /// Replace an imported or uploaded array
    #[arg(long, conflicts_with_all = ["append_dim", "region"])]
    pub(super) overwrite: bool,
    #[command(flatten)]
    pub(super) placing: placing::Arguments,
    #[command(flatten)]
    pub(super) life: Life,
    #[command(flatten)]
    pub(super) trust: super::jobs::Trust,
    /// The write of a dataset that this is a part of.
    #[arg(skip)]
    pub(super) batch: Option<String>,
    /// Coordinates that the array is not to have.
    #[arg(skip)]
    pub(super) drop_coords: Vec<String>,
}

impl Arguments {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        self.check_name()?;
        if self.dataset || !self.variables.is_empty() {
            return datasets::import(self, client, out).await;
        }
        self.import(client, out, true).await.map(drop)
    }

    /// The paths, if they are URLs.
    pub(super) fn urls(&self) -> Result<Vec<String>> {
        let urls =
            Vec::from_iter(self.paths.iter().filter_map(|it| values::url(it)).map(String::from));
        ensure!(
            urls.is_empty() || urls.len() == self.paths.len(),
            "give URLs, which the nodes read, or paths, which this machine reads; not both"
        );
        Ok(urls)
    }

    /// Imports one variable, and gives its committed job, which it may show too.
    pub(super) async fn import(self, client: &Client, out: Output, shows: bool) -> Result<Job> {
        let dim = Placing::from(self.placing.clone()).append_dim;
        let Imported { job, masked, absent_chunks, bookmark, was_done, files } =
            match self.urls()? {
                urls if urls.is_empty() => self.upload(client, out).await?,
                urls => self.on_nodes(urls, client, out).await?,
            };
        let shown = if shows { jobs::conclude(&job, out) } else { Ok(()) };
        if let Some(bookmark) = bookmark {
            bookmark.end(job.result.as_ref().zip(dim.as_deref()).filter(|_| !was_done), files);
        }
        shown?;
        let array = committed(&job)?;
        report_masked(&job, masked);
        if absent_chunks > 0 {
            complain(format_args!(
                "note: found {} that the files do not store; those cells hold the fill value",
                counted(absent_chunks, "chunk")
            ));
        }
        let attrs =
            client.array(&array.name, Some(array.version)).await.ok().and_then(|it| it.attrs);
        if let Some(names) = attrs.as_ref().and_then(|attrs| attrs.get(INCOMPLETE)) {
            complain(format_args!(
                "note: the coordinates {names} are left out, since only some files have them"
            ));
        }
        if let Some(names) = attrs.as_ref().and_then(|attrs| attrs.get(LEFT_OUT)) {
            complain(format_args!(
                "note: the coordinates {names} are too large to keep with the array; \
                 import each as an array of its own, with --variable"
            ));
        }
        Ok(job)
    }

    /// Where the name is forgotten, a shell's `*.nc` makes it the last file's, which would go unread.
    fn check_name(&self) -> Result<()> {
        let name = Path::new(&self.name);
        let is_alike = |path: &PathBuf| path != name && path.extension() == name.extension();
        if name.extension().is_some() && name.exists() && self.paths.iter().all(is_alike) {
            bail!("{} is a file; give the array's name after the files", self.name);
        }
        Ok(check_name(&self.name)?)
    }

    async fn on_nodes(
        self,
        sources: Vec<String>,
        client: &Client,
        out: Output,
    ) -> Result<Imported> {
        let placing = Placing::from(self.placing);
        let mut chunks = BTreeMap::new();
        for Length { dim, cells } in self.chunks {
            ensure!(!chunks.contains_key(&dim), "the chunk length of {dim:?} is given twice");
            chunks.insert(dim, cells);
        }
        let request = NewImport {
            request_id: String::new(),
            output: self.name,
            sources,
            variable: self.variable,
            concat_dim: self.concat_dim,
            chunks,
            append_dim: placing.append_dim.clone(),
            region: placing.region.clone(),
            no_valid_range: self.no_valid_range,
            assume_same: self.assume_same,
            key: self.key,
            allow_unwritten: self.allow_unwritten,
            unverified: self.unverified,
            overwrite: self.overwrite,
            ttl: self.life.ttl,
            drop_coords: self.drop_coords,
            batch: self.batch,
            trust_checks_within: self.trust.trust_checks_within,
        };
        let hash = Digest::of(&serde_json::to_vec(&request)?);
        let is_lone_append = request.append_dim.is_some() && request.batch.is_none();
        let bookmark = is_lone_append.then(|| Bookmark::open(client, hash)).flatten();
        let (mut done, mut files) = (None, None);
        if let Some(note) = &bookmark {
            let (sources, variables) =
                (request.sources.clone(), Vec::from_iter(request.variable.clone()));
            // If the files cannot be read, the import says why.
            files = client.state_of_files(&FilesRequest { sources, variables }).await.ok();
            note.check_is_new(client, files.as_deref()).await?;
        }
        if let Some(note) = &bookmark
            && let Some(id) = note.request_id()
        {
            let earlier = NewImport { request_id: id.into(), ..request.clone() };
            // If the earlier request never arrived, asking after it starts its job.
            let newest = client.jobs(1).await?.iter().map(|job| job.id).max();
            done = unlabelled_append(client, note, &earlier, out).await?;
            if let Some(job) = done.as_ref().filter(|job| Some(job.id) <= newest) {
                bookmark.iter().for_each(Bookmark::remove);
                bail!(
                    "an earlier run of this command was cut short, and its job {} has committed; \
                     nothing more was appended. If the files have changed since, run it once more",
                    job.id
                );
            }
        }
        let import = || async {
            let request = NewImport { request_id: request_id(), ..request.clone() };
            bookmark.iter().for_each(|bookmark| bookmark.note_request(&request.request_id));
            let job = Interrupt::catch()?.or(client.import(&request, Duration::ZERO)).await??;
            jobs::watch(client, job, out).await
        };
        let job = match done {
            Some(job) => job,
            None => placing.until_unmoved(import).await?,
        };
        let masked = job.stats.counts.get("cells_masked").copied().unwrap_or(0);
        let absent_chunks = match job.request {
            Origin::Import { absent_chunks: Some(count), .. } => count,
            _ => 0,
        };
        Ok(Imported { job, masked, absent_chunks, bookmark, was_done: false, files })
    }

    async fn upload(self, client: &Client, out: Output) -> Result<Imported> {
        let Self { paths, name, variable, concat_dim, chunks, placing, life, assume_same, .. } =
            self;
        let placing = Placing::from(placing);
        let mut base = None;
        if placing.append_dim.is_some() || placing.region.is_some() {
            // If there is no such array, the upload's refusal says what to do.
            base = match client.array(&name, None).await {
                Err(failure) if failure.kind == ErrorKind::NotFound => None,
                array => Some(array?),
            };
        }
        let dim = concat_dim.or_else(|| placing.append_dim.clone());
        let stored_key = || base.as_ref()?.keys.0.get(dim.as_ref()?).cloned();
        let key = self.key.clone().map(Key::given).or_else(stored_key);
        let question = Question {
            variable,
            dim,
            no_valid_range: self.no_valid_range,
            onto_scale: base
                .as_ref()
                .and_then(|it| it.attrs.as_ref())
                .map(halocline_formats::Scale::of),
            onto: base.map(|base| base.schema.dtype),
            assume_same,
            key,
            allow_unwritten: self.allow_unwritten,
            unverified: self.unverified,
            ..Question::default()
        };
        let bar = out.bar(Unit::Files, "reading headers".into(), 0);
        let seen = |files: usize| {
            bar.set_length(files as u64);
            bar.inc(1);
        };
        let source = Source::open_many(&paths, question, seen)?;
        drop(bar);
        let schema = values::rechunked(&source.schema, &chunks)?;
        let mut labels = source.labels.clone();
        labels.coords.retain(|it| !self.drop_coords.contains(&it.name));
        if !chunks.is_empty() {
            ExportedGrid::take(&mut labels.attrs);
        }
        let request = Client::new_upload(&name, &placing, &schema, labels);
        let variable = source.series().variable.clone();
        let request = NewUpload {
            ttl: life.ttl,
            batch: self.batch,
            trust_checks_within: self.trust.trust_checks_within,
            variable,
            assume_same,
            key: self.key,
            overwrite: self.overwrite,
            ..request
        };
        let files = source.series().fingerprint(&schema.region);
        let import = (
            &name,
            format!("{placing:?} {:?} {} {:?}", request.ttl, request.overwrite, request.key)
                + request.trust_checks_within.as_deref().unwrap_or_default(),
            &schema,
            &source.labels,
            files,
        );
        // A dataset has one bookmark for all its variables.
        let hash = request.batch.is_none().then(|| Digest::of_value(&import));
        let bookmark = hash.and_then(|hash| Bookmark::open(client, hash));
        if let Some(note) = &bookmark {
            note.check_is_new(client, None).await?;
        }
        let sending = Sending {
            client,
            bookmark,
            was_done: Default::default(),
            source: Arc::new(source),
            interrupt: Mutex::new(Interrupt::catch()?),
            out,
        };
        let job = placing.until_unmoved(|| sending.send(request.clone())).await?;
        let Sending { source, bookmark, was_done, .. } = sending;
        let (masked, absent_chunks) = (source.masked(), source.absent_chunks);
        let was_done = was_done.into_inner();
        Ok(Imported { job, masked, absent_chunks, bookmark, was_done, files: None })
    }
}

/// The job of an `earlier` append by the nodes, if it has committed and no coordinate would keep it
/// from being made twice. This machine cannot tell whether the files are still the same.
async fn unlabelled_append(
    client: &Client,
    bookmark: &Bookmark,
    earlier: &NewImport,
    out: Output,
) -> Result<Option<Job>> {
    let dim = earlier.append_dim.as_deref();
    let array = client.array(&earlier.output, None).await?;
    if refuses_repeats(client, &array, dim.unwrap_or_default()).await? {
        return Ok(None);
    }
    let found = client.import(earlier, Duration::ZERO).await;
    let Some(job) = standing(client, bookmark, found, dim).await? else { return Ok(None) };
    Ok(Some(jobs::watch(client, job, out).await?).filter(|job| job.result.is_some()))
}

/// An import that has ended.
struct Imported {
    job: Job,
    /// The cells that it read and that a valid range masked.
    masked: u64,
    /// The chunks that its files were found not to store.
    absent_chunks: u64,
    /// Kept until the user has been told how the job ended.
    bookmark: Option<Bookmark>,
    /// Whether an earlier run had committed it.
    was_done: bool,
    /// The state of the files, if the nodes have appended them.
    files: Option<String>,
}

/// A range can be stale, so the user is told what it has done.
fn report_masked(job: &Job, masked: u64) {
    const REMEDY: &str = "if they are real values, import again with --no-valid-range";
    if masked > 0 {
        let cells = counted(masked, "cell");
        complain(format_args!(
            "note: masked {cells} outside the valid range or equal to a default fill; {REMEDY}"
        ));
    }
    let has_range = matches!(job.request, Origin::Import { has_valid_range: true, .. });
    if has_range && job.stats.counts.get("chunks_reused").is_some_and(|&count| count > 0) {
        complain(format_args!(
            "note: the reused chunks were not read again, so any of their cells that the \
             variable's valid range masked are not counted; {REMEDY}"
        ));
    }
}
