//! Which variables are data, and which are coordinates.

use std::{collections::BTreeSet, slice};

use halocline_core::{Attrs, Result, ensure, error};
use serde_json::Value;

use super::dataset::{Content, Dataset, Variable, child, is_within};
use crate::cf::{self, DESCRIBERS};

/// The variable under `folder` that is `wanted`, or else the only data variable there.
pub fn choose<'a>(
    dataset: &'a Dataset,
    folder: &str,
    wanted: Option<&str>,
) -> Result<&'a Variable> {
    let all: Vec<_> = dataset.variables.iter().filter(|v| is_within(&v.path, folder)).collect();
    let coords = coordinate_paths(dataset, |_| true);
    let describers = dataset.variables.iter().flat_map(|variable| {
        DESCRIBERS.iter().flat_map(|attr| named(variable.group(), &variable.attrs, attr))
    });
    let describers: BTreeSet<_> = describers.collect();
    let is_data = |v: &&Variable| {
        let describes = coords.contains(&v.path) || describers.contains(&v.path);
        let is_array = !v.shape.is_empty() || dataset.file.records(v).is_some();
        !describes && is_array && v.content != Content::Text
    };
    let data: Vec<_> = all.iter().copied().filter(is_data).collect();
    let choices = if data.is_empty() { &all } else { &data };
    // What cannot be read matters only if it may be what is wanted.
    let may_be_wanted = |path: &str| match wanted {
        Some(wanted) if !all.is_empty() => is_within(&child(folder, wanted), path),
        _ => is_within(path, folder) || is_within(folder, path),
    };
    if let Some((_, cause)) = dataset.damaged.iter().find(|(path, _)| may_be_wanted(path)) {
        let hint = format!("; choose another variable with --variable: {}", list(choices));
        let hint = if wanted.is_none() && !all.is_empty() { &hint } else { "" };
        return Err(cause.clone().reworded(|it| format!("{it}{hint}")));
    }
    ensure!(!all.is_empty(), Invalid, "it holds no variables");

    let Some(wanted) = wanted.map(|wanted| wanted.trim_matches('/')) else {
        let [only] = choices[..] else {
            return Err(error!(
                Invalid,
                "import it whole with --dataset, or choose one of its variables with --variable: {}",
                list(choices)
            ));
        };
        return Ok(only);
    };
    // An array at a store's root has no name for the user to get wrong.
    if let Some(exact) = all.iter().find(|v| v.path == child(folder, wanted) || v.path.is_empty()) {
        return Ok(exact);
    }
    let ending = format!("/{wanted}");
    let nested: Vec<_> =
        all.iter().copied().filter(|v| format!("/{}", v.path).ends_with(&ending)).collect();
    match nested[..] {
        [only] => Ok(only),
        [] => {
            Err(error!(Invalid, "it has no variable {wanted:?}; choose one of {}", list(choices)))
        }
        _ => {
            Err(error!(Invalid, "several groups have {wanted:?}; choose one of {}", list(&nested)))
        }
    }
}

/// The coordinates that lie along a variable's dimensions, from its group and those above it.
pub fn coordinates<'a>(dataset: &'a Dataset, of: &Variable) -> Result<Vec<&'a Variable>> {
    // An export is whole by itself, even if it lies inside another store.
    let is_export = dataset.file.records(of).is_some();
    let is_seen =
        |group: &str| if is_export { group == of.group() } else { is_within(of.group(), group) };
    let paths = coordinate_paths(dataset, is_seen);
    // What it names itself may lie in any group.
    let existing = existing(dataset);
    let is_apart = |path: &&String| path.rsplit_once('/').is_some_and(|(group, _)| !is_seen(group));
    let mut own = BTreeSet::from_iter(of.scales.iter().filter(is_apart).cloned());
    own.extend(listed(&existing, of.group(), &of.attrs).filter(|_| !is_export));
    // A level or a place that only the variables of another group name is theirs alone.
    let near = listed_by(dataset, is_seen, |group| group == of.group());
    let is_foreign =
        |v: &Variable| v.dims.is_empty() && !cf::is_time(&v.attrs) && !near.contains(&v.path);
    let is_needed = |path: &str| {
        let (group, name) = path.rsplit_once('/').unwrap_or(("", path));
        own.contains(path)
            || is_seen(group) && (paths.contains(path) || of.dims.iter().any(|it| it == name))
    };
    if let Some((_, cause)) = dataset.damaged.iter().find(|(path, _)| is_needed(path)) {
        return Err(cause.clone());
    }
    let visible = |v: &&Variable| {
        own.contains(&v.path) || paths.contains(&v.path) && is_seen(v.group()) && !is_foreign(v)
    };
    let mut candidates: Vec<_> = dataset.variables.iter().filter(visible).collect();
    candidates.sort_by_key(|v| (!own.contains(&v.path), std::cmp::Reverse(v.group().len())));
    let mut coords: Vec<&Variable> = Vec::new();
    for coord in candidates {
        let length = |dim| Some(of.shape[of.dims.iter().position(|own| own == dim)?]);
        let Some(shape) = coord.dims.iter().map(length).collect::<Option<Vec<_>>>() else {
            continue;
        };
        let fits = shape == coord.shape;
        ensure!(
            fits || coord.group() != of.group(),
            Invalid,
            "coordinate {:?} has shape {:?}, and should have {shape:?}",
            coord.name(),
            coord.shape
        );
        if fits && coords.iter().all(|nearer| nearer.name() != coord.name()) {
            coords.push(coord);
        }
    }
    Ok(coords)
}

/// The coordinate whose bounds a variable holds, if it holds any.
pub fn bounded<'a>(dataset: &'a Dataset, bounds: &Variable) -> Option<&'a Variable> {
    dataset.variables.iter().find(|coord| {
        let named = |attr| named(coord.group(), &coord.attrs, attr);
        named("bounds").chain(named("climatology")).any(|path| path == bounds.path)
    })
}

/// The grid mappings that a variable names.
pub fn mappings<'a>(dataset: &'a Dataset, of: &Variable) -> Result<Vec<&'a Variable>> {
    let (existing, words) = (existing(dataset), cf::text(&of.attrs, "grid_mapping"));
    let words = words.unwrap_or_default().split([' ', ':']).filter(|word| !word.is_empty());
    let paths = BTreeSet::from_iter(words.filter_map(|word| resolve(&existing, of.group(), word)));
    match paths.iter().find_map(|path| dataset.damaged.get(path)) {
        Some(cause) => Err(cause.clone()),
        None => Ok(dataset.variables.iter().filter(|it| paths.contains(&it.path)).collect()),
    }
}

/// As in xarray, what any variable of a group calls a coordinate is one for all of them. Only the
/// groups that are `heard` count.
pub fn coordinate_paths(dataset: &Dataset, heard: impl Fn(&str) -> bool) -> BTreeSet<String> {
    let indexes = dataset.variables.iter().filter(|v| v.dims.iter().any(|dim| dim == v.name()));
    let near = dataset.variables.iter().filter(|v| heard(v.group()));
    let scales = near.flat_map(|v| v.scales.iter().cloned());
    let listed = listed_by(dataset, &heard, &heard).into_iter();
    listed.chain(scales).chain(indexes.map(|v| v.path.clone())).collect()
}

/// The coordinates that some groups list, and those that the variables of some groups do.
fn listed_by(
    dataset: &Dataset,
    groups: impl Fn(&str) -> bool,
    variables_of: impl Fn(&str) -> bool,
) -> BTreeSet<String> {
    let owners = dataset.groups.iter().map(|(path, attrs)| (path.as_str(), attrs));
    let variables = dataset.variables.iter().map(|v| (v.group(), &v.attrs));
    let owners = owners.filter(|it| groups(it.0)).chain(variables.filter(|it| variables_of(it.0)));
    let existing = existing(dataset);
    owners.flat_map(|(group, attrs)| listed(&existing, group, attrs)).collect()
}

/// The path of every variable, whether or not it can be read.
fn existing(dataset: &Dataset) -> BTreeSet<&String> {
    dataset.variables.iter().map(|v| &v.path).chain(dataset.damaged.keys()).collect()
}

/// The paths in a `coordinates` attribute. Some writers make it a list, or put commas in it.
fn listed(
    existing: &BTreeSet<&String>,
    group: &str,
    attrs: &Attrs,
) -> impl Iterator<Item = String> {
    let value = attrs.get("coordinates").unwrap_or(&Value::Null);
    let texts = value.as_array().map_or(slice::from_ref(value), Vec::as_slice);
    let words = texts.iter().filter_map(Value::as_str).flat_map(str::split_whitespace);
    words.flat_map(move |word| match resolve(existing, group, word) {
        Some(path) => vec![path],
        None => (word.split(',').filter(|name| !name.is_empty()))
            .map(|name| resolve(existing, group, name).unwrap_or_else(|| child(group, name)))
            .collect(),
    })
}

/// The variable that a word means in a group. As CF has it, that is a path from the root or from
/// the group, or else a name in the nearest group above that has it.
fn resolve(existing: &BTreeSet<&String>, group: &str, word: &str) -> Option<String> {
    let start = if word.starts_with('/') { "" } else { group };
    let mut names = Vec::new();
    for name in start.split('/').chain(word.split('/')) {
        match name {
            "" | "." => {}
            ".." => drop(names.pop()?),
            name => names.push(name),
        }
    }
    while !existing.contains(&names.join("/")) {
        names.remove(names.len().checked_sub(2).filter(|_| !word.contains('/'))?);
    }
    Some(names.join("/"))
}

/// The paths that an attribute lists.
fn named<'a>(
    group: &'a str,
    attrs: &'a Attrs,
    attr: &str,
) -> impl Iterator<Item = String> + use<'a> {
    let words = cf::text(attrs, attr).unwrap_or_default().split_whitespace();
    // In `grid_mapping`, a colon ends the name of each mapping.
    let ends_in_colon = attr == "grid_mapping";
    words.map(move |word| {
        child(group, if ends_in_colon { word.trim_end_matches(':') } else { word })
    })
}

fn list(variables: &[&Variable]) -> String {
    variables.iter().map(|v| v.path.as_str()).collect::<Vec<_>>().join(", ")
}
