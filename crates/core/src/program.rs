//! What a job runs: stages, each one pass over the bricks.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{DType, Digest, Error, Formula, Region, Schema, Stored, error};

/// A job's stages. Each may read those before it, and the last is committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Program {
    /// At least one.
    pub stages: Vec<Stage>,
    /// The array that the last stage makes.
    pub output: Schema,
}

/// One operation over one region.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stage {
    /// What it computes.
    pub op: Op,
    /// The type that it writes.
    pub dtype: DType,
    /// The cells that it writes.
    pub output: Region,
}

/// A stage's operation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    /// Cells that a client sends.
    Upload,
    /// Cells that the nodes read from files.
    Import {
        /// The hashes of the pieces in which the catalog keeps the list of files.
        plan: Vec<Digest>,
    },
    /// Synthetic sea temperatures.
    Generate {
        /// The same seed, field and shape give the same cells.
        seed: u64,
        /// The axis that seasons follow.
        time_axis: usize,
        /// The kind of data.
        #[serde(default)]
        field: Field,
    },
    /// The job's base version, with the cells of the stage before laid over it or beside it.
    Patch {
        /// Where those cells are.
        written: Region,
    },
    /// Cells that are computed from stored ones.
    Formula(Formula),
    /// Bricks that the nodes read from a backup.
    Revive {
        /// Where the backup is.
        url: String,
        /// The hash of the record there that lists the version's shards.
        shards: Digest,
    },
}

impl From<Formula> for Stage {
    fn from(formula: Formula) -> Self {
        let (dtype, output) = (formula.root().dtype, formula.root().wanted.clone());
        Self { op: Op::Formula(formula), dtype, output }
    }
}

impl Stage {
    /// Its formula, if it has one.
    pub fn formula(&self) -> Option<&Formula> {
        match &self.op {
            Op::Formula(formula) => Some(formula),
            _ => None,
        }
    }

    /// The smallest box of its grid that holds all of its work.
    pub fn extent(&self) -> Region {
        self.formula().map_or_else(|| self.output.clone(), Formula::extent)
    }
}

impl Program {
    /// The stage of an [edit](Self::edit) that makes the new cells, which its patch then reads.
    pub const NEW_CELLS: Stored = Stored::Stage(0);

    /// The smallest box of a source that holds all the cells that are read, and all work on its grid.
    pub fn reads(&self, source: usize) -> Option<Region> {
        let boxes = self.stages.iter().filter_map(Stage::formula).flat_map(|formula| {
            let taken = formula.taken_of(Stored::Source(source));
            let is_on_grid = formula.grid == source && formula.layout.is_none();
            taken.chain(is_on_grid.then(|| formula.extent()))
        });
        boxes.reduce(|all, cells| all.hull(&cells))
    }

    /// The one-stage program that makes a new array from no source.
    pub fn create(op: Op, output: Schema) -> Self {
        let stage = Stage { op, dtype: output.dtype, output: output.region.clone() };
        Self { stages: vec![stage], output }
    }

    /// The program that makes `written` from no source, and patches an array with it.
    pub fn edit(op: Op, written: Region, output: Schema) -> Self {
        let cells = Self::create(op, Schema { region: written.clone(), ..output.clone() });
        let mut program = Self::create(Op::Patch { written }, output);
        program.stages.splice(..0, cells.stages);
        program
    }
}

/// A kind of synthetic sea temperatures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Field {
    /// In kelvin, with the same land at every depth, and gaps at random.
    #[default]
    Simple,
    /// In Celsius, with a sea floor and ice that moves. It compresses about as real fields do.
    Ocean,
}

impl Field {
    /// Whether it is the one that a request gets if it names none.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl fmt::Display for Field {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

impl FromStr for Field {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        let known = [Self::Simple, Self::Ocean].into_iter().find(|field| field.to_string() == name);
        known.ok_or_else(|| error!(Invalid, "there is no field {name}; use simple or ocean"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_was_stored_without_a_field_generates_the_simple_one() {
        let stored = serde_json::json!({"Generate": {"seed": 7, "time_axis": 0}});
        let op: Op = serde_json::from_value(stored).unwrap();
        assert_eq!(op, Op::Generate { seed: 7, time_axis: 0, field: Field::Simple });
    }
}
