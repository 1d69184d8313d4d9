//! The states of a dataset's files, which show that all its variables were read from the same ones.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use halocline_core::{Digest, Result, ensure, error};
use rayon::{ThreadPoolBuilder, prelude::*};

use super::{
    contents::{Contents, open},
    roles,
};
use crate::files::{Files, Stamp, about_file, changed, fault};

/// The files that are asked about at once, since each may cost a request to a bucket.
const AT_ONCE: usize = 16;

impl Contents {
    /// A hash of the state of each file. That of a store covers its coordinates and the `wanted` arrays.
    pub fn states(
        files: &Arc<dyn Files>,
        paths: &[PathBuf],
        wanted: &[String],
    ) -> Result<Vec<String>> {
        let pool = ThreadPoolBuilder::new().num_threads(paths.len().clamp(1, AT_ONCE)).build();
        let pool = pool.map_err(|cause| error!(Unavailable, "cannot start a thread: {cause}"))?;
        let stamps: Vec<_> =
            pool.install(|| paths.par_iter().map(|it| stamp(files, it)).collect::<Result<_>>())?;
        let state = |(path, stamp): (&PathBuf, Option<Stamp>)| {
            let stamps = match stamp {
                Some(stamp) => vec![(path.clone(), stamp)],
                None => stamps_in_store(files, path, wanted)?,
            };
            let named = stamps.iter().map(|(path, it)| (path.as_os_str().as_encoded_bytes(), it));
            Ok(format!("{:016x}", Digest::of_value(&Vec::from_iter(named)).number() as u64))
        };
        paths.iter().zip(stamps).map(state).collect()
    }

    /// Refuses a file that is not in the [state](Self::states) that is `due`.
    pub fn check_states(
        files: &Arc<dyn Files>,
        paths: &[PathBuf],
        wanted: &[String],
        due: &[String],
    ) -> Result<()> {
        ensure!(due.len() == paths.len(), Invalid, "give one state for each file");
        let states = Self::states(files, paths, wanted)?;
        let other = (0..paths.len()).find(|&nth| states[nth] != due[nth]);
        other.map_or(Ok(()), |nth| Err(about_file(&paths[nth])(fault(&changed()))))
    }
}

/// None if there is no file at the path.
fn stamp(files: &Arc<dyn Files>, path: &Path) -> Result<Option<Stamp>> {
    let file = files.open(path).map_err(|cause| about_file(path)(fault(&cause)))?;
    Ok(file.inspect(|file| file.flush()).map(|file| file.stamp()))
}

fn stamps_in_store(
    files: &Arc<dyn Files>,
    path: &Path,
    wanted: &[String],
) -> Result<Vec<(PathBuf, Stamp)>> {
    let folders = open(files, path, |dataset, group| {
        let coordinates = roles::coordinate_paths(dataset, |_| true);
        let is_wanted = |name| wanted.is_empty() || wanted.iter().any(|it| it == name);
        let used = dataset.variables.iter().filter(|it| {
            it.group() == group
                && (is_wanted(it.name()) || it.dims.is_empty() || coordinates.contains(&it.path))
        });
        Ok(Vec::from_iter(used.map(|it| path.join(it.name()))))
    })?;
    let mut stamps = Vec::new();
    for own in ["zarr.json", ".zattrs", ".zmetadata"].map(|it| path.join(it)) {
        stamps.extend(stamp(files, &own)?.map(|stamp| (own, stamp)));
    }
    for folder in folders {
        stamps.extend(files.walk(&folder).map_err(|cause| about_file(path)(fault(&cause)))?);
    }
    stamps.sort();
    Ok(stamps)
}
