//! What a user can do. Each request goes to a random node, is repeated until it is answered, and
//! has its answer checked.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use fastrand::Rng;
use futures::future::try_join_all;
use halocline_catalog::{Job, JobState, Overwrite, User, Version};
use halocline_core::{
    Digest, ErrorKind, JobId, Labels, Op, Program, Protect, Region, Result, Step, ensure,
};
use halocline_engine::{Edit, Engine, Part, Request, Striping, Work};
use halocline_planner::{Source, needs_labels, plan};
use halocline_reference::{Array, draw};
use serde_json::Value;
use tracing::info;

use crate::{Cluster, arrays, files, ledger::Ledger, plans};

pub(crate) const USER: &str = "analyst";
const LONG_LABEL_BYTES: usize = 3 << 19;

/// Someone who is no administrator.
pub fn user(name: &str) -> User {
    User { name: name.into(), admin: false }
}

/// The users of a cluster, who share all that they learn.
pub struct Client<'a> {
    /// The cluster.
    pub cluster: &'a Cluster,
    pub(crate) ledger: RefCell<Ledger>,
    rng: RefCell<Rng>,
    reuses: Cell<Option<bool>>,
    /// The node that gets every request, if they are not to go to random ones.
    pub entry: Cell<Option<usize>>,
    /// The protection that its jobs ask for.
    pub protect: Cell<Protect>,
    /// What its random plans come from.
    pub(crate) draw: draw::Drawer,
}

impl<'a> Client<'a> {
    /// A client that knows nothing yet.
    pub fn new(cluster: &'a Cluster, rng: Rng) -> Self {
        Self {
            cluster,
            ledger: RefCell::default(),
            rng: RefCell::new(rng),
            draw: draw::plan,
            reuses: Cell::new(None),
            entry: Cell::new(None),
            protect: Cell::new(Protect::Auto),
        }
    }

    /// From now on a request may be refused, or a job may fail, for want of room.
    pub fn expect_full_disks(&self) {
        self.ledger.borrow_mut().disk_was_full = true;
    }

    /// From now on every job may reuse earlier work. Otherwise one in four may not.
    pub fn always_reuse(&self) {
        self.reuses.set(Some(true));
    }

    /// From now on no job may.
    pub fn never_reuse(&self) {
        self.reuses.set(Some(false));
    }

    /// Asks one random node, once.
    pub(crate) async fn ask<T, F>(&self, request: impl FnOnce(Engine) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let node = self.rng.borrow_mut().usize(..self.cluster.machines.len());
        self.cluster.ask(self.entry.get().unwrap_or(node), request).await
    }

    /// Asks until the answer is one that trying again would not change.
    pub(crate) async fn insist<T, F>(
        &self,
        what: &str,
        request: impl FnOnce(Engine) -> F + Clone,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let attempt = async || match self.ask(request.clone()).await {
            Err(cause) if cause.kind == ErrorKind::Unavailable => Err(cause),
            Err(cause) if cause.kind == ErrorKind::Full && self.ledger.borrow().disk_was_full => {
                Err(cause)
            }
            answer => Ok(answer),
        };
        self.cluster.eventually(what, attempt).await
    }

    async fn submit(&self, output: &str, work: Work, expected: Option<Array>) -> Result<Job> {
        let may_stripe = self.cluster.setup.settings.striping == Striping::Always;
        let is_archive = !(may_stripe && matches!(work, Work::Derive { .. }));
        let id = self.ledger.borrow_mut().request(expected, is_archive);
        let (reuse, repeats) = {
            let mut rng = self.rng.borrow_mut();
            (self.reuses.get().unwrap_or(rng.u8(..4) > 0), rng.u8(..8) == 0)
        };
        let request = Request {
            body: None,
            trust_checks_within: None,
            protect: self.protect.get(),
            request_id: id.clone(),
            user: USER.into(),
            is_admin: false,
            output: output.into(),
            description: id,
            reuse,
            ttl: None,
            overwrite: Overwrite::Always,
            batch: None,
            chosen: Vec::new(),
            work,
        };
        let send = async || {
            let request = request.clone();
            let job = self.insist("a job's id", async move |engine| {
                engine.coordinator().submit(request).await
            });
            job.await.inspect(|job| self.ledger.borrow_mut().saw_job(job))
        };
        let job = send().await;
        let job = job.inspect_err(|_| self.ledger.borrow_mut().refused(&request.request_id))?;
        info!(job = %job.id, request.request_id, output, "submitted");
        if repeats {
            assert_eq!(send().await.map(|again| again.id), Ok(job.id), "a repeat was refused");
        }
        Ok(job)
    }

    /// Submits a job that is to make this array from nothing.
    pub async fn create(&self, name: &str, op: Op, array: Array) -> Job {
        let mut labels = Labels { coords: plans::coords(&array), ..Labels::default() };
        // Long labels make the catalog take snapshots, and send them to voters that lag.
        let (letter, is_long) = {
            let mut rng = self.rng.borrow_mut();
            (rng.alphabetic(), self.cluster.setup.long_labels && rng.bool())
        };
        let note = letter.to_string().repeat(if is_long { LONG_LABEL_BYTES } else { 1 });
        labels.attrs.insert("note".into(), note.into());
        let work = Work::Create { op, schema: arrays::schema(&array), labels };
        self.submit(name, work, Some(array)).await.expect("a new array is accepted")
    }

    /// Starts to generate an array of a random shape.
    pub async fn generate(&self, name: &str, seed: u64) -> Job {
        let array = arrays::generated(&mut Rng::with_seed(seed), seed);
        self.create(name, Op::Generate { seed, time_axis: 0, field: Default::default() }, array)
            .await
    }

    /// Starts to import an array from files that each hold a `grain` of it.
    pub async fn import(&self, name: &str, array: Array, grain: &[u64]) -> Job {
        let plan = files::plan(&array, grain);
        let op = self
            .insist("a plan", async move |engine| engine.ingest().plan_import(&plan).await)
            .await;
        self.create(name, op.expect("a plan is accepted"), array).await
    }

    /// Sends an array, and finishes the upload unless something else ends it first.
    pub async fn upload(&self, name: &str, array: Array) -> Job {
        let job = self.create(name, Op::Upload, array.clone()).await;
        self.send(job, &array).await
    }

    /// Sends new cells for a box of a version or beside it, unless the version has gone.
    pub async fn edit(&self, base: &Version, written: Region) -> Option<Job> {
        info!(base.name, base.number, ?written, "edit");
        let before = self.ledger.borrow().expected(base);
        let (new, after) = arrays::edit(&mut self.rng.borrow_mut(), &before, &written);
        let (schema, attrs) = (arrays::schema(&after), [("note".into(), "".into())]);
        let labels = Labels { attrs: attrs.into_iter().collect(), coords: plans::coords(&after) };
        let labels = (schema != base.schema).then_some(labels);
        let edit = Edit { op: Op::Upload, base: base.clone(), written, schema, labels };
        let job = self.submit(&base.name, Work::Edit(Box::new(edit)), Some(after)).await;
        let job = job.inspect_err(|cause| self.ledger.borrow().saw_gone([base], cause)).ok()?;
        Some(self.send(job, &new).await)
    }

    /// Sends the parts of an open upload, and finishes it.
    pub async fn send(&self, job: Job, array: &Array) -> Job {
        let id = job.id;
        let send = async |Part { brick, region, replicas }| {
            let cells = Bytes::from(arrays::cells(array, &arrays::schema(array).region, &region));
            let hash = self.insist("a hash", async move |engine| {
                engine.ingest().upload(id, brick, cells, Vec::new()).await
            });
            let hash = hash.await;
            let mut nodes =
                Vec::from_iter(replicas.iter().map(|it| self.cluster.node_at(&it.addr)));
            if let Ok(hash) = hash {
                nodes.retain(|&node| self.has_part(node, id, hash));
            }
            self.ledger.borrow_mut().part_depends_on(&job, nodes);
            hash
        };
        let sent = async {
            let parts = self
                .insist("the parts", async move |engine| engine.ingest().upload_parts(id).await);
            let mut hashes = Vec::new();
            for batch in parts.await?.chunks(8) {
                hashes.extend(try_join_all(batch.iter().cloned().map(send)).await?);
            }
            self.insist("the end", async move |engine| {
                engine.ingest().finish_upload(id, hashes).await
            })
            .await
        };
        if let Err(cause) = sent.await {
            assert_eq!(cause.kind, ErrorKind::Conflict, "{cause}");
            let was_open = self.cancel(&job).await.state == JobState::Cancelled;
            let excused = self.ledger.borrow().may_have_lost_a_part(&job);
            assert!(!was_open || excused, "upload {id} was refused for no good reason: {cause}");
        }
        job
    }

    fn has_part(&self, node: usize, job: JobId, hash: Digest) -> bool {
        let (folder, name) = (format!("shards/{job}."), hash.to_string());
        let files = self.cluster.machines[node].files();
        files.iter().any(|(path, _)| path.starts_with(&folder) && path.ends_with(&name))
    }

    /// Starts a job that runs JSON steps on a version, unless that has gone.
    pub async fn derive(&self, source: &Version, steps: &Value, output: &str) -> Option<Job> {
        self.derive_from(source, &[], steps, output).await
    }

    /// As [`Client::derive`], for steps that may open other versions.
    pub async fn derive_from(
        &self,
        source: &Version,
        others: &[Version],
        steps: &Value,
        output: &str,
    ) -> Option<Job> {
        info!(source.name, source.number, %steps, output, "derive");
        let cells = self.ledger.borrow().expected(source);
        let expected = cells.apply_with(steps, &self.sources(others)).ok();
        let steps: Vec<Step> = serde_json::from_value(steps.clone()).expect("the steps are valid");
        let versions = Vec::from_iter([source].into_iter().chain(others).cloned());
        let job = async {
            let mut sources = Vec::new();
            for version in &versions {
                let labels = match needs_labels(&steps) {
                    true => Some((self.labels(version).await?, version.labels.region.clone())),
                    false => None,
                };
                let Version { name, number: version, schema, layout, .. } = version.clone();
                sources.push(Source { name, version, schema, layout, labels });
            }
            let planned = plan(&sources, &steps, 3).expect("the steps are valid");
            let stages = planned.formulas.into_iter().map(Into::into).collect();
            let program = Program { stages, output: planned.output };
            // Some operations drop attributes, and the audit looks for this one.
            let mut labels = planned.labels;
            if let Some(Labels { attrs, .. }) = &mut labels {
                attrs.entry("note").or_insert("".into());
            }
            let work = Work::Derive { sources: versions.clone(), program, labels };
            self.submit(output, work, expected).await
        };
        job.await.inspect_err(|cause| self.ledger.borrow().saw_gone(&versions, cause)).ok()
    }

    /// Waits for a job to end.
    pub async fn wait(&self, job: &Job) -> Job {
        let (id, hold) = (job.id, Duration::from_secs(5));
        let attempt = async || {
            let (job, progress) =
                self.ask(async move |engine| engine.coordinator().watch(id, hold).await).await?;
            self.ledger.borrow_mut().saw_job(&job);
            let Job { coordinator, .. } = &job;
            ensure!(
                job.state != JobState::Running,
                Unavailable,
                "job {id} is at {progress:?} on {coordinator:?}"
            );
            Ok(job)
        };
        let job = self.cluster.eventually("a job's end", attempt).await;
        match &job.state {
            JobState::Committed(version) => {
                info!(job = %id, version.name, version.number, "committed")
            }
            state => info!(job = %id, ?state, "ended"),
        }
        job
    }

    /// Asks for a job to stop, and gives its end.
    pub async fn cancel(&self, job: &Job) -> Job {
        self.ledger.borrow_mut().cancelling(job);
        let id = job.id;
        let job = self.insist("a cancellation", async move |engine| {
            engine.catalog().cancel(id, &user(USER)).await
        });
        let job = job.await.expect("a job can be cancelled");
        assert_ne!(job.state, JobState::Running);
        self.ledger.borrow_mut().saw_job(&job);
        job
    }

    /// A name's current version.
    pub async fn open(&self, name: &str) -> Option<Version> {
        let (start, owned) = (self.ledger.borrow_mut().now(), name.to_owned());
        let found =
            self.insist("a version", async move |engine| engine.catalog().open(&owned, None).await);
        let found = found
            .await
            .inspect_err(|cause| assert_eq!(cause.kind, ErrorKind::NotFound, "{cause}"))
            .ok();
        self.ledger.borrow_mut().opened(name, start, found.as_ref());
        found
    }

    /// Reads a box of a version, which must be exactly right unless the version has gone.
    pub async fn read(&self, version: &Version, region: &Region) {
        let (of, part) = (version.clone(), region.clone());
        let cells = self.insist("cells", async move |engine| {
            engine.reader().read_shared(USER, &of, &part).await.map(Vec::from)
        });
        match cells.await {
            Ok(cells) => {
                let expected = self.ledger.borrow().expected(version);
                let right = cells == arrays::cells(&expected, &version.schema.region, region);
                assert!(right, "wrong cells in {region:?} of {version:?}");
            }
            Err(cause) => self.ledger.borrow().saw_gone([version], &cause),
        }
    }

    async fn labels(&self, version: &Version) -> Result<Arc<Labels>> {
        let stored = version.labels.clone();
        self.insist("labels", async move |engine| engine.catalog().labels(&stored).await).await
    }

    /// Reads a version's labels, which the catalog checks against their hashes.
    pub(crate) async fn read_labels(&self, version: &Version) {
        let labels = self.labels(version).await.expect("a version keeps its labels");
        assert!(labels.attrs.contains_key("note"));
    }

    /// Removes a name, if it exists.
    pub async fn remove(&self, name: &str, purge: bool) {
        info!(name, purge, "remove");
        let removal = self.ledger.borrow_mut().removing(name);
        let (id, name) = (format!("remove{removal}"), name.to_owned());
        let answer = self.insist("a removal", async move |engine| {
            engine.catalog().remove(&id, &user(USER), &name, purge).await
        });
        if let Err(cause) = answer.await {
            assert_eq!(cause.kind, ErrorKind::NotFound, "{cause}");
        }
        self.ledger.borrow_mut().removed(removal);
    }

    /// Every version that can still be read.
    pub(crate) async fn versions(&self) -> Vec<Version> {
        let (names, mut all) = (self.ledger.borrow().names(), Vec::new());
        for name in names {
            let versions = self.insist("a list", async move |engine| {
                Ok(engine.catalog().versions(&name, 0).await?.versions)
            });
            all.extend(versions.await.unwrap_or_default());
        }
        all.iter().for_each(|version| self.ledger.borrow_mut().saw_version(version));
        all
    }
}
