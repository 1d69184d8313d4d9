//! The arrays that one export holds.

use std::collections::BTreeMap;

use halocline_core::{Attrs, Coord, Labels, Result, Schema, check_name, ensure};

/// One array, under its name in a file.
pub struct Member {
    /// The variable's name.
    pub name: String,
    /// Its cells.
    pub schema: Schema,
    /// Its coordinates and attributes.
    pub labels: Labels,
}

/// What a file has besides some array and its coordinates.
#[derive(Default)]
pub struct Beside {
    /// The name of every variable.
    pub names: Vec<String>,
    /// The scalars that are written as coordinates are, but belong to no array.
    pub scalars: Vec<String>,
}

/// Arrays that agree on their dimensions and coordinates, and the attributes of the whole.
pub struct Collection {
    pub(super) members: Vec<Member>,
    pub(super) attrs: Attrs,
    pub(super) beside: Beside,
}

impl Collection {
    /// One array by itself.
    pub fn one(name: &str, schema: &Schema, labels: &Labels) -> Self {
        let member = Member { name: name.into(), schema: schema.clone(), labels: labels.clone() };
        Self { members: vec![member], attrs: Attrs::new(), beside: Beside::default() }
    }

    /// A dataset, whose `own` labels are its global attributes and its scalar variables.
    pub fn dataset(mut members: Vec<Member>, own: Labels) -> Result<Self> {
        ensure!(!members.is_empty(), Invalid, "the dataset has no array to export");
        let (lengths, coords) = (lengths(&members)?, shared_coords(&mut members)?);
        let scalars = Vec::from_iter(own.coords.iter().map(|it| it.name.clone()));
        let mut names = Vec::from_iter(coords.keys().cloned());
        for name in members.iter().map(|it| &it.name).chain(&scalars) {
            check_name(name)?;
            ensure!(
                !names.contains(name) && !lengths.contains_key(name),
                Invalid,
                "the variable {name:?} has the name of a coordinate, a dimension or another variable"
            );
            names.push(name.clone());
        }
        for Member { schema, labels, .. } in &mut members {
            // The file has each coordinate once, and a dimension's own is every variable's.
            let is_own = |name: &String| {
                schema.dims.contains(name) && coords[name].dims == [&**name]
                    || labels.coords.iter().any(|it| it.name == *name)
            };
            labels.coords = coords.values().filter(|it| is_own(&it.name)).cloned().collect();
        }
        members[0].labels.coords.extend(own.coords);
        Ok(Self { members, attrs: own.attrs, beside: Beside { names, scalars } })
    }
}

fn lengths(members: &[Member]) -> Result<BTreeMap<String, u64>> {
    let mut all = BTreeMap::new();
    for Member { name, schema, .. } in members {
        for (dim, len) in schema.dims.iter().zip(schema.region.shape()) {
            let due = *all.entry(dim.clone()).or_insert(len);
            ensure!(
                len == due,
                Invalid,
                "dimension {dim:?} has length {len} in {name:?}, and {due} in an earlier variable"
            );
        }
    }
    Ok(all)
}

/// Each coordinate by name. A scalar is dropped if other members have more of it.
fn shared_coords(members: &mut [Member]) -> Result<BTreeMap<String, Coord>> {
    let coords = members.iter().flat_map(|it| &it.labels.coords);
    let mut wide =
        Vec::from_iter(coords.filter(|it| !it.dims.is_empty()).map(|it| it.name.clone()));
    wide.extend(members.iter().flat_map(|it| it.schema.dims.clone()));
    let mut all = BTreeMap::new();
    for Member { name, labels, .. } in members {
        labels.coords.retain(|it| !it.dims.is_empty() || !wide.contains(&it.name));
        for coord in &labels.coords {
            let due = all.entry(coord.name.clone()).or_insert_with(|| coord.clone());
            if let Some(way) = coord.attrs.get("positive") {
                due.attrs.entry("positive").or_insert_with(|| way.clone());
            }
            let [own_way, due_way] = [coord, &*due]
                .map(|it| crate::cf::text(&it.attrs, "positive").map(str::to_lowercase));
            let means_same = |attr: &&str| due.attrs.get(*attr) == coord.attrs.get(*attr);
            let has_same_times = || {
                crate::counts_time(due)
                    && matches!((crate::positions(due, due), crate::positions(coord, due)), (Ok(a), Ok(b)) if a == b)
            };
            ensure!(
                due.dims == coord.dims
                    && (own_way.is_none() || own_way == due_way)
                    && (due.values == coord.values && ["units", "calendar"].iter().all(means_same)
                        || has_same_times()),
                Invalid,
                "the coordinate {:?} of {name:?} is not that of an earlier variable; select the \
                 same labels from all, or drop it",
                coord.name
            );
        }
    }
    Ok(all)
}
