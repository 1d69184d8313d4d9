//! Which variables some files have, for the import of a whole dataset.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
};

use halocline_core::{
    Attrs, CoordValues, DType, Digest, ErrorKind, Labels, Region, Result, ensure, error,
};
use serde::{Deserialize, Serialize};

use super::{
    coords, dataset,
    dataset::{Content, Dataset, Variable, child, is_within},
    roles, store,
    zarr::Scope,
};
use crate::{
    Question, Survey,
    cf::{self, Ranges},
    files::{Files, Pinned, about_file, fault},
    grid,
    integrity::Manifest,
};

/// The largest variable that is compared between files.
const COMPARED_BYTES: u64 = 256 << 20;
/// It is hashed in slabs of up to this many cells.
const SLAB_CELLS: u64 = 1 << 20;

/// What the first by name of some files holds.
#[derive(Default, Serialize)]
pub struct Contents {
    /// Those that become arrays. Bounds come first, since they are small and may be refused.
    pub variables: Vec<Listed>,
    /// The global attributes, and the scalar variables as coordinates.
    pub labels: Labels,
    /// The variables that can be neither, such as text, and those that differ from file to file.
    pub left_out: Vec<String>,
    /// The scalar variables that a valid range has masked.
    pub masked: Vec<String>,
    /// The scalar coordinates that belong to a file's own steps, and so to no fixed variable.
    pub varying: Vec<String>,
    /// The dimension along which the files follow one another, if they do.
    pub dim: Option<String>,
    /// The files.
    pub files: Vec<PathBuf>,
    /// The [state](Self::states) of each, from before it was read.
    pub states: Vec<String>,
}

/// A variable that becomes an array.
#[derive(Serialize)]
pub struct Listed {
    /// Its name in the files.
    pub name: String,
    /// Its dimensions in one file.
    pub dims: Vec<String>,
    /// The names of its coordinates.
    pub coords: Vec<String>,
    /// Whether it holds a coordinate's bounds.
    pub is_bounds: bool,
    /// The one file to read, if it does not lie along the dimension of the series.
    pub file: Option<PathBuf>,
}

/// What is asked of a dataset's files.
#[derive(Clone, Serialize, Deserialize)]
pub struct Wanted {
    /// Only these arrays, or if there are none, all.
    pub variables: Vec<String>,
    /// How each will be read.
    pub question: Question,
    /// For an append, the variables of the stored dataset.
    pub stored: Option<Vec<String>>,
}

impl Wanted {
    fn ranges(&self) -> Ranges {
        if self.question.no_valid_range { Ranges::Ignore } else { Ranges::Mask }
    }
}

impl Contents {
    /// Lists the variables of files whose [`states`](Self::states) have been taken.
    pub fn of(
        files: &Arc<dyn Files>,
        paths: Vec<PathBuf>,
        states: Vec<String>,
        wanted: &Wanted,
    ) -> Result<Self> {
        let first =
            paths.iter().min().ok_or_else(|| error!(Invalid, "name a file to import"))?.clone();
        let (mut contents, described) = open(files, &first, |dataset, group| {
            let described = Described::of(dataset, group);
            Ok((Self::list(dataset, group, wanted, &described)?, described))
        })?;
        (contents.files, contents.states) = (paths, states);
        contents.dim = contents.series_dim(files, &wanted.question)?;
        contents.leave_out_empty(&described, wanted);
        let Some(dim) = contents.dim.clone() else { return Ok(contents) };
        // If each file is one step, all but the bounds of its grid belong to that step.
        let is_stacked = !described.is_dim(&dim);
        for variable in &mut contents.variables {
            let is_along = match described.owner(&variable.name) {
                _ if !is_stacked => variable.dims.contains(&dim),
                owner => owner.is_none_or(|owner| *owner == dim),
            };
            variable.file = (!is_along).then(|| first.clone());
        }
        let (differing, all) = contents.compare(files, &described, wanted)?;
        for name in differing {
            ensure!(
                !wanted.variables.contains(&name),
                Invalid,
                "{name:?} cannot be joined: its cells or its units may differ from file to file"
            );
            contents.variables.retain(|it| it.name != name);
            contents.labels.coords.retain(|it| it.name != name);
            let is_label = described.scalar_coords.contains(&name);
            if is_label { &mut contents.varying } else { &mut contents.left_out }.push(name);
        }
        if is_stacked && !contents.varying.contains(&dim) {
            contents.varying.push(dim);
        }
        if wanted.variables.is_empty() {
            contents.left_out.extend(all.difference(&described.data).cloned());
        }
        Ok(contents)
    }

    /// The time of the largest variable, or if that lies along none, the only one that others have.
    fn series_dim(&self, files: &Arc<dyn Files>, question: &Question) -> Result<Option<String>> {
        let dim_of = |it: &Listed| {
            let question = Question { variable: Some(it.name.clone()), ..question.clone() };
            Survey::of(files, self.files.clone(), question).map(|it| it.question.dim)
        };
        let Some(largest) = self.variables.iter().max_by_key(|it| it.dims.len()) else {
            return Ok(None);
        };
        let own = dim_of(largest);
        let is_settled = match &own {
            Ok(dim) => dim.is_some() || self.files.len() == 1,
            Err(cause) => cause.kind != ErrorKind::Invalid,
        };
        if is_settled {
            return own;
        }
        let others = BTreeSet::from_iter(self.variables.iter().filter_map(|it| dim_of(it).ok()?));
        match &Vec::from_iter(others)[..] {
            [only] if own.is_ok() || !largest.dims.contains(only) => Ok(Some(only.clone())),
            _ => own,
        }
    }

    /// One file of a series may have no steps, but no array can be empty along another dimension.
    fn leave_out_empty(&mut self, described: &Described, wanted: &Wanted) {
        let is_empty = |it: &Listed| {
            it.dims
                .iter()
                .any(|dim| described.empty_dims.contains(dim) && Some(dim) != self.dim.as_ref())
        };
        if wanted.variables.is_empty() && !self.variables.iter().all(is_empty) {
            self.left_out
                .extend(self.variables.extract_if(.., |it| is_empty(it)).map(|it| it.name));
        }
    }

    /// What would be taken from the first file alone, but is not known to be the same in all. New
    /// bounds that are joined must have the same units. It gives every file's data variables too.
    fn compare(
        &self,
        files: &Arc<dyn Files>,
        described: &Described,
        wanted: &Wanted,
    ) -> Result<(Vec<String>, BTreeSet<String>)> {
        let (ranges, all) = (wanted.ranges(), self.variables.iter());
        let arrays = all.filter(|it| it.is_bounds && wanted.stored.is_none() || it.file.is_some());
        let arrays = arrays.map(|it| (it.name.clone(), it.file.is_some(), None));
        let is_kept = |name: &&String| {
            self.variables.iter().any(|it| it.file.is_some() && it.coords.contains(name))
        };
        let scalars = self.labels.coords.iter().map(|it| &it.name);
        let scalars = scalars.chain(described.scalar_coords.iter().filter(is_kept));
        let mut same = Vec::from_iter(arrays.chain(scalars.map(|it| (it.clone(), true, None))));
        let (mut differing, mut all) = (Vec::new(), BTreeSet::new());
        for path in self.files.iter().filter(|_| self.files.len() > 1) {
            open(files, path, |dataset, group| {
                all.extend(data_names(dataset, group));
                for (name, is_whole, first) in &mut same {
                    let found = fingerprint(dataset, &child(group, name), *is_whole, ranges)?;
                    if found.is_none() || *first.get_or_insert(found) != found {
                        differing.push(name.clone());
                    }
                }
                Ok(())
            })?;
            same.retain(|it| !differing.contains(&it.0));
        }
        Ok((differing, all))
    }

    fn list(dataset: &Dataset, group: &str, asked: &Wanted, described: &Described) -> Result<Self> {
        let wanted = &asked.variables;
        let matters = |path: &str| {
            wanted.is_empty() && is_within(path, group) || path == child(group, Manifest::KEY)
        };
        if let Some((_, cause)) = dataset.damaged.iter().find(|(path, _)| matters(path)) {
            return Err(cause.clone());
        }
        let all = || dataset.variables.iter().filter(|it| is_within(&it.path, group));
        let is_near = |it: &&Variable| it.group() == group && it.path != group;
        let coordinates = roles::coordinate_paths(dataset, |_| true);
        let is_array = |it: &&Variable| {
            let has_own_dims = BTreeSet::from_iter(&it.dims).len() == it.dims.len();
            matches!(it.content, Content::Numbers(_))
                && !it.dims.is_empty()
                && has_own_dims
                && is_near(it)
        };
        // Some writers call bounds coordinates, though no other variable has all their dimensions.
        let is_data = |it: &&Variable| {
            !coordinates.contains(&it.path) || described.owner(it.name()).is_some()
        };
        let mut arrays = Vec::from_iter(all().filter(is_array).filter(is_data));
        arrays.sort_by_key(|it| described.owner(it.name()).is_none());
        let names = Vec::from_iter(arrays.iter().map(|it| it.name()));
        ensure!(!names.is_empty(), Invalid, "it has no named arrays outside its inner groups");
        if let Some(name) = wanted.iter().find(|name| !names.contains(&name.as_str())) {
            let names = names.join(", ");
            return Err(error!(Invalid, "it has no array {name:?}; choose among {names}"));
        }

        let attrs = dataset.groups.get(group).map(global_attrs).unwrap_or_default();
        let mut contents = Self { labels: Labels { attrs, coords: Vec::new() }, ..Self::default() };
        for variable in all().filter(|it| !arrays.iter().any(|array| array.path == it.path)) {
            let has_all =
                |array: &&Variable| variable.dims.iter().all(|it| array.dims.contains(it));
            if coordinates.contains(&variable.path) && arrays.iter().any(has_all) {
                continue;
            }
            let is_scalar = variable.dims.is_empty() && is_near(&variable);
            match is_scalar.then(|| coords::read(dataset, variable, asked.ranges())) {
                Some(Ok((scalar, masked))) => {
                    // A grid mapping has only attributes, and its cell is seldom written.
                    let is_lost = masked > 0 && !scalar.attrs.contains_key("grid_mapping_name");
                    contents.masked.extend(is_lost.then(|| scalar.name.clone()));
                    contents.labels.coords.push(scalar);
                }
                Some(Err(cause)) if cause.kind != ErrorKind::Invalid => return Err(cause),
                _ => contents.left_out.extend(wanted.is_empty().then(|| variable.path.clone())),
            }
        }
        arrays.retain(|it| wanted.is_empty() || wanted.iter().any(|name| name == it.name()));
        let may_be_clock = |it: &Variable| {
            it.dims.len() == 1 && cf::is_time(&it.attrs) && described.owner(it.name()).is_none()
        };
        let mut clocks = BTreeSet::new();
        for &array in &arrays {
            let may_date = |it: &&Variable| may_be_clock(it) && array.dims.contains(&it.dims[0]);
            let may_have_clock = !may_be_clock(array) && arrays.iter().any(may_date);
            let coords = coordinate_names(dataset, array, may_have_clock)?;
            clocks.extend(coords.iter().filter(|_| may_have_clock).cloned());
            let (name, dims) = (array.name().into(), array.dims.clone());
            let is_bounds = described.owner(array.name()).is_some();
            contents.variables.push(Listed { name, dims, coords, is_bounds, file: None });
        }
        // Dates that other arrays have as their coordinate need no array of their own, unless they have one.
        clocks.retain(|it| !asked.stored.iter().flatten().any(|own| own == it));
        contents.variables.retain(|it| it.is_bounds || !clocks.contains(&it.name));
        Ok(contents)
    }
}

/// The coordinates that an array will have. Unlisted dates are found only by reading them.
fn coordinate_names(
    dataset: &Dataset,
    array: &Variable,
    may_have_clock: bool,
) -> Result<Vec<String>> {
    if may_have_clock && !array.shape.contains(&0) {
        let (labels, _) = coords::labels(dataset, array, Ranges::Ignore, None)?;
        return Ok(labels.coords.into_iter().map(|it| it.name).collect());
    }
    Ok(roles::coordinates(dataset, array)?.iter().map(|it| it.name().into()).collect())
}

/// A group's attributes, less the format's own. No cells are decoded by them, so marks stay.
fn global_attrs(attrs: &Attrs) -> Attrs {
    let (decoded, mut kept) = (cf::decoded_attrs(attrs), attrs.clone());
    let is_formal =
        |name: &str| name == "coordinates" || name.starts_with('_') && name != "_FillValue";
    kept.retain(|name, _| decoded.contains_key(name) || !is_formal(name));
    kept
}

/// Calls `look` with a file's variables, and the group that its path names.
pub(super) fn open<T>(
    files: &Arc<dyn Files>,
    path: &Path,
    look: impl FnOnce(&Dataset, &str) -> Result<T>,
) -> Result<T> {
    let found = store::find(&**files, path).map_err(|cause| fault(&cause));
    let looked = found.and_then(|(root, group)| {
        let watched = Pinned::new(files.clone(), None);
        watched.vouch(|| {
            let file = watched.open(&root).map_err(|cause| fault(&cause))?;
            file.iter().for_each(|file| file.flush());
            let is_file = file.is_some();
            let dataset = dataset(&watched, &root, file, Scope::Around(&group))?;
            look(&dataset, zipped_folder(&dataset).filter(|_| is_file).unwrap_or(&group))
        })
    });
    looked.map_err(about_file(path))
}

/// The outermost group that holds anything, if every variable is within it. `zip -r` puts it in a folder.
fn zipped_folder(dataset: &Dataset) -> Option<&String> {
    let holds_any = |(path, attrs): &(&String, &Attrs)| {
        !attrs.is_empty() || dataset.variables.iter().any(|it| it.group() == *path)
    };
    let (top, _) = dataset.groups.iter().filter(holds_any).min_by_key(|it| it.0.len())?;
    dataset.variables.iter().all(|it| is_within(&it.path, top)).then_some(top)
}

/// A hash of a variable's units, and if `is_whole` of its cells and their labels. None if it is absent
/// or too large.
fn fingerprint(
    dataset: &Dataset,
    path: &str,
    is_whole: bool,
    ranges: Ranges,
) -> Result<Option<Digest>> {
    let variable = dataset.variables.iter().find(|it| it.path == path);
    let fits = |it: &&Variable| !is_whole || grid::bytes(&it.shape, 8) <= COMPARED_BYTES;
    let Some(variable) = variable.filter(fits) else { return Ok(None) };
    let mut attrs = variable.attrs.clone();
    if let Some(owner) = roles::bounded(dataset, variable) {
        cf::inherit_units(&mut attrs, &owner.attrs);
    }
    let units = ["units", "calendar"].map(|name| cf::text(&attrs, name));
    let mut parts = Vec::new();
    if is_whole {
        let labels = roles::coordinates(dataset, variable)?;
        for part in labels.into_iter().filter(|it| !it.dims.is_empty()).chain([variable]) {
            let hash = |slab: Region| {
                let (read, _) = coords::read_box(dataset, part, &slab, ranges)?;
                Ok(Digest::of_value(&with_one_nan(read.values)))
            };
            let whole = Region::of_shape(&part.shape);
            let values: Vec<_> = match part.content != Content::Text && whole.cells() > SLAB_CELLS {
                true => {
                    let sides = grid::rows(&part.shape, 1, SLAB_CELLS);
                    grid::pieces(&whole, &sides).map(hash).collect::<Result<_>>()?
                }
                false => vec![hash(whole)?],
            };
            parts.push(Digest::of_value(&(part.name(), &part.dims, &part.shape, values)));
        }
    }
    parts.sort();
    Ok(Some(Digest::of_value(&(units, parts))))
}

/// Every NaN means the same, whatever its bits.
fn with_one_nan(values: CoordValues) -> CoordValues {
    fn mend<const N: usize>(bytes: &mut [u8], is_nan: fn([u8; N]) -> bool) {
        bytes
            .as_chunks_mut()
            .0
            .iter_mut()
            .filter(|it| is_nan(**it))
            .for_each(|it| it.fill(u8::MAX));
    }
    let CoordValues::Numbers(dtype, bytes) = values else { return values };
    let mut bytes = Vec::from(bytes);
    match dtype {
        DType::Float32 => mend(&mut bytes, |it| f32::from_le_bytes(it).is_nan()),
        DType::Float64 => mend(&mut bytes, |it| f64::from_le_bytes(it).is_nan()),
        _ => {}
    }
    CoordValues::Numbers(dtype, bytes.into())
}

/// The variables of a group that are no coordinates.
fn data_names(dataset: &Dataset, group: &str) -> BTreeSet<String> {
    let coordinates = roles::coordinate_paths(dataset, |_| true);
    let near = dataset.variables.iter().filter(|it| it.group() == group);
    near.filter(|it| !coordinates.contains(&it.path)).map(|it| it.name().into()).collect()
}

/// A file's dimensions, and the name of each variable of bounds with that of its coordinate.
struct Described {
    dims: Vec<String>,
    bounds: Vec<(String, String)>,
    empty_dims: Vec<String>,
    data: BTreeSet<String>,
    scalar_coords: Vec<String>,
}

impl Described {
    fn of(dataset: &Dataset, group: &str) -> Self {
        let all = || dataset.variables.iter();
        let pair =
            |it: &Variable| Some((it.name().into(), roles::bounded(dataset, it)?.name().into()));
        let (near, data) = (|| all().filter(|it| it.group() == group), data_names(dataset, group));
        let sides = near().flat_map(|it| it.dims.iter().zip(&it.shape));
        let scalars = near().filter(|it| it.dims.is_empty() && !data.contains(it.name()));
        Self {
            empty_dims: sides.filter(|it| *it.1 == 0).map(|it| it.0.clone()).collect(),
            scalar_coords: scalars.map(|it| it.name().into()).collect(),
            data,
            dims: all().flat_map(|it| it.dims.clone()).collect(),
            bounds: all().filter_map(pair).collect(),
        }
    }

    fn is_dim(&self, dim: &String) -> bool {
        self.dims.contains(dim)
    }

    fn owner(&self, name: &str) -> Option<&String> {
        self.bounds.iter().find(|it| it.0 == name).map(|it| &it.1)
    }
}
