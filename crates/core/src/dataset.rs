//! Datasets. The variable `sst` of the dataset `sea` is the ordinary array `sea.sst`.
//!
//! The array `sea` is the dataset's *record*. Its one dimension is labelled with the variables' names,
//! its attributes are the global ones, and its scalar coordinates are the scalar variables. Its cells
//! mean nothing.

use crate::{CoordValues, Error, Labels, Result, ensure, error};

/// The dimension of a record.
pub const VARIABLES: &str = "halocline:variables";

/// The name of a variable's array.
pub fn array_name(dataset: &str, variable: &str) -> String {
    format!("{dataset}.{variable}")
}

/// Whether an array with these dimensions is a record.
pub fn is_record(dims: &[String]) -> bool {
    dims == [VARIABLES]
}

/// The variables that a record's labels list. None if they are an ordinary array's.
pub fn variables(labels: &Labels) -> Option<&[String]> {
    match &labels.coords.iter().find(|it| it.name == VARIABLES)?.values {
        CoordValues::Text(names) => Some(names),
        CoordValues::Numbers(..) => None,
    }
}

/// Says that a dataset is not whole.
pub fn lacks(dataset: &str, variable: &str) -> Error {
    let array = array_name(dataset, variable);
    error!(
        NotFound,
        "there is no array named {array:?}, which the dataset {dataset} lists; restore or store it, \
         or use each other {dataset}.VARIABLE by itself"
    )
}

/// Refuses a record where cells are wanted.
pub fn check_has_cells(name: &str, dims: &[String]) -> Result<()> {
    ensure!(
        !is_record(dims),
        Invalid,
        "{name} is a dataset; name one of its variables, as in {name}.VARIABLE"
    );
    Ok(())
}
