//! Refuses a variable whose writer may not have finished, or whose export cannot be checked.
//!
//! Sound stores leave chunks out, over land for one, so absent chunks are only counted. A last step
//! that was never written looks the same as one that is wholly missing, so the user must say which.

use std::path::PathBuf;

use halocline_core::{Result, ensure, error};

use super::dataset::{Content, Dataset, Variable};
use crate::files::Stamp;

/// What the user has said of some files, which they cannot show themselves.
#[derive(Clone, Copy)]
pub struct Waivers {
    /// Steps that were never written are meant to be missing.
    pub unwritten: bool,
    /// An export that has no hashes is all of one export.
    pub unverified: bool,
}

/// What a search for a variable's [`Gaps`] has to go on.
#[derive(Clone, Copy)]
pub struct Search<'a> {
    /// The files in the variable's folder, if it has one.
    pub files: &'a [(PathBuf, Stamp)],
    /// How many pieces of an index it may read only to count chunks. It starts from the last.
    pub reads: u64,
}

impl Search<'_> {
    /// One thread reads them in turn before the import starts, and in a bucket each is a round trip.
    pub fn reads(is_remote: bool) -> u64 {
        if is_remote { 4 } else { 4096 }
    }
}

/// What a file shows to be unwritten in one variable.
#[derive(Default)]
pub struct Gaps {
    /// The chunks that were found not to be stored.
    pub absent_chunks: u64,
    /// Whether nothing was written at the last index of its first dimension.
    pub lacks_end: bool,
    /// Anything else that a writer leaves only until it has finished, in words.
    pub trace: Option<String>,
}

/// Checks the variable that is imported, and gives the number of its absent chunks.
pub fn check_cells(
    dataset: &Dataset,
    variable: &Variable,
    search: Search,
    waivers: Waivers,
) -> Result<u64> {
    let gaps = gaps(dataset, variable, search, waivers)?;
    waivers.judge(gaps.trace.or_else(|| gaps.lacks_end.then(|| unwritten_end(variable))))?;
    Ok(gaps.absent_chunks)
}

/// Checks one of that variable's coordinates.
pub fn check_coordinate(
    dataset: &Dataset,
    coord: &Variable,
    search: Search,
    waivers: Waivers,
) -> Result<()> {
    let gaps = gaps(dataset, coord, search, waivers)?;
    waivers.judge(gaps.trace)?;
    // Zarr stores no chunk for labels that equal its fill value, as a first time of 0 does. Only a
    // dimension's own labels are known to differ from each other.
    let (Content::Numbers(dtype), &[len @ (2..)]) = (&coord.content, &coord.shape[..]) else {
        return Ok(());
    };
    if coord.dims != [coord.name()] || !gaps.lacks_end && gaps.absent_chunks == 0 {
        return Ok(());
    }
    waivers.judge(gaps.lacks_end.then(|| unwritten_end(coord)))?;
    let side = dataset.file.numbers(coord, *dtype)?.chunks().map_or(len, |sides| sides[0]);
    let absent = gaps.absent_chunks.saturating_mul(side);
    waivers.judge((absent > 1).then(|| format!("nothing is stored for {absent} of its labels")))
}

fn gaps(dataset: &Dataset, variable: &Variable, search: Search, waivers: Waivers) -> Result<Gaps> {
    ensure!(
        waivers.unverified || !dataset.file.lacks_hashes(variable),
        Invalid,
        "it is from an export that has no hashes, as those of release 0.2.0 have none, so files of \
         another export would go unnoticed in it; restore it with --unverified (unverified=True in \
         Python), check the array, and export it again"
    );
    match variable.content {
        // An export's own checksums show whether it is whole.
        Content::Numbers(dtype) if dataset.file.records(variable).is_none() => {
            dataset.file.gaps(variable, dtype, search)
        }
        _ => Ok(Gaps::default()),
    }
}

fn unwritten_end(Variable { dims, shape, .. }: &Variable) -> String {
    format!("nothing was written at index {} of {:?}, which is the last", shape[0] - 1, dims[0])
}

impl Waivers {
    /// Refuses a variable that has a `sign` of being unfinished, unless that is waived.
    fn judge(self, sign: Option<String>) -> Result<()> {
        let Some(sign) = sign.filter(|_| !self.unwritten) else { return Ok(()) };
        Err(error!(
            Invalid,
            "{sign}, so its writer may not have finished; import again once it is whole, or take \
             it as it stands with --allow-unwritten (allow_unwritten=True in Python)"
        ))
    }
}
