//! What NetCDF files and Zarr stores have in common.

use std::collections::BTreeMap;

use halocline_core::{Attrs, DType, Error, Result, error};

use super::{
    finished::{Gaps, Search},
    stored::Stored,
};
use crate::cf::{Declared, Decoder, Ranges};

/// A file's variables, in all its groups.
pub struct Dataset {
    pub variables: Vec<Variable>,
    /// The attributes of each group, by its path.
    pub groups: BTreeMap<String, Attrs>,
    /// The arrays or groups of a store whose metadata cannot be read, and why.
    pub damaged: BTreeMap<String, Error>,
    pub file: Box<dyn File>,
}

/// The way to a variable's cells.
pub trait File {
    /// Opens a variable of [`Content::Numbers`] of this type.
    fn numbers(&self, variable: &Variable, dtype: DType) -> Result<Stored>;
    /// Whether cells that were never written hold NetCDF's default fills.
    fn has_default_fills(&self) -> bool;
    /// Whether a variable is stored as float16, which is read as float32.
    fn is_half(&self, variable: &Variable) -> bool;
    /// The [records](crate::integrity::records) of a variable, if it is the array of an export.
    fn records(&self, _: &Variable) -> Option<Attrs> {
        None
    }
    /// Whether a variable is of an export that has too little to be checked by.
    fn lacks_hashes(&self, _: &Variable) -> bool {
        false
    }
    /// What was never written of a variable of [`Content::Numbers`] of this type.
    fn gaps(&self, variable: &Variable, dtype: DType, search: Search) -> Result<Gaps>;
    /// Reads all of a variable of [`Content::Text`].
    fn text(&self, variable: &Variable) -> Result<Vec<String>>;
}

/// A variable as its file describes it.
pub struct Variable {
    /// Its groups and its name, joined by `/`. Empty for an array at a Zarr store's root.
    pub path: String,
    pub dims: Vec<String>,
    pub shape: Vec<u64>,
    pub content: Content,
    pub attrs: Attrs,
    /// The types of its numeric attributes, where the format records them.
    pub attr_types: BTreeMap<String, DType>,
    /// Whether its `_FillValue` is only a library's default, which real cells may equal.
    pub is_fill_presumed: bool,
    /// Whether the floats among its attributes were [cut to six digits](super::nczarr).
    pub has_rounded_attrs: bool,
    /// Why it cannot be told which of its cells are missing, and what to do. It ends with the remedy
    /// that `--no-valid-range` gives.
    pub doubt: Option<&'static str>,
    /// The paths of HDF5's scales on its axes, which may lie in any group.
    pub scales: Vec<String>,
}

/// What a variable's cells are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    Numbers(DType),
    Text,
    /// A type that cannot be imported, by its name.
    Other(String),
}

impl Variable {
    /// The path of its group.
    pub fn group(&self) -> &str {
        self.path.rsplit_once('/').map_or("", |(group, _)| group)
    }

    /// Whether it has a first dimension, and any cells.
    pub fn has_steps(&self) -> bool {
        !self.shape.is_empty() && !self.shape.contains(&0)
    }

    /// Its name in its group.
    pub fn name(&self) -> &str {
        self.path.rsplit_once('/').map_or(&self.path, |(_, name)| name)
    }
}

impl Dataset {
    /// How a variable's numbers are decoded. Refuses any other content.
    pub fn decoder(&self, variable: &Variable, ranges: Ranges) -> Result<Decoder> {
        let name = match &variable.content {
            Content::Numbers(dtype) => {
                let declared = Declared {
                    dtype: *dtype,
                    is_half: *dtype == DType::Float32 && self.file.is_half(variable),
                    has_default_fill: self.file.has_default_fills(),
                    is_fill_presumed: variable.is_fill_presumed,
                    attrs: &variable.attrs,
                    attr_types: &variable.attr_types,
                };
                return Decoder::new(declared, ranges);
            }
            Content::Text => "string",
            Content::Other(name) => name,
        };
        Err(error!(
            Invalid,
            "type {name} is not supported; convert it to float32, float64, an integer or bool"
        ))
    }
}

/// The path of something in a group.
pub fn child(group: &str, name: &str) -> String {
    format!("{group}/{name}").trim_matches('/').to_owned()
}

/// Whether `path` is `group`, or lies below it.
pub fn is_within(path: &str, group: &str) -> bool {
    group.is_empty()
        || path.strip_prefix(group).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}
