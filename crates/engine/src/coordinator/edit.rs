//! Jobs that make a version from the one before it and some new cells.
//!
//! The first stage makes the new cells, as it would a new array's, on the replicas of the bricks that
//! they fall in. The second, [`Op::Patch`], makes every brick of the new version where it is kept.

use halocline_catalog::{Input, LabelsRef, Version};
use halocline_core::{Labels, Layout, Op, Program, Region, Result, Schema};

use crate::coordinator::Coordinator;

/// An append, or the replacement of a box.
#[derive(Clone, Debug)]
pub struct Edit {
    /// Where the new cells come from.
    pub op: Op,
    /// The version that it starts from. The job commits only if that is still the current one.
    pub base: Version,
    /// The new cells' position in the grid. With the base's, they cover `schema`.
    pub written: Region,
    /// The array afterwards.
    pub schema: Schema,
    /// Its labels, unless they are the base's.
    pub labels: Option<Labels>,
}

impl Coordinator {
    pub(super) async fn plan_edit(
        &self,
        user: &str,
        edit: Edit,
        reuse: bool,
    ) -> Result<(Input, Program, Layout, LabelsRef)> {
        let Edit { op, base, written, schema, labels } = edit;
        let program = Program::edit(op, written, schema.clone());
        let (layout, placement) =
            self.lay_out(None, (user, &base.name), &program, Some(&base), reuse).await?;
        let labels = match labels {
            Some(labels) => self.store_labels(user, &labels, &schema, &base.labels.pieces).await?,
            None => base.labels.clone(),
        };
        let input = Input::Edit { base: Box::new(base), placement };
        Ok((input, program, layout, labels))
    }
}
