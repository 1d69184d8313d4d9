//! What dimensions and coordinates are called in a Zarr group or a NetCDF file.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{Attrs, Coord, Labels, Schema, check_name};

use super::collection::Beside;
use crate::cf::{portable, respell_cells, shield_missing_times, strip_encoding};
use crate::integrity::{ExportedGrid, records};

/// The array as a file describes it: with names that fit, no attribute that a reader would decode
/// the values by again, times that every reader takes alike, and a `coordinates` attribute.
/// The last is its [`records`].
pub fn filed(
    array: &str,
    schema: &Schema,
    labels: &Labels,
    beside: &Beside,
) -> (Schema, Labels, Attrs) {
    let renames = renames(array, schema, labels);
    let rename = |name: &String| renames.get(name).unwrap_or(name).clone();
    let coords = labels.coords.iter().map(|coord| Coord {
        name: rename(&coord.name),
        dims: coord.dims.iter().map(rename).collect(),
        values: coord.values.clone(),
        attrs: strip_encoding(&coord.attrs),
    });
    let mut filed = Labels {
        attrs: strip_encoding(&labels.attrs),
        coords: coords.map(portable).map(shield_missing_times).collect(),
    };
    respell_cells(&mut filed.attrs);
    let mut records = records::for_export(&labels.attrs, &mut filed, &beside.names);
    records::note_renames(&mut records, &renames, &schema.dims);
    records.extend([ExportedGrid::record(schema)]);
    let unindexed = filed.coords.iter().filter(|coord| !coord.dims.contains(&coord.name));
    let unindexed = unindexed.filter(|coord| !beside.scalars.contains(&coord.name));
    let unindexed: Vec<&str> = unindexed.map(|coord| &*coord.name).collect();
    if !unindexed.is_empty() {
        filed.attrs.insert("coordinates".into(), unindexed.join(" ").into());
    }
    (Schema { dims: schema.dims.iter().map(rename).collect(), ..schema.clone() }, filed, records)
}

/// New names for the dimensions and coordinates that cannot keep their own: those named as the
/// array is, and those that could not be a folder or a word of the `coordinates` attribute.
fn renames(array: &str, schema: &Schema, labels: &Labels) -> BTreeMap<String, String> {
    let coords = || labels.coords.iter().map(|coord| &coord.name);
    let names: BTreeSet<&String> = schema.dims.iter().chain(coords()).collect();
    let mut renames = BTreeMap::new();
    for &name in &names {
        let is_stored = coords().any(|coord| coord == name);
        let is_listed = !schema.dims.contains(name);
        let unfit = check_name(name).is_err() || is_listed && name.contains(char::is_whitespace);
        let mut new = match (name == array, is_stored && unfit) {
            (false, false) => continue,
            (true, _) => format!("{}_coord", plain(name)),
            (false, true) => plain(name),
        };
        while new == array || names.contains(&new) || renames.values().any(|other| *other == new) {
            new.push('_');
        }
        renames.insert(name.clone(), new);
    }
    renames
}

fn plain(name: &str) -> String {
    let kept = name.chars().take(48).map(|c| if c.is_alphanumeric() { c } else { '_' });
    match kept.collect::<String>().trim_start_matches('_') {
        "" => "coord".to_owned(),
        plain => plain.to_owned(),
    }
}
