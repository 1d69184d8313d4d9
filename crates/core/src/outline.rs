//! How a reuse key knows an operator: by its name, its arguments and its revision.
//!
//! The names are those under which the catalog stores a job, so they never change.

use crate::{
    Action, Digest, Function, Joined, Layer, LayerAction, Map, Operator, Reduce, Run, Stencil,
    StencilKind,
};

impl Operator {
    /// A hash of what it does, without the tables and groups that grow with an array.
    pub fn outline(&self) -> Digest {
        if let Action::Stencil(Stencil { kind: StencilKind::Joined(joined), .. }) = &self.action {
            let Joined { stencil, plane, faces, seams } = &**joined;
            let plain = Self { action: Action::Stencil(stencil.clone()), ..self.clone() };
            return Digest::by_names(&("Joined", plain.outline(), plane, faces, seams));
        }
        if let Some(Run { key, sizes, outputs, .. }) = self.run() {
            let program = Digest::by_names(&("Run", key, sizes, outputs));
            return match &self.action {
                Action::Stencil(Stencil {
                    kind: StencilKind::Run { edges, axes, .. },
                    reaches,
                }) => Digest::by_names(&(program, edges, axes, reaches)),
                Action::Recur(recur) => Digest::by_names(&(program, recur.axis, recur.states)),
                _ => program,
            };
        }
        let action = match &self.action {
            Action::Read(_) => Digest::by_names(&"Read"),
            Action::Gather(gather) => Digest::by_names(&("Gather", Vec::from_iter(gather.axes()))),
            Action::Reduce(reduce) => {
                let reduce = Action::Reduce(Reduce { groups: None, ..*reduce });
                Digest::by_names(&(reduce, self.domain.start()))
            }
            Action::Stencil(Stencil { kind: StencilKind::Interpolate { widest, .. }, reaches }) => {
                Digest::by_names(&("Interpolate", widest, reaches))
            }
            // These count places from the domain's start.
            Action::Stencil(Stencil {
                kind:
                    StencilKind::Rolling { .. }
                    | StencilKind::Variance(_)
                    | StencilKind::Gradient { .. }
                    | StencilKind::Stack(_),
                ..
            })
            | Action::Blocks(_) => Digest::by_names(&(&self.action, self.domain.start())),
            Action::Cascade(cascade) => {
                let edges = cascade.plane().into_iter().map(|axis| &self.domain.0[axis]);
                Digest::by_names(&(&self.action, Vec::from_iter(edges)))
            }
            action => Digest::by_names(action),
        };
        Digest::by_names(&(action, self.action.revision(), self.dtype))
    }
}

impl Action {
    /// Raise an operation's revision when it gives other cells. Work that was stored under an
    /// earlier one is then not reused, while that of all other operations is.
    fn revision(&self) -> u32 {
        match self {
            Self::Map(map) => map.revision(),
            Self::Chain(links) => links.iter().map(|link| link.map.revision()).sum(),
            Self::Stencil(stencil) => stencil.revision(),
            Self::Cascade(cascade) => revision_of(&cascade.layers),
            Self::Read(_)
            | Self::Gather(_)
            | Self::Scan(_)
            | Self::Reduce(_)
            | Self::Lines(_)
            | Self::Blocks(_)
            | Self::Product(_)
            | Self::Recur(_)
            | Self::Run(_) => 1,
        }
    }
}

impl Map {
    fn revision(&self) -> u32 {
        match self.function {
            Function::Interpolate { .. } => 2,
            _ => 1,
        }
    }
}

impl Stencil {
    fn revision(&self) -> u32 {
        match &self.kind {
            StencilKind::Interpolate { .. } => 2,
            StencilKind::Stack(layers) => revision_of(layers),
            _ => 1,
        }
    }
}

/// Revisions only rise, so their sum rises with any of them.
fn revision_of(layers: &[Layer]) -> u32 {
    layers.iter().fold(1, |sum, layer| match &layer.action {
        LayerAction::Stencil(stencil) => sum + stencil.revision(),
        LayerAction::Map(map) => sum + map.revision(),
    })
}
