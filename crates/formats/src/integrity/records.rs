//! What a restored array needs, and other readers of an export must not see: what it remembers of
//! its sources, its keys, its grid, its coordinates' own names, and its attributes that name a variable
//! which is not exported.
//!
//! A Zarr export keeps the records in its manifest. A NetCDF export keeps them in a gap before its
//! first variable, which readers pass over and copies leave out. The gap holds them as JSON, then
//! the length of that as four little-endian bytes, and then [`MAGIC`].

use std::collections::BTreeMap;

use halocline_core::{Attrs, Keys, Labels};
use serde_json::Value;

use super::ExportedGrid;
use crate::cf::{self, DESCRIBERS};

const MAGIC: &[u8; 20] = b"halocline records 1\n";

/// The record of attributes such as `bounds`, by their coordinate's name. The array's have none.
const DANGLING: &str = "dangling";

/// The record of each renamed coordinate's own name, by the one that it has in the file.
const RENAMED: &str = "renamed";

/// In a NetCDF file of several arrays, the records of each by its name.
const MEMBERS: &str = "members";

/// The records among an array's attributes.
pub fn of(attrs: &Attrs) -> Attrs {
    let names = [Labels::SOURCE_VARIABLE, Labels::LATER_MEANINGS, Labels::KEYS].into_iter();
    names.filter_map(|name| Some((name.into(), attrs.get(name)?.clone()))).collect()
}

/// The records of an array with these attributes. What dangles is taken out of its `filed` labels.
/// The file has the `others` too.
pub fn for_export(attrs: &Attrs, filed: &mut Labels, others: &[String]) -> Attrs {
    let names: Vec<_> = filed.coords.iter().map(|coord| coord.name.clone()).collect();
    let is_there =
        |word: &str| names.iter().chain(others).any(|name| name == word.trim_end_matches(':'));
    let mut dangling = Attrs::new();
    for (owner, attrs) in owners(filed) {
        for name in DESCRIBERS {
            if cf::text(attrs, name).is_some_and(|words| !words.split_whitespace().all(is_there)) {
                dangling.entry(owner).or_insert(Value::Null)[name] =
                    attrs.shift_remove(name).into();
            }
        }
    }
    of(attrs).into_iter().chain([(DANGLING.into(), dangling.into())]).collect()
}

/// Notes the coordinates that an export has renamed. A dimension keeps its new name, so its key follows.
pub fn note_renames(records: &mut Attrs, renames: &BTreeMap<String, String>, dims: &[String]) {
    let follow =
        |name: String| renames.get(&name).filter(|_| dims.contains(&name)).cloned().unwrap_or(name);
    let keys = Keys::read(records).0.into_iter().map(|(dim, mut key)| {
        key.labels = key.labels.into_iter().map(follow).collect();
        (follow(dim), key)
    });
    Keys(keys.collect()).write(records);
    let coords = renames.iter().filter(|(own, _)| !dims.contains(own));
    let coords = Attrs::from_iter(coords.map(|(own, filed)| (filed.clone(), own.as_str().into())));
    if !coords.is_empty() {
        records.insert(RENAMED.into(), coords.into());
    }
}

/// Gives an export's labels back their records. It gives the name of the variable that the cells
/// first came from, if that is known.
pub fn restore(mut records: Attrs, labels: &mut Labels) -> Option<String> {
    for (owner, attrs) in owners(labels) {
        let own = records.get(DANGLING).and_then(|all| all[owner].as_object());
        attrs.extend(own.cloned().unwrap_or_default());
        cf::unshield(attrs);
    }
    for coord in &mut labels.coords {
        if let Some(own) = records.get(RENAMED).and_then(|all| all[&coord.name].as_str()) {
            coord.name = own.into();
        }
    }
    let name = records.shift_remove(Labels::SOURCE_VARIABLE);
    labels.attrs.extend(of(&records));
    labels.attrs.extend(records.remove_entry(ExportedGrid::KEY));
    Some(name?.as_str()?.to_owned())
}

fn owners(Labels { attrs, coords }: &mut Labels) -> impl Iterator<Item = (&str, &mut Attrs)> {
    coords.iter_mut().map(|coord| (coord.name.as_str(), &mut coord.attrs)).chain([("", attrs)])
}

/// The records of a NetCDF file that has these arrays.
pub fn joined(mut members: Vec<(String, Attrs)>) -> Attrs {
    if members.len() == 1 {
        return members.remove(0).1;
    }
    Attrs::from_iter([(MEMBERS.into(), Value::from_iter(members))])
}

/// One array's part of those.
pub fn of_member(joined: &Attrs, name: &str) -> Attrs {
    let Some(members) = joined.get(MEMBERS) else { return joined.clone() };
    members[name].as_object().cloned().unwrap_or_default()
}

/// The gap in a NetCDF file, which keeps the variables aligned.
pub fn encode(records: &Attrs) -> Vec<u8> {
    let mut json = serde_json::to_vec(records).expect("attributes are JSON");
    json.resize(json.len().next_multiple_of(4), b' ');
    [&json, &(json.len() as u32).to_le_bytes()[..], MAGIC].concat()
}

/// The records in all that comes before an export's first variable. Release 0.2.0 wrote none.
pub fn decode(front: &[u8]) -> Option<Attrs> {
    let (rest, len) = front.strip_suffix(MAGIC)?.split_last_chunk()?;
    serde_json::from_slice(&rest[rest.len().checked_sub(u32::from_le_bytes(*len) as usize)?..]).ok()
}
