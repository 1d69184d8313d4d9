//! Aiming new cells at an array that exists.

use std::{collections::BTreeMap, sync::Arc};

use halocline_catalog::Version;
use halocline_core::{
    Attrs, Coord, CoordValues, Digest, ErrorKind, Key, Keys, Labels, Region, Result, Schema, Step,
    check_name, dataset, ensure, error, limits,
};
use halocline_engine::{Edit, Work};
use halocline_formats::{
    Appended, ExportedGrid, Fate, Labelled, LaterMeanings, Mappings, Meaning, date_bounds,
};
use serde::{Deserialize, Serialize};

use super::witness::{Pin, Task, resting_on};
use crate::{
    Api, blocking,
    model::{Origin, Where},
    present,
    room::FREE_BYTES,
};

/// Where a request puts its cells, and what it says of them.
pub struct Aim {
    pub append_dim: Option<String>,
    pub region: Option<Where>,
    /// The name of the variable that they come from.
    pub variable: Option<String>,
    /// Whether the user vouches that they measure what the array does.
    pub assume_same: bool,
    /// The labels that no two steps may share, if the user names them.
    pub key: Option<Key>,
    /// Whether the user means to replace the whole array.
    pub overwrite: bool,
}

/// The version that an append or a region write starts from, and its stored labels.
pub async fn base(api: &Api, name: &str) -> Result<(Version, Arc<Labels>)> {
    let base = api.catalog().open(name, None).await.map_err(|cause| match cause.kind {
        ErrorKind::NotFound => error!(NotFound, "{cause}; store its first part as a new array"),
        _ => cause,
    })?;
    halocline_core::dataset::check_has_cells(name, &base.schema.dims)?;
    let stored = resting_on(api, &[Pin::of(&base)], api.catalog().labels(&base.labels)).await?;
    Ok((base, stored))
}

/// What a version remembers of its sources without showing it.
pub fn records(version: &Version, stored: &Labels) -> Result<Attrs> {
    // A job's output shares its source's stored labels, and is another variable.
    let Origin::Derive { source, steps, .. } = present::origin(&version.description)? else {
        return Ok(halocline_formats::records(&stored.attrs));
    };
    let opens_it = |it: &Step| matches!(it, Step::Open { source, .. } if *source == version.name);
    if source != version.name
        && !steps.iter().any(opens_it)
        && !crate::history::succeeds_sibling(version)
    {
        return Ok(Attrs::new());
    }
    // But one that replaces a source takes the same appends, so it keeps what guards them.
    let (mut keys, mut records) = (Keys::read(&stored.attrs), Attrs::new());
    let fates = Fate::of_part(&version.schema, &version.labels.region);
    LaterMeanings::read(&stored.attrs).after_job(&fates).write(&mut records);
    let coords = stored.coords.iter().map(|it| (it.name.clone(), it.dims.clone())).collect();
    keys.0.retain(|dim, key| {
        key.is_given && version.schema.axis(dim).is_ok() && key.is_among(dim, &coords)
    });
    keys.write(&mut records);
    Ok(records)
}

/// A version's labels with its [`records`], which an export keeps for the restored array.
pub fn exported_labels(version: &Version, stored: &Labels) -> Result<Labels> {
    let mut labels = present::labels(version, stored)?;
    labels.attrs.extend(records(version, stored)?);
    Ok(labels)
}

fn record_variable(labels: &mut Labels, variable: Option<&str>) {
    if let Some(variable) = variable.filter(|name| name.len() <= limits::NAME_BYTES) {
        labels.attrs.insert(Labels::SOURCE_VARIABLE.into(), variable.into());
    }
}

/// Turns the making of a new array into an append to `name` or a write to a region of it, if the
/// request asks for either.
pub async fn aim(
    api: &Api,
    name: &str,
    Aim { append_dim, region, variable, assume_same, key, overwrite }: Aim,
    (origin, work): (Origin, Work),
) -> Result<(Origin, Work)> {
    let is_edit = append_dim.is_some() || region.is_some();
    let (op, sent, sent_labels) = match work {
        Work::Create { op, schema, labels } if is_edit => (op, schema, labels),
        Work::Create { op, schema, mut labels } => {
            let schema = ExportedGrid::restore(ExportedGrid::take(&mut labels.attrs), schema)?;
            record_variable(&mut labels, variable.as_deref());
            let labels = match key {
                Some(key) => with_key(schema.clone(), labels, key).await?,
                None => labels,
            };
            return Ok((origin, Work::Create { op, schema, labels }));
        }
        work => return Ok((origin, work)),
    };
    ensure!(
        append_dim.is_none() || region.is_none(),
        Invalid,
        "append, or write to a region, but not both at once"
    );
    ensure!(
        !overwrite,
        Invalid,
        "overwrite replaces a whole array; leave it out of an append or a region write"
    );
    let (base, _) = base(api, name).await?;
    let is_mapped = LaterMeanings::is_mapped(&sent_labels);
    let mappings = if is_mapped { mappings_of_dataset(api, name).await? } else { Vec::new() };
    let indices = match region {
        Some(Where::Indices(given)) => given,
        _ => BTreeMap::new(),
    };
    let (sent_labels, as_stored) = without_stored(api, &base, sent_labels).await?;
    let addition = Addition {
        sent,
        sent_labels,
        as_stored,
        append_dim,
        indices,
        variable,
        assume_same,
        key,
        mappings,
    };
    let task = Task::Edit { base: Pin::of(&base), addition: Box::new(addition.clone()) };
    let Fitted { schema, labels, written } =
        resting_on(api, &[Pin::of(&base)], task.confirm(api, addition.fit(api, base.clone())))
            .await?;
    let ranges = (&written.minus(&schema.region.start())).into();
    let origin = Origin::Edit { version: base.number, ranges };
    Ok((origin, Work::Edit(Box::new(Edit { op, base, written, schema, labels }))))
}

/// New cells' labels, without the values of a large grid that the array has already, and the places
/// of those coordinates among the new labels and among the array's. Witnesses are sent all the rest.
async fn without_stored(
    api: &Api,
    base: &Version,
    mut labels: Labels,
) -> Result<(Labels, Vec<[usize; 2]>)> {
    if labels.memory_bytes() <= FREE_BYTES {
        return Ok((labels, Vec::new()));
    }
    let stored = resting_on(api, &[Pin::of(base)], api.catalog().labels(&base.labels)).await?;
    blocking(move || {
        let mut places = Vec::new();
        for (nth, coord) in labels.coords.iter_mut().enumerate() {
            let is_same = |own: &Coord| own.name == coord.name && own.values == coord.values;
            if let Some(own) = stored.coords.iter().position(is_same) {
                coord.values = CoordValues::Text(Vec::new());
                places.push([nth, own]);
            }
        }
        let most = limits::LABEL_BYTES;
        ensure!(
            postcard::experimental::serialized_size(&labels)? <= most,
            Invalid,
            "the new cells' own coordinates are past the limit of {} MiB; write fewer at a time",
            most >> 20
        );
        Ok((labels, places))
    })
    .await
}

/// The grid mappings of the dataset that lists an array, if one does.
async fn mappings_of_dataset(api: &Api, array: &str) -> Result<Vec<Coord>> {
    for (dot, _) in array.rmatch_indices('.').filter(|it| check_name(&array[..it.0]).is_ok()) {
        let record = match api.catalog().open(&array[..dot], None).await {
            Ok(record) if dataset::is_record(&record.schema.dims) => record,
            Err(cause) if !matches!(cause.kind, ErrorKind::NotFound | ErrorKind::Gone) => {
                return Err(cause);
            }
            _ => continue,
        };
        let labels =
            resting_on(api, &[Pin::of(&record)], api.catalog().labels(&record.labels)).await?;
        if dataset::variables(&labels).into_iter().flatten().any(|it| *it == array[dot + 1..]) {
            let is_mapping = |it: &&Coord| !Mappings::of([&it.attrs]).is_empty();
            return Ok(labels.coords.iter().filter(is_mapping).cloned().collect());
        }
    }
    Ok(Vec::new())
}

/// Those of its dataset's `mappings` that an array names, or else the only one.
fn mapped_by(mappings: &[Coord], attrs: &Attrs) -> Meaning {
    let named = attrs.get("grid_mapping").and_then(|it| it.as_str());
    let is_own = |it: &&Coord| {
        named.map_or(mappings.len() == 1, |all| all.split([' ', ':']).any(|name| name == it.name))
    };
    Meaning::default().mapped_by(mappings.iter().filter(is_own).map(|it| &it.attrs))
}

/// A new array's labels, with a record of the key that its user gives.
async fn with_key(schema: Schema, mut labels: Labels, key: Key) -> Result<Labels> {
    blocking(move || {
        let (mut keys, later) = (Keys::read(&labels.attrs), &LaterMeanings::default());
        let array = Labelled { schema: &schema, labels: &labels, variable: None, later };
        array
            .declare(key, &mut keys)
            .map_err(|cause| error!(Invalid, "the key does not fit the array: {cause}"))?;
        keys.write(&mut labels.attrs);
        Ok(labels)
    })
    .await
}

/// New cells for an array that exists. The other fields are as in [`Aim`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Addition {
    sent: Schema,
    sent_labels: Labels,
    /// See [`without_stored`].
    as_stored: Vec<[usize; 2]>,
    append_dim: Option<String>,
    /// The sides of a region that were given. The rest are found by their coordinates.
    indices: BTreeMap<String, [u64; 2]>,
    variable: Option<String>,
    assume_same: bool,
    key: Option<Key>,
    /// The grid mappings of the array's dataset, in case it has no record of its own.
    mappings: Vec<Coord>,
}

/// The array after an [`Addition`]. The fields are as in [`Edit`].
#[derive(Serialize)]
pub struct Fitted {
    schema: Schema,
    labels: Option<Labels>,
    written: Region,
}

impl Addition {
    /// Finds where the cells go in `base`, and gives the hash of that too.
    pub async fn fit(self, api: &Api, base: Version) -> Result<(Fitted, Digest)> {
        let Self {
            sent,
            mut sent_labels,
            as_stored,
            append_dim,
            indices,
            variable,
            assume_same,
            key,
            mappings,
        } = self;
        let stored = api.catalog().labels(&base.labels).await?;
        blocking(move || {
            for [sent, own] in as_stored {
                sent_labels.coords[sent].values = stored.coords[own].values.clone();
            }
            let mut own = present::labels(&base, &stored)?;
            let records = &records(&base, &stored)?;
            let recorded = records.get(Labels::SOURCE_VARIABLE).and_then(|it| it.as_str());
            let (mut later, sent_later) =
                (LaterMeanings::read(records), LaterMeanings::read(&sent_labels.attrs));
            later.note_variable(mapped_by(&mappings, &own.attrs), &Meaning::of_labels(None, &own));
            if let Some(name) = recorded {
                date_bounds(name, &mut own);
                date_bounds(name, &mut sent_labels);
            }
            // Cells that bear the array's own name are taken to be its variable, unless their title
            // says otherwise.
            let sent_name = variable.as_deref();
            let [due, sent_meaning] = [&own, &sent_labels].map(|it| Meaning::of(None, &it.attrs));
            let is_own = sent_name == Some(&base.name) && !sent_meaning.has_other_title(&due);
            let known = if is_own { sent_name } else { recorded };
            let has =
                Labelled { schema: &base.schema, labels: &own, variable: known, later: &later };
            let new = Labelled {
                schema: &sent,
                labels: &sent_labels,
                variable: sent_name,
                later: &sent_later,
            };
            let refuse = |what, cause| error!(Invalid, "cannot {what} {:?}: {cause}", base.name);
            if !assume_same {
                let what = if append_dim.is_some() { "append to" } else { "write to" };
                let (dim, indexed) = (append_dim.as_deref(), Vec::from_iter(indices.keys()));
                has.check_meaning(new, dim)
                    .and_then(|()| has.check_complete(new, dim, &indexed))
                    .map_err(|cause| refuse(what, cause))?;
            }
            let (mut later_now, mut keys) = (has.later_meanings(new), Keys::read(records));
            let (schema, mut labels, written) = match &append_dim {
                Some(dim) => {
                    // A series without labels needs `none`, so a remembered one asks for no repeat.
                    let may_repeat = key.is_some();
                    let key = key.or_else(|| keys.0.remove(dim));
                    let appended = has.append(new, dim, key, assume_same);
                    let Appended { schema, mut labels, written, key } =
                        appended.map_err(|cause| refuse("append to", cause))?;
                    if key.as_ref().is_none_or(|it| it.labels.is_empty()) {
                        let noted = later_now.note_files(&sent_later, dim, may_repeat);
                        noted.map_err(|cause| refuse("append to", cause))?;
                    }
                    keys.0.extend(key.map(|key| (dim.clone(), key)));
                    later_now.note_append(has, new, dim, &labels.coords);
                    let extended =
                        labels.coords.iter_mut().filter(|coord| coord.dims.contains(dim));
                    extended.for_each(|coord| halocline_core::drop_ranges(&mut coord.attrs));
                    record_variable(&mut labels, sent_name.filter(|_| assume_same).or(recorded));
                    (schema, Some(labels), written)
                }
                None => {
                    if let Some(key) = key {
                        has.declare(key, &mut keys).map_err(|cause| refuse("write to", cause))?;
                    }
                    let given = indices.into_iter().map(|(dim, [start, stop])| (dim, start..stop));
                    let written = has.region(new, &given.collect(), &keys);
                    let written = written.map_err(|cause| refuse("write to", cause))?;
                    if written == base.schema.region {
                        later_now.note_replacement(&sent_later);
                    }
                    // It shares the stored labels, unless their hidden records would be wrong.
                    let is_shared = later_now == later
                        && keys == Keys::read(records)
                        && *records == halocline_formats::records(&stored.attrs);
                    let mut labels = (!is_shared).then(|| own.clone());
                    if let Some(labels) = &mut labels {
                        record_variable(labels, recorded);
                    }
                    (base.schema.clone(), labels, written)
                }
            };
            if let Some(labels) = &mut labels {
                later_now.write(&mut labels.attrs);
                keys.write(&mut labels.attrs);
            }
            let fitted = Fitted { schema, labels, written };
            let hash = Digest::of_value(&fitted);
            Ok((fitted, hash))
        })
        .await
    }
}
