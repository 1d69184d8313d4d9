//! `import` and `export` of several variables at once.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use halocline_core::{Attrs, ErrorKind, Pick, Step, check_name};
use halocline_formats::files::{Files, Listing, LocalFiles};
use serde_json::json;

use super::import::Arguments;
use crate::{
    client::{Chosen, Client, Dataset, Placing},
    model::{ArrayInfo, Contents, ContentsRequest},
    output::{Output, complain, counted},
};

/// Imports each variable as an array, and then commits the dataset's record.
pub async fn import(given: Arguments, client: &Client, out: Output) -> Result<()> {
    let (name, Placing { append_dim, region }) = (&given.name, given.placing.clone().into());
    ensure!(region.is_none(), "a region is written to one array, such as {name}.VARIABLE");
    let Contents { mut variables, labels, left_out, concat_dim } =
        contents(&given, append_dim.clone(), client).await?;
    let mut passed = Vec::new();
    if append_dim.is_some() {
        let fixed = variables.extract_if(.., |it| it.file.is_some());
        passed.extend(fixed.filter(|it| !it.is_bounds).map(|it| it.name));
        let is_data = |attrs: &Attrs| !attrs.contains_key("grid_mapping_name");
        passed
            .extend(labels.coords.iter().filter(|it| is_data(&it.attrs)).map(|it| it.name.clone()));
    }
    ensure!(!variables.is_empty(), "no variable lies along the dimension");
    let is_along =
        |dims: &[String], dim: &String| dims.contains(dim) || concat_dim.as_ref() == Some(dim);
    for dim in given.chunks.iter().map(|it| &it.dim) {
        ensure!(
            variables.iter().any(|it| is_along(&it.dims, dim)),
            "no variable has a dimension {dim:?}"
        );
    }
    let arrays = Vec::from_iter(variables.iter().map(|it| Dataset::array_name(name, &it.name)));
    for array in [name].into_iter().chain(&arrays) {
        check_name(array)?;
        match client.array(array, None).await {
            Err(cause)
                if append_dim.is_some()
                    || !matches!(cause.kind, ErrorKind::NotFound | ErrorKind::Gone) =>
            {
                return Err(cause.into());
            }
            Ok(_) if append_dim.is_none() && !given.overwrite => {
                bail!(
                    "{array} exists; give --append-dim to add to it, or --overwrite to replace it"
                )
            }
            _ => {}
        }
    }

    let (names, mut jobs) =
        (Vec::from_iter(variables.iter().map(|it| it.name.clone())), Vec::new());
    for (variable, array) in variables.into_iter().zip(arrays) {
        let mut own = Arguments { name: array, variable: Some(variable.name), ..given.clone() };
        // Bounds in other units would be joined as if they were in the same.
        own.assume_same &= !variable.is_bounds;
        own.concat_dim.clone_from(&concat_dim);
        own.chunks.retain(|it| is_along(&variable.dims, &it.dim));
        if let Some(file) = variable.file {
            own.chunks.retain(|it| variable.dims.contains(&it.dim));
            (own.paths, own.concat_dim, own.key) = (vec![file], None, None);
        }
        let (done, left) = names.split_at(jobs.len());
        let job =
            own.import(client, out, !out.json).await.with_context(|| match (done, &append_dim) {
                ([], _) if variable.is_bounds => format!("cannot import the bounds {}, whatever --assume-same says; leave them out with --variables", left[0]),
                ([], _) => format!("cannot import {}", left[0]),
                (_, None) => format!(
                    "stored {} but not {}, so a repeat needs --overwrite",
                    done.join(","),
                    left[0]
                ),
                _ => format!(
                    "appended {}; finish with --variables {}",
                    done.join(","),
                    left.join(",")
                ),
            });
        jobs.push(job?);
    }
    if !left_out.is_empty() {
        let why = "being text, in an inner group, or not the same in every file";
        complain(format_args!("note: {} cannot be in this dataset, {why}", left_out.join(", ")));
    }
    if !passed.is_empty() {
        let names = passed.join(", ");
        complain(format_args!("note: {names} do not lie along the dimension, and were not read"));
    }
    let text = format!("The dataset {name} has taken {}.", counted(names.len() as u64, "variable"));
    if append_dim.is_none() {
        let terms = (given.life.ttl.clone(), given.overwrite);
        client.record_dataset(name, names, labels.try_into()?, terms).await?;
    }
    out.show(&json!({"name": name, "jobs": jobs, "left_out": left_out}), text);
    Ok(())
}

async fn contents(
    given: &Arguments,
    append_dim: Option<String>,
    client: &Client,
) -> Result<Contents> {
    let request = ContentsRequest {
        sources: given.urls()?,
        variables: given.variables.clone(),
        concat_dim: given.concat_dim.clone().or(append_dim),
        allow_unwritten: given.allow_unwritten,
        unverified: given.unverified,
    };
    if !request.sources.is_empty() {
        return Ok(client.contents(&request).await?);
    }
    let files: Arc<dyn Files> = Arc::new(LocalFiles);
    let paths = Listing::merge(&[Listing::of(&*files, &given.paths)?])?;
    let found = halocline_formats::Contents::of(&files, paths, halocline_api::wanted(&request))?;
    Ok(halocline_api::listed(found))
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
