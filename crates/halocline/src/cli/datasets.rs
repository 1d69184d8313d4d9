//! `import` and `export` of several variables at once.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use halocline_core::{Attrs, Digest, Pick, Step, dataset::array_name};
use halocline_formats::files::{Files, Listing, LocalFiles};
use serde_json::json;
use tokio::sync::Mutex;

use super::{bookmark::Bookmark, import::Arguments};
use crate::{
    client::{Chosen, Client, Dataset, DatasetWrite, Placing, committed, request_id},
    interrupt::Interrupt,
    model::{ArrayInfo, Contents, ContentsCheck, ContentsRequest, FileVariable, Job},
    output::{Output, complain, counted, size},
};

/// Imports each variable as a draft, and then publishes them all.
pub async fn import(given: Arguments, client: &Client, out: Output) -> Result<()> {
    let (name, Placing { append_dim, region }) = (&given.name, given.placing.clone().into());
    ensure!(region.is_none(), "a region is written to one array, such as {name}.VARIABLE");
    let mut found = contents(&given, client).await?;
    let passed = if append_dim.is_some() { pass_over_fixed(&mut found) } else { Vec::new() };
    ensure!(!found.variables.is_empty(), "no variable lies along the dimension");
    let write = DatasetWrite {
        name: name.clone(),
        batch: request_id(),
        variables: found.variables.iter().map(|it| it.name.clone()).collect(),
        labels: found.labels.clone().try_into()?,
        append_dim,
        ttl: given.life.ttl.clone(),
        overwrite: given.overwrite,
        assume_same: given.assume_same,
    };
    let parts =
        Vec::from_iter(found.variables.iter().map(|it| part(&given, &found, it, &write.batch)));
    for dim in given.chunks.iter().map(|it| &it.dim) {
        let is_used = parts.iter().flat_map(|it| &it.chunks).any(|it| it.dim == *dim);
        ensure!(is_used, "no variable has a dimension {dim:?}");
    }

    let chunks = Vec::from_iter(given.chunks.iter().map(|it| (&it.dim, it.cells)));
    let terms = (&write.append_dim, &write.ttl, write.overwrite, given.no_valid_range, &given.key);
    let bookmark = Bookmark::open(
        client,
        Digest::of_value(&(name, terms, chunks, &write.variables, &found.states)),
    );
    if let Some(note) = &bookmark {
        note.check_is_new(client, None).await?;
    }
    let (version, jobs) = match earlier_run(client, bookmark.as_ref(), &write).await? {
        Some(version) => {
            out.say("An earlier run of this command has done this import.");
            (version, Vec::new())
        }
        None => {
            let import = Import { given: &given, found: &found, parts, client, out };
            import.run(&write, bookmark.as_ref()).await?
        }
    };

    let left_out = found.left_out;
    if !left_out.is_empty() {
        let why = "being text, empty, on one dimension twice, in an inner group, or not the same in every file";
        complain(format_args!("note: {} cannot be in this dataset, {why}", left_out.join(", ")));
    }
    if !found.masked.is_empty() && write.append_dim.is_none() {
        complain(format_args!(
            "note: masked {}, being outside the valid range or equal to a default fill; if that is \
             a real value, import again with --no-valid-range",
            found.masked.join(", ")
        ));
    }
    if !passed.is_empty() {
        let names = passed.join(", ");
        complain(format_args!("note: {names} do not lie along the dimension, and were not read"));
    }
    let count = counted(write.variables.len() as u64, "variable");
    let text = format!("The dataset {name} has taken {count}, as {name}@{version}.");
    out.show(&json!({"name": name, "version": version, "jobs": jobs, "left_out": left_out}), text);
    let appended = jobs.iter().find_map(|job| job.result.as_ref()).zip(write.append_dim.as_deref());
    bookmark.iter().for_each(|it| it.end(appended, None));
    Ok(())
}

/// Leaves only what an append takes, and names the data among the rest.
fn pass_over_fixed(found: &mut Contents) -> Vec<String> {
    let fixed = found.variables.extract_if(.., |it| it.file.is_some());
    let is_data = |attrs: &Attrs| !attrs.contains_key("grid_mapping_name");
    let scalars = found.labels.coords.iter().filter(|it| is_data(&it.attrs));
    let arrays = fixed.filter(|it| !it.is_bounds).map(|it| it.name);
    arrays.chain(scalars.map(|it| it.name.clone())).collect()
}

/// The import of one variable.
fn part(given: &Arguments, found: &Contents, variable: &FileVariable, batch: &str) -> Arguments {
    let mut own = Arguments {
        name: array_name(&given.name, &variable.name),
        variable: Some(variable.name.clone()),
        paths: found.files.clone(),
        concat_dim: found.concat_dim.clone(),
        batch: Some(batch.into()),
        // Bounds in other units would be joined as if they were in the same.
        assume_same: given.assume_same && !variable.is_bounds,
        ..given.clone()
    };
    if let Some(file) = &variable.file {
        (own.paths, own.concat_dim, own.key) = (vec![file.clone()], None, None);
        own.drop_coords.clone_from(&found.varying);
    }
    let has_key =
        |it: &FileVariable| given.key.iter().flatten().all(|label| it.coords.contains(label));
    if found.concat_dim.is_none() && !has_key(variable) && found.variables.iter().any(has_key) {
        own.key = None;
    }
    let joined = own.concat_dim.as_ref();
    own.chunks.retain(|it| variable.dims.contains(&it.dim) || joined == Some(&it.dim));
    own
}

/// The version that a run of the same command published before it was cut short, if that is current.
async fn earlier_run(
    client: &Client,
    bookmark: Option<&Bookmark>,
    write: &DatasetWrite,
) -> Result<Option<u64>> {
    let Some(batch) = bookmark.and_then(Bookmark::request_id) else { return Ok(None) };
    let Some(version) = client.end_batch(batch).await? else { return Ok(None) };
    let name = &write.name;
    match client.array(name, None).await {
        Ok(now) if now.version == version => Ok(Some(version)),
        Ok(_) if write.append_dim.is_some() => {
            bookmark.into_iter().for_each(Bookmark::remove);
            bail!(
                "an earlier run of this command was cut short, and committed {name}@{version}. The \
                 dataset has changed since; if it lacks those cells, run the command once more"
            )
        }
        Err(cause) if cause.kind != halocline_core::ErrorKind::NotFound => Err(cause.into()),
        _ => Ok(None),
    }
}

/// The files of a dataset, on their way to the cluster.
struct Import<'a> {
    given: &'a Arguments,
    found: &'a Contents,
    parts: Vec<Arguments>,
    client: &'a Client,
    out: Output,
}

impl Import<'_> {
    /// Gives the dataset's version, and the job of each variable.
    async fn run(
        &self,
        write: &DatasetWrite,
        bookmark: Option<&Bookmark>,
    ) -> Result<(u64, Vec<Job>)> {
        let (client, jobs, mut interrupt) = (self.client, Mutex::default(), Interrupt::catch()?);
        bookmark.iter().for_each(|it| it.note_request(&write.batch));
        let written = interrupt.or(client.write_dataset(write, || self.draft(&jobs))).await;
        let mut jobs = jobs.into_inner();
        let cause = match written.unwrap_or_else(|interrupted| Err(interrupted.into())) {
            Ok(Dataset { version, variables, .. }) => {
                for job in &mut jobs {
                    job.draft = false;
                    job.result =
                        variables.iter().map(|it| &it.1).find(|it| it.name == job.output).cloned();
                }
                return Ok((version, jobs));
            }
            Err(cause) => cause,
        };
        match interrupt.or(client.end_batch(&write.batch)).await {
            Ok(Ok(Some(version))) => Ok((version, Vec::new())),
            Ok(Ok(None)) => {
                bookmark.into_iter().for_each(Bookmark::remove);
                Err(cause)
            }
            _ if jobs.is_empty() => Err(cause),
            _ => Err(cause.context("the dataset may have committed; run the same command again")),
        }
    }

    /// Imports every variable from the files as they were first found, and then fills in `jobs`.
    async fn draft(&self, jobs: &Mutex<Vec<Job>>) -> Result<Vec<ArrayInfo>> {
        let Self { given, found, client, out, .. } = *self;
        let (mut ended, mut drafts) = (Vec::new(), Vec::new());
        for (own, FileVariable { name, is_bounds, .. }) in self.parts.iter().zip(&found.variables) {
            let job = own.clone().import(client, out, false).await.with_context(|| match is_bounds {
                true => format!("cannot import the bounds {name}, whatever --assume-same says; a dataset that is made with --variables can do without them"),
                false => format!("cannot import {name}"),
            })?;
            let draft = committed(&job)?.clone();
            out.say(format_args!("Job {} has read {name} ({}).", job.id, size(draft.bytes)));
            drafts.push(draft);
            ended.push(job);
        }
        check_unchanged(given, found, client).await?;
        *jobs.lock().await = ended;
        Ok(drafts)
    }
}

async fn contents(given: &Arguments, client: &Client) -> Result<Contents> {
    let Placing { append_dim, .. } = given.placing.clone().into();
    let mut stored = None;
    if append_dim.is_some() {
        let labels = client.labels(&client.array(&given.name, None).await?).await?;
        stored = halocline_core::dataset::variables(&labels).map(Vec::from);
    }
    let request = ContentsRequest {
        sources: given.urls()?,
        variables: given.variables.clone(),
        concat_dim: given.concat_dim.clone().or(append_dim.clone()),
        allow_unwritten: given.allow_unwritten,
        unverified: given.unverified,
        no_valid_range: given.no_valid_range,
        stored,
    };
    if !request.sources.is_empty() {
        return Ok(client.contents(&request).await?);
    }
    let (files, wanted): (Arc<dyn Files>, _) =
        (Arc::new(LocalFiles), halocline_api::wanted(&request));
    let paths = Listing::merge(&[Listing::of(&*files, &given.paths)?])?;
    let states = halocline_formats::Contents::states(&files, &paths, &wanted.variables)?;
    Ok(halocline_api::listed(halocline_formats::Contents::of(&files, paths, states, &wanted)?))
}

async fn check_unchanged(given: &Arguments, found: &Contents, client: &Client) -> Result<()> {
    let (files, states, variables) =
        (found.files.clone(), found.states.clone(), given.variables.clone());
    if given.urls()?.is_empty() {
        let local: Arc<dyn Files> = Arc::new(LocalFiles);
        return Ok(halocline_formats::Contents::check_states(&local, &files, &variables, &states)?);
    }
    Ok(client.check_contents(&ContentsCheck { files, states, variables }).await?)
}

/// Makes each selection in the variables that have its dimension.
pub async fn select(
    client: &Client,
    variables: Vec<(String, ArrayInfo)>,
    steps: &[Step],
) -> Result<Vec<Chosen>> {
    let all = Vec::from_iter(variables.iter().flat_map(|it| it.1.schema.dims.clone()));
    let mut chosen = Vec::new();
    for (name, array) in variables {
        // A dimension that none has stays, and is refused.
        let stays = |dim: &String| array.schema.dims.contains(dim) || !all.contains(dim);
        let mut steps = steps.to_vec();
        steps.retain_mut(|step| match step {
            Step::Isel { ranges } => {
                ranges.retain(|dim, _| stays(dim));
                !ranges.is_empty()
            }
            Step::Sel { ranges, method, tolerance } => {
                ranges.retain(|dim, _| stays(dim));
                if !ranges.values().any(|it| matches!(it, Pick::One(_))) {
                    (*method, *tolerance) = (None, None);
                }
                !ranges.is_empty()
            }
            _ => true,
        });
        chosen.push(client.selection(name, array, steps).await?);
    }
    Ok(chosen)
}
