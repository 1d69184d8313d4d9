//! Opening and writing [datasets](halocline_core::dataset).

use std::time::Instant;

use halocline_core::{
    Attrs, Coord, CoordValues, DType, Error, ErrorKind, Labels, Region, Result, Schema, check_name,
    dataset::{self, VARIABLES, array_name},
    ensure, error,
};
use halocline_formats::same_values;

use crate::{
    Call, Client, Placing, committed,
    edit::{TRIES, make_room},
    model::{
        ArrayInfo, Contents, ContentsCheck, ContentsRequest, DatasetVersions, EndedBatch,
        FilesRequest, FilesState, NewUpload, Origin, Publish,
    },
    request_id,
};

/// A dataset as it was at one moment.
pub struct Dataset {
    /// The version of its record.
    pub version: u64,
    /// Each variable's name, and its array.
    pub variables: Vec<(String, ArrayInfo)>,
    /// The global attributes, and the scalar variables as coordinates.
    pub labels: Labels,
}

/// A write of a whole dataset, or an append to one.
pub struct DatasetWrite {
    /// The dataset.
    pub name: String,
    /// A new id, which the request of each variable's job must name.
    pub batch: String,
    /// The variables that are written.
    pub variables: Vec<String>,
    /// The global attributes, and the scalar variables as coordinates. An append keeps the old ones.
    pub labels: Labels,
    /// The dimension that grows, if this is an append.
    pub append_dim: Option<String>,
    /// How long all of the dataset stays.
    pub ttl: Option<String>,
    /// Whether an append may have another grid mapping.
    pub assume_same: bool,
    /// Whether it may replace what has any of its names.
    pub overwrite: bool,
}

impl Client {
    /// The variables of files that the nodes can read.
    pub async fn contents(&self, request: &ContentsRequest) -> Result<Contents> {
        self.json(Call::post(&["contents"]).json(request).long()).await
    }

    /// Refuses such files if they have changed since.
    pub async fn check_contents(&self, request: &ContentsCheck) -> Result<()> {
        self.bytes(Call::post(&["contents", "check"]).json(request).long()).await.map(drop)
    }

    /// A hash of the state of such files.
    pub async fn state_of_files(&self, request: &FilesRequest) -> Result<String> {
        let call = Call::post(&["contents", "state"]).json(request).long();
        Ok(self.json::<FilesState>(call).await?.state)
    }

    /// A dataset as it is now, or as the write with this number published it.
    pub async fn dataset(&self, name: &str, version: Option<u64>) -> Result<Dataset> {
        let (found, removed) = self.rest_of_dataset(name, version).await?;
        removed.first().map_or(Ok(found), |variable| Err(dataset::lacks(name, variable)))
    }

    /// The same without the variables that have been removed, and their names.
    async fn rest_of_dataset(
        &self,
        name: &str,
        version: Option<u64>,
    ) -> Result<(Dataset, Vec<String>)> {
        for _ in 1..TRIES {
            match self.look_at_dataset(name, version).await {
                // What was current a moment ago has been replaced and pruned.
                Err(cause) if cause.kind == ErrorKind::Gone && version.is_none() => {}
                found => return found,
            }
        }
        self.look_at_dataset(name, version).await
    }

    async fn look_at_dataset(
        &self,
        name: &str,
        version: Option<u64>,
    ) -> Result<(Dataset, Vec<String>)> {
        check_name(name)?;
        let call = Call::get(&["datasets", name]).query_some("version", version);
        let found: DatasetVersions = self.json(call).await?;
        let mut labels = self.labels(&self.array(name, Some(found.record)).await?).await?;
        let names = dataset::variables(&labels).unwrap_or_default().to_vec();
        labels.coords.retain(|it| it.dims.is_empty());
        let (mut variables, mut removed) = (Vec::new(), Vec::new());
        for (own, version) in names.into_iter().zip(found.variables) {
            if version.is_none() {
                removed.push(own);
                continue;
            }
            let array = self.array(&array_name(name, &own), version).await?;
            variables.push((own, array));
        }
        Ok((Dataset { version: found.record, variables, labels }, removed))
    }

    /// Makes all of a write current at once, and starts it again if another writer gets in first.
    ///
    /// `draft` runs a job of the write's batch for each of its variables, and gives their results in
    /// that order. After an error or an interrupt, call [`Client::end_batch`].
    pub async fn write_dataset<E, F>(
        &self,
        write: &DatasetWrite,
        mut draft: impl FnMut() -> F,
    ) -> Result<Dataset, E>
    where
        E: From<Error>,
        F: Future<Output = Result<Vec<ArrayInfo>, E>>,
    {
        let (mut tries, mut losses, mut seen) = (1, 0, None);
        loop {
            let start = Instant::now();
            let basis = match &write.append_dim {
                Some(dim) => self.to_append_to(write, dim).await?,
                None => Basis::Record(self.draft_record(write).await?),
            };
            let drafts = draft().await?;
            match self.publish(write, basis, drafts).await {
                // A draft is gone once the version that it was to replace has been pruned.
                Err(Error { kind: ErrorKind::Conflict | ErrorKind::Gone, .. }) if tries < TRIES => {
                    tries += 1
                }
                outcome => return Ok(outcome?),
            }
            self.end_batch(&write.batch).await?;
            // A try also fails if a draft loses a copy, and then there is no rival to wait for.
            let now =
                self.json::<DatasetVersions>(Call::get(&["datasets", &write.name])).await.ok();
            if std::mem::replace(&mut seen, now) != seen {
                make_room(start, losses).await;
                losses += 1;
            }
        }
    }

    /// Stops a write for good, and frees its space. Gives the dataset's version if that is too late.
    pub async fn end_batch(&self, batch: &str) -> Result<Option<u64>> {
        let call = Call::new(reqwest::Method::DELETE, &["batches", batch]).once();
        Ok(self.json::<EndedBatch>(call).await?.published.map(|it| it.record))
    }

    /// The stored dataset, unless the append has another grid mapping or would put it out of step.
    async fn to_append_to(&self, write: &DatasetWrite, dim: &str) -> Result<Basis> {
        let name = &write.name;
        let (stored, removed) = self.rest_of_dataset(name, None).await?;
        if let Some(variable) = removed.iter().find(|it| write.variables.contains(it)) {
            return Err(dataset::lacks(name, variable));
        }
        if !write.assume_same {
            let [own, due] = [&write.labels, &stored.labels]
                .map(|it| halocline_formats::Mappings::of(it.coords.iter().map(|it| &it.attrs)));
            own.check(&due).map_err(|cause| {
                cause.reworded(|it| format!("the append does not fit {name}: its {it}"))
            })?;
        }
        let is_listed = |own: &&String| stored.variables.iter().any(|it| it.0 == **own);
        if let Some(other) = write.variables.iter().find(|it| !is_listed(it)) {
            return Err(error!(
                Invalid,
                "the dataset {name} has no variable {other:?}; append only those that it has"
            ));
        }
        let lengths = stored.variables.iter().filter_map(|(own, it)| Some((own, length(it, dim)?)));
        let (given, rest): (Vec<_>, Vec<_>) =
            lengths.partition(|it| write.variables.contains(it.0));
        // A variable that has been appended to by itself may wait for the others to catch up.
        let longest = given.iter().map(|it| it.1).max();
        let lacking =
            Vec::from_iter(rest.iter().filter(|it| Some(it.1) <= longest).map(|it| &**it.0));
        ensure!(
            lacking.is_empty(),
            Invalid,
            "the append lacks {}, which the dataset {name} has along {dim}; give every such \
             variable, or append to the array {name}.VARIABLE alone",
            lacking.join(", ")
        );
        if let Some((short, length)) = given.iter().find(|it| Some(it.1) < longest) {
            return Err(error!(
                Invalid,
                "{name}.{short} has only {length} steps along {dim}, and others have more; \
                 append what it lacks first"
            ));
        }
        Ok(Basis::Stored(stored, removed))
    }

    /// Refuses drafts that pass a variable which is ahead of them, or that have other steps than it has.
    async fn check_in_step(
        &self,
        write: &DatasetWrite,
        stored: &[(String, ArrayInfo)],
        drafts: &[(String, ArrayInfo)],
    ) -> Result<()> {
        let Some(dim) = &write.append_dim else { return Ok(()) };
        let along = |(own, array): &(String, ArrayInfo)| Some((own.clone(), length(array, dim)?));
        for (other, ahead) in stored.iter().filter(|it| !write.variables.contains(&it.0)) {
            let Some(end) = length(ahead, dim) else { continue };
            let due = self.labels(ahead).await?;
            for ((own, steps), (_, draft)) in drafts.iter().filter_map(|it| along(it).zip(Some(it)))
            {
                ensure!(
                    steps <= end,
                    Invalid,
                    "the append would give {own} {steps} steps along {dim}, and {other} has {end}; \
                     first append only those that {own} lacks"
                );
                let start =
                    stored.iter().filter_map(along).find(|it| it.0 == own).map_or(0, |it| it.1);
                let new_steps = |coord: &Coord, length: u64| {
                    let (whole, part) =
                        (Region::of_shape(&[length]), Region::from_iter(Some(start..steps)));
                    Coord { values: coord.values.select(&whole, &part), ..coord.clone() }
                };
                for coord in
                    self.labels(draft).await?.coords.iter().filter(|it| it.dims == [&**dim])
                {
                    let theirs = due
                        .coords
                        .iter()
                        .find(|it| (&it.name, &it.dims) == (&coord.name, &coord.dims));
                    ensure!(
                        theirs.is_none_or(|it| same_values(
                            &new_steps(it, end),
                            &new_steps(coord, steps)
                        )),
                        Invalid,
                        "the append's {:?} differs from that of the steps which {other} already has",
                        coord.name
                    );
                }
            }
        }
        Ok(())
    }

    /// Checks the names of a whole write, and gives that of its record's draft.
    async fn draft_record(&self, write: &DatasetWrite) -> Result<String> {
        let DatasetWrite { name, variables, overwrite, .. } = write;
        let arrays = Vec::from_iter(variables.iter().map(|it| array_name(name, it)));
        arrays.iter().try_for_each(|it| check_name(it))?;
        if !overwrite {
            for array in [name].into_iter().chain(&arrays) {
                self.check_free(array).await?;
            }
        }
        let (dims, count) = (vec![VARIABLES.to_owned()], variables.len() as u64);
        let schema = Schema::new(dims.clone(), DType::UInt8, &[count], vec![count])?;
        let (mut labels, values) = (write.labels.clone(), CoordValues::Text(variables.clone()));
        labels.coords.push(Coord { name: VARIABLES.into(), dims, values, attrs: Attrs::new() });
        let request = NewUpload {
            ttl: write.ttl.clone(),
            overwrite: *overwrite,
            batch: Some(write.batch.clone()),
            ..Self::new_upload(name, &Placing::default(), &schema, labels)
        };
        let upload = self.open_upload(&request).await?;
        let zeros = |part: &Region| Ok(vec![0; part.cells() as usize]);
        Ok(committed(&self.upload(upload, zeros, |_| {}).await?)?.name.clone())
    }

    async fn check_free(&self, name: &str) -> Result<()> {
        match self.array(name, None).await {
            Err(cause) if matches!(cause.kind, ErrorKind::NotFound | ErrorKind::Gone) => Ok(()),
            Err(cause) => Err(cause),
            Ok(_) => Err(error!(
                Conflict,
                "{name} exists; add to it with --append-dim, or replace it with --overwrite \
                 (append_dim and overwrite=True in Python)"
            )),
        }
    }

    /// Nothing is asked after the commit, so no error can follow it.
    async fn publish(
        &self,
        write: &DatasetWrite,
        basis: Basis,
        written: Vec<ArrayInfo>,
    ) -> Result<Dataset> {
        let mut drafts = Vec::from_iter(written.iter().map(|it| it.name.clone()));
        let written = Vec::from_iter(write.variables.iter().cloned().zip(written));
        let (onto, mut variables, removed, labels) = match basis {
            Basis::Record(draft) => {
                drafts.push(draft);
                (None, written, Vec::new(), write.labels.clone())
            }
            Basis::Stored(Dataset { version, variables, labels }, removed) => {
                // The lengths were compared in these versions, and a draft may rest on a later one.
                for (own, old) in &variables {
                    let made_by = written.iter().find(|it| it.0 == *own).map(|it| &it.1.made_by);
                    if let Some(&Origin::Edit { version, .. }) = made_by {
                        ensure!(
                            version == old.version,
                            Conflict,
                            "{} was changed during the append",
                            old.name
                        );
                    }
                }
                self.check_in_step(write, &variables, &written).await?;
                let newest = |old: (String, ArrayInfo)| {
                    written.iter().find(|it| it.0 == old.0).cloned().unwrap_or(old)
                };
                (Some(version), variables.into_iter().map(newest).collect(), removed, labels)
            }
        };
        let request = Publish {
            request_id: request_id(),
            batch: write.batch.clone(),
            variables: variables.iter().map(|it| it.0.clone()).chain(removed).collect(),
            drafts,
            onto,
            ttl: write.ttl.clone(),
        };
        let made: DatasetVersions =
            self.json(Call::post(&["datasets", &write.name]).json(&request)).await?;
        for ((own, array), version) in variables.iter_mut().zip(made.variables) {
            if let Some(version) = version.filter(|_| write.variables.contains(own)) {
                (array.name, array.version) = (array_name(&write.name, own), version);
            }
        }
        Ok(Dataset { version: made.record, variables, labels })
    }
}

fn length(ArrayInfo { schema, .. }: &ArrayInfo, dim: &str) -> Option<u64> {
    Some(schema.shape[schema.dims.iter().position(|it| it == dim)?])
}

/// What says which variables a write's dataset has.
enum Basis {
    /// The name of its new record's draft.
    Record(String),
    /// What it appends to, and the variables that have been removed from that.
    Stored(Dataset, Vec<String>),
}
