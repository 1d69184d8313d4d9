//! Which variables some files have, for the import of a whole dataset.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use halocline_core::{Digest, ErrorKind, Labels, Result, ensure, error};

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
};

/// The largest variable that is compared between files, and so read whole.
const COMPARED_BYTES: u64 = 256 << 20;

/// What the first of some files holds.
#[derive(Default)]
pub struct Contents {
    /// Those that become arrays. Bounds come first, since they are small and may be refused.
    pub variables: Vec<Listed>,
    /// The global attributes, and the scalar variables as coordinates.
    pub labels: Labels,
    /// The variables that can be neither, such as text, and those that differ from file to file.
    pub left_out: Vec<String>,
    /// The dimension along which the files follow one another, if they do.
    pub dim: Option<String>,
}

/// A variable that becomes an array.
pub struct Listed {
    /// Its name in the files.
    pub name: String,
    /// Its dimensions in one file.
    pub dims: Vec<String>,
    /// Whether it holds a coordinate's bounds.
    pub is_bounds: bool,
    /// The one file to read, if it does not lie along the dimension of the series.
    pub file: Option<PathBuf>,
}

/// What is asked of a dataset's files.
pub struct Wanted {
    /// Only these arrays, or if there are none, all.
    pub variables: Vec<String>,
    /// How each will be read.
    pub question: Question,
}

impl Contents {
    /// Lists the variables of the first path.
    pub fn of(files: &Arc<dyn Files>, paths: Vec<PathBuf>, wanted: Wanted) -> Result<Self> {
        let Wanted { variables, mut question } = wanted;
        let first = paths.first().ok_or_else(|| error!(Invalid, "name a file to import"))?.clone();
        let (mut contents, described) = open(files, &first, |dataset, group| {
            let described = Described::of(dataset);
            Ok((Self::list(dataset, group, &variables, &described)?, described))
        })?;
        let largest = contents.variables.iter().max_by_key(|it| it.dims.len());
        question.variable = largest.map(|it| it.name.clone());
        contents.dim = Survey::of(files, paths.clone(), question)?.question.dim;
        let Some(dim) = &contents.dim else { return Ok(contents) };
        // If each file is one step, all but the bounds of its grid belong to that step.
        let is_stacked = !described.is_dim(dim);
        for variable in &mut contents.variables {
            let is_along = match described.owner(&variable.name) {
                _ if !is_stacked => variable.dims.contains(dim),
                owner => owner.is_none_or(|owner| owner == dim),
            };
            variable.file = (!is_along).then(|| first.clone());
        }
        for name in contents.differing(files, &paths)? {
            ensure!(
                !variables.contains(&name),
                Invalid,
                "{name:?} cannot be joined: its cells or its units may differ from file to file"
            );
            contents.variables.retain(|it| it.name != name);
            contents.labels.coords.retain(|it| it.name != name);
            contents.left_out.push(name);
        }
        Ok(contents)
    }

    /// What would be taken from the first file alone, but is not known to be the same in all. Bounds
    /// that are joined must have the same units.
    fn differing(&self, files: &Arc<dyn Files>, paths: &[PathBuf]) -> Result<Vec<String>> {
        let arrays = self.variables.iter().filter(|it| it.is_bounds || it.file.is_some());
        let arrays = arrays.map(|it| (it.name.clone(), it.file.is_some(), None));
        let scalars = self.labels.coords.iter().map(|it| (it.name.clone(), true, None));
        let (mut same, mut differing) = (Vec::from_iter(arrays.chain(scalars)), Vec::new());
        for path in paths.iter().filter(|_| paths.len() > 1) {
            if same.is_empty() {
                break;
            }
            open(files, path, |dataset, group| {
                for (name, is_whole, first) in &mut same {
                    let found = fingerprint(dataset, &child(group, name), *is_whole)?;
                    if found.is_none() || *first.get_or_insert(found) != found {
                        differing.push(name.clone());
                    }
                }
                Ok(())
            })?;
            same.retain(|it| !differing.contains(&it.0));
        }
        Ok(differing)
    }

    fn list(
        dataset: &Dataset,
        group: &str,
        wanted: &[String],
        described: &Described,
    ) -> Result<Self> {
        let mut damaged = dataset.damaged.iter().filter(|(path, _)| is_within(path, group));
        if let Some((_, cause)) = damaged.next().filter(|_| wanted.is_empty()) {
            return Err(cause.clone());
        }
        let all = || dataset.variables.iter().filter(|it| is_within(&it.path, group));
        let is_near = |it: &&Variable| it.group() == group && it.path != group;
        let coordinates = roles::coordinate_paths(dataset, |_| true);
        let is_array = |it: &&Variable| {
            matches!(it.content, Content::Numbers(_)) && !it.dims.is_empty() && is_near(it)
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

        let attrs = dataset.groups.get(group).map(cf::decoded_attrs).unwrap_or_default();
        let mut contents = Self { labels: Labels { attrs, coords: Vec::new() }, ..Self::default() };
        for variable in all().filter(|it| !arrays.iter().any(|array| array.path == it.path)) {
            let has_all =
                |array: &&Variable| variable.dims.iter().all(|it| array.dims.contains(it));
            if coordinates.contains(&variable.path) && arrays.iter().any(has_all) {
                continue;
            }
            let is_scalar = variable.dims.is_empty() && is_near(&variable);
            match is_scalar.then(|| coords::read(dataset, variable, Ranges::Mask)) {
                Some(Ok((scalar, _))) => contents.labels.coords.push(scalar),
                Some(Err(cause)) if cause.kind != ErrorKind::Invalid => return Err(cause),
                _ => contents.left_out.extend(wanted.is_empty().then(|| variable.path.clone())),
            }
        }
        arrays.retain(|it| wanted.is_empty() || wanted.iter().any(|name| name == it.name()));
        let listed = |it: &Variable| Listed {
            name: it.name().into(),
            dims: it.dims.clone(),
            is_bounds: described.owner(it.name()).is_some(),
            file: None,
        };
        contents.variables = arrays.into_iter().map(listed).collect();
        Ok(contents)
    }
}

/// Calls `look` with a file's variables, and the group that its path names.
fn open<T>(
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
            look(&dataset(&watched, &root, file, Scope::Around(&group))?, &group)
        })
    });
    looked.map_err(about_file(path))
}

/// A hash of a variable's units, and if `is_whole` of its cells. None if it is absent or too large.
fn fingerprint(dataset: &Dataset, path: &str, is_whole: bool) -> Result<Option<Digest>> {
    let variable = dataset.variables.iter().find(|it| it.path == path);
    let fits = |it: &&Variable| !is_whole || grid::bytes(&it.shape, 8) <= COMPARED_BYTES;
    let Some(variable) = variable.filter(fits) else { return Ok(None) };
    let owner = roles::bounded(dataset, variable).unwrap_or(variable);
    let units = ["units", "calendar"]
        .map(|name| cf::text(&variable.attrs, name).or_else(|| cf::text(&owner.attrs, name)));
    let cells = is_whole.then(|| coords::read(dataset, variable, Ranges::Mask)).transpose()?;
    Ok(Some(Digest::of_value(&(units, cells.map(|it| it.0.values)))))
}

/// A file's dimensions, and the name of each variable of bounds with that of its coordinate.
struct Described {
    dims: Vec<String>,
    bounds: Vec<(String, String)>,
}

impl Described {
    fn of(dataset: &Dataset) -> Self {
        let all = || dataset.variables.iter();
        let pair =
            |it: &Variable| Some((it.name().into(), roles::bounded(dataset, it)?.name().into()));
        Self {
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
